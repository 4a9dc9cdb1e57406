//! A linked chain with three epochs, and assertions that compare a store with it.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use saltmarsh_crypto::merkle::{self, Frontier};
use saltmarsh_storage::{BlockStore, BlockStoreConfig, Lookup, MemoryFileSystem, Result};
use saltmarsh_types::testing::{
    TestConfig, TestNetwork, build_batch_id, build_transfer, certify_header,
};
use saltmarsh_types::*;

use crate::faults::share_file_system;

pub const TIP: usize = 30;
pub const EPOCH_BOUNDARIES: [usize; 2] = [12, 21];
pub const CONFIG: BlockStoreConfig = BlockStoreConfig {
    has_archive: false,
    has_prune_policy: true,
    segment_size_bytes: 1 << 20,
    segment_block_count: 4,
    segment_block_period_ms: 0,
    cache_size_bytes: 0,
};
pub static CHAIN: LazyLock<Chain> = LazyLock::new(Chain::new);

/// Every fifth block is empty, every third has a finalization, and every eighth is a checkpoint.
pub struct Chain {
    pub genesis: Genesis,
    pub blocks: Vec<Arc<ExecutedBlock>>,
    pub finalizations: Vec<Arc<Finalization>>,
    pub validator_sets: Vec<ValidatorSet>,
}

pub fn to_height(height: usize) -> Height {
    Height(height as u64)
}

pub fn open_store(file_system: &MemoryFileSystem) -> Result<BlockStore> {
    BlockStore::open(share_file_system(file_system), &CHAIN.genesis, CONFIG)
}

/// Returns a file system and its open store with the flushed blocks up to `tip`.
pub fn create_store(tip: usize) -> (MemoryFileSystem, BlockStore) {
    let file_system = MemoryFileSystem::new();
    let store = open_store(&file_system).unwrap();
    CHAIN.extend_store(&store, tip);
    store.flush().unwrap();
    (file_system, store)
}

fn build_batch(timestamp_ms: u64, sequence: usize) -> Batch {
    let key = BatchKey {
        id: build_batch_id(timestamp_ms, sequence as u64),
        participant: ParticipantId(0),
    };
    Batch::assemble(
        key,
        &BatchContent::Transfers(vec![build_transfer(0, 1, 5)]),
        |_| Bytes::new(),
    )
    .unwrap()
}

impl Chain {
    fn new() -> Self {
        let parameters = Parameters {
            checkpoint_interval_blocks: 8,
            checkpoint_delay_blocks: 2,
            ..Parameters::default()
        };
        let genesis = TestNetwork::new(&TestConfig {
            parameters,
            validator_count: 1,
            ..TestConfig::default()
        })
        .genesis;
        let mut chain = Self {
            blocks: vec![Arc::new(genesis.build_block())],
            finalizations: Vec::new(),
            validator_sets: vec![genesis.validator_set().clone()],
            genesis,
        };
        (1..=TIP).for_each(|height| chain.add_block(height));
        let headers = chain.blocks.iter().map(|block| &block.header);
        chain.finalizations = headers
            .map(|header| {
                Arc::new(certify_header(
                    &chain.validator_sets[header.epoch.0 as usize],
                    header,
                ))
            })
            .collect();
        chain
    }

    fn add_block(&mut self, height: usize) {
        let validators = self.validator_sets[self.validator_sets.len() - 1].clone();
        if EPOCH_BOUNDARIES.contains(&height) {
            let fields = ValidatorSetFields {
                epoch: validators.epoch().next(),
                ..validators.fields().clone()
            };
            self.validator_sets.push(ValidatorSet::new(fields).unwrap());
        }
        // Pairs of blocks share a timestamp.
        let timestamp_ms = self.genesis.fields().timestamp_ms + height as u64 / 2 * 100;
        let batches: Vec<_> = (0..height % 5)
            .map(|index| build_batch(timestamp_ms, height * 5 + index))
            .collect();
        let payload = encode_payload(&batches);
        let header = Header {
            epoch: validators.epoch(),
            height: to_height(height),
            parent: self.blocks[height - 1].digest,
            timestamp_ms,
            payload_size: payload.len() as u32,
            receipt_count: batches.len() as u32,
            history_root: self.build_frontier(height).root(),
            validator_set: validators.digest(),
            next_validator_set: self.validator_sets[self.validator_sets.len() - 1].digest(),
            // Some states fit in their slot, some overflow, and consecutive headers share them.
            leader_state: vec![height as u8 / 2; height / 2 % 4 * 19].into(),
            ..Header::default()
        };
        let outcomes = vec![Outcome::Settled; batches.len()];
        self.blocks.push(Arc::new(ExecutedBlock {
            entry_values: Default::default(),
            digest: header.compute_digest(),
            header,
            payload,
            batches,
            outcomes,
        }));
    }

    pub fn build_frontier(&self, leaf_count: usize) -> Frontier {
        let mut frontier = Frontier::default();
        self.blocks[..leaf_count]
            .iter()
            .for_each(|block| frontier.push(hash_history_leaf(&block.digest)));
        frontier
    }

    /// Appends the blocks up to `tip`, with one call per finalization.
    pub fn extend_store(&self, store: &BlockStore, tip: usize) {
        let mut start = store.get_tip().height.0 as usize + 1;
        while start <= tip {
            let end = start.next_multiple_of(3).min(tip);
            if let Some(epoch) = EPOCH_BOUNDARIES.iter().position(|&height| height == end) {
                store.put_validator_set(self.validator_sets[epoch + 1].clone());
            }
            store
                .append_blocks(
                    &self.blocks[start..=end],
                    Some(self.finalizations[end].clone()),
                )
                .unwrap();
            start = end + 1;
        }
    }

    pub fn install_base(&self, store: &BlockStore, height: usize) -> Result<()> {
        let header = &self.blocks[height].header;
        store.install_base(
            header,
            self.build_frontier(height),
            self.validator_sets[header.epoch.0 as usize].clone(),
        )
    }

    /// Supplies exactly what `store` reports as missing.
    pub fn backfill_store(&self, store: &BlockStore) -> Result<()> {
        let missing = store.list_missing_ranges();
        for range in missing.heights {
            self.blocks[range.start().0 as usize..=range.end().0 as usize]
                .chunks(5)
                .try_for_each(|blocks| store.backfill_blocks(blocks))?;
        }
        for (epoch, validator_set) in self.validator_sets.iter().enumerate() {
            let is_listed = |ranges: &[RangeInclusive<Epoch>]| {
                ranges
                    .iter()
                    .any(|range| range.contains(&validator_set.epoch()))
            };
            if is_listed(&missing.validator_sets) {
                store.backfill_validator_set(validator_set.clone())?;
            }
            if is_listed(&missing.epoch_finalizations) {
                store.backfill_finalization(self.finalizations[EPOCH_BOUNDARIES[epoch]].clone())?;
            }
        }
        Ok(())
    }

    pub fn assert_history_path(&self, store: &BlockStore, height: usize, tree_size: usize) {
        let path = store
            .get_history_path(to_height(height), tree_size as u64)
            .unwrap()
            .into_option()
            .unwrap();
        let (leaf, root) = (
            hash_history_leaf(&self.blocks[height].digest),
            self.blocks[tree_size].header.history_root,
        );
        assert!(merkle::verify_path(
            &leaf,
            height as u64,
            tree_size as u64,
            &path,
            &root
        ));
    }

    /// Asserts that `store` serves each block of `heights` with its batches and its history path.
    pub fn assert_blocks(&self, store: &BlockStore, heights: RangeInclusive<usize>) {
        let tip = *heights.end();
        for height in heights {
            let block = &self.blocks[height];
            assert_eq!(
                store.get_header(to_height(height)).unwrap(),
                Lookup::Available(block.header.clone())
            );
            assert_eq!(
                store.get_block(to_height(height)).unwrap(),
                Lookup::Available(block.clone())
            );
            assert_eq!(
                store.get_encoded_block(to_height(height)).unwrap(),
                Lookup::Available(block.to_bytes().into())
            );
            if let Some(batch) = block.batches.last() {
                let found = store
                    .find_batch(batch.key(), to_height(height - 1)..=to_height(tip))
                    .unwrap()
                    .into_option()
                    .flatten()
                    .unwrap();
                assert_eq!(found.get_executed_batch().batch, batch);
            }
            if height < tip {
                self.assert_history_path(store, height, tip);
            }
        }
    }

    /// Asserts that `store` holds everything up to its tip, and returns the tip's height.
    pub fn assert_complete(&self, store: &BlockStore) -> usize {
        let tip = store.get_tip().height.0 as usize;
        self.assert_blocks(store, 0..=tip);
        assert_eq!(
            store.get_latest_finalization(),
            (tip > 0).then(|| self.finalizations[tip].clone())
        );
        for (epoch, height) in (0..)
            .zip(EPOCH_BOUNDARIES)
            .filter(|&(_, height)| height <= tip)
        {
            assert_eq!(
                store.get_epoch_finalization(Epoch(epoch)).unwrap(),
                Lookup::Available(self.finalizations[height].clone())
            );
            assert_eq!(
                store.get_validator_set(Epoch(epoch + 1)).unwrap(),
                Lookup::Available(self.validator_sets[epoch as usize + 1].clone())
            );
        }
        assert_eq!(store.list_missing_ranges(), Default::default());
        tip
    }
}
