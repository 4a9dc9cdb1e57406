//! A validated block with the state after it, which any thread can examine.

use std::sync::Arc;

use saltmarsh_types::{CLOCK_RESOLUTION_MS, Digest, ExecutedBlock};

use crate::admission::{check_admission, is_governance};
use crate::state::BlockState;
use crate::{BatchError, Ledger, VerifiedBatch};

pub struct ObservedBlock {
    block: Arc<ExecutedBlock>,
    state: Arc<BlockState>,
}

impl ObservedBlock {
    /// Returns `None` if `ledger` does not hold the block with `digest`.
    pub fn new(ledger: &Ledger, digest: &Digest) -> Option<Self> {
        Some(Self {
            block: ledger.get_block(digest)?.clone(),
            state: ledger.get_state(digest)?.clone(),
        })
    }

    pub fn block(&self) -> &ExecutedBlock {
        &self.block
    }

    /// Whether the block's chain lacks `verified`, although it was valid in the block, or would have
    /// been with the timestamp `now_ms`. A governance batch may wait for its epoch, and no
    /// leader owes a suspended participant a rejection.
    pub fn omits_batch(&self, verified: &VerifiedBatch, now_ms: u64) -> bool {
        let (state, batch) = (&self.state, verified.batch());
        let id_time_ms = batch.key().id.timestamp_ms();
        let valid_from_ms = *state
            .parameters()
            .get_validity_range(&batch.key().id)
            .start();
        !is_governance(batch)
            && !state.registry.is_suspended(batch.key().participant)
            && verified.has_current_key(state)
            && match check_admission(state, batch, state.header.timestamp_ms) {
                // A leader whose clock is behind can have refused a batch that has just become valid.
                // A clock that is behind block time cannot tell, because validators admit batches by the later of the two.
                Ok(()) => {
                    now_ms < state.header.timestamp_ms
                        || id_time_ms.min(valid_from_ms + state.parameters().view_timeout_ms)
                            <= now_ms
                }
                // An honest leader's timestamp is at most `max_clock_skew_ms` after its peers' truncated clocks.
                Err(BatchError::NotYetValid { .. }) => {
                    id_time_ms.max(valid_from_ms + CLOCK_RESOLUTION_MS) <= now_ms
                }
                Err(_) => false,
            }
    }
}
