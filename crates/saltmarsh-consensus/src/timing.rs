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
}

impl Timing {
    pub fn new(timeout_floor: Duration) -> Self {
        Self {
            timeout_floor,
            delay_samples: [INITIAL_DELAY; 2].into(),
            delay: INITIAL_DELAY,
            timeouts_since_finalization: 0,
        }
    }

    pub fn record_delay(&mut self, sample: Duration) {
        self.delay_samples.push_front(sample.min(MAX_DELAY_SAMPLE));
        self.delay_samples.truncate(DELAY_SAMPLE_COUNT);
        let mut sorted = Vec::from(self.delay_samples.clone());
        sorted.sort_unstable();
        self.delay = sorted[sorted.len() / 2];
    }

    pub fn record_timeout(&mut self) {
        self.timeouts_since_finalization = self.timeouts_since_finalization.saturating_add(1);
    }

    pub fn record_finalization(&mut self) {
        self.timeouts_since_finalization = 0;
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
