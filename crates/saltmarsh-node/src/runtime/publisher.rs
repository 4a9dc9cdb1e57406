//! Shows the consensus thread's progress to the other threads: snapshots, status and latencies.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use saltmarsh_api::{Leadership, MAX_RECENT_BLOCKS, RecentBlock};
use saltmarsh_consensus::{Body, LeaderState, Message, TermLayout};
use saltmarsh_engine::{Destination, Now, StepOutput, Validator};
use saltmarsh_types::{Header, HeaderVersion, Height, View, VoteKind};

use crate::chain::{ChainSnapshot, FinalizationWindow};
use crate::clock::read_clocks;
use crate::participation::RecentViews;
use crate::state::{ConsensusStatus, NodeState};

/// The parts of a step. Each is recorded as its sum between two finalizations.
const STEP_STAGES: [&str; 3] = ["compute", "commit", "send"];
/// Two votes for each of the blocks of 6 s, at 20 blocks per second.
const MAX_VOTE_TIMES: usize = 256;
/// Catch-up ends with a block that has this validator's vote, or is at most this old.
const MAX_AGE_AFTER_CATCH_UP_MS: u64 = 500;
/// The peers' votes are also published while the view does not change.
const PEER_REFRESH_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Publisher<'a> {
    node: &'a NodeState,
    finalizations: FinalizationWindow,
    published_height: Option<Height>,
    has_connected_quorum: bool,
    peers_published_at: Instant,
    recent_views: RecentViews,
    /// The height that follows the latest recorded block, and its term if no term fails.
    expected_block: Option<(Height, u64)>,
    /// The Unix time at which each recent vote of this validator was first sent.
    vote_times_ms: BTreeMap<(View, VoteKind), u64>,
    step_durations: [Duration; 3],
}

impl<'a> Publisher<'a> {
    pub fn new(node: &'a NodeState) -> Self {
        Self {
            node,
            finalizations: FinalizationWindow::default(),
            published_height: None,
            has_connected_quorum: false,
            peers_published_at: Instant::now(),
            recent_views: RecentViews::default(),
            expected_block: None,
            vote_times_ms: BTreeMap::new(),
            step_durations: Default::default(),
        }
    }

    /// `durations` is in the order of [`STEP_STAGES`].
    pub fn add_step_durations(&mut self, durations: [Duration; 3]) {
        for (total, duration) in self.step_durations.iter_mut().zip(durations) {
            *total += duration;
        }
    }

    pub fn record_votes(&mut self, now: Now, messages: &[(Destination, Message)]) {
        for (_, message) in messages {
            let vote = match &message.body {
                Body::Proposal(proposal) => &proposal.leader_vote.signed.vote,
                Body::Vote(message) => &message.signed.vote,
                _ => continue,
            };
            self.vote_times_ms
                .entry((vote.view, vote.kind))
                .or_insert(now.unix_ms);
            if self.vote_times_ms.len() > MAX_VOTE_TIMES {
                self.vote_times_ms.pop_first();
            }
        }
    }

    pub fn publish_step(&mut self, validator: &Validator, output: &StepOutput) {
        self.publish_status(validator, output);
        if !output.finalized.is_empty() {
            let (now, layout) = (read_clocks(), TermLayout::new(validator.validators()));
            for block in &output.finalized {
                self.record_block(now, layout, &block.header);
                #[cfg(feature = "hooks")]
                self.node.hooks.observe_finalized_block(now, block);
            }
            for (stage, duration) in STEP_STAGES
                .into_iter()
                .zip(mem::take(&mut self.step_durations))
            {
                self.node.metrics.record_stage(stage, duration);
            }
        }
        self.publish_snapshot();
        let has_connected_quorum = self.node.services.has_connected_quorum();
        if mem::replace(&mut self.has_connected_quorum, has_connected_quorum)
            != has_connected_quorum
        {
            self.node.snapshot.send_modify(|_| {});
        }
    }

    /// Wakes the requests that wait for a block, if the visible height changed.
    fn publish_snapshot(&mut self) {
        let services = &self.node.services;
        let height = services
            .is_serving()
            .then(|| services.ledger.get_finalized_height());
        if mem::replace(&mut self.published_height, height) == height {
            return;
        }
        if let Some(finalization) = services.block_store.get_latest_finalization() {
            self.finalizations.push(finalization);
        }
        self.node.status.lock().published_at = read_clocks().monotonic;
        self.node.snapshot.send_replace(height.map(|_| {
            Arc::new(ChainSnapshot {
                state: services.ledger.get_state(),
                finalizations: self.finalizations.clone(),
            })
        }));
    }

    fn publish_status(&mut self, validator: &Validator, output: &StepOutput) {
        let (activity, view) = (validator.get_activity(), validator.get_view());
        let mut status = self.node.status.lock();
        status.counters = validator.counters();
        if mem::replace(&mut status.view, view) != view
            || self.peers_published_at.elapsed() >= PEER_REFRESH_INTERVAL
        {
            self.peers_published_at = Instant::now();
            self.publish_members(validator, &mut status);
            status.wal_size_bytes = validator.get_wal_size_bytes();
        }
        for &(leader, abandoned) in &output.abandoned_terms {
            self.node.metrics.record_abandoned_term(abandoned.cause);
            status.abandoned_terms.insert(leader, abandoned);
        }
        if let Some(leaders) = &output.forward_targets {
            status.upcoming_leaders.clone_from(leaders);
        }
        let previous_activity = mem::replace(&mut status.activity, activity);
        drop(status);
        if previous_activity != activity {
            tracing::info!(
                ?activity,
                view = view.map(|view| view.0),
                "the validator's activity changed"
            );
        }
    }

    fn publish_members(&mut self, validator: &Validator, status: &mut ConsensusStatus) {
        if let Some(view) = status.view {
            self.recent_views.record_view(Instant::now(), view);
        }
        let is_recent = |view| self.recent_views.is_recent(view);
        status.recent_voters = (validator.list_peers().into_iter())
            .map(|(id, peer)| (id, peer.latest_vote_view.is_some_and(is_recent)))
            .collect();
        let current = (validator.get_consensus()).map(|consensus| consensus.get_leadership());
        status.leadership = current.and_then(|current| {
            let leader = validator.validators().get_member(current.leader?)?.id;
            Some(Leadership {
                term: current.term.0,
                leader,
                next_leader: leader,
                alert_level: 0,
            })
        });
        // Terms are numbered anew when protocol version 2 starts.
        (status.abandoned_terms)
            .retain(|_, abandoned| current.is_none_or(|current| abandoned.term <= current.term));
    }

    /// Returns the term of `header`, and the number of terms that failed directly before it.
    /// `layout` is that of the current epoch, which may be later than the header's.
    fn record_term(&mut self, layout: TermLayout, header: &Header) -> (u64, u64) {
        let term = match header.version {
            HeaderVersion::V1 => header.view.0,
            _ => layout.get_term(header.view).0,
        };
        let is_last = LeaderState::from_header(header).is_none_or(|state| state.is_last)
            || header.is_epoch_boundary()
            || layout.is_last_index(header.view);
        let expected_term = (self.expected_block)
            .replace((header.height.next(), term + u64::from(is_last)))
            .filter(|&(height, _)| height == header.height)
            .map_or(term, |(_, expected_term)| expected_term);
        (term, term.saturating_sub(expected_term))
    }

    fn record_block(&mut self, now: Now, layout: TermLayout, header: &Header) {
        tracing::debug!(
            height = header.height.0,
            view = header.view.0,
            receipt_count = header.receipt_count,
            "a block became final"
        );
        let is_catch_up = self.is_catch_up(now, header);
        let (term, failed_term_count) = self.record_term(layout, header);
        let mut recent_blocks = self.node.recent_blocks.lock();
        if recent_blocks.len() == MAX_RECENT_BLOCKS {
            recent_blocks.pop_front();
        }
        recent_blocks.push_back(RecentBlock {
            height: header.height,
            view: header.view,
            term,
            failed_term_count,
            timestamp_ms: header.timestamp_ms,
            finalized_at_ms: now.unix_ms,
            is_catch_up,
            receipt_count: header.receipt_count,
            payload_size: header.payload_size,
        });
        drop(recent_blocks);
        if !is_catch_up {
            self.record_latencies(now, header);
        }
    }

    /// Whether the age of the block is this validator's absence, not a latency of the network.
    fn is_catch_up(&self, now: Now, header: &Header) -> bool {
        let has_voted = self
            .vote_times_ms
            .contains_key(&(header.view, VoteKind::Notarize));
        let follows_catch_up = self
            .node
            .recent_blocks
            .lock()
            .back()
            .is_some_and(|block| block.is_catch_up);
        let max_age_ms = match follows_catch_up {
            true => MAX_AGE_AFTER_CATCH_UP_MS,
            false => self.node.config.api.stall_timeout_ms,
        };
        let is_old = now.unix_ms > header.timestamp_ms + max_age_ms;
        self.published_height.is_none()
            || self.node.catch_up.lock().is_some()
            || (is_old && !has_voted)
    }

    fn record_latencies(&self, now: Now, header: &Header) {
        let metrics = &self.node.metrics;
        let get_elapsed =
            |start_ms, end_ms: u64| Duration::from_millis(end_ms.saturating_sub(start_ms));
        metrics.record_finality_latency(get_elapsed(header.timestamp_ms, now.unix_ms));
        let get_vote_time = |kind| self.vote_times_ms.get(&(header.view, kind)).copied();
        if let Some(notarize_ms) = get_vote_time(VoteKind::Notarize)
            && let Some(finalize_ms) = get_vote_time(VoteKind::Finalize)
        {
            metrics.record_stage("proposal", get_elapsed(header.timestamp_ms, notarize_ms));
            metrics.record_stage("notarization", get_elapsed(notarize_ms, finalize_ms));
            metrics.record_stage("finalization", get_elapsed(finalize_ms, now.unix_ms));
        }
    }
}
