//! `saltmarsh transfer`: signs and submits one transfer, or those of a payment file.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::{ClaimRequest, ErrorCode, TransferJson};
use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment, PaymentRequest};
use saltmarsh_client::{Participant, SubmitError, TransferReceipt, parse_reference};
use saltmarsh_payment_file::input::{
    PART_SEPARATOR, check_reference, is_absent_reference, normalize_reference,
};
use saltmarsh_types::{
    AccountId, BatchContent, BatchId, BatchKey, FileKind, Height, Outcome, Reference, Transfer,
};
use serde_json::json;

use super::transfer_file::{FileArguments, FileCommand, SharedOptions};
use crate::connection::ConnectionArguments;
use crate::exit;
use crate::output::{
    OutputArguments, format_amount, format_outcome, format_route, format_timestamp, print_field,
};
use crate::output_file::{check_binary_output, write_proof_output};
use crate::parsers::parse_amount;

#[derive(clap::Args)]
#[command(
    mut_arg("amount", |amount| amount.required(false).required_unless_present("file")),
    override_usage = "saltmarsh transfer [OPTIONS] --from <ACCOUNT> --to <ACCOUNT> --amount <MINOR_UNITS>\n       saltmarsh transfer [OPTIONS] --file <FILE> --run-id <ID> --expect-total <AMOUNT>"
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
    /// Send nothing unless the participant with this name or number owns the payee account
    #[arg(long, value_name = "NAME_OR_NUMBER", conflicts_with = "file")]
    payee_institution: Option<String>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    payment_file: FileArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        from,
        to,
        payee_institution,
        payment,
        payment_file,
    } = arguments;
    if let Some(path) = &payment_file.file {
        let command = FileCommand {
            arguments: &payment_file,
            shared_options: SharedOptions {
                retry_rejected: payment.retry_rejected,
                allow_duplicate: payment.allow_duplicate,
            },
            outbox_options: payment.outbox.build_options(),
            output: payment.output,
            participant: &payment.connection.build_participant()?,
        };
        return command.pay_file(path).await;
    }
    let (payer, payee) = from.zip(to).context("--from and --to are required")?;
    payment
        .send_transfer(payer, payee, payee_institution.as_deref())
        .await
}

/// Gives `text` the reference that it has in a payment file.
pub fn parse_reference_argument(text: &str) -> Result<Reference> {
    let parts = text
        .split(PART_SEPARATOR)
        .map(|part| normalize_reference(part.trim()));
    let text = &parts
        .collect::<Result<Vec<_>>>()?
        .join(&PART_SEPARATOR.to_string());
    ensure!(
        !is_absent_reference(text) && text.contains(char::is_alphanumeric),
        "it is a placeholder; omit it, or use a unique value"
    );
    Ok(parse_reference(text))
}

/// Fails if `batch_id` executed without `reference`, because the outbox would not recognize that payment.
async fn check_earlier_attempt(
    participant: &Participant,
    outbox: &Outbox,
    batch_id: BatchId,
    reference: Reference,
) -> Result<()> {
    let client = participant.client();
    let key = BatchKey {
        id: batch_id,
        participant: participant.id(),
    };
    let is_paid = async || {
        let found = outbox.find_payments(&[reference]).await?[0];
        anyhow::Ok(found.is_some_and(|found| found.receipt.outcome.is_settled()))
    };
    if is_paid().await? {
        return Ok(());
    }
    // A validator that is unreachable or faulty can hold a batch that is unknown to all others.
    print_diagnostic!("Waiting until batch {batch_id} is final or has expired");
    let execution = match client.wait_for_batch(key).await {
        Err(SubmitError::Expired(_)) => return Ok(()),
        result => result?,
    };
    ensure!(
        !execution.outcomes.contains(&Outcome::Settled) || is_paid().await?,
        "batch {batch_id} executed without reference {reference}; omit --reference to repeat that attempt, or --batch-id to make another payment"
    );
    Ok(())
}

#[derive(clap::Args, Clone, Copy, Default)]
pub struct OutboxArguments {
    /// Declare that the references, or the run ID, were unused up to this height. It permits paying although the validators have pruned payments up to there
    #[arg(long, value_name = "HEIGHT")]
    pub accept_pruned_history: Option<Height>,
}

impl OutboxArguments {
    pub fn build_options(&self) -> OutboxOptions {
        OutboxOptions {
            accepted_pruned_height: self.accept_pruned_history,
            ..OutboxOptions::default()
        }
    }

    pub async fn open_outbox(&self, participant: &Participant) -> Result<Outbox> {
        Ok(Outbox::open(participant.clone(), self.build_options()).await?)
    }
}

/// The arguments that `transfer`, `issue` and `redeem` share.
#[derive(clap::Args)]
pub struct PaymentArguments {
    /// The amount in minor units, such as 1250 for 12.50
    #[arg(long, required = true, value_parser = parse_amount, allow_negative_numbers = true, value_name = "MINOR_UNITS")]
    amount: Option<u64>,
    /// A UUID or text that identifies the payment, such as an ISO 20022 UETR. It is paid once
    #[arg(long, value_parser = parse_reference_argument)]
    reference: Option<Reference>,
    /// Make one more attempt of a payment whose latest attempt was rejected
    #[arg(long)]
    retry_rejected: bool,
    /// Pay although an earlier transfer without a reference, or with another one, can be the same payment
    #[arg(long)]
    allow_duplicate: bool,
    /// The ID printed by an earlier attempt without --reference. Repeating a command with one ID never pays twice
    #[arg(long, value_name = "UUIDV7")]
    batch_id: Option<BatchId>,
    /// Also write the transfer's proof to this file
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    outbox: OutboxArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl PaymentArguments {
    pub async fn send_transfer(
        self,
        payer: AccountId,
        payee: AccountId,
        payee_institution: Option<&str>,
    ) -> Result<ExitCode> {
        if let Some(path) = &self.proof {
            check_binary_output(path, FileKind::Proof)?;
        }
        let participant = self.connection.build_participant()?;
        if let Some(expected) = payee_institution {
            let confirmation = participant.client().confirm_payee(payee, expected);
            confirmation.await.map_err(SubmitError::NotSent)?;
        }
        let transfer = Transfer {
            payer,
            payee,
            amount: self.amount.context("--amount is required")?,
            reference: self.reference,
            options: Default::default(),
        };
        let started_at = Instant::now();
        let Some(payment) = Payment::from_transfer(transfer.clone()) else {
            ensure!(
                !self.retry_rejected,
                "--retry-rejected requires --reference; without one, each command is a new transfer"
            );
            let receipt = self.submit_transfer(&participant, transfer.clone()).await?;
            return self
                .report_result(&participant, transfer, receipt, false, started_at)
                .await;
        };
        check_reference(payment.reference)?;
        let outbox = self.outbox.open_outbox(&participant).await?;
        if let Some(batch_id) = self.batch_id {
            check_earlier_attempt(&participant, &outbox, batch_id, payment.reference).await?;
        }
        let request = PaymentRequest {
            payment,
            rejected_batch_id: match self.retry_rejected {
                true => outbox.find_payments(&[payment.reference]).await?[0]
                    .map(|found| found.batch_id()),
                false => None,
            },
            allow_duplicate: self.allow_duplicate,
        };
        print_diagnostic!("Submitting; to retry safely, repeat this command");
        let result = match outbox.send_payment(request).await {
            Ok(paid) => {
                self.report_result(
                    &participant,
                    transfer,
                    paid.receipt,
                    paid.is_repeated,
                    started_at,
                )
                .await
            }
            Err(error) => Err(error.into()),
        };
        if let Err(error) = outbox.close().await {
            print_diagnostic!("warning: {error}");
        }
        result
    }

    async fn report_result(
        &self,
        participant: &Participant,
        transfer: Transfer,
        receipt: TransferReceipt,
        is_repeated: bool,
        started_at: Instant,
    ) -> Result<ExitCode> {
        let client = participant.client();
        let latency_ms = started_at.elapsed().as_millis();
        let (outcome, batch_id) = (receipt.outcome, receipt.batch_key.id);
        let is_already_paid = is_repeated && outcome.is_settled();
        let report = json!({
            "outcome": outcome,
            "transfer": TransferJson::from(transfer.clone()),
            "participant": participant.id(),
            "batch_id": batch_id,
            "index": receipt.index,
            "height": receipt.cursor.height,
            "timestamp_ms": receipt.timestamp_ms,
            "already_paid": is_already_paid,
            "already_rejected": is_repeated && !is_already_paid,
            "latency_ms": latency_ms,
        });
        let write_outputs = async {
            self.output.print_result(&report, || {
                print_field("outcome", format_outcome(outcome))?;
                if is_already_paid {
                    print_field("already paid", "an earlier command paid this reference")?;
                } else if is_repeated {
                    let text = "this is an earlier attempt; add --retry-rejected to make another";
                    print_field("not sent", text)?;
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
                write_proof_output(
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

    /// Sends a transfer without a reference, which only its batch ID identifies.
    async fn submit_transfer(
        &self,
        participant: &Participant,
        transfer: Transfer,
    ) -> Result<TransferReceipt> {
        let client = participant.client();
        let generate_id = async {
            // The printed ID is the only one, so it must not have the time before an outage.
            client.wait_for_current_time().await?;
            client.generate_batch_id().await
        };
        let batch_id = match self.batch_id {
            Some(batch_id) => batch_id,
            None => generate_id.await.map_err(SubmitError::NotSent)?,
        };
        let content = BatchContent::Transfers(vec![transfer]);
        let batch = participant.sign_in_background(batch_id, content).await?;
        print_diagnostic!("Submitting; to retry safely, add --batch-id {batch_id}");
        let execution = client
            .submit_batch(&batch)
            .await
            .map_err(|error| match error {
                // An earlier attempt with another key can be pending.
                SubmitError::Refused { key, cause }
                    if self.batch_id.is_some()
                        && cause.code() == Some(ErrorCode::InvalidSignature) =>
                {
                    SubmitError::Unresolved { key, cause }
                }
                error => error,
            })?;
        Ok(TransferReceipt::new(batch.key(), &execution, 0))
    }
}
