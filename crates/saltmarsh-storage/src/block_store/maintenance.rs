//! Background work: scrubbing for damage.

mod merge;

use saltmarsh_types::{HEADER_BYTES, Height};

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
