//! Lottery tickets: one hash chain per validator and period, revealed backwards (L1).

use std::collections::BTreeMap;

use saltmarsh_crypto::{SecretKey, hash_parts};
use saltmarsh_types::{Decode, Digest, Encode, NetworkId, ValidatorId, impl_struct_codec};

use crate::Term;

pub const TERMS_PER_PERIOD: u64 = 64;
const SECRET_TAG: &[u8; 8] = b"SM3:TSEC";
const CHAIN_TAG: &[u8; 8] = b"SM3:TCHN";
const RANK_TAG: &[u8; 8] = b"SM3:TRNK";
const MASK_TAG: &[u8; 8] = b"SM3:TMSK";
const CHECKSUM_TAG: &[u8; 8] = b"SM3:TSUM";

/// A run of terms with one seed, and one commitment per validator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period(pub u64);

impl_struct_codec!(Period { 0 });

impl Period {
    pub fn from_term(term: Term) -> Self {
        Self(term.0 / TERMS_PER_PERIOD)
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// A link of a hash chain. Its hash is the previous term's ticket, and that of a period's first
/// ticket is the commitment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ticket(pub [u8; 16]);

impl_struct_codec!(Ticket { 0 });

impl Ticket {
    fn from_parts(parts: &[&[u8]]) -> Self {
        Self(
            *hash_parts(parts)
                .0
                .first_chunk()
                .expect("a digest has 32 bytes"),
        )
    }

    /// `owner` and `period` separate the chains, so that a copy of another commitment is useless.
    fn hash_repeatedly(self, owner: ValidatorId, period: Period, count: u64) -> Self {
        (0..count).fold(self, |link, _| {
            Self::from_parts(&[
                CHAIN_TAG,
                &owner.0.to_be_bytes(),
                &period.0.to_be_bytes(),
                &link.0,
            ])
        })
    }

    /// Returns the commitment under which this is the ticket of `owner` for `term`.
    pub fn compute_commitment(self, owner: ValidatorId, term: Term) -> Self {
        self.hash_repeatedly(
            owner,
            Period::from_term(term),
            term.0 % TERMS_PER_PERIOD + 1,
        )
    }

    /// The lowest rank wins.
    pub fn compute_rank(self, seed: u32) -> Digest {
        hash_parts(&[RANK_TAG, &seed.to_be_bytes(), &self.0])
    }
}

/// Derives one validator's tickets from its voting key, so a restart does not change them.
pub struct TicketGenerator {
    owner: ValidatorId,
    secret: Digest,
    /// The secrets of replaced keys, by the last period whose commitment derives from them.
    replaced_secrets: BTreeMap<Period, Digest>,
}

/// A replaced secret in a form that only the holder of the current one can read or alter.
struct EncryptedSecret {
    last_period: Period,
    ciphertext: Digest,
    checksum: Digest,
}

impl_struct_codec!(EncryptedSecret {
    last_period,
    ciphertext,
    checksum
});

const ENCRYPTED_SECRET_BYTES: usize = size_of::<Period>() + 2 * size_of::<Digest>();

impl TicketGenerator {
    pub fn new(network_id: &NetworkId, owner: ValidatorId, voting_key: &SecretKey) -> Self {
        Self {
            owner,
            secret: hash_parts(&[SECRET_TAG, &network_id.0.0, &voting_key.to_bytes()]),
            replaced_secrets: BTreeMap::new(),
        }
    }

    /// Keeps the tickets to which `previous` has committed in `period`. Peers accept no second
    /// commitment, because its owner could choose the new key to fit the seed.
    pub(crate) fn inherit_secrets(&mut self, previous: &Self, period: Period) {
        self.replaced_secrets
            .extend(previous.replaced_secrets.range(period..));
        if previous.secret != self.secret {
            self.replaced_secrets
                .entry(period.next())
                .or_insert(previous.secret);
        }
    }

    pub(crate) fn encrypt_replaced_secrets(&self) -> Vec<u8> {
        let entries = self.replaced_secrets.iter().map(|(&last_period, &secret)| {
            let checksum = self.compute_checksum(last_period, secret);
            EncryptedSecret {
                last_period,
                ciphertext: self.apply_mask(checksum, secret),
                checksum,
            }
        });
        entries.flat_map(|entry| entry.to_bytes()).collect()
    }

    /// Ignores the entries of `bytes` that are damaged, or were encrypted for another key.
    pub(crate) fn decrypt_replaced_secrets(&mut self, bytes: &[u8]) {
        let chunks = bytes.chunks(ENCRYPTED_SECRET_BYTES);
        for entry in chunks.flat_map(|chunk| EncryptedSecret::from_bytes(chunk.to_vec())) {
            let secret = self.apply_mask(entry.checksum, entry.ciphertext);
            if self.compute_checksum(entry.last_period, secret) == entry.checksum {
                self.replaced_secrets.insert(entry.last_period, secret);
            }
        }
    }

    fn compute_checksum(&self, period: Period, secret: Digest) -> Digest {
        hash_parts(&[
            CHECKSUM_TAG,
            &self.secret.0,
            &period.0.to_be_bytes(),
            &secret.0,
        ])
    }

    fn apply_mask(&self, checksum: Digest, value: Digest) -> Digest {
        let mask = hash_parts(&[MASK_TAG, &self.secret.0, &checksum.0]);
        Digest(std::array::from_fn(|index| value.0[index] ^ mask.0[index]))
    }

    fn derive_link(&self, period: Period, hash_count: u64) -> Ticket {
        let replaced = self.replaced_secrets.range(period..).next();
        let secret = replaced.map_or(&self.secret, |(_, secret)| secret);
        Ticket::from_parts(&[SECRET_TAG, &secret.0, &period.0.to_be_bytes()])
            .hash_repeatedly(self.owner, period, hash_count)
    }

    pub fn derive_ticket(&self, term: Term) -> Ticket {
        let later_term_count = TERMS_PER_PERIOD - 1 - term.0 % TERMS_PER_PERIOD;
        self.derive_link(Period::from_term(term), later_term_count)
    }

    pub fn derive_commitment(&self, period: Period) -> Ticket {
        self.derive_link(period, TERMS_PER_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_generator(generation: u8) -> TicketGenerator {
        TicketGenerator {
            owner: ValidatorId(0),
            secret: Digest([generation; 32]),
            replaced_secrets: BTreeMap::new(),
        }
    }

    /// Returns the key generation from which `generator` derives each of the periods 6 to 9.
    fn list_generations(generator: &TicketGenerator) -> [u8; 4] {
        [6, 7, 8, 9].map(Period).map(|period| {
            let commitment = generator.derive_commitment(period);
            (0..4)
                .find(|&generation| {
                    build_generator(generation).derive_commitment(period) == commitment
                })
                .unwrap()
        })
    }

    #[test]
    fn committed_periods_keep_their_secret_if_it_is_intact_and_encrypted_for_the_key() {
        let [first, mut second, mut third] = [0, 1, 2].map(build_generator);
        second.inherit_secrets(&first, Period(5));
        third.inherit_secrets(&second, Period(6));
        assert_eq!(list_generations(&third), [0, 1, 2, 2]);
        let bytes = third.encrypt_replaced_secrets();
        assert!(!bytes.windows(32).any(|window| window == second.secret.0));
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[ENCRYPTED_SECRET_BYTES] ^= 1;
        for (generation, bytes, expected) in [
            (2, &bytes, [0, 1, 2, 2]),
            (2, &damaged_bytes, [0, 2, 2, 2]),
            (3, &bytes, [3; 4]),
        ] {
            let mut restarted = build_generator(generation);
            restarted.decrypt_replaced_secrets(bytes);
            assert_eq!(list_generations(&restarted), expected);
        }
    }
}
