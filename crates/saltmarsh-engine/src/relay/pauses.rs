//! The participants whose batches are only offered, because a leader has reported duplicates of them.
//!
//! A pause outlasts the term. Otherwise each new leader would get a burst of duplicates, which can end its term too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use saltmarsh_types::ParticipantId;

use super::Step;

/// Bounds the memory that a faulty leader's reports take.
const MAX_PAUSE_COUNT: usize = 4096;
/// The ratio of a pause to its recent predecessor.
const GROWTH_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct ForwardingPauses(BTreeMap<ParticipantId, Range<Duration>>);

impl ForwardingPauses {
    pub fn start_pause(&mut self, step: &Step, participant: ParticipantId) {
        let (min_duration, max_duration) = step.limits.forwarding_pauses().into_inner();
        if self.0.len() >= MAX_PAUSE_COUNT {
            self.0.clear();
        }
        let pause = self.0.entry(participant).or_default();
        if step.now >= pause.end {
            let is_recent = step.now < pause.end + max_duration;
            let duration = (pause.end - pause.start) * GROWTH_FACTOR * u32::from(is_recent);
            *pause = step.now..step.now + duration.clamp(min_duration, max_duration);
        }
    }

    pub fn is_paused(&self, participant: ParticipantId, now: Duration) -> bool {
        self.0
            .get(&participant)
            .is_some_and(|pause| pause.contains(&now))
    }
}
