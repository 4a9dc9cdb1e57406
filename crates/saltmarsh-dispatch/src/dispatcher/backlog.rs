//! C7: the submissions that have waited for a primary.

use saltmarsh_types::Height;

use super::Dispatcher;
use crate::Time;
use crate::submission::Position;

impl Dispatcher {
    /// Schedules them all. No batch waits longer than the oldest one has, or beyond half of `batch_ttl`.
    pub(super) fn schedule_backlog(&mut self, now: Time) {
        let finality_timeout = self.get_finality_timeout();
        let (mut paced_ids, mut previous_started_at, mut paced_at) = (Vec::new(), Time::MAX, now);
        while let Some(&id) = self.awaiting_primary.first() {
            let submission = &self.submissions[&id];
            let (started_at, mut send_at) = (submission.started_at, now);
            if !submission.is_query()
                && submission.attempts.is_empty()
                && started_at + finality_timeout < now
            {
                let interval = started_at.saturating_sub(previous_started_at);
                paced_at += interval.min(finality_timeout);
                previous_started_at = started_at;
                send_at = paced_at.min(started_at + self.config.batch_ttl / 2);
                paced_ids.push(id);
            }
            self.set_position(id, Position::Scheduled(send_at));
        }
        if !paced_ids.is_empty() {
            self.paced_backlog = self.latest_height.zip(Some(paced_ids));
        }
    }

    /// Ends the pacing if `height` shows that the chain continued, so other clients have no backlog.
    pub(super) fn record_finalized_height(&mut self, now: Time, height: Height) {
        self.latest_height = Some((now, height));
        let Some(((recorded_at, previous_height), paced_ids)) = self.paced_backlog.take() else {
            return;
        };
        let min_block_count = (now - recorded_at).div_duration_f64(self.get_finality_timeout());
        if height.0.saturating_sub(previous_height.0) as f64 >= min_block_count {
            for id in paced_ids {
                let submission = self.submissions.get(&id);
                if submission.is_some_and(|submission| submission.attempts.is_empty()) {
                    self.set_position(id, Position::Scheduled(now));
                }
            }
        }
    }
}
