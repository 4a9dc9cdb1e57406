//! The WAL thread: it syncs the records of consensus steps while the next steps run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use saltmarsh_engine::{EngineError, LogWriter, Task};

use crate::error::Result;
use crate::state::NodeState;

/// After a longer sync, the consensus thread does the next one itself. Its steps are then as late as
/// its votes, and peers raise their timeouts by that lateness (L7).
const MAX_OVERLAPPED_SYNC: Duration = Duration::from_millis(100);

struct TimedWriter {
    writer: LogWriter,
    is_disk_slow: AtomicBool,
}

impl TimedWriter {
    fn sync_records(&self, node: &NodeState) -> Result<()> {
        if self.writer.has_queued_records() {
            let started_at = Instant::now();
            let sync = self.writer.sync_records().map_err(EngineError::from)?;
            let is_slow = started_at.elapsed() > MAX_OVERLAPPED_SYNC;
            self.is_disk_slow.store(is_slow, Ordering::Relaxed);
            self.writer.publish_sync(sync);
            node.wake_task(Task::Consensus);
        }
        Ok(())
    }
}

/// The consensus thread's handle. Dropping it ends the WAL thread.
pub(super) struct LogThread {
    writer: Arc<TimedWriter>,
    request_sender: SyncSender<()>,
}

impl LogThread {
    /// Also returns the function that the WAL thread must run.
    pub fn new(writer: LogWriter) -> (Self, impl FnOnce(&NodeState) -> Result<()> + Send) {
        let writer = Arc::new(TimedWriter {
            writer,
            is_disk_slow: AtomicBool::new(false),
        });
        let (request_sender, requests) = sync_channel(1);
        let handle = Self {
            writer: writer.clone(),
            request_sender,
        };
        let run_loop =
            move |node: &NodeState| requests.iter().try_for_each(|()| writer.sync_records(node));
        (handle, run_loop)
    }

    /// Has the queued records synced, after which the consensus thread is woken.
    pub fn request_sync(&self, node: &NodeState) -> Result<()> {
        if self.writer.is_disk_slow.load(Ordering::Relaxed) {
            return self.writer.sync_records(node);
        }
        // If the channel is full, a request is already pending.
        let _ = self.request_sender.try_send(());
        Ok(())
    }
}
