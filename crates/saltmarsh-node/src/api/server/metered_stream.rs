//! A stream whose reads are limited by credit (deficit round robin among owners).
//!
//! The HTTP library parses all input that is available before any request runs. The credit bounds
//! the memory that this allocates, and the time for which one client occupies the API thread.
//! Until it sends a valid access token, a connection also has one small budget for its lifetime.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use axum::body::Body;
use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::{Sleep, sleep};

use crate::api::state::connections::{Connection, RequestPermit};

const CREDIT_PER_TURN_BYTES: isize = 16 << 10;
/// A connection queues for its next turn below this credit, so a slow client never waits for one.
const LOW_CREDIT_BYTES: isize = 8 << 10;
/// What a request costs in addition to its bytes, of which header compression can leave 12.
const REQUEST_COST_BYTES: isize = 512;
/// What a chunk of an HTTP/1.1 body costs in addition to its bytes, of which it can have 6.
const CHUNK_COST_BYTES: isize = 128;
/// Ends a turn early, because the cost of some input grows with the number of open streams.
const MAX_TURN_DURATION: Duration = Duration::from_millis(1);
/// The limits are checked between reads, so this bounds the input that can exceed one.
const MAX_READ_BYTES: usize = 256;
/// All input of a connection without a token. The largest request head fits.
const ANONYMOUS_BUDGET_BYTES: isize = 80 << 10;
/// What a request costs of that budget, which therefore admits about 40.
const ANONYMOUS_REQUEST_COST_BYTES: isize = 2 << 10;
/// While its responses queue, a connection gets one turn per this many bytes that it accepts.
const WRITTEN_BYTES_PER_TURN: usize = 64 << 10;
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an HTTP/1.1 request continues after the end of the input. Its client may have closed only
/// its sending side. The library's `half_close` would keep the requests of departed clients to their end.
const HALF_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Balance {
    credit_bytes: isize,
    /// The remaining budget, or `None` once the connection is authenticated.
    anonymous_bytes: Option<isize>,
    /// Set from an anonymous read until the library has charged the requests in it.
    has_undispatched_input: bool,
    /// The announced bytes of an HTTP/1.1 request body, minus those read since its head.
    body_bytes: usize,
    is_write_blocked: bool,
    /// Since the latest turn.
    written_bytes: usize,
    reader: Option<Waker>,
}

impl Balance {
    fn charge_bytes(&mut self, credit_bytes: isize, anonymous_bytes: isize) {
        self.credit_bytes -= credit_bytes;
        self.anonymous_bytes = self.anonymous_bytes.map(|bytes| bytes - anonymous_bytes);
    }

    fn can_read(&self) -> bool {
        self.credit_bytes > 0
            && self.anonymous_bytes.is_none_or(|bytes| bytes > 0)
            && !self.has_undispatched_input
    }

    fn wake_reader(&mut self) {
        if self.can_read()
            && let Some(reader) = self.reader.take()
        {
            reader.wake();
        }
    }

    fn needs_turn(&self) -> bool {
        self.credit_bytes < LOW_CREDIT_BYTES
            && (!self.is_write_blocked || self.written_bytes >= WRITTEN_BYTES_PER_TURN)
    }
}

pub struct ReadCredit {
    balance: Mutex<Balance>,
    /// Alive until the response to the latest HTTP/1.1 request is sent.
    http1_request: Mutex<Weak<RequestPermit>>,
    turn_request: Notify,
    low_budget: Notify,
}

impl ReadCredit {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            balance: Mutex::new(Balance {
                credit_bytes: CREDIT_PER_TURN_BYTES,
                anonymous_bytes: Some(ANONYMOUS_BUDGET_BYTES),
                ..Balance::default()
            }),
            http1_request: Mutex::default(),
            turn_request: Notify::new(),
            low_budget: Notify::new(),
        })
    }

    pub fn charge_request(&self) {
        self.update_balance(|balance| {
            balance.charge_bytes(REQUEST_COST_BYTES, ANONYMOUS_REQUEST_COST_BYTES)
        });
    }

    pub fn track_http1_request(&self, permit: &Arc<RequestPermit>) {
        *self.http1_request.lock() = Arc::downgrade(permit);
    }

    pub fn remove_anonymous_budget(&self) {
        let mut balance = self.balance.lock();
        balance.anonymous_bytes = None;
        balance.has_undispatched_input = false;
        balance.wake_reader();
    }

    /// Lets the next `body_bytes` be read in chunks as large as the credit, because
    /// the library passes on only one chunk of an HTTP/1.1 body per round of the runtime.
    pub fn expect_body(&self, body_bytes: usize) {
        self.balance.lock().body_bytes = body_bytes;
    }

    /// Lets a chunked HTTP/1.1 `body` be read like one with a length, and charges for each chunk.
    pub fn meter_chunked_body(self: &Arc<Self>, body: Body) -> Body {
        self.expect_body(usize::MAX);
        let guard = ChunkedBodyGuard(self.clone());
        Body::from_stream(
            body.into_data_stream()
                .inspect(move |_| guard.charge_chunk()),
        )
    }

    /// Returns when half of the anonymous budget remains, which serves the requests in flight
    /// during a graceful shutdown.
    pub async fn wait_for_low_budget(&self) {
        self.low_budget.notified().await;
    }

    /// Adds credit in each turn of `connection`. It never returns, and must run in the task of the
    /// HTTP library.
    pub async fn refill_credit(&self, connection: &Connection) {
        loop {
            self.turn_request.notified().await;
            if self.balance.lock().needs_turn() {
                connection.wait_for_read_turn().await;
                self.update_balance(|balance| {
                    balance.credit_bytes += CREDIT_PER_TURN_BYTES;
                    balance.written_bytes = 0;
                });
            }
            let mut balance = self.balance.lock();
            balance.has_undispatched_input = false;
            balance.wake_reader();
        }
    }

    fn update_balance(&self, update: impl FnOnce(&mut Balance)) {
        let mut balance = self.balance.lock();
        update(&mut balance);
        if balance.needs_turn() || balance.has_undispatched_input {
            self.turn_request.notify_one();
        }
        if balance
            .anonymous_bytes
            .is_some_and(|bytes| bytes <= ANONYMOUS_BUDGET_BYTES / 2)
        {
            self.low_budget.notify_one();
        }
    }
}

/// Returns to small reads on drop, because request heads follow.
struct ChunkedBodyGuard(Arc<ReadCredit>);

impl ChunkedBodyGuard {
    fn charge_chunk(&self) {
        self.0
            .update_balance(|balance| balance.charge_bytes(CHUNK_COST_BYTES, 0));
    }
}

impl Drop for ChunkedBodyGuard {
    fn drop(&mut self) {
        self.0.expect_body(0);
    }
}

pub struct MeteredStream<S> {
    stream: S,
    credit: Arc<ReadCredit>,
    /// The time of the first read since the reader last had to wait.
    burst_started_at: Option<Instant>,
    /// The time within the reads of bodies since it last ended a turn.
    body_read_duration: Duration,
    linger_timer: Option<Pin<Box<Sleep>>>,
    half_close_timer: Option<Pin<Box<Sleep>>>,
}

impl<S> MeteredStream<S> {
    pub fn new(stream: S, credit: Arc<ReadCredit>) -> Self {
        Self {
            stream,
            credit,
            burst_started_at: None,
            body_read_duration: Duration::ZERO,
            linger_timer: None,
            half_close_timer: None,
        }
    }
}

impl<S: AsyncRead + Unpin> MeteredStream<S> {
    fn poll_limited_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        max_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let max_bytes = max_bytes.min(MAX_READ_BYTES).min(buffer.remaining());
        let mut prefix = ReadBuf::new(buffer.initialize_unfilled_to(max_bytes));
        let result = ready!(Pin::new(&mut self.stream).poll_read(context, &mut prefix));
        let byte_count = prefix.filled().len();
        let has_ended = match &result {
            Ok(()) => byte_count == 0 && max_bytes > 0,
            // TLS reports an end without `close_notify` in this way.
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        if has_ended && self.credit.http1_request.lock().strong_count() > 0 {
            let timer = self
                .half_close_timer
                .get_or_insert_with(|| Box::pin(sleep(HALF_CLOSE_TIMEOUT)));
            ready!(timer.as_mut().poll(context));
        }
        result?;
        buffer.advance(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    /// Joins small reads until they have `max_bytes`, or have taken `MAX_TURN_DURATION`. Their cost
    /// is unknown in advance, because each byte can be a TLS record.
    fn poll_body_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        max_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let max_bytes = max_bytes.min(buffer.remaining());
        let mut byte_count = 0;
        while byte_count < max_bytes && self.body_read_duration <= MAX_TURN_DURATION {
            let started_at = tokio::time::Instant::now();
            let result = self.poll_limited_read(context, buffer, max_bytes - byte_count);
            self.body_read_duration += started_at.elapsed();
            match result {
                Poll::Ready(Ok(read_bytes @ 1..)) => byte_count += read_bytes,
                _ if byte_count == 0 => return result,
                // The body is incomplete, so another read follows, and meets the end or the error.
                _ => break,
            }
        }
        Poll::Ready(Ok(byte_count))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (now, burst_started_at) = (Instant::now(), self.burst_started_at.take());
        let has_slow_body = self.body_read_duration > MAX_TURN_DURATION;
        if has_slow_body {
            self.body_read_duration = Duration::ZERO;
        }
        let mut balance = self.credit.balance.lock();
        // The time between the chunks of a body is that of other tasks.
        let is_timed = balance.body_bytes == 0;
        if has_slow_body
            || is_timed && burst_started_at.is_some_and(|time| now - time > MAX_TURN_DURATION)
        {
            balance.credit_bytes = balance.credit_bytes.min(0);
            self.credit.turn_request.notify_one();
        }
        if !balance.can_read() {
            balance.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let body_bytes = balance.body_bytes.min(balance.credit_bytes.unsigned_abs());
        drop(balance);
        let byte_count = ready!(if body_bytes > MAX_READ_BYTES {
            self.poll_body_read(context, buffer, body_bytes)
        } else {
            self.poll_limited_read(context, buffer, MAX_READ_BYTES)
        })?;
        self.burst_started_at = burst_started_at.or(Some(now)).filter(|_| is_timed);
        self.credit.update_balance(|balance| {
            balance.charge_bytes(byte_count as isize, byte_count as isize);
            balance.body_bytes = balance.body_bytes.saturating_sub(byte_count);
            balance.has_undispatched_input = balance.anonymous_bytes.is_some();
        });
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.credit.update_balance(|balance| {
            balance.is_write_blocked = result.is_pending();
            if let Poll::Ready(Ok(byte_count)) = result {
                balance.written_bytes += byte_count;
            }
        });
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Discards unread input, because closing with it resets the connection, and a client that is
    /// still sending a refused request would then miss the response.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.linger_timer.is_none() {
            ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
        }
        let timer = self
            .linger_timer
            .get_or_insert_with(|| Box::pin(sleep(LINGER_TIMEOUT)));
        let mut is_done = timer.as_mut().poll(context).is_ready();
        while !is_done {
            let mut bytes = [0; MAX_READ_BYTES];
            let mut buffer = ReadBuf::new(&mut bytes);
            is_done = ready!(self.as_mut().poll_read(context, &mut buffer)).is_err()
                || buffer.filled().is_empty();
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use saltmarsh_types::ParticipantId;
    use tokio::io::{AsyncReadExt, repeat};
    use tokio::task::unconstrained;

    use super::*;
    use crate::api::state::connections::{ConnectionLimits, ConnectionTable};
    use crate::api::state::owner::Owner;

    /// Like TLS with records of one byte, it takes long to fill a buffer.
    struct SlowStream;

    impl AsyncRead for SlowStream {
        fn poll_read(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            buffer: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            std::thread::sleep(2 * MAX_TURN_DURATION);
            pin!(repeat(0)).poll_read(context, buffer)
        }
    }

    #[tokio::test]
    async fn slow_read_of_a_body_ends_the_turn() {
        let credit = ReadCredit::new();
        let mut stream = MeteredStream::new(SlowStream, credit.clone());
        credit.remove_anonymous_budget();
        credit.expect_body(1 << 20);
        let sizes = [(); 2].map(|()| {
            let result = stream.read(&mut [0; 10 << 10]).now_or_never();
            result.map(Result::unwrap)
        });
        assert_eq!(sizes, [Some(MAX_READ_BYTES), None]);
    }

    /// The reads take no time on the paused clock.
    #[tokio::test(start_paused = true)]
    async fn body_gets_its_whole_credit_but_no_more_while_other_tasks_run() {
        let credit = ReadCredit::new();
        let mut stream = MeteredStream::new(repeat(0), credit.clone());
        let mut read_chunk = || {
            std::thread::sleep(2 * MAX_TURN_DURATION);
            let result = stream.read(&mut [0; 10 << 10]).now_or_never();
            result.map(Result::unwrap)
        };
        assert_eq!(read_chunk(), Some(MAX_READ_BYTES));
        credit.remove_anonymous_budget();
        credit.expect_body(1 << 20);
        let sizes = [(); 3].map(|()| read_chunk());
        assert_eq!(
            sizes,
            [Some(10 << 10), Some((6 << 10) - MAX_READ_BYTES), None]
        );
    }

    #[tokio::test]
    async fn small_chunks_of_a_body_use_the_credit() {
        let credit = ReadCredit::new();
        let mut stream = MeteredStream::new(repeat(0), credit.clone());
        credit.remove_anonymous_budget();
        let chunks = futures_util::stream::repeat_with(|| io::Result::Ok("x"));
        let body = credit.meter_chunked_body(Body::from_stream(chunks));
        let chunk_count = (CREDIT_PER_TURN_BYTES / CHUNK_COST_BYTES) as usize;
        body.into_data_stream().take(chunk_count).count().await;
        assert!(stream.read(&mut [0]).now_or_never().is_none());
        assert_eq!(credit.balance.lock().body_bytes, 0);
    }

    /// Expected failure: the first credit of a connection needs no turn of its owner.
    #[tokio::test]
    #[should_panic(expected = "new connections multiply the share of their owner")]
    async fn new_connections_of_one_owner_share_its_turns() {
        const CONNECTION_COUNT: usize = 200;
        /// A request for a proof, without header compression.
        const REQUEST_BYTES: usize = 128;
        let table = ConnectionTable::new(ConnectionLimits {
            max_connections: 4096,
            max_connections_per_address: 4096,
            max_request_bytes: 100 << 20,
        });
        // No task yields, so all reads are in one round of the runtime.
        let count_requests = |_| {
            let connection = table.admit_connection([192, 0, 2, 1].into()).unwrap();
            let credit = ReadCredit::new();
            let mut stream = MeteredStream::new(repeat(0), credit.clone());
            let mut request_count = 0;
            let mut request = [0; REQUEST_BYTES];
            while unconstrained(stream.read_exact(&mut request))
                .now_or_never()
                .is_some()
            {
                credit.charge_request();
                credit.remove_anonymous_budget();
                connection.record_authentication(Owner::Participant(ParticipantId(0)));
                request_count += 1;
            }
            request_count
        };
        let request_count: usize = (0..CONNECTION_COUNT).map(count_requests).sum();
        // Each connection needs one request to identify its owner.
        let max_count = CONNECTION_COUNT + (CREDIT_PER_TURN_BYTES / REQUEST_COST_BYTES) as usize;
        assert!(
            request_count <= max_count,
            "new connections multiply the share of their owner: request_count = {request_count}"
        );
    }
}
