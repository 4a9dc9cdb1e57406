//! The rules C1 to C5, for all submissions of one client.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_types::{Height, RateLimit, TokenBucket, ValidatorId};

use crate::detector::{ACKNOWLEDGEMENT_SPREAD, FaultDetector, REORDERING_MARGIN};
use crate::submission::{Attempt, Role, Submission, Timer};
use crate::validators::ValidatorTable;
use crate::{
    Acceptance, Action, Answer, AttemptId, Failure, NetworkConfig, SubmissionId, SubmissionRequest,
    Time,
};

/// The time for a response head, in addition to the validator's round trip.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_millis(200);
/// Added to the block interval: the time to reach a leader and finalize a block across continents,
/// with a third of the validators down. No validator can lengthen the finality timeout.
const FINALITY_ALLOWANCE: Duration = Duration::from_millis(400);
/// Timeouts allow for a rate of 1 MB/s.
const TRANSMISSION_TIME_PER_BYTE: Duration = Duration::from_micros(1);
const COPY_RECIPIENT_COUNT: usize = 2;
/// Beyond this, the oldest hedge of a submission is cancelled.
const MAX_OPEN_HEDGES: usize = 7;
/// After this time, a hedge may be repeated, because its validator may have evicted the batch.
const HEDGE_LIFETIME: Duration = Duration::from_secs(3);
/// The delay after a submission was declined twice. It doubles with each further time.
const MIN_BACKOFF: Duration = Duration::from_millis(400);
const MAX_BACKOFF: Duration = Duration::from_millis(3200);
/// Health checks continue for this long after a read.
const READ_ACTIVITY_DURATION: Duration = Duration::from_secs(1);

/// In batches.
const COPY_LIMIT: RateLimit = RateLimit::new(1, 4);
/// A batch counts as one more for each multiple of this size.
const COPY_COST_BYTES: usize = 32 << 10;
/// In batches.
const HEDGE_LIMIT: RateLimit = RateLimit::new(1, 8);
/// A dropped batch is usually overtaken within this time after it became late.
const MAX_DETECTION_TIME: Duration = Duration::from_secs(2);
/// The duration of C5, and its limit in batches.
const PROTECTION_DURATION: Duration = Duration::from_secs(300);
const PROTECTION_LIMIT: RateLimit = RateLimit::new(20, 20);
/// How many batches of a suspected validator are hedged at once, in case its successor is faulty.
const MAX_HEDGES_PER_SUSPICION: usize = 256;

/// One validator is suspected without proof per this many seconds.
const SUSPICION_COST: usize = 4;
/// With a third of the validators faulty, 1 client in 59,000 draws ten faulty primaries in a row.
const SUSPICION_LIMIT: RateLimit = RateLimit::new(1, 10 * SUSPICION_COST as u64);
/// An overloaded network declines many batches, which must leave this many suspicions for other causes.
const RESERVED_SUSPICION_COUNT: usize = 6;

/// After each call that takes `&mut self`, the caller performs the actions of
/// [`Self::poll_action`], and arranges a call of [`Self::handle_timeout`] at [`Self::get_deadline`].
/// Events of an attempt or submission that has ended are ignored.
pub struct Dispatcher {
    config: NetworkConfig,
    random: ChaCha8Rng,
    validators: ValidatorTable,
    submissions: BTreeMap<SubmissionId, Submission>,
    next_id: SubmissionId,
    pending_bytes: usize,
    timers: BTreeSet<(Time, SubmissionId)>,
    /// The late submissions, by their hedge count and then newest first.
    late: BTreeSet<(u32, Reverse<SubmissionId>)>,
    /// The late submissions that count against their validator if they are overtaken.
    monitored: BTreeSet<SubmissionId>,
    next_hedge_at: Time,
    /// The time of the first hedge since a hedged batch last executed.
    hedging_since: Option<Time>,
    protected_until: Time,
    detector: FaultDetector,
    copy_limiter: TokenBucket,
    hedge_limiter: TokenBucket,
    protection_limiter: TokenBucket,
    suspicion_limiter: TokenBucket,
    reads_active_until: Time,
    actions: VecDeque<Action>,
}

impl Dispatcher {
    /// Returns a dispatcher without validators. Faulty validators must not know `seed`.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            config: NetworkConfig::default(),
            random: ChaCha8Rng::from_seed(seed),
            validators: ValidatorTable::new(),
            submissions: BTreeMap::new(),
            next_id: SubmissionId(0),
            pending_bytes: 0,
            timers: BTreeSet::new(),
            late: BTreeSet::new(),
            monitored: BTreeSet::new(),
            next_hedge_at: Time::ZERO,
            hedging_since: None,
            protected_until: Time::ZERO,
            detector: FaultDetector::default(),
            copy_limiter: TokenBucket::new(COPY_LIMIT),
            hedge_limiter: TokenBucket::new(HEDGE_LIMIT),
            protection_limiter: TokenBucket::new(PROTECTION_LIMIT),
            suspicion_limiter: TokenBucket::new(SUSPICION_LIMIT),
            reads_active_until: Time::ZERO,
            actions: VecDeque::new(),
        }
    }

    pub fn set_config(&mut self, config: NetworkConfig) {
        self.validators
            .set_validators(&config.validators, &mut self.random);
        for submission in self.submissions.values_mut() {
            submission
                .demote_attempts(|attempt| !config.validators.contains(&attempt.id.validator));
        }
        self.config = config;
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front();
        action.or_else(|| self.validators.poll_check().map(Action::CheckHealth))
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let next_round_at = self.validators.next_round_at();
        let is_active = !self.submissions.is_empty() || next_round_at < self.reads_active_until;
        let deadlines = [
            self.timers.first().map(|&(time, _)| time),
            self.late.first().map(|_| self.next_hedge_at),
            self.monitored.first().and(self.detector.get_deadline()),
            is_active.then_some(next_round_at),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn get_primary(&self) -> Option<ValidatorId> {
        self.validators.primary()
    }

    /// Returns the primary and the backups, whose connections should stay open.
    pub fn list_members(&self, now: Time) -> Vec<ValidatorId> {
        self.validators.list_members(now)
    }

    pub fn get_round_trip(&self, validator: ValidatorId) -> Option<Duration> {
        self.validators.get_round_trip(validator)
    }

    /// Whether `validator` is neither down, throttled nor suspected, as far as the client knows.
    pub fn is_healthy(&self, now: Time, validator: ValidatorId) -> bool {
        self.validators.is_healthy(now, validator)
    }

    /// Returns the validator for a read, or `None` if none is available before a health check ends
    /// or time passes. `get_attempt_count` returns how often a validator has got that read, or
    /// `None` to exclude it.
    pub fn select_for_read(
        &mut self,
        now: Time,
        get_attempt_count: impl Fn(ValidatorId) -> Option<u32>,
    ) -> Option<ValidatorId> {
        self.reads_active_until = now + READ_ACTIVITY_DURATION;
        self.update_validators(now, |_| {});
        self.validators.select_validator(now, get_attempt_count)
    }

    pub fn start_submission(&mut self, now: Time, request: SubmissionRequest) -> SubmissionId {
        self.update_validators(now, |_| {});
        let id = self.next_id;
        self.next_id.0 += 1;
        self.pending_bytes += request.batch_size_bytes.unwrap_or(0);
        let transmission_time = TRANSMISSION_TIME_PER_BYTE.mul_f64(self.pending_bytes as f64);
        let submission = Submission::new(id, now, request.batch_size_bytes, transmission_time);
        self.submissions.insert(id, submission);
        if let Some(validator) = request.first_validator
            && self.get_primary() != Some(validator)
            // The client may be late because it lacks CPU time, and a handshake would take more.
            && self.late.is_empty()
            && self.validators.admit_named_validator(now, validator)
        {
            match self.get_primary().is_some() && request.batch_size_bytes.is_some() {
                true => self.start_attempt(now, id, validator, Role::Copy),
                false => self.start_main_attempt(now, id, validator),
            }
        }
        self.start_main_attempts(now, id);
        id
    }

    /// Forgets a submission. The caller cancels its open requests.
    pub fn remove_submission(&mut self, id: SubmissionId) {
        self.take_submission(id);
    }

    fn take_submission(&mut self, id: SubmissionId) -> Option<Submission> {
        let submission = self.submissions.remove(&id)?;
        self.pending_bytes -= submission.batch_size_bytes.unwrap_or(0);
        if let Some((time, _)) = submission.timer {
            self.timers.remove(&(time, id));
        }
        self.late.remove(&(submission.hedge_count, Reverse(id)));
        self.monitored.remove(&id);
        Some(submission)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(&(time, id)) = self.timers.first()
            && time <= now
        {
            self.timers.pop_first();
            match self.get_submission(id).timer.take() {
                Some((_, Timer::Acceptance)) => self.handle_acceptance_timeout(now, id),
                Some((_, Timer::Finality)) => self.handle_finality_timeout(id),
                Some((_, Timer::Monitoring)) => self.monitored.extend([id]),
                Some((_, Timer::Backoff)) | None => {}
            }
            self.start_main_attempts(now, id);
        }
        self.move_overtaken_batches(now);
        if self.next_hedge_at <= now {
            self.hedge_late_submission(now);
        }
        self.update_validators(now, |_| {});
    }

    /// Records the time that `validator` took for a request which it answers without waiting.
    pub fn record_round_trip(&mut self, validator: ValidatorId, round_trip: Duration) {
        self.validators.record_round_trip(validator, round_trip);
    }

    /// Ends a health check. `is_ready` is `None` if the validator serves no requests.
    pub fn handle_health(&mut self, now: Time, validator: ValidatorId, is_ready: Option<bool>) {
        self.validators.end_check(validator);
        match is_ready {
            Some(is_ready) => {
                self.update_validators(now, |table| table.record_health(now, validator, is_ready))
            }
            None => self.handle_failure(now, validator, Failure::Down),
        }
    }

    /// Ends a health check that has no result.
    pub fn cancel_health_check(&mut self, validator: ValidatorId) {
        self.validators.end_check(validator);
    }

    pub fn handle_failure(&mut self, now: Time, validator: ValidatorId, failure: Failure) {
        if self.validators.record_failure(now, validator, failure) {
            for submission in self.submissions.values_mut() {
                submission.demote_attempts(|attempt| attempt.id.validator == validator);
            }
            self.validators.run_round(now);
            self.start_all_main_attempts(now);
        }
    }

    pub fn handle_acceptance(&mut self, now: Time, id: AttemptId, acceptance: Acceptance) {
        let Some(submission) = self.submissions.get_mut(&id.submission) else {
            return;
        };
        let Some(attempt) = submission.attempts.iter_mut().find(|other| other.id == id) else {
            return;
        };
        attempt.acceptance = Some(acceptance);
        let sent_at = attempt.sent_at;
        submission.is_accepted |= acceptance.is_ready;
        match acceptance.is_ready {
            true => self.validators.record_acceptance(now, id.validator),
            false => self.validators.record_not_ready(now, id.validator),
        }
        let is_out_of_service = |main: &&Attempt| match main.acceptance {
            Some(acceptance) => !acceptance.is_ready,
            None => {
                self.validators
                    .get_silence_start(main.id.validator, main.sent_at)
                    + ACCEPTANCE_TIMEOUT
                    <= sent_at
            }
        };
        if let Some(main) = submission.find_main_attempt().filter(is_out_of_service)
            && submission.is_accepted
        {
            // Another validator works, so the cause is neither a stall nor the client's own delay.
            let validator = main.id.validator;
            if self.admit_suspicion(now, 0) {
                self.handle_failure(now, validator, Failure::Down);
            }
        } else if let Some(primary) = self.validators.primary()
            && acceptance.is_ready
            && primary != id.validator
            && submission.report_parallelism.is_none()
            && submission.was_excluded(primary)
            && self.admit_suspicion(now, RESERVED_SUSPICION_COUNT)
        {
            // The primary declined what another validator accepts. It keeps its pending batches.
            self.update_validators(now, |table| {
                table.record_failure(now, primary, Failure::Down);
            });
        }
    }

    pub fn handle_answer(&mut self, now: Time, id: AttemptId, answer: Answer) {
        let Some(submission) = self.submissions.get_mut(&id.submission) else {
            return;
        };
        let Some(attempt) = submission.remove_attempt(id) else {
            return;
        };
        match answer {
            Answer::Executed(height) => return self.handle_execution(now, &attempt, height),
            Answer::NotFinal => {}
            Answer::Declined { retry_delay } => {
                submission.exclude_validator(id.validator, now + retry_delay);
                match attempt.role {
                    Role::Main => self.start_backoff(now, id.submission),
                    Role::Hedge | Role::Copy => self.validators.remove_backup(id.validator),
                }
            }
            Answer::Reported { parallelism } => {
                submission.exclude_validator(id.validator, Time::MAX);
                submission.report_parallelism = Some(parallelism);
            }
            Answer::Failed(failure) => {
                if failure != Failure::Down {
                    submission.exclude_validator(id.validator, now + MIN_BACKOFF);
                }
                self.handle_failure(now, id.validator, failure);
            }
        }
        self.start_main_attempts(now, id.submission);
    }

    fn get_submission(&mut self, id: SubmissionId) -> &mut Submission {
        let submission = self.submissions.get_mut(&id);
        submission.expect("a submission is removed together with its timer and late entry")
    }

    fn get_finality_timeout(&self) -> Duration {
        self.config.block_interval + FINALITY_ALLOWANCE
    }

    fn set_timer(&mut self, id: SubmissionId, time: Time, timer: Timer) {
        if let Some((previous_time, _)) = self.get_submission(id).timer.replace((time, timer)) {
            self.timers.remove(&(previous_time, id));
        }
        self.timers.insert((time, id));
    }

    /// Applies `update`, starts due health checks, and gives a new primary the waiting batches.
    fn update_validators(&mut self, now: Time, update: impl FnOnce(&mut ValidatorTable)) {
        let previous_primary = self.get_primary();
        update(&mut self.validators);
        self.validators.run_round(now);
        if self.get_primary() != previous_primary {
            self.start_all_main_attempts(now);
        }
    }

    fn start_all_main_attempts(&mut self, now: Time) {
        if self.get_primary().is_some() {
            for id in Vec::from_iter(self.submissions.keys().copied()) {
                self.start_main_attempts(now, id);
            }
        }
    }

    /// C1. Other validators are used only if the primary has declined or answered the request.
    fn start_main_attempts(&mut self, now: Time, id: SubmissionId) {
        while let Some(primary) = self.get_primary()
            && let submission = &self.submissions[&id]
            && submission.needs_main_attempt()
        {
            let get_attempt_count = |validator| submission.get_attempt_count(now, validator);
            let mut hedges = submission.list_attempts(Role::Hedge);
            let is_primary_usable = hedges.any(|hedge| hedge.id.validator == primary)
                || (get_attempt_count(primary).is_some()
                    && !submission.was_excluded(primary)
                    && self.validators.is_available(now, primary));
            drop(hedges);
            let validator = match is_primary_usable {
                true => Some(primary),
                false => self.validators.select_validator(now, get_attempt_count),
            };
            match validator {
                Some(validator) if submission.first_sent_at.is_none() => {
                    self.start_main_attempt(now, id, validator);
                    self.copy_batch(now, id);
                }
                Some(validator) => self.start_main_attempt(now, id, validator),
                None => self.set_timer(id, now + ACKNOWLEDGEMENT_SPREAD, Timer::Backoff),
            }
        }
    }

    /// The timeouts start again, because `validator` is not responsible for the time that has passed.
    fn start_main_attempt(&mut self, now: Time, id: SubmissionId, validator: ValidatorId) {
        let submission = self.get_submission(id);
        submission.first_sent_at.get_or_insert(now);
        let (hedge_count, transmission_time) =
            (submission.hedge_count, submission.transmission_time);
        match submission.find_attempt(validator) {
            Some(attempt) if attempt.role == Role::Hedge => {
                (attempt.role, attempt.sent_at) = (Role::Main, now);
                // It has passed a health check since it reported any stall.
                attempt
                    .acceptance
                    .iter_mut()
                    .for_each(|acceptance| acceptance.is_ready = true);
            }
            _ => self.start_attempt(now, id, validator, Role::Main),
        }
        self.late.remove(&(hedge_count, Reverse(id)));
        self.monitored.remove(&id);
        let round_trip = self.get_round_trip(validator).unwrap_or(Duration::MAX);
        // A faulty validator can inflate its round trip.
        let timeout = ACCEPTANCE_TIMEOUT + round_trip.min(ACCEPTANCE_TIMEOUT);
        self.set_timer(id, now + transmission_time + timeout, Timer::Acceptance);
    }

    fn start_attempt(&mut self, now: Time, id: SubmissionId, validator: ValidatorId, role: Role) {
        let actions = self.get_submission(id).start_attempt(now, validator, role);
        self.actions.extend(actions);
        let hedges = self.submissions[&id].list_attempts(Role::Hedge);
        let hedge_ids: Vec<_> = hedges.map(|hedge| hedge.id).collect();
        for &hedge_id in hedge_ids.iter().rev().skip(MAX_OPEN_HEDGES) {
            self.cancel_attempt(hedge_id);
        }
    }

    fn cancel_attempt(&mut self, id: AttemptId) {
        self.get_submission(id.submission).remove_attempt(id);
        self.actions.push_back(Action::Cancel(id));
    }

    /// One decline may be a busy or lying validator. Several suggest a saturated network, so
    /// only the rate-limited hedges test whether they all lie.
    fn start_backoff(&mut self, now: Time, id: SubmissionId) {
        let submission = self.get_submission(id);
        submission.decline_count += 1;
        if let Some(exponent) = submission.decline_count.checked_sub(2) {
            let delay = MIN_BACKOFF
                .saturating_mul(2u32.saturating_pow(exponent))
                .min(MAX_BACKOFF)
                .mul_f64(self.random.random_range(1.0..1.25));
            self.set_timer(id, now + delay, Timer::Backoff);
            self.mark_late(id);
        }
    }

    fn is_protection_active(&self, now: Time) -> bool {
        let oldest = self.monitored.first().map(|id| &self.submissions[id]);
        now < self.protected_until
            && oldest
                .is_none_or(|oldest| now < oldest.started_at + self.get_finality_timeout() * 3 / 2)
    }

    /// C2 and C5.
    fn copy_batch(&mut self, now: Time, id: SubmissionId) {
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

    fn handle_acceptance_timeout(&mut self, now: Time, id: SubmissionId) {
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

    fn handle_finality_timeout(&mut self, id: SubmissionId) {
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

    fn mark_late(&mut self, id: SubmissionId) {
        if self.late.is_empty() {
            (self.next_hedge_at, self.hedging_since) = (Time::ZERO, None);
        }
        self.late
            .insert((self.submissions[&id].hedge_count, Reverse(id)));
    }

    /// C3.
    fn move_overtaken_batches(&mut self, now: Time) {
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
    fn hedge_late_submission(&mut self, now: Time) {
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
    fn handle_execution(&mut self, now: Time, attempt: &Attempt, height: Height) {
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
        self.protected_until = now + PROTECTION_DURATION;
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

    fn admit_suspicion(&mut self, now: Time, reserved_count: usize) -> bool {
        let (limiter, token_count) = (
            &mut self.suspicion_limiter,
            (1 + reserved_count) * SUSPICION_COST,
        );
        limiter.get_refill_time(token_count, now).is_none()
            && limiter.try_consume_tokens(SUSPICION_COST, now)
    }
}
