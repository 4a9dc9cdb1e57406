//! Exact nearest-rank percentiles.

use serde::Serialize;

use crate::clock::{Microseconds, to_milliseconds};

/// Percentiles in milliseconds; zero without samples.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Latency {
    /// `samples` are (duration, weight).
    pub fn from_weighted(samples: impl IntoIterator<Item = (Microseconds, u64)>) -> Self {
        let mut samples = Vec::from_iter(samples);
        samples.sort_unstable();
        let mut total_weight = 0;
        for (_, weight) in &mut samples {
            total_weight += *weight;
            *weight = total_weight;
        }
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let index = samples.partition_point(|sample| sample.1 * 100 < total_weight * percent);
            samples
                .get(index)
                .map_or(0.0, |sample| to_milliseconds(sample.0))
        });
        Self { p50, p99, max }
    }

    /// Returns the median of each percentile over `latencies`.
    pub fn from_medians(latencies: &[Self]) -> Self {
        let get_median =
            |get_value: fn(&Self) -> f64| Spread::from_iter(latencies.iter().map(get_value)).median;
        Self {
            p50: get_median(|latency| latency.p50),
            p99: get_median(|latency| latency.p99),
            max: get_median(|latency| latency.max),
        }
    }
}

/// One figure over several validators; zero without any.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct Spread<T> {
    pub median: T,
    pub max: T,
}

impl FromIterator<f64> for Spread<f64> {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let [median, max] = [values.get(values.len() / 2), values.last()]
            .map(|value| value.copied().map_or(0.0, round_to_thousandths));
        Self { median, max }
    }
}

impl Spread<f64> {
    pub fn round(self) -> Spread<i64> {
        Spread {
            median: self.median.round() as i64,
            max: self.max.round() as i64,
        }
    }
}

pub fn round_to_thousandths(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

/// Returns the rounded quotient, or zero if `divisor` is zero.
pub fn divide(dividend: f64, divisor: f64) -> f64 {
    if divisor == 0.0 {
        return 0.0;
    }
    round_to_thousandths(dividend / divisor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_weighted_by_transfer_count() {
        let latency = Latency::from_weighted([(9000, 1), (1000, 49), (2000, 1), (3000, 49)]);
        assert_eq!(
            latency,
            Latency {
                p50: 2.0,
                p99: 3.0,
                max: 9.0
            }
        );
        assert_eq!(Latency::from_weighted([(1000, 98), (9000, 2)]).p99, 9.0);
        assert_eq!(Latency::from_weighted([]), Latency::default());
    }
}
