//! Background work: scrubbing for damage.

mod merge;

use saltmarsh_types::{Encode, HEADER_BYTES, Height};

use super::archive::get_window_heights;
use super::lookup::{ReadResult, convert_to_lookup};
use super::{BlockStore, Lookup};
use crate::Result;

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
    /// Checks the next durable blocks, about `max_bytes` of them, with their index entries,
    /// validator sets and epoch finalizations. Damaged index entries are rebuilt; other damage
    /// appears in [`Self::list_missing_ranges`]. The position is saved by the next flush.
    pub fn scrub(&self, max_bytes: u64) -> Result<ScrubProgress> {
        let durable_height = self.get_durable_height().0;
        let mut height = self.0.state.lock().chain.scrubbed_height;
        let mut checked_bytes = self.scrub_pruned_epochs(max_bytes)?;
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
        let (mut state, mut archive) = self.lock_states();
        state.chain.scrubbed_height = height;
        if is_pass_complete {
            (state.chain.scrubbed_height, archive.scrubbed_epoch_count) = (0, 0);
        }
        Ok(ScrubProgress {
            height: Height(height),
            checked_bytes,
            is_pass_complete,
        })
    }

    /// Checks the files of the next epochs that can have ended in a pruned window, where no header
    /// leads to them. Returns their size, which is about `max_bytes` unless none is left.
    fn scrub_pruned_epochs(&self, max_bytes: u64) -> Result<u64> {
        let (last_range, mut epoch) = {
            let archive = &*self.0.archive.lock_state();
            let last_range = archive.pruned_headers.last().cloned();
            (last_range, archive.scrubbed_epoch_count)
        };
        let Some(last_range) = last_range else {
            return Ok(0);
        };
        let child = convert_to_lookup(self.read_local_header(last_range.end))?.into_option();
        let end_epoch = child.unwrap_or_else(|| self.get_tip()).epoch.0;
        let mut checked_bytes = 0;
        while epoch < end_epoch && checked_bytes < max_bytes {
            checked_bytes += self.scrub_transition(epoch)?;
            epoch += 1;
        }
        self.0.archive.lock_state().scrubbed_epoch_count = epoch;
        Ok(checked_bytes)
    }

    /// Reads the last finalization of `epoch` and the next validator set, and returns their size.
    fn scrub_transition(&self, epoch: u64) -> Result<u64> {
        let finalization = convert_to_lookup(self.read_epoch_finalization(epoch))?.into_option();
        let validators = convert_to_lookup(self.read_validator_set(epoch + 1))?.into_option();
        let size_bytes = finalization.map_or(0, |finalization| finalization.to_bytes().len())
            + validators.map_or(0, |validators| validators.to_bytes().len());
        Ok(size_bytes as u64)
    }

    /// Reads everything that belongs to `height` from disk and returns the size of its record.
    fn scrub_block(&self, height: u64) -> ReadResult<u64> {
        let header = self.read_header(height)?;
        for level in 0..=height.trailing_ones() {
            convert_to_lookup(self.read_subtree_root(level, height >> level))?;
        }
        if header.is_epoch_boundary() {
            self.scrub_transition(header.epoch.0)?;
        }
        if header.payload_size == 0 {
            Ok(0)
        } else {
            self.verify_payload(height)
        }
    }
}
