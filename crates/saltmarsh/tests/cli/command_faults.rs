//! Backups and coordinated restarts with the wrong clocks and failed reads of `command_faults.c`.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use saltmarsh_node::{NodeConfig, read_json};
use saltmarsh_storage::{BlockStore, BlockStoreConfig, DiskFileSystem, NodeStatus, StatusLock};
use saltmarsh_types::{Decode, Encode, Epoch, ExecutedBlock, Header, Height};

use crate::disk_loss::parse_field;
use crate::support::{Network, Output, build_command, wait_until};

const REPORT_FILES: &str = "0.report 1.report 2.report 3.report";

impl Network {
    /// Runs a command of validator `index` with the environment variable `fault`.
    fn run_with_fault(&self, index: usize, arguments: &str, fault: (&str, &str)) -> Output {
        self.run_with_faults(index, arguments, &[fault])
    }

    fn run_with_faults(&self, index: usize, arguments: &str, faults: &[(&str, &str)]) -> Output {
        let library = self.get_path("command_faults.so");
        if !library.exists() {
            let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/command_faults.c");
            let mut command = Command::new("cc");
            command
                .args([source, "-shared", "-fPIC", "-o"])
                .arg(&library);
            assert!(command.status().unwrap().success());
        }
        let arguments = format!("validator --config validators/{index}/node.toml {arguments}");
        let mut command = build_command(self.directory.path(), &arguments);
        let output = command
            .env("LD_PRELOAD", library)
            .envs(faults.iter().copied())
            .output()
            .unwrap();
        Output {
            exit_code: output.status.code().unwrap(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }

    fn write_reports(&self, indexes: &[usize]) {
        for &index in indexes {
            self.run_validator_command(index, "recover report")
                .assert_result(0, "Wrote");
        }
    }
}

/// Returns four stopped validators, of which 2 and 3 have restored a backup of validator 0.
fn build_network_with_two_lost_wals() -> Network {
    let mut network = Network::start(4);
    network.settle_transfer();
    network.cluster.stop_all();
    for index in [2, 3] {
        network
            .run_validator_command(0, "backup copy")
            .assert_result(0, "Wrote copy");
        network.restore_backup(index, "copy");
    }
    network.copy_history(&[2, 3], &[0, 1]);
    network
}

#[test]
fn backup_fails_if_read_errors_hide_blocks_of_the_previous_one() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.block_interval_ms = 2;
        // An idle chain has ten blocks per term.
        spec.parameters.term_duration_ms = 50;
        spec.parameters.checkpoint_interval_blocks = 128;
    });
    network.start_validators();
    let height = network.settle_transfer();
    network.cluster.stop_all();
    network
        .run_validator_command(0, "backup previous")
        .assert_result(0, "Wrote");
    let (arguments, fault) = (
        "backup next --previous previous",
        ("UNREADABLE_PATH", "/previous/segments/"),
    );
    // The validator still has these blocks.
    network
        .run_with_fault(0, "backup unpruned --previous previous", fault)
        .assert_result(0, "with blocks 0 to");

    network.edit_config(0, |config| {
        config.storage.max_payload_bytes = Some(0);
        config.storage.prune_without_archive = true;
    });
    network.start_validators();
    wait_until(|| network.get_gauge(0, "prune_height") > height);
    network.cluster.stop_all();
    network
        .run_with_fault(0, arguments, fault)
        .assert_result(1, "I/O errors");
    network
        .run_validator_command(0, arguments)
        .assert_result(0, "Wrote");
    assert_eq!(network.get_json("audit next")["transfer_count"], 1);
}

#[test]
fn backup_warns_if_its_last_block_is_old() {
    let mut network = Network::start(1);
    network.settle_transfer();
    network.cluster.stop_all();
    for (offset_s, expected) in [("-3600", false), ("60", true)] {
        let arguments = format!("backup backup{offset_s}");
        let output = network.run_with_fault(0, &arguments, ("CLOCK_OFFSET_S", offset_s));
        output.assert_result(0, "Wrote");
        assert_eq!(output.stderr.contains("lacks any later payment"), expected);
    }
}

#[test]
fn backup_of_a_running_validator_without_current_blocks_is_kept_but_fails() {
    let mut network = Network::generate(2, |_| {});
    let assert_backup_fails = |network: &Network, name: &str, offset_s| {
        let faults = [("CLOCK_OFFSET_S", offset_s), ("MONOTONIC_RATE", "50")];
        network
            .run_with_faults(0, &format!("backup {name}"), &faults)
            .assert_result(1, "keep the older backups");
        assert!(network.get_path(name).join("blocks/commit-0").exists());
    };
    // Without its peer, validator 0 finalizes nothing.
    network.cluster.start_validator(0).unwrap();
    let path = network.get_path("validators/0/data/blocks/commit-1");
    wait_until(|| path.exists());
    assert_backup_fails(&network, "empty", "0");
    assert!(
        !NodeStatus::CurrentTip
            .is_set(&network.get_path("validators/0/data"))
            .unwrap()
    );

    network.cluster.stop_all();
    network.start_validators();
    network.settle_transfer();
    // Block time is ahead of this clock, so only the next flush shows that the tip is current.
    network
        .run_with_fault(0, "backup current", ("CLOCK_OFFSET_S", "-3600"))
        .assert_result(0, "Wrote");
    network.cluster.pause_validator(0);
    assert_backup_fails(&network, "old", "60");
    assert_backup_fails(&network, "constant", "-3600");
    network.cluster.resume_validator(0);
}

/// Returns a stopped validator's blocks, and its emptied data directory, which is open as that of a
/// running one is.
fn replace_running_disk() -> (Network, BlockStore, BlockStore) {
    let mut network = Network::start(1);
    network.settle_transfer();
    network.wait_for_height(4);
    network.cluster.stop_all();
    let [source, data] = ["source", "validators/0/data"].map(|name| network.get_path(name));
    fs::rename(&data, &source).unwrap();
    let genesis = read_json(&network.get_path("genesis.json")).unwrap();
    let [source, store] = [source, data].map(|path| {
        let file_system = Arc::new(DiskFileSystem::open(path).unwrap());
        BlockStore::open(file_system, &genesis, BlockStoreConfig::default()).unwrap()
    });
    (network, source, store)
}

#[test]
fn backup_fails_while_its_validator_catches_up_and_block_time_is_ahead() {
    let (network, source, store) = replace_running_disk();
    let mut header = source
        .get_block(Height(0))
        .unwrap()
        .into_option()
        .unwrap()
        .header
        .clone();
    header.timestamp_ms = source.get_tip().timestamp_ms;
    let faults = [("CLOCK_OFFSET_S", "-3600"), ("MONOTONIC_RATE", "10")];
    std::thread::scope(|scope| {
        let backup = scope.spawn(|| network.run_with_faults(0, "backup behind", &faults));
        wait_until(|| {
            (header.height, header.parent) =
                (header.height.next(), store.get_tip().compute_digest());
            let block = ExecutedBlock::from_bytes(header.to_bytes()).unwrap();
            store.append_blocks(&[Arc::new(block)], None).unwrap();
            store.flush().unwrap();
            backup.is_finished()
        });
        let output = backup.join().unwrap();
        output.assert_result(1, "stores no current block");
    });
}

#[test]
fn backup_fails_if_its_validator_has_stalled_in_constant_block_time() {
    let (network, source, store) = replace_running_disk();
    let mut header = store.get_tip();
    header.timestamp_ms = source.get_tip().timestamp_ms;
    for _ in 0..2 {
        (header.height, header.parent) = (header.height.next(), store.get_tip().compute_digest());
        let block = ExecutedBlock::from_bytes(header.to_bytes()).unwrap();
        store.append_blocks(&[Arc::new(block)], None).unwrap();
    }
    store.flush().unwrap();
    let output = network.run_with_faults(0, "backup behind", &[("MONOTONIC_RATE", "10")]);
    output.assert_result(1, "stores no current block");
}

/// Runs a backup of validator 0 whose clock has the time of `tip`.
fn run_backup_at(network: &Network, tip: &Header, arguments: &str) -> Output {
    let now_ms = saltmarsh_node::read_clocks().unix_ms;
    let offset_s = format!("-{}", (now_ms - tip.timestamp_ms) / 1000);
    network.run_with_fault(
        0,
        &format!("backup {arguments}"),
        ("CLOCK_OFFSET_S", &offset_s),
    )
}

#[test]
fn backup_fails_while_its_validator_backfills() {
    let (network, source, store) = replace_running_disk();
    let (tip, validators) = (
        source.get_tip(),
        source.get_validator_set(Epoch(0)).unwrap(),
    );
    let frontier = source
        .get_history_frontier(tip.height.0)
        .unwrap()
        .into_option();
    (store.install_base(&tip, frontier.unwrap(), validators.into_option().unwrap())).unwrap();
    store
        .append_blocks(&[], source.get_latest_finalization())
        .unwrap();
    store.flush().unwrap();
    let run_backup = |arguments| run_backup_at(&network, &tip, arguments);
    run_backup("partial").assert_result(1, "still backfilling");
    assert!(network.get_path("partial/blocks/commit-0").exists());
    run_backup("completed --previous source").assert_result(0, "with blocks 0 to");
    drop(store);
    run_backup("stopped").assert_result(0, "the backup lacks blocks");
}

#[test]
fn backup_fails_until_catch_up_has_stored_the_certificate_of_its_tip() {
    let (network, source, store) = replace_running_disk();
    let block = source.get_block(Height(1)).unwrap().into_option().unwrap();
    store.append_blocks(&[block], None).unwrap();
    let tip = store.flush().unwrap();
    run_backup_at(&network, &tip, "uncertified").assert_result(1, "no audit can verify");
    drop(store);
    run_backup_at(&network, &tip, "stopped").assert_result(0, "no audit can verify");
}

#[test]
fn backup_fails_while_its_validator_regains_pruned_blocks() {
    let mut network = Network::generate(4, |_| {});
    let path = network.generated.layout.get_node_config_file(0);
    let mut config = NodeConfig::load(&path).unwrap();
    (
        config.storage.max_payload_bytes,
        config.storage.prune_without_archive,
    ) = (Some(1), true);
    config.save(&path).unwrap();
    network.start_validators();
    let height = network.settle_transfer();
    network.seal_block(height);
    wait_until(|| network.get_gauge(0, "prune_height") > height);
    network.cluster.stop_all();

    // The test stands in for a node whose download takes longer than the backup.
    let data_directory = &config.data_directory;
    let genesis = read_json(&network.get_path("genesis.json")).unwrap();
    let file_system = Arc::new(DiskFileSystem::open(data_directory).unwrap());
    let store = BlockStore::open(file_system, &genesis, BlockStoreConfig::default()).unwrap();
    let mut lock = StatusLock::new(data_directory, NodeStatus::RegainingHistory);
    run_backup_at(&network, &store.get_tip(), "pruned").assert_result(0, "the backup lacks blocks");
    lock.set_held(true);
    run_backup_at(&network, &store.get_tip(), "partial").assert_result(1, "still backfilling");
    drop((lock, store));

    config.storage.max_payload_bytes = None;
    config.save(&path).unwrap();
    let is_regaining = || NodeStatus::RegainingHistory.is_set(data_directory).unwrap();
    network.cluster.start_validator(0).unwrap();
    wait_until(is_regaining);
    assert_ne!(network.get_gauge(0, "sync_missing_blocks"), 0);
    for index in 1..4 {
        network.cluster.start_validator(index).unwrap();
    }
    wait_until(|| !is_regaining());
    assert_eq!(network.get_gauge(0, "sync_missing_blocks"), 0);
}

/// Returns the arguments of `recover sign` for the four reports.
fn plan_signing(network: &Network) -> String {
    let plan = network.run_validator_command(0, &format!("recover plan {REPORT_FILES}"));
    assert_eq!(parse_field(&plan, "Intact WAL"), "validators [0, 1]");
    let digest = parse_field(&plan, "Restart block");
    format!("recover sign {REPORT_FILES} --block {digest}")
}

#[test]
fn agreed_restart_block_can_be_signed_after_a_future_report_becomes_current() {
    let network = build_network_with_two_lost_wals();
    network.write_reports(&[2, 3, 0]);
    network
        .run_with_fault(1, "recover report", ("CLOCK_OFFSET_S", "3600"))
        .assert_result(0, "intact");
    let arguments = plan_signing(&network);
    for (index, offset_s) in [(0, "0"), (2, "0"), (3, "7200")] {
        network
            .run_with_fault(index, &arguments, ("CLOCK_OFFSET_S", offset_s))
            .assert_result(0, "Wrote");
    }
    network
        .run_validator_command(3, "recover finish 0.vote 2.vote 3.vote")
        .assert_result(0, "is final");
}

#[test]
fn restart_block_is_not_signed_if_most_reports_are_dated_in_the_future() {
    let network = build_network_with_two_lost_wals();
    for index in [2, 3] {
        network
            .run_with_fault(index, "recover report", ("CLOCK_OFFSET_S", "3600"))
            .assert_result(0, "lost");
    }
    network.write_reports(&[0, 1]);
    network
        .run_validator_command(0, &plan_signing(&network))
        .assert_result(1, "ahead of this clock");
    network.write_reports(&[2, 3]);
    network
        .run_validator_command(0, &plan_signing(&network))
        .assert_result(0, "Wrote");
}

#[test]
fn report_of_an_earlier_attempt_is_outdated_despite_slow_clocks() {
    let mut network = build_network_with_two_lost_wals();
    network.write_reports(&[1]);
    network.copy_history(&[2, 3], &[0, 1]);
    for index in [2, 3] {
        network
            .run_with_fault(index, "recover report", ("CLOCK_OFFSET_S", "-3600"))
            .assert_result(0, "lost");
    }
    network.write_reports(&[0]);
    let plan = network.run_validator_command(0, &format!("recover plan {REPORT_FILES}"));
    assert_eq!(parse_field(&plan, "Outdated report"), "validators [1]");
}

#[test]
fn loss_time_of_a_clock_that_was_ahead_does_not_outdate_new_reports() {
    let network = build_network_with_two_lost_wals();
    network
        .run_with_fault(3, "recover report", ("CLOCK_OFFSET_S", "3600"))
        .assert_result(0, "lost");
    network.write_reports(&[2, 3, 0, 1]);
    plan_signing(&network);
}
