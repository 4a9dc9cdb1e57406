//! `saltmarsh hold`: the side of the payee's bank, and the outcome of any hold.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::ClaimRequest;
use saltmarsh_client::{
    ClientError, HoldCursor, HoldOutcome, Participant, RangeEnd, RangeStart, SubmitError,
};
use saltmarsh_types::{RangeSubject, RejectionReason};
use serde_json::{Value, json};

use super::feed::{build_entry_report, format_entry};
use crate::connection::ConnectionArguments;
use crate::exit;
use crate::message::MessageArguments;
use crate::output::{
    OutputArguments, OutputIncomplete, format_outcome, format_signer, print_field,
};
use crate::output_file::{check_proof_output, write_proof_output};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the open holds that other participants have sent to this one
    List,
    /// Accept a hold, which moves its funds. With --message, only if the hold binds that file
    Accept {
        #[command(flatten)]
        hold: HoldArguments,
        #[command(flatten)]
        message: MessageArguments,
    },
    /// Reject a hold, which releases its funds
    Reject {
        #[command(flatten)]
        hold: HoldArguments,
        /// Four capital letters or digits, such as the ISO 20022 code AC04
        #[arg(long, value_name = "CODE")]
        reason: RejectionReason,
    },
    /// Wait until a hold is accepted or rejected, or has expired
    Wait(HoldArguments),
}

#[derive(clap::Args)]
struct HoldArguments {
    /// The cursor of the hold, as `hold list` prints it
    #[arg(value_name = "HEIGHT:INDEX[@TAG]")]
    cursor: HoldCursor,
    /// Also write the proof of the outcome to this file
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

pub async fn run_command(
    Arguments {
        action,
        output,
        connection,
    }: Arguments,
) -> Result<ExitCode> {
    let participant = connection.build_participant()?;
    let deadline = connection.start_deadline();
    let HoldArguments { cursor, proof } = match &action {
        Action::List => return deadline.run_step(list_holds(&participant, output)).await?,
        Action::Accept { hold, .. } | Action::Reject { hold, .. } | Action::Wait(hold) => hold,
    };
    if let Some(path) = proof {
        check_proof_output(path)?;
    }
    let outcome = match &action {
        Action::Accept { message, .. } => {
            let hold = deadline.run_step(participant.get_hold(*cursor)).await??;
            if let Some(message) = message.read_message()? {
                let digest = message
                    .compute_digest(hold.reference)
                    .map(|(_, digest)| digest);
                let path = message.path.display();
                ensure!(
                    digest == hold.message_digest,
                    "the hold at {cursor} does not bind the message {path}, so it was not accepted"
                );
            }
            explain_error(
                deadline
                    .await_result(participant.accept_hold(&hold))
                    .await?,
            )?
        }
        Action::Reject { reason, .. } => {
            let hold = deadline.run_step(participant.get_hold(*cursor)).await??;
            let rejection = participant.reject_hold(&hold, *reason);
            explain_error(deadline.await_result(rejection).await?)?
        }
        _ => match deadline
            .await_result(participant.wait_for_hold(*cursor))
            .await?
        {
            Err(error @ (ClientError::NoHold(_) | ClientError::StaleCursor(_))) => {
                return Err(error.into());
            }
            Err(error) => {
                print_diagnostic!("error: the hold may have been accepted: {error}");
                return Ok(exit::UNRESOLVED.into());
            }
            Ok(outcome) => outcome,
        },
    };
    let is_settled = outcome.to_outcome().is_settled();
    let write_outputs = async {
        output.print_result(&build_hold_report(*cursor, outcome), || {
            print_field("outcome", format_outcome(outcome.to_outcome()))?;
            print_field("hold", describe_hold(*cursor, outcome))
        })?;
        match proof {
            Some(path) => write_hold_proof(&participant, *cursor, outcome, path).await,
            None => Ok(()),
        }
    };
    match deadline.run_step(write_outputs).await.flatten() {
        // The general failure code would suggest that no funds moved.
        Err(error) if is_settled => Err(error.context(OutputIncomplete)),
        result => result.map(|()| {
            if is_settled {
                ExitCode::SUCCESS
            } else {
                exit::REJECTED.into()
            }
        }),
    }
}

/// The exit code of a rejection would state that the hold is unpaid, although it can still be accepted.
fn explain_error(result: Result<HoldOutcome, SubmitError>) -> Result<HoldOutcome> {
    match result {
        Err(SubmitError::OperationRejected { key, outcome }) => anyhow::bail!(
            "the resolution in batch {} was rejected as {outcome}, and did not close the hold",
            key.id
        ),
        result => result.context("repeating this command is safe"),
    }
}

async fn list_holds(participant: &Participant, output: OutputArguments) -> Result<ExitCode> {
    let (holds, next_cursor) = participant.list_incoming_holds().await?;
    let client = participant.client();
    let reports = Vec::from_iter(holds.iter().map(|hold| build_entry_report(client, hold)));
    output.print_result(
        &json!({ "holds": reports, "next_cursor": next_cursor }),
        || {
            for hold in &holds {
                let entry = format_entry(client, hold);
                print_line!("{entry}, signed by {}", format_signer(hold.participant))?;
            }
            print_line!("Open incoming holds: {}", holds.len())
        },
    )?;
    Ok(ExitCode::SUCCESS)
}

pub fn build_hold_report(cursor: HoldCursor, outcome: HoldOutcome) -> Value {
    let resolution = outcome.get_resolution().map(|receipt| {
        json!({
            "participant": receipt.batch_key.participant,
            "batch_id": receipt.batch_key.id,
            "index": receipt.index,
            "cursor": receipt.cursor,
            "timestamp_ms": receipt.timestamp_ms,
        })
    });
    json!({
        "cursor": cursor,
        "outcome": outcome.to_outcome(),
        "rejection_reason": outcome.get_rejection_reason(),
        "resolution": resolution,
    })
}

pub fn describe_hold(cursor: HoldCursor, outcome: HoldOutcome) -> String {
    match outcome {
        HoldOutcome::Accepted(receipt) => format!("{cursor}, accepted at {}", receipt.cursor),
        HoldOutcome::Rejected(receipt, reason) => format!(
            "{cursor}, rejected at {} with the reason {reason}",
            receipt.cursor
        ),
        HoldOutcome::Expired { .. } => format!("{cursor}, expired"),
    }
}

/// Writes the proof of the resolution. An expiry has none, so its proof is the feed up to the deadline.
pub async fn write_hold_proof(
    participant: &Participant,
    cursor: HoldCursor,
    outcome: HoldOutcome,
    path: &Path,
) -> Result<()> {
    let client = participant.client();
    let file = match outcome.get_resolution() {
        Some(receipt) => {
            let claim = ClaimRequest::for_transfer(receipt.batch_key, receipt.index);
            client.get_proof(&[claim]).await?.file
        }
        None => {
            let deadline_ms = participant.get_hold(cursor).await?.deadline_ms;
            let end = RangeEnd::TimeMs(deadline_ms.unwrap_or_default() + 1);
            let subject = RangeSubject::Feed(participant.id());
            client
                .get_range_proof(subject, RangeStart::Cursor(cursor.position()), end)
                .await?
                .file
        }
    };
    write_proof_output(path, &file)
}
