//! Proposals that change the protocol version or the parameters.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltmarsh_client::Client;
use saltmarsh_node::read_json;
use saltmarsh_types::{
    ExportedValidatorSet, Genesis, MAX_ACCOUNTS, Parameters, Profile, Protocol, ProtocolVersion,
    ValidatorSet,
};
use serde_json::Value;

#[derive(clap::Args)]
pub struct CurrentSetArguments {
    /// The current set, from your own `saltmarsh export validators`
    #[arg(long, default_value = "validators.json", value_name = "FILE")]
    validators: PathBuf,
    /// Read only to leave protocol version 1, whose parameters are in the genesis
    #[arg(long, default_value = "genesis.json", value_name = "FILE")]
    genesis: PathBuf,
}

impl CurrentSetArguments {
    /// Reads the set, with the right parameters if `needs_parameters`.
    pub fn read_set(&self, needs_parameters: bool) -> Result<ExportedValidatorSet> {
        let exported: ExportedValidatorSet = read_json(&self.validators)?;
        let current = exported.validators.clone();
        if !needs_parameters || current.protocol_version() != ProtocolVersion::V1 {
            return Ok(exported);
        }
        let genesis: Genesis = read_json(&self.genesis)
            .context("a version 1 set takes its parameters from --genesis")?;
        ensure!(
            genesis.network_id() == current.network_id(),
            "{} and {} belong to different networks",
            self.genesis.display(),
            self.validators.display()
        );
        Ok(ExportedValidatorSet {
            validators: current.inherit_parameters(genesis.validator_set()),
            ..exported
        })
    }
}

#[derive(clap::Args)]
pub struct ProtocolArguments {
    /// The new protocol version. Every validator needs a release that supports it. It also raises a term_duration_ms of 4000 to 60000
    #[arg(long, value_name = "VERSION", group = "change")]
    protocol_version: Option<u16>,
    /// Set the parameters of a profile: `high-throughput`. --parameter overrides them
    #[arg(long, value_name = "NAME", group = "change")]
    profile: Option<Profile>,
    /// New parameter values, such as block_interval_ms=50. The others keep their values
    #[arg(long, num_args = 1.., value_name = "NAME=VALUE", value_parser = parse_assignment, group = "change")]
    parameter: Vec<(String, u64)>,
}

fn parse_assignment(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    let value = value
        .trim()
        .parse()
        .context("VALUE must be an integer without separators or a unit")?;
    Ok((name.trim().to_owned(), value))
}

impl ProtocolArguments {
    pub fn has_change(&self) -> bool {
        self.protocol_version.is_some() || self.profile.is_some() || !self.parameter.is_empty()
    }

    pub fn build_protocol(&self, current: &ValidatorSet) -> Result<Option<Protocol>> {
        if !self.has_change() {
            return Ok(None);
        }
        let version = self
            .protocol_version
            .map_or(current.protocol_version(), ProtocolVersion);
        ensure!(
            version != ProtocolVersion::V1 || current.protocol_version() != ProtocolVersion::V1,
            "protocol version 1 has fixed parameters; add --protocol-version {}",
            ProtocolVersion::LATEST
        );
        let mut parameters = get_effective_parameters(current)
            .apply_profile(self.profile, current.protocol_version());
        if version > current.protocol_version()
            && parameters.term_duration_ms == Parameters::default().term_duration_ms
        {
            parameters.term_duration_ms = Parameters::for_new_network().term_duration_ms;
        }
        let mut table = serde_json::to_value(parameters)?;
        for (index, (name, value)) in self.parameter.iter().enumerate() {
            let is_repeated = self.parameter[..index]
                .iter()
                .any(|(earlier, _)| earlier == name);
            ensure!(!is_repeated, "--parameter sets {name} more than once");
            table[name] = Value::from(*value);
        }
        let parameters = serde_json::from_value(table).context("--parameter is invalid")?;
        Ok(Some(Protocol {
            version,
            parameters,
        }))
    }
}

/// Returns the parameters that apply to `set`. Version 1 ignores its `max_accounts`.
fn get_effective_parameters(set: &ValidatorSet) -> Parameters {
    let mut parameters = *set.parameters();
    if set.protocol_version() == ProtocolVersion::V1 {
        parameters.max_accounts = MAX_ACCOUNTS as u64;
    }
    parameters
}

/// Fails if `next` lowers `max_accounts` below the number of accounts.
pub async fn check_account_limit(
    client: &Client,
    current: &ValidatorSet,
    next: &ValidatorSet,
) -> Result<()> {
    let max_accounts = get_effective_parameters(next).max_accounts;
    if max_accounts < get_effective_parameters(current).max_accounts {
        let account_count = client.get_supply().await?.account_count;
        ensure!(
            max_accounts >= account_count.into(),
            "the change was not submitted, because max_accounts {max_accounts} is below the {account_count} existing accounts, so no account could be opened"
        );
    }
    Ok(())
}

/// Fails if `next` lowers `view_timeout_ms` below the median time in which recent blocks became final.
pub async fn check_measured_latency(
    client: &Client,
    current: &ValidatorSet,
    next: &ValidatorSet,
) -> Result<()> {
    let timeout_ms = next.parameters().view_timeout_ms;
    if timeout_ms >= current.parameters().view_timeout_ms {
        return Ok(());
    }
    let blocks = client.list_recent_blocks().await?.blocks.into_iter();
    let mut latencies_ms: Vec<_> = blocks
        .filter(|block| !block.is_catch_up)
        .map(|block| block.finalized_at_ms.saturating_sub(block.timestamp_ms))
        .collect();
    latencies_ms.sort_unstable();
    let median_ms = *latencies_ms.get(latencies_ms.len() / 2).unwrap_or(&0);
    ensure!(
        timeout_ms >= median_ms,
        "the change was not submitted, because view_timeout_ms {timeout_ms} is below the median {median_ms} ms in which recent blocks became final, so honest leaders would time out. Choose a higher value, or pass --allow-stall"
    );
    Ok(())
}

/// Prints the version and each parameter that differs between the two sets.
pub fn print_protocol_changes(current: &ValidatorSet, next: &ValidatorSet) -> Result<()> {
    let [before, after] = [current, next].map(|set| {
        let version = ("protocol_version", u64::from(set.protocol_version().0));
        std::iter::once(version).chain(get_effective_parameters(set).list_values())
    });
    for ((name, old), (_, new)) in before.zip(after).filter(|(old, new)| old != new) {
        print_line!("CHANGE {name} from {old} to {new}\n")?;
    }
    Ok(())
}
