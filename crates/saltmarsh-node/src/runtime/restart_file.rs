//! Keeps the restart records in the key directory, so that a validator with an empty or old data
//! directory still knows its incarnation.

use std::io::ErrorKind;

use saltmarsh_api::files::{FileError, read_bytes, replace_file};
use saltmarsh_types::{Decode, Encode, MAX_RESTART_HISTORY_BYTES, RestartHistory, ValidatorSet};

use super::peer_cache::replace_peer_cache;
use crate::error::{NodeError, Result};
use crate::keys::KeyDirectory;

const FILE_NAME: &str = "restarts.bin";

/// Returns the records in `keys`. They are trusted like the keys.
pub(super) fn read_restart_file(keys: &KeyDirectory) -> Result<RestartHistory> {
    let path = keys.path().join(FILE_NAME);
    match read_bytes(&path, MAX_RESTART_HISTORY_BYTES) {
        Err(FileError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
            Ok(RestartHistory::default())
        }
        bytes => RestartHistory::from_bytes(bytes?).map_err(|error| {
            let reason = format!("{error}; replace it with the file of another validator");
            NodeError::from_invalid_file(&path, reason)
        }),
    }
}

pub(super) fn write_restart_file(keys: &KeyDirectory, history: &RestartHistory) -> Result<()> {
    Ok(replace_file(
        &keys.path().join(FILE_NAME),
        &history.to_bytes(),
    )?)
}

/// Makes the next start use the verified `history`. `validators` is a set of the current chain. It
/// replaces the cached one, which may be reversed.
pub fn store_restart_history(
    keys: &KeyDirectory,
    history: &RestartHistory,
    validators: &ValidatorSet,
) -> Result<()> {
    replace_peer_cache(keys, validators)?;
    write_restart_file(keys, history)
}
