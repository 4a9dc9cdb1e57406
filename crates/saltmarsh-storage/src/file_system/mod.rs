//! The interface to a data directory.
//!
//! Paths are relative and separated by `/`. File contents are durable
//! after [`File::sync`]; creations, renames and removals after [`FileSystem::sync_directory`].

mod disk;
#[cfg(feature = "memory")]
mod memory;
mod sectors;

use std::ops::Range;

pub use disk::{DiskFileSystem, create_private_directory};
pub(crate) use disk::{IoContext, copy_sparse_file, is_file_locked, sync_path};
#[cfg(feature = "memory")]
pub use memory::MemoryFileSystem;
pub(crate) use sectors::{check_readable, count_unreadable_pages};

use crate::Result;

/// Exceeds every file that is read whole; the largest is a validator set of about 4 MiB.
const MAX_WHOLE_FILE_BYTES: u64 = 64 << 20;

/// After a power loss, each sector of an unsynced write is old, new, or new up to some byte.
pub(crate) const SECTOR_BYTES: usize = 512;

/// An open file.
pub trait File: Send + Sync {
    fn get_size(&self) -> Result<u64>;

    /// Reads `length` bytes at `offset`, or fewer at the end of the file. An unreadable sector yields
    /// bytes that fail their checksum.
    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>>;

    /// Writes all of `bytes`. A gap between the end of the file and `offset` reads as zeros.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    /// Writes the concatenation of `parts`, bypassing the page cache where possible.
    fn write_uncached(&self, offset: u64, parts: &[&[u8]]) -> Result<()> {
        self.write_at(offset, &parts.concat())
    }

    /// Replaces the bytes at `offsets` with zeros and frees their disk space. The size is unchanged.
    fn punch_hole(&self, offsets: Range<u64>) -> Result<()>;

    /// Makes the contents and the size durable.
    fn sync(&self) -> Result<()>;
}

/// A data directory.
pub trait FileSystem: Send + Sync {
    /// Whether every modification fails.
    fn is_read_only(&self) -> bool;

    /// Returns `None` if `path` does not exist.
    fn open_file(&self, path: &str) -> Result<Option<Box<dyn File>>>;

    /// Creates an empty file. An existing file is unlinked, so its hard links keep their contents.
    fn create_file(&self, path: &str) -> Result<Box<dyn File>>;

    /// Atomically replaces `destination_path`, which is in the directory of `source_path`.
    fn rename_file(&self, source_path: &str, destination_path: &str) -> Result<()>;

    /// Gives the contents of `source_path`, which are never modified again, a second name. An
    /// existing `destination_path` is unlinked.
    fn link_file(&self, source_path: &str, destination_path: &str) -> Result<()>;

    /// Removes `path` if it exists.
    fn remove_file(&self, path: &str) -> Result<()>;

    /// Creates `directory` and its ancestors unless they exist. The first of them is then durable.
    fn create_directory(&self, directory: &str) -> Result<()>;

    /// Returns the sorted names of the files in `directory`; none if it does not exist.
    fn list_directory(&self, directory: &str) -> Result<Vec<String>>;

    /// Makes the entries of `directory` durable. The root is `""`.
    fn sync_directory(&self, directory: &str) -> Result<()>;

    /// Like [`Self::list_directory`], with the path of each file.
    fn list_paths(&self, directory: &str) -> Result<Vec<String>> {
        let names = self.list_directory(directory)?.into_iter();
        Ok(names.map(|name| format!("{directory}/{name}")).collect())
    }

    /// Returns the contents of `path`, or `None` if it does not exist. An oversized file is cut
    /// off, so that its checksum reveals the damage.
    fn read_file(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.open_file(path)?
            .map(|file| file.read_at(0, file.get_size()?.min(MAX_WHOLE_FILE_BYTES) as usize))
            .transpose()
    }

    /// Atomically and durably sets the contents of `path`.
    fn replace_file(&self, path: &str, contents: &[u8]) -> Result<()> {
        let temporary_path = format!("{path}.tmp");
        let file = self.create_file(&temporary_path)?;
        file.write_uncached(0, &[contents])?;
        file.sync()?;
        self.rename_file(&temporary_path, path)?;
        self.sync_directory(split_path(path).0)
    }
}

/// Returns the directory and the file name of `path`.
pub(crate) fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
