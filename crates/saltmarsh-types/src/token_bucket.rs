//! The rate limiter of every crate.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Parameters of a [`TokenBucket`]. A value of 0 counts as 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RateLimit {
    pub per_second: u64,
    pub burst: u64,
}

impl RateLimit {
    pub const fn new(per_second: u64, burst: u64) -> Self {
        Self { per_second, burst }
    }

    /// Returns the limit that admits more work while at most `burst_duration` of `per_second` is consumed.
    pub fn with_burst_duration(per_second: u64, burst_duration: Duration) -> Self {
        Self::new(
            per_second,
            (per_second as f64 * burst_duration.as_secs_f64()) as u64 + 1,
        )
    }

    /// Returns the time in which `token_count` tokens accumulate.
    pub fn get_duration(self, token_count: usize) -> Duration {
        Duration::from_secs_f64(token_count as f64 / self.per_second.max(1) as f64)
    }
}

/// A token bucket that starts full. Its balance may become negative, so that work can be charged after
/// it is done. `Time` is a monotonic `Duration` or an `Instant`.
#[derive(Clone, Debug, Default)]
pub struct TokenBucket<Time = Duration> {
    limit: RateLimit,
    /// The tokens that the bucket lacked at `updated_at`.
    deficit: f64,
    updated_at: Option<Time>,
}

impl<Time> TokenBucket<Time>
where
    Time: Copy + Ord + Add<Duration, Output = Time> + Sub<Output = Duration>,
{
    pub fn new(limit: RateLimit) -> Self {
        Self {
            limit,
            deficit: 0.0,
            updated_at: None,
        }
    }

    /// Applies `limit` from `now` on. The consumed tokens stay consumed.
    pub fn set_limit(&mut self, limit: RateLimit, now: Time) -> &mut Self {
        self.consume_tokens(0, now);
        self.limit = limit;
        self
    }

    fn get_deficit(&self, now: Time) -> f64 {
        let elapsed = self
            .updated_at
            .map_or(Duration::ZERO, |time| now.max(time) - time);
        (self.deficit - elapsed.as_secs_f64() * self.limit.per_second.max(1) as f64).max(0.0)
    }

    pub fn consume_tokens(&mut self, token_count: usize, now: Time) {
        self.deficit = self.get_deficit(now) + token_count as f64;
        self.updated_at = self.updated_at.max(Some(now));
    }

    /// Consumes `token_count` tokens if at least one is available. Returns whether it was.
    pub fn try_consume_tokens(&mut self, token_count: usize, now: Time) -> bool {
        let has_token = self.has_token(now);
        if has_token {
            self.consume_tokens(token_count, now);
        }
        has_token
    }

    /// Returns the whole tokens that are available.
    pub fn count_tokens(&self, now: Time) -> usize {
        (self.limit.burst as f64 - self.get_deficit(now)) as usize
    }

    /// Adds `token_count` tokens, and returns how many of them exceed the burst.
    pub fn add_tokens(&mut self, token_count: usize, now: Time) -> usize {
        self.consume_tokens(0, now);
        let added_count = self.deficit.min(token_count as f64);
        self.deficit -= added_count;
        token_count - added_count as usize
    }

    pub fn refill_completely(&mut self) {
        self.deficit = 0.0;
    }

    pub fn refund_token(&mut self) {
        self.deficit -= 1.0;
    }

    /// Returns the time at which `token_count` tokens are available, or the bucket is full. Returns
    /// `None` if that holds at `now`.
    pub fn get_refill_time(&self, token_count: usize, now: Time) -> Option<Time> {
        let max_deficit = self.limit.burst.saturating_sub(token_count as u64);
        let excess = Some(self.deficit - max_deficit as f64).filter(|&excess| excess > 0.0)?;
        let delay = Duration::from_secs_f64(excess / self.limit.per_second.max(1) as f64);
        Some(self.updated_at? + delay).filter(|&time| time > now)
    }

    pub fn has_token(&self, now: Time) -> bool {
        self.get_refill_time(1, now).is_none()
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.get_deficit(now) == 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negative_balance_delays_refill_and_idle_time_is_capped_at_burst() {
        let mut bucket = TokenBucket::new(RateLimit::new(10, 5));
        bucket.consume_tokens(5, Duration::ZERO);
        let now = Duration::from_secs(100);
        assert!(bucket.try_consume_tokens(24, now));
        assert!(!bucket.try_consume_tokens(1, now + Duration::from_millis(1900)));
        for (token_count, delay_ms) in [(1, 2000), (3, 2200), (1000, 2400)] {
            let expected = now + Duration::from_millis(delay_ms);
            assert_eq!(bucket.get_refill_time(token_count, now), Some(expected));
            assert_eq!(bucket.get_refill_time(token_count, expected), None);
        }
        assert!(bucket.is_full(now + Duration::from_secs(3)));
    }

    #[test]
    fn new_limit_applies_only_to_later_time() {
        let mut bucket = TokenBucket::new(RateLimit::new(10, 1));
        bucket.consume_tokens(110, Duration::ZERO);
        let now = Duration::from_secs(1);
        bucket.set_limit(RateLimit::new(100, 1), now);
        let expected = Duration::from_secs(2);
        assert_eq!(bucket.get_refill_time(1, now), Some(expected));
    }
}
