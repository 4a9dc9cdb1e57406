//! Admission of incoming connections.
//!
//! Costs before authentication are charged to the source address, never to the claimed peer ID.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use mio::Token;
use rustls::server::Accepted;
use saltmarsh_types::TokenBucket;

use super::Connector;
use super::handshake::{Failure, Origin, Stage};
use super::hello::{Hello, decode_version};
use crate::RateLimit;
use crate::socket::check_ready;

const MAX_ACCEPTS_PER_ITERATION: usize = 32;
/// Handshakes per source that cost a signature and do not authenticate. Further ones wait.
const UNAUTHENTICATED_RATE: RateLimit = RateLimit {
    per_second: 20,
    burst: 256,
};
/// Connections from further sources are dropped until older entries expire.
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
            if self.sources.len() >= MAX_SOURCES && !self.sources.contains_key(&source_key) {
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
            if self.incoming_count > self.config.max_pending_handshakes {
                self.evict_handshake();
            }
        }
        self.is_listener_readable = true;
    }

    /// Drops a handshake of the source that has the most: the oldest one that has not been
    /// answered yet, or else the oldest one.
    fn evict_handshake(&mut self) {
        let token_sets = self.sources.values().map(|source| &source.handshakes);
        let evicted_token = token_sets
            .max_by_key(|tokens| (tokens.len(), std::cmp::Reverse(tokens.first())))
            .and_then(|tokens| {
                let is_unanswered = |token: &&Token| {
                    !matches!(self.handshakes[token].stage, Stage::Authenticating(_))
                };
                tokens.iter().find(is_unanswered).or(tokens.first())
            });
        if let Some(&token) = evicted_token {
            self.fail_handshake(token, &Failure::Evicted);
        }
    }

    /// Returns the offer with the highest supported version, if it is addressed to this node.
    pub(super) fn select_hello(&self, accepted: &Accepted) -> Result<Hello, Failure> {
        let client_hello = accepted.client_hello();
        let names: Vec<_> = client_hello.alpn().into_iter().flatten().collect();
        let supported = &self.config.protocol_versions;
        let offered = names.iter().copied().filter_map(decode_version).max();
        let offered = offered.ok_or(Failure::OtherProtocol)?;
        let hello = names
            .into_iter()
            .filter_map(Hello::decode)
            .filter(|hello| supported.contains(&hello.protocol_version))
            .max_by_key(|hello| hello.protocol_version)
            .ok_or_else(|| Failure::UnsupportedVersion {
                offered,
                supported: supported.clone(),
            })?;
        if hello.network_id != self.config.network_id {
            return Err(Failure::OtherNetwork);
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
