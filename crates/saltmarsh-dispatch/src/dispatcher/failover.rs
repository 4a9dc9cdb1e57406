//! Hedges, and the evidence on which batches leave a validator (C4 and C5).

use std::time::Duration;

use saltmarsh_types::{RateLimit, TokenBucket, ValidatorId};

use super::placement::SELECTION_INTERVAL;
use super::{ACCEPTANCE_TIMEOUT, Dispatcher};
use crate::detector::{ACKNOWLEDGEMENT_SPREAD, OvertakingDetector};
use crate::queue::IngressQueue;
use crate::submission::{Attempt, Position, Submission};
use crate::{Action, AttemptId, Failure, SubmissionId, Time};

const HEDGES_PER_ROUND: usize = 2;
/// A round selects among this many batches, the newest late ones.
const HEDGE_CANDIDATE_COUNT: usize = 8;
/// In rounds.
const HEDGE_LIMIT: RateLimit = RateLimit::new(1, 8);
const MAX_HEDGE_INTERVAL: Duration = Duration::from_secs(3);
/// How long the delivery of older batches can justify the delay of a late one.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// One validator is suspected without proof per this many seconds.
const SUSPICION_COST: usize = 4;
/// With a third of the validators faulty, 1 client in 59,000 draws ten faulty primaries in a row.
const SUSPICION_LIMIT: RateLimit = RateLimit::new(1, 10 * SUSPICION_COST as u64);

/// What the executions of a client's batches have shown, and the rates at which it may react.
pub(super) struct Evidence {
    detector: OvertakingDetector,
    /// The last validator other than the primary that has promptly delivered a batch.
    proven_backup: Option<ValidatorId>,
    /// The primary, if another validator has delivered its latest batch.
    missing_primary: Option<ValidatorId>,
    /// The time of the first hedge since a hedged batch last executed.
    hedging_since: Option<Time>,
    next_hedge_at: Time,
    next_move_at: Time,
    hedge_limiter: TokenBucket,
    suspicion_limiter: TokenBucket,
}

impl Evidence {
    pub fn new() -> Self {
        Self {
            detector: OvertakingDetector::default(),
            proven_backup: None,
            missing_primary: None,
            hedging_since: None,
            next_hedge_at: Time::ZERO,
            next_move_at: Time::ZERO,
            hedge_limiter: TokenBucket::new(HEDGE_LIMIT),
            suspicion_limiter: TokenBucket::new(SUSPICION_LIMIT),
        }
    }
}

/// When the rules apply to one queue, unless an event intervenes.
struct Deadlines {
    silent_at: Option<Time>,
    /// When the validator is silent, or has stopped delivering.
    overdue_at: Time,
    hedge_at: Time,
    replace_at: Option<Time>,
    move_at: Option<Time>,
}

/// Returns from when the validator of `queue` drops its oldest batch, because it has delivered nothing since.
fn get_drop_time(queue: &IngressQueue) -> Time {
    let oldest_time = queue
        .get_oldest_time()
        .filter(|&time| queue.served_at <= Some(time));
    oldest_time.map_or(Time::MAX, |time| time + MAX_QUEUE_TIME)
}

impl Dispatcher {
    fn get_suspicion_time(&self, now: Time) -> Time {
        let limiter = &self.evidence.suspicion_limiter;
        let refill_at = limiter.get_refill_time(SUSPICION_COST, now);
        let token_at = self.validators.budget.get_token_time();
        refill_at.unwrap_or_default().max(token_at)
    }

    /// A suspicion costs a connection, because another validator becomes a member.
    fn admit_suspicion(&mut self, now: Time) -> bool {
        let is_admitted = self.get_suspicion_time(now) <= now;
        if is_admitted {
            let limiter = &mut self.evidence.suspicion_limiter;
            limiter.consume_tokens(SUSPICION_COST, now);
            self.validators.budget.consume_token(now);
        }
        is_admitted
    }

    fn get_deadlines(
        &self,
        now: Time,
        validator: ValidatorId,
        queue: &IngressQueue,
    ) -> Option<Deadlines> {
        let (oldest_time, evidence) = (queue.get_oldest_time()?, &self.evidence);
        let late_at = oldest_time + self.get_finality_timeout();
        // A validator that delivers older batches with every block is only working off a queue.
        let next_delivery_at = queue.delivered_at.map_or(Time::ZERO, |time| {
            time + self.config.block_interval + ACKNOWLEDGEMENT_SPREAD + self.get_local_delay()
        });
        let stopped_at = next_delivery_at.clamp(late_at, late_at + MAX_QUEUE_TIME);
        let silent_at = queue
            .get_silence_start()
            .map(|time| time + self.get_acceptance_timeout(validator));
        let overtaken_at = evidence.detector.get_overtaking_time(oldest_time);
        let permitted_at = self.moves.get_token_time(now, get_drop_time(queue));
        let overtaken_at = overtaken_at.map(|time| time.max(permitted_at));
        let refill_at = evidence.hedge_limiter.get_refill_time(1, now);
        let overdue_at = silent_at.map_or(stopped_at, |time| time.min(stopped_at));
        Some(Deadlines {
            silent_at,
            overdue_at,
            hedge_at: overdue_at
                .max(evidence.next_hedge_at)
                .max(refill_at.unwrap_or_default()),
            replace_at: overtaken_at
                .filter(|_| self.get_primary() == Some(validator))
                .map(|time| time.max(late_at).max(self.get_suspicion_time(now))),
            move_at: overtaken_at.map(|time| time.max(stopped_at).max(evidence.next_move_at)),
        })
    }

    pub(super) fn get_failover_deadline(&self, now: Time) -> Option<Time> {
        let queues = self.queues.iter();
        queues
            .filter_map(|(&validator, queue)| self.get_deadlines(now, validator, queue))
            .flat_map(|times| [Some(times.hedge_at), times.replace_at, times.move_at])
            .flatten()
            .min()
    }

    /// C4. Whether `validator` is silent, or has stopped delivering its late batches.
    pub(super) fn is_overdue(&self, now: Time, validator: ValidatorId) -> bool {
        let queue = self.queues.get(&validator);
        let deadlines = queue.and_then(|queue| self.get_deadlines(now, validator, queue));
        deadlines.is_some_and(|deadlines| deadlines.overdue_at <= now)
    }

    pub(super) fn has_late_batch(&self, now: Time) -> bool {
        self.queues.values().any(|queue| self.is_late(now, queue))
    }

    fn is_late(&self, now: Time, queue: &IngressQueue) -> bool {
        let oldest_time = queue.get_oldest_time();
        oldest_time.is_some_and(|time| time + self.get_finality_timeout() <= now)
    }

    /// Whether `validator` has neither a late batch, nor declined one recently.
    fn has_no_backlog(&self, now: Time, validator: ValidatorId) -> bool {
        let queue = self.queues.get(&validator);
        !self.validators.has_declined_recently(now, validator)
            && !queue.is_some_and(|queue| self.is_late(now, queue))
    }

    /// Whether a batch that another validator has accepted may be sent to `validator` too.
    fn accepts_late_batches(&self, now: Time, validator: ValidatorId) -> bool {
        !self.moves.is_overloaded(now) || self.has_no_backlog(now, validator)
    }

    /// Whether the primary has batches, and none of them is late.
    pub fn expects_acknowledgement(&self, now: Time) -> bool {
        let queue = self.get_primary().and_then(|id| self.queues.get(&id));
        let oldest_time = queue.and_then(IngressQueue::get_oldest_time);
        oldest_time.is_some_and(|time| now < time + self.get_finality_timeout())
    }

    pub(super) fn review_queues(&mut self, now: Time) {
        self.evidence.detector.advance_time(now);
        let is_due = |time: Option<Time>| time.is_some_and(|time| time <= now);
        for validator in Vec::from_iter(self.queues.keys().copied()) {
            while let Some(queue) = self.queues.get(&validator)
                && let Some(deadlines) = self.get_deadlines(now, validator, queue)
            {
                if is_due(deadlines.replace_at) {
                    self.suspect_validator(now, validator);
                } else if is_due(deadlines.move_at) {
                    self.move_oldest_batch(now, validator);
                } else if deadlines.hedge_at <= now {
                    self.hedge_batches(now, validator, is_due(deadlines.silent_at));
                } else {
                    break;
                }
            }
        }
    }

    /// Gives `validator` no new batches, if the rate limit permits that.
    fn suspect_validator(&mut self, now: Time, validator: ValidatorId) {
        if self.admit_suspicion(now) {
            self.validators
                .record_failure(now, validator, Failure::Faulty);
            self.run_health_checks(now);
        }
    }

    /// C5. Another validator has accepted a request that the client sent at `sent_at`. If
    /// `validator` was silent by then, the cause is neither a stall nor the client's own delay.
    pub(super) fn replace_silent_validator(
        &mut self,
        now: Time,
        validator: ValidatorId,
        sent_at: Time,
    ) {
        let queue = self.queues.get(&validator);
        let silence_start = queue.and_then(IngressQueue::get_silence_start);
        if silence_start.is_some_and(|time| time <= sent_at.saturating_sub(ACCEPTANCE_TIMEOUT))
            && self.admit_suspicion(now)
        {
            self.evidence.hedging_since = None;
            self.handle_failure(now, validator, Failure::Down);
        }
    }

    pub(super) fn handle_stall_report(&mut self, now: Time, id: AttemptId) {
        self.validators.record_not_ready(now, id.validator);
        if let Some(queue) = self.queues.get_mut(&id.validator) {
            queue.record_stall();
        }
        if let Some(submission) = self.submissions.get(&id.submission)
            && submission
                .list_open_attempts()
                .any(|other| other.is_accepted)
        {
            self.replace_silent_validator(now, id.validator, now);
        }
    }

    /// Returns the proven backup, and then all members. Those come last that have not delivered the
    /// oldest batch of an overdue primary either.
    pub(super) fn list_backups(&self, now: Time) -> impl Iterator<Item = ValidatorId> + use<> {
        let proven = self.evidence.proven_backup.into_iter();
        let mut backups = Vec::from_iter(proven.chain(self.list_members(now)));
        if let Some(primary) = self.get_primary()
            && self.is_overdue(now, primary)
            && let Some((_, id)) = self.queues[&primary].batches.first()
        {
            let is_late = |attempt: &Attempt| {
                attempt.is_open && attempt.sent_at + self.get_finality_timeout() <= now
            };
            let oldest = &self.submissions[id];
            backups.sort_by_key(|&backup| oldest.find_attempt(backup).is_some_and(is_late));
        }
        backups.into_iter()
    }

    /// A recent decline excludes a backup only while the client has a backlog, so that copies resume afterwards (C1).
    pub(super) fn select_backup(&self, now: Time, submission: &Submission) -> Option<ValidatorId> {
        let has_backlog = self.retries.peek(now).is_some() || self.has_late_batch(now);
        let is_usable = |&validator: &ValidatorId| {
            submission.find_attempt(validator).is_none()
                && self.is_healthy(now, validator)
                && self.validators.has_capacity(now, validator)
                && (!has_backlog || self.accepts_late_batches(now, validator))
        };
        self.list_backups(now).find(is_usable)
    }

    /// C5. The batch goes to a backup, because a new primary has proven nothing yet.
    fn move_oldest_batch(&mut self, now: Time, validator: ValidatorId) {
        let &(_, id) = self.queues[&validator].batches.first().expect("it is late");
        let earns_moves =
            !self.moves.is_overloaded(now) || get_drop_time(&self.queues[&validator]) <= now;
        if self.evidence.proven_backup == Some(validator) {
            self.evidence.proven_backup = None;
        }
        if self.is_healthy(now, validator) {
            self.suspect_validator(now, validator);
        }
        let submission = &self.submissions[&id];
        let next_attempt_at = submission.get_next_attempt_time();
        if now < next_attempt_at {
            return self.set_position(id, Position::Scheduled(next_attempt_at));
        }
        let is_eligible = |other| other != validator && !self.moves.is_overloaded(now);
        let target = self
            .select_backup(now, submission)
            .or_else(|| self.select_validator(now, submission, is_eligible));
        let Some(target) = target else {
            self.evidence.next_move_at = now + SELECTION_INTERVAL;
            return;
        };
        self.moves.consume_token(now);
        self.assign_submission(now, id, target);
        let attempt = self.get_submission(id).attempts.last_mut();
        attempt.expect("an attempt has started").earns_moves = earns_moves;
    }

    /// C4. Sends the newest late batches of `validator` to others, because their execution
    /// overtakes all older ones.
    fn hedge_batches(&mut self, now: Time, validator: ValidatorId, is_silent: bool) {
        let timeout = self.get_finality_timeout();
        let last_time = match is_silent {
            true => Time::MAX,
            false => now.saturating_sub(timeout),
        };
        let batches = &self.queues[&validator].batches;
        let late_batches = batches.range(..=(last_time, self.next_id)).rev();
        let mut candidates = Vec::from_iter(late_batches.take(HEDGE_CANDIDATE_COUNT).copied());
        let get_attempt_time = |id| self.submissions[id].get_next_attempt_time();
        let earliest_at = candidates.iter().map(|(_, id)| get_attempt_time(id)).min();
        if let Some(time) = earliest_at.filter(|&time| now < time) {
            self.evidence.next_hedge_at = time;
            return;
        }
        // An interval without any hedge ends the series.
        let is_repeated = now < self.evidence.next_hedge_at + timeout;
        let since = self.evidence.hedging_since.filter(|_| is_repeated);
        if since.is_some() {
            // The backups may be faulty too.
            self.validators.replace_backups(now);
        }
        self.evidence.hedging_since = since.or(Some(now));
        let interval = since.map_or(Duration::ZERO, |time| (now - time) / 2);
        self.evidence.next_hedge_at = now + interval.min(MAX_HEDGE_INTERVAL).max(timeout / 2);
        self.evidence.hedge_limiter.consume_tokens(1, now);
        let members = self.list_members(now);
        let mut targets = members.clone();
        targets.retain(|&other| other != validator && self.accepts_late_batches(now, other));
        if since.is_some() {
            targets.reverse();
        }
        for _ in 0..HEDGES_PER_ROUND {
            candidates.retain(|(_, id)| self.submissions[id].get_next_attempt_time() <= now);
            let get_hedge_count = |(_, id): &&(_, SubmissionId)| self.submissions[id].hedge_count;
            let Some(&(time, id)) = candidates.iter().min_by_key(get_hedge_count) else {
                return;
            };
            let submission = &self.submissions[&id];
            let index = targets
                .iter()
                .position(|&other| submission.find_attempt(other).is_none());
            let target = index.map(|index| targets.remove(index));
            let is_member = |other| {
                other != validator
                    && (members.len() < 2 || members.contains(&other))
                    && self.accepts_late_batches(now, other)
            };
            let Some(target) = target.or_else(|| self.select_validator(now, submission, is_member))
            else {
                return;
            };
            self.start_attempt(now, id, target, Action::Submit);
            let submission = self.get_submission(id);
            submission.hedge_count += 1;
            submission.overtaking_bound = time;
        }
    }

    /// C5. The attempt `id` has ended with the proof of an execution.
    pub(super) fn handle_execution(&mut self, now: Time, id: AttemptId, is_new: bool) {
        let Some(submission) = self.take_submission(id.submission) else {
            return;
        };
        // A newly connected validator is often prompt at first, which must not pay for the next one.
        if now <= submission.started_at + self.get_timely_latency() && !self.has_late_batch(now) {
            self.validators.budget.earn_token();
        }
        let (Some(first_validator), Some(last_attempt)) =
            (submission.first_validator, submission.attempts.last())
        else {
            return;
        };
        let (is_hedged, is_exclusive) =
            (submission.hedge_count > 0, submission.attempts.len() == 1);
        if let Some(queue) = self.queues.get_mut(&id.validator) {
            queue.record_answer(now);
            if is_new && is_exclusive {
                let is_in_order = Some(submission.overtaking_bound) < queue.get_oldest_time();
                queue.served_at = Some(now);
                queue.delivered_at = is_in_order.then_some(now);
            }
        }
        // The batches of a backlog can overtake each other by as much as they are late.
        let lateness = now.saturating_sub(last_attempt.sent_at + self.get_finality_timeout());
        if is_new || is_hedged {
            let bound = submission.overtaking_bound.saturating_sub(lateness);
            self.evidence.detector.record_execution(now, bound);
        }
        let backup = last_attempt.id.validator;
        // A moved batch was the oldest of its queue, so its first validator may have delivered it.
        if lateness.is_zero()
            && (is_exclusive || is_hedged)
            && self.has_no_backlog(now, backup)
            && self.has_late_batch(now)
        {
            self.moves.earn_tokens(self.submissions.len());
        }
        if is_hedged && (lateness.is_zero() || !self.moves.is_overloaded(now)) {
            self.evidence.hedging_since = None;
        }
        // With several hedges, any of them may have delivered it.
        let is_proof = submission.hedge_count == 1
            || (is_hedged && self.evidence.proven_backup.is_none())
            || (is_new && is_exclusive && self.get_primary() != Some(id.validator));
        if is_proof
            && lateness.is_zero()
            && self.evidence.proven_backup.replace(backup) != Some(backup)
        {
            self.validators.keep_backup(now, backup);
        }
        if self.get_primary() != Some(first_validator) {
            return;
        }
        if id.validator == first_validator {
            self.evidence.missing_primary = None;
        } else if lateness.is_zero()
            // The order in which a late client reads two answers says nothing about their senders.
            && !self.validators.is_client_late
            && self.evidence.missing_primary.replace(first_validator) == Some(first_validator)
        {
            self.suspect_validator(now, first_validator);
        }
    }
}
