//! `saltmarsh batch`: the status of a batch. A terminal status is verified before it is printed.

use std::process::ExitCode;

use anyhow::Result;
use saltmarsh_api::{BatchQuery, BatchStatus};
use saltmarsh_client::{SubmitError, TransferReceipt};
use saltmarsh_types::{BatchId, BatchKey, Outcome, ParticipantId};

use crate::connection::ConnectionArguments;
use crate::exit;
use crate::output::{
    OutputArguments, format_execution_block, format_outcome, format_signer, print_field,
};
use crate::parsers::parse_signer;

/// Adds how to retry safely, because commands that sign an operation have no `--batch-id`.
pub fn explain_unresolved_operation(error: anyhow::Error) -> anyhow::Error {
    let Some(key) = error
        .downcast_ref()
        .and_then(SubmitError::get_unresolved_key)
    else {
        return error;
    };
    let signer = match (key.participant, key.participant.get_offline_key_owner()) {
        (ParticipantId::AUTHORITY, _) => "authority".into(),
        (_, Some(owner)) => format!("offline:{owner}"),
        (signer, None) => signer.to_string(),
    };
    let advice = format!(
        "repeating this command can execute the operation twice; run `saltmarsh batch {} --participant {signer} --wait`, and repeat it only if that exits with 3 or 6",
        key.id
    );
    error.context(advice)
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    batch: BatchArguments,
    /// Wait until the batch is final or expired
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct BatchArguments {
    /// The batch's ID
    batch_id: BatchId,
    /// The batch's signer: a number, `authority`, `governance` or `offline:NUMBER` [default: the configured one]
    #[arg(long, value_parser = parse_signer)]
    participant: Option<ParticipantId>,
}

impl BatchArguments {
    pub fn get_key(&self, connection: &ConnectionArguments) -> Result<BatchKey> {
        let participant = self
            .participant
            .map_or_else(|| connection.get_signer(), Ok)?;
        Ok(BatchKey {
            id: self.batch_id,
            participant,
        })
    }
}

/// Whether another batch or a deadline decides the payment, so that `outcome` is not its result.
fn is_inconclusive(outcome: &Outcome) -> bool {
    (outcome.is_guard_rejection() && *outcome != Outcome::GuardRequired)
        || matches!(outcome, Outcome::Held | Outcome::HoldNotOpen)
}

/// Succeeds only if the batch is final and all of its outcomes are settled.
pub async fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.connection.build_client()?;
    let key = arguments.batch.get_key(&arguments.connection)?;
    let status = match client
        .get_batch_status(key, BatchQuery::default())
        .await?
        .status
    {
        status @ (BatchStatus::Pending | BatchStatus::Unknown) if !arguments.wait => status,
        _ => match client.wait_for_batch(key).await {
            Err(SubmitError::Expired(_)) => BatchStatus::Expired,
            result => BatchStatus::Final(result?),
        },
    };
    if matches!(&status, BatchStatus::Final(execution) if execution.outcomes.contains(&Outcome::Held))
    {
        client.prepare_hold_cursors().await?;
    }
    let mut report = serde_json::to_value(&status)?;
    report["participant"] = serde_json::json!(key.participant);
    let signer = format_signer(key.participant);
    // A batch ID identifies a batch only together with its signer.
    let print_absence = |text: String| {
        print_field("status", text)?;
        print_field(
            "other signers",
            "not searched; for a payment that you received, use `find REFERENCE`, or `proof transfer` with the --participant and --index of its feed entry",
        )
    };
    arguments.output.print_result(&report, || match &status {
        BatchStatus::Final(execution) => {
            print_field("status", "final")?;
            print_field("signer", &signer)?;
            print_field("block", format_execution_block(execution))?;
            print_field("batch digest", execution.digest)?;
            execution
                .outcomes
                .iter()
                .enumerate()
                .try_for_each(|(index, &outcome)| {
                    let text = match is_inconclusive(&outcome) {
                        true if outcome == Outcome::Held => {
                            let position = TransferReceipt::new(key, execution, index).cursor;
                            let cursor = client.get_hold_cursor(position);
                            format!("HELD: `hold wait {cursor}` shows whether it is paid")
                        }
                        true => format!("NOT EXECUTED ({outcome}): another batch may have paid its reference; repeat the payment's command, or use `find REFERENCE`"),
                        false => format_outcome(outcome),
                    };
                    print_field(&format!("outcome {index}"), text)
                })
        }
        BatchStatus::Expired => print_absence(format!(
            "expired: no batch of {signer} with this ID has executed, and none can"
        )),
        BatchStatus::Pending => print_field(
            "status",
            format!("pending: the batch of {signer} is not final yet"),
        ),
        _ => print_absence(format!(
            "unknown: no batch of {signer} with this ID is final, but one can still execute"
        )),
    })?;
    Ok(ExitCode::from(match status {
        BatchStatus::Final(execution)
            if execution
                .outcomes
                .iter()
                .all(|outcome| outcome.is_settled()) =>
        {
            0
        }
        BatchStatus::Final(execution) if execution.outcomes.iter().any(is_inconclusive) => {
            exit::UNRESOLVED
        }
        BatchStatus::Final(_) => exit::REJECTED,
        BatchStatus::Expired => exit::EXPIRED,
        _ => exit::UNRESOLVED,
    }))
}
