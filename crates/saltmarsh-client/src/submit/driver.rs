//! Resolves a submission on its caller's task, if its first event is not a verified acknowledgement.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{AbortHandle, Abortable, BoxFuture, Fuse, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_dispatch::{Action, Answer, AttemptId, Failure};
use saltmarsh_types::ValidatorId;
use tokio::time::Instant;

use super::Target;
use super::attempt::Status;
use super::reports::Reports;
use crate::backoff::{DEFAULT_RETRY_DELAY, get_retry_delay};
use crate::dispatch::classify_failure;
use crate::endpoint::Endpoint;
use crate::hedge::{is_access_error, is_validator_specific};
use crate::mailbox::{Event, StreamResult};
use crate::{ClientError, SubmitError, TransportError};

/// `None` if the attempt was cancelled.
type Completion = Option<(
    AttemptId,
    Option<Arc<Endpoint>>,
    Result<Status, ClientError>,
)>;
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
    /// The requests of this task, and its checks of the statuses from streams.
    attempts: FuturesUnordered<BoxFuture<'a, Completion>>,
    abort_handles: BTreeMap<AttemptId, AbortHandle>,
    /// They wait while the reports would end the submission.
    deferred_actions: Vec<Action>,
    reports: Reports,
    last_error: &'a mut Option<Box<ClientError>>,
}

impl<'a> SubmissionDriver<'a> {
    pub fn new(target: &'a Target<'a>, last_error: &'a mut Option<Box<ClientError>>) -> Self {
        Self {
            target,
            attempts: FuturesUnordered::new(),
            abort_handles: BTreeMap::new(),
            deferred_actions: Vec::new(),
            reports: Reports::default(),
            last_error,
        }
    }

    pub async fn run(mut self, first_event: Event) -> Resolution {
        let execution = match self.handle_event(first_event) {
            Some(execution) => execution,
            None => self.run_attempts().await?,
        };
        let dispatch = &self.target.client.shared.dispatch;
        for validator in self.reports.list_reporters() {
            dispatch.record_failure(validator, Failure::Faulty);
        }
        Ok(execution)
    }

    async fn run_attempts(&mut self) -> Resolution {
        let (target, mailbox) = (self.target, &self.target.mailbox);
        let (mut epoch_check, mut is_epoch_confirmed) = (Fuse::terminated(), false);
        let (mut answer_timeout, mut has_waited) = (pin!(Fuse::terminated()), false);
        loop {
            let failure = self.reports.find_failure(target, self.is_accepted());
            let is_statement = match &failure {
                Some(SubmitError::Refused { cause, .. }) => {
                    !cause.code().is_some_and(is_access_error)
                }
                Some(SubmitError::Expired(_)) => !self.reports.is_expiry_proven,
                _ => false,
            };
            match failure {
                None => self.perform_actions(),
                Some(_) if !epoch_check.is_terminated() && !self.reports.is_expiry_proven => {}
                Some(_) if is_statement && !is_epoch_confirmed => {
                    epoch_check = target.client.confirm_epoch(Duration::MAX).fuse();
                }
                Some(SubmitError::Refused { key, cause }) if mailbox.has_unrefused_attempt() => {
                    if has_waited || !mailbox.has_open_attempt() {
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
                cause = target.client.shared.finality.binding.wait_for_replacement() => {
                    return Err(SubmitError::Unresolved { key: target.key, cause });
                }
                Some(completion) = self.attempts.next() => {
                    if let Some(execution) = self.handle_completion(completion) {
                        return Ok(execution);
                    }
                }
                event = mailbox.receive_event() => {
                    if let Some(execution) = self.handle_event(event) {
                        return Ok(execution);
                    }
                }
                result = &mut epoch_check => {
                    result.map_err(|cause| SubmitError::Unresolved { key: target.key, cause })?;
                    is_epoch_confirmed = true;
                }
                () = &mut answer_timeout => has_waited = true,
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> Option<Execution> {
        match event {
            Event::Executed(execution) => return Some(execution),
            Event::Request(action) => self.deferred_actions.push(action),
            Event::Answered(answer) => {
                let StreamResult {
                    id,
                    is_copy,
                    sent_at,
                    endpoint,
                    result,
                } = *answer;
                let status = match result {
                    Ok(status) => status,
                    Err(error) => {
                        return self.handle_completion(Some((id, Some(endpoint), Err(error))));
                    }
                };
                let target = self.target;
                self.attempts.push(Box::pin(async move {
                    let result = target.check_status(status, sent_at, is_copy).await;
                    Some((id, Some(endpoint), result))
                }));
            }
        }
        None
    }

    fn perform_actions(&mut self) {
        let target = self.target;
        for action in self.deferred_actions.drain(..) {
            match action {
                Action::Submit(id) | Action::Copy(id) => {
                    target.mailbox.record_attempt(id, None);
                    let (handle, registration) = AbortHandle::new_pair();
                    self.attempts.push(Box::pin(async move {
                        let pool = &target.client.shared.dispatch.pool;
                        let Some(endpoint) = pool.find_endpoint(id.validator) else {
                            let error = ClientError::UnknownValidator(id.validator);
                            return Some((id, None, Err(error)));
                        };
                        let (is_copy, sent_at) = (action == Action::Copy(id), Instant::now());
                        let request = target.send_request(&endpoint, id, is_copy);
                        // A cancellation ends only the request. Otherwise a check that outlasts the
                        // interval between attempts would never complete.
                        let result = match Abortable::new(request, registration).await.ok()? {
                            Ok(status) => target.check_status(status, sent_at, is_copy).await,
                            Err(error) => Err(error),
                        };
                        Some((id, Some(endpoint), result))
                    }));
                    self.abort_handles.insert(id, handle);
                }
                Action::Cancel(id) => self
                    .abort_handles
                    .remove(&id)
                    .iter()
                    .for_each(AbortHandle::abort),
                Action::CheckHealth(_) => unreachable!("a health check has no submission"),
            }
        }
    }

    fn handle_completion(&mut self, completion: Completion) -> Option<Execution> {
        let is_refusal =
            |(_, _, result): &(_, _, Result<_, _>)| result.as_ref().is_err_and(excludes_acceptance);
        let mailbox = &self.target.mailbox;
        mailbox.record_end(completion.as_ref().is_some_and(is_refusal));
        let (id, endpoint, result) = completion?;
        self.abort_handles.remove(&id);
        if let Some(endpoint) = endpoint {
            self.reports.record_source(endpoint);
        }
        let answer = match &result {
            Ok(Status::Executed { is_new, .. }) => Answer::Executed { is_new: *is_new },
            Ok(Status::Expired { is_proven }) => {
                self.reports.record_expiry(id.validator, *is_proven);
                self.build_report_answer()
            }
            Ok(Status::NotFinal { has_waited: true }) => Answer::NotFinal,
            Ok(Status::NotFinal { has_waited: false }) => Answer::Declined {
                retry_delay: DEFAULT_RETRY_DELAY,
            },
            Err(error) => self.classify_error(id.validator, error),
        };
        self.target.client.shared.dispatch.handle_answer(id, answer);
        match result {
            Ok(Status::Executed { execution, .. }) => Some(execution),
            _ => None,
        }
    }

    fn is_accepted(&self) -> bool {
        self.target.mailbox.is_accepted()
    }

    fn build_report_answer(&self) -> Answer {
        Answer::Reported {
            parallelism: self.reports.get_parallelism(self.target),
        }
    }

    fn classify_error(&mut self, validator: ValidatorId, error: &ClientError) -> Answer {
        *self.last_error = Some(Box::new(error.clone()));
        let is_definitive = match error {
            ClientError::Api { response, .. } if is_validator_specific(response.code) => true,
            // A batch from the future becomes valid by itself, and one that a validator accepted
            // may execute, so both end only as final or expired.
            ClientError::Api { response, .. } => {
                !response.code.is_retryable()
                    && response.code != ErrorCode::BatchNotYetValid
                    && response.finalized_height >= Some(self.target.min_height)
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
