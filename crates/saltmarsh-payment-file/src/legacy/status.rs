//! Decides the status of each old row from its claim and the payment record.

use std::collections::HashMap;

use anyhow::Result;
use saltmarsh_client::outbox::{Outbox, OutboxError, PaymentReceipt, PaymentRequest, RecordStatus};
use saltmarsh_types::BatchId;

use super::journal::Version;
use super::rows::{Claim, OldRow, Rejection};

/// Bounds the time for which one lookup locks the record.
pub const LOOKUP_ROW_COUNT: usize = 10_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Rejected,
    /// Another file or command paid the reference with equal content.
    Duplicate,
    /// Another payment has the reference.
    Conflict,
    /// The row may be paid, and is not exported.
    Unknown,
    /// The row has no result, but can repeat another payment. It is not exported.
    Withheld,
    /// The row has no result, and is exported.
    Remaining,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::Rejected => "rejected",
            Self::Duplicate => "duplicate",
            Self::Conflict => "conflict",
            Self::Unknown => "unknown",
            Self::Withheld => "withheld",
            Self::Remaining => "remaining",
        }
    }
}

pub struct Verdict {
    pub status: Status,
    pub reason: String,
    pub batch_id: Option<BatchId>,
}

impl Verdict {
    pub fn new(status: Status, reason: impl ToString, batch_id: Option<BatchId>) -> Self {
        Self {
            status,
            reason: reason.to_string(),
            batch_id,
        }
    }
}

/// Returns one verdict for each of `rows`, which are those of `version`.
pub async fn decide_verdicts(
    outbox: &Outbox,
    record: &RecordStatus,
    rows: &[OldRow],
    version: &Version,
) -> Result<Vec<Verdict>> {
    let unreferenced = outbox.legacy().load_unreferenced_transfers().await?;
    let (mut verdicts, mut exported_references) = (Vec::new(), HashMap::new());
    let is_unreferenced = |row: &OldRow, batch_id| {
        let mut transfers = unreferenced
            .get(&row.payment.content())
            .into_iter()
            .flatten();
        transfers.any(|old| old.batch_id == batch_id)
    };
    for chunk in rows.chunks(LOOKUP_ROW_COUNT) {
        let references = Vec::from_iter(chunk.iter().map(|row| row.payment.reference));
        let attempts = outbox.list_attempts(record, &references).await?;
        verdicts.extend(chunk.iter().zip(attempts).map(|(row, attempts)| {
            find_result(row, &attempts, version).unwrap_or_else(|| match row.claim {
                Claim::Sent(batch_id) if is_unreferenced(row, batch_id) => {
                    Verdict::new(Status::Settled, "", Some(batch_id))
                }
                Claim::Sent(batch_id) => Verdict::new(
                    Status::Unknown,
                    "its batch is unresolved, pruned or reversed",
                    Some(batch_id),
                ),
                Claim::Unpaid => {
                    Verdict::new(Status::Conflict, "another payment had its reference", None)
                }
                _ if record
                    .gap_end
                    .is_some_and(|height| version.can_have_batch_at(height)) =>
                {
                    Verdict::new(Status::Unknown, "a pruned block can have its payment", None)
                }
                _ => Verdict::new(Status::Remaining, "", None),
            })
        }));
    }

    let indexes = Vec::from_iter(
        (0..rows.len()).filter(|&index| verdicts[index].status == Status::Remaining),
    );
    for chunk in indexes.chunks(LOOKUP_ROW_COUNT) {
        let requests = Vec::from_iter(chunk.iter().map(|&index| PaymentRequest {
            allow_duplicate: true,
            ..rows[index].payment.into()
        }));
        for (&index, refusal) in chunk
            .iter()
            .zip(outbox.legacy().check_payments(&requests).await?)
        {
            let first_index = *exported_references
                .entry(rows[index].payment.reference)
                .or_insert(index);
            verdicts[index] = match refusal {
                Some(error @ OutboxError::ImportedAlias { key }) => {
                    Verdict::new(Status::Duplicate, error, Some(key.id))
                }
                Some(error) => Verdict::new(Status::Unknown, error, None),
                None if first_index != index => {
                    Verdict::new(Status::Conflict, "an earlier row has its reference", None)
                }
                None => continue,
            };
        }
    }
    Ok(verdicts)
}

/// `attempts` are those of the row's reference, in the order of the chain.
fn find_result(row: &OldRow, attempts: &[PaymentReceipt], version: &Version) -> Option<Verdict> {
    let judge_settlement = |paid: &PaymentReceipt| {
        let is_own = match row.claim {
            Claim::Open => version.can_have_sent(paid.batch_id(), paid.height()),
            Claim::Queued(height) => paid.height() > height,
            claim => claim == Claim::Sent(paid.batch_id()),
        };
        let status = match (paid.payment.is_same_payment(&row.payment), is_own) {
            (false, _) => Status::Conflict,
            (true, false) => Status::Duplicate,
            (true, true) => Status::Settled,
        };
        Verdict::new(status, "", Some(paid.batch_id()))
    };
    // Releases 0.1.0 and 0.2.0 could settle a reference repeatedly, so the best match counts.
    let settlements = attempts.iter().filter(|attempt| attempt.is_settled());
    if let Some(verdict) = (settlements.map(judge_settlement)).min_by_key(|verdict| verdict.status)
    {
        return Some(verdict);
    }
    // An earlier rejection is that of another file or call, which this row retries.
    let previous_height = match row.claim {
        Claim::Queued(height) => height,
        _ => version.previous_height,
    };
    let is_own = |attempt: &&PaymentReceipt| {
        attempt.payment == row.payment && attempt.height() > previous_height
    };
    let Rejection { batch_id, outcome } = match (row.claim, attempts.iter().rfind(is_own)) {
        (Claim::Rejected(rejection), _) => rejection,
        (_, attempt) => attempt.map(|attempt| Rejection {
            batch_id: attempt.batch_id(),
            outcome: attempt.receipt.outcome,
        })?,
    };
    Some(Verdict::new(Status::Rejected, outcome, Some(batch_id)))
}
