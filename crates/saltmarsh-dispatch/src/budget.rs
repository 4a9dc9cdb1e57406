//! The connections that a client may open (C8).
//!
//! A handshake costs both sides as much as a hundred batches. If lateness could cause handshakes at
//! a steady rate, they would sustain the lateness. So timely batches earn them, and time hardly does.

use std::time::Duration;

use crate::Time;

/// Covers the first search for near validators.
const INITIAL_TOKEN_COUNT: usize = 32;
/// With a third of the validators faulty, 1 client in 500,000 spends these on faulty ones alone.
const MAX_EARNED_TOKEN_COUNT: usize = 12;
/// An empty budget permits one connection per this interval, in case all members are faulty.
const EMPTY_BUDGET_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct ConnectionBudget {
    token_count: usize,
    consumed_at: Time,
}

impl Default for ConnectionBudget {
    fn default() -> Self {
        Self {
            token_count: INITIAL_TOKEN_COUNT,
            consumed_at: Time::ZERO,
        }
    }
}

impl ConnectionBudget {
    /// Returns from when a token is available, unless one is earned before.
    pub fn get_token_time(&self) -> Time {
        match self.token_count {
            0 => self.consumed_at + EMPTY_BUDGET_INTERVAL,
            _ => Time::ZERO,
        }
    }

    /// Whether an optional connection leaves half of the earned tokens for a failover.
    pub fn has_spare_token(&self) -> bool {
        self.token_count > MAX_EARNED_TOKEN_COUNT / 2
    }

    pub fn consume_token(&mut self, now: Time) {
        self.token_count = self.token_count.saturating_sub(1);
        self.consumed_at = now;
    }

    /// The first timely batch also discards what the first search has left.
    pub fn earn_token(&mut self) {
        self.token_count = MAX_EARNED_TOKEN_COUNT.min(self.token_count + 1);
    }

    pub fn refund_token(&mut self) {
        self.token_count += usize::from(self.token_count < MAX_EARNED_TOKEN_COUNT);
    }
}
