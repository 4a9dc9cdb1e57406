//! What every request passes through: authorization, limits, and the finalized height.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use saltmarsh_api::{ErrorResponse, FINALIZED_HEIGHT_HEADER, FOLLOWER_HEADER, INCARNATION_HEADER};
use saltmarsh_types::Height;

use super::access::{ClientIdentity, authorize_request, is_public_request};
use crate::api::error::{ApiError, ApiResult};
use crate::api::services::context::RequestContext;
use crate::api::state::ApiState;
use crate::api::state::owner::Owner;

pub(super) async fn handle_request(
    State(api): State<Arc<ApiState>>,
    request: Request,
    next: Next,
) -> Response {
    let context = RequestContext {
        api: api.clone(),
        access: None,
        owner: Owner::Anonymous,
        is_submission: false,
        public_job_lock: None,
        read_height: Arc::default(),
    };
    let read_height = context.read_height.clone();
    let mut response = run_handler(context, request, next).await.into_response();
    let latest_height = api.node.get_snapshot().map(|latest| latest.height());
    let finalized_height = select_height(response.status(), *read_height.lock(), latest_height);
    if let Some(ApiError(error)) = response.extensions_mut().remove() {
        response = build_error_response(ErrorResponse {
            finalized_height,
            ..error
        });
    }
    if let Some(height) = finalized_height {
        response
            .headers_mut()
            .insert(FINALIZED_HEIGHT_HEADER, height.0.into());
    }
    (response.headers_mut()).insert(INCARNATION_HEADER, api.incarnation.clone());
    if api.node.follower.is_some() {
        (response.headers_mut()).insert(FOLLOWER_HEADER, HeaderValue::from_static("true"));
    }
    api.node
        .metrics
        .record_responses(response.status().as_u16(), 1);
    response
}

/// Prefers `read_height`, because a later block may contain what the request did not find. Without a
/// `latest_height` the validator has stopped serving, and only a result that it has read shows a height.
fn select_height(
    status: StatusCode,
    read_height: Option<Height>,
    latest_height: Option<Height>,
) -> Option<Height> {
    let is_shown = latest_height.is_some() || !status.is_server_error();
    read_height.filter(|_| is_shown).or(latest_height)
}

async fn run_handler(
    mut context: RequestContext,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let client: ClientIdentity = request
        .extensions_mut()
        .remove()
        .expect("the server inserts it");
    let api = &context.api;
    let mut _permit = None;
    if is_public_request(&request, &client) {
        context.public_job_lock = Some(client.public_job_lock);
    } else {
        let credential = client.credential;
        let (scope, owner) = authorize_request(client, &request)?;
        api.authenticator
            .check_rate(credential, 1)
            .map_err(|excess| excess.error)?;
        _permit = Some(api.requests.reserve_units(owner, 1)?);
        (context.access, context.owner) = (Some((credential, scope)), owner);
    }
    request.extensions_mut().insert(context);
    Ok(next.run(request).await)
}

fn build_error_response(error: ErrorResponse) -> Response {
    let status = StatusCode::from_u16(error.code.http_status())
        .expect("every error code has a valid status");
    let mut headers = HeaderMap::new();
    if let Some(retry_after_ms) = error.retry_after_ms {
        headers.insert(RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
    }
    if status == StatusCode::UNAUTHORIZED {
        headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    (status, headers, Json(error)).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_keeps_its_height_if_the_validator_stops_serving_during_the_request() {
        let (read_height, latest_height) = (Some(Height(5)), Some(Height(6)));
        for (status, latest_height, expected) in [
            (StatusCode::OK, latest_height, read_height),
            (StatusCode::OK, None, read_height),
            (StatusCode::NOT_FOUND, None, read_height),
            (StatusCode::SERVICE_UNAVAILABLE, None, None),
        ] {
            assert_eq!(select_height(status, read_height, latest_height), expected);
        }
    }
}
