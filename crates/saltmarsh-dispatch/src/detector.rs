//! Distinguishes a primary that drops batches, or withholds their acknowledgements, from a stall or
//! a queue, which delays all batches in order (C3).

use std::collections::VecDeque;
use std::time::Duration;

use saltmarsh_types::ValidatorId;

use crate::Time;

/// The acknowledgements of one block arrive within this time.
pub(crate) const ACKNOWLEDGEMENT_SPREAD: Duration = Duration::from_millis(100);
/// Exceeds the difference between validators' delays in forwarding a batch to a leader.
pub(crate) const REORDERING_MARGIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct FaultDetector {
    /// For recent executions, when the rest of the block is acknowledged, and when the batch was
    /// sent. Both ascend.
    recent_executions: VecDeque<(Time, Time)>,
    /// The latest sending time among the executions that have left `recent_executions`.
    executed_sent_at: Time,
    /// The validator whose batch last needed a hedge, and when that batch was acknowledged.
    last_miss: Option<(ValidatorId, Time)>,
}

impl FaultDetector {
    pub fn record_execution(&mut self, now: Time, sent_at: Time) {
        self.advance_time(now);
        let latest = self.recent_executions.back();
        if sent_at > latest.map_or(self.executed_sent_at, |&(_, sent_at)| sent_at) {
            self.recent_executions
                .push_back((now + ACKNOWLEDGEMENT_SPREAD, sent_at));
        }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.recent_executions.front().map(|&(time, _)| time)
    }

    pub fn advance_time(&mut self, now: Time) {
        while let Some(&(time, sent_at)) = self.recent_executions.front()
            && time <= now
        {
            self.executed_sent_at = sent_at;
            self.recent_executions.pop_front();
        }
    }

    /// Whether a batch that was sent well after `sent_at` has executed.
    pub fn is_overtaken(&self, sent_at: Time) -> bool {
        sent_at + REORDERING_MARGIN <= self.executed_sent_at
    }

    /// Records that a batch was timely without the help of the backups.
    pub fn record_delivery(&mut self) {
        self.last_miss = None;
    }

    /// Records that a batch needed a hedge. Returns whether `validator` has now missed two in a row.
    /// A previous miss after `independent_before` may have the same cause, and does not count.
    pub fn record_miss(
        &mut self,
        now: Time,
        validator: ValidatorId,
        independent_before: Time,
    ) -> bool {
        let previous = self.last_miss.replace((validator, now));
        previous.is_some_and(|(other, time)| other == validator && time <= independent_before)
    }
}
