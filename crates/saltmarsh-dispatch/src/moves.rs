//! The budget for moving late batches to another validator (C5).
//!
//! In an overload, each validator has a queue of another length, so batches overtake each other although
//! nobody drops one. A move then only duplicates a batch, or is declined. So moves start with a few trials,
//! and grow while those are accepted. After a decline, only timely deliveries show that a validator has room.

use std::time::Duration;

use saltmarsh_types::{RateLimit, TokenBucket};

use crate::Time;

/// A decline is evidence of an overload for this long.
pub(crate) const DECLINE_LIFETIME: Duration = Duration::from_secs(3);
/// The moves that need no earned token.
const TRIAL_LIMIT: RateLimit = RateLimit::new(8, 8);
/// A backlog of 2,700 batches moves in five round trips.
const TOKENS_PER_SUCCESS: usize = 4;

pub(crate) struct MoveBudget {
    overloaded_until: Time,
    earned_token_count: usize,
    trial_limiter: TokenBucket,
}

impl MoveBudget {
    pub fn new() -> Self {
        Self {
            overloaded_until: Time::ZERO,
            earned_token_count: 0,
            trial_limiter: TokenBucket::new(TRIAL_LIMIT),
        }
    }

    pub fn record_decline(&mut self, now: Time) {
        (self.overloaded_until, self.earned_token_count) = (now + DECLINE_LIFETIME, 0);
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    /// Tokens cannot be saved beyond the `pending_count` submissions of the client.
    pub fn earn_tokens(&mut self, pending_count: usize) {
        self.earned_token_count = pending_count.min(self.earned_token_count + TOKENS_PER_SUCCESS);
    }

    /// Returns from when a move is permitted, unless a token is earned before. From `dropped_at`, a
    /// decline no longer prevents trials.
    pub fn get_token_time(&self, now: Time, dropped_at: Time) -> Time {
        if self.earned_token_count > 0 {
            return Time::ZERO;
        }
        let refill_at = self.trial_limiter.get_refill_time(1, now);
        (self.overloaded_until.min(dropped_at)).max(refill_at.unwrap_or_default())
    }

    pub fn consume_token(&mut self, now: Time) {
        match self.earned_token_count.checked_sub(1) {
            Some(count) => self.earned_token_count = count,
            None => self.trial_limiter.consume_tokens(1, now),
        }
    }
}
