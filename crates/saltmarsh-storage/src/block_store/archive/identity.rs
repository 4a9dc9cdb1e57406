//! Distinguishes a validator's archive from whatever else its location may show, such as the mount
//! point of an unmounted file system.
//!
//! The archive has an object with a random name, which the data directory remembers.

use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Digest, Height, impl_struct_codec};

use super::{ObjectStore, list_archived_windows};
use crate::envelope::Tag;
use crate::{BlockStore, IndexWindow, Result, StorageError};

/// Backups omit it, because another validator may restore them.
const PATH: &str = "archive-identity";
const TAG: Tag = b"SM3:AIDN";
const DIRECTORY: &str = "identity";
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
    /// Fails unless `objects` currently is this archive.
    pub fn check_archive(&self, objects: &dyn ObjectStore) -> Result<()> {
        let name = self.archive_id.to_string();
        match objects.list_directory(DIRECTORY)?.contains_key(&name) {
            true => Ok(()),
            false => Err(build_error()),
        }
    }
}

fn build_error() -> StorageError {
    let reason = format!(
        "the location is not the archive that this data directory has used; mount or copy that \
         archive or, if it is lost, create the object NETWORK_ID/{DIRECTORY}/{ACCEPTED_NAME}"
    );
    StorageError::archive(DIRECTORY, reason)
}

impl BlockStore {
    /// Returns the identity of `objects` if it is, or may become, this store's archive.
    pub(super) fn identify_archive(&self, objects: &dyn ObjectStore) -> Result<Identity> {
        let directory = &self.0.directory;
        let location_digest = hash_bytes(objects.get_location().as_bytes());
        let stored = directory.read_value::<Identity>(PATH, TAG)?;
        let names = objects.list_directory(DIRECTORY)?;
        let listed_ids: Vec<Digest> = names.keys().filter_map(|name| name.parse().ok()).collect();
        let may_adopt = match stored {
            Some(stored) if stored.location_digest == location_digest => {
                if listed_ids.contains(&stored.archive_id) {
                    return Ok(stored);
                }
                false
            }
            _ => !listed_ids.is_empty() || self.has_first_window(objects, stored.is_some())?,
        };
        if !may_adopt && !names.contains_key(ACCEPTED_NAME) {
            return Err(build_error());
        }
        let archive_id = match listed_ids.first() {
            Some(&archive_id) => archive_id,
            None => {
                let archive_id = Digest(rand::random());
                objects.write_object(&format!("{DIRECTORY}/{archive_id}"), TAG[..].into())?;
                archive_id
            }
        };
        let identity = Identity {
            location_digest,
            archive_id,
        };
        directory.write_value(PATH, TAG, &identity)?;
        Ok(identity)
    }

    /// Whether `objects` has the first window that this store has archived, if there is one. A new
    /// location need not have the blocks that are still local.
    fn has_first_window(&self, objects: &dyn ObjectStore, is_new_location: bool) -> Result<bool> {
        let heights = {
            let state = self.0.state.lock();
            match is_new_location {
                true => &state.archive.heights & &state.chain.pruned_payloads,
                false => state.archive.heights.clone(),
            }
        };
        let Some(range) = heights.first() else {
            return Ok(true);
        };
        let window = IndexWindow::from_height(Height(range.start));
        Ok(list_archived_windows(objects)?.contains(&window))
    }
}
