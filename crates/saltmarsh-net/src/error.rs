//! Errors of key decoding and transport startup.

use std::io;
use std::net::SocketAddr;

use crate::PeerId;
use crate::key::{PUBLIC_KEY_BYTES, SEED_BYTES};

/// An invalid key or configuration, or an operating system failure at startup.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("transport key has {length} bytes, expected {SEED_BYTES}")]
    KeyLength { length: usize },
    #[error("public_key of peer {peer} has {length} bytes, expected {PUBLIC_KEY_BYTES}")]
    PublicKeyLength { peer: PeerId, length: usize },
    #[error("address {address:?} of peer {peer} is not of the form host:port")]
    PeerAddress { peer: PeerId, address: String },
    #[error("{field} is {value}, below the minimum {minimum}")]
    BelowMinimum {
        field: String,
        value: u64,
        minimum: u64,
    },
    #[error("{field} is {value}, above the maximum {maximum}")]
    AboveMaximum {
        field: String,
        value: u64,
        maximum: u64,
    },
    #[error(
        "congestion_control {name:?} is not available: {source}; it needs its kernel module and an \
         entry in net.ipv4.tcp_allowed_congestion_control (see deploy/60-saltmarsh.conf)"
    )]
    CongestionControl { name: String, source: io::Error },
    #[error("cannot bind {field} {address}: {source}")]
    Bind {
        field: &'static str,
        address: SocketAddr,
        source: io::Error,
    },
    #[error("cannot start the transport: {0}")]
    Io(#[from] io::Error),
}
