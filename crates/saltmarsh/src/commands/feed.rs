//! `saltmarsh feed`: finalized transfers in ledger order, one per line.

use anyhow::Result;
use saltmarsh_api::{Cursor, FeedEntry};
use saltmarsh_client::{ClientError, FeedOptions};
use saltmarsh_types::{AccountId, Genesis, ParticipantId, Reference};
use tokio::task::spawn_blocking;

use super::transfer::parse_reference_argument;
use crate::connection::ConnectionArguments;
use crate::output::{
    OutputArguments, format_amount, format_outcome, format_route, format_timestamp,
};
use crate::parsers::parse_signer;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only transfers with this payer or payee
    #[arg(long)]
    account: Option<AccountId>,
    /// Only transfers that this participant signed, or whose payer or payee it owns
    #[arg(long, value_parser = parse_signer)]
    participant: Option<ParticipantId>,
    /// Only transfers with this UUID or text reference
    #[arg(long, value_parser = parse_reference_argument)]
    reference: Option<Reference>,
    /// Only returns of the payment with this reference
    #[arg(long, value_parser = parse_reference_argument, value_name = "REFERENCE")]
    original_reference: Option<Reference>,
    /// Start at this position
    #[arg(long, default_value = "0", value_name = "HEIGHT[:INDEX]")]
    cursor: Cursor,
    /// Start after the entry at this position
    #[arg(long, conflicts_with = "cursor", value_name = "HEIGHT:INDEX")]
    after: Option<Cursor>,
    /// Include rejected transfers
    #[arg(long)]
    include_rejected: bool,
    /// Keep waiting for new transfers
    #[arg(long)]
    follow: bool,
    /// Fail if fewer than the f + 1 validators that exclude an omission are configured
    #[arg(long, conflicts_with = "validator")]
    confirm_completeness: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let end_height = client.confirm_finalized_height().await?;
    let mut feed = client.open_feed(FeedOptions {
        cursor: arguments.after.map_or(arguments.cursor, Cursor::next),
        participant: arguments.participant,
        account: arguments.account,
        reference: arguments.reference,
        original_reference: arguments.original_reference,
        include_rejected: arguments.include_rejected,
        confirm_completeness: arguments.confirm_completeness,
    });
    let mut entries = Vec::new();
    loop {
        // One page is printed while the next is downloaded.
        let (client, output) = (client.clone(), arguments.output);
        let printer = spawn_blocking(move || print_entries(client.genesis(), &entries, output));
        if !arguments.follow && feed.cursor().height > end_height {
            printer.await??;
            break;
        }
        let download = async { anyhow::Ok(feed.next_page(arguments.follow).await) };
        entries = match tokio::try_join!(async { printer.await? }, download)?.1 {
            Err(error @ ClientError::Timeout { .. }) if arguments.follow => {
                print_diagnostic!("warning: retrying at cursor {}: {error}", feed.cursor());
                Vec::new()
            }
            result => result?,
        };
    }
    print_diagnostic!("To continue, pass --cursor {}", feed.cursor());
    Ok(())
}

fn print_entries(genesis: &Genesis, entries: &[FeedEntry], output: OutputArguments) -> Result<()> {
    let mut lines = Vec::new();
    for entry in entries {
        lines.push(match output.json {
            true => serde_json::to_string(entry)?,
            false => format_entry(genesis, entry) + ": " + &format_outcome(entry.outcome),
        });
    }
    // Standard output makes a system call for each write that ends a line.
    match lines.is_empty() {
        true => Ok(()),
        false => print_line!("{}", lines.join("\n")),
    }
}

pub fn format_entry(genesis: &Genesis, entry: &FeedEntry) -> String {
    format!(
        "{:<12} {} {:>18} {}",
        entry.cursor.to_string(),
        format_timestamp(entry.timestamp_ms),
        format_amount(genesis, entry.amount),
        format_route(&entry.to_transfer())
    )
}
