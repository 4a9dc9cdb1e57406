//! Adopting finalized blocks and snapshots that did not come through this validator's consensus.

use std::sync::Arc;

use saltmarsh_consensus::Consensus;
use saltmarsh_ledger::{Ledger, SnapshotManifest};
use saltmarsh_storage::Lookup;
use saltmarsh_types::{Block, ExecutedBlock, Finalization, Height, ValidatorSet};

use super::Validator;
use crate::fork::check_headers;
use crate::{EngineError, Now};

/// Repair serves the stored blocks that lack a finalization up to these bounds (C11).
const MAX_UNCERTIFIED_BLOCKS: usize = 256;
const MAX_UNCERTIFIED_BYTES: usize = 128 << 20;

impl Validator {
    /// Passes the highest finalization of the current epoch that catch-up has verified or stored to consensus,
    /// whose next step journals it (C11). Its source may be the only other validator that holds it.
    pub(super) fn adopt_target(&mut self, now: Now) -> Result<(), EngineError> {
        let Ok(consensus) = &mut self.consensus else {
            return Ok(());
        };
        if !self.services.confirm_incarnation(&self.validators) {
            return Ok(());
        }
        let epoch = self.validators.epoch();
        let target = self.services.highest_target.lock().clone();
        let position = (epoch, target.as_ref().map(|target| target.header.height));
        if self.adopted_target.replace(position) == Some(position) {
            return Ok(());
        }
        let finalization = match self.services.block_store.get_epoch_finalization(epoch)? {
            // A restart by release 0.3.0 kept a reversed transition that the ledger has passed.
            Lookup::Available(end)
                if end.header.height > self.ledger.get_finalized_header().height =>
            {
                Some(end)
            }
            _ => target.filter(|target| target.header.epoch == epoch),
        };
        if let Some(finalization) = finalization {
            consensus.import_finalization(now, &finalization.certificate);
        }
        Ok(())
    }

    /// Journals the adopted target before the next step does, so that an import can follow (C11).
    fn sync_adopted_target(&mut self) -> Result<(), EngineError> {
        self.read_consensus_state()?;
        if let Ok(consensus) = &mut self.consensus {
            let records = consensus.take_unsynced_records();
            self.sync_records(&records)?;
        }
        Ok(())
    }

    /// Passes the stored blocks above the latest stored finalization to a new state machine (C11).
    /// Peers cannot authenticate them in catch-up, and so need repair.
    pub(super) fn retain_uncertified_blocks(&mut self) -> Result<(), EngineError> {
        let (Ok(consensus), block_store) = (&mut self.consensus, &self.services.block_store) else {
            return Ok(());
        };
        let finalization = block_store.get_latest_finalization();
        let certified_height = finalization.map_or(0, |latest| latest.header.height.0);
        let heights = certified_height + 1..=block_store.get_tip().height.0;
        let mut size_bytes = 0;
        for height in heights.rev().take(MAX_UNCERTIFIED_BLOCKS) {
            if size_bytes < MAX_UNCERTIFIED_BYTES
                && let Lookup::Available(block) = block_store.get_block(Height(height))?
            {
                size_bytes += block.payload.len();
                consensus.retain_final_block(Block {
                    header: block.header.clone(),
                    payload: block.payload.clone(),
                });
            }
        }
        Ok(())
    }

    /// Durably adopts consecutive `blocks` of one epoch that catch-up has authenticated as final.
    ///
    /// `finalization` is that of the last block, or of the tip if `blocks` is empty; the last block
    /// of an epoch must have one. Blocks that are already final are skipped. Nothing is adopted if
    /// the rest do not start at the next height, while stored blocks await their replay, or if
    /// consensus finalizes the last block itself by the next step.
    pub fn import_blocks(
        &mut self,
        now: Now,
        blocks: &[Arc<ExecutedBlock>],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<(), EngineError> {
        let headers: Vec<_> = blocks.iter().map(|block| &block.header).collect();
        check_headers(&self.services.block_store, &headers, finalization.as_ref())?;
        let height = self.services.block_store.get_tip().height;
        let blocks = &blocks[blocks.partition_point(|block| block.header.height <= height)..];
        let is_adjacent = match (blocks.first(), &finalization) {
            (Some(block), _) => block.header.height == height.next(),
            (None, Some(finalization)) => finalization.header.height == height,
            (None, None) => false,
        };
        if !is_adjacent || self.ledger.get_finalized_header().height != height {
            return Ok(());
        }
        self.adopt_target(now)?;
        // A flush takes several syncs and waits for the archiver's, during which this validator does not vote.
        let last_height = blocks.last().map_or(height, |block| block.header.height);
        if last_height <= self.get_certified_height_after_step() {
            return Ok(());
        }
        self.sync_adopted_target()?;
        if finalization.is_none() {
            self.services.set_serving(false);
        }
        self.store_blocks(blocks, finalization.clone())?;
        self.services.block_store.flush()?;
        for block in blocks {
            self.replay_block(block)?;
        }
        self.output.finalized.extend_from_slice(blocks);
        self.report_import(now, finalization.as_deref())
    }

    /// Returns the height of the highest block that is stored with its finalization after the next step.
    fn get_certified_height_after_step(&self) -> Height {
        let consensus = self.consensus.as_ref().ok();
        let applicable = consensus.and_then(Consensus::find_applicable_finalization);
        applicable
            .map(Arc::new)
            .or_else(|| self.services.block_store.get_latest_finalization())
            .map_or(Height(0), |finalization| finalization.header.height)
    }

    /// Adopts `ledger`, restored from the authenticated and committed snapshot of `manifest`, unless
    /// the current state is at least as recent.
    pub fn install_snapshot(
        &mut self,
        now: Now,
        manifest: &SnapshotManifest,
        ledger: Ledger,
    ) -> Result<(), EngineError> {
        if manifest.header().height <= self.ledger.get_finalized_header().height {
            return Ok(());
        }
        self.adopt_target(now)?;
        self.sync_adopted_target()?;
        self.services.set_serving(false);
        super::open::raise_tip_to_snapshot(&self.services.block_store, manifest)?;
        self.ledger.replace_state(ledger);
        self.report_import(now, None)
    }

    fn report_import(
        &mut self,
        now: Now,
        finalization: Option<&Finalization>,
    ) -> Result<(), EngineError> {
        let header = self.ledger.get_finalized_header();
        if let Ok(consensus) = &mut self.consensus
            && header.epoch == self.validators.epoch()
        {
            consensus.handle_imported_block(
                now,
                header.clone(),
                finalization.map(|finalization| finalization.certificate.clone()),
            );
        }
        self.update_epoch(now)
    }

    /// Appends `blocks`, of the current epoch, to the block store with the set that they announce.
    pub(super) fn store_blocks(
        &self,
        blocks: &[Arc<ExecutedBlock>],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<(), EngineError> {
        if let Some(block) = blocks
            .last()
            .filter(|block| block.header.is_epoch_boundary())
        {
            self.services
                .block_store
                .put_validator_set(self.derive_next_validator_set(block));
        }
        Ok(self
            .services
            .block_store
            .append_blocks(blocks, finalization)?)
    }

    pub(super) fn derive_next_validator_set(&self, block: &ExecutedBlock) -> ValidatorSet {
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

    /// Executes the stored blocks above the ledger's height. Returns whether it reached the tip.
    pub(super) fn replay_stored_blocks(&mut self) -> Result<bool, EngineError> {
        let tip_height = self.services.block_store.get_tip().height;
        while self.ledger.get_finalized_header().height < tip_height {
            let height = self.ledger.get_finalized_header().height.next();
            let Some(block) = self.services.block_store.get_block(height)?.into_option() else {
                return Ok(false);
            };
            self.replay_block(&block)?;
        }
        Ok(true)
    }
}
