//! Finds the blocks of a window that readers cannot obtain, and copies them from wherever they are
//! intact: from the store to the archive, between objects, or from the archive to the store.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use saltmarsh_types::{Digest, Header};

use super::upload::{MIN_BLOCKS_OBJECT_BYTES, Upload, ignore_archive_error};
use crate::block_store::archive::catalog::Catalog;
use crate::block_store::archive::metadata::Metadata;
use crate::block_store::archive::window::{METADATA_SUFFIX, get_object_name};
use crate::block_store::commit::{clip_ranges, contains_all, get_unit_range, subtract_ranges};
use crate::block_store::lookup::{ReadError, ReadResult, convert_to_lookup};
use crate::{Lookup, Result};

impl Upload {
    /// Returns the heights of each catalog of this window.
    fn list_catalog_heights(&self) -> Vec<Range<u64>> {
        let archive = &*self.store.0.archive.lock_state();
        match archive.pruned_headers.overlaps(&self.heights) {
            true => vec![self.heights.clone()],
            false => archive.list_catalogs(&self.heights),
        }
    }

    /// Reads the metadata object of `catalog`.
    pub fn read_metadata(&mut self, catalog: &Catalog) -> ReadResult<Metadata> {
        let name = get_object_name(&catalog.heights, METADATA_SUFFIX);
        let contents = ignore_archive_error(self.window.read_object(&name))?.flatten();
        let metadata = catalog.authenticate_metadata(contents.unwrap_or_default());
        metadata.ok_or(ReadError::Corrupt)
    }

    pub fn is_block_readable(&mut self, metadata: &Metadata, height: u64) -> Result<bool> {
        let block = ignore_archive_error(self.window.read_block(metadata, height))?;
        Ok(matches!(block, Some(Ok(block)) if block.verify_contents().is_ok()))
    }

    /// Reads the blocks at `heights` through their catalogs, and returns those for which that fails.
    fn list_unreadable_heights(&mut self, heights: &RangeSet<u64>) -> Result<RangeSet<u64>> {
        let mut unreadable_heights = heights.clone();
        for range in self.list_catalog_heights() {
            if !heights.overlaps(&range) {
                continue;
            }
            let catalog = self.store.read_catalog(range.start);
            let metadata = catalog.and_then(|catalog| self.read_metadata(&catalog));
            let Lookup::Available(metadata) = convert_to_lookup(metadata)? else {
                continue;
            };
            for part in clip_ranges(heights, &range) {
                for height in part.clone() {
                    self.window.prefetch_blocks(&metadata, height..part.end);
                    if self.is_block_readable(&metadata, height)? {
                        unreadable_heights.remove(get_unit_range(height));
                    }
                }
            }
        }
        self.check_identity()?;
        Ok(unreadable_heights)
    }

    /// Returns whether the blocks at `heights` were read back, after a repair if necessary. Records
    /// those as lost that are neither local nor in the archive.
    pub fn repair_heights(&mut self, heights: &RangeSet<u64>) -> Result<bool> {
        let mut unreadable_heights = self.list_unreadable_heights(heights)?;
        if self.has_any_block(&unreadable_heights)? {
            self.archive_window(true)?;
            self.reopen_window()?;
            unreadable_heights = self.list_unreadable_heights(heights)?;
        }
        self.record_lost_heights(heights, &unreadable_heights);
        let archive = &mut *self.store.0.archive.lock_state();
        archive.irreparable_heights =
            &subtract_ranges(&archive.irreparable_heights, heights) | &unreadable_heights;
        Ok(unreadable_heights.is_empty())
    }

    /// Records which of `heights`, which were just read, are lost.
    fn record_lost_heights(&self, heights: &RangeSet<u64>, unreadable_heights: &RangeSet<u64>) {
        for range in unreadable_heights.iter() {
            tracing::warn!(
                first_height = range.start,
                last_height = range.end - 1,
                "the archived copy of these blocks is missing or damaged"
            );
        }
        let archive = &mut *self.store.0.archive.lock_state();
        archive.lost_heights = &subtract_ranges(&archive.lost_heights, heights)
            | &(unreadable_heights & &archive.heights);
    }

    /// Calls [`Self::repair_heights`] for every block that has a catalog.
    pub fn repair_window(&mut self) -> Result<()> {
        self.repair_heights(&RangeSet::from_iter(self.list_catalog_heights()))
            .map(drop)
    }

    /// Has the lost indexes rebuilt, records the lost blocks, and returns whether there are none.
    pub fn inspect_window(&mut self) -> Result<bool> {
        let index_objects: Vec<_> = {
            let objects = &mut self.store.0.archive.lock_state().unreadable_index_objects;
            objects
                .extract_if(.., |_, (id, _)| id.first_height == self.heights.start)
                .collect()
        };
        for (name, (id, end_offset)) in index_objects {
            if self.window.get_object_size(&name) < Some(end_offset) {
                tracing::warn!(name, "an index file in the archive is missing or truncated");
                self.store.0.archive.remove_index_file(&id)?;
            }
        }
        let heights = RangeSet::from_iter(self.list_catalog_heights());
        let unreadable_heights = self.list_unreadable_heights(&heights)?;
        self.record_lost_heights(&heights, &unreadable_heights);
        let archive = &mut *self.store.0.archive.lock_state();
        archive.unreadable_heights.remove(self.heights.clone());
        Ok(unreadable_heights.is_empty())
    }

    /// Stores the objects that the catalogs need and the listing lacks.
    pub fn compare_listing(&mut self) -> Result<()> {
        let mut is_intact = true;
        for heights in self.list_catalog_heights() {
            let catalog = convert_to_lookup(self.store.read_catalog(heights.start))?.into_option();
            let name = get_object_name(&heights, METADATA_SUFFIX);
            is_intact = is_intact
                && contains_all(&self.window.list_block_heights(), &heights)
                && catalog.is_some_and(|catalog| {
                    self.window.get_object_size(&name)
                        == Some(catalog.summary.metadata_bytes.into())
                });
            if is_intact {
                let headers = self.read_headers(heights);
                convert_to_lookup(headers.and_then(|headers| self.store_certificates(&headers)))?;
            }
        }
        match is_intact {
            true => Ok(()),
            false => self.repair_window(),
        }
    }

    fn read_headers(&mut self, heights: Range<u64>) -> ReadResult<Vec<Header>> {
        heights.map(|height| self.read_header(height)).collect()
    }

    /// Marks the missing payloads at `heights` as pruned if this upload has read them back.
    pub fn prune_missing_payloads(&mut self, heights: &RangeSet<u64>) -> Result<()> {
        for range in heights & &self.verified_heights {
            let headers = convert_to_lookup(self.read_headers(range))?.into_option();
            self.store.backfill_headers(&headers.unwrap_or_default())?;
        }
        Ok(())
    }

    /// Returns the archived headers at `heights` to which parent digests lead from `last_digest`.
    pub fn find_ancestors(
        &mut self,
        heights: Range<u64>,
        mut last_digest: Digest,
    ) -> Result<BTreeMap<u64, Header>> {
        let mut headers = BTreeMap::new();
        for height in heights.rev() {
            let Some(header) = self.window.find_header(height, last_digest)? else {
                break;
            };
            last_digest = header.parent;
            headers.insert(height, header);
        }
        Ok(headers)
    }

    /// Copies missing headers to the store, and returns whether the archive had any.
    pub fn restore_headers(&mut self) -> Result<bool> {
        let reader = self.store.with_archive(self.objects.clone());
        let gaps = clip_ranges(&reader.0.state.lock().chain.missing_headers, &self.heights);
        let mut has_restored = false;
        for gap in gaps {
            if let Lookup::Available(child) = convert_to_lookup(reader.read_header(gap.end))? {
                let headers = Vec::from_iter(self.find_ancestors(gap, child.parent)?.into_values());
                self.store.backfill_headers_of_missing_payloads(&headers)?;
                has_restored |= !headers.is_empty();
            }
        }
        Ok(has_restored)
    }

    /// Copies missing payloads to the store.
    pub fn restore_payloads(&mut self) -> Result<()> {
        let missing_heights = self.store.0.state.lock().chain.missing_payloads.clone();
        for gap in clip_ranges(&missing_heights, &self.heights) {
            let (mut blocks, mut size_bytes) = (Vec::new(), 0);
            for height in gap.clone() {
                let block = convert_to_lookup(self.read_block(height))?.into_option();
                size_bytes += block.as_ref().map_or(0, |block| block.get_body_bytes());
                let is_last = block.is_none() || height + 1 == gap.end;
                blocks.extend(block);
                if is_last || size_bytes >= MIN_BLOCKS_OBJECT_BYTES {
                    self.store.backfill_blocks(&std::mem::take(&mut blocks))?;
                    size_bytes = 0;
                }
            }
        }
        Ok(())
    }
}
