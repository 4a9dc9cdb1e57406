//! The JSON forms of [`Genesis`], [`ValidatorSet`] and [`MembershipProposal`].
//!
//! The first two state their own hash for human comparison. The hash is optional on input, and a stated hash
//! must equal the computed one.

use saltmarsh_crypto::{Digest, PublicKey, Scheme};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::genesis::GenesisVersion;
use crate::validator_change::ProposalVersion;
use crate::validator_set::ValidatorSetVersion;
use crate::{
    AccountRange, Authority, Epoch, Genesis, GenesisFields, Incarnation, MembershipProposal,
    NetworkId, Parameters, Participant, Protocol, ProtocolVersion, Replacement, Validator,
    ValidatorDescriptor, ValidatorId, ValidatorSet, ValidatorSetFields, json,
};

fn check_stated_digest<E: Error>(
    field: &str,
    stated: Option<Digest>,
    computed: Digest,
) -> Result<(), E> {
    match stated {
        Some(stated) if stated != computed => Err(E::custom(format!(
            "the stated {field} {stated} differs from {computed}, the hash of the contents"
        ))),
        _ => Ok(()),
    }
}

/// Fails unless the stated format `version` is the one that the other keys require.
fn check_stated_version<E: Error>(stated: impl Into<u8>, required: impl Into<u8>) -> Result<(), E> {
    let (stated, required) = (stated.into(), required.into());
    if stated != required {
        return Err(E::custom(format!(
            "the stated version {stated} differs from {required}, the version of the contents"
        )));
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisFile<ParameterTable> {
    version: GenesisVersion,
    network_id: Option<Digest>,
    network_name: String,
    timestamp_ms: u64,
    currency: String,
    currency_scale: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    protocol_version: Option<ProtocolVersion>,
    parameters: ParameterTable,
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        with = "json::optional_public_key"
    )]
    authority_key: Option<PublicKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    authority: Option<Authority>,
    #[serde(with = "json::scheme")]
    scheme: Scheme,
    validators: Vec<Validator>,
    participants: Vec<Participant>,
    accounts: Vec<AccountRange>,
}

impl Serialize for Genesis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = self.fields().clone();
        let protocol = fields.protocol();
        GenesisFile {
            version: fields.format_version(),
            network_id: Some(self.network_id().0),
            network_name: fields.network_name,
            timestamp_ms: fields.timestamp_ms,
            currency: fields.currency,
            currency_scale: fields.currency_scale,
            protocol_version: Some(protocol.version)
                .filter(|&version| version != ProtocolVersion::V1),
            parameters: protocol.format_parameters(),
            authority_key: fields.authority.get_single_key().cloned(),
            authority: Some(fields.authority).filter(|authority| authority.keys().len() > 1),
            scheme: fields.scheme,
            validators: fields.validators,
            participants: fields.participants,
            accounts: fields.accounts,
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Genesis {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let file = GenesisFile::<Parameters>::deserialize(deserializer)?;
        let authority = match (file.authority_key, file.authority) {
            (Some(key), None) => key.into(),
            (None, Some(authority)) if authority.keys().len() > 1 => authority,
            _ => {
                let message = "expected either authority_key, or authority with several keys";
                return Err(D::Error::custom(message));
            }
        };
        let genesis = Self::new(GenesisFields {
            network_name: file.network_name,
            timestamp_ms: file.timestamp_ms,
            currency: file.currency,
            currency_scale: file.currency_scale,
            protocol_version: file.protocol_version.unwrap_or(ProtocolVersion::V1),
            parameters: file.parameters,
            authority,
            scheme: file.scheme,
            validators: file.validators,
            participants: file.participants,
            accounts: file.accounts,
        })
        .map_err(D::Error::custom)?;
        check_stated_version(file.version, genesis.fields().format_version())?;
        check_stated_digest("network_id", file.network_id, genesis.network_id().0)?;
        Ok(genesis)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ValidatorSetFile {
    version: ValidatorSetVersion,
    digest: Option<Digest>,
    network_id: NetworkId,
    epoch: Epoch,
    #[serde(skip_serializing_if = "Option::is_none")]
    protocol: Option<Protocol>,
    #[serde(with = "json::scheme")]
    scheme: Scheme,
    membership_revision: u32,
    next_validator_id: ValidatorId,
    members: Vec<Validator>,
    #[serde(
        default = "Incarnation::get_first",
        skip_serializing_if = "Incarnation::is_first"
    )]
    incarnation: Incarnation,
}

/// The file from which operators prepare a change offline. It also decodes as a [`ValidatorSet`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExportedValidatorSet {
    pub validators: ValidatorSet,
    /// The one that new approvals must name. The set's digest does not cover it.
    pub incarnation: Incarnation,
}

impl Serialize for ValidatorSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ExportedValidatorSet {
            validators: self.clone(),
            incarnation: Incarnation::FIRST,
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ValidatorSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(ExportedValidatorSet::deserialize(deserializer)?.validators)
    }
}

impl Serialize for ExportedValidatorSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = self.validators.fields().clone();
        ValidatorSetFile {
            version: fields.format_version(),
            digest: Some(self.validators.digest()),
            incarnation: self.incarnation,
            network_id: fields.network_id,
            epoch: fields.epoch,
            protocol: Some(fields.protocol)
                .filter(|protocol| protocol.version != ProtocolVersion::V1),
            scheme: fields.scheme,
            membership_revision: fields.membership_revision,
            next_validator_id: fields.next_validator_id,
            members: fields.members,
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ExportedValidatorSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let file = ValidatorSetFile::deserialize(deserializer)?;
        let validators = ValidatorSet::new(ValidatorSetFields {
            network_id: file.network_id,
            epoch: file.epoch,
            protocol: file
                .protocol
                .unwrap_or_else(Protocol::build_default_version_1),
            scheme: file.scheme,
            membership_revision: file.membership_revision,
            next_validator_id: file.next_validator_id,
            members: file.members,
        })
        .map_err(D::Error::custom)?;
        check_stated_version(file.version, validators.fields().format_version())?;
        check_stated_digest("digest", file.digest, validators.digest())?;
        Ok(Self {
            validators,
            incarnation: file.incarnation,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProposalFile {
    version: ProposalVersion,
    network_id: NetworkId,
    membership_revision: u32,
    #[serde(
        default = "Incarnation::get_first",
        skip_serializing_if = "Incarnation::is_first"
    )]
    incarnation: Incarnation,
    #[serde(skip_serializing_if = "Option::is_none")]
    protocol: Option<Protocol>,
    #[serde(skip_serializing_if = "Option::is_none")]
    authority: Option<Authority>,
    #[serde(default, with = "json::optional_scheme")]
    scheme: Option<Scheme>,
    remove: Vec<ValidatorId>,
    replace: Vec<Replacement>,
    add: Vec<ValidatorDescriptor>,
}

impl Serialize for MembershipProposal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ProposalFile {
            version: self.format_version(),
            network_id: self.network_id,
            membership_revision: self.membership_revision,
            incarnation: self.incarnation,
            protocol: self.protocol,
            authority: self.authority.clone(),
            scheme: self.scheme,
            remove: self.remove.clone(),
            replace: self.replace.clone(),
            add: self.add.clone(),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for MembershipProposal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let file = ProposalFile::deserialize(deserializer)?;
        let proposal = Self {
            network_id: file.network_id,
            membership_revision: file.membership_revision,
            incarnation: file.incarnation,
            protocol: file.protocol,
            authority: file.authority,
            scheme: file.scheme,
            remove: file.remove,
            replace: file.replace,
            add: file.add,
        };
        check_stated_version(file.version, proposal.format_version())?;
        Ok(proposal)
    }
}
