//! Terminal statuses while validators lie.

use std::pin::pin;

use saltmarsh_api::{ClaimRequest, ErrorCode, paths};
use saltmarsh_client::*;

use crate::mock::Behavior;
use crate::support::{Fixture, build_expired_id};

#[tokio::test]
async fn returns_the_true_outcome_when_f_validators_lie() {
    for behavior in [
        Behavior::FalseOutcome,
        Behavior::SubstituteBatch,
        Behavior::FalseExpiry,
        Behavior::ForgeCertificate,
        Behavior::Refuse(ErrorCode::InvalidSignature),
        Behavior::Refuse(ErrorCode::MalformedBatch),
    ] {
        let fixture = Fixture::start_with(&[0, 0, 60, 60, 60, 60, 60], |_| {}).await;
        fixture.client.connect_all().await;
        fixture.settle_amounts(&[7]).await;
        fixture.network.set_behavior(0..2, behavior);
        let (_, execution) = fixture.settle_amounts(&[1, 2]).await;
        assert_eq!(execution.outcomes, [Outcome::Settled; 2], "{behavior:?}");
    }
}

#[tokio::test]
async fn accepts_no_unproven_status_even_if_all_validators_state_it() {
    for behavior in [
        Behavior::FalseOutcome,
        Behavior::SubstituteBatch,
        Behavior::FalseExpiry,
        Behavior::ForgeCertificate,
        Behavior::Refuse(ErrorCode::BatchNotYetValid),
    ] {
        let fixture = Fixture::start(4).await;
        fixture.settle_amounts(&[7]).await;
        fixture.network.set_behavior(0..4, behavior);
        let mut submission = pin!(fixture.settle_amounts(&[1]));
        fixture
            .assert_retrying(&mut submission, paths::BATCHES, 7)
            .await;
        fixture.network.set_behavior(0..4, Behavior::Honest);
        submission.await;
    }
}

#[tokio::test]
async fn withheld_certificate_does_not_block_other_validators_acknowledgements() {
    let fixture = Fixture::start_with(&[0; 4], |options| {
        options.endpoints.truncate(2);
        options.read_timeout *= 100;
    })
    .await;
    fixture.network.ledger.set_stalled(true);
    fixture
        .network
        .set_behavior([0], Behavior::AnnounceNextBlock);
    let mut submission = pin!(fixture.settle_amounts(&[1]));
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 2)
        .await;
    fixture.network.ledger.set_stalled(false);
    submission.await;
}

#[tokio::test]
async fn returns_the_original_result_for_a_repeat_and_a_conflict_for_other_content() {
    let fixture = Fixture::start(4).await;
    let (batch, execution) = fixture.settle_amounts(&[1]).await;
    let key = batch.key();
    assert_eq!(
        fixture
            .submit_batch(&fixture.sign_batch(key.id, &[1]))
            .await,
        Ok(execution.clone())
    );
    assert_eq!(
        fixture
            .submit_batch(&fixture.sign_batch(key.id, &[1, 2]))
            .await,
        Err(SubmitError::Conflict { key, execution })
    );
}

#[tokio::test]
async fn accepts_expiry_from_f_plus_one_validators_but_not_from_f() {
    let fixture = Fixture::start(7).await;
    let batch = fixture.sign_batch(build_expired_id(), &[1]);
    fixture
        .network
        .set_behavior(2..7, Behavior::Refuse(ErrorCode::HistoryUnavailable));
    let mut submission = pin!(fixture.submit_batch(&batch));
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 10)
        .await;
    fixture.network.set_behavior([6], Behavior::Honest);
    assert_eq!(submission.await, Err(SubmitError::Expired(batch.key())));
}

#[tokio::test]
async fn reports_expiry_as_unconfirmed_with_too_few_endpoints() {
    for confirmation_count in [None, std::num::NonZeroUsize::new(1)] {
        let fixture = Fixture::start_with(&[0; 4], |options| {
            options.endpoints.truncate(1);
            options.confirmation_count = confirmation_count;
        })
        .await;
        let batch = fixture.sign_batch(build_expired_id(), &[1]);
        let expected = match confirmation_count {
            None => SubmitError::Unresolved {
                key: batch.key(),
                cause: ClientError::Unconfirmed {
                    actual: 1,
                    required: 2,
                },
            },
            Some(_) => SubmitError::Expired(batch.key()),
        };
        assert_eq!(fixture.submit_batch(&batch).await, Err(expected));
    }
}

#[tokio::test]
async fn reports_pruned_history_as_unresolved() {
    let fixture = Fixture::start(4).await;
    fixture
        .network
        .set_behavior(0..4, Behavior::Refuse(ErrorCode::HistoryPruned));
    let result = fixture
        .submit_batch(&fixture.sign_batch(build_expired_id(), &[1]))
        .await;
    assert!(
        matches!(&result, Err(SubmitError::Unresolved { cause, .. }) if cause.code() == Some(ErrorCode::HistoryPruned)),
        "{result:?}"
    );
}

#[tokio::test]
async fn accepts_a_refusal_from_f_plus_one_validators() {
    let fixture = Fixture::start(7).await;
    fixture
        .network
        .set_behavior(0..3, Behavior::Refuse(ErrorCode::InvalidSignature));
    fixture
        .network
        .set_behavior(3..7, Behavior::Refuse(ErrorCode::NotReady));
    let result = fixture
        .submit_batch(&fixture.sign_batch(generate_batch_id(), &[1]))
        .await;
    assert!(
        matches!(&result, Err(SubmitError::Refused { cause, .. }) if cause.code() == Some(ErrorCode::InvalidSignature)),
        "{result:?}"
    );
}

#[tokio::test]
async fn does_not_report_a_refusal_after_a_validator_accepted_the_batch() {
    let fixture = Fixture::start(4).await;
    fixture.client.connect_all().await;
    fixture.network.ledger.set_stalled(true);
    let mut submission = pin!(fixture.settle_amounts(&[1]));
    // The fourth request is a hedge, which follows the acceptance of the others.
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 4)
        .await;
    fixture
        .network
        .set_behavior(0..4, Behavior::Refuse(ErrorCode::UnknownSigner));
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 9)
        .await;
    fixture.network.set_behavior(0..4, Behavior::Honest);
    fixture.network.ledger.set_stalled(false);
    submission.await;
}

#[tokio::test]
async fn ignores_a_valid_proof_of_another_transfer_and_a_false_not_found() {
    for behavior in [
        Behavior::SubstituteBatch,
        Behavior::Refuse(ErrorCode::BatchNotFound),
    ] {
        let fixture = Fixture::start_near_first().await;
        fixture.settle_amounts(&[7]).await;
        let (batch, _) = fixture.settle_amounts(&[8]).await;
        fixture.network.set_behavior([0], behavior);
        let proof = fixture
            .client
            .get_proof(&[ClaimRequest::for_transfer(batch.key(), 0)])
            .await
            .unwrap();
        let keys: Vec<_> = proof
            .contents
            .list_receipts()
            .map(|verified| verified.receipt().batch_key)
            .collect();
        assert_eq!(keys, [batch.key()], "{behavior:?}");
    }
}

#[tokio::test]
async fn outvotes_a_false_owner_and_caches_the_true_one() {
    let fixture = Fixture::start_near_first().await;
    let (client, account) = (&fixture.client, AccountId(999_999));
    fixture.network.set_behavior([0], Behavior::FalseOwner);
    let error = client.confirm_payee(account, "Bank 99").await.unwrap_err();
    assert!(
        matches!(error, ClientError::PayeeMismatch { .. }),
        "{error}"
    );
    fixture.network.set_behavior(0..4, Behavior::Reset);
    client.confirm_payee(account, "Bank 98").await.unwrap();
    client.confirm_payee(AccountId(0), "0").await.unwrap();
}

#[tokio::test]
async fn outvotes_a_false_claim_that_a_proposal_has_executed() {
    let fixture = Fixture::start_near_first().await;
    let (id, digest) = (generate_batch_id(), Some(saltmarsh_types::Digest([1; 32])));
    fixture
        .network
        .set_behavior([0], Behavior::FalseProposalBatch(id));
    let client = fixture.client.pin_validator(ValidatorId(0));
    assert_eq!(
        client
            .get_authority(digest)
            .await
            .unwrap()
            .proposal_batch_id,
        Some(id)
    );
    assert_eq!(
        client
            .confirm_authority(digest)
            .await
            .unwrap()
            .proposal_batch_id,
        None
    );
}
