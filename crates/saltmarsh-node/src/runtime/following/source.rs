//! The three threads with which a validator or a follower serves followers, one per lane.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use saltmarsh_engine::PeerPosition;
use saltmarsh_engine::sync::{FollowerMessage, FollowerServer, ServerLimits, SyncConfig};
use saltmarsh_ledger::Admission;
use saltmarsh_net::{
    DESCRIPTORS_PER_PEER, Event, Lane, MIN_PENDING_HANDSHAKES, Peer, PeerId, Transport,
    start_transport,
};
use saltmarsh_types::{Batch, Decode, Encode};

use super::transport::{build_transport_config, read_peer, read_replication_key};
use crate::clock::{get_unix_time_ms, read_clocks};
use crate::config::NodeConfig;
use crate::error::{IoContext, NodeError, Result};
use crate::runtime::{
    RunningNode, convert_event, get_time_until, lower_thread_priority, run_at_low_priority,
};
use crate::state::{FollowerPort, NodeState};

const MAX_FOLLOWERS: usize = 64;
/// The rate of all followers together while the link has nothing to spare. It is 8% of 100 Mbit/s.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
/// Bounds the disk reads and the encryption that followers cause on a fast link.
const MAX_SPARE_BYTES_PER_SECOND: u64 = 256 << 20;
/// Beyond this total, the follower that has left the most unread is disconnected.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const POSITION_INTERVAL: Duration = Duration::from_millis(100);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A new, valid batch lets its follower send this multiple of its size beyond the lane's rate.
const GRANT_FACTOR: usize = 2;

/// Returns the number of peers whose file descriptors the followers' port takes.
pub(in crate::runtime) fn count_reserved_peers(config: &NodeConfig) -> usize {
    let handshake_count = MIN_PENDING_HANDSHAKES.div_ceil(DESCRIPTORS_PER_PEER);
    (config.followers.as_ref()).map_or(0, |_| MAX_FOLLOWERS + handshake_count)
}

fn build_sync_config(config: &NodeConfig) -> SyncConfig {
    let (defaults, fixed_rate) = (SyncConfig::default(), config.catch_up.upload_bytes_per_s);
    let rate = fixed_rate.unwrap_or(MIN_BYTES_PER_SECOND);
    SyncConfig {
        server: ServerLimits {
            upload_bytes_per_second: rate,
            max_spare_bytes_per_second: fixed_rate.map_or(MAX_SPARE_BYTES_PER_SECOND, |_| 0),
            shared_bytes_per_second: rate,
            // A follower that is behind may use the whole rate, as a subscriber does.
            min_credit_bytes: 1 << 60,
            ..defaults.server
        },
        ..defaults
    }
}

/// Starts serving followers, if the configuration has a `[followers]` section.
pub(in crate::runtime) fn start_source(node: &mut RunningNode) -> Result<()> {
    let state = node.state.clone();
    let Some(followers) = &state.config.followers else {
        return Ok(());
    };
    let directory = followers.public_key_directory.clone();
    fs::read_dir(&directory).add_file_context("list", &directory)?;
    let (key, address) = (
        read_replication_key(&state.config)?,
        followers.listen_address,
    );
    let mut config =
        build_transport_config(&state.config, &state.services, address, key, Vec::new());
    let sync_config = build_sync_config(&state.config);
    config.max_descriptors = DESCRIPTORS_PER_PEER * count_reserved_peers(&state.config);
    config.sync.send_bytes_per_second = Some(sync_config.server.upload_bytes_per_second);
    config.sync.max_spare_bytes_per_second = sync_config.server.max_spare_bytes_per_second;
    config.sync.max_buffered_bytes = MAX_BUFFERED_BYTES;
    let (transport, lanes) = run_at_low_priority(|| start_transport(config))?;
    state.follower_port.get_or_init(|| FollowerPort {
        transport: transport.clone(),
        waker: lanes.sync.waker(),
    });
    let list = FollowerList {
        directory,
        transport,
        peers: Vec::new(),
    };
    node.spawn_thread("follower-status", |state| {
        run_status_loop(state, lanes.consensus, list)
    })?;
    node.spawn_thread("follower-batch", |state| run_batch_loop(state, lanes.batch))?;
    node.spawn_thread("follower-sync", move |state| {
        run_sync_loop(state, lanes.sync, sync_config)
    })
}

struct FollowerList {
    directory: PathBuf,
    transport: Transport,
    peers: Vec<Peer>,
}

/// Returns the followers of `directory`, and the cause for each file that admits none.
fn read_followers(directory: &Path) -> (Vec<Peer>, Vec<String>) {
    let paths = fs::read_dir(directory).and_then(|entries| {
        (entries.map(|entry| Ok(entry?.path()))).collect::<std::io::Result<Vec<_>>>()
    });
    let mut paths = match paths.add_file_context("list", directory) {
        Ok(paths) => paths,
        Err(error) => return (Vec::new(), vec![error.to_string()]),
    };
    paths.retain(|path| {
        path.extension()
            .is_some_and(|text| text.eq_ignore_ascii_case("pub"))
    });
    paths.sort();
    let (mut peers, mut errors) = (BTreeMap::new(), Vec::new());
    for path in paths {
        let result = read_peer(&path, "").and_then(|peer| {
            let reason = match peers.get(&peer.id) {
                Some(_) => "another follower has this key, or the ID that it determines".to_owned(),
                None if peers.len() == MAX_FOLLOWERS => {
                    format!("the limit is {MAX_FOLLOWERS} followers")
                }
                None => return Ok(peers.insert(peer.id, peer)),
            };
            Err(NodeError::from_invalid_file(&path, reason))
        });
        errors.extend(result.err().map(|error| error.to_string()));
    }
    (peers.into_values().collect(), errors)
}

impl FollowerList {
    /// Logs the errors that are not in `logged_errors`.
    fn reload_followers(&mut self, logged_errors: &mut Vec<String>) {
        let (peers, errors) = read_followers(&self.directory);
        for error in errors.iter().filter(|error| !logged_errors.contains(error)) {
            tracing::warn!(error, "ignoring a follower's key");
        }
        *logged_errors = errors;
        if peers != self.peers {
            tracing::info!(follower_count = peers.len(), "loaded the followers' keys");
            self.transport.set_peers(peers.clone());
            self.peers = peers;
        }
    }
}

/// Reloads the list of followers, and tells them this node's position.
fn run_status_loop(node: &NodeState, mut lane: Lane, mut list: FollowerList) -> Result<()> {
    lower_thread_priority();
    let (mut events, mut logged_errors) = (Vec::new(), Vec::new());
    let (mut reload_at, mut sent_position) = (Instant::now(), None);
    while !node.is_stopping() {
        if Instant::now() >= reload_at {
            list.reload_followers(&mut logged_errors);
            reload_at = Instant::now() + RELOAD_INTERVAL;
        }
        lane.poll(Some(POSITION_INTERVAL), &mut events);
        let position = node.get_snapshot().map(|snapshot| PeerPosition {
            epoch: snapshot.state.validator_set().epoch(),
            finalized_height: snapshot.height(),
        });
        let message = FollowerMessage::Position(position).to_bytes();
        if std::mem::replace(&mut sent_position, position) != position {
            lane.broadcast(&message);
        }
        for event in events.drain(..) {
            match event {
                Event::Connected(peer) => drop(lane.send(peer, &message)),
                Event::Message(peer, _) => suspend_follower(&mut lane, peer),
                Event::Disconnected(_) | Event::ForeignMessage(..) => {}
            }
        }
    }
    list.transport.shutdown();
    Ok(())
}

fn suspend_follower(lane: &mut Lane, peer: PeerId) {
    tracing::warn!(
        follower = peer.0,
        "suspending a follower for an invalid message"
    );
    lane.suspend_peer(peer, SyncConfig::default().suspension_duration);
}

/// Admits forwarded batches like those of clients. A follower repeats the refused ones.
///
/// The thread keeps the default priority, because the consensus thread waits for the mempool's lock.
/// The lane's rate bounds the batches that are not useful.
fn run_batch_loop(node: &NodeState, mut lane: Lane) -> Result<()> {
    let mut events = Vec::new();
    while !node.is_stopping() {
        lane.poll(Some(STOP_POLL_INTERVAL), &mut events);
        for event in events.drain(..) {
            let Event::Message(peer, bytes) = event else {
                continue;
            };
            let Ok(FollowerMessage::Batches(items)) = FollowerMessage::from_bytes(bytes) else {
                suspend_follower(&mut lane, peer);
                continue;
            };
            // A slice would retain the whole message for as long as the mempool holds one batch.
            let batches = items.iter().map(|item| Batch::from_slice(item));
            let Ok(batches) = batches.collect::<Result<Vec<_>, _>>() else {
                suspend_follower(&mut lane, peer);
                continue;
            };
            if node.get_snapshot().is_none() || node.describe_low_disk_space().is_some() {
                continue;
            }
            let wake_task = |task| node.wake_task(task);
            let results = (node.services).submit_batches(&batches, get_unix_time_ms(), wake_task);
            let inserted_items = (items.iter().zip(results))
                .filter(|(_, result)| *result == Ok(Admission::Inserted));
            let inserted_bytes: usize = inserted_items.map(|(item, _)| item.len()).sum();
            lane.grant_bytes(peer, GRANT_FACTOR * inserted_bytes);
        }
    }
    Ok(())
}

fn run_sync_loop(node: &NodeState, mut lane: Lane, config: SyncConfig) -> Result<()> {
    lower_thread_priority();
    let mut server = FollowerServer::new(config, node.services.clone());
    let mut events = Vec::new();
    while !node.is_stopping() {
        let now = read_clocks();
        for event in events.drain(..) {
            server.handle_event(now, convert_event(event));
        }
        server.set_spare_upload_rate(lane.get_spare_bytes_per_second());
        let finalizations = node
            .get_snapshot()
            .map(|snapshot| snapshot.finalizations.clone());
        let output = server.step(
            now,
            |height| finalizations.as_ref()?.find_lowest(height).cloned(),
            |peer| lane.get_queued_bytes(PeerId(peer.0)),
        )?;
        let blocks = (output.follower_messages.into_iter())
            .map(|(peer, message)| (peer, "follower_blocks", message.to_bytes()));
        let responses = (output.messages.into_iter())
            .map(|(peer, message)| (peer, "follower_response", message.to_bytes()));
        for (peer, message_type, bytes) in blocks.chain(responses) {
            if lane.is_connected(PeerId(peer.0)) && lane.send(PeerId(peer.0), &bytes) {
                node.metrics.record_sent_bytes(message_type, bytes.len());
            }
        }
        for (peer, duration) in output.suspensions {
            lane.suspend_peer(PeerId(peer.0), duration);
        }
        lane.poll(Some(get_time_until(output.deadline)), &mut events);
    }
    Ok(())
}
