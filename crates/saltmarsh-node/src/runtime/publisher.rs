//! Shows the consensus thread's progress to the other threads: snapshots, status and latencies.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use saltmarsh_api::{MAX_RECENT_BLOCKS, RecentBlock, UpcomingLeader};
use saltmarsh_consensus::{Body, LeaderState, Leadership, Message, TermLayout, VoteHistory};
use saltmarsh_engine::{Destination, Now, StepOutput, Validator};
use saltmarsh_types::{
    ExecutedBlock, Header, HeaderVersion, Height, ValidatorId, ValidatorSet, View, VoteKind,
};

use crate::chain::{ChainSnapshot, FinalizationWindow};
use crate::clock::read_clocks;
use crate::participation::RecentViews;
use crate::state::{ConsensusStatus, NodeState};
use crate::term_history::{FailureSource, TermFailure};

/// The parts of a step. Each is recorded as its sum between two finalizations.
const STEP_STAGES: [&str; 3] = ["compute", "commit", "send"];
/// Two votes for each of the blocks of 6 s, at 20 blocks per second.
const MAX_VOTE_TIMES: usize = 256;
/// Catch-up ends with a block that has this validator's vote, or is at most this old.
const MAX_AGE_AFTER_CATCH_UP_MS: u64 = 500;
/// The peers' votes are also published while the view does not change.
const PEER_REFRESH_INTERVAL: Duration = Duration::from_millis(250);

/// What the header of a final block shows of its term.
struct BlockTerm {
    height: Height,
    term: u64,
    /// The term's leader, unless the block is the last of the term.
    continuing_leader: Option<ValidatorId>,
}

impl BlockTerm {
    /// `layout` is that of the current epoch, which may be later than that of `header`.
    fn new(layout: TermLayout, header: &Header) -> Self {
        let state = LeaderState::from_header(header).filter(|state| {
            !state.is_last && !header.is_epoch_boundary() && !layout.is_last_index(header.view)
        });
        Self {
            height: header.height,
            term: match header.version {
                HeaderVersion::V1 => header.view.0,
                _ => layout.get_term(header.view).0,
            },
            continuing_leader: state.map(|state| state.leader),
        }
    }
}

pub(super) struct Publisher<'a> {
    node: &'a NodeState,
    finalizations: FinalizationWindow,
    published_height: Option<Height>,
    has_connected_quorum: bool,
    peers_published_at: Instant,
    recent_views: RecentViews,
    latest_block: BlockTerm,
    /// The Unix time at which each recent vote of this validator was first sent.
    vote_times_ms: BTreeMap<(View, VoteKind), u64>,
    step_durations: [Duration; 3],
}

impl<'a> Publisher<'a> {
    pub fn new(node: &'a NodeState) -> Self {
        let state = node.services.ledger.get_state();
        Self {
            node,
            finalizations: FinalizationWindow::default(),
            published_height: None,
            has_connected_quorum: false,
            peers_published_at: Instant::now(),
            recent_views: RecentViews::default(),
            latest_block: BlockTerm::new(TermLayout::new(state.validator_set()), state.header()),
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
        self.publish_blocks(validator.validators(), &output.finalized);
    }

    /// Call it also without `finalized` blocks. `validators` is the set of the current epoch.
    pub fn publish_blocks(&mut self, validators: &ValidatorSet, finalized: &[Arc<ExecutedBlock>]) {
        if !finalized.is_empty() {
            let (now, layout) = (read_clocks(), TermLayout::new(validators));
            for block in finalized {
                self.record_block(now, layout, &block.header);
                self.node.metrics.record_outcomes(&block.outcomes);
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
                finalizations: Arc::new(self.finalizations.clone()),
            })
        }));
        self.node.wake_follower_server();
    }

    fn publish_status(&mut self, validator: &Validator, output: &StepOutput) {
        let (activity, view) = (validator.get_activity(), validator.get_view());
        let mut status = self.node.status.lock();
        status.counters = validator.counters();
        status.is_wal_lost = validator.vote_history() == VoteHistory::Lost;
        if mem::replace(&mut status.view, view) != view
            || self.peers_published_at.elapsed() >= PEER_REFRESH_INTERVAL
        {
            self.peers_published_at = Instant::now();
            self.publish_members(validator, &mut status);
            status.wal_size_bytes = validator.get_wal_size_bytes();
        }
        self.publish_terms(validator, output, &mut status);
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
        let now = Instant::now();
        if let Some(view) = status.view {
            self.recent_views.record_view(now, view);
        }
        let peers = validator.list_peers().into_iter();
        status.recent_voters = peers
            .map(|(id, peer)| (id, self.recent_views.is_voting(now, peer)))
            .collect();
    }

    fn publish_terms(
        &self,
        validator: &Validator,
        output: &StepOutput,
        status: &mut ConsensusStatus,
    ) {
        (status.term, status.leader, status.view_timeout) = (None, None, None);
        if let Some(consensus) = validator.get_consensus() {
            let Leadership { term, leader } = consensus.get_leadership();
            status.term = Some(term.0);
            status.view_timeout = Some(consensus.get_timeouts().view_timeout);
            status.leader = leader.map(|index| UpcomingLeader {
                view: consensus.layout().get_first_view(term),
                validator: validator.validators().members()[index.as_usize()].id,
            });
        }
        for &(leader, ended) in output
            .ended_terms
            .iter()
            .filter(|(_, ended)| ended.has_failed)
        {
            self.node.metrics.count_failed_terms(leader, 1);
            status.term_history.record_failure(TermFailure {
                term: ended.term.0,
                leader,
                ended_at_ms: read_clocks().unix_ms,
                source: FailureSource::Nullification(ended.cause),
            });
        }
        for (_, abandoned) in &output.abandoned_terms {
            self.node.metrics.record_abandoned_term(abandoned.cause);
        }
    }

    /// Returns the term of `header`, and the number of terms that failed directly before it.
    fn record_term(&mut self, layout: TermLayout, header: &Header) -> (u64, u64) {
        let parent = mem::replace(&mut self.latest_block, BlockTerm::new(layout, header));
        let term = self.latest_block.term;
        // Terms after the genesis block fail only because validators start at different times.
        if parent.height.next() != header.height || parent.height == Height(0) {
            return (term, 0);
        }
        if parent.continuing_leader.is_some() && term > parent.term {
            self.node
                .status
                .lock()
                .term_history
                .record_failure(TermFailure {
                    term: parent.term,
                    leader: parent.continuing_leader,
                    ended_at_ms: header.timestamp_ms,
                    source: FailureSource::Chain,
                });
        }
        let expected_term = parent.term + u64::from(parent.continuing_leader.is_none());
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
        if !is_catch_up && self.node.follower.is_none() {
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
