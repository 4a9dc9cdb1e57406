//! The threads that wait for the archive's object store. No other thread waits for them, and a
//! failure of that store only postpones pruning.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use saltmarsh_api::files::replace_file;
use saltmarsh_engine::ArchiverConfig;
use saltmarsh_engine::sync::ArchiveRead;
use saltmarsh_storage::{ArchiveWriter, ObjectStore, SnapshotUploader, StorageError};

use super::indexer::{get_random_delay, sleep_unless_stopping};
use super::lower_thread_priority;
use crate::clock::read_clocks;
use crate::error::Result;
use crate::state::NodeState;

/// Peers' requests beyond this many are refused.
pub(super) const MAX_QUEUED_READS: usize = 16;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MIN_IDLE_DELAY: Duration = Duration::from_millis(200);
/// Both retry intervals double from this value.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(16);
const MAX_SKIPPED_RETRY_INTERVAL: Duration = Duration::from_secs(3600);
/// An empty file in the key directory of a node that has identified an archive. It outlasts the data
/// directory, which has that identity.
const ARCHIVE_MARKER_NAME: &str = "archive-used";

pub(super) fn run_upload_loop(
    node: &NodeState,
    objects: Arc<dyn ObjectStore>,
    config: ArchiverConfig,
) -> Result<()> {
    lower_thread_priority();
    let marker_path = node.config.key_directory.join(ARCHIVE_MARKER_NAME);
    let mut has_marker = !matches!(marker_path.try_exists(), Ok(false));
    if has_marker {
        node.services.block_store.require_existing_archive()?;
    }
    let snapshots = &node.services.snapshots;
    let mut writer = ArchiveWriter::new(&node.services.block_store, objects);
    let mut snapshot_uploader = SnapshotUploader::default();
    let (mut delay, mut retried_at) = (Duration::ZERO, Instant::now());
    let (mut error_interval, mut skipped_interval) = (MIN_RETRY_INTERVAL, MIN_RETRY_INTERVAL);
    while sleep_unless_stopping(node, delay) {
        if retried_at.elapsed() >= skipped_interval {
            writer.retry_skipped_heights();
            retried_at = Instant::now();
            skipped_interval = MAX_SKIPPED_RETRY_INTERVAL.min(2 * skipped_interval);
        }
        writer.set_low_disk_space(!node.has_space_for_backfill());
        let result = config
            .find_min_retained_height(&node.services, read_clocks())
            .and_then(|min_retained_height| writer.step(min_retained_height))
            .and_then(|has_worked| {
                if !has_worked {
                    snapshot_uploader.upload_snapshot(&mut writer, snapshots)?;
                }
                Ok(has_worked)
            });
        if result.is_ok()
            && !std::mem::replace(&mut has_marker, true)
            && let Err(error) = replace_file(&marker_path, &[])
        {
            tracing::warn!(%error, "cannot record the use of the archive; mount it before any start with a new disk");
        }
        (delay, error_interval) = match result {
            Ok(true) => (Duration::ZERO, MIN_RETRY_INTERVAL),
            // Validators that share an archive then find most objects already uploaded.
            Ok(false) => (MIN_IDLE_DELAY + get_random_delay(node), MIN_RETRY_INTERVAL),
            Err(_) if node.is_stopping() => break,
            Err(
                error @ (StorageError::Io { .. }
                | StorageError::DiskFull { .. }
                | StorageError::Poisoned { .. }),
            ) => return Err(error.into()),
            Err(error) => {
                tracing::warn!(%error, "cannot update the archive; unverified blocks are not pruned");
                (
                    error_interval,
                    MAX_ERROR_RETRY_INTERVAL.min(2 * error_interval),
                )
            }
        };
    }
    Ok(())
}

pub(super) fn run_peer_read_loop(
    node: &NodeState,
    reads: Receiver<Weak<ArchiveRead>>,
) -> Result<()> {
    lower_thread_priority();
    while !node.is_stopping() {
        match reads
            .recv_timeout(STOP_POLL_INTERVAL)
            .map(|read| read.upgrade())
        {
            Ok(Some(read)) => {
                read.read_blocks(&node.history);
                node.sync_waker.wake();
                node.wake_follower_server();
            }
            Ok(None) | Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
    }
    Ok(())
}
