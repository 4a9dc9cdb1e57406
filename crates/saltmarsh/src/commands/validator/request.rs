//! `saltmarsh validator request`: a descriptor that lacks only the administration signature.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use saltmarsh_crypto::{PublicKey, Scheme};
use saltmarsh_node::{KeyDirectory, NodeKeys, read_json};
use saltmarsh_types::json::parse_scheme;
use saltmarsh_types::{
    DescriptorContext, DescriptorFields, ExportedValidatorSet, GovernanceError, Validator,
    ValidatorDescriptor, ValidatorId,
};

use super::descriptor::{parse_api_url, parse_name, parse_peer_address, print_changes};
use super::{find_own_entry, pending_replacement};
use crate::keys::read_public_key;
use crate::output::print_field;
use crate::output_file::{check_json_output, write_json_output};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    purpose: Purpose,
    /// The request file to write
    #[arg(
        long,
        short,
        global = true,
        default_value = "request.json",
        value_name = "FILE"
    )]
    output: PathBuf,
}

#[derive(clap::Subcommand)]
enum Purpose {
    /// Be a member of a new network's genesis
    Genesis {
        #[arg(long, value_parser = parse_name, value_name = "NAME")]
        network_name: String,
        #[command(flatten)]
        entry: NewEntry,
    },
    /// Be added to a running network by a membership change
    Join {
        /// The current set, from `saltmarsh export validators`
        #[arg(long, default_value = "validators.json", value_name = "FILE")]
        validators: PathBuf,
        #[command(flatten)]
        entry: NewEntry,
    },
    /// Change this validator's keys or addresses, which needs no approvals
    Update(EntryChange),
    /// Be replaced by a membership change: for a new scheme or name, or a lost administration key
    Replace {
        /// Generate a voting key of this scheme, to which the network will migrate
        #[arg(long, value_parser = parse_scheme, group = "change")]
        scheme: Option<Scheme>,
        /// The new name
        #[arg(long, value_parser = parse_name, group = "change")]
        name: Option<String>,
        #[command(flatten)]
        change: EntryChange,
    },
}

#[derive(clap::Args)]
struct NewEntry {
    /// The operator's name, unique in the network
    #[arg(long, value_parser = parse_name)]
    name: String,
    /// The FILE.pub of `saltmarsh key generate`
    #[arg(long, value_name = "FILE")]
    administration_public_key: PathBuf,
    /// The address that other validators dial
    #[arg(long, value_parser = parse_peer_address, value_name = "HOST:PORT")]
    peer_address: String,
    /// The base URL that clients use
    #[arg(long, value_parser = parse_api_url, value_name = "URL")]
    api_url: String,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
struct EntryChange {
    /// The current set, from `saltmarsh export validators`
    #[arg(long, default_value = "validators.json", value_name = "FILE")]
    validators: PathBuf,
    /// The validator to change [default: the one whose voting key is in the key directory]
    #[arg(long)]
    id: Option<ValidatorId>,
    /// Generate the next voting and transport keys in the key directory
    #[arg(long, group = "change")]
    new_keys: bool,
    /// The FILE.pub of a new administration key
    #[arg(long, value_name = "FILE", group = "change")]
    administration_public_key: Option<PathBuf>,
    /// The new address that other validators dial
    #[arg(long, value_parser = parse_peer_address, value_name = "HOST:PORT", group = "change")]
    peer_address: Option<String>,
    /// The new base URL that clients use
    #[arg(long, value_parser = parse_api_url, value_name = "URL", group = "change")]
    api_url: Option<String>,
}

impl NewEntry {
    fn sign_request(
        self,
        context: DescriptorContext,
        directory: &KeyDirectory,
    ) -> Result<ValidatorDescriptor> {
        let keys = directory.read_latest_keys()?;
        let fields = DescriptorFields {
            name: self.name,
            administration_key: read_public_key(&self.administration_public_key)?,
            voting_key: keys.voting_key.public_key().clone(),
            transport_key: encode_transport_key(&keys),
            peer_address: self.peer_address,
            api_url: self.api_url,
        };
        Ok(ValidatorDescriptor::sign_request(
            context,
            fields,
            &keys.voting_key,
            &keys.transport_key,
        ))
    }
}

impl EntryChange {
    fn sign_request(
        self,
        build_context: fn(&ExportedValidatorSet, &Validator, &PublicKey) -> DescriptorContext,
        new_scheme: Option<Scheme>,
        new_name: Option<String>,
        directory: &KeyDirectory,
    ) -> Result<ValidatorDescriptor> {
        let exported: ExportedValidatorSet = read_json(&self.validators)?;
        let validators = &exported.validators;
        let member = match self.id {
            Some(id) => validators
                .find_member(id)
                .ok_or(GovernanceError::UnknownValidator(id))?,
            None => find_own_entry(directory, validators).context("cannot determine --id")?,
        };
        let member = member.clone();
        let administration_key = self
            .administration_public_key
            .as_deref()
            .map(read_public_key)
            .transpose()?
            .unwrap_or_else(|| member.administration_key.clone());
        let context = build_context(&exported, &member, &administration_key);
        let keys = if self.new_keys {
            let voting_keys = directory.read_voting_keys().unwrap_or_default();
            let mut earlier_keys = voting_keys.iter().rev().skip(1);
            if matches!(context, DescriptorContext::Update { .. })
                && earlier_keys.any(|key| *key.public_key() == member.voting_key)
            {
                print_diagnostic!(
                    "warning: {} has keys of an earlier request. If you signed that one as a replacement, an update may not revoke it; see \"A stolen voting or transport key\" in docs/operators/incidents.md",
                    directory.path().display()
                );
            }
            let keys = directory.generate_next_keys(new_scheme.unwrap_or(validators.scheme()))?;
            print_line!(
                "Generated the next voting and transport keys in {}",
                directory.path().display()
            )?;
            keys
        } else {
            let mut keys = directory.find_keys(&member)?.with_context(|| {
                format!(
                    "{} lacks the current keys of validator {}; pass --new-keys",
                    directory.path().display(),
                    member.id
                )
            })?;
            // If all transport keys changed at once, a stopped validator would recognize no peer.
            if let Some(scheme) = new_scheme {
                keys.voting_key = directory.generate_voting_key(scheme)?;
                print_line!(
                    "Generated the next voting key in {}",
                    directory.path().display()
                )?;
            }
            keys
        };
        let fields = DescriptorFields {
            name: new_name.unwrap_or(member.name),
            administration_key,
            voting_key: keys.voting_key.public_key().clone(),
            transport_key: encode_transport_key(&keys),
            peer_address: self.peer_address.unwrap_or(member.peer_address),
            api_url: self.api_url.unwrap_or(member.api_url),
        };
        let request = ValidatorDescriptor::sign_request(
            context,
            fields,
            &keys.voting_key,
            &keys.transport_key,
        );
        if !self.new_keys {
            pending_replacement::record_request(directory, &request)?;
        }
        Ok(request)
    }
}

fn encode_transport_key(keys: &NodeKeys) -> Bytes {
    Bytes::copy_from_slice(keys.transport_key.public_key().as_bytes())
}

pub fn write_request(arguments: Arguments, directory: &KeyDirectory) -> Result<()> {
    check_json_output::<ValidatorDescriptor>(&arguments.output)?;
    let request = match arguments.purpose {
        Purpose::Genesis {
            network_name,
            entry,
        } => entry.sign_request(DescriptorContext::Genesis { network_name }, directory),
        Purpose::Join { validators, entry } => entry.sign_request(
            DescriptorContext::for_membership(&read_json(&validators)?),
            directory,
        ),
        Purpose::Update(change) => change.sign_request(
            |exported, member, _| {
                DescriptorContext::for_update_in(&exported.validators, member, exported.incarnation)
            },
            None,
            None,
            directory,
        ),
        Purpose::Replace {
            scheme,
            name,
            change,
        } => change.sign_request(
            |exported, member, key| {
                DescriptorContext::for_replacement(&exported.validators, member, key)
            },
            scheme,
            name,
            directory,
        ),
    }?;
    write_json_output(&arguments.output, &request)?;
    print_request(&request)?;
    print_line!(
        "Wrote {}. Sign it with `saltmarsh validator sign`.",
        arguments.output.display()
    )
}

pub fn print_request(request: &ValidatorDescriptor) -> Result<()> {
    print_field("purpose", &request.context)?;
    print_changes(&request.fields, None)?;
    print_field("request digest", request.compute_digest())
}
