//! `saltmarsh export`: files for auditors. Each is verified from genesis before it is written.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltmarsh_client::Client;
use saltmarsh_types::{
    Decode, Encode, Epoch, EvidenceFile, ExportedValidatorSet, Incarnation, RestartHistory,
    TrustAnchor,
};

use crate::connection::ConnectionArguments;
use crate::files::{create_directory, read_restarts, write_file};
use crate::output_file::{write_chain_output, write_json_output};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    subject: Subject,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// The validator set of one epoch, for `verify --validators`
    Validators {
        /// [default: the current epoch]
        #[arg(long)]
        epoch: Option<Epoch>,
        #[arg(long, short, default_value = "validators.json", value_name = "FILE")]
        output: PathBuf,
    },
    /// The genesis and every validator set transition, for `verify --chain`
    Chain {
        #[arg(long, short, default_value = "chain.bin", value_name = "FILE")]
        output: PathBuf,
    },
    /// The record of every coordinated restart, for `verify --restarts` and `audit --restarts`
    Restarts {
        #[arg(long, short, default_value = "restarts.bin", value_name = "FILE")]
        output: PathBuf,
    },
    /// The evidence of equivocation that a validator holds, one file per case
    Evidence {
        #[arg(long, default_value = "evidence", value_name = "DIRECTORY")]
        output_directory: PathBuf,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let chain = client.sync_transitions().await?;
    let (network_id, current_epoch) = (
        client.genesis().network_id(),
        chain.latest_validator_set().epoch(),
    );
    match arguments.subject {
        Subject::Validators { epoch, output } => {
            let epoch = epoch.unwrap_or(current_epoch);
            let validators = chain.get_validator_set(epoch).with_context(|| {
                format!("epoch {epoch} is above the current epoch {current_epoch}")
            })?;
            let exported = ExportedValidatorSet {
                validators: validators.clone(),
                incarnation: fetch_approval_incarnation(&client).await?,
            };
            write_json_output(&output, &exported)?;
            print_line!(
                "Wrote {}: the {} validators of epoch {epoch}, digest {}",
                output.display(),
                validators.validator_count(),
                validators.digest()
            )
        }
        Subject::Chain { output } => {
            write_chain_output(&output, &chain)?;
            print_line!(
                "Wrote {}: epochs 0 to {current_epoch} of network {network_id}",
                output.display()
            )
        }
        Subject::Restarts { output } => export_restarts(&client, &output).await,
        Subject::Evidence { output_directory } => {
            export_evidence(
                &client,
                &TrustAnchor::from_chain(network_id, chain)?,
                &output_directory,
            )
            .await
        }
    }
}

/// Returns the incarnation that new approvals must name. An outdated one only makes validators refuse them.
pub async fn fetch_approval_incarnation(client: &Client) -> Result<Incarnation> {
    client.update_restart_history().await?;
    Ok(client.get_restart_history().get_new_approval_incarnation())
}

/// An existing `output` is only extended, so outdated validators cannot remove a record from it.
async fn export_restarts(client: &Client, output: &Path) -> Result<()> {
    let known = match output.is_file() {
        true => read_restarts(output)?,
        false => RestartHistory::default(),
    };
    let history = client.fetch_restart_history(&known).await?;
    write_file(output, &history.to_bytes())?;
    for record in history.records() {
        print_line!("Restart {} at block {}", record.number, record.get_pin())?;
    }
    let record_count = history.records().len();
    print_line!("Wrote {}: {record_count} restart records", output.display())
}

async fn export_evidence(
    client: &Client,
    anchor: &TrustAnchor,
    output_directory: &Path,
) -> Result<()> {
    let entries = client.get_evidence().await?.evidence;
    for entry in &entries {
        let EvidenceFile(evidence) = EvidenceFile::from_bytes(entry.file.clone())
            .context("the validator sent malformed evidence")?;
        let signer = anchor
            .verify_evidence(&evidence)
            .context("the validator sent invalid evidence")?;
        let vote = evidence.first.vote;
        let path = output_directory.join(format!(
            "validator-{}-epoch-{}-view-{}.bin",
            signer.id, vote.epoch, vote.view
        ));
        create_directory(output_directory)?;
        write_file(&path, &entry.file)?;
        print_line!("Wrote {}", path.display())?;
    }
    print_line!(
        "The validator holds {} cases of equivocation",
        entries.len()
    )
}
