//! Backs up the history of a data directory while its validator runs.
//!
//! A flush writes the commit last, so everything that a commit names already exists. The commit
//! files are therefore copied first, and the result is like the directory after a crash. Pruning
//! meanwhile does not affect it, because the oldest segments are already open.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use saltmarsh_types::{Genesis, Height, RestartHistory};

use crate::block_store::archive::CATALOG_DIRECTORY;
use crate::block_store::{
    COMMIT_PATHS, IMMUTABLE_DIRECTORIES, MUTABLE_DIRECTORY, SEGMENT_DIRECTORY,
};
use crate::error::check_argument;
use crate::file_system::{IoContext, copy_sparse_file, count_unreadable_pages, sync_path};
use crate::{
    BlockStore, BlockStoreConfig, DiskFileSystem, FileSystem, ObjectStore, Result, SnapshotStore,
    evidence_store, read_restart_history, snapshot_store,
};

const OPERATION: &str = "back up the history";
/// Holds, by their tips' heights, the older backups with blocks that the archive did not supply.
const RETAINED_DIRECTORY: &str = "retained";
/// Fits the usual limit of 1,024 open files.
const MAX_OPEN_SEGMENTS: usize = 256;

/// The sizes of the files in a backup.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BackupSize {
    pub copied_bytes: u64,
    /// Shared with the previous backup through hard links.
    pub linked_bytes: u64,
}

/// What a backup contains.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BackupSummary {
    pub size: BackupSize,
    /// The time of the last block.
    pub tip_timestamp_ms: u64,
    /// Whether a finalization covers the last block. Catch-up stores blocks before theirs.
    pub is_tip_certified: bool,
    /// The heights whose blocks are in the backup.
    pub local_heights: Vec<RangeInclusive<Height>>,
    /// The same, together with those that are pruned and whose objects the archive lists.
    pub heights: Vec<RangeInclusive<Height>>,
    /// Whether `heights` covers the chain, and no validator set or epoch finalization is missing.
    pub is_complete: bool,
    /// Whether it lacks data that the validator has not pruned, and is therefore yet to download.
    pub has_missing_data: bool,
    /// The older backups within this one, relative to it. Each has a pruned block that the archive
    /// did not supply, and that only the archived headers can link to the chain, or is damaged.
    pub retained_paths: Vec<PathBuf>,
    /// Whether files of the previous backup disappeared during the run, and this one has a gap.
    pub may_lack_previous_blocks: bool,
    /// The height from which a restart has reversed the blocks of the previous backup. This one omits them.
    pub reversed_height: Option<Height>,
}

/// Copies `data_directory`, without the WAL and the indexes, to the new `backup_directory`,
/// which appears only when it is complete. Files that are unchanged since the backup in
/// `previous_directory` are hard-linked to it, and so are the segments pruned since then.
/// Pruned blocks count as far as `archive`, that of the validator, has them.
///
/// # Errors
/// Fails, and leaves no directory, if the backup would lack an intact block of the previous one.
pub fn back_up_history(
    genesis: &Genesis,
    data_directory: &Path,
    archive: Option<Arc<dyn ObjectStore>>,
    backup_directory: &Path,
    previous_directory: Option<&Path>,
) -> Result<BackupSummary> {
    let source = DiskFileSystem::open_read_only(data_directory)?;
    for directory in [data_directory].into_iter().chain(previous_directory) {
        check_argument!(
            directory.join(MUTABLE_DIRECTORY).is_dir(),
            OPERATION,
            "{} has no block store",
            directory.display()
        );
    }
    let partial_directory = backup_directory.with_added_extension("partial");
    for directory in [backup_directory, &partial_directory] {
        check_argument!(
            !directory.exists(),
            OPERATION,
            "{} already exists",
            directory.display()
        );
    }
    let history = read_history(data_directory, genesis)?;
    let mut writer = BackupWriter {
        source,
        data_directory,
        directory: &partial_directory,
        previous_directory,
        previous_paths: previous_directory.map_or(Ok(Vec::new()), |directory| {
            list_files_recursively(directory).add_context("list", directory)
        })?,
        size: BackupSize::default(),
    };
    let summary = writer
        .copy_files()
        .and_then(|()| {
            // Otherwise a commit of the reversed chain could be stored under the new history.
            check_argument!(
                read_history(&partial_directory, genesis)? == history,
                OPERATION,
                "the validator learned of a restart during the copy; repeat the backup"
            );
            Ok(())
        })
        .and_then(|()| writer.complete_history(genesis, archive))
        .inspect_err(|_| drop(fs::remove_dir_all(&partial_directory)))?;
    sync_path(&partial_directory)?;
    fs::rename(&partial_directory, backup_directory).add_context("rename", &partial_directory)?;
    sync_path(&backup_directory.join(".."))?;
    Ok(summary)
}

fn read_history(directory: &Path, genesis: &Genesis) -> Result<RestartHistory> {
    let file_system: Arc<dyn FileSystem> = Arc::new(DiskFileSystem::open_read_only(directory)?);
    read_restart_history(&file_system, *genesis.network_id())
}

struct BackupWriter<'a> {
    source: DiskFileSystem,
    data_directory: &'a Path,
    directory: &'a Path,
    previous_directory: Option<&'a Path>,
    /// The files that `previous_directory` had at the start.
    previous_paths: Vec<PathBuf>,
    size: BackupSize,
}

impl BackupWriter<'_> {
    fn copy_files(&mut self) -> Result<()> {
        // A catalog is written before its segments are pruned, and removed after the slot in
        // `MUTABLE_DIRECTORY` that replaces it is written. Finalizations are removed with it.
        let mut directories = vec![evidence_store::DIRECTORY];
        directories.extend(IMMUTABLE_DIRECTORIES);
        directories.retain(|&directory| directory != SEGMENT_DIRECTORY);
        directories.extend([CATALOG_DIRECTORY, MUTABLE_DIRECTORY]);
        self.create_directory(MUTABLE_DIRECTORY)?;
        self.create_directory(SEGMENT_DIRECTORY)?;

        // A snapshot is written after the commit of its block, so snapshots precede the commit files.
        self.copy_directory(snapshot_store::DIRECTORY)?;
        let mut segment_paths = self.list_paths(SEGMENT_DIRECTORY)?;
        let mut open_segments = BTreeMap::new();
        for path in segment_paths.iter().take(MAX_OPEN_SEGMENTS) {
            open_segments.extend(self.open_file(path)?.map(|file| (path.clone(), file)));
        }
        self.size.copied_bytes += copy_commit_files(&self.source, self.directory)?;
        segment_paths = self.list_paths(SEGMENT_DIRECTORY)?;
        segment_paths.extend(open_segments.keys().cloned());
        for directory in &directories {
            self.copy_directory(directory)?;
        }
        for path in segment_paths {
            let file = match open_segments.remove(&path) {
                None => self.open_file(&path)?,
                file => file,
            };
            check_argument!(
                file.is_some(),
                OPERATION,
                "the validator pruned {path} before it was copied; repeat the backup"
            );
            file.map_or(Ok(()), |file| self.add_file(file, &path))?;
        }
        directories.extend([snapshot_store::DIRECTORY, SEGMENT_DIRECTORY]);
        (directories.iter()).try_for_each(|directory| sync_path(&self.directory.join(directory)))
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        let (path, mut builder) = (self.directory.join(directory), fs::DirBuilder::new());
        builder.recursive(true).mode(0o700);
        builder.create(&path).add_context("create", &path)
    }

    fn list_paths(&self, directory: &str) -> Result<BTreeSet<String>> {
        let names = self.source.list_directory(directory)?.into_iter();
        Ok(names
            .map(|name| format!("{directory}/{name}"))
            .filter(|path| !path.ends_with(".tmp") && !COMMIT_PATHS.contains(&path.as_str()))
            .collect())
    }

    /// Returns `None` if the validator has removed the file.
    fn open_file(&self, path: &str) -> Result<Option<fs::File>> {
        let path = self.data_directory.join(path);
        match fs::File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).add_context("open", &path),
        }
    }

    /// Copies in reverse order of names.
    fn copy_directory(&mut self, directory: &str) -> Result<()> {
        self.create_directory(directory)?;
        for path in self.list_paths(directory)?.iter().rev() {
            if let Some(file) = self.open_file(path)? {
                self.add_file(file, path)?;
            }
        }
        Ok(())
    }

    fn add_file(&mut self, file: fs::File, path: &str) -> Result<()> {
        let previous_path = (self.previous_directory)
            .filter(|_| !Path::new(path).starts_with(MUTABLE_DIRECTORY))
            .map(|directory| directory.join(path))
            // Segments are verified afterwards, by their checksums.
            .filter(|previous_path| {
                Path::new(path).starts_with(SEGMENT_DIRECTORY)
                    || fs::read(previous_path).ok() == fs::read(self.data_directory.join(path)).ok()
            });
        let path = self.directory.join(path);
        copy_file(file, &path, previous_path.as_deref(), &mut self.size)
            .add_context("copy to", &path)
    }

    /// Returns the older backups within the previous one.
    fn list_retained_directories(&self) -> Result<Vec<PathBuf>> {
        let Some(directory) = self.previous_directory else {
            return Ok(Vec::new());
        };
        let path = directory.join(RETAINED_DIRECTORY);
        match fs::read_dir(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries
                .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
                .add_context("list", &path),
        }
    }

    /// Keeps the older backup in `source` as `name`, with a suffix if `retained_paths` has that name.
    fn retain_backup(
        &mut self,
        source: &Path,
        name: &OsStr,
        retained_paths: &mut Vec<PathBuf>,
    ) -> Result<()> {
        let base_path = Path::new(RETAINED_DIRECTORY).join(name);
        let (mut path, mut index) = (base_path.clone(), 0);
        while retained_paths.contains(&path) {
            index += 1;
            path = base_path.with_added_extension(index.to_string());
        }
        link_backup(source, &self.directory.join(&path), &mut self.size)
            .add_context("retain", source)?;
        sync_path(&self.directory.join(RETAINED_DIRECTORY))?;
        retained_paths.push(path);
        Ok(())
    }

    /// Adds what only the previous backup has, and checks the result.
    fn complete_history(
        &mut self,
        genesis: &Genesis,
        archive: Option<Arc<dyn ObjectStore>>,
    ) -> Result<BackupSummary> {
        let (has_archive, initial_page_count) = (archive.is_some(), count_unreadable_pages());
        // The catalogs are kept even if the validator has no archive now.
        let config = BlockStoreConfig {
            has_archive: true,
            ..BlockStoreConfig::default()
        };
        let file_system = Arc::new(DiskFileSystem::open(self.directory)?);
        let store = BlockStore::open(file_system.clone(), genesis, config)?;
        store.check_restart_history()?;
        store.prune_removed_segments()?;
        store.discard_transitions()?;
        let open_source = |directory: &Path| {
            BlockStore::open(
                Arc::new(DiskFileSystem::open_read_only(directory)?),
                genesis,
                config,
            )
        };
        let previous = self.previous_directory.map(open_source).transpose()?;
        let reversed_height = match &previous {
            Some(previous) => previous.hide_reversed_blocks(&store)?,
            None => None,
        };
        // A failed read removes its blocks from these ranges.
        let previous_heights =
            Vec::from_iter(previous.iter().flat_map(BlockStore::list_available_ranges));
        if let Some((previous, previous_directory)) = previous.as_ref().zip(self.previous_directory)
        {
            store.merge_history(previous, archive.as_ref(), |path| {
                let (previous_path, own_path) =
                    (previous_directory.join(path), self.directory.join(path));
                // The validator may have been about to delete its own copy.
                let _ = fs::remove_file(&own_path);
                let file = fs::File::open(&previous_path).add_context("open", &previous_path)?;
                self.add_file(file, path)?;
                sync_path(&own_path.with_file_name("."))
            })?;
        }
        let (mut intact_backups, mut damaged_directories) = (Vec::new(), Vec::new());
        for directory in self.list_retained_directories()? {
            match open_source(&directory) {
                _ if directory.is_file() => {}
                Ok(older) if has_original_tip(&older, &directory) => {
                    older.hide_reversed_blocks(&store)?;
                    intact_backups.push((older, directory))
                }
                _ => damaged_directories.push(directory),
            }
        }
        let previous_backup = previous.iter().zip(self.previous_directory);
        let retained_backups = (intact_backups.iter()).map(|(older, path)| (older, path.as_path()));
        let older_backups = Vec::from_iter(previous_backup.chain(retained_backups));
        let older_stores = Vec::from_iter(older_backups.iter().map(|backup| backup.0));
        store.confirm_history(&older_stores, archive)?;
        let mut retained_paths = Vec::new();
        for (older, directory) in older_backups {
            if store.has_unconfirmed_block(older) || !has_original_tip(older, directory) {
                let name = older.get_tip().height.to_string();
                self.retain_backup(directory, name.as_ref(), &mut retained_paths)?;
            }
        }
        // Nothing shows which blocks these have, so the archive cannot replace them.
        for directory in &damaged_directories {
            let name = directory.file_name().unwrap_or_default();
            self.retain_backup(directory, name, &mut retained_paths)?;
        }
        let original = open_source(self.data_directory)?;
        store.verify_history(&Vec::from_iter(previous.iter().chain([&original])))?;
        let (heights, tip_height) = (
            store.list_stored_ranges(has_archive),
            store.get_tip().height,
        );
        let has_previous_blocks = previous_heights.iter().all(|range| {
            (heights.iter()).any(|own| own.contains(range.start()) && own.contains(range.end()))
        }) && !previous.as_ref().is_some_and(BlockStore::is_tip_lowered);
        // Unlike damaged contents, an I/O error can be temporary.
        check_argument!(
            has_previous_blocks || count_unreadable_pages() == initial_page_count,
            OPERATION,
            "reads failed with I/O errors, so this backup would lack blocks of the previous one; keep that backup, and repeat this one. If the errors are permanent, pass a copy of its readable sectors as --previous"
        );
        let is_complete =
            heights == [Height(0)..=tip_height] && store.list_missing_ranges().is_empty();
        let summary = BackupSummary {
            size: self.size,
            tip_timestamp_ms: store.get_tip().timestamp_ms,
            is_tip_certified: store
                .get_latest_finalization()
                .map_or(Height(0), |latest| latest.header.height)
                >= tip_height,
            local_heights: store.list_stored_ranges(false),
            is_complete,
            has_missing_data: !store.list_missing_ranges().is_empty(),
            may_lack_previous_blocks: !is_complete
                && !self.previous_paths.iter().all(|path| path.exists()),
            heights,
            retained_paths,
            reversed_height,
        };
        let had_snapshots = !self.list_paths(snapshot_store::DIRECTORY)?.is_empty();
        let snapshots = SnapshotStore::open(file_system.clone(), *genesis.network_id())?;
        // The validator may have deleted a snapshot during its copy.
        for height in snapshots.list_heights() {
            if !is_snapshot_intact(&snapshots, height) {
                snapshots.remove_snapshot(height)?;
            }
        }
        file_system.sync_directory(snapshot_store::DIRECTORY)?;
        if store.list_missing_ranges().is_empty() && had_snapshots {
            check_argument!(
                can_restore_ledger(&store, &snapshots),
                OPERATION,
                "blocks are pruned, and every later snapshot is damaged or was replaced during the copy; repeat the backup after the next checkpoint"
            );
        }
        Ok(summary)
    }
}

/// Whether the commit files of the backup in `directory` still show which blocks it has.
fn has_original_tip(backup: &BlockStore, directory: &Path) -> bool {
    !backup.is_tip_lowered()
        && COMMIT_PATHS
            .iter()
            .any(|path| directory.join(path).exists())
}

/// Omits subdirectories that this user cannot read, such as `lost+found`, and symbolic links.
fn list_files_recursively(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let file_type = entry.file_type()?;
        if file_type.is_dir() {
            paths.extend(list_files_recursively(&entry.path()).unwrap_or_default());
        } else if file_type.is_file() {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

/// Whether `store` has every block after the genesis, or after an intact one of `snapshots`.
pub fn can_restore_ledger(store: &BlockStore, snapshots: &SnapshotStore) -> bool {
    let tip_height = store.get_tip().height;
    let last_range = store
        .list_stored_ranges(false)
        .pop()
        .filter(|range| *range.end() == tip_height);
    let min_height = last_range.map_or(tip_height, |range| range.start().previous());
    let heights = snapshots.list_heights().into_iter();
    min_height == Height(0)
        || heights
            .filter(|&height| height >= min_height)
            .any(|height| is_snapshot_intact(snapshots, height))
}

fn is_snapshot_intact(snapshots: &SnapshotStore, height: Height) -> bool {
    snapshots.pin_snapshot(height).is_some_and(|snapshot| {
        (0..snapshot.chunk_count()).all(|index| snapshot.read_chunk(index).is_ok())
    })
}

/// Returns the copied size. The files are overwritten in place, so they are read until two reads agree.
fn copy_commit_files(source: &DiskFileSystem, destination_directory: &Path) -> Result<u64> {
    let read_files = || {
        COMMIT_PATHS
            .iter()
            .map(|path| source.read_file(path))
            .collect::<Result<Vec<_>>>()
    };
    let (mut previous_contents, mut contents) = (read_files()?, read_files()?);
    while contents != previous_contents {
        (previous_contents, contents) = (contents, read_files()?);
    }
    let mut copied_bytes = 0;
    for (path, bytes) in COMMIT_PATHS.iter().zip(contents) {
        let Some(bytes) = bytes else { continue };
        let path = destination_directory.join(path);
        fs::write(&path, &bytes).add_context("write", &path)?;
        sync_path(&path)?;
        copied_bytes += bytes.len() as u64;
    }
    Ok(copied_bytes)
}

/// Durably links or copies the files in `source`, except the older backups, to the new `destination`.
fn link_backup(source: &Path, destination: &Path, size: &mut BackupSize) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    builder.recursive(true).mode(0o700).create(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (path, destination_path) = (entry.path(), destination.join(entry.file_name()));
        if !path.is_dir() {
            copy_file(fs::File::open(&path)?, &destination_path, Some(&path), size)?;
        } else if entry.file_name() != RETAINED_DIRECTORY {
            link_backup(&path, &destination_path, size)?;
        }
    }
    fs::File::open(destination)?.sync_all()
}

fn copy_file(
    source: fs::File,
    destination_path: &Path,
    previous_path: Option<&Path>,
    size: &mut BackupSize,
) -> io::Result<()> {
    let metadata = source.metadata()?;
    if let Some(previous_path) = previous_path
        && let Ok(previous) = fs::metadata(previous_path)
        && (previous.len(), previous.modified()?) == (metadata.len(), metadata.modified()?)
        && fs::hard_link(previous_path, destination_path).is_ok()
    {
        size.linked_bytes += metadata.len();
        return Ok(());
    }
    let destination = fs::File::create_new(destination_path)?;
    size.copied_bytes += copy_sparse_file(&source, &destination)?;
    destination.set_modified(metadata.modified()?)?;
    destination.sync_all()
}
