//! Restarts, stalls, low disk space, lost history and failures of the process.

use std::fs;

use saltmarsh_api::{
    BatchResponse, BatchStatus, ErrorCode, FINALIZED_HEIGHT_HEADER, READINESS_HEADER, Readiness,
    StatusResponse, paths,
};
use saltmarsh_engine::Now;
use saltmarsh_node::{NodeError, NodeHooks, start_node, start_node_with_hooks};
use saltmarsh_types::{Batch, ExecutedBlock};

use crate::support::*;

#[tokio::test]
async fn shows_no_height_until_a_quorum_confirms_the_restart() {
    let mut cluster = TestCluster::start(2, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let execution = endpoint.finalize_batch(&batch).await;
    cluster.stop_validator(0);
    cluster.stop_validator(1);
    cluster.start_validator(0);

    let reads = [
        paths::STATUS,
        paths::RECENT_BLOCKS,
        paths::SUPPLY,
        paths::VALIDATORS,
        "/v1/accounts/0",
        "/v1/blocks/0",
    ];
    let requests = reads
        .map(|path| endpoint.build_get(path, &[]))
        .into_iter()
        .chain([
            endpoint.build_submission(&batch, 0),
            endpoint.build_batch_get(paths::BATCH, &batch),
            endpoint.build_transfer_proof_get(&batch, 0),
        ]);
    for request in requests {
        let error = expect_error(request, ErrorCode::NotReady).await;
        assert!(
            error.finalized_height.is_none() && error.retry_after_ms.is_some(),
            "{error:?}"
        );
    }
    for (path, expected_status) in [
        (paths::READINESS, 503),
        (paths::LIVENESS, 200),
        (paths::METRICS, 200),
    ] {
        let response = endpoint.build_get(path, &[]).send().await.unwrap();
        assert_eq!(response.status(), expected_status);
        assert!(!response.headers().contains_key(FINALIZED_HEIGHT_HEADER));
        assert!(!response.text().await.unwrap().contains("finalized_height"));
    }

    cluster.start_validator(1);
    endpoint.wait_for_height(0).await;
    assert_eq!(
        endpoint.get_batch_status(&batch).await,
        BatchStatus::Final(execution)
    );
}

#[tokio::test]
async fn stalled_validator_fails_readiness_and_keeps_batches_pending() {
    let mut cluster =
        TestCluster::start(2, |spec| spec.node_config.api.stall_timeout_ms = 500).await;
    let endpoint = cluster.get_endpoint(0);
    cluster.stop_validator(1);
    wait_until("the peer is disconnected", async || {
        let status: StatusResponse = fetch_json(endpoint.build_get(paths::STATUS, &[])).await;
        status.connected_peers.is_empty() && status.readiness == Readiness::Stalled
    })
    .await;
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let accepted = endpoint
        .build_submission(&batch, 50_000)
        .send()
        .await
        .unwrap();
    assert_eq!(
        accepted.status(),
        200,
        "the head arrives before the batch is final"
    );
    wait_until("readiness fails because of the stall", async || {
        let response = endpoint
            .build_get(paths::READINESS, &[])
            .send()
            .await
            .unwrap();
        response.status() == 503
            && response
                .text()
                .await
                .unwrap()
                .contains("no block has become final")
    })
    .await;
    let timed_out: BatchResponse = fetch_json(endpoint.build_submission(&batch, 20)).await;
    assert_eq!(timed_out.status, BatchStatus::Pending);
    assert_eq!(endpoint.get_balance(0).await, INITIAL_BALANCE);

    cluster.start_validator(1);
    let response: BatchResponse = accepted.json().await.unwrap();
    assert!(
        matches!(response.status, BatchStatus::Final(_)),
        "{response:?}"
    );
}

#[tokio::test]
async fn loss_of_the_connected_quorum_ends_waits_and_marks_new_responses() {
    let mut cluster =
        TestCluster::start(2, |spec| spec.node_config.api.stall_timeout_ms = 3_600_000).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    // This wait outlasts the HTTP client's timeout, so only an early answer succeeds.
    let request = endpoint.build_batch_get(paths::BATCH, &batch);
    let request = request.query(&[("wait_ms", 60_000)]).timeout(TIMEOUT / 2);
    let waiting = request.send().await.unwrap();
    assert!(!waiting.headers().contains_key(READINESS_HEADER));

    cluster.stop_validator(1);
    let response: BatchResponse = waiting.json().await.unwrap();
    assert_eq!(response.status, BatchStatus::Unknown);
    assert_eq!(endpoint.get_health().await.readiness, Readiness::Stalled);
    let accepted = endpoint
        .build_submission(&batch, 50_000)
        .send()
        .await
        .unwrap();
    assert_eq!(accepted.headers()[READINESS_HEADER], "stalled");

    cluster.start_validator(1);
    let response: BatchResponse = accepted.json().await.unwrap();
    assert!(
        matches!(response.status, BatchStatus::Final(_)),
        "{response:?}"
    );
    endpoint.wait_for_readiness(Readiness::Ready).await;
}

#[tokio::test]
async fn shutdown_answers_waiting_requests() {
    let mut cluster = TestCluster::start(1, |_| {}).await;
    let request = cluster
        .get_endpoint(0)
        .build_batch_get(paths::BATCH, &cluster.sign_batch(&[(0, 1, 1)]));
    let accepted = request.query(&[("wait_ms", 60_000)]).send().await.unwrap();
    cluster.stop_validator(0);
    assert_eq!(
        accepted.json::<BatchResponse>().await.unwrap().status,
        BatchStatus::Unknown
    );
}

#[tokio::test]
async fn low_disk_space_refuses_submissions_but_not_reads() {
    let mut cluster =
        TestCluster::generate(1, |spec| spec.node_config.storage.min_free_bytes = 1 << 62);
    cluster.start_validator(0);
    let endpoint = cluster.get_endpoint(0);
    endpoint.wait_for_readiness(Readiness::LowDiskSpace).await;
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let error = expect_error(endpoint.build_submission(&batch, 0), ErrorCode::NotReady).await;
    assert!(error.message.contains("min_free_bytes"), "{error}");
    assert_eq!(
        endpoint.get_batch_status(&batch).await,
        BatchStatus::Unknown
    );
}

#[tokio::test]
async fn low_disk_space_stops_a_running_index_build() {
    for is_disk_space_low in [true, false] {
        let mut cluster = TestCluster::generate(1, |spec| {
            spec.parameters.block_interval_ms = 1;
            spec.parameters.term_duration_ms = 10;
            spec.node_config.storage.min_free_bytes = u64::from(is_disk_space_low) << 62;
        });
        cluster.start_validator(0);
        let endpoint = cluster.get_endpoint(0);
        // The reference index checks the free space only between the steps of a build.
        wait_until("a build of the reference index has ended", async || {
            let metrics = fetch_bytes(endpoint.build_get(paths::METRICS, &[])).await;
            String::from_utf8_lossy(&metrics).contains("stage=\"reference_index\"")
        })
        .await;
        cluster.stop_validator(0);
        let directory = cluster.network.layout.get_data_directory(0);
        let file_count = fs::read_dir(directory.join("reference-index"))
            .unwrap()
            .count();
        assert_eq!(file_count == 0, is_disk_space_low);
    }
}

/// Checks the answers about the executed `batch` both before and after its ID expires.
async fn expect_lost_history(
    cluster: &TestCluster,
    batch: &Batch,
    expected_status: BatchStatus,
    expected_code: ErrorCode,
) {
    let endpoint = cluster.get_endpoint(0);
    let later_batch = cluster.sign_batch(&[(0, 1, 1)]);
    wait_until("the batch ID has expired", async || {
        let has_expired = endpoint.get_batch_status(&later_batch).await != BatchStatus::Unknown;
        assert_eq!(endpoint.submit_batch(batch).await, expected_status);
        expect_error(endpoint.build_transfer_proof_get(batch, 0), expected_code).await;
        has_expired
    })
    .await;
}

#[tokio::test]
async fn batch_in_a_damaged_segment_is_unavailable_and_never_expired() {
    let mut cluster = TestCluster::start(1, |spec| {
        configure_frequent_checkpoints(spec);
        spec.parameters.batch_ttl_ms = 6000;
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let height = endpoint.finalize_batch(&batch).await.height;
    endpoint.wait_for_height(height.0 + 72).await;
    cluster.stop_validator(0);
    for entry in fs::read_dir(
        cluster
            .network
            .layout
            .get_data_directory(0)
            .join("segments"),
    )
    .unwrap()
    {
        let path = entry.unwrap().path();
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    cluster.start_validator(0);
    endpoint.wait_for_readiness(Readiness::Ready).await;
    expect_lost_history(
        &cluster,
        &batch,
        BatchStatus::HistoryUnavailable,
        ErrorCode::HistoryUnavailable,
    )
    .await;
}

#[tokio::test]
async fn batch_in_a_pruned_segment_is_pruned_and_never_expired() {
    let cluster = TestCluster::start(1, |spec| {
        configure_frequent_checkpoints(spec);
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    endpoint.finalize_batch(&batch).await;
    let is_pruned = async || {
        !matches!(
            endpoint.get_batch_status(&batch).await,
            BatchStatus::Final(_)
        )
    };
    wait_until("the segment is pruned", is_pruned).await;
    expect_lost_history(
        &cluster,
        &batch,
        BatchStatus::HistoryPruned,
        ErrorCode::HistoryPruned,
    )
    .await;
}

#[test]
fn panic_on_one_thread_stops_the_node() {
    struct PanickingHooks;
    impl NodeHooks for PanickingHooks {
        fn observe_finalized_block(&self, _: Now, _: &ExecutedBlock) {
            panic!("injected failure");
        }
    }
    let cluster = TestCluster::generate(1, |_| {});
    let error = start_node_with_hooks(cluster.load_config(0), PanickingHooks)
        .unwrap()
        .wait()
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "thread consensus panicked: injected failure"
    );
    assert_eq!(error.get_exit_code(), 70);
}

#[test]
fn write_error_stops_the_node() {
    let cluster = TestCluster::generate(1, configure_frequent_checkpoints);
    let node = start_node(cluster.load_config(0)).unwrap();
    let snapshot_directory = cluster
        .network
        .layout
        .get_data_directory(0)
        .join("snapshots");
    fs::rename(
        &snapshot_directory,
        snapshot_directory.with_extension("moved"),
    )
    .unwrap();
    let error = node.wait().unwrap_err();
    assert!(
        matches!(error, NodeError::Storage(_)) && error.to_string().contains("snapshots"),
        "{error}"
    );
    assert_eq!(error.get_exit_code(), 74);
}

#[tokio::test]
async fn returning_validator_accepts_no_batch_until_it_has_caught_up() {
    let mut cluster = TestCluster::start(4, |_| {}).await;
    let (endpoint, returning) = (cluster.get_endpoint(0), cluster.get_endpoint(3));
    returning.wait_for_height(1).await;
    cluster.stop_validator(3);
    let stopped_height = endpoint.get_health().await.finalized_height.unwrap();
    let peer_height = stopped_height.0 + 20;
    for index in 0..3 {
        cluster
            .get_endpoint(index)
            .wait_for_height(peer_height)
            .await;
    }

    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    cluster.start_validator(3);
    let submit_until_accepted = async {
        loop {
            let response = returning.build_submission(&batch, 0).send().await.unwrap();
            if response.status() != ErrorCode::NotReady.http_status() {
                return response.json::<BatchResponse>().await.unwrap();
            }
        }
    };
    let timeout = std::time::Duration::from_secs(60);
    let response = tokio::time::timeout(timeout, submit_until_accepted).await;
    let accepted_height = response.unwrap().finalized_height.0;
    assert!(
        accepted_height + 1 >= peer_height,
        "{accepted_height} of {peer_height}"
    );
}
