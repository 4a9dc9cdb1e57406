//! `saltmarsh transfer`: signs and submits one transfer, or those of a payment file.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::{ClaimRequest, TransferJson};
use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment, PaymentRequest};
use saltmarsh_client::{HoldOutcome, Participant, SubmitError, TransferReceipt, parse_reference};
use saltmarsh_payment_file::input::{
    PART_SEPARATOR, check_reference, is_absent_reference, is_missing_value, normalize_reference,
};
use saltmarsh_types::{
    AccountId, BatchContent, BatchId, BatchKey, Digest, Height, Outcome, Reference, Transfer,
};
use serde_json::{Value, json};

use super::hold::{build_hold_report, describe_hold, write_hold_proof};
use super::transfer_file::{FileArguments, FileCommand, SharedOptions};
use super::transfer_options::OptionArguments;
use crate::connection::ConnectionArguments;
use crate::deadline::Deadline;
use crate::exit;
use crate::output::{
    OutputArguments, format_amount, format_outcome, format_route, format_timestamp, print_field,
};
use crate::output_file::{check_proof_output, write_proof_output};
use crate::parsers::parse_amount;

#[derive(clap::Args)]
#[command(
    mut_arg("amount", |amount| amount.required(false).required_unless_present("file")),
    mut_arg("file", |file| file.conflicts_with_all(OptionArguments::IDS)),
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
    #[command(flatten)]
    options: OptionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        from,
        to,
        payee_institution,
        payment,
        payment_file,
        options,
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
        .send_transfer(payer, payee, payee_institution.as_deref(), &options)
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

/// Like [`parse_reference_argument`], for a new payment. A search still accepts a marker such as `NULL`,
/// because earlier releases paid it.
pub fn parse_payment_reference(text: &str) -> Result<Reference> {
    ensure!(
        !is_missing_value(text.trim()),
        "it is a placeholder; omit it, or use a unique value"
    );
    parse_reference_argument(text)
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
    let mut has_settled = execution.outcomes.contains(&Outcome::Settled);
    for index in 0..execution.outcomes.len() {
        let receipt = TransferReceipt::new(key, &execution, index);
        if receipt.outcome == Outcome::Held {
            let build_error = |cause| SubmitError::Unresolved { key, cause };
            client.prepare_hold_cursors().await.map_err(build_error)?;
            let cursor = client.get_hold_cursor(receipt.cursor);
            let outcome = participant
                .wait_for_hold(cursor)
                .await
                .map_err(build_error)?;
            has_settled |= outcome.to_outcome().is_settled();
        }
    }
    ensure!(
        !has_settled || is_paid().await?,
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
    #[arg(long, value_parser = parse_payment_reference)]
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

/// The final result of a transfer and of those that are linked to it.
struct GroupResult {
    results: Vec<(Transfer, TransferReceipt)>,
    hold_outcome: Option<HoldOutcome>,
    is_repeated: bool,
    message_salt: Option<Digest>,
}

impl PaymentArguments {
    pub async fn send_transfer(
        self,
        payer: AccountId,
        payee: AccountId,
        payee_institution: Option<&str>,
        options: &OptionArguments,
    ) -> Result<ExitCode> {
        if let Some(path) = &self.proof {
            check_proof_output(path)?;
        }
        let participant = self.connection.build_participant()?;
        let deadline = self.connection.start_deadline();
        if let Some(expected) = payee_institution {
            let confirmation = participant.client().confirm_payee(payee, expected);
            let confirmation = deadline.run_step(confirmation).await?;
            confirmation.map_err(SubmitError::NotSent)?;
        }
        let transfer = Transfer {
            reference: self.reference,
            ..Transfer::new(payer, payee, self.amount.context("--amount is required")?)
        };
        let started_at = Instant::now();
        let group = options.build_group(participant.client(), transfer);
        let (group, message_salt) = deadline.run_step(group).await??;
        if group.iter().any(|transfer| transfer.options.is_hold) {
            let preparation = deadline.run_step(participant.client().prepare_hold_cursors());
            preparation.await?.map_err(SubmitError::NotSent)?;
        }
        let report_results = async |results: Vec<_>, hold_outcome, is_repeated| {
            let result = GroupResult {
                results,
                hold_outcome,
                is_repeated,
                message_salt,
            };
            self.report_result(&participant, result, started_at, deadline)
                .await
        };
        let payments = group.iter().cloned().map(Payment::from_transfer);
        let Some(payments) = payments.collect::<Option<Vec<_>>>() else {
            ensure!(
                !self.retry_rejected,
                "--retry-rejected requires --reference; without one, each command is a new transfer"
            );
            let results = self
                .submit_group(&participant, group, options, deadline)
                .await?;
            return report_results(results, None, false).await;
        };
        let references = Vec::from_iter(payments.iter().map(|payment| payment.reference));
        references.iter().copied().try_for_each(check_reference)?;
        // The process that has locked the record can be an earlier attempt of this payment.
        let opening = self.outbox.open_outbox(&participant);
        let outbox = deadline.await_result(opening).await??;
        if let Some(batch_id) = self.batch_id {
            let check = check_earlier_attempt(&participant, &outbox, batch_id, references[0]);
            deadline.await_result(check).await??;
        }
        let rejections = match self.retry_rejected {
            true => {
                deadline
                    .await_result(outbox.find_payments(&references))
                    .await??
            }
            false => vec![None; references.len()],
        };
        let requests = payments
            .into_iter()
            .zip(rejections)
            .map(|(payment, found)| PaymentRequest {
                payment,
                rejected_batch_id: found.map(|found| found.batch_id()),
                allow_duplicate: self.allow_duplicate,
            });
        print_diagnostic!("Submitting; to retry safely, repeat this command");
        let submission = outbox.send_linked_payments(requests);
        let result = match deadline.await_result(submission).await {
            Ok(Ok(paid)) => {
                let results = paid
                    .iter()
                    .map(|found| (found.payment.into(), found.receipt));
                report_results(results.collect(), paid[0].hold_outcome, paid[0].is_repeated).await
            }
            Ok(Err(error)) => Err(error.into()),
            Err(error) => Err(error),
        };
        // The next command reads unsaved payments from the feed, as after a crash.
        let closing = async { anyhow::Ok(outbox.close().await?) };
        let closing = deadline.extend_for_cleanup().run_step(closing);
        if let Err(error) = closing.await.flatten() {
            print_diagnostic!("warning: {error}");
        }
        result
    }

    async fn report_result(
        &self,
        participant: &Participant,
        GroupResult {
            results,
            hold_outcome,
            is_repeated,
            message_salt,
        }: GroupResult,
        started_at: Instant,
        deadline: Deadline,
    ) -> Result<ExitCode> {
        let ((transfer, receipt), linked) = results.split_first().expect("a group has a transfer");
        let client = participant.client();
        let latency_ms = started_at.elapsed().as_millis();
        let (outcome, batch_id) = (receipt.outcome, receipt.batch_key.id);
        let is_already_paid = is_repeated && outcome.is_settled();
        let mut report = json!({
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
        if let Some(salt) = message_salt {
            report["message_salt"] = json!(salt);
        }
        let get_hold_cursor = || client.get_hold_cursor(receipt.cursor);
        if let Some(outcome) = hold_outcome {
            report["hold"] = build_hold_report(get_hold_cursor(), outcome);
        }
        if !linked.is_empty() {
            report["linked"] = Value::from_iter(linked.iter().map(|(transfer, receipt)| {
                json!({
                    "outcome": receipt.outcome,
                    "transfer": TransferJson::from(transfer.clone()),
                    "batch_id": receipt.batch_key.id,
                    "index": receipt.index,
                })
            }));
        }
        let format_transfer = |transfer: &Transfer| {
            let amount = format_amount(client.genesis(), transfer.amount);
            format!("{amount} {}", format_route(transfer))
        };
        let write_outputs = async {
            self.output.print_result(&report, || {
                print_field("outcome", format_outcome(outcome))?;
                if is_already_paid {
                    print_field("already paid", "an earlier command paid this reference")?;
                } else if is_repeated {
                    let text = "this is an earlier attempt; add --retry-rejected to make another";
                    print_field("not sent", text)?;
                }
                print_field("transfer", format_transfer(transfer))?;
                if let Some(salt) = message_salt {
                    print_field("message salt", salt)?;
                }
                if let Some(outcome) = hold_outcome {
                    print_field("hold", describe_hold(get_hold_cursor(), outcome))?;
                }
                for (transfer, receipt) in linked {
                    let outcome = format_outcome(receipt.outcome);
                    print_field(
                        "linked transfer",
                        format!("{}: {outcome}", format_transfer(transfer)),
                    )?;
                }
                print_field("batch ID", batch_id)?;
                let time = format_timestamp(receipt.timestamp_ms);
                print_field("block", format!("{} at {time}", receipt.cursor.height))?;
                print_field("latency", format!("{latency_ms} ms"))
            })?;
            if let Some((path, outcome)) = self.proof.as_ref().zip(hold_outcome) {
                write_hold_proof(participant, get_hold_cursor(), outcome, path).await?;
            } else if let Some(path) = &self.proof {
                let claims = Vec::from_iter(results.iter().map(|(_, receipt)| {
                    ClaimRequest::for_transfer(receipt.batch_key, receipt.index)
                }));
                write_proof_output(path, &client.get_proof(&claims).await?.file)?;
            }
            anyhow::Ok(())
        };
        // The general failure code would suggest that no funds moved.
        let result = deadline.run_step(write_outputs).await;
        let result = result.flatten().inspect_err(|error| {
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

    /// Sends transfers without a reference, which only their batch ID identifies.
    async fn submit_group(
        &self,
        participant: &Participant,
        group: Vec<Transfer>,
        options: &OptionArguments,
        deadline: Deadline,
    ) -> Result<Vec<(Transfer, TransferReceipt)>> {
        let client = participant.client();
        let generate_id = async {
            // The printed ID is the only one, so it must not have the time before an outage.
            client.wait_for_current_time().await?;
            client.generate_batch_id().await
        };
        let batch_id = match self.batch_id {
            Some(batch_id) => batch_id,
            None => (deadline.run_step(generate_id).await?).map_err(SubmitError::NotSent)?,
        };
        let content = BatchContent::Transfers(group.clone());
        let signing = participant.sign_in_background(batch_id, content);
        let batch = deadline.run_step(signing).await??;
        // Only equal content repeats a batch.
        let deadline_ms = group[0]
            .options
            .deadline_ms
            .filter(|_| options.has_relative_deadline());
        let replacement = deadline_ms.map_or(String::new(), |time_ms| {
            format!(
                " and replace --deadline-in-s with --deadline {}",
                format_timestamp(time_ms)
            )
        });
        print_diagnostic!("Submitting; to retry safely, add --batch-id {batch_id}{replacement}");
        let execution = deadline.await_result(client.submit_batch(&batch)).await??;
        let receipts =
            (0..group.len()).map(|index| TransferReceipt::new(batch.key(), &execution, index));
        Ok(group.into_iter().zip(receipts).collect())
    }
}
