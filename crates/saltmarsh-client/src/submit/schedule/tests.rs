//! Scheduling decisions at explicit times. No attempt is polled, so no request is sent.

use std::collections::BTreeSet;

use saltmarsh_api::SubmitQuery;
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_transfer};
use saltmarsh_types::{Batch, ParticipantId};

use super::*;
use crate::reads::build_submit_request;
use crate::{Client, ClientOptions, Participant, generate_batch_id};

/// A client of four validators with a block interval of 400 ms.
struct Fixture {
    client: Client,
    batch: Batch,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::new(&TestConfig {
            validator_count: 4,
            ..TestConfig::default()
        });
        let client = Client::new(network.genesis.clone(), ClientOptions::default()).unwrap();
        let key = network.participant_keys[0].clone();
        let batch = Participant::new(client.clone(), ParticipantId(0), key)
            .sign_transfers(generate_batch_id(), &[build_transfer(0, 1, 1)])
            .unwrap();
        Self { client, batch }
    }

    fn build_target(&self) -> Target<'_> {
        let mut request = build_submit_request(&self.batch, SubmitQuery::default());
        request.service_time = Duration::ZERO;
        Target {
            client: self.client.clone(),
            key: self.batch.key(),
            batch: Some(&self.batch),
            request,
        }
    }

    /// Completes a submission that `validator` accepted at `started_at`.
    fn acknowledge_batch(&self, validator: u32, started_at: Instant) {
        let target = self.build_target();
        let mut submission = start_submission(&target, validator, started_at);
        let attempt = submission.attempts.remove(0);
        let execution = Execution {
            digest: self.batch.digest(),
            height: Height(1),
            timestamp_ms: 0,
            first_index: 0,
            outcomes: Vec::new(),
        };
        let resolution = submission.handle_result(&attempt, Ok(Answer::Executed(execution)));
        assert!(matches!(resolution, Some(Ok(_))));
    }

    fn record_latencies(&self, sample_count: usize, latency_ms: u64) {
        for _ in 0..sample_count {
            self.acknowledge_batch(1, Instant::now() - Duration::from_millis(latency_ms));
        }
    }

    /// Returns the milliseconds after which a batch at validator 0 is hedged, if that is within
    /// `duration_ms`. After 400 ms, each of `later_validators` acknowledges a batch that is 200 ms newer.
    fn find_hedge_time(&self, duration_ms: u64, later_validators: &[u32]) -> Option<u64> {
        let (target, started_at) = (self.build_target(), Instant::now());
        let mut submission = start_submission(&target, 0, started_at);
        (0..=duration_ms).find(|&elapsed_ms| {
            if elapsed_ms == 400 {
                for &validator in later_validators {
                    self.acknowledge_batch(validator, started_at + Duration::from_millis(200));
                }
            }
            submission.handle_deadlines(started_at + Duration::from_millis(elapsed_ms));
            submission.needs_attempt()
        })
    }

    fn is_first_validator_suspected(&self) -> bool {
        self.client.shared.pool.list_endpoints()[0]
            .health()
            .is_suspected(Instant::now())
    }
}

/// Returns a submission with one attempt, which `validator` accepted at `started_at`.
fn start_submission<'a>(
    target: &'a Target<'a>,
    validator: u32,
    started_at: Instant,
) -> Submission<'a> {
    let mut submission = Submission::new(target, None);
    let endpoint = target
        .client
        .shared
        .pool
        .find_endpoint(ValidatorId(validator));
    let attempt = submission.build_attempt(endpoint.unwrap(), started_at);
    let acceptance = Acceptance {
        time: started_at,
        finalized_height: Height(0),
    };
    attempt.progress.acceptance.set(acceptance).unwrap();
    submission.attempts.push(attempt);
    submission
}

#[tokio::test]
async fn hedge_timeout_follows_the_mean_latency_up_and_down() {
    let fixture = Fixture::new();
    assert_eq!(fixture.find_hedge_time(5_000, &[]), Some(750));
    // Samples at the limit of 1,500 ms do not depend on the test's own running time.
    // The expected values are 1.7 * 1,500 ms * (1 - (255 / 256) ^ sample_count).
    fixture.record_latencies(256, 1_500);
    assert_eq!(fixture.find_hedge_time(5_000, &[]), Some(1_614));
    fixture.record_latencies(3_000, 1_500);
    assert_eq!(fixture.find_hedge_time(5_000, &[]), Some(2_550));
    fixture.record_latencies(3_000, 10);
    assert_eq!(fixture.find_hedge_time(5_000, &[]), Some(750));
}

#[tokio::test]
async fn few_long_latencies_do_not_raise_the_hedge_timeout() {
    let fixture = Fixture::new();
    fixture.record_latencies(50, 20_000);
    assert_eq!(fixture.find_hedge_time(5_000, &[]), Some(750));
}

#[tokio::test]
async fn late_acknowledgement_of_the_same_block_causes_no_suspicion() {
    let fixture = Fixture::new();
    assert_eq!(fixture.find_hedge_time(599, &[1]), None);
    assert!(!fixture.is_first_validator_suspected());
}

#[tokio::test]
async fn validator_is_suspected_after_the_acknowledgement_spread() {
    let fixture = Fixture::new();
    assert_eq!(fixture.find_hedge_time(5_000, &[1]), Some(600));
    assert!(fixture.is_first_validator_suspected());
}

#[tokio::test]
async fn validator_that_delivered_a_later_batch_is_not_suspected() {
    let fixture = Fixture::new();
    assert_eq!(fixture.find_hedge_time(5_000, &[0, 1]), Some(750));
    assert!(!fixture.is_first_validator_suspected());
}

#[tokio::test]
async fn redirected_batches_spread_beyond_the_nearest_validator() {
    let fixture = Fixture::new();
    let endpoints = fixture.client.shared.pool.list_endpoints();
    // The differences exceed the selection jitter, which alone would always select validator 1.
    for (endpoint, round_trip_ms) in endpoints.iter().zip([1, 10, 60, 110]) {
        let round_trip = Duration::from_millis(round_trip_ms);
        endpoint
            .health()
            .record_response(Instant::now(), Some(round_trip));
    }
    endpoints[0].health().mark_down(Instant::now());
    let target = fixture.build_target();
    let select_validator = || {
        let mut submission = Submission::new(&target, Some(ValidatorId(0)));
        submission.retry.select_endpoint().unwrap().validator.0
    };
    assert_eq!(select_validator(), 1);
    let selected: BTreeSet<_> = (0..1_000).map(|_| select_validator()).collect();
    assert_eq!(selected, [1, 2, 3].into());

    let (health, now) = (endpoints[1].health(), Instant::now());
    assert!(
        health
            .get_selection_cost(now + Duration::from_millis(500))
            .is_zero()
    );
}
