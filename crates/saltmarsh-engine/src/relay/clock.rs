//! The time by which the leader is judged. It runs slower while validators are late or their messages wait in queues, so every
//! tolerance of the service rule grows by the same factor, and only for the time that the cause lasts.

use std::collections::VecDeque;
use std::time::Duration;

use super::MIN_RELAY_INTERVAL;
use super::limits::RelayLimits;

/// An offer, its request and the batch pass through this many steps of batch threads.
const STEPS_PER_DELIVERY: u32 = 4;
/// This thread's lateness slows the clock at most this much, because the factor also multiplies what a censor
/// may delay. The remainder is added to the tolerances once.
const MAX_OWN_SLOWDOWN: u32 = 4;
/// The [queue delay](super::probes) counts this many times on narrow links, because a leader's link is busier than a voter's.
/// Full links of 20 Mbit/s have about 30 ms, and carry two thirds of the service rate.
const NARROW_LINK_FACTOR: u32 = 16;
/// Links of 8 Mbit/s carry a quarter of the service rate, and a third of that after a change of leader.
const MAX_CONGESTION_FACTOR: f64 = 12.0;
/// The steps of at least 750 ms.
const HISTORY_LENGTH: usize = 256;

/// Returns by how much `queue_delay` extends the leader's processing time on narrow links. Padding causes queues too,
/// so this never lowers the service rate below half of the chain's.
fn get_queue_extension(queue_delay: Duration, limits: RelayLimits) -> Duration {
    let service_rate = limits.get_service_rate(0).per_second as f64;
    let max_factor =
        (2.0 * service_rate / (limits.chain_rate + 1) as f64).clamp(1.0, MAX_CONGESTION_FACTOR);
    (queue_delay * NARROW_LINK_FACTOR).min(limits.processing_time().mul_f64(max_factor - 1.0))
}

#[derive(Default)]
pub(super) struct ServiceClock {
    pub now: Duration,
    /// The monotonic time that corresponds to `now`.
    updated_at: Duration,
    /// The monotonic times of the latest steps, with their readings.
    history: VecDeque<(Duration, Duration)>,
    /// The longest lateness of this thread's steps, with an exponential decay.
    own_lateness: Duration,
    /// The same for the queue delay, which includes the lateness of peers.
    queue_delay: Duration,
    /// The longest extension for narrow links, with the same decay.
    queue_extension: Duration,
    /// By how much the leader's processing time is extended.
    extension: Duration,
}

impl ServiceClock {
    /// Advances to the monotonic time `now`, in a step that is `lateness` behind its deadline.
    pub fn advance_time(
        &mut self,
        now: Duration,
        lateness: Duration,
        queue_delay: Duration,
        limits: RelayLimits,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = (-elapsed.div_duration_f64(limits.lateness_lifetime())).exp();
        self.own_lateness = lateness
            .saturating_sub(MIN_RELAY_INTERVAL)
            .min(limits.timeout)
            .max(self.own_lateness.mul_f64(decay));
        self.queue_delay = queue_delay.max(self.queue_delay.mul_f64(decay));
        // A probe also waits for two batch threads, whose lateness has its own limit.
        let queue_delay = queue_delay.saturating_sub(2 * self.own_lateness);
        self.queue_extension =
            get_queue_extension(queue_delay, limits).max(self.queue_extension.mul_f64(decay));
        self.extension = (self.get_step_delay() * STEPS_PER_DELIVERY)
            .min(limits.processing_time() * (MAX_OWN_SLOWDOWN - 1))
            .max(self.queue_extension)
            .max(limits.excess_timeout());
        self.now += elapsed.div_f64(self.get_slowdown(limits));
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back((now, self.now));
    }

    fn get_step_delay(&self) -> Duration {
        self.own_lateness.max(self.queue_delay)
    }

    /// Returns the part of a delivery's lateness that the slowdown does not cover, as a difference of readings.
    pub fn get_residual_delay(&self, limits: RelayLimits) -> Duration {
        (self.get_step_delay() * STEPS_PER_DELIVERY)
            .saturating_sub(self.extension)
            .div_f64(self.get_slowdown(limits))
    }

    /// Returns the slowdown that narrow links alone cause.
    pub fn get_congestion_factor(&self, limits: RelayLimits) -> f64 {
        1.0 + (self.queue_extension).div_duration_f64(limits.processing_time())
    }

    pub fn get_slowdown(&self, limits: RelayLimits) -> f64 {
        1.0 + self.extension.div_duration_f64(limits.processing_time())
    }

    /// Returns the reading at the recent monotonic `time`, since which the rate may have changed.
    pub fn get_reading(&self, time: Duration, limits: RelayLimits) -> Duration {
        let index = self.history.partition_point(|&(other, _)| other < time);
        let (later_time, reading) = self.history.get(index).copied().unwrap_or((time, self.now));
        reading.saturating_sub((later_time - time).div_f64(self.get_slowdown(limits)))
    }

    /// Returns the monotonic time of the future `reading`, at the present rate.
    pub fn get_monotonic_time(&self, reading: Duration, limits: RelayLimits) -> Duration {
        self.updated_at + (reading - self.now).mul_f64(self.get_slowdown(limits))
    }
}
