//! Loads the TLS certificate and the access tokens, and reloads them when their files change.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use saltmarsh_api::files::read_secret_file;
use tokio_rustls::TlsAcceptor;

use crate::access::{AccessTokens, check_regular_file};
use crate::api::state::ApiState;
use crate::clock::get_unix_time_ms;
use crate::error::{NodeError, Result};

const DAY_S: i64 = 86_400;
/// A certificate that expires sooner gets one warning per [`WARNING_INTERVAL`].
const EXPIRY_WARNING_S: i64 = 14 * DAY_S;
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// The acceptor for new connections, which is `None` without TLS.
pub type SharedAcceptor = Arc<Mutex<Option<TlsAcceptor>>>;

/// Detects changes to the contents or permissions of files.
#[derive(Default)]
struct FileWatch {
    versions: Vec<Option<(u64, i64, i64, u64)>>,
    has_failed: bool,
}

impl FileWatch {
    /// Calls `load` if a file in `paths` changed or the previous call failed. Only the first
    /// failure for a version of the files is returned.
    fn load_changed_files(
        &mut self,
        paths: &[&Path],
        load: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let read_version = |path| {
            let metadata = fs::metadata(path).ok()?;
            Some((
                metadata.ino(),
                metadata.ctime(),
                metadata.ctime_nsec(),
                metadata.len(),
            ))
        };
        let versions: Vec<_> = paths.iter().map(read_version).collect();
        let has_changed = versions != self.versions;
        self.versions = versions;
        if !has_changed && !self.has_failed {
            return Ok(());
        }
        let result = load().inspect(|()| tracing::info!(?paths, "loaded API credentials"));
        self.has_failed = result.is_err();
        if has_changed { result } else { Ok(()) }
    }
}

pub struct CredentialLoader {
    api: Arc<ApiState>,
    pub acceptor: SharedAcceptor,
    token_watch: FileWatch,
    tls_watch: FileWatch,
    warned_at: Option<Instant>,
}

impl CredentialLoader {
    pub fn load(api: Arc<ApiState>) -> Result<Self> {
        let mut loader = Self {
            api,
            acceptor: Arc::default(),
            token_watch: FileWatch::default(),
            tls_watch: FileWatch::default(),
            warned_at: None,
        };
        loader.update_tokens()?;
        loader.update_certificate()?;
        Ok(loader)
    }

    /// Applies changes of the files, and publishes their state for readiness and the metrics.
    pub fn reload_credentials(&mut self) {
        if let Err(error) = self.update_tokens() {
            tracing::error!(%error, "cannot reload the access tokens; no token is valid");
        }
        if let Err(error) = self.update_certificate() {
            tracing::error!(%error, "cannot reload the API certificate; the previous one stays in use");
        }
        if self.api.authenticator.end_rotated_sessions() {
            self.api.batch_waiters.wake_all_waiters();
        }
        let mut status = self.api.node.monitor.lock();
        status.has_invalid_tokens_file = self.token_watch.has_failed;
        status.has_invalid_tls_files = self.tls_watch.has_failed;
    }

    fn update_tokens(&mut self) -> Result<()> {
        let config = &self.api.node.config;
        let path = config.get_token_file();
        self.token_watch.load_changed_files(&[&path], || {
            let tokens = match config.api.access_tokens_file {
                Some(_) => AccessTokens::load(&path),
                None => AccessTokens::load_operator_token(&path),
            };
            let result = self.api.authenticator.replace_tokens(tokens);
            self.api.batch_waiters.wake_all_waiters();
            result
        })
    }

    fn update_certificate(&mut self) -> Result<()> {
        let node = &self.api.node;
        let config = &node.config.api;
        let (Some(chain_file), Some(key_file)) =
            (&config.tls_certificate_file, &config.tls_key_file)
        else {
            return Ok(());
        };
        self.tls_watch
            .load_changed_files(&[chain_file, key_file], || {
                let (acceptor, expiry_unix_s) = load_tls(chain_file, key_file)?;
                *self.acceptor.lock() = Some(acceptor);
                node.monitor.lock().certificate_expiry_unix_s = Some(expiry_unix_s);
                self.warned_at = None;
                Ok(())
            })?;
        let expiry_unix_s = node.monitor.lock().certificate_expiry_unix_s;
        let remaining_s = expiry_unix_s.unwrap_or(i64::MAX) - (get_unix_time_ms() / 1000) as i64;
        if remaining_s < EXPIRY_WARNING_S
            && self
                .warned_at
                .is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
        {
            self.warned_at = Some(Instant::now());
            let (path, day_count) = (chain_file.display(), remaining_s.abs() / DAY_S);
            match remaining_s {
                ..0 => tracing::warn!(%path, "the API certificate expired {day_count} days ago"),
                _ => tracing::warn!(%path, "the API certificate expires in {day_count} days"),
            }
        }
        Ok(())
    }
}

/// Also returns the Unix time at which the first certificate of the chain to expire does so.
fn load_tls(chain_file: &Path, key_file: &Path) -> Result<(TlsAcceptor, i64)> {
    check_regular_file(chain_file)?;
    check_regular_file(key_file)?;
    let chain: Vec<_> = CertificateDer::pem_file_iter(chain_file)
        .and_then(Iterator::collect)
        .map_err(|error| NodeError::from_invalid_file(chain_file, error))?;
    let mut expiry_unix_s = i64::MAX;
    for (index, certificate) in chain.iter().enumerate() {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)
            .map_err(|error| NodeError::from_invalid_file(chain_file, error))?;
        if index == 0 && certificate.is_ca() {
            let reason = "the first certificate has basicConstraints CA:TRUE, which the SDKs refuse \
                for a server; with `openssl req -x509`, add `-addext basicConstraints=critical,CA:FALSE`";
            return Err(NodeError::from_invalid_file(chain_file, reason));
        }
        expiry_unix_s = expiry_unix_s.min(certificate.validity().not_after.timestamp());
    }
    let key = PrivateKeyDer::from_pem_slice(read_secret_file(key_file)?.as_bytes())
        .map_err(|_| NodeError::from_invalid_file(key_file, "expected a PEM private key"))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| NodeError::from_invalid_file(chain_file, error))?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok((Arc::new(config).into(), expiry_unix_s))
}
