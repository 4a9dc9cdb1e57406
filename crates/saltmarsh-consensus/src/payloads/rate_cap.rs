//! The limits that the parameters set on the rate of payload bytes and of small blocks (L6).
//!
//! They bound what a faulty leader can make others send. Nothing assumes that the network can carry these rates.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use saltmarsh_types::{Header, RateLimit, TokenBucket, ValidatorSet};

use super::window::{FULL_BLOCK_BYTES, MIN_BUDGET_BYTES, get_full_block_cost};
use crate::TermLayout;

pub(crate) struct RateCap {
    max_block_bytes: usize,
    max_block_transfers: usize,
    /// What `max_payload_bytes_per_s` allows in one block interval.
    interval_bytes: usize,
    view_timeout: Duration,
    /// The times and sizes of the blocks of the last `view_timeout`.
    recent_blocks: VecDeque<(Duration, usize)>,
    byte_limiter: TokenBucket,
    /// The time that `max_block_bytes` take at `max_payload_bytes_per_s`.
    max_block_duration: Duration,
    /// Paces the blocks that no backlog justifies, each of which costs `small_block_cost` in microseconds.
    block_limiter: TokenBucket,
    small_block_cost: Duration,
    previous_fill: f64,
    /// The least charge of a full block, with which the votes that one validator sends take at most 2/5 of
    /// `max_payload_bytes_per_s`. That allows about 80,000 transfers/s with 151 validators or more.
    full_block_cost: usize,
}

impl RateCap {
    pub fn new(validators: &ValidatorSet) -> Self {
        let parameters = validators.parameters();
        let block_interval = Duration::from_millis(parameters.block_interval_ms);
        let small_block_cost = block_interval * 3 / 4;
        let burst_block_count = TermLayout::new(validators).lookahead() as u32 + 1;
        let bytes_per_s = parameters.max_payload_bytes_per_s;
        Self {
            max_block_bytes: parameters.max_block_bytes as usize,
            max_block_transfers: validators.get_max_block_transfers(),
            interval_bytes: (bytes_per_s.saturating_mul(parameters.block_interval_ms) / 1000)
                as usize,
            view_timeout: Duration::from_millis(parameters.view_timeout_ms),
            recent_blocks: VecDeque::new(),
            block_limiter: TokenBucket::new(RateLimit::with_burst_duration(
                1_000_000,
                small_block_cost * burst_block_count,
            )),
            small_block_cost,
            previous_fill: 1.0,
            full_block_cost: get_full_block_cost(validators),
            byte_limiter: TokenBucket::new(RateLimit::with_burst_duration(
                bytes_per_s,
                block_interval,
            )),
            max_block_duration: RateLimit::new(bytes_per_s, 0)
                .get_duration(parameters.max_block_bytes as usize),
        }
    }

    /// Returns when `max_payload_bytes_per_s` next admits a full block, unless it does at `now`.
    pub fn get_refill_time(&self, now: Duration) -> Option<Duration> {
        self.byte_limiter.get_refill_time(1, now)
    }

    /// Returns the budget of a block that is due while no full one is admitted.
    pub fn get_min_budget(&self) -> usize {
        MIN_BUDGET_BYTES
            .min(self.max_block_bytes)
            .min(self.interval_bytes / 2)
    }

    /// Returns the least budget that an honest leader had for the block that arrived at `time`, if its
    /// window left it `full_budget`.
    pub fn get_guaranteed_budget(&self, time: Duration, full_budget: usize) -> usize {
        let earlier_blocks = self
            .recent_blocks
            .iter()
            .filter(|(arrived_at, _)| *arrived_at < time);
        let recent_bytes: usize = earlier_blocks.map(|(_, size)| size).sum();
        if recent_bytes <= self.interval_bytes.min(full_budget) {
            self.max_block_bytes.min(full_budget)
        } else {
            self.get_min_budget()
        }
    }

    /// Returns the time from which the limits admit a vote for the block of `header`. Voters
    /// allow one block and T more than leaders use, because proposals arrive with jitter.
    pub fn get_vote_time(&self, header: &Header) -> Duration {
        let payload_time = match header.payload_size {
            0 => Duration::ZERO,
            _ => self.get_refill_time(Duration::ZERO).unwrap_or_default(),
        };
        payload_time
            .saturating_sub(self.max_block_duration)
            .max(self.get_proposal_time())
            .saturating_sub(self.view_timeout)
    }

    /// Returns the time from which the rate of small blocks admits a proposal.
    pub fn get_proposal_time(&self) -> Duration {
        self.block_limiter
            .get_refill_time(1, Duration::ZERO)
            .unwrap_or_default()
    }

    /// Gives a new leader its whole burst of small blocks.
    pub fn start_term(&mut self) {
        self.block_limiter.refill_completely();
    }

    /// Records this validator's notarize vote for the block of `header`.
    pub fn record_block(&mut self, header: &Header, arrived_at: Duration) {
        let payload_bytes = header.payload_size as usize;
        // With a backlog, two consecutive blocks hold more than fits in one.
        let fill = f64::max(
            payload_bytes as f64 / (FULL_BLOCK_BYTES - MIN_BUDGET_BYTES) as f64,
            f64::from(header.receipt_count) / self.max_block_transfers as f64,
        );
        let mut cost = payload_bytes;
        if mem::replace(&mut self.previous_fill, fill) + fill < 1.0 {
            self.block_limiter
                .consume_tokens(self.small_block_cost.as_micros() as usize, arrived_at);
        } else {
            // Transfers can be so small that a full block has far fewer bytes than its votes.
            cost = cost.max(self.full_block_cost);
        }
        self.byte_limiter.consume_tokens(cost, arrived_at);
        self.recent_blocks
            .retain(|(time, _)| *time + self.view_timeout >= arrived_at);
        self.recent_blocks.push_back((arrived_at, payload_bytes));
    }
}
