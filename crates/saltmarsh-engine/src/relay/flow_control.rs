//! How much of its clients' batches a validator forwards and admits. Both follow what recent blocks have
//! taken from it, because no parameter knows the capacity of the links and cores.

use std::time::Duration;

use super::ObservedProposal;
use super::limits::RelayLimits;

/// What all validators together may have outstanding before any block has taken a batch.
const INITIAL_CREDIT: usize = 2 << 20;
/// The same while the leader has a backlog.
const MIN_CREDIT: usize = 512 << 10;
/// While the leader has no backlog, the credit covers a tenfold step of the load.
const GROWTH_FACTOR: usize = 6;

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Load {
    #[default]
    Normal,
    /// For this long, every block has left more pending than the limit.
    Backlogged(Duration),
    /// Clients are refused above the limit until this time.
    Saturated(Duration),
}

#[derive(Default)]
pub(super) struct FlowControl {
    /// The cost that the blocks of about the last [`RelayLimits::averaging_time`] took from this validator's clients.
    own_cost: f64,
    /// The same for all batches.
    chain_bytes: f64,
    latest_block_at: Duration,
    /// The time covered by the blocks since the previous [`Self::update_load`].
    unrecorded_time: Duration,
    /// Whether the latest block omitted a batch that the leader should have received from here.
    has_leader_backlog: bool,
    load: Load,
    /// For this long, the leader counts as having room, because a block has left little pending.
    remaining_capacity_time: Duration,
    /// Until then, a backlog may be that of a handover, and causes no saturation.
    drain_deadline: Duration,
}

impl FlowControl {
    /// Returns the recent payload of the chain per second.
    pub fn get_chain_rate(&self, averaging_time: Duration) -> u64 {
        (self.chain_bytes / averaging_time.as_secs_f64()) as u64
    }

    pub fn add_executed_cost(&mut self, own_cost: usize) {
        self.own_cost += own_cost as f64;
    }

    /// A gap in the chain counts as at most T, so that a new leader gets what its predecessor carried.
    pub fn record_block(
        &mut self,
        now: Duration,
        proposal: &ObservedProposal,
        limits: RelayLimits,
    ) {
        let elapsed = now - std::mem::replace(&mut self.latest_block_at, now);
        let age = elapsed.min(limits.base_timeout);
        let decay = (-age.div_duration_f64(limits.averaging_time())).exp();
        self.unrecorded_time += age;
        self.own_cost *= decay;
        self.chain_bytes = self.chain_bytes * decay + proposal.block.block().payload.len() as f64;
    }

    pub fn set_leader_backlog(&mut self, has_leader_backlog: bool) {
        self.has_leader_backlog = has_leader_backlog;
    }

    /// A new leader gets no more than its predecessor has carried, until a block shows that it has room.
    /// It has 8T to raise its window and drain the backlog, but a run of failed terms extends that at most every 16T.
    pub fn handle_leader_change(&mut self, now: Duration, limits: RelayLimits) {
        if self.load == Load::Normal || now >= self.drain_deadline + limits.retention() {
            self.drain_deadline = now + limits.retention();
        }
        self.has_leader_backlog = true;
    }

    /// Records the cost of the clients' batches that a block has left pending.
    pub fn update_load(&mut self, now: Duration, pending_cost: usize, limits: RelayLimits) {
        let (limit, duration) = (self.get_sustained_credit(limits), limits.averaging_time());
        let saturated = Load::Saturated(now + 2 * duration);
        let elapsed = std::mem::take(&mut self.unrecorded_time);
        self.remaining_capacity_time = match pending_cost <= limit / 4 {
            true => limits.base_timeout / 2,
            false => self.remaining_capacity_time.saturating_sub(elapsed),
        };
        self.load = match self.load {
            Load::Saturated(_) if pending_cost > limit / 2 => saturated,
            Load::Saturated(end) if now < end => self.load,
            _ if pending_cost <= limit => Load::Normal,
            Load::Backlogged(time) if time + elapsed >= duration && now >= self.drain_deadline => {
                saturated
            }
            Load::Backlogged(time) => Load::Backlogged(time + elapsed),
            _ => Load::Backlogged(Duration::ZERO),
        };
    }

    pub fn is_backlogged(&self) -> bool {
        self.load != Load::Normal
    }

    pub fn is_saturated(&self) -> bool {
        matches!(self.load, Load::Saturated(_))
    }

    /// Returns the cost of pending batches above which clients are refused, if the network is saturated.
    pub fn get_ingress_limit(&self, limits: RelayLimits) -> Option<usize> {
        self.is_saturated().then(|| self.get_credit(limits))
    }

    fn get_sustained_credit(&self, limits: RelayLimits) -> usize {
        MIN_CREDIT / limits.validator_count + self.own_cost as usize
    }

    /// Returns the cost of the forwarded batches that may wait for a block.
    pub fn get_credit(&self, limits: RelayLimits) -> usize {
        // Clients that repeat a backlog keep this validator saturated after the overload has ended.
        if self.has_leader_backlog
            || (self.is_saturated() && self.remaining_capacity_time.is_zero())
        {
            return self.get_sustained_credit(limits);
        }
        let initial_credit =
            (INITIAL_CREDIT / limits.validator_count).max(limits.small_batch_bytes());
        initial_credit + GROWTH_FACTOR * self.own_cost as usize
    }

    /// A probable successor gets only its first block, because it still receives the leader's shards.
    pub fn get_successor_credit(&self, limits: RelayLimits) -> usize {
        MIN_CREDIT / limits.validator_count
    }
}
