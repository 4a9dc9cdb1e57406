//! Runs the [`Dispatcher`]: its timer, its health checks, and the delivery of its other actions to
//! the tasks that submit.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_api::ErrorCode;
use saltmarsh_dispatch::{
    Action, CONNECTION_IDLE_TIMEOUT, Dispatcher, Failure, NetworkConfig, SubmissionId,
    SubmissionRequest, Time,
};
use saltmarsh_types::{ValidatorId, ValidatorSet};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use crate::pool::Pool;
use crate::retry::get_retry_delay;
use crate::task::BackgroundTask;
use crate::{ClientError, ClientOptions, ConfigError, TransportError};

struct State {
    dispatcher: Dispatcher,
    action_senders: BTreeMap<SubmissionId, UnboundedSender<Action>>,
    timer_deadline: Time,
}

pub(crate) struct Dispatch {
    pub pool: Pool,
    /// Whether the options state that one validator's answer suffices.
    trusts_one_validator: bool,
    created_at: Instant,
    state: Mutex<State>,
    timer: BackgroundTask,
    deadline_change: Arc<Notify>,
    health_change: Notify,
}

impl Dispatch {
    pub fn new(
        validators: &ValidatorSet,
        options: &ClientOptions,
    ) -> Result<Arc<Self>, ConfigError> {
        let dispatch = Self {
            pool: Pool::new(validators, options)?,
            trusts_one_validator: !options.verify_proofs
                || options
                    .confirmation_count
                    .is_some_and(|count| count.get() == 1),
            created_at: Instant::now(),
            state: Mutex::new(State {
                dispatcher: Dispatcher::new(saltmarsh_crypto::generate_seed()),
                action_senders: BTreeMap::new(),
                timer_deadline: Time::MAX,
            }),
            timer: BackgroundTask::default(),
            deadline_change: Arc::default(),
            health_change: Notify::new(),
        };
        dispatch.set_validators(validators);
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
        let now = self.created_at.elapsed();
        let output = update(&mut state, now);
        let mut checked_validators = Vec::new();
        while let Some(action) = state.dispatcher.poll_action() {
            match action {
                Action::CheckHealth(validator) => checked_validators.push(validator),
                Action::Submit(id) | Action::Copy(id) | Action::Cancel(id) => {
                    // The receiver outlives the entry.
                    let _ = state.action_senders[&id.submission].send(action);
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

    /// Returns the new submission and its actions. The caller must call [`Self::remove_submission`].
    pub fn start_submission(
        self: &Arc<Self>,
        request: SubmissionRequest,
    ) -> (SubmissionId, UnboundedReceiver<Action>) {
        let (sender, receiver) = unbounded_channel();
        self.update_state(|state, now| {
            let id = state.dispatcher.start_submission(now, request);
            state.action_senders.insert(id, sender);
            (id, receiver)
        })
    }

    pub fn remove_submission(&self, id: SubmissionId) {
        let mut state = self.state.lock();
        state.dispatcher.remove_submission(id);
        state.action_senders.remove(&id);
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
                dispatcher.list_members(now)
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
