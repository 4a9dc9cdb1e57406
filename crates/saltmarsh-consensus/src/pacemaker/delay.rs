//! How long the peers' messages have lately taken, from the sender's step to the receiver's (L7).
//!
//! Each message carries its sender's monotonic clock. Its excess over the fastest recent message is the
//! time that it waited for a core, a disk or a link, as in LEDBAT (RFC 6817).

use std::time::Duration;

use saltmarsh_types::ValidatorIndex;

/// A delay counts for one or two of these periods, which outlast the idle time after a failed term.
const DELAY_PERIOD_S: u64 = 3;
/// So does the fastest message, which bounds the error from clocks that run at different rates.
const BASELINE_PERIOD_S: u64 = 60;

/// The largest value of the current period and the previous one.
#[derive(Clone, Copy, Default)]
struct RecentMaximum<const PERIOD_S: u64> {
    period: u64,
    current: Option<i64>,
    previous: Option<i64>,
}

impl<const PERIOD_S: u64> RecentMaximum<PERIOD_S> {
    fn get_value(&mut self, now: Duration) -> Option<i64> {
        let period = now.as_secs() / PERIOD_S;
        if period > self.period {
            self.previous = self.current.take().filter(|_| period == self.period + 1);
            self.period = period;
        }
        self.current.max(self.previous)
    }

    /// Returns the new maximum.
    fn insert_value(&mut self, now: Duration, value: i64) -> i64 {
        let maximum = self.get_value(now).unwrap_or(value).max(value);
        self.current = self.current.max(Some(value));
        maximum
    }
}

#[derive(Clone, Copy, Default)]
struct PeerDelay {
    /// The peer's clock minus the local one at the first message. Both wrap around.
    first_offset_ms: Option<u32>,
    /// How much faster than that message the fastest one was.
    baseline_ms: RecentMaximum<BASELINE_PERIOD_S>,
    delay_ms: RecentMaximum<DELAY_PERIOD_S>,
}

pub(super) struct DelayEstimator {
    peers: Vec<PeerDelay>,
}

impl DelayEstimator {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: vec![PeerDelay::default(); validator_count],
        }
    }

    /// The next connection may be to another process, with another clock.
    pub fn reset_peer(&mut self, peer: ValidatorIndex) {
        self.peers[peer.as_usize()] = PeerDelay::default();
    }

    /// Returns the delay of a message that `peer`, at `distance` one way, sent at its time `sent_at_ms`.
    pub fn record_message(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        sent_at_ms: u32,
        distance: Duration,
    ) -> Duration {
        let peer = &mut self.peers[peer.as_usize()];
        let offset_ms = sent_at_ms.wrapping_sub(now.as_millis() as u32);
        let first_offset_ms = *peer.first_offset_ms.get_or_insert(offset_ms);
        let gain_ms = i64::from(offset_ms.wrapping_sub(first_offset_ms) as i32);
        let waiting_ms = peer.baseline_ms.insert_value(now, gain_ms) - gain_ms;
        let delay_ms = waiting_ms + distance.as_millis() as i64;
        peer.delay_ms.insert_value(now, delay_ms);
        Duration::from_millis(delay_ms as u64)
    }

    /// Returns the longest delay that half of all validators have each had lately. They are more than
    /// f, and the honest ones alone suffice, so the result lies between two honest delays.
    pub fn compute_median(&mut self, now: Duration) -> Duration {
        let mut delays_ms: Vec<i64> = self
            .peers
            .iter_mut()
            .map(|peer| peer.delay_ms.get_value(now).unwrap_or(0))
            .collect();
        let index = delays_ms.len() / 2;
        Duration::from_millis(*delays_ms.select_nth_unstable(index).1 as u64)
    }
}
