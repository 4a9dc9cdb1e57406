//! Copies, hedges and failover: when a batch goes to a further validator.

use std::cmp::Reverse;
use std::time::Duration;

use saltmarsh_types::{Height, ValidatorId};

use super::{ACCEPTANCE_TIMEOUT, Dispatcher, SUSPICION_COST};
use crate::detector::REORDERING_MARGIN;
use crate::submission::{Attempt, Role, Submission, Timer};
use crate::{Failure, SubmissionId, Time};

const COPY_RECIPIENT_COUNT: usize = 2;
/// After this time, a hedge may be repeated, because its validator may have evicted the batch.
const HEDGE_LIFETIME: Duration = Duration::from_secs(3);
/// A batch counts as one more for each multiple of this size.
const COPY_COST_BYTES: usize = 32 << 10;
/// A dropped batch is usually overtaken within this time after it became late.
const MAX_DETECTION_TIME: Duration = Duration::from_secs(2);
/// The duration of C5, and its limit in batches.
const PROTECTION_DURATION: Duration = Duration::from_secs(300);
/// How many batches of a suspected validator are hedged at once, in case its successor is faulty.
const MAX_HEDGES_PER_SUSPICION: usize = 256;

impl Dispatcher {
    fn is_protection_active(&self, now: Time) -> bool {
        let oldest = self.monitored.first().map(|id| &self.submissions[id]);
        now < self.protected_until
            && oldest
                .is_none_or(|oldest| now < oldest.started_at + self.get_finality_timeout() * 3 / 2)
    }

    /// C2 and C5.
    pub(super) fn copy_batch(&mut self, now: Time, id: SubmissionId) {
        let Some(size_bytes) = self.submissions[&id].batch_size_bytes else {
            return;
        };
        let cost = 1 + size_bytes / COPY_COST_BYTES;
        if self.config.are_validators_trusted {
            return;
        }
        if self.is_protection_active(now) && self.protection_limiter.try_consume_tokens(cost, now) {
            self.get_submission(id).is_copied = true;
            return self.start_hedges(now, id);
        }
        if !self.copy_limiter.try_consume_tokens(cost, now) {
            return;
        }
        self.get_submission(id).is_copied = true;
        let recipients = self.list_unused_members(now, id);
        for &validator in recipients.iter().take(COPY_RECIPIENT_COUNT) {
            if self.get_submission(id).find_attempt(validator).is_none() {
                self.start_attempt(now, id, validator, Role::Copy);
            }
        }
    }

    fn list_unused_members(&self, now: Time, id: SubmissionId) -> Vec<ValidatorId> {
        let get_attempt_count = |validator| self.submissions[&id].get_attempt_count(now, validator);
        let mut members = self.list_members(now);
        members.retain(|&validator| get_attempt_count(validator).is_some());
        if members.is_empty() {
            // In a small network, all other validators may be penalized.
            members.extend(self.validators.select_validator(now, get_attempt_count));
        }
        members
    }

    pub(super) fn handle_acceptance_timeout(&mut self, now: Time, id: SubmissionId) {
        let (primary, finality_timeout) = (self.get_primary(), self.get_finality_timeout());
        let submission = self.get_submission(id);
        if submission.report_parallelism.is_some() {
            // A confirmation needs many validators, so each silent one is replaced.
            submission.demote_attempts(|attempt| {
                attempt.acceptance.is_none() && Some(attempt.id.validator) != primary
            });
        }
        let submission = &self.submissions[&id];
        let Some(main) = submission.find_main_attempt() else {
            return;
        };
        let silent_since = self
            .validators
            .get_silence_start(main.id.validator, main.sent_at);
        let deadline = main.sent_at + submission.transmission_time + finality_timeout;
        if !main.is_accepted() && silent_since + ACCEPTANCE_TIMEOUT <= now {
            self.mark_late(id);
        }
        self.set_timer(id, deadline, Timer::Finality);
    }

    pub(super) fn handle_finality_timeout(&mut self, id: SubmissionId) {
        self.mark_late(id);
        let submission = &self.submissions[&id];
        if let Some(main) = submission.find_main_attempt()
            && let Some(first_sent_at) = submission.first_sent_at
            && submission.batch_size_bytes.is_some()
        {
            // So the requests of a batch grow only with the logarithm of its delay.
            self.set_timer(
                id,
                main.sent_at + (main.sent_at - first_sent_at),
                Timer::Monitoring,
            );
        }
    }

    pub(super) fn mark_late(&mut self, id: SubmissionId) {
        if self.late.is_empty() {
            (self.next_hedge_at, self.hedging_since) = (Time::ZERO, None);
        }
        self.late
            .insert((self.submissions[&id].hedge_count, Reverse(id)));
    }

    /// C3.
    pub(super) fn move_overtaken_batches(&mut self, now: Time) {
        self.detector.advance_time(now);
        while let Some(&id) = self.monitored.first() {
            let submission = &self.submissions[&id];
            if let Some(main) = submission.find_main_attempt() {
                let validator = main.id.validator;
                if !self
                    .detector
                    .is_overtaken(main.sent_at + submission.transmission_time)
                {
                    return;
                }
                if self.get_primary() == Some(validator) || self.is_healthy(now, validator) {
                    let is_recent = self.is_recent(now, submission);
                    if !self.replace_validator(now, validator) {
                        return;
                    }
                    if is_recent {
                        self.start_protection(now, validator);
                    }
                }
                self.move_submission(now, id, validator);
            }
            self.monitored.remove(&id);
        }
    }

    /// C3.
    pub(super) fn hedge_late_submission(&mut self, now: Time) {
        let Some(&(hedge_count, Reverse(id))) = self.late.first() else {
            return;
        };
        if let Some(refill_time) = self.hedge_limiter.get_refill_time(1, now) {
            self.next_hedge_at = refill_time;
            return;
        }
        self.hedge_limiter.consume_tokens(1, now);
        if self.hedging_since.is_some() {
            // The backups may be faulty too.
            self.validators.replace_backups(now);
        }
        let duration = now - *self.hedging_since.get_or_insert(now);
        self.next_hedge_at = now
            + (duration / 2)
                .min(HEDGE_LIFETIME)
                .max(self.get_finality_timeout() / 2);
        self.late.pop_first();
        self.late.insert((hedge_count + 1, Reverse(id)));
        let submission = self.get_submission(id);
        submission.hedge_count += 1;
        let is_stale =
            |hedge: &&Attempt| hedge.acceptance.is_some() && hedge.sent_at + HEDGE_LIFETIME < now;
        let stale_hedges = submission.list_attempts(Role::Hedge).filter(is_stale);
        for hedge_id in Vec::from_iter(stale_hedges.map(|hedge| hedge.id)) {
            self.cancel_attempt(hedge_id);
        }
        self.start_hedges(now, id);
    }

    fn start_hedges(&mut self, now: Time, id: SubmissionId) {
        for validator in self.list_unused_members(now, id) {
            self.start_attempt(now, id, validator, Role::Hedge);
        }
    }

    /// C3. `attempt` has ended with the proof of an execution at `height`.
    pub(super) fn handle_execution(&mut self, now: Time, attempt: &Attempt, height: Height) {
        let Some(submission) = self.take_submission(attempt.id.submission) else {
            return;
        };
        self.hedging_since.take_if(|_| submission.hedge_count > 0);
        let was_final = attempt
            .acceptance
            .is_some_and(|acceptance| acceptance.finalized_height >= height);
        let main = submission.find_main_attempt().unwrap_or(attempt);
        let is_new_batch = submission.batch_size_bytes.is_some() && !was_final;
        // The batches of a backlog can overtake each other, but are all slow.
        if now < submission.last_sent_at + self.get_finality_timeout() * 3 / 2 {
            if submission.hedge_count > 0 && submission.batch_size_bytes.is_some() {
                // The batches that went to its validator before it need no margin.
                let sent_at = main.sent_at + submission.transmission_time + REORDERING_MARGIN;
                self.detector.record_execution(now, sent_at);
            } else if is_new_batch {
                self.detector.record_execution(now, submission.started_at);
            }
        }
        let late_at = main.sent_at + submission.transmission_time + self.get_finality_timeout();
        let independent_before = if was_final && main.sent_at < attempt.sent_at {
            // No stall explains an acknowledgement that a backup already had.
            now
        } else if is_new_batch && late_at + REORDERING_MARGIN < now {
            main.sent_at
        } else {
            if is_new_batch && !submission.is_copied && now < late_at {
                self.detector.record_delivery();
            }
            return;
        };
        let validator = main.id.validator;
        // Two slow batches can also mean an overload, so the pending ones stay until they are overtaken.
        if self
            .detector
            .record_miss(now, validator, independent_before)
            && self.replace_validator(now, validator)
            && was_final
        {
            if self.is_recent(now, &submission) {
                self.start_protection(now, validator);
            }
            self.handle_failure(now, validator, Failure::Faulty);
        }
    }

    /// An older submission has been through a stall or a queue, whose backlog may still be draining.
    fn is_recent(&self, now: Time, submission: &Submission) -> bool {
        now < submission.started_at + self.get_finality_timeout() + MAX_DETECTION_TIME
    }

    /// Gives a suspected validator no new batches. Returns whether the rate limit permitted that.
    fn replace_validator(&mut self, now: Time, validator: ValidatorId) -> bool {
        let is_admitted = self.admit_suspicion(now, 0);
        if is_admitted {
            self.update_validators(now, |table| {
                table.record_failure(now, validator, Failure::Faulty);
            });
        }
        is_admitted
    }

    fn move_submission(&mut self, now: Time, id: SubmissionId, suspect: ValidatorId) {
        self.get_submission(id)
            .demote_attempts(|attempt| attempt.id.validator == suspect);
        self.start_main_attempts(now, id);
    }

    /// C5.
    fn start_protection(&mut self, now: Time, suspect: ValidatorId) {
        if let Some((previous, suspected_at)) = self.last_suspect.replace((suspect, now))
            && previous != suspect
            && now < suspected_at + PROTECTION_DURATION
        {
            self.protected_until = now + PROTECTION_DURATION;
        }
        let affected = self.submissions.iter().filter(|(_, submission)| {
            let main = submission.find_main_attempt();
            main.is_some_and(|main| main.id.validator == suspect) && self.is_recent(now, submission)
        });
        for (index, id) in Vec::from_iter(affected.map(|(&id, _)| id).enumerate()) {
            self.move_submission(now, id, suspect);
            if index < MAX_HEDGES_PER_SUSPICION {
                self.start_hedges(now, id);
            }
        }
    }

    pub(super) fn admit_suspicion(&mut self, now: Time, reserved_count: usize) -> bool {
        let (limiter, token_count) = (
            &mut self.suspicion_limiter,
            (1 + reserved_count) * SUSPICION_COST,
        );
        limiter.get_refill_time(token_count, now).is_none()
            && limiter.try_consume_tokens(SUSPICION_COST, now)
    }
}
