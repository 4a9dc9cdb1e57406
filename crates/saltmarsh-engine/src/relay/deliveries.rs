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
    /// When it was last sent, while it is an own batch that uses the credit.
    pub outstanding_since: Option<Duration>,
    /// Whether a disconnection or a refusal has followed that transmission.
    pub may_be_lost: bool,
    /// Whether it waits for credit.
    pub is_queued: bool,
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

    pub fn is_outstanding(&self) -> bool {
        self.outstanding_since.is_some()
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
    /// The participant whose turn it was when a round reached its byte limit.
    next_participant: Option<ParticipantId>,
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
        self.list_sample_without(|_| false)
    }

    /// Returns each participant's oldest deliveries that `is_excluded` rejects.
    pub fn list_sample_without(
        &self,
        is_excluded: impl Fn(&Delivery) -> bool + Copy,
    ) -> impl Iterator<Item = &Delivery> {
        self.participants.values().flat_map(move |participant| {
            let deliveries = participant.by_id.values();
            (deliveries.filter(move |delivery| !is_excluded(delivery))).take(SAMPLE_LENGTH)
        })
    }

    /// Adds `delivery`, which must be new.
    pub fn insert_delivery(&mut self, delivery: Delivery) {
        let key = delivery.key();
        let participant = self.participants.entry(key.participant).or_default();
        participant.by_id.insert(key.id, delivery);
    }

    /// Queues the own batch with `key` for [`Self::take_forwardable`]: first if it `is_overdue`, and else last.
    pub fn queue_batch(&mut self, key: &BatchKey, is_overdue: bool) {
        if let Some(participant) = self.participants.get_mut(&key.participant)
            && let Some(delivery) = participant.by_id.get_mut(&key.id)
            && !std::mem::replace(&mut delivery.is_queued, true)
        {
            if participant.queued_ids.is_empty() {
                self.queued_participants.insert(key.participant);
            }
            match is_overdue {
                true => participant.queued_ids.push_front(key.id),
                false => participant.queued_ids.push_back(key.id),
            }
        }
    }

    /// Returns the credit of the outstanding batches of `participant` that `is_lost` selects, and returns their keys.
    pub fn release_lost(
        &mut self,
        participant: ParticipantId,
        is_lost: impl Fn(&Delivery) -> bool,
    ) -> Vec<BatchKey> {
        let deliveries = self.participants.get(&participant).into_iter();
        let deliveries = deliveries.flat_map(|participant| participant.by_id.values());
        let keys = Vec::from_iter(deliveries.filter(|entry| is_lost(entry)).map(Delivery::key));
        for key in &keys {
            if let Some(delivery) = self.release_credit(key) {
                delivery.was_missing = true;
                if delivery.stage == Stage::Sent {
                    delivery.stage = Stage::Unsent;
                }
            }
        }
        keys
    }

    fn release_credit(&mut self, key: &BatchKey) -> Option<&mut Delivery> {
        let participant = self.participants.get_mut(&key.participant)?;
        let delivery = participant.by_id.get_mut(&key.id)?;
        if delivery.outstanding_since.take().is_some() {
            participant.outstanding_cost -= delivery.cost();
            self.outstanding_cost -= delivery.cost();
            self.active_count -= usize::from(participant.outstanding_cost == 0);
        }
        Some(delivery)
    }

    pub fn remove_delivery(&mut self, key: &BatchKey) {
        self.release_credit(key);
        let Some(participant) = self.participants.get_mut(&key.participant) else {
            return;
        };
        participant.by_id.remove(&key.id);
        if participant.by_id.is_empty() {
            self.participants.remove(&key.participant);
        } else if participant.queued_ids.len() > 2 * participant.by_id.len() {
            let by_id = &participant.by_id;
            participant.queued_ids.retain(|id| by_id.contains_key(id));
        }
    }

    /// Records that the batch with `key` is sent `now`, and returns its delivery. An own one uses the credit.
    pub fn mark_outstanding(&mut self, key: &BatchKey, now: Duration) -> Option<&mut Delivery> {
        let participant = self.participants.get_mut(&key.participant)?;
        let delivery = participant.by_id.get_mut(&key.id)?;
        delivery.may_be_lost = false;
        if delivery.is_own && delivery.outstanding_since.replace(now).is_none() {
            self.active_count += usize::from(participant.outstanding_cost == 0);
            participant.outstanding_cost += delivery.cost();
            self.outstanding_cost += delivery.cost();
        }
        Some(delivery)
    }

    /// Dequeues the batches that `credit` covers, in rounds over the participants. Each may use its
    /// [fair share](compute_fair_share), and all together twice the credit. It stops once it has taken `max_bytes`,
    /// and returns whether it has.
    pub fn take_forwardable(
        &mut self,
        now: Duration,
        credit: usize,
        max_bytes: usize,
        is_paused: impl Fn(ParticipantId) -> bool,
        mut forward_batch: impl FnMut(&mut Delivery),
    ) -> bool {
        if self.outstanding_cost >= 2 * credit {
            return false;
        }
        let mut taken_bytes = 0;
        let mut earlier_ids = std::mem::take(&mut self.queued_participants);
        let later_ids = (self.next_participant.take()).map(|id| earlier_ids.split_off(&id));
        let mut round = VecDeque::from_iter(later_ids.into_iter().flatten().chain(earlier_ids));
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
            if taken_bytes >= max_bytes {
                self.next_participant.get_or_insert(id);
                self.queued_participants.insert(id);
                continue;
            }
            participant.queued_ids.pop_front();
            round.push_back(id);
            let Some(delivery) = participant.by_id.get_mut(&batch_id) else {
                continue;
            };
            delivery.is_queued = false;
            // The leader may have requested it meanwhile.
            let (key, is_sent) = (delivery.key(), delivery.stage == Stage::Sent);
            if !is_sent && let Some(delivery) = self.mark_outstanding(&key, now) {
                taken_bytes += delivery.size_bytes();
                forward_batch(delivery);
            }
        }
        self.next_participant.is_some()
    }
}
