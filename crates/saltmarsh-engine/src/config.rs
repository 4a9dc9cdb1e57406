//! The engine's configuration.

use std::sync::Arc;

use saltmarsh_crypto::{PublicKey, SecretKey};
use saltmarsh_ledger::MempoolLimits;
use saltmarsh_storage::{BlockStoreConfig, ObjectStore, RestartConfig, WalConfig};
use saltmarsh_types::{Digest, Genesis, ValidatorId};

use crate::ArchiverConfig;
use crate::sync::SyncConfig;

/// Returns the secret half of a voting key. It is called at the start of each epoch, and every
/// second while it returns `None`.
pub type VotingKeyLookup = Arc<dyn Fn(&PublicKey) -> Option<SecretKey> + Send + Sync>;

/// The part of [`EngineConfig`] that a [`Chain`](crate::Chain) needs.
#[derive(Clone)]
pub struct ChainConfig {
    pub genesis: Arc<Genesis>,
    /// The restart records that are stored with the keys. The data directory may have more.
    pub restarts: RestartConfig,
    pub block_store: BlockStoreConfig,
    pub mempool: MempoolLimits,
}

#[derive(Clone)]
pub struct EngineConfig {
    pub genesis: Arc<Genesis>,
    pub own_id: ValidatorId,
    /// The value with which key generation created the WAL.
    pub wal_owner: Digest,
    pub find_voting_key: VotingKeyLookup,
    /// The restart records that are stored with the keys. The data directory may have more.
    pub restarts: RestartConfig,
    /// The archive from which a stopped validator replays pruned blocks.
    pub archive: Option<Arc<dyn ObjectStore>>,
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
            restarts: RestartConfig::default(),
            archive: None,
            wal: WalConfig::default(),
            block_store: BlockStoreConfig::default(),
            mempool: MempoolLimits::default(),
            archiver: ArchiverConfig::default(),
            sync: SyncConfig::default(),
        }
    }

    pub fn to_chain_config(&self) -> ChainConfig {
        ChainConfig {
            genesis: self.genesis.clone(),
            restarts: self.restarts.clone(),
            block_store: self.block_store,
            mempool: self.mempool,
        }
    }
}
