//! Connections on which the server proves its address before it gets the token.
//!
//! The proof and the token use the same connection, which is never reopened. A party that takes
//! over the address therefore gets a new challenge, and not the token.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tokio::time::Instant;

use super::{Endpoint, LaneConnections};
use crate::connection::{Address, HttpClient, Reconnection};
use crate::message::Lane;
use crate::{ClientError, TransportError};

/// A validator closes a connection that has sent no token for this long.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) enum VerificationError {
    /// The server has answered without a valid proof, for this reason.
    Unproven(String),
    Unavailable(ClientError),
}

pub(crate) trait AddressVerifier: Send + Sync {
    /// Succeeds if the server on the interactive lane of `probe` proves that its validator has that URL.
    fn verify_address(
        self: Arc<Self>,
        probe: &Endpoint,
    ) -> BoxFuture<'_, Result<(), VerificationError>>;
}

/// It is set once the client, which owns the endpoints, exists.
pub(crate) type SharedVerifier = Arc<OnceLock<Weak<dyn AddressVerifier>>>;

#[derive(Clone)]
pub(super) struct VerificationFailure {
    pub error: ClientError,
    pub failed_at: Instant,
    is_unproven: bool,
    refused_at: Option<Instant>,
}

/// All requests of a lane share it, and none of them cancels it.
pub(super) type PendingClient = Shared<BoxFuture<'static, Result<HttpClient, VerificationFailure>>>;

pub(super) fn wrap_client(client: HttpClient) -> PendingClient {
    std::future::ready(Ok(client)).boxed().shared()
}

impl Endpoint {
    /// Returns an endpoint at the same address, with its own connections and without the token.
    pub fn build_probe(&self) -> Self {
        Self::new(self.validator, &self.url, None, self.settings.clone(), None)
    }

    pub fn has_verified_connection(&self) -> bool {
        self.connections.lock()[Lane::Interactive as usize].has_verified_connection()
    }

    /// Returns `None` if the server needs no proof of its address, as without a token or a session key.
    pub(super) fn find_verifier(&self) -> Option<&SharedVerifier> {
        let has_token = matches!(self.destination, Ok((_, Some(_))));
        let verifier = self.verifier.as_ref();
        verifier.filter(|_| has_token || self.find_sessions().is_some())
    }

    pub(super) fn open_connection(
        &self,
        address: &Address,
        verifier: Option<&SharedVerifier>,
    ) -> PendingClient {
        let build_client = |reconnection| {
            self.settings
                .build_client(address, reconnection, self.stream_limit.clone())
        };
        let Some(verifier) = verifier.cloned() else {
            return wrap_client(build_client(Reconnection::OnDemand));
        };
        let (probe, client) = (self.build_probe(), build_client(Reconnection::Never));
        probe.connections.lock()[Lane::Interactive as usize] =
            LaneConnections::from_pinned_client(wrap_client(client.clone()));
        let task = tokio::spawn(async move {
            let result = probe.run_verifier(&verifier).await;
            result
                .map(|()| client)
                .map_err(|error| probe.build_failure(error))
        });
        let validator = self.validator;
        let build_cancellation = move |_| VerificationFailure {
            error: ClientError::Transport {
                validator,
                cause: TransportError::Cancelled,
            },
            failed_at: Instant::now(),
            is_unproven: false,
            refused_at: None,
        };
        task.map(move |result| result.map_err(build_cancellation)?)
            .boxed()
            .shared()
    }

    async fn run_verifier(&self, verifier: &SharedVerifier) -> Result<(), VerificationError> {
        let build_error = |reason| VerificationError::Unavailable(self.build_connect_error(reason));
        let verifier = verifier.get().and_then(Weak::upgrade);
        let verifier = verifier.ok_or_else(|| build_error("the client is closed".into()))?;
        tokio::time::timeout(VERIFICATION_TIMEOUT, verifier.verify_address(self))
            .await
            .map_err(|_| build_error(format!("no response within {VERIFICATION_TIMEOUT:?}")))?
    }

    fn build_failure(&self, error: VerificationError) -> VerificationFailure {
        VerificationFailure {
            is_unproven: matches!(error, VerificationError::Unproven(_)),
            error: match error {
                VerificationError::Unavailable(error) => error,
                VerificationError::Unproven(reason) => self.build_connect_error(format!(
                    "the token was not sent, because {reason}; if the validator's operator confirms \
                     this address, set it as the endpoint's `url`"
                )),
            },
            failed_at: Instant::now(),
            refused_at: *self.last_refusal_at.lock(),
        }
    }

    /// Waits for `pending`, and records what its failure shows about the server.
    pub(super) async fn wait_for_client(
        &self,
        pending: PendingClient,
    ) -> Result<HttpClient, VerificationFailure> {
        let result = pending.await;
        let failure = result.as_ref().err();
        if self.find_verifier().is_some() {
            *self.proof_error.lock() = failure
                .filter(|failure| failure.is_unproven)
                .map(|failure| failure.error.clone());
            let mut last_refusal_at = self.last_refusal_at.lock();
            *last_refusal_at =
                (*last_refusal_at).max(failure.and_then(|failure| failure.refused_at));
        }
        result
    }
}
