//! A client's configuration file.

use std::path::{Path, PathBuf};

use saltmarsh_types::{ParticipantId, ValidatorId};
use serde::{Deserialize, Serialize};

use super::{FileError, read_toml, write_toml};

/// A client's TOML configuration. Relative paths are relative to the file's directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientFile {
    /// The trusted genesis, in its JSON form.
    pub genesis_file: PathBuf,
    /// The participant that `key_file` signs for. Omit it for the authority's key.
    pub participant: Option<ParticipantId>,
    pub key_file: Option<PathBuf>,
    /// A PKCS#11 URI, instead of `key_file`.
    pub key_uri: Option<String>,
    /// A file with mode 0600 whose first line is the passphrase of `key_file` or the PIN of `key_uri`.
    pub passphrase_file: Option<PathBuf>,
    /// PEM certificates that replace the system's trusted roots for `https` endpoints.
    pub ca_file: Option<PathBuf>,
    /// How many validators must report a batch as expired or invalid; by default f + 1.
    pub confirmation_count: Option<std::num::NonZeroUsize>,
    /// If not empty, the only validators to contact; otherwise all those in the validator set.
    #[serde(default, rename = "endpoint", skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<EndpointEntry>,
    /// With any, the client contacts only these and the validators of `endpoints`.
    #[serde(default, rename = "follower", skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerEntry>,
}

/// A follower. Its statements without a proof count only with `confirmation_count = 1`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerEntry {
    pub url: String,
    pub token_file: Option<PathBuf>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndpointEntry {
    pub validator: ValidatorId,
    /// By default, the validator's `api_url`: the current one. It gets the token only after the
    /// validator has signed it.
    pub url: Option<String>,
    /// A file with mode 0600 that holds the bearer token for this validator.
    pub token_file: Option<PathBuf>,
}

impl ClientFile {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut file: Self = read_toml(path)?;
        if let Some(uri) = &file.key_uri
            && (file.key_file.is_some() || !uri.starts_with("pkcs11:"))
        {
            return Err(FileError::invalid(
                path,
                "key_uri must start with pkcs11:, and excludes key_file",
            ));
        }
        let token_files = file
            .endpoints
            .iter_mut()
            .filter_map(|endpoint| endpoint.token_file.as_mut());
        let follower_token_files = file.followers.iter_mut();
        for relative_path in token_files
            .chain(follower_token_files.filter_map(|follower| follower.token_file.as_mut()))
            .chain([&mut file.genesis_file])
            .chain(&mut file.key_file)
            .chain(&mut file.passphrase_file)
            .chain(&mut file.ca_file)
        {
            *relative_path = path.with_file_name(&relative_path);
        }
        Ok(file)
    }

    /// Returns `key_file` or `key_uri`.
    pub fn get_key_location(&self) -> Option<&Path> {
        self.key_file
            .as_deref()
            .or(self.key_uri.as_ref().map(Path::new))
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_toml(path, self)
    }
}
