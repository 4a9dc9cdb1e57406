//! Answers without a proof, while the f nearest validators lie about them.

use std::time::Duration;

use saltmarsh_api::{ErrorCode, StatementQuery};
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE, wait_until};

const NEW_ACCOUNT: AccountId = AccountId(999_999);

fn create_client(fixture: &Fixture) -> Client {
    let options = ClientOptions {
        endpoints: fixture.network.list_endpoints(),
        ..ClientOptions::default()
    };
    Client::new(fixture.client.genesis().clone(), options).unwrap()
}

async fn pay_reference(fixture: &Fixture) -> Reference {
    let transfer = Transfer {
        reference: Some(parse_reference("invoice-1")),
        ..build_transfer(0, PAYEE.0, 77)
    };
    let receipt = fixture
        .build_participant()
        .send_transfer(transfer.clone())
        .await;
    assert_eq!(receipt.unwrap().outcome, Outcome::Settled);
    transfer.reference.unwrap()
}

/// Returns a network that has grown from 4 to 7 validators, of which the two nearest hide that.
async fn start_grown_network() -> (Fixture, Reference) {
    let round_trips_ms = [0, 0, 200, 200, 200, 200, 200];
    let fixture = Fixture::start_with_members(&round_trips_ms, Default::default(), 4, |_| {}).await;
    fixture.network.ledger.change_members(&[], 3);
    let reference = pay_reference(&fixture).await;
    fixture
        .network
        .set_behavior(0..2, Behavior::HideLaterBlocks);
    (fixture, reference)
}

#[tokio::test]
async fn new_client_takes_f_from_the_current_epoch() {
    let (fixture, reference) = start_grown_network().await;
    let clients = [(); 4].map(|()| create_client(&fixture));
    let batch = fixture.sign_batch(generate_batch_id(), &[0]);
    let (owner, found, account, execution) = tokio::join!(
        clients[0].get_owner(NEW_ACCOUNT),
        clients[1].find_transfers(reference),
        clients[2].get_account(PAYEE),
        clients[3].submit_batch(&batch)
    );
    assert_eq!(owner.unwrap().name, "Bank 98");
    assert!(found.unwrap().has_settled_entry());
    assert_eq!(account.unwrap().balance, 77);
    assert_eq!(execution.unwrap().outcomes, [Outcome::Settled]);
}

#[tokio::test]
async fn few_validators_with_an_old_block_confirm_nothing() {
    let edit_options = |options: &mut ClientOptions| options.read_timeout = Duration::from_secs(3);
    let fixture = Fixture::start_with(&[0; 4], edit_options).await;
    fixture
        .network
        .ledger
        .set_time(generate_batch_id().timestamp_ms() - 3_600_000);
    fixture.network.set_behavior(0..2, Behavior::FalseOwner);
    fixture.network.set_behavior(2..4, Behavior::Reset);
    let result = fixture.client.get_owner(NEW_ACCOUNT).await;
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn removed_validator_confirms_nothing() {
    for behavior in [
        Behavior::FalseOwner,
        Behavior::OmitFeedEntries,
        Behavior::Refuse(ErrorCode::AccountNotFound),
    ] {
        let fixture = Fixture::start_with(&[0, 80, 80, 80, 0], |_| {}).await;
        fixture.network.ledger.change_members(&[ValidatorId(4)], 0);
        let (reference, client) = (pay_reference(&fixture).await, &fixture.client);
        client.connect_all().await;
        fixture.network.set_behavior([0, 4], behavior);
        assert_eq!(client.get_owner(NEW_ACCOUNT).await.unwrap().name, "Bank 98");
        assert!(
            client
                .find_transfers(reference)
                .await
                .unwrap()
                .has_settled_entry()
        );
    }
}

#[tokio::test]
async fn nearest_validator_cannot_hide_the_latest_epoch_or_height() {
    for behavior in [Behavior::ReplayFinalization, Behavior::HideLaterBlocks] {
        let fixture = Fixture::start_near_first().await;
        fixture.network.ledger.rotate_keys(ValidatorId(1));
        let height = fixture.network.ledger.state().get_height();
        fixture.network.set_behavior([0], behavior);
        if behavior == Behavior::ReplayFinalization {
            fixture.client.raise_min_height(height);
        }
        let chain = fixture.client.sync_transitions().await.unwrap();
        assert_eq!(chain.transitions().len(), 1, "{behavior:?}");
        assert!(
            create_client(&fixture)
                .confirm_finalized_height()
                .await
                .unwrap()
                >= height
        );
    }
}

#[tokio::test]
async fn nearest_validator_cannot_falsify_state_statements_or_blocks() {
    let fixture = Fixture::start_near_first().await;
    let (client, (_, execution)) = (&fixture.client, fixture.settle_amounts(&[2, 3]).await);
    fixture.network.set_behavior([0], Behavior::FalseState);
    assert_eq!(client.get_account(PAYEE).await.unwrap().balance, 5);
    assert_eq!(client.get_supply().await.unwrap().account_count, 1_000_000);
    client.confirm_payee(NEW_ACCOUNT, "Bank 98").await.unwrap();
    let statement = client
        .get_statement(PAYEE, StatementQuery::default())
        .await
        .unwrap();
    assert_eq!((statement.entries.len(), statement.closing_balance), (2, 5));
    for include_batches in [false, true] {
        let client = create_client(&fixture);
        client.connect_all().await;
        let block = client
            .get_block(execution.height, include_batches)
            .await
            .unwrap();
        assert_eq!(block.header.timestamp_ms, execution.timestamp_ms);
        assert_eq!(block.batches.is_some(), include_batches);
    }
}

#[tokio::test]
async fn confirms_a_balance_that_changes_in_every_block_with_its_height() {
    let fixture = Fixture::start_near_first().await;
    fixture.settle_amounts(&[1]).await;
    fixture
        .network
        .set_behavior([0], Behavior::MisdatedBalance(1));
    let pay_continuously = async {
        loop {
            fixture.settle_amounts(&[1]).await;
        }
    };
    let client = create_client(&fixture);
    let account = tokio::select! {
        () = pay_continuously => unreachable!(),
        account = client.get_account(PAYEE) => account.unwrap(),
    };
    let mut entries = fixture.network.ledger.state().list_entries();
    entries.retain(|entry| entry.cursor.height <= account.finalized_height);
    assert_eq!(account.balance, entries.len() as u64);
}

#[tokio::test]
async fn reads_from_the_only_validator_for_which_it_is_configured() {
    for endpoint_count in [1, 4] {
        let fixture = Fixture::start_with(&[80, 0, 0, 0], |options| {
            options.endpoints.truncate(endpoint_count);
            options.endpoints[0].token = Some("token".into());
        })
        .await;
        fixture
            .network
            .set_behavior(1..4, Behavior::Refuse(ErrorCode::Unauthenticated));
        let (reference, client) = (pay_reference(&fixture).await, &fixture.client);
        assert_eq!(client.get_account(PAYEE).await.unwrap().balance, 77);
        assert!(
            client
                .find_transfers(reference)
                .await
                .unwrap()
                .has_settled_entry()
        );
        let entry = client.open_feed(FeedOptions::default()).next_entry().await;
        assert_eq!(entry.unwrap().amount, 77);
        client
            .find_transfers(parse_reference("other"))
            .await
            .unwrap_err();
    }
}

#[tokio::test]
async fn endpoint_without_a_token_does_not_replace_the_one_with_a_token() {
    let add_token = |options: &mut ClientOptions| options.endpoints[1].token = Some("token".into());
    let fixture = Fixture::start_with(&[0, 80, 80, 80], add_token).await;
    fixture.client.connect_all().await;
    fixture.network.set_behavior([0], Behavior::FalseState);
    assert_eq!(fixture.client.get_account(PAYEE).await.unwrap().balance, 0);
}

#[tokio::test]
async fn nearest_validator_cannot_end_a_statement_early() {
    let fixture = Fixture::start_near_first().await;
    fixture.settle_amounts(&[5]).await;
    fixture.network.set_behavior([0], Behavior::HideLaterBlocks);
    let statement = create_client(&fixture)
        .get_statement(PAYEE, StatementQuery::default())
        .await;
    assert_eq!(statement.unwrap().closing_balance, 5);
}

#[tokio::test]
async fn new_client_reads_no_old_state_from_one_faulty_and_one_lagging_validator() {
    let fixture = Fixture::start_with(&[0, 0, 80, 80], |_| {}).await;
    let (_, execution) = fixture.settle_amounts(&[5]).await;
    fixture
        .network
        .set_behavior(0..2, Behavior::HideLaterBlocks);
    let client = create_client(&fixture);
    client.connect_all().await;
    let account = client.get_account(PAYEE).await.unwrap();
    assert!(account.finalized_height >= execution.height, "{account:?}");
}

#[tokio::test]
async fn one_of_two_endpoints_cannot_deny_an_account() {
    let fixture =
        Fixture::start_with(&[0, 80, 0, 0], |options| options.endpoints.truncate(2)).await;
    let code = ErrorCode::AccountNotFound;
    for (denial_count, expected) in [(1, None), (2, Some(code))] {
        fixture
            .network
            .set_behavior(0..denial_count, Behavior::Refuse(code));
        let error = fixture.client.get_account(PAYEE).await.unwrap_err();
        assert_eq!(error.code(), expected, "{error}");
    }
}

#[tokio::test]
async fn nearest_validator_cannot_empty_or_stall_a_default_feed() {
    for behavior in [Behavior::OmitFeedEntries, Behavior::ShortenFeedPages] {
        let fixture = Fixture::start_near_first().await;
        wait_until(|| fixture.network.ledger.state().get_height().0 > 10).await;
        fixture.settle_amounts(&[7]).await;
        fixture.network.set_behavior([0], behavior);
        let expected = fixture.network.ledger.state().list_entries();
        let open_feed = || fixture.client.open_feed(FeedOptions::default());
        assert_eq!(open_feed().next_page(false).await.unwrap(), expected);
        let mut single_feed = open_feed().allow_omissions();
        for _ in 0..2 {
            single_feed.next_page(false).await.unwrap();
        }
        assert!(single_feed.position() > expected[0].cursor);
    }
}

#[tokio::test]
async fn equal_errors_of_f_validators_end_no_read() {
    let fixture = Fixture::start_with(&[0, 0, 0, 80, 80, 80, 80, 80, 80, 80], |_| {}).await;
    fixture.client.connect_all().await;
    fixture
        .network
        .set_behavior(0..3, Behavior::Refuse(ErrorCode::InvalidRequest));
    let found = fixture
        .client
        .find_transfers(pay_reference(&fixture).await)
        .await;
    assert!(found.unwrap().has_settled_entry());
}

#[tokio::test]
async fn reports_pruned_history_although_one_validator_is_silent() {
    let fixture = Fixture::start_with(&[0; 4], |options| options.read_timeout *= 100).await;
    fixture.client.connect_all().await;
    fixture.network.set_behavior(0..3, Behavior::PruneBelow(2));
    fixture.network.set_behavior([3], Behavior::Silent);
    let mut feed = fixture
        .client
        .open_feed(FeedOptions::default())
        .allow_omissions();
    let result = tokio::time::timeout(Duration::from_secs(60), feed.next_page(false)).await;
    assert_eq!(
        result.unwrap().unwrap_err().code(),
        Some(ErrorCode::HistoryPruned)
    );
}

#[tokio::test]
async fn settled_transfer_of_another_signer_ends_no_search_for_a_payment() {
    for is_pruned in [false, true] {
        let fixture = Fixture::start_with(&[0; 4], |options| {
            options.endpoints.truncate(if is_pruned { 4 } else { 1 });
        })
        .await;
        let (reference, client) = (pay_reference(&fixture).await, &fixture.client);
        if is_pruned {
            fixture.network.set_behavior(0..4, Behavior::PruneBelow(1));
        }
        let found = client.find_payment(ParticipantId(0), reference).await;
        assert!(found.unwrap().has_settled_entry());
        let error = client
            .find_payment(ParticipantId(1), reference)
            .await
            .unwrap_err();
        match is_pruned {
            true => assert_eq!(error.code(), Some(ErrorCode::HistoryPruned)),
            false => assert!(matches!(error, ClientError::Unconfirmed { .. }), "{error}"),
        }
    }
}

#[tokio::test]
async fn finds_a_transfer_that_only_distant_validators_retain() {
    for pruning_count in [2, 3] {
        let fixture = Fixture::start_with(&[0, 0, 80, 80], |_| {}).await;
        let (reference, client) = (pay_reference(&fixture).await, &fixture.client);
        client.connect_all().await;
        fixture.network.set_behavior(0..4, Behavior::PruneBelow(1));
        fixture.network.set_behavior(
            0..pruning_count,
            Behavior::PruneBelow(client.min_height().0 + 1),
        );
        let found = client.find_transfers(reference).await.unwrap();
        assert_eq!((found.entries.len(), found.from_height), (1, Height(1)));
    }
}

#[tokio::test]
async fn reports_a_refused_token_as_a_refusal_only_if_no_attempt_can_have_arrived() {
    let refusal = Behavior::Refuse(ErrorCode::Unauthenticated);
    for (behavior, is_repeated, is_refused) in [
        (refusal, false, true),
        (refusal, true, false),
        (Behavior::LoseResponse, false, false),
    ] {
        let fixture = Fixture::start(1).await;
        let batch = fixture.sign_batch(fixture.client.generate_batch_id().await.unwrap(), &[1]);
        let mut client = fixture.client.clone();
        if is_repeated {
            client.submit_batch(&batch).await.unwrap();
            client = create_client(&fixture);
        }
        fixture.network.set_behavior([0], behavior);
        match client.submit_batch(&batch).await {
            Err(SubmitError::Refused { .. }) if is_refused => {}
            Err(SubmitError::Unresolved { .. }) if !is_refused => {}
            result => panic!("{behavior:?} with is_repeated {is_repeated} gives {result:?}"),
        }
    }
}

#[tokio::test]
#[should_panic(expected = "the read precedes the acknowledged block")]
async fn new_client_reads_a_block_that_only_its_acknowledging_validator_has() {
    let fixture = Fixture::start(4).await;
    let (_, execution) = fixture.settle_amounts(&[5]).await;
    fixture.network.set_behavior([0], Behavior::Silent);
    (fixture.network).set_behavior(1..4, Behavior::HideLaterBlocks);
    let result = create_client(&fixture).get_account(PAYEE).await;
    assert!(
        !result.is_ok_and(|account| account.finalized_height < execution.height),
        "the read precedes the acknowledged block"
    );
}

#[tokio::test]
#[should_panic(expected = "two of seven validators confirm a false owner")]
async fn faulty_members_of_an_epoch_that_has_just_ended_confirm_nothing() {
    // The last block of the old epoch stays recent, even on a slow machine.
    let parameters = types::Parameters {
        max_clock_skew_ms: 60_000,
        batch_ttl_ms: 600_000,
        ..Default::default()
    };
    let fixture = Fixture::start_with_members(&[0; 7], parameters, 4, |_| {}).await;
    fixture.network.ledger.change_members(&[], 3);
    (fixture.network).set_behavior(0..2, Behavior::HideLaterBlocks);
    fixture.network.set_behavior(2..7, Behavior::Silent);
    let result = fixture.client.get_owner(NEW_ACCOUNT).await;
    assert!(
        result.is_err(),
        "two of seven validators confirm a false owner"
    );
}
