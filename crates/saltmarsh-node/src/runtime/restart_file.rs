//! Keeps the restart records in the key directory, so that a validator with an empty or old data
//! directory still knows its incarnation.

use std::io::ErrorKind;

use saltmarsh_api::files::{FileError, read_bytes, read_json, replace_file, write_json};
use saltmarsh_engine::EngineError;
use saltmarsh_storage::{BlockStore, RestartConfig};
use saltmarsh_types::{Decode, Encode, MAX_RESTART_HISTORY_BYTES, RestartHistory, ValidatorSet};

use super::peer_cache::replace_peer_cache;
use crate::error::{NodeError, Result};
use crate::keys::KeyDirectory;

const FILE_NAME: &str = "restarts.bin";
/// The validator set that signed the records. An old data directory lacks it.
const SIGNERS_FILE_NAME: &str = "restart-signers.json";
/// Exists from an exit for a disputed restart until the validator serves again.
const DISPUTE_FILE_NAME: &str = "disputed-restart";

/// Whether the stored chain may be reversed, although no stored record shows that.
pub fn is_restart_disputed(keys: &KeyDirectory) -> bool {
    keys.path().join(DISPUTE_FILE_NAME).exists()
}

pub(super) fn save_dispute(keys: &KeyDirectory, error: &EngineError) {
    let path = keys.path().join(DISPUTE_FILE_NAME);
    if matches!(error, EngineError::DisputedRestart { .. })
        && let Err(error) = replace_file(&path, error.to_string().as_bytes())
    {
        tracing::warn!(%error, "cannot save the disputed restart; do not run `retire-keys`");
    }
}

pub(super) fn remove_dispute(keys: &KeyDirectory) {
    if is_restart_disputed(keys)
        && let Err(error) = std::fs::remove_file(keys.path().join(DISPUTE_FILE_NAME))
    {
        tracing::warn!(%error, "cannot remove {DISPUTE_FILE_NAME} from key_directory");
    }
}

/// Returns the records in `keys`, with the sets that can verify them. One of those is `cached_set`.
pub(super) fn read_restart_config(
    keys: &KeyDirectory,
    cached_set: ValidatorSet,
) -> Result<RestartConfig> {
    let mut restarts = RestartConfig::new(read_restart_file(keys)?, &cached_set);
    restarts.signer_sets.extend(read_signers(keys));
    Ok(restarts)
}

fn read_signers(keys: &KeyDirectory) -> Option<ValidatorSet> {
    read_json(&keys.path().join(SIGNERS_FILE_NAME)).ok()
}

/// Returns the records in `keys`. No signature is verified.
pub fn read_restart_file(keys: &KeyDirectory) -> Result<RestartHistory> {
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

fn write_restart_file(keys: &KeyDirectory, history: &RestartHistory) -> Result<()> {
    Ok(replace_file(
        &keys.path().join(FILE_NAME),
        &history.to_bytes(),
    )?)
}

fn write_signers(keys: &KeyDirectory, signers: &ValidatorSet) -> Result<()> {
    Ok(write_json(&keys.path().join(SIGNERS_FILE_NAME), signers)?)
}

/// Adds to `keys`, which have `known`, what only the opened `block_store` has. A restored backup can
/// have more records, and an operator can have copied them without their signers.
pub(super) fn update_restart_files(
    keys: &KeyDirectory,
    known: &RestartHistory,
    block_store: &BlockStore,
) -> Result<()> {
    let history = block_store.restart_history();
    if history.extends(known) {
        write_restart_file(keys, &history)?;
    }
    if !history.records().is_empty()
        && let Some(signers) =
            (block_store.get_validator_set(history.signer_epoch())?).into_option()
        && read_signers(keys).is_none_or(|stored| stored.digest() != signers.digest())
        && let Err(error) = write_signers(keys, &signers)
    {
        tracing::warn!(%error, "cannot save the signers of the restart records");
    }
    Ok(())
}

/// Makes the next start use `restarts`, whose only set has signed them. `validators` is a set of the
/// current chain. It replaces the cached one, which may be reversed.
pub fn store_restart_history(
    keys: &KeyDirectory,
    restarts: &RestartConfig,
    validators: &ValidatorSet,
) -> Result<()> {
    replace_peer_cache(keys, validators)?;
    (restarts.signer_sets.iter()).try_for_each(|signers| write_signers(keys, signers))?;
    write_restart_file(keys, &restarts.history)
}
