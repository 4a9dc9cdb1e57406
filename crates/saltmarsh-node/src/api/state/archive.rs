//! The archive as the API's jobs use it: a request never occupies a thread of their pool.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_storage::{ObjectStore, Result, StorageError};

use super::worker_pool::run_blocking;
use crate::archive_store::ArchiveStore;

const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct WorkerArchive {
    store: Arc<ArchiveStore>,
    next_warning_at: Mutex<Instant>,
}

impl WorkerArchive {
    pub fn new(store: Arc<ArchiveStore>) -> Self {
        Self {
            store,
            next_warning_at: Mutex::new(Instant::now()),
        }
    }

    pub fn log_failure(&self, error: &dyn std::fmt::Display) {
        let mut next_warning_at = self.next_warning_at.lock();
        if Instant::now() >= *next_warning_at {
            *next_warning_at = Instant::now() + MIN_WARNING_INTERVAL;
            tracing::warn!(%error, "cannot read the archive");
        }
    }
}

fn run_request<T>(name: &str, request: impl FnOnce() -> Result<T>) -> Result<T> {
    run_blocking(request)
        .unwrap_or_else(|| Err(StorageError::archive(name, "too many requests are waiting")))
}

impl ObjectStore for WorkerArchive {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        run_request(name, || self.store.read_object(name, offsets))
    }

    fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        run_request(name, || self.store.write_object(name, contents))
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        run_request(directory, || self.store.list_directory(directory))
    }
}
