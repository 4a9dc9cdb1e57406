//! Outputs at paths that the user chooses. One replaces only an empty file or an earlier output of
//! its kind, so that a mistaken path destroys no key, token, journal or input.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::{read_json, write_json};
use saltmarsh_types::{Encode, FileKind, MembershipProposal, TransitionChain};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::commands::AuthorityProposal;
use crate::files::{write_file, write_private_file};

/// Fails if `path` is a nonempty regular file, unless `is_same_kind` holds.
fn check_replacement(path: &Path, is_same_kind: impl FnOnce() -> bool) -> Result<()> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot write {}", path.display()))?,
    };
    ensure!(
        !metadata.is_file() || metadata.len() == 0 || is_same_kind(),
        "{} exists and is not an earlier output of this kind; choose another output path, or move that file",
        path.display()
    );
    Ok(())
}

/// Lets a command fail before it has any effect.
pub fn check_binary_output(path: &Path, kind: FileKind) -> Result<()> {
    check_replacement(path, || {
        let mut magic = *kind.magic();
        let result = File::open(path).and_then(|mut file| file.read_exact(&mut magic));
        result.is_ok() && magic == *kind.magic()
    })
}

/// Lets a command fail before it has any effect.
pub fn check_json_output<T: DeserializeOwned>(path: &Path) -> Result<()> {
    check_replacement(path, || read_json::<T>(path).is_ok())
}

/// A proof and a range proof can replace each other.
pub fn check_proof_output(path: &Path) -> Result<()> {
    check_binary_output(path, FileKind::Proof)
        .or_else(|_| check_binary_output(path, FileKind::RangeProof))
}

pub fn write_proof_output(path: &Path, contents: &[u8]) -> Result<()> {
    check_proof_output(path)?;
    write_private_file(path, contents)
}

pub fn write_chain_output(path: &Path, chain: &TransitionChain) -> Result<()> {
    check_binary_output(path, FileKind::TransitionChain)?;
    write_file(path, &chain.to_bytes())
}

pub fn write_json_output<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<()> {
    check_json_output::<T>(path)?;
    Ok(write_json(path, value)?)
}

/// The proposals of the validators and of the authority can replace each other.
pub fn write_proposal_output(path: &Path, proposal: &impl Serialize) -> Result<()> {
    check_json_output::<MembershipProposal>(path)
        .or_else(|_| check_json_output::<AuthorityProposal>(path))?;
    Ok(write_json(path, proposal)?)
}
