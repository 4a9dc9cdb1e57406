//! Adopting finalized blocks and snapshots that did not come through this node's consensus.

use std::sync::Arc;

use saltmarsh_ledger::{Ledger, SnapshotManifest};
use saltmarsh_types::{ExecutedBlock, Finalization, Height};

use super::Chain;
use super::open::raise_tip_to_snapshot;
use crate::EngineError;
use crate::fork::check_headers;

/// Blocks that continue the stored chain. Apply them before any other block becomes final.
#[must_use]
pub(crate) struct CheckedBlocks<'a> {
    blocks: &'a [Arc<ExecutedBlock>],
    finalization: Option<Arc<Finalization>>,
    last_height: Height,
}

impl CheckedBlocks<'_> {
    /// Whether the import adds a block or a finalization to a chain that is certified up to `certified_height`.
    pub fn is_above(&self, certified_height: Height) -> bool {
        self.last_height > certified_height
    }
}

impl Chain {
    /// Durably adopts consecutive `blocks` of one epoch, and enters the next epoch if they end it.
    /// The caller must have authenticated them as final, as catch-up does.
    ///
    /// `finalization` is that of the last block, or of the tip if `blocks` is empty; the last block
    /// of an epoch must have one. Blocks that are already final are skipped. Nothing is adopted if
    /// the rest do not start at the next height, or while stored blocks await their replay.
    pub fn import_blocks(
        &mut self,
        blocks: &[Arc<ExecutedBlock>],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<(), EngineError> {
        if let Some(checked) = self.check_blocks(blocks, finalization)?
            && checked.is_above(self.get_certified_height())
        {
            self.apply_blocks(checked)?;
        }
        self.update_epoch()
    }

    /// The first phase of [`Self::import_blocks`]. It detects a fork, and writes nothing.
    pub(crate) fn check_blocks<'a>(
        &self,
        blocks: &'a [Arc<ExecutedBlock>],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<Option<CheckedBlocks<'a>>, EngineError> {
        let headers: Vec<_> = blocks.iter().map(|block| &block.header).collect();
        check_headers(self.block_store(), &headers, finalization.as_ref())?;
        let height = self.block_store().get_tip().height;
        let blocks = &blocks[blocks.partition_point(|block| block.header.height <= height)..];
        let is_adjacent = match (blocks.first(), &finalization) {
            (Some(block), _) => block.header.height == height.next(),
            (None, Some(finalization)) => finalization.header.height == height,
            (None, None) => false,
        };
        if !is_adjacent || self.get_finalized_header().height != height {
            return Ok(None);
        }
        Ok(Some(CheckedBlocks {
            last_height: blocks.last().map_or(height, |block| block.header.height),
            blocks,
            finalization,
        }))
    }

    /// The second phase of [`Self::import_blocks`]. Call [`Self::update_epoch`] if it ends the epoch.
    pub(crate) fn apply_blocks(&mut self, checked: CheckedBlocks<'_>) -> Result<(), EngineError> {
        if checked.finalization.is_none() {
            self.services.set_serving(false);
        }
        self.store_blocks(checked.blocks, checked.finalization)?;
        self.block_store().flush()?;
        for block in checked.blocks {
            self.replay_block(block)?;
        }
        self.output.finalized.extend_from_slice(checked.blocks);
        Ok(())
    }

    /// Runs [`Self::apply_snapshot`] and enters its epoch, unless the state is at least as recent.
    pub(crate) fn install_snapshot(
        &mut self,
        manifest: &SnapshotManifest,
        ledger: Ledger,
    ) -> Result<(), EngineError> {
        if self.is_behind_snapshot(manifest) {
            self.apply_snapshot(manifest, ledger)?;
        }
        self.update_epoch()
    }

    /// Whether the snapshot of `manifest` is more recent than the ledger's state.
    pub(crate) fn is_behind_snapshot(&self, manifest: &SnapshotManifest) -> bool {
        self.get_finalized_header().height < manifest.header().height
    }

    /// Adopts `ledger`, restored from the authenticated and committed snapshot of `manifest`, for
    /// which [`Self::is_behind_snapshot`] holds. Call [`Self::update_epoch`] if it ends the epoch.
    pub(crate) fn apply_snapshot(
        &mut self,
        manifest: &SnapshotManifest,
        ledger: Ledger,
    ) -> Result<(), EngineError> {
        self.services.set_serving(false);
        raise_tip_to_snapshot(self.block_store(), manifest)?;
        self.ledger.replace_state(ledger);
        Ok(())
    }
}
