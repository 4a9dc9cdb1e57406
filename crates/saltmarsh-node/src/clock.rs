//! The process's clocks, in the form that the engine takes as a parameter.
//!
//! Block time never decreases, so a quorum that follows a wrong step of its wall clocks leaves it
//! ahead for the length of the step. The Unix time here therefore continues at the rate of
//! the uptime until a step has lasted. A start takes the wall clock as it is, which lets block
//! time catch up after an outage (`journal/clock-steps.md`).

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use nix::time::ClockId;
use parking_lot::Mutex;
use saltmarsh_consensus::Now;

/// A smaller step is followed at once.
const MAX_IMMEDIATE_STEP_MS: u64 = 1000;
/// A larger one must last this fraction of its size, within the next two bounds.
const CONFIRMATION_DIVISOR: u64 = 120;
const MIN_CONFIRMATION_TIME: Duration = Duration::from_secs(30);
const MAX_CONFIRMATION_TIME: Duration = Duration::from_secs(600);

/// All threads share one origin, so their readings are comparable.
static MONOTONIC_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
static STEP_FILTER: Mutex<StepFilter> = Mutex::new(StepFilter::new());

/// An offset is the Unix time minus the uptime. Only a step changes it.
struct StepFilter {
    accepted_offset_ms: Option<i64>,
    /// The wall clock's different offset, and the uptime since which it has had it.
    pending_step: Option<(i64, Duration)>,
}

impl StepFilter {
    const fn new() -> Self {
        Self {
            accepted_offset_ms: None,
            pending_step: None,
        }
    }

    /// Returns the Unix time for simultaneous readings of both clocks.
    fn filter_reading(&mut self, uptime: Duration, wall_ms: u64) -> u64 {
        let uptime_ms = uptime.as_millis() as u64;
        let offset_ms = wall_ms as i64 - uptime_ms as i64;
        let accepted_ms = self.accepted_offset_ms.unwrap_or(offset_ms);
        let step_ms = offset_ms.abs_diff(accepted_ms);
        if step_ms > MAX_IMMEDIATE_STEP_MS {
            self.pending_step
                .take_if(|(pending_ms, _)| pending_ms.abs_diff(offset_ms) > MAX_IMMEDIATE_STEP_MS);
            let (_, started_at) = *self.pending_step.get_or_insert((offset_ms, uptime));
            let confirmation_time = Duration::from_millis(step_ms / CONFIRMATION_DIVISOR)
                .clamp(MIN_CONFIRMATION_TIME, MAX_CONFIRMATION_TIME);
            if uptime < started_at + confirmation_time {
                return uptime_ms.saturating_add_signed(accepted_ms);
            }
        }
        (self.accepted_offset_ms, self.pending_step) = (Some(offset_ms), None);
        wall_ms
    }
}

pub(crate) fn get_unix_time_ms() -> u64 {
    read_clocks().unix_ms
}

/// Returns how far the wall clock is ahead of [`read_clocks`], after a step that has not lasted yet.
pub(crate) fn get_pending_step_ms() -> Option<i64> {
    let filter = STEP_FILTER.lock();
    Some(filter.pending_step?.0 - filter.accepted_offset_ms?)
}

/// Returns the time since boot. Unlike [`Instant`] it includes a suspend, which is thus not a step.
fn read_uptime() -> Duration {
    let uptime = ClockId::CLOCK_BOOTTIME.now();
    uptime.expect("Linux has CLOCK_BOOTTIME").into()
}

pub(crate) fn read_monotonic_clock() -> Duration {
    MONOTONIC_ORIGIN.elapsed()
}

/// Reads the monotonic clock and the Unix time.
pub fn read_clocks() -> Now {
    let (uptime, wall_time) = (read_uptime(), SystemTime::now());
    let wall_ms = wall_time
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_millis() as u64;
    Now {
        monotonic: read_monotonic_clock(),
        unix_ms: STEP_FILTER.lock().filter_reading(uptime, wall_ms),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// Reads the clocks once per second while the wall clock has each `(error_ms, duration_s)` in
    /// turn, and returns the error of the last result of each.
    fn run_filter<const N: usize>(phases: [(i64, u64); N]) -> [i64; N] {
        let (mut filter, mut elapsed_s) = (StepFilter::new(), 0);
        phases.map(|(error_ms, duration_s)| {
            let errors_ms = (0..duration_s).map(|_| {
                elapsed_s += 1;
                let true_ms = 1_800_000_000_000 + 1000 * elapsed_s as i64;
                let wall_ms = (true_ms + error_ms) as u64;
                filter.filter_reading(Duration::from_secs(elapsed_s), wall_ms) as i64 - true_ms
            });
            errors_ms.last().unwrap()
        })
    }

    #[test]
    fn ignores_brief_steps_in_both_directions_even_when_they_repeat() {
        let (ahead_ms, behind_ms) = (8 * HOUR_MS, -8 * HOUR_MS);
        let phases = [
            (0, 1),
            (ahead_ms, 2),
            (0, 1),
            (ahead_ms, 239),
            (behind_ms, 239),
            (60_000, 29),
            (0, 1),
        ];
        assert_eq!(run_filter(phases), [0; 7]);
    }

    #[test]
    fn follows_the_start_and_small_or_lasting_steps() {
        assert_eq!(
            run_filter([(HOUR_MS, 1), (0, 30), (0, 1)]),
            [HOUR_MS, HOUR_MS, 0]
        );
        assert_eq!(run_filter([(0, 1), (900, 1), (0, 1)]), [0, 900, 0]);
        let year_ms = 8760 * HOUR_MS;
        assert_eq!(
            run_filter([(0, 1), (year_ms, 600), (year_ms, 1)]),
            [0, 0, year_ms]
        );
    }
}
