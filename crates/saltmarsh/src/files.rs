//! File access whose errors name the path.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use saltmarsh_api::files::replace_file;
use saltmarsh_types::{Decode, MAX_PROOF_FILE_BYTES};

/// Reads a binary file of at most [`MAX_PROOF_FILE_BYTES`].
pub fn read_file(path: &Path) -> Result<Bytes> {
    read_bounded_file(path, MAX_PROOF_FILE_BYTES)
}

pub fn read_bounded_file(path: &Path, max_bytes: usize) -> Result<Bytes> {
    let mut contents = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut contents))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        contents.len() <= max_bytes,
        "{} exceeds the limit of {max_bytes} bytes",
        path.display()
    );
    Ok(contents.into())
}

/// Decodes `contents`, which were read from `path`.
pub fn decode_contents<T: Decode>(path: &Path, contents: Bytes) -> Result<T> {
    T::from_bytes(contents).with_context(|| format!("{} is invalid", path.display()))
}

pub fn decode_file<T: Decode>(path: &Path) -> Result<T> {
    decode_contents(path, read_file(path)?)
}

pub fn write_file(path: &Path, contents: &[u8]) -> Result<()> {
    Ok(replace_file(path, contents)?)
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {}", path.display()))
}
