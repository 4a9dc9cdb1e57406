//! The payment record: a cache of one signer's final payments, by reference.
//!
//! The absence of a reference permits a payment, so every read verifies itself. One row, the root,
//! holds the [`Progress`] and the description of the [`Index`]. A file that mixes pages of
//! different times, as the backup of a running process can, fails a checksum and is discarded.

mod contents;
mod metadata;
mod rollback;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use rusqlite::{Connection, TransactionBehavior};
use saltmarsh_api::Cursor;
use saltmarsh_crypto::{generate_seed, hash_parts};
use saltmarsh_types::{
    Decode, DecodeError, Encode, Guard, Height, NetworkId, ParticipantId, Reader, Reference,
    ValidatorId, impl_struct_codec,
};

use super::anchor::Anchor;
use super::database::Database;
use super::error::OutboxError;
use super::index::{Entry, FINGERPRINT_BITS, FilterCache, Index};
use super::payment::PaymentReceipt;
use contents::ContentIndex;
pub(super) use contents::ContentSearch;
pub(super) use metadata::{GapScan, Metadata};
pub(super) use rollback::{BlockListing, PAYMENTS_PER_CHUNK, Rollback};
use rows::{Result, read_payment, read_row, write_row};

/// Each transaction is synced, because the validators may have pruned its payments after a power loss.
const SCHEMA: &str = "
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS root (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS payments (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS runs (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS summaries (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS registrations (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;
    CREATE TABLE IF NOT EXISTS restarts (id INTEGER PRIMARY KEY, checksum INTEGER, data BLOB) STRICT;";

const ROOT_ROW_ID: u64 = 0;
const METADATA_ROW_ID: u64 = 1;
const CONTENTS_ROW_ID: u64 = 2;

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

impl Progress {
    /// Whether the count of `confirmed` includes the gap's payments. Earlier releases record a gap
    /// without moving `confirmed`.
    pub fn is_gap_counted(&self) -> bool {
        self.confirmed.height >= self.gap_end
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

/// The state of the record in the transaction of a search.
pub(super) struct SearchState {
    pub progress: Progress,
    /// `None` unless [`Metadata::is_anchored`].
    pub tips: Option<BTreeSet<Anchor>>,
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

    /// Replaces the matches of `search` with those of the record.
    pub fn search_contents(
        &mut self,
        search: &mut ContentSearch,
    ) -> Result<SearchState, OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root, _| {
            // The matches of an earlier search may be reversed.
            search.matches.clear();
            root.contents
                .search_payments(connection, root.payment_count, search)?;
            Ok(root.get_search_state())
        })
    }

    pub fn list_registrations(
        &mut self,
    ) -> Result<(Vec<PaymentReceipt>, SearchState), OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root, _| {
            let registrations = root
                .contents
                .list_registrations(connection, root.payment_count)?;
            Ok((registrations, root.get_search_state()))
        })
    }

    /// Returns the payments for which `is_match` holds.
    pub fn list_payments(
        &mut self,
        is_match: impl Fn(&PaymentReceipt) -> bool,
    ) -> Result<(Vec<PaymentReceipt>, SearchState), OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root, _| {
            let mut payments = Vec::new();
            root.contents
                .visit_payments(connection, root.payment_count, Height(0), |payment| {
                    payments.extend(Some(payment).filter(&is_match));
                })?;
            Ok((payments, root.get_search_state()))
        })
    }

    /// Adds those of `payments` that the record lacks, and edits the root, atomically. Returns the
    /// number of added payments.
    pub fn add_payments(
        &mut self,
        payments: &[PaymentReceipt],
        edit_root: impl Fn(&mut Progress, &mut Metadata),
    ) -> Result<u64, OutboxError> {
        self.run_transaction(
            TransactionBehavior::Immediate,
            |connection, root, filters| {
                let previous_count = root.payment_count;
                root.insert_payments(connection, filters, payments)?;
                edit_root(&mut root.progress, &mut root.metadata);
                root.write_rows(connection)?;
                Ok(root.payment_count - previous_count)
            },
        )
    }

    /// Returns the position's count without the stored payments above `height`, or `None` if the
    /// position is below `height`.
    pub fn count_payments_until(&mut self, height: Height) -> Result<Option<u64>, OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root, _| {
            let position = root.progress.position;
            let later = root.list_cursors(connection, &(height.next()..=position.height))?;
            let count = position.reference_count.saturating_sub(later.len() as u64);
            Ok((position.height >= height).then_some(count))
        })
    }

    /// Passes the cursors of the payments above `start_height` to `edit_root`, atomically.
    pub fn edit_root<T>(
        &mut self,
        start_height: Height,
        edit_root: impl Fn(&mut Progress, &mut Metadata, Vec<Cursor>) -> T,
    ) -> Result<T, OutboxError> {
        self.run_transaction(TransactionBehavior::Immediate, |connection, root, _| {
            let cursors =
                root.list_cursors(connection, &(start_height.next()..=Height(u64::MAX)))?;
            let result = edit_root(&mut root.progress, &mut root.metadata, cursors);
            root.write_rows(connection).map(|()| result)
        })
    }

    /// Replaces the scan of `validator`. Does nothing if the record was created again after the scan
    /// began, and so has another `salt`.
    pub fn store_gap_scan(
        &mut self,
        validator: ValidatorId,
        scan: Option<GapScan>,
        salt: [u8; 32],
    ) -> Result<(), OutboxError> {
        self.run_transaction(TransactionBehavior::Immediate, |connection, root, _| {
            if root.salt != salt {
                return Ok(());
            }
            let scans = &mut root.metadata.gap_scans;
            scans.retain(|other| other.validator != validator);
            scans.extend(scan);
            root.write_rows(connection)
        })
    }

    /// Starts again with an empty record if the file is corrupt or has another owner.
    fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        mut run_queries: impl FnMut(&Connection, &mut Root, &mut FilterCache) -> Result<T>,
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
    /// It has a row of its own, which release 0.4.0 neither reads nor updates.
    contents: ContentIndex,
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
            contents: ContentIndex::default(),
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
            contents: ContentIndex::default(),
        }
    }

    fn read_rows(connection: &Connection, owner: Owner) -> Result<Self> {
        let sql = "SELECT checksum, data FROM root WHERE id = ?1";
        let mut statement = connection.prepare_cached("SELECT id FROM root")?;
        let row_ids = statement.query_map([], |row| row.get(0).map(i64::cast_unsigned))?;
        let row_ids = row_ids.collect::<Result<Vec<_>, _>>()?;
        if row_ids.is_empty() {
            return Ok(Self::generate(owner));
        }
        let mut root: Self = read_row(connection, sql, ROOT_ROW_ID)?;
        if root.owner != owner {
            return Err(DecodeError::invalid("owner", "it is another network or signer").into());
        }
        let root_checksum = crc32fast::hash(&root.to_bytes());
        if row_ids.contains(&METADATA_ROW_ID) {
            root.metadata = read_row(connection, sql, METADATA_ROW_ID)?;
            if root.metadata.root_checksum != root_checksum {
                root.metadata.is_anchored = false;
                root.metadata.import_ids.clear();
            }
        }
        if row_ids.contains(&CONTENTS_ROW_ID) {
            let contents: ContentIndex = read_row(connection, sql, CONTENTS_ROW_ID)?;
            if contents.root_checksum == root_checksum {
                root.contents = contents;
            }
        }
        Ok(root)
    }

    fn get_search_state(&self) -> SearchState {
        SearchState {
            progress: self.progress,
            tips: (self.metadata.is_anchored).then(|| self.metadata.tips.clone()),
        }
    }

    fn write_rows(&mut self, connection: &Connection) -> Result<()> {
        let sql = "REPLACE INTO root VALUES (?1, ?2, ?3)";
        self.metadata.root_checksum = crc32fast::hash(&self.to_bytes());
        self.contents.root_checksum = self.metadata.root_checksum;
        self.contents
            .add_summaries(connection, self.payment_count)?;
        write_row(connection, sql, ROOT_ROW_ID, self)?;
        write_row(connection, sql, CONTENTS_ROW_ID, &self.contents)?;
        write_row(connection, sql, METADATA_ROW_ID, &self.metadata)
    }

    /// An import can store a transfer under several references, but each cursor is listed once.
    fn list_cursors(
        &self,
        connection: &Connection,
        heights: &RangeInclusive<Height>,
    ) -> Result<Vec<Cursor>> {
        let mut cursors = Vec::new();
        self.contents.visit_payments(
            connection,
            self.payment_count,
            *heights.start(),
            |payment| {
                cursors.extend(
                    Some(payment.receipt.cursor).filter(|cursor| heights.contains(&cursor.height)),
                );
            },
        )?;
        cursors.sort_unstable();
        cursors.dedup();
        Ok(cursors)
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
