//! `saltmarsh find`: the transfers with a reference, and their proof.
//!
//! Any participant can use any reference, so the exit code describes the payment of one signer.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use saltmarsh_client::{Client, FoundTransfers};
use saltmarsh_types::{ParticipantId, Reference};
use serde_json::json;

use super::feed::{build_entry_report, format_entry};
use super::transfer::parse_reference_argument;
use crate::connection::ConnectionArguments;
use crate::exit;
use crate::output::{OutputArguments, format_outcome, format_signer};
use crate::output_file::write_proof_output;
use crate::parsers::parse_signer;

#[derive(clap::Args)]
pub struct Arguments {
    /// A UETR or other UUID, or the text reference of a payment file's row
    #[arg(value_parser = parse_reference_argument)]
    reference: Reference,
    /// The payment's signer, which a payee must name: a number or `authority` [default: the configured one]
    #[arg(long, value_parser = parse_signer)]
    participant: Option<ParticipantId>,
    /// Write a proof of the transfers found
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.connection.build_client()?;
    let reference = arguments.reference;
    let signer = arguments
        .participant
        .or(arguments.connection.find_signer()?);
    let found = search_ledger(&client, &arguments, signer).await?;
    let proof_file = arguments.proof.as_ref().zip(found.proof.as_ref());
    if let Some((path, proof)) = proof_file {
        write_proof_output(path, &proof.file)?;
    }
    let hold = found.find_unresolved_hold();
    // The search has every resolution up to its last block.
    let has_open_hold = match hold {
        Some(hold) => {
            let last_block = client.get_block(found.to_height, false).await?;
            hold.deadline_ms >= Some(last_block.header.timestamp_ms)
        }
        None => false,
    };
    let entries = (found.entries.iter()).map(|entry| build_entry_report(&client, entry));
    let report = json!({
        "reference": reference,
        "entries": Vec::from_iter(entries),
        "from_height": found.from_height,
        "to_height": found.to_height,
    });
    arguments.output.print_result(&report, || {
        for entry in &found.entries {
            print_line!(
                "{}: {}\n{:12} signed by {}, batch {}, index {}",
                format_entry(&client, entry),
                format_outcome(entry.outcome),
                "",
                format_signer(entry.participant),
                entry.batch_id,
                entry.transfer_index
            )?;
        }
        print_line!(
            "Transfers with reference {reference} in blocks {} to {}: {}",
            found.from_height,
            found.to_height,
            found.entries.len()
        )?;
        match hold.map(|hold| client.get_hold_cursor(hold.cursor)) {
            Some(cursor) if has_open_hold => {
                print_line!("The hold at {cursor} is open; `hold wait {cursor}` shows how it ends")?
            }
            Some(cursor) => print_line!("The hold at {cursor} has expired unpaid")?,
            None => {}
        }
        proof_file.map_or(Ok(()), |(path, _)| print_line!("Wrote {}", path.display()))
    })?;
    let transfers = found
        .entries
        .iter()
        .filter(|entry| entry.hold_cursor.is_none());
    let signers = BTreeSet::from_iter(transfers.map(|entry| entry.participant));
    ensure!(
        !signers.is_empty() || found.entries.is_empty(),
        "the validators have pruned the hold that names the payment's signer"
    );
    let expected_signer = signer.or(signers.first().copied());
    ensure!(
        signers.iter().all(|&other| Some(other) == expected_signer),
        "the reference is used by {}; pass --participant with the signer of the payment that you expect",
        Vec::from_iter(signers.into_iter().map(format_signer)).join(" and ")
    );
    Ok(ExitCode::from(match found.entries[..] {
        [] => exit::NOT_FOUND,
        _ if found.has_settled_entry() => 0,
        _ if has_open_hold => exit::UNRESOLVED,
        _ => exit::REJECTED,
    }))
}

/// Returns the transfers of `signer`. If it is only the default and has none, returns those of all
/// signers, because the user may be their payee.
async fn search_ledger(
    client: &Client,
    arguments: &Arguments,
    signer: Option<ParticipantId>,
) -> Result<FoundTransfers> {
    if let Some(signer) = signer {
        let found = client.find_payment(signer, arguments.reference).await?;
        if arguments.participant.is_some() || !found.entries.is_empty() {
            return Ok(found);
        }
    }
    Ok(client.find_transfers(arguments.reference).await?)
}
