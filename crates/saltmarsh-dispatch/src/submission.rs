//! The requests of one submission.

use std::collections::BTreeMap;
use std::time::Duration;

use saltmarsh_types::ValidatorId;

use crate::{Acceptance, Action, AttemptId, SubmissionId, Time};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// The submission relies on this request, and replaces it if it ends without a result.
    Main,
    /// It may still deliver the result, but is not replaced.
    Hedge,
    /// It ends with the acceptance.
    Copy,
}

pub(crate) struct Attempt {
    pub id: AttemptId,
    pub role: Role,
    pub sent_at: Time,
    pub acceptance: Option<Acceptance>,
}

impl Attempt {
    /// Whether a validator that is ready has accepted the request.
    pub fn is_accepted(&self) -> bool {
        self.acceptance
            .is_some_and(|acceptance| acceptance.is_ready)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timer {
    /// No main attempt starts before it expires.
    Backoff,
    Acceptance,
    Finality,
    /// The batch has waited at its validator for as long as at all earlier ones together.
    Monitoring,
}

#[derive(Default)]
struct Usage {
    attempt_count: u32,
    excluded_until: Time,
}

pub(crate) struct Submission {
    id: SubmissionId,
    pub started_at: Time,
    /// The start of the latest attempt.
    pub last_sent_at: Time,
    pub batch_size_bytes: Option<usize>,
    /// Extends each timeout by the time to transmit this batch and those ahead of it.
    pub transmission_time: Duration,
    /// The open requests, oldest first. There is at most one per validator.
    pub attempts: Vec<Attempt>,
    usage: BTreeMap<ValidatorId, Usage>,
    /// The number of main attempts to keep open while a report awaits confirmation.
    pub report_parallelism: Option<usize>,
    pub timer: Option<(Time, Timer)>,
    /// The start of the first main attempt.
    pub first_sent_at: Option<Time>,
    pub is_copied: bool,
    /// Whether any validator has accepted it while being ready.
    pub is_accepted: bool,
    pub hedge_count: u32,
    pub decline_count: u32,
}

impl Submission {
    pub fn new(
        id: SubmissionId,
        started_at: Time,
        batch_size_bytes: Option<usize>,
        transmission_time: Duration,
    ) -> Self {
        Self {
            id,
            started_at,
            last_sent_at: started_at,
            batch_size_bytes,
            transmission_time,
            attempts: Vec::new(),
            usage: BTreeMap::new(),
            report_parallelism: None,
            timer: None,
            first_sent_at: None,
            is_copied: false,
            is_accepted: false,
            hedge_count: 0,
            decline_count: 0,
        }
    }

    pub fn list_attempts(&self, role: Role) -> impl Iterator<Item = &Attempt> {
        let attempts = self.attempts.iter();
        attempts.filter(move |attempt| attempt.role == role)
    }

    pub fn find_main_attempt(&self) -> Option<&Attempt> {
        self.list_attempts(Role::Main).next()
    }

    pub fn find_attempt(&mut self, validator: ValidatorId) -> Option<&mut Attempt> {
        let mut attempts = self.attempts.iter_mut();
        attempts.find(|attempt| attempt.id.validator == validator)
    }

    pub fn needs_main_attempt(&self) -> bool {
        !matches!(self.timer, Some((_, Timer::Backoff)))
            && self.list_attempts(Role::Main).count() < self.report_parallelism.unwrap_or(1)
    }

    /// Returns how many requests `validator` has got, or `None` if it must not get one now.
    pub fn get_attempt_count(&self, now: Time, validator: ValidatorId) -> Option<u32> {
        let Some(usage) = self.usage.get(&validator) else {
            return Some(0);
        };
        let is_waiting =
            |attempt: &Attempt| attempt.id.validator == validator && attempt.role != Role::Copy;
        (usage.excluded_until <= now && !self.attempts.iter().any(is_waiting))
            .then_some(usage.attempt_count)
    }

    pub fn exclude_validator(&mut self, validator: ValidatorId, until: Time) {
        self.usage.entry(validator).or_default().excluded_until = until;
    }

    pub fn was_excluded(&self, validator: ValidatorId) -> bool {
        let usage = self.usage.get(&validator);
        usage.is_some_and(|usage| !usage.excluded_until.is_zero())
    }

    /// Returns the actions that replace any open request to `validator` with a new one.
    pub fn start_attempt(
        &mut self,
        now: Time,
        validator: ValidatorId,
        role: Role,
    ) -> impl Iterator<Item = Action> + use<> {
        let replaced_id = self.find_attempt(validator).map(|attempt| attempt.id);
        replaced_id.and_then(|id| self.remove_attempt(id));
        let usage = self.usage.entry(validator).or_default();
        let id = AttemptId {
            submission: self.id,
            validator,
            index: usage.attempt_count,
        };
        usage.attempt_count += 1;
        self.last_sent_at = now;
        self.attempts.push(Attempt {
            id,
            role,
            sent_at: now,
            acceptance: None,
        });
        let action = match role {
            Role::Copy => Action::Copy(id),
            Role::Main | Role::Hedge => Action::Submit(id),
        };
        replaced_id.map(Action::Cancel).into_iter().chain([action])
    }

    pub fn remove_attempt(&mut self, id: AttemptId) -> Option<Attempt> {
        let index = self.attempts.iter().position(|attempt| attempt.id == id)?;
        Some(self.attempts.remove(index))
    }

    /// Stops relying on the attempts for which `has_failed` holds. They stay open.
    pub fn demote_attempts(&mut self, has_failed: impl Fn(&Attempt) -> bool) {
        for attempt in &mut self.attempts {
            if attempt.role == Role::Main && has_failed(attempt) {
                attempt.role = Role::Hedge;
            }
        }
    }
}
