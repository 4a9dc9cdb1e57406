//! The files with which a client reaches the API: its configuration and its secret key.
//!
//! Files that hold secrets are created with mode 0600 and are never overwritten. Errors never
//! quote file contents.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use saltmarsh_crypto::{Scheme, SecretKey};
use saltmarsh_types::{ParticipantId, ValidatorId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

const SECRET_KEY_PREFIX: &str = "saltmarsh-secret-key-v1:";

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("{} is invalid: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
    #[error("{0} has mode {mode:04o}, which lets other users access it; run `chmod 600 {0}`", path.display())]
    Permissions { path: PathBuf, mode: u32 },
}

impl FileError {
    pub fn io(operation: &'static str, path: &Path, cause: io::Error) -> Self {
        Self::Io {
            operation,
            path: path.into(),
            cause,
        }
    }

    pub fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid {
            path: path.into(),
            reason: reason.to_string(),
        }
    }
}

/// Durably creates the file at `path` with mode 0600. Fails if it exists.
pub fn write_secret_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    let write_file = || {
        let mut file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        file.write_all(contents)?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write_file().map_err(|cause| FileError::io("create", path, cause))
}

/// Reads the file at `path`, which only its owner may be able to access.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let wrap_error = |cause| FileError::io("read", path, cause);
    let contents = Zeroizing::new(fs::read_to_string(path).map_err(wrap_error)?);
    let mode = fs::metadata(path).map_err(wrap_error)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(FileError::Permissions {
            path: path.into(),
            mode,
        });
    }
    Ok(contents)
}

/// Creates a key file: the line `saltmarsh-secret-key-v1:SCHEME:HEXADECIMAL`.
pub fn write_secret_key(path: &Path, secret_key: &SecretKey) -> Result<(), FileError> {
    let digits = Zeroizing::new(hex::encode(&*secret_key.to_bytes()));
    let line = Zeroizing::new(
        [
            SECRET_KEY_PREFIX,
            secret_key.scheme().name(),
            ":",
            &digits,
            "\n",
        ]
        .concat(),
    );
    write_secret_file(path, line.as_bytes())
}

/// Reads a file written by [`write_secret_key`].
pub fn read_secret_key(path: &Path) -> Result<SecretKey, FileError> {
    let parse_key = |line: &str| {
        let (name, digits) = line.strip_prefix(SECRET_KEY_PREFIX)?.split_once(':')?;
        let bytes = Zeroizing::new(hex::decode(digits).ok()?);
        SecretKey::decode(Scheme::from_name(name)?, &bytes).ok()
    };
    parse_key(read_secret_file(path)?.trim()).ok_or_else(|| {
        FileError::invalid(
            path,
            format!(
                "expected a complete secret key of the form {SECRET_KEY_PREFIX}SCHEME:HEXADECIMAL"
            ),
        )
    })
}

/// A client's TOML configuration. Relative paths are relative to the file's directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientFile {
    /// The trusted genesis, in its JSON form.
    pub genesis_file: PathBuf,
    /// The participant that `key_file` signs for. Omit it for the authority's key.
    pub participant: Option<ParticipantId>,
    pub key_file: Option<PathBuf>,
    /// PEM certificates that replace the system's trusted roots for `https` endpoints.
    pub ca_file: Option<PathBuf>,
    /// How many validators must report a batch as expired or invalid; by default f + 1.
    pub confirmation_count: Option<std::num::NonZeroUsize>,
    /// If not empty, the only validators to contact; otherwise all those in the validator set.
    #[serde(default, rename = "endpoint", skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<EndpointEntry>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndpointEntry {
    pub validator: ValidatorId,
    /// By default, the validator's `api_url` in the current validator set.
    pub url: Option<String>,
    /// A file with mode 0600 that holds the bearer token for this validator.
    pub token_file: Option<PathBuf>,
}

impl ClientFile {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let text = fs::read_to_string(path).map_err(|cause| FileError::io("read", path, cause))?;
        let mut file: Self = toml::from_str(&text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text
                .bytes()
                .take(offset)
                .filter(|&byte| byte == b'\n')
                .count();
            FileError::invalid(path, format!("line {line_number}: {}", error.message()))
        })?;
        let token_files = file
            .endpoints
            .iter_mut()
            .filter_map(|endpoint| endpoint.token_file.as_mut());
        for relative_path in token_files
            .chain([&mut file.genesis_file])
            .chain(&mut file.key_file)
            .chain(&mut file.ca_file)
        {
            *relative_path = path.with_file_name(&relative_path);
        }
        Ok(file)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).map_err(|error| FileError::invalid(path, error))?;
        fs::write(path, text).map_err(|cause| FileError::io("write", path, cause))
    }
}
