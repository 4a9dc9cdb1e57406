//! Terms and optimistic votes without certificate broadcast (N1 to N7, C1 to C3, C5).
//!
//! Each validator acts on what it holds, and the adversary decides who receives which certificate
//! and block. A view has one block: the voting model shows that at most one is notarized, and a
//! vote for another block has the effect of no vote.

mod progress;
mod state;

use stateright::{Model, Property};

use self::state::{Block, State, Validator};
use crate::checker::find_lowest_permutation;
use crate::{AGREEMENT, Bounds, PROGRESS, Rule, SymmetricModel};

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct RepairModel {
    #[command(flatten)]
    pub bounds: Bounds,
    #[arg(long)]
    pub removed_rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    VoteNotarize(u8, Block),
    VoteNullify(u8),
    CompleteView(u8),
    ReceiveNullification(u8),
    ReceiveFinalization(u8),
    ReceiveFinalizedBlock,
    AcceptAdvertisedSkip(u8),
    /// Only advertised skips are not durable (D1).
    Restart,
}

impl RepairModel {
    fn has_rule(&self, rule: Rule) -> bool {
        rule.is_enabled(self.removed_rule)
    }

    fn complete_view(&self, state: &mut State, index: usize, view: u8) {
        if self.has_rule(Rule::CompleteNullifiedView)
            || !state.validators[index].nullifications.contains(view)
        {
            state.complete_view(&self.bounds, index, view);
        }
    }

    fn list_finalized_views(&self, state: &State) -> impl Iterator<Item = u8> {
        (1..=self.bounds.view_count)
            .filter(|&view| state.is_certified(view, |validator| validator.finalize_votes))
    }

    /// N2.
    fn may_notarize(&self, state: &State, validator: &Validator, view: u8, block: Block) -> bool {
        let accepts_parent = if view == self.bounds.get_term_start(view) {
            state.accepts_parent(&self.bounds, validator, block.parent_view)
        } else {
            block.parent_view + 1 == view
                && state.get_next_view(&self.bounds, block.parent_view) == view
                && (validator.is_complete(block.parent_view)
                    || validator.notarize_votes.contains(block.parent_view))
        };
        accepts_parent && state.blocks[usize::from(view)].is_none_or(|proposed| proposed == block)
    }

    fn list_votes(&self, state: &State, validator: &Validator) -> Vec<Action> {
        let bounds = &self.bounds;
        let mut votes = Vec::new();
        for view in validator.view..=bounds.get_window_end(validator.view).min(bounds.view_count) {
            for parent_view in 0..view {
                for is_last in [false, true] {
                    let block = Block {
                        parent_view,
                        is_last,
                    };
                    // The view at the highest index ends its term without a mark.
                    if (!is_last || view < bounds.get_term_end(view))
                        && self.may_notarize(state, validator, view, block)
                    {
                        votes.push(Action::VoteNotarize(view, block));
                    }
                }
            }
        }
        // The Byzantine peer nullifies every view, so N5 permits any entered one after the first.
        let first_view = validator.get_first_nullifiable(bounds);
        let last_view = if validator.has_abandoned_term(bounds) {
            validator.view
        } else {
            first_view
        };
        votes.extend((first_view..=last_view.min(bounds.view_count)).map(Action::VoteNullify));
        votes
    }
}

impl Model for RepairModel {
    type State = State;
    /// A validator's index and its action.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::new()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            let mut add_action =
                |is_enabled: bool, action| actions.extend(is_enabled.then_some((index, action)));
            for vote in self.list_votes(state, validator) {
                add_action(true, vote);
            }
            for view in validator.finalization_view + 1..=self.bounds.view_count {
                let is_nullified = state.is_certified(view, |signer| signer.nullify_votes);
                add_action(
                    state.is_certified(view, |signer| signer.notarize_votes),
                    Action::CompleteView(view),
                );
                add_action(is_nullified, Action::ReceiveNullification(view));
                add_action(
                    state.is_certified(view, |signer| signer.finalize_votes),
                    Action::ReceiveFinalization(view),
                );
                // The Byzantine validator advertises every view. An honest advertisement can be
                // arbitrarily old, so any view that some validator could have skipped qualifies.
                let has_honest_advertiser = state.validators.iter().any(|peer| {
                    peer.skippable_views.contains(view)
                        || (peer.finalization_view > view && is_nullified)
                });
                add_action(
                    view < self.bounds.get_term_start(validator.view)
                        && (has_honest_advertiser || !self.has_rule(Rule::AdvertiserCount)),
                    Action::AcceptAdvertisedSkip(view),
                );
            }
            add_action(
                validator.finalized_view < validator.finalization_view,
                Action::ReceiveFinalizedBlock,
            );
            add_action(
                validator.skippable_views != validator.nullifications,
                Action::Restart,
            );
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = *previous;
        let validator = &mut state.validators[index];
        match action {
            Action::VoteNotarize(view, block) => {
                validator.notarize_votes.insert(view);
                state.blocks[usize::from(view)] = Some(block);
                // Merges states that differ only in who signed. This permits more optimistic votes.
                if state.is_certified(view, |signer| signer.notarize_votes) {
                    for validator in &mut state.validators {
                        validator.notarize_votes.insert(view);
                    }
                }
            }
            Action::VoteNullify(view) => validator.nullify_votes.insert(view),
            Action::CompleteView(view) => self.complete_view(&mut state, index, view),
            Action::ReceiveNullification(view) => validator.add_nullification(&self.bounds, view),
            Action::ReceiveFinalization(view) => state.add_finalization(&self.bounds, index, view),
            Action::ReceiveFinalizedBlock => state.commit_block(&self.bounds, index),
            Action::AcceptAdvertisedSkip(view) => validator.skippable_views.insert(view),
            Action::Restart => validator.skippable_views = validator.nullifications,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                let later_views = model.list_finalized_views(state).skip(1);
                later_views
                    .zip(model.list_finalized_views(state))
                    .all(|(later, earlier)| state.extends(later, earlier))
            }),
            Property::<Self>::always(PROGRESS, |model, state| {
                // A false skip also stalls its view, which would end the search before the fork.
                !model.has_rule(Rule::AdvertiserCount)
                    || (model.can_progress(state) && model.can_accept_early_proposals(state))
            }),
            Property::<Self>::sometimes(
                "validators leave one view by different certificates",
                |_, state| {
                    let held = state.validators.map(|validator| {
                        (
                            validator.complete_views.contains(1),
                            validator.nullifications.contains(1),
                        )
                    });
                    held.contains(&(true, false)) && held.contains(&(false, true))
                },
            ),
            Property::<Self>::sometimes(
                "a block is final although no validator ever completed its parent's view",
                |model, state| {
                    model.bounds.term_length == 1
                        || (state.validators[0].finalized_view == 2
                            && state.validators.iter().all(|validator| {
                                !validator.finalize_votes.contains(1)
                                    && !validator.nullify_votes.contains(1)
                            }))
                },
            ),
            Property::<Self>::sometimes("a skip rests on advertisements alone", |_, state| {
                state
                    .validators
                    .iter()
                    .any(|validator| validator.skippable_views != validator.nullifications)
            }),
        ]
    }
}

impl SymmetricModel for RepairModel {
    fn find_representative(state: &State) -> State {
        find_lowest_permutation(|permutation| State {
            validators: permutation.map(|index| state.validators[index]),
            ..*state
        })
    }
}
