//! The held batches, their state on the tip's chain, and the totals derived from them.
//!
//! A new tip or finalized block changes only the entries of its own batches. All entries are classified again
//! only if one can have become invalid, or if the new tip does not extend the previous one.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use foldhash::HashMap;
use saltmarsh_types::{Batch, BatchKey, Digest, Height};

use super::capacity::Occupancy;
use super::governance::GovernanceSlots;
use super::pending::PendingSet;
use super::{PendingBatch, QueueSize, Source};
use crate::admission::{check_admission, is_governance};
use crate::state::{BlockState, is_expired};
use crate::{Ledger, VerifiedBatch};

pub(super) struct Entry {
    pub content: PendingBatch,
    /// The height at which the tip's chain contains the batch's key.
    executed_height: Option<Height>,
    /// Whether the tip's chain lacks the batch and can still contain it.
    pub is_pending: bool,
    /// Whether it counts toward a full block while it is pending.
    is_eligible: bool,
}

impl Entry {
    /// Whether a descendant of `state` can contain the batch, unless it has executed.
    fn is_valid_after(&self, state: &BlockState) -> bool {
        let key = self.content.batch().key();
        !is_expired(state.parameters(), &key, state.header.timestamp_ms)
            && self.content.verified.has_current_key(state)
    }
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
    pub pending: PendingSet,
    pub pending_ingress: Occupancy,
    pub eligible: Occupancy,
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
        let content = &entry.content;
        let update_size = if is_pending {
            self.pending.insert_batch(content.clone());
            Occupancy::add_size
        } else {
            self.pending.remove_batch(content.index);
            if content.source == Source::Client && entry.executed_height.is_some() {
                self.pending.executed_ingress_cost += content.size.cost();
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

pub(super) struct Entries {
    pub tip: Arc<BlockState>,
    finalized: Arc<BlockState>,
    pub by_key: HashMap<BatchKey, Entry>,
    pub totals: Totals,
    /// The keys of the entries that have an `executed_height`.
    executed_keys: BTreeMap<Height, Vec<BatchKey>>,
    next_index: u64,
    /// No entry becomes invalid before this block time, unless keys or parameters change.
    valid_before_ms: u64,
}

impl Entries {
    pub fn new(finalized: Arc<BlockState>) -> Self {
        Self {
            tip: finalized.clone(),
            finalized,
            by_key: HashMap::default(),
            totals: Totals::default(),
            executed_keys: BTreeMap::new(),
            next_index: 0,
            valid_before_ms: u64::MAX,
        }
    }

    /// Replaces any entry with the same key.
    pub fn insert_batch(&mut self, verified: VerifiedBatch, source: Source, now_ms: u64) {
        let (batch, parameters) = (verified.batch(), self.tip.parameters());
        let (key, size) = (batch.key(), QueueSize::from_batch(batch));
        // A governance batch can wait for its epoch, and an expiring one may miss any block.
        let is_eligible = !is_governance(batch)
            && *parameters.get_validity_range(&key.id).end()
                >= now_ms + parameters.view_timeout_ms.min(parameters.batch_ttl_ms / 2);
        let mut entry = Entry {
            content: PendingBatch {
                verified,
                source,
                arrival_ms: now_ms,
                index: self.next_index,
                size,
            },
            executed_height: self.tip.find_batch_height(&key),
            is_pending: false,
            is_eligible,
        };
        self.next_index += 1;
        let queue = self.totals.get_queue_mut(source);
        queue.occupancy.add_size(key.participant, size);
        self.classify_entry(&mut entry);
        if let Some(mut replaced) = self.by_key.insert(key, entry) {
            self.totals.subtract_entry(&mut replaced);
        }
    }

    /// Derives the state of `entry` from its `executed_height` and the tip.
    fn classify_entry(&mut self, entry: &mut Entry) {
        let (batch, source) = (entry.content.batch(), entry.content.source);
        self.totals
            .get_queue_mut(source)
            .governance
            .add_batch(batch);
        self.valid_before_ms = get_valid_before_ms(&self.tip, batch).min(self.valid_before_ms);
        if let Some(height) = entry.executed_height {
            let keys = self.executed_keys.entry(height).or_default();
            keys.push(batch.key());
        }
        let is_pending = entry.executed_height.is_none() && entry.is_valid_after(&self.tip);
        self.totals.set_pending(entry, is_pending);
    }

    pub fn remove_batch(&mut self, key: &BatchKey) {
        if let Some(mut entry) = self.by_key.remove(key) {
            self.totals.subtract_entry(&mut entry);
        }
    }

    /// Records the batches of the blocks from the current tip to `new_tip`. Returns false if they are unknown.
    fn record_executions(&mut self, ledger: &Ledger, new_tip: &BlockState) -> bool {
        let mut digest = new_tip.digest;
        while digest != self.tip.digest {
            let Some(block) = ledger.get_block(&digest) else {
                return false;
            };
            let keys = self.executed_keys.entry(block.header.height).or_default();
            for batch in &block.batches {
                let Some(entry) = self.by_key.get_mut(&batch.key()) else {
                    continue;
                };
                entry.executed_height = Some(block.header.height);
                self.totals.set_pending(entry, false);
                keys.push(batch.key());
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
            || tip.header.timestamp_ms >= self.valid_before_ms
            || !has_same_signers(&previous_tip, tip)
            || !has_same_signers(&previous_finalized, finalized)
        {
            let is_new_epoch =
                finalized.validator_set.epoch() != previous_finalized.validator_set.epoch();
            self.classify_all_entries(is_extension, is_new_epoch);
        }
        let unfinalized = self
            .executed_keys
            .split_off(&finalized.header.height.next());
        let final_keys = mem::replace(&mut self.executed_keys, unfinalized);
        for key in final_keys.values().flatten() {
            self.remove_batch(key);
        }
    }

    /// Also removes the entries that are invalid after the finalized block.
    fn classify_all_entries(&mut self, is_extension: bool, is_new_epoch: bool) {
        self.executed_keys.clear();
        self.valid_before_ms = u64::MAX;
        for queue in &mut self.totals.queues {
            queue.governance = GovernanceSlots::default();
        }
        let mut by_key = mem::take(&mut self.by_key);
        by_key.retain(|key, entry| {
            if !is_extension {
                entry.executed_height = self.tip.find_batch_height(key);
            }
            let (batch, finalized) = (entry.content.batch(), &self.finalized);
            let is_obsolete = entry
                .executed_height
                .is_some_and(|height| height <= finalized.header.height)
                || !entry.is_valid_after(finalized)
                || (is_new_epoch
                    && is_governance(batch)
                    && check_admission(finalized, batch, key.id.timestamp_ms()).is_err());
            if is_obsolete {
                self.totals.subtract_entry(entry);
            } else {
                self.classify_entry(entry);
            }
            !is_obsolete
        });
        self.by_key = by_key;
    }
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
