//! Audits that continue from an earlier result, and audits of an archive.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use saltmarsh_node::{ArchiveConfig, ArchiveStore};
use saltmarsh_storage::{ArchiveWriter, BlockStore, BlockStoreConfig, DiskFileSystem, PrunePolicy};
use saltmarsh_types::testing::{build_batch_id, build_key_rotation};
use saltmarsh_types::{Decode, Encode, Finalization, Height, ValidatorId};
use serde_json::{Value, json};

use crate::history::HistoryWriter;
use crate::workspace::Workspace;
use crate::{sign_payments, write_history};

const PRUNE_ALL: PrunePolicy = PrunePolicy {
    min_timestamp_ms: None,
    max_size_bytes: Some(0),
};

/// Appends payments of `amount` up to `last_height`. A validator rotates its keys before the last.
fn extend_history(writer: &mut HistoryWriter, last_height: u64, amount: u64) {
    for height in writer.store.get_tip().height.next().0..=last_height {
        let mut batches = vec![sign_payments(writer, amount)];
        if height + 20 == last_height {
            let id = build_batch_id(writer.get_next_timestamp_ms(), 1);
            let rotation = build_key_rotation(
                writer.ledger.get_validator_set(),
                ValidatorId(2),
                (height / 2000 + 1) as _,
            );
            batches.push(rotation.build_batch(id).unwrap());
        }
        let block = writer.build_block(&batches);
        writer.append_block(block);
    }
    writer.store.flush().unwrap();
}

pub fn open_archive(workspace: &Workspace, writer: &HistoryWriter) -> Arc<ArchiveStore> {
    let location = workspace.get_path("archive");
    fs::create_dir_all(&location).unwrap();
    fs::create_dir_all(workspace.get_path("data/archived-blocks")).unwrap();
    let config = ArchiveConfig {
        location,
        ..ArchiveConfig::default()
    };
    let network_id = writer.network.genesis.network_id();
    Arc::new(ArchiveStore::open(&config, network_id).unwrap())
}

/// Returns the directory of the network's objects.
pub fn update_archive(workspace: &Workspace, writer: &HistoryWriter) -> PathBuf {
    let objects = open_archive(workspace, writer);
    let mut archive_writer = ArchiveWriter::new(&writer.store, objects);
    while archive_writer.step(Height(0)).unwrap() {}
    workspace.get_path(&format!("archive/{}", writer.network.genesis.network_id()))
}

#[track_caller]
fn assert_same_conclusions(report: &Value, expected: &Value) {
    for field in [
        "pin",
        "epoch",
        "batch_count",
        "transfer_count",
        "rejected_transfer_count",
        "supply",
    ] {
        assert!(
            !expected[field].is_null() && report[field] == expected[field],
            "{field}: {report:#}"
        );
    }
}

#[test]
fn continues_without_the_blocks_that_it_has_audited() {
    const COMMAND: &str = "audit data --state-directory state";
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 30);
    writer.store.flush().unwrap();
    let first = workspace.run_json(COMMAND);
    assert_eq!(first["replayed_ranges"], json!([[1, 30]]));
    assert_same_conclusions(&workspace.run_json(COMMAND), &first);

    extend_history(&mut writer, 60, 1);
    let expected = workspace.run_json("audit data");
    assert!(writer.store.prune_payloads(PRUNE_ALL, Height(25)).unwrap() > Height(20));
    workspace.assert_failure("audit data", "pruned");
    for start_height in [24, 56] {
        let report = workspace.run_json(COMMAND);
        assert_eq!(report["replayed_ranges"], json!([[start_height + 1, 60]]));
        assert_same_conclusions(&report, &expected);
    }
    let old_pin = first["pin"].as_str().unwrap();
    workspace.run_json(&format!("{COMMAND} --pin {old_pin}"));
    workspace.assert_failure(
        &format!("{COMMAND} --pin {}", old_pin.replacen("30:", "29:", 1)),
        "conflicts",
    );
}

#[test]
fn rejects_a_fork_a_shorter_history_and_a_damaged_result() {
    let [workspace, other] = [(); 2].map(|()| Workspace::new());
    let mut writer = write_history(&workspace, 30);
    writer.store.flush().unwrap();
    saltmarsh_storage::copy_history(&workspace.get_path("data"), &workspace.get_path("shorter"))
        .unwrap();
    extend_history(&mut writer, 31, 1);
    workspace.run_json("audit data --state-directory state");
    let result = workspace.read_file("state/audit.json");

    // Signatures are randomized, so this history of the same genesis has other blocks.
    drop(write_history(&other, 40));
    let fork = other.get_path("data").display().to_string();
    for (location, expected) in [
        ("shorter", "the pinned block is not"),
        (&fork, "conflicts with the pin"),
    ] {
        let output =
            workspace.run_expecting(&format!("audit {location} --state-directory state"), 1);
        assert!(
            String::from_utf8_lossy(&output.stdout).contains(expected),
            "{output:?}"
        );
        assert_eq!(workspace.read_file("state/audit.json"), result);
    }
    workspace.assert_failure(
        "audit data --state-directory shorter",
        "is a validator's data directory",
    );
    workspace.write_file("state/snapshots/000000000024.000000.chunk", "");
    workspace.assert_failure("audit data --state-directory state", "state is damaged");
}

#[test]
fn audits_an_archive_and_finds_every_damaged_object() {
    const COMMAND: &str = "audit archive --state-directory state";
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 30);
    extend_history(&mut writer, 1030, 1);
    let directory = update_archive(&workspace, &writer);
    for (name, expected_kind) in [
        ("000000000000-000000001023.blocks", "missing"),
        ("000000000000-000000001023.metadata", "missing"),
        ("000000000019-000000000019.transition", "missing"),
        ("000000001016-000000001016.finalization", ""),
    ] {
        let path = directory.join("000000000000").join(name);
        let contents = fs::read(&path).unwrap();
        let mut altered = contents.clone();
        altered[contents.len() / 2] ^= 1;
        fs::write(&path, altered).unwrap();
        let output = workspace.run_expecting(COMMAND, 1);
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("corrupt at"),
            "{output:?}"
        );
        // Any later certificate replaces a missing one.
        if !expected_kind.is_empty() {
            fs::remove_file(&path).unwrap();
            workspace.assert_failure(COMMAND, expected_kind);
        }
        fs::write(&path, contents).unwrap();
    }
    assert_eq!(
        workspace.run_json(COMMAND)["replayed_ranges"],
        json!([[1, 1016]])
    );

    extend_history(&mut writer, 2040, 1);
    let expected = workspace.run_json("audit data");
    extend_history(&mut writer, 2047, 1);
    update_archive(&workspace, &writer);
    assert_same_conclusions(&workspace.run_json(COMMAND), &expected);
    fs::remove_dir_all(directory.join("000000000000")).unwrap();
    assert_same_conclusions(&workspace.run_json(COMMAND), &expected);
    workspace.assert_failure("audit archive", "missing at heights 1 to 1023");
}

#[test]
fn finds_damage_in_every_part_of_an_archive_that_validators_read() {
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 30);
    extend_history(&mut writer, 1030, 1);
    let directory = update_archive(&workspace, &writer).join("000000000000");
    let get_header = |height| {
        writer
            .store
            .get_header(Height(height))
            .unwrap()
            .into_option()
            .unwrap()
    };
    let header_bytes: usize = (0..1024)
        .map(|height| get_header(height).size_bytes())
        .sum();
    let assert_finding = |name: &str, edit: &dyn Fn(&mut Vec<u8>)| {
        let path = directory.join(name);
        let contents = fs::read(&path).unwrap();
        let mut altered = contents.clone();
        edit(&mut altered);
        fs::write(&path, altered).unwrap();
        workspace.assert_failure("audit archive", "corrupt");
        fs::write(&path, contents).unwrap();
    };
    let [metadata, blocks] =
        ["metadata", "blocks"].map(|suffix| format!("000000000000-000000001023.{suffix}"));
    // The genesis header, the last header, a record size, a batch count and a fingerprint.
    for offset in [
        40,
        header_bytes - 100,
        header_bytes + 85,
        header_bytes + 89,
        header_bytes + 9000,
    ] {
        assert_finding(&metadata, &|contents| contents[offset] ^= 1);
    }
    // The last block is above the last certificate.
    for name in [&metadata, &blocks] {
        assert_finding(name, &|contents| {
            *contents.iter_mut().nth_back(9).unwrap() ^= 1
        });
        assert_finding(name, &|contents| contents.truncate(contents.len() - 1));
    }
    assert_finding("000000000512-000000000512.finalization", &|contents| {
        let mut finalization = Finalization::from_slice(contents).unwrap();
        finalization.header.epoch.0 ^= 64;
        *contents = finalization.to_bytes();
    });
    workspace.run_json("audit archive");

    // A validator that had pruned a part of the window stores the rest under other names.
    let shared_directory = workspace.get_path("shared");
    fs::rename(&directory, &shared_directory).unwrap();
    fs::remove_dir_all(workspace.get_path("data/archived-blocks")).unwrap();
    let first_height = writer.store.prune_payloads(PRUNE_ALL, Height(500)).unwrap();
    update_archive(&workspace, &writer);
    for entry in fs::read_dir(shared_directory).unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), directory.join(entry.file_name())).unwrap();
    }
    workspace.run_json("audit archive");
    for name in [blocks, format!("{first_height:012}-000000001023.blocks")] {
        assert_finding(&name, &|contents| {
            *contents.iter_mut().nth_back(30_000).unwrap() ^= 1
        });
    }
}

#[test]
fn extracts_a_stored_batch_whose_validity_starts_in_a_pruned_window() {
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 30);
    extend_history(&mut writer, 2048, 1);
    let (objects, genesis) = (
        open_archive(&workspace, &writer),
        writer.network.genesis.clone(),
    );
    drop(writer);
    let config = BlockStoreConfig {
        has_archive: true,
        ..BlockStoreConfig::default()
    };
    let file_system = Arc::new(DiskFileSystem::open(workspace.get_path("data")).unwrap());
    let store = BlockStore::open(file_system, &genesis, config).unwrap();
    let mut archive_writer = ArchiveWriter::new(&store, objects);
    for _ in 0..2 {
        store.prune_payloads(PRUNE_ALL, Height(1040)).unwrap();
        while archive_writer.step(Height(1040)).unwrap() {}
    }
    assert!(store.is_header_pruned(Height(1023)));
    let block = store
        .get_block(store.get_prune_height())
        .unwrap()
        .into_option()
        .unwrap();
    workspace.run_command(&format!(
        "audit data extract --batch 0:{}",
        block.batches[0].key().id
    ));
    let output = workspace.run_expecting("audit data", 1);
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("incomplete, but undamaged"),
        "{output:?}"
    );
}
