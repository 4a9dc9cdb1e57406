//! Request bodies that are read to their end, even if the handler drops them.
//!
//! The HTTP/2 library keeps a stream's unread input in decoded form. Flow control does not bound
//! that: a few compressed bytes of trailers decode to hundreds of kilobytes.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures_util::StreamExt;
use hyper::body::{Frame, SizeHint};

use crate::api::state::connections::RequestPermit;

pub struct RequestBody {
    pub body: Body,
    pub permit: Arc<RequestPermit>,
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if self.body.is_end_stream() {
            return;
        }
        let mut chunks = std::mem::take(&mut self.body).into_data_stream();
        let permit = self.permit.clone();
        tokio::spawn(async move {
            while let Some(Ok(_)) = chunks.next().await {}
            drop(permit);
        });
    }
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
