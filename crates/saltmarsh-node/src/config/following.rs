//! The sections that connect followers to their sources (`docs/operators/followers.md`).

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

const DEFAULT_FOLLOWER_PORT: u16 = 7402;

/// Makes this node a source of followers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FollowersConfig {
    pub listen_address: SocketAddr,
    /// Has a file `NAME.pub` with the public key of each follower. It is read again every second.
    pub public_key_directory: PathBuf,
}

impl Default for FollowersConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::UNSPECIFIED, DEFAULT_FOLLOWER_PORT).into(),
            public_key_directory: "followers".into(),
        }
    }
}

/// A validator or follower from which this follower downloads blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceConfig {
    /// The `host:port` of the source's `followers.listen_address`.
    pub address: String,
    /// The public half of the source's `replication.key`.
    pub public_key_file: PathBuf,
}
