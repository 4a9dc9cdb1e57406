//! HTTP/2 connections: with prior knowledge for `http` URLs, and over TLS 1.3 for `https` URLs.

use std::error::Error;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use h2::client::SendRequest;
use http::Uri;
use parking_lot::Mutex;
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio_rustls::TlsConnector;

use crate::{ConfigError, TransportError};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Many stream windows, so that no single response exhausts the connection's window.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// Cancelled streams whose late frames are ignored. Every losing hedged request is cancelled.
const MAX_RESET_STREAMS: usize = 16_384;

type ConnectError = Box<dyn Error + Send + Sync>;

/// A parsed base URL.
#[derive(Debug, Clone)]
pub(crate) struct Address {
    /// Without a trailing slash.
    pub base_url: String,
    host: String,
    port: u16,
    uses_tls: bool,
}

impl Address {
    pub fn parse(url: &str) -> Result<Self, String> {
        let uri: Uri = url
            .parse()
            .map_err(|error| format!("{error} in URL {url:?}"))?;
        let (Some(scheme @ ("http" | "https")), Some(host), None) =
            (uri.scheme_str(), uri.host(), uri.query())
        else {
            return Err(format!(
                "URL {url:?} is not of the form http[s]://HOST[:PORT][/PATH]"
            ));
        };
        let uses_tls = scheme == "https";
        Ok(Self {
            base_url: url.trim_end_matches('/').to_owned(),
            host: host.trim_matches(['[', ']']).to_owned(),
            port: uri.port_u16().unwrap_or(if uses_tls { 443 } else { 80 }),
            uses_tls,
        })
    }

    /// Whether traffic is encrypted or stays on this machine.
    pub fn is_confidential(&self) -> bool {
        self.uses_tls
            || self.host == "localhost"
            || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

/// The TLS settings of all endpoints. The system's roots are loaded on first use.
#[derive(Default)]
pub(crate) struct TlsSettings(OnceLock<TlsConnector>);

impl TlsSettings {
    pub fn from_pem(ca_certificates: &[u8]) -> Result<Self, ConfigError> {
        let mut roots = RootCertStore::empty();
        CertificateDer::pem_slice_iter(ca_certificates)
            .try_for_each(|certificate| Ok(roots.add(certificate?)?))
            .map_err(|error: ConnectError| ConfigError::Certificates(error.to_string()))?;
        if roots.is_empty() {
            return Err(ConfigError::Certificates(
                "expected at least one PEM certificate".into(),
            ));
        }
        Ok(Self(build_connector(roots).into()))
    }

    fn get_connector(&self) -> &TlsConnector {
        self.0.get_or_init(|| {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            build_connector(roots)
        })
    }
}

fn build_connector(roots: RootCertStore) -> TlsConnector {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Arc::new(config).into()
}

#[derive(Clone)]
struct Connection {
    sender: SendRequest<Bytes>,
    driver: AbortHandle,
}

type ConnectionFuture = Shared<BoxFuture<'static, Result<Connection, TransportError>>>;

/// At most one connection, opened on demand. Concurrent requests share one connection attempt.
#[derive(Default)]
pub(crate) struct ConnectionSlot(Mutex<Option<ConnectionFuture>>);

impl ConnectionSlot {
    /// Returns a sender that is ready for one request.
    pub async fn get_sender(
        &self,
        address: &Address,
        tls: &Arc<TlsSettings>,
    ) -> Result<SendRequest<Bytes>, TransportError> {
        let mut may_retry = self.0.lock().is_some();
        loop {
            let future = self
                .0
                .lock()
                .get_or_insert_with(|| start_connection(address.clone(), tls.clone()))
                .clone();
            let result = async { Ok(future.clone().await?.sender.ready().await?) }.await;
            if result.is_err() {
                self.0.lock().take_if(|current| current.ptr_eq(&future));
            }
            // A connection that predates this call may have failed long ago.
            if result.is_ok() || !std::mem::take(&mut may_retry) {
                return result;
            }
        }
    }

    /// Closes the connection, which fails its outstanding requests.
    pub fn close_connection(&self) {
        if let Some(Ok(connection)) = self.0.lock().take().and_then(FutureExt::now_or_never) {
            connection.driver.abort();
        }
    }
}

/// Connects on a separate task, which continues if the first requester is cancelled.
fn start_connection(address: Address, tls: Arc<TlsSettings>) -> ConnectionFuture {
    let url = address.base_url.clone();
    let task = tokio::spawn(async move {
        tokio::time::timeout(CONNECT_TIMEOUT, open_connection(&address, &tls)).await?
    });
    async move { task.await? }
        .map(|result| {
            result.map_err(|error| TransportError::Connect {
                url,
                reason: error.to_string(),
            })
        })
        .boxed()
        .shared()
}

async fn open_connection(address: &Address, tls: &TlsSettings) -> Result<Connection, ConnectError> {
    let stream = TcpStream::connect((address.host.as_str(), address.port)).await?;
    stream.set_nodelay(true)?;
    if !address.uses_tls {
        return start_http2(stream).await;
    }
    let server_name = ServerName::try_from(address.host.clone())?;
    start_http2(tls.get_connector().connect(server_name, stream).await?).await
}

async fn start_http2(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Result<Connection, ConnectError> {
    let (sender, driver) = h2::client::Builder::new()
        .enable_push(false)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_reset_streams(MAX_RESET_STREAMS)
        .handshake(stream)
        .await?;
    Ok(Connection {
        sender,
        driver: tokio::spawn(driver).abort_handle(),
    })
}
