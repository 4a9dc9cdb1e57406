//! Authenticated transport between validators: TCP with TLS 1.3, X25519MLKEM768 key exchange and
//! mutual ML-DSA-44 authentication against pinned public keys.
//!
//! Each [`Lane`] has its own connection to each peer and is driven by the thread that owns it. A
//! background connector thread accepts, dials and authenticates connections.
//!
//! A connection delivers messages in order and without gaps. Messages can be lost only when a
//! connection closes, which [`Event::Disconnected`] reports. The consensus lane carries the
//! liveness check of all three lanes, so its owner must keep calling [`Lane::poll`].

mod backlog;
mod config;
mod congestion;
mod connection;
mod connector;
mod control;
mod delegation;
mod error;
mod frame;
mod key;
mod key_list;
mod lane;
mod read_budget;
mod receive_buffer;
mod shared;
mod socket;
mod statistics;
mod transport;
mod waker;

pub use config::{
    BATCH_BYTE_RATE, CONSENSUS_BYTE_RATE, DESCRIPTORS_PER_PEER, LaneConfig, MAX_QUEUED_BYTES,
    MIN_PENDING_HANDSHAKES, Peer, PeerId, ResolveFn, TransportConfig,
};
pub use congestion::avoid_slow_start_after_idle;
pub use delegation::LaneHandle;
pub use error::TransportError;
pub use key::{PUBLIC_KEY_BYTES, TransportKey};
pub use lane::{EncodedMessage, Event, Lane, PeerDetails};
pub use read_budget::{MIN_GRANT_LIFETIME, ReadBudget, THROTTLE_DURATION};
pub use saltmarsh_types::RateLimit;
pub use statistics::{LaneStatistics, Statistics};
pub use transport::{Lanes, Transport, start_transport};
pub use waker::Waker;
