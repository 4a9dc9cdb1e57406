//! Imports the payment record of release 0.2.0.
//!
//! The chain has the same payments unless it is pruned. A batch without a result in that record has
//! no guard and may still execute, so it is awaited before anything is paid.

use std::path::Path;

use rusqlite::{Connection, Row};
use saltmarsh_api::Cursor;
use saltmarsh_types::{
    AccountId, BatchId, BatchKey, Decode, Height, Outcome, ParticipantId, Reference,
};

use super::database::DatabaseError;
use super::follower::Follower;
use super::history::History;
use super::{OutboxError, Payment, PaymentReceipt, run_blocking};
use crate::{Participant, SubmitError, TransferReceipt};

/// Release 0.2.0 refuses a record with this version, and so cannot repeat a newer payment.
const MIGRATED_VERSION: i64 = 2;
/// Bounds the memory of the import.
const PAYMENTS_PER_TRANSACTION: usize = 1 << 18;

/// Imports the record at `path` if it exists, unless that is done.
pub(super) async fn migrate_record(
    path: &Path,
    participant: &Participant,
    follower: &Follower,
) -> Result<(), OutboxError> {
    let (path, signer) = (path.to_owned(), participant.id());
    let source_path = path.clone();
    let Some((connection, ids)) = run_blocking(move || {
        open_record(&source_path).map_err(|error| error.add_path(&source_path))
    })
    .await?
    else {
        return Ok(());
    };
    let client = participant.client();
    for id in ids {
        let valid_until_ms = *client.genesis().parameters().get_validity_range(&id).end();
        if client.get_certified_time_ms().await? <= valid_until_ms
            && let Err(SubmitError::Unresolved { cause, .. } | SubmitError::Refused { cause, .. }) =
                client
                    .wait_for_batch(BatchKey {
                        id,
                        participant: signer,
                    })
                    .await
        {
            return Err(cause.into());
        }
    }
    follower
        .access_history(move |history, log_start| {
            import_payments(&connection, &path, signer, history, log_start)
        })
        .await
}

/// Also returns the IDs of the batches without a result.
fn open_record(path: &Path) -> Result<Option<(Connection, Vec<BatchId>)>, DatabaseError> {
    if !path.exists() {
        return Ok(None);
    }
    let connection = Connection::open(path)?;
    let list_ids = || {
        let version: i64 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if version >= MIGRATED_VERSION {
            return Ok(None);
        }
        let mut statement = connection.prepare("SELECT id FROM batches WHERE outcomes IS NULL")?;
        let ids = statement.query_and_then([], |row| decode_column(row, "id"))?;
        ids.collect::<Result<Vec<_>, DatabaseError>>().map(Some)
    };
    match list_ids() {
        // The chain replaces a truncated record.
        Err(error) if error.is_corruption() => Ok(None),
        result => Ok(result?.map(|ids| (connection, ids))),
    }
}

fn import_payments(
    connection: &Connection,
    path: &Path,
    signer: ParticipantId,
    history: &History,
    log_start: Height,
) -> Result<(), OutboxError> {
    let add_path = |error: rusqlite::Error| DatabaseError::from(error).add_path(path);
    let sql = "SELECT * FROM payments JOIN batches ON number = batch_number
               WHERE substr(outcomes, transfer_index + 1, 1) = x'00'";
    let mut statement = connection.prepare(sql).map_err(add_path)?;
    let mut rows = statement
        .query_and_then([], |row| read_payment(row, signer))
        .map_err(add_path)?
        .peekable();
    while rows.peek().is_some() {
        let mut payments = Vec::new();
        for row in rows.by_ref().take(PAYMENTS_PER_TRANSACTION) {
            match row {
                Err(error) if error.is_corruption() => {}
                row => payments.push(row.map_err(|error| error.add_path(path))?),
            }
        }
        history.edit_record(&payments, log_start, |_| {})?;
    }
    connection
        .pragma_update(None, "user_version", MIGRATED_VERSION)
        .map_err(add_path)
}

fn decode_column<T: Decode>(row: &Row<'_>, name: &str) -> Result<T, DatabaseError> {
    Ok(T::from_bytes(row.get::<_, Vec<u8>>(name)?)?)
}

fn read_payment(
    row: &Row<'_>,
    participant: ParticipantId,
) -> Result<PaymentReceipt, DatabaseError> {
    let read_unsigned = |name| row.get(name).map(i64::cast_unsigned);
    let index: u16 = row.get("transfer_index")?;
    Ok(PaymentReceipt {
        payment: Payment {
            reference: decode_column::<Reference>(row, "reference")?,
            payer: AccountId(row.get("payer")?),
            payee: AccountId(row.get("payee")?),
            amount: read_unsigned("amount")?,
        },
        receipt: TransferReceipt {
            batch_key: BatchKey {
                id: decode_column(row, "id")?,
                participant,
            },
            index,
            cursor: Cursor {
                height: Height(read_unsigned("height")?),
                index: index.saturating_add(row.get("first_index")?),
            },
            timestamp_ms: read_unsigned("timestamp_ms")?,
            outcome: Outcome::Settled,
        },
        is_repeated: true,
    })
}
