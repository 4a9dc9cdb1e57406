//! The JSON form of what a verified proof authenticates.

use std::collections::BTreeMap;

use saltmarsh_types::{
    AccountId, AccountRestrictions, BatchId, Cursor, Digest, Epoch, Height, HoldResult, NetworkId,
    Outcome, ParticipantId, RangeSubject, RejectionReason, VerifiedFinalization, VerifiedProof,
    VerifiedRange, json,
};
use serde::Serialize;

use crate::{OperationJson, TransferJson};

#[derive(Debug, Serialize)]
pub struct ProofReport {
    pub valid: bool,
    pub kind: &'static str,
    pub settled_count: usize,
    /// The other receipts, holds included.
    pub rejected_count: usize,
    pub network_id: NetworkId,
    pub epoch: Epoch,
    pub certified_height: Height,
    pub certified_digest: Digest,
    pub blocks: Vec<BlockReport>,
    pub receipts: Vec<ReceiptReport>,
    pub balances: Vec<BalanceReport>,
    /// Present only for a range proof.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub range: Option<RangeReport>,
}

/// States that the report has all receipts of one feed or account from `first_cursor` to before `next_cursor`.
#[derive(Debug, Serialize)]
pub struct RangeReport {
    /// The feed's participant or the account's owner. `None` if the proof shows nothing about its account.
    pub participant: Option<ParticipantId>,
    /// `None` for a feed.
    pub account: Option<AccountId>,
    pub first_cursor: Cursor,
    pub next_cursor: Cursor,
    /// Every earlier receipt has a lower timestamp.
    pub from_time_ms: Option<u64>,
    /// Every later receipt has at least this timestamp.
    pub to_time_ms: Option<u64>,
    /// In minor units, like `closing_balance`.
    pub opening_balance: Option<String>,
    pub closing_balance: Option<String>,
    /// One per receipt with the outcome `held`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<HoldReport>,
}

/// The state of a hold at the end of a range.
#[derive(Debug, Serialize)]
pub struct HoldReport {
    pub hold_cursor: Cursor,
    /// `open`, `accepted`, `rejected` or `expired`.
    pub result: &'static str,
}

impl From<(Cursor, HoldResult)> for HoldReport {
    fn from((hold_cursor, result): (Cursor, HoldResult)) -> Self {
        let result = match result {
            HoldResult::Open => "open",
            HoldResult::Accepted { .. } => "accepted",
            HoldResult::Rejected { .. } => "rejected",
            HoldResult::Expired => "expired",
        };
        Self {
            hold_cursor,
            result,
        }
    }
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
    /// Present only for a resolution, which repeats the transfer of the hold at this cursor.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_cursor: Option<Cursor>,
    /// Present only for a resolution that rejects its hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rejection_reason: Option<RejectionReason>,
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
        Self::combine_proofs(proof.finalization(), std::slice::from_ref(proof))
    }

    pub fn from_range(range: &VerifiedRange) -> Self {
        let balances = range.balances();
        let (participant, account) = match range.subject() {
            RangeSubject::Feed(participant) => (Some(participant), None),
            RangeSubject::Account(account) => (balances.map(|known| known.owner), Some(account)),
        };
        Self {
            range: Some(RangeReport {
                participant,
                account,
                first_cursor: range.cursors().start,
                next_cursor: range.cursors().end,
                from_time_ms: range.find_start_time_ms(),
                to_time_ms: range.find_end_time_ms(),
                opening_balance: balances.map(|known| known.opening_balance.to_string()),
                closing_balance: balances.map(|known| known.closing_balance.to_string()),
                holds: Vec::from_iter(range.list_hold_results().into_iter().map(Into::into)),
            }),
            ..Self::combine_proofs(range.finalization(), range.pages())
        }
    }

    /// The receipts of `proofs` are in ledger order.
    fn combine_proofs(finalization: &VerifiedFinalization, proofs: &[VerifiedProof]) -> Self {
        let receipts = Vec::from_iter(proofs.iter().flat_map(list_receipts));
        let settled_count = receipts
            .iter()
            .filter(|receipt| receipt.outcome.is_settled())
            .count();
        let blocks = proofs.iter().flat_map(VerifiedProof::blocks);
        let blocks = BTreeMap::from_iter(blocks.map(|block| (block.height(), block)));
        let blocks = blocks.into_values().map(|block| BlockReport {
            height: block.height(),
            digest: block.digest(),
            timestamp_ms: block.timestamp_ms(),
        });
        let balances = proofs
            .iter()
            .flat_map(VerifiedProof::list_balances)
            .map(|verified| {
                let record = verified.record();
                BalanceReport {
                    checkpoint_height: verified.checkpoint_height(),
                    account: record.account,
                    owner: record.owner,
                    balance: record.balance,
                    restrictions: record.extension.map(|extension| extension.restrictions),
                }
            });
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
            range: None,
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
            let decision = receipt.decision();
            ReceiptReport {
                outcome: receipt.outcome,
                height: verified.block().height(),
                position: verified.position(),
                participant: receipt.batch_key.participant,
                batch_id: receipt.batch_key.id,
                batch_digest: receipt.batch_digest(),
                index: receipt.index,
                transfer: receipt.transfer().map(Into::into),
                hold_cursor: decision.map(|decision| decision.hold_cursor),
                rejection_reason: decision.and_then(|decision| decision.rejection_reason),
                operation: receipt
                    .batch_digest()
                    .and_then(|digest| operations.remove(&digest)),
            }
        })
        .collect()
}
