//! A row's state, which is a function of the attempts that the chain has for its reference.

use saltmarsh_client::outbox::{BatchTag, Payment, PaymentReceipt};
use saltmarsh_client::{HoldOutcome, TransferReceipt};
use saltmarsh_types::{BatchId, TransferOptions};
use serde::Serialize;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RowState {
    /// The row is to be sent. The attempt is valid only while the reference's latest rejection, by
    /// any run or command, is `rejected_batch_id`.
    Open { rejected_batch_id: Option<BatchId> },
    /// This run paid the row.
    Settled(TransferReceipt),
    /// This run's latest attempt was rejected, and the reference is unpaid.
    Rejected(TransferReceipt),
    /// Another run or command paid the reference with equal content.
    Duplicate(TransferReceipt),
    /// The reference settled with other content.
    Conflict(TransferReceipt),
}

impl RowState {
    pub const UNATTEMPTED: Self = Self::Open {
        rejected_batch_id: None,
    };

    /// `attempts` are those of the payment's reference, in the order of the chain. The run's rejection
    /// in `retried_batch_id` leaves the row open.
    pub fn from_attempts(
        payment: Payment,
        run_tag: BatchTag,
        attempts: &[PaymentReceipt],
        retried_batch_id: Option<BatchId>,
    ) -> Self {
        let is_own =
            |found: &PaymentReceipt| found.payment == payment && found.batch_tag() == run_tag;
        if let Some(found) = attempts.iter().find(|found| found.is_settled()) {
            // An export cannot state options, so its row matches a payment with any.
            let is_equal = found.payment.is_same_payment(&payment)
                || found.payment.with_options(TransferOptions::NONE) == payment;
            return match (is_own(found), is_equal) {
                (true, _) => Self::Settled(found.receipt),
                (false, true) => Self::Duplicate(get_settlement(found)),
                (false, false) => Self::Conflict(get_settlement(found)),
            };
        }
        match attempts.iter().rfind(|found| is_own(found)) {
            Some(found) if Some(found.batch_id()) != retried_batch_id => {
                Self::Rejected(found.receipt)
            }
            _ => Self::Open {
                rejected_batch_id: attempts.last().map(PaymentReceipt::batch_id),
            },
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open { .. })
    }

    pub fn get_receipt(&self) -> Option<&TransferReceipt> {
        match self {
            Self::Open { .. } => None,
            Self::Settled(receipt)
            | Self::Rejected(receipt)
            | Self::Duplicate(receipt)
            | Self::Conflict(receipt) => Some(receipt),
        }
    }

    /// Once a run is registered, any host can have a batch with an open row in flight.
    pub fn get_status(&self, is_registered: bool) -> &'static str {
        match self {
            Self::Open { .. } if is_registered => "unknown",
            Self::Open { .. } => "unsent",
            Self::Settled(_) => "settled",
            Self::Rejected(_) => "rejected",
            Self::Duplicate(_) => "duplicate",
            Self::Conflict(_) => "conflict",
        }
    }
}

/// Returns the receipt that proves the payment of `found`, which has settled.
pub(crate) fn get_settlement(found: &PaymentReceipt) -> TransferReceipt {
    match found.hold_outcome {
        Some(HoldOutcome::Accepted(acceptance)) => acceptance,
        _ => found.receipt,
    }
}

/// The number of rows with each status.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct RowCounts {
    pub settled_count: usize,
    pub rejected_count: usize,
    pub duplicate_count: usize,
    pub conflict_count: usize,
    pub unknown_count: usize,
    pub unsent_count: usize,
}

impl RowCounts {
    pub(crate) fn new<'a>(
        states: impl IntoIterator<Item = &'a RowState>,
        is_registered: bool,
    ) -> Self {
        let mut counts = Self::default();
        for state in states {
            *match state {
                RowState::Open { .. } if is_registered => &mut counts.unknown_count,
                RowState::Open { .. } => &mut counts.unsent_count,
                RowState::Settled(_) => &mut counts.settled_count,
                RowState::Rejected(_) => &mut counts.rejected_count,
                RowState::Duplicate(_) => &mut counts.duplicate_count,
                RowState::Conflict(_) => &mut counts.conflict_count,
            } += 1;
        }
        counts
    }

    /// Whether other payments have the references of rows, beyond what `skip_duplicates` permits.
    pub fn has_used_references(&self, skip_duplicates: bool) -> bool {
        self.conflict_count > 0 || (self.duplicate_count > 0 && !skip_duplicates)
    }

    pub fn count_paid_rows(&self) -> usize {
        self.settled_count + self.duplicate_count
    }
}

#[cfg(test)]
mod tests;
