//! The configuration of a simulated cluster.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_crypto::{PublicKey, hash_bytes};
use saltmarsh_engine::EngineConfig;
use saltmarsh_types::testing::{MAX_KEY_GENERATIONS, TestConfig, derive_validator_keys};
use saltmarsh_types::{Genesis, Parameters, ValidatorId};

use crate::{CpuCosts, WanConfig, get_schemes};

/// Each delay is drawn uniformly from its range.
#[derive(Clone)]
pub struct ClusterConfig {
    pub seed: u64,
    pub genesis: TestConfig,
    /// Without it, links have no propagation delay, bandwidth limit or packet loss.
    pub wan: Option<WanConfig>,
    /// Whether the transport's read budget and send queue limit apply.
    pub has_lane_limits: bool,
    pub cpu_costs: CpuCosts,
    /// The share of the consensus steps that do not wait for their WAL sync.
    pub sync_overlap_probability: f64,
    pub message_delay: RangeInclusive<Duration>,
    /// From an input to the step that handles it. Inputs in between share that step.
    pub step_delay: RangeInclusive<Duration>,
    pub checkpoint_delay: RangeInclusive<Duration>,
    pub import_delay: RangeInclusive<Duration>,
    /// Until a connection is established, and until an endpoint detects that it is closed.
    pub connection_delay: RangeInclusive<Duration>,
    /// Adjusts the configuration of each node, which starts with tiny files and ranges.
    pub configure_engine: Rc<dyn Fn(&mut EngineConfig)>,
    /// Whether protocol rules are checked in addition to the promises that follow from them.
    pub are_rules_checked: bool,
    /// Prints every event. By default it is set if the variable `SALTMARSH_SIM_TRACE` is.
    pub is_trace_enabled: bool,
}

impl ClusterConfig {
    /// Returns a configuration with constant delays: 10 ms for a message and none for a step.
    pub fn new(validator_count: usize) -> Self {
        let build_range =
            |delay_ms| Duration::from_millis(delay_ms)..=Duration::from_millis(delay_ms);
        Self {
            seed: 0,
            genesis: TestConfig {
                scheme: get_schemes()[0],
                validator_count: validator_count as u32,
                account_count: 8,
                initial_balance: 1000,
                parameters: Parameters {
                    checkpoint_interval_blocks: 8,
                    checkpoint_delay_blocks: 4,
                    ..Parameters::default()
                },
                ..TestConfig::default()
            },
            wan: None,
            has_lane_limits: false,
            cpu_costs: CpuCosts::default(),
            sync_overlap_probability: 0.0,
            message_delay: build_range(10),
            step_delay: build_range(0),
            checkpoint_delay: build_range(10),
            import_delay: build_range(0),
            connection_delay: build_range(20),
            configure_engine: Rc::new(|_| {}),
            are_rules_checked: true,
            is_trace_enabled: std::env::var_os("SALTMARSH_SIM_TRACE").is_some(),
        }
    }

    pub(super) fn build_engine_config(
        &self,
        genesis: Arc<Genesis>,
        id: ValidatorId,
    ) -> EngineConfig {
        let find_voting_key = move |public_key: &PublicKey| {
            (0..MAX_KEY_GENERATIONS)
                .map(|generation| {
                    derive_validator_keys(public_key.scheme(), id, generation).voting_key
                })
                .find(|key| key.public_key() == public_key)
        };
        let wal_owner = hash_bytes(&id.0.to_be_bytes());
        let mut config = EngineConfig::new(genesis, id, wal_owner, Arc::new(find_voting_key));
        config.wal.file_size_bytes = 8 << 10;
        config.wal.min_file_count = 2;
        config.wal.shrink_delay_syncs = 32;
        config.block_store.segment_block_count = 4;
        config.block_store.cache_size_bytes = 4 << 10;
        config.archiver.flush_interval = Duration::from_secs(1);
        config.archiver.scrub_bytes_per_flush = 2 << 10;
        config.sync.snapshot_threshold_blocks = 8;
        config.sync.max_range_blocks = 4;
        (self.configure_engine)(&mut config);
        config
    }
}
