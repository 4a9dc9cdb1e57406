//! A validator's durable state. `docs/storage.md` specifies the formats.
//!
//! All I/O goes through [`FileSystem`]. This crate reads no clock and starts no thread.

mod envelope;
mod error;
mod file_system;
mod frame;
mod wal;

pub use error::{Result, StorageError};
#[cfg(feature = "memory")]
pub use file_system::MemoryFileSystem;
pub use file_system::{DiskFileSystem, File, FileSystem};
pub use wal::{MAX_WAL_RECORD_BYTES, Wal, WalConfig, WalReleaser};
