//! The probability distributions of the traffic.

use rand::Rng;
use rand_distr::{Exp1, StandardNormal, Zipf};

use crate::clock::{Microseconds, convert_seconds};
use crate::random::Generator;
use crate::workload::SkewedRange;

/// With this shape, the median is about half the mean and the 99th percentile eight times it.
const LOG_NORMAL_SIGMA: f64 = 1.25;

/// A Zipf distribution over `0..count`, in which 0 is the most frequent.
#[derive(Debug, Clone, Copy)]
pub struct ZipfIndex {
    distribution: Zipf<f64>,
    count: usize,
}

impl ZipfIndex {
    /// # Panics
    /// Panics if `count` is 0 or `exponent` is negative.
    pub fn new(count: usize, exponent: f64) -> Self {
        let distribution = Zipf::new(count as f64, exponent).expect("the workload is validated");
        Self {
            distribution,
            count,
        }
    }

    pub fn sample(&self, generator: &mut Generator) -> usize {
        (generator.sample(self.distribution) as usize).clamp(1, self.count) - 1
    }
}

/// `min` plus a log-normal value, clamped to `max` and scaled so that the result has the mean.
#[derive(Debug, Clone, Copy)]
pub struct ClampedLogNormal {
    range: SkewedRange,
    scale: f64,
}

impl ClampedLogNormal {
    pub fn new(range: SkewedRange) -> Self {
        let width = (range.max - range.min) as f64;
        let (mut lower_log_scale, mut upper_log_scale) = (-60.0_f64, 60.0);
        for _ in 0..50 {
            let log_scale = lower_log_scale.midpoint(upper_log_scale);
            if compute_clamped_mean(log_scale.exp(), width) < range.mean - range.min as f64 {
                lower_log_scale = log_scale;
            } else {
                upper_log_scale = log_scale;
            }
        }
        let scale = upper_log_scale.exp();
        Self { range, scale }
    }

    pub fn sample(&self, generator: &mut Generator) -> u64 {
        let deviation: f64 = generator.sample(StandardNormal);
        // Stochastic rounding preserves the mean.
        let offset = self.scale * (LOG_NORMAL_SIGMA * deviation).exp() + generator.random::<f64>();
        self.range.min + (offset as u64).min(self.range.max - self.range.min)
    }
}

/// Integrates numerically over eight standard deviations on each side.
fn compute_clamped_mean(scale: f64, width: f64) -> f64 {
    let (mut weighted_sum, mut weight_sum) = (0.0, 0.0);
    for step in -800..=800 {
        let deviation = f64::from(step) / 100.0;
        let weight = (-deviation * deviation / 2.0).exp();
        weighted_sum += weight * (scale * (LOG_NORMAL_SIGMA * deviation).exp()).min(width);
        weight_sum += weight;
    }
    weighted_sum / weight_sum
}

/// Returns the times of a Poisson process with consecutive `(duration_s, rate_per_s)` periods.
pub fn list_arrivals(
    periods: Vec<(f64, f64)>,
    mut generator: Generator,
) -> impl Iterator<Item = Microseconds> {
    let (mut period_index, mut period_start_s, mut offset_s) = (0, 0.0, 0.0);
    std::iter::from_fn(move || {
        loop {
            let &(duration_s, rate_per_s) = periods.get(period_index)?;
            offset_s += generator.sample::<f64, _>(Exp1) / rate_per_s;
            if (0.0..duration_s).contains(&offset_s) {
                return Some(convert_seconds(period_start_s + offset_s));
            }
            period_index += 1;
            period_start_s += duration_s;
            offset_s = 0.0;
        }
    })
}
