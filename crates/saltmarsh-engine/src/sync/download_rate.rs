//! Sizes ranges and windows by the rate at which downloads arrive.

use std::collections::VecDeque;
use std::time::Duration;

use super::SyncConfig;
use super::config::{MAX_RANGE_FACTOR, TARGET_RESPONSE_TIME};

const MEASURED_DURATION: Duration = Duration::from_secs(1);
/// The requested ranges hold at most this many of the smallest windows' bytes. With their repetitions,
/// they must fit the lane's `max_buffered_bytes`.
const MAX_WINDOW_FACTOR: u32 = 3;
/// Ranges that await an earlier one raise a window's count by at most this factor. They raise its
/// bytes only if the blocks are large.
const BUFFER_FACTOR: usize = 3;

pub(super) struct DownloadRate {
    config: SyncConfig,
    range_bytes: u32,
    /// The arrival time and size of the responses of the last [`MEASURED_DURATION`].
    responses: VecDeque<(Duration, usize)>,
}

impl DownloadRate {
    pub fn new(config: SyncConfig) -> Self {
        Self {
            config,
            range_bytes: config.max_range_bytes,
            responses: VecDeque::new(),
        }
    }

    pub fn record_response(&mut self, now: Duration, size_bytes: usize) {
        self.responses
            .retain(|&(time, _)| now < time + MEASURED_DURATION);
        self.responses.push_back((now, size_bytes));
    }

    pub fn get_bytes_per_second(&self, now: Duration) -> u64 {
        let responses = self.responses.iter();
        let recent = responses.filter(|&&(time, _)| now < time + MEASURED_DURATION);
        let size_bytes: usize = recent.map(|&(_, size_bytes)| size_bytes).sum();
        (size_bytes as f64 / MEASURED_DURATION.as_secs_f64()) as u64
    }

    /// The size for which ranges are planned.
    pub fn range_bytes(&self) -> u32 {
        self.range_bytes
    }

    /// Gives each of `peer_count` peers the share of the current rate that lasts for
    /// [`TARGET_RESPONSE_TIME`]. Ranges therefore grow until responses take that long.
    pub fn update_range_bytes(&mut self, now: Duration, peer_count: usize) {
        let in_flight_bytes =
            self.get_bytes_per_second(now) as f64 * TARGET_RESPONSE_TIME.as_secs_f64();
        let parallel_count = peer_count.clamp(1, self.config.max_window_size);
        let min_bytes = self.config.max_range_bytes;
        self.range_bytes = ((in_flight_bytes / parallel_count as f64) as u32)
            .clamp(min_bytes, min_bytes * MAX_RANGE_FACTOR);
    }

    /// Returns how many ranges of `block_count` blocks of `block_bytes` may be requested at a time,
    /// and how many may be requested or await their import.
    pub fn get_window_limits(&self, block_count: u64, block_bytes: u64) -> (usize, usize) {
        let window_size = self.config.max_window_size;
        let requested_bytes =
            u64::from(self.config.max_range_bytes * MAX_WINDOW_FACTOR) * window_size as u64;
        let max_count = BUFFER_FACTOR * window_size;
        let total_bytes = (max_count as u64 * block_bytes)
            .clamp(requested_bytes, BUFFER_FACTOR as u64 * requested_bytes);
        let count_ranges =
            |bytes: u64| (bytes / (block_count * block_bytes).max(1)).max(2) as usize;
        (
            count_ranges(requested_bytes).min(window_size),
            count_ranges(total_bytes).min(max_count),
        )
    }
}
