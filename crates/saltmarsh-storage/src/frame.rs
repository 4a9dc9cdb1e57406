//! Frames: the unit of one write and one sync in a file that is overwritten in place.
//!
//! A frame occupies whole sectors, and each sector begins and ends with the frame's sequence
//! number. Contents never occupy those positions, so they cannot imitate a frame. An interrupted
//! write leaves a lower number at one end of each incomplete sector, which distinguishes it from
//! damage to a completed write. Sequence numbers start at 1.

use std::convert::Infallible;

use bytes::Bytes;

use crate::envelope::{CHECKSUM_BYTES, compute_checksum, start_checksum};
use crate::file_system::SECTOR_BYTES;

const SEQUENCE_BYTES: usize = 8;
const LENGTH_BYTES: usize = 8;
const DATA_BYTES: usize = SECTOR_BYTES - 2 * SEQUENCE_BYTES - CHECKSUM_BYTES;
const MAX_BUFFER_BYTES: usize = 512 * SECTOR_BYTES;

type Sector = [u8; SECTOR_BYTES];

/// What the space that follows the last complete frame contains, in increasing severity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Integrity {
    /// Only zeros and sectors of earlier frames.
    Clean,
    /// Part of a frame whose write was interrupted.
    Torn,
    /// A frame that may have been synced is unreadable.
    Damaged,
}

/// Returns the size of the frame for a body of `body_bytes`.
pub(crate) fn get_frame_size(body_bytes: usize) -> usize {
    (LENGTH_BYTES + body_bytes).div_ceil(DATA_BYTES) * SECTOR_BYTES
}

fn read_sequences(sector: &Sector) -> [u64; 2] {
    [sector.first_chunk(), sector.last_chunk()]
        .map(|bytes| u64::from_be_bytes(*bytes.expect("a sector exceeds 8 bytes")))
}

/// Encodes and decodes the frames of one file.
#[derive(Clone, Copy)]
pub(crate) struct FrameCodec {
    salt: [u8; CHECKSUM_BYTES],
}

impl FrameCodec {
    /// Sectors that were written with another `identity` fail their checksums.
    pub fn new(identity: &[&[u8]]) -> Self {
        Self {
            salt: compute_checksum(identity),
        }
    }

    /// Returns the frame with `body`.
    pub fn encode_frame(self, sequence: u64, body: &[u8]) -> Vec<u8> {
        let mut frame = Vec::new();
        let Ok(()) = self.encode_buffered(sequence, &[body], |buffer| {
            frame.extend_from_slice(buffer);
            Ok::<_, Infallible>(())
        });
        frame
    }

    /// Passes the frame whose body is the concatenation of `parts` to `write_buffer`, in order. A buffer
    /// is small enough to be still in the processor's cache.
    pub fn encode_buffered<E>(
        self,
        sequence: u64,
        parts: &[&[u8]],
        mut write_buffer: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let body_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let (sequence, length) = (sequence.to_be_bytes(), (body_bytes as u64).to_be_bytes());
        let (mut part, mut later_parts) = (length.as_slice(), parts.iter());
        let initial_hasher = start_checksum(&[&self.salt, &sequence]);
        let mut remaining_bytes = get_frame_size(body_bytes);
        let mut buffer = Vec::with_capacity(remaining_bytes.min(MAX_BUFFER_BYTES));
        while remaining_bytes > 0 {
            buffer.extend_from_slice(&sequence);
            let data = buffer.len()..buffer.len() + DATA_BYTES;
            loop {
                let length = part.len().min(data.end - buffer.len());
                buffer.extend_from_slice(part.split_off(..length).expect("length is within part"));
                match (buffer.len() < data.end).then(|| later_parts.next()) {
                    Some(Some(next_part)) => part = next_part,
                    _ => break,
                }
            }
            buffer.resize(data.end, 0);
            let mut hasher = initial_hasher.clone();
            hasher.update(&buffer[data]);
            buffer.extend_from_slice(&hasher.finalize().to_be_bytes());
            buffer.extend_from_slice(&sequence);
            remaining_bytes -= SECTOR_BYTES;
            if remaining_bytes == 0 || buffer.len() == MAX_BUFFER_BYTES {
                write_buffer(&buffer)?;
                buffer.clear();
            }
        }
        Ok(())
    }

    fn verify_sector(self, sequence: u64, sector: &Sector) -> Option<&[u8]> {
        let (data, trailer) = sector[SEQUENCE_BYTES..].split_at(DATA_BYTES);
        trailer
            .starts_with(&compute_checksum(&[
                &self.salt,
                &sequence.to_be_bytes(),
                data,
            ]))
            .then_some(data)
    }

    /// Returns the body of frame `sequence` if `bytes` start with all of it.
    pub fn decode_frame(self, sequence: u64, bytes: &[u8]) -> Option<Bytes> {
        let (length, first_data) = self
            .verify_sector(sequence, bytes.first_chunk()?)?
            .split_first_chunk()?;
        let body_bytes = u64::from_be_bytes(*length).min(bytes.len() as u64) as usize;
        let frame = bytes.get(..get_frame_size(body_bytes))?;
        let mut body = Vec::with_capacity(frame.len());
        body.extend_from_slice(first_data);
        for sector in &frame.as_chunks().0[1..] {
            body.extend_from_slice(self.verify_sector(sequence, sector)?);
        }
        body.truncate(body_bytes);
        Some(body.into())
    }

    /// Returns the sequence number of the first sector of `bytes` if that sector is intact.
    pub fn read_first_sequence(self, bytes: &[u8]) -> Option<u64> {
        let sector = bytes.first_chunk()?;
        // The upper bound keeps increments of a forged number from overflowing.
        read_sequences(sector).into_iter().find(|&sequence| {
            (1..1 << 63).contains(&sequence) && self.verify_sector(sequence, sector).is_some()
        })
    }

    /// Classifies `free_space`, to which frame `next_sequence` may have been written.
    pub fn check_free_space(self, next_sequence: u64, free_space: &[u8]) -> Integrity {
        let check_sector = |sector| {
            let sequences = read_sequences(sector);
            let is_fully_written = sequences.iter().all(|&sequence| sequence >= next_sequence);
            if is_fully_written && self.verify_sector(next_sequence, sector).is_none() {
                Integrity::Damaged
            } else if sequences.contains(&next_sequence) {
                Integrity::Torn
            } else {
                Integrity::Clean
            }
        };
        free_space
            .as_chunks()
            .0
            .iter()
            .map(check_sector)
            .max()
            .unwrap_or(Integrity::Clean)
    }
}
