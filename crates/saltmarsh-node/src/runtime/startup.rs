//! The steps that the starts of a validator and of a follower have in common.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel, sync_channel};
use std::time::Duration;

use saltmarsh_api::files::read_json;
use saltmarsh_engine::sync::SyncConfig;
use saltmarsh_engine::{Archiver, ArchiverConfig, ChainConfig, Services};
use saltmarsh_ledger::CheckpointJob;
use saltmarsh_net::{Lanes, Transport};
use saltmarsh_storage::{BlockStoreConfig, DiskFileSystem, FileSystem};
use saltmarsh_types::{Epoch, Genesis, ValidatorId};

use super::membership::Membership;
use super::peer_cache::PeerCache;
use super::restart_file::{read_restart_config, update_restart_files};
use super::{MAX_QUEUED_COMMANDS, RunningNode, archive, indexer, upload};
use crate::api::{ApiServer, LatestSetFn};
use crate::archive_store::ArchiveStore;
use crate::config::{ApiLimits, Machine, NodeConfig};
use crate::descriptor_budget::ApiDescriptors;
use crate::disk_monitor::DiskMonitor;
use crate::error::Result;
use crate::follower_status::FollowerStatus;
#[cfg(feature = "hooks")]
use crate::hooks::NodeHooks;
use crate::keys::KeyDirectory;
use crate::metrics::Metrics;
use crate::state::{ChainCommand, NodeState};

/// Returns the engine's settings that need no voting key.
pub(super) fn build_engine_configs(
    config: &NodeConfig,
    genesis: Arc<Genesis>,
) -> Result<(ChainConfig, ArchiverConfig, SyncConfig)> {
    let keys = KeyDirectory::new(&config.key_directory);
    // The block store has the latest parameters, but needs its cache size first.
    let (_, cached_set) = PeerCache::load(&keys, &genesis);
    let cache_size_bytes =
        (config.storage).derive_cache_bytes(Machine::detect(), cached_set.parameters());
    let sync_config = (config.catch_up).to_sync_config(genesis.validator_set().validator_count());
    let chain_config = ChainConfig {
        genesis,
        restarts: read_restart_config(&keys, cached_set)?,
        block_store: BlockStoreConfig {
            cache_size_bytes,
            has_archive: config.archive.is_some(),
            has_prune_policy: config.storage.has_prune_policy(),
            ..BlockStoreConfig::default()
        },
        mempool: Default::default(),
    };
    let archiver_config = ArchiverConfig {
        max_payload_age: config.storage.max_payload_age_s.map(Duration::from_secs),
        max_payload_bytes: config.storage.max_payload_bytes,
        ..ArchiverConfig::default()
    };
    Ok((chain_config, archiver_config, sync_config))
}

/// What a start knows before it opens the data directory.
pub(super) struct Startup {
    pub config: NodeConfig,
    pub chain_config: ChainConfig,
    pub archiver_config: ArchiverConfig,
    pub sync_config: SyncConfig,
    archive: Option<Arc<ArchiveStore>>,
    disk: Arc<DiskMonitor>,
    #[cfg(feature = "hooks")]
    hooks: Box<dyn NodeHooks>,
}

/// What a validator or a follower has opened.
pub(super) struct Role {
    pub own_id: ValidatorId,
    pub follower: Option<FollowerStatus>,
    pub membership: Option<Arc<Membership>>,
    pub initial_peer_epoch: Epoch,
    pub get_latest_set: LatestSetFn,
    pub services: Arc<Services>,
    pub api_limits: ApiLimits,
    pub api_descriptors: ApiDescriptors,
    pub transport: Transport,
    pub archiver: Archiver,
}

impl Startup {
    pub fn new(
        config: NodeConfig,
        #[cfg(feature = "hooks")] hooks: impl NodeHooks,
    ) -> Result<Self> {
        config.validate()?;
        let genesis: Arc<Genesis> = Arc::new(read_json(&config.genesis_file)?);
        let open_archive =
            |archive| ArchiveStore::open(archive, genesis.network_id()).map(Arc::new);
        let archive = config.archive.as_ref().map(open_archive).transpose()?;
        let (chain_config, archiver_config, sync_config) = build_engine_configs(&config, genesis)?;
        Ok(Self {
            config,
            chain_config,
            archiver_config,
            sync_config,
            archive,
            disk: Arc::default(),
            #[cfg(feature = "hooks")]
            hooks: Box::new(hooks),
        })
    }

    pub fn open_data_directory(&self) -> Result<Arc<dyn FileSystem>> {
        let file_system = DiskFileSystem::open(&self.config.data_directory)?;
        Ok(self.disk.wrap_file_system(file_system))
    }

    pub fn derive_api_limits(&self, services: &Services) -> ApiLimits {
        let state = services.ledger.get_state();
        let parameters = state.validator_set().parameters();
        (self.config.api).derive_limits(Machine::detect(), parameters, state.participants().len())
    }

    /// Starts every thread but those of `lanes`. The caller's thread for the consensus lane must take
    /// the returned channels, because the others stop only once those are dropped.
    pub fn start_shared_threads(
        self,
        role: Role,
        lanes: &Lanes,
    ) -> Result<(RunningNode, Receiver<ChainCommand>, Sender<CheckpointJob>)> {
        let services = role.services;
        let restart_history = services.block_store.restart_history();
        update_restart_files(
            &KeyDirectory::new(&self.config.key_directory),
            &self.chain_config.restarts.history,
            &services.block_store,
        )?;
        #[cfg(feature = "hooks")]
        self.hooks.handle_start(role.own_id, &services);
        let (stop_sender, stop_receiver) = channel();
        let (command_sender, commands) = sync_channel(MAX_QUEUED_COMMANDS);
        let state = Arc::new(NodeState {
            config: self.config,
            api_limits: role.api_limits,
            own_id: role.own_id,
            follower: role.follower.map(Into::into),
            follower_port: Default::default(),
            history: match &self.archive {
                Some(archive) => services.block_store.with_archive(archive.clone()),
                None => services.block_store.clone(),
            },
            archive: self.archive,
            services,
            transport: role.transport,
            initial_peer_epoch: role.initial_peer_epoch,
            #[cfg(feature = "hooks")]
            hooks: self.hooks,
            metrics: Metrics::new(),
            status: Default::default(),
            monitor: Default::default(),
            recent_blocks: Default::default(),
            catch_up: Default::default(),
            has_reached_peers: Default::default(),
            has_rejoined: Default::default(),
            snapshot: Default::default(),
            disk: self.disk,
            free_bytes: Default::default(),
            is_resigning: Default::default(),
            is_stopping: Default::default(),
            api_stop: Default::default(),
            stop_sender,
            command_sender,
            consensus_waker: lanes.consensus.waker(),
            batch_waker: lanes.batch.waker(),
            sync_waker: lanes.sync.waker(),
        });
        state.measure_free_space()?;
        let server = ApiServer::bind(&state, role.api_descriptors, role.get_latest_set)?;
        let is_follower = state.follower.is_some();
        tracing::info!(
            validator = role.own_id.0,
            network_id = %state.services.genesis.network_id(),
            peer_address = (!is_follower).then(|| tracing::field::display(state.config.peer.listen_address)),
            api_address = %state.config.api.listen_address,
            api_limits = ?state.api_limits,
            incarnation = %restart_history.get_incarnation(),
            stored_height = state.services.ledger.get_finalized_height().0,
            "the {} started",
            if is_follower { "follower" } else { "validator" }
        );

        let mut node = RunningNode {
            state,
            stop_receiver,
            threads: Vec::new(),
        };
        let (job_sender, jobs) = channel();
        let (checkpoint_sender, checkpoints) = sync_channel(0);
        node.spawn_thread("checkpoint", move |state| {
            archive::run_checkpoint_loop(state, jobs, checkpoint_sender)
        })?;
        node.spawn_thread("archive", move |state| {
            archive::run_archive_loop(
                state,
                role.archiver,
                checkpoints,
                role.membership.as_deref(),
            )
        })?;
        node.spawn_thread("indexer", indexer::run_account_index_loop)?;
        node.spawn_thread("references", indexer::run_reference_index_loop)?;
        if let Some(archive) = node.state.archive.clone() {
            let (read_sender, reads) = sync_channel(upload::MAX_QUEUED_READS);
            let services = &node.state.services;
            services.archive_read_sender.get_or_init(|| read_sender);
            (services.archived_store).get_or_init(|| node.state.history.clone());
            node.spawn_thread("upload", move |state| {
                upload::run_upload_loop(state, archive, self.archiver_config)
            })?;
            node.spawn_thread("archive-read", |state| {
                upload::run_peer_read_loop(state, reads)
            })?;
        }
        node.spawn_thread("api", move |_| server.run())?;
        Ok((node, commands, job_sender))
    }
}
