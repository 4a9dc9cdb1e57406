//! Imports the batches that releases 0.1.0 and 0.2.0 stored in a journal.
//!
//! Those releases sent most rows without a reference, so the chain cannot recognize them. Each such
//! transfer is imported under its row's generated reference, and under the values of the row's columns.
//! A UUID or an `EndToEndId` becomes a reference. Any other value can be a reference under some mapping,
//! so it becomes an [alias](saltmarsh_client::outbox::Payment::derive_alias), which can only refuse a payment.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use saltmarsh_client::outbox::{OldTransfer, Outbox, OutboxError, PaymentReceipt};
use saltmarsh_client::{TransferReceipt, parse_reference};
use saltmarsh_types::{Reference, Transfer};

use super::generated::generate_reference;
use super::journal::{Contents, StoredBatch, Version};
use super::rows::{
    Claim, OldFile, OldRow, Rejection, build_payment, find_end_to_end_column,
    parse_ignored_reference,
};
use crate::input::check_reference;

/// Waits until each batch of `contents` is final or expired, imports its payments, and updates the
/// claims of its rows in `file`. The outbox blocks the references of a batch that stays unresolved.
/// `file` has no rows if they are unknown.
pub async fn import_batches(
    outbox: &Outbox,
    contents: &Contents,
    version: &Version,
    file: &mut OldFile,
) -> Result<()> {
    let mut expired_ids = contents.expired_ids.clone();
    for &batch_id in &expired_ids {
        outbox.legacy().release_batch(batch_id).await?;
    }
    let (mut used_keys, mut receipts) = (HashSet::new(), Vec::new());
    for stored in &contents.batches {
        let (key, transfers) = (
            stored.batch.key(),
            list_transfers(stored, version, file, &mut used_keys)?,
        );
        let execution = match &stored.execution {
            Some(execution) => {
                receipts.extend(
                    transfers
                        .iter()
                        .filter_map(|old| old.find_settlement(execution)),
                );
                Some(execution.clone())
            }
            None => match outbox.legacy().resolve_batch(transfers).await {
                Ok(None) => {
                    expired_ids.insert(key.id);
                    continue;
                }
                Err(OutboxError::OldBatch { .. }) => None,
                result => result?,
            },
        };
        for (index, transfer) in stored.batch.transfers().iter().enumerate() {
            let row_index = stored.row_indexes[index];
            let Some(row) = (file.rows.get_mut(row_index)).filter(|row| is_sent_as(row, transfer))
            else {
                continue;
            };
            if transfer.reference.is_none() {
                row.payment.reference = generate_reference(version.first_reference, row_index);
            }
            let receipt =
                (execution.as_ref()).map(|execution| TransferReceipt::new(key, execution, index));
            row.claim = match receipt.map(|receipt| receipt.outcome) {
                Some(outcome) if !outcome.is_settled() => Claim::Rejected(Rejection {
                    batch_id: key.id,
                    outcome,
                }),
                _ => Claim::Sent(key.id),
            };
        }
    }
    for row in &mut file.rows {
        if matches!(row.claim, Claim::Sent(batch_id) if expired_ids.contains(&batch_id)) {
            row.claim = Claim::Open;
        }
    }
    import_receipts(outbox, receipts).await
}

async fn import_receipts(outbox: &Outbox, receipts: Vec<PaymentReceipt>) -> Result<()> {
    /// Bounds the time for which one import locks the record.
    const MAX_RECEIPTS_PER_IMPORT: usize = 100_000;
    for chunk in receipts.chunks(MAX_RECEIPTS_PER_IMPORT) {
        outbox.import_payments(chunk.to_vec()).await?;
    }
    Ok(())
}

/// A file with references can have been replaced by a later version, which has other rows.
fn is_sent_as(row: &OldRow, transfer: &Transfer) -> bool {
    row.payment
        == build_payment(
            transfer,
            transfer.reference.unwrap_or(row.payment.reference),
        )
}

/// Returns each transfer of `stored` once for each key that identifies it. A reference that is in
/// `used_keys` already becomes an alias.
fn list_transfers(
    stored: &StoredBatch,
    version: &Version,
    file: &OldFile,
    used_keys: &mut HashSet<Reference>,
) -> Result<Vec<OldTransfer>> {
    let end_to_end_column = file
        .detail_names
        .as_deref()
        .and_then(find_end_to_end_column);
    let mut transfers = Vec::new();
    let rows = stored.batch.transfers().iter().zip(&stored.row_indexes);
    for (index, (transfer, &row_index)) in (0..).zip(rows) {
        let generated = generate_reference(version.first_reference, row_index);
        let mut keys = vec![transfer.reference.unwrap_or(generated)];
        if transfer.reference.is_none() && file.detail_names.is_some() {
            let row = file
                .rows
                .get(row_index)
                .filter(|row| is_sent_as(row, transfer));
            ensure!(
                row.is_some(),
                "batch {} differs from the rows of the file",
                stored.batch.key().id
            );
            let candidates = row
                .into_iter()
                .flat_map(|row| list_candidates(row, end_to_end_column));
            for (reference, is_certain) in candidates.filter(|candidate| candidate.0 != generated) {
                let alias = build_payment(transfer, reference).derive_alias();
                let mut choices = is_certain.then_some(reference).into_iter().chain([alias]);
                keys.extend(choices.find(|&key| used_keys.insert(key)));
            }
            // A second key tells the duplicate check that the row's values are known.
            if keys.len() == 1 {
                keys.push(build_payment(transfer, generated).derive_alias());
            }
        }
        transfers.extend(keys.into_iter().map(|key| OldTransfer {
            batch_key: stored.batch.key(),
            batch_digest: stored.batch.digest(),
            index,
            payment: build_payment(transfer, key),
        }));
    }
    Ok(transfers)
}

/// Returns each value that can be the reference of `row`, and whether it is one without a mapping.
fn list_candidates(
    row: &OldRow,
    end_to_end_column: Option<usize>,
) -> impl Iterator<Item = (Reference, bool)> {
    let values = row.details.iter().enumerate().map(move |(column, value)| {
        let is_certain = value.parse::<Reference>().is_ok()
            || (Some(column) == end_to_end_column && parse_ignored_reference(value).is_some());
        (parse_reference(value), is_certain)
    });
    values
        .chain([(row.payment.reference, true)])
        .filter(|(reference, _)| check_reference(*reference).is_ok())
}
