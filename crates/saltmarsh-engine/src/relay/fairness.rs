//! The service rule for blocks without room: the leader must serve each waiting participant's fair share, at
//! the rate that the measured time to finality permits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use saltmarsh_ledger::{QueueSize, VerifiedBatch};
use saltmarsh_types::{Batch, ParticipantId, RateLimit};

use super::deliveries::Delivery;

/// Bounds the work per block. A free slot goes to the participant that has waited longest.
const MAX_BACKLOG_COUNT: usize = 32;

fn get_cost(batch: &Batch) -> usize {
    QueueSize::from_batch(batch).cost()
}

/// The time for which a participant has always had a due batch omitted.
struct Backlog {
    /// The cheapest such batch at the time when its predecessor was included.
    verified: VerifiedBatch,
    /// The highest cost of `verified` and its predecessors.
    largest_cost: usize,
    /// Whether this validator's own rate limit has delayed `verified`. The leader then needs only half of the rate.
    was_throttled: bool,
    /// Each participant's cost in the blocks since the first omission.
    served_costs: HashMap<ParticipantId, usize>,
    /// The cost that a fair leader can have served so far. No participant counts with more than this one
    /// and its waiting batch, so padding gains a leader only the padder's fair share.
    fair_cost: usize,
    /// When serving `fair_cost` ends at the required rate.
    served_until: Duration,
}

impl Backlog {
    /// Credits a block with `costs`, and returns the time that its fair part takes at `rate`.
    fn record_service(
        &mut self,
        costs: &HashMap<ParticipantId, usize>,
        rate: RateLimit,
    ) -> Duration {
        for (&participant, cost) in costs {
            *self.served_costs.entry(participant).or_default() += cost;
        }
        let batch = self.verified.batch();
        let own_cost = self.served_costs.get(&batch.key().participant);
        let level = own_cost.unwrap_or(&0) + get_cost(batch);
        let fair_cost: usize = self
            .served_costs
            .values()
            .map(|&cost| cost.min(level))
            .sum();
        let duration = rate.get_duration(fair_cost.saturating_sub(self.fair_cost))
            * (1 + u32::from(self.was_throttled));
        self.fair_cost = fair_cost.max(self.fair_cost);
        self.served_until += duration;
        duration
    }
}

#[derive(Default)]
pub(super) struct FairnessMonitor {
    backlogs: BTreeMap<ParticipantId, Backlog>,
    /// The time for which a fair leader can have queued the batches of each participant that the latest block omits.
    queueing_times: BTreeMap<ParticipantId, Duration>,
    /// Each participant's cost in the latest block, if it omits a due batch.
    latest_costs: HashMap<ParticipantId, usize>,
}

impl FairnessMonitor {
    pub fn get_queueing_time(&self, participant: ParticipantId) -> Duration {
        let time = self.queueing_times.get(&participant);
        time.copied().unwrap_or_default()
    }

    /// Returns the participants whose service is more than `max_lag` behind at `time`, each with a waiting batch.
    pub fn list_starved(
        &self,
        time: Duration,
        max_lag: Duration,
        get_rate: impl Fn(usize) -> RateLimit,
    ) -> impl Iterator<Item = &Batch> {
        let is_starved = move |backlog: &&Backlog| {
            let own_time =
                get_rate(backlog.largest_cost).get_duration(get_cost(backlog.verified.batch()));
            time > backlog.served_until + own_time + max_lag
        };
        let backlogs = self.backlogs.values().filter(is_starved);
        backlogs.map(|backlog| backlog.verified.batch())
    }

    /// Credits the latest block when its child arrives, because the rate depends on how long it takes.
    pub fn credit_latest_block(&mut self, get_rate: impl Fn(usize) -> RateLimit) {
        let costs = std::mem::take(&mut self.latest_costs);
        let block_time = get_rate(0).get_duration(costs.values().sum());
        let service_times = BTreeMap::from_iter(self.backlogs.iter_mut().map(|(&id, backlog)| {
            (
                id,
                backlog.record_service(&costs, get_rate(backlog.largest_cost)),
            )
        }));
        for (participant, time) in &mut self.queueing_times {
            *time += *service_times.get(participant).unwrap_or(&block_time);
        }
    }

    /// Records a block of `batches` that arrived at `time` without the due batches `omitted`. The participants
    /// in `withheld` get no queueing time, because only a leader that obeys the rules can claim that they had to wait.
    pub fn record_block(
        &mut self,
        time: Duration,
        batches: &[Batch],
        omitted: &[&Delivery],
        withheld: &BTreeSet<ParticipantId>,
    ) {
        let mut waiting: BTreeMap<ParticipantId, Vec<&Delivery>> = BTreeMap::new();
        for delivery in omitted {
            let participant = delivery.key().participant;
            waiting.entry(participant).or_default().push(delivery);
        }
        self.update_backlogs(time, &waiting);
        let queued = waiting.keys().filter(|id| !withheld.contains(id));
        self.queueing_times = queued.map(|&id| (id, self.get_queueing_time(id))).collect();
        if !waiting.is_empty() {
            for batch in batches {
                *self
                    .latest_costs
                    .entry(batch.key().participant)
                    .or_default() += get_cost(batch);
            }
        }
    }

    /// Ends, continues and starts backlogs, so that each has one of the `waiting` batches.
    fn update_backlogs(
        &mut self,
        time: Duration,
        waiting: &BTreeMap<ParticipantId, Vec<&Delivery>>,
    ) {
        let find_cheapest = |participant: &ParticipantId| {
            let deliveries = waiting.get(participant)?.iter();
            deliveries.min_by_key(|delivery| delivery.cost())
        };
        self.backlogs.retain(|participant, backlog| {
            let key = backlog.verified.batch().key();
            let mut deliveries = waiting.get(participant).into_iter().flatten();
            if deliveries.any(|delivery| delivery.key() == key) {
                return true;
            }
            // The lag outlives the batch, so that it is tolerated once per backlog.
            let successor = find_cheapest(participant).filter(|_| time > backlog.served_until);
            successor.is_some_and(|delivery| {
                backlog.verified = delivery.verified.clone();
                backlog.largest_cost = delivery.cost().max(backlog.largest_cost);
                backlog.was_throttled = delivery.was_throttled;
                true
            })
        });
        let is_new = |participant: &&ParticipantId| !self.backlogs.contains_key(participant);
        let mut candidates =
            Vec::from_iter(waiting.keys().filter(is_new).filter_map(find_cheapest));
        candidates.sort_by_key(|delivery| delivery.offered_at);
        candidates.truncate(MAX_BACKLOG_COUNT - self.backlogs.len());
        for delivery in candidates {
            let backlog = Backlog {
                verified: delivery.verified.clone(),
                largest_cost: delivery.cost(),
                was_throttled: delivery.was_throttled,
                served_costs: HashMap::default(),
                fair_cost: 0,
                served_until: time,
            };
            self.backlogs.insert(delivery.key().participant, backlog);
        }
    }
}
