//! Keeps the files that a restart reverses in `reversed/N/`, which no store reads.

use super::account_index::INDEX_DIRECTORY;
use super::archive::CATALOG_DIRECTORY;
use super::{IMMUTABLE_DIRECTORIES, MUTABLE_DIRECTORY};
use crate::file_system::split_path;
use crate::{FileSystem, Result, snapshot_store};

const DIRECTORY: &str = "reversed";
/// An empty file that is written last. Without it, the next call reuses the subdirectory.
const COMPLETION_NAME: &str = "complete";
const COPY_CHUNK_BYTES: usize = 64 << 10;

/// Durably links the files at `paths` into a new subdirectory, and returns it unless it would be
/// empty. With `includes_history`, it also gets the block store and the snapshots, as a backup does.
pub(super) fn preserve(
    file_system: &dyn FileSystem,
    paths: &[String],
    includes_history: bool,
) -> Result<Option<String>> {
    let mut paths = paths.to_vec();
    if includes_history {
        let directories = [
            MUTABLE_DIRECTORY,
            CATALOG_DIRECTORY,
            INDEX_DIRECTORY,
            snapshot_store::DIRECTORY,
        ];
        for directory in directories.into_iter().chain(IMMUTABLE_DIRECTORIES) {
            paths.extend(file_system.list_paths(directory)?);
        }
    }
    if paths.is_empty() {
        return Ok(None);
    }
    paths.sort_unstable();
    paths.dedup();
    let root = find_unused_directory(file_system)?;
    for paths in group_by_directory(&paths) {
        let source_directory = split_path(&paths[0]).0;
        let directory = format!("{root}/{source_directory}");
        file_system.create_directory(&directory)?;
        for path in paths {
            let destination_path = format!("{root}/{path}");
            match source_directory {
                MUTABLE_DIRECTORY => copy_file(file_system, path, &destination_path)?,
                _ => file_system.link_file(path, &destination_path)?,
            }
        }
        file_system.sync_directory(&directory)?;
    }
    file_system.sync_directory(DIRECTORY)?;
    file_system.sync_directory(&root)?;
    file_system.replace_file(&format!("{root}/{COMPLETION_NAME}"), &[])?;
    Ok(Some(root))
}

/// Durably removes the files at `paths`.
pub(super) fn remove(file_system: &dyn FileSystem, paths: &[String]) -> Result<()> {
    for paths in group_by_directory(paths) {
        for path in paths {
            file_system.remove_file(path)?;
        }
        file_system.sync_directory(split_path(&paths[0]).0)?;
    }
    Ok(())
}

fn group_by_directory(paths: &[String]) -> impl Iterator<Item = &[String]> {
    paths.chunk_by(|first, second| split_path(first).0 == split_path(second).0)
}

fn find_unused_directory(file_system: &dyn FileSystem) -> Result<String> {
    let mut number = 1;
    loop {
        let directory = format!("{DIRECTORY}/{number}");
        let completion_path = format!("{directory}/{COMPLETION_NAME}");
        if file_system.open_file(&completion_path)?.is_none() {
            return Ok(directory);
        }
        // A killed process may have left that file unsynced.
        file_system.sync_directory(&directory)?;
        number += 1;
    }
}

/// Leaves the holes of pruned windows unallocated.
fn copy_file(file_system: &dyn FileSystem, path: &str, destination_path: &str) -> Result<()> {
    let Some(source) = file_system.open_file(path)? else {
        return Ok(());
    };
    let (destination, size_bytes) = (
        file_system.create_file(destination_path)?,
        source.get_size()?,
    );
    for offset in (0..size_bytes).step_by(COPY_CHUNK_BYTES) {
        let chunk = source.read_at(offset, COPY_CHUNK_BYTES)?;
        if offset + chunk.len() as u64 == size_bytes || chunk.iter().any(|&byte| byte != 0) {
            destination.write_at(offset, &chunk)?;
        }
    }
    destination.sync()
}
