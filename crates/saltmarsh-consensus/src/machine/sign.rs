//! The only place where this validator signs a vote (S1 to S3).

use saltmarsh_types::{View, Vote, VoteKind};

use super::Consensus;
use crate::{Body, Record, Shard, VoteMessage};

impl Consensus {
    pub(super) fn may_vote(&self, kind: VoteKind, view: View) -> bool {
        view > self.certificates.finalization_view()
            && view <= self.get_highest_voting_view(kind)
            && self.own_votes.permits_vote(kind, view)
            && self.recovery.permits_vote(view, self.finalized().view)
            && !(kind == VoteKind::Finalize && self.may_have_discarded_nullify_vote(view))
    }

    /// Whether catch-up has made a block of the term of `view` final without a finalization (S2).
    /// That discards the votes up to the block, although its term may have a nullification.
    fn may_have_discarded_nullify_vote(&self, view: View) -> bool {
        let final_view = self.finalized().view;
        self.layout.get_term(view) == self.layout.get_term(final_view)
            && self
                .certificates
                .get_certificate(VoteKind::Finalize, final_view)
                .is_none()
    }

    /// Signs and journals `vote`, for which [`Self::may_vote`] holds.
    pub(super) fn sign_vote(&mut self, vote: Vote, shard: Option<Shard>) -> VoteMessage {
        assert!(
            self.may_vote(vote.kind, vote.view),
            "{vote:?} violates a voting rule"
        );
        let config = &self.config;
        let signed = vote.sign(
            config.validators.network_id(),
            config.own_index,
            &config.secret_key,
        );
        let message = VoteMessage { signed, shard };
        self.counters.signed_votes += 1;
        self.output.records.push(Record::Vote(message.clone()));
        self.store_own_vote(message.clone());
        message
    }

    pub(super) fn broadcast_vote(&mut self, vote: Vote, shard: Option<Shard>) {
        if let Some(shard) = &shard {
            let lowest_view = View(self.view().0.saturating_sub(self.layout.lookahead()));
            self.subscriptions
                .advance_warm_up(shard.data.len(), |peer| {
                    let status = self.peers.get_status(peer);
                    status.is_some_and(|status| status.can_lead && status.view >= lowest_view)
                });
        }
        let message = self.sign_vote(vote, shard);
        let own_index = self.config.own_index;
        let mut peers = self
            .config
            .validators
            .list_indexes()
            .filter(|&peer| peer != own_index);
        if message.shard.is_none() || peers.all(|peer| self.subscriptions.is_subscriber(peer)) {
            return self.send_to_all(Body::Vote(message));
        }
        self.send_vote_to_each_peer(&message);
    }

    pub(super) fn send_vote_to_each_peer(&mut self, message: &VoteMessage) {
        for peer in self.config.validators.list_indexes() {
            if peer != self.config.own_index {
                self.send_to_peer(peer, self.build_vote_body(message, peer));
            }
        }
        self.record_broadcast();
    }

    pub(super) fn store_own_vote(&mut self, message: VoteMessage) {
        let vote = message.signed.vote;
        if vote.kind == VoteKind::Notarize {
            self.payloads
                .add_candidate(&self.inbox, vote.digest, vote.view, false);
        }
        self.votes.record_latest_vote(&message.signed);
        self.peers
            .record_vote(self.clock.now(), &message.signed, vote.view);
        self.store_vote(message.clone(), true);
        self.own_votes.insert_vote(message);
    }

    /// Votes to finalize every complete view (N4). Repair can complete a higher view first, and without
    /// a spare vote, a view that one validator skips never gets a finalization.
    ///
    /// A term that is to be abandoned gets no such vote, although a finalization may have lifted S2.
    /// Its leader could otherwise stay ahead of the nullify votes by staggering the finalizations.
    pub(super) fn finalize_complete_views(&mut self) {
        let votes: Vec<_> = self
            .certificates
            .list_notarizations(self.certificates.finalization_view().next())
            .map(|certificate| certificate.vote.view)
            .filter(|&view| self.may_vote(VoteKind::Finalize, view))
            .filter(|&view| {
                view < self.layout.get_term_start(self.view())
                    || self.find_cause_to_abandon().is_none()
            })
            .filter_map(|view| {
                Some(Vote::finalize(
                    self.epoch(),
                    view,
                    self.get_complete_block(view)?.0,
                ))
            })
            .collect();
        for vote in votes {
            self.broadcast_vote(vote, None);
        }
    }
}
