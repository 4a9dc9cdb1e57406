//! The threads of a follower, and those with which any node serves followers.
//!
//! Followers have their own transport, with its own port, key and threads. Nothing that they send or
//! leave unread reaches the lanes of validators.

mod chain;
mod follower;
mod forwarding;
mod source;
mod transport;

pub(super) use self::follower::start_follower;
pub(super) use self::source::{count_reserved_peers, start_source};
pub use self::transport::REPLICATION_KEY_FILE_NAME;
