//! Pruned windows: those whose headers, history nodes and checkpoint finalizations are only in the
//! archive. One slot replaces all that and the window's catalog file.
//!
//! A window is pruned exactly if its slot is intact. The slot is durable before any header is
//! removed, and if it is damaged, the headers are missing and backfill supplies them again.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use saltmarsh_types::{Digest, Height, impl_struct_codec};

use super::catalog::{Catalog, CatalogSummary, Outlier, get_catalog_path};
use super::metadata::Metadata;
use super::{ArchiveFiles, ObjectStore, get_window_heights};
use crate::block_store::State;
use crate::block_store::history::{WINDOW_LEVEL, get_slot_index};
use crate::block_store::lookup::{ReadError, ReadResult, convert_to_lookup};
use crate::{BlockStore, IndexWindow, Lookup, Result, StorageError};

/// The value in [`ArchiveFiles::windows`].
#[derive(Default)]
pub(in crate::block_store) struct PrunedWindow {
    pub summary: CatalogSummary,
    /// The root of the history's subtree over this window.
    pub history_root: Digest,
    /// The index of the catalog's first outlier in [`ArchiveFiles::outliers`].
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

impl State {
    fn record_pruned_window(&mut self, heights: Range<u64>) {
        self.chain.record_pruned_headers(heights.clone());
        self.archive.catalogs.remove(&heights.start);
        self.archive.heights.insert(heights.clone());
        self.archive.pruned_headers.insert(heights);
    }
}

impl BlockStore {
    /// Whether the header at `height` is only in the archive.
    pub fn is_header_pruned(&self, height: Height) -> bool {
        self.skip_pruned_headers(height) > height
    }

    /// Returns the lowest height from `height` on whose header is not pruned.
    pub fn skip_pruned_headers(&self, height: Height) -> Height {
        let state = self.0.state.lock();
        let heights = state.archive.pruned_headers.get(&height.0);
        heights.map_or(height, |heights| Height(heights.end))
    }

    /// Returns the slot of the pruned window that contains `height`.
    pub(in crate::block_store) fn read_pruned_window(
        &self,
        height: u64,
    ) -> ReadResult<PrunedWindow> {
        let windows = &self.get_archive_files().windows;
        let window = windows.read_slot(height / IndexWindow::BLOCK_COUNT)?;
        window.ok_or_else(|| self.record_corrupt_window(height))
    }

    pub(super) fn read_pruned_catalog(&self, height: u64) -> ReadResult<Catalog> {
        let window = self.read_pruned_window(height)?;
        let indexes = window.outlier_indexes();
        let outliers = self.get_archive_files().outliers.read_slots(indexes)?;
        let heights = get_window_heights(height);
        let outliers = outliers
            .into_iter()
            .map(|slot| slot.filter(|outlier: &Outlier| heights.contains(&outlier.height)))
            .collect::<Option<_>>();
        Ok(Catalog {
            heights,
            summary: window.summary,
            outliers: outliers.ok_or_else(|| self.record_corrupt_window(height))?,
        })
    }

    /// Makes the window that contains `height` pruned again if its slots are readable and none of
    /// its payloads is local. Returns whether it did.
    pub(in crate::block_store) fn recheck_pruned_window(&self, height: u64) -> Result<bool> {
        let heights = get_window_heights(height);
        let is_eligible = || {
            let has_catalog = self.0.state.lock().archive.heights.overlaps(&heights);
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
        let state = &mut *self.0.state.lock();
        let outlier_count = &mut state.archive.outlier_count;
        *outlier_count = window.outlier_indexes().end.max(*outlier_count);
        state.record_pruned_window(heights);
        Ok(true)
    }

    /// Makes the headers of the pruned window that contains `height` missing.
    fn record_corrupt_window(&self, height: u64) -> ReadError {
        let state = &mut *self.0.state.lock();
        if state.archive.pruned_headers.contains(&height) {
            let Range { start, end } = get_window_heights(height);
            state.archive.pruned_headers.remove(start..end);
            state.archive.heights.remove(start..end);
            state.archive.lost_heights.remove(start..end);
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
            self.write_pruned_window(catalog, metadata)?;
            self.0.state.lock().record_pruned_window(heights.clone());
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

    fn write_pruned_window(&self, catalog: Catalog, metadata: &Metadata) -> Result<()> {
        let ArchiveFiles {
            windows, outliers, ..
        } = self.get_archive_files();
        let index = catalog.heights.start / IndexWindow::BLOCK_COUNT;
        let window = PrunedWindow {
            summary: catalog.summary,
            history_root: metadata.get_subtree_root(WINDOW_LEVEL, index),
            first_outlier_index: self.0.state.lock().archive.outlier_count,
            outlier_count: catalog.outliers.len() as u32,
        };
        let indexes = window.outlier_indexes();
        self.0.state.lock().archive.outlier_count = indexes.end;
        outliers.write_slots(&indexes.zip(catalog.outliers).collect())?;
        outliers.sync()?;
        self.retain_history_nodes(index)?;
        windows.write_slots(&BTreeMap::from([(index, window)]))?;
        windows.sync()
    }

    /// Frees the disk space of the window at `heights`, if it is pruned. The holes also cover the
    /// adjacent pruned windows, which frees shared pages and completes interrupted calls.
    fn free_pruned_window(&self, heights: Range<u64>) -> Result<()> {
        let shared = &*self.0;
        let _writer = shared.writer.lock();
        let pruned_headers = shared.state.lock().archive.pruned_headers.clone();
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
        let pruned_headers = self.0.state.lock().archive.pruned_headers.clone();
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
                let windows = &self.get_archive_files().windows;
                windows.erase_slot(start / IndexWindow::BLOCK_COUNT)?;
                self.record_corrupt_window(start);
                self.write_catalog(&catalog)?;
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
