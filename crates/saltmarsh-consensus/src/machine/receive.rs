//! Admission of peers' messages (C6), and the response to offenses (C7, C8).

use saltmarsh_types::{
    Digest, Evidence, Header, MAX_PAYLOAD_BYTES, SignedVote, ValidatorIndex, View, Vote, VoteKind,
};

use super::{Consensus, VIEW_WINDOW};
use crate::round::StoredProposal;
use crate::{Body, Message, Now, Offense, Proposal, Shard, Suspension, VoteMessage};

/// An honest peer may answer a few requests that were sent before this process started.
const MAX_UNSOLICITED_RESPONSES: u32 = 64;

impl Consensus {
    /// Reports a new connection to `peer`.
    pub fn handle_connected(&mut self, peer: ValidatorIndex) {
        self.handle_disconnected(peer);
        self.send_to_peer(peer, Body::Status);
    }

    pub fn handle_disconnected(&mut self, peer: ValidatorIndex) {
        self.peers[peer.as_usize()].status = None;
    }

    /// Handles a message from the authenticated connection of `sender`, a member of the set.
    pub fn handle_message(&mut self, now: Now, sender: ValidatorIndex, message: Message) {
        self.now = now;
        if sender == self.config.own_index || self.is_suspended(sender) {
            return;
        }
        if message.status.epoch != self.epoch() {
            return self.handle_disconnected(sender);
        }
        self.handle_status(sender, message.status);
        let result = match message.body {
            Body::Status => Ok(()),
            Body::Proposal(proposal) => self.handle_proposal(sender, *proposal),
            Body::EarlyProposal(proposal) => self.handle_early_proposal(sender, *proposal),
            Body::Handoff(handoff) => self.handle_handoff(sender, handoff),
            Body::Vote(message) => self.handle_vote(sender, message),
            Body::CertificateRequest { vote, held_signers } => {
                return self.send_signatures(sender, vote, &held_signers);
            }
            Body::BlockRequest {
                digest,
                held_shards,
            } => return self.send_shards(sender, &digest, &held_shards),
            Body::RecoveryRequest { nonce } => return self.send_recovery_response(sender, nonce),
            Body::Signatures(signatures) => {
                self.handle_response(sender, |consensus| consensus.handle_signatures(signatures))
            }
            Body::Shards { header, shards } => {
                self.handle_response(sender, |consensus| consensus.handle_shards(*header, shards))
            }
            Body::RecoveryResponse { nonce, latest_vote } => {
                self.handle_recovery_response(sender, message.status, nonce, latest_vote)
            }
        };
        if let Err(offense) = result {
            self.suspend_peer(sender, offense);
        }
    }

    /// Reports bytes from `sender` that do not decode.
    pub fn handle_malformed_message(&mut self, now: Now, sender: ValidatorIndex) {
        self.now = now;
        self.suspend_peer(sender, Offense::MalformedMessage);
    }

    fn is_suspended(&self, peer: ValidatorIndex) -> bool {
        self.now.monotonic < self.peers[peer.as_usize()].suspended_until
    }

    pub(super) fn suspend_peer(&mut self, peer: ValidatorIndex, offense: Offense) {
        if !self.is_suspended(peer) {
            let duration = self.peers[peer.as_usize()].start_suspension(self.now.monotonic);
            self.effects.suspensions.push(Suspension {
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
        let peer = &mut self.peers[sender.as_usize()];
        if peer.unanswered_request_count == 0 {
            peer.unsolicited_response_count = peer.unsolicited_response_count.saturating_add(1);
            if peer.unsolicited_response_count > MAX_UNSOLICITED_RESPONSES {
                return Err(Offense::UnsolicitedResponses);
            }
            return Ok(());
        }
        peer.unanswered_request_count -= 1;
        if handle(self)? {
            self.repair.latest_responder = Some(sender);
        }
        Ok(())
    }

    pub(super) fn is_in_window(&self, view: View) -> bool {
        view > self.finalized.view && view.0.abs_diff(self.view.0) <= VIEW_WINDOW
    }

    fn is_oversized(&self, shard: &Shard) -> bool {
        shard.data.len() > self.coder.get_shard_size(MAX_PAYLOAD_BYTES)
    }

    fn handle_vote(&mut self, sender: ValidatorIndex, message: VoteMessage) -> Result<(), Offense> {
        let VoteMessage { signed, shard } = message;
        let vote = signed.vote;
        let is_well_formed = signed.signer == sender
            && vote.epoch == self.epoch()
            && signed.signature.len() == self.config.validators.scheme().signature_size()
            && shard.as_ref().is_none_or(|shard| {
                vote.kind == VoteKind::Notarize
                    && shard.index == sender
                    && !self.is_oversized(shard)
            });
        if !is_well_formed {
            return Err(Offense::MalformedMessage);
        }
        self.record_latest_vote(&signed);
        if !self.is_in_window(vote.view) {
            return Ok(());
        }
        let is_verified = self.detect_equivocation(&signed)?;
        let inbox = self.inboxes.entry(vote.view).or_default();
        inbox.tallies[vote.kind as usize].insert_vote(signed, is_verified);
        if let Some(shard) = shard {
            inbox.shards.entry(sender).or_insert((vote.digest, shard));
        }
        Ok(())
    }

    pub(super) fn record_latest_vote(&mut self, signed: &SignedVote) {
        let latest_vote = &mut self.peers[signed.signer.as_usize()].latest_vote;
        if latest_vote
            .as_ref()
            .is_none_or(|latest| latest.vote.view <= signed.vote.view)
        {
            *latest_vote = Some(signed.clone());
        }
    }

    /// Reports evidence if `signed` conflicts with a stored vote (C8). Returns whether that
    /// verified `signed`.
    pub(super) fn detect_equivocation(&mut self, signed: &SignedVote) -> Result<bool, Offense> {
        let (view, signer) = (signed.vote.view, signed.signer);
        let Some(inbox) = self
            .inboxes
            .get(&view)
            .filter(|inbox| !inbox.equivocators.contains(signer))
        else {
            return Ok(false);
        };
        let mut entries = inbox
            .tallies
            .iter()
            .filter_map(|tally| tally.get_entry(signer));
        let Some(entry) = entries.find(|entry| entry.signed.vote.conflicts_with(&signed.vote))
        else {
            return Ok(false);
        };
        let first = entry.signed.clone();
        self.verify_stored_vote(&first.vote, signer)?;
        self.verify_vote(signed)?;
        self.inboxes
            .entry(view)
            .or_default()
            .equivocators
            .insert(signer);
        self.effects.evidence.push(Evidence {
            first,
            second: signed.clone(),
        });
        Ok(true)
    }

    fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        proposal: Proposal,
    ) -> Result<(), Offense> {
        let Proposal {
            leader_vote,
            header,
            parent_view,
            recipient_shard,
        } = proposal;
        // A stored signature keeps the allocation of its whole message, so this check comes first.
        if recipient_shard.iter().any(|shard| self.is_oversized(shard)) {
            return Err(Offense::MalformedMessage);
        }
        let vote = leader_vote.signed.vote;
        self.handle_vote(sender, leader_vote)?;
        let is_repeated = self
            .inboxes
            .get(&vote.view)
            .is_some_and(|inbox| inbox.has_proposal_from(sender));
        if !self.is_in_window(vote.view) || is_repeated {
            return Ok(());
        }
        let digest = header.compute_digest();
        let is_well_formed = vote == Vote::notarize(header.epoch, vote.view, digest)
            && parent_view < vote.view
            && self
                .list_proposers(vote.view)
                .any(|proposer| proposer == sender)
            && self.is_well_formed_proposal(vote.view, &header, recipient_shard.as_ref());
        if !is_well_formed {
            return Err(Offense::MalformedMessage);
        }
        if !self.verify_stored_vote(&vote, sender)? {
            // The proposer's first notarize vote in this view was for another block.
            return Ok(());
        }
        let proposal =
            self.verify_proposal_shard(sender, digest, header, parent_view, recipient_shard)?;
        let inbox = self.inboxes.entry(vote.view).or_default();
        if sender == self.schedule.get_leader(vote.view) && inbox.proposal.is_none() {
            inbox.proposal = Some(proposal);
        } else {
            inbox.other_proposals.insert(sender, proposal);
        }
        Ok(())
    }

    pub(super) fn is_well_formed_proposal(
        &self,
        view: View,
        header: &Header,
        recipient_shard: Option<&Shard>,
    ) -> bool {
        let needs_shard = header.view == view && header.payload_size > 0;
        header.payload_size as usize <= MAX_PAYLOAD_BYTES
            && recipient_shard.map(|shard| shard.index)
                == needs_shard.then_some(self.config.own_index)
    }

    /// Returns the proposal to store, if `header` commits to `recipient_shard`.
    pub(super) fn verify_proposal_shard(
        &self,
        proposer: ValidatorIndex,
        digest: Digest,
        header: Header,
        parent_view: View,
        recipient_shard: Option<Shard>,
    ) -> Result<StoredProposal, Offense> {
        if recipient_shard
            .as_ref()
            .is_some_and(|shard| !self.coder.verify_shard(&header, shard))
        {
            return Err(Offense::InvalidShard);
        }
        Ok(StoredProposal {
            proposer,
            received_at: self.now.monotonic,
            proposed_at: self.estimate_proposal_time(&header),
            header,
            digest,
            parent_view,
            own_shard: recipient_shard,
            own_payload: None,
        })
    }
}
