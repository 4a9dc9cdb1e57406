//! The `recoveries` section: how long the latency stayed high after each disturbance.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::{BatchSample, FaultReport, compute_ack_latency};
use crate::clock::{Microseconds, SECOND, convert_seconds, to_milliseconds};
use crate::workload::Workload;

/// The p99 of a normal second is at most this multiple of that before the first disturbance.
const MAX_NORMAL_RATIO: f64 = 1.2;
/// One normal second can be chance, as between two rounds of retries.
const NORMAL_SECOND_COUNT: usize = 3;

/// Times count from the end of the disturbance.
#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    /// The workload's entry, such as `phase.1`, `contention.0` or `fault.0`.
    pub disturbance: String,
    pub baseline_p99_ms: f64,
    /// Until every batch that was scheduled before the end had a result.
    pub backlog_ms: f64,
    /// Until the first of the normal seconds, by scheduled time. `None` if the load ended earlier.
    pub normal_latency_ms: Option<f64>,
}

/// Returns the phases with a higher rate than the next one, the contentions, and the faults.
fn list_disturbances(
    workload: &Workload,
    faults: &[FaultReport],
) -> Vec<(String, Range<Microseconds>)> {
    let mut disturbances = Vec::new();
    let pairs = workload.phases.windows(2);
    for (index, (pair, period)) in pairs.zip(workload.list_phase_periods()).enumerate() {
        if index > 0 && pair[0].transfers_per_s > pair[1].transfers_per_s {
            disturbances.push((format!("phase.{index}"), period));
        }
    }
    for (index, entry) in workload.contentions.iter().enumerate() {
        let period = convert_seconds(entry.at_s)..convert_seconds(entry.at_s + entry.duration_s);
        disturbances.push((format!("contention.{index}"), period));
    }
    for (index, fault) in faults.iter().enumerate() {
        if let Some(start_s) = fault.applied_at_s {
            let end_us = fault.undone_at_s.map_or(Microseconds::MAX, convert_seconds);
            disturbances.push((format!("fault.{index}"), convert_seconds(start_s)..end_us));
        }
    }
    disturbances
}

/// Omits disturbances that outlast the load. Returns nothing if no batch precedes the first one.
pub(super) fn build_recovery_reports(
    workload: &Workload,
    faults: &[FaultReport],
    samples: &[BatchSample],
) -> Vec<RecoveryReport> {
    let mut disturbances = list_disturbances(workload, faults);
    let first_start_us = disturbances.iter().map(|entry| entry.1.start).min();
    // A batch that the disturbance overtook is not part of the baseline.
    let baseline = samples
        .iter()
        .filter(|sample| Some(sample.scheduled_us + sample.latency_us) < first_start_us);
    let baseline_p99_ms = compute_ack_latency(baseline).p99;
    let duration_us = workload.get_duration_us();
    disturbances.retain(|entry| baseline_p99_ms > 0.0 && entry.1.end < duration_us);
    let build_report = |(disturbance, period): (String, Range<Microseconds>)| {
        let mut seconds = vec![Vec::new(); ((duration_us - period.end) / SECOND) as usize];
        let mut backlog_us = 0;
        for sample in samples {
            let offset_us = sample.scheduled_us - period.end;
            if offset_us < 0 {
                backlog_us = backlog_us.max(offset_us + sample.latency_us);
            } else if let Some(second) = seconds.get_mut((offset_us / SECOND) as usize) {
                second.push(sample);
            }
        }
        let are_normal = Vec::from_iter(seconds.into_iter().map(|second| {
            second
                .iter()
                .all(|sample| sample.get_ack_time_us().is_some())
                && compute_ack_latency(second).p99 <= MAX_NORMAL_RATIO * baseline_p99_ms
        }));
        RecoveryReport {
            disturbance,
            baseline_p99_ms,
            backlog_ms: to_milliseconds(backlog_us),
            normal_latency_ms: are_normal
                .windows(NORMAL_SECOND_COUNT)
                .position(|window| !window.contains(&false))
                .map(|index| to_milliseconds(index as Microseconds * SECOND)),
        }
    };
    disturbances.into_iter().map(build_report).collect()
}

impl fmt::Display for RecoveryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}: backlog for {:.0} ms, ",
            self.disturbance, self.backlog_ms
        )?;
        match self.normal_latency_ms {
            Some(delay_ms) => write!(formatter, "normal latency after {delay_ms:.0} ms"),
            None => write!(formatter, "no normal latency until the end"),
        }
    }
}
