//! The engine's configuration.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::DEFAULT_TIMEOUT_FLOOR;
use saltmarsh_crypto::{PublicKey, SecretKey};
use saltmarsh_ledger::MempoolLimits;
use saltmarsh_storage::{BlockStoreConfig, WalConfig};
use saltmarsh_types::{Digest, Genesis, ValidatorId};

use crate::ArchiverConfig;
use crate::sync::SyncConfig;

/// With fewer targets, a failed leader or a slow connection more often delays a batch by a block.
pub const DEFAULT_FORWARD_TARGET_COUNT: usize = 3;

/// Returns the secret half of a voting key. It is called at the start of each epoch, and every
/// second while it returns `None`.
pub type VotingKeyLookup = Arc<dyn Fn(&PublicKey) -> Option<SecretKey> + Send + Sync>;

#[derive(Clone)]
pub struct EngineConfig {
    pub genesis: Arc<Genesis>,
    pub own_id: ValidatorId,
    /// The value with which key generation created the WAL.
    pub wal_owner: Digest,
    pub find_voting_key: VotingKeyLookup,
    pub timeout_floor: Duration,
    /// How many upcoming leaders receive each submitted batch.
    pub forward_target_count: usize,
    pub wal: WalConfig,
    pub block_store: BlockStoreConfig,
    pub mempool: MempoolLimits,
    pub archiver: ArchiverConfig,
    pub sync: SyncConfig,
}

impl EngineConfig {
    /// Returns the default configuration of validator `own_id`.
    pub fn new(
        genesis: Arc<Genesis>,
        own_id: ValidatorId,
        wal_owner: Digest,
        find_voting_key: VotingKeyLookup,
    ) -> Self {
        Self {
            genesis,
            own_id,
            wal_owner,
            find_voting_key,
            timeout_floor: DEFAULT_TIMEOUT_FLOOR,
            forward_target_count: DEFAULT_FORWARD_TARGET_COUNT,
            wal: WalConfig::default(),
            block_store: BlockStoreConfig::default(),
            mempool: MempoolLimits::default(),
            archiver: ArchiverConfig::default(),
            sync: SyncConfig::default(),
        }
    }
}
