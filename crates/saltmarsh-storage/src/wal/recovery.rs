//! Opens a WAL: replays it, and distinguishes an interrupted write from lost records.
//!
//! A torn or damaged WAL is rewritten into new files, so no remnant can join a later frame.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_types::{Decode, Digest, NetworkId};

use super::format::{
    DIRECTORY, FileEntry, FrameHeader, FrameRange, MANIFEST_PATH, Manifest, Record,
    decode_frame_body,
};
use super::{FileRole, LogFile, Wal, WalConfig, WalReleaser};
use crate::envelope::{DataDirectory, Envelope, MANIFEST_TAG};
use crate::error::{check_argument, check_match};
use crate::file_system::check_readable;
use crate::frame::{Integrity, get_frame_size};
use crate::{FileSystem, Result};

/// A log file with the consecutive intact frames at its start.
struct ScannedFile {
    log_file: LogFile,
    contents: Vec<u8>,
    records: Vec<Record>,
    last_header: Option<FrameHeader>,
    last_frame_offset: usize,
}

/// A WAL that has been read, and not yet modified.
pub struct ScannedWal {
    wal: Wal,
    manifest: Manifest,
    /// Whether an earlier release wrote the manifest.
    is_outdated: bool,
    files: Vec<ScannedFile>,
    integrity: Integrity,
}

impl ScannedWal {
    /// Returns the records in append order. They are durable only after [`Self::recover`].
    pub fn list_records(&self) -> impl Iterator<Item = Bytes> {
        self.files
            .iter()
            .filter(|file| file.log_file.role != FileRole::Free)
            .flat_map(|file| &file.records)
            .map(|record| record.contents.clone())
    }

    /// Makes the records durable, and the WAL writable by this release only.
    pub fn recover(self) -> Result<Wal> {
        let Self {
            mut wal,
            mut manifest,
            is_outdated,
            files,
            integrity,
        } = self;
        wal.directory.prepare_subdirectories(&[DIRECTORY])?;
        manifest.is_lost |= integrity == Integrity::Damaged;
        if is_outdated || integrity == Integrity::Damaged {
            wal.directory
                .write_value(MANIFEST_PATH, MANIFEST_TAG, &manifest)?;
        }
        wal.is_lost = manifest.is_lost;

        let mut records = Vec::new();
        for scanned in files {
            if scanned.log_file.role != FileRole::Free {
                records.extend(scanned.records);
            }
            if integrity != Integrity::Clean {
                continue;
            }
            let LogFile {
                entry,
                role,
                used_bytes,
                ..
            } = &scanned.log_file;
            if *role == FileRole::Active {
                // After a failed sync, Linux marks pages clean, so syncing alone is insufficient.
                let offset = scanned.last_frame_offset;
                let file = wal.open_log_file(*entry)?;
                let file = wal.active_file.insert(file);
                file.write_at(
                    offset as u64,
                    &scanned.contents[offset..*used_bytes as usize],
                )?;
                file.sync()?;
            }
            wal.files.push(scanned.log_file);
        }
        wal.files.sort_by_key(|file| file.entry.id);
        if wal.files.is_empty() {
            wal.write_new_files(&records)?;
        }
        wal.remove_unlisted_files()?;
        Ok(wal)
    }
}

impl Wal {
    /// Opens the WAL and returns its records in append order. They are durable on return.
    ///
    /// A missing or damaged WAL yields the records that remain, with [`Self::is_lost`] set.
    ///
    /// # Errors
    /// Returns [`crate::StorageError::Mismatch`] for the WAL of another network or owner, and
    /// [`crate::StorageError::Io`] while a page is unreadable.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        network_id: NetworkId,
        owner: Digest,
        config: WalConfig,
    ) -> Result<(Self, Vec<Bytes>)> {
        let scanned = Self::scan(file_system, network_id, owner, config)?;
        let records = scanned.list_records().collect();
        Ok((scanned.recover()?, records))
    }

    /// Performs the reads and checks of [`Self::open`], and none of its writes.
    pub fn scan(
        file_system: Arc<dyn FileSystem>,
        network_id: NetworkId,
        owner: Digest,
        config: WalConfig,
    ) -> Result<ScannedWal> {
        check_argument!(
            config.file_size_bytes > 0,
            "open the WAL",
            "file_size_bytes 0 is below the minimum 1"
        );
        let mut wal = Self {
            directory: DataDirectory {
                file_system,
                network_id,
            },
            owner,
            config,
            is_lost: false,
            is_poisoned: false,
            files: Vec::new(),
            active_file: None,
            next_file_id: 0,
            next_sequence: 1,
            releaser: WalReleaser::default(),
            discarded_key: None,
            unsynced_records: Default::default(),
            max_unsynced_key: None,
        };
        let (manifest, is_outdated) = wal.read_manifest()?;
        let (files, integrity) = wal.scan_files(&manifest.files)?;
        Ok(ScannedWal {
            wal,
            manifest,
            is_outdated,
            files,
            integrity,
        })
    }

    /// Returns the manifest, or a lost one that lists the existing files if it is damaged, and
    /// whether an earlier release wrote it.
    fn read_manifest(&self) -> Result<(Manifest, bool)> {
        let bytes = self
            .directory
            .file_system
            .read_file(MANIFEST_PATH)?
            .unwrap_or_default();
        check_readable(MANIFEST_PATH, &bytes)?;
        if let Some(envelope) = Envelope::parse(MANIFEST_PATH, MANIFEST_TAG, bytes.into())?
            && let Ok(manifest) = Manifest::from_bytes(envelope.body)
        {
            check_match(MANIFEST_PATH, "owner key hash", manifest.owner, self.owner)?;
            if !manifest.files.is_empty() {
                check_match(
                    MANIFEST_PATH,
                    "network ID",
                    envelope.network_id,
                    self.directory.network_id,
                )?;
            }
            return Ok((manifest, envelope.is_outdated));
        }
        let manifest = Manifest {
            owner: self.owner,
            is_lost: true,
            files: self.list_existing_files()?,
        };
        Ok((manifest, false))
    }

    /// Returns an entry with `size_bytes` 0 for each log file in the directory.
    fn list_existing_files(&self) -> Result<Vec<FileEntry>> {
        let names = self.directory.file_system.list_directory(DIRECTORY)?;
        let ids = names
            .iter()
            .filter_map(|name| name.strip_suffix(".log")?.parse::<u32>().ok());
        Ok(ids
            .map(|id| FileEntry {
                id: id.into(),
                size_bytes: 0,
            })
            .collect())
    }

    /// Reads the files of `entries`, assigns their roles and returns them in frame order.
    fn scan_files(&mut self, entries: &[FileEntry]) -> Result<(Vec<ScannedFile>, Integrity)> {
        let mut files = Vec::new();
        for &entry in entries {
            self.next_file_id = self.next_file_id.max(entry.id + 1);
            files.extend(self.scan_file(entry)?);
        }
        files.sort_by_key(|file| file.log_file.frames.end_sequence);
        let mut is_complete = entries.is_empty();
        let mut retained_ranges = Vec::new();
        if let Some(ScannedFile {
            log_file,
            last_header: Some(header),
            ..
        }) = files.last_mut()
        {
            log_file.role = FileRole::Active;
            self.next_sequence = log_file.frames.end_sequence;
            self.discarded_key = header.discarded_key;
            retained_ranges = std::mem::take(&mut header.retained_ranges);
            is_complete = files.len() == entries.len();
        }
        for range in retained_ranges {
            let file = files
                .iter_mut()
                .find(|file| file.log_file.frames.first_sequence == range.first_sequence);
            is_complete &= file.is_some_and(|file| {
                file.log_file.role = FileRole::Retained;
                file.log_file.frames == range
            });
        }
        let mut integrity = Integrity::Clean;
        for ScannedFile {
            log_file, contents, ..
        } in &files
        {
            is_complete &= contents.len() as u64 == log_file.entry.size_bytes;
            // A torn write to a free file may leave its first frames intact.
            let free_offset = if log_file.role == FileRole::Free {
                0
            } else {
                log_file.used_bytes as usize
            };
            integrity = integrity.max(
                self.get_codec(log_file.entry)
                    .check_free_space(self.next_sequence, &contents[free_offset..]),
            );
        }
        Ok((
            files,
            if is_complete {
                integrity
            } else {
                Integrity::Damaged
            },
        ))
    }

    fn scan_file(&self, entry: FileEntry) -> Result<Option<ScannedFile>> {
        let Some(file) = self.directory.file_system.open_file(&entry.get_path())? else {
            return Ok(None);
        };
        let mut scanned = ScannedFile {
            contents: file.read_at(0, file.get_size()? as usize)?,
            log_file: LogFile::new(entry),
            records: Vec::new(),
            last_header: None,
            last_frame_offset: 0,
        };
        check_readable(&entry.get_path(), &scanned.contents)?;
        let codec = self.get_codec(entry);
        let Some(first_sequence) = codec.read_first_sequence(&scanned.contents) else {
            return Ok(Some(scanned));
        };
        let (mut end_sequence, mut offset) = (first_sequence, 0);
        while let Some(body) = codec.decode_frame(end_sequence, &scanned.contents[offset..])
            && let Ok((header, records)) = decode_frame_body(body.clone())
        {
            scanned.records.extend(records);
            scanned.last_header = Some(header);
            scanned.last_frame_offset = offset;
            offset += get_frame_size(body.len());
            end_sequence += 1;
            scanned.log_file.frames = FrameRange {
                first_sequence,
                end_sequence,
            };
        }
        scanned.log_file.used_bytes = offset as u64;
        scanned.log_file.max_retention_key = scanned
            .records
            .iter()
            .map(|record| record.retention_key)
            .max();
        Ok(Some(scanned))
    }

    /// Atomically replaces the manifest's files with new ones that hold `records`.
    fn write_new_files(&mut self, records: &[Record]) -> Result<()> {
        for record in records {
            self.append(record.retention_key, |output| {
                output.extend_from_slice(&record.contents)
            });
        }
        self.write_frame()?;
        while self.files.len() < self.config.min_file_count {
            self.allocate_file(self.config.file_size_bytes)?.sync()?;
        }
        self.publish_new_files()
    }

    fn remove_unlisted_files(&self) -> Result<()> {
        for entry in self.list_existing_files()? {
            if self
                .files
                .binary_search_by_key(&entry.id, |file| file.entry.id)
                .is_err()
            {
                self.directory.file_system.remove_file(&entry.get_path())?;
            }
        }
        Ok(())
    }
}
