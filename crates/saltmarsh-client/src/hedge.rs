//! Runs one read across validators: failover on errors, and a hedged request when one is overdue.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::Fuse;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use saltmarsh_api::ErrorCode;
use saltmarsh_dispatch::Failure;
use saltmarsh_types::ValidatorId;
use tokio::time::Instant;

use crate::backoff::get_retry_delay;
use crate::confirmation::{Confirmation, Demand};
use crate::endpoint::Endpoint;
use crate::outage::Outages;
use crate::retry::RetryState;
use crate::{Client, ClientError, Request, Response};

/// Failures that end a read of data that one validator claims to exist.
const MAX_SOURCE_FAILURES: usize = 3;
/// An overdue validator that answers no health check within this time is not waited for.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A read is hedged after this time plus two round trips.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The round trip of a validator that has not answered yet, and the limit for all others.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(250);
/// Each hedged request of a read waits this much longer than the previous one.
const HEDGE_DELAY_INCREMENT: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ReadPolicy {
    pub confirmation: Confirmation,
    /// The validator that is asked first.
    pub preferred: Option<ValidatorId>,
    /// Whether `preferred` claims to have the result. The claim may be false, so few other
    /// validators are asked, and their errors confirm nothing.
    pub is_claimed: bool,
}

impl From<Confirmation> for ReadPolicy {
    fn from(confirmation: Confirmation) -> Self {
        Self {
            confirmation,
            ..Self::default()
        }
    }
}

impl ReadPolicy {
    /// Returns the policy for data that `source` claims to exist.
    pub fn for_source(source: ValidatorId) -> Self {
        Self {
            preferred: Some(source),
            is_claimed: true,
            ..Self::default()
        }
    }
}

/// Whether `code` depends on one validator's configuration, so that it says nothing about others.
pub(crate) fn is_validator_specific(code: ErrorCode) -> bool {
    is_access_error(code) || code == ErrorCode::HistoryPruned
}

pub(crate) fn is_access_error(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Unauthenticated | ErrorCode::Forbidden)
}

/// The state of one read within one epoch.
struct Race<'a, T> {
    retry: RetryState<'a>,
    /// The validators whose statements count, in ascending order.
    confirming: Vec<ValidatorId>,
    /// Whether only those are asked.
    needs_confirmation: bool,
    confirmation: Confirmation,
    /// The count that the policy requires if no endpoint is down.
    configured_count: usize,
    max_faulty: usize,
    outages: Outages,
    results: Vec<T>,
    /// Of confirming validators, unless the client has no other endpoints.
    definitive_errors: Vec<ClientError>,
}

impl<T> Race<'_, T> {
    /// Returns the number of confirming validators without those that the read can omit.
    fn count_remaining(&self) -> usize {
        let remaining_count = self
            .outages
            .count_remaining(&self.confirming, self.max_faulty);
        remaining_count.min(self.confirming.len())
    }

    fn get_required_count(&self) -> usize {
        match self.confirmation {
            Confirmation::Full => self.configured_count,
            _ => self.configured_count.min(self.count_remaining().max(1)),
        }
    }

    /// Checks the confirming validators whose absence delays a result or an error.
    fn check_outages(&mut self, client: &Client, timely: &[TimelyAttempt]) {
        if self.confirmation == Confirmation::Full
            || (!self.needs_confirmation && self.definitive_errors.is_empty())
        {
            return;
        }
        for &validator in &self.confirming {
            if !timely
                .iter()
                .any(|attempt| attempt.endpoint.validator == validator)
                && let Some(endpoint) = client.shared.dispatch.pool.find_endpoint(validator)
            {
                self.outages
                    .start_check(client, self.confirming.len(), endpoint);
            }
        }
    }

    fn select_endpoint(&mut self) -> Option<Arc<Endpoint>> {
        self.retry.select_endpoint(|validator| {
            !self.needs_confirmation || self.confirming.binary_search(&validator).is_ok()
        })
    }

    /// Returns the error that ends the read if no further validator answers. There is one if an honest
    /// validator has stated it, or if too few validators remain for a result.
    fn find_refusal(&self, client: &Client, has_timed_out: bool) -> Option<ClientError> {
        // One follower's refusal says nothing about another, whose first health check can still be open.
        if self.confirming.is_empty() && !has_timed_out && self.retry.has_unchecked_endpoint() {
            return None;
        }
        let is_unconfirmable =
            self.definitive_errors.len() + self.configured_count > self.confirming.len();
        // Validators for which the client has no token say nothing about the others.
        let mut errors = self.definitive_errors.clone();
        errors.retain(|error| {
            !matches!(error, ClientError::Api { validator, response }
                if is_access_error(response.code) && !client.shared.dispatch.pool.has_access(*validator))
        });
        let Some(error) = find_most_common(&errors) else {
            return self
                .definitive_errors
                .first()
                .filter(|_| is_unconfirmable)
                .cloned();
        };
        let is_untrusted = matches!(error, ClientError::Api { validator, .. } if client.is_untrusted_follower(*validator));
        let actual = if is_untrusted {
            0
        } else {
            count_matches(&errors, error)
        };
        let mut required = client.get_required_count(Confirmation::Configured);
        // A validator that is down may be the only one that has the history, or accepts the token.
        if !error.code().is_some_and(is_validator_specific) {
            required = required.min(self.count_remaining().max(1));
        }
        let is_exhausted = has_timed_out || !self.retry.has_untried_validator(&self.confirming);
        if actual < required && !error.code().is_some_and(is_validator_specific) {
            return (is_unconfirmable && is_exhausted)
                .then_some(ClientError::Unconfirmed { actual, required });
        }
        (is_unconfirmable || (is_exhausted && actual >= required)).then(|| error.clone())
    }
}

/// Returns whether any of `endpoints` answers a health check in time.
async fn probe_endpoints(endpoints: Vec<Arc<Endpoint>>) -> bool {
    let checks = endpoints.iter().map(|endpoint| endpoint.check_health());
    let mut checks = FuturesUnordered::from_iter(checks);
    let find_healthy = async {
        while let Some(health) = checks.next().await {
            if health.is_some() {
                return true;
            }
        }
        false
    };
    tokio::time::timeout(PROBE_TIMEOUT, find_healthy).await == Ok(true)
}

/// An attempt for which no hedged request has been sent.
struct TimelyAttempt {
    endpoint: Arc<Endpoint>,
    started_at: Instant,
    deadline: Instant,
}

impl Client {
    /// Returns the first result of `check_response` that is `Ok`.
    pub(crate) async fn execute_read<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        check_response: impl Fn(Response) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        Ok(self
            .collect_responses(request, policy, check_response)
            .await?
            .swap_remove(0))
    }

    /// Returns results from as many validators as `policy` requires; one if the client is pinned.
    pub(crate) async fn collect_responses<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        check_response: impl Fn(Response) -> F,
    ) -> Result<Vec<T>, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let get_demand = |results: &[T], required_count: usize| {
            Demand::Required(required_count.saturating_sub(results.len()))
        };
        let (results, _) = self
            .collect_on_demand(request, policy, check_response, get_demand)
            .await?;
        Ok(results)
    }

    /// Collects results from different validators until `get_demand` asks for no more. That also gets
    /// the number of validators that `policy` requires, which is returned with the results.
    pub(crate) async fn collect_on_demand<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        check_response: impl Fn(Response) -> F,
        get_demand: impl Fn(&[T], usize) -> Demand,
    ) -> Result<(Vec<T>, usize), ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let result = tokio::select! {
            biased;
            error = self.shared.finality.binding.wait_for_replacement() => Err(error),
            result = self.run_read(request, policy, check_response, get_demand) => result,
        };
        self.check_chain().and(result)
    }

    async fn run_read<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        check_response: impl Fn(Response) -> F,
        get_demand: impl Fn(&[T], usize) -> Demand,
    ) -> Result<(Vec<T>, usize), ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let (dispatch, options) = (&self.shared.dispatch, &self.shared.options);
        let timeout = options.read_timeout.saturating_add(request.service_time);
        if let Some(validator) = self.pinned_validator {
            let read = async {
                let response = self.send_pinned_request(validator, request, policy).await?;
                Ok((vec![check_response(response).await?], 1))
            };
            let result = tokio::time::timeout(timeout, read).await;
            return result
                .unwrap_or_else(|_| Err(dispatch.pool.build_timeout_error(timeout, None)));
        }
        let started_at = Instant::now();
        let get_remaining_time = || timeout.saturating_sub(started_at.elapsed());
        let needs_confirmation = policy.confirmation == Confirmation::Full
            || (policy.confirmation == Confirmation::Configured && options.verify_proofs);
        loop {
            if needs_confirmation {
                self.confirm_epoch(get_remaining_time()).await?;
            }
            let epoch = self.validator_set().epoch();
            let has_outdated_url = dispatch.pool.has_outdated_url();
            let mut race = Race {
                retry: RetryState::new(dispatch, policy.preferred),
                confirming: self.list_voters(policy.confirmation),
                needs_confirmation,
                confirmation: policy.confirmation,
                configured_count: self.get_required_count(policy.confirmation),
                max_faulty: self.validator_set().max_faulty(),
                outages: Outages::default(),
                results: Vec::new(),
                definitive_errors: Vec::new(),
            };
            let attempts =
                self.race_attempts(request, policy, &mut race, &check_response, &get_demand);
            let result = tokio::time::timeout(get_remaining_time(), attempts).await;
            let required_count = race.get_required_count();
            let result = match (result, get_demand(&race.results, required_count)) {
                (Ok(result), _) => result,
                (Err(_), Demand::Optional(_)) => Ok(()),
                (Err(_), Demand::Required(_)) => match race.find_refusal(self, true) {
                    Some(error) => Err(error),
                    None => return Err(race.retry.build_timeout_error(timeout)),
                },
            };
            // An error such as `account_not_found` is a statement about the ledger too. The pruning of
            // untrusted followers, which no validator can confirm, describes only them.
            let is_own_pruning =
                |code| code == ErrorCode::HistoryPruned && race.confirming.is_empty();
            let is_statement = result.as_ref().is_err_and(|error| {
                error.is_definitive()
                    && !(error.code())
                        .is_some_and(|code| is_access_error(code) || is_own_pruning(code))
            }) && options.verify_proofs
                && !policy.is_claimed;
            if is_statement && !needs_confirmation {
                self.confirm_epoch(timeout).await?;
            }
            let is_current = self.validator_set().epoch() == epoch && !has_outdated_url;
            if !(needs_confirmation || is_statement) || is_current {
                return result.map(|()| (race.results, required_count));
            }
        }
    }

    async fn race_attempts<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        race: &mut Race<'_, T>,
        check_response: &impl Fn(Response) -> F,
        get_demand: &impl Fn(&[T], usize) -> Demand,
    ) -> Result<(), ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let error_confirmations = self.get_confirmation_count();
        let max_failures = match policy.is_claimed {
            true => MAX_SOURCE_FAILURES,
            false => usize::MAX,
        };
        let dispatch = &self.shared.dispatch;
        let run_attempt = |endpoint: Arc<Endpoint>, delay: Option<Duration>| async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            let result =
                async { check_response(endpoint.send_request(request).await?).await }.await;
            (endpoint, result)
        };
        let mut attempts = FuturesUnordered::new();
        let mut open_endpoints: Vec<Arc<Endpoint>> = Vec::new();
        let mut timely: Vec<TimelyAttempt> = Vec::new();
        let (mut hedge_count, mut failure_count) = (0, 0);
        let mut next_attempt_at = Instant::now();
        let mut final_error = None;
        let mut lacks_endpoint = false;
        let mut probe = pin!(Fuse::terminated());
        let (mut probed_count, mut are_others_silent) = (0, false);
        loop {
            let required_count = race.get_required_count();
            let demand = get_demand(&race.results, required_count);
            let (Demand::Required(missing_count) | Demand::Optional(missing_count)) = demand;
            let is_optional = matches!(demand, Demand::Optional(_));
            if missing_count == 0 {
                return Ok(());
            }
            let available_count = race.confirming.len().saturating_sub(race.results.len());
            if race.needs_confirmation && !is_optional && available_count < missing_count {
                return Err(ClientError::Unconfirmed {
                    actual: (required_count + available_count).saturating_sub(missing_count),
                    required: required_count,
                });
            }
            if let Some(error) = final_error.take_if(|_| attempts.is_empty()) {
                return Err(error);
            }
            // Parallelism doubles while an error awaits confirmation.
            let error_count = race.definitive_errors.len();
            let parallelism = missing_count
                .max(error_count.min(error_confirmations.saturating_sub(error_count)))
                .min(max_failures.saturating_sub(failure_count));
            let now = Instant::now();
            let health_check = dispatch.wait_for_health_check();
            while timely.len() < parallelism && next_attempt_at <= now {
                let Some(endpoint) = race.select_endpoint() else {
                    if is_optional && timely.is_empty() {
                        return Ok(());
                    }
                    race.check_outages(self, &timely);
                    // Unless enough validators have refused, an unavailable one may still answer.
                    if !is_optional
                        && let Some(error) = race.find_refusal(self, false)
                        && (error.is_definitive() || !race.outages.has_unchecked_validator())
                    {
                        let is_abandoned = are_others_silent && timely.is_empty();
                        // An open attempt can also confirm an unconfirmed error.
                        let is_decided = error.is_definitive()
                            && attempts.len() + race.results.len() < required_count;
                        if attempts.is_empty() || is_decided || is_abandoned {
                            return Err(error);
                        }
                        if probed_count != attempts.len() {
                            (probed_count, are_others_silent) = (attempts.len(), false);
                            probe.set(probe_endpoints(open_endpoints.clone()).boxed().fuse());
                        }
                    }
                    next_attempt_at = race.retry.defer_selection();
                    lacks_endpoint = true;
                    break;
                };
                open_endpoints.push(endpoint.clone());
                lacks_endpoint = false;
                let round_trip =
                    dispatch.update(|dispatcher, _| dispatcher.get_round_trip(endpoint.validator));
                let delay = MIN_HEDGE_DELAY
                    + 2 * round_trip.unwrap_or(Duration::MAX).min(MAX_ROUND_TRIP)
                    + request.service_time
                    + HEDGE_DELAY_INCREMENT * hedge_count;
                timely.push(TimelyAttempt {
                    endpoint: endpoint.clone(),
                    started_at: now,
                    deadline: now + delay,
                });
                attempts.push(run_attempt(endpoint, None));
            }
            let deadlines = timely.iter().map(|attempt| attempt.deadline);
            let wake_at = deadlines
                .chain((timely.len() < parallelism).then_some(next_attempt_at))
                .min();
            let has_deadline = wake_at.is_some();
            let wake_at = wake_at.unwrap_or(now);
            let (endpoint, result) = tokio::select! {
                biased;
                Some(completed) = attempts.next() => completed,
                () = race.outages.wait_for_change() => {
                    next_attempt_at = now;
                    continue;
                }
                is_healthy = &mut probe => {
                    (are_others_silent, next_attempt_at) = (!is_healthy, now);
                    continue;
                }
                () = health_check, if lacks_endpoint => {
                    next_attempt_at = now;
                    continue;
                }
                () = tokio::time::sleep_until(wake_at), if has_deadline => {
                    let timely_count = timely.len();
                    timely.retain_mut(|attempt| attempt.deadline > wake_at || !self.permit_hedge(attempt, policy));
                    hedge_count += (timely_count - timely.len()) as u32;
                    continue;
                }
            };
            // The search counts as one long attempt. That is hedged, because its progress may be false.
            if let Err(error) = &result
                && error.is_unfinished_search()
            {
                race.retry.record_error(&endpoint, error.clone());
                attempts.push(run_attempt(endpoint, Some(get_retry_delay(error))));
                continue;
            }
            timely.retain(|attempt| attempt.endpoint.validator != endpoint.validator);
            open_endpoints.retain(|other| other.validator != endpoint.validator);
            if lacks_endpoint {
                next_attempt_at = now;
            }
            if result.as_ref().err().is_none_or(ClientError::is_definitive) {
                race.outages.record_answer(endpoint.validator);
            }
            let error = match result {
                Ok(value) => {
                    race.results.push(value);
                    continue;
                }
                Err(error) => error,
            };
            failure_count += 1;
            if !error.is_definitive() {
                next_attempt_at = race.retry.record_failure(&endpoint, error.clone());
            } else {
                race.retry.record_error(&endpoint, error.clone());
                if race.confirming.is_empty() || race.confirming.contains(&endpoint.validator) {
                    race.definitive_errors.push(error.clone());
                }
                // The preferred validator claimed to have the result, and the others may lag.
                let is_conclusive = !error.code().is_some_and(is_validator_specific)
                    && !policy.is_claimed
                    && !is_optional;
                if is_conclusive
                    && count_matches(&race.definitive_errors, &error) >= error_confirmations
                {
                    return Err(error);
                }
            }
            if failure_count >= max_failures {
                final_error = Some(error);
            }
        }
    }

    /// Returns whether to hedge the overdue `attempt`, and otherwise extends its deadline.
    fn permit_hedge(&self, attempt: &mut TimelyAttempt, policy: ReadPolicy) -> bool {
        let now = Instant::now();
        // A healthy validator may be waiting for `min_height`, so it is not marked down.
        if !attempt.endpoint.has_responded_since(attempt.started_at) {
            self.shared
                .dispatch
                .record_failure(attempt.endpoint.validator, Failure::Slow);
        }
        attempt.deadline = now + (now - attempt.started_at);
        // Many acknowledgements can wait for one download from a preferred validator.
        policy.is_claimed
            || self
                .shared
                .read_hedge_limiter
                .lock()
                .try_consume_tokens(1, now)
    }
}

fn count_matches(errors: &[ClientError], error: &ClientError) -> usize {
    errors
        .iter()
        .filter(|other| other.code() == error.code())
        .count()
}

/// Returns one of `errors` with the most frequent code.
pub(crate) fn find_most_common(errors: &[ClientError]) -> Option<&ClientError> {
    errors
        .iter()
        .max_by_key(|error| count_matches(errors, error))
}
