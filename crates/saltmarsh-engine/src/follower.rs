//! The components of a follower: those of a validator without its voter and its relay.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use saltmarsh_storage::FileSystem;
use saltmarsh_types::ValidatorId;

use crate::sync::{SyncConfig, Synchronizer};
use crate::{Archiver, ArchiverConfig, Chain, ChainConfig, EngineError, Now};

/// A follower that is further behind two sources uses catch-up, which downloads from all at once.
const MAX_SUBSCRIBED_LAG_BLOCKS: u64 = 48;
/// No vote waits for a follower's import, and a large one shares its flush among more blocks.
const MAX_IMPORT_BYTES: usize = 16 << 20;

pub struct FollowerComponents {
    pub chain: Chain,
    pub synchronizer: Synchronizer,
    pub archiver: Archiver,
}

impl FollowerComponents {
    /// Restores a follower from `file_system`. `sync_seed` must be random.
    pub fn open(
        config: &ChainConfig,
        (archiver_config, sync_config): (ArchiverConfig, SyncConfig),
        file_system: &Arc<dyn FileSystem>,
        sync_seed: u64,
        now: Now,
    ) -> Result<Self, EngineError> {
        let chain = Chain::open(config, file_system)?;
        let services = chain.services().clone();
        (services.may_regain_pruned_history).store(true, Ordering::Release);
        // No vote depends on the lost blocks, and catch-up downloads them again.
        if services.block_store.is_tip_lowered() {
            services.block_store.acknowledge_lowered_tip()?;
        }
        // Catch-up ends the subscription, so it waits until that has had the time to reach its rate.
        let sync_config = SyncConfig {
            lag_timeout: sync_config.stall_timeout,
            max_lag_blocks: MAX_SUBSCRIBED_LAG_BLOCKS,
            max_pipeline_blocks: MAX_SUBSCRIBED_LAG_BLOCKS,
            max_import_bytes: MAX_IMPORT_BYTES,
            ..sync_config
        };
        let flush_phase = ValidatorId(sync_seed as u32);
        Ok(Self {
            archiver: Archiver::new(archiver_config, flush_phase, services.clone(), None, now),
            synchronizer: Synchronizer::from_configs(
                sync_config,
                archiver_config,
                services,
                sync_seed,
                now,
            ),
            chain,
        })
    }
}
