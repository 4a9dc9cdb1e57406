//! Safety of the voting rules (V2, V4, V5, S1, S2, E1) when every leader equivocates.
//!
//! The model permits more than the protocol: a validator knows every certificate that exists, and
//! votes in any view at any time. No condition for a vote then becomes false through another
//! validator's action, so each vote can be delayed until its certificate forms, and a vote outside
//! every certificate can be omitted. One action therefore signs a whole certificate.

use stateright::{Model, Property};

use crate::checker::Permutation;
use crate::{AGREEMENT, EPOCH_END, HONEST_COUNT, HONEST_SIGNER_COUNT, Rule, SymmetricModel};

const MAX_VIEW_COUNT: usize = 6;
const PAYLOADS: [u8; 2] = [1, 2];
/// The payload that ends the epoch, if the model has an epoch boundary.
const BOUNDARY_PAYLOAD: u8 = 2;

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct VotingModel {
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=MAX_VIEW_COUNT as i64))]
    pub view_count: u8,
    /// One of the two payloads of each view changes the validator set.
    #[arg(long)]
    pub has_epoch_boundary: bool,
    #[arg(long)]
    pub removed_rule: Option<Rule>,
}

/// A block with its ancestors: the payload proposed in each view from 1, or 0 for no block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chain([u8; MAX_VIEW_COUNT]);

impl Chain {
    fn get_payloads(&self) -> &[u8] {
        let last_index = self.0.iter().rposition(|&payload| payload != 0);
        &self.0[..last_index.map_or(0, |index| index + 1)]
    }

    fn list_children(self, view: u8) -> [Self; 2] {
        PAYLOADS.map(|payload| {
            let mut child = self;
            child.0[usize::from(view) - 1] = payload;
            child
        })
    }

    fn extends(&self, ancestor: &Self) -> bool {
        self.0.starts_with(ancestor.get_payloads())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Vote {
    Notarize(Chain),
    Nullify,
    Finalize(Chain),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate {
    view: u8,
    vote: Vote,
    honest_signers: [bool; HONEST_COUNT],
}

fn list_notarized(certificates: &[Certificate], view: u8) -> Vec<Chain> {
    if view == 0 {
        return vec![Chain::default()];
    }
    let blocks = certificates
        .iter()
        .filter_map(|certificate| match certificate.vote {
            Vote::Notarize(block) if certificate.view == view => Some(block),
            _ => None,
        });
    blocks.collect()
}

fn list_finalized(certificates: &[Certificate]) -> impl Iterator<Item = (u8, Chain)> {
    certificates
        .iter()
        .filter_map(|certificate| match certificate.vote {
            Vote::Finalize(block) => Some((certificate.view, block)),
            _ => None,
        })
}

fn has_certificate(certificates: &[Certificate], view: u8, vote: Vote) -> bool {
    certificates
        .iter()
        .any(|certificate| (certificate.view, certificate.vote) == (view, vote))
}

impl VotingModel {
    fn has_rule(&self, rule: Rule) -> bool {
        rule.is_enabled(self.removed_rule)
    }

    /// Returns the blocks that an honest validator can vote to notarize in `view` (V2, E1).
    fn list_acceptable(&self, certificates: &[Certificate], view: u8) -> Vec<Chain> {
        let mut blocks = Vec::new();
        for parent_view in (0..view).rev() {
            let mut parents = list_notarized(certificates, parent_view);
            if !self.has_rule(Rule::CompleteParent) {
                parents.extend(self.list_acceptable(certificates, parent_view));
            }
            for parent in parents {
                let is_boundary = self.has_epoch_boundary
                    && parent.get_payloads().last() == Some(&BOUNDARY_PAYLOAD);
                if is_boundary && self.has_rule(Rule::ChildlessBoundary) {
                    blocks.push(parent);
                } else {
                    blocks.extend(parent.list_children(view));
                }
            }
            if self.has_rule(Rule::NullifiedSkips)
                && !has_certificate(certificates, parent_view, Vote::Nullify)
            {
                break;
            }
        }
        blocks
    }

    /// Whether S1 or S2 forbids a validator to sign both certificates.
    fn has_conflict(&self, first: &Certificate, second: &Certificate) -> bool {
        let are_exclusive = match (first.vote, second.vote) {
            (Vote::Notarize(_), Vote::Notarize(_)) | (Vote::Finalize(_), Vote::Finalize(_)) => {
                self.has_rule(Rule::SingleVote)
            }
            (Vote::Nullify, Vote::Finalize(_)) | (Vote::Finalize(_), Vote::Nullify) => {
                self.has_rule(Rule::NullifyOrFinalize)
            }
            _ => false,
        };
        are_exclusive
            && first.view == second.view
            && (0..HONEST_COUNT)
                .any(|index| first.honest_signers[index] && second.honest_signers[index])
    }

    fn list_signer_sets(&self) -> impl Iterator<Item = [bool; HONEST_COUNT]> {
        let signer_count = HONEST_SIGNER_COUNT - usize::from(!self.has_rule(Rule::QuorumSize));
        (0u8..1 << HONEST_COUNT)
            .filter(move |bits| bits.count_ones() as usize == signer_count)
            .map(|bits| std::array::from_fn(|index| bits >> index & 1 == 1))
    }
}

impl Model for VotingModel {
    /// The certificates that exist, in ascending order.
    type State = Vec<Certificate>;
    type Action = Certificate;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Vec::new()]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Certificate>) {
        for view in 1..=self.view_count {
            let acceptable = self.list_acceptable(state, view);
            let complete = if self.has_rule(Rule::FinalizeComplete) {
                list_notarized(state, view)
            } else {
                acceptable.clone()
            };
            let votes = acceptable
                .into_iter()
                .map(Vote::Notarize)
                .chain(complete.into_iter().map(Vote::Finalize))
                .chain([Vote::Nullify]);
            for vote in votes.filter(|&vote| !has_certificate(state, view, vote)) {
                let certificates = self.list_signer_sets().map(|honest_signers| Certificate {
                    view,
                    vote,
                    honest_signers,
                });
                actions.extend(
                    certificates.filter(|new| !state.iter().any(|old| self.has_conflict(old, new))),
                );
            }
        }
    }

    fn next_state(&self, state: &Self::State, certificate: Certificate) -> Option<Self::State> {
        let (lower, higher) = state.split_at(state.partition_point(|other| *other < certificate));
        Some([lower, &[certificate], higher].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(AGREEMENT, |_, state| {
                list_finalized(state).all(|(_, first)| {
                    list_finalized(state)
                        .all(|(_, second)| first.extends(&second) || second.extends(&first))
                })
            }),
            Property::<Self>::sometimes(
                "a finalized block bypasses a notarized one",
                |_, state| {
                    let bypassed = list_notarized(state, 1);
                    list_finalized(state)
                        .any(|(_, block)| bypassed.iter().any(|other| !block.extends(other)))
                },
            ),
        ];
        if self.has_epoch_boundary {
            properties.extend([
                Property::<Self>::always(EPOCH_END, |_, state| {
                    list_finalized(state).all(|(_, block)| {
                        block
                            .get_payloads()
                            .iter()
                            .rev()
                            .skip(1)
                            .all(|&payload| payload != BOUNDARY_PAYLOAD)
                    })
                }),
                Property::<Self>::sometimes(
                    "the last block is finalized in a later view",
                    |_, state| {
                        list_finalized(state)
                            .any(|(view, block)| block.get_payloads().len() < view.into())
                    },
                ),
            ]);
        }
        properties
    }
}

impl SymmetricModel for VotingModel {
    fn permute_validators(state: &Self::State, permutation: Permutation) -> Self::State {
        let permute_signers = |certificate: &Certificate| Certificate {
            honest_signers: permutation.map(|index| certificate.honest_signers[index]),
            ..*certificate
        };
        state.iter().map(permute_signers).collect()
    }
}
