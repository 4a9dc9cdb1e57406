//! Waiting for slow voters instead of replacing a leader that has done its part (L7).
//!
//! Once f + 1 honest validators have voted for a block, the others recover it without its leader (N2).
//! Until then, f + 1 honest validators lack it, and they suspect the leader.

use std::time::Duration;

use saltmarsh_types::{Bitmap, Header, View, VoteKind};

use super::Consensus;

#[derive(Default)]
pub(super) struct VoterWait {
    /// Whether the lowest open view has exceeded the finalization timeout, and has that of the largest T instead.
    pub is_active: bool,
    /// When that last held.
    active_at: Option<Duration>,
    /// The highest view whose block got this validator's vote over half of `view_timeout_ms` after it arrived.
    deferred_view: View,
}

impl Consensus {
    /// Notes this validator's notarize vote in `view`, whose block arrived at `arrived_at`. A leader
    /// can defer that vote with a future timestamp, and must not gain a longer timeout by it.
    pub(super) fn record_vote_lateness(&mut self, view: View, arrived_at: Duration) {
        let max_delay = self.pacemaker.view_timeout.get_base().view_timeout / 2
            + self.pacemaker.own_delay.get_recurring_delay();
        if self.clock.now() > arrived_at + max_delay {
            let wait = &mut self.plan.voter_wait;
            wait.deferred_view = view.max(wait.deferred_view);
        }
    }

    /// Starts, continues or ends the wait.
    pub(super) fn update_voter_wait(&mut self) {
        let (now, pacemaker) = (self.clock.now(), &self.pacemaker);
        let (timeouts, max_timeouts) = (self.get_timeouts(), pacemaker.view_timeout.get_max());
        let start = pacemaker.get_finalization_start(self.certificates.finalization_view());
        let age = start.map(|time| now.saturating_sub(time));
        self.plan.voter_wait.is_active = age >= Some(timeouts.get_finalization_timeout())
            && timeouts != max_timeouts
            && self.lacks_only_votes();
        if self.plan.voter_wait.is_active {
            self.plan.voter_wait.active_at = Some(now);
            self.pacemaker.lacks_quorum |= age >= Some(max_timeouts.view_timeout);
        }
    }

    /// Whether this leader must not propose. Each block costs the slow voters the votes of all others, so more
    /// blocks would only lengthen their backlog. Votes for a later view show that its own link is not the cause.
    pub(super) fn is_proposal_deferred(&self) -> bool {
        self.plan.voter_wait.is_active
            && (self.votes.list_supported_votes())
                .any(|(vote, _)| vote.kind == VoteKind::Notarize && vote.view > self.view().next())
    }

    /// Returns the time before which no proposal is late, because the leader has waited for voters too.
    pub(super) fn get_earliest_proposal_deadline(&self) -> Duration {
        let active_at = self.plan.voter_wait.active_at;
        active_at.map_or(Duration::ZERO, |time| {
            time + self.get_timeouts().view_timeout / 2
        })
    }

    /// Returns the T by which the service rule judges the leader.
    ///
    /// A wait for voters delays batches too. That rule adds all excess of T to a tolerance of T / 4, so a
    /// quarter of the excess extends it in proportion.
    pub fn get_service_timeout(&self) -> Duration {
        let timeout = self.get_timeouts().view_timeout;
        let active_at = self.plan.voter_wait.active_at;
        if active_at.is_some_and(|time| self.clock.now() <= time + timeout) {
            timeout + (self.pacemaker.view_timeout.get_max().view_timeout - timeout) / 4
        } else {
            timeout
        }
    }

    /// Whether the term's lowest open view lacks only votes that no other leader would get sooner.
    fn lacks_only_votes(&self) -> bool {
        let (view, suspecting_peers) = (self.get_lowest_open_view(), self.list_suspecting_peers());
        view > self.plan.voter_wait.deferred_view
            && suspecting_peers.len() <= self.config.validators.max_faulty()
            && self.can_every_validator_vote(view, &suspecting_peers)
            && self.has_responsive_quorum()
    }

    /// Whether a quorum is live, catches up, or advertises a delay that explains its silence.
    fn has_responsive_quorum(&self) -> bool {
        let validators = &self.config.validators;
        let responsive_validators = validators.list_indexes().filter(|&index| {
            self.is_live(index)
                || self.peers.get_status(index).is_some_and(|status| {
                    let is_behind = status.finalized_height < self.finalized().height;
                    (is_behind && !self.is_silent(index))
                        || self.pacemaker.view_timeout.is_slow(status.delay_ms)
                })
        });
        responsive_validators.count() >= validators.quorum()
    }

    /// Whether this validator supports the block of `view`, and no rule keeps a peer from the next vote for it.
    fn can_every_validator_vote(&self, view: View, suspecting_peers: &Bitmap) -> bool {
        if self.get_complete_block(view).is_some() {
            return self.list_nullifiers().is_empty();
        }
        let Some((digest, header)) = self.get_optimistic_block(view) else {
            return false;
        };
        let signers = self.config.validators.list_indexes();
        let mut votes =
            signers.filter_map(|signer| self.votes.get_vote(signer, VoteKind::Notarize, view));
        // A peer cannot recover a repeated proposal (E1) from votes.
        header.view == view
            && !self.is_timestamp_refused(header, suspecting_peers)
            && votes.all(|vote| vote.digest == digest)
    }

    /// Whether one of `suspecting_peers` advertises a clock that does not accept `header` yet (N2).
    fn is_timestamp_refused(&self, header: &Header, suspecting_peers: &Bitmap) -> bool {
        let skew_ms = self.config.validators.parameters().max_clock_skew_ms;
        let parent = self.payloads.get_header(&header.parent);
        let mut times_ms = self.peers.list_times_ms(self.clock.now());
        parent.is_none_or(|parent| parent.timestamp_ms < header.timestamp_ms)
            && times_ms.any(|(peer, time_ms)| {
                suspecting_peers.contains(peer)
                    && time_ms.saturating_add(skew_ms) < header.timestamp_ms
            })
    }
}
