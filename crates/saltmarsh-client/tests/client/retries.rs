//! When and where a read is repeated, in virtual time.

use std::time::Duration;

use saltmarsh_api::paths;
use saltmarsh_client::{ClientOptions, FeedOptions};

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE, start_clock_ticks};

async fn start_with_default_timeout(round_trips_ms: &[u64]) -> Fixture {
    start_clock_ticks();
    let set_timeout =
        |options: &mut ClientOptions| options.read_timeout = ClientOptions::default().read_timeout;
    let fixture = Fixture::start_with(round_trips_ms, set_timeout).await;
    fixture.client.connect_all().await;
    fixture.settle_amounts(&[7]).await;
    fixture
}

async fn assert_payment_is_in_feed(fixture: &Fixture) {
    let feed = fixture.client.open_feed(FeedOptions::default());
    let entries = feed.allow_omissions().next_page(false).await.unwrap();
    assert_eq!(entries[0].amount, 7);
}

#[tokio::test(start_paused = true)]
async fn a_long_search_continues_at_its_validator() {
    let fixture = start_with_default_timeout(&[0; 13]).await;
    (fixture.network).set_behavior(0..13, Behavior::ContinueSearch(20));
    assert_payment_is_in_feed(&fixture).await;
}

#[tokio::test(start_paused = true)]
async fn an_endless_search_does_not_fail_a_read() {
    let fixture = start_with_default_timeout(&[0, 80, 80, 80]).await;
    (fixture.network).set_behavior([0], Behavior::ContinueSearch(u32::MAX));
    assert_payment_is_in_feed(&fixture).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_succeeds_after_the_open_connections_have_become_silent() {
    let fixture = start_with_default_timeout(&[0; 4]).await;
    let expected = fixture.client.get_account(PAYEE).await.unwrap().balance;
    for validator in &fixture.network.validators {
        validator.packet_loss.notify_waiters();
    }
    tokio::time::sleep(Duration::from_millis(10)).await;
    let account = fixture.client.get_account(PAYEE).await.unwrap();
    assert_eq!(account.balance, expected);
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_the_retry_after_header_of_a_proxy() {
    let fixture = start_with_default_timeout(&[0]).await;
    (fixture.network).set_behavior([0], Behavior::ProxyRateLimit("10"));
    let count_requests = || fixture.list_requests(paths::NETWORK).len();
    let previous_count = count_requests();
    fixture.client.get_finalized_height().await.unwrap_err();
    assert_eq!(count_requests() - previous_count, 2);
}
