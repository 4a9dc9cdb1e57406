//! The files of imported payments, which the chain cannot supply again if the record is lost.
//!
//! A file never changes, and is named by the SHA-256 of its owner and its contents.

use std::fs;
use std::path::{Path, PathBuf};

use saltmarsh_api::files::replace_private_file;
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Decode, DecodeError, Encode, Reader};

use super::database::{DatabaseError, create_parent_directory, ignore_absence, sync_ancestors};
use super::error::OutboxError;
use super::record::Owner;

#[derive(Clone)]
pub(super) struct ImportDirectory {
    pub path: PathBuf,
    pub owner: Owner,
}

impl ImportDirectory {
    fn compute_name(&self, contents: &[u8]) -> String {
        let (network_id, signer) = (self.owner.0.to_bytes(), self.owner.1.to_bytes());
        hash_parts(&[b"SM3:IMPT", &network_id, &signer, contents]).to_string()
    }

    /// Stores `items` durably, and returns the path of their file.
    pub fn write_items(
        &self,
        extension: &str,
        items: &[impl Encode],
    ) -> Result<PathBuf, DatabaseError> {
        let mut contents = Vec::new();
        write_list(&mut contents, items);
        let name = format!("{}.{extension}", self.compute_name(&contents));
        let path = self.path.join(name);
        create_parent_directory(&path)?;
        replace_private_file(&path, &contents)?;
        sync_ancestors(&path)?;
        Ok(path)
    }

    pub fn read_items<T: Decode>(&self, path: &Path) -> Result<Vec<T>, OutboxError> {
        let read_file = || {
            let contents = fs::read(path)?;
            if path.file_stem() != Some(self.compute_name(&contents).as_ref()) {
                return Err(DecodeError::invalid("digest", "it differs from the name").into());
            }
            let mut reader = Reader::new(contents.into());
            Ok(reader.read_list("item count", reader.remaining())?)
        };
        read_file().map_err(|error: DatabaseError| {
            OutboxError::Record(format!(
                "{}; it has imported references that may be paid already, so restore it, or delete it and repeat `saltmarsh migrate`",
                error.add_path(path)
            ))
        })
    }

    pub fn list_files(&self, extension: &str) -> Result<Vec<PathBuf>, OutboxError> {
        let list_paths = || {
            let entries = ignore_absence(self.path.read_dir())?.into_iter().flatten();
            entries.map(|entry| Ok(entry?.path())).collect()
        };
        let paths: Result<Vec<_>, DatabaseError> = list_paths();
        let mut paths = paths.map_err(|error| error.add_path(&self.path))?;
        paths.retain(|path| path.extension() == Some(extension.as_ref()));
        Ok(paths)
    }
}
