//! `saltmarsh statement`: an account's settled transfers between two reconciled balances.

use anyhow::Result;
use saltmarsh_api::{StatementQuery, StatementResponse};
use saltmarsh_types::{AccountId, Genesis, Height};

use super::feed::format_entry;
use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_amount, print_field};
use crate::parsers::parse_time_ms;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account's number
    account: AccountId,
    /// The first block [default: 0]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// The last block [default: the finalized height]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    /// Include blocks from this UTC date or RFC 3339 time
    #[arg(long, value_parser = parse_time_ms, conflicts_with = "from_height", value_name = "TIME")]
    from_time: Option<u64>,
    /// Include blocks before this UTC date or RFC 3339 time
    #[arg(long, value_parser = parse_time_ms, conflicts_with = "to_height", value_name = "TIME")]
    to_time: Option<u64>,
    /// Print CSV instead of text
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let query = StatementQuery {
        from_height: arguments.from_height,
        to_height: arguments.to_height,
        from_time_ms: arguments.from_time,
        to_time_ms: arguments.to_time,
        ..StatementQuery::default()
    };
    let statement = client.get_statement(arguments.account, query).await?;
    if arguments.csv {
        return print_line!("{}", statement.format_csv().trim_end_matches('\n'));
    }
    arguments
        .output
        .print_result(&statement, || print_statement(client.genesis(), &statement))
}

fn print_statement(genesis: &Genesis, statement: &StatementResponse) -> Result<()> {
    print_field("account", statement.account)?;
    print_field(
        "blocks",
        format!("{} to {}", statement.from_height, statement.to_height),
    )?;
    print_field(
        "opening balance",
        format_amount(genesis, statement.opening_balance),
    )?;
    for entry in &statement.entries {
        print_line!(
            "  {}; balance {}",
            format_entry(genesis, &entry.transfer),
            format_amount(genesis, entry.balance)
        )?;
    }
    print_field(
        "total credits",
        format_amount(genesis, statement.total_credits),
    )?;
    print_field(
        "total debits",
        format_amount(genesis, statement.total_debits),
    )?;
    print_field(
        "closing balance",
        format_amount(genesis, statement.closing_balance),
    )
}
