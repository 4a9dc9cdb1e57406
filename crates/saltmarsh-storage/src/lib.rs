//! A validator's durable state. `docs/developers/storage-formats.md` specifies the formats.
//!
//! All I/O goes through [`FileSystem`]. This crate reads no clock and starts no thread.

mod backup;
mod block_store;
mod copy;
#[cfg(test)]
mod decoder_testing;
mod envelope;
mod error;
mod evidence_store;
mod file_system;
mod frame;
mod snapshot_store;
mod status_lock;
mod wal;

pub use backup::{BackupSize, BackupSummary, back_up_history, can_restore_ledger};
pub use block_store::account_index::{AccountActivity, IndexWindow};
pub use block_store::archive::{
    ArchiveWindow, ArchiveWriter, ArchivedSnapshot, INCARNATION_PREFIX, MAX_OBJECT_BYTES,
    ObjectFault, ObjectStore, SnapshotUploader, list_archived_windows, read_archived_history,
};
pub use block_store::reference_index::{REFERENCE_RUN_BLOCKS, ReferenceCandidates};
pub use block_store::{
    BlockStore, BlockStoreConfig, BlocksAboveTip, FoundBatch, Lookup, MissingRanges, PrunePolicy,
    RestartConfig, ScrubProgress, WalPolicy, apply_restart_history, find_state_root_header,
    read_restart_history,
};
pub use copy::copy_history;
pub use error::{Result, StorageError, reject_newer_format};
pub use evidence_store::{EvidenceStore, MAX_EVIDENCE_COUNT};
#[cfg(feature = "memory")]
pub use file_system::MemoryFileSystem;
pub use file_system::{DiskFileSystem, File, FileSystem, create_private_directory};
pub use snapshot_store::{PinnedSnapshot, SnapshotStore};
pub use status_lock::{NodeStatus, StatusLock};
pub use wal::{
    MAX_WAL_RECORD_BYTES, ProcessIds, RestartFiles, ScannedWal, Wal, WalConfig, WalReleaser,
};
