//! The requests of several clients while the network cannot serve them, in virtual time.

use std::time::Duration;

use saltmarsh_api::{ErrorCode, paths};
use saltmarsh_client::{Client, ClientOptions, generate_batch_id};
use tokio::task::JoinSet;

use crate::mock::{Behavior, MockNetwork};
use crate::support::{Fixture, start_clock_ticks};

const VALIDATOR_COUNT: usize = 10;
const CLIENT_COUNT: usize = 4;
/// 40 batches/s per client, for 6 s.
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(25);
const BATCHES_PER_CLIENT: usize = 240;

/// Submits batches between `set_overloaded(true)` and `set_overloaded(false)`, and returns the
/// requests per batch. Asserts that all batches execute, and that copies resume.
async fn measure_amplification(set_overloaded: impl Fn(&MockNetwork, bool)) -> f64 {
    start_clock_ticks();
    let fixture = Fixture::start_with(&[10; VALIDATOR_COUNT], |_| {}).await;
    let mut clients = vec![fixture.client.clone()];
    clients.resize_with(CLIENT_COUNT, || {
        let options = ClientOptions {
            endpoints: fixture.network.list_endpoints(),
            observer: Some(fixture.recorder.clone()),
            ..ClientOptions::default()
        };
        Client::new(fixture.network.keys.genesis.clone(), options).unwrap()
    });
    for client in &clients {
        client.connect_all().await;
    }

    set_overloaded(&fixture.network, true);
    let mut submissions = JoinSet::new();
    for _ in 0..BATCHES_PER_CLIENT {
        for client in clients.clone() {
            let batch = fixture.sign_batch(generate_batch_id(), &[1]);
            submissions.spawn(async move { client.submit_batch(&batch).await.unwrap() });
        }
        tokio::time::sleep(SUBMISSION_INTERVAL).await;
    }
    let count_requests = || fixture.list_requests(paths::BATCHES).len();
    let overload_request_count = count_requests();
    set_overloaded(&fixture.network, false);
    submissions.join_all().await;

    // One batch per second is copied.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let previous_count = count_requests();
    fixture.settle_amounts(&[1]).await;
    assert!(count_requests() - previous_count >= 2);
    overload_request_count as f64 / (CLIENT_COUNT * BATCHES_PER_CLIENT) as f64
}

#[tokio::test(start_paused = true)]
async fn sends_few_requests_per_batch_while_every_batch_is_late() {
    let request_count =
        measure_amplification(|network, is_overloaded| network.ledger.set_stalled(is_overloaded))
            .await;
    println!("{request_count:.2} requests per batch");
    assert!(request_count < 1.6);
}

#[tokio::test(start_paused = true)]
async fn sends_few_requests_per_batch_while_every_validator_refuses_it() {
    let request_count = measure_amplification(|network, is_overloaded| {
        let behavior = match is_overloaded {
            true => Behavior::Refuse(ErrorCode::Overloaded),
            false => Behavior::Honest,
        };
        network.set_behavior(0..VALIDATOR_COUNT, behavior);
    })
    .await;
    println!("{request_count:.2} requests per batch");
    assert!(request_count < 4.5);
}

#[tokio::test(start_paused = true)]
async fn opens_further_connections_only_for_a_low_limit_of_streams() {
    const REQUEST_COUNT: usize = 35;
    const ROUND_TRIP_MS: u64 = 100;
    start_clock_ticks();
    for (max_streams, expected_count) in [(10, 3), (1000, 0)] {
        let fixture = Fixture::start_with(&[ROUND_TRIP_MS], |_| {}).await;
        *fixture.network.validators[0].max_streams.lock() = max_streams;
        fixture.client.get_finalized_height().await.unwrap();
        let previous_count = fixture.network.count_connections();
        let requests = (0..REQUEST_COUNT).map(|_| fixture.client.get_finalized_height());
        futures_util::future::try_join_all(requests).await.unwrap();
        let new_count = fixture.network.count_connections() - previous_count;
        assert_eq!(new_count, expected_count);
    }
}
