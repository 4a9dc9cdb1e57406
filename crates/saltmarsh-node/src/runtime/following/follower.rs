//! Starts the threads of a follower.

use std::net::Ipv4Addr;
use std::sync::Arc;

use saltmarsh_engine::FollowerComponents;
use saltmarsh_net::{DESCRIPTORS_PER_PEER, RateLimit, start_transport};
use saltmarsh_types::ValidatorId;

use super::chain::run_chain_loop;
use super::forwarding::run_forwarding_loop;
use super::source::count_reserved_peers;
use super::transport::{build_transport_config, read_peer, read_replication_key};
use crate::clock::read_clocks;
use crate::descriptor_budget::DescriptorBudget;
use crate::error::Result;
use crate::follower_status::FollowerStatus;
use crate::runtime::startup::{Role, Startup};
use crate::runtime::{RunningNode, sync};

/// A follower sends no votes, so its link may carry blocks at any rate. The windows bound the memory.
const DOWNLOAD_RATE: RateLimit = RateLimit::new(1 << 34, 1 << 30);
/// The kernel tunes a receive buffer of this size.
const DOWNLOAD_BUFFER_BYTES: usize = 4 << 20;

pub(in crate::runtime) fn start_follower(startup: Startup) -> Result<RunningNode> {
    let config = &startup.config;
    let key = read_replication_key(config)?;
    let sources = config.sources.iter();
    let sources = sources.map(|source| read_peer(&source.public_key_file, &source.address));
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let FollowerComponents {
        chain,
        synchronizer,
        archiver,
    } = FollowerComponents::open(
        &startup.chain_config,
        (startup.archiver_config, startup.sync_config),
        &startup.open_data_directory()?,
        rand::random(),
        read_clocks(),
    )?;
    let services = chain.services().clone();
    let api_limits = startup.derive_api_limits(&services);
    let peer_count = sources.len() + count_reserved_peers(config);
    let budget =
        DescriptorBudget::from_process_limit(&config.api, api_limits.max_connections, peer_count)?;
    let source_addresses = sources.iter();
    let source_addresses =
        source_addresses.map(|peer| (ValidatorId(peer.id.0), peer.address.clone()));
    let status = FollowerStatus {
        source_addresses: source_addresses.collect(),
        ..FollowerStatus::default()
    };
    // Sources never dial, so nothing connects to this address.
    let listen_address = (Ipv4Addr::LOCALHOST, 0).into();
    let mut transport_config =
        build_transport_config(config, &services, listen_address, key, sources);
    transport_config.max_descriptors = DESCRIPTORS_PER_PEER * transport_config.peers.len();
    transport_config.sync.byte_rate = DOWNLOAD_RATE;
    transport_config.sync.receive_buffer_bytes = DOWNLOAD_BUFFER_BYTES;
    let own_id = ValidatorId(transport_config.local_id.0);
    let (transport, lanes) = start_transport(transport_config)?;
    let ledger_services = Arc::clone(&services);
    let role = Role {
        own_id,
        follower: Some(status),
        membership: None,
        initial_peer_epoch: chain.validators().epoch(),
        get_latest_set: Box::new(move || {
            ledger_services.ledger.get_state().validator_set().clone()
        }),
        services,
        api_limits,
        api_descriptors: budget.api,
        transport,
        archiver,
    };
    let (mut node, commands, job_sender) = startup.start_shared_threads(role, &lanes)?;
    node.spawn_thread("chain", move |state| {
        run_chain_loop(state, chain, lanes.consensus, &commands, job_sender)
    })?;
    node.spawn_thread("batch", |state| run_forwarding_loop(state, lanes.batch))?;
    node.spawn_thread("sync", |state| {
        sync::run_sync_loop(state, synchronizer, lanes.sync, None)
    })?;
    Ok(node)
}
