//! `saltmarsh supply`: the ledger's totals.

use anyhow::Result;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_amount, print_field};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let supply = client.get_supply().await?;
    arguments.output.print_result(&supply, || {
        for (name, amount) in [
            ("issued", supply.issued),
            ("redeemed", supply.redeemed),
            ("total", supply.total),
        ] {
            print_field(name, format_amount(client.genesis(), amount))?;
        }
        print_field("accounts", supply.account_count)?;
        print_field("participants", supply.participant_count)?;
        print_field("finalized height", supply.finalized_height)
    })
}
