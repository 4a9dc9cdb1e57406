//! The reads of a pinned client, which go to one validator at its current address.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use saltmarsh_api::ErrorCode;
use saltmarsh_types::ValidatorId;
use tokio::time::Instant;

use crate::confirmation::Confirmation;
use crate::endpoint::Endpoint;
use crate::hedge::ReadPolicy;
use crate::{Client, ClientError, Request, Response};

/// An address that does not answer within this time may be a previous one.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the polls of all validators that the reads from a stopped one cause.
const MOVE_SEARCH_INTERVAL: Duration = Duration::from_secs(10);

/// Whether `error` can come from an address that the validator no longer has.
fn suggests_move(error: &ClientError) -> bool {
    matches!(error, ClientError::Transport { .. })
        || matches!(
            error.code(),
            Some(ErrorCode::Unauthenticated | ErrorCode::Unrecognized)
        )
}

impl Client {
    pub(crate) async fn send_pinned_request(
        &self,
        validator: ValidatorId,
        request: &Request,
        policy: ReadPolicy,
    ) -> Result<Response, ClientError> {
        if policy.confirmation == Confirmation::Full {
            self.confirm_epoch(self.shared.options.read_timeout).await?;
            let (actual, required) = (1, self.get_confirmation_count());
            if actual < required {
                return Err(ClientError::Unconfirmed { actual, required });
            }
        }
        let pool = &self.shared.dispatch.pool;
        if pool.find_endpoint(validator).is_none() {
            // It may have joined in an epoch that this client has not seen.
            self.update_validator_set().await?;
        }
        let endpoint = pool
            .find_endpoint(validator)
            .ok_or(ClientError::UnknownValidator(validator))?;
        if pool.has_configured_url(validator) {
            return endpoint.send_request(request).await;
        }
        let wait_for_move = async {
            tokio::time::sleep(SILENCE_TIMEOUT + request.service_time).await;
            match self.find_new_endpoint(&endpoint).await {
                Some(new_endpoint) => new_endpoint,
                None => std::future::pending().await,
            }
        };
        let result = tokio::select! {
            biased;
            result = endpoint.send_request(request) => result,
            new_endpoint = wait_for_move => return new_endpoint.send_request(request).await,
        };
        if result.as_ref().is_err_and(suggests_move)
            && let Some(new_endpoint) = self.find_new_endpoint(&endpoint).await
        {
            return new_endpoint.send_request(request).await;
        }
        result
    }

    /// Returns the endpoint that replaces `endpoint`, if the validators have a transition that moves it.
    async fn find_new_endpoint(&self, endpoint: &Arc<Endpoint>) -> Option<Arc<Endpoint>> {
        let mut searched_at = self.shared.move_searched_at.lock().await;
        if searched_at.is_none_or(|time| time.elapsed() > MOVE_SEARCH_INTERVAL) {
            self.poll_validators().await;
            *searched_at = Some(Instant::now());
        }
        let current = self.shared.dispatch.pool.find_endpoint(endpoint.validator);
        current.filter(|current| !Arc::ptr_eq(current, endpoint))
    }

    /// The future is boxed, because it makes reads itself.
    fn update_validator_set(&self) -> BoxFuture<'static, Result<(), ClientError>> {
        let client = self.unpin_validator();
        Box::pin(async move { client.sync_transitions().await.map(drop) })
    }
}
