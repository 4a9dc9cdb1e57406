//! Opens and renews the API session at one endpoint.
//!
//! If the server or the signer refuses a session, requests go without a token: a proxy may add one.
//! Only an answer with status 401 or 403 then reports that refusal, and causes another attempt.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use http::{HeaderValue, StatusCode};
use http_body_util::Either;
use parking_lot::Mutex;
use saltmarsh_api::{
    ErrorCode, ErrorResponse, JSON_CONTENT_TYPE, SESSION_LIFETIME_MS, SessionNonceResponse,
    SessionResponse, paths,
};
use serde::de::DeserializeOwned;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep_until, timeout};

use super::{Endpoint, ResponseHead, build_authorization};
use crate::connection::{Address, RequestBody};
use crate::observer::{Observation, RequestObservation};
use crate::session_keys::{Refusal, SessionKeys};
use crate::{ClientError, Request, TransportError};

/// A request renews a session of this age in the background.
const RENEWAL_AGE: Duration = Duration::from_millis(SESSION_LIFETIME_MS * 3 / 4);
const RENEWAL_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the signatures that a faulty server can cause.
const MIN_OPENING_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RESPONSE_BYTES: usize = 4 << 10;
/// These use an open session, but never wait for a signature.
const PUBLIC_ROUTES: [&str; 5] = [
    paths::LIVENESS,
    paths::READINESS,
    paths::IDENTITY,
    paths::RESTARTS,
    paths::TRANSITION,
];

struct Session {
    authorization: Result<HeaderValue, Refusal>,
    created_at: Instant,
}

/// The latest attempt to open a session.
#[derive(Default)]
struct Opening {
    started_at: Option<Instant>,
    failure: Option<(Instant, ClientError)>,
}

pub(super) struct SessionSlot {
    endpoint: Weak<Endpoint>,
    keys: Arc<SessionKeys>,
    current: Mutex<Option<Arc<Session>>>,
    /// The task that opens a session holds it. No request cancels that task, so a slow signer finishes.
    opening: Arc<tokio::sync::Mutex<Opening>>,
}

impl SessionSlot {
    fn find_session(&self) -> Option<Arc<Session>> {
        let session = self.current.lock().clone()?;
        let is_due = |opening: &OwnedMutexGuard<Opening>| {
            (opening.started_at).is_none_or(|time| time.elapsed() >= RENEWAL_RETRY_INTERVAL)
        };
        if session.created_at.elapsed() >= RENEWAL_AGE
            && let Some(opening) = self.opening.clone().try_lock_owned().ok().filter(is_due)
            && let Some(endpoint) = self.endpoint.upgrade()
        {
            tokio::spawn(endpoint.replace_session(opening).boxed());
        }
        Some(session)
    }

    /// Returns `None` if the runtime is shutting down.
    async fn wait_for_session(&self) -> Option<Result<Arc<Session>, ClientError>> {
        let requested_at = Instant::now();
        let opening = self.opening.clone().lock_owned().await;
        match (self.current.lock().clone(), &opening.failure) {
            (Some(session), _) => return Some(Ok(session)),
            (_, Some((time, error))) if *time > requested_at => return Some(Err(error.clone())),
            _ => {}
        }
        let task = self.endpoint.upgrade()?.replace_session(opening);
        tokio::spawn(task).await.ok()
    }

    fn discard_session(&self, session: &Arc<Session>) {
        self.current
            .lock()
            .take_if(|current| Arc::ptr_eq(current, session));
    }
}

impl Endpoint {
    pub fn with_sessions(self, keys: Arc<SessionKeys>) -> Arc<Self> {
        Arc::new_cyclic(|endpoint| Self {
            sessions: Some(SessionSlot {
                endpoint: endpoint.clone(),
                keys,
                current: Mutex::default(),
                opening: Arc::default(),
            }),
            ..self
        })
    }

    pub(super) fn find_sessions(&self) -> Option<&SessionSlot> {
        self.sessions.as_ref().filter(|slot| slot.keys.has_signer())
    }

    /// Sends `request` with the token or the session. After [`ErrorCode::SessionExpired`], the next
    /// request opens a new session.
    pub(super) async fn start_authorized_exchange<'a>(
        &'a self,
        request: &'a Request,
        build_body: &(dyn Fn() -> RequestBody + Sync),
        mut observation: RequestObservation<'a>,
    ) -> Result<ResponseHead<'a>, ClientError> {
        let (validator, started_at) = (self.validator, Instant::now());
        let (slot, mut session) = (self.find_sessions(), None);
        if let Some(slot) = slot {
            session = slot.find_session();
            if session.is_none() && !PUBLIC_ROUTES.contains(&request.route) {
                let cause = TransportError::Cancelled;
                let result = slot.wait_for_session().boxed().await;
                let result = result.unwrap_or(Err(ClientError::Transport { validator, cause }));
                session =
                    Some(result.inspect_err(|error| observation.report_unsent(&self.url, error))?);
            }
        }
        let authorization = (session.as_ref())
            .and_then(|session| session.authorization.clone().ok())
            .or_else(|| self.get_authorization());
        let result = self
            .start_exchange(request, build_body, authorization.as_ref(), observation)
            .await;
        let Some((slot, session)) = slot.zip(session) else {
            return result;
        };
        let head = result.inspect_err(|error| {
            // A restarted server closes a connection that sends a large body with an old token.
            if let ClientError::Transport {
                cause: TransportError::Stream(_),
                ..
            } = error
                && request.body.is_some()
            {
                slot.discard_session(&session);
            }
        })?;
        match (head.status, &authorization) {
            (StatusCode::UNAUTHORIZED, _) | (StatusCode::FORBIDDEN, None) => {}
            _ => return Ok(head),
        }
        slot.discard_session(&session);
        let error = head.read_body().await?.check_status().err();
        let error = error.expect("the status is an error");
        let Err(Refusal {
            reason,
            is_temporary,
        }) = &session.authorization
        else {
            return Err(error);
        };
        let code = match *is_temporary || session.created_at < started_at {
            true => ErrorCode::SessionExpired,
            false => ErrorCode::Unauthenticated,
        };
        let response = ErrorResponse::new(code, format!("no API session is open: {reason}"));
        Err(ClientError::Api {
            validator,
            response,
        })
    }

    async fn replace_session(
        self: Arc<Self>,
        mut opening: OwnedMutexGuard<Opening>,
    ) -> Result<Arc<Session>, ClientError> {
        let slot = self.sessions.as_ref().expect("its slot has called this");
        if let Some(time) = opening.started_at {
            sleep_until(time + MIN_OPENING_INTERVAL).await;
        }
        let previous = slot.current.lock().clone();
        let previous = previous.and_then(|session| session.authorization.clone().ok());
        let result = match &self.destination {
            Ok((address, _)) => {
                let opening =
                    self.open_session(address, &slot.keys, previous.as_ref(), &mut opening);
                opening.await
            }
            Err(reason) => Err(self.build_connect_error(reason.clone())),
        };
        opening.failure = result.clone().err().map(|error| (Instant::now(), error));
        let session = Arc::new(Session {
            authorization: result?,
            created_at: Instant::now(),
        });
        // A refused renewal leaves the previous session its remaining time.
        if previous.is_none() || session.authorization.is_ok() {
            *slot.current.lock() = Some(session.clone());
        }
        Ok(session)
    }

    /// Returns the session's header or the reason of a refusal, and fails if the server is unavailable.
    /// With the `previous` session, the requests use the participant's own share of the server.
    async fn open_session(
        &self,
        address: &Address,
        keys: &SessionKeys,
        previous: Option<&HeaderValue>,
        opening: &mut Opening,
    ) -> Result<Result<HeaderValue, Refusal>, ClientError> {
        if !address.is_confidential() {
            return Ok(Err("it requires https or a loopback address"
                .to_owned()
                .into()));
        }
        let request = Request::new(paths::SESSION_NONCE, &[], ());
        let nonce = match self.exchange_json(request, previous).await? {
            Ok(SessionNonceResponse { nonce }) => nonce,
            Err(Refusal { reason, .. }) => {
                return Ok(Err(format!(
                    "the server issues no nonce, as before release 0.5.0 ({reason})"
                )
                .into()));
            }
        };
        opening.started_at = Some(Instant::now());
        let (candidates, load_failure) = match keys.list_keys().await {
            Ok(result) => result,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let mut refusals = Vec::new();
        for key in candidates {
            let result = match keys
                .sign_request(key.clone(), nonce, &address.base_url)
                .await
            {
                Ok(body) => {
                    let body = serde_json::to_vec(&body).expect("it has only string keys");
                    let request = Request::new(paths::SESSIONS, &[], ())
                        .with_body(JSON_CONTENT_TYPE, body.into());
                    self.exchange_json(request, previous).await?
                }
                Err(error) => Err(error.into()),
            };
            match result.and_then(|body: SessionResponse| Ok(build_authorization(&body.token)?)) {
                Ok(authorization) => {
                    keys.prefer_key(key);
                    return Ok(Ok(authorization));
                }
                Err(refusal) => refusals.push(refusal),
            }
        }
        // A key that could not be tried may be the registered one.
        let refusals = refusals.into_iter().chain(load_failure);
        let refusal = refusals.min_by_key(|refusal| !refusal.is_temporary);
        Ok(Err(refusal.unwrap_or_default()))
    }

    async fn exchange_json<T: DeserializeOwned>(
        &self,
        mut request: Request,
        authorization: Option<&HeaderValue>,
    ) -> Result<Result<T, Refusal>, ClientError> {
        request.max_response_bytes = MAX_RESPONSE_BYTES;
        let build_body = || Either::Left(request.build_body());
        let exchange = async {
            let observation = Observation::start(None, self.validator, &request);
            let head = self.start_exchange(&request, &build_body, authorization, observation);
            head.await?.read_body().await
        };
        let response = timeout(EXCHANGE_TIMEOUT, exchange).await.map_err(|_| {
            self.build_connect_error(format!("no response within {EXCHANGE_TIMEOUT:?}"))
        })??;
        let is_refusal = (400..429).contains(&response.status) && response.status != 408;
        match response.check_status() {
            Err(ClientError::Api { response, .. }) if is_refusal => Ok(Err(Refusal {
                is_temporary: response.code == ErrorCode::SessionExpired,
                reason: response.message,
            })),
            result => result?.parse_json().map(Ok),
        }
    }
}
