//! The request body of one stream, and the batches that await their answer.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_api::stream::{FRAME_HEAD_BYTES, Frame, RequestFrame};
use saltmarsh_dispatch::AttemptId;
use saltmarsh_types::Batch;
use tokio::time::{Instant, Sleep};

use crate::mailbox::Mailbox;

/// Below the 1 MiB that nginx accepts by default.
const MAX_GROUP_BYTES: usize = 1_000_000;
/// A busy stream writes once per this interval, because a write costs both sides more than a batch.
const WRITE_INTERVAL: Duration = Duration::from_millis(3);
/// A stream asks for the acceptance of its batches once per this interval, for the same reason.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A duplex stream that leaves a probe unanswered for this long takes no further batch, because its
/// connection may be open only on our side.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StreamKind {
    Duplex,
    Group,
}

/// One attempt.
pub(crate) struct StreamEntry {
    pub id: AttemptId,
    pub is_copy: bool,
    pub sent_at: Instant,
    pub mailbox: Arc<Mailbox>,
}

impl StreamEntry {
    pub fn batch(&self) -> &Batch {
        let batch = self.mailbox.batch.as_ref();
        batch.expect("a status request uses no stream")
    }
}

#[derive(Default)]
struct State {
    unsent_frames: Vec<u8>,
    /// By sequence number, from `first_sequence`. An answered one is `None`, and never the first.
    entries: VecDeque<Option<StreamEntry>>,
    first_sequence: u64,
    /// The batches that a progress frame has covered.
    accepted_count: u64,
    takes_batches: bool,
    is_closed: bool,
    omits_certificates: bool,
    needs_probe: bool,
    /// The time of the first probe since the latest response frame.
    silent_since: Option<Instant>,
    /// Taken by the first write after each poll of the body.
    waker: Option<Waker>,
}

impl State {
    fn close(&mut self) {
        (self.takes_batches, self.is_closed) = (false, true);
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

pub(super) struct StreamWriter {
    pub kind: StreamKind,
    state: Mutex<State>,
}

impl StreamWriter {
    pub fn new(kind: StreamKind) -> Arc<Self> {
        let state = Mutex::new(State {
            takes_batches: kind == StreamKind::Group,
            ..State::default()
        });
        Arc::new(Self { kind, state })
    }

    /// Returns `entry` if the stream does not take it.
    pub fn append_batch(
        &self,
        entry: StreamEntry,
        needs_certificates: bool,
        now: Instant,
    ) -> Result<(), StreamEntry> {
        let (mut state, encoding) = (self.state.lock(), entry.batch().encoding());
        if state.takes_batches
            && state
                .silent_since
                .is_some_and(|time| time + PROBE_TIMEOUT < now)
        {
            state.close();
        }
        let size_bytes = state.unsent_frames.len() + FRAME_HEAD_BYTES + encoding.len();
        if !state.takes_batches || (self.kind == StreamKind::Group && size_bytes > MAX_GROUP_BYTES)
        {
            return Err(entry);
        }
        if state.omits_certificates == needs_certificates {
            state.omits_certificates = !needs_certificates;
            RequestFrame::SetCertificates(needs_certificates).write_frame(&mut state.unsent_frames);
        }
        // A copy is acknowledged too, in case the primary withholds its acknowledgement.
        RequestFrame::Batch(encoding.clone()).write_frame(&mut state.unsent_frames);
        state.entries.push_back(Some(entry));
        state.needs_probe = true;
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        Ok(())
    }

    pub fn send_probe(&self) {
        let mut state = self.state.lock();
        state.needs_probe = true;
        state.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Records that a duplex stream has answered its first probe.
    pub fn confirm_duplex(&self) {
        let mut state = self.state.lock();
        state.takes_batches = !state.is_closed;
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Ends the request body after the frames so far.
    pub fn close(&self) {
        self.state.lock().close();
    }

    /// Closes a group, and returns its request body.
    pub fn take_body(&self) -> Bytes {
        let mut state = self.state.lock();
        state.close();
        std::mem::take(&mut state.unsent_frames).into()
    }

    pub fn record_response(&self) {
        self.state.lock().silent_since = None;
    }

    /// Returns the unanswered attempts below `batch_count` that no earlier call has returned.
    pub fn accept_batches(&self, batch_count: u64) -> Vec<AttemptId> {
        let mut state = self.state.lock();
        let get_index = |sequence: u64| {
            let index = sequence.saturating_sub(state.first_sequence);
            index.min(state.entries.len() as u64) as usize
        };
        let (start, end) = (get_index(state.accepted_count), get_index(batch_count));
        let entries = state.entries.range(start.min(end)..end).flatten();
        let accept_entry = |entry: &StreamEntry| {
            entry.mailbox.record_acceptance();
            entry.id
        };
        let ids = entries.map(accept_entry).collect();
        state.accepted_count = state.first_sequence + start.max(end) as u64;
        ids
    }

    /// Returns `None` and removes nothing more at the first of `sequences` that awaits no answer.
    /// The entries before that one are then in `entries`.
    pub fn take_entries(
        &self,
        sequences: impl Iterator<Item = u64>,
        entries: &mut Vec<StreamEntry>,
    ) -> Option<()> {
        let mut state = self.state.lock();
        for sequence in sequences {
            let index = usize::try_from(sequence.checked_sub(state.first_sequence)?).ok()?;
            entries.push(state.entries.get_mut(index)?.take()?);
        }
        while state.entries.front().is_some_and(Option::is_none) {
            state.entries.pop_front();
            state.first_sequence += 1;
        }
        Some(())
    }

    /// Closes the stream, and returns all unanswered attempts.
    pub fn take_all_entries(&self) -> Vec<StreamEntry> {
        let mut state = self.state.lock();
        state.close();
        state.unsent_frames = Vec::new();
        state.entries.drain(..).flatten().collect()
    }

    pub fn get_oldest_time(&self) -> Option<Instant> {
        let state = self.state.lock();
        Some(state.entries.front()?.as_ref()?.sent_at)
    }

    /// Whether it takes no batch, and nobody waits for its answers.
    pub fn is_unneeded(&self) -> bool {
        let state = self.state.lock();
        let mut entries = state.entries.iter().flatten();
        !state.takes_batches && entries.all(|entry| entry.mailbox.is_closed())
    }
}

/// The request body of a duplex stream.
pub(super) struct StreamBody {
    writer: Arc<StreamWriter>,
    next_write_at: Instant,
    next_probe_at: Instant,
    timer: Pin<Box<Sleep>>,
}

impl StreamBody {
    pub(super) fn new(writer: Arc<StreamWriter>) -> Self {
        let now = Instant::now();
        Self {
            writer,
            next_write_at: now,
            next_probe_at: now,
            timer: Box::pin(tokio::time::sleep_until(now)),
        }
    }
}

impl hyper::body::Body for StreamBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<hyper::body::Frame<Bytes>, Infallible>>> {
        let (body, now) = (self.get_mut(), Instant::now());
        let mut state = body.writer.state.lock();
        let has_frames = !state.unsent_frames.is_empty();
        if state.is_closed && !has_frames {
            return Poll::Ready(None);
        }
        let due_at = match has_frames {
            true => Some(body.next_write_at),
            false => state.needs_probe.then_some(body.next_probe_at),
        };
        if due_at.is_none_or(|time| now < time) {
            // While a write is scheduled, further batches wake no task.
            state.waker = (!has_frames).then(|| context.waker().clone());
            let Some(due_at) = due_at else {
                return Poll::Pending;
            };
            if body.timer.deadline() != due_at {
                body.timer.as_mut().reset(due_at);
            }
            if body.timer.as_mut().poll(context).is_pending() {
                return Poll::Pending;
            }
        }
        if state.needs_probe && (!has_frames || body.next_probe_at <= now) {
            RequestFrame::Probe.write_frame(&mut state.unsent_frames);
            (state.needs_probe, body.next_probe_at) = (false, now + PROBE_INTERVAL);
            state.silent_since.get_or_insert(now);
        }
        body.next_write_at = now + WRITE_INTERVAL;
        let frames = std::mem::take(&mut state.unsent_frames);
        Poll::Ready(Some(Ok(hyper::body::Frame::data(frames.into()))))
    }
}
