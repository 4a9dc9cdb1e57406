//! Counts the attempts of each batch through the SDK's observer, and records the failed ones.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use saltmarsh_api::{BatchResponse, BatchStatus, ErrorCode, ErrorResponse};
use saltmarsh_client::{Exchange, Observer, Response, TransportError};
use saltmarsh_types::Height;

use super::classify_transport_error;
use crate::clock::RunClock;
use crate::history::{FailedAttempt, Record, Recorder};
use crate::traffic::get_sequence;

const VALIDATOR_BITS: u32 = 16;

/// A batch and its duplicate share one.
#[derive(Default)]
struct BatchAttempts {
    count: AtomicU32,
    /// The latest validator that stated an execution, in the low bits, and that height.
    acknowledgement: AtomicU64,
}

pub struct AttemptLog {
    /// By sequence number.
    batches: Vec<BatchAttempts>,
    run: OnceLock<(RunClock, Recorder)>,
}

/// Returns the height at which `response` states that its batch executed. A verified acknowledgement
/// of a stream has no body, and states its certified height.
fn find_execution_height(response: &Response) -> Option<Height> {
    if response.body.is_empty() {
        return Some(response.finalized_height);
    }
    match serde_json::from_slice::<BatchResponse>(&response.body)
        .ok()?
        .status
    {
        BatchStatus::Final(execution) | BatchStatus::Conflict(execution) => Some(execution.height),
        _ => None,
    }
}

impl AttemptLog {
    pub fn new(batch_count: usize) -> Self {
        let mut batches = Vec::new();
        batches.resize_with(batch_count, BatchAttempts::default);
        Self {
            batches,
            run: OnceLock::new(),
        }
    }

    pub fn start_run(&self, clock: RunClock, recorder: Recorder) {
        self.run.get_or_init(|| (clock, recorder));
    }

    /// Returns the attempts of a batch since the previous call.
    pub fn take_attempt_count(&self, sequence: u64) -> u32 {
        self.batches[sequence as usize]
            .count
            .swap(0, Ordering::Relaxed)
    }

    /// Returns a validator that has stated the execution of a batch at or above `height`.
    pub fn find_acknowledging_validator(&self, sequence: u64, height: Height) -> Option<usize> {
        let value = self.batches[sequence as usize]
            .acknowledgement
            .load(Ordering::Relaxed);
        (value >> VALIDATOR_BITS >= height.0).then_some((value % (1 << VALIDATOR_BITS)) as usize)
    }

    /// Returns `None` unless `exchange` is about a planned batch. Resolutions have random IDs.
    fn find_sequence(&self, exchange: &Exchange<'_>) -> Option<u64> {
        let sequence = get_sequence(&exchange.request.batch_key?.id);
        (sequence < self.batches.len() as u64).then_some(sequence)
    }

    fn record_success(&self, sequence: u64, response: &Response) {
        if let Some(height) = find_execution_height(response) {
            let value = height.0 << VALIDATOR_BITS | u64::from(response.validator.0);
            self.batches[sequence as usize]
                .acknowledgement
                .store(value, Ordering::Relaxed);
        }
    }
}

/// Each client has its own, so that clients share no reference count.
pub struct AttemptObserver(pub Arc<AttemptLog>);

impl Observer for AttemptObserver {
    fn observe_request(&self, exchange: &Exchange<'_>) {
        if let Some(sequence) = self.0.find_sequence(exchange) {
            let attempts = &self.0.batches[sequence as usize];
            attempts.count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn observe_response(
        &self,
        exchange: &Exchange<'_>,
        result: Result<&Response, &TransportError>,
    ) {
        let (Some(sequence), Some((clock, recorder))) =
            (self.0.find_sequence(exchange), self.0.run.get())
        else {
            return;
        };
        let (is_refusal, error) = match result {
            Ok(response) if response.status < 300 => {
                return self.0.record_success(sequence, response);
            }
            Ok(response) => {
                let body = serde_json::from_slice::<ErrorResponse>(&response.body);
                let code = body.map_or(ErrorCode::Unrecognized, |body| body.code);
                (code.is_retryable(), code.to_string())
            }
            // Every copy and hedge that is not needed ends so.
            Err(TransportError::Cancelled) => return,
            Err(error) => (false, classify_transport_error(error).into()),
        };
        recorder.append_record(Record::FailedAttempt(FailedAttempt {
            sequence,
            validator: exchange.validator.0 as usize,
            time_us: clock.get_time_us(),
            is_refusal,
            error,
        }));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use saltmarsh_types::{Digest, Outcome, ValidatorId};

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
        let mut responses = [
            (7, BatchStatus::Final(execution), Height(125)),
            (3, BatchStatus::Pending, Height(123)),
            (4, BatchStatus::Unknown, Height(126)),
        ]
        .map(|(validator, status, finalized_height)| {
            let body = BatchResponse {
                status,
                claims: Bytes::new(),
                finalized_height,
            };
            Response {
                validator: ValidatorId(validator),
                status: 200,
                finalized_height,
                body: serde_json::to_vec(&body).unwrap().into(),
                attachment: None,
            }
        });
        for _ in 0..responses.len() {
            let log = AttemptLog::new(1);
            assert_eq!(log.find_acknowledging_validator(0, Height(125)), None);
            for response in &responses {
                log.record_success(0, response);
            }
            assert_eq!(log.find_acknowledging_validator(0, Height(125)), Some(7));
            responses.rotate_left(1);
        }
    }
}
