//! A lane: one connection per peer, driven by the thread that owns it.
//!
//! For each peer, `Connected` and `Disconnected` alternate, and messages appear only between them.
//! The one exception is the sync lane's `Disconnected` for messages that never got a connection.
//! The other lanes report nothing about a foreign peer.

mod control;
mod event_loop;
mod pacer;
mod send_rate;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Poll;
use saltmarsh_crypto::prefetch::prefetch_value;

pub use self::control::PeerDetails;
pub(crate) use self::control::{PeerMonitor, ProbeState};
use self::pacer::Pacer;
use crate::config::LaneKind;
use crate::connection::{Connection, Receiver, SendQueue};
use crate::frame::{HEADER_BYTES, MessageArena, build_frame};
use crate::key_list::{KeyList, KeyStatus};
use crate::read_budget::ReadBudget;
use crate::shared::Command;
use crate::{PeerId, Transport, TransportConfig, Waker};

const READ_BUFFER_BYTES: usize = 64 * 1024;
const MAX_READINESS_EVENTS: usize = 1024;
const MAX_SUSPENSION: Duration = Duration::from_secs(365 * 24 * 3600);

/// Output of [`Lane::poll`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Connected(PeerId),
    /// Any suffix of the messages sent to the peer may have been lost.
    Disconnected(PeerId),
    Message(PeerId, Bytes),
    /// A message of a peer of another incarnation, on the sync lane.
    ForeignMessage(PeerId, Bytes),
}

#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the send queue exceeded max_queued_bytes")]
    QueueOverflow,
    #[error("the lane exceeded max_buffered_bytes")]
    BufferOverflow,
    #[error("data has waited for backlog_timeout")]
    BacklogTimeout,
    #[error("the peer is connected to another process with the local ID")]
    Duplicate,
    #[error("nothing was received for silence_timeout")]
    Silent,
    #[error("nothing was sent or received for sync_idle_timeout")]
    Idle,
    #[error("no connection was established within sync_dial_timeout")]
    DialTimeout,
    #[error("the peer was suspended")]
    Suspended,
    #[error("the connector replaced or revoked the connection")]
    Revoked,
}

/// The result of [`Lane::encode_message`], which any number of sends can share.
#[derive(Clone)]
pub struct EncodedMessage(Bytes);

impl EncodedMessage {
    /// Returns the length of the message, without its framing.
    pub fn get_message_bytes(&self) -> usize {
        self.0.len() - HEADER_BYTES
    }
}

/// Messages that wait for a sync connection.
struct PendingDial {
    queue: SendQueue,
    started_at: Instant,
}

/// Sends and receives messages of one traffic class. No method but [`Self::poll`] blocks.
pub struct Lane {
    kind: LaneKind,
    config: Arc<TransportConfig>,
    transport: Transport,
    poll: Poll,
    readiness: mio::Events,
    connections: BTreeMap<PeerId, Box<Connection>>,
    pending_dials: BTreeMap<PeerId, PendingDial>,
    /// Exactly the peers whose connection has `is_readable` set.
    readable_peers: Vec<PeerId>,
    peers_by_distance: Vec<PeerId>,
    pending_events: Vec<Event>,
    receiver: Receiver,
    read_budget: ReadBudget,
    grants_expired_at: Instant,
    /// Throttled connections are not read before this time, so that they are read in few batches.
    throttled_until: Instant,
    pacer: Option<Pacer>,
    /// The peer of each [`Event::Connected`] that the owner of a delegated lane has yet to see.
    unseen_connections: Vec<PeerId>,
    /// Whether sends only queue their frames.
    is_corked: bool,
    /// The list from which each connection's `key_status` is derived, and its version.
    key_list: Arc<KeyList>,
    key_list_version: u64,
    last_tick_at: Instant,
    round_trips_read_at: Instant,
    /// The time of the latest [`Self::record_progress`].
    progressed_at: Option<Instant>,
}

impl Lane {
    pub(crate) fn new(
        kind: LaneKind,
        poll: Poll,
        config: Arc<TransportConfig>,
        transport: Transport,
    ) -> Self {
        let (limits, now) = (*config.get_lane(kind), Instant::now());
        Self {
            kind,
            config,
            transport,
            poll,
            readiness: mio::Events::with_capacity(MAX_READINESS_EVENTS),
            connections: BTreeMap::new(),
            pending_dials: BTreeMap::new(),
            readable_peers: Vec::new(),
            peers_by_distance: Vec::new(),
            pending_events: Vec::new(),
            receiver: Receiver {
                buffer: vec![0; READ_BUFFER_BYTES].into(),
                arena: (kind == LaneKind::Consensus).then(MessageArena::default),
            },
            read_budget: ReadBudget::new(limits.byte_rate),
            grants_expired_at: now,
            throttled_until: now,
            pacer: Pacer::from_config(&limits),
            unseen_connections: Vec::new(),
            is_corked: false,
            key_list: Arc::default(),
            key_list_version: 0,
            last_tick_at: now,
            round_trips_read_at: now,
            progressed_at: None,
        }
    }

    /// Writes `message` to the socket at once, and queues what the socket does not take. On the
    /// sync lane, a missing connection is dialed and `message` is queued for it.
    ///
    /// Returns `false` if `peer` is not connected with a current key (on the sync lane: unknown or
    /// suspended), if `message` exceeds `max_message_bytes`, or if this call closed the connection.
    pub fn send(&mut self, peer: PeerId, message: &[u8]) -> bool {
        self.copy_message(message)
            .is_some_and(|message| self.send_encoded(peer, &message))
    }

    /// Like [`Self::send`], without copying `message`.
    pub fn send_encoded(&mut self, peer: PeerId, message: &EncodedMessage) -> bool {
        self.refresh_key_statuses();
        self.send_message_frame(peer, &message.0, Instant::now())
    }

    /// Sends `message` to every connected peer, in the order of [`Self::get_peers_by_distance`].
    pub fn broadcast(&mut self, message: &[u8]) {
        if let Some(message) = self.copy_message(message) {
            self.broadcast_encoded(&message);
        }
    }

    /// Like [`Self::broadcast`], without copying `message`.
    pub fn broadcast_encoded(&mut self, message: &EncodedMessage) {
        self.refresh_key_statuses();
        let now = Instant::now();
        // A failed send removes its peer from `peers_by_distance`.
        for peer in self.peers_by_distance.clone() {
            self.send_message_frame(peer, &message.0, now);
        }
    }

    /// Calls `send_messages`, and then writes what it sent to each peer in one piece, in the order of
    /// [`Self::get_peers_by_distance`].
    pub fn send_together(&mut self, send_messages: impl FnOnce(&mut Self)) {
        if self.is_corked {
            return send_messages(self);
        }
        for connection in self.connections.values() {
            prefetch_value(&**connection);
        }
        self.is_corked = true;
        send_messages(self);
        self.is_corked = false;
        for peer in self.peers_by_distance.clone() {
            self.flush_connection(peer);
        }
    }

    /// Lets the lane read `byte_count` more bytes of `peer`, which the owner expects or has found useful.
    /// Except on the sync lane, the grant expires after 0.5 to 1 s. On the batch lane, each 512 bytes also
    /// permit one message beyond `message_rate`.
    pub fn grant_bytes(&mut self, peer: PeerId, byte_count: usize) {
        self.refresh_key_statuses();
        self.read_budget.grant_bytes(peer, byte_count);
        let now = Instant::now();
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        if self.kind == LaneKind::Batch {
            connection.grant_messages(byte_count, now);
        }
        // A peer that uses up every grant at once keeps its small buffer.
        if !std::mem::take(&mut connection.is_throttled)
            || self.read_budget.get_debt_bytes(peer, now) < byte_count
        {
            connection
                .receive_buffer
                .record_grant(&connection.session.stream, byte_count, now);
        }
    }

    /// Declares that the owner has advanced, which makes old messages obsolete. From now on, each current
    /// connection is closed if more than `receive_buffer_bytes` wait in one direction, the oldest of them for
    /// `backlog_timeout`. Its replacement is exempt until the next call, so that messages which the owner
    /// needs in order to advance cross a link of any rate.
    pub fn record_progress(&mut self) {
        self.progressed_at = Some(Instant::now());
    }

    /// Replaces the configured `byte_rate.per_second`.
    pub fn set_read_rate(&mut self, bytes_per_s: u64) {
        self.read_budget.set_rate(bytes_per_s, Instant::now());
    }

    pub fn revoke_grants(&mut self, peer: PeerId) {
        self.read_budget.revoke_grants(peer);
    }

    /// Returns the peers whose connection has a retired key. The owner of the sync lane must restrict
    /// what it sends to them.
    pub fn list_retired_peers(&mut self) -> Vec<PeerId> {
        self.refresh_key_statuses();
        let connections = self.connections.iter();
        connections
            .filter(|(_, connection)| connection.key_status != KeyStatus::Current)
            .map(|(&peer, _)| peer)
            .collect()
    }

    pub fn is_connected(&self, peer: PeerId) -> bool {
        self.connections.contains_key(&peer)
    }

    fn prefetch_connection(&self, peer: PeerId) {
        if let Some(connection) = self.connections.get(&peer) {
            prefetch_value(&**connection);
        }
    }

    fn refresh_key_statuses(&mut self) {
        let shared = &self.transport.shared;
        let version = shared.key_list_version.load(Ordering::SeqCst);
        if std::mem::replace(&mut self.key_list_version, version) != version {
            self.key_list = shared.key_list.lock().clone();
            self.read_budget
                .set_peers(&self.key_list.list_ids(), Instant::now());
            for peer in self.peers_by_distance.clone() {
                let connection = self
                    .connections
                    .get_mut(&peer)
                    .expect("the peer is connected");
                match self.key_list.get_status(peer, &connection.session.peer_key) {
                    Some(status) => connection.key_status = status,
                    None => self.close_connection(peer, CloseReason::Revoked),
                }
            }
        }
    }

    /// Returns the connected peers by decreasing round trip. Peers at about equal distance are in
    /// an order that depends on the local ID, so that no peer is last for every sender.
    pub fn get_peers_by_distance(&self) -> &[PeerId] {
        &self.peers_by_distance
    }

    /// Returns the kernel's minimum round-trip time of the connection to `peer`.
    pub fn get_round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.connections.get(&peer)?.round_trip
    }

    /// Returns [`PeerDetails::min_round_trip`], which includes the path behind a TCP proxy.
    pub fn get_probe_round_trip(&self, peer: PeerId) -> Option<Duration> {
        let monitors = self.transport.shared.peer_monitors.lock();
        monitors.get(&peer)?.details.min_round_trip
    }

    /// Returns the protocol version negotiated on the connection to `peer`.
    pub fn get_protocol_version(&self, peer: PeerId) -> Option<u16> {
        Some(self.connections.get(&peer)?.session.protocol_version)
    }

    /// Returns the bytes that count against `max_queued_bytes`, which excludes socket buffers.
    pub fn get_queued_bytes(&self, peer: PeerId) -> usize {
        match self.connections.get(&peer) {
            Some(connection) => connection.queue.byte_count(),
            None => self
                .pending_dials
                .get(&peer)
                .map_or(0, |dial| dial.queue.byte_count()),
        }
    }

    /// Closes all lanes to `peer` and refuses it for `duration`, or longer if already suspended.
    /// A connection with a superseded key is only closed, because it does not speak for `peer`.
    pub fn suspend_peer(&mut self, peer: PeerId, duration: Duration) {
        let connection = self.connections.get(&peer);
        if connection.is_some_and(|connection| connection.key_status == KeyStatus::Superseded) {
            return self.close_connection(peer, CloseReason::Suspended);
        }
        let now = Instant::now();
        {
            let mut suspension_ends = self.transport.shared.suspension_ends.lock();
            suspension_ends.retain(|_, end| *end > now);
            let end = suspension_ends.entry(peer).or_insert(now);
            *end = (*end).max(now + duration.min(MAX_SUSPENSION));
        }
        self.transport
            .shared
            .send_command(Command::Disconnect(peer));
        self.close_connection(peer, CloseReason::Suspended);
    }

    pub fn waker(&self) -> Waker {
        self.transport.shared.get_lane(self.kind).waker.clone()
    }

    /// Drops the messages for `peer` until [`Self::unblock_sends`] has been called as often.
    pub(crate) fn block_sends(&mut self, peer: PeerId) {
        self.unseen_connections.push(peer);
    }

    pub(crate) fn unblock_sends(&mut self, peer: PeerId) {
        let peers = &mut self.unseen_connections;
        if let Some(index) = peers.iter().position(|&other| other == peer) {
            peers.swap_remove(index);
        }
    }

    fn copy_message(&self, message: &[u8]) -> Option<EncodedMessage> {
        self.encode_message(message.len(), |output| output.extend_from_slice(message))
    }

    /// Returns the message that `encode` appends to its argument, unless it exceeds `max_message_bytes`.
    /// `expected_bytes` is the initial capacity.
    pub fn encode_message(
        &self,
        expected_bytes: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Option<EncodedMessage> {
        let message = EncodedMessage(build_frame(expected_bytes, encode));
        let (length, limit) = (
            message.get_message_bytes(),
            self.config.get_lane(self.kind).max_message_bytes,
        );
        if length > limit {
            tracing::error!(lane = ?self.kind, "message length {length} exceeds max_message_bytes {limit}");
            return None;
        }
        Some(message)
    }

    fn send_message_frame(&mut self, peer: PeerId, frame: &Bytes, now: Instant) -> bool {
        let is_sync = self.kind == LaneKind::Sync;
        let Some(connection) = self.connections.get_mut(&peer) else {
            return is_sync && self.queue_for_dial(peer, frame, now);
        };
        connection.last_message_at = now;
        (is_sync || (connection.key_status == KeyStatus::Current && !connection.session.is_foreign))
            && !self.unseen_connections.contains(&peer)
            && self.send_frame(peer, frame, now)
    }

    fn send_frame(&mut self, peer: PeerId, frame: &Bytes, now: Instant) -> bool {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return false;
        };
        connection.last_sent_at = now;
        let queue = &mut connection.queue;
        if !queue.has_capacity(frame, self.config.get_lane(self.kind)) {
            self.close_connection(peer, CloseReason::QueueOverflow);
            return false;
        }
        queue.push_frame(frame.clone());
        self.is_corked || self.flush_connection(peer)
    }

    /// Writes the queue of `peer`, or leaves that to the pacer or to a later poll. Returns whether
    /// the connection is still open.
    fn flush_connection(&mut self, peer: PeerId) -> bool {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return false;
        };
        let is_paced = self
            .pacer
            .as_mut()
            .is_some_and(|pacer| pacer.take_queue(peer, connection));
        if is_paced || connection.is_write_blocked || connection.queue.byte_count() == 0 {
            return true;
        }
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        let result = connection.flush_queue(usize::MAX, counters);
        result
            .map_err(|error| self.close_connection(peer, error.into()))
            .is_ok()
    }

    fn queue_for_dial(&mut self, peer: PeerId, frame: &Bytes, now: Instant) -> bool {
        let shared = &self.transport.shared;
        if peer == self.config.local_id
            || shared.key_list.lock().get_keys(peer).is_empty()
            || shared.get_suspension_end(peer, now).is_some()
        {
            return false;
        }
        let dial = self.pending_dials.entry(peer).or_insert_with(|| {
            shared.send_command(Command::DialSync {
                peer,
                may_ask_peer: true,
            });
            PendingDial {
                queue: SendQueue::default(),
                started_at: now,
            }
        });
        if !dial.queue.has_capacity(frame, &self.config.sync) {
            self.close_connection(peer, CloseReason::QueueOverflow);
            return false;
        }
        dial.queue.push_frame(frame.clone());
        true
    }

    /// Drops the connection or pending dial to `peer`, if there is one, and reports it.
    fn close_connection(&mut self, peer: PeerId, reason: CloseReason) {
        let shared = &self.transport.shared;
        let counters = &shared.get_lane(self.kind).counters;
        let mut is_reported = true;
        if let Some(connection) = self.connections.remove(&peer) {
            is_reported = self.kind == LaneKind::Sync || !connection.session.is_foreign;
            self.readable_peers.retain(|&other| other != peer);
            self.peers_by_distance.retain(|&other| other != peer);
            counters.connected_peers.set(self.connections.len());
            if self.kind == LaneKind::Consensus {
                shared.peer_monitors.lock().remove(&peer);
            }
            shared.send_command(Command::Closed {
                peer,
                lane: self.kind,
                session_id: connection.session.id,
                is_peer_silent: matches!(reason, CloseReason::Silent),
            });
        } else if self.pending_dials.remove(&peer).is_none() {
            return;
        }
        if matches!(
            reason,
            CloseReason::QueueOverflow | CloseReason::BufferOverflow | CloseReason::BacklogTimeout
        ) {
            counters.queue_overflows.add(1);
        }
        tracing::debug!(%peer, lane = ?self.kind, %reason, "connection closed");
        self.pending_events
            .extend(is_reported.then_some(Event::Disconnected(peer)));
    }
}
