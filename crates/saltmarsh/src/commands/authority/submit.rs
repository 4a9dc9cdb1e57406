//! `saltmarsh authority submit`. The ledger executes a proposal once, so repeating it is safe.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::{AuthorityResponse, Execution};
use saltmarsh_client::{Client, ClientError, SubmitError};
use saltmarsh_types::{Authority, Batch, BatchId, BatchKey, Digest, ParticipantId};
use serde_json::json;

use super::proposal::{Proposal, ProposedAction};
use super::repetition::find_equal_transfer;
use crate::commands::export::fetch_approval_incarnation;
use crate::commands::governance::read_approvals;
use crate::connection::ConnectionArguments;
use crate::exit::UnknownExecution;
use crate::output::OutputArguments;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The file of `saltmarsh authority propose`
    proposal: PathBuf,
    /// The files of `saltmarsh authority approve`
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    /// Submit although pruned blocks, or those in an unavailable archive, may have a transfer with the same reference
    #[arg(long)]
    accept_pruned_history: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn submit_proposal(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let proposal = Proposal::read_file(&arguments.proposal, client.genesis())?;
    let digest = proposal.compute_digest();
    let current = client.get_authority(None).await.context(UnknownExecution)?;
    let executed_id = match find_earlier_execution(&client, &proposal, &arguments).await? {
        Some(id) => id,
        None => {
            let batch = build_batch(&client, &proposal, &arguments.approvals, current).await?;
            tokio::select! {
                id = wait_for_invalidation(&client, &proposal, batch.key().id) => id?,
                result = client.submit_batch(&batch) => match result {
                    Ok(execution) => {
                        return report_execution(&arguments, batch.key(), &execution, false);
                    }
                    Err(error) => {
                        // A concurrent submission makes this batch invalid.
                        let executed_id = match find_executed_id(&client, digest).await {
                            Ok(executed_id) => executed_id.ok_or_else(|| error.into()),
                            Err(cause) => Err(mark_unresolved(cause, batch.key().id)),
                        };
                        executed_id.context(
                            "the proposal is not confirmed; submitting the same files again is safe, and a new proposal is not",
                        )?
                    }
                },
            }
        }
    };
    let (key, execution) = verify_execution(&client, &proposal, executed_id).await?;
    report_execution(&arguments, key, &execution, true)
}

/// Returns the batch that executed `proposal`, or fails if another one executed an equal transfer.
async fn find_earlier_execution(
    client: &Client,
    proposal: &Proposal,
    arguments: &Arguments,
) -> Result<Option<BatchId>> {
    let digest = proposal.compute_digest();
    let executed_id = find_executed_id(client, digest).await?;
    let (None, &ProposedAction::Transfer(transfer)) = (executed_id, &proposal.action) else {
        return Ok(executed_id);
    };
    let search = find_equal_transfer(client, transfer.into(), arguments.accept_pruned_history);
    let Some(entry) = search.await? else {
        return Ok(None);
    };
    // It may be a concurrent submission of this proposal.
    match find_executed_id(client, digest).await? {
        Some(id) => Ok(Some(id)),
        None => bail!(
            "batch {} of the authority settled a transfer with this reference, account and amount at height {}; a further one needs a new --reference",
            entry.batch_id,
            entry.cursor.height
        ),
    }
}

/// Gives a failed read the exit code of an unknown outcome of batch `id`.
fn mark_unresolved(error: anyhow::Error, id: BatchId) -> anyhow::Error {
    let Some(cause) = error.downcast_ref::<ClientError>().cloned() else {
        return error;
    };
    let key = BatchKey {
        id,
        participant: ParticipantId::AUTHORITY,
    };
    SubmitError::Unresolved { key, cause }.into()
}

/// Returns the batch that executed the proposal with `digest`. A proof does not distinguish
/// proposals with equal content, so `confirmation_count` validators must name that batch.
async fn find_executed_id(client: &Client, digest: Digest) -> Result<Option<BatchId>> {
    let response = client
        .get_authority(Some(digest))
        .await
        .context(UnknownExecution)?;
    let Some(claimed_id) = response.proposal_batch_id else {
        return Ok(None);
    };
    let confirmed = confirm_claim(client, digest, &response)
        .await
        .map_err(|error| mark_unresolved(error, claimed_id))
        .context("cannot confirm a validator's claim that the proposal has executed")?;
    Ok(confirmed.proposal_batch_id)
}

/// Returns the answer of `confirmation_count` validators that have reached the height of `claim`.
async fn confirm_claim(
    client: &Client,
    digest: Digest,
    claim: &AuthorityResponse,
) -> Result<AuthorityResponse> {
    client.raise_min_height(claim.finalized_height);
    Ok(client.confirm_authority(Some(digest)).await?)
}

/// Waits until batch `own_id` is invalid. Returns the batch of a concurrent submission that executed
/// `proposal`, or fails if a replacement of the authority cancelled it.
async fn wait_for_invalidation(
    client: &Client,
    proposal: &Proposal,
    own_id: BatchId,
) -> Result<BatchId> {
    let digest = proposal.compute_digest();
    let has_changed = |response: &AuthorityResponse| {
        response.proposal_batch_id.is_some()
            || response.authority_revision > proposal.context.authority_revision
    };
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Ok(claim) = client.get_authority(Some(digest)).await
            && has_changed(&claim)
            && let Ok(confirmed) = confirm_claim(client, digest, &claim).await
            && has_changed(&confirmed)
        {
            match confirmed.proposal_batch_id {
                Some(id) if id == own_id => {}
                Some(id) => return Ok(id),
                None => check_revision(proposal, &confirmed)?,
            }
        }
    }
}

fn check_revision(proposal: &Proposal, current: &AuthorityResponse) -> Result<()> {
    ensure!(
        proposal.context.authority_revision == current.authority_revision,
        "the proposal is for authority_revision {}; the current one is {}. Check its effect before you propose it again",
        proposal.context.authority_revision,
        current.authority_revision
    );
    Ok(())
}

async fn build_batch(
    client: &Client,
    proposal: &Proposal,
    approval_files: &[PathBuf],
    current: AuthorityResponse,
) -> Result<Batch> {
    let (context, content, digest) = (
        proposal.context,
        proposal.build_content(),
        proposal.compute_digest(),
    );
    let id = client.generate_batch_id().await?;
    ensure!(
        id.timestamp_ms() <= context.valid_until_ms,
        "the proposal has expired. It may have executed earlier, so check its effect before you propose it again"
    );
    check_revision(proposal, &current)?;
    context
        .check_incarnation(fetch_approval_incarnation(client).await?)
        .context("the proposal was not submitted")?;
    let authority = Authority::new(current.threshold, current.keys)?;
    let approvals = read_approvals(approval_files, |approval| {
        Ok(authority.verify_approval(approval, &digest)?)
    })?;
    let batch = Batch::assemble_approved(id, context, &content, approvals)?;
    let authorization = batch
        .authorization()
        .expect("the batch was assembled from approvals");
    authority.verify_authorization(authorization, &content)?;
    Ok(batch)
}

/// Returns the proven execution of batch `id`, which validators have named for `proposal`.
async fn verify_execution(
    client: &Client,
    proposal: &Proposal,
    id: BatchId,
) -> Result<(BatchKey, Execution)> {
    let key = BatchKey {
        id,
        participant: ParticipantId::AUTHORITY,
    };
    let execution = client.wait_for_batch(key).await?;
    let expected = Batch::assemble(key, &proposal.build_content(), |_| Default::default())?;
    ensure!(
        execution.digest == expected.digest(),
        "validators named batch {id} for the proposal, but it has other content"
    );
    Ok((key, execution))
}

fn report_execution(
    arguments: &Arguments,
    key: BatchKey,
    execution: &Execution,
    was_final: bool,
) -> Result<()> {
    let (outcome, height) = (execution.outcomes[0], execution.height);
    if !outcome.is_settled() {
        return Err(SubmitError::OperationRejected { key, outcome }.into());
    }
    let report = json!({ "batch_id": key.id, "height": height, "was_final": was_final });
    arguments.output.print_settlement(&report, || {
        let status = if was_final {
            "had already settled"
        } else {
            "settled"
        };
        print_line!(
            "The proposal {status} at height {height}, in batch {} of the authority",
            key.id
        )
    })
}
