//! `saltmarsh governance submit`. The change carries its own signatures, so anyone can submit it,
//! and it names the state that it changes, so submitting it twice has no further effect.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::read_json_document;
use saltmarsh_client::Client;
use saltmarsh_types::{
    DescriptorContext, Epoch, GovernanceError, Height, Transition, TransitionChain, Validator,
    ValidatorChange, ValidatorSet,
};
use serde_json::{Value, json};

use super::protocol::{check_account_limit, check_measured_latency};
use super::quorum::check_next_quorum;
use super::{check_timing_change, describe_inapplicable, read_approvals};
use crate::commands::export::fetch_approval_incarnation;
use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const TRANSITION_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// An update of `saltmarsh validator sign`, or a proposal of `saltmarsh governance propose`
    file: PathBuf,
    /// For a proposal, the approvals of at least a quorum of the current validators
    approvals: Vec<PathBuf>,
    /// Submit even if finality stops until more members of the next set vote
    #[arg(long)]
    allow_stall: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn submit_change(arguments: Arguments) -> Result<()> {
    let change = read_change(&arguments.file)?;
    ensure!(
        arguments.approvals.is_empty() || matches!(change, ValidatorChange::Membership { .. }),
        "{} is an update, which takes no approvals; submit one update at a time",
        arguments.file.display()
    );
    let client = arguments.connection.build_client()?;
    wait_for_shared_epoch(&client, &change).await?;
    let mut chain = client.sync_transitions().await?;
    let was_final = find_transition(&chain, &change).is_some();
    let mut is_own = false;
    if !was_final {
        let result = tokio::select! {
            result = check_and_submit(&arguments, &client, &chain, change.clone()) => result.map(|()| true),
            result = wait_for_transition(&client, &change, &arguments.file) => result.map(|()| false),
        };
        // A concurrent submission can also fail the checks, or make the validators refuse this batch.
        let latest_chain = client.sync_transitions().await;
        is_own = match (result, &latest_chain) {
            (Err(_), Ok(chain)) if find_transition(chain, &change).is_some() => false,
            (Err(error), Ok(latest)) if latest.transitions().len() > chain.transitions().len() => {
                check_superseded(latest.latest_validator_set(), &change, &arguments.file)?;
                return Err(error);
            }
            (result, _) => result?,
        };
        chain = latest_chain.context("the change is final, but its transition is unavailable")?;
    }
    let transition = find_transition(&chain, &change)
        .context("the change is final, but no transition has its result")?;
    let (height, validators) = (
        transition.finalization.header.height,
        &transition.next_validators,
    );
    if !is_own {
        check_authority(&client, &change, height).await?;
    }
    let (epoch, count) = (validators.epoch(), validators.validator_count());
    let report = json!({ "height": height, "epoch": epoch, "validator_set": validators.digest(), "was_final": was_final });
    arguments.output.print_settlement(&report, || {
        let status = if was_final { "was already final" } else { "is final" };
        print_line!("The change {status} at height {height}. Epoch {epoch} has {count} validators with {} votes.", validators.scheme())
    })
}

/// Submits `change` to the latest epoch of `chain`, and waits until that batch is final.
async fn check_and_submit(
    arguments: &Arguments,
    client: &Client,
    chain: &TransitionChain,
    mut change: ValidatorChange,
) -> Result<()> {
    let current = chain.latest_validator_set();
    let height = client.get_finalized_height().await?.next();
    let describe_failure = || describe_inapplicable(&arguments.file, current);
    change
        .check_incarnation(current, fetch_approval_incarnation(client).await?)
        .with_context(describe_failure)?;
    if let ValidatorChange::Membership { proposal, .. } = change {
        proposal
            .preview_validator_set(current, height)
            .with_context(describe_failure)?;
        let digest = proposal.compute_digest();
        let approvals = read_approvals(&arguments.approvals, |approval| {
            Ok(approval.verify(current, &digest)?)
        })?;
        change = ValidatorChange::assemble_membership(proposal, approvals);
    }
    let next = change
        .apply(current, current.get_admission_height(height))
        .with_context(describe_failure)?;
    next.protocol_version().check_supported()?;
    check_timing_change(current.parameters(), next.parameters())?;
    check_retired_keys(chain, &next)?;
    check_account_limit(client, current, &next).await?;
    if !arguments.allow_stall {
        check_measured_latency(client, current, &next).await?;
        check_next_quorum(&arguments.connection, client, chain, &next).await?;
    }
    let batch = change.build_batch(client.generate_batch_id().await?)?;
    client.submit_batch(&batch).await?;
    Ok(())
}

/// Waits until `change` is final, and fails once it is superseded. In either case, another batch can
/// leave the own one pending until it expires.
async fn wait_for_transition(client: &Client, change: &ValidatorChange, path: &Path) -> Result<()> {
    loop {
        tokio::time::sleep(TRANSITION_POLL_INTERVAL).await;
        let Ok(chain) = client.sync_transitions().await else {
            continue;
        };
        let result = match find_transition(&chain, change) {
            Some(_) => Ok(()),
            None => match check_superseded(chain.latest_validator_set(), change, path) {
                Ok(()) => continue,
                result => result,
            },
        };
        // This lets the acknowledgement of the own batch arrive first.
        tokio::time::sleep(TRANSITION_POLL_INTERVAL).await;
        return result;
    }
}

/// Fails if `current` has replaced the state that `change` names. No transition may have `change`.
fn check_superseded(current: &ValidatorSet, change: &ValidatorChange, path: &Path) -> Result<()> {
    let is_superseded = match change {
        ValidatorChange::Membership { proposal, .. } => {
            proposal.membership_revision < current.fields().membership_revision
        }
        ValidatorChange::Update { descriptor, .. } => matches!(
            descriptor.context,
            DescriptorContext::Update { validator, changed_height, .. } if current
                .find_member(validator)
                .is_none_or(|member| member.changed_height > changed_height)
        ),
    };
    ensure!(
        !is_superseded,
        "{}: another change became final first, so this one cannot execute; if it is still needed, export the validator set and create it again",
        describe_inapplicable(path, current)
    );
    Ok(())
}

/// Fails if `next` gives a member a key that it has replaced. Before protocol version 4, or with a new
/// administration key, the descriptor of a replacement stays valid across updates.
fn check_retired_keys(chain: &TransitionChain, next: &ValidatorSet) -> Result<()> {
    fn list_keys(member: &Validator) -> [&[u8]; 3] {
        [
            member.administration_key.as_bytes(),
            member.voting_key.as_bytes(),
            &member.transport_key,
        ]
    }
    let current = chain.latest_validator_set();
    let sets = (0..current.epoch().0).filter_map(|epoch| chain.get_validator_set(Epoch(epoch)));
    for member in next.members() {
        let current_keys = current.find_member(member.id).map(list_keys);
        for key in list_keys(member) {
            let is_named = |set: &&ValidatorSet| {
                set.find_member(member.id)
                    .is_some_and(|entry| list_keys(entry).contains(&key))
            };
            if current_keys.is_some_and(|keys| !keys.contains(&key))
                && let Some(set) = sets.clone().rfind(is_named)
            {
                bail!(
                    "the change was not submitted, because it would give validator {} ({:?}) a key that it retired after epoch {}; it must sign a new descriptor",
                    member.id,
                    member.name,
                    set.epoch()
                );
            }
        }
    }
    Ok(())
}

/// Waits while only the recent update of another validator keeps `change` out of the mempool.
async fn wait_for_shared_epoch(client: &Client, change: &ValidatorChange) -> Result<()> {
    let mut reported_height = None;
    loop {
        let chain = client.sync_transitions().await?;
        let current = chain.latest_validator_set();
        let height = current.get_admission_height(client.get_finalized_height().await?.next());
        let Err(GovernanceError::UpdateTooSoon {
            validator,
            earliest_height,
            ..
        }) = change.apply(current, height)
        else {
            return Ok(());
        };
        let member = current.find_member(validator);
        if member.is_none_or(|member| height < current.get_update_height(member)) {
            return Ok(());
        }
        if reported_height.replace(earliest_height) != Some(earliest_height) {
            print_diagnostic!(
                "Updates share an epoch; waiting for the next one, at height {earliest_height}."
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Reads an update, or a proposal as a membership change without approvals.
fn read_change(path: &Path) -> Result<ValidatorChange> {
    let document: Value = read_json_document(path)?;
    if document.get("context").is_some() {
        bail!(
            "{} is a request or a descriptor; expected an update of `saltmarsh validator sign` or a proposal of `saltmarsh governance propose`",
            path.display()
        );
    }
    let change = if document["kind"] == "update" {
        serde_json::from_value(document)
    } else {
        serde_json::from_value(document)
            .map(|proposal| ValidatorChange::assemble_membership(proposal, Vec::new()))
    };
    change.with_context(|| format!("{} is neither an update nor a proposal", path.display()))
}

/// A validator set does not show the authority, so another proposal can have produced the same set.
async fn check_authority(client: &Client, change: &ValidatorChange, height: Height) -> Result<()> {
    if let ValidatorChange::Membership { proposal, .. } = change
        && let Some(expected) = &proposal.authority
    {
        client.raise_min_height(height);
        let actual = client.confirm_authority(None).await?;
        ensure!(
            actual.threshold == expected.threshold() && actual.keys == expected.keys(),
            "membership_revision {} ended at height {height}, and the authority is not the proposed one: another proposal executed, or the authority has changed since",
            proposal.membership_revision
        );
    }
    Ok(())
}

/// Returns the transition of `chain` whose validator set is the result of `change`.
fn find_transition<'a>(
    chain: &'a TransitionChain,
    change: &ValidatorChange,
) -> Option<&'a Transition> {
    chain.transitions().iter().rfind(|transition| {
        let header = &transition.finalization.header;
        let previous = chain
            .get_validator_set(header.epoch)
            .expect("a chain has the set of each of its epochs");
        let next = &transition.next_validators;
        match change {
            // The block may contain the updates of other validators too.
            ValidatorChange::Update { descriptor, .. } => previous.members().iter().any(|member| {
                let entry = descriptor
                    .fields
                    .clone()
                    .into_validator(member.id, header.height);
                descriptor.context
                    == DescriptorContext::for_update_in(previous, member, change.get_incarnation())
                    && next.find_member(member.id) == Some(&entry)
            }),
            ValidatorChange::Membership { proposal, .. } => proposal
                .preview_validator_set(previous, header.height)
                .is_ok_and(|result| result == *next),
        }
    })
}
