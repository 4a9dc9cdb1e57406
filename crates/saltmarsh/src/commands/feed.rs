//! `saltmarsh feed`: finalized transfers in ledger order, one per line.

use anyhow::Result;
use saltmarsh_api::{Cursor, FeedCursor, FeedEntry};
use saltmarsh_client::{Client, ClientError, Feed, FeedOptions};
use saltmarsh_iso20022::NotificationWriter;
use saltmarsh_payment_file::input::AmountFormat;
use saltmarsh_types::{AccountId, Height, Outcome, ParticipantId, Reference, RestartHistory};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::transfer::parse_reference_argument;
use crate::connection::ConnectionArguments;
use crate::iso20022::{MappingArgument, detect_closed_output, open_buffered_stdout};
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
    /// Start at this height, or at the cursor that an earlier run printed
    #[arg(long, default_value = "0", value_name = "HEIGHT[:INDEX[@TAG]]")]
    cursor: FeedCursor,
    /// Start after the entry at this position. Above a restart height, use --cursor with its next_cursor
    #[arg(long, conflicts_with = "cursor", value_name = "HEIGHT:INDEX")]
    after: Option<Cursor>,
    /// Include rejected transfers
    #[arg(long)]
    include_rejected: bool,
    /// Include holds and their rejections, which move no funds
    #[arg(long)]
    include_holds: bool,
    /// Keep waiting for new transfers
    #[arg(long)]
    follow: bool,
    /// Fail if fewer than the f + 1 validators that exclude an omission are configured
    #[arg(long, conflicts_with = "validator")]
    confirm_completeness: bool,
    /// Print the settled debits and credits as this ISO 20022 message. With --follow, each line is one
    #[arg(long, value_parser = ["camt.054"], conflicts_with_all = ["json", "include_rejected"])]
    format: Option<String>,
    #[command(flatten)]
    mapping: MappingArgument,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(mut arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    // A bank's notifications are of its own accounts, and its credentials permit no other feed.
    if arguments.format.is_some() && arguments.account.is_none() && arguments.participant.is_none()
    {
        let signer = arguments.connection.find_signer()?;
        arguments.participant = signer.filter(|signer| *signer != ParticipantId::AUTHORITY);
    }
    let mut feed = client.open_feed(FeedOptions {
        cursor: (arguments.after).map_or(arguments.cursor, |after| after.next().into()),
        participant: arguments.participant,
        account: arguments.account,
        reference: arguments.reference,
        original_reference: arguments.original_reference,
        include_rejected: arguments.include_rejected,
        include_holds: arguments.include_holds,
        confirm_completeness: arguments.confirm_completeness,
    });
    // A cursor above the finalized height causes no page to be read.
    feed.check_cursor().await?;
    let end_height = client.find_current_height().await?;
    let end_height = (!arguments.follow).then_some(end_height);
    match arguments.format {
        Some(_) => (print_notifications(&client, &mut feed, end_height, &arguments).await)
            .map_err(detect_closed_output)?,
        None => print_lines(&client, &mut feed, end_height, arguments.output).await?,
    }
    print_cursor(&feed);
    Ok(())
}

fn print_cursor(feed: &Feed) {
    print_diagnostic!("To continue, pass --cursor {}", feed.cursor());
}

/// Returns `None` once the feed has passed `end_height`. Without one, it waits for entries.
async fn read_page(feed: &mut Feed, end_height: Option<Height>) -> Result<Option<Vec<FeedEntry>>> {
    if end_height.is_some_and(|height| feed.position().height > height) {
        return Ok(None);
    }
    match feed.next_page(end_height.is_none()).await {
        Err(error @ ClientError::Timeout { .. }) if end_height.is_none() => {
            print_diagnostic!("warning: retrying at cursor {}: {error}", feed.cursor());
            Ok(Some(Vec::new()))
        }
        result => Ok(Some(result?)),
    }
}

async fn print_lines(
    client: &Client,
    feed: &mut Feed,
    end_height: Option<Height>,
    output: OutputArguments,
) -> Result<()> {
    let mut page = Some(Vec::new());
    while let Some(entries) = page {
        // One page is printed while the next is downloaded. A failed download waits for that.
        let (client, restarts) = (client.clone(), feed.get_restart_history());
        let printer = spawn_blocking(move || print_entries(&client, &restarts, &entries, output));
        let download = async { anyhow::Ok(read_page(feed, end_height).await) };
        page = tokio::try_join!(async { printer.await? }, download)?.1?;
    }
    Ok(())
}

/// Reports the selected account, or else the participant's accounts, or else all.
async fn print_notifications(
    client: &Client,
    feed: &mut Feed,
    end_height: Option<Height>,
    arguments: &Arguments,
) -> Result<()> {
    let participant = (arguments.participant).filter(|participant| {
        *participant != ParticipantId::AUTHORITY && arguments.account.is_none()
    });
    let (format, mapping) = (
        AmountFormat::new(client.genesis()),
        arguments.mapping.read_mapping()?,
    );
    let mut writer = NotificationWriter::new(open_buffered_stdout, format, &mapping);
    while let Some(entries) = read_page(feed, end_height).await? {
        // A block of the page can have created an account.
        let ranges = match participant.filter(|_| !entries.is_empty()) {
            Some(participant) => Some(client.get_participant(participant).await?.accounts),
            None => None,
        };
        let is_reported = |account: AccountId| match &ranges {
            Some(ranges) => ranges.iter().any(|range| {
                (account.0.checked_sub(range.first_account.0))
                    .is_some_and(|offset| offset < range.account_count)
            }),
            None => arguments.account.is_none_or(|selected| selected == account),
        };
        (entries.iter()).try_for_each(|entry| writer.add_entry(entry, is_reported))?;
        if arguments.follow {
            writer.finish_message()?;
            if !entries.is_empty() {
                print_cursor(feed);
            }
        }
    }
    writer.finish_message()
}

#[derive(Serialize)]
struct JsonLine<T> {
    #[serde(flatten)]
    entry: T,
    /// The `--cursor` that continues after `entry`.
    next_cursor: FeedCursor,
}

fn print_entries(
    client: &Client,
    restarts: &RestartHistory,
    entries: &[FeedEntry],
    output: OutputArguments,
) -> Result<()> {
    let mut lines = Vec::new();
    for entry in entries {
        let next_cursor = FeedCursor::new(entry.cursor.next(), restarts);
        lines.push(match output.json {
            true if entry.outcome == Outcome::Held || entry.hold_cursor.is_some() => {
                let entry = build_entry_report(client, entry);
                serde_json::to_string(&JsonLine { entry, next_cursor })?
            }
            true => serde_json::to_string(&JsonLine { entry, next_cursor })?,
            false => format_entry(client, entry) + ": " + &format_outcome(entry.outcome),
        });
    }
    // Standard output makes a system call for each write that ends a line.
    match lines.is_empty() {
        true => Ok(()),
        false => print_line!("{}", lines.join("\n")),
    }
}

/// Returns `entry` as JSON, with the cursor of its hold as in [`format_entry`].
pub fn build_entry_report(client: &Client, entry: &FeedEntry) -> Value {
    let mut report = json!(entry);
    if entry.outcome == Outcome::Held {
        report["cursor"] = json!(client.get_hold_cursor(entry.cursor));
    }
    if let Some(position) = entry.hold_cursor {
        report["hold_cursor"] = json!(client.get_hold_cursor(position));
    }
    report
}

/// The cursor of a hold is the argument of other commands, so it names its chain.
pub fn format_entry(client: &Client, entry: &FeedEntry) -> String {
    let cursor = match entry.outcome {
        Outcome::Held => client.get_hold_cursor(entry.cursor).to_string(),
        _ => entry.cursor.to_string(),
    };
    format!(
        "{cursor:<12} {} {:>18} {}",
        format_timestamp(entry.timestamp_ms),
        format_amount(client.genesis(), entry.amount),
        format_route(&entry.to_transfer())
    )
}
