//! Splits a byte stream into frames.
//!
//! A frame is its kind (1 byte), the length of its payload (4 bytes, big-endian), and the payload.

use bytes::{Buf, Bytes, BytesMut};
use saltmarsh_types::{DecodeError, Reader};

/// The size of a frame's kind and length.
pub const FRAME_HEAD_BYTES: usize = 5;

/// A message of one direction of a stream.
pub trait Frame: Sized {
    /// Appends the payload to `output`, and returns the kind.
    fn encode_payload(&self, output: &mut Vec<u8>) -> u8;

    /// Decodes a payload of `kind`, which is all the input of `reader`.
    fn decode_payload(kind: u8, reader: &mut Reader) -> Result<Self, DecodeError>;

    /// Appends the whole frame to `output`.
    fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame_with(output, |output| self.encode_payload(output));
    }
}

/// Appends the frame whose payload `encode_payload` appends, and whose kind it returns.
pub(super) fn write_frame_with(
    output: &mut Vec<u8>,
    encode_payload: impl FnOnce(&mut Vec<u8>) -> u8,
) {
    let head_offset = output.len();
    let payload_offset = head_offset + FRAME_HEAD_BYTES;
    output.resize(payload_offset, 0);
    output[head_offset] = encode_payload(output);
    let length = (output.len() - payload_offset) as u32;
    output[head_offset + 1..payload_offset].copy_from_slice(&length.to_be_bytes());
}

/// Why one frame cannot be decoded. The decoder continues with the next frame.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of kind {kind} has {length} bytes, above the limit {limit}")]
    TooLarge {
        kind: u8,
        length: usize,
        limit: usize,
    },
    #[error("a frame of kind {kind} is malformed: {error}")]
    Malformed { kind: u8, error: DecodeError },
}

/// Decodes frames from the chunks of a body. It copies only a frame that spans several chunks.
#[derive(Debug)]
pub struct FrameDecoder {
    max_payload_bytes: usize,
    /// The received prefix of a frame that started in an earlier chunk.
    partial_frame: BytesMut,
    chunk: Bytes,
    /// The part of a frame above the limit that has not been discarded yet.
    skipped_bytes: usize,
}

impl FrameDecoder {
    pub fn new(max_payload_bytes: usize) -> Self {
        Self {
            max_payload_bytes,
            partial_frame: BytesMut::new(),
            chunk: Bytes::new(),
            skipped_bytes: 0,
        }
    }

    /// Appends the next chunk of the body.
    pub fn push(&mut self, chunk: Bytes) {
        self.chunk = match self.chunk.is_empty() {
            true => chunk,
            false => [&self.chunk[..], &chunk].concat().into(),
        };
    }

    /// Whether the input so far ends with a whole frame, and every frame was returned.
    pub fn is_at_frame_boundary(&self) -> bool {
        self.partial_frame.is_empty() && self.chunk.is_empty() && self.skipped_bytes == 0
    }

    /// Returns the memory that holds the prefix of an incomplete frame.
    pub fn get_buffer_bytes(&self) -> usize {
        self.partial_frame.capacity()
    }

    /// Returns the next frame, or `None` if that needs another chunk. Byte strings in the frame
    /// share the allocation of a chunk.
    pub fn next_frame<T: Frame>(&mut self) -> Result<Option<T>, FrameError> {
        let Some(mut frame) = self.split_frame()? else {
            return Ok(None);
        };
        let kind = frame[0];
        frame.advance(FRAME_HEAD_BYTES);
        let mut reader = Reader::new(frame);
        T::decode_payload(kind, &mut reader)
            .and_then(|frame| reader.finish().map(|()| Some(frame)))
            .map_err(|error| FrameError::Malformed { kind, error })
    }

    fn split_frame(&mut self) -> Result<Option<Bytes>, FrameError> {
        let skipped_bytes = self.skipped_bytes.min(self.chunk.len());
        self.chunk.advance(skipped_bytes);
        self.skipped_bytes -= skipped_bytes;
        if self.partial_frame.is_empty()
            && let Some(length) = read_payload_length(&self.chunk)
            && length <= self.max_payload_bytes
            && FRAME_HEAD_BYTES + length <= self.chunk.len()
        {
            return Ok(Some(self.chunk.split_to(FRAME_HEAD_BYTES + length)));
        }
        self.fill_partial_frame(FRAME_HEAD_BYTES);
        let Some(length) = read_payload_length(&self.partial_frame) else {
            return Ok(None);
        };
        if length > self.max_payload_bytes {
            self.skipped_bytes = length;
            return Err(FrameError::TooLarge {
                kind: std::mem::take(&mut self.partial_frame)[0],
                length,
                limit: self.max_payload_bytes,
            });
        }
        let is_complete = self.fill_partial_frame(FRAME_HEAD_BYTES + length);
        Ok(is_complete.then(|| std::mem::take(&mut self.partial_frame).freeze()))
    }

    /// Moves input to `partial_frame` until that has `length` bytes, and returns whether it has.
    fn fill_partial_frame(&mut self, length: usize) -> bool {
        let missing_bytes = length.saturating_sub(self.partial_frame.len());
        // An exhausted chunk is replaced, which releases its allocation.
        let input = self.chunk.split_to(missing_bytes.min(self.chunk.len()));
        self.partial_frame.extend_from_slice(&input);
        input.len() == missing_bytes
    }
}

fn read_payload_length(input: &[u8]) -> Option<usize> {
    let [_kind, length @ ..] = *input.first_chunk::<FRAME_HEAD_BYTES>()?;
    Some(u32::from_be_bytes(length) as usize)
}
