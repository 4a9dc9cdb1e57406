//! Restores local data that is recorded as missing or pruned although it is intact: after a
//! temporary read error or damage to the location index, or because release 0.3.0 recorded that.

use std::collections::BTreeMap;
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::{Decode, ExecutedBlock};

use super::commit::{clip_ranges, get_unit_range};
use super::lookup::convert_to_lookup;
use super::segment::{self, Location};
use super::{BlockStore, Lookup, State};
use crate::Result;

/// The limits of one [`BlockStore::recheck_unavailable_data`] step.
const MAX_CHECKED_HEIGHTS: usize = 1024;
const MAX_SCANNED_SEGMENTS: usize = 16;
const MIN_STALLED_STEPS: usize = 2;

/// Values that are visited in turn until they are removed.
#[derive(Default)]
pub(super) struct RecheckQueue {
    pub values: RangeSet<u64>,
    next_value: u64,
}

impl RecheckQueue {
    /// Removes and returns the next `max_count` values.
    fn take_values(&mut self, max_count: usize) -> Vec<u64> {
        let later = clip_ranges(&self.values, &(self.next_value..u64::MAX));
        let earlier = self.values.iter().cloned().flatten();
        let earlier = earlier.take_while(|&value| value < self.next_value);
        let values = Vec::from_iter(later.into_iter().flatten().chain(earlier).take(max_count));
        for &value in &values {
            self.values.remove(get_unit_range(value));
            self.next_value = value + 1;
        }
        values
    }
}

#[derive(Default)]
pub(super) struct RecheckState {
    /// The heights whose header or payload has failed a read. Unlike the corrupt heights, they
    /// remain when backfill finds no peer with the payload.
    pub heights: RecheckQueue,
    /// The segments that may have a record of a missing or pruned payload.
    pub segment_ids: RecheckQueue,
    /// The number of steps so far, which serves as a clock.
    pub step_count: u64,
    /// The step until which more pruned payloads are expected to return.
    regaining_end_step: u64,
    /// The missing headers and payloads, and the number of steps for which they have not changed.
    missing_heights: ([RangeSet<u64>; 2], usize),
}

impl RecheckState {
    pub fn record_regained_payloads(&mut self) {
        self.regaining_end_step = self.step_count + MIN_STALLED_STEPS as u64;
    }

    pub fn is_regaining_payloads(&self) -> bool {
        self.step_count < self.regaining_end_step
    }

    /// Whether neither the disk nor the peers supply the missing data.
    pub fn is_backfill_stalled(&self) -> bool {
        let (heights, step_count) = &self.missing_heights;
        *step_count >= MIN_STALLED_STEPS && !heights.iter().all(RangeSet::is_empty)
    }
}

impl State {
    /// Makes later steps search the segments from `min_segment_id` on for unavailable payloads.
    pub(super) fn schedule_segment_scan(&mut self, min_segment_id: u64) {
        let segment_ids = min_segment_id.max(self.segment_ids.start)..self.segment_ids.end;
        if !segment_ids.is_empty() {
            self.recheck.segment_ids.values.insert(segment_ids);
        }
    }
}

impl BlockStore {
    /// Reads a bounded part of the data that is recorded as unavailable, and makes it available
    /// again if it is intact. Call it periodically.
    pub fn recheck_unavailable_data(&self) -> Result<()> {
        self.recheck_epoch_files()?;
        let (heights, segment_ids) = {
            let state = &mut *self.0.state.lock();
            let (chain, recheck) = (&state.chain, &mut state.recheck);
            recheck.step_count += 1;
            let heights = [&chain.missing_headers, &chain.missing_payloads].map(Clone::clone);
            match &mut recheck.missing_heights {
                (previous, step_count) if *previous == heights => *step_count += 1,
                previous => *previous = (heights, 0),
            }
            let corrupt_heights = chain.corrupt_heights.iter().cloned();
            recheck.heights.values.extend(corrupt_heights);
            if chain.missing_payloads.is_empty() && chain.pruned_payloads.is_empty() {
                recheck.segment_ids.values.clear();
            }
            (
                recheck.heights.take_values(MAX_CHECKED_HEIGHTS),
                recheck.segment_ids.take_values(MAX_SCANNED_SEGMENTS),
            )
        };
        for height in heights {
            self.recheck_header(height)?;
            if let Some(location) = self.0.locations.read_slot(height)? {
                self.recheck_payload(height, location)?;
            }
        }
        for segment_id in segment_ids {
            let scan = segment::scan_records(&self.0.directory, segment_id)?;
            if !scan.is_complete {
                let recheck = &mut self.0.state.lock().recheck;
                recheck
                    .segment_ids
                    .values
                    .insert(get_unit_range(segment_id));
            }
            for (height, location) in scan.locations {
                self.recheck_payload(height, location)?;
            }
        }
        Ok(())
    }

    fn recheck_header(&self, height: u64) -> Result<()> {
        let is_missing = || self.0.state.lock().chain.missing_headers.contains(&height);
        if is_missing()
            && !self.recheck_pruned_window(height)?
            && self.0.headers.read_header(height)?.is_some()
        {
            let _writer = self.0.writer.lock();
            let chain = &mut self.0.state.lock().chain;
            chain.missing_headers.remove(get_unit_range(height));
            if !chain.missing_payloads.contains(&height) {
                chain.corrupt_heights.remove(get_unit_range(height));
            }
        }
        Ok(())
    }

    /// Whether the payload at `height` is unavailable although the segment of `location` is retained.
    fn is_payload_hidden(&self, height: u64, location: &Location) -> Result<bool> {
        let is_unavailable = {
            let (state, archive) = self.lock_states();
            state.segment_ids.contains(&location.segment_id())
                && !archive.pruned_headers.contains(&height)
                && (state.chain.missing_payloads.contains(&height)
                    || state.chain.pruned_payloads.contains(&height))
        };
        let path = segment::get_path(location.segment_id());
        Ok(is_unavailable && self.0.directory.file_system.open_file(&path)?.is_some())
    }

    /// Restores the payload at `height` if it is unavailable and the record at `location` has it.
    /// A read of a bad sector can take long, so it holds no lock.
    fn recheck_payload(&self, height: u64, location: Location) -> Result<()> {
        if !self.is_payload_hidden(height, &location)? {
            return Ok(());
        }
        let directory = &self.0.directory;
        let header = convert_to_lookup(self.read_local_header(height))?;
        let encoding = location.read_block(directory)?;
        let block = encoding.and_then(|encoding| ExecutedBlock::from_bytes(encoding).ok());
        let is_record_intact = block.is_some() && location.verify_record(directory)?.is_some();
        let mut writer = self.0.writer.lock();
        if !self.is_payload_hidden(height, &location)? {
            return Ok(());
        }
        let locations = &self.0.locations;
        let write_location = || locations.write_slots(&BTreeMap::from([(height, location)]));
        let block = match (header, block) {
            (Lookup::Available(header), Some(block)) if block.header == header => block,
            // No commit has covered the record, which can belong to a reversed chain.
            (Lookup::Available(_), Some(_)) | (Lookup::Missing, _) => return Ok(()),
            _ => {
                if locations.read_slot::<Location>(height)?.is_none() {
                    write_location()?;
                }
                let recheck = &mut self.0.state.lock().recheck;
                recheck.heights.values.insert(get_unit_range(height));
                return Ok(());
            }
        };
        if !is_record_intact {
            // Only the prefix or the fingerprints are damaged, which the block determines.
            drop(writer);
            return self.backfill_blocks(&[Arc::new(block)]);
        }
        write_location()?;
        // Pruning must list the heights of this segment again.
        writer.segments.retained.remove(&location.segment_id());
        self.record_restored_payload(height)
    }

    /// Marks the payload at `height` as stored, with the pruned empty blocks next to it.
    fn record_restored_payload(&self, height: u64) -> Result<()> {
        let pruned_heights = self.0.state.lock().chain.pruned_payloads.clone();
        let is_restored = |height| -> Result<bool> {
            Ok(pruned_heights.contains(&height) && self.is_empty_block(height)?)
        };
        let mut heights = get_unit_range(height);
        while heights.start > 0 && is_restored(heights.start - 1)? {
            heights.start -= 1;
        }
        while is_restored(heights.end)? {
            heights.end += 1;
        }
        let state = &mut *self.0.state.lock();
        state.recheck.record_regained_payloads();
        let chain = &mut state.chain;
        chain.prune_height = chain.prune_height.min(heights.start);
        chain.pruned_payloads.remove(heights);
        chain.missing_payloads.remove(get_unit_range(height));
        chain.corrupt_heights.remove(get_unit_range(height));
        Ok(())
    }
}
