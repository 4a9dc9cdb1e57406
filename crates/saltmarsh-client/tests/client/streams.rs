//! The choice between a duplex stream, groups and single requests.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use saltmarsh_api::paths;
use saltmarsh_client::generate_batch_id;

use crate::mock::{AcknowledgementField, Behavior};
use crate::support::{Fixture, start_clock_ticks};

async fn settle_batches(fixture: &Fixture, batch_count: u32, interval: Duration) {
    let settle_batch = |index| async move {
        tokio::time::sleep(interval * index).await;
        fixture.settle_amounts(&[1]).await;
    };
    join_all((0..batch_count).map(settle_batch)).await;
}

fn count_streams(fixture: &Fixture) -> usize {
    *fixture.network.validators[0].stream_count.lock()
}

#[tokio::test(start_paused = true)]
async fn sends_all_later_batches_on_one_duplex_stream() {
    start_clock_ticks();
    let fixture = Fixture::start(1).await;
    fixture.settle_amounts(&[1]).await;
    assert_eq!(count_streams(&fixture), 1);
    settle_batches(&fixture, 2, Duration::from_secs(1)).await;
    let stream_count = count_streams(&fixture);
    settle_batches(&fixture, 50, Duration::from_millis(7)).await;
    tokio::time::sleep(Duration::from_secs(12)).await;
    fixture.settle_amounts(&[1]).await;
    assert_eq!(count_streams(&fixture), stream_count);
    assert_eq!(fixture.list_requests(paths::BATCHES).len(), 54);
}

#[tokio::test(start_paused = true)]
async fn sends_groups_without_a_retry_if_a_proxy_drops_open_bodies() {
    start_clock_ticks();
    let fixture = Fixture::start(1).await;
    *fixture.network.validators[0].drops_open_bodies.lock() = true;
    settle_batches(&fixture, 200, Duration::from_millis(1)).await;
    assert!(count_streams(&fixture) <= 25, "{}", count_streams(&fixture));
    settle_batches(&fixture, 10, Duration::from_secs(1)).await;
    assert_eq!(fixture.list_requests(paths::BATCHES).len(), 210);
}

#[tokio::test(start_paused = true)]
async fn uses_single_requests_until_a_validator_is_upgraded() {
    start_clock_ticks();
    let fixture = Fixture::start(1).await;
    let lacks_route = &fixture.network.validators[0].lacks_stream_route;
    *lacks_route.lock() = true;
    settle_batches(&fixture, 10, Duration::from_millis(100)).await;
    // Only the first batch finds out.
    assert_eq!(fixture.list_requests(paths::BATCHES).len(), 11);
    assert!(fixture.list_requests(paths::FINALIZATION).is_empty());
    *lacks_route.lock() = false;
    tokio::time::sleep(Duration::from_secs(60)).await;
    fixture.settle_amounts(&[1]).await;
    assert!(count_streams(&fixture) > 0);
}

#[tokio::test(start_paused = true)]
async fn receives_no_certificate_from_its_backups() {
    start_clock_ticks();
    let fixture = Fixture::start(4).await;
    fixture.client.connect_all().await;
    let mut heights = BTreeSet::new();
    for _ in 0..8 {
        let batch = fixture.sign_batch(generate_batch_id(), &[1]);
        heights.insert(fixture.client.submit_batch(&batch).await.unwrap().height);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(fixture.list_requests(paths::BATCHES).len(), 16);
    let validators = fixture.network.validators.iter();
    let sent_count: usize = validators.map(|entry| entry.attachments.lock().len()).sum();
    assert_eq!(sent_count, heights.len());
    assert!(fixture.list_requests(paths::FINALIZATION).is_empty());
}

#[tokio::test]
async fn gives_no_batch_the_acknowledgement_of_its_neighbor() {
    let fixture = Fixture::start_near_first().await;
    fixture.network.set_behavior([0], Behavior::FalseSequence);
    // Each result is compared with the ledger.
    settle_batches(&fixture, 20, Duration::ZERO).await;
    assert!(fixture.list_requests(paths::BATCHES).len() >= 40);
}

#[tokio::test]
async fn believes_no_field_of_an_acknowledgement_that_its_proof_contradicts() {
    use AcknowledgementField::*;
    for field in [
        Height,
        CertifiedHeight,
        BothHeights,
        Timestamp,
        Position,
        OutcomeCount,
    ] {
        let fixture = Fixture::start_near_first().await;
        // The client caches the certificate of the previous height.
        fixture.settle_amounts(&[1]).await;
        fixture
            .network
            .set_behavior([0], Behavior::FalseField(field));
        // Each result is compared with the ledger.
        tokio::join!(
            fixture.settle_amounts(&[1, 2]),
            fixture.settle_amounts(&[3, 4])
        );
    }
}

#[tokio::test]
async fn cancelled_calls_and_closed_connections_cross_no_results() {
    let fixture = Fixture::start_near_first().await;
    let interval = Duration::from_millis(5);
    let cancel_and_disconnect = async {
        for index in 0..60 {
            let batch = fixture.sign_batch(generate_batch_id(), &[1, 2]);
            let _ = tokio::time::timeout(interval, fixture.submit_batch(&batch)).await;
            if index % 30 == 20 {
                fixture.network.validators[0].disconnection.notify_waiters();
            }
        }
    };
    // Each result is compared with the ledger.
    tokio::join!(
        settle_batches(&fixture, 60, interval),
        cancel_and_disconnect
    );
}

#[tokio::test]
async fn waiting_submission_has_a_small_future() {
    let fixture = Fixture::start(1).await;
    let batch = fixture.sign_batch(generate_batch_id(), &[1]);
    let size_bytes = size_of_val(&fixture.client.submit_batch(&batch));
    assert!(size_bytes <= 640, "{size_bytes}");
}

#[tokio::test(start_paused = true)]
async fn returns_to_a_duplex_stream_after_a_validator_was_silent() {
    start_clock_ticks();
    let fixture = Fixture::start(1).await;
    settle_batches(&fixture, 3, Duration::from_secs(1)).await;
    fixture.network.set_behavior([0], Behavior::Silent);
    let resume = async {
        tokio::time::sleep(Duration::from_secs(12)).await;
        fixture.network.set_behavior([0], Behavior::Honest);
    };
    tokio::join!(settle_batches(&fixture, 20, Duration::from_secs(1)), resume);
    let stream_count = count_streams(&fixture);
    settle_batches(&fixture, 5, Duration::from_secs(1)).await;
    assert_eq!(count_streams(&fixture), stream_count);
}
