//! The restart history that a data directory names, and the change to a later one.
//!
//! A directory never names a history while it holds data that this history reverses. The file is
//! therefore written last, and an interrupted change is repeated from its first step.

use std::sync::Arc;

use saltmarsh_types::{
    Genesis, Height, NetworkId, RestartHistory, RestartRecord, RestartRecordError, ValidatorSet,
};

use super::epochs::read_validator_set_file;
use super::lookup::convert_to_lookup;
use super::{BlockStore, BlockStoreConfig, reversed_files};
use crate::envelope::{DataDirectory, Tag};
use crate::{FileSystem, Result, StorageError, wal};

/// Its directory makes it part of every backup and copy.
const PATH: &str = "blocks/restart-history";
const TAG: Tag = b"SM5:RHIS";

/// What [`apply_restart_history`] does with the WAL of a chain that lacks the latest restart block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WalPolicy {
    /// The WAL can have certificates of the reversed chain. It reads as lost afterwards.
    SetAside,
    /// For a signer of the restart, whose WAL has the restart block.
    Keep,
}

/// The restart records that an operator stores with the keys.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RestartConfig {
    pub history: RestartHistory,
    /// Trusted sets of this network, for signers whose epoch the data directory lacks.
    pub signer_sets: Vec<ValidatorSet>,
}

impl RestartConfig {
    pub fn new(history: RestartHistory, signers: &ValidatorSet) -> Self {
        let signer_sets = vec![signers.clone()];
        Self {
            history,
            signer_sets,
        }
    }
}

/// Returns the history that the data directory names. No signature is verified.
///
/// # Errors
/// Returns [`StorageError::Corrupt`] if the file is damaged.
pub fn read_restart_history(
    file_system: &Arc<dyn FileSystem>,
    network_id: NetworkId,
) -> Result<RestartHistory> {
    if file_system.open_file(PATH)?.is_none() {
        return Ok(RestartHistory::default());
    }
    let directory = DataDirectory {
        file_system: file_system.clone(),
        network_id,
    };
    let history = directory.read_value(PATH, TAG)?;
    history.ok_or_else(|| build_damage_error("its checksum or encoding is invalid"))
}

fn build_damage_error(reason: impl std::fmt::Display) -> StorageError {
    let advice = "a validator repairs it at its start, from the latest keys/restarts.bin of any \
                  validator. Delete the file only if the network was never restarted";
    StorageError::corrupt(PATH, format_args!("{reason}; {advice}"))
}

/// Verifies `history` under one of `signer_sets`, or else under the stored set of its signers' epoch.
fn verify_history(
    directory: &DataDirectory,
    genesis_set: &ValidatorSet,
    history: &RestartHistory,
    signer_sets: &[ValidatorSet],
) -> Result<Result<(), RestartRecordError>> {
    let epoch = history.signer_epoch();
    let mut failure = RestartRecordError::UnknownEpoch(epoch);
    for set in (signer_sets.iter()).filter(|set| *set.network_id() == directory.network_id) {
        match history.verify_signatures(set) {
            Ok(()) => return Ok(Ok(())),
            Err(cause) if set.epoch() == epoch => failure = cause,
            Err(_) => {}
        }
    }
    let signers = match epoch.0 {
        0 => Some(genesis_set.clone()),
        _ => read_validator_set_file(directory, epoch.0)?,
    };
    Ok(match signers {
        Some(signers) => history.verify_signatures(&signers),
        None => Err(failure),
    })
}

/// Returns the stored history if it is verified or `restarts` has all its records, and otherwise its damage.
fn read_trusted_history(
    directory: &DataDirectory,
    genesis: &Genesis,
    restarts: &RestartConfig,
) -> Result<Result<RestartHistory>> {
    let stored = match read_restart_history(&directory.file_system, directory.network_id) {
        Err(error) if error.is_corrupt() => return Ok(Err(error)),
        stored => stored?,
    };
    if restarts.history.extends(&stored) {
        return Ok(Ok(stored));
    }
    let (genesis_set, signer_sets) = (genesis.validator_set(), &restarts.signer_sets);
    Ok(
        match verify_history(directory, genesis_set, &stored, signer_sets)? {
            Ok(()) => Ok(stored),
            Err(RestartRecordError::UnknownEpoch(_)) if stored == restarts.history => Ok(stored),
            Err(cause) => Err(build_damage_error(cause)),
        },
    )
}

/// Makes the data directory, of which no store is open, name the history of `restarts`. It writes
/// nothing if the directory names that history or a later, verified one.
///
/// Data that the history reverses moves to a new subdirectory of `reversed/`, whose path is returned.
/// After a crash, call it again with the same history before opening any store.
///
/// # Errors
/// Returns [`StorageError::UnverifiedRestarts`] if the history's signatures are invalid, or if its
/// signers are unknown and it would remove a block or a WAL.
pub fn apply_restart_history(
    file_system: Arc<dyn FileSystem>,
    genesis: &Genesis,
    config: BlockStoreConfig,
    restarts: &RestartConfig,
    select_wal_policy: impl FnOnce() -> Result<WalPolicy>,
) -> Result<Option<String>> {
    let directory = DataDirectory {
        file_system: file_system.clone(),
        network_id: *genesis.network_id(),
    };
    let history = &restarts.history;
    let (stored, damage) = match read_trusted_history(&directory, genesis, restarts)? {
        Ok(stored) if stored.records().starts_with(history.records()) => return Ok(None),
        Ok(stored) => (stored, None),
        Err(damage) if history.records().is_empty() => return Err(damage),
        Err(damage) => (RestartHistory::default(), Some(damage)),
    };
    let (genesis_set, signer_sets) = (genesis.validator_set(), &restarts.signer_sets);
    let verification = match verify_history(&directory, genesis_set, history, signer_sets)? {
        result @ (Ok(()) | Err(RestartRecordError::UnknownEpoch(_))) => result,
        Err(cause) => return Err(StorageError::UnverifiedRestarts(cause)),
    };
    let wal_policy = select_wal_policy()?;
    let store = BlockStore::open_with_history(file_system.clone(), genesis, config, stored)?;
    let mut reversed_directory = None;
    if let Some(height) = store.find_reversed_height(history)? {
        let has_reversed_blocks = store.has_blocks_from(height)?;
        if has_reversed_blocks || wal_policy == WalPolicy::SetAside {
            verification.map_err(StorageError::UnverifiedRestarts)?;
        }
        // The damaged file named a restart that `history` lacks.
        let latest = history.records().last();
        if let Some(damage) = damage
            && latest.is_some_and(|record| record.is_passed_by(&store.get_tip()))
        {
            return Err(damage);
        }
        let truncation = store.plan_truncation(height)?;
        let mut paths = match wal_policy {
            WalPolicy::SetAside => wal::list_paths(&*file_system)?,
            WalPolicy::Keep => Vec::new(),
        };
        paths.extend(store.list_reversed_paths(&truncation)?);
        reversed_directory = reversed_files::preserve(&*file_system, &paths, has_reversed_blocks)?;
        reversed_files::remove(&*file_system, &paths)?;
        store.truncate(truncation)?;
        if let Some(directory) = &reversed_directory {
            tracing::warn!(
                height = height.0,
                directory,
                "moved aside the data that a restart has reversed"
            );
        }
    }
    store.0.directory.write_value(PATH, TAG, history)?;
    drop(store);
    // This gives the commits the version that earlier releases refuse.
    BlockStore::open(file_system, genesis, config)?;
    Ok(reversed_directory)
}

impl BlockStore {
    /// Returns the history that the stored data names. It is constant while the store is open.
    pub fn restart_history(&self) -> Arc<RestartHistory> {
        self.0.restart_history.clone()
    }

    /// Verifies the signatures of `history` under the stored validator set of their epoch.
    pub fn verify_restart_history(
        &self,
        history: &RestartHistory,
    ) -> Result<Result<(), RestartRecordError>> {
        let (directory, genesis_set) = (&self.0.directory, &self.0.genesis_validator_set);
        verify_history(directory, genesis_set, history, &[])
    }

    /// Fails if a stored validator set shows that the stored history is not signed.
    pub(crate) fn check_restart_history(&self) -> Result<()> {
        match self.verify_restart_history(&self.0.restart_history)? {
            Ok(()) | Err(RestartRecordError::UnknownEpoch(_)) => Ok(()),
            Err(cause) => Err(build_damage_error(cause)),
        }
    }

    /// Returns the height of the first stored block that `history` reverses. An outdated `history` reverses none.
    pub fn find_reversed_block(&self, history: &RestartHistory) -> Result<Option<Height>> {
        let is_later = !self.0.restart_history.extends(history);
        let height = self.find_reversed_height(history)?;
        Ok(height.filter(|&height| is_later && height <= self.get_tip().height))
    }

    /// Returns the height from which `history` reverses this store's chain, or `None` if that chain
    /// continues the latest restart.
    fn find_reversed_height(&self, history: &RestartHistory) -> Result<Option<Height>> {
        let (records, stored) = (history.records(), &*self.0.restart_history);
        for (index, record) in records.iter().enumerate().rev() {
            if stored.records().contains(record) {
                break;
            }
            if self.continues_restart(record, history.extends(stored))? {
                let later_records = records[index + 1..].iter();
                return Ok(later_records.map(|later| later.height).min());
            }
        }
        Ok(history.find_reversed_height(stored))
    }

    /// Whether this chain continues the restart of `record`. Without the restart block, views show
    /// that only if `is_extension`, because the views of competing restarts have no order.
    fn continues_restart(&self, record: &RestartRecord, is_extension: bool) -> Result<bool> {
        let header = convert_to_lookup(self.read_local_header(record.height.0))?.into_option();
        Ok(match header {
            Some(header) if record.is_retroactive => header.compute_digest() == record.block_digest,
            Some(header) => record.is_proven_by(&header),
            // Every validator may have pruned the header of an old restart block.
            None => {
                let root = self.get_window_root(record.height)?.into_option();
                (root.is_some() && root == record.window_root)
                    || (is_extension && record.is_passed_by(&self.get_tip()))
            }
        })
    }
}
