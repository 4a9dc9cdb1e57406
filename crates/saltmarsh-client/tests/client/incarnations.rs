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

#[tokio::test]
async fn running_client_refuses_a_reversed_hold_cursor_although_no_response_names_the_restart() {
    let fixture = Fixture::start(4).await;
    let client = &fixture.client;
    let position = send_transfer(&fixture).await.unwrap().cursor;
    let cursor = client.get_hold_cursor(position);
    client.check_hold_cursor(cursor).await.unwrap();
    let height = fixture.network.ledger.state().get_height().next();
    let reversed = client.get_hold_cursor(Cursor::from_height(height));
    restart_network(&fixture, height, false);
    let check_age = Duration::from_millis(saltmarsh_types::MAX_RESTART_CHECK_AGE_MS);
    tokio::time::sleep(check_age).await;
    client.get_account(PAYEE).await.unwrap();
    client.check_hold_cursor(reversed).await.unwrap_err();
    client.check_hold_cursor(cursor).await.unwrap();
}

#[tokio::test]
async fn one_validator_with_a_record_of_retired_keys_disables_no_new_client() {
    let fixture = Fixture::start(4).await;
    let (network, empty) = (&fixture.network, RestartHistory::default());
    let header = saltmarsh_types::Header {
        height: Height(1),
        ..Default::default()
    };
    let record = build_restart_record(&empty, &header);
    let history = certify_restart(&empty, record, network.keys.genesis.validator_set());
    (0..4).for_each(|id| network.ledger.rotate_keys(ValidatorId(id)));
    for validator in &network.validators {
        *validator.incarnation.lock() = Some(Incarnation::FIRST);
    }
    *network.validators[0].incarnation.lock() = Some(history.get_incarnation());
    *network.validators[0].restart_history.lock() = Some(history);
    network.set_behavior([0], Behavior::WithholdTransitions);
    for (endpoint_count, behavior) in [
        (4, Behavior::Honest),
        (4, Behavior::Reset),
        (2, Behavior::Honest),
    ] {
        network.set_behavior(1..4, behavior);
        let client = connect_client(&fixture, |options| {
            options.endpoints.truncate(endpoint_count);
        });
        let _ = client.pin_validator(ValidatorId(0)).get_supply().await;
        assert_eq!(*client.get_restart_history(), empty, "{endpoint_count}");
        network.set_behavior(1..4, Behavior::Honest);
        client.get_account(PAYEE).await.unwrap();
    }
}

/// Returns a client that knows the rotations which have retired the signers of a record, but not that record.
async fn prepare_retired_signers(endpoint_count: usize) -> Fixture {
    let fixture = Fixture::start_with(&[0; 4], |options| {
        options.endpoints.truncate(endpoint_count);
    })
    .await;
    let ledger = &fixture.network.ledger;
    let height = ledger.state().get_height().next();
    restart_network(&fixture, height, false);
    (0..3).for_each(|id| ledger.rotate_keys(ValidatorId(id)));
    // The mock's rotations advance block time, which must not decrease afterward.
    let timestamp_ms = ledger.state().chain.last_block().header.timestamp_ms;
    ledger.set_time(timestamp_ms + 1_000);
    fixture.client.sync_transitions().await.unwrap();
    fixture
}

#[tokio::test]
async fn response_makes_a_client_adopt_a_true_record_of_retired_keys() {
    let fixture = prepare_retired_signers(4).await;
    let validators = &fixture.network.validators;
    let history = validators[0].restart_history.lock().clone().unwrap();
    for validator in validators {
        *validator.incarnation.lock() = Some(history.get_incarnation());
    }
    fixture.client.get_account(PAYEE).await.unwrap();
    assert_eq!(*fixture.client.get_restart_history(), history);
}

#[tokio::test]
async fn client_of_one_validator_fetches_a_record_of_retired_keys() {
    let fixture = prepare_retired_signers(1).await;
    fixture.client.update_restart_history().await.unwrap();
    assert_eq!(fixture.client.get_restart_history().records().len(), 1);
}

#[tokio::test]
async fn one_validator_proves_nothing_with_an_old_block_that_it_does_not_link() {
    let fixture = Fixture::start(4).await;
    let (batch, execution) = fixture.settle_amounts(&[1]).await;
    let gap_ms = 2 * Parameters::default().batch_ttl_ms;
    (fixture.network.ledger).set_time(generate_batch_id().timestamp_ms() + gap_ms);
    let client = connect_client(&fixture, |options| {
        options.endpoints.truncate(1);
        options.submit_timeout = Duration::from_secs(8);
    });
    client.get_account(PAYEE).await.unwrap();
    fixture.network.set_behavior(0..4, Behavior::LoseArchive);
    client.wait_for_batch(batch.key()).await.unwrap_err();

    let full_client = connect_client(&fixture, |_| {});
    full_client.get_account(PAYEE).await.unwrap();
    let result = full_client.wait_for_batch(batch.key()).await;
    assert_eq!(result.as_ref(), Ok(&execution));
    fixture.network.set_behavior(0..4, Behavior::Honest);
    assert_eq!(client.wait_for_batch(batch.key()).await, Ok(execution));
}

#[tokio::test]
async fn follower_proves_nothing_with_old_blocks_whose_height_advances() {
    let fixture = start_with_short_skew().await;
    let (batch, _) = fixture.settle_amounts(&[1]).await;
    (fixture.network.ledger).set_time(generate_batch_id().timestamp_ms());
    wait_until_old().await;
    fixture.network.set_behavior([0], Behavior::Reset);
    let client = connect_client(&fixture, |options| {
        options.endpoints.truncate(2);
        options.endpoints[1].validator = ValidatorId::FIRST_FOLLOWER;
        options.read_timeout = Duration::from_secs(8);
    });
    let claims = [api::ClaimRequest::for_batch(batch.key())];
    assert!(client.get_proof(&claims).await.is_err());
}

#[tokio::test]
async fn status_needs_one_validator_during_a_stall_and_confirms_no_height() {
    let fixture = start_with_short_skew().await;
    fixture.settle_amounts(&[1]).await;
    fixture.network.ledger.set_stalled(true);
    fixture.network.set_behavior(1..4, Behavior::Reset);
    wait_until_old().await;
    let client = connect_client(&fixture, |_| {});
    assert!(client.get_status().await.unwrap().finalized_height > Height(0));
    assert_eq!(client.min_height(), Height(0));
}

#[tokio::test]
async fn replaced_client_advises_a_new_client_for_an_unresolved_batch() {
    let fixture = Fixture::start(4).await;
    let receipt = send_transfer(&fixture).await.unwrap();
    restart_network(&fixture, receipt.cursor.height, true);
    assert_replaced(fixture.client.update_restart_history().await);
    let result = fixture.client.wait_for_batch(receipt.batch_key).await;
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("same batch ID and a new client"),
        "{message}"
    );
}

/// Returns a client of only `server`, which omits the record of a restart and refuses block proofs.
async fn prepare_unlinked_tip(server: ValidatorId, is_reversal: bool) -> (Fixture, Client) {
    let fixture = Fixture::start(4).await;
    let (batch, execution) = fixture.settle_amounts(&[1]).await;
    let client = connect_client(&fixture, |options| {
        options.endpoints.truncate(1);
        options.endpoints[0].validator = server;
        options.read_timeout = Duration::from_secs(8);
    });
    let claims = [api::ClaimRequest::for_batch(batch.key())];
    client.get_proof(&claims).await.unwrap();
    let ledger = &fixture.network.ledger;
    let next_height = ledger.state().get_height().next();
    let height = match is_reversal {
        true => execution.height,
        false => next_height,
    };
    restart_network(&fixture, height, false);
    *fixture.network.validators[0].restart_history.lock() = None;
    fixture.network.set_behavior([0], Behavior::LoseArchive);
    wait_until(|| ledger.state().get_height() > next_height).await;
    (fixture, client)
}

#[tokio::test]
async fn follower_that_refuses_a_block_proof_replaces_no_reversed_tip() {
    let (fixture, client) = prepare_unlinked_tip(ValidatorId::FIRST_FOLLOWER, true).await;
    let result = client.get_finalized_height().await;
    assert!(result.is_err(), "an unlinked block is accepted: {result:?}");
    fixture.network.set_behavior([0], Behavior::Honest);
    assert_replaced(client.get_finalized_height().await);
}

#[tokio::test]
async fn client_of_one_validator_continues_without_the_header_of_its_tip() {
    let (_fixture, client) = prepare_unlinked_tip(ValidatorId(0), false).await;
    client.get_finalized_height().await.unwrap();
}
