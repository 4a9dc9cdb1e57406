//! Finds out whether the latest epoch that the client knows is the current one.
//!
//! Transitions are proven, but the absence of another one is not. If the network has grown, its f
//! faulty members can outnumber the f + 1 of an earlier epoch, and withhold the transitions. So the
//! client asks all its endpoints for their latest block. One honest answer reveals a later epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{NetworkResponse, paths};
use saltmarsh_types::{Height, ValidatorId};
use tokio::time::Instant;

use crate::backoff::get_retry_delay;
use crate::client::SharedState;
use crate::confirmation::{Confirmation, is_removed};
use crate::endpoint::Endpoint;
use crate::hedge::find_most_common;
use crate::outage::Outages;
use crate::time_estimate::get_unix_time_ms;
use crate::{Client, ClientError, Request};

/// How long the result of a poll is used. An epoch's limit of faults must hold this long after its end.
const POLL_LIFETIME: Duration = Duration::from_secs(1);
/// How long a poll waits for the other validators if the answers are plausible but not conclusive.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum PollMode {
    /// Fails unless enough validators answer.
    Strict,
    /// Asks each validator once, and waits for at most the grace period.
    BestEffort,
}

#[derive(Default)]
struct Poll {
    /// The endpoint at which each validator is asked.
    asked: BTreeMap<ValidatorId, Arc<Endpoint>>,
    /// The validators that have proven their finalized height.
    answered: BTreeSet<ValidatorId>,
    /// Those that do not serve this client.
    refused: BTreeSet<ValidatorId>,
    refusals: Vec<ClientError>,
    /// Those whose request has failed in any way.
    failed: BTreeSet<ValidatorId>,
    outages: Outages,
    last_error: Option<ClientError>,
    max_height: Height,
}

impl Poll {
    /// Returns whether `endpoint` is new to the poll. What a previous address answered then does not count.
    fn register_endpoint(&mut self, endpoint: &Arc<Endpoint>) -> bool {
        let validator = endpoint.validator;
        match self.asked.insert(validator, endpoint.clone()) {
            Some(previous) if Arc::ptr_eq(&previous, endpoint) => return false,
            Some(_) => {
                self.answered.remove(&validator);
                self.refused.remove(&validator);
                self.failed.remove(&validator);
                self.outages = Outages::default();
                for &answered in &self.answered {
                    self.outages.record_answer(answered);
                }
            }
            None => {}
        }
        true
    }

    /// Whether all but `max_faulty` of `validators` have answered. If they include an honest majority,
    /// an honest one is among those, however much the true f exceeds `max_faulty`.
    fn covers_validators(&self, validators: &[ValidatorId], max_faulty: usize) -> bool {
        let answer_count = self.count_answers(validators);
        answer_count + max_faulty >= validators.len()
            && self.has_honest_answer(validators, max_faulty)
    }

    fn has_honest_answer(&self, validators: &[ValidatorId], max_faulty: usize) -> bool {
        let remaining_count = self.outages.count_remaining(validators, max_faulty);
        self.count_answers(validators) >= remaining_count.min(max_faulty + 1)
    }

    fn count_answers(&self, validators: &[ValidatorId]) -> usize {
        let has_answered = |validator: &&ValidatorId| self.answered.contains(validator);
        validators.iter().filter(has_answered).count()
    }

    fn is_sufficient(&self, client: &Client, has_grace_elapsed: bool) -> bool {
        let (set, pool) = (client.validator_set(), &client.shared.dispatch.pool);
        let (members, mut others): (Vec<_>, Vec<_>) = client
            .list_validators()
            .into_iter()
            .filter(|&validator| pool.has_access(validator) && !self.refused.contains(&validator))
            .partition(|&validator| set.find_member(validator).is_some());
        // The remaining ones have joined in a later epoch, or are about to join.
        others.retain(|&validator| {
            !is_removed(&set, validator) && !client.is_untrusted_follower(validator)
        });
        let candidates = [members.as_slice(), &others].concat();
        if let Some(count) = client.shared.options.confirmation_count {
            return self.count_answers(&candidates) >= candidates.len().clamp(1, count.get());
        }
        let is_covered = self.covers_validators(&candidates, set.max_faulty());
        let (member_count, is_recent) = (self.count_answers(&members), client.has_recent_block());
        match has_grace_elapsed {
            false => is_covered && (is_recent || self.covers_validators(&candidates, 0)),
            true => {
                is_covered
                    || member_count >= set.quorum()
                    || (is_recent && self.has_honest_answer(&members, set.max_faulty()))
            }
        }
    }

    /// Checks the validators that have failed or timed out, or with `has_grace_elapsed` all without an answer.
    fn check_outages(&mut self, client: &Client, has_grace_elapsed: bool) {
        let voters = client.list_voters(Confirmation::Configured);
        for &validator in &voters {
            if !self.refused.contains(&validator)
                && let Some(endpoint) = client.shared.dispatch.pool.find_endpoint(validator)
                && (has_grace_elapsed
                    || self.failed.contains(&validator)
                    || endpoint.has_timed_out_recently())
            {
                self.outages.start_check(client, voters.len(), endpoint);
            }
        }
    }

    /// Whether none has answered, and a quorum has refused the tokens that the client has for them.
    fn is_refused(&self, client: &Client) -> bool {
        let has_access = |validator: &&_| client.shared.dispatch.pool.has_access(**validator);
        self.answered.is_empty()
            && self.refused.iter().filter(has_access).count() >= client.validator_set().quorum()
    }

    fn build_timeout_error(self, client: &Client) -> ClientError {
        let last_error = match self.answered.len() {
            0 => self.last_error,
            answer_count => Some(ClientError::UnknownEpoch {
                answer_count,
                endpoint_count: client.list_validators().len(),
            }),
        };
        let pool = &client.shared.dispatch.pool;
        pool.build_timeout_error(client.shared.options.read_timeout, last_error)
    }
}

impl Client {
    /// Returns a final height that f validators cannot hold back, unlike that of
    /// [`Self::get_finalized_height`]. A pinned client returns the height of its validator.
    pub async fn confirm_finalized_height(&self) -> Result<Height, ClientError> {
        if self.pinned_validator.is_none() && self.shared.options.verify_proofs {
            let (mut poll, timeout) = (Poll::default(), self.shared.options.read_timeout);
            match tokio::time::timeout(timeout, self.run_poll(&mut poll, PollMode::Strict)).await {
                Ok(result) => result?,
                Err(_) => return Err(poll.build_timeout_error(self)),
            }
            if let Ok(mut confirmed_at) = self.shared.epoch_confirmed_at.try_lock() {
                *confirmed_at = Some(Instant::now());
            }
            self.raise_min_height(poll.max_height);
            if poll.max_height == self.min_height() {
                return Ok(poll.max_height);
            }
        }
        self.get_finalized_height().await
    }

    /// Makes [`Self::validator_set`] the current one, unless the options state `confirmation_count`.
    /// The future is boxed, because it makes reads itself.
    pub(crate) fn confirm_epoch(
        &self,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<(), ClientError>> {
        let client = self.unpin_validator();
        Box::pin(async move {
            if client.shared.options.confirmation_count.is_some() {
                if client.shared.dispatch.pool.has_outdated_url() {
                    client.poll_validators().await;
                }
                return Ok(());
            }
            let mut poll = Poll::default();
            let confirm = async {
                let mut confirmed_at = client.shared.epoch_confirmed_at.lock().await;
                if confirmed_at.is_none_or(|time| time.elapsed() > POLL_LIFETIME)
                    || client.shared.dispatch.pool.has_outdated_url()
                {
                    client.run_poll(&mut poll, PollMode::Strict).await?;
                    // Otherwise faulty and lagging validators together could confirm an old state.
                    client.raise_min_height(poll.max_height);
                    *confirmed_at = Some(Instant::now());
                }
                Ok(())
            };
            let result = tokio::time::timeout(timeout, confirm).await;
            result.unwrap_or_else(|_| Err(poll.build_timeout_error(&client)))
        })
    }

    /// Verifies the latest blocks of the validators that answer promptly, however few they are.
    pub(crate) fn poll_validators(&self) -> BoxFuture<'static, ()> {
        let client = self.unpin_validator();
        Box::pin(async move {
            // Whatever a caller does next reports the same failure.
            let _ = client
                .run_poll(&mut Poll::default(), PollMode::BestEffort)
                .await;
        })
    }

    /// Adopts newly published URLs after a poll at the previous ones. The URLs of a past epoch can be
    /// wrong, and would cut the client off from the transition that corrects them.
    pub(crate) fn start_url_update(&self) {
        if self.shared.dispatch.pool.has_outdated_url() {
            let url_updater = &self.shared.url_updater;
            url_updater.start_task(|| update_urls(Arc::downgrade(&self.shared)));
        }
    }

    /// Whether the highest verified block has about the time of the local clock.
    pub(crate) fn has_recent_block(&self) -> bool {
        let parameters = *self.validator_set().parameters();
        let (_, timestamp_ms) = self.shared.finality.get_latest_block();
        timestamp_ms.abs_diff(get_unix_time_ms())
            <= parameters.block_interval_ms + parameters.max_clock_skew_ms
    }

    async fn run_poll(&self, poll: &mut Poll, mode: PollMode) -> Result<(), ClientError> {
        let pool = &self.shared.dispatch.pool;
        let grace_deadline = Instant::now() + GRACE_PERIOD;
        let mut attempts = FuturesUnordered::new();
        let start_attempt = |endpoint: Arc<Endpoint>, delay: Option<Duration>| async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            (self.verify_latest_block(&endpoint).await, endpoint, delay)
        };
        loop {
            let has_grace_elapsed = Instant::now() >= grace_deadline;
            pool.adopt_urls(|validator| has_grace_elapsed || poll.failed.contains(&validator));
            for endpoint in pool.list_endpoints().iter() {
                if poll.register_endpoint(endpoint) {
                    attempts.push(start_attempt(endpoint.clone(), None));
                }
            }
            if poll.is_sufficient(self, has_grace_elapsed)
                || (mode == PollMode::BestEffort && (has_grace_elapsed || attempts.is_empty()))
            {
                pool.adopt_urls(|_| true);
                let has_moved_validator = poll.asked.values().any(|endpoint| {
                    pool.find_endpoint(endpoint.validator).is_some()
                        && !pool.contains_endpoint(endpoint)
                });
                if mode == PollMode::Strict && has_moved_validator {
                    continue;
                }
                return Ok(());
            }
            if attempts.is_empty() || (has_grace_elapsed && poll.is_refused(self)) {
                let unconfirmed = ClientError::Unconfirmed {
                    actual: 0,
                    required: self.get_confirmation_count(),
                };
                return Err(find_most_common(&poll.refusals).map_or(unconfirmed, Clone::clone));
            }
            if mode == PollMode::Strict {
                poll.check_outages(self, has_grace_elapsed);
            }
            let (result, endpoint, delay) = tokio::select! {
                biased;
                Some(completed) = attempts.next() => completed,
                () = poll.outages.wait_for_change() => continue,
                () = tokio::time::sleep_until(grace_deadline), if !has_grace_elapsed => continue,
            };
            if !Arc::ptr_eq(&poll.asked[&endpoint.validator], &endpoint) {
                continue;
            }
            let error = match result {
                Ok(height) => {
                    poll.answered.insert(endpoint.validator);
                    poll.outages.record_answer(endpoint.validator);
                    poll.refused.remove(&endpoint.validator);
                    poll.max_height = poll.max_height.max(height);
                    continue;
                }
                Err(error) => error,
            };
            if mode == PollMode::Strict {
                self.check_chain()?;
            }
            poll.failed.insert(endpoint.validator);
            if error.is_definitive() {
                poll.refused.insert(endpoint.validator);
                poll.refusals.push(error.clone());
            } else if mode == PollMode::Strict {
                let backoff = (2 * delay.unwrap_or_default()).min(POLL_LIFETIME);
                let delay = get_retry_delay(&error).max(backoff);
                attempts.push(start_attempt(endpoint, Some(delay)));
            }
            poll.last_error = Some(error);
        }
    }

    /// Returns the finalized height of `endpoint`, after following the transitions up to it.
    pub(crate) async fn verify_latest_block(
        &self,
        endpoint: &Endpoint,
    ) -> Result<Height, ClientError> {
        let request = Request::new(paths::NETWORK, &[], ());
        let response = endpoint.send_request(&request).await?;
        let height = response.parse_json::<NetworkResponse>()?.finalized_height;
        if height > Height(0) {
            let header = self.verify_height(height, &response).await?;
            self.enter_next_epoch(&header, &response).await?;
        }
        Ok(height)
    }
}

async fn update_urls(shared: Weak<SharedState>) {
    while let Some(client) = shared.upgrade().map(Client::from_shared_state)
        && client.shared.dispatch.pool.has_outdated_url()
    {
        client.poll_validators().await;
    }
}
