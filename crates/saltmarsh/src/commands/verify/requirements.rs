//! What a valid proof must show for exit code 0. A payment is a settled transfer that moved funds.

use std::collections::BTreeSet;

use anyhow::Result;
use saltmarsh_api::report::ReceiptReport;
use saltmarsh_types::{
    AccountId, BatchKey, Cursor, Effect, HoldResult, Parameters, Reference, Transfer, VerifiedRange,
};

use crate::commands::proof::parse_batch_key;
use crate::commands::transfer::parse_reference_argument;
use crate::message::{Message, MessageArguments};
use crate::parsers::parse_amount;

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Requirements (exit code 3 unless they hold)")]
pub struct Requirements {
    /// The file has receipts, and each is of a settled transfer that moved funds
    #[arg(long)]
    require_settled: bool,
    /// Do not require that every receipt in the file is settled
    #[arg(long, conflicts_with = "require_settled")]
    allow_rejected: bool,
    /// One settled transfer moved funds from this account, and matches the other --expect options
    #[arg(long, value_name = "ACCOUNT")]
    expect_payer: Option<AccountId>,
    /// That transfer paid this account
    #[arg(long, value_name = "ACCOUNT")]
    expect_payee: Option<AccountId>,
    /// That transfer has this amount, such as 1250 for 12.50
    #[arg(long, value_parser = parse_amount, value_name = "MINOR_UNITS")]
    expect_amount: Option<u64>,
    /// That transfer has this UUID or text reference
    #[arg(long, value_name = "REFERENCE", value_parser = parse_reference_argument)]
    expect_reference: Option<Reference>,
    /// That transfer returns the payment with this reference
    #[arg(long, value_name = "REFERENCE", value_parser = parse_reference_argument)]
    expect_original_reference: Option<Reference>,
    /// The file is a range proof which shows that this batch expired without executing. Implies --allow-rejected
    #[arg(long, value_parser = parse_batch_key, value_name = "PARTICIPANT:BATCH_ID")]
    expect_expired: Option<BatchKey>,
    /// The file is a range proof which shows that this hold expired unpaid. Implies --allow-rejected
    #[arg(long, value_name = "CURSOR")]
    expect_expired_hold: Option<Cursor>,
    #[command(flatten)]
    message: MessageArguments,
}

pub fn get_payment(receipt: &ReceiptReport) -> Option<Transfer> {
    let transfer = Transfer::from(receipt.transfer?);
    (receipt.outcome.is_settled() && transfer.amount > 0 && transfer.payer != transfer.payee)
        .then_some(transfer)
}

/// Returns `receipts` without the holds whose acceptance is among them.
fn omit_accepted_holds(receipts: &[ReceiptReport]) -> Vec<&ReceiptReport> {
    let acceptances = receipts.iter().filter(|own| own.outcome.is_settled());
    let positions: BTreeSet<_> = (acceptances.filter_map(|own| own.hold_cursor))
        .map(|cursor| (cursor.height, usize::from(cursor.index)))
        .collect();
    let is_accepted = |own: &ReceiptReport| positions.contains(&(own.height, own.position));
    receipts.iter().filter(|own| !is_accepted(own)).collect()
}

impl Requirements {
    /// Returns the requirement that a file with `receipts` violates. Only a range proof has `range`.
    pub fn check_receipts(
        &self,
        receipts: &[ReceiptReport],
        range: Option<(&VerifiedRange, &Parameters)>,
    ) -> Result<Option<String>> {
        let get_result = |cursor| range?.0.list_hold_results().remove(&cursor);
        if let Some(cursor) = self.expect_expired_hold
            && get_result(cursor) != Some(HoldResult::Expired)
        {
            return Ok(Some(format!(
                "the file does not prove that hold {cursor} expired"
            )));
        }
        let is_expired = |key: &_| {
            range.is_some_and(|(range, parameters)| range.is_batch_expired(key, parameters))
        };
        if let Some(key) = self.expect_expired.filter(|key| !is_expired(key)) {
            return Ok(Some(format!(
                "the file does not prove that batch {} expired",
                key.id
            )));
        }
        Ok(self.find_violation(receipts, self.message.read_message()?.as_ref()))
    }

    fn find_violation(
        &self,
        receipts: &[ReceiptReport],
        message: Option<&Message>,
    ) -> Option<String> {
        let receipts = omit_accepted_holds(receipts);
        let mut payments = receipts.iter().copied().filter_map(get_payment);
        let unpaid_count = receipts.len() - payments.clone().count();
        if self.require_settled && receipts.is_empty() {
            return Some("the file proves no transfer".into());
        }
        if self.require_settled && unpaid_count > 0 {
            return Some(format!(
                "{unpaid_count} of {} receipts moved no funds",
                receipts.len()
            ));
        }
        let expected_values: Vec<_> = [
            self.expect_payer.map(|payer| format!("payer {payer}")),
            self.expect_payee.map(|payee| format!("payee {payee}")),
            self.expect_amount.map(|amount| format!("amount {amount}")),
            self.expect_reference
                .map(|reference| format!("reference {reference}")),
            self.expect_original_reference
                .map(|reference| format!("original_reference {reference}")),
            message.map(|message| format!("message {}", message.path.display())),
        ]
        .into_iter()
        .flatten()
        .collect();
        if expected_values.is_empty() {
            let expects_expiry =
                self.expect_expired.is_some() || self.expect_expired_hold.is_some();
            if self.allow_rejected || expects_expiry {
                return None;
            }
            let subject =
                (receipts.iter()).find_map(|receipt| match receipt.outcome.get_effect() {
                    Effect::Settled => None,
                    Effect::Held => Some("a receipt is of a hold, which is no payment"),
                    Effect::Rejected => Some("a transfer or operation was REJECTED"),
                })?;
            return Some(format!("{subject}, and --allow-rejected is not set"));
        }
        let is_expected = |transfer: Transfer| {
            self.expect_payer
                .is_none_or(|payer| payer == transfer.payer)
                && self
                    .expect_payee
                    .is_none_or(|payee| payee == transfer.payee)
                && self
                    .expect_amount
                    .is_none_or(|amount| amount == transfer.amount)
                && (self.expect_reference.is_none() || self.expect_reference == transfer.reference)
                && (self.expect_original_reference.is_none()
                    || self.expect_original_reference == transfer.options.original_reference)
                && message.is_none_or(|message| {
                    transfer.options.message_digest.is_some_and(|actual| {
                        message
                            .compute_digest(transfer.reference)
                            .is_some_and(|(_, digest)| digest == actual)
                    })
                })
        };
        (!payments.any(is_expected)).then(|| {
            format!(
                "no settled transfer moved funds with {}",
                expected_values.join(", ")
            )
        })
    }
}
