//! The run that follows a state once the network is timely and the Byzantine validator is silent.
//!
//! A validator obtains only what the protocol requests, and only from an honest peer that holds it.
//! A new certificate needs all three honest votes.

use super::RepairModel;
use super::state::{State, Validator};
use crate::{HONEST_COUNT, Rule};

impl RepairModel {
    /// Whether the highest view ends and the next leader's block is finalized, whichever honest
    /// validator that leader is.
    pub(super) fn can_progress(&self, state: &State) -> bool {
        let mut state = *state;
        self.run_repair(&mut state, None);
        let view = state.validators[0].get_view();
        let can_nullify = |validator: &Validator| {
            validator.get_view() == view
                && !validator.finalize_votes.contains(view)
                && (self.has_rule(Rule::Retransmission) || !validator.nullify_votes.contains(view))
        };
        if !state.validators.iter().all(can_nullify) {
            return false;
        }
        state
            .validators
            .iter_mut()
            .for_each(|validator| validator.add_nullification(view));
        // Nobody has voted in the next view. If all accept its proposal, their three votes notarize
        // it, their three shards decode it, and their three finalize votes finalize it.
        state.validators.iter().all(|leader| {
            let (mut state, parent_view) = (state, leader.get_complete_view());
            self.run_repair(&mut state, Some(parent_view));
            leader.accepts_parent(parent_view)
                && state
                    .validators
                    .iter()
                    .all(|voter| voter.accepts_parent(parent_view))
        })
    }

    /// Whether a block that a leader proposes now, before it has repaired anything, becomes
    /// acceptable to every validator that has not left the view.
    pub(super) fn can_accept_early_proposals(&self, state: &State) -> bool {
        state.validators.iter().all(|leader| {
            let (mut state, parent_view) = (*state, leader.get_complete_view());
            if !leader.accepts_parent(parent_view)
                || state
                    .validators
                    .iter()
                    .any(|peer| peer.get_view() > leader.get_view())
            {
                return true;
            }
            self.run_repair(&mut state, Some(parent_view));
            state
                .validators
                .iter()
                .all(|voter| voter.accepts_parent(parent_view))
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
                let peers = peer_indexes.map(|peer_index| state.validators[peer_index]);
                self.request_missing(&mut state.validators[index], &peers, proposed_parent);
            }
            if *state == previous {
                return;
            }
        }
    }

    fn request_advertised(&self, state: &mut State, index: usize, peer_index: usize) {
        let peer = state.validators[peer_index];
        if self.has_rule(Rule::FinalizationRepair) {
            state.add_finalization(index, peer.finalization_view);
        }
        if self.has_rule(Rule::BlockRepair)
            && state.holds_block(peer_index, state.validators[index].finalization_view)
        {
            state.validators[index].commit_block();
        }
        let validator = &mut state.validators[index];
        if self.has_rule(Rule::NotarizationRepair)
            && peer.get_complete_view() > validator.get_complete_view().max(peer.finalization_view)
        {
            self.complete_view(validator, peer.get_complete_view());
        }
        let last_view = peer.get_view() - 1;
        if self.has_rule(Rule::NullificationRepair)
            && last_view >= validator.get_view()
            && peer.nullifications.contains(last_view)
        {
            validator.add_nullification(last_view);
        }
    }

    fn request_missing(
        &self,
        validator: &mut Validator,
        peers: &[Validator],
        proposed_parent: Option<u8>,
    ) {
        let parent_view = proposed_parent
            .unwrap_or(validator.get_complete_view())
            .max(validator.finalization_view);
        let list_responders = |view| {
            peers
                .iter()
                .filter(move |peer| peer.finalization_view < view)
        };
        if self.has_rule(Rule::ParentRepair)
            && list_responders(parent_view).any(|peer| peer.complete_views.contains(parent_view))
        {
            self.complete_view(validator, parent_view);
        }
        for view in parent_view + 1..validator.get_view() {
            if validator.skippable_views.contains(view)
                || peers.iter().all(|peer| peer.advertises_skip(view))
            {
                validator.skippable_views.insert(view);
            } else if self.has_rule(Rule::SkipRepair)
                && list_responders(view).any(|peer| peer.nullifications.contains(view))
            {
                validator.add_nullification(view);
            }
        }
    }
}
