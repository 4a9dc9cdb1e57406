//! `saltmarsh validator backup`, and the check of a backup that `retire-keys` needs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use saltmarsh_crypto::{Digest, hash_bytes};
use saltmarsh_node::{
    ArchiveStore, KeyDirectory, NodeConfig, is_restart_disputed, read_clocks, read_json,
    read_restart_file,
};
use saltmarsh_storage::{
    BlockStore, BlockStoreConfig, DiskFileSystem, Lookup, ObjectStore, SnapshotStore,
    back_up_history, can_restore_ledger,
};
use saltmarsh_types::{Epoch, Genesis, Height, Validator};

use super::current_tip::{get_child_epoch, wait_for_current_tip, wait_for_regained_history};
use crate::output::format_timestamp;

/// Three flush intervals.
const MAX_FLUSH_DELAY_MS: u64 = 15_000;

pub fn write_backup(config: &NodeConfig, directory: &Path, previous: Option<&Path>) -> Result<()> {
    config.check_outside_data_directory("the backup", directory)?;
    let genesis: Genesis = read_json(&config.genesis_file)?;
    let archive: Option<Arc<dyn ObjectStore>> = match &config.archive {
        Some(archive) => Some(Arc::new(ArchiveStore::open(archive, genesis.network_id())?)),
        None => None,
    };
    let started_at_ms = read_clocks().unix_ms;
    let is_behind = !wait_for_current_tip(&config.data_directory, &genesis, started_at_ms)?;
    let is_regaining = !wait_for_regained_history(&config.data_directory)?;
    let is_running = DiskFileSystem::is_locked(&config.data_directory)?;
    let summary = back_up_history(
        &genesis,
        &config.data_directory,
        archive,
        directory,
        previous,
    )?;
    let format_ranges = |ranges: &[RangeInclusive<Height>]| {
        let ranges = ranges
            .iter()
            .map(|range| format!("{} to {}", range.start(), range.end()));
        Vec::from_iter(ranges).join(", ")
    };
    if !summary.is_complete {
        print_diagnostic!(
            "warning: the backup lacks blocks or epoch files that are damaged, or that the validator has pruned or not yet downloaded, and that no readable archive has; pass the last backup as --previous, and back up more often than the validator prunes"
        );
    }
    let age_ms = started_at_ms.saturating_sub(summary.tip_timestamp_ms);
    if !is_behind && age_ms > MAX_FLUSH_DELAY_MS + genesis.parameters().block_interval_ms {
        print_diagnostic!(
            "warning: the backup ends at {}, {} s before its start, and lacks any later payment; keep the older backups if the validator is stopped",
            format_timestamp(summary.tip_timestamp_ms),
            age_ms / 1000
        );
    }
    if let Some(height) = summary.reversed_height {
        print_diagnostic!(
            "warning: a restart has reversed the blocks of --previous from height {height} on, so this backup omits them; keep that backup as evidence"
        );
    }
    for path in &summary.retained_paths {
        print_diagnostic!(
            "warning: the archive did not supply some pruned blocks of an older backup, or that backup is damaged, so it is kept in {}",
            directory.join(path).display()
        );
    }
    print_line!(
        "Wrote {} with blocks {}: {} bytes copied, {} bytes linked",
        directory.display(),
        format_ranges(&summary.heights),
        summary.size.copied_bytes,
        summary.size.linked_bytes
    )?;
    if summary.local_heights != summary.heights {
        let ranges = format_ranges(&summary.local_heights);
        print_line!(
            "It has copies of {ranges}, and needs the validator's archive for the others."
        )?;
    }
    ensure!(
        !summary.may_lack_previous_blocks,
        "files of --previous disappeared during the backup, so {} may lack its blocks; keep the older backups, and repeat this one",
        directory.display()
    );
    ensure!(
        !is_behind,
        "{} is written, but ends at {} and lacks any later payment, because the running validator stores no current block; keep the older backups. Repeat the backup when /health/ready passes and the clock is right, or take it on another validator. To back up this disk as it is, stop the validator first",
        directory.display(),
        format_timestamp(summary.tip_timestamp_ms)
    );
    ensure!(
        !(is_running && summary.has_missing_data) && (summary.is_complete || !is_regaining),
        "{} is written, but lacks blocks or epoch files that the running validator is still backfilling; keep the older backups. Repeat the backup when saltmarsh_sync_missing_blocks is 0, pass the last backup as --previous, or take it on another validator. To back up this disk as it is, stop the validator first",
        directory.display()
    );
    if !summary.is_tip_certified {
        let message = format!(
            "{} is written, but no audit can verify its last blocks, whose certificate catch-up had not stored yet; keep the older backups, and repeat this one when /health/ready passes",
            directory.display()
        );
        ensure!(!is_running, message);
        print_diagnostic!("warning: {message}");
    }
    Ok(())
}

/// Fails unless a restart from the backup in `directory` needs no keys older than those that `member`
/// has in `epoch`. Returns the entries of `member` at the tip of that backup, if they are after `epoch`.
pub fn check_keys(
    config: &NodeConfig,
    directory: &Path,
    member: &Validator,
    epoch: Epoch,
) -> Result<Vec<Validator>> {
    config.check_outside_data_directory("the backup", directory)?;
    ensure!(
        !is_restart_disputed(&KeyDirectory::new(&config.key_directory)),
        "peers have stated a restart that can make earlier keys current again; follow \"Restart records\" in docs/operators/recovery.md, and try again once the validator is ready"
    );
    let file_system = Arc::new(DiskFileSystem::open_read_only(directory)?);
    let genesis = read_json(&config.genesis_file)?;
    let store = BlockStore::open(file_system.clone(), &genesis, BlockStoreConfig::default())?;
    let snapshots = SnapshotStore::open(file_system, *genesis.network_id())?;
    ensure!(
        directory.extension() != Some("partial".as_ref()) && can_restore_ledger(&store, &snapshots),
        "no network can restart from {}: it is unfinished, or lacks an intact snapshot or a later block",
        directory.display()
    );
    let current = open_data_directory(config)?;
    let histories = [
        Arc::new(read_restart_file(&KeyDirectory::new(
            &config.key_directory,
        ))?),
        current
            .as_ref()
            .map(BlockStore::restart_history)
            .unwrap_or_default(),
    ];
    for history in histories {
        if let Some(height) = store.find_reversed_block(&history)? {
            bail!(
                "a restart has reversed the blocks of {} from height {height} on; export the validators and take a backup again",
                directory.display()
            );
        }
    }
    if let Some(current) = current.filter(|current| current.get_tip().height > Height(0)) {
        let current_epoch = get_child_epoch(&current.get_tip());
        ensure!(
            has_member_keys(&current, current_epoch.min(epoch), member)?,
            "the data directory is in epoch {current_epoch}, and its chain does not have the keys that --validators names; export the validators again when the validator has caught up"
        );
    }
    let tip = store.get_tip();
    ensure!(
        has_member_keys(&store, tip.epoch.min(epoch), member)?,
        "{} ends at height {}, in epoch {}, which does not have the keys that --validators names; export the validators and take a backup again, at least 10 s after the rotation",
        directory.display(),
        tip.height,
        tip.epoch
    );
    list_tip_entries(&store, member, epoch)
}

/// Returns the SHA-256 digests of the voting and transport keys in the sets before `epoch` that the
/// backup in `directory` stores, and the first epoch whose set is missing or damaged.
pub fn list_earlier_key_digests(
    config: &NodeConfig,
    directory: &Path,
    epoch: Epoch,
) -> Result<(BTreeSet<Digest>, Option<Epoch>)> {
    let file_system = Arc::new(DiskFileSystem::open_read_only(directory)?);
    let genesis = read_json(&config.genesis_file)?;
    let store = BlockStore::open(file_system, &genesis, BlockStoreConfig::default())?;
    let (mut digests, mut missing_epoch) = (BTreeSet::new(), None);
    for epoch in (0..epoch.0).map(Epoch) {
        match store.get_validator_set(epoch)? {
            Lookup::Available(set) => digests.extend(set.members().iter().flat_map(|entry| {
                [
                    hash_bytes(entry.voting_key.as_bytes()),
                    hash_bytes(&entry.transport_key),
                ]
            })),
            Lookup::AboveTip => break,
            _ => missing_epoch = missing_epoch.or(Some(epoch)),
        }
    }
    Ok((digests, missing_epoch))
}

/// Returns the entries of `member` at the tip of the data directory, if they are after `epoch`.
pub fn list_current_entries(
    config: &NodeConfig,
    member: &Validator,
    epoch: Epoch,
) -> Result<Vec<Validator>> {
    let store = open_data_directory(config)?;
    store.map_or(Ok(Vec::new()), |store| {
        list_tip_entries(&store, member, epoch)
    })
}

/// Opens the data directory read-only, if it exists.
fn open_data_directory(config: &NodeConfig) -> Result<Option<BlockStore>> {
    if !config.data_directory.is_dir() {
        return Ok(None);
    }
    let file_system = Arc::new(DiskFileSystem::open_read_only(&config.data_directory)?);
    let genesis = read_json(&config.genesis_file)?;
    Ok(Some(BlockStore::open(
        file_system,
        &genesis,
        BlockStoreConfig::default(),
    )?))
}

/// Whether the stored set of `epoch` has `member` with the same keys.
fn has_member_keys(store: &BlockStore, epoch: Epoch, member: &Validator) -> Result<bool> {
    let validators = store.get_validator_set(epoch)?.into_option();
    let entry = (validators.as_ref()).and_then(|set| set.find_member(member.id));
    Ok(entry.is_some_and(|entry| {
        entry.voting_key == member.voting_key && entry.transport_key == member.transport_key
    }))
}

/// Returns the entries of `member` in the stored sets from the tip's on, and after `epoch`.
fn list_tip_entries(
    store: &BlockStore,
    member: &Validator,
    epoch: Epoch,
) -> Result<Vec<Validator>> {
    let (mut entries, mut epoch) = (Vec::new(), store.get_tip().epoch.max(epoch.next()));
    loop {
        match store.get_validator_set(epoch)? {
            Lookup::Available(set) => entries.extend(set.find_member(member.id).cloned()),
            Lookup::AboveTip => return Ok(entries),
            _ => bail!("the validator set of epoch {epoch} is missing or damaged"),
        }
        epoch = epoch.next();
    }
}
