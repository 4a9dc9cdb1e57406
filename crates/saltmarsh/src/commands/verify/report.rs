//! What `verify` prints. Reports are built from verified values only.

use anyhow::Result;
use saltmarsh_api::report::{BalanceReport, ProofReport, RangeReport, ReceiptReport};
use saltmarsh_types::{Digest, Epoch, Evidence, Outcome, Validator, ValidatorId, View};
use serde::Serialize;

use super::requirements::get_payment;
use crate::output::{
    describe_operation, format_outcome, format_route, format_signer, format_timestamp, print_field,
};

/// A valid proof, and what it means for the user.
#[derive(Serialize)]
pub struct Verdict {
    #[serde(flatten)]
    report: ProofReport,
    /// The settled transfers that moved funds.
    payment_count: usize,
    pub unmet_requirement: Option<String>,
    /// The JSON of a proof does not change when the chain grows.
    #[serde(skip)]
    pub warning: Option<String>,
}

impl Verdict {
    pub fn new(report: ProofReport, unmet_requirement: Option<String>, needs_pin: bool) -> Self {
        let warning = format!(
            "the validators of epoch {} are retired, and no --pin was given. Whoever obtains their old keys can forge such a proof",
            report.epoch
        );
        Self {
            payment_count: report.receipts.iter().filter_map(get_payment).count(),
            unmet_requirement,
            warning: needs_pin.then_some(warning),
            report,
        }
    }
}

pub fn print_proof(verdict: &Verdict) -> Result<()> {
    let report = &verdict.report;
    if let Some(requirement) = &verdict.unmet_requirement {
        print_line!("NOT ACCEPTED: {requirement}.")?;
    }
    let is_held = |receipt: &&ReceiptReport| receipt.outcome == Outcome::Held;
    let held_count = report.receipts.iter().filter(is_held).count();
    match report.rejected_count - held_count {
        0 if verdict.payment_count == 0 => print_line!("The proof is valid. It shows no payment.")?,
        0 => print_line!("The proof is valid.")?,
        count => print_line!(
            "The proof is valid, but it shows that {count} of {} transfers or operations were REJECTED.",
            report.receipts.len()
        )?,
    }
    if held_count > 0 {
        print_line!("{held_count} of its receipts only opened a hold, which is no payment.")?;
    }
    if let Some(warning) = &verdict.warning {
        print_line!("WARNING: {warning}.")?;
    }
    print_field("network ID", report.network_id)?;
    print_field(
        "certified block",
        format!("{}:{}", report.certified_height, report.certified_digest),
    )?;
    print_field("certified in epoch", report.epoch)?;
    report.range.iter().try_for_each(print_range)?;
    let mut receipts = report.receipts.iter().peekable();
    for block in &report.blocks {
        print_line!(
            "\nBlock {}:{} is final, with timestamp {}",
            block.height,
            block.digest,
            format_timestamp(block.timestamp_ms)
        )?;
        while let Some(receipt) = receipts.next_if(|receipt| receipt.height == block.height) {
            print_receipt(receipt)?;
        }
    }
    for BalanceReport {
        checkpoint_height,
        account,
        owner,
        balance,
        restrictions,
    } in &report.balances
    {
        let status =
            restrictions.map_or(String::new(), |value| format!(", with the status {value}"));
        print_line!(
            "Account {account} of participant {owner} held {balance} minor units after block {checkpoint_height}{status}"
        )?;
    }
    Ok(())
}

fn print_range(range: &RangeReport) -> Result<()> {
    let subject = match (range.account, range.participant) {
        (Some(account), _) => format!("settled transfers of account {account}"),
        (None, participant) => format!(
            "receipts of {}",
            participant.map_or_else(String::new, format_signer)
        ),
    };
    print_line!("\nThe file has all {subject} in this range:")?;
    print_field("first cursor", range.first_cursor)?;
    print_field("before cursor", range.next_cursor)?;
    if let Some((from_ms, to_ms)) = range
        .from_time_ms
        .zip(range.to_time_ms)
        .filter(|(from_ms, to_ms)| from_ms < to_ms)
    {
        print_field("from time", format_timestamp(from_ms))?;
        print_field("before time", format_timestamp(to_ms))?;
    }
    for (name, balance) in [
        ("opening balance", &range.opening_balance),
        ("closing balance", &range.closing_balance),
    ] {
        if let Some(balance) = balance {
            print_field(name, format!("{balance} minor units"))?;
        }
    }
    for hold in &range.holds {
        print_field(&format!("hold {}", hold.hold_cursor), hold.result)?;
    }
    Ok(())
}

fn print_receipt(report: &ReceiptReport) -> Result<()> {
    let description = match (report.transfer, &report.operation) {
        (Some(transfer), _) => format!(
            "{} minor units {}",
            transfer.amount,
            format_route(&transfer.into())
        ),
        (_, Some(operation)) => describe_operation(operation),
        (None, None) => format!(
            "operation with batch digest {}",
            report
                .batch_digest
                .expect("the receipt of an operation has a batch digest")
        ),
    };
    let has_no_payment = report.outcome.is_settled() && get_payment(report).is_none();
    let remark = if has_no_payment {
        ": no funds moved"
    } else {
        ""
    };
    let decision = match (report.hold_cursor, report.rejection_reason) {
        (Some(cursor), Some(reason)) => format!("rejection {reason} of hold {cursor}: "),
        (Some(cursor), None) => format!("acceptance of hold {cursor}: "),
        (None, _) => String::new(),
    };
    print_line!(
        "  {}{remark}\n    {decision}{description}\n    index {} of batch {} signed by {}",
        format_outcome(report.outcome),
        report.index,
        report.batch_id,
        format_signer(report.participant)
    )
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
