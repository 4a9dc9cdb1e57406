//! The addresses of the emulated network: a 16-bit prefix followed by a 16-bit host number.
//!
//! Every socket is bound to an address with [`LOCAL_PREFIX`], and reaches another host through an
//! address with a remote prefix, which is routed to the emulator. The emulator exchanges the two
//! prefixes of a packet. That makes the destination local and the source remote, so the reply
//! takes the same path, and it changes no checksum. All addresses are in 127.0.0.0/8.

use std::net::Ipv4Addr;

use saltmarsh_devnet::Endpoints;

const LOCAL_PREFIX: u16 = 0x7f01;
const PEER_PREFIX: u16 = 0x7f80;
/// Clients in region `r` use this prefix plus `r`.
const FIRST_CLIENT_PREFIX: u16 = 0x7f81;
/// Validator `i` has host number `i + 1`.
const CLIENT_HOST: u16 = 0xfffe;
const PEER_PORT: u16 = 7400;
const API_PORT: u16 = 7401;
const FOLLOWER_PORT: u16 = 7402;

/// The source of every client connection.
pub const CLIENT_ADDRESS: Ipv4Addr = build_address(LOCAL_PREFIX, CLIENT_HOST);

/// The two ends of a packet. Values are validator indexes or regions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Peer { sender: usize, receiver: usize },
    Request { region: usize, validator: usize },
    Response { validator: usize, region: usize },
}

impl Route {
    /// The values of the result may exceed the network's size.
    pub fn from_addresses(source: Ipv4Addr, destination: Ipv4Addr) -> Option<Self> {
        let [(_, source_host), (prefix, destination_host)] = [source, destination]
            .map(|address| ((address.to_bits() >> 16) as u16, address.to_bits() as u16));
        let sender = usize::from(source_host.checked_sub(1)?);
        let receiver = usize::from(destination_host.checked_sub(1)?);
        if prefix == PEER_PREFIX {
            return Some(Self::Peer { sender, receiver });
        }
        let region = prefix.checked_sub(FIRST_CLIENT_PREFIX)?.into();
        Some(if source_host == CLIENT_HOST {
            let validator = receiver;
            Self::Request { region, validator }
        } else {
            let validator = sender;
            Self::Response { validator, region }
        })
    }
}

const fn build_address(prefix: u16, host: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits((prefix as u32) << 16 | host as u32)
}

/// Returns the local address of `validator`.
pub fn get_source_address(validator: usize) -> Ipv4Addr {
    build_address(LOCAL_PREFIX, validator as u16 + 1)
}

pub fn get_peer_address(validator: usize) -> Ipv4Addr {
    build_address(PEER_PREFIX, validator as u16 + 1)
}

/// Returns the address at which clients in `region` reach `validator`.
pub fn get_api_address(region: usize, validator: usize) -> Ipv4Addr {
    build_address(FIRST_CLIENT_PREFIX + region as u16, validator as u16 + 1)
}

/// Returns the address at which validators see the clients in `region`.
pub fn get_remote_client_address(region: usize) -> Ipv4Addr {
    build_address(FIRST_CLIENT_PREFIX + region as u16, CLIENT_HOST)
}

/// The API URL of the result bypasses the emulator, for readiness probes and metrics.
pub fn get_endpoints(validator: usize) -> Endpoints {
    let host = get_source_address(validator).to_string();
    Endpoints {
        peer_address: format!("{}:{PEER_PORT}", get_peer_address(validator)),
        ..Endpoints::new(&host, PEER_PORT, API_PORT)
    }
}

/// The peer addresses of the result are those at which `validator` serves followers.
pub fn get_follower_endpoints(validator: usize) -> Endpoints {
    Endpoints {
        peer_address: format!("{}:{FOLLOWER_PORT}", get_peer_address(validator)),
        peer_listen_address: (get_source_address(validator), FOLLOWER_PORT).into(),
        ..get_endpoints(validator)
    }
}

/// Like [`get_endpoints`], with TLS for the clients of `region_count` regions.
pub fn get_tls_endpoints(validator: usize, region_count: usize) -> Endpoints {
    let addresses = (0..region_count).map(|region| get_api_address(region, validator));
    Endpoints {
        api_aliases: addresses.map(|address| address.to_string()).collect(),
        ..get_endpoints(validator)
    }
}

pub fn get_client_api_url(region: usize, validator: usize) -> String {
    format!("https://{}:{API_PORT}", get_api_address(region, validator))
}
