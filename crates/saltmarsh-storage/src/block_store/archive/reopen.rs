//! Makes a pruned window local again when backfill supplies one of its blocks that the archive, if
//! there is any, does not have.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use saltmarsh_types::{ExecutedBlock, Height};

use super::catalog::Catalog;
use super::{Archive, get_window_heights};
use crate::block_store::commit::clip_ranges;
use crate::block_store::history::{WINDOW_LEVEL, get_slot_index};
use crate::block_store::lookup::convert_to_lookup;
use crate::{BlockStore, IndexWindow, Lookup, Result};

impl Archive {
    /// Writes the file of `catalog`, which is that of a pruned window. Its lost blocks stay lost.
    fn restore_catalog_file(&self, catalog: &Catalog) -> Result<()> {
        let lost_heights = clip_ranges(&self.lock_state().lost_heights, &catalog.heights);
        self.write_catalog(catalog)?;
        self.lock_state().lost_heights.extend(lost_heights);
        Ok(())
    }

    /// Completes [`BlockStore::reopen_windows`] after a flush. A crash before that leaves the windows pruned.
    pub fn erase_window_slots(&self, indexes: Vec<u64>) -> Result<()> {
        (indexes.into_iter()).try_for_each(|index| self.erase_window_slot(index))
    }
}

impl BlockStore {
    /// Makes the headers missing of each pruned window that lacks one of `blocks`, and
    /// returns the indexes of those windows. The caller holds the writer lock.
    pub(in crate::block_store) fn reopen_windows(
        &self,
        blocks: &[Arc<ExecutedBlock>],
    ) -> Result<Vec<u64>> {
        let (stored_ranges, mut indexes) = (self.list_stored_ranges(true), Vec::new());
        for block in blocks {
            let height = block.header.height.0;
            // Every peer has the empty blocks, which cannot complete an archived object.
            if (block.payload.is_empty() && self.has_archive())
                || !self.is_header_pruned(Height(height))
                || stored_ranges
                    .iter()
                    .any(|range| range.contains(&Height(height)))
            {
                continue;
            }
            // A damaged slot makes the headers missing too.
            let Lookup::Available(window) = convert_to_lookup(self.read_pruned_window(height))?
            else {
                continue;
            };
            if self.has_archive()
                && let Lookup::Available(catalog) = convert_to_lookup(self.read_catalog(height))?
            {
                // The intact archived blocks stay readable.
                self.0.archive.restore_catalog_file(&catalog)?;
            }
            let index = height / IndexWindow::BLOCK_COUNT;
            let slot_index = get_slot_index(WINDOW_LEVEL, index);
            self.0
                .history
                .write_slots(&BTreeMap::from([(slot_index, window.history_root)]))?;
            let Range { start, end } = get_window_heights(height);
            let (mut state, mut archive) = self.lock_states();
            archive.pruned_headers.remove(start..end);
            state.chain.missing_headers.insert(start.max(1)..end);
            indexes.push(index);
        }
        Ok(indexes)
    }
}
