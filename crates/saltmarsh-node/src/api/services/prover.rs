//! Builds claims under one certified header from the block store and the snapshots.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_api::{ClaimRequest, ErrorCode};
use saltmarsh_ledger::AccountPath;
use saltmarsh_storage::{FoundBatch, PinnedSnapshot};
use saltmarsh_types::{
    AccountId, BatchKey, Claims, ClaimsBuilder, Digest, ExecutedBlock, Header, Height,
};

use super::history::{BatchSearch, ChainReader, authorize_account};
use super::visibility::may_see_transfer;
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::proof_cache::ProofCache;

/// Bound on the encoded batches in one proof.
const MAX_CLAIMED_BATCH_BYTES: usize = 32 << 20;
/// The memory of a claim's Merkle paths and header while its proof is built and encoded.
pub const CLAIM_MEMORY_BYTES: usize = 2 << 10;
/// The further copies of a claimed batch's encoding during that time.
const BATCH_COPY_COUNT: usize = 2;
/// The work limit of one page's claims, in hashed receipts: about 60 blocks of 4,000.
pub const MAX_PAGE_PROOF_COST: usize = 1 << 18;
/// The cost of a block's history path, in the same unit.
const HISTORY_PATH_COST: usize = 256;

/// Returns the share of [`MAX_PAGE_PROOF_COST`] that claims in `block` take.
pub fn get_proof_cost(block: &ExecutedBlock) -> usize {
    HISTORY_PATH_COST + block.outcomes.len()
}

pub struct Prover<'a> {
    reader: &'a ChainReader,
    certified: &'a Header,
    builder: ClaimsBuilder,
    claimed_batch_bytes: usize,
    /// The memory of the batches that were claimed since the last reservation.
    unreserved_bytes: usize,
    /// Consecutive claims usually share their batch and block, and both lookups may read the disk.
    last_batch: Option<(BatchKey, Arc<FoundBatch>)>,
    last_history_path: Option<(Height, Vec<Digest>)>,
    /// With the height of its snapshot and its index.
    last_chunk: Option<((Height, usize), Bytes)>,
}

impl<'a> Prover<'a> {
    pub fn new(reader: &'a ChainReader, certified: &'a Header) -> Self {
        Self {
            reader,
            certified,
            builder: ClaimsBuilder::new(certified),
            claimed_batch_bytes: 0,
            unreserved_bytes: 0,
            last_batch: None,
            last_history_path: None,
            last_chunk: None,
        }
    }

    pub fn build_claims(self) -> Claims {
        self.builder.build()
    }

    /// Adds `claims` in the order of the stored data, so that each block and chunk is read about once.
    /// It yields after each claim.
    pub async fn add_claims(&mut self, mut claims: Vec<ClaimRequest>) -> ApiResult<()> {
        claims.sort_by_key(|claim| match *claim {
            ClaimRequest::Transfer { batch_id, .. } | ClaimRequest::Batch { batch_id, .. } => {
                (Some(batch_id), None)
            }
            ClaimRequest::Balance { account } => (None, Some(account)),
            ClaimRequest::Block { .. } => (None, None),
        });
        let mut permit = self.reader.context.reserve_memory(0)?;
        for claim in claims {
            self.add_claim(claim).await?;
            permit.add_units(CLAIM_MEMORY_BYTES + std::mem::take(&mut self.unreserved_bytes))?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Adds `claim` if the request's access token may see it.
    async fn add_claim(&mut self, claim: ClaimRequest) -> ApiResult<()> {
        match claim {
            ClaimRequest::Transfer {
                participant,
                batch_id: id,
                index,
            } => {
                self.add_transfer(BatchKey { id, participant }, index.into())
                    .await
            }
            ClaimRequest::Batch {
                participant,
                batch_id: id,
            } => {
                self.reader.context.authorize_participant(participant)?;
                let found = self.require_batch(BatchKey { id, participant }).await?;
                self.add_batch(&found)
            }
            ClaimRequest::Block { height } => self.add_block(height),
            ClaimRequest::Balance { account } => {
                let inclusion = self.read_account_path(account)?;
                self.add_balance(&inclusion)
            }
        }
    }

    /// Claims the full header at `height`.
    pub fn add_block(&mut self, height: Height) -> ApiResult<()> {
        let header = self.reader.get_header(height)?;
        let history_path = self.get_history_path(height)?;
        self.builder
            .add_block(&header, &history_path)
            .map_err(ApiError::from_internal_error)
    }

    pub fn add_batch(&mut self, found: &FoundBatch) -> ApiResult<()> {
        let (block, batch) = (&found.block, &found.block.batches[found.batch_index]);
        self.claimed_batch_bytes += batch.encoding().len();
        self.unreserved_bytes +=
            batch.compute_memory_bytes() + BATCH_COPY_COUNT * batch.encoding().len();
        if self.claimed_batch_bytes > MAX_CLAIMED_BATCH_BYTES {
            let message = format!(
                "the claimed batches exceed {MAX_CLAIMED_BATCH_BYTES} bytes; split the bundle"
            );
            return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
        }
        let history_path = self.get_history_path(block.header.height)?;
        let tree = self
            .get_cache()
            .get_receipts_tree(self.reader.state(), block);
        self.builder
            .add_batch(block, &history_path, &batch.key(), Some(&tree))
            .map_err(ApiError::from_internal_error)
    }

    async fn add_transfer(&mut self, key: BatchKey, index: usize) -> ApiResult<()> {
        let found = self.require_batch(key).await;
        // Whoever may not see the transfer must not learn whether the batch exists. Without the
        // block, it is unknown who may.
        let may_see_result = match &found {
            Ok(found) => self.may_see_receipt(found, index),
            Err(error) => matches!(
                error.code(),
                ErrorCode::HistoryUnavailable | ErrorCode::HistoryPruned | ErrorCode::Internal
            ),
        };
        if !may_see_result {
            self.reader.context.authorize_participant(key.participant)?;
        }
        let found = found?;
        let (block, executed) = (&found.block, found.get_executed_batch());
        let receipt_count = executed.outcomes.len();
        if index >= receipt_count {
            let message =
                format!("index {index} is not below the batch's transfer count {receipt_count}");
            return Err(ApiError::new(ErrorCode::TransferNotFound, message));
        }
        self.add_receipts(block, &[executed.first_receipt_index + index])
    }

    /// Adds the receipts at the ascending `positions`, which the caller has authorized.
    pub fn add_receipts(&mut self, block: &ExecutedBlock, positions: &[usize]) -> ApiResult<()> {
        let history_path = self.get_history_path(block.header.height)?;
        let tree = self
            .get_cache()
            .get_receipts_tree(self.reader.state(), block);
        self.builder
            .add_receipts(block, &history_path, positions, Some(&tree))
            .map_err(ApiError::from_internal_error)
    }

    /// Whether the batch has a transfer `index` that the access token may see.
    fn may_see_receipt(&self, found: &FoundBatch, index: usize) -> bool {
        let (executed, state) = (found.get_executed_batch(), self.reader.state());
        let signer = executed.batch.key().participant;
        let transfer = executed.batch.transfers().get(index);
        (self.reader.context.get_scope().zip(transfer)).is_some_and(|(scope, transfer)| {
            may_see_transfer(scope, state, signer, transfer, executed.outcomes[index])
        })
    }

    /// Returns the record of `account` at the latest checkpoint that the certified header authenticates.
    pub fn read_account_path(&mut self, account: AccountId) -> ApiResult<AccountPath> {
        authorize_account(self.reader, account)?;
        let snapshot = self.pin_certified_snapshot()?;
        let manifest = self.get_cache().get_manifest(&snapshot)?;
        let chunk_index = manifest.find_account_chunk(account);
        let checkpoint_height = self.certified.checkpoint_height;
        let chunk_index =
            chunk_index.map_err(|error| match snapshot.height() == checkpoint_height {
                true => ApiError::new(ErrorCode::CheckpointNotFound, error),
                // The account may have been opened since that snapshot.
                false => self.build_missing_snapshot_error(),
            })?;
        let chunk = self.read_chunk(&snapshot, chunk_index)?;
        manifest
            .build_account_path(account, chunk)
            .map_err(ApiError::from_internal_error)
    }

    pub fn add_balance(&mut self, inclusion: &AccountPath) -> ApiResult<()> {
        let checkpoint_height = inclusion.summary.checkpoint_height;
        let header = if checkpoint_height == self.certified.checkpoint_height {
            self.certified.clone()
        } else {
            let lookup = self
                .reader
                .block_store()
                .find_state_root_header(checkpoint_height);
            self.reader
                .require_available(lookup, "the header with the snapshot's state root")?
        };
        let history_path = self.get_history_path(header.height)?;
        self.builder
            .add_balance(
                &header,
                &history_path,
                &inclusion.summary,
                inclusion.record,
                &inclusion.path,
            )
            .map_err(ApiError::from_internal_error)
    }

    fn read_chunk(&mut self, snapshot: &PinnedSnapshot, chunk_index: usize) -> ApiResult<Bytes> {
        let key = (snapshot.height(), chunk_index);
        if let Some((last_key, chunk)) = &self.last_chunk
            && *last_key == key
        {
            return Ok(chunk.clone());
        }
        let chunk = match snapshot.read_chunk(chunk_index as u32) {
            Err(error) if error.is_corrupt() => {
                tracing::warn!(%error, "ignoring a damaged snapshot");
                let snapshots = &self.reader.context.node().services.snapshots;
                snapshots.suspend_snapshot(snapshot.height());
                return Err(ApiError::new(
                    ErrorCode::HistoryUnavailable,
                    "this validator's snapshot is damaged",
                ));
            }
            result => result.map_err(|error| self.reader.handle_storage_error(error))?,
        };
        Ok(self.last_chunk.insert((key, chunk)).1.clone())
    }

    /// Returns the latest snapshot whose state root is in the certified header or an ancestor.
    fn pin_certified_snapshot(&self) -> ApiResult<PinnedSnapshot> {
        let checkpoint_height = self.certified.checkpoint_height;
        if checkpoint_height == Height(0) {
            let parameters = self.reader.state().genesis().parameters();
            let first_height =
                parameters.checkpoint_interval_blocks + parameters.checkpoint_delay_blocks;
            let message =
                format!("the first checkpoint is certified at height {first_height} or later");
            return Err(ApiError::new(ErrorCode::CheckpointNotFound, message));
        }
        let snapshots = &self.reader.context.node().services.snapshots;
        let heights = snapshots.list_heights().into_iter().rev();
        heights
            .filter(|&height| height <= checkpoint_height)
            .find_map(|height| snapshots.pin_snapshot(height))
            .ok_or_else(|| self.build_missing_snapshot_error())
    }

    /// Snapshots are written in order, so one that precedes a stored one does not appear later. For
    /// the latest certified checkpoint, a repeated request can still succeed with the next one.
    pub fn build_missing_snapshot_error(&self) -> ApiError {
        let checkpoint_height = self.certified.checkpoint_height;
        let latest_header = match self.reader.get_header(self.reader.height()) {
            Ok(header) => header,
            Err(error) => return error,
        };
        let heights = self.reader.context.node().services.snapshots.list_heights();
        let message = format!("this validator has no snapshot of checkpoint {checkpoint_height}");
        if checkpoint_height < latest_header.checkpoint_height
            && heights.last() > Some(&checkpoint_height)
        {
            let message = format!(
                "{message}, which later ones have replaced; pass a later certified_height, or none"
            );
            return ApiError::new(ErrorCode::HistoryPruned, message);
        }
        ApiError::new(ErrorCode::HistoryUnavailable, message)
    }

    async fn require_batch(&mut self, key: BatchKey) -> ApiResult<Arc<FoundBatch>> {
        if let Some((last_key, found)) = &self.last_batch
            && *last_key == key
        {
            return Ok(found.clone());
        }
        match self.reader.find_batch(key).await? {
            BatchSearch::Executed(found) => {
                Ok(self.last_batch.insert((key, Arc::new(found))).1.clone())
            }
            BatchSearch::Expired | BatchSearch::NotExecuted => {
                let message = format!(
                    "no final batch has participant {} and ID {}",
                    key.participant, key.id
                );
                Err(ApiError::new(ErrorCode::BatchNotFound, message))
            }
        }
    }

    fn get_history_path(&mut self, height: Height) -> ApiResult<Vec<Digest>> {
        if let Some((last_height, path)) = &self.last_history_path
            && *last_height == height
        {
            return Ok(path.clone());
        }
        let certified_height = self.certified.height;
        if height > certified_height {
            let message =
                format!("certified_height {certified_height} is below the claimed block {height}");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        let path = self.reader.get_history_path(height, certified_height)?;
        self.last_history_path = Some((height, path.clone()));
        Ok(path)
    }

    fn get_cache(&self) -> &ProofCache {
        &self.reader.context.api.proof_cache
    }
}
