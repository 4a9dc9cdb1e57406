//! Streams through reverse proxies with their default settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use saltmarsh_client as sdk;
use tokio::task::JoinSet;

use super::client::*;
use super::sign_singles;
use crate::proxy::Proxy;
use crate::support::*;

/// A body of almost 1 MB, the limit of nginx, does not fit the buffers of a socket.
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
