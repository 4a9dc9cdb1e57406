//! Error responses. Codes are stable; messages are for people and may change.

use std::fmt;

use saltmarsh_types::Height;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A path parameter, query parameter or JSON body is malformed or out of range.
    InvalidRequest,
    MalformedBatch,
    InvalidSignature,
    /// The batch's signer is not a registered participant.
    UnknownSigner,
    /// The time in the batch ID is too far ahead of the validator's clock.
    BatchNotYetValid,
    InvalidValidatorChange,
    /// A batch of the authority lacks valid approvals, or its proposal has executed or expired.
    InvalidAuthorization,
    /// The batch's signer is suspended.
    ParticipantSuspended,
    Unauthenticated,
    /// The token is that of an API session which has ended. A new session may repeat the request.
    SessionExpired,
    /// The access token does not permit this request.
    Forbidden,
    /// No route matches the path.
    NotFound,
    AccountNotFound,
    ParticipantNotFound,
    /// The height is above the finalized height.
    BlockNotFound,
    /// No final batch has this participant and ID.
    BatchNotFound,
    /// The index is not below the batch's transfer count.
    TransferNotFound,
    EpochNotFound,
    /// No certified checkpoint contains the account yet.
    CheckpointNotFound,
    MethodNotAllowed,
    /// The request body did not arrive in time.
    RequestTimeout,
    /// The validator's operator has pruned the requested blocks.
    HistoryPruned,
    /// The feed's cursor is of another chain, as after a restart with data loss.
    ChainReplaced,
    RequestTooLarge,
    UnsupportedMediaType,
    RateLimited,
    Internal,
    /// A queue is full. Nothing was accepted.
    Overloaded,
    /// The validator is recovering, catching up or out of disk space.
    NotReady,
    /// The finalized height is below `min_height`.
    HeightNotReached,
    /// The validator has not yet backfilled or repaired the requested blocks.
    HistoryUnavailable,
    /// A code that this version does not define.
    #[serde(other)]
    Unrecognized,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::MalformedBatch => 400,
            Self::Unauthenticated | Self::SessionExpired => 401,
            Self::Forbidden => 403,
            Self::NotFound
            | Self::AccountNotFound
            | Self::ParticipantNotFound
            | Self::BlockNotFound
            | Self::BatchNotFound
            | Self::TransferNotFound
            | Self::EpochNotFound
            | Self::CheckpointNotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::ChainReplaced => 409,
            Self::HistoryPruned => 410,
            Self::RequestTooLarge => 413,
            Self::UnsupportedMediaType => 415,
            Self::InvalidSignature
            | Self::UnknownSigner
            | Self::BatchNotYetValid
            | Self::InvalidValidatorChange
            | Self::InvalidAuthorization
            | Self::ParticipantSuspended => 422,
            Self::RateLimited => 429,
            Self::Internal | Self::Unrecognized => 500,
            Self::Overloaded
            | Self::NotReady
            | Self::HeightNotReached
            | Self::HistoryUnavailable => 503,
        }
    }

    /// Whether the same validator may accept the same request later.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::RequestTimeout | Self::SessionExpired) || self.http_status() >= 429
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The body of every `/v1` response with a status of 400 or above.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ErrorResponse {
    pub code: ErrorCode,
    pub message: String,
    /// How long to wait before sending the request to this validator again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// Absent while the validator is recovering or catching up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalized_height: Option<Height>,
}

impl ErrorResponse {
    /// Returns a response without a retry delay or `finalized_height`.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
            retry_after_ms: None,
            finalized_height: None,
        }
    }
}

impl fmt::Display for ErrorResponse {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The message comes from another party, and must not control a terminal or forge a log line.
        write!(
            formatter,
            "{}: {}",
            self.code,
            self.message.replace(char::is_control, " ")
        )
    }
}

impl std::error::Error for ErrorResponse {}
