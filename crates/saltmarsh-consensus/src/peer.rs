//! Per-peer state: advertisements, suspensions and rate limits.

use std::time::Duration;

use saltmarsh_types::SignedVote;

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
    /// `status` at the previous repair tick.
    pub earlier_status: Option<Status>,
    /// The peer's latest vote, unverified: only the peer itself ever receives it (R2).
    pub latest_vote: Option<SignedVote>,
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
