//! The rates and times of delivery. They derive from the timeout T and from the chain's measured payload
//! rate. The comments give the values for T = 600 ms, n = 151 and an idle chain.

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_types::{CLOCK_RESOLUTION_MS, RateLimit, ValidatorSet};

use super::message::{MAX_OFFER_COUNT, MESSAGE_BYTES, OFFER_BYTES};

/// What all peers together may make a validator read while the chain is idle: most of a link of 100 Mbit/s.
/// Only faulty peers and colluding participants reach it.
const BASE_BUDGET_BYTES_PER_S: u64 = 10_000_000;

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
    /// The factor by which narrow links slow the service clock: 1 to 12.
    pub congestion_factor: f64,
    /// The payload bytes per second of the recent blocks.
    pub chain_rate: u64,
    /// Whether own batches exceed their limit although the chain carries the service rate, or queues explain why not.
    pub is_overloaded: bool,
    /// `max_payload_bytes_per_s`, which no leader can exceed.
    pub max_chain_rate: u64,
    pub validator_count: usize,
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
            congestion_factor: 1.0,
            chain_rate: 0,
            is_overloaded: false,
            max_chain_rate: parameters.max_payload_bytes_per_s,
            validator_count: validators.validator_count(),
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

    /// The time over which [flow control](super::flow_control) measures: 1.2 s.
    pub fn averaging_time(self) -> Duration {
        (self.base_timeout * 2).max(self.block_interval * 2)
    }

    /// How long a verdict, a key rotation or an unanswered grant has an effect: 4.8 s.
    pub fn retention(self) -> Duration {
        self.base_timeout * 8
    }

    /// The burst does not grow with T, because a slow network must not send more.
    pub fn build_limit(self, bytes_per_s: u64, burst_timeouts: f64) -> RateLimit {
        RateLimit::with_burst_duration(bytes_per_s, self.base_timeout.mul_f64(burst_timeouts))
    }

    /// The bytes per second that bound all peers' traffic, except forwarded batches: 10 MB/s.
    pub fn peer_budget(self) -> u64 {
        (BASE_BUDGET_BYTES_PER_S + 2 * self.chain_rate).min(self.max_chain_rate)
    }

    /// The part of that which this validator uses and grants. In a congested network, little more than twice the
    /// chain's rate remains. What it admits never falls, because its peers may measure no congestion.
    pub fn usable_budget(self) -> u64 {
        let base_budget = BASE_BUDGET_BYTES_PER_S as f64 / self.congestion_factor.powi(2);
        (base_budget as u64 + 2 * self.chain_rate).min(self.max_chain_rate)
    }

    fn divide_budget(self, bytes_per_s: u64) -> RateLimit {
        let share = (bytes_per_s / self.validator_count as u64).max(1);
        RateLimit::new(share, self.small_batch_bytes() as u64)
    }

    /// What one validator may send a leader on request, without a grant: 66 KB/s.
    pub fn peer_share(self) -> RateLimit {
        self.divide_budget(self.peer_budget())
    }

    /// What it does send.
    pub fn usable_share(self) -> RateLimit {
        self.divide_budget(self.usable_budget())
    }

    /// The size up to which a batch is forwarded with any credit, and copied to witnesses: 40 KB.
    pub fn small_batch_bytes(self) -> usize {
        40_000
    }

    pub fn is_large(self, size_bytes: usize) -> bool {
        size_bytes > self.small_batch_bytes()
    }

    /// The duplicates that one validator may send to another unasked: 8 KB/s.
    pub fn unasked_duplicates(self) -> RateLimit {
        self.build_limit(self.peer_share().per_second / 8, 0.5)
    }

    /// The further duplicates that a peer can have earned with new batches: T / 2 of the chain's payload.
    pub fn max_duplicate_credit(self) -> usize {
        self.build_limit(self.chain_rate, 0.5).burst as usize
    }

    /// The duplicates that all peers together may send to a successor during the handover: the chain's payload.
    pub fn handover_duplicates(self) -> RateLimit {
        self.build_limit(self.chain_rate, 0.5)
    }

    /// How long a leader's report of duplicates stops the forwarding of a participant's batches: 1.2 to 19 s.
    pub fn forwarding_pauses(self) -> RangeInclusive<Duration> {
        self.base_timeout * 2..=self.base_timeout * 32
    }

    /// A leader grants requests while it receives less than this: 5 MB/s.
    pub fn total_grants(self) -> RateLimit {
        self.build_limit(self.usable_budget() / 2, 0.25)
    }

    /// The granted bytes that one validator sends: 625 KB/s.
    pub fn own_grants(self) -> RateLimit {
        self.build_limit(self.peer_budget() / 16, 1.0)
    }

    /// The batches in one offer: 27.
    pub fn offer_count(self) -> usize {
        self.get_offer_count(self.usable_share())
    }

    /// Offers take a tenth of `share`.
    fn get_offer_count(self, share: RateLimit) -> usize {
        let bytes = share.per_second as f64 / 10.0 * self.offer_interval().as_secs_f64();
        (bytes as usize / OFFER_BYTES).clamp(1, MAX_OFFER_COUNT)
    }

    /// The offered batches of one peer that a leader answers: twice what an honest peer offers.
    pub fn received_offers(self) -> RateLimit {
        let offer_count = self.get_offer_count(self.peer_share());
        let count_per_s = 2.0 * offer_count as f64 / self.offer_interval().as_secs_f64();
        self.build_limit(count_per_s.ceil() as u64, 4.0)
    }

    /// The bytes of one peer that every validator processes: [`Self::peer_share`]. The burst covers a backlog
    /// that arrives before this validator knows that it leads.
    pub fn received_bytes(self) -> RateLimit {
        let backlog = self.build_limit(self.peer_share().per_second.max(self.chain_rate), 1.0);
        RateLimit::new(
            self.peer_share().per_second,
            backlog.burst + 2 * MESSAGE_BYTES as u64,
        )
    }
}
