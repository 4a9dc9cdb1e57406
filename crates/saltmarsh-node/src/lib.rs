//! The validator process: its files, threads, HTTP API and metrics.

mod access;
mod api;
mod archive_store;
mod chain;
mod clock;
mod clock_monitor;
mod config;
mod descriptor_budget;
mod disk_monitor;
mod error;
mod follower_status;
#[cfg(feature = "hooks")]
mod hooks;
mod keys;
mod logging;
mod metrics;
mod participation;
mod readiness;
mod runtime;
mod state;
mod term_history;

pub use access::{AccessScope, AccessTokens};
pub use api::build_openapi_document;
pub use archive_store::ArchiveStore;
pub use clock::read_clocks;
pub use config::{
    ApiConfig, ArchiveConfig, CatchUpConfig, FollowersConfig, LogConfig, LogFormat, NodeConfig,
    PeerConfig, SourceConfig, StorageConfig,
};
pub use error::{NodeError, Result};
#[cfg(feature = "hooks")]
pub use hooks::{HookContext, NodeHooks};
pub use keys::{KeyDirectory, KeyRetirement, NodeKeys};
pub use logging::{finish_logging, init_logging};
pub use runtime::{
    REPLICATION_KEY_FILE_NAME, RunningNode, is_restart_disputed, open_stopped_validator,
    raise_open_file_limit, read_later_peers, read_restart_file, read_reversed_peers,
    store_restart_history,
};
#[cfg(feature = "hooks")]
pub use runtime::{run_node as run_node_with_hooks, start_node as start_node_with_hooks};
pub use saltmarsh_api::files::{read_json, write_json};

/// Runs a validator that owns its process, until a signal or a failure stops it.
pub fn run_node(config: NodeConfig) -> Result<()> {
    runtime::run_node(
        config,
        #[cfg(feature = "hooks")]
        hooks::NoHooks,
    )
}

/// Starts a validator on background threads, without changing process-wide state.
pub fn start_node(config: NodeConfig) -> Result<RunningNode> {
    runtime::start_node(
        config,
        #[cfg(feature = "hooks")]
        hooks::NoHooks,
    )
}
