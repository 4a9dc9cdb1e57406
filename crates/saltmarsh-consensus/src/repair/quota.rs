//! The number of requests that one validator sends another (C4).
//!
//! An honest sender keeps to half of what its peer tolerates, so exceeding that is an offense.

use std::time::Duration;

use saltmarsh_types::{RateLimit, TokenBucket};

/// The sum of a validator's request rates to all peers.
const TOTAL_REQUESTS_PER_S: u64 = 1200;
const MIN_REQUESTS_PER_S: u64 = 8;
const SENDER_BURST: Duration = Duration::from_secs(2);
/// At twice the sender's rate, this covers the requests of a link that was stalled for 18 s.
const RECEIVER_BURST: Duration = Duration::from_secs(10);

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
            2 * get_requests_per_s(validator_count),
            RECEIVER_BURST,
        )))
    }

    pub fn has_capacity(&self, now: Duration) -> bool {
        self.0.has_token(now)
    }

    pub fn record_request(&mut self, now: Duration) {
        self.0.consume_tokens(1, now);
    }
}

fn get_requests_per_s(validator_count: usize) -> u64 {
    MIN_REQUESTS_PER_S.max(TOTAL_REQUESTS_PER_S / validator_count as u64)
}
