//! Removes the segments that the prune policy selects, in the order of their highest blocks.
//!
//! Only the blocks of removed segments, and the empty blocks before them, become pruned. With an
//! archive, a selected segment stays until its blocks are verified there, without delaying later ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use saltmarsh_types::Height;

use super::archive::get_window_heights;
use super::commit::{contains_all, get_unit_range};
use super::lookup::{ReadError, convert_to_lookup};
use super::segment::{self, Location, RetainedSegment, SegmentScan, SegmentWriter};
use super::{BlockStore, Lookup};
use crate::Result;

/// Bounds the duration of one call, as after a policy is enabled for a long history.
const MAX_SCANNED_BLOCKS: u64 = 1 << 16;

/// Which payloads to prune. The default prunes nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PrunePolicy {
    /// Prune segments whose blocks all have earlier timestamps.
    pub min_timestamp_ms: Option<u64>,
    /// Prune the oldest segments while all segments together are larger.
    pub max_size_bytes: Option<u64>,
}

impl BlockStore {
    /// Removes the oldest whole segments that `policy` selects and whose blocks are all below
    /// `min_retained_height`. With an archive, those blocks must have been verified there since the
    /// previous call. Returns [`Self::get_prune_height`].
    pub fn prune_payloads(
        &self,
        policy: PrunePolicy,
        min_retained_height: Height,
    ) -> Result<Height> {
        self.run_write(|writer| {
            let segments = &mut writer.segments;
            let mut selected = BTreeMap::new();
            if policy != PrunePolicy::default() {
                segments.update_retained_segments(&self.0.directory)?;
                selected = self.select_segments(segments, policy, min_retained_height.0)?;
            }
            if self.has_archive() {
                let mut archive = self.0.archive.lock_state();
                archive.retain_verified_segments(&mut selected);
            }
            let previous_height = self.get_prune_height();
            for (&segment_id, heights) in &selected {
                segments.remove_segment(segment_id);
                self.record_removed_payloads(segments, heights);
            }
            if policy != PrunePolicy::default() {
                self.advance_prune_height(segments, policy, min_retained_height.0)?;
            }
            if !selected.is_empty() || self.get_prune_height() != previous_height {
                self.flush_layers(writer)?;
                self.remove_segments(selected.into_keys())?;
            }
            Ok(self.get_prune_height())
        })
    }

    /// Returns a height below which pruning has left no payload in the segments.
    pub fn get_prune_height(&self) -> Height {
        Height(self.0.state.lock().chain.prune_height)
    }

    pub(super) fn are_payloads_pruned(&self, heights: Range<u64>) -> bool {
        self.0.state.lock().chain.are_payloads_pruned(heights)
    }

    /// Records as pruned the segments that a validator removed while they were being copied.
    pub(crate) fn prune_removed_segments(&self) -> Result<()> {
        self.run_write(|writer| {
            let segments = &mut writer.segments;
            let expected_count = segments.end.segment_id - segments.start.segment_id;
            segments.update_retained_segments(&self.0.directory)?;
            if (segments.retained.len() as u64) < expected_count {
                let mut heights = RangeSet::new();
                self.visit_locations(segments.end.end_height, |height, location| {
                    if location.is_some_and(|location| !segments.has_segment(&location)) {
                        heights.insert(get_unit_range(height));
                    }
                    Ok(())
                })?;
                let heights = self.add_preceding_empty_blocks(heights)?;
                self.record_removed_payloads(segments, &heights);
                self.advance_prune_height(segments, PrunePolicy::default(), 0)?;
            }
            self.flush_layers(writer).map(drop)
        })
    }

    /// Returns the heights of each segment that `policy` selects, by segment ID.
    fn select_segments(
        &self,
        segments: &mut SegmentWriter,
        policy: PrunePolicy,
        min_retained_height: u64,
    ) -> Result<BTreeMap<u64, RangeSet<u64>>> {
        let retained = segments.retained.iter();
        let mut queue: BTreeSet<_> = retained
            .map(|(&segment_id, segment)| (segment.min_end_height, segment_id))
            .collect();
        let (mut selected, mut size_bytes) = (BTreeMap::new(), segments.get_retained_bytes());
        let (mut scanned_ids, mut scanned_count) = (BTreeSet::new(), 0);
        while let Some((end_height, segment_id)) = queue.pop_first()
            && end_height <= min_retained_height
        {
            if policy.max_size_bytes.is_none_or(|max| size_bytes <= max) {
                match self.is_too_old(end_height.saturating_sub(1), policy)? {
                    Some(true) => {}
                    Some(false) => break,
                    None => continue,
                }
            }
            let heights = match segments.retained[&segment_id].heights.clone() {
                Some(heights) => heights,
                None if scanned_ids.contains(&segment_id) => {
                    self.list_possible_heights(segment_id, end_height)?
                }
                None if scanned_count >= MAX_SCANNED_BLOCKS => break,
                None => {
                    scanned_ids.insert(segment_id);
                    let scan = segment::scan_records(&self.0.directory, segment_id)?;
                    scanned_count += scan.locations.len() as u64;
                    queue.insert((self.load_heights(segments, segment_id, scan)?, segment_id));
                    continue;
                }
            };
            size_bytes -= segments.retained[&segment_id].size_bytes;
            selected.insert(segment_id, heights);
        }
        Ok(selected)
    }

    /// Returns `None` if `policy` has an age limit and the header at `height` is unavailable.
    fn is_too_old(&self, height: u64, policy: PrunePolicy) -> Result<Option<bool>> {
        let Some(min_timestamp_ms) = policy.min_timestamp_ms else {
            return Ok(Some(false));
        };
        let timestamp_ms = convert_to_lookup(self.read_max_timestamp_ms(height))?.into_option();
        Ok(timestamp_ms.map(|timestamp_ms| timestamp_ms < min_timestamp_ms))
    }

    /// Sets [`RetainedSegment::heights`] unless some record prefix is unreadable. Returns a height
    /// that exceeds those of the segment.
    fn load_heights(
        &self,
        segments: &mut SegmentWriter,
        segment_id: u64,
        scan: SegmentScan,
    ) -> Result<u64> {
        if !scan.is_complete {
            return segments.read_max_end_height(&self.0.directory, segment_id);
        }
        let mut heights = RangeSet::new();
        for height in scan.locations.into_keys() {
            let current = self.0.locations.read_slot::<Location>(height)?;
            let is_superseded = current.is_some_and(|location| {
                location.segment_id() != segment_id && segments.has_segment(&location)
            });
            if !is_superseded {
                heights.insert(get_unit_range(height));
            }
        }
        let end_height = heights.last().map_or(0, |range| range.end);
        let segment = RetainedSegment {
            size_bytes: segments.retained[&segment_id].size_bytes,
            min_end_height: end_height,
            heights: Some(self.add_preceding_empty_blocks(heights)?),
        };
        segments.retained.insert(segment_id, segment);
        Ok(end_height)
    }

    /// Returns the heights below `end_height` that the damaged segment `segment_id` has according to
    /// the location index. With an archive, which must have them, they include every payload without a location.
    fn list_possible_heights(&self, segment_id: u64, end_height: u64) -> Result<RangeSet<u64>> {
        let mut heights = RangeSet::new();
        self.visit_locations(end_height, |height, location| {
            let is_possible = match location {
                Some(location) => location.segment_id() == segment_id,
                None => self.has_archive() && !self.is_empty_block(height)?,
            };
            if is_possible {
                heights.insert(get_unit_range(height));
            }
            Ok(())
        })?;
        self.add_preceding_empty_blocks(heights)
    }

    /// Calls `visit` for each stored or corrupt block below `end_height`.
    fn visit_locations(
        &self,
        end_height: u64,
        mut visit: impl FnMut(u64, Option<Location>) -> Result<()>,
    ) -> Result<()> {
        let mut heights = {
            let chain = &self.0.state.lock().chain;
            &chain.list_stored_payloads() | &chain.corrupt_heights
        };
        heights.remove(end_height..u64::MAX);
        let mut heights = heights.into_iter().flatten();
        heights.try_for_each(|height| visit(height, self.0.locations.read_slot(height)?))
    }

    pub(super) fn is_empty_block(&self, height: u64) -> Result<bool> {
        let header = convert_to_lookup(self.read_local_header(height))?;
        Ok(matches!(header, Lookup::Available(header) if header.payload_size == 0))
    }

    fn add_preceding_empty_blocks(&self, mut heights: RangeSet<u64>) -> Result<RangeSet<u64>> {
        let stored_heights = self.0.state.lock().chain.list_stored_payloads();
        for Range { mut start, end } in heights.clone() {
            while start > 0
                && stored_heights.contains(&(start - 1))
                && self.is_empty_block(start - 1)?
            {
                start -= 1;
            }
            heights.insert(start..end);
        }
        Ok(heights)
    }

    fn record_removed_payloads(&self, segments: &mut SegmentWriter, heights: &RangeSet<u64>) {
        let chain = &mut self.0.state.lock().chain;
        for range in heights.iter() {
            chain.record_pruned_payloads(range.clone());
            segments.start.end_height = segments.start.end_height.max(range.end);
        }
    }

    /// Raises the prune height over the lowest blocks that have no record, up to the next payload.
    fn advance_prune_height(
        &self,
        segments: &mut SegmentWriter,
        policy: PrunePolicy,
        min_retained_height: u64,
    ) -> Result<()> {
        let (stored_heights, archived_heights) = {
            let (state, archive) = self.lock_states();
            (state.chain.list_stored_payloads(), archive.heights.clone())
        };
        let mut prune_height = segments.start.end_height;
        for height in stored_heights.into_iter().flatten() {
            if height >= prune_height {
                break;
            }
            let location = self.0.locations.read_slot::<Location>(height)?;
            let is_lost = location.is_some_and(|location| !segments.has_segment(&location));
            if !is_lost && !self.is_empty_block(height)? {
                prune_height = height;
            } else if !self.has_archive() || (!is_lost && archived_heights.contains(&height)) {
                let chain = &mut self.0.state.lock().chain;
                chain.record_pruned_payloads(get_unit_range(height));
            } else if is_lost && let Err(ReadError::Storage(error)) = self.verify_payload(height) {
                return Err(error);
            }
        }
        if self.has_archive() {
            let idle_heights =
                self.select_idle_blocks(prune_height, policy, min_retained_height)?;
            self.record_removed_payloads(segments, &idle_heights);
            prune_height = idle_heights.last().map_or(prune_height, |range| range.end);
        }
        let chain = &mut self.0.state.lock().chain;
        if !self.has_archive() {
            // The policy also selects the missing payloads, which are older than removed ones.
            chain.record_pruning(prune_height);
        }
        chain.prune_height = prune_height;
        Ok(())
    }

    /// Returns the archived, empty blocks from `start_height` to the end of a window that `policy`
    /// selects. Pruning them deletes nothing, but lets their headers leave the disk.
    fn select_idle_blocks(
        &self,
        start_height: u64,
        policy: PrunePolicy,
        min_retained_height: u64,
    ) -> Result<RangeSet<u64>> {
        let (pruned_heights, eligible_heights) = {
            let (state, archive) = self.lock_states();
            let present_heights = state.chain.missing_payloads.gaps(&(0..u64::MAX)).collect();
            (
                state.chain.pruned_payloads.clone(),
                &archive.heights & &present_heights,
            )
        };
        // Empty blocks have no size, so a size limit selects them once it has selected earlier ones.
        let is_too_large = policy
            .max_size_bytes
            .is_some_and(|max_bytes| max_bytes == 0 || start_height > 0);
        let max_end_height = min_retained_height.min(start_height + MAX_SCANNED_BLOCKS);
        let mut selected = RangeSet::new();
        let mut heights = start_height..get_window_heights(start_height).end;
        while heights.end <= max_end_height
            && contains_all(&eligible_heights, &heights)
            && (is_too_large || self.is_too_old(heights.end - 1, policy)? == Some(true))
        {
            for height in pruned_heights.gaps(&heights).flatten() {
                if !self.is_empty_block(height)? {
                    return Ok(selected);
                }
            }
            selected.insert(heights.clone());
            heights = get_window_heights(heights.end);
        }
        Ok(selected)
    }

    fn remove_segments(&self, mut segment_ids: impl Iterator<Item = u64>) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        segment_ids.try_for_each(|id| file_system.remove_file(&segment::get_path(id)))
    }

    /// Completes an interrupted removal of the segments below `end_id`.
    pub(super) fn resume_pruning(&self, end_id: u64) -> Result<()> {
        if end_id == 0 {
            return Ok(());
        }
        let segment_ids = segment::list_segment_ids(&self.0.directory)?.into_iter();
        self.remove_segments(segment_ids.filter(|&id| id < end_id))
    }
}
