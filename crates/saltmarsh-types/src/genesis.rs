//! The genesis definition, whose hash identifies the network.

use bytes::Bytes;
use saltmarsh_crypto::{PublicKey, Scheme, hash_bytes, hash_parts, merkle};
use serde::{Deserialize, Serialize};

use crate::codec::{MAX_STRING_BYTES, write_list};
use crate::parameters::Version1Parameters;
use crate::{
    Authority, Decode, DecodeError, Encode, Epoch, ExecutedBlock, Header, MAX_VALIDATORS,
    NetworkId, OutOfRange, Parameters, ParticipantId, Protocol, ProtocolVersion, Reader, Validator,
    ValidatorId, ValidatorSet, ValidatorSetError, ValidatorSetFields, define_format_version,
    impl_struct_codec,
};

/// Largest number of participants.
pub const MAX_PARTICIPANTS: usize = 100_000;
/// Largest number of accounts.
pub const MAX_ACCOUNTS: usize = 1 << 28;
/// Largest number of account ranges in genesis.
pub const MAX_ACCOUNT_RANGES: usize = 1 << 22;

const GENESIS_TAG: &[u8; 8] = b"SM1:GENS";

define_format_version! {
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "u8", into = "u8")]
    pub(crate) GenesisVersion("genesis version") {
        /// Implies protocol version 1.
        V1 = 1,
        V2 = 2,
        /// Includes `max_block_transfers`.
        V3 = 3,
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    pub name: String,
    #[serde(with = "crate::json::public_key")]
    pub public_key: PublicKey,
}

impl_struct_codec!(Participant { name, public_key });

/// Consecutive accounts with one owner and one opening balance each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountRange {
    pub owner: ParticipantId,
    pub account_count: u32,
    #[serde(with = "crate::json::amount")]
    pub initial_balance: u64,
}

impl_struct_codec!(AccountRange {
    owner,
    account_count,
    initial_balance
});

/// The unchecked contents of a [`Genesis`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GenesisFields {
    pub network_name: String,
    pub timestamp_ms: u64,
    /// The currency's code, such as `EUR`.
    pub currency: String,
    /// The number of decimal digits of a minor unit.
    pub currency_scale: u8,
    /// The protocol version of epoch 0.
    pub protocol_version: ProtocolVersion,
    /// The parameters of epoch 0.
    pub parameters: Parameters,
    /// The keys of [`ParticipantId::AUTHORITY`].
    pub authority: Authority,
    pub scheme: Scheme,
    /// Each validator's ID is its index.
    pub validators: Vec<Validator>,
    /// Each participant's ID is its index.
    pub participants: Vec<Participant>,
    /// Accounts are numbered from 0 in the order of these ranges.
    pub accounts: Vec<AccountRange>,
}

impl Encode for GenesisFields {
    fn encode(&self, output: &mut Vec<u8>) {
        self.format_version().encode(output);
        self.network_name.encode(output);
        self.timestamp_ms.encode(output);
        self.currency.encode(output);
        self.currency_scale.encode(output);
        match self.format_version() {
            GenesisVersion::V1 => Version1Parameters(self.parameters).encode(output),
            GenesisVersion::V2 | GenesisVersion::V3 => self.protocol().encode(output),
        }
        self.authority.encode(output);
        self.scheme.encode(output);
        write_list(output, &self.validators);
        write_list(output, &self.participants);
        write_list(output, &self.accounts);
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error(transparent)]
    OutOfRange(#[from] OutOfRange),
    #[error("account owner {0} is not a participant")]
    UnknownOwner(ParticipantId),
    #[error("an authority of several keys needs protocol_version 3")]
    AuthorityTooNew,
    #[error(transparent)]
    ValidatorSet(#[from] ValidatorSetError),
}

impl GenesisFields {
    pub(crate) fn format_version(&self) -> GenesisVersion {
        match self.protocol_version {
            ProtocolVersion::V1 => GenesisVersion::V1,
            _ if self.parameters.has_block_limit() => GenesisVersion::V3,
            _ => GenesisVersion::V2,
        }
    }

    pub(crate) fn protocol(&self) -> Protocol {
        Protocol {
            version: self.protocol_version,
            parameters: self.parameters,
        }
    }

    fn check_limits(&self) -> Result<(), GenesisError> {
        let account_count = self
            .accounts
            .iter()
            .map(|range| u64::from(range.account_count))
            .sum();
        let names = self
            .participants
            .iter()
            .map(|participant| &participant.name);
        let name_bytes = names
            .chain([&self.network_name, &self.currency])
            .map(String::len)
            .max();
        let rules = self.protocol_version.rules();
        let max_accounts = match rules.has_configurable_limits {
            false => MAX_ACCOUNTS as u64,
            true => self.parameters.max_accounts.min(MAX_ACCOUNTS as u64),
        };
        for (field, value, maximum) in [
            ("timestamp_ms", self.timestamp_ms, (1 << 48) - 1),
            ("currency_scale", self.currency_scale.into(), 18),
            (
                "participant count",
                self.participants.len() as u64,
                MAX_PARTICIPANTS as u64,
            ),
            (
                "account range count",
                self.accounts.len() as u64,
                MAX_ACCOUNT_RANGES as u64,
            ),
            (
                "account count (limited by max_accounts)",
                account_count,
                max_accounts,
            ),
            (
                "name length",
                name_bytes.unwrap_or(0) as u64,
                MAX_STRING_BYTES as u64,
            ),
        ] {
            OutOfRange::check(field, value, 0..=maximum)?;
        }
        if self.authority.keys().len() > 1 && !rules.has_authority_quorum {
            return Err(GenesisError::AuthorityTooNew);
        }
        match self
            .accounts
            .iter()
            .find(|range| range.owner.0 as usize >= self.participants.len())
        {
            Some(range) => Err(GenesisError::UnknownOwner(range.owner)),
            None => Ok(()),
        }
    }
}

/// A checked genesis definition.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Genesis {
    fields: GenesisFields,
    validator_set: ValidatorSet,
}

impl Genesis {
    pub fn new(fields: GenesisFields) -> Result<Self, GenesisError> {
        fields.check_limits()?;
        let validator_set = ValidatorSet::new(ValidatorSetFields {
            network_id: NetworkId(hash_parts(&[GENESIS_TAG, &fields.to_bytes()])),
            epoch: Epoch(0),
            protocol: fields.protocol(),
            scheme: fields.scheme,
            membership_revision: 0,
            next_validator_id: ValidatorId(fields.validators.len() as u32),
            members: fields.validators.clone(),
        })?;
        Ok(Self {
            fields,
            validator_set,
        })
    }

    pub fn fields(&self) -> &GenesisFields {
        &self.fields
    }

    /// The parameters of epoch 0. Use [`ValidatorSet::parameters`] unless one is fixed at genesis.
    pub fn parameters(&self) -> &Parameters {
        &self.fields.parameters
    }

    pub fn network_id(&self) -> &NetworkId {
        self.validator_set.network_id()
    }

    /// The validator set of epoch 0.
    pub fn validator_set(&self) -> &ValidatorSet {
        &self.validator_set
    }

    /// Returns the block at height 0. It is final by definition and has no certificate.
    pub fn build_block(&self) -> ExecutedBlock {
        let empty_root = merkle::compute_root(&[]);
        let header = Header {
            version: self.fields.protocol_version.rules().header_version,
            parent: self.network_id().0,
            timestamp_ms: self.fields.timestamp_ms,
            payload_digest: hash_bytes(&[]),
            receipts_root: empty_root,
            history_root: empty_root,
            validator_set: self.validator_set.digest(),
            next_validator_set: self.validator_set.digest(),
            ..Header::default()
        };
        let digest = header.compute_digest();
        ExecutedBlock {
            header,
            digest,
            payload: Bytes::new(),
            batches: Vec::new(),
            outcomes: Vec::new(),
            entry_values: Default::default(),
        }
    }
}

impl Encode for Genesis {
    fn encode(&self, output: &mut Vec<u8>) {
        self.fields.encode(output);
    }
}

impl Decode for Genesis {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let version = reader.read()?;
        let (network_name, timestamp_ms) = (reader.read()?, reader.read()?);
        let (currency, currency_scale) = (reader.read()?, reader.read()?);
        let protocol = match version {
            GenesisVersion::V1 => Protocol {
                version: ProtocolVersion::V1,
                parameters: reader.read::<Version1Parameters>()?.0,
            },
            GenesisVersion::V2 => Protocol::decode_after_version_1(reader)?,
            GenesisVersion::V3 => Protocol::decode_with_block_limit(reader)?,
        };
        Self::new(GenesisFields {
            network_name,
            timestamp_ms,
            currency,
            currency_scale,
            protocol_version: protocol.version,
            parameters: protocol.parameters,
            authority: reader.read()?,
            scheme: reader.read()?,
            validators: reader.read_list("validator_count", MAX_VALIDATORS)?,
            participants: reader.read_list("participant count", MAX_PARTICIPANTS)?,
            accounts: reader.read_list("account range count", MAX_ACCOUNT_RANGES)?,
        })
        .map_err(|error| DecodeError::invalid("genesis", error))
    }
}
