//! Segments: append-only files of nonempty blocks.
//!
//! New blocks go to one open segment, and backfilled or repaired ones to another, so that each is
//! pruned by its own age. The last record of a height supersedes earlier ones. A segment is sealed
//! when it is full or the store is closed, and is never written again.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use saltmarsh_types::{BatchKey, Decode, Encode, ExecutedBlock, impl_struct_codec};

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
    pub fn segment_id(&self) -> u64 {
        self.segment_id
    }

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

pub(super) struct SegmentScan {
    /// The records before the first damaged record prefix, by height.
    pub locations: BTreeMap<u64, Location>,
    /// Whether the file has no space for another record.
    pub is_complete: bool,
}

/// Returns `None` if the record prefix at `offset` is damaged.
fn read_summary(
    directory: &DataDirectory,
    file: &dyn File,
    offset: u64,
) -> Result<Option<RecordSummary>> {
    let prefix = file.read_at(offset, RECORD_PREFIX_BYTES)?;
    let summary = prefix
        .get(..SUMMARY_BYTES)
        .and_then(|bytes| RecordSummary::from_slice(bytes).ok());
    Ok(summary.filter(|summary| summary.encode_prefix(directory) == prefix))
}

pub(super) fn scan_records(directory: &DataDirectory, segment_id: u64) -> Result<SegmentScan> {
    let (mut locations, mut is_complete) = (BTreeMap::new(), true);
    if let Some(file) = directory.file_system.open_file(&get_path(segment_id))? {
        let mut offset = SEGMENT_HEADER_BYTES as u64;
        while let Some(summary) = read_summary(directory, &*file, offset)? {
            let location = Location {
                segment_id,
                offset,
                summary,
            };
            locations.insert(summary.height, location);
            offset += summary.get_record_size();
        }
        is_complete = offset + RECORD_PREFIX_BYTES as u64 > file.get_size()?;
    }
    Ok(SegmentScan {
        locations,
        is_complete,
    })
}

/// Returns [`SegmentScan::locations`].
pub(super) fn scan_segment(
    directory: &DataDirectory,
    segment_id: u64,
) -> Result<BTreeMap<u64, Location>> {
    Ok(scan_records(directory, segment_id)?.locations)
}

/// Atomically replaces `segment_id` with its records below `end_height`, unless it has only those.
/// A damaged prefix hides the heights of the later records, so they are removed too.
pub(super) fn remove_records_from(
    directory: &DataDirectory,
    segment_id: u64,
    end_height: u64,
) -> Result<()> {
    let (path, mut scan) = (get_path(segment_id), scan_records(directory, segment_id)?);
    let has_only_lower_records = scan.locations.split_off(&end_height).is_empty();
    let file = directory.file_system.open_file(&path)?;
    let Some(file) = file.filter(|_| !(has_only_lower_records && scan.is_complete)) else {
        return Ok(());
    };
    let mut contents = file.read_at(0, SEGMENT_HEADER_BYTES)?;
    for Location {
        offset, summary, ..
    } in scan.locations.into_values()
    {
        contents.extend(file.read_at(offset, summary.get_record_size() as usize)?);
    }
    directory.file_system.replace_file(&path, &contents)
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
    let mut results = Vec::new();
    block.encode_results(&mut results);
    let summary = RecordSummary {
        height: block.header.height.0,
        batch_count: block.batches.len() as u32,
        block_bytes: (header.len() + block.payload.len() + results.len()) as u32,
        min_batch_time_ms: batch_times_ms.clone().min().unwrap_or(0),
        max_batch_time_ms: batch_times_ms.max().unwrap_or(0),
        fingerprints_checksum: compute_checksum(&[&fingerprints]),
        block_checksum: compute_checksum(&[&header, &block.payload, &results]),
    };
    let leading_part = [summary.encode_prefix(directory), fingerprints, header].concat();
    (
        summary,
        [leading_part.into(), block.payload.clone(), results.into()],
    )
}

#[derive(Clone, Copy)]
pub(super) enum SegmentKind {
    Appended,
    Backfilled,
}

struct OpenSegment {
    segment_id: u64,
    file: Box<dyn File>,
    size_bytes: u64,
    block_count: u64,
    /// The `segment_block_period_ms` of the last block, counted from the Unix epoch.
    last_period: Option<u64>,
    /// The `end_height` in the header of the next segment, which later records must respect.
    max_end_height: Option<u64>,
}

/// What pruning knows about an existing segment.
pub(super) struct RetainedSegment {
    pub size_bytes: u64,
    /// The end of `heights`, or a lower bound until they are known.
    pub min_end_height: u64,
    /// The heights that become pruned with this segment.
    pub heights: Option<RangeSet<u64>>,
}

/// The range of retained segments, and the open ones.
#[derive(Default)]
pub(super) struct SegmentWriter {
    /// Precedes the retained segments. Its `end_height` exceeds the heights of the pruned ones, and
    /// its `total_bytes` is that of `end` minus the retained bytes, modulo 2^64.
    pub start: SegmentBoundary,
    /// Describes all segments. `total_bytes` omits what was appended to others than the last.
    pub end: SegmentBoundary,
    /// By ID, as of [`Self::update_retained_segments`].
    pub retained: BTreeMap<u64, RetainedSegment>,
    /// By [`SegmentKind`]. That of appended blocks is always the last segment.
    open_segments: [Option<OpenSegment>; 2],
}

impl SegmentWriter {
    pub fn get_retained_bytes(&self) -> u64 {
        let difference = self.end.total_bytes.wrapping_sub(self.start.total_bytes);
        difference.cast_signed().max(0).cast_unsigned()
    }

    pub fn has_segment(&self, location: &Location) -> bool {
        self.retained.contains_key(&location.segment_id)
    }

    /// Makes `retained` and the retained bytes describe the files that exist.
    pub fn update_retained_segments(&mut self, directory: &DataDirectory) -> Result<()> {
        let mut previous = std::mem::take(&mut self.retained);
        for segment_id in list_segment_ids(directory)? {
            if !(self.start.segment_id..self.end.segment_id).contains(&segment_id) {
                continue;
            }
            if let Some(segment) = previous.remove(&segment_id) {
                self.retained.insert(segment_id, segment);
            } else if let Some(file) = directory.file_system.open_file(&get_path(segment_id))? {
                let first = read_summary(directory, &*file, SEGMENT_HEADER_BYTES as u64)?;
                let segment = RetainedSegment {
                    size_bytes: file.get_size()?,
                    min_end_height: first.map_or(0, |summary| summary.height + 1),
                    heights: None,
                };
                self.retained.insert(segment_id, segment);
            }
        }
        let sizes = self.retained.values().map(|segment| segment.size_bytes);
        self.start.total_bytes = self.end.total_bytes.wrapping_sub(sizes.sum());
        Ok(())
    }

    /// Returns a height that exceeds those in `segment_id`, without reading that segment.
    pub fn read_max_end_height(&self, directory: &DataDirectory, segment_id: u64) -> Result<u64> {
        for (&later_id, _) in self.retained.range(segment_id + 1..) {
            if let Some(boundary) = read_boundary(directory, later_id)? {
                return Ok(boundary.end_height);
            }
        }
        Ok(self.end.end_height)
    }

    /// Excludes `segment_id` from the next commit, after which the caller removes its file.
    pub fn remove_segment(&mut self, segment_id: u64) {
        for open_segment in &mut self.open_segments {
            open_segment.take_if(|segment| segment.segment_id == segment_id);
        }
        if let Some(segment) = self.retained.remove(&segment_id) {
            self.start.total_bytes = self.start.total_bytes.wrapping_add(segment.size_bytes);
        }
        let first_id = self.retained.keys().next().copied();
        self.start.segment_id = first_id.unwrap_or(self.end.segment_id);
    }

    /// Durably appends the nonempty blocks of `blocks` and returns their locations by height.
    pub fn append_blocks<'a>(
        &mut self,
        directory: &DataDirectory,
        config: &BlockStoreConfig,
        kind: SegmentKind,
        blocks: impl Iterator<Item = &'a Arc<ExecutedBlock>>,
    ) -> Result<BTreeMap<u64, Location>> {
        let mut locations = BTreeMap::new();
        let mut blocks = blocks.filter(|block| !block.payload.is_empty()).peekable();
        let can_append = |segment: &OpenSegment, block: &ExecutedBlock| {
            let max_end_height = segment.max_end_height;
            max_end_height.is_none_or(|end_height| block.header.height.0 < end_height)
        };
        while let Some(block) = blocks.peek() {
            let mut segment = match self.open_segments[kind as usize].take() {
                Some(segment) if can_append(&segment, block) => segment,
                _ => self.create_segment(directory)?,
            };
            let mut end_height = 0;
            let start_offset = segment.size_bytes;
            let mut parts = Vec::new();
            let mut is_full = false;
            while !is_full && let Some(block) = blocks.next_if(|block| can_append(&segment, block))
            {
                let (summary, record_parts) = encode_record(directory, block);
                parts.extend(record_parts);
                locations.insert(
                    summary.height,
                    Location {
                        segment_id: segment.segment_id,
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
                end_height = end_height.max(summary.height + 1);
                is_full = segment.size_bytes >= config.segment_size_bytes
                    || segment.block_count >= config.segment_block_count;
            }
            let parts: Vec<&[u8]> = parts.iter().map(Bytes::as_ref).collect();
            segment.file.write_uncached(start_offset, &parts)?;
            segment.file.sync()?;
            self.end.end_height = self.end.end_height.max(end_height);
            let added_bytes = segment.size_bytes - start_offset;
            match segment.max_end_height {
                None => self.end.total_bytes += added_bytes,
                Some(_) => {
                    self.start.total_bytes = self.start.total_bytes.wrapping_sub(added_bytes)
                }
            }
            if let Some(retained) = self.retained.get_mut(&segment.segment_id) {
                *retained = RetainedSegment {
                    size_bytes: segment.size_bytes,
                    min_end_height: retained.min_end_height.max(end_height),
                    heights: None,
                };
            }
            self.open_segments[kind as usize] = (!is_full).then_some(segment);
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
        let [appended, backfilled] = &mut self.open_segments;
        *appended = None;
        if let Some(segment) = backfilled {
            segment.max_end_height.get_or_insert(self.end.end_height);
        }
        self.end.segment_id += 1;
        self.end.total_bytes += size_bytes;
        Ok(OpenSegment {
            segment_id: self.end.segment_id - 1,
            max_end_height: None,
            file,
            size_bytes,
            block_count: 0,
            last_period: None,
        })
    }
}
