//! The route table and the OpenAPI document. Each submodule translates between HTTP and the
//! services.

mod access;
mod batches;
mod blocks;
mod extract;
mod feed;
mod ledger;
mod middleware;
mod network;
mod openapi;
mod proofs;
mod ranges;
mod restarts;
mod sessions;
mod statement;
mod status;
mod status_page;
mod streaming;

use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use saltmarsh_api::{
    BlockFormat, ErrorCode, ErrorResponse, JSON_CONTENT_TYPE, StatementFormat, paths,
};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(super) use self::access::{ClientIdentity, read_bearer_token};
pub(super) use self::sessions::MAX_BODY_BYTES as MAX_SESSION_BODY_BYTES;
pub(super) use self::streaming::KEEPALIVE_INTERVAL;
use crate::api::error::ApiError;
use crate::api::state::ApiState;

#[derive(OpenApi)]
#[openapi(
    info(title = "Saltmarsh validator API", description = "Amounts are decimal strings of minor units. Byte strings are hexadecimal."),
    components(schemas(BlockFormat, ErrorResponse, StatementFormat)),
    security((), ("access_token" = [])),
)]
struct Document;

/// Every route is registered here once, for both the server and the OpenAPI document.
fn list_routes() -> OpenApiRouter {
    OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(batches::submit_batch))
        .routes(routes!(batches::stream_batches))
        .routes(routes!(batches::get_batch))
        .routes(routes!(ledger::get_account))
        .routes(routes!(ledger::list_owners))
        .routes(routes!(ledger::get_participant))
        .routes(routes!(ledger::get_reference_log))
        .routes(routes!(ledger::get_authority))
        .routes(routes!(ledger::get_supply))
        .routes(routes!(statement::get_statement))
        .routes(routes!(feed::get_feed_page))
        .routes(routes!(feed::stream_feed))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::list_headers))
        .routes(routes!(blocks::get_finalization))
        .routes(routes!(network::get_network))
        .routes(routes!(network::get_genesis))
        .routes(routes!(network::get_validators))
        .routes(routes!(network::get_transition_chain))
        .routes(routes!(network::get_transition))
        .routes(routes!(restarts::get_restart_history))
        .routes(routes!(network::list_evidence))
        .routes(routes!(proofs::get_transfer_proof))
        .routes(routes!(proofs::get_batch_proof))
        .routes(routes!(proofs::get_block_proof))
        .routes(routes!(proofs::get_balance_proof))
        .routes(routes!(ranges::get_past_balance_proof))
        .routes(routes!(ranges::get_head_proof))
        .routes(routes!(ranges::get_feed_proof))
        .routes(routes!(ranges::stream_feed_proofs))
        .routes(routes!(ranges::get_statement_proof))
        .routes(routes!(proofs::build_bundle_proof))
        .routes(routes!(sessions::get_session_nonce))
        .routes(routes!(sessions::open_session))
        .routes(routes!(status::get_status))
        .routes(routes!(status::list_recent_blocks))
        .routes(routes!(status::get_participation))
        .routes(routes!(status::get_liveness))
        .routes(routes!(status::get_identity))
        .routes(routes!(status::get_readiness))
        .routes(routes!(status::get_metrics))
        .routes(routes!(get_openapi_document))
}

pub(super) fn build_router(api: Arc<ApiState>) -> Router {
    Router::from(list_routes())
        .merge(status_page::build_router())
        .fallback(async |uri: Uri| {
            ApiError::new(
                ErrorCode::NotFound,
                format!("no route matches {}", uri.path()),
            )
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(
                ErrorCode::MethodNotAllowed,
                format!("this route does not accept {method}"),
            )
        })
        .layer(axum::middleware::from_fn_with_state(
            api,
            middleware::handle_request,
        ))
}

/// Returns the OpenAPI document as JSON.
pub fn build_openapi_document() -> String {
    let document = openapi::complete_document(&list_routes().into_openapi());
    format!("{document:#}\n")
}

/// Returns this document.
#[utoipa::path(get, path = paths::OPENAPI, security(()),
    responses((status = 200, description = "The OpenAPI document", body = Object)))]
async fn get_openapi_document() -> Response {
    static DOCUMENT: LazyLock<String> = LazyLock::new(build_openapi_document);
    ([(CONTENT_TYPE, JSON_CONTENT_TYPE)], DOCUMENT.as_str()).into_response()
}
