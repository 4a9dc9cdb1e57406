//! Derives the objects of consecutive heights, and makes the archive contain them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{
    Batch, Decode, Encode, ExecutedBlock, Finalization, Header, Height, Transition,
    VerifiedFinalization,
};

use crate::block_store::archive::ArchiveWindow;
use crate::block_store::archive::catalog::{Catalog, CatalogSummary, Outlier};
use crate::block_store::archive::metadata::{BlockEntry, Metadata};
use crate::block_store::archive::window::{
    BLOCKS_SUFFIX, FINALIZATION_SUFFIX, METADATA_SUFFIX, TRANSITION_SUFFIX, get_object_name,
};
use crate::block_store::commit::get_unit_range;
use crate::block_store::lookup::{ReadError, ReadResult, convert_to_lookup};
use crate::block_store::segment::compute_fingerprint;
use crate::{BlockStore, IndexWindow, Lookup, Result, StorageError};

/// An object ends with the block that makes it this large.
const MIN_BLOCKS_OBJECT_BYTES: usize = 8 << 20;

pub(super) struct Upload {
    pub store: BlockStore,
    pub window: ArchiveWindow,
    /// Whether every object is read back. Otherwise a listed object of the right size suffices.
    pub should_verify: bool,
}

impl Upload {
    /// Stores the objects of `heights`, which are in `window`, and then their catalog. Returns
    /// `false` if neither the store nor the archive has some of their data.
    pub fn archive_heights(&mut self, heights: Range<u64>) -> Result<bool> {
        let lookup = convert_to_lookup(self.store_objects(heights.clone()))?;
        let Lookup::Available(catalog) = lookup else {
            tracing::warn!(
                first_height = heights.start,
                last_height = heights.end - 1,
                "cannot archive these blocks, because some data is missing or damaged"
            );
            return Ok(false);
        };
        self.store.write_catalog(&catalog, self.should_verify)?;
        Ok(true)
    }

    /// Prunes the window at `heights` after reading back its metadata and certificates. Returns
    /// `false` if some of that data is missing or damaged.
    pub fn prune_window(&mut self, heights: &Range<u64>) -> Result<bool> {
        let mut verify_and_prune = || {
            let catalog = self.store.read_catalog(heights.start)?;
            let name = get_object_name(heights, METADATA_SUFFIX);
            let contents = self.window.read_object(&name)?.unwrap_or_default();
            let metadata = catalog.authenticate_metadata(contents);
            let metadata = metadata.ok_or(ReadError::Corrupt)?;
            self.store_certificates(&metadata.headers)?;
            Ok(self.store.prune_window(catalog, &metadata)?)
        };
        Ok(convert_to_lookup(verify_and_prune())?.is_available())
    }

    /// Certificates are last, so a reader that finds one finds the blocks below it.
    fn store_objects(&mut self, heights: Range<u64>) -> ReadResult<Catalog> {
        let last_header = self.store.read_header(heights.end - 1)?;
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
                let block = self.read_block(Height(height))?;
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
                metadata.headers.push(self.store.read_header(height)?);
                height += 1;
            }
            self.store_object(
                &get_object_name(&(first_height..height), BLOCKS_SUFFIX),
                records,
            )?;
            metadata.objects.push(blocks);
        }
        let contents = metadata.to_bytes();
        catalog.summary.metadata_digest = hash_bytes(&contents);
        catalog.summary.metadata_bytes = contents.len() as u32;
        self.store_object(&get_object_name(&heights, METADATA_SUFFIX), contents)?;
        self.store_certificates(&metadata.headers)?;
        Ok(catalog)
    }

    /// Returns [`CatalogSummary::min_id_time_ms`]. Searches are correct with any value.
    fn compute_min_id_time_ms(&self, first_height: u64, last_header: &Header) -> ReadResult<u64> {
        let Some(height) = first_height.checked_sub(IndexWindow::BLOCK_COUNT + 1) else {
            return Ok(0);
        };
        let lookup = convert_to_lookup(self.store.read_max_timestamp_ms(height))?;
        if let Lookup::Available(timestamp_ms) = lookup {
            return Ok(timestamp_ms + 1);
        }
        // Backfill has not reached that header, so both windows are assumed to be equally long.
        let first_ms = self.store.read_header(first_height)?.timestamp_ms;
        Ok(first_ms.saturating_sub((last_header.timestamp_ms + 1).saturating_sub(first_ms)))
    }

    /// Returns the local block at `height`, or else the archived one if it is authentic.
    fn read_block(&mut self, height: Height) -> ReadResult<Arc<ExecutedBlock>> {
        if let Lookup::Available(block) = self.store.get_uncached_block(height)? {
            return Ok(block);
        }
        let header = self.store.read_header(height.0)?;
        let encoding = self.window.get_encoded_block(height)?.into_option();
        let block = encoding.and_then(|encoding| ExecutedBlock::from_bytes(encoding).ok());
        block
            .filter(|block| block.header == header && block.verify_contents().is_ok())
            .map(Arc::new)
            .ok_or(ReadError::Missing)
    }

    /// Stores the permanent finalizations of the consecutive `headers` in ascending order.
    fn store_certificates(&mut self, headers: &[Header]) -> ReadResult<()> {
        let interval_blocks = self.store.0.checkpoint_schedule.interval_blocks;
        let mut checkpoint_finalization = None;
        for (index, header) in headers.iter().enumerate() {
            if index == 0 || header.height.0.is_multiple_of(interval_blocks) {
                let lookup = self.store.get_checkpoint_finalization(header.height)?;
                checkpoint_finalization = lookup.into_option();
            }
            let finalization = match header.is_epoch_boundary() {
                true => Some(self.store.read_epoch_finalization(header.epoch.0)?),
                false => checkpoint_finalization.take_if(|stored| stored.header == *header),
            };
            if let Some(finalization) = finalization {
                self.store_finalization(&finalization)?;
            }
        }
        Ok(())
    }

    /// Another validator may have stored a certificate with other signers, which is as good.
    fn store_finalization(&mut self, finalization: &Finalization) -> ReadResult<()> {
        let header = &finalization.header;
        let validators = self.store.get_validator_set(header.epoch)?.into_option();
        let validators = validators.ok_or(ReadError::Missing)?;
        let get_name = |suffix| get_object_name(&get_unit_range(header.height.0), suffix);
        if header.is_epoch_boundary() {
            let transition = Transition {
                finalization: finalization.clone(),
                next_validators: self.store.read_validator_set(header.epoch.next().0)?,
            };
            self.store_valid_object(
                &get_name(TRANSITION_SUFFIX),
                transition.to_bytes().into(),
                |stored| {
                    Transition::from_bytes(stored).is_ok_and(|stored| {
                        stored.finalization.header == *header && stored.verify(&validators).is_ok()
                    })
                },
            )?;
        }
        Ok(self.store_valid_object(
            &get_name(FINALIZATION_SUFFIX),
            finalization.to_bytes().into(),
            |stored| {
                Finalization::from_bytes(stored).is_ok_and(|stored| {
                    stored.header == *header
                        && VerifiedFinalization::new(&stored, &validators).is_ok()
                })
            },
        )?)
    }

    pub fn store_object(&mut self, name: &str, contents: Vec<u8>) -> Result<()> {
        let contents = Bytes::from(contents);
        self.store_valid_object(name, contents.clone(), |stored| stored == contents)
    }

    /// Writes `contents` unless the archive has an object `name` that `is_valid`.
    fn store_valid_object(
        &mut self,
        name: &str,
        contents: Bytes,
        is_valid: impl Fn(Bytes) -> bool,
    ) -> Result<()> {
        let (should_verify, size_bytes) = (self.should_verify, contents.len() as u64);
        let is_stored = |window: &mut ArchiveWindow| match should_verify {
            true => window
                .read_object(name)
                .map(|stored| stored.is_some_and(&is_valid)),
            false => Ok(window.get_object_size(name) == Some(size_bytes)),
        };
        if is_stored(&mut self.window)? {
            return Ok(());
        }
        if should_verify && self.window.get_object_size(name).is_some() {
            tracing::warn!(name, "replacing a damaged object in the archive");
        }
        self.window.write_object(name, contents)?;
        match is_stored(&mut self.window)? {
            true => Ok(()),
            false => Err(StorageError::archive(
                name,
                "it differs from what was written",
            )),
        }
    }
}
