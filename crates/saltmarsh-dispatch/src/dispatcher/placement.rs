//! Which validator gets the next attempt of a submission (C1 to C3).

use std::time::Duration;

use saltmarsh_types::ValidatorId;

use super::Dispatcher;
use crate::submission::{Attempt, Position, Submission};
use crate::{Action, AttemptId, SubmissionId, Time};

/// A copy counts as one more for each multiple of this size.
const COPY_COST_BYTES: usize = 32 << 10;
/// The open requests of a submission beyond those that it relies on. The oldest is cancelled.
const MAX_SPARE_ATTEMPTS: usize = 5;
/// The time until the next search for a validator, after one has found none.
pub(super) const SELECTION_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond this age, each further validator gets as much extra time as the batch has waited. So
/// its attempts grow only with the logarithm of its delay.
const MAX_PROMPT_FAILOVER_AGE: Duration = Duration::from_secs(3);

impl Dispatcher {
    pub(super) fn place_due_submissions(&mut self, now: Time) {
        while let Some(&(time, id)) = self.scheduled.first()
            && time <= now
        {
            self.place_submission(now, id);
        }
        while let Some((time, id)) = self.retries.peek(now)
            && time <= now
        {
            let Some(validator) = self.select_for_retry(now, id) else {
                let retry_at = now + SELECTION_INTERVAL;
                self.retries.pause_until(retry_at);
                return self.set_position(id, Position::Declined(retry_at));
            };
            self.retries.consume_token(now);
            self.assign_submission(now, id, validator);
            let attempts = self.get_submission(id).attempts.last_mut();
            attempts.expect("an attempt has started").is_retry = true;
        }
    }

    /// C3. A batch stays with the members, because a handshake costs as much as a hundred batches.
    fn select_for_retry(&self, now: Time, id: SubmissionId) -> Option<ValidatorId> {
        let (submission, members) = (&self.submissions[&id], self.list_members(now));
        self.select_validator(now, submission, |validator| {
            self.validators.has_capacity(now, validator)
                && (submission.is_query() || members.len() < 2 || members.contains(&validator))
        })
    }

    /// Starts the attempts that `id` needs now, and gives it a position that is not due.
    pub(super) fn place_submission(&mut self, now: Time, id: SubmissionId) {
        let submission = &self.submissions[&id];
        let next_attempt_at = submission.get_next_attempt_time();
        let Some(primary) = self.get_primary() else {
            return self.set_position(id, Position::AwaitingPrimary);
        };
        if submission.is_query() {
            return self.continue_query(now, id);
        }
        if now < next_attempt_at {
            return self.set_position(id, Position::Scheduled(next_attempt_at));
        }
        let is_new = submission.first_validator.is_none();
        let validator = match is_new && submission.find_attempt(primary).is_none() {
            true => self.select_for_new_batch(now, submission, primary),
            false => None,
        };
        match validator.or_else(|| self.select_validator(now, submission, |_| true)) {
            Some(validator) => self.assign_submission(now, id, validator),
            None => return self.set_position(id, Position::Declined(now)),
        }
        if is_new {
            self.copy_batch(now, id, primary);
        }
    }

    /// C3 and C4. Preferring a backup adds no request, so it needs no evidence. If all members have
    /// declined, the primary still gets the batch, which may be small enough, or of another participant.
    fn select_for_new_batch(
        &self,
        now: Time,
        submission: &Submission,
        primary: ValidatorId,
    ) -> Option<ValidatorId> {
        let is_usable = |&validator: &ValidatorId| {
            self.validators.has_capacity(now, validator)
                && !self.is_overdue(now, validator)
                && submission.find_attempt(validator).is_none()
        };
        if is_usable(&primary) {
            return Some(primary);
        }
        let backup = self.list_backups(now).find(is_usable);
        backup.or(Some(primary).filter(|&primary| self.validators.is_available(now, primary)))
    }

    /// Returns the primary, unless that has the request or has declined it, or else the validator
    /// with the fewest attempts.
    pub(super) fn select_validator(
        &self,
        now: Time,
        submission: &Submission,
        is_eligible: impl Fn(ValidatorId) -> bool,
    ) -> Option<ValidatorId> {
        let is_used = |attempt: &Attempt| attempt.is_open || !attempt.excluded_until.is_zero();
        let primary = self.get_primary().filter(|&primary| {
            !submission.find_attempt(primary).is_some_and(is_used)
                && self.validators.is_available(now, primary)
                && is_eligible(primary)
        });
        primary.or_else(|| {
            let is_within_budget = self.validators.build_budget_filter(now);
            // A confirmation needs f + 1 validators.
            let is_exempt = submission.report_parallelism.is_some();
            self.validators.select_validator(now, |validator| {
                let attempt_count = submission.get_attempt_count(now, validator);
                attempt_count.filter(|_| {
                    is_eligible(validator) && (is_exempt || is_within_budget(validator))
                })
            })
        })
    }

    /// C1.
    fn copy_batch(&mut self, now: Time, id: SubmissionId, primary: ValidatorId) {
        let submission = &self.submissions[&id];
        let cost = 1 + submission.batch_size_bytes.unwrap_or(0) / COPY_COST_BYTES;
        if !self.config.are_validators_trusted
            && self.copy_limiter.has_token(now)
            && submission.attempts.len() == 1
            && self.validators.has_capacity(now, primary)
            && let Some(backup) = self.select_backup(now, submission)
        {
            self.copy_limiter.consume_tokens(cost, now);
            self.start_attempt(now, id, backup, Action::Copy);
        }
    }

    /// Keeps enough requests of a query open. A validator that is silent or slow is joined by another.
    fn continue_query(&mut self, now: Time, id: SubmissionId) {
        let next_check_at = loop {
            let submission = &self.submissions[&id];
            let get_deadline = |attempt: &Attempt| match attempt.is_accepted {
                true => {
                    let age = attempt.sent_at - submission.started_at;
                    attempt.sent_at + self.get_finality_timeout().max(age)
                }
                false => attempt.sent_at + self.get_acceptance_timeout(attempt.id.validator),
            };
            let mut deadlines = Vec::from_iter(submission.list_open_attempts().map(get_deadline));
            deadlines.retain(|&deadline| now < deadline);
            if deadlines.len() >= submission.report_parallelism.unwrap_or(1) {
                break deadlines.into_iter().min().unwrap_or(Time::MAX);
            }
            match self.select_validator(now, submission, |_| true) {
                Some(validator) => self.start_attempt(now, id, validator, Action::Submit),
                None => break now + SELECTION_INTERVAL.max((now - submission.started_at) / 8),
            }
        };
        self.set_position(id, Position::Scheduled(next_check_at));
    }

    /// Sends the request to `validator`, and relies on it from now on.
    pub(super) fn assign_submission(
        &mut self,
        now: Time,
        id: SubmissionId,
        validator: ValidatorId,
    ) {
        self.set_position(id, Position::Detached);
        self.start_attempt(now, id, validator, Action::Submit);
        let submission = self.submissions.get_mut(&id);
        let submission = submission.expect("it has just got an attempt");
        let Some(size_bytes) = submission
            .batch_size_bytes
            .filter(|_| !submission.is_query())
        else {
            let deadline = now + self.get_acceptance_timeout(validator);
            return self.set_position(id, Position::Scheduled(deadline));
        };
        let queue = self.queues.entry(validator).or_default();
        let mut time = queue.record_transmission(now, size_bytes);
        if submission.first_validator.is_none() {
            submission.first_validator = Some(validator);
            submission.overtaking_bound = now.saturating_sub(crate::detector::REORDERING_MARGIN);
        } else {
            time += (now - submission.started_at).saturating_sub(MAX_PROMPT_FAILOVER_AGE);
        }
        queue.batches.insert((time, id));
        submission.position = Position::Queued(validator, time);
    }

    /// Replaces any open request of `id` to `validator`.
    pub(super) fn start_attempt(
        &mut self,
        now: Time,
        id: SubmissionId,
        validator: ValidatorId,
        build_action: fn(AttemptId) -> Action,
    ) {
        let submission = self.submissions.get_mut(&id);
        let submission = submission.expect("only a pending submission gets an attempt");
        if submission.report_parallelism.is_none() {
            self.validators.record_request(now, validator);
        }
        let previous = submission.find_attempt(validator).copied();
        let replaced = previous.filter(|attempt| attempt.is_open);
        self.actions
            .extend(replaced.map(|attempt| Action::Cancel(attempt.id)));
        let attempt_id = AttemptId {
            submission: id,
            validator,
            index: previous.map_or(0, |attempt| attempt.id.index + 1),
        };
        submission.push_attempt(now, attempt_id);
        self.actions.push_back(build_action(attempt_id));
        let (position, required_count) = (submission.position, submission.report_parallelism);
        let spare_attempts = submission.attempts.iter_mut().rev().filter(|attempt| {
            attempt.is_open
                && !matches!(position, Position::Queued(main, _) if main == attempt.id.validator)
        });
        for attempt in spare_attempts.skip(required_count.unwrap_or(0) + MAX_SPARE_ATTEMPTS) {
            attempt.is_open = false;
            self.actions.push_back(Action::Cancel(attempt.id));
        }
    }

    /// Schedules all batches that rely on `validator` for another one. Their requests stay open.
    pub(super) fn release_queue(&mut self, validator: ValidatorId, now: Time) {
        for (_, id) in self.queues.remove(&validator).unwrap_or_default().batches {
            self.get_submission(id).position = Position::Detached;
            // In an overload, the next validator would decline most of a whole queue.
            let position = match self.moves.is_overloaded(now) {
                true => Position::Declined(self.submissions[&id].get_next_attempt_time().max(now)),
                false => Position::Scheduled(now),
            };
            self.set_position(id, position);
        }
    }

    /// `position` is not [`Position::Queued`].
    pub(super) fn set_position(&mut self, id: SubmissionId, position: Position) {
        if self.submissions[&id].position != Position::Detached {
            let submission = self.submissions.remove(&id);
            let submission = submission.expect("the submission was just read");
            self.unindex_submission(id, &submission);
            self.submissions.insert(id, submission);
        }
        self.get_submission(id).position = position;
        match position {
            Position::AwaitingPrimary => self.awaiting_primary.extend([id]),
            Position::Scheduled(time) => self.scheduled.extend([(time, id)]),
            Position::Declined(time) => self.retries.insert(time, id),
            Position::Detached | Position::Queued(..) => {}
        }
    }

    /// Removes the entry that the position of `submission` names.
    pub(super) fn unindex_submission(&mut self, id: SubmissionId, submission: &Submission) {
        match submission.position {
            Position::Detached => {}
            Position::AwaitingPrimary => drop(self.awaiting_primary.remove(&id)),
            Position::Scheduled(time) => drop(self.scheduled.remove(&(time, id))),
            Position::Declined(time) => self.retries.remove(time, id),
            Position::Queued(validator, time) => {
                let queue = self.queues.entry(validator).or_default();
                queue.batches.remove(&(time, id));
                if submission
                    .find_attempt(validator)
                    .is_some_and(|attempt| !attempt.is_accepted)
                {
                    queue.remove_unaccepted_batch(submission.batch_size_bytes.unwrap_or(0));
                }
                if queue.batches.is_empty() {
                    self.queues.remove(&validator);
                }
            }
        }
    }
}
