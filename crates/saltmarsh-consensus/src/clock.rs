//! The time of the current step, and the earliest timer that it has armed.

use std::time::Duration;

use crate::Now;

pub(crate) struct Clock {
    now: Now,
    deadline: Duration,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self {
            now,
            deadline: now.monotonic,
        }
    }

    pub fn now(&self) -> Duration {
        self.now.monotonic
    }

    pub fn unix_ms(&self) -> u64 {
        self.now.unix_ms
    }

    pub fn get_unix_s(&self) -> u32 {
        (self.now.unix_ms / 1000).try_into().unwrap_or(u32::MAX)
    }

    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = now;
    }

    /// Disarms every timer. Each rule arms the ones that it still needs.
    pub fn start_step(&mut self, now: Now) {
        self.now = now;
        self.deadline = Duration::MAX;
    }

    pub fn schedule_step(&mut self, time: Duration) {
        self.deadline = self.deadline.min(time);
    }

    /// Whether the monotonic clock has reached `time`. If not, a step is scheduled for it.
    pub fn poll_timer(&mut self, time: Duration) -> bool {
        let has_expired = self.now() >= time;
        if !has_expired {
            self.schedule_step(time);
        }
        has_expired
    }
}
