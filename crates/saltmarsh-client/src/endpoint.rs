//! One validator's API: its connections, single requests and health checks.

mod chain_guard;
mod lane_connections;
mod response_head;
mod session;
mod verification;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Method};
use http_body_util::Either;
use hyper::body::Incoming;
use hyper_util::client::legacy::connect::capture_connection;
use parking_lot::Mutex;
use saltmarsh_api::{
    CERTIFICATE_SESSION_HEADER, ErrorCode, ErrorResponse, FINALIZED_HEIGHT_HEADER, FOLLOWER_HEADER,
    HealthResponse, INCARNATION_HEADER, MIN_HEIGHT_WAIT_MS, READINESS_HEADER, Readiness, paths,
};
use saltmarsh_types::ValidatorId;
use tokio::time::Instant;

pub(crate) use self::chain_guard::{ChainGuard, IncarnationCheck, SharedChainGuard, StatedChain};
use self::lane_connections::{ConnectionLease, LaneConnections};
pub(crate) use self::response_head::ResponseHead;
use self::session::SessionSlot;
pub(crate) use self::verification::{AddressVerifier, SharedVerifier, VerificationError};
use crate::connection::{
    Address, ConnectionSettings, HttpClient, RequestBody, StreamLimit, describe_error,
    is_certificate_refused, is_connection_closed, is_connection_refused,
};
use crate::credential_files::WatchedFile;
use crate::message::Lane;
use crate::observer::{Observation, RequestObservation};
use crate::{ClientError, Observer, Request, Response, TransportError};

/// Silence for this long during a health check replaces the connections, which may be open only on
/// our side.
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A request that is this late at a silent server causes a health check.
const SILENCE_CHECK_DELAY: Duration = Duration::from_secs(1);

/// How long reads rely on another read's finding that a validator is silent.
const TIMEOUT_LIFETIME: Duration = Duration::from_secs(10);

/// How long batches use one request each after the server has lacked the route of streams.
const MISSING_ROUTE_LIFETIME: Duration = Duration::from_secs(60);

/// The result of a health check of a validator that serves requests.
#[derive(Clone, Copy)]
pub(crate) struct Health {
    pub is_ready: bool,
    pub round_trip: Duration,
}

/// The contents of the CA and token files, once they have changed.
pub(crate) type CredentialVersion = (Option<Arc<str>>, Option<HeaderValue>);

pub(crate) struct Endpoint {
    pub validator: ValidatorId,
    pub url: String,
    /// Whether `url` is published, but must not get the token. Every request then fails unsent.
    pub is_untrusted: bool,
    /// The address and the authorization header. A validator can publish an unusable URL.
    destination: Result<(Address, Option<HeaderValue>), String>,
    /// The source of the token, whose later contents replace it.
    token_file: Option<Arc<WatchedFile>>,
    sessions: Option<SessionSlot>,
    /// Present if the server must prove its address on each connection that gets a token.
    verifier: Option<SharedVerifier>,
    chain_guard: SharedChainGuard,
    /// Held while an old certificate of this server is checked, so that its other responses share the result.
    pub chain_check_lock: tokio::sync::Mutex<()>,
    /// Held during a verification of its restart records.
    pub incarnation_check: Arc<tokio::sync::Mutex<Option<IncarnationCheck>>>,
    /// Why the latest connection did not get the token.
    proof_error: Mutex<Option<ClientError>>,
    settings: Arc<ConnectionSettings>,
    observer: Option<Arc<dyn Observer>>,
    /// By [`Lane`].
    connections: Mutex<[LaneConnections; 2]>,
    /// Notified when a health check has replaced the silent `connections`.
    connection_replacement: tokio::sync::Notify,
    /// Held during the health check of a late request, so that other requests share it.
    silence_check_lock: tokio::sync::Mutex<()>,
    stream_limit: StreamLimit,
    last_response_at: Mutex<Option<Instant>>,
    last_refusal_at: Mutex<Option<Instant>>,
    last_timeout_at: Mutex<Option<Instant>>,
    stream_route_missing_at: Mutex<Option<Instant>>,
    /// The time and cause, if the latest health check failed.
    health_failure: Mutex<Option<(Instant, ClientError)>>,
}

/// Checks that `url` is usable and that `token` may be sent to it.
pub(crate) fn parse_destination(
    url: &str,
    token: Option<&str>,
) -> Result<(Address, Option<HeaderValue>), String> {
    let address = Address::parse(url)?;
    let Some(token) = token else {
        return Ok((address, None));
    };
    if !address.is_confidential() {
        return Err(format!(
            "a token requires https or a loopback address, but the URL is {url:?}"
        ));
    }
    Ok((address, Some(build_authorization(token)?)))
}

fn build_authorization(token: &str) -> Result<HeaderValue, String> {
    let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| "the token contains a control character")?;
    authorization.set_sensitive(true);
    Ok(authorization)
}

impl Endpoint {
    pub fn new(
        validator: ValidatorId,
        url: &str,
        token: Option<&str>,
        settings: Arc<ConnectionSettings>,
        observer: Option<Arc<dyn Observer>>,
    ) -> Self {
        Self {
            validator,
            url: url.to_owned(),
            is_untrusted: false,
            destination: parse_destination(url, token).and_then(|destination| {
                settings.check_proxy(&destination.0)?;
                Ok(destination)
            }),
            token_file: None,
            sessions: None,
            verifier: None,
            chain_guard: SharedChainGuard::default(),
            chain_check_lock: Default::default(),
            incarnation_check: Arc::default(),
            proof_error: Mutex::default(),
            settings,
            observer,
            connections: Mutex::default(),
            connection_replacement: Default::default(),
            silence_check_lock: Default::default(),
            stream_limit: StreamLimit::default(),
            last_response_at: Mutex::default(),
            last_refusal_at: Mutex::default(),
            last_timeout_at: Mutex::default(),
            stream_route_missing_at: Mutex::default(),
            health_failure: Mutex::default(),
        }
    }

    pub fn with_token_file(self, token_file: Option<Arc<WatchedFile>>) -> Self {
        Self { token_file, ..self }
    }

    /// Returns the header of the configured token.
    fn get_authorization(&self) -> Option<HeaderValue> {
        let (_, initial) = self.destination.as_ref().ok()?;
        self.get_changed_authorization().or_else(|| initial.clone())
    }

    fn get_changed_authorization(&self) -> Option<HeaderValue> {
        let is_valid = |token: &str| !token.is_empty() && build_authorization(token).is_ok();
        build_authorization(&self.token_file.as_ref()?.get_changed_contents(is_valid)?).ok()
    }

    pub fn get_credential_version(&self) -> CredentialVersion {
        let certificates = self.settings.get_changed_certificates();
        (certificates, self.get_changed_authorization())
    }

    pub fn with_verifier(self, verifier: Option<SharedVerifier>) -> Self {
        Self { verifier, ..self }
    }

    pub fn with_chain_guard(self, chain_guard: SharedChainGuard) -> Self {
        Self {
            chain_guard,
            ..self
        }
    }

    pub fn into_untrusted(self) -> Self {
        let reason = "the validator has changed both its voting key and its api_url, as the thief of its administration key could; if its operator confirms this address, set it as the endpoint's `url`";
        Self {
            is_untrusted: true,
            destination: Err(reason.into()),
            ..self
        }
    }

    /// Returns why the address does not get the token, if it is untrusted or was not proven.
    pub fn get_distrust_error(&self) -> Option<ClientError> {
        match &self.destination {
            Err(reason) if self.is_untrusted => Some(self.build_connect_error(reason.clone())),
            _ => self.proof_error.lock().clone(),
        }
    }

    fn build_connect_error(&self, reason: String) -> ClientError {
        let url = self.url.clone();
        ClientError::Transport {
            validator: self.validator,
            cause: TransportError::Connect { url, reason },
        }
    }

    pub fn has_responded_since(&self, time: Instant) -> bool {
        *self.last_response_at.lock() >= Some(time)
    }

    /// Whether the host has refused a connection since `time`.
    pub fn has_refused_since(&self, time: Instant) -> bool {
        *self.last_refusal_at.lock() >= Some(time)
    }

    pub fn record_response(&self) {
        *self.last_response_at.lock() = Some(Instant::now());
    }

    pub fn record_missing_stream_route(&self) {
        *self.stream_route_missing_at.lock() = Some(Instant::now());
    }

    pub fn lacks_stream_route(&self, now: Instant) -> bool {
        let missing_at = *self.stream_route_missing_at.lock();
        missing_at.is_some_and(|time| now < time + MISSING_ROUTE_LIFETIME)
    }

    pub fn record_timeout(&self) {
        *self.last_timeout_at.lock() = Some(Instant::now());
    }

    /// Whether a recent timeout was followed by neither a response nor a refused connection.
    pub fn has_timed_out_recently(&self) -> bool {
        let last_timeout_at = *self.last_timeout_at.lock();
        last_timeout_at.is_some_and(|time| {
            time.elapsed() < TIMEOUT_LIFETIME
                && !self.has_responded_since(time)
                && !self.has_refused_since(time)
        })
    }

    pub fn get_health_failure(&self) -> Option<(Instant, ClientError)> {
        self.health_failure.lock().clone()
    }

    /// Closes the connections that were not used since the previous call, once their requests end.
    pub fn close_idle_connections(&self, should_keep_interactive: bool) {
        let mut connections = self.connections.lock();
        connections[Lane::Interactive as usize].close_idle_connections(should_keep_interactive);
        connections[Lane::Bulk as usize].close_idle_connections(false);
    }

    /// Sends `request` and returns its response if the status is 2xx.
    ///
    /// If its connection is replaced meanwhile, the new one gets the request too. The first is not
    /// cancelled, because a slow server looks the same as a lost connection.
    pub async fn send_request(&self, request: &Request) -> Result<Response, ClientError> {
        let (replacement, started_at) = (self.connection_replacement.notified(), Instant::now());
        let check_silence = async {
            tokio::time::sleep(request.service_time + SILENCE_CHECK_DELAY).await;
            let guard = self.silence_check_lock.lock().await;
            if !self.has_responded_since(started_at + request.service_time) {
                Box::pin(self.check_health()).await;
            }
            drop(guard);
            std::future::pending().await
        };
        let repeat_request = async {
            tokio::select! {
                biased;
                () = replacement => {}
                () = check_silence => {}
            }
            Box::pin(self.exchange_request(request)).await
        };
        tokio::select! {
            biased;
            result = self.exchange_request(request) => result,
            result = repeat_request => result,
        }
    }

    async fn exchange_request(&self, request: &Request) -> Result<Response, ClientError> {
        loop {
            let earliest_retry_at = Instant::now() + Duration::from_millis(MIN_HEIGHT_WAIT_MS);
            let response = self.start_request(request).await?.read_body().await?;
            match response.check_status() {
                // After a backoff, the validator would have passed that height.
                Err(error)
                    if request.has_future_height
                        && error.code() == Some(ErrorCode::HeightNotReached)
                        && Instant::now() >= earliest_retry_at => {}
                result => return result,
            }
        }
    }

    /// Sends `request` and waits for the response head.
    pub async fn start_request<'a>(
        &'a self,
        request: &'a Request,
    ) -> Result<ResponseHead<'a>, ClientError> {
        let build_body = || Either::Left(request.build_body());
        let start_attempt = || {
            let observation = Observation::start(self.observer.as_deref(), self.validator, request);
            self.start_authorized_exchange(request, &build_body, observation)
        };
        match start_attempt().await {
            Err(error) if error.code() == Some(ErrorCode::SessionExpired) => start_attempt().await,
            result => result,
        }
    }

    /// Like [`Self::start_request`], with another body. The observer sees the stream's batches instead.
    pub async fn start_stream<'a>(
        &'a self,
        request: &'a Request,
        build_body: &(dyn Fn() -> RequestBody + Sync),
    ) -> Result<ResponseHead<'a>, ClientError> {
        let observation = Observation::start(None, self.validator, request);
        self.start_authorized_exchange(request, build_body, observation)
            .await
    }

    async fn start_exchange<'a>(
        &'a self,
        request: &'a Request,
        build_body: &(dyn Fn() -> RequestBody + Sync),
        authorization: Option<&HeaderValue>,
        mut observation: RequestObservation<'a>,
    ) -> Result<ResponseHead<'a>, ClientError> {
        let validator = self.validator;
        let get_chain_guard = || self.chain_guard.get()?.upgrade();
        get_chain_guard().map_or(Ok(()), |guard| guard.check_chain())?;
        let result = self.exchange_head(request, build_body, authorization).await;
        let (response, round_trip, lease) = result.inspect_err(|error| {
            if let ClientError::Transport { cause, .. } = error {
                observation.report_result(Err(cause));
            }
        })?;
        if response.headers().contains_key(FOLLOWER_HEADER) && !validator.is_follower() {
            let reason =
                "it is a follower, which must not count as a validator; list it as [[follower]]";
            return Err(self.build_connect_error(reason.to_owned()));
        }
        let get_header = |name| response.headers().get(name)?.to_str().ok();
        let finalized_height = get_header(FINALIZED_HEIGHT_HEADER)
            .and_then(|value| value.parse().ok())
            .unwrap_or_default();
        // A proxy's own response has no such header, nor has that of release 0.5.0.
        let incarnation = get_header(INCARNATION_HEADER).and_then(|value| value.parse().ok());
        let retry_after_s = get_header("retry-after").and_then(|value| value.parse().ok());
        let check = incarnation.and_then(|incarnation| {
            get_chain_guard()?.check_response(StatedChain {
                validator,
                route: request.route,
                incarnation,
                finalized_height,
                is_server_error: response.status().is_server_error(),
            })
        });
        if let Some(check) = check {
            check.await?;
        }
        Ok(ResponseHead {
            validator,
            status: response.status(),
            is_ready: !response.headers().contains_key(READINESS_HEADER),
            round_trip,
            finalized_height,
            retry_after_s,
            body: response.into_body(),
            request,
            observation,
            _lease: lease,
        })
    }

    async fn exchange_head(
        &self,
        request: &Request,
        build_body: &(dyn Fn() -> RequestBody + Sync),
        authorization: Option<&HeaderValue>,
    ) -> Result<(http::Response<Incoming>, Duration, ConnectionLease), ClientError> {
        let build_error = |reason| self.build_connect_error(reason);
        let (address, _) = self
            .destination
            .as_ref()
            .map_err(|reason| build_error(reason.clone()))?;
        let started_at = Instant::now();
        // A verification that ended before this request, with any result, may be outdated.
        let verifier = self.find_verifier();
        let mut may_reconnect = verifier.is_some();
        loop {
            let certificates = self.settings.get_changed_certificates();
            let lease = self.connections.lock()[request.lane as usize].select_connection(
                (certificates, verifier.is_some()),
                self.stream_limit.get_stream_count(),
                || self.open_connection(address, verifier),
            );
            let (error, is_outdated) = match self.wait_for_client((*lease.0).clone()).await {
                Err(failure) => (failure.error, failure.failed_at < started_at),
                Ok(client) => {
                    let http_request = build_http_request(address, authorization, request)
                        .body(build_body())
                        .map_err(|error| build_error(error.to_string()))?;
                    match self.send_http_request(&client, http_request).await {
                        Ok((head, round_trip)) => return Ok((head, round_trip, lease)),
                        Err(error) if is_connection_closed(&error) => {
                            (build_error(describe_error(&error)), true)
                        }
                        Err(error) if is_certificate_refused(&error) => {
                            self.settings.discard_system_roots();
                            (build_error(describe_error(&error)), false)
                        }
                        Err(error) if error.is_connect() => {
                            return Err(build_error(describe_error(&error)));
                        }
                        Err(error) => {
                            let cause = TransportError::Stream(describe_error(&error));
                            return Err(ClientError::Transport {
                                validator: self.validator,
                                cause,
                            });
                        }
                    }
                }
            };
            self.connections.lock()[request.lane as usize].remove_connection(&lease);
            if !(is_outdated && std::mem::take(&mut may_reconnect)) {
                return Err(error);
            }
        }
    }

    /// Also returns the round trip, which excludes the time to connect.
    async fn send_http_request(
        &self,
        client: &HttpClient,
        mut http_request: http::Request<RequestBody>,
    ) -> Result<(http::Response<Incoming>, Duration), hyper_util::client::legacy::Error> {
        let mut connection = capture_connection(&mut http_request);
        let mut response = pin!(client(http_request));
        let mut sent_at = Instant::now();
        let early_result = tokio::select! {
            biased;
            result = &mut response => Some(result),
            _ = connection.wait_for_connection_metadata() => None,
        };
        let result = match early_result {
            Some(result) => result,
            None => {
                sent_at = Instant::now();
                response.await
            }
        };
        if matches!(&result, Err(error) if is_connection_refused(error)) {
            *self.last_refusal_at.lock() = Some(Instant::now());
        }
        let (response, now) = (result?, Instant::now());
        *self.last_response_at.lock() = Some(now);
        Ok((response, now - sent_at))
    }

    /// Returns `None` if the validator serves no requests.
    pub async fn check_health(&self) -> Option<Health> {
        let started_at = Instant::now();
        let result = tokio::time::timeout(HEALTH_CHECK_TIMEOUT, self.request_health()).await;
        let result = result.unwrap_or_else(|_| {
            // A busy validator still answers the requests ahead of the check.
            if !self.has_responded_since(started_at) {
                (self.connections.lock().iter_mut()).for_each(LaneConnections::remove_connections);
                self.connection_replacement.notify_waiters();
            }
            Err(self.build_connect_error(format!("no response within {HEALTH_CHECK_TIMEOUT:?}")))
        });
        *self.health_failure.lock() = result.clone().err().map(|error| (Instant::now(), error));
        result.ok()
    }

    async fn request_health(&self) -> Result<Health, ClientError> {
        let request = Request::new(paths::READINESS, &[], ());
        let head = self.start_request(&request).await?;
        let round_trip = head.round_trip;
        let response = head.read_body().await?;
        let Ok(HealthResponse {
            readiness, reason, ..
        }) = response.parse_json()
        else {
            // A proxy may expose `/v1` only.
            if response.status >= 500 {
                response.check_status()?;
            }
            return Ok(Health {
                is_ready: true,
                round_trip,
            });
        };
        if let Readiness::Recovering | Readiness::CatchingUp | Readiness::ShuttingDown = readiness {
            let reason = reason.unwrap_or_else(|| readiness.to_string());
            return Err(ClientError::Api {
                validator: self.validator,
                response: ErrorResponse::new(ErrorCode::NotReady, reason),
            });
        }
        Ok(Health {
            is_ready: readiness == Readiness::Ready,
            round_trip,
        })
    }
}

fn build_http_request(
    address: &Address,
    authorization: Option<&HeaderValue>,
    request: &Request,
) -> http::request::Builder {
    let mut builder =
        http::Request::builder().uri([address.base_url.as_str(), &request.target].concat());
    if let Some(authorization) = authorization {
        builder = builder.header(AUTHORIZATION, authorization);
    }
    if let Some(accepted_type) = request.accepted_type {
        builder = builder.header(ACCEPT, accepted_type);
    }
    if let Some(session_id) = request.certificate_session {
        builder = builder.header(CERTIFICATE_SESSION_HEADER, session_id);
    }
    match &request.body {
        Some((content_type, _)) => builder
            .method(Method::POST)
            .header(CONTENT_TYPE, HeaderValue::from_static(content_type)),
        None => builder,
    }
}
