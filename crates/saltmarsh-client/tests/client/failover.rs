//! Submissions while validators crash, go silent, drop batches or are overloaded.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use saltmarsh_api::{ErrorCode, paths};
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE, start_clock_ticks, wait_until};

#[tokio::test]
async fn resends_identical_bytes_when_the_first_validator_fails() {
    for behavior in [
        Behavior::Reset,
        Behavior::Silent,
        Behavior::DropBatches,
        Behavior::Refuse(ErrorCode::NotReady),
        Behavior::Refuse(ErrorCode::Overloaded),
        Behavior::Refuse(ErrorCode::Unauthenticated),
    ] {
        let fixture = Fixture::start(4).await;
        fixture.network.set_behavior([0], behavior);
        let (batch, _) = fixture.settle_amounts(&[1, 2]).await;
        let requests = fixture.list_requests(paths::BATCHES);
        assert_eq!(requests[0].validator, ValidatorId(0));
        assert_ne!(requests[1].validator, ValidatorId(0), "{behavior:?}");
        assert!(
            requests
                .iter()
                .all(|request| request.body.as_ref() == Some(batch.encoding()))
        );
    }
}

/// Returns a socket that owns a port without listening, and the URL of that port.
fn reserve_closed_port() -> (tokio::net::TcpSocket, String) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket, url)
}

#[tokio::test]
async fn skips_a_validator_that_refused_a_connection() {
    let (_socket, url) = reserve_closed_port();
    let fixture =
        Fixture::start_with(&[0; 4], |options| options.endpoints[0].url = Some(url)).await;
    for _ in 0..3 {
        fixture.settle_amounts(&[1]).await;
    }
    assert_eq!(count_first_validator_submissions(&fixture), 1);
}

fn count_first_validator_submissions(fixture: &Fixture) -> usize {
    fixture
        .list_requests(paths::BATCHES)
        .iter()
        .filter(|request| request.validator == ValidatorId(0))
        .count()
}

#[tokio::test]
async fn skips_a_silent_validator_until_a_probe_succeeds() {
    let fixture = Fixture::start_without_backups(4).await;
    fixture.network.set_behavior([0], Behavior::Silent);
    for _ in 0..3 {
        fixture.settle_amounts(&[1]).await;
    }
    assert_eq!(count_first_validator_submissions(&fixture), 1);
    assert!(
        fixture
            .recorder
            .results
            .lock()
            .contains(&(paths::BATCHES, Err(TransportError::Cancelled)))
    );

    fixture.network.set_behavior([0], Behavior::Honest);
    let submit_until_used = async {
        while count_first_validator_submissions(&fixture) == 1 {
            fixture.settle_amounts(&[1]).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), submit_until_used)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn avoids_a_validator_after_its_first_report_of_a_stall() {
    start_clock_ticks();
    let fixture = Fixture::start(4).await;
    fixture.client.connect_all().await;
    fixture.network.set_behavior([0], Behavior::Isolated);
    for _ in 0..3 {
        fixture.settle_amounts(&[1]).await;
    }
    assert_eq!(count_first_validator_submissions(&fixture), 1);
}

#[tokio::test]
async fn reads_and_submits_while_every_validator_reports_a_stall() {
    let fixture = Fixture::start(4).await;
    fixture.network.set_behavior(0..4, Behavior::Isolated);
    let mut submission = pin!(fixture.settle_amounts(&[1]));
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 4)
        .await;
    fixture.client.get_account(PAYEE).await.unwrap();
    fixture.network.set_behavior(0..4, Behavior::Honest);
    submission.await;
}

#[tokio::test(start_paused = true)]
async fn avoids_a_validator_that_dropped_a_batch_while_later_ones_became_final() {
    start_clock_ticks();
    let fixture = Fixture::start_without_backups(4).await;
    fixture.network.set_behavior([0], Behavior::DropBatches);
    let submit_elsewhere = async {
        loop {
            let batch = fixture.sign_batch(generate_batch_id(), &[1]);
            fixture
                .client
                .pin_validator(ValidatorId(1))
                .submit_batch(&batch)
                .await
                .unwrap();
        }
    };
    let submit_until_avoided = async {
        for submission_count in 1..30 {
            fixture.settle_amounts(&[1]).await;
            if count_first_validator_submissions(&fixture) < submission_count {
                return;
            }
        }
        panic!("validator 0 received every batch");
    };
    tokio::select! {
        () = submit_elsewhere => {}
        () = submit_until_avoided => {}
    }
}

#[tokio::test]
async fn bounds_open_requests_during_a_stall_and_answers_after_it() {
    let fixture = Fixture::start(7).await;
    fixture.network.ledger.set_stalled(true);
    let mut submission = pin!(fixture.settle_amounts(&[1]));
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 9)
        .await;
    let ended_count = fixture
        .recorder
        .results
        .lock()
        .iter()
        .filter(|(route, _)| *route == paths::BATCHES)
        .count();
    // At most f + 1 attempts are active, and three inactive.
    assert!((3..=6).contains(&(fixture.list_requests(paths::BATCHES).len() - ended_count)));
    fixture.network.ledger.set_stalled(false);
    submission.await;
    assert_eq!(fixture.network.ledger.state().list_entries().len(), 1);
}

#[tokio::test]
async fn resumes_after_all_validators_were_down() {
    let fixture = Fixture::start(4).await;
    fixture.network.set_behavior(0..4, Behavior::Reset);
    let mut submissions = pin!(join_all((0..50).map(|_| fixture.settle_amounts(&[1]))));
    fixture
        .assert_retrying(&mut submissions, paths::READINESS, 20)
        .await;
    assert!(
        fixture.list_requests(paths::BATCHES).len() <= 4 * 50,
        "only probes are repeated"
    );
    fixture.network.set_behavior(0..4, Behavior::Honest);
    submissions.await;
}

#[tokio::test]
async fn waits_for_retry_after_before_resending_to_an_overloaded_validator() {
    let fixture = Fixture::start(1).await;
    fixture
        .network
        .set_behavior([0], Behavior::Refuse(ErrorCode::Overloaded));
    let mut submission = pin!(fixture.settle_amounts(&[1]));
    fixture
        .assert_retrying(&mut submission, paths::BATCHES, 3)
        .await;
    fixture.network.set_behavior([0], Behavior::Honest);
    submission.await;
    for pair in fixture.list_requests(paths::BATCHES).windows(2) {
        assert!(pair[1].started_at - pair[0].started_at >= Duration::from_millis(300));
    }
}

#[tokio::test]
async fn reports_a_timeout_as_unresolved_and_finds_the_outcome_later() {
    let fixture = Fixture::start(4).await;
    fixture.network.ledger.set_stalled(true);
    let batch = fixture.sign_batch(generate_batch_id(), &[5]);
    let options = SubmitOptions {
        timeout: Some(Duration::from_millis(200)),
        ..SubmitOptions::default()
    };
    let error = fixture
        .client
        .submit_batch_with(&batch, options)
        .await
        .unwrap_err();
    assert!(
        matches!(error, SubmitError::Unresolved { key, cause: ClientError::Timeout { .. } } if key == batch.key())
    );
    fixture.network.ledger.set_stalled(false);
    let (found, submitted) = tokio::join!(
        fixture.client.wait_for_batch(batch.key()),
        fixture.submit_batch(&batch)
    );
    assert_eq!(found.unwrap(), submitted.unwrap());
}

#[tokio::test]
async fn names_the_connection_error_when_no_validator_is_reachable() {
    let (_socket, url) = reserve_closed_port();
    let fixture = Fixture::start_with(&[0], |options| {
        options.endpoints[0].url = Some(url.clone());
        options.read_timeout = Duration::from_millis(100);
    })
    .await;
    fixture.client.connect_all().await;
    let message = fixture
        .client
        .get_account(AccountId(0))
        .await
        .unwrap_err()
        .to_string();
    assert!(message.contains(&url), "{message}");
}

#[tokio::test]
async fn requests_claims_again_if_they_are_absent_or_their_certificate_is_gone() {
    for behavior in [Behavior::OmitClaims, Behavior::PruneFinalizations] {
        let fixture = Fixture::start(1).await;
        let batch = fixture.sign_batch(generate_batch_id(), &[1]);
        let response = fixture
            .client
            .post_batch(&batch, Default::default())
            .await
            .unwrap();
        wait_until(|| fixture.network.ledger.state().get_height() > response.finalized_height)
            .await;
        fixture.network.set_behavior([0], behavior);
        assert_eq!(
            fixture.submit_batch(&batch).await.unwrap().outcomes,
            [Outcome::Settled]
        );
        assert_eq!(
            fixture.list_requests(paths::BATCH_PROOF).len(),
            1,
            "{behavior:?}"
        );
    }
}

#[tokio::test]
async fn follows_validator_key_rotations_from_genesis() {
    let fixture = Fixture::start(4).await;
    (0..4).for_each(|id| fixture.network.ledger.rotate_keys(ValidatorId(id)));
    fixture.settle_amounts(&[1]).await;
    assert_eq!(fixture.client.validator_set().epoch().0, 4);
}

#[tokio::test]
async fn requests_no_proof_when_verification_is_off() {
    let fixture = Fixture::start_with(&[0; 4], |options| options.verify_proofs = false).await;
    fixture.settle_amounts(&[1]).await;
    assert!(fixture.list_requests(paths::FINALIZATION).is_empty());
    assert!(
        !fixture.list_requests(paths::BATCHES)[0]
            .target
            .contains("include_claims")
    );
}

#[tokio::test]
async fn splits_transfers_into_batches_and_returns_receipts_in_order() {
    let fixture = Fixture::start(4).await;
    let transfers: Vec<_> = (0..4500)
        .map(|amount| build_transfer(0, 1, amount))
        .collect();
    let participant = fixture.build_participant();
    let receipts = tokio::spawn(async move { participant.send_transfers(&transfers).await })
        .await
        .unwrap();
    let mut entries = fixture.network.ledger.state().list_entries();
    entries.sort_by_key(|entry| entry.amount);
    let actual: Vec<_> = receipts
        .into_iter()
        .map(|receipt| receipt.unwrap().cursor)
        .collect();
    assert_eq!(actual.len(), 4500);
    assert_eq!(
        actual,
        entries.iter().map(|entry| entry.cursor).collect::<Vec<_>>()
    );
}

#[tokio::test]
async fn refusal_by_one_follower_is_not_final_while_a_farther_one_is_unchecked() {
    let fixture = Fixture::start_with(&[0, 200], |options| {
        for endpoint in &mut options.endpoints {
            endpoint.validator.0 += ValidatorId::FIRST_FOLLOWER.0;
        }
    })
    .await;
    let refusal = Behavior::Refuse(api::ErrorCode::Forbidden);
    fixture.network.set_behavior([0], refusal);
    fixture.client.get_finalized_height().await.unwrap();

    fixture.network.set_behavior([1], refusal);
    let error = fixture.client.get_finalized_height().await.unwrap_err();
    assert_eq!(error.code(), Some(api::ErrorCode::Forbidden));
}
