//! Copies a chain's history between data directories.

use std::fs;
use std::path::Path;

use crate::block_store::account_index::INDEX_DIRECTORY;
use crate::block_store::{IMMUTABLE_DIRECTORIES, MUTABLE_DIRECTORY, reference_index};
use crate::error::check_argument;
use crate::file_system::{IoContext, sync_path};
use crate::{DiskFileSystem, FileSystem, Result, snapshot_store};

/// Copies the block store and the snapshots of `source_directory`, which no validator is
/// writing, to `destination_directory`. The WAL and evidence are not copied.
///
/// Immutable files are hard-linked where the file system allows it.
///
/// # Errors
/// Fails if `destination_directory` is in use or already has a block store.
pub fn copy_history(source_directory: &Path, destination_directory: &Path) -> Result<()> {
    const OPERATION: &str = "copy the history";
    let source = DiskFileSystem::open_read_only(source_directory)?;
    check_argument!(
        !source.list_directory(MUTABLE_DIRECTORY)?.is_empty(),
        OPERATION,
        "{} has no block store",
        source_directory.display()
    );
    let destination = DiskFileSystem::open(destination_directory)?;
    check_argument!(
        destination.list_directory(MUTABLE_DIRECTORY)?.is_empty(),
        OPERATION,
        "{} already has a block store",
        destination_directory.display()
    );
    // This order copies the commit files last.
    for directory in IMMUTABLE_DIRECTORIES.into_iter().chain([
        INDEX_DIRECTORY,
        reference_index::DIRECTORY,
        snapshot_store::DIRECTORY,
        MUTABLE_DIRECTORY,
    ]) {
        destination.create_directory(directory)?;
        for name in source.list_directory(directory)?.iter().rev() {
            let path = format!("{directory}/{name}");
            let (source_path, destination_path) = (
                source_directory.join(&path),
                destination_directory.join(&path),
            );
            destination.remove_file(&path)?;
            if directory == MUTABLE_DIRECTORY
                || fs::hard_link(&source_path, &destination_path).is_err()
            {
                fs::copy(&source_path, &destination_path)
                    .add_context("copy to", &destination_path)?;
                sync_path(&destination_path)?;
            }
        }
        destination.sync_directory(directory)?;
    }
    Ok(())
}
