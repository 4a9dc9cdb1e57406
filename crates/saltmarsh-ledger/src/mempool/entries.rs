//! The held batches, their state on the tip's chain, and the totals derived from them.
//!
//! A new tip or finalized block changes only the entries of its own batches. All entries are classified again
//! only if one can have become invalid, or if the new tip does not extend the previous one.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use saltmarsh_crypto::parallel;
use saltmarsh_types::{Batch, BatchKey, Digest, Height, Operation};

use super::backlogs::Backlogs;
use super::capacity::Occupancy;
use super::governance::GovernanceSlots;
use super::slots::{Entry, Slots};
use super::{PendingBatch, QueueSize, Source};
use crate::admission::{check_admission, is_governance};
use crate::state::{BlockState, is_expired};
use crate::{Ledger, VerifiedBatch};

/// Freeing this many entries takes longer than waking a worker.
const MIN_WORKER_ENTRIES: usize = 256;

/// Applying `removed` and then `added` keeps a copy of the pending batches current.
#[derive(Debug, Default)]
pub struct PendingChanges {
    pub removed: Vec<BatchKey>,
    /// In order of arrival. A batch is added again if the tip moves to a branch without it.
    pub added: Vec<PendingBatch>,
    /// The cost of the clients' batches that the tip's chain has gained.
    pub executed_ingress_cost: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    pub occupancy: Occupancy,
    pub governance: GovernanceSlots,
}

#[derive(Default)]
pub(super) struct Totals {
    /// The held batches of clients, and of peers.
    queues: [Queue; 2],
    pub pending: QueueSize,
    pub pending_ingress: Occupancy,
    pub eligible: Occupancy,
    /// Those of the pending entries that have priority.
    pub priority_keys: BTreeSet<BatchKey>,
    /// Without the additions.
    changes: PendingChanges,
}

impl Totals {
    pub fn get_queue(&self, source: Source) -> &Queue {
        &self.queues[usize::from(source != Source::Client)]
    }

    fn get_queue_mut(&mut self, source: Source) -> &mut Queue {
        &mut self.queues[usize::from(source != Source::Client)]
    }

    fn set_pending(&mut self, entry: &mut Entry, is_pending: bool) {
        if mem::replace(&mut entry.is_pending, is_pending) == is_pending {
            return;
        }
        let (content, key) = (&entry.content, entry.content.batch().key());
        let update_size = if is_pending {
            self.pending += content.size;
            self.priority_keys.extend(entry.has_priority.then_some(key));
            Occupancy::add_size
        } else {
            self.pending -= content.size;
            self.priority_keys.remove(&key);
            let was_reported = mem::take(&mut entry.is_reported);
            self.changes.removed.extend(was_reported.then_some(key));
            if content.source == Source::Client && entry.executed_height.is_some() {
                self.changes.executed_ingress_cost += content.size.cost();
            }
            Occupancy::subtract_size
        };
        for (occupancy, is_counted) in [
            (&mut self.eligible, entry.is_eligible),
            (&mut self.pending_ingress, content.source == Source::Client),
        ] {
            if is_counted {
                update_size(occupancy, content.participant(), content.size);
            }
        }
    }

    fn subtract_entry(&mut self, entry: &mut Entry) {
        self.set_pending(entry, false);
        let content = &entry.content;
        let occupancy = &mut self.get_queue_mut(content.source).occupancy;
        occupancy.subtract_size(content.participant(), content.size);
    }
}

/// What the chain's progress needs to find the entries that it changes.
struct ChainIndex {
    /// The keys of the entries that have an `executed_height`.
    executed_keys: BTreeMap<Height, Vec<BatchKey>>,
    /// No entry becomes invalid before this block time, unless keys or parameters change.
    valid_before_ms: u64,
}

impl ChainIndex {
    const EMPTY: Self = Self {
        executed_keys: BTreeMap::new(),
        valid_before_ms: u64::MAX,
    };

    /// Derives the state of `entry` from its `executed_height` and `tip`.
    fn classify_entry(&mut self, entry: &mut Entry, tip: &BlockState, totals: &mut Totals) {
        let (batch, source) = (entry.content.batch(), entry.content.source);
        totals.get_queue_mut(source).governance.add_batch(batch);
        self.valid_before_ms = get_valid_before_ms(tip, batch).min(self.valid_before_ms);
        if let Some(height) = entry.executed_height {
            let keys = self.executed_keys.entry(height).or_default();
            keys.push(batch.key());
        }
        let is_pending = entry.executed_height.is_none() && is_valid_after(entry, tip);
        totals.set_pending(entry, is_pending);
    }
}

pub(super) struct Entries {
    pub tip: Arc<BlockState>,
    finalized: Arc<BlockState>,
    pub slots: Slots,
    pub backlogs: Backlogs,
    pub totals: Totals,
    chain_index: ChainIndex,
    /// The pending entries below this index are reported.
    first_unreported_index: u64,
}

impl Entries {
    pub fn new(finalized: Arc<BlockState>) -> Self {
        Self {
            tip: finalized.clone(),
            finalized,
            slots: Slots::default(),
            backlogs: Backlogs::default(),
            totals: Totals::default(),
            chain_index: ChainIndex::EMPTY,
            first_unreported_index: 0,
        }
    }

    /// Replaces any entry with the same key.
    pub fn insert_batch(&mut self, verified: VerifiedBatch, source: Source, now_ms: u64) {
        let (batch, parameters) = (verified.batch(), self.tip.parameters());
        let (key, size) = (batch.key(), QueueSize::from_batch(batch));
        let mut entry = Entry {
            executed_height: self.tip.find_batch_height(&key),
            is_pending: false,
            // A governance batch can wait for its epoch, and an expiring one may miss any block.
            is_eligible: !is_governance(batch)
                && *parameters.get_validity_range(&key.id).end()
                    >= now_ms + parameters.view_timeout_ms.min(parameters.batch_ttl_ms / 2),
            has_priority: is_governance(batch)
                || matches!(
                    batch.operation(),
                    Some(Operation::SuspendParticipant { .. })
                ),
            is_reported: false,
            content: PendingBatch {
                verified,
                source,
                size,
                arrival_ms: now_ms,
            },
        };
        self.remove_batch(&key);
        let queue = self.totals.get_queue_mut(source);
        queue.occupancy.add_size(key.participant, size);
        self.chain_index
            .classify_entry(&mut entry, &self.tip, &mut self.totals);
        self.slots.push_entry(entry);
        self.compact_slots();
    }

    pub fn remove_batch(&mut self, key: &BatchKey) -> Option<Entry> {
        let mut entry = self.slots.remove_entry(key)?;
        self.totals.subtract_entry(&mut entry);
        Some(entry)
    }

    fn compact_slots(&mut self) {
        if self.slots.compact() {
            self.backlogs = Backlogs::default();
        }
    }

    /// Without `reports_additions`, new batches are left to a later call.
    pub fn take_changes(&mut self, reports_additions: bool) -> PendingChanges {
        let mut changes = mem::take(&mut self.totals.changes);
        if reports_additions {
            let start_index =
                mem::replace(&mut self.first_unreported_index, self.slots.end_index());
            for entry in self.slots.list_entries_mut(start_index) {
                if entry.is_pending && !mem::replace(&mut entry.is_reported, true) {
                    changes.added.push(entry.content.clone());
                }
            }
        }
        changes
    }

    /// Records the batches of the blocks from the current tip to `new_tip`. Returns false if they are unknown.
    fn record_executions(&mut self, ledger: &Ledger, new_tip: &BlockState) -> bool {
        let mut digest = new_tip.digest;
        while digest != self.tip.digest {
            let Some(block) = ledger.get_block(&digest) else {
                return false;
            };
            let height = block.header.height;
            let keys = self.chain_index.executed_keys.entry(height).or_default();
            for batch in &block.batches {
                if let Some(entry) = self.slots.find_entry_mut(&batch.key()) {
                    entry.executed_height = Some(height);
                    self.totals.set_pending(entry, false);
                    keys.push(batch.key());
                }
            }
            digest = block.header.parent;
        }
        true
    }

    /// Adopts the finalized block of `ledger`, and the block `tip`.
    pub fn update_chain(&mut self, ledger: &Ledger, tip: &Digest) {
        let finalized = ledger.get_finalized_state();
        let tip = ledger.get_state(tip).unwrap_or(finalized);
        if tip.digest == self.tip.digest && finalized.digest == self.finalized.digest {
            return;
        }
        // A fork, a replay or a snapshot is no extension.
        let is_extension = self.record_executions(ledger, tip);
        let previous_tip = mem::replace(&mut self.tip, tip.clone());
        let previous_finalized = mem::replace(&mut self.finalized, finalized.clone());
        if !is_extension
            || tip.header.timestamp_ms >= self.chain_index.valid_before_ms
            || !has_same_signers(&previous_tip, tip)
            || !has_same_signers(&previous_finalized, finalized)
        {
            let is_new_epoch =
                finalized.validator_set.epoch() != previous_finalized.validator_set.epoch();
            self.classify_all_entries(is_extension, is_new_epoch);
        }
        let executed_keys = &mut self.chain_index.executed_keys;
        let unfinalized = executed_keys.split_off(&finalized.header.height.next());
        let final_keys = mem::replace(executed_keys, unfinalized);
        let final_keys = final_keys.values().flatten();
        let removed = Vec::from_iter(final_keys.filter_map(|key| self.remove_batch(key)));
        if removed.len() >= MIN_WORKER_ENTRIES {
            parallel::drop_on_worker(removed);
        }
        self.compact_slots();
    }

    /// Also removes the entries that are invalid after the finalized block.
    fn classify_all_entries(&mut self, is_extension: bool, is_new_epoch: bool) {
        (self.chain_index, self.backlogs) = (ChainIndex::EMPTY, Backlogs::default());
        self.first_unreported_index = 0;
        for queue in &mut self.totals.queues {
            queue.governance = GovernanceSlots::default();
        }
        let (finalized, mut obsolete_keys) = (&self.finalized, Vec::new());
        for entry in self.slots.list_entries_mut(0) {
            let batch = entry.content.batch();
            if !is_extension {
                entry.executed_height = self.tip.find_batch_height(&batch.key());
            }
            let is_obsolete = entry
                .executed_height
                .is_some_and(|height| height <= finalized.header.height)
                || !is_valid_after(entry, finalized)
                || (is_new_epoch
                    && is_governance(batch)
                    && check_admission(finalized, batch, batch.key().id.timestamp_ms()).is_err());
            if is_obsolete {
                obsolete_keys.push(batch.key());
            } else {
                self.chain_index
                    .classify_entry(entry, &self.tip, &mut self.totals);
            }
        }
        for key in &obsolete_keys {
            self.remove_batch(key);
        }
    }
}

/// Whether a descendant of `state` can contain the batch of `entry`, unless it has executed.
fn is_valid_after(entry: &Entry, state: &BlockState) -> bool {
    let key = entry.content.batch().key();
    !is_expired(state.parameters(), &key, state.header.timestamp_ms)
        && entry.content.verified.has_current_key(state)
}

/// Any block can invalidate the approvals of a governance batch or of the authority.
fn get_valid_before_ms(tip: &BlockState, batch: &Batch) -> u64 {
    if is_governance(batch) || batch.authorization().is_some() {
        return 0;
    }
    *tip.parameters().get_validity_range(&batch.key().id).end()
}

fn has_same_signers(left: &BlockState, right: &BlockState) -> bool {
    left.validator_set.epoch() == right.validator_set.epoch()
        && left.registry.shares_keys(&right.registry)
}
