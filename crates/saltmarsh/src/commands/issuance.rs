//! `saltmarsh issue` and `saltmarsh redeem`: the authority's transfers that change the supply.

use std::process::ExitCode;

use anyhow::Result;
use saltmarsh_types::AccountId;

use super::transfer::PaymentArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account whose balance changes
    #[arg(long)]
    account: AccountId,
    #[command(flatten)]
    payment: PaymentArguments,
}

pub enum Direction {
    Issue,
    Redeem,
}

pub async fn run_command(arguments: Arguments, direction: Direction) -> Result<ExitCode> {
    let (payer, payee) = match direction {
        Direction::Issue => (AccountId::ISSUANCE, arguments.account),
        Direction::Redeem => (arguments.account, AccountId::ISSUANCE),
    };
    arguments
        .payment
        .send_transfer(payer, payee, None, &Default::default())
        .await
}
