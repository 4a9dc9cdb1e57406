//! Syncs consensus records to the WAL while the consensus thread continues.
//!
//! Invariant: a position is published only after every record up to it is durable.

use std::mem;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use saltmarsh_consensus::Record;
use saltmarsh_storage::{StorageError, Wal};

use crate::get_retention_key;

/// The number of records that this process has queued, up to some record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition(usize);

/// Evidence that the records up to some position are durable.
#[must_use]
pub struct CompletedSync {
    position: LogPosition,
    wal_size_bytes: u64,
}

#[derive(Default)]
struct Progress {
    queued_records: Vec<Record>,
    queued_position: LogPosition,
    synced_position: LogPosition,
    wal_size_bytes: u64,
}

struct Shared {
    /// It is locked during a sync, and before `progress`.
    wal: Mutex<Wal>,
    progress: Mutex<Progress>,
}

/// The WAL and the records that wait for its next sync. Clones share both.
#[derive(Clone)]
pub struct LogWriter(Arc<Shared>);

impl LogWriter {
    pub(super) fn new(wal: Wal) -> Self {
        let progress = Progress {
            wal_size_bytes: wal.get_size_bytes(),
            ..Progress::default()
        };
        Self(Arc::new(Shared {
            wal: Mutex::new(wal),
            progress: Mutex::new(progress),
        }))
    }

    /// Waits for a sync on another thread to end.
    pub(crate) fn lock_wal(&self) -> MutexGuard<'_, Wal> {
        self.0.wal.lock()
    }

    /// Returns the position after `records`, which follow all earlier ones.
    pub(super) fn queue_records(&self, records: Vec<Record>) -> LogPosition {
        let progress = &mut *self.0.progress.lock();
        progress.queued_position.0 += records.len();
        progress.queued_records.extend(records);
        progress.queued_position
    }

    pub fn has_queued_records(&self) -> bool {
        !self.0.progress.lock().queued_records.is_empty()
    }

    /// Makes every queued record durable, with at most one write. It fails if any earlier sync has failed.
    pub fn sync_records(&self) -> Result<CompletedSync, StorageError> {
        let mut wal = self.lock_wal();
        let (records, position) = {
            let progress = &mut *self.0.progress.lock();
            (
                mem::take(&mut progress.queued_records),
                progress.queued_position,
            )
        };
        for record in &records {
            let key = get_retention_key(record.get_position());
            wal.append_with_suffix(
                key,
                |output| record.encode_prefix(output),
                record.get_suffix(),
            );
        }
        wal.sync()?;
        Ok(CompletedSync {
            position,
            wal_size_bytes: wal.get_size_bytes(),
        })
    }

    /// Lets the next step release the effects that waited for `sync`.
    pub fn publish_sync(&self, sync: CompletedSync) {
        let progress = &mut *self.0.progress.lock();
        if sync.position > progress.synced_position {
            progress.synced_position = sync.position;
            progress.wal_size_bytes = sync.wal_size_bytes;
        }
    }

    pub(super) fn get_synced_position(&self) -> LogPosition {
        self.0.progress.lock().synced_position
    }

    pub(crate) fn get_wal_size_bytes(&self) -> u64 {
        self.0.progress.lock().wal_size_bytes
    }
}
