//! The time of this validator's blocks, given its peers' clocks (L5).

use std::collections::VecDeque;
use std::time::Duration;

use saltmarsh_types::{Header, ValidatorIndex, ValidatorSet, View, VoteKind};

use super::Consensus;
use super::elect::SHORT_TERMS_BEFORE_ROTATION;

/// When the blocks that this validator recently voted for arrived.
pub(super) struct VoteTimes {
    /// Half of `view_timeout_ms`. A peer's vote is overdue this long after the arrival.
    vote_timeout: Duration,
    recent_views: VecDeque<(Duration, View)>,
    /// The latest view that has left `recent_views`.
    overdue_view: View,
}

impl VoteTimes {
    pub fn new(validators: &ValidatorSet) -> Self {
        Self {
            vote_timeout: Duration::from_millis(validators.parameters().view_timeout_ms) / 2,
            recent_views: VecDeque::new(),
            overdue_view: View(0),
        }
    }

    pub fn record_vote(&mut self, view: View, arrived_at: Duration) {
        self.overdue_view = self.get_overdue_view(arrived_at);
        self.recent_views
            .retain(|(time, _)| *time + self.vote_timeout >= arrived_at);
        self.recent_views.push_back((arrived_at, view));
    }

    /// Returns the highest view whose votes are overdue.
    fn get_overdue_view(&self, now: Duration) -> View {
        let mut views = self.recent_views.iter();
        let entry = views.rfind(|(time, _)| *time + self.vote_timeout < now);
        entry.map_or(self.overdue_view, |(_, view)| *view)
    }
}

impl Consensus {
    /// Returns this validator's clock, or the time that its peers attest if that is later (N2, L5).
    pub(super) fn get_corrected_time_ms(&self) -> u64 {
        self.clock.unix_ms().max(self.get_attested_time_ms())
    }

    /// Returns the Unix time that this validator's peers attest (N2), or 0 if too few are connected.
    pub fn get_attested_time_ms(&self) -> u64 {
        self.peers.get_attested_time_ms(None).unwrap_or_default()
    }

    /// Returns a Unix time that every voter accepts whatever its clock shows, because this validator and
    /// its peers attest it (N2). It is 0 before protocol version 4, when a voter may run release 0.3.0.
    fn get_min_timestamp_ms(&self) -> u64 {
        self.peers
            .get_attested_time_ms(Some(self.clock.get_unix_s()))
            .filter(|_| self.config.validators.rules().has_attested_block_time)
            .unwrap_or_default()
    }

    /// Returns the time that a quorum of voters accepts, whatever their clocks show (L5).
    pub(super) fn select_timestamp_ms(&self, parent: &Header) -> u64 {
        // Wrong clocks may be why the terms fail. The service rule can object to an old timestamp, so
        // odd terms keep using the clock.
        let failed_count = self
            .pacemaker
            .count_failed_terms(self.certificates.finalization_view());
        if failed_count >= SHORT_TERMS_BEFORE_ROTATION && self.pacemaker.term().0.is_multiple_of(2)
        {
            return parent.timestamp_ms;
        }
        let own_ms = self.get_corrected_time_ms();
        let skew_ms = self.config.validators.parameters().max_clock_skew_ms;
        let get_accepted_ms = |is_counted: &dyn Fn(ValidatorIndex, u64) -> bool| {
            let time_ms = self
                .peers
                .estimate_quorum_time_ms(self.clock.now(), is_counted);
            time_ms.map_or(own_ms, |time_ms| own_ms.min(time_ms + skew_ms))
        };
        // A peer whose clock is too slow for `own_ms` has had no block to vote for. A late vote makes
        // an honest peer look like one that withholds them, so this must not invalidate new batches.
        let voter_ms = get_accepted_ms(&|peer, time_ms| {
            time_ms + skew_ms < own_ms || !self.is_vote_overdue(peer)
        })
        .max(own_ms.saturating_sub(skew_ms * 4 / 5));
        get_accepted_ms(&|_, _| true)
            .min(get_accepted_ms(&|peer, _| self.is_live(peer)))
            .max(self.get_min_timestamp_ms())
            .min(voter_ms)
            .max(parent.timestamp_ms)
    }

    /// Whether `peer` has not voted for a block that this validator voted for over T / 2 ago.
    fn is_vote_overdue(&self, peer: ValidatorIndex) -> bool {
        let overdue_view = self.vote_times.get_overdue_view(self.clock.now());
        let latest_vote = self.votes.get_latest_vote(peer, VoteKind::Notarize);
        let view = latest_vote.map(|signed| signed.vote.view);
        view.filter(|&view| self.pacemaker.is_in_window(view))
            .unwrap_or_default()
            < overdue_view
    }

    /// Whether the current term has finalized a block whose timestamp is far behind a quorum's clocks (L3).
    ///
    /// Clients derive batch IDs from block time, so the next correct timestamp would expire their batches.
    /// A term's first block is not judged before it is final, because it may repeat its parent's timestamp (L5).
    pub(super) fn is_block_time_stale(&self) -> bool {
        let header = self.finalized();
        let parameters = self.config.validators.parameters();
        let max_block_age = self.get_timeouts().get_max_block_age();
        let stale_at_ms = header.timestamp_ms
            + parameters.max_clock_skew_ms
            + (parameters.batch_ttl_ms / 3).max(max_block_age.as_millis() as u64);
        (header.epoch, self.layout.get_term(header.view)) == (self.epoch(), self.pacemaker.term())
            && self.get_corrected_time_ms() > stale_at_ms
            && self
                .peers
                .estimate_quorum_time_ms(self.clock.now(), |peer, _| self.is_live(peer))
                .is_some_and(|time_ms| time_ms.max(self.get_min_timestamp_ms()) > stale_at_ms)
    }

    /// Returns by how much this validator's clock exceeds every timestamp that q - 1 peers accept.
    /// The validity of a batch must be judged without that excess, as a block's would be.
    pub fn get_clock_excess_ms(&self) -> u64 {
        let skew_ms = self.config.validators.parameters().max_clock_skew_ms;
        let max_time_ms = self.peers.estimate_max_time_ms(self.clock.now());
        max_time_ms.map_or(0, |time_ms| {
            self.clock.unix_ms().saturating_sub(time_ms + skew_ms)
        })
    }
}
