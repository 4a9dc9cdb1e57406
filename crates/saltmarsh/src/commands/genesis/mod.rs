//! `saltmarsh genesis`: the ceremony's two steps on public files. Neither uses a secret key.

mod assemble;
pub(super) mod usability;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_node::read_json;
use saltmarsh_types::{DescriptorContext, Genesis, NetworkId, ValidatorId};
use serde_json::Value;

use self::assemble::assemble_genesis;
use self::usability::check_usability;
use super::authority::print_authority;
use super::validator::descriptor::{describe_changes, read_descriptor};
use crate::output::{format_amount, format_timestamp, print_field};
use crate::output_file::write_json_output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Build the genesis. The result does not depend on the order of the descriptors
    Assemble {
        /// The network's name, time, currency, parameters, authority, participants and accounts
        #[arg(long, default_value = "network.toml", value_name = "FILE")]
        network: PathBuf,
        /// Every validator's file of `saltmarsh validator sign`
        #[arg(required = true)]
        descriptors: Vec<PathBuf>,
        #[arg(long, short, default_value = "genesis.json", value_name = "FILE")]
        output: PathBuf,
        /// Accept an authority that acts with one key alone
        #[arg(long)]
        allow_single_key_authority: bool,
    },
    /// Check a genesis that someone else assembled, and show its network ID
    Verify {
        genesis: PathBuf,
        /// Descriptors that must be in the genesis unchanged
        descriptors: Vec<PathBuf>,
        /// Require that this file and the descriptors assemble to exactly this genesis
        #[arg(long, value_name = "FILE", requires = "descriptors")]
        network: Option<PathBuf>,
        /// Require that the genesis has this hash
        #[arg(long, value_name = "HEXADECIMAL")]
        network_id: Option<NetworkId>,
    },
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Assemble {
            network,
            descriptors,
            output,
            allow_single_key_authority,
        } => {
            let genesis = assemble_genesis(&network, &descriptors)?;
            check_usability(&genesis)?;
            ensure!(
                genesis.fields().authority.threshold() > 1 || allow_single_key_authority,
                "one authority key alone would control all funds; give [authority] in {} a threshold of at least 2, or pass --allow-single-key-authority",
                network.display()
            );
            ensure!(
                !fs::exists(&output)?
                    || read_json(&output).is_ok_and(|existing: Genesis| existing == genesis),
                "{} exists and is not this genesis; delete it or choose another --output",
                output.display()
            );
            write_json_output(&output, &genesis)?;
            print_summary(&genesis)?;
            print_line!("Wrote {}", output.display())
        }
        Action::Verify {
            genesis: genesis_file,
            descriptors,
            network,
            network_id,
        } => {
            let genesis = read_json(&genesis_file)?;
            check_network_id(&genesis, network_id)?;
            check_usability(&genesis)?;
            let entries = descriptors
                .iter()
                .map(|path| find_descriptor_entry(&genesis, path))
                .collect::<Result<Vec<_>>>()?;
            if let Some(network_file) = network {
                let expected =
                    serde_json::to_value(assemble_genesis(&network_file, &descriptors)?)?;
                if let Some(field) = find_difference(&serde_json::to_value(&genesis)?, &expected) {
                    bail!(
                        "genesis{field} in {} differs from what {} and the descriptors define",
                        genesis_file.display(),
                        network_file.display()
                    );
                }
            }
            print_summary(&genesis)?;
            for (path, id) in descriptors.iter().zip(entries) {
                print_field(
                    &format!("validator {id}"),
                    format!("matches {}", path.display()),
                )?;
            }
            print_line!(
                "{} is valid. Compare its network ID with the other operators.",
                genesis_file.display()
            )
        }
    }
}

/// Fails if `expected`, the value of `--network-id`, is not the hash of `genesis`.
pub fn check_network_id(genesis: &Genesis, expected: Option<NetworkId>) -> Result<()> {
    let actual = *genesis.network_id();
    let expected = expected.unwrap_or(actual);
    ensure!(
        actual == expected,
        "the genesis has network ID {actual}, but --network-id is {expected}"
    );
    Ok(())
}

/// Returns the ID of the entry of `genesis` that equals the descriptor at `path`.
fn find_descriptor_entry(genesis: &Genesis, path: &Path) -> Result<ValidatorId> {
    let network_name = genesis.fields().network_name.clone();
    let fields = read_descriptor(
        path,
        &DescriptorContext::Genesis { network_name },
        genesis.fields().scheme,
    )?
    .fields;
    let path = path.display();
    let mut members = genesis.validator_set().members().iter();
    let member = members
        .find(|member| member.administration_key == fields.administration_key)
        .with_context(|| {
            format!("no validator of the genesis has the administration key of {path}")
        })?;
    if let Some((label, value)) = describe_changes(&member.clone().into(), Some(&fields)).first() {
        bail!(
            "the {label} of validator {} in the genesis is {value}, which differs from {path}",
            member.id
        );
    }
    // A later height would delay or prevent this validator's first key rotation.
    ensure!(
        member.changed_height.0 == 0,
        "the changed_height of validator {} in the genesis is {}; expected 0",
        member.id,
        member.changed_height
    );
    Ok(member.id)
}

/// Returns the path of the first value that differs, other than the derived `network_id`.
fn find_difference(actual: &Value, expected: &Value) -> Option<String> {
    match (actual, expected) {
        (Value::Object(fields), _) => fields
            .iter()
            .filter(|(name, _)| *name != "network_id")
            .find_map(|(name, value)| {
                Some(format!(
                    ".{name}{}",
                    find_difference(value, &expected[name])?
                ))
            }),
        (Value::Array(items), Value::Array(expected_items))
            if items.len() == expected_items.len() =>
        {
            items.iter().enumerate().find_map(|(index, item)| {
                Some(format!(
                    "[{index}]{}",
                    find_difference(item, &expected[index])?
                ))
            })
        }
        _ => (actual != expected).then(String::new),
    }
}

fn print_summary(genesis: &Genesis) -> Result<()> {
    let (fields, validators) = (genesis.fields(), genesis.validator_set());
    let (mut account_count, mut supply) = (0, 0);
    for range in &fields.accounts {
        account_count += range.account_count;
        supply += u128::from(range.account_count) * u128::from(range.initial_balance);
    }
    print_field("network ID", genesis.network_id())?;
    print_field("network name", &fields.network_name)?;
    print_field("timestamp", format_timestamp(fields.timestamp_ms))?;
    print_field(
        "validators",
        format!(
            "{} with {} votes, quorum {}",
            validators.validator_count(),
            validators.scheme(),
            validators.quorum()
        ),
    )?;
    print_authority(&fields.authority)?;
    print_field("participants", fields.participants.len())?;
    print_field("accounts", account_count)?;
    print_field("supply", format_amount(genesis, supply))?;
    print_field("parameters", serde_json::to_string(&fields.parameters)?)
}
