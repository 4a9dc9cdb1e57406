//! `withhold_votes` and `withhold_shards`, and what every faulty validator withholds.

use saltmarsh_consensus::{Body, Consensus};
use saltmarsh_node::HookContext;
use saltmarsh_types::{ValidatorId, VoteKind};

use super::Adversary;
use crate::workload::Behavior;

impl Adversary {
    pub(super) fn has_faulty_leader(&self, consensus: &Consensus) -> bool {
        let leader = consensus.get_leadership().leader;
        leader.is_some_and(|leader| self.faults.accomplices.contains(&leader.as_usize()))
    }

    /// Whether `body` would help to end the term of a faulty leader.
    pub(super) fn nullifies_accomplice(&self, consensus: &Consensus, body: &Body) -> bool {
        let leadership = consensus.get_leadership();
        self.has_faulty_leader(consensus)
            && matches!(body, Body::Vote(message)
                if message.signed.vote.kind == VoteKind::Nullify
                    && consensus.layout().get_term(message.signed.vote.view) == leadership.term)
    }

    /// Returns whether to drop `body`, so that honest validators need each other's every vote, and
    /// most of them must decode a block before they can vote for it.
    pub(super) fn withhold_votes(
        &mut self,
        context: &HookContext<'_>,
        peer: ValidatorId,
        body: &Body,
    ) -> bool {
        let is_withheld = match body {
            Body::Proposal(_) => !self.is_in_bare_quorum(context, peer),
            Body::Vote(_) | Body::Signatures(_) | Body::Shards { .. } | Body::Header(_) => {
                !self.is_accomplice(peer)
            }
            _ => false,
        };
        is_withheld
            && (self.take_action(Behavior::WithholdVotes)
                || self.take_action(self.get_flood_behavior()))
    }

    /// Removes the own shard from `body`, and returns whether to drop all of it.
    ///
    /// With f accomplices, only f + 1 honest validators get a shard of an own block. Decoding it
    /// takes every one of those shards.
    pub(super) fn withhold_shards(
        &mut self,
        context: &HookContext<'_>,
        peer: ValidatorId,
        body: &mut Body,
    ) -> bool {
        if !self.has_behavior(Behavior::WithholdShards) || self.is_accomplice(peer) {
            return false;
        }
        let (own_shard, should_drop) = match body {
            Body::Proposal(proposal) => (
                proposal.leader_vote.shard.take(),
                !self.is_in_bare_quorum(context, peer),
            ),
            Body::Vote(vote) => (vote.shard.take(), false),
            Body::Shards { .. } | Body::Header(_) => (None, true),
            _ => (None, false),
        };
        self.count_actions(
            Behavior::WithholdShards,
            (own_shard.is_some() || should_drop).into(),
        );
        should_drop
    }

    fn is_accomplice(&self, peer: ValidatorId) -> bool {
        self.faults.accomplices.contains(&(peer.0 as usize))
    }

    /// Whether `peer` is an accomplice, or one of the most distant validators that complete a quorum.
    fn is_in_bare_quorum(&self, context: &HookContext<'_>, peer: ValidatorId) -> bool {
        let quorum = context.validator.validators().quorum();
        let peers = self.peers_by_distance.iter();
        self.is_accomplice(peer)
            || peers
                .map(|peer| ValidatorId(peer.0))
                .filter(|&peer| !self.is_accomplice(peer))
                .take(quorum.saturating_sub(self.faults.accomplices.len()))
                .any(|recipient| recipient == peer)
    }
}
