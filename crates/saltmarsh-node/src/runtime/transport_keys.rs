//! Selects the transport key that new handshakes present.
//!
//! A peer accepts the keys of the two latest epochs that it knows, and its epoch is unknown until it
//! is connected. Whenever several keys may be the right one, they are therefore presented in turn:
//! - until a block of a new epoch is final, peers may know only the previous key;
//! - while this validator is behind or cut off, peers may accept only a later generation than it knows of.

use std::time::Duration;

use bytes::Bytes;
use saltmarsh_crypto::SecretKey;
use saltmarsh_net::TransportKey;

use crate::error::Result;
use crate::keys::KeyDirectory;

/// Longer than two of the transport's longest delays between dials.
const ALTERNATION_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the time without a named key, however many generations were never submitted.
const MAX_CONSECUTIVE_UNNAMED_KEYS: usize = 2;

pub(super) struct TransportKeys {
    directory: KeyDirectory,
    /// In ascending order of generation, and never empty.
    keys: Vec<SecretKey>,
    selected_key: SecretKey,
    selected_at: Duration,
    /// The index of `selected_key` among the candidates at its selection.
    candidate_index: usize,
    /// The most likely key at the previous selection. A new one is presented at once.
    preferred_key: SecretKey,
    is_key_missing: bool,
}

impl TransportKeys {
    pub fn load(directory: KeyDirectory, now: Duration) -> Result<Self> {
        let keys = directory.read_transport_keys()?;
        Ok(Self {
            directory,
            selected_key: keys[0].clone(),
            preferred_key: keys[0].clone(),
            keys,
            selected_at: now,
            candidate_index: 0,
            is_key_missing: false,
        })
    }

    /// `named_keys` are the public keys that validator sets name, the latest first.
    pub fn select_initial_key(&mut self, named_keys: &[Bytes]) -> TransportKey {
        let index = self.list_candidates(named_keys, false)[0];
        self.preferred_key = self.keys[index].clone();
        self.select_key(index)
    }

    /// Returns the key to present from `now` on, if it differs from the current one.
    pub fn select_next_key(
        &mut self,
        now: Duration,
        named_keys: &[Bytes],
        may_be_behind: bool,
    ) -> Option<TransportKey> {
        self.reload_keys(named_keys, may_be_behind);
        let candidates = self.list_candidates(named_keys, may_be_behind);
        let selected_index = self.find_index(self.selected_key.public_key().as_bytes());
        let previous_key =
            std::mem::replace(&mut self.preferred_key, self.keys[candidates[0]].clone());
        let is_selection_valid = selected_index.is_some_and(|index| candidates.contains(&index))
            && previous_key.public_key() == self.preferred_key.public_key();
        if is_selection_valid
            && (candidates.len() == 1 || now < self.selected_at + ALTERNATION_INTERVAL)
        {
            return None;
        }
        self.selected_at = now;
        self.candidate_index = match is_selection_valid {
            true => (self.candidate_index + 1) % candidates.len(),
            false => 0,
        };
        Some(self.select_key(candidates[self.candidate_index]))
    }

    fn select_key(&mut self, index: usize) -> TransportKey {
        self.selected_key = self.keys[index].clone();
        convert_key(&self.selected_key)
    }

    pub fn find_key(&self, public_key: &[u8]) -> Option<TransportKey> {
        Some(convert_key(&self.keys[self.find_index(public_key)?]))
    }

    fn find_index(&self, public_key: &[u8]) -> Option<usize> {
        self.keys
            .iter()
            .position(|key| key.public_key().as_bytes() == public_key)
    }

    /// Returns at least one index of `keys`, the most likely first.
    fn list_candidates(&self, named_keys: &[Bytes], may_be_behind: bool) -> Vec<usize> {
        let mut indexes: Vec<_> = named_keys
            .iter()
            .filter_map(|key| self.find_index(key))
            .collect();
        indexes.dedup();
        match indexes.iter().max() {
            None => (0..self.keys.len()).rev().collect(),
            Some(&index) if may_be_behind && index + 1 < self.keys.len() => {
                let later_indexes = Vec::from_iter((index + 1..self.keys.len()).rev());
                let chunks = later_indexes.chunks(MAX_CONSECUTIVE_UNNAMED_KEYS);
                chunks
                    .flat_map(|chunk| [&indexes, chunk].concat())
                    .collect()
            }
            Some(_) => indexes,
        }
    }

    fn lacks_latest_key(&self, named_keys: &[Bytes]) -> bool {
        named_keys
            .first()
            .is_some_and(|key| self.find_index(key).is_none())
    }

    /// Reads the directory again if a key that was added to it may be needed. A named key stays
    /// loaded even if its file has become unreadable.
    fn reload_keys(&mut self, named_keys: &[Bytes], may_be_behind: bool) {
        let mut result = Ok(());
        if may_be_behind || self.lacks_latest_key(named_keys) {
            result = self.directory.read_transport_keys().map(|keys| {
                for key in std::mem::replace(&mut self.keys, keys) {
                    let public_key = key.public_key().as_bytes();
                    if named_keys.iter().any(|named_key| named_key == public_key)
                        && self.find_index(public_key).is_none()
                    {
                        self.keys.insert(0, key);
                    }
                }
            });
        }
        let is_key_missing = self.lacks_latest_key(named_keys);
        if !std::mem::replace(&mut self.is_key_missing, is_key_missing) && is_key_missing {
            let result = result.and_then(|()| self.directory.check_key_files());
            let error = result.err().map(tracing::field::display);
            tracing::error!(
                error,
                "key_directory lacks the transport key that the latest known validator set names"
            );
        }
    }
}

fn convert_key(key: &SecretKey) -> TransportKey {
    TransportKey::decode(&key.to_bytes()).expect("the key directory checks the scheme")
}

#[cfg(test)]
mod tests {
    use saltmarsh_crypto::Scheme;
    use tempfile::TempDir;

    use super::*;

    /// Returns which of three key generations is presented in each of the first five intervals.
    fn list_presented_generations(named_generations: &[usize], may_be_behind: bool) -> Vec<usize> {
        let root = TempDir::new().unwrap();
        let directory = KeyDirectory::new(root.path().join("keys"));
        let scheme = Scheme::falcon512();
        let public_keys = [
            directory.initialize(scheme, &root.path().join("data")),
            directory.generate_next_keys(scheme),
            directory.generate_next_keys(scheme),
        ]
        .map(|keys| Bytes::copy_from_slice(keys.unwrap().transport_key.public_key().as_bytes()));
        let named_keys: Vec<_> = named_generations
            .iter()
            .map(|&index| public_keys[index].clone())
            .collect();
        let mut keys = TransportKeys::load(directory, Duration::ZERO).unwrap();
        let mut presented_key = keys.select_initial_key(&named_keys);
        (0..5)
            .map(|interval_index| {
                if let Some(key) = keys.select_next_key(
                    ALTERNATION_INTERVAL * interval_index,
                    &named_keys,
                    may_be_behind,
                ) {
                    presented_key = key;
                }
                public_keys
                    .iter()
                    .position(|key| key == presented_key.public_key())
                    .unwrap()
            })
            .collect()
    }

    #[test]
    fn presents_only_the_named_key_within_an_epoch() {
        assert_eq!(list_presented_generations(&[1], false), [1; 5]);
        assert_eq!(list_presented_generations(&[2, 2], true), [2; 5]);
    }

    #[test]
    fn alternates_with_the_previous_key_at_an_epoch_boundary() {
        assert_eq!(list_presented_generations(&[1, 0], false), [1, 0, 1, 0, 1]);
    }

    #[test]
    fn tries_later_generations_while_behind() {
        assert_eq!(list_presented_generations(&[0], true), [0, 2, 1, 0, 2]);
        assert_eq!(list_presented_generations(&[], true), [2, 1, 0, 2, 1]);
    }

    #[test]
    fn alternates_the_named_key_with_generations_added_since_the_start() {
        let root = TempDir::new().unwrap();
        let directory = KeyDirectory::new(root.path().join("keys"));
        let scheme = Scheme::falcon512();
        let mut generations = vec![directory.initialize(scheme, &root.path().join("data"))];
        let mut keys = TransportKeys::load(directory.clone(), Duration::ZERO).unwrap();
        generations.extend((0..3).map(|_| directory.generate_next_keys(scheme)));
        std::fs::write(directory.path().join("transport-0.key"), "damaged").unwrap();
        let public_keys = Vec::from_iter(generations.into_iter().map(|keys| {
            Bytes::copy_from_slice(keys.unwrap().transport_key.public_key().as_bytes())
        }));
        let presented_generations = (1..=5).map(|interval_index| {
            let now = ALTERNATION_INTERVAL * interval_index;
            let key = keys.select_next_key(now, &public_keys[..1], true)?;
            public_keys
                .iter()
                .position(|other| other == key.public_key())
        });
        assert_eq!(
            Vec::from_iter(presented_generations),
            [3, 2, 0, 1, 0].map(Some)
        );
    }
}
