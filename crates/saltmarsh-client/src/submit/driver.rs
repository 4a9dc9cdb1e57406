//! Sends the requests of one submission on its caller's task, as the dispatcher decides.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::{AbortHandle, Fuse, FusedFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_dispatch::{Action, Answer, AttemptId, Failure, SubmissionId, SubmissionRequest};
use saltmarsh_types::{Height, ValidatorId};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Target;
use super::attempt::Status;
use super::reports::Reports;
use crate::dispatch::classify_failure;
use crate::hedge::{is_access_error, is_validator_specific};
use crate::retry::{DEFAULT_RETRY_DELAY, get_retry_delay};
use crate::{ClientError, SubmitError, TransportError};

type Resolution = Result<Execution, SubmitError>;

/// How long a refusal waits for the answers to the attempts that are still open.
const OPEN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether `error` shows that its attempt did not add the batch to a validator's pending ones.
fn excludes_acceptance(error: &ClientError) -> bool {
    match error {
        ClientError::Transport { cause, .. } => matches!(cause, TransportError::Connect { .. }),
        ClientError::UnknownValidator(_) => true,
        // A proxy's error is unrecognized, and can follow the validator's acceptance.
        ClientError::Api { response, .. } => {
            !matches!(response.code, ErrorCode::Internal | ErrorCode::Unrecognized)
        }
        _ => false,
    }
}

pub(super) struct SubmissionDriver<'a> {
    target: &'a Target<'a>,
    id: SubmissionId,
    actions: UnboundedReceiver<Action>,
    /// Refusals from below this height, which the caller has already seen, do not count.
    min_height: Height,
    reports: Reports,
    /// The attempts that a validator may have accepted, as far as the client knows.
    unrefused_count: usize,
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
            unrefused_count: 0,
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
        let (mut epoch_check, mut is_epoch_confirmed) = (Fuse::terminated(), false);
        let (mut answer_timeout, mut has_waited) = (pin!(Fuse::terminated()), false);
        loop {
            let failure = self.reports.find_failure(target, self.is_accepted());
            let is_statement = match &failure {
                Some(SubmitError::Refused { cause, .. }) => {
                    !cause.code().is_some_and(is_access_error)
                }
                failure => matches!(failure, Some(SubmitError::Expired(_))),
            };
            let is_undecided = failure.is_none();
            match failure {
                None => {}
                Some(_) if !epoch_check.is_terminated() => {}
                Some(_) if is_statement && !is_epoch_confirmed => {
                    epoch_check = target.client.confirm_epoch(Duration::MAX).fuse();
                }
                Some(SubmitError::Refused { key, cause }) if self.unrefused_count > 0 => {
                    if has_waited || attempts.is_empty() {
                        return Err(SubmitError::Unresolved { key, cause });
                    }
                    if answer_timeout.is_terminated() {
                        answer_timeout.set(tokio::time::sleep(OPEN_ATTEMPT_TIMEOUT).fuse());
                    }
                }
                Some(error) => return Err(error),
            }
            tokio::select! {
                biased;
                Some(completion) = attempts.next() => {
                    let Ok((id, endpoint, result)) = completion else { continue };
                    if let Some(endpoint) = endpoint {
                        self.reports.record_source(endpoint);
                    }
                    abort_handles.remove(&id);
                    if let Some(execution) = self.handle_result(id, result) {
                        return Ok(execution);
                    }
                }
                result = &mut epoch_check => {
                    result.map_err(|cause| SubmitError::Unresolved { key: target.key, cause })?;
                    is_epoch_confirmed = true;
                }
                () = &mut answer_timeout => has_waited = true,
                Some(action) = self.actions.recv(), if is_undecided => match action {
                    Action::Submit(id) | Action::Copy(id) => {
                        self.unrefused_count += 1;
                        let is_copy = action == Action::Copy(id);
                        let (attempt, handle) = abortable(async move {
                            let endpoint = target.client.shared.dispatch.pool.find_endpoint(id.validator);
                            (id, endpoint, target.run_attempt(id, is_copy).await)
                        });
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
    ) -> Option<Execution> {
        self.unrefused_count -= usize::from(result.as_ref().is_err_and(excludes_acceptance));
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
            return Some(execution);
        }
        None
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
