//! Charges an HTTP/2 connection for the buffers that its HPACK dynamic table retains.
//!
//! The library stores a pseudo-header as a slice of the buffer in which it has received or decoded it.
//! So an entry of 40 bytes can retain 100 kB. A smaller `SETTINGS_HEADER_TABLE_SIZE` is no bound,
//! because the library does not enforce it. This module only finds those entries in the input.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::api::state::connections::{Connection, RequestPermit};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
// Frame types and flags of RFC 9113.
const FRAME_HEAD_BYTES: usize = 9;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
/// The table has 4,096 bytes, and an entry at least 32.
const MAX_ENTRY_COUNT: u64 = 128;
/// The smallest read buffer. The entries of such a segment of the input share their buffers.
const SEGMENT_BYTES: u64 = 8 << 10;
/// The read buffers that can contain a part of one segment.
const SEGMENT_MEMORY_BYTES: usize = 64 << 10;
/// The buffers for continued frames and for Huffman decoding are each up to twice as large as a header block.
const BLOCK_MEMORY_FACTOR: usize = 4;

/// What the next byte of a header block belongs to (RFC 7541).
#[derive(Default, Clone, Copy)]
enum FieldPart {
    #[default]
    Representation,
    Index,
    LengthPrefix,
    Length {
        length: usize,
        shift: u32,
    },
    String {
        remaining_bytes: usize,
    },
}

#[derive(Default)]
struct BlockScanner {
    part: FieldPart,
    remaining_string_count: u8,
    /// Whether the next string is the name of a new entry.
    has_pending_name: bool,
    byte_count: usize,
}

impl BlockScanner {
    /// If `byte` reveals a new entry, returns whether that can be a pseudo-header.
    fn scan_byte(&mut self, byte: u8) -> Option<bool> {
        let mut is_pseudo_header = None;
        self.byte_count += 1;
        self.part = match self.part {
            FieldPart::Representation => {
                let (mask, is_literal) = match byte {
                    0x80.. => (0x7f, false),
                    0x40.. => (0x3f, true),
                    0x20.. => (0x1f, false),
                    _ => (0x0f, true),
                };
                let (index, is_indexed) = (byte & mask, mask == 0x3f);
                self.remaining_string_count = u8::from(is_literal) * (1 + u8::from(index == 0));
                self.has_pending_name = is_indexed && index == 0;
                // These are the ordinary fields of the static table.
                is_pseudo_header = (is_indexed && index > 0).then(|| !(15..=61).contains(&index));
                match index == mask {
                    true => FieldPart::Index,
                    false => self.start_string(),
                }
            }
            FieldPart::Index if byte >= 0x80 => FieldPart::Index,
            FieldPart::Index => self.start_string(),
            FieldPart::LengthPrefix => match usize::from(byte & 0x7f) {
                length @ 0x7f => FieldPart::Length { length, shift: 0 },
                length => self.skip_string(length),
            },
            FieldPart::Length { length, shift } => {
                // The library closes the connection after a longer integer.
                let length = length.saturating_add(usize::from(byte & 0x7f) << shift);
                let shift = (shift + 7).min(21);
                match byte >= 0x80 {
                    true => FieldPart::Length { length, shift },
                    false => self.skip_string(length),
                }
            }
            FieldPart::String { remaining_bytes } => {
                // The Huffman code of a colon is 1011100.
                is_pseudo_header = std::mem::take(&mut self.has_pending_name)
                    .then_some(byte == b':' || byte >> 1 == 0b101_1100);
                self.skip_string(remaining_bytes - 1)
            }
        };
        is_pseudo_header
    }

    fn start_string(&mut self) -> FieldPart {
        if self.remaining_string_count == 0 {
            return FieldPart::Representation;
        }
        self.remaining_string_count -= 1;
        FieldPart::LengthPrefix
    }

    fn skip_string(&mut self, remaining_bytes: usize) -> FieldPart {
        if remaining_bytes > 0 {
            return FieldPart::String { remaining_bytes };
        }
        // An empty name adds no entry.
        self.has_pending_name = false;
        self.start_string()
    }
}

/// A segment of the input that has added pseudo-headers to the table.
struct Segment {
    index: u64,
    /// The value of `entry_count` after the last of them.
    entry_count: u64,
}

#[derive(Default)]
struct InputScanner {
    input_bytes: u64,
    is_http1: bool,
    frame_head: [u8; FRAME_HEAD_BYTES],
    /// The scanned bytes of the current frame, including its head.
    frame_bytes: usize,
    padding_bytes: usize,
    block: BlockScanner,
    max_block_bytes: usize,
    entry_count: u64,
    segments: VecDeque<Segment>,
}

impl InputScanner {
    fn scan_input(&mut self, mut input: &[u8]) {
        while !input.is_empty() && !self.is_http1 {
            let byte_count = match PREFACE.get(self.input_bytes as usize) {
                Some(&expected) => {
                    self.is_http1 = input[0] != expected;
                    1
                }
                None => self.scan_frame(input),
            };
            self.input_bytes += byte_count as u64;
            input = &input[byte_count..];
        }
    }

    /// Returns how many bytes of `input` it has consumed.
    fn scan_frame(&mut self, input: &[u8]) -> usize {
        let payload_offset = self.frame_bytes.checked_sub(FRAME_HEAD_BYTES);
        if payload_offset.is_none() {
            self.frame_head[self.frame_bytes] = input[0];
            self.padding_bytes = 0;
        }
        let [high, middle, low, frame_type, flags, ..] = self.frame_head;
        let payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        let mut byte_count = 1;
        match (payload_offset, frame_type) {
            (None, HEADERS) if self.frame_bytes == FRAME_HEAD_BYTES - 1 => {
                self.block = BlockScanner::default();
            }
            (None, _) => {}
            (Some(0), HEADERS) if flags & PADDED != 0 => self.padding_bytes = input[0].into(),
            (Some(offset), HEADERS) => {
                let start =
                    usize::from(flags & PADDED != 0) + 5 * usize::from(flags & PRIORITY != 0);
                if offset >= start && offset + self.padding_bytes < payload_bytes {
                    self.scan_block(input[0]);
                }
            }
            (Some(_), CONTINUATION) => self.scan_block(input[0]),
            (Some(offset), _) => byte_count = input.len().min(payload_bytes - offset),
        }
        self.frame_bytes += byte_count;
        if self.frame_bytes == FRAME_HEAD_BYTES + payload_bytes {
            self.frame_bytes = 0;
        }
        byte_count
    }

    fn scan_block(&mut self, byte: u8) {
        let entry = self.block.scan_byte(byte);
        self.max_block_bytes = self.max_block_bytes.max(self.block.byte_count);
        let Some(is_pseudo_header) = entry else {
            return;
        };
        self.entry_count += 1;
        let (index, entry_count) = (self.input_bytes / SEGMENT_BYTES, self.entry_count);
        if is_pseudo_header {
            self.segments.pop_back_if(|last| last.index == index);
            self.segments.push_back(Segment { index, entry_count });
        }
        (self.segments).pop_front_if(|first| first.entry_count + MAX_ENTRY_COUNT < entry_count);
    }

    /// The memory of a connection includes one segment, because every client adds `:authority`.
    fn get_retained_bytes(&self) -> usize {
        let segment_bytes = SEGMENT_MEMORY_BYTES + BLOCK_MEMORY_FACTOR * self.max_block_bytes;
        self.segments.len().saturating_sub(1) * segment_bytes
    }
}

pub struct HeaderTableMeter {
    connection: Arc<Connection>,
    scanner: InputScanner,
    permit: Option<RequestPermit>,
}

impl HeaderTableMeter {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self {
            connection,
            scanner: InputScanner::default(),
            permit: None,
        }
    }

    /// It must get all input of the connection. Above the memory limit, it causes an eviction.
    pub fn charge_input(&mut self, input: &[u8]) {
        let previous_bytes = self.scanner.get_retained_bytes();
        self.scanner.scan_input(input);
        let retained_bytes = self.scanner.get_retained_bytes();
        if retained_bytes != previous_bytes {
            self.permit = None;
            self.permit = self.connection.admit_request(retained_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the segments that three repetitions of `frames` retain, with a large body after each.
    fn count_segments(frames: &[(u8, u8, &[u8])]) -> usize {
        let (mut scanner, body) = (InputScanner::default(), [0x44; SEGMENT_BYTES as usize]);
        scanner.scan_input(PREFACE);
        for (frame_type, flags, payload) in
            [frames, &[(0, 0, &body), (4, 0, &[])]].concat().repeat(3)
        {
            scanner.scan_input(&(payload.len() as u32).to_be_bytes()[1..]);
            scanner.scan_input(&[frame_type, flags, 0, 0, 0, 1]);
            (payload.chunks(100)).for_each(|chunk| scanner.scan_input(chunk));
        }
        scanner.segments.len()
    }

    #[test]
    fn finds_each_encoding_of_an_indexed_pseudo_header() {
        let long_field = [b"\x0f\x2d\x7f\x81\x01".as_slice(), &[0x7f; 256]].concat();
        for field in [
            b"\x44\x01/".as_slice(),
            b"\x40\x05:path\x01/",
            b"\x40\x84\xb9\x58\xd3\x3f\x01/",
            b"\x7e\x01/",
            b"\x7f\x00\x01/",
        ] {
            let padded = [b"\x01\x00\x00\x00\x00\x7f", field, b"\x00"].concat();
            assert_eq!(count_segments(&[(HEADERS, PADDED | PRIORITY, &padded)]), 3);
            let block = [&long_field, field].concat();
            let (first, second) = block.split_at(4);
            let frames = [(HEADERS, 0, first), (CONTINUATION, 0, second)];
            assert_eq!(count_segments(&frames), 3);
        }
    }

    #[test]
    fn ignores_other_fields_and_evicted_entries() {
        let block = b"\x82\xbe\x04\x02\x44\x44\x57\x01\x44\x40\x01a\x01:\x3f\x44";
        assert_eq!(count_segments(&[(HEADERS, 0, block)]), 0);
        let block = [b"\x44\x01/".to_vec(), b"\x57\x00".repeat(129)].concat();
        assert_eq!(count_segments(&[(HEADERS, 0, &block)]), 0);
    }
}
