//! When each task runs, and which tasks it wakes.
//!
//! The node's threads and [`Driver`](crate::Driver) both follow these rules. They differ only in how
//! they wait, and in the `wake_task` that they pass. All times are monotonic.

use std::slice::from_ref;
use std::time::Duration;

use saltmarsh_ledger::{Admission, Source, SubmitError};
use saltmarsh_types::Batch;

use crate::relay::MIN_RELAY_INTERVAL;
use crate::{Now, RelayOutput, Services, StepOutput, Validator};

/// A unit of scheduling. Tasks that are due together may run in any order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Sync,
    /// Applies one import of the synchronizer to the validator.
    Import,
    Relay,
    Consensus,
    /// Syncs the records of consensus steps to the WAL.
    Log,
    /// Computes one state root.
    Checkpoint,
    Archive,
}

impl Task {
    pub const ALL: [Self; 7] = [
        Self::Sync,
        Self::Import,
        Self::Relay,
        Self::Consensus,
        Self::Log,
        Self::Checkpoint,
        Self::Archive,
    ];
}

/// When a task runs next. By default, that is when it gets work.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Schedule {
    /// Until this time the task sleeps even if it has work, so that one run handles many inputs.
    pub resume_at: Duration,
    /// When it runs without work. This is never before `resume_at`.
    pub deadline: Option<Duration>,
}

impl Schedule {
    fn new(resume_at: Duration, deadline: Option<Duration>) -> Self {
        Self {
            resume_at,
            deadline: deadline.map(|deadline| deadline.max(resume_at)),
        }
    }

    /// Schedules a task that handles its work at once.
    pub fn from_deadline(deadline: Duration) -> Self {
        Self::new(Duration::ZERO, Some(deadline))
    }

    /// Schedules `validator` after a step that ended at `now`. `had_events` is whether the step
    /// handled events of the consensus lane.
    pub fn from_consensus_step(
        now: Now,
        validator: &Validator,
        had_events: bool,
        output: &StepOutput,
        mut wake_task: impl FnMut(Task),
    ) -> Self {
        if output.should_wake_relay {
            wake_task(Task::Relay);
        }
        if output.should_wake_log {
            wake_task(Task::Log);
        }
        let mut resume_at = Duration::ZERO;
        if had_events && output.messages.is_empty() && !validator.has_withheld_effects() {
            resume_at = now.monotonic + validator.get_sleep_duration(now);
        }
        Self::new(resume_at, Some(validator.get_deadline()))
    }

    /// Schedules the relay after a step that started at `now`.
    pub fn from_relay_step(
        now: Now,
        output: &RelayOutput,
        mut wake_task: impl FnMut(Task),
    ) -> Self {
        if output.should_wake_validator {
            wake_task(Task::Consensus);
        }
        Self::new(now.monotonic + MIN_RELAY_INTERVAL, output.deadline)
    }
}

impl Services {
    /// Like [`Self::submit_batches`], for one batch.
    pub fn submit_batch(
        &self,
        batch: &Batch,
        now_ms: u64,
        wake_task: impl FnMut(Task),
    ) -> Result<Admission, SubmitError> {
        self.submit_batches(from_ref(batch), now_ms, wake_task)
            .remove(0)
    }

    /// Admits clients' `batches` at the Unix time `now_ms`, and wakes the tasks that handle them.
    /// Returns one result per batch. The signatures are verified together, on the caller's thread.
    pub fn submit_batches(
        &self,
        batches: &[Batch],
        now_ms: u64,
        mut wake_task: impl FnMut(Task),
    ) -> Vec<Result<Admission, SubmitError>> {
        let now_ms = self.relay_channel.lock().correct_time_ms(now_ms);
        let admissions = self
            .mempool
            .receive_batches(batches, Source::Client, now_ms);
        let results = Vec::from_iter(admissions.into_iter().map(|admission| admission.result));
        if results.contains(&Ok(Admission::Inserted)) {
            wake_task(Task::Relay);
            if self.is_leader_with_full_block() {
                wake_task(Task::Consensus);
            }
        }
        results
    }
}
