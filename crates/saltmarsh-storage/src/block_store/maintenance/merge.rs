//! Completes a backup with the blocks that only the previous backup still has.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::{Epoch, Height};

use super::super::commit::{get_unit_range, subtract_ranges};
use super::super::{BlockStore, Lookup, segment};
use crate::error::check_argument;
use crate::{ObjectStore, Result};

const OPERATION: &str = "back up the history";
/// Bounds the memory of one backfill step.
const MAX_STEP_BYTES: usize = 64 << 20;
const MAX_STEP_BLOCKS: usize = 4096;

impl BlockStore {
    /// Makes each block of `previous` available in this store. `add_file` places a file of
    /// `previous` at the same relative path here; blocks whose segment ID is taken are copied.
    /// `archive` supplies the headers of pruned windows that are damaged in `previous`.
    pub(crate) fn merge_history(
        &self,
        previous: &Self,
        archive: Option<&Arc<dyn ObjectStore>>,
        mut add_file: impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let (tip_height, previous_height) = (self.get_tip().height, previous.get_tip().height);
        check_argument!(
            !previous.restart_history().extends(&self.restart_history()),
            OPERATION,
            "the previous backup names a restart that the validator does not; keep that backup, and repeat this one when the validator has rejoined"
        );
        check_argument!(
            previous_height <= tip_height,
            OPERATION,
            "the previous backup reaches height {previous_height}, but the validator only {tip_height}; keep that backup, and repeat this one when the validator has caught up"
        );
        self.restore_pruned_windows(previous, archive, &mut add_file)?;
        let is_same_chain = self.confirm_block(previous, previous_height)?;
        if !is_same_chain && let Some(range) = self.list_gained_heights(previous).last() {
            let height = Height(range.end - 1);
            check_argument!(
                self.confirm_block(previous, height)?,
                OPERATION,
                "{}",
                describe_unlinked_block(height)
            );
        }
        self.adopt_segments(previous, add_file)?;
        self.copy_gained_blocks(previous)?;
        if is_same_chain {
            self.merge_transitions(previous)?;
        }
        Ok(())
    }

    /// Confirms the archived blocks, and reads back those that one of `older_backups` has. Fails if
    /// a block of those backups is neither local nor in a catalog, or if a working archive lacks it.
    pub(crate) fn confirm_history(
        &self,
        older_backups: &[&Self],
        archive: Option<Arc<dyn ObjectStore>>,
    ) -> Result<()> {
        let ranges = (older_backups.iter()).flat_map(|backup| backup.list_available_ranges());
        let older_heights = convert_ranges(ranges.collect());
        let stored_heights = convert_ranges(self.list_stored_ranges(archive.is_some()));
        let dropped_heights = subtract_ranges(&older_heights, &stored_heights);
        let height = dropped_heights.first().map(|range| Height(range.start));
        check_argument!(
            height.is_none(),
            OPERATION,
            "{}",
            describe_unlinked_block(height.unwrap_or_default())
        );
        let Some(objects) = archive else {
            return Ok(());
        };
        self.confirm_archived_blocks(objects.clone(), &older_heights)?;
        let unconfirmed_heights = &older_heights & &self.0.archive.lock_state().irreparable_heights;
        if let Some(range) = unconfirmed_heights.first() {
            // An unmounted archive is empty.
            let is_outage = self
                .0
                .archive
                .list_windows(&*objects)
                .map_or(true, |list| list.is_empty());
            check_argument!(
                is_outage,
                OPERATION,
                "block {} of the previous backup is pruned, and cannot be read from the archive; keep that backup, and repeat this one when the archive is repaired, or without --previous",
                range.start
            );
        }
        Ok(())
    }

    /// Whether `older_backup` has a pruned block that [`Self::confirm_history`] could not read back.
    pub(crate) fn has_unconfirmed_block(&self, older_backup: &Self) -> bool {
        let older_heights = convert_ranges(older_backup.list_available_ranges());
        !(&older_heights & &self.0.archive.lock_state().irreparable_heights).is_empty()
    }

    /// Reads everything that the store has, and copies what is damaged from `sources`.
    pub(crate) fn verify_history(&self, sources: &[&Self]) -> Result<()> {
        self.0.state.lock().chain.scrubbed_height = 0;
        // One pass records a limited number of damaged ranges.
        loop {
            self.scrub(u64::MAX)?;
            let missing = self.list_missing_ranges();
            for source in sources.iter().filter(|_| !missing.is_empty()) {
                if self.confirm_block(source, self.get_tip().height.min(source.get_tip().height))? {
                    self.copy_gained_blocks(source)?;
                    self.merge_transitions(source)?;
                }
            }
            if self.list_missing_ranges() == missing {
                self.repair_checkpoint_finalizations(sources)?;
                return self.flush().map(drop);
            }
        }
    }

    fn copy_gained_blocks(&self, source: &Self) -> Result<()> {
        for range in self.list_gained_heights(source) {
            let (mut blocks, mut size_bytes) = (Vec::new(), 0);
            for height in range {
                let block = source.get_uncached_block(Height(height))?.into_option();
                let is_damaged = block.is_none();
                size_bytes += block.as_ref().map_or(0, |block| block.get_body_bytes());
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

    /// Returns whether a stored header shows that the block of `previous` at `height` is in this
    /// chain, and fails if one shows that it is not.
    fn confirm_block(&self, previous: &Self, mut height: Height) -> Result<bool> {
        let gap = self
            .0
            .state
            .lock()
            .chain
            .missing_headers
            .get(&height.0)
            .cloned();
        let own_digest = match gap {
            None => self.get_block_digest(height)?.into_option(),
            Some(gap) => {
                height = Height(gap.end - 1);
                self.get_header(height.next())?
                    .into_option()
                    .map(|child| child.parent)
            }
        };
        let digests = own_digest.zip(previous.get_block_digest(height)?.into_option());
        check_argument!(
            digests.is_none_or(|(own, other)| own == other),
            OPERATION,
            "the previous backup has another block at height {height}"
        );
        Ok(digests.is_some())
    }

    fn merge_transitions(&self, previous: &Self) -> Result<()> {
        let list_epochs = |ranges: Vec<RangeInclusive<Epoch>>| {
            ranges
                .into_iter()
                .flat_map(|range| (range.start().0..=range.end().0).map(Epoch))
        };
        let missing = self.list_missing_ranges();
        for epoch in list_epochs(missing.validator_sets) {
            if let Lookup::Available(validators) = previous.get_validator_set(epoch)? {
                self.backfill_validator_set(validators)?;
            }
        }
        for epoch in list_epochs(missing.epoch_finalizations) {
            if let Lookup::Available(finalization) = previous.get_epoch_finalization(epoch)? {
                self.backfill_finalization(finalization)?;
            }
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
            // A damaged record in a later segment would supersede the adopted one.
            for segment_id in first_id..writer.segments.end.segment_id {
                let heights = segment::scan_segment(&self.0.directory, segment_id)?.into_keys();
                heights.for_each(|height| adopted.remove(get_unit_range(height)));
            }
            let mut unlocated = adopted.clone();
            for segment_id in previous_start.segment_id..previous_end.segment_id {
                let mut locations = segment::scan_segment(&previous.0.directory, segment_id)?;
                // A record above that tip can be reversed, and a rebuilt index would find it.
                let has_later_record = locations.keys().last() > Some(&previous.get_tip().height.0);
                locations.retain(|height, _| adopted.contains(height));
                let heights = locations.keys().copied().map(get_unit_range);
                heights.clone().for_each(|range| unlocated.remove(range));
                if segment_id >= first_id || has_later_record {
                    unadoptable.extend(heights);
                } else if !locations.is_empty() {
                    add_file(&segment::get_path(segment_id))?;
                    self.0.locations.write_slots(&locations)?;
                    writer.segments.start = previous_start;
                }
            }
            self.0.locations.sync()?;
            for height in unlocated.into_iter().flatten() {
                let header = self.get_header(Height(height))?.into_option();
                if header.is_none_or(|header| header.payload_size > 0) {
                    unadoptable.insert(get_unit_range(height));
                }
            }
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

    /// Returns the heights up to this store's tip that only `previous` has, outside the pruned windows.
    fn list_gained_heights(&self, previous: &Self) -> RangeSet<u64> {
        let mut heights = convert_ranges(previous.list_available_ranges());
        heights.remove(self.get_tip().height.next().0..u64::MAX);
        for range in convert_ranges(self.list_available_ranges()) {
            heights.remove(range);
        }
        for range in self.0.archive.lock_state().pruned_headers.iter() {
            heights.remove(range.clone());
        }
        heights
    }
}

fn convert_ranges(ranges: Vec<RangeInclusive<Height>>) -> RangeSet<u64> {
    let ranges = ranges.into_iter();
    ranges
        .map(|range| range.start().0..range.end().0 + 1)
        .collect()
}

fn describe_unlinked_block(height: Height) -> String {
    format!(
        "the validator lacks the headers that link block {height} of the previous backup to its chain; keep that backup, and repeat this one when backfill has ended"
    )
}
