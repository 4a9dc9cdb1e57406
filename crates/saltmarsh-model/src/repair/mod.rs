//! Voting without certificate broadcast (V1 to V7, C1 to C3, C5).
//!
//! Each validator acts on what it holds, and the adversary decides who receives which certificate
//! and block. A view has one block: the voting model shows that at most one is notarized, and a
//! vote for another block has the effect of no vote.

mod progress;
mod state;

use stateright::{Model, Property};

use self::state::{State, Validator};
use crate::checker::Permutation;
use crate::{AGREEMENT, PROGRESS, Rule, SymmetricModel};

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct RepairModel {
    /// The views that the adversary controls. The check for progress continues beyond them.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub view_count: u8,
    #[arg(long)]
    pub removed_rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    VoteNotarize {
        parent_view: u8,
    },
    VoteNullify,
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

    fn complete_view(&self, validator: &mut Validator, view: u8) {
        if self.has_rule(Rule::CompleteNullifiedView) || !validator.nullifications.contains(view) {
            validator.complete_view(view);
        }
    }

    fn list_finalized_views(&self, state: &State) -> impl Iterator<Item = u8> {
        (1..=self.view_count)
            .filter(|&view| state.is_certified(view, |validator| validator.finalize_votes))
    }
}

impl Model for RepairModel {
    type State = State;
    /// A validator's index and its action.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            let mut add_action =
                |is_enabled: bool, action| actions.extend(is_enabled.then_some((index, action)));
            let current_view = validator.get_view();
            if current_view <= self.view_count {
                add_action(true, Action::VoteNullify);
                let proposed_parent = state.parent_views[usize::from(current_view)];
                for parent_view in 0..current_view {
                    add_action(
                        proposed_parent.is_none_or(|view| view == parent_view)
                            && validator.accepts_parent(parent_view),
                        Action::VoteNotarize { parent_view },
                    );
                }
            }
            for view in validator.finalization_view + 1..=self.view_count {
                add_action(
                    state.is_certified(view, |signer| signer.notarize_votes),
                    Action::CompleteView(view),
                );
                add_action(
                    state.is_certified(view, |signer| signer.nullify_votes),
                    Action::ReceiveNullification(view),
                );
                add_action(
                    state.is_certified(view, |signer| signer.finalize_votes),
                    Action::ReceiveFinalization(view),
                );
                // The Byzantine validator advertises every view. An honest advertisement can be
                // arbitrarily old, so any view that some validator could have skipped qualifies.
                let has_honest_advertiser = state.validators.iter().any(|peer| {
                    peer.skippable_views.contains(view)
                        || (peer.finalization_view > view
                            && state.is_certified(view, |signer| signer.nullify_votes))
                });
                add_action(
                    view < current_view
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
        let current_view = validator.get_view();
        match action {
            Action::VoteNotarize { parent_view } => {
                validator.notarize_votes.insert(current_view);
                state.parent_views[usize::from(current_view)] = Some(parent_view);
            }
            Action::VoteNullify => validator.nullify_votes.insert(current_view),
            Action::CompleteView(view) => self.complete_view(validator, view),
            Action::ReceiveNullification(view) => validator.add_nullification(view),
            Action::ReceiveFinalization(view) => state.add_finalization(index, view),
            Action::ReceiveFinalizedBlock => validator.commit_block(),
            Action::AcceptAdvertisedSkip(view) => validator.skippable_views.insert(view),
            Action::Restart => validator.skippable_views = validator.nullifications,
        }
        (1..=self.view_count).for_each(|view| state.normalize_votes(view));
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
    fn permute_validators(state: &State, permutation: Permutation) -> State {
        State {
            validators: permutation.map(|index| state.validators[index]),
            ..*state
        }
    }
}
