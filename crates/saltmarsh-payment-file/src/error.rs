//! Why an invocation sends no row, or no further row.

use saltmarsh_client::outbox::{BatchTag, OutboxError, PaymentReceipt};
use saltmarsh_types::{Height, Outcome};

use crate::results::format_timestamp;

/// What resolves a refusal by the duplicate check.
#[derive(Debug, thiserror::Error)]
pub enum DuplicateRemedy {
    #[error(
        "Remove the rows that are paid. If all are new payments, add --allow-duplicate; for a regular schedule, set --duplicate-window-hours below its period"
    )]
    RemoveRows,
    #[error(
        "The file lists paid rows again, and --skip-duplicates recognizes only those with a reference, so the others are compared with payments of any age. Remove the rows that are paid. If all are new payments, add --allow-duplicate"
    )]
    RemoveUnreferencedRows,
    #[error(
        "If all are new payments, add --allow-duplicate. Otherwise leave this run unfinished, because its file is registered and cannot be edited: copy the other unknown or rejected rows from its results, if it has any, and pay them with --from-results and a new --run-id"
    )]
    CopyRows,
}

#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error(
        "its run ID was registered with other payments at {}. To continue that run, restore its accounts, amounts, references and dates, and set date_order in the mapping if dates were reformatted. To correct its rejected rows, copy them from its results, and pay them with --from-results and a new --run-id. To add payments, put only those in a file with a new --run-id",
        format_timestamp(*timestamp_ms)
    )]
    OtherPayments { timestamp_ms: u64 },
    #[error(
        "another run or payment has the tag or the reference of its run ID; use another --run-id"
    )]
    RunIdCollision,
    #[error(
        "the registration of its run ID was rejected as {0}; repeat the command once that is resolved"
    )]
    RegistrationRejected(Outcome),
    #[error(
        "its run ID was in use before the end of the pruned history, which can have payments of its rows and which --accept-pruned-history does not cover; restore a backup of the payment record, or configure a validator that has the history"
    )]
    PrunedRun,
    /// The run is unregistered, and has `conflict` or `duplicate` rows.
    #[error("other payments have the references of some rows, which the results show")]
    UsedReferences,
    #[error("{} rows have the payer, payee and amount of earlier payments. {remedy}", matches.len())]
    EqualPayments {
        /// Each line number, with the payment that its row could repeat.
        matches: Vec<(usize, PaymentReceipt)>,
        remedy: DuplicateRemedy,
    },
    #[error(
        "the run with tag {run_tag} was registered with the same payments at {}, and may have paid them or be paying them. To continue it, use its --run-id, with --retry-rejected if rows were rejected. If these are new payments, add --allow-duplicate",
        format_timestamp(*timestamp_ms)
    )]
    EqualRun {
        run_tag: BatchTag,
        timestamp_ms: u64,
    },
    #[error(
        "the run with tag {run_tag} was registered at {} with the same accounts and amounts, but with other references or dates. A spreadsheet can have changed those. If these are new payments, add --allow-duplicate",
        format_timestamp(*timestamp_ms)
    )]
    SimilarRun {
        run_tag: BatchTag,
        timestamp_ms: u64,
    },
    /// Each line number, with a description of the transfer that its row could repeat.
    #[error("{} rows have the payer, payee and amount of transfers without a reference. {remedy}", errors.len())]
    EqualTransfers {
        errors: Vec<(usize, String)>,
        remedy: DuplicateRemedy,
    },
    #[error(
        "its run ID was registered at {}, and that run is unfinished. Without references or dates, the file can also be a later one with equal payments. If these are new payments, use a new --run-id. To finish the old run, add --resume-old-run",
        format_timestamp(*timestamp_ms)
    )]
    OldRun { timestamp_ms: u64 },
    #[error(
        "the duplicate check cannot read the payments up to height {gap_end}, which are pruned and can be in its window; if the rows are new payments, add --allow-duplicate"
    )]
    PrunedWindow { gap_end: Height },
    /// Each line number, with a description of the legacy payment that its row could repeat.
    #[error(
        "{} rows have the payer, payee and amount of payments from before the upgrade or the first run, which have no run ID. Remove the rows that are paid; to finish a file of an earlier release, pay the export of `saltmarsh migrate`. If all are new payments, add --allow-duplicate",
        .0.len()
    )]
    LegacyPayments(Vec<(usize, String)>),
    /// Each line number, with the reason why the outbox refuses its reference.
    #[error("release 0.1.0 or 0.2.0 may have paid the references of {} rows", .0.len())]
    LegacyReferences(Vec<(usize, String)>),
    /// Each line number, with the defect of its reference.
    #[error("some rows are invalid, because their references do not identify one payment")]
    InvalidReferences(Vec<(usize, String)>),
    #[error("other commands keep attempting the references of some rows")]
    Contention,
    #[error(transparent)]
    Outbox(#[from] OutboxError),
}

impl RunError {
    /// Returns the line number and the message of each row that caused the error.
    pub fn list_row_errors(&self) -> impl Iterator<Item = (usize, String)> {
        let matches = match self {
            Self::EqualPayments { matches, .. } => &matches[..],
            _ => &[],
        };
        let other_errors = match self {
            Self::LegacyPayments(errors)
            | Self::LegacyReferences(errors)
            | Self::InvalidReferences(errors)
            | Self::EqualTransfers { errors, .. } => &errors[..],
            _ => &[],
        };
        let errors = matches.iter().map(|(line_number, found)| {
            let message = format!(
                "batch {} paid its payer, payee and amount at {}, with reference {}",
                found.batch_id(),
                format_timestamp(found.timestamp_ms()),
                found.payment.reference
            );
            (*line_number, message)
        });
        errors.chain(other_errors.iter().cloned())
    }
}
