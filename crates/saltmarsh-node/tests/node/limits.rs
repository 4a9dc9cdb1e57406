//! Limits on size, rate, concurrency and arrival time.

use std::io::{Read, Write};
use std::net::TcpStream;

use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use saltmarsh_api::{
    BatchStatus, BundleRequest, ClaimRequest, ErrorCode, MAX_BUNDLE_CLAIMS, paths,
};
use saltmarsh_types::Height;

use crate::access::{build_participant, start_protected_validator};
use crate::support::*;

/// Sends `request` without closing the connection, and returns what arrives until the server does.
fn send_raw_request(cluster: &TestCluster, request: &str) -> String {
    let mut stream = TcpStream::connect(cluster.load_config(0).api.listen_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn format_submission_head(cluster: &TestCluster, content_length: usize) -> String {
    format!(
        "POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nAuthorization: {}\r\nContent-Type: application/json\r\nContent-Length: {content_length}\r\n\r\n",
        cluster.authorization
    )
}

#[tokio::test]
async fn refuses_an_oversized_body_before_it_arrives() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let response = send_raw_request(&cluster, &format_submission_head(&cluster, (12 << 20) + 1));
    assert!(
        response.starts_with("HTTP/1.1 413") && response.contains("limit of 12582912"),
        "{response}"
    );
}

#[tokio::test]
async fn closes_connections_whose_request_does_not_arrive() {
    let cluster = TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 1500).await;
    assert_eq!(send_raw_request(&cluster, ""), "");
    assert_eq!(
        send_raw_request(&cluster, "GET /v1/status HTTP/1.1\r\n"),
        ""
    );
    let response = send_raw_request(&cluster, &format_submission_head(&cluster, 100));
    assert!(response.starts_with("HTTP/1.1 408"), "{response}");
}

#[tokio::test]
async fn limits_the_request_rate_except_for_health() {
    let cluster = TestCluster::start(1, |spec| spec.node_config.api.max_requests_per_s = 1).await;
    let endpoint = cluster.get_endpoint(0);
    let get_status = async || endpoint.build_get(paths::STATUS, &[]).send().await.unwrap();
    wait_until("the rate limit applies", async || {
        let response = get_status().await;
        response.status() == 429 && response.headers().contains_key(RETRY_AFTER)
    })
    .await;
    endpoint.get_health().await;
    wait_until("requests are admitted again", async || {
        get_status().await.status() == 200
    })
    .await;
}

#[tokio::test]
async fn refuses_waiters_beyond_the_limit_until_one_disconnects() {
    let cluster =
        TestCluster::start(1, |spec| spec.node_config.api.max_concurrent_requests = 1).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let waiter = endpoint
        .build_batch_get(paths::BATCH, &batch)
        .query(&[("wait_ms", 60_000)])
        .send()
        .await
        .unwrap();
    expect_error(
        endpoint.build_submission(&batch, 1000),
        ErrorCode::Overloaded,
    )
    .await;
    assert_eq!(
        endpoint.get_batch_status(&batch).await,
        BatchStatus::Unknown
    );
    drop(waiter);
    let is_accepted = async || {
        endpoint
            .build_submission(&batch, 1000)
            .send()
            .await
            .unwrap()
            .status()
            == 200
    };
    wait_until("the submission is accepted", is_accepted).await;
}

#[tokio::test]
async fn refuses_a_request_head_above_64_kib() {
    let cluster = TestCluster::start(1, |_| {}).await;
    for (size_bytes, expected_status) in
        [(65_536, 200), (65_537, 431), (70_000, 431), (1 << 20, 431)]
    {
        let start = "GET /v1/status HTTP/1.1\r\nConnection: close\r\nPadding: ";
        let request = format!(
            "{start}{}\r\n\r\n",
            "a".repeat(size_bytes - start.len() - 4)
        );
        let response = send_raw_request(&cluster, &request);
        assert!(
            response.starts_with(&format!("HTTP/1.1 {expected_status}")),
            "{size_bytes}: {response}"
        );
    }
}

#[tokio::test]
async fn refuses_json_whose_parsing_would_multiply_its_size() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    for (value, expected_reason) in [
        (
            format!("[{}0]", "[[[[[[[[0]]]]]]]],".repeat(200_000)),
            "nesting",
        ),
        (format!("[{}0]", "[0],".repeat(900_000)), "number of values"),
        (
            format!("{{{}\"\":0}}", "\"\":0,".repeat(700_000)),
            "number of values",
        ),
        (
            format!("\"{}\"", "\x7f".repeat(3_000_000)),
            "string of 3000000 bytes",
        ),
    ] {
        for (path, body) in [
            (
                paths::BATCHES,
                format!(r#"{{"operation":{{"name":{value}}}}}"#),
            ),
            (
                paths::BUNDLE_PROOF,
                format!(r#"{{"claims":[{{"height":{value}}}]}}"#),
            ),
        ] {
            let request = endpoint
                .build_post(path)
                .header(CONTENT_TYPE, "application/json");
            let error = expect_error(request.body(body), ErrorCode::InvalidRequest).await;
            assert!(error.message.contains(expected_reason), "{error}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_bundles_of_one_participant_do_not_precede_other_requests() {
    const BUNDLE_COUNT: usize = 300;
    let cluster = start_protected_validator(|api| api.max_concurrent_requests = 1024).await;
    let [payer, busy] = [0, 1].map(|id| build_participant(&cluster, id));
    payer.wait_for_height(2).await;
    let build_bundle = |endpoint: &Endpoint| {
        let claims = vec![ClaimRequest::Block { height: Height(1) }; MAX_BUNDLE_CLAIMS / 4];
        endpoint
            .build_post(paths::BUNDLE_PROOF)
            .json(&BundleRequest { claims })
    };
    busy.get_health().await;
    let mut bundles: tokio::task::JoinSet<_> = (0..BUNDLE_COUNT)
        .map(|_| fetch_bytes(build_bundle(&busy)))
        .collect();
    bundles.join_next().await.unwrap().unwrap();
    fetch_bytes(build_bundle(&payer)).await;
    fetch_bytes(payer.build_get(paths::BLOCK_PROOF, &[&1])).await;
    let completed_count = std::iter::from_fn(|| bundles.try_join_next())
        .map(Result::unwrap)
        .count();
    assert!(
        completed_count < BUNDLE_COUNT / 2,
        "{completed_count} bundles came first"
    );
}
