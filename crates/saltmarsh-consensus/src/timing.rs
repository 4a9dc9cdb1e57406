//! Timeouts that follow the measured delay and grow while nothing finalizes (L3).

use std::collections::VecDeque;
use std::time::Duration;

/// The median of this many samples is rarely one that a Byzantine leader chose.
const DELAY_SAMPLE_COUNT: usize = 15;
/// Consecutive timeouts that faulty leaders alone explain, and that cause no backoff.
const EXPECTED_TIMEOUT_COUNT: u32 = 3;
/// Backoff alone does not raise the timeout above this.
const MAX_BACKOFF_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_REPAIR_INTERVAL: Duration = Duration::from_millis(100);
/// A sample is limited to this, so that a block that completes after a partition says little.
const MAX_DELAY_SAMPLE: Duration = Duration::from_secs(2);
const INITIAL_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Timing {
    timeout_floor: Duration,
    delay_samples: VecDeque<Duration>,
    /// The median time from a block's proposal to its completion.
    delay: Duration,
    timeouts_since_finalization: u32,
    has_failed_proposal: bool,
}

impl Timing {
    pub fn new(timeout_floor: Duration) -> Self {
        Self {
            timeout_floor,
            delay_samples: [INITIAL_DELAY; 2].into(),
            delay: INITIAL_DELAY,
            timeouts_since_finalization: 0,
            has_failed_proposal: false,
        }
    }

    /// `sample` counts as at most the current timeout. An outage delays few blocks by much, and so
    /// has little effect. On a slow network, backoff and the growing median raise that limit.
    pub fn record_delay(&mut self, sample: Duration) {
        let limit = self.get_timeout().min(MAX_DELAY_SAMPLE);
        self.delay_samples.push_front(sample.min(limit));
        self.delay_samples.truncate(DELAY_SAMPLE_COUNT);
        let mut sorted = Vec::from(self.delay_samples.clone());
        sorted.sort_unstable();
        self.delay = sorted[sorted.len() / 2];
    }

    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn record_timeout(&mut self) {
        self.timeouts_since_finalization = self.timeouts_since_finalization.saturating_add(1);
    }

    pub fn record_finalization(&mut self) {
        self.timeouts_since_finalization = 0;
        self.has_failed_proposal = false;
    }

    pub fn record_failed_proposal(&mut self) {
        self.has_failed_proposal = true;
    }

    /// Whether wrong clocks may be what prevents a finalization (L5).
    pub fn requires_parent_timestamp(&self) -> bool {
        self.has_failed_proposal || self.is_stalled()
    }

    pub fn is_stalled(&self) -> bool {
        self.timeouts_since_finalization > EXPECTED_TIMEOUT_COUNT
    }

    /// Returns how late a proposal may be.
    pub fn get_timeout(&self) -> Duration {
        let base = self.timeout_floor + 2 * self.delay;
        let exponent = self
            .timeouts_since_finalization
            .saturating_sub(EXPECTED_TIMEOUT_COUNT)
            .min(16);
        (base * 3u32.pow(exponent) / 2u32.pow(exponent))
            .min(MAX_BACKOFF_TIMEOUT)
            .max(base)
    }

    /// Returns how long direct messages may lag behind an advertisement before repair starts.
    pub fn get_repair_interval(&self) -> Duration {
        (self.delay / 2).max(MIN_REPAIR_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT_FLOOR: Duration = Duration::from_millis(200);

    fn build_timing(delays_ms: impl IntoIterator<Item = u64>) -> Timing {
        let mut timing = Timing::new(TIMEOUT_FLOOR);
        for delay_ms in delays_ms {
            timing.record_delay(Duration::from_millis(delay_ms));
        }
        timing
    }

    #[test]
    fn minority_of_extreme_samples_does_not_move_the_timeout() {
        for extreme_ms in [0, u64::MAX] {
            let timing = build_timing([50; 8].into_iter().chain([extreme_ms; 7]));
            assert_eq!(timing.get_timeout(), Duration::from_millis(300));
        }
    }

    #[test]
    fn sample_is_limited_to_the_timeout_including_its_backoff() {
        assert_eq!(
            build_timing([u64::MAX; 2]).get_timeout(),
            Duration::from_secs(1)
        );
        let mut timing = build_timing([]);
        (0..8).for_each(|_| timing.record_timeout());
        (0..2).for_each(|_| timing.record_delay(MAX_DELAY_SAMPLE));
        assert_eq!(timing.get_delay(), MAX_DELAY_SAMPLE);
    }

    #[test]
    fn old_samples_expire_and_large_ones_are_limited() {
        let timing = build_timing([u64::MAX; 100]);
        assert_eq!(timing.get_timeout(), TIMEOUT_FLOOR + 2 * MAX_DELAY_SAMPLE);
        let timing = build_timing([u64::MAX; 100].into_iter().chain([0; 8]));
        assert_eq!(timing.get_timeout(), TIMEOUT_FLOOR);
        assert_eq!(timing.get_repair_interval(), MIN_REPAIR_INTERVAL);
    }

    #[test]
    fn backoff_grows_to_its_limit_and_only_a_finalization_resets_it() {
        let mut timing = build_timing([]);
        let expected_ms = [400, 400, 400, 600, 900, 1350, 2025, 3037]
            .into_iter()
            .chain([4000; 100]);
        for expected_ms in expected_ms {
            timing.record_timeout();
            timing.record_delay(INITIAL_DELAY);
            assert_eq!(timing.get_timeout().as_millis(), expected_ms);
        }
        timing.record_finalization();
        assert_eq!(timing.get_timeout(), Duration::from_millis(400));
    }

    #[test]
    fn floor_above_the_backoff_limit_applies() {
        let timeout_floor = 2 * MAX_BACKOFF_TIMEOUT;
        assert!(Timing::new(timeout_floor).get_timeout() > timeout_floor);
    }
}
