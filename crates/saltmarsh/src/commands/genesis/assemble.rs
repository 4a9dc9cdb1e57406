//! Builds a genesis from the network file and signed descriptors. The result depends on neither
//! the clock, the descriptors' order and paths, nor their signature bytes.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::read_participant_toml;
use saltmarsh_crypto::Scheme;
use saltmarsh_types::{
    AccountRange, DescriptorContext, Genesis, GenesisFields, Height, Parameters, Participant,
    ParticipantId, Profile, ProtocolVersion, Validator, ValidatorId, json,
};
use serde::Deserialize;

use crate::commands::authority::read_authority;
use crate::commands::validator::descriptor::{UsedValues, parse_name, read_descriptor};
use crate::keys::read_public_key;
use crate::parsers::parse_time_ms;

/// The network file. Relative paths start at its directory.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile {
    network_name: String,
    /// A TOML date or time, or a string with one.
    timestamp: toml::Value,
    currency: String,
    currency_scale: u8,
    #[serde(default = "Scheme::falcon512", with = "json::scheme")]
    scheme: Scheme,
    authority: Option<AuthorityEntry>,
    /// Abbreviates an `authority` with one key.
    authority_public_key_file: Option<PathBuf>,
    profile: Option<Profile>,
    /// Overrides of the values of `profile`.
    #[serde(default)]
    parameters: toml::Table,
    #[serde(default)]
    participants: Vec<ParticipantEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AuthorityEntry {
    threshold: u8,
    public_key_files: Vec<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ParticipantEntry {
    name: String,
    public_key_file: PathBuf,
    #[serde(default)]
    accounts: Vec<AccountsEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountsEntry {
    account_count: u32,
    /// Minor units in each account.
    initial_balance: u64,
}

impl NetworkFile {
    /// Gives each omitted parameter the value of the profile, or else that for a new network.
    fn resolve_parameters(&self) -> Result<Parameters> {
        let parameters =
            Parameters::for_new_network().apply_profile(self.profile, ProtocolVersion::LATEST);
        let mut table = toml::Table::try_from(parameters)?;
        table.extend(self.parameters.clone());
        table.try_into().context("[parameters] is invalid")
    }
}

pub fn assemble_genesis(network_file: &Path, descriptor_files: &[PathBuf]) -> Result<Genesis> {
    let network: NetworkFile = read_participant_toml(network_file)?;
    let validators = read_validators(&network, descriptor_files)?;
    let base_directory = network_file.parent().unwrap_or(Path::new(""));
    build_genesis(network, base_directory, validators)
        .with_context(|| format!("cannot assemble the genesis of {}", network_file.display()))
}

/// Returns the validators, numbered in the byte order of their names.
fn read_validators(network: &NetworkFile, descriptor_files: &[PathBuf]) -> Result<Vec<Validator>> {
    let context = DescriptorContext::Genesis {
        network_name: network.network_name.clone(),
    };
    let mut used_values = UsedValues::default();
    let mut read_fields = |path: &PathBuf| -> Result<_> {
        let fields = read_descriptor(path, &context, network.scheme)?.fields;
        used_values.insert_entry(path.display(), &fields)?;
        Ok(fields)
    };
    // One run reports every invalid file.
    let (mut entries, mut errors) = (Vec::new(), Vec::new());
    for path in descriptor_files {
        match read_fields(path) {
            Ok(fields) => entries.push(fields),
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    entries.sort_by(|left, right| left.name.cmp(&right.name));
    Ok((0..)
        .zip(entries)
        .map(|(id, fields)| fields.into_validator(ValidatorId(id), Height(0)))
        .collect())
}

fn build_genesis(
    network: NetworkFile,
    base_directory: &Path,
    validators: Vec<Validator>,
) -> Result<Genesis> {
    let parameters = network.resolve_parameters()?;
    let timestamp = match network.timestamp {
        toml::Value::String(text) => text,
        toml::Value::Datetime(time) => time.to_string(),
        value => value.to_string(),
    };
    let (threshold, key_files) = match (network.authority, network.authority_public_key_file) {
        (Some(entry), None) => (entry.threshold, entry.public_key_files),
        (None, Some(key_file)) => (1, vec![key_file]),
        _ => bail!(
            "expected either [authority] with threshold and public_key_files, or authority_public_key_file"
        ),
    };
    let key_files = Vec::from_iter(key_files.iter().map(|path| base_directory.join(path)));
    let authority = read_authority(threshold, &key_files)?;
    let mut key_owners: HashMap<_, _> = authority
        .keys()
        .iter()
        .map(|key| (key.as_bytes().to_vec(), "the authority".to_owned()))
        .collect();
    let (mut participants, mut accounts) = (Vec::new(), Vec::new());
    for (owner, entry) in (0..).map(ParticipantId).zip(network.participants) {
        let name = parse_name(&entry.name)
            .with_context(|| format!("the name of participant {owner} is {:?}", entry.name))?;
        let key_file = base_directory.join(&entry.public_key_file);
        let public_key = read_public_key(&key_file)?;
        if let Some(other) = key_owners.insert(
            public_key.as_bytes().to_vec(),
            format!("participant {name:?}"),
        ) {
            bail!(
                "the key of participant {name:?} in {} is also that of {other}",
                key_file.display()
            );
        }
        participants.push(Participant { name, public_key });
        accounts.extend(entry.accounts.iter().map(|range| AccountRange {
            owner,
            account_count: range.account_count,
            initial_balance: range.initial_balance,
        }));
    }
    Ok(Genesis::new(GenesisFields {
        network_name: network.network_name,
        timestamp_ms: parse_time_ms(&timestamp)
            .with_context(|| format!("timestamp is {timestamp}"))?,
        currency: parse_name(&network.currency)
            .with_context(|| format!("currency is {:?}", network.currency))?,
        currency_scale: network.currency_scale,
        protocol_version: ProtocolVersion::LATEST,
        parameters,
        authority,
        scheme: network.scheme,
        validators,
        participants,
        accounts,
    })?)
}
