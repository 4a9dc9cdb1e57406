//! Startup, reconfiguration and shutdown.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::Poll;
use parking_lot::Mutex;

use crate::config::LaneKind;
use crate::connector::Connector;
use crate::frame::encode_frame;
use crate::key::generate_random_u64;
use crate::key_list::KeyList;
use crate::shared::{Command, LaneShared, Shared};
use crate::statistics::Counter;
use crate::waker::PollWaker;
use crate::{
    Lane, Peer, PeerDetails, PeerId, Statistics, TransportConfig, TransportError, TransportKey,
    socket,
};

const DUPLICATE_REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// The three lanes, each of which may move to its own thread.
pub struct Lanes {
    /// Always connected to every peer. It must be polled for any lane to stay connected.
    pub consensus: Lane,
    /// Always connected to every peer.
    pub batch: Lane,
    /// Connected by the first send from either side, and closed when idle.
    pub sync: Lane,
}

/// Controls a running transport. The transport shuts down when all handles and lanes are dropped.
#[derive(Clone)]
pub struct Transport {
    pub(crate) shared: Arc<Shared>,
    connector: Arc<ConnectorThread>,
    local_id: PeerId,
}

struct ConnectorThread {
    shared: Arc<Shared>,
    handle: Mutex<Option<JoinHandle<()>>>,
}

impl ConnectorThread {
    fn stop(&self) {
        *self.shared.key_list.lock() = Arc::default();
        self.shared.send_command(Command::Shutdown);
        let mut handle = self.handle.lock();
        if handle.take().is_some_and(|handle| handle.join().is_err()) {
            tracing::error!("the connector thread panicked");
        }
    }
}

impl Drop for ConnectorThread {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Binds `config.listen_address` and starts connecting to `config.peers` in the background.
pub fn start_transport(mut config: TransportConfig) -> Result<(Transport, Lanes), TransportError> {
    config.validate()?;
    let peers = std::mem::take(&mut config.peers);
    let config = Arc::new(config);
    let listener = socket::bind_listener(&config)?;
    let [consensus, batch, sync, connector_poll] =
        [Poll::new()?, Poll::new()?, Poll::new()?, Poll::new()?];
    let (commands, command_receiver) = mpsc::channel();
    let shared = Arc::new(Shared {
        lanes: [
            LaneShared::new(&consensus)?,
            LaneShared::new(&batch)?,
            LaneShared::new(&sync)?,
        ],
        commands,
        connector_waker: PollWaker::new(&connector_poll)?,
        process_id: generate_random_u64(),
        key_list: Mutex::default(),
        key_list_version: AtomicU64::new(0),
        retirement_notice: Mutex::default(),
        control_requests: Mutex::default(),
        peer_monitors: Mutex::default(),
        duplicate_reports: Mutex::default(),
        suspension_ends: Mutex::default(),
        consensus_polled_at: Mutex::new(Instant::now()),
        completed_handshakes: Counter::default(),
        refused_handshakes: Counter::default(),
    });
    let transport = Transport {
        shared: shared.clone(),
        connector: Arc::new(ConnectorThread {
            shared: shared.clone(),
            handle: Mutex::default(),
        }),
        local_id: config.local_id,
    };
    transport.set_peers(peers);
    let connector = Connector::new(config.clone(), shared, connector_poll, listener)?;
    let handle = thread::Builder::new()
        .name("net-connector".into())
        .spawn(move || connector.run(&command_receiver))?;
    *transport.connector.handle.lock() = Some(handle);

    let create_lane = |kind, poll| Lane::new(kind, poll, config.clone(), transport.clone());
    let lanes = Lanes {
        consensus: create_lane(LaneKind::Consensus, consensus),
        batch: create_lane(LaneKind::Batch, batch),
        sync: create_lane(LaneKind::Sync, sync),
    };
    Ok((transport, lanes))
}

impl Transport {
    /// Replaces the peer list. A connection stays open as long as the key that it authenticated
    /// with is listed for its peer ID. If either side's key is retired in favor of another, the
    /// connection is replaced as soon as both sides have their current keys. No message that is sent
    /// after this call reaches a retired key on the consensus or batch lane.
    ///
    /// An entry that fails [`Peer::validate`] is logged and affects only connections to that peer,
    /// so that one member's mistake in a validator set cannot stop the others.
    pub fn set_peers(&self, mut peers: Vec<Peer>) {
        let key_list = Arc::new(KeyList::new(&peers));
        peers.retain(|peer| peer.id != self.local_id);
        for error in peers.iter().filter_map(|peer| peer.validate().err()) {
            tracing::warn!(%error, "invalid peer entry");
        }
        let mut shared_list = self.shared.key_list.lock();
        *shared_list = key_list.clone();
        self.shared.key_list_version.fetch_add(1, Ordering::SeqCst);
        self.shared.send_command(Command::SetPeers(peers, key_list));
    }

    /// Sets the message that consensus connections with a retired key get instead of pings.
    pub fn set_retirement_notice(&self, message: &[u8]) {
        *self.shared.retirement_notice.lock() = Some(encode_frame(message));
    }

    /// Returns the details of the peers that are connected on the consensus lane.
    pub fn list_peer_details(&self) -> BTreeMap<PeerId, PeerDetails> {
        let monitors = self.shared.peer_monitors.lock();
        let entries = monitors.iter();
        entries
            .map(|(&peer, monitor)| (peer, monitor.details.clone()))
            .collect()
    }

    /// Returns the connected peers of other incarnations.
    pub fn list_foreign_peers(&self) -> Vec<PeerId> {
        let monitors = self.shared.peer_monitors.lock();
        let foreign = monitors.iter().filter(|(_, monitor)| monitor.is_foreign);
        foreign.map(|(&peer, _)| peer).collect()
    }

    /// Returns [`PeerDetails::clock_offset_ms`] of each peer that has one.
    pub fn list_clock_offsets_ms(&self) -> Vec<(PeerId, i64)> {
        let monitors = self.shared.peer_monitors.lock();
        monitors
            .iter()
            .filter_map(|(&peer, monitor)| Some((peer, monitor.details.clock_offset_ms?)))
            .collect()
    }

    /// Returns the peers that recently refused this process, because another running process with
    /// its ID is connected to them. A faulty peer can claim that at any time.
    pub fn list_duplicate_reporters(&self) -> Vec<PeerId> {
        let mut reports = self.shared.duplicate_reports.lock();
        reports.retain(|_, reported_at| reported_at.elapsed() < DUPLICATE_REPORT_LIFETIME);
        reports.keys().copied().collect()
    }

    /// Sets the key for future handshakes. Open connections stay open, and a dialer that expects a
    /// previous key gets that one while it is listed for the local ID.
    pub fn set_key(&self, key: TransportKey) {
        self.shared.send_command(Command::SetKey(key));
    }

    pub fn get_statistics(&self) -> Statistics {
        let [consensus, batch, sync] = self
            .shared
            .lanes
            .each_ref()
            .map(|lane| lane.counters.get_snapshot());
        Statistics {
            consensus,
            batch,
            sync,
            completed_handshakes: self.shared.completed_handshakes.get(),
            refused_handshakes: self.shared.refused_handshakes.get(),
        }
    }

    /// Stops the connector and releases the listening port before returning. Each lane closes its
    /// connections when it is next polled or dropped.
    pub fn shutdown(&self) {
        self.connector.stop();
    }
}
