//! Background work: pruning payloads, and scrubbing for damage.

mod merge;

use std::ops::Range;

use saltmarsh_types::{HEADER_BYTES, Height};

use super::archive::get_window_heights;
use super::flush::Writer;
use super::lookup::{ReadResult, convert_to_lookup};
use super::segment::{self, SegmentBoundary};
use super::{BlockStore, Lookup};
use crate::Result;

/// Which payloads to prune. The default prunes nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PrunePolicy {
    /// Prune segments whose blocks all have earlier timestamps.
    pub min_timestamp_ms: Option<u64>,
    /// Prune the oldest segments while all segments together are larger.
    pub max_size_bytes: Option<u64>,
}

/// The result of one [`BlockStore::scrub`] step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ScrubProgress {
    /// The last height that was checked.
    pub height: Height,
    pub checked_bytes: u64,
    /// Whether the step reached the durable tip. The next step then starts at height 1.
    pub is_pass_complete: bool,
}

impl BlockStore {
    /// Removes the oldest whole segments that `policy` selects and whose blocks are all below
    /// `min_retained_height` and, with an archive, verified there. Returns
    /// the height below which payloads are pruned.
    pub fn prune_payloads(
        &self,
        policy: PrunePolicy,
        min_retained_height: Height,
    ) -> Result<Height> {
        self.run_write(|writer| {
            let mut start = self.select_retained_segments(writer, policy, min_retained_height)?;
            if self.has_archive() {
                let unverified_height = {
                    let mut state = self.0.state.lock();
                    state.archive.requested_prune_height = start.end_height;
                    Height(state.get_first_unverified_height())
                };
                let min_retained_height = min_retained_height.min(unverified_height);
                start = self.select_retained_segments(writer, policy, min_retained_height)?;
            }
            if start != writer.segments.start {
                writer.segments.start = start;
                if start == writer.segments.end {
                    writer.segments.seal_segment();
                }
                self.0.state.lock().chain.record_pruning(start.end_height);
                self.flush_layers(writer)?;
                self.remove_segments_below(start.segment_id)?;
            }
            Ok(Height(writer.last_commit.chain.prune_height))
        })
    }

    /// Returns the height below which [`Self::prune_payloads`] removed every payload.
    pub fn get_prune_height(&self) -> Height {
        Height(self.0.state.lock().chain.prune_height)
    }

    pub(super) fn are_payloads_pruned(&self, heights: Range<u64>) -> bool {
        self.0.state.lock().chain.are_payloads_pruned(heights)
    }

    /// Returns the boundary before the first segment to retain.
    fn select_retained_segments(
        &self,
        writer: &Writer,
        policy: PrunePolicy,
        min_retained_height: Height,
    ) -> Result<SegmentBoundary> {
        let (mut start, end) = (writer.segments.start, writer.segments.end);
        for segment_id in start.segment_id + 1..=end.segment_id {
            let boundary = if segment_id == end.segment_id {
                Some(end)
            } else {
                segment::read_boundary(&self.0.directory, segment_id)?
            };
            // A segment with a damaged header is pruned together with its predecessor.
            let Some(boundary) = boundary else { continue };
            let last_height = Height(boundary.end_height).previous();
            let is_too_old = convert_to_lookup(self.read_max_timestamp_ms(last_height.0))?
                .into_option()
                .zip(policy.min_timestamp_ms)
                .is_some_and(|(timestamp_ms, min_ms)| timestamp_ms < min_ms);
            let is_too_large = policy.max_size_bytes.is_some_and(|max_bytes| {
                end.total_bytes.saturating_sub(start.total_bytes) > max_bytes
            });
            if boundary.end_height > min_retained_height.0 || !(is_too_old || is_too_large) {
                break;
            }
            start = boundary;
        }
        Ok(start)
    }

    /// Removes every segment below `end_id`, the last only after the others are durably removed.
    fn remove_segments_below(&self, end_id: u64) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        for segment_id in segment::list_segment_ids(&self.0.directory)? {
            if segment_id + 1 == end_id {
                file_system.sync_directory(segment::DIRECTORY)?;
            }
            if segment_id < end_id {
                file_system.remove_file(&segment::get_path(segment_id))?;
            }
        }
        Ok(())
    }

    /// Completes an interrupted removal, which always leaves the segment before `end_id`.
    pub(super) fn resume_pruning(&self, end_id: u64) -> Result<()> {
        if end_id > 0
            && self
                .0
                .directory
                .file_system
                .open_file(&segment::get_path(end_id - 1))?
                .is_some()
        {
            self.remove_segments_below(end_id)?;
        }
        Ok(())
    }

    /// Checks the next durable blocks, about `max_bytes` of them, with their index entries,
    /// validator sets and epoch finalizations. Damaged index entries are rebuilt; other damage
    /// appears in [`Self::list_missing_ranges`]. The position is saved by the next flush.
    pub fn scrub(&self, max_bytes: u64) -> Result<ScrubProgress> {
        let durable_height = self.get_durable_height().0;
        let mut height = self.0.state.lock().chain.scrubbed_height;
        let mut checked_bytes = 0;
        while height < durable_height && checked_bytes < max_bytes {
            height += 1;
            checked_bytes += HEADER_BYTES as u64;
            if self.is_header_pruned(Height(height)) {
                convert_to_lookup(self.read_catalog(height))?;
                height = get_window_heights(height).end - 1;
            } else if let Lookup::Available(record_bytes) =
                convert_to_lookup(self.scrub_block(height))?
            {
                checked_bytes += record_bytes;
            }
        }
        let is_pass_complete = height >= durable_height;
        self.0.state.lock().chain.scrubbed_height = if is_pass_complete { 0 } else { height };
        Ok(ScrubProgress {
            height: Height(height),
            checked_bytes,
            is_pass_complete,
        })
    }

    /// Reads everything that belongs to `height` from disk and returns the size of its record.
    fn scrub_block(&self, height: u64) -> ReadResult<u64> {
        let header = self.read_header(height)?;
        for level in 0..=height.trailing_ones() {
            convert_to_lookup(self.read_subtree_root(level, height >> level))?;
        }
        if header.is_epoch_boundary() {
            convert_to_lookup(self.read_epoch_finalization(header.epoch.0))?;
            convert_to_lookup(self.read_validator_set(header.epoch.next().0))?;
        }
        if header.payload_size == 0 {
            Ok(0)
        } else {
            self.verify_payload(height)
        }
    }
}
