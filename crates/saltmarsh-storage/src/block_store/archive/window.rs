//! The names of objects, and reads of one window's objects without a catalog.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use saltmarsh_types::{
    Decode, DecodeError, Digest, ExecutedBlock, Finalization, Header, Height, MAX_BLOCK_TRANSFERS,
    Reader, RestartHistory, RestartRecord, Transition,
};

use super::ObjectStore;
use super::incarnation::WindowObjects;
use super::metadata::Metadata;
use crate::envelope::CHECKSUM_BYTES;
use crate::{IndexWindow, Lookup, Result, StorageError};

pub(super) const BLOCKS_SUFFIX: &str = ".blocks";
pub(super) const METADATA_SUFFIX: &str = ".metadata";
pub(super) const FINALIZATION_SUFFIX: &str = ".finalization";
pub(super) const TRANSITION_SUFFIX: &str = ".transition";
/// Release 0.4.0 has replaced the certificates of reversed blocks with this text.
const TOMBSTONE: &[u8] = b"SM3:REVERSED";
/// The objects of blocks that are uploaded, or read back, at once. One at a time is too slow for a
/// remote store under a load of 20 MB/s.
pub(super) const MAX_PARALLEL_OBJECTS: usize = 4;
/// Exceeds every valid object. A larger one is cut off, which makes it corrupt. The largest is the
/// metadata of a window whose blocks are full of batches of one transfer.
pub const MAX_OBJECT_BYTES: u64 =
    (16 << 20) + IndexWindow::BLOCK_COUNT * (MAX_BLOCK_TRANSFERS * CHECKSUM_BYTES) as u64;

pub(super) fn format_heights(heights: &Range<u64>) -> String {
    format!("{:012}-{:012}", heights.start, heights.end - 1)
}

/// Returns the heights in `name`, if it is canonical and they are within one window.
pub(super) fn parse_heights(name: &str, suffix: &str) -> Option<Range<u64>> {
    let stem = name.strip_suffix(suffix)?;
    let (first, last) = stem.split_once('-')?;
    let heights = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
    let window = IndexWindow::from_height(Height(heights.start));
    (!heights.is_empty()
        && heights.end <= window.heights().end.0
        && format_heights(&heights) == stem)
        .then_some(heights)
}

/// Returns the directory of the window that contains `height`.
pub(super) fn get_directory(height: u64) -> String {
    let window = IndexWindow::from_height(Height(height));
    format!("{:012}", window.heights().start.0)
}

/// Returns the window whose directory is `name`.
pub(super) fn parse_directory(name: &str) -> Option<IndexWindow> {
    let height = name.parse().ok()?;
    (name.len() == 12 && get_directory(height) == name)
        .then(|| IndexWindow::from_height(Height(height)))
}

pub(super) fn get_object_name(heights: &Range<u64>, suffix: &str) -> String {
    let directory = get_directory(heights.start);
    format!("{directory}/{}{suffix}", format_heights(heights))
}

pub(super) fn read_whole_object(
    objects: &dyn ObjectStore,
    name: &str,
    size_bytes: u64,
) -> Result<Bytes> {
    match size_bytes {
        0 => Ok(Bytes::new()),
        _ => objects.read_object(name, 0..size_bytes.min(MAX_OBJECT_BYTES)),
    }
}

/// Why validators cannot read an archived block.
#[derive(Debug)]
pub struct ObjectFault {
    /// Names the objects.
    pub description: String,
    pub is_missing: bool,
}

/// What was derived from one object.
#[derive(Default)]
struct CachedObject {
    /// The contents, or the reason why the read failed.
    contents: Option<Result<Bytes, String>>,
    metadata: Option<Option<Arc<Metadata>>>,
    /// The headers or the encoded blocks before the first malformed one.
    items: Option<Vec<Bytes>>,
}

/// The objects of one window, as of one listing. Nothing that it returns is authenticated.
pub struct ArchiveWindow {
    objects: WindowObjects,
    /// By full name.
    object_sizes: BTreeMap<String, u64>,
    /// The objects that have the height that was read last, by full name.
    cached_objects: BTreeMap<String, (Range<u64>, CachedObject)>,
    /// The results of [`Self::prefetch_blocks`] that are not yet in `cached_objects`, by full name.
    prefetched_objects: BTreeMap<String, Result<Option<Bytes>>>,
    /// Further sources of [`Self::find_block`] and [`Self::find_header`].
    earlier_windows: Vec<Self>,
}

impl ArchiveWindow {
    /// Lists `window` of the chain that `history` describes.
    pub fn open(
        objects: Arc<dyn ObjectStore>,
        history: &RestartHistory,
        window: IndexWindow,
    ) -> Result<Self> {
        let (records, heights) = (history.records(), window.heights());
        let mut opened = Self::open_incarnation(objects.clone(), records, window)?;
        // The blocks below a restart block are also in the reversed chain's copy of its window.
        for (index, record) in records.iter().enumerate() {
            if heights.contains(&record.height) {
                let earlier = Self::open_incarnation(objects.clone(), &records[..index], window)?;
                opened.earlier_windows.push(earlier);
            }
        }
        Ok(opened)
    }

    fn open_incarnation(
        objects: Arc<dyn ObjectStore>,
        records: &[RestartRecord],
        window: IndexWindow,
    ) -> Result<Self> {
        let objects = WindowObjects::new(objects, records);
        let directory = get_directory(window.heights().start.0);
        let entries = objects.list_directory(&directory)?.into_iter();
        Ok(Self {
            objects,
            object_sizes: entries
                .map(|(name, size_bytes)| (format!("{directory}/{name}"), size_bytes))
                .collect(),
            cached_objects: BTreeMap::new(),
            prefetched_objects: BTreeMap::new(),
            earlier_windows: Vec::new(),
        })
    }

    fn list_ranges(&self, suffix: &str) -> impl Iterator<Item = Range<u64>> {
        let names = self.object_sizes.keys();
        names.filter_map(move |name| parse_heights(name.split_once('/')?.1, suffix))
    }

    /// Returns the heights of the objects with `suffix` that have `height`. There are several if a
    /// validator has archived a part of the window.
    fn list_covering_ranges(&self, height: u64, suffix: &str) -> Vec<Range<u64>> {
        let ranges = self.list_ranges(suffix);
        ranges.filter(|heights| heights.contains(&height)).collect()
    }

    /// Returns the heights that some metadata object describes.
    pub fn list_described_heights(&self) -> RangeSet<u64> {
        self.list_ranges(METADATA_SUFFIX).collect()
    }

    pub(super) fn list_block_heights(&self) -> RangeSet<u64> {
        self.list_ranges(BLOCKS_SUFFIX).collect()
    }

    /// Returns the heights that have a finalization, in ascending order.
    pub fn list_finalization_heights(&self) -> Vec<Height> {
        self.list_first_heights(FINALIZATION_SUFFIX)
    }

    /// Returns the heights that have a transition, in ascending order.
    pub fn list_transition_heights(&self) -> Vec<Height> {
        self.list_first_heights(TRANSITION_SUFFIX)
    }

    fn list_first_heights(&self, suffix: &str) -> Vec<Height> {
        let ranges = self.list_ranges(suffix).filter(|heights| {
            self.get_object_size(&get_object_name(heights, suffix)) != Some(TOMBSTONE.len() as u64)
        });
        ranges.map(|heights| Height(heights.start)).collect()
    }

    pub fn get_finalization(&self, height: Height) -> Result<Lookup<Finalization>> {
        self.read_value(height, FINALIZATION_SUFFIX)
    }

    pub fn get_transition(&self, height: Height) -> Result<Lookup<Transition>> {
        self.read_value(height, TRANSITION_SUFFIX)
    }

    fn read_value<T: Decode>(&self, height: Height, suffix: &str) -> Result<Lookup<T>> {
        let contents = self.read_object(&get_object_name(&(height.0..height.next().0), suffix))?;
        Ok(contents.map_or(Lookup::Missing, |contents| {
            T::from_bytes(contents).map_or(Lookup::Corrupt, Lookup::Available)
        }))
    }

    pub fn get_header(&mut self, height: Height) -> Result<Lookup<Header>> {
        let Some(heights) = self.list_covering_ranges(height.0, METADATA_SUFFIX).pop() else {
            return Ok(Lookup::Missing);
        };
        let header = self.read_item(&heights, METADATA_SUFFIX, height.0)?;
        Ok(header.map_or(Lookup::Corrupt, Lookup::Available))
    }

    /// Returns the block at `height` if it can be read through every metadata object that describes
    /// it. This reads the whole object that has the block, so ascending calls are efficient.
    pub fn get_block(&mut self, height: Height) -> Result<Result<ExecutedBlock, ObjectFault>> {
        let mut result = Err(ObjectFault {
            description: format!("the metadata in {}", get_directory(height.0)),
            is_missing: true,
        });
        for heights in self.list_covering_ranges(height.0, METADATA_SUFFIX) {
            let build_fault = |suffix| ObjectFault {
                description: get_object_name(&heights, suffix),
                is_missing: false,
            };
            let Some(metadata) = self.read_metadata(&heights)? else {
                return Ok(Err(build_fault(METADATA_SUFFIX)));
            };
            result = match (result, self.read_block(&metadata, height.0)?) {
                (_, Err(fault)) => return Ok(Err(fault)),
                (Ok(previous), Ok(block)) if previous != block => {
                    return Ok(Err(build_fault(".*, or an overlapping object")));
                }
                (_, block) => block,
            };
        }
        Ok(result)
    }

    /// Reads the first objects with the blocks at the nonempty `heights` in parallel, unless the
    /// first one has been read. The caller then reads those blocks in ascending order.
    pub(super) fn prefetch_blocks(&mut self, metadata: &Metadata, mut heights: Range<u64>) {
        let mut names = Vec::new();
        while !heights.is_empty() && names.len() < MAX_PARALLEL_OBJECTS {
            let object_heights = metadata.locate_block(heights.start).object_heights;
            let name = get_object_name(&object_heights, BLOCKS_SUFFIX);
            if self.cached_objects.contains_key(&name)
                || self.prefetched_objects.contains_key(&name)
            {
                break;
            }
            names.push(name);
            heights.start = object_heights.end;
        }
        let results = (self.objects).map_requests(&names, |name| self.read_object(name));
        self.prefetched_objects
            .extend(names.into_iter().zip(results));
    }

    /// Returns the result of [`Metadata::decode_block`] for `height`.
    pub(super) fn read_block(
        &mut self,
        metadata: &Metadata,
        height: u64,
    ) -> Result<Result<ExecutedBlock, ObjectFault>> {
        let location = metadata.locate_block(height);
        let contents = self.read_cached_object(&location.object_heights, BLOCKS_SUFFIX)?;
        let is_missing = contents.is_none();
        let Range { start, end } = location.offsets;
        let block = contents.and_then(|contents| {
            // Surplus bytes make the last record invalid.
            let is_last = end == location.object_bytes;
            let end = if is_last {
                contents.len()
            } else {
                end as usize
            };
            metadata.decode_block(height, contents.get(start as usize..end)?)
        });
        Ok(block.ok_or_else(|| {
            let name = get_object_name(&location.object_heights, BLOCKS_SUFFIX);
            ObjectFault {
                description: name + if is_missing { "" } else { ", or its metadata" },
                is_missing,
            }
        }))
    }

    /// Searches all objects for the block at `height` with `digest`. Fails only if it is not found
    /// and one of them is unreadable.
    pub(super) fn find_block(
        &mut self,
        height: u64,
        digest: Digest,
    ) -> Result<Option<ExecutedBlock>> {
        let is_authentic =
            |block: &ExecutedBlock| block.digest == digest && block.verify_contents().is_ok();
        let mut result = Ok(None);
        // Only metadata locates the records after a damaged length.
        for suffix in [BLOCKS_SUFFIX, METADATA_SUFFIX] {
            for heights in self.list_covering_ranges(height, suffix) {
                let block = match suffix {
                    BLOCKS_SUFFIX => self.read_item(&heights, suffix, height),
                    _ => self
                        .read_metadata(&heights)
                        .and_then(|metadata| match metadata {
                            Some(metadata) => Ok(self.read_block(&metadata, height)?.ok()),
                            None => Ok(None),
                        }),
                };
                match block {
                    Ok(Some(block)) if is_authentic(&block) => return Ok(Some(block)),
                    Ok(_) => {}
                    Err(error) => result = Err(error),
                }
            }
        }
        for window in &mut self.earlier_windows {
            if let Ok(Some(block)) = window.find_block(height, digest) {
                return Ok(Some(block));
            }
        }
        result
    }

    /// Like [`Self::find_block`], for the header alone.
    pub(super) fn find_header(&mut self, height: u64, digest: Digest) -> Result<Option<Header>> {
        for heights in self.list_covering_ranges(height, METADATA_SUFFIX) {
            if let Ok(Some(header)) = self.read_item::<Header>(&heights, METADATA_SUFFIX, height)
                && header.compute_digest() == digest
            {
                return Ok(Some(header));
            }
        }
        for window in &mut self.earlier_windows {
            if let Ok(Some(header)) = window.find_header(height, digest) {
                return Ok(Some(header));
            }
        }
        Ok(self.find_block(height, digest)?.map(|block| block.header))
    }

    /// Evicts the objects that do not overlap `heights`.
    fn get_cached_object(&mut self, heights: &Range<u64>, suffix: &str) -> &mut CachedObject {
        let objects = &mut self.cached_objects;
        objects.retain(|_, (other, _)| other.start < heights.end && heights.start < other.end);
        let entry = objects.entry(get_object_name(heights, suffix));
        &mut entry
            .or_insert_with(|| (heights.clone(), CachedObject::default()))
            .1
    }

    fn read_cached_object(&mut self, heights: &Range<u64>, suffix: &str) -> Result<Option<Bytes>> {
        let name = get_object_name(heights, suffix);
        let mut contents = self.get_cached_object(heights, suffix).contents.clone();
        if contents.is_none() {
            let prefetched = self.prefetched_objects.remove(&name);
            contents = match prefetched.unwrap_or_else(|| self.read_object(&name)) {
                Err(StorageError::Archive { reason, .. }) => Some(Err(reason)),
                result => result?.map(Ok),
            };
            self.get_cached_object(heights, suffix).contents = contents.clone();
        }
        let contents = contents.transpose();
        contents.map_err(|reason| StorageError::archive(&name, reason))
    }

    /// Returns `None` if the metadata object of `heights` is malformed.
    fn read_metadata(&mut self, heights: &Range<u64>) -> Result<Option<Arc<Metadata>>> {
        let contents = self.read_cached_object(heights, METADATA_SUFFIX)?;
        let decode = || Metadata::decode(contents?, heights).ok().map(Arc::new);
        let object = self.get_cached_object(heights, METADATA_SUFFIX);
        Ok(object.metadata.get_or_insert_with(decode).clone())
    }

    /// Returns the header or the block at `height` from the object of `heights` with `suffix`, even
    /// if the rest of that object is malformed.
    fn read_item<T: Decode>(
        &mut self,
        heights: &Range<u64>,
        suffix: &str,
        height: u64,
    ) -> Result<Option<T>> {
        let contents = self.read_cached_object(heights, suffix)?;
        let mut reader = Reader::new(contents.unwrap_or_default());
        let read_next = || match suffix {
            BLOCKS_SUFFIX => read_block_record(&mut reader).ok(),
            _ => {
                let offset = reader.offset();
                reader.read::<Header>().ok()?;
                Some(reader.slice_from(offset))
            }
        };
        let items = std::iter::from_fn(read_next).take((heights.end - heights.start) as usize);
        let object = self.get_cached_object(heights, suffix);
        let items = object.items.get_or_insert_with(|| items.collect());
        let item = items.get((height - heights.start) as usize);
        Ok(item.and_then(|item| T::from_slice(item).ok()))
    }

    /// Whether a write can replace the object that a read of `name` returns.
    pub(super) fn may_overwrite(&self, name: &str) -> bool {
        self.objects.list_full_names(name).len() == 1
    }

    pub(super) fn get_object_size(&self, name: &str) -> Option<u64> {
        self.object_sizes.get(name).copied()
    }

    /// Returns `None` if `name` was neither listed nor written.
    pub(super) fn read_object(&self, name: &str) -> Result<Option<Bytes>> {
        if let Some((_, object)) = self.cached_objects.get(name)
            && let Some(Ok(contents)) = &object.contents
        {
            return Ok(Some(contents.clone()));
        }
        let size_bytes = self.get_object_size(name);
        size_bytes
            .map(|size_bytes| read_whole_object(&self.objects, name, size_bytes))
            .transpose()
    }

    /// Writes each pair of a name and its contents, in any order.
    pub(super) fn write_objects(&mut self, objects: &[(String, Bytes)]) -> Result<()> {
        let store = &self.objects;
        let results = store.map_requests(objects, |(name, contents)| {
            store.write_object(name, contents.clone())
        });
        for ((name, contents), result) in objects.iter().zip(&results) {
            self.cached_objects.remove(name);
            self.prefetched_objects.remove(name);
            if result.is_ok() {
                self.object_sizes
                    .insert(name.clone(), contents.len() as u64);
            }
        }
        results.into_iter().collect()
    }
}

/// Reads `length u32 || executed block`.
pub(super) fn read_block_record(reader: &mut Reader) -> Result<Bytes, DecodeError> {
    let length: u32 = reader.read()?;
    reader.read_raw(length as usize)
}
