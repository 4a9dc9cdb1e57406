//! `saltmarsh validator retire-keys`. A restart from an older backup needs the old keys, so they are
//! deleted only once a backup has a block of the current ones.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltmarsh_node::{KeyDirectory, NodeConfig, read_json};
use saltmarsh_types::ValidatorSet;

use super::{backup, find_own_entry};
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
    let pending_file = get_pending_file(config);
    let Some(directory) = backup_directory else {
        write_file(&pending_file, &serde_json::to_vec(validators)?)?;
        return print_line!(
            "No key is deleted yet, because a restart from an older history backup needs them. The next `saltmarsh validator backup` deletes those retired before epoch {epoch}"
        );
    };
    let later_entries = backup::check_keys(config, directory, member, epoch)?;
    let removed_files = keys.remove_retired_keys(member, &later_entries)?;
    if pending_file.exists() && read_json::<ValidatorSet>(&pending_file)?.epoch() <= epoch {
        fs::remove_file(&pending_file)
            .with_context(|| format!("cannot remove {}", pending_file.display()))?;
    }
    for path in removed_files {
        print_line!("Deleted {}", path.display())?;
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
    let result = read_json(&pending_file)
        .map_err(Into::into)
        .and_then(|validators| retire_keys(config, &validators, Some(backup_directory)));
    if let Err(error) = result {
        print_diagnostic!("warning: `retire-keys` is still pending: {error:#}");
    }
}
