//! The keys that may authenticate, and what a connection with each may carry.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};

use crate::{Peer, PeerId};

/// SHA-256 of a raw public key.
pub(crate) type Fingerprint = [u8; 32];

pub(crate) fn compute_fingerprint(public_key: &[u8]) -> Fingerprint {
    digest(&SHA256, public_key)
        .as_ref()
        .try_into()
        .expect("SHA-256 digests have 32 bytes")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyStatus {
    Current,
    /// The key is retired, and its ID has no current key.
    Removed,
    /// The key is retired, and its ID has a current key. It does not speak for that ID.
    Superseded,
}

/// The keys of each ID, the local one included, in the order of the peer list.
#[derive(Clone, Default)]
pub(crate) struct KeyList(BTreeMap<PeerId, Vec<(Fingerprint, KeyStatus)>>);

impl KeyList {
    pub fn new(peers: &[Peer]) -> Self {
        let mut list = Self::default();
        let (retired, current): (Vec<_>, Vec<_>) = peers.iter().partition(|peer| peer.is_retired);
        for peer in current.into_iter().chain(retired) {
            let keys = list.0.entry(peer.id).or_default();
            let status = match keys.first() {
                _ if !peer.is_retired => KeyStatus::Current,
                Some((_, KeyStatus::Current)) => KeyStatus::Superseded,
                _ => KeyStatus::Removed,
            };
            let key = compute_fingerprint(&peer.public_key);
            if keys.iter().all(|listed| listed.0 != key) {
                keys.push((key, status));
            }
        }
        list
    }

    pub fn count_ids(&self) -> usize {
        self.0.len()
    }

    pub fn list_ids(&self) -> Vec<PeerId> {
        self.0.keys().copied().collect()
    }

    /// Returns the keys of `peer`, the current ones first.
    pub fn get_keys(&self, peer: PeerId) -> &[(Fingerprint, KeyStatus)] {
        self.0.get(&peer).map_or(&[], Vec::as_slice)
    }

    pub fn get_status(&self, peer: PeerId, key: &Fingerprint) -> Option<KeyStatus> {
        let listed = self.get_keys(peer).iter().find(|listed| listed.0 == *key);
        listed.map(|listed| listed.1)
    }

    pub fn is_superseded(&self, peer: PeerId, key: &Fingerprint) -> bool {
        self.get_status(peer, key) == Some(KeyStatus::Superseded)
    }
}
