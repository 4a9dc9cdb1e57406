//! Detection of leaders that will not propose, and their substitutes (L4).
//!
//! The verdict on a validator depends only on its own connection and messages, so no other
//! validator can exclude an honest leader.

use std::mem;

use saltmarsh_types::{ValidatorIndex, View};

use super::Consensus;
use crate::round::StoredProposal;

/// The leaders of this many following views are a view's substitutes.
const SUBSTITUTE_COUNT: u64 = 16;
/// Substitution stops this many views above the highest finalization, so that progress never depends
/// on a correct verdict.
const MAX_SUBSTITUTION_VIEWS: u64 = 16;

impl Consensus {
    /// Returns the lowest view that a live peer's advertisement can show.
    ///
    /// A validator that enters view v has advertised v - 1 or later (C2), and a live one enters it
    /// at most one timeout after this validator.
    fn get_lowest_live_view(&self) -> View {
        let timeout = self.timing.get_timeout();
        let entry = self
            .view_entries
            .iter()
            .find(|(_, entered_at)| *entered_at + timeout <= self.now.monotonic);
        entry.map_or(View(0), |(view, _)| view.previous())
    }

    fn is_live(&self, validator: ValidatorIndex, lowest_live_view: View) -> bool {
        if validator == self.config.own_index {
            return self.can_lead();
        }
        let peer = &self.peers[validator.as_usize()];
        let max_silence = self.get_status_interval() + self.timing.get_timeout() / 3;
        self.now.monotonic <= peer.status_received_at + max_silence
            && peer
                .status
                .is_some_and(|status| status.can_lead && status.view >= lowest_live_view)
    }

    /// One missing block is repaired in time, and the previous leader alone can cause it.
    pub(super) fn can_lead(&self) -> bool {
        let lacks_several_blocks = self.get_finalization_view() > self.complete_view
            && self
                .list_unproven_skips(self.complete_view)
                .nth(1)
                .is_some();
        self.permits_vote(self.view) && !lacks_several_blocks
    }

    /// Whether a quorum is live, and a recent view is final.
    fn permits_substitution(&self, lowest_live_view: View) -> bool {
        let indexes = self.config.validators.list_indexes();
        let live_validators = indexes.filter(|&index| self.is_live(index, lowest_live_view));
        self.view.0 <= self.get_finalization_view().0 + MAX_SUBSTITUTION_VIEWS
            && live_validators.count() >= self.quorum()
    }

    /// Returns the leader of `view`, then its substitutes in order.
    pub(super) fn list_proposers(&self, view: View) -> impl Iterator<Item = ValidatorIndex> {
        (view.0..=view.0 + SUBSTITUTE_COUNT).map(|view| self.schedule.get_leader(View(view)))
    }

    /// Whether this validator is the current view's first live proposer, and may act on that.
    pub(super) fn should_substitute(&mut self) -> bool {
        let lowest_live_view = self.get_lowest_live_view();
        let first_live = self
            .list_proposers(self.view)
            .find(|&proposer| self.is_live(proposer, lowest_live_view));
        first_live == Some(self.config.own_index)
            && self.get_proposal(self.view).is_none()
            && self.permits_substitution(lowest_live_view)
            // Validators enter an epoch at different times, and its first leader may be among the last.
            && (!self.is_first_view_after_epoch_change() || self.poll_timer(self.get_proposal_time()))
    }

    /// Marks the proposers that precede the first live one, in the current and the next view.
    pub(super) fn record_absent_proposers(&mut self) {
        let lowest_live_view = self.get_lowest_live_view();
        let proposers: Vec<_> = [self.view, self.view.next()]
            .into_iter()
            .flat_map(|view| {
                self.list_proposers(view)
                    .take_while(|&proposer| !self.is_live(proposer, lowest_live_view))
            })
            .filter(|proposer| self.peers[proposer.as_usize()].absent_through <= self.view)
            .collect();
        if !proposers.is_empty() && self.permits_substitution(lowest_live_view) {
            for proposer in proposers {
                self.peers[proposer.as_usize()].absent_through = self.view.next();
            }
        }
    }

    /// Returns the current view's unselected proposals that only absent proposers precede.
    fn list_eligible_proposals(&self) -> impl Iterator<Item = &StoredProposal> {
        let mut is_eligible = true;
        self.list_proposers(self.view)
            .take_while(move |proposer| {
                let is_absent = self.peers[proposer.as_usize()].absent_through >= self.view;
                mem::replace(&mut is_eligible, is_absent)
            })
            .filter_map(|proposer| self.inboxes.get(&self.view)?.other_proposals.get(&proposer))
    }

    /// Makes an eligible substitute's proposal that of the current view, if the view has none.
    pub(super) fn adopt_substitute_proposal(&mut self) {
        let first = self.list_eligible_proposals().next();
        if let Some(proposer) = first.map(|proposal| proposal.proposer)
            && let Some(inbox) = self.inboxes.get_mut(&self.view)
            && inbox.proposal.is_none()
        {
            inbox.proposal = inbox.other_proposals.remove(&proposer);
        }
    }

    /// Whether two eligible proposers have sent different blocks, which may split the votes.
    pub(super) fn has_competing_proposals(&self) -> bool {
        self.get_proposal(self.view).is_some_and(|selected| {
            self.list_eligible_proposals()
                .any(|other| other.digest != selected.digest)
        })
    }

    /// Returns up to `count` views with live leaders, starting at the current view. While proposals
    /// are pipelined, it returns one more, starting at the first view without a proposal (O5).
    pub fn list_upcoming_leaders(&self, count: usize) -> Vec<(View, ValidatorIndex)> {
        let lowest_live_view = self.get_lowest_live_view();
        let (mut first_view, is_pipelining) = (self.view, self.is_pipelining());
        while is_pipelining && self.has_seen_proposal(first_view) {
            first_view = first_view.next();
        }
        let count = count + usize::from(is_pipelining);
        (first_view.0..first_view.0 + count as u64 + SUBSTITUTE_COUNT)
            .map(|view| (View(view), self.schedule.get_leader(View(view))))
            .filter(|(_, leader)| self.is_live(*leader, lowest_live_view))
            .take(count)
            .collect()
    }
}
