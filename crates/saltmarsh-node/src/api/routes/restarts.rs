//! The records of coordinated restarts.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use saltmarsh_api::{BINARY_CONTENT_TYPE, paths};

use super::extract::Binary;
use crate::api::services::context::RequestContext;

/// Returns the record of every coordinated restart. A validator that is not ready answers too.
#[utoipa::path(get, path = paths::RESTARTS, security(()),
    responses((status = 200, description = "A restart history file",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn get_restart_history(context: RequestContext) -> Response {
    let contents = context.api.restart_history.clone();
    ([(CONTENT_TYPE, BINARY_CONTENT_TYPE)], contents).into_response()
}
