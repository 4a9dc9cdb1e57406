//! Audits of an archive that has the chains before and after a restart with data loss.

use std::fs;
use std::sync::Arc;

use saltmarsh_storage::{
    ArchiveWriter, BlockStore, BlockStoreConfig, DiskFileSystem, RestartConfig, WalPolicy,
    apply_restart_history,
};
use saltmarsh_types::testing::{build_restart_record, certify_restart};
use saltmarsh_types::{Encode, Height, RestartHistory, View};

use crate::history::HistoryWriter;
use crate::incremental::{open_archive, update_archive};
use crate::workspace::Workspace;
use crate::write_history;

/// `min_view` applies from height 3 on.
fn write_chain(workspace: &Workspace, min_view: u64, tip_height: u64) -> HistoryWriter {
    let mut writer = write_history(workspace, 2);
    writer.min_view = View(min_view);
    while writer.store.get_tip().height.0 < tip_height {
        let block = writer.build_block(&[]);
        writer.append_block(block);
    }
    writer.store.flush().unwrap();
    fs::create_dir_all(workspace.get_path("data/archived-blocks")).unwrap();
    writer
}

#[test]
fn passes_an_archive_whose_last_windows_a_restart_has_reversed() {
    let [workspace, reversed_workspace] = [(); 2].map(|()| Workspace::new());
    let directory = update_archive(&workspace, &write_chain(&reversed_workspace, 0, 3072));
    let writer = write_chain(&workspace, 9000, 1024);
    let (genesis, objects) = (
        writer.network.genesis.clone(),
        open_archive(&workspace, &writer),
    );
    let header = writer
        .store
        .get_header(Height(3))
        .unwrap()
        .into_option()
        .unwrap();
    drop(writer);
    let empty = RestartHistory::default();
    let record = build_restart_record(&empty, &header);
    let history = certify_restart(&empty, record, genesis.validator_set());
    fs::write(workspace.get_path("restarts.bin"), history.to_bytes()).unwrap();
    let file_system = Arc::new(DiskFileSystem::open(workspace.get_path("data")).unwrap());
    let config = BlockStoreConfig::default();
    apply_restart_history(
        file_system.clone(),
        &genesis,
        config,
        &RestartConfig::new(history.clone(), genesis.validator_set()),
        || Ok(WalPolicy::Keep),
    )
    .unwrap();
    let store = BlockStore::open(file_system, &genesis, config).unwrap();
    let mut archive_writer = ArchiveWriter::new(&store, objects);
    while archive_writer.step(Height(0)).unwrap() {}
    assert_eq!(workspace.run_json("audit archive")["tip_height"], 1016);

    // An archive that hides its records shows the reversed chain, unless the auditor has them.
    fs::remove_dir_all(directory.join("identity")).unwrap();
    fs::remove_dir_all(directory.join("999999998976")).unwrap();
    assert_eq!(workspace.run_json("audit archive")["tip_height"], 3064);
    let report = workspace.run_json("audit archive --restarts restarts.bin");
    assert_eq!(report["tip_height"], 1016);

    // Release 0.4.0 overwrote the reversed chain's first window and its certificates instead.
    let prefix = format!("incarnation.1.{}", history.get_incarnation());
    let [source, destination] = [directory.join(prefix), directory.clone()];
    fs::remove_dir_all(destination.join("000000000000")).unwrap();
    fs::rename(
        source.join("000000000000"),
        destination.join("000000000000"),
    )
    .unwrap();
    for window in ["000000001024", "000000002048"] {
        for entry in fs::read_dir(directory.join(window)).unwrap() {
            let path = entry.unwrap().path();
            if path.extension() == Some("finalization".as_ref()) {
                fs::write(path, "SM3:REVERSED").unwrap();
            }
        }
    }
    assert_eq!(workspace.run_json("audit archive")["tip_height"], 1016);
    // No certificate is above this gap, but a window is.
    fs::remove_dir_all(directory.join("000000001024")).unwrap();
    workspace.assert_failure("audit archive", "missing at heights 1024 to 2047");
}
