//! The time by which the leader is judged. It runs slower while validators are late or most leaders are slow, so every tolerance of
//! the service rule grows by the same factor, and only for the time that the lateness lasts.

use std::time::Duration;

use super::MIN_RELAY_INTERVAL;
use super::limits::RelayLimits;

/// An offer, its request and the batch pass through this many steps of batch threads.
const STEPS_PER_DELIVERY: u32 = 4;
/// This thread's lateness slows the clock at most this much, because the factor also multiplies what a censor
/// may delay. The remainder is added to the tolerances once.
const MAX_OWN_SLOWDOWN: u32 = 4;

#[derive(Default)]
pub(super) struct ServiceClock {
    pub now: Duration,
    /// The monotonic time that corresponds to `now`.
    updated_at: Duration,
    /// The longest lateness of this thread's steps, with an exponential decay.
    own_lateness: Duration,
    /// By how much the leader's processing time is extended.
    extension: Duration,
}

impl ServiceClock {
    /// Advances to the monotonic time `now`, in a step that is `lateness` behind its deadline.
    /// It runs at least `min_slowdown` times slower.
    pub fn advance_time(&mut self, now: Duration, lateness: Duration, min_slowdown: u32, limits: RelayLimits) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = (-elapsed.div_duration_f64(limits.lateness_lifetime())).exp();
        self.own_lateness = lateness
            .saturating_sub(MIN_RELAY_INTERVAL)
            .min(limits.timeout)
            .max(self.own_lateness.mul_f64(decay));
        let delivery_delay = self.own_lateness * STEPS_PER_DELIVERY;
        let max_extension = limits.processing_time() * (MAX_OWN_SLOWDOWN - 1);
        self.extension = (limits.excess_timeout())
            .max(delivery_delay.min(max_extension))
            .max(limits.processing_time() * (min_slowdown - 1));
        self.now += elapsed.div_f64(self.get_slowdown(limits));
    }

    /// Returns the part of a delivery's lateness that the slowdown does not cover, as a difference of readings.
    pub fn get_residual_delay(&self, limits: RelayLimits) -> Duration {
        (self.own_lateness * STEPS_PER_DELIVERY)
            .saturating_sub(self.extension)
            .div_f64(self.get_slowdown(limits))
    }

    fn get_slowdown(&self, limits: RelayLimits) -> f64 {
        1.0 + self.extension.div_duration_f64(limits.processing_time())
    }

    /// Returns the reading at the recent monotonic `time`.
    pub fn get_reading(&self, time: Duration, limits: RelayLimits) -> Duration {
        let age = self.updated_at.saturating_sub(time);
        self.now
            .saturating_sub(age.div_f64(self.get_slowdown(limits)))
    }

    /// Returns the monotonic time of the future `reading`, at the present rate.
    pub fn get_monotonic_time(&self, reading: Duration, limits: RelayLimits) -> Duration {
        self.updated_at + (reading - self.now).mul_f64(self.get_slowdown(limits))
    }
}
