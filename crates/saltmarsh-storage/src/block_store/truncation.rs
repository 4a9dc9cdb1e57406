//! Removes everything from one height on, so that no later read, scan or index rebuild finds it.

use saltmarsh_types::{Epoch, Height};

use super::archive::get_window_heights;
use super::commit::ChainState;
use super::lookup::convert_to_lookup;
use super::segment::SegmentWriter;
use super::{BlockStore, Lookup, history, segment};
use crate::{Result, StorageError, snapshot_store};

pub(super) struct Truncation {
    /// The lowest reversed height.
    end_height: u64,
    /// The lowest epoch whose end is reversed or unknown.
    first_open_epoch: u64,
    /// The state without the reversed data.
    chain: ChainState,
}

impl BlockStore {
    /// Whether the tip, or a block that no intact commit covers, is at `height` or above.
    pub(super) fn has_blocks_from(&self, height: Height) -> Result<bool> {
        if self.get_tip().height >= height || self.is_tip_lowered() {
            return Ok(true);
        }
        let blocks = self.find_blocks_above_tip()?;
        Ok(blocks.committed_height.max(blocks.uncommitted_height) >= Some(height))
    }

    /// Computes the state without the blocks from `end_height` on, which is at least 1.
    pub(super) fn plan_truncation(&self, Height(end_height): Height) -> Result<Truncation> {
        let mut chain = self.0.state.lock().chain.clone();
        if chain.tip.height.0 >= end_height {
            self.lower_tip(&mut chain, end_height)?;
        }
        let mut epoch = chain.get_current_epoch();
        while let Lookup::Available(finalization) = self.get_epoch_finalization(Epoch(epoch))?
            && finalization.header.height.0 < end_height
        {
            epoch += 1;
        }
        chain.finalization_epochs.remove(epoch..u64::MAX);
        chain.validator_set_epochs.remove(epoch + 1..u64::MAX);
        Ok(Truncation {
            end_height,
            first_open_epoch: epoch,
            chain,
        })
    }

    /// Moves the tip of `chain` to the highest block below `end_height` whose header and history
    /// frontier are local.
    fn lower_tip(&self, chain: &mut ChainState, end_height: u64) -> Result<()> {
        let absent_heights = &chain.missing_headers | &self.0.archive.lock_state().pruned_headers;
        let local_ranges = Vec::from_iter(absent_heights.gaps(&(0..end_height)));
        let genesis = ChainState::from_genesis(&self.0.genesis_header);
        (chain.tip, chain.frontier) = (genesis.tip, genesis.frontier);
        for height in local_ranges.into_iter().flatten().rev() {
            if let Lookup::Available(header) = convert_to_lookup(self.read_local_header(height))?
                && let Lookup::Available(frontier) = self.get_history_frontier(height + 1)?
            {
                (chain.tip, chain.frontier) = (header, frontier);
                break;
            }
        }
        let next_height = chain.tip.height.next();
        chain.finalization = self.read_last_permanent_finalization(next_height)?;
        chain.prune_height = chain.prune_height.min(next_height.0);
        chain.scrubbed_height = 0;
        for heights in [
            &mut chain.missing_headers,
            &mut chain.missing_payloads,
            &mut chain.pruned_payloads,
            &mut chain.corrupt_heights,
        ] {
            heights.remove(next_height.0..u64::MAX);
        }
        Ok(())
    }

    /// Returns the whole files that `truncation` removes. The next open removes the account indexes.
    pub(super) fn list_reversed_paths(&self, truncation: &Truncation) -> Result<Vec<String>> {
        let (file_system, end_height) = (&*self.0.directory.file_system, truncation.end_height);
        let paths = [
            snapshot_store::list_paths_from(file_system, Height(end_height))?,
            self.list_epoch_paths_from(Height(end_height), truncation.first_open_epoch)?,
            self.list_reference_paths_from(end_height)?,
            self.0.archive.list_catalog_paths_from(end_height)?,
        ];
        Ok(paths.concat())
    }

    /// Durably applies `truncation` to the files that are modified in place, and closes the store
    /// for all other uses. The headers are last, because they decide a repetition's `end_height`.
    pub(super) fn truncate(&self, truncation: Truncation) -> Result<()> {
        let (shared, end_height) = (&*self.0, truncation.end_height);
        self.run_write(|writer| {
            let segments = &mut writer.segments;
            self.truncate_segments(segments, end_height)?;
            let next_height = truncation.chain.tip.height.next().0;
            segments.start.end_height = segments.start.end_height.min(next_height);
            segments.end.end_height = segments.end.end_height.min(end_height);
            shared.state.lock().chain = truncation.chain;
            self.flush_layers(writer)?;
            shared.archive.erase_slots_from(end_height)?;
            let first_node_index = history::get_slot_index(0, end_height);
            shared.history.erase_slots_from(first_node_index)?;
            let mut slot_files = shared.headers.list_slot_files();
            slot_files.try_for_each(|file| file.erase_slots_from(end_height))
        })
    }

    /// Removes the records from `end_height` on, and updates the locations of the others.
    fn truncate_segments(&self, segments: &mut SegmentWriter, end_height: u64) -> Result<()> {
        let (directory, locations) = (&self.0.directory, &self.0.locations);
        let segment_ids = segment::list_segment_ids(directory)?;
        // The header of an affected segment keeps its `end_height`, so a repetition starts no later.
        let mut first_index = segment_ids.len().saturating_sub(1);
        while first_index > 0
            && segment::read_boundary(directory, segment_ids[first_index])?
                .is_none_or(|boundary| boundary.end_height > end_height)
        {
            first_index -= 1;
        }
        for &segment_id in &segment_ids[first_index..] {
            segment::remove_records_from(directory, segment_id, end_height)?;
            if segment_id < segments.end.segment_id {
                locations.write_slots(&segment::scan_segment(directory, segment_id)?)?;
            }
        }
        locations.erase_slots_from(end_height)?;
        locations.sync()?;
        segments.update_retained_segments(directory)
    }

    /// Hides the blocks of this read-only store that the history of `current` reverses, and returns
    /// the height of the first one. One of the two stores must have the set of that history's signers.
    pub(crate) fn hide_reversed_blocks(&self, current: &Self) -> Result<Option<Height>> {
        let history = &current.0.restart_history;
        let Some(height) = self.find_reversed_block(history)? else {
            return Ok(None);
        };
        let verification = current.verify_restart_history(history)?;
        if let Err(cause) = self.verify_restart_history(history)?.or(verification) {
            return Err(StorageError::InvalidArgument {
                operation: "omit the reversed blocks of an older backup",
                reason: format!("{cause}; repeat the backup when the validator has caught up"),
            });
        }
        let Truncation { chain, .. } = self.plan_truncation(height)?;
        let (mut state, mut archive) = self.lock_states();
        let heights = get_window_heights(height.0).start..u64::MAX;
        archive.pruned_headers.remove(heights);
        (state.tip_digest, state.durable_tip) = (chain.tip.compute_digest(), chain.tip.clone());
        state.chain = chain;
        Ok(Some(height))
    }
}
