//! Discards the transitions above the tip, which catch-up stores before their blocks.

use super::BlockStore;
use crate::Result;

impl BlockStore {
    /// Durably forgets the ends of epochs that are above the tip.
    pub(crate) fn discard_transitions(&self) -> Result<()> {
        self.run_write(|writer| {
            self.flush_layers(writer)?;
            {
                let state = &mut *self.0.state.lock();
                let epoch = state.chain.get_current_epoch();
                state.chain.finalization_epochs.remove(epoch..u64::MAX);
                state.chain.validator_set_epochs.remove(epoch + 1..u64::MAX);
            }
            *self.0.cache.lock() = Default::default();
            self.flush_layers(writer)?;
            self.remove_uncommitted_finalizations(&writer.last_commit.chain)
        })
    }
}
