//! Fetches and verifies the records of coordinated restarts.
//!
//! Signatures prove a restart, but nothing proves that there is no later one. Every quorum of answers
//! includes an honest signer of the latest, so all validators are asked.

use std::cmp::Reverse;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{ErrorCode, paths};
use saltmarsh_types::{MAX_RESTART_HISTORY_BYTES, RestartHistory, TransitionChain, ValidatorSet};
use tokio::time::{Instant, timeout_at};

use crate::endpoint::Endpoint;
use crate::epoch::GRACE_PERIOD;
use crate::finality::MAX_TRANSITION_BYTES;
use crate::{Client, ClientError, Request, Response};

/// One validator's unverified history. Release 0.4.0 has no such route, and no `response`.
struct Answer {
    endpoint: Arc<Endpoint>,
    history: RestartHistory,
    response: Option<Response>,
}

async fn request_history(endpoint: Arc<Endpoint>) -> Result<Answer, ClientError> {
    let request = Request::new(paths::RESTARTS, &[], ()).with_bulk_lane(MAX_RESTART_HISTORY_BYTES);
    let response = match endpoint.send_request(&request).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => None,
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
    /// Returns the latest verified restart history, which is `known` or extends it.
    ///
    /// `trusted` is the latest validator set of the caller's data that a restart would reverse, or
    /// that of genesis. Keys that were retired by then cannot reverse that data.
    ///
    /// It waits 2 s for a quorum of validators, and then needs only [`Self::get_confirmation_count`].
    ///
    /// # Errors
    /// Fails if too few validators give a valid answer, or if two signed histories compete.
    pub async fn fetch_restart_history(
        &self,
        known: &RestartHistory,
        trusted: &ValidatorSet,
    ) -> Result<RestartHistory, ClientError> {
        let (mut answers, mut last_error) = self.collect_answers().await;
        answers.sort_by_key(|answer| Reverse(answer.history.records().len()));
        let (mut latest, mut valid_count) = (known.clone(), 0);
        for answer in answers {
            if let Some(response) = &answer.response
                && !latest.records().starts_with(answer.history.records())
            {
                if let Err(error) = self.verify_answer(&answer, response, trusted).await {
                    last_error = Some(error);
                    continue;
                }
                if !answer.history.extends(&latest) {
                    return Err(response.build_error(format!(
                        "its restart records end in incarnation {}, which competes with {}",
                        answer.history.get_incarnation(),
                        latest.get_incarnation()
                    )));
                }
                latest = answer.history;
            }
            valid_count += 1;
        }
        let (actual, required) = (valid_count, self.get_confirmation_count());
        match actual >= required {
            true => Ok(latest),
            false => Err(last_error.unwrap_or(ClientError::Unconfirmed { actual, required })),
        }
    }

    /// Returns the answers, and the last error of a validator without one.
    async fn collect_answers(&self) -> (Vec<Answer>, Option<ClientError>) {
        let endpoints = self.shared.dispatch.pool.list_endpoints();
        let mut attempts =
            FuturesUnordered::from_iter(endpoints.iter().cloned().map(request_history));
        let (started_at, quorum) = (Instant::now(), self.validator_set().quorum());
        let (mut answers, mut last_error) = (Vec::new(), None);
        let required_count = self.get_confirmation_count();
        while answers.len() < quorum.max(required_count) {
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

    /// This client's own transitions can be those of the reversed chain. If they do not verify the
    /// history, its sender supplies others.
    async fn verify_answer(
        &self,
        answer: &Answer,
        response: &Response,
        trusted: &ValidatorSet,
    ) -> Result<(), ClientError> {
        let history = &answer.history;
        if history
            .verify(&self.shared.finality.get_chain(), trusted)
            .is_ok()
        {
            return Ok(());
        }
        let mut chain = TransitionChain::new(self.genesis().clone());
        let read_timeout = self.shared.options.read_timeout;
        while chain.latest_validator_set().epoch() < history.signer_epoch() {
            let epoch = chain.latest_validator_set().epoch();
            let request =
                Request::new(paths::TRANSITION, &[&epoch], ()).with_bulk_lane(MAX_TRANSITION_BYTES);
            let result = tokio::time::timeout(read_timeout, answer.endpoint.send_request(&request));
            let transition = result.await.map_err(|_| {
                response.build_error(format!("it did not send the transition of epoch {epoch}"))
            })??;
            (chain.push(transition.decode_body()?)).map_err(|error| response.build_error(error))?;
        }
        (history.verify(&chain, trusted)).map_err(|error| response.build_error(error))
    }
}
