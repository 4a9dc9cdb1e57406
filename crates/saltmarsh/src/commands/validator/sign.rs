//! `saltmarsh validator sign`: completes a request with the administration key.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::read_json_document;
use saltmarsh_client::keys::sign_and_verify;
use saltmarsh_types::{DescriptorContext, ValidatorChange, ValidatorDescriptor};
use serde::{Deserialize, Deserializer, Serialize};

use super::descriptor::{check_descriptor, format_fingerprint};
use super::request::print_request;
use crate::keys::open_signer;
use crate::output_file::write_json_output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file of `saltmarsh validator request`
    request: PathBuf,
    /// The secret administration key that the request names
    #[arg(long, value_name = "FILE_OR_URI")]
    administration_key: PathBuf,
    /// The administration key that an update replaces
    #[arg(long, value_name = "FILE_OR_URI")]
    previous_administration_key: Option<PathBuf>,
    /// The file to write [default: update.json for an update, otherwise descriptor.json]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// The outputs of this command, which can replace each other.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum SignedRequest {
    Update(Box<ValidatorChange>),
    Descriptor(
        #[serde(deserialize_with = "deserialize_signed_descriptor")] Box<ValidatorDescriptor>,
    ),
}

/// An unsigned request has the form of a descriptor, but is this command's input.
fn deserialize_signed_descriptor<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<ValidatorDescriptor>, D::Error> {
    Some(Box::<ValidatorDescriptor>::deserialize(deserializer)?)
        .filter(|descriptor| !descriptor.administration_signature.is_empty())
        .ok_or_else(|| serde::de::Error::missing_field("administration_signature"))
}

pub fn sign_request(arguments: Arguments) -> Result<()> {
    let request: ValidatorDescriptor = read_json_document(&arguments.request)?;
    let key = open_signer(&arguments.administration_key)?;
    let previous_key = arguments
        .previous_administration_key
        .as_deref()
        .map(open_signer)
        .transpose()?;
    let request_path = arguments.request.display();
    ensure!(
        *key.public_key() == request.fields.administration_key,
        "{} is not the administration key that {request_path} names ({})",
        arguments.administration_key.display(),
        format_fingerprint(&request.fields.administration_key)
    );
    let descriptor = ValidatorDescriptor {
        administration_signature: sign_and_verify(&key, &request.build_administration_message())?,
        ..request
    };
    check_descriptor(&descriptor, &descriptor.context)
        .with_context(|| format!("{request_path} is invalid"))?;
    let is_update = matches!(descriptor.context, DescriptorContext::Update { .. });
    ensure!(
        is_update || previous_key.is_none(),
        "--previous-administration-key applies only to an update"
    );
    print_request(&descriptor)?;
    if is_update {
        let output = arguments.output.unwrap_or("update.json".into());
        let message = ValidatorChange::build_update_message(&descriptor);
        let authorization = sign_and_verify(&previous_key.unwrap_or(key), &message)?;
        write_json_output(
            &output,
            &SignedRequest::Update(Box::new(ValidatorChange::Update {
                descriptor,
                authorization,
            })),
        )?;
        print_line!(
            "Wrote {}. Submit it with `saltmarsh governance submit`.",
            output.display()
        )
    } else {
        let output = arguments.output.unwrap_or("descriptor.json".into());
        write_json_output(&output, &SignedRequest::Descriptor(Box::new(descriptor)))?;
        print_line!(
            "Wrote {}. It contains no secret and can be published.",
            output.display()
        )
    }
}
