//! Admission of peers' messages (C6), and the response to offenses (C7).

use bytes::Bytes;
use saltmarsh_types::{Certificate, Header, ValidatorIndex, View, Vote, VoteKind};

use super::Consensus;
use crate::payloads::ReceivedProposal;
use crate::{Body, Message, Now, Offense, Proposal, Shard, Suspension, VoteMessage};

impl Consensus {
    /// Reports a new connection to `peer`.
    pub fn handle_connected(&mut self, peer: ValidatorIndex) {
        self.handle_disconnected(peer);
        self.peers.set_lottery_state_term(peer, None);
        self.send_to_peer(peer, Body::Status);
    }

    pub fn handle_disconnected(&mut self, peer: ValidatorIndex) {
        self.peers.clear_status(peer);
        self.subscriptions.reset_peer(peer);
    }

    /// Handles a message from the authenticated connection of `sender`, a member of the set.
    pub fn handle_message(&mut self, now: Now, sender: ValidatorIndex, message: Message) {
        self.clock.set_time(now);
        if sender == self.config.own_index || self.peers.is_suspended(now.monotonic, sender) {
            return;
        }
        if message.status.epoch != self.epoch() {
            return self.handle_disconnected(sender);
        }
        self.handle_status(sender, message.status);
        let result = match message.body {
            Body::Status => Ok(()),
            Body::Proposal(proposal) => self.handle_proposal(sender, *proposal),
            Body::Vote(message) => self.handle_vote(sender, message),
            Body::Header(header) => return self.handle_header(sender, *header),
            Body::LotteryEntry(entry) => return self.lottery.insert_entry(sender, entry),
            Body::Commitments(commitments) => {
                let term = self.pacemaker.term();
                self.commitments
                    .handle_commitments(now.monotonic, term, sender, &commitments)
            }
            Body::LotteryRequest => return self.send_lottery_state(sender),
            Body::ShardSubscription(is_subscribed) => {
                if self.subscriptions.record_request(sender, is_subscribed) {
                    // It asks for the shards of blocks that it expects.
                    self.retransmit_on_demand(sender, &message.status, usize::MAX);
                }
                Ok(())
            }
            Body::CertificateRequest { vote, held_signers } => {
                return self.send_signatures(sender, vote, &held_signers);
            }
            Body::BlockRequest {
                digest,
                held_shards,
            } => {
                return self.send_shards(sender, &digest, &held_shards);
            }
            Body::RecoveryRequest { nonce } => return self.send_recovery_response(sender, nonce),
            Body::Signatures(signatures) => {
                self.handle_response(sender, |consensus| consensus.handle_signatures(&signatures))
            }
            Body::Shards { header, shards } => self.handle_response(sender, |consensus| {
                consensus
                    .payloads
                    .add_response(&consensus.inbox, &header, &shards)
            }),
            Body::RecoveryResponse {
                nonce,
                views_ahead,
                latest_votes,
            } => self.handle_recovery_response(
                sender,
                message.status,
                nonce,
                views_ahead,
                latest_votes,
            ),
        };
        if let Err(offense) = result {
            self.suspend_peer(sender, offense);
        }
    }

    /// Reports bytes from `sender` that do not decode.
    pub fn handle_malformed_message(&mut self, now: Now, sender: ValidatorIndex) {
        self.clock.set_time(now);
        self.suspend_peer(sender, Offense::MalformedMessage);
    }

    pub(super) fn suspend_peer(&mut self, peer: ValidatorIndex, offense: Offense) {
        if !self.peers.is_suspended(self.clock.now(), peer) {
            let duration = self.peers.start_suspension(self.clock.now(), peer);
            self.output.effects.suspensions.push(Suspension {
                peer,
                offense,
                duration,
            });
        }
    }

    /// Runs `handle`, which returns whether the response was useful, if a request is unanswered.
    fn handle_response(
        &mut self,
        sender: ValidatorIndex,
        handle: impl FnOnce(&mut Self) -> Result<bool, Offense>,
    ) -> Result<(), Offense> {
        if self.requests.admit_response(sender)? && handle(self)? {
            self.requests.record_useful_response(sender);
        }
        Ok(())
    }

    /// Completes a certificate with the signatures of `response`. Returns whether it did.
    fn handle_signatures(&mut self, response: &Certificate) -> Result<bool, Offense> {
        let (vote, validators) = (response.vote, &self.config.validators);
        let is_well_formed = vote.epoch == validators.epoch()
            && response.scheme == validators.scheme()
            && response
                .signers
                .iter()
                .all(|signer| validators.get_member(signer).is_some());
        if !is_well_formed {
            return Err(Offense::MalformedMessage);
        }
        if !self.certificates.needs_certificate(vote.kind, vote.view) {
            return Ok(false);
        }
        let Some(certificate) = self.votes.complete_certificate(response)? else {
            return Ok(false);
        };
        self.detect_foreign_vote(&certificate);
        self.add_certificate(certificate);
        Ok(true)
    }

    fn accepts_view(&self, view: View) -> bool {
        view > self.finalized().view && self.pacemaker.is_in_window(view)
    }

    /// A peer that has finalized more views can nullify only one view, however far the notarizations
    /// have gone beyond it (N5).
    fn accepts_vote(&self, vote: &Vote) -> bool {
        self.accepts_view(vote.view)
            || (vote.kind == VoteKind::Nullify
                && (self.get_lowest_open_view()..=self.view()).contains(&vote.view))
    }

    fn is_oversized(&mut self, shard: &Shard) -> bool {
        shard.data.len()
            > self
                .payloads
                .coder()
                .get_shard_size(self.config.validators.get_max_block_bytes())
    }

    fn handle_vote(
        &mut self,
        sender: ValidatorIndex,
        mut message: VoteMessage,
    ) -> Result<(), Offense> {
        let vote = message.signed.vote;
        let is_well_formed = message.signed.signer == sender
            && vote.epoch == self.epoch()
            && message.signed.signature.len() == self.config.validators.scheme().signature_size()
            && message.shard.as_ref().is_none_or(|shard| {
                vote.kind == VoteKind::Notarize
                    && shard.index == sender
                    && !self.is_oversized(shard)
            });
        if !is_well_formed {
            return Err(Offense::MalformedMessage);
        }
        if message.shard.is_some() {
            self.subscriptions.record_shard(self.clock.now(), sender);
        }
        // A slice would keep the allocation of the whole message, outside the sender's quota.
        message.signed.signature = Bytes::copy_from_slice(&message.signed.signature);
        // An honest peer repeats an obsolete vote rarely, and only with its journaled signature.
        if let Some(latest) = self.votes.get_latest_vote(sender, vote.kind)
            && latest.vote == vote
            && !self.accepts_vote(&vote)
        {
            if *latest != message.signed {
                self.votes.verify_vote(&message.signed)?;
            }
            self.requests
                .record_received_request(self.clock.now(), sender)?;
        }
        self.votes.record_latest_vote(&message.signed);
        if vote.view <= self.view() || self.accepts_vote(&vote) {
            self.peers.record_vote(
                self.clock.now(),
                &message.signed,
                vote.view.min(self.view()),
            );
        }
        if self.accepts_vote(&vote) {
            let is_verified = self.votes.detect_equivocation(&message.signed)?;
            // Honest peers rarely repeat a vote, so a flood is noticed before a quorum forms.
            if self.votes.get_vote(sender, vote.kind, vote.view) == Some(vote)
                && !self.votes.verify_stored_vote(&vote, sender)
            {
                return Err(Offense::InvalidSignature);
            }
            self.store_vote(message, is_verified);
        }
        Ok(())
    }

    pub(super) fn store_vote(&mut self, message: VoteMessage, is_verified: bool) {
        let Vote {
            kind, view, digest, ..
        } = message.signed.vote;
        if self.votes.insert_vote(message.signed, is_verified) && kind == VoteKind::Notarize {
            self.pacemaker.record_arrival(view, self.clock.now());
            self.payloads
                .add_candidate(&self.inbox, digest, view, false);
        }
        if let Some(shard) = message
            .shard
            .filter(|_| self.payloads.accepts_shards(&digest))
        {
            self.inbox.insert_shard(view, digest, shard);
        }
    }

    fn handle_header(&mut self, sender: ValidatorIndex, header: Header) {
        if self.accepts_view(header.view) {
            let digest = header.compute_digest();
            self.payloads.offer_header(&self.inbox, digest, &header);
            self.inbox.insert_header(sender, digest, header);
        }
    }

    fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        proposal: Proposal,
    ) -> Result<(), Offense> {
        let Proposal {
            mut leader_vote,
            header,
            parent_view,
            mut recipient_shard,
        } = proposal;
        let (vote, digest) = (leader_vote.signed.vote, header.compute_digest());
        let needs_shard = header.view == vote.view && header.payload_size > 0;
        let shard_size = self
            .payloads
            .coder()
            .get_shard_size(header.payload_size as usize);
        let is_well_formed = vote == Vote::notarize(header.epoch, vote.view, digest)
            && parent_view < vote.view
            && header.payload_size as usize <= self.config.validators.get_max_block_bytes()
            && recipient_shard
                .as_ref()
                .map(|shard| (shard.index, shard.data.len()))
                == needs_shard.then_some((self.config.own_index, shard_size));
        if !is_well_formed {
            return Err(Offense::MalformedMessage);
        }
        if leader_vote.shard.is_some() {
            // The two shards are charged and discarded separately, so no part may keep the message.
            for shard in leader_vote.shard.iter_mut().chain(&mut recipient_shard) {
                shard.data = Bytes::copy_from_slice(&shard.data);
                shard.path = Bytes::copy_from_slice(&shard.path);
            }
        }
        self.handle_vote(sender, leader_vote)?;
        // Only the sender's first notarize vote of a view is stored.
        if self.accepts_view(vote.view)
            && self.votes.get_vote(sender, vote.kind, vote.view) == Some(vote)
        {
            self.payloads.offer_header(&self.inbox, digest, &header);
            let proposal = ReceivedProposal {
                header,
                digest,
                parent_view,
                own_shard: recipient_shard,
                received_at: self.clock.now(),
            };
            self.inbox.insert_proposal(vote.view, sender, proposal);
        }
        Ok(())
    }
}
