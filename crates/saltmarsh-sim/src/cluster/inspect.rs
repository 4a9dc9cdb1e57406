//! Reading a cluster's state, and building inputs for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::{Consensus, LeaderSelector, Term};
use saltmarsh_crypto::SecretKey;
use saltmarsh_engine::{EngineConfig, EngineError, Services, Validator};
use saltmarsh_types::testing::{TestNetwork, build_batch_id, sign_vote};
use saltmarsh_types::{
    Batch, Digest, Epoch, Height, SignedVote, Transfer, ValidatorId, View, Vote,
};

use super::{Cluster, ClusterConfig, NodeIndex};
use crate::{ChainModel, Coverage};

impl Cluster {
    pub fn config(&self) -> &ClusterConfig {
        &self.config
    }

    /// The genesis and its secret keys.
    pub fn test_network(&self) -> &TestNetwork {
        &self.test_network
    }

    /// The longest chain that any node has finalized.
    pub fn chain(&self) -> &ChainModel {
        &self.checker.chain
    }

    pub fn coverage(&self) -> &Coverage {
        &self.checker.coverage
    }

    /// Returns the virtual time since the cluster was created.
    pub fn get_time(&self) -> Duration {
        self.time
    }

    /// Returns the Unix time of a correct clock.
    pub fn get_true_unix_ms(&self) -> u64 {
        self.config.genesis.timestamp_ms + self.time.as_millis() as u64
    }

    pub fn get_unix_ms(&self, node: NodeIndex) -> u64 {
        self.get_true_unix_ms()
            .saturating_add_signed(self.nodes[node].clock_offset_ms)
    }

    /// Returns the hash of the time, sender and bytes of every message of an engine.
    pub fn get_trace_digest(&self) -> Digest {
        self.trace_hasher.clone().finalize()
    }

    pub fn list_nodes(&self) -> Range<NodeIndex> {
        0..self.nodes.len()
    }

    pub fn get_engine_config(&self, node: NodeIndex) -> &EngineConfig {
        &self.nodes[node].config
    }

    pub fn get_id(&self, node: NodeIndex) -> ValidatorId {
        self.nodes[node].config.own_id
    }

    pub fn is_running(&self, node: NodeIndex) -> bool {
        self.nodes[node].process.is_some()
    }

    pub fn is_paused(&self, node: NodeIndex) -> bool {
        self.nodes[node]
            .process
            .as_ref()
            .is_some_and(|process| process.deferred_inputs.is_some())
    }

    /// Returns the error that stopped `node`, until its next start.
    pub fn get_exit_error(&self, node: NodeIndex) -> Option<&EngineError> {
        self.nodes[node].exit_error.as_ref()
    }

    pub fn get_validator(&self, node: NodeIndex) -> Option<&Validator> {
        Some(&self.nodes[node].process.as_ref()?.components().validator)
    }

    pub fn get_services(&self, node: NodeIndex) -> Option<&Arc<Services>> {
        Some(&self.nodes[node].process.as_ref()?.components().services)
    }

    pub fn get_consensus(&self, node: NodeIndex) -> Option<&Consensus> {
        self.get_validator(node)?.get_consensus()
    }

    /// Returns the time at which the current term of `node` times out unless it makes progress.
    pub fn get_view_deadline(&self, node: NodeIndex) -> Option<Duration> {
        let started_at = self.nodes[node].process.as_ref()?.started_at;
        Some(started_at.saturating_add(self.get_consensus(node)?.get_view_deadline()))
    }

    /// Returns the total of the [`CpuCosts`](crate::CpuCosts) of `node`.
    pub fn get_cpu_time(&self, node: NodeIndex) -> Duration {
        self.nodes[node].cpu_time
    }

    pub fn get_view(&self, node: NodeIndex) -> Option<View> {
        self.get_validator(node)?.get_view()
    }

    /// Returns the height that clients of `node` see, if it serves them.
    pub fn get_served_height(&self, node: NodeIndex) -> Option<Height> {
        let services = self.get_services(node)?;
        services
            .is_serving()
            .then(|| services.ledger.get_finalized_height())
    }

    /// Returns the distinct votes that the engine of `node` ever sent or replayed, in ascending order.
    pub fn list_votes(&self, node: NodeIndex) -> impl DoubleEndedIterator<Item = &Vote> {
        self.checker.list_votes(node)
    }

    /// Returns the bytes that the engine of `node` has sent over open connections.
    pub fn get_sent_bytes(&self, node: NodeIndex) -> u64 {
        self.checker.get_sent_bytes(node)
    }

    /// Returns the first node of the validator that `node` takes for the current leader.
    pub fn get_leader(&self, node: NodeIndex) -> Option<NodeIndex> {
        let index = self.get_consensus(node)?.get_leadership().leader?;
        let members = self.get_validator(node)?.validators().members();
        Some(self.find_nodes(members[index.as_usize()].id)[0])
    }

    /// Returns the leader of `term` of the first epoch, if that term has no lottery.
    pub fn get_rotation_leader(&self, term: Term) -> NodeIndex {
        let selector = LeaderSelector::new(self.test_network.validators().clone());
        selector.get_rotation_leader(term).as_usize()
    }

    /// Returns the secret voting key of the Byzantine `node`, if that is a member of `epoch`.
    pub fn find_voting_key(&self, node: NodeIndex, epoch: Epoch) -> Option<SecretKey> {
        assert!(
            self.checker.is_byzantine(node),
            "node {node} is not marked as Byzantine"
        );
        let validators = self.chain().get_validator_set(epoch);
        let member = validators.get_member(validators.find_index(self.get_id(node))?)?;
        (self.nodes[node].config.find_voting_key)(&member.voting_key)
    }

    /// Signs `vote` as `node`, a Byzantine member of the vote's epoch.
    pub fn sign_vote(&self, node: NodeIndex, vote: Vote) -> SignedVote {
        assert!(
            self.checker.is_byzantine(node),
            "node {node} is not marked as Byzantine"
        );
        let validators = self.chain().get_validator_set(vote.epoch);
        let index = validators
            .find_index(self.get_id(node))
            .expect("the node is a member");
        sign_vote(validators, vote, index)
    }

    /// Returns a batch with a new, current ID, signed by the owner of the first payer.
    pub fn build_batch(&mut self, transfers: Vec<Transfer>) -> Batch {
        let id = build_batch_id(self.get_true_unix_ms(), self.allocate_id());
        self.test_network.sign_transfers(
            self.test_network.get_owner(transfers[0].payer),
            id,
            transfers,
        )
    }

    /// Returns one line of state per node.
    pub fn describe_nodes(&self) -> String {
        let lines = self.list_nodes().map(|node| {
            let Some(process) = &self.nodes[node].process else {
                return format!("  node {node}: stopped");
            };
            let (validator, services) = (&process.components().validator, &process.components().services);
            format!(
                "  node {node}: id={} is_byzantine={} {:?} {:?} view={}/{} height={} tip={} is_serving={} sync={:?}",
                self.get_id(node),
                self.checker.is_byzantine(node),
                validator.get_activity(),
                validator.vote_history(),
                validator.validators().epoch(),
                validator.get_view().unwrap_or_default(),
                services.ledger.get_finalized_height(),
                services.block_store.get_tip().height,
                services.is_serving(),
                process.components().synchronizer.get_progress().phase,
            )
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}
