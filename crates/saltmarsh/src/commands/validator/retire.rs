//! `saltmarsh validator retire-keys`. A restart from an older backup needs the old keys, so they are
//! deleted only once a backup has a block of the current ones.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::read_secret_key;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_node::{KeyDirectory, NodeConfig, read_json};
use saltmarsh_types::{Epoch, Validator, ValidatorSet};

use super::{backup, find_own_entry, pending_replacement};
use crate::files::write_file;

/// Returns the file that holds the validator set of a `retire-keys` that awaits a backup.
fn get_pending_file(config: &NodeConfig) -> PathBuf {
    config.key_directory.join("pending-retirement.json")
}

pub fn retire_keys(
    config: &NodeConfig,
    validators: &ValidatorSet,
    backup_directory: Option<&Path>,
) -> Result<()> {
    let keys = KeyDirectory::new(&config.key_directory);
    let (member, epoch) = (find_own_entry(&keys, validators)?, validators.epoch());
    let later_entries = list_later_entries(config, member, epoch, backup_directory)?;
    ensure!(
        later_entries
            .iter()
            .all(|entry| entry.voting_key == member.voting_key
                && entry.transport_key == member.transport_key),
        "--validators is of epoch {epoch}, and the keys have changed since; export the validators again"
    );
    let Some(backup_directory) = backup_directory else {
        write_file(&get_pending_file(config), &serde_json::to_vec(validators)?)?;
        return print_line!(
            "No key is deleted yet, because a restart from an older history backup needs them. The next `saltmarsh validator backup` deletes those retired before epoch {epoch}"
        );
    };
    delete_keys(config, validators, member, &later_entries, backup_directory)
}

/// Returns the entries of `member` after `epoch` that the validator, or a restart from the backup,
/// needs. A replacement can make older key files current again.
fn list_later_entries(
    config: &NodeConfig,
    member: &Validator,
    epoch: Epoch,
    backup_directory: Option<&Path>,
) -> Result<Vec<Validator>> {
    let mut entries = match backup_directory {
        Some(directory) => backup::check_keys(config, directory, member, epoch)?,
        None => Vec::new(),
    };
    entries.extend(backup::list_current_entries(config, member, epoch)?);
    Ok(entries)
}

fn delete_keys(
    config: &NodeConfig,
    validators: &ValidatorSet,
    member: &Validator,
    later_entries: &[Validator],
    backup_directory: &Path,
) -> Result<()> {
    let (keys, epoch) = (KeyDirectory::new(&config.key_directory), validators.epoch());
    let (earlier_key_digests, missing_epoch) =
        backup::list_earlier_key_digests(config, backup_directory, epoch)?;
    let mut retired_key_digests =
        &earlier_key_digests & &keys.list_key_digests().into_iter().collect();
    for entry in later_entries.iter().chain([member]) {
        retired_key_digests.remove(&hash_bytes(entry.voting_key.as_bytes()));
        retired_key_digests.remove(&hash_bytes(&entry.transport_key));
    }
    pending_replacement::check_requests(&keys, validators, &retired_key_digests)?;
    let retirement = keys.remove_retired_keys(member, &earlier_key_digests, later_entries)?;
    for path in retirement.removed_files {
        print_line!("Deleted {}", path.display())?;
    }
    for path in retirement.unmatched_files {
        let path_text = path.display();
        read_secret_key(&path)
            .with_context(|| format!("cannot determine whether {path_text} is retired"))?;
        if let Some(missing_epoch) = missing_epoch {
            bail!(
                "cannot determine whether {path_text} is retired: the backup's validator set of epoch {missing_epoch} is missing or damaged"
            );
        }
        print_line!(
            "Kept {path_text}: no validator set before epoch {epoch} names it. Delete it unless a pending change does"
        )?;
    }
    let pending_file = get_pending_file(config);
    if pending_file.exists() && read_json::<ValidatorSet>(&pending_file)?.epoch() <= epoch {
        fs::remove_file(&pending_file)
            .with_context(|| format!("cannot remove {}", pending_file.display()))?;
    }
    print_line!("No key that was retired before epoch {epoch} remains")
}

/// Completes an earlier `retire-keys` with the new backup in `backup_directory`. A failure is only
/// reported, because that backup is valid.
pub fn finish_pending_retirement(config: &NodeConfig, backup_directory: &Path) {
    let pending_file = get_pending_file(config);
    if !pending_file.exists() {
        return;
    }
    let finish_retirement = || {
        let validators: ValidatorSet = read_json(&pending_file)?;
        let keys = KeyDirectory::new(&config.key_directory);
        let (member, epoch) = (find_own_entry(&keys, &validators)?, validators.epoch());
        let later_entries = list_later_entries(config, member, epoch, Some(backup_directory))?;
        delete_keys(
            config,
            &validators,
            member,
            &later_entries,
            backup_directory,
        )
    };
    if let Err(error) = finish_retirement() {
        print_diagnostic!("warning: `retire-keys` is still pending: {error:#}");
    }
}
