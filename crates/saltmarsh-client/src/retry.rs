//! Which validator one read tries next, and when.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::ErrorCode;
use saltmarsh_types::ValidatorId;
use tokio::time::Instant;

use crate::ClientError;
use crate::backoff::{MIN_BACKOFF, compute_backoff, get_retry_delay};
use crate::dispatch::{Dispatch, classify_failure};
use crate::endpoint::Endpoint;

/// Failures that are followed by another validator without delay. With a third of the validators
/// down and no health information, 1 request in 2,000 has more consecutive failures.
const IMMEDIATE_FAILOVER_COUNT: u32 = 6;
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// One validator's `retry_after_ms` delays the others by at most this much, doubled per refusal.
const MIN_OVERLOAD_BACKOFF: Duration = Duration::from_millis(200);

/// Whether `error` is a refusal because a validator or the network lacks capacity.
pub(crate) fn is_overload(error: &ClientError) -> bool {
    matches!(
        error.code(),
        Some(ErrorCode::Overloaded | ErrorCode::RateLimited)
    )
}

#[derive(Default)]
struct Usage {
    attempt_count: u32,
    /// `None` while an attempt is outstanding, and after a definitive answer.
    retry_at: Option<Instant>,
}

pub(crate) struct RetryState<'a> {
    dispatch: &'a Arc<Dispatch>,
    preferred: Option<ValidatorId>,
    usage: BTreeMap<ValidatorId, Usage>,
    failure_count: u32,
    overload_count: u32,
    selection_failure_count: u32,
    last_error: Option<ClientError>,
}

impl<'a> RetryState<'a> {
    pub fn new(dispatch: &'a Arc<Dispatch>, preferred: Option<ValidatorId>) -> Self {
        Self {
            dispatch,
            preferred,
            usage: BTreeMap::new(),
            failure_count: 0,
            overload_count: 0,
            selection_failure_count: 0,
            last_error: None,
        }
    }

    /// Returns the next endpoint, which is not returned again before [`Self::record_failure`].
    pub fn select_endpoint(
        &mut self,
        is_eligible: impl Fn(ValidatorId) -> bool,
    ) -> Option<Arc<Endpoint>> {
        let now = Instant::now();
        let preferred = self.preferred.take().filter(|&validator| {
            is_eligible(validator) && self.dispatch.pool.find_endpoint(validator).is_some()
        });
        let get_attempt_count = |validator| match self.usage.get(&validator) {
            _ if !is_eligible(validator) => None,
            None => Some(0),
            Some(usage) => (usage.retry_at? <= now).then_some(usage.attempt_count),
        };
        let validator = self.dispatch.update(|dispatcher, now| {
            preferred.or_else(|| dispatcher.select_for_read(now, get_attempt_count))
        })?;
        let endpoint = self.dispatch.pool.find_endpoint(validator)?;
        self.record_attempt(validator);
        Some(endpoint)
    }

    /// Whether one of `validators` that is not known to be unhealthy has got no attempt.
    pub fn has_untried_validator(&self, validators: &[ValidatorId]) -> bool {
        self.dispatch.update(|dispatcher, now| {
            validators.iter().any(|&validator| {
                !self.usage.contains_key(&validator) && dispatcher.is_healthy(now, validator)
            })
        })
    }

    /// Whether an endpoint has neither got an attempt nor failed its latest health check.
    pub fn has_unchecked_endpoint(&self) -> bool {
        let endpoints = self.dispatch.pool.list_endpoints();
        endpoints.iter().any(|endpoint| {
            !self.usage.contains_key(&endpoint.validator) && endpoint.get_health_failure().is_none()
        })
    }

    fn record_attempt(&mut self, validator: ValidatorId) {
        let usage = self.usage.entry(validator).or_default();
        *usage = Usage {
            attempt_count: usage.attempt_count + 1,
            retry_at: None,
        };
        self.selection_failure_count = 0;
    }

    /// Records that no endpoint is available, and returns when to look again.
    pub fn defer_selection(&mut self) -> Instant {
        self.selection_failure_count += 1;
        Instant::now()
            + compute_backoff(
                MIN_BACKOFF,
                self.selection_failure_count - 1,
                MAX_BACKOFF / 2,
            )
    }

    fn allow_retry(&mut self, validator: ValidatorId, delay: Duration) {
        self.usage.entry(validator).or_default().retry_at = Some(Instant::now() + delay);
    }

    /// Records a failed attempt at `endpoint`, and returns when to try another validator.
    pub fn record_failure(&mut self, endpoint: &Endpoint, error: ClientError) -> Instant {
        let retry_delay = get_retry_delay(&error);
        self.allow_retry(endpoint.validator, retry_delay);
        let is_overload = is_overload(&error);
        self.record_error(endpoint, error);
        if !is_overload {
            return self.compute_failover_time();
        }
        // One refusal may be a busy or lying validator. Several suggest a saturated network.
        self.overload_count += 1;
        let exponent = self.overload_count.checked_sub(2);
        Instant::now()
            + exponent.map_or(Duration::ZERO, |exponent| {
                compute_backoff(MIN_OVERLOAD_BACKOFF, exponent, retry_delay)
            })
    }

    /// Counts an attempt without a result, and returns when to try another validator.
    fn compute_failover_time(&mut self) -> Instant {
        let exponent = self.failure_count.checked_sub(IMMEDIATE_FAILOVER_COUNT);
        self.failure_count += 1;
        Instant::now()
            + exponent.map_or(Duration::ZERO, |exponent| {
                compute_backoff(MIN_BACKOFF, exponent, MAX_BACKOFF)
            })
    }

    /// Shares with all requests what `error`, which `endpoint` caused, implies.
    pub fn record_error(&mut self, endpoint: &Endpoint, error: ClientError) {
        if let Some(failure) = classify_failure(&error) {
            self.dispatch.record_failure(endpoint.validator, failure);
        }
        self.last_error = Some(error);
    }

    pub fn build_timeout_error(self, timeout: Duration) -> ClientError {
        self.dispatch
            .pool
            .build_timeout_error(timeout, self.last_error)
    }
}
