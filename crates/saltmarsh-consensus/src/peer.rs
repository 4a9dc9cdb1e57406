//! Per-peer state: advertisements, suspensions and rate limits.

use std::time::Duration;

use saltmarsh_types::{SignedVote, View};

use crate::Status;

const FIRST_SUSPENSION: Duration = Duration::from_secs(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(16);
/// After this long without an offense, the next suspension is the shortest again.
const OFFENSE_RETENTION: Duration = Duration::from_secs(600);

/// Sustained rate of responses to one peer, for certificates and for blocks each.
const RESPONSE_BYTES_PER_S: u64 = 128 << 10;
/// A response is charged at least this, for the work of finding it.
const MIN_RESPONSE_BYTES: u64 = 2 << 10;
/// How much of the sustained rate a peer may use in advance.
const RESPONSE_BURST: Duration = Duration::from_secs(4);
/// A peer is answered again this long after its last refused request.
const MAX_REFUSAL_PENALTY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Peer {
    /// The latest advertisement for this epoch on the current connection.
    pub status: Option<Status>,
    /// When `status` arrived.
    pub status_received_at: Duration,
    /// `status` at the previous repair tick.
    pub earlier_status: Option<Status>,
    /// The peer's latest vote, unverified: only the peer itself ever receives it (R2).
    pub latest_vote: Option<SignedVote>,
    /// A substitute may replace the peer through this view, even if it is live again (L4).
    pub absent_through: View,
    pub unanswered_request_count: u64,
    pub unsolicited_response_count: u32,
    pub certificate_limiter: ResponseLimiter,
    pub block_limiter: ResponseLimiter,
    pub suspended_until: Duration,
    last_suspension: Duration,
}

impl Peer {
    /// Starts a suspension twice as long as the previous one, and returns its duration (C7).
    pub fn start_suspension(&mut self, now: Duration) -> Duration {
        if now > self.suspended_until + OFFENSE_RETENTION {
            self.last_suspension = Duration::ZERO;
        }
        self.last_suspension = (self.last_suspension * 2).clamp(FIRST_SUSPENSION, MAX_SUSPENSION);
        self.suspended_until = now + self.last_suspension;
        self.status = None;
        self.last_suspension
    }
}

/// Bounds the response bytes sent to one peer (C4).
#[derive(Default)]
pub(crate) struct ResponseLimiter {
    /// When the responses sent so far will have been paid for at the sustained rate.
    charged_until: Duration,
}

impl ResponseLimiter {
    pub fn has_capacity(&self, now: Duration) -> bool {
        self.charged_until < now + RESPONSE_BURST
    }

    /// Returns whether a request may be answered. A refused request is charged too, so a flood gets
    /// nothing beyond the burst. Honest retries cost less than the sustained rate.
    pub fn admit_request(&mut self, now: Duration) -> bool {
        let has_capacity = self.has_capacity(now);
        if !has_capacity && self.has_capacity(now + MAX_REFUSAL_PENALTY) {
            self.charge_bytes(now, 0);
        }
        has_capacity
    }

    /// Charges at most a second, so that the largest certificate does not delay later repairs.
    pub fn charge_bytes(&mut self, now: Duration, byte_count: usize) {
        self.charge_bytes_up_to(now, byte_count, 1);
    }

    pub fn charge_bytes_up_to(&mut self, now: Duration, byte_count: usize, max_cost_s: u64) {
        let byte_count =
            (byte_count as u64).clamp(MIN_RESPONSE_BYTES, max_cost_s * RESPONSE_BYTES_PER_S);
        let cost = Duration::from_micros(byte_count * 1_000_000 / RESPONSE_BYTES_PER_S);
        self.charged_until = self.charged_until.max(now) + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the number of responses to 60 s of requests for a certificate of `byte_count`.
    fn count_responses(
        limiter: &mut ResponseLimiter,
        interval_ms: usize,
        byte_count: usize,
    ) -> usize {
        let mut response_count = 0;
        for now in (0..60_000).step_by(interval_ms).map(Duration::from_millis) {
            if limiter.admit_request(now) {
                limiter.charge_bytes(now, byte_count);
                response_count += 1;
            }
        }
        response_count
    }

    #[test]
    fn flood_gets_only_the_burst_and_its_penalty_is_bounded() {
        let mut limiter = ResponseLimiter::default();
        assert_eq!(count_responses(&mut limiter, 1, 64 << 10), 9);
        assert!(limiter.admit_request(Duration::from_millis(60_320)));
    }

    #[test]
    fn honest_retries_get_most_of_the_sustained_rate() {
        let response_count = count_responses(&mut ResponseLimiter::default(), 100, 128 << 10);
        assert!(
            (50..=64).contains(&response_count),
            "response_count {response_count}"
        );
    }

    #[test]
    fn block_is_charged_by_size_up_to_the_cost_limit() {
        for (byte_count, expected_cost_s) in [(768 << 10, 6), (usize::MAX, 9)] {
            let mut limiter = ResponseLimiter::default();
            limiter.charge_bytes_up_to(SECOND, byte_count, 9);
            let refused_until = SECOND + expected_cost_s * SECOND - RESPONSE_BURST;
            assert!(!limiter.has_capacity(refused_until));
            assert!(limiter.has_capacity(refused_until + Duration::from_micros(1)));
        }
    }
}
