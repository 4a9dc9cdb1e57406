//! Errors of configuration, transport, reads and submissions.

use std::time::Duration;

use saltmarsh_api::files::FileError;
use saltmarsh_api::{ErrorCode, ErrorResponse, Execution, MAX_BUNDLE_CLAIMS, StaleCursorError};
use saltmarsh_types::{
    AccountId, BatchKey, Cursor, DecodeError, Height, MAX_PROOF_FILE_BYTES, Outcome, ParticipantId,
    Reference, ValidatorId,
};

use crate::Institution;

/// Starts the message of the error with which a proxy answers for a stopped validator.
pub(crate) const BAD_GATEWAY_PREFIX: &str = "the proxy has no server: HTTP status ";
/// Ends the message of a `history_unavailable` after which the server resumes its search where it stopped.
const UNFINISHED_SEARCH_SUFFIX: &str = "repeat the request to continue it";

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the endpoint of validator {validator} is invalid: {reason}")]
    Endpoint {
        validator: ValidatorId,
        reason: String,
    },
    #[error("the CA certificates are invalid: {0}")]
    Certificates(String),
    /// A token or a passphrase is unusable.
    #[error("{0}")]
    Key(String),
    /// The message omits the variable's value, which can contain a password.
    #[error(
        "{variable} is not of the form http[s]://[USER:PASSWORD@]HOST[:PORT]; percent-encode \
         special characters in USER and PASSWORD"
    )]
    Proxy { variable: &'static str },
}

/// The reason why a request has no complete response.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    #[error("cannot connect to {url:?}: {reason}")]
    Connect { url: String, reason: String },
    #[error("the HTTP/2 stream failed: {0}")]
    Stream(String),
    #[error("the response body exceeds the limit of {0} bytes")]
    ResponseTooLarge(usize),
    /// Reported only to an [`Observer`](crate::Observer): the client no longer needs the response.
    #[error("the request was cancelled")]
    Cancelled,
}

/// The reason why a read, or one attempt of a submission, failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("validator {validator}: {cause}")]
    Transport {
        validator: ValidatorId,
        cause: TransportError,
    },
    #[error("validator {validator} answered {response}")]
    Api {
        validator: ValidatorId,
        response: ErrorResponse,
    },
    #[error("validator {validator} sent an invalid response: {}", reason.replace(char::is_control, " "))]
    InvalidResponse {
        validator: ValidatorId,
        reason: String,
    },
    #[error("the client has no endpoint for validator {0}")]
    UnknownValidator(ValidatorId),
    #[error("no result within the timeout of {timeout:?}{}", last_error.as_ref().map(|error| format!("; last error: {error}")).unwrap_or_default())]
    Timeout {
        timeout: Duration,
        last_error: Option<Box<ClientError>>,
    },
    #[error("{actual} validators can confirm the result, but confirmation_count is {required}")]
    Unconfirmed { actual: usize, required: usize },
    /// Occurs as the `last_error` of a timeout.
    #[error(
        "{answer_count} of {endpoint_count} validators answer, which is too few to confirm the current validator set; to trust one validator for a read, pin it or pass --validator"
    )]
    UnknownEpoch {
        answer_count: usize,
        endpoint_count: usize,
    },
    #[error(
        "block time is {lead_ms} ms ahead of this machine's clock, so the statement would omit the transfer at height {height}, which may have settled before the end time; end the statement at a height, or omit its end"
    )]
    BlockTimeAhead { lead_ms: u64, height: Height },
    #[error(
        "more than {MAX_BUNDLE_CLAIMS} transfers have reference {0}; read them from the feed with that filter"
    )]
    TooManyMatches(Reference),
    #[error(
        "the range proof exceeds the limit of {MAX_PROOF_FILE_BYTES} bytes of one file; split the range before height {0}"
    )]
    RangeTooLarge(Height),
    #[error("the participant's feed has no receipt with the outcome held at cursor {0}")]
    NoHold(Cursor),
    #[error(
        "the chain lacks the final block at height {0}, as after a restart with data loss; create a new client, and repeat the call, or open the feed at its cursor"
    )]
    ChainReplaced(Height),
    #[error(transparent)]
    StaleCursor(#[from] StaleCursorError),
    #[error(
        "the followers have no recent block: the time of block {height} is {age_ms} ms from this machine's clock, so its chain may be outdated or reversed"
    )]
    StaleFollowers { height: Height, age_ms: u64 },
    /// Occurs as the `last_error` of a timeout, and is no fault of the block's sender.
    #[error(
        "block {height} is {age_ms} ms behind this machine's clock, and nothing excludes that a restart has reversed it ({cause}); check the clock, list more validators, or to trust one validator, pass --validator or set confirmation_count = 1"
    )]
    UnconfirmedChain {
        height: Height,
        age_ms: u64,
        cause: Box<ClientError>,
    },
    #[error("account {0} does not exist")]
    UnknownAccount(AccountId),
    #[error("account {account} belongs to participant {} ({:?}), not to {expected:?}", owner.participant, owner.name)]
    PayeeMismatch {
        account: AccountId,
        owner: Institution,
        expected: String,
    },
    #[error("participants {} and {} both have the name {name:?}; identify the payee's institution by its number", participants[0], participants[1])]
    AmbiguousPayee {
        name: String,
        participants: [ParticipantId; 2],
    },
}

impl ClientError {
    /// The API error code, if a validator answered with one.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { response, .. } => Some(response.code),
            _ => None,
        }
    }

    /// Whether a validator answered `history_unavailable`, possibly as the last error before a timeout.
    pub(crate) fn is_history_unavailable(&self) -> bool {
        match self {
            Self::Timeout { last_error, .. } => last_error
                .as_deref()
                .is_some_and(Self::is_history_unavailable),
            _ => self.code() == Some(ErrorCode::HistoryUnavailable),
        }
    }

    /// Whether a server's search has reached its work limit. Only that server has the progress.
    pub(crate) fn is_unfinished_search(&self) -> bool {
        matches!(self, Self::Api { response, .. } if response.code == ErrorCode::HistoryUnavailable
            && response.message.ends_with(UNFINISHED_SEARCH_SUFFIX))
    }

    /// Whether a proxy answered as that of a stopped validator does.
    pub(crate) fn is_bad_gateway(&self) -> bool {
        matches!(self, Self::Api { response, .. } if response.code == ErrorCode::Unrecognized
            && response.message.starts_with(BAD_GATEWAY_PREFIX))
    }

    /// Whether a validator answered with an error that it would repeat.
    pub(crate) fn is_definitive(&self) -> bool {
        self.code().is_some_and(|code| !code.is_retryable())
    }
}

/// The reason why a batch is not acknowledged.
///
/// Submitting the same batch again is always safe. Signing its transfers under a new batch ID is
/// safe only after [`Self::Expired`], [`Self::Malformed`], [`Self::Signer`] and [`Self::NotSent`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// Terminal: the batch did not execute and never will.
    #[error("batch {} expired without executing", .0.id)]
    Expired(BatchKey),
    /// Terminal: other content executed under the batch's participant and ID.
    #[error("batch ID {} conflicts with a different batch that executed at height {}", key.id, execution.height)]
    Conflict { key: BatchKey, execution: Execution },
    /// Enough validators refuse the batch in the current ledger state, and no attempt is unanswered.
    /// They have the signed batch, which can still execute if its cause ends before it expires, as a
    /// suspension can. So correct it under the same ID.
    #[error("batch {} was refused, and can execute only if the cause ends before it expires: {cause}", key.id)]
    Refused { key: BatchKey, cause: ClientError },
    /// The batch may have executed, or may execute later.
    #[error("the outcome of batch {} is unknown, and it may have executed or may still execute; retry with the same batch ID{}: {cause}", key.id, if matches!(cause, ClientError::ChainReplaced(_)) { " and a new client" } else { "" })]
    Unresolved { key: BatchKey, cause: ClientError },
    /// The content violates a limit of the batch format. Nothing was sent.
    #[error("the batch is malformed: {0}")]
    Malformed(DecodeError),
    /// The [`Signer`](crate::Signer) returned no valid signature. Nothing was sent.
    #[error("the signer failed: {0}")]
    Signer(String),
    /// A read that precedes signing failed. Nothing was sent.
    #[error("no batch was sent: {0}")]
    NotSent(ClientError),
    /// Terminal: an operation of [`Participant`](crate::Participant) is final and changed nothing.
    #[error("the operation in batch {} is final but was rejected: {outcome}", key.id)]
    OperationRejected { key: BatchKey, outcome: Outcome },
}

impl SubmitError {
    /// Returns the batch that was sent and has no terminal status, so that it may have executed or
    /// may still execute.
    pub fn get_unresolved_key(&self) -> Option<BatchKey> {
        match self {
            Self::Refused { key, .. } | Self::Unresolved { key, .. } => Some(*key),
            Self::Expired(_)
            | Self::Conflict { .. }
            | Self::Malformed(_)
            | Self::Signer(_)
            | Self::NotSent(_)
            | Self::OperationRejected { .. } => None,
        }
    }
}
