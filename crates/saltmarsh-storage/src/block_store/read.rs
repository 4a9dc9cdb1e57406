//! Reads of headers, blocks and batches. Damage that a read finds becomes a missing range.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_types::{
    BatchKey, Decode, Digest, Encode, ExecutedBatch, ExecutedBlock, Header, Height,
};

use super::archive::get_window_heights;
use super::commit::{ChainState, get_unit_range};
use super::lookup::{ReadError, ReadResult, convert_to_lookup};
use super::segment::{self, Location};
use super::{BlockStore, Lookup, State};
use crate::{Result, reject_newer_format};

/// A finalized batch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FoundBatch {
    pub block: Arc<ExecutedBlock>,
    /// The batch's index in `block.batches`.
    pub batch_index: usize,
}

impl FoundBatch {
    pub(super) fn find(block: Arc<ExecutedBlock>, key: BatchKey) -> Option<Self> {
        let batch_index = block.batches.iter().position(|batch| batch.key() == key)?;
        Some(Self { block, batch_index })
    }

    pub fn get_executed_batch(&self) -> ExecutedBatch<'_> {
        self.block
            .list_batches()
            .nth(self.batch_index)
            .expect("batch_index is in the block")
    }
}

/// Where a block's contents are.
enum BlockSource {
    Memory(Arc<ExecutedBlock>),
    /// The encoding of an empty block, which is that of its header.
    Empty(Bytes),
    Segment(Location),
    Archive(Arc<ExecutedBlock>),
}

/// Returns the first value of `range` that satisfies the monotonic `predicate`, or `range.end`.
fn find_first<E>(
    mut range: Range<u64>,
    mut predicate: impl FnMut(u64) -> Result<bool, E>,
) -> Result<u64, E> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if predicate(middle)? {
            range.end = middle;
        } else {
            range.start = middle + 1;
        }
    }
    Ok(range.start)
}

fn classify_missing_height(chain: &ChainState, height: u64) -> ReadError {
    if chain.corrupt_heights.contains(&height) {
        ReadError::Corrupt
    } else {
        ReadError::Missing
    }
}

fn check_payload_stored(chain: &ChainState, height: u64) -> ReadResult<()> {
    if chain.pruned_payloads.contains(&height) {
        return Err(ReadError::Pruned);
    }
    if chain.missing_payloads.contains(&height) {
        return Err(classify_missing_height(chain, height));
    }
    Ok(())
}

impl BlockStore {
    pub fn get_header(&self, height: Height) -> Result<Lookup<Header>> {
        convert_to_lookup(self.read_header(height.0))
    }

    /// The last block of a window needs no request to the archive.
    pub(super) fn get_block_digest(&self, height: Height) -> Result<Lookup<Digest>> {
        if self.is_header_pruned(height) && height.next().0 == get_window_heights(height.0).end {
            let window = self.read_pruned_window(height.0);
            return convert_to_lookup(window.map(|window| window.summary.last_block_digest));
        }
        let header = self.read_header(height.0);
        convert_to_lookup(header.map(|header| header.compute_digest()))
    }

    /// Returns the block at `height`. An empty block is available whenever its header is.
    pub fn get_block(&self, height: Height) -> Result<Lookup<Arc<ExecutedBlock>>> {
        convert_to_lookup(self.read_block(height.0))
    }

    pub(super) fn read_block(&self, height: u64) -> ReadResult<Arc<ExecutedBlock>> {
        self.read_source(height, |source| self.decode_block(height, source))
    }

    /// Calls `read` with the local source of the block at `height`, or else the archived one.
    fn read_source<T>(
        &self,
        height: u64,
        read: impl Fn(BlockSource) -> ReadResult<T>,
    ) -> ReadResult<T> {
        match self.locate_block(height).and_then(&read) {
            Err(ReadError::Pruned) => read(BlockSource::Archive(self.read_archived_block(height)?)),
            result => result,
        }
    }

    /// Whether [`Self::get_block`] would currently neither read nor decode the block at `height`.
    pub fn is_block_in_memory(&self, height: Height) -> bool {
        let block = self
            .0
            .state
            .lock()
            .find_unflushed(|layer| layer.blocks.get(&height.0));
        block.is_some() || self.0.cache.lock().get_block(height).is_some()
    }

    /// Like [`Self::get_block`], without evicting other blocks from the cache.
    pub fn get_uncached_block(&self, height: Height) -> Result<Lookup<Arc<ExecutedBlock>>> {
        convert_to_lookup(self.read_source(height.0, |source| {
            self.decode_uncached_block(height.0, source)
        }))
    }

    /// Returns the encoding of [`Self::get_block`] without decoding or caching it.
    pub fn get_encoded_block(&self, height: Height) -> Result<Lookup<Bytes>> {
        convert_to_lookup(
            self.read_source(height.0, |source| self.read_encoded_block(height.0, source)),
        )
    }

    /// Returns the lowest height whose timestamp is at least `timestamp_ms`, or
    /// [`Lookup::AboveTip`] if the tip is earlier.
    pub fn find_height_by_time(&self, timestamp_ms: u64) -> Result<Lookup<Height>> {
        let search = || {
            let heights = self.find_candidates_by_time(timestamp_ms)?;
            let is_later = |height| Ok(self.read_header(height)?.timestamp_ms >= timestamp_ms);
            find_first(*heights.start()..*heights.end(), is_later).map(Height)
        };
        convert_to_lookup(search())
    }

    /// Returns the lowest height whose local header can satisfy the monotonic `predicate`.
    pub fn find_first_header(&self, predicate: impl Fn(&Header) -> bool) -> Result<Height> {
        let missing_headers = self.0.state.lock().chain.missing_headers.clone();
        let may_satisfy = |height| {
            let height = missing_headers.get(&height).map_or(height, |gap| gap.end);
            Ok(match convert_to_lookup(self.read_local_header(height))? {
                Lookup::Available(header) => predicate(&header),
                lookup => lookup != Lookup::Pruned,
            })
        };
        find_first(0..self.get_tip().height.next().0, may_satisfy).map(Height)
    }

    /// Returns a lower bound of [`Self::find_height_by_time`], without a request to the archive.
    pub fn find_min_height_by_time(&self, timestamp_ms: u64) -> Result<Lookup<Height>> {
        let heights = self.find_candidates_by_time(timestamp_ms);
        convert_to_lookup(heights.map(|heights| Height(*heights.start())))
    }

    /// Returns heights that include every block with a timestamp in `validity_ms`, or [`Lookup::AboveTip`]
    /// unless the tip is later.
    pub fn find_heights_by_time(
        &self,
        validity_ms: RangeInclusive<u64>,
    ) -> Result<Lookup<RangeInclusive<Height>>> {
        let find_heights = || {
            let start = *self.find_candidates_by_time(*validity_ms.start())?.start();
            let end = *self.find_candidates_by_time(validity_ms.end() + 1)?.end();
            Ok(Height(start)..=Height(end).previous())
        };
        convert_to_lookup(find_heights())
    }

    /// Returns the result of [`Self::find_height_by_time`] or, if that header is pruned, the heights
    /// of its window. It sends no request to the archive.
    fn find_candidates_by_time(&self, timestamp_ms: u64) -> ReadResult<RangeInclusive<u64>> {
        let end_height = self.get_tip().height.next().0;
        // A missing header takes the timestamp of the next stored one. The search then ends on a
        // missing header exactly if the gap could contain the answer.
        let height = find_first(0..end_height, |height| {
            let gap_end = self
                .0
                .state
                .lock()
                .chain
                .missing_headers
                .get(&height)
                .map(|gap| gap.end);
            let header_ms = self.read_max_timestamp_ms(gap_end.unwrap_or(height));
            header_ms.map(|header_ms| header_ms >= timestamp_ms)
        })?;
        if height == end_height {
            return Err(ReadError::AboveTip);
        }
        match self.read_local_header(height) {
            Ok(header) if header.timestamp_ms >= timestamp_ms => Ok(height..=height),
            Err(ReadError::Pruned) if self.read_max_timestamp_ms(height)? >= timestamp_ms => {
                Ok(height..=get_window_heights(height).end - 1)
            }
            // Backfill has stored the header during the search.
            Ok(_) | Err(ReadError::Pruned) => Err(ReadError::Missing),
            Err(error) => Err(error),
        }
    }

    /// Returns the timestamp at `height` or, if that header is pruned, at the end of its window.
    pub(super) fn read_max_timestamp_ms(&self, height: u64) -> ReadResult<u64> {
        match self.read_local_header(height) {
            Err(ReadError::Pruned) => {
                Ok(self.read_pruned_window(height)?.summary.last_timestamp_ms)
            }
            result => Ok(result?.timestamp_ms),
        }
    }

    /// Searches the blocks at `heights` for the batch with `key`.
    ///
    /// Returns `Available(None)` only if every block of `heights` is stored and lacks the batch.
    pub fn find_batch(
        &self,
        key: BatchKey,
        heights: RangeInclusive<Height>,
    ) -> Result<Lookup<Option<FoundBatch>>> {
        let mut run_step = self.start_batch_search(key, heights);
        loop {
            if let Some(lookup) = run_step() {
                return lookup;
            }
        }
    }

    /// Returns a function that runs the next step of [`Self::find_batch`], and returns the result in the last one.
    /// A step decodes at most one local block. A participant can choose a key whose fingerprint is in every block.
    pub fn start_batch_search(
        &self,
        key: BatchKey,
        heights: RangeInclusive<Height>,
    ) -> impl FnMut() -> Option<Result<Lookup<Option<FoundBatch>>>> {
        let (mut height, end_height) = (heights.start().0, heights.end().0.saturating_add(1));
        let mut outlier_heights = match self.list_outlier_heights(key, height..end_height) {
            Ok(heights) => Vec::from_iter(heights.into_iter().map(Ok)).into_iter(),
            Err(error) => vec![Err(error)].into_iter(),
        };
        let mut first_error = None;
        move || {
            if let Some(height) = outlier_heights.next() {
                // The search below reports a block that is unavailable.
                return match height.and_then(|height| convert_to_lookup(self.read_block(height))) {
                    Ok(Lookup::Available(block)) => {
                        Some(Ok(Lookup::Available(Some(FoundBatch::find(block, key)?))))
                    }
                    Ok(_) => None,
                    Err(error) => Some(Err(error)),
                };
            }
            if height > heights.end().0 {
                return Some(convert_to_lookup(first_error.take().map_or(Ok(None), Err)));
            }
            let search = match self.find_batch_in_block(key, height) {
                Err(ReadError::Pruned) => self.find_archived_batch(key, height..end_height),
                search => search.map(|found| (found, height + 1)),
            };
            match search {
                Ok((None, end_height)) => height = end_height,
                Err(error @ (ReadError::Pruned | ReadError::Missing | ReadError::Corrupt)) => {
                    first_error.get_or_insert(error);
                    let (state, archive) = self.lock_states();
                    let chain = &state.chain;
                    let gap = chain
                        .pruned_payloads
                        .get(&height)
                        .or(chain.missing_payloads.get(&height));
                    let gap_end = gap.map_or(height + 1, |gap| gap.end);
                    let mut starts = archive.heights.iter().map(|range| range.start);
                    height = gap_end.min(starts.find(|&start| start > height).unwrap_or(gap_end));
                }
                Err(ReadError::AboveTip) => {
                    return Some(convert_to_lookup(Err(first_error
                        .take()
                        .unwrap_or(ReadError::AboveTip))));
                }
                search => return Some(convert_to_lookup(search.map(|(found, _)| found))),
            }
            None
        }
    }

    fn find_batch_in_block(&self, key: BatchKey, height: u64) -> ReadResult<Option<FoundBatch>> {
        let source = self.locate_block(height)?;
        let may_contain_batch = match &source {
            BlockSource::Memory(_) | BlockSource::Archive(_) => true,
            BlockSource::Empty(_) => false,
            BlockSource::Segment(location) => self.require_intact_payload(
                height,
                location.may_contain_batch(&self.0.directory, key)?,
            )?,
        };
        if !may_contain_batch {
            return Ok(None);
        }
        Ok(FoundBatch::find(self.decode_block(height, source)?, key))
    }

    pub(super) fn read_header(&self, height: u64) -> ReadResult<Header> {
        match self.read_local_header(height) {
            Err(ReadError::Pruned) => Ok(self.read_metadata(height)?.get_header(height).clone()),
            result => result,
        }
    }

    pub(super) fn read_local_header(&self, height: u64) -> ReadResult<Header> {
        if height == 0 {
            return Ok(self.0.genesis_header.clone());
        }
        {
            let (state, archive) = self.lock_states();
            let chain = &state.chain;
            if height >= chain.tip.height.0 {
                return (height == chain.tip.height.0)
                    .then(|| chain.tip.clone())
                    .ok_or(ReadError::AboveTip);
            }
            if archive.pruned_headers.contains(&height) {
                return Err(ReadError::Pruned);
            }
            if let Some(header) = state.find_unflushed(|layer| layer.headers.get(&height)) {
                return Ok(header);
            }
            if chain.missing_headers.contains(&height) {
                return Err(classify_missing_height(chain, height));
            }
        }
        if let Some(header) = self.0.headers.read_header(height)? {
            return Ok(header);
        }
        self.record_corrupt_header(height)?;
        // If the slot of a pruned window is lost, so are all its headers.
        let heights = get_window_heights(height);
        if self.0.archive.has_files() && self.are_payloads_pruned(heights.clone()) {
            let missing_heights = self.0.state.lock().chain.missing_headers.clone();
            for height in missing_heights
                .gaps(&(heights.start.max(1)..heights.end))
                .flatten()
            {
                if self.0.headers.read_header(height)?.is_none() {
                    self.record_corrupt_header(height)?;
                }
            }
        }
        Err(ReadError::Corrupt)
    }

    /// Fails if another thread has pruned the header at `height` during its read.
    fn record_corrupt_header(&self, height: u64) -> ReadResult<()> {
        let (mut state, archive) = self.lock_states();
        if archive.pruned_headers.contains(&height) {
            return Err(ReadError::Pruned);
        }
        state
            .chain
            .record_corruption(height, |chain| &mut chain.missing_headers);
        Ok(())
    }

    fn locate_block(&self, height: u64) -> ReadResult<BlockSource> {
        let block = self
            .0
            .state
            .lock()
            .find_unflushed(|layer| layer.blocks.get(&height));
        if let Some(block) = block.or_else(|| self.0.cache.lock().get_block(Height(height))) {
            if !block.payload.is_empty() {
                check_payload_stored(&self.0.state.lock().chain, height)?;
            }
            return Ok(BlockSource::Memory(block));
        }
        let header = self.read_local_header(height)?;
        if header.payload_size == 0 {
            return Ok(BlockSource::Empty(header.to_bytes().into()));
        }
        self.locate_payload(height)
    }

    /// Returns the source of the nonempty block at `height`, ignoring the cache.
    fn locate_payload(&self, height: u64) -> ReadResult<BlockSource> {
        {
            let state = self.0.state.lock();
            check_payload_stored(&state.chain, height)?;
            if let Some(block) = state.find_unflushed(|layer| layer.blocks.get(&height)) {
                return Ok(BlockSource::Memory(block));
            }
        }
        let location = match self.0.locations.read_slot(height)? {
            None => self.rebuild_location(height)?,
            location => location,
        };
        self.require_intact_payload(height, location)
            .map(BlockSource::Segment)
    }

    /// Restores a damaged index entry from the first segment that can contain `height`. A
    /// backfilled block is in a later one, which [`Self::recheck_unavailable_data`] searches.
    fn rebuild_location(&self, height: u64) -> Result<Option<Location>> {
        let directory = &self.0.directory;
        let segment_ids = self.0.state.lock().segment_ids.clone();
        let next_id = find_first(segment_ids.start + 1..segment_ids.end, |id| {
            segment::read_boundary(directory, id)
                .map(|boundary| boundary.is_none_or(|boundary| boundary.end_height > height))
        })?;
        let location = segment::scan_segment(directory, next_id - 1)?.remove(&height);
        if let Some(location) = location {
            self.0
                .locations
                .write_slots(&BTreeMap::from([(height, location)]))?;
        } else {
            self.0.state.lock().schedule_segment_scan(next_id - 1);
        }
        Ok(location)
    }

    /// Unwraps `value`, or records that the payload at `height` is corrupt.
    fn require_intact_payload<T>(&self, height: u64, value: Option<T>) -> ReadResult<T> {
        if let Some(value) = value {
            return Ok(value);
        }
        let State { chain, recheck, .. } = &mut *self.0.state.lock();
        // Another thread may have pruned the segment during the read.
        check_payload_stored(chain, height)?;
        recheck.heights.values.insert(get_unit_range(height));
        chain.record_corruption(height, |chain| &mut chain.missing_payloads);
        Err(ReadError::Corrupt)
    }

    fn read_encoded_block(&self, height: u64, source: BlockSource) -> ReadResult<Bytes> {
        match source {
            BlockSource::Memory(block) | BlockSource::Archive(block) => Ok(block.to_bytes().into()),
            BlockSource::Empty(encoding) => Ok(encoding),
            BlockSource::Segment(location) => {
                self.require_intact_payload(height, location.read_block(&self.0.directory)?)
            }
        }
    }

    fn decode_uncached_block(
        &self,
        height: u64,
        source: BlockSource,
    ) -> ReadResult<Arc<ExecutedBlock>> {
        if let BlockSource::Memory(block) = source {
            return Ok(block);
        }
        let block = ExecutedBlock::from_bytes(self.read_encoded_block(height, source)?);
        let block = reject_newer_format(segment::DIRECTORY, block)?.ok();
        Ok(Arc::new(self.require_intact_payload(height, block)?))
    }

    fn decode_block(&self, height: u64, source: BlockSource) -> ReadResult<Arc<ExecutedBlock>> {
        let is_in_memory = matches!(source, BlockSource::Memory(_));
        let block = self.decode_uncached_block(height, source)?;
        if !is_in_memory {
            self.cache_block(&block);
        }
        Ok(block)
    }

    pub(super) fn cache_block(&self, block: &Arc<ExecutedBlock>) {
        let evicted_blocks = self
            .0
            .cache
            .lock()
            .insert_block(block, self.0.config.cache_size_bytes);
        drop(evicted_blocks);
    }

    /// Checks the stored record of the nonempty block at `height` and returns its size.
    pub(super) fn verify_payload(&self, height: u64) -> ReadResult<u64> {
        match self.locate_payload(height)? {
            BlockSource::Segment(location) => {
                self.require_intact_payload(height, location.verify_record(&self.0.directory)?)
            }
            _ => Ok(0),
        }
    }
}
