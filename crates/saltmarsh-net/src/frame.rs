//! Message framing inside the TLS stream: a little-endian `u32` length, then the message.
//!
//! The highest bit of the length marks a [`Control`] frame. A decoded message owns an allocation of
//! exactly its length, or shares one of `ARENA_CHUNK_BYTES`. An incomplete one occupies at most
//! twice the bytes received so far, or twice the longest earlier message of its connection.

use std::io;

use bytes::{Bytes, BytesMut};
use saltmarsh_crypto::prefetch::prefetch_range;

use crate::control::Control;

pub(crate) const HEADER_BYTES: usize = 4;
const CONTROL_FLAG: u32 = 1 << 31;
const MAX_CONTROL_BYTES: usize = 256;

/// `message` must be at most `max_message_bytes` long, which is below `CONTROL_FLAG`.
pub(crate) fn encode_frame(message: &[u8]) -> Bytes {
    build_frame(message.len(), |output| output.extend_from_slice(message))
}

/// Like [`encode_frame`], for the message that `encode` appends. That is copied only if it exceeds `expected_bytes`.
pub(crate) fn build_frame(expected_bytes: usize, encode: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut frame = Vec::with_capacity(HEADER_BYTES + expected_bytes);
    frame.resize(HEADER_BYTES, 0);
    encode(&mut frame);
    let length = (frame.len() - HEADER_BYTES) as u32;
    frame[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    // A send queue counts only the length.
    frame.into_boxed_slice().into()
}

pub(crate) fn encode_control_frame(body: &[u8]) -> Bytes {
    [&(body.len() as u32 | CONTROL_FLAG).to_le_bytes(), body]
        .concat()
        .into()
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    Control(Control),
    Message(Bytes),
}

/// The most memory that a short message retains.
const ARENA_CHUNK_BYTES: usize = 16 << 10;
const MAX_ARENA_MESSAGE_BYTES: usize = ARENA_CHUNK_BYTES / 4;

/// Lets consecutive short messages share one allocation and one reference count.
#[derive(Default)]
pub(crate) struct MessageArena(BytesMut);

impl MessageArena {
    fn copy_message(&mut self, message: &[u8]) -> Bytes {
        if self.0.capacity() < message.len() {
            self.0 = BytesMut::with_capacity(ARENA_CHUNK_BYTES);
        }
        self.0.extend_from_slice(message);
        let copy = self.0.split().freeze();
        // The next message usually has the same length, and follows a system call.
        prefetch_range(self.0.as_ptr().addr(), message.len().min(self.0.capacity()));
        copy
    }
}

#[derive(Default)]
pub(crate) struct FrameDecoder {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
    /// The longest complete body. A message of about that length is not copied as it grows.
    max_body_bytes: usize,
}

impl FrameDecoder {
    pub fn get_buffered_bytes(&self) -> usize {
        self.body.capacity()
    }

    /// Consumes `input` up to the end of the next frame. Returns `None` once `input` is exhausted.
    pub fn decode_frame(
        &mut self,
        input: &mut &[u8],
        max_message_bytes: usize,
        arena: Option<&mut MessageArena>,
    ) -> io::Result<Option<Frame>> {
        self.header_length += io::Read::read(input, &mut self.header[self.header_length..])?;
        if self.header_length < HEADER_BYTES {
            return Ok(None);
        }
        let header = u32::from_le_bytes(self.header);
        let (is_control, length) = (header >= CONTROL_FLAG, (header & !CONTROL_FLAG) as usize);
        let max_length = if is_control {
            MAX_CONTROL_BYTES
        } else {
            max_message_bytes
        };
        if length > max_length {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("frame length {length} exceeds the limit {max_length}"),
            ));
        }
        let (chunk, remainder) = input.split_at(input.len().min(length - self.body.len()));
        *input = remainder;
        if let Some(arena) = arena
            && !is_control
            && chunk.len() == length
            && length <= MAX_ARENA_MESSAGE_BYTES
        {
            self.header_length = 0;
            return Ok(Some(Frame::Message(arena.copy_message(chunk))));
        }
        let received_bytes = self.body.len() + chunk.len();
        if received_bytes > self.body.capacity() {
            let capacity = length.min(2 * received_bytes.max(self.max_body_bytes));
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(chunk);
        if received_bytes < length {
            return Ok(None);
        }
        self.header_length = 0;
        self.max_body_bytes = self.max_body_bytes.max(length);
        let body = std::mem::take(&mut self.body);
        Ok(Some(if is_control {
            Frame::Control(Control::decode(&body)?)
        } else {
            Frame::Message(body.into())
        }))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn frames_survive_any_fragmentation() {
        for seed in 0..200 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut stream, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..20 {
                let message: Vec<u8> = (0..rng.random_range(0..=40))
                    .map(|_| rng.random())
                    .collect();
                stream.extend(encode_frame(&message));
                expected.push(Frame::Message(message.into()));
                if rng.random() {
                    let control = match rng.random() {
                        true => Control::Ping,
                        false => Control::Probe { nonce: seed },
                    };
                    stream.extend(control.encode_frame());
                    expected.push(Frame::Control(control));
                }
            }
            let (mut decoder, mut actual) = (FrameDecoder::default(), Vec::new());
            let mut arena = (seed % 2 == 0).then(MessageArena::default);
            for mut chunk in stream.chunks(rng.random_range(1..100)) {
                while let Some(frame) = decoder
                    .decode_frame(&mut chunk, 40, arena.as_mut())
                    .unwrap()
                {
                    actual.push(frame);
                }
            }
            assert_eq!(actual, expected, "seed {seed}");
        }
    }

    #[test]
    fn arena_keeps_earlier_messages_and_bounds_its_chunks() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut decoder, mut arena) = (FrameDecoder::default(), MessageArena::default());
        let (mut actual, mut expected) = (Vec::new(), Vec::new());
        for byte in 0..=u8::MAX {
            let message = vec![byte; rng.random_range(0..2 * MAX_ARENA_MESSAGE_BYTES)];
            let frame = encode_frame(&message);
            actual.extend(
                decoder
                    .decode_frame(&mut &frame[..], usize::MAX, Some(&mut arena))
                    .unwrap(),
            );
            expected.push(Frame::Message(message.into()));
            assert!(arena.0.capacity() <= ARENA_CHUNK_BYTES);
        }
        assert_eq!(actual, expected);
    }

    #[test]
    fn incomplete_message_occupies_at_most_twice_the_longest_earlier_one() {
        for (length, expected_bytes) in [(1500, 1500), (100_000, 2000)] {
            let input = [encode_frame(&[0; 1000]), encode_frame(&vec![0; length])].concat();
            let (mut decoder, mut input) = (FrameDecoder::default(), &input[..1020]);
            let mut decode_frame = || decoder.decode_frame(&mut input, usize::MAX, None).unwrap();
            assert!(decode_frame().is_some() && decode_frame().is_none());
            assert_eq!(decoder.get_buffered_bytes(), expected_bytes);
        }
    }

    #[test]
    fn declared_length_is_bounded_and_does_not_allocate() {
        const LIMIT: u32 = 1 << 24;
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let random_lengths = (0..1000).map(|_| rng.random_range(11..2 * LIMIT));
        for length in random_lengths.chain([LIMIT, LIMIT + 1, u32::MAX - 1]) {
            let input = [&length.to_le_bytes()[..], &[0; 10]].concat();
            let mut decoder = FrameDecoder::default();
            let result = decoder.decode_frame(&mut &input[..], LIMIT as usize, None);
            assert_eq!(result.is_err(), length > LIMIT, "length {length}");
            assert!(decoder.body.capacity() <= 20);
        }
    }
}
