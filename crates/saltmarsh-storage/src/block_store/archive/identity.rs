//! Distinguishes a validator's archive from whatever else its location may show, such as the mount
//! point of an unmounted file system.
//!
//! The archive has an object with a random name, which the data directory remembers. Other objects
//! name its restarts, which excludes a validator with a reversed chain.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Digest, Height, impl_struct_codec};

use super::incarnation::check_listed_histories;
use super::{Archive, ObjectStore};
use crate::envelope::Tag;
use crate::{IndexWindow, Result, StorageError};

/// Backups omit it, because another validator may restore them.
const PATH: &str = "archive-identity";
/// A file in a data directory whose predecessor may have used the archive. It is empty, or has the
/// ID of the provisional archive that this store has adopted.
const REQUIREMENT_PATH: &str = "archive-required";
const TAG: Tag = b"SM3:AIDN";
pub(super) const DIRECTORY: &str = "identity";
/// Marks an archive that a validator with a replaced disk created, possibly at an empty mount point.
const PROVISIONAL_NAME: &str = "provisional";
/// The operator creates this object to make validators adopt a location.
const ACCEPTED_NAME: &str = "accepted";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Identity {
    /// The hash of [`ObjectStore::get_location`].
    location_digest: Digest,
    archive_id: Digest,
}

impl_struct_codec!(Identity {
    location_digest,
    archive_id
});

impl Identity {
    /// Fails unless `objects` currently is this archive, and that of the chain of `archive`.
    pub fn check_archive(&self, archive: &Archive, objects: &dyn ObjectStore) -> Result<()> {
        let name = self.archive_id.to_string();
        match archive.list_identity_objects(objects)?.contains_key(&name) {
            true => Ok(()),
            false => Err(build_error()),
        }
    }
}

fn build_error() -> StorageError {
    let reason = format!(
        "the location is not the archive that this validator has used; mount or copy that \
         archive or, if it is lost or new, create the object NETWORK_ID/{DIRECTORY}/{ACCEPTED_NAME}"
    );
    StorageError::archive(DIRECTORY, reason)
}

impl Archive {
    /// See [`crate::BlockStore::require_existing_archive`].
    pub(super) fn require_existing_identity(&self) -> Result<()> {
        let file_system = &self.directory.file_system;
        if self.is_enabled && file_system.open_file(REQUIREMENT_PATH)?.is_none() {
            file_system.replace_file(REQUIREMENT_PATH, &[])?;
        }
        Ok(())
    }

    /// Fails if the archive names a restart that this store does not.
    fn list_identity_objects(&self, objects: &dyn ObjectStore) -> Result<BTreeMap<String, u64>> {
        let listing = objects.list_directory(DIRECTORY)?;
        check_listed_histories(&listing, &self.restart_history)?;
        Ok(listing)
    }

    /// Returns the identity of `objects` if it is, or may become, this store's archive.
    /// `list_only_archived_heights` returns the archived heights whose payloads are pruned.
    pub(super) fn identify(
        &self,
        objects: &dyn ObjectStore,
        list_only_archived_heights: impl FnOnce() -> RangeSet<u64>,
    ) -> Result<Identity> {
        let directory = &self.directory;
        let location_digest = hash_bytes(objects.get_location().as_bytes());
        let requirement = directory.file_system.read_file(REQUIREMENT_PATH)?;
        let names = self.list_identity_objects(objects)?;
        let listed_ids: Vec<Digest> = names.keys().filter_map(|name| name.parse().ok()).collect();
        let is_accepted = names.contains_key(ACCEPTED_NAME);
        let mut is_provisional = !is_accepted && names.contains_key(PROVISIONAL_NAME);
        let has_prune_policy = self.has_prune_policy;
        if has_prune_policy && is_provisional {
            return Err(build_error());
        }
        // The real archive replaces a provisional one once it is mounted.
        let stored = (directory.read_value::<Identity>(PATH, TAG)?).filter(|stored| {
            listed_ids.contains(&stored.archive_id)
                || requirement.as_deref() != Some(&stored.archive_id.0)
        });
        let may_adopt = match stored {
            Some(stored) if stored.location_digest == location_digest => {
                if listed_ids.contains(&stored.archive_id) {
                    if is_accepted && requirement.is_some_and(|contents| !contents.is_empty()) {
                        directory.file_system.replace_file(REQUIREMENT_PATH, &[])?;
                    }
                    return Ok(stored);
                }
                false
            }
            _ if !listed_ids.is_empty() => true,
            None if requirement.is_some() && self.list_windows(objects)?.is_empty() => {
                is_provisional = !is_accepted;
                !has_prune_policy
            }
            // A new location need not have the blocks that are still local.
            Some(_) => self.has_first_window(objects, &list_only_archived_heights())?,
            None => {
                let heights = self.lock_state().heights.clone();
                self.has_first_window(objects, &heights)?
            }
        };
        if !may_adopt && !is_accepted {
            return Err(build_error());
        }
        let archive_id = match listed_ids.first() {
            Some(&archive_id) => archive_id,
            None => {
                let archive_id = Digest(rand::random());
                if is_provisional {
                    let name = format!("{DIRECTORY}/{PROVISIONAL_NAME}");
                    objects.write_object(&name, TAG[..].into())?;
                }
                objects.write_object(&format!("{DIRECTORY}/{archive_id}"), TAG[..].into())?;
                archive_id
            }
        };
        if is_provisional {
            (directory.file_system).replace_file(REQUIREMENT_PATH, &archive_id.0)?;
        }
        let identity = Identity {
            location_digest,
            archive_id,
        };
        directory.write_value(PATH, TAG, &identity)?;
        Ok(identity)
    }

    /// Whether `objects` has the first window of `heights`, if there is one.
    fn has_first_window(&self, objects: &dyn ObjectStore, heights: &RangeSet<u64>) -> Result<bool> {
        let Some(range) = heights.first() else {
            return Ok(true);
        };
        let window = IndexWindow::from_height(Height(range.start));
        Ok(self.list_windows(objects)?.contains(&window))
    }
}
