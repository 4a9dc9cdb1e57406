//! The state of all submissions of one client, and its events.
//!
//! Each submission has one [`Position`], in one of four ordered indexes. An event examines only
//! the first entries of those, so its cost does not grow with the backlog.

mod backlog;
mod failover;
mod placement;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use saltmarsh_types::{Height, RateLimit, TokenBucket, ValidatorId};

use self::failover::Evidence;
use crate::moves::MoveBudget;
use crate::queue::IngressQueue;
use crate::retries::RetryQueue;
use crate::submission::{Position, Submission};
use crate::validators::ValidatorTable;
use crate::{
    Acceptance, Action, Answer, AttemptId, Failure, NetworkConfig, SubmissionId, SubmissionRequest,
    Time,
};

/// The time for an acceptance, in addition to the validator's round trip.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_millis(200);
/// Added to the block interval: the time to reach a leader and finalize a block across continents,
/// with a third of the validators down. No validator can lengthen the finality timeout.
const FINALITY_ALLOWANCE: Duration = Duration::from_millis(400);
/// A request and its response wait about this many times for the client's scheduler.
const SCHEDULER_WAIT_COUNT: u32 = 8;
/// Health checks continue for this long after a read.
const READ_ACTIVITY_DURATION: Duration = Duration::from_secs(1);
/// In batches.
const COPY_LIMIT: RateLimit = RateLimit::new(2, 8);

/// After each call that takes `&mut self`, the caller performs the actions of
/// [`Self::poll_action`], and arranges a call of [`Self::handle_timeout`] at [`Self::get_deadline`].
/// Events of an attempt or submission that has ended are ignored.
pub struct Dispatcher {
    config: NetworkConfig,
    random: ChaCha8Rng,
    validators: ValidatorTable,
    /// Never iterated, so that the actions are deterministic.
    submissions: HashMap<SubmissionId, Submission>,
    next_id: SubmissionId,
    awaiting_primary: BTreeSet<SubmissionId>,
    scheduled: BTreeSet<(Time, SubmissionId)>,
    retries: RetryQueue,
    moves: MoveBudget,
    queues: BTreeMap<ValidatorId, IngressQueue>,
    evidence: Evidence,
    copy_limiter: TokenBucket,
    reads_active_until: Time,
    /// The highest recent delay of the client's timer.
    timer_delay: Duration,
    /// The time and the finalized height of the latest acceptance.
    latest_height: Option<(Time, Height)>,
    /// Its value at the start of pacing and the paced batches, until the next acceptance.
    paced_backlog: Option<((Time, Height), Vec<SubmissionId>)>,
    actions: VecDeque<Action>,
}

impl Dispatcher {
    /// Returns a dispatcher without validators. Faulty validators must not know `seed`.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            config: NetworkConfig::default(),
            random: ChaCha8Rng::from_seed(seed),
            validators: ValidatorTable::new(),
            submissions: HashMap::default(),
            next_id: SubmissionId(0),
            awaiting_primary: BTreeSet::new(),
            scheduled: BTreeSet::new(),
            retries: RetryQueue::new(),
            moves: MoveBudget::new(),
            queues: BTreeMap::new(),
            evidence: Evidence::new(),
            copy_limiter: TokenBucket::new(COPY_LIMIT),
            reads_active_until: Time::ZERO,
            timer_delay: Duration::ZERO,
            latest_height: None,
            paced_backlog: None,
            actions: VecDeque::new(),
        }
    }

    pub fn set_config(&mut self, config: NetworkConfig) {
        self.validators
            .set_validators(&config.validators, &mut self.random);
        let mut removed = Vec::from_iter(self.queues.keys().copied());
        removed.retain(|validator| !config.validators.contains(validator));
        for validator in removed {
            self.release_queue(validator, Time::ZERO);
        }
        self.config = config;
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front();
        action.or_else(|| self.validators.poll_check().map(Action::CheckHealth))
    }

    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let next_round_at = self.validators.next_round_at();
        let is_active = !self.submissions.is_empty() || next_round_at < self.reads_active_until;
        let deadlines = [
            self.scheduled.first().map(|&(time, _)| time),
            self.retries.peek(now).map(|(time, _)| time),
            self.get_failover_deadline(now),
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
        self.run_health_checks(now);
        self.validators.select_validator(now, get_attempt_count)
    }

    pub fn start_submission(&mut self, now: Time, request: SubmissionRequest) -> SubmissionId {
        self.run_health_checks(now);
        let id = self.next_id;
        self.next_id.0 += 1;
        self.submissions
            .insert(id, Submission::new(now, request.batch_size_bytes));
        if let Some(validator) = request.first_validator
            && self.get_primary() != Some(validator)
            // The client may be late because it lacks CPU time, and a handshake would take more.
            && !self.validators.is_client_late
            && !self.has_late_batch(now)
            && self.validators.admit_named_validator(now, validator)
        {
            match self.get_primary().is_some() && request.batch_size_bytes.is_some() {
                true => self.start_attempt(now, id, validator, Action::Copy),
                false => {
                    self.assign_submission(now, id, validator);
                    return id;
                }
            }
        }
        self.place_submission(now, id);
        id
    }

    /// Forgets a submission. The caller cancels its open requests.
    pub fn remove_submission(&mut self, id: SubmissionId) {
        self.take_submission(id);
    }

    fn take_submission(&mut self, id: SubmissionId) -> Option<Submission> {
        let submission = self.submissions.remove(&id)?;
        self.unindex_submission(id, &submission);
        Some(submission)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.run_health_checks(now);
        self.review_queues(now);
        self.place_due_submissions(now);
    }

    /// C6. Records that the client's timer ran `delay` after its deadline.
    pub fn record_timer_delay(&mut self, delay: Duration) {
        // A suspended process has one long delay, which says nothing about later requests.
        let max_delay = FINALITY_ALLOWANCE.max(2 * self.timer_delay);
        self.timer_delay = delay.min(max_delay).max(self.timer_delay / 2);
        self.validators.is_client_late = self.get_local_delay() >= ACCEPTANCE_TIMEOUT;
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
                self.validators.record_health(now, validator, is_ready);
                self.run_health_checks(now);
            }
            None => {
                self.validators.refund_refused_check(now, validator);
                self.handle_failure(now, validator, Failure::Down);
            }
        }
    }

    /// Ends a health check that has no result.
    pub fn cancel_health_check(&mut self, validator: ValidatorId) {
        self.validators.end_check(validator);
    }

    pub fn handle_failure(&mut self, now: Time, validator: ValidatorId, failure: Failure) {
        if self.validators.record_failure(now, validator, failure) {
            self.release_queue(validator, now);
            self.run_health_checks(now);
            self.place_due_submissions(now);
        }
    }

    pub fn handle_acceptance(&mut self, now: Time, id: AttemptId, acceptance: Acceptance) {
        self.record_finalized_height(now, acceptance.finalized_height);
        if !acceptance.is_ready {
            return self.handle_stall_report(now, id);
        }
        self.validators.record_acceptance(id.validator);
        let Some(submission) = self.submissions.get_mut(&id.submission) else {
            return;
        };
        let (position, size_bytes) = (submission.position, submission.batch_size_bytes);
        let attempt = submission.find_open_attempt(id);
        let Some(attempt) = attempt.filter(|attempt| !attempt.is_accepted) else {
            return;
        };
        attempt.is_accepted = true;
        let sent_at = attempt.sent_at;
        if attempt.is_retry {
            self.retries.record_acceptance();
        }
        if attempt.earns_moves {
            self.moves.earn_tokens(self.submissions.len());
        }
        let Position::Queued(validator, _) = position else {
            return;
        };
        if validator == id.validator {
            let queue = self.queues.entry(validator).or_default();
            queue.remove_unaccepted_batch(size_bytes.unwrap_or(0));
            queue.record_answer(now);
        } else {
            self.replace_silent_validator(now, validator, sent_at);
        }
    }

    pub fn handle_answer(&mut self, now: Time, id: AttemptId, answer: Answer) {
        let timely_latency = self.get_timely_latency();
        let Some(submission) = self.submissions.get_mut(&id.submission) else {
            return;
        };
        let Some(attempt) = submission.find_open_attempt(id) else {
            return;
        };
        let retry_delay = match answer {
            Answer::Executed { .. } | Answer::NotFinal | Answer::Failed(Failure::Down) => None,
            Answer::Declined { retry_delay } => Some(retry_delay),
            Answer::Failed(_) => Some(FINALITY_ALLOWANCE),
            Answer::Reported { .. } => Some(Duration::MAX),
        };
        attempt.is_open = false;
        attempt.excluded_until = retry_delay.map_or(Time::ZERO, |delay| now.saturating_add(delay));
        let is_retry = attempt.is_retry;
        if is_retry && matches!(answer, Answer::Executed { .. } | Answer::Reported { .. }) {
            match attempt.is_accepted {
                true if attempt.sent_at + timely_latency < now => {}
                true => self.retries.record_timely_execution(),
                false => self.retries.record_acceptance(),
            }
        }
        let is_relied_on = match submission.position {
            Position::Queued(validator, _) => validator == id.validator,
            Position::Scheduled(_) => submission.is_query(),
            _ => false,
        };
        let is_declined = match answer {
            Answer::Executed { is_new } => return self.handle_execution(now, id, is_new),
            Answer::Reported { parallelism } => {
                submission.report_parallelism = Some(parallelism);
                return self.place_submission(now, id.submission);
            }
            Answer::NotFinal => false,
            Answer::Declined { retry_delay } => {
                self.validators
                    .record_decline(id.validator, now + retry_delay);
                self.moves.record_decline(now);
                if is_retry && self.validators.has_unused_replacements(now) {
                    // The members may all lie.
                    self.validators.replace_backups(now);
                }
                true
            }
            Answer::Failed(failure) => {
                self.handle_failure(now, id.validator, failure);
                !matches!(failure, Failure::Down | Failure::Faulty)
            }
        };
        if !is_relied_on {
            return;
        }
        let submission = &self.submissions[&id.submission];
        if !matches!(submission.position, Position::Queued(validator, _) if validator != id.validator)
        {
            let time = submission.get_next_attempt_time().max(now);
            let position = match is_declined {
                true => Position::Declined(time),
                false => Position::Scheduled(time),
            };
            self.set_position(id.submission, position);
        }
        if let Some(queue) = self.queues.get_mut(&id.validator) {
            queue.record_answer(now);
        }
        self.place_due_submissions(now);
    }

    fn get_submission(&mut self, id: SubmissionId) -> &mut Submission {
        let submission = self.submissions.get_mut(&id);
        submission.expect("a submission is removed together with its position")
    }

    fn get_timely_latency(&self) -> Duration {
        self.config.block_interval + FINALITY_ALLOWANCE
    }

    fn get_finality_timeout(&self) -> Duration {
        self.get_timely_latency() + self.get_local_delay()
    }

    fn get_acceptance_timeout(&self, validator: ValidatorId) -> Duration {
        let round_trip = self.get_round_trip(validator).unwrap_or(Duration::MAX);
        // A faulty validator can inflate its round trip.
        ACCEPTANCE_TIMEOUT + round_trip.min(ACCEPTANCE_TIMEOUT) + self.get_local_delay()
    }

    /// Starts the due health checks, and gives a new primary the submissions that wait for one.
    fn run_health_checks(&mut self, now: Time) {
        self.validators.run_round(now);
        if self.get_primary().is_some() && !self.awaiting_primary.is_empty() {
            self.schedule_backlog(now);
            self.place_due_submissions(now);
        }
    }
}
