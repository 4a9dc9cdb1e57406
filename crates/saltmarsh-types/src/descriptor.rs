//! A validator's signed statement of its name, keys and addresses.
//!
//! All three keys sign a descriptor. Keys are unique within a validator set, so without proof of
//! possession a member could register another operator's announced key, which would block that
//! operator's change and attribute its connections to the wrong validator.

use bytes::Bytes;
use saltmarsh_crypto::{Digest, PublicKey, Scheme, SecretKey, Signature, hash_parts};
use serde::{Deserialize, Serialize};

use crate::codec::{MAX_STRING_BYTES, write_bytes};
use crate::{
    Decode, DecodeError, Encode, Height, Incarnation, NetworkId, Reader, TRANSPORT_KEY_BYTES,
    Validator, ValidatorId, ValidatorSet, define_format_version, json,
};

const DESCRIPTOR_TAG: &[u8; 8] = b"SM1:DESC";
const ADMINISTRATION_TAG: &[u8; 8] = b"SM1:DADM";
const VOTING_TAG: &[u8; 8] = b"SM1:DVOT";
const TRANSPORT_TAG: &[u8; 8] = b"SM1:DTRN";

/// Returns the signed message for the value with `digest`.
pub(crate) fn build_tagged_message(tag: &[u8; 8], digest: &Digest) -> Vec<u8> {
    [tag.as_slice(), &digest.0].concat()
}

/// The only use for which a descriptor is valid. It prevents a replay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum DescriptorContext {
    /// The genesis ceremony, during which the network ID does not exist yet.
    Genesis { network_name: String },
    /// An update of the validator's own entry, whose current `changed_height` it names.
    Update {
        network_id: NetworkId,
        validator: ValidatorId,
        changed_height: Height,
        /// Always the first before protocol version 6.
        #[serde(
            default = "Incarnation::get_first",
            skip_serializing_if = "Incarnation::is_first"
        )]
        incarnation: Incarnation,
    },
    /// An added or replaced entry in a membership change.
    Membership {
        network_id: NetworkId,
        membership_revision: u32,
    },
    /// Since protocol version 4, a replaced entry that keeps its administration key. It names the
    /// entry's current `changed_height`, so an update revokes it.
    Replacement {
        network_id: NetworkId,
        membership_revision: u32,
        validator: ValidatorId,
        changed_height: Height,
    },
}

impl DescriptorContext {
    /// The context of the next update of `member`, an entry of `current`.
    pub fn for_update(current: &ValidatorSet, member: &Validator) -> Self {
        Self::for_update_in(current, member, Incarnation::FIRST)
    }

    /// Like [`Self::for_update`], for a network that may have been restarted.
    pub fn for_update_in(
        current: &ValidatorSet,
        member: &Validator,
        incarnation: Incarnation,
    ) -> Self {
        Self::Update {
            network_id: *current.network_id(),
            validator: member.id,
            changed_height: member.changed_height,
            incarnation: current.get_stated_incarnation(incarnation),
        }
    }

    /// The context of the next membership change of `current`.
    pub fn for_membership(current: &ValidatorSet) -> Self {
        Self::Membership {
            network_id: *current.network_id(),
            membership_revision: current.fields().membership_revision,
        }
    }

    /// The context of a descriptor with `administration_key` that replaces `member`, an entry of `current`.
    ///
    /// One with a new administration key survives updates, because the old key may be stolen.
    pub fn for_replacement(
        current: &ValidatorSet,
        member: &Validator,
        administration_key: &PublicKey,
    ) -> Self {
        if !current.rules().revokes_pending_replacements
            || *administration_key != member.administration_key
        {
            return Self::for_membership(current);
        }
        Self::Replacement {
            network_id: *current.network_id(),
            membership_revision: current.fields().membership_revision,
            validator: member.id,
            changed_height: member.changed_height,
        }
    }
}

impl std::fmt::Display for DescriptorContext {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Genesis { network_name } => {
                write!(formatter, "the genesis of network {network_name:?}")
            }
            Self::Update {
                network_id,
                validator,
                changed_height,
                incarnation,
            } => {
                write!(
                    formatter,
                    "an update of validator {validator} at changed_height {changed_height} in network {network_id}"
                )?;
                match incarnation.is_first() {
                    true => Ok(()),
                    false => write!(formatter, " and incarnation {incarnation}"),
                }
            }
            Self::Membership {
                network_id,
                membership_revision,
            } => write!(
                formatter,
                "a membership change at membership_revision {membership_revision} in network {network_id}"
            ),
            Self::Replacement {
                network_id,
                membership_revision,
                validator,
                changed_height,
            } => write!(
                formatter,
                "a replacement of validator {validator} at changed_height {changed_height} and membership_revision {membership_revision} in network {network_id}"
            ),
        }
    }
}

impl Encode for DescriptorContext {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Genesis { network_name } => {
                output.push(0);
                network_name.encode(output);
            }
            Self::Update {
                network_id,
                validator,
                changed_height,
                incarnation,
            } => {
                output.push(if incarnation.is_first() { 1 } else { 4 });
                network_id.encode(output);
                validator.encode(output);
                changed_height.encode(output);
                if !incarnation.is_first() {
                    incarnation.encode(output);
                }
            }
            Self::Membership {
                network_id,
                membership_revision,
            } => {
                output.push(2);
                network_id.encode(output);
                membership_revision.encode(output);
            }
            Self::Replacement {
                network_id,
                membership_revision,
                validator,
                changed_height,
            } => {
                output.push(3);
                network_id.encode(output);
                membership_revision.encode(output);
                validator.encode(output);
                changed_height.encode(output);
            }
        }
    }
}

impl Decode for DescriptorContext {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            0 => Self::Genesis {
                network_name: reader.read()?,
            },
            kind @ (1 | 4) => Self::Update {
                network_id: reader.read()?,
                validator: reader.read()?,
                changed_height: reader.read()?,
                incarnation: match kind {
                    1 => Incarnation::FIRST,
                    _ => Incarnation::decode_later(reader)?,
                },
            },
            2 => Self::Membership {
                network_id: reader.read()?,
                membership_revision: reader.read()?,
            },
            3 => Self::Replacement {
                network_id: reader.read()?,
                membership_revision: reader.read()?,
                validator: reader.read()?,
                changed_height: reader.read()?,
            },
            kind => return Err(DecodeError::unsupported("descriptor context", kind)),
        })
    }
}

/// A validator's three secret keys.
#[derive(Debug, Clone)]
pub struct ValidatorKeys {
    pub administration_key: SecretKey,
    pub voting_key: SecretKey,
    /// An ML-DSA-44 key.
    pub transport_key: SecretKey,
}

/// The part of a [`Validator`] entry that its operator chooses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DescriptorFields {
    pub name: String,
    #[serde(with = "json::public_key")]
    pub administration_key: PublicKey,
    #[serde(with = "json::public_key")]
    pub voting_key: PublicKey,
    #[serde(with = "json::hex_bytes")]
    pub transport_key: Bytes,
    pub peer_address: String,
    pub api_url: String,
}

impl DescriptorFields {
    pub fn new(name: &str, peer_address: &str, api_url: &str, keys: &ValidatorKeys) -> Self {
        Self {
            name: name.to_owned(),
            administration_key: keys.administration_key.public_key().clone(),
            voting_key: keys.voting_key.public_key().clone(),
            transport_key: Bytes::copy_from_slice(keys.transport_key.public_key().as_bytes()),
            peer_address: peer_address.to_owned(),
            api_url: api_url.to_owned(),
        }
    }

    pub fn into_validator(self, id: ValidatorId, changed_height: Height) -> Validator {
        Validator {
            id,
            name: self.name,
            administration_key: self.administration_key,
            voting_key: self.voting_key,
            transport_key: self.transport_key,
            peer_address: self.peer_address,
            api_url: self.api_url,
            changed_height,
        }
    }
}

impl From<Validator> for DescriptorFields {
    fn from(member: Validator) -> Self {
        Self {
            name: member.name,
            administration_key: member.administration_key,
            voting_key: member.voting_key,
            transport_key: member.transport_key,
            peer_address: member.peer_address,
            api_url: member.api_url,
        }
    }
}

impl Encode for DescriptorFields {
    fn encode(&self, output: &mut Vec<u8>) {
        self.name.encode(output);
        self.administration_key.encode(output);
        self.voting_key.encode(output);
        write_bytes(output, &self.transport_key);
        self.peer_address.encode(output);
        self.api_url.encode(output);
    }
}

impl Decode for DescriptorFields {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            name: reader.read()?,
            administration_key: reader.read()?,
            voting_key: reader.read()?,
            transport_key: reader.read_bytes("transport key length", TRANSPORT_KEY_BYTES)?,
            peer_address: reader.read()?,
            api_url: reader.read()?,
        })
    }
}

define_format_version! {
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "u8", into = "u8")]
    pub DescriptorVersion("descriptor version") { V1 = 1 }
}

/// A validator's entry with a signature of each of its keys. They are not necessarily valid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorDescriptor {
    pub version: DescriptorVersion,
    pub context: DescriptorContext,
    pub fields: DescriptorFields,
    #[serde(with = "json::hex_bytes")]
    pub administration_signature: Signature,
    #[serde(with = "json::hex_bytes")]
    pub voting_signature: Signature,
    #[serde(with = "json::hex_bytes")]
    pub transport_signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DescriptorError {
    #[error("it was signed for {actual}; expected {expected}")]
    WrongContext {
        actual: Box<DescriptorContext>,
        expected: Box<DescriptorContext>,
    },
    #[error("{field} has {length} bytes; the limit is {MAX_STRING_BYTES}")]
    FieldTooLong { field: &'static str, length: usize },
    #[error("{0} contains a control character")]
    ControlCharacter(&'static str),
    #[error("transport_key is not an ML-DSA-44 public key")]
    InvalidTransportKey,
    #[error("the signature of the {0} key is invalid")]
    InvalidSignature(&'static str),
}

impl ValidatorDescriptor {
    /// Signs `fields`, whose public keys must be those of `keys`.
    pub fn sign(
        context: DescriptorContext,
        fields: DescriptorFields,
        keys: &ValidatorKeys,
    ) -> Self {
        Self::sign_request(context, fields, &keys.voting_key, &keys.transport_key)
            .add_administration_signature(&keys.administration_key)
    }

    /// Signs with the two keys of a running validator, and leaves `administration_signature` empty.
    pub fn sign_request(
        context: DescriptorContext,
        fields: DescriptorFields,
        voting_key: &SecretKey,
        transport_key: &SecretKey,
    ) -> Self {
        let digest = hash_descriptor(&context, &fields);
        let sign = |key: &SecretKey, tag| key.sign(&build_tagged_message(tag, &digest));
        Self {
            version: DescriptorVersion::V1,
            context,
            fields,
            administration_signature: Signature::new(),
            voting_signature: sign(voting_key, VOTING_TAG),
            transport_signature: sign(transport_key, TRANSPORT_TAG),
        }
    }

    /// Completes a result of [`Self::sign_request`], typically on an offline machine.
    pub fn add_administration_signature(mut self, administration_key: &SecretKey) -> Self {
        self.administration_signature =
            administration_key.sign(&self.build_administration_message());
        self
    }

    /// Returns the message of `administration_signature`.
    pub fn build_administration_message(&self) -> Vec<u8> {
        build_tagged_message(ADMINISTRATION_TAG, &self.compute_digest())
    }

    /// Returns the hash of the context and the fields. It excludes the signatures.
    pub fn compute_digest(&self) -> Digest {
        hash_descriptor(&self.context, &self.fields)
    }

    /// Checks the context, the limits of the fields and the three signatures.
    pub fn verify(&self, expected_context: &DescriptorContext) -> Result<(), DescriptorError> {
        self.check_fields(expected_context)?;
        self.verify_signatures()
    }

    pub(crate) fn check_fields(
        &self,
        expected_context: &DescriptorContext,
    ) -> Result<(), DescriptorError> {
        if self.context != *expected_context {
            return Err(DescriptorError::WrongContext {
                actual: Box::new(self.context.clone()),
                expected: Box::new(expected_context.clone()),
            });
        }
        let fields = &self.fields;
        for (field, text) in [
            ("name", &fields.name),
            ("peer_address", &fields.peer_address),
            ("api_url", &fields.api_url),
        ] {
            if text.len() > MAX_STRING_BYTES {
                return Err(DescriptorError::FieldTooLong {
                    field,
                    length: text.len(),
                });
            }
            if text.contains(char::is_control) {
                return Err(DescriptorError::ControlCharacter(field));
            }
        }
        Ok(())
    }

    pub(crate) fn verify_signatures(&self) -> Result<(), DescriptorError> {
        let fields = &self.fields;
        let transport_key = PublicKey::decode(Scheme::ml_dsa44(), &fields.transport_key)
            .map_err(|_| DescriptorError::InvalidTransportKey)?;
        let digest = self.compute_digest();
        for (role, public_key, tag, signature) in [
            (
                "administration",
                &fields.administration_key,
                ADMINISTRATION_TAG,
                &self.administration_signature,
            ),
            (
                "voting",
                &fields.voting_key,
                VOTING_TAG,
                &self.voting_signature,
            ),
            (
                "transport",
                &transport_key,
                TRANSPORT_TAG,
                &self.transport_signature,
            ),
        ] {
            if !public_key.verify(&build_tagged_message(tag, &digest), signature) {
                return Err(DescriptorError::InvalidSignature(role));
            }
        }
        Ok(())
    }
}

impl Encode for ValidatorDescriptor {
    fn encode(&self, output: &mut Vec<u8>) {
        self.version.encode(output);
        self.context.encode(output);
        self.fields.encode(output);
        write_bytes(output, &self.administration_signature);
        write_bytes(output, &self.voting_signature);
        write_bytes(output, &self.transport_signature);
    }
}

impl Decode for ValidatorDescriptor {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            version: reader.read()?,
            context: reader.read()?,
            fields: reader.read()?,
            administration_signature: reader.read_signature()?,
            voting_signature: reader.read_signature()?,
            transport_signature: reader.read_signature()?,
        })
    }
}

fn hash_descriptor(context: &DescriptorContext, fields: &DescriptorFields) -> Digest {
    hash_parts(&[
        DESCRIPTOR_TAG,
        &DescriptorVersion::V1.to_bytes(),
        &context.to_bytes(),
        &fields.to_bytes(),
    ])
}
