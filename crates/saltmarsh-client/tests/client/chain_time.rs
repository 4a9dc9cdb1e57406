//! Batch IDs while the local clock and the chain's time differ.

use futures_util::FutureExt;
use saltmarsh_api::paths;
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE};

const HOUR_MS: u64 = 3_600_000;

async fn send_payment(fixture: &Fixture) -> TransferReceipt {
    let transfer = build_transfer(0, PAYEE.0, 1);
    let participant = fixture.build_participant();
    participant.send_transfer(transfer).await.unwrap()
}

fn count_signed_batches(fixture: &Fixture) -> usize {
    let requests = fixture.list_requests(paths::BATCHES).into_iter();
    let bodies: std::collections::BTreeSet<_> = requests.map(|request| request.body).collect();
    bodies.len()
}

#[tokio::test]
async fn pays_without_further_reads_if_the_chain_is_a_day_behind_or_ahead() {
    let now_ms = generate_batch_id().timestamp_ms();
    for timestamp_ms in [now_ms - 24 * HOUR_MS, now_ms + 24 * HOUR_MS] {
        let fixture = Fixture::start(4).await;
        fixture.network.ledger.set_time(timestamp_ms);
        assert_eq!(send_payment(&fixture).await.outcome, Outcome::Settled);
        let read_count = fixture.list_requests(paths::NETWORK).len();
        for _ in 0..3 {
            assert_eq!(send_payment(&fixture).await.timestamp_ms, timestamp_ms);
        }
        assert_eq!(count_signed_batches(&fixture), 4);
        assert_eq!(fixture.list_requests(paths::NETWORK).len(), read_count);
    }
}

#[tokio::test]
async fn pays_once_after_the_chain_time_steps_ahead() {
    let fixture = Fixture::start(4).await;
    let timestamp_ms = send_payment(&fixture).await.timestamp_ms + 8 * HOUR_MS;
    fixture.network.ledger.set_time(timestamp_ms);
    assert_eq!(send_payment(&fixture).await.timestamp_ms, timestamp_ms);
    assert_eq!(fixture.network.ledger.state().list_entries().len(), 2);
}

#[tokio::test]
async fn nearest_validator_cannot_steer_the_time() {
    for behavior in [
        Behavior::FalseHeight(1),
        Behavior::FalseHeight(1 << 40),
        Behavior::ForgeCertificate,
        Behavior::Silent,
    ] {
        let fixture = Fixture::start_near_first().await;
        let timestamp_ms = generate_batch_id().timestamp_ms() + 8 * HOUR_MS;
        fixture.network.ledger.set_time(timestamp_ms);
        fixture.network.set_behavior([0], behavior);
        let batch_id = fixture.client.generate_batch_id().await.unwrap();
        assert_eq!(batch_id.timestamp_ms(), timestamp_ms, "{behavior:?}");
    }
}

#[tokio::test]
async fn one_reachable_validator_is_enough_for_an_id() {
    let fixture = Fixture::start(4).await;
    fixture.network.set_behavior(1..4, Behavior::Reset);
    fixture.client.generate_batch_id().await.unwrap();
}

#[tokio::test]
async fn callers_that_wait_beyond_the_read_timeout_use_a_completed_refresh() {
    // The refreshed time is valid for a third of `batch_ttl_ms`, which must exceed the read timeout.
    let parameters = types::Parameters {
        batch_ttl_ms: 3_600_000,
        ..types::Parameters::default()
    };
    let fixture = Fixture::start_with_parameters(&[0; 4], parameters, |_| {}).await;
    let client = &fixture.client;
    let mut calls = [(); 3].map(|()| Box::pin(client.generate_batch_id()));
    for call in &mut calls {
        assert!(call.now_or_never().is_none());
    }
    let [refreshing, delayed, last] = calls;
    refreshing.await.unwrap();
    // `delayed` is ahead of `last` in the lock's queue, and is not polled until `last` has returned.
    tokio::time::pause();
    last.await.unwrap();
    delayed.await.unwrap();
}

#[tokio::test]
async fn caller_that_waits_for_a_failing_refresh_gets_its_cause() {
    let fixture = Fixture::start_with_parameters(&[0; 4], Default::default(), |options| {
        options.read_timeout = std::time::Duration::from_secs(2);
    })
    .await;
    fixture
        .network
        .set_behavior(0..4, Behavior::ForgeCertificate);
    let client = &fixture.client;
    let mut calls = [(); 3].map(|()| Box::pin(client.generate_batch_id()));
    for call in &mut calls {
        assert!(call.now_or_never().is_none());
    }
    // `delayed` gets the lock next, and is not polled.
    let [refreshing, _delayed, last] = calls;
    let expected = refreshing.await.unwrap_err().to_string();
    assert_eq!(last.await.unwrap_err().to_string(), expected);
}
