//! Recognizes what a restart with data loss has reversed: the blocks of other validators, and the
//! transitions above the tip, which catch-up stores before their blocks.

use saltmarsh_types::{Finalization, Header};

use super::{BlockStore, Lookup};
use crate::Result;

/// A restart block is at least this many terms above every reported certificate (R6).
pub const MIN_RESTART_GAP_TERMS: u64 = 100;

/// In protocol version 1, where each view is a term, this also holds after a long stall.
fn is_restart_block(header: &Header, parent: &Header) -> bool {
    header.leader_state.is_empty()
        && header.view.0.saturating_sub(parent.view.0) >= MIN_RESTART_GAP_TERMS
}

impl BlockStore {
    /// Returns the restart block that has skipped the view of `header`, which is therefore reversed.
    /// If the headers around that view are not local, returns the tip if it has passed `header` in
    /// view but not in height.
    pub fn find_reversing_block(&self, header: &Header) -> Result<Option<Header>> {
        let tip = self.get_tip();
        if header.view >= tip.view {
            return Ok(None);
        }
        let height = self.find_first_header(|stored| stored.view >= header.view)?;
        let lookups = (
            self.get_header(height)?,
            self.get_header(height.previous())?,
        );
        Ok(match lookups {
            (Lookup::Available(child), Lookup::Available(parent)) => {
                let is_skipped = parent.view < header.view && header.view < child.view;
                (is_skipped && is_restart_block(&child, &parent)).then_some(child)
            }
            _ => (header.height > tip.height).then_some(tip),
        })
    }

    /// Discards the transitions from the epoch of the verified `finalization` on, if they are above
    /// the tip and it passes the first of them in view or in height.
    /// Only a restart continues an ended epoch.
    pub fn discard_reversed_transitions(&self, finalization: &Finalization) -> Result<()> {
        let epoch = finalization.header.epoch;
        let current_epoch = self.0.state.lock().chain.get_current_epoch();
        if epoch.0 >= current_epoch
            && let Lookup::Available(stored) = self.get_epoch_finalization(epoch)?
            && stored.header != finalization.header
            && (stored.certificate.vote.view < finalization.certificate.vote.view
                || stored.header.height <= finalization.header.height)
        {
            tracing::warn!(
                epoch = epoch.0,
                height = stored.header.height.0,
                "discarding the end of an epoch, which a restart has reversed"
            );
            return self.discard_transitions(epoch.0);
        }
        Ok(())
    }

    /// Returns how often this process has discarded transitions.
    pub fn count_reversals(&self) -> u64 {
        self.0.state.lock().reversal_count
    }

    /// Durably forgets the end of `first_epoch` and of later epochs, as far as they are above the tip.
    pub(crate) fn discard_transitions(&self, first_epoch: u64) -> Result<()> {
        self.run_write(|writer| {
            self.flush_layers(writer)?;
            {
                let state = &mut *self.0.state.lock();
                let epoch = first_epoch.max(state.chain.get_current_epoch());
                state.chain.finalization_epochs.remove(epoch..u64::MAX);
                state.chain.validator_set_epochs.remove(epoch + 1..u64::MAX);
                state.reversal_count += 1;
            }
            *self.0.cache.lock() = Default::default();
            self.flush_layers(writer)?;
            self.remove_uncommitted_finalizations(&writer.last_commit.chain)
        })
    }
}
