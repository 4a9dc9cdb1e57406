//! First-in, first-out caches of decoded values.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use saltmarsh_types::{Epoch, ExecutedBlock, Height, Transfer, ValidatorSet};

const MAX_CACHED_VALIDATOR_SETS: usize = 4;
/// Approximate memory of a decoded batch, excluding its encoding and its transfers.
const BATCH_OVERHEAD_BYTES: usize = 200;

#[derive(Default)]
pub(super) struct Cache {
    blocks: BTreeMap<Height, Arc<ExecutedBlock>>,
    insertion_order: VecDeque<Height>,
    size_bytes: usize,
    validator_sets: VecDeque<ValidatorSet>,
}

fn estimate_memory(block: &ExecutedBlock) -> usize {
    size_of::<ExecutedBlock>()
        + block.get_body_bytes()
        + block.batches.len() * BATCH_OVERHEAD_BYTES
        + block.outcomes.len() * size_of::<Transfer>()
}

impl Cache {
    pub fn get_block(&self, height: Height) -> Option<Arc<ExecutedBlock>> {
        self.blocks.get(&height).cloned()
    }

    /// Returns the evicted blocks, so that the caller frees them after it releases the lock.
    #[must_use]
    pub fn insert_block(
        &mut self,
        block: &Arc<ExecutedBlock>,
        max_size_bytes: usize,
    ) -> Vec<Arc<ExecutedBlock>> {
        if self
            .blocks
            .insert(block.header.height, block.clone())
            .is_none()
        {
            self.insertion_order.push_back(block.header.height);
            self.size_bytes += estimate_memory(block);
        }
        let mut evicted_blocks = Vec::new();
        while self.size_bytes > max_size_bytes
            && let Some(height) = self.insertion_order.pop_front()
            && let Some(evicted) = self.blocks.remove(&height)
        {
            self.size_bytes -= estimate_memory(&evicted);
            evicted_blocks.push(evicted);
        }
        evicted_blocks
    }

    pub fn get_validator_set(&self, epoch: Epoch) -> Option<ValidatorSet> {
        self.validator_sets
            .iter()
            .find(|set| set.epoch() == epoch)
            .cloned()
    }

    pub fn insert_validator_set(&mut self, validator_set: ValidatorSet) {
        self.validator_sets.push_front(validator_set);
        self.validator_sets.truncate(MAX_CACHED_VALIDATOR_SETS);
    }
}
