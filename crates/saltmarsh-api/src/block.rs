//! Finalized blocks.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use saltmarsh_types::{Digest, Epoch, ExecutedBlock, Header, HeaderVersion, Height, Outcome, View};
use serde::{Deserialize, Deserializer, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;
use crate::{AsString, BatchJson};

/// A path parameter: a height, or `latest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockSelector {
    Latest,
    Height(Height),
}

impl From<Height> for BlockSelector {
    fn from(height: Height) -> Self {
        Self::Height(height)
    }
}

impl fmt::Display for BlockSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("latest"),
            Self::Height(height) => height.fmt(formatter),
        }
    }
}

impl FromStr for BlockSelector {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        match text {
            "latest" => Ok(Self::Latest),
            _ => text.parse().map(Self::Height),
        }
    }
}

impl<'de> Deserialize<'de> for BlockSelector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        AsString::deserialize(deserializer)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum BlockFormat {
    Json,
    /// An encoded `ExecutedBlock`.
    Binary,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct BlockQuery {
    /// Whether a JSON response includes the batches and their outcomes.
    pub include_batches: Option<bool>,
    /// By default `json`.
    pub format: Option<BlockFormat>,
    pub min_height: Option<Height>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HeaderJson {
    pub version: u8,
    pub epoch: Epoch,
    pub height: Height,
    pub view: View,
    pub parent: Digest,
    pub timestamp_ms: u64,
    pub payload_size: u32,
    pub payload_digest: Digest,
    pub shard_root: Digest,
    pub receipt_count: u32,
    pub receipts_root: Digest,
    pub history_root: Digest,
    pub total_transfer_count: u64,
    pub validator_set: Digest,
    pub next_validator_set: Digest,
    pub checkpoint_height: Height,
    pub state_root: Digest,
    /// Opaque bytes of consensus, in hexadecimal. Absent in version 1.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        with = "saltmarsh_types::json::optional_hex_bytes"
    )]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub leader_state: Option<bytes::Bytes>,
    /// Absent before version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub entries_root: Option<Digest>,
    /// Absent before version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heads_root: Option<Digest>,
}

impl From<&Header> for HeaderJson {
    fn from(header: &Header) -> Self {
        Self {
            version: header.version.into(),
            epoch: header.epoch,
            height: header.height,
            view: header.view,
            parent: header.parent,
            timestamp_ms: header.timestamp_ms,
            payload_size: header.payload_size,
            payload_digest: header.payload_digest,
            shard_root: header.shard_root,
            receipt_count: header.receipt_count,
            receipts_root: header.receipts_root,
            history_root: header.history_root,
            total_transfer_count: header.total_transfer_count,
            validator_set: header.validator_set,
            next_validator_set: header.next_validator_set,
            checkpoint_height: header.checkpoint_height,
            state_root: header.state_root,
            leader_state: (header.version != HeaderVersion::V1)
                .then(|| header.leader_state.clone()),
            entries_root: header.version.has_entries().then_some(header.entries_root),
            heads_root: header.version.has_entries().then_some(header.heads_root),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ExecutedBatchJson {
    pub batch: BatchJson,
    pub digest: Digest,
    pub outcomes: Vec<Outcome>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockResponse {
    pub digest: Digest,
    pub header: HeaderJson,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batches: Option<Vec<ExecutedBatchJson>>,
    pub finalized_height: Height,
}

impl BlockResponse {
    pub fn from_header(header: &Header, finalized_height: Height) -> Self {
        Self {
            digest: header.compute_digest(),
            header: header.into(),
            batches: None,
            finalized_height,
        }
    }

    pub fn from_block(block: &ExecutedBlock, finalized_height: Height) -> Self {
        let batches = block.list_batches().map(|executed| ExecutedBatchJson {
            batch: executed.batch.into(),
            digest: executed.batch.digest(),
            outcomes: executed.outcomes.to_vec(),
        });
        Self {
            batches: Some(batches.collect()),
            ..Self::from_header(&block.header, finalized_height)
        }
    }
}

/// Largest and default `limit` of a [`HeadersQuery`].
pub const MAX_PAGE_HEADERS: u32 = 1000;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct HeadersQuery {
    pub from_height: Height,
    pub limit: Option<u32>,
    pub min_height: Option<Height>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HeaderEntry {
    pub digest: Digest,
    pub header: HeaderJson,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HeadersResponse {
    /// Consecutive headers from `from_height`, up to `limit` and `finalized_height`.
    pub headers: Vec<HeaderEntry>,
    pub finalized_height: Height,
}
