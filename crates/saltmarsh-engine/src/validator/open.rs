//! Opening a data directory: the latest snapshot, then the stored blocks, then the WAL.

use std::sync::Arc;

use saltmarsh_consensus::{Counters, Record, VoteHistory};
use saltmarsh_ledger::{Ledger, Mempool, SnapshotManifest};
use saltmarsh_storage::{
    BlockStore, EvidenceStore, FileSystem, PinnedSnapshot, SnapshotStore, StorageError, Wal,
    WalPolicy, apply_restart_history, read_restart_history, reject_newer_format,
};
use saltmarsh_types::{Decode, Genesis};

use super::{Activity, StepOutput, Validator};
use crate::{Archiver, EngineConfig, EngineError, Now, Services, get_retention_key};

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
    let network_id = *config.genesis.network_id();
    adopt_restart_history(&config, &file_system)?;
    // Formats are checked before the first write, so a directory of a later release stays unchanged.
    let scanned_wal = Wal::scan(
        file_system.clone(),
        network_id,
        config.wal_owner,
        config.wal,
    )?;
    let records: Vec<_> = scanned_wal
        .list_records()
        .map(|bytes| {
            reject_newer_format("wal", Record::from_bytes(bytes))?
                .map_err(EngineError::UnreadableRecord)
        })
        .collect::<Result<_, _>>()?;
    let snapshots = SnapshotStore::open(file_system.clone(), network_id)?;
    for snapshot in list_snapshots(&snapshots) {
        decode_manifest(&snapshot)?;
    }
    let evidence = EvidenceStore::open(file_system.clone(), network_id)?;
    let block_store = BlockStore::open(file_system.clone(), &config.genesis, config.block_store)?;
    let mut wal = scanned_wal.recover()?;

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

    let ledger = restore_ledger(&config.genesis, &snapshots, &block_store)?;
    let services = Arc::new(Services {
        genesis: config.genesis.clone(),
        ledger: ledger.get_reader(),
        mempool: Arc::new(Mempool::new(ledger.get_reader(), config.mempool)),
        block_store,
        snapshots,
        evidence,
        archive_read_sender: Default::default(),
        own_id: config.own_id,
        relay_channel: Default::default(),
        peer_process_ids: wal.get_restart_files().read_peer_process_ids()?.into(),
        is_incarnation_confirmed: false.into(),
        is_serving: false.into(),
        has_connected_quorum: Default::default(),
        peer_positions: Default::default(),
        highest_target: Default::default(),
    });
    let archiver = Archiver::new(config.archiver, config.own_id, services.clone(), &wal, now);
    let mut validator = Validator {
        recovery_nonce,
        services: services.clone(),
        validators: ledger.get_validator_set().clone(),
        consensus: Err(Activity::AwaitingBlocks),
        next_start_attempt_at: now.monotonic,
        unreplayed_records: records,
        adopted_target: None,
        vote_history: if wal.is_lost() {
            VoteHistory::Lost
        } else {
            VoteHistory::Unconfirmed
        },
        counters: Counters::default(),
        have_peers_changed: true,
        forward_targets: Vec::new(),
        output: StepOutput::default(),
        ledger,
        wal,
        file_system,
        config,
    };
    validator.update_epoch(now)?;
    Ok(Engine {
        validator,
        archiver,
        services,
    })
}

/// Makes the data directory name the restart records of `config`, unless it has them all (R8).
fn adopt_restart_history(
    config: &EngineConfig,
    file_system: &Arc<dyn FileSystem>,
) -> Result<(), StorageError> {
    let (network_id, history) = (*config.genesis.network_id(), &config.restart_history);
    let stored = read_restart_history(file_system, network_id)?;
    if stored.records().starts_with(history.records()) {
        return Ok(());
    }
    // A validator that joins later has signed nothing, and may be needed for a quorum at once.
    let wal = Wal::scan(
        file_system.clone(),
        network_id,
        config.wal_owner,
        config.wal,
    )?;
    let wal_policy = match wal.list_records().next() {
        None => WalPolicy::Keep,
        Some(_) => WalPolicy::SetAside,
    };
    drop(wal);
    apply_restart_history(
        file_system.clone(),
        &config.genesis,
        config.block_store,
        history,
        wal_policy,
    )?;
    Ok(())
}

/// Returns the committed snapshots, latest first.
fn list_snapshots(snapshots: &SnapshotStore) -> impl Iterator<Item = PinnedSnapshot> {
    let heights = snapshots.list_heights().into_iter().rev();
    heights.filter_map(|height| snapshots.pin_snapshot(height))
}

/// Returns `None` if the manifest of `snapshot` is damaged.
fn decode_manifest(snapshot: &PinnedSnapshot) -> Result<Option<SnapshotManifest>, StorageError> {
    let manifest = SnapshotManifest::from_bytes(snapshot.manifest().clone());
    Ok(reject_newer_format("snapshots", manifest)?.ok())
}

/// Returns the ledger of the latest undamaged snapshot, or of genesis. Suspends damaged snapshots.
fn restore_ledger(
    genesis: &Arc<Genesis>,
    snapshots: &SnapshotStore,
    block_store: &BlockStore,
) -> Result<Ledger, StorageError> {
    for snapshot in list_snapshots(snapshots) {
        let mut read_error = None;
        let chunks = (0..snapshot.chunk_count()).map_while(|index| {
            snapshot
                .read_chunk(index)
                .map_err(|error| read_error = Some(error))
                .ok()
        });
        if let Some(manifest) = decode_manifest(&snapshot)?
            && let Ok(ledger) = Ledger::from_snapshot(genesis.clone(), &manifest, chunks)
        {
            raise_tip_to_snapshot(block_store, &manifest)?;
            return Ok(ledger);
        }
        match read_error {
            Some(error) if !error.is_corrupt() => return Err(error),
            Some(_) => snapshots.suspend_snapshot(snapshot.height()),
            // Its files are intact, but do not form a ledger.
            None => snapshots.remove_snapshot(snapshot.height())?,
        }
        tracing::warn!(height = snapshot.height().0, "ignoring a damaged snapshot");
    }
    Ok(Ledger::from_genesis(genesis.clone()))
}

/// Moves the tip of `block_store` up to a downloaded snapshot's block.
pub(super) fn raise_tip_to_snapshot(
    block_store: &BlockStore,
    manifest: &SnapshotManifest,
) -> Result<(), StorageError> {
    if manifest.header().height <= block_store.get_tip().height {
        return Ok(());
    }
    block_store.install_base(
        manifest.header(),
        manifest.history_frontier().clone(),
        manifest.validator_set().clone(),
    )
}
