//! The instructions of all earlier files that a run can see.
//!
//! Each instruction is stored twice: in the journal beside its file, which other hosts and users of
//! that directory see, and in the state directory, which runs in other directories see. So the loss
//! or restoration of either copy hides nothing.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::find_state_directory;
use saltmarsh_types::{Digest, Height, Reference};

use super::import::list_directories;
use super::input_version::read_modification_time;
use super::instruction::{get_source_id, has_low_index};
use super::journal::{Contents, Entry, Identity, Journal, get_journal_path, list_journals};
use super::manifest::{Claim, ManifestRow, decode_rows};

/// An instruction, with the batches and the latest manifest of all its copies.
pub struct EarlierFile {
    pub entry: Entry,
    /// The journal that has the manifest.
    journal_path: PathBuf,
    /// Whether it is in the current file's journal.
    pub is_version: bool,
    /// Whether it is or was in the current file's directory, or in an imported one.
    pub is_in_searched_directory: bool,
}

impl EarlierFile {
    pub fn get_name(&self) -> String {
        match &self.entry.manifest {
            Some(manifest) => manifest.input_path.clone(),
            None => self.journal_path.with_extension("").display().to_string(),
        }
    }

    pub fn get_detail_names(&self) -> Option<&[String]> {
        self.entry.manifest.as_ref()?.detail_names.as_deref()
    }

    /// Returns the chain's height when its rows without references were admitted. Earlier releases stored none.
    pub fn get_start_height(&self) -> Option<Height> {
        Some(self.entry.instruction.compared_until?.height)
    }

    pub fn get_titles(&self) -> Option<&[String]> {
        self.entry.manifest.as_ref()?.titles.as_deref()
    }

    /// Returns when a run last wrote its journal.
    pub fn read_run_time(&self) -> Result<Duration> {
        read_modification_time(&self.journal_path)
    }

    pub fn read_encoding(&self) -> Result<Vec<u8>> {
        let path = &self.journal_path;
        self.entry
            .read_rows(path)
            .with_context(|| format!("cannot read the journal {}", path.display()))
    }

    /// See [`PaymentFile::omits_titles`](super::file::PaymentFile::omits_titles).
    pub fn omits_titles(&self) -> bool {
        self.entry.manifest.as_ref().is_some_and(|manifest| {
            manifest.is_retry && manifest.titles.as_ref().is_none_or(Vec::is_empty)
        })
    }

    /// Whether all its rows are known to be rejected.
    pub fn is_rejected(&self) -> bool {
        let manifest = self.entry.manifest.as_ref();
        let mut is_rejected = manifest.is_some_and(|manifest| manifest.detail_names.is_some());
        let result = self.visit_rows(|row| is_rejected &= matches!(row.claim, Claim::Rejected(_)));
        result.is_ok() && is_rejected
    }

    /// Passes no row without a manifest.
    pub fn visit_rows(&self, handle_row: impl FnMut(&ManifestRow<'_>)) -> Result<()> {
        decode_rows(&self.read_encoding()?, handle_row)
    }
}

/// A journal whose rows are unknown.
pub struct UnreadableJournal {
    pub path: PathBuf,
    pub error: anyhow::Error,
}

impl UnreadableJournal {
    /// Whether it is another user's, and not damaged.
    pub fn is_forbidden(&self) -> bool {
        let cause = self.error.downcast_ref::<std::io::Error>();
        cause.is_some_and(|cause| cause.kind() == ErrorKind::PermissionDenied)
    }
}

/// Keeps the host's other runs from adding an instruction until it is dropped, so that of two concurrent
/// copies the second sees the first.
pub struct History {
    /// By [`Instruction::first_reference`](super::instruction::Instruction).
    pub files: BTreeMap<Reference, EarlierFile>,
    pub unreadable_journals: Vec<UnreadableJournal>,
    /// The other files that have a journal in the current file's directory.
    pub siblings: Vec<Sibling>,
    copy_directory: PathBuf,
    _lock: File,
}

pub struct Sibling {
    /// Its key in [`History::files`].
    pub id: Option<Reference>,
    pub input_path: PathBuf,
    /// The ordered and the unordered digest of its payments, as far as they are known.
    pub digests: Vec<Digest>,
    pub has_only_own_references: bool,
}

/// Returns the path of the file or directory with `extension` in the state directory.
pub fn find_state_path(participant: &Participant, extension: &str) -> Result<PathBuf> {
    let network_id = participant.client().genesis().network_id();
    let name = format!("{network_id}/participant-{}.{extension}", participant.id());
    Ok(find_state_directory()?.join(name))
}

fn lock_path(path: &Path) -> Result<File> {
    File::open(path)
        .and_then(|file| file.lock().map(|()| file))
        .with_context(|| format!("cannot lock {}", path.display()))
}

/// Extends the lock of [`History`] to runs with other state directories, and must precede it. It
/// does not lock the directory itself, which a caller such as `flock DIRECTORY` can hold.
pub fn lock_input_directory(input_path: &Path) -> Result<File> {
    let path = input_path.with_file_name(".saltmarsh.lock");
    match File::create_new(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        result => {
            let file = result.with_context(|| format!("cannot create {}", path.display()))?;
            // Other users must open it. Some file systems have no permissions.
            let _ = file.set_permissions(Permissions::from_mode(0o644));
        }
    }
    lock_path(&path)
}

impl History {
    /// Reads the journals in the state directory, beside `input_path` and in imported directories.
    pub fn load(input_path: &Path, participant: &Participant) -> Result<Self> {
        let own_path = get_journal_path(input_path);
        Self::load_directory(
            &input_path.with_file_name("."),
            Some(&own_path),
            participant,
        )
    }

    /// `own_path` is the journal of the current file, which is in `input_directory`.
    pub fn load_directory(
        input_directory: &Path,
        own_path: Option<&Path>,
        participant: &Participant,
    ) -> Result<Self> {
        let copy_directory = find_state_path(participant, "files")?;
        let mut builder = DirBuilder::new();
        builder
            .recursive(true)
            .mode(0o700)
            .create(&copy_directory)
            .with_context(|| format!("cannot create {}", copy_directory.display()))?;
        let input_directory = input_directory.canonicalize()?;
        let mut history = Self {
            files: BTreeMap::new(),
            unreadable_journals: Vec::new(),
            siblings: Vec::new(),
            _lock: lock_path(&copy_directory)?,
            copy_directory: copy_directory.clone(),
        };
        let directories = list_directories(&input_directory, participant)?;
        for directory in [&copy_directory].into_iter().chain(&directories) {
            for (path, reader) in list_journals(directory)? {
                let contents = match reader.and_then(|mut reader| reader.read_contents()) {
                    Ok(contents) => contents,
                    Err(error) => {
                        let journal = UnreadableJournal { path, error };
                        // Like another host's files, those of another user count only beside the file.
                        if *directory == input_directory
                            || directory == &copy_directory
                            || !journal.is_forbidden()
                        {
                            history.unreadable_journals.push(journal);
                        }
                        continue;
                    }
                };
                let is_own = own_path == Some(&path);
                if contents.identity.belongs_to(participant) {
                    history.add_journal(&path, &contents, is_own)?;
                } else if contents.has_verified_owner() {
                    continue;
                }
                if *directory == input_directory && !is_own {
                    history.add_sibling(&path, &contents);
                }
            }
        }
        for file in history.files.values_mut() {
            let input_path = PathBuf::from(file.get_name());
            file.is_in_searched_directory |= directories.contains(&input_path.with_file_name(""));
        }
        // The journal beside a file replaces its damaged copy.
        history.unreadable_journals.retain(|journal| {
            let name = journal.path.file_stem().unwrap_or_default();
            let id = name.to_string_lossy().parse();
            !id.is_ok_and(|id| history.files.contains_key(&id))
        });
        Ok(history)
    }

    fn add_journal(&mut self, path: &Path, contents: &Contents, is_own: bool) -> Result<()> {
        for entry in &contents.entries {
            self.add_entry(path, entry.clone(), is_own);
        }
        if path.starts_with(&self.copy_directory) {
            return Ok(());
        }
        self.convert_old_runs(&path.with_extension(""), contents)?;
        for id in contents.list_ids() {
            self.files.entry(id).and_modify(|file| {
                file.is_version |= is_own;
                file.is_in_searched_directory = true;
            });
        }
        Ok(())
    }

    /// Another host's equal file has the same ID, but its batches can be other payments. So only one
    /// of the two is kept: that of the current file's journal, or else the first.
    fn add_entry(&mut self, journal_path: &Path, mut entry: Entry, is_own: bool) {
        let (id, nonce) = (entry.instruction.first_reference, entry.instruction.nonce);
        if (self.files.get(&id)).is_some_and(|file| file.entry.instruction.nonce != nonce) {
            if !is_own {
                return;
            }
            self.files.remove(&id);
        }
        let Some(file) = self.files.get_mut(&id) else {
            let file = EarlierFile {
                entry,
                journal_path: journal_path.into(),
                is_version: false,
                is_in_searched_directory: false,
            };
            self.files.insert(id, file);
            return;
        };
        if entry.get_revision() >= file.entry.get_revision() {
            std::mem::swap(&mut file.entry, &mut entry);
            file.journal_path = journal_path.into();
        }
        file.entry.batches.extend(entry.batches);
    }

    fn add_sibling(&mut self, journal_path: &Path, contents: &Contents) {
        let file = contents
            .list_ids()
            .last()
            .and_then(|id| self.files.get(&id));
        let instruction = file.map(|file| file.entry.instruction);
        self.siblings.push(Sibling {
            id: instruction.map(|instruction| instruction.first_reference),
            input_path: journal_path.with_extension(""),
            digests: match instruction.or(contents.get_instruction()) {
                Some(instruction) => {
                    vec![instruction.payments_digest, instruction.unordered_digest]
                }
                None => vec![contents.identity.payments_digest],
            },
            has_only_own_references: contents.has_only_own_references(),
        });
    }

    /// Whether an instruction can have generated `reference`, which a file then copied from its results.
    /// `is_retry` tells whether that file can be a retry.
    pub fn can_be_generated(&self, reference: Reference, is_retry: bool) -> bool {
        let id = get_source_id(reference);
        id.is_some_and(|id| self.files.contains_key(&id)) || (is_retry && has_low_index(reference))
    }

    /// Copies the instructions that other hosts made to the state directory.
    pub fn copy_all_files(mut self) -> Result<()> {
        for file in std::mem::take(&mut self.files).into_values() {
            let manifest = file.entry.manifest.as_ref();
            if let Some(manifest) =
                manifest.filter(|_| !file.journal_path.starts_with(&self.copy_directory))
            {
                let identity = Identity {
                    network_id: manifest.owner.0,
                    participant: manifest.owner.1,
                    payments_digest: file.entry.instruction.payments_digest,
                };
                self.store_copy(identity, &file.entry, &file.read_encoding()?)?;
            }
        }
        Ok(())
    }

    /// Replaces the state directory's copy of `entry`, whose manifest describes `encoding`.
    pub fn store_copy(
        &mut self,
        identity: Identity,
        entry: &Entry,
        encoding: &[u8],
    ) -> Result<Journal> {
        let name = entry.instruction.first_reference.to_string();
        let path = get_journal_path(&self.copy_directory.join(name));
        // The lock excludes other writers, and a fixed name leaves no orphaned files.
        let temporary_path = self.copy_directory.join("journal.tmp");
        if temporary_path.try_exists()? {
            std::fs::remove_file(&temporary_path)?;
        }
        let mut journal = Journal::open(&temporary_path, identity)?;
        journal.commit_entry(entry, encoding)?;
        journal.rename_file(&path)?;
        sync_parent_directory(&self.copy_directory)?;
        self.add_entry(&path, journal.contents().entries[0].clone(), false);
        Ok(journal)
    }
}
