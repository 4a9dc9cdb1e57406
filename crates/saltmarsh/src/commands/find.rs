//! `saltmarsh find`: the transfers with a reference, and their proof.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use saltmarsh_types::Reference;
use serde_json::json;

use super::feed::format_entry;
use super::transfer::parse_reference_argument;
use crate::connection::ConnectionArguments;
use crate::exit;
use crate::output::{OutputArguments, format_outcome, format_signer};
use crate::output_file::write_proof_output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A UETR or other UUID, or the text reference of a payment file's row
    #[arg(value_parser = parse_reference_argument)]
    reference: Reference,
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
    let found = client.find_transfers(reference).await?;
    let proof_file = arguments.proof.as_ref().zip(found.proof.as_ref());
    if let Some((path, proof)) = proof_file {
        write_proof_output(path, &proof.file)?;
    }
    let report = json!({
        "reference": reference,
        "entries": found.entries,
        "from_height": found.from_height,
        "to_height": found.to_height,
    });
    arguments.output.print_result(&report, || {
        for entry in &found.entries {
            print_line!(
                "{}: {}\n{:12} signed by {}, batch {}, index {}",
                format_entry(client.genesis(), entry),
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
        proof_file.map_or(Ok(()), |(path, _)| print_line!("Wrote {}", path.display()))
    })?;
    Ok(ExitCode::from(match found.entries[..] {
        [] => exit::NOT_FOUND,
        _ if found.has_settled_entry() => 0,
        _ => exit::REJECTED,
    }))
}
