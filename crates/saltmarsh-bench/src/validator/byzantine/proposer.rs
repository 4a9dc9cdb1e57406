//! `silent_leader`, `slow_leader` and `oversized_block`: when a leader proposes, and what.
//!
//! The state machine asks for a block in every step in which one is due, and proposes the answer.

use std::time::Duration;

use saltmarsh_consensus::{
    Application, Backlog, BuildRequest, Consensus, MIN_FULL_BUDGET_BYTES, Now, TermLayout,
    Timeouts, UnsyncedEffects, Verdict,
};
use saltmarsh_engine::LedgerApplication;
use saltmarsh_types::{Block, Digest, View};

use super::{Adversary, TICK_INTERVAL};
use crate::workload::Behavior;

/// Covers the wait for the next tick, the WAL sync, and the jitter of the links.
const DEADLINE_MARGIN: Duration = TICK_INTERVAL.saturating_mul(3);
/// The shards for half of the validators are 1.5 payloads, at 100 Mbit/s.
const SENDING_TIME_PER_BYTE: Duration = Duration::from_nanos(120);
/// A block lacks every batch that arrives while it is held. The service rule tolerates this long,
/// because sending a full block takes the rest of its T / 4.
const HOLD_DURATION: Duration = Duration::from_millis(100);
/// The service rule tolerates this time, T / 2, after a block that leaves a backlog.
const MAX_SERVICE_LAG: Duration = Duration::from_millis(300);
/// A block that ends its term does the most harm if it is also late.
const LATE_BEHAVIORS: [Behavior; 3] = [
    Behavior::SlowLeader,
    Behavior::InvalidBlock,
    Behavior::Equivocate,
];

#[derive(Default)]
pub struct ProposerState {
    /// A block that is built, but not yet proposed.
    delayed_block: Option<Block>,
    /// The latest view whose proposal was omitted.
    silent_view: Option<View>,
    /// The latest own proposal's view, and the time by which that of the next view must follow.
    next_deadline: Option<(View, Duration)>,
    /// Whether the latest built block had no room for a queued batch.
    has_backlog: bool,
}

impl ProposerState {
    fn take_delayed_block(&mut self, request: &BuildRequest) -> Option<Block> {
        self.delayed_block.take().filter(|block| {
            (block.header.view, block.header.parent) == (request.view, request.parent)
        })
    }
}

/// The application of one step, with what the state machine knew before that step.
struct FaultyApplication<'a, 'b> {
    adversary: &'a mut Adversary,
    honest: &'a mut LedgerApplication<'b>,
    now: Duration,
    view: View,
    view_deadline: Duration,
    layout: TermLayout,
    timeouts: Timeouts,
}

impl Adversary {
    pub fn step_consensus(
        &mut self,
        now: Now,
        consensus: &mut Consensus,
        application: &mut LedgerApplication<'_>,
    ) -> UnsyncedEffects {
        if !self.faults.behaviors.is_empty() {
            // L1: it never counts as distant, and its advertisement makes honest validators abstain.
            for peer in application.ledger.get_validator_set().list_indexes() {
                consensus.set_round_trip(peer, Duration::ZERO);
            }
        }
        let leaders = consensus.list_upcoming_leaders();
        let needs_padding = self.has_behavior(Behavior::OversizedBlock)
            && leaders.iter().any(|entry| entry.1 == self.own_index);
        self.padding
            .set_signing(needs_padding, application.ledger.genesis());
        let mut application = FaultyApplication {
            adversary: self,
            honest: application,
            now: now.monotonic,
            view: consensus.view(),
            view_deadline: consensus.get_view_deadline(),
            layout: consensus.layout(),
            timeouts: consensus.get_timeouts(),
        };
        consensus.step(now, &mut application)
    }

    /// Returns the median round trip to the honest validators. The more distant half may suspect a
    /// late leader: that is no majority, even if jitter adds a few others.
    fn get_median_round_trip(&self) -> Duration {
        let honest_peers = self
            .round_trips
            .iter()
            .filter(|(peer, _)| !self.faults.accomplices.contains(&(peer.0 as usize)));
        let mut round_trips = Vec::from_iter(honest_peers.map(|entry| *entry.1));
        round_trips.sort_unstable();
        round_trips
            .get(round_trips.len() / 2)
            .copied()
            .unwrap_or_default()
    }

    fn is_late(&self) -> bool {
        LATE_BEHAVIORS
            .into_iter()
            .any(|behavior| self.has_behavior(behavior))
    }
}

impl FaultyApplication<'_, '_> {
    /// Returns the latest time at which a proposal for `view` reaches enough voters in time (L3).
    ///
    /// Within a term, voters count from the arrival of the previous proposal, so the delay of the
    /// links cancels out and their deadline is the leader's own.
    fn get_proposal_deadline(&self, view: View) -> Duration {
        let state = &self.adversary.proposer;
        if self.layout.get_index(view) > 0 {
            let previous = state.next_deadline.filter(|entry| entry.0.next() == view);
            let deadline = previous.map_or(self.now, |entry| entry.1);
            return if view == self.view {
                deadline.min(self.view_deadline)
            } else {
                deadline
            };
        }
        if view != self.view {
            // The term began in this step.
            return Duration::MAX;
        }
        // A voter saw a quorum enter the lottery at most half a round trip before this validator did.
        self.view_deadline
            .saturating_sub(self.adversary.get_median_round_trip())
    }

    /// Returns the latest time at which the leader proposes `request`.
    fn get_release_time(&self, request: &BuildRequest) -> Duration {
        // The payload is estimated until it is built.
        let delayed_block = self.adversary.proposer.delayed_block.as_ref();
        let payload_size = delayed_block.map_or_else(
            || {
                self.honest
                    .mempool
                    .get_statistics()
                    .eligible
                    .size_bytes
                    .min(request.max_payload_bytes) as u32
            },
            |block| block.header.payload_size,
        );
        self.get_proposal_deadline(request.view)
            .saturating_sub(SENDING_TIME_PER_BYTE * payload_size + DEADLINE_MARGIN)
    }

    fn build_contents(&mut self, mut request: BuildRequest) -> Option<Block> {
        // Voters accept 1.5 windows of incomplete blocks (L6).
        if request.max_payload_bytes == 0
            || request.view > self.view.next()
            || !self.adversary.take_action(Behavior::OversizedBlock)
        {
            return self.honest.build_block(request);
        }
        // A smaller budget would omit batches, which breaks the service rule.
        request.max_payload_bytes = request.max_payload_bytes.max(MIN_FULL_BUDGET_BYTES);
        let block = self.honest.build_block(request)?;
        self.adversary
            .padding
            .pad_block(self.honest.ledger, &request, &block)
    }
}

impl Application for FaultyApplication<'_, '_> {
    /// A full backlog makes the next block due at once, so that a late leader chooses when to build it.
    fn get_backlog(&mut self, parent: &Digest, max_payload_bytes: usize) -> Backlog {
        let parent_view = self
            .honest
            .ledger
            .get_block(parent)
            .map(|block| block.header.view);
        let can_pad =
            self.adversary.has_behavior(Behavior::OversizedBlock) && parent_view <= Some(self.view);
        if self.adversary.is_late() || can_pad {
            return Backlog::Full;
        }
        self.honest.get_backlog(parent, max_payload_bytes)
    }

    fn build_block(&mut self, request: BuildRequest) -> Option<Block> {
        if self.adversary.has_behavior(Behavior::SilentLeader) {
            if self.adversary.proposer.silent_view.replace(request.view) != Some(request.view) {
                self.adversary.count_actions(Behavior::SilentLeader, 1);
            }
            return None;
        }
        let release_at = if self.adversary.is_late() {
            self.get_release_time(&request)
        } else {
            Duration::ZERO
        };
        if self.now + HOLD_DURATION < release_at && self.adversary.proposer.delayed_block.is_none()
        {
            return None;
        }
        let block = match self.adversary.proposer.take_delayed_block(&request) {
            Some(block) => block,
            None => {
                let block = self.build_contents(request)?;
                let queued = self.honest.mempool.get_statistics().eligible;
                let state = &mut self.adversary.proposer;
                state.has_backlog = queued.transfer_count > block.header.receipt_count as usize;
                block
            }
        };
        if self.now < release_at {
            self.adversary.proposer.delayed_block = Some(block);
            return None;
        }
        self.adversary.take_action(Behavior::SlowLeader);
        let state = &mut self.adversary.proposer;
        let deadline = self.now
            + self.timeouts.get_interval_after(&block.header)
            + self.timeouts.get_proposal_timeout();
        let backlog_deadline = self.now + MAX_SERVICE_LAG - DEADLINE_MARGIN;
        let deadline = if state.has_backlog {
            deadline.min(backlog_deadline)
        } else {
            deadline
        };
        state.next_deadline = Some((request.view, deadline));
        Some(block)
    }

    fn validate_block(&mut self, block: &Block) -> Verdict {
        self.honest.validate_block(block)
    }
}
