//! A client belongs to one chain, and learns of a restart from the responses that it gets anyway.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use saltmarsh_api::paths;
use saltmarsh_client::*;
use saltmarsh_types::testing::{build_restart_record, build_transfer, certify_restart};
use saltmarsh_types::{Incarnation, Parameters, RestartHistory};

use crate::mock::{Behavior, OPENED_ACCOUNT, OPENED_ACCOUNT_OWNER};
use crate::support::{Fixture, PAYEE, wait_until};

const MAX_CLOCK_SKEW_MS: u64 = 2_000;

/// Restarts the network at `height`. With `should_name`, the responses name the new incarnation.
fn restart_network(fixture: &Fixture, height: Height, should_name: bool) {
    let (network, empty) = (&fixture.network, RestartHistory::default());
    let record = build_restart_record(&empty, &network.ledger.restart_at(height));
    let history = certify_restart(&empty, record, network.keys.genesis.validator_set());
    for validator in &network.validators {
        *validator.restart_history.lock() = Some(history.clone());
        *validator.incarnation.lock() = should_name.then(|| history.get_incarnation());
    }
}

async fn send_transfer(fixture: &Fixture) -> Result<TransferReceipt, SubmitError> {
    let transfer = build_transfer(0, PAYEE.0, 1);
    fixture.build_participant().send_transfer(transfer).await
}

fn connect_client(fixture: &Fixture, edit_options: impl FnOnce(&mut ClientOptions)) -> Client {
    let mut options = ClientOptions {
        endpoints: fixture.network.list_endpoints(),
        observer: Some(fixture.recorder.clone()),
        ..ClientOptions::default()
    };
    edit_options(&mut options);
    Client::new(fixture.network.keys.genesis.clone(), options).unwrap()
}

async fn start_with_short_skew() -> Fixture {
    let parameters = Parameters {
        max_clock_skew_ms: MAX_CLOCK_SKEW_MS,
        ..Parameters::default()
    };
    Fixture::start_with_parameters(&[0; 4], parameters, |_| {}).await
}

async fn wait_until_old() {
    let max_age_ms = MAX_CLOCK_SKEW_MS + Parameters::default().block_interval_ms;
    tokio::time::sleep(Duration::from_millis(max_age_ms + 100)).await;
}

#[track_caller]
fn assert_replaced<T: std::fmt::Debug>(result: Result<T, ClientError>) {
    assert!(
        matches!(result, Err(ClientError::ChainReplaced(_))),
        "{result:?}"
    );
}

#[tokio::test]
async fn every_call_fails_after_a_restart_has_reversed_a_block_that_the_client_has_seen() {
    // A server that omits the header cannot hide the restart once its chain is long enough to answer.
    for (verify_proofs, should_name) in [(true, true), (false, true), (true, false)] {
        let fixture = Fixture::start_with(&[0; 4], |options| {
            options.verify_proofs = verify_proofs;
        })
        .await;
        for validator in &fixture.network.validators {
            *validator.incarnation.lock() = Some(Incarnation::FIRST);
        }
        let (client, receipt) = (&fixture.client, send_transfer(&fixture).await.unwrap());
        let owner = client.get_owner(OPENED_ACCOUNT).await.unwrap();
        assert_eq!(owner.participant, OPENED_ACCOUNT_OWNER);
        let id = client.generate_batch_id().await.unwrap();

        restart_network(&fixture, receipt.cursor.height, should_name);
        let ledger = &fixture.network.ledger;
        wait_until(|| ledger.state().get_height() > client.min_height()).await;
        assert_replaced(client.get_account(PAYEE).await);
        assert_replaced(client.get_owner(OPENED_ACCOUNT).await);
        assert_replaced(client.confirm_payee(PAYEE, "0").await);
        assert_replaced(client.compute_deadline_ms(Duration::from_secs(60)).await);
        assert_replaced(client.pin_validator(ValidatorId(1)).get_status().await);
        let batch_count = fixture.list_requests(paths::BATCHES).len();
        let result = client.submit_batch(&fixture.sign_batch(id, &[1])).await;
        assert!(
            matches!(
                result,
                Err(SubmitError::NotSent(ClientError::ChainReplaced(_)))
            ),
            "{result:?}"
        );
        assert_eq!(fixture.list_requests(paths::BATCHES).len(), batch_count);
        let new_client = connect_client(&fixture, |_| {});
        new_client.get_account(PAYEE).await.unwrap();
    }
}

#[tokio::test]
async fn idle_client_returns_no_cached_owner_of_a_reversed_block() {
    let fixture = start_with_short_skew().await;
    fixture.client.get_owner(OPENED_ACCOUNT).await.unwrap();
    restart_network(&fixture, Height(1), true);
    wait_until_old().await;
    assert_replaced(fixture.client.get_owner(OPENED_ACCOUNT).await);
}

#[tokio::test]
async fn cached_owners_of_a_client_without_certificates_share_one_request() {
    let fixture = Fixture::start_with(&[0; 4], |options| options.verify_proofs = false).await;
    fixture.client.get_owner(OPENED_ACCOUNT).await.unwrap();
    let request_count = fixture.list_requests(paths::NETWORK).len();
    let lookups = (0..100).map(|_| fixture.client.get_owner(OPENED_ACCOUNT));
    futures_util::future::try_join_all(lookups).await.unwrap();
    // The one request can be hedged to every validator.
    assert!(fixture.list_requests(paths::NETWORK).len() <= request_count + 4);
}

#[tokio::test]
async fn restart_that_reverses_nothing_needs_neither_a_new_client_nor_the_archive() {
    let fixture = Fixture::start(4).await;
    let _ = send_transfer(&fixture).await.unwrap();
    let height = fixture.network.ledger.state().get_height().next();
    restart_network(&fixture, height, true);
    fixture.network.set_behavior(0..4, Behavior::LoseArchive);
    wait_until(|| fixture.network.ledger.state().get_height() > height).await;

    for client in [fixture.client.clone(), connect_client(&fixture, |_| {})] {
        client.update_restart_history().await.unwrap();
        client.confirm_finalized_height().await.unwrap();
        let batch = fixture.sign_batch(client.generate_batch_id().await.unwrap(), &[1]);
        let options = SubmitOptions {
            timeout: Some(Duration::from_secs(20)),
            ..SubmitOptions::default()
        };
        let execution = client.submit_batch_with(&batch, options).await.unwrap();
        assert!(execution.height > height);
    }
}

#[tokio::test]
async fn false_incarnation_fails_no_client_and_is_verified_once_per_second() {
    let fixture = Fixture::start_near_first().await;
    let liar = &fixture.network.validators[0];
    let started_at = Instant::now();
    for index in 0..20 {
        *liar.incarnation.lock() = Some(Incarnation(saltmarsh_crypto::hash_bytes(&[index])));
        let pinned = fixture.client.pin_validator(ValidatorId(0));
        pinned.get_account(PAYEE).await.unwrap_err();
    }
    let _ = send_transfer(&fixture).await.unwrap();
    let requests = fixture.list_requests(paths::RESTARTS);
    assert!(requests.len() as u64 <= started_at.elapsed().as_secs() + 1);
    assert!(requests.iter().all(|request| request.validator.0 == 0));
}

#[tokio::test]
async fn old_certificate_is_checked_with_its_sender_alone() {
    let fixture = start_with_short_skew().await;
    let (batch, execution) = fixture.settle_amounts(&[1]).await;
    wait_until_old().await;
    let client = connect_client(&fixture, |_| {});
    assert_eq!(client.wait_for_batch(batch.key()).await, Ok(execution));
    assert_eq!(fixture.list_requests(paths::RESTARTS).len(), 0);
    let list_validators = |route| {
        let requests = fixture.list_requests(route).into_iter();
        BTreeSet::from_iter(requests.map(|request| request.validator))
    };
    let senders = &list_validators(paths::BATCH) | &list_validators(paths::BATCHES);
    assert!(list_validators(paths::FINALIZATION).is_subset(&senders));
}

#[tokio::test]
async fn one_validator_proves_nothing_with_a_chain_that_has_stopped_unless_it_is_trusted() {
    let fixture = start_with_short_skew().await;
    let (batch, _) = fixture.settle_amounts(&[1]).await;
    fixture.network.ledger.set_stalled(true);
    wait_until_old().await;
    let claims = [api::ClaimRequest::for_batch(batch.key())];
    let connect = |confirmation_count| {
        connect_client(&fixture, |options| {
            options.endpoints.truncate(1);
            options.confirmation_count = confirmation_count;
            options.read_timeout = Duration::from_secs(8);
        })
    };
    let client = connect(None);
    client.get_account(PAYEE).await.unwrap();
    let error = client.get_proof(&claims).await.unwrap_err().to_string();
    assert!(error.contains("confirmation_count = 1"), "{error}");

    let pinned = client.pin_validator(ValidatorId(0));
    let trusting = connect(std::num::NonZeroUsize::new(1));
    for client in [&pinned, &trusting, &connect_client(&fixture, |_| {})] {
        client.get_proof(&claims).await.unwrap();
    }
}

#[tokio::test]
async fn feed_waits_while_too_few_validators_answer_for_the_restart_records() {
    let fixture = Fixture::start(4).await;
    let receipt = send_transfer(&fixture).await.unwrap();
    fixture.network.set_behavior(1..4, Behavior::Reset);
    let client = connect_client(&fixture, |options| {
        options.read_timeout = Duration::from_secs(1);
    });
    let mut feed = client.open_feed(FeedOptions::default());
    let result = feed.next_page(false).await;
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
    fixture.network.set_behavior(1..4, Behavior::Honest);
    assert_eq!(feed.next_entry().await.unwrap().cursor, receipt.cursor);
}

/// Asserts that no new client of only validator 0 gets a proof of `batch`.
async fn assert_unproven(fixture: &Fixture, batch: &Batch) {
    let claims = [api::ClaimRequest::for_batch(batch.key())];
    // On a busy machine, one attempt can fail for a timeout.
    for _ in 0..5 {
        let client = connect_client(fixture, |options| options.endpoints.truncate(1));
        let result = client.get_proof(&claims).await;
        assert!(result.is_err(), "an unconfirmed chain proves a batch");
    }
}

/// A faulty validator can replay a reversed chain in this way.
#[tokio::test]
#[should_panic(expected = "an unconfirmed chain proves a batch")]
async fn one_validator_proves_nothing_with_old_blocks_whose_height_advances() {
    let fixture = start_with_short_skew().await;
    let (batch, _) = fixture.settle_amounts(&[1]).await;
    (fixture.network.ledger).set_time(generate_batch_id().timestamp_ms());
    wait_until_old().await;
    assert_unproven(&fixture, &batch).await;
}

/// A reversed chain looks like this if its block time was ahead, or if the client's clock is behind.
#[tokio::test]
#[should_panic(expected = "an unconfirmed chain proves a batch")]
async fn one_validator_proves_nothing_with_a_stopped_chain_that_is_ahead_of_the_clock() {
    let fixture = start_with_short_skew().await;
    let (batch, _) = fixture.settle_amounts(&[1]).await;
    let ledger = &fixture.network.ledger;
    ledger.set_time(generate_batch_id().timestamp_ms() + 3_600_000);
    ledger.set_stalled(true);
    wait_until_old().await;
    assert_unproven(&fixture, &batch).await;
}

/// Validators of release 0.5.0 name no incarnation in their responses.
#[tokio::test]
#[should_panic(expected = "a reversed cursor is accepted")]
async fn client_that_has_made_a_hold_cursor_refuses_a_reversed_one() {
    let fixture = Fixture::start(4).await;
    let position = send_transfer(&fixture).await.unwrap().cursor;
    let reversed = fixture.client.get_hold_cursor(position);
    restart_network(&fixture, position.height, false);
    let client = connect_client(&fixture, |_| {});
    let _ = client.get_hold_cursor(position);
    let result = client.check_hold_cursor(reversed).await;
    assert!(result.is_err(), "a reversed cursor is accepted");
}
