//! Fetches and verifies the records of coordinated restarts.
//!
//! Signatures prove a restart, but nothing proves that there is no later one. Every quorum of answers
//! includes an honest signer of the latest, so all validators are asked.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{ErrorCode, NetworkResponse, paths};
use saltmarsh_types::{Height, MAX_RESTART_HISTORY_BYTES, RestartHistory, TransitionChain};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::endpoint::Endpoint;
use crate::epoch::GRACE_PERIOD;
use crate::finality::MAX_TRANSITION_BYTES;
use crate::hedge::ReadPolicy;
use crate::{Client, ClientError, Request, Response};

/// A read that depends on the records asks for them again after this time.
pub(crate) const MAX_CHECK_AGE: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// One validator's unverified history. Release 0.4.0 has no such route, and no `response`.
struct Answer {
    endpoint: Arc<Endpoint>,
    history: RestartHistory,
    response: Option<Response>,
}

fn build_history_request() -> Request {
    Request::new(paths::RESTARTS, &[], ()).with_bulk_lane(MAX_RESTART_HISTORY_BYTES)
}

/// The route is public. Release 0.4.0 checks the token before it finds that the route is unknown.
fn lacks_route(error: &ClientError) -> bool {
    matches!(
        error.code(),
        Some(ErrorCode::NotFound | ErrorCode::Unauthenticated)
    )
}

async fn request_history(endpoint: Arc<Endpoint>) -> Result<Answer, ClientError> {
    let response = match endpoint.send_request(&build_history_request()).await {
        Err(error) if lacks_route(&error) => None,
        result => Some(result?),
    };
    let history = response.as_ref().map(Response::decode_body).transpose()?;
    Ok(Answer {
        endpoint,
        history: history.unwrap_or_default(),
        response,
    })
}

impl Client {
    /// Learns the network's restart records, unless it did so in the last 5 s. The client then refuses the
    /// certificates of the blocks that they reverse, which one server could otherwise present as final.
    ///
    /// The client calls it itself before a statement, range proof or expiry, and before it accepts an old certificate.
    pub async fn update_restart_history(&self) -> Result<(), ClientError> {
        if !self.shared.options.verify_proofs || self.pinned_validator.is_some() {
            return Ok(());
        }
        let (requested_at, requested_ms) = (Instant::now(), self.get_newest_time_ms());
        let mut checked_at = self.shared.restarts_checked_at.lock().await;
        // Block time jumps at a restart, however fast that is.
        if checked_at.is_none_or(|(checked_at, checked_ms)| {
            requested_at > checked_at + MAX_CHECK_AGE
                || requested_ms > checked_ms + MAX_CHECK_AGE.as_millis() as u64
        }) {
            Box::pin(self.adopt_latest_restarts()).await?;
            *checked_at = Some((Instant::now(), self.get_newest_time_ms()));
        }
        Ok(())
    }

    /// Asks all validators once, unless it did so in the last 5 s. Unlike [`Self::update_restart_history`],
    /// it does not wait for the end of an outage, because heights must be readable during one.
    pub(crate) async fn probe_restart_history(&self) {
        let mut probed_at = self.shared.restarts_probed_at.lock().await;
        if probed_at.is_none_or(|probed_at| probed_at.elapsed() > MAX_CHECK_AGE) {
            let known = self.shared.finality.get_restart_history();
            let fetch = self.fetch_restart_history(&known);
            let _ = timeout(self.shared.options.read_timeout / 2, fetch).await;
            *probed_at = Some(Instant::now());
        }
    }

    /// Returns the current records. A client that is pinned, verifies no proofs, or has too few validators
    /// relies on one server's statement. That is not verified, so the client does not adopt it.
    pub(crate) async fn read_restart_history(&self) -> Result<Arc<RestartHistory>, ClientError> {
        self.update_restart_history().await?;
        let known = self.shared.finality.get_restart_history();
        let is_confirmed = self.shared.options.verify_proofs && self.pinned_validator.is_none();
        if is_confirmed && self.can_outvote_faults() {
            return Ok(known);
        }
        let request = build_history_request();
        let decode_body = |response: Response| async move { response.decode_body() };
        let read = self.execute_read(&request, ReadPolicy::default(), decode_body);
        let stated: RestartHistory = match read.await {
            Err(error) if lacks_route(&error) => return Ok(known),
            result => result?,
        };
        Ok(match stated.extends(&known) {
            true => Arc::new(stated),
            false => known,
        })
    }

    /// Applies and returns the latest history, which is the known one or extends it.
    ///
    /// One validator can hide a record, so this needs `confirmation_count` answers. A client whose
    /// endpoints cannot supply those despite f faults continues with the known history instead.
    pub(crate) async fn adopt_latest_restarts(&self) -> Result<RestartHistory, ClientError> {
        let (shared, started_at) = (&self.shared, Instant::now());
        let (read_timeout, mut has_failed) = (shared.options.read_timeout, false);
        let known = shared.finality.get_restart_history();
        loop {
            let is_required = self.can_outvote_faults();
            let fetch_timeout = match is_required {
                true => read_timeout,
                false => GRACE_PERIOD,
            };
            let error = match timeout(fetch_timeout, self.fetch_restart_history(&known)).await {
                Ok(Ok(latest)) => {
                    shared.finality.add_restart_history(&latest);
                    return Ok(latest);
                }
                Ok(Err(error)) => error,
                Err(_) => shared.dispatch.pool.build_timeout_error(read_timeout, None),
            };
            let is_invalid = matches!(error, ClientError::InvalidResponse { .. });
            match has_failed {
                true if !is_required && !is_invalid => return Ok(RestartHistory::clone(&known)),
                true if started_at.elapsed() > read_timeout => return Err(error),
                true => sleep(RETRY_DELAY).await,
                false => has_failed = true,
            }
            self.wait_for_any_validator().await?;
        }
    }

    /// Waits for the end of an outage, and follows the transitions. It does not raise `min_height`,
    /// because the answer can be of a reversed chain.
    async fn wait_for_any_validator(&self) -> Result<(), ClientError> {
        let request = Request::new(paths::NETWORK, &[], ());
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            match response.parse_json::<NetworkResponse>()?.finalized_height {
                Height(0) => Ok(()),
                height => self.verify_height(height, &response).await.map(drop),
            }
        })
        .await
    }

    /// Returns the latest verified restart history, which is `known` or extends it.
    ///
    /// Retired keys can sign a false record, but they have also signed the true records of their time.
    /// Such a record therefore needs [`Self::get_confirmation_count`] validators that state it.
    ///
    /// It waits 2 s for a quorum of validators, and then needs only [`Self::get_confirmation_count`].
    ///
    /// # Errors
    /// Fails if too few validators give a valid answer, or if two signed histories compete.
    pub async fn fetch_restart_history(
        &self,
        known: &RestartHistory,
    ) -> Result<RestartHistory, ClientError> {
        let (mut answers, mut last_error) =
            self.collect_answers(self.validator_set().quorum()).await;
        answers.sort_by_key(|answer| Reverse(answer.history.records().len()));
        let (mut latest, mut valid_count) = (known.clone(), 0);
        for answer in &answers {
            if let Some(response) = &answer.response
                && !latest.records().starts_with(answer.history.records())
            {
                if let Err(error) = self.verify_answer(answer, response, &answers).await {
                    last_error = Some(error);
                    continue;
                }
                if !answer.history.extends(&latest) {
                    return Err(response.build_error(format!(
                        "its restart records end in incarnation {}, which competes with {}; \
                         follow \"Restart records\" in docs/operators/recovery.md",
                        answer.history.get_incarnation(),
                        latest.get_incarnation()
                    )));
                }
                latest = answer.history.clone();
                // It also applies if too few validators answer to exclude a later record.
                self.shared.finality.add_restart_history(&latest);
            }
            valid_count += 1;
        }
        let (actual, required) = (valid_count, self.get_confirmation_count());
        match actual >= required {
            true => Ok(latest),
            false => Err(last_error.unwrap_or(ClientError::Unconfirmed { actual, required })),
        }
    }

    /// Checks the signatures of `answer`, and that retired keys alone cannot have made it.
    async fn verify_answer(
        &self,
        answer: &Answer,
        response: &Response,
        answers: &[Answer],
    ) -> Result<(), ClientError> {
        let (history, chain) = (
            &answer.history,
            self.verify_signers(answer, response).await?,
        );
        let is_confirmed = |answers: &[Answer]| {
            let records = answers.iter().map(|other| other.history.records());
            let confirmations = records.filter(|records| records.starts_with(history.records()));
            confirmations.count() >= self.get_confirmation_count()
        };
        if is_confirmed(answers) {
            return Ok(());
        }
        self.poll_validators().await;
        let Err(error) = history.verify(&chain, &self.validator_set()) else {
            return Ok(());
        };
        // The signers of a true record can be slower than the first quorum.
        match is_confirmed(&self.collect_answers(usize::MAX).await.0) {
            true => Ok(()),
            false => Err(response.build_error(error)),
        }
    }

    /// Waits for `expected_count` answers. Returns them, and the last error of a validator without one.
    async fn collect_answers(&self, expected_count: usize) -> (Vec<Answer>, Option<ClientError>) {
        let endpoints = self.shared.dispatch.pool.list_endpoints();
        let endpoints =
            (endpoints.iter()).filter(|endpoint| !self.is_untrusted_follower(endpoint.validator));
        let mut attempts = FuturesUnordered::from_iter(endpoints.cloned().map(request_history));
        let started_at = Instant::now();
        let (mut answers, mut last_error) = (Vec::new(), None);
        let required_count = self.get_confirmation_count();
        while answers.len() < expected_count.max(required_count) {
            let timeout = match answers.len() >= required_count {
                true => GRACE_PERIOD,
                false => self.shared.options.read_timeout,
            };
            match timeout_at(started_at + timeout, attempts.next()).await {
                Ok(Some(Ok(answer))) => answers.push(answer),
                Ok(Some(Err(error))) => last_error = Some(error),
                Ok(None) | Err(_) => break,
            }
        }
        (answers, last_error)
    }

    /// Returns transitions that verify the history of `answer`. This client's own can be those of the
    /// reversed chain, in which case the sender supplies others.
    async fn verify_signers(
        &self,
        answer: &Answer,
        response: &Response,
    ) -> Result<TransitionChain, ClientError> {
        let (history, trusted) = (&answer.history, self.genesis().validator_set());
        let own_chain = self.shared.finality.get_chain();
        if history.verify(&own_chain, trusted).is_ok() {
            return Ok(own_chain);
        }
        let mut chain = TransitionChain::new(self.genesis().clone());
        let read_timeout = self.shared.options.read_timeout;
        while chain.latest_validator_set().epoch() < history.signer_epoch() {
            let epoch = chain.latest_validator_set().epoch();
            let request =
                Request::new(paths::TRANSITION, &[&epoch], ()).with_bulk_lane(MAX_TRANSITION_BYTES);
            let result = timeout(read_timeout, answer.endpoint.send_request(&request));
            let transition = result.await.map_err(|_| {
                response.build_error(format!("it did not send the transition of epoch {epoch}"))
            })??;
            (chain.push(transition.decode_body()?)).map_err(|error| response.build_error(error))?;
        }
        (history.verify(&chain, trusted)).map_err(|error| response.build_error(error))?;
        Ok(chain)
    }
}
