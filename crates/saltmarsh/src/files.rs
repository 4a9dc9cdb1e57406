//! File access whose errors name the path.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use saltmarsh_api::files::{read_bytes, replace_file, replace_private_file};
use saltmarsh_types::{Decode, MAX_RESTART_HISTORY_BYTES, RestartHistory};

/// Reads a binary file of at most `max_bytes`.
pub fn read_file(path: &Path, max_bytes: usize) -> Result<Bytes> {
    Ok(read_bytes(path, max_bytes)?.into())
}

/// Decodes `contents`, which were read from `path`.
pub fn decode_contents<T: Decode>(path: &Path, contents: Bytes) -> Result<T> {
    T::from_bytes(contents).with_context(|| format!("{} is invalid", path.display()))
}

pub fn decode_file<T: Decode>(path: &Path, max_bytes: usize) -> Result<T> {
    decode_contents(path, read_file(path, max_bytes)?)
}

/// Reads the output of `saltmarsh export restarts`.
pub fn read_restarts(path: &Path) -> Result<RestartHistory> {
    decode_file(path, MAX_RESTART_HISTORY_BYTES)
}

pub fn write_file(path: &Path, contents: &[u8]) -> Result<()> {
    Ok(replace_file(path, contents)?)
}

/// Writes `contents`, which reveal payments or balances, with mode 0600.
pub fn write_private_file(path: &Path, contents: &[u8]) -> Result<()> {
    Ok(replace_private_file(path, contents)?)
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {}", path.display()))
}
