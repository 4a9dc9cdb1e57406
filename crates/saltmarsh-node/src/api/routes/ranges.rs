//! Proofs that a page of a feed or a statement omits nothing, and proofs of past balances.

use std::convert::Infallible;
use std::time::Duration;

use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream;
use saltmarsh_api::stream::{Frame, PageFrame, PageStreamQuery};
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, ErrorCode, MAX_PAGE_ENTRIES, MAX_WAIT_MS, ProofQuery, RangeQuery,
    StatementQuery, paths,
};
use saltmarsh_types::{
    AccountId, Cursor, Encode, Height, ParticipantId, RangePage, RangeProof, RangeSubject,
};
use tokio::time::{Instant, timeout, timeout_at};

use super::extract::{Binary, Path, Query};
use super::statement::{check_bounds, resolve_range};
use super::streaming::build_streamed_response;
use crate::api::error::{ApiError, ApiResult, check_range};
use crate::api::services::context::RequestContext;
use crate::api::services::history::{ChainReader, authorize_signer};
use crate::api::services::range::{RangeProver, RangeRequest, build_head_page};
use crate::api::services::scan::check_page_limit;

#[derive(utoipa::IntoResponses)]
#[response(
    status = 200,
    description = "A range proof file with one page, or that page alone",
    content_type = "application/octet-stream"
)]
struct RangeResponse(Binary);

/// Proves all receipts of a participant's feed from a cursor. It needs protocol version 5.
#[utoipa::path(get, path = paths::FEED_PROOF, responses(RangeResponse),
    params(("participant" = u64, Path), RangeQuery))]
pub(super) async fn get_feed_proof(
    context: RequestContext,
    Path(participant): Path<ParticipantId>,
    Query(query): Query<RangeQuery>,
) -> ApiResult<Response> {
    serve_range(context, RangeSubject::Feed(participant), query).await
}

/// Proves a participant's feed from a cursor, with a page as soon as a block has a receipt. It needs protocol version 5.
///
/// The response ends after `wait_ms`, after a page without a head, or at an error, which the route of single pages reports.
#[utoipa::path(get, path = paths::FEED_PROOF_STREAM, params(("participant" = u64, Path), PageStreamQuery),
    responses((status = 200, description = "Frames of kind 1, each a range proof file with one page", body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn stream_feed_proofs(
    context: RequestContext,
    Path(participant): Path<ParticipantId>,
    Query(query): Query<PageStreamQuery>,
) -> ApiResult<Response> {
    let wait_ms = check_range(
        "wait_ms",
        query.wait_ms.unwrap_or(MAX_WAIT_MS),
        0,
        MAX_WAIT_MS,
    )?;
    let (subject, deadline) = (
        RangeSubject::Feed(participant),
        Instant::now() + Duration::from_millis(wait_ms),
    );
    let cursor = check_cursor(&read_start(&context, subject)?.0, query.cursor)?;
    let permit = context.reserve_units(&context.api.scans, 1)?;
    let frames = stream::unfold(
        (context, permit, Some(cursor)),
        move |(context, permit, cursor)| async move {
            let cursor = cursor.filter(|_| Instant::now() < deadline)?;
            timeout_at(deadline, wait_for_receipt(&context, subject, cursor))
                .await
                .ok()?
                .ok()?;
            if context.node().is_stopping() {
                return None;
            }
            let (frame, cursor) = build_page_frame(&context, subject, cursor).await.ok()?;
            Some((Ok::<_, Infallible>(frame), (context, permit, cursor)))
        },
    );
    let headers = [
        (CONTENT_TYPE, BINARY_CONTENT_TYPE),
        (CACHE_CONTROL, "no-store"),
    ];
    Ok((headers, build_streamed_response(frames)).into_response())
}

/// Also returns the end of the page, if that has a head.
async fn build_page_frame(
    context: &RequestContext,
    subject: RangeSubject,
    cursor: Cursor,
) -> ApiResult<(Bytes, Option<Cursor>)> {
    let (max_receipt_count, queued_at) = (MAX_PAGE_ENTRIES as usize, Instant::now());
    let scan = context.run_scan(cursor.height, move |reader| async move {
        let (reader, latest_start) = read_start(&reader.context, subject)?;
        let certified = reader.get_header(reader.height())?;
        let request = RangeRequest {
            subject,
            cursor,
            end_height: None,
            max_receipt_count,
            latest_start,
            wait_time: queued_at.elapsed(),
        };
        let page = RangeProver::new(&reader, &certified, request)?
            .build_page()
            .await?;
        let end = (page.head.as_ref()).map(|head| Cursor::from_height(head.height.next()));
        let mut frame = Vec::new();
        PageFrame(attach_certificate(&reader, page)?.to_bytes().into()).write_frame(&mut frame);
        Ok((reader.context.reserve_response_bytes(frame)?, end))
    });
    scan.await
}

/// Proves all settled transfers of an account from a cursor, with its balances. It needs protocol version 5.
#[utoipa::path(get, path = paths::STATEMENT_PROOF, responses(RangeResponse),
    params(("account" = u64, Path), RangeQuery))]
pub(super) async fn get_statement_proof(
    context: RequestContext,
    Path(account): Path<AccountId>,
    Query(query): Query<RangeQuery>,
) -> ApiResult<Response> {
    serve_range(context, RangeSubject::Account(account), query).await
}

/// Proves the balance of an account after a block. It needs protocol version 5.
#[utoipa::path(get, path = paths::PAST_BALANCE_PROOF, responses(RangeResponse),
    params(("account" = u64, Path), ("height" = u64, Path), ProofQuery))]
pub(super) async fn get_past_balance_proof(
    context: RequestContext,
    Path((account, height)): Path<(AccountId, Height)>,
    Query(query): Query<ProofQuery>,
) -> ApiResult<Response> {
    let query = RangeQuery {
        cursor: Some(Cursor::from_height(height.next())),
        to_height: Some(height),
        omit_certificate: query.omit_certificate,
        certified_height: query.certified_height,
        min_height: query.min_height,
        ..RangeQuery::default()
    };
    serve_range(context, RangeSubject::Account(account), query).await
}

/// Proves the latest head of a feed, which has the length of its participant's reference log. The page
/// is empty if the validator retains no head up to the certified block. It needs protocol version 5.
#[utoipa::path(get, path = paths::HEAD_PROOF, responses(RangeResponse),
    params(("participant" = u64, Path), ProofQuery))]
pub(super) async fn get_head_proof(
    context: RequestContext,
    Path(participant): Path<ParticipantId>,
    Query(query): Query<ProofQuery>,
) -> ApiResult<Response> {
    let min_height = query.min_height.max(query.certified_height);
    context.wait_for_height(min_height).await?;
    let scan = context.run_scan(Height(u64::MAX), move |reader| async move {
        let (reader, _) = read_start(&reader.context, RangeSubject::Feed(participant))?;
        let certified = reader.get_header(query.certified_height.unwrap_or(reader.height()))?;
        let page = build_head_page(&reader, &certified, participant)?;
        let has_certificate =
            query.certified_height.is_some() || query.omit_certificate == Some(true);
        build_response(&reader, page, has_certificate)
    });
    scan.await
}

/// With `has_certificate`, the client needs only `page`.
fn build_response(
    reader: &ChainReader,
    page: RangePage,
    has_certificate: bool,
) -> ApiResult<Response> {
    if has_certificate {
        return reader.context.build_binary_response(&page);
    }
    reader
        .context
        .build_binary_response(&attach_certificate(reader, page)?)
}

fn attach_certificate(reader: &ChainReader, page: RangePage) -> ApiResult<RangeProof> {
    Ok(RangeProof {
        finalization: (*reader.find_finalization(page.claims.certified_height)?).clone(),
        pages: vec![page],
    })
}

async fn serve_range(
    context: RequestContext,
    subject: RangeSubject,
    query: RangeQuery,
) -> ApiResult<Response> {
    let max_receipt_count = check_page_limit(query.limit)?;
    let wait_ms = check_range("wait_ms", query.wait_ms.unwrap_or(0), 0, MAX_WAIT_MS)?;
    if query.cursor.is_some() && query.from_time_ms.is_some() {
        let message = "cursor and from_time_ms are mutually exclusive";
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    }
    let has_end = query.to_height.is_some() || query.to_time_ms.is_some();
    let bounds = StatementQuery {
        // Without an end, a cursor above the finalized height gets an empty page.
        from_height: query.cursor.filter(|_| has_end).map(|cursor| cursor.height),
        to_height: query.to_height,
        from_time_ms: query.from_time_ms,
        to_time_ms: query.to_time_ms,
        ..StatementQuery::default()
    };
    check_bounds(&bounds)?;
    let min_height = query
        .min_height
        .max(query.certified_height)
        .max(query.to_height);
    context.wait_for_height(min_height).await?;
    let _permit = context.reserve_units(&context.api.scans, 1)?;
    let first_cursor = query.cursor.unwrap_or_default();
    let wait = wait_for_receipt(&context, subject, first_cursor);
    timeout(Duration::from_millis(wait_ms), wait)
        .await
        .unwrap_or(Ok(()))?;
    let queued_at = Instant::now();
    let scan = context.run_scan(first_cursor.height, move |reader| async move {
        let (reader, latest_start) = read_start(&reader.context, subject)?;
        let certified = reader.get_header(query.certified_height.unwrap_or(reader.height()))?;
        let heights = resolve_range(&reader, &bounds)?;
        let request = RangeRequest {
            subject,
            cursor: resolve_cursor(&reader, &query, heights.start)?,
            end_height: has_end.then_some(heights.end),
            max_receipt_count,
            latest_start,
            wait_time: queued_at.elapsed(),
        };
        let mut prover = RangeProver::new(&reader, &certified, request)?;
        if query.from_time_ms.is_some() {
            prover.add_header(heights.start.previous())?;
        }
        if query.to_time_ms.is_some() {
            prover.add_header(heights.end.min(reader.height()))?;
        }
        let page = prover.build_page().await?;
        let has_certificate =
            query.certified_height.is_some() || query.omit_certificate == Some(true);
        build_response(&reader, page, has_certificate)
    });
    scan.await
}

/// Returns the latest state, and the start of `subject` in it. Fails unless the access token includes `subject`.
fn read_start(context: &RequestContext, subject: RangeSubject) -> ApiResult<(ChainReader, Cursor)> {
    let (reader, start) = match subject {
        RangeSubject::Feed(participant) => {
            let reader = context.get_reader()?;
            authorize_signer(&reader, participant)?;
            if participant.get_feed() != participant {
                let message = format!(
                    "signer {participant} uses the feed of participant {}",
                    participant.get_feed()
                );
                return Err(ApiError::new(ErrorCode::InvalidRequest, message));
            }
            let start = reader.state().get_feed_start(participant);
            (reader, start)
        }
        RangeSubject::Account(account) => {
            let (reader, state) = context.read_account(account)?;
            (reader, state.start)
        }
    };
    let message = "range proofs need protocol version 5, which no final block has yet";
    Ok((
        reader,
        start.ok_or_else(|| ApiError::new(ErrorCode::InvalidRequest, message))?,
    ))
}

/// Returns once `subject` has a final receipt at or above `cursor`, or the validator stops.
async fn wait_for_receipt(
    context: &RequestContext,
    subject: RangeSubject,
    cursor: Cursor,
) -> ApiResult<()> {
    let mut changes = context.node().snapshot.subscribe();
    while read_start(context, subject)?.1 <= cursor && !context.node().is_stopping() {
        changes
            .changed()
            .await
            .map_err(ApiError::from_internal_error)?;
        // Otherwise a revoked client keeps its permit, and learns the time of the next receipt.
        context.revalidate_credential()?;
    }
    Ok(())
}

/// `first_height` is that of the query's cursor or time.
fn resolve_cursor(
    reader: &ChainReader,
    query: &RangeQuery,
    first_height: Height,
) -> ApiResult<Cursor> {
    let cursor = match query.from_time_ms {
        Some(_) => Some(Cursor::from_height(first_height)),
        None => query.cursor,
    };
    check_cursor(reader, cursor)
}

/// Returns `cursor`, or by default the first that has a proof.
fn check_cursor(reader: &ChainReader, cursor: Option<Cursor>) -> ApiResult<Cursor> {
    let min_cursor = reader.state().get_first_entry_cursor().unwrap_or_default();
    let cursor = cursor.unwrap_or(min_cursor);
    if cursor < min_cursor {
        let message = format!(
            "the range starts at cursor {cursor}, but protocol version 5 and its proofs start at {min_cursor}"
        );
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    }
    Ok(cursor)
}
