//! The process's clocks, in the form that the engine takes as a parameter.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use saltmarsh_consensus::Now;

/// All threads share one origin, so their readings are comparable.
static MONOTONIC_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn get_unix_time_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_millis() as u64
}

/// Reads the monotonic clock and the Unix time.
pub fn read_clocks() -> Now {
    Now {
        monotonic: MONOTONIC_ORIGIN.elapsed(),
        unix_ms: get_unix_time_ms(),
    }
}
