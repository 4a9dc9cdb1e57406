//! `saltmarsh status`: what one validator, or each of them, reports about itself.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, select_ok};
use saltmarsh_api::{ParticipationResponse, Readiness, StatusResponse};
use saltmarsh_client::{Client, ClientError};
use saltmarsh_types::{Epoch, NetworkId, Validator, ValidatorId};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_timestamp, print_field};

/// The JSON output has all that the validator reports.
const MAX_PRINTED_FAILED_TERMS: usize = 5;
/// How long the validators get to confirm the current set, before the set of any one is shown.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);
const READINESS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// Show one line per member of the validator set, and fail unless all are ready
    #[arg(long, conflicts_with_all = ["validator", "min_height"])]
    all: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    if arguments.all {
        return print_all_validators(&client, &arguments).await;
    }
    let first_status = match arguments.connection.validator {
        Some(validator) => read_status(&client, &arguments.connection, validator).await?,
        None => client.get_status().await?,
    };
    let (status, participation) = match add_participation(&client, first_status).await {
        Err(error) if arguments.connection.validator.is_none() => {
            read_any_validator(&client).await.ok_or(error)?
        }
        result => result?,
    };
    let mut report = json!(status);
    report["validators"] = json!(participation.validators);
    report["failed_terms"] = json!(participation.failed_terms);
    arguments.output.print_result(&report, || {
        print_field(
            if status.follower.is_some() {
                "follower"
            } else {
                "validator"
            },
            format!("{} (version {})", status.validator, status.software_version),
        )?;
        print_field("readiness", format_readiness(&status))?;
        if let Some(follower) = &status.follower {
            print_field("lag", format!("{} ms", follower.lag_ms))?;
            print_field("source", follower.source.as_deref().unwrap_or("none"))?;
        }
        print_field("finalized height", status.finalized_height)?;
        print_field("finalized digest", status.finalized_digest)?;
        print_field(
            "finalized at",
            format_timestamp(status.finalized_timestamp_ms),
        )?;
        print_field("epoch", status.epoch)?;
        print_field("view", status.view)?;
        print_leadership(&participation)?;
        print_field("validators", status.validator_count)?;
        print_field("connected peers", status.connected_peers.len())?;
        let members = participation.validators.iter();
        let absent_names: Vec<_> = members
            .filter(|member| !member.is_voting)
            .map(|member| member.name.as_str())
            .collect();
        if !absent_names.is_empty() && status.follower.is_none() {
            print_field("not voting", absent_names.join(", "))?;
        }
        print_field("pending transfers", status.pending_transfer_count)?;
        print_field("history from", status.first_available_height)?;
        if let Some(progress) = status.catch_up {
            print_field("catching up to", progress.target_height)?;
            print_field(
                "snapshot chunks",
                format!(
                    "{} of {}",
                    progress.downloaded_chunk_count, progress.total_chunk_count
                ),
            )?;
        }
        print_field("network ID", status.network_id)
    })
}

/// A participant's token is not sent while too few validators confirm the address, as in an outage.
/// The error then includes the public readiness.
async fn read_status(
    client: &Client,
    connection: &ConnectionArguments,
    validator: ValidatorId,
) -> Result<StatusResponse> {
    let error = match client.pin_validator(validator).get_status().await {
        Ok(status) => return Ok(status),
        Err(error) => error,
    };
    if error.code().is_none()
        && let Some(member) = client.validator_set().find_member(validator)
        && let Ok(public_client) = connection.build_candidate_client(member)
        && let Ok(Ok(health)) = timeout(READINESS_TIMEOUT, public_client.get_health()).await
        && health.readiness != Readiness::Ready
    {
        let height = (health.finalized_height).map(|height| format!(" at height {height}"));
        let reason = health.reason.map(|reason| format!(" ({reason})"));
        let [height, reason] = [height, reason].map(Option::unwrap_or_default);
        let summary = format!(
            "validator {validator} is {}{height}{reason}",
            health.readiness
        );
        return Err(error).context(format!("{summary}, by its public readiness"));
    }
    Err(error.into())
}

fn print_leadership(participation: &ParticipationResponse) -> Result<()> {
    let Some(term) = participation.term else {
        return Ok(());
    };
    print_field("term", term)?;
    let mut members = participation.validators.iter();
    match members.find(|member| Some(member.id) == participation.leader) {
        Some(leader) => print_field("leader", format!("{} ({})", leader.id, leader.name))?,
        None => print_field("leader", "not known yet")?,
    }
    for failed in participation
        .failed_terms
        .iter()
        .take(MAX_PRINTED_FAILED_TERMS)
    {
        let time = format_timestamp(failed.ended_at_ms);
        print_field("failed term", format!("{time}: {}", failed.description))?;
    }
    Ok(())
}

async fn add_participation(
    client: &Client,
    status: StatusResponse,
) -> Result<(StatusResponse, ParticipationResponse)> {
    // A follower's ID is not the one that the configuration gives it.
    let client = match status.follower {
        Some(_) => client.clone(),
        None => client.pin_validator(status.validator),
    };
    Ok((status, client.get_participation().await?))
}

/// Returns the reports of the first validator that supplies both.
async fn read_any_validator(client: &Client) -> Option<(StatusResponse, ParticipationResponse)> {
    let read_validator = async |validator| {
        let client = client.pin_validator(validator);
        add_participation(&client, client.get_status().await?).await
    };
    let validators = client.list_validators().into_iter();
    let reads = validators.map(|validator| Box::pin(read_validator(validator)));
    Some(select_ok(reads).await.ok()?.0)
}

fn format_readiness(status: &StatusResponse) -> String {
    let voting = if status.is_voting {
        "voting"
    } else {
        "not voting"
    };
    let reason = status
        .reason
        .as_ref()
        .map(|reason| format!(": {reason}"))
        .unwrap_or_default();
    format!("{}, {voting}{reason}", status.readiness)
}

/// What one member reports about itself.
struct MemberReport {
    readiness: Readiness,
    epoch: Option<Epoch>,
    summary: String,
    json: Value,
}

/// Reads the status of `member`, or only its public readiness if `client` has no endpoint for it.
async fn check_member(
    client: &Client,
    connection: &ConnectionArguments,
    member: &Validator,
) -> Result<MemberReport> {
    let check_identity = |network_id: NetworkId, validator: ValidatorId| {
        ensure!(
            (&network_id, validator) == (client.genesis().network_id(), member.id),
            "its URL answers as validator {validator} of network {network_id}"
        );
        Ok(())
    };
    if !client.list_validators().contains(&member.id) {
        let client = connection.build_candidate_client(member)?;
        let (identity, health) = tokio::try_join!(client.get_identity(), client.get_health())
            .with_context(|| format!("no endpoint is configured, and {} failed", member.api_url))?;
        check_identity(identity.network_id, identity.validator)?;
        let mut json = json!(health);
        json["validator"] = json!(member.id);
        let reason = health.reason.map(|reason| format!(": {reason}"));
        return Ok(MemberReport {
            readiness: health.readiness,
            epoch: None,
            summary: format!(
                "{}{} (no endpoint is configured for details)",
                health.readiness,
                reason.unwrap_or_default()
            ),
            json,
        });
    }
    let status = read_status(client, connection, member.id).await?;
    check_identity(status.network_id, status.validator)?;
    let leader = status.leader.map(|leader| format!("leader {leader}, "));
    Ok(MemberReport {
        readiness: status.readiness,
        epoch: Some(status.epoch),
        summary: format!(
            "height {}, view {}, {}{} peers, {}",
            status.finalized_height,
            status.view,
            leader.unwrap_or_default(),
            status.connected_peers.len(),
            format_readiness(&status)
        ),
        json: json!(status),
    })
}

/// Follows the transitions. In an outage, too few validators confirm them, so it takes those of one.
async fn sync_validator_set(client: &Client) -> Result<(), ClientError> {
    let sync_with_validator = async |validator| {
        tokio::time::sleep(SYNC_TIMEOUT).await;
        client.pin_validator(validator).sync_transitions().await
    };
    let validators = client.list_validators().into_iter();
    let attempts = validators.map(|validator| Box::pin(sync_with_validator(validator)));
    tokio::select! {
        result = client.sync_transitions() => result.map(drop),
        Ok(_) = select_ok(attempts) => Ok(()),
    }
}

/// Succeeds only if every member of the current set has answered that it is ready.
async fn print_all_validators(client: &Client, arguments: &Arguments) -> Result<()> {
    let sync_result = sync_validator_set(client).await;
    let validator_set = client.validator_set();
    let checks = validator_set.members().iter().map(async |member| {
        (
            member.id,
            check_member(client, &arguments.connection, member).await,
        )
    });
    let mut results = join_all(checks).await;
    results.sort_by_key(|(validator, _)| *validator);
    let reports = Vec::from_iter(results.iter().map(|(validator, result)| match result {
        Ok(report) => report.json.clone(),
        Err(error) => json!({ "validator": validator, "error": format!("{error:#}") }),
    }));
    arguments.output.print_result(&reports, || {
        results.iter().try_for_each(|(validator, result)| {
            let summary = match result {
                Ok(report) => report.summary.clone(),
                Err(error) => format!("no status ({error:#})"),
            };
            print_field(&format!("validator {validator}"), summary)
        })
    })?;
    let reports = results
        .iter()
        .filter_map(|(_, result)| result.as_ref().ok());
    let max_epoch = reports.clone().filter_map(|report| report.epoch).max();
    let ready_count = reports
        .filter(|report| report.readiness == Readiness::Ready)
        .count();
    let summary = format!("{ready_count} of {} validators are ready", results.len());
    // A token with the scope `metrics` cannot read transitions, but a status names its epoch.
    if max_epoch != Some(validator_set.epoch()) {
        sync_result.with_context(|| format!("{summary}, and the validator set may be outdated"))?;
    }
    ensure!(ready_count == results.len(), summary);
    Ok(())
}
