//! The state of all submissions of one client, its events, and the main attempts.

mod backlog;
mod redundancy;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_types::{Height, RateLimit, TokenBucket, ValidatorId};

use crate::detector::{ACKNOWLEDGEMENT_SPREAD, FaultDetector};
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
/// A request and its response wait about this many times for the client's scheduler.
const SCHEDULER_WAIT_COUNT: u32 = 8;
/// Timeouts allow for a rate of 1 MB/s.
const TRANSMISSION_TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// Beyond this, the oldest hedge of a submission is cancelled.
const MAX_OPEN_HEDGES: usize = 7;
/// The delay after a submission was declined twice. It doubles with each further time.
const MIN_BACKOFF: Duration = Duration::from_millis(400);
const MAX_BACKOFF: Duration = Duration::from_millis(3200);
/// Health checks continue for this long after a read.
const READ_ACTIVITY_DURATION: Duration = Duration::from_secs(1);

/// In batches.
const COPY_LIMIT: RateLimit = RateLimit::new(1, 4);
/// In batches.
const HEDGE_LIMIT: RateLimit = RateLimit::new(1, 8);
const PROTECTION_LIMIT: RateLimit = RateLimit::new(20, 20);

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
    /// The validator that last dropped or withheld a recent batch, and when.
    last_suspect: Option<(ValidatorId, Time)>,
    detector: FaultDetector,
    copy_limiter: TokenBucket,
    hedge_limiter: TokenBucket,
    protection_limiter: TokenBucket,
    suspicion_limiter: TokenBucket,
    reads_active_until: Time,
    /// The highest recent delay of the client's timer.
    timer_delay: Duration,
    /// The time and the finalized height of the latest acceptance.
    latest_height: Option<(Time, Height)>,
    /// Its value at the start of pacing and the newest batch of that backlog, until the next acceptance.
    height_before_outage: Option<((Time, Height), SubmissionId)>,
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
            last_suspect: None,
            detector: FaultDetector::default(),
            copy_limiter: TokenBucket::new(COPY_LIMIT),
            hedge_limiter: TokenBucket::new(HEDGE_LIMIT),
            protection_limiter: TokenBucket::new(PROTECTION_LIMIT),
            suspicion_limiter: TokenBucket::new(SUSPICION_LIMIT),
            reads_active_until: Time::ZERO,
            timer_delay: Duration::ZERO,
            latest_height: None,
            height_before_outage: None,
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
            && self.get_local_delay() < ACCEPTANCE_TIMEOUT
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

    /// C6. Records that the client's timer ran `delay` after its deadline.
    pub fn record_timer_delay(&mut self, delay: Duration) {
        // A suspended process has one long delay, which says nothing about later requests.
        self.timer_delay = delay.min(FINALITY_ALLOWANCE).max(self.timer_delay / 2);
    }

    /// Returns how much the client's own lack of CPU time may delay a request.
    pub fn get_local_delay(&self) -> Duration {
        self.timer_delay * SCHEDULER_WAIT_COUNT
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
        self.record_finalized_height(now, acceptance.finalized_height);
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
        self.config.block_interval + FINALITY_ALLOWANCE + self.get_local_delay()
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
            self.pace_backlog(now);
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
        let timeout =
            ACCEPTANCE_TIMEOUT + round_trip.min(ACCEPTANCE_TIMEOUT) + self.get_local_delay();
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
}
