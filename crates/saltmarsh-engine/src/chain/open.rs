//! Opening the chain of a data directory: the latest snapshot, then the stored blocks.

use std::sync::Arc;

use saltmarsh_ledger::{Ledger, Mempool, SnapshotManifest};
use saltmarsh_storage::{
    BlockStore, EvidenceStore, FileSystem, PinnedSnapshot, SnapshotStore, StorageError, WalPolicy,
    apply_restart_history, reject_newer_format,
};
use saltmarsh_types::{Decode, Genesis, ValidatorId};

use super::{Chain, ChainOutput};
use crate::{ChainConfig, EngineError, Services};

impl Chain {
    /// Restores the chain from `file_system`, which needs no WAL.
    pub fn open(
        config: &ChainConfig,
        file_system: &Arc<dyn FileSystem>,
    ) -> Result<Self, EngineError> {
        adopt_restart_history(config, file_system, || Ok(WalPolicy::SetAside))?;
        let mut chain = ChainStores::open(config, file_system)?.restore_chain(config, None)?;
        chain.update_epoch()?;
        Ok(chain)
    }
}

/// The first phase of [`Chain::open`], after which a validator compares its WAL with the stored tip.
pub(crate) struct ChainStores {
    snapshots: SnapshotStore,
    evidence: EvidenceStore,
    block_store: BlockStore,
}

impl ChainStores {
    /// Checks the formats before the first write, so a directory of a later release stays unchanged.
    pub fn open(
        config: &ChainConfig,
        file_system: &Arc<dyn FileSystem>,
    ) -> Result<Self, StorageError> {
        let network_id = *config.genesis.network_id();
        let snapshots = SnapshotStore::open(file_system.clone(), network_id)?;
        for snapshot in list_snapshots(&snapshots) {
            decode_manifest(&snapshot)?;
        }
        let evidence = EvidenceStore::open(file_system.clone(), network_id)?;
        let block_store =
            BlockStore::open(file_system.clone(), &config.genesis, config.block_store)?;
        Ok(Self {
            snapshots,
            evidence,
            block_store,
        })
    }

    pub fn block_store(&self) -> &BlockStore {
        &self.block_store
    }

    /// Returns the chain at its latest snapshot. [`Chain::update_epoch`] replays the blocks above it.
    /// `own_id` is the validator that this node runs, if any.
    pub fn restore_chain(
        self,
        config: &ChainConfig,
        own_id: Option<ValidatorId>,
    ) -> Result<Chain, StorageError> {
        let Self {
            snapshots,
            evidence,
            block_store,
        } = self;
        let ledger = restore_ledger(&config.genesis, &snapshots, &block_store)?;
        let incarnation = block_store.restart_history().get_new_approval_incarnation();
        let mempool =
            Mempool::new(ledger.get_reader(), config.mempool).with_incarnation(incarnation);
        let services = Arc::new(Services {
            genesis: config.genesis.clone(),
            ledger: ledger.get_reader(),
            mempool: Arc::new(mempool),
            block_store,
            snapshots,
            evidence,
            archive_read_sender: Default::default(),
            archived_store: Default::default(),
            own_id,
            relay_channel: Default::default(),
            peer_process_ids: Default::default(),
            is_incarnation_confirmed: false.into(),
            has_unresolved_peers: false.into(),
            has_fork_evidence: false.into(),
            is_serving: false.into(),
            may_regain_pruned_history: own_id.is_some().into(),
            has_connected_quorum: Default::default(),
            peer_positions: Default::default(),
            highest_target: Default::default(),
        });
        Ok(Chain {
            services,
            validators: ledger.get_validator_set().clone(),
            ledger,
            have_peers_changed: true,
            output: ChainOutput::default(),
        })
    }
}

/// Makes the data directory name the restart records of `config`, unless it has them all (R8).
pub(crate) fn adopt_restart_history(
    config: &ChainConfig,
    file_system: &Arc<dyn FileSystem>,
    select_wal_policy: impl FnOnce() -> Result<WalPolicy, StorageError>,
) -> Result<(), StorageError> {
    apply_restart_history(
        file_system.clone(),
        &config.genesis,
        config.block_store,
        &config.restarts,
        select_wal_policy,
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
