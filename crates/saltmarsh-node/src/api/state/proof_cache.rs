//! The Merkle trees and the snapshot manifest that recent proofs used.

use std::sync::{Arc, OnceLock};

use lru::LruCache;
use parking_lot::Mutex;
use saltmarsh_crypto::merkle::MerkleTree;
use saltmarsh_ledger::{FinalizedMetadata, SnapshotManifest};
use saltmarsh_storage::PinnedSnapshot;
use saltmarsh_types::{Decode, DecodeError, Entry, ExecutedBlock, Height, SaltedTree};

use crate::api::error::{ApiError, ApiResult};

/// The trees of this many blocks stay cached, whatever their size.
const MIN_CACHED_BLOCKS: usize = 16;
/// Further blocks stay up to this total weight. The receipts tree takes 64 bytes per receipt, and the
/// entries tree 80.
const MAX_CACHED_RECEIPTS: usize = 1 << 17;
/// The weight of a block in addition to its receipts.
const BLOCK_OVERHEAD_RECEIPTS: usize = 16;

/// Concurrent requests for one block build each tree once.
struct BlockTrees {
    weight: usize,
    receipts: OnceLock<Arc<MerkleTree>>,
    entries: OnceLock<Result<Arc<SaltedTree<Entry>>, DecodeError>>,
}

pub struct ProofCache {
    /// With their total weight.
    trees: Mutex<(LruCache<Height, Arc<BlockTrees>>, usize)>,
    manifest: Mutex<Option<Arc<SnapshotManifest>>>,
}

impl ProofCache {
    pub fn new() -> Self {
        Self {
            trees: Mutex::new((LruCache::unbounded(), 0)),
            manifest: Mutex::default(),
        }
    }

    fn get_trees(&self, block: &ExecutedBlock) -> Arc<BlockTrees> {
        let (cache, total_weight) = &mut *self.trees.lock();
        let insert_trees = || {
            let weight = BLOCK_OVERHEAD_RECEIPTS + block.outcomes.len();
            *total_weight += weight;
            Arc::new(BlockTrees {
                weight,
                receipts: OnceLock::new(),
                entries: OnceLock::new(),
            })
        };
        let trees = cache
            .get_or_insert(block.header.height, insert_trees)
            .clone();
        while cache.len() > MIN_CACHED_BLOCKS
            && *total_weight > MAX_CACHED_RECEIPTS
            && let Some((_, evicted)) = cache.pop_lru()
        {
            *total_weight -= evicted.weight;
        }
        trees
    }

    /// Builds the tree unless `state` or this cache holds it.
    pub fn get_receipts_tree(
        &self,
        state: &FinalizedMetadata,
        block: &ExecutedBlock,
    ) -> Arc<MerkleTree> {
        let build_tree = || {
            let tree = state.find_receipts_tree(&block.digest);
            tree.unwrap_or_else(|| Arc::new(block.build_receipts_tree()))
        };
        self.get_trees(block)
            .receipts
            .get_or_init(build_tree)
            .clone()
    }

    pub fn get_entries_tree(&self, block: &ExecutedBlock) -> ApiResult<Arc<SaltedTree<Entry>>> {
        let build_tree = || block.build_entries_tree().map(Arc::new);
        let result = self
            .get_trees(block)
            .entries
            .get_or_init(build_tree)
            .clone();
        result.map_err(ApiError::from_internal_error)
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
