//! Submission, repetition, expiry and refusal of batches.

use futures_util::future::join_all;
use reqwest::header::CONTENT_TYPE;
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, BatchJson, BatchResponse, BatchStatus, ErrorCode, JSON_CONTENT_TYPE,
    Readiness, paths,
};
use saltmarsh_node::read_clocks;
use saltmarsh_types::{
    Batch, BatchId, BatchKey, Claims, Decode, Finalization, Outcome, ParticipantId,
    VerifiedFinalization,
};

use crate::support::*;

fn replace_signature(batch: &Batch, key: BatchKey, other: &Batch) -> Batch {
    Batch::assemble(key, batch.content(), |_| other.signature().clone()).unwrap()
}

#[tokio::test]
async fn acknowledgement_carries_claims_that_verify() {
    let cluster = TestCluster::start(4, |_| {}).await;
    let endpoint = cluster.get_endpoint(1);
    let batch = cluster.sign_batch(&[(0, 10, 300), (1, 11, 5000), (10, 0, 1)]);
    let request = endpoint
        .build_submission(&batch, 50_000)
        .query(&[("include_claims", true)]);
    let response: BatchResponse = fetch_json(request).await;

    let expected_outcomes = [
        Outcome::Settled,
        Outcome::InsufficientFunds,
        Outcome::PayerNotOwned,
    ];
    assert!(
        matches!(&response.status, BatchStatus::Final(execution) if execution.outcomes == expected_outcomes)
    );
    let claims = Claims::from_bytes(response.claims).unwrap();
    let finalization: Finalization =
        fetch_binary(endpoint.build_get(paths::FINALIZATION, &[&claims.certified_height])).await;
    let verified =
        VerifiedFinalization::new(&finalization, cluster.network.genesis.validator_set()).unwrap();
    let proof = verified.verify_claims(&claims).unwrap();
    let proven_batch = proof.find_batch(&batch.key()).unwrap();
    assert_eq!(proven_batch.digest(), batch.digest());
    assert_eq!(proven_batch.outcomes(), expected_outcomes);
    assert_eq!(endpoint.get_balance(10).await, INITIAL_BALANCE + 300);
}

#[tokio::test]
async fn every_validator_returns_the_original_outcome_or_a_conflict() {
    let cluster = TestCluster::start(4, |_| {}).await;
    let batch = cluster.sign_batch(&[(0, 10, 600)]);
    let other_content = cluster.sign_batch_with_id(batch.key().id, &[(0, 10, 1)]);
    let execution = cluster.get_endpoint(0).finalize_batch(&batch).await;
    for endpoint in (0..4).map(|index| cluster.get_endpoint(index)) {
        assert_eq!(endpoint.finalize_batch(&batch).await, execution);
        assert_eq!(
            endpoint.submit_batch(&other_content).await,
            BatchStatus::Conflict(execution.clone())
        );
        assert_eq!(endpoint.get_balance(0).await, INITIAL_BALANCE - 600);
    }
    let unsigned = replace_signature(&other_content, batch.key(), &batch);
    expect_error(
        cluster.get_endpoint(0).build_submission(&unsigned, 0),
        ErrorCode::InvalidSignature,
    )
    .await;
}

#[tokio::test]
async fn executed_batch_stays_final_after_its_id_expires_and_a_restart() {
    let mut cluster = TestCluster::start(1, |spec| spec.parameters.batch_ttl_ms = 6000).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 1)]);
    let execution = endpoint.finalize_batch(&batch).await;
    let unsubmitted = cluster.sign_batch(&[(0, 10, 2)]);
    let request = endpoint
        .build_batch_get(paths::BATCH, &unsubmitted)
        .query(&[("wait_ms", 50_000)]);
    assert_eq!(
        fetch_json::<BatchResponse>(request).await.status,
        BatchStatus::Expired
    );

    cluster.stop_validator(0);
    cluster.start_validator(0);
    endpoint.wait_for_readiness(Readiness::Ready).await;
    assert_eq!(endpoint.finalize_batch(&batch).await, execution);
    assert_eq!(
        endpoint.submit_batch(&unsubmitted).await,
        BatchStatus::Expired
    );
    let other_content = cluster.sign_batch_with_id(batch.key().id, &[(0, 10, 3)]);
    assert_eq!(
        endpoint.submit_batch(&other_content).await,
        BatchStatus::Conflict(execution)
    );
}

#[tokio::test]
async fn accepts_concurrent_json_batches_on_one_cleartext_http2_connection() {
    let cluster = TestCluster::start(4, |_| {}).await;
    let client = configure_client().http2_prior_knowledge().build().unwrap();
    let endpoint = Endpoint {
        client,
        ..cluster.get_endpoint(2)
    };
    let requests = (0..300).map(|_| {
        let batch = BatchJson::from(&cluster.sign_batch(&[(0, 20, 1)]));
        fetch_json::<BatchResponse>(
            endpoint
                .build_post(paths::BATCHES)
                .header("authorization", &cluster.authorization)
                .query(&[("wait_ms", 50_000)])
                .json(&batch),
        )
    });
    for response in join_all(requests).await {
        assert!(
            matches!(response.status, BatchStatus::Final(_)),
            "{response:?}"
        );
    }
    assert_eq!(
        cluster.get_endpoint(2).get_balance(20).await,
        INITIAL_BALANCE + 300
    );
}

#[tokio::test]
async fn full_block_is_forwarded_and_proposed_before_the_interval_ends() {
    let mut cluster = TestCluster::generate(4, |spec| {
        spec.parameters.block_interval_ms = 60_000;
        spec.parameters.batch_ttl_ms = 600_000;
    });
    // A validator that starts after a skipped view is not ready until a block is final (R3), so the
    // ingress must be in the first quorum.
    (0..3).for_each(|index| cluster.start_validator(index));
    cluster
        .get_endpoint(0)
        .wait_for_readiness(Readiness::Ready)
        .await;
    cluster.start_validator(3);
    for _ in 0..4 {
        let execution = cluster
            .get_endpoint(0)
            .finalize_batch(&cluster.sign_batch(&[(0, 1, 0); 4000]))
            .await;
        assert_eq!(execution.outcomes.len(), 4000);
        cluster
            .get_endpoint(3)
            .wait_for_readiness(Readiness::Ready)
            .await;
    }
}

#[tokio::test]
async fn invalid_submissions_name_the_cause_and_change_nothing() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 7)]);
    let future_batch = cluster.sign_batch_with_id(
        BatchId::new(read_clocks().unix_ms + 3_600_000, [0; 10]),
        &[(0, 10, 7)],
    );
    let unknown_key = BatchKey {
        participant: ParticipantId(3),
        ..batch.key()
    };
    for (invalid_batch, expected_code) in [
        (
            replace_signature(&batch, batch.key(), &future_batch),
            ErrorCode::InvalidSignature,
        ),
        (
            replace_signature(&batch, unknown_key, &batch),
            ErrorCode::UnknownSigner,
        ),
        (future_batch, ErrorCode::BatchNotYetValid),
    ] {
        expect_error(endpoint.build_submission(&invalid_batch, 0), expected_code).await;
        assert_eq!(
            endpoint.get_batch_status(&invalid_batch).await,
            BatchStatus::Unknown
        );
    }

    let json = serde_json::to_string(&BatchJson::from(&batch)).unwrap();
    let encoding = batch.encoding().to_vec();
    for (content_type, body, expected_code, expected_text) in [
        (
            BINARY_CONTENT_TYPE,
            encoding[..40].to_vec(),
            ErrorCode::MalformedBatch,
            "offset",
        ),
        (
            JSON_CONTENT_TYPE,
            json.replace("\"7\"", "\"7.5\"").into(),
            ErrorCode::InvalidRequest,
            "amount",
        ),
        (
            JSON_CONTENT_TYPE,
            json.replace("payee", "recipient").into(),
            ErrorCode::InvalidRequest,
            "recipient",
        ),
        (
            "text/plain",
            encoding,
            ErrorCode::UnsupportedMediaType,
            "text/plain",
        ),
    ] {
        let request = endpoint
            .build_post(paths::BATCHES)
            .header(CONTENT_TYPE, content_type)
            .body(body);
        let error = expect_error(request, expected_code).await;
        assert!(error.message.contains(expected_text), "{error}");
    }
    let error = expect_error(
        endpoint.build_submission(&batch, 60_001),
        ErrorCode::InvalidRequest,
    )
    .await;
    assert!(error.message.contains("wait_ms is 60001"), "{error}");

    endpoint
        .finalize_batch(&cluster.sign_batch(&[(1, 2, 1)]))
        .await;
    assert_eq!(endpoint.get_balance(0).await, INITIAL_BALANCE);
}
