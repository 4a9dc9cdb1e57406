//! Starts the threads of a validator, or opens the data directory of a stopped one.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use saltmarsh_api::files::read_json;
use saltmarsh_engine::restart::StoppedValidator;
use saltmarsh_engine::sync::SyncConfig;
use saltmarsh_engine::{ArchiverConfig, ChainConfig, Components, EngineConfig};
use saltmarsh_storage::DiskFileSystem;
use saltmarsh_types::{Genesis, Height, ValidatorId};

use super::membership::{Membership, find_own_id, lacks_first_voting_key, read_known_sets};
use super::startup::{Role, Startup, build_engine_configs};
use super::{RunningNode, batch, consensus, following, log, run_at_low_priority, sync};
use crate::archive_store::ArchiveStore;
use crate::clock::read_clocks;
use crate::config::NodeConfig;
use crate::error::Result;
use crate::keys::KeyDirectory;

pub(super) fn start_validator(startup: Startup) -> Result<RunningNode> {
    let config = &startup.config;
    let keys = KeyDirectory::new(&config.key_directory);
    let known_sets = read_known_sets(config, &startup.chain_config.genesis)?;
    let own_id = find_own_id(config, &keys, &known_sets)?;
    let configs = (
        startup.chain_config.clone(),
        startup.archiver_config,
        startup.sync_config,
    );
    let engine_config = build_engine_config(config, configs, own_id, &keys)?;
    // A restored VM snapshot would repeat the output of the thread's generator.
    let mut random = StdRng::from_seed(saltmarsh_crypto::generate_seed());
    let Components {
        validator,
        relay,
        synchronizer,
        archiver,
        services,
    } = Components::open(
        &engine_config,
        startup.open_data_directory()?,
        random.random(),
        random.random(),
        read_clocks(),
    )?;
    // `validator init` gives a replaced machine an intact WAL, although its predecessor had an archive.
    if services.block_store.get_tip().height == Height(0)
        && lacks_first_voting_key(&keys, own_id, &known_sets)?
    {
        services.block_store.require_existing_archive()?;
    }
    let api_limits = startup.derive_api_limits(&services);
    // The transport's thread inherits the priority, so that handshakes do not delay votes.
    let (membership, lanes, api_descriptors) = run_at_low_priority(|| {
        Membership::start_transport(
            config,
            api_limits.max_connections,
            following::count_reserved_peers(config),
            own_id,
            keys,
            known_sets,
            &services,
        )
    })?;
    let membership = Arc::new(membership);
    let (api_membership, sync_membership) = (membership.clone(), membership.clone());
    let role = Role {
        own_id,
        follower: None,
        membership: Some(membership.clone()),
        initial_peer_epoch: membership.get_latest_epoch(),
        get_latest_set: Box::new(move || api_membership.get_latest_set()),
        services,
        api_limits,
        api_descriptors,
        transport: membership.transport().clone(),
        archiver,
    };
    let (mut node, commands, job_sender) = startup.start_shared_threads(role, &lanes)?;
    let (log_thread, run_log_loop) = log::LogThread::new(validator.get_log_writer());
    node.spawn_thread("wal", run_log_loop)?;
    node.spawn_thread("consensus", move |state| {
        consensus::ConsensusDriver::new(
            state,
            validator,
            lanes.consensus,
            &membership,
            job_sender,
            log_thread,
        )
        .run(&commands)
    })?;
    node.spawn_thread("batch", move |state| {
        batch::run_batch_loop(state, relay, lanes.batch)
    })?;
    node.spawn_thread("sync", move |state| {
        sync::run_sync_loop(state, synchronizer, lanes.sync, Some(&sync_membership))
    })?;
    Ok(node)
}

/// Locks and opens the data directory of a validator that is not running, for a coordinated restart.
pub fn open_stopped_validator(config: &NodeConfig) -> Result<StoppedValidator> {
    let genesis: Arc<Genesis> = Arc::new(read_json(&config.genesis_file)?);
    let keys = KeyDirectory::new(&config.key_directory);
    let own_id = find_own_id(config, &keys, &read_known_sets(config, &genesis)?)?;
    // `plan` reports an archive that cannot be opened, and most replays need none.
    let archive = (config.archive.as_ref())
        .and_then(|archive| ArchiveStore::open(archive, genesis.network_id()).ok());
    let configs = build_engine_configs(config, genesis)?;
    Ok(StoppedValidator::open(
        EngineConfig {
            archive: archive.map(|archive| Arc::new(archive) as _),
            ..build_engine_config(config, configs, own_id, &keys)?
        },
        Arc::new(DiskFileSystem::open(&config.data_directory)?),
        read_clocks(),
    )?)
}

fn build_engine_config(
    config: &NodeConfig,
    (chain, archiver, sync): (ChainConfig, ArchiverConfig, SyncConfig),
    own_id: ValidatorId,
    keys: &KeyDirectory,
) -> Result<EngineConfig> {
    let wal_owner = keys.read_wal_owner()?;
    let find_key = keys.open_voting_keys(&config.data_directory, *chain.genesis.network_id())?;
    Ok(EngineConfig {
        restarts: chain.restarts,
        block_store: chain.block_store,
        archiver,
        sync,
        ..EngineConfig::new(chain.genesis, own_id, wal_owner, Arc::new(find_key))
    })
}
