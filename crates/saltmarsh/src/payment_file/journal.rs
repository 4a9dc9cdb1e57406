//! The file `NAME.csv.journal`, which ties a payment file to its [`Instruction`].
//!
//! A commit syncs the appended record, then overwrites and syncs the header, which lies within one
//! disk sector and holds the length and checksum of all records. An interrupted append is thus
//! distinguishable from damage: bytes beyond that length are ignored, and any change within it is
//! an error.

use std::fs::{File, TryLockError};
use std::io::{Read, Seek};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::Participant;
use saltmarsh_types::{
    Decode, Digest, Encode, Height, NetworkId, ParticipantId, Reference, impl_struct_codec,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::file::{PaymentFile, compute_unordered_digest};
use super::old_batches::{BatchRecord, OldBatches};

const JOURNAL_EXTENSION: &str = "journal";
/// Three times the largest journal of an earlier release.
const MAX_RECORDS_BYTES: u64 = 1 << 30;
const MAGIC: [u8; 8] = *b"SM1:PAYJ";
const HEADER_BYTES: usize = 88;

/// The payments for which a journal was created.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Identity {
    pub network_id: NetworkId,
    pub participant: ParticipantId,
    pub payments_digest: Digest,
}

impl_struct_codec!(Identity {
    network_id,
    participant,
    payments_digest
});

impl Identity {
    fn belongs_to(&self, participant: &Participant) -> bool {
        self.participant == participant.id()
            && self.network_id == *participant.client().genesis().network_id()
    }
}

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

impl Header {
    fn new(identity: Identity) -> Self {
        Self {
            magic: MAGIC,
            identity,
            records_size_bytes: 0,
            // With this prefix, a zeroed length and checksum do not describe an empty journal.
            records_checksum: crc32fast::hash(&MAGIC),
        }
    }

    fn add_records(&mut self, records: &[u8]) {
        let mut checksum = crc32fast::Hasher::new_with_initial(self.records_checksum);
        checksum.update(records);
        self.records_checksum = checksum.finalize();
        self.records_size_bytes += records.len() as u64;
    }
}

/// The decision to pay a file. It is committed before any row is sent, and never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    /// A row without a reference gets this random one plus its index.
    first_reference: Reference,
    pub has_generated_references: bool,
    pub payments_digest: Digest,
    pub unordered_digest: Digest,
    pub details_digest: Digest,
    /// The latest execution date of a row, as Unix time, or 0.
    pub max_execution_time_ms: u64,
    /// Receipts up to this height come from other files and commands.
    pub previous_height: Height,
}

impl Instruction {
    pub fn new(file: &PaymentFile, previous_height: Height) -> Self {
        let seed = saltmarsh_crypto::generate_seed();
        // Consecutive references are adjacent in the outbox's index.
        let bytes = std::array::from_fn(|index| if index < 13 { seed[index] } else { 0 });
        Self {
            first_reference: Reference(uuid::Builder::from_custom_bytes(bytes).into_uuid()),
            has_generated_references: file.count_references() < file.transfers.len(),
            payments_digest: file.compute_digest(),
            unordered_digest: compute_unordered_digest(&file.transfers),
            details_digest: file.compute_details_digest(),
            max_execution_time_ms: file.execution_times_ms.iter().copied().max().unwrap_or(0),
            previous_height,
        }
    }

    pub fn get_reference(&self, file: &PaymentFile, row_index: usize) -> Reference {
        let generated = Uuid::from_u128(self.first_reference.0.as_u128() | row_index as u128);
        file.transfers[row_index]
            .reference
            .unwrap_or(Reference(generated))
    }
}

/// One line of JSON. Earlier releases refuse a journal with an instruction.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Instruction(Instruction),
    #[serde(untagged)]
    Batch(BatchRecord),
}

pub struct Contents {
    pub identity: Identity,
    pub instruction: Option<Instruction>,
    pub old_batches: OldBatches,
}

impl Contents {
    fn new(identity: Identity) -> Self {
        Self {
            identity,
            instruction: None,
            old_batches: OldBatches::default(),
        }
    }

    fn apply_record(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Instruction(instruction) => self.instruction = Some(instruction),
            Record::Batch(record) => self.old_batches.apply_record(record)?,
        }
        Ok(())
    }

    /// Whether the journal is that of the transfers in `file`.
    pub fn matches_file(&self, file: &PaymentFile) -> bool {
        let digest = self.identity.payments_digest;
        match self.instruction {
            Some(instruction) => instruction.payments_digest == file.compute_digest(),
            None => digest == file.compute_digest() || digest == file.compute_unreferenced_digest(),
        }
    }

    /// Whether the outbox recognizes each payment without this journal.
    pub fn has_only_own_references(&self) -> bool {
        let mut transfers = self.old_batches.list_transfers();
        transfers.all(|transfer| transfer.reference.is_some())
            && self
                .instruction
                .is_none_or(|instruction| !instruction.has_generated_references)
    }
}

/// Reads the committed records of a journal. It needs no lock, because they never change.
pub struct JournalReader {
    file: File,
    header: Header,
}

impl JournalReader {
    pub fn open(path: &Path) -> Result<Self> {
        Self::new(File::open(path)?)
    }

    fn new(mut file: File) -> Result<Self> {
        let mut encoding = vec![0; HEADER_BYTES];
        file.rewind()?;
        file.read_exact(&mut encoding)?;
        let header = Header::from_bytes(encoding)?;
        ensure!(header.magic == MAGIC, "its format is unknown");
        Ok(Self { file, header })
    }

    pub fn identity(&self) -> Identity {
        self.header.identity
    }

    pub fn records_size_bytes(&self) -> u64 {
        self.header.records_size_bytes
    }

    /// Returns a digest that changes with each commit.
    pub fn compute_digest(&self) -> Digest {
        saltmarsh_crypto::hash_bytes(&self.header.to_bytes())
    }

    pub fn read_contents(&mut self) -> Result<Contents> {
        let size_bytes = self.header.records_size_bytes;
        ensure!(
            size_bytes <= MAX_RECORDS_BYTES,
            "its {size_bytes} bytes of records exceed the limit of {MAX_RECORDS_BYTES}"
        );
        let mut records = Vec::new();
        self.file
            .by_ref()
            .take(size_bytes)
            .read_to_end(&mut records)?;
        let mut expected_header = Header::new(self.header.identity);
        expected_header.add_records(&records);
        ensure!(
            expected_header.to_bytes() == self.header.to_bytes(),
            "the length or checksum of its records differs from the header"
        );
        let mut contents = Contents::new(self.header.identity);
        for record in serde_json::Deserializer::from_slice(&records).into_iter() {
            contents.apply_record(record?)?;
        }
        Ok(contents)
    }
}

/// Holds an exclusive lock on the file until it is dropped.
pub struct Journal {
    path: PathBuf,
    file: File,
    header: Header,
    contents: Contents,
}

impl Journal {
    /// Locks and reads the journal at `path`, or creates it with `identity`.
    pub fn open(path: &Path, identity: Identity) -> Result<Self> {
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
        let read_journal = || {
            let mut reader = JournalReader::new(file.try_clone()?)?;
            anyhow::Ok((reader.read_contents()?, reader.header))
        };
        let (contents, header) = match file.metadata()?.len() {
            0 => (Contents::new(identity), Header::new(identity)),
            _ => read_journal().with_context(|| {
                format!(
                    "the journal {} is damaged, so any row may be paid already; compare the rows with `saltmarsh statement`",
                    path.display()
                )
            })?,
        };
        let Identity {
            network_id,
            participant,
            ..
        } = contents.identity;
        ensure!(
            (network_id, participant) == (identity.network_id, identity.participant),
            "{} belongs to participant {participant} of network {network_id}; use that configuration",
            path.display()
        );
        // A killed process may have left its last header in the page cache only.
        file.sync_data()?;
        sync_parent_directory(path)?;
        Ok(Self {
            path: path.into(),
            file,
            header,
            contents,
        })
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Makes the next record the first one of a journal with `identity`.
    pub fn clear_records(&mut self, identity: Identity) {
        (self.header, self.contents) = (Header::new(identity), Contents::new(identity));
    }

    /// After an error, the caller must neither send a row nor commit again.
    pub fn commit_record(&mut self, record: Record) -> Result<()> {
        let line = serde_json::to_string(&record)? + "\n";
        let offset = HEADER_BYTES as u64 + self.header.records_size_bytes;
        if self.header.records_size_bytes == 0 {
            self.write_durably(&self.header.to_bytes(), 0)?;
            self.file.set_len(offset)?;
        }
        self.write_durably(line.as_bytes(), offset)?;
        self.header.add_records(line.as_bytes());
        self.write_durably(&self.header.to_bytes(), 0)?;
        self.contents.apply_record(record)
    }

    fn write_durably(&self, contents: &[u8], offset: u64) -> Result<()> {
        self.file
            .write_all_at(contents, offset)
            .and_then(|()| self.file.sync_data())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

pub fn get_journal_path(input_path: &Path) -> PathBuf {
    input_path.with_added_extension(JOURNAL_EXTENSION)
}

/// Returns the path of each journal in `directory`, with its reader or the reason why it has none.
pub fn list_journals(
    directory: &Path,
) -> Result<impl Iterator<Item = (PathBuf, Result<JournalReader>)>> {
    let paths = directory
        .read_dir()
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.path()))
                .collect::<Result<Vec<_>, _>>()
        })
        .with_context(|| format!("cannot list {}", directory.display()))?;
    Ok(paths
        .into_iter()
        .filter(|path| path.extension() == Some(JOURNAL_EXTENSION.as_ref()) && path.is_file())
        .map(|path| (path.clone(), JournalReader::open(&path))))
}

/// Returns the journals of `participant` in `directory`, each with the path of its payment file.
/// An unreadable one is omitted, because it can be another user's or another program's file.
pub fn list_own_journals(
    directory: &Path,
    participant: &Participant,
) -> Result<impl Iterator<Item = (PathBuf, JournalReader)>> {
    Ok(list_journals(directory)?
        .filter_map(|(path, reader)| Some((path.with_extension(""), reader.ok()?)))
        .filter(|(_, reader)| reader.identity().belongs_to(participant)))
}
