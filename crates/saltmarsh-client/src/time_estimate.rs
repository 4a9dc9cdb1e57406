//! A client's estimate of the chain's time, and the batch IDs that it has generated from it.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use saltmarsh_types::BatchId;
use tokio::time::Instant;

use crate::ClientError;
use crate::task::BackgroundTask;

/// An ID that is forgotten counts as possibly submitted.
const MAX_UNSENT_IDS: usize = 4096;

pub(crate) fn get_unix_time_ms() -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_millis() as u64
}

/// The highest certified timestamp, and how far the chain may have advanced beyond it.
#[derive(Debug, Default)]
struct Estimate {
    timestamp_ms: u64,
    /// When the chain's time was `timestamp_ms`; `None` before the first refresh.
    current_at: Option<Instant>,
    /// The monotonic and the Unix time of the last refresh.
    refreshed_at: Option<(Instant, u64)>,
}

impl Estimate {
    /// An old certificate reduces the lag only by as much as it raises `timestamp_ms`.
    fn record_timestamp(&mut self, timestamp_ms: u64, now: Instant) {
        let advance = Duration::from_millis(timestamp_ms.saturating_sub(self.timestamp_ms));
        self.timestamp_ms = self.timestamp_ms.max(timestamp_ms);
        if let Some(current_at) = &mut self.current_at {
            *current_at += advance.min(now - *current_at);
        }
    }

    fn record_refresh(&mut self, now: Instant, unix_time_ms: u64) {
        self.current_at = Some(now);
        self.refreshed_at = Some((now, unix_time_ms));
    }

    /// A step of the Unix time counts as lag, because the monotonic clock stops while the machine
    /// is suspended.
    fn get_lag(&self, now: Instant, unix_time_ms: u64) -> Duration {
        let (Some(current_at), Some((refreshed_at, refreshed_at_ms))) =
            (self.current_at, self.refreshed_at)
        else {
            return Duration::MAX;
        };
        let expected_ms = refreshed_at_ms + (now - refreshed_at).as_millis() as u64;
        now - current_at + Duration::from_millis(unix_time_ms.abs_diff(expected_ms))
    }
}

#[derive(Default)]
pub(crate) struct ChainTime {
    estimate: Mutex<Estimate>,
    /// Held during a refresh, so that concurrent callers share it.
    pub refresh_lock: tokio::sync::Mutex<()>,
    /// The error of the last refresh, for the callers that never get the lock.
    pub refresh_error: Mutex<Option<ClientError>>,
    pub refresher: BackgroundTask,
    /// The latest generated IDs that the client has not submitted.
    unsent_ids: Mutex<BTreeSet<BatchId>>,
}

impl ChainTime {
    /// Records the timestamp of a block whose certificate is verified.
    pub fn record_timestamp(&self, timestamp_ms: u64) {
        self.estimate
            .lock()
            .record_timestamp(timestamp_ms, Instant::now());
    }

    /// Records that the validators were just asked for their latest blocks.
    pub fn record_refresh(&self) {
        self.estimate
            .lock()
            .record_refresh(Instant::now(), get_unix_time_ms());
    }

    /// Returns the highest certified timestamp.
    pub fn get_timestamp_ms(&self) -> u64 {
        self.estimate.lock().timestamp_ms
    }

    pub fn add_unsent_id(&self, id: BatchId) {
        let mut unsent_ids = self.unsent_ids.lock();
        unsent_ids.insert(id);
        if unsent_ids.len() > MAX_UNSENT_IDS {
            unsent_ids.pop_first();
        }
    }

    /// Returns whether this client generated `id`, and has not submitted it before.
    pub fn take_unsent_id(&self, id: BatchId) -> bool {
        self.unsent_ids.lock().remove(&id)
    }

    pub fn get_lag(&self) -> Duration {
        self.estimate
            .lock()
            .get_lag(Instant::now(), get_unix_time_ms())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_grows_with_time_and_clock_steps_and_shrinks_with_certified_progress() {
        let (started_at, mut estimate) = (Instant::now(), Estimate::default());
        let get_instant = |elapsed_s| started_at + Duration::from_secs(elapsed_s);
        let get_lag_s = |estimate: &Estimate, elapsed_s, unix_time_s: u64| {
            let lag = estimate.get_lag(get_instant(elapsed_s), unix_time_s * 1000);
            lag.as_secs()
        };
        estimate.record_timestamp(500_000, started_at);
        assert_eq!(get_lag_s(&estimate, 0, 0), u64::MAX);
        estimate.record_refresh(started_at, 0);
        assert_eq!(get_lag_s(&estimate, 30, 30), 30);

        // A certificate that is 28 s old, and an even older one.
        estimate.record_timestamp(502_000, get_instant(30));
        estimate.record_timestamp(400_000, get_instant(30));
        assert_eq!(get_lag_s(&estimate, 30, 30), 28);

        // The chain's time steps ahead, and then stands still.
        estimate.record_timestamp(9_000_000, get_instant(30));
        assert_eq!(get_lag_s(&estimate, 40, 40), 10);

        // The machine was suspended for an hour.
        assert_eq!(get_lag_s(&estimate, 40, 3_640), 3_610);
    }
}
