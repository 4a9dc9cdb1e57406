//! Decides what to upload, to verify, to prune and to recover from the archive next.

mod certificates;
mod repair;
mod upload;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::{Epoch, Height, RestartHistory};

use self::upload::Upload;
use super::identity::Identity;
use super::incarnation::store_history;
use super::{ArchiveState, IndexFileId, ObjectStore, get_window_heights};
use crate::block_store::commit::{clip_ranges, contains_all, subtract_ranges};
use crate::block_store::{BlockStore, State};
use crate::{IndexWindow, Result};

/// Damage that a read has found must persist for this many flushes before objects are replaced,
/// because an operator may be copying them.
const REPAIR_DELAY_STEPS: u64 = 12;

/// Keeps the archive of one store complete. One thread owns it.
pub struct ArchiveWriter {
    store: BlockStore,
    objects: Arc<dyn ObjectStore>,
    /// As of the latest successful step.
    identity: Option<Identity>,
    /// The windows whose work has failed. They wait until there is no other work.
    failed_heights: RangeSet<u64>,
    /// The windows whose upload has found some data to be missing or damaged.
    incomplete_heights: RangeSet<u64>,
    /// The windows with pruned or missing data that the archive could not supply.
    unrecoverable_heights: RangeSet<u64>,
    /// The windows that [`Task::Inspect`] has read.
    inspected_heights: RangeSet<u64>,
    /// The step count at which each damaged window is repaired, by its first height.
    repair_steps: BTreeMap<u64, u64>,
    /// The windows whose catalogs are yet to be compared with a listing of this archive.
    unlisted_heights: RangeSet<u64>,
    is_backfill_stalled: bool,
    is_disk_space_low: bool,
}

/// Each range is one window.
enum Task {
    /// Reads back the blocks of a segment that the prune policy has selected.
    Verify(RangeSet<u64>),
    Upload(Range<u64>),
    MoveIndexFile(IndexFileId),
    PruneWindow(Range<u64>),
    /// Builds catalogs for pruned or missing blocks.
    Recover(Range<u64>),
    /// Copies missing headers and payloads, which no peer supplies, to the store.
    Restore(Range<u64>),
    /// Reads every block of a window in which a read has failed.
    Inspect(Range<u64>),
    Repair(Range<u64>),
    CompareListing(Range<u64>),
}

impl Task {
    fn list_windows(&self) -> RangeSet<u64> {
        match self {
            Self::Verify(heights) => extend_to_windows(heights),
            Self::MoveIndexFile(file) => [get_window_heights(file.first_height)].into(),
            Self::Upload(heights)
            | Self::PruneWindow(heights)
            | Self::Recover(heights)
            | Self::Restore(heights)
            | Self::Inspect(heights)
            | Self::Repair(heights)
            | Self::CompareListing(heights) => [heights.clone()].into(),
        }
    }
}

/// Returns the heights of every window that overlaps `heights`.
fn extend_to_windows(heights: &RangeSet<u64>) -> RangeSet<u64> {
    let ranges = heights.iter();
    ranges
        .map(|range| get_window_heights(range.start).start..get_window_heights(range.end - 1).end)
        .collect()
}

/// Returns the windows that overlap `heights`, in ascending order.
fn list_windows(heights: &RangeSet<u64>) -> impl DoubleEndedIterator<Item = Range<u64>> + use<> {
    const BLOCK_COUNT: u64 = IndexWindow::BLOCK_COUNT;
    let ranges = extend_to_windows(heights).into_iter();
    ranges
        .flat_map(|range| range.start / BLOCK_COUNT..range.end / BLOCK_COUNT)
        .map(|index| get_window_heights(index * BLOCK_COUNT))
}

impl ArchiveState {
    /// Returns the heights of durable windows that have no catalog.
    fn list_unarchived_heights(&self, state: &State) -> RangeSet<u64> {
        let sealed_heights = 0..get_window_heights(state.durable_tip.height.next().0).start;
        self.heights.gaps(&sealed_heights).collect()
    }

    /// Returns the local heights that the archive lacks, unless more of their window is about to return.
    fn list_uploadable_heights(&self, state: &State) -> RangeSet<u64> {
        let heights = &self.list_unarchived_heights(state) | &self.lost_heights;
        &subtract_ranges(&heights, &self.list_returning_windows(state))
            & &state.chain.list_stored_payloads()
    }

    /// Returns the windows with pruned payloads that the archive lacks, while such payloads return.
    fn list_returning_windows(&self, state: &State) -> RangeSet<u64> {
        if !state.recheck.is_regaining_payloads() {
            return RangeSet::new();
        }
        let heights = &self.list_unarchived_heights(state) | &self.lost_heights;
        extend_to_windows(&(&heights & &state.chain.pruned_payloads))
    }

    /// Returns the heights without a catalog whose payloads only the archive is to have.
    fn list_recoverable_heights(
        &self,
        state: &State,
        min_retained_height: Height,
    ) -> RangeSet<u64> {
        let prunable_heights = 0..get_window_heights(min_retained_height.0).start;
        let missing_heights = clip_ranges(&state.chain.missing_payloads, &prunable_heights);
        &self.list_unarchived_heights(state) & &(&missing_heights | &state.chain.pruned_payloads)
    }
}

impl ArchiveWriter {
    pub fn new(store: &BlockStore, objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            store: BlockStore(store.0.clone(), None),
            objects,
            identity: None,
            failed_heights: RangeSet::new(),
            incomplete_heights: RangeSet::new(),
            unrecoverable_heights: RangeSet::new(),
            inspected_heights: RangeSet::new(),
            repair_steps: BTreeMap::new(),
            unlisted_heights: RangeSet::new(),
            is_backfill_stalled: false,
            is_disk_space_low: false,
        }
    }

    /// While `is_low` holds, no payload is copied from the archive to the store.
    pub fn set_low_disk_space(&mut self, is_low: bool) {
        if std::mem::replace(&mut self.is_disk_space_low, is_low) != is_low {
            self.unrecoverable_heights.clear();
        }
    }

    /// Makes later steps look again for the blocks that neither the store nor the archive had.
    pub fn retry_skipped_heights(&mut self) {
        self.failed_heights.clear();
        self.incomplete_heights.clear();
        self.unrecoverable_heights.clear();
        self.inspected_heights.clear();
    }

    /// Does the most urgent work on one window or segment, and returns whether there was any. An
    /// error loses nothing, and a later step repeats that work after all other.
    ///
    /// Missing payloads below `min_retained_height` that the archive has become pruned, so that
    /// backfill does not download them. A window below it is pruned once all its payloads are.
    pub fn step(&mut self, min_retained_height: Height) -> Result<bool> {
        if self.identity.is_none() {
            self.identify_archive()?;
        }
        let is_stalled = self.store.0.state.lock().recheck.is_backfill_stalled();
        if !std::mem::replace(&mut self.is_backfill_stalled, is_stalled) && is_stalled {
            self.incomplete_heights.clear();
            self.unrecoverable_heights.clear();
        }
        let Some(task) = self.select_task(min_retained_height)? else {
            self.failed_heights.clear();
            return Ok(false);
        };
        let identity = self.identify_archive()?;
        let result = self.run_task(&task, identity, min_retained_height);
        if result.is_err() {
            self.failed_heights.extend(task.list_windows());
        }
        result.map(|()| true)
    }

    pub(super) fn restart_history(&self) -> Arc<RestartHistory> {
        self.store.restart_history()
    }

    /// Returns the object store after checking that it is this store's archive.
    pub(super) fn get_identified_objects(&mut self) -> Result<&dyn ObjectStore> {
        self.identify_archive()?;
        Ok(&*self.objects)
    }

    /// The catalogs may describe another archive, or an earlier state of this one, so a new
    /// identity starts their comparison.
    fn identify_archive(&mut self) -> Result<Identity> {
        let objects = &*self.objects;
        if let Some(identity) = self.identity
            && identity
                .check_archive(&self.store.0.archive, objects)
                .is_ok()
        {
            return Ok(identity);
        }
        let store = &self.store;
        let identity = store
            .0
            .archive
            .identify(objects, || store.list_only_archived_heights())?;
        if self.identity == Some(identity) {
            return Ok(identity);
        }
        store_history(objects, &self.store.0.restart_history)?;
        let listed_heights = self.list_archived_heights()?;
        let transition_heights = self.store.list_pruned_transition_heights()?;
        let archive = &mut *self.store.0.archive.lock_state();
        let absent_heights = subtract_ranges(&archive.pruned_headers, &listed_heights);
        self.repair_steps
            .extend(list_windows(&absent_heights).map(|heights| (heights.start, 0)));
        self.unlisted_heights = &subtract_ranges(&archive.heights, &archive.pruned_headers)
            | &extend_to_windows(&(&transition_heights & &listed_heights));
        Ok(*self.identity.insert(identity))
    }

    /// Returns the heights of the windows that have a directory in the archive.
    fn list_archived_heights(&self) -> Result<RangeSet<u64>> {
        let windows = self
            .store
            .0
            .archive
            .list_windows(&*self.objects)?
            .into_iter();
        Ok(windows
            .map(|window| get_window_heights(window.heights().start.0))
            .collect())
    }

    fn select_task(&self, min_retained_height: Height) -> Result<Option<Task>> {
        let index_files = self.store.list_pruned_index_files()?;
        let (state, archive) = &self.store.lock_states();
        let chain = &state.chain;
        let list_pending = |heights: &RangeSet<u64>, skipped_heights: &RangeSet<u64>| {
            let excluded_heights = skipped_heights | &self.failed_heights;
            list_windows(&subtract_ranges(heights, &excluded_heights))
        };
        // Waiting for backfill gives every validator the same objects.
        let omit_awaited = |heights, missing_heights| match self.is_backfill_stalled {
            true => heights,
            false => subtract_ranges(&heights, &extend_to_windows(missing_heights)),
        };
        let missing_heights = &chain.missing_headers | &chain.missing_payloads;
        let local_heights = omit_awaited(archive.list_uploadable_heights(state), &missing_heights);
        let absent_heights = archive.list_recoverable_heights(state, min_retained_height);
        let absent_heights = omit_awaited(absent_heights, &chain.missing_headers);
        let damaged_heights = &archive.unreadable_heights | &archive.lost_heights;
        let mut index_files = index_files.into_iter();
        let mut tasks = [
            self.select_heights_to_verify(archive).map(Task::Verify),
            (list_pending(&local_heights, &self.incomplete_heights).next()).map(Task::Upload),
            (index_files.find(|file| !self.failed_heights.contains(&file.first_height)))
                .map(Task::MoveIndexFile),
            (self
                .list_prunable_windows(state, archive, min_retained_height)
                .next())
            .map(Task::PruneWindow),
            (list_pending(&absent_heights, &self.unrecoverable_heights).next_back())
                .map(Task::Recover),
            (list_pending(&missing_heights, &self.unrecoverable_heights).next_back())
                .filter(|_| self.is_backfill_stalled)
                .map(Task::Restore),
            (list_pending(&damaged_heights, &self.inspected_heights).next_back())
                .map(Task::Inspect),
            (self.repair_steps.iter())
                .find(|(_, step)| **step <= state.recheck.step_count)
                .map(|(&height, _)| Task::Repair(get_window_heights(height))),
            (list_pending(&self.unlisted_heights, &RangeSet::new()).next_back())
                .map(Task::CompareListing),
        ];
        if !self.failed_heights.is_empty() {
            // All old objects may be unreadable, as after a change of their storage class.
            tasks.swap(0, 1);
        }
        Ok(tasks.into_iter().flatten().next())
    }

    /// Returns the heights of a segment for whose verification pruning waits.
    fn select_heights_to_verify(&self, archive: &ArchiveState) -> Option<RangeSet<u64>> {
        let skipped_heights = &self.incomplete_heights | &self.failed_heights;
        let eligible_heights = subtract_ranges(&archive.heights, &skipped_heights);
        let is_pending = |heights: &&RangeSet<u64>| {
            subtract_ranges(heights, &eligible_heights).is_empty()
                && !subtract_ranges(heights, &archive.verified_heights).is_empty()
        };
        archive.selected_segments.iter().find(is_pending).cloned()
    }

    /// Returns the heights of each window that has one catalog file and no local payload.
    fn list_prunable_windows(
        &self,
        state: &State,
        archive: &ArchiveState,
        min_retained_height: Height,
    ) -> impl Iterator<Item = Range<u64>> {
        let end_height = min_retained_height.min(state.durable_tip.height).0;
        let catalogs = archive.catalogs.iter();
        catalogs
            .map(|(&start, &end)| start..end)
            .take_while(move |heights| heights.end <= end_height)
            .filter(|heights| {
                *heights == get_window_heights(heights.start)
                    && state.chain.are_payloads_pruned(heights.clone())
                    && !self.incomplete_heights.overlaps(heights)
                    && !self.failed_heights.overlaps(heights)
                    && !archive.lost_heights.overlaps(heights)
            })
    }

    fn list_recoverable_heights(&self, min_retained_height: Height) -> RangeSet<u64> {
        let (state, archive) = &self.store.lock_states();
        archive.list_recoverable_heights(state, min_retained_height)
    }

    fn start_upload(&self, identity: Identity, heights: &Range<u64>) -> Result<Upload> {
        Upload::start(&self.store, self.objects.clone(), identity, heights.start)
    }

    fn run_task(
        &mut self,
        task: &Task,
        identity: Identity,
        min_retained_height: Height,
    ) -> Result<()> {
        match task {
            Task::Verify(heights) => self.verify_heights(identity, heights)?,
            Task::Upload(heights) => {
                let absent_heights = self.list_recoverable_heights(min_retained_height);
                let mut upload = self.start_upload(identity, heights)?;
                upload.archive_window(true)?;
                upload.prune_missing_payloads(&absent_heights)?;
                let (state, archive) = &self.store.lock_states();
                if archive.list_uploadable_heights(state).overlaps(heights) {
                    self.incomplete_heights.insert(heights.clone());
                }
            }
            Task::MoveIndexFile(file) => {
                let heights = get_window_heights(file.first_height);
                let mut upload = self.start_upload(identity, &heights)?;
                self.store
                    .0
                    .archive
                    .move_index_file(file, |name, contents| {
                        upload.store_object(name, contents)?;
                        upload.check_identity()
                    })?;
            }
            Task::PruneWindow(heights) => {
                let mut upload = self.start_upload(identity, heights)?;
                let is_pruned = upload.prune_window()?
                    || (upload.archive_window(false)? && upload.prune_window()?);
                if !is_pruned {
                    self.incomplete_heights.insert(heights.clone());
                }
            }
            Task::Recover(heights) => {
                self.recover_window(identity, heights, min_retained_height)?;
            }
            Task::Restore(heights) => {
                let mut upload = self.start_upload(identity, heights)?;
                // With the headers, the next step may find that the payloads need not be local.
                if !upload.restore_headers()? {
                    if !self.is_disk_space_low {
                        upload.restore_payloads()?;
                    }
                    self.unrecoverable_heights.insert(heights.clone());
                }
            }
            Task::Inspect(heights) => {
                if !self.start_upload(identity, heights)?.inspect_window()? {
                    let step = self.store.0.state.lock().recheck.step_count + REPAIR_DELAY_STEPS;
                    self.repair_steps.entry(heights.start).or_insert(step);
                }
                self.inspected_heights.insert(heights.clone());
            }
            Task::Repair(heights) => {
                let upload = self.start_upload(identity, heights);
                let result = upload.and_then(|mut upload| upload.repair_window());
                // Until a repair completes, the blocks that an outage made unreadable count as lost.
                let step = self.store.0.state.lock().recheck.step_count + REPAIR_DELAY_STEPS;
                self.repair_steps.insert(heights.start, step);
                result?;
                self.repair_steps.remove(&heights.start);
            }
            Task::CompareListing(heights) => {
                self.start_upload(identity, heights)?.compare_listing()?;
                self.unlisted_heights.remove(heights.clone());
            }
        }
        Ok(())
    }

    /// Lets the next pruning remove the blocks at `heights` if the archive now has them all.
    fn verify_heights(&mut self, identity: Identity, heights: &RangeSet<u64>) -> Result<()> {
        for window in list_windows(heights) {
            let mut upload = self.start_upload(identity, &window)?;
            if !upload.repair_heights(&clip_ranges(heights, &window))? {
                tracing::warn!(
                    first_height = window.start,
                    "keeping a segment, because the archive lacks one of its blocks in this window, which is unreadable"
                );
                self.incomplete_heights.insert(window);
                return Ok(());
            }
        }
        let archive = &mut *self.store.0.archive.lock_state();
        archive.verified_heights.extend(heights.iter().cloned());
        Ok(())
    }

    /// Builds catalogs for the blocks that the archive has in the window at `heights`.
    fn recover_window(
        &mut self,
        identity: Identity,
        heights: &Range<u64>,
        min_retained_height: Height,
    ) -> Result<()> {
        let mut upload = self.start_upload(identity, heights)?;
        let absent_heights = self.list_recoverable_heights(min_retained_height);
        if upload.has_any_block(&clip_ranges(&absent_heights, heights))? {
            let has_gap = self
                .store
                .0
                .state
                .lock()
                .chain
                .missing_payloads
                .overlaps(heights);
            upload.archive_window(self.is_backfill_stalled || !has_gap)?;
            upload.prune_missing_payloads(&absent_heights)?;
            // A later step would have to read the blocks again.
            let is_prunable = {
                let (state, archive) = &self.store.lock_states();
                self.list_prunable_windows(state, archive, min_retained_height)
                    .any(|window| window == *heights)
            };
            if is_prunable {
                upload.prune_window()?;
            }
        } else if upload.window.list_block_heights().is_empty() {
            // One more listing excludes every window that the archive lacks.
            let listed_heights = self.list_archived_heights()?;
            upload.check_identity()?;
            let unlisted_heights = subtract_ranges(&absent_heights, &listed_heights);
            self.record_unrecoverable_heights(unlisted_heights);
        }
        if self
            .list_recoverable_heights(min_retained_height)
            .overlaps(heights)
            && !(self.is_backfill_stalled && upload.restore_headers()?)
        {
            self.record_unrecoverable_heights([heights.clone()].into());
        }
        Ok(())
    }

    /// Records that the archive lacks those of `heights` that have no catalog.
    fn record_unrecoverable_heights(&mut self, heights: RangeSet<u64>) {
        let archive = &mut *self.store.0.archive.lock_state();
        let absent_heights = subtract_ranges(&heights, &archive.heights);
        archive.absent_heights.extend(absent_heights);
        self.unrecoverable_heights.extend(heights);
    }
}

impl BlockStore {
    /// Returns local index files whose blocks are all pruned.
    fn list_pruned_index_files(&self) -> Result<Vec<IndexFileId>> {
        let windows = self.list_pruned_index_windows()?.into_iter();
        let account_files = windows.map(IndexWindow::get_file_id);
        Ok(account_files
            .chain(self.find_pruned_reference_file()?)
            .collect())
    }

    /// Returns the pruned heights at which an epoch ends. Only their certificates are still local.
    fn list_pruned_transition_heights(&self) -> Result<RangeSet<u64>> {
        let pruned_headers = self.0.archive.list_pruned_headers();
        let end_height = pruned_headers.last().map_or(0, |range| range.end);
        let mut heights = RangeSet::new();
        for epoch in (0..self.get_tip().epoch.0).map(Epoch) {
            if let Some(finalization) = self.get_epoch_finalization(epoch)?.into_option() {
                let height = finalization.header.height.0;
                if height >= end_height {
                    break;
                }
                heights.insert(height..height + 1);
            }
        }
        Ok(&heights & &pruned_headers)
    }

    fn are_payloads_stored(&self, heights: &Range<u64>) -> bool {
        contains_all(&self.0.state.lock().chain.list_stored_payloads(), heights)
    }
}
