//! Decides what to upload, to verify, to prune and to recover from the archive next.

mod upload;

use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::Height;

use self::upload::Upload;
use super::{ArchiveWindow, IndexFileId, ObjectStore, get_window_heights, list_archived_windows};
use crate::block_store::BlockStore;
use crate::block_store::lookup::{ReadResult, convert_to_lookup};
use crate::{IndexWindow, Result};

/// Keeps the archive of one store complete. One thread owns it.
pub struct ArchiveWriter {
    store: BlockStore,
    objects: Arc<dyn ObjectStore>,
    /// Local heights whose upload has found some data to be missing or damaged.
    incomplete_heights: RangeSet<u64>,
    /// Pruned or missing heights that the archive could not supply.
    unrecoverable_heights: RangeSet<u64>,
}

/// Removes from `heights` every window that overlaps `gaps`.
fn remove_windows(heights: &mut RangeSet<u64>, gaps: &RangeSet<u64>) {
    for gap in gaps.iter() {
        heights.remove(get_window_heights(gap.start).start..get_window_heights(gap.end - 1).end);
    }
}

impl ArchiveWriter {
    pub fn new(store: &BlockStore, objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            store: BlockStore(store.0.clone(), None),
            objects,
            incomplete_heights: RangeSet::new(),
            unrecoverable_heights: RangeSet::new(),
        }
    }

    /// Makes later steps look again for the blocks that neither the store nor the archive had.
    pub fn retry_skipped_heights(&mut self) {
        self.incomplete_heights.clear();
        self.unrecoverable_heights.clear();
    }

    /// Does the most urgent work on one window, and returns whether there was any. An error loses
    /// nothing, and a later step repeats the work.
    ///
    /// Missing payloads below `min_retained_height` that the archive has become pruned, so that
    /// backfill does not download them. A window below it is pruned once all its payloads are.
    pub fn step(&mut self, min_retained_height: Height) -> Result<bool> {
        if let Some(heights) = self.select_heights_to_verify() {
            if !self.archive_heights(heights.clone(), true)? {
                self.store.remove_catalog(heights)?;
            }
            return Ok(true);
        }
        let (local_heights, absent_heights) = self.list_unarchived_heights(min_retained_height);
        if let Some(range) = local_heights.first() {
            let heights = range.start..range.end.min(get_window_heights(range.start).end);
            if !self.archive_heights(heights.clone(), false)? {
                self.incomplete_heights.insert(heights);
            }
        } else if let Some(file) = self.store.find_pruned_index_file()? {
            let mut upload = self.start_upload(file.first_height, true)?;
            self.store
                .move_index_file(&file, |name, contents| upload.store_object(name, contents))?;
        } else if let Some(heights) = self.select_window_to_prune(min_retained_height) {
            let mut upload = self.start_upload(heights.start, true)?;
            let is_pruned = upload.prune_window(&heights)?
                || (upload.archive_heights(heights.clone())? && upload.prune_window(&heights)?);
            if !is_pruned {
                self.incomplete_heights.insert(heights);
            }
        } else if let Some(range) = absent_heights.last() {
            let start = range.start.max(get_window_heights(range.end - 1).start);
            self.recover_heights(start..range.end, &absent_heights)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Returns the heights of the catalog for whose verification pruning waits.
    fn select_heights_to_verify(&self) -> Option<Range<u64>> {
        let state = self.store.0.state.lock();
        let height = state.get_first_unverified_height();
        let heights = state.archive.find_catalog(height);
        heights.filter(|_| height < state.archive.requested_prune_height)
    }

    /// Returns the heights of a window that has one catalog file and no local payload.
    fn select_window_to_prune(&self, min_retained_height: Height) -> Option<Range<u64>> {
        let state = self.store.0.state.lock();
        let end_height = min_retained_height.min(state.durable_tip.height).0;
        let catalogs = state.archive.catalogs.iter();
        catalogs
            .map(|(&start, &end)| start..end)
            .take_while(|heights| heights.end <= end_height)
            .find(|heights| {
                *heights == get_window_heights(heights.start)
                    && state.chain.are_payloads_pruned(heights.clone())
                    && !self.incomplete_heights.overlaps(heights)
            })
    }

    /// Returns the heights of durable windows that have no catalog: those whose payloads are
    /// local, and those whose payloads only the archive can have.
    fn list_unarchived_heights(
        &self,
        min_retained_height: Height,
    ) -> (RangeSet<u64>, RangeSet<u64>) {
        let state = self.store.0.state.lock();
        let chain = &state.chain;
        let sealed_heights = 0..get_window_heights(state.durable_tip.height.next().0).start;
        let excluded_heights = &state.archive.heights | &self.incomplete_heights;
        let mut heights: RangeSet<_> = excluded_heights.gaps(&sealed_heights).collect();
        remove_windows(&mut heights, &chain.missing_headers);
        let mut missing_heights = chain.missing_payloads.clone();
        missing_heights.remove(get_window_heights(min_retained_height.0).start..u64::MAX);
        let untried_heights = self.unrecoverable_heights.gaps(&sealed_heights).collect();
        let absent_heights =
            &(&heights & &untried_heights) & &(&missing_heights | &chain.pruned_payloads);
        // Waiting for backfill gives every validator the same objects.
        remove_windows(&mut heights, &chain.missing_payloads);
        for range in chain.pruned_payloads.iter() {
            heights.remove(range.clone());
        }
        (heights, absent_heights)
    }

    fn start_upload(&self, height: u64, should_verify: bool) -> Result<Upload> {
        let window = IndexWindow::from_height(Height(height));
        Ok(Upload {
            store: self.store.clone(),
            window: ArchiveWindow::open(self.objects.clone(), window)?,
            should_verify,
        })
    }

    /// Returns `false` if neither the store nor the archive has some data of `heights`.
    fn archive_heights(&self, heights: Range<u64>, should_verify: bool) -> Result<bool> {
        self.start_upload(heights.start, should_verify)?
            .archive_heights(heights)
    }

    /// Builds catalogs for those of `heights`, which are in one window, that the archive has.
    fn recover_heights(
        &mut self,
        heights: Range<u64>,
        absent_heights: &RangeSet<u64>,
    ) -> Result<()> {
        let mut upload = self.start_upload(heights.start, true)?;
        let mut remaining_heights = RangeSet::from_iter([heights.clone()]);
        let archived_heights = &remaining_heights & &upload.window.list_block_heights();
        if archived_heights.is_empty() {
            // One more listing excludes every window that the archive lacks.
            let mut unlisted_heights = absent_heights.clone();
            for window in list_archived_windows(&*self.objects)? {
                unlisted_heights.remove(get_window_heights(window.heights().start.0));
            }
            remaining_heights.extend(unlisted_heights);
        }
        for range in archived_heights {
            // A catalog of the whole window needs no objects besides the existing ones.
            let window = get_window_heights(range.start);
            let has_catalog = self.store.0.state.lock().archive.heights.overlaps(&window);
            let is_listed = upload.window.list_block_heights().get(&window.start) == Some(&window);
            if !has_catalog && is_listed && upload.archive_heights(window.clone())? {
                return self.prune_missing_payloads(heights);
            }
            if range != window && upload.archive_heights(range.clone())? {
                remaining_heights.remove(range.clone());
                self.prune_missing_payloads(range)?;
            }
        }
        self.unrecoverable_heights.extend(remaining_heights);
        Ok(())
    }

    fn prune_missing_payloads(&self, heights: Range<u64>) -> Result<()> {
        let headers: ReadResult<Vec<_>> = heights
            .map(|height| self.store.read_header(height))
            .collect();
        let headers = convert_to_lookup(headers)?.into_option();
        self.store.backfill_headers(&headers.unwrap_or_default())
    }
}

impl BlockStore {
    /// Returns a local index file whose blocks are all pruned.
    fn find_pruned_index_file(&self) -> Result<Option<IndexFileId>> {
        match self.list_pruned_index_windows()?.first() {
            Some(window) => Ok(Some(window.get_file_id())),
            None => self.find_pruned_reference_file(),
        }
    }
}
