//! Decides when a submission starts another attempt, and when the answers are conclusive.
//!
//! An attempt is *active* until it is overdue or its validator fails. An inactive attempt stays
//! open and may still succeed, but another validator gets the batch too.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, poll_fn};
use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_types::{Height, ValidatorId};

use super::attempt::{Acceptance, Answer};
use super::{LONG_POLL_TIME, Target};
use crate::endpoint::Endpoint;
use crate::hedge::{find_most_common, is_validator_specific};
use crate::retry::{RetryState, compute_backoff};
use crate::{ClientError, SubmitError};

/// Added to the block interval: the time to reach a leader and finalize a block across continents.
const FINALITY_ALLOWANCE: Duration = Duration::from_millis(350);
/// The finality timeout is at least this multiple of the mean latency, so that a network that is
/// slow for every batch does not get every batch twice.
const LATENCY_TIMEOUT_FACTOR: f64 = 1.7;
/// The number of samples over which the mean latency decays.
const LATENCY_SAMPLE_COUNT: u32 = 256;
/// The finality timeout doubles up to this multiple of its initial value.
const MAX_FINALITY_BACKOFF_FACTOR: u32 = 16;
/// Beyond this, the least promising inactive attempt is cancelled.
const MAX_INACTIVE_ATTEMPTS: usize = 2;
/// Extends the acceptance timeout of the second attempt, and doubles for each further one.
const MIN_ACCEPTANCE_BACKOFF: Duration = Duration::from_millis(25);
const MAX_ACCEPTANCE_BACKOFF: Duration = Duration::from_secs(8);
/// The delay before asking a validator again that answered without a terminal status.
const REPEAT_DELAY: Duration = Duration::from_millis(250);

/// Exceeds the difference between validators' delays in forwarding a batch to a leader.
const REORDERING_MARGIN: Duration = Duration::from_millis(150);
/// Exceeds the difference between the times at which validators acknowledge the same block.
const ACKNOWLEDGEMENT_SPREAD: Duration = Duration::from_millis(200);
/// How often a batch older than the block interval checks whether a later one is already final.
const REORDERING_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Written by an attempt's future and read by the scheduler.
#[derive(Default)]
struct Progress {
    acceptance: OnceLock<Acceptance>,
    has_validator_failed: AtomicBool,
}

struct Attempt<'a> {
    endpoint: Arc<Endpoint>,
    future: BoxFuture<'a, Result<Answer, ClientError>>,
    progress: Arc<Progress>,
    started_at: Instant,
    acceptance_deadline: Instant,
    finality_deadline: Instant,
    /// Only the first accepted attempt is checked: a batch that is late again is the likely cause.
    reordering_check_at: Option<Instant>,
    /// When a later batch was first seen to be final.
    reordered_at: Option<Instant>,
    is_active: bool,
}

impl Attempt<'_> {
    fn get_acceptance(&self) -> Option<Acceptance> {
        self.progress.acceptance.get().copied()
    }

    fn has_validator_failed(&self) -> bool {
        self.progress.has_validator_failed.load(Ordering::Relaxed)
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.is_active.then(|| match self.get_acceptance() {
            _ if self.has_validator_failed() => self.started_at,
            Some(_) => self
                .reordering_check_at
                .map_or(self.finality_deadline, |time| {
                    time.min(self.finality_deadline)
                }),
            None => self.acceptance_deadline,
        })
    }
}

type Resolution = Result<Execution, SubmitError>;

pub(super) struct Submission<'a> {
    target: &'a Target<'a>,
    retry: RetryState<'a>,
    attempts: Vec<Attempt<'a>>,
    next_attempt_at: Instant,
    acceptance_timeout_count: u32,
    finality_timeout_count: u32,
    /// Refusals from below this height, which the caller has already seen, do not count.
    min_height: Height,
    /// Whether an attempt that has ended was accepted.
    was_accepted: bool,
    expiry_reporters: Vec<ValidatorId>,
    /// The validators that report the batch itself as invalid.
    invalidity_reporters: Vec<ValidatorId>,
    /// One error per validator that is not asked again.
    refusals: Vec<ClientError>,
}

impl<'a> Submission<'a> {
    pub fn new(target: &'a Target<'a>, first_validator: Option<ValidatorId>) -> Self {
        let client = &target.client;
        client.shared.budgets.speculation.record_request();
        client.shared.budgets.failover.record_request();
        Self {
            target,
            retry: RetryState::new(&client.shared.pool, first_validator),
            attempts: Vec::new(),
            next_attempt_at: Instant::now(),
            acceptance_timeout_count: 0,
            finality_timeout_count: 0,
            min_height: client.min_height(),
            was_accepted: false,
            expiry_reporters: Vec::new(),
            invalidity_reporters: Vec::new(),
            refusals: Vec::new(),
        }
    }

    pub async fn resolve_status(mut self, timeout: Duration) -> Resolution {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        let resolution = poll_fn(|context| {
            loop {
                // Responses come before deadlines, so that a delayed task does not hedge needlessly.
                if let Some(resolution) = self.poll_attempts(context) {
                    return Poll::Ready(resolution);
                }
                let now = Instant::now();
                self.handle_deadlines(now);
                if self.start_attempts(now) {
                    continue;
                }
                let wake_at = self.get_wake_time().into();
                if timer.deadline() != wake_at {
                    timer.as_mut().reset(wake_at);
                }
                std::task::ready!(timer.poll_unpin(context));
            }
        });
        let result = tokio::time::timeout(timeout, resolution).await;
        result.unwrap_or_else(|_| {
            Err(SubmitError::Unresolved {
                key: self.target.key,
                cause: self.retry.build_timeout_error(timeout),
            })
        })
    }

    fn poll_attempts(&mut self, context: &mut Context<'_>) -> Option<Resolution> {
        let mut index = 0;
        while let Some(attempt) = self.attempts.get_mut(index) {
            let Poll::Ready(result) = attempt.future.poll_unpin(context) else {
                index += 1;
                continue;
            };
            let attempt = self.attempts.remove(index);
            if let Some(resolution) = self.handle_result(&attempt, result) {
                return Some(resolution);
            }
        }
        None
    }

    /// Whether fewer attempts are active than needed. Parallelism doubles with each round of
    /// reports that await confirmation, so one false report causes one more request.
    fn needs_attempt(&self) -> bool {
        let report_count = self
            .expiry_reporters
            .len()
            .max(self.invalidity_reporters.len());
        let parallelism = match report_count {
            0 => 1,
            _ => self
                .target
                .client
                .get_confirmation_count()
                .saturating_sub(report_count)
                .clamp(1, report_count),
        };
        self.attempts
            .iter()
            .filter(|attempt| attempt.is_active)
            .count()
            < parallelism
    }

    fn get_wake_time(&self) -> Instant {
        let deadlines = self.attempts.iter().filter_map(Attempt::get_deadline);
        deadlines
            .chain(self.needs_attempt().then_some(self.next_attempt_at))
            .min()
            .expect("an attempt is active or needed")
    }

    /// Returns whether any attempt started.
    fn start_attempts(&mut self, now: Instant) -> bool {
        let previous_count = self.attempts.len();
        while self.next_attempt_at <= now && self.needs_attempt() {
            match self.retry.select_endpoint() {
                Some(endpoint) => self.attempts.push(self.build_attempt(endpoint, now)),
                None => self.next_attempt_at = self.retry.defer_selection(),
            }
        }
        self.attempts.len() > previous_count
    }

    fn build_attempt(&self, endpoint: Arc<Endpoint>, now: Instant) -> Attempt<'a> {
        let target = self.target;
        let progress = Arc::new(Progress::default());
        let future = {
            let (endpoint, progress) = (endpoint.clone(), progress.clone());
            async move {
                let mut attempt = pin!(target.run_attempt(&endpoint, &progress.acceptance));
                tokio::select! {
                    biased;
                    result = &mut attempt => return result,
                    () = endpoint.wait_for_failure() => progress.has_validator_failed.store(true, Ordering::Relaxed),
                }
                attempt.await
            }
        };
        let response_timeout = endpoint.health().get_response_timeout();
        let backoff = self
            .acceptance_timeout_count
            .checked_sub(1)
            .map_or(Duration::ZERO, |exponent| {
                compute_backoff(MIN_ACCEPTANCE_BACKOFF, exponent, MAX_ACCEPTANCE_BACKOFF)
            });
        let sent_at = now + target.request.service_time;
        Attempt {
            endpoint,
            future: future.boxed(),
            progress,
            started_at: now,
            acceptance_deadline: sent_at + response_timeout + backoff,
            finality_deadline: sent_at + self.get_finality_timeout(),
            reordering_check_at: (target.batch.is_some() && self.finality_timeout_count == 0)
                .then(|| sent_at + self.get_block_interval()),
            reordered_at: None,
            is_active: true,
        }
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.target.client.genesis().parameters().block_interval_ms)
    }

    fn get_min_finality_timeout(&self) -> Duration {
        self.get_block_interval() + FINALITY_ALLOWANCE
    }

    fn get_finality_timeout(&self) -> Duration {
        let minimum = self.get_min_finality_timeout();
        let mean_latency = *self.target.client.shared.mean_latency.lock();
        let initial = mean_latency.mul_f64(LATENCY_TIMEOUT_FACTOR).max(minimum);
        self.finality_timeout_count
            .checked_sub(1)
            .map_or(initial, |exponent| {
                compute_backoff(initial, exponent, initial * MAX_FINALITY_BACKOFF_FACTOR)
            })
    }

    fn handle_deadlines(&mut self, now: Instant) {
        for index in 0..self.attempts.len() {
            if self.attempts[index]
                .get_deadline()
                .is_some_and(|deadline| deadline <= now)
            {
                self.handle_overdue_attempt(index, now);
            }
        }
        while self
            .attempts
            .iter()
            .filter(|attempt| !attempt.is_active)
            .count()
            > MAX_INACTIVE_ATTEMPTS
        {
            let get_rank = |&index: &usize| {
                (
                    self.attempts[index].is_active,
                    self.attempts[index].get_acceptance().is_some(),
                )
            };
            let index = (0..self.attempts.len())
                .min_by_key(get_rank)
                .expect("attempts is not empty");
            let attempt = self.attempts.remove(index);
            self.was_accepted |= attempt.get_acceptance().is_some();
            self.retry
                .allow_retry(attempt.endpoint.validator, REPEAT_DELAY);
        }
    }

    fn handle_overdue_attempt(&mut self, index: usize, now: Instant) {
        let is_dropped = self.is_reordered(&self.attempts[index]) && {
            let attempt = &mut self.attempts[index];
            let confirmed_at = *attempt.reordered_at.get_or_insert(now) + ACKNOWLEDGEMENT_SPREAD;
            now >= confirmed_at.min(attempt.finality_deadline)
        };
        let attempt = &self.attempts[index];
        match attempt.get_acceptance() {
            _ if attempt.has_validator_failed() => {}
            None => {
                self.acceptance_timeout_count += 1;
                attempt.endpoint.record_timeout(attempt.started_at);
            }
            Some(_) if is_dropped => {
                self.finality_timeout_count += 1;
                let client = &self.target.client;
                client
                    .shared
                    .pool
                    .suspect_endpoint(&attempt.endpoint, client.validator_set().max_faulty());
            }
            Some(_) if now < attempt.finality_deadline => {
                self.attempts[index].reordering_check_at = Some(now + REORDERING_CHECK_INTERVAL);
                return;
            }
            Some(acceptance) => {
                self.finality_timeout_count += 1;
                let mut health = attempt.endpoint.health();
                if self.target.batch.is_some() && !health.has_delivered_since(acceptance.time) {
                    health.mark_slow(now);
                }
            }
        }
        let has_failed = attempt.has_validator_failed() || {
            let health = attempt.endpoint.health();
            !health.is_available(now) || health.is_suspected(now)
        };
        let budgets = &self.target.client.shared.budgets;
        let budget = if has_failed {
            &budgets.failover
        } else {
            &budgets.speculation
        };
        let last_delivery_at = *self.target.client.shared.last_delivery_at.lock();
        if let Some(time) =
            last_delivery_at.and_then(|time| time.checked_sub(self.get_min_finality_timeout()))
        {
            self.retry.prefer_deliveries_since(time);
        }
        let deadline = now + self.get_finality_timeout();
        let attempt = &mut self.attempts[index];
        // Without a token, the attempt stays active until the next deadline.
        attempt.is_active = !budget.take_token(now);
        attempt
            .progress
            .has_validator_failed
            .store(false, Ordering::Relaxed);
        (attempt.acceptance_deadline, attempt.finality_deadline) = (deadline, deadline);
        attempt.reordering_check_at = None;
    }

    /// Whether a batch submitted well after `attempt` is final, which rules out a stall, although
    /// no later batch became final through the validator of `attempt`.
    fn is_reordered(&self, attempt: &Attempt<'_>) -> bool {
        let Some(acceptance) = attempt.get_acceptance() else {
            return false;
        };
        let forwarded_at = acceptance.time + self.target.request.service_time + REORDERING_MARGIN;
        attempt.reordering_check_at.is_some()
            && *self.target.client.shared.last_delivery_at.lock() > Some(forwarded_at)
            && !attempt
                .endpoint
                .health()
                .has_delivered_since(acceptance.time)
    }

    fn handle_result(
        &mut self,
        attempt: &Attempt<'_>,
        result: Result<Answer, ClientError>,
    ) -> Option<Resolution> {
        let validator = attempt.endpoint.validator;
        match result {
            Ok(Answer::Executed(execution)) => {
                self.record_delivery(attempt, &execution);
                return Some(Ok(execution));
            }
            Ok(Answer::Expired) => self.expiry_reporters.push(validator),
            Ok(Answer::NotFinal) if attempt.started_at.elapsed() >= LONG_POLL_TIME / 2 => {
                self.retry.allow_retry(validator, Duration::ZERO)
            }
            Ok(Answer::NotFinal) => {
                self.retry.allow_retry(validator, REPEAT_DELAY);
                self.next_attempt_at = self.retry.compute_failover_time();
            }
            Err(error) => self.handle_error(&attempt.endpoint, error),
        }
        self.was_accepted |= attempt.get_acceptance().is_some();
        self.find_failure().map(Err)
    }

    fn record_delivery(&self, attempt: &Attempt<'_>, execution: &Execution) {
        let shared = &self.target.client.shared;
        for endpoint in self
            .invalidity_reporters
            .iter()
            .chain(&self.expiry_reporters)
            .filter_map(|&validator| shared.pool.find_endpoint(validator))
        {
            endpoint.mark_suspected();
        }
        // A repeated or hedged batch may have reached its block through another validator.
        if let Some(acceptance) = attempt.get_acceptance()
            && acceptance.finalized_height < execution.height
            && self.target.batch.is_some()
            && !self.is_accepted()
        {
            attempt
                .endpoint
                .health()
                .record_delivery(attempt.started_at);
            let latency = attempt
                .started_at
                .elapsed()
                .min(2 * self.get_min_finality_timeout());
            let mut mean_latency = shared.mean_latency.lock();
            *mean_latency =
                (*mean_latency * (LATENCY_SAMPLE_COUNT - 1) + latency) / LATENCY_SAMPLE_COUNT;
            let mut last_delivery_at = shared.last_delivery_at.lock();
            *last_delivery_at = last_delivery_at.max(Some(attempt.started_at));
        }
    }

    fn is_accepted(&self) -> bool {
        self.was_accepted
            || self
                .attempts
                .iter()
                .any(|attempt| attempt.get_acceptance().is_some())
    }

    fn handle_error(&mut self, endpoint: &Endpoint, error: ClientError) {
        let is_definitive = match &error {
            ClientError::Api { response, .. } if is_validator_specific(response.code) => true,
            // A batch from the future becomes valid by itself, and one that a validator accepted
            // may execute, so both end only as final or expired.
            ClientError::Api { response, .. } => {
                !response.code.is_retryable()
                    && response.code != ErrorCode::BatchNotYetValid
                    && response.finalized_height >= Some(self.min_height)
                    && !self.is_accepted()
            }
            _ => false,
        };
        if !is_definitive {
            self.next_attempt_at = self.retry.record_failure(endpoint, error);
            return;
        }
        if !error.code().is_some_and(is_validator_specific) {
            self.invalidity_reporters.push(endpoint.validator);
        }
        endpoint.record_error(&error);
        self.retry.set_last_error(error.clone());
        self.refusals.push(error);
    }

    /// Returns the error that the answers so far establish.
    fn find_failure(&self) -> Option<SubmitError> {
        let (client, key) = (&self.target.client, self.target.key);
        let (validators, required) = (client.validator_set(), client.get_confirmation_count());
        let count_members = |reporters: &[ValidatorId]| {
            reporters
                .iter()
                .filter(|&&id| validators.find_member(id).is_some())
                .count()
        };
        let expiry_count = count_members(&self.expiry_reporters);
        if expiry_count >= required {
            return Some(SubmitError::Expired(key));
        }
        let is_exhausted = self.expiry_reporters.len() + self.refusals.len()
            >= client.shared.pool.list_endpoints().len();
        let is_invalid =
            count_members(&self.invalidity_reporters) >= required && !self.is_accepted();
        if !is_exhausted && !is_invalid {
            return None;
        }
        // A batch that is old enough to be expired or pruned may have executed earlier.
        let is_old = !self.expiry_reporters.is_empty()
            || self
                .refusals
                .iter()
                .any(|error| error.code() == Some(ErrorCode::HistoryPruned));
        let is_refused = self.target.batch.is_some() && !self.is_accepted() && !is_old;
        Some(match find_most_common(&self.refusals).cloned() {
            Some(cause) if is_refused => SubmitError::Refused { key, cause },
            Some(cause) if expiry_count == 0 => SubmitError::Unresolved { key, cause },
            _ => SubmitError::Unresolved {
                key,
                cause: ClientError::Unconfirmed {
                    actual: expiry_count,
                    required,
                },
            },
        })
    }
}

#[cfg(test)]
mod tests;
