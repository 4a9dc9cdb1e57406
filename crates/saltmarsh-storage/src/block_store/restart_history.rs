//! The restart history that a data directory names, and the change to a later one.
//!
//! A directory never names a history while it holds data that this history reverses. The file is
//! therefore written last, and an interrupted change is repeated from its first step.

use std::sync::Arc;

use saltmarsh_types::{Genesis, Height, NetworkId, RestartHistory, RestartRecord};

use super::lookup::convert_to_lookup;
use super::{BlockStore, BlockStoreConfig, reversed_files};
use crate::envelope::{DataDirectory, Tag};
use crate::{FileSystem, Result, wal};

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

/// Returns the history that the data directory names. A damaged file names the first incarnation,
/// so the next [`apply_restart_history`] checks the data again.
pub fn read_restart_history(
    file_system: &Arc<dyn FileSystem>,
    network_id: NetworkId,
) -> Result<RestartHistory> {
    let directory = DataDirectory {
        file_system: file_system.clone(),
        network_id,
    };
    Ok(directory.read_value(PATH, TAG)?.unwrap_or_default())
}

/// Makes the data directory, of which no store is open, name the verified `history`. It writes
/// nothing if the directory names that history or a later one.
///
/// Data that `history` reverses moves to a new subdirectory of `reversed/`, whose path is returned.
/// After a crash, call it again with the same `history` before opening any store.
pub fn apply_restart_history(
    file_system: Arc<dyn FileSystem>,
    genesis: &Genesis,
    config: BlockStoreConfig,
    history: &RestartHistory,
    wal_policy: WalPolicy,
) -> Result<Option<String>> {
    let stored = read_restart_history(&file_system, *genesis.network_id())?;
    if stored.records().starts_with(history.records()) {
        return Ok(None);
    }
    let store = BlockStore::open(file_system.clone(), genesis, config)?;
    let mut reversed_directory = None;
    if let Some(height) = store.find_reversed_height(history)? {
        let truncation = store.plan_truncation(height)?;
        let mut paths = match wal_policy {
            WalPolicy::SetAside => wal::list_paths(&*file_system)?,
            WalPolicy::Keep => Vec::new(),
        };
        paths.extend(store.list_reversed_paths(&truncation)?);
        let has_reversed_blocks = store.has_blocks_from(height)?;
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

    /// Returns the height from which `history` reverses this store's chain, or `None` if that chain
    /// continues the latest restart.
    pub(super) fn find_reversed_height(&self, history: &RestartHistory) -> Result<Option<Height>> {
        let (records, stored) = (history.records(), &*self.0.restart_history);
        for (index, record) in records.iter().enumerate().rev() {
            if stored.records().contains(record) {
                break;
            }
            if self.continues_restart(record)? {
                let later_records = records[index + 1..].iter();
                return Ok(later_records.map(|later| later.height).min());
            }
        }
        Ok(history.find_reversed_height(stored))
    }

    /// Whether hashes show that this chain continues the restart of `record`.
    fn continues_restart(&self, record: &RestartRecord) -> Result<bool> {
        let header = convert_to_lookup(self.read_local_header(record.height.0))?.into_option();
        Ok(match header {
            Some(header) if record.is_retroactive => header.compute_digest() == record.block_digest,
            Some(header) => record.is_proven_by(&header),
            // Every validator may have pruned the header of an old restart block.
            None => {
                let root = self.get_window_root(record.height)?.into_option();
                root.is_some() && root == record.window_root
            }
        })
    }
}
