//! `saltmarsh transfer`: signs and submits one transfer, or those of a payment file.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use saltmarsh_api::{ClaimRequest, Cursor, TransferJson};
use saltmarsh_client::{Participant, SubmitError, TransferReceipt};
use saltmarsh_types::{AccountId, BatchId, Reference, Transfer};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::exit;
use crate::files::write_private_file;
use crate::output::{
    OutputArguments, format_amount, format_outcome, format_route, format_timestamp, print_field,
};
use crate::parsers::parse_amount;
use crate::payment_file::{FileArguments, check_reference, open_record};

#[derive(clap::Args)]
#[command(
    mut_arg("amount", |amount| amount.required(false).required_unless_present("file")),
    override_usage = "saltmarsh transfer [OPTIONS] --from <ACCOUNT> --to <ACCOUNT> --amount <MINOR_UNITS>\n       saltmarsh transfer [OPTIONS] --file <FILE>"
)]
pub struct Arguments {
    /// The payer account, which the configured participant must own
    #[arg(
        long,
        alias = "payer",
        value_name = "ACCOUNT",
        required_unless_present = "file"
    )]
    from: Option<AccountId>,
    /// The payee account
    #[arg(
        long,
        alias = "payee",
        value_name = "ACCOUNT",
        required_unless_present = "file"
    )]
    to: Option<AccountId>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    payment_file: FileArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        from,
        to,
        payment,
        payment_file,
    } = arguments;
    if let Some(path) = &payment_file.file {
        let participant = payment.connection.build_participant()?;
        return payment_file
            .pay_file(path, &participant, payment.output)
            .await;
    }
    let (payer, payee) = from.zip(to).context("--from and --to are required")?;
    payment.send_transfer(payer, payee).await
}

/// The arguments that `transfer`, `issue` and `redeem` share.
#[derive(clap::Args)]
pub struct PaymentArguments {
    /// The amount in minor units, such as 1250 for 12.50
    #[arg(long, required = true, value_parser = parse_amount, allow_negative_numbers = true, value_name = "MINOR_UNITS")]
    amount: Option<u64>,
    /// A reference that the payee sees, such as an ISO 20022 UETR. It is paid once
    #[arg(long, value_name = "UUID")]
    reference: Option<Reference>,
    /// The ID printed by an earlier attempt. Repeating a command with one ID never pays twice
    #[arg(long, value_name = "UUIDV7")]
    batch_id: Option<BatchId>,
    /// Also write the transfer's proof to this file
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl PaymentArguments {
    pub async fn send_transfer(self, payer: AccountId, payee: AccountId) -> Result<ExitCode> {
        let participant = self.connection.build_participant()?;
        let client = participant.client();
        let transfer = Transfer {
            payer,
            payee,
            amount: self.amount.context("--amount is required")?,
            reference: self.reference,
        };
        let started_at = Instant::now();
        let (receipt, is_repeated) = self.pay_once(&participant, transfer).await?;
        let latency_ms = started_at.elapsed().as_millis();
        let (outcome, batch_id) = (receipt.outcome, receipt.batch_key.id);
        let report = json!({
            "outcome": outcome,
            "transfer": TransferJson::from(transfer),
            "participant": participant.id(),
            "batch_id": batch_id,
            "index": receipt.index,
            "height": receipt.cursor.height,
            "timestamp_ms": receipt.timestamp_ms,
            "already_paid": is_repeated,
            "latency_ms": latency_ms,
        });
        let write_outputs = async {
            self.output.print_result(&report, || {
                print_field("outcome", format_outcome(outcome))?;
                if is_repeated {
                    print_field("already paid", "an earlier command paid this reference")?;
                }
                print_field(
                    "transfer",
                    format!(
                        "{} {}",
                        format_amount(client.genesis(), transfer.amount),
                        format_route(&transfer)
                    ),
                )?;
                print_field("batch ID", batch_id)?;
                let time = format_timestamp(receipt.timestamp_ms);
                print_field("block", format!("{} at {time}", receipt.cursor.height))?;
                print_field("latency", format!("{latency_ms} ms"))
            })?;
            if let Some(path) = &self.proof {
                write_private_file(
                    path,
                    &client
                        .get_proof(&[ClaimRequest::for_transfer(receipt.batch_key, receipt.index)])
                        .await?
                        .file,
                )?;
            }
            anyhow::Ok(())
        };
        // The general failure code would suggest that no funds moved.
        let result = write_outputs.await.inspect_err(|error| {
            print_diagnostic!(
                "error: the outcome is {outcome}, but the output is incomplete: {error:#}"
            )
        });
        Ok(match result {
            _ if !outcome.is_settled() => exit::REJECTED.into(),
            Ok(()) => ExitCode::SUCCESS,
            Err(_) => exit::OUTPUT_INCOMPLETE.into(),
        })
    }

    /// Returns the receipt, and whether it is that of an earlier payment of the reference.
    async fn pay_once(
        &self,
        participant: &Participant,
        transfer: Transfer,
    ) -> Result<(TransferReceipt, bool)> {
        let client = participant.client();
        transfer.reference.map_or(Ok(()), check_reference)?;
        if self.batch_id.is_none() {
            // The printed ID is the only one, so it must not have the time before an outage.
            (client.wait_for_current_time().await).map_err(SubmitError::NotSent)?;
        }
        let mut record = (transfer.reference)
            .map(|_| open_record(participant, Path::new(".")))
            .transpose()?;
        let batch = loop {
            let batch_id = match self.batch_id {
                Some(batch_id) => batch_id,
                None => client
                    .generate_batch_id()
                    .await
                    .map_err(SubmitError::NotSent)?,
            };
            let batch = participant.sign_transfers(batch_id, &[transfer])?;
            let Some(record) = &mut record else {
                break batch;
            };
            let Some((_, holder)) = record.reserve_references(&batch)?.pop() else {
                break batch;
            };
            if let Some(receipt) = holder
                .get_receipt(&transfer)
                .context("the transfer was not sent")?
            {
                return Ok((receipt, true));
            }
            print_diagnostic!(
                "Waiting for batch {}, which has the same reference",
                holder.batch_key.id
            );
            let result = holder.resolve_batch(participant, &[transfer]).await;
            if !record.record_result(holder.batch_digest, &result)? {
                result?;
            }
        };
        print_diagnostic!(
            "Submitting; to retry safely, add --batch-id {}",
            batch.key().id
        );
        let result = client.submit_batch(&batch).await;
        // After a failure, the reservation remains, and the next command resolves it.
        if let Some(Err(error)) =
            record.map(|mut record| record.record_result(batch.digest(), &result))
        {
            print_diagnostic!("warning: {error}");
        }
        let execution = result?;
        let receipt = TransferReceipt {
            batch_key: batch.key(),
            index: 0,
            cursor: Cursor {
                height: execution.height,
                index: execution.first_index,
            },
            timestamp_ms: execution.timestamp_ms,
            outcome: execution.outcomes[0],
        };
        Ok((receipt, false))
    }
}
