//! Restart records for the restarts that releases without records have made.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use saltmarsh_engine::restart::{SignedRecords, StoppedValidator};
use saltmarsh_node::{ArchiveStore, KeyDirectory, NodeConfig, store_restart_history};
use saltmarsh_storage::RestartConfig;
use saltmarsh_types::{Height, MAX_RESTART_HISTORY_BYTES, RestartRecord};

use crate::files::decode_file;
use crate::output::print_field;

/// Signs a record for the block at each of `heights`, which the validator stores or has archived.
pub fn sign_records(
    validator: &StoppedValidator,
    config: &NodeConfig,
    heights: &[Height],
) -> Result<SignedRecords> {
    let mut store = validator.block_store().clone();
    if let Some(archive) = &config.archive {
        let objects = ArchiveStore::open(archive, validator.validators().network_id())?;
        store = store.with_archive(Arc::new(objects));
    }
    let signed = validator.sign_earlier_restarts(&store, heights)?;
    print_records(&signed.records)?;
    Ok(signed)
}

pub fn adopt_records(
    validator: &StoppedValidator,
    config: &NodeConfig,
    paths: &[PathBuf],
) -> Result<()> {
    let files = paths.iter();
    let signed: Vec<SignedRecords> = files
        .map(|path| decode_file(path, MAX_RESTART_HISTORY_BYTES))
        .collect::<Result<_>>()?;
    let history = validator.assemble_earlier_restarts(&signed)?;
    let keys = KeyDirectory::new(&config.key_directory);
    let restarts = RestartConfig::new(history, validator.validators());
    store_restart_history(&keys, &restarts, validator.validators())?;
    print_records(restarts.history.records())?;
    print_line!("Start the validator. The others obtain the records from it.")
}

fn print_records(records: &[RestartRecord]) -> Result<()> {
    records.iter().try_for_each(|record| {
        print_field(
            &format!("Restart {}", record.number),
            format_args!("block {}, view {}", record.get_pin(), record.view),
        )
    })
}
