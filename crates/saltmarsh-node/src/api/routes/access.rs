//! Decides who sent a request, and which routes that client may use.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, HOST};
use axum::http::uri::Authority;
use saltmarsh_api::files::OPERATOR_TOKEN_FILE_NAME;
use saltmarsh_api::{ErrorCode, paths};

use super::status_page;
use crate::access::AccessScope;
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::authenticator::Credential;
use crate::api::state::owner::Owner;

const PUBLIC_PATHS: [&str; 5] = [
    paths::LIVENESS,
    paths::READINESS,
    paths::IDENTITY,
    paths::OPENAPI,
    paths::RESTARTS,
];
/// A client needs these before it has a token. With one, it keeps its own share of resources.
const HANDSHAKE_PATHS: [&str; 3] = [paths::TRANSITION, paths::SESSION_NONCE, paths::SESSIONS];
const SUBMISSION_PATHS: [&str; 2] = [paths::BATCHES, paths::BATCH_STREAM];
/// These show no payment data. Every other route is assumed to.
const MONITORING_PATHS: [&str; 4] = [
    paths::METRICS,
    paths::STATUS,
    paths::RECENT_BLOCKS,
    paths::PARTICIPATION,
];

const KEY_EXCHANGE_MESSAGE: &str = "this route needs the TLS key exchange X25519MLKEM768, which the \
    client must offer first, unless api.require_hybrid_key_exchange is false";

/// What the server knows about a request's sender. Each request has it as an extension.
#[derive(Clone)]
pub struct ClientIdentity {
    pub credential: Credential,
    /// The result of authenticating `credential`.
    pub access: ApiResult<(AccessScope, Owner)>,
    /// Whether the connection uses TLS without X25519MLKEM768, although the configuration requires it.
    pub has_forbidden_key_exchange: bool,
    /// All requests of the connection share it.
    pub public_job_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Whether `request` is served without an access token, and without its rate limit.
///
/// The whole transition chain is not public, because its genesis has the participants' balances.
/// While no token is valid, a scrape learns only that.
pub fn is_public_request(request: &Request, client: &ClientIdentity) -> bool {
    if exposes_session_token(request, client) {
        return false;
    }
    let route = request
        .extensions()
        .get::<MatchedPath>()
        .map(MatchedPath::as_str);
    let has_ledger_access = client
        .access
        .as_ref()
        .is_ok_and(|(scope, _)| *scope != AccessScope::Metrics);
    let has_invalid_tokens_file =
        matches!(&client.access, Err(error) if error.code() == ErrorCode::NotReady);
    route.is_some_and(|route| {
        PUBLIC_PATHS.contains(&route)
            || (HANDSHAKE_PATHS.contains(&route) && !has_ledger_access)
            || (route == paths::METRICS && has_invalid_tokens_file)
    }) || status_page::contains_path(request.uri().path())
}

fn exposes_session_token(request: &Request, client: &ClientIdentity) -> bool {
    client.has_forbidden_key_exchange && request.uri().path() == paths::SESSIONS
}

pub fn read_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim())
}

/// Returns the client's access, unless it may not use the route of `request` on its connection.
pub fn authorize_request(
    client: ClientIdentity,
    request: &Request,
) -> ApiResult<(AccessScope, Owner)> {
    if exposes_session_token(request, &client) {
        return Err(ApiError::new(ErrorCode::Forbidden, KEY_EXCHANGE_MESSAGE));
    }
    let (scope, owner) = client.access?;
    let message = match scope {
        _ if owner == Owner::Anonymous && !has_local_host(request) => {
            "without an access token, Host must be localhost or an IP address"
        }
        _ if MONITORING_PATHS.contains(&request.uri().path()) => return Ok((scope, owner)),
        _ if owner == Owner::Anonymous => {
            let message = format!(
                "this route needs the token in the file {OPERATOR_TOKEN_FILE_NAME} of the \
                 validator's key_directory; set it as token_file of the client's [[endpoint]], or \
                 send the header `Authorization: Bearer TOKEN`"
            );
            return Err(ApiError::new(ErrorCode::Unauthenticated, message));
        }
        AccessScope::Metrics => "an access token with the scope metrics cannot use this route",
        AccessScope::Auditor if SUBMISSION_PATHS.contains(&request.uri().path()) => {
            "an access token with the scope auditor cannot submit batches"
        }
        _ if client.has_forbidden_key_exchange => KEY_EXCHANGE_MESSAGE,
        _ => return Ok((scope, owner)),
    };
    Err(ApiError::new(ErrorCode::Forbidden, message))
}

/// Whether `request` is addressed to `localhost` or an IP address. A web page could otherwise read
/// the monitoring routes by resolving its own name to loopback (DNS rebinding).
fn has_local_host(request: &Request) -> bool {
    let is_local = |authority: &Authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
    };
    match request.uri().authority() {
        Some(authority) => is_local(authority),
        None => request.headers().get(HOST).is_none_or(|header| {
            Authority::try_from(header.as_bytes()).is_ok_and(|authority| is_local(&authority))
        }),
    }
}
