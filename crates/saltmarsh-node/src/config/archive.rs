//! The `[archive]` section.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use axum::http::Uri;
use serde::{Deserialize, Serialize};

use crate::error::{NodeError, Result};

const BUCKET_SCHEME: &str = "s3://";

/// Where sealed history is stored. `docs/operators/archive.md` describes it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// An existing directory, or `s3://BUCKET[/PREFIX]`. The other keys apply to a bucket.
    pub location: PathBuf,
    /// The URL of the S3-compatible service.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// TOML with `access_key_id` and `secret_access_key`, and mode 0600.
    pub credentials_file: Option<PathBuf>,
}

pub(crate) enum ArchiveLocation<'a> {
    Directory(&'a Path),
    Bucket {
        name: &'a str,
        prefix: &'a str,
        endpoint: &'a str,
        credentials_file: &'a Path,
    },
}

impl ArchiveConfig {
    /// Whether `location` is a URL, not a directory.
    pub fn has_url(&self) -> bool {
        self.location.to_string_lossy().contains("://")
    }

    pub(super) fn resolve_paths(&mut self, base_directory: &Path) {
        if !self.has_url() {
            self.location = base_directory.join(&self.location);
        }
        if let Some(path) = &mut self.credentials_file {
            *path = base_directory.join(&path);
        }
    }

    pub(crate) fn parse_location(&self) -> Result<ArchiveLocation<'_>> {
        let build_error = |reason| {
            NodeError::Config(format!(
                "the archive's location {:?} {reason}",
                self.location
            ))
        };
        if self.location.as_os_str().is_empty() {
            return Err(build_error("is empty"));
        }
        if !self.has_url() {
            return match (&self.endpoint, &self.region, &self.credentials_file) {
                (None, None, None) => Ok(ArchiveLocation::Directory(&self.location)),
                _ => Err(build_error(
                    "is a directory, which has no endpoint, region or credentials file",
                )),
            };
        }
        let url = self.location.to_str().unwrap_or_default();
        let (name, prefix) = url
            .strip_prefix(BUCKET_SCHEME)
            .map(|path| path.split_once('/').unwrap_or((path, "")))
            .filter(|(name, _)| is_bucket_name(name))
            .ok_or_else(|| build_error("is neither a directory nor s3://BUCKET[/PREFIX]"))?;
        let (Some(endpoint), Some(credentials_file)) = (&self.endpoint, &self.credentials_file)
        else {
            return Err(build_error("needs an endpoint and a credentials file"));
        };
        check_endpoint(endpoint)?;
        Ok(ArchiveLocation::Bucket {
            name,
            prefix: prefix.trim_matches('/'),
            endpoint,
            credentials_file,
        })
    }
}

fn is_bucket_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    !name.is_empty() && name.bytes().all(is_allowed)
}

/// The objects contain every participant's payments, so they leave the host only with TLS.
fn check_endpoint(endpoint: &str) -> Result<()> {
    let uri: Uri = endpoint.parse().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost"
        || host
            .parse()
            .is_ok_and(|address: IpAddr| address.is_loopback());
    match (uri.scheme_str(), is_loopback) {
        (Some("https"), _) | (Some("http"), true) => Ok(()),
        _ => Err(NodeError::Config(format!(
            "the archive's endpoint {endpoint:?} must be an https URL, or an http URL of a loopback address"
        ))),
    }
}
