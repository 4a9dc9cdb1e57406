//! A byte rate with a burst, which one item of any size may overdraw.

use std::time::Duration;

#[derive(Debug, Clone)]
pub(crate) struct RateLimiter {
    bytes_per_s: u64,
    burst: Duration,
    /// When the bytes charged so far will have been paid for at `bytes_per_s`.
    charged_until: Duration,
}

impl RateLimiter {
    pub fn new(bytes_per_s: u64, burst: Duration) -> Self {
        Self {
            bytes_per_s: bytes_per_s.max(1),
            burst,
            charged_until: Duration::ZERO,
        }
    }

    /// Returns the time from which another item is admitted.
    pub fn get_admission_time(&self) -> Duration {
        self.charged_until.saturating_sub(self.burst)
    }

    pub fn has_capacity(&self, now: Duration) -> bool {
        self.get_admission_time() <= now
    }

    pub fn get_cost(&self, byte_count: usize) -> Duration {
        Duration::from_micros(byte_count as u64 * 1_000_000 / self.bytes_per_s)
    }

    pub fn charge_bytes(&mut self, now: Duration, byte_count: usize) {
        self.charge_cost(now, self.get_cost(byte_count));
    }

    pub fn clear_charges(&mut self) {
        self.charged_until = Duration::ZERO;
    }

    pub fn charge_cost(&mut self, now: Duration, cost: Duration) {
        self.charged_until = self.charged_until.max(now) + cost;
    }
}
