//! Derives a run's size, parameters and enabled faults from its seed.
//!
//! Each run enables a random subset of faults, because a fault that is always present hides the
//! states that only its absence can reach.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use saltmarsh_engine::EngineConfig;
use saltmarsh_types::{Parameters, ProtocolVersion};
use strum::IntoEnumIterator;

use super::faults::Fault;
use super::{RunOptions, choose_value};
use crate::adversary::Behavior;
use crate::checker::compute_fault_budget;
use crate::{ClusterConfig, NodeIndex, WanConfig};

/// Validator counts with their weights. The cost of a run is quadratic in the count.
const VALIDATOR_COUNT_WEIGHTS: [(usize, u32); 10] = [
    (4, 48),
    (5, 12),
    (6, 8),
    (7, 18),
    (8, 3),
    (9, 2),
    (10, 5),
    (11, 1),
    (12, 1),
    (13, 2),
];

/// The values of `--protocol-version` and `--holds` that consecutive seeds take by default.
const DEFAULT_PROTOCOLS: [(ProtocolVersion, bool); 4] = [
    (ProtocolVersion::LATEST, true),
    (ProtocolVersion::LATEST, false),
    (ProtocolVersion::V4, false),
    (ProtocolVersion::V3, false),
];

#[derive(Debug)]
pub(super) struct Plan {
    pub validator_count: usize,
    pub fault_duration: Duration,
    pub max_fault_gap: Duration,
    pub max_submission_gap: Duration,
    pub faults: Vec<Fault>,
    pub scripted_nodes: Vec<NodeIndex>,
    pub twin_nodes: Vec<NodeIndex>,
    pub behaviors: BTreeMap<Behavior, f64>,
    /// Whether any number of disks may be lost at once. Safety must hold regardless.
    pub has_unlimited_disk_loss: bool,
    /// The version that a protocol change proposes.
    pub protocol_version: ProtocolVersion,
    /// Whether the genesis has protocol version 1 or 3.
    pub has_early_genesis: bool,
    pub has_holds: bool,
}

impl Plan {
    pub fn draw_plan(seed: u64, random: &mut ChaCha8Rng, options: &RunOptions) -> Self {
        let (version, has_holds) = match options.protocol_version {
            Some(version) => (ProtocolVersion(version), options.has_holds),
            None => DEFAULT_PROTOCOLS[seed as usize % DEFAULT_PROTOCOLS.len()],
        };
        let drawn_count = VALIDATOR_COUNT_WEIGHTS
            .choose_weighted(random, |entry| entry.1)
            .expect("the weights are positive")
            .0;
        let validator_count = options.validator_count.unwrap_or(drawn_count);
        let fault_budget = compute_fault_budget(validator_count);
        let partial_count = random.random_range(0..=fault_budget);
        let byzantine_count = choose_value(random, [0, partial_count, fault_budget, fault_budget]);
        let twin_probability = choose_value(random, [0.0, 0.0, 0.0, 0.5, 1.0]);
        let byzantine_nodes = (0..validator_count).choose_multiple(random, byzantine_count);
        let (twin_nodes, scripted_nodes) = byzantine_nodes
            .into_iter()
            .partition(|_| random.random_bool(twin_probability));

        let mut behaviors = BTreeMap::new();
        for behavior in Behavior::iter() {
            let (enabled_probability, probabilities) = match behavior {
                Behavior::MirroredVote => (0.8, [0.5, 0.9, 1.0]),
                Behavior::RequestFlood => (0.1, [0.002; 3]),
                Behavior::FalseNullify | Behavior::FalseSubscription => (0.3, [0.02, 0.1, 0.5]),
                // This gets its sender suspended, which suppresses the other behaviors.
                Behavior::Junk => (0.2, [0.005, 0.05, 1.0]),
                Behavior::DroppedMessage | Behavior::FalseStatus | Behavior::Replay => {
                    (0.3, [0.1, 0.5, 1.0])
                }
                _ => (0.5, [0.3, 0.6, 1.0]),
            };
            if random.random_bool(enabled_probability) {
                behaviors.insert(behavior, choose_value(random, probabilities));
            }
        }
        let fault_probability = choose_value(random, [0.15, 0.3, 0.6]);
        Self {
            validator_count,
            fault_duration: Duration::from_millis(random.random_range(2000..16_000)),
            max_fault_gap: Duration::from_millis(choose_value(random, [300, 1000, 1000, 3000])),
            max_submission_gap: Duration::from_millis(choose_value(
                random,
                [40, 200, 200, 800, 800, 5000],
            )),
            faults: Fault::iter()
                .filter(|fault| random.random_bool(fault_probability * fault.get_weight()))
                .collect(),
            scripted_nodes,
            twin_nodes,
            behaviors,
            has_unlimited_disk_loss: random.random_ratio(1, 16) || options.has_unlimited_disk_loss,
            protocol_version: version.max(ProtocolVersion::V4),
            has_early_genesis: version < ProtocolVersion::V4,
            has_holds,
        }
    }

    pub fn draw_config(&self, random: &mut ChaCha8Rng, options: &RunOptions) -> ClusterConfig {
        let mut config = ClusterConfig::new(self.validator_count);
        config.seed = random.random();
        config.sync_overlap_probability = [1.0, 0.9, 1.0, 0.0][config.seed as usize % 4];
        config.are_rules_checked = !options.skips_rule_checks;
        config.is_trace_enabled |= options.is_trace_enabled;
        let checkpoint_interval_blocks = choose_value(random, [2, 4, 8, 16]);
        config.genesis.network_name = config.seed.to_string();
        config.genesis.parameters = Parameters {
            block_interval_ms: choose_value(random, [50, 100, 200, 400]),
            batch_ttl_ms: choose_value(random, [3000, 60_000]),
            max_clock_skew_ms: choose_value(random, [500, 5000]),
            checkpoint_interval_blocks,
            checkpoint_delay_blocks: random.random_range(1..=checkpoint_interval_blocks),
            view_timeout_ms: choose_value(random, [300, 600, 600]),
            term_duration_ms: choose_value(random, [100, 400, 1000, 4000]),
            ..Parameters::default()
        };
        if self.protocol_version >= ProtocolVersion::V5 {
            let is_upgraded = self.faults.contains(&Fault::ProtocolChange) && random.random();
            config.genesis.protocol_version = match is_upgraded {
                true => ProtocolVersion::V4,
                false => self.protocol_version,
            };
        } else if !self.has_early_genesis {
            config.genesis.protocol_version = self.protocol_version;
        } else if random.random_ratio(1, 6) {
            config.genesis.protocol_version = ProtocolVersion::V1;
            // Version 1 has none of the later parameters.
            let defaults = Parameters::default();
            config.genesis.parameters.view_timeout_ms = defaults.view_timeout_ms;
            config.genesis.parameters.term_duration_ms = defaults.term_duration_ms;
        }
        config.wan = random.random_ratio(1, 4).then(|| WanConfig {
            loss_probability: choose_value(random, [0.0, 0.01]),
            ..WanConfig::default()
        });
        for (range, minimum_ms, maximums_ms) in [
            (&mut config.message_delay, 1, [10, 40, 150]),
            (&mut config.step_delay, 0, [0, 5, 20]),
            (&mut config.checkpoint_delay, 0, [5, 100, 800]),
            (&mut config.import_delay, 0, [0, 20, 200]),
            (&mut config.connection_delay, 1, [20, 100, 500]),
        ] {
            *range = Duration::from_millis(minimum_ms)
                ..=Duration::from_millis(choose_value(random, maximums_ms));
        }

        let wal_file_bytes = choose_value(random, [2 << 10, 8 << 10, 32 << 10]);
        let segment_block_count = choose_value(random, [1, 4, 16]);
        let flush_interval = Duration::from_millis(choose_value(random, [500, 2000, 5000]));
        let snapshot_threshold_blocks = choose_value(random, [2, 8, 1000]);
        let max_range_blocks = choose_value(random, [2, 5, 64]);
        let max_range_bytes = choose_value(random, [1 << 10, 1 << 20]);
        let random_mask = random.random();
        let pruning_mask: u64 = choose_value(random, [0, 0, random_mask, u64::MAX]);
        config.configure_engine = Rc::new(move |engine: &mut EngineConfig| {
            engine.wal.file_size_bytes = wal_file_bytes;
            engine.block_store.segment_block_count = segment_block_count;
            engine.archiver.flush_interval = flush_interval;
            engine.sync.snapshot_threshold_blocks = snapshot_threshold_blocks;
            engine.sync.max_range_blocks = max_range_blocks;
            engine.sync.max_range_bytes = max_range_bytes;
            match (
                pruning_mask.rotate_right(engine.own_id.0) % 2,
                engine.own_id.0 % 2,
            ) {
                (0, _) => {}
                (_, 0) => engine.archiver.max_payload_bytes = Some(1 << 10),
                _ => engine.archiver.max_payload_age = Some(Duration::from_secs(2)),
            }
        });
        config
    }
}
