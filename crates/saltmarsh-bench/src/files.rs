//! Operations on directory trees.

use std::fs::{self, Metadata, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use walkdir::{DirEntry, WalkDir};

/// Key files must have this mode, which a transfer between machines may not preserve.
const PRIVATE_FILE_MODE: u32 = 0o600;
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// Copies the files below `source`, except that those for which `should_link` holds are hard-linked.
/// `destination` may be inside `source`, and is then not copied. Nor is an entry that
/// `should_include` rejects.
pub fn copy_directory(
    source: &Path,
    destination: &Path,
    should_include: impl Fn(&DirEntry) -> bool,
    should_link: fn(&Metadata) -> bool,
) -> Result<()> {
    fs::create_dir_all(destination)?;
    let resolved_destination = destination.canonicalize()?;
    let mut entries = WalkDir::new(source).into_iter().filter_entry(|entry| {
        should_include(entry)
            && !entry
                .path()
                .canonicalize()
                .is_ok_and(|path| path == resolved_destination)
    });
    let result: Result<()> = entries.try_for_each(|entry| {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else if should_link(&entry.metadata()?) {
            fs::hard_link(entry.path(), target)?;
        } else {
            fs::copy(entry.path(), &target)?;
            fs::set_permissions(target, Permissions::from_mode(PRIVATE_FILE_MODE))?;
        }
        Ok(())
    });
    result.with_context(|| {
        format!(
            "cannot copy {} to {}",
            source.display(),
            destination.display()
        )
    })
}

/// Returns the disk space allocated to the files below `directory`, which may be changing.
pub fn measure_directory(directory: &Path) -> u64 {
    let entries = WalkDir::new(directory)
        .into_iter()
        .filter_map(|entry| entry.ok()?.metadata().ok());
    entries
        .map(|metadata| metadata.blocks() * BLOCK_BYTES)
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_omits_a_destination_inside_its_source() {
        let source = tempfile::tempdir().unwrap();
        let destination = source.path().join("output/data");
        fs::create_dir_all(&destination).unwrap();
        fs::write(source.path().join("file"), "").unwrap();
        copy_directory(source.path(), &destination, |_| true, |_| false).unwrap();
        assert!(destination.join("file").exists());
        assert!(!destination.join("output/data").exists());
    }
}
