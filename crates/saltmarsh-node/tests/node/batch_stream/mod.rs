//! The answers of the streaming submission route.

mod client;
mod ends;
mod proxies;

use saltmarsh_api::stream::{MAX_STREAMED_BATCH_BYTES, RequestFrame};
use saltmarsh_api::{BatchStatus, ErrorCode, Readiness, paths};
use saltmarsh_types::{Batch, BatchId, Epoch, Outcome, TransitionChain};

use self::client::*;
use crate::access::{build_participant, start_protected_validator};
use crate::epochs::rotate_keys;
use crate::support::*;

fn sign_singles(cluster: &TestCluster, count: usize) -> Vec<Batch> {
    Vec::from_iter((0..count).map(|_| cluster.sign_batch(&[(0, 10, 1)])))
}

fn get_refusal_code(answer: &Answer) -> Option<ErrorCode> {
    match answer {
        Answer::Refused(error) => Some(error.code),
        _ => None,
    }
}

#[tokio::test]
async fn acknowledges_the_batches_of_a_block_in_one_frame_under_one_certificate() {
    let cluster = TestCluster::start(4, |_| {}).await;
    let mut batches = sign_singles(&cluster, 300);
    batches.push(cluster.sign_batch(&[(1, 20, 5), (1, 20, INITIAL_BALANCE), (10, 0, 1)]));
    let mut stream = DuplexStream::open(&cluster, "").await;
    for group in batches.chunks(7) {
        stream.send_frames(&build_frames(group));
    }
    stream.send_bytes(Vec::new(), true);
    let transcript = stream.read_to_end().await;
    assert_eq!((transcript.end, transcript.answers.len()), (None, 301));
    let mut heights = std::collections::BTreeSet::new();
    for (batch, answer) in batches.iter().zip(transcript.answers.values()) {
        let execution = cluster.get_endpoint(0).finalize_batch(batch).await;
        assert_eq!(*answer, Answer::Acknowledged(execution.clone()));
        assert!(
            transcript
                .certificates
                .range(execution.height..)
                .next()
                .is_some()
        );
        heights.insert(execution.height);
    }
    assert_eq!(transcript.acknowledgement_count, heights.len());
    assert!(transcript.certificates.len() <= heights.len());
    let expected = [
        Outcome::Settled,
        Outcome::InsufficientFunds,
        Outcome::PayerNotOwned,
    ];
    assert!(
        matches!(&transcript.answers[&300], Answer::Acknowledged(execution) if execution.outcomes == expected)
    );
}

#[tokio::test]
async fn bad_batch_fails_alone() {
    let cluster = start_protected_validator(|_| {}).await;
    let batches = sign_singles(&cluster, 12);
    let (valid, other) = (&batches[0], &batches[1]);
    let forged = Batch::from_parts(
        cluster.sign_batch(&[(0, 1, 1)]).key(),
        None,
        valid.content(),
        other.signature(),
    )
    .unwrap();
    let mut frames = build_frames(&batches);
    frames.insert(1, RequestFrame::Batch(forged.encoding().clone()));
    frames.insert(3, RequestFrame::Batch(valid.encoding().slice(1..)));
    frames.insert(
        5,
        RequestFrame::Batch(vec![0; MAX_STREAMED_BATCH_BYTES + 1].into()),
    );
    let transcript = post_frames(&cluster, &build_participant(&cluster, 0), &frames).await;
    let codes = [1, 3, 5].map(|sequence| get_refusal_code(&transcript.answers[&sequence]));
    let expected = [
        ErrorCode::InvalidSignature,
        ErrorCode::MalformedBatch,
        ErrorCode::RequestTooLarge,
    ];
    assert_eq!(codes, expected.map(Some));
    assert_eq!(
        (transcript.count_acknowledged(), transcript.end),
        (12, None)
    );

    let frames = build_frames(&[valid.clone(), cluster.sign_batch(&[(0, 1, 1)])]);
    let transcript = post_frames(&cluster, &build_participant(&cluster, 1), &frames).await;
    let codes = Vec::from_iter(transcript.answers.values().map(get_refusal_code));
    assert_eq!(codes, [Some(ErrorCode::Forbidden); 2]);
}

#[tokio::test]
async fn repeated_conflicting_and_expired_batches_get_the_status_of_a_single_request() {
    let mut cluster = TestCluster::start(2, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    cluster.stop_validator(1);
    endpoint.wait_for_readiness(Readiness::Stalled).await;
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let signed_again = cluster.sign_batch_with_id(batch.key().id, &[(0, 10, 5)]);
    let conflicting = cluster.sign_batch_with_id(batch.key().id, &[(0, 10, 6), (0, 10, 7)]);
    let expired = cluster.sign_batch_with_id(BatchId::new(1, [0; 10]), &[(0, 10, 5)]);
    let batches = [
        batch.clone(),
        batch.clone(),
        signed_again,
        conflicting,
        expired,
    ];
    let mut stream = DuplexStream::open(&cluster, "").await;
    stream.submit_batches(&batches).await;
    assert!(!stream.transcript.progress.unwrap().is_ready);
    cluster.start_validator(1);
    let execution = endpoint.finalize_batch(&batch).await;
    let statuses = [
        BatchStatus::Final(execution.clone()),
        BatchStatus::Final(execution.clone()),
        BatchStatus::Final(execution.clone()),
        BatchStatus::Conflict(execution.clone()),
        BatchStatus::Expired,
    ];
    stream.submit_batches(&batches).await;
    let mut expected = [statuses.clone(), statuses]
        .concat()
        .into_iter()
        .map(Answer::Status)
        .collect::<Vec<_>>();
    expected[0] = Answer::Acknowledged(execution);
    for (sequence, expected) in (0..).zip(expected) {
        assert_eq!(
            stream.read_answer(sequence).await,
            expected,
            "batch {sequence}"
        );
    }
    assert_eq!(endpoint.get_balance(10).await, INITIAL_BALANCE + 5);
}

#[tokio::test]
async fn each_batch_gets_its_execution_across_an_epoch_change() {
    let cluster = TestCluster::start(4, configure_frequent_checkpoints).await;
    let (endpoint, mut batches) = (cluster.get_endpoint(0), Vec::new());
    let mut stream = DuplexStream::open(&cluster, "").await;
    let mut send_batch = async || {
        let batch = sign_singles(&cluster, 1);
        stream.send_frames(&build_frames(&batch));
        batches.extend(batch);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    };
    tokio::select! {
        _ = rotate_keys(&cluster, 3) => {}
        _ = async { loop { send_batch().await } } => {}
    }
    send_batch().await;
    stream.send_bytes(Vec::new(), true);
    let chain: TransitionChain = fetch_binary(endpoint.build_get(paths::TRANSITIONS, &[])).await;
    let next_set = chain.get_validator_set(Epoch(1)).unwrap();
    stream.transcript.validator_sets.push(next_set.clone());
    let transcript = stream.read_to_end().await;
    assert_eq!(
        (transcript.end, transcript.answers.len()),
        (None, batches.len())
    );
    for (batch, answer) in batches.iter().zip(transcript.answers.into_values()) {
        let execution = endpoint.finalize_batch(batch).await;
        let status = Answer::Status(BatchStatus::Final(execution.clone()));
        assert!([Answer::Acknowledged(execution), status].contains(&answer));
    }
    let epochs = (transcript.certificates.values()).map(|certified| certified.header().epoch);
    assert_eq!(epochs.max(), Some(Epoch(1)));
}

#[tokio::test]
async fn streams_of_one_session_share_each_certificate() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (address, batches) = (
        cluster.load_config(0).api.listen_address,
        sign_singles(&cluster, 1),
    );
    for (session_id, is_on, expected_count) in
        [(1, false, 0), (1, true, 1), (1, true, 0), (2, true, 1)]
    {
        let mut stream = DuplexStream::open_at(&cluster, address, "", session_id).await;
        stream.send_frames(&[RequestFrame::SetCertificates(is_on)]);
        stream.submit_batches(&batches).await;
        stream.read_answer(0).await;
        assert_eq!(stream.transcript.certificates.len(), expected_count);
    }
}

#[tokio::test]
async fn refuses_batches_beyond_the_share_of_a_client_with_a_retry_time() {
    let mut cluster = TestCluster::start(2, |spec| {
        spec.node_config.api.max_memory_bytes = Some(256 << 20)
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    cluster.stop_validator(1);
    endpoint.wait_for_readiness(Readiness::Stalled).await;
    // The mempool holds the batch once, but each repetition waits for an answer.
    let batches = vec![cluster.sign_batch(&[(0, 10, 5)]); 17_000];
    let mut stream = DuplexStream::open(&cluster, "").await;
    stream.submit_batches(&batches).await;
    // The share of 6 MiB holds 16,384 admitted batches, or 5,700 that are still queued.
    let answers = &stream.transcript.answers;
    assert!((616..11_300).contains(&answers.len()), "{}", answers.len());
    for answer in answers.values() {
        assert_eq!(get_refusal_code(answer), Some(ErrorCode::Overloaded));
        assert!(matches!(answer, Answer::Refused(error) if error.retry_after_ms == Some(250)));
    }
    drop(stream);
    let mut stream = DuplexStream::open(&cluster, "").await;
    wait_until("the share is released", async || {
        stream.transcript.answers.clear();
        stream.submit_batches(&batches[..1000]).await;
        stream.transcript.answers.is_empty()
    })
    .await;
}

#[tokio::test]
async fn each_batch_counts_toward_the_request_rate_of_its_token() {
    let cluster = start_protected_validator(|api| api.max_requests_per_s = 20).await;
    let batches = sign_singles(&cluster, 300);
    let started_at = std::time::Instant::now();
    let participant = build_participant(&cluster, 0);
    let transcript = post_frames(&cluster, &participant, &build_frames(&batches)).await;
    let max_count = 20.0 * (1.0 + started_at.elapsed().as_secs_f64());
    let count = transcript.count_acknowledged();
    assert!((20..=max_count as usize).contains(&count), "{count}");
    assert_eq!((transcript.answers.len(), transcript.end), (300, None));
    for answer in transcript.answers.values() {
        match answer {
            Answer::Refused(error) => {
                assert_eq!(error.code, ErrorCode::RateLimited);
                assert!((1..=1001).contains(&error.retry_after_ms.unwrap()));
            }
            answer => assert!(matches!(answer, Answer::Acknowledged(_))),
        }
    }
}
