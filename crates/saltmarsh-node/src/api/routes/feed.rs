//! The feed of finalized transfers, as pages and as server-sent events.
//!
//! A consumer's only state is its cursor. Each page is read from the block store when the consumer
//! is ready for it, so a slow consumer needs no queue and can miss nothing.

use std::convert::Infallible;
use std::time::Duration;

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, Cursor, ErrorCode, FeedCursor, FeedPage, FeedQuery, JSON_CONTENT_TYPE,
    MAX_WAIT_MS, ProvenFeedPage, paths,
};
use saltmarsh_types::{AccountId, Encode, Outcome, ParticipantId, Transfer};
use tokio::time::{Instant, timeout_at};

use super::extract::Query;
use super::streaming::{build_streamed_response, insert_keepalives};
use crate::access::AccessScope;
use crate::api::error::{ApiError, ApiResult, check_range};
use crate::api::services::context::RequestContext;
use crate::api::services::history::{ChainReader, authorize_account, authorize_signer};
use crate::api::services::prover::{
    CLAIM_MEMORY_BYTES, MAX_PAGE_PROOF_COST, Prover, get_proof_cost,
};
use crate::api::services::scan::{
    BlockScan, MAX_PAGE_SCAN_BYTES, check_page_limit, is_selected, list_entries,
};
use crate::api::services::visibility::may_see_transfer;
use crate::api::state::capacity::Permit;

const EVENT_STREAM_CONTENT_TYPE: &str = "text/event-stream";
/// Clients ignore it.
const EVENT_COMMENT: &str = ":\n\n";
/// The default `wait_ms` of a stream: the longest time between two events.
const HEARTBEAT_INTERVAL_MS: u64 = 5_000;
pub(super) const MIN_HEARTBEAT_INTERVAL_MS: u64 = 100;

/// Returns the finalized transfers from a cursor, in ledger order.
///
/// With `Accept: application/octet-stream`, the page is binary and proves its entries.
#[utoipa::path(get, path = paths::FEED, params(FeedQuery),
    responses((status = 200, description = "One page", body = FeedPage)))]
pub(super) async fn get_feed_page(
    context: RequestContext,
    Query(query): Query<FeedQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let (format, content_type) = match headers.get(ACCEPT) {
        Some(value) if value == BINARY_CONTENT_TYPE => (PageFormat::Proven, BINARY_CONTENT_TYPE),
        _ => (PageFormat::Json, JSON_CONTENT_TYPE),
    };
    let mut consumer = Consumer::open(context, query, format).await?;
    Ok(([(CONTENT_TYPE, content_type)], consumer.read_page().await?).into_response())
}

/// Streams the finalized transfers from a cursor as server-sent events.
///
/// The data of each event is a `FeedPage`, and its ID is the page's `next_cursor`. A failure ends
/// the stream with an event of type `error`, whose data is an `ErrorResponse`.
#[utoipa::path(get, path = paths::FEED_STREAM,
    params(FeedQuery, ("Last-Event-ID" = Option<String>, Header, description = "Overrides `cursor`.")),
    responses((status = 200, description = "The events", body = String, content_type = "text/event-stream")))]
pub(super) async fn stream_feed(
    context: RequestContext,
    Query(mut query): Query<FeedQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    if let Some(event_id) = headers
        .get("last-event-id")
        .filter(|value| !value.is_empty())
    {
        let cursor = String::from_utf8_lossy(event_id.as_bytes()).parse();
        query.cursor = Some(cursor.map_err(|error| {
            ApiError::new(ErrorCode::InvalidRequest, format!("Last-Event-ID: {error}"))
        })?);
    }
    let wait_ms = query.wait_ms.take().unwrap_or(HEARTBEAT_INTERVAL_MS);
    let wait_ms = check_range("wait_ms", wait_ms, MIN_HEARTBEAT_INTERVAL_MS, MAX_WAIT_MS)?;
    let mut consumer = Consumer::open(context, query, PageFormat::Event).await?;
    // Reading the first page before the response head gives a pruned cursor its HTTP status.
    let first_event = consumer.read_page().await?;
    consumer.max_wait = Duration::from_millis(wait_ms);
    let later_events = stream::unfold(Some(consumer), |state| async move {
        let mut consumer = state?;
        Some(match consumer.read_page().await {
            Ok(event) => (event, Some(consumer)),
            Err(ApiError(error)) => {
                let data = serde_json::to_string(&error).ok()?;
                (format!("event: error\ndata: {data}\n\n").into(), None)
            }
        })
    });
    let events = stream::iter([first_event]).chain(insert_keepalives(later_events, EVENT_COMMENT));
    let headers = [
        (CONTENT_TYPE, EVENT_STREAM_CONTENT_TYPE),
        (CACHE_CONTROL, "no-store"),
    ];
    Ok((
        headers,
        build_streamed_response(events.map(Ok::<_, Infallible>)),
    )
        .into_response())
}

#[derive(Clone, Copy)]
enum PageFormat {
    Json,
    Event,
    Proven,
}

impl PageFormat {
    /// Returns the page at `cursor` and its encoding.
    async fn build_page(
        self,
        reader: &ChainReader,
        query: &FeedQuery,
        cursor: Cursor,
        limit: usize,
        wait_time: Duration,
    ) -> ApiResult<(FeedPage, Vec<u8>)> {
        if let Self::Proven = self {
            let certified = reader.get_header(reader.height())?;
            let mut prover = Prover::new(reader, &certified);
            let page =
                scan_page(reader, query, cursor, limit, wait_time, Some(&mut prover)).await?;
            let proven = ProvenFeedPage {
                next_cursor: page.next_cursor.position,
                claims: prover.build_claims(),
            };
            return Ok((page, proven.to_bytes()));
        }
        let page = scan_page(reader, query, cursor, limit, wait_time, None).await?;
        let (prefix, suffix) = match self {
            Self::Event => (format!("id: {}\ndata: ", page.next_cursor), "\n\n"),
            _ => (String::new(), ""),
        };
        let mut bytes = prefix.into_bytes();
        serde_json::to_writer(&mut bytes, &page).map_err(ApiError::from_internal_error)?;
        bytes.extend_from_slice(suffix.as_bytes());
        Ok((page, bytes))
    }
}

struct Consumer {
    context: RequestContext,
    query: FeedQuery,
    format: PageFormat,
    cursor: Cursor,
    limit: usize,
    max_wait: Duration,
    /// When the request arrived, until its first scan.
    requested_at: Option<Instant>,
    _permit: Permit,
}

impl Consumer {
    async fn open(
        context: RequestContext,
        mut query: FeedQuery,
        format: PageFormat,
    ) -> ApiResult<Self> {
        let requested_at = Some(Instant::now());
        if let (Some(_), Some((_, AccessScope::Participant(id)))) =
            (query.get_indexed_reference(), context.access)
        {
            query.participant.get_or_insert(id);
        }
        let limit = check_page_limit(query.limit)?;
        let wait_ms = check_range("wait_ms", query.wait_ms.unwrap_or(0), 0, MAX_WAIT_MS)?;
        let reader = context.wait_for_height(query.min_height).await?;
        authorize_filter(&reader, &query)?;
        let cursor = query.cursor.unwrap_or_default();
        (cursor.check_chain(&reader.block_store().restart_history()))
            .map_err(|error| ApiError::new(ErrorCode::ChainReplaced, error))?;
        Ok(Self {
            _permit: context.reserve_units(&context.api.scans, 1)?,
            context,
            query,
            format,
            cursor: cursor.position,
            limit,
            max_wait: Duration::from_millis(wait_ms),
            requested_at,
        })
    }

    /// Returns the next page once it has an entry, a limit of the scan ends it, or `max_wait` elapses.
    async fn read_page(&mut self) -> ApiResult<Bytes> {
        let deadline = Instant::now() + self.max_wait;
        let mut changes = self.context.node().snapshot.subscribe();
        loop {
            let is_past_tip = self.cursor.height > self.context.get_reader()?.height();
            if is_past_tip && Instant::now() < deadline && !self.context.node().is_stopping() {
                // After a timeout, the scan returns an empty page.
                let _ = timeout_at(deadline, changes.changed()).await;
            }
            if self.context.node().is_stopping() {
                return Err(ApiError::new(
                    ErrorCode::NotReady,
                    "the validator is shutting down",
                ));
            }
            let Self {
                query,
                format,
                cursor,
                limit,
                ..
            } = *self;
            let requested_at = self.requested_at.take().unwrap_or_else(Instant::now);
            let scan = self
                .context
                .run_scan(cursor.height, move |reader| async move {
                    let wait_time = requested_at.elapsed();
                    let (page, bytes) = format
                        .build_page(&reader, &query, cursor, limit, wait_time)
                        .await?;
                    let is_idle = page.entries.is_empty()
                        && page.next_cursor.position.height > page.finalized_height;
                    let bytes = reader.context.reserve_response_bytes(bytes)?;
                    Ok((bytes, page.next_cursor.position, is_idle))
                });
            let (bytes, next_cursor, is_idle) = scan.await?;
            self.cursor = next_cursor;
            if !is_idle || Instant::now() >= deadline {
                return Ok(bytes);
            }
        }
    }
}

/// Fails unless the access token includes the participant or else the account that `query` names.
fn authorize_filter(reader: &ChainReader, query: &FeedQuery) -> ApiResult<()> {
    let account = query
        .account
        .filter(|&account| account != AccountId::ISSUANCE);
    match (query.participant, account) {
        (Some(participant), _) => authorize_signer(reader, participant),
        (None, Some(account)) => authorize_account(reader, account).map(drop),
        (None, None) => reader.context.authorize_operator().map_err(|_| {
            let message =
                "with a participant's access token, set the filter participant or account";
            ApiError::new(ErrorCode::Forbidden, message)
        }),
    }
}

/// Also adds the page's entries to `prover`. The request has waited for `wait_time` so far.
async fn scan_page(
    reader: &ChainReader,
    query: &FeedQuery,
    cursor: Cursor,
    limit: usize,
    wait_time: Duration,
    mut prover: Option<&mut Prover<'_>>,
) -> ApiResult<FeedPage> {
    // The duration and the end of a page would reveal which blocks name a foreign account.
    let account = query.account.filter(|&account| {
        reader.context.authorize_operator().is_ok() || authorize_account(reader, account).is_ok()
    });
    let mut scan = BlockScan::new(reader, account, cursor.height..reader.height().next())
        .with_reference(query.get_indexed_reference())
        .with_wait_limit(wait_time);
    let (mut entries, mut proof_cost) = (Vec::new(), 0);
    let mut proof_memory = reader.context.reserve_memory(0)?;
    let next_cursor = loop {
        let block = match scan.read_next_block(MAX_PAGE_SCAN_BYTES).await {
            Ok(Some(block)) => block,
            Err(error) if scan.get_next_height() == cursor.height => return Err(error),
            // The page ends before an unavailable block, and the next one reports the error.
            Ok(None) | Err(_) => break Cursor::from_height(scan.get_next_height()).max(cursor),
        };
        let matches = list_entries(&block, |signer, transfer, outcome| {
            is_match(reader, query, signer, transfer, outcome)
        });
        let previous_count = entries.len();
        entries.extend(
            matches
                .filter(|entry| entry.cursor >= cursor)
                .take(limit - entries.len()),
        );
        if let Some(prover) = &mut prover
            && entries.len() > previous_count
        {
            let new_entries = entries[previous_count..].iter();
            let positions =
                Vec::from_iter(new_entries.map(|entry| usize::from(entry.cursor.index)));
            let range_count = positions.chunk_by(|left, right| left + 1 == *right).count();
            proof_memory.add_units(range_count * CLAIM_MEMORY_BYTES)?;
            prover.add_receipts(&block, &positions)?;
            proof_cost += get_proof_cost(&block);
        }
        if entries.len() == limit {
            break entries[limit - 1].cursor.next();
        }
        if proof_cost >= MAX_PAGE_PROOF_COST {
            break Cursor::from_height(scan.get_next_height());
        }
    };
    Ok(FeedPage {
        entries,
        next_cursor: FeedCursor::new(next_cursor, &reader.block_store().restart_history()),
        finalized_height: reader.height(),
    })
}

/// A participant's feed has what that participant's token may see, whichever token reads it.
fn is_match(
    reader: &ChainReader,
    query: &FeedQuery,
    signer: ParticipantId,
    transfer: &Transfer,
    outcome: Outcome,
) -> bool {
    let is_visible = |scope| may_see_transfer(scope, reader.state(), signer, transfer, outcome);
    is_selected(query.account, None, transfer)
        && query.matches_references(transfer)
        && query.matches_outcome(outcome)
        && query
            .participant
            .map(AccessScope::Participant)
            .is_none_or(is_visible)
        && reader.context.get_scope().is_some_and(is_visible)
}
