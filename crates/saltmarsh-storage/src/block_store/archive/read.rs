//! Authenticated reads of archived blocks and batches.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{BatchKey, Decode, ExecutedBlock, Height, Reader};

use super::ObjectStore;
use super::catalog::{BlockEntry, Catalog};
use super::window::{BATCHES_SUFFIX, BLOCKS_SUFFIX, get_object_name, read_block_record};
use crate::block_store::lookup::{ReadError, ReadResult};
use crate::block_store::segment::compute_fingerprint;
use crate::envelope::CHECKSUM_BYTES;
use crate::{BlockStore, FoundBatch, Result, StorageError};

const MAX_CACHED_BYTES: usize = 32 << 20;
const MAX_CACHED_RANGES: usize = 256;
/// A read that continues a cached range is twice as long as that range, up to this size.
const MAX_READ_AHEAD_BYTES: u64 = 4 << 20;

struct CachedRange {
    name: String,
    offsets: Range<u64>,
    contents: Bytes,
}

/// An object store with a first-in, first-out cache.
pub(in crate::block_store) struct ArchiveReader {
    objects: Arc<dyn ObjectStore>,
    cached_ranges: Mutex<VecDeque<CachedRange>>,
}

impl ArchiveReader {
    pub(super) fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            objects,
            cached_ranges: Mutex::default(),
        }
    }

    /// Passes the bytes at `offsets` to `authenticate`, after at most one request, which may
    /// extend to `max_offset`. Fails if `authenticate` returns `None`.
    pub(super) fn read_range<T>(
        &self,
        name: &str,
        offsets: Range<u64>,
        max_offset: u64,
        authenticate: impl FnOnce(Bytes) -> Option<T>,
    ) -> Result<T> {
        let contents = self.read_unauthenticated_range(name, offsets, max_offset)?;
        authenticate(contents).ok_or_else(|| {
            self.cached_ranges.lock().retain(|range| range.name != name);
            StorageError::archive(name, "its contents differ from the finalized history")
        })
    }

    fn read_unauthenticated_range(
        &self,
        name: &str,
        Range { start, end }: Range<u64>,
        max_offset: u64,
    ) -> Result<Bytes> {
        let (mut request_end, length) = (end, (end - start) as usize);
        for cached in self.cached_ranges.lock().iter() {
            if cached.name == name && (cached.offsets.start..=cached.offsets.end).contains(&start) {
                let position = (start - cached.offsets.start) as usize;
                if end <= cached.offsets.end {
                    return Ok(cached.contents.slice(position..position + length));
                }
                let read_ahead_bytes = MAX_READ_AHEAD_BYTES.min(2 * cached.contents.len() as u64);
                request_end = request_end.max(max_offset.min(start + read_ahead_bytes));
            }
        }
        let contents = self.objects.read_object(name, start..request_end)?;
        let mut ranges = self.cached_ranges.lock();
        ranges.push_back(CachedRange {
            name: name.to_owned(),
            offsets: start..request_end,
            contents: contents.clone(),
        });
        let mut cached_bytes: usize = ranges.iter().map(|range| range.contents.len()).sum();
        while (cached_bytes > MAX_CACHED_BYTES || ranges.len() > MAX_CACHED_RANGES)
            && let Some(evicted) = ranges.pop_front()
        {
            cached_bytes -= evicted.contents.len();
        }
        Ok(contents.slice(..length))
    }
}

fn sum_record_bytes(blocks: &[BlockEntry]) -> u64 {
    let sizes = blocks.iter().map(|block| u64::from(block.record_bytes));
    sizes.sum()
}

fn sum_fingerprint_bytes(blocks: &[BlockEntry]) -> usize {
    let batch_counts = blocks.iter().map(|block| block.batch_count as usize);
    batch_counts.sum::<usize>() * CHECKSUM_BYTES
}

impl BlockStore {
    /// Returns the nonempty block at `height` after at most one request.
    pub(in crate::block_store) fn read_archived_block(
        &self,
        height: u64,
    ) -> ReadResult<Arc<ExecutedBlock>> {
        let archive = self.1.as_ref().ok_or(ReadError::Pruned)?;
        let catalog = self.read_catalog(height)?;
        if let Some(block) = self.0.cache.lock().get_block(Height(height)) {
            return Ok(block);
        }
        let header = self.read_header(height)?;
        let (heights, object) = catalog
            .list_objects()
            .find(|(heights, _)| heights.contains(&height))
            .ok_or(ReadError::Corrupt)?;
        let (blocks, index) = (&object.blocks, (height - heights.start) as usize);
        // Including the preceding empty blocks makes the reads of a scan adjacent.
        let first_index = blocks[..index]
            .iter()
            .rposition(|block| block.batch_count > 0)
            .map_or(0, |index| index + 1);
        Ok(archive.read_range(
            &get_object_name(&heights, BLOCKS_SUFFIX),
            sum_record_bytes(&blocks[..first_index])..sum_record_bytes(&blocks[..=index]),
            sum_record_bytes(blocks),
            |records| {
                let record = &records[sum_record_bytes(&blocks[first_index..index]) as usize..];
                // The copy prevents a cached block from retaining the whole range.
                let mut reader = Reader::new(Bytes::copy_from_slice(record));
                let block = ExecutedBlock::from_bytes(read_block_record(&mut reader).ok()?).ok()?;
                (block.header == header && block.verify_contents().is_ok()).then(|| Arc::new(block))
            },
        )?)
    }

    /// Searches `heights`, up to the end of the catalog that covers its start. Returns the batch
    /// with `key`, if any, and the end of the searched heights.
    pub(in crate::block_store) fn find_archived_batch(
        &self,
        key: BatchKey,
        heights: Range<u64>,
    ) -> ReadResult<(Option<FoundBatch>, u64)> {
        let archive = self.1.as_ref().ok_or(ReadError::Pruned)?;
        let catalog = self.read_catalog(heights.start)?;
        let end_height = heights.end.min(catalog.heights.end);
        for height in find_candidate_heights(archive, &catalog, key, &heights)? {
            if let Some(found) = FoundBatch::find(self.read_block(height)?, key) {
                return Ok((Some(found), end_height));
            }
        }
        Ok((None, end_height))
    }
}

/// Returns those of `heights` whose blocks in `catalog` have the fingerprint of `key`.
fn find_candidate_heights(
    archive: &ArchiveReader,
    catalog: &Catalog,
    key: BatchKey,
    heights: &Range<u64>,
) -> Result<Vec<u64>> {
    let fingerprint = compute_fingerprint(key);
    if !catalog.id_times_ms.contains(&key.id.timestamp_ms()) {
        let outliers = catalog.outliers.iter();
        return Ok(outliers
            .filter(|outlier| outlier.fingerprint.to_be_bytes() == fingerprint)
            .map(|outlier| outlier.height)
            .filter(|height| heights.contains(height))
            .collect());
    }
    let (mut offsets, mut objects) = (0..0, Vec::new());
    for (object_heights, object) in catalog.list_objects() {
        if object_heights.start < heights.end {
            offsets.end += sum_fingerprint_bytes(&object.blocks) as u64;
            match object_heights.end <= heights.start {
                true => offsets.start = offsets.end,
                false => objects.push((object_heights, object)),
            }
        }
    }
    let (name, end_offset) = (
        get_object_name(&catalog.heights, BATCHES_SUFFIX),
        offsets.end,
    );
    archive.read_range(&name, offsets, end_offset, |mut contents| {
        let mut candidates = Vec::new();
        for (object_heights, object) in objects {
            let mut section = contents.split_to(sum_fingerprint_bytes(&object.blocks));
            if hash_bytes(&section) != object.fingerprints_digest {
                return None;
            }
            for (height, block) in object_heights.zip(&object.blocks) {
                let fingerprints = section.split_to(block.batch_count as usize * CHECKSUM_BYTES);
                if heights.contains(&height) && fingerprints.as_chunks().0.contains(&fingerprint) {
                    candidates.push(height);
                }
            }
        }
        Some(candidates)
    })
}
