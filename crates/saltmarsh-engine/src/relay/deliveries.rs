//! The state of each pending batch on its way to one leader, by participant.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltmarsh_ledger::{QueueSize, VerifiedBatch, compute_fair_share};
use saltmarsh_types::{BatchId, BatchKey, ParticipantId};

/// Only this many of a participant's oldest batches are offered and judged, which bounds the work per block.
const SAMPLE_LENGTH: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Unsent,
    Offered,
    /// The leader lacks the batch, which waits for the pace of requested batches and for this time.
    Requested(Duration),
    Sent,
}

/// What this validator has done to give a leader one batch.
pub(super) struct Delivery {
    pub verified: VerifiedBatch,
    pub size: QueueSize,
    pub stage: Stage,
    pub is_own: bool,
    /// Whether it is an own batch that was ever sent, and so uses the credit.
    pub is_outstanding: bool,
    /// Whether the leader's next request for it is answered.
    pub has_open_offer: bool,
    /// The monotonic time of the latest offer or transmission, or else of the creation.
    pub updated_at: Duration,
    /// When it arrived here or its leader became known, but at most one offer interval before `offered_at`.
    /// This and the next two times are those of the service clock.
    pub arrived_at: Duration,
    /// When it was first offered or sent.
    pub offered_at: Option<Duration>,
    /// When it was sent, or offered without a request in reply.
    pub delivered_at: Option<Duration>,
    /// Whether the leader has requested it.
    pub was_missing: bool,
    /// Whether this validator's own rate limit has delayed it after a request.
    pub was_throttled: bool,
}

impl Delivery {
    pub fn key(&self) -> BatchKey {
        self.verified.batch().key()
    }

    pub fn size_bytes(&self) -> usize {
        self.size.size_bytes
    }

    pub fn cost(&self) -> usize {
        self.size.cost()
    }
}

#[derive(Default)]
struct ParticipantDeliveries {
    /// Oldest first.
    by_id: BTreeMap<BatchId, Delivery>,
    /// The own batches that wait for credit, in order of arrival. The ID of a removed one can remain.
    queued_ids: VecDeque<BatchId>,
    outstanding_cost: usize,
}

#[derive(Default)]
pub(super) struct Deliveries {
    participants: BTreeMap<ParticipantId, ParticipantDeliveries>,
    /// The participants that may have `queued_ids`.
    queued_participants: BTreeSet<ParticipantId>,
    outstanding_cost: usize,
    /// The participants that have an outstanding cost.
    active_count: usize,
}

impl Deliveries {
    pub fn get(&self, key: &BatchKey) -> Option<&Delivery> {
        self.participants.get(&key.participant)?.by_id.get(&key.id)
    }

    pub fn get_mut(&mut self, key: &BatchKey) -> Option<&mut Delivery> {
        let participant = self.participants.get_mut(&key.participant)?;
        participant.by_id.get_mut(&key.id)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Delivery> {
        let participants = self.participants.values_mut();
        participants.flat_map(|participant| participant.by_id.values_mut())
    }

    /// Returns each participant's oldest deliveries.
    pub fn list_sample(&self) -> impl Iterator<Item = &Delivery> {
        let participants = self.participants.values();
        participants.flat_map(|participant| participant.by_id.values().take(SAMPLE_LENGTH))
    }

    /// Adds `delivery`, which must be new. If it `needs_credit`, it is queued for [`Self::take_forwardable`].
    pub fn insert_delivery(&mut self, delivery: Delivery, needs_credit: bool) {
        let key = delivery.key();
        let participant = self.participants.entry(key.participant).or_default();
        participant.by_id.insert(key.id, delivery);
        if needs_credit {
            if participant.queued_ids.is_empty() {
                self.queued_participants.insert(key.participant);
            }
            participant.queued_ids.push_back(key.id);
        }
    }

    pub fn remove_delivery(&mut self, key: &BatchKey) {
        let Some(participant) = self.participants.get_mut(&key.participant) else {
            return;
        };
        if let Some(delivery) = participant.by_id.remove(&key.id)
            && delivery.is_outstanding
        {
            participant.outstanding_cost -= delivery.cost();
            self.outstanding_cost -= delivery.cost();
            self.active_count -= usize::from(participant.outstanding_cost == 0);
        }
        if participant.by_id.is_empty() {
            self.participants.remove(&key.participant);
        } else if participant.queued_ids.len() > 2 * participant.by_id.len() {
            let by_id = &participant.by_id;
            participant.queued_ids.retain(|id| by_id.contains_key(id));
        }
    }

    /// Charges the batch with `key` to the credit if it is an own one, and returns its delivery.
    pub fn mark_outstanding(&mut self, key: &BatchKey) -> Option<&mut Delivery> {
        let participant = self.participants.get_mut(&key.participant)?;
        let delivery = participant.by_id.get_mut(&key.id)?;
        if delivery.is_own && !delivery.is_outstanding {
            delivery.is_outstanding = true;
            self.active_count += usize::from(participant.outstanding_cost == 0);
            participant.outstanding_cost += delivery.cost();
            self.outstanding_cost += delivery.cost();
        }
        Some(delivery)
    }

    /// Dequeues the batches that `credit` covers, in rounds over the participants. Each may use its
    /// [fair share](compute_fair_share), and all together twice the credit.
    pub fn take_forwardable(
        &mut self,
        credit: usize,
        is_paused: impl Fn(ParticipantId) -> bool,
        mut forward_batch: impl FnMut(&mut Delivery),
    ) {
        if self.outstanding_cost >= 2 * credit {
            return;
        }
        let mut round = VecDeque::from_iter(std::mem::take(&mut self.queued_participants));
        while let Some(id) = round.pop_front() {
            let Some(participant) = self.participants.get_mut(&id) else {
                continue;
            };
            let Some(&batch_id) = participant.queued_ids.front() else {
                continue;
            };
            let share = compute_fair_share(credit, self.outstanding_cost, self.active_count);
            if participant.outstanding_cost >= share
                || self.outstanding_cost >= 2 * credit
                || is_paused(id)
            {
                self.queued_participants.insert(id);
                continue;
            }
            participant.queued_ids.pop_front();
            let key = BatchKey {
                id: batch_id,
                participant: id,
            };
            let delivery = self.mark_outstanding(&key);
            if let Some(delivery) = delivery.filter(|delivery| delivery.stage != Stage::Sent) {
                forward_batch(delivery);
            }
            round.push_back(id);
        }
    }
}
