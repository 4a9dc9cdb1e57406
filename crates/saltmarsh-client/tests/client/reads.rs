//! Monotonic reads, and statements.

use std::time::Duration;

use saltmarsh_api::{ClaimRequest, ErrorCode, StatementQuery, paths};
use saltmarsh_client::*;
use saltmarsh_types::{Decode, Proof};

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE, start_clock_ticks};

#[tokio::test]
async fn sends_the_highest_returned_height_as_min_height() {
    let fixture = Fixture::start(4).await;
    let (_, execution) = fixture.settle_amounts(&[5]).await;
    let mut expected = execution.height;
    for _ in 0..3 {
        let account = fixture.client.get_account(PAYEE).await.unwrap();
        let target = fixture.list_requests(paths::ACCOUNT).pop().unwrap().target;
        assert_eq!(
            target,
            format!("/v1/accounts/{PAYEE}?min_height={expected}")
        );
        expected = account.finalized_height;
    }
}

#[tokio::test]
async fn reads_elsewhere_when_the_nearest_validator_is_stale_lying_or_silent() {
    for behavior in [
        Behavior::FalseHeight(u64::MAX),
        Behavior::FalseHeight(1),
        Behavior::Silent,
        Behavior::Reset,
        Behavior::Refuse(ErrorCode::AccountNotFound),
    ] {
        let fixture = Fixture::start_near_first().await;
        fixture.settle_amounts(&[5]).await;
        fixture.network.set_behavior([0], behavior);
        for _ in 0..2 {
            assert_eq!(
                fixture.client.get_account(PAYEE).await.unwrap().balance,
                5,
                "{behavior:?}"
            );
        }
        assert!(fixture.client.min_height() <= fixture.network.ledger.state().get_height());
    }
}

#[tokio::test]
async fn pinned_read_is_one_attempt_that_leaves_min_height_unchanged() {
    let fixture = Fixture::start(4).await;
    let pinned = fixture.client.pin_validator(ValidatorId(2));
    fixture
        .network
        .set_behavior([2], Behavior::FalseHeight(999));
    assert_eq!(
        pinned.get_account(PAYEE).await.unwrap().finalized_height,
        Height(999)
    );
    assert_eq!(fixture.client.min_height(), Height(0));
    fixture
        .network
        .set_behavior([2], Behavior::Refuse(ErrorCode::NotReady));
    assert_eq!(
        pinned.get_account(PAYEE).await.unwrap_err().code(),
        Some(ErrorCode::NotReady)
    );
    assert_eq!(fixture.list_requests(paths::ACCOUNT).len(), 2);
    let result = fixture
        .client
        .pin_validator(ValidatorId(4))
        .get_account(PAYEE)
        .await;
    assert_eq!(result, Err(ClientError::UnknownValidator(ValidatorId(4))));
}

#[tokio::test]
async fn returns_an_error_on_which_validators_agree() {
    let fixture = Fixture::start(4).await;
    for code in [ErrorCode::AccountNotFound, ErrorCode::Forbidden] {
        fixture.network.set_behavior(0..4, Behavior::Refuse(code));
        assert_eq!(
            fixture.client.get_account(PAYEE).await.unwrap_err().code(),
            Some(code)
        );
    }
}

#[tokio::test]
async fn joins_statement_pages_and_ignores_those_that_do_not_reconcile() {
    let fixture = Fixture::start_near_first().await;
    for amounts in [[1, 2], [3, 4], [5, 6]] {
        fixture.settle_amounts(&amounts).await;
    }
    fixture.network.set_behavior([0], Behavior::FalseStatement);
    let statement = fixture
        .client
        .get_statement(PAYEE, StatementQuery::default())
        .await
        .unwrap();
    let balances: Vec<_> = statement
        .entries
        .iter()
        .map(|entry| entry.balance)
        .collect();
    assert_eq!(balances, [1, 3, 6, 10, 15, 21]);
    assert_eq!(
        (
            statement.from_height,
            statement.opening_balance,
            statement.total_credits,
            statement.closing_balance
        ),
        (Height(0), 0, 21, 21)
    );
}

#[tokio::test]
async fn rejects_a_valid_proof_that_is_certified_below_min_height() {
    let fixture = Fixture::start(4).await;
    let (batch, first) = fixture.settle_amounts(&[5]).await;
    let (_, second) = fixture.settle_amounts(&[7]).await;
    fixture
        .network
        .set_behavior(0..4, Behavior::StaleProof(first.height.0));
    let claims = [ClaimRequest::for_batch(batch.key())];
    let mut read = std::pin::pin!(fixture.client.get_proof(&claims));
    fixture
        .assert_retrying(&mut read, paths::BATCH_PROOF, 5)
        .await;
    fixture.network.set_behavior(0..4, Behavior::Honest);
    let proof = Proof::from_bytes(read.await.unwrap().file).unwrap();
    assert!(proof.finalization.header.height >= second.height);
    assert_eq!(
        fixture.client.min_height(),
        proof.finalization.header.height
    );
}

#[tokio::test]
async fn name_of_a_later_owner_confirms_no_account_of_genesis() {
    let fixture = Fixture::start(4).await;
    fixture
        .network
        .set_behavior(0..4, Behavior::DuplicateOwnerName);
    let genesis = fixture.client.genesis();
    for endpoint_count in [1, 4] {
        let options = ClientOptions {
            endpoints: fixture.network.list_endpoints()[..endpoint_count].to_vec(),
            read_timeout: std::time::Duration::from_secs(60),
            ..ClientOptions::default()
        };
        let client = Client::new(genesis.clone(), options).unwrap();
        let name = &genesis.fields().participants[0].name;
        let result = client.confirm_payee(AccountId(0), name).await;
        assert!(
            matches!(result, Err(ClientError::AmbiguousPayee { .. })),
            "{result:?}"
        );
        client.confirm_payee(AccountId(0), "0").await.unwrap();
    }
}

/// The near validator must wait for a height longer than one request does.
#[tokio::test(start_paused = true)]
async fn reads_a_balance_that_changes_in_every_block_from_a_near_and_a_distant_validator() {
    start_clock_ticks();
    let fixture = Fixture::start_with(&[0, 400, 0, 0], |_| {}).await;
    let behavior = Behavior::WaitForMinHeight;
    fixture.network.set_behavior([0, 1], behavior);
    let options = ClientOptions {
        endpoints: fixture.network.list_endpoints()[..2].to_vec(),
        ..ClientOptions::default()
    };
    let client = Client::new(fixture.client.genesis().clone(), options).unwrap();
    let pay_continuously = async |delay_ms| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        loop {
            fixture.settle_amounts(&[1]).await;
        }
    };
    let read_balances = async {
        for _ in 0..3 {
            let account = client.get_account(PAYEE).await.unwrap();
            let mut entries = fixture.network.ledger.state().list_entries();
            entries.retain(|entry| entry.cursor.height <= account.finalized_height);
            assert_eq!(account.balance, entries.len() as u64);
        }
    };
    tokio::select! {
        () = pay_continuously(0) => unreachable!(),
        () = pay_continuously(30) => unreachable!(),
        () = read_balances => {}
    }
}
