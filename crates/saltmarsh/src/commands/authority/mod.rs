//! `saltmarsh authority`: actions of the authority that a quorum of its keys approves as files.

pub(super) mod proposal;
mod propose;
mod repetition;
mod submit;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltmarsh_client::read_genesis;
use saltmarsh_types::{Authority, AuthorityError, ValidatorId};

use self::proposal::Proposal;
use super::governance::sign_approval;
use super::validator::descriptor::format_fingerprint;
use crate::connection::{ConnectionArguments, block_on};
use crate::keys::{open_signer, read_public_key};
use crate::output::{OutputArguments, print_field};
use crate::output_file::write_json_output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the authority's current keys and threshold
    Keys {
        #[command(flatten)]
        output: OutputArguments,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Write a proposal. It needs no key
    Propose(propose::Arguments),
    /// Show what a proposal does, offline
    Show(ReviewArguments),
    /// Show a proposal, and sign it with one of the authority's keys, offline
    Approve {
        #[command(flatten)]
        review: ReviewArguments,
        /// The secret key
        #[arg(long, value_name = "FILE_OR_URI")]
        authority_key: PathBuf,
        /// The file to write [default: PROPOSAL.approval-INDEX.json, for PROPOSAL.json]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Submit a proposal with its approvals, and wait until it is final. It executes at most once
    Submit(submit::Arguments),
}

#[derive(clap::Args)]
struct ReviewArguments {
    /// The file of `saltmarsh authority propose`
    proposal: PathBuf,
    /// Your own copy of the network's genesis
    #[arg(long, default_value = "genesis.json", value_name = "FILE")]
    genesis: PathBuf,
}

impl ReviewArguments {
    /// Reads, checks and prints the proposal.
    fn review_proposal(&self) -> Result<Proposal> {
        let genesis = read_genesis(&self.genesis)
            .context("--genesis must name your own copy of the network's genesis")?;
        let proposal = Proposal::read_file(&self.proposal, &genesis)?;
        proposal.print_summary(&genesis)?;
        Ok(proposal)
    }
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Keys { output, connection } => block_on(async {
            let response = connection.build_client()?.get_authority(None).await?;
            output.print_result(&response, || {
                print_authority(&Authority::new(response.threshold, response.keys.clone())?)?;
                print_field("revision", response.authority_revision)?;
                print_field("finalized height", response.finalized_height)
            })
        }),
        Action::Propose(arguments) => block_on(propose::write_proposal(arguments)),
        Action::Show(review) => review.review_proposal().map(drop),
        Action::Approve {
            review,
            authority_key,
            output,
        } => {
            let key = open_signer(&authority_key)?;
            let proposal = review.review_proposal()?;
            let mut keys = proposal.authority.keys().iter();
            let key_index = keys
                .position(|other| other == key.public_key())
                .with_context(|| {
                    format!(
                        "{} is not one of the authority's keys",
                        authority_key.display()
                    )
                })?;
            let output = output.unwrap_or_else(|| {
                review
                    .proposal
                    .with_extension(format!("approval-{key_index}.json"))
            });
            let approver = ValidatorId(key_index as u32);
            write_json_output(
                &output,
                &sign_approval(&key, approver, proposal.compute_digest())?,
            )?;
            print_line!(
                "Wrote {}: the approval of authority key {key_index}",
                output.display()
            )
        }
        Action::Submit(arguments) => block_on(submit::submit_proposal(arguments)),
    }
}

/// Returns the authority with `threshold` and the public keys in `key_files`.
pub fn read_authority(threshold: u8, key_files: &[impl AsRef<Path>]) -> Result<Authority> {
    let keys = key_files.iter().map(|path| read_public_key(path.as_ref()));
    Authority::new(threshold, keys.collect::<Result<_>>()?).map_err(|error| match error {
        AuthorityError::RepeatedKey(first, second) => anyhow::anyhow!(
            "{} and {} have the same authority key",
            key_files[first].as_ref().display(),
            key_files[second].as_ref().display()
        ),
        _ => error.into(),
    })
}

pub fn print_authority(authority: &Authority) -> Result<()> {
    let (threshold, keys) = (authority.threshold(), authority.keys());
    print_field("authority", format!("{threshold} of {} keys", keys.len()))?;
    for (index, key) in keys.iter().enumerate() {
        print_field(&format!("authority key {index}"), format_fingerprint(key))?;
    }
    if threshold == 1 {
        print_field(
            "WARNING",
            "one key alone can issue funds, empty any account and replace any participant's key",
        )?;
    }
    Ok(())
}
