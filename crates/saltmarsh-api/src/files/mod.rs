//! The configuration and key files of clients and validators.
//!
//! Every write is atomic and durable. Errors name the path and never quote a line of the file,
//! which may be a secret that was passed by mistake.

mod client_file;
mod secret;
mod trust_anchor;
mod write;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use toml_parser::lexer::TokenKind::{Dot, LeftCurlyBracket, LeftSquareBracket};

pub use self::client_file::{ClientFile, EndpointEntry, FollowerEntry};
pub use self::secret::{
    OPERATOR_TOKEN_FILE_NAME, parse_secret_key, read_secret_file, read_secret_key, write_secret_key,
};
pub use self::trust_anchor::read_trust_anchor;
pub use self::write::{
    replace_file, replace_private_file, sync_parent_directory, write_secret_file,
};

/// Holds a genesis with the maximum of 100,000 participants, whose Falcon-1024 keys take 342 MiB.
const MAX_JSON_BYTES: usize = 512 << 20;
const MAX_TEXT_BYTES: usize = 4 << 20;
/// A parser needs up to a kilobyte per value, however short its text is.
const MAX_JSON_VALUES: usize = 1 << 20;
/// Holds a proposal for 1,000 validators, or the claims of the largest bundle.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;
const MAX_DOCUMENT_VALUES: usize = 1 << 17;
/// Far above the longest key or signature.
const MAX_JSON_STRING_BYTES: usize = 1 << 20;
/// The parser needs 50 bytes per token, and a kilobyte per table.
const MAX_TOML_TOKENS: usize = 1 << 20;
const MAX_TOML_CONTAINERS: usize = 1 << 16;
/// The limits of TOML are multiplied by this for a file that has an entry per participant.
const PARTICIPANT_LIST_FACTOR: usize = 8;
/// A parser's message can quote a value of any length.
const MAX_REASON_CHARACTERS: usize = 1000;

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
    #[error("{} exceeds the limit of {limit} {unit}", path.display())]
    TooLarge {
        path: PathBuf,
        limit: usize,
        unit: &'static str,
    },
    #[error("{0} has mode {mode:04o}, which lets other users access it; run `chmod 600 {0}`", path.display())]
    Permissions { path: PathBuf, mode: u32 },
}

impl FileError {
    fn check_limit(
        path: &Path,
        count: usize,
        limit: usize,
        unit: &'static str,
    ) -> Result<(), Self> {
        if count > limit {
            return Err(Self::TooLarge {
                path: path.into(),
                limit,
                unit,
            });
        }
        Ok(())
    }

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
            reason: reason
                .to_string()
                .chars()
                .take(MAX_REASON_CHARACTERS)
                .collect(),
        }
    }
}

/// Reads a file, pipe or device, and fails if it has more than `max_bytes`.
pub fn read_bytes(path: &Path, max_bytes: usize) -> Result<Vec<u8>, FileError> {
    let read_contents = || {
        let file = File::open(path)?;
        let size_bytes = file.metadata()?.len();
        if size_bytes > max_bytes as u64 {
            return Ok(None);
        }
        let mut contents = Vec::new();
        contents.try_reserve_exact(size_bytes as usize)?;
        file.take(max_bytes as u64 + 1).read_to_end(&mut contents)?;
        io::Result::Ok((contents.len() <= max_bytes).then_some(contents))
    };
    let contents = read_contents().map_err(|cause| FileError::io("read", path, cause))?;
    contents.ok_or_else(|| FileError::TooLarge {
        path: path.into(),
        limit: max_bytes,
        unit: "bytes",
    })
}

/// Reads a UTF-8 file of at most 4 MiB.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    read_limited_text(path, MAX_TEXT_BYTES)
}

fn read_limited_text(path: &Path, max_bytes: usize) -> Result<String, FileError> {
    String::from_utf8(read_bytes(path, max_bytes)?).map_err(|error| FileError::invalid(path, error))
}

/// Reads a JSON file, such as a genesis or a validator set.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_json_file(path, &read_bytes(path, MAX_JSON_BYTES)?, MAX_JSON_VALUES)
}

/// Like [`read_json`], with the lower limits that a `T` needs if its parser buffers unchecked values.
pub fn read_json_document<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_json_file(
        path,
        &read_bytes(path, MAX_DOCUMENT_BYTES)?,
        MAX_DOCUMENT_VALUES,
    )
}

fn parse_json_file<T: DeserializeOwned>(
    path: &Path,
    contents: &[u8],
    max_value_count: usize,
) -> Result<T, FileError> {
    // The parser and its error message each copy a string.
    let length = contents.split(|&byte| byte == b'"').map(<[u8]>::len).max();
    FileError::check_limit(
        path,
        length.unwrap_or(0),
        MAX_JSON_STRING_BYTES,
        "bytes per string",
    )?;
    crate::parse_json(contents, max_value_count).map_err(|error| FileError::invalid(path, error))
}

/// Writes `value` as indented JSON with [`replace_file`].
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text =
        serde_json::to_string_pretty(value).map_err(|error| FileError::invalid(path, error))?;
    replace_file(path, (text + "\n").as_bytes())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    read_limited_toml(path, 1)
}

/// Like [`read_toml`], with limits that hold an entry for each of 100,000 participants.
pub fn read_participant_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    read_limited_toml(path, PARTICIPANT_LIST_FACTOR)
}

fn read_limited_toml<T: DeserializeOwned>(
    path: &Path,
    limit_factor: usize,
) -> Result<T, FileError> {
    let text = read_limited_text(path, limit_factor * MAX_TEXT_BYTES)?;
    let list_tokens = || {
        toml_parser::Source::new(&text)
            .lex()
            .map(|token| token.kind())
    };
    let container_count = list_tokens()
        .filter(|kind| matches!(kind, Dot | LeftCurlyBracket | LeftSquareBracket))
        .count();
    FileError::check_limit(
        path,
        list_tokens().count(),
        limit_factor * MAX_TOML_TOKENS,
        "TOML tokens",
    )?;
    FileError::check_limit(
        path,
        container_count,
        limit_factor * MAX_TOML_CONTAINERS,
        "tables and arrays",
    )?;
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

#[cfg(test)]
mod tests {
    use saltmarsh_types::MAX_PARTICIPANTS;
    use serde::de::IgnoredAny;

    use super::*;

    #[test]
    fn limits_hold_the_largest_number_of_participants() {
        const FALCON_1024_KEY_BYTES: usize = 1793;
        const MAX_OTHER_BYTES: usize = 1000;
        const {
            assert!(
                MAX_PARTICIPANTS * (2 * FALCON_1024_KEY_BYTES + MAX_OTHER_BYTES) < MAX_JSON_BYTES
            );
        }
        let entry = "[[participants]]\nname = 'Bank 100000'\npublic_key_file = 'keys/100000.key.pub'\n\
                     [[participants.accounts]]\naccount_count = 100\ninitial_balance = 1000000\n";
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), entry.repeat(MAX_PARTICIPANTS)).unwrap();
        read_participant_toml::<IgnoredAny>(file.path()).unwrap();
        let result = read_toml::<IgnoredAny>(file.path());
        assert!(matches!(result, Err(FileError::TooLarge { .. })));
    }
}
