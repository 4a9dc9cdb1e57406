//! Reads of stored history, limited to one snapshot's height.
//!
//! Pruned, missing and corrupt data is reported as such, never as absent. A local I/O error stops
//! the validator.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{BlockSelector, ErrorCode, MIN_HEIGHT_WAIT_MS};
use saltmarsh_ledger::{AccountState, ExecutionStatus, FinalizedMetadata};
use saltmarsh_storage::{BlockStore, FoundBatch, Lookup, StorageError};
use saltmarsh_types::{
    AccountId, BatchKey, Digest, Epoch, Finalization, Header, Height, ParticipantId, Transition,
    ValidatorSet,
};

use super::context::RequestContext;
use crate::api::error::{ApiError, ApiResult};
use crate::chain::{ChainSnapshot, FinalizationWindow};

/// The finalizations and history paths of this many of the latest blocks need no slow read.
const RECENT_BLOCK_COUNT: u64 = 12;

/// What the finalized blocks show about a batch key.
pub enum BatchSearch {
    Executed(FoundBatch),
    /// Every block in which the key is valid is final, was searched, and lacks it.
    Expired,
    /// No final block contains the key, and a later one may.
    NotExecuted,
}

/// A [`ChainSnapshot`] without its balances, which would retain memory for each later block.
pub struct ChainReader {
    pub context: RequestContext,
    state: FinalizedMetadata,
    pub finalizations: Arc<FinalizationWindow>,
}

impl ChainReader {
    pub fn height(&self) -> Height {
        self.state.height()
    }

    pub fn state(&self) -> &FinalizedMetadata {
        &self.state
    }

    pub fn block_store(&self) -> &BlockStore {
        &self.context.api.history
    }

    /// Whether a proof of a batch in the block at `height` needs no slow read.
    pub fn is_recent_block(&self, height: Height) -> bool {
        height.0 + RECENT_BLOCK_COUNT > self.height().0
            && self.block_store().is_block_in_memory(height)
    }

    /// Returns the path of block `height` under the header at `certified_height`, which is not below it.
    pub fn get_history_path(
        &self,
        height: Height,
        certified_height: Height,
    ) -> ApiResult<Vec<Digest>> {
        if height == certified_height {
            return Ok(Vec::new());
        }
        let lookup = self
            .block_store()
            .get_history_path(height, certified_height.0);
        self.require_available(lookup, format_args!("the history path of block {height}"))
    }

    /// Unwraps the lookup of `subject`, which the snapshot shows to exist.
    pub fn require_available<T>(
        &self,
        lookup: Result<Lookup<T>, StorageError>,
        subject: impl Display,
    ) -> ApiResult<T> {
        let (code, reason) = match lookup.map_err(|error| self.handle_storage_error(error))? {
            Lookup::Available(value) => return Ok(value),
            Lookup::Pruned if self.context.node().services.may_regain_pruned_history() => {
                (ErrorCode::HistoryUnavailable, "is asking its peers for")
            }
            Lookup::Pruned => (ErrorCode::HistoryPruned, "has pruned"),
            Lookup::Missing | Lookup::AboveTip => {
                (ErrorCode::HistoryUnavailable, "has not yet backfilled")
            }
            Lookup::Corrupt => (ErrorCode::HistoryUnavailable, "has not yet repaired"),
        };
        Err(ApiError::new(
            code,
            format!("this validator {reason} {subject}"),
        ))
    }

    pub fn handle_storage_error(&self, error: StorageError) -> ApiError {
        if matches!(error, StorageError::InvalidArgument { .. }) {
            return ApiError::from_internal_error(error);
        }
        if matches!(error, StorageError::Archive { .. }) {
            // The cause names the operator's bucket, so only the log has it.
            if let Some(archive) = &self.context.api.archive {
                archive.log_failure(&error);
            }
            let message = "this validator cannot read its archive";
            return ApiError::new(ErrorCode::HistoryUnavailable, message);
        }
        self.context.node().request_stop(Err(error.into()));
        ApiError::new(ErrorCode::Internal, "the validator's storage failed")
    }

    /// Returns the selected height, which is at most the snapshot's.
    pub fn resolve_height(&self, selector: BlockSelector) -> ApiResult<Height> {
        match selector {
            BlockSelector::Latest => Ok(self.height()),
            BlockSelector::Height(height) if height <= self.height() => Ok(height),
            BlockSelector::Height(height) => Err(ApiError::new(
                ErrorCode::BlockNotFound,
                format!("height {height} is above the finalized height"),
            )),
        }
    }

    pub fn get_header(&self, height: Height) -> ApiResult<Header> {
        let lookup = self
            .block_store()
            .get_header(self.resolve_height(height.into())?);
        self.require_available(lookup, format_args!("header {height}"))
    }

    /// Returns the retained finalization with the lowest height at or above the final `height`.
    pub fn find_finalization(&self, height: Height) -> ApiResult<Arc<Finalization>> {
        let window = &self.finalizations;
        let recent = window.find_lowest(height).ok_or_else(|| {
            ApiError::new(
                ErrorCode::HeightNotReached,
                "no block after genesis is final yet",
            )
        })?;
        if window.starts_above(height) {
            let store = self.block_store();
            let lookup = store.find_permanent_finalization(store.skip_pruned_headers(height));
            if let Lookup::Available(permanent) =
                lookup.map_err(|error| self.handle_storage_error(error))?
                && permanent.header.height < recent.header.height
            {
                return Ok(permanent);
            }
        }
        Ok(recent.clone())
    }

    pub fn get_validator_set(&self, epoch: Epoch) -> ApiResult<ValidatorSet> {
        let current = self.state().validator_set();
        if epoch > current.epoch() {
            let message = format!(
                "epoch {epoch} has not started; the current epoch is {}",
                current.epoch()
            );
            return Err(ApiError::new(ErrorCode::EpochNotFound, message));
        }
        if epoch == current.epoch() {
            return Ok(current.clone());
        }
        let lookup = self.block_store().get_validator_set(epoch);
        self.require_available(lookup, format_args!("the validator set of epoch {epoch}"))
    }

    /// Returns the transition that ends `epoch`.
    pub fn get_transition(&self, epoch: Epoch) -> ApiResult<Transition> {
        let next_validators = self.get_validator_set(epoch.next())?;
        let lookup = self.block_store().get_epoch_finalization(epoch);
        let finalization = self.require_available(
            lookup,
            format_args!("the last finalization of epoch {epoch}"),
        )?;
        Ok(Transition {
            finalization: Arc::unwrap_or_clone(finalization),
            next_validators,
        })
    }

    /// Yields after each block if `key` is outside the ledger's window, and otherwise never.
    pub async fn find_batch(&self, key: BatchKey) -> ApiResult<BatchSearch> {
        const SUBJECT: &str = "blocks that may contain the batch";
        let store = self.block_store();
        match self.state().find_batch(&key).status {
            ExecutionStatus::NotExecuted => Ok(BatchSearch::NotExecuted),
            ExecutionStatus::Executed(height) => self
                .require_available(store.find_batch(key, height..=height), SUBJECT)?
                .map(BatchSearch::Executed)
                .ok_or_else(|| {
                    ApiError::from_internal_error(format!(
                        "stored block {height} lacks batch {}",
                        key.id
                    ))
                }),
            ExecutionStatus::OutsideWindow => {
                let validity = self
                    .state()
                    .genesis()
                    .parameters()
                    .get_validity_range(&key.id);
                let heights =
                    self.require_available(store.find_heights_by_time(validity), SUBJECT)?;
                let lookup = search_blocks(store, key, heights).await;
                Ok(self
                    .require_available(lookup, SUBJECT)?
                    .map_or(BatchSearch::Expired, BatchSearch::Executed))
            }
        }
    }
}

/// Yields after each block, because a client can make the search decode all of them.
async fn search_blocks(
    store: &BlockStore,
    key: BatchKey,
    heights: RangeInclusive<Height>,
) -> Result<Lookup<Option<FoundBatch>>, StorageError> {
    let mut run_step = store.start_batch_search(key, heights);
    loop {
        if let Some(lookup) = run_step() {
            return lookup;
        }
        tokio::task::yield_now().await;
    }
}

/// Fails unless the access token includes `signer`, and it is a participant or the authority.
pub fn authorize_signer(reader: &ChainReader, signer: ParticipantId) -> ApiResult<()> {
    reader.context.authorize_participant(signer)?;
    match reader.state().get_public_key(signer) {
        Some(_) => Ok(()),
        None if signer == ParticipantId::AUTHORITY => Ok(()),
        None => Err(ApiError::new(
            ErrorCode::ParticipantNotFound,
            format!("participant {signer} is not registered"),
        )),
    }
}

/// Fails unless `account` exists and the access token includes its owner.
pub fn authorize_account(reader: &ChainReader, account: AccountId) -> ApiResult<()> {
    reader
        .context
        .authorize_participant(require_account(reader, account)?)
}

/// Returns the owner of `account` if it exists, whatever the access token.
pub fn require_account(reader: &ChainReader, account: AccountId) -> ApiResult<ParticipantId> {
    reader.state().get_owner(account).ok_or_else(|| {
        ApiError::new(
            ErrorCode::AccountNotFound,
            format!("account {account} does not exist"),
        )
    })
}

impl RequestContext {
    /// Returns a reader of the latest snapshot, or `not_ready` during recovery.
    pub fn get_reader(&self) -> ApiResult<ChainReader> {
        Ok(self.open_snapshot()?.0)
    }

    /// Like [`Self::get_reader`], with the state of `account` at that reader's height. Fails unless
    /// the access token includes the account's owner.
    pub fn read_account(&self, account: AccountId) -> ApiResult<(ChainReader, AccountState)> {
        let (reader, snapshot) = self.open_snapshot()?;
        authorize_account(&reader, account)?;
        let state = snapshot.state.get_account(account);
        Ok((reader, state.expect("an account with an owner exists")))
    }

    fn open_snapshot(&self) -> ApiResult<(ChainReader, Arc<ChainSnapshot>)> {
        let node = self.node();
        let snapshot = node
            .get_snapshot()
            .ok_or_else(|| ApiError::new(ErrorCode::NotReady, node.describe_recovery().1))?;
        *self.read_height.lock() = Some(snapshot.height());
        let reader = ChainReader {
            context: self.clone(),
            state: FinalizedMetadata::clone(&snapshot.state),
            finalizations: snapshot.finalizations.clone(),
        };
        Ok((reader, snapshot))
    }

    /// Like [`Self::get_reader`], after waiting at most [`MIN_HEIGHT_WAIT_MS`] for `min_height`.
    pub async fn wait_for_height(&self, min_height: Option<Height>) -> ApiResult<ChainReader> {
        let min_height = min_height.unwrap_or_default();
        let wait_without_timeout = async {
            let mut changes = self.node().snapshot.subscribe();
            loop {
                match self.get_reader()? {
                    reader if reader.height() >= min_height => return Ok(reader),
                    reader => drop(reader),
                }
                changes
                    .changed()
                    .await
                    .map_err(ApiError::from_internal_error)?;
                self.api.response_turns.wait_for_turn(self.owner, 0).await;
            }
        };
        let timeout = Duration::from_millis(MIN_HEIGHT_WAIT_MS);
        tokio::time::timeout(timeout, wait_without_timeout)
            .await
            .unwrap_or_else(|_| {
                let message =
                    format!("the finalized height is below the requested height {min_height}");
                Err(ApiError::new(ErrorCode::HeightNotReached, message))
            })
    }

    /// Waits for `min_height`, then runs `read` on the read pool.
    pub async fn read_history<T: Send + 'static>(
        &self,
        min_height: Option<Height>,
        read: impl FnOnce(&ChainReader) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.run_history_job(min_height, false, |reader| async move { read(&reader) })
            .await
    }

    /// Like [`Self::read_history`], for a job that yields between its steps.
    pub async fn run_history_job<T: Send + 'static, F: Future<Output = ApiResult<T>> + Send>(
        &self,
        min_height: Option<Height>,
        is_long: bool,
        read: impl FnOnce(ChainReader) -> F + Send + 'static,
    ) -> ApiResult<T> {
        self.wait_for_height(min_height).await?;
        // A queued job holds no reader, because each can retain the state of another block.
        let context = self.clone();
        self.run_job(is_long, async move { read(context.get_reader()?).await })
            .await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use saltmarsh_storage::DiskFileSystem;
    use saltmarsh_types::testing::{SampleHistory, build_batch_id};

    use super::*;

    #[test]
    fn batch_search_yields_to_other_jobs_after_each_block() {
        let (directory, sample) = (tempfile::tempdir().unwrap(), SampleHistory::build());
        let file_system = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
        let store =
            BlockStore::open(file_system, &sample.network.genesis, Default::default()).unwrap();
        let blocks = Vec::from_iter(sample.chain.blocks[1..=3].iter().cloned().map(Arc::new));
        store.append_blocks(&blocks, None).unwrap();
        let key = BatchKey {
            id: build_batch_id(0, 0),
            participant: ParticipantId(0),
        };
        let mut search = pin!(search_blocks(&store, key, Height(1)..=Height(3)));
        for _ in &blocks {
            assert!(search.as_mut().now_or_never().is_none());
        }
        let result = search.now_or_never();
        assert!(matches!(result, Some(Ok(Lookup::Available(None)))));
    }
}
