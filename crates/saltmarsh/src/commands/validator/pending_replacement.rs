//! The key directory's copies of the `replace` requests that reuse a key and survive an update.
//! Such a request can make a retired key current again until the next membership change.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use saltmarsh_crypto::{Digest, hash_bytes};
use saltmarsh_node::{KeyDirectory, read_json};
use saltmarsh_types::{DescriptorContext, ValidatorDescriptor, ValidatorSet};

use crate::files::write_file;

const PREFIX: &str = "replacement-";
const SUFFIX: &str = ".json";

/// Records `request`, which reuses a key of `keys`, unless an update would revoke it.
pub fn record_request(keys: &KeyDirectory, request: &ValidatorDescriptor) -> Result<()> {
    if !matches!(request.context, DescriptorContext::Membership { .. }) {
        return Ok(());
    }
    let name = format!("{PREFIX}{}{SUFFIX}", request.compute_digest());
    write_file(&keys.path().join(name), &serde_json::to_vec(request)?)
}

/// Fails if a recorded request that no membership change up to `validators` has revoked names a key
/// whose SHA-256 digest is in `retired_key_digests`.
pub fn check_requests(
    keys: &KeyDirectory,
    validators: &ValidatorSet,
    retired_key_digests: &BTreeSet<Digest>,
) -> Result<()> {
    let build_context = || format!("cannot list {}", keys.path().display());
    for entry in fs::read_dir(keys.path()).with_context(build_context)? {
        let entry = entry.with_context(build_context)?;
        let (name, path) = (entry.file_name(), entry.path());
        if !name
            .to_str()
            .is_some_and(|name| name.starts_with(PREFIX) && name.ends_with(SUFFIX))
        {
            continue;
        }
        let ValidatorDescriptor {
            context, fields, ..
        } = read_json(&path)?;
        let is_revoked = matches!(context, DescriptorContext::Membership { membership_revision, .. }
            if membership_revision < validators.fields().membership_revision);
        let has_retired_key = [fields.voting_key.as_bytes(), &fields.transport_key]
            .into_iter()
            .any(|key| retired_key_digests.contains(&hash_bytes(key)));
        ensure!(
            is_revoked || !has_retired_key,
            "no key is deleted, because the replacement request {} can make a retired key current again. \
             If it was never signed or can get no approvals, delete that file. Otherwise revoke it by another \
             membership change, such as a replacement with --new-keys, and export the validators again",
            path.display()
        );
    }
    Ok(())
}
