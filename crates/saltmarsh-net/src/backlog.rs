//! Measures how long the bytes of one direction of a connection have been waiting.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Further samples are skipped, which only underestimates the age of later bytes.
const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Each stream offset, and a time at which all bytes below it had entered the backlog.
    samples: VecDeque<(u64, Instant)>,
}

impl Backlog {
    /// Records that the last `byte_count` bytes before `end_offset` are waiting. Returns the time since the
    /// first sample that included the oldest of them.
    pub fn measure_age(&mut self, end_offset: u64, byte_count: usize, now: Instant) -> Duration {
        if self.samples.len() < MAX_SAMPLE_COUNT {
            self.samples.push_back((end_offset, now));
        }
        let start_offset = end_offset.saturating_sub(byte_count as u64);
        self.samples.retain(|sample| sample.0 > start_offset);
        let oldest = self.samples.front();
        oldest.map_or(Duration::ZERO, |sample| now - sample.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_is_that_of_the_oldest_waiting_byte() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        for (time_s, end_offset, byte_count, expected_age_s) in [
            (0, 100, 100, 0),
            (1, 200, 101, 1),
            (2, 300, 201, 2),
            (3, 400, 300, 2),
            (4, 500, 100, 0),
            (5, 500, 0, 0),
            (9, 600, 100, 0),
        ] {
            let now = start + Duration::from_secs(time_s);
            let age = backlog.measure_age(end_offset, byte_count, now);
            assert_eq!(age.as_secs(), expected_age_s, "at {time_s} s");
        }
    }
}
