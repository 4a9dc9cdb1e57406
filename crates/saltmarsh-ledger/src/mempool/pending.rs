//! The pending batches, in the orders that selection needs, and their changes since the relay last asked.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use foldhash::HashMap;
use saltmarsh_types::{Batch, BatchKey, Operation, ParticipantId};

use super::{QueueSize, Source};
use crate::VerifiedBatch;
use crate::admission::is_governance;

#[derive(Debug, Clone)]
pub struct PendingBatch {
    pub verified: VerifiedBatch,
    pub source: Source,
    /// The Unix time of insertion.
    pub arrival_ms: u64,
    /// The number of earlier insertions.
    pub(super) index: u64,
    pub(super) size: QueueSize,
}

impl PendingBatch {
    pub fn batch(&self) -> &Batch {
        self.verified.batch()
    }

    pub(super) fn participant(&self) -> ParticipantId {
        self.batch().key().participant
    }
}

/// Applying `removed`, and then `restored` and `inserted`, keeps a copy of the pending batches current.
#[derive(Debug, Default)]
pub struct PendingChanges {
    pub removed: Vec<BatchKey>,
    /// The batches that are pending again, because the tip has moved to another branch.
    pub restored: Vec<PendingBatch>,
    pub inserted: Vec<PendingBatch>,
    /// The cost of the clients' batches that the tip's chain has gained.
    pub executed_ingress_cost: usize,
}

/// The indexes of one participant's batches.
#[derive(Default)]
pub(super) struct ParticipantBatches {
    pub by_arrival: BTreeSet<u64>,
    pub by_cost: BTreeSet<(usize, u64)>,
}

#[derive(Default)]
pub(super) struct PendingSet {
    pub by_arrival: BTreeMap<u64, PendingBatch>,
    /// Without governance batches.
    pub by_participant: HashMap<ParticipantId, ParticipantBatches>,
    /// The size of `by_participant`.
    pub total_size: QueueSize,
    /// Governance batches and suspensions, which precede all others in a block.
    pub priority_indexes: BTreeSet<u64>,
    /// [`Self::take_changes`] has reported the batches below this index, except `restored_indexes`.
    next_unreported_index: u64,
    restored_indexes: BTreeSet<u64>,
    removed_keys: Vec<BatchKey>,
    pub executed_ingress_cost: usize,
}

impl PendingSet {
    pub fn insert_batch(&mut self, pending: PendingBatch) {
        let (index, batch) = (pending.index, pending.batch());
        if is_governance(batch)
            || matches!(
                batch.operation(),
                Some(Operation::SuspendParticipant { .. })
            )
        {
            self.priority_indexes.insert(index);
        }
        if !is_governance(batch) {
            let batches = self
                .by_participant
                .entry(pending.participant())
                .or_default();
            batches.by_arrival.insert(index);
            batches.by_cost.insert((pending.size.cost(), index));
            self.total_size += pending.size;
        }
        if index < self.next_unreported_index {
            self.restored_indexes.insert(index);
        }
        self.by_arrival.insert(index, pending);
    }

    pub fn remove_batch(&mut self, index: u64) {
        let Some(pending) = self.by_arrival.remove(&index) else {
            return;
        };
        self.priority_indexes.remove(&index);
        if let Some(batches) = self.by_participant.get_mut(&pending.participant()) {
            batches.by_arrival.remove(&index);
            batches.by_cost.remove(&(pending.size.cost(), index));
            self.total_size -= pending.size;
        }
        if index < self.next_unreported_index && !self.restored_indexes.remove(&index) {
            self.removed_keys.push(pending.batch().key());
        }
    }

    /// Returns the batches that [`Self::take_changes`] has reported, in order of arrival.
    pub fn list_reported(&self) -> Vec<PendingBatch> {
        self.by_arrival
            .range(..self.next_unreported_index)
            .filter(|(index, _)| !self.restored_indexes.contains(index))
            .map(|(_, pending)| pending.clone())
            .collect()
    }

    pub fn take_changes(&mut self) -> PendingChanges {
        let unreported = self.by_arrival.range(self.next_unreported_index..);
        let inserted = Vec::from_iter(unreported.map(|(_, pending)| pending.clone()));
        if let Some(latest) = inserted.last() {
            self.next_unreported_index = latest.index + 1;
        }
        let restored_indexes = mem::take(&mut self.restored_indexes).into_iter();
        PendingChanges {
            removed: mem::take(&mut self.removed_keys),
            restored: Vec::from_iter(restored_indexes.map(|index| self.by_arrival[&index].clone())),
            inserted,
            executed_ingress_cost: mem::take(&mut self.executed_ingress_cost),
        }
    }
}
