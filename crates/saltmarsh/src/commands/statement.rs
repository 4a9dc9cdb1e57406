//! `saltmarsh statement`: an account's settled transfers between two reconciled balances.

use anyhow::{Context, Result};
use saltmarsh_api::{StatementQuery, StatementResponse};
use saltmarsh_client::Client;
use saltmarsh_iso20022::{StatementPeriod, write_statement};
use saltmarsh_payment_file::input::AmountFormat;
use saltmarsh_types::{AccountId, Height};

use super::feed::format_entry;
use crate::connection::ConnectionArguments;
use crate::iso20022::{MappingArgument, detect_closed_output, open_buffered_stdout};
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
    /// Print this ISO 20022 message instead of text
    #[arg(long, value_parser = ["camt.053"], conflicts_with_all = ["json", "csv"])]
    format: Option<String>,
    #[command(flatten)]
    mapping: MappingArgument,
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
    if arguments.format.is_some() {
        // An empty range ends before its first block.
        let first_height = statement.from_height.min(statement.to_height);
        let period = StatementPeriod {
            start_ms: fetch_block_time(&client, first_height).await?,
            end_ms: fetch_block_time(&client, statement.to_height).await?,
        };
        let (format, mapping) = (
            AmountFormat::new(client.genesis()),
            arguments.mapping.read_mapping()?,
        );
        return write_statement(open_buffered_stdout(), &statement, period, format, &mapping)
            .map_err(detect_closed_output);
    }
    if arguments.csv {
        return print_line!("{}", statement.format_csv().trim_end_matches('\n'));
    }
    arguments
        .output
        .print_result(&statement, || print_statement(&client, &statement))
}

async fn fetch_block_time(client: &Client, height: Height) -> Result<u64> {
    if height == Height(0) {
        return Ok(client.genesis().fields().timestamp_ms);
    }
    let entry = client.get_headers(height, 1).await?.headers.pop();
    let entry = entry.with_context(|| format!("no validator has the header of block {height}"))?;
    Ok(entry.header.timestamp_ms)
}

fn print_statement(client: &Client, statement: &StatementResponse) -> Result<()> {
    let genesis = client.genesis();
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
            format_entry(client, &entry.transfer),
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
