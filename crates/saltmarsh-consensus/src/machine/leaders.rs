//! Detection of leaders that will not propose (L4).
//!
//! The verdict on a validator depends only on its own connection and messages, so no other
//! validator can exclude an honest leader.

use saltmarsh_types::{ValidatorIndex, View};

use super::Consensus;

/// Immediate skips stop this many views above the highest finalization.
const MAX_IMMEDIATE_SKIP_VIEWS: u64 = 16;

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

    /// Whether the current leader is not live although a quorum is.
    pub(super) fn should_skip_leader(&mut self) -> bool {
        if self.get_proposal(self.view).is_some()
            || self.view.0 > self.get_finalization_view().0 + MAX_IMMEDIATE_SKIP_VIEWS
        {
            return false;
        }
        // Validators enter an epoch at different times, and its first leader may be among the last.
        if self.is_first_view_after_epoch_change() && !self.poll_timer(self.get_proposal_time()) {
            return false;
        }
        let lowest_live_view = self.get_lowest_live_view();
        let live_validators = self
            .config
            .validators
            .list_indexes()
            .filter(|&index| self.is_live(index, lowest_live_view));
        !self.is_live(self.schedule.get_leader(self.view), lowest_live_view)
            && live_validators.count() >= self.quorum()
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
        (first_view.0..first_view.0 + count as u64 + MAX_IMMEDIATE_SKIP_VIEWS)
            .map(|view| (View(view), self.schedule.get_leader(View(view))))
            .filter(|(_, leader)| self.is_live(*leader, lowest_live_view))
            .take(count)
            .collect()
    }
}
