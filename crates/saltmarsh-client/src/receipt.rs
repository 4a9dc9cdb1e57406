//! The result of a transfer, as its sender receives it.

use saltmarsh_api::{Cursor, Execution};
use saltmarsh_types::{BatchKey, Outcome};

/// The final result of one transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use = "a final transfer moved funds only if its outcome is `Settled`"]
pub struct TransferReceipt {
    pub batch_key: BatchKey,
    /// The transfer's index in its batch.
    pub index: u16,
    pub cursor: Cursor,
    pub timestamp_ms: u64,
    pub outcome: Outcome,
}

impl TransferReceipt {
    /// Returns the receipt of the transfer with `index`, which is below the batch's transfer count.
    pub fn new(batch_key: BatchKey, execution: &Execution, index: usize) -> Self {
        Self {
            batch_key,
            index: index as u16,
            cursor: Cursor {
                height: execution.height,
                index: execution.first_index.saturating_add(index as u16),
            },
            timestamp_ms: execution.timestamp_ms,
            outcome: execution.outcomes[index],
        }
    }
}
