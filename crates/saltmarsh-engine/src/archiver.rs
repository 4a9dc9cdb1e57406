//! Background disk work: flushing finalized blocks, releasing the WAL, writing snapshots, pruning
//! and scrubbing.
//!
//! A WAL record is released, and a snapshot committed, only after the block store is durable up to
//! its block.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_ledger::Checkpoint;
use saltmarsh_storage::{
    BlockStore, ProcessIds, PrunePolicy, RestartFiles, StorageError, Wal, WalReleaser,
};
use saltmarsh_types::{Encode, HEADER_BYTES, Header, Height, ValidatorId};

use crate::sync::estimate_payload_bytes;
use crate::{Now, Services, get_retention_key};

/// Validators that share a disk flush at this many different offsets within the interval.
const FLUSH_PHASE_COUNT: u32 = 61;
/// After a step that writes a snapshot chunk, the disk is idle for this multiple of its duration.
/// A checkpoint therefore delays few WAL syncs, whatever the speed of the disk is.
const CHUNK_IDLE_RATIO: u32 = 3;
const MIN_CHUNK_INTERVAL: Duration = Duration::from_millis(5);
/// The scrub reads this multiple of what the store writes. A pass then ends, and it visits each block
/// before a prune policy removes the peers' copies.
const SCRUB_GROWTH_RATIO: u64 = 2;
/// Bounds the duration of a pass over a large history that has stopped growing.
const MAX_SCRUB_PASS_DURATION: Duration = Duration::from_secs(30 * 86_400);
/// Bounds the delay of a flush. With the default `step_interval` it permits 50 MB/s.
const MAX_SCRUB_STEP_BYTES: u64 = 16 << 20;

#[derive(Debug, Clone, Copy)]
pub struct ArchiverConfig {
    /// Time between steps while no snapshot is being written.
    pub step_interval: Duration,
    /// Time between the flushes that also prune and scrub.
    pub flush_interval: Duration,
    /// Unflushed bytes that cause a flush before `flush_interval` has passed.
    pub flush_threshold_bytes: usize,
    /// The minimum of stored bytes whose checksums are verified per `flush_interval`; 0 disables scrubbing.
    pub scrub_bytes_per_flush: u64,
    /// Payloads older than this are pruned.
    pub max_payload_age: Option<Duration>,
    /// The oldest payloads beyond this total size are pruned.
    pub max_payload_bytes: Option<u64>,
}

impl Default for ArchiverConfig {
    fn default() -> Self {
        Self {
            step_interval: Duration::from_millis(330),
            flush_interval: Duration::from_secs(5),
            flush_threshold_bytes: 3 << 20,
            scrub_bytes_per_flush: 256 << 10,
            max_payload_age: None,
            max_payload_bytes: None,
        }
    }
}

impl ArchiverConfig {
    pub(crate) fn get_prune_policy(&self, unix_ms: u64, tip: &Header) -> PrunePolicy {
        // One clock that is ahead, local or the chain's, must not shorten the retention.
        let unix_ms = unix_ms.min(tip.timestamp_ms);
        PrunePolicy {
            min_timestamp_ms: self
                .max_payload_age
                .map(|age| unix_ms.saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX))),
            max_size_bytes: self.max_payload_bytes,
        }
    }

    /// Returns the height from which the prune policy keeps the payloads local, missing ones included.
    pub fn find_min_retained_height(
        &self,
        services: &Services,
        now: Now,
    ) -> Result<Height, StorageError> {
        let block_store = &services.block_store;
        let tip = block_store.get_tip();
        let policy = self.get_prune_policy(now.unix_ms, &get_latest_header(services));
        if policy == PrunePolicy::default() {
            return Ok(Height(0));
        }
        let height = block_store.find_first_header(|header| {
            policy
                .min_timestamp_ms
                .is_none_or(|min_ms| header.timestamp_ms >= min_ms)
                && policy
                    .max_size_bytes
                    .is_none_or(|max_bytes| estimate_payload_bytes(header, &tip) < max_bytes)
        })?;
        let oldest_snapshot = services.snapshots.get_oldest_retained_height();
        Ok(height
            .max(block_store.get_prune_height())
            .min(oldest_snapshot.unwrap_or_default()))
    }
}

/// Returns the latest header that is known to be final. While catch-up waits for space, the tip does not
/// advance, so its time would select nothing to prune.
fn get_latest_header(services: &Services) -> Header {
    let (tip, target) = (
        services.block_store.get_tip(),
        services.highest_target.lock().clone(),
    );
    let target = target.filter(|target| target.header.height > tip.height);
    target.map_or(tip, |target| target.header.clone())
}

/// Returns about the size that a scrub pass reads.
fn get_history_bytes(block_store: &BlockStore) -> u64 {
    block_store.get_segment_bytes() + block_store.get_durable_height().0 * HEADER_BYTES as u64
}

pub struct Archiver {
    config: ArchiverConfig,
    services: Arc<Services>,
    /// `None` in a follower, which has no WAL.
    wal: Option<(WalReleaser, RestartFiles)>,
    stored_process_ids: ProcessIds,
    next_flush_at: Duration,
    /// [`get_history_bytes`] after the previous scrub and pruning.
    history_bytes: u64,
    /// Computed checkpoints without a snapshot, by height. The first one is being written if it is final.
    checkpoints: Vec<Checkpoint>,
    written_chunk_count: usize,
    /// The start of the previous step, if that wrote a chunk of an incomplete snapshot.
    chunk_started_at: Option<Duration>,
}

impl Archiver {
    pub(crate) fn new(
        config: ArchiverConfig,
        own_id: ValidatorId,
        services: Arc<Services>,
        wal: Option<&Wal>,
        now: Now,
    ) -> Self {
        let phase = config.flush_interval * (own_id.0 % FLUSH_PHASE_COUNT) / FLUSH_PHASE_COUNT;
        let stored_process_ids = services.peer_process_ids.lock().clone();
        Self {
            config,
            history_bytes: get_history_bytes(&services.block_store),
            services,
            wal: wal.map(|wal| (wal.get_releaser(), wal.get_restart_files())),
            stored_process_ids,
            next_flush_at: now.monotonic + phase,
            checkpoints: Vec::new(),
            written_chunk_count: 0,
            chunk_started_at: None,
        }
    }

    pub fn config(&self) -> ArchiverConfig {
        self.config
    }

    /// Takes the result of a checkpoint job. It becomes a snapshot if its block becomes final.
    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint) {
        // Higher checkpoints can belong to an abandoned chain, and must not delay this one.
        let index = self
            .checkpoints
            .partition_point(|other| other.height() <= checkpoint.height());
        self.checkpoints.insert(index, checkpoint);
        if index == 0 {
            self.written_chunk_count = 0;
        }
    }

    /// Does the work that is due, and returns the monotonic time of the next step.
    pub fn step(&mut self, now: Now) -> Result<Duration, StorageError> {
        if let Some(started_at) = self.chunk_started_at.take() {
            let idle_duration = (now.monotonic - started_at) * CHUNK_IDLE_RATIO;
            let max_duration = self.config.step_interval;
            return Ok(now.monotonic + idle_duration.max(MIN_CHUNK_INTERVAL).min(max_duration));
        }
        let block_store = &self.services.block_store.clone();
        // The store measures delays in these steps, so their rate must not grow with the load.
        if now.monotonic >= self.next_flush_at {
            self.next_flush_at = now.monotonic + self.config.flush_interval;
            self.services.snapshots.recheck_suspended_snapshots();
            block_store.recheck_unavailable_data()?;
            self.flush()?;
            let pass_fraction = self
                .config
                .flush_interval
                .div_duration_f64(MAX_SCRUB_PASS_DURATION);
            let pass_bytes = (self.history_bytes as f64 * pass_fraction) as u64;
            self.scrub_history(self.config.scrub_bytes_per_flush.max(pass_bytes))?;
            self.prune_payloads(now)?;
            self.history_bytes = get_history_bytes(block_store);
            self.services.snapshots.remove_obsolete_snapshots()?;
        } else if block_store.get_unflushed_bytes() >= self.config.flush_threshold_bytes {
            block_store.flush()?;
            self.scrub_history(0)?;
        }
        // Backfill also flushes the store, which keeps it below `flush_threshold_bytes`.
        self.release_wal_records();
        self.write_snapshots()?;
        self.services.evidence.flush()?;
        self.save_process_ids()?;
        if self.written_chunk_count > 0 {
            // An immediate step measures the duration of this one.
            self.chunk_started_at = Some(now.monotonic);
            return Ok(now.monotonic);
        }
        Ok(now.monotonic + self.config.step_interval)
    }

    /// Scrubs `min_bytes`, and more for the growth since the previous call.
    fn scrub_history(&mut self, min_bytes: u64) -> Result<(), StorageError> {
        let block_store = &self.services.block_store;
        let previous_bytes =
            std::mem::replace(&mut self.history_bytes, get_history_bytes(block_store));
        let growth_bytes = self.history_bytes.saturating_sub(previous_bytes);
        if self.config.scrub_bytes_per_flush > 0 {
            block_store
                .scrub(min_bytes + MAX_SCRUB_STEP_BYTES.min(SCRUB_GROWTH_RATIO * growth_bytes))?;
        }
        Ok(())
    }

    /// Stores the peers' process IDs for a restart report, if they have changed.
    pub fn save_process_ids(&mut self) -> Result<(), StorageError> {
        let ids = self.services.peer_process_ids.lock().clone();
        if let Some((_, restart_files)) = &self.wal
            && ids != self.stored_process_ids
        {
            restart_files.write_peer_process_ids(&ids)?;
            self.stored_process_ids = ids;
        }
        Ok(())
    }

    /// Makes the finalized blocks durable in the block store, and releases their WAL records.
    pub fn flush(&self) -> Result<(), StorageError> {
        self.services.block_store.flush()?;
        self.release_wal_records();
        Ok(())
    }

    fn release_wal_records(&self) {
        let durable_tip = self.services.block_store.get_durable_tip();
        if let Some((releaser, _)) = &self.wal {
            releaser.release(get_retention_key((durable_tip.epoch, durable_tip.view)));
        }
    }

    /// Keeps the payloads that a restart or a peer replays from the older snapshot.
    fn prune_payloads(&self, now: Now) -> Result<(), StorageError> {
        let block_store = &self.services.block_store;
        let tip = block_store.get_tip();
        let policy = self
            .config
            .get_prune_policy(now.unix_ms, &get_latest_header(&self.services));
        // A peer cannot authenticate a snapshot before a final header contains its state root.
        let oldest_snapshot = self.services.snapshots.get_oldest_retained_height();
        let min_retained_height = oldest_snapshot
            .filter(|&height| height <= tip.checkpoint_height)
            .unwrap_or_default();
        let previous_height = block_store.get_prune_height().0;
        let prune_height = block_store.prune_payloads(policy, min_retained_height)?.0;
        if prune_height > previous_height {
            tracing::info!(previous_height, prune_height, "pruned payloads");
        }
        Ok(())
    }

    /// Writes one chunk, or whole snapshots while later checkpoints wait in memory.
    fn write_snapshots(&mut self) -> Result<(), StorageError> {
        let Services {
            block_store,
            snapshots,
            ..
        } = &*self.services;
        while let Some(checkpoint) = self
            .checkpoints
            .first()
            .filter(|checkpoint| checkpoint.height() <= block_store.get_tip().height)
        {
            let height = checkpoint.height();
            let final_header = block_store.get_header(height)?.into_option();
            let is_final = final_header.as_ref() == Some(checkpoint.manifest().header());
            if is_final
                && snapshots
                    .list_heights()
                    .last()
                    .is_none_or(|&latest| latest < height)
            {
                while let Some(chunk) = checkpoint.get_chunk(self.written_chunk_count) {
                    snapshots.write_chunk(height, self.written_chunk_count as u32, &chunk)?;
                    self.written_chunk_count += 1;
                    if self.checkpoints.len() == 1
                        && self.written_chunk_count < checkpoint.chunk_count()
                    {
                        return Ok(());
                    }
                }
                self.flush()?;
                let manifest = checkpoint.manifest().to_bytes();
                match snapshots.commit_snapshot(height, &manifest, checkpoint.chunk_count() as u32)
                {
                    // Catch-up abandoned a download of the same height and removed its files.
                    Err(StorageError::MissingChunk { .. }) => {
                        self.written_chunk_count = 0;
                        return Ok(());
                    }
                    result => result?,
                }
            }
            self.checkpoints.remove(0);
            self.written_chunk_count = 0;
        }
        Ok(())
    }
}
