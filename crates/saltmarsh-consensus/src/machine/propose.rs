//! Proposing a block (V1), and its pacing (L2).

use std::time::Duration;

use saltmarsh_types::{Digest, Header, ValidatorIndex, View, Vote, VoteKind};

use super::{Consensus, MAX_UNFINALIZED_DEPTH};
use crate::round::StoredProposal;
use crate::{Application, Body, BuildRequest, Proposal, Recipient, VoteMessage};

/// A leader stays below the voters' limit, because their finalized height may be lower than its own.
const MAX_PROPOSED_DEPTH: u64 = MAX_UNFINALIZED_DEPTH - 2;
/// The leader's own shard doubles every proposal, so a larger one follows in a separate message.
const MAX_ATTACHED_SHARD_BYTES: usize = 4096;

impl Consensus {
    /// Returns when the next block is due if it is not full.
    pub(super) fn get_proposal_time(&self) -> Duration {
        self.last_proposed_at + self.block_interval()
    }

    /// Converts the timestamp of `header` to monotonic time, so that the network delay is not added
    /// to the interval. A wrong clock shortens the interval or adds that delay, and no more.
    pub(super) fn estimate_proposal_time(&self, header: &Header) -> Duration {
        let age = Duration::from_millis(self.now.unix_ms.saturating_sub(header.timestamp_ms));
        self.now
            .monotonic
            .saturating_sub(age.min(self.block_interval()))
    }

    pub(super) fn try_propose(&mut self, application: &mut dyn Application) {
        let (view, own_index, parent_view) = (self.view, self.config.own_index, self.complete_view);
        let is_leader = self.schedule.get_leader(view) == own_index;
        let may_propose = (is_leader || self.should_substitute())
            && self.may_vote(VoteKind::Notarize, view)
            && !self.has_voted(VoteKind::Nullify, view)
            && self.list_unproven_skips(parent_view).next().is_none();
        let Some((parent_digest, parent)) =
            self.get_complete_block(parent_view).filter(|_| may_propose)
        else {
            return;
        };
        let parent = parent.clone();
        if !is_leader {
            // It is the leader's, so this validator lacks the other validators' shards.
            self.take_early_proposal();
        }

        let extends_parent = |early: &StoredProposal| early.header.parent == parent_digest;
        let proposal = if self.get_early_proposal(view).is_some_and(extends_parent) {
            self.take_early_proposal()
        } else if !self.poll_withdrawal() {
            None
        } else if self.is_last_of_epoch(&parent) {
            // E1: its finalization usually arrives first and ends the epoch.
            let due_at = self.view_entered_at + self.timing.get_timeout() / 2;
            self.poll_timer(due_at.max(self.get_proposal_time()))
                .then(|| self.wrap_own_header(parent, parent_view))
        } else if self.poll_timer(self.get_proposal_time())
            || (!self.requires_empty_child(&parent) && application.has_full_block(&parent_digest))
        {
            self.build_proposal(application, view, parent_view, parent_digest, &parent)
        } else {
            None
        };
        let Some(proposal) = proposal else { return };
        self.counters.replaced_early_proposals += u64::from(self.take_early_proposal().is_some());
        self.counters.substitute_proposals += u64::from(!is_leader);

        let leader_vote = self.sign_vote(
            Vote::notarize(self.epoch(), view, proposal.digest),
            proposal.own_shard.clone(),
        );
        self.inboxes.entry(view).or_default().proposal = Some(proposal);
        self.send_proposals(view, leader_vote);
    }

    fn send_proposals(&mut self, view: View, vote_with_shard: VoteMessage) {
        let mut leader_vote = vote_with_shard.clone();
        let deferred_shard = leader_vote
            .shard
            .take_if(|shard| shard.data.len() > MAX_ATTACHED_SHARD_BYTES);
        let own_index = self.config.own_index;
        for peer in self
            .config
            .validators
            .list_indexes()
            .filter(|&peer| peer != own_index)
        {
            self.send_to_peer(peer, self.build_vote_body(view, &leader_vote, peer));
        }
        if deferred_shard.is_some() {
            self.outbox
                .push((Recipient::All, Body::Vote(vote_with_shard)));
        }
        self.record_broadcast();
    }

    pub(super) fn requires_empty_child(&self, parent: &Header) -> bool {
        parent.height.0 >= self.finalized.height.0 + MAX_PROPOSED_DEPTH
    }

    /// Builds the child of `parent` for `view`, and hands it to the next leader if O1 applies.
    pub(super) fn build_proposal(
        &mut self,
        application: &mut dyn Application,
        view: View,
        parent_view: View,
        parent_digest: Digest,
        parent: &Header,
    ) -> Option<StoredProposal> {
        // L5: the parent's timestamp is accepted whatever the clocks show.
        let clock_ms = if self.timing.requires_parent_timestamp() {
            0
        } else {
            self.now.unix_ms
        };
        let mut block = application.build_block(BuildRequest {
            parent: parent_digest,
            view,
            timestamp_ms: clock_ms.max(parent.timestamp_ms),
            must_be_empty: self.requires_empty_child(parent),
        })?;
        let dispersal = self.coder.encode_payload(&block.payload);
        block.header.shard_root = dispersal.root();
        let mut proposal = self.wrap_own_header(block.header.clone(), parent_view);
        self.send_handoff(proposal.digest, &block);
        proposal.own_shard = dispersal.get_shard(self.config.own_index);
        proposal.own_payload = Some((block.payload, dispersal));
        Some(proposal)
    }

    /// Returns a proposal of `header` without shards.
    fn wrap_own_header(&self, header: Header, parent_view: View) -> StoredProposal {
        StoredProposal {
            proposer: self.config.own_index,
            digest: header.compute_digest(),
            header,
            parent_view,
            own_shard: None,
            received_at: self.now.monotonic,
            proposed_at: self.now.monotonic,
            own_payload: None,
        }
    }

    /// Returns the message that carries an own vote of `view` to `peer`: a proposer's notarize vote
    /// travels in its proposal.
    pub(super) fn build_vote_body(
        &self,
        view: View,
        message: &VoteMessage,
        peer: ValidatorIndex,
    ) -> Body {
        let own_proposal = self.get_proposal(view).filter(|proposal| {
            message.signed.vote.kind == VoteKind::Notarize
                && proposal.proposer == self.config.own_index
        });
        match own_proposal {
            Some(proposal) => Body::Proposal(Box::new(Proposal {
                leader_vote: message.clone(),
                header: proposal.header.clone(),
                parent_view: proposal.parent_view,
                recipient_shard: proposal.get_shard(peer),
            })),
            None => Body::Vote(message.clone()),
        }
    }
}
