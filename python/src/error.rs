//! Maps errors to the classes and stable codes of `saltmarsh.errors`.

use pyo3::prelude::*;
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{BatchKey, ClientError, StaleCursorError, SubmitError};

pub trait IntoException {
    fn into_exception(self) -> PyErr;
}

fn build_exception(
    class_name: &str,
    code: &str,
    message: impl ToString,
    key: Option<BatchKey>,
) -> PyErr {
    let arguments = (message.to_string(), code, key.map(|key| key.id.to_string()));
    create_exception(class_name, arguments)
}

/// `arguments` are the message, the code, and the batch ID or the cursor.
fn create_exception(class_name: &str, arguments: (String, &str, Option<String>)) -> PyErr {
    Python::attach(|py| {
        py.import("saltmarsh.errors")
            .and_then(|module| module.call_method1(class_name, arguments))
            .map_or_else(|error| error, PyErr::from_value)
    })
}

pub fn build_config_error(cause: impl ToString) -> PyErr {
    build_exception("ConfigError", "invalid_config", cause, None)
}

pub fn build_proof_error(cause: impl ToString) -> PyErr {
    build_exception("InvalidProofError", "invalid_proof", cause, None)
}

impl IntoException for ClientError {
    fn into_exception(self) -> PyErr {
        let code = match &self {
            Self::Api { response, .. } => &response.code.to_string(),
            Self::Transport { .. } => "transport",
            Self::InvalidResponse { .. } => "invalid_response",
            Self::UnknownValidator(_) => "unknown_validator",
            Self::Timeout { .. } => "timeout",
            Self::Unconfirmed { .. }
            | Self::UnknownEpoch { .. }
            | Self::StaleFollowers { .. }
            | Self::UnconfirmedChain { .. } => "unconfirmed",
            Self::StaleCursor(StaleCursorError::Reversed { resume_cursor, .. }) => {
                let arguments = (
                    self.to_string(),
                    "chain_replaced",
                    Some(resume_cursor.to_string()),
                );
                return create_exception("ReversedCursorError", arguments);
            }
            Self::ChainReplaced(_) | Self::StaleCursor(_) => "chain_replaced",
            Self::BlockTimeAhead { .. } => "block_time_ahead",
            Self::NoHold(_) => "no_hold",
            Self::RangeTooLarge(_) => "range_too_large",
            Self::TooManyMatches(_) => "too_many_matches",
            Self::UnknownAccount(_) => {
                return build_exception("PayeeError", "account_not_found", self, None);
            }
            Self::PayeeMismatch { .. } | Self::AmbiguousPayee { .. } => {
                return build_exception("PayeeError", "payee_mismatch", self, None);
            }
        };
        build_exception("RequestError", code, &self, None)
    }
}

impl IntoException for SubmitError {
    fn into_exception(self) -> PyErr {
        let (class_name, code, key) = match self {
            Self::Expired(key) => ("ExpiredError", "expired".into(), key),
            Self::Conflict { key, .. } => ("ConflictError", "conflict".into(), key),
            Self::Refused { key, .. } => ("RefusedError", "refused".into(), key),
            Self::Unresolved {
                key,
                cause: ClientError::ChainReplaced(_),
            } => ("UnresolvedError", "chain_replaced".into(), key),
            Self::Unresolved { key, .. } => ("UnresolvedError", "unresolved".into(), key),
            Self::OperationRejected { key, outcome } => {
                ("OperationRejectedError", outcome.to_string(), key)
            }
            Self::Malformed(_) => return pyo3::exceptions::PyValueError::new_err(self.to_string()),
            Self::Signer(_) => return build_exception("SignerError", "signer_failed", self, None),
            Self::NotSent(cause) => return cause.into_exception(),
        };
        build_exception(class_name, &code, self, Some(key))
    }
}

impl IntoException for OutboxError {
    fn into_exception(self) -> PyErr {
        let unresolved_code = match self.is_chain_replaced() {
            true => "chain_replaced",
            false => "unresolved",
        };
        let (class_name, code, key) = match self {
            Self::Submit(SubmitError::Unresolved { key, .. }) => {
                ("UnresolvedError", unresolved_code, Some(key))
            }
            Self::Submit(cause) => return cause.into_exception(),
            Self::NilReference | Self::InvalidGroup(_) | Self::InvalidHold(_) => {
                return pyo3::exceptions::PyValueError::new_err(self.to_string());
            }
            Self::Conflict { receipt, .. } => (
                "ReferenceConflictError",
                "reference_conflict",
                receipt.map(|receipt| receipt.batch_key),
            ),
            Self::ImportedAlias { key } => {
                ("ReferenceConflictError", "reference_conflict", Some(key))
            }
            Self::HistoryPruned { .. } => ("OutboxError", "history_pruned", None),
            Self::LegacyMatch { batch_id } => {
                let arguments = (self.to_string(), "legacy_match", Some(batch_id.to_string()));
                return create_exception("ReferenceConflictError", arguments);
            }
            Self::UnmigratedQueue { .. } => ("OutboxError", "unmigrated_queue", None),
            Self::HistoryUnavailable { .. } | Self::UnreferencedUnavailable { .. } => {
                ("OutboxError", "history_unavailable", None)
            }
            Self::Record { .. } => ("OutboxError", "storage", None),
            Self::FutureHeight { .. } => ("OutboxError", "future_height", None),
            Self::UncertainResult { .. } => ("OutboxError", "uncertain_result", None),
            Self::ProtocolTooOld => ("OutboxError", "protocol_too_old", None),
            Self::OptionsUnsupported => ("OutboxError", "protocol_too_old", None),
            Self::GroupConflict { ref existing } => (
                "ReferenceConflictError",
                "reference_conflict",
                Some(existing.receipt.batch_key),
            ),
            Self::OutdatedBatches { .. } => ("OutboxError", "outdated_batches", None),
            Self::Aborted(_) => ("OutboxError", "aborted", None),
            Self::ChainReplaced { .. } => ("OutboxError", "chain_replaced", None),
            Self::UnsignedRetry { key, .. }
            | Self::OldBatch { key, .. }
            | Self::UnresolvedHold { key, .. } => ("UnresolvedError", unresolved_code, Some(key)),
            Self::IncompleteFeed => ("OutboxError", "incomplete_feed", None),
            Self::UnverifiedClient => ("ConfigError", "invalid_config", None),
            Self::Closed => ("OutboxError", "closed", None),
        };
        build_exception(class_name, code, self, key)
    }
}
