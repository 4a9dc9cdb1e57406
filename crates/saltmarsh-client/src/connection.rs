//! HTTP/2 clients: with prior knowledge for `http` URLs, and over TLS 1.3 for `https` URLs.
//!
//! This uses `hyper-util` directly, because `reqwest` cannot raise [`MAX_RESET_STREAMS`].

mod single_use;
mod stream_limit;

use std::convert::Infallible;
use std::error::Error;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::Uri;
use http_body_util::combinators::BoxBody;
use http_body_util::{Either, Full};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{Connect, Connection, HttpConnector};
use hyper_util::client::legacy::{Client, ResponseFuture};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use saltmarsh_api::normalize_base_url;
use tower::Service;
use tower::timeout::Timeout;
use tower::util::{MapFuture, MapResponse};

use self::single_use::{BoxError, ConnectionClosed, SingleUseConnector};
pub(crate) use self::stream_limit::StreamLimit;
use crate::ConfigError;
use crate::credential_files::WatchedFile;

/// The addresses of one family share this time. The other family is dialed after 300 ms.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers TCP, a proxy's tunnel and TLS, and leaves a read the time for a second connection.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that is silent for this long sends a PING, which keeps a firewall's state alive.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Refused certificates cause at most one read of the system's roots in this time.
const ROOT_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Many stream windows, so that no single response exhausts the connection's window.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// Cancelled streams whose late frames are ignored. Every losing copy of a request is cancelled.
const MAX_RESET_STREAMS: usize = 16_384;

/// A complete body, or that of a duplex stream.
pub(crate) type RequestBody = Either<Full<Bytes>, BoxBody<Bytes, Infallible>>;

/// Sends requests to one server over one connection, which it opens on demand.
pub(crate) type HttpClient =
    Arc<dyn Fn(http::Request<RequestBody>) -> ResponseFuture + Send + Sync>;

/// What an [`HttpClient`] does once its connection has closed.
#[derive(Clone, Copy)]
pub(crate) enum Reconnection {
    OnDemand,
    /// Requests fail unsent, with an error that [`is_connection_closed`] recognizes.
    Never,
}

impl Reconnection {
    fn build_client<C>(self, connector: C, limit: StreamLimit) -> HttpClient
    where
        C: Service<Uri, Error: Into<BoxError>, Future: Unpin + Send + 'static>
            + Clone
            + Send
            + Sync
            + 'static,
        C::Response: hyper::rt::Read + hyper::rt::Write + Connection + Unpin + Send + 'static,
    {
        let connector = MapFuture::new(Timeout::new(connector, HANDSHAKE_TIMEOUT), Box::pin);
        let connector = MapResponse::new(connector, move |stream| limit.observe_stream(stream));
        match self {
            Self::OnDemand => build_http2_client(connector),
            Self::Never => build_http2_client(SingleUseConnector::new(connector)),
        }
    }
}

/// A parsed base URL.
#[derive(Debug, Clone)]
pub(crate) struct Address {
    /// In the form that a session's signature names.
    pub base_url: String,
    uri: Uri,
}

impl Address {
    pub fn parse(url: &str) -> Result<Self, String> {
        let uri: Uri = url
            .parse()
            .map_err(|error| format!("{error} in URL {url:?}"))?;
        Ok(Self {
            base_url: normalize_base_url(url)?,
            uri,
        })
    }

    fn uses_tls(&self) -> bool {
        self.uri.scheme_str() == Some("https")
    }

    /// Whether traffic is encrypted or stays on this machine.
    pub fn is_confidential(&self) -> bool {
        self.uses_tls() || self.is_loopback()
    }

    pub fn is_loopback(&self) -> bool {
        let host = self.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

/// The TLS and proxy settings of all endpoints.
pub(crate) struct ConnectionSettings {
    /// The configured roots, which replace those of the system.
    roots: Option<Arc<RootCertStore>>,
    /// They are loaded on first use, at this time.
    system_roots: Mutex<Option<(Instant, Arc<RootCertStore>)>>,
    /// The source of `roots`, whose later contents replace them.
    ca_file: Option<Arc<WatchedFile>>,
    proxies: Matcher,
}

impl ConnectionSettings {
    /// Trusts the PEM `ca_certificates`, or else the system's roots, and reads `HTTPS_PROXY`,
    /// `ALL_PROXY` and `NO_PROXY`.
    pub fn new(
        ca_certificates: Option<&[u8]>,
        ca_file: Option<Arc<WatchedFile>>,
    ) -> Result<Self, ConfigError> {
        let roots = ca_certificates.map(parse_roots).transpose();
        let roots = roots.map_err(|error| ConfigError::Certificates(error.to_string()))?;
        Ok(Self {
            roots: roots.map(Arc::new),
            system_roots: Mutex::default(),
            ca_file,
            proxies: parse_proxies(|name| {
                Some(std::env::var_os(name)?.to_string_lossy().into_owned())
            })?,
        })
    }

    /// Returns `None` until the CA file changes. A client keeps the certificates with which it was built.
    pub fn get_changed_certificates(&self) -> Option<Arc<str>> {
        let is_valid = |contents: &str| parse_roots(contents.as_bytes()).is_ok();
        self.ca_file.as_ref()?.get_changed_contents(is_valid)
    }

    /// Makes the next client read the system's roots again, because a certificate was refused.
    pub fn discard_system_roots(&self) {
        let mut roots = self.system_roots.lock();
        roots.take_if(|(loaded_at, _)| loaded_at.elapsed() >= ROOT_RELOAD_INTERVAL);
    }

    fn get_system_roots(&self) -> Arc<RootCertStore> {
        let load_roots = || {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            (Instant::now(), Arc::new(roots))
        };
        self.system_roots
            .lock()
            .get_or_insert_with(load_roots)
            .1
            .clone()
    }

    /// Fails if `address` needs a SOCKS proxy, which the matcher accepts but the connector cannot use.
    pub fn check_proxy(&self, address: &Address) -> Result<(), String> {
        let proxy = self.proxies.intercept(&address.uri);
        match proxy.as_ref().and_then(|proxy| proxy.uri().scheme_str()) {
            Some(scheme) if scheme.starts_with("socks") => Err(
                "SOCKS proxies are not supported; set HTTPS_PROXY to an HTTP proxy, or list the \
                 host in NO_PROXY"
                    .into(),
            ),
            _ => Ok(()),
        }
    }

    /// Each connection updates `limit`.
    pub fn build_client(
        &self,
        address: &Address,
        reconnection: Reconnection,
        limit: StreamLimit,
    ) -> HttpClient {
        let tcp = configure_tcp(HttpConnector::new());
        // A proxy would see the tokens and payments of an `http` URL.
        if !address.uses_tls() {
            return reconnection.build_client(tcp, limit);
        }
        let Some(proxy) = self.proxies.intercept(&address.uri) else {
            return reconnection.build_client(self.add_tls(tcp, b"h2"), limit);
        };
        let mut tunnel = Tunnel::new(proxy.uri().clone(), self.add_tls(tcp, b"http/1.1"));
        if let Some(authorization) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(authorization.clone());
        }
        reconnection.build_client(self.add_tls(tunnel, b"h2"), limit)
    }

    fn add_tls<C>(&self, connector: C, alpn_protocol: &[u8]) -> HttpsConnector<C> {
        let roots = self
            .roots
            .clone()
            .unwrap_or_else(|| self.get_system_roots());
        let changed_roots = self
            .get_changed_certificates()
            .and_then(|contents| parse_roots(contents.as_bytes()).ok());
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_root_certificates(changed_roots.map_or(roots, Arc::new))
            .with_no_client_auth();
        config.alpn_protocols = vec![alpn_protocol.to_vec()];
        (connector, config).into()
    }
}

/// Unlike `Matcher::from_env`, this never falls back to a direct connection for an invalid value.
fn parse_proxies(get_variable: impl Fn(&str) -> Option<String>) -> Result<Matcher, ConfigError> {
    let find_variable = |names: &[&'static str]| {
        let mut variables = names
            .iter()
            .filter_map(|&name| Some((name, get_variable(name)?)));
        variables
            .find(|(_, value)| !value.trim().is_empty())
            .unwrap_or_default()
    };
    let (variable, url) = find_variable(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"]);
    Matcher::builder()
        // Windows user names have the form DOMAIN\USER.
        .https(url.trim().replace('\\', "%5C"))
        .no(find_variable(&["NO_PROXY", "no_proxy"]).1)
        .build_strict()
        .map_err(|_| ConfigError::Proxy { variable })
}

fn parse_roots(ca_certificates: &[u8]) -> Result<RootCertStore, Box<dyn Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(ca_certificates) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("expected at least one PEM certificate".into());
    }
    Ok(roots)
}

fn configure_tcp<Resolver>(mut connector: HttpConnector<Resolver>) -> HttpConnector<Resolver> {
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector
}

fn build_http2_client(connector: impl Connect + Clone + Send + Sync + 'static) -> HttpClient {
    let client = Client::builder(TokioExecutor::new())
        .timer(TokioTimer::new())
        .pool_idle_timeout(None)
        .http2_only(true)
        .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
        .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_max_concurrent_reset_streams(MAX_RESET_STREAMS)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .http2_keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .http2_keep_alive_while_idle(true)
        .build(connector);
    Arc::new(move |request| client.request(request))
}

fn list_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

pub(crate) fn is_connection_closed(error: &(dyn Error + 'static)) -> bool {
    list_causes(error).any(|error| error.is::<ConnectionClosed>())
}

pub(crate) fn is_connection_refused(error: &(dyn Error + 'static)) -> bool {
    list_causes(error)
        .filter_map(|error| error.downcast_ref::<std::io::Error>())
        .any(|error| error.kind() == std::io::ErrorKind::ConnectionRefused)
}

pub(crate) fn is_certificate_refused(error: &(dyn Error + 'static)) -> bool {
    // The `source` of an I/O error skips the error that it wraps.
    list_causes(error).any(|error| match error.downcast_ref::<std::io::Error>() {
        Some(error) => (error.get_ref()).is_some_and(|inner| is_certificate_refused(inner)),
        None => matches!(
            error.downcast_ref(),
            Some(rustls::Error::InvalidCertificate(_))
        ),
    })
}

/// Returns the messages of `error` and of all its causes.
pub(crate) fn describe_error(error: &(dyn Error + 'static)) -> String {
    let messages: Vec<_> = list_causes(error).map(ToString::to_string).collect();
    messages.join(": ")
}

#[cfg(test)]
mod tests;
