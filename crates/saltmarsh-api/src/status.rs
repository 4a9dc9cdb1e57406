//! A validator's own state. Nothing here is certified by the network.

use saltmarsh_types::{Digest, Epoch, Height, NetworkId, ValidatorId, View};
use serde::{Deserialize, Serialize};

use crate::AddressProof;
#[cfg(feature = "openapi")]
use crate::schema::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    Ready,
    /// Waiting for the recovery answers of peers after a start.
    Recovering,
    CatchingUp,
    /// No block was finalized recently, or no quorum is connected. The validator still answers reads.
    Stalled,
    LowDiskSpace,
    /// The validator cannot load its file of access tokens, and accepts none.
    InvalidAccessTokens,
    /// The validator's clock differs from those of its peers, or from the block time.
    ClockSkew,
    ShuttingDown,
    /// A state that this version does not define.
    #[serde(other)]
    Unrecognized,
}

impl std::fmt::Display for Readiness {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HealthResponse {
    pub readiness: Readiness,
    /// Why the validator is not ready.
    pub reason: Option<String>,
    /// Absent while the validator is recovering or catching up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalized_height: Option<Height>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CatchUpProgress {
    pub target_height: Height,
    /// Both chunk counts are 0 unless a snapshot is being downloaded.
    pub downloaded_chunk_count: u64,
    pub total_chunk_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UpcomingLeader {
    pub view: View,
    pub validator: ValidatorId,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StatusResponse {
    pub network_id: NetworkId,
    pub validator: ValidatorId,
    pub software_version: String,
    pub readiness: Readiness,
    /// Why the validator is not ready.
    pub reason: Option<String>,
    /// Whether the validator is a member of the current set, has recovered and is not abstaining.
    pub is_voting: bool,
    pub epoch: Epoch,
    pub view: View,
    pub finalized_height: Height,
    pub finalized_digest: Digest,
    pub finalized_timestamp_ms: u64,
    /// The time since a block last became final on this validator, or since its recovery.
    #[serde(default)]
    pub finalization_age_ms: u64,
    /// The validator holds every payload from this height to `finalized_height`.
    pub first_available_height: Height,
    pub catch_up: Option<CatchUpProgress>,
    /// Present exactly if the server is a follower. `validator` is then no validator's ID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follower: Option<FollowerReport>,
    /// Absent while the validator takes no part in consensus. In protocol version 1, each view is a
    /// term.
    pub term: Option<u64>,
    /// The leader of `term`, once this validator knows it.
    pub leader: Option<ValidatorId>,
    /// Only `leader`, with the first view of its term. No later leader is known in advance.
    pub upcoming_leaders: Vec<UpcomingLeader>,
    pub validator_count: u32,
    pub connected_peers: Vec<ValidatorId>,
    pub pending_transfer_count: u64,
    /// The transfers of any outcome up to `finalized_height`. Absent up to release 0.4.0.
    #[serde(default)]
    pub total_transfer_count: Option<u64>,
    /// The SHA-256 digest of each voting and transport public key whose secret key the validator has.
    #[serde(default)]
    pub key_digests: Option<Vec<Digest>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FollowerReport {
    /// The follower's clock minus the timestamp of its latest block. It includes the time to finality.
    pub lag_ms: u64,
    /// The address of the source that sends the new blocks.
    pub source: Option<String>,
    /// The connected sources that serve clients.
    pub connected_source_count: u32,
}

/// A block, and when it became final on this validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecentBlock {
    pub height: Height,
    pub view: View,
    #[serde(default)]
    pub term: u64,
    /// The terms that failed between the parent and this block; 0 if the parent is not listed.
    #[serde(default)]
    pub failed_term_count: u64,
    /// The leader's Unix time at the proposal.
    pub timestamp_ms: u64,
    /// This validator's Unix time at the finalization.
    pub finalized_at_ms: u64,
    /// Whether the validator obtained the block afterwards, so that its age is not a latency.
    #[serde(default)]
    pub is_catch_up: bool,
    pub receipt_count: u32,
    pub payload_size: u32,
}

/// Largest number of blocks in a [`RecentBlocksResponse`].
pub const MAX_RECENT_BLOCKS: usize = 1024;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct RecentBlocksQuery {
    /// Omits the blocks below this height.
    pub from_height: Option<Height>,
    pub min_height: Option<Height>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecentBlocksResponse {
    /// Blocks finalized since the process started, in ascending order of height.
    pub blocks: Vec<RecentBlock>,
    pub finalized_height: Height,
}

/// A member of the current validator set, as the responding validator sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MemberParticipation {
    pub id: ValidatorId,
    pub name: String,
    #[serde(default)]
    pub peer_address: String,
    #[serde(default)]
    pub api_url: String,
    pub is_connected: bool,
    /// Whether the member is connected and voted within the last 2 s or the last four views.
    pub is_voting: bool,
    /// The member's own claim, like the next two fields. They are known only while it is connected.
    pub build: Option<String>,
    pub protocol_versions: Option<VersionRange>,
    /// The member's clock minus that of the responding validator.
    pub clock_offset_ms: Option<i64>,
}

/// Largest number of terms in [`ParticipationResponse::failed_terms`].
pub const MAX_FAILED_TERMS: usize = 32;

/// A term that a quorum ended before its last block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FailedTerm {
    pub term: u64,
    pub leader: Option<ValidatorId>,
    /// The Unix time at which the responding validator left the term. If it missed the failure,
    /// this is the timestamp of the next block.
    pub ended_at_ms: u64,
    /// One of the causes that the monitoring guide lists, such as `proposal_timeout`, if known.
    pub cause: Option<String>,
    /// A sentence that names the leader and the cause. Its wording may change.
    pub description: String,
}

/// The protocol versions that a validator supports, inclusive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct VersionRange {
    pub min: u16,
    pub max: u16,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct ParticipationQuery {
    pub min_height: Option<Height>,
    /// Without `min_height`, also answers during recovery and catch-up. The stored validator set may
    /// then be outdated.
    pub allow_unconfirmed: Option<bool>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ParticipationResponse {
    /// The responding validator.
    pub validator: Option<ValidatorId>,
    pub quorum: u32,
    /// The protocol version of the current epoch.
    #[serde(default)]
    pub protocol_version: u16,
    /// A larger `clock_offset_ms` can stop block time.
    #[serde(default)]
    pub max_clock_skew_ms: u64,
    pub term: Option<u64>,
    /// The leader of `term`, once the responding validator knows it.
    pub leader: Option<ValidatorId>,
    /// At most 32 that the responding process has learned of, the latest first.
    #[serde(default)]
    pub failed_terms: Vec<FailedTerm>,
    pub validators: Vec<MemberParticipation>,
    /// Absent, like `term` and `leader`, only in a response that needs `allow_unconfirmed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalized_height: Option<Height>,
}

/// What a process is configured as. `governance submit` compares it with a new member's descriptor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct IdentityResponse {
    pub network_id: NetworkId,
    pub validator: ValidatorId,
    /// The SHA-256 digest of each voting and transport public key whose secret key the validator has.
    pub key_digests: Vec<Digest>,
    pub protocol_versions: VersionRange,
    /// Whether the WAL may lack votes of these keys, so that the validator votes only after a quorum
    /// of others has answered it. Like the next field, it is absent in release 0.3.0.
    #[serde(default)]
    pub is_wal_lost: Option<bool>,
    /// The epoch of the latest validator set whose members the process accepted as peers at its start.
    #[serde(default)]
    pub initial_peer_epoch: Option<Epoch>,
    /// Whether the stored chain has admitted this validator. If the current one has not, a restart has
    /// reversed that admission, and the validator will lose its WAL.
    #[serde(default)]
    pub was_admitted: bool,
    /// Present if the request has a `nonce`, and the validator is a member and has its transport key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address_proof: Option<AddressProof>,
}
