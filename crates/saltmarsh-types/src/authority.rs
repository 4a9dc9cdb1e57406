//! The authority's keys, and the proposals that a quorum of them approves.

use std::collections::BTreeMap;

use saltmarsh_crypto::{Digest, PublicKey, hash_parts};
use serde::{Deserialize, Serialize};

use crate::codec::write_list;
use crate::{
    Approval, BatchContent, Decode, DecodeError, Encode, NetworkId, Reader, impl_struct_codec, json,
};

/// Largest number of the authority's keys.
pub const MAX_AUTHORITY_KEYS: usize = 32;

const PROPOSAL_TAG: &[u8; 8] = b"SM3:AUTH";
/// Starts the encoding of several keys. No signature scheme has this ID.
const KEY_LIST_MARKER: u8 = 0;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AuthorityError {
    #[error("the authority has {0} keys; expected 1 to {MAX_AUTHORITY_KEYS}")]
    InvalidKeyCount(usize),
    #[error("the authority's threshold is {threshold}; expected 1 to its key count {key_count}")]
    InvalidThreshold { threshold: u8, key_count: usize },
    #[error("the authority's keys {0} and {1} are equal")]
    RepeatedKey(usize, usize),
    #[error(
        "the authority has several keys, so its batches need approvals instead of a signature; use `saltmarsh authority propose`"
    )]
    ApprovalsRequired,
    #[error("the proposal is for network {actual}; expected {expected}")]
    WrongNetwork {
        actual: NetworkId,
        expected: NetworkId,
    },
    #[error("the proposal is for authority_revision {actual}; the current one is {expected}")]
    WrongRevision { actual: u64, expected: u64 },
    #[error("the proposal is valid until {valid_until_ms} ms, before timestamp_ms {timestamp_ms}")]
    Expired {
        valid_until_ms: u64,
        timestamp_ms: u64,
    },
    #[error("the proposal has already executed")]
    AlreadyExecuted,
    #[error("an earlier batch of the block replaces the authority")]
    Replaced,
    #[error("approval_count {approval_count} is below the authority's threshold {threshold}")]
    TooFewApprovals {
        approval_count: usize,
        threshold: u8,
    },
    #[error("the approval of authority key {0} is for another proposal")]
    WrongProposal(u32),
    #[error("the approval is not signed by the current authority key {0}")]
    InvalidApproval(u32),
}

/// Distinct keys, of which `threshold` act as [`crate::ParticipantId::AUTHORITY`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "AuthorityFields")]
pub struct Authority(AuthorityFields);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AuthorityFields {
    threshold: u8,
    #[serde(with = "json::public_keys")]
    keys: Vec<PublicKey>,
}

impl Authority {
    pub fn new(threshold: u8, keys: Vec<PublicKey>) -> Result<Self, AuthorityError> {
        let key_count = keys.len();
        if !(1..=MAX_AUTHORITY_KEYS).contains(&key_count) {
            return Err(AuthorityError::InvalidKeyCount(key_count));
        }
        if !(1..=key_count).contains(&threshold.into()) {
            return Err(AuthorityError::InvalidThreshold {
                threshold,
                key_count,
            });
        }
        let mut indexes = BTreeMap::new();
        for (index, key) in keys.iter().enumerate() {
            if let Some(first_index) = indexes.insert(key.as_bytes(), index) {
                return Err(AuthorityError::RepeatedKey(first_index, index));
            }
        }
        Ok(Self(AuthorityFields { threshold, keys }))
    }

    pub fn threshold(&self) -> u8 {
        self.0.threshold
    }

    pub fn keys(&self) -> &[PublicKey] {
        &self.0.keys
    }

    /// Returns the key of a 1-of-1 authority, which can sign batches like a participant.
    pub fn get_single_key(&self) -> Option<&PublicKey> {
        self.keys().first().filter(|_| self.keys().len() == 1)
    }

    /// Checks that one of the keys approved the proposal with `proposal_digest`.
    pub fn verify_approval(
        &self,
        approval: &Approval,
        proposal_digest: &Digest,
    ) -> Result<(), AuthorityError> {
        let key_index = approval.validator.0;
        if approval.proposal_digest != *proposal_digest {
            return Err(AuthorityError::WrongProposal(key_index));
        }
        let message = Approval::build_message(proposal_digest);
        match self.keys().get(key_index as usize) {
            Some(key) if key.verify(&message, &approval.signature) => Ok(()),
            _ => Err(AuthorityError::InvalidApproval(key_index)),
        }
    }

    /// Checks that `threshold` keys approved `content`. It stops at the first invalid signature.
    pub fn verify_authorization(
        &self,
        authorization: &Authorization,
        content: &BatchContent,
    ) -> Result<(), AuthorityError> {
        let (approval_count, threshold) = (authorization.approvals.len(), self.threshold());
        if approval_count < threshold.into() {
            return Err(AuthorityError::TooFewApprovals {
                approval_count,
                threshold,
            });
        }
        let proposal_digest = authorization.context.compute_proposal_digest(content);
        let mut approvals = authorization.approvals.iter();
        approvals.try_for_each(|approval| self.verify_approval(approval, &proposal_digest))
    }
}

impl From<PublicKey> for Authority {
    fn from(key: PublicKey) -> Self {
        Self(AuthorityFields {
            threshold: 1,
            keys: vec![key],
        })
    }
}

impl TryFrom<AuthorityFields> for Authority {
    type Error = AuthorityError;

    fn try_from(fields: AuthorityFields) -> Result<Self, AuthorityError> {
        Self::new(fields.threshold, fields.keys)
    }
}

/// A single key encodes as itself, which keeps the network IDs and state roots of protocol versions 1 and 2.
impl Encode for Authority {
    fn encode(&self, output: &mut Vec<u8>) {
        if let Some(key) = self.get_single_key() {
            return key.encode(output);
        }
        output.extend([KEY_LIST_MARKER, self.threshold()]);
        write_list(output, self.keys());
    }
}

impl Decode for Authority {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.skip_marker(KEY_LIST_MARKER) {
            return reader.read::<PublicKey>().map(Self::from);
        }
        let threshold = reader.read()?;
        let keys = reader.read_list("authority key count", MAX_AUTHORITY_KEYS)?;
        if keys.len() == 1 {
            return Err(DecodeError::invalid(
                "authority",
                "a single key is encoded as a list",
            ));
        }
        Self::new(threshold, keys).map_err(|error| DecodeError::invalid("authority", error))
    }
}

/// What a proposal of the authority states besides its content.
///
/// Approvals take longer to collect than a batch ID is valid, so they sign this instead of the ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalContext {
    pub network_id: NetworkId,
    /// Each change of the authority increments it, which invalidates all earlier approvals.
    pub authority_revision: u64,
    /// The last block timestamp at which the proposal can execute.
    pub valid_until_ms: u64,
    /// Distinguishes proposals with equal content, and names their incarnation: see [`Self::build_nonce`].
    pub nonce: Digest,
}

impl_struct_codec!(ProposalContext {
    network_id,
    authority_revision,
    valid_until_ms,
    nonce
});

impl ProposalContext {
    pub fn compute_proposal_digest(&self, content: &BatchContent) -> Digest {
        hash_parts(&[PROPOSAL_TAG, &self.to_bytes(), &content.to_bytes()])
    }
}

/// The approvals that replace the signature in a batch of the authority.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Authorization {
    pub context: ProposalContext,
    /// At least one, in strictly ascending order of key index.
    pub(crate) approvals: Vec<Approval>,
}

impl Authorization {
    /// The digest that the first approval states. [`Authority::verify_authorization`] checks it.
    pub fn proposal_digest(&self) -> Digest {
        self.approvals[0].proposal_digest
    }
}

impl Encode for Authorization {
    fn encode(&self, output: &mut Vec<u8>) {
        self.context.encode(output);
        write_list(output, &self.approvals);
    }
}

impl Decode for Authorization {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let context = reader.read()?;
        let approvals: Vec<Approval> = reader.read_list("approval_count", MAX_AUTHORITY_KEYS)?;
        if approvals.is_empty()
            || !approvals.is_sorted_by(|left, right| left.validator < right.validator)
        {
            let reason = "expected at least one, in strictly ascending order of key index";
            return Err(DecodeError::invalid("approvals", reason));
        }
        Ok(Self { context, approvals })
    }
}
