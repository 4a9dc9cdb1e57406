//! Lottery tickets: one hash chain per validator and period, revealed backwards (L1).

use saltmarsh_crypto::{SecretKey, hash_parts};
use saltmarsh_types::{Digest, NetworkId, ValidatorId, impl_struct_codec};

use crate::Term;

pub const TERMS_PER_PERIOD: u64 = 64;
const SECRET_TAG: &[u8; 8] = b"SM3:TSEC";
const CHAIN_TAG: &[u8; 8] = b"SM3:TCHN";
const RANK_TAG: &[u8; 8] = b"SM3:TRNK";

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
    pub(super) owner: ValidatorId,
    pub(super) secret: Digest,
}

impl TicketGenerator {
    pub fn new(network_id: &NetworkId, owner: ValidatorId, voting_key: &SecretKey) -> Self {
        Self {
            owner,
            secret: hash_parts(&[SECRET_TAG, &network_id.0.0, &voting_key.to_bytes()]),
        }
    }

    fn derive_link(&self, period: Period, hash_count: u64) -> Ticket {
        Ticket::from_parts(&[SECRET_TAG, &self.secret.0, &period.0.to_be_bytes()])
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
