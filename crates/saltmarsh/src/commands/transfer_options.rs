//! The arguments of `saltmarsh transfer` that need protocol version 5.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_client::{Client, SubmitError};
use saltmarsh_types::{Digest, Reference, Transfer, TransferOptions, link_transfers};

use super::transfer::{parse_payment_reference, parse_reference_argument};
use crate::message::MessageArguments;
use crate::parsers::{parse_amount, parse_time_ms};

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Options of protocol version 5")]
pub struct OptionArguments {
    /// Reject the transfer in a block after this time, such as 2027-01-31T18:00:00+01:00
    #[arg(long, value_parser = parse_time_ms, value_name = "TIME")]
    deadline: Option<u64>,
    /// Reject the transfer unless it executes within this time
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["deadline", "batch_id"])]
    deadline_in_s: Option<u64>,
    /// The reference of the payment that this one returns
    #[arg(long, value_parser = parse_reference_argument, value_name = "REFERENCE")]
    original_reference: Option<Reference>,
    /// A further transfer, such as a fee. All settle or none does (repeatable)
    #[arg(long, value_parser = parse_link, value_name = "FROM:TO:AMOUNT[:REFERENCE]")]
    link: Vec<Transfer>,
    /// Only reserve the amount, and wait until the payee's bank accepts or rejects it. It needs a deadline
    #[arg(long, requires = "reference", conflicts_with = "link")]
    hold: bool,
    #[command(flatten)]
    message: MessageArguments,
}

fn parse_link(text: &str) -> Result<Transfer> {
    let parts = Vec::from_iter(text.splitn(4, ':'));
    let [payer, payee, amount, reference @ ..] = parts.as_slice() else {
        bail!("expected FROM:TO:AMOUNT or FROM:TO:AMOUNT:REFERENCE");
    };
    let payer = payer.parse().context("FROM is not an account number")?;
    let payee = payee.parse().context("TO is not an account number")?;
    let reference = reference.first().map(|text| parse_payment_reference(text));
    Ok(Transfer {
        reference: reference.transpose()?,
        ..Transfer::new(payer, payee, parse_amount(amount)?)
    })
}

impl OptionArguments {
    /// The IDs of the arguments.
    pub const IDS: [&str; 6] = [
        "deadline",
        "deadline_in_s",
        "original_reference",
        "link",
        "hold",
        "message",
    ];

    pub fn has_relative_deadline(&self) -> bool {
        self.deadline_in_s.is_some()
    }

    /// Returns `transfer` with its options, followed by its linked transfers. Also returns the salt of
    /// its message.
    pub async fn build_group(
        &self,
        client: &Client,
        transfer: Transfer,
    ) -> Result<(Vec<Transfer>, Option<Digest>)> {
        let has_reference = transfer.reference.is_some();
        ensure!(
            self.link
                .iter()
                .all(|link| link.reference.is_some() == has_reference),
            "each --link needs its own reference if the command has --reference, and cannot have one otherwise"
        );
        let message = self.message.read_message()?.map(|message| {
            let digests = message.compute_digest(transfer.reference);
            digests.context("--message requires --reference or --message-salt")
        });
        let (salt, message_digest) = message.transpose()?.unzip();
        let deadline_ms = match self.deadline_in_s.map(Duration::from_secs) {
            Some(timeout) => Some(
                client
                    .compute_deadline_ms(timeout)
                    .await
                    .map_err(SubmitError::NotSent)?,
            ),
            None => self.deadline,
        };
        ensure!(
            !self.hold || deadline_ms.is_some(),
            "--hold requires --deadline-in-s or --deadline"
        );
        let first = transfer.with_options(TransferOptions {
            deadline_ms,
            message_digest,
            original_reference: self.original_reference,
            is_hold: self.hold,
            ..TransferOptions::NONE
        });
        Ok((
            link_transfers([vec![first], self.link.clone()].concat()),
            salt,
        ))
    }
}
