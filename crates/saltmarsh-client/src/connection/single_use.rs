//! A connector that connects once, so that a client never replaces a connection whose server it has verified.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use futures_util::future::{self, BoxFuture};
use futures_util::{FutureExt, TryFutureExt};
use http::Uri;
use tower::Service;

pub(super) type BoxError = Box<dyn Error + Send + Sync>;

/// The request was not sent.
#[derive(Debug, thiserror::Error)]
#[error("the server closed the connection on which it had proven its address")]
pub(super) struct ConnectionClosed;

#[derive(Clone)]
pub(super) struct SingleUseConnector<C> {
    connector: C,
    is_used: Arc<AtomicBool>,
}

impl<C> SingleUseConnector<C> {
    pub fn new(connector: C) -> Self {
        Self {
            connector,
            is_used: Arc::default(),
        }
    }
}

impl<C> Service<Uri> for SingleUseConnector<C>
where
    C: Service<Uri, Response: Send + 'static, Error: Into<BoxError>, Future: Send + 'static>,
{
    type Response = C::Response;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<C::Response, BoxError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.connector.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        match self.is_used.swap(true, Ordering::Relaxed) {
            false => self
                .connector
                .call(uri)
                .map_err(|error| error.into())
                .boxed(),
            true => future::ready(Err(ConnectionClosed.into())).boxed(),
        }
    }
}
