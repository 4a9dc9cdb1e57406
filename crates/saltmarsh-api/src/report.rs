//! The JSON form of what a verified proof authenticates.

use std::collections::BTreeMap;

use saltmarsh_types::{
    AccountId, AccountRestrictions, BatchId, Digest, Epoch, Height, NetworkId, Outcome,
    ParticipantId, VerifiedProof, json,
};
use serde::Serialize;

use crate::{OperationJson, TransferJson};

#[derive(Debug, Serialize)]
pub struct ProofReport {
    pub valid: bool,
    pub kind: &'static str,
    pub settled_count: usize,
    pub rejected_count: usize,
    pub network_id: NetworkId,
    pub epoch: Epoch,
    pub certified_height: Height,
    pub certified_digest: Digest,
    pub blocks: Vec<BlockReport>,
    pub receipts: Vec<ReceiptReport>,
    pub balances: Vec<BalanceReport>,
}

#[derive(Debug, Serialize)]
pub struct BlockReport {
    pub height: Height,
    pub digest: Digest,
    pub timestamp_ms: u64,
}

#[derive(Debug, Serialize)]
pub struct ReceiptReport {
    pub outcome: Outcome,
    pub height: Height,
    pub position: usize,
    pub participant: ParticipantId,
    pub batch_id: BatchId,
    /// `None` for a transfer.
    pub batch_digest: Option<Digest>,
    pub index: u16,
    pub transfer: Option<TransferJson>,
    /// Present only if the proof contains the operation's whole batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operation: Option<OperationJson>,
}

#[derive(Debug, Serialize)]
pub struct BalanceReport {
    pub checkpoint_height: Height,
    pub account: AccountId,
    pub owner: ParticipantId,
    #[serde(with = "json::amount")]
    pub balance: u64,
    /// Absent for a checkpoint before protocol version 5.
    #[serde(flatten)]
    pub restrictions: Option<AccountRestrictions>,
}

impl ProofReport {
    pub fn new(proof: &VerifiedProof) -> Self {
        let receipts = list_receipts(proof);
        let settled_count = receipts
            .iter()
            .filter(|receipt| receipt.outcome.is_settled())
            .count();
        let blocks = proof.blocks().iter().map(|block| BlockReport {
            height: block.height(),
            digest: block.digest(),
            timestamp_ms: block.timestamp_ms(),
        });
        let balances = proof.list_balances().map(|verified| {
            let record = verified.record();
            BalanceReport {
                checkpoint_height: verified.checkpoint_height(),
                account: record.account,
                owner: record.owner,
                balance: record.balance,
                restrictions: record.extension.map(|extension| extension.restrictions),
            }
        });
        let finalization = proof.finalization();
        Self {
            valid: true,
            kind: "proof",
            settled_count,
            rejected_count: receipts.len() - settled_count,
            network_id: *finalization.network_id(),
            epoch: finalization.header().epoch,
            certified_height: finalization.header().height,
            certified_digest: finalization.digest(),
            blocks: blocks.collect(),
            receipts,
            balances: balances.collect(),
        }
    }
}

fn list_receipts(proof: &VerifiedProof) -> Vec<ReceiptReport> {
    let mut operations: BTreeMap<_, _> = proof
        .list_batches()
        .filter_map(|batch| {
            let operation = batch.content().operation()?.clone();
            Some((batch.digest(), OperationJson::from(operation)))
        })
        .collect();
    proof
        .list_receipts()
        .map(|verified| {
            let receipt = verified.receipt();
            ReceiptReport {
                outcome: receipt.outcome,
                height: verified.block().height(),
                position: verified.position(),
                participant: receipt.batch_key.participant,
                batch_id: receipt.batch_key.id,
                batch_digest: receipt.batch_digest(),
                index: receipt.index,
                transfer: receipt.transfer().map(Into::into),
                operation: receipt
                    .batch_digest()
                    .and_then(|digest| operations.remove(&digest)),
            }
        })
        .collect()
}
