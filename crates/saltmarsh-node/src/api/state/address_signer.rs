//! Signs the validator's `api_url` for clients that have not sent their token yet.
//!
//! It uses a transport key, which already signs handshakes for unauthenticated parties. No request
//! causes a use of the voting key.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltmarsh_api::AddressProof;
use saltmarsh_crypto::{Digest, SecretKey, hash_bytes};
use saltmarsh_types::ValidatorSet;

use crate::keys::KeyDirectory;
use crate::state::NodeState;

/// Requests for a missing key read the key directory at most this often.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the latest validator set that the validator knows, also while it recovers or catches up.
pub type LatestSetFn = Box<dyn Fn() -> ValidatorSet + Send + Sync>;

#[derive(Default)]
struct KeyCache {
    keys: Vec<SecretKey>,
    /// The time of the latest read, and the digest of the key that the latest set named then.
    last_read: Option<(Instant, Digest)>,
}

impl KeyCache {
    fn find_key(&self, digest: Digest) -> Option<&SecretKey> {
        let mut keys = self.keys.iter();
        keys.find(|key| hash_bytes(key.public_key().as_bytes()) == digest)
    }
}

pub struct AddressSigner {
    get_latest_set: LatestSetFn,
    cache: Mutex<KeyCache>,
}

impl AddressSigner {
    pub fn new(get_latest_set: LatestSetFn) -> Self {
        Self {
            get_latest_set,
            cache: Mutex::default(),
        }
    }

    /// Returns the validator's `api_url` in the latest set, if it is a member.
    pub fn find_api_url(&self, node: &NodeState) -> Option<String> {
        let set = (self.get_latest_set)();
        Some(set.find_member(node.own_id)?.api_url.clone())
    }

    /// Signs with the key of `key_digest`, or else with that of the latest set. Returns `None` if
    /// the validator lacks that key or is no member. It may read the key directory.
    pub fn sign_address(
        &self,
        node: &NodeState,
        nonce: &Digest,
        key_digest: Option<Digest>,
    ) -> Option<AddressProof> {
        let set = (self.get_latest_set)();
        let member = set.find_member(node.own_id)?;
        let named_digest = hash_bytes(&member.transport_key);
        let (key_digest, mut cache) = (key_digest.unwrap_or(named_digest), self.cache.lock());
        let is_outdated = cache.last_read.is_none_or(|(read_at, digest)| {
            digest != named_digest || read_at.elapsed() >= RELOAD_INTERVAL
        });
        if is_outdated && cache.find_key(key_digest).is_none() {
            cache.last_read = Some((Instant::now(), named_digest));
            if let Ok(keys) = KeyDirectory::new(&node.config.key_directory).read_transport_keys() {
                cache.keys = keys;
            }
        }
        let (network_id, key) = (
            node.services.genesis.network_id(),
            cache.find_key(key_digest)?,
        );
        Some(AddressProof::sign(
            network_id,
            nonce,
            set.epoch(),
            member,
            key,
        ))
    }
}
