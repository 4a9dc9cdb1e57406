//! The WAL's manifest and the body of its frames.

use std::mem;

use bytes::Bytes;
use saltmarsh_types::codec::{write_list, write_varint};
use saltmarsh_types::{Decode, DecodeError, Digest, Encode, Reader, impl_struct_codec};

pub(super) const DIRECTORY: &str = "wal";
pub(super) const MANIFEST_PATH: &str = "wal/manifest";
/// Largest decoded number of log files.
const MAX_FILE_COUNT: usize = 1 << 24;
/// Largest decoded file ID, so that allocating further IDs cannot overflow.
const MAX_FILE_ID: u64 = u64::MAX / 2;
/// Largest capacity that a [`RecordBuffer`] keeps between syncs. It holds a vote with the largest shard.
const MAX_RETAINED_BUFFER_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub(super) struct FileEntry {
    pub id: u64,
    pub size_bytes: u64,
}

impl_struct_codec!(FileEntry { id, size_bytes });

impl FileEntry {
    pub fn get_path(&self) -> String {
        format!("{DIRECTORY}/{:010}.log", self.id)
    }
}

/// Lists the files that must exist. It changes only when the WAL grows, shrinks or is lost.
pub(super) struct Manifest {
    pub owner: Digest,
    pub is_lost: bool,
    /// Empty until the first open.
    pub files: Vec<FileEntry>,
}

impl Encode for Manifest {
    fn encode(&self, output: &mut Vec<u8>) {
        self.owner.encode(output);
        self.is_lost.encode(output);
        write_list(output, &self.files);
    }
}

impl Decode for Manifest {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let manifest = Self {
            owner: reader.read()?,
            is_lost: reader.read()?,
            files: reader.read_list("file_count", MAX_FILE_COUNT)?,
        };
        match manifest.files.iter().find(|entry| entry.id > MAX_FILE_ID) {
            Some(entry) => Err(DecodeError::LimitExceeded {
                field: "file_id",
                value: entry.id,
                limit: MAX_FILE_ID,
            }),
            None => Ok(manifest),
        }
    }
}

/// The consecutive frames at the start of one file.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct FrameRange {
    pub first_sequence: u64,
    pub end_sequence: u64,
}

impl Encode for FrameRange {
    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.first_sequence);
        write_varint(output, self.end_sequence);
    }
}

impl Decode for FrameRange {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            first_sequence: reader.read_varint()?,
            end_sequence: reader.read_varint()?,
        })
    }
}

/// The start of a frame's body. The last frame's header determines what is replayed.
#[derive(Clone, Default)]
pub(super) struct FrameHeader {
    pub discarded_key: Option<u128>,
    /// The other files that hold unreleased records.
    pub retained_ranges: Vec<FrameRange>,
}

impl Encode for FrameHeader {
    fn encode(&self, output: &mut Vec<u8>) {
        self.discarded_key.encode(output);
        write_list(output, &self.retained_ranges);
    }
}

pub(super) struct Record {
    pub retention_key: u128,
    pub contents: Bytes,
}

/// The encoded records of a frame. It shares their large suffixes instead of copying them.
#[derive(Default)]
pub(super) struct RecordBuffer {
    bytes: Vec<u8>,
    /// Each with the offset in `bytes` at which it belongs.
    suffixes: Vec<(usize, Bytes)>,
}

impl RecordBuffer {
    /// Appends the record whose contents are the output of `encode` and then `suffix`. Returns their size.
    pub fn push_record(
        &mut self,
        retention_key: u128,
        encode: impl FnOnce(&mut Vec<u8>),
        suffix: Bytes,
    ) -> usize {
        let output = &mut self.bytes;
        retention_key.encode(output);
        let length_offset = output.len();
        0u32.encode(output);
        let contents_offset = output.len();
        encode(output);
        let length = output.len() - contents_offset + suffix.len();
        output[length_offset..contents_offset].copy_from_slice(&(length as u32).to_be_bytes());
        self.suffixes.push((output.len(), suffix));
        length
    }

    pub fn is_empty(&self) -> bool {
        self.suffixes.is_empty()
    }

    /// Returns the parts of the encoding, in order.
    pub fn list_parts(&self) -> impl Iterator<Item = &[u8]> {
        let mut start_offset = 0;
        self.suffixes.iter().flat_map(move |(offset, suffix)| {
            [
                &self.bytes[mem::replace(&mut start_offset, *offset)..*offset],
                suffix,
            ]
        })
    }

    pub fn clear(&mut self) {
        self.suffixes.clear();
        self.bytes.clear();
        self.bytes.shrink_to(MAX_RETAINED_BUFFER_BYTES);
    }
}

pub(super) fn decode_frame_body(body: Bytes) -> Result<(FrameHeader, Vec<Record>), DecodeError> {
    let mut reader = Reader::new(body);
    let header = FrameHeader {
        discarded_key: reader.read()?,
        retained_ranges: reader.read_list("range_count", MAX_FILE_COUNT)?,
    };
    let mut records = Vec::new();
    while reader.remaining() > 0 {
        let (retention_key, length): (u128, u32) = (reader.read()?, reader.read()?);
        records.push(Record {
            retention_key,
            contents: reader.read_raw(length as usize)?,
        });
    }
    Ok((header, records))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decoder_testing::check_mutations;

    fn encode_frame_body(header: &FrameHeader, records: &[Record]) -> Vec<u8> {
        let mut buffer = RecordBuffer::default();
        for record in records {
            let (prefix, suffix) = record.contents.split_at(record.contents.len() / 2);
            let encode = |output: &mut Vec<u8>| output.extend_from_slice(prefix);
            buffer.push_record(record.retention_key, encode, Bytes::copy_from_slice(suffix));
        }
        let mut body = header.to_bytes();
        body.extend(buffer.list_parts().flatten());
        body
    }

    #[test]
    fn accepted_frame_body_is_canonical() {
        let header = FrameHeader {
            discarded_key: Some(4),
            retained_ranges: vec![FrameRange::default(); 2],
        };
        let records = [5, 6].map(|retention_key| Record {
            retention_key,
            contents: "vote".into(),
        });
        check_mutations(&encode_frame_body(&header, &records), |bytes| {
            decode_frame_body(bytes.clone())
                .inspect(|(header, records)| assert_eq!(encode_frame_body(header, records), bytes))
                .is_ok()
        });
    }

    #[test]
    fn accepted_manifest_is_canonical() {
        let manifest = Manifest {
            owner: Digest::ZERO,
            is_lost: true,
            files: vec![
                FileEntry {
                    id: 1,
                    size_bytes: 512
                };
                3
            ],
        };
        check_mutations(&manifest.to_bytes(), |bytes| {
            Manifest::from_slice(&bytes)
                .inspect(|decoded| assert_eq!(decoded.to_bytes(), bytes))
                .is_ok()
        });
    }
}
