//! Raising T while a timely block waits for the votes of a slow validator (L7).
//!
//! Anyone can advertise a delay, so the raise also needs a quorum of validators that have voted or are slow.
//! Unless an honest one is slow, f + 1 honest ones have then voted, and the others recover the block (V2).

use std::time::Duration;

use saltmarsh_types::{Header, View, VoteKind};

use super::Consensus;
use crate::MIN_FULL_BUDGET_BYTES;

impl Consensus {
    /// Notes this validator's notarize vote in `view`, whose block arrived at `arrived_at`. A leader
    /// can defer that vote with a future timestamp, and must not gain a longer T by it.
    pub(super) fn record_vote_lateness(&mut self, view: View, arrived_at: Duration) {
        let backoff = &self.pacemaker.backoff;
        let own_delay = Duration::from_millis(backoff.get_own_delay_ms().into());
        if self.clock.now() > arrived_at + backoff.base_timeout() / 2 + own_delay {
            self.plan.deferred_view = view.max(self.plan.deferred_view);
        }
    }

    /// Makes T cover the longest advertised delay for as long as the term waits only for its voters.
    pub(super) fn update_awaited_delay(&mut self) {
        let view = self.get_lowest_open_view();
        // Once the raise has started, it postpones a first view's timer, and the next votes may be in transit.
        let has_started = self.plan.awaited_view == Some(view)
            || (self.is_finalization_overdue()
                && (self.plan.awaited_view.is_some() || self.lacks_only_slow_votes(view)));
        let is_awaited = has_started
            && view > self.plan.deferred_view
            && self.can_every_validator_vote(view)
            && self.count_credible_accusers() <= self.config.validators.max_faulty();
        self.plan.awaited_view = is_awaited.then_some(view);
        let is_voter = !self.is_leader();
        let backoff = &mut self.pacemaker.backoff;
        let delay_ms = self.plan.awaited_view.map_or(0, |_| {
            let statuses = self.peers.list_statuses();
            let delays_ms = statuses.map(|(_, status)| status.delay_ms);
            let own_delay_ms = is_voter.then(|| backoff.get_own_delay_ms());
            delays_ms.chain(own_delay_ms).max().unwrap_or_default()
        });
        backoff.set_awaited_delay(Duration::from_millis(delay_ms.into()));
    }

    /// Whether a view of the current term has exceeded the finalization timeout of `view_timeout_ms`.
    fn is_finalization_overdue(&self) -> bool {
        let timeout = self.pacemaker.backoff.get_base_finalization_timeout();
        self.pacemaker
            .get_finalization_start(self.certificates.finalization_view())
            .is_some_and(|start| self.clock.now() >= start + timeout)
    }

    /// Whether the votes of slow validators would complete the next certificate of `view`.
    fn lacks_only_slow_votes(&self, view: View) -> bool {
        let kind = match self.get_complete_block(view) {
            Some(_) => VoteKind::Finalize,
            None => VoteKind::Notarize,
        };
        let validators = &self.config.validators;
        let signers = validators.list_indexes().filter(|&signer| {
            let status = self.peers.get_status(signer);
            self.votes.get_vote(signer, kind, view).is_some()
                || status.is_some_and(|status| self.pacemaker.backoff.is_slow(status))
        });
        signers.count() >= validators.quorum()
    }

    /// Whether this validator supports the block of `view`, and no rule keeps a peer from the next vote for it.
    fn can_every_validator_vote(&self, view: View) -> bool {
        if self.get_complete_block(view).is_some() {
            return self.list_nullifiers().is_empty();
        }
        let Some((digest, header)) = self.get_optimistic_block(view) else {
            return false;
        };
        let signers = self.config.validators.list_indexes();
        let mut votes =
            signers.filter_map(|signer| self.votes.get_vote(signer, VoteKind::Notarize, view));
        // A peer cannot recover a repeated proposal (E1) from votes, and its window may defer a larger payload (L6).
        header.view == view
            && !self.is_timestamp_refused(header)
            && header.payload_size as usize <= 2 * MIN_FULL_BUDGET_BYTES
            && votes.all(|vote| vote.digest == digest)
    }

    /// Whether a peer that suspects the leader advertises a clock that does not accept `header` yet (V2).
    fn is_timestamp_refused(&self, header: &Header) -> bool {
        let skew_ms = self.config.validators.parameters().max_clock_skew_ms;
        let (parent, accusers) = (
            self.payloads.get_header(&header.parent),
            self.list_accusing_peers(),
        );
        let mut times_ms = self.peers.list_times_ms(self.clock.now());
        parent.is_none_or(|parent| parent.timestamp_ms < header.timestamp_ms)
            && times_ms.any(|(peer, time_ms)| {
                accusers.contains(peer) && time_ms.saturating_add(skew_ms) < header.timestamp_ms
            })
    }

    /// After repeated failures a slow peer does not count, because its own lateness makes it suspect leaders.
    /// The leader may withhold blocks from it, so that ends with the term's first finalization, or with a wait
    /// that its delay does not explain.
    fn count_credible_accusers(&self) -> usize {
        let (pacemaker, accusers) = (&self.pacemaker, self.list_accusing_peers());
        let finalization_view = self.certificates.finalization_view();
        let has_failures = pacemaker.has_repeated_failures(finalization_view)
            && finalization_view < self.layout.get_term_start(self.view());
        let start = pacemaker.get_finalization_start(finalization_view);
        let elapsed = self.clock.now().saturating_sub(start.unwrap_or_default());
        let credible_accusers = self.peers.list_statuses().filter(|&(peer, status)| {
            accusers.contains(peer)
                && !(has_failures && pacemaker.backoff.explains_wait(status, elapsed))
        });
        credible_accusers.count()
    }
}
