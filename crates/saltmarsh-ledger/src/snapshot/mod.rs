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

/// Upper bound of a chunk's size. A full chunk has 1 MiB, or 1.75 MiB with alternating owners and restrictions.
pub const MAX_SNAPSHOT_CHUNK_BYTES: usize = 2 << 20;
