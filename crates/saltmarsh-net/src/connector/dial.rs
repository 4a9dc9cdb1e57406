//! Decides when and where to dial.
//!
//! The decision depends only on a link's current state and is re-evaluated by every timer run, so
//! no sequence of failures can stop a peer from being dialed. Only the consensus link probes an
//! unreachable peer; the batch link follows once the peer accepts a TCP connection.

use std::time::{Duration, Instant};

use mio::Token;
use saltmarsh_types::TokenBucket;

use super::handshake::{Failure, Origin, Stage};
use super::hello::{Hello, list_offers};
use super::tls;
use super::{Connector, LinkSession, PeerState};
use crate::config::LaneKind;
use crate::key_list::KeyStatus;
use crate::shared::ControlRequest;
use crate::{PeerId, RateLimit, socket};

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// An unanswered connect is overlapped with another after this long. The kernel would retransmit
/// the SYN only after a second or more.
const CONNECT_INTERVAL: Duration = Duration::from_millis(400);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Above this many peers, the dial timers grow in proportion. At a fixed rate per peer, the dials
/// of a large mesh saturate a machine's network until none of them completes in time.
const MAX_FAST_DIAL_PEERS: usize = 160;
/// Each peer above [`MAX_FAST_DIAL_PEERS`] lengthens the period over which first dials are spread.
const DIAL_SPREAD_PER_PEER: Duration = Duration::from_millis(14);
/// Authenticated connections per link, in either direction.
const RECONNECT_RATE: RateLimit = RateLimit {
    per_second: 2,
    burst: 8,
};

/// The connector's state for one lane of one peer.
pub(super) struct Link {
    pub session: Option<LinkSession>,
    /// Outgoing attempts, oldest first: up to two TCP connects, or one TLS handshake.
    pub attempts: Vec<Token>,
    /// When the outgoing TLS handshake started, if there is one.
    pub handshake_started_at: Option<Instant>,
    /// For current keys and for retired ones, which therefore cannot exhaust the former's.
    reconnect_buckets: [TokenBucket<Instant>; 2],
    attempt_count: u32,
    next_dial_at: Instant,
    /// When the sync lane asked for a connection that it has not received yet.
    pub requested_at: Option<Instant>,
    /// Whether the peer is to be asked to dial if the first attempt does not get through.
    may_ask_peer: bool,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            session: None,
            attempts: Vec::new(),
            handshake_started_at: None,
            reconnect_buckets: [(); 2].map(|()| TokenBucket::new(RECONNECT_RATE)),
            attempt_count: 0,
            next_dial_at: now,
            requested_at: None,
            may_ask_peer: false,
        }
    }

    pub fn reset_backoff(&mut self, now: Instant) {
        self.attempt_count = 0;
        self.next_dial_at = now;
    }

    /// Delays the next dial after a failure, and returns its time.
    pub fn apply_backoff(&mut self, now: Instant) -> Instant {
        let factor = 2u32.saturating_pow(self.attempt_count.saturating_sub(1));
        self.next_dial_at = now + MIN_BACKOFF.saturating_mul(factor).min(MAX_BACKOFF);
        self.next_dial_at
    }

    pub fn get_reconnect_bucket(&self, status: KeyStatus) -> &TokenBucket<Instant> {
        &self.reconnect_buckets[usize::from(status != KeyStatus::Current)]
    }

    pub fn count_reconnect(&mut self, status: KeyStatus, now: Instant) {
        self.reconnect_buckets[usize::from(status != KeyStatus::Current)].consume_tokens(1, now);
    }

    fn is_active(&self) -> bool {
        self.session.is_some() || self.handshake_started_at.is_some()
    }
}

impl Connector {
    pub(super) fn request_sync_connection(
        &mut self,
        peer: PeerId,
        may_ask_peer: bool,
        now: Instant,
    ) {
        if let Some(link) = self.get_link(peer, LaneKind::Sync) {
            link.requested_at = Some(now);
            link.may_ask_peer |= may_ask_peer;
            self.dial_peer(peer, now);
        }
    }

    /// Dials each link of `peer` that needs a connection, or schedules the timers for it.
    pub(super) fn dial_peer(&mut self, peer: PeerId, now: Instant) {
        for lane in LaneKind::ALL {
            if self
                .get_dial_time(peer, lane, now)
                .is_some_and(|time| time <= now)
            {
                self.start_attempt(peer, lane, now);
            }
            if let Some(time) = self.get_dial_time(peer, lane, now) {
                self.schedule_timers(time);
            }
        }
    }

    /// Lengthens a dial timer in proportion to the number of peers.
    pub(super) fn scale_dial_timer(&self, duration: Duration) -> Duration {
        scale_duration(duration, self.peers.len())
    }

    /// Returns `None` if the link needs no new attempt.
    fn get_dial_time(&self, peer: PeerId, lane: LaneKind, now: Instant) -> Option<Instant> {
        let has_address =
            |state: &&PeerState| state.addresses.iter().any(|address| !address.is_empty());
        let links = &self.peers.get(&peer).filter(has_address)?.links;
        let link = &links[lane as usize];
        let is_required = match lane {
            LaneKind::Consensus => true,
            LaneKind::Batch => links[LaneKind::Consensus as usize].is_active(),
            LaneKind::Sync => link
                .requested_at
                .is_some_and(|time| now - time < self.config.sync_dial_timeout),
        };
        let needs_dial = match &link.session {
            Some(session) => lane != LaneKind::Sync && self.is_outdated(peer, session),
            None => is_required,
        };
        if !needs_dial || link.handshake_started_at.is_some() {
            return None;
        }
        let &(_, key_status) = self.key_list.get_keys(peer).first()?;
        let delays = [
            link.get_reconnect_bucket(key_status)
                .get_refill_time(1, now),
            self.shared.get_suspension_end(peer, now),
            (lane == LaneKind::Consensus && link.attempt_count == 0).then(|| {
                link.next_dial_at
                    + compute_first_dial_delay(self.config.local_id, peer, self.peers.len())
            }),
        ];
        Some(
            delays
                .into_iter()
                .flatten()
                .fold(link.next_dial_at, Instant::max),
        )
    }

    fn start_attempt(&mut self, peer: PeerId, lane: LaneKind, now: Instant) {
        let connect_interval = self.scale_dial_timer(CONNECT_INTERVAL);
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        let addresses: Vec<_> = state
            .addresses
            .iter()
            .flat_map(|name| self.resolver.get_addresses(name, now))
            .collect();
        self.reservations.set_address(
            peer,
            addresses
                .get(state.reachable_address_index)
                .or(addresses.first()),
        );
        let link = &mut state.links[lane as usize];
        if link.attempt_count > 0 && std::mem::take(&mut link.may_ask_peer) {
            self.shared.request_control(peer, ControlRequest::DialSync);
        }
        let address_index = match link.attempt_count {
            0 => state.reachable_address_index,
            count => count as usize,
        } % addresses.len().max(1);
        link.attempt_count = link.attempt_count.wrapping_add(1);
        link.apply_backoff(now);
        let Some(&address) = addresses.get(address_index) else {
            return;
        };
        match socket::start_connect(address, &self.config) {
            Ok(stream) => {
                link.next_dial_at = now + connect_interval;
                // The oldest attempt continues, for round trips above `CONNECT_INTERVAL`.
                if let Some(&superseded) = link.attempts.get(1) {
                    self.remove_handshake(superseded);
                }
                let origin = Origin::Dialed {
                    peer,
                    lane,
                    address_index,
                };
                let token = self.add_handshake(
                    stream,
                    address,
                    origin,
                    Stage::Connecting,
                    now + self.scale_dial_timer(CONNECT_TIMEOUT),
                );
                if let Some(link) = self.get_link(peer, lane) {
                    link.attempts.extend(token);
                }
            }
            Err(error) => tracing::debug!(%peer, %address, ?error, "cannot dial"),
        }
    }

    /// Makes the connected attempt `token` the only one of its link, and creates its ClientHello.
    pub(super) fn start_client_handshake(
        &mut self,
        token: Token,
        peer: PeerId,
        lane: LaneKind,
        address_index: usize,
    ) -> Result<rustls::Connection, Failure> {
        let now = Instant::now();
        let state = self
            .peers
            .get_mut(&peer)
            .ok_or(Failure::UnknownPeer(peer))?;
        state.reachable_address_index = address_index;
        let link = &mut state.links[lane as usize];
        link.handshake_started_at = Some(now);
        for other in std::mem::replace(&mut link.attempts, vec![token]) {
            if other != token {
                self.remove_handshake(other);
            }
        }
        self.dial_peer(peer, now);

        let (dialer_key, key) = self.select_dialer_key(peer, lane).clone();
        self.get_handshake(token).local_key = dialer_key;
        let peer_keys = self.list_listener_keys(peer, lane);
        let &listener_key = peer_keys.first().ok_or(Failure::UnknownKey(peer))?;
        let offers = self.config.protocol_versions.clone().flat_map(|version| {
            let incarnations = list_offers(version, self.config.incarnation).into_iter();
            incarnations.map(move |incarnation| (version, incarnation))
        });
        let hellos = offers.map(|(protocol_version, incarnation)| Hello {
            incarnation,
            protocol_version,
            network_id: self.config.network_id,
            lane,
            dialer: self.config.local_id,
            listener: peer,
            dialer_key,
            listener_key,
            process_id: self.shared.process_id,
        });
        Ok(tls::start_client(
            tls::create_identity(&key),
            peer_keys,
            hellos,
        )?)
    }
}

fn scale_duration(duration: Duration, peer_count: usize) -> Duration {
    duration * peer_count.max(MAX_FAST_DIAL_PEERS) as u32 / MAX_FAST_DIAL_PEERS as u32
}

/// The delays of a pair's two sides add up to about the whole period, so they rarely dial at once.
fn compute_first_dial_delay(local_id: PeerId, peer: PeerId, peer_count: usize) -> Duration {
    let period = DIAL_SPREAD_PER_PEER * peer_count.saturating_sub(MAX_FAST_DIAL_PEERS) as u32;
    let member_count = peer_count as i64 + 1;
    let offset = (i64::from(peer.0) - i64::from(local_id.0)).rem_euclid(member_count);
    period * offset as u32 / member_count as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dial_rate_per_validator_does_not_grow_beyond_160_peers() {
        assert_eq!(scale_duration(CONNECT_INTERVAL, 150), CONNECT_INTERVAL);
        assert_eq!(scale_duration(CONNECT_INTERVAL, 640), 4 * CONNECT_INTERVAL);
    }

    #[test]
    fn first_dials_are_spread_only_in_a_large_mesh() {
        let count_early_dials = |peer_count: u32| {
            (0..=peer_count)
                .filter(|&peer| peer != 7)
                .map(|peer| compute_first_dial_delay(PeerId(7), PeerId(peer), peer_count as usize))
                .filter(|&delay| delay < Duration::from_millis(100))
                .count()
        };
        assert_eq!(count_early_dials(150), 150);
        assert_eq!(count_early_dials(600), 9);
    }
}
