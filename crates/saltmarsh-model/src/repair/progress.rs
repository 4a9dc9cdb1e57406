//! The run that follows a state once the network is timely and the Byzantine validator is silent.
//!
//! A validator obtains only what the protocol requests, and only from an honest peer that holds it.
//! A new certificate needs all three honest votes.

use super::RepairModel;
use super::state::State;
use crate::{HONEST_COUNT, Rule};

impl RepairModel {
    /// Whether the highest term ends and the next leader's block is finalized, whichever honest
    /// validator that leader is.
    pub(super) fn can_progress(&self, state: &State) -> bool {
        let mut state = *state;
        self.run_repair(&mut state, None);
        let Some(view) = self.run_abandonment(&mut state) else {
            return false;
        };
        for validator in &mut state.validators {
            validator.add_nullification(&self.bounds, view);
        }
        // Nobody has voted in the next term. If all accept its proposal, their three votes notarize
        // it, their three shards decode it, and their three finalize votes finalize it.
        state.validators.iter().all(|leader| {
            let parent_view = leader.get_complete_view();
            state.accepts_parent(&self.bounds, leader, parent_view)
                && self.can_accept_proposal(state, parent_view)
        })
    }

    /// Whether a block that a leader proposes now at index 0, before it has repaired anything,
    /// becomes acceptable to every validator that has not left the view.
    pub(super) fn can_accept_early_proposals(&self, state: &State) -> bool {
        state.validators.iter().all(|leader| {
            let parent_view = leader.get_complete_view();
            leader.view != self.bounds.get_term_start(leader.view)
                || !state.accepts_parent(&self.bounds, leader, parent_view)
                || state.validators.iter().any(|peer| peer.view > leader.view)
                || self.can_accept_proposal(*state, parent_view)
        })
    }

    fn can_accept_proposal(&self, mut state: State, parent_view: u8) -> bool {
        self.run_repair(&mut state, Some(parent_view));
        state
            .validators
            .iter()
            .all(|voter| state.accepts_parent(&self.bounds, voter, parent_view))
    }

    /// Lets every timer expire (N5). Returns a view that all three validators then nullify.
    fn run_abandonment(&self, state: &mut State) -> Option<u8> {
        let bounds = &self.bounds;
        let earlier = state.validators;
        for validator in &mut state.validators {
            let term_views = bounds.get_term_start(validator.view)..=validator.view;
            let is_first = validator.nullify_votes.find_lowest(term_views).is_none();
            if !validator.has_abandoned_term(bounds)
                && (is_first || self.has_rule(Rule::TimerUntilFinalization))
            {
                let view = validator.get_first_nullifiable(bounds);
                validator.nullify_votes.insert(view);
            }
        }
        let view = state.validators[0].view;
        (bounds.get_term_start(view)..=view).find(|&view| {
            let has_nullifier = state.count_votes(view, |signer| signer.nullify_votes) > 0;
            let has_lost_vote = !self.has_rule(Rule::Retransmission)
                && earlier.iter().any(|old| old.nullify_votes.contains(view));
            has_nullifier
                && !has_lost_vote
                && state.validators.iter().all(|validator| {
                    let follows_peer = self.has_rule(Rule::FollowNullify)
                        && validator.has_abandoned_term(bounds)
                        && (validator.get_first_nullifiable(bounds)..=validator.view)
                            .contains(&view);
                    follows_peer || validator.nullify_votes.contains(view)
                })
        })
    }

    /// Repeats C3 and C5 until nothing changes. `proposed_parent` is that of the current proposal.
    fn run_repair(&self, state: &mut State, proposed_parent: Option<u8>) {
        loop {
            let previous = *state;
            for index in 0..HONEST_COUNT {
                let peer_indexes = [1, 2].map(|offset| (index + offset) % HONEST_COUNT);
                for peer_index in peer_indexes {
                    self.request_advertised(state, index, peer_index);
                }
                self.request_missing(state, index, peer_indexes, proposed_parent);
            }
            if *state == previous {
                return;
            }
        }
    }

    fn request_advertised(&self, state: &mut State, index: usize, peer_index: usize) {
        let bounds = &self.bounds;
        let peer = state.validators[peer_index];
        if self.has_rule(Rule::FinalizationRepair) {
            state.add_finalization(bounds, index, peer.finalization_view);
        }
        if self.has_rule(Rule::BlockRepair)
            && state.holds_block(peer_index, state.validators[index].finalization_view)
        {
            state.commit_block(bounds, index);
        }
        let complete_view = state.validators[index].get_complete_view();
        if self.has_rule(Rule::NotarizationRepair)
            && peer.get_complete_view() > complete_view.max(peer.finalization_view)
        {
            self.complete_view(state, index, peer.get_complete_view());
        }
        let validator = &mut state.validators[index];
        let last_view = bounds.get_term_start(peer.view) - 1;
        let previous_term = bounds.get_term_start(last_view)..=last_view;
        if self.has_rule(Rule::NullificationRepair)
            && last_view >= validator.view
            && let Some(view) = peer.nullifications.find_lowest(previous_term)
        {
            validator.add_nullification(bounds, view);
        }
    }

    fn request_missing(
        &self,
        state: &mut State,
        index: usize,
        peer_indexes: [usize; 2],
        proposed_parent: Option<u8>,
    ) {
        let bounds = &self.bounds;
        let peers = peer_indexes.map(|peer_index| state.validators[peer_index]);
        let parent_view = proposed_parent
            .unwrap_or(state.validators[index].get_complete_view())
            .max(state.validators[index].finalization_view);
        let list_responders = |view| {
            peers
                .iter()
                .filter(move |peer| peer.finalization_view < view)
        };
        if self.has_rule(Rule::ParentRepair)
            && list_responders(parent_view).any(|peer| peer.complete_views.contains(parent_view))
        {
            self.complete_view(state, index, parent_view);
        }
        let first_view = state.get_next_view(bounds, parent_view);
        let validator = &mut state.validators[index];
        for view in first_view..bounds.get_term_start(validator.view) {
            if validator.is_skipped(bounds, view) {
                continue;
            }
            let lowest_view = if self.has_rule(Rule::CoveringNullification) {
                bounds.get_term_start(view)
            } else {
                view
            };
            if peers.iter().all(|peer| {
                view < bounds.get_term_start(peer.view) && peer.may_skip_from(bounds, view)
            }) {
                validator.skippable_views.insert(view);
            } else if self.has_rule(Rule::SkipRepair)
                && let Some(nullified_view) = list_responders(view)
                    .find_map(|peer| peer.nullifications.find_lowest(lowest_view..=view))
            {
                validator.add_nullification(bounds, nullified_view);
            }
        }
    }
}
