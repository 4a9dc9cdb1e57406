//! A token bucket whose balance may become negative, so that work can be charged after it is done.

use std::time::{Duration, Instant};

use crate::RateLimit;

pub(crate) struct TokenBucket {
    limit: RateLimit,
    balance: f64,
    updated_at: Instant,
}

impl TokenBucket {
    pub fn new(limit: RateLimit, now: Instant) -> Self {
        Self {
            limit,
            balance: limit.burst as f64,
            updated_at: now,
        }
    }

    fn get_balance(&self, now: Instant) -> f64 {
        let elapsed = now.saturating_duration_since(self.updated_at);
        let refill = elapsed.as_secs_f64() * self.limit.per_second as f64;
        (self.balance + refill).min(self.limit.burst as f64)
    }

    pub fn consume_tokens(&mut self, count: usize, now: Instant) {
        self.balance = self.get_balance(now) - count as f64;
        self.updated_at = self.updated_at.max(now);
    }

    pub fn refund_token(&mut self) {
        self.balance += 1.0;
    }

    /// Returns the time at which a token is available, or `None` if one is available at `now`.
    pub fn get_refill_time(&self, now: Instant) -> Option<Instant> {
        let deficit = 1.0 - self.get_balance(now);
        (deficit > 0.0)
            .then(|| now + Duration::from_secs_f64(deficit / self.limit.per_second as f64))
    }

    pub fn has_token(&self, now: Instant) -> bool {
        self.get_balance(now) >= 1.0
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.get_balance(now) >= self.limit.burst as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negative_balance_delays_refill_and_idle_time_is_capped_at_burst() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(
            RateLimit {
                per_second: 10,
                burst: 5,
            },
            start,
        );
        let now = start + Duration::from_secs(100);
        assert_eq!(bucket.get_refill_time(now), None);
        bucket.consume_tokens(24, now);
        assert_eq!(
            bucket.get_refill_time(now),
            Some(now + Duration::from_secs(2))
        );
        assert!(!bucket.has_token(now + Duration::from_millis(1900)));
        assert!(bucket.has_token(now + Duration::from_secs(2)));
        assert!(bucket.is_full(now + Duration::from_secs(3)));
    }
}
