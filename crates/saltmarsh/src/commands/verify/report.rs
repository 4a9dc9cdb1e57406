//! What `verify` prints. Reports are built from verified values only.

use std::collections::BTreeMap;

use anyhow::Result;
use saltmarsh_api::{OperationJson, TransferJson};
use saltmarsh_types::{
    AccountId, BatchContent, BatchId, Digest, Epoch, Evidence, Height, NetworkId, Outcome,
    ParticipantId, Validator, ValidatorId, VerifiedProof, View, json,
};
use serde::Serialize;

use crate::output::{format_outcome, format_route, format_signer, format_timestamp, print_field};

#[derive(Serialize)]
pub struct ProofReport {
    valid: bool,
    kind: &'static str,
    pub settled_count: usize,
    pub rejected_count: usize,
    network_id: NetworkId,
    epoch: Epoch,
    certified_height: Height,
    certified_digest: Digest,
    blocks: Vec<BlockReport>,
    receipts: Vec<ReceiptReport>,
    balances: Vec<BalanceReport>,
}

#[derive(Serialize)]
struct BlockReport {
    height: Height,
    digest: Digest,
    timestamp_ms: u64,
}

#[derive(Serialize)]
struct ReceiptReport {
    outcome: Outcome,
    height: Height,
    position: usize,
    participant: ParticipantId,
    batch_id: BatchId,
    batch_digest: Digest,
    index: u16,
    transfer: Option<TransferJson>,
    /// Present only if the proof contains the operation's whole batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    operation: Option<OperationJson>,
}

#[derive(Serialize)]
struct BalanceReport {
    checkpoint_height: Height,
    account: AccountId,
    owner: ParticipantId,
    #[serde(with = "json::amount")]
    balance: u64,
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

    pub fn print_text(&self) -> Result<()> {
        match self.rejected_count {
            0 => print_line!("The proof is valid.")?,
            count => print_line!(
                "The proof is valid, but it shows that {count} of {} transfers or operations were REJECTED.",
                self.receipts.len()
            )?,
        }
        print_field("network ID", self.network_id)?;
        print_field(
            "certified block",
            format!("{}:{}", self.certified_height, self.certified_digest),
        )?;
        print_field("certified in epoch", self.epoch)?;
        let mut receipts = self.receipts.iter().peekable();
        for block in &self.blocks {
            print_line!(
                "\nBlock {}:{} is final, with timestamp {}",
                block.height,
                block.digest,
                format_timestamp(block.timestamp_ms)
            )?;
            while let Some(receipt) = receipts.next_if(|receipt| receipt.height == block.height) {
                receipt.print_text()?;
            }
        }
        for BalanceReport {
            checkpoint_height,
            account,
            owner,
            balance,
        } in &self.balances
        {
            print_line!(
                "Account {account} of participant {owner} held {balance} minor units after block {checkpoint_height}"
            )?;
        }
        Ok(())
    }
}

fn list_receipts(proof: &VerifiedProof) -> Vec<ReceiptReport> {
    let mut operations: BTreeMap<_, _> = proof
        .list_batches()
        .filter_map(|batch| match batch.content() {
            BatchContent::Operation(operation) => {
                Some((batch.digest(), OperationJson::from((**operation).clone())))
            }
            BatchContent::Transfers(_) => None,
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
                batch_digest: receipt.batch_digest,
                index: receipt.index,
                transfer: receipt.transfer.map(Into::into),
                operation: operations.remove(&receipt.batch_digest),
            }
        })
        .collect()
}

impl ReceiptReport {
    fn print_text(&self) -> Result<()> {
        let description = match (self.transfer, &self.operation) {
            (Some(transfer), _) => format!(
                "{} minor units {}",
                transfer.amount,
                format_route(&transfer.into())
            ),
            (
                _,
                Some(OperationJson::RegisterParticipant {
                    participant, name, ..
                }),
            ) => format!("registration of participant {participant}, {name:?}"),
            (_, Some(OperationJson::RotateParticipantKey { participant, .. })) => {
                format!("key rotation of participant {participant}")
            }
            (
                _,
                Some(OperationJson::OpenAccounts {
                    owner,
                    first_account,
                    account_count,
                }),
            ) => {
                format!(
                    "opening of {account_count} accounts from {first_account} for participant {owner}"
                )
            }
            (_, Some(OperationJson::ChangeValidators { .. })) => "validator set change".into(),
            (None, None) => format!("operation with batch digest {}", self.batch_digest),
        };
        print_line!(
            "  {}\n    {description}\n    index {} of batch {} signed by {}",
            format_outcome(self.outcome),
            self.index,
            self.batch_id,
            format_signer(self.participant)
        )
    }
}

#[derive(Serialize)]
pub struct EvidenceReport {
    valid: bool,
    kind: &'static str,
    validator: ValidatorId,
    validator_name: String,
    votes: [VoteReport; 2],
}

#[derive(Serialize)]
struct VoteReport {
    kind: &'static str,
    epoch: Epoch,
    view: View,
    digest: Option<Digest>,
}

impl EvidenceReport {
    /// `signer` is the result of verifying `evidence`.
    pub fn new(evidence: &Evidence, signer: &Validator) -> Self {
        let votes = [evidence.first.vote, evidence.second.vote].map(|vote| VoteReport {
            kind: vote.kind.name(),
            epoch: vote.epoch,
            view: vote.view,
            digest: (vote.kind != saltmarsh_types::VoteKind::Nullify).then_some(vote.digest),
        });
        Self {
            valid: true,
            kind: "evidence",
            validator: signer.id,
            validator_name: signer.name.clone(),
            votes,
        }
    }

    pub fn print_text(&self) -> Result<()> {
        print_line!(
            "The evidence is valid: validator {} ({:?}) signed conflicting votes.",
            self.validator,
            self.validator_name
        )?;
        self.votes.iter().try_for_each(|vote| {
            let block = vote
                .digest
                .map(|digest| format!(", block {digest}"))
                .unwrap_or_default();
            print_field(
                vote.kind,
                format!("epoch {}, view {}{block}", vote.epoch, vote.view),
            )
        })
    }
}
