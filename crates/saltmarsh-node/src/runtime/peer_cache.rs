//! Keeps the latest authenticated validator set in the key directory, so that a validator with an
//! empty or old data directory still knows its peers' addresses and transport keys.
//!
//! The cached set configures only the transport. The chain is always verified from the genesis, so
//! the validator runs without the cache if it cannot be read or written.

use std::io::ErrorKind;
use std::path::PathBuf;

use saltmarsh_api::files::{FileError, read_json, write_json};
use saltmarsh_crypto::Digest;
use saltmarsh_types::{Genesis, ValidatorSet};

use crate::keys::KeyDirectory;

const FILE_NAME: &str = "peers.json";
/// The latest known set that a restart has reversed. Its members are told of that restart.
const REVERSED_FILE_NAME: &str = "reversed-peers.json";

/// Returns the set in `file_name` if it is of the network of `current`.
fn read_set(keys: &KeyDirectory, file_name: &str, current: &ValidatorSet) -> Option<ValidatorSet> {
    let set: ValidatorSet = read_json(&keys.path().join(file_name)).ok()?;
    (set.network_id() == current.network_id()).then_some(set)
}

/// Returns the cached set if it is neither `current` nor of an earlier epoch.
pub fn read_later_peers(keys: &KeyDirectory, current: &ValidatorSet) -> Option<ValidatorSet> {
    read_set(keys, FILE_NAME, current)
        .filter(|set| set.epoch() >= current.epoch() && set.digest() != current.digest())
}

/// Returns the saved set of a reversed chain of the network of `current`.
pub fn read_reversed_peers(keys: &KeyDirectory, current: &ValidatorSet) -> Option<ValidatorSet> {
    read_set(keys, REVERSED_FILE_NAME, current)
}

/// Replaces the cached set with `set` after a restart, and keeps a later one as reversed.
pub(super) fn replace_peer_cache(keys: &KeyDirectory, set: &ValidatorSet) -> Result<(), FileError> {
    if let Some(reversed_set) = read_later_peers(keys, set) {
        write_json(&keys.path().join(REVERSED_FILE_NAME), &reversed_set)?;
    }
    write_json(&keys.path().join(FILE_NAME), set)
}

pub(super) struct PeerCache {
    path: PathBuf,
    /// The digest of the set that was last read, or whose write was last attempted.
    latest_digest: Digest,
}

impl PeerCache {
    /// Returns the cache with its set, which is that of `genesis` if the file is absent or invalid.
    pub fn load(keys: &KeyDirectory, genesis: &Genesis) -> (Self, ValidatorSet) {
        let path = keys.path().join(FILE_NAME);
        let result = read_json(&path).and_then(|set: ValidatorSet| {
            let (actual, expected) = (set.network_id(), genesis.network_id());
            if actual != expected {
                let reason = format!("network_id is {actual}, expected {expected}");
                return Err(FileError::invalid(&path, reason));
            }
            Ok(set)
        });
        let set = result.unwrap_or_else(|error| {
            match &error {
                FileError::Io { cause, .. } if cause.kind() == ErrorKind::NotFound => {}
                _ => tracing::warn!(%error, "ignoring the peer cache"),
            }
            genesis.validator_set().clone()
        });
        let cache = Self {
            path,
            latest_digest: set.digest(),
        };
        (cache, set)
    }

    /// Durably replaces the file if `set` has changed. A failed write is repeated only for the next
    /// set or after a restart.
    pub fn save_set(&mut self, set: &ValidatorSet) {
        if std::mem::replace(&mut self.latest_digest, set.digest()) == set.digest() {
            return;
        }
        if let Err(error) = write_json(&self.path, set) {
            tracing::warn!(
                %error,
                epoch = set.epoch().0,
                "cannot save the peer cache; after a disk replacement, this validator may need \
                 transition_chain_file"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use saltmarsh_types::testing::{TestConfig, TestNetwork};
    use saltmarsh_types::{Epoch, NetworkId, ValidatorSetFields};
    use tempfile::TempDir;

    use super::*;

    fn build_later_set(genesis: &Genesis, network_id: NetworkId) -> ValidatorSet {
        ValidatorSet::new(ValidatorSetFields {
            network_id,
            epoch: Epoch(3),
            ..genesis.validator_set().fields().clone()
        })
        .unwrap()
    }

    #[test]
    fn loads_only_a_valid_set_of_the_same_network() {
        let root = TempDir::new().unwrap();
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let keys = KeyDirectory::new(root.path());
        let load_set = || PeerCache::load(&keys, &genesis).1;
        let (mut cache, initial_set) = PeerCache::load(&keys, &genesis);
        cache.save_set(&initial_set);
        assert!(!cache.path.exists());

        let later_set = build_later_set(&genesis, *genesis.network_id());
        cache.save_set(&later_set);
        assert_eq!(load_set(), later_set);
        cache.save_set(&build_later_set(&genesis, NetworkId(later_set.digest())));
        assert_eq!(load_set(), *genesis.validator_set());
        fs::write(&cache.path, "{").unwrap();
        assert_eq!(load_set(), *genesis.validator_set());
    }
}
