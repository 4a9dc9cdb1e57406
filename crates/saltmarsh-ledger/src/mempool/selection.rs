//! The order in which the block builder tries batches. It skips those that do not fit.

use std::cmp::Reverse;

use saltmarsh_types::{MAX_TRANSFERS, View};

use super::overload::UsageRanking;
use crate::VerifiedBatch;

/// In one of this many views, the largest batch above half a block is first, so that a peer that
/// reports false submission times cannot starve it.
const LARGEST_FIRST_INTERVAL_VIEWS: u64 = 8;

pub(super) struct Candidate {
    pub submitted_ms: u64,
    /// The participant's transfers in recent blocks.
    pub used_count: usize,
    pub verified: VerifiedBatch,
}

impl Candidate {
    fn transfer_count(&self) -> usize {
        self.verified.batch().receipt_count()
    }
}

pub(super) fn order_candidates(mut candidates: Vec<Candidate>, view: View) -> Vec<VerifiedBatch> {
    candidates.sort_by_key(|candidate| candidate.submitted_ms);
    if view.0.is_multiple_of(LARGEST_FIRST_INTERVAL_VIEWS)
        && let Some(index) =
            (0..candidates.len()).min_by_key(|&index| Reverse(candidates[index].transfer_count()))
        && candidates[index].transfer_count() > MAX_TRANSFERS / 2
    {
        candidates[..=index].rotate_right(1);
    }
    let waiting_count = candidates.iter().map(Candidate::transfer_count).sum();
    if let Some(oldest_first_count) = compute_oldest_first_count(waiting_count) {
        sort_by_usage(&mut candidates, oldest_first_count);
    }
    candidates
        .into_iter()
        .map(|candidate| candidate.verified)
        .collect()
}

/// Returns how many of `waiting_count` transfers are taken in submission order, which bounds the
/// delay of every admitted batch. `None` means all.
fn compute_oldest_first_count(waiting_count: usize) -> Option<usize> {
    match waiting_count.div_ceil(MAX_TRANSFERS) {
        // Every batch is in this block or the next, so submission order minimizes the highest latency.
        0..=2 => None,
        // A burst or a few failed leaders cause such a backlog, which drains quickly.
        3..=4 => Some(MAX_TRANSFERS / 2),
        _ => Some(MAX_TRANSFERS / 8),
    }
}

/// Keeps the first `oldest_first_count` transfers of `candidates`, and sorts the others by
/// [`UsageRanking`].
fn sort_by_usage(candidates: &mut Vec<Candidate>, oldest_first_count: usize) {
    let mut ranking = UsageRanking::default();
    let mut total_count = 0;
    let rank_candidate = |candidate: Candidate| {
        let rank = ranking.rank_batch(candidate.verified.batch(), candidate.used_count);
        let rank = (total_count >= oldest_first_count).then_some(rank);
        total_count += candidate.transfer_count();
        (rank, candidate)
    };
    let mut ranked: Vec<_> = candidates.drain(..).map(rank_candidate).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    candidates.extend(ranked.into_iter().map(|(_, candidate)| candidate));
}
