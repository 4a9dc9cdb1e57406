//! The operating system's file system.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use super::sectors::{copy_sectors, is_media_error, read_sectors, write_sectors};
use super::{File, FileSystem};
use crate::{Result, StorageError};

const LOCK_FILE_NAME: &str = "lock";
/// Together, these bound the wait for the shared lock of [`DiskFileSystem::is_locked`].
const LOCK_RETRY_COUNT: usize = 500;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Alignment of the address, offset and length of a direct write.
const PAGE_BYTES: usize = 4096;
/// Smaller writes use the page cache.
const MIN_DIRECT_WRITE_BYTES: usize = 128 << 10;
/// Largest direct write, which bounds the aligned buffer.
const MAX_DIRECT_WRITE_BYTES: usize = 1 << 20;

pub(crate) trait IoContext<T> {
    /// Adds `operation` and `path` to an error.
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::from_io(operation, path.display(), cause))
    }
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn sync_path(path: &Path) -> Result<()> {
    fs::File::open(path)
        .and_then(|file| file.sync_all())
        .add_context("sync", path)
}

/// Creates `destination_path` as a hard link or, where that fails, as a synced copy.
fn link_or_copy_file(source_path: &Path, destination_path: &Path) -> Result<()> {
    fs::hard_link(source_path, destination_path).or_else(|_| {
        fs::copy(source_path, destination_path).add_context("copy to", destination_path)?;
        sync_path(destination_path)
    })
}

/// Copies `source` to the empty `destination` without filling its holes. Returns the copied size.
/// An unreadable page is copied as damaged contents.
pub(crate) fn copy_sparse_file(source: &fs::File, mut destination: &fs::File) -> io::Result<u64> {
    let size_bytes = source.metadata()?.len();
    destination.set_len(size_bytes)?;
    let (mut end, mut copied_bytes) = (0, 0);
    while end < size_bytes {
        let start = match seek(source, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            result => result?,
        };
        end = seek(source, SeekFrom::Hole(start))?;
        seek(source, SeekFrom::Start(start))?;
        seek(destination, SeekFrom::Start(start))?;
        copied_bytes += match io::copy(&mut source.take(end - start), &mut destination) {
            Err(error) if is_media_error(&error) => copy_sectors(source, destination, start..end)?,
            result => result?,
        };
    }
    Ok(copied_bytes)
}

/// Durably creates `path` and its missing ancestors with mode 0700. An existing directory keeps
/// its mode.
pub fn create_private_directory(path: &Path) -> Result<()> {
    let missing_directories: Vec<_> = path
        .ancestors()
        .take_while(|ancestor| !ancestor.as_os_str().is_empty() && !ancestor.is_dir())
        .collect();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .add_context("create", path)?;
    // Syncing a directory does not make its own entry durable.
    missing_directories
        .iter()
        .try_for_each(|directory| sync_path(&directory.join("..")))
}

/// Whether a process holds an exclusive lock of `path`.
pub(crate) fn is_file_locked(path: &Path) -> Result<bool> {
    let Some(file) = ignore_not_found(fs::File::open(path)).add_context("open", path)? else {
        return Ok(false);
    };
    match file.try_lock_shared() {
        Ok(()) => file.unlock().map(|()| false).add_context("unlock", path),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", path),
    }
}

/// A data directory on disk.
#[derive(Debug)]
pub struct DiskFileSystem {
    root: PathBuf,
    /// Holds the exclusive lock; `None` if the directory is open read-only.
    lock_file: Option<fs::File>,
}

impl Drop for DiskFileSystem {
    /// Closing the file is not enough while a forked child that has not yet called `exec` shares it.
    fn drop(&mut self) {
        if let Some(lock_file) = &self.lock_file {
            let _ = lock_file.unlock();
        }
    }
}

impl DiskFileSystem {
    /// Creates `data_directory` if necessary and locks it until the result is dropped.
    ///
    /// # Errors
    /// Returns [`StorageError::Locked`] if the directory is already open for writing.
    pub fn open(data_directory: impl AsRef<Path>) -> Result<Self> {
        let root = data_directory.as_ref().to_owned();
        create_private_directory(&root)?;
        let lock_path = root.join(LOCK_FILE_NAME);
        let lock_file = fs::File::create(&lock_path).add_context("create", &lock_path)?;
        let mut result = lock_file.try_lock();
        for _ in 0..LOCK_RETRY_COUNT {
            if !matches!(result, Err(TryLockError::WouldBlock)) || Self::is_locked(&root)? {
                break;
            }
            std::thread::sleep(LOCK_RETRY_DELAY);
            result = lock_file.try_lock();
        }
        match result {
            Ok(()) => Ok(Self {
                root,
                lock_file: Some(lock_file),
            }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked {
                path: root.display().to_string(),
            }),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &lock_path),
        }
    }

    /// Whether `data_directory` is open for writing. A concurrent [`Self::open`] waits for this check.
    pub fn is_locked(data_directory: &Path) -> Result<bool> {
        is_file_locked(&data_directory.join(LOCK_FILE_NAME))
    }

    /// Opens an existing `data_directory` without locking or modifying it.
    pub fn open_read_only(data_directory: impl AsRef<Path>) -> Result<Self> {
        let root = data_directory.as_ref().to_owned();
        fs::read_dir(&root).add_context("open", &root)?;
        Ok(Self {
            root,
            lock_file: None,
        })
    }

    fn resolve_writable_path(&self, path: &str) -> Result<PathBuf> {
        let path = self.root.join(path);
        if self.is_read_only() {
            return Err(ErrorKind::ReadOnlyFilesystem.into()).add_context("modify", &path);
        }
        Ok(path)
    }
}

impl FileSystem for DiskFileSystem {
    fn is_read_only(&self) -> bool {
        self.lock_file.is_none()
    }

    fn open_file(&self, path: &str) -> Result<Option<Box<dyn File>>> {
        let path = self.root.join(path);
        let result = OpenOptions::new()
            .read(true)
            .write(!self.is_read_only())
            .open(&path);
        let file = ignore_not_found(result).add_context("open", &path)?;
        Ok(file.map(|file| wrap_file(file, path)))
    }

    fn create_file(&self, path: &str) -> Result<Box<dyn File>> {
        self.remove_file(path)?;
        let path = self.root.join(path);
        let file = fs::File::create_new(&path).add_context("create", &path)?;
        Ok(wrap_file(file, path))
    }

    fn rename_file(&self, source_path: &str, destination_path: &str) -> Result<()> {
        let source_path = self.resolve_writable_path(source_path)?;
        fs::rename(&source_path, self.root.join(destination_path))
            .add_context("rename", &source_path)
    }

    fn link_file(&self, source_path: &str, destination_path: &str) -> Result<()> {
        self.remove_file(destination_path)?;
        link_or_copy_file(
            &self.root.join(source_path),
            &self.root.join(destination_path),
        )
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        let path = self.resolve_writable_path(path)?;
        ignore_not_found(fs::remove_file(&path))
            .map(drop)
            .add_context("remove", &path)
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        let path = self.resolve_writable_path(directory)?;
        fs::create_dir_all(&path).add_context("create", &path)?;
        sync_path(&self.root)
    }

    fn list_directory(&self, directory: &str) -> Result<Vec<String>> {
        let path = self.root.join(directory);
        let entries = ignore_not_found(fs::read_dir(&path)).add_context("list", &path)?;
        let mut names = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry.add_context("list", &path)?;
            if !entry.file_type().add_context("list", &path)?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, directory: &str) -> Result<()> {
        sync_path(&self.resolve_writable_path(directory)?)
    }
}

struct DiskFile {
    file: fs::File,
    path: PathBuf,
    /// A second descriptor with `O_DIRECT`; `None` where that is unsupported.
    direct_file: OnceLock<Option<fs::File>>,
}

impl DiskFile {
    fn read_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Writes through `descriptor`, or through the page cache after `EINVAL`. A file system can
    /// accept `O_DIRECT` in `open` and still require an alignment above [`PAGE_BYTES`].
    fn write_with_fallback(
        &self,
        descriptor: &impl FileExt,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        match descriptor.write_all_at(bytes, offset) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => self.write_at(offset, bytes),
            result => result.add_context("write", &self.path),
        }
    }
}

fn wrap_file(file: fs::File, path: PathBuf) -> Box<dyn File> {
    Box::new(DiskFile {
        file,
        path,
        direct_file: OnceLock::new(),
    })
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path) -> Option<fs::File> {
    use std::os::unix::fs::OpenOptionsExt;
    OpenOptions::new()
        .write(true)
        .custom_flags(libc::O_DIRECT)
        .open(path)
        .ok()
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_path: &Path) -> Option<fs::File> {
    None
}

/// Reads the concatenation of byte slices.
struct PartReader<'a> {
    current_part: &'a [u8],
    later_parts: std::slice::Iter<'a, &'a [u8]>,
}

impl Read for PartReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.current_part.is_empty()
            && let Some(part) = self.later_parts.next()
        {
            self.current_part = part;
        }
        self.current_part.read(buffer)
    }
}

impl File for DiskFile {
    fn get_size(&self) -> Result<u64> {
        self.read_size().add_context("stat", &self.path)
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let (bytes, is_damaged) = read_sectors(&self.file, || self.read_size(), offset, length)
            .add_context("read", &self.path)?;
        if is_damaged {
            let path = self.path.display();
            tracing::warn!(%path, offset, length, "treating an unreadable sector as damage; replace the disk");
        }
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let set_size = |size_bytes| self.file.set_len(size_bytes);
        write_sectors(&self.file, || self.read_size(), set_size, offset, bytes)
            .add_context("write", &self.path)
    }

    /// Writes whole pages directly, and the partial first and last pages through the page cache.
    fn write_uncached(&self, mut offset: u64, parts: &[&[u8]]) -> Result<()> {
        let mut remaining_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let direct_file = (remaining_bytes >= MIN_DIRECT_WRITE_BYTES)
            .then(|| self.direct_file.get_or_init(|| open_direct(&self.path)));
        let Some(Some(direct_file)) = direct_file else {
            return self.write_at(offset, &parts.concat());
        };
        let mut allocation = vec![0; remaining_bytes.min(MAX_DIRECT_WRITE_BYTES) + PAGE_BYTES];
        let padding_bytes = allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let mut reader = PartReader {
            current_part: &[],
            later_parts: parts.iter(),
        };
        while remaining_bytes > 0 {
            let page_offset = offset as usize % PAGE_BYTES;
            let is_partial_page = page_offset > 0 || remaining_bytes < PAGE_BYTES;
            let length = match is_partial_page {
                true => remaining_bytes.min(PAGE_BYTES - page_offset),
                false => MAX_DIRECT_WRITE_BYTES.min(remaining_bytes / PAGE_BYTES * PAGE_BYTES),
            };
            let buffer = &mut allocation[padding_bytes..][..length];
            reader
                .read_exact(buffer)
                .expect("parts hold remaining_bytes");
            match is_partial_page {
                true => self.write_at(offset, buffer)?,
                false => self.write_with_fallback(direct_file, offset, buffer)?,
            }
            offset += length as u64;
            remaining_bytes -= length;
        }
        Ok(())
    }

    fn punch_hole(&self, Range { start, end }: Range<u64>) -> Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let result = fallocate(&self.file, flags, start, end - start).map_err(io::Error::from);
        result.add_context("punch a hole in", &self.path)
    }

    fn sync(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails every operation with this `errno`.
    struct FailingDescriptor(i32);

    impl FileExt for FailingDescriptor {
        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> {
            Err(io::Error::from_raw_os_error(self.0))
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(io::Error::from_raw_os_error(self.0))
        }
    }

    #[test]
    fn lock_check_does_not_fail_a_concurrent_open() {
        let directory = tempfile::tempdir().unwrap();
        let is_locked = || DiskFileSystem::is_locked(directory.path()).unwrap();
        assert!(!is_locked());
        // The shared lock of a check that is in progress.
        let file = fs::File::create(directory.path().join(LOCK_FILE_NAME)).unwrap();
        file.lock_shared().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(10 * LOCK_RETRY_DELAY);
                file.unlock().unwrap();
            });
            let _file_system = DiskFileSystem::open(directory.path()).unwrap();
            assert!(is_locked());
        });
        assert!(!is_locked());
    }

    #[test]
    fn direct_write_falls_back_only_after_an_alignment_error() {
        for (errno, expected) in [(libc::EINVAL, &b"block"[..]), (libc::EIO, b"")] {
            let file = DiskFile {
                file: tempfile::tempfile().unwrap(),
                path: PathBuf::new(),
                direct_file: OnceLock::new(),
            };
            let result = file.write_with_fallback(&FailingDescriptor(errno), 0, b"block");
            assert_eq!(result.is_err(), expected.is_empty());
            assert_eq!(file.read_at(0, 16).unwrap(), expected);
        }
    }

    #[test]
    fn lock_ends_with_the_file_system_although_a_child_process_has_its_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let file_system = DiskFileSystem::open(directory.path()).unwrap();
        let _inherited_file = file_system.lock_file.as_ref().unwrap().try_clone().unwrap();
        drop(file_system);
        DiskFileSystem::open(directory.path()).unwrap();
    }
}
