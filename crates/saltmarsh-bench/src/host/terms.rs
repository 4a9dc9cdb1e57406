//! Derives from consecutive final headers how each term ended (L1).

use saltmarsh_consensus::{LeaderSelector, TermLayout};
use saltmarsh_types::{Header, ValidatorSet};

use crate::clock::RunClock;
use crate::history::TermStart;

pub struct TermTracker {
    selector: LeaderSelector,
    layout: TermLayout,
    /// The highest final header.
    parent: Option<Header>,
}

impl TermTracker {
    pub fn new(validators: &ValidatorSet) -> Self {
        Self {
            selector: LeaderSelector::new(validators.clone()),
            layout: TermLayout::new(validators),
            parent: None,
        }
    }

    /// Returns a record if `header` is new and the first of its term.
    pub fn handle_header(&mut self, header: &Header, clock: &RunClock) -> Option<TermStart> {
        if self
            .parent
            .as_ref()
            .is_some_and(|parent| parent.height >= header.height)
        {
            return None;
        }
        let parent = self.parent.replace(header.clone());
        let parent = parent.filter(|parent| parent.height.next() == header.height);
        if self.layout.get_index(header.view) > 0 {
            return None;
        }
        let term = self.layout.get_term(header.view);
        let leader = self.selector.find_proposer(header)?;
        let proposed_us = clock.convert_unix_ms(header.timestamp_ms);
        let mut start = TermStart {
            term: term.0,
            leader: leader.as_usize(),
            proposed_us,
            parent_proposed_us: proposed_us,
            failed_term_count: 0,
        };
        if let Some(parent) = parent {
            let next_view = self.selector.get_next_view(parent.view, &parent);
            start.parent_proposed_us = clock.convert_unix_ms(parent.timestamp_ms);
            start.failed_term_count = term.0 - self.layout.get_term(next_view).0;
        }
        Some(start)
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_consensus::Term;
    use saltmarsh_types::testing::{TestConfig, TestNetwork};
    use saltmarsh_types::{Encode, ValidatorIndex, View};

    use super::*;

    #[test]
    fn counts_an_interrupted_and_an_empty_term_as_failed() {
        let network = TestNetwork::new(&TestConfig {
            validator_count: 7,
            ..TestConfig::default()
        });
        let (mut tracker, clock) = (TermTracker::new(network.validators()), RunClock::new(0));
        let (mut header, mut starts) = (network.genesis.build_block().header, Vec::new());
        for (term, index, is_last) in [
            (1, 0, false),
            (1, 1, true),
            (2, 0, false),
            (4, 0, true),
            (5, 0, false),
        ] {
            let mut state =
                tracker
                    .selector
                    .derive_state(&header, Term(term), ValidatorIndex(term as u16 + 1));
            state.is_last = is_last;
            header.height = header.height.next();
            header.view = View(tracker.layout.get_first_view(Term(term)).0 + index);
            header.leader_state = state.to_bytes().into();
            starts.extend(tracker.handle_header(&header, &clock));
            assert_eq!(tracker.handle_header(&header, &clock), None);
        }
        let counts = starts
            .iter()
            .map(|start| (start.term, start.failed_term_count, start.leader));
        assert_eq!(
            Vec::from_iter(counts),
            [(1, 0, 2), (2, 0, 3), (4, 2, 5), (5, 0, 6)]
        );
    }
}
