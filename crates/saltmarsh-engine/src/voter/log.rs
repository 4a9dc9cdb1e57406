//! The consensus records in the WAL.

use std::sync::Arc;

use parking_lot::MutexGuard;
use saltmarsh_consensus::Record;
use saltmarsh_storage::{
    BlockStore, FileSystem, ScannedWal, StorageError, Wal, WalPolicy, reject_newer_format,
};
use saltmarsh_types::{Decode, Epoch};

use super::LogWriter;
use crate::{EngineConfig, EngineError, get_retention_key};

fn scan_wal(
    config: &EngineConfig,
    file_system: &Arc<dyn FileSystem>,
) -> Result<ScannedWal, StorageError> {
    let network_id = *config.genesis.network_id();
    Wal::scan(
        file_system.clone(),
        network_id,
        config.wal_owner,
        config.wal,
    )
}

/// Returns what happens to the WAL if a restart has reversed the stored chain (R8).
pub(crate) fn select_wal_policy(
    config: &EngineConfig,
    file_system: &Arc<dyn FileSystem>,
) -> Result<WalPolicy, StorageError> {
    // A validator that joins later has signed nothing, and may be needed for a quorum at once.
    Ok(match scan_wal(config, file_system)?.list_records().next() {
        None => WalPolicy::Keep,
        Some(_) => WalPolicy::SetAside,
    })
}

/// A WAL whose records are decoded, and to which nothing has been written.
pub(crate) struct ScannedVoteLog {
    wal: ScannedWal,
    records: Vec<Record>,
}

impl ScannedVoteLog {
    pub fn read(
        config: &EngineConfig,
        file_system: &Arc<dyn FileSystem>,
    ) -> Result<Self, EngineError> {
        let wal = scan_wal(config, file_system)?;
        let records: Vec<_> = wal
            .list_records()
            .map(|bytes| {
                reject_newer_format("wal", Record::from_bytes(bytes))?
                    .map_err(EngineError::UnreadableRecord)
            })
            .collect::<Result<_, _>>()?;
        Ok(Self { wal, records })
    }

    /// Opens the WAL for writing, and marks it as lost if `block_store` lacks blocks that it has released.
    pub fn recover(self, block_store: &BlockStore) -> Result<VoteLog, StorageError> {
        let mut wal = self.wal.recover()?;
        // R1: released votes are harmless only below the stored tip.
        let tip = block_store.get_tip();
        if block_store.is_tip_lowered()
            || wal.get_discarded_key() > Some(get_retention_key((tip.epoch, tip.view)))
        {
            wal.mark_lost()?;
            block_store.acknowledge_lowered_tip()?;
        }
        if wal.is_lost() {
            block_store.require_existing_archive()?;
            tracing::warn!(
                "the WAL is missing, damaged or rolled back; voting resumes after recovery from a quorum of peers"
            );
        }
        Ok(VoteLog {
            is_lost: wal.is_lost(),
            writer: LogWriter::new(wal),
            unreplayed_records: self.records,
        })
    }
}

/// This validator's votes, with the blocks and certificates that justify them.
pub(crate) struct VoteLog {
    writer: LogWriter,
    /// A copy of [`Wal::is_lost`], so that reading it never waits for a sync.
    is_lost: bool,
    /// The WAL's records at startup, until the state machine of their epoch has replayed them.
    unreplayed_records: Vec<Record>,
}

impl VoteLog {
    pub fn writer(&self) -> &LogWriter {
        &self.writer
    }

    /// It waits for a sync on another thread to end.
    pub fn wal(&self) -> MutexGuard<'_, Wal> {
        self.writer.lock_wal()
    }

    pub fn unreplayed_records(&self) -> &[Record] {
        &self.unreplayed_records
    }

    /// Removes the unreplayed records up to `epoch`. The WAL has later ones if the block store has lost its tip.
    pub fn take_records(&mut self, epoch: Epoch) -> Vec<Record> {
        self.unreplayed_records
            .extract_if(.., |record| record.get_position().0 <= epoch)
            .collect()
    }

    /// Appends `records`, and returns when they and all earlier ones are durable.
    pub fn sync_records(&mut self, records: Vec<Record>) -> Result<(), StorageError> {
        self.writer.queue_records(records);
        let sync = self.writer.sync_records()?;
        self.writer.publish_sync(sync);
        Ok(())
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn mark_lost(&mut self) -> Result<(), StorageError> {
        self.is_lost = true;
        self.wal().mark_lost()
    }

    pub fn clear_lost(&mut self) -> Result<(), StorageError> {
        self.sync_records(Vec::new())?;
        self.wal().clear_lost()?;
        self.is_lost = false;
        Ok(())
    }

    /// Whether a restart report of `epoch` can omit votes. It has no records of a later epoch.
    pub fn is_report_incomplete(&self, epoch: Epoch) -> bool {
        let mut records = self.unreplayed_records.iter();
        self.is_lost() || records.any(|record| record.get_position().0 > epoch)
    }
}
