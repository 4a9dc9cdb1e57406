//! Every kind of proof verifies offline and proves what was requested.

use saltmarsh_api::{BundleRequest, ClaimRequest, ErrorCode, paths};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, BatchKey, Claims, Encode, Finalization, Height, Operation,
    ParticipantId, Proof, VerifiedFinalization, get_max_proof_bytes,
};

use crate::support::*;

#[tokio::test]
async fn proves_transfers_batches_blocks_and_bundles() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let (endpoint, validators) = (
        cluster.get_endpoint(0),
        cluster.network.genesis.validator_set(),
    );
    let batch = cluster.sign_batch(&[(0, 10, 5), (1, 11, 6)]);
    let height = endpoint.finalize_batch(&batch).await.height;
    let later_batch = cluster.sign_batch(&[(2, 12, 7)]);
    endpoint.finalize_batch(&later_batch).await;

    let proof: Proof = fetch_binary(endpoint.build_transfer_proof_get(&batch, 1)).await;
    assert!(
        proof.to_bytes().len()
            <= get_max_proof_bytes(2, validators.scheme(), validators.protocol_version())
    );
    let verified = proof.verify(validators).unwrap();
    let transfers: Vec<_> = verified
        .list_receipts()
        .map(|receipt| receipt.receipt().transfer())
        .collect();
    assert_eq!(transfers, [Some(batch.transfers()[1].clone())]);

    let proof: Proof = fetch_binary(endpoint.build_get(paths::BLOCK_PROOF, &[&height])).await;
    assert_eq!(
        proof.verify(validators).unwrap().blocks()[0].height(),
        height
    );

    let claims = vec![
        ClaimRequest::for_transfer(later_batch.key(), 0),
        ClaimRequest::for_batch(batch.key()),
        ClaimRequest::Block { height: Height(0) },
    ];
    let proof: Proof = fetch_binary(
        endpoint
            .build_post(paths::BUNDLE_PROOF)
            .json(&BundleRequest { claims }),
    )
    .await;
    let verified = proof.verify(validators).unwrap();
    assert_eq!(
        (verified.blocks().len(), verified.list_receipts().count()),
        (3, 3)
    );

    let finalization: Finalization =
        fetch_binary(endpoint.build_get(paths::FINALIZATION, &[&"latest"])).await;
    let request = endpoint.build_batch_get(paths::BATCH_PROOF, &batch);
    let claims: Claims =
        fetch_binary(request.query(&[("certified_height", finalization.header.height)])).await;
    let verified = VerifiedFinalization::new(&finalization, validators)
        .unwrap()
        .verify_claims(&claims)
        .unwrap();
    assert_eq!(
        verified.find_batch(&batch.key()).unwrap().digest(),
        batch.digest()
    );
}

#[tokio::test]
async fn refuses_claims_that_are_not_final() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    expect_error(
        endpoint.build_transfer_proof_get(&batch, 0),
        ErrorCode::BatchNotFound,
    )
    .await;
    let height = endpoint.finalize_batch(&batch).await.height;
    expect_error(
        endpoint.build_transfer_proof_get(&batch, 1),
        ErrorCode::TransferNotFound,
    )
    .await;
    let request = endpoint
        .build_transfer_proof_get(&batch, 0)
        .query(&[("certified_height", height.previous())]);
    expect_error(request, ErrorCode::InvalidRequest).await;
    let empty_bundle = BundleRequest { claims: Vec::new() };
    expect_error(
        endpoint.build_post(paths::BUNDLE_PROOF).json(&empty_bundle),
        ErrorCode::InvalidRequest,
    )
    .await;
}

#[tokio::test]
async fn proves_a_balance_at_a_certified_checkpoint() {
    let cluster = TestCluster::start(1, configure_frequent_checkpoints).await;
    let endpoint = cluster.get_endpoint(0);
    let height = endpoint
        .finalize_batch(&cluster.sign_batch(&[(0, 10, 5)]))
        .await
        .height;
    wait_until("a checkpoint covers the transfer", async || {
        let response = endpoint
            .build_get(paths::BALANCE_PROOF, &[&10])
            .send()
            .await
            .unwrap();
        if !response.status().is_success() {
            return false;
        }
        let proof: Proof =
            saltmarsh_types::Decode::from_bytes(response.bytes().await.unwrap()).unwrap();
        let verified = proof
            .verify(cluster.network.genesis.validator_set())
            .unwrap();
        let balance = verified.list_balances().next().unwrap();
        let is_covered = balance.checkpoint_height() >= height;
        assert_eq!(
            balance.record().balance,
            INITIAL_BALANCE + if is_covered { 5 } else { 0 }
        );
        is_covered
    })
    .await;
}

#[tokio::test]
async fn balance_under_a_replaced_snapshot_is_pruned() {
    let cluster = TestCluster::start(1, configure_frequent_checkpoints).await;
    let endpoint = cluster.get_endpoint(0);
    let build_request = || endpoint.build_get(paths::BALANCE_PROOF, &[&10]);
    wait_until("a checkpoint is certified", async || {
        build_request().send().await.unwrap().status().is_success()
    })
    .await;
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let query = [(
        "certified_height",
        endpoint.finalize_batch(&batch).await.height,
    )];
    wait_until("the snapshot is replaced", async || {
        let response = build_request().query(&query).send().await.unwrap();
        !response.status().is_success()
    })
    .await;
    expect_error(build_request().query(&query), ErrorCode::HistoryPruned).await;
}

#[tokio::test]
async fn damaged_snapshot_does_not_make_a_new_account_absent() {
    const INTERVAL_BLOCKS: u64 = 64;
    let mut cluster = TestCluster::start(2, |spec| {
        spec.parameters.checkpoint_interval_blocks = INTERVAL_BLOCKS;
        spec.parameters.checkpoint_delay_blocks = 4;
    })
    .await;
    let (endpoint, network) = (cluster.get_endpoint(0), &cluster.network);
    endpoint.wait_for_height(INTERVAL_BLOCKS).await;
    let key = BatchKey {
        id: generate_batch_id(),
        participant: ParticipantId::AUTHORITY,
    };
    let content = BatchContent::Operation(Box::new(Operation::OpenAccounts {
        owner: ParticipantId(0),
        first_account: AccountId(30),
        account_count: 1,
    }));
    let batch = Batch::sign(
        network.genesis.network_id(),
        key,
        &content,
        &network.authority_key,
    );
    let height = endpoint.finalize_batch(&batch.unwrap()).await.height;
    let build_request = || endpoint.build_get(paths::BALANCE_PROOF, &[&30]);
    wait_until("a checkpoint has the account", async || {
        build_request().send().await.unwrap().status().is_success()
    })
    .await;
    // Without a quorum, no later checkpoint replaces the two snapshots.
    cluster.stop_validator(1);
    let directory = cluster.load_config(0).data_directory.join("snapshots");
    wait_until("only a snapshot without the account remains", async || {
        for entry in std::fs::read_dir(&directory).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            if name.ends_with(".chunk") && name >= format!("{:012}", height.0) {
                std::fs::write(directory.join(name), "").unwrap();
            }
        }
        let response = build_request().send().await.unwrap();
        assert!(![404, 410].contains(&response.status().as_u16()));
        response.text().await.unwrap().contains("has no snapshot")
    })
    .await;
    // The certified checkpoint reaches this height, although the remaining snapshot does not.
    let request = endpoint.build_get(paths::PAST_BALANCE_PROOF, &[&0, &height]);
    let body = request.send().await.unwrap().text().await.unwrap();
    assert!(body.contains("history_unavailable"), "{body}");
}
