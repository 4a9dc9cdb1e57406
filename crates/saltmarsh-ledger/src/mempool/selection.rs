//! The order in which the block builder tries batches. It skips those that do not fit.

use std::cmp::Reverse;

use foldhash::HashMap;
use saltmarsh_types::{MAX_TRANSFERS, ParticipantId, View};

use crate::VerifiedBatch;

/// Up to this many transfers, every batch is in this block or the next, and submission order
/// minimizes the highest latency.
const UNCONTENDED_TRANSFERS: usize = 2 * MAX_TRANSFERS;
/// Under contention, this many transfers are still taken in submission order, which bounds the
/// delay of every admitted batch.
const OLDEST_FIRST_TRANSFERS: usize = MAX_TRANSFERS / 2;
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
    fn participant(&self) -> ParticipantId {
        self.verified.batch().key().participant
    }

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
    if candidates
        .iter()
        .map(Candidate::transfer_count)
        .sum::<usize>()
        > UNCONTENDED_TRANSFERS
    {
        interleave_participants(&mut candidates);
    }
    candidates
        .into_iter()
        .map(|candidate| candidate.verified)
        .collect()
}

/// Keeps the first [`OLDEST_FIRST_TRANSFERS`] of `candidates`, and sorts the others by the number
/// of their participant's earlier transfers, then by its recent usage plus its backlog.
fn interleave_participants(candidates: &mut Vec<Candidate>) {
    let mut backlogs: HashMap<ParticipantId, usize> = HashMap::default();
    for candidate in candidates.iter() {
        *backlogs.entry(candidate.participant()).or_default() += candidate.transfer_count();
    }
    let mut earlier_counts: HashMap<ParticipantId, usize> = HashMap::default();
    let mut total_count = 0;
    let rank_candidate = |candidate: Candidate| {
        let earlier_count = earlier_counts.entry(candidate.participant()).or_default();
        let rank = (total_count >= OLDEST_FIRST_TRANSFERS).then(|| {
            (
                *earlier_count,
                candidate.used_count + backlogs[&candidate.participant()],
            )
        });
        *earlier_count += candidate.transfer_count();
        total_count += candidate.transfer_count();
        (rank, candidate)
    };
    let mut ranked: Vec<_> = candidates.drain(..).map(rank_candidate).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    candidates.extend(ranked.into_iter().map(|(_, candidate)| candidate));
}
