//! Hedging state that all submissions of a client share.

use std::time::{Duration, Instant};

/// Speculative requests earned per submission. It bounds the load that hedging adds to a network
/// that is slow because it is overloaded.
const TOKENS_PER_SUBMISSION: f64 = 0.2;
const TOKENS_PER_SECOND: f64 = 50.0;
const MAX_TOKENS: f64 = 500.0;
/// Exceeds the difference between validators' delays in forwarding a batch to a leader.
const REORDERING_MARGIN: Duration = Duration::from_millis(150);

pub(crate) struct HedgeState {
    token_count: f64,
    refilled_at: Instant,
    /// The latest acceptance of a batch that is now final.
    last_delivery_at: Option<Instant>,
}

impl HedgeState {
    pub fn new(now: Instant) -> Self {
        Self {
            token_count: MAX_TOKENS,
            refilled_at: now,
            last_delivery_at: None,
        }
    }

    pub fn record_submission(&mut self) {
        self.token_count = (self.token_count + TOKENS_PER_SUBMISSION).min(MAX_TOKENS);
    }

    /// Returns whether the budget permits one speculative request.
    pub fn take_token(&mut self, now: Instant) -> bool {
        let refill = (now - self.refilled_at).as_secs_f64() * TOKENS_PER_SECOND;
        self.token_count = (self.token_count + refill).min(MAX_TOKENS);
        self.refilled_at = self.refilled_at.max(now);
        let has_token = self.token_count >= 1.0;
        self.token_count -= f64::from(has_token);
        has_token
    }

    pub fn record_delivery(&mut self, accepted_at: Instant) {
        self.last_delivery_at = self.last_delivery_at.max(Some(accepted_at));
    }

    /// Whether a batch accepted well after `accepted_at` is already final, which rules out a stall.
    pub fn has_later_delivery(&self, accepted_at: Instant) -> bool {
        self.last_delivery_at > Some(accepted_at + REORDERING_MARGIN)
    }
}
