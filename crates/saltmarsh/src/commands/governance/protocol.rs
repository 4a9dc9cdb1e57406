//! Proposals that change the protocol version or the parameters.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltmarsh_node::read_json;
use saltmarsh_types::{Genesis, Protocol, ProtocolVersion, ValidatorSet};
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
    pub fn read_set(&self, needs_parameters: bool) -> Result<ValidatorSet> {
        let current: ValidatorSet = read_json(&self.validators)?;
        if !needs_parameters || current.protocol_version() != ProtocolVersion::V1 {
            return Ok(current);
        }
        let genesis: Genesis = read_json(&self.genesis)
            .context("a version 1 set takes its parameters from --genesis")?;
        ensure!(
            genesis.network_id() == current.network_id(),
            "{} and {} belong to different networks",
            self.genesis.display(),
            self.validators.display()
        );
        Ok(current.inherit_parameters(genesis.validator_set()))
    }
}

#[derive(clap::Args)]
pub struct ProtocolArguments {
    /// The new protocol version. Every validator needs a release that supports it
    #[arg(long, value_name = "VERSION", group = "change")]
    protocol_version: Option<u16>,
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
        self.protocol_version.is_some() || !self.parameter.is_empty()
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
        let mut table = serde_json::to_value(current.parameters())?;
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

/// Prints the version and each parameter that differs between the two sets.
pub fn print_protocol_changes(current: &ValidatorSet, next: &ValidatorSet) -> Result<()> {
    let [before, after] = [current, next].map(|set| {
        let version = ("protocol_version", u64::from(set.protocol_version().0));
        std::iter::once(version).chain(set.parameters().list_values())
    });
    for ((name, old), (_, new)) in before.zip(after).filter(|(old, new)| old != new) {
        print_line!("CHANGE {name} from {old} to {new}\n")?;
    }
    Ok(())
}
