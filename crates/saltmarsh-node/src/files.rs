//! Whole-file reads and writes whose errors name the path.

use std::fs;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{IoContext, NodeError, Result};

pub(crate) fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).add_file_context("read", path)
}

pub(crate) fn write_text(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).add_file_context("write", path)
}

/// Reads a JSON file, such as a genesis or a validator set.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?)
        .map_err(|error| NodeError::from_invalid_file(path, error))
}

/// Writes `value` as indented JSON, replacing any file at `path`.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)
        .map_err(|error| NodeError::from_invalid_file(path, error))?;
    write_text(path, &(text + "\n"))
}

/// Reads a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).map_err(|error| NodeError::from_invalid_file(path, error))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string(value).map_err(|error| NodeError::from_invalid_file(path, error))?;
    write_text(path, &text)
}
