//! One authenticated connection: its send queue, frame decoding and message rate limit.
//!
//! The send queue holds plaintext, so a broadcast shares one buffer between all slow peers, and at
//! most `WRITE_CHUNK_BYTES` per connection are encrypted ahead of the socket.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use saltmarsh_types::TokenBucket;

use crate::LaneConfig;
use crate::backlog::Backlog;
use crate::congestion::BbrRestarter;
use crate::frame::{Frame, FrameDecoder, MessageArena};
use crate::key_list::KeyStatus;
use crate::lane::ProbeState;
use crate::receive_buffer::ReceiveBuffer;
use crate::shared::Session;
use crate::socket::{
    CountingStream, check_ready, count_unacknowledged_bytes, count_unread_bytes,
    get_minimum_round_trip,
};
use crate::statistics::LaneCounters;

const WRITE_CHUNK_BYTES: usize = 64 * 1024;
const MAX_FRAMES_PER_WRITE: usize = 16;
/// A shorter socket read or TLS record counts as a message for the rate limit, because it costs
/// about as much to process.
const MIN_FRAGMENT_BYTES: usize = 512;

/// Frames that have not been encrypted yet.
#[derive(Default)]
pub(crate) struct SendQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
    /// The bytes of all frames that were ever pushed.
    total_bytes: u64,
}

impl SendQueue {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// An empty queue takes any frame, so that the frame header never causes an overflow.
    pub fn has_capacity(&self, frame: &Bytes, limits: &LaneConfig) -> bool {
        self.byte_count == 0 || self.byte_count + frame.len() <= limits.max_queued_bytes
    }

    pub fn push_frame(&mut self, frame: Bytes) {
        self.byte_count += frame.len();
        self.total_bytes += frame.len() as u64;
        self.frames.push_back(frame);
    }

    fn remove_prefix(&mut self, mut byte_count: usize) {
        self.byte_count -= byte_count;
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.len() <= byte_count) {
            byte_count -= frame.len();
        }
        match self.frames.front_mut() {
            Some(frame) => frame.advance(byte_count),
            None => self.frames.shrink_to(MAX_FRAMES_PER_WRITE),
        }
    }
}

/// What the connections of a lane share for reading.
pub(crate) struct Receiver {
    /// The most that one read of a socket yields.
    pub buffer: Box<[u8]>,
    /// Only on the consensus lane, whose owner bounds the number of messages that it retains. The
    /// owners of the other lanes bound their total length.
    pub arena: Option<MessageArena>,
}

pub(crate) struct Connection {
    pub session: Session,
    pub key_status: KeyStatus,
    pub queue: SendQueue,
    /// The socket has refused data and has not become writable since.
    pub is_write_blocked: bool,
    decoder: FrameDecoder,
    max_message_bytes: usize,
    message_bucket: TokenBucket<Instant>,
    /// The socket may hold unread bytes. Readiness is edge-triggered, so this must be remembered.
    pub is_readable: bool,
    /// The peer has closed its side, so a short read does not imply that another event follows.
    pub is_read_closed: bool,
    /// The last attempt to read was over a rate limit.
    pub is_throttled: bool,
    pub receive_buffer: ReceiveBuffer,
    pub bbr_restarter: BbrRestarter,
    pub last_sent_at: Instant,
    /// When a frame other than a control frame was last sent or received.
    pub last_message_at: Instant,
    /// How long the lane has polled without receiving anything on this connection.
    pub silence: Duration,
    pub round_trip: Option<Duration>,
    pub probe_state: ProbeState,
    pub established_at: Instant,
    total_read_bytes: u64,
    send_backlog: Backlog,
    receive_backlog: Backlog,
}

impl Connection {
    pub fn new(
        mut session: Session,
        key_status: KeyStatus,
        queue: SendQueue,
        limits: &LaneConfig,
        now: Instant,
    ) -> Self {
        session.tls.set_buffer_limit(None);
        Self {
            receive_buffer: ReceiveBuffer::new(&session.stream, limits.receive_buffer_bytes, now),
            round_trip: get_minimum_round_trip(&session.stream),
            session,
            key_status,
            queue,
            is_write_blocked: false,
            decoder: FrameDecoder::default(),
            max_message_bytes: limits.max_message_bytes,
            message_bucket: TokenBucket::new(limits.message_rate),
            // The handshake may have read the first messages.
            is_readable: true,
            is_read_closed: false,
            is_throttled: false,
            bbr_restarter: BbrRestarter::new(now),
            last_sent_at: now,
            last_message_at: now,
            silence: Duration::ZERO,
            probe_state: ProbeState::new(now),
            established_at: now,
            total_read_bytes: 0,
            send_backlog: Backlog::default(),
            receive_backlog: Backlog::default(),
        }
    }

    /// Returns the memory of the queued frames and of an incomplete received message.
    pub fn get_buffered_bytes(&self) -> usize {
        self.queue.byte_count + self.decoder.get_buffered_bytes()
    }

    /// Returns how long the oldest byte has waited in a direction in which more than `min_bytes` wait, in the
    /// queue or the socket's buffers. The time between calls is the resolution.
    pub fn measure_backlog_age(&mut self, min_bytes: usize, now: Instant) -> Duration {
        let stream = &self.session.stream;
        let undelivered_bytes = self.queue.byte_count + count_unacknowledged_bytes(stream);
        let unread_bytes = match self.is_readable {
            true => count_unread_bytes(stream),
            false => 0,
        };
        let received_bytes = self.total_read_bytes + unread_bytes as u64;
        let measure_age = |backlog: &mut Backlog, end_offset, byte_count| {
            let age = backlog.measure_age(end_offset, byte_count, now);
            (byte_count > min_bytes).then_some(age)
        };
        let send_age = measure_age(
            &mut self.send_backlog,
            self.queue.total_bytes,
            undelivered_bytes,
        );
        let receive_age = measure_age(&mut self.receive_backlog, received_bytes, unread_bytes);
        send_age.max(receive_age).unwrap_or_default()
    }

    /// Writes up to `max_bytes` of the queue, until the socket is full. Returns how many it wrote.
    /// Consecutive frames share TLS records and system calls.
    pub fn flush_queue(&mut self, max_bytes: usize, counters: &LaneCounters) -> io::Result<usize> {
        self.write_records(counters)?;
        let max_bytes = max_bytes.min(self.queue.byte_count);
        let mut written_bytes = 0;
        while written_bytes < max_bytes && !self.is_write_blocked {
            let mut slices = [IoSlice::new(&[]); MAX_FRAMES_PER_WRITE];
            let mut free_bytes = WRITE_CHUNK_BYTES.min(max_bytes - written_bytes);
            for (slice, frame) in slices.iter_mut().zip(&self.queue.frames) {
                *slice = IoSlice::new(&frame[..frame.len().min(free_bytes)]);
                free_bytes -= slice.len();
            }
            let slices = &slices[..self.queue.frames.len().min(MAX_FRAMES_PER_WRITE)];
            let byte_count = self.session.tls.writer().write_vectored(slices)?;
            if byte_count == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            self.queue.remove_prefix(byte_count);
            written_bytes += byte_count;
            self.write_records(counters)?;
        }
        Ok(written_bytes)
    }

    fn write_records(&mut self, counters: &LaneCounters) -> io::Result<()> {
        let Session { stream, tls, .. } = &mut self.session;
        self.is_write_blocked = !CountingStream { stream, counters }.write_records(tls)?;
        Ok(())
    }

    /// Raises the message rate by the messages that `byte_count` useful bytes justify.
    pub fn grant_messages(&mut self, byte_count: usize, now: Instant) {
        self.message_bucket
            .add_tokens(byte_count / MIN_FRAGMENT_BYTES, now);
    }

    /// Whether the message rate allows a read.
    pub fn may_read(&self, now: Instant) -> bool {
        self.message_bucket.has_token(now)
    }

    /// Reads up to `max_bytes` from the socket once, and passes each completed frame to `deliver`.
    /// Returns the number of bytes read.
    pub fn read_frames(
        &mut self,
        receiver: &mut Receiver,
        max_bytes: usize,
        counters: &LaneCounters,
        now: Instant,
        deliver: &mut impl FnMut(Frame),
    ) -> io::Result<usize> {
        let Receiver { buffer, arena } = receiver;
        let max_bytes = max_bytes.min(buffer.len());
        let buffer = &mut buffer[..max_bytes];
        let mut message_count = self.decode_plaintext(arena, now, deliver)?;
        let stream = &self.session.stream;
        let byte_count = match check_ready(CountingStream { stream, counters }.read(buffer))? {
            None => {
                self.is_readable = false;
                return Ok(0);
            }
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(count) => count,
        };
        self.is_readable = byte_count == buffer.len() || self.is_read_closed;
        self.silence = Duration::ZERO;
        self.total_read_bytes += byte_count as u64;

        let mut records = &buffer[..byte_count];
        while !records.is_empty() {
            if self.session.tls.read_tls(&mut records)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let state = self.session.tls.process_new_packets();
            state.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            message_count += self.decode_plaintext(arena, now, deliver)?;
        }
        let message_count = message_count.max(usize::from(byte_count < MIN_FRAGMENT_BYTES));
        self.message_bucket.consume_tokens(message_count, now);
        Ok(byte_count)
    }

    /// Decodes the decrypted records, and returns the number of messages that they count as.
    fn decode_plaintext(
        &mut self,
        arena: &mut Option<MessageArena>,
        now: Instant,
        deliver: &mut impl FnMut(Frame),
    ) -> io::Result<usize> {
        let mut reader = self.session.tls.reader();
        let mut message_count = 0;
        while let Some(mut plaintext) = check_ready(reader.fill_buf())? {
            let length = plaintext.len();
            if length == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let minimum_count = message_count + usize::from(length < MIN_FRAGMENT_BYTES);
            while let Some(frame) =
                self.decoder
                    .decode_frame(&mut plaintext, self.max_message_bytes, arena.as_mut())?
            {
                message_count += 1;
                if matches!(frame, Frame::Message(_)) {
                    self.last_message_at = now;
                }
                deliver(frame);
            }
            message_count = message_count.max(minimum_count);
            reader.consume(length);
        }
        Ok(message_count)
    }
}
