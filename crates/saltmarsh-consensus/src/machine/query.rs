//! Both sides of the recovery query (R2 to R5), and the detection of a duplicate process (R7).

use saltmarsh_types::{Certificate, SignedVote, ValidatorIndex, VoteKind};

use super::Consensus;
use crate::{Body, Offense, Status, VoteHistory};

impl Consensus {
    /// Returns what is known about earlier votes. Clients are served only while it is `Complete`.
    ///
    /// The caller makes `Lost` durable before the records of the step that reported it, and passes
    /// the value to the next epoch.
    pub fn get_vote_history(&self) -> VoteHistory {
        self.recovery.get_vote_history(self.finalized().view)
    }

    /// Whether this validator may vote in the current view.
    pub fn is_voting(&self) -> bool {
        self.recovery
            .permits_vote(self.view(), self.finalized().view)
    }

    /// Returns the query for `peer`, if its answer is still needed.
    pub(super) fn build_recovery_request(&self, peer: ValidatorIndex) -> Option<Body> {
        let peer_view = self.peers.get_status(peer)?.view;
        self.recovery
            .needs_answer(peer, peer_view, self.view())
            .then_some(Body::RecoveryRequest {
                nonce: self.config.recovery_nonce,
            })
    }

    /// Ends the query once enough answers count, and repeats it until then (R3, R4).
    pub(super) fn advance_recovery(&mut self) {
        let (view, finalized) = (self.view(), self.finalized());
        let follows_finalized = self.selector.get_next_view(finalized.view, finalized) == view;
        let highest_final_view = if follows_finalized {
            finalized.view
        } else {
            view.previous()
        };
        if self.recovery.try_end_query(
            view,
            highest_final_view,
            self.certificates.finalization_view(),
        ) {
            self.pacemaker.restart_timers(self.clock.now());
        } else if self.recovery.poll_query_timer(&mut self.clock) {
            let requests: Vec<_> = self
                .peers
                .list_statuses()
                .filter_map(|(peer, _)| Some((peer, self.build_recovery_request(peer)?)))
                .collect();
            for (peer, body) in requests {
                self.send_to_peer(peer, body);
            }
        }
    }

    pub(super) fn handle_recovery_response(
        &mut self,
        sender: ValidatorIndex,
        status: Status,
        nonce: u128,
        views_ahead: u8,
        latest_votes: Vec<SignedVote>,
    ) -> Result<(), Offense> {
        if nonce != self.config.recovery_nonce
            || !self.recovery.needs_answer(sender, status.view, self.view())
        {
            return Ok(());
        }
        self.recovery.record_answer(sender, status, views_ahead);
        if let Some(signed) = latest_votes
            .into_iter()
            .find(|signed| self.recovery.reveals_rollback(&signed.vote))
        {
            if signed.signer != self.config.own_index || signed.vote.epoch != self.epoch() {
                return Err(Offense::MalformedMessage);
            }
            self.votes.verify_vote(&signed)?;
            self.recovery.mark_lost();
        }
        Ok(())
    }

    /// Answers a query, unless this validator may have forgotten a higher view than its own (R5).
    pub(super) fn send_recovery_response(&mut self, peer: ValidatorIndex, nonce: u128) {
        if (self.recovery.is_lost() && !self.is_voting()) || !self.admit_request(peer) {
            return;
        }
        // A notarize vote may be of a higher view than votes that were signed after it.
        let latest_votes = VoteKind::ALL
            .into_iter()
            .filter_map(|kind| {
                let direct_vote = self.votes.get_latest_vote(peer, kind).cloned();
                [self.certificates.find_latest_vote(peer, kind), direct_vote]
                    .into_iter()
                    .flatten()
                    .max_by_key(|signed| signed.vote.view)
            })
            .collect();
        let own_votes = VoteKind::ALL
            .into_iter()
            .flat_map(|kind| self.own_votes.list_votes(kind, self.view()));
        let views_ahead = own_votes
            .map(|message| message.signed.vote.view.0 - self.view().0)
            .max();
        let views_ahead = views_ahead.unwrap_or(0).try_into().unwrap_or(u8::MAX);
        self.send_response(
            peer,
            Body::RecoveryResponse {
                nonce,
                views_ahead,
                latest_votes,
            },
        );
    }

    /// Reports a signature of this validator in a needed `certificate` that it did not make (R7).
    pub(super) fn detect_foreign_vote(&mut self, certificate: &Certificate) {
        let vote = certificate.vote;
        let own_vote = self.own_votes.get_vote(vote.kind, vote.view);
        if certificate.signers.contains(self.config.own_index)
            && own_vote.is_none_or(|message| message.signed.vote != vote)
            && self.recovery.excludes_earlier_votes(vote.view)
        {
            self.output.effects.foreign_vote = Some(vote);
        }
    }
}
