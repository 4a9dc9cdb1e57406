//! Learns how many concurrent streams a server permits on one connection.
//!
//! The HTTP library queues further requests, and its pooling client does not expose the limit. This
//! reads it from the SETTINGS frame with which every HTTP/2 server starts (RFC 9113, section 3.4).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};

use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const FRAME_HEADER_BYTES: usize = 9;
const SETTING_BYTES: usize = 6;
const MAX_CONCURRENT_STREAMS_ID: [u8; 2] = [0, 3];
/// Far above the size of a frame with all known settings.
const MAX_PREFIX_BYTES: usize = 256;

/// The limit of the latest connection to one server.
#[derive(Clone)]
pub(crate) struct StreamLimit(Arc<AtomicU32>);

impl Default for StreamLimit {
    fn default() -> Self {
        Self(Arc::new(u32::MAX.into()))
    }
}

impl StreamLimit {
    pub fn get_stream_count(&self) -> usize {
        self.0.load(Ordering::Relaxed) as usize
    }

    pub(super) fn observe_stream<T>(&self, stream: T) -> TokioIo<ObservedStream<T>> {
        TokioIo::new(ObservedStream {
            stream: TokioIo::new(stream),
            prefix: Some(Vec::new()),
            limit: self.clone(),
        })
    }
}

/// Returns `None` until `prefix` has the whole first frame.
fn parse_stream_limit(prefix: &[u8]) -> Option<u32> {
    let (header, payload) = prefix.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
    let (settings, _) = payload.get(..length as usize)?.as_chunks::<SETTING_BYTES>();
    let mut values = settings.iter().filter_map(|setting| {
        let value = setting.strip_prefix(&MAX_CONCURRENT_STREAMS_ID)?;
        Some(u32::from_be_bytes(value.try_into().ok()?))
    });
    Some(values.next_back().unwrap_or(u32::MAX))
}

pub(super) struct ObservedStream<T> {
    stream: TokioIo<T>,
    /// The first bytes from the server, until they are parsed.
    prefix: Option<Vec<u8>>,
    limit: StreamLimit,
}

impl<T: hyper::rt::Read + Unpin> AsyncRead for ObservedStream<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, offset) = (self.get_mut(), buffer.filled().len());
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
        if let Some(mut prefix) = this.prefix.take() {
            prefix.extend(buffer.filled()[offset..].iter().take(MAX_PREFIX_BYTES));
            match parse_stream_limit(&prefix) {
                Some(stream_count) => this.limit.0.store(stream_count, Ordering::Relaxed),
                None => this.prefix = (prefix.len() < MAX_PREFIX_BYTES).then_some(prefix),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: hyper::rt::Write + Unpin> AsyncWrite for ObservedStream<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<T: Connection> Connection for ObservedStream<T> {
    fn connected(&self) -> Connected {
        self.stream.inner().connected()
    }
}
