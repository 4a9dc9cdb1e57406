//! Transport settings, their defaults and their validation.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::time::Duration;
use std::{fmt, io};

use crate::{PUBLIC_KEY_BYTES, TransportError, TransportKey};

const MIB: usize = 1 << 20;
const MAX_MESSAGE_BYTES: u64 = 1 << 30;
const MAX_VERSION_COUNT: u64 = 16;

/// Identifies a validator across epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One address and key of a peer. Several entries may have the same `id`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub id: PeerId,
    /// `host:port`, where `host` is a name, an IPv4 address or a bracketed IPv6 address.
    pub address: String,
    /// Raw ML-DSA-44 public key.
    pub public_key: Vec<u8>,
}

impl Peer {
    /// Checks the length of `public_key` and the syntax of `address`.
    pub fn validate(&self) -> Result<(), TransportError> {
        let (peer, length) = (self.id, self.public_key.len());
        if length != PUBLIC_KEY_BYTES {
            return Err(TransportError::PublicKeyLength { peer, length });
        }
        match self.address.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
            _ => Err(TransportError::PeerAddress {
                peer,
                address: self.address.clone(),
            }),
        }
    }
}

/// The discriminant is the lane's number in the handshake and its index in per-lane arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LaneKind {
    Consensus = 0,
    Batch = 1,
    Sync = 2,
}

impl LaneKind {
    pub const ALL: [Self; 3] = [Self::Consensus, Self::Batch, Self::Sync];
}

/// Parameters of a token bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RateLimit {
    pub per_second: u64,
    pub burst: u64,
}

/// Limits of one lane. Each applies to every peer separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneConfig {
    /// A longer message is not sent, and receiving one closes the connection.
    pub max_message_bytes: usize,
    /// A send that would leave more than this queued closes the connection.
    pub max_queued_bytes: usize,
    /// The lane stops reading from a peer that exceeds this many messages.
    pub message_rate: RateLimit,
    /// The lane stops reading from a peer that exceeds this many bytes.
    pub byte_rate: RateLimit,
}

impl LaneConfig {
    fn new(messages_per_second: u64, bytes_per_second: usize) -> Self {
        Self {
            max_message_bytes: 16 * MIB,
            max_queued_bytes: 40 * MIB,
            message_rate: RateLimit {
                per_second: messages_per_second,
                burst: 2 * messages_per_second,
            },
            byte_rate: RateLimit {
                per_second: bytes_per_second as u64,
                burst: 32 * MIB as u64,
            },
        }
    }

    fn validate(&self, lane_name: &str) -> Result<(), TransportError> {
        let message_bytes = self.max_message_bytes as u64;
        [
            ("max_message_bytes", message_bytes, 1..=MAX_MESSAGE_BYTES),
            (
                "max_queued_bytes",
                self.max_queued_bytes as u64,
                message_bytes..=u64::MAX,
            ),
            (
                "message_rate.per_second",
                self.message_rate.per_second,
                1..=u64::MAX,
            ),
            ("message_rate.burst", self.message_rate.burst, 1..=u64::MAX),
            (
                "byte_rate.per_second",
                self.byte_rate.per_second,
                1..=u64::MAX,
            ),
            ("byte_rate.burst", self.byte_rate.burst, 1..=u64::MAX),
        ]
        .into_iter()
        .try_for_each(|(field, value, range)| {
            check_range(&format!("{lane_name}.{field}"), value, range)
        })
    }
}

/// Resolves `host:port`. It may block.
pub type ResolveFn = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Input of [`crate::start_transport`].
#[derive(Clone, Debug)]
pub struct TransportConfig {
    pub listen_address: SocketAddr,
    /// Local address of outgoing connections. `None` lets the kernel choose.
    pub source_address: Option<IpAddr>,
    pub network_id: [u8; 32],
    pub local_id: PeerId,
    pub key: TransportKey,
    /// See [`crate::Transport::set_peers`].
    pub peers: Vec<Peer>,
    pub consensus: LaneConfig,
    pub batch: LaneConfig,
    pub sync: LaneConfig,
    /// A connection uses the highest version that both sides support.
    pub protocol_versions: RangeInclusive<u16>,
    /// Linux TCP congestion control algorithm, such as `cubic`. `None` uses the system's.
    pub congestion_control: Option<String>,
    /// The consensus lane pings a peer after sending it nothing for this long.
    pub ping_interval: Duration,
    /// A peer that sends nothing on the consensus lane for this long is disconnected on all lanes.
    pub silence_timeout: Duration,
    /// A sync connection without traffic for this long is closed.
    pub sync_idle_timeout: Duration,
    /// Messages queued for a sync connection are dropped if dialing takes longer.
    pub sync_dial_timeout: Duration,
    pub handshake_timeout: Duration,
    /// Bound on incoming connections that have not authenticated yet.
    pub max_pending_handshakes: usize,
    pub resolve: ResolveFn,
}

impl TransportConfig {
    /// Returns a configuration with default limits and timeouts.
    pub fn new(
        listen_address: SocketAddr,
        network_id: [u8; 32],
        local_id: PeerId,
        key: TransportKey,
        peers: Vec<Peer>,
    ) -> Self {
        Self {
            listen_address,
            source_address: None,
            network_id,
            local_id,
            key,
            peers,
            consensus: LaneConfig::new(2_000, 32 * MIB),
            batch: LaneConfig::new(30_000, 32 * MIB),
            sync: LaneConfig::new(10_000, 512 * MIB),
            protocol_versions: 1..=1,
            congestion_control: None,
            ping_interval: Duration::from_millis(700),
            silence_timeout: Duration::from_secs(3),
            sync_idle_timeout: Duration::from_secs(30),
            sync_dial_timeout: Duration::from_secs(5),
            handshake_timeout: Duration::from_secs(10),
            max_pending_handshakes: 1024,
            resolve: |address| Ok(address.to_socket_addrs()?.collect()),
        }
    }

    pub(crate) fn get_lane(&self, lane: LaneKind) -> &LaneConfig {
        [&self.consensus, &self.batch, &self.sync][lane as usize]
    }

    pub(crate) fn validate(&self) -> Result<(), TransportError> {
        self.consensus.validate("consensus")?;
        self.batch.validate("batch")?;
        self.sync.validate("sync")?;
        let version_count = self.protocol_versions.len() as u64;
        check_range(
            "length of protocol_versions",
            version_count,
            1..=MAX_VERSION_COUNT,
        )?;
        check_range(
            "max_pending_handshakes",
            self.max_pending_handshakes as u64,
            1..=u64::MAX,
        )?;
        check_range(
            "silence_timeout in milliseconds",
            self.silence_timeout.as_millis() as u64,
            (2 * self.ping_interval.as_millis()) as u64..=u64::MAX,
        )
    }
}

fn check_range(field: &str, value: u64, range: RangeInclusive<u64>) -> Result<(), TransportError> {
    let (field, (minimum, maximum)) = (field.to_owned(), range.into_inner());
    if value < minimum {
        Err(TransportError::BelowMinimum {
            field,
            value,
            minimum,
        })
    } else if value > maximum {
        Err(TransportError::AboveMaximum {
            field,
            value,
            maximum,
        })
    } else {
        Ok(())
    }
}
