//! C7: the batches that became late while no validator was available.

use saltmarsh_types::Height;

use super::Dispatcher;
use crate::Time;
use crate::submission::Timer;

impl Dispatcher {
    /// No batch waits longer than the oldest one has, or beyond half of `batch_ttl`.
    pub(super) fn pace_backlog(&mut self, now: Time) {
        let finality_timeout = self.get_finality_timeout();
        let backlog = self.submissions.iter().filter(|(_, submission)| {
            submission.batch_size_bytes.is_some()
                && submission.first_sent_at.is_none()
                && submission.timer.is_none()
                && submission.started_at + finality_timeout < now
        });
        let backlog = Vec::from_iter(backlog.map(|(&id, submission)| (id, submission.started_at)));
        if let Some(&(last_id, _)) = backlog.last() {
            self.height_before_outage = self.latest_height.zip(Some(last_id));
        }
        let mut send_at = now;
        for (&(_, previous_started_at), &(id, started_at)) in
            backlog.iter().zip(backlog.iter().skip(1))
        {
            send_at += (started_at - previous_started_at).min(finality_timeout);
            let deadline = started_at + self.config.batch_ttl / 2;
            self.set_timer(id, send_at.min(deadline), Timer::Backoff);
        }
    }

    /// Ends the pacing if `height` shows that the chain continued, so other clients have no backlog.
    pub(super) fn record_finalized_height(&mut self, now: Time, height: Height) {
        self.latest_height = Some((now, height));
        let Some(((recorded_at, previous_height), last_id)) = self.height_before_outage.take()
        else {
            return;
        };
        let min_block_count = (now - recorded_at).div_duration_f64(self.get_finality_timeout());
        if height.0.saturating_sub(previous_height.0) as f64 >= min_block_count {
            let unsent = self
                .submissions
                .range(..=last_id)
                .filter(|(_, submission)| submission.first_sent_at.is_none());
            for id in Vec::from_iter(unsent.map(|(&id, _)| id)) {
                self.set_timer(id, now, Timer::Backoff);
            }
        }
    }
}
