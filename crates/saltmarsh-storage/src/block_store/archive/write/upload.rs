//! Derives the objects of consecutive heights, and makes the archive contain them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{
    Batch, Decode, Digest, Encode, ExecutedBlock, Finalization, Header, Height, Transition,
    VerifiedFinalization,
};

use crate::block_store::archive::ArchiveWindow;
use crate::block_store::archive::catalog::{BlockEntry, Catalog, ObjectEntry, Outlier};
use crate::block_store::archive::window::{
    BATCHES_SUFFIX, BLOCKS_SUFFIX, FINALIZATION_SUFFIX, HEADERS_SUFFIX, TRANSITION_SUFFIX,
    get_object_name,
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

    /// Certificates are last, so a reader that finds one finds the blocks below it.
    fn store_objects(&mut self, heights: Range<u64>) -> ReadResult<Catalog> {
        let mut catalog = Catalog {
            heights: heights.clone(),
            last_block_digest: Digest::ZERO,
            objects: Vec::new(),
            id_times_ms: self.compute_id_times_ms(&heights)?,
            outliers: Vec::new(),
        };
        let (mut headers, mut fingerprints) = (Vec::new(), Vec::new());
        let mut height = heights.start;
        while height < heights.end {
            let (first_height, fingerprints_offset) = (height, fingerprints.len());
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
                    fingerprints.extend(fingerprint);
                    if !catalog.id_times_ms.contains(&key.id.timestamp_ms()) {
                        catalog.outliers.push(Outlier {
                            height,
                            fingerprint: u32::from_be_bytes(fingerprint),
                        });
                    }
                }
                headers.push(block.header.clone());
                catalog.last_block_digest = block.digest;
                height += 1;
            }
            self.store_object(
                &get_object_name(&(first_height..height), BLOCKS_SUFFIX),
                records,
            )?;
            catalog.objects.push(ObjectEntry {
                fingerprints_digest: hash_bytes(&fingerprints[fingerprints_offset..]),
                blocks,
            });
        }
        if !fingerprints.is_empty() {
            self.store_object(&get_object_name(&heights, BATCHES_SUFFIX), fingerprints)?;
        }
        let encoded_headers = headers.iter().flat_map(Encode::to_bytes).collect();
        self.store_object(&get_object_name(&heights, HEADERS_SUFFIX), encoded_headers)?;
        self.store_certificates(&headers)?;
        Ok(catalog)
    }

    /// Returns [`Catalog::id_times_ms`]. Searches are correct with any value.
    fn compute_id_times_ms(&self, heights: &Range<u64>) -> ReadResult<Range<u64>> {
        let end_ms = self.store.read_header(heights.end - 1)?.timestamp_ms + 1;
        let Some(height) = heights.start.checked_sub(IndexWindow::BLOCK_COUNT + 1) else {
            return Ok(0..end_ms);
        };
        if let Lookup::Available(header) = self.store.get_header(Height(height))? {
            return Ok(header.timestamp_ms + 1..end_ms);
        }
        // Backfill has not reached that header, so both windows are assumed to be equally long.
        let first_ms = self.store.read_header(heights.start)?.timestamp_ms;
        Ok(first_ms.saturating_sub(end_ms.saturating_sub(first_ms))..end_ms)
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
