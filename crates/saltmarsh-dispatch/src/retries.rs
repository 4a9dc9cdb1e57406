//! The declined submissions of a client, and its budget for repeating them (C3).
//!
//! A retry costs one token and an accepted one earns two. So retries double with each round trip while
//! validators accept them, and in an overload they add no more declined requests than accepted ones.
//! A timely execution shows that the overload has ended. It earns one more, so that a round of declines does not restart the doubling.

use std::collections::BTreeSet;

use saltmarsh_types::{RateLimit, TokenBucket};

use crate::{SubmissionId, Time};

/// The tokens that need no acceptance.
const MIN_RETRY_RATE: RateLimit = RateLimit::new(2, 8);
const TOKENS_PER_ACCEPTANCE: usize = 2;

pub(crate) struct RetryQueue {
    /// By the earliest time of each retry.
    submissions: BTreeSet<(Time, SubmissionId)>,
    earned_token_count: usize,
    limiter: TokenBucket,
    paused_until: Time,
}

impl RetryQueue {
    pub fn new() -> Self {
        Self {
            submissions: BTreeSet::new(),
            earned_token_count: 0,
            limiter: TokenBucket::new(MIN_RETRY_RATE),
            paused_until: Time::ZERO,
        }
    }

    pub fn insert(&mut self, retry_at: Time, id: SubmissionId) {
        self.submissions.insert((retry_at, id));
    }

    pub fn remove(&mut self, retry_at: Time, id: SubmissionId) {
        self.submissions.remove(&(retry_at, id));
    }

    /// Earned tokens cannot be saved for a later overload.
    pub fn record_acceptance(&mut self) {
        let max_count = self.submissions.len() + MIN_RETRY_RATE.burst as usize;
        self.earned_token_count = max_count.min(self.earned_token_count + TOKENS_PER_ACCEPTANCE);
    }

    pub fn record_timely_execution(&mut self) {
        self.earned_token_count += usize::from(self.earned_token_count < self.submissions.len());
    }

    /// Returns the next submission, and when the budget permits its retry.
    pub fn peek(&self, now: Time) -> Option<(Time, SubmissionId)> {
        let &(retry_at, id) = self.submissions.first()?;
        let refill_at = match self.earned_token_count {
            0 => self.limiter.get_refill_time(1, now),
            _ => None,
        };
        let time = retry_at.max(self.paused_until);
        Some((time.max(refill_at.unwrap_or_default()), id))
    }

    pub fn consume_token(&mut self, now: Time) {
        match self.earned_token_count.checked_sub(1) {
            Some(count) => self.earned_token_count = count,
            None => self.limiter.consume_tokens(1, now),
        }
    }

    pub fn pause_until(&mut self, time: Time) {
        self.paused_until = time;
    }
}
