//! The protocol between a follower and its sources (`docs/developers/catch-up.md`).
//!
//! A subscription takes the role that consensus has in a validator: it delivers each new block with
//! its finalization. Catch-up handles everything else.

mod message;
mod source;
mod subscription;

pub use self::message::{FollowerMessage, MAX_FORWARDED_BATCHES};
pub use self::source::FollowerServer;
pub(super) use self::subscription::Subscription;

/// A source sends no further blocks while the follower has not imported this many bytes. It covers
/// 1 Gbit/s for a round trip and an import.
const WINDOW_BYTES: usize = 48 << 20;
