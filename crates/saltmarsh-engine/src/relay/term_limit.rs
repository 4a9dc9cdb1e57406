//! The term limit: a leader with a backlog keeps its term only at the full service rate.
//!
//! The other rules tolerate narrow links, which a faulty leader can imitate. So an honest leader on such links
//! ends its term before the voters would. Only a run of terms that end this way shows that the links are narrow,
//! and each of them extends the next one.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_consensus::Term;
use saltmarsh_ledger::QueueSize;
use saltmarsh_types::{Batch, BatchKey, ParticipantId};

use super::clock::ServiceClock;
use super::deliveries::Delivery;
use super::fairness::FairnessMonitor;
use super::limits::RelayLimits;
use super::{ObservedProposal, Step};

/// Each of up to [`MAX_SLOW_TERM_COUNT`] consecutive slow terms multiplies the tolerated lag by this.
const LAG_GROWTH_FACTOR: u32 = 4;
const MAX_SLOW_TERM_COUNT: u32 = 2;
/// A leader with less pending has no backlog.
const MIN_BACKLOG_BYTES: usize = 32 << 10;

/// A period in which this validator has led with a backlog, and stayed behind the full rate.
struct OwnBacklog {
    started_at: Duration,
    /// When serving the blocks since then ends at the full rate.
    served_until: Duration,
    latest_payload_bytes: usize,
}

/// What has been observed of one term. Times are readings of [`TermLimit::clock`].
#[derive(Default)]
struct TermRecord {
    term: Option<Term>,
    started_at: Duration,
    latest_block_at: Duration,
    backlog_seen_at: Option<Duration>,
    fairness: FairnessMonitor,
    own_backlog: Option<OwnBacklog>,
}

impl TermRecord {
    /// Whether the term was short and ended with a backlog.
    fn is_slow(&self, limits: RelayLimits) -> bool {
        let is_recent = |time| self.latest_block_at <= time + limits.averaging_time();
        self.latest_block_at < self.started_at + limits.max_slow_term_duration()
            && self.backlog_seen_at.is_some_and(is_recent)
    }
}

#[derive(Default)]
pub(super) struct TermLimit {
    /// It ignores congestion, because a leader can cause the evidence for that.
    clock: ServiceClock,
    /// The consecutive slow terms before the current one.
    slow_term_count: u32,
    record: TermRecord,
}

impl TermLimit {
    pub fn advance_time(&mut self, now: Duration, lateness: Duration, limits: RelayLimits) {
        let limits = RelayLimits {
            is_congested: false,
            ..limits
        };
        self.clock.advance_time(now, lateness, limits);
    }

    /// Records `proposal`, whose time is still the monotonic one. `is_backlogged` is that of flow control.
    pub fn record_block(
        &mut self,
        proposal: &ObservedProposal,
        is_backlogged: bool,
        limits: RelayLimits,
    ) {
        let time = self.clock.get_reading(proposal.received_at, limits);
        let record = &mut self.record;
        if record.term != Some(proposal.term) {
            self.slow_term_count = match record.is_slow(limits) {
                true => MAX_SLOW_TERM_COUNT.min(self.slow_term_count + 1),
                false => 0,
            };
            *record = TermRecord {
                term: Some(proposal.term),
                started_at: time,
                ..TermRecord::default()
            };
        }
        record.latest_block_at = time.max(record.latest_block_at);
        if is_backlogged {
            record.backlog_seen_at = Some(time);
        }
        (record.fairness).credit_latest_block(|cost| limits.get_full_rate(cost));
    }

    /// Returns how far the leader may fall behind the full rate: 1.2 s, or 4.8 and 19 s after slow terms.
    fn get_max_lag(&self, limits: RelayLimits) -> Duration {
        limits.base_timeout * 2 * LAG_GROWTH_FACTOR.pow(self.slow_term_count)
    }

    /// Returns the time for which a leader at the full rate can have queued the batches of `participant`, or
    /// `None` if the previous term indicates narrow links.
    pub fn get_queueing_time(&self, participant: ParticipantId) -> Option<Duration> {
        (self.slow_term_count == 0).then(|| self.record.fairness.get_queueing_time(participant))
    }

    /// Judges the latest block, which has `batches` and lacks the due batches `omitted`. Returns a waiting batch of
    /// each participant whose service lags by more than is tolerated.
    pub fn list_starved(
        &mut self,
        batches: &[Batch],
        omitted: &[&Delivery],
        limits: RelayLimits,
    ) -> Vec<BatchKey> {
        let (time, max_lag) = (self.record.latest_block_at, self.get_max_lag(limits));
        if !omitted.is_empty() {
            self.record.backlog_seen_at = Some(time);
        }
        let fairness = &mut self.record.fairness;
        let starved = fairness.list_starved(time, max_lag, |cost| limits.get_full_rate(cost));
        let keys = starved.map(Batch::key).collect();
        fairness.record_block(time, batches, omitted, &BTreeSet::new());
        keys
    }

    /// Ends this leader's backlog if less than its latest block is pending.
    pub fn update_own_backlog(&mut self, step: &Step) {
        self.record.own_backlog.take_if(|backlog| {
            let size_bytes = MIN_BACKLOG_BYTES.max(backlog.latest_payload_bytes);
            !step.mempool.has_full_block_at_tip(size_bytes)
        });
    }

    /// Judges the latest block, which is the own `proposal`, and returns whether this leader must end its term.
    /// No participant's lag exceeds the duration of the backlog, so the last block precedes the voters' verdicts.
    pub fn should_end_term(&mut self, proposal: &ObservedProposal, limits: RelayLimits) -> bool {
        let (time, block) = (self.record.latest_block_at, proposal.block.block());
        let (started_at, served_until) = match &self.record.own_backlog {
            Some(backlog) if backlog.served_until < time => {
                self.record.backlog_seen_at = Some(time);
                (backlog.started_at, backlog.served_until)
            }
            _ => (time, time),
        };
        let sizes = block.batches.iter().map(QueueSize::from_batch);
        let cost = sizes.map(|size| size.cost()).sum();
        self.record.own_backlog = Some(OwnBacklog {
            started_at,
            served_until: served_until + limits.get_full_rate(0).get_duration(cost),
            latest_payload_bytes: block.payload.len(),
        });
        time > started_at + self.get_max_lag(limits) * 4 / 5
    }
}
