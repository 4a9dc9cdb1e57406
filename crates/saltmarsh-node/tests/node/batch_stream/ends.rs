//! What ends the wait of a streamed batch, or its whole stream.

use saltmarsh_api::{BatchStatus, ErrorCode, Readiness};
use saltmarsh_node::{NodeHooks, read_clocks, start_node_with_hooks};
use saltmarsh_types::{Batch, BatchId};
use tokio::time::timeout;

use super::client::*;
use super::sign_singles;
use crate::access::{build_operator, build_participant, start_protected_validator};
use crate::support::*;

async fn read_end_code(stream: DuplexStream) -> ErrorCode {
    stream.read_to_end().await.end.unwrap().code
}

/// Makes validator 0 accept batches that never execute.
struct BatchDropper;

impl NodeHooks for BatchDropper {
    fn should_keep_submitted_batch(&self, _batch: &Batch) -> bool {
        false
    }
}

#[tokio::test]
async fn wait_ends_at_the_expiry_the_timeout_and_the_loss_of_the_connected_quorum() {
    let mut cluster =
        TestCluster::generate(2, |spec| spec.node_config.api.stall_timeout_ms = 3_600_000);
    let _node = start_node_with_hooks(cluster.load_config(0), BatchDropper).unwrap();
    cluster.start_validator(1);
    cluster
        .get_endpoint(0)
        .wait_for_readiness(Readiness::Ready)
        .await;
    let mut stream = DuplexStream::open(&cluster, "").await;
    let time_ms = read_clocks().unix_ms + 1000 - cluster.network.genesis.parameters().batch_ttl_ms;
    let expiring = cluster.sign_batch_with_id(BatchId::new(time_ms, [0; 10]), &[(0, 10, 1)]);
    stream
        .submit_batches(&[expiring, cluster.sign_batch(&[(0, 10, 1)])])
        .await;
    assert_eq!(
        stream.read_answer(0).await,
        Answer::Status(BatchStatus::Expired)
    );
    assert_eq!(stream.transcript.answers.len(), 1);

    cluster.stop_validator(1);
    let answer = timeout(TIMEOUT / 2, stream.read_answer(1)).await;
    assert_eq!(answer.unwrap(), Answer::Status(BatchStatus::Unknown));
    assert!(!stream.transcript.progress.unwrap().is_ready);

    // A wait that starts without a quorum continues.
    stream.submit_batches(&sign_singles(&cluster, 1)).await;
    let mut short_stream = DuplexStream::open(&cluster, "wait_ms=700").await;
    short_stream
        .submit_batches(&sign_singles(&cluster, 1))
        .await;
    assert_eq!(
        short_stream.read_answer(0).await,
        Answer::Status(BatchStatus::Unknown)
    );
    cluster.start_validator(1);
    stream
        .read_until(|transcript| transcript.progress.unwrap().is_ready)
        .await;
    assert_eq!(stream.transcript.answers.len(), 2);
}

#[tokio::test]
async fn revoked_token_ends_an_idle_stream() {
    let cluster =
        TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 3_600_000).await;
    let stream = DuplexStream::open(&cluster, "").await;
    std::fs::write(cluster.load_config(0).get_token_file(), "a".repeat(64)).unwrap();
    let code = read_end_code(stream).await;
    assert!(
        [ErrorCode::Unauthenticated, ErrorCode::NotReady].contains(&code),
        "{code}"
    );
}

#[tokio::test]
async fn shutdown_ends_a_stream_explicitly() {
    let mut cluster = TestCluster::start(1, |_| {}).await;
    let stream = DuplexStream::open(&cluster, "").await;
    let stop = tokio::task::spawn_blocking(move || cluster.stop_validator(0));
    assert_eq!(read_end_code(stream).await, ErrorCode::NotReady);
    stop.await.unwrap();
}

#[tokio::test]
async fn broken_framing_ends_the_stream_after_the_earlier_batches() {
    let cluster = TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 1500).await;
    for (suffix, is_last, expected_code) in [
        (&[99, 0, 0, 0, 0][..], false, ErrorCode::InvalidRequest),
        (&[0, 0, 0, 0, 9, 1], true, ErrorCode::InvalidRequest),
        (&[0, 0, 0, 0, 9, 1], false, ErrorCode::RequestTimeout),
    ] {
        let (mut stream, batches) = (
            DuplexStream::open(&cluster, "").await,
            sign_singles(&cluster, 1),
        );
        let bytes = stream.transcript.encode_frames(&build_frames(&batches));
        stream.send_bytes([&bytes, suffix].concat(), is_last);
        assert_eq!(read_end_code(stream).await, expected_code);
        let status = cluster.get_endpoint(0).get_batch_status(&batches[0]).await;
        assert_ne!(status, BatchStatus::Unknown);
    }
}

#[tokio::test]
async fn client_that_stops_reading_exhausts_only_its_own_share() {
    let cluster = start_protected_validator(|api| {
        (api.max_memory_bytes, api.max_concurrent_requests) = (Some(256 << 20), 16_384);
    })
    .await;
    let [participant, operator] = [build_participant(&cluster, 0), build_operator(&cluster)];
    let large = cluster.sign_batch(&[(10, 0, 1); 4000]);
    operator.finalize_batch(&large).await;
    // The participant's share is 12 MiB, and the status of each conflict has about 100 KB.
    let conflicting = cluster.sign_batch_with_id(large.key().id, &[(0, 10, 1)]);
    let body = Transcript::new(&cluster).encode_frames(&build_frames(&vec![conflicting; 2]));
    let mut unread_responses = Vec::new();
    let get_status_code = async || {
        let request = participant.build_submission(&large, 0);
        request.send().await.unwrap().status()
    };
    wait_until("the unread statuses fill the share", async || {
        let request = build_stream_request(&participant, body.clone());
        unread_responses.push(request.send().await.unwrap());
        get_status_code().await == 503
    })
    .await;

    let frames = build_frames(&sign_singles(&cluster, 20));
    assert_eq!(
        post_frames(&cluster, &operator, &frames)
            .await
            .count_acknowledged(),
        20
    );
    drop(unread_responses);
    wait_until("the share is released", async || {
        get_status_code().await == 200
    })
    .await;
}
