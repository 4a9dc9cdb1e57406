//! Admission of incoming connections.
//!
//! Costs before authentication are charged to the source address, never to the claimed peer ID.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use mio::Token;
use rustls::server::Accepted;
use saltmarsh_types::TokenBucket;

use super::Connector;
use super::handshake::{Failure, Origin, Stage};
use super::hello::{Hello, decode_version};
use crate::config::LaneKind;
use crate::socket::check_ready;
use crate::{DESCRIPTORS_PER_PEER, PeerId, RateLimit};

const MAX_ACCEPTS_PER_ITERATION: usize = 32;
/// Handshakes per source that cost a signature and do not authenticate. Further ones wait.
const UNAUTHENTICATED_RATE: RateLimit = RateLimit {
    per_second: 20,
    burst: 256,
};
/// Connections from further sources without a reservation are dropped until older entries expire.
const MAX_SOURCES: usize = 65_536;
/// When both sides dial, the lower ID's handshake has priority unless it is older than this.
const DIAL_PRIORITY_DURATION: Duration = Duration::from_secs(1);
/// Incoming handshakes wait while the consensus lane has not been polled for this long. The new
/// connections would carry no pings, so peers would close and redial them in a loop.
const MAX_POLL_GAP: Duration = Duration::from_secs(2);

/// The unauthenticated connections from one IPv4 address or IPv6 /64 prefix.
pub(super) struct Source {
    pub handshakes: BTreeSet<Token>,
    pub bucket: TokenBucket<Instant>,
}

impl Source {
    pub fn is_unused(&self, now: Instant) -> bool {
        self.handshakes.is_empty() && self.bucket.is_full(now)
    }
}

/// Reserves one incoming handshake per lane for the address at which each peer is dialed, so that
/// connections from other addresses cannot evict it.
#[derive(Default)]
pub(super) struct Reservations {
    source_keys: BTreeMap<PeerId, IpAddr>,
    handshake_counts: BTreeMap<IpAddr, usize>,
}

impl Reservations {
    pub fn set_address(&mut self, peer: PeerId, address: Option<&SocketAddr>) {
        if let Some(source_key) = address.copied().map(get_source_key)
            && self.source_keys.insert(peer, source_key) != Some(source_key)
        {
            self.update_counts();
        }
    }

    fn update_counts(&mut self) {
        self.handshake_counts.clear();
        for &source_key in self.source_keys.values() {
            *self.handshake_counts.entry(source_key).or_default() += LaneKind::ALL.len();
        }
    }

    fn get_count(&self, source_key: &IpAddr) -> usize {
        self.handshake_counts
            .get(source_key)
            .map_or(0, |&count| count)
    }
}

pub(super) fn get_source_key(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Connector {
    pub(super) fn accept_connections(&mut self) {
        let now = Instant::now();
        self.is_listener_readable = false;
        for _ in 0..MAX_ACCEPTS_PER_ITERATION {
            let (stream, address) = match check_ready(self.listener.accept()) {
                Ok(Some(connection)) => connection,
                Ok(None) => return,
                Err(error) => {
                    self.log_warning(format_args!("cannot accept a peer connection: {error}"));
                    return self.schedule_timers(now);
                }
            };
            let source_key = get_source_key(address);
            if self.sources.len() >= MAX_SOURCES
                && !self.sources.contains_key(&source_key)
                && self.reservations.get_count(&source_key) == 0
            {
                self.schedule_timers(now);
                continue;
            }
            let (stage, deadline) = (
                Stage::ReadingHello(Box::default()),
                now + self.config.handshake_timeout,
            );
            let Some(token) =
                self.add_handshake(stream, address, Origin::Accepted(None), stage, deadline)
            else {
                continue;
            };
            let source = self.sources.entry(source_key).or_insert_with(|| Source {
                handshakes: BTreeSet::new(),
                bucket: TokenBucket::new(UNAUTHENTICATED_RATE),
            });
            source.handshakes.insert(token);
            self.incoming_count += 1;
            self.evict_excess_handshakes();
        }
        self.is_listener_readable = true;
    }

    /// Adapts the reservations and the limit of pending handshakes to a new peer list.
    pub(super) fn resize_reservations(&mut self) {
        let source_keys = &mut self.reservations.source_keys;
        source_keys.retain(|peer, _| self.peers.contains_key(peer));
        self.reservations.update_counts();
        let (peer_count, max_descriptors) = (self.peers.len(), self.config.max_descriptors);
        if DESCRIPTORS_PER_PEER * peer_count > max_descriptors {
            tracing::error!(
                peer_count,
                max_descriptors,
                "the limit of open files is too low for the new peers; raise it and restart"
            );
        }
        self.evict_excess_handshakes();
    }

    fn evict_excess_handshakes(&mut self) {
        let limit = self.config.compute_handshake_limit(self.peers.len());
        while self.incoming_count > limit
            && let Some(token) = self.select_evicted_handshake(limit)
        {
            self.fail_handshake(token, &Failure::Evicted);
        }
    }

    /// If more than `limit` handshakes have no reservation, returns one of the source that has the
    /// most of those: the oldest one that has not been answered yet, or else the oldest one.
    fn select_evicted_handshake(&self, limit: usize) -> Option<Token> {
        let mut unreserved_count = 0;
        let (_, tokens) = self
            .sources
            .iter()
            .filter(|(_, source)| !source.handshakes.is_empty())
            .map(|(source_key, Source { handshakes, .. })| {
                let reserved_count = self.reservations.get_count(source_key);
                (handshakes.len().saturating_sub(reserved_count), handshakes)
            })
            .inspect(|(count, _)| unreserved_count += count)
            .max_by_key(|&(count, tokens)| (count, Reverse(tokens.first())))?;
        let is_unanswered =
            |token: &&Token| !matches!(self.handshakes[token].stage, Stage::Authenticating(_));
        let token = tokens.iter().find(is_unanswered).or(tokens.first());
        token.copied().filter(|_| unreserved_count > limit)
    }

    /// Returns the offer with the highest supported version, if it is addressed to this node.
    pub(super) fn select_hello(&self, accepted: &Accepted) -> Result<Hello, Failure> {
        let client_hello = accepted.client_hello();
        let names: Vec<_> = client_hello.alpn().into_iter().flatten().collect();
        let supported = &self.config.protocol_versions;
        let offered = names.iter().copied().filter_map(decode_version).max();
        let offered = offered.ok_or(Failure::OtherProtocol)?;
        let own_incarnation = Some(self.config.incarnation);
        let hello = names
            .into_iter()
            .filter_map(Hello::decode)
            .filter(|hello| supported.contains(&hello.protocol_version))
            .max_by_key(|hello| {
                let is_equal = hello.incarnation == own_incarnation;
                (
                    hello.protocol_version,
                    is_equal,
                    hello.incarnation.is_none(),
                )
            })
            .ok_or_else(|| Failure::UnsupportedVersion {
                offered,
                supported: supported.clone(),
            })?;
        if hello.network_id != self.config.network_id {
            return Err(Failure::OtherNetwork);
        }
        if hello.incarnation.is_some() && hello.incarnation != own_incarnation {
            return Err(Failure::OtherIncarnation(hello.dialer));
        }
        if hello.listener != self.config.local_id {
            return Err(Failure::OtherListener(hello.listener));
        }
        Ok(hello)
    }

    /// Checks that a connection would be accepted if its dialer proved the claim in `hello`.
    pub(super) fn check_claim(&self, hello: &Hello, now: Instant) -> Result<(), Failure> {
        self.check_peer(hello.dialer, &hello.dialer_key, hello.lane, now)?;
        let link = &self.peers[&hello.dialer].links[hello.lane as usize];
        // A dialer completes its handshake first, so the peer may not have that session yet.
        let is_dialing = link
            .handshake_started_at
            .or(link.session.as_ref().and_then(|session| session.dialed_at))
            .is_some_and(|time| now - time < DIAL_PRIORITY_DURATION);
        if is_dialing && self.config.local_id < hello.dialer {
            return Err(Failure::SimultaneousDial);
        }
        Ok(())
    }

    /// Returns whether a ClientHello from `address` may be answered now, and if so charges for it.
    /// A source's handshakes are admitted in order, so that new ones cannot starve a waiting one.
    pub(super) fn try_admit(&mut self, token: Token, address: SocketAddr, now: Instant) -> bool {
        let is_polled = now - *self.shared.consensus_polled_at.lock() < MAX_POLL_GAP;
        let is_waiting =
            |other| matches!(self.handshakes[other].stage, Stage::AwaitingAdmission(_));
        match self.sources.get_mut(&get_source_key(address)) {
            Some(source)
                if is_polled
                    && source.bucket.has_token(now)
                    && !source.handshakes.range(..token).any(is_waiting) =>
            {
                source.bucket.consume_tokens(1, now);
                true
            }
            _ => false,
        }
    }
}
