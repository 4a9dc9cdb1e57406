//! Responses that are sent in several parts, through proxies and firewalls.

use std::time::Duration;

use axum::BoxError;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStream, TryStreamExt, stream};

/// The longest silence on a connection or event stream. Some firewalls drop them after 30 s.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a response that nginx forwards without buffering. An error in `chunks` aborts it, which
/// the client sees as an incomplete body.
pub fn build_streamed_response(
    chunks: impl TryStream<Ok = Bytes, Error: Into<BoxError>> + Send + 'static,
) -> Response {
    // The server polls a body without any chunk again after its end.
    let chunks = chunks.into_stream().fuse();
    ([("x-accel-buffering", "no")], Body::from_stream(chunks)).into_response()
}

/// Inserts `keepalive` after each [`KEEPALIVE_INTERVAL`] in which `chunks` has no item.
pub fn insert_keepalives(
    chunks: impl Stream<Item = Bytes>,
    keepalive: &'static str,
) -> impl Stream<Item = Bytes> {
    stream::unfold(Box::pin(chunks), move |mut chunks| async move {
        let result = tokio::time::timeout(KEEPALIVE_INTERVAL, chunks.next()).await;
        Some((result.unwrap_or(Some(keepalive.into()))?, chunks))
    })
}
