//! Pipelined proposals (O1 to O5): a leader sends its block one view early, unsigned.
//!
//! Nothing here signs or journals. An early proposal affects no timer, skip or repair until this
//! validator votes for it, at which point it becomes the view's proposal.

use std::time::Duration;

use bytes::Bytes;
use saltmarsh_types::{Bitmap, Block, Digest, ValidatorIndex, View, Vote, VoteKind};

use super::Consensus;
use super::repair::Item;
use crate::round::StoredProposal;
use crate::{
    Application, Body, EarlyProposal, Handoff, MAX_HANDOFF_BYTES, Offense, Recipient, Verdict,
};

/// Added to the median delay, because a distant leader's view takes longer than the median.
const DELAY_MARGIN: Duration = Duration::from_millis(50);

/// The payload that a view's leader handed to this validator, the next view's leader.
#[derive(Default)]
pub(crate) enum HandoffState {
    #[default]
    Missing,
    Received(Digest, Bytes),
    Valid(Digest),
    Invalid,
}

/// An own early proposal whose parent's view was nullified (O4).
pub(crate) struct Withdrawal {
    started_at: Duration,
    /// The voters that were asked for the parent's notarization.
    queried_voters: Bitmap,
}

impl Consensus {
    /// Whether views take too long for the block interval (O1).
    pub(super) fn is_pipelining(&self) -> bool {
        self.block_interval() < self.timing.get_delay() + DELAY_MARGIN && !self.timing.is_stalled()
    }

    pub(super) fn get_early_proposal(&self, view: View) -> Option<&StoredProposal> {
        self.inboxes.get(&view)?.early_proposal.as_ref()
    }

    pub(super) fn take_early_proposal(&mut self) -> Option<StoredProposal> {
        self.inboxes.get_mut(&self.view)?.early_proposal.take()
    }

    /// Returns the current view's block, if it was handed to this validator and is valid.
    pub(super) fn get_speculative_parent(&self) -> Option<Digest> {
        match self.inboxes.get(&self.view)?.handoff {
            HandoffState::Valid(digest) => Some(digest),
            _ => None,
        }
    }

    /// Sends the payload of the own `block` with `digest` to the next leader (O1).
    pub(super) fn send_handoff(&mut self, digest: Digest, block: &Block) {
        if !self.is_pipelining()
            || self.schedule.get_leader(block.header.view) != self.config.own_index
            || block.payload.len() > MAX_HANDOFF_BYTES
            || block.header.is_epoch_boundary()
        {
            return;
        }
        let handoff = Handoff {
            view: block.header.view,
            digest,
            payload: block.payload.clone(),
        };
        let next_leader = self.schedule.get_leader(handoff.view.next());
        if next_leader == self.config.own_index {
            self.store_handoff(handoff);
        } else {
            self.send_to_peer(next_leader, Body::Handoff(handoff));
        }
    }

    pub(super) fn handle_handoff(
        &mut self,
        sender: ValidatorIndex,
        handoff: Handoff,
    ) -> Result<(), Offense> {
        if !self.is_in_window(handoff.view) {
            return Ok(());
        }
        if sender != self.schedule.get_leader(handoff.view)
            || self.config.own_index != self.schedule.get_leader(handoff.view.next())
        {
            return Err(Offense::MalformedMessage);
        }
        self.store_handoff(handoff);
        Ok(())
    }

    /// A leader that replaces its early proposal sends a second handoff. Only one is executed.
    fn store_handoff(&mut self, handoff: Handoff) {
        let state = &mut self.inboxes.entry(handoff.view).or_default().handoff;
        if matches!(state, HandoffState::Missing | HandoffState::Received(..)) {
            // The payload may share a larger allocation, which caches do not account for.
            let payload = Bytes::copy_from_slice(&handoff.payload);
            *state = HandoffState::Received(handoff.digest, payload);
        }
    }

    /// Validates the current view's handoff if it is for the block that this validator voted for.
    fn validate_handoff(&mut self, application: &mut dyn Application) {
        if self.has_voted(VoteKind::Notarize, self.view)
            && let Some(inbox) = self.inboxes.get(&self.view)
            && let HandoffState::Received(digest, payload) = &inbox.handoff
            && let Some(proposal) = &inbox.proposal
            && proposal.digest == *digest
            && !proposal.header.is_epoch_boundary()
            && self.is_acceptable(proposal)
        {
            let block = Block {
                header: proposal.header.clone(),
                payload: payload.clone(),
            };
            let state = match application.validate_block(&block) {
                Verdict::Valid => HandoffState::Valid(*digest),
                Verdict::Invalid => HandoffState::Invalid,
                Verdict::Pending => return,
            };
            self.inboxes.entry(self.view).or_default().handoff = state;
        }
    }

    /// Sends the next view's proposal, unsigned, if it is due before the current view ends (O2).
    pub(super) fn try_propose_early(&mut self, application: &mut dyn Application) {
        let view = self.view.next();
        if !self.is_pipelining()
            || self.has_voted(VoteKind::Nullify, self.view)
            || self.get_early_proposal(view).is_some()
        {
            return;
        }
        self.validate_handoff(application);
        let Some(parent) = self
            .get_speculative_parent()
            .and(self.get_proposal(self.view))
            .filter(|parent| !self.requires_empty_child(&parent.header))
        else {
            return;
        };
        let (parent_digest, header) = (parent.digest, parent.header.clone());
        if !self.poll_timer(parent.proposed_at + self.block_interval()) {
            return;
        }
        let Some(proposal) =
            self.build_proposal(application, view, self.view, parent_digest, &header)
        else {
            return;
        };
        for peer in self.config.validators.list_indexes() {
            if peer != self.config.own_index {
                let message = EarlyProposal {
                    header: proposal.header.clone(),
                    recipient_shard: proposal.get_shard(peer),
                };
                self.send_to_peer(peer, Body::EarlyProposal(Box::new(message)));
            }
        }
        self.record_broadcast();
        self.counters.early_proposals += 1;
        self.inboxes.entry(view).or_default().early_proposal = Some(proposal);
    }

    pub(super) fn handle_early_proposal(
        &mut self,
        sender: ValidatorIndex,
        proposal: EarlyProposal,
    ) -> Result<(), Offense> {
        let (header, shard) = (proposal.header, proposal.recipient_shard);
        let view = header.view;
        if !self.is_in_window(view) || self.has_seen_proposal(view) {
            return Ok(());
        }
        if header.epoch != self.epoch()
            || sender != self.schedule.get_leader(view)
            || !self.is_well_formed_proposal(view, &header, shard.as_ref())
        {
            return Err(Offense::MalformedMessage);
        }
        let proposal = self.verify_proposal_shard(
            sender,
            header.compute_digest(),
            header,
            view.previous(),
            shard,
        )?;
        self.inboxes.entry(view).or_default().early_proposal = Some(proposal);
        Ok(())
    }

    pub(super) fn has_seen_proposal(&self, view: View) -> bool {
        self.get_proposal(view).is_some() || self.get_early_proposal(view).is_some()
    }

    /// Makes the early proposal the current view's proposal if V2 accepts it now (O3).
    pub(super) fn adopt_early_proposal(&mut self) {
        let view = self.view;
        if let Some(proposal) = self.get_early_proposal(view)
            && self.get_proposal(view).is_none()
            && !self.has_voted(VoteKind::Nullify, view.previous())
            && let Some(status) = self.peers[self.schedule.get_leader(view).as_usize()].status
            && !(status.nullified_from..status.view).contains(&view.previous())
            && self.is_acceptable(proposal)
        {
            self.counters.early_votes += 1;
            self.inboxes.entry(view).or_default().proposal = self.take_early_proposal();
        }
    }

    /// Whether this leader may propose a block other than its early proposal, if it has one (O4).
    ///
    /// A nullified view can be complete at other validators, whose votes for the early proposal a
    /// replacement would lose. The leader first gives their notarization time to arrive.
    pub(super) fn poll_withdrawal(&mut self) -> bool {
        let (view, parent_view) = (self.view, self.view.previous());
        let Some(proposal) = self.get_early_proposal(view) else {
            return true;
        };
        if self
            .get_certificate(VoteKind::Notarize, parent_view)
            .is_some_and(|certificate| certificate.vote.digest != proposal.header.parent)
            || self.complete_view == parent_view
        {
            return true;
        }
        let vote = Vote::notarize(self.epoch(), view, proposal.digest);
        let voters: Vec<_> = [false, true]
            .into_iter()
            .flat_map(|is_verified| self.list_votes(vote, is_verified))
            .map(|signed| signed.signer)
            .collect();
        let inbox = self.inboxes.entry(view).or_default();
        let mut withdrawal = inbox.withdrawal.take().unwrap_or_else(|| {
            self.outbox.push((Recipient::All, Body::Status));
            Withdrawal {
                started_at: self.now.monotonic,
                queried_voters: Bitmap::default(),
            }
        });
        for voter in voters {
            // One of f + 1 voters is honest.
            if self.needs_certificate(VoteKind::Notarize, parent_view)
                && withdrawal.queried_voters.len() <= self.config.validators.max_faulty()
                && !withdrawal.queried_voters.contains(voter)
            {
                withdrawal.queried_voters.insert(voter);
                self.request_item(voter, Item::Certificate(VoteKind::Notarize, parent_view));
            }
        }
        let ends_at = withdrawal.started_at + self.timing.get_timeout() / 2;
        self.inboxes.entry(view).or_default().withdrawal = Some(withdrawal);
        self.poll_timer(ends_at)
    }
}
