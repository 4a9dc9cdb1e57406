//! Submission of batches, and queries of their status.
//!
//! An error response means that the mempool did not take the batch.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use saltmarsh_api::stream::StreamQuery;
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, BatchJson, BatchQuery, BatchResponse, BatchStatus,
    CERTIFICATE_SESSION_HEADER, ErrorCode, JSON_CONTENT_TYPE, MAX_WAIT_MS, READINESS_HEADER,
    Readiness, SubmitQuery, paths,
};
use saltmarsh_types::{Batch, BatchId, BatchKey, Decode, MAX_PAYLOAD_BYTES, ParticipantId};
use tokio::sync::{mpsc, oneshot};

use super::extract::{Binary, Path, Query, match_content_type};
use super::streaming::{KEEPALIVE_INTERVAL, build_streamed_response};
use crate::api::error::{ApiError, ApiResult, check_range};
use crate::api::services::admission::{
    admit_batches, get_repeated_batch_status, is_slow_to_verify,
};
use crate::api::services::batch_status::{EncodedStatus, StatusRequest, can_change_soon};
use crate::api::services::body::ReservedBytes;
use crate::api::services::context::RequestContext;
use crate::api::services::stream::{StreamSettings, serve_stream};
use crate::api::state::capacity::Permit;

/// A larger body is decoded on the read pool. Every binary batch of transfers is smaller.
const MAX_INLINE_BINARY_BYTES: usize = 256 << 10;
const MAX_INLINE_JSON_BYTES: usize = 16 << 10;

/// Submits a signed batch and waits for its status.
///
/// The response head is sent at acceptance. The body follows when the status is terminal or
/// `wait_ms` has elapsed. A repeated batch gets its original outcome.
///
/// The body follows early if the validator loses its connected quorum. While the validator is not
/// ready, the head names its state in `saltmarsh-readiness`.
#[utoipa::path(post, path = paths::BATCHES, params(SubmitQuery),
    request_body(content((BatchJson = "application/json"), (Binary = "application/octet-stream"))),
    responses((status = 200, description = "The batch's status", body = BatchResponse)))]
pub(super) async fn submit_batch(
    mut context: RequestContext,
    Query(query): Query<SubmitQuery>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let received_at = Instant::now();
    context.is_submission = true;
    let body = context.read_body(body, MAX_PAYLOAD_BYTES).await?;
    let content_type = match_content_type(&headers, &[BINARY_CONTENT_TYPE, JSON_CONTENT_TYPE])?;
    let session_id = parse_session_id(&headers)?;
    let (timeout, permit) = reserve_waiter(&context, query.wait_ms)?;
    context.get_reader()?;
    let is_large = body.as_ref().len()
        > match content_type {
            JSON_CONTENT_TYPE => MAX_INLINE_JSON_BYTES,
            _ => MAX_INLINE_BINARY_BYTES,
        };
    let decode = move || {
        let batch = decode_batch(content_type, &body)?;
        let permit = body.into_permit(batch.compute_memory_bytes())?;
        Ok((batch, permit))
    };
    let (batch, body_permit) = context.run_task(is_large, decode).await?;
    context.authorize_participant(batch.key().participant)?;
    let request = StatusRequest {
        key: batch.key(),
        digest: Some(batch.digest()),
        transfer_count: batch.transfers().len(),
        include_claims: query.include_claims == Some(true),
        had_connected_quorum: context.node().services.has_connected_quorum(),
    };

    let (node, offered_batch) = (context.api.node.clone(), batch.clone());
    let admit = move || {
        Ok((
            admit_batches(&node, &[offered_batch]).remove(0)?,
            body_permit,
        ))
    };
    let is_slow = is_large || is_slow_to_verify(&batch);
    let (is_pending, _body_permit) = context.run_task(is_slow, admit).await?;
    if !is_pending {
        let response = get_repeated_batch_status(&context, request, &batch).await?;
        if timeout.is_zero() || !can_change_soon(&response.status) {
            return build_complete_response(&context, session_id, response);
        }
    }
    Ok(stream_status(
        context.clone(),
        permit,
        session_id,
        async move {
            let response = request.wait_for_status(&context, timeout).await?;
            if matches!(response.status, BatchStatus::Final(_)) {
                context
                    .node()
                    .metrics
                    .record_acknowledgements([received_at]);
            }
            Ok(response)
        },
    ))
}

/// Submits many signed batches, and acknowledges them per block.
///
/// Both bodies are sequences of binary frames, which `docs/reference/api.md` defines. If the request has a
/// `Content-Length`, the response starts after its body. Otherwise it starts at once.
#[utoipa::path(post, path = paths::BATCH_STREAM, params(StreamQuery),
    request_body(content((Binary = "application/octet-stream"))),
    responses((status = 200, description = "The response frames", body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn stream_batches(
    mut context: RequestContext,
    Query(query): Query<StreamQuery>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    context.is_submission = true;
    match_content_type(&headers, &[BINARY_CONTENT_TYPE])?;
    let wait_ms = check_range(
        "wait_ms",
        query.wait_ms.unwrap_or(MAX_WAIT_MS),
        0,
        MAX_WAIT_MS,
    )?;
    let settings = StreamSettings {
        session_id: parse_session_id(&headers)?,
        timeout: Duration::from_millis(wait_ms),
        keepalive_interval: KEEPALIVE_INTERVAL,
    };
    let permit = context.reserve_units(&context.api.waiters, 1)?;
    context.get_reader()?;
    let has_length = body.size_hint().exact().is_some();
    let (chunk_sender, mut chunks) = mpsc::unbounded_channel();
    let (body_end_sender, body_end) = oneshot::channel();
    tokio::spawn(serve_stream(
        context,
        settings,
        body,
        chunk_sender,
        body_end_sender,
    ));
    // nginx stops sending a request body when it receives the response head.
    if has_length {
        let _ = body_end.await;
    }
    let response = build_streamed_response(stream::poll_fn(move |context| {
        let _permit = &permit;
        chunks
            .poll_recv(context)
            .map(|chunk| chunk.map(Ok::<_, Infallible>))
    }));
    Ok(([(CONTENT_TYPE, BINARY_CONTENT_TYPE)], response).into_response())
}

/// Returns a batch's status, after waiting at most `wait_ms` for a terminal one.
#[utoipa::path(get, path = paths::BATCH,
    params(("participant" = u64, Path), ("batch_id" = String, Path), BatchQuery),
    responses((status = 200, description = "The batch's status", body = BatchResponse)))]
pub(super) async fn get_batch(
    mut context: RequestContext,
    Path((participant, id)): Path<(ParticipantId, BatchId)>,
    Query(query): Query<BatchQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    context.is_submission = true;
    context.authorize_participant(participant)?;
    let session_id = parse_session_id(&headers)?;
    let (timeout, permit) = reserve_waiter(&context, query.wait_ms)?;
    let request = StatusRequest {
        key: BatchKey { id, participant },
        digest: query.digest,
        transfer_count: 0,
        include_claims: query.include_claims == Some(true),
        had_connected_quorum: context.node().services.has_connected_quorum(),
    };
    let response = request
        .get_status(context.wait_for_height(query.min_height).await?)
        .await?;
    if timeout.is_zero() || !can_change_soon(&response.status) {
        return build_complete_response(&context, session_id, response);
    }
    Ok(stream_status(
        context.clone(),
        permit,
        session_id,
        async move { request.wait_for_status(&context, timeout).await },
    ))
}

fn parse_session_id(headers: &HeaderMap) -> ApiResult<Option<u64>> {
    let parse_value = |value: &HeaderValue| {
        let session_id = value.to_str().ok().and_then(|text| text.parse().ok());
        session_id.ok_or_else(|| {
            let message = format!("{CERTIFICATE_SESSION_HEADER} is not a 64-bit decimal number");
            ApiError::new(ErrorCode::InvalidRequest, message)
        })
    };
    headers
        .get(CERTIFICATE_SESSION_HEADER)
        .map(parse_value)
        .transpose()
}

fn reserve_waiter(context: &RequestContext, wait_ms: Option<u64>) -> ApiResult<(Duration, Permit)> {
    let wait_ms = check_range("wait_ms", wait_ms.unwrap_or(0), 0, MAX_WAIT_MS)?;
    let permit = context.reserve_units(&context.api.waiters, usize::from(wait_ms > 0))?;
    Ok((Duration::from_millis(wait_ms), permit))
}

fn get_content_type(session_id: Option<u64>) -> [(HeaderName, &'static str); 1] {
    [(
        CONTENT_TYPE,
        session_id.map_or(JSON_CONTENT_TYPE, |_| BINARY_CONTENT_TYPE),
    )]
}

fn build_complete_response(
    context: &RequestContext,
    session_id: Option<u64>,
    status: EncodedStatus,
) -> ApiResult<Response> {
    let body = status.attach_certificate(context, session_id)?;
    Ok((get_content_type(session_id), body).into_response())
}

/// Returns a response whose head is sent at once. If `status` fails, as it does when the validator
/// is catching up at the deadline, the body is aborted.
fn stream_status(
    context: RequestContext,
    permit: Permit,
    session_id: Option<u64>,
    status: impl Future<Output = ApiResult<EncodedStatus>> + Send + 'static,
) -> Response {
    let (readiness, _) = context.node().get_readiness();
    let readiness_header =
        (readiness != Readiness::Ready).then(|| [(READINESS_HEADER, readiness.to_string())]);
    let body = build_streamed_response(stream::once(async move {
        let _permit = permit;
        status
            .await
            .and_then(|status| status.attach_certificate(&context, session_id))
            .map_err(|error| error.0)
    }));
    (get_content_type(session_id), readiness_header, body).into_response()
}

fn decode_batch(content_type: &str, body: &ReservedBytes) -> ApiResult<Batch> {
    let result = match content_type {
        JSON_CONTENT_TYPE => body.parse_json::<BatchJson>()?.try_into(),
        _ => Batch::from_slice(body.as_ref()),
    };
    result.map_err(|error| ApiError::new(ErrorCode::MalformedBatch, error))
}
