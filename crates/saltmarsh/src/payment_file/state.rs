//! What is known about the payment of each row.

use saltmarsh_client::TransferReceipt;
use saltmarsh_types::{BatchId, Height, Outcome};

use super::manifest::Claim;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RowState {
    /// No run has sent the row.
    Unsent,
    /// The row may be paid. Passing it to the outbox again is safe.
    Unknown,
    /// The row may be paid in a pruned block.
    Unverifiable,
    /// The row has this index in a batch whose outcome the outbox cannot find.
    Blocked(BatchId, u16),
    /// Another payment has used the row's reference, so the row is not paid.
    Conflict,
    /// A transfer has settled with the row's reference and content, but can be another payment.
    Unconfirmed(RowReceipt),
    /// Another host's file can have paid the row under another reference, so this run does not send it.
    Withheld,
    Final(RowReceipt),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RowReceipt {
    pub batch_id: BatchId,
    pub index: u16,
    pub height: Height,
    pub timestamp_ms: u64,
    pub outcome: Outcome,
    /// Whether another file or command paid the row's reference.
    #[serde(skip)]
    pub is_repeated: bool,
}

impl RowReceipt {
    pub fn new(receipt: &TransferReceipt, is_repeated: bool) -> Self {
        Self {
            batch_id: receipt.batch_key.id,
            index: receipt.index,
            height: receipt.cursor.height,
            timestamp_ms: receipt.timestamp_ms,
            outcome: receipt.outcome,
            is_repeated,
        }
    }
}

impl RowState {
    pub fn get_receipt(&self) -> Option<&RowReceipt> {
        match self {
            Self::Unconfirmed(receipt) | Self::Final(receipt) => Some(receipt),
            _ => None,
        }
    }

    /// Returns the ID of the row's batch, and the row's index in it.
    pub fn get_position(&self) -> Option<(BatchId, u16)> {
        match *self {
            Self::Blocked(batch_id, index) => Some((batch_id, index)),
            _ => self
                .get_receipt()
                .map(|receipt| (receipt.batch_id, receipt.index)),
        }
    }

    /// `is_own_batch` tells whether the row's instruction sent a batch.
    pub fn get_claim(&self, is_own_batch: impl Fn(BatchId) -> bool) -> Claim {
        match *self {
            Self::Unsent | Self::Unknown | Self::Unverifiable | Self::Withheld => Claim::Open,
            Self::Conflict | Self::Unconfirmed(_) => Claim::Unpaid,
            Self::Final(receipt) if !receipt.outcome.is_settled() => Claim::Rejected(receipt),
            Self::Final(receipt) if is_own_batch(receipt.batch_id) => Claim::Open,
            Self::Final(RowReceipt {
                batch_id, index, ..
            })
            | Self::Blocked(batch_id, index) => Claim::Position(batch_id, index),
        }
    }

    pub fn is_blocked(&self) -> bool {
        matches!(self, Self::Unverifiable | Self::Blocked(..))
    }

    pub fn can_be_sent(&self) -> bool {
        matches!(self, Self::Unsent | Self::Unknown)
    }
}

#[derive(Default, serde::Serialize)]
pub struct Counts {
    pub settled_count: usize,
    /// The settled rows whose references another file or command paid.
    pub already_paid_count: usize,
    pub unconfirmed_count: usize,
    /// The unconfirmed rows whose references are unused.
    #[serde(skip)]
    pub withheld_count: usize,
    pub rejected_count: usize,
    pub unknown_count: usize,
    pub unsent_count: usize,
}

impl Counts {
    pub fn new(states: &[RowState]) -> Self {
        let mut counts = Self::default();
        for state in states {
            *match state {
                RowState::Unsent => &mut counts.unsent_count,
                RowState::Unknown | RowState::Unverifiable | RowState::Blocked(..) => {
                    &mut counts.unknown_count
                }
                RowState::Unconfirmed(_) | RowState::Withheld => {
                    counts.withheld_count += usize::from(*state == RowState::Withheld);
                    &mut counts.unconfirmed_count
                }
                RowState::Final(receipt) if receipt.outcome.is_settled() => {
                    counts.already_paid_count += usize::from(receipt.is_repeated);
                    &mut counts.settled_count
                }
                RowState::Final(_) | RowState::Conflict => &mut counts.rejected_count,
            } += 1;
        }
        counts
    }

    pub fn count_final_rows(&self) -> usize {
        self.settled_count + self.unconfirmed_count + self.rejected_count
    }
}
