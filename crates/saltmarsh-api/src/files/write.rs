//! Atomic, durable writes: a synced temporary file, a rename, and a sync of the directory.
//!
//! Neither a concurrent reader nor a restart after a failure sees a partly written file.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use tempfile::NamedTempFile;

use super::FileError;

const SECRET_MODE: u32 = 0o600;
/// The umask applies to it.
const DEFAULT_MODE: u32 = 0o666;

/// Creates the file at `path` with mode 0600. Fails if it exists.
pub fn write_secret_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    let create_file = || {
        let mut file = create_temporary_file(path, SECRET_MODE)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map_err(io::Error::from)
    };
    create_file().map_err(|cause| FileError::io("create", path, cause))?;
    sync_parent_directory(path)
}

/// Sets the contents of `path`, following symbolic links. An existing file keeps its mode and, if
/// this process may set it, its owner. A device or a pipe is written directly.
pub fn replace_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    replace_contents(path, contents, false)
}

/// Like [`replace_file`], for contents that reveal payments: the file gets mode 0600.
pub fn replace_private_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    replace_contents(path, contents, true)
}

fn replace_contents(path: &Path, contents: &[u8], is_private: bool) -> Result<(), FileError> {
    let wrap_error = |cause| FileError::io("write", path, cause);
    let existing = fs::metadata(path).ok();
    if existing
        .as_ref()
        .is_some_and(|metadata| !metadata.is_file())
    {
        return fs::write(path, contents).map_err(wrap_error);
    }
    let target_path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    let replace_target = || {
        let mode = if is_private || existing.is_some() {
            SECRET_MODE
        } else {
            DEFAULT_MODE
        };
        let mut file = create_temporary_file(&target_path, mode)?;
        if let Some(metadata) = &existing {
            // Only root can set the owner, but any member of the group can set the group.
            let _ = fchown(&file, None, Some(metadata.gid()));
            let _ = fchown(&file, Some(metadata.uid()), None);
            if !is_private {
                file.as_file().set_permissions(metadata.permissions())?;
            }
        }
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(&target_path).map_err(io::Error::from)
    };
    replace_target().map_err(wrap_error)?;
    sync_parent_directory(&target_path)
}

/// Makes the creation, rename or removal of the file at `path` durable.
pub fn sync_parent_directory(path: &Path) -> Result<(), FileError> {
    File::open(path.with_file_name("."))
        .and_then(|directory| directory.sync_all())
        .map_err(|cause| FileError::io("sync the directory of", path, cause))
}

/// Creates a file in the directory of `path`. Dropping the result removes it.
fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(path.with_file_name("."))
}
