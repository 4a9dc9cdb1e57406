//! Completes a backup with the blocks that only the previous backup still has.

use std::ops::RangeInclusive;

use rangemap::RangeSet;
use saltmarsh_types::Height;

use super::super::commit::get_unit_range;
use super::super::{BlockStore, Lookup, segment};
use crate::Result;
use crate::error::check_argument;

/// Bounds the memory of one backfill step.
const MAX_STEP_BYTES: usize = 64 << 20;
const MAX_STEP_BLOCKS: usize = 4096;

impl BlockStore {
    /// Makes each block of `previous` available in this store. `add_file` places a file of
    /// `previous` at the same relative path here; blocks whose segment ID is taken are copied.
    pub(crate) fn merge_history(
        &self,
        previous: &Self,
        mut add_file: impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let height = self.get_tip().height.min(previous.get_tip().height);
        let [own, other] =
            [self.get_header(height)?, previous.get_header(height)?].map(Lookup::into_option);
        check_argument!(
            own.zip(other).is_none_or(|(own, other)| own == other),
            "back up the history",
            "the previous backup has another block at height {height}"
        );
        self.restore_pruned_windows(previous, &mut add_file)?;
        self.adopt_segments(previous, add_file)?;
        for range in self.list_gained_heights(previous) {
            let (mut blocks, mut size_bytes) = (Vec::new(), 0);
            for height in range {
                let block = previous.get_uncached_block(Height(height))?.into_option();
                let is_damaged = block.is_none();
                size_bytes += block.as_ref().map_or(0, |block| block.payload.len());
                blocks.extend(block);
                if is_damaged || size_bytes >= MAX_STEP_BYTES || blocks.len() >= MAX_STEP_BLOCKS {
                    self.backfill_blocks(&std::mem::take(&mut blocks))?;
                    size_bytes = 0;
                }
            }
            self.backfill_blocks(&blocks)?;
        }
        Ok(())
    }

    /// Adds the segments of `previous` that precede this store's first segment.
    fn adopt_segments(
        &self,
        previous: &Self,
        mut add_file: impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let pruned = {
            let chain = &self.0.state.lock().chain;
            let mut pruned = chain.pruned_payloads.clone();
            chain
                .missing_headers
                .iter()
                .for_each(|range| pruned.remove(range.clone()));
            pruned
        };
        let mut adopted = &pruned & &self.list_gained_heights(previous);
        if pruned.is_empty() {
            return Ok(());
        }
        let (previous_start, previous_end) = {
            let segments = &previous.0.writer.lock().segments;
            (segments.start, segments.end)
        };
        self.run_write(|writer| {
            let first_id = writer.segments.start.segment_id;
            // These blocks are in segments whose IDs this store uses.
            let mut unadoptable = RangeSet::new();
            for segment_id in previous_start.segment_id..previous_end.segment_id {
                let mut locations = segment::scan_segment(&previous.0.directory, segment_id)?;
                locations.retain(|height, _| adopted.contains(height));
                let heights = locations.keys().copied().map(get_unit_range);
                if segment_id >= first_id {
                    unadoptable.extend(heights);
                } else if !locations.is_empty() {
                    add_file(&segment::get_path(segment_id))?;
                    self.0.locations.write_slots(&locations)?;
                    writer.segments.start = previous_start;
                }
            }
            self.0.locations.sync()?;
            unadoptable
                .into_iter()
                .for_each(|range| adopted.remove(range));
            {
                let chain = &mut self.0.state.lock().chain;
                chain.prune_height = chain.prune_height.min(previous.get_prune_height().0);
                adopted
                    .iter()
                    .for_each(|range| chain.pruned_payloads.remove(range.clone()));
            }
            self.flush_layers(writer).map(drop)
        })
    }

    /// Returns the heights up to this store's tip that only `previous` has.
    fn list_gained_heights(&self, previous: &Self) -> RangeSet<u64> {
        let convert_range = |range: RangeInclusive<Height>| range.start().0..range.end().0 + 1;
        let mut heights: RangeSet<_> = previous
            .list_available_ranges()
            .into_iter()
            .map(convert_range)
            .collect();
        heights.remove(self.get_tip().height.0 + 1..u64::MAX);
        for range in self.list_available_ranges() {
            heights.remove(convert_range(range));
        }
        for range in self.0.state.lock().archive.pruned_headers.iter() {
            heights.remove(range.clone());
        }
        heights
    }
}
