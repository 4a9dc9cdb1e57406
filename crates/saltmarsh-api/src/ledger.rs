//! Ledger state. Each response describes the state after exactly block `finalized_height`.

use saltmarsh_crypto::PublicKey;
use saltmarsh_types::{AccountId, AccountStatus, BatchId, Digest, Height, ParticipantId, json};
use serde::{Deserialize, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;
use crate::{Amount, AsString, TotalAmount};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountResponse {
    pub account: AccountId,
    pub owner: ParticipantId,
    #[serde(with = "json::amount")]
    pub balance: Amount,
    /// The part of `balance` that open holds reserve. Omitted while it is 0.
    #[serde(default, skip_serializing_if = "is_zero", with = "json::amount")]
    pub held_amount: Amount,
    /// Omitted while it is `open`.
    #[serde(default, skip_serializing_if = "AccountStatus::is_open")]
    pub status: AccountStatus,
    /// Whether the authority has frozen the account. Omitted while it is false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_frozen: bool,
    pub finalized_height: Height,
}

fn is_zero(amount: &Amount) -> bool {
    *amount == 0
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct OwnersQuery {
    pub first_account: AccountId,
    /// Inclusive; by default `first_account`. It must exist.
    pub last_account: Option<AccountId>,
    pub min_height: Option<Height>,
}

/// Consecutive accounts, and the institution that owns them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OwnerRange {
    pub first_account: AccountId,
    pub account_count: u32,
    pub owner: ParticipantId,
    pub name: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OwnersResponse {
    /// The first 10,000 ranges of the requested accounts. They never change.
    pub ranges: Vec<OwnerRange>,
    pub finalized_height: Height,
}

/// Consecutive accounts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountRangeJson {
    pub first_account: AccountId,
    pub account_count: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ParticipantResponse {
    pub participant: ParticipantId,
    pub name: String,
    #[serde(with = "json::public_key")]
    pub public_key: PublicKey,
    /// The key with which the participant can suspend itself.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        with = "json::optional_public_key"
    )]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub offline_key: Option<PublicKey>,
    /// The height of the latest suspension. Present only while the participant is suspended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspension_height: Option<Height>,
    pub accounts: Vec<AccountRangeJson>,
    pub finalized_height: Height,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct AuthorityQuery {
    /// The proposal whose batch to look up.
    pub proposal_digest: Option<Digest>,
    pub min_height: Option<Height>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AuthorityResponse {
    /// The number of keys that must approve a proposal.
    pub threshold: u8,
    #[serde(with = "json::public_keys")]
    pub keys: Vec<PublicKey>,
    /// Only proposals that state this number are valid.
    pub authority_revision: u64,
    /// The batch that executed `proposal_digest`. Its absence is conclusive only for an unexpired
    /// proposal of the current revision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proposal_batch_id: Option<BatchId>,
    pub finalized_height: Height,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SupplyResponse {
    /// Includes the genesis balances.
    #[serde(with = "AsString")]
    pub issued: TotalAmount,
    #[serde(with = "AsString")]
    pub redeemed: TotalAmount,
    /// The sum of all balances: `issued` minus `redeemed`.
    #[serde(with = "AsString")]
    pub total: TotalAmount,
    /// Also the next unused account number.
    pub account_count: u32,
    /// Also the next unused participant number.
    pub participant_count: u32,
    pub finalized_height: Height,
}

/// The end of a signer's reference log: its transfers since protocol version 3 that have a reference
/// and whose outcome is not a guard rejection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ReferenceLogResponse {
    pub reference_count: u64,
    /// The height of the last entry, or 0.
    pub last_height: Height,
    /// Whether the signer has forbidden batches without a guard.
    pub is_guard_required: bool,
    pub finalized_height: Height,
}
