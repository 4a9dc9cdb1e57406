//! `saltmarsh owner`: the institution that owns an account.

use anyhow::Result;
use saltmarsh_types::AccountId;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, print_field};

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of any participant's account
    account: AccountId,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let owner = client.get_owner(arguments.account).await?;
    arguments.output.print_result(&owner, || {
        print_field("participant", owner.participant)?;
        print_field("name", &owner.name)
    })
}
