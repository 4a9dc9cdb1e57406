//! Sizes, rates and timeouts of catch-up. `journal/catch-up.md` has the measurements behind them.

use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SyncConfig {
    /// Time between steps while nothing else is due.
    pub poll_interval: Duration,
    /// Catch-up starts at once when f + 1 peers claim to be more than this many blocks ahead.
    pub max_lag_blocks: u64,
    /// Catch-up also starts when any peer claims to be ahead of an unchanged tip for this long.
    pub lag_timeout: Duration,
    /// After this time without progress, catch-up renews its target and tries both blocks and a
    /// snapshot.
    pub stall_timeout: Duration,
    /// A snapshot is preferred if it skips at least this many blocks.
    pub snapshot_threshold_blocks: u64,
    /// A range response ends with the block that reaches this size.
    pub max_range_bytes: u32,
    /// Largest number of blocks in a range; at most [`MAX_RANGE_BLOCKS`](super::MAX_RANGE_BLOCKS).
    pub max_range_blocks: u32,
    /// Largest number of ranges or snapshot chunks that are being downloaded or await their import.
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
    pub download_bytes_per_second: u64,
    pub backfill_bytes_per_second: u64,
    /// Time between requests for payloads that were recorded as pruned because no peer had them.
    pub pruned_retry_interval: Duration,
    pub server: ServerLimits,
}

/// Limits of the whole network. Each of n validators enforces 1 / (n - 1) of every byte limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ServerLimits {
    /// The rate that each requester gets whatever the others request.
    pub peer_bytes_per_second: u64,
    /// The burst of a requester that is catching up.
    pub peer_burst_bytes: u64,
    /// A requester that is catching up also gets this multiple of the chain's growth.
    pub chain_growth_factor: u64,
    /// The rate for all requesters that are over their own limit, with a burst of one second.
    pub shared_bytes_per_second: u64,
    /// The rate for all requesters together, with a burst of one second.
    pub total_bytes_per_second: u64,
    /// The least that an answered request is charged.
    pub min_request_cost_bytes: usize,
    /// Multiplies every rate while finality is stalled.
    pub stalled_rate_factor: u64,
    /// A snapshot is retained for this long after a request for it.
    pub pin_duration: Duration,
}

impl Default for SyncConfig {
    fn default() -> Self {
        Self {
            poll_interval: Duration::from_millis(250),
            max_lag_blocks: 3,
            lag_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_secs(3),
            snapshot_threshold_blocks: 256,
            max_range_bytes: 1 << 20,
            max_range_blocks: 2048,
            max_window_size: 24,
            max_import_bytes: 3 << 20,
            min_hedge_delay: Duration::from_millis(250),
            request_timeout: Duration::from_secs(10),
            retransmission_interval: Duration::from_millis(500),
            retry_delay: Duration::from_millis(125),
            suspension_duration: Duration::from_secs(8),
            download_bytes_per_second: 64 << 20,
            backfill_bytes_per_second: 4 << 20,
            pruned_retry_interval: Duration::from_secs(10),
            server: ServerLimits {
                peer_bytes_per_second: 1 << 20,
                peer_burst_bytes: 1 << 30,
                chain_growth_factor: 3,
                shared_bytes_per_second: 12 << 20,
                total_bytes_per_second: 768 << 20,
                min_request_cost_bytes: 8 << 10,
                stalled_rate_factor: 8,
                pin_duration: Duration::from_secs(30),
            },
        }
    }
}
