//! The configuration and key files of clients and validators.
//!
//! Every write is atomic and durable. Errors name the path and never quote a line of the file,
//! which may be a secret that was passed by mistake.

mod client_file;
mod secret;
mod write;

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::client_file::{ClientFile, EndpointEntry};
pub use self::secret::{read_secret_file, read_secret_key, write_secret_key};
pub use self::write::{replace_file, sync_parent_directory, write_secret_file};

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

pub fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|cause| FileError::io("read", path, cause))
}

/// Reads a JSON file, such as a genesis or a validator set.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    serde_json::from_str(&read_text(path)?).map_err(|error| FileError::invalid(path, error))
}

/// Writes `value` as indented JSON with [`replace_file`].
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text =
        serde_json::to_string_pretty(value).map_err(|error| FileError::invalid(path, error))?;
    replace_file(path, (text + "\n").as_bytes())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|mut error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count();
        // Without its input, the error names the key instead of quoting the line.
        error.set_input(None);
        let reason = error.to_string().trim_end().replace('\n', " ");
        FileError::invalid(path, format!("line {line_number}: {reason}"))
    })
}

/// Writes `value` as TOML with [`replace_file`].
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(value).map_err(|error| FileError::invalid(path, error))?;
    replace_file(path, text.as_bytes())
}
