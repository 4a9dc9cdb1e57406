//! Requests for proofs, and evidence of equivocation.

use bytes::Bytes;
use saltmarsh_types::{
    AccountId, BatchId, BatchKey, Cursor, Epoch, Height, ParticipantId, ValidatorId, View, json,
};
use serde::{Deserialize, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;

/// Largest number of claims in a [`BundleRequest`].
pub const MAX_BUNDLE_CLAIMS: usize = 10_000;

/// The response is a proof file, or encoded `Claims` without the certificate if either
/// `omit_certificate` or `certified_height` is set.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct ProofQuery {
    /// The claims name the height of the finalization to fetch separately.
    pub omit_certificate: Option<bool>,
    /// The height of a finalization that the client has verified. It must not be below any claimed
    /// block, and it also acts as `min_height`.
    pub certified_height: Option<Height>,
    pub min_height: Option<Height>,
}

/// The response is a range proof file, or its one `RangePage` without the certificate if either
/// `omit_certificate` or `certified_height` is set. The page can end early, after any receipt.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct RangeQuery {
    /// The first position, inclusive; by default the first of protocol version 5.
    pub cursor: Option<Cursor>,
    /// Replaces `cursor`: includes the blocks whose timestamp is at least this Unix time.
    pub from_time_ms: Option<u64>,
    /// The last block, inclusive.
    pub to_height: Option<Height>,
    /// Includes the blocks whose timestamp is below this Unix time.
    pub to_time_ms: Option<u64>,
    /// The most receipts in the page.
    pub limit: Option<u32>,
    /// How long to wait for a receipt at or above `cursor`; by default 0.
    pub wait_ms: Option<u64>,
    /// The page names the height of the finalization to fetch separately.
    pub omit_certificate: Option<bool>,
    /// The height of a finalization that the client has verified. It also acts as `min_height`.
    pub certified_height: Option<Height>,
    pub min_height: Option<Height>,
}

/// One statement to prove.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ClaimRequest {
    Transfer {
        participant: ParticipantId,
        batch_id: BatchId,
        /// The transfer's index in its batch.
        index: u16,
    },
    Batch {
        participant: ParticipantId,
        batch_id: BatchId,
    },
    Block {
        height: Height,
    },
    Balance {
        account: AccountId,
    },
}

impl ClaimRequest {
    pub fn for_transfer(key: BatchKey, index: u16) -> Self {
        Self::Transfer {
            participant: key.participant,
            batch_id: key.id,
            index,
        }
    }

    pub fn for_batch(key: BatchKey) -> Self {
        Self::Batch {
            participant: key.participant,
            batch_id: key.id,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct BundleRequest {
    /// 1 to 10,000 claims.
    pub claims: Vec<ClaimRequest>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EvidenceEntry {
    pub validator: ValidatorId,
    pub epoch: Epoch,
    pub view: View,
    /// The contents of the evidence file.
    #[serde(with = "json::hex_bytes")]
    pub file: Bytes,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EvidenceResponse {
    pub evidence: Vec<EvidenceEntry>,
    pub finalized_height: Height,
}
