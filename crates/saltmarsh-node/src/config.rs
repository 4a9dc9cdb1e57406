//! The node's TOML file. Unknown keys are errors, and relative paths start at the file's directory.

mod archive;
mod following;
mod sizing;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use saltmarsh_api::files::{OPERATOR_TOKEN_FILE_NAME, read_toml, write_toml};
use saltmarsh_engine::sync::SyncConfig;
use saltmarsh_types::ValidatorId;
use serde::{Deserialize, Serialize};

pub use self::archive::ArchiveConfig;
pub(crate) use self::archive::ArchiveLocation;
pub use self::following::{FollowersConfig, SourceConfig};
pub(crate) use self::sizing::{ApiLimits, Machine};
use crate::error::{IoContext, NodeError, Result};

const DEFAULT_PEER_PORT: u16 = 7400;
const DEFAULT_API_PORT: u16 = 7401;
/// The minimum leaves each validator of the largest set a nonzero share.
const RATE_RANGE_BYTES_PER_S: RangeInclusive<u64> = 1 << 16..=1 << 40;
/// The minimum gives one client room for the largest batch.
const MEMORY_RANGE_BYTES: RangeInclusive<u64> = 1 << 28..=1 << 40;
/// The API's memory and two connection limits, and the cache size, of releases 0.2.0 to 0.4.0.
const FORMER_DEFAULT_SIZES: [usize; 4] = [1 << 30, 1024, 256, 8 << 20];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub genesis_file: PathBuf,
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    /// A transition chain of this network, from which a node that is behind learns current peers.
    pub transition_chain_file: Option<PathBuf>,
    /// Needed only if no validator set that the node knows names a key of `key_directory`.
    pub validator_id: Option<ValidatorId>,
    pub peer: PeerConfig,
    pub api: ApiConfig,
    pub storage: StorageConfig,
    pub archive: Option<ArchiveConfig>,
    pub catch_up: CatchUpConfig,
    pub log: LogConfig,
    pub followers: Option<FollowersConfig>,
    /// With any, the node is a follower.
    #[serde(rename = "source", skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<SourceConfig>,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            genesis_file: "genesis.json".into(),
            key_directory: "keys".into(),
            data_directory: "data".into(),
            transition_chain_file: None,
            validator_id: None,
            peer: PeerConfig::default(),
            api: ApiConfig::default(),
            storage: StorageConfig::default(),
            archive: None,
            catch_up: CatchUpConfig::default(),
            log: LogConfig::default(),
            followers: None,
            sources: Vec::new(),
        }
    }
}

/// Connections between validators.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeerConfig {
    pub listen_address: SocketAddr,
    /// Local address of outgoing connections.
    pub source_address: Option<IpAddr>,
    /// Linux TCP congestion control algorithm, such as `cubic`.
    pub congestion_control: Option<String>,
}

impl Default for PeerConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
            source_address: None,
            congestion_control: None,
        }
    }
}

/// The HTTP API. The validator derives each limit that is `None` from its machine and its network.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// An address other than loopback requires the three files below.
    pub listen_address: SocketAddr,
    /// PEM certificate chain, starting with the server's certificate.
    pub tls_certificate_file: Option<PathBuf>,
    /// PEM private key with mode 0600.
    pub tls_key_file: Option<PathBuf>,
    /// See [`crate::AccessTokens`]. Without it, the only token is `operator.token` in `key_directory`.
    pub access_tokens_file: Option<PathBuf>,
    /// Base URLs other than its `api_url` at which clients open sessions, such as that of a proxy.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub urls: Vec<String>,
    /// Whether a TLS client needs X25519MLKEM768 for routes with payment data.
    pub require_hybrid_key_exchange: bool,
    /// Bound on the memory of all connections, requests and bodies together.
    pub max_memory_bytes: Option<usize>,
    /// Threads that serve connections. One costs the least CPU time per streamed batch, and more help
    /// only above 14,000 single requests per second. See `journal/batch-streams.md`.
    pub worker_threads: usize,
    /// Threads that build proofs and read the disk.
    pub blocking_threads: usize,
    pub max_connections: Option<usize>,
    /// Bound for one IPv4 address or IPv6 /64 prefix. Loopback is exempt.
    pub max_connections_per_address: Option<usize>,
    /// Bound on requests in progress, and separately on those that wait for finality.
    pub max_concurrent_requests: usize,
    /// Sustained requests and streamed batches per second of one access token, with a burst of as many.
    pub max_requests_per_s: u32,
    /// Time within which a client must complete a TLS handshake, a request head or a request body.
    /// It has three times as long to accept a response.
    pub read_timeout_ms: u64,
    /// Readiness fails when nothing has become final for this long, or for four block intervals.
    pub stall_timeout_ms: u64,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into(),
            tls_certificate_file: None,
            tls_key_file: None,
            access_tokens_file: None,
            urls: Vec::new(),
            require_hybrid_key_exchange: true,
            max_memory_bytes: None,
            worker_threads: 1,
            blocking_threads: 2,
            max_connections: None,
            max_connections_per_address: None,
            max_concurrent_requests: 16_384,
            max_requests_per_s: 50_000,
            read_timeout_ms: 10_000,
            stall_timeout_ms: 5_000,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Submissions are refused while the data directory's file system has less space available.
    pub min_free_bytes: u64,
    /// Payloads older than this are pruned. By default all are kept.
    pub max_payload_age_s: Option<u64>,
    /// The oldest payloads beyond this total size are pruned. By default all are kept.
    pub max_payload_bytes: Option<u64>,
    /// Allows the two keys above without an archive, which loses the pruned payloads.
    pub prune_without_archive: bool,
    /// Memory for decoded blocks. By default it follows the network's payload rate.
    pub cache_size_bytes: Option<usize>,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            min_free_bytes: 512 << 20,
            max_payload_age_s: None,
            max_payload_bytes: None,
            prune_without_archive: false,
            cache_size_bytes: None,
        }
    }
}

impl StorageConfig {
    pub(crate) fn has_prune_policy(&self) -> bool {
        self.max_payload_age_s.is_some() || self.max_payload_bytes.is_some()
    }
}

/// Fixed rates of catch-up. Without them, it uses the links' spare capacity (`docs/developers/catch-up.md`).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CatchUpConfig {
    /// Download of blocks while this validator is behind.
    pub download_bytes_per_s: Option<u64>,
    /// Download of older history while it votes.
    pub backfill_bytes_per_s: Option<u64>,
    /// Everything that this validator sends to peers that catch up or backfill.
    pub upload_bytes_per_s: Option<u64>,
    /// What the whole network guarantees to one peer. This validator serves 1 / (n - 1) of it.
    pub serve_peer_bytes_per_s: Option<u64>,
    /// The same for all peers that exceed their guaranteed rate.
    pub serve_shared_bytes_per_s: Option<u64>,
    /// The same for all peers together. It can only lower `upload_bytes_per_s`.
    pub serve_total_bytes_per_s: Option<u64>,
}

impl CatchUpConfig {
    /// What releases 0.2.0 to 0.4.0 wrote into each new file. No operator has chosen these rates.
    const FORMER_DEFAULTS: Self = Self {
        download_bytes_per_s: Some(48 << 20),
        backfill_bytes_per_s: Some(4 << 20),
        upload_bytes_per_s: Some(4 << 20),
        serve_peer_bytes_per_s: Some(256 << 10),
        serve_shared_bytes_per_s: Some(6 << 20),
        serve_total_bytes_per_s: Some(768 << 20),
    };

    /// Returns the synchronizer's settings in a network of `validator_count` validators.
    pub(crate) fn to_sync_config(&self, validator_count: usize) -> SyncConfig {
        let mut config = SyncConfig::default();
        if let Some(rate) = self.download_bytes_per_s {
            config.download_bytes_per_second = rate;
        }
        if let Some(rate) = self.backfill_bytes_per_s {
            config.min_backfill_bytes_per_second = rate;
            config.backfill_bytes_per_second = rate;
        }
        let server = &mut config.server;
        if let Some(rate) = self.serve_peer_bytes_per_s {
            server.peer_bytes_per_second = rate;
        }
        if let Some(rate) = self.serve_shared_bytes_per_s {
            (server.shared_bytes_per_second, server.shared_spare_percent) = (rate, 0);
        }
        if let Some(rate) = self.upload_bytes_per_s {
            (
                server.upload_bytes_per_second,
                server.max_spare_bytes_per_second,
            ) = (rate, 0);
        }
        if let Some(network_rate) = self.serve_total_bytes_per_s {
            let rate = network_rate / (validator_count as u64 - 1).max(1);
            server.upload_bytes_per_second = server.upload_bytes_per_second.min(rate);
            let remaining_rate = rate - server.upload_bytes_per_second;
            server.max_spare_bytes_per_second =
                server.max_spare_bytes_per_second.min(remaining_rate);
        }
        config
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// One line of `key=value` fields per event.
    Text,
    /// One JSON object per line.
    Json,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// A level, optionally followed by levels per module: `info,saltmarsh_net=debug`.
    pub level: String,
    pub format: LogFormat,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            level: "info".to_owned(),
            format: LogFormat::Text,
        }
    }
}

/// Returns the absolute form of `path`, with the links of its existing part resolved.
fn resolve_path(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path).add_file_context("resolve", path)?;
    let resolve_from = |ancestor: &Path| {
        Some(
            ancestor
                .canonicalize()
                .ok()?
                .join(path.strip_prefix(ancestor).ok()?),
        )
    };
    Ok(path
        .ancestors()
        .find_map(resolve_from)
        .unwrap_or(path.clone()))
}

impl NodeConfig {
    /// Reads and validates the file at `path`. Every path in the result is absolute.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        config.remove_former_defaults();
        config
            .validate()
            .map_err(|error| NodeError::from_invalid_file(path, error))?;
        let mut base_directory = std::path::absolute(path).add_file_context("resolve", path)?;
        base_directory.pop();
        let paths = [
            Some(&mut config.genesis_file),
            Some(&mut config.key_directory),
            Some(&mut config.data_directory),
            config.transition_chain_file.as_mut(),
            config.api.tls_certificate_file.as_mut(),
            config.api.tls_key_file.as_mut(),
            config.api.access_tokens_file.as_mut(),
            (config.followers.as_mut()).map(|followers| &mut followers.public_key_directory),
        ];
        let source_files = config
            .sources
            .iter_mut()
            .map(|source| &mut source.public_key_file);
        for path in paths.into_iter().flatten().chain(source_files) {
            *path = base_directory.join(&path);
        }
        if let Some(archive) = &mut config.archive {
            archive.resolve_paths(&base_directory);
        }
        let archive = config.archive.as_ref().filter(|archive| !archive.has_url());
        let archive_path = archive.map(|archive| ("archive.location", &archive.location));
        for (name, directory) in archive_path
            .into_iter()
            .chain([("key_directory", &config.key_directory)])
        {
            config
                .check_outside_data_directory(name, directory)
                .map_err(|error| NodeError::from_invalid_file(path, error))?;
        }
        Ok(config)
    }

    /// Earlier releases wrote every key into a new file. An unedited group of them is no operator's choice.
    fn remove_former_defaults(&mut self) {
        if self.catch_up == CatchUpConfig::FORMER_DEFAULTS {
            self.catch_up = CatchUpConfig::default();
        }
        let sizes = [
            &mut self.api.max_memory_bytes,
            &mut self.api.max_connections,
            &mut self.api.max_connections_per_address,
            &mut self.storage.cache_size_bytes,
        ];
        if sizes.each_ref().map(|size| **size) == FORMER_DEFAULT_SIZES.map(Some) {
            sizes.into_iter().for_each(|size| *size = None);
        }
    }

    /// Fails if `path`, which need not exist, resolves to a location in `data_directory`.
    pub fn check_outside_data_directory(&self, name: &str, path: &Path) -> Result<()> {
        if resolve_path(path)?.starts_with(resolve_path(&self.data_directory)?) {
            return Err(NodeError::Config(format!(
                "{name} {} must be outside data_directory {}, which a restore empties",
                path.display(),
                self.data_directory.display()
            )));
        }
        Ok(())
    }

    /// Writes the configuration to `path`, replacing any file there.
    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(write_toml(path, self)?)
    }

    pub fn is_follower(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Returns the file that defines the API's access tokens.
    pub fn get_token_file(&self) -> PathBuf {
        let default_file = self.key_directory.join(OPERATOR_TOKEN_FILE_NAME);
        self.api.access_tokens_file.clone().unwrap_or(default_file)
    }

    /// Checks the values' ranges and combinations without reading any file.
    pub fn validate(&self) -> Result<()> {
        let api = &self.api;
        let bounded_values = [
            ("api.worker_threads", api.worker_threads as u64, 256),
            ("api.blocking_threads", api.blocking_threads as u64, 256),
            (
                "api.max_connections_per_address",
                api.max_connections_per_address.unwrap_or(1) as u64,
                1 << 20,
            ),
            (
                "api.max_connections",
                api.max_connections.unwrap_or(1) as u64,
                1 << 20,
            ),
            (
                "api.max_concurrent_requests",
                api.max_concurrent_requests as u64,
                1 << 20,
            ),
            (
                "api.max_requests_per_s",
                api.max_requests_per_s.into(),
                10_000_000,
            ),
            ("api.read_timeout_ms", api.read_timeout_ms, 3_600_000),
            ("api.stall_timeout_ms", api.stall_timeout_ms, 3_600_000),
        ];
        let rates = [
            (
                "catch_up.download_bytes_per_s",
                self.catch_up.download_bytes_per_s,
            ),
            (
                "catch_up.backfill_bytes_per_s",
                self.catch_up.backfill_bytes_per_s,
            ),
            (
                "catch_up.upload_bytes_per_s",
                self.catch_up.upload_bytes_per_s,
            ),
            (
                "catch_up.serve_peer_bytes_per_s",
                self.catch_up.serve_peer_bytes_per_s,
            ),
            (
                "catch_up.serve_shared_bytes_per_s",
                self.catch_up.serve_shared_bytes_per_s,
            ),
            (
                "catch_up.serve_total_bytes_per_s",
                self.catch_up.serve_total_bytes_per_s,
            ),
        ];
        let rates = rates
            .into_iter()
            .filter_map(|(key, value)| Some((key, value?, RATE_RANGE_BYTES_PER_S)));
        let bounded_values = bounded_values.map(|(key, value, maximum)| (key, value, 1..=maximum));
        let memory = api
            .max_memory_bytes
            .map(|bytes| ("api.max_memory_bytes", bytes as u64, MEMORY_RANGE_BYTES));
        for (key, value, range) in bounded_values.into_iter().chain(rates).chain(memory) {
            if !range.contains(&value) {
                let (minimum, maximum) = range.into_inner();
                return Err(NodeError::Config(format!(
                    "{key} is {value}, outside the range {minimum} to {maximum}"
                )));
            }
        }
        if let Some(archive) = &self.archive {
            archive.parse_location()?;
        } else if self.storage.has_prune_policy() && !self.storage.prune_without_archive {
            return Err(NodeError::Config(
                "storage.max_payload_age_s and storage.max_payload_bytes delete history; add an \
                 [archive] section, or accept the loss with storage.prune_without_archive = true"
                    .to_owned(),
            ));
        }
        if self.sources.iter().any(|source| source.address.is_empty()) {
            return Err(NodeError::Config(
                "source.address is empty, expected HOST:PORT".to_owned(),
            ));
        }
        if self.key_directory.starts_with(&self.data_directory) {
            return Err(NodeError::Config(format!(
                "key_directory {} must be outside data_directory {}",
                self.key_directory.display(),
                self.data_directory.display()
            )));
        }
        for url in &api.urls {
            saltmarsh_api::normalize_base_url(url)
                .map_err(|reason| NodeError::Config(format!("api.urls is invalid: {reason}")))?;
        }
        if api.tls_certificate_file.is_some() != api.tls_key_file.is_some() {
            return Err(NodeError::Config(
                "api.tls_certificate_file and api.tls_key_file must be set together".to_owned(),
            ));
        }
        let is_protected = api.tls_key_file.is_some() && api.access_tokens_file.is_some();
        if !is_protected && !api.listen_address.ip().is_loopback() {
            return Err(NodeError::Config(format!(
                "api.listen_address {} is not a loopback address, so api.tls_certificate_file, \
                 api.tls_key_file and api.access_tokens_file are required",
                api.listen_address
            )));
        }
        Ok(())
    }
}
