//! Finds the rate that a link has to spare, from the queueing delay of the paced connections.
//!
//! A queue that persists delays votes too. So the rate rises while the pacer is what limits the
//! lane and little is queued, and falls otherwise (`journal/spare-capacity.md`).

use std::time::{Duration, Instant};

/// Above the delay that one delayed acknowledgement or the burst of one block adds to the mean.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(15);
/// A period also lasts at least one round trip, so that it can observe the previous change.
const MIN_PERIOD: Duration = Duration::from_millis(100);
/// Fewer bytes cannot build a queue, so they show nothing about the link.
const MIN_PERIOD_BYTES: usize = 256 << 10;
/// After this time without a complete period, the link may have other traffic.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(30);
/// The factors of one period: until the first congestion, after it, and during congestion.
const INITIAL_GAIN: f64 = 1.5;
const GAIN: f64 = 1.0625;
const BACKOFF: f64 = 0.75;

/// One write of the pacer.
pub(super) struct WriteSample {
    pub byte_count: usize,
    /// Whether the socket would have taken the bytes earlier than the rate allowed.
    pub has_waited: bool,
    /// The smoothed round trip of the connection, and the shortest one to its peer.
    pub round_trip: Duration,
    pub min_round_trip: Duration,
}

#[derive(Default)]
struct Period {
    byte_count: usize,
    waited_bytes: usize,
    delayed_bytes: usize,
    max_round_trip: Duration,
}

pub(super) struct SendRate {
    min_bytes_per_second: u64,
    max_bytes_per_second: u64,
    /// The rate that the owner knows the link to have, between the two limits.
    known_bytes_per_second: u64,
    /// The measured rate, which counts while it exceeds the known one.
    bytes_per_second: u64,
    gain: f64,
    period: Period,
    period_started_at: Instant,
}

impl SendRate {
    pub fn new(min_bytes_per_second: u64, max_spare_bytes_per_second: u64, now: Instant) -> Self {
        Self {
            min_bytes_per_second,
            max_bytes_per_second: min_bytes_per_second.saturating_add(max_spare_bytes_per_second),
            known_bytes_per_second: min_bytes_per_second,
            bytes_per_second: min_bytes_per_second,
            gain: INITIAL_GAIN,
            period: Period::default(),
            period_started_at: now,
        }
    }

    pub fn get_bytes_per_second(&self, now: Instant) -> u64 {
        match self.has_expired(now) {
            true => self.known_bytes_per_second,
            false => self.known_bytes_per_second.max(self.bytes_per_second),
        }
    }

    pub fn set_min_spare_rate(&mut self, bytes_per_second: u64) {
        self.known_bytes_per_second = (self.min_bytes_per_second.saturating_add(bytes_per_second))
            .min(self.max_bytes_per_second);
    }

    /// Returns the part of the rate above the minimum.
    pub fn get_spare_bytes_per_second(&self, now: Instant) -> u64 {
        self.get_bytes_per_second(now) - self.min_bytes_per_second
    }

    fn has_expired(&self, now: Instant) -> bool {
        now >= self.period_started_at + MEASUREMENT_LIFETIME
    }

    pub fn record_write(&mut self, sample: &WriteSample, now: Instant) {
        if self.has_expired(now) {
            (self.bytes_per_second, self.gain) = (self.min_bytes_per_second, INITIAL_GAIN);
            (self.period, self.period_started_at) = (Period::default(), now);
        }
        let bytes_per_second = self.get_bytes_per_second(now);
        let period = &mut self.period;
        let is_delayed = sample.round_trip > sample.min_round_trip + MAX_QUEUEING_DELAY;
        period.byte_count += sample.byte_count;
        period.waited_bytes += sample.byte_count * usize::from(sample.has_waited);
        period.delayed_bytes += sample.byte_count * usize::from(is_delayed);
        period.max_round_trip = period.max_round_trip.max(sample.min_round_trip);
        if period.byte_count < MIN_PERIOD_BYTES
            || now < self.period_started_at + MIN_PERIOD.max(period.max_round_trip)
        {
            return;
        }
        // A queue on this validator's link delays every connection. One on a peer's link does not.
        let factor = if 4 * period.delayed_bytes >= 3 * period.byte_count {
            self.gain = GAIN;
            BACKOFF
        } else if 2 * period.delayed_bytes <= period.byte_count
            && 2 * period.waited_bytes >= period.byte_count
            // A shorter burst would not reveal a queue, even at many times the link's rate.
            && period.waited_bytes as f64 >= bytes_per_second as f64 * MAX_QUEUEING_DELAY.as_secs_f64()
        {
            self.gain
        } else {
            1.0
        };
        self.bytes_per_second = ((bytes_per_second as f64 * factor) as u64)
            .clamp(self.min_bytes_per_second, self.max_bytes_per_second);
        tracing::debug!(
            bytes_per_second = self.bytes_per_second,
            period.byte_count,
            period.waited_bytes,
            period.delayed_bytes,
            "measured the rate of the sync lane"
        );
        (self.period, self.period_started_at) = (Period::default(), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_RATE: u64 = 4 << 20;
    const MAX_SPARE_RATE: u64 = 512 << 20;
    const ROUND_TRIP_MS: usize = 120;

    /// Sends for `duration_ms` into a queue that drains at `link_rate`. Returns the mean rate and
    /// the mean queueing delay in milliseconds, both of the second half.
    fn saturate_link(
        rate: &mut SendRate,
        now: &mut Instant,
        link_rate: f64,
        duration_ms: usize,
    ) -> (f64, f64) {
        let (mut delays_ms, mut rates) = (vec![0.0; ROUND_TRIP_MS], Vec::new());
        for elapsed_ms in 0..duration_ms {
            *now += Duration::from_millis(1);
            let sent_rate = rate.get_bytes_per_second(*now) as f64;
            let min_round_trip = Duration::from_millis(ROUND_TRIP_MS as u64);
            let sample = WriteSample {
                byte_count: sent_rate as usize / 1000,
                has_waited: true,
                round_trip: min_round_trip + Duration::from_secs_f64(delays_ms[elapsed_ms] / 1e3),
                min_round_trip,
            };
            rate.record_write(&sample, *now);
            let delay_ms = delays_ms[delays_ms.len() - 1] + sent_rate / link_rate - 1.0;
            delays_ms.push(delay_ms.clamp(0.0, 100.0));
            rates.push(sent_rate.min(link_rate));
        }
        let compute_mean = |values: &[f64]| {
            let half = &values[values.len() / 2..];
            half.iter().sum::<f64>() / half.len() as f64
        };
        (compute_mean(&rates), compute_mean(&delays_ms))
    }

    #[test]
    fn rate_follows_the_spare_capacity_with_a_short_queue() {
        let mut now = Instant::now();
        let mut rate = SendRate::new(MIN_RATE, MAX_SPARE_RATE, now);
        for link_rate in [70e6, 10e6, 120e6] {
            let (mean_rate, delay_ms) = saturate_link(&mut rate, &mut now, link_rate, 10_000);
            assert!(
                mean_rate > 0.65 * link_rate && delay_ms < 20.0,
                "{mean_rate:.0} of {link_rate} bytes/s with a delay of {delay_ms:.0} ms"
            );
        }
        let expired_at = now + MEASUREMENT_LIFETIME;
        assert_eq!(rate.get_bytes_per_second(expired_at), MIN_RATE);
    }

    #[test]
    fn rate_stays_within_its_bounds() {
        for (link_rate, expected) in [(1e6, MIN_RATE), (1e12, MIN_RATE + MAX_SPARE_RATE)] {
            let mut now = Instant::now();
            let mut rate = SendRate::new(MIN_RATE, MAX_SPARE_RATE, now);
            saturate_link(&mut rate, &mut now, link_rate, 5_000);
            assert_eq!(rate.get_bytes_per_second(now), expected);
        }
    }

    #[test]
    fn rate_starts_at_the_known_rate_and_falls_below_it_only_once_that_is_withdrawn() {
        let mut now = Instant::now();
        let mut rate = SendRate::new(MIN_RATE, MAX_SPARE_RATE, now);
        rate.set_min_spare_rate(3 * MIN_RATE);
        assert_eq!(rate.get_bytes_per_second(now), 4 * MIN_RATE);
        saturate_link(&mut rate, &mut now, 1e6, 2_000);
        assert_eq!(rate.get_bytes_per_second(now), 4 * MIN_RATE);
        rate.set_min_spare_rate(0);
        saturate_link(&mut rate, &mut now, 1e6, 2_000);
        assert_eq!(rate.get_bytes_per_second(now), MIN_RATE);
        rate.set_min_spare_rate(u64::MAX);
        assert_eq!(rate.get_bytes_per_second(now), MIN_RATE + MAX_SPARE_RATE);
    }

    #[test]
    fn rate_does_not_rise_while_the_sockets_limit_the_lane() {
        let start = Instant::now();
        let mut rate = SendRate::new(MIN_RATE, MAX_SPARE_RATE, start);
        let sample = WriteSample {
            byte_count: MIN_PERIOD_BYTES,
            has_waited: false,
            round_trip: Duration::ZERO,
            min_round_trip: Duration::ZERO,
        };
        (1..=10).for_each(|index| rate.record_write(&sample, start + MIN_PERIOD * index));
        assert_eq!(rate.get_bytes_per_second(start + MIN_PERIOD * 10), MIN_RATE);
    }
}
