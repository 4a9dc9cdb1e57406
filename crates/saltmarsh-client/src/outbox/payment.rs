//! Payments, their results and the outbox's errors.

use saltmarsh_api::FeedEntry;
use saltmarsh_api::files::FileError;
use saltmarsh_types::{
    AccountId, BatchKey, GUARD_WINDOW_BLOCKS, Height, Reference, Transfer, ValidatorId,
    impl_struct_codec,
};

use crate::{ClientError, SubmitError, TransferReceipt, parse_reference};

/// A transfer with the reference that identifies it among its signer's payments.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub reference: Reference,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: u64,
}

impl_struct_codec!(Payment {
    reference,
    payer,
    payee,
    amount
});

impl Payment {
    /// Returns `None` if `transfer` has no reference.
    pub fn from_transfer(transfer: Transfer) -> Option<Self> {
        Some(Self {
            reference: transfer.reference?,
            payer: transfer.payer,
            payee: transfer.payee,
            amount: transfer.amount,
        })
    }

    /// Returns the key under which [`Outbox::import_payments`](super::Outbox::import_payments) stores a
    /// transfer whose row had this reference in a column that may not hold references.
    pub fn derive_alias(&self) -> Reference {
        let Self {
            reference,
            payer,
            payee,
            amount,
        } = self;
        parse_reference(&format!("\0{reference} {payer} {payee} {amount}"))
    }
}

impl From<Payment> for Transfer {
    fn from(payment: Payment) -> Self {
        Self {
            payer: payment.payer,
            payee: payment.payee,
            amount: payment.amount,
            reference: Some(payment.reference),
        }
    }
}

/// The final result of a payment. After a rejection, its reference can be used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use = "a final payment moved funds only if its outcome is `Settled`"]
pub struct PaymentReceipt {
    pub payment: Payment,
    pub receipt: TransferReceipt,
    /// Whether this is the result of another call, process or host.
    pub is_repeated: bool,
}

impl PaymentReceipt {
    /// Returns `None` if `entry` has no reference or was rejected by a guard rule.
    pub(super) fn from_entry(entry: &FeedEntry) -> Option<Self> {
        (!entry.outcome.is_guard_rejection()).then_some(Self {
            payment: Payment::from_transfer(entry.to_transfer())?,
            receipt: TransferReceipt {
                batch_key: BatchKey {
                    id: entry.batch_id,
                    participant: entry.participant,
                },
                index: entry.transfer_index,
                cursor: entry.cursor,
                timestamp_ms: entry.timestamp_ms,
                outcome: entry.outcome,
            },
            is_repeated: true,
        })
    }

    pub(super) fn height(&self) -> Height {
        self.receipt.cursor.height
    }

    /// Returns the first settled one of a reference's `results`, or else the last rejected one.
    pub(super) fn select_result(results: impl IntoIterator<Item = Self>) -> Option<Self> {
        results.into_iter().reduce(|left, right| {
            let (earlier, later) = match left.receipt.cursor < right.receipt.cursor {
                true => (left, right),
                false => (right, left),
            };
            if earlier.receipt.outcome.is_settled() {
                earlier
            } else {
                later
            }
        })
    }
}

pub type PaymentResult = Result<PaymentReceipt, OutboxError>;

/// The reason why a payment has no result. Repeating the payment is always safe.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OutboxError {
    /// Terminal: other content has settled under the reference, or is pending if `receipt` is `None`.
    #[error(
        "its reference {} {} minor units from account {} to account {}{}; another payment needs another reference",
        if receipt.is_some() { "already paid" } else { "is being used to pay" },
        existing.amount, existing.payer, existing.payee,
        receipt.map(|receipt| format!(" in batch {}", receipt.batch_key.id)).unwrap_or_default()
    )]
    Conflict {
        existing: Payment,
        receipt: Option<TransferReceipt>,
    },
    /// Terminal: nothing was sent.
    #[error("the nil and max UUIDs are placeholders; a payment needs a unique reference")]
    NilReference,
    /// Terminal: the payment was not sent, because its reference cannot be checked.
    #[error(
        "the validators have pruned earlier payments that the payment record lacks, so the reference may be paid already; restore a backup of the record, configure a validator that has the history, or accept the pruned history"
    )]
    HistoryPruned,
    /// Nothing was sent. Unlike [`Self::HistoryPruned`], it leaves no gap in the record.
    #[error(
        "validator {validator} claims blocks that others have pruned and that can have earlier payments, but did not supply them; try again later, or omit its endpoint if that lasts: {cause}"
    )]
    HistoryUnavailable {
        validator: ValidatorId,
        cause: ClientError,
    },
    #[error("the chain counts other payments of this participant than the validators' feeds show")]
    IncompleteFeed,
    /// The validators' chain lacks a block that this client has verified. Nothing more is paid.
    #[error(
        "the network has reversed the final block at height {height}, as a restart with data loss does; create a new client and outbox, and repeat the payments since the restart block"
    )]
    ChainReplaced { height: Height },
    /// Terminal: the payment was not sent, because release 0.2.0 may have paid its reference.
    #[error("batch {} of an earlier release has this reference, and its outcome is unknown: {reason}", key.id)]
    OldBatch { key: BatchKey, reason: String },
    /// Terminal: the payment is not sent, because the record has its [alias](Payment::derive_alias).
    #[error(
        "batch {} of an earlier release's payment file has this payer, payee and amount, from a row with this reference in one of its columns; another payment needs another reference",
        key.id
    )]
    ImportedAlias { key: BatchKey },
    /// Terminal: the stored payment is not sent. Its rejection may have been reported elsewhere.
    #[error(
        "batch {} has a rejection of this payment, and a restart or a wrong clock hides whether that was before or after the payment was stored; repeat the payment if it is still due",
        key.id
    )]
    UnorderedRejection { key: BatchKey },
    /// Nothing was paid: each batch was rejected as `stale_guard`, or expired.
    #[error(
        "{batch_count} batches in a row were outdated on arrival; signing and reading other hosts' payments must take less than {GUARD_WINDOW_BLOCKS} blocks and less than batch_ttl_ms"
    )]
    OutdatedBatches { batch_count: usize },
    /// Occurs as the cause of [`Self::Pending`].
    #[error(
        "block time is constant at {timestamp_ms} ms, so a batch of an ended process can still make a resumed payment that equals an imported row; the outbox waits until that batch has executed or expired"
    )]
    ConstantBlockTime { timestamp_ms: u64 },
    /// A durable outbox retains the payment, and keeps trying to pay it.
    #[error("the payment is stored and will be retried: {0}")]
    Pending(Box<Self>),
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error("batch {} may have executed or may still execute, and cannot be replaced: {cause}", key.id)]
    UnsignedRetry {
        key: BatchKey,
        cause: Box<SubmitError>,
    },
    /// A local file failed. A durable outbox may have sent the payment nevertheless.
    #[error("{0}")]
    Record(String),
    #[error("an outbox requires a client with verify_proofs")]
    UnverifiedClient,
    /// Also the result of a panic in one of the outbox's tasks.
    #[error("the outbox was closed, and the payment may have executed or may still execute")]
    Closed,
}

impl From<FileError> for OutboxError {
    fn from(error: FileError) -> Self {
        Self::Record(error.to_string())
    }
}

impl From<ClientError> for OutboxError {
    fn from(error: ClientError) -> Self {
        SubmitError::NotSent(error).into()
    }
}
