//! The names of objects, and reads of one window's objects without a catalog.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use saltmarsh_types::{Decode, DecodeError, Finalization, Header, Height, Reader, Transition};

use super::ObjectStore;
use crate::{IndexWindow, Lookup, Result};

pub(super) const BLOCKS_SUFFIX: &str = ".blocks";
pub(super) const METADATA_SUFFIX: &str = ".metadata";
pub(super) const FINALIZATION_SUFFIX: &str = ".finalization";
pub(super) const TRANSITION_SUFFIX: &str = ".transition";
/// Exceeds every valid object. A larger one is cut off, which makes it corrupt.
pub const MAX_OBJECT_BYTES: u64 = 32 << 20;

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

/// Returns the windows that have a directory in `objects`, in ascending order.
pub fn list_archived_windows(objects: &dyn ObjectStore) -> Result<Vec<IndexWindow>> {
    let names = objects.list_directory("")?.into_keys();
    let heights = names.filter_map(|name| {
        let height = name.parse().ok()?;
        (name.len() == 12 && get_directory(height) == name).then_some(Height(height))
    });
    Ok(heights.map(IndexWindow::from_height).collect())
}

/// The objects of one window, as of one listing. Nothing that it returns is authenticated.
pub struct ArchiveWindow {
    objects: Arc<dyn ObjectStore>,
    /// By full name.
    object_sizes: BTreeMap<String, u64>,
    /// The name and the contents of the object that was read last.
    last_object: Option<(String, Bytes)>,
    headers: BTreeMap<u64, Lookup<Header>>,
    /// The encoded blocks of one object.
    blocks: BTreeMap<u64, Lookup<Bytes>>,
}

impl ArchiveWindow {
    pub fn open(objects: Arc<dyn ObjectStore>, window: IndexWindow) -> Result<Self> {
        let directory = get_directory(window.heights().start.0);
        let entries = objects.list_directory(&directory)?.into_iter();
        Ok(Self {
            objects,
            object_sizes: entries
                .map(|(name, size_bytes)| (format!("{directory}/{name}"), size_bytes))
                .collect(),
            last_object: None,
            headers: BTreeMap::new(),
            blocks: BTreeMap::new(),
        })
    }

    fn list_ranges(&self, suffix: &str) -> impl Iterator<Item = Range<u64>> {
        let names = self.object_sizes.keys();
        names.filter_map(move |name| parse_heights(name.split_once('/')?.1, suffix))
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
        let ranges = self.list_ranges(suffix);
        ranges.map(|heights| Height(heights.start)).collect()
    }

    pub fn get_finalization(&mut self, height: Height) -> Result<Lookup<Finalization>> {
        self.read_value(height, FINALIZATION_SUFFIX)
    }

    pub fn get_transition(&mut self, height: Height) -> Result<Lookup<Transition>> {
        self.read_value(height, TRANSITION_SUFFIX)
    }

    fn read_value<T: Decode>(&mut self, height: Height, suffix: &str) -> Result<Lookup<T>> {
        let contents = self.read_object(&get_object_name(&(height.0..height.next().0), suffix))?;
        Ok(contents.map_or(Lookup::Missing, |contents| {
            T::from_bytes(contents).map_or(Lookup::Corrupt, Lookup::Available)
        }))
    }

    pub fn get_header(&mut self, height: Height) -> Result<Lookup<Header>> {
        if !self.headers.contains_key(&height.0) {
            let headers = self.read_items(height, METADATA_SUFFIX, Reader::read)?;
            self.headers.extend(headers);
        }
        Ok(self
            .headers
            .get(&height.0)
            .cloned()
            .unwrap_or(Lookup::Missing))
    }

    /// Reads the whole object that has the block at `height`, so ascending calls are efficient.
    pub fn get_encoded_block(&mut self, height: Height) -> Result<Lookup<Bytes>> {
        if !self.blocks.contains_key(&height.0) {
            self.blocks = self.read_items(height, BLOCKS_SUFFIX, read_block_record)?;
        }
        Ok(self
            .blocks
            .get(&height.0)
            .cloned()
            .unwrap_or(Lookup::Missing))
    }

    /// Returns the items, by height, of an object that has `height` and `suffix`.
    fn read_items<T>(
        &mut self,
        height: Height,
        suffix: &str,
        read_item: fn(&mut Reader) -> Result<T, DecodeError>,
    ) -> Result<BTreeMap<u64, Lookup<T>>> {
        let heights = self
            .list_ranges(suffix)
            .filter(|heights| heights.contains(&height.0))
            .last();
        let Some(heights) = heights else {
            return Ok(BTreeMap::new());
        };
        let contents = self.read_object(&get_object_name(&heights, suffix))?;
        let mut reader = Reader::new(contents.unwrap_or_default());
        let items = std::iter::from_fn(|| read_item(&mut reader).ok().map(Lookup::Available));
        let items = items.chain(std::iter::repeat_with(|| Lookup::Corrupt));
        Ok(heights.zip(items).collect())
    }

    pub(super) fn get_object_size(&self, name: &str) -> Option<u64> {
        self.object_sizes.get(name).copied()
    }

    /// Returns `None` if `name` was neither listed nor written.
    pub(super) fn read_object(&mut self, name: &str) -> Result<Option<Bytes>> {
        let Some(size_bytes) = self.get_object_size(name) else {
            return Ok(None);
        };
        let contents = match self.last_object.take() {
            Some((last_name, contents)) if last_name == name => contents,
            _ => read_whole_object(&*self.objects, name, size_bytes)?,
        };
        self.last_object = Some((name.to_owned(), contents.clone()));
        Ok(Some(contents))
    }

    pub(super) fn write_object(&mut self, name: &str, contents: Bytes) -> Result<()> {
        self.last_object = None;
        let size_bytes = contents.len() as u64;
        self.objects.write_object(name, contents)?;
        self.object_sizes.insert(name.to_owned(), size_bytes);
        Ok(())
    }
}

/// Reads `length u32 || executed block`.
pub(super) fn read_block_record(reader: &mut Reader) -> Result<Bytes, DecodeError> {
    let length: u32 = reader.read()?;
    reader.read_raw(length as usize)
}
