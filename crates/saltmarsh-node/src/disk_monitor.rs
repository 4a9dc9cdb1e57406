//! Tracks the operations in progress on the data directory, so that other threads can report one
//! that blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltmarsh_storage::{File, FileSystem, Result};

/// An operation that lasts longer counts as blocked.
const MAX_OPERATION_DURATION: Duration = Duration::from_secs(2);
/// Leaves the files for the blocks that still become final while submissions are refused.
const MIN_FREE_INODES: u64 = 1024;
/// A small file system needs only this fraction of its inodes.
const MIN_FREE_INODE_DIVISOR: u64 = 8;

struct Operation {
    name: &'static str,
    path: Arc<str>,
    started_at: Instant,
}

impl Operation {
    fn is_blocked(&self) -> bool {
        self.started_at.elapsed() > MAX_OPERATION_DURATION
    }
}

#[derive(Default)]
pub(crate) struct DiskMonitor {
    /// At most one per thread, oldest first.
    operations: Mutex<BTreeMap<u64, Operation>>,
    was_blocked: AtomicBool,
    inode_shortage: Mutex<Option<String>>,
}

impl DiskMonitor {
    /// Returns `file_system` with each of its operations tracked.
    pub fn wrap_file_system(
        self: &Arc<Self>,
        file_system: impl FileSystem + 'static,
    ) -> Arc<dyn FileSystem> {
        Arc::new(MonitoredFileSystem {
            monitor: self.clone(),
            inner: file_system,
        })
    }

    /// A file system that allocates inodes on demand has a `total_count` of 0.
    pub fn record_inode_counts(&self, free_count: u64, total_count: u64) {
        let min_count = MIN_FREE_INODES.min(total_count / MIN_FREE_INODE_DIVISOR);
        *self.inode_shortage.lock() = (free_count < min_count).then(|| {
            format!(
                "the data directory has {free_count} free inodes, expected at least {min_count}"
            )
        });
    }

    pub fn describe_inode_shortage(&self) -> Option<String> {
        self.inode_shortage.lock().clone()
    }

    /// Describes the oldest blocked operation.
    pub fn describe_blocked_operation(&self) -> Option<String> {
        let operations = self.operations.lock();
        let Operation {
            name,
            path,
            started_at,
        } = operations
            .values()
            .find(|operation| operation.is_blocked())?;
        let elapsed_s = started_at.elapsed().as_secs_f64();
        Some(format!(
            "the disk of data_directory has not completed a {name} of {path:?} for {elapsed_s:.1} s"
        ))
    }

    /// Whether the WAL waits for the disk, so that no vote leaves (D1).
    pub fn is_wal_blocked(&self) -> bool {
        let operations = self.operations.lock();
        operations
            .values()
            .any(|operation| operation.path.starts_with("wal") && operation.is_blocked())
    }

    /// Logs whether the disk has blocked or resumed since the previous call.
    pub fn log_change(&self) {
        let reason = self.describe_blocked_operation();
        match (
            self.was_blocked.swap(reason.is_some(), Ordering::Relaxed),
            reason,
        ) {
            (false, Some(reason)) => tracing::warn!(reason, "the disk is blocked"),
            (true, None) => tracing::info!("the disk responds again"),
            _ => {}
        }
    }

    fn track_operation<T>(
        &self,
        name: &'static str,
        path: impl Into<Arc<str>>,
        run: impl FnOnce() -> T,
    ) -> T {
        let mut operations = self.operations.lock();
        let id = operations.last_key_value().map_or(0, |(id, _)| id + 1);
        let (path, started_at) = (path.into(), Instant::now());
        operations.insert(
            id,
            Operation {
                name,
                path,
                started_at,
            },
        );
        drop(operations);
        let result = run();
        self.operations.lock().remove(&id);
        result
    }
}

struct MonitoredFileSystem<T> {
    monitor: Arc<DiskMonitor>,
    inner: T,
}

impl<T> MonitoredFileSystem<T> {
    fn wrap_file(&self, path: &str, inner: Box<dyn File>) -> Box<dyn File> {
        Box::new(MonitoredFile {
            monitor: self.monitor.clone(),
            path: path.into(),
            inner,
        })
    }

    fn track_operation<R>(&self, name: &'static str, path: &str, run: impl FnOnce() -> R) -> R {
        self.monitor.track_operation(name, path, run)
    }
}

impl<T: FileSystem> FileSystem for MonitoredFileSystem<T> {
    fn is_read_only(&self) -> bool {
        self.inner.is_read_only()
    }

    fn open_file(&self, path: &str) -> Result<Option<Box<dyn File>>> {
        let file = self.track_operation("lookup", path, || self.inner.open_file(path))?;
        Ok(file.map(|file| self.wrap_file(path, file)))
    }

    fn create_file(&self, path: &str) -> Result<Box<dyn File>> {
        let file = self.track_operation("creation", path, || self.inner.create_file(path))?;
        Ok(self.wrap_file(path, file))
    }

    fn rename_file(&self, source_path: &str, destination_path: &str) -> Result<()> {
        self.track_operation("rename", source_path, || {
            self.inner.rename_file(source_path, destination_path)
        })
    }

    fn link_file(&self, source_path: &str, destination_path: &str) -> Result<()> {
        self.track_operation("link", source_path, || {
            self.inner.link_file(source_path, destination_path)
        })
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        self.track_operation("removal", path, || self.inner.remove_file(path))
    }

    fn create_directory(&self, path: &str) -> Result<()> {
        self.track_operation("creation", path, || self.inner.create_directory(path))
    }

    fn list_directory(&self, path: &str) -> Result<Vec<String>> {
        self.track_operation("listing", path, || self.inner.list_directory(path))
    }

    fn sync_directory(&self, path: &str) -> Result<()> {
        self.track_operation("sync", path, || self.inner.sync_directory(path))
    }
}

struct MonitoredFile {
    monitor: Arc<DiskMonitor>,
    path: Arc<str>,
    inner: Box<dyn File>,
}

impl MonitoredFile {
    fn track_operation<T>(&self, name: &'static str, run: impl FnOnce() -> T) -> T {
        self.monitor.track_operation(name, self.path.clone(), run)
    }
}

impl File for MonitoredFile {
    fn get_size(&self) -> Result<u64> {
        self.track_operation("lookup", || self.inner.get_size())
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        self.track_operation("read", || self.inner.read_at(offset, length))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.track_operation("write", || self.inner.write_at(offset, bytes))
    }

    fn write_uncached(&self, offset: u64, parts: &[&[u8]]) -> Result<()> {
        self.track_operation("write", || self.inner.write_uncached(offset, parts))
    }

    fn punch_hole(&self, offsets: Range<u64>) -> Result<()> {
        self.track_operation("write", || self.inner.punch_hole(offsets))
    }

    fn sync(&self) -> Result<()> {
        self.track_operation("sync", || self.inner.sync())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_an_inode_shortage_only_below_the_minimum() {
        let monitor = DiskMonitor::default();
        for (free_count, total_count, expected) in [
            (1023, 1 << 20, true),
            (1024, 1 << 20, false),
            (24, 200, true),
            (25, 200, false),
            (0, 0, false),
        ] {
            monitor.record_inode_counts(free_count, total_count);
            assert_eq!(
                monitor.describe_inode_shortage().is_some(),
                expected,
                "{free_count} of {total_count}"
            );
        }
    }
}
