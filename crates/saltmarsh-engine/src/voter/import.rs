//! Keeping the state machine consistent with what catch-up adds to the chain (C11).

use saltmarsh_consensus::Consensus;
use saltmarsh_storage::{BlockStore, Lookup};
use saltmarsh_types::{Block, Finalization, Height};

use super::Voter;
use crate::{Chain, EngineError, Now};

/// Repair serves the stored blocks that lack a finalization up to these bounds (C11).
const MAX_UNCERTIFIED_BLOCKS: usize = 256;
const MAX_UNCERTIFIED_BYTES: usize = 128 << 20;

impl Voter {
    /// Passes the highest finalization of the current epoch that catch-up has verified or stored to consensus,
    /// whose next step journals it (C11). Its source may be the only other validator that holds it.
    pub fn adopt_target(&mut self, chain: &Chain, now: Now) -> Result<(), EngineError> {
        let Ok(consensus) = &mut self.consensus else {
            return Ok(());
        };
        if !chain.services().confirm_incarnation(chain.validators()) {
            return Ok(());
        }
        let epoch = chain.validators().epoch();
        let target = chain.services().highest_target.lock().clone();
        let position = (epoch, target.as_ref().map(|target| target.header.height));
        if self.adopted_target.replace(position) == Some(position) {
            return Ok(());
        }
        let finalization = match chain.block_store().get_epoch_finalization(epoch)? {
            // A restart by release 0.3.0 kept a reversed transition that the ledger has passed.
            Lookup::Available(end) if end.header.height > chain.get_finalized_header().height => {
                Some(end)
            }
            _ => target.filter(|target| target.header.epoch == epoch),
        };
        if let Some(finalization) = finalization {
            consensus.import_finalization(now, &finalization.certificate);
        }
        Ok(())
    }

    /// Journals the adopted target before the next step does, and applies the effects of all earlier
    /// steps, so that an import can follow (C11).
    pub fn sync_adopted_target(&mut self, chain: &mut Chain) -> Result<(), EngineError> {
        self.read_consensus_state(chain)?;
        if let Ok(consensus) = &mut self.consensus {
            self.log.sync_records(consensus.take_unsynced_records())?;
        }
        self.apply_synced_effects(chain)
    }

    /// Returns the height of the highest block that is stored with its finalization once the next step is synced.
    pub fn get_certified_height_after_step(&self, chain: &Chain) -> Height {
        self.get_consensus()
            .and_then(Consensus::find_applicable_finalization)
            .map(|finalization| finalization.header.height)
            .or(self.unsynced_steps.get_finalized_height())
            .unwrap_or_else(|| chain.get_certified_height())
    }

    /// Reports that an import has moved the chain's tip. `finalization` is that of the new tip.
    pub fn handle_import(&mut self, chain: &Chain, now: Now, finalization: Option<&Finalization>) {
        let header = chain.get_finalized_header();
        if let Ok(consensus) = &mut self.consensus
            && header.epoch == chain.validators().epoch()
        {
            consensus.handle_imported_block(
                now,
                header.clone(),
                finalization.map(|finalization| finalization.certificate.clone()),
            );
        }
    }
}

/// Passes the stored blocks above the latest stored finalization to a new state machine (C11).
/// Peers cannot authenticate them in catch-up, and so need repair.
pub(super) fn retain_uncertified_blocks(
    consensus: &mut Consensus,
    block_store: &BlockStore,
) -> Result<(), EngineError> {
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
