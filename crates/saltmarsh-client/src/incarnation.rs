//! Compares the incarnation that each response names with the client's, before anyone reads the response.
//!
//! That header is unsigned, so an unknown value only makes the client verify its sender's restart
//! records. A server that lies in it gains nothing, because certificates have their own check.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use saltmarsh_api::paths;
use saltmarsh_types::{Height, Incarnation, ValidatorId};
use tokio::time::{Instant, timeout};

use crate::client::SharedState;
use crate::endpoint::{ChainGuard, StatedChain};
use crate::restarts::MAX_CHECK_AGE;
use crate::{Client, ClientError, TransportError};

/// Bounds the work that a server without valid records causes.
const MIN_VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);

/// These describe the server, or are needed to verify its records, so any incarnation may answer them.
const CHAINLESS_ROUTES: [&str; 10] = [
    paths::LIVENESS,
    paths::READINESS,
    paths::IDENTITY,
    paths::RESTARTS,
    paths::TRANSITION,
    paths::SESSION_NONCE,
    paths::SESSIONS,
    paths::STATUS,
    paths::PARTICIPATION,
    paths::METRICS,
];

impl ChainGuard for SharedState {
    fn check_chain(&self) -> Result<(), ClientError> {
        self.finality.binding.check_chain()
    }

    fn check_response(
        self: Arc<Self>,
        stated: StatedChain,
    ) -> Option<BoxFuture<'static, Result<(), ClientError>>> {
        let client = Client::from_shared_state(self);
        if stated.incarnation == client.shared.finality.binding.get_incarnation() {
            client.record_stated_height(stated.finalized_height);
            return None;
        }
        let is_read = !CHAINLESS_ROUTES.contains(&stated.route);
        is_read.then(|| async move { client.check_other_incarnation(stated).await }.boxed())
    }
}

impl Client {
    fn record_stated_height(&self, height: Height) {
        if !self.shared.options.verify_proofs {
            (self.shared.finality.binding).record_unverified_height(height);
        }
    }

    fn knows_incarnation(&self, incarnation: Incarnation) -> bool {
        let history = self.shared.finality.binding.get_history();
        history.list_records_after(incarnation).is_some()
    }

    async fn check_other_incarnation(&self, stated: StatedChain) -> Result<(), ClientError> {
        let (validator, incarnation) = (stated.validator, stated.incarnation);
        if !self.knows_incarnation(incarnation) {
            self.learn_incarnation(validator, incarnation).await?;
        }
        self.check_chain()?;
        if incarnation == self.shared.finality.binding.get_incarnation() {
            self.record_stated_height(stated.finalized_height);
        } else if !stated.is_server_error && self.knows_incarnation(incarnation) {
            let reason = format!("it serves incarnation {incarnation}, which a restart has ended");
            return Err(ClientError::InvalidResponse { validator, reason });
        }
        Ok(())
    }

    /// Verifies the records of `validator`. No error is a refusal, because the server may have accepted a batch.
    async fn learn_incarnation(
        &self,
        validator: ValidatorId,
        incarnation: Incarnation,
    ) -> Result<(), ClientError> {
        let build_error = |cause: &dyn std::fmt::Display| ClientError::Transport {
            validator,
            cause: TransportError::Stream(format!(
                "its incarnation {incarnation} is unverified ({cause})"
            )),
        };
        let endpoint = self.shared.dispatch.pool.find_endpoint(validator);
        let endpoint = endpoint.ok_or_else(|| build_error(&"it has no endpoint"))?;
        let mut last_check = endpoint.incarnation_check.clone().lock_owned().await;
        // Signed records that the client has not adopted can be confirmed later.
        if self.knows_incarnation(incarnation)
            || matches!(*last_check, Some((checked_at, Ok(verified)))
                if verified == incarnation && checked_at.elapsed() < MAX_CHECK_AGE)
        {
            return Ok(());
        }
        let client = self.clone();
        // No request cancels the task, so it also ends after a hedged request has won.
        let task = tokio::spawn(async move {
            if let Some((checked_at, result)) = &*last_check
                && checked_at.elapsed() < MIN_VERIFICATION_INTERVAL
            {
                return result.clone();
            }
            let limit = client.shared.options.read_timeout;
            let result = timeout(limit, client.adopt_restarts_of(endpoint)).await;
            let build_timeout_error =
                |_| client.shared.dispatch.pool.build_timeout_error(limit, None);
            let result = result.map_err(build_timeout_error).flatten();
            *last_check = Some((Instant::now(), result.clone()));
            result
        });
        let result = task.await.map_err(|error| build_error(&error))?;
        self.check_chain()?;
        match result {
            Ok(verified) if verified == incarnation || self.knows_incarnation(incarnation) => {
                Ok(())
            }
            Ok(_) => {
                let reason = format!("its restart records lack its incarnation {incarnation}");
                Err(ClientError::InvalidResponse { validator, reason })
            }
            Err(error @ ClientError::InvalidResponse { .. }) => Err(error),
            Err(error) => Err(build_error(&error)),
        }
    }
}
