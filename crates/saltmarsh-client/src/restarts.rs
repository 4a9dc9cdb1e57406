//! Fetches and verifies the records of coordinated restarts.
//!
//! Signatures prove a restart, but nothing proves that there is no later one. Every quorum of answers
//! includes an honest signer of the latest, so all validators are asked.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use saltmarsh_api::{ErrorCode, paths};
use saltmarsh_types::{
    Incarnation, MAX_RESTART_CHECK_AGE_MS, MAX_RESTART_HISTORY_BYTES, RestartHistory,
    TransitionChain,
};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::endpoint::Endpoint;
use crate::epoch::GRACE_PERIOD;
use crate::finality::build_transition_request;
use crate::hedge::ReadPolicy;
use crate::reversal::Purpose;
use crate::time_estimate::get_unix_time_ms;
use crate::{Client, ClientError, Request, Response};

/// A read that depends on the records asks for them again after this time.
pub(crate) const MAX_CHECK_AGE: Duration = Duration::from_millis(MAX_RESTART_CHECK_AGE_MS);
/// The pause after a round in which too few validators answered.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The time that one sender of a history gets for its transitions before the next one is asked too.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(500);

/// A time by both clocks, because the monotonic one stops while the machine is suspended.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RequestTime {
    instant: Instant,
    pub unix_ms: u64,
}

impl RequestTime {
    pub fn now() -> Self {
        Self {
            instant: Instant::now(),
            unix_ms: get_unix_time_ms(),
        }
    }

    /// Block time jumps at a restart, however fast that is.
    pub fn not_before(self, timestamp_ms: u64) -> Self {
        let unix_ms = self.unix_ms.max(timestamp_ms);
        Self { unix_ms, ..self }
    }
}

/// `Ok(Some(_))` if too few validators have answered, and the client lists too few to insist on more.
type RoundResult = Result<Option<ClientError>, ClientError>;

/// The rounds in which all validators are asked for their records.
#[derive(Default)]
pub(crate) struct RestartChecks {
    /// Held during a round, so that concurrent callers share it.
    round_lock: tokio::sync::Mutex<()>,
    /// Held while the validators are asked about one server's records. A round can outlast an outage.
    adoption_lock: tokio::sync::Mutex<()>,
    /// The end and the result of the latest round.
    latest: Mutex<Option<(RequestTime, RoundResult)>>,
}

impl RestartChecks {
    /// Returns the result of the latest round, if that serves a caller from the `requested` time.
    fn find_result(&self, requested: RequestTime) -> Option<RoundResult> {
        let latest = self.latest.lock();
        let (ended, result) = latest.as_ref()?;
        let max_age = result.as_ref().map_or(Duration::ZERO, |_| MAX_CHECK_AGE);
        let is_valid = requested.instant <= ended.instant + max_age
            && requested.unix_ms <= ended.unix_ms + max_age.as_millis() as u64;
        is_valid.then(|| result.clone())
    }
}

/// One validator's unverified history.
struct Answer {
    endpoint: Arc<Endpoint>,
    history: RestartHistory,
}

/// It uses the interactive lane, so that it opens no second connection to a validator.
fn build_history_request() -> Request {
    Request {
        max_response_bytes: MAX_RESTART_HISTORY_BYTES,
        ..Request::new(paths::RESTARTS, &[], ())
    }
}

/// The route is public. Release 0.4.0 checks the token before it finds that the route is unknown.
fn lacks_route(error: &ClientError) -> bool {
    matches!(
        error.code(),
        Some(ErrorCode::NotFound | ErrorCode::Unauthenticated)
    )
}

async fn request_history(endpoint: Arc<Endpoint>) -> Result<Answer, ClientError> {
    let history = match endpoint.send_request(&build_history_request()).await {
        Err(error) if lacks_route(&error) => RestartHistory::default(),
        result => result?.decode_body()?,
    };
    Ok(Answer { endpoint, history })
}

impl Answer {
    fn is_included_in(&self, history: &RestartHistory) -> bool {
        history.records().starts_with(self.history.records())
    }

    fn build_error(&self, reason: impl ToString) -> ClientError {
        ClientError::InvalidResponse {
            validator: self.endpoint.validator,
            reason: reason.to_string(),
        }
    }

    fn check_extension(&self, known: &RestartHistory) -> Result<(), ClientError> {
        match self.history.extends(known) {
            true => Ok(()),
            false => Err(self.build_error(format!(
                "its restart records end in incarnation {}, which competes with {}; \
                 follow \"Restart records\" in docs/operators/recovery.md",
                self.history.get_incarnation(),
                known.get_incarnation()
            ))),
        }
    }
}

impl Client {
    /// Returns the verified restart records of this client's chain.
    pub fn get_restart_history(&self) -> Arc<RestartHistory> {
        self.shared.finality.binding.get_history()
    }

    /// Asks all validators for the network's restart records, unless it did so in the last 5 s. A client
    /// that is pinned or verifies no proofs asks one.
    ///
    /// The client calls it itself before a statement, range proof or expiry, and before it checks a saved
    /// cursor, because one server can hide a record.
    pub async fn update_restart_history(&self) -> Result<(), ClientError> {
        if !self.shared.options.verify_proofs || self.pinned_validator.is_some() {
            let request = build_history_request();
            let adopt_records = |response: Response| async move {
                let endpoint = self.find_source_endpoint(&response)?;
                let answer = Answer {
                    endpoint,
                    history: response.decode_body()?,
                };
                self.adopt_answer(&answer, true).await
            };
            let read = self.execute_read(&request, ReadPolicy::default(), adopt_records);
            return read.await.or_else(|error| match lacks_route(&error) {
                true => Ok(()),
                false => Err(error),
            });
        }
        let check = || self.check_restarts(RequestTime::now());
        self.repeat_round(check).await.map(drop)
    }

    /// Like [`Self::update_restart_history`], for a caller that stores the result, which is `known` or extends it.
    /// It does not rely on the records that one server has supplied to this client.
    pub(crate) async fn adopt_latest_restarts(
        &self,
        known: &RestartHistory,
    ) -> Result<RestartHistory, ClientError> {
        let (latest, _) = self.repeat_round(|| self.run_round(known)).await?;
        Ok(latest)
    }

    /// Repeats `round` until the read timeout. It fails with a timeout, unless the answers are invalid.
    async fn repeat_round<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        round: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        let (read_timeout, mut last_error) = (self.shared.options.read_timeout, None);
        let rounds = async {
            loop {
                let result = round().await;
                self.check_chain()?;
                match result {
                    Ok(value) => return Ok(value),
                    Err(error) => last_error = Some(error),
                }
                // It waits for the end of an outage, and follows the transitions to the current members.
                match self.get_finalized_height().await {
                    Err(error) if error.is_definitive() => return Err(error),
                    _ => sleep(RETRY_DELAY).await,
                }
            }
        };
        let result = timeout(read_timeout, Box::pin(rounds)).await;
        result.unwrap_or_else(|_| match last_error {
            Some(error @ ClientError::InvalidResponse { .. }) => Err(error),
            _ => Err((self.shared.dispatch.pool).build_timeout_error(read_timeout, last_error)),
        })
    }

    /// Whether a round that serves the `requested` time has excluded an unknown restart for `purpose`.
    pub(crate) fn has_current_restarts(&self, purpose: Purpose, requested: RequestTime) -> bool {
        let result = self.shared.restart_checks.find_result(requested);
        matches!(result, Some(Ok(shortfall)) if shortfall.is_none() || purpose == Purpose::Height)
    }

    pub(crate) fn has_asked_validators_recently(&self) -> bool {
        let latest = self.shared.restart_checks.latest.lock();
        (latest.as_ref()).is_some_and(|(ended, _)| ended.instant.elapsed() < 2 * MAX_CHECK_AGE)
    }

    /// Waives the answers that the latest round lacks.
    pub(crate) fn mark_restarts_confirmed(&self) {
        if let Some((_, Ok(shortfall))) = &mut *self.shared.restart_checks.latest.lock() {
            *shortfall = None;
        }
    }

    /// Runs one round, unless another one serves the `requested` time.
    pub(crate) async fn check_restarts(&self, requested: RequestTime) -> RoundResult {
        let checks = &self.shared.restart_checks;
        let _guard = checks.round_lock.lock().await;
        if let Some(result) = checks.find_result(requested) {
            return result;
        }
        let previous = checks.latest.lock().clone();
        if let Some((ended, Err(_))) = previous {
            sleep_until(ended.instant + RETRY_DELAY).await;
        }
        let result = Box::pin(self.run_round(&self.get_restart_history())).await;
        let result = result.map(|(_, shortfall)| shortfall);
        let ended = RequestTime::now().not_before(requested.unix_ms);
        *checks.latest.lock() = Some((ended, result.clone()));
        result
    }

    /// Returns the latest history. One validator can hide a record, so that needs `confirmation_count`
    /// answers. A client whose endpoints cannot supply those despite f faults also gets the shortfall.
    async fn run_round(
        &self,
        known: &RestartHistory,
    ) -> Result<(RestartHistory, Option<ClientError>), ClientError> {
        let is_required = self.can_outvote_faults();
        let round_timeout = match is_required {
            true => self.shared.options.read_timeout,
            false => GRACE_PERIOD,
        };
        match self.compare_histories(known, round_timeout).await? {
            (_, Some(error)) if is_required => Err(error),
            result => Ok(result),
        }
    }

    /// Verifies the records of `endpoint`, and returns their incarnation. See [`Self::adopt_answer`].
    pub(crate) async fn adopt_restarts_of(
        &self,
        endpoint: Arc<Endpoint>,
    ) -> Result<Incarnation, ClientError> {
        let (answer, is_trusted) = (
            request_history(endpoint).await?,
            !self.shared.options.verify_proofs,
        );
        self.adopt_answer(&answer, is_trusted).await?;
        Ok(answer.history.get_incarnation())
    }

    /// Adopts the records of one server, if they extend the known ones. Without a recent block, the client
    /// cannot tell whether their signers' keys are retired, so it asks the other validators, unless that
    /// server `is_trusted`. Unconfirmed records are an error only if they reverse a block of the client.
    async fn adopt_answer(&self, answer: &Answer, is_trusted: bool) -> Result<(), ClientError> {
        let (history, known) = (&answer.history, self.get_restart_history());
        if answer.is_included_in(&known) {
            return Ok(());
        }
        let chain = self.verify_signers(answer).await?;
        answer.check_extension(&known)?;
        let is_accepted = match history.verify(&chain, &self.validator_set()) {
            Ok(()) => is_trusted || self.has_recent_block(),
            Err(_) => is_trusted && !self.shared.finality.has_reversed_block(history),
        };
        if !is_accepted {
            let _guard = self.shared.restart_checks.adoption_lock.lock().await;
            if answer.is_included_in(&self.get_restart_history()) {
                return Ok(());
            }
            let quorum = self.validator_set().quorum();
            let (answers, _) = self.collect_answers(quorum, GRACE_PERIOD).await;
            match self.exclude_retired_signers(answer, &chain, &answers).await {
                Ok(()) => self.add_restart_history(history),
                Err(error) if self.shared.finality.has_reversed_block(history) => {
                    return Err(error);
                }
                Err(_) => self.adopt_undisputed_answer(answer, &answers),
            }
            return Ok(());
        }
        self.add_restart_history(history);
        Ok(())
    }

    /// A client that lists too few validators may never get a confirmation of the signed `answer`. It
    /// adopts one that reverses nothing which it has, unless a validator in `answers` lacks its records.
    fn adopt_undisputed_answer(&self, answer: &Answer, answers: &[Answer]) {
        let history = &answer.history;
        let mut counted = answers.iter().filter(|other| self.counts_answer(other));
        if !self.can_outvote_faults()
            && !self.shared.finality.has_reversed_block(history)
            && counted.all(|other| answer.is_included_in(&other.history))
        {
            self.add_restart_history(history);
        }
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
        let read_timeout = self.shared.options.read_timeout;
        let (latest, shortfall) = self.compare_histories(known, read_timeout).await?;
        shortfall.map_or(Ok(latest), Err)
    }

    /// Returns the latest history, and an error if too few validators have given a valid answer.
    async fn compare_histories(
        &self,
        known: &RestartHistory,
        round_timeout: Duration,
    ) -> Result<(RestartHistory, Option<ClientError>), ClientError> {
        let quorum = self.validator_set().quorum();
        let (mut answers, mut last_error) = self.collect_answers(quorum, round_timeout).await;
        answers.sort_by_key(|answer| Reverse(answer.history.records().len()));
        let mut groups: Vec<Vec<&Answer>> = Vec::new();
        for answer in answers
            .iter()
            .filter(|answer| !answer.is_included_in(known))
        {
            let records = answer.history.records();
            match groups
                .iter_mut()
                .find(|group| group[0].history.records() == records)
            {
                Some(group) => group.push(answer),
                None => groups.push(vec![answer]),
            }
        }
        let mut latest = known.clone();
        for result in join_all(groups.iter().map(|group| self.verify_group(group))).await {
            let result = match result {
                Ok((answer, _)) if answer.is_included_in(&latest) => continue,
                Ok((answer, chain)) => {
                    let result = self.exclude_retired_signers(answer, &chain, &answers);
                    let result = result.await.map(|()| answer);
                    result.inspect_err(|_| self.adopt_undisputed_answer(answer, &answers))
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(answer) => {
                    answer.check_extension(&latest)?;
                    latest = answer.history.clone();
                    // It also applies if too few validators answer to exclude a later record.
                    self.add_restart_history(&latest);
                }
                Err(error) => last_error = Some(error),
            }
        }
        answers.retain(|answer| answer.is_included_in(&latest) && self.counts_answer(answer));
        let (actual, required) = (answers.len(), self.get_confirmation_count());
        let build_error = || last_error.unwrap_or(ClientError::Unconfirmed { actual, required });
        Ok((latest, (actual < required).then(build_error)))
    }

    /// An untrusted follower can supply a record, but cannot confirm one or its absence.
    fn counts_answer(&self, answer: &Answer) -> bool {
        !self.is_untrusted_follower(answer.endpoint.validator)
    }

    /// Returns one of `group`, which have the same records, whose signatures are valid, with its transitions.
    /// A sender can withhold those, so the others start in turn. If all can be faulty, the wait is short.
    async fn verify_group<'a>(
        &self,
        group: &[&'a Answer],
    ) -> Result<(&'a Answer, TransitionChain), ClientError> {
        let attempts = group.iter().zip(0..).map(|(&answer, index)| {
            Box::pin(async move {
                sleep(VERIFICATION_INTERVAL * index).await;
                Ok((answer, self.verify_signers(answer).await?))
            })
        });
        let limit = match group.len() >= self.get_confirmation_count() {
            true => self.shared.options.read_timeout,
            false => GRACE_PERIOD,
        };
        match timeout(limit, select_ok(attempts)).await {
            Ok(result) => result.map(|(verified, _)| verified),
            Err(_) => {
                Err(group[0].build_error("it did not send the transitions that verify its records"))
            }
        }
    }

    /// Checks that retired keys alone cannot have made `answer`, whose signers `chain` leads to.
    async fn exclude_retired_signers(
        &self,
        answer: &Answer,
        chain: &TransitionChain,
        answers: &[Answer],
    ) -> Result<(), ClientError> {
        let history = &answer.history;
        let is_confirmed = |answers: &[Answer]| {
            let counted = answers.iter().filter(|other| self.counts_answer(other));
            let records = counted.map(|other| other.history.records());
            let confirmations = records.filter(|records| records.starts_with(history.records()));
            confirmations.count() >= self.get_confirmation_count()
        };
        if is_confirmed(answers) {
            return Ok(());
        }
        let follow_transitions = async |other: &Answer| {
            while let epoch = self.validator_set().epoch()
                && let Ok(response) = (other
                    .endpoint
                    .send_request(&build_transition_request(epoch)))
                .await
                && self.append_transition(epoch, &response).is_ok()
            {}
        };
        let _ = timeout(
            GRACE_PERIOD,
            join_all(answers.iter().map(follow_transitions)),
        )
        .await;
        let Err(error) = history.verify(chain, &self.validator_set()) else {
            // Faulty validators alone can withhold the transitions that retire the signers.
            let counted = answers.iter().filter(|other| self.counts_answer(other));
            let (actual, required) = (counted.count(), self.get_confirmation_count());
            return match actual < required && self.can_outvote_faults() && !self.has_recent_block()
            {
                true => Err(ClientError::Unconfirmed { actual, required }),
                false => Ok(()),
            };
        };
        // The signers of a true record can be slower than the first quorum.
        match is_confirmed(&self.collect_answers(usize::MAX, GRACE_PERIOD).await.0) {
            true => Ok(()),
            false => Err(answer.build_error(error)),
        }
    }

    /// Waits for `expected_count` answers. Returns them, and the last error of a validator without one.
    async fn collect_answers(
        &self,
        expected_count: usize,
        round_timeout: Duration,
    ) -> (Vec<Answer>, Option<ClientError>) {
        let endpoints = self.shared.dispatch.pool.list_endpoints();
        let has_few_validators = !self.can_outvote_faults();
        let endpoints = (endpoints.iter()).filter(|endpoint| {
            has_few_validators || !self.is_untrusted_follower(endpoint.validator)
        });
        let mut attempts = FuturesUnordered::from_iter(endpoints.cloned().map(request_history));
        let started_at = Instant::now();
        let (mut answers, mut last_error) = (Vec::new(), None);
        let (required_count, mut answer_count) = (self.get_confirmation_count(), 0);
        while answer_count < expected_count.max(required_count) {
            let timeout = match answer_count >= required_count {
                true => GRACE_PERIOD,
                false => round_timeout,
            };
            match timeout_at(started_at + timeout, attempts.next()).await {
                Ok(Some(Ok(answer))) => {
                    answer_count += usize::from(self.counts_answer(&answer));
                    answers.push(answer);
                }
                Ok(Some(Err(error))) => last_error = Some(error),
                Ok(None) | Err(_) => break,
            }
        }
        (answers, last_error)
    }

    /// Returns transitions that verify the history of `answer`. This client's own can be those of the
    /// reversed chain, in which case the sender supplies others.
    async fn verify_signers(&self, answer: &Answer) -> Result<TransitionChain, ClientError> {
        let (history, trusted) = (&answer.history, self.genesis().validator_set());
        let own_chain = self.shared.finality.get_chain();
        if history.verify(&own_chain, trusted).is_ok() {
            return Ok(own_chain);
        }
        let mut chain = TransitionChain::new(self.genesis().clone());
        while chain.latest_validator_set().epoch() < history.signer_epoch() {
            let epoch = chain.latest_validator_set().epoch();
            let request = build_transition_request(epoch);
            let transition = answer.endpoint.send_request(&request).await?;
            (chain.push(transition.decode_body()?)).map_err(|error| answer.build_error(error))?;
        }
        (history.verify(&chain, trusted)).map_err(|error| answer.build_error(error))?;
        Ok(chain)
    }
}
