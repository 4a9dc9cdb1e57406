//! Decides which voting keys may sign with a data directory's WAL (R1).
//!
//! `validator init` creates an empty WAL, which states that the keys generated with it have never
//! voted. It states nothing about a key that was copied from a backup. The WAL is therefore
//! *unclaimed* until one of its own keys is first used. Later keys come from rotations, during
//! which this WAL was in use.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use saltmarsh_api::files::{FileError, read_text, replace_file, sync_parent_directory};
use saltmarsh_crypto::{Digest, PublicKey, SecretKey, hash_bytes};
use saltmarsh_storage::{DiskFileSystem, Wal, WalConfig};
use saltmarsh_types::NetworkId;

use super::{KeyDirectory, VOTING_PREFIX};
use crate::error::{IoContext, Result};

/// Exists in the data directory from the WAL's first opening until it is claimed or marked lost.
const UNCLAIMED_FILE_NAME: &str = "wal-unclaimed";

/// In the key directory: one [`format_origin`] line per voting key after the first.
const ORIGINS_FILE_NAME: &str = "key-origins";

impl KeyDirectory {
    /// Records that `key` was generated for this directory's WAL.
    pub(super) fn record_origin(&self, key: &SecretKey) -> Result<()> {
        let origins = self.read_origins() + &format_origin(key, self.read_wal_owner()?);
        Ok(replace_file(
            &self.0.join(ORIGINS_FILE_NAME),
            origins.as_bytes(),
        )?)
    }

    fn read_origins(&self) -> String {
        read_text(&self.0.join(ORIGINS_FILE_NAME)).unwrap_or_default()
    }

    fn is_generated_for(&self, key: &SecretKey, owner: Digest) -> bool {
        hash_bytes(key.public_key().as_bytes()) == owner
            || self.read_origins().contains(&format_origin(key, owner))
    }

    /// Whether the WAL is unclaimed, and this directory has a key that was not generated for it.
    pub(crate) fn has_foreign_key(&self, data_directory: &Path) -> Result<bool> {
        if !has_marker(&data_directory.join(UNCLAIMED_FILE_NAME))? {
            return Ok(false);
        }
        self.check_key_files()?;
        let (keys, owner) = (self.read_voting_keys()?, self.read_wal_owner()?);
        Ok(!keys.iter().all(|key| self.is_generated_for(key, owner)))
    }

    /// Marks an unclaimed WAL as lost if this directory has a key that was not generated for it.
    /// Returns the function that finds the secret key of a voting key.
    pub(crate) fn open_voting_keys(
        &self,
        data_directory: &Path,
        network_id: NetworkId,
    ) -> Result<impl Fn(&PublicKey) -> Option<SecretKey> + use<>> {
        let (keys, owner) = (self.clone(), self.read_wal_owner()?);
        let marker_path = data_directory.join(UNCLAIMED_FILE_NAME);
        let file_system = Arc::new(DiskFileSystem::open(data_directory)?);
        if Wal::is_unopened(&*file_system)? {
            replace_file(&marker_path, &[])?;
        }
        if let Err(error) = self.check_key_files() {
            tracing::warn!(%error, "cannot use a key file");
        }
        if self.has_foreign_key(data_directory)? {
            tracing::warn!(
                key_directory = %self.path().display(),
                "a voting key was not generated with the empty WAL and may have voted before, so the WAL counts as lost"
            );
            let (mut wal, _) =
                Wal::open(file_system.clone(), network_id, owner, WalConfig::default())?;
            wal.mark_lost()?;
            remove_marker(&marker_path)?;
        }
        let is_unclaimed = AtomicBool::new(has_marker(&marker_path)?);
        Ok(move |public_key: &PublicKey| {
            let (_, key) = keys
                .find_key(VOTING_PREFIX, public_key.as_bytes())
                .inspect_err(|error| tracing::error!(%error, "cannot read the voting keys"))
                .ok()??;
            if is_unclaimed.load(Ordering::Relaxed) {
                if !keys.is_generated_for(&key, owner) {
                    tracing::error!(
                        "the voting key was not generated with the empty WAL; restart the validator to recover from its peers"
                    );
                    return None;
                }
                remove_marker(&marker_path)
                    .inspect_err(|error| tracing::error!(%error, "cannot claim the WAL"))
                    .ok()?;
                is_unclaimed.store(false, Ordering::Relaxed);
            }
            Some(key)
        })
    }
}

fn format_origin(key: &SecretKey, owner: Digest) -> String {
    format!("{} {owner}\n", hash_bytes(key.public_key().as_bytes()))
}

fn has_marker(path: &Path) -> Result<bool> {
    path.try_exists().add_file_context("read", path)
}

fn remove_marker(path: &Path) -> Result<(), FileError> {
    std::fs::remove_file(path).map_err(|cause| FileError::io("remove", path, cause))?;
    sync_parent_directory(path)
}
