//! The addresses of generated validators, and loopback ports that concurrent clusters never share.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

use crate::error::{DevnetError, Result};

/// Below the ephemeral ranges of Linux and macOS, so that no outgoing connection takes the port of
/// a stopped validator.
const RESERVABLE_PORTS: Range<u16> = 10_240..32_000;
const PORTS_PER_BLOCK: u16 = 16;

/// The addresses of one validator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Endpoints {
    /// The `host:port` that peers dial.
    pub peer_address: String,
    pub peer_listen_address: SocketAddr,
    /// The name or IP address that clients connect to, at the port of `api_listen_address`.
    pub api_host: String,
    /// Further names or IP addresses for the API's certificate. With any, loopback gets TLS too.
    pub api_aliases: Vec<String>,
    /// Any address but loopback gets TLS and access tokens.
    pub api_listen_address: SocketAddr,
}

impl Endpoints {
    /// `host` is a name or an IP address. Unless it is loopback, the validator listens on all
    /// interfaces.
    pub fn new(host: &str, peer_port: u16, api_port: u16) -> Self {
        let listen_ip = match host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Self {
            peer_address: format_address(host, peer_port),
            peer_listen_address: (listen_ip, peer_port).into(),
            api_host: host.to_owned(),
            api_aliases: Vec::new(),
            api_listen_address: (listen_ip, api_port).into(),
        }
    }

    pub fn requires_tls(&self) -> bool {
        !self.api_listen_address.ip().is_loopback() || !self.api_aliases.is_empty()
    }

    pub fn get_api_url(&self) -> String {
        let scheme = if self.requires_tls() { "https" } else { "http" };
        let address = format_address(&self.api_host, self.api_listen_address.port());
        format!("{scheme}://{address}")
    }
}

fn format_address(host: &str, port: u16) -> String {
    match host.parse() {
        Ok(ip) => SocketAddr::new(ip, port).to_string(),
        Err(_) => format!("{host}:{port}"),
    }
}

/// Loopback TCP ports that no other reservation on this machine contains until this one is dropped.
///
/// The lock on a block of ports is a UDP socket bound to the block's first port number, so the
/// operating system releases it however the process ends.
#[derive(Debug)]
pub struct PortReservation {
    ports: Vec<u16>,
    _locks: Vec<UdpSocket>,
}

impl PortReservation {
    pub fn new(port_count: usize) -> Result<Self> {
        let mut first_ports: Vec<u16> = RESERVABLE_PORTS.step_by(PORTS_PER_BLOCK.into()).collect();
        let first_block_index = rand::random_range(0..first_ports.len());
        first_ports.rotate_left(first_block_index);
        let (mut ports, mut locks) = (Vec::new(), Vec::new());
        for first_port in first_ports {
            if let Ok(lock) = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)) {
                locks.push(lock);
                let block = first_port..first_port + PORTS_PER_BLOCK;
                ports.extend(block.filter(|&port| bind_port(port).is_ok()));
            }
            if ports.len() >= port_count {
                ports.truncate(port_count);
                return Ok(Self {
                    ports,
                    _locks: locks,
                });
            }
        }
        Err(DevnetError::Config(format!(
            "port_count is {port_count}, but only {} ports of {RESERVABLE_PORTS:?} are free",
            ports.len()
        )))
    }

    pub fn ports(&self) -> &[u16] {
        &self.ports
    }

    /// Returns the endpoints of one validator for every two ports.
    pub fn list_endpoints(&self) -> Vec<Endpoints> {
        let (pairs, _) = self.ports.as_chunks();
        pairs
            .iter()
            .map(|&[peer_port, api_port]| Endpoints::new("127.0.0.1", peer_port, api_port))
            .collect()
    }
}

/// Fails if another program listens on `port`. The socket itself never listens, so a copy that a
/// concurrent fork inherits cannot block a validator.
fn bind_port(port: u16) -> std::io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
}
