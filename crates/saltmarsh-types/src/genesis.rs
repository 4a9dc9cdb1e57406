//! The genesis definition, whose hash identifies the network.

use bytes::Bytes;
use saltmarsh_crypto::{PublicKey, Scheme, hash_bytes, hash_parts, merkle};
use serde::{Deserialize, Serialize};

use crate::codec::{MAX_STRING_BYTES, write_list};
use crate::{
    Decode, DecodeError, Encode, Epoch, ExecutedBlock, FormatVersion, Header, Height,
    MAX_VALIDATORS, NetworkId, ParticipantId, Reader, Validator, ValidatorId, ValidatorSet,
    ValidatorSetError, ValidatorSetFields, impl_struct_codec,
};

/// Largest number of participants.
pub const MAX_PARTICIPANTS: usize = 100_000;
/// Largest number of accounts.
pub const MAX_ACCOUNTS: usize = 1 << 28;
/// Largest number of account ranges in genesis.
pub const MAX_ACCOUNT_RANGES: usize = 1 << 22;

const GENESIS_TAG: &[u8; 8] = b"SM1:GENS";

/// Protocol parameters that all validators share.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// Time between the proposals of blocks that are not full.
    pub block_interval_ms: u64,
    /// How long after the time in its ID a batch can execute.
    pub batch_ttl_ms: u64,
    /// How far a batch ID may be ahead of its block, and a block ahead of a voter's clock.
    pub max_clock_skew_ms: u64,
    /// Every positive multiple of this height is a checkpoint.
    pub checkpoint_interval_blocks: u64,
    /// A checkpoint's state root enters the headers this many blocks later.
    pub checkpoint_delay_blocks: u64,
}

impl_struct_codec!(Parameters {
    block_interval_ms,
    batch_ttl_ms,
    max_clock_skew_ms,
    checkpoint_interval_blocks,
    checkpoint_delay_blocks
});

impl Default for Parameters {
    fn default() -> Self {
        Self {
            block_interval_ms: 400,
            batch_ttl_ms: 60_000,
            max_clock_skew_ms: 5_000,
            checkpoint_interval_blocks: 1024,
            checkpoint_delay_blocks: 256,
        }
    }
}

impl Parameters {
    pub fn is_checkpoint(&self, height: Height) -> bool {
        height.0 > 0 && height.0.is_multiple_of(self.checkpoint_interval_blocks)
    }

    /// Returns the `checkpoint_height` of the header at `height`.
    pub fn get_checkpoint_height(&self, height: Height) -> Height {
        let delayed_height = height.0.saturating_sub(self.checkpoint_delay_blocks);
        Height(delayed_height - delayed_height % self.checkpoint_interval_blocks)
    }

    /// Returns the block timestamps at which the batch with `id` is valid.
    pub fn get_validity_range(&self, id: &crate::BatchId) -> std::ops::RangeInclusive<u64> {
        id.timestamp_ms().saturating_sub(self.max_clock_skew_ms)
            ..=id.timestamp_ms() + self.batch_ttl_ms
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
    pub parameters: Parameters,
    /// The key of [`ParticipantId::AUTHORITY`].
    pub authority_key: PublicKey,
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
        FormatVersion.encode(output);
        self.network_name.encode(output);
        self.timestamp_ms.encode(output);
        self.currency.encode(output);
        self.currency_scale.encode(output);
        self.parameters.encode(output);
        self.authority_key.encode(output);
        self.scheme.encode(output);
        write_list(output, &self.validators);
        write_list(output, &self.participants);
        write_list(output, &self.accounts);
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("{field} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange {
        field: &'static str,
        value: u64,
        minimum: u64,
        maximum: u64,
    },
    #[error("account owner {0} is not a participant")]
    UnknownOwner(ParticipantId),
    #[error(transparent)]
    ValidatorSet(#[from] ValidatorSetError),
}

impl GenesisFields {
    fn check_limits(&self) -> Result<(), GenesisError> {
        let parameters = &self.parameters;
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
        for (field, value, minimum, maximum) in [
            ("timestamp_ms", self.timestamp_ms, 0, (1 << 48) - 1),
            ("currency_scale", self.currency_scale.into(), 0, 18),
            ("block_interval_ms", parameters.block_interval_ms, 0, 60_000),
            ("batch_ttl_ms", parameters.batch_ttl_ms, 1, 3_600_000),
            (
                "max_clock_skew_ms",
                parameters.max_clock_skew_ms,
                0,
                600_000,
            ),
            (
                "checkpoint_interval_blocks",
                parameters.checkpoint_interval_blocks,
                2,
                1 << 20,
            ),
            (
                "checkpoint_delay_blocks",
                parameters.checkpoint_delay_blocks,
                1,
                parameters.checkpoint_interval_blocks,
            ),
            (
                "participant count",
                self.participants.len() as u64,
                0,
                MAX_PARTICIPANTS as u64,
            ),
            (
                "account range count",
                self.accounts.len() as u64,
                0,
                MAX_ACCOUNT_RANGES as u64,
            ),
            ("account count", account_count, 0, MAX_ACCOUNTS as u64),
            (
                "name length",
                name_bytes.unwrap_or(0) as u64,
                0,
                MAX_STRING_BYTES as u64,
            ),
        ] {
            if !(minimum..=maximum).contains(&value) {
                return Err(GenesisError::OutOfRange {
                    field,
                    value,
                    minimum,
                    maximum,
                });
            }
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
        reader.read::<FormatVersion>()?;
        Self::new(GenesisFields {
            network_name: reader.read()?,
            timestamp_ms: reader.read()?,
            currency: reader.read()?,
            currency_scale: reader.read()?,
            parameters: reader.read()?,
            authority_key: reader.read()?,
            scheme: reader.read()?,
            validators: reader.read_list("validator_count", MAX_VALIDATORS)?,
            participants: reader.read_list("participant count", MAX_PARTICIPANTS)?,
            accounts: reader.read_list("account range count", MAX_ACCOUNT_RANGES)?,
        })
        .map_err(|error| DecodeError::invalid("genesis", error))
    }
}
