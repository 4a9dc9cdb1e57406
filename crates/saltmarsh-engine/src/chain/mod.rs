//! The finalized chain: everything that a node needs without a voting key.

mod import;
mod open;

use std::mem;
use std::sync::Arc;

use saltmarsh_ledger::{CheckpointJob, InvalidBlock, Ledger};
use saltmarsh_storage::BlockStore;
use saltmarsh_types::{
    Block, Digest, ExecutedBlock, Finalization, Header, Height, ValidatorId, ValidatorSet,
};

pub(crate) use self::open::{ChainStores, adopt_restart_history};
use crate::{EngineError, LedgerApplication, PeerPosition, Services};

/// The most that one replay reads from the archive, and the least that one block counts for.
const MAX_ARCHIVED_REPLAY_BYTES: usize = 64 << 20;
const MIN_ARCHIVED_BLOCK_BYTES: usize = 16 << 10;

/// What has changed since the previous call of [`Chain::publish_state`].
#[derive(Default)]
pub struct ChainOutput {
    /// Blocks that became final, in ascending order.
    pub finalized: Vec<Arc<ExecutedBlock>>,
    /// Run each job, and pass its result to [`Chain::handle_state_root`].
    pub checkpoint_jobs: Vec<CheckpointJob>,
    /// The new validator set, if the epoch changed.
    pub validator_set: Option<ValidatorSet>,
}

/// The ledger, the block store and the current epoch. It is the only writer of finalized state,
/// which readers see through [`Services`]. It has no key, no WAL and no clock.
///
/// After an error the chain must not be used again (D3).
pub struct Chain {
    services: Arc<Services>,
    ledger: Ledger,
    /// The current epoch's set. The ledger's set is a later one until [`Self::update_epoch`].
    validators: ValidatorSet,
    /// Whether a peer has connected or disconnected since the previous publication.
    have_peers_changed: bool,
    output: ChainOutput,
}

impl Chain {
    pub fn services(&self) -> &Arc<Services> {
        &self.services
    }

    /// The validator set of the current epoch.
    pub fn validators(&self) -> &ValidatorSet {
        &self.validators
    }

    pub(crate) fn block_store(&self) -> &BlockStore {
        &self.services.block_store
    }

    pub(crate) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(crate) fn get_finalized_header(&self) -> &Header {
        self.ledger.get_finalized_header()
    }

    /// Returns the height of the highest block that is stored with its finalization.
    pub(crate) fn get_certified_height(&self) -> Height {
        let finalization = self.block_store().get_latest_finalization();
        finalization.map_or(Height(0), |finalization| finalization.header.height)
    }

    /// Whether the ledger has executed every stored block. If not, the next one is missing or damaged.
    pub(crate) fn has_replayed_all_blocks(&self) -> bool {
        self.get_finalized_header().height >= self.block_store().get_tip().height
    }

    /// Returns the interface through which consensus builds and executes blocks that are not yet final.
    pub(crate) fn get_application(&mut self) -> LedgerApplication<'_> {
        LedgerApplication {
            ledger: &mut self.ledger,
            mempool: &self.services.mempool,
            restart_history: self.services.block_store.restart_history(),
        }
    }

    /// Executes `block`, which is not yet final, and computes its state root on this thread.
    pub(crate) fn execute_block(&mut self, block: &Block) -> Result<(), InvalidBlock> {
        self.ledger.validate_block(block)?;
        self.compute_state_roots();
        Ok(())
    }

    /// Runs the pending checkpoint jobs on this thread, and writes no snapshot.
    pub(crate) fn compute_state_roots(&mut self) {
        for job in self.ledger.take_checkpoint_jobs() {
            self.handle_state_root(job.block_digest(), job.run().state_root());
        }
    }

    pub fn handle_state_root(&mut self, block_digest: Digest, state_root: Digest) {
        self.ledger.set_state_root(block_digest, state_root);
    }

    /// Stores and finalizes the executed blocks with `digests`; `finalization` is that of the last.
    /// It does not flush, so the caller must hold the blocks durably elsewhere (D2) or flush at once.
    pub(crate) fn finalize_blocks(
        &mut self,
        digests: &[Digest],
        finalization: Finalization,
    ) -> Result<(), EngineError> {
        let get_block = |digest| {
            self.ledger
                .get_block(digest)
                .expect("a finalized block was validated")
                .clone()
        };
        let blocks: Vec<_> = digests.iter().map(get_block).collect();
        self.store_blocks(&blocks, Some(Arc::new(finalization)))?;
        for digest in digests {
            self.ledger.finalize_block(digest);
        }
        self.output.finalized.extend(blocks);
        Ok(())
    }

    /// Appends `blocks`, of the current epoch, to the block store with the set that they announce.
    fn store_blocks(
        &self,
        blocks: &[Arc<ExecutedBlock>],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<(), EngineError> {
        if let Some(block) = blocks
            .last()
            .filter(|block| block.header.is_epoch_boundary())
        {
            self.block_store()
                .put_validator_set(self.derive_next_validator_set(block));
        }
        Ok(self.block_store().append_blocks(blocks, finalization)?)
    }

    pub(crate) fn derive_next_validator_set(&self, block: &ExecutedBlock) -> ValidatorSet {
        self.validators
            .derive_next_set(&block.batches, block.header.height)
            .ok()
            .filter(|set| set.digest() == block.header.next_validator_set)
            .expect("the final last block of an epoch contains its validator change")
    }

    fn replay_block(&mut self, block: &ExecutedBlock) -> Result<(), EngineError> {
        self.ledger
            .replay_block(block)
            .map_err(|cause| EngineError::ReplayFailed {
                height: block.header.height,
                cause,
            })
    }

    /// Returns the block at `height` if only the archive has it, and can supply it.
    fn read_archived_block(&self, height: Height) -> Option<Arc<ExecutedBlock>> {
        let store = self.services.archived_store.get();
        let lookup = store
            .filter(|store| store.is_only_archived(height))?
            .get_block(height);
        let lookup =
            lookup.inspect_err(|error| tracing::warn!(%error, "cannot replay an archived block"));
        lookup.ok()?.into_option()
    }

    /// Executes the stored blocks above the ledger's height, up to the first missing one. It reads a
    /// bounded part from the archive, so that a downloaded snapshot can replace the rest.
    fn replay_stored_blocks(&mut self) -> Result<(), EngineError> {
        let mut archived_bytes = 0;
        while !self.has_replayed_all_blocks() {
            let height = self.get_finalized_header().height.next();
            let mut block = self.block_store().get_block(height)?.into_option();
            if block.is_none() && archived_bytes < MAX_ARCHIVED_REPLAY_BYTES {
                block = self.read_archived_block(height);
                archived_bytes += (block.as_ref())
                    .map_or(0, |block| block.payload.len().max(MIN_ARCHIVED_BLOCK_BYTES));
            }
            let Some(block) = block else {
                break;
            };
            self.replay_block(&block)?;
        }
        Ok(())
    }

    /// Whether the last block of the current epoch is final.
    pub(crate) fn has_epoch_ended(&self) -> bool {
        self.ledger.get_validator_set().epoch() != self.validators.epoch()
    }

    /// Replays the stored blocks, and makes the ledger's epoch the current one (E2).
    pub fn update_epoch(&mut self) -> Result<(), EngineError> {
        self.replay_stored_blocks()?;
        if self.has_epoch_ended() {
            // A restart must never resume an epoch before the one of the WAL's latest votes.
            self.block_store().flush()?;
            self.validators = self.ledger.get_validator_set().clone();
            self.output.validator_set = Some(self.validators.clone());
        }
        let epoch = self.validators.epoch();
        self.validators
            .protocol_version()
            .check_supported()
            .map_err(|cause| EngineError::UnsupportedEpoch { epoch, cause })
    }

    /// Records the claim of the connected `peer`, from which catch-up selects its sources.
    pub fn set_peer_position(&mut self, peer: ValidatorId, position: PeerPosition) {
        let previous = self.services.peer_positions.lock().insert(peer, position);
        self.have_peers_changed |= previous.is_none();
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.services.peer_positions.lock().remove(&peer);
        self.have_peers_changed = true;
    }

    /// Removes the batches that are final or invalid from the mempool. In a validator, consensus does.
    pub fn update_mempool(&self) {
        let tip = self.services.ledger.get_state().digest();
        self.services.mempool.set_tip(&self.ledger, &tip);
    }

    /// Updates the flags of [`Services`]. Clients are served only if `is_serving_allowed` and a
    /// stored finalization covers the ledger's state (D2).
    pub fn publish_state(&mut self, is_serving_allowed: bool) -> ChainOutput {
        if mem::take(&mut self.have_peers_changed) || self.output.validator_set.is_some() {
            self.services.update_connected_quorum(&self.validators);
        }
        let is_certified = self.get_certified_height() == self.get_finalized_header().height;
        self.services
            .set_serving(is_serving_allowed && is_certified);
        self.output.checkpoint_jobs = self.ledger.take_checkpoint_jobs();
        mem::take(&mut self.output)
    }
}
