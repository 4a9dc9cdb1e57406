//! The formats of validator set changes and their approvals.

use saltmarsh_crypto::{Digest, Scheme, SecretKey, Signature, hash_parts};
use serde::{Deserialize, Serialize};

use crate::codec::{write_bytes, write_list};
use crate::descriptor::build_tagged_message;
use crate::{
    Authority, Batch, BatchContent, BatchId, BatchKey, Decode, DecodeError, Encode, Incarnation,
    MAX_VALIDATORS, NetworkId, Operation, ParticipantId, Protocol, Reader, ValidatorDescriptor,
    ValidatorId, ValidatorSet, define_format_version, impl_struct_codec, json,
};

const PROPOSAL_TAG: &[u8; 8] = b"SM1:MEMB";
pub(crate) const APPROVAL_TAG: &[u8; 8] = b"SM1:APPR";
pub(crate) const UPDATE_TAG: &[u8; 8] = b"SM1:UPDT";
pub(crate) const UPDATE_KIND: u8 = 0;
const MEMBERSHIP_KIND: u8 = 1;

/// A new entry for an existing validator, which keeps its ID.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    pub validator: ValidatorId,
    pub descriptor: ValidatorDescriptor,
}

impl_struct_codec!(Replacement {
    validator,
    descriptor
});

define_format_version! {
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "u8", into = "u8")]
    pub(crate) ProposalVersion("proposal version") {
        /// Keeps the protocol.
        V1 = 1,
        V2 = 2,
        /// Replaces the authority.
        V3 = 3,
        /// Includes `max_block_transfers`, and optionally replaces the authority.
        V4 = 4,
        /// The incarnation, followed by a proposal of an earlier version.
        V5 = 5,
    }
}

/// A change of the membership, the protocol or the authority, without its approvals. Its descriptors have
/// the membership or the replacement context.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MembershipProposal {
    pub network_id: NetworkId,
    /// The `membership_revision` of the sets to which the proposal applies.
    pub membership_revision: u32,
    /// Always the first before protocol version 6.
    pub incarnation: Incarnation,
    /// The new protocol version, which is at least 2 and at least the current one, with all
    /// parameters.
    pub protocol: Option<Protocol>,
    /// Replaces the ledger's authority, whatever it is by then. It needs protocol version 3.
    pub authority: Option<Authority>,
    /// The new voting scheme. A different scheme requires replacing every remaining member.
    pub scheme: Option<Scheme>,
    pub remove: Vec<ValidatorId>,
    pub replace: Vec<Replacement>,
    /// New members, which receive consecutive IDs in this order.
    pub add: Vec<ValidatorDescriptor>,
}

impl MembershipProposal {
    /// Returns a proposal for `current` with empty lists.
    pub fn new(current: &ValidatorSet) -> Self {
        Self {
            network_id: *current.network_id(),
            membership_revision: current.fields().membership_revision,
            incarnation: Incarnation::FIRST,
            protocol: None,
            authority: None,
            scheme: None,
            remove: Vec::new(),
            replace: Vec::new(),
            add: Vec::new(),
        }
    }

    pub(crate) fn format_version(&self) -> ProposalVersion {
        match self.incarnation.is_first() {
            true => self.get_body_version(),
            false => ProposalVersion::V5,
        }
    }

    fn get_body_version(&self) -> ProposalVersion {
        match self.protocol {
            Some(protocol) if protocol.parameters.has_block_limit() => ProposalVersion::V4,
            _ if self.authority.is_some() => ProposalVersion::V3,
            None => ProposalVersion::V1,
            Some(_) => ProposalVersion::V2,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        hash_parts(&[PROPOSAL_TAG, &self.to_bytes()])
    }

    pub fn list_descriptors(&self) -> impl Iterator<Item = &ValidatorDescriptor> {
        self.replace
            .iter()
            .map(|replacement| &replacement.descriptor)
            .chain(&self.add)
    }
}

impl Encode for MembershipProposal {
    fn encode(&self, output: &mut Vec<u8>) {
        if !self.incarnation.is_first() {
            ProposalVersion::V5.encode(output);
            self.incarnation.encode(output);
        }
        self.get_body_version().encode(output);
        self.network_id.encode(output);
        self.membership_revision.encode(output);
        match (&self.protocol, &self.authority) {
            (Some(protocol), authority) if protocol.parameters.has_block_limit() => {
                protocol.encode(output);
                authority.encode(output);
            }
            (protocol, Some(authority)) => {
                protocol.encode(output);
                authority.encode(output);
            }
            (Some(protocol), None) => protocol.encode(output),
            (None, None) => {}
        }
        self.scheme.encode(output);
        write_list(output, &self.remove);
        write_list(output, &self.replace);
        write_list(output, &self.add);
    }
}

impl Decode for MembershipProposal {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (incarnation, version) = match reader.read()? {
            ProposalVersion::V5 => (Incarnation::decode_later(reader)?, reader.read()?),
            version => (Incarnation::FIRST, version),
        };
        let (network_id, membership_revision) = (reader.read()?, reader.read()?);
        let (protocol, authority) = match version {
            ProposalVersion::V1 => (None, None),
            ProposalVersion::V2 => (Some(reader.read()?), None),
            ProposalVersion::V3 => (reader.read()?, Some(reader.read()?)),
            ProposalVersion::V4 => (
                Some(Protocol::decode_with_block_limit(reader)?),
                reader.read()?,
            ),
            ProposalVersion::V5 => {
                return Err(DecodeError::invalid("proposal", "it has two incarnations"));
            }
        };
        Ok(Self {
            network_id,
            membership_revision,
            incarnation,
            protocol,
            authority,
            scheme: reader.read()?,
            remove: reader.read_list("removal count", MAX_VALIDATORS)?,
            replace: reader.read_list("replacement count", MAX_VALIDATORS)?,
            add: reader.read_list("addition count", MAX_VALIDATORS)?,
        })
    }
}

/// One administration key's signature over a [`MembershipProposal`], or one authority key's
/// signature over a proposal of the [`Authority`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub proposal_digest: Digest,
    /// The approver: a validator's ID, or the index of an authority key.
    pub validator: ValidatorId,
    #[serde(with = "json::hex_bytes")]
    pub signature: Signature,
}

impl Approval {
    /// Returns the message of `signature`.
    pub fn build_message(proposal_digest: &Digest) -> Vec<u8> {
        build_tagged_message(APPROVAL_TAG, proposal_digest)
    }

    pub fn sign(
        proposal: &MembershipProposal,
        validator: ValidatorId,
        administration_key: &SecretKey,
    ) -> Self {
        let proposal_digest = proposal.compute_digest();
        let signature = administration_key.sign(&Self::build_message(&proposal_digest));
        Self {
            proposal_digest,
            validator,
            signature,
        }
    }
}

impl Encode for Approval {
    fn encode(&self, output: &mut Vec<u8>) {
        self.proposal_digest.encode(output);
        self.validator.encode(output);
        write_bytes(output, &self.signature);
    }
}

impl Decode for Approval {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            proposal_digest: reader.read()?,
            validator: reader.read()?,
            signature: reader.read_signature()?,
        })
    }
}

/// The content of [`Operation::ChangeValidators`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ValidatorChange {
    /// One validator's new keys or addresses. The descriptor's context names the validator.
    Update {
        descriptor: ValidatorDescriptor,
        /// The signature of the validator's current administration key.
        #[serde(with = "json::hex_bytes")]
        authorization: Signature,
    },
    Membership {
        proposal: MembershipProposal,
        /// At least a quorum, in ascending order of validator ID.
        approvals: Vec<Approval>,
    },
}

impl ValidatorChange {
    /// Returns the message of the `authorization` of an update to `descriptor`.
    pub fn build_update_message(descriptor: &ValidatorDescriptor) -> Vec<u8> {
        build_tagged_message(UPDATE_TAG, &descriptor.compute_digest())
    }

    /// Authorizes `descriptor`, which may name another administration key.
    pub fn sign_update(
        descriptor: ValidatorDescriptor,
        current_administration_key: &SecretKey,
    ) -> Self {
        let message = Self::build_update_message(&descriptor);
        Self::Update {
            descriptor,
            authorization: current_administration_key.sign(&message),
        }
    }

    /// Collects `approvals`, in any order. A repeated validator counts once.
    pub fn assemble_membership(proposal: MembershipProposal, mut approvals: Vec<Approval>) -> Self {
        approvals.sort_by_key(|approval| approval.validator);
        approvals.dedup_by_key(|approval| approval.validator);
        Self::Membership {
            proposal,
            approvals,
        }
    }

    /// Returns the [`ParticipantId::GOVERNANCE`] batch that submits this change.
    ///
    /// # Errors
    /// Fails if the encoding exceeds [`crate::MAX_VALIDATOR_CHANGE_BYTES`].
    pub fn build_batch(&self, id: BatchId) -> Result<Batch, DecodeError> {
        let key = BatchKey {
            id,
            participant: ParticipantId::GOVERNANCE,
        };
        let operation = Operation::ChangeValidators(self.to_bytes().into());
        Batch::assemble(key, &BatchContent::Operation(Box::new(operation)), |_| {
            Signature::new()
        })
    }
}

impl Encode for ValidatorChange {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Update {
                descriptor,
                authorization,
            } => {
                output.push(UPDATE_KIND);
                descriptor.encode(output);
                write_bytes(output, authorization);
            }
            Self::Membership {
                proposal,
                approvals,
            } => {
                output.push(MEMBERSHIP_KIND);
                proposal.encode(output);
                write_list(output, approvals);
            }
        }
    }
}

impl Decode for ValidatorChange {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            UPDATE_KIND => Self::Update {
                descriptor: reader.read()?,
                authorization: reader.read_signature()?,
            },
            MEMBERSHIP_KIND => Self::Membership {
                proposal: reader.read()?,
                approvals: reader.read_list("approval_count", MAX_VALIDATORS)?,
            },
            kind => return Err(DecodeError::unsupported("validator change kind", kind)),
        })
    }
}
