//! The state that requests share, its bounds, and one request's access to it.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::FromRequestParts;
use parking_lot::Mutex;
use saltmarsh_api::{ErrorCode, MIN_HEIGHT_WAIT_MS};
use saltmarsh_types::{Height, ParticipantId};

use super::balance_history::BalanceCache;
use super::capacity::Capacity;
use super::error::{ApiError, ApiResult};
use super::history::ChainReader;
use super::middleware::Authenticator;
use super::prover::ProofCache;
use super::scan::ScanExecutor;
use crate::access::AccessScope;
use crate::error::Result;
use crate::state::NodeState;

const MAX_BLOCKING_TASKS: usize = 1024;
const MAX_SCANS: usize = 1024;
const MAX_BUFFERED_REQUEST_BYTES: usize = 64 << 20;
const MAX_BUFFERED_RESPONSE_BYTES: usize = 256 << 20;

pub(super) struct ApiState {
    pub node: Arc<NodeState>,
    pub authenticator: Authenticator,
    pub proof_cache: ProofCache,
    pub balance_cache: BalanceCache,
    pub scan_executor: ScanExecutor,
    pub scans: Capacity,
    pub requests: Capacity,
    pub waiters: Capacity,
    /// One at a time, so that bundles never occupy the whole blocking pool.
    pub large_bundles: Capacity,
    pub request_bytes: Capacity,
    pub response_bytes: Capacity,
    blocking_tasks: Capacity,
}

impl ApiState {
    pub fn new(node: Arc<NodeState>) -> Result<Self> {
        let config = &node.config.api;
        Ok(Self {
            authenticator: Authenticator::load(config)?,
            proof_cache: ProofCache::new(),
            balance_cache: BalanceCache::default(),
            scan_executor: ScanExecutor::new(),
            scans: Capacity::new("feed consumers and statements", MAX_SCANS),
            requests: Capacity::new("concurrent requests", config.max_concurrent_requests),
            waiters: Capacity::new(
                "requests that wait for finality",
                config.max_concurrent_requests,
            ),
            large_bundles: Capacity::new("large proof bundle in progress", 1),
            request_bytes: Capacity::new("buffered request bytes", MAX_BUFFERED_REQUEST_BYTES),
            response_bytes: Capacity::new("buffered response bytes", MAX_BUFFERED_RESPONSE_BYTES),
            blocking_tasks: Capacity::new("queued proofs and disk reads", MAX_BLOCKING_TASKS),
            node,
        })
    }
}

/// An authenticated request.
#[derive(Clone, FromRequestParts)]
#[from_request(via(Extension))]
pub(super) struct RequestContext {
    pub api: Arc<ApiState>,
    /// `None` on the routes that need no access token.
    pub scope: Option<AccessScope>,
    /// The height of the last snapshot that the request read, which its response reports.
    pub read_height: Arc<Mutex<Option<Height>>>,
}

impl RequestContext {
    pub fn node(&self) -> &NodeState {
        &self.api.node
    }

    /// Fails unless the access token may see the data of `participant`.
    pub fn authorize_participant(&self, participant: ParticipantId) -> ApiResult<()> {
        if !self
            .scope
            .is_some_and(|scope| scope.includes_participant(participant))
        {
            return Err(ApiError::new(
                ErrorCode::Forbidden,
                "the access token is for another participant",
            ));
        }
        Ok(())
    }

    pub fn authorize_operator(&self) -> ApiResult<()> {
        if self.scope != Some(AccessScope::Operator) {
            return Err(ApiError::new(
                ErrorCode::Forbidden,
                "this request needs an operator's access token",
            ));
        }
        Ok(())
    }

    /// Returns a reader of the latest snapshot, or `not_ready` during recovery.
    pub fn get_reader(&self) -> ApiResult<ChainReader> {
        let node = self.node();
        let snapshot = node
            .get_snapshot()
            .ok_or_else(|| ApiError::new(ErrorCode::NotReady, node.describe_recovery().1))?;
        *self.read_height.lock() = Some(snapshot.height());
        Ok(ChainReader {
            context: self.clone(),
            snapshot,
        })
    }

    /// Like [`Self::get_reader`], after waiting at most [`MIN_HEIGHT_WAIT_MS`] for `min_height`.
    pub async fn wait_for_height(&self, min_height: Option<Height>) -> ApiResult<ChainReader> {
        let min_height = min_height.unwrap_or_default();
        let wait_without_timeout = async {
            let mut changes = self.node().snapshot.subscribe();
            loop {
                match self.get_reader()? {
                    reader if reader.height() >= min_height => return Ok(reader),
                    reader => drop(reader),
                }
                changes
                    .changed()
                    .await
                    .map_err(ApiError::from_internal_error)?;
            }
        };
        let timeout = Duration::from_millis(MIN_HEIGHT_WAIT_MS);
        tokio::time::timeout(timeout, wait_without_timeout)
            .await
            .unwrap_or_else(|_| {
                let message =
                    format!("the finalized height is below the requested height {min_height}");
                Err(ApiError::new(ErrorCode::HeightNotReached, message))
            })
    }

    /// Runs `task` on the blocking pool if `is_slow`, and otherwise on this thread.
    pub async fn run_task<T: Send + 'static>(
        &self,
        is_slow: bool,
        task: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        if !is_slow {
            return task();
        }
        let permit = self.api.blocking_tasks.reserve_units(self.scope, 1)?;
        let handle = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            task()
        });
        handle.await.map_err(ApiError::from_internal_error)?
    }

    /// Waits for `min_height`, then runs `read` on the blocking pool.
    pub async fn read_history<T: Send + 'static>(
        &self,
        min_height: Option<Height>,
        read: impl FnOnce(&ChainReader) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let reader = self.wait_for_height(min_height).await?;
        self.run_task(true, move || read(&reader)).await
    }
}
