//! The `leadership` section: who led during the load period, and why terms failed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::statistics::round_to_thousandths;
use crate::check::Analysis;
use crate::clock::Microseconds;
use crate::history::{History, TermStart};

#[derive(Debug, Serialize)]
pub struct LeadershipReport {
    pub failed_term_count: u64,
    /// The leaders of the failed terms.
    pub demoted_validators: BTreeSet<usize>,
    pub honest_demoted_count: usize,
    /// Those of `demoted_validators` that no fault of any kind selected.
    pub unaffected_demoted_count: usize,
    /// The honest validators' votes to end a term, by cause.
    pub term_end_causes: BTreeMap<String, usize>,
    /// Those of them whose leader is honest.
    pub honest_term_end_causes: BTreeMap<String, usize>,
    pub max_leader_time_share: f64,
    pub byzantine_leader_time_share: f64,
}

impl LeadershipReport {
    pub fn new(analysis: &Analysis) -> Self {
        let (history, duration_us) = (analysis.history, analysis.workload.get_duration_us());
        let starts = list_term_starts(history);
        let measured_starts = starts
            .iter()
            .filter(|start| start.proposed_us >= 0 && start.parent_proposed_us < duration_us);
        let demoted_validators: BTreeSet<_> = measured_starts
            .clone()
            .flat_map(|start| start.term - start.failed_term_count..start.term)
            .filter_map(|term| find_leader(analysis, term))
            .collect();
        let count_causes = |includes_leader: &dyn Fn(usize) -> bool| {
            let mut counts = BTreeMap::new();
            for vote in &history.term_end_votes {
                if (0..duration_us).contains(&vote.time_us)
                    && analysis.is_honest(vote.validator)
                    && includes_leader(vote.leader)
                {
                    *counts.entry(vote.cause.clone()).or_default() += 1;
                }
            }
            counts
        };
        let times_us = measure_leader_times(history, duration_us);
        let byzantine_times_us = times_us
            .iter()
            .filter(|entry| !analysis.is_honest(*entry.0));
        let compute_share = |time_us: Microseconds| {
            round_to_thousandths(time_us as f64 / duration_us.max(1) as f64)
        };
        Self {
            failed_term_count: measured_starts.map(|start| start.failed_term_count).sum(),
            honest_demoted_count: demoted_validators
                .iter()
                .filter(|&&validator| analysis.is_honest(validator))
                .count(),
            unaffected_demoted_count: demoted_validators
                .iter()
                .filter(|&&validator| analysis.is_unaffected(validator))
                .count(),
            demoted_validators,
            term_end_causes: count_causes(&|_| true),
            honest_term_end_causes: count_causes(&|leader| analysis.is_honest(leader)),
            max_leader_time_share: compute_share(times_us.values().copied().max().unwrap_or(0)),
            byzantine_leader_time_share: compute_share(
                byzantine_times_us.map(|entry| entry.1).sum(),
            ),
        }
    }
}

/// Returns the proposer of the final blocks of `term`, or else the leader against whom most honest
/// validators voted. They can disagree on the winner of a lottery.
fn find_leader(analysis: &Analysis, term: u64) -> Option<usize> {
    let history = analysis.history;
    if let Some(start) = history.term_starts.iter().find(|start| start.term == term) {
        return Some(start.leader);
    }
    let mut vote_counts = BTreeMap::<usize, usize>::new();
    for vote in &history.term_end_votes {
        if vote.term == term && analysis.is_honest(vote.validator) {
            *vote_counts.entry(vote.leader).or_default() += 1;
        }
    }
    Some(vote_counts.into_iter().max_by_key(|entry| entry.1)?.0)
}

/// Every host records each term. One that missed the parent block knows of no failure.
fn list_term_starts(history: &History) -> Vec<&TermStart> {
    let mut starts = Vec::from_iter(&history.term_starts);
    starts.sort_by_key(|start| (start.term, start.parent_proposed_us));
    starts.dedup_by_key(|start| start.term);
    starts
}

/// A validator leads from its term's first block until the next term's, or until its own last
/// block if a failure follows.
pub(super) fn measure_leader_times(
    history: &History,
    duration_us: Microseconds,
) -> BTreeMap<usize, Microseconds> {
    let (starts, mut times_us) = (list_term_starts(history), BTreeMap::new());
    for (index, start) in starts.iter().enumerate() {
        let end_us = match starts.get(index + 1) {
            Some(next) if next.failed_term_count > 0 => next.parent_proposed_us,
            Some(next) => next.proposed_us,
            None => duration_us,
        };
        *times_us.entry(start.leader).or_default() +=
            end_us.clamp(0, duration_us) - start.proposed_us.clamp(0, duration_us);
    }
    times_us
}
