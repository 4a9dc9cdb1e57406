//! Submits a batch until it has a terminal status that no single validator can falsify.
//!
//! Every attempt sends the same signed bytes, and the ledger executes a batch ID at most once, so
//! retries and hedged requests are safe.

mod attempt;
mod driver;
mod reports;

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use saltmarsh_api::{BatchQuery, Execution, SubmitQuery};
use saltmarsh_types::{Batch, BatchKey, ValidatorId};

use driver::SubmissionDriver;

use crate::reads::{build_status_request, build_submit_request};
use crate::{Client, Request, SubmitError};

/// The `wait_ms` of each attempt. An outstanding long poll is answered as soon as a stall ends.
const LONG_POLL_TIME: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, Default)]
pub struct SubmitOptions {
    /// A validator that gets the batch first, unless it is unhealthy, batches are late, or it would
    /// exceed the limit of new connections. The client's
    /// primary validator gets it too, so this costs a second request, and possibly a connection.
    pub first_validator: Option<ValidatorId>,
    /// Overrides [`ClientOptions::submit_timeout`](crate::ClientOptions::submit_timeout).
    pub timeout: Option<Duration>,
}

/// What all attempts of one submission share.
struct Target<'a> {
    client: Client,
    key: BatchKey,
    /// `None` if only the status is requested.
    batch: Option<&'a Batch>,
    request: Request,
    /// Whether any validator has accepted the request.
    is_accepted: AtomicBool,
    /// Whether no earlier submission, of this or another process, can have had the batch ID.
    is_first_submission: bool,
}

impl Client {
    /// Submits `batch` and waits until it is final. The result has one outcome per transfer, each
    /// of which may be a rejection. A batch that executed earlier returns its original result.
    pub async fn submit_batch(&self, batch: &Batch) -> Result<Execution, SubmitError> {
        self.submit_batch_with(batch, SubmitOptions::default())
            .await
    }

    /// Like [`Self::submit_batch`], with `options`.
    pub async fn submit_batch_with(
        &self,
        batch: &Batch,
        options: SubmitOptions,
    ) -> Result<Execution, SubmitError> {
        let key = batch.key();
        let request = build_submit_request(batch, self.build_submit_query());
        let execution = self
            .resolve_batch(key, Some(batch), request, options)
            .await?;
        if execution.digest != batch.digest() {
            return Err(SubmitError::Conflict { key, execution });
        }
        Ok(execution)
    }

    /// Waits until a batch with `key` is final or `key` has expired, without submitting anything.
    /// The result's digest identifies the content that executed.
    pub async fn wait_for_batch(&self, key: BatchKey) -> Result<Execution, SubmitError> {
        let SubmitQuery {
            wait_ms,
            include_claims,
        } = self.build_submit_query();
        let request = build_status_request(
            key,
            BatchQuery {
                wait_ms,
                include_claims,
                ..BatchQuery::default()
            },
        );
        self.resolve_batch(key, None, request, SubmitOptions::default())
            .await
    }

    fn build_submit_query(&self) -> SubmitQuery {
        SubmitQuery {
            wait_ms: Some(LONG_POLL_TIME.as_millis() as u64),
            include_claims: self.shared.options.verify_proofs.then_some(true),
        }
    }

    async fn resolve_batch(
        &self,
        key: BatchKey,
        batch: Option<&Batch>,
        request: Request,
        options: SubmitOptions,
    ) -> Result<Execution, SubmitError> {
        let target = Target {
            client: self.unpin_validator(),
            key,
            batch,
            request: Request {
                certificate_session: self
                    .shared
                    .options
                    .verify_proofs
                    .then_some(self.shared.finality.session_id),
                ..request
            },
            is_accepted: AtomicBool::new(false),
            is_first_submission: batch.is_some() && self.shared.chain_time.take_unsent_id(key.id),
        };
        let timeout = options
            .timeout
            .unwrap_or(self.shared.options.submit_timeout);
        let execution =
            SubmissionDriver::new(&target, options.first_validator.or(self.pinned_validator))
                .resolve_status(timeout)
                .await?;
        self.raise_min_height(execution.height);
        Ok(execution)
    }
}
