//! `saltmarsh account`: sets an account's status, and freezes or unfreezes it.

use anyhow::Result;
use saltmarsh_types::{AccountId, AccountStatus};
use serde_json::json;

use super::batch::explain_unresolved_operation;
use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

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
    /// Set which payments one of your accounts receives
    SetStatus {
        account: AccountId,
        /// `open`, `closed` (none), or `acceptance_required` (only those from your own accounts)
        status: AccountStatus,
    },
    /// Reject payments from and to an account (authority only)
    Freeze { account: AccountId },
    /// End the freeze of an account (authority only)
    Unfreeze { account: AccountId },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let signer = arguments.connection.build_participant()?;
    let (account, state, result) = match arguments.action {
        Action::SetStatus { account, status } => (
            account,
            status.to_string(),
            signer.set_account_status(account, status).await,
        ),
        Action::Freeze { account } => (
            account,
            "frozen".into(),
            signer.set_account_frozen(account, true).await,
        ),
        Action::Unfreeze { account } => (
            account,
            "unfrozen".into(),
            signer.set_account_frozen(account, false).await,
        ),
    };
    let receipt = result.map_err(|error| explain_unresolved_operation(error.into()))?;
    let (height, batch_id) = (receipt.cursor.height, receipt.batch_key.id);
    let report = json!({ "account": account, "batch_id": batch_id, "height": height });
    arguments.output.print_settlement(&report, || {
        print_line!("Set account {account} to {state} at height {height}, in batch {batch_id}")
    })
}
