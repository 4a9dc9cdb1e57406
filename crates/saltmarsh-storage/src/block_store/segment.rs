//! Segments: append-only files of nonempty blocks.
//!
//! New, backfilled and repaired blocks all go to the one open segment; the last record of a height
//! supersedes earlier ones. A segment is sealed when it is full or the store is closed, and is
//! never written again.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_types::{BatchKey, Decode, Encode, ExecutedBlock, impl_struct_codec, write_outcomes};

use super::BlockStoreConfig;
use crate::envelope::{CHECKSUM_BYTES, DataDirectory, ENVELOPE_BYTES, Tag, compute_checksum};
use crate::{File, Result};

pub(super) const DIRECTORY: &str = "segments";
pub(super) const LOCATION_BYTES: usize = 16 + SUMMARY_BYTES;
const TAG: Tag = b"SM1:SEGM";
const SEGMENT_HEADER_BYTES: usize = ENVELOPE_BYTES + 24;
const SUMMARY_BYTES: usize = 40;
const RECORD_PREFIX_BYTES: usize = SUMMARY_BYTES + CHECKSUM_BYTES;

type Checksum = [u8; CHECKSUM_BYTES];

pub(super) fn get_path(segment_id: u64) -> String {
    format!("{DIRECTORY}/{segment_id:010}.segment")
}

/// Returns the IDs of the existing segments in ascending order.
pub(super) fn list_segment_ids(directory: &DataDirectory) -> Result<Vec<u64>> {
    directory.list_numbers(DIRECTORY, ".segment")
}

/// Describes all segments before `segment_id`, pruned ones included. It is that segment's header.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct SegmentBoundary {
    pub segment_id: u64,
    /// Exceeds every height in those segments.
    pub end_height: u64,
    pub total_bytes: u64,
}

impl_struct_codec!(SegmentBoundary {
    segment_id,
    end_height,
    total_bytes
});

/// Returns the header of `segment_id`, or `None` if it is missing or damaged.
pub(super) fn read_boundary(
    directory: &DataDirectory,
    segment_id: u64,
) -> Result<Option<SegmentBoundary>> {
    let path = get_path(segment_id);
    let Some(file) = directory.file_system.open_file(&path)? else {
        return Ok(None);
    };
    let body =
        directory.decode_envelope(&path, TAG, file.read_at(0, SEGMENT_HEADER_BYTES)?.into())?;
    Ok(body
        .and_then(|body| SegmentBoundary::from_bytes(body).ok())
        .filter(|boundary| boundary.segment_id == segment_id))
}

/// The start of a record. One fingerprint per batch and the encoded block follow.
#[derive(Clone, Copy)]
pub(super) struct RecordSummary {
    height: u64,
    batch_count: u32,
    block_bytes: u32,
    min_batch_time_ms: u64,
    max_batch_time_ms: u64,
    fingerprints_checksum: Checksum,
    block_checksum: Checksum,
}

impl_struct_codec!(RecordSummary {
    height,
    batch_count,
    block_bytes,
    min_batch_time_ms,
    max_batch_time_ms,
    fingerprints_checksum,
    block_checksum
});

impl RecordSummary {
    fn encode_prefix(&self, directory: &DataDirectory) -> Vec<u8> {
        let mut prefix = self.to_bytes();
        prefix.extend(compute_checksum(&[&directory.network_id.0.0, &prefix]));
        prefix
    }

    fn get_fingerprints_size(&self) -> usize {
        self.batch_count as usize * CHECKSUM_BYTES
    }

    fn get_record_size(&self) -> u64 {
        (RECORD_PREFIX_BYTES + self.get_fingerprints_size()) as u64 + u64::from(self.block_bytes)
    }
}

pub(super) fn compute_fingerprint(key: BatchKey) -> Checksum {
    compute_checksum(&[&key.participant.0.to_be_bytes(), key.id.as_bytes()])
}

/// An entry of the location index. Its methods return `None` if the record is missing or damaged.
#[derive(Clone, Copy)]
pub(super) struct Location {
    segment_id: u64,
    offset: u64,
    summary: RecordSummary,
}

impl_struct_codec!(Location {
    segment_id,
    offset,
    summary
});

impl Location {
    /// The position of the record in its segment.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    fn read_range(
        &self,
        directory: &DataDirectory,
        record_offset: usize,
        length: usize,
    ) -> Result<Option<Vec<u8>>> {
        let file = directory
            .file_system
            .open_file(&get_path(self.segment_id))?;
        let bytes = file.map(|file| file.read_at(self.offset + record_offset as u64, length));
        Ok(bytes.transpose()?.filter(|bytes| bytes.len() == length))
    }

    pub fn read_block(&self, directory: &DataDirectory) -> Result<Option<Bytes>> {
        let summary = &self.summary;
        let bytes = self.read_range(
            directory,
            RECORD_PREFIX_BYTES + summary.get_fingerprints_size(),
            summary.block_bytes as usize,
        )?;
        Ok(bytes
            .filter(|bytes| compute_checksum(&[bytes]) == summary.block_checksum)
            .map(Bytes::from))
    }

    fn read_fingerprints(&self, directory: &DataDirectory) -> Result<Option<Vec<u8>>> {
        let bytes = self.read_range(
            directory,
            RECORD_PREFIX_BYTES,
            self.summary.get_fingerprints_size(),
        )?;
        Ok(bytes.filter(|bytes| compute_checksum(&[bytes]) == self.summary.fingerprints_checksum))
    }

    /// Returns `false` only if the block does not contain `key`.
    pub fn may_contain_batch(
        &self,
        directory: &DataDirectory,
        key: BatchKey,
    ) -> Result<Option<bool>> {
        if !(self.summary.min_batch_time_ms..=self.summary.max_batch_time_ms)
            .contains(&key.id.timestamp_ms())
        {
            return Ok(Some(false));
        }
        Ok(self
            .read_fingerprints(directory)?
            .map(|bytes| bytes.as_chunks().0.contains(&compute_fingerprint(key))))
    }

    /// Checks every byte of the record and returns its size.
    pub fn verify_record(&self, directory: &DataDirectory) -> Result<Option<u64>> {
        let is_intact = self.read_range(directory, 0, RECORD_PREFIX_BYTES)?
            == Some(self.summary.encode_prefix(directory))
            && self.read_fingerprints(directory)?.is_some()
            && self.read_block(directory)?.is_some();
        Ok(is_intact.then(|| self.summary.get_record_size()))
    }
}

/// Returns the locations, by height, of the records before the first damaged record prefix.
pub(super) fn scan_segment(
    directory: &DataDirectory,
    segment_id: u64,
) -> Result<BTreeMap<u64, Location>> {
    let mut locations = BTreeMap::new();
    let Some(file) = directory.file_system.open_file(&get_path(segment_id))? else {
        return Ok(locations);
    };
    let mut offset = SEGMENT_HEADER_BYTES as u64;
    loop {
        let prefix = file.read_at(offset, RECORD_PREFIX_BYTES)?;
        let summary = prefix
            .get(..SUMMARY_BYTES)
            .and_then(|bytes| RecordSummary::from_slice(bytes).ok());
        let Some(summary) = summary.filter(|summary| summary.encode_prefix(directory) == prefix)
        else {
            return Ok(locations);
        };
        locations.insert(
            summary.height,
            Location {
                segment_id,
                offset,
                summary,
            },
        );
        offset += summary.get_record_size();
    }
}

/// Returns the summary and the parts of the record of `block`, without copying its payload.
fn encode_record(directory: &DataDirectory, block: &ExecutedBlock) -> (RecordSummary, [Bytes; 3]) {
    let fingerprints: Vec<u8> = block
        .batches
        .iter()
        .flat_map(|batch| compute_fingerprint(batch.key()))
        .collect();
    let batch_times_ms = block
        .batches
        .iter()
        .map(|batch| batch.key().id.timestamp_ms());
    let header = block.header.to_bytes();
    let mut outcomes = Vec::new();
    write_outcomes(&mut outcomes, &block.outcomes);
    let summary = RecordSummary {
        height: block.header.height.0,
        batch_count: block.batches.len() as u32,
        block_bytes: (header.len() + block.payload.len() + outcomes.len()) as u32,
        min_batch_time_ms: batch_times_ms.clone().min().unwrap_or(0),
        max_batch_time_ms: batch_times_ms.max().unwrap_or(0),
        fingerprints_checksum: compute_checksum(&[&fingerprints]),
        block_checksum: compute_checksum(&[&header, &block.payload, &outcomes]),
    };
    let leading_part = [summary.encode_prefix(directory), fingerprints, header].concat();
    (
        summary,
        [leading_part.into(), block.payload.clone(), outcomes.into()],
    )
}

struct OpenSegment {
    file: Box<dyn File>,
    size_bytes: u64,
    block_count: u64,
    /// The `segment_block_period_ms` of the last block, counted from the Unix epoch.
    last_period: Option<u64>,
}

/// The range of retained segments, and the open one.
#[derive(Default)]
pub(super) struct SegmentWriter {
    /// Describes the pruned segments.
    pub start: SegmentBoundary,
    /// Describes all segments.
    pub end: SegmentBoundary,
    open_segment: Option<OpenSegment>,
}

impl SegmentWriter {
    pub fn seal_segment(&mut self) {
        self.open_segment = None;
    }

    /// Durably appends the nonempty blocks of `blocks` and returns their locations by height.
    pub fn append_blocks<'a>(
        &mut self,
        directory: &DataDirectory,
        config: &BlockStoreConfig,
        blocks: impl Iterator<Item = &'a Arc<ExecutedBlock>>,
    ) -> Result<BTreeMap<u64, Location>> {
        let mut locations = BTreeMap::new();
        let mut blocks = blocks.filter(|block| !block.payload.is_empty()).peekable();
        while blocks.peek().is_some() {
            let mut segment = match self.open_segment.take() {
                Some(segment) => segment,
                None => self.create_segment(directory)?,
            };
            let start_offset = segment.size_bytes;
            let mut parts = Vec::new();
            let mut is_full = false;
            while !is_full && let Some(block) = blocks.next() {
                let (summary, record_parts) = encode_record(directory, block);
                parts.extend(record_parts);
                locations.insert(
                    summary.height,
                    Location {
                        segment_id: self.end.segment_id - 1,
                        offset: segment.size_bytes,
                        summary,
                    },
                );
                segment.size_bytes += summary.get_record_size();
                let period = block
                    .header
                    .timestamp_ms
                    .checked_div(config.segment_block_period_ms);
                segment.block_count += u64::from(period.is_none() || period != segment.last_period);
                segment.last_period = period;
                self.end.end_height = self.end.end_height.max(summary.height + 1);
                is_full = segment.size_bytes >= config.segment_size_bytes
                    || segment.block_count >= config.segment_block_count;
            }
            let parts: Vec<&[u8]> = parts.iter().map(Bytes::as_ref).collect();
            segment.file.write_uncached(start_offset, &parts)?;
            segment.file.sync()?;
            self.end.total_bytes += segment.size_bytes - start_offset;
            self.open_segment = (!is_full).then_some(segment);
        }
        Ok(locations)
    }

    /// Replaces any file of that ID, which no commit covers.
    fn create_segment(&mut self, directory: &DataDirectory) -> Result<OpenSegment> {
        let file = directory
            .file_system
            .create_file(&get_path(self.end.segment_id))?;
        file.write_at(0, &directory.encode_envelope(TAG, &self.end.to_bytes()))?;
        directory.file_system.sync_directory(DIRECTORY)?;
        let size_bytes = SEGMENT_HEADER_BYTES as u64;
        self.end.segment_id += 1;
        self.end.total_bytes += size_bytes;
        Ok(OpenSegment {
            file,
            size_bytes,
            block_count: 0,
            last_period: None,
        })
    }
}
