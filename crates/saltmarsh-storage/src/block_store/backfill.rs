//! Gaps in the history: creating one at a snapshot, listing them, and filling them.
//!
//! The caller verifies everything that it passes. Each call is durable and atomic.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_types::{Digest, Epoch, ExecutedBlock, Finalization, Header, Height, ValidatorSet};

use super::archive::ArchiveState;
use super::commit::{get_unit_range, subtract_ranges};
use super::epochs::FinalizationKey;
use super::{BlockStore, Layer, Lookup, history};
use crate::Result;
use crate::error::check_argument;

/// What the store lacks or found corrupt. Each list is ascending and disjoint.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MissingRanges {
    /// The union of `headers` and `payloads`.
    pub heights: Vec<RangeInclusive<Height>>,
    pub headers: Vec<RangeInclusive<Height>>,
    /// Excludes pruned payloads.
    pub payloads: Vec<RangeInclusive<Height>>,
    pub validator_sets: Vec<RangeInclusive<Epoch>>,
    /// The ended epochs whose last finalization is missing.
    pub epoch_finalizations: Vec<RangeInclusive<Epoch>>,
}

impl MissingRanges {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

fn attach_digests(headers: &[Header]) -> Vec<(&Header, Digest)> {
    headers
        .iter()
        .map(|header| (header, header.compute_digest()))
        .collect()
}

fn convert_ranges<T>(
    ranges: impl IntoIterator<Item = Range<u64>>,
    convert: fn(u64) -> T,
) -> Vec<RangeInclusive<T>> {
    ranges
        .into_iter()
        .map(|range| convert(range.start)..=convert(range.end - 1))
        .collect()
}

impl BlockStore {
    /// Durably moves the tip up to the finalized `header`. The skipped blocks and the payload of
    /// `header` become missing.
    ///
    /// `frontier` covers the blocks before `header`, so its root is `header.history_root`.
    /// `validator_set` is the set of `header` or of its child.
    pub fn install_base(
        &self,
        header: &Header,
        mut frontier: Frontier,
        validator_set: ValidatorSet,
    ) -> Result<()> {
        const OPERATION: &str = "install a base";
        let height = header.height.0;
        check_argument!(
            (frontier.leaf_count(), frontier.root()) == (height, header.history_root),
            OPERATION,
            "the frontier of {} blocks does not match the history_root at height {height}",
            frontier.leaf_count()
        );
        check_argument!(
            [header.validator_set, header.next_validator_set].contains(&validator_set.digest()),
            OPERATION,
            "the header at height {height} does not name the validator set of epoch {}",
            validator_set.epoch()
        );
        {
            let state = &mut *self.0.state.lock();
            let tip_height = state.chain.tip.height.0;
            check_argument!(
                height > tip_height,
                OPERATION,
                "height {height} is not above the tip's height {tip_height}"
            );
            let payload_end = height + u64::from(header.payload_size > 0);
            for (missing, end) in [
                (&mut state.chain.missing_headers, height),
                (&mut state.chain.missing_payloads, payload_end),
            ] {
                if end > tip_height + 1 {
                    missing.insert(tip_height + 1..end);
                }
            }
            // Only this proves the last blocks below the gap while the headers of the gap are missing.
            if let Some(finalization) = state.chain.finalization.clone()
                && let key @ FinalizationKey::Checkpoint(_) =
                    self.get_finalization_key(&finalization)
            {
                state.add_permanent_finalization(key, finalization);
            }
            state.tip_digest = header.compute_digest();
            state.tail.has_base = true;
            state.tail.add_header(header);
            state
                .tail
                .history_nodes
                .extend(history::list_peak_slots(&frontier));
            state
                .tail
                .add_history_leaf(&mut frontier, &state.tip_digest);
            state.chain.tip = header.clone();
            state.chain.frontier = frontier;
            state.add_validator_set(validator_set);
        }
        self.flush().map(drop)
    }

    /// Returns what backfill must supply, without I/O.
    pub fn list_missing_ranges(&self) -> MissingRanges {
        let chain = self.0.state.lock().chain.clone();
        let epoch = chain.get_current_epoch();
        MissingRanges {
            heights: convert_ranges(&chain.missing_headers | &chain.missing_payloads, Height),
            headers: convert_ranges(chain.missing_headers, Height),
            payloads: convert_ranges(chain.missing_payloads, Height),
            validator_sets: convert_ranges(chain.validator_set_epochs.gaps(&(1..epoch + 1)), Epoch),
            epoch_finalizations: convert_ranges(chain.finalization_epochs.gaps(&(0..epoch)), Epoch),
        }
    }

    /// Returns the ascending ranges of blocks that this handle can read, without I/O.
    pub fn list_available_ranges(&self) -> Vec<RangeInclusive<Height>> {
        // An operator may have repaired the lost objects since they were last read.
        self.list_ranges_with(|archive| self.1.as_ref().map(|_| archive.heights.clone()))
    }

    /// Returns the ascending ranges of blocks that are local or, with `include_archived`, archived.
    pub fn list_stored_ranges(&self, include_archived: bool) -> Vec<RangeInclusive<Height>> {
        self.list_ranges_with(|archive| {
            let lost_heights = &archive.lost_heights & &archive.irreparable_heights;
            include_archived.then(|| subtract_ranges(&archive.heights, &lost_heights))
        })
    }

    /// Returns the ascending ranges of blocks that are local or that `list_archived` returns.
    fn list_ranges_with(
        &self,
        list_archived: impl FnOnce(&ArchiveState) -> Option<rangemap::RangeSet<u64>>,
    ) -> Vec<RangeInclusive<Height>> {
        let (mut chain, archived_heights) = {
            let (state, archive) = self.lock_states();
            (state.chain.clone(), list_archived(&archive))
        };
        for range in archived_heights.into_iter().flatten() {
            chain.pruned_payloads.remove(range);
        }
        let unavailable =
            &(&chain.missing_headers | &chain.missing_payloads) | &chain.pruned_payloads;
        convert_ranges(unavailable.gaps(&(0..chain.tip.height.next().0)), Height)
    }

    /// Returns the ascending ranges of pruned payloads that the archive, if there is any, lacks.
    pub fn list_pruned_ranges(&self) -> Vec<RangeInclusive<Height>> {
        let mut heights = self.0.state.lock().chain.pruned_payloads.clone();
        for range in self.list_stored_ranges(true) {
            heights.remove(range.start().0..range.end().next().0);
        }
        convert_ranges(heights, Height)
    }

    /// Stores the parts of the consecutive, verified `blocks` that the store lacks.
    pub fn backfill_blocks(&self, blocks: &[Arc<ExecutedBlock>]) -> Result<()> {
        let headers: Vec<_> = blocks
            .iter()
            .map(|block| (&block.header, block.digest))
            .collect();
        self.backfill_range(&headers, Some(blocks))
    }

    /// Stores consecutive, verified `headers` whose payloads no peer retains. Their missing
    /// payloads become pruned; [`Self::backfill_blocks`] still accepts them.
    pub fn backfill_headers(&self, headers: &[Header]) -> Result<()> {
        self.backfill_range(&attach_digests(headers), Some(&[]))
    }

    /// Stores consecutive, verified `headers`. Their missing payloads stay missing.
    pub fn backfill_headers_of_missing_payloads(&self, headers: &[Header]) -> Result<()> {
        self.backfill_range(&attach_digests(headers), None)
    }

    pub fn backfill_validator_set(&self, validator_set: ValidatorSet) -> Result<()> {
        self.put_validator_set(validator_set);
        self.flush().map(drop)
    }

    /// Stores the verified `finalization` if it is the last of its epoch, even above the tip, or
    /// if its checkpoint interval has none.
    pub fn backfill_finalization(&self, finalization: Arc<Finalization>) -> Result<()> {
        self.check_stored_header(finalization.header.height, |stored| {
            *stored == finalization.header
        })?;
        let key = self.get_finalization_key(&finalization);
        let is_redundant = match key {
            FinalizationKey::Checkpoint(index) => {
                index == 0
                    || finalization.header.height > self.get_tip().height
                    || self.read_finalization(key)?.is_some()
            }
            FinalizationKey::Epoch(epoch) => {
                self.get_epoch_finalization(Epoch(epoch))?.is_available()
            }
        };
        if is_redundant {
            return Ok(());
        }
        self.0
            .state
            .lock()
            .add_permanent_finalization(key, finalization);
        self.flush().map(drop)
    }

    fn check_stored_header(
        &self,
        height: Height,
        is_consistent: impl FnOnce(&Header) -> bool,
    ) -> Result<()> {
        let stored = self.get_header(height)?.into_option();
        check_argument!(
            stored.as_ref().is_none_or(is_consistent),
            "backfill",
            "the data contradicts the stored header at height {height}"
        );
        Ok(())
    }

    /// Stores `headers`, each with its digest. `blocks` has one block per header, is empty to
    /// record the payloads as pruned, or is `None` to leave their state unchanged.
    fn backfill_range(
        &self,
        headers: &[(&Header, Digest)],
        blocks: Option<&[Arc<ExecutedBlock>]>,
    ) -> Result<()> {
        let (Some(&(first, _)), Some(&(last, last_digest))) = (headers.first(), headers.last())
        else {
            return Ok(());
        };
        let tip_height = self.get_tip().height;
        check_argument!(
            last.height <= tip_height,
            "backfill",
            "height {} is above the tip's height {tip_height}",
            last.height
        );
        for [(parent, parent_digest), (child, _)] in headers.array_windows() {
            check_argument!(
                (child.height, child.parent) == (parent.height.next(), *parent_digest),
                "backfill",
                "the block at height {} is not the child of the preceding one",
                child.height
            );
        }
        if first.height > Height(0) {
            self.check_stored_header(first.height.previous(), |parent| {
                parent.compute_digest() == first.parent
            })?;
        }
        self.check_stored_header(last.height, |stored| stored == last)?;
        self.check_stored_header(last.height.next(), |child| child.parent == last_digest)?;

        let mut layer = Layer::default();
        // Across a gap there is no frontier, and reads compute the nodes on demand.
        if let Lookup::Available(mut frontier) = self.get_history_frontier(first.height.0)? {
            headers
                .iter()
                .for_each(|(_, digest)| layer.add_history_leaf(&mut frontier, digest));
        }
        self.run_write(|writer| {
            let windows = self.reopen_windows(blocks.unwrap_or_default())?;
            let previous_height = self.get_prune_height();
            self.publish_backfill(layer, headers, blocks);
            if self.get_prune_height() < previous_height && !self.has_archive() {
                // Pruning would otherwise discard the regained empty blocks before the first payload.
                writer.segments.start.end_height = self.get_prune_height().0;
            }
            self.flush_layers(writer)?;
            self.0.archive.erase_window_slots(windows)
        })
    }

    /// Adds the absent parts to `layer` and makes it readable. The caller holds the writer lock,
    /// so the missing ranges can only grow meanwhile.
    fn publish_backfill(
        &self,
        mut layer: Layer,
        headers: &[(&Header, Digest)],
        blocks: Option<&[Arc<ExecutedBlock>]>,
    ) {
        let chain = self.0.state.lock().chain.clone();
        let pruned_headers = self.0.archive.list_pruned_headers();
        let [
            mut added_headers,
            mut added_payloads,
            mut abandoned_payloads,
        ] = std::array::from_fn(|_| rangemap::RangeSet::new());
        for (index, (header, _)) in headers.iter().enumerate() {
            let height = header.height.0;
            if chain.missing_headers.contains(&height) {
                layer.add_header(header);
                added_headers.insert(get_unit_range(height));
            }
            let Some(blocks) = blocks else { continue };
            if pruned_headers.contains(&height)
                || !(chain.missing_payloads.contains(&height)
                    || chain.pruned_payloads.contains(&height))
            {
                continue;
            }
            if let Some(block) = blocks.get(index) {
                layer.add_payload(block);
                added_payloads.insert(get_unit_range(height));
            } else {
                abandoned_payloads.insert(get_unit_range(height));
            }
        }

        let state = &mut *self.0.state.lock();
        let chain = &mut state.chain;
        if let Some(range) = added_payloads.first()
            && (range.end >= chain.prune_height
                || layer.blocks.values().any(|block| !block.payload.is_empty()))
        {
            let mut pruned_ranges = chain.pruned_payloads.overlapping(0..range.start);
            let pruned_end = pruned_ranges.next_back().map_or(0, |pruned| pruned.end);
            chain.prune_height = chain.prune_height.min(pruned_end).min(range.start);
        }
        if !(&added_payloads & &chain.pruned_payloads).is_empty() {
            state.recheck.record_regained_payloads();
        }
        state.frozen_layers.push(Arc::new(layer));
        for range in added_headers {
            chain.missing_headers.remove(range.clone());
            chain.corrupt_heights.remove(range);
        }
        for range in added_payloads.union(&abandoned_payloads) {
            for heights in [
                &mut chain.missing_payloads,
                &mut chain.pruned_payloads,
                &mut chain.corrupt_heights,
            ] {
                heights.remove(range.clone());
            }
        }
        chain.pruned_payloads.extend(abandoned_payloads);
    }
}
