//! `saltmarsh open-accounts`: opens consecutive accounts with a balance of 0.

use anyhow::Result;
use saltmarsh_types::ParticipantId;
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The participant that owns the new accounts
    #[arg(long, value_name = "PARTICIPANT")]
    owner: ParticipantId,
    /// Number of accounts
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { owner, count, .. } = arguments;
    let (first_account, receipt) = arguments
        .connection
        .build_participant()?
        .open_accounts(owner, count)
        .await
        .map_err(|error| super::batch::explain_unresolved_operation(error.into()))?;
    let (last_account, height) = (first_account.0 + count - 1, receipt.cursor.height);
    let report = json!({
        "owner": owner,
        "first_account": first_account,
        "account_count": count,
        "batch_id": receipt.batch_key.id,
        "height": height,
    });
    arguments.output.print_settlement(&report, || {
        print_line!("Opened accounts {first_account} to {last_account} for participant {owner} at height {height}")
    })
}
