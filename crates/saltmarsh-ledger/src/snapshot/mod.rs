//! Checkpoints and their snapshots.
//!
//! A snapshot is a manifest, the account chunks, and then the metadata chunks. The state root
//! authenticates every byte of the manifest, and the manifest every byte of each chunk.

mod account_chunk;
mod checkpoint;
mod manifest;
mod restore;

pub use checkpoint::{Checkpoint, CheckpointJob};
pub use manifest::{AccountPath, SnapshotManifest};

/// Upper bound of a chunk's size. A full chunk has 1 MiB, or less than 3 MiB with alternating owners,
/// restrictions and starts.
pub const MAX_SNAPSHOT_CHUNK_BYTES: usize = 3 << 20;
