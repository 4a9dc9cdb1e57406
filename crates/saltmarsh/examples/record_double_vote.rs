//! Gives a stopped validator of a test network evidence of double signing, to rehearse the procedure
//! of `docs/operators/incidents.md`: `record_double_vote VALIDATORS_FILE SIGNER_KEY_DIRECTORY DATA_DIRECTORY`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use saltmarsh_node::{KeyDirectory, read_json};
use saltmarsh_storage::{DiskFileSystem, EvidenceStore};
use saltmarsh_types::{Digest, Evidence, ValidatorIndex, ValidatorSet, View, Vote};

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [validators_file, key_directory, data_directory] = &arguments[..] else {
        bail!("usage: record_double_vote VALIDATORS_FILE SIGNER_KEY_DIRECTORY DATA_DIRECTORY");
    };
    let validators: ValidatorSet = read_json(validators_file)?;
    let voting_key = KeyDirectory::new(key_directory)
        .read_latest_keys()?
        .voting_key;
    let mut members = validators.members().iter();
    let index = members.position(|member| member.voting_key == *voting_key.public_key());
    let signer = ValidatorIndex(index.context("no member has the latest voting key")? as u16);
    let [first, second] = [1, 2].map(|byte| {
        let vote = Vote::notarize(validators.epoch(), View(1), Digest([byte; 32]));
        vote.sign(validators.network_id(), signer, &voting_key)
    });
    let file_system = Arc::new(DiskFileSystem::open(data_directory)?);
    let store = EvidenceStore::open(file_system, *validators.network_id())?;
    store.insert_evidence(Evidence { first, second });
    Ok(store.flush()?)
}
