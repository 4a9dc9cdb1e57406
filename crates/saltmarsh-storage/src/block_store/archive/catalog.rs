//! A catalog: the local file that locates and authenticates the objects of consecutive heights in
//! one window. It is derived from the chain alone, so [`super::ArchiveWriter`] can rebuild it.

use std::ops::Range;

use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Decode, DecodeError, Digest, Encode, Reader, impl_struct_codec};

use super::ArchiveState;
use super::window::{format_heights, parse_heights};
use crate::block_store::lookup::{ReadError, ReadResult};
use crate::envelope::{DataDirectory, Tag};
use crate::{BlockStore, IndexWindow, Result};

const DIRECTORY: &str = "archived-blocks";
/// Hold the catalogs of blocks and of index files.
pub(crate) const CATALOG_DIRECTORIES: [&str; 3] = [
    DIRECTORY,
    "archived-account-index",
    "archived-reference-index",
];
const SUFFIX: &str = ".catalog";
const TAG: Tag = b"SM1:ACAT";
const MAX_BLOCK_COUNT: usize = IndexWindow::BLOCK_COUNT as usize;

pub(super) struct BlockEntry {
    /// Includes the length prefix.
    pub record_bytes: u32,
    pub batch_count: u32,
}

impl_struct_codec!(BlockEntry {
    record_bytes,
    batch_count
});

/// Describes one object of blocks.
pub(super) struct ObjectEntry {
    /// The hash of the fingerprints of these blocks' batches.
    pub fingerprints_digest: Digest,
    pub blocks: Vec<BlockEntry>,
}

impl Encode for ObjectEntry {
    fn encode(&self, output: &mut Vec<u8>) {
        self.fingerprints_digest.encode(output);
        write_list(output, &self.blocks);
    }
}

impl Decode for ObjectEntry {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            fingerprints_digest: reader.read()?,
            blocks: reader.read_list("block count", MAX_BLOCK_COUNT)?,
        })
    }
}

/// A batch whose ID has a time outside [`Catalog::id_times_ms`].
pub(super) struct Outlier {
    pub height: u64,
    pub fingerprint: u32,
}

impl_struct_codec!(Outlier {
    height,
    fingerprint
});

pub(super) struct Catalog {
    pub heights: Range<u64>,
    /// Commits to all blocks of `heights`.
    pub last_block_digest: Digest,
    pub objects: Vec<ObjectEntry>,
    /// A search reads the archived fingerprints only for a batch ID with one of these times. They
    /// are those of this window and the previous one, so a search reads at most two objects.
    pub id_times_ms: Range<u64>,
    pub outliers: Vec<Outlier>,
}

impl Catalog {
    /// Yields each element of `objects` with its heights.
    pub fn list_objects(&self) -> impl Iterator<Item = (Range<u64>, &ObjectEntry)> {
        self.objects.iter().scan(self.heights.start, |end, object| {
            let start = std::mem::replace(end, *end + object.blocks.len() as u64);
            Some((start..*end, object))
        })
    }
}

impl Encode for Catalog {
    fn encode(&self, output: &mut Vec<u8>) {
        self.heights.start.encode(output);
        self.heights.end.encode(output);
        self.last_block_digest.encode(output);
        write_list(output, &self.objects);
        self.id_times_ms.start.encode(output);
        self.id_times_ms.end.encode(output);
        write_list(output, &self.outliers);
    }
}

impl Decode for Catalog {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            heights: reader.read()?..reader.read()?,
            last_block_digest: reader.read()?,
            objects: reader.read_list("object count", MAX_BLOCK_COUNT)?,
            id_times_ms: reader.read()?..reader.read()?,
            outliers: reader.read_list("outlier count", u32::MAX as usize)?,
        })
    }
}

fn get_path(heights: &Range<u64>) -> String {
    format!("{DIRECTORY}/{}{SUFFIX}", format_heights(heights))
}

impl ArchiveState {
    pub fn load(directory: &DataDirectory) -> Result<Self> {
        if !directory.file_system.is_read_only() {
            directory.prepare_subdirectories(&CATALOG_DIRECTORIES)?;
        }
        let mut state = Self::default();
        let names = directory.file_system.list_directory(DIRECTORY)?;
        for heights in names.iter().filter_map(|name| parse_heights(name, SUFFIX)) {
            // A crash can restore a removed file.
            if !state.heights.overlaps(&heights) {
                state.insert_catalog(heights);
            }
        }
        Ok(state)
    }
}

impl BlockStore {
    /// Returns the catalog that covers `height`, or removes it if it is damaged.
    pub(super) fn read_catalog(&self, height: u64) -> ReadResult<Catalog> {
        let heights = self.0.state.lock().archive.find_catalog(height);
        let heights = heights.ok_or(ReadError::Pruned)?;
        let block_digest = self.read_header(heights.end - 1)?.compute_digest();
        let catalog: Option<Catalog> = self.0.directory.read_value(&get_path(&heights), TAG)?;
        match catalog {
            Some(catalog)
                if catalog.heights == heights && catalog.last_block_digest == block_digest =>
            {
                Ok(catalog)
            }
            _ => {
                self.remove_catalog(heights)?;
                Err(ReadError::Corrupt)
            }
        }
    }

    pub(super) fn write_catalog(&self, catalog: &Catalog, is_verified: bool) -> Result<()> {
        let heights = catalog.heights.clone();
        let directory = &self.0.directory;
        directory.write_value(&get_path(&heights), TAG, catalog)?;
        let archive = &mut self.0.state.lock().archive;
        archive.insert_catalog(heights.clone());
        if is_verified {
            archive.verified_heights.insert(heights);
        }
        Ok(())
    }

    pub(super) fn remove_catalog(&self, heights: Range<u64>) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        file_system.remove_file(&get_path(&heights))?;
        let archive = &mut self.0.state.lock().archive;
        if archive.find_catalog(heights.start).as_ref() == Some(&heights) {
            archive.catalogs.remove(&heights.start);
            archive.heights.remove(heights.clone());
            archive.verified_heights.remove(heights);
        }
        Ok(())
    }
}
