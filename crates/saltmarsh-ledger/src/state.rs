//! Everything but the balances that the execution of a block's child depends on.

use std::sync::{Arc, OnceLock, Weak};

use saltmarsh_crypto::Hasher;
use saltmarsh_crypto::merkle::{Frontier, MerkleTree};
use saltmarsh_types::{
    Batch, BatchKey, Digest, Header, Height, Parameters, ValidatorSet, hash_history_leaf,
    impl_struct_codec,
};

use crate::deduplication::DeduplicationWindow;
use crate::feeds::Feeds;
use crate::holds::HoldTable;
use crate::references::ReferenceLogs;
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
    pub height: Height,
    pub timestamp_ms: u64,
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
    pub reference_logs: ReferenceLogs,
    /// Present from the first block of protocol version 5.
    pub feeds: Option<Feeds>,
    /// Empty before protocol version 5.
    pub holds: HoldTable,
    /// The key of the account salts. Proofs and headers must not reveal it.
    pub salt_seed: Digest,
    /// Those of the latest validated blocks of this chain, newest first, each with its block's digest.
    pub receipts_trees: Vec<(Digest, Weak<MerkleTree>)>,
    pub window: DeduplicationWindow,
    /// The latest checkpoint at or below this block. Before the first, it has height 0.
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

    /// The parameters of the child block.
    pub fn parameters(&self) -> &Parameters {
        self.validator_set.parameters()
    }

    /// Returns the blocks and the milliseconds from the latest checkpoint to a child with
    /// `timestamp_ms`.
    fn get_checkpoint_age(&self, timestamp_ms: u64) -> (u64, u64) {
        let latest = &self.latest_checkpoint;
        (
            self.header.height.next().0 - latest.height.0,
            timestamp_ms.saturating_sub(latest.timestamp_ms),
        )
    }

    /// Returns the `checkpoint_height` and `state_root` of a child with `timestamp_ms`, or `None`
    /// if the root is unfinished.
    pub fn get_child_checkpoint(&self, timestamp_ms: u64) -> Option<(Height, Digest)> {
        let (block_count, elapsed_ms) = self.get_checkpoint_age(timestamp_ms);
        let (latest, schedule) = (
            &self.latest_checkpoint,
            self.validator_set.get_checkpoint_schedule(),
        );
        if latest.height != self.header.checkpoint_height
            && schedule.is_state_root_due(block_count, elapsed_ms)
        {
            return Some((latest.height, *latest.state_root.get()?));
        }
        Some((self.header.checkpoint_height, self.header.state_root))
    }

    /// Whether `child` is a checkpoint block.
    pub fn is_checkpoint(&self, child: &Header) -> bool {
        let (block_count, elapsed_ms) = self.get_checkpoint_age(child.timestamp_ms);
        let schedule = self.validator_set.get_checkpoint_schedule();
        child.checkpoint_height == self.latest_checkpoint.height
            && schedule.is_checkpoint_due(block_count, elapsed_ms)
    }
}

/// Whether `key` is invalid in every block with a timestamp of at least `timestamp_ms`.
pub(crate) fn is_expired(parameters: &Parameters, key: &BatchKey, timestamp_ms: u64) -> bool {
    *parameters.get_validity_range(&key.id).end() < timestamp_ms
}
