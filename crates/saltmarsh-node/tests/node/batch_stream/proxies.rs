//! Streams through reverse proxies with their default settings.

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
    post_large_body(&cluster, &Proxy::start_nginx(&cluster).await).await;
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
