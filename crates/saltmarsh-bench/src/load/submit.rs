//! Submits one batch with the SDK's default retries, and records every attempt's result.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use saltmarsh_api::{BatchResponse, BatchStatus, ErrorCode, ErrorResponse};
use saltmarsh_client::{
    ClientOptions, Exchange, Observer, Response, SubmitError, SubmitOptions, TransportError,
};
use saltmarsh_types::{Batch, ValidatorId};

use super::{Session, classify_error, classify_transport_error};
use crate::history::{BatchResult, Execution, FailedAttempt, OutcomeRuns, Record, Submission};
use crate::traffic::{BatchPlan, get_sequence};

tokio::task_local! {
    static SUBMISSION: SubmissionState;
}

struct SubmissionState {
    session: Arc<Session>,
    attempt_count: Cell<u32>,
    /// The sender and body of each successful response, in order of arrival.
    responses: RefCell<Vec<(usize, Bytes)>>,
}

/// Returns the first validator among `responses` that stated the `execution` which the SDK returned.
/// While the SDK verifies that statement, a lagging validator can still answer `pending`.
fn find_acknowledging_validator(
    responses: &[(usize, Bytes)],
    execution: &saltmarsh_api::Execution,
) -> Option<usize> {
    let states_execution = |body: &[u8]| {
        serde_json::from_slice::<BatchResponse>(body).is_ok_and(|response| {
            matches!(response.status, BatchStatus::Final(stated) | BatchStatus::Conflict(stated) if stated == *execution)
        })
    };
    // One response states it, so the usual single one needs no parsing.
    let (last, earlier) = responses.split_last()?;
    let response = earlier.iter().find(|(_, body)| states_execution(body));
    Some(response.unwrap_or(last).0)
}

/// Records the attempts of the current task's submission, and ignores all other requests.
pub struct AttemptObserver;

impl Observer for AttemptObserver {
    fn observe_request(&self, exchange: &Exchange<'_>) {
        if exchange.request.batch_key.is_some() {
            // A request outside a submission is not an attempt.
            let _ = SUBMISSION.try_with(|state| state.attempt_count.update(|count| count + 1));
        }
    }

    fn observe_response(
        &self,
        exchange: &Exchange<'_>,
        result: Result<&Response, &TransportError>,
    ) {
        let session = SUBMISSION.try_with(|state| state.session.clone());
        let (Some(key), Ok(session)) = (exchange.request.batch_key, session) else {
            return;
        };
        let validator = exchange.validator.0 as usize;
        let (is_refusal, error) = match result {
            Ok(response) if response.status < 300 => {
                let entry = (validator, response.body.clone());
                return SUBMISSION.with(|state| state.responses.borrow_mut().push(entry));
            }
            Ok(response) => {
                let body = serde_json::from_slice::<ErrorResponse>(&response.body);
                let code = body.map_or(ErrorCode::Unrecognized, |body| body.code);
                (code.is_retryable(), code.to_string())
            }
            Err(error) => (false, classify_transport_error(error).into()),
        };
        session
            .recorder
            .append_record(Record::FailedAttempt(FailedAttempt {
                sequence: get_sequence(&key.id),
                validator,
                time_us: session.clock.get_time_us(),
                is_refusal,
                error,
            }));
    }
}

impl From<saltmarsh_api::Execution> for BatchResult {
    fn from(execution: saltmarsh_api::Execution) -> Self {
        Self::Final(Execution {
            height: execution.height.0,
            outcomes: OutcomeRuns::new(&execution.outcomes),
        })
    }
}

impl Session {
    pub(super) async fn submit_batch(
        self: Arc<Self>,
        plan: BatchPlan,
        batch: Batch,
        first_validator: usize,
        is_duplicate: bool,
    ) {
        let delay_us = self.clock.get_time_us() - plan.scheduled_us;
        self.read_targets.lock().add_submitted_batch(batch.key());
        let remaining_time = self
            .clock
            .get_duration_until(self.workload.get_drain_deadline_us());
        let options = SubmitOptions {
            first_validator: (is_duplicate || !self.workload.traffic.sdk_selects_ingress)
                .then_some(ValidatorId(first_validator as u32)),
            timeout: Some(remaining_time.min(ClientOptions::default().submit_timeout)),
        };
        let client = self.clients.get_submitter(batch.key().participant);
        let submission = async {
            (
                client.submit_batch_with(&batch, options).await,
                SUBMISSION.with(|state| (state.attempt_count.get(), state.responses.take())),
            )
        };
        let state = SubmissionState {
            session: self.clone(),
            attempt_count: Cell::default(),
            responses: RefCell::default(),
        };
        let (result, (attempt_count, responses)) = SUBMISSION.scope(state, submission).await;
        let latency_us = self.clock.get_time_us() - plan.scheduled_us;
        let validator = result
            .as_ref()
            .ok()
            .and_then(|execution| find_acknowledging_validator(&responses, execution));
        let result = match result {
            Ok(execution) => {
                self.max_height
                    .fetch_max(execution.height.0, Ordering::Relaxed);
                self.read_targets.lock().add_final_batch(&batch);
                execution.into()
            }
            Err(SubmitError::Expired(_)) => BatchResult::Expired,
            Err(SubmitError::Conflict { .. }) => BatchResult::Conflict,
            Err(SubmitError::Refused { cause, .. }) => {
                BatchResult::Rejected(classify_error(&cause))
            }
            Err(_) => BatchResult::Unanswered,
        };
        self.recorder.append_record(Record::Submission(Submission {
            sequence: plan.sequence,
            is_duplicate,
            delay_us,
            latency_us,
            attempt_count,
            validator,
            result,
        }));
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::{Digest, Height, Outcome};

    use super::*;

    #[test]
    fn pending_response_is_not_an_acknowledgement() {
        let execution = saltmarsh_api::Execution {
            digest: Digest::ZERO,
            height: Height(125),
            timestamp_ms: 0,
            first_index: 0,
            outcomes: vec![Outcome::Settled],
        };
        let build_body = |status, finalized_height| {
            let response = BatchResponse {
                status,
                claims: Bytes::new(),
                finalized_height,
            };
            Bytes::from(serde_json::to_vec(&response).unwrap())
        };
        let mut responses = [
            (
                7,
                build_body(BatchStatus::Final(execution.clone()), Height(125)),
            ),
            (3, build_body(BatchStatus::Pending, Height(123))),
            (4, build_body(BatchStatus::Unknown, Height(124))),
        ];
        for _ in 0..responses.len() {
            assert_eq!(
                find_acknowledging_validator(&responses, &execution),
                Some(7)
            );
            responses.rotate_left(1);
        }
    }
}
