//! Authenticated reads of archived headers, blocks and batches.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{BatchKey, Decode, Encode, ExecutedBlock, Height, RestartHistory};

use super::catalog::Catalog;
use super::incarnation::WindowObjects;
use super::metadata::Metadata;
use super::window::{BLOCKS_SUFFIX, METADATA_SUFFIX, get_object_name};
use super::{ObjectStore, get_window_heights};
use crate::block_store::lookup::{ReadError, ReadResult, convert_to_lookup};
use crate::block_store::segment::compute_fingerprint;
use crate::{BlockStore, FoundBatch, Lookup, Result, StorageError};

const MISMATCH_REASON: &str = "its contents differ from the finalized history";
/// Applies to the ranges and to the metadata separately.
const MAX_CACHED_BYTES: usize = 32 << 20;
const MAX_CACHED_RANGES: usize = 256;
/// A read that continues a cached range is twice as long as that range, up to this size.
const MAX_READ_AHEAD_BYTES: u64 = 4 << 20;

struct CachedRange {
    name: String,
    offsets: Range<u64>,
    contents: Bytes,
}

struct CachedMetadata {
    heights: Range<u64>,
    size_bytes: usize,
    metadata: Arc<Metadata>,
}

/// An object store with first-in, first-out caches.
pub(in crate::block_store) struct ArchiveReader {
    objects: WindowObjects,
    cached_ranges: Mutex<VecDeque<CachedRange>>,
    cached_metadata: Mutex<VecDeque<CachedMetadata>>,
}

impl ArchiveReader {
    pub(super) fn new(objects: Arc<dyn ObjectStore>, history: &RestartHistory) -> Self {
        Self {
            objects: WindowObjects::new(objects, history.records()),
            cached_ranges: Mutex::default(),
            cached_metadata: Mutex::default(),
        }
    }

    fn get_cached_metadata(&self, heights: &Range<u64>) -> Option<Arc<Metadata>> {
        let entries = self.cached_metadata.lock();
        let entry = entries.iter().find(|entry| entry.heights == *heights);
        entry.map(|entry| entry.metadata.clone())
    }

    /// Returns the metadata of `catalog` after at most one request.
    fn read_metadata(&self, catalog: &Catalog) -> Result<Arc<Metadata>> {
        let heights = catalog.heights.clone();
        if let Some(metadata) = self.get_cached_metadata(&heights) {
            return Ok(metadata);
        }
        let name = get_object_name(&heights, METADATA_SUFFIX);
        let size_bytes = catalog.summary.metadata_bytes as usize;
        let contents = self.objects.read_object(&name, 0..size_bytes as u64)?;
        let metadata = catalog.authenticate_metadata(contents).map(Arc::new);
        let metadata = metadata.ok_or_else(|| StorageError::archive(&name, MISMATCH_REASON))?;
        let mut entries = self.cached_metadata.lock();
        entries.retain(|entry| entry.heights != heights);
        let mut cached_bytes: usize = entries.iter().map(|entry| entry.size_bytes).sum();
        while cached_bytes + size_bytes > MAX_CACHED_BYTES
            && let Some(evicted) = entries.pop_front()
        {
            cached_bytes -= evicted.size_bytes;
        }
        entries.push_back(CachedMetadata {
            heights,
            size_bytes,
            metadata: metadata.clone(),
        });
        Ok(metadata)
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
            StorageError::archive(name, MISMATCH_REASON)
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

impl Catalog {
    /// Returns `None` unless `contents` are this catalog's metadata object.
    pub(super) fn authenticate_metadata(&self, contents: Bytes) -> Option<Metadata> {
        let is_authentic = hash_bytes(&contents) == self.summary.metadata_digest;
        is_authentic.then(|| Metadata::decode(contents, &self.heights).ok())?
    }

    /// Returns those of `heights` that have an outlier with the fingerprint of `key`.
    fn find_outliers(&self, key: BatchKey, heights: &Range<u64>) -> Vec<u64> {
        let fingerprint = compute_fingerprint(key);
        let outliers = self.outliers.iter();
        outliers
            .filter(|outlier| outlier.fingerprint == fingerprint)
            .map(|outlier| outlier.height)
            .filter(|height| heights.contains(height))
            .collect()
    }
}

impl BlockStore {
    fn get_archive_reader(&self) -> ReadResult<&ArchiveReader> {
        self.1.as_deref().ok_or(ReadError::Pruned)
    }

    /// Returns the metadata that covers `height` after at most one request.
    pub(in crate::block_store) fn read_metadata(&self, height: u64) -> ReadResult<Arc<Metadata>> {
        let archive = self.get_archive_reader()?;
        let heights = self.0.archive.lock_state().find_catalog(height);
        match archive.get_cached_metadata(&heights.unwrap_or(get_window_heights(height))) {
            Some(metadata) => Ok(metadata),
            None => self.report_failure(height, archive.read_metadata(&self.read_catalog(height)?)),
        }
    }

    /// Makes the [`super::ArchiveWriter`] look for another copy if `result`, a read of `height`, is an error.
    fn report_failure<T>(&self, height: u64, result: Result<T>) -> ReadResult<T> {
        if result.is_err() {
            self.0.archive.record_failed_read(height);
        }
        Ok(result?)
    }

    /// Returns the block at `height` after at most one request besides that for its metadata.
    pub(in crate::block_store) fn read_archived_block(
        &self,
        height: u64,
    ) -> ReadResult<Arc<ExecutedBlock>> {
        let (archive, metadata) = (self.get_archive_reader()?, self.read_metadata(height)?);
        if let Some(block) = self.0.cache.lock().get_block(Height(height)) {
            return Ok(block);
        }
        let header = metadata.get_header(height);
        if header.payload_size == 0 {
            let block = ExecutedBlock::from_bytes(header.to_bytes());
            return block.map(Arc::new).or(Err(ReadError::Corrupt));
        }
        let location = metadata.locate_block(height);
        // Including the preceding empty blocks makes the reads of a scan adjacent.
        let start_offset = location.previous_end_offset;
        let block = archive.read_range(
            &get_object_name(&location.object_heights, BLOCKS_SUFFIX),
            start_offset..location.offsets.end,
            location.object_bytes,
            |records| {
                let record = &records[(location.offsets.start - start_offset) as usize..];
                let block = metadata.decode_block(height, record)?;
                block.verify_contents().is_ok().then(|| Arc::new(block))
            },
        );
        self.report_failure(height, block)
    }

    /// Searches `heights`, up to the second candidate or the end of the catalog that covers its
    /// start. Returns the batch with `key`, if any, and the end of the searched heights.
    pub(in crate::block_store) fn find_archived_batch(
        &self,
        key: BatchKey,
        heights: Range<u64>,
    ) -> ReadResult<(Option<FoundBatch>, u64)> {
        let archive = self.get_archive_reader()?;
        let catalog = self.read_catalog(heights.start)?;
        let candidates = if catalog
            .summary
            .id_times_ms()
            .contains(&key.id.timestamp_ms())
        {
            let metadata = self.report_failure(heights.start, archive.read_metadata(&catalog))?;
            metadata.find_fingerprint(compute_fingerprint(key), &heights)
        } else {
            catalog.find_outliers(key, &heights)
        };
        let end_height = heights.end.min(catalog.heights.end);
        let Some(&height) = candidates.first() else {
            return Ok((None, end_height));
        };
        let next_candidate = candidates.into_iter().find(|&other| other > height);
        let found = FoundBatch::find(self.read_block(height)?, key);
        Ok((found, next_candidate.unwrap_or(end_height)))
    }

    /// Returns the pruned blocks of `heights` that have an outlier with the fingerprint of `key`. A search
    /// starts with these, because two windows' fingerprints would leave one request for the outlier.
    pub(in crate::block_store) fn list_outlier_heights(
        &self,
        key: BatchKey,
        heights: Range<u64>,
    ) -> Result<Vec<u64>> {
        let (mut height, mut candidates) = (heights.start, Vec::new());
        while self.1.is_some() && height < heights.end.min(self.get_durable_height().0) {
            let mut end_height = get_window_heights(height).end;
            if self.is_only_archived(Height(height.max(1)))
                && let Lookup::Available(catalog) = convert_to_lookup(self.read_catalog(height))?
            {
                candidates.extend(catalog.find_outliers(key, &heights));
                end_height = catalog.heights.end;
            }
            height = end_height;
        }
        candidates.dedup();
        Ok(candidates)
    }
}
