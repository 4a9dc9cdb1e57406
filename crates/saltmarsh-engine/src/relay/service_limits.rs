//! The tolerances of the service rule and the limits for witnesses. The comments give the values for
//! T = 600 ms and n = 151.

use std::time::Duration;

use saltmarsh_ledger::COST_PER_TRANSFER;
use saltmarsh_types::{MAX_TRANSFERS, RateLimit};

use super::limits::RelayLimits;

/// A full block at the smallest `max_block_transfers`. A larger limit requires no higher service rate.
const BLOCK_COST: usize = MAX_TRANSFERS * COST_PER_TRANSFER;
/// A leader may always propose this many views above the current one (N1).
const PIPELINED_BLOCK_COUNT: usize = 4;

/// With a third of the candidates honest, all witnesses of a batch are faulty with a probability of 0.4%.
const MAX_WITNESS_COUNT: usize = 12;
/// The copies for witnesses that a validator sends without a verdict.
const COPY_BYTES_PER_S: u64 = 1_000_000;
/// It leaves a leader on a link of 100 Mbit/s more than half of that link.
const SERVICE_BYTES_PER_S: u64 = 1_300_000;
/// A link of 100 Mbit/s carries the shards of this payload, and the votes.
const SENDING_BYTES_PER_S: u64 = 2_500_000;
/// Most of such a link.
const RECEIVING_BYTES_PER_S: f64 = 10e6;

impl RelayLimits {
    pub fn excess_timeout(self) -> Duration {
        self.timeout - self.base_timeout
    }

    /// The time in which the effect of a late step falls by a factor of e: 2.4 s.
    pub fn lateness_lifetime(self) -> Duration {
        self.retention() / 2
    }

    /// The least time between two messages to witnesses: 50 ms.
    pub fn sharing_interval(self) -> Duration {
        self.base_timeout / 12
    }

    /// The time that a leader has to take a batch and build a block: 150 ms.
    pub fn processing_time(self) -> Duration {
        self.base_timeout / 4
    }

    /// The time that it has to send the shards of a block: 68 ms for 170 KB, and at most 75 ms.
    pub fn get_sending_time(self, payload_bytes: usize) -> Duration {
        let duration = RateLimit::new(SENDING_BYTES_PER_S, 0).get_duration(payload_bytes);
        duration.min(self.base_timeout / 8)
    }

    /// The time in which a new leader receives what its predecessor carried in 2T, during which its votes arrive
    /// late: 50 ms at 420 KB/s, and at most T.
    pub fn takeover_time(self) -> Duration {
        let share = self.chain_rate as f64 / RECEIVING_BYTES_PER_S;
        self.averaging_time().mul_f64(share).min(self.base_timeout)
    }

    /// A leader gains no more by answering probes late: 200 ms.
    pub fn max_round_trip(self) -> Duration {
        self.base_timeout / 3
    }

    /// How far a leader may fall behind [`Self::get_service_rate`], as it waits for its window: 300 ms.
    pub fn max_service_lag(self) -> Duration {
        self.base_timeout / 2
    }

    /// The time from a batch's arrival to its finality: 1.2 s. Beyond the interval and four hops, it covers
    /// either one voter's pause of 400 ms or the leader's request for the batch.
    /// A fair leader that has to queue the batch for `queueing_time` does not wait for the interval.
    pub fn get_latency_budget(self, queueing_time: Duration) -> Duration {
        self.base_timeout * 4 / 3
            + self.validity_delay
            + self.residual_delay
            + self
                .block_interval
                .max(self.base_timeout / 3 + queueing_time)
    }

    /// The capacity of the [lateness bucket](super::lateness): 200 ms. It covers the leader's request for a
    /// batch whose budget a pause has used.
    pub fn max_lateness(self) -> Duration {
        self.max_round_trip()
    }

    /// The resolution with which lateness is measured: 25 ms.
    pub fn finality_poll_interval(self) -> Duration {
        self.base_timeout / 24
    }

    /// The cost per second that a leader must serve while a batch of `cost` waits: 1.3 MB/s, or less if the views that it
    /// may have in flight (N1) cannot carry that. Each takes 2T / 3 if the most distant voters are needed.
    /// A block without room for a large batch can be half empty.
    pub fn get_service_rate(self, cost: usize) -> RateLimit {
        // A block holds only one such batch, and the leader can lack it for a whole round of the others.
        let block_cost = match 2 * cost > BLOCK_COST {
            true => BLOCK_COST / 4,
            false => BLOCK_COST - cost,
        };
        let window_cost = (PIPELINED_BLOCK_COUNT * block_cost) as f64;
        let rate = (window_cost / (self.base_timeout * 2 / 3).as_secs_f64()) as u64;
        RateLimit::new(
            rate.min(SERVICE_BYTES_PER_S).min(self.max_chain_rate / 6),
            0,
        )
    }

    /// The peers that get a copy of each own batch: 12. Smaller networks need fewer for a probability of about 1% or less.
    pub fn witness_count(self) -> usize {
        let count = MAX_WITNESS_COUNT.min(self.validator_count.isqrt() + 2);
        count.min(self.validator_count.div_ceil(3))
    }

    /// The own batches that get witnesses: 83 KB/s, and after a verdict as much more as the chain carries.
    /// Congestion divides that.
    pub fn get_witnessed_bytes(self, has_verdict: bool) -> RateLimit {
        let extra_rate = self.chain_rate * u64::from(has_verdict);
        let rate = COPY_BYTES_PER_S.min(self.max_chain_rate / 10) / self.witness_count() as u64
            + extra_rate;
        self.build_limit((rate as f64 / self.congestion_factor) as u64, 1.0)
    }

    /// The size up to which several withheld batches share a broadcast: 4 KB.
    pub fn broadcast_size_bytes(self) -> usize {
        self.small_batch_bytes() / 10
    }

    /// The copies of a broadcast batch: 5 MB/s.
    pub fn broadcast_bytes(self) -> RateLimit {
        self.build_limit(self.usable_budget() / 2, 0.02)
    }
}
