//! The participants whose batches are only offered, because a leader has reported duplicates of them.
//!
//! A report has no evidence, so its pause ends soon after its term. It does not end at once, because the new
//! leader would get a burst of duplicates together with the backlog, which can end its term too.

use std::collections::BTreeMap;
use std::time::Duration;

use saltmarsh_types::ParticipantId;

use super::Step;

/// Bounds the memory that a faulty leader's reports take.
const MAX_PAUSE_COUNT: usize = 4096;
/// The ratio of a pause to its recent predecessor.
const GROWTH_FACTOR: u32 = 4;

#[derive(Default)]
struct Pause {
    end: Duration,
    /// Its length if no change of leader had shortened it.
    duration: Duration,
}

#[derive(Default)]
pub(super) struct ForwardingPauses(BTreeMap<ParticipantId, Pause>);

impl ForwardingPauses {
    pub fn start_pause(&mut self, step: &Step, participant: ParticipantId) {
        let (min_duration, max_duration) = step.limits.forwarding_pauses().into_inner();
        if self.0.len() >= MAX_PAUSE_COUNT {
            self.0.clear();
        }
        let pause = self.0.entry(participant).or_default();
        if step.now >= pause.end {
            let is_recent = step.now < pause.end + max_duration;
            let duration = pause.duration * GROWTH_FACTOR * u32::from(is_recent);
            pause.duration = duration.clamp(min_duration, max_duration);
            pause.end = step.now + pause.duration;
        }
    }

    /// Lowers the rest of each pause to the shortest duration.
    pub fn handle_leader_change(&mut self, step: &Step) {
        let latest_end = step.now + *step.limits.forwarding_pauses().start();
        for pause in self.0.values_mut() {
            pause.end = pause.end.min(latest_end);
        }
    }

    pub fn is_paused(&self, participant: ParticipantId, now: Duration) -> bool {
        self.0
            .get(&participant)
            .is_some_and(|pause| now < pause.end)
    }
}
