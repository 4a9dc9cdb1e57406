//! Passes submitted batches to the mempool, for single requests and streams alike.
//!
//! An error means that the mempool did not take the batch.

use saltmarsh_api::{BatchStatus, ErrorCode};
use saltmarsh_ledger::{BatchError, ExecutionStatus, SubmitError};
use saltmarsh_types::{Batch, GovernanceError, ParticipantId};

use super::batch_status::{EncodedStatus, StatusRequest};
use super::context::RequestContext;
use crate::api::error::{ApiError, ApiResult};
use crate::clock::get_unix_time_ms;
use crate::state::NodeState;

/// A validator set change contains up to thousands of signatures.
pub fn is_slow_to_verify(batch: &Batch) -> bool {
    batch.key().participant == ParticipantId::GOVERNANCE
}

/// Returns whether each of `batches` is now pending. One is not if its ID has executed or is too old.
pub fn admit_batches(node: &NodeState, batches: &[Batch]) -> Vec<ApiResult<bool>> {
    let state = node.services.ledger.get_state();
    let is_new =
        |batch: &Batch| state.find_batch(&batch.key()).status == ExecutionStatus::NotExecuted;
    let refusal = node
        .describe_low_disk_space()
        .or_else(|| node.describe_startup_lag())
        .map(|reason| ApiError::new(ErrorCode::NotReady, reason));
    if let Some(error) = refusal {
        let refuse = |batch| is_new(batch).then(|| error.clone()).map_or(Ok(false), Err);
        return batches.iter().map(refuse).collect();
    }
    let results = insert_batches(node, batches).into_iter().zip(batches);
    let convert_result = |(result, batch)| match result {
        Ok(()) => Ok(true),
        Err(SubmitError::Invalid(BatchError::AlreadyExecuted(_) | BatchError::Expired { .. })) => {
            Ok(false)
        }
        Err(_) if !is_new(batch) => Ok(false),
        Err(SubmitError::Invalid(error)) => Err(convert_batch_error(error)),
        Err(error @ SubmitError::Overloaded { retry_after_ms, .. }) => {
            Err(ApiError::new(ErrorCode::Overloaded, error).with_retry_after_ms(retry_after_ms))
        }
    };
    results.map(convert_result).collect()
}

fn insert_batches(node: &NodeState, batches: &[Batch]) -> Vec<Result<(), SubmitError>> {
    let (services, now_ms) = (&node.services, get_unix_time_ms());
    let submit = |batches: &[Batch]| {
        let results = services.submit_batches(batches, now_ms, |task| node.wake_task(task));
        Vec::from_iter(results.into_iter().map(|result| result.map(drop)))
    };
    #[cfg(feature = "hooks")]
    {
        let should_keep = |batch| node.hooks.should_keep_submitted_batch(batch);
        let submit_or_drop = |batch| match should_keep(batch) {
            true => submit(std::slice::from_ref(batch)).remove(0),
            false => Ok(services.ledger.verify_batch(batch, now_ms).map(drop)?),
        };
        if !batches.iter().all(should_keep) {
            return batches.iter().map(submit_or_drop).collect();
        }
    }
    submit(batches)
}

fn convert_batch_error(error: BatchError) -> ApiError {
    let code = match error {
        // These have a status instead.
        BatchError::AlreadyExecuted(_) | BatchError::Expired { .. } => ErrorCode::Internal,
        BatchError::InvalidAuthorization(_) | BatchError::WrongIncarnation(_) => {
            ErrorCode::InvalidAuthorization
        }
        BatchError::ParticipantSuspended(_) => ErrorCode::ParticipantSuspended,
        BatchError::UnknownParticipant(_) => ErrorCode::UnknownSigner,
        BatchError::InvalidSignature(_) => ErrorCode::InvalidSignature,
        BatchError::NotYetValid { .. } => ErrorCode::BatchNotYetValid,
        BatchError::InvalidValidatorChange(GovernanceError::MalformedBatch)
        | BatchError::SignedValidatorChange(_)
        | BatchError::MissingPossessionProof(_)
        | BatchError::InvalidPossessionProof(_)
        | BatchError::OfflineKeyMisused(_)
        | BatchError::TooLarge { .. }
        | BatchError::ProtocolTooOld(_)
        | BatchError::HoldTooLong { .. }
        | BatchError::TooManyAccounts(_) => ErrorCode::MalformedBatch,
        BatchError::InvalidValidatorChange(_) => ErrorCode::InvalidValidatorChange,
    };
    ApiError::new(code, error)
}

/// Returns the status of a `batch` that the mempool did not verify.
///
/// Content that executed, or may have, needs no valid signature, because its signer's key may have
/// been rotated since.
pub async fn get_repeated_batch_status(
    context: &RequestContext,
    request: StatusRequest,
    batch: &Batch,
) -> ApiResult<EncodedStatus> {
    let ledger = &context.node().services.ledger;
    let min_height = match ledger.find_batch(&request.key).status {
        ExecutionStatus::Executed(height) => Some(height),
        _ => None,
    };
    let response = request
        .get_status(context.wait_for_height(min_height).await?)
        .await?;
    let may_have_executed = matches!(
        response.status,
        BatchStatus::Final(_) | BatchStatus::HistoryPruned | BatchStatus::HistoryUnavailable
    );
    if !may_have_executed {
        ledger
            .get_state()
            .verify_signature(batch)
            .map_err(convert_batch_error)?;
    }
    Ok(response)
}
