//! Backs up the history of a data directory while its validator runs.
//!
//! A flush writes the commit last, so everything that a commit names already exists. The commit
//! files are therefore copied first, and the result is like the directory after a crash.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use saltmarsh_types::{Genesis, Height};

use crate::block_store::archive::CATALOG_DIRECTORY;
use crate::block_store::{COMMIT_PATHS, IMMUTABLE_DIRECTORIES, MUTABLE_DIRECTORY};
use crate::error::check_argument;
use crate::file_system::{IoContext, copy_sparse_file, sync_path};
use crate::{
    BlockStore, BlockStoreConfig, DiskFileSystem, FileSystem, Result, evidence_store,
    snapshot_store,
};

const OPERATION: &str = "back up the history";

/// The sizes of the files in a backup.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BackupSize {
    pub copied_bytes: u64,
    /// Shared with the previous backup through hard links.
    pub linked_bytes: u64,
}

/// Copies `data_directory`, without the WAL and the indexes, to the new `backup_directory`,
/// which appears only when it is complete. Files that are unchanged since the backup in
/// `previous_directory` are hard-linked to it, and so are the segments pruned since then.
///
/// Returns the sizes, and the ranges of heights whose blocks are in the backup or in the archive.
pub fn back_up_history(
    genesis: &Genesis,
    data_directory: &Path,
    backup_directory: &Path,
    previous_directory: Option<&Path>,
) -> Result<(BackupSize, Vec<RangeInclusive<Height>>)> {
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
    let mut builder = fs::DirBuilder::new();
    builder.recursive(true).mode(0o700);

    let mut size = BackupSize::default();
    // A snapshot is written after the commit of its block, so snapshots precede the commit files.
    let first_directories = [
        snapshot_store::DIRECTORY,
        MUTABLE_DIRECTORY,
        evidence_store::DIRECTORY,
    ];
    let directories = first_directories.into_iter().chain(IMMUTABLE_DIRECTORIES);
    // A catalog is written before its segments are pruned.
    for directory in directories.chain([CATALOG_DIRECTORY]) {
        let destination_directory = partial_directory.join(directory);
        builder
            .create(&destination_directory)
            .add_context("create", &destination_directory)?;
        let is_mutable = directory == MUTABLE_DIRECTORY;
        if is_mutable {
            size.copied_bytes += copy_commit_files(&source, &partial_directory)?;
        }
        // Pruning removes the oldest segments, so in this order the copied ones are consecutive.
        for name in source.list_directory(directory)?.iter().rev() {
            let path = format!("{directory}/{name}");
            if name.ends_with(".tmp") || COMMIT_PATHS.contains(&path.as_str()) {
                continue;
            }
            let source_path = data_directory.join(&path);
            let file = match fs::File::open(&source_path) {
                // The validator has pruned it.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result.add_context("open", &source_path)?,
            };
            let previous_path = previous_directory
                .filter(|_| !is_mutable)
                .map(|directory| directory.join(&path));
            let destination_path = partial_directory.join(&path);
            copy_file(file, &destination_path, previous_path.as_deref(), &mut size)
                .add_context("copy to", &destination_path)?;
        }
        sync_path(&destination_directory)?;
    }
    let heights = complete_history(genesis, &partial_directory, previous_directory, &mut size)?;
    sync_path(&partial_directory)?;
    fs::rename(&partial_directory, backup_directory).add_context("rename", &partial_directory)?;
    sync_path(&backup_directory.join(".."))?;
    Ok((size, heights))
}

/// Adds the blocks that only `previous_directory` has, and returns the available heights.
fn complete_history(
    genesis: &Genesis,
    directory: &Path,
    previous_directory: Option<&Path>,
    size: &mut BackupSize,
) -> Result<Vec<RangeInclusive<Height>>> {
    let config = BlockStoreConfig {
        has_archive: true,
        ..BlockStoreConfig::default()
    };
    let open_store = |file_system| BlockStore::open(Arc::new(file_system), genesis, config);
    let store = open_store(DiskFileSystem::open(directory)?)?;
    store.prune_removed_segments()?;
    if let Some(previous_directory) = previous_directory {
        let previous = open_store(DiskFileSystem::open_read_only(previous_directory)?)?;
        store.merge_history(&previous, |path| {
            let (previous_path, path) = (previous_directory.join(path), directory.join(path));
            // The validator may have been about to delete its own copy.
            let _ = fs::remove_file(&path);
            fs::File::open(&previous_path)
                .and_then(|file| copy_file(file, &path, Some(&previous_path), size))
                .add_context("copy to", &path)?;
            sync_path(&path.with_file_name("."))
        })?;
    }
    Ok(store.list_stored_ranges(true))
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
