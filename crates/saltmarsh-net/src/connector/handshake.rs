//! The stages of a connection from `connect` or `accept` to its handover to a lane.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};
use std::{fmt, mem};

use mio::net::TcpStream;
use mio::{Interest, Token};
use rustls::server::{Accepted, Acceptor};

use super::hello::Hello;
use super::identity::{Incumbent, report_duplicate};
use super::listen::get_source_key;
use super::stream::HandshakeStream;
use super::{Connector, LinkSession, tls};
use crate::PeerId;
use crate::config::LaneKind;
use crate::key_list::{Fingerprint, KeyStatus};
use crate::shared::Session;
use crate::socket::{check_connected, set_lane_options, set_retransmission_limits};

/// An overloaded peer's kernel still acknowledges data, so this ends only handshakes that a
/// partition interrupted. Slow ones have the whole `handshake_timeout`.
const HANDSHAKE_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const SESSION_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// A handshake needs about 6,000 bytes in each direction.
const MAX_HANDSHAKE_BYTES: u64 = 32 * 1024;
/// A duplicate has this long to read why it is refused.
const DUPLICATE_LINGER_DURATION: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a connection in the other direction has priority")]
    SimultaneousDial,
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("the remote side does not use the Saltmarsh peer protocol")]
    OtherProtocol,
    #[error(
        "the peer uses wire protocol version {offered}, but this build supports {supported:?}; upgrade the validator with the lower version"
    )]
    UnsupportedVersion {
        offered: u16,
        supported: RangeInclusive<u16>,
    },
    #[error("the dialer has a different network_id")]
    OtherNetwork,
    #[error(
        "peer {0} has a release without restart records, but the network has one; upgrade that validator"
    )]
    OtherIncarnation(PeerId),
    #[error("the dialer expects peer {0} at this address")]
    OtherListener(PeerId),
    #[error("peer {0} is not listed")]
    UnknownPeer(PeerId),
    #[error("the transport key is not listed for peer {0}")]
    UnknownKey(PeerId),
    #[error("the transport key is retired, and peer {0} is connected with its current key")]
    SupersededKey(PeerId),
    #[error("another running process is connected with the keys of peer {0}")]
    Duplicate(PeerId),
    #[error("peer {0} is suspended")]
    Suspended(PeerId, Instant),
    #[error("peer {0} exceeds the reconnect rate limit")]
    RateLimited(PeerId),
    #[error("max_pending_handshakes is exceeded")]
    Evicted,
    #[error("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes")]
    TooLong,
    #[error("handshake_timeout elapsed")]
    Timeout,
}

#[derive(Clone, Copy)]
pub(super) enum Origin {
    Dialed {
        peer: PeerId,
        lane: LaneKind,
        address_index: usize,
    },
    /// Holds the dialer's unauthenticated claim once its ClientHello has been read.
    Accepted(Option<Hello>),
}

impl Origin {
    fn get_link_id(&self) -> Option<(PeerId, LaneKind)> {
        match *self {
            Self::Dialed { peer, lane, .. } => Some((peer, lane)),
            Self::Accepted(hello) => hello.map(|hello| (hello.dialer, hello.lane)),
        }
    }
}

pub(super) enum Stage {
    Connecting,
    ReadingHello(Box<Acceptor>),
    AwaitingAdmission(Box<Accepted>),
    Authenticating(Box<rustls::Connection>),
    /// Authenticated at this time, while another process with the dialer's ID is connected.
    AwaitingProbe(Box<rustls::Connection>, Instant),
    /// Left open and unanswered until the deadline, so that a suspended dialer waits instead of
    /// redialing.
    Refused,
}

pub(super) struct Handshake {
    stream: HandshakeStream,
    address: SocketAddr,
    origin: Origin,
    pub stage: Stage,
    /// The key that this side presents, once it is selected.
    pub local_key: Fingerprint,
    deadline: Instant,
}

enum Step {
    Continue(Stage),
    Wait(Stage),
    Complete(Box<rustls::Connection>),
}

impl Connector {
    pub(super) fn add_handshake(
        &mut self,
        mut stream: TcpStream,
        address: SocketAddr,
        origin: Origin,
        stage: Stage,
        deadline: Instant,
    ) -> Option<Token> {
        self.last_token.0 += 1;
        let token = self.last_token;
        self.poll
            .registry()
            .register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)
            .ok()?;
        let stream = HandshakeStream::new(stream);
        self.handshakes.insert(
            token,
            Handshake {
                stream,
                address,
                origin,
                stage,
                local_key: Fingerprint::default(),
                deadline,
            },
        );
        self.schedule_timers(deadline);
        Some(token)
    }

    pub(super) fn remove_handshake(&mut self, token: Token) -> Option<Handshake> {
        let handshake = self.handshakes.remove(&token)?;
        let lane = handshake
            .origin
            .get_link_id()
            .map_or(LaneKind::Consensus, |(_, lane)| lane);
        let counters = &self.shared.get_lane(lane).counters;
        counters
            .bytes_sent
            .add(handshake.stream.counters.bytes_sent.get() as usize);
        counters
            .bytes_received
            .add(handshake.stream.counters.bytes_received.get() as usize);
        if let Origin::Dialed { peer, .. } = handshake.origin {
            if let Some(link) = self.get_link(peer, lane) {
                link.attempts.retain(|&other| other != token);
                if link.attempts.is_empty() {
                    link.handshake_started_at = None;
                }
            }
        } else if let Some(source) = self.sources.get_mut(&get_source_key(handshake.address)) {
            source.handshakes.remove(&token);
            self.incoming_count -= 1;
        }
        Some(handshake)
    }

    pub(super) fn fail_handshake(&mut self, token: Token, failure: &Failure) {
        let Some(handshake) = self.remove_handshake(token) else {
            return;
        };
        self.report_failure(handshake.address, failure);
        if let Origin::Dialed { peer, lane, .. } = handshake.origin
            && let Some(link) = self.get_link(peer, lane)
        {
            let dial_time = link.apply_backoff(Instant::now());
            self.schedule_timers(dial_time);
        }
    }

    fn report_failure(&mut self, address: SocketAddr, failure: &Failure) {
        tracing::debug!(%address, %failure, "handshake failed");
        if !matches!(failure, Failure::Io(_) | Failure::SimultaneousDial) {
            self.shared.refused_handshakes.add(1);
            self.log_warning(format_args!(
                "refused the handshake with {address}: {failure}"
            ));
        }
    }

    /// Logs at most one warning per `WARNING_INTERVAL`, since anyone can cause them.
    pub(super) fn log_warning(&mut self, message: fmt::Arguments<'_>) {
        if Instant::now() >= self.next_warning_at {
            self.next_warning_at = Instant::now() + WARNING_INTERVAL;
            tracing::warn!("{message}");
        }
    }

    /// Ends expired handshakes and retries those that await admission, oldest first.
    pub(super) fn run_handshake_timers(&mut self, now: Instant) {
        for token in self.handshakes.keys().copied().collect::<Vec<_>>() {
            let Some(handshake) = self.handshakes.get(&token) else {
                continue;
            };
            let deadline = handshake.deadline;
            match (&handshake.stage, deadline <= now) {
                (Stage::Connecting | Stage::Refused, true) => drop(self.remove_handshake(token)),
                (_, true) => self.fail_handshake(token, &Failure::Timeout),
                (Stage::AwaitingAdmission(_) | Stage::AwaitingProbe(..), false) => {
                    self.advance_handshake(token, false);
                    self.schedule_timers(deadline);
                }
                (_, false) => self.schedule_timers(deadline),
            }
        }
    }

    /// Advances a handshake until it must wait, completes or fails.
    pub(super) fn advance_handshake(&mut self, token: Token, is_read_closed: bool) {
        while let Some(handshake) = self.handshakes.get_mut(&token) {
            let stage = mem::replace(&mut handshake.stage, Stage::Refused);
            // A ClientHello whose sender has given up, as in the backlog of a paused process, is
            // not worth a signature.
            let step = if is_read_closed
                && !matches!(stage, Stage::Connecting | Stage::Authenticating(_))
            {
                Err(Failure::Io(ErrorKind::UnexpectedEof.into()))
            } else {
                self.run_stage(token, stage)
            };
            let result = match step {
                Ok(Step::Continue(stage)) => {
                    self.get_handshake(token).stage = stage;
                    continue;
                }
                Ok(Step::Wait(stage)) => {
                    self.get_handshake(token).stage = stage;
                    Ok(())
                }
                Ok(Step::Complete(tls)) => self.complete_handshake(token, *tls),
                Err(failure) => Err(failure),
            };
            if let Err(failure) = result {
                self.fail_handshake(token, &failure);
            }
            return;
        }
    }

    pub(super) fn get_handshake(&mut self, token: Token) -> &mut Handshake {
        self.handshakes
            .get_mut(&token)
            .expect("a handshake is not removed while it is advanced")
    }

    fn run_stage(&mut self, token: Token, stage: Stage) -> Result<Step, Failure> {
        let timeout = self.config.handshake_timeout;
        let acknowledgement_timeout = self.scale_dial_timer(HANDSHAKE_ACKNOWLEDGEMENT_TIMEOUT);
        let handshake = self.get_handshake(token);
        if handshake.stream.counters.bytes_received.get() > MAX_HANDSHAKE_BYTES {
            return Err(Failure::TooLong);
        }
        let stream = &handshake.stream;
        match (stage, handshake.origin) {
            (
                Stage::Connecting,
                Origin::Dialed {
                    peer,
                    lane,
                    address_index,
                },
            ) if check_connected(&stream.socket)? => {
                set_retransmission_limits(&stream.socket, acknowledgement_timeout);
                handshake.deadline = Instant::now() + timeout;
                let tls = self.start_client_handshake(token, peer, lane, address_index)?;
                self.schedule_timers(Instant::now() + timeout);
                Ok(Step::Continue(Stage::Authenticating(Box::new(tls))))
            }
            (Stage::ReadingHello(mut acceptor), _) => {
                if !stream.read_records(|input| acceptor.read_tls(input))? {
                    return Ok(Step::Wait(Stage::ReadingHello(acceptor)));
                }
                let Some(accepted) = acceptor.accept().map_err(|(error, _)| error)? else {
                    return Ok(Step::Continue(Stage::ReadingHello(acceptor)));
                };
                let hello = self.select_hello(&accepted)?;
                self.get_handshake(token).origin = Origin::Accepted(Some(hello));
                Ok(Step::Continue(Stage::AwaitingAdmission(Box::new(accepted))))
            }
            (Stage::AwaitingAdmission(accepted), Origin::Accepted(Some(hello))) => {
                self.answer_hello(token, accepted, &hello)
            }
            (Stage::Authenticating(mut tls), origin) => {
                if !stream.get_counting_stream().write_records(&mut tls)? {
                    return Ok(Step::Wait(Stage::Authenticating(tls)));
                }
                if !tls.is_handshaking() {
                    let Origin::Accepted(Some(hello)) = origin else {
                        return Ok(Step::Complete(tls));
                    };
                    let now = Instant::now();
                    if matches!(self.check_incumbent(&hello, now), Incumbent::Probed) {
                        self.probe_incumbent(hello.dialer);
                    }
                    return Ok(Step::Continue(Stage::AwaitingProbe(tls, now)));
                }
                if !stream.read_records(|input| tls.read_tls(input))? {
                    return Ok(Step::Wait(Stage::Authenticating(tls)));
                }
                tls.process_new_packets()?;
                Ok(Step::Continue(Stage::Authenticating(tls)))
            }
            (Stage::AwaitingProbe(tls, dialed_at), Origin::Accepted(Some(hello))) => {
                self.admit_process(token, tls, &hello, dialed_at)
            }
            (stage, _) => Ok(Step::Wait(stage)),
        }
    }

    fn admit_process(
        &mut self,
        token: Token,
        mut tls: Box<rustls::Connection>,
        hello: &Hello,
        dialed_at: Instant,
    ) -> Result<Step, Failure> {
        let now = Instant::now();
        self.check_peer(hello.dialer, &hello.dialer_key, hello.lane, now)?;
        match self.check_incumbent(hello, dialed_at) {
            Incumbent::Absent => {}
            Incumbent::Unresponsive => self.close_links(hello.dialer, |_| true),
            Incumbent::Probed => {
                self.schedule_timers(now);
                return Ok(Step::Wait(Stage::AwaitingProbe(tls, dialed_at)));
            }
            Incumbent::Running => {
                let handshake = self.get_handshake(token);
                report_duplicate(&handshake.stream, &mut tls)?;
                handshake.deadline = now + DUPLICATE_LINGER_DURATION;
                let address = handshake.address;
                self.schedule_timers(now + DUPLICATE_LINGER_DURATION);
                self.report_failure(address, &Failure::Duplicate(hello.dialer));
                return Ok(Step::Wait(Stage::Refused));
            }
        }
        Ok(Step::Complete(tls))
    }

    fn answer_hello(
        &mut self,
        token: Token,
        accepted: Box<Accepted>,
        hello: &Hello,
    ) -> Result<Step, Failure> {
        let now = Instant::now();
        let Handshake {
            address, deadline, ..
        } = *self.get_handshake(token);
        match self.check_claim(hello, now) {
            Err(failure @ Failure::Suspended(_, end)) => {
                self.report_failure(address, &failure);
                self.get_handshake(token).deadline = deadline.min(end);
                self.schedule_timers(end);
                return Ok(Step::Wait(Stage::Refused));
            }
            result => result?,
        }
        if !self.try_admit(token, address, now) {
            self.schedule_timers(now);
            return Ok(Step::Wait(Stage::AwaitingAdmission(accepted)));
        }
        let acknowledgement_timeout = self.scale_dial_timer(HANDSHAKE_ACKNOWLEDGEMENT_TIMEOUT);
        set_retransmission_limits(
            &self.get_handshake(token).stream.socket,
            acknowledgement_timeout,
        );
        let (local_key, key) = self.get_local_key(&hello.listener_key).clone();
        self.get_handshake(token).local_key = local_key;
        let tls = tls::start_server(tls::create_identity(&key), *accepted, hello)?;
        Ok(Step::Continue(Stage::Authenticating(Box::new(tls))))
    }

    /// Checks that `peer` may establish a connection with `key` at `now`.
    pub(super) fn check_peer(
        &self,
        peer: PeerId,
        key: &Fingerprint,
        lane: LaneKind,
        now: Instant,
    ) -> Result<KeyStatus, Failure> {
        let state = self.peers.get(&peer).ok_or(Failure::UnknownPeer(peer))?;
        let status = self.check_key(peer, key)?;
        if let Some(end) = self.shared.get_suspension_end(peer, now) {
            return Err(Failure::Suspended(peer, end));
        }
        if !state.links[lane as usize]
            .get_reconnect_bucket(status)
            .has_token(now)
        {
            return Err(Failure::RateLimited(peer));
        }
        Ok(status)
    }

    fn complete_handshake(&mut self, token: Token, tls: rustls::Connection) -> Result<(), Failure> {
        let now = Instant::now();
        let origin = self.get_handshake(token).origin;
        let hello = tls.alpn_protocol().and_then(Hello::decode);
        let (Some((peer, lane)), Some(hello), Some(key)) =
            (origin.get_link_id(), hello, tls::get_peer_key(&tls))
        else {
            return Err(Failure::OtherProtocol);
        };
        // The peer list or a suspension may have changed during the handshake.
        let key_status = self.check_peer(peer, &key, lane, now)?;
        let Some(Handshake {
            stream,
            address,
            local_key,
            ..
        }) = self.remove_handshake(token)
        else {
            return Ok(());
        };
        let mut stream = stream.socket;
        self.poll.registry().deregister(&mut stream)?;
        set_retransmission_limits(&stream, SESSION_ACKNOWLEDGEMENT_TIMEOUT);
        set_lane_options(&stream, lane);

        if key_status == KeyStatus::Current {
            let key_list = self.key_list.clone();
            self.close_links(peer, |key| key_list.is_superseded(peer, key));
        }
        let is_dialed = matches!(origin, Origin::Dialed { .. });
        let mut redundant = Vec::new();
        if let Some(link) = self.get_link(peer, lane) {
            link.session = Some(LinkSession {
                id: token,
                peer_key: key,
                local_key,
                dialed_at: is_dialed.then_some(now),
                process_id: (!is_dialed).then_some(hello.process_id),
            });
            link.requested_at = None;
            link.count_reconnect(key_status, now);
            link.reset_backoff(now);
            redundant.extend(&link.attempts);
        }
        if let Origin::Accepted(_) = origin {
            if let Some(source) = self.sources.get_mut(&get_source_key(address)) {
                source.bucket.refund_token();
            }
        } else if self.config.local_id < peer {
            // The peer may already use its own dial, and will replace that with this connection.
            let is_same_link = |(_, other): &(&Token, &Handshake)| {
                other.origin.get_link_id() == Some((peer, lane))
            };
            redundant.extend(
                self.handshakes
                    .iter()
                    .filter(is_same_link)
                    .map(|(token, _)| token),
            );
        }
        for token in redundant {
            self.remove_handshake(token);
        }

        tracing::debug!(%peer, ?lane, %address, "connection established");
        self.shared.completed_handshakes.add(1);
        let session = Session {
            id: token,
            stream,
            tls,
            peer_key: key,
            protocol_version: hello.protocol_version,
            is_foreign: hello.incarnation.is_none(),
        };
        self.shared
            .get_lane(lane)
            .publish_update(peer, Some(Box::new(session)));
        self.dial_peer(peer, now);
        Ok(())
    }
}
