//! A catalog: the local value that authenticates the objects of consecutive heights in one window.
//! It is derived from the chain alone, so [`super::ArchiveWriter`] can rebuild it.

use std::ops::Range;

use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Decode, DecodeError, Digest, Encode, Height, Reader, impl_struct_codec};

use super::window::{format_heights, parse_heights};
use super::{Archive, ArchiveState, get_window_heights};
use crate::block_store::lookup::{ReadError, ReadResult};
use crate::envelope::{CHECKSUM_BYTES, DataDirectory, Tag};
use crate::{BlockStore, Result};

/// Holds the catalogs whose headers are not pruned.
pub(crate) const CATALOG_DIRECTORY: &str = "archived-blocks";
const SUFFIX: &str = ".catalog";
const TAG: Tag = b"SM3:ACAT";

/// A batch whose ID has a time outside [`CatalogSummary::id_times_ms`].
#[derive(Default)]
pub(super) struct Outlier {
    pub height: u64,
    pub fingerprint: [u8; CHECKSUM_BYTES],
}

impl_struct_codec!(Outlier {
    height,
    fingerprint
});

/// The fields of a catalog that have a fixed size.
#[derive(Default)]
pub(in crate::block_store) struct CatalogSummary {
    /// Commits to all blocks of the catalog.
    pub last_block_digest: Digest,
    pub last_timestamp_ms: u64,
    /// The time at which the previous window starts.
    pub min_id_time_ms: u64,
    pub metadata_digest: Digest,
    pub metadata_bytes: u32,
}

impl_struct_codec!(CatalogSummary {
    last_block_digest,
    last_timestamp_ms,
    min_id_time_ms,
    metadata_digest,
    metadata_bytes
});

impl CatalogSummary {
    /// A search reads the archived fingerprints only for a batch ID with one of these times. They
    /// are those of this window and the previous one, so a search reads at most two objects.
    pub fn id_times_ms(&self) -> Range<u64> {
        self.min_id_time_ms..self.last_timestamp_ms + 1
    }
}

pub(in crate::block_store) struct Catalog {
    pub(super) heights: Range<u64>,
    pub(super) summary: CatalogSummary,
    pub(super) outliers: Vec<Outlier>,
}

impl Encode for Catalog {
    fn encode(&self, output: &mut Vec<u8>) {
        self.heights.start.encode(output);
        self.heights.end.encode(output);
        self.summary.encode(output);
        write_list(output, &self.outliers);
    }
}

impl Decode for Catalog {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            heights: reader.read()?..reader.read()?,
            summary: reader.read()?,
            outliers: reader.read_list("outlier count", u32::MAX as usize)?,
        })
    }
}

pub(super) fn get_catalog_path(heights: &Range<u64>) -> String {
    format!("{CATALOG_DIRECTORY}/{}{SUFFIX}", format_heights(heights))
}

impl ArchiveState {
    pub(super) fn load_catalogs(&mut self, directory: &DataDirectory) -> Result<()> {
        let file_system = &directory.file_system;
        if !file_system.is_read_only() {
            directory.prepare_subdirectories(&[CATALOG_DIRECTORY])?;
        }
        self.heights = self.pruned_headers.clone();
        let names = file_system.list_directory(CATALOG_DIRECTORY)?;
        for heights in names.iter().filter_map(|name| parse_heights(name, SUFFIX)) {
            if !self.heights.overlaps(&heights) {
                self.insert_catalog(heights);
            } else if !file_system.is_read_only() {
                // A crash can restore a removed file.
                file_system.remove_file(&get_catalog_path(&heights))?;
            }
        }
        Ok(())
    }
}

impl Archive {
    /// Returns the heights of the catalog file that covers `height`.
    fn locate_catalog(&self, height: u64) -> ReadResult<Range<u64>> {
        let state = self.lock_state();
        // Until the writer has looked for the block, the archive may have it.
        let is_undecided = self.is_enabled
            && !state.absent_heights.contains(&height)
            && !state.pruned_headers.contains(&height);
        state.find_catalog(height).ok_or(match is_undecided {
            true => ReadError::Missing,
            false => ReadError::Pruned,
        })
    }

    /// Removes the catalog file of `heights` if it is damaged or does not end with `block_digest`.
    fn read_catalog_file(&self, heights: Range<u64>, block_digest: Digest) -> ReadResult<Catalog> {
        let path = get_catalog_path(&heights);
        match self.directory.read_value::<Catalog>(&path, TAG)? {
            Some(catalog)
                if catalog.heights == heights
                    && catalog.summary.last_block_digest == block_digest =>
            {
                Ok(catalog)
            }
            _ => {
                self.remove_catalog(heights)?;
                Err(ReadError::Corrupt)
            }
        }
    }

    /// Returns the paths of the catalogs in the window of `height` and in later ones.
    pub fn list_catalog_paths_from(&self, height: u64) -> Result<Vec<String>> {
        let names = self
            .directory
            .file_system
            .list_directory(CATALOG_DIRECTORY)?;
        let ranges = names.iter().filter_map(|name| parse_heights(name, SUFFIX));
        let ranges = ranges.filter(|heights| heights.start >= get_window_heights(height).start);
        Ok(ranges.map(|heights| get_catalog_path(&heights)).collect())
    }

    /// Replaces the catalogs that overlap `catalog`.
    pub(super) fn write_catalog(&self, catalog: &Catalog) -> Result<()> {
        let (heights, directory) = (&catalog.heights, &self.directory);
        directory.write_value(&get_catalog_path(heights), TAG, catalog)?;
        let replaced = {
            let state = &mut *self.lock_state();
            let replaced = state.list_catalogs(heights);
            replaced
                .iter()
                .for_each(|other| state.remove_catalog(other));
            state.insert_catalog(heights.clone());
            replaced
        };
        let mut others = replaced.iter().filter(|&other| other != heights);
        others.try_for_each(|other| directory.file_system.remove_file(&get_catalog_path(other)))
    }

    fn remove_catalog(&self, heights: Range<u64>) -> Result<()> {
        let file_system = &self.directory.file_system;
        file_system.remove_file(&get_catalog_path(&heights))?;
        let state = &mut *self.lock_state();
        if state.find_catalog(heights.start).as_ref() == Some(&heights) {
            state.remove_catalog(&heights);
        }
        Ok(())
    }
}

impl BlockStore {
    /// Returns the catalog that covers `height`, or removes it if it is damaged.
    pub(in crate::block_store) fn read_catalog(&self, height: u64) -> ReadResult<Catalog> {
        let archive = &self.0.archive;
        let result = archive.locate_catalog(height).and_then(|heights| {
            let block_digest = self.read_local_header(heights.end - 1)?.compute_digest();
            archive.read_catalog_file(heights, block_digest)
        });
        match result {
            Err(ReadError::Pruned | ReadError::Corrupt)
                if self.is_header_pruned(Height(height)) =>
            {
                self.read_pruned_catalog(height)
            }
            result => result,
        }
    }
}
