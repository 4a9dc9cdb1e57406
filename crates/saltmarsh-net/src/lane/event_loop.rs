//! `Lane::poll`: socket readiness, fair reads, connection handover and timers.

use std::cmp::Reverse;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Interest, Token};

use super::{CloseReason, Event, Lane};
use crate::PeerId;
use crate::config::LaneKind;
use crate::congestion::update_algorithm;
use crate::connection::Connection;
use crate::control::Control;
use crate::frame::Frame;
use crate::key_list::KeyStatus;
use crate::read_budget::{MIN_GRANT_LIFETIME, THROTTLE_DURATION};
use crate::shared::Session;
use crate::socket::{discard_on_close, get_minimum_round_trip};
use crate::waker::WAKER_TOKEN;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const BATCH_TICK_INTERVAL: Duration = Duration::from_secs(1);
/// One poll reads this much of a peer's granted bytes, so that a vote does not wait behind a shard for many steps.
const MAX_GRANTED_READ_BYTES: usize = 2 << 20;
/// The most silence that one tick adds. Time during which this process was paused, starved of CPU
/// or not polling is therefore not held against peers.
const MAX_SILENCE_PER_TICK: Duration = Duration::from_millis(300);
const ROUND_TRIP_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// Round trips that round to the same multiple of this count as equal.
const DISTANCE_RESOLUTION_MS: u128 = 10;

impl Lane {
    /// Waits until there are events, the waker is called or `timeout` elapses, and appends the
    /// events to `events`. It may return early without any. It also writes queued data and pings.
    ///
    /// Once there is an event to return, a call reads at most 64 KiB from each peer, or 2 MiB of granted
    /// bytes. The operating system rounds `timeout` up to a millisecond.
    pub fn poll(&mut self, timeout: Option<Duration>, events: &mut Vec<Event>) {
        let mut now = Instant::now();
        let deadline = timeout.and_then(|timeout| now.checked_add(timeout));
        loop {
            let wait = self
                .get_wakeup_time(deadline, now)
                .saturating_duration_since(now);
            if let Err(error) = self.poll.poll(&mut self.readiness, Some(wait)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "poll failed: {error}");
            }
            now = Instant::now();
            self.refresh_key_statuses();
            let is_woken = self.handle_readiness();
            self.read_sockets(now);
            if is_woken {
                self.apply_updates(now);
                if self.kind == LaneKind::Consensus {
                    self.send_requested_controls(now);
                }
            }
            self.write_paced_data(now);
            if now >= self.get_tick_time() {
                self.run_timers(now);
            }
            if is_woken
                || !self.pending_events.is_empty()
                || deadline.is_some_and(|deadline| now >= deadline)
            {
                events.append(&mut self.pending_events);
                return;
            }
        }
    }

    fn get_tick_time(&self) -> Instant {
        self.last_tick_at
            + match self.kind {
                LaneKind::Batch => BATCH_TICK_INTERVAL,
                LaneKind::Sync if self.connections.is_empty() && self.pending_dials.is_empty() => {
                    ROUND_TRIP_REFRESH_INTERVAL
                }
                _ => TICK_INTERVAL,
            }
    }

    fn get_wakeup_time(&self, deadline: Option<Instant>, now: Instant) -> Instant {
        if !self.pending_events.is_empty() {
            return now;
        }
        let read_times =
            self.readable_peers
                .iter()
                .map(|peer| match self.connections[peer].is_throttled {
                    true => self.throttled_until,
                    false => now,
                });
        read_times
            .chain(self.get_paced_write_time(now))
            .chain(deadline)
            .fold(self.get_tick_time(), Instant::min)
    }

    /// Records readable sockets and flushes writable ones. Returns whether the waker was called.
    fn handle_readiness(&mut self) -> bool {
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        let mut is_woken = false;
        let mut failures = Vec::new();
        // The pacer writes the queues of a paced lane.
        let max_write_bytes = self.pacer.as_ref().map_or(usize::MAX, |_| 0);
        for event in &self.readiness {
            self.prefetch_connection(PeerId(event.token().0 as u32));
        }
        for event in &self.readiness {
            if event.token() == WAKER_TOKEN {
                is_woken = true;
                continue;
            }
            let peer = PeerId(event.token().0 as u32);
            let Some(connection) = self.connections.get_mut(&peer) else {
                continue;
            };
            connection.is_read_closed |= event.is_read_closed() || event.is_error();
            if (event.is_readable() || connection.is_read_closed) && !connection.is_readable {
                connection.is_readable = true;
                self.readable_peers.push(peer);
            }
            if event.is_writable()
                && connection.is_write_blocked
                && let Err(error) = connection.flush_queue(max_write_bytes, counters)
            {
                failures.push((peer, error.into()));
            }
        }
        self.close_connections(failures);
        is_woken
    }

    /// Reads each readable socket that is within its rate limits: once, or while its grants last. A socket that remains
    /// readable moves behind the throttled ones, so that they take turns on `byte_rate`.
    fn read_sockets(&mut self, now: Instant) {
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        let (mut failures, mut controls, mut read_peers) = (Vec::new(), Vec::new(), Vec::new());
        let is_throttle_over = now >= self.throttled_until;
        let (mut waiting_peers, mut penalized_peers) = (Vec::new(), Vec::new());
        self.readable_peers.retain(|&peer| {
            let Some(connection) = self.connections.get_mut(&peer) else {
                return false;
            };
            let max_bytes =
                match (is_throttle_over || !connection.is_throttled) && connection.may_read(now) {
                    true => self.read_budget.get_read_limit(peer, now),
                    false => 0,
                };
            // A peer that is served in every turn keeps its buffer.
            let is_turn_missed = is_throttle_over && connection.is_throttled;
            connection.is_throttled = max_bytes == 0;
            if connection.is_throttled {
                if is_turn_missed {
                    match connection.may_read(now) {
                        true => waiting_peers.push(peer),
                        false => penalized_peers.push(peer),
                    }
                }
                if is_throttle_over {
                    self.throttled_until = now + THROTTLE_DURATION;
                }
                return true;
            }
            let is_foreign = connection.session.is_foreign;
            let is_muted = self.kind != LaneKind::Sync
                && (is_foreign || connection.key_status == KeyStatus::Superseded);
            let mut deliver = |frame| match frame {
                Frame::Control(Control::Ping) => {}
                Frame::Control(control) => controls.push((peer, control)),
                Frame::Message(_) if is_muted => {}
                Frame::Message(message) if is_foreign => self
                    .pending_events
                    .push(Event::ForeignMessage(peer, message)),
                Frame::Message(message) => self.pending_events.push(Event::Message(peer, message)),
            };
            let (mut max_bytes, mut total_bytes) = (max_bytes, 0);
            while max_bytes > 0 && connection.is_readable && connection.may_read(now) {
                let receiver = &mut self.receiver;
                match connection.read_frames(receiver, max_bytes, counters, now, &mut deliver) {
                    Ok(byte_count) => {
                        self.read_budget.charge_bytes(peer, byte_count, now);
                        total_bytes += byte_count;
                    }
                    Err(error) => {
                        failures.push((peer, error.into()));
                        break;
                    }
                }
                let granted_bytes = self.read_budget.get_granted_bytes(peer);
                max_bytes = granted_bytes.min(MAX_GRANTED_READ_BYTES.saturating_sub(total_bytes));
            }
            read_peers.extend(connection.is_readable.then_some(peer));
            false
        });
        self.readable_peers.append(&mut read_peers);
        // Smaller windows would keep a validator behind once it is.
        if self.kind != LaneKind::Consensus || !self.read_budget.grant_backlog(&waiting_peers) {
            penalized_peers.append(&mut waiting_peers);
        }
        for peer in penalized_peers {
            tracing::trace!(%peer, lane = ?self.kind, "throttling a peer");
            if let Some(connection) = self.connections.get_mut(&peer) {
                let stream = &connection.session.stream;
                connection.receive_buffer.reset_size(stream);
            }
        }
        if self.kind != LaneKind::Sync && now >= self.grants_expired_at + MIN_GRANT_LIFETIME {
            self.grants_expired_at = now;
            self.read_budget.expire_grants();
        }
        for (peer, control) in controls {
            self.handle_control(peer, control, now);
        }
        self.close_connections(failures);
    }

    fn close_connections(&mut self, failures: Vec<(PeerId, CloseReason)>) {
        for (peer, reason) in failures {
            self.close_connection(peer, reason);
        }
    }

    fn apply_updates(&mut self, now: Instant) {
        let updates =
            std::mem::take(&mut *self.transport.shared.get_lane(self.kind).updates.lock());
        if updates.is_empty() {
            return;
        }
        self.refresh_key_statuses();
        for (peer, session) in updates {
            if self.connections.contains_key(&peer) {
                self.close_connection(peer, CloseReason::Revoked);
            }
            if let Some(session) = session
                && let Err(reason) = self.install_session(peer, *session, now)
            {
                self.close_connection(peer, reason.into());
            }
        }
        self.sort_peers();
    }

    fn install_session(&mut self, peer: PeerId, session: Session, now: Instant) -> io::Result<()> {
        let Some(key_status) = self.key_list.get_status(peer, &session.peer_key) else {
            // The connector has been told to remove this key too.
            return Ok(());
        };
        let peer_count = self.key_list.count_ids();
        update_algorithm(&session.stream, self.kind, peer_count, &self.config);
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        counters.connected_peers.set(self.connections.len() + 1);
        let queue = self
            .pending_dials
            .remove(&peer)
            .map(|dial| dial.queue)
            .unwrap_or_default();
        let connection = Connection::new(
            session,
            key_status,
            queue,
            self.config.get_lane(self.kind),
            now,
        );
        let connection = self.connections.entry(peer).or_insert(Box::new(connection));
        // A request's grant precedes the dial of its connection.
        let granted_bytes = self.read_budget.get_granted_bytes(peer);
        connection
            .receive_buffer
            .record_grant(&connection.session.stream, granted_bytes, now);
        self.peers_by_distance.push(peer);
        self.readable_peers.push(peer);
        if self.kind == LaneKind::Sync || !connection.session.is_foreign {
            self.pending_events.push(Event::Connected(peer));
        }

        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(
            &mut connection.session.stream,
            Token(peer.0 as usize),
            interest,
        )?;
        self.flush_connection(peer);
        if self.kind == LaneKind::Consensus {
            self.send_greeting(peer, now);
        }
        Ok(())
    }

    fn sort_peers(&mut self) {
        self.peers_by_distance.sort_by_cached_key(|peer| {
            get_distance_key(
                self.config.local_id,
                *peer,
                self.connections[peer].round_trip.unwrap_or_default(),
            )
        });
    }

    fn enforce_buffer_limit(&mut self) {
        loop {
            let sizes = self
                .connections
                .iter()
                .map(|(&peer, connection)| (connection.get_buffered_bytes(), peer));
            let total_bytes: usize = sizes.clone().map(|size| size.0).sum();
            match sizes.max() {
                Some((_, peer))
                    if total_bytes > self.config.get_lane(self.kind).max_buffered_bytes =>
                {
                    self.close_connection(peer, CloseReason::BufferOverflow)
                }
                _ => return,
            }
        }
    }

    fn run_timers(&mut self, now: Instant) {
        let elapsed = (now - self.last_tick_at).min(MAX_SILENCE_PER_TICK);
        self.last_tick_at = now;
        let config = &self.config;
        let is_consensus = self.kind == LaneKind::Consensus;
        let ping_interval = if is_consensus {
            config.ping_interval
        } else {
            config.keepalive_interval
        };
        let min_backlog_bytes = config.get_lane(self.kind).receive_buffer_bytes;
        let (mut expired, mut peers_to_ping, mut peers_to_probe) =
            (Vec::new(), Vec::new(), Vec::new());
        for (&peer, connection) in &mut self.connections {
            connection
                .receive_buffer
                .expire_size(&connection.session.stream, now);
            if self.kind != LaneKind::Sync && config.congestion_control.is_none() {
                let stream = &connection.session.stream;
                connection.bbr_restarter.restart_if_due(stream, now);
            }
            if !connection.is_readable {
                connection.silence += elapsed;
            }
            let is_idle = now >= connection.last_message_at + config.sync_idle_timeout
                && connection.get_buffered_bytes() == 0;
            let has_obsolete_backlog = self.progressed_at >= Some(connection.established_at)
                && connection.measure_backlog_age(min_backlog_bytes, now) >= config.backlog_timeout;
            if is_consensus && connection.silence >= config.silence_timeout {
                expired.push((peer, CloseReason::Silent));
            } else if has_obsolete_backlog {
                let result = discard_on_close(&connection.session.stream);
                expired.push((
                    peer,
                    result.map_or_else(CloseReason::Io, |()| CloseReason::BacklogTimeout),
                ));
            } else if self.kind == LaneKind::Sync && is_idle {
                expired.push((peer, CloseReason::Idle));
            } else if is_consensus && now >= connection.probe_state.due_at {
                peers_to_probe.push(peer);
            } else if now >= connection.last_sent_at + ping_interval
                // Queued data reaches the peer before a ping could.
                && connection.queue.byte_count() == 0
            {
                peers_to_ping.push((
                    peer,
                    is_consensus
                        && connection.key_status != KeyStatus::Current
                        && !connection.session.is_foreign,
                ));
            }
        }
        for (&peer, dial) in &self.pending_dials {
            if now - dial.started_at >= config.sync_dial_timeout {
                expired.push((peer, CloseReason::DialTimeout));
            }
        }
        self.close_connections(expired);
        self.enforce_buffer_limit();
        for peer in peers_to_probe {
            self.send_probe(peer);
        }
        let notice = self.transport.shared.retirement_notice.lock().clone();
        let ping = Control::Ping.encode_frame();
        for (peer, needs_notice) in peers_to_ping {
            let frame = notice.as_ref().filter(|_| needs_notice).unwrap_or(&ping);
            self.send_frame(peer, frame, now);
        }
        if is_consensus {
            *self.transport.shared.consensus_polled_at.lock() = now;
        }
        if now - self.round_trips_read_at >= ROUND_TRIP_REFRESH_INTERVAL {
            self.round_trips_read_at = now;
            let peer_count = self.key_list.count_ids();
            for connection in self.connections.values_mut() {
                let stream = &connection.session.stream;
                connection.round_trip = get_minimum_round_trip(stream);
                update_algorithm(stream, self.kind, peer_count, &self.config);
            }
            self.sort_peers();
        }
    }
}

fn get_distance_key(local_id: PeerId, peer: PeerId, round_trip: Duration) -> (Reverse<u128>, u64) {
    let distance = (round_trip.as_millis() + DISTANCE_RESOLUTION_MS / 2) / DISTANCE_RESOLUTION_MS;
    (
        Reverse(distance),
        BuildHasherDefault::<DefaultHasher>::new().hash_one((local_id, peer)),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_peers_are_first_and_equal_distances_are_ordered_per_sender() {
        let sort_peers = |local_id| {
            let mut peers: Vec<u32> = (0..30).collect();
            peers.sort_by_key(|&peer| {
                let round_trip = Duration::from_micros((peer / 10 * 80_000 + peer * 50).into());
                get_distance_key(PeerId(local_id), PeerId(peer), round_trip)
            });
            assert!(peers.is_sorted_by_key(|peer| Reverse(peer / 10)));
            peers
        };
        assert_ne!(sort_peers(100), sort_peers(101));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn only_consensus_connections_of_large_networks_use_cubic() {
        use socket2::{Domain, SockRef, Socket, Type};

        use crate::{Peer, TransportConfig, TransportKey, start_transport};

        for (peer_count, consensus_algorithm) in [(4, "bbr"), (151, "cubic")] {
            let keys = Vec::from_iter((0..peer_count).map(|_| TransportKey::generate()));
            // It refuses connections, and reserves its port for the listener of peer 0.
            let reservation = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            let any_port = std::net::SocketAddr::from(([127, 0, 0, 1], 0));
            reservation.set_reuse_address(true).unwrap();
            reservation.bind(&any_port.into()).unwrap();
            let address = reservation.local_addr().unwrap().as_socket().unwrap();
            let peers = Vec::from_iter((0..).zip(&keys).map(|(id, key)| Peer {
                id: PeerId(id),
                address: address.to_string(),
                public_key: key.public_key().to_vec(),
                is_retired: id > 1,
            }));
            let mut nodes = [(0, address), (1, any_port)].map(|(id, address)| {
                let key = keys[id as usize].clone();
                let config = TransportConfig::new(address, [7; 32], PeerId(id), key, peers.clone());
                let lanes = start_transport(config).unwrap().1;
                [(lanes.consensus, consensus_algorithm), (lanes.batch, "bbr")]
            });
            let lanes = nodes.as_flattened_mut();
            let deadline = Instant::now() + Duration::from_secs(60);
            while lanes.iter().any(|(lane, _)| lane.connections.is_empty()) {
                assert!(Instant::now() < deadline, "the peers did not connect");
                for (lane, _) in lanes.iter_mut() {
                    lane.poll(Some(Duration::from_millis(1)), &mut Vec::new());
                }
            }
            for (lane, algorithm) in lanes {
                // The process may lack the permission for either algorithm.
                let expected = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
                for name in ["bbr", algorithm] {
                    let _ = expected.set_tcp_congestion(name.as_bytes());
                }
                let stream = &lane.connections.values().next().unwrap().session.stream;
                assert_eq!(
                    SockRef::from(stream).tcp_congestion().unwrap(),
                    expected.tcp_congestion().unwrap()
                );
            }
        }
    }
}
