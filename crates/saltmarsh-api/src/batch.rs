//! The JSON form of a batch, and the status of a submission.

use bytes::Bytes;
use saltmarsh_crypto::PublicKey;
use saltmarsh_types::{
    AccountId, AccountStatus, Authority, Authorization, Batch, BatchContent, BatchId, BatchKey,
    Cursor, Decode, DecodeError, Digest, Encode, ExecutedBatch, Guard, Header, Height, Operation,
    Outcome, ParticipantId, Reference, RejectionReason, Resolution, Transfer, TransferOptions,
    json,
};
use serde::{Deserialize, Serialize};

use crate::Amount;
#[cfg(feature = "openapi")]
use crate::schema::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransferJson {
    pub payer: AccountId,
    pub payee: AccountId,
    #[serde(with = "json::amount")]
    pub amount: Amount,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    /// The last block timestamp at which the transfer can execute. Since protocol version 5, as the
    /// fields below.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// `SHA-256("SM5:MESG" || salt || message)`, with a salt of 32 bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message_digest: Option<Digest>,
    /// The reference of the payment that this one returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_reference: Option<Reference>,
    /// Whether it settles only together with the batch's next transfer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_linked: bool,
    /// Whether it only reserves the amount, until the payee's owner resolves it or the deadline passes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_hold: bool,
}

impl From<Transfer> for TransferJson {
    fn from(transfer: Transfer) -> Self {
        Self {
            payer: transfer.payer,
            payee: transfer.payee,
            amount: transfer.amount,
            reference: transfer.reference,
            deadline_ms: transfer.options.deadline_ms,
            message_digest: transfer.options.message_digest,
            original_reference: transfer.options.original_reference,
            is_linked: transfer.options.is_linked,
            is_hold: transfer.options.is_hold,
        }
    }
}

impl From<TransferJson> for Transfer {
    fn from(json: TransferJson) -> Self {
        let options = TransferOptions {
            deadline_ms: json.deadline_ms,
            message_digest: json.message_digest,
            original_reference: json.original_reference,
            is_linked: json.is_linked,
            is_hold: json.is_hold,
        };
        Self {
            payer: json.payer,
            payee: json.payee,
            amount: json.amount,
            reference: json.reference,
            options: options.into(),
        }
    }
}

/// The answer of the payee's owner to a hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ResolutionJson {
    /// The cursor of the receipt with the outcome `held`.
    pub hold_cursor: Cursor,
    /// Exactly the hold's transfer.
    pub transfer: TransferJson,
    /// Without it, the resolution accepts the hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejection_reason: Option<RejectionReason>,
}

impl From<Resolution> for ResolutionJson {
    fn from(Resolution { transfer, decision }: Resolution) -> Self {
        Self {
            hold_cursor: decision.hold_cursor,
            transfer: transfer.into(),
            rejection_reason: decision.rejection_reason,
        }
    }
}

impl From<ResolutionJson> for Resolution {
    fn from(json: ResolutionJson) -> Self {
        Self::new(
            json.hold_cursor,
            json.transfer.into(),
            json.rejection_reason,
        )
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum OperationJson {
    RegisterParticipant {
        participant: ParticipantId,
        name: String,
        #[serde(with = "json::public_key")]
        public_key: PublicKey,
    },
    RotateParticipantKey {
        participant: ParticipantId,
        #[serde(with = "json::public_key")]
        public_key: PublicKey,
        /// The new key's signature, in hexadecimal. Required if the signer replaces its own key.
        #[serde(
            default,
            skip_serializing_if = "Option::is_none",
            with = "json::optional_hex_bytes"
        )]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        possession_proof: Option<Bytes>,
    },
    OpenAccounts {
        owner: ParticipantId,
        first_account: AccountId,
        account_count: u32,
    },
    ChangeValidators {
        #[serde(with = "json::hex_bytes")]
        change: Bytes,
    },
    SetGuardPolicy {
        is_guard_required: bool,
    },
    SetAuthority {
        authority: Authority,
    },
    SetOfflineKey {
        participant: ParticipantId,
        #[serde(with = "json::public_key")]
        public_key: PublicKey,
    },
    SuspendParticipant {
        participant: ParticipantId,
    },
    ResumeParticipant {
        participant: ParticipantId,
        /// The height of the participant's latest suspension.
        suspension_height: Height,
    },
    SetAccountStatus {
        account: AccountId,
        status: AccountStatus,
    },
    SetAccountFrozen {
        account: AccountId,
        is_frozen: bool,
    },
}

impl From<Operation> for OperationJson {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::RegisterParticipant {
                participant,
                name,
                public_key,
            } => Self::RegisterParticipant {
                participant,
                name,
                public_key,
            },
            Operation::RotateParticipantKey {
                participant,
                public_key,
                possession_proof,
            } => Self::RotateParticipantKey {
                participant,
                public_key,
                possession_proof,
            },
            Operation::OpenAccounts {
                owner,
                first_account,
                account_count,
            } => Self::OpenAccounts {
                owner,
                first_account,
                account_count,
            },
            Operation::ChangeValidators(change) => Self::ChangeValidators { change },
            Operation::SetOfflineKey {
                participant,
                public_key,
            } => Self::SetOfflineKey {
                participant,
                public_key,
            },
            Operation::SuspendParticipant { participant } => {
                Self::SuspendParticipant { participant }
            }
            Operation::ResumeParticipant {
                participant,
                suspension_height,
            } => Self::ResumeParticipant {
                participant,
                suspension_height,
            },
            Operation::SetAuthority(authority) => Self::SetAuthority { authority },
            Operation::SetAccountStatus { account, status } => {
                Self::SetAccountStatus { account, status }
            }
            Operation::SetAccountFrozen { account, is_frozen } => {
                Self::SetAccountFrozen { account, is_frozen }
            }
            Operation::SetGuardPolicy { is_guard_required } => {
                Self::SetGuardPolicy { is_guard_required }
            }
        }
    }
}

impl From<OperationJson> for Operation {
    fn from(json: OperationJson) -> Self {
        match json {
            OperationJson::RegisterParticipant {
                participant,
                name,
                public_key,
            } => Self::RegisterParticipant {
                participant,
                name,
                public_key,
            },
            OperationJson::RotateParticipantKey {
                participant,
                public_key,
                possession_proof,
            } => Self::RotateParticipantKey {
                participant,
                public_key,
                possession_proof,
            },
            OperationJson::OpenAccounts {
                owner,
                first_account,
                account_count,
            } => Self::OpenAccounts {
                owner,
                first_account,
                account_count,
            },
            OperationJson::ChangeValidators { change } => Self::ChangeValidators(change),
            OperationJson::SetOfflineKey {
                participant,
                public_key,
            } => Self::SetOfflineKey {
                participant,
                public_key,
            },
            OperationJson::SuspendParticipant { participant } => {
                Self::SuspendParticipant { participant }
            }
            OperationJson::ResumeParticipant {
                participant,
                suspension_height,
            } => Self::ResumeParticipant {
                participant,
                suspension_height,
            },
            OperationJson::SetAuthority { authority } => Self::SetAuthority(authority),
            OperationJson::SetAccountStatus { account, status } => {
                Self::SetAccountStatus { account, status }
            }
            OperationJson::SetAccountFrozen { account, is_frozen } => {
                Self::SetAccountFrozen { account, is_frozen }
            }
            OperationJson::SetGuardPolicy { is_guard_required } => {
                Self::SetGuardPolicy { is_guard_required }
            }
        }
    }
}

/// The prefix of its reference log against which the signer has checked a batch's references.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct GuardJson {
    pub height: Height,
    /// The number of the log's entries in the blocks up to and including `height`.
    pub reference_count: u64,
}

/// A signed batch. It has exactly one of `transfers`, with an optional `guard`, `resolutions` and `operation`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct BatchJson {
    pub participant: ParticipantId,
    pub batch_id: BatchId,
    /// The encoded `Authorization` of `docs/reference/proof-format.md`, in hexadecimal: the approvals that
    /// replace the signature of the authority.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        with = "json::optional_hex_bytes"
    )]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub authorization: Option<Bytes>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard: Option<GuardJson>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transfers: Option<Vec<TransferJson>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolutions: Option<Vec<ResolutionJson>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation: Option<OperationJson>,
    /// The signature of the 72 bytes `"SM1:BTCH" || network_id || SHA-256("SM1:BODY" || body)`,
    /// with the participant's key. It is empty for governance, and with `authorization`.
    ///
    /// The body of transfers is `participant` (4 bytes, big-endian), `batch_id` (16 bytes), a zero
    /// byte, the transfer count, and each transfer: `payer`, `payee`, `amount`, and either a zero
    /// byte or the byte 1 and the 16 bytes of `reference`. The count, accounts and amount are
    /// unsigned LEB128. `docs/reference/proof-format.md` defines the other bodies.
    #[serde(with = "json::hex_bytes")]
    pub signature: Bytes,
}

impl From<&Batch> for BatchJson {
    fn from(batch: &Batch) -> Self {
        let (transfers, resolutions) = match batch.content() {
            BatchContent::Transfers(transfers)
            | BatchContent::GuardedTransfers { transfers, .. } => (
                Some(transfers.iter().cloned().map(Into::into).collect()),
                None,
            ),
            BatchContent::Resolutions(list) => (
                None,
                Some(list.to_vec().into_iter().map(Into::into).collect()),
            ),
            BatchContent::Operation(_) => (None, None),
        };
        Self {
            participant: batch.key().participant,
            batch_id: batch.key().id,
            authorization: batch.authorization().map(|value| value.to_bytes().into()),
            guard: batch.content().guard().map(|guard| GuardJson {
                height: guard.height,
                reference_count: guard.reference_count,
            }),
            transfers,
            resolutions,
            operation: batch.operation().cloned().map(Into::into),
            signature: batch.signature().clone(),
        }
    }
}

impl TryFrom<BatchJson> for Batch {
    type Error = DecodeError;

    fn try_from(json: BatchJson) -> Result<Self, DecodeError> {
        let content = match (json.transfers, json.guard, json.resolutions, json.operation) {
            (Some(transfers), guard, None, None) => {
                let transfers = transfers.into_iter().map(Into::into).collect();
                match guard {
                    Some(GuardJson {
                        height,
                        reference_count,
                    }) => BatchContent::GuardedTransfers {
                        guard: Guard {
                            height,
                            reference_count,
                        },
                        transfers,
                    },
                    None => BatchContent::Transfers(transfers),
                }
            }
            (None, None, Some(resolutions), None) => {
                BatchContent::Resolutions(resolutions.into_iter().map(Into::into).collect())
            }
            (None, None, None, Some(operation)) => {
                BatchContent::Operation(Box::new(operation.into()))
            }
            _ => {
                return Err(DecodeError::invalid(
                    "batch",
                    "expected exactly one of transfers, resolutions and operation, and a guard only with transfers",
                ));
            }
        };
        let key = BatchKey {
            id: json.batch_id,
            participant: json.participant,
        };
        let authorization = json
            .authorization
            .map(Authorization::from_bytes)
            .transpose()?;
        Self::from_parts(key, authorization.as_ref(), &content, &json.signature)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct SubmitQuery {
    /// How long to wait for a terminal status; by default 0.
    pub wait_ms: Option<u64>,
    /// Whether a `final` or `conflict` status includes `claims`.
    pub include_claims: Option<bool>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct BatchQuery {
    /// How long to wait for a terminal status; by default 0.
    pub wait_ms: Option<u64>,
    /// The digest of the submitted batch. Without it, the status is never `conflict`.
    pub digest: Option<Digest>,
    /// Whether a `final` or `conflict` status includes `claims`.
    pub include_claims: Option<bool>,
    pub min_height: Option<Height>,
}

/// Where a batch executed, and with which outcomes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Execution {
    /// The digest of the batch that executed.
    pub digest: Digest,
    pub height: Height,
    pub timestamp_ms: u64,
    /// The index of the batch's first receipt in the block.
    pub first_index: u16,
    /// One outcome per transfer or resolution, or one for an operation.
    pub outcomes: Vec<Outcome>,
}

impl Execution {
    pub fn new(header: &Header, executed: &ExecutedBatch<'_>) -> Self {
        Self {
            digest: executed.batch.digest(),
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            first_index: executed.first_receipt_index as u16,
            outcomes: executed.outcomes.to_vec(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum BatchStatus {
    /// Terminal: the batch executed. Each transfer may be settled or rejected.
    Final(Execution),
    /// Terminal: other content with this participant and ID executed.
    Conflict(Execution),
    /// Terminal: no batch with this participant and ID executed, and none can.
    Expired,
    /// The validator holds the batch and forwards it to leaders.
    Pending,
    /// The validator does not hold the batch, which can still execute.
    Unknown,
    /// The validator has pruned blocks in which the batch may have executed.
    HistoryPruned,
    /// The validator has not yet backfilled or repaired blocks in which it may have executed.
    HistoryUnavailable,
}

impl BatchStatus {
    pub fn is_terminal(&self) -> bool {
        matches!(self, Self::Final(_) | Self::Conflict(_) | Self::Expired)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BatchResponse {
    #[serde(flatten)]
    pub status: BatchStatus,
    /// Encoded `Claims` of the whole executed batch, under the retained finalization with the
    /// lowest height at or above its block. All batches of a block thus share one certificate.
    #[serde(
        default,
        skip_serializing_if = "Bytes::is_empty",
        with = "json::hex_bytes"
    )]
    pub claims: Bytes,
    pub finalized_height: Height,
}
