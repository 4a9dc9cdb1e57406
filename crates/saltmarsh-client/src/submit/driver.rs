//! Sends the requests of one submission on its caller's task, as the dispatcher decides.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_dispatch::{Action, Answer, AttemptId, Failure, SubmissionId, SubmissionRequest};
use saltmarsh_types::{Height, ValidatorId};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Target;
use super::attempt::Status;
use super::reports::Reports;
use crate::dispatch::classify_failure;
use crate::hedge::is_validator_specific;
use crate::retry::{DEFAULT_RETRY_DELAY, get_retry_delay};
use crate::{ClientError, SubmitError};

type Resolution = Result<Execution, SubmitError>;

pub(super) struct SubmissionDriver<'a> {
    target: &'a Target<'a>,
    id: SubmissionId,
    actions: UnboundedReceiver<Action>,
    /// Refusals from below this height, which the caller has already seen, do not count.
    min_height: Height,
    reports: Reports,
    last_error: Option<ClientError>,
}

impl<'a> SubmissionDriver<'a> {
    pub fn new(target: &'a Target<'a>, first_validator: Option<ValidatorId>) -> Self {
        let request = SubmissionRequest {
            batch_size_bytes: target.batch.map(|batch| batch.encoding().len()),
            first_validator,
        };
        let (id, actions) = target.client.shared.dispatch.start_submission(request);
        Self {
            target,
            id,
            actions,
            min_height: target.client.min_height(),
            reports: Reports::default(),
            last_error: None,
        }
    }

    pub async fn resolve_status(mut self, timeout: Duration) -> Resolution {
        let result = tokio::time::timeout(timeout, self.run_attempts()).await;
        result.unwrap_or_else(|_| {
            let pool = &self.target.client.shared.dispatch.pool;
            Err(SubmitError::Unresolved {
                key: self.target.key,
                cause: pool.build_timeout_error(timeout, self.last_error.take()),
            })
        })
    }

    async fn run_attempts(&mut self) -> Resolution {
        let target = self.target;
        let mut attempts = FuturesUnordered::new();
        let mut abort_handles: BTreeMap<AttemptId, AbortHandle> = BTreeMap::new();
        loop {
            tokio::select! {
                biased;
                Some(completion) = attempts.next() => {
                    let Ok((id, result)) = completion else { continue };
                    abort_handles.remove(&id);
                    if let Some(resolution) = self.handle_result(id, result) {
                        return resolution;
                    }
                }
                Some(action) = self.actions.recv() => match action {
                    Action::Submit(id) | Action::Copy(id) => {
                        let is_copy = action == Action::Copy(id);
                        let (attempt, handle) =
                            abortable(async move { (id, target.run_attempt(id, is_copy).await) });
                        attempts.push(attempt);
                        abort_handles.insert(id, handle);
                    }
                    Action::Cancel(id) => abort_handles.remove(&id).iter().for_each(AbortHandle::abort),
                    Action::CheckHealth(_) => unreachable!("a health check has no submission"),
                }
            }
        }
    }

    fn handle_result(
        &mut self,
        id: AttemptId,
        result: Result<Status, ClientError>,
    ) -> Option<Resolution> {
        let answer = match &result {
            Ok(Status::Executed(execution)) => Answer::Executed(execution.height),
            Ok(Status::Expired) => {
                self.reports.record_expiry(id.validator);
                self.build_report_answer()
            }
            Ok(Status::NotFinal { has_waited: true }) => Answer::NotFinal,
            Ok(Status::NotFinal { has_waited: false }) => Answer::Declined {
                retry_delay: DEFAULT_RETRY_DELAY,
            },
            Err(error) => self.classify_error(id.validator, error),
        };
        let dispatch = &self.target.client.shared.dispatch;
        dispatch.update(|dispatcher, now| dispatcher.handle_answer(now, id, answer));
        if let Ok(Status::Executed(execution)) = result {
            for validator in self.reports.list_reporters() {
                dispatch.record_failure(validator, Failure::Faulty);
            }
            return Some(Ok(execution));
        }
        self.reports
            .find_failure(self.target, self.is_accepted())
            .map(Err)
    }

    fn is_accepted(&self) -> bool {
        self.target.is_accepted.load(Ordering::Relaxed)
    }

    fn build_report_answer(&self) -> Answer {
        Answer::Reported {
            parallelism: self.reports.get_parallelism(self.target),
        }
    }

    fn classify_error(&mut self, validator: ValidatorId, error: &ClientError) -> Answer {
        self.last_error = Some(error.clone());
        let is_definitive = match error {
            ClientError::Api { response, .. } if is_validator_specific(response.code) => true,
            // A batch from the future becomes valid by itself, and one that a validator accepted
            // may execute, so both end only as final or expired.
            ClientError::Api { response, .. } => {
                !response.code.is_retryable()
                    && response.code != ErrorCode::BatchNotYetValid
                    && response.finalized_height >= Some(self.min_height)
                    && !self.is_accepted()
            }
            _ => false,
        };
        if is_definitive {
            self.reports.record_refusal(validator, error.clone());
            return self.build_report_answer();
        }
        match classify_failure(error) {
            None | Some(Failure::Slow) => Answer::Declined {
                retry_delay: get_retry_delay(error),
            },
            Some(failure) => Answer::Failed(failure),
        }
    }
}

impl Drop for SubmissionDriver<'_> {
    fn drop(&mut self) {
        self.target
            .client
            .shared
            .dispatch
            .remove_submission(self.id);
    }
}
