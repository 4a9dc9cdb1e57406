//! The entries in order of arrival, in contiguous memory. Blocks take them in about that order, so updating
//! a block's entries causes few cache misses.

use std::collections::VecDeque;

use foldhash::HashMap;
use saltmarsh_types::{Batch, BatchKey, Height, ParticipantId};

use super::{QueueSize, Source};
use crate::VerifiedBatch;

/// Up to this many empty slots cause no compaction.
const MIN_COMPACTED_COUNT: usize = 1024;

#[derive(Debug, Clone)]
pub struct PendingBatch {
    pub verified: VerifiedBatch,
    pub source: Source,
    pub size: QueueSize,
    /// The Unix time of insertion.
    pub arrival_ms: u64,
}

impl PendingBatch {
    pub fn batch(&self) -> &Batch {
        self.verified.batch()
    }

    pub(super) fn participant(&self) -> ParticipantId {
        self.batch().key().participant
    }
}

pub(super) struct Entry {
    pub content: PendingBatch,
    /// The height at which the tip's chain contains the batch's key.
    pub executed_height: Option<Height>,
    /// Whether the tip's chain lacks the batch and can still contain it.
    pub is_pending: bool,
    /// Whether it counts toward a full block while it is pending.
    pub is_eligible: bool,
    /// Whether it is a governance batch or a suspension, which precede all others in a block.
    pub has_priority: bool,
    /// Whether the relay knows that it is pending.
    pub is_reported: bool,
}

/// An index is never reused, and is valid until [`Self::compact`] renumbers the entries.
#[derive(Default)]
pub(super) struct Slots {
    slots: VecDeque<Option<Entry>>,
    first_index: u64,
    indexes: HashMap<BatchKey, u64>,
}

impl Slots {
    pub fn entry_count(&self) -> usize {
        self.indexes.len()
    }

    /// The index of the next insertion.
    pub fn end_index(&self) -> u64 {
        self.first_index + self.slots.len() as u64
    }

    pub fn find_index(&self, key: &BatchKey) -> Option<u64> {
        self.indexes.get(key).copied()
    }

    pub fn find_entry(&self, key: &BatchKey) -> Option<&Entry> {
        self.get_entry(self.find_index(key)?)
    }

    pub fn find_entry_mut(&mut self, key: &BatchKey) -> Option<&mut Entry> {
        let offset = self.indexes.get(key)? - self.first_index;
        self.slots[offset as usize].as_mut()
    }

    fn get_entry(&self, index: u64) -> Option<&Entry> {
        let offset = index.checked_sub(self.first_index)?;
        self.slots.get(offset as usize)?.as_ref()
    }

    pub fn get_pending(&self, index: u64) -> Option<&PendingBatch> {
        let entry = self.get_entry(index)?;
        entry.is_pending.then_some(&entry.content)
    }

    /// Returns the entries from `start_index` on, with their indexes.
    pub fn list_entries(&self, start_index: u64) -> impl Iterator<Item = (u64, &Entry)> {
        let start_index = start_index.max(self.first_index);
        let slots = self
            .slots
            .range((start_index - self.first_index) as usize..);
        (start_index..)
            .zip(slots)
            .filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }

    pub fn list_entries_mut(&mut self, start_index: u64) -> impl Iterator<Item = &mut Entry> {
        let offset = start_index.saturating_sub(self.first_index) as usize;
        self.slots.range_mut(offset..).flatten()
    }

    /// No other entry may have its key.
    pub fn push_entry(&mut self, entry: Entry) {
        let key = entry.content.batch().key();
        self.indexes.insert(key, self.end_index());
        self.slots.push_back(Some(entry));
    }

    pub fn remove_entry(&mut self, key: &BatchKey) -> Option<Entry> {
        let offset = self.indexes.remove(key)? - self.first_index;
        self.slots[offset as usize].take()
    }

    /// Frees empty slots, in amortized constant time for each. Returns whether the entries have new indexes,
    /// which are above all earlier ones.
    pub fn compact(&mut self) -> bool {
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_index += 1;
        }
        if self.slots.len() <= 4 * self.indexes.len() + MIN_COMPACTED_COUNT {
            return false;
        }
        self.first_index = self.end_index();
        self.slots.retain(Option::is_some);
        for (index, entry) in (self.first_index..).zip(self.slots.iter().flatten()) {
            self.indexes.insert(entry.content.batch().key(), index);
        }
        true
    }
}
