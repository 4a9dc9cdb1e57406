//! State shared by the lanes, the connector and the `Transport` handles.
//!
//! No thread ever waits for another to consume something, so a stalled lane cannot block the
//! connector or another lane. No lock is taken to send or receive on an open connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use bytes::Bytes;
use mio::net::TcpStream;
use mio::{Poll, Token};
use parking_lot::Mutex;

use crate::config::LaneKind;
use crate::key_list::{Fingerprint, KeyList};
use crate::lane::PeerMonitor;
use crate::statistics::{Counter, LaneCounters};
use crate::waker::PollWaker;
use crate::{Peer, PeerId, TransportKey, Waker};

/// An authenticated connection on its way from the connector to a lane.
pub(crate) struct Session {
    /// Unique within the transport.
    pub id: Token,
    pub stream: TcpStream,
    pub tls: rustls::Connection,
    pub peer_key: Fingerprint,
    pub protocol_version: u16,
    /// Whether the peer is of another incarnation.
    pub is_foreign: bool,
}

/// A request to the connector. Each results from one local call, lookup, established connection or
/// rate-limited frame, and the connector never blocks, so peers cannot make the channel grow.
pub(crate) enum Command {
    SetPeers(Vec<Peer>, Arc<KeyList>),
    SetKey(TransportKey),
    DialSync {
        peer: PeerId,
        /// Whether `peer` is asked to dial if this side does not get through.
        may_ask_peer: bool,
    },
    Disconnect(PeerId),
    Closed {
        peer: PeerId,
        lane: LaneKind,
        session_id: Token,
        is_peer_silent: bool,
    },
    Resolved {
        name: String,
        result: io::Result<Vec<SocketAddr>>,
    },
    Shutdown,
}

/// A frame that the connector needs the consensus lane to send.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ControlRequest {
    Probe,
    DialSync,
}

pub(crate) struct LaneShared {
    /// The latest change per peer: `Some` replaces the lane's connection and `None` closes it.
    pub updates: Mutex<BTreeMap<PeerId, Option<Box<Session>>>>,
    pub waker: Waker,
    pub counters: LaneCounters,
}

impl LaneShared {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        Ok(Self {
            updates: Mutex::default(),
            waker: Waker::new(PollWaker::new(poll)?),
            counters: LaneCounters::default(),
        })
    }

    pub fn publish_update(&self, peer: PeerId, session: Option<Box<Session>>) {
        let _superseded = self.updates.lock().insert(peer, session);
        self.waker.poll_waker().wake();
    }
}

pub(crate) struct Shared {
    pub lanes: [LaneShared; 3],
    pub commands: mpsc::Sender<Command>,
    pub connector_waker: PollWaker,
    /// Random, so that peers can tell two processes with the same keys apart.
    pub process_id: u64,
    pub key_list: Mutex<Arc<KeyList>>,
    /// Incremented after each change of `key_list`.
    pub key_list_version: AtomicU64,
    /// An encoded frame.
    pub retirement_notice: Mutex<Option<Bytes>>,
    pub control_requests: Mutex<BTreeSet<(PeerId, ControlRequest)>>,
    pub peer_monitors: Mutex<BTreeMap<PeerId, PeerMonitor>>,
    /// When each peer last refused this process as a duplicate.
    pub duplicate_reports: Mutex<BTreeMap<PeerId, Instant>>,
    pub suspension_ends: Mutex<BTreeMap<PeerId, Instant>>,
    /// When the consensus lane last ran its timers.
    pub consensus_polled_at: Mutex<Instant>,
    pub completed_handshakes: Counter,
    pub refused_handshakes: Counter,
}

impl Shared {
    pub fn get_lane(&self, lane: LaneKind) -> &LaneShared {
        &self.lanes[lane as usize]
    }

    /// Does nothing after shutdown.
    pub fn send_command(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.connector_waker.wake();
        }
    }

    pub fn request_control(&self, peer: PeerId, request: ControlRequest) {
        self.control_requests.lock().insert((peer, request));
        self.get_lane(LaneKind::Consensus).waker.poll_waker().wake();
    }

    /// Returns `None` unless `peer` is suspended at `now`.
    pub fn get_suspension_end(&self, peer: PeerId, now: Instant) -> Option<Instant> {
        self.suspension_ends
            .lock()
            .get(&peer)
            .copied()
            .filter(|&end| end > now)
    }
}
