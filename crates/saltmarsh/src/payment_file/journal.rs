//! The file `NAME.csv.journal`, which has an [`Entry`] for each version of a payment file.
//!
//! A commit syncs the appended records, then overwrites and syncs the header, which lies within one
//! disk sector and holds the length and checksum of all records. An interrupted append is thus
//! distinguishable from damage: bytes beyond that length are ignored, and any change within it is
//! an error. The rows of a manifest have their own checksum, so that a reader can skip them.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::Participant;
use saltmarsh_types::{
    BatchId, Decode, Digest, Encode, Height, NetworkId, ParticipantId, Reference, impl_struct_codec,
};
use serde::{Deserialize, Serialize};

use super::file::PaymentFile;
use super::instruction::{Instruction, derive_first_reference};
use super::manifest::Manifest;
use super::old_batches::{BatchRecord, OldBatches};
use super::results::get_results_path;

const JOURNAL_EXTENSION: &str = "journal";
/// Exceeds a manifest with the titles of the largest payment file.
const MAX_RECORD_BYTES: u64 = 1 << 30;
const MAGIC: [u8; 8] = *b"SM1:PAYJ";
const HEADER_BYTES: usize = 88;

/// The owner of a journal, and the payments for which it was created.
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
    pub fn build_manifest(
        &self,
        input_path: &Path,
        file: &PaymentFile,
        encoding: &[u8],
    ) -> Manifest {
        Manifest {
            owner: (self.network_id, self.participant),
            input_path: input_path.display().to_string(),
            revision: 0,
            detail_names: Some(file.get_detail_names().into()),
            column_names: file.column_names.clone(),
            delimiter: Some(file.delimiter),
            titles_digest: Some(file.compute_titles_digest()),
            titles: Some(file.detail_titles.clone()),
            is_retry: file.results_column_count > 0,
            rejection_heights: file.list_rejection_heights(),
            input_versions: Vec::new(),
            compared_files: Default::default(),
            size_bytes: encoding.len() as u64,
            checksum: crc32fast::hash(encoding),
        }
    }

    pub fn belongs_to(&self, participant: &Participant) -> bool {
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

    fn get_end_offset(&self) -> u64 {
        self.records_size_bytes.saturating_add(HEADER_BYTES as u64)
    }

    fn add_records(&mut self, records: &[u8]) {
        let mut checksum = crc32fast::Hasher::new_with_initial(self.records_checksum);
        checksum.update(records);
        self.records_checksum = checksum.finalize();
        self.records_size_bytes += records.len() as u64;
    }
}

/// One line of JSON. Earlier releases refuse a journal with a record that they do not know.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// Starts an entry, to which the next two kinds belong.
    Instruction(Instruction),
    Manifest(Manifest),
    SentBatch(BatchId, Height),
    #[serde(untagged)]
    Batch(BatchRecord),
}

/// An instruction, its rows and its batches.
#[derive(Clone)]
pub struct Entry {
    pub instruction: Instruction,
    /// Release 0.3.0 stored none.
    pub manifest: Option<Manifest>,
    rows_offset: u64,
    /// Each batch that may have been sent, with a height that was final before that.
    pub batches: HashMap<BatchId, Height>,
}

impl Entry {
    pub fn new(instruction: Instruction, manifest: Option<Manifest>) -> Self {
        Self {
            instruction,
            manifest,
            rows_offset: 0,
            batches: HashMap::new(),
        }
    }

    pub fn get_revision(&self) -> Option<u64> {
        self.manifest.as_ref().map(|manifest| manifest.revision)
    }

    /// Whether one of its batches can have executed at `height` or below.
    pub fn can_have_batch_at(&self, height: Height) -> bool {
        self.instruction.can_omit_batch(height)
            || self
                .batches
                .values()
                .any(|&final_height| final_height < height)
    }

    /// Returns the encoding of the manifest's rows from the journal at `path`.
    pub fn read_rows(&self, path: &Path) -> Result<Vec<u8>> {
        let Some(manifest) = &self.manifest else {
            return Ok(Vec::new());
        };
        let mut encoding = vec![0; manifest.size_bytes.try_into()?];
        File::open(path)?.read_exact_at(&mut encoding, self.rows_offset)?;
        ensure!(
            crc32fast::hash(&encoding) == manifest.checksum,
            "the checksum of its rows differs from their manifest"
        );
        Ok(encoding)
    }
}

pub struct Contents {
    pub identity: Identity,
    /// The last one is current.
    pub entries: Vec<Entry>,
    /// They belong to the first entry.
    pub old_batches: OldBatches,
}

impl Contents {
    fn new(identity: Identity) -> Self {
        Self {
            identity,
            entries: Vec::new(),
            old_batches: OldBatches::default(),
        }
    }

    /// Adds the `record` that ends at `end_offset`, and returns the size of the rows that follow it.
    fn apply_record(&mut self, record: Record, end_offset: u64) -> Result<u64> {
        match (record, self.entries.last_mut()) {
            (Record::Instruction(instruction), _) => {
                self.entries.push(Entry::new(instruction, None))
            }
            (Record::Batch(record), _) => self.old_batches.apply_record(record)?,
            (Record::SentBatch(batch_id, height), Some(entry)) => {
                entry.batches.entry(batch_id).or_insert(height);
            }
            (Record::Manifest(manifest), Some(entry)) => {
                ensure!(
                    manifest.owner == (self.identity.network_id, self.identity.participant),
                    "the network or participant of its records differs from the header"
                );
                entry.rows_offset = end_offset;
                return Ok(entry.manifest.insert(manifest).size_bytes);
            }
            (_, None) => bail!("a record precedes its instruction"),
        }
        Ok(0)
    }

    pub fn get_instruction(&self) -> Option<Instruction> {
        self.entries.last().map(|entry| entry.instruction)
    }

    /// Returns the `first_reference` with which the run of release 0.1.0 or 0.2.0 continues. It is
    /// the same after the journal is restored.
    pub fn derive_old_id(&self) -> Option<Reference> {
        let batch_id = self.old_batches.first_batch_id?;
        Some(derive_first_reference(&batch_id.to_bytes()))
    }

    /// Returns the `first_reference` of each version of the file.
    pub fn list_ids(&self) -> impl Iterator<Item = Reference> {
        let entries = self.entries.iter();
        entries
            .map(|entry| entry.instruction.first_reference)
            .chain(self.derive_old_id().filter(|_| self.entries.is_empty()))
    }

    /// Whether a checksum covers the network and the participant.
    pub fn has_verified_owner(&self) -> bool {
        self.entries.iter().any(|entry| entry.manifest.is_some())
    }

    /// Whether the journal is that of the transfers in `file`.
    pub fn matches_file(&self, file: &PaymentFile) -> bool {
        let digest = self.identity.payments_digest;
        match self.get_instruction() {
            Some(instruction) => instruction.payments_digest == file.compute_digest(),
            None => digest == file.compute_digest() || digest == file.compute_unreferenced_digest(),
        }
    }

    /// Whether the outbox recognizes each payment without this journal.
    pub fn has_only_own_references(&self) -> bool {
        let mut transfers = self.old_batches.list_transfers();
        transfers.all(|transfer| transfer.reference.is_some())
            && self
                .get_instruction()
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

    fn new(file: File) -> Result<Self> {
        // A read during another process's commit can return parts of two headers.
        let (mut encoding, mut previous) = ([0; HEADER_BYTES], None);
        loop {
            file.read_exact_at(&mut encoding, 0)?;
            if previous.replace(encoding) == Some(encoding) {
                break;
            }
        }
        let header = Header::from_bytes(encoding.to_vec())?;
        ensure!(header.magic == MAGIC, "its format is unknown");
        Ok(Self { file, header })
    }

    pub fn identity(&self) -> Identity {
        self.header.identity
    }

    /// Returns a digest that changes with each commit.
    pub fn compute_digest(&self) -> Digest {
        saltmarsh_crypto::hash_bytes(&self.header.to_bytes())
    }

    pub fn read_contents(&mut self) -> Result<Contents> {
        const MISMATCH: &str = "the length or checksum of its records differs from the header";
        let size_bytes = self.header.records_size_bytes;
        ensure!(
            self.header.get_end_offset() <= self.file.metadata()?.len(),
            MISMATCH
        );
        let mut reader = BufReader::new(&self.file);
        reader.seek(SeekFrom::Start(HEADER_BYTES as u64))?;
        let (mut header, mut line) = (Header::new(self.header.identity), Vec::new());
        let mut contents = Contents::new(self.header.identity);
        while header.records_size_bytes < size_bytes {
            line.clear();
            let max_bytes = MAX_RECORD_BYTES.min(size_bytes - header.records_size_bytes);
            reader
                .by_ref()
                .take(max_bytes)
                .read_until(b'\n', &mut line)?;
            header.add_records(&line);
            let record = serde_json::from_slice(&line).context("it has an invalid record")?;
            let rows_size_bytes = contents.apply_record(record, header.get_end_offset())?;
            ensure!(
                rows_size_bytes <= size_bytes - header.records_size_bytes,
                MISMATCH
            );
            header.records_size_bytes += rows_size_bytes;
            reader.seek_relative(rows_size_bytes.try_into()?)?;
        }
        ensure!(header.to_bytes() == self.header.to_bytes(), MISMATCH);
        Ok(contents)
    }
}

/// Holds an exclusive lock on the file until it is dropped.
pub struct Journal {
    path: PathBuf,
    file: File,
    header: Header,
    contents: Contents,
    /// Whether a commit has failed, after which the header on disk is unknown.
    has_failed: bool,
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
            let contents = reader.read_contents()?;
            if let Some(entry) = contents.entries.last() {
                entry.read_rows(path)?;
            }
            anyhow::Ok((contents, reader.header))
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
            has_failed: false,
        })
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    pub fn rename_file(&mut self, path: &Path) -> Result<()> {
        std::fs::rename(&self.path, path)
            .with_context(|| format!("cannot write {}", path.display()))?;
        self.path = path.into();
        Ok(sync_parent_directory(path)?)
    }

    pub fn commit_record(&mut self, record: Record) -> Result<()> {
        self.commit_records(vec![record], &[])
    }

    /// Makes `entry` the last one, atomically. Its manifest describes `encoding`.
    pub fn commit_entry(&mut self, entry: &Entry, encoding: &[u8]) -> Result<()> {
        let id = entry.instruction.first_reference;
        let stored = self.contents.entries.last();
        let stored = stored.filter(|stored| stored.instruction.first_reference == id);
        let mut records = Vec::from_iter(
            stored
                .is_none()
                .then_some(Record::Instruction(entry.instruction)),
        );
        for (&batch_id, &height) in &entry.batches {
            if stored.is_none_or(|stored| !stored.batches.contains_key(&batch_id)) {
                records.push(Record::SentBatch(batch_id, height));
            }
        }
        match entry.manifest.clone() {
            Some(manifest) if stored.is_none_or(|stored| stored.manifest != entry.manifest) => {
                records.push(Record::Manifest(manifest));
                self.commit_records(records, encoding)
            }
            _ if records.is_empty() => Ok(()),
            _ => self.commit_records(records, &[]),
        }
    }

    /// `encoding` has the rows of the last record, if that is a manifest.
    fn commit_records(&mut self, records: Vec<Record>, encoding: &[u8]) -> Result<()> {
        ensure!(
            !std::mem::replace(&mut self.has_failed, true),
            "an earlier write of {} failed",
            self.path.display()
        );
        let (offset, mut lines) = (self.header.get_end_offset(), String::new());
        if self.header.records_size_bytes == 0 {
            self.write_durably(&[(&self.header.to_bytes(), 0)])?;
        }
        for record in records {
            let line = serde_json::to_string(&record)? + "\n";
            self.header.add_records(line.as_bytes());
            let end_offset = self.header.get_end_offset();
            self.header.records_size_bytes += self.contents.apply_record(record, end_offset)?;
            lines += &line;
        }
        self.write_durably(&[
            (lines.as_bytes(), offset),
            (encoding, offset + lines.len() as u64),
        ])?;
        self.write_durably(&[(&self.header.to_bytes(), 0)])?;
        self.has_failed = false;
        Ok(())
    }

    fn write_durably(&self, parts: &[(&[u8], u64)]) -> Result<()> {
        parts
            .iter()
            .try_for_each(|&(contents, offset)| self.file.write_all_at(contents, offset))
            .and_then(|()| self.file.sync_data())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

pub fn get_journal_path(input_path: &Path) -> PathBuf {
    input_path.with_added_extension(JOURNAL_EXTENSION)
}

/// Excludes another program's `NAME.journal`, and the empty file of a run that sent nothing.
fn can_be_journal(path: &Path) -> bool {
    let input_path = path.with_extension("");
    let has_results = || get_results_path(&input_path).exists();
    path.extension() == Some(JOURNAL_EXTENSION.as_ref())
        && match path.metadata() {
            Ok(metadata) if !metadata.is_file() => false,
            Ok(metadata) if metadata.len() == 0 => has_results(),
            _ => {
                input_path.extension().is_some()
                    || has_results()
                    || JournalReader::open(path).is_ok()
            }
        }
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
        .filter(|path| can_be_journal(path))
        .map(|path| (path.clone(), JournalReader::open(&path))))
}

/// Returns the journals of `participant` in `directory`, each with the path of its payment file.
/// An unreadable one is omitted; [`History`](super::history::History) lists those.
pub fn list_own_journals(
    directory: &Path,
    participant: &Participant,
) -> Result<impl Iterator<Item = (PathBuf, JournalReader)>> {
    Ok(list_journals(directory)?
        .filter_map(|(path, reader)| Some((path.with_extension(""), reader.ok()?)))
        .filter(|(_, reader)| reader.identity().belongs_to(participant)))
}
