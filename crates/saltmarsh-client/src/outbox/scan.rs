//! Decides what a scan of the feed proves about the record.
//!
//! The record can change at any time: other processes share it, and it can be deleted or restored.
//! So each rule runs in the transaction that applies it. It combines that transaction's
//! [`Inventory`] with facts about the chain, and with nothing that was read from the record before.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use saltmarsh_api::Cursor;
use saltmarsh_types::{Guard, Height};

use super::record::Progress;

/// The end of the participant's reference log.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct LogEnd {
    pub guard: Guard,
    /// The height of the last entry.
    pub last_height: Height,
    /// Whether a head proves it, or `confirmation_count` validators agree on it.
    pub is_confirmed: bool,
}

/// The transfers that the record has above the start of a [`Scan`].
pub(super) struct Inventory {
    /// In ascending order.
    pub cursors: Vec<Cursor>,
    /// An imported transfer may have had no reference, and so no entry in the log.
    pub imports: BTreeSet<Cursor>,
    /// The first height of the log.
    pub log_start: Height,
}

/// A read of the participant's payments from `confirmation_count` validators.
pub(super) struct Scan {
    /// It covers the blocks above this height, up to `end_height`.
    pub start_height: Height,
    pub end_height: Height,
    /// Of the payments that it has found, in ascending order.
    pub cursors: Vec<Cursor>,
    /// The last height that it has skipped as pruned, or 0.
    pub pruned_height: Height,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Repair {
    /// The record has this many payments of the log up to that height, or a gap for the missing ones.
    Finished(Guard),
    /// The record has lost payments since the scan began.
    Outdated,
    /// One validator's count must not cause a gap.
    Unconfirmed,
}

impl Scan {
    fn is_stored(&self, inventory: &Inventory) -> bool {
        let is_stored = |cursor| inventory.cursors.binary_search(cursor).is_ok();
        self.cursors.iter().all(is_stored)
    }

    /// Returns the count of `start` plus the later entries of the log in the record, up to `end_height`.
    fn count_entries(&self, inventory: &Inventory, start: Guard, end_height: Height) -> u64 {
        let heights = start.height.next().max(inventory.log_start)..=end_height;
        let entries = inventory.cursors.iter().filter(|cursor| {
            heights.contains(&cursor.height)
                && (!inventory.imports.contains(cursor)
                    || self.cursors.binary_search(cursor).is_ok())
        });
        start.reference_count + entries.count() as u64
    }

    /// Moves the position to `end`, at which this scan ends. Missing pruned payments become a gap.
    pub fn repair_progress(
        &self,
        progress: &mut Progress,
        inventory: &Inventory,
        end: LogEnd,
    ) -> Repair {
        let start = progress.confirmed;
        // No count covers the payments below the log, so the position must have passed them.
        if start.height < self.start_height
            || progress.position.height.next() < inventory.log_start
            || !self.is_stored(inventory)
        {
            return Repair::Outdated;
        }
        if start.height >= end.guard.height {
            return Repair::Finished(Guard {
                reference_count: end.guard.reference_count.min(start.reference_count),
                ..end.guard
            });
        }
        let reference_count = self.count_entries(inventory, start, end.guard.height);
        let lacks_pruned_payments =
            self.pruned_height > start.height && reference_count < end.guard.reference_count;
        if !lacks_pruned_payments && progress.is_gap_counted() {
            progress.position = Guard {
                reference_count,
                ..end.guard
            };
        } else if end.is_confirmed {
            progress.gap_start.get_or_insert(start);
            progress.gap_end = (progress.gap_end).max(self.pruned_height.min(end.last_height));
            (progress.position, progress.confirmed) = (end.guard, end.guard);
        } else {
            return Repair::Unconfirmed;
        }
        Repair::Finished(progress.position)
    }

    /// Removes the gap if the record has all of its payments. This scan covers its blocks below the log.
    pub fn close_gap(&self, progress: &mut Progress, inventory: &Inventory) {
        // Above `confirmed`, the record can have payments that the position omits.
        let end = progress.confirmed;
        if let Some(start) = progress.gap_start
            && start.height >= self.start_height
            && self.end_height >= progress.gap_end.min(inventory.log_start.previous())
            && self.pruned_height <= start.height
            && progress.is_gap_counted()
            && self.is_stored(inventory)
            && self.count_entries(inventory, start, end.height) == end.reference_count
        {
            (progress.gap_start, progress.gap_end) = (None, Height(0));
        }
    }
}
