//! The protocol version and the parameters (section 4).

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::codec::Reader;

/// Version 1 has only the first five.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct Parameters {
    pub block_interval_ms: u64,
    pub batch_ttl_ms: u64,
    pub max_clock_skew_ms: u64,
    pub checkpoint_interval_blocks: u64,
    pub checkpoint_delay_blocks: u64,
    view_timeout_ms: u64,
    term_duration_ms: u64,
    max_block_bytes: u64,
    max_payload_bytes_per_s: u64,
    max_accounts: u64,
    /// `None` at its default.
    pub max_block_transfers: Option<u64>,
}

impl Parameters {
    /// Appends the first `value_count` parameters.
    pub fn encode(&self, value_count: usize, output: &mut Vec<u8>) {
        let values = [
            self.block_interval_ms,
            self.batch_ttl_ms,
            self.max_clock_skew_ms,
            self.checkpoint_interval_blocks,
            self.checkpoint_delay_blocks,
            self.view_timeout_ms,
            self.term_duration_ms,
            self.max_block_bytes,
            self.max_payload_bytes_per_s,
            self.max_accounts,
        ];
        output.extend(
            values[..value_count]
                .iter()
                .flat_map(|value| value.to_be_bytes()),
        );
    }
}

/// The protocol of an epoch after version 1.
#[derive(Clone, Deserialize)]
pub struct Protocol {
    pub version: u16,
    pub parameters: Parameters,
}

impl Protocol {
    pub fn decode(reader: &mut Reader, has_block_limit: bool) -> Result<Self> {
        let version = u16::from_be_bytes(reader.read_array()?);
        ensure!(version >= 2, "protocol version {version} is below 2");
        let parameters = Parameters {
            block_interval_ms: reader.read_u64()?,
            batch_ttl_ms: reader.read_u64()?,
            max_clock_skew_ms: reader.read_u64()?,
            checkpoint_interval_blocks: reader.read_u64()?,
            checkpoint_delay_blocks: reader.read_u64()?,
            view_timeout_ms: reader.read_u64()?,
            term_duration_ms: reader.read_u64()?,
            max_block_bytes: reader.read_u64()?,
            max_payload_bytes_per_s: reader.read_u64()?,
            max_accounts: reader.read_u64()?,
            max_block_transfers: has_block_limit.then(|| reader.read_u64()).transpose()?,
        };
        Ok(Self {
            version,
            parameters,
        })
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.version.to_be_bytes());
        self.parameters.encode(10, output);
        let block_limit = self.parameters.max_block_transfers.iter();
        output.extend(block_limit.flat_map(|limit| limit.to_be_bytes()));
    }

    /// Returns the version of a genesis or validator set that has `protocol`.
    pub fn get_format_version(protocol: Option<&Self>) -> u8 {
        protocol.map_or(1, |protocol| {
            2 + u8::from(protocol.parameters.max_block_transfers.is_some())
        })
    }
}
