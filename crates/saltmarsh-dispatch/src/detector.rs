//! Distinguishes a validator that drops batches from a stall or a queue, which delays all batches
//! in order (C5).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// The acknowledgements of one block arrive within this time.
pub(crate) const ACKNOWLEDGEMENT_SPREAD: Duration = Duration::from_millis(100);
/// Exceeds the difference between validators' delays in forwarding a batch to a leader.
pub(crate) const REORDERING_MARGIN: Duration = Duration::from_millis(200);

/// Knows up to which time of arrival at a validator all batches should have executed.
#[derive(Default)]
pub(crate) struct OvertakingDetector {
    /// For recent executions, when the rest of the block is acknowledged, and the bound that
    /// applies from then on. Both ascend.
    recent_bounds: VecDeque<(Time, Time)>,
    bound: Time,
}

impl OvertakingDetector {
    /// Records an execution that overtakes the batches which arrived up to `bound`.
    pub fn record_execution(&mut self, now: Time, bound: Time) {
        self.advance_time(now);
        let effective_at = now + ACKNOWLEDGEMENT_SPREAD;
        match self.recent_bounds.back_mut() {
            Some(latest) if latest.0 == effective_at => latest.1 = latest.1.max(bound),
            Some(latest) if latest.1 >= bound => {}
            _ if self.bound >= bound => {}
            _ => self.recent_bounds.push_back((effective_at, bound)),
        }
    }

    pub fn advance_time(&mut self, now: Time) {
        while let Some(&(time, bound)) = self.recent_bounds.front()
            && time <= now
        {
            self.bound = bound;
            self.recent_bounds.pop_front();
        }
    }

    /// Returns from when a batch that arrived at `arrival_at` is overtaken, if that is known.
    pub fn get_overtaking_time(&self, arrival_at: Time) -> Option<Time> {
        if arrival_at <= self.bound {
            return Some(Time::ZERO);
        }
        let bounds = &self.recent_bounds;
        let index = bounds.partition_point(|&(_, bound)| bound < arrival_at);
        bounds.get(index).map(|&(time, _)| time)
    }
}
