//! Safety of the voting rules (N2, N4, N5, S1 to S3, E1, E3) when every leader equivocates.
//!
//! The model permits more than the protocol: a validator knows every certificate that exists, and
//! votes in any view at any time, so W is unbounded. No condition for a vote then becomes false
//! through another validator's action, so each vote can be delayed until its certificate forms, and
//! a vote outside every certificate can be omitted. One action therefore signs a whole certificate.
//! The exception is a notarize vote that permits an optimistic vote, which is an action of its own.

use stateright::{Model, Property};

use crate::bounds::MAX_VIEW_COUNT;
use crate::checker::find_lowest_permutation;
use crate::{
    AGREEMENT, Bounds, EPOCH_END, HONEST_COUNT, HONEST_SIGNER_COUNT, Rule, SymmetricModel,
};

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct VotingModel {
    #[command(flatten)]
    pub bounds: Bounds,
    /// The last block of a term also changes the validator set.
    #[arg(long)]
    pub has_epoch_boundary: bool,
    /// Release 0.1.0 runs first, and is replaced at any time.
    #[arg(long)]
    pub has_upgrade: bool,
    #[arg(long)]
    pub removed_rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Payload {
    First,
    Second,
    /// Marked as the last of its term, or of its epoch if the model has an epoch boundary.
    Last,
}

/// A block with its ancestors: the payload proposed in each view from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chain([Option<Payload>; MAX_VIEW_COUNT]);

impl Chain {
    fn get_payloads(&self) -> &[Option<Payload>] {
        let last_index = self.0.iter().rposition(Option::is_some);
        &self.0[..last_index.map_or(0, |index| index + 1)]
    }

    fn build_child(mut self, view: u8, payload: Payload) -> Self {
        self.0[usize::from(view) - 1] = Some(payload);
        self
    }

    fn is_last(&self) -> bool {
        self.get_payloads().last() == Some(&Some(Payload::Last))
    }

    fn extends(&self, ancestor: &Self) -> bool {
        self.0.starts_with(ancestor.get_payloads())
    }
}

impl std::fmt::Debug for Chain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_payloads().fmt(formatter)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Vote {
    Notarize(Chain),
    Nullify,
    Finalize(Chain),
}

/// Equal votes of one or more honest validators.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Votes {
    view: u8,
    vote: Vote,
    honest_signers: [bool; HONEST_COUNT],
}

impl Votes {
    fn count_signers(&self) -> usize {
        self.honest_signers.iter().filter(|&&signs| signs).count()
    }

    fn list_signers(&self) -> impl Iterator<Item = usize> {
        (0..HONEST_COUNT).filter(|&index| self.honest_signers[index])
    }
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct State {
    /// In ascending order, with one entry for each view and vote.
    votes: Vec<Votes>,
    is_upgraded: bool,
}

impl State {
    fn find_votes(&self, view: u8, vote: Vote) -> Option<&Votes> {
        self.votes
            .iter()
            .find(|votes| (votes.view, votes.vote) == (view, vote))
    }

    /// Returns the blocks of `view` that have a notarize vote.
    fn list_blocks(&self, view: u8) -> impl Iterator<Item = (Chain, &Votes)> {
        self.votes.iter().filter_map(move |votes| match votes.vote {
            Vote::Notarize(block) if votes.view == view => Some((block, votes)),
            _ => None,
        })
    }

    fn list_finalized(&self) -> impl Iterator<Item = (u8, Chain)> {
        self.votes.iter().filter_map(|votes| match votes.vote {
            Vote::Finalize(block) => Some((votes.view, block)),
            _ => None,
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Sign(Votes),
    Upgrade,
}

/// A block that can be extended in a view, and the validators that may vote for its child.
type Parent = (Chain, [bool; HONEST_COUNT]);
const ALL_VALIDATORS: [bool; HONEST_COUNT] = [true; HONEST_COUNT];

impl VotingModel {
    fn has_rule(&self, rule: Rule) -> bool {
        rule.is_enabled(self.removed_rule)
    }

    fn get_signer_count(&self) -> usize {
        HONEST_SIGNER_COUNT - usize::from(!self.has_rule(Rule::QuorumSize))
    }

    /// E3: the epoch of release 0.1.0 has terms of one view, before the upgrade and after it.
    fn get_bounds(&self, state: &State) -> Bounds {
        let is_version_1 =
            self.has_upgrade && (!state.is_upgraded || self.has_rule(Rule::SingleViewTerms));
        Bounds {
            term_length: if is_version_1 {
                1
            } else {
                self.bounds.term_length
            },
            ..self.bounds
        }
    }

    fn list_notarized(&self, state: &State, view: u8) -> Vec<Chain> {
        let blocks = state
            .list_blocks(view)
            .filter(|(_, votes)| votes.count_signers() >= self.get_signer_count())
            .map(|(block, _)| block);
        blocks.chain((view == 0).then(Chain::default)).collect()
    }

    /// N2 at index 0.
    fn list_first_parents(&self, state: &State, view: u8) -> Vec<Parent> {
        let bounds = self.get_bounds(state);
        let is_nullified = |view| {
            !self.has_rule(Rule::NullifiedSkips)
                || (bounds.get_term_start(view)..=view)
                    .any(|lower| state.find_votes(lower, Vote::Nullify).is_some())
        };
        let mut parents = Vec::new();
        for parent_view in 0..view {
            let mut blocks = self.list_notarized(state, parent_view);
            if !self.has_rule(Rule::CompleteParent) {
                blocks.extend(state.list_blocks(parent_view).map(|(block, _)| block));
            }
            for block in blocks {
                let first_skipped = if block.is_last() || !self.has_rule(Rule::FixedTermEnd) {
                    bounds.get_next_term_start(parent_view)
                } else {
                    parent_view + 1
                };
                if (first_skipped..view).all(is_nullified) {
                    parents.push((block, ALL_VALIDATORS));
                }
            }
        }
        parents
    }

    /// N2 at a later index.
    fn list_later_parents(&self, state: &State, view: u8) -> Vec<Parent> {
        let first_view = if self.has_rule(Rule::PrecedingParent) {
            view - 1
        } else {
            1
        };
        let last_block_rule = if self.has_epoch_boundary {
            Rule::ChildlessBoundaryInTerm
        } else {
            Rule::ChildlessTermEnd
        };
        (first_view..view)
            .flat_map(|parent_view| state.list_blocks(parent_view))
            .filter(|(block, _)| !block.is_last() || !self.has_rule(last_block_rule))
            .map(|(block, votes)| {
                if votes.count_signers() < self.get_signer_count()
                    && self.has_rule(Rule::OwnParentVote)
                {
                    (block, votes.honest_signers)
                } else {
                    (block, ALL_VALIDATORS)
                }
            })
            .collect()
    }

    /// Returns the blocks of `view` with the validators that may vote to notarize them (N2, E1).
    fn list_acceptable(&self, state: &State, view: u8) -> Vec<Parent> {
        let bounds = self.get_bounds(state);
        let is_first = view == bounds.get_term_start(view);
        let parents = if is_first {
            self.list_first_parents(state, view)
        } else {
            self.list_later_parents(state, view)
        };
        let mut blocks = Vec::new();
        for (parent, voters) in parents {
            if is_first
                && self.has_epoch_boundary
                && parent.is_last()
                && self.has_rule(Rule::ChildlessBoundary)
            {
                blocks.push((parent, voters));
                continue;
            }
            // The first two payloads are interchangeable, so the second is only used after the first.
            let first_child = Vote::Notarize(parent.build_child(view, Payload::First));
            let payloads = [
                (Payload::First, true),
                (
                    Payload::Second,
                    state.find_votes(view, first_child).is_some(),
                ),
                (
                    Payload::Last,
                    self.has_epoch_boundary || view < bounds.get_term_end(view),
                ),
            ];
            for (payload, _) in payloads.into_iter().filter(|&(_, is_used)| is_used) {
                blocks.push((parent.build_child(view, payload), voters));
            }
        }
        blocks
    }

    /// Whether S2 forbids a validator both nullify(`nullified_view`) and finalize(`finalized_view`).
    /// The exception applies in either order of the votes, which permits more than the protocol.
    fn excludes_finalize(&self, state: &State, nullified_view: u8, finalized_view: u8) -> bool {
        let last_excluded = if self.has_rule(Rule::TermWideExclusion) {
            self.get_bounds(state).get_term_end(nullified_view)
        } else {
            nullified_view
        };
        let is_lifted = state.list_finalized().any(|(view, _)| {
            view >= nullified_view
                && (view < finalized_view || !self.has_rule(Rule::VoteAboveFinalization))
        });
        self.has_rule(Rule::NullifyOrFinalize)
            && (nullified_view..=last_excluded).contains(&finalized_view)
            && !is_lifted
    }

    /// Whether S1 or S2 forbids a validator to sign both.
    fn has_conflict(&self, state: &State, old: &Votes, new: &Votes) -> bool {
        old.list_signers().any(|index| new.honest_signers[index])
            && match (old.vote, new.vote) {
                (Vote::Notarize(_), Vote::Notarize(_)) | (Vote::Finalize(_), Vote::Finalize(_)) => {
                    old.view == new.view
                        && (self.has_rule(Rule::SingleVote) || old.vote == new.vote)
                }
                (Vote::Nullify, Vote::Finalize(_)) => {
                    self.excludes_finalize(state, old.view, new.view)
                }
                (Vote::Finalize(_), Vote::Nullify) => {
                    self.excludes_finalize(state, new.view, old.view)
                }
                _ => false,
            }
    }

    /// Returns the votes that can be added in `view`, before S1 and S2 are applied.
    fn list_candidates(&self, state: &State, view: u8) -> Vec<Votes> {
        let acceptable = self.list_acceptable(state, view);
        let complete = if self.has_rule(Rule::FinalizeComplete) {
            self.list_notarized(state, view)
        } else {
            acceptable.iter().map(|&(block, _)| block).collect()
        };
        let choices = acceptable
            .into_iter()
            .map(|(block, voters)| (Vote::Notarize(block), voters))
            .chain(
                complete
                    .into_iter()
                    .map(|block| (Vote::Finalize(block), ALL_VALIDATORS)),
            )
            .chain([(Vote::Nullify, ALL_VALIDATORS)]);
        let mut candidates = Vec::new();
        for (vote, voters) in choices {
            let missing_count = self.get_signer_count()
                - state.find_votes(view, vote).map_or(0, Votes::count_signers);
            let permits_optimistic_vote = matches!(vote, Vote::Notarize(block) if !block.is_last())
                && view < self.get_bounds(state).get_term_end(view);
            let signer_count = if permits_optimistic_vote {
                missing_count.min(1)
            } else {
                missing_count
            };
            let signer_sets = (1u8..1 << HONEST_COUNT)
                .filter(|bits| bits.count_ones() as usize == signer_count)
                .map(|bits| Votes {
                    view,
                    vote,
                    honest_signers: std::array::from_fn(|index| bits >> index & 1 == 1),
                });
            candidates
                .extend(signer_sets.filter(|new| new.list_signers().all(|index| voters[index])));
        }
        candidates
    }
}

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            votes: Vec::new(),
            is_upgraded: !self.has_upgrade,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((!state.is_upgraded).then_some(Action::Upgrade));
        let is_permitted = |new: &Votes| {
            !state
                .votes
                .iter()
                .any(|old| self.has_conflict(state, old, new))
        };
        actions.extend(
            (1..=self.bounds.view_count)
                .flat_map(|view| self.list_candidates(state, view))
                .filter(is_permitted)
                .map(Action::Sign),
        );
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let Action::Sign(new) = action else {
            state.is_upgraded = true;
            return Some(state);
        };
        match state
            .votes
            .binary_search_by_key(&(new.view, new.vote), |old| (old.view, old.vote))
        {
            Ok(position) => new
                .list_signers()
                .for_each(|index| state.votes[position].honest_signers[index] = true),
            Err(position) => state.votes.insert(position, new),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(AGREEMENT, |_, state| {
                state.list_finalized().all(|(_, first)| {
                    state
                        .list_finalized()
                        .all(|(_, second)| first.extends(&second) || second.extends(&first))
                })
            }),
            Property::<Self>::sometimes(
                "a finalized block bypasses a notarized one",
                |model, state| {
                    let bypassed = model.list_notarized(state, 1);
                    state
                        .list_finalized()
                        .any(|(_, block)| bypassed.iter().any(|other| !block.extends(other)))
                },
            ),
        ];
        if self.has_epoch_boundary {
            properties.extend([
                Property::<Self>::always(EPOCH_END, |_, state| {
                    state.list_finalized().all(|(_, block)| {
                        let mut ancestors = block.get_payloads().iter().rev().skip(1);
                        ancestors.all(|&payload| payload != Some(Payload::Last))
                    })
                }),
                Property::<Self>::sometimes(
                    "the last block is finalized in a later view",
                    |_, state| {
                        state
                            .list_finalized()
                            .any(|(view, block)| block.get_payloads().len() < view.into())
                    },
                ),
            ]);
        }
        properties
    }
}

impl SymmetricModel for VotingModel {
    fn find_representative(state: &State) -> State {
        find_lowest_permutation(|permutation| {
            let permute_signers = |votes: &Votes| Votes {
                honest_signers: permutation.map(|index| votes.honest_signers[index]),
                ..*votes
            };
            State {
                votes: state.votes.iter().map(permute_signers).collect(),
                is_upgraded: state.is_upgraded,
            }
        })
    }
}
