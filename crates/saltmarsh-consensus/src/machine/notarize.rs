//! Voting for proposals (N2).

use std::time::Duration;

use saltmarsh_types::{Digest, Encode, Header, ValidatorIndex, View, Vote, VoteKind};

use super::{Consensus, MAX_UNFINALIZED_DEPTH};
use crate::payloads::ReceivedProposal;
use crate::{Body, FailureCause, LeaderState, Offense, Shard};

impl Consensus {
    /// Votes in every view that has an acceptable proposal, in ascending order.
    pub(super) fn try_notarize(&mut self) {
        let (lowest_view, complete_view) =
            (self.get_lowest_open_view(), self.pacemaker.complete_view());
        let open_views =
            (lowest_view.0..=self.get_highest_voting_view(VoteKind::Notarize).0).map(View);
        for view in (complete_view < lowest_view)
            .then_some(complete_view)
            .into_iter()
            .chain(open_views)
        {
            if let Some(proposal) = self.get_leader_proposal(view) {
                self.pacemaker.record_arrival(view, proposal.received_at);
            }
            if self.may_vote(VoteKind::Notarize, view)
                && !self.may_have_forgotten_notarize_vote(view)
                && !self.try_notarize_proposal(view)
            {
                self.try_notarize_supported_block(view);
            }
        }
    }

    /// Whether a journaled nullify vote may stand for a forgotten notarize vote in `view` (R6).
    fn may_have_forgotten_notarize_vote(&self, view: View) -> bool {
        let lookahead = self.layout.lookahead();
        let last_view = View(self.layout.get_term_start(view).0 + lookahead);
        // Once a block of the term is final, nothing shows that it is the first of its epoch.
        view <= last_view
            && (lookahead > 0 || self.is_first_term_of_epoch(self.layout.get_term(view)))
            && self
                .own_votes
                .get_vote(VoteKind::Nullify, last_view)
                .is_some()
    }

    /// Returns the validator whose proposal this one accepts for `view`.
    fn find_expected_proposer(&self, view: View) -> Option<ValidatorIndex> {
        let parent = self.get_optimistic_block(view.previous());
        match parent.filter(|_| self.layout.get_index(view) > 0) {
            Some((_, parent)) => self.selector.find_proposer(parent),
            None if self.layout.get_term(view) == self.pacemaker.term() => self.leader(),
            None => self
                .selector
                .find_proposer(self.get_complete_block(view)?.1),
        }
    }

    pub(super) fn get_leader_proposal(&self, view: View) -> Option<&ReceivedProposal> {
        self.inbox
            .get_proposal(view, self.find_expected_proposer(view)?)
    }

    /// Returns whether it voted.
    fn try_notarize_proposal(&mut self, view: View) -> bool {
        let Some(sender) = self.find_expected_proposer(view) else {
            return false;
        };
        let header = self
            .inbox
            .get_proposal(view, sender)
            .filter(|proposal| {
                self.extends_parent(
                    view,
                    proposal.parent_view,
                    proposal.digest,
                    &proposal.header,
                )
            })
            .map(|proposal| proposal.header.clone());
        if !header.is_some_and(|header| self.poll_payload_limits(view, &header, false)) {
            return false;
        }
        let proposal = self
            .inbox
            .take_proposal(view, sender)
            .expect("the proposal was found");
        if let Err(offense) = self.verify_proposal(view, sender, &proposal) {
            self.suspend_peer(sender, offense);
            if Some(sender) == self.leader() {
                self.suspect_leader(FailureCause::InvalidBlock);
            }
            return false;
        }
        self.pacemaker.record_arrival(view, proposal.received_at);
        self.notarize_block(view, proposal.digest, &proposal.header, proposal.own_shard);
        true
    }

    /// Votes for a valid block with f + 1 votes. One of them is honest, and has checked its leader.
    fn try_notarize_supported_block(&mut self, view: View) {
        let supported = self.votes.list_supported_votes().find_map(|(vote, _)| {
            let is_of_view = vote.kind == VoteKind::Notarize && vote.view == view;
            let header = self
                .payloads
                .get_valid_header(&vote.digest)
                .filter(|_| is_of_view)?;
            let parent_view = self.payloads.get_header(&header.parent)?.view;
            self.extends_parent(view, parent_view, vote.digest, header)
                .then_some(vote.digest)
        });
        if let Some(digest) = supported
            && let Some(block) = self.payloads.get_block(&digest)
            && self.poll_payload_limits(view, &block.header, self.is_overdue(view))
        {
            let dispersal = self.payloads.coder().encode_payload(&block.payload);
            self.counters.recovered_proposals += 1;
            self.notarize_block(
                view,
                digest,
                &block.header,
                dispersal.get_shard(self.config.own_index),
            );
        }
    }

    fn notarize_block(
        &mut self,
        view: View,
        digest: Digest,
        header: &Header,
        own_shard: Option<Shard>,
    ) {
        let arrived_at = self
            .pacemaker
            .get_arrival_time(view)
            .unwrap_or(self.clock.now());
        self.record_vote_lateness(view, arrived_at);
        let round_trip = self
            .leader()
            .and_then(|leader| self.peers.get_round_trip(leader));
        self.record_voted_block(view, header, arrived_at, round_trip.unwrap_or_default() / 2);
        for peer in self
            .subscriptions
            .list_header_subscribers(self.layout.get_term(view))
        {
            self.send_to_peer(peer, Body::Header(Box::new(header.clone())));
        }
        self.broadcast_vote(Vote::notarize(self.epoch(), view, digest), own_shard);
        self.payloads.offer_header(&self.inbox, digest, header);
    }

    /// Records this validator's vote for a block that arrived `leader_delay` after it was proposed.
    pub(super) fn record_voted_block(
        &mut self,
        view: View,
        header: &Header,
        arrived_at: Duration,
        leader_delay: Duration,
    ) {
        let proposed_at = arrived_at.saturating_sub(leader_delay);
        if view > self.pacemaker.complete_view() {
            let payload_bytes = header.payload_size as usize;
            self.window
                .record_block(view, payload_bytes, proposed_at, self.is_leader());
        }
        self.rate_cap.record_block(header, arrived_at);
        self.vote_times.record_vote(view, arrived_at);
    }

    /// Returns the block that a proposal for `view` with `parent_view` must extend.
    fn get_parent(&self, view: View, parent_view: View) -> Option<(Digest, &Header)> {
        if self.layout.get_index(view) == 0 {
            return self.get_extendable_block(parent_view, self.layout.get_term(view));
        }
        self.get_optimistic_block(parent_view)
            .filter(|(_, parent)| {
                parent_view.next() == view && !self.selector.is_last_of_term(parent)
            })
    }

    /// Whether the parent, height and timestamp of the block `digest` allow a vote in `view` now.
    fn extends_parent(
        &self,
        view: View,
        parent_view: View,
        digest: Digest,
        header: &Header,
    ) -> bool {
        let Some((parent_digest, parent)) = self.get_parent(view, parent_view) else {
            return false;
        };
        if self.is_last_of_epoch(parent) {
            return digest == parent_digest;
        }
        let max_clock_skew_ms = self.config.validators.parameters().max_clock_skew_ms;
        let latest_timestamp_ms = self
            .get_corrected_time_ms()
            .saturating_add(max_clock_skew_ms);
        (header.epoch, header.view) == (self.epoch(), view)
            && header.parent == parent_digest
            && header.height == parent.height.next()
            && header.timestamp_ms <= latest_timestamp_ms.max(parent.timestamp_ms)
            && (header.payload_size == 0
                || header.height.0 <= self.finalized().height.0 + MAX_UNFINALIZED_DEPTH)
    }

    /// Whether the block of `view` has exceeded the finalization timeout.
    pub(super) fn is_overdue(&self, view: View) -> bool {
        let timeout = self.get_timeouts().get_finalization_timeout();
        let arrived_at = self.pacemaker.get_arrival_time(view);
        arrived_at.is_some_and(|time| self.clock.now() >= time + timeout)
    }

    /// Whether the payload limits of L6 allow a vote now. The window does not defer a block that `is_awaited`:
    /// an honest validator has admitted it, and waits for this vote (L7).
    fn poll_payload_limits(&mut self, view: View, header: &Header, is_awaited: bool) -> bool {
        let is_exempt_from_window = is_awaited
            || header.is_epoch_boundary()
            || self.pacemaker.view_timeout.backoff.is_raised();
        header.view != view
            || (self.clock.poll_timer(self.rate_cap.get_vote_time(header))
                && (is_exempt_from_window
                    || self.window.admits_payload(header.payload_size as usize)))
    }

    /// Checks what no honest sender gets wrong, in a proposal that extends its parent.
    fn verify_proposal(
        &mut self,
        view: View,
        sender: ValidatorIndex,
        proposal: &ReceivedProposal,
    ) -> Result<(), Offense> {
        let header = &proposal.header;
        let (_, parent) = self
            .get_parent(view, proposal.parent_view)
            .expect("the parent was checked");
        let state = LeaderState {
            is_last: LeaderState::is_marked_last(&header.leader_state),
            ..self
                .selector
                .derive_state(parent, self.layout.get_term(view), sender)
        };
        if header.view == view && header.leader_state != self.encode_leader_state(&state) {
            return Err(Offense::MalformedMessage);
        }
        let coder = self.payloads.coder();
        if proposal
            .own_shard
            .iter()
            .any(|shard| !coder.verify_shard(header, shard))
        {
            return Err(Offense::InvalidShard);
        }
        let vote = Vote::notarize(self.epoch(), view, proposal.digest);
        self.votes
            .verify_stored_vote(&vote, sender)
            .then_some(())
            .ok_or(Offense::InvalidSignature)
    }

    /// Returns the `leader_state` of a header, which is empty in protocol version 1.
    pub(super) fn encode_leader_state(&self, state: &LeaderState) -> bytes::Bytes {
        if self.layout.has_stable_leaders() {
            state.to_bytes().into()
        } else {
            bytes::Bytes::new()
        }
    }
}
