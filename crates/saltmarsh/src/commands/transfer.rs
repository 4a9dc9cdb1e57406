//! `saltmarsh transfer`: signs and submits one transfer, or those of a payment file.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use saltmarsh_api::{ClaimRequest, TransferJson};
use saltmarsh_client::generate_batch_id;
use saltmarsh_types::{AccountId, BatchId, Reference, Transfer};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::exit;
use crate::files::write_file;
use crate::output::{
    OutputArguments, format_amount, format_execution_block, format_outcome, format_route,
    print_field,
};
use crate::parsers::parse_amount;
use crate::payment_file::FileArguments;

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
    /// A reference that the payee sees, such as an ISO 20022 UETR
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
        let batch_id = self.batch_id.unwrap_or_else(generate_batch_id);
        let batch = participant.sign_transfers(batch_id, &[transfer])?;
        eprintln!("Submitting; to retry safely, add --batch-id {batch_id}");
        let started_at = Instant::now();
        let execution = client.submit_batch(&batch).await?;
        let latency_ms = started_at.elapsed().as_millis();
        let outcome = execution.outcomes[0];
        let report = json!({
            "outcome": outcome,
            "transfer": TransferJson::from(transfer),
            "participant": participant.id(),
            "batch_id": batch_id,
            "height": execution.height,
            "timestamp_ms": execution.timestamp_ms,
            "latency_ms": latency_ms,
        });
        let write_outputs = async {
            self.output.print_result(&report, || {
                print_field("outcome", format_outcome(outcome))?;
                print_field(
                    "transfer",
                    format!(
                        "{} {}",
                        format_amount(client.genesis(), transfer.amount),
                        format_route(&transfer)
                    ),
                )?;
                print_field("batch ID", batch_id)?;
                print_field("block", format_execution_block(&execution))?;
                print_field("latency", format!("{latency_ms} ms"))
            })?;
            if let Some(path) = &self.proof {
                write_file(
                    path,
                    &client
                        .get_proof(&[ClaimRequest::for_transfer(batch.key(), 0)])
                        .await?
                        .file,
                )?;
            }
            anyhow::Ok(())
        };
        // The general failure code would suggest that no funds moved.
        let result = write_outputs.await.inspect_err(|error| {
            eprintln!("error: the outcome is {outcome}, but the output is incomplete: {error:#}")
        });
        Ok(match result {
            _ if !outcome.is_settled() => exit::REJECTED.into(),
            Ok(()) => ExitCode::SUCCESS,
            Err(_) => exit::OUTPUT_INCOMPLETE.into(),
        })
    }
}
