//! Learns that the network is slower than the service rule assumes.
//!
//! One slow leader can be faulty, but faulty validators rarely lead many terms in a row.

use std::time::Duration;

use saltmarsh_consensus::Term;

use super::limits::RelayLimits;

pub fn knob(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// The slowdown of the service clock doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct SlowTerms {
    /// The slow terms since the latest one of full duration, and what remains of earlier ones.
    count: u32,
    term: Option<Term>,
    started_at: Duration,
    latest_block_at: Duration,
    /// When this validator last saw the leader of `term` behind.
    delay_seen_at: Option<Duration>,
}

impl SlowTerms {
    /// Records a block of `term` that arrived at the monotonic `time`.
    pub fn record_block(&mut self, term: Term, time: Duration, limits: RelayLimits) {
        if self.term.replace(term) != Some(term) {
            self.count = self.count_after_term(limits);
            (self.started_at, self.delay_seen_at) = (time, None);
        }
        self.latest_block_at = time;
    }

    /// Records a verdict, or an omitted due batch.
    pub fn record_delay(&mut self, now: Duration) {
        self.delay_seen_at = Some(now);
    }

    fn count_after_term(&self, limits: RelayLimits) -> u32 {
        let free = knob("FREE", 2);
        let is_recent = |time| self.latest_block_at <= time + limits.request_lifetime();
        if self.latest_block_at >= self.started_at + limits.term_duration * 9 / 10 {
            if self.count > free { self.count - 1 } else { 0 }
        } else if self.delay_seen_at.is_some_and(is_recent) {
            (self.count + 1).min(free + MAX_DOUBLING_COUNT)
        } else {
            self.count
        }
    }

    /// Returns the factor by which the service clock runs slower.
    pub fn get_slowdown(&self) -> u32 {
        (1 << (knob("STEP", 1) * self.count.saturating_sub(knob("FREE", 2)))).min(16)
    }
}
