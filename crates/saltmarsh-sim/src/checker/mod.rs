//! The oracle. It observes what validators send, store and serve, and compares that with models
//! that share no logic with consensus or the ledger.
//!
//! A violation is a panic whose message starts with the name of the promise or rule and a colon.

mod chain;
mod leaders;
mod reads;
mod recovery;
mod resources;
mod restart;
mod timers;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use saltmarsh_consensus::{Body, Counters, Message, VoteHistory};
use saltmarsh_engine::sync::{Request, Response, SyncMessage};
use saltmarsh_engine::{Activity, EngineConfig, Services, StepOutput, Validator};
use saltmarsh_types::{
    Decode, Finalization, Genesis, Height, RestartRecord, ValidatorId, Vote, VoteKind,
};

pub use self::chain::ChainModel;
use self::leaders::LeaderModel;
use self::recovery::RecoveryModel;
use self::resources::ResourceUsage;
use self::timers::OpenVotes;
use self::votes::VoteModel;
pub(crate) use self::votes::is_last_of_term;
use crate::coverage::CodePath;
use crate::{Coverage, NodeIndex, Payload};

/// Returns the largest f with 3f < `validator_count`.
pub(crate) fn compute_fault_budget(validator_count: usize) -> usize {
    validator_count.div_ceil(3) - 1
}

pub(crate) fn compute_quorum(validator_count: usize) -> usize {
    validator_count * 2 / 3 + 1
}

/// What is known about one node, across restarts and disk losses.
struct NodeModel {
    config: EngineConfig,
    is_byzantine: bool,
    is_outdated: bool,
    votes: BTreeSet<Vote>,
    open_votes: OpenVotes,
    /// The highest height that clients could see.
    served_height: Height,
    /// The ledger height, and whether it was served, at the last check of this process.
    checked_state: Option<(Height, bool)>,
    counters: Counters,
    recovery: RecoveryModel,
    usage: ResourceUsage,
}

pub(crate) struct Checker {
    pub chain: ChainModel,
    pub coverage: Coverage,
    /// How often an honest validator voted to end a term, by cause.
    pub abandonment_counts: BTreeMap<&'static str, u64>,
    are_rules_checked: bool,
    nodes: Vec<NodeModel>,
    byzantine_ids: BTreeSet<ValidatorId>,
    /// Honest validators that voted after a rollback that they could not detect.
    rolled_back_ids: BTreeSet<ValidatorId>,
    votes: VoteModel,
    leaders: LeaderModel,
    restart: Option<RestartRecord>,
    /// Selects the reads to sample, without affecting the run.
    random: ChaCha8Rng,
}

impl Checker {
    pub fn new(genesis: Arc<Genesis>, are_rules_checked: bool) -> Self {
        Self {
            random: ChaCha8Rng::from_seed(genesis.network_id().0.0),
            chain: ChainModel::new(genesis),
            coverage: Coverage::default(),
            abandonment_counts: BTreeMap::new(),
            are_rules_checked,
            nodes: Vec::new(),
            byzantine_ids: BTreeSet::new(),
            rolled_back_ids: BTreeSet::new(),
            votes: VoteModel::default(),
            leaders: LeaderModel::default(),
            restart: None,
        }
    }

    pub fn add_node(&mut self, config: EngineConfig) {
        self.nodes.push(NodeModel {
            config,
            is_byzantine: false,
            is_outdated: false,
            votes: BTreeSet::new(),
            open_votes: OpenVotes::new(),
            served_height: Height(0),
            checked_state: None,
            counters: Counters::default(),
            recovery: RecoveryModel::default(),
            usage: ResourceUsage::default(),
        });
    }

    pub fn mark_byzantine(&mut self, node: NodeIndex) {
        self.nodes[node].is_byzantine = true;
        self.byzantine_ids.insert(self.nodes[node].config.own_id);
    }

    pub fn is_byzantine(&self, node: NodeIndex) -> bool {
        self.nodes[node].is_byzantine
    }

    /// Returns the highest height that clients of the honest `node` could see.
    pub fn get_served_height(&self, node: NodeIndex) -> Height {
        self.nodes[node].served_height
    }

    /// Returns the number of validators that count among the f faults for safety.
    pub fn count_faulty_validators(&self) -> usize {
        self.byzantine_ids.len() + self.rolled_back_ids.len()
    }

    /// Whether a vote with the key of `node` can be absent from its WAL (R7).
    pub fn may_have_foreign_votes(&self, node: NodeIndex) -> bool {
        self.is_byzantine(node)
            || self
                .rolled_back_ids
                .contains(&self.nodes[node].config.own_id)
    }

    /// Counts `path` if `node` is honest.
    pub fn record_path(&mut self, node: NodeIndex, path: CodePath) {
        self.coverage
            .record_event_if(!self.nodes[node].is_byzantine, path);
    }

    /// Checks a successful step of `validator`, before its messages are checked.
    pub fn check_step(
        &mut self,
        node: NodeIndex,
        validator: &Validator,
        services: &Services,
        output: &StepOutput,
    ) {
        if self.is_outdated(node) {
            return self.check_outdated_step(node, validator, services);
        }
        for block in &output.finalized {
            self.record_header(block.digest, &block.header);
            self.chain.check_block(node, block, &mut self.coverage);
        }
        self.check_recovery(node, validator, services);
        self.check_state(node, services);
        self.check_retention(node, validator, services);
        if !self.is_byzantine(node) {
            if let Some(consensus) = validator.get_consensus() {
                self.record_leadership(validator.validators().epoch(), consensus);
            }
            for (_, abandoned) in &output.abandoned_terms {
                *self
                    .abandonment_counts
                    .entry(abandoned.cause.name())
                    .or_default() += 1;
            }
        }

        let counters = validator.counters();
        let earlier = std::mem::replace(&mut self.nodes[node].counters, counters);
        let is_lost = validator.vote_history() == VoteHistory::Lost;
        let latest_epoch = self.chain.get_latest_validator_set().epoch();
        for (has_occurred, path) in [
            (counters.timeouts > earlier.timeouts, CodePath::Timeout),
            (
                counters.suspicions > earlier.suspicions,
                CodePath::Suspicion,
            ),
            (
                counters.immediate_skips > earlier.immediate_skips,
                CodePath::ImmediateSkip,
            ),
            (
                counters.recovered_proposals > earlier.recovered_proposals,
                CodePath::RecoveredProposal,
            ),
            (
                counters.invalid_blocks > earlier.invalid_blocks,
                CodePath::InvalidBlock,
            ),
            (
                counters.refused_requests > earlier.refused_requests,
                CodePath::RefusedRequest,
            ),
            (
                validator.get_activity() == Activity::AwaitingBlocks,
                CodePath::AwaitingBlocks,
            ),
            (
                is_lost && output.validator_set.is_some(),
                CodePath::EpochChangeWhileLost,
            ),
            (
                validator.validators().epoch().next() < latest_epoch,
                CodePath::SeveralEpochsBehind,
            ),
        ] {
            if has_occurred {
                self.record_path(node, path);
            }
        }
    }

    /// Checks a message of the engine of `node`.
    pub fn check_output(&mut self, time: Duration, node: NodeIndex, payload: &Payload) {
        if self.is_outdated(node) {
            return;
        }
        self.record_proposal(payload);
        if let Some((signed, message)) = payload.get_vote().zip(payload.message.as_ref()) {
            if !self.is_byzantine(node) && !self.has_sent_vote(node, &signed.vote) {
                self.votes.step_votes.push((signed.vote, message.status));
                if signed.vote.kind == VoteKind::Finalize {
                    self.nodes[node].open_votes.push_back((signed.vote, time));
                }
            }
            self.check_vote(node, signed.vote);
        } else if let Some(Body::Signatures(signatures)) = payload.get_body() {
            self.check_signatures(node, signatures);
            let paths = [
                CodePath::NotarizationRepair,
                CodePath::NullificationRepair,
                CodePath::FinalizationRepair,
            ];
            self.record_path(node, paths[signatures.vote.kind as usize]);
        } else if let Some(Body::Shards { .. }) = payload.get_body() {
            self.record_path(node, CodePath::BlockRepair);
        } else if let Some(Message {
            status,
            body: Body::LotteryEntry(entry),
        }) = &payload.message
        {
            self.check_lottery_entry(node, entry, status);
        }
        match payload.decode_sync_message() {
            Some(SyncMessage::Request {
                request: Request::Manifest(_),
                ..
            }) => self.nodes[node].recovery.has_requested_snapshot = true,
            Some(SyncMessage::Response {
                response: Response::Finalization(bytes),
                ..
            }) => {
                let finalization =
                    Finalization::from_bytes(bytes).expect("P3: a served finalization decodes");
                self.check_finalization(node, &finalization);
            }
            Some(SyncMessage::Response {
                response: Response::Pruned { .. },
                ..
            }) => self.record_path(node, CodePath::PrunedResponse),
            _ => {}
        }
    }

    pub fn check_suspension(&self, node: NodeIndex, peer: NodeIndex) {
        assert!(
            self.is_byzantine(node) || self.is_byzantine(peer),
            "honest peer blocked: node {node} suspends node {peer}"
        );
    }
}
