//! The feed across failing and lying validators.

use saltmarsh_api::FeedEntry;
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::mock::{Behavior, OPENED_ACCOUNT, OPENED_ACCOUNT_OWNER};
use crate::support::Fixture;

async fn start_with_entries() -> (Fixture, Vec<FeedEntry>) {
    let fixture = Fixture::start_near_first().await;
    fixture.settle_amounts(&Vec::from_iter(1..=10)).await;
    fixture.settle_amounts(&Vec::from_iter(11..=15)).await;
    let entries = fixture.network.ledger.state().list_entries();
    (fixture, entries)
}

async fn assert_entries(feed: &mut Feed, expected: &[FeedEntry]) {
    for entry in expected {
        assert_eq!(feed.next_entry().await.unwrap(), *entry);
    }
}

#[tokio::test]
async fn yields_each_entry_once_when_its_validator_starts_to_fail_or_lie() {
    for behavior in [
        Behavior::Reset,
        Behavior::InflateFeedAmounts,
        Behavior::UnprovenFeed(10),
        Behavior::RepeatFeedEntries,
    ] {
        let (fixture, expected) = start_with_entries().await;
        let mut feed = fixture.client.open_feed(FeedOptions::default());
        assert_entries(&mut feed, &expected[..3]).await;
        fixture.network.set_behavior([0], behavior);
        assert_entries(&mut feed, &expected[3..]).await;
        assert_eq!(feed.next_page(false).await.unwrap(), []);
    }
}

#[tokio::test]
async fn resumes_from_a_cursor_saved_within_a_page() {
    let (fixture, expected) = start_with_entries().await;
    let mut cursor = Cursor::default();
    for chunk in expected.chunks(5) {
        let mut feed = fixture.client.open_feed(FeedOptions {
            cursor: cursor.into(),
            ..FeedOptions::default()
        });
        assert_entries(&mut feed, chunk).await;
        cursor = feed.position().to_string().parse().unwrap();
    }
}

#[tokio::test]
async fn confirmed_feed_has_the_entries_that_one_validator_omits() {
    let (fixture, expected) = start_with_entries().await;
    fixture.network.set_behavior([0], Behavior::OmitFeedEntries);
    let mut feed = fixture.client.open_feed(FeedOptions {
        confirm_completeness: true,
        ..FeedOptions::default()
    });
    let first_page = tokio::spawn(async move { feed.next_page(false).await })
        .await
        .unwrap();
    assert_eq!(first_page.unwrap(), expected[..7]);
}

#[tokio::test]
async fn rejects_proven_entries_that_the_participant_filter_excludes() {
    let (fixture, entries) = start_with_entries().await;
    fixture
        .network
        .set_behavior([0], Behavior::IgnoreFeedFilters);
    for (participant, expected) in [(0, &entries[..7]), (1, &[])] {
        let mut feed = fixture.client.open_feed(FeedOptions {
            participant: Some(saltmarsh_types::ParticipantId(participant)),
            ..FeedOptions::default()
        });
        assert_eq!(feed.next_page(false).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn participant_filter_checks_the_owner_of_an_account_opened_after_genesis() {
    let fixture = Fixture::start_near_first().await;
    let transfers =
        [OPENED_ACCOUNT.0, OPENED_ACCOUNT.0 + 1].map(|payee| build_transfer(0, payee, 1));
    for result in fixture.build_participant().send_transfers(&transfers).await {
        assert_eq!(result.unwrap().outcome, Outcome::Settled);
    }
    fixture
        .network
        .set_behavior([0], Behavior::IgnoreFeedFilters);
    let mut feed = fixture.client.open_feed(FeedOptions {
        participant: Some(OPENED_ACCOUNT_OWNER),
        ..FeedOptions::default()
    });
    let entries = feed.next_page(false).await.unwrap();
    let payees = Vec::from_iter(entries.iter().map(|entry| entry.payee));
    assert_eq!(payees, [OPENED_ACCOUNT]);
}

#[tokio::test]
async fn waits_for_an_entry_through_an_outage_longer_than_the_read_timeout() {
    let fixture =
        Fixture::start_with(&[0], |options| options.read_timeout = Default::default()).await;
    fixture.settle_amounts(&[7]).await;
    fixture.network.set_behavior([0], Behavior::Reset);
    let mut feed = fixture.client.open_feed(FeedOptions::default());
    let mut entry = std::pin::pin!(feed.next_entry());
    // Each read times out after its long poll of 2 s.
    let outage = std::time::Duration::from_secs(3);
    assert!(tokio::time::timeout(outage, &mut entry).await.is_err());
    fixture.network.set_behavior([0], Behavior::Honest);
    assert_eq!(entry.await.unwrap().amount, 7);
}

#[tokio::test]
async fn requests_the_proof_that_a_page_lacks() {
    for behavior in [Behavior::UnprovenFeed(1), Behavior::OutdatedFeedCertificate] {
        let (fixture, expected) = start_with_entries().await;
        fixture.network.set_behavior([0], behavior);
        let client = fixture.client.pin_validator(ValidatorId(0));
        assert_entries(&mut client.open_feed(FeedOptions::default()), &expected).await;
    }
}

#[tokio::test]
async fn finds_a_reference_that_the_nearest_validator_hides_or_misreports() {
    let reference = parse_reference("invoice-1");
    let transfer = Transfer {
        reference: Some(reference),
        ..build_transfer(0, 1, 77)
    };
    for behavior in [
        Behavior::OmitFeedEntries,
        Behavior::IgnoreFeedFilters,
        Behavior::InflateFeedAmounts,
    ] {
        let (fixture, _) = start_with_entries().await;
        let receipt = fixture
            .build_participant()
            .send_transfer(transfer.clone())
            .await
            .unwrap();
        fixture.network.set_behavior([0], behavior);
        let client = &fixture.client;
        let found = client.find_transfers(reference).await.unwrap();
        let actual = found
            .entries
            .iter()
            .map(|entry| (entry.cursor, entry.to_transfer()));
        assert_eq!(Vec::from_iter(actual), [(receipt.cursor, transfer.clone())]);
        assert_eq!(found.proof.unwrap().contents.list_receipts().count(), 1);
        let absent = client
            .find_transfers(parse_reference("invoice-2"))
            .await
            .unwrap();
        assert!(absent.entries.is_empty() && absent.proof.is_none());
        assert!(absent.to_height >= receipt.cursor.height);
    }
}
