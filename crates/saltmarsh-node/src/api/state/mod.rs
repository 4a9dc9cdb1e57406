//! What all requests share: access tokens, caches and bounded resources.

pub mod address_signer;
mod admission_queue;
mod archive;
pub mod authenticator;
pub mod balance_cache;
pub mod batch_waiters;
mod block_filters;
pub mod capacity;
mod certificate_sessions;
pub mod connections;
mod gap_cache;
pub mod owner;
pub mod proof_cache;
mod response_turns;
pub mod sessions;
pub mod shared_transitions;
pub mod worker_pool;

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_storage::BlockStore;
use saltmarsh_types::Encode;

use self::address_signer::{AddressSigner, LatestSetFn};
use self::admission_queue::AdmissionQueue;
use self::archive::WorkerArchive;
use self::authenticator::Authenticator;
use self::balance_cache::BalanceCache;
use self::batch_waiters::BatchWaiters;
use self::block_filters::BlockFilters;
use self::capacity::Capacity;
use self::certificate_sessions::CertificateSessions;
use self::gap_cache::GapCache;
use self::proof_cache::ProofCache;
use self::response_turns::ResponseTurns;
use self::shared_transitions::SharedTransitions;
use self::worker_pool::WorkerPool;
use super::error::ApiResult;
use crate::config::ApiLimits;
use crate::state::NodeState;

const MAX_QUEUED_JOBS: usize = 1024;
const MAX_SCANS: usize = 1024;

/// The division of `api.max_memory_bytes`. The rest is for the workers' current steps.
pub struct MemoryBudget {
    /// The TLS and HTTP buffers of connections.
    pub connection_bytes: usize,
    /// Requests in progress, until the last byte of their response is sent.
    pub request_bytes: usize,
    /// Submitted batches and their acknowledgements, which no download can displace.
    submission_bytes: usize,
    /// All other bodies, and proofs in progress.
    read_bytes: usize,
    /// The responses of public routes to clients without a token.
    public_bytes: usize,
}

impl MemoryBudget {
    pub fn new(limits: &ApiLimits) -> Self {
        let sixteenth = limits.max_memory_bytes / 16;
        Self {
            connection_bytes: 8 * sixteenth,
            request_bytes: 3 * sixteenth,
            submission_bytes: sixteenth,
            read_bytes: 3 * sixteenth,
            public_bytes: sixteenth / 4,
        }
    }
}

pub struct ApiState {
    pub node: Arc<NodeState>,
    /// Reads pruned blocks from `archive`, which only the jobs of the pools can wait for.
    pub history: BlockStore,
    pub archive: Option<Arc<WorkerArchive>>,
    pub authenticator: Authenticator,
    pub address_signer: AddressSigner,
    pub proof_cache: ProofCache,
    pub balance_cache: BalanceCache,
    pub gap_cache: GapCache,
    pub certificate_sessions: CertificateSessions,
    pub block_filters: BlockFilters,
    pub batch_waiters: BatchWaiters,
    pub response_turns: ResponseTurns,
    pub admission_queue: AdmissionQueue<ApiResult<bool>>,
    /// For proofs, disk reads and large encodings.
    pub read_pool: Arc<WorkerPool>,
    /// For the feed and statements. Its one thread has a low priority.
    pub scan_pool: Arc<WorkerPool>,
    /// For requests without a token, which new connections wait for. Its one thread has a low priority.
    pub public_pool: Arc<WorkerPool>,
    pub public_transitions: SharedTransitions,
    pub scans: Arc<Capacity>,
    pub requests: Arc<Capacity>,
    /// The encoding, which all responses share. It is constant while the block store is open.
    pub restart_history: Bytes,
    pub incarnation: axum::http::HeaderValue,
    pub waiters: Arc<Capacity>,
    /// The part of `submission_bytes` that streamed batches can use, so that their answers fit too.
    pub streamed_bytes: Arc<Capacity>,
    pub submission_jobs: Arc<Capacity>,
    pub read_jobs: Arc<Capacity>,
    pub scan_jobs: Arc<Capacity>,
    pub public_jobs: Arc<Capacity>,
    pub public_bytes: Arc<Capacity>,
    pub submission_bytes: Arc<Capacity>,
    pub read_bytes: Arc<Capacity>,
}

impl ApiState {
    pub fn new(node: Arc<NodeState>, get_latest_set: LatestSetFn) -> Self {
        let config = &node.config.api;
        let budget = MemoryBudget::new(&node.api_limits);
        // Each connection has one. The rest is for those of closed connections.
        let max_public_jobs = node
            .api_limits
            .max_connections
            .saturating_mul(2)
            .max(MAX_QUEUED_JOBS);
        let incarnation = node.history.restart_history().get_incarnation();
        let max_requests = config.max_concurrent_requests;
        let archive = node.archive.clone().map(WorkerArchive::new).map(Arc::new);
        Self {
            history: match &archive {
                Some(archive) => node.history.with_archive(archive.clone()),
                None => node.history.clone(),
            },
            archive,
            restart_history: node.history.restart_history().to_bytes().into(),
            incarnation: (incarnation.to_string().try_into()).expect("a digest is hexadecimal"),
            authenticator: Authenticator::new(config, node.services.ledger.clone()),
            address_signer: AddressSigner::new(get_latest_set),
            proof_cache: ProofCache::new(),
            balance_cache: BalanceCache::default(),
            gap_cache: GapCache::new(),
            certificate_sessions: CertificateSessions::default(),
            block_filters: BlockFilters::default(),
            batch_waiters: BatchWaiters::new(node.services.ledger.clone()),
            response_turns: ResponseTurns::default(),
            admission_queue: AdmissionQueue::new(),
            read_pool: Arc::default(),
            public_pool: Arc::default(),
            public_transitions: SharedTransitions::default(),
            scan_pool: Arc::default(),
            scans: Capacity::new("feed consumers and statements", MAX_SCANS),
            requests: Capacity::new("concurrent requests", max_requests),
            waiters: Capacity::new("requests that wait for finality", max_requests),
            streamed_bytes: Capacity::new(
                "bytes for streamed batches",
                budget.submission_bytes / 2,
            ),
            submission_jobs: Capacity::new("queued batch operations", max_requests),
            read_jobs: Capacity::new("queued proofs and disk reads", MAX_QUEUED_JOBS),
            scan_jobs: Capacity::new("queued scans", MAX_SCANS),
            public_jobs: Capacity::new("queued requests without a token", max_public_jobs),
            public_bytes: Capacity::new("bytes for requests without a token", budget.public_bytes),
            submission_bytes: Capacity::new("bytes for submissions", budget.submission_bytes),
            read_bytes: Capacity::new("bytes for reads", budget.read_bytes),
            node,
        }
    }
}
