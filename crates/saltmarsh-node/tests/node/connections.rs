//! Clients that do not read their responses, idle connections, and a reverse proxy.

use std::time::Duration;

use bytes::Bytes;
use h2::client::ResponseFuture;
use saltmarsh_api::{ErrorCode, paths};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::proxy::Proxy;
use crate::support::*;

/// Sends `request_count` requests on a connection with `window_bytes` for each response body. The
/// task ends when the server closes the connection.
async fn open_stalled_connection(
    cluster: &TestCluster,
    window_bytes: u32,
    request_count: usize,
) -> (JoinHandle<()>, Vec<ResponseFuture>) {
    let address = cluster.load_config(0).api.listen_address;
    let stream = TcpStream::connect(address).await.unwrap();
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(window_bytes);
    let (mut sender, driver) = builder.handshake::<_, Bytes>(stream).await.unwrap();
    let responses = (0..request_count).map(|_| {
        let request = http::Request::get(format!("http://{address}{}", paths::LIVENESS))
            .header("authorization", &cluster.authorization);
        sender
            .send_request(request.body(()).unwrap(), true)
            .unwrap()
            .0
    });
    (
        tokio::spawn(async { drop(driver.await) }),
        responses.collect(),
    )
}

#[tokio::test]
async fn closes_a_connection_that_does_not_accept_its_response() {
    let cluster = TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 1500).await;
    let connections = [
        open_stalled_connection(&cluster, 0, 1).await,
        open_stalled_connection(&cluster, 1, 1).await,
    ];
    for (driver, _responses) in connections {
        timeout(TIMEOUT, driver).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn stalled_responses_beyond_the_memory_bound_close_only_their_connections() {
    let cluster =
        TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 3_600_000).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let waiter = endpoint
        .build_batch_get(paths::BATCH, &batch)
        .query(&[("wait_ms", 60_000)]);
    let waiter = waiter.send().await.unwrap();
    let mut connections = Vec::new();
    for window_bytes in [0, 1, 0, 1] {
        connections.push(open_stalled_connection(&cluster, window_bytes, 16_384).await);
    }
    wait_until("at most one stalled connection is open", async || {
        connections
            .iter()
            .filter(|(driver, _)| !driver.is_finished())
            .count()
            <= 1
    })
    .await;
    endpoint.finalize_batch(&batch).await;
    assert!(waiter.text().await.unwrap().contains(r#""status":"final""#));
}

#[tokio::test]
async fn idle_connections_and_event_streams_have_keepalives() {
    const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const PING_HEADER: &[u8] = b"\0\0\x08\x06\0\0\0\0\0";
    const KEEPALIVE_TIMER: u8 = 2;
    let cluster =
        TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 3_600_000).await;
    let address = cluster.load_config(0).api.listen_address;
    let send_and_await = async |request: &[u8], expected: &[u8]| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request).await.unwrap();
        let mut received = Vec::new();
        while !received.ends_with(expected) {
            received.push(stream.read_u8().await.unwrap());
        }
        stream
    };
    let stream_request = format!(
        "GET /v1/feed/stream?wait_ms=60000 HTTP/1.1\r\nAuthorization: {}\r\n\r\n",
        cluster.authorization
    );
    let keepalives = futures_util::future::join(
        send_and_await(PREFACE_AND_SETTINGS, PING_HEADER),
        send_and_await(stream_request.as_bytes(), b"\r\n:\n\n"),
    );
    let (_, stream) = timeout(Duration::from_secs(29), keepalives).await.unwrap();

    let ports =
        [address, stream.local_addr().unwrap()].map(|address| format!(":{:04X}", address.port()));
    wait_until("the server's socket has a keepalive timer", async || {
        std::fs::read_to_string("/proc/net/tcp")
            .unwrap()
            .lines()
            .any(|line| {
                let fields: Vec<_> = line.split_whitespace().collect();
                fields[1].ends_with(&ports[0])
                    && fields[2].ends_with(&ports[1])
                    && fields[5].starts_with(&format!("{KEEPALIVE_TIMER:02}:"))
            })
    })
    .await;
}

/// Returns an HTTP/1.1 connection after one request with the operator's token.
async fn open_authenticated_connection(cluster: &TestCluster) -> TcpStream {
    let address = cluster.load_config(0).api.listen_address;
    let mut stream = TcpStream::connect(address).await.unwrap();
    let request = format!(
        "GET /v1/supply HTTP/1.1\r\nAuthorization: {}\r\n\r\n",
        cluster.authorization
    );
    stream.write_all(request.as_bytes()).await.unwrap();
    while stream.read_u8().await.unwrap() != b'}' {}
    stream
}

#[tokio::test]
async fn idle_http1_connection_stays_open_until_its_token_is_revoked() {
    let cluster = TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 1500).await;
    let mut stream = open_authenticated_connection(&cluster).await;
    let result = timeout(Duration::from_millis(3 * 1500), stream.read_u8()).await;
    assert!(result.is_err(), "{result:?}");

    std::fs::remove_file(cluster.load_config(0).get_token_file()).unwrap();
    timeout(TIMEOUT, stream.read_u8())
        .await
        .unwrap()
        .unwrap_err();
}

#[tokio::test]
async fn health_checks_without_a_token_continue_across_closed_connections() {
    let cluster = TestCluster::start(1, |_| {}).await;
    for builder in [
        configure_client().http1_only(),
        configure_client().http2_prior_knowledge(),
    ] {
        let endpoint = Endpoint {
            client: builder.build().unwrap(),
            ..cluster.get_endpoint(0)
        };
        for _ in 0..200 {
            endpoint.get_health().await;
        }
    }
}

#[tokio::test]
#[ignore = "needs nginx on PATH; .ci/run installs it and runs this test"]
async fn event_stream_passes_nginx_with_its_default_settings() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let nginx = Proxy::start_nginx(&cluster, "").await;
    let proxy = &nginx.endpoint;
    let anonymous = configure_client().build().unwrap();
    let request = anonymous.get(format!("{}/v1/accounts/0", proxy.url));
    expect_error(request, ErrorCode::Unauthenticated).await;
    let mut stream = proxy
        .build_get(paths::FEED_STREAM, &[])
        .send()
        .await
        .unwrap();
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    fetch_bytes(proxy.build_submission(&batch, 50_000)).await;
    let mut events = String::new();
    while !events.contains(&batch.key().id.to_string()) {
        events += &String::from_utf8_lossy(&stream.chunk().await.unwrap().unwrap());
    }
}

#[tokio::test]
async fn answers_a_request_whose_client_has_closed_its_sending_side() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (address, authorization) = (
        cluster.load_config(0).api.listen_address,
        &cluster.authorization,
    );
    for path in [paths::METRICS, paths::GENESIS].repeat(10) {
        let (mut stream, mut response) =
            (TcpStream::connect(address).await.unwrap(), String::new());
        let request = format!(
            "GET {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: {authorization}\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        timeout(TIMEOUT, stream.read_to_string(&mut response))
            .await
            .unwrap()
            .unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{path}: {response:?}");
    }
}
