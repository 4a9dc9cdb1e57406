//! The validator set of one epoch.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_crypto::{Digest, PublicKey, Scheme, hash_parts};
use serde::{Deserialize, Serialize};

use crate::codec::{MAX_STRING_BYTES, write_list};
use crate::{
    CheckpointSchedule, Decode, DecodeError, DescriptorFields, Encode, Epoch, Height,
    MAX_PAYLOAD_BYTES, MAX_TRANSFERS, NetworkId, OutOfRange, Parameters, Protocol, ProtocolRules,
    ProtocolVersion, Reader, ValidatorId, ValidatorIndex, define_format_version,
};

/// Largest number of validators in a set.
pub const MAX_VALIDATORS: usize = 1000;
/// Size of an ML-DSA-44 transport public key, in bytes.
pub const TRANSPORT_KEY_BYTES: usize = 1312;

const VALIDATOR_SET_TAG: &[u8; 8] = b"SM1:VSET";

define_format_version! {
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "u8", into = "u8")]
    pub(crate) ValidatorSetVersion("validator set version") {
        /// Implies protocol version 1, and omits the parameters.
        V1 = 1,
        V2 = 2,
        /// Includes `max_block_transfers`.
        V3 = 3,
    }
}

/// Returns f, the number of faulty validators that `validator_count` validators tolerate.
pub fn get_max_faulty(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

/// Returns q = n - f, the number of signatures in a certificate.
pub fn get_quorum(validator_count: usize) -> usize {
    validator_count - get_max_faulty(validator_count)
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    pub id: ValidatorId,
    pub name: String,
    /// The offline key that is the validator's identity.
    #[serde(with = "crate::json::public_key")]
    pub administration_key: PublicKey,
    #[serde(with = "crate::json::public_key")]
    pub voting_key: PublicKey,
    #[serde(with = "crate::json::hex_bytes")]
    pub transport_key: Bytes,
    /// `host:port` of the peer transport.
    pub peer_address: String,
    /// Base URL of the HTTP API.
    pub api_url: String,
    /// The block that added or last changed this entry; 0 at genesis. A key change names it, which
    /// prevents a replay.
    pub changed_height: Height,
}

impl Encode for Validator {
    fn encode(&self, output: &mut Vec<u8>) {
        self.id.encode(output);
        DescriptorFields::from(self.clone()).encode(output);
        self.changed_height.encode(output);
    }
}

impl Decode for Validator {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let id = reader.read()?;
        let fields: DescriptorFields = reader.read()?;
        Ok(fields.into_validator(id, reader.read()?))
    }
}

/// The unchecked contents of a [`ValidatorSet`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ValidatorSetFields {
    pub network_id: NetworkId,
    pub epoch: Epoch,
    pub protocol: Protocol,
    /// The scheme of every voting key.
    pub scheme: Scheme,
    /// The number of membership changes since genesis. Approvals name it, which prevents a replay.
    pub membership_revision: u32,
    /// The ID of the next validator to be added.
    pub next_validator_id: ValidatorId,
    /// In ascending order of ID.
    pub members: Vec<Validator>,
}

impl ValidatorSetFields {
    pub(crate) fn format_version(&self) -> ValidatorSetVersion {
        match self.protocol.version {
            ProtocolVersion::V1 => ValidatorSetVersion::V1,
            _ if self.protocol.parameters.has_block_limit() => ValidatorSetVersion::V3,
            _ => ValidatorSetVersion::V2,
        }
    }

    fn check_protocol(&self) -> Result<(), ValidatorSetError> {
        let Protocol {
            version,
            parameters,
        } = self.protocol;
        OutOfRange::check("protocol_version", version.0.into(), 1..=u16::MAX.into())?;
        if parameters.has_block_limit() && !version.rules().has_large_blocks {
            return Err(ValidatorSetError::FixedBlockLimit(version));
        }
        if version == ProtocolVersion::V1
            && let Some(name) = parameters.find_version_2_value()
        {
            return Err(ValidatorSetError::RequiresVersion2(name));
        }
        Ok(parameters.check_limits(self.members.len())?)
    }
}

impl Encode for ValidatorSetFields {
    fn encode(&self, output: &mut Vec<u8>) {
        self.format_version().encode(output);
        self.network_id.encode(output);
        self.epoch.encode(output);
        if self.format_version() != ValidatorSetVersion::V1 {
            self.protocol.encode(output);
        }
        self.scheme.encode(output);
        self.membership_revision.encode(output);
        self.next_validator_id.encode(output);
        write_list(output, &self.members);
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorSetError {
    #[error(transparent)]
    OutOfRange(#[from] OutOfRange),
    #[error("{0} differs from its default, which requires protocol_version 2")]
    RequiresVersion2(&'static str),
    #[error("max_block_transfers is fixed at {MAX_TRANSFERS} in protocol_version {0}")]
    FixedBlockLimit(ProtocolVersion),
    #[error("validator_count {0} is outside the range 1 to {MAX_VALIDATORS}")]
    InvalidCount(usize),
    #[error("validator ID {0} is out of order or not below next_validator_id")]
    InvalidId(ValidatorId),
    #[error("the voting key of validator {0} is not of the set's scheme")]
    WrongScheme(ValidatorId),
    #[error("the {field} of validator {id} is already in use")]
    DuplicateKey {
        id: ValidatorId,
        field: &'static str,
    },
    #[error("the {field} of validator {id} exceeds {limit} bytes")]
    FieldTooLong {
        id: ValidatorId,
        field: &'static str,
        limit: usize,
    },
}

/// A checked validator set with its digest. Clones share one allocation.
#[derive(Debug, Clone)]
pub struct ValidatorSet {
    digest: Digest,
    fields: Arc<ValidatorSetFields>,
    /// A search of these reads 16 IDs per cache line, and one of `members` only one.
    member_ids: Arc<[ValidatorId]>,
}

impl PartialEq for ValidatorSet {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for ValidatorSet {}

impl ValidatorSet {
    pub fn new(fields: ValidatorSetFields) -> Result<Self, ValidatorSetError> {
        if !(1..=MAX_VALIDATORS).contains(&fields.members.len()) {
            return Err(ValidatorSetError::InvalidCount(fields.members.len()));
        }
        fields.check_protocol()?;
        let mut used_keys = BTreeSet::new();
        let mut previous_id = None;
        for member in &fields.members {
            let id = member.id;
            if previous_id.replace(id) >= Some(id) || id >= fields.next_validator_id {
                return Err(ValidatorSetError::InvalidId(id));
            }
            if member.voting_key.scheme() != fields.scheme {
                return Err(ValidatorSetError::WrongScheme(id));
            }
            for (field, key) in [
                ("administration_key", member.administration_key.as_bytes()),
                ("voting_key", member.voting_key.as_bytes()),
                ("transport_key", &member.transport_key),
            ] {
                if !used_keys.insert(key) {
                    return Err(ValidatorSetError::DuplicateKey { id, field });
                }
            }
            for (field, length, limit) in [
                ("name", member.name.len(), MAX_STRING_BYTES),
                ("peer_address", member.peer_address.len(), MAX_STRING_BYTES),
                ("api_url", member.api_url.len(), MAX_STRING_BYTES),
                (
                    "transport_key",
                    member.transport_key.len(),
                    TRANSPORT_KEY_BYTES,
                ),
            ] {
                if length > limit {
                    return Err(ValidatorSetError::FieldTooLong { id, field, limit });
                }
            }
        }
        let digest = hash_parts(&[VALIDATOR_SET_TAG, &fields.to_bytes()]);
        Ok(Self {
            digest,
            member_ids: fields.members.iter().map(|member| member.id).collect(),
            fields: Arc::new(fields),
        })
    }

    pub fn fields(&self) -> &ValidatorSetFields {
        &self.fields
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn network_id(&self) -> &NetworkId {
        &self.fields.network_id
    }

    pub fn epoch(&self) -> Epoch {
        self.fields.epoch
    }

    pub fn protocol_version(&self) -> ProtocolVersion {
        self.fields.protocol.version
    }

    pub fn rules(&self) -> &'static ProtocolRules {
        self.protocol_version().rules()
    }

    /// Returns the largest payload of a valid block in the epoch.
    pub fn get_max_block_bytes(&self) -> usize {
        match self.rules().has_configurable_limits {
            true => self.parameters().max_block_bytes as usize,
            false => MAX_PAYLOAD_BYTES,
        }
    }

    /// Returns the largest receipt count of a valid block in the epoch.
    pub fn get_max_block_transfers(&self) -> usize {
        self.parameters().max_block_transfers as usize
    }

    /// The parameters of the epoch.
    ///
    /// The encoding of a version 1 set omits them, so a decoded one has the defaults until
    /// [`Self::inherit_parameters`]. The sets of a genesis, a transition chain, a block store and a
    /// ledger always have the right ones.
    pub fn parameters(&self) -> &Parameters {
        &self.fields.protocol.parameters
    }

    /// Gives a version 1 set the parameters of `earlier`, a version 1 set of the same network such
    /// as that of the genesis. It does not change the digest, or a set of a later version.
    #[must_use]
    pub fn inherit_parameters(mut self, earlier: &Self) -> Self {
        if [self.protocol_version(), earlier.protocol_version()] == [ProtocolVersion::V1; 2]
            && self.parameters() != earlier.parameters()
        {
            Arc::make_mut(&mut self.fields).protocol = earlier.fields.protocol;
        }
        self
    }

    pub fn get_checkpoint_schedule(&self) -> CheckpointSchedule {
        self.parameters()
            .get_checkpoint_schedule(self.protocol_version())
    }

    pub fn scheme(&self) -> Scheme {
        self.fields.scheme
    }

    pub fn members(&self) -> &[Validator] {
        &self.fields.members
    }

    pub fn validator_count(&self) -> usize {
        self.members().len()
    }

    pub fn max_faulty(&self) -> usize {
        get_max_faulty(self.validator_count())
    }

    pub fn quorum(&self) -> usize {
        get_quorum(self.validator_count())
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.validator_count() as u16).map(ValidatorIndex)
    }

    pub fn get_member(&self, index: ValidatorIndex) -> Option<&Validator> {
        self.members().get(index.as_usize())
    }

    pub fn find_member(&self, id: ValidatorId) -> Option<&Validator> {
        self.get_member(self.find_index(id)?)
    }

    pub fn find_index(&self, id: ValidatorId) -> Option<ValidatorIndex> {
        let index = self.member_ids.binary_search(&id).ok()?;
        Some(ValidatorIndex(index as u16))
    }
}

impl Encode for ValidatorSet {
    fn encode(&self, output: &mut Vec<u8>) {
        self.fields.encode(output);
    }
}

impl Decode for ValidatorSet {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let version = reader.read()?;
        Self::new(ValidatorSetFields {
            network_id: reader.read()?,
            epoch: reader.read()?,
            protocol: match version {
                ValidatorSetVersion::V1 => Protocol::build_default_version_1(),
                ValidatorSetVersion::V2 => Protocol::decode_after_version_1(reader)?,
                ValidatorSetVersion::V3 => Protocol::decode_with_block_limit(reader)?,
            },
            scheme: reader.read()?,
            membership_revision: reader.read()?,
            next_validator_id: reader.read()?,
            members: reader.read_list("validator_count", MAX_VALIDATORS)?,
        })
        .map_err(|error| DecodeError::invalid("validator set", error))
    }
}
