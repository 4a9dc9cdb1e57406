//! Converts the payment record of release 0.2.0 to files of the [`ImportDirectory`].

use std::path::Path;

use rusqlite::Row;
use saltmarsh_api::Cursor;
use saltmarsh_types::{AccountId, BatchKey, Decode, Height, Outcome, ParticipantId, Reference};

use super::old_batches::{BATCH_EXTENSION, OldTransfer};
use crate::TransferReceipt;
use crate::outbox::database::{DatabaseError, DatabaseLock};
use crate::outbox::error::OutboxError;
use crate::outbox::history::PAYMENTS_EXTENSION;
use crate::outbox::imports::ImportDirectory;
use crate::outbox::payment::{Payment, PaymentReceipt};
use crate::outbox::record::PAYMENTS_PER_CHUNK;

/// Release 0.2.0 refuses a record with this version, and so cannot repeat a newer payment. Release
/// 0.3.0 set version 2 without converting the batches that had no result.
const MIGRATED_VERSION: i64 = 3;

/// Converts the record at `path` if it exists, unless that is done. Returns whether it did. It blocks.
pub(super) fn migrate_record(
    path: &Path,
    directory: &ImportDirectory,
    accept_pruned_history: bool,
) -> Result<bool, OutboxError> {
    match convert_record(path, directory) {
        Err(error) if error.is_corruption() && accept_pruned_history => {
            Err(OutboxError::Record(format!(
                "{}; it may have payments that the validators have pruned, so restore it, or move it to another directory",
                error.add_path(path)
            )))
        }
        // The chain supplies the remaining payments, or the outbox fails with `HistoryPruned`.
        Err(error) if error.is_corruption() => Ok(true),
        result => result.map_err(|error| error.add_path(path)),
    }
}

fn convert_record(path: &Path, directory: &ImportDirectory) -> Result<bool, DatabaseError> {
    if !path.try_exists()? {
        return Ok(false);
    }
    let lock = DatabaseLock::acquire(path)?;
    let (connection, signer) = (lock.open_connection()?, directory.owner.1);
    let version: i64 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if version == MIGRATED_VERSION {
        return Ok(false);
    }
    let select_payments = |condition| {
        connection.prepare(&format!(
            "SELECT * FROM payments JOIN batches ON number = batch_number WHERE {condition}"
        ))
    };
    let transfers = select_payments("outcomes IS NULL ORDER BY number")?
        .query_and_then([], |row| read_transfer(row, signer))?
        .collect::<Result<Vec<_>, _>>()?;
    for batch in transfers.chunk_by(|left, right| left.batch_key == right.batch_key) {
        directory.write_items(BATCH_EXTENSION, batch)?;
    }
    let mut statement = select_payments("substr(outcomes, transfer_index + 1, 1) = x'00'")?;
    let mut rows = statement
        .query_and_then([], |row| read_payment(row, signer))?
        .peekable();
    while rows.peek().is_some() {
        let chunk = rows.by_ref().take(PAYMENTS_PER_CHUNK);
        directory.write_items(PAYMENTS_EXTENSION, &chunk.collect::<Result<Vec<_>, _>>()?)?;
    }
    connection.pragma_update(None, "user_version", MIGRATED_VERSION)?;
    Ok(true)
}

fn decode_column<T: Decode>(row: &Row<'_>, name: &str) -> Result<T, DatabaseError> {
    Ok(T::from_bytes(row.get::<_, Vec<u8>>(name)?)?)
}

fn read_transfer(row: &Row<'_>, participant: ParticipantId) -> Result<OldTransfer, DatabaseError> {
    Ok(OldTransfer {
        batch_key: BatchKey {
            id: decode_column(row, "id")?,
            participant,
        },
        batch_digest: decode_column(row, "digest")?,
        index: row.get("transfer_index")?,
        payment: Payment {
            reference: decode_column::<Reference>(row, "reference")?,
            payer: AccountId(row.get("payer")?),
            payee: AccountId(row.get("payee")?),
            amount: row.get("amount").map(i64::cast_unsigned)?,
            options: Default::default(),
        },
    })
}

fn read_payment(
    row: &Row<'_>,
    participant: ParticipantId,
) -> Result<PaymentReceipt, DatabaseError> {
    let read_unsigned = |name| row.get(name).map(i64::cast_unsigned);
    let transfer = read_transfer(row, participant)?;
    Ok(PaymentReceipt {
        payment: transfer.payment,
        receipt: TransferReceipt {
            batch_key: transfer.batch_key,
            index: transfer.index,
            cursor: Cursor {
                height: Height(read_unsigned("height")?),
                index: transfer.index.saturating_add(row.get("first_index")?),
            },
            timestamp_ms: read_unsigned("timestamp_ms")?,
            outcome: Outcome::Settled,
        },
        hold_outcome: None,
        is_repeated: true,
    })
}
