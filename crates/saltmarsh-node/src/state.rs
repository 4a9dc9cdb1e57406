//! What the threads of a node share. No lock here is held across I/O or cryptography.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Sender, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_api::{CatchUpProgress, RecentBlock, UpcomingLeader};
use saltmarsh_consensus::Counters;
use saltmarsh_engine::sync::ChainWriter;
use saltmarsh_engine::{Activity, EngineError, Now, Services, Task};
use saltmarsh_net::{Transport, Waker};
use saltmarsh_storage::BlockStore;
use saltmarsh_types::{Digest, Epoch, ValidatorId, View};
use tokio::sync::{Notify, watch};

use crate::archive_store::ArchiveStore;
use crate::chain::ChainSnapshot;
use crate::config::{ApiLimits, NodeConfig};
use crate::disk_monitor::DiskMonitor;
use crate::error::{IoContext, Result};
use crate::follower_status::FollowerStatus;
#[cfg(feature = "hooks")]
use crate::hooks::NodeHooks;
use crate::keys::KeyDirectory;
use crate::metrics::Metrics;
use crate::term_history::TermHistory;

/// Work that another thread has the consensus thread do before its next step.
pub(crate) type ChainCommand =
    Box<dyn FnOnce(&mut dyn ChainWriter, Now) -> Result<(), EngineError> + Send>;

/// A copy of the consensus thread's state after its latest step.
#[derive(Debug, Clone)]
pub(crate) struct ConsensusStatus {
    pub activity: Activity,
    pub view: Option<View>,
    pub counters: Counters,
    pub wal_size_bytes: u64,
    pub is_wal_lost: bool,
    pub view_timeout: Option<Duration>,
    pub term: Option<u64>,
    /// The leader of `term`, with its first view.
    pub leader: Option<UpcomingLeader>,
    pub term_history: TermHistory,
    /// Every member, and whether it votes.
    pub recent_voters: BTreeMap<ValidatorId, bool>,
    /// The monotonic time at which the latest snapshot was published.
    pub published_at: Duration,
}

impl Default for ConsensusStatus {
    fn default() -> Self {
        Self {
            view_timeout: None,
            activity: Activity::Recovering,
            view: None,
            counters: Counters::default(),
            wal_size_bytes: 0,
            is_wal_lost: true,
            term: None,
            leader: None,
            term_history: TermHistory::default(),
            recent_voters: BTreeMap::new(),
            published_at: Duration::ZERO,
        }
    }
}

/// The results of the periodic checks of the API's credentials and of the clock.
#[derive(Debug, Clone, Default)]
pub(crate) struct MonitorStatus {
    pub has_invalid_tokens_file: bool,
    pub has_invalid_tls_files: bool,
    /// For the certificate chain in use.
    pub certificate_expiry_unix_s: Option<i64>,
    /// Names the clock that is wrong.
    pub clock_skew: Option<String>,
    /// Those of the key directory. An anonymous request must not cause disk access.
    pub key_digests: Vec<Digest>,
    /// Whether the next start would mark the unclaimed WAL as lost.
    pub has_foreign_key: bool,
}

/// The transport of this node's followers.
pub(crate) struct FollowerPort {
    pub transport: Transport,
    /// Wakes the thread that sends them blocks.
    pub waker: Waker,
}

pub(crate) struct NodeState {
    pub config: NodeConfig,
    pub api_limits: ApiLimits,
    pub own_id: ValidatorId,
    /// Present exactly in a follower, whose `transport` connects it to its sources.
    pub follower: Option<Mutex<FollowerStatus>>,
    pub follower_port: OnceLock<FollowerPort>,
    pub services: Arc<Services>,
    /// A handle to `services.block_store` whose reads of pruned blocks wait for `archive`.
    pub history: BlockStore,
    pub archive: Option<Arc<ArchiveStore>>,
    pub transport: Transport,
    /// The latest epoch whose validator set was known at the start.
    pub initial_peer_epoch: Epoch,
    #[cfg(feature = "hooks")]
    pub hooks: Box<dyn NodeHooks>,
    pub metrics: Metrics,
    pub status: Mutex<ConsensusStatus>,
    pub monitor: Mutex<MonitorStatus>,
    pub recent_blocks: Mutex<VecDeque<RecentBlock>>,
    /// Present while catch-up is in progress.
    pub catch_up: Mutex<Option<CatchUpProgress>>,
    /// Whether the validator has reached its peers' height since its start and its last catch-up.
    pub has_reached_peers: AtomicBool,
    /// Whether it has reached that height at any time since its start.
    pub has_rejoined: AtomicBool,
    /// `None` while the engine is not serving. Receivers are also notified at shutdown, and when
    /// [`Services::has_connected_quorum`] changes.
    pub snapshot: watch::Sender<Option<Arc<ChainSnapshot>>>,
    pub disk: Arc<DiskMonitor>,
    pub free_bytes: AtomicU64,
    /// Makes the consensus thread hand over its term, and then stop the node.
    pub is_resigning: AtomicBool,
    pub is_stopping: AtomicBool,
    pub api_stop: Notify,
    /// The first message stops the node and becomes its result.
    pub stop_sender: Sender<Result<()>>,
    pub command_sender: SyncSender<ChainCommand>,
    pub consensus_waker: Waker,
    pub batch_waker: Waker,
    pub sync_waker: Waker,
}

impl NodeState {
    /// Whether the validator votes, given the `status` after its latest step.
    pub fn is_voting(&self, status: &ConsensusStatus) -> bool {
        status.activity == Activity::Voting && !self.disk.is_wal_blocked()
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Acquire)
    }

    /// Makes every thread exit. The first error among all calls becomes the node's result.
    pub fn request_stop(&self, result: Result<()>) {
        self.is_stopping.store(true, Ordering::Release);
        if let Some(archive) = &self.archive {
            archive.close();
        }
        // The receiver is gone only after the node has stopped.
        let _ = self.stop_sender.send(result);
        for waker in [&self.consensus_waker, &self.batch_waker, &self.sync_waker] {
            waker.wake();
        }
    }

    /// Queues `command` for the consensus thread, and blocks while the queue is full.
    pub fn send_command(
        &self,
        command: impl FnOnce(&mut dyn ChainWriter, Now) -> Result<(), EngineError> + Send + 'static,
    ) {
        if self.command_sender.send(Box::new(command)).is_ok() {
            self.consensus_waker.wake();
        }
    }

    pub fn wake_task(&self, task: Task) {
        match task {
            Task::Consensus | Task::Import => self.consensus_waker.wake(),
            Task::Relay => self.batch_waker.wake(),
            Task::Sync => self.sync_waker.wake(),
            // Their threads wait on the channels that carry their work.
            Task::Log | Task::Checkpoint | Task::Archive => {}
        }
    }

    pub fn wake_follower_server(&self) {
        if let Some(port) = self.follower_port.get() {
            port.waker.wake();
        }
    }

    /// Returns what clients may see, which is nothing while the engine is not serving (P4).
    pub fn get_snapshot(&self) -> Option<Arc<ChainSnapshot>> {
        self.snapshot
            .borrow()
            .clone()
            .filter(|_| self.services.is_serving() && !self.is_stale_follower())
    }

    /// Updates what `monitor` states about the key directory.
    pub fn inspect_key_directory(&self) {
        let keys = KeyDirectory::new(&self.config.key_directory);
        let key_digests = keys.list_key_digests();
        let has_foreign_key = keys.has_foreign_key(&self.config.data_directory);
        let mut monitor = self.monitor.lock();
        monitor.key_digests = key_digests;
        monitor.has_foreign_key = has_foreign_key.unwrap_or(true);
    }

    pub fn measure_free_space(&self) -> Result<()> {
        let directory = &self.config.data_directory;
        let statistics = rustix::fs::statvfs(directory).add_context(format_args!(
            "measure the free space of {}",
            directory.display()
        ))?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        self.free_bytes.store(free_bytes, Ordering::Relaxed);
        self.disk
            .record_inode_counts(statistics.f_favail, statistics.f_files);
        Ok(())
    }

    /// Returns the number of blocks that are recorded as pruned, while backfill may get some from peers.
    pub fn count_regainable_blocks(&self) -> u64 {
        if !self.services.may_regain_pruned_history() || !self.has_space_for_backfill() {
            return 0;
        }
        let ranges = self.services.block_store.list_pruned_ranges().into_iter();
        ranges
            .map(|range| range.end().0 - range.start().0 + 1)
            .sum()
    }
}
