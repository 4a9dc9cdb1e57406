//! The verdict and the findings of an audit.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use saltmarsh_crypto::{Scheme, hash_bytes};
use saltmarsh_storage::{BlockStore, DiskFileSystem, PrunePolicy};
use saltmarsh_types::testing::{build_batch_id, build_protocol_change, certify_header, derive_key};
use saltmarsh_types::{Batch, ExecutedBlock, Height, Outcome, ProtocolVersion, encode_payload};
use serde_json::{Value, json};

use crate::history::HistoryWriter;
use crate::workspace::Workspace;
use crate::{sign_payments, write_history};

const COMMIT_PATHS: [&str; 2] = ["data/blocks/commit-0", "data/blocks/commit-1"];

fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                read_tree(&path)
            } else {
                [(path.clone(), fs::read(path).unwrap())].into()
            }
        })
        .collect()
}

/// Returns the file with `index` in the sorted listing of `directory`.
fn find_file(workspace: &Workspace, directory: &str, index: usize) -> String {
    read_tree(&workspace.get_path(directory))
        .keys()
        .nth(index)
        .unwrap()
        .display()
        .to_string()
}

fn flip_bit(workspace: &Workspace, path: &str, offset_from_end: usize) {
    let mut contents = workspace.read_file(path);
    *contents.iter_mut().nth_back(offset_from_end).unwrap() ^= 1;
    workspace.write_file(path, contents);
}

/// Asserts that the audit fails with exactly the `expected` kinds and heights.
#[track_caller]
fn assert_findings(workspace: &Workspace, options: &str, expected: &[(&str, u64, u64)]) -> Value {
    let output = workspace.run_expecting(&format!("audit data --json {options}"), 1);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let findings = report["findings"].as_array().unwrap().iter();
    let actual: Value = findings
        .map(|finding| {
            json!([
                finding["kind"],
                finding["first_height"],
                finding["last_height"]
            ])
        })
        .collect();
    assert_eq!(actual, json!(expected), "{report:#}");
    report
}

/// Stores `block` with a valid certificate, without executing it.
fn certify_block(writer: &HistoryWriter, mut block: ExecutedBlock) {
    block.digest = block.header.compute_digest();
    let finalization = certify_header(writer.ledger.get_validator_set(), &block.header);
    writer
        .store
        .append_blocks(&[Arc::new(block)], Some(Arc::new(finalization)))
        .unwrap();
}

fn replace_payload(block: &mut ExecutedBlock, batch: Batch) {
    block.batches = vec![batch];
    block.payload = encode_payload(&block.batches);
}

#[test]
fn passes_an_intact_history_without_modifying_it() {
    let workspace = Workspace::new();
    let pin = format!(
        "30:{}",
        write_history(&workspace, 30).ledger.get_finalized_digest()
    );
    fs::remove_file(workspace.get_path("data/blocks/locations.index")).unwrap();
    let files = read_tree(&workspace.get_path("data"));
    let report = workspace.run_json(&format!("audit data --pin {pin}"));
    let expected = json!({
        "passed": true, "pin": pin, "epoch": 2, "certificate_count": 6, "state_root_count": 3,
        "certified_ranges": [[1, 30]], "replayed_ranges": [[1, 30]], "supply": "20000000",
        "batch_count": 33, "transfer_count": 60, "rejected_transfer_count": 30,
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(report[field], *value, "{field}");
    }
    assert_eq!(workspace.run_json("audit data --threads 1"), report);
    assert!(read_tree(&workspace.get_path("data")) == files);
}

#[test]
fn refuses_a_wrong_directory_or_network() {
    let workspace = Workspace::new();
    write_history(&workspace, 2);
    workspace.assert_failure("audit .", "has no finalized block");
    workspace.assert_failure(
        &format!("audit data --network-id {}", hash_bytes(b"other")),
        "but --network-id is",
    );
}

#[test]
fn refuses_an_unsupported_protocol_version_without_reporting_its_quorum_as_faulty() {
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 2);
    let version = ProtocolVersion(ProtocolVersion::LATEST.0 + 1);
    let change = build_protocol_change(writer.ledger.get_validator_set(), version, |_| {});
    let id = build_batch_id(writer.get_next_timestamp_ms(), 0);
    let mut block = writer.build_block(&[]);
    let boundary = writer.build_block(&[change.build_batch(id).unwrap()]);
    let header = &mut block.header;
    (header.height, header.view) = (header.height.next(), header.view.next());
    (header.parent, header.epoch) = (boundary.digest, header.epoch.next());
    header.validator_set = boundary.header.next_validator_set;
    header.next_validator_set = header.validator_set;
    writer.append_block(boundary);
    certify_block(&writer, block);
    drop(writer);
    let output = workspace.run_expecting("audit data", 1);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("install a release that supports it"),
        "{output:?}"
    );
    assert!(output.stdout.is_empty(), "{output:?}");
}

#[test]
fn resumes_at_a_snapshot_after_a_damaged_segment() {
    let workspace = Workspace::new();
    write_history(&workspace, 30);
    flip_bit(&workspace, &find_file(&workspace, "data/segments", 2), 20);
    let report = assert_findings(
        &workspace,
        "",
        &[("corrupt", 12, 12), ("unverified", 12, 16)],
    );
    assert_eq!(report["replayed_ranges"], json!([[1, 11], [17, 30]]));

    flip_bit(&workspace, &find_file(&workspace, "data/snapshots", 0), 20);
    assert_findings(
        &workspace,
        "",
        &[
            ("corrupt", 12, 12),
            ("unverified", 12, 24),
            ("corrupt", 16, 16),
        ],
    );
}

#[test]
fn reports_a_snapshot_of_another_history_that_the_replay_does_not_need() {
    // The state root of block 16 is certified only in the longer history.
    for block_count in [9, 14] {
        let [workspace, other_workspace] = [(); 2].map(|()| Workspace::new());
        append_payments(&mut write_history(&workspace, 8), block_count);
        let mut writer = write_history(&other_workspace, 8);
        for _ in 0..8 {
            let block = writer.build_block(&[sign_payments(&writer, 11)]);
            writer.append_block(block);
        }
        workspace.run_json("audit data");
        for (path, contents) in read_tree(&other_workspace.get_path("data/snapshots")) {
            let name = path.file_name().unwrap().to_str().unwrap();
            if name.contains("16.") {
                workspace.write_file(&format!("data/snapshots/{name}"), contents);
            }
        }
        assert_findings(&workspace, "", &[("corrupt", 16, 16)]);
    }
}

#[test]
fn reports_pruned_payloads() {
    let workspace = Workspace::new();
    let policy = PrunePolicy {
        min_timestamp_ms: None,
        max_size_bytes: Some(0),
    };
    write_history(&workspace, 30)
        .store
        .prune_payloads(policy, Height(9))
        .unwrap();
    let report = assert_findings(&workspace, "", &[("pruned", 1, 8), ("unverified", 1, 16)]);
    assert_eq!(report["transfer_count"], 44);
    assert_eq!(report["is_damaged"], false);

    std::fs::remove_dir_all(workspace.get_path("data/snapshots")).unwrap();
    let expected = [("pruned", 1, 8), ("unverified", 1, 30), ("corrupt", 30, 30)];
    assert_eq!(
        assert_findings(&workspace, "", &expected)["is_damaged"],
        true
    );
}

#[test]
fn does_not_trust_headers_that_a_gap_separates_from_a_certificate() {
    let workspace = Workspace::new();
    write_history(&workspace, 30);
    flip_bit(&workspace, "data/blocks/headers", 317 * (30 - 12) + 100);
    let report = assert_findings(
        &workspace,
        "",
        &[
            ("unverified", 9, 11),
            ("corrupt", 12, 12),
            ("unverified", 13, 16),
        ],
    );
    assert_eq!(report["certified_ranges"], json!([[1, 8], [13, 30]]));
}

#[test]
fn does_not_trust_epochs_after_a_damaged_transition() {
    let workspace = Workspace::new();
    write_history(&workspace, 30);
    flip_bit(&workspace, "data/finalizations/0000000001.epoch", 20);
    flip_bit(&workspace, "data/finalizations/0000000001.checkpoint", 20);
    assert_findings(
        &workspace,
        "",
        &[
            ("corrupt", 7, 30),
            ("corrupt", 8, 8),
            ("unverified", 17, 30),
        ],
    );
}

#[test]
fn rejects_a_forged_certificate_with_a_valid_checksum() {
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 10);
    let block = writer.build_block(&[]);
    let retired_set = writer.network.validators();
    let finalization = Arc::new(certify_header(retired_set, &block.header));
    writer
        .store
        .append_blocks(&[Arc::new(block)], Some(finalization))
        .unwrap();
    drop(writer);
    assert_findings(
        &workspace,
        "",
        &[("unverified", 9, 11), ("corrupt", 11, 11)],
    );
    workspace.assert_failure(
        "audit data extract --block 2",
        "the extracted proof is invalid",
    );
}

#[test]
fn reports_a_substituted_payload_as_corrupt_and_not_as_a_wrong_state_root() {
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 12);
    let block = writer.build_block(&[sign_payments(&writer, 10)]);
    let mut substitute = block.clone();
    replace_payload(&mut substitute, sign_payments(&writer, 99));
    certify_block(&writer, substitute);
    writer.ledger.replay_block(&block).unwrap();
    for _ in 14..=18 {
        let block = writer.build_block(&[]);
        writer.append_block(block);
    }
    drop(writer);
    let report = assert_findings(
        &workspace,
        "",
        &[("corrupt", 13, 13), ("unverified", 13, 18)],
    );
    assert_eq!(report["supply"], Value::Null);
}

#[test]
fn reports_certified_blocks_that_violate_the_rules() {
    type Falsify = fn(&mut HistoryWriter, &mut ExecutedBlock);
    let cases: [(&str, Falsify); 4] = [
        ("signature", |writer, block| {
            writer.network.participant_keys[0] = derive_key(Scheme::ml_dsa44(), "unregistered");
            replace_payload(block, sign_payments(writer, 10));
        }),
        ("outcomes", |_, block| block.outcomes[1] = Outcome::Settled),
        ("executed at height 11", |writer, block| {
            let parent = writer.ledger.get_block(&block.header.parent).unwrap();
            replace_payload(block, parent.batches[0].clone());
        }),
        ("history_root", |_, block| {
            block.header.history_root = hash_bytes(b"other")
        }),
    ];
    for (expected_reason, falsify) in cases {
        let workspace = Workspace::new();
        let mut writer = write_history(&workspace, 11);
        let mut block = writer.build_block(&[sign_payments(&writer, 10)]);
        falsify(&mut writer, &mut block);
        block.header.payload_digest = hash_bytes(&block.payload);
        block.header.receipts_root = block.build_receipts_tree().root();
        certify_block(&writer, block);
        drop(writer);
        assert_findings(&workspace, "--batch-verifier", &[("invalid", 12, 12)]);
        let report = assert_findings(&workspace, "", &[("invalid", 12, 12)]);
        assert!(
            report["findings"][0]["description"]
                .as_str()
                .unwrap()
                .contains(expected_reason),
            "{report}"
        );
    }
}

#[test]
fn reports_a_certified_state_root_that_the_replay_contradicts() {
    let workspace = Workspace::new();
    let mut writer = write_history(&workspace, 9);
    let mut block = writer.build_block(&[]);
    block.header.state_root = hash_bytes(b"other");
    certify_block(&writer, block);
    drop(writer);
    assert_eq!(
        assert_findings(&workspace, "", &[("invalid", 8, 8)])["state_root_count"],
        0
    );
}

#[test]
fn detects_a_fork_and_a_truncation_with_pins() {
    let workspace = Workspace::new();
    write_history(&workspace, 5);
    let digest = hash_bytes(b"other");
    assert_findings(
        &workspace,
        &format!("--pin 4:{digest} --pin 6:{digest}"),
        &[("invalid", 4, 4), ("missing", 6, 6)],
    );
}

fn append_payments(writer: &mut HistoryWriter, block_count: usize) {
    for _ in 0..block_count {
        let block = writer.build_block(&[sign_payments(writer, 10)]);
        writer.append_block(block);
    }
}

#[test]
fn fails_if_committed_blocks_lie_above_the_tip() {
    let workspace = Workspace::new();
    let genesis = write_history(&workspace, 7).network.genesis.clone();
    // Release 0.1.0 reacts in this way to commits that it cannot decode.
    for path in COMMIT_PATHS {
        fs::remove_file(workspace.get_path(path)).unwrap();
    }
    let file_system = Arc::new(DiskFileSystem::open(workspace.get_path("data")).unwrap());
    let store = BlockStore::open(file_system, &genesis, Default::default()).unwrap();
    store.acknowledge_lowered_tip().unwrap();
    assert_findings(&workspace, "", &[("corrupt", 7, 7)]);
}

#[test]
fn names_blocks_after_the_commit_and_fails_if_a_snapshot_covers_them() {
    for block_count in [2, 8] {
        let workspace = Workspace::new();
        let mut writer = write_history(&workspace, 10);
        writer.store.flush().unwrap();
        let commits = COMMIT_PATHS.map(|path| (path, workspace.read_file(path)));
        append_payments(&mut writer, block_count);
        drop(writer);
        for (path, contents) in commits {
            workspace.write_file(path, contents);
        }
        let report = match block_count {
            // The backup of a running validator has this form.
            2 => workspace.run_json("audit data"),
            _ => assert_findings(&workspace, "", &[("corrupt", 11, 16)]),
        };
        assert_eq!(report["uncommitted_height"], 10 + block_count);
    }
}
