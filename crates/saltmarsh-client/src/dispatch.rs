//! Runs the [`Dispatcher`]: its timer, its health checks, and its attempts. A batch goes to a stream.
//! The task that waits for a submission sends all other requests.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use saltmarsh_api::stream::MAX_STREAMED_BATCH_BYTES;
use saltmarsh_api::{BINARY_CONTENT_TYPE, ErrorCode, paths};
use saltmarsh_dispatch::{
    Action, Answer, AttemptId, CONNECTION_IDLE_TIMEOUT, Dispatcher, Failure, NetworkConfig,
    SubmissionId, SubmissionRequest, Time,
};
use saltmarsh_types::{Genesis, ValidatorId, ValidatorSet};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::Instant;

use crate::backoff::get_retry_delay;
use crate::client::SharedState;
use crate::mailbox::{Event, Mailbox};
use crate::observer::Observation;
use crate::pool::Pool;
use crate::stream::{Link, StreamEntry};
use crate::task::BackgroundTask;
use crate::{ClientError, ClientOptions, ConfigError, Observer, Request, TransportError};

struct Submission {
    mailbox: Arc<Mailbox>,
    uses_streams: bool,
}

struct State {
    dispatcher: Dispatcher,
    submissions: HashMap<SubmissionId, Submission>,
    links: BTreeMap<ValidatorId, Link>,
    timer_deadline: Time,
}

pub(crate) struct Dispatch {
    pub pool: Pool,
    /// It is set once the client exists.
    pub client: OnceLock<Weak<SharedState>>,
    observer: Option<Arc<dyn Observer>>,
    /// Whether the options state that one validator's answer suffices.
    trusts_one_validator: bool,
    created_at: Instant,
    state: Mutex<State>,
    timer: BackgroundTask,
    deadline_change: Arc<Notify>,
    health_change: Notify,
}

impl Dispatch {
    pub fn new(genesis: &Genesis, options: &ClientOptions) -> Result<Arc<Self>, ConfigError> {
        let dispatch = Self {
            pool: Pool::new(genesis, options)?,
            client: OnceLock::new(),
            observer: options.observer.clone(),
            trusts_one_validator: !options.verify_proofs
                || options
                    .confirmation_count
                    .is_some_and(|count| count.get() == 1),
            created_at: Instant::now(),
            state: Mutex::new(State {
                dispatcher: Dispatcher::new(saltmarsh_crypto::generate_seed()),
                submissions: HashMap::default(),
                links: BTreeMap::new(),
                timer_deadline: Time::MAX,
            }),
            timer: BackgroundTask::default(),
            deadline_change: Arc::default(),
            health_change: Notify::new(),
        };
        dispatch.set_validators(genesis.validator_set());
        Ok(Arc::new(dispatch))
    }

    pub fn set_validators(&self, validators: &ValidatorSet) {
        self.pool.set_validators(validators);
        let endpoints = self.pool.list_endpoints();
        self.state.lock().dispatcher.set_config(NetworkConfig {
            validators: endpoints
                .iter()
                .map(|endpoint| endpoint.validator)
                .collect(),
            block_interval: Duration::from_millis(validators.parameters().block_interval_ms),
            batch_ttl: Duration::from_millis(validators.parameters().batch_ttl_ms),
            are_validators_trusted: self.trusts_one_validator,
        });
    }

    /// Calls `update` with the current time, and performs the resulting actions.
    pub fn update<T>(self: &Arc<Self>, update: impl FnOnce(&mut Dispatcher, Time) -> T) -> T {
        self.update_state(|state, now| update(&mut state.dispatcher, now))
    }

    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut State, Time) -> T) -> T {
        let mut state = self.state.lock();
        let instant = Instant::now();
        let now = instant - self.created_at;
        let output = update(&mut state, now);
        let mut checked_validators = Vec::new();
        while let Some(action) = state.dispatcher.poll_action() {
            match action {
                Action::CheckHealth(validator) => checked_validators.push(validator),
                Action::Submit(id) | Action::Copy(id) => {
                    self.start_attempt(&mut state, id, action, instant);
                }
                Action::Cancel(id) => {
                    if let Some(Submission { mailbox, .. }) = state.submissions.get(&id.submission)
                    {
                        mailbox.report_result(id, Err(&TransportError::Cancelled));
                        mailbox.send_event(Event::Request(action));
                    }
                }
            }
        }
        if let Some(deadline) = state.dispatcher.get_deadline(now)
            && deadline.max(now) < state.timer_deadline
        {
            state.timer_deadline = deadline.max(now);
            self.deadline_change.notify_one();
        }
        drop(state);
        for validator in checked_validators {
            let dispatch = Arc::downgrade(self);
            tokio::spawn(
                HealthCheck {
                    dispatch,
                    validator,
                }
                .run(),
            );
        }
        self.timer
            .start_task(|| run_timer(Arc::downgrade(self), self.deadline_change.clone()));
        output
    }

    fn start_attempt(&self, state: &mut State, id: AttemptId, action: Action, now: Instant) {
        let Some(submission) = state.submissions.get(&id.submission) else {
            return;
        };
        let (mailbox, validator) = (&submission.mailbox, id.validator);
        let endpoint = self.pool.find_endpoint(validator);
        let (Some(batch), Some(endpoint), Some(client)) = (
            mailbox.batch.as_ref().filter(|_| submission.uses_streams),
            endpoint.filter(|endpoint| !endpoint.lacks_stream_route(now)),
            self.client.get(),
        ) else {
            return mailbox.send_event(Event::Request(action));
        };
        let observation = self.observer.clone().map(|observer| {
            let request = Request {
                batch_key: Some(batch.key()),
                ..Request::from_target(paths::BATCH_STREAM, paths::BATCH_STREAM.into())
                    .with_body(BINARY_CONTENT_TYPE, batch.encoding().clone())
            };
            Observation::start(Some(observer), validator, request)
        });
        mailbox.record_attempt(id, observation);
        let entry = StreamEntry {
            id,
            is_copy: action == Action::Copy(id),
            sent_at: now,
            mailbox: mailbox.clone(),
        };
        let create_link = || Link::new(endpoint.clone(), client.clone());
        let link = state.links.entry(validator).or_insert_with(create_link);
        if !Arc::ptr_eq(&link.endpoint, &endpoint) {
            *link = create_link();
        }
        // Only one validator attaches certificates, so that the client receives each once.
        let primary = state.dispatcher.get_primary();
        link.send_batch(entry, primary.is_none_or(|id| id == validator), now);
    }

    /// The caller must call [`Self::remove_submission`], unless `mailbox` receives an execution.
    pub fn start_submission(
        self: &Arc<Self>,
        mailbox: Arc<Mailbox>,
        first_validator: Option<ValidatorId>,
    ) -> SubmissionId {
        let batch_size_bytes = mailbox.batch.as_ref().map(|batch| batch.encoding().len());
        let request = SubmissionRequest {
            batch_size_bytes,
            first_validator,
        };
        let submission = Submission {
            mailbox,
            uses_streams: batch_size_bytes.is_some_and(|size| size <= MAX_STREAMED_BATCH_BYTES),
        };
        self.update_state(|state, now| {
            let id = state.dispatcher.start_submission(now, request);
            state.submissions.insert(id, submission);
            id
        })
    }

    /// After a report, only the waiting task starts attempts, so none can follow its decision.
    pub fn handle_answer(self: &Arc<Self>, id: AttemptId, answer: Answer) {
        self.update_state(|state, now| {
            if let Answer::Reported { .. } = answer
                && let Some(submission) = state.submissions.get_mut(&id.submission)
            {
                submission.uses_streams = false;
            }
            state.dispatcher.handle_answer(now, id, answer);
        });
    }

    /// Removes the submissions whose attempts `ids` a stream has acknowledged.
    pub fn complete_submissions(self: &Arc<Self>, ids: impl Iterator<Item = AttemptId>) {
        self.update_state(|state, now| {
            for id in ids {
                let dispatcher = &mut state.dispatcher;
                dispatcher.handle_answer(now, id, Answer::Executed { is_new: true });
                // The dispatcher ignores the answer to an attempt that it has cancelled.
                dispatcher.remove_submission(id.submission);
                state.submissions.remove(&id.submission);
            }
        });
    }

    pub fn remove_submission(&self, id: SubmissionId) {
        let mut state = self.state.lock();
        state.dispatcher.remove_submission(id);
        state.submissions.remove(&id);
    }

    pub fn get_local_delay(&self) -> Duration {
        self.state.lock().dispatcher.get_local_delay()
    }

    pub fn expects_acknowledgement(&self) -> bool {
        let dispatcher = &self.state.lock().dispatcher;
        dispatcher.expects_acknowledgement(self.created_at.elapsed())
    }

    pub fn record_failure(self: &Arc<Self>, validator: ValidatorId, failure: Failure) {
        self.update(|dispatcher, now| dispatcher.handle_failure(now, validator, failure));
    }

    pub async fn check_health(self: &Arc<Self>, validator: ValidatorId) {
        let dispatch = Arc::downgrade(self);
        HealthCheck {
            dispatch,
            validator,
        }
        .run()
        .await;
    }

    /// Returns a future that completes when a health check ends after this call.
    pub fn wait_for_health_check(&self) -> Notified<'_> {
        self.health_change.notified()
    }
}

/// Returns what `error` shows about the validator that caused it.
pub(crate) fn classify_failure(error: &ClientError) -> Option<Failure> {
    match error {
        ClientError::Transport {
            cause: TransportError::ResponseTooLarge(_),
            ..
        }
        | ClientError::InvalidResponse { .. } => Some(Failure::Faulty),
        ClientError::Transport { .. } | ClientError::UnknownValidator(_) => Some(Failure::Down),
        _ => match error.code()? {
            ErrorCode::NotReady => Some(Failure::Down),
            ErrorCode::RateLimited => Some(Failure::Throttled(get_retry_delay(error))),
            ErrorCode::HeightNotReached
            | ErrorCode::Internal
            | ErrorCode::Unauthenticated
            | ErrorCode::Unrecognized => Some(Failure::Slow),
            _ => None,
        },
    }
}

/// Dropping it unfinished, as the shutdown of a runtime does, permits another check.
struct HealthCheck {
    dispatch: Weak<Dispatch>,
    validator: ValidatorId,
}

impl HealthCheck {
    async fn run(mut self) {
        let find_endpoint = |dispatch: Arc<Dispatch>| dispatch.pool.find_endpoint(self.validator);
        let Some(endpoint) = self.dispatch.upgrade().and_then(find_endpoint) else {
            return;
        };
        let health = endpoint.check_health().await;
        let Some(dispatch) = std::mem::take(&mut self.dispatch).upgrade() else {
            return;
        };
        dispatch.update(|dispatcher, now| {
            if let Some(health) = health {
                dispatcher.record_round_trip(self.validator, health.round_trip);
            }
            dispatcher.handle_health(now, self.validator, health.map(|health| health.is_ready));
        });
        dispatch.health_change.notify_waiters();
    }
}

impl Drop for HealthCheck {
    fn drop(&mut self) {
        if let Some(dispatch) = self.dispatch.upgrade() {
            let mut state = dispatch.state.lock();
            state.dispatcher.cancel_health_check(self.validator);
        }
    }
}

/// Ends with the client or with its runtime.
async fn run_timer(dispatch: Weak<Dispatch>, deadline_change: Arc<Notify>) {
    let mut idle_check_at = Time::ZERO;
    while let Some(dispatch) = dispatch.upgrade() {
        let (deadline, members) = dispatch.update_state(|state, now| {
            let dispatcher = &mut state.dispatcher;
            if let Some(delay) = now.checked_sub(state.timer_deadline) {
                dispatcher.record_timer_delay(delay);
            }
            if dispatcher.get_deadline(now).is_some_and(|time| time <= now) {
                dispatcher.handle_timeout(now);
            }
            let members = (idle_check_at <= now).then(|| {
                idle_check_at = now + CONNECTION_IDLE_TIMEOUT;
                let members = dispatcher.list_members(now);
                state.links.retain(|validator, link| {
                    std::mem::take(&mut link.was_used) || members.contains(validator)
                });
                members
            });
            state.timer_deadline = idle_check_at
                .min(dispatcher.get_deadline(now).unwrap_or(Time::MAX))
                .max(now);
            (dispatch.created_at + state.timer_deadline, members)
        });
        if let Some(members) = members {
            for endpoint in dispatch.pool.list_endpoints().iter() {
                endpoint.close_idle_connections(members.contains(&endpoint.validator));
            }
        }
        drop(dispatch);
        let _ = tokio::time::timeout_at(deadline, deadline_change.notified()).await;
    }
}
