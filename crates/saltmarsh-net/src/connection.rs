//! One authenticated connection: its send queue, frame decoding and receive rate limits.
//!
//! The send queue holds plaintext, so a broadcast shares one buffer between all slow peers, and at
//! most `WRITE_CHUNK_BYTES` per connection are encrypted ahead of the socket.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};

use crate::LaneConfig;
use crate::frame::{Frame, FrameDecoder, MessageArena};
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
    /// Ciphertext that the socket has not taken yet. `queue` is empty when this is.
    unsent_records: Vec<u8>,
    /// The received part of an incomplete record.
    partial_record: Vec<u8>,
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
    pub fn new(session: Session, queue: SendQueue, limits: &LaneConfig, now: Instant) -> Self {
        Self {
            round_trip: get_minimum_round_trip(&session.stream),
            session,
            queue,
            unsent_records: Vec::new(),
            partial_record: Vec::new(),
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
        buffer: &mut Vec<u8>,
        counters: &LaneCounters,
        now: Instant,
    ) -> io::Result<()> {
        self.last_sent_at = now;
        let consumed_bytes = self.write_plaintext(frame, buffer, counters)?;
        if consumed_bytes < frame.len() {
            self.queue.push_frame(frame.slice(consumed_bytes..));
        }
        Ok(())
    }

    /// Writes queued data until none is left or the socket is full.
    pub fn flush_queue(
        &mut self,
        buffer: &mut Vec<u8>,
        counters: &LaneCounters,
        now: Instant,
    ) -> io::Result<()> {
        if !self.unsent_records.is_empty() {
            let records = std::mem::take(&mut self.unsent_records);
            self.write_records(&records, counters)?;
        }
        while let Some(mut frame) = self.queue.frames.pop_front() {
            self.last_sent_at = now;
            let consumed_bytes = self.write_plaintext(&frame, buffer, counters)?;
            self.queue.byte_count -= consumed_bytes;
            if consumed_bytes < frame.len() {
                frame.advance(consumed_bytes);
                self.queue.frames.push_front(frame);
                return Ok(());
            }
        }
        self.queue.frames.shrink_to_fit();
        Ok(())
    }

    /// Encrypts `plaintext` in `buffer` and writes it until the socket is full. Returns the number
    /// of bytes consumed.
    fn write_plaintext(
        &mut self,
        plaintext: &[u8],
        buffer: &mut Vec<u8>,
        counters: &LaneCounters,
    ) -> io::Result<usize> {
        let mut consumed_bytes = 0;
        for chunk in plaintext.chunks(WRITE_CHUNK_BYTES) {
            if !self.unsent_records.is_empty() {
                break;
            }
            buffer.clear();
            self.session.sending_key.encrypt_records(chunk, buffer)?;
            self.write_records(buffer, counters)?;
            consumed_bytes += chunk.len();
        }
        Ok(consumed_bytes)
    }

    fn write_records(&mut self, mut records: &[u8], counters: &LaneCounters) -> io::Result<()> {
        let mut stream = CountingStream {
            stream: &self.session.stream,
            counters,
        };
        while !records.is_empty() {
            match check_ready(stream.write(records))? {
                None => {
                    self.unsent_records = records.to_vec();
                    break;
                }
                Some(0) => return Err(ErrorKind::WriteZero.into()),
                Some(count) => records.advance(count),
            }
        }
        Ok(())
    }

    /// Reads the socket once into `buffer`, which must be longer than a record, and passes each
    /// completed message to `deliver`.
    pub fn read_messages(
        &mut self,
        buffer: &mut [u8],
        mut arena: Option<&mut MessageArena>,
        counters: &LaneCounters,
        now: Instant,
        deliver: &mut impl FnMut(Bytes),
    ) -> io::Result<()> {
        let mut stream = CountingStream {
            stream: &self.session.stream,
            counters,
        };
        self.session.receiving_key.prefetch_key();
        let offset = self.partial_record.len();
        let byte_count = match check_ready(stream.read(&mut buffer[offset..]))? {
            None => {
                self.is_readable = false;
                return Ok(());
            }
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(count) => count,
        };
        self.is_readable = offset + byte_count == buffer.len() || self.is_read_closed;
        self.silence = Duration::ZERO;

        buffer[..offset].copy_from_slice(&self.partial_record);
        let mut records = &mut buffer[..offset + byte_count];
        let mut message_count = 0;
        while let Some(mut plaintext) = self.session.receiving_key.decrypt_record(&mut records)? {
            let minimum_count = message_count + usize::from(plaintext.len() < MIN_FRAGMENT_BYTES);
            while let Some(frame) = self.decoder.decode_frame(
                &mut plaintext,
                self.max_message_bytes,
                arena.as_deref_mut(),
            )? {
                message_count += 1;
                if let Frame::Message(message) = frame {
                    deliver(message);
                }
            }
            message_count = message_count.max(minimum_count);
        }
        self.partial_record = records.to_vec();
        self.apply_rate_limits(
            message_count.max(usize::from(byte_count < MIN_FRAGMENT_BYTES)),
            byte_count,
            now,
        );
        Ok(())
    }

    fn apply_rate_limits(&mut self, message_count: usize, byte_count: usize, now: Instant) {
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
    }
}
