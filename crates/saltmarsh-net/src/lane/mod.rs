//! A lane: one connection per peer, driven by the thread that owns it.
//!
//! For each peer, `Connected` and `Disconnected` alternate, and messages appear only between them.
//! The one exception is the sync lane's `Disconnected` for messages that never got a connection.

mod event_loop;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Poll;
use saltmarsh_crypto::prefetch::prefetch_value;

use crate::config::LaneKind;
use crate::connection::{Connection, SendQueue};
use crate::frame::{MessageArena, encode_frame};
use crate::shared::Command;
use crate::{PeerId, Transport, TransportConfig, Waker};

/// The most that one peer's socket yields per poll.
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
}

#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the send queue exceeded max_queued_bytes")]
    QueueOverflow,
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
    read_buffer: Box<[u8]>,
    /// Only on the consensus lane, whose receiver bounds the number of messages that it retains.
    /// The receivers of the other lanes bound their total length.
    arena: Option<MessageArena>,
    write_buffer: Vec<u8>,
    last_tick_at: Instant,
    round_trips_read_at: Instant,
}

impl Lane {
    pub(crate) fn new(
        kind: LaneKind,
        poll: Poll,
        config: Arc<TransportConfig>,
        transport: Transport,
    ) -> Self {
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
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            arena: (kind == LaneKind::Consensus).then(MessageArena::default),
            write_buffer: Vec::new(),
            last_tick_at: Instant::now(),
            round_trips_read_at: Instant::now(),
        }
    }

    /// Writes `message` to the socket at once, and queues what the socket does not take. On the
    /// sync lane, a missing connection is dialed and `message` is queued for it.
    ///
    /// Returns `false` if `peer` is not connected (on the sync lane: unknown or suspended), if
    /// `message` exceeds `max_message_bytes`, or if this call closed the connection.
    pub fn send(&mut self, peer: PeerId, message: &[u8]) -> bool {
        self.encode_message(message)
            .is_some_and(|frame| self.send_frame(peer, &frame, Instant::now()))
    }

    /// Sends `message` to every connected peer, in the order of [`Self::get_peers_by_distance`].
    pub fn broadcast(&mut self, message: &[u8]) {
        let Some(frame) = self.encode_message(message) else {
            return;
        };
        let now = Instant::now();
        // A failed send removes its peer from `peers_by_distance`.
        let peers = self.peers_by_distance.clone();
        for (index, &peer) in peers.iter().enumerate() {
            // These loads overlap with the system call for `peer`.
            if let Some(&[next_peer, later_peer]) = peers[index + 1..].first_chunk() {
                self.prefetch_connection(later_peer);
                if let Some(connection) = self.connections.get(&next_peer) {
                    connection.session.sending_key.prefetch_key();
                }
            }
            self.send_frame(peer, &frame, now);
        }
    }

    fn prefetch_connection(&self, peer: PeerId) {
        if let Some(connection) = self.connections.get(&peer) {
            prefetch_value::<Connection>(connection);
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
    pub fn suspend_peer(&mut self, peer: PeerId, duration: Duration) {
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

    fn encode_message(&self, message: &[u8]) -> Option<Bytes> {
        let (length, limit) = (
            message.len(),
            self.config.get_lane(self.kind).max_message_bytes,
        );
        if length > limit {
            tracing::error!(lane = ?self.kind, "message length {length} exceeds max_message_bytes {limit}");
            return None;
        }
        Some(encode_frame(message))
    }

    fn send_frame(&mut self, peer: PeerId, frame: &Bytes, now: Instant) -> bool {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return self.kind == LaneKind::Sync && self.queue_for_dial(peer, frame, now);
        };
        let result = if connection
            .queue
            .has_capacity(frame, self.config.get_lane(self.kind))
        {
            let counters = &self.transport.shared.get_lane(self.kind).counters;
            connection
                .send_frame(frame, &mut self.write_buffer, counters, now)
                .map_err(CloseReason::Io)
        } else {
            Err(CloseReason::QueueOverflow)
        };
        result
            .map_err(|reason| self.close_connection(peer, reason))
            .is_ok()
    }

    fn queue_for_dial(&mut self, peer: PeerId, frame: &Bytes, now: Instant) -> bool {
        let shared = &self.transport.shared;
        if !shared.listed_peers.lock().contains(&peer)
            || shared.get_suspension_end(peer, now).is_some()
        {
            return false;
        }
        let dial = self.pending_dials.entry(peer).or_insert_with(|| {
            shared.send_command(Command::DialSync(peer));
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
        if let Some(connection) = self.connections.remove(&peer) {
            self.readable_peers.retain(|&other| other != peer);
            self.peers_by_distance.retain(|&other| other != peer);
            counters.connected_peers.set(self.connections.len());
            shared.send_command(Command::Closed {
                peer,
                lane: self.kind,
                session_id: connection.session.id,
                is_peer_silent: matches!(reason, CloseReason::Silent),
            });
        } else if self.pending_dials.remove(&peer).is_none() {
            return;
        }
        if matches!(reason, CloseReason::QueueOverflow) {
            counters.queue_overflows.add(1);
        }
        tracing::debug!(%peer, lane = ?self.kind, %reason, "connection closed");
        self.pending_events.push(Event::Disconnected(peer));
    }
}
