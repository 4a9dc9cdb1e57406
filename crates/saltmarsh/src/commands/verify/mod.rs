//! `saltmarsh verify`: checks a proof or evidence file against a trust anchor. It uses neither the
//! network nor the clock, and prints nothing before the whole file is verified.

mod report;
mod requirements;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::ArgGroup;
use saltmarsh_api::files::{FileError, read_trust_anchor};
use saltmarsh_api::report::ProofReport;
use saltmarsh_types::{
    EvidenceFile, FileKind, Genesis, MAX_PROOF_FILE_BYTES, NetworkId, PinnedCheckpoint,
    TrustAnchor, ValidatorSet,
};
use serde_json::json;

use crate::exit;
use crate::files::{decode_contents, read_file, read_restarts};
use crate::output::{OutputArguments, print_json};
use report::{EvidenceReport, Verdict, print_proof};
use requirements::Requirements;

/// Twice the largest bundle of 10,000 transfers. Verification needs about ten times a proof's size.
const DEFAULT_MAX_PROOF_MIB: u16 = 32;
const MAX_CHAIN_BYTES: usize = 256 << 20;

#[derive(clap::Args, Default)]
#[command(group = ArgGroup::new("anchor").args(["validators", "genesis", "chain"]).required(true).multiple(true))]
#[command(group = ArgGroup::new("origin").args(["genesis", "network_id"]).multiple(true))]
#[command(group = ArgGroup::new("pins").args(["pin", "restarts"]).multiple(true))]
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
    /// Reject a proof that these restart records have reversed. `saltmarsh export restarts` writes them
    #[arg(long, value_name = "FILE")]
    restarts: Option<PathBuf>,
    /// A block proof of both the pinned or restart height and the file's certified height (repeatable)
    #[arg(long, value_name = "FILE", requires = "pins")]
    link: Vec<PathBuf>,
    /// Refuse a larger proof or link. Only a bundle of many whole batches needs more
    #[arg(long, default_value_t = DEFAULT_MAX_PROOF_MIB, value_name = "MIB", value_parser = clap::value_parser!(u16).range(1..=MAX_PROOF_FILE_BYTES as i64 >> 20))]
    max_proof_mib: u16,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    requirements: Requirements,
}

impl Arguments {
    fn build_anchor(&self) -> Result<TrustAnchor> {
        let validators: Option<ValidatorSet> = match &self.genesis {
            Some(path) => Some(read_trust_anchor::<Genesis>(path)?.validator_set().clone()),
            None => self
                .validators
                .as_deref()
                .map(read_trust_anchor)
                .transpose()?,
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
            (Some(path), Some(network_id), _) => TrustAnchor::from_chain(
                &network_id,
                decode_contents(path, read_file(path, MAX_CHAIN_BYTES)?)?,
            )?,
            (None, _, Some(validators)) => TrustAnchor::from_validator_set(validators),
            _ => bail!("a trust anchor is required"),
        };
        let links = self
            .link
            .iter()
            .map(|path| decode_contents(path, self.read_proof_file(path)?))
            .collect::<Result<Vec<_>>>()?;
        let anchor = match self.pin {
            Some(pin) => anchor.with_pin(pin, &links)?,
            None => anchor,
        };
        Ok(match &self.restarts {
            Some(path) => anchor.with_restarts(read_restarts(path)?, &links)?,
            None => anchor,
        })
    }

    fn read_proof_file(&self, path: &Path) -> Result<Bytes> {
        read_file(path, usize::from(self.max_proof_mib) << 20).map_err(|error| {
            match error.downcast_ref() {
                Some(FileError::TooLarge { .. }) => {
                    anyhow::anyhow!("{error}; --max-proof-mib sets the limit")
                }
                _ => error,
            }
        })
    }

    /// Prints what the file proves, and returns whether it meets the requirements.
    fn verify_file(&self) -> Result<bool> {
        let (path, anchor) = (&self.file, self.build_anchor()?);
        let contents = self.read_proof_file(path)?;
        let describe_failure = || format!("{} is invalid", path.display());
        if FileKind::detect(&contents) == Some(FileKind::Evidence) {
            let EvidenceFile(evidence) = decode_contents(path, contents)?;
            let signer = anchor
                .verify_evidence(&evidence)
                .with_context(describe_failure)?;
            let report = EvidenceReport::new(&evidence, signer);
            self.output.print_result(&report, || report.print_text())?;
            return Ok(self.requirements.check_receipts(&[], None)?.is_none());
        }
        let (report, header, range) = if FileKind::detect(&contents) == Some(FileKind::RangeProof) {
            let result = anchor.verify_range(&decode_contents(path, contents)?);
            let range = result.with_context(describe_failure)?;
            (
                ProofReport::from_range(&range),
                range.finalization().header().clone(),
                Some(range),
            )
        } else {
            let result = anchor.verify_proof(&decode_contents(path, contents)?);
            let proof = result.with_context(describe_failure)?;
            (
                ProofReport::new(&proof),
                proof.finalization().header().clone(),
                None,
            )
        };
        let is_retired =
            header.is_epoch_boundary() || anchor.get_validator_set(header.epoch.next()).is_ok();
        let parameters = anchor.get_validator_set(header.epoch)?.parameters();
        let range = range.as_ref().map(|range| (range, parameters));
        let violation = self.requirements.check_receipts(&report.receipts, range)?;
        let verdict = Verdict::new(report, violation, is_retired && self.pin.is_none());
        self.output
            .print_result(&verdict, || print_proof(&verdict))?;
        if let Some(warning) = verdict.warning.as_ref().filter(|_| self.output.json) {
            print_diagnostic!("warning: {warning}");
        }
        Ok(verdict.unmet_requirement.is_none())
    }
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let result = arguments.verify_file();
    if let Err(error) = &result
        && arguments.output.json
    {
        print_json(&json!({ "valid": false, "error": format!("{error:#}") }))?;
    }
    Ok(if result? {
        ExitCode::SUCCESS
    } else {
        exit::REJECTED.into()
    })
}

/// Does what `saltmarsh verify FILE --validators VALIDATORS_FILE` does.
pub fn verify_with_validators(file: PathBuf, validators_file: PathBuf) -> Result<()> {
    let arguments = Arguments {
        file,
        validators: Some(validators_file),
        max_proof_mib: DEFAULT_MAX_PROOF_MIB,
        ..Arguments::default()
    };
    arguments.verify_file().map(drop)
}
