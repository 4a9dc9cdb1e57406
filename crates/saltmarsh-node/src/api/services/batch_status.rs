//! The status of a batch, and waiting until it is terminal.
//!
//! A batch in a recent block is acknowledged on the API thread, without passing through a queue,
//! unless its status is much larger than the request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_api::{BatchResponse, BatchStatus, ErrorCode, Execution};
use saltmarsh_ledger::ExecutionStatus;
use saltmarsh_types::{BatchKey, Digest, Encode, Finalization, Height};
use tokio::time::{Instant, timeout_at};

use super::context::RequestContext;
use super::history::{BatchSearch, ChainReader};
use super::prover::Prover;
use crate::api::error::ApiResult;

/// A shorter loss of the connected quorum, as in a key rotation, does not end a wait.
pub const QUORUM_LOSS_TIMEOUT: Duration = Duration::from_millis(500);
/// The API thread reports this many more outcomes than the request had transfers.
const MAX_EXTRA_INLINE_OUTCOMES: usize = 64;

#[derive(Clone, Copy)]
pub struct StatusRequest {
    pub key: BatchKey,
    /// The digest of the client's batch. Without it, no status is a conflict.
    pub digest: Option<Digest>,
    pub include_claims: bool,
    /// The number of transfers in the request's body.
    pub transfer_count: usize,
    /// Read before the response head is built, so that the head or the body reports every loss.
    pub had_connected_quorum: bool,
}

pub struct EncodedStatus {
    pub status: BatchStatus,
    /// The whole [`BatchResponse`].
    pub json: Bytes,
    /// The finalization under which the response's claims verify.
    pub finalization: Option<Arc<Finalization>>,
    pub finalized_height: Height,
}

impl EncodedStatus {
    /// Returns the body for a request with the certificate session `session_id`.
    pub fn attach_certificate(
        self,
        context: &RequestContext,
        session_id: Option<u64>,
    ) -> ApiResult<Bytes> {
        let (Some(session_id), Some(finalization)) = (session_id, self.finalization) else {
            return Ok(self.json);
        };
        let mut body = [&self.json[..], b"\n"].concat();
        let sessions = &context.api.certificate_sessions;
        if sessions.record_delivery(session_id, finalization.header.height) {
            finalization.encode(&mut body);
        }
        context.reserve_response_bytes(body)
    }
}

impl StatusRequest {
    /// Returns the status at the height of `reader`, or at a later one if it needs a worker.
    pub async fn get_status(self, reader: ChainReader) -> ApiResult<EncodedStatus> {
        let needs_disk = match reader.state().find_batch(&self.key).status {
            ExecutionStatus::NotExecuted => false,
            ExecutionStatus::Executed(height) => !reader.is_recent_block(height),
            ExecutionStatus::OutsideWindow => true,
        };
        let search = match needs_disk {
            true => None,
            false => Some(reader.find_batch(self.key).await),
        };
        let is_large = matches!(&search, Some(Ok(BatchSearch::Executed(found)))
            if found.block.batches[found.batch_index].transfers().len() > self.transfer_count + MAX_EXTRA_INLINE_OUTCOMES);
        if let Some(search) = search.filter(|_| !is_large) {
            return self.encode_status(&reader, search);
        }
        // A queued job retains neither the reader nor the block.
        let (context, height) = (reader.context.clone(), reader.height());
        drop(reader);
        let read = move |reader: ChainReader| async move {
            self.encode_status(&reader, reader.find_batch(self.key).await)
        };
        // The box keeps the futures of the frequent, fast requests small.
        Box::pin(context.run_history_job(Some(height), false, read)).await
    }

    fn encode_status(
        self,
        reader: &ChainReader,
        search: ApiResult<BatchSearch>,
    ) -> ApiResult<EncodedStatus> {
        let (response, finalization) = self.build_response(reader, search)?;
        Ok(EncodedStatus {
            json: reader.context.encode_json(&response)?,
            status: response.status,
            finalized_height: response.finalized_height,
            finalization,
        })
    }

    /// Returns the first terminal status, or else the status after `timeout`, at shutdown, or when
    /// the validator loses its connected quorum. A wait that starts without a quorum continues, so
    /// that a client of a single validator does not poll in a tight loop.
    pub async fn wait_for_status(
        self,
        context: &RequestContext,
        timeout: Duration,
    ) -> ApiResult<EncodedStatus> {
        let deadline = Instant::now() + timeout;
        let mut subscription = context.api.batch_waiters.subscribe();
        let mut wait_deadline = deadline;
        let mut has_timed_out = timeout.is_zero();
        let mut had_quorum = self.had_connected_quorum;
        loop {
            let result = async { self.get_status(context.get_reader()?).await }.await;
            let is_complete = result
                .as_ref()
                .is_ok_and(|response| !can_change_soon(&response.status));
            let has_quorum = context.node().services.has_connected_quorum();
            match (std::mem::replace(&mut had_quorum, has_quorum), has_quorum) {
                (true, false) => wait_deadline = deadline.min(Instant::now() + QUORUM_LOSS_TIMEOUT),
                (false, true) => {
                    (wait_deadline, has_timed_out) = (deadline, Instant::now() >= deadline)
                }
                _ => {}
            }
            context.revalidate_credential()?;
            if is_complete || has_timed_out || context.node().is_stopping() {
                return result;
            }
            let wait_for_change = async {
                match &result {
                    Ok(response) => {
                        subscription.add_waiters(response.finalized_height, [(0, self.key, ())]);
                        subscription.wait_for_events().await;
                    }
                    // The batch may have executed already, so any block permits another attempt.
                    Err(_) => {
                        let mut changes = context.node().snapshot.subscribe();
                        tokio::select! {
                            _ = changes.changed() => {}
                            _ = subscription.wait_for_events() => {}
                        }
                    }
                }
            };
            has_timed_out = timeout_at(wait_deadline, wait_for_change).await.is_err();
            drop(result);
            let turns = &context.api.response_turns;
            turns
                .wait_for_turn(context.owner, self.transfer_count)
                .await;
        }
    }

    fn build_response(
        self,
        reader: &ChainReader,
        search: ApiResult<BatchSearch>,
    ) -> ApiResult<(BatchResponse, Option<Arc<Finalization>>)> {
        let (mut claims, mut claims_finalization) = (Vec::new(), None);
        let status = match search {
            Ok(BatchSearch::Executed(found)) => {
                if self.include_claims {
                    let finalization = reader.find_finalization(found.block.header.height)?;
                    let mut prover = Prover::new(reader, &finalization.header);
                    prover.add_batch(&found)?;
                    claims = prover.build_claims().to_bytes();
                    claims_finalization = Some(finalization);
                }
                let execution = Execution::new(&found.block.header, &found.get_executed_batch());
                match self.digest {
                    Some(digest) if digest != execution.digest => BatchStatus::Conflict(execution),
                    _ => BatchStatus::Final(execution),
                }
            }
            Ok(BatchSearch::Expired) => BatchStatus::Expired,
            Ok(BatchSearch::NotExecuted) if self.is_pending(reader) => BatchStatus::Pending,
            Ok(BatchSearch::NotExecuted) => BatchStatus::Unknown,
            Err(error) if error.code() == ErrorCode::HistoryPruned => BatchStatus::HistoryPruned,
            Err(error) if error.code() == ErrorCode::HistoryUnavailable => {
                BatchStatus::HistoryUnavailable
            }
            Err(error) => return Err(error),
        };
        let response = BatchResponse {
            status,
            claims: claims.into(),
            finalized_height: reader.height(),
        };
        Ok((response, claims_finalization))
    }

    /// A batch leaves the mempool just before the snapshot that contains it is published.
    fn is_pending(self, reader: &ChainReader) -> bool {
        let services = &reader.context.node().services;
        services.mempool.contains_batch(&self.key)
            || matches!(
                services.ledger.find_batch(&self.key).status,
                ExecutionStatus::Executed(_)
            )
    }
}

/// Whether one of the next blocks can make `status` terminal.
pub fn can_change_soon(status: &BatchStatus) -> bool {
    matches!(status, BatchStatus::Pending | BatchStatus::Unknown)
}
