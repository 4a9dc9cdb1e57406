//! The connector thread: accepts, dials and authenticates connections, and hands them to the lanes.
//!
//! Invariants:
//! - The thread never blocks on a peer, a resolver or a lane.
//! - Only an authenticated handshake changes a peer's state. A claimed ID can be refused, but it
//!   cannot close, delay or rate-limit that peer's connections.
//! - Both sides dial, and the latest authenticated connection of a link replaces the previous one,
//!   within the rules of `identity`.

mod dial;
mod handshake;
mod hello;
mod identity;
mod listen;
mod resolver;
mod stream;
mod tls;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};

use self::dial::Link;
use self::handshake::Handshake;
use self::listen::{Reservations, Source};
use self::resolver::Resolver;
use crate::config::LaneKind;
use crate::key_list::{Fingerprint, KeyList, compute_fingerprint};
use crate::shared::{Command, Shared};
use crate::waker::WAKER_TOKEN;
use crate::{Peer, PeerId, TransportConfig, TransportKey};

const LISTENER_TOKEN: Token = Token(0);
const MAX_READINESS_EVENTS: usize = 64;
/// Timers run at most this often, which batches the dials to unreachable peers.
const MIN_TIMER_INTERVAL: Duration = Duration::from_millis(50);
const MAX_TIMER_INTERVAL: Duration = Duration::from_secs(10);

/// The connector's record of a session that a lane holds.
struct LinkSession {
    id: Token,
    peer_key: Fingerprint,
    local_key: Fingerprint,
    /// When the session was established, if this side dialed it.
    dialed_at: Option<Instant>,
    /// The peer's process, if the peer dialed.
    process_id: Option<u64>,
}

struct PeerState {
    addresses: Vec<String>,
    /// Index of the resolved address that last accepted a TCP connection.
    reachable_address_index: usize,
    links: [Link; 3],
    /// Since when another lane has been connected without the consensus lane.
    consensus_missing_since: Option<Instant>,
}

pub(crate) struct Connector {
    config: Arc<TransportConfig>,
    shared: Arc<Shared>,
    /// Never empty. The first is the default.
    local_keys: Vec<(Fingerprint, TransportKey)>,
    key_list: Arc<KeyList>,
    poll: Poll,
    listener: TcpListener,
    /// The listener's backlog may be non-empty.
    is_listener_readable: bool,
    resolver: Resolver,
    peers: BTreeMap<PeerId, PeerState>,
    handshakes: BTreeMap<Token, Handshake>,
    sources: BTreeMap<IpAddr, Source>,
    reservations: Reservations,
    /// The number of `handshakes` that were accepted rather than dialed.
    incoming_count: usize,
    last_token: Token,
    timers_due_at: Instant,
    next_warning_at: Instant,
}

impl Connector {
    pub fn new(
        config: Arc<TransportConfig>,
        shared: Arc<Shared>,
        poll: Poll,
        mut listener: TcpListener,
    ) -> io::Result<Self> {
        poll.registry()
            .register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            local_keys: vec![(
                compute_fingerprint(config.key.public_key()),
                config.key.clone(),
            )],
            key_list: Arc::default(),
            resolver: Resolver::new(config.resolve, shared.clone()),
            config,
            shared,
            poll,
            listener,
            is_listener_readable: false,
            peers: BTreeMap::new(),
            handshakes: BTreeMap::new(),
            sources: BTreeMap::new(),
            reservations: Reservations::default(),
            incoming_count: 0,
            last_token: LISTENER_TOKEN,
            timers_due_at: Instant::now(),
            next_warning_at: Instant::now(),
        })
    }

    /// Runs until `Command::Shutdown`.
    pub fn run(mut self, commands: &mpsc::Receiver<Command>) {
        let mut events = Events::with_capacity(MAX_READINESS_EVENTS);
        loop {
            for command in commands.try_iter() {
                let is_shutdown = matches!(command, Command::Shutdown);
                self.handle_command(command, Instant::now());
                if is_shutdown {
                    return;
                }
            }
            for event in &events {
                match event.token() {
                    WAKER_TOKEN => {}
                    LISTENER_TOKEN => self.is_listener_readable = true,
                    token => self.advance_handshake(token, event.is_read_closed()),
                }
            }
            if self.is_listener_readable {
                self.accept_connections();
            }
            if Instant::now() >= self.timers_due_at {
                self.run_timers(Instant::now());
            }
            let timeout = if self.is_listener_readable {
                Duration::ZERO
            } else {
                self.timers_due_at.saturating_duration_since(Instant::now())
            };
            if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "poll failed: {error}");
            }
        }
    }

    fn handle_command(&mut self, command: Command, now: Instant) {
        match command {
            Command::SetPeers(peers, key_list) => self.set_peers(&peers, key_list, now),
            Command::SetKey(key) => self.set_key(key),
            Command::DialSync { peer, may_ask_peer } => {
                self.request_sync_connection(peer, may_ask_peer, now)
            }
            Command::Disconnect(peer) => self.close_links(peer, |_| true),
            Command::Closed {
                peer,
                lane,
                session_id,
                is_peer_silent,
            } => {
                let closed = self
                    .get_link(peer, lane)
                    .and_then(|link| link.session.take_if(|session| session.id == session_id));
                if closed.is_some() && is_peer_silent {
                    self.close_links(peer, |_| true);
                }
            }
            Command::Resolved { name, result } => self.resolver.store_result(&name, result, now),
            Command::Shutdown => {
                self.set_peers(&[], Arc::default(), now);
                self.shared.lanes.iter().for_each(|lane| lane.waker.wake());
            }
        }
        self.schedule_timers(now);
    }

    /// Makes the timers run at `time`, or after `MIN_TIMER_INTERVAL` if that is later.
    fn schedule_timers(&mut self, time: Instant) {
        if time < self.timers_due_at {
            self.timers_due_at = self
                .timers_due_at
                .min(time.max(Instant::now() + MIN_TIMER_INTERVAL));
        }
    }

    fn run_timers(&mut self, now: Instant) {
        self.timers_due_at = now + MAX_TIMER_INTERVAL;
        // Readiness is edge-triggered, so an `accept` that failed is retried from here.
        self.accept_connections();
        self.run_handshake_timers(now);
        self.sources.retain(|_, source| !source.is_unused(now));
        for peer in self.get_peer_ids() {
            self.close_unmonitored_links(peer, now);
            self.dial_peer(peer, now);
        }
    }

    /// Applies `silence_timeout` to a peer that has no consensus connection to be silent on.
    fn close_unmonitored_links(&mut self, peer: PeerId, now: Instant) {
        let Some(state) = self.peers.get_mut(&peer) else {
            return;
        };
        let [consensus, batch, sync] = state.links.each_ref().map(|link| link.session.is_some());
        if consensus || !(batch || sync) {
            state.consensus_missing_since = None;
            return;
        }
        let deadline =
            *state.consensus_missing_since.get_or_insert(now) + self.config.silence_timeout;
        if deadline <= now {
            self.close_links(peer, |_| true);
        }
        self.schedule_timers(deadline);
    }

    fn set_peers(&mut self, peers: &[Peer], key_list: Arc<KeyList>, now: Instant) {
        for state in self.peers.values_mut() {
            state.addresses.clear();
            state
                .links
                .iter_mut()
                .for_each(|link| link.reset_backoff(now));
        }
        for peer in peers {
            let state = self.peers.entry(peer.id).or_insert_with(|| PeerState {
                addresses: Vec::new(),
                reachable_address_index: 0,
                consensus_missing_since: None,
                links: LaneKind::ALL.map(|_| Link::new(now)),
            });
            if !state.addresses.contains(&peer.address) {
                state.addresses.push(peer.address.clone());
            }
        }
        for peer in self.get_peer_ids() {
            self.close_links(peer, |key| key_list.get_status(peer, key).is_none());
        }
        self.key_list = key_list;
        self.peers.retain(|_, state| !state.addresses.is_empty());
        self.resize_reservations();
        self.resolver
            .retain_names(|name| peers.iter().any(|peer| peer.address == name));
        self.timers_due_at = now;
    }

    /// Closes the connections to `peer` whose authenticated key satisfies `should_close`.
    fn close_links(&mut self, peer: PeerId, should_close: impl Fn(&Fingerprint) -> bool) {
        for lane in LaneKind::ALL {
            if let Some(link) = self.get_link(peer, lane)
                && link
                    .session
                    .take_if(|session| should_close(&session.peer_key))
                    .is_some()
            {
                self.shared.get_lane(lane).publish_update(peer, None);
            }
        }
    }

    fn get_link(&mut self, peer: PeerId, lane: LaneKind) -> Option<&mut Link> {
        Some(&mut self.peers.get_mut(&peer)?.links[lane as usize])
    }

    fn get_peer_ids(&self) -> Vec<PeerId> {
        self.peers.keys().copied().collect()
    }
}
