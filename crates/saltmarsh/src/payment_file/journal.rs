//! The durable record of the batches that were signed for a payment file.
//!
//! Invariant: a batch is sent only after the commit of its record. A commit syncs the appended
//! records, then overwrites and syncs the header, which lies within one disk sector and holds
//! their length and checksum. An interrupted append is thus distinguishable from damage: bytes
//! beyond that length are ignored, and any change within it is an error.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::Read;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use saltmarsh_api::Execution;
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_types::{
    Batch, BatchId, Decode, Digest, Encode, NetworkId, ParticipantId, impl_struct_codec, json,
};
use serde::{Deserialize, Serialize};

/// Part of the format: batch `i` has the rows from `i * ROWS_PER_BATCH`.
pub const ROWS_PER_BATCH: usize = 1000;
const MAGIC: [u8; 8] = *b"SM1:PAYJ";
const HEADER_BYTES: usize = 88;

/// The payments that a journal belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Identity {
    pub network_id: NetworkId,
    pub participant: ParticipantId,
    /// Covers the transfers and their order, but not the file's formatting.
    pub payments_digest: Digest,
}

impl_struct_codec!(Identity {
    network_id,
    participant,
    payments_digest
});

struct Header {
    magic: [u8; 8],
    identity: Identity,
    records_size_bytes: u64,
    records_checksum: u32,
}

impl_struct_codec!(Header {
    magic,
    identity,
    records_size_bytes,
    records_checksum
});

/// One line of JSON.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Signed {
        batch_index: usize,
        batch_id: BatchId,
        #[serde(with = "json::hex_bytes")]
        encoding: Bytes,
    },
    Expired {
        batch_index: usize,
    },
    Final {
        batch_index: usize,
        batch_id: BatchId,
        execution: Execution,
    },
}

impl Record {
    pub fn from_batch(batch_index: usize, batch: &Batch) -> Self {
        Self::Signed {
            batch_index,
            batch_id: batch.key().id,
            encoding: batch.encoding().clone(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum BatchState {
    /// No batch with these rows has executed or can execute.
    Unsent,
    /// The batch may have executed, or may still execute.
    Signed(BatchId),
    Final(BatchId, Execution),
}

/// Holds an exclusive lock on the file until it is dropped.
pub struct Journal {
    path: PathBuf,
    file: File,
    identity: Identity,
    records_size_bytes: u64,
    checksum: crc32fast::Hasher,
    uncommitted_records: Vec<u8>,
    states: Vec<BatchState>,
    batch_ids: HashSet<BatchId>,
}

impl Journal {
    /// Locks and replays the journal at `path`, or creates it.
    pub fn open(path: &Path, identity: Identity, row_count: usize) -> Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)
            .with_context(|| format!("cannot open {}", path.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "another process is paying this file and has locked {}",
                path.display()
            ),
            result => result.with_context(|| format!("cannot lock {}", path.display()))?,
        }
        let mut journal = Self {
            path: path.into(),
            file,
            identity,
            records_size_bytes: 0,
            checksum: crc32fast::Hasher::new(),
            uncommitted_records: Vec::new(),
            states: vec![BatchState::Unsent; row_count.div_ceil(ROWS_PER_BATCH)],
            batch_ids: HashSet::new(),
        };
        // With this prefix, a zeroed length and checksum do not describe an empty journal.
        journal.checksum.update(&MAGIC);
        if journal.file.metadata()?.len() > 0 {
            let describe_damage = || {
                format!(
                    "the journal {} is damaged, so any row may be paid already; compare the rows with `saltmarsh statement`",
                    path.display()
                )
            };
            let header = read_header(&journal.file).with_context(describe_damage)?;
            journal.check_identity(header.identity)?;
            journal
                .replay_records(&header)
                .with_context(describe_damage)?;
        }
        // A killed process may have left its last header in the page cache only.
        journal.commit_records()?;
        sync_parent_directory(path)?;
        Ok(journal)
    }

    pub fn read_identity(path: &Path) -> Result<Identity> {
        Ok(read_header(&File::open(path)?)?.identity)
    }

    fn check_identity(&self, recorded: Identity) -> Result<()> {
        let (
            path,
            Identity {
                network_id,
                participant,
                payments_digest,
            },
        ) = (self.path.display(), recorded);
        ensure!(
            (network_id, participant) == (self.identity.network_id, self.identity.participant),
            "{path} belongs to participant {participant} of network {network_id}; use that configuration"
        );
        ensure!(
            payments_digest == self.identity.payments_digest,
            "the payments or their order changed after {path} was created, and the original rows may be paid already. \
             To resume, restore the original rows, which the results file lists. \
             Put only new or corrected payments in a file with another name"
        );
        Ok(())
    }

    fn replay_records(&mut self, header: &Header) -> Result<()> {
        let mut records = Vec::new();
        (&self.file)
            .take(header.records_size_bytes)
            .read_to_end(&mut records)?;
        self.records_size_bytes = records.len() as u64;
        self.checksum.update(&records);
        ensure!(
            self.records_size_bytes == header.records_size_bytes
                && self.checksum.clone().finalize() == header.records_checksum,
            "the length or checksum of its records differs from the header"
        );
        serde_json::Deserializer::from_slice(&records)
            .into_iter()
            .try_for_each(|record| self.apply_record(record?))
    }

    fn apply_record(&mut self, record: Record) -> Result<()> {
        let (Record::Signed { batch_index, .. }
        | Record::Expired { batch_index }
        | Record::Final { batch_index, .. }) = record;
        self.states[batch_index] = match (self.states.get(batch_index), record) {
            (Some(BatchState::Unsent), Record::Signed { batch_id, .. }) => {
                self.batch_ids.insert(batch_id);
                BatchState::Signed(batch_id)
            }
            (Some(BatchState::Signed(_)), Record::Expired { .. }) => BatchState::Unsent,
            (
                Some(BatchState::Signed(_)),
                Record::Final {
                    batch_id,
                    execution,
                    ..
                },
            ) => BatchState::Final(batch_id, execution),
            _ => bail!("a record of batch_index {batch_index} is out of sequence"),
        };
        Ok(())
    }

    /// Applies `record`, which is durable after the next [`Self::commit_records`].
    pub fn append_record(&mut self, record: Record) -> Result<()> {
        serde_json::to_writer(&mut self.uncommitted_records, &record)?;
        self.uncommitted_records.push(b'\n');
        self.apply_record(record)
    }

    /// After an error, the caller must neither send a batch nor commit again.
    pub fn commit_records(&mut self) -> Result<()> {
        let records = &self.uncommitted_records;
        let offset = HEADER_BYTES as u64 + self.records_size_bytes;
        self.records_size_bytes += records.len() as u64;
        self.checksum.update(records);
        let header = Header {
            magic: MAGIC,
            identity: self.identity,
            records_size_bytes: self.records_size_bytes,
            records_checksum: self.checksum.clone().finalize(),
        };
        if !records.is_empty() {
            self.write_durably(records, offset)?;
        }
        self.write_durably(&header.to_bytes(), 0)?;
        self.uncommitted_records.clear();
        Ok(())
    }

    /// Whether [`Self::states`] are durable.
    pub fn is_committed(&self) -> bool {
        self.uncommitted_records.is_empty()
    }

    fn write_durably(&self, contents: &[u8], offset: u64) -> Result<()> {
        self.file
            .write_all_at(contents, offset)
            .and_then(|()| self.file.sync_data())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// One state per batch.
    pub fn states(&self) -> &[BatchState] {
        &self.states
    }

    pub fn has_batch(&self, batch_id: &BatchId) -> bool {
        self.batch_ids.contains(batch_id)
    }
}

fn read_header(mut file: &File) -> Result<Header> {
    let mut encoding = vec![0; HEADER_BYTES];
    file.read_exact(&mut encoding)?;
    let header = Header::from_bytes(encoding)?;
    ensure!(header.magic == MAGIC, "its format is unknown");
    Ok(header)
}
