//! `Lane::poll`: socket readiness, fair reads, connection handover and timers.

use std::cmp::Reverse;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Interest, Token};

use super::{CloseReason, Event, Lane};
use crate::PeerId;
use crate::config::LaneKind;
use crate::connection::Connection;
use crate::frame::PING_FRAME;
use crate::shared::{Session, WAKER_TOKEN};
use crate::socket::get_minimum_round_trip;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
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
    /// Each call reads at most 64 KiB from each peer once there is an event to return. The
    /// operating system rounds `timeout` up to a millisecond.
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
            let is_woken = self.handle_readiness(now);
            self.read_sockets(now);
            if is_woken {
                self.apply_updates(now);
            }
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
        let has_timers = match self.kind {
            LaneKind::Consensus => true,
            LaneKind::Batch => false,
            LaneKind::Sync => !self.connections.is_empty() || !self.pending_dials.is_empty(),
        };
        self.last_tick_at
            + if has_timers {
                TICK_INTERVAL
            } else {
                ROUND_TRIP_REFRESH_INTERVAL
            }
    }

    fn get_wakeup_time(&self, deadline: Option<Instant>, now: Instant) -> Instant {
        if !self.pending_events.is_empty() {
            return now;
        }
        let read_times = self
            .readable_peers
            .iter()
            .map(|peer| self.connections[peer].throttled_until);
        read_times
            .chain(deadline)
            .fold(self.get_tick_time(), Instant::min)
    }

    /// Records readable sockets and flushes writable ones. Returns whether the waker was called.
    fn handle_readiness(&mut self, now: Instant) -> bool {
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        let mut is_woken = false;
        let mut failures = Vec::new();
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
                && let Err(error) = connection.flush_queue(&mut self.write_buffer, counters, now)
            {
                failures.push((peer, error.into()));
            }
        }
        self.close_connections(failures);
        is_woken
    }

    /// Reads once from each readable socket that is within its rate limits.
    fn read_sockets(&mut self, now: Instant) {
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        let mut failures = Vec::new();
        self.readable_peers.retain(|&peer| {
            let Some(connection) = self.connections.get_mut(&peer) else {
                return false;
            };
            let mut deliver = |message| self.pending_events.push(Event::Message(peer, message));
            if connection.throttled_until <= now
                && let Err(error) = connection.read_messages(
                    &mut self.read_buffer,
                    self.arena.as_mut(),
                    counters,
                    now,
                    &mut deliver,
                )
            {
                failures.push((peer, error.into()));
            }
            connection.is_readable
        });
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
        let counters = &self.transport.shared.get_lane(self.kind).counters;
        counters.connected_peers.set(self.connections.len() + 1);
        let queue = self
            .pending_dials
            .remove(&peer)
            .map(|dial| dial.queue)
            .unwrap_or_default();
        let connection = Connection::new(session, queue, self.config.get_lane(self.kind), now);
        let connection = self.connections.entry(peer).or_insert(Box::new(connection));
        self.peers_by_distance.push(peer);
        self.pending_events.push(Event::Connected(peer));

        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(
            &mut connection.session.stream,
            Token(peer.0 as usize),
            interest,
        )?;
        connection.flush_queue(&mut self.write_buffer, counters, now)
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

    fn run_timers(&mut self, now: Instant) {
        let elapsed = (now - self.last_tick_at).min(MAX_SILENCE_PER_TICK);
        self.last_tick_at = now;
        let config = &self.config;
        let (mut expired, mut peers_to_ping) = (Vec::new(), Vec::new());
        for (&peer, connection) in &mut self.connections {
            if !connection.is_readable {
                connection.silence += elapsed;
            }
            let since_last_send = now.saturating_duration_since(connection.last_sent_at);
            match self.kind {
                LaneKind::Consensus if connection.silence >= config.silence_timeout => {
                    expired.push((peer, CloseReason::Silent));
                }
                LaneKind::Consensus if since_last_send >= config.ping_interval => {
                    peers_to_ping.push(peer)
                }
                LaneKind::Sync
                    if connection.silence.min(since_last_send) >= config.sync_idle_timeout =>
                {
                    expired.push((peer, CloseReason::Idle));
                }
                _ => {}
            }
        }
        for (&peer, dial) in &self.pending_dials {
            if now - dial.started_at >= config.sync_dial_timeout {
                expired.push((peer, CloseReason::DialTimeout));
            }
        }
        self.close_connections(expired);
        for peer in peers_to_ping {
            // Queued data reaches the peer before a ping could.
            if self.get_queued_bytes(peer) == 0 {
                self.send_frame(peer, &Bytes::from_static(&PING_FRAME), now);
            }
        }
        if self.kind == LaneKind::Consensus {
            *self.transport.shared.consensus_polled_at.lock() = now;
        }
        if now - self.round_trips_read_at >= ROUND_TRIP_REFRESH_INTERVAL {
            self.round_trips_read_at = now;
            for connection in self.connections.values_mut() {
                connection.round_trip = get_minimum_round_trip(&connection.session.stream);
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
}
