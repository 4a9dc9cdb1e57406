//! The number of unanswered requests that one validator sends another (C3).
//!
//! An honest sender keeps far below what its peer tolerates, so exceeding that is an offense.

use std::time::Duration;

use saltmarsh_types::{RateLimit, TokenBucket};

/// The sum of a validator's rates to all peers.
const TOTAL_REQUESTS_PER_S: u64 = 300;
const MIN_REQUESTS_PER_S: u64 = 2;
const SENDER_BURST: Duration = Duration::from_secs(8);
/// The receiver also counts recovery queries and repeated obsolete votes.
const RECEIVER_RATE_FACTOR: u64 = 8;
/// This covers the requests of a link that was stalled for 24 s. A flood lasts until it has used this up.
const RECEIVER_BURST: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub(crate) struct RequestQuota(TokenBucket);

impl RequestQuota {
    pub fn for_sender(validator_count: usize) -> Self {
        Self(TokenBucket::new(RateLimit::with_burst_duration(
            get_requests_per_s(validator_count),
            SENDER_BURST,
        )))
    }

    pub fn for_receiver(validator_count: usize) -> Self {
        Self(TokenBucket::new(RateLimit::with_burst_duration(
            RECEIVER_RATE_FACTOR * get_requests_per_s(validator_count),
            RECEIVER_BURST,
        )))
    }

    pub fn has_capacity(&self, now: Duration) -> bool {
        self.0.has_token(now)
    }

    pub fn record_request(&mut self, now: Duration) {
        self.0.consume_tokens(1, now);
    }

    pub fn record_response(&mut self) {
        self.0.refund_token();
    }
}

fn get_requests_per_s(validator_count: usize) -> u64 {
    MIN_REQUESTS_PER_S.max(TOTAL_REQUESTS_PER_S / validator_count as u64)
}
