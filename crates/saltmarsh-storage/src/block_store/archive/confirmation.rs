//! Confirms that the archive has the blocks for which a backup relies on it.

use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::Height;

use super::window::{BLOCKS_SUFFIX, METADATA_SUFFIX, get_object_name};
use super::{ArchiveWindow, ObjectStore, get_window_heights};
use crate::block_store::commit::{clip_ranges, get_unit_range, subtract_ranges};
use crate::block_store::lookup::convert_to_lookup;
use crate::{BlockStore, IndexWindow, Lookup, Result, StorageError};

impl BlockStore {
    /// Makes [`Self::list_stored_ranges`] omit each pruned block whose objects `objects` does not list
    /// with their full sizes. Those at `copied_heights`, whose other copy may be deleted, are also read
    /// back. A failed listing leaves all later blocks unconfirmed.
    pub(crate) fn confirm_archived_blocks(
        &self,
        objects: Arc<dyn ObjectStore>,
        copied_heights: &RangeSet<u64>,
    ) -> Result<()> {
        let mut unconfirmed_heights = self.list_only_archived_heights();
        let (reader, mut next_height) = (self.with_archive(objects.clone()), 0);
        while let Some(range) = unconfirmed_heights
            .overlapping(next_height..u64::MAX)
            .next()
        {
            let heights = get_window_heights(range.start.max(next_height));
            next_height = heights.end;
            let index = IndexWindow::from_height(Height(heights.start));
            let window = match ArchiveWindow::open(objects.clone(), &self.0.restart_history, index)
            {
                Err(StorageError::Archive { .. }) => break,
                result => result?,
            };
            let pending_heights = clip_ranges(&unconfirmed_heights, &heights);
            let mut confirmed_heights = reader.list_complete_heights(&window, &pending_heights)?;
            for height in (&confirmed_heights & copied_heights).into_iter().flatten() {
                match reader.get_uncached_block(Height(height)) {
                    Ok(Lookup::Available(_)) => {}
                    Ok(_) | Err(StorageError::Archive { .. }) => {
                        confirmed_heights.remove(height..heights.end);
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
            unconfirmed_heights = subtract_ranges(&unconfirmed_heights, &confirmed_heights);
        }
        let archive = &mut *self.0.archive.lock_state();
        archive.lost_heights = unconfirmed_heights.clone();
        archive.irreparable_heights = unconfirmed_heights;
        Ok(())
    }

    /// Returns those of `heights` that have a catalog whose objects `window` lists with their full
    /// sizes. Only the metadata object has those of the blocks, so it is read.
    fn list_complete_heights(
        &self,
        window: &ArchiveWindow,
        heights: &RangeSet<u64>,
    ) -> Result<RangeSet<u64>> {
        let (mut complete_heights, mut remaining_heights) = (RangeSet::new(), heights.clone());
        while let Some(height) = remaining_heights.first().map(|range| range.start) {
            let Lookup::Available(catalog) = convert_to_lookup(self.read_catalog(height))? else {
                remaining_heights.remove(get_unit_range(height));
                continue;
            };
            remaining_heights.remove(catalog.heights.clone());
            let name = get_object_name(&catalog.heights, METADATA_SUFFIX);
            if window.get_object_size(&name) != Some(catalog.summary.metadata_bytes.into()) {
                continue;
            }
            let metadata = match convert_to_lookup(self.read_metadata(height)) {
                Ok(Lookup::Available(metadata)) => metadata,
                Ok(_) | Err(StorageError::Archive { .. }) => continue,
                Err(error) => return Err(error),
            };
            let mut first_height = catalog.heights.start;
            while first_height < catalog.heights.end {
                let location = metadata.locate_block(first_height);
                first_height = location.object_heights.end;
                let name = get_object_name(&location.object_heights, BLOCKS_SUFFIX);
                if window.get_object_size(&name) == Some(location.object_bytes) {
                    complete_heights.insert(location.object_heights);
                }
            }
        }
        Ok(&complete_heights & heights)
    }
}
