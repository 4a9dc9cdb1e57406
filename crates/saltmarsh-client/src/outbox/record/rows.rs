//! Rows with checksums.

use rusqlite::{Connection, params};
use saltmarsh_types::{Decode, DecodeError, Encode};

use crate::outbox::database::DatabaseError;
use crate::outbox::payment::PaymentReceipt;

pub(super) type Result<T, E = DatabaseError> = std::result::Result<T, E>;

pub(super) fn read_payment(connection: &Connection, id: u64) -> Result<PaymentReceipt> {
    read_row(
        connection,
        "SELECT checksum, data FROM payments WHERE id = ?1",
        id,
    )
}

pub(super) fn read_row<T: Decode>(connection: &Connection, sql: &str, id: u64) -> Result<T> {
    let mut statement = connection.prepare_cached(sql)?;
    let (checksum, data): (u32, Vec<u8>) =
        statement.query_row([id.cast_signed()], |row| row.try_into())?;
    if crc32fast::hash(&data) != checksum {
        return Err(DecodeError::invalid("checksum", "it differs from that of the data").into());
    }
    Ok(T::from_bytes(data)?)
}

pub(super) fn write_row(
    connection: &Connection,
    sql: &str,
    id: u64,
    value: &impl Encode,
) -> Result<()> {
    let data = value.to_bytes();
    let parameters = params![id.cast_signed(), crc32fast::hash(&data), data];
    connection.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}
