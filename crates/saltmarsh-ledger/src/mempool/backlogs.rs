//! The pending batches by participant. Only a leader under contention needs them, so they are indexed on demand.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use saltmarsh_types::ParticipantId;

use super::slots::Slots;
use crate::admission::is_governance;

/// The slot indexes of one participant's batches. Only the first of each queue is certain to be pending.
#[derive(Default)]
pub(super) struct Backlog {
    pub by_arrival: VecDeque<u64>,
    pub by_cost: BTreeMap<usize, VecDeque<u64>>,
}

impl Backlog {
    /// Returns whether a pending batch remains.
    fn remove_obsolete(&mut self, slots: &Slots) -> bool {
        let trim_queue = |queue: &mut VecDeque<u64>| {
            let is_obsolete = |index: &mut u64| slots.get_pending(*index).is_none();
            while queue.pop_front_if(is_obsolete).is_some() {}
            !queue.is_empty()
        };
        self.by_cost.retain(|_, queue| trim_queue(queue));
        trim_queue(&mut self.by_arrival)
    }
}

/// It must be reset when a batch becomes pending again, or the slots are renumbered.
#[derive(Default)]
pub(super) struct Backlogs {
    by_participant: HashMap<ParticipantId, Backlog>,
    next_index: u64,
    indexed_count: usize,
}

impl Backlogs {
    fn index_new_batches(&mut self, slots: &Slots) {
        // Obsolete indexes can remain behind a pending one.
        if self.indexed_count > 16 * slots.entry_count() {
            *self = Self::default();
        }
        for (index, entry) in slots.list_entries(self.next_index) {
            let batch = &entry.content;
            if entry.is_pending && !is_governance(batch.batch()) {
                let backlog = self.by_participant.entry(batch.participant()).or_default();
                backlog.by_arrival.push_back(index);
                let queue = backlog.by_cost.entry(batch.size.cost()).or_default();
                queue.push_back(index);
                self.indexed_count += 1;
            }
        }
        self.next_index = slots.end_index();
    }

    /// Returns the backlog of each participant that has a pending batch, in no particular order.
    pub fn list_backlogs(&mut self, slots: &Slots) -> &HashMap<ParticipantId, Backlog> {
        self.index_new_batches(slots);
        self.by_participant
            .retain(|_, backlog| backlog.remove_obsolete(slots));
        &self.by_participant
    }

    pub fn find_lowest_cost(&mut self, slots: &Slots, participant: ParticipantId) -> Option<usize> {
        self.index_new_batches(slots);
        let backlog = self.by_participant.get_mut(&participant)?;
        backlog.remove_obsolete(slots);
        backlog.by_cost.keys().next().copied()
    }
}
