//! Reads of finalized blocks, headers and finalizations.

use axum::response::Response;
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, BlockFormat, BlockQuery, BlockResponse, BlockSelector, HeaderEntry,
    HeadersQuery, HeadersResponse, MAX_PAGE_HEADERS, ReadQuery, paths,
};
use saltmarsh_types::Height;

use super::extract::{Binary, Path, Query};
use crate::api::error::{ApiResult, check_range};
use crate::api::services::context::RequestContext;
use crate::api::services::history::ChainReader;

/// Returns a block. Its batches, and so the binary format, need an operator's access token.
#[utoipa::path(get, path = paths::BLOCK,
    params(("height" = String, Path, description = "A height, or `latest`"), BlockQuery),
    responses((status = 200, description = "The block",
        content((BlockResponse = "application/json"), (Binary = "application/octet-stream")))))]
pub(super) async fn get_block(
    context: RequestContext,
    Path(selector): Path<BlockSelector>,
    Query(query): Query<BlockQuery>,
) -> ApiResult<Response> {
    context
        .read_history(query.min_height, move |reader| {
            read_block(reader, selector, query)
        })
        .await
}

fn read_block(
    reader: &ChainReader,
    selector: BlockSelector,
    query: BlockQuery,
) -> ApiResult<Response> {
    let (context, store) = (&reader.context, reader.block_store());
    let height = reader.resolve_height(selector)?;
    let is_binary = query.format == Some(BlockFormat::Binary);
    if !is_binary && query.include_batches != Some(true) {
        let header = reader.get_header(height)?;
        return context.build_json_response(&BlockResponse::from_header(&header, reader.height()));
    }
    context.authorize_operator()?;
    let subject = format!("block {height}");
    if is_binary {
        let encoding = reader.require_available(store.get_encoded_block(height), subject)?;
        return context.build_response(BINARY_CONTENT_TYPE, encoding.into());
    }
    let block = reader.require_available(store.get_block(height), subject)?;
    context.build_json_response(&BlockResponse::from_block(&block, reader.height()))
}

/// Returns consecutive headers.
#[utoipa::path(get, path = paths::HEADERS, params(HeadersQuery),
    responses((status = 200, description = "One page of headers", body = HeadersResponse)))]
pub(super) async fn list_headers(
    context: RequestContext,
    Query(query): Query<HeadersQuery>,
) -> ApiResult<Response> {
    let limit = query.limit.unwrap_or(MAX_PAGE_HEADERS);
    check_range("limit", limit.into(), 1, MAX_PAGE_HEADERS.into())?;
    let read_page = move |reader: &ChainReader| {
        let mut headers = Vec::new();
        for height in (query.from_height.0..=reader.height().0).take(limit as usize) {
            let header = reader.get_header(Height(height))?;
            headers.push(HeaderEntry {
                digest: header.compute_digest(),
                header: (&header).into(),
            });
        }
        reader.context.build_json_response(&HeadersResponse {
            headers,
            finalized_height: reader.height(),
        })
    };
    context.read_history(query.min_height, read_page).await
}

/// Returns the retained finalization with the lowest height at or above `height`.
#[utoipa::path(get, path = paths::FINALIZATION,
    params(("height" = String, Path, description = "A height, or `latest`"), ReadQuery),
    responses((status = 200, description = "A header and its certificate",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn get_finalization(
    mut context: RequestContext,
    Path(selector): Path<BlockSelector>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Response> {
    // Clients verify acknowledgements with finalizations.
    context.is_submission = true;
    let reader = context.wait_for_height(query.min_height).await?;
    let height = reader.resolve_height(selector)?;
    let finalization = if reader.finalizations.starts_above(height) {
        drop(reader);
        let read = move |reader: &ChainReader| reader.find_finalization(height);
        Box::pin(context.read_history(Some(height), read)).await?
    } else {
        reader.find_finalization(height)?
    };
    context.build_binary_response(&*finalization)
}
