//! The client handle and the state that its requests share.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::join_all;
use parking_lot::{Mutex, RwLock};
use saltmarsh_api::files::ClientFile;
use saltmarsh_types::{
    Genesis, Height, ParticipantId, RateLimit, TokenBucket, ValidatorId, ValidatorSet,
};
use tokio::time::Instant;

use crate::dispatch::Dispatch;
use crate::expiry_ranges::ExpiryRanges;
use crate::finality_cache::Finality;
use crate::owner_directory::{OwnerDirectory, RecentOwners};
use crate::restarts::RestartChecks;
use crate::task::BackgroundTask;
use crate::time_estimate::ChainTime;
use crate::{ClientOptions, ConfigError, Signer, read_genesis};

/// Hedged reads add load to a network that may be slow because it is overloaded.
const READ_HEDGE_LIMIT: RateLimit = RateLimit::new(20, 200);

/// A connection to a network. Clones share connections, validator health and verified
/// certificates, so a process needs one client. Once a restart with data loss has reversed a block that it
/// has seen, every call fails with [`ClientError::ChainReplaced`](crate::ClientError::ChainReplaced).
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) pinned_validator: Option<ValidatorId>,
}

pub(crate) struct SharedState {
    pub genesis: Genesis,
    pub options: ClientOptions,
    pub dispatch: Arc<Dispatch>,
    pub finality: Finality,
    /// When the last poll for the epoch succeeded. It is held during a poll, so that concurrent callers share it.
    pub epoch_confirmed_at: tokio::sync::Mutex<Option<Instant>>,
    pub url_updater: BackgroundTask,
    /// When a failed pinned read last caused a poll. It is held during that poll.
    pub move_searched_at: tokio::sync::Mutex<Option<Instant>>,
    /// When the endpoints were last asked for their epochs without a token. It is held meanwhile.
    pub epochs_probed_at: tokio::sync::Mutex<Option<Instant>>,
    pub restart_checks: RestartChecks,
    /// When [`Client::confirm_chain`] last got an answer. It is held during its request.
    pub chain_confirmed_at: tokio::sync::Mutex<Option<Instant>>,
    /// The block time at which [`Client::prepare_hold_cursors`] last asked for the restart records.
    pub hold_records_checked_at_ms: Mutex<Option<u64>>,
    pub chain_time: ChainTime,
    /// It is held while one is downloaded.
    pub expiry_ranges: tokio::sync::Mutex<ExpiryRanges>,
    pub read_hedge_limiter: Mutex<TokenBucket<Instant>>,
    pub owners: RwLock<OwnerDirectory>,
    pub genesis_account_count: u32,
    /// Held while `owners` is being extended.
    pub recent_owners: tokio::sync::Mutex<Option<RecentOwners>>,
    /// The highest height of any result returned so far.
    min_height: AtomicU64,
}

impl Client {
    /// Returns a client that trusts `genesis`. It connects to validators on demand.
    pub fn new(genesis: Genesis, options: ClientOptions) -> Result<Self, ConfigError> {
        let owners = OwnerDirectory::from_genesis(&genesis);
        let shared = SharedState {
            dispatch: Dispatch::new(&genesis, &options)?,
            finality: Finality::new(genesis.clone()),
            epoch_confirmed_at: Default::default(),
            url_updater: BackgroundTask::default(),
            move_searched_at: Default::default(),
            epochs_probed_at: Default::default(),
            hold_records_checked_at_ms: Default::default(),
            chain_confirmed_at: Default::default(),
            restart_checks: RestartChecks::default(),
            chain_time: ChainTime::default(),
            expiry_ranges: Default::default(),
            genesis_account_count: owners.count_accounts(),
            owners: owners.into(),
            recent_owners: Default::default(),
            genesis,
            options,
            read_hedge_limiter: Mutex::new(TokenBucket::new(READ_HEDGE_LIMIT)),
            min_height: AtomicU64::new(0),
        };
        let shared = Arc::new(shared);
        let verifier = &shared.dispatch.pool.verifier;
        verifier.get_or_init(|| Arc::<SharedState>::downgrade(&shared));
        let chain_guard = &shared.dispatch.pool.chain_guard;
        chain_guard.get_or_init(|| Arc::<SharedState>::downgrade(&shared));
        shared
            .dispatch
            .client
            .get_or_init(|| Arc::downgrade(&shared));
        Ok(Self::from_shared_state(shared))
    }

    pub(crate) fn from_shared_state(shared: Arc<SharedState>) -> Self {
        Self {
            shared,
            pinned_validator: None,
        }
    }

    /// Returns a client that opens its sessions with the `key` of `signer`. A session has one participant's
    /// scope, so that is a separate client if this one belongs to another signer.
    ///
    /// Only an offline key prefers a session to a configured token, whose share a thief can exhaust.
    pub(crate) fn with_session_key(self, signer: ParticipantId, key: Arc<dyn Signer>) -> Self {
        let is_usable = match self.shared.options.uses_sessions() {
            true => (self.shared.dispatch.pool.session_keys).add_key(signer, key.clone()),
            false => signer.get_offline_key_owner().is_none(),
        };
        if is_usable || self.check_chain().is_err() {
            return self;
        }
        let options = ClientOptions {
            session_key: None,
            ..self.shared.options.clone()
        };
        let Ok(mut client) = Self::new(self.genesis().clone(), options) else {
            // The proxy variables have become invalid. The validators will name the missing scope.
            return self;
        };
        client.raise_min_height(self.min_height());
        // It inherits the blocks that this client has seen, so it fails if those are reversed.
        let (binding, inherited) = (
            &self.shared.finality.binding,
            &client.shared.finality.binding,
        );
        inherited.add_history(&binding.get_history());
        _ = binding.get_tip().map(|tip| inherited.add_block(&tip, None));
        client.pinned_validator = self.pinned_validator;
        (client.shared.dispatch.pool.session_keys).add_key(signer, key);
        client
    }

    /// Returns the client that the TOML file at `path` describes.
    pub fn from_config_file(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        Self::from_config(&ClientFile::read(path.as_ref())?)
    }

    pub fn from_config(file: &ClientFile) -> Result<Self, ConfigError> {
        Self::new(
            read_genesis(&file.genesis_file)?,
            ClientOptions::from_file(file)?,
        )
    }

    /// Returns a handle for inspecting one validator. Each of its reads is a single attempt that
    /// neither uses nor raises [`Self::min_height`]. Its submissions try `validator` first.
    /// If the client does not know `validator`, a read first calls [`Self::sync_transitions`]. A read
    /// that fails at an address which `validator` has left is repeated at its new one.
    #[must_use]
    pub fn pin_validator(&self, validator: ValidatorId) -> Self {
        Self {
            shared: self.shared.clone(),
            pinned_validator: Some(validator),
        }
    }

    /// Returns a handle that reads from all validators again.
    #[must_use]
    pub fn unpin_validator(&self) -> Self {
        Self::from_shared_state(self.shared.clone())
    }

    /// Checks every validator and measures its round trip, which takes at most 5 s. A client does not
    /// need this: its first request finds near validators with a few connections. Unused
    /// connections are closed within 10 s.
    pub async fn connect_all(&self) {
        let validators = self.list_validators().into_iter();
        join_all(validators.map(|validator| self.shared.dispatch.check_health(validator))).await;
    }

    /// Opens the connections that the first request would otherwise have to wait for. It returns
    /// when a validator has answered, or after the read timeout.
    pub async fn connect(&self) {
        let dispatch = &self.shared.dispatch;
        let wait_for_validator = async {
            loop {
                let health_check = dispatch.wait_for_health_check();
                match dispatch
                    .update(|dispatcher, now| dispatcher.select_for_read(now, |_| Some(0)))
                {
                    Some(_) => break,
                    None => health_check.await,
                }
            }
            // A validator soon closes a connection without a session.
            if dispatch.pool.session_keys.has_signer() {
                let _ = self.get_finalized_height().await;
            }
        };
        let _ = tokio::time::timeout(self.shared.options.read_timeout, wait_for_validator).await;
    }

    pub fn genesis(&self) -> &Genesis {
        &self.shared.genesis
    }

    /// The latest validator set that this client has derived from genesis.
    pub fn validator_set(&self) -> ValidatorSet {
        self.shared.finality.get_validator_set()
    }

    /// Returns the validators for which this client has an endpoint.
    pub fn list_validators(&self) -> Vec<ValidatorId> {
        self.shared
            .dispatch
            .pool
            .list_endpoints()
            .iter()
            .map(|endpoint| endpoint.validator)
            .collect()
    }

    /// The height below which no later read is answered.
    pub fn min_height(&self) -> Height {
        Height(self.shared.min_height.load(Ordering::Relaxed))
    }

    /// Raises [`Self::min_height`], for example to the value saved before a restart.
    pub fn raise_min_height(&self, height: Height) {
        self.shared
            .min_height
            .fetch_max(height.0, Ordering::Relaxed);
    }
}
