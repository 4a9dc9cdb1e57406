//! The `phases` section: goodput, latency, retries and refusals at each offered rate.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::statistics::divide;
use super::{BatchSample, Latency, compute_ack_latency};
use crate::check::Analysis;
use crate::clock::{Microseconds, SECOND, to_seconds};

/// Except for the goodput, the figures are over the batches that were scheduled in the phase.
#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub offered_per_s: f64,
    /// Transfers that were acknowledged during the phase.
    pub goodput_per_s: f64,
    pub ack_latency_ms: Latency,
    pub small_participant_ack_latency_ms: Latency,
    pub attempts_per_batch: f64,
    /// The maximum of a batch's attempts per started second of its latency.
    pub max_attempts_per_batch_and_s: f64,
    pub refused_batch_count: usize,
    /// From a batch's scheduled time to its first refusal.
    pub refusal_latency_ms: Latency,
}

pub(super) fn build_phase_reports(
    analysis: &Analysis,
    samples: &[BatchSample],
) -> Vec<PhaseReport> {
    let mut refusal_times = HashMap::new();
    let clients = analysis.history.clients.iter();
    for attempt in clients.flat_map(|client| &client.failed_attempts) {
        if attempt.is_refusal {
            let time_us = refusal_times
                .entry(attempt.sequence)
                .or_insert(attempt.time_us);
            *time_us = attempt.time_us.min(*time_us);
        }
    }
    let periods = analysis.workload.list_phase_periods();
    periods
        .map(|period| PhaseReport::new(period, samples, &refusal_times))
        .collect()
}

impl PhaseReport {
    fn new(
        period: Range<Microseconds>,
        all_samples: &[BatchSample],
        refusal_times: &HashMap<u64, Microseconds>,
    ) -> Self {
        let samples = all_samples
            .iter()
            .filter(|sample| period.contains(&sample.scheduled_us));
        let acknowledged = all_samples.iter().filter(|sample| {
            sample
                .get_ack_time_us()
                .is_some_and(|time_us| period.contains(&time_us))
        });
        let get_transfer_count = |sample: &BatchSample| sample.transfer_count as f64;
        let duration_s = to_seconds(period.end - period.start);
        let refusals = Vec::from_iter(samples.clone().filter_map(|sample| {
            Some((
                refusal_times.get(&sample.sequence)? - sample.scheduled_us,
                1,
            ))
        }));
        let attempt_counts = samples
            .clone()
            .map(|sample| f64::from(sample.attempt_count));
        let attempt_rates = samples.clone().map(|sample| {
            let second_count = sample.latency_us / SECOND + 1;
            divide(sample.attempt_count.into(), second_count as f64)
        });
        Self {
            offered_per_s: divide(samples.clone().map(get_transfer_count).sum(), duration_s),
            goodput_per_s: divide(acknowledged.map(get_transfer_count).sum(), duration_s),
            ack_latency_ms: compute_ack_latency(samples.clone()),
            small_participant_ack_latency_ms: compute_ack_latency(
                samples.clone().filter(|sample| sample.is_small_participant),
            ),
            attempts_per_batch: divide(attempt_counts.sum(), samples.count() as f64),
            max_attempts_per_batch_and_s: attempt_rates.fold(0.0, f64::max),
            refused_batch_count: refusals.len(),
            refusal_latency_ms: Latency::from_weighted(refusals),
        }
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "goodput {:.0} of {:.0}/s; ack p99 {:.0} ms; {:.2} attempts per batch; {} batches refused, p99 after {:.0} ms",
            self.goodput_per_s,
            self.offered_per_s,
            self.ack_latency_ms.p99,
            self.attempts_per_batch,
            self.refused_batch_count,
            self.refusal_latency_ms.p99
        )
    }
}
