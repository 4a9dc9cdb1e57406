//! One request's access to the shared state.

use std::sync::Arc;

use axum::Extension;
use axum::extract::FromRequestParts;
use parking_lot::Mutex;
use saltmarsh_api::ErrorCode;
use saltmarsh_types::{Height, ParticipantId};

use crate::access::AccessScope;
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::ApiState;
use crate::api::state::authenticator::{Credential, RateExcess};
use crate::api::state::capacity::{Capacity, Permit};
use crate::api::state::owner::Owner;
use crate::api::state::worker_pool::JobClass;
use crate::clock::read_clocks;
use crate::state::NodeState;

#[derive(Clone, FromRequestParts)]
#[from_request(via(Extension))]
pub struct RequestContext {
    pub api: Arc<ApiState>,
    /// `None` if a public route is used without a valid access token.
    pub access: Option<(Credential, AccessScope)>,
    pub owner: Owner,
    /// Selects the resources of submissions, which the same owner's reads cannot exhaust.
    pub is_submission: bool,
    /// Present without `access`. It limits a connection to one queued job, so that connections take turns.
    pub public_job_lock: Option<Arc<tokio::sync::Mutex<()>>>,
    /// The height of the last snapshot that the request read, which its response reports.
    pub read_height: Arc<Mutex<Option<Height>>>,
}

impl RequestContext {
    pub fn node(&self) -> &NodeState {
        &self.api.node
    }

    pub fn get_scope(&self) -> Option<AccessScope> {
        self.access.map(|(_, scope)| scope)
    }

    /// Fails unless the access token may see the data of `participant`.
    pub fn authorize_participant(&self, participant: ParticipantId) -> ApiResult<()> {
        self.check_scope(
            |scope| scope.includes_participant(participant),
            "the access token is for another participant",
        )
    }

    pub fn authorize_operator(&self) -> ApiResult<()> {
        self.check_scope(
            AccessScope::includes_all_participants,
            "this request needs an operator's or auditor's access token",
        )
    }

    pub fn authorize_metrics(&self) -> ApiResult<()> {
        self.check_scope(
            |scope| scope == AccessScope::Metrics || scope.includes_all_participants(),
            "this request needs an access token with the scope metrics, auditor or operator",
        )
    }

    fn check_scope(
        &self,
        is_allowed: impl Fn(AccessScope) -> bool,
        message: &str,
    ) -> ApiResult<()> {
        match self.access {
            Some((_, scope)) if is_allowed(scope) => Ok(()),
            _ => Err(ApiError::new(ErrorCode::Forbidden, message)),
        }
    }

    /// Fails if the access token was revoked or changed its scope during the request. A submission
    /// outlives its session's hour, because it learns only the results of the batches that it sends.
    pub fn revalidate_credential(&self) -> ApiResult<()> {
        let Some((credential, _)) = self.access else {
            return Ok(());
        };
        if let (Credential::Session(session), false) = (credential, self.is_submission) {
            session.check_lifetime(read_clocks().monotonic)?;
        }
        let (current_scope, _) = self.api.authenticator.authenticate(credential)?;
        self.check_scope(
            |scope| scope == current_scope,
            "the scope of the access token has changed",
        )
    }

    /// Counts `request_count` toward the access token's rate. Public routes have no limit.
    pub fn check_rate(&self, request_count: usize) -> Result<(), RateExcess> {
        self.access.map_or(Ok(()), |(credential, _)| {
            self.api.authenticator.check_rate(credential, request_count)
        })
    }

    pub fn reserve_units(&self, capacity: &Arc<Capacity>, count: usize) -> ApiResult<Permit> {
        capacity.reserve_units(self.owner, count)
    }

    /// Counts `byte_count` against the memory for this request's bodies.
    pub fn reserve_memory(&self, byte_count: usize) -> ApiResult<Permit> {
        let capacity = match (self.access, self.is_submission) {
            (None, _) => &self.api.public_bytes,
            (_, true) => &self.api.submission_bytes,
            (_, false) => &self.api.read_bytes,
        };
        self.reserve_units(capacity, byte_count)
    }

    /// Runs `job` on the read pool. Without access, it runs on the public pool, whose low priority keeps
    /// it from delaying votes. Dropping the future cancels it.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_long: bool,
        job: impl Future<Output = ApiResult<T>> + Send + 'static,
    ) -> ApiResult<T> {
        let (class, capacity) = match (self.is_submission, is_long) {
            (true, _) => (JobClass::Submission, &self.api.submission_jobs),
            (false, false) => (JobClass::Short, &self.api.read_jobs),
            (false, true) => (JobClass::Long, &self.api.read_jobs),
        };
        let (pool, capacity, guard) = match self.public_job_lock.clone() {
            None => (&self.api.read_pool, capacity, None),
            Some(lock) => {
                let guard = lock.lock_owned().await;
                (&self.api.public_pool, &self.api.public_jobs, Some(guard))
            }
        };
        let permit = (self.reserve_units(capacity, 1)?, guard);
        let context = self.clone();
        let output = pool.spawn_job(self.owner, class, async move {
            let _permit = permit;
            // The job may have been queued for longer than a revocation takes to apply.
            context.revalidate_credential()?;
            job.await
        });
        output.await.map_err(ApiError::from_internal_error)?
    }

    /// Runs `task` on the read pool if `is_slow`, and otherwise on this thread.
    pub async fn run_task<T: Send + 'static>(
        &self,
        is_slow: bool,
        task: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        match is_slow {
            // The box keeps the futures of the frequent, fast requests small.
            true => Box::pin(self.run_job(false, async move { task() })).await,
            false => task(),
        }
    }
}
