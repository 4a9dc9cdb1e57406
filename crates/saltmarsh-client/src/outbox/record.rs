//! The payment record: a cache of one signer's final payments, by reference.
//!
//! The absence of a reference permits a payment, so every read verifies itself. One row, the root,
//! holds the [`Progress`] and the checksum of each bucket of a hash index. A file that mixes pages of
//! different times, as the backup of a running process can, fails a checksum and is discarded.

use std::path::PathBuf;

use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};
use saltmarsh_api::Cursor;
use saltmarsh_crypto::{generate_seed, hash_parts};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Decode, DecodeError, Encode, Guard, Height, NetworkId, ParticipantId, Reader, Reference,
    impl_struct_codec,
};

use super::database::{Database, DatabaseError};
use super::{OutboxError, PaymentReceipt};
use crate::TransferReceipt;

/// A power loss may undo the last transactions, which the chain then supplies again.
const SCHEMA: &str = "
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS root (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS payments (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS buckets (id INTEGER PRIMARY KEY, data BLOB) STRICT;";
/// The number of buckets doubles when their mean length would exceed this.
const MAX_MEAN_BUCKET_ENTRIES: u64 = 128;
const FINGERPRINT_BYTES: usize = 7;
/// A bucket's entry is a reference's fingerprint, then the ID of a row of `payments`.
const ENTRY_BYTES: usize = 12;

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

/// One connection to the record. Its methods block.
pub(super) struct Record {
    database: Database,
    owner: Owner,
    /// The last root that was read, with its checksum.
    cached_root: Option<(u32, Root)>,
}

impl Record {
    pub fn new(path: PathBuf, owner: Owner) -> Self {
        Self {
            database: Database::new(path, SCHEMA),
            owner,
            cached_root: None,
        }
    }

    /// Returns the result of each of `references`, and the progress, from one snapshot.
    pub fn find_payments(
        &mut self,
        references: &[Reference],
    ) -> Result<(Vec<Option<PaymentReceipt>>, Progress), OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root| {
            let results = references.iter().map(|reference| {
                let fingerprint = root.compute_fingerprint(reference);
                let bucket = root.read_bucket(connection, root.get_bucket_index(fingerprint))?;
                let mut results = root.read_payments(connection, &bucket, fingerprint)?;
                results.retain(|result| result.payment.reference == *reference);
                Ok(PaymentReceipt::select_result(results))
            });
            Ok((results.collect::<Result<_>>()?, root.progress))
        })
    }

    /// Adds those of `payments` that the record lacks, and edits the progress, atomically.
    pub fn add_payments(
        &mut self,
        payments: &[PaymentReceipt],
        edit_progress: impl Fn(&mut Progress),
    ) -> Result<(), OutboxError> {
        let result = self.run_transaction(TransactionBehavior::Immediate, |connection, root| {
            root.insert_payments(connection, payments)?;
            edit_progress(&mut root.progress);
            write_row(connection, "REPLACE INTO root VALUES (?1, ?2, ?3)", 0, root)
        });
        self.cached_root = None;
        result
    }

    /// Starts again with an empty record if the file is corrupt or has another owner.
    fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        run_queries: impl Fn(&Connection, &mut Root) -> Result<T>,
    ) -> Result<T, OutboxError> {
        let mut run_attempt = |database: &mut Database| {
            database.run_transaction(behavior, |connection| {
                let mut statement = connection.prepare_cached("SELECT checksum FROM root")?;
                let checksum = statement.query_row([], |row| row.get(0)).optional()?;
                let mut root = match (checksum, self.cached_root.take()) {
                    (None, _) => Root::generate(self.owner),
                    (Some(checksum), Some((cached, root))) if checksum == cached => root,
                    _ => read_row(
                        connection,
                        "SELECT checksum, data FROM root WHERE id = ?1",
                        0,
                    )?,
                };
                if root.owner != self.owner {
                    return Err(
                        DecodeError::invalid("owner", "it is another network or signer").into(),
                    );
                }
                let value = run_queries(connection, &mut root)?;
                self.cached_root = checksum.zip(Some(root));
                Ok(value)
            })
        };
        let database = &mut self.database;
        let result = match run_attempt(database) {
            Err(error) if error.is_corruption() => {
                database.discard_file().and_then(|()| run_attempt(database))
            }
            result => result,
        };
        result.map_err(|error| error.add_path(&database.path))
    }
}

struct Root {
    owner: Owner,
    /// Keeps the parties that choose references from filling one bucket.
    salt: [u8; 32],
    payment_count: u64,
    progress: Progress,
    /// Its length is a power of two.
    bucket_checksums: Vec<u32>,
}

impl Encode for Root {
    fn encode(&self, output: &mut Vec<u8>) {
        self.owner.0.encode(output);
        self.owner.1.encode(output);
        self.salt.encode(output);
        self.payment_count.encode(output);
        self.progress.encode(output);
        write_list(output, &self.bucket_checksums);
    }
}

impl Decode for Root {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            owner: (reader.read()?, reader.read()?),
            salt: reader.read()?,
            payment_count: reader.read()?,
            progress: reader.read()?,
            bucket_checksums: reader.read_list("bucket count", u32::MAX as usize)?,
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
            bucket_checksums: vec![crc32fast::hash(&[])],
        }
    }

    fn compute_fingerprint(&self, reference: &Reference) -> u64 {
        decode_integer(&hash_parts(&[&self.salt, reference.0.as_bytes()]).0[..FINGERPRINT_BYTES])
    }

    fn get_bucket_index(&self, fingerprint: u64) -> usize {
        fingerprint as usize & (self.bucket_checksums.len() - 1)
    }

    fn read_bucket(&self, connection: &Connection, index: usize) -> Result<Vec<u8>> {
        let mut statement = connection.prepare_cached("SELECT data FROM buckets WHERE id = ?1")?;
        let bucket = statement
            .query_row([index as i64], |row| row.get(0))
            .optional()?;
        verify_checksum(bucket.unwrap_or_default(), self.bucket_checksums[index])
    }

    fn write_bucket(&mut self, connection: &Connection, index: usize, bucket: &[u8]) -> Result<()> {
        self.bucket_checksums[index] = crc32fast::hash(bucket);
        let mut statement = connection.prepare_cached("REPLACE INTO buckets VALUES (?1, ?2)")?;
        statement.execute(params![index as i64, bucket])?;
        Ok(())
    }

    /// Returns the payments in `bucket` that have `fingerprint`.
    fn read_payments(
        &self,
        connection: &Connection,
        bucket: &[u8],
        fingerprint: u64,
    ) -> Result<Vec<PaymentReceipt>> {
        let entries = bucket.as_chunks().0.iter();
        let matches = entries.filter(|entry| get_fingerprint(entry) == fingerprint);
        let payments = matches.map(|entry| {
            let sql = "SELECT checksum, data FROM payments WHERE id = ?1";
            let row: PaymentReceipt =
                read_row(connection, sql, decode_integer(&entry[FINGERPRINT_BYTES..]))?;
            if self.compute_fingerprint(&row.payment.reference) != fingerprint {
                return Err(DecodeError::invalid("payment", "it differs from the index").into());
            }
            Ok(row)
        });
        payments.collect()
    }

    /// Writes each affected bucket once, in the order of the file.
    fn insert_payments(
        &mut self,
        connection: &Connection,
        payments: &[PaymentReceipt],
    ) -> Result<()> {
        let total_count = self.payment_count + payments.len() as u64;
        while total_count > self.bucket_checksums.len() as u64 * MAX_MEAN_BUCKET_ENTRIES {
            self.split_buckets(connection)?;
        }
        let mut insertions = Vec::from_iter(payments.iter().map(|payment| {
            let fingerprint = self.compute_fingerprint(&payment.payment.reference);
            (self.get_bucket_index(fingerprint), fingerprint, payment)
        }));
        insertions.sort_unstable_by_key(|&(index, ..)| index);
        for group in insertions.chunk_by(|left, right| left.0 == right.0) {
            let (index, ..) = group[0];
            let mut bucket = self.read_bucket(connection, index)?;
            for &(_, fingerprint, payment) in group {
                let stored = self.read_payments(connection, &bucket, fingerprint)?;
                if stored
                    .iter()
                    .any(|row| (row.payment, row.receipt) == (payment.payment, payment.receipt))
                {
                    continue;
                }
                let sql = "REPLACE INTO payments VALUES (?1, ?2, ?3)";
                write_row(connection, sql, self.payment_count, payment)?;
                bucket.extend(&fingerprint.to_le_bytes()[..FINGERPRINT_BYTES]);
                bucket.extend(&self.payment_count.to_le_bytes()[..ENTRY_BYTES - FINGERPRINT_BYTES]);
                self.payment_count += 1;
            }
            self.write_bucket(connection, index, &bucket)?;
        }
        Ok(())
    }

    fn split_buckets(&mut self, connection: &Connection) -> Result<()> {
        let old_count = self.bucket_checksums.len();
        self.bucket_checksums.resize(2 * old_count, 0);
        for index in 0..old_count {
            let bucket = self.read_bucket(connection, index)?;
            let entries = bucket.as_chunks().0.iter().copied();
            let (retained, moved): (Vec<_>, Vec<_>) =
                entries.partition(|entry| self.get_bucket_index(get_fingerprint(entry)) == index);
            self.write_bucket(connection, index, retained.as_flattened())?;
            self.write_bucket(connection, index + old_count, moved.as_flattened())?;
        }
        Ok(())
    }
}

#[inline]
fn get_fingerprint(entry: &[u8; ENTRY_BYTES]) -> u64 {
    decode_integer(&entry[..FINGERPRINT_BYTES])
}

/// Decodes at most 8 little-endian `bytes`.
#[inline]
fn decode_integer(bytes: &[u8]) -> u64 {
    let mut padded = [0; 8];
    padded[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(padded)
}

fn verify_checksum(data: Vec<u8>, expected: u32) -> Result<Vec<u8>> {
    if crc32fast::hash(&data) != expected {
        return Err(DecodeError::invalid("checksum", "it differs from that of the data").into());
    }
    Ok(data)
}

fn read_row<T: Decode>(connection: &Connection, sql: &str, id: u64) -> Result<T> {
    let mut statement = connection.prepare_cached(sql)?;
    let (checksum, data) = statement.query_row([id.cast_signed()], |row| row.try_into())?;
    Ok(T::from_bytes(verify_checksum(data, checksum)?)?)
}

fn write_row(connection: &Connection, sql: &str, id: u64, value: &impl Encode) -> Result<()> {
    let data = value.to_bytes();
    let parameters = params![id.cast_signed(), crc32fast::hash(&data), data];
    connection.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}
