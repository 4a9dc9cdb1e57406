//! `saltmarsh verify`: checks a proof or evidence file against a trust anchor. It uses neither the
//! network nor the clock, and prints nothing before the whole file is verified.

mod report;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::ArgGroup;
use saltmarsh_api::report::ProofReport;
use saltmarsh_node::read_json;
use saltmarsh_types::{
    EvidenceFile, FileKind, Genesis, NetworkId, PinnedCheckpoint, TrustAnchor, ValidatorSet,
};
use serde_json::json;

use crate::exit;
use crate::files::{decode_contents, decode_file, read_file};
use crate::output::{OutputArguments, print_json};
use report::{EvidenceReport, print_proof};

#[derive(clap::Args)]
#[command(group = ArgGroup::new("anchor").args(["validators", "genesis", "chain"]).required(true).multiple(true))]
#[command(group = ArgGroup::new("origin").args(["genesis", "network_id"]).multiple(true))]
pub struct Arguments {
    /// A proof or evidence file
    file: PathBuf,
    /// Trust this validator set, for proofs certified in its epoch
    #[arg(long, value_name = "FILE", conflicts_with_all = ["genesis", "chain", "network_id"])]
    validators: Option<PathBuf>,
    /// Trust this genesis, for proofs of epoch 0 or, with --chain, of any epoch
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Derive the validator sets from this untrusted transition chain
    #[arg(long, value_name = "FILE", requires = "origin")]
    chain: Option<PathBuf>,
    /// The trusted genesis hash
    #[arg(long, value_name = "HEXADECIMAL")]
    network_id: Option<NetworkId>,
    /// Reject any history that does not contain this independently recorded block
    #[arg(long, value_name = "HEIGHT:DIGEST")]
    pin: Option<PinnedCheckpoint>,
    /// A block proof of both the pinned height and the file's certified height (repeatable)
    #[arg(long, value_name = "FILE", requires = "pin")]
    link: Vec<PathBuf>,
    /// Exit with code 3 unless the file proves at least one receipt and all are settled
    #[arg(long)]
    require_settled: bool,
    #[command(flatten)]
    output: OutputArguments,
}

impl Arguments {
    fn build_anchor(&self) -> Result<TrustAnchor> {
        let validators: Option<ValidatorSet> = match &self.genesis {
            Some(path) => Some(read_json::<Genesis>(path)?.validator_set().clone()),
            None => self.validators.as_deref().map(read_json).transpose()?,
        };
        let file_network_id = validators
            .as_ref()
            .map(|validators| *validators.network_id());
        if let Some((actual, expected)) = file_network_id.zip(self.network_id) {
            ensure!(
                actual == expected,
                "the trusted file belongs to network {actual}, but --network-id is {expected}"
            );
        }
        let anchor = match (&self.chain, file_network_id.or(self.network_id), validators) {
            (Some(path), Some(network_id), _) => {
                TrustAnchor::from_chain(&network_id, decode_file(path)?)?
            }
            (None, _, Some(validators)) => TrustAnchor::from_validator_set(validators),
            _ => bail!("a trust anchor is required"),
        };
        let links = self
            .link
            .iter()
            .map(|path| decode_file(path))
            .collect::<Result<Vec<_>>>()?;
        Ok(match self.pin {
            Some(pin) => anchor.with_pin(pin, &links)?,
            None => anchor,
        })
    }
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let result = arguments
        .build_anchor()
        .and_then(|anchor| verify_file(&arguments.file, &anchor, arguments.output));
    if let Err(error) = &result
        && arguments.output.json
    {
        print_json(&json!({ "valid": false, "error": format!("{error:#}") }))?;
    }
    let is_settled = result?;
    Ok(if arguments.require_settled && !is_settled {
        exit::REJECTED.into()
    } else {
        ExitCode::SUCCESS
    })
}

/// Verifies the file at `path` and prints what it proves. Returns whether it has at least one
/// receipt and all of them are settled.
pub fn verify_file(path: &Path, anchor: &TrustAnchor, output: OutputArguments) -> Result<bool> {
    let contents = read_file(path)?;
    let describe_failure = || format!("{} is invalid", path.display());
    if FileKind::detect(&contents) == Some(FileKind::Evidence) {
        let EvidenceFile(evidence) = decode_contents(path, contents)?;
        let report = EvidenceReport::new(
            &evidence,
            anchor
                .verify_evidence(&evidence)
                .with_context(describe_failure)?,
        );
        output.print_result(&report, || report.print_text())?;
        return Ok(false);
    }
    let proof = anchor
        .verify_proof(&decode_contents(path, contents)?)
        .with_context(describe_failure)?;
    let report = ProofReport::new(&proof);
    output.print_result(&report, || print_proof(&report))?;
    Ok(report.settled_count > 0 && report.rejected_count == 0)
}
