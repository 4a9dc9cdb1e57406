//! The voting key from which a validator's tickets of each period derive (L1).
//!
//! Peers accept no second commitment, because its owner could choose a new key to fit the seed. So
//! the periods that are committed at a key change keep the replaced key. The chain alone determines
//! those periods: a validator that has lost the replaced key's secret abstains in them.

use std::collections::BTreeMap;

use saltmarsh_crypto::{PublicKey, SecretKey, hash_parts};
use saltmarsh_types::{Decode, Digest, Encode, NetworkId, ValidatorId, impl_struct_codec};

use super::{Period, TicketGenerator};

const MASK_TAG: &[u8; 8] = b"SM3:TMSK";
const CHECKSUM_TAG: &[u8; 8] = b"SM3:TSUM";
const ENCRYPTED_SECRET_BYTES: usize = 3 * size_of::<Digest>();

/// A replaced voting key, from which the tickets up to `last_period` derive.
pub struct ReplacedKey {
    pub last_period: Period,
    /// `None` if the key is unknown.
    pub public_key: Option<PublicKey>,
    /// `None` if the key is unknown or retired.
    pub secret_key: Option<SecretKey>,
}

/// A replaced secret in a form that only the holder of the current one can read or alter.
struct EncryptedSecret {
    key_digest: Digest,
    ciphertext: Digest,
    checksum: Digest,
}

impl_struct_codec!(EncryptedSecret {
    key_digest,
    ciphertext,
    checksum
});

pub(crate) struct TicketSecrets {
    network_id: NetworkId,
    current: TicketGenerator,
    /// The digest of each replaced public key, by its `last_period`.
    replaced_keys: BTreeMap<Period, Option<Digest>>,
    /// The available secrets, by the digest of their public key.
    secrets: BTreeMap<Digest, Digest>,
}

fn hash_public_key(key: &PublicKey) -> Digest {
    hash_parts(&[key.as_bytes()])
}

impl TicketSecrets {
    pub fn new(network_id: &NetworkId, owner: ValidatorId, voting_key: &SecretKey) -> Self {
        let current = TicketGenerator::new(network_id, owner, voting_key);
        Self {
            network_id: *network_id,
            replaced_keys: BTreeMap::new(),
            secrets: [(hash_public_key(voting_key.public_key()), current.secret)].into(),
            current,
        }
    }

    /// Replaces an earlier argument that has the same `last_period`.
    pub fn insert_replaced_key(&mut self, key: &ReplacedKey) {
        let key_digest = key.public_key.as_ref().map(hash_public_key);
        self.replaced_keys.insert(key.last_period, key_digest);
        if let Some((key_digest, secret_key)) = key_digest.zip(key.secret_key.as_ref()) {
            let generator = TicketGenerator::new(&self.network_id, self.current.owner, secret_key);
            self.secrets.insert(key_digest, generator.secret);
        }
    }

    /// Takes the secrets of `previous`: its own key's, and those that its periods use.
    pub fn inherit_secrets(&mut self, previous: &Self) {
        let is_used = |key_digest: &Digest, secret: &Digest| {
            *secret == previous.current.secret
                || (previous.replaced_keys.values()).any(|key| *key == Some(*key_digest))
        };
        let secrets = previous.secrets.iter();
        self.secrets
            .extend(secrets.filter(|(key_digest, secret)| is_used(key_digest, secret)));
    }

    /// Returns `None` if the secret of `period` is unavailable.
    pub fn find_generator(&self, period: Period) -> Option<TicketGenerator> {
        let secret = match self.replaced_keys.range(period..).next() {
            Some((_, key_digest)) => *self.secrets.get(key_digest.as_ref()?)?,
            None => self.current.secret,
        };
        Some(TicketGenerator {
            secret,
            ..self.current
        })
    }

    pub fn encrypt_replaced_secrets(&self) -> Vec<u8> {
        let key_digests = self.replaced_keys.values().flatten();
        let entries = key_digests.filter_map(|&key_digest| {
            let secret = *self.secrets.get(&key_digest)?;
            let checksum = self.compute_checksum(key_digest, secret);
            Some(EncryptedSecret {
                key_digest,
                ciphertext: self.apply_mask(checksum, secret),
                checksum,
            })
        });
        entries.flat_map(|entry| entry.to_bytes()).collect()
    }

    /// Ignores the entries of `bytes` that are damaged, or were encrypted for another key.
    pub fn decrypt_replaced_secrets(&mut self, bytes: &[u8]) {
        let chunks = bytes.chunks(ENCRYPTED_SECRET_BYTES);
        for entry in chunks.flat_map(|chunk| EncryptedSecret::from_bytes(chunk.to_vec())) {
            let secret = self.apply_mask(entry.checksum, entry.ciphertext);
            if self.compute_checksum(entry.key_digest, secret) == entry.checksum {
                self.secrets.insert(entry.key_digest, secret);
            }
        }
    }

    fn compute_checksum(&self, key_digest: Digest, secret: Digest) -> Digest {
        hash_parts(&[
            CHECKSUM_TAG,
            &self.current.secret.0,
            &key_digest.0,
            &secret.0,
        ])
    }

    fn apply_mask(&self, checksum: Digest, value: Digest) -> Digest {
        let mask = hash_parts(&[MASK_TAG, &self.current.secret.0, &checksum.0]);
        Digest(std::array::from_fn(|index| value.0[index] ^ mask.0[index]))
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_crypto::Scheme;

    use super::*;

    const NETWORK_ID: NetworkId = NetworkId(Digest([0; 32]));

    fn derive_key(generation: u8) -> SecretKey {
        SecretKey::from_seed(Scheme::ml_dsa44(), &[generation; 32])
    }

    /// Each earlier key is retired, and the `last_period` of generation g is 6 + g.
    fn build_secrets(generation: u8) -> TicketSecrets {
        let mut secrets = TicketSecrets::new(&NETWORK_ID, ValidatorId(0), &derive_key(generation));
        for earlier in 0..generation {
            secrets.insert_replaced_key(&ReplacedKey {
                last_period: Period(6 + u64::from(earlier)),
                public_key: Some(derive_key(earlier).public_key().clone()),
                secret_key: None,
            });
        }
        secrets
    }

    /// Returns the key generation from which `secrets` derives each of the periods 6 to 9.
    fn list_generations(secrets: &TicketSecrets) -> [Option<u8>; 4] {
        [6, 7, 8, 9].map(|period| {
            let secret = secrets.find_generator(Period(period))?.secret;
            (0..4).find(|&generation| build_secrets(generation).current.secret == secret)
        })
    }

    #[test]
    fn committed_period_keeps_its_secret_or_has_none() {
        let [first, mut second, mut third] = [0, 1, 2].map(build_secrets);
        second.inherit_secrets(&first);
        third.inherit_secrets(&second);
        assert_eq!(list_generations(&third), [0, 1, 2, 2].map(Some));
        let bytes = third.encrypt_replaced_secrets();
        let secret = second.current.secret;
        assert!(!bytes.windows(32).any(|window| window == secret.0));
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[0] ^= 1;
        for (generation, bytes, expected) in [
            (2, &bytes, [0, 1, 2, 2].map(Some)),
            (2, &damaged_bytes, [None, Some(1), Some(2), Some(2)]),
            (2, &Vec::new(), [None, None, Some(2), Some(2)]),
            (3, &bytes, [None, None, None, Some(3)]),
        ] {
            let mut restarted = build_secrets(generation);
            restarted.decrypt_replaced_secrets(bytes);
            assert_eq!(list_generations(&restarted), expected);
        }
    }
}
