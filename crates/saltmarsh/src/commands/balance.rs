//! `saltmarsh balance`: an account at the finalized height.

use anyhow::Result;
use saltmarsh_types::{AccountId, AccountRestrictions};

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_amount, print_field};

#[derive(clap::Args)]
pub struct Arguments {
    /// The account's number
    account: AccountId,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let account = client.get_account(arguments.account).await?;
    arguments.output.print_result(&account, || {
        print_field("account", account.account)?;
        print_field(
            "balance",
            format!(
                "{} ({} minor units)",
                format_amount(client.genesis(), account.balance),
                account.balance
            ),
        )?;
        if account.held_amount > 0 {
            print_field(
                "of which held",
                format_amount(client.genesis(), account.held_amount),
            )?;
        }
        print_field("owner", format!("participant {}", account.owner))?;
        let restrictions = AccountRestrictions {
            status: account.status,
            is_frozen: account.is_frozen,
        };
        if restrictions != AccountRestrictions::default() {
            print_field("status", restrictions)?;
        }
        print_field("finalized height", account.finalized_height)
    })
}
