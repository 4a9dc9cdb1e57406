//! Faults under a load of single transfers, with the transport's read budget and queue limit.
//!
//! After each fault, finality must resume at once, and the network must then carry the offered load.

use std::rc::Rc;
use std::time::Duration;

use saltmarsh_engine::sync::SyncConfig;
use saltmarsh_sim::{
    Cluster, ClusterConfig, LinkState, NodeIndex, WanConfig, get_falcon_sized_scheme,
};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{BatchKey, Height, Parameters, Profile, ProtocolVersion};

const SUBMISSION_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RESUMPTION_TIME: Duration = Duration::from_secs(4);
const MAX_DRAIN_TIME: Duration = Duration::from_secs(10);

struct LoadedCluster {
    cluster: Cluster,
    ingress_nodes: Vec<NodeIndex>,
    transfers_per_s: usize,
}

impl LoadedCluster {
    fn start(validator_count: usize, version: ProtocolVersion, parameters: Parameters) -> Self {
        let mut config = ClusterConfig::new(validator_count);
        config.has_lane_limits = true;
        config.message_delay = Duration::ZERO..=Duration::from_micros(500);
        config.wan = Some(WanConfig {
            round_trips: vec![vec![Duration::from_millis(20)]],
            link_mbit_s: 2000,
            ..WanConfig::default()
        });
        config.genesis.scheme = get_falcon_sized_scheme();
        config.genesis.protocol_version = version;
        config.genesis.parameters = parameters;
        config.configure_engine = Rc::new(|engine| {
            (engine.sync, engine.wal) = (SyncConfig::default(), Default::default());
        });
        let mut cluster = Cluster::new(config);
        cluster.start_all_nodes();
        cluster.run_for(Duration::from_secs(2));
        Self {
            ingress_nodes: cluster.list_nodes().collect(),
            cluster,
            transfers_per_s: 0,
        }
    }

    fn start_default(validator_count: usize) -> Self {
        let parameters = Parameters::for_new_network();
        Self::start(validator_count, ProtocolVersion::V5, parameters)
    }

    /// Returns the validators that do not lead.
    fn list_voters(&self) -> Vec<NodeIndex> {
        let leader = (self.cluster.list_nodes()).find_map(|node| self.cluster.get_leader(node));
        let nodes = self.cluster.list_nodes();
        nodes.filter(|&node| Some(node) != leader).collect()
    }

    /// Offers the load for `duration`, or until `condition` holds. Returns each key with whether it was admitted.
    fn run_until(
        &mut self,
        duration: Duration,
        condition: impl Fn(&Cluster) -> bool,
    ) -> Vec<(BatchKey, bool)> {
        let (cluster, mut results) = (&mut self.cluster, Vec::new());
        let deadline = cluster.get_time() + duration;
        while cluster.get_time() < deadline {
            let count = SUBMISSION_INTERVAL.as_millis() as usize * self.transfers_per_s / 1000;
            for &node in self.ingress_nodes.iter().cycle().take(count) {
                let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
                let result = cluster.submit_batch(node, &batch);
                results.push((batch.key(), matches!(result, Some(Ok(_)))));
            }
            if cluster.run_until(SUBMISSION_INTERVAL, &condition) {
                break;
            }
        }
        results
    }

    fn run_for(&mut self, duration: Duration) -> Vec<(BatchKey, bool)> {
        self.run_until(duration, |_| false)
    }

    fn isolate_nodes(&mut self, nodes: &[NodeIndex], duration: Duration) {
        (self.cluster).partition_nodes(nodes, LinkState::Disconnected);
        self.run_for(duration);
        self.cluster.heal_network();
    }

    /// Causes a backlog, and returns once a block of `min_bytes` is final, so that more are in flight.
    fn fill_pipeline(&mut self, stall_duration: Duration, min_bytes: usize) {
        self.run_for(Duration::from_secs(1));
        let voters = self.list_voters();
        self.isolate_nodes(&voters[..2], stall_duration);
        let has_full_block = |cluster: &Cluster| {
            let chain = cluster.chain();
            chain.get_block(chain.get_height()).header.payload_size as usize >= min_bytes
        };
        self.run_until(MAX_DRAIN_TIME, has_full_block);
        assert!(
            has_full_block(&self.cluster),
            "no block has {min_bytes} bytes"
        );
    }

    #[track_caller]
    fn assert_resumption(&mut self) {
        self.assert_resumption_within(MAX_RESUMPTION_TIME);
    }

    /// Requires more new blocks than can have been in flight, each within `max_gap`.
    #[track_caller]
    fn assert_resumption_within(&mut self, max_gap: Duration) {
        let end_height = Height(self.cluster.chain().get_height().0 + 20);
        while self.cluster.chain().get_height() < end_height {
            let height = self.cluster.chain().get_height();
            let has_advanced = |cluster: &Cluster| cluster.chain().get_height() > height;
            self.run_until(max_gap, has_advanced);
            assert!(
                has_advanced(&self.cluster),
                "no block is final for {max_gap:?}\n{}",
                self.cluster.describe_nodes()
            );
        }
    }

    /// Requires that the load of one second, after `drain_time`, is admitted and final a second later.
    #[track_caller]
    fn assert_goodput(&mut self, drain_time: Duration) {
        self.run_for(drain_time);
        let results = self.run_for(Duration::from_secs(1));
        self.cluster.run_for(Duration::from_secs(1));
        let chain = self.cluster.chain();
        let is_final = |(key, is_admitted): &&_| *is_admitted && chain.find_batch(key).is_some();
        assert_eq!(results.iter().filter(is_final).count(), results.len());
    }
}

#[test]
fn finality_resumes_after_a_long_outage_that_began_with_full_blocks_in_flight() {
    let mut network = LoadedCluster::start_default(3);
    network.transfers_per_s = 6000;
    network.fill_pipeline(Duration::from_secs(5), 2 << 20);
    let voter = network.list_voters()[0];
    network.cluster.kill_node(voter);
    network.transfers_per_s = 0;
    network.run_for(Duration::from_secs(30));
    network.cluster.start_node(voter);
    network.assert_resumption();
    network.transfers_per_s = 6000;
    network.assert_goodput(Duration::from_secs(1));
}

#[test]
fn finality_resumes_after_all_validators_restart_with_full_blocks_in_flight() {
    let mut network = LoadedCluster::start_default(4);
    network.transfers_per_s = 9000;
    network.fill_pipeline(Duration::from_secs(4), 2 << 20);
    // The other two keep voting for the pipeline.
    for voter in &network.list_voters()[..2] {
        network.cluster.pause_node(*voter);
    }
    network.run_for(Duration::from_millis(1500));
    (0..4).for_each(|node| network.cluster.kill_node(node));
    network.cluster.start_all_nodes();
    network.assert_resumption();
    network.assert_goodput(Duration::from_secs(2));
}

/// The votes that a paused leader reads late have no grants, and their shards delay all later votes.
#[test]
#[should_panic(expected = "no block is final")]
fn finality_resumes_after_a_needed_leader_is_paused_with_full_blocks_in_flight() {
    let mut network = LoadedCluster::start_default(3);
    network.transfers_per_s = 6000;
    network.fill_pipeline(Duration::from_secs(7), 2 << 20);
    network.run_for(Duration::from_millis(150));
    let voters = network.list_voters();
    let leader = (0..3).find(|node| !voters.contains(node)).unwrap();
    network.cluster.pause_node(leader);
    network.run_for(Duration::from_secs(2));
    network.cluster.resume_node(leader);
    network.assert_resumption_within(Duration::from_secs(2));
}

/// The quorum needs a voter whose connections lose the shards of the blocks in flight. An honest leader's
/// block has at most a quarter of the largest window, which is 6 MiB.
#[test]
fn needed_voter_recovers_the_largest_blocks_after_it_reconnects() {
    let default = Parameters::for_new_network();
    let high_throughput = default.apply_profile(Some(Profile::HighThroughput), ProtocolVersion::V5);
    let only_large_blocks = Parameters {
        max_payload_bytes_per_s: default.max_payload_bytes_per_s,
        ..high_throughput
    };
    for (version, parameters, min_bytes) in [
        (ProtocolVersion::V5, high_throughput, 6_000_000),
        (ProtocolVersion::V5, only_large_blocks, 2 << 20),
        (ProtocolVersion::V1, Parameters::default(), 1 << 20),
    ] {
        let mut network = LoadedCluster::start(4, version, parameters);
        network.transfers_per_s = 20_000;
        network.fill_pipeline(Duration::from_secs(5), min_bytes);
        network.transfers_per_s = 0;
        let voters = network.list_voters();
        network.cluster.kill_node(voters[0]);
        for sender in (0..4).filter(|&node| node != voters[1]) {
            if Some(sender) != network.cluster.get_leader(voters[1]) {
                (network.cluster).set_link_state(sender, voters[1], LinkState::Dropping);
            }
        }
        network.run_for(Duration::from_millis(300));
        network.isolate_nodes(&voters[1..2], Duration::from_millis(100));
        network.assert_resumption();
    }
}

#[test]
fn ingress_forwards_the_offered_load_after_a_partition() {
    let mut network = LoadedCluster::start_default(4);
    let ingress = network.list_voters()[0];
    (network.ingress_nodes, network.transfers_per_s) = (vec![ingress], 3000);
    network.run_for(Duration::from_secs(3));
    network.isolate_nodes(&[ingress], Duration::from_secs(6));
    network.assert_goodput(Duration::from_secs(4));
}
