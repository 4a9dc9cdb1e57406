//! Serves one HTTP/1.1 or HTTP/2 connection, and closes it if it is slow, idle, evicted or
//! without a valid access token.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request, StatusCode, Version};
use axum::response::IntoResponse;
use axum::{BoxError, Router};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustls::NamedGroup;
use saltmarsh_api::paths;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::credentials::SharedAcceptor;
use super::metered_stream::{MeteredStream, ReadCredit};
use super::request_body::RequestBody;
use super::response_body::{ResponseBody, SendQueue};
use crate::api::routes::{
    ClientIdentity, KEEPALIVE_INTERVAL, MAX_SESSION_BODY_BYTES, build_router, read_bearer_token,
};
use crate::api::state::ApiState;
use crate::api::state::authenticator::Credential;
use crate::api::state::connections::Connection;

/// The memory of a connection without its requests: TLS and HTTP buffers, and the decoded form of
/// an incomplete request head.
pub const CONNECTION_MEMORY_BYTES: usize = 512 << 10;
/// The memory of a request without its head and bodies: its task, futures and response head.
const REQUEST_MEMORY_BYTES: usize = 8 << 10;
/// The memory of a header's entries in a `HeaderMap` and its copy, without the name and value.
const HEADER_MEMORY_BYTES: usize = 256;
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
const MAX_REQUEST_HEAD_BYTES: usize = 64 << 10;
/// Keeps responses that a client does not read out of the kernel's memory.
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;
/// A connection is closed after a whole such interval without a request or a response.
const IDLE_INTERVAL: Duration = Duration::from_secs(600);
/// Time for responses in progress when a connection is closed.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ConnectionHandler {
    api: Arc<ApiState>,
    router: Router,
    builder: Builder<TokioExecutor>,
    acceptor: SharedAcceptor,
    read_timeout: Duration,
    send_timeout: Duration,
    /// Each open connection holds a receiver.
    is_closing: watch::Sender<bool>,
}

impl ConnectionHandler {
    pub fn new(api: Arc<ApiState>, acceptor: SharedAcceptor) -> Self {
        let read_timeout = Duration::from_millis(api.node.config.api.read_timeout_ms);
        let send_timeout = 3 * read_timeout;
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .http1()
            // This timeout would also close an idle connection.
            .header_read_timeout(None)
            // Otherwise the library can copy a chunk, which releases its reservation early.
            .writev(true)
            .max_buf_size(MAX_REQUEST_HEAD_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(send_timeout.max(3 * KEEPALIVE_INTERVAL))
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            // Clients reset the requests that another validator answered first.
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(MAX_REQUEST_HEAD_BYTES as u32);
        Self {
            router: build_router(api.clone()),
            api,
            builder,
            acceptor,
            read_timeout,
            send_timeout,
            is_closing: watch::Sender::new(false),
        }
    }

    /// Returns once every connection has finished its responses or reached [`CLOSE_TIMEOUT`].
    pub async fn close_connections(&self) {
        self.is_closing.send_replace(true);
        self.is_closing.closed().await;
    }

    pub async fn serve_connection(
        &self,
        stream: TcpStream,
        connection: &Arc<Connection>,
    ) -> Result<(), BoxError> {
        let credit = ReadCredit::new();
        tokio::select! {
            biased;
            () = connection.wait_for_eviction() => Err("evicted".into()),
            () = credit.refill_credit(connection) => Ok(()),
            result = self.serve_socket(stream, connection, &credit) => result,
        }
    }

    async fn serve_socket(
        &self,
        stream: TcpStream,
        connection: &Arc<Connection>,
        credit: &Arc<ReadCredit>,
    ) -> Result<(), BoxError> {
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(self.send_timeout))?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL);
        socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))?;
        if let Err(error) = socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES) {
            tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT");
        }
        let stream = BufReader::new(stream);
        let Some(acceptor) = self.acceptor.lock().clone() else {
            return self.serve_requests(stream, connection, credit, false).await;
        };
        let stream = timeout(self.read_timeout, acceptor.accept(stream)).await??;
        let group = stream.get_ref().1.negotiated_key_exchange_group();
        let is_classical = group.is_none_or(|group| group.name() != NamedGroup::X25519MLKEM768);
        let is_forbidden = is_classical && self.api.node.config.api.require_hybrid_key_exchange;
        self.serve_requests(stream, connection, credit, is_forbidden)
            .await
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Arc<Connection>,
        credit: &Arc<ReadCredit>,
        has_forbidden_key_exchange: bool,
    ) -> Result<(), BoxError> {
        let mut is_closing = self.is_closing.subscribe();
        let router = TowerToHyperService::new(self.router.clone());
        let send_queue = SendQueue::new(self.send_timeout);
        let authenticator = &self.api.authenticator;
        let last_valid_token = Mutex::new(None);
        let public_job_lock = Arc::default();
        let service = service_fn(|mut request: Request<Incoming>| {
            credit.charge_request();
            send_queue.record_use();
            let credential = authenticator.parse_credential(read_bearer_token(request.headers()));
            let access = authenticator.authenticate(credential);
            if let Ok((_, owner)) = &access
                && credential != Credential::Anonymous
            {
                *last_valid_token.lock() = Some(credential);
                credit.remove_anonymous_budget();
                connection.record_authentication(*owner);
            }
            request.extensions_mut().insert(ClientIdentity {
                credential,
                access,
                has_forbidden_key_exchange,
                public_job_lock: Arc::clone(&public_job_lock),
            });
            let is_http2 = request.version() == Version::HTTP_2;
            // HTTP/1.1 cannot announce a close between requests, so a later one could be lost.
            let is_last_request = !is_http2 && last_valid_token.lock().is_none();
            if !is_http2 && !is_last_request {
                credit.expect_body(request.body().size_hint().lower() as usize);
            }
            let head_bytes = measure_head(&request);
            let body_bytes = match request.uri().path() {
                paths::SESSIONS => MAX_SESSION_BODY_BYTES,
                _ => 0,
            };
            let memory_bytes = REQUEST_MEMORY_BYTES
                + head_bytes
                + HEADER_MEMORY_BYTES * request.headers().len()
                + body_bytes;
            let permit = connection.admit_request(memory_bytes).map(Arc::new);
            if let Some(permit) = permit.as_ref().filter(|_| !is_http2) {
                credit.track_http1_request(permit);
            }
            let request = request.map(Body::new).map(|body| match permit.clone() {
                Some(permit) if is_http2 => Body::new(RequestBody { body, permit }),
                Some(_) if !is_last_request && body.size_hint().exact().is_none() => {
                    credit.meter_chunked_body(body)
                }
                _ => body,
            });
            // The library checks the size of an HTTP/1.1 head only while the head is incomplete.
            let response = (permit.is_some() && head_bytes <= MAX_REQUEST_HEAD_BYTES)
                .then(|| Box::pin(router.call(request)));
            let send_queue = send_queue.clone();
            async move {
                let permit = permit.ok_or(ErrorKind::ConnectionAborted)?;
                let mut response = match response {
                    Some(response) => response.await.into_response(),
                    None => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response(),
                };
                if is_last_request {
                    let headers = response.headers_mut();
                    headers.insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, io::Error>(response.map(|body| ResponseBody::new(body, send_queue, permit)))
            }
        });
        let wait_until_unauthenticated = async {
            let is_valid = |token| authenticator.authenticate(token).is_ok();
            sleep(self.read_timeout).await;
            while last_valid_token.lock().is_some_and(is_valid) {
                sleep(self.read_timeout).await;
            }
        };
        let wait_until_idle = async {
            sleep(IDLE_INTERVAL).await;
            while send_queue.take_use() {
                sleep(IDLE_INTERVAL).await;
            }
        };
        let stream = TokioIo::new(MeteredStream::new(stream, credit.clone()));
        let mut session = pin!(self.builder.serve_connection(stream, service));
        tokio::select! {
            result = session.as_mut() => return result,
            () = send_queue.wait_for_missed_deadline() => return Err("a response missed its deadline".into()),
            () = credit.wait_for_low_budget() => {}
            () = wait_until_unauthenticated => {}
            () = wait_until_idle => {}
            _ = is_closing.wait_for(|&is_closing| is_closing) => {}
        }
        session.as_mut().graceful_shutdown();
        timeout(CLOSE_TIMEOUT, session).await?
    }
}

/// Returns the size of the head of `request` in the syntax of HTTP/1.1.
fn measure_head<B>(request: &Request<B>) -> usize {
    let target = request
        .uri()
        .path_and_query()
        .map_or("", |target| target.as_str());
    let headers = request.headers().iter();
    let header_bytes: usize = headers
        .map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len())
        .sum();
    request.method().as_str().len() + target.len() + "  HTTP/1.1\r\n\r\n".len() + header_bytes
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use saltmarsh_devnet::{NetworkSpec, generate_network};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::api::server::credentials::CredentialLoader;
    use crate::api::state::connections::{ConnectionLimits, ConnectionTable};
    use crate::{NodeConfig, start_node};

    const BODY_BYTES: usize = 1 << 20;

    #[tokio::test]
    async fn http1_body_takes_few_rounds_of_the_runtime() {
        let body = " ".repeat(BODY_BYTES);
        assert_few_polls(&format!("Content-Length: {BODY_BYTES}\r\n\r\n{body}")).await;
    }

    #[tokio::test]
    async fn chunked_http1_body_takes_few_rounds_of_the_runtime() {
        let chunk = format!("{BODY_BYTES:x}\r\n{}\r\n", " ".repeat(BODY_BYTES));
        assert_few_polls(&format!(
            "Transfer-Encoding: chunked\r\n\r\n{chunk}0\r\n\r\n"
        ))
        .await;
    }

    /// Serves a request that ends with `suffix`: its last header and its body. On a busy runtime, each
    /// poll of a connection waits for the tasks of all other clients.
    async fn assert_few_polls(suffix: &str) {
        let directory = tempfile::tempdir().unwrap();
        let network = generate_network(&NetworkSpec::new(directory.path(), 1)).unwrap();
        let mut config = NodeConfig::load(&network.layout.get_node_config_file(0)).unwrap();
        config.api.read_timeout_ms = 60_000;
        let node = start_node(config).unwrap();
        let get_latest_set = Box::new(|| unreachable!("no request has a nonce"));
        let api = Arc::new(ApiState::new(node.get_state(), get_latest_set));
        let acceptor = CredentialLoader::load(api.clone()).unwrap().acceptor;
        let handler = ConnectionHandler::new(api, acceptor);
        let table = ConnectionTable::new(ConnectionLimits {
            max_connections: 16,
            max_connections_per_address: 16,
            max_request_bytes: 1 << 20,
        });
        let token = std::fs::read_to_string(network.layout.get_operator_token_file()).unwrap();
        let request = format!(
            "POST /v1/proofs HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Type: text/plain\r\n\
             Connection: close\r\n{suffix}"
        );
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let response = tokio::spawn(async move {
            client.write_all(request.as_bytes()).await.unwrap();
            let mut response = String::new();
            client.read_to_string(&mut response).await.unwrap();
            response
        });

        let (stream, address) = listener.accept().await.unwrap();
        let connection = table.admit_connection(address.ip()).unwrap();
        let mut session = pin!(handler.serve_connection(stream, &connection));
        let mut poll_count = 0;
        let result = poll_fn(|context| {
            poll_count += 1;
            session.as_mut().poll(context)
        });
        result.await.unwrap();
        // The route checks the content type after it has read the whole body.
        let response = response.await.unwrap();
        assert!(response.starts_with("HTTP/1.1 415"), "{response}");
        assert!(
            poll_count < BODY_BYTES / 1024,
            "the body takes too many rounds: poll_count = {poll_count}"
        );
    }
}
