//! Makes a pruned window local again when backfill supplies one of its blocks that the archive, if
//! there is any, does not have.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use saltmarsh_types::{ExecutedBlock, Height};

use super::get_window_heights;
use crate::block_store::commit::clip_ranges;
use crate::block_store::history::{WINDOW_LEVEL, get_slot_index};
use crate::block_store::lookup::convert_to_lookup;
use crate::{BlockStore, IndexWindow, Lookup, Result};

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
                let lost_heights = self.0.state.lock().archive.lost_heights.clone();
                self.write_catalog(&catalog)?;
                self.0
                    .state
                    .lock()
                    .archive
                    .lost_heights
                    .extend(clip_ranges(&lost_heights, &catalog.heights));
            }
            let index = height / IndexWindow::BLOCK_COUNT;
            let slot_index = get_slot_index(WINDOW_LEVEL, index);
            self.0
                .history
                .write_slots(&BTreeMap::from([(slot_index, window.history_root)]))?;
            let (Range { start, end }, state) =
                (get_window_heights(height), &mut *self.0.state.lock());
            state.archive.pruned_headers.remove(start..end);
            state.chain.missing_headers.insert(start.max(1)..end);
            indexes.push(index);
        }
        Ok(indexes)
    }

    /// Completes [`Self::reopen_windows`] after a flush. A crash before that leaves the windows pruned.
    pub(in crate::block_store) fn erase_window_slots(&self, indexes: Vec<u64>) -> Result<()> {
        for index in indexes {
            self.get_archive_files().windows.erase_slot(index)?;
        }
        Ok(())
    }
}
