//! The payment record: a cache of one signer's final payments, by reference.
//!
//! The absence of a reference permits a payment, so every read verifies itself. One row, the root,
//! holds the [`Progress`] and the description of the [`Index`]. A file that mixes pages of
//! different times, as the backup of a running process can, fails a checksum and is discarded.

mod metadata;
mod rollback;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use rusqlite::{Connection, TransactionBehavior, params};
use saltmarsh_api::Cursor;
use saltmarsh_crypto::{generate_seed, hash_parts};
use saltmarsh_types::{
    Decode, DecodeError, Encode, Guard, Height, NetworkId, ParticipantId, Reader, Reference,
    impl_struct_codec,
};

use super::database::{Database, DatabaseError};
use super::index::{Entry, FINGERPRINT_BITS, FilterCache, Index};
use super::{OutboxError, PaymentReceipt};
use crate::TransferReceipt;
pub(super) use metadata::{GapScan, Metadata};
pub(super) use rollback::{PAYMENTS_PER_CHUNK, Rollback};

/// A power loss may undo the last transactions, which the chain then supplies again.
const SCHEMA: &str = "
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS root (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS payments (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS runs (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;";

const ROOT_ROW_ID: u64 = 0;
const METADATA_ROW_ID: u64 = 1;

type Result<T, E = DatabaseError> = std::result::Result<T, E>;

/// How much of the chain the record contains.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Progress {
    /// The validators have supplied the payments up to this position.
    pub position: Guard,
    /// Up to this position, no validator can have omitted a payment.
    pub confirmed: Guard,
    /// The position after which pruned payments are missing.
    pub gap_start: Option<Guard>,
    /// The last height at which pruned payments can be missing, or 0.
    pub gap_end: Height,
}

impl_struct_codec!(Progress {
    position,
    confirmed,
    gap_start,
    gap_end
});

impl Encode for PaymentReceipt {
    fn encode(&self, output: &mut Vec<u8>) {
        self.payment.encode(output);
        self.receipt.batch_key.encode(output);
        self.receipt.index.encode(output);
        self.receipt.cursor.height.encode(output);
        self.receipt.cursor.index.encode(output);
        self.receipt.timestamp_ms.encode(output);
        self.receipt.outcome.encode(output);
    }
}

impl Decode for PaymentReceipt {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            payment: reader.read()?,
            receipt: TransferReceipt {
                batch_key: reader.read()?,
                index: reader.read()?,
                cursor: Cursor {
                    height: reader.read()?,
                    index: reader.read()?,
                },
                timestamp_ms: reader.read()?,
                outcome: reader.read()?,
            },
            is_repeated: true,
        })
    }
}

/// The network and the signer whose payments a record has.
pub(super) type Owner = (NetworkId, ParticipantId);

/// The record at one time.
pub(super) struct Snapshot {
    /// All payments of each requested reference.
    pub results: Vec<Vec<PaymentReceipt>>,
    pub progress: Progress,
    pub metadata: Metadata,
    /// Differs after the record was created again.
    pub salt: [u8; 32],
}

/// One connection to the record. Its methods block.
pub(super) struct Record {
    database: Database,
    owner: Owner,
    filters: FilterCache,
}

impl Record {
    pub fn new(path: PathBuf, owner: Owner) -> Self {
        Self {
            database: Database::new(path, SCHEMA),
            owner,
            filters: FilterCache::default(),
        }
    }

    pub fn find_payments(&mut self, references: &[Reference]) -> Result<Snapshot, OutboxError> {
        self.run_transaction(
            TransactionBehavior::Deferred,
            |connection, root, filters| {
                let results = references.iter().map(|reference| {
                    let fingerprint = root.compute_fingerprint(reference);
                    let mut results = root.read_payments(connection, filters, fingerprint)?;
                    results.retain(|result| result.payment.reference == *reference);
                    Ok(results)
                });
                Ok(Snapshot {
                    results: results.collect::<Result<_>>()?,
                    progress: root.progress,
                    metadata: std::mem::take(&mut root.metadata),
                    salt: root.salt,
                })
            },
        )
    }

    /// Adds those of `payments` that the record lacks, and edits the root, atomically.
    pub fn add_payments(
        &mut self,
        payments: &[PaymentReceipt],
        edit_root: impl Fn(&mut Progress, &mut Metadata),
    ) -> Result<(), OutboxError> {
        self.run_transaction(
            TransactionBehavior::Immediate,
            |connection, root, filters| {
                root.insert_payments(connection, filters, payments)?;
                edit_root(&mut root.progress, &mut root.metadata);
                root.write_rows(connection)
            },
        )
    }

    /// Starts again with an empty record if the file is corrupt or has another owner.
    fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        run_queries: impl Fn(&Connection, &mut Root, &mut FilterCache) -> Result<T>,
    ) -> Result<T, OutboxError> {
        let result = self.database.run_transaction(behavior, |connection| {
            let mut root = Root::read_rows(connection, self.owner)?;
            self.filters.retain_runs(&root.index);
            run_queries(connection, &mut root, &mut self.filters)
        });
        result.map_err(|error| error.add_path(&self.database.path))
    }
}

struct Root {
    owner: Owner,
    /// Keeps the parties that choose references from filling one bucket.
    salt: [u8; 32],
    payment_count: u64,
    progress: Progress,
    index: Index,
    /// It has a row of its own, because release 0.3.0 would discard a record with a longer root.
    metadata: Metadata,
}

impl Encode for Root {
    fn encode(&self, output: &mut Vec<u8>) {
        self.owner.0.encode(output);
        self.owner.1.encode(output);
        self.salt.encode(output);
        self.payment_count.encode(output);
        self.progress.encode(output);
        self.index.encode(output);
    }
}

impl Decode for Root {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            owner: (reader.read()?, reader.read()?),
            salt: reader.read()?,
            payment_count: reader.read()?,
            progress: reader.read()?,
            index: reader.read()?,
            metadata: Metadata::default(),
        })
    }
}

impl Root {
    fn generate(owner: Owner) -> Self {
        Self {
            owner,
            salt: generate_seed(),
            payment_count: 0,
            progress: Progress::default(),
            index: Index::default(),
            metadata: Metadata {
                is_anchored: true,
                ..Metadata::default()
            },
        }
    }

    fn read_rows(connection: &Connection, owner: Owner) -> Result<Self> {
        let sql = "SELECT checksum, data FROM root WHERE id = ?1";
        let mut statement = connection.prepare_cached("SELECT count(*) FROM root")?;
        let row_count: u32 = statement.query_row([], |row| row.get(0))?;
        if row_count == 0 {
            return Ok(Self::generate(owner));
        }
        let mut root: Self = read_row(connection, sql, ROOT_ROW_ID)?;
        if root.owner != owner {
            return Err(DecodeError::invalid("owner", "it is another network or signer").into());
        }
        if row_count > 1 {
            root.metadata = read_row(connection, sql, METADATA_ROW_ID)?;
            if root.metadata.root_checksum != crc32fast::hash(&root.to_bytes()) {
                root.metadata.is_anchored = false;
                root.metadata.import_ids.clear();
            }
        }
        Ok(root)
    }

    fn write_rows(&mut self, connection: &Connection) -> Result<()> {
        let sql = "REPLACE INTO root VALUES (?1, ?2, ?3)";
        self.metadata.root_checksum = crc32fast::hash(&self.to_bytes());
        write_row(connection, sql, ROOT_ROW_ID, self)?;
        write_row(connection, sql, METADATA_ROW_ID, &self.metadata)
    }

    fn compute_fingerprint(&self, reference: &Reference) -> u64 {
        let digest = hash_parts(&[&self.salt, reference.0.as_bytes()]);
        u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])) % (1 << FINGERPRINT_BITS)
    }

    /// Returns the payments that have `fingerprint`.
    fn read_payments(
        &self,
        connection: &Connection,
        filters: &mut FilterCache,
        fingerprint: u64,
    ) -> Result<Vec<PaymentReceipt>> {
        let entries = self.index.find_entries(connection, filters, fingerprint)?;
        let payments = entries.into_iter().map(|entry| {
            let row = read_payment(connection, entry.payment_id)?;
            if self.compute_fingerprint(&row.payment.reference) != fingerprint {
                return Err(DecodeError::invalid("payment", "it differs from the index").into());
            }
            Ok(row)
        });
        payments.collect()
    }

    fn insert_payments(
        &mut self,
        connection: &Connection,
        filters: &mut FilterCache,
        payments: &[PaymentReceipt],
    ) -> Result<()> {
        let mut insertions = Vec::from_iter(payments.iter().map(|payment| {
            (
                self.compute_fingerprint(&payment.payment.reference),
                payment,
            )
        }));
        insertions.sort_by_key(|&(fingerprint, _)| fingerprint);
        let mut entries = Vec::with_capacity(payments.len());
        for group in insertions.chunk_by(|left, right| left.0 == right.0) {
            let mut stored = self.read_payments(connection, filters, group[0].0)?;
            for &(fingerprint, payment) in group {
                if stored
                    .iter()
                    .any(|row| (row.payment, row.receipt) == (payment.payment, payment.receipt))
                {
                    continue;
                }
                let sql = "REPLACE INTO payments VALUES (?1, ?2, ?3)";
                write_row(connection, sql, self.payment_count, payment)?;
                stored.push(*payment);
                entries.push(Entry {
                    fingerprint,
                    payment_id: self.payment_count,
                });
                self.payment_count += 1;
            }
        }
        self.index.insert_entries(connection, entries)
    }
}

fn read_payment(connection: &Connection, id: u64) -> Result<PaymentReceipt> {
    read_row(
        connection,
        "SELECT checksum, data FROM payments WHERE id = ?1",
        id,
    )
}

fn read_row<T: Decode>(connection: &Connection, sql: &str, id: u64) -> Result<T> {
    let mut statement = connection.prepare_cached(sql)?;
    let (checksum, data): (u32, Vec<u8>) =
        statement.query_row([id.cast_signed()], |row| row.try_into())?;
    if crc32fast::hash(&data) != checksum {
        return Err(DecodeError::invalid("checksum", "it differs from that of the data").into());
    }
    Ok(T::from_bytes(data)?)
}

fn write_row(connection: &Connection, sql: &str, id: u64, value: &impl Encode) -> Result<()> {
    let data = value.to_bytes();
    let parameters = params![id.cast_signed(), crc32fast::hash(&data), data];
    connection.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}
