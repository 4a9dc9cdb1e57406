//! The validator process: its files, threads, HTTP API and metrics, and the tools that generate
//! and supervise a network of such processes.

mod access;
mod clock;
mod config;
mod error;
mod files;
mod keys;
mod network;

pub use access::{AccessScope, AccessTokens};
pub use clock::read_clocks;
pub use config::{ApiConfig, LogConfig, LogFormat, NodeConfig, PeerConfig, StorageConfig};
pub use error::{NodeError, Result};
pub use files::{read_json, write_json};
pub use keys::{KeyDirectory, NodeKeys};
pub use network::{
    Endpoints, GeneratedNetwork, LocalCluster, NetworkLayout, NetworkSpec, PortReservation,
    generate_network,
};
