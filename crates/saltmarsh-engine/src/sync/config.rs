//! Sizes, rates and timeouts of catch-up. `journal/catch-up.md` has the measurements behind them.

use std::time::Duration;

/// The largest ranges are this multiple of `max_range_bytes`.
pub(super) const MAX_RANGE_FACTOR: u32 = 8;
/// Ranges grow while a response takes less than this. A peer gets one request at a time, so a
/// response must last several round trips to keep its connection busy.
pub(super) const TARGET_RESPONSE_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SyncConfig {
    /// Time between steps while nothing else is due.
    pub poll_interval: Duration,
    /// Catch-up starts when f + 1 peers claim to be more than this many blocks ahead, and the tip
    /// has not reached their claim after `max_lag_duration`.
    pub max_lag_blocks: u64,
    /// Exceeds the time by which validators differ in finalizing one block.
    pub max_lag_duration: Duration,
    /// Catch-up starts at once beyond this lead, which exceeds the blocks that can be in flight.
    pub max_pipeline_blocks: u64,
    /// Catch-up also starts when any peer claims to be ahead of an unchanged tip for this long.
    pub lag_timeout: Duration,
    /// After this time without progress, catch-up renews its target and tries both blocks and a
    /// snapshot.
    pub stall_timeout: Duration,
    /// A snapshot is preferred if it skips at least this many blocks. Blocks that follow each other
    /// closely are small, so they count by the time that they span.
    pub snapshot_threshold_blocks: u64,
    /// A range response ends with the block that reaches this size. On links with spare capacity,
    /// it grows up to [`MAX_RANGE_FACTOR`] times.
    pub max_range_bytes: u32,
    /// Largest number of blocks in a range; at most [`MAX_RANGE_BLOCKS`](super::MAX_RANGE_BLOCKS).
    pub max_range_blocks: u32,
    /// Largest number of ranges or snapshot chunks that are being downloaded.
    pub max_window_size: usize,
    /// An import ends with the range that reaches this size or `max_range_blocks`.
    pub max_import_bytes: usize,
    /// Lower bound of the time after which a request is also sent to another peer.
    pub min_hedge_delay: Duration,
    pub request_timeout: Duration,
    /// While the tip does not change, an unanswered request is sent to its peer again this often.
    pub retransmission_interval: Duration,
    /// Delay before a peer that failed is asked again. It doubles up to 16 times this value.
    pub retry_delay: Duration,
    pub suspension_duration: Duration,
    /// The upper limits of catch-up and of backfill. By default, only the peers' budgets limit them.
    pub download_bytes_per_second: u64,
    pub backfill_bytes_per_second: u64,
    /// The rate at which backfill starts. It rises while the peers supply that much.
    pub min_backfill_bytes_per_second: u64,
    /// Time between requests for payloads that were recorded as pruned because no peer had them.
    pub pruned_retry_interval: Duration,
    pub server: ServerLimits,
}

/// The upload rate and the spare capacity are this validator's. The other byte limits are the whole
/// network's, and each of n validators enforces 1 / (n - 1) of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ServerLimits {
    /// The rate of all responses together, to which the link's measured spare capacity is added.
    pub upload_bytes_per_second: u64,
    /// The most that the transport may report as spare capacity.
    pub max_spare_bytes_per_second: u64,
    /// A requester's credit beyond what a rejoin needs for the snapshot and the blocks above it.
    pub min_credit_bytes: u64,
    /// A requester's credit refills by this multiple of the chain's growth.
    pub chain_growth_factor: u64,
    /// The rate that each requester gets beyond its credit, whatever the others request.
    pub peer_bytes_per_second: u64,
    /// The rate that all requesters share beyond that.
    pub shared_bytes_per_second: u64,
    /// The part of the spare capacity that is added to `shared_bytes_per_second`.
    pub shared_spare_percent: u64,
    /// The least that an answered request is charged.
    pub min_request_cost_bytes: usize,
    /// A snapshot is retained for this long after a request for it.
    pub pin_duration: Duration,
}

impl Default for SyncConfig {
    fn default() -> Self {
        Self {
            poll_interval: Duration::from_millis(250),
            max_lag_blocks: 3,
            max_lag_duration: Duration::from_millis(500),
            max_pipeline_blocks: 32,
            lag_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_secs(3),
            snapshot_threshold_blocks: 256,
            max_range_bytes: 512 << 10,
            max_range_blocks: 2048,
            max_window_size: 32,
            max_import_bytes: 8 << 20,
            min_hedge_delay: Duration::from_millis(250),
            request_timeout: Duration::from_secs(10),
            retransmission_interval: Duration::from_millis(500),
            retry_delay: Duration::from_millis(125),
            suspension_duration: Duration::from_secs(8),
            download_bytes_per_second: u64::MAX,
            backfill_bytes_per_second: u64::MAX,
            min_backfill_bytes_per_second: 4 << 20,
            pruned_retry_interval: Duration::from_secs(10),
            server: ServerLimits {
                upload_bytes_per_second: 4 << 20,
                max_spare_bytes_per_second: 512 << 20,
                min_credit_bytes: 32 << 20,
                chain_growth_factor: 2,
                peer_bytes_per_second: 256 << 10,
                shared_bytes_per_second: 6 << 20,
                shared_spare_percent: 50,
                min_request_cost_bytes: 8 << 10,
                pin_duration: Duration::from_secs(30),
            },
        }
    }
}
