//! How late this validator's own steps run, for lack of CPU time or because of a slow disk (L7).
//!
//! Queues between validators extend its timeouts too. They are not advertised, and so never raise T.

use std::time::Duration;

/// A delay counts for one or two of these periods, which outlast the idle time after a failed term.
const PERIOD: Duration = Duration::from_secs(3);
/// A leader's step builds and sends a block, which takes about this multiple of a voter's step.
const EXTENSION_FACTOR: u32 = 3;
/// An extension applies for this long beyond its own length, which spans the steps of two blocks.
const EXTENSION_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OwnDelay {
    /// The two longest delays, ascending, of the previous period and of the current one.
    longest_delays: [[Duration; 2]; 2],
    period_ends_at: Duration,
    extension: Duration,
    extension_ends_at: Duration,
}

impl OwnDelay {
    pub fn record_delay(&mut self, now: Duration, delay: Duration) {
        if now >= self.period_ends_at {
            // After an outage, the delays from before it are not recent.
            let is_recent = now < self.period_ends_at + 2 * PERIOD;
            let previous = if is_recent {
                self.longest_delays[1]
            } else {
                Default::default()
            };
            self.period_ends_at = now + PERIOD;
            self.longest_delays = [previous, Default::default()];
        }
        let current = &mut self.longest_delays[1];
        current[0] = current[0].max(delay);
        current.sort_unstable();
    }

    pub fn record_lateness(&mut self, now: Duration, lateness: Duration) {
        self.record_delay(now, lateness);
        self.extend_timeouts(now, lateness);
    }

    /// Extends the own timeouts for a `delay` that this validator has just measured.
    pub fn extend_timeouts(&mut self, now: Duration, delay: Duration) {
        let extension = delay * EXTENSION_FACTOR;
        if extension >= self.get_extension(now) {
            (self.extension, self.extension_ends_at) =
                (extension, now + extension.min(PERIOD) + EXTENSION_DURATION);
        }
    }

    /// Returns the time by which the recent lateness extends this validator's own timeouts. Whatever delays
    /// it may delay the leader too, and the advertised delays take longer to raise T.
    pub fn get_extension(&self, now: Duration) -> Duration {
        if now < self.extension_ends_at {
            self.extension
        } else {
            Duration::ZERO
        }
    }

    /// Returns the longest recent delay, up to twice the next one, because one pause predicts no other.
    pub fn get_recurring_delay(&self) -> Duration {
        let mut periods = self.longest_delays;
        periods.as_flattened_mut().sort_unstable();
        let [_, [second_longest, longest]] = periods;
        longest.min(2 * second_longest)
    }
}
