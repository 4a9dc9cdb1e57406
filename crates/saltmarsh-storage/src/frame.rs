//! Frames: the unit of one write and one sync in a file that is overwritten in place.
//!
//! A frame occupies whole sectors, and each sector begins and ends with the frame's sequence
//! number. Contents never occupy those positions, so they cannot imitate a frame. An interrupted
//! write leaves a lower number at one end of each incomplete sector, which distinguishes it from
//! damage to a completed write. Sequence numbers start at 1.

use bytes::{Buf, Bytes};

use crate::envelope::{CHECKSUM_BYTES, compute_checksum};
use crate::file_system::SECTOR_BYTES;

const SEQUENCE_BYTES: usize = 8;
const LENGTH_BYTES: usize = 8;
const DATA_BYTES: usize = SECTOR_BYTES - 2 * SEQUENCE_BYTES - CHECKSUM_BYTES;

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

    /// Replaces `output` with the frame whose body is `prefix` followed by `suffix`.
    pub fn encode_frame(self, sequence: u64, prefix: &[u8], suffix: &[u8], output: &mut Vec<u8>) {
        let body_bytes = prefix.len() + suffix.len();
        let (sequence, length) = (sequence.to_be_bytes(), (body_bytes as u64).to_be_bytes());
        let mut input = length.as_slice().chain(prefix).chain(suffix);
        output.clear();
        output.reserve_exact(get_frame_size(body_bytes));
        while input.has_remaining() {
            let mut data = [0; DATA_BYTES];
            input.copy_to_slice(&mut data[..input.remaining().min(DATA_BYTES)]);
            let checksum = compute_checksum(&[&self.salt, &sequence, &data]);
            for field in [sequence.as_slice(), &data, &checksum, &sequence] {
                output.extend_from_slice(field);
            }
        }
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
