//! Streams through reverse proxies with their default settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use saltmarsh_client as sdk;
use tokio::task::JoinSet;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::client::*;
use super::sign_singles;
use crate::proxy::Proxy;
use crate::support::*;

/// nginx stops sending a request body when it receives the response head.
#[tokio::test]
async fn response_to_a_body_with_a_length_starts_after_that_body() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (endpoint, batches) = (cluster.get_endpoint(0), sign_singles(&cluster, 2));
    let body = Transcript::new(&cluster).encode_frames(&build_frames(&batches));
    let head = format!(
        "POST /v1/batches/stream HTTP/1.0\r\nAuthorization: {}\r\n\
         Content-Type: application/octet-stream\r\nContent-Length: {}\r\n\r\n",
        cluster.authorization,
        body.len()
    );
    let mut socket = TcpStream::connect(cluster.load_config(0).api.listen_address)
        .await
        .unwrap();
    let (last_byte, prefix) = body.split_last().unwrap();
    socket
        .write_all(&[head.as_bytes(), prefix].concat())
        .await
        .unwrap();
    let is_final = async || endpoint.get_batch_status(&batches[0]).await.is_terminal();
    wait_until("the first batch is final", is_final).await;
    assert!(
        socket.try_read(&mut [0]).is_err(),
        "the response has started"
    );
    socket.write_u8(*last_byte).await.unwrap();
    let mut response = Vec::new();
    timeout(TIMEOUT, socket.read_to_end(&mut response))
        .await
        .unwrap()
        .unwrap();
    assert!(response.starts_with(b"HTTP/1.0 200"));
}

/// The body has almost 1 MB, the limit of nginx.
async fn post_large_body(cluster: &TestCluster, proxy: &Proxy) {
    let frames = build_frames(&sign_singles(cluster, 1400));
    let transcript = post_frames(cluster, &proxy.endpoint, &frames).await;
    assert_eq!(
        (transcript.count_acknowledged(), transcript.end),
        (1400, None)
    );
}

#[tokio::test]
#[ignore = "needs nginx on PATH; .ci/run installs it and runs this test"]
async fn batch_stream_passes_nginx_with_its_default_settings() {
    let cluster = TestCluster::start(1, |_| {}).await;
    post_large_body(&cluster, &Proxy::start_nginx(&cluster, "").await).await;
}

#[tokio::test]
#[ignore = "needs haproxy on PATH; .ci/run installs it and runs this test"]
async fn batch_stream_passes_haproxy_in_both_directions_at_once() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let proxy = Proxy::start_haproxy(&cluster).await;
    post_large_body(&cluster, &proxy).await;
    let mut stream = DuplexStream::open_at(&cluster, proxy.address, "", 1).await;
    for count in 1..=3 {
        stream.submit_batches(&sign_singles(&cluster, 100)).await;
        stream
            .read_until(|transcript| transcript.count_acknowledged() == 100 * count)
            .await;
    }
    stream.send_bytes(Vec::new(), true);
    assert_eq!(stream.read_to_end().await.end, None);
}

#[derive(Default)]
struct AttemptCounter(AtomicUsize);

impl sdk::Observer for AttemptCounter {
    fn observe_response(
        &self,
        exchange: &sdk::Exchange<'_>,
        _: Result<&sdk::Response, &sdk::TransportError>,
    ) {
        let is_attempt = exchange.request.batch_key.is_some();
        self.0.fetch_add(is_attempt.into(), Ordering::Relaxed);
    }
}

/// Each burst exceeds nginx's limit of a body, and the pause outlasts the trial of a duplex stream.
async fn submit_with_sdk(cluster: &TestCluster, proxy: &Proxy) {
    const BATCH_COUNT: usize = 1600;
    let counter = Arc::new(AttemptCounter::default());
    let options = sdk::ClientOptions {
        endpoints: vec![sdk::EndpointOptions {
            url: Some(proxy.endpoint.url.clone()),
            token: cluster
                .authorization
                .split_whitespace()
                .nth(1)
                .map(Into::into),
            ..Default::default()
        }],
        observer: Some(counter.clone()),
        ..Default::default()
    };
    let client = sdk::Client::new(cluster.network.genesis.clone(), options).unwrap();
    for pause_s in [0, 5] {
        let batches = sign_singles(cluster, BATCH_COUNT);
        tokio::time::sleep(Duration::from_secs(pause_s)).await;
        let submissions = JoinSet::from_iter(batches.into_iter().map(|batch| {
            let client = client.clone();
            async move { client.submit_batch(&batch).await.unwrap() }
        }));
        submissions.join_all().await;
    }
    assert_eq!(counter.0.load(Ordering::Relaxed), 2 * BATCH_COUNT);
}

#[tokio::test]
#[ignore = "needs nginx and haproxy on PATH; .ci/run installs them and runs this test"]
async fn sdk_needs_one_attempt_per_batch_behind_nginx_and_haproxy() {
    let cluster = TestCluster::start(1, |_| {}).await;
    submit_with_sdk(&cluster, &Proxy::start_nginx(&cluster, "http2").await).await;
    submit_with_sdk(&cluster, &Proxy::start_haproxy(&cluster).await).await;
}
