//! The parameters that all validators of an epoch share.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Decode, DecodeError, Encode, MAX_ACCOUNTS, MAX_BLOCK_TRANSFERS, MAX_PAYLOAD_BYTES,
    MAX_TRANSFERS, ProtocolVersion, Reader, get_quorum, impl_struct_codec,
};

/// The block interval at which a number of blocks in the parameters has its intended duration.
pub const NOMINAL_BLOCK_INTERVAL_MS: u64 = 400;
/// Validators advertise their clocks in whole seconds.
pub const CLOCK_RESOLUTION_MS: u64 = 1000;
/// A shorter checkpoint interval, as in a test network, counts blocks whatever their rate.
const MIN_TIMED_CHECKPOINT_INTERVAL_BLOCKS: u64 = 512;
/// Since version 4, this many checkpoint intervals or delays replace their minimum duration, which
/// never elapses while block time is constant.
const MAX_CHECKPOINT_MULTIPLE: u64 = 32;
/// A batch of 4,000 transfers is smaller under every signature scheme.
const MAX_TRANSFER_BATCH_BYTES: u64 = 160_000;
/// An approval is smaller under every signature scheme.
const MAX_APPROVAL_BYTES: u64 = 2500;

/// Version 1 epochs have the first five parameters of the genesis, and the defaults of the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// Time between the proposals of blocks that are not full.
    pub block_interval_ms: u64,
    /// How long after the time in its ID a batch can execute. Fixed at genesis.
    pub batch_ttl_ms: u64,
    /// How far a batch ID may be ahead of its block, and a block ahead of a voter's clock. Fixed at
    /// genesis.
    pub max_clock_skew_ms: u64,
    /// A checkpoint's height is a positive multiple of this. Fixed at genesis.
    pub checkpoint_interval_blocks: u64,
    /// A checkpoint's state root enters the headers a positive multiple of this many blocks later.
    /// Fixed at genesis.
    pub checkpoint_delay_blocks: u64,
    /// The base timeout of a view. It covers the slowest path between honest validators.
    pub view_timeout_ms: u64,
    /// How long one leader proposes.
    pub term_duration_ms: u64,
    /// Largest payload of a block.
    pub max_block_bytes: u64,
    /// Largest payload rate that voters accept.
    pub max_payload_bytes_per_s: u64,
    /// No account is opened beyond this number.
    pub max_accounts: u64,
    /// Largest receipt count of a block. Every format omits the default, which is the only valid
    /// value before version 5.
    #[serde(skip_serializing_if = "is_default_block_limit")]
    pub max_block_transfers: u64,
}

fn is_default_block_limit(max_block_transfers: &u64) -> bool {
    *max_block_transfers == MAX_TRANSFERS as u64
}

impl Encode for Parameters {
    fn encode(&self, output: &mut Vec<u8>) {
        self.list_encoded_values()
            .for_each(|(_, value)| value.encode(output));
    }
}

/// Reads no `max_block_transfers`. The version of the enclosing format states whether it follows.
impl Decode for Parameters {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let Version1Parameters(parameters) = reader.read()?;
        Ok(Self {
            view_timeout_ms: reader.read()?,
            term_duration_ms: reader.read()?,
            max_block_bytes: reader.read()?,
            max_payload_bytes_per_s: reader.read()?,
            max_accounts: reader.read()?,
            ..parameters
        })
    }
}

/// The values of omitted parameters in a genesis file, which are part of its format.
impl Default for Parameters {
    fn default() -> Self {
        Self {
            block_interval_ms: NOMINAL_BLOCK_INTERVAL_MS,
            batch_ttl_ms: 60_000,
            max_clock_skew_ms: 5_000,
            checkpoint_interval_blocks: 1024,
            checkpoint_delay_blocks: 256,
            view_timeout_ms: 600,
            term_duration_ms: 4_000,
            max_block_bytes: 4 << 20,
            // 10,000 Falcon batches of one transfer take 7.3 MB; the rest drains a backlog.
            max_payload_bytes_per_s: 10_000_000,
            max_accounts: 25_000_000,
            max_block_transfers: MAX_TRANSFERS as u64,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{field} {value} is outside the range {} to {}", range.start(), range.end())]
pub struct OutOfRange {
    pub field: &'static str,
    pub value: u64,
    pub range: RangeInclusive<u64>,
}

impl OutOfRange {
    pub(crate) fn check(
        field: &'static str,
        value: u64,
        range: RangeInclusive<u64>,
    ) -> Result<(), Self> {
        if range.contains(&value) {
            return Ok(());
        }
        Err(Self {
            field,
            value,
            range,
        })
    }
}

impl Parameters {
    /// Returns the parameters that a new network starts with.
    pub fn for_new_network() -> Self {
        Self {
            term_duration_ms: 60_000,
            ..Self::default()
        }
    }

    /// Returns the name and the value of each parameter, in the order of the encoding.
    pub fn list_values(&self) -> impl ExactSizeIterator<Item = (&'static str, u64)> + use<> {
        let constraints = self.list_constraints(1).into_iter();
        constraints.map(|(name, value, _)| (name, value))
    }

    /// Omits the last value, `max_block_transfers`, at its default.
    fn list_encoded_values(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let values = self.list_values();
        let value_count = values.len() - usize::from(!self.has_block_limit());
        values.take(value_count)
    }

    /// Whether `max_block_transfers` differs from its default, and is therefore encoded.
    pub(crate) fn has_block_limit(&self) -> bool {
        !is_default_block_limit(&self.max_block_transfers)
    }

    fn list_constraints(
        &self,
        validator_count: usize,
    ) -> [(&'static str, u64, RangeInclusive<u64>); 11] {
        // Every block can hold the change that raises its limit again.
        let min_block_bytes =
            MAX_TRANSFER_BATCH_BYTES + get_quorum(validator_count) as u64 * MAX_APPROVAL_BYTES;
        macro_rules! list_fields {
            ($($field:ident: $range:expr),+ $(,)?) => {{
                let Self { $($field),+ } = *self;
                [$((stringify!($field), $field, $range)),+]
            }};
        }
        list_fields!(
            block_interval_ms: 0..=60_000,
            batch_ttl_ms: 1..=3_600_000,
            max_clock_skew_ms: 0..=600_000,
            checkpoint_interval_blocks: 2..=1 << 20,
            checkpoint_delay_blocks: 1..=self.checkpoint_interval_blocks,
            view_timeout_ms: 10..=60_000,
            term_duration_ms: 1..=600_000,
            max_block_bytes: min_block_bytes..=MAX_PAYLOAD_BYTES as u64,
            max_payload_bytes_per_s: MAX_TRANSFER_BATCH_BYTES..=1 << 30,
            max_accounts: 0..=MAX_ACCOUNTS as u64,
            max_block_transfers: MAX_TRANSFERS as u64..=MAX_BLOCK_TRANSFERS as u64,
        )
    }

    pub(crate) fn check_limits(&self, validator_count: usize) -> Result<(), OutOfRange> {
        self.list_constraints(validator_count)
            .into_iter()
            .try_for_each(|(field, value, range)| OutOfRange::check(field, value, range))
    }

    /// Returns the first parameter that is fixed at genesis and differs in `next`. A change of the
    /// validity range could execute an expired batch, or one batch twice.
    pub(crate) fn find_changed_constant(&self, next: &Self) -> Option<&'static str> {
        next.find_difference(&Self {
            batch_ttl_ms: self.batch_ttl_ms,
            max_clock_skew_ms: self.max_clock_skew_ms,
            checkpoint_interval_blocks: self.checkpoint_interval_blocks,
            checkpoint_delay_blocks: self.checkpoint_delay_blocks,
            ..*next
        })
    }

    /// Returns the first parameter that version 1 cannot encode and that lacks its default value.
    pub(crate) fn find_version_2_value(&self) -> Option<&'static str> {
        self.find_difference(&Version1Parameters(*self).restore_defaults())
    }

    fn find_difference(&self, other: &Self) -> Option<&'static str> {
        let mut pairs = self.list_encoded_values().zip(other.list_encoded_values());
        pairs.find_map(|(left, right)| (left != right).then_some(left.0))
    }

    /// Returns the block timestamps at which the batch with `id` is valid.
    pub fn get_validity_range(&self, id: &BatchId) -> RangeInclusive<u64> {
        id.timestamp_ms().saturating_sub(self.max_clock_skew_ms)
            ..=id.timestamp_ms() + self.batch_ttl_ms
    }

    /// Returns the checkpoint schedule of the epochs with `protocol_version`.
    pub fn get_checkpoint_schedule(&self, protocol_version: ProtocolVersion) -> CheckpointSchedule {
        let rules = protocol_version.rules();
        let is_timed = rules.has_timed_checkpoints
            && self.checkpoint_interval_blocks >= MIN_TIMED_CHECKPOINT_INTERVAL_BLOCKS;
        // The margin keeps timer jitter at the nominal interval from skipping a height.
        let get_min_duration_ms = |block_count: u64| {
            u64::from(is_timed) * block_count * NOMINAL_BLOCK_INTERVAL_MS * 63 / 64
        };
        let get_max_block_count = |block_count: u64| {
            if rules.has_max_checkpoint_distance {
                block_count * MAX_CHECKPOINT_MULTIPLE
            } else {
                u64::MAX
            }
        };
        CheckpointSchedule {
            interval_blocks: self.checkpoint_interval_blocks,
            delay_blocks: self.checkpoint_delay_blocks,
            min_interval_ms: get_min_duration_ms(self.checkpoint_interval_blocks),
            min_delay_ms: get_min_duration_ms(self.checkpoint_delay_blocks),
            max_interval_blocks: get_max_block_count(self.checkpoint_interval_blocks),
            max_delay_blocks: get_max_block_count(self.checkpoint_delay_blocks),
        }
    }
}

/// When checkpoints are taken. The minimum durations keep their cost independent of the block rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckpointSchedule {
    pub interval_blocks: u64,
    pub delay_blocks: u64,
    pub min_interval_ms: u64,
    pub min_delay_ms: u64,
    /// From this number of blocks on, `min_interval_ms` does not apply.
    pub max_interval_blocks: u64,
    /// From this number of blocks on, `min_delay_ms` does not apply.
    pub max_delay_blocks: u64,
}

impl CheckpointSchedule {
    /// Whether the block that is `block_count` blocks and `elapsed_ms` after the latest checkpoint
    /// is the next one, given that its header has the latest one's state root.
    pub fn is_checkpoint_due(&self, block_count: u64, elapsed_ms: u64) -> bool {
        block_count.is_multiple_of(self.interval_blocks)
            && (elapsed_ms >= self.min_interval_ms || block_count >= self.max_interval_blocks)
    }

    /// Whether a checkpoint's state root enters the header `block_count` blocks and `elapsed_ms`
    /// later, given that no earlier header has it.
    pub fn is_state_root_due(&self, block_count: u64, elapsed_ms: u64) -> bool {
        block_count.is_multiple_of(self.delay_blocks)
            && (elapsed_ms >= self.min_delay_ms || block_count >= self.max_delay_blocks)
    }

    /// Whether any multiple of `interval_blocks` can be skipped.
    pub fn is_timed(&self) -> bool {
        self.min_interval_ms > 0
    }
}

/// The binary form of the five parameters in a version 1 genesis.
pub(crate) struct Version1Parameters(pub Parameters);

impl Version1Parameters {
    const COUNT: usize = 5;

    fn restore_defaults(&self) -> Parameters {
        Self::from_bytes(self.to_bytes())
            .expect("the encoding has five values")
            .0
    }
}

impl Encode for Version1Parameters {
    fn encode(&self, output: &mut Vec<u8>) {
        for (_, value) in self.0.list_values().take(Self::COUNT) {
            value.encode(output);
        }
    }
}

impl Decode for Version1Parameters {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(Parameters {
            block_interval_ms: reader.read()?,
            batch_ttl_ms: reader.read()?,
            max_clock_skew_ms: reader.read()?,
            checkpoint_interval_blocks: reader.read()?,
            checkpoint_delay_blocks: reader.read()?,
            ..Parameters::default()
        }))
    }
}

/// The protocol version and the parameters of an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Protocol {
    pub version: ProtocolVersion,
    pub parameters: Parameters,
}

impl_struct_codec!(Protocol {
    version,
    parameters
});

impl Protocol {
    /// Returns the JSON form of the parameters, which in version 1 has only that version's five.
    pub(crate) fn format_parameters(&self) -> impl Serialize + use<> {
        ParameterTable(*self)
    }

    pub(crate) fn build_default_version_1() -> Self {
        Self {
            version: ProtocolVersion::V1,
            parameters: Parameters::default(),
        }
    }

    /// Decodes the protocol of a format that version 1 does not use.
    pub(crate) fn decode_after_version_1(reader: &mut Reader) -> Result<Self, DecodeError> {
        let protocol: Self = reader.read()?;
        if protocol.version <= ProtocolVersion::V1 {
            return Err(DecodeError::unsupported(
                "protocol_version",
                protocol.version.0,
            ));
        }
        Ok(protocol)
    }

    /// Decodes the protocol of a format version that includes `max_block_transfers`.
    pub(crate) fn decode_with_block_limit(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut protocol = Self::decode_after_version_1(reader)?;
        protocol.parameters.max_block_transfers = reader.read()?;
        if !protocol.parameters.has_block_limit() {
            return Err(DecodeError::invalid(
                "max_block_transfers",
                "its default must be omitted",
            ));
        }
        Ok(protocol)
    }
}

struct ParameterTable(Protocol);

impl Serialize for ParameterTable {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let count = match self.0.version {
            ProtocolVersion::V1 => Version1Parameters::COUNT,
            _ => usize::MAX,
        };
        serializer.collect_map(self.0.parameters.list_encoded_values().take(count))
    }
}
