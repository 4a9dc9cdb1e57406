//! Every vote of every engine: no conflicts (S1, S2), and a justification for each (N2, N4, E1).
//!
//! A vote is *certifiable* if its honest signers and all Byzantine members are a quorum, whether or
//! not any validator has assembled the certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltmarsh_consensus::{Body, Status, TermLayout};
use saltmarsh_types::{Certificate, Digest, Epoch, Header, ValidatorId, View, Vote, VoteKind};

use super::{Checker, compute_quorum};
use crate::coverage::CodePath;
use crate::payload::describe_vote;
use crate::{NodeIndex, Payload};

#[derive(Default)]
pub(super) struct VoteModel {
    signers: BTreeMap<Vote, BTreeSet<ValidatorId>>,
    /// Every view in which an engine has voted.
    pub views: BTreeSet<View>,
    proposed_headers: BTreeMap<Digest, Box<Header>>,
    pub proposed_payload_bytes: u64,
    /// The new honest votes of the current step, each with the status at the end of that step.
    pub step_votes: Vec<(Vote, Status)>,
}

impl VoteModel {
    /// A restart makes all earlier votes irrelevant.
    pub fn forget_votes(&mut self) {
        self.signers.clear();
    }
}

/// Returns the vote that sorts before all others of `view`.
fn get_lower_bound(epoch: Epoch, view: View) -> Vote {
    Vote::notarize(epoch, view, Digest::ZERO)
}

/// Whether the block of `header` ends its term, other than by its index.
pub(crate) fn is_last_of_term(header: &Header) -> bool {
    const LAST_BLOCK_FLAG: u8 = 0x80;
    header.is_epoch_boundary()
        || header
            .leader_state
            .first()
            .is_none_or(|flags| flags & LAST_BLOCK_FLAG != 0)
}

impl Checker {
    pub fn list_votes(&self, node: NodeIndex) -> impl DoubleEndedIterator<Item = &Vote> {
        self.nodes[node].votes.iter()
    }

    pub fn has_sent_vote(&self, node: NodeIndex, vote: &Vote) -> bool {
        self.nodes[node].votes.contains(vote)
    }

    /// Returns the engines' votes of `kind` in `views` of `epoch`, in ascending order.
    fn list_votes_in(
        &self,
        kind: VoteKind,
        epoch: Epoch,
        views: Range<View>,
    ) -> impl DoubleEndedIterator<Item = &Vote> {
        let range =
            get_lower_bound(epoch, views.start)..get_lower_bound(epoch, views.end.max(views.start));
        let votes = self.votes.signers.range(range).map(|entry| entry.0);
        votes.filter(move |vote| vote.kind == kind)
    }

    /// Returns the engines' notarize votes of `epoch` below `view`, highest first.
    pub fn list_notarize_votes(&self, epoch: Epoch, view: View) -> impl Iterator<Item = &Vote> {
        self.list_votes_in(VoteKind::Notarize, epoch, View(0)..view)
            .rev()
    }

    fn has_certificate_in(&self, kind: VoteKind, epoch: Epoch, views: Range<View>) -> bool {
        self.list_votes_in(kind, epoch, views)
            .any(|vote| self.is_certifiable(vote))
    }

    pub fn get_proposed_header(&self, digest: &Digest) -> Option<&Header> {
        self.votes.proposed_headers.get(digest).map(Box::as_ref)
    }

    pub fn record_proposal(&mut self, payload: &Payload) {
        if let Some(Body::Proposal(proposal)) = payload.get_body()
            && self
                .get_proposed_header(&proposal.leader_vote.signed.vote.digest)
                .is_none()
        {
            self.record_header(proposal.header.compute_digest(), &proposal.header);
        }
    }

    pub(super) fn record_header(&mut self, digest: Digest, header: &Header) {
        self.votes
            .proposed_headers
            .entry(digest)
            .or_insert_with(|| {
                self.votes.proposed_payload_bytes += u64::from(header.payload_size);
                Box::new(header.clone())
            });
    }

    pub(super) fn check_vote(&mut self, node: NodeIndex, vote: Vote) {
        let model = &mut self.nodes[node];
        if self.are_rules_checked {
            model.recovery.check_abstention(node, &vote);
        }
        if !model.votes.insert(vote) {
            return;
        }
        self.votes
            .signers
            .entry(vote)
            .or_default()
            .insert(model.config.own_id);
        self.votes.views.insert(vote.view);
        if model.is_byzantine {
            return;
        }
        self.check_conflicts(node, &vote);
        if self.are_rules_checked {
            self.check_justification(node, &vote);
        }
    }

    /// Checks the votes of a step of `node` once all are recorded, because a later one may complete
    /// the finalization that the status of an earlier one advertises.
    pub fn check_step_votes(&mut self, node: NodeIndex) {
        for (vote, status) in std::mem::take(&mut self.votes.step_votes) {
            self.check_vote_position(node, &vote, &status);
        }
    }

    /// Checks a new `vote` of `node` against the `status` with which it is sent.
    fn check_vote_position(&self, node: NodeIndex, vote: &Vote, status: &Status) {
        if !self.are_rules_checked {
            return;
        }
        let layout = TermLayout::new(self.chain.get_validator_set(vote.epoch));
        let lookahead = layout.lookahead() * u64::from(vote.kind == VoteKind::Notarize);
        assert!(
            vote.view.0 <= status.view.0 + lookahead,
            "S3: node {node} signs {} in view {}",
            describe_vote(vote),
            status.view
        );
        let final_view = status.finalization_view;
        assert!(
            vote.kind != VoteKind::Finalize
                || vote.view <= final_view
                || layout.get_term(vote.view) != layout.get_term(final_view)
                || self.has_certificate_in(
                    VoteKind::Finalize,
                    vote.epoch,
                    final_view..final_view.next()
                ),
            "S2: node {node} signs {} after importing view {final_view}, which has no finalization",
            describe_vote(vote)
        );
    }

    fn check_conflicts(&mut self, node: NodeIndex, vote: &Vote) {
        let (model, epoch, view) = (&self.nodes[node], vote.epoch, vote.view);
        let layout = TermLayout::new(self.chain.get_validator_set(epoch));
        let views = match vote.kind {
            VoteKind::Notarize => view..view.next(),
            VoteKind::Nullify => view..layout.get_next_term_start(view),
            VoteKind::Finalize => layout.get_term_start(view)..view.next(),
        };
        let mut follows_nullify_vote = false;
        for earlier in model
            .votes
            .range(get_lower_bound(epoch, views.start)..get_lower_bound(epoch, views.end))
        {
            let is_conflict = match (earlier.kind, vote.kind) {
                (VoteKind::Finalize, VoteKind::Nullify) => true,
                (VoteKind::Nullify, VoteKind::Finalize) => {
                    follows_nullify_vote = true;
                    !self.has_certificate_in(VoteKind::Finalize, epoch, earlier.view..view)
                }
                (earlier_kind, kind) => {
                    (earlier_kind, earlier.view) == (kind, view) && earlier.digest != vote.digest
                }
            };
            assert!(
                !is_conflict || model.recovery.permits_conflict(earlier),
                "conflicting votes: node {node} signs {} after {}",
                describe_vote(vote),
                describe_vote(earlier)
            );
        }
        self.coverage
            .record_event_if(follows_nullify_vote, CodePath::FinalizeAfterNullify);
    }

    pub fn is_certifiable(&self, vote: &Vote) -> bool {
        let validators = self.chain.get_validator_set(vote.epoch);
        let no_signers = BTreeSet::new();
        let signers = self.votes.signers.get(vote).unwrap_or(&no_signers);
        let byzantine_ids = self.byzantine_ids.difference(signers);
        let byzantine_count = byzantine_ids
            .filter(|&&id| validators.find_index(id).is_some())
            .count();
        signers.len() + byzantine_count >= compute_quorum(validators.validator_count())
    }

    fn check_justification(&mut self, node: NodeIndex, vote: &Vote) {
        // A leader sends no proposal if it has no peers, or if it crashes first.
        let epoch = vote.epoch;
        let has_peers = self.chain.get_validator_set(epoch).validator_count() > 1;
        let Some(header) = self
            .votes
            .proposed_headers
            .get(&vote.digest)
            .filter(|_| has_peers)
        else {
            return;
        };
        if vote.kind == VoteKind::Finalize {
            assert!(
                self.is_certifiable(&Vote::notarize(epoch, vote.view, vote.digest)),
                "N4: node {node} signs {} without a notarization",
                describe_vote(vote)
            );
            return;
        }
        let is_repeated = header.view != vote.view;
        let parent_digest = if is_repeated {
            vote.digest
        } else {
            header.parent
        };
        let parent = self.votes.proposed_headers.get(&parent_digest);
        assert!(
            is_repeated
                == parent.is_some_and(|parent| parent.epoch == epoch && parent.is_epoch_boundary()),
            "E1: node {node} signs {}, which extends the last block of the epoch or repeats another block",
            describe_vote(vote)
        );
        let layout = TermLayout::new(self.chain.get_validator_set(epoch));
        if layout.get_index(vote.view) == 0 {
            self.check_skipped_views(node, vote, parent_digest);
        } else {
            let parent_vote = Vote::notarize(epoch, vote.view.previous(), parent_digest);
            let is_notarized = self.is_certifiable(&parent_vote)
                || parent.is_some_and(|parent| self.chain.contains_header(parent));
            assert!(
                parent.is_none_or(
                    |parent| parent.view == parent_vote.view && !is_last_of_term(parent)
                ) && (is_notarized || self.has_sent_vote(node, &parent_vote)),
                "N2: node {node} signs {}, whose parent is not its block of the previous view, or ends the term",
                describe_vote(vote)
            );
            self.coverage
                .record_event_if(!is_notarized, CodePath::OptimisticVote);
        }
        self.coverage
            .record_event_if(is_repeated, CodePath::RepeatedBoundaryProposal);
    }

    /// Checks that the parent of a term's first block is notarized, and each view in between skipped.
    fn check_skipped_views(&self, node: NodeIndex, vote: &Vote, parent_digest: Digest) {
        let (epoch, base) = (vote.epoch, self.chain.get_epoch_base(vote.epoch));
        let layout = TermLayout::new(self.chain.get_validator_set(epoch));
        let mut view = if parent_digest == base.digest {
            layout.get_next_term_start(base.header.view)
        } else if let Some(record) = self
            .restart
            .filter(|record| record.block_digest == parent_digest)
        {
            layout.get_next_term_start(record.view)
        } else {
            let notarization = self
                .list_notarize_votes(epoch, vote.view)
                .find(|other| other.digest == parent_digest && self.is_certifiable(other))
                .unwrap_or_else(|| {
                    panic!(
                        "N2: node {node} signs {}, whose parent has no notarization",
                        describe_vote(vote)
                    )
                });
            match self.get_proposed_header(&parent_digest) {
                Some(parent) if !is_last_of_term(parent) => notarization.view.next(),
                _ => layout.get_next_term_start(notarization.view),
            }
        };
        while view < vote.view {
            assert!(
                self.has_certificate_in(
                    VoteKind::Nullify,
                    epoch,
                    layout.get_term_start(view)..view.next()
                ),
                "N2: node {node} signs {}, although view {view} is neither skipped nor the parent's",
                describe_vote(vote)
            );
            view = layout.get_next_term_start(view);
        }
    }

    /// Counts the final blocks for which no finalization can exist.
    pub fn count_indirect_finalizations(&mut self) {
        for height in 1..=self.chain.get_height().0 {
            let block = self.chain.get_block(saltmarsh_types::Height(height));
            let is_direct = self.is_certifiable(&Vote::finalize(
                block.header.epoch,
                block.header.view,
                block.digest,
            ));
            self.coverage
                .record_event_if(!is_direct, CodePath::IndirectFinalization);
        }
    }

    /// Checks every signature of `certificate`, which may be partial.
    pub(super) fn check_signatures(&self, node: NodeIndex, certificate: &Certificate) {
        let validators = self.chain.get_validator_set(certificate.vote.epoch);
        let message = certificate
            .vote
            .get_signing_message(validators.network_id());
        for (signer, signature) in certificate.list_signatures() {
            assert!(
                validators
                    .get_member(signer)
                    .is_some_and(|member| member.voting_key.verify(&message, signature)),
                "P3: node {node} has an invalid signature of signer {signer} over {}",
                describe_vote(&certificate.vote)
            );
        }
    }

    pub(super) fn check_signer_count(&self, node: NodeIndex, certificate: &Certificate) {
        let quorum = compute_quorum(
            self.chain
                .get_validator_set(certificate.vote.epoch)
                .validator_count(),
        );
        let signer_count = certificate.signers.len();
        assert!(
            signer_count == quorum,
            "P3: node {node} has signer_count {signer_count} for {}; expected {quorum}",
            describe_vote(&certificate.vote)
        );
    }
}
