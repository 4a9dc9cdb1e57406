//! The Merkle trees and the snapshot manifest that recent proofs used.

use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use lru::LruCache;
use parking_lot::Mutex;
use saltmarsh_crypto::merkle::MerkleTree;
use saltmarsh_ledger::{FinalizedMetadata, SnapshotManifest};
use saltmarsh_storage::PinnedSnapshot;
use saltmarsh_types::{Decode, ExecutedBlock, Height};

use crate::api::error::{ApiError, ApiResult};

/// A full block's tree has 256 KB.
const MAX_CACHED_TREES: NonZeroUsize = NonZeroUsize::new(16).unwrap();

pub struct ProofCache {
    receipt_trees: Mutex<LruCache<Height, Arc<OnceLock<Arc<MerkleTree>>>>>,
    manifest: Mutex<Option<Arc<SnapshotManifest>>>,
}

impl ProofCache {
    pub fn new() -> Self {
        Self {
            receipt_trees: Mutex::new(LruCache::new(MAX_CACHED_TREES)),
            manifest: Mutex::default(),
        }
    }

    /// Concurrent calls for one block build its tree once, unless `state` holds it.
    pub fn get_receipts_tree(
        &self,
        state: &FinalizedMetadata,
        block: &ExecutedBlock,
    ) -> Arc<MerkleTree> {
        let cell = self
            .receipt_trees
            .lock()
            .get_or_insert(block.header.height, Arc::default)
            .clone();
        cell.get_or_init(|| {
            state
                .find_receipts_tree(&block.digest)
                .unwrap_or_else(|| Arc::new(block.build_receipts_tree()))
        })
        .clone()
    }

    pub fn get_manifest(&self, snapshot: &PinnedSnapshot) -> ApiResult<Arc<SnapshotManifest>> {
        let mut cached = self.manifest.lock();
        if let Some(manifest) = cached
            .as_ref()
            .filter(|manifest| manifest.header().height == snapshot.height())
        {
            return Ok(manifest.clone());
        }
        let manifest = SnapshotManifest::from_bytes(snapshot.manifest().clone())
            .map_err(ApiError::from_internal_error)?;
        Ok(cached.insert(Arc::new(manifest)).clone())
    }
}
