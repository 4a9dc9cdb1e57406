//! `saltmarsh governance propose`. The proposal does not depend on the order of the arguments.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::read_json_document;
use saltmarsh_crypto::Scheme;
use saltmarsh_types::json::parse_scheme;
use saltmarsh_types::{
    DescriptorContext, DescriptorFields, ExportedValidatorSet, MembershipProposal, Replacement,
    Validator, ValidatorDescriptor, ValidatorId, ValidatorSet,
};

use super::protocol::{CurrentSetArguments, ProtocolArguments};
use super::{check_proposal, print_proposal};
use crate::commands::authority::read_authority;
use crate::commands::validator::descriptor::{UsedValues, read_descriptor};
use crate::output_file::write_proposal_output;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Arguments {
    #[command(flatten)]
    current: CurrentSetArguments,
    /// Signed `join` descriptors of new validators
    #[arg(long, num_args = 1.., value_name = "FILE", group = "change")]
    add: Vec<PathBuf>,
    /// Validators to remove
    #[arg(long, num_args = 1.., value_name = "ID", group = "change")]
    remove: Vec<ValidatorId>,
    /// Signed `replace` descriptors, matched to members by administration key or else by name
    #[arg(long, num_args = 1.., value_name = "FILE", group = "change")]
    replace: Vec<PathBuf>,
    /// Replace the authority with these public keys
    #[arg(long, num_args = 1.., value_name = "FILE", group = "change", requires = "authority_threshold")]
    authority_keys: Vec<PathBuf>,
    /// The number of approvals that the new authority needs
    #[arg(long, value_name = "COUNT", requires = "authority_keys")]
    authority_threshold: Option<u8>,
    /// The new voting scheme. Every member must be replaced or removed
    #[arg(long, value_parser = parse_scheme)]
    scheme: Option<Scheme>,
    #[command(flatten)]
    protocol: ProtocolArguments,
    #[arg(long, short, default_value = "proposal.json", value_name = "FILE")]
    output: PathBuf,
}

pub fn write_proposal(arguments: Arguments) -> Result<()> {
    let ExportedValidatorSet {
        validators: current,
        incarnation,
    } = arguments
        .current
        .read_set(arguments.protocol.has_change())?;
    let scheme = arguments.scheme.unwrap_or(current.scheme());
    let mut used_values = UsedValues::default();
    let mut read_entry = |path: &PathBuf, context| -> Result<_> {
        let descriptor = read_descriptor(path, &context, scheme)?;
        used_values.insert_entry(path.display(), &descriptor.fields)?;
        Ok(descriptor)
    };
    let mut proposal = MembershipProposal {
        incarnation: current.get_stated_incarnation(incarnation),
        protocol: arguments.protocol.build_protocol(&current)?,
        authority: arguments
            .authority_threshold
            .map(|threshold| read_authority(threshold, &arguments.authority_keys))
            .transpose()?,
        scheme: arguments.scheme,
        remove: arguments.remove,
        add: arguments
            .add
            .iter()
            .map(|path| read_entry(path, DescriptorContext::for_membership(&current)))
            .collect::<Result<_>>()?,
        ..MembershipProposal::new(&current)
    };
    for path in &arguments.replace {
        let ValidatorDescriptor { fields, .. } = read_json_document(path)?;
        let member = find_replaced_member(&current, &fields).with_context(|| {
            format!(
                "neither the administration key nor the name in {} identifies one validator",
                path.display()
            )
        })?;
        let context =
            DescriptorContext::for_replacement(&current, member, &fields.administration_key);
        proposal.replace.push(Replacement {
            validator: member.id,
            descriptor: read_entry(path, context)?,
        });
    }
    proposal.remove.sort();
    proposal
        .replace
        .sort_by_key(|replacement| replacement.validator);
    proposal
        .add
        .sort_by(|left, right| left.fields.name.cmp(&right.fields.name));

    let mut unchanged_ids = Vec::new();
    for member in current.members() {
        let is_replaced = proposal
            .replace
            .iter()
            .any(|replacement| replacement.validator == member.id);
        if !is_replaced && !proposal.remove.contains(&member.id) {
            used_values.check_entry(
                format_args!("validator {}", member.id),
                &member.clone().into(),
            )?;
            unchanged_ids.push(member.id.0);
        }
    }
    ensure!(
        scheme == current.scheme() || unchanged_ids.is_empty(),
        "--scheme {scheme} requires replacing or removing validators {unchanged_ids:?}"
    );
    let next = check_proposal(&proposal, &current, incarnation)?;
    write_proposal_output(&arguments.output, &proposal)?;
    print_proposal(&proposal, &current, &next)?;
    print_line!(
        "Wrote {}. Members sign it with `saltmarsh governance approve`.",
        arguments.output.display()
    )
}

fn find_replaced_member<'a>(
    current: &'a ValidatorSet,
    fields: &DescriptorFields,
) -> Option<&'a Validator> {
    let members = current.members();
    let key_owner = members
        .iter()
        .find(|member| member.administration_key == fields.administration_key);
    let mut name_owners = members.iter().filter(|member| member.name == fields.name);
    let only_name_owner = name_owners.next().filter(|_| name_owners.next().is_none());
    key_owner.or(only_name_owner)
}
