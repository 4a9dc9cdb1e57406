//! Response bodies whose chunks have a deadline, and keep their request's memory reserved.
//!
//! The HTTP library buffers a chunk for as long as the client does not accept it, even after the
//! request's task has ended. Only the chunk's drop shows that it was sent.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::api::state::connections::RequestPermit;

/// A chunk's deadline allows for this rate, in addition to the timeout.
const MIN_BYTES_PER_S: f64 = (128 << 10) as f64;

/// The unsent chunks of one connection.
pub struct SendQueue {
    timeout: Duration,
    /// With a unique ID.
    deadlines: Mutex<BTreeSet<(Instant, u64)>>,
    next_id: AtomicU64,
    was_used: AtomicBool,
}

impl SendQueue {
    pub fn new(timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            timeout,
            deadlines: Mutex::default(),
            next_id: AtomicU64::new(0),
            was_used: AtomicBool::new(false),
        })
    }

    /// Keeps the connection from closing as idle.
    pub fn record_use(&self) {
        self.was_used.store(true, Ordering::Relaxed);
    }

    /// Returns whether the connection had a request or a response since the previous call.
    pub fn take_use(&self) -> bool {
        self.was_used.swap(false, Ordering::Relaxed)
    }

    /// Returns when a chunk has missed its deadline.
    pub async fn wait_for_missed_deadline(&self) {
        loop {
            let now = Instant::now();
            let first_deadline = self.deadlines.lock().first().map(|entry| entry.0);
            if first_deadline.is_some_and(|deadline| deadline <= now) {
                return;
            }
            let min_new_deadline = now + self.timeout;
            sleep_until(
                first_deadline
                    .unwrap_or(min_new_deadline)
                    .min(min_new_deadline),
            )
            .await;
        }
    }
}

struct UnsentChunk {
    bytes: Bytes,
    queue: Arc<SendQueue>,
    entry: (Instant, u64),
    _permit: Arc<RequestPermit>,
}

impl AsRef<[u8]> for UnsentChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UnsentChunk {
    fn drop(&mut self) {
        self.queue.deadlines.lock().remove(&self.entry);
    }
}

/// Has at least one chunk, possibly empty, so that the response head has a deadline too.
pub struct ResponseBody {
    body: Body,
    queue: Arc<SendQueue>,
    permit: Arc<RequestPermit>,
    has_chunk: bool,
}

impl ResponseBody {
    pub fn new(body: Body, queue: Arc<SendQueue>, permit: Arc<RequestPermit>) -> Self {
        Self {
            body,
            queue,
            permit,
            has_chunk: false,
        }
    }

    fn track_chunk(&mut self, bytes: Bytes) -> Bytes {
        let queue = self.queue.clone();
        let transfer_time = Duration::from_secs_f64(bytes.len() as f64 / MIN_BYTES_PER_S);
        let deadline = Instant::now() + queue.timeout + transfer_time;
        let entry = (deadline, queue.next_id.fetch_add(1, Ordering::Relaxed));
        queue.deadlines.lock().insert(entry);
        queue.record_use();
        self.has_chunk = true;
        Bytes::from_owner(UnsentChunk {
            bytes,
            queue,
            entry,
            _permit: self.permit.clone(),
        })
    }
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)).transpose()?;
        let frame = frame.or_else(|| (!self.has_chunk).then(|| Frame::data(Bytes::new())));
        Poll::Ready(frame.map(|frame| Ok(frame.map_data(|bytes| self.track_chunk(bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.has_chunk && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
