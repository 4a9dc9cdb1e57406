//! Read-only views of what a verified proof authenticates.

use saltmarsh_crypto::Digest;

use crate::{
    AccountRecord, Batch, BatchContent, BatchKey, ClaimedReceipts, Header, Height, Outcome,
    Receipt, ReceiptClaim, VerifiedFinalization, list_receipts,
};

/// The authenticated contents of a proof.
///
/// A valid proof may be about anything: the caller must look up the claim that it asked for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedProof {
    pub(super) finalization: VerifiedFinalization,
    pub(super) blocks: Vec<VerifiedBlock>,
}

impl VerifiedProof {
    pub fn finalization(&self) -> &VerifiedFinalization {
        &self.finalization
    }

    /// The claimed blocks in ascending order of height.
    pub fn blocks(&self) -> &[VerifiedBlock] {
        &self.blocks
    }

    /// Returns every receipt in ledger order, those of whole batches included.
    pub fn list_receipts(&self) -> impl Iterator<Item = VerifiedReceipt<'_>> {
        self.list_receipt_claims().flat_map(|(block, claim)| {
            let receipts = match &claim.content {
                ClaimedReceipts::Single { receipt, .. } => vec![receipt.clone()],
                ClaimedReceipts::Batch {
                    batch, outcomes, ..
                } => list_receipts(std::slice::from_ref(batch), outcomes).collect(),
            };
            (usize::from(claim.position)..)
                .zip(receipts)
                .map(move |(position, receipt)| VerifiedReceipt {
                    block,
                    position,
                    receipt,
                })
        })
    }

    /// Returns the batches that are claimed as a whole.
    pub fn list_batches(&self) -> impl Iterator<Item = VerifiedBatch<'_>> {
        self.list_receipt_claims()
            .filter_map(|(block, claim)| match &claim.content {
                ClaimedReceipts::Single { .. } => None,
                ClaimedReceipts::Batch {
                    batch, outcomes, ..
                } => Some(VerifiedBatch {
                    block,
                    first_position: claim.position.into(),
                    batch,
                    outcomes,
                }),
            })
    }

    /// Returns the batch that executed under `key`. If its digest is not that of the submitted
    /// batch, the submission is a conflict.
    pub fn find_batch(&self, key: &BatchKey) -> Option<VerifiedBatch<'_>> {
        self.list_batches().find(|batch| batch.key() == *key)
    }

    pub fn list_balances(&self) -> impl Iterator<Item = &VerifiedBalance> {
        self.blocks.iter().flat_map(|block| &block.balances)
    }

    fn list_receipt_claims(&self) -> impl Iterator<Item = (&VerifiedBlock, &ReceiptClaim)> {
        self.blocks
            .iter()
            .flat_map(|block| block.receipts.iter().map(move |claim| (block, claim)))
    }
}

/// A final block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedBlock {
    pub(super) height: Height,
    pub(super) digest: Digest,
    pub(super) timestamp_ms: u64,
    pub(super) header: Option<Box<Header>>,
    pub(super) receipts: Vec<ReceiptClaim>,
    pub(super) balances: Vec<VerifiedBalance>,
}

impl VerifiedBlock {
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn timestamp_ms(&self) -> u64 {
        self.timestamp_ms
    }

    /// `None` if the proof has only the header's summary.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_deref()
    }
}

/// A final receipt. Its outcome may be a rejection.
#[derive(Debug, Clone)]
pub struct VerifiedReceipt<'a> {
    block: &'a VerifiedBlock,
    position: usize,
    receipt: Receipt,
}

impl<'a> VerifiedReceipt<'a> {
    pub fn block(&self) -> &'a VerifiedBlock {
        self.block
    }

    /// The receipt's index in the block.
    pub fn position(&self) -> usize {
        self.position
    }

    pub fn receipt(&self) -> &Receipt {
        &self.receipt
    }
}

/// A final batch with all its outcomes.
#[derive(Debug, Clone, Copy)]
pub struct VerifiedBatch<'a> {
    block: &'a VerifiedBlock,
    first_position: usize,
    batch: &'a Batch,
    outcomes: &'a [Outcome],
}

impl<'a> VerifiedBatch<'a> {
    pub fn block(&self) -> &'a VerifiedBlock {
        self.block
    }

    /// The index of the batch's first receipt in the block.
    pub fn first_position(&self) -> usize {
        self.first_position
    }

    pub fn key(&self) -> BatchKey {
        self.batch.key()
    }

    pub fn digest(&self) -> Digest {
        self.batch.digest()
    }

    pub fn content(&self) -> &'a BatchContent {
        self.batch.content()
    }

    pub fn outcomes(&self) -> &'a [Outcome] {
        self.outcomes
    }
}

/// An account's state after block `checkpoint_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedBalance {
    pub(super) checkpoint_height: Height,
    pub(super) record: AccountRecord,
}

impl VerifiedBalance {
    pub fn checkpoint_height(&self) -> Height {
        self.checkpoint_height
    }

    pub fn record(&self) -> &AccountRecord {
        &self.record
    }
}
