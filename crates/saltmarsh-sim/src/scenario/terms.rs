//! Who led each term, for how long, and whether the term failed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use saltmarsh_consensus::{LeaderState, Term, TermLayout};
use saltmarsh_types::Height;

use crate::checker::is_last_of_term;
use crate::{Cluster, NodeIndex};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TermSummary {
    pub term: Term,
    /// From the first honest validator's entry into this term until its entry into a later one.
    pub period: Range<Duration>,
    /// The proposer of its final blocks. Without one, a faulty validator that won the lottery at any
    /// honest one, which suffices to make the term fail, or else the leader of most honest ones.
    pub leader: Option<NodeIndex>,
    /// A term that ends before the onset has no faulty leader.
    pub is_leader_faulty: bool,
    /// Whether the term is over, and its last block is not in the chain.
    pub has_failed: bool,
}

struct ObservedTerm {
    started_at: Duration,
    /// The latest opinion of each honest node.
    leaders: BTreeMap<NodeIndex, NodeIndex>,
}

impl ObservedTerm {
    fn find_leader(&self) -> Option<NodeIndex> {
        let mut counts = BTreeMap::<NodeIndex, usize>::new();
        for &leader in self.leaders.values() {
            *counts.entry(leader).or_default() += 1;
        }
        Some(counts.into_iter().max_by_key(|entry| entry.1)?.0)
    }
}

#[derive(Default)]
pub(super) struct TermLog(BTreeMap<Term, ObservedTerm>);

impl TermLog {
    /// Records the current term and leader of the honest `node`.
    pub fn observe_node(&mut self, cluster: &Cluster, node: NodeIndex) -> Option<()> {
        let consensus = cluster.get_consensus(node)?;
        let term = consensus.layout().get_term(consensus.view());
        let observed = self.0.entry(term).or_insert_with(|| ObservedTerm {
            started_at: cluster.get_time(),
            leaders: BTreeMap::new(),
        });
        observed.leaders.insert(node, cluster.get_leader(node)?);
        Some(())
    }

    pub fn find_current_leader(&self) -> Option<NodeIndex> {
        self.0.last_key_value()?.1.find_leader()
    }

    pub fn summarize_terms(&self, cluster: &Cluster, onset_time: Duration) -> Vec<TermSummary> {
        let (chain, layout) = (
            cluster.chain(),
            TermLayout::new(cluster.test_network().validators()),
        );
        let highest_headers: BTreeMap<_, _> = (0..=chain.get_height().0)
            .map(|height| &chain.get_block(Height(height)).header)
            .map(|header| (layout.get_term(header.view), header))
            .collect();
        let mut end_time = cluster.get_time();
        let mut summaries = Vec::new();
        for (&term, observed) in self.0.iter().rev() {
            let (header, start_time) = (
                highest_headers.get(&term).copied(),
                observed.started_at.min(end_time),
            );
            let proposer = header
                .and_then(LeaderState::from_header)
                .map(|state| cluster.find_nodes(state.leader)[0]);
            let faulty_winner = observed
                .leaders
                .values()
                .copied()
                .find(|&node| cluster.checker.is_byzantine(node));
            let leader = proposer.or(faulty_winner).or(observed.find_leader());
            // The last block of the previous term may yet become final.
            let is_decided =
                summaries.len() > 1 || highest_headers.range(term.next()..).next().is_some();
            summaries.push(TermSummary {
                term,
                period: start_time..end_time,
                leader,
                is_leader_faulty: end_time > onset_time
                    && leader.is_some_and(|node| cluster.checker.is_byzantine(node)),
                has_failed: is_decided && !header.is_some_and(is_last_of_term),
            });
            end_time = start_time;
        }
        summaries.reverse();
        summaries
    }
}

/// Returns the longest sequence of `terms` with faulty leaders that overlap `period`.
pub(super) fn count_consecutive_faulty_leaders(
    terms: &[TermSummary],
    period: &Range<Duration>,
) -> usize {
    let start_index = terms.partition_point(|term| term.period.end <= period.start);
    let end_index = terms.partition_point(|term| term.period.start < period.end);
    terms[start_index..end_index.max(start_index)]
        .split(|term| !term.is_leader_faulty)
        .map(<[_]>::len)
        .max()
        .unwrap_or(0)
}
