//! The file `NAME.csv.journal`, and the mark that a migration leaves in it.
//!
//! The header has the length and the checksum of the committed records. Each record is a line of JSON.
//! A manifest record is followed by the file's rows, which have their own checksum.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use saltmarsh_api::Execution;
use saltmarsh_types::{
    Batch, BatchId, Decode, Digest, Height, NetworkId, ParticipantId, Reader, Reference, json,
};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::generated::derive_first_reference;

const EXTENSION: &str = "journal";
/// The first bytes of a journal. Earlier releases refuse any but the first of these values.
const ORIGINAL_MAGIC: [u8; 8] = *b"SM1:PAYJ";
const STARTED_MAGIC: [u8; 8] = *b"SM5:MIGS";
const FINISHED_MAGIC: [u8; 8] = *b"SM5:MIGF";
/// Batch `i` of releases 0.1.0 and 0.2.0 has the rows from `i * ROWS_PER_BATCH`.
const ROWS_PER_BATCH: usize = 1000;

/// Fails if an earlier release has left a journal for `input_path` that is not migrated.
pub fn check_journal(input_path: &Path) -> Result<()> {
    let path = input_path.with_added_extension(EXTENSION);
    let magic = match read_magic(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    ensure!(
        magic == FINISHED_MAGIC,
        "an earlier release may have paid rows of this file, and its journal {} is not migrated; run `saltmarsh migrate {}`",
        path.display(),
        path.with_file_name("").display()
    );
    Ok(())
}

fn read_magic(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut magic = Vec::new();
    (File::open(path)?.take(ORIGINAL_MAGIC.len() as u64)).read_to_end(&mut magic)?;
    Ok(magic)
}

/// Returns the journals in `directory`, in the order of their names. A damaged one is included if it has
/// a name such as `NAME.csv.journal`, or lies beside its payment file.
pub fn list_journals(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = (directory.read_dir())
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.path()))
                .collect::<Result<Vec<_>, _>>()
        })
        .with_context(|| format!("cannot list {}", directory.display()))?;
    paths.retain(|path| {
        let input_path = path.with_extension("");
        path.extension() == Some(EXTENSION.as_ref())
            && !path.is_dir()
            && (input_path.extension().is_some()
                || input_path.is_file()
                || read_magic(path).is_ok_and(|magic| is_known_magic(&magic)))
    });
    paths.sort();
    Ok(paths)
}

fn is_known_magic(magic: &[u8]) -> bool {
    [ORIGINAL_MAGIC, STARTED_MAGIC, FINISHED_MAGIC]
        .iter()
        .any(|known| known == magic)
}

/// Holds the lock that earlier releases take while they pay the file.
pub struct Journal {
    file: File,
    /// Whether its rows have been exported.
    pub is_finished: bool,
    /// `None` if the run was killed before it wrote the header.
    pub contents: Option<Contents>,
}

impl Journal {
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = File::options().read(true).write(true).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!(
                    "another process has locked it; stop every earlier release and other migration first"
                )
            }
            result => result?,
        }
        let mut encoding = Vec::new();
        file.read_to_end(&mut encoding)?;
        let is_finished = encoding.starts_with(&FINISHED_MAGIC);
        let contents = (!encoding.is_empty() && encoding != FINISHED_MAGIC)
            .then(|| Contents::decode_journal(encoding.into()))
            .transpose()
            .context("it is damaged, so any row may be paid. Restore it; or compare the rows with `saltmarsh statement`, pay the unpaid ones from a new file, and move the journal to another directory")?;
        Ok(Self {
            file,
            is_finished,
            contents,
        })
    }

    /// Makes earlier releases refuse the file. [`check_journal`] still refuses it too.
    pub fn mark_started(&self) -> Result<()> {
        self.write_magic(STARTED_MAGIC)
    }

    pub fn mark_finished(&self) -> Result<()> {
        self.write_magic(FINISHED_MAGIC)
    }

    /// The write lies within one disk sector, so it is atomic.
    fn write_magic(&self, magic: [u8; 8]) -> Result<()> {
        self.file.write_all_at(&magic, 0)?;
        Ok(self.file.sync_data()?)
    }
}

/// Omits the fields that only served to recognize a file.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Signed {
        batch_index: usize,
        #[serde(with = "json::hex_bytes")]
        encoding: Bytes,
    },
    Expired {
        batch_index: usize,
    },
    Final {
        batch_index: usize,
        execution: Execution,
    },
    /// The rows that release 0.2.0 left out of their batch, because their references were paid.
    Repeated {
        rows: Vec<(usize, IgnoredAny)>,
    },
    /// Since 0.3.0. It starts a version of the file, to which the next two kinds belong.
    Instruction(Version),
    /// Since 0.4.0.
    Manifest {
        owner: (NetworkId, ParticipantId),
        detail_names: Option<Vec<String>>,
        size_bytes: usize,
        checksum: u32,
    },
    SentBatch(BatchId, Height),
}

/// One version of a payment file.
#[derive(Deserialize)]
pub struct Version {
    pub first_reference: Reference,
    pub has_generated_references: bool,
    /// [`PaymentFile::compute_digest`](crate::input::PaymentFile::compute_digest)
    pub payments_digest: Digest,
    /// The results up to this height come from other files and commands.
    pub previous_height: Height,
    /// Whether `sent_batches` is complete.
    #[serde(default)]
    records_batches: bool,
    /// Each batch that may have been sent, with a height that was final before that.
    #[serde(skip)]
    sent_batches: HashMap<BatchId, Height>,
    /// The names of the other columns, and the encoding of the rows.
    #[serde(skip)]
    pub manifest: Option<(Vec<String>, Bytes)>,
}

impl Version {
    /// Describes the payments of a queue, which were stored after the block at `previous_height`.
    pub fn from_queue(previous_height: Height) -> Self {
        Self {
            first_reference: Reference(uuid::Uuid::nil()),
            has_generated_references: false,
            payments_digest: Digest([0; 32]),
            previous_height,
            records_batches: false,
            sent_batches: HashMap::new(),
            manifest: None,
        }
    }

    /// Whether only release 0.1.0 or 0.2.0 has run it, which ignored most reference columns.
    pub fn has_ignored_columns(&self) -> bool {
        self.previous_height == Height(u64::MAX)
    }

    /// Whether a batch of this version can have executed at `height` or below.
    pub fn can_have_batch_at(&self, height: Height) -> bool {
        // A journal from a backup can lack the later batches, or all of them.
        let first_height = (self.sent_batches.values().min()).filter(|_| self.records_batches);
        height > *first_height.unwrap_or(&self.previous_height)
    }

    /// Whether the batch that executed at `height` can be one of this version.
    pub fn can_have_sent(&self, batch_id: BatchId, height: Height) -> bool {
        self.sent_batches.contains_key(&batch_id)
            || (!self.records_batches && height > self.previous_height)
    }
}

/// A batch that release 0.1.0 or 0.2.0 signed, and that had not expired.
pub struct StoredBatch {
    pub batch: Batch,
    pub execution: Option<Execution>,
    /// By index in the batch.
    pub row_indexes: Vec<usize>,
}

pub struct Contents {
    pub owner: (NetworkId, ParticipantId),
    /// The latest one. It is `None` if nothing was sent.
    pub version: Option<Version>,
    pub batches: Vec<StoredBatch>,
    pub expired_ids: HashSet<BatchId>,
}

impl Contents {
    fn decode_journal(encoding: Bytes) -> Result<Self> {
        let mut header = Reader::new(encoding.clone());
        ensure!(
            is_known_magic(&header.read::<[u8; 8]>()?),
            "its format is unknown"
        );
        let (owner, payments_digest) = ((header.read()?, header.read()?), header.read()?);
        let (size_bytes, expected_checksum): (u64, u32) = (header.read()?, header.read()?);
        let mut records = encoding.slice(header.offset()..);
        let mut records = split_bytes(&mut records, size_bytes.try_into()?)?;
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&ORIGINAL_MAGIC);

        let (mut batches, mut repeated_rows) = (BTreeMap::new(), HashSet::new());
        let (mut version, mut signed_ids) = (None::<Version>, HashSet::new());
        while let Some(line_length) = records.iter().position(|&byte| byte == b'\n') {
            let line = records.split_to(line_length + 1);
            checksum.update(&line);
            match (serde_json::from_slice(&line)?, &mut version) {
                (
                    Record::Signed {
                        batch_index,
                        encoding,
                    },
                    version,
                ) => {
                    let batch = Batch::from_bytes(encoding)?;
                    version.get_or_insert_with(|| Version {
                        first_reference: derive_first_reference(batch.key().id),
                        has_generated_references: true,
                        payments_digest,
                        previous_height: Height(u64::MAX),
                        records_batches: true,
                        sent_batches: HashMap::new(),
                        manifest: None,
                    });
                    signed_ids.insert(batch.key().id);
                    batches.insert(batch_index, (batch, None));
                }
                (Record::Expired { batch_index }, _) => _ = batches.remove(&batch_index),
                (
                    Record::Final {
                        batch_index,
                        execution,
                    },
                    _,
                ) => {
                    let stored = batches.get_mut(&batch_index);
                    let stored = stored
                        .filter(|(batch, _)| batch.transfers().len() == execution.outcomes.len());
                    stored.context("a result matches no signed batch")?.1 = Some(execution);
                }
                (Record::Repeated { rows }, _) => {
                    repeated_rows.extend(rows.iter().map(|row| row.0))
                }
                (Record::Instruction(next), version) => *version = Some(next),
                (Record::SentBatch(batch_id, height), Some(version)) => {
                    version.sent_batches.entry(batch_id).or_insert(height);
                }
                (
                    Record::Manifest {
                        owner: stored_owner,
                        detail_names,
                        size_bytes,
                        checksum,
                    },
                    Some(version),
                ) => {
                    let rows = split_bytes(&mut records, size_bytes)?;
                    ensure!(
                        stored_owner == owner && crc32fast::hash(&rows) == checksum,
                        "the owner or the checksum of its rows differs from their manifest"
                    );
                    // Without the names, the manifest has only the rows that were signed.
                    version.manifest = detail_names.map(|names| (names, rows));
                }
                (_, None) => bail!("a record precedes its instruction"),
            }
        }
        ensure!(
            records.is_empty() && checksum.finalize() == expected_checksum,
            "the checksum of its records differs from the header"
        );
        let batches = batches
            .into_iter()
            .map(|(batch_index, (batch, execution))| {
                signed_ids.remove(&batch.key().id);
                let row_indexes = (batch_index.saturating_mul(ROWS_PER_BATCH)..usize::MAX)
                    .filter(|row_index| !repeated_rows.contains(row_index))
                    .take(batch.transfers().len())
                    .collect();
                StoredBatch {
                    batch,
                    execution,
                    row_indexes,
                }
            });
        Ok(Self {
            owner,
            version,
            batches: batches.collect(),
            expired_ids: signed_ids,
        })
    }
}

fn split_bytes(bytes: &mut Bytes, length: usize) -> Result<Bytes> {
    ensure!(length <= bytes.len(), "it is truncated");
    Ok(bytes.split_to(length))
}
