//! Checkpoints and their snapshots.
//!
//! A snapshot is a manifest, the account chunks, and then the metadata chunks. The state root
//! authenticates every byte of the manifest, and the manifest every byte of each chunk.
//!
//! `docs/reference/ledger.md` specifies `Metadata`, and the `Registry` that the metadata chunks hold.
//!
//! | Part | Encoding |
//! |---|---|
//! | Manifest | `Metadata`, the varint account count, and the subtree root of each account chunk |
//! | Account chunk, of 131,072 accounts | The subtree root of each 1,024 accounts, maximal runs of (varint owner, varint length), and the balances (`u64`) |
//! | Appended to it in version 2 | A list of the restricted accounts, each as (varint count of the unrestricted accounts directly before it, restrictions byte). Then each account's start, as a varint distance from the initial one. |
//!
//! The manifest contains the salt seed, so it is as confidential as the chunks.

mod account_chunk;
mod checkpoint;
mod manifest;
mod restore;

pub use checkpoint::{Checkpoint, CheckpointJob};
pub use manifest::{AccountPath, SnapshotManifest};

/// Upper bound of a chunk's size. A full chunk has 1 MiB, or less than 3 MiB with alternating owners,
/// restrictions and starts.
pub const MAX_SNAPSHOT_CHUNK_BYTES: usize = 3 << 20;
