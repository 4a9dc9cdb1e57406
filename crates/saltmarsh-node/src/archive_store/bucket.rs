//! The client of an S3-compatible bucket, which follows its credentials file and the root certificates.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::{ClientOptions, RetryConfig};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::error::{NodeError, Result};

const MAX_RETRY_COUNT: usize = 3;
const MAX_IDLE_CONNECTIONS: usize = 64;
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

pub struct BucketSettings {
    pub name: String,
    pub endpoint: String,
    pub region: Option<String>,
    pub credentials_file: PathBuf,
}

impl BucketSettings {
    /// It reads the root certificates.
    fn build_client(&self, credentials: &Credentials) -> Result<AmazonS3> {
        let Self { name, endpoint, .. } = self;
        let mut options = ClientOptions::new().with_pool_max_idle_per_host(MAX_IDLE_CONNECTIONS);
        if endpoint.starts_with("http:") {
            // Only an explicit proxy disables those of the environment, which would receive
            // the payments in cleartext. This one excludes every permitted endpoint.
            options = options
                .with_allow_http(true)
                .with_no_system_certificates(true)
                .with_proxy_url(endpoint)
                .with_proxy_excludes("localhost,127.0.0.0/8,::1");
        }
        // With explicit keys, the library contacts no credential or metadata service.
        AmazonS3Builder::new()
            .with_bucket_name(name)
            .with_endpoint(endpoint)
            .with_region(self.region.as_deref().unwrap_or("us-east-1"))
            .with_access_key_id(&credentials.access_key_id)
            .with_secret_access_key(&credentials.secret_access_key)
            // A bucket with a default retention of Object Lock refuses uploads without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_client_options(options.with_timeout_disabled())
            .with_retry(RetryConfig {
                max_retries: MAX_RETRY_COUNT,
                ..RetryConfig::default()
            })
            .build()
            .map_err(|error| {
                NodeError::Config(format!(
                    "archive.location: {}",
                    describe_client_error(&error)
                ))
            })
    }
}

struct BucketState {
    client: Arc<AmazonS3>,
    credentials: Credentials,
    /// The store's number of failed requests when `client` was built.
    failure_count: u64,
    read_at: Instant,
    has_invalid_files: bool,
}

pub struct Bucket {
    settings: BucketSettings,
    state: Mutex<BucketState>,
}

impl Bucket {
    pub fn open(settings: BucketSettings) -> Result<Self> {
        let credentials = read_credentials(&settings.credentials_file)?;
        let state = BucketState {
            client: settings.build_client(&credentials)?.into(),
            credentials,
            failure_count: 0,
            read_at: Instant::now(),
            has_invalid_files: false,
        };
        Ok(Self {
            settings,
            state: state.into(),
        })
    }

    /// Replaces the client if the credentials have changed, or if `failure_count` has grown, which
    /// outdated root certificates can cause. While a file is invalid, the previous client stays in use.
    pub fn get_client(&self, failure_count: u64) -> Arc<AmazonS3> {
        let (mut state, path) = (self.state.lock(), &self.settings.credentials_file);
        // A pipe can be read only once.
        if state.read_at.elapsed() >= RELOAD_INTERVAL && path.is_file() {
            state.read_at = Instant::now();
            let result = read_credentials(path).and_then(|credentials| {
                if credentials != state.credentials || failure_count != state.failure_count {
                    state.client = self.settings.build_client(&credentials)?.into();
                    (state.credentials, state.failure_count) = (credentials, failure_count);
                }
                Ok(())
            });
            if let (Err(error), false) = (&result, state.has_invalid_files) {
                tracing::warn!(%error, "cannot reload the archive's credentials; the previous ones stay in use");
            }
            state.has_invalid_files = result.is_err();
        }
        state.client.clone()
    }
}

/// The library's message for missing root certificates is only "builder error".
fn describe_client_error(error: &(dyn Error + 'static)) -> String {
    let cause = std::iter::successors(Some(error), |&error| error.source()).last();
    format!(
        "{error}: {}; an https endpoint needs the system's root certificates, or a PEM file with them in SSL_CERT_FILE",
        cause.unwrap_or(error)
    )
}

fn read_credentials(path: &std::path::Path) -> Result<Credentials> {
    // A parser's message could quote the secret.
    toml::from_str(&saltmarsh_api::files::read_secret_file(path)?).map_err(|_| {
        NodeError::from_invalid_file(
            path,
            "expected TOML with the strings access_key_id and secret_access_key",
        )
    })
}
