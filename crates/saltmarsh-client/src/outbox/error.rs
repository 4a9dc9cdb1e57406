//! The reasons why a call of the outbox has no result.

use std::path::PathBuf;

use saltmarsh_api::files::FileError;
use saltmarsh_types::{
    BatchId, BatchKey, Cursor, GUARD_WINDOW_BLOCKS, GUARD_WINDOW_REFERENCES, Height, ValidatorId,
};

use super::payment::{Payment, PaymentReceipt};
use crate::{ClientError, SubmitError, TransferReceipt};

pub type PaymentResult = Result<PaymentReceipt, OutboxError>;

/// The reason why a payment has no result. Repeating the payment is always safe.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OutboxError {
    /// The reference's result has other content. If `receipt` is `None`, another call is paying that.
    #[error("{}", describe_conflict(existing, *receipt))]
    Conflict {
        existing: Box<Payment>,
        receipt: Option<TransferReceipt>,
    },
    #[error("the nil and max UUIDs are placeholders; a payment needs a unique reference")]
    NilReference,
    #[error("paying a reference requires protocol version 3; upgrade the network's protocol")]
    ProtocolTooOld,
    #[error(
        "a deadline, message digest, original reference, linked group or hold requires protocol version 5, which the network has not reached"
    )]
    OptionsUnsupported,
    #[error("the linked group is invalid: {0}")]
    InvalidGroup(&'static str),
    #[error("the hold is invalid: {0}")]
    InvalidHold(String),
    /// The reference is not sent again until the feed proves that this hold was rejected or has expired.
    #[error("batch {} holds this reference at cursor {cursor}, and the payee's bank may have accepted it; repeat this command or call to get the result: {}", key.id, describe_read_error(cause))]
    UnresolvedHold {
        key: BatchKey,
        cursor: Cursor,
        cause: Box<Self>,
    },
    /// Some references of a linked group have a result, such as `existing`, and others do not have the same one.
    #[error(
        "the linked group was not paid, because its reference {} has the result {} in batch {}, which its other references do not share",
        existing.payment.reference, existing.receipt.outcome, existing.batch_id()
    )]
    GroupConflict { existing: Box<PaymentReceipt> },
    /// The record lacks payments up to `gap_end`, which `accepted_pruned_height` does not cover.
    #[error(
        "the validators have pruned earlier payments that the payment record lacks, up to height {gap_end}, so a reference may be paid already; restore a backup of the record, or configure a validator that has the history; if the references, or the run ID of a file, were unused up to that block, accept the gap with --accept-pruned-history {gap_end} (accepted_pruned_height)"
    )]
    HistoryPruned { gap_end: Height },
    /// Like [`Self::HistoryPruned`], but `validator` may supply the payments later.
    #[error(
        "the payment record lacks earlier payments up to height {gap_end}, and validator {validator} did not supply its blocks: {cause}; repeat the call to continue the search; if the references, or the run ID of a file, were unused up to that block, accept the gap with --accept-pruned-history {gap_end} (accepted_pruned_height)"
    )]
    HistoryUnavailable {
        gap_end: Height,
        validator: ValidatorId,
        cause: ClientError,
    },
    #[error(
        "the accepted pruned height {accepted_height} is above the latest block, {latest_height}; omit it, and use the height that the error then names"
    )]
    FutureHeight {
        accepted_height: Height,
        latest_height: Height,
    },
    /// The reference was used in the accepted pruned history, which can have changed its result.
    #[error(
        "the reference was used at height {height}, and the validators have pruned the history that shows whether it is paid; configure a validator that has the history, or check the archive"
    )]
    UncertainResult { height: Height },
    #[error("the chain counts other payments of this participant than the validators' feeds show")]
    IncompleteFeed,
    /// The validators' chain lacks a block that this client has verified, or the latest restart block. Nothing more is paid.
    #[error(
        "the validators' chain lacks the final block at height {height}, as after a restart with data loss; create a new client and outbox, and repeat the payments since the restart block"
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
    /// The payment is not sent without [`allow_duplicate`](super::PaymentRequest::allow_duplicate).
    #[error(
        "batch {batch_id} paid this payer, payee and amount without a reference, so release 0.1.0 or 0.2.0 may have paid this reference from a file; if this is a new payment, add --allow-duplicate (allow_duplicate)"
    )]
    LegacyMatch { batch_id: BatchId },
    #[error(
        "cannot read the transfers from before protocol version 3, and a validator that does not answer may be the only one that has them: {cause}; repeat the call when it answers; if the references are newer than block {gap_end}, accept the gap with --accept-pruned-history {gap_end} (accepted_pruned_height)"
    )]
    UnreferencedUnavailable { gap_end: Height, cause: ClientError },
    #[error(
        "the queue {} can have unfinished payments of an earlier release; run `saltmarsh migrate DIRECTORY` with this state directory (SALTMARSH_STATE_DIRECTORY), which exports them to DIRECTORY",
        path.display()
    )]
    UnmigratedQueue { path: PathBuf },
    /// Nothing was paid: each batch was rejected as `stale_guard`, or expired.
    #[error(
        "{batch_count} batches in a row were outdated on arrival; signing and reading other hosts' payments must take less than batch_ttl_ms and less than the guard window, which is {GUARD_WINDOW_BLOCKS} blocks, or {GUARD_WINDOW_REFERENCES} references of all participants since protocol version 5"
    )]
    OutdatedBatches { batch_count: usize },
    /// The payment was waiting for a batch of other payments, which failed with this error.
    #[error("the payment was not sent, because an earlier batch failed: {0}")]
    Aborted(Box<Self>),
    #[error("{}", describe_submit_error(.0))]
    Submit(SubmitError),
    #[error("batch {} may have executed or may still execute, and cannot be replaced: {cause}", key.id)]
    UnsignedRetry { key: BatchKey, cause: Box<Self> },
    /// A local file failed.
    #[error("{0}")]
    Record(String),
    #[error("an outbox requires a client with verify_proofs")]
    UnverifiedClient,
    /// Also the result of a panic in one of the outbox's tasks.
    #[error("the outbox was closed, and the payment may have executed or may still execute")]
    Closed,
}

impl OutboxError {
    /// Whether this error or its cause is [`Self::ChainReplaced`]. Earlier results can then be reversed.
    pub fn is_chain_replaced(&self) -> bool {
        match self {
            Self::Aborted(cause)
            | Self::UnsignedRetry { cause, .. }
            | Self::UnresolvedHold { cause, .. } => cause.is_chain_replaced(),
            Self::Submit(SubmitError::Unresolved { cause, .. } | SubmitError::NotSent(cause))
            | Self::HistoryUnavailable { cause, .. }
            | Self::UnreferencedUnavailable { cause, .. } => {
                matches!(cause, ClientError::ChainReplaced(_))
            }
            error => matches!(error, Self::ChainReplaced { .. }),
        }
    }

    /// Whether a batch with the call's payment may have executed, or may still execute. Otherwise this
    /// call paid nothing, which says nothing about earlier calls.
    pub fn may_have_executed(&self) -> bool {
        match self {
            Self::Submit(error) => error.get_unresolved_key().is_some(),
            Self::UnsignedRetry { .. }
            | Self::UnresolvedHold { .. }
            | Self::OldBatch { .. }
            | Self::Closed => true,
            _ => false,
        }
    }
}

fn describe_conflict(existing: &Payment, receipt: Option<TransferReceipt>) -> String {
    let mut content = format!(
        "{} minor units from account {} to account {}",
        existing.amount, existing.payer, existing.payee
    );
    if let Some(digest) = existing.options.message_digest {
        content += &format!(" with message_digest {digest}");
    }
    if let Some(reference) = existing.options.original_reference {
        content += &format!(" as a return of {reference}");
    }
    let (usage, remedy) = match receipt.map(|receipt| (receipt.outcome, receipt.batch_key.id)) {
        None => (format!("is being used to pay {content}"), ""),
        Some((outcome, id)) if outcome.is_settled() => {
            (format!("already paid {content} in batch {id}"), "")
        }
        Some((outcome, id)) => (
            format!("was rejected as {outcome} for {content} in batch {id}"),
            ", and a correction needs --retry-rejected (retry_payment)",
        ),
    };
    format!("its reference {usage}; another payment needs another reference{remedy}")
}

/// Omits the statement of [`SubmitError::NotSent`] that no batch was sent.
fn describe_read_error(error: &OutboxError) -> String {
    match error {
        OutboxError::Submit(SubmitError::NotSent(cause)) => cause.to_string(),
        error => error.to_string(),
    }
}

/// A batch ID does not protect a reference, so the advice of [`SubmitError::Unresolved`] does not apply.
fn describe_submit_error(error: &SubmitError) -> String {
    match error {
        SubmitError::Unresolved { key, cause } => format!(
            "the outcome of batch {} is unknown; repeat this command or call to get the result, which can also be that of another batch: {cause}",
            key.id
        ),
        error => error.to_string(),
    }
}

impl From<SubmitError> for OutboxError {
    fn from(error: SubmitError) -> Self {
        Self::Submit(error)
    }
}

impl From<FileError> for OutboxError {
    fn from(error: FileError) -> Self {
        Self::Record(error.to_string())
    }
}

impl From<ClientError> for OutboxError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::ChainReplaced(height) => Self::ChainReplaced { height },
            error => SubmitError::NotSent(error).into(),
        }
    }
}
