//! The `faults` section: how the network and the affected validators recovered from each fault.

use serde::Serialize;

use super::{BatchSample, Spread, compute_ack_latency};
use crate::check::Analysis;
use crate::clock::{Microseconds, to_milliseconds, to_seconds};
use crate::workload::{Behavior, FaultKind};

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub kind: FaultKind,
    pub resume_ms: Option<f64>,
    pub rejoin_ms: Option<f64>,
    pub ack_p99_ms: f64,
    pub validator_count: usize,
    pub rejoined_count: usize,
    pub median_rejoin_ms: f64,
    pub applied_at_s: Option<f64>,
    pub undone_at_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub behavior: Option<Behavior>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub action_count: Option<u64>,
}

pub(super) fn build_fault_report(
    analysis: &Analysis,
    samples: &[BatchSample],
    fault_index: usize,
) -> FaultReport {
    let (history, fault) = (analysis.history, &analysis.workload.faults[fault_index]);
    let list_changes = |is_active| {
        history.fault_changes.iter().filter(move |change| {
            change.fault_index == fault_index && change.is_active == is_active
        })
    };
    let validators: Vec<_> = list_changes(true)
        .flat_map(|change| change.validators.clone())
        .collect();
    let [applied_us, undone_us] =
        [true, false].map(|is_active| list_changes(is_active).map(|change| change.time_us).min());
    let resumed_us = undone_us.and_then(|undone_us| {
        analysis
            .progress
            .iter()
            .map(|event| event.0)
            .find(|&time_us| time_us >= undone_us)
    });
    let rejoin_delays: Vec<_> = validators
        .iter()
        .filter_map(|&validator| Some(analysis.find_next_vote(validator, undone_us?)? - undone_us?))
        .collect();
    let rejoined_us = undone_us
        .filter(|_| rejoin_delays.len() == validators.len())
        .map(|undone_us| undone_us + rejoin_delays.iter().max().unwrap_or(&0));
    let [resume_ms, rejoin_ms] =
        [resumed_us, rejoined_us].map(|time_us| Some(to_milliseconds(time_us? - undone_us?)));
    let period = applied_us.unwrap_or(Microseconds::MAX)..rejoined_us.unwrap_or(Microseconds::MAX);
    let usages = history
        .resources
        .iter()
        .filter(|usage| validators.contains(&usage.validator));
    FaultReport {
        kind: fault.kind,
        resume_ms,
        rejoin_ms,
        ack_p99_ms: compute_ack_latency(
            samples
                .iter()
                .filter(|sample| period.contains(&sample.scheduled_us)),
        )
        .p99,
        validator_count: validators.len(),
        rejoined_count: rejoin_delays.len(),
        median_rejoin_ms: Spread::from_iter(rejoin_delays.into_iter().map(to_milliseconds)).median,
        applied_at_s: applied_us.map(to_seconds),
        undone_at_s: undone_us.map(to_seconds),
        behavior: fault.behavior,
        action_count: fault.behavior.map(|behavior| {
            usages
                .filter_map(|usage| usage.byzantine_actions.get(&behavior))
                .sum()
        }),
    }
}
