//! One authenticated connection: its send queue, frame decoding and receive rate limits.
//!
//! The send queue holds plaintext, so a broadcast shares one buffer between all slow peers, and at
//! most `WRITE_CHUNK_BYTES` per connection are encrypted ahead of the socket.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};

use crate::LaneConfig;
use crate::frame::{Frame, FrameDecoder};
use crate::shared::Session;
use crate::socket::{CountingStream, check_ready, get_minimum_round_trip};
use crate::statistics::LaneCounters;
use crate::token_bucket::TokenBucket;

const WRITE_CHUNK_BYTES: usize = 64 * 1024;
/// A shorter socket read or TLS record counts as a message for the rate limit, because it costs
/// about as much to process.
const MIN_FRAGMENT_BYTES: usize = 512;
/// A throttled connection waits at least this long, so that it is read in few large batches.
const MIN_THROTTLE_DURATION: Duration = Duration::from_millis(20);

/// Frames that have not been encrypted yet.
#[derive(Default)]
pub(crate) struct SendQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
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
        self.frames.push_back(frame);
    }
}

pub(crate) struct Connection {
    pub session: Session,
    pub queue: SendQueue,
    decoder: FrameDecoder,
    max_message_bytes: usize,
    message_bucket: TokenBucket,
    byte_bucket: TokenBucket,
    /// The socket may hold unread bytes. Readiness is edge-triggered, so this must be remembered.
    pub is_readable: bool,
    /// The peer has closed its side, so a short read does not imply that another event follows.
    pub is_read_closed: bool,
    /// The socket is not read before this time.
    pub throttled_until: Instant,
    pub last_sent_at: Instant,
    /// How long the lane has polled without receiving anything on this connection.
    pub silence: Duration,
    pub round_trip: Option<Duration>,
}

impl Connection {
    pub fn new(mut session: Session, queue: SendQueue, limits: &LaneConfig, now: Instant) -> Self {
        session.tls.set_buffer_limit(None);
        Self {
            round_trip: get_minimum_round_trip(&session.stream),
            session,
            queue,
            decoder: FrameDecoder::default(),
            max_message_bytes: limits.max_message_bytes,
            message_bucket: TokenBucket::new(limits.message_rate, now),
            byte_bucket: TokenBucket::new(limits.byte_rate, now),
            is_readable: false,
            is_read_closed: false,
            throttled_until: now,
            last_sent_at: now,
            silence: Duration::ZERO,
        }
    }

    /// Writes as much of `frame` as the socket takes, and queues the remainder.
    pub fn send_frame(
        &mut self,
        frame: &Bytes,
        counters: &LaneCounters,
        now: Instant,
    ) -> io::Result<()> {
        self.last_sent_at = now;
        let is_blocked = self.queue.byte_count > 0 || self.session.tls.wants_write();
        let written_bytes = if is_blocked {
            0
        } else {
            write_plaintext(&mut self.session, frame, counters)?
        };
        if written_bytes < frame.len() {
            self.queue.push_frame(frame.slice(written_bytes..));
        }
        Ok(())
    }

    /// Writes queued data until none is left or the socket is full.
    pub fn flush_queue(&mut self, counters: &LaneCounters, now: Instant) -> io::Result<()> {
        let Session { stream, tls, .. } = &mut self.session;
        CountingStream { stream, counters }.flush_records(tls)?;
        while let Some(frame) = self.queue.frames.front_mut() {
            self.last_sent_at = now;
            let written_bytes = write_plaintext(&mut self.session, frame, counters)?;
            self.queue.byte_count -= written_bytes;
            if written_bytes < frame.len() {
                frame.advance(written_bytes);
                return Ok(());
            }
            self.queue.frames.pop_front();
        }
        self.queue.frames.shrink_to_fit();
        Ok(())
    }

    /// Reads the socket once into `buffer` and passes each completed message to `deliver`.
    pub fn read_messages(
        &mut self,
        buffer: &mut [u8],
        counters: &LaneCounters,
        now: Instant,
        deliver: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        let mut stream = CountingStream {
            stream: &self.session.stream,
            counters,
        };
        let Some(byte_count) = check_ready(stream.read(buffer))? else {
            self.is_readable = false;
            return Ok(());
        };
        self.is_readable = byte_count == buffer.len() || self.is_read_closed;
        self.silence = Duration::ZERO;

        let mut ciphertext = &buffer[..byte_count];
        let mut message_count = 0;
        loop {
            if self.session.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.session
                .tls
                .process_new_packets()
                .map_err(io::Error::other)?;
            message_count += self.decode_plaintext(deliver)?;
            if ciphertext.is_empty() {
                break;
            }
        }

        let message_count = message_count.max(usize::from(byte_count < MIN_FRAGMENT_BYTES));
        for (bucket, count) in [
            (&mut self.message_bucket, message_count),
            (&mut self.byte_bucket, byte_count),
        ] {
            bucket.consume_tokens(count, now);
            if let Some(refill_time) = bucket.get_refill_time(now) {
                self.throttled_until = self
                    .throttled_until
                    .max(refill_time)
                    .max(now + MIN_THROTTLE_DURATION);
            }
        }
        Ok(())
    }

    /// Decodes the decrypted records, and returns the number of messages that they count as.
    pub fn decode_plaintext(&mut self, deliver: &mut impl FnMut(Bytes)) -> io::Result<usize> {
        let mut reader = self.session.tls.reader();
        let mut message_count = 0;
        while let Some(mut record) = check_ready(reader.fill_buf())? {
            let record_bytes = record.len();
            if record_bytes == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut frame_count = 0;
            while let Some(frame) = self
                .decoder
                .decode_frame(&mut record, self.max_message_bytes)?
            {
                frame_count += 1;
                if let Frame::Message(message) = frame {
                    deliver(message);
                }
            }
            reader.consume(record_bytes);
            message_count += frame_count.max(usize::from(record_bytes < MIN_FRAGMENT_BYTES));
        }
        Ok(message_count)
    }
}

/// Encrypts and writes `plaintext` until the socket is full. Returns the number of bytes consumed.
fn write_plaintext(
    session: &mut Session,
    plaintext: &[u8],
    counters: &LaneCounters,
) -> io::Result<usize> {
    let Session { stream, tls, .. } = session;
    let mut consumed_bytes = 0;
    for chunk in plaintext.chunks(WRITE_CHUNK_BYTES) {
        if tls.wants_write() {
            break;
        }
        tls.writer().write_all(chunk)?;
        consumed_bytes += chunk.len();
        CountingStream { stream, counters }.flush_records(tls)?;
    }
    Ok(consumed_bytes)
}
