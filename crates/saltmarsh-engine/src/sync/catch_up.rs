//! Brings the tip and the ledger up to a verified finalization, by blocks or by a snapshot.
//!
//! Peers' claims decide only when to ask, and whom. Only a verified certificate sets the target.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_storage::Result;
use saltmarsh_types::{
    Finalization, HEADER_BYTES, Header, Height, RateLimit, TokenBucket, ValidatorSet,
};

use super::block_window::{BlockWindow, build_range_task};
use super::import::{ImportContent, ImportPermits, MAX_PENDING_IMPORTS};
use super::message::Request;
use super::requester::{PeerRecord, Purpose, Requester, Task};
use super::snapshot_download::SnapshotDownload;
use super::verify::{Anchor, Verified};
use super::{
    Step, SyncConfig, SyncPhase, SyncProgress, estimate_payload_bytes, store_finalization,
};
use crate::Services;

/// Time between steps while the consensus thread has an import.
const IMPORT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Each abandoned snapshot doubles the next one's timeout, at most this many times.
const MAX_SNAPSHOT_TIMEOUT_EXPONENT: u32 = 4;
/// Blocks at a shorter interval count as fractions towards `snapshot_threshold_blocks`.
const MIN_FULL_BLOCK_INTERVAL_MS: u64 = 200;
/// A validator that lacks at most this many transfers, which are under 30 MB in any scheme, catches up
/// even on a full disk. Its vote can be needed, and the chain hardly grows while all disks are full.
const MAX_SHORT_CATCH_UP_TRANSFERS: u64 = 10_000;

/// The state that exists only while the validator is known to be behind.
#[derive(Default)]
struct Download {
    window: BlockWindow,
    snapshot: Option<SnapshotDownload>,
    /// Whether `snapshot` precedes the latest checkpoint, whose snapshot the peers have refused.
    is_snapshot_fallback: bool,
    abandoned_snapshot_count: u32,
    /// The last finalization of the tip's epoch, if the target is in a later one.
    epoch_end: Option<Arc<Finalization>>,
    /// The target that a renewal has replaced, until its block is queued for import. The tip
    /// therefore gets a finalization even if it never reaches the latest target.
    previous_target: Option<Arc<Finalization>>,
    progressed_at: Duration,
    /// Whether `stall_timeout` has ever passed without progress.
    has_stalled: bool,
    /// Whether the tip is known to be an ancestor of the target.
    is_tip_ancestor: bool,
    needs_newer_target: bool,
    /// When a paused download next renews its target, whose time lets pruning by age continue.
    next_renewal_at: Duration,
    /// Whether the next verified finalization replaces the target even if it is lower.
    accepts_lower_target: bool,
}

/// Whether the blocks up to `anchor` are smaller than a snapshot of the local accounts.
fn are_blocks_smaller(step: &Step, anchor: &Header) -> bool {
    let block_count = anchor.height.0.saturating_sub(step.tip.height.0);
    let payload_bytes = estimate_payload_bytes(&step.tip, anchor)
        .max(block_count.saturating_mul(anchor.payload_size.into()));
    let account_count = step.services.ledger.get_state().account_count();
    payload_bytes.saturating_add(block_count * HEADER_BYTES as u64)
        < u64::from(account_count) * size_of::<u64>() as u64
}

pub(super) struct CatchUp {
    config: SyncConfig,
    /// The latest authenticated validator set.
    validators: ValidatorSet,
    unreported_validators: Option<ValidatorSet>,
    /// The highest verified finalization, until the tip has reached it or a stall replaces it.
    target: Option<Arc<Finalization>>,
    download: Option<Download>,
    /// Since when some peer has continuously claimed a finalization that this validator lacks.
    lagging_since: Option<Duration>,
    /// A credible height more than `max_lag_blocks` above the tip, and when the tip must reach it.
    lag_deadline: Option<(Height, Duration)>,
    /// The tip's height once the pending imports are applied.
    queued_height: Height,
    pub permits: ImportPermits,
    pub received_bytes: TokenBucket,
    pub is_disk_full: bool,
}

impl CatchUp {
    pub fn new(config: SyncConfig, validators: ValidatorSet) -> Self {
        Self {
            config,
            validators,
            unreported_validators: None,
            target: None,
            download: None,
            lagging_since: None,
            lag_deadline: None,
            queued_height: Height(0),
            permits: ImportPermits::default(),
            received_bytes: TokenBucket::default(),
            is_disk_full: false,
        }
    }

    pub fn validators(&self) -> &ValidatorSet {
        &self.validators
    }

    pub fn target(&self) -> Option<&Arc<Finalization>> {
        self.target.as_ref()
    }

    pub fn is_active(&self) -> bool {
        self.download.is_some()
    }

    pub fn report_progress(&self, progress: &mut SyncProgress) {
        progress.target_height = self.target.as_ref().map(|target| target.header.height);
        let snapshot = self
            .download
            .as_ref()
            .and_then(|download| download.snapshot.as_ref());
        (progress.stored_chunk_count, progress.chunk_count) = snapshot
            .map(SnapshotDownload::count_chunks)
            .unwrap_or_default();
        if snapshot.is_some() {
            progress.phase = SyncPhase::Snapshot;
        } else if self.is_active() {
            progress.phase = SyncPhase::Blocks;
        }
    }

    pub fn handle_verified(
        &mut self,
        now: Duration,
        services: &Services,
        purpose: Purpose,
        verified: Verified,
    ) -> Result<()> {
        if let Verified::Finalization(finalization, next_validators) = verified {
            return self.update_target(now, services, finalization, next_validators);
        }
        let Some(download) = &mut self.download else {
            return Ok(());
        };
        if purpose == Purpose::CheckpointHeader {
            if let (Verified::Headers(headers), Some(snapshot)) = (verified, &mut download.snapshot)
                && !snapshot.has_manifest()
                && headers[0].height == snapshot.checkpoint_height()
            {
                download.is_snapshot_fallback = true;
                if headers[0].checkpoint_height > services.ledger.get_finalized_height() {
                    *snapshot = SnapshotDownload::new(now, &headers[0]);
                } else {
                    download.snapshot = None;
                }
            }
            return Ok(());
        }
        download.progressed_at = now;
        match (verified, &mut download.snapshot) {
            (Verified::Blocks(blocks), _) => drop(download.window.insert_blocks(blocks)),
            // The caller has compared the header with the stored one.
            (Verified::Headers(_), _) => download.is_tip_ancestor = true,
            (Verified::Manifest(manifest), Some(snapshot)) => {
                snapshot.set_manifest(now, &services.snapshots, manifest)?
            }
            (
                Verified::Chunk {
                    height,
                    index,
                    chunk,
                },
                Some(snapshot),
            ) => {
                snapshot.store_chunk(now, &services.snapshots, height, index, &chunk)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn update_target(
        &mut self,
        now: Duration,
        services: &Services,
        finalization: Arc<Finalization>,
        next_validators: Option<ValidatorSet>,
    ) -> Result<()> {
        if finalization.header.epoch != self.validators.epoch() {
            return Ok(());
        }
        if let Some(download) = &mut self.download {
            if std::mem::take(&mut download.accepts_lower_target) {
                (self.target, download.previous_target) = (None, None);
            }
            if download.previous_target.is_none() && next_validators.is_none() {
                download.previous_target = self.target.clone();
            }
            download.needs_newer_target &= next_validators.is_some();
            if next_validators.is_some() {
                download.progressed_at = now;
            }
        }
        // Transitions go to disk, so memory does not grow with the number of missed epochs.
        if let Some(validators) = next_validators {
            store_finalization(services, finalization.clone(), Some(validators.clone()))?;
            self.unreported_validators = Some(validators.clone());
            self.validators = validators;
        }
        for target in [&mut self.target, &mut *services.highest_target.lock()] {
            target.take_if(|target| target.header.height < finalization.header.height);
            target.get_or_insert_with(|| finalization.clone());
        }
        Ok(())
    }

    pub fn step(&mut self, step: &mut Step, requester: &mut Requester) -> Result<()> {
        step.output.validator_set = self.unreported_validators.take();
        if step.validators.epoch() > self.validators.epoch() {
            self.validators = step.validators.clone();
        }
        if step.pending_import_count == 0 || self.queued_height < step.tip.height {
            self.queued_height = step.tip.height;
        }
        self.target
            .take_if(|target| target.header.height < step.get_uncertified_height());

        let mut needs_target = self.detect_lag(step) && self.target.is_none();
        let mut tasks = Vec::new();
        if self.target.is_some() || step.find_replay_gap().is_some() || step.is_replay_pruned()? {
            let mut download = self.download.take().unwrap_or_else(|| {
                let target_height = self.target.as_ref().map(|target| target.header.height.0);
                tracing::info!(
                    height = step.ledger_height.0,
                    target_height,
                    "catch-up started"
                );
                Download {
                    progressed_at: step.now,
                    ..Download::default()
                }
            });
            let is_paused = self.is_paused(step);
            if is_paused {
                // A pause is no stall, which would start a snapshot download.
                download.progressed_at = step.now;
                if step.now >= download.next_renewal_at {
                    download.next_renewal_at = step.now + self.config.stall_timeout;
                    download.needs_newer_target = true;
                }
            }
            if step.now
                >= download.progressed_at.max(step.tip_changed_at) + self.config.stall_timeout
            {
                download.progressed_at = step.now;
                download.has_stalled = true;
                download.needs_newer_target = true;
                if self.should_try_lower_target(step) {
                    download.accepts_lower_target = true;
                    // The lower target may precede a transition that is already authenticated.
                    self.validators = step.validators.clone();
                    requester.deprioritize_target_source(step.now);
                }
            }
            // The choice between blocks and a snapshot waits for a recent target.
            let is_target_old = step
                .credible_height
                .0
                .saturating_sub(self.get_target_height(step).0)
                > self
                    .config
                    .snapshot_threshold_blocks
                    .max(self.config.max_lag_blocks);
            // A transition does not show how far ahead its source is, or which snapshots it keeps.
            let is_target_transition = self
                .target
                .as_ref()
                .is_some_and(|target| target.header.is_epoch_boundary());
            needs_target |= is_target_old || is_target_transition || download.needs_newer_target;
            if !is_paused
                && (!is_target_old || download.has_stalled || download.snapshot.is_some())
                && step.services.confirm_incarnation(&self.validators)
            {
                tasks = self.advance_download(step, requester, &mut download)?;
            }
            needs_target |= self.should_renew_target(step, &download);
            self.download = Some(download);
        } else if self.download.take().is_some() {
            tracing::info!(height = step.tip.height.0, "catch-up reached its target");
        }

        if needs_target {
            self.request_target(step, requester);
        }
        if self.permits.get_pending_count() > 0 || step.pending_import_count > 0 {
            step.schedule_step(step.now + IMPORT_POLL_INTERVAL);
        }
        let (rate, burst) = (
            self.config.download_bytes_per_second,
            self.config.max_import_bytes as u64,
        );
        self.received_bytes
            .set_limit(RateLimit::new(rate, burst), step.now);
        if let Some(resume_at) = self.received_bytes.get_refill_time(1, step.now) {
            step.schedule_step(resume_at);
            return Ok(());
        }
        for task in &tasks {
            requester.request_task(step, task);
        }
        Ok(())
    }

    fn is_paused(&self, step: &Step) -> bool {
        let max_count = step.tip.total_transfer_count + MAX_SHORT_CATCH_UP_TRANSFERS;
        self.is_disk_full
            && (self.target.as_ref())
                .is_some_and(|target| target.header.total_transfer_count > max_count)
    }

    fn get_target_height(&self, step: &Step) -> Height {
        self.target
            .as_ref()
            .map_or(step.tip.height, |target| target.header.height)
    }

    /// Whether the window is about to drain while f + 1 peers are well beyond the target.
    fn should_renew_target(&self, step: &Step, download: &Download) -> bool {
        let height = self.get_target_height(step);
        download.previous_target.is_none()
            && download.window.has_planned(height)
            && step.credible_height.0 > height.0 + self.config.max_lag_blocks
    }

    /// Whether a peer claims a useful height below the target, while at most f claim the target.
    /// Those may have failed, and the others may need this validator's vote to reach the target.
    fn should_try_lower_target(&self, step: &Step) -> bool {
        let heights = step.get_uncertified_height()..self.get_target_height(step);
        step.credible_height < heights.end
            && step.claims.values().any(|height| heights.contains(height))
    }

    /// Whether peers' claims justify a request. While the tip advances, f peers cannot cause one.
    fn detect_lag(&mut self, step: &mut Step) -> bool {
        let is_far_behind = self.detect_credible_lag(step);
        let uncertified_height = step.get_uncertified_height();
        if step
            .claims
            .values()
            .all(|&height| height < uncertified_height)
        {
            self.lagging_since = None;
            return false;
        }
        let lagging_since = *self.lagging_since.get_or_insert(step.now);
        // Consensus gets time to repair a new lag, unless a peer has left the epoch.
        let stalled_since = if step.max_claimed_epoch > step.validators.epoch() {
            step.tip_changed_at
        } else {
            lagging_since.max(step.tip_changed_at)
        };
        !step.is_tip_certified
            || step.credible_epoch > step.validators.epoch()
            || is_far_behind
            || step.now >= stalled_since + self.config.lag_timeout
    }

    /// Whether f + 1 peers are further ahead than propagation explains, at any block interval.
    fn detect_credible_lag(&mut self, step: &mut Step) -> bool {
        let lead_blocks = step.credible_height.0.saturating_sub(step.tip.height.0);
        self.lag_deadline.take_if(|(height, _)| {
            *height <= step.tip.height || lead_blocks <= self.config.max_lag_blocks
        });
        if lead_blocks <= self.config.max_lag_blocks {
            return false;
        }
        let (_, deadline) = *self.lag_deadline.get_or_insert((
            step.credible_height,
            step.now + self.config.max_lag_duration,
        ));
        if step.now < deadline {
            step.schedule_step(deadline);
        }
        // A running download is evidence enough that this validator is behind.
        step.now >= deadline || lead_blocks > self.config.max_pipeline_blocks || self.is_active()
    }

    fn request_target(&self, step: &mut Step, requester: &mut Requester) {
        let accepts_lower_target = self
            .download
            .as_ref()
            .is_some_and(|download| download.accepts_lower_target);
        let useful_height = self
            .target
            .as_ref()
            .filter(|_| !accepts_lower_target)
            .map_or(step.get_uncertified_height(), |target| {
                target.header.height.next()
            });
        // Peers at the credible height come first, so that a faulty peer cannot slow catch-up down
        // with valid but old finalizations.
        for min_peer_height in [useful_height.max(step.credible_height), useful_height] {
            let tasks = step.claims.keys().map(|&peer| {
                // The latest finalization of a peer that refused may be below the height that it claims.
                let min_height = match requester.get_record(peer, Purpose::Target) {
                    Some(record) if record.failure_count > 0 => useful_height,
                    _ => min_peer_height,
                };
                let task = Task {
                    purpose: Purpose::Target,
                    request: Request::Finalization {
                        epoch: self.validators.epoch(),
                        min_height,
                    },
                    anchor: Anchor::Validators(self.validators.clone()),
                    min_peer_height,
                };
                (peer, task)
            });
            let tasks = tasks.collect();
            requester.request_any_task(step, &tasks);
        }
    }

    /// Emits the imports that are ready, and returns what remains to be downloaded.
    fn advance_download(
        &mut self,
        step: &mut Step,
        requester: &Requester,
        download: &mut Download,
    ) -> Result<Vec<Task>> {
        self.select_snapshot(step, requester, download);
        let ancestor_task = self.plan_ancestor_task(step, requester, download);
        if self.permits.get_pending_count() < MAX_PENDING_IMPORTS
            && ancestor_task.is_none()
            && let Some(snapshot) = download.snapshot.take_if(|snapshot| snapshot.is_complete())
        {
            let height = snapshot.checkpoint_height();
            if let Some(content) = snapshot.commit_snapshot(step.services)? {
                self.emit_import(step, height, content);
            }
            return Ok(Vec::new());
        }
        let window_size = requester.window_size();
        let mut tasks = Vec::from_iter(ancestor_task);
        if let Some(snapshot) = &download.snapshot {
            // Peers write a large snapshot after its root is final, and keep the previous one.
            if !download.is_snapshot_fallback && snapshot.is_refused(step, requester) {
                let (purpose, height) = (Purpose::CheckpointHeader, snapshot.checkpoint_height());
                let anchor = snapshot.anchor().clone();
                tasks.push(build_range_task(
                    &self.config,
                    purpose,
                    height,
                    height,
                    anchor,
                ));
            }
            tasks.extend(snapshot.list_tasks(window_size));
        }
        if (download.snapshot.is_none() || download.has_stalled)
            && let Some(anchor) = self.find_epoch_target(step, download)?
        {
            self.emit_block_imports(step, download, &anchor);
            let next_height = self.queued_height.next();
            tasks.extend(download.window.plan_tasks(
                &self.config,
                &requester.download_rate,
                window_size,
                next_height..=anchor.header.height,
                &step.tip,
                &anchor.header,
            ));
        }
        Ok(tasks)
    }

    /// A snapshot must not replace the state of a forked chain. If an honest peer cannot supply the
    /// header that would show a fork, the snapshot is installed after a stall, and backfill finds the fork.
    fn plan_ancestor_task(
        &self,
        step: &Step,
        requester: &Requester,
        download: &Download,
    ) -> Option<Task> {
        let (anchor, height) = (&self.target.as_ref()?.header, step.tip.height);
        let min_height = anchor.height.previous();
        let is_refused =
            requester.is_refused(step, Purpose::Ancestor, min_height, PeerRecord::has_refused);
        let is_needed = download.snapshot.is_some()
            && (Height(1)..anchor.height).contains(&height)
            && !download.is_tip_ancestor
            && !(download.has_stalled && is_refused);
        is_needed.then(|| {
            build_range_task(
                &self.config,
                Purpose::Ancestor,
                height,
                height,
                Arc::new(anchor.clone()),
            )
        })
    }

    /// Starts, replaces or cancels the snapshot download.
    fn select_snapshot(&self, step: &Step, requester: &Requester, download: &mut Download) {
        let state_height = if step.pending_import_count > 0 {
            self.queued_height
        } else {
            step.ledger_height
        };
        let anchor = self
            .target
            .as_ref()
            .map_or(&step.tip, |target| &target.header);
        download
            .snapshot
            .take_if(|snapshot| snapshot.checkpoint_height() <= state_height);
        let skipped_count = anchor.checkpoint_height.0.saturating_sub(state_height.0);
        if let Some(snapshot) = download
            .snapshot
            .as_mut()
            .filter(|snapshot| !snapshot.has_manifest())
        {
            // Peers may have removed this snapshot, and a newer one discards no progress.
            let (height, parameters) = (
                snapshot.checkpoint_height(),
                step.services.genesis.parameters(),
            );
            let next_root_height = anchor.checkpoint_height.0
                + parameters.checkpoint_interval_blocks
                + parameters.checkpoint_delay_blocks;
            download.needs_newer_target |=
                step.credible_height.0 >= next_root_height.max(anchor.height.next().0);
            if height < anchor.checkpoint_height
                && !requester.expects_response(step, Request::Manifest(height))
                && (!download.is_snapshot_fallback || snapshot.is_refused(step, requester))
            {
                download.is_snapshot_fallback = false;
                *snapshot = SnapshotDownload::new(step.now, anchor);
            }
        }
        let should_start = match &download.snapshot {
            _ if skipped_count == 0 => false,
            Some(snapshot) => {
                let exponent = download
                    .abandoned_snapshot_count
                    .min(MAX_SNAPSHOT_TIMEOUT_EXPONENT);
                snapshot.checkpoint_height() != anchor.checkpoint_height
                    && step.now
                        >= snapshot.progressed_at + self.config.stall_timeout * (1 << exponent)
            }
            None => {
                let spanned_ms = anchor.timestamp_ms.saturating_sub(step.tip.timestamp_ms);
                let weighted_count = if state_height < step.tip.height {
                    skipped_count
                } else {
                    skipped_count.min(spanned_ms / MIN_FULL_BLOCK_INTERVAL_MS)
                };
                let is_faster = weighted_count >= self.config.snapshot_threshold_blocks
                    && !download.is_snapshot_fallback
                    && (state_height < step.tip.height || !are_blocks_smaller(step, anchor));
                is_faster
                    || download.has_stalled
                    || requester
                        .list_pruned_claims(Purpose::Blocks, state_height.next())
                        .len()
                        > step.max_faulty
            }
        };
        if should_start {
            download.is_snapshot_fallback = false;
            let abandoned = download
                .snapshot
                .replace(SnapshotDownload::new(step.now, anchor));
            download.abandoned_snapshot_count += u32::from(abandoned.is_some());
        }
    }

    /// Returns the highest verified finalization in the epoch of the tip's child.
    fn find_epoch_target(
        &mut self,
        step: &Step,
        download: &mut Download,
    ) -> Result<Option<Arc<Finalization>>> {
        let epoch = if step.tip.is_epoch_boundary() {
            step.tip.epoch.next()
        } else {
            step.tip.epoch
        };
        if self
            .target
            .as_ref()
            .is_none_or(|target| target.header.epoch <= epoch)
        {
            return Ok(self.target.clone());
        }
        if download
            .epoch_end
            .as_ref()
            .is_none_or(|end| end.header.epoch != epoch)
        {
            download.epoch_end = step
                .services
                .block_store
                .get_epoch_finalization(epoch)?
                .into_option();
        }
        if download.epoch_end.is_none() {
            // The stored transition is damaged, so the transitions are downloaded again.
            self.validators = step.validators.clone();
            self.target = None;
        }
        Ok(download.epoch_end.clone())
    }

    fn emit_block_imports(
        &mut self,
        step: &mut Step,
        download: &mut Download,
        anchor: &Arc<Finalization>,
    ) {
        if step.pending_import_count == 0 {
            if step.ledger_height < step.tip.height {
                return;
            }
            if anchor.header.height == step.tip.height {
                let content = ImportContent::Blocks(Vec::new(), Some(anchor.clone()));
                return self.emit_import(step, anchor.header.height, content);
            }
        }
        loop {
            let heights = self.queued_height.next()..anchor.header.height;
            (download.previous_target).take_if(|target| !heights.contains(&target.header.height));
            if self.permits.get_pending_count() >= MAX_PENDING_IMPORTS {
                break;
            }
            let end = download.previous_target.as_ref().unwrap_or(anchor);
            let heights = heights.start..=end.header.height;
            let blocks = download.window.take_blocks(&self.config, heights);
            let Some(height) = blocks.last().map(|block| block.header.height) else {
                break;
            };
            let finalization = (height == end.header.height).then(|| end.clone());
            self.emit_import(step, height, ImportContent::Blocks(blocks, finalization));
        }
    }

    pub fn emit_import(&mut self, step: &mut Step, height: Height, content: ImportContent) {
        self.queued_height = self.queued_height.max(height);
        step.output
            .imports
            .push(self.permits.create_import(content));
    }
}
