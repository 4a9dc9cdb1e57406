//! Derives the objects of consecutive heights, and makes the archive contain them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Batch, Encode, ExecutedBlock, Header, Height};

use crate::block_store::archive::catalog::{Catalog, CatalogSummary, Outlier};
use crate::block_store::archive::identity::Identity;
use crate::block_store::archive::metadata::{BlockEntry, Metadata};
use crate::block_store::archive::window::{
    BLOCKS_SUFFIX, MAX_PARALLEL_OBJECTS, METADATA_SUFFIX, get_directory, get_object_name,
};
use crate::block_store::archive::{ArchiveWindow, get_window_heights};
use crate::block_store::commit::{get_unit_range, subtract_ranges};
use crate::block_store::lookup::{ReadError, ReadResult, convert_to_lookup};
use crate::block_store::segment::compute_fingerprint;
use crate::{BlockStore, IndexWindow, Lookup, ObjectStore, Result, StorageError};

/// An object ends with the block that makes it this large.
pub(super) const MIN_BLOCKS_OBJECT_BYTES: usize = 8 << 20;

/// The work on one window, as of one listing of the identified archive.
pub(super) struct Upload {
    pub store: BlockStore,
    pub objects: Arc<dyn ObjectStore>,
    identity: Identity,
    /// The heights of `window`.
    pub heights: Range<u64>,
    pub window: ArchiveWindow,
    /// The heights whose catalogs this upload has written after reading their objects back.
    pub verified_heights: RangeSet<u64>,
    /// The authenticated headers from the archive, if the window is pruned.
    pruned_headers: Option<BTreeMap<u64, Header>>,
    /// Whether each written object is read back.
    should_verify: bool,
    /// Whether a listed object of blocks is accepted if it has the expected size.
    trusts_sizes: bool,
    is_chain_checked: bool,
    /// Objects of blocks that are written together, and before their metadata.
    queued_objects: Vec<(String, Bytes)>,
}

/// Returns `None` if the object store has failed.
pub(super) fn ignore_archive_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Archive { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl Upload {
    /// Lists the window that contains `height`.
    pub fn start(
        store: &BlockStore,
        objects: Arc<dyn ObjectStore>,
        identity: Identity,
        height: u64,
    ) -> Result<Self> {
        let window = IndexWindow::from_height(Height(height));
        let upload = Self {
            store: store.clone(),
            window: ArchiveWindow::open(objects.clone(), &store.0.restart_history, window)?,
            objects,
            identity,
            heights: get_window_heights(height),
            verified_heights: RangeSet::new(),
            pruned_headers: None,
            should_verify: true,
            trusts_sizes: false,
            is_chain_checked: false,
            queued_objects: Vec::new(),
        };
        upload.check_identity()?;
        Ok(upload)
    }

    /// Discards everything that was read, and lists the window again.
    pub fn reopen_window(&mut self) -> Result<()> {
        let objects = self.objects.clone();
        *self = Self::start(&self.store, objects, self.identity, self.heights.start)?;
        Ok(())
    }

    /// Call it between a request and any local change that depends on its result.
    pub fn check_identity(&self) -> Result<()> {
        self.identity
            .check_archive(&self.store.0.archive, &*self.objects)
    }

    /// Stores the objects of the window and then its catalog. Returns `false` if neither the store
    /// nor the archive has some of its data. With `may_split`, each range of the other blocks then
    /// gets its own objects and catalog.
    pub fn archive_window(&mut self, may_split: bool) -> Result<bool> {
        // An archived block counts only with its local header.
        ignore_archive_error(self.restore_headers())?;
        let heights = self.heights.clone();
        let has_catalog = self.store.0.archive.lock_state().heights.overlaps(&heights);
        // Otherwise nothing relies on the objects before pruning has verified them.
        self.should_verify = has_catalog || !self.store.are_payloads_stored(&heights);
        if !self.should_verify {
            let last_height = Height(heights.end - 1);
            self.trusts_sizes = ignore_archive_error(self.window.get_header(last_height))?
                == Some(self.store.get_header(last_height)?);
        }
        if self.archive_heights(heights.clone())? {
            return Ok(true);
        }
        let is_returning = {
            let (state, archive) = &self.store.lock_states();
            archive.list_returning_windows(state).overlaps(&heights)
        };
        if may_split && !is_returning && !self.store.is_header_pruned(Height(heights.start)) {
            let mut available_heights = RangeSet::new();
            for height in heights.clone() {
                if self.has_block(height)? {
                    available_heights.insert(get_unit_range(height));
                }
            }
            for range in available_heights
                .into_iter()
                .filter(|range| *range != heights)
            {
                self.archive_heights(range)?;
            }
        }
        Ok(false)
    }

    fn archive_heights(&mut self, heights: Range<u64>) -> Result<bool> {
        let lookup = convert_to_lookup(self.store_objects(heights.clone()))?;
        let Lookup::Available(catalog) = lookup else {
            tracing::warn!(
                first_height = heights.start,
                last_height = heights.end - 1,
                "cannot archive all these blocks, because some data is missing or damaged"
            );
            return Ok(false);
        };
        self.check_identity()?;
        if !self.store.is_header_pruned(Height(heights.start)) {
            self.store.0.archive.write_catalog(&catalog)?;
        }
        if self.should_verify {
            self.verified_heights.insert(heights);
        }
        Ok(true)
    }

    /// Prunes the window after reading back its metadata, empty blocks and certificates. Returns
    /// `false` if some of that data is missing or damaged.
    pub fn prune_window(&mut self) -> Result<bool> {
        let mut verify_and_prune = || {
            let catalog = self.store.read_catalog(self.heights.start)?;
            let metadata = self.read_metadata(&catalog)?;
            // The header of an empty block is its last local copy.
            let empty_headers = metadata
                .headers
                .iter()
                .filter(|header| header.payload_size == 0);
            let empty_heights = empty_headers.map(|header| get_unit_range(header.height.0));
            let heights = subtract_ranges(&empty_heights.collect(), &self.verified_heights);
            for height in heights.into_iter().flatten() {
                if !self.is_block_readable(&metadata, height)? {
                    return Err(ReadError::Corrupt);
                }
            }
            let checkpoint_heights = self.store_certificates(&metadata.headers)?;
            self.check_identity()?;
            Ok(self
                .store
                .prune_window(catalog, &metadata, &checkpoint_heights)?)
        };
        Ok(convert_to_lookup(verify_and_prune())?.is_available())
    }

    /// Certificates are last, so a reader that finds one finds the blocks below it.
    fn store_objects(&mut self, heights: Range<u64>) -> ReadResult<Catalog> {
        let last_header = self.read_header(heights.end - 1)?;
        let mut catalog = Catalog {
            heights: heights.clone(),
            summary: CatalogSummary {
                last_block_digest: last_header.compute_digest(),
                last_timestamp_ms: last_header.timestamp_ms,
                min_id_time_ms: self.compute_min_id_time_ms(heights.start, &last_header)?,
                ..CatalogSummary::default()
            },
            outliers: Vec::new(),
        };
        let id_times_ms = catalog.summary.id_times_ms();
        let mut metadata = Metadata::default();
        let mut height = heights.start;
        while height < heights.end {
            let first_height = height;
            let (mut records, mut blocks) = (Vec::new(), Vec::new());
            while height < heights.end && records.len() < MIN_BLOCKS_OBJECT_BYTES {
                let block = self.read_block(height)?;
                let encoding = block.to_bytes();
                (encoding.len() as u32).encode(&mut records);
                records.extend_from_slice(&encoding);
                blocks.push(BlockEntry {
                    record_bytes: (size_of::<u32>() + encoding.len()) as u32,
                    batch_count: block.batches.len() as u32,
                });
                for key in block.batches.iter().map(Batch::key) {
                    let fingerprint = compute_fingerprint(key);
                    metadata.fingerprints.push(fingerprint);
                    if !id_times_ms.contains(&key.id.timestamp_ms()) {
                        catalog.outliers.push(Outlier {
                            height,
                            fingerprint,
                        });
                    }
                }
                // Unlike `block.header`, this header does not retain the block's encoding.
                metadata.headers.push(self.read_header(height)?);
                height += 1;
            }
            let name = get_object_name(&(first_height..height), BLOCKS_SUFFIX);
            let size_bytes = Some(records.len() as u64);
            if !self.trusts_sizes || self.window.get_object_size(&name) != size_bytes {
                self.store_object(&name, records)?;
            }
            metadata.objects.push(blocks);
        }
        self.write_queued_objects()?;
        let contents = metadata.to_bytes();
        catalog.summary.metadata_digest = hash_bytes(&contents);
        catalog.summary.metadata_bytes = contents.len() as u32;
        self.store_object(&get_object_name(&heights, METADATA_SUFFIX), contents)?;
        self.store_certificates(&metadata.headers)?;
        Ok(catalog)
    }

    /// Returns [`CatalogSummary::min_id_time_ms`]. Searches are correct with any value.
    fn compute_min_id_time_ms(
        &mut self,
        first_height: u64,
        last_header: &Header,
    ) -> ReadResult<u64> {
        let Some(height) = first_height.checked_sub(IndexWindow::BLOCK_COUNT + 1) else {
            return Ok(0);
        };
        let lookup = convert_to_lookup(self.store.read_max_timestamp_ms(height))?;
        if let Lookup::Available(timestamp_ms) = lookup {
            return Ok(timestamp_ms + 1);
        }
        // Backfill has not reached that header, so both windows are assumed to be equally long.
        let first_ms = self.read_header(first_height)?.timestamp_ms;
        Ok(first_ms.saturating_sub((last_header.timestamp_ms + 1).saturating_sub(first_ms)))
    }

    pub fn read_header(&mut self, height: u64) -> ReadResult<Header> {
        match self.store.read_local_header(height) {
            Err(ReadError::Pruned) => {}
            result => return result,
        }
        if self.pruned_headers.is_none() {
            let digest = self
                .store
                .read_pruned_window(height)?
                .summary
                .last_block_digest;
            self.pruned_headers = Some(self.find_ancestors(self.heights.clone(), digest)?);
        }
        let headers = self.pruned_headers.as_ref();
        let header = headers.and_then(|headers| headers.get(&height));
        header.cloned().ok_or(ReadError::Missing)
    }

    /// Returns the local block at `height`, or else an authentic archived one.
    pub fn read_block(&mut self, height: u64) -> ReadResult<Arc<ExecutedBlock>> {
        match self.store.get_uncached_block(Height(height))? {
            Lookup::Available(block) => Ok(block),
            _ => self.read_archived_block(height),
        }
    }

    fn read_archived_block(&mut self, height: u64) -> ReadResult<Arc<ExecutedBlock>> {
        let digest = self.read_header(height)?.compute_digest();
        let block = self.window.find_block(height, digest)?;
        block.map(Arc::new).ok_or(ReadError::Missing)
    }

    /// The empty blocks in a gap do not count, because each run of them would need its own objects.
    fn has_block(&mut self, height: u64) -> Result<bool> {
        let block = match self.store.are_payloads_stored(&get_unit_range(height)) {
            true => self.read_block(height),
            false => self.read_archived_block(height),
        };
        Ok(convert_to_lookup(block)?.is_available())
    }

    /// Whether the store or any object has one of the blocks at `heights`.
    pub fn has_any_block(&mut self, heights: &RangeSet<u64>) -> Result<bool> {
        for height in heights.iter().cloned().flatten() {
            if self.has_block(height)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if the window has an undamaged header of another chain. Unless a restart record separates
    /// the two, a write could destroy the only copy of the current one.
    fn check_window_chain(&mut self) -> Result<()> {
        for heights in self.window.list_described_heights() {
            let height = Height(heights.end - 1);
            let own_digest = self.store.get_block_digest(height)?.into_option();
            let stored = ignore_archive_error(self.window.get_header(height))?;
            let stored_digest = stored
                .and_then(Lookup::into_option)
                .map(|header| header.compute_digest());
            // Damage does not change the metadata and the block alike.
            if own_digest.is_some_and(|digest| stored_digest.is_some_and(|other| other != digest))
                && self.window.get_block(height)?.is_ok()
            {
                let reason = format!(
                    "it has another chain's block at height {height}. If an earlier release has \
                     restarted the network with data loss, sign the record of that restart"
                );
                return Err(StorageError::archive(&get_directory(height.0), reason));
            }
        }
        Ok(())
    }

    fn write_queued_objects(&mut self) -> Result<()> {
        self.window
            .write_objects(&std::mem::take(&mut self.queued_objects))
    }

    pub fn store_object(&mut self, name: &str, contents: Vec<u8>) -> Result<()> {
        let contents = Bytes::from(contents);
        self.store_valid_object(name, contents.clone(), |stored| stored == contents)
    }

    /// Writes `contents` unless the archive has an object `name` that `is_valid`.
    pub fn store_valid_object(
        &mut self,
        name: &str,
        contents: Bytes,
        is_valid: impl Fn(Bytes) -> bool,
    ) -> Result<()> {
        let is_unverified = (self.store.0.archive.lock_state().unverified_objects).contains(name);
        let stored = match self.window.read_object(name) {
            // Writing the object has not made it readable, so another write would not either.
            Err(error) if is_unverified => return Err(error),
            result => ignore_archive_error(result)?.flatten(),
        };
        (self.store.0.archive.lock_state().unverified_objects).remove(name);
        if stored.clone().is_some_and(&is_valid) {
            return Ok(());
        }
        if self.window.may_overwrite(name) {
            if !self.is_chain_checked {
                self.check_window_chain()?;
                self.is_chain_checked = true;
            }
            if stored.is_some() {
                tracing::warn!(name, "replacing a damaged object in the archive");
            }
        }
        self.queued_objects.push((name.to_owned(), contents));
        let may_wait = !self.should_verify && name.ends_with(BLOCKS_SUFFIX);
        if !may_wait || self.queued_objects.len() == MAX_PARALLEL_OBJECTS {
            self.write_queued_objects()?;
        }
        if !self.should_verify {
            return Ok(());
        }
        let stored = self.window.read_object(name).inspect_err(|_| {
            (self.store.0.archive.lock_state().unverified_objects).insert(name.to_owned());
        })?;
        if !stored.is_some_and(is_valid) {
            return Err(StorageError::archive(
                name,
                "it differs from what was written",
            ));
        }
        Ok(())
    }
}
