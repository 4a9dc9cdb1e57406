//! Everything but the balances that the execution of a block's child depends on.

use std::sync::{Arc, OnceLock};

use saltmarsh_crypto::Hasher;
use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_types::{
    Batch, BatchKey, Digest, Header, Height, Parameters, ValidatorSet, hash_history_leaf,
    impl_struct_codec,
};

use crate::deduplication::DeduplicationWindow;
use crate::registry::Registry;

const SALT_SEED_TAG: &[u8; 8] = b"SM1:SEED";

/// Cumulative amounts in minor units. Genesis balances count as issued.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Supply {
    pub issued: u128,
    pub redeemed: u128,
}

impl_struct_codec!(Supply { issued, redeemed });

impl Supply {
    /// Returns the sum of all balances.
    pub fn get_total(&self) -> u128 {
        self.issued - self.redeemed
    }
}

/// A checkpoint's state root, which its descendants share and which is set when it is computed.
#[derive(Default)]
pub(crate) struct CheckpointRoot {
    pub block_digest: Digest,
    pub state_root: OnceLock<Digest>,
}

/// The state after one block. Large members are shared with the parent's state.
pub(crate) struct BlockState {
    pub header: Header,
    pub digest: Digest,
    /// The tree of the earlier headers, whose root is `header.history_root`.
    pub history: Frontier,
    /// The set of the child block.
    pub validator_set: ValidatorSet,
    pub registry: Registry,
    pub supply: Supply,
    /// The key of the account salts. Proofs and headers must not reveal it.
    pub salt_seed: Digest,
    pub window: DeduplicationWindow,
    /// The latest checkpoint at or below this block.
    pub latest_checkpoint: Arc<CheckpointRoot>,
}

impl BlockState {
    /// Returns the height at which `key` executed, unless it has expired since.
    pub fn find_batch_height(&self, key: &BatchKey) -> Option<Height> {
        self.window.find_height(key, self.header.height)
    }

    /// Returns the `salt_seed` of a child that contains `batches`. An empty block changes it too.
    pub fn derive_child_salt_seed(&self, batches: &[Batch]) -> Digest {
        let mut hasher = Hasher::new();
        hasher.update(SALT_SEED_TAG);
        hasher.update(&self.salt_seed.0);
        for batch in batches {
            hasher.update(&batch.derive_salt_key().0);
        }
        hasher.finalize()
    }

    pub fn build_child_history(&self) -> Frontier {
        let mut history = self.history.clone();
        history.push(hash_history_leaf(&self.digest));
        history
    }

    /// Returns the child's `checkpoint_height` and `state_root`, or `None` if the root is
    /// unfinished.
    pub fn get_child_checkpoint(&self, parameters: &Parameters) -> Option<(Height, Digest)> {
        let checkpoint_height = parameters.get_checkpoint_height(self.header.height.next());
        if checkpoint_height == self.header.checkpoint_height {
            return Some((checkpoint_height, self.header.state_root));
        }
        // The delay is at most the interval, so the entering checkpoint is the latest one.
        Some((checkpoint_height, *self.latest_checkpoint.state_root.get()?))
    }
}

/// Whether `key` is invalid in every block with a timestamp of at least `timestamp_ms`.
pub(crate) fn is_expired(parameters: &Parameters, key: &BatchKey, timestamp_ms: u64) -> bool {
    *parameters.get_validity_range(&key.id).end() < timestamp_ms
}
