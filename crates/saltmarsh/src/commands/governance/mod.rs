//! `saltmarsh governance`: changes of the validator set, the protocol and the authority, exchanged as files. Only `submit` uses
//! the network.

mod propose;
mod protocol;
mod quorum;
mod submit;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltmarsh_api::files::read_json_document;
use saltmarsh_client::Signer;
use saltmarsh_client::keys::sign_and_verify;
use saltmarsh_types::{
    Approval, DescriptorFields, Digest, ExportedValidatorSet, Height, Incarnation,
    MembershipProposal, ValidatorId, ValidatorSet,
};

use self::protocol::{CurrentSetArguments, print_protocol_changes};
use super::authority::print_authority;
use super::genesis::usability::check_timing_change;
use super::validator::descriptor::{check_descriptor, print_changes};
use crate::connection::block_on;
use crate::output::print_field;
use crate::output_file::write_json_output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a proposal to add, remove or replace validators, or to change the voting scheme, the protocol version, parameters or the authority
    Propose(propose::Arguments),
    /// Check a proposal and show what it changes
    Show(ReviewArguments),
    /// Show a proposal, and sign it with a member's administration key
    Approve {
        #[command(flatten)]
        review: ReviewArguments,
        /// The secret administration key
        #[arg(long, value_name = "FILE_OR_URI")]
        administration_key: PathBuf,
        /// The file to write [default: approval-ID.json]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Submit a signed update, or a proposal with its approvals, and wait until it is final
    Submit(submit::Arguments),
}

#[derive(clap::Args)]
struct ReviewArguments {
    /// The file of `saltmarsh governance propose`
    proposal: PathBuf,
    #[command(flatten)]
    current: CurrentSetArguments,
}

impl ReviewArguments {
    /// Reads, checks and prints the proposal, and returns it with the current set.
    fn review_proposal(&self) -> Result<(MembershipProposal, ValidatorSet)> {
        let proposal: MembershipProposal = read_json_document(&self.proposal)?;
        let ExportedValidatorSet {
            validators: current,
            incarnation,
        } = self.current.read_set(proposal.protocol.is_some())?;
        let next = check_proposal(&proposal, &current, incarnation)
            .with_context(|| describe_inapplicable(&self.proposal, &current))?;
        print_proposal(&proposal, &current, &next)?;
        Ok((proposal, current))
    }
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Propose(arguments) => propose::write_proposal(arguments),
        Action::Show(review) => review.review_proposal().map(drop),
        Action::Approve {
            review,
            administration_key,
            output,
        } => {
            let key = crate::keys::open_signer(&administration_key)?;
            let (proposal, current) = review.review_proposal()?;
            let approver = current
                .members()
                .iter()
                .find(|member| member.administration_key == *key.public_key());
            let approver = approver.with_context(|| {
                format!(
                    "{} is not the administration key of any validator of epoch {}",
                    administration_key.display(),
                    current.epoch()
                )
            })?;
            let output = output.unwrap_or_else(|| format!("approval-{}.json", approver.id).into());
            let approval = sign_approval(&key, approver.id, proposal.compute_digest())?;
            write_json_output(&output, &approval)?;
            print_line!(
                "Wrote {}: the approval of validator {} ({:?})",
                output.display(),
                approver.id,
                approver.name
            )
        }
        Action::Submit(arguments) => block_on(submit::submit_change(arguments)),
    }
}

pub fn sign_approval(
    key: &impl Signer,
    approver: ValidatorId,
    proposal_digest: Digest,
) -> Result<Approval> {
    Ok(Approval {
        proposal_digest,
        validator: approver,
        signature: sign_and_verify(key, &Approval::build_message(&proposal_digest))?,
    })
}

/// Reads approval files. The error of `verify_approval` names the file.
pub fn read_approvals(
    paths: &[PathBuf],
    verify_approval: impl Fn(&Approval) -> Result<()>,
) -> Result<Vec<Approval>> {
    let read_approval = |path: &PathBuf| {
        let approval = read_json_document(path)?;
        verify_approval(&approval).with_context(|| format!("{} is invalid", path.display()))?;
        Ok(approval)
    };
    paths.iter().map(read_approval).collect()
}

fn describe_inapplicable(path: &Path, current: &ValidatorSet) -> String {
    format!(
        "{} does not apply to the validator set of epoch {}",
        path.display(),
        current.epoch()
    )
}

/// Checks everything except approvals, and returns the resulting set.
fn check_proposal(
    proposal: &MembershipProposal,
    current: &ValidatorSet,
    incarnation: Incarnation,
) -> Result<ValidatorSet> {
    proposal.check_incarnation(current, incarnation)?;
    let next = proposal.preview_validator_set(current, Height(0))?;
    next.protocol_version().check_supported()?;
    check_timing_change(current.parameters(), next.parameters())?;
    // The preview has checked the contexts.
    for descriptor in proposal.list_descriptors() {
        check_descriptor(descriptor, &descriptor.context).with_context(|| {
            format!("the descriptor of {:?} is invalid", descriptor.fields.name)
        })?;
    }
    Ok(next)
}

/// Prints every difference between `current` and `next`, the result of `proposal`.
fn print_proposal(
    proposal: &MembershipProposal,
    current: &ValidatorSet,
    next: &ValidatorSet,
) -> Result<()> {
    for member in current
        .members()
        .iter()
        .filter(|member| next.find_member(member.id).is_none())
    {
        print_line!("REMOVE validator {} ({:?})\n", member.id, member.name)?;
    }
    for member in next.members() {
        let fields = member.clone().into();
        let previous = current
            .find_member(member.id)
            .cloned()
            .map(DescriptorFields::from);
        match &previous {
            None => print_line!("ADD validator {}", member.id)?,
            Some(previous) if *previous != fields => {
                print_line!("REPLACE validator {} ({:?})", member.id, previous.name)?
            }
            Some(_) => continue,
        }
        print_changes(&fields, previous.as_ref())?;
        print_line!("")?;
    }
    if let Some(authority) = &proposal.authority {
        print_line!("REPLACE the authority, which controls all funds")?;
        print_authority(authority)?;
        print_line!("")?;
    }
    print_protocol_changes(current, next)?;
    print_field("network ID", proposal.network_id)?;
    if !proposal.incarnation.is_first() {
        print_field("incarnation", proposal.incarnation)?;
    }
    for (label, set) in [("before", current), ("after", next)] {
        let (count, scheme, quorum) = (set.validator_count(), set.scheme(), set.quorum());
        print_field(
            label,
            format!("{count} validators with {scheme} votes, quorum {quorum}"),
        )?;
    }
    print_field("required approvals", current.quorum())?;
    print_field("proposal digest", proposal.compute_digest())?;
    let remaining_count = next.validator_count() - proposal.add.len();
    if remaining_count == 0 {
        print_field(
            "WARNING",
            "no current validator remains, so every client must be configured with the endpoint of an added one",
        )?;
    }
    if remaining_count <= next.max_faulty() && !proposal.remove.is_empty() {
        print_field(
            "WARNING",
            "the removed validators may have the only copies of the history; keep them running until saltmarsh_sync_missing_blocks is 0 on the added ones",
        )?;
    }
    if remaining_count < next.quorum() {
        let required_count = next.quorum() - remaining_count;
        print_field(
            "WARNING",
            format!(
                "finality will stall until {required_count} of the added validators are running and have caught up"
            ),
        )?;
    }
    Ok(())
}
