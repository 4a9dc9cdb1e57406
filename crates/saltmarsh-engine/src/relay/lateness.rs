//! A leaky bucket of the time during which a leader's batches exceeded their latency budgets.

use std::ops::Range;
use std::time::Duration;

/// The bucket drains by one second in this many.
const DRAIN_DIVISOR: u32 = 8;

#[derive(Default)]
pub(super) struct LatenessBucket {
    /// The union of the latest overlapping periods. A pause delays many blocks, and counts once.
    late_period: Range<Duration>,
    /// When the level reaches zero.
    empty_at: Duration,
}

impl LatenessBucket {
    /// Adds the time from a batch's `deadline` until `now`.
    pub fn add_period(&mut self, deadline: Duration, now: Duration) {
        if deadline > self.late_period.end {
            self.late_period = deadline..deadline;
        }
        let added_time =
            self.late_period.start.saturating_sub(deadline) + (now - self.late_period.end);
        self.late_period = self.late_period.start.min(deadline)..now;
        self.empty_at = self.empty_at.max(now) + added_time * DRAIN_DIVISOR;
    }

    pub fn get_level(&self, now: Duration) -> Duration {
        self.empty_at.saturating_sub(now) / DRAIN_DIVISOR
    }
}
