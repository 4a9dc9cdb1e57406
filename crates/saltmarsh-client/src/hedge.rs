//! Runs one read across validators: failover on errors, and a hedged request when one is overdue.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::ErrorCode;
use saltmarsh_dispatch::Failure;
use saltmarsh_types::{RateLimit, ValidatorId};
use tokio::time::Instant;

use crate::endpoint::Endpoint;
use crate::retry::RetryState;
use crate::{Client, ClientError, Request, Response};

/// Equal errors that end a read whose successful response would be unauthenticated anyway.
const DEFAULT_ERROR_CONFIRMATIONS: usize = 3;
/// Hedged reads add load to a network that may be slow because it is overloaded.
pub(crate) const READ_HEDGE_LIMIT: RateLimit = RateLimit::new(20, 200);
/// A read is hedged after this time plus two round trips.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The round trip of a validator that has not answered yet, and the limit for all others.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(250);
/// Each hedged request of a read waits this much longer than the previous one.
const HEDGE_DELAY_INCREMENT: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
pub(crate) struct ReadPolicy {
    /// A validator that claims to have the result. It is asked first.
    pub preferred: Option<ValidatorId>,
    /// The number of validators from which to obtain a valid response.
    pub response_count: usize,
    /// The number of validators that must return the same non-retryable error.
    pub error_confirmations: usize,
    /// No attempt starts after this many have failed.
    pub max_failures: usize,
}

impl Default for ReadPolicy {
    fn default() -> Self {
        Self {
            preferred: None,
            response_count: 1,
            error_confirmations: DEFAULT_ERROR_CONFIRMATIONS,
            max_failures: usize::MAX,
        }
    }
}

impl ReadPolicy {
    /// Returns the policy for data that `source` claims to exist. The claim may be false, so few
    /// other validators are asked.
    pub fn for_source(source: ValidatorId) -> Self {
        Self {
            preferred: Some(source),
            max_failures: DEFAULT_ERROR_CONFIRMATIONS,
            ..Self::default()
        }
    }
}

/// Whether `code` depends on one validator's configuration, so that it says nothing about others.
pub(crate) fn is_validator_specific(code: ErrorCode) -> bool {
    matches!(
        code,
        ErrorCode::Unauthenticated | ErrorCode::Forbidden | ErrorCode::HistoryPruned
    )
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

    /// Returns the result of `check_response` on which `confirmation_count` validators agree. After a
    /// disagreement, it asks enough of them to outvote the faulty ones. The client must not be pinned.
    pub(crate) async fn read_confirmed<T: PartialEq, F>(
        &self,
        request: &Request,
        check_response: impl Fn(Response) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let required = self.get_confirmation_count();
        let endpoint_count = self.shared.dispatch.pool.list_endpoints().len();
        let (mut response_count, mut actual) = (required, endpoint_count);
        while response_count <= endpoint_count {
            let policy = ReadPolicy {
                response_count,
                ..ReadPolicy::default()
            };
            let mut results = self
                .collect_responses(request, policy, &check_response)
                .await?;
            let count_votes = |result| results.iter().filter(|&other| other == result).count();
            let index;
            (actual, index) = results
                .iter()
                .map(count_votes)
                .zip(0..)
                .max()
                .unwrap_or_default();
            if actual >= required {
                return Ok(results.swap_remove(index));
            }
            response_count += required - actual;
        }
        Err(ClientError::Unconfirmed { actual, required })
    }

    /// Returns `policy.response_count` results from different validators; one if the client is pinned.
    pub(crate) async fn collect_responses<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        check_response: impl Fn(Response) -> F,
    ) -> Result<Vec<T>, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let pool = &self.shared.dispatch.pool;
        let mut retry = RetryState::new(&self.shared.dispatch, policy.preferred);
        let read = async {
            let Some(validator) = self.pinned_validator else {
                return self
                    .race_attempts(request, policy, &mut retry, &check_response)
                    .await;
            };
            if pool.find_endpoint(validator).is_none() {
                // It may have joined in an epoch that this client has not seen.
                self.update_validator_set().await?;
            }
            let endpoint = pool
                .find_endpoint(validator)
                .ok_or(ClientError::UnknownValidator(validator))?;
            Ok(vec![
                check_response(endpoint.send_request(request).await?).await?,
            ])
        };
        let timeout = self
            .shared
            .options
            .read_timeout
            .saturating_add(request.service_time);
        let result = tokio::time::timeout(timeout, read).await;
        result.unwrap_or_else(|_| Err(retry.build_timeout_error(timeout)))
    }

    /// The future is boxed, because it makes reads itself.
    fn update_validator_set(&self) -> BoxFuture<'static, Result<(), ClientError>> {
        let client = self.unpin_validator();
        Box::pin(async move { client.sync_transitions().await.map(drop) })
    }

    async fn race_attempts<T, F>(
        &self,
        request: &Request,
        policy: ReadPolicy,
        retry: &mut RetryState<'_>,
        check_response: &impl Fn(Response) -> F,
    ) -> Result<Vec<T>, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let error_confirmations = policy
            .error_confirmations
            .min(self.get_confirmation_count());
        let dispatch = &self.shared.dispatch;
        let mut attempts = FuturesUnordered::new();
        let mut timely: Vec<TimelyAttempt> = Vec::new();
        let mut results = Vec::new();
        let mut definitive_errors: Vec<ClientError> = Vec::new();
        let (mut hedge_count, mut failure_count) = (0, 0);
        let mut next_attempt_at = Instant::now();
        let mut final_error = None;
        let mut lacks_endpoint = false;
        loop {
            if let Some(error) = final_error.take_if(|_| attempts.is_empty()) {
                return Err(error);
            }
            // Parallelism doubles while an error awaits confirmation.
            let missing_confirmations = error_confirmations.saturating_sub(definitive_errors.len());
            let parallelism = (policy.response_count - results.len())
                .max(definitive_errors.len().min(missing_confirmations))
                .min(policy.max_failures.saturating_sub(failure_count));
            let now = Instant::now();
            let health_check = dispatch.wait_for_health_check();
            while timely.len() < parallelism && next_attempt_at <= now {
                let Some(endpoint) = retry.select_endpoint() else {
                    // Unless enough validators have refused, an unavailable one may still answer.
                    let spare_count = dispatch
                        .pool
                        .list_endpoints()
                        .len()
                        .saturating_sub(policy.response_count);
                    let required_count = self.get_confirmation_count().min(spare_count + 1);
                    if definitive_errors.len() >= required_count
                        && attempts.is_empty()
                        && let Some(error) = find_most_common(&definitive_errors)
                    {
                        return Err(error.clone());
                    }
                    next_attempt_at = retry.defer_selection();
                    lacks_endpoint = true;
                    break;
                };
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
                attempts.push(async move {
                    let result =
                        async { check_response(endpoint.send_request(request).await?).await }.await;
                    (endpoint, result)
                });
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
            timely.retain(|attempt| attempt.endpoint.validator != endpoint.validator);
            let error = match result {
                Ok(value) => {
                    results.push(value);
                    if results.len() == policy.response_count {
                        return Ok(results);
                    }
                    continue;
                }
                Err(error) => error,
            };
            failure_count += 1;
            match error.code().filter(|code| !code.is_retryable()) {
                None => next_attempt_at = retry.record_failure(&endpoint, error.clone()),
                Some(code) => {
                    retry.record_error(&endpoint, error.clone());
                    definitive_errors.push(error.clone());
                    // The preferred validator claimed to have the result, and the others may lag.
                    let is_conclusive = !is_validator_specific(code) && policy.preferred.is_none();
                    if is_conclusive
                        && count_matches(&definitive_errors, &error) >= error_confirmations
                    {
                        return Err(error);
                    }
                }
            }
            if failure_count >= policy.max_failures {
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
        policy.preferred.is_some()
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
