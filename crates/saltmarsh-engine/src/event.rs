//! What the transport reports to a component.

use bytes::Bytes;
use saltmarsh_types::ValidatorId;

/// Each pair of validators has one connection per lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Consensus,
    Batch,
    Sync,
}

/// An event of the authenticated connection of one lane to one peer.
#[derive(Debug, Clone)]
pub enum PeerEvent {
    Connected(ValidatorId),
    Disconnected(ValidatorId),
    Message(ValidatorId, Bytes),
    /// A message of a peer of another incarnation. Only the sync lane reports such peers.
    ForeignMessage(ValidatorId, Bytes),
}
