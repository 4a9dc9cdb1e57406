//! The rates and windows of delivery, derived from the timeout T and the capacity C, which is
//! `max_payload_bytes_per_s`. The comments give the values for T = 600 ms, C = 10 MB/s and n = 151.

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_types::{CLOCK_RESOLUTION_MS, RateLimit, ValidatorSet};

use super::message::{MAX_OFFER_COUNT, MESSAGE_BYTES, OFFER_BYTES};

#[derive(Debug, Clone, Copy)]
pub(super) struct RelayLimits {
    /// T, as consensus has currently raised it for the service rule.
    pub timeout: Duration,
    /// The parameter, from which all limits derive. A raised T only slows the [service clock](super::clock).
    pub base_timeout: Duration,
    pub block_interval: Duration,
    /// How long a new batch can wait for the block time, because validators compare truncated clocks: 0.
    pub validity_delay: Duration,
    /// What the service rule adds for the lateness of batch threads, beyond the slowdown of its clock.
    pub residual_delay: Duration,
    pub capacity: u64,
    pub validator_count: u64,
    pub max_block_transfers: usize,
}

impl RelayLimits {
    pub fn new(validators: &ValidatorSet, timeout: Duration) -> Self {
        let parameters = validators.parameters();
        let base_timeout = Duration::from_millis(parameters.view_timeout_ms);
        Self {
            timeout: timeout.max(base_timeout),
            base_timeout,
            block_interval: Duration::from_millis(parameters.block_interval_ms),
            validity_delay: Duration::from_millis(
                CLOCK_RESOLUTION_MS.saturating_sub(parameters.max_clock_skew_ms),
            ),
            residual_delay: Duration::ZERO,
            capacity: parameters.max_payload_bytes_per_s,
            validator_count: validators.validator_count() as u64,
            max_block_transfers: validators.get_max_block_transfers(),
        }
    }

    /// The time between offers: 100 ms.
    pub fn offer_interval(self) -> Duration {
        self.base_timeout / 6
    }

    /// How long witnesses offer a new leader only their oldest batch: 300 ms.
    pub fn witness_offer_delay(self) -> Duration {
        self.base_timeout / 2
    }

    /// How long a verdict, a key rotation or an unanswered grant has an effect: 4.8 s.
    pub fn retention(self) -> Duration {
        self.base_timeout * 8
    }

    /// The burst does not grow with T, because a slow network must not send more.
    pub fn build_limit(self, bytes_per_s: u64, burst_timeouts: f64) -> RateLimit {
        RateLimit::with_burst_duration(bytes_per_s, self.base_timeout.mul_f64(burst_timeouts))
    }

    /// One validator's share of the leader's capacity: 66 KB/s. A batch above its burst of 40 KB is large.
    pub fn equal_share(self) -> RateLimit {
        let limit = self.build_limit(self.capacity / self.validator_count, 1.0);
        RateLimit::new(limit.per_second, limit.burst.min(MESSAGE_BYTES as u64))
    }

    pub fn is_large(self, size_bytes: usize) -> bool {
        size_bytes as u64 > self.equal_share().burst
    }

    /// What a validator with `fraction` of the chain's bytes forwards unasked. The sum is C.
    pub fn get_forwarding_limit(self, fraction: f64) -> RateLimit {
        let proportional_rate = (self.capacity as f64 * fraction) as u64;
        let limit = self.build_limit(
            (7 * proportional_rate + self.equal_share().per_second) / 8,
            0.125,
        );
        RateLimit::new(limit.per_second, limit.burst.max(self.equal_share().burst))
    }

    /// The cost of the forwarded batches that wait for a block, beyond which a validator only offers more.
    pub fn get_forwarding_window(self, forwarding_limit: RateLimit) -> usize {
        self.build_limit(forwarding_limit.per_second, 1.0)
            .burst
            .max(self.equal_share().burst) as usize
    }

    /// The duplicates that one validator may send to another unasked: 8 KB/s. Those of all validators and the
    /// copies for witnesses together stay below the C / 4 that the batch lane reads without grants.
    pub fn unasked_duplicates(self) -> RateLimit {
        self.build_limit(self.equal_share().per_second / 8, 0.5)
    }

    /// The further duplicates that a leader reads from peers that also forward new batches of the same
    /// participant: 5 MB/s.
    pub fn credited_duplicates(self) -> RateLimit {
        self.build_limit(self.capacity / 2, 0.5)
    }

    /// How long a leader's report of duplicates stops the forwarding of a participant's batches: 1.2 to 19 s.
    pub fn forwarding_pauses(self) -> RangeInclusive<Duration> {
        self.base_timeout * 2..=self.base_timeout * 32
    }

    /// The chain's bytes over which that fraction is averaged: 3 MB.
    pub fn averaging_bytes(self) -> f64 {
        self.build_limit(self.capacity, 0.5).burst as f64
    }

    /// A leader grants requests while it receives less than this: 5 MB/s.
    pub fn total_grants(self) -> RateLimit {
        self.build_limit(self.capacity / 2, 0.25)
    }

    /// The granted bytes that one validator sends: 625 KB/s.
    pub fn own_grants(self) -> RateLimit {
        self.build_limit(self.capacity / 16, 1.0)
    }

    /// The batches in one offer: 27. All validators' offers together take at most C / 10.
    pub fn offer_count(self) -> usize {
        let bytes =
            self.equal_share().per_second as f64 / 10.0 * self.offer_interval().as_secs_f64();
        (bytes as usize / OFFER_BYTES).clamp(1, MAX_OFFER_COUNT)
    }

    /// The offered batches of one peer that a leader answers: twice what an honest peer offers.
    pub fn received_offers(self) -> RateLimit {
        let count_per_s = 2.0 * self.offer_count() as f64 / self.offer_interval().as_secs_f64();
        self.build_limit(count_per_s.ceil() as u64, 4.0)
    }

    /// The bytes of one peer that every validator processes: 66 KB/s.
    pub fn received_bytes(self) -> RateLimit {
        let share = self.build_limit(self.equal_share().per_second, 1.0);
        RateLimit::new(share.per_second, share.burst + 2 * MESSAGE_BYTES as u64)
    }

    /// The chain's payload above which the load is heavy: 1 MB/s.
    pub fn heavy_load(self) -> RateLimit {
        self.build_limit(self.capacity / 10, 1.0)
    }
}
