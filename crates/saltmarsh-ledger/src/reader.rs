//! Lock-free access to the finalized state from any thread.

use std::ops::Deref;
use std::sync::Arc;

use arc_swap::ArcSwap;
use saltmarsh_crypto::PublicKey;
use saltmarsh_crypto::merkle::MerkleTree;
use saltmarsh_types::{
    AccountId, AccountRestrictions, Batch, BatchKey, Cursor, Digest, Genesis, Header, Height,
    Participant, ParticipantId, ValidatorSet,
};

use crate::admission::{check_admission, verify_signatures};
use crate::balances::Balances;
use crate::state::{BlockState, is_expired};
use crate::{
    AuthorityState, BatchError, BlockHeads, OwnedRange, ReferenceLog, Supply, SuspensionState,
    VerifiedBatch,
};

/// An account after the finalized block at `height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountState {
    pub owner: ParticipantId,
    pub balance: u64,
    /// The part of `balance` that open holds reserve.
    pub held_amount: u64,
    /// The cursor after its latest settled receipt, since protocol version 5.
    pub start: Option<Cursor>,
    pub restrictions: AccountRestrictions,
    pub height: Height,
}

/// What the deduplication window records about a batch key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExecutionStatus {
    /// A batch with the key executed at this height.
    Executed(Height),
    /// No finalized block contains the key, and a later block may.
    NotExecuted,
    /// No later block can contain the key. Only the stored blocks show whether an earlier one
    /// does, so this status alone never justifies the answer `expired`.
    OutsideWindow,
}

/// The status of a batch key after the block at `finalized_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchLookup {
    pub status: ExecutionStatus,
    pub finalized_height: Height,
    pub finalized_timestamp_ms: u64,
}

/// The immutable state after one finalized block.
///
/// It retains up to 192 KB for each block finalized later. A job that waits or yields must hold a
/// clone of its [`FinalizedMetadata`] instead.
pub struct FinalizedState {
    pub(crate) metadata: FinalizedMetadata,
    pub(crate) balances: Balances,
}

impl Deref for FinalizedState {
    type Target = FinalizedMetadata;

    fn deref(&self) -> &FinalizedMetadata {
        &self.metadata
    }
}

impl FinalizedState {
    pub fn get_account(&self, account: AccountId) -> Option<AccountState> {
        let value = self.balances.get_value(account);
        let owner = self.get_owner(account)?;
        Some(AccountState {
            owner,
            balance: value.balance,
            held_amount: self.state.holds.get_held_amount(owner, account),
            start: self
                .state
                .feeds
                .as_ref()
                .map(|feeds| value.start.max(feeds.first_start).to_cursor()),
            restrictions: self.state.registry.get_restrictions(account),
            height: self.height(),
        })
    }
}

/// A [`FinalizedState`] without its balances. Later blocks do not increase its size.
#[derive(Clone)]
pub struct FinalizedMetadata {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) state: Arc<BlockState>,
}

impl FinalizedMetadata {
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn header(&self) -> &Header {
        &self.state.header
    }

    pub fn digest(&self) -> Digest {
        self.state.digest
    }

    /// Returns the tree that validation built, if `digest` is one of the latest final blocks.
    pub fn find_receipts_tree(&self, digest: &Digest) -> Option<Arc<MerkleTree>> {
        let mut trees = self.state.receipts_trees.iter();
        trees.find(|entry| entry.0 == *digest)?.1.upgrade()
    }

    pub fn height(&self) -> Height {
        self.state.header.height
    }

    /// The validator set of this block's child.
    pub fn validator_set(&self) -> &ValidatorSet {
        &self.state.validator_set
    }

    pub fn supply(&self) -> Supply {
        self.state.supply
    }

    /// Each participant's ID is its index.
    pub fn participants(&self) -> &[Participant] {
        &self.state.registry.participants
    }

    /// In ascending order of account.
    pub fn account_ranges(&self) -> &[OwnedRange] {
        self.state.registry.ownership.ranges()
    }

    pub fn account_count(&self) -> u32 {
        self.state.registry.ownership.account_count()
    }

    pub fn get_participant(&self, participant: ParticipantId) -> Option<&Participant> {
        self.state.registry.get_participant(participant)
    }

    pub fn authority_state(&self) -> &AuthorityState {
        &self.state.registry.authority
    }

    pub fn get_suspension_state(&self, participant: ParticipantId) -> SuspensionState {
        self.state.registry.get_suspension_state(participant)
    }

    /// Returns the key of a participant, of an offline signer, or of an authority with one key.
    pub fn get_public_key(&self, signer: ParticipantId) -> Option<&PublicKey> {
        self.state.registry.get_public_key(signer)
    }

    pub fn get_reference_log(&self, signer: ParticipantId) -> ReferenceLog {
        self.state.reference_logs.get_log(signer)
    }

    /// Returns the first cursor of protocol version 5, once that has started. No earlier receipt has entries.
    pub fn get_first_entry_cursor(&self) -> Option<Cursor> {
        Some(self.state.feeds.as_ref()?.first_start.to_cursor())
    }

    /// Returns the cursor after the latest receipt in the feed of `participant`, since protocol version 5.
    pub fn get_feed_start(&self, participant: ParticipantId) -> Option<Cursor> {
        Some(
            self.state
                .feeds
                .as_ref()?
                .get_start(participant)
                .to_cursor(),
        )
    }

    /// The heads of this block and its latest ancestors, newest first. A restored ledger has none
    /// from before its snapshot.
    pub fn recent_heads(&self) -> &[Arc<BlockHeads>] {
        self.state
            .feeds
            .as_ref()
            .map_or(&[], |feeds| feeds.recent_heads())
    }

    /// Returns the owner of `account`, which never changes.
    pub fn get_owner(&self, account: AccountId) -> Option<ParticipantId> {
        Some(self.state.registry.ownership.find_range(account)?.owner)
    }

    pub fn find_batch(&self, key: &BatchKey) -> BatchLookup {
        let finalized_timestamp_ms = self.header().timestamp_ms;
        let status = match self.state.find_batch_height(key) {
            Some(height) => ExecutionStatus::Executed(height),
            None if is_expired(self.genesis.parameters(), key, finalized_timestamp_ms) => {
                ExecutionStatus::OutsideWindow
            }
            None => ExecutionStatus::NotExecuted,
        };
        BatchLookup {
            status,
            finalized_height: self.height(),
            finalized_timestamp_ms,
        }
    }
}

/// A handle to the latest finalized state of a [`crate::Ledger`]. No method blocks the ledger.
#[derive(Clone)]
pub struct LedgerReader(Arc<ArcSwap<FinalizedState>>);

impl LedgerReader {
    pub(crate) fn new(state: Arc<FinalizedState>) -> Self {
        Self(Arc::new(ArcSwap::new(state)))
    }

    pub(crate) fn publish_state(&self, state: Arc<FinalizedState>) {
        self.0.store(state);
    }

    /// Returns the latest state, for several reads at one height.
    pub fn get_state(&self) -> Arc<FinalizedState> {
        self.0.load_full()
    }

    pub fn get_finalized_height(&self) -> Height {
        self.0.load().height()
    }

    pub fn get_account(&self, account: AccountId) -> Option<AccountState> {
        self.0.load().get_account(account)
    }

    pub fn find_batch(&self, key: &BatchKey) -> BatchLookup {
        self.0.load().find_batch(key)
    }

    /// Checks that `batch` is valid in a child of the finalized block at Unix time `now_ms`, and
    /// that a client may submit it: its signer is not suspended.
    pub fn verify_batch(&self, batch: &Batch, now_ms: u64) -> Result<VerifiedBatch, BatchError> {
        let verified = self
            .verify_batches(std::slice::from_ref(batch), now_ms)
            .remove(0)?;
        self.check_suspension(batch).map(|()| verified)
    }

    pub(crate) fn check_suspension(&self, batch: &Batch) -> Result<(), BatchError> {
        let signer = batch.key().participant;
        if self.0.load().state.registry.is_suspended(signer) {
            return Err(BatchError::ParticipantSuspended(signer));
        }
        Ok(())
    }

    /// Like [`Self::verify_batch`] for a peer's `batches`, with batched signature verification. It
    /// accepts those of suspended signers, so that a queued batch gets a final rejection.
    pub fn verify_batches(
        &self,
        batches: &[Batch],
        now_ms: u64,
    ) -> Vec<Result<VerifiedBatch, BatchError>> {
        let finalized = self.get_state();
        verify_signatures(&finalized.state, batches, |batch| {
            let timestamp_ms = select_admission_time_ms(&finalized, batch, now_ms);
            check_admission(&finalized.state, batch, timestamp_ms)
        })
    }
}

/// Returns the block time at which to check `batch`. Clients derive IDs from the latest certified
/// time, which can lag `now_ms` by any amount, so `now_ms` expires no ID that is recent by that time.
fn select_admission_time_ms(finalized: &FinalizedState, batch: &Batch, now_ms: u64) -> u64 {
    let (header, parameters) = (finalized.header(), finalized.state.parameters());
    let valid_until_ms = *parameters.get_validity_range(&batch.key().id).end();
    let is_certified = header.height > Height(0);
    let timestamp_ms = now_ms.max(header.timestamp_ms);
    if is_certified && valid_until_ms >= header.timestamp_ms + parameters.batch_ttl_ms / 2 {
        timestamp_ms.min(valid_until_ms)
    } else {
        timestamp_ms
    }
}
