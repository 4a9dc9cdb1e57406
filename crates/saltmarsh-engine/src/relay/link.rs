//! Gives one leader the chance to get every pending batch, and records from when it has had it.
//!
//! Own batches are forwarded unasked, unless the leader has reported duplicates of their participant. All
//! others are offered by key and sent on request, so a leader that is merely late receives no batch again.
//! Offers are slow, so a request for a forwarded batch also requeues the batches that were lost with it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use saltmarsh_ledger::{PendingBatch, Source};
use saltmarsh_types::{Batch, BatchKey, ParticipantId, TokenBucket, ValidatorId};

use super::deliveries::{Deliveries, Delivery, Stage};
use super::message::{BatchRequest, Offer, Pace, RelayMessage, split_batches};
use super::pauses::ForwardingPauses;
use super::{MIN_RELAY_INTERVAL, Step};

/// Forwarding waits while the lane queues this much for the leader. The credit can exceed the lane's
/// `max_queued_bytes`, and an overflow would close the connection.
const MAX_QUEUED_BYTES: usize = 2 << 20;

/// A transmission of an own batch that the leader has requested again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Loss {
    sent_at: Duration,
    /// Whether a disconnection or a refusal has followed it.
    has_known_cause: bool,
}

impl Loss {
    /// Whether `delivery` was probably lost too. A connection loses a suffix, and a leader refuses until it has
    /// room. Other losses have no known end, so each covers T. No batch is requeued twice within T.
    fn includes_batch(self, delivery: &Delivery, step: &Step) -> bool {
        let timeout = step.limits.base_timeout;
        delivery.outstanding_since.is_some_and(|sent_at| {
            let has_same_cause = match self.has_known_cause {
                true => delivery.may_be_lost,
                false => sent_at < self.sent_at + timeout,
            };
            has_same_cause
                && sent_at >= self.sent_at
                && sent_at + timeout <= step.now
                && !delivery.has_open_offer
        })
    }
}

pub(super) struct LeaderLink {
    pub leader: ValidatorId,
    pub deliveries: Deliveries,
    /// For small and for large batches, so that the overdraft of a large one delays no small one.
    paced_bytes: [TokenBucket; 2],
    granted_bytes: TokenBucket,
    /// Large own batches, which are offered without waiting for the next tick.
    urgent_offers: Vec<BatchKey>,
    /// The own batches that are too large for the credit.
    oversized_keys: Vec<BatchKey>,
    /// Each participant's earliest loss since the previous tick.
    losses: BTreeMap<ParticipantId, Loss>,
    first_tick_at: Option<Duration>,
    /// What the lane queues for the leader, if that was reported since the previous step.
    pub queued_bytes: usize,
}

impl LeaderLink {
    pub fn new(leader: ValidatorId) -> Self {
        Self {
            leader,
            deliveries: Deliveries::default(),
            paced_bytes: Default::default(),
            granted_bytes: TokenBucket::default(),
            urgent_offers: Vec::new(),
            oversized_keys: Vec::new(),
            losses: BTreeMap::new(),
            first_tick_at: None,
            queued_bytes: 0,
        }
    }

    /// Starts the delivery of `pending`. An own batch that is too large for `credit` is offered.
    pub fn add_batch(&mut self, step: &Step, pending: &PendingBatch, credit: usize) {
        let (batch, is_own) = (pending.batch(), pending.source == Source::Client);
        // Otherwise a faulty peer could make every validator send batches that never execute.
        if !is_own && step.is_expiring(batch) {
            return;
        }
        let delivery = Delivery {
            verified: pending.verified.clone(),
            size: pending.size,
            stage: Stage::Unsent,
            is_own,
            outstanding_since: None,
            may_be_lost: false,
            is_queued: false,
            has_open_offer: false,
            updated_at: step.now,
            arrived_at: step.clock.now,
            offered_at: None,
            delivered_at: None,
            was_missing: false,
            was_throttled: false,
        };
        self.deliveries.insert_delivery(delivery);
        if is_own && is_oversized(step, pending.size.size_bytes, credit) {
            self.urgent_offers.push(batch.key());
            self.oversized_keys.push(batch.key());
        } else if is_own {
            self.deliveries.queue_batch(&batch.key(), false);
        }
    }

    /// Queues the lost batches, and the oversized ones that `credit` now covers, before all others.
    pub fn requeue_batches(&mut self, step: &Step, credit: usize) {
        let mut keys = std::mem::take(&mut self.oversized_keys);
        for (participant, loss) in std::mem::take(&mut self.losses) {
            let is_lost = |delivery: &Delivery| loss.includes_batch(delivery, step);
            keys.extend(self.deliveries.release_lost(participant, is_lost));
        }
        keys.sort_unstable();
        keys.dedup();
        for key in keys.into_iter().rev() {
            let delivery = self.deliveries.get(&key);
            let Some(delivery) = delivery.filter(|delivery| !delivery.is_outstanding()) else {
                continue;
            };
            // The leader does not answer the offer of a batch that it holds.
            if delivery.has_open_offer || is_oversized(step, delivery.size_bytes(), credit) {
                self.oversized_keys.push(key);
            } else {
                self.deliveries.queue_batch(&key, true);
            }
        }
    }

    /// Records that messages may have been lost. The batches stay due, so a leader gains no more by
    /// reconnecting than by requesting them.
    pub fn handle_reconnect(&mut self) {
        for delivery in self
            .deliveries
            .iter_mut()
            .filter(|delivery| delivery.stage != Stage::Unsent)
        {
            (delivery.stage, delivery.delivered_at, delivery.was_missing) =
                (Stage::Unsent, None, true);
            delivery.may_be_lost = true;
        }
    }

    /// Forwards the own batches that `credit` and the lane's queue have room for, and offers the large ones.
    pub fn forward_batches(&mut self, step: &mut Step, credit: usize, pauses: &ForwardingPauses) {
        let (mut batches, forwarding_allowance) = (Vec::new(), self.get_forwarding_allowance(step));
        let is_queue_full = self.deliveries.take_forwardable(
            step.now,
            credit,
            MAX_QUEUED_BYTES.saturating_sub(std::mem::take(&mut self.queued_bytes)),
            |participant| pauses.is_paused(participant, step.now),
            |delivery| {
                record_message(delivery, Stage::Sent, step, forwarding_allowance);
                batches.push(delivery.verified.batch().clone());
            },
        );
        if is_queue_full {
            step.add_deadline(step.now + MIN_RELAY_INTERVAL);
        }
        self.send_batches(step, batches);
        let mut keys = std::mem::take(&mut self.urgent_offers);
        keys.truncate(step.limits.offer_count());
        self.send_offers(step, keys);
    }

    /// Offers new batches, and again those that the leader lacks or may have refused. The latter cannot
    /// displace the former, because the leader controls their number.
    pub fn offer_batches(&mut self, step: &mut Step) {
        let (mut new_keys, mut repeated_keys) = (Vec::new(), Vec::new());
        // A new leader would otherwise request the whole backlog from each of its witnesses too.
        // The oldest batch is the one that its predecessor may have censored.
        let is_new_link = step.now
            < *self.first_tick_at.get_or_insert(step.now) + step.limits.witness_offer_delay();
        let oldest_key = is_new_link
            .then(|| self.deliveries.list_sample().map(Delivery::key).min())
            .flatten();
        for delivery in self.deliveries.list_sample() {
            let key = delivery.key();
            let is_old = delivery.updated_at + step.limits.timeout <= step.now;
            match delivery.stage {
                Stage::Unsent if is_new_link && !delivery.is_own && Some(key) != oldest_key => {}
                Stage::Unsent => new_keys.push(key),
                Stage::Requested(_) if !delivery.has_open_offer => repeated_keys.push(key),
                _ if is_old => repeated_keys.push(key),
                _ => {}
            }
        }
        let offer_count = step.limits.offer_count();
        let reserved_count = repeated_keys.len().min(offer_count / 4);
        let mut keys = sample_fairly(step, new_keys, offer_count - reserved_count);
        keys.extend(sample_fairly(step, repeated_keys, offer_count - keys.len()));
        self.send_offers(step, keys);
    }

    fn send_offers(&mut self, step: &mut Step, keys: impl IntoIterator<Item = BatchKey>) {
        let (mut offers, forwarding_allowance) = (Vec::new(), self.get_forwarding_allowance(step));
        for key in keys {
            let Some(delivery) = self.deliveries.get_mut(&key) else {
                continue;
            };
            if delivery.stage == Stage::Unsent {
                record_message(delivery, Stage::Offered, step, forwarding_allowance);
            }
            (delivery.has_open_offer, delivery.updated_at) = (true, step.now);
            offers.push(Offer::from_batch(delivery.verified.batch()));
        }
        if !offers.is_empty() {
            step.send_message(self.leader, RelayMessage::Offers(offers));
        }
    }

    /// Sends the requested batches that the limits admit now. The others are offered again, by which
    /// time the leader usually has them from another validator.
    pub fn handle_requests(&mut self, step: &mut Step, requests: &[BatchRequest]) {
        let (now, share) = (step.now, step.limits.usable_share());
        self.granted_bytes.set_limit(step.limits.own_grants(), now);
        let mut admitted_keys = Vec::new();
        for BatchRequest { key, pace } in requests {
            let Some(delivery) = self
                .deliveries
                .get_mut(key)
                .filter(|delivery| delivery.has_open_offer || *pace == Pace::Deferred)
            else {
                continue;
            };
            if *pace == Pace::Deferred {
                delivery.may_be_lost = true;
            } else if let Some(sent_at) = delivery.outstanding_since {
                let loss = Loss {
                    sent_at,
                    has_known_cause: delivery.may_be_lost,
                };
                let earliest = self.losses.entry(key.participant).or_insert(loss);
                *earliest = loss.min(*earliest);
            }
            let size_bytes = delivery.size_bytes();
            let release_at = match delivery.stage {
                Stage::Requested(time) => time,
                _ => step.draw_release_time(size_bytes),
            };
            // A leader refuses a sent batch only while its blocks have no room.
            if !delivery.was_missing && delivery.stage != Stage::Sent {
                delivery.delivered_at = None;
            }
            delivery.was_missing = true;
            let paced_bytes = self.paced_bytes[usize::from(step.limits.is_large(size_bytes))]
                .set_limit(share, now);
            (delivery.stage, delivery.has_open_offer) = (Stage::Requested(release_at), false);
            if *pace == Pace::Granted && self.granted_bytes.try_consume_tokens(size_bytes, now) {
                admitted_keys.push(*key);
            } else if *pace != Pace::Deferred
                && release_at <= now
                && paced_bytes.get_refill_time(size_bytes, now).is_none()
            {
                paced_bytes.consume_tokens(size_bytes, now);
                admitted_keys.push(*key);
            } else {
                delivery.was_throttled |= *pace != Pace::Deferred;
            }
        }
        // The leader keeps a participant's batches in order of arrival.
        admitted_keys.sort_unstable();
        let forwarding_allowance = self.get_forwarding_allowance(step);
        let batches = admitted_keys.iter().filter_map(|key| {
            let delivery = self.deliveries.mark_outstanding(key, now)?;
            record_message(delivery, Stage::Sent, step, forwarding_allowance);
            Some(delivery.verified.batch().clone())
        });
        let batches = batches.collect();
        self.send_batches(step, batches);
    }

    fn send_batches(&self, step: &mut Step, batches: Vec<Batch>) {
        for batches in split_batches(batches) {
            step.send_message(self.leader, RelayMessage::Forwarded(batches));
        }
    }

    /// Without a connection, a batch has T to reach the leader through other validators. It counts
    /// nevertheless, because the leader can refuse connections.
    fn get_forwarding_allowance(&self, step: &Step) -> Duration {
        step.limits.base_timeout * u32::from(!step.is_connected(self.leader))
    }
}

fn is_oversized(step: &Step, size_bytes: usize, credit: usize) -> bool {
    size_bytes > step.limits.small_batch_bytes().max(credit / 2)
}

fn record_message(
    delivery: &mut Delivery,
    stage: Stage,
    step: &Step,
    forwarding_allowance: Duration,
) {
    let offered_at = *delivery
        .offered_at
        .get_or_insert(step.clock.now + forwarding_allowance);
    delivery.arrived_at = offered_at
        .saturating_sub(step.limits.offer_interval())
        .max(delivery.arrived_at);
    delivery
        .delivered_at
        .get_or_insert(step.clock.now + forwarding_allowance);
    (delivery.stage, delivery.updated_at) = (stage, step.now);
    delivery.has_open_offer = false;
}

/// Returns up to `count` random `keys`, with equal shares for their participants.
fn sample_fairly(step: &mut Step, mut keys: Vec<BatchKey>, count: usize) -> Vec<BatchKey> {
    keys.shuffle(step.random);
    let mut counts: BTreeMap<ParticipantId, usize> = BTreeMap::new();
    let rank_key = |key: BatchKey| {
        let count = counts.entry(key.participant).or_default();
        *count += 1;
        (*count, key)
    };
    let mut ranked: Vec<_> = keys.into_iter().map(rank_key).collect();
    ranked.sort_by_cached_key(|(rank, key)| (*rank, counts[&key.participant]));
    ranked.into_iter().map(|(_, key)| key).take(count).collect()
}
