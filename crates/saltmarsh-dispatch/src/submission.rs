//! The requests of one submission.

use std::time::Duration;

use saltmarsh_types::ValidatorId;

use crate::{AttemptId, Time};

/// C2: a batch has at most two attempts within this time.
const ATTEMPT_WINDOW: Duration = Duration::from_secs(1);
/// After this time, an open request may be repeated, because its validator may have evicted the batch.
const ATTEMPT_LIFETIME: Duration = Duration::from_secs(3);

/// The latest request of a submission to one validator.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub id: AttemptId,
    pub sent_at: Time,
    pub is_open: bool,
    /// Whether the validator has accepted it while being ready.
    pub is_accepted: bool,
    /// Whether the retry budget has paid for it.
    pub is_retry: bool,
    /// Whether its acceptance earns further moves (C5).
    pub earns_moves: bool,
    pub excluded_until: Time,
}

/// What causes the next attempt of a submission. Each variant names its entry in one index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Position {
    /// It is between two positions.
    Detached,
    AwaitingPrimary,
    Scheduled(Time),
    Declined(Time),
    /// It relies on this validator, whose queue has it under this time.
    Queued(ValidatorId, Time),
}

pub(crate) struct Submission {
    pub started_at: Time,
    pub batch_size_bytes: Option<usize>,
    pub position: Position,
    /// One per validator, oldest first.
    pub attempts: Vec<Attempt>,
    /// When the attempt before the latest one started.
    previous_sent_at: Option<Time>,
    /// The validator on which it first relied.
    pub first_validator: Option<ValidatorId>,
    /// Its execution overtakes the batches that arrived at a validator up to this time.
    pub overtaking_bound: Time,
    pub hedge_count: u32,
    /// The number of requests to keep open while a report awaits confirmation.
    pub report_parallelism: Option<usize>,
}

impl Submission {
    pub fn new(started_at: Time, batch_size_bytes: Option<usize>) -> Self {
        Self {
            started_at,
            batch_size_bytes,
            position: Position::Detached,
            attempts: Vec::with_capacity(1),
            previous_sent_at: None,
            first_validator: None,
            overtaking_bound: Time::ZERO,
            hedge_count: 0,
            report_parallelism: None,
        }
    }

    /// Whether it collects statements. No validator owes it an execution, so its delay proves nothing.
    pub fn is_query(&self) -> bool {
        self.batch_size_bytes.is_none() || self.report_parallelism.is_some()
    }

    /// C2. Returns the earliest time of another attempt.
    pub fn get_next_attempt_time(&self) -> Time {
        let sent_at = self.previous_sent_at.filter(|_| !self.is_query());
        sent_at.map_or(Time::ZERO, |time| time + ATTEMPT_WINDOW)
    }

    pub fn find_attempt(&self, validator: ValidatorId) -> Option<&Attempt> {
        let mut attempts = self.attempts.iter();
        attempts.find(|attempt| attempt.id.validator == validator)
    }

    pub fn find_open_attempt(&mut self, id: AttemptId) -> Option<&mut Attempt> {
        let mut attempts = self.attempts.iter_mut();
        attempts.find(|attempt| attempt.id == id && attempt.is_open)
    }

    pub fn list_open_attempts(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.is_open)
    }

    /// Returns how many requests `validator` has got, or `None` if it must not get one now.
    pub fn get_attempt_count(&self, now: Time, validator: ValidatorId) -> Option<u32> {
        let Some(attempt) = self.find_attempt(validator) else {
            return Some(0);
        };
        let is_waiting = attempt.is_open && now < attempt.sent_at + ATTEMPT_LIFETIME;
        (attempt.excluded_until <= now && !is_waiting).then_some(attempt.id.index + 1)
    }

    /// Replaces the previous attempt at the same validator.
    pub fn push_attempt(&mut self, now: Time, id: AttemptId) {
        self.previous_sent_at = self.attempts.last().map(|attempt| attempt.sent_at);
        self.attempts
            .retain(|attempt| attempt.id.validator != id.validator);
        self.attempts.push(Attempt {
            id,
            sent_at: now,
            is_open: true,
            is_accepted: false,
            is_retry: false,
            earns_moves: false,
            excluded_until: Time::ZERO,
        });
    }
}
