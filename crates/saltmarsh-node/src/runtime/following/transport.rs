//! The keys and the transport settings of both sides of a follower's connections.

use std::net::SocketAddr;
use std::path::Path;

use saltmarsh_api::files::{read_secret_key, read_text};
use saltmarsh_crypto::{PublicKey, Scheme, hash_bytes};
use saltmarsh_engine::Services;
use saltmarsh_net::{Peer, PeerId, TransportConfig, TransportKey};
use saltmarsh_types::ValidatorId;
use saltmarsh_types::json::parse_public_key;

use crate::config::NodeConfig;
use crate::error::{NodeError, Result};

/// The transport key of a node's connections to its sources and its followers, in its key directory.
pub const REPLICATION_KEY_FILE_NAME: &str = "replication.key";
/// Keeps a handshake for this port from being valid at the validators' port.
const NETWORK_TAG: &[u8] = b"saltmarsh followers";

/// IDs follow from keys, so that no operator assigns them.
fn derive_peer_id(public_key: &[u8]) -> PeerId {
    let digest = hash_bytes(public_key);
    let prefix = digest
        .as_bytes()
        .first_chunk()
        .expect("a digest has 32 bytes");
    PeerId(ValidatorId::FIRST_FOLLOWER.0 | u32::from_le_bytes(*prefix))
}

fn check_scheme(path: &Path, public_key: &PublicKey) -> Result<()> {
    let (actual, expected) = (public_key.scheme(), Scheme::ml_dsa44());
    if actual != expected {
        let reason = format!("a replication key has scheme {actual}, expected {expected}");
        return Err(NodeError::from_invalid_file(path, reason));
    }
    Ok(())
}

/// A peer with an empty `address` is never dialed.
pub(super) fn read_peer(public_key_file: &Path, address: &str) -> Result<Peer> {
    let public_key = parse_public_key(read_text(public_key_file)?.trim())
        .map_err(|error| NodeError::from_invalid_file(public_key_file, error))?;
    check_scheme(public_key_file, &public_key)?;
    let peer = Peer {
        id: derive_peer_id(public_key.as_bytes()),
        address: address.to_owned(),
        public_key: public_key.as_bytes().to_vec(),
        is_retired: false,
    };
    (peer.validate()).map_err(|_| {
        NodeError::Config(format!("source.address is {address:?}, expected HOST:PORT"))
    })?;
    Ok(peer)
}

pub(super) fn read_replication_key(config: &NodeConfig) -> Result<TransportKey> {
    let path = config.key_directory.join(REPLICATION_KEY_FILE_NAME);
    if !path.exists() {
        return Err(NodeError::Config(format!(
            "[followers] and [[source]] need a key; create it with: \
             saltmarsh key generate --scheme ml-dsa-44 --output {}",
            path.display()
        )));
    }
    let key = read_secret_key(&path)?;
    check_scheme(&path, key.public_key())?;
    Ok(TransportKey::decode(&key.to_bytes())?)
}

pub(super) fn build_transport_config(
    config: &NodeConfig,
    services: &Services,
    listen_address: SocketAddr,
    key: TransportKey,
    peers: Vec<Peer>,
) -> TransportConfig {
    let network_id = services.genesis.network_id().0;
    let network_id = *hash_bytes(&[NETWORK_TAG, network_id.as_bytes()].concat()).as_bytes();
    let local_id = derive_peer_id(key.public_key());
    TransportConfig {
        incarnation: services.block_store.restart_history().get_incarnation(),
        source_address: config.peer.source_address,
        congestion_control: config.peer.congestion_control.clone(),
        ..TransportConfig::new(listen_address, network_id, local_id, key, peers)
    }
}
