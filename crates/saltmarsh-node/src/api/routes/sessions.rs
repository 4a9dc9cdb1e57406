//! Opens API sessions. These routes reserve no shared memory, so that no stranger can exhaust it.
//! The memory of a request's connection includes its body instead.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use futures_util::StreamExt;
use saltmarsh_api::{
    ErrorCode, JSON_CONTENT_TYPE, SESSION_LIFETIME_MS, SessionNonceResponse, SessionRequest,
    SessionResponse, build_session_message, normalize_base_url, parse_json, paths,
};

use super::extract::match_content_type;
use crate::api::error::{ApiError, ApiResult};
use crate::api::services::context::RequestContext;
use crate::api::state::ApiState;
use crate::clock::read_clocks;

/// An ML-DSA-44 signature takes 4,840 of them.
pub const MAX_BODY_BYTES: usize = 8 << 10;
const MAX_JSON_VALUES: usize = 16;

/// Returns a nonce for one session.
#[utoipa::path(get, path = paths::SESSION_NONCE, security(()),
    responses((status = 200, description = "The nonce", body = SessionNonceResponse)))]
pub(super) async fn get_session_nonce(context: RequestContext) -> ApiResult<impl IntoResponse> {
    context.get_reader()?;
    let sessions = &context.api.authenticator.sessions;
    let nonce = sessions.issue_nonce(read_clocks().monotonic);
    Ok((
        [(CACHE_CONTROL, "no-store")],
        Json(SessionNonceResponse { nonce }),
    ))
}

/// Exchanges a signature of a participant's registered key for a token with its scope.
#[utoipa::path(post, path = paths::SESSIONS, security(()), request_body = SessionRequest,
    responses((status = 200, description = "The token", body = SessionResponse)))]
pub(super) async fn open_session(
    context: RequestContext,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<SessionResponse>> {
    let timeout = Duration::from_millis(context.node().config.api.read_timeout_ms);
    let body = tokio::time::timeout(timeout, copy_body(body))
        .await
        .map_err(|_| {
            let message = format!("the request body did not arrive within {timeout:?}");
            ApiError::new(ErrorCode::RequestTimeout, message)
        })??;
    match_content_type(&headers, &[JSON_CONTENT_TYPE])?;
    let job_context = context.clone();
    let verify = move || {
        let request = parse_json(&body, MAX_JSON_VALUES).map_err(|error| {
            let message = format!("the JSON body is invalid: {error}");
            ApiError::new(ErrorCode::InvalidRequest, message)
        })?;
        verify_request(&job_context, &request)
    };
    Ok(Json(SessionResponse {
        token: context.run_task(true, verify).await?,
        lifetime_ms: SESSION_LIFETIME_MS,
    }))
}

/// A chunk of one byte can retain a whole read buffer, so none is kept.
async fn copy_body(body: Body) -> ApiResult<Vec<u8>> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::with_capacity(MAX_BODY_BYTES));
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error))?;
        if bytes.len() + chunk.len() > MAX_BODY_BYTES {
            let message = format!("expected a body of at most {MAX_BODY_BYTES} bytes");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// Returns the session's token.
fn verify_request(context: &RequestContext, request: &SessionRequest) -> ApiResult<String> {
    let SessionRequest {
        participant,
        nonce,
        url,
        signature,
    } = request;
    let (reader, sessions) = (context.get_reader()?, &context.api.authenticator.sessions);
    let (state, now) = (reader.state(), read_clocks().monotonic);
    let refuse = |message| ApiError::new(ErrorCode::Unauthenticated, message);
    if !list_own_urls(&context.api).contains(url) {
        return Err(refuse(format!(
            "{url:?} is not a URL of this server; use its api_url, or have its operator add that URL to api.urls"
        )));
    }
    let issued_at = sessions.check_nonce(nonce, now)?;
    let message = build_session_message(state.genesis().network_id(), *participant, nonce, url);
    let key = state.get_public_key(*participant);
    let key = key.filter(|key| key.verify(&message, signature));
    let key = key.ok_or_else(|| {
        refuse(format!(
            "the signature is not of the registered key of participant {participant} at height {}",
            state.height()
        ))
    })?;
    sessions.open_session(*participant, key, state.height(), issued_at, now)
}

/// The listen address counts only without another URL. Many servers listen on the same loopback
/// address behind a proxy, so one could otherwise relay a signature for it to another.
fn list_own_urls(api: &ApiState) -> Vec<String> {
    let config = &api.node.config.api;
    let mut urls = config.urls.clone();
    urls.extend(api.address_signer.find_api_url(&api.node));
    if urls.is_empty() {
        let scheme = config.tls_key_file.as_ref().map_or("http", |_| "https");
        urls.push(format!("{scheme}://{}", config.listen_address));
    }
    Vec::from_iter(urls.iter().filter_map(|url| normalize_base_url(url).ok()))
}
