//! Pruned windows: those whose headers, history nodes and checkpoint finalizations are only in the
//! archive. One slot replaces all that and the window's catalog file.
//!
//! A window is pruned exactly if its slot is intact. The slot is durable before any header is
//! removed, and if it is damaged, the headers are missing and backfill supplies them again.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::{Digest, Height, impl_struct_codec};

use super::catalog::{Catalog, CatalogSummary, Outlier, get_catalog_path};
use super::metadata::Metadata;
use super::{Archive, ArchiveState, ObjectStore, get_window_heights};
use crate::block_store::commit::ChainState;
use crate::block_store::history::{WINDOW_LEVEL, get_slot_index};
use crate::block_store::lookup::{ReadError, ReadResult, convert_to_lookup};
use crate::{BlockStore, IndexWindow, Lookup, Result, StorageError};

/// The value in [`super::ArchiveFiles::windows`].
#[derive(Default)]
pub(in crate::block_store) struct PrunedWindow {
    pub summary: CatalogSummary,
    /// The root of the history's subtree over this window.
    pub history_root: Digest,
    /// The index of the catalog's first outlier in [`super::ArchiveFiles::outliers`].
    first_outlier_index: u64,
    outlier_count: u32,
}

impl_struct_codec!(PrunedWindow {
    summary,
    history_root,
    first_outlier_index,
    outlier_count
});

impl PrunedWindow {
    pub(super) fn outlier_indexes(&self) -> Range<u64> {
        self.first_outlier_index..self.first_outlier_index + u64::from(self.outlier_count)
    }
}

impl ArchiveState {
    fn record_pruned_window(&mut self, chain: &mut ChainState, heights: Range<u64>) {
        chain.record_pruned_headers(heights.clone());
        self.catalogs.remove(&heights.start);
        self.heights.insert(heights.clone());
        self.pruned_headers.insert(heights);
    }
}

impl Archive {
    /// Returns the heights of the pruned windows.
    pub fn list_pruned_headers(&self) -> RangeSet<u64> {
        self.lock_state().pruned_headers.clone()
    }

    /// Returns the slot of the window that contains `height`, if it is intact.
    fn read_window_slot(&self, height: u64) -> Result<Option<PrunedWindow>> {
        let windows = &self.get_files().windows;
        windows.read_slot(height / IndexWindow::BLOCK_COUNT)
    }

    /// Returns the catalog of `window`, which is at `heights`, if the slots of its outliers are intact.
    fn read_window_catalog(
        &self,
        heights: Range<u64>,
        window: PrunedWindow,
    ) -> Result<Option<Catalog>> {
        let slots = self
            .get_files()
            .outliers
            .read_slots(window.outlier_indexes())?;
        let outliers: Option<_> = slots
            .into_iter()
            .map(|slot| slot.filter(|outlier: &Outlier| heights.contains(&outlier.height)))
            .collect();
        Ok(outliers.map(|outliers| Catalog {
            heights,
            summary: window.summary,
            outliers,
        }))
    }

    /// Durably writes the outliers of `catalog`, and returns the value for the slot of its window.
    fn write_outliers(&self, catalog: Catalog, history_root: Digest) -> Result<PrunedWindow> {
        let window = PrunedWindow {
            summary: catalog.summary,
            history_root,
            first_outlier_index: self.lock_state().outlier_count,
            outlier_count: catalog.outliers.len() as u32,
        };
        let (file, indexes) = (&self.get_files().outliers, window.outlier_indexes());
        self.lock_state().outlier_count = indexes.end;
        file.write_slots(&indexes.zip(catalog.outliers).collect())?;
        file.sync()?;
        Ok(window)
    }

    fn write_window_slot(&self, index: u64, window: PrunedWindow) -> Result<()> {
        let windows = &self.get_files().windows;
        windows.write_slots(&BTreeMap::from([(index, window)]))?;
        windows.sync()
    }

    pub(super) fn erase_window_slot(&self, index: u64) -> Result<()> {
        self.get_files().windows.erase_slot(index)
    }
}

impl BlockStore {
    /// Whether the header at `height` is only in the archive.
    pub fn is_header_pruned(&self, height: Height) -> bool {
        self.skip_pruned_headers(height) > height
    }

    /// Returns the lowest height from `height` on whose header is not pruned.
    pub fn skip_pruned_headers(&self, height: Height) -> Height {
        let archive = self.0.archive.lock_state();
        let heights = archive.pruned_headers.get(&height.0);
        heights.map_or(height, |heights| Height(heights.end))
    }

    /// Returns the slot of the pruned window that contains `height`.
    pub(in crate::block_store) fn read_pruned_window(
        &self,
        height: u64,
    ) -> ReadResult<PrunedWindow> {
        let window = self.0.archive.read_window_slot(height)?;
        window.ok_or_else(|| self.record_corrupt_window(height))
    }

    pub(super) fn read_pruned_catalog(&self, height: u64) -> ReadResult<Catalog> {
        let window = self.read_pruned_window(height)?;
        let catalog = self
            .0
            .archive
            .read_window_catalog(get_window_heights(height), window)?;
        catalog.ok_or_else(|| self.record_corrupt_window(height))
    }

    /// Makes the window that contains `height` pruned again if its slots are readable and none of
    /// its payloads is local. Returns whether it did.
    pub(in crate::block_store) fn recheck_pruned_window(&self, height: u64) -> Result<bool> {
        let heights = get_window_heights(height);
        let is_eligible = || {
            let has_catalog = self.0.archive.lock_state().heights.overlaps(&heights);
            self.has_archive() && !has_catalog && self.are_payloads_pruned(heights.clone())
        };
        if !is_eligible() {
            return Ok(false);
        }
        let catalog = self.read_pruned_catalog(height);
        let window = convert_to_lookup(catalog.and_then(|_| self.read_pruned_window(height)))?;
        let Lookup::Available(window) = window else {
            return Ok(false);
        };
        // The slot may have been written for a chain that a restart has since reversed.
        let child = convert_to_lookup(self.read_local_header(heights.end))?.into_option();
        let _writer = self.0.writer.lock();
        if !is_eligible()
            || child.is_some_and(|child| child.parent != window.summary.last_block_digest)
        {
            return Ok(false);
        }
        let (mut state, mut archive) = self.lock_states();
        archive.outlier_count = window.outlier_indexes().end.max(archive.outlier_count);
        archive.record_pruned_window(&mut state.chain, heights);
        Ok(true)
    }

    /// Makes the headers of the pruned window that contains `height` missing.
    fn record_corrupt_window(&self, height: u64) -> ReadError {
        let (mut state, mut archive) = self.lock_states();
        if archive.pruned_headers.contains(&height) {
            let Range { start, end } = get_window_heights(height);
            archive.pruned_headers.remove(start..end);
            archive.heights.remove(start..end);
            archive.lost_heights.remove(start..end);
            state.chain.missing_headers.insert(start.max(1)..end);
            state.chain.corrupt_heights.insert(start.max(1)..end);
        }
        ReadError::Corrupt
    }

    /// Prunes the window of `catalog`, whose `metadata` and whose finalizations at
    /// `checkpoint_heights` were just read back.
    pub(super) fn prune_window(
        &self,
        catalog: Catalog,
        metadata: &Metadata,
        checkpoint_heights: &[Height],
    ) -> Result<()> {
        let heights = catalog.heights.clone();
        self.run_write(|writer| {
            // Backfill may have stored some payloads meanwhile.
            if !self.are_payloads_pruned(heights.clone()) {
                return Ok(());
            }
            self.flush_layers(writer)?;
            self.remove_checkpoint_finalizations(checkpoint_heights)?;
            let index = heights.start / IndexWindow::BLOCK_COUNT;
            let history_root = metadata.get_subtree_root(WINDOW_LEVEL, index);
            let window = self.0.archive.write_outliers(catalog, history_root)?;
            self.retain_history_nodes(index)?;
            self.0.archive.write_window_slot(index, window)?;
            let (mut state, mut archive) = self.lock_states();
            archive.record_pruned_window(&mut state.chain, heights.clone());
            Ok(())
        })?;
        match self.free_pruned_window(heights) {
            Err(StorageError::Io { path, cause, .. }) if cause.kind() == ErrorKind::Unsupported => {
                tracing::warn!(path, %cause, "pruned headers keep their disk space, because the file system cannot punch holes");
                Ok(())
            }
            result => result,
        }
    }

    /// Frees the disk space of the window at `heights`, if it is pruned. The holes also cover the
    /// adjacent pruned windows, which frees shared pages and completes interrupted calls.
    fn free_pruned_window(&self, heights: Range<u64>) -> Result<()> {
        let shared = &*self.0;
        let _writer = shared.writer.lock();
        let pruned_headers = shared.archive.list_pruned_headers();
        let Some(&Range { start, end }) = pruned_headers.get(&heights.start) else {
            return Ok(());
        };
        let file_system = &shared.directory.file_system;
        file_system.remove_file(&get_catalog_path(&heights))?;
        shared.headers.remove_headers(start..end)?;
        shared.locations.remove_slots(start..end)?;
        let slot_indexes = get_slot_index(0, start)..get_slot_index(0, end);
        shared.history.remove_slots(slot_indexes)
    }

    /// Takes the headers and finalizations of pruned windows from `previous`, so that this store
    /// can hold their payloads again. It is not atomic. The arguments are those of [`Self::merge_history`].
    pub(in crate::block_store) fn restore_pruned_windows(
        &self,
        previous: &Self,
        archive: Option<&Arc<dyn ObjectStore>>,
        add_file: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let pruned_headers = self.0.archive.list_pruned_headers();
        let ranges = pruned_headers.into_iter();
        let mut reader = archive.map(|objects| self.with_archive(objects.clone()));
        for start in ranges.flat_map(|range| range.step_by(IndexWindow::BLOCK_COUNT as usize)) {
            let heights = get_window_heights(start);
            if previous.is_header_pruned(Height(start)) {
                continue;
            }
            let child = previous.get_header(Height(heights.end))?.into_option();
            let last_digest = previous
                .get_block_digest(Height(heights.end - 1))?
                .into_option();
            if let Some(last_digest) = last_digest.or(child.map(|child| child.parent))
                && let Lookup::Available(catalog) = convert_to_lookup(self.read_catalog(start))?
                && catalog.summary.last_block_digest == last_digest
            {
                let mut headers = Vec::new();
                for height in heights.clone().map(Height) {
                    let mut header = previous.get_header(height)?.into_option();
                    if let (None, Some(source)) = (&header, &reader) {
                        match source.get_header(height) {
                            // Each further request could wait for its own timeout.
                            Err(StorageError::Archive { .. }) => reader = None,
                            lookup => header = lookup?.into_option(),
                        }
                    }
                    headers.push(header);
                }
                self.0
                    .archive
                    .erase_window_slot(start / IndexWindow::BLOCK_COUNT)?;
                self.record_corrupt_window(start);
                self.0.archive.write_catalog(&catalog)?;
                for path in previous.list_checkpoint_paths(heights.clone())? {
                    add_file(&path)?;
                }
                for run in headers.split(Option::is_none) {
                    let headers = Vec::from_iter(run.iter().flatten().cloned());
                    self.backfill_headers_of_missing_payloads(&headers)?;
                }
            }
        }
        Ok(())
    }
}
