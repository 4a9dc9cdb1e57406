//! Named sets of parameter values.

use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{MAX_PAYLOAD_BYTES, Parameters, ProtocolVersion};

/// A profile only supplies values. A genesis or a proposal stores those, and not the name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// For validators with links of 1 Gbit/s.
    HighThroughput,
}

impl Parameters {
    /// Returns these parameters with the values that `profile` sets, if there is one. It sets
    /// only the parameters that an epoch of `version` can change.
    #[must_use]
    pub fn apply_profile(self, profile: Option<Profile>, version: ProtocolVersion) -> Self {
        match profile {
            None => self,
            Some(Profile::HighThroughput) => Self {
                block_interval_ms: 100,
                max_block_bytes: MAX_PAYLOAD_BYTES as u64,
                max_payload_bytes_per_s: 100_000_000,
                max_block_transfers: match version.rules().has_large_blocks {
                    true => 32_000,
                    false => self.max_block_transfers,
                },
                ..self
            },
        }
    }
}

impl FromStr for Profile {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}
