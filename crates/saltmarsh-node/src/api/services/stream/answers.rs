//! Builds the answers to the batches of a stream.
//!
//! The batches that executed in one block as they were sent share an acknowledgement. Every other
//! batch gets a lookup of its own, which yields the status that a single request would get.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_api::stream::{AcknowledgedBatch, Acknowledgement};
use saltmarsh_types::{Batch, BatchKey, Decode, Digest, Finalization, build_tree_multiproof};
use tokio::time::Instant;

use crate::api::error::{ApiError, ApiResult};
use crate::api::services::admission::get_repeated_batch_status;
use crate::api::services::batch_status::{EncodedStatus, StatusRequest};
use crate::api::services::context::RequestContext;
use crate::api::services::history::ChainReader;
use crate::api::state::batch_waiters::Inclusion;

/// What a stream retains of a batch until its answer.
#[derive(Clone, Copy)]
pub struct SentBatch {
    pub digest: Digest,
    /// The client can rebuild the receipts only if the executed signature gives the same salts.
    pub salt_key: Digest,
    pub receipt_count: usize,
    pub received_at: Instant,
}

impl SentBatch {
    pub fn new(batch: &Batch, received_at: Instant) -> Self {
        Self {
            digest: batch.digest(),
            salt_key: batch.derive_salt_key(),
            receipt_count: batch.receipt_count(),
            received_at,
        }
    }
}

/// A batch that needs a status.
pub struct Lookup {
    pub sequence: u64,
    pub key: BatchKey,
    pub sent: SentBatch,
    /// The encoding of a batch that the mempool has not verified.
    pub unverified_encoding: Option<Bytes>,
    /// Whether a status that can still change is the answer, rather than a reason to wait again.
    pub is_last: bool,
}

impl Lookup {
    pub fn new(sequence: u64, key: BatchKey, sent: SentBatch) -> Self {
        Self {
            sequence,
            key,
            sent,
            unverified_encoding: None,
            is_last: false,
        }
    }

    pub async fn get_status(&self, context: &RequestContext) -> ApiResult<EncodedStatus> {
        let turns = &context.api.response_turns;
        turns
            .wait_for_turn(context.owner, self.sent.receipt_count)
            .await;
        let request = StatusRequest {
            key: self.key,
            digest: Some(self.sent.digest),
            include_claims: true,
            transfer_count: self.sent.receipt_count,
            had_connected_quorum: true,
        };
        let Some(encoding) = self.unverified_encoding.clone() else {
            return request.get_status(context.get_reader()?).await;
        };
        let batch = Batch::from_bytes(encoding).map_err(ApiError::from_internal_error)?;
        let _permit = context.reserve_memory(batch.compute_memory_bytes())?;
        get_repeated_batch_status(context, request, &batch).await
    }
}

pub struct BlockAnswer {
    pub acknowledgement: Acknowledgement,
    pub finalization: Arc<Finalization>,
    /// For the batches that `acknowledgement` cannot express.
    pub lookups: Vec<Lookup>,
}

/// Answers `batches`, which are not empty and in ascending order of position in one block.
pub fn build_block_answer(
    reader: &ChainReader,
    batches: &[(Inclusion, BatchKey, SentBatch)],
) -> ApiResult<BlockAnswer> {
    let height = batches[0].0.height;
    let lookup = reader.block_store().get_block(height);
    let block = reader.require_available(lookup, format_args!("block {height}"))?;
    let finalization = reader.find_finalization(height)?;
    let certified_height = finalization.header.height;

    let (mut entries, mut lookups) = (Vec::<AcknowledgedBatch>::new(), Vec::new());
    for &(
        Inclusion {
            sequence,
            position,
            batch_index,
            ..
        },
        key,
        sent,
    ) in batches
    {
        let executed = &block.batches[batch_index as usize];
        let is_repeated = entries.last().is_some_and(|last| last.position == position);
        if is_repeated
            || executed.digest() != sent.digest
            || executed.derive_salt_key() != sent.salt_key
        {
            lookups.push(Lookup::new(sequence, key, sent));
            continue;
        }
        entries.push(AcknowledgedBatch {
            sequence,
            position,
            outcomes: block.outcomes[position.into()..][..sent.receipt_count].to_vec(),
        });
    }
    let positions = entries.iter().flat_map(|entry| {
        u64::from(entry.position)..u64::from(entry.position) + entry.outcomes.len() as u64
    });
    let tree = reader
        .context
        .api
        .proof_cache
        .get_receipts_tree(reader.state(), &block);
    Ok(BlockAnswer {
        acknowledgement: Acknowledgement {
            certified_height,
            block: block.header.compute_summary(),
            history_siblings: reader.get_history_path(height, certified_height)?,
            receipt_siblings: build_tree_multiproof(&tree, positions),
            batches: entries,
        },
        finalization,
        lookups,
    })
}
