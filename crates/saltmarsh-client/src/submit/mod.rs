//! Submits a batch until it has a terminal status that no single validator can falsify.
//!
//! Every attempt sends the same signed bytes, and the ledger executes a batch ID at most once, so
//! retries and hedged requests are safe.

mod attempt;
mod driver;
mod reports;

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::Execution;
use saltmarsh_dispatch::SubmissionId;
use saltmarsh_types::{Batch, BatchKey, Height, ValidatorId};

use driver::SubmissionDriver;

use crate::mailbox::{Event, Mailbox};
use crate::{Client, SubmitError};

#[derive(Debug, Clone, Copy, Default)]
pub struct SubmitOptions {
    /// A validator that gets the batch first, unless it is unhealthy, batches are late, or it would
    /// exceed the limit of new connections. The client's
    /// primary validator gets it too, so this costs a second request, and possibly a connection.
    pub first_validator: Option<ValidatorId>,
    /// Overrides [`ClientOptions::submit_timeout`](crate::ClientOptions::submit_timeout).
    pub timeout: Option<Duration>,
}

/// What all attempts of one submission share. Dropping it ends the submission.
struct Target<'a> {
    client: &'a Client,
    id: SubmissionId,
    key: BatchKey,
    mailbox: Arc<Mailbox>,
    /// Refusals from below this height, which the caller has already seen, do not count.
    min_height: Height,
    /// Whether no earlier submission, of this or another process, can have had the batch ID.
    is_first_submission: bool,
}

impl Drop for Target<'_> {
    fn drop(&mut self) {
        if self.mailbox.close() {
            self.client.shared.dispatch.remove_submission(self.id);
        }
    }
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
        let execution = self.resolve_batch(key, Some(batch), options).await?;
        if execution.digest != batch.digest() {
            return Err(SubmitError::Conflict { key, execution });
        }
        Ok(execution)
    }

    /// Waits until a batch with `key` is final or `key` has expired, without submitting anything.
    /// The result's digest identifies the content that executed.
    pub async fn wait_for_batch(&self, key: BatchKey) -> Result<Execution, SubmitError> {
        self.resolve_batch(key, None, SubmitOptions::default())
            .await
    }

    async fn resolve_batch(
        &self,
        key: BatchKey,
        batch: Option<&Batch>,
        options: SubmitOptions,
    ) -> Result<Execution, SubmitError> {
        let (shared, mailbox) = (&self.shared, Mailbox::new(batch.cloned()));
        let is_first_submission = batch.is_some() && shared.chain_time.take_unsent_id(key.id);
        let build_unresolved_error = |cause| SubmitError::Unresolved { key, cause };
        self.check_chain()
            .map_err(|cause| match is_first_submission {
                true => SubmitError::NotSent(cause),
                false => build_unresolved_error(cause),
            })?;
        let unpinned = self.pinned_validator.map(|_| self.unpin_validator());
        let first_validator = options.first_validator.or(self.pinned_validator);
        let target = Target {
            client: unpinned.as_ref().unwrap_or(self),
            key,
            min_height: self.min_height(),
            is_first_submission,
            id: shared
                .dispatch
                .start_submission(mailbox.clone(), first_validator),
            mailbox,
        };
        let mut last_error = None;
        let resolution = async {
            match target.mailbox.receive_event().await {
                Event::Executed(execution) => Ok(execution),
                // Boxed, because it is large and most submissions never need it.
                event => Box::pin(SubmissionDriver::new(&target, &mut last_error).run(event)).await,
            }
        };
        let timeout = options.timeout.unwrap_or(shared.options.submit_timeout);
        let result = tokio::time::timeout(timeout, resolution).await;
        self.check_chain().map_err(build_unresolved_error)?;
        let execution = result.map_err(|_| SubmitError::Unresolved {
            key,
            cause: shared
                .dispatch
                .pool
                .build_timeout_error(timeout, last_error.map(|error| *error)),
        })??;
        self.raise_min_height(execution.height);
        Ok(execution)
    }
}
