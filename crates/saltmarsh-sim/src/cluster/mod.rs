//! A cluster in virtual time, and the interface that scripts use to control it.
//!
//! Equal configurations and equal calls give equal runs. Every method that runs engine code also
//! runs the checker, which panics on a violation.

mod config;
mod cpu;
mod event;
mod inspect;
mod lane_limits;
mod lifecycle;
mod network;
mod process;
mod restart;
mod usage;
mod wan;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_crypto::Hasher;
use saltmarsh_engine::{EngineConfig, EngineError};
use saltmarsh_storage::{MemoryFileSystem, Wal};
use saltmarsh_types::testing::TestNetwork;
use saltmarsh_types::{Epoch, Genesis, Height, ValidatorId};

pub use self::config::ClusterConfig;
pub use self::cpu::{CpuCosts, HostLoad};
use self::event::{Event, EventQueue, Input};
use self::lane_limits::LaneReader;
pub use self::lifecycle::DiskFault;
use self::network::Network;
pub use self::network::{Envelope, FilterAction, FilterId, LinkState, SentMessage};
use self::process::Process;
pub use self::restart::remove_wal;
pub use self::usage::{Usage, UsageByType};
pub use self::wan::WanConfig;
use crate::checker::Checker;

/// A machine. Node `i` runs genesis validator `i`; twins and added validators follow.
pub type NodeIndex = usize;

struct Node {
    config: EngineConfig,
    disk: MemoryFileSystem,
    process: Option<Box<Process>>,
    /// By lane. It is empty without [`ClusterConfig::has_lane_limits`].
    readers: Vec<LaneReader>,
    clock_offset_ms: i64,
    /// The latest epoch whose validator set catch-up has reported to the transport.
    authenticated_epoch: Epoch,
    has_disk_fault: bool,
    /// The disk's sync count once the injected sync failure has occurred.
    failed_sync_count: Option<u64>,
    exit_error: Option<EngineError>,
    cpu_time: Duration,
    host_load: HostLoad,
}

pub struct Cluster {
    config: ClusterConfig,
    test_network: TestNetwork,
    genesis: Arc<Genesis>,
    random: ChaCha8Rng,
    time: Duration,
    /// The time that the running task has taken so far. It delays the task's messages.
    task_duration: Duration,
    queue: EventQueue,
    nodes: Vec<Node>,
    network: Network,
    /// The latest ID of a process, connection, filter or batch.
    last_id: u64,
    trace_hasher: Hasher,
    usage: UsageByType,
    pub(crate) checker: Checker,
}

impl Cluster {
    /// Creates one stopped node, with a new WAL, per genesis validator.
    pub fn new(config: ClusterConfig) -> Self {
        let test_network = TestNetwork::new(&config.genesis);
        let genesis = Arc::new(test_network.genesis.clone());
        let mut cluster = Self {
            checker: Checker::new(genesis.clone(), config.are_rules_checked),
            random: ChaCha8Rng::seed_from_u64(config.seed),
            time: Duration::ZERO,
            task_duration: Duration::ZERO,
            queue: EventQueue::default(),
            nodes: Vec::new(),
            network: Network::default(),
            last_id: 0,
            trace_hasher: Hasher::new(),
            usage: UsageByType::new(),
            config,
            test_network,
            genesis,
        };
        for id in 0..cluster.config.genesis.validator_count {
            cluster.add_node(ValidatorId(id));
        }
        cluster
    }

    /// Creates and starts `validator_count` nodes with [`ClusterConfig::new`].
    pub fn start_default(validator_count: usize) -> Self {
        let mut cluster = Self::new(ClusterConfig::new(validator_count));
        cluster.start_all_nodes();
        cluster
    }

    /// Adds a stopped node with a new WAL. If `id` already has a node, the two are twins: both are
    /// Byzantine, and both receive the messages for `id`.
    pub fn add_node(&mut self, id: ValidatorId) -> NodeIndex {
        let node = self.nodes.len();
        let config = self.config.build_engine_config(self.genesis.clone(), id);
        let disk = MemoryFileSystem::new();
        Wal::create(Arc::new(disk.clone()), config.wal_owner).expect("the disk is empty");
        self.checker.add_node(config.clone());
        self.network.add_node(id);
        self.nodes.push(Node {
            config,
            disk,
            process: None,
            readers: Vec::new(),
            clock_offset_ms: 0,
            authenticated_epoch: Epoch(0),
            has_disk_fault: false,
            failed_sync_count: None,
            exit_error: None,
            cpu_time: Duration::ZERO,
            host_load: HostLoad::default(),
        });
        if let [first_node, _, ..] = *self.find_nodes(id) {
            self.mark_byzantine(first_node);
            self.mark_byzantine(node);
        }
        node
    }

    /// Exempts `node` from the checks of honest validators, and lets scripts sign with its key.
    pub fn mark_byzantine(&mut self, node: NodeIndex) {
        self.checker.mark_byzantine(node);
    }

    /// Handles the next event and returns its node. If there is none until `deadline`, advances the
    /// time to `deadline` and returns `None`.
    pub fn run_next_event(&mut self, deadline: Duration) -> Option<NodeIndex> {
        let Some((time, event)) = self.queue.pop_event(deadline) else {
            self.time = self.time.max(deadline);
            return None;
        };
        self.time = time;
        match event {
            Event::Connect(node, peer) => {
                self.open_connection(node, peer);
                Some(node)
            }
            Event::Transmit(flow) => {
                self.transmit_segment(flow, time);
                Some(flow.recipient())
            }
            Event::Retransmit(flow) => {
                self.retransmit_segments(flow);
                Some(flow.recipient())
            }
            Event::Arrive(flow, segment) => {
                self.receive_segment(flow, segment);
                Some(flow.recipient())
            }
            Event::Input {
                node,
                process_id,
                input,
            } => {
                self.handle_input(node, process_id, input);
                Some(node)
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.time + duration;
        while self.run_next_event(deadline).is_some() {}
    }

    /// Runs until `condition` holds after an event. Returns whether it did within `timeout`.
    #[must_use]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.time + timeout;
        while !condition(self) {
            if self.run_next_event(deadline).is_none() {
                return false;
            }
        }
        true
    }

    /// Like [`Self::run_until`], but panics after `timeout`.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, condition: impl FnMut(&Self) -> bool) {
        assert!(
            self.run_until(timeout, condition),
            "the condition is false after timeout {timeout:?}\n{}",
            self.describe_nodes()
        );
    }

    /// Runs until each of `nodes` serves clients at `height` or above. Panics after `timeout`.
    #[track_caller]
    pub fn wait_for_height(&mut self, timeout: Duration, nodes: &[NodeIndex], height: Height) {
        self.wait_until(timeout, |cluster| {
            nodes
                .iter()
                .all(|&node| cluster.get_served_height(node) >= Some(height))
        });
    }

    /// Queues `input` for the process that is now running on `node`, if there is one.
    fn push_input(&mut self, time: Duration, node: NodeIndex, input: Input) {
        if let Some(process) = &self.nodes[node].process {
            self.queue.push_event(
                time,
                Event::Input {
                    node,
                    process_id: process.id,
                    input,
                },
            );
        }
    }

    /// Returns the current time plus a delay from the range that `select_range` returns.
    fn draw_time(
        &mut self,
        select_range: fn(&ClusterConfig) -> &RangeInclusive<Duration>,
    ) -> Duration {
        let range = select_range(&self.config);
        let range_us = range.start().as_micros() as u32..=range.end().as_micros() as u32;
        self.time + Duration::from_micros(self.random.random_range(range_us).into())
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}
