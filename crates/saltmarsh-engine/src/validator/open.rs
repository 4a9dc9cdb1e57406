//! Opening a validator's data directory: its chain and its WAL.

use std::sync::Arc;

use saltmarsh_storage::FileSystem;

use super::Validator;
use crate::chain::{ChainStores, adopt_restart_history};
use crate::voter::{ScannedVoteLog, VoteLog, Voter, select_wal_policy};
use crate::{Archiver, Chain, EngineConfig, EngineError, Now, Services};

/// The components that own a data directory.
pub struct Engine {
    pub validator: Validator,
    pub archiver: Archiver,
    pub services: Arc<Services>,
}

/// Restores a validator from `file_system`. `recovery_nonce` must be random.
pub fn open_engine(
    config: EngineConfig,
    file_system: Arc<dyn FileSystem>,
    recovery_nonce: u128,
    now: Now,
) -> Result<Engine, EngineError> {
    let (chain, log) = open_data_directory(&config, &file_system)?;
    let (services, wal) = (chain.services().clone(), log.wal());
    *services.peer_process_ids.lock() = wal.get_restart_files().read_peer_process_ids()?;
    let archiver = Archiver::new(
        config.archiver,
        config.own_id,
        services.clone(),
        Some(&wal),
        now,
    );
    drop(wal);
    let voter = Voter::new(&config, log, file_system, recovery_nonce, now);
    let mut validator = Validator {
        chain,
        voter,
        skipped_step_at: None,
    };
    validator.update_epoch(now)?;
    Ok(Engine {
        validator,
        archiver,
        services,
    })
}

/// Returns the chain at its latest snapshot, and the WAL. Neither has replayed anything.
pub(super) fn open_data_directory(
    config: &EngineConfig,
    file_system: &Arc<dyn FileSystem>,
) -> Result<(Chain, VoteLog), EngineError> {
    let chain_config = config.to_chain_config();
    adopt_restart_history(&chain_config, file_system, || {
        select_wal_policy(config, file_system)
    })?;
    // Formats are checked before the first write, so a directory of a later release stays unchanged.
    let scanned_log = ScannedVoteLog::read(config, file_system)?;
    let stores = ChainStores::open(&chain_config, file_system)?;
    let log = scanned_log.recover(stores.block_store())?;
    let chain = stores.restore_chain(&chain_config, Some(config.own_id))?;
    Ok((chain, log))
}
