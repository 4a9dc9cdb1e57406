//! Backups, and the coordinated restart after more than f disks are lost.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::support::{INITIAL_BALANCE, Network, Output, TIMEOUT, wait_until};

const PAYEE: u32 = 700;

impl Network {
    pub fn run_validator_command(&self, index: usize, arguments: &str) -> Output {
        self.run_command(&format!(
            "validator --config validators/{index}/node.toml {arguments}"
        ))
    }

    pub fn settle_transfer(&self) -> u64 {
        self.get_json(&format!("transfer --from 0 --to {PAYEE} --amount 1"))["height"]
            .as_u64()
            .unwrap()
    }

    pub fn erase_disk(&self, index: usize) {
        fs::remove_dir_all(self.generated.layout.get_data_directory(index)).unwrap();
    }

    pub fn restore_backup(&self, index: usize, name: &str) {
        self.erase_disk(index);
        fs::rename(
            self.directory.path().join(name),
            self.generated.layout.get_data_directory(index),
        )
        .unwrap();
    }

    /// Gives validator `index` the block store of `source_index`, and no WAL.
    fn replace_disk(&self, index: usize, source_index: usize) {
        self.run_validator_command(source_index, "backup copy")
            .assert_result(0, "Wrote copy");
        self.restore_backup(index, "copy");
    }

    /// Step 1 of a restart: runs the validators until each survivor has stored the process of each lost one,
    /// and the lost ones have the survivors' blocks.
    pub fn copy_history(&mut self, lost_indexes: &[usize], survivor_indexes: &[usize]) {
        let layout = &self.generated.layout;
        let read_file = |index, name| {
            let path = layout.get_data_directory(index).join("wal").join(name);
            fs::read(path).unwrap_or_default()
        };
        for &index in survivor_indexes {
            self.cluster.start_validator(index).unwrap();
        }
        for &lost_index in lost_indexes {
            let earlier_contents = read_file(lost_index, "lost-process");
            self.cluster.start_validator(lost_index).unwrap();
            wait_until(|| read_file(lost_index, "lost-process") != earlier_contents);
            // The ID precedes the checksum.
            let contents = read_file(lost_index, "lost-process");
            let process_id = &contents[contents.len() - 20..][..16];
            for &index in survivor_indexes {
                wait_until(|| {
                    read_file(index, "peer-processes")
                        .windows(16)
                        .any(|id| id == process_id)
                });
            }
        }
        // Only a validator that is connected to a quorum downloads blocks.
        if lost_indexes.len() + survivor_indexes.len() == self.cluster.validator_count() {
            let get_height = |&index: &usize| self.get_gauge(index, "executed_height");
            let survivor_height = survivor_indexes.iter().map(get_height).max();
            wait_until(|| lost_indexes.iter().map(get_height).min() >= survivor_height);
        }
        self.cluster.stop_all();
    }

    /// Returns the arguments of `recover sign` for the reports of `indexes`.
    pub fn plan_restart(&self, indexes: &[usize]) -> String {
        for &index in indexes {
            self.run_validator_command(index, "recover report")
                .assert_result(0, "Wrote");
        }
        let files = format_file_names(indexes, "report");
        let output = self.run_validator_command(indexes[0], &format!("recover plan {files}"));
        format!(
            "recover sign {files} --block {}",
            parse_field(&output, "Restart block")
        )
    }

    pub fn restart_network(&mut self, indexes: &[usize], sign_arguments: &str) {
        let finish_arguments = format!("recover finish {}", format_file_names(indexes, "vote"));
        // Each step must be repeatable.
        for arguments in [
            sign_arguments,
            sign_arguments,
            &finish_arguments,
            &finish_arguments,
        ] {
            for &index in indexes {
                self.run_validator_command(index, arguments)
                    .assert_result(0, "");
            }
        }
        for &index in indexes {
            self.cluster.start_validator(index).unwrap();
        }
        for &index in indexes {
            self.cluster
                .wait_until_validator_ready(index, TIMEOUT)
                .unwrap();
        }
    }

    /// Kills all validators while an acknowledged block is only in the WAL of validator 0, and
    /// returns how often `settle_block`, which returns a height, was called.
    fn crash_before_flush(&mut self, mut settle_block: impl FnMut(&Self) -> u64) -> u64 {
        let mut call_count = 0;
        wait_until(|| {
            self.start_validators();
            let height = settle_block(self);
            call_count += 1;
            self.cluster
                .kill_validators(&Vec::from_iter(0..self.cluster.validator_count()));
            let report = self.run_validator_command(0, "recover report");
            parse_field(&report, "Stored height")
                .parse::<u64>()
                .unwrap()
                < height
        });
        call_count
    }

    /// Returns the number of transfers that validator `index` has executed once it reaches `height`.
    pub fn count_transfers(&self, index: usize, height: u64) -> u64 {
        let mut account = Value::Null;
        wait_until(|| {
            let output = self.run_command(&format!("balance {PAYEE} --validator {index} --json"));
            account = serde_json::from_str(&output.stdout).unwrap_or_default();
            account["finalized_height"].as_u64() >= Some(height)
        });
        account["balance"].as_str().unwrap().parse::<u64>().unwrap() - INITIAL_BALANCE
    }

    /// Settles one more transfer, and checks every validator's state and the history.
    pub fn assert_transfer_count(&mut self, transfer_count: u64) {
        let height = self.settle_transfer();
        for index in 0..self.cluster.validator_count() {
            assert_eq!(self.count_transfers(index, height), transfer_count + 1);
            let log = fs::read_to_string(self.generated.layout.get_log_file(index)).unwrap();
            assert!(!log.contains("conflicting votes"), "{log}");
        }
        self.cluster.stop_all();
        assert_eq!(self.get_json("audit validators/0/data")["passed"], true);
    }
}

fn format_file_names(indexes: &[usize], extension: &str) -> String {
    indexes
        .iter()
        .map(|index| format!(" {index}.{extension}"))
        .collect()
}

#[track_caller]
pub fn parse_field<'a>(output: &'a Output, name: &str) -> &'a str {
    output.assert_result(0, name);
    output
        .stdout
        .lines()
        .find_map(|line| line.strip_prefix(name))
        .unwrap()
        .trim()
}

#[test]
fn restart_keeps_a_transfer_that_is_only_in_surviving_wals() {
    let mut network = Network::generate(4, |_| {});
    let transfer_count = network.crash_before_flush(Network::settle_transfer);
    network.replace_disk(2, 0);
    network.replace_disk(3, 0);
    network.copy_history(&[2, 3], &[0, 1]);
    let sign_arguments = network.plan_restart(&[0, 1, 2, 3]);
    network.restart_network(&[0, 2, 3], &sign_arguments);
    // A survivor that did not sign follows the restart block's finalization.
    network.cluster.start_validator(1).unwrap();
    network.assert_transfer_count(transfer_count);
    network
        .run_validator_command(2, "recover finish 0.vote 2.vote 3.vote")
        .assert_result(1, "restart block");
}

#[test]
fn one_survivor_suffices_with_fewer_than_four_validators() {
    let mut network = Network::generate(3, |_| {});
    let transfer_count = network.crash_before_flush(Network::settle_transfer);
    network.replace_disk(1, 0);
    network.replace_disk(2, 0);
    network.copy_history(&[1, 2], &[0]);
    let sign_arguments = network.plan_restart(&[0, 1, 2]);
    network.restart_network(&[0, 1, 2], &sign_arguments);
    network.assert_transfer_count(transfer_count);
}

#[test]
fn restart_from_a_backup_alone_requires_accepting_data_loss() {
    let mut network = Network::start(1);
    network.settle_transfer();
    network.cluster.stop_all();
    network
        .run_validator_command(0, "backup old")
        .assert_result(0, "");
    network.start_validators();
    network.settle_transfer();
    network.cluster.stop_all();
    network.restore_backup(0, "old");

    let sign_arguments = network.plan_restart(&[0]);
    network
        .run_validator_command(0, &sign_arguments)
        .assert_result(1, "0 reports are of intact WALs, but 1 are needed");
    network
        .run_validator_command(0, "recover plan 0.report")
        .assert_result(
            0,
            "suspensions, key rotations and authority changes, which makes replaced keys valid again: \
             repeat them before clients can reach the API",
        );
    network.restart_network(&[0], &format!("{sign_arguments} --accept-data-loss"));
    network.assert_transfer_count(1);
}

/// Returns a stopped network whose archive ends near the returned height, above the backup `old`
/// and the copy `disk-snapshot`.
fn archive_blocks_above_backup() -> (Network, u64) {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.block_interval_ms = 2;
        // An idle chain has ten blocks per term.
        spec.parameters.term_duration_ms = 50;
        spec.parameters.checkpoint_interval_blocks = 128;
        spec.node_config.archive = Some(toml::from_str("location = 'archive'").unwrap());
    });
    let directory = network.generated.layout.get_validator_directory(0);
    let [data, archive] = ["data", "archive"].map(|name| directory.join(name));
    fs::create_dir(&archive).unwrap();
    network.start_validators();
    network.settle_transfer();
    network.cluster.stop_all();
    network
        .run_validator_command(0, "backup old")
        .assert_result(0, "");
    let disk_snapshot = network.get_path("disk-snapshot");
    let mut copy = Command::new("cp");
    let status = copy.arg("-Rp").args([&data, &disk_snapshot]).status();
    assert!(status.unwrap().success());
    network.start_validators();
    // The window of this height has a certificate above the backup.
    let end_height = (network.settle_transfer() + 256).next_multiple_of(1024);
    network.wait_for_height(end_height);
    network.cluster.stop_all();
    network.start_validators();
    wait_until(|| {
        let height = network.get_gauge(0, "finalized_height");
        network.get_gauge(0, "archive_pending_blocks") + end_height <= height + 512
    });
    network.cluster.stop_all();
    (network, end_height)
}

#[test]
#[should_panic(expected = "the restart reverses archived blocks")]
fn restart_from_a_backup_keeps_the_later_blocks_of_the_archive() {
    let (network, end_height) = archive_blocks_above_backup();
    network.restore_backup(0, "old");
    network.plan_restart(&[0]);
    let output = network.run_validator_command(0, "recover plan 0.report");
    let restart_height: u64 = parse_field(&output, "Restart height").parse().unwrap();
    assert!(
        restart_height > end_height - 128,
        "the restart reverses archived blocks from height {restart_height} on"
    );
}

#[test]
fn restart_reports_the_archived_blocks_that_it_reverses() {
    let (mut network, end_height) = archive_blocks_above_backup();
    let archive = (network.generated.layout.get_validator_directory(0)).join("archive");
    let run_plan = |network: &Network| {
        let sign_arguments = network.plan_restart(&[0]);
        let output = network.run_validator_command(0, "recover plan 0.report");
        (sign_arguments, output)
    };
    let (_, output) = run_plan(&network);
    assert_eq!(parse_field(&output, "Archive"), "no later certified block");
    output.assert_result(0, "every final block is kept");

    // This WAL appears to be intact, so only the archive shows the loss.
    network.restore_backup(0, "disk-snapshot");
    let unmounted = archive.with_extension("unmounted");
    let (sign_arguments, output) = run_plan(&network);
    assert!(!output.stdout.contains("every final block is kept"));
    let field = parse_field(&output, "Archive");
    let archived_view: u64 = field.split([' ', ',']).nth(6).unwrap().parse().unwrap();
    assert!(parse_field(&output, "Restart view").parse::<u64>().unwrap() > archived_view);
    let output = network.run_validator_command(0, &sign_arguments);
    output.assert_result(1, "the archive has a final block");
    output.assert_result(1, "add only --accept-data-loss");

    network.restore_backup(0, "old");
    let (_, output) = run_plan(&network);
    let field = parse_field(&output, "Archive");
    let height: u64 = field.split([' ', ',']).nth(3).unwrap().parse().unwrap();
    assert!(height >= end_height - 128, "{field}");
    let restart_height = parse_field(&output, "Restart height");
    output.assert_result(0, &format!("heights {restart_height} to {height}"));

    fs::rename(&archive, &unmounted).unwrap();
    let (_, output) = run_plan(&network);
    assert!(parse_field(&output, "Archive").starts_with("unreadable"));
    fs::create_dir(&archive).unwrap();
    let (sign_arguments, output) = run_plan(&network);
    assert!(parse_field(&output, "Archive").starts_with("empty"));
    fs::rename(&unmounted, &archive).unwrap();

    // The certificates that are still archived then belong to a chain that is already reversed.
    let arguments = format!("{sign_arguments} --accept-data-loss");
    for arguments in [&arguments, "recover finish 0.vote"] {
        network
            .run_validator_command(0, arguments)
            .assert_result(0, "");
    }
    let (_, output) = run_plan(&network);
    assert_eq!(parse_field(&output, "Archive"), "no later certified block");
    network.start_validators();
    network.assert_transfer_count(1);
}

#[test]
fn report_of_an_abandoned_restart_does_not_count_as_intact() {
    let mut network = Network::start(4);
    network.cluster.stop_all();
    network.plan_restart(&[0, 1, 2, 3]);
    for index in 0..3 {
        network.cluster.start_validator(index).unwrap();
    }
    network
        .cluster
        .wait_until_validator_ready(0, TIMEOUT)
        .unwrap();
    network.settle_transfer();
    network.cluster.kill_validators(&[0, 1, 2]);
    for index in [1, 2] {
        network
            .run_validator_command(3, "backup copy")
            .assert_result(0, "Wrote copy");
        network.restore_backup(index, "copy");
    }
    network.copy_history(&[1, 2], &[3]);

    let sign_arguments = network.plan_restart(&[1, 2, 3]);
    let files = format_file_names(&[0, 1, 2, 3], "report");
    let plan = network.run_validator_command(3, &format!("recover plan {files}"));
    let digest = parse_field(&plan, "Restart block");
    for arguments in [
        sign_arguments,
        format!("recover sign {files} --block {digest}"),
    ] {
        network
            .run_validator_command(3, &arguments)
            .assert_result(1, "1 reports are of intact WALs, but 2 are needed");
    }
    assert_eq!(parse_field(&plan, "Outdated report"), "validators [0]");

    for index in 1..3 {
        network.replace_disk(index, 0);
    }
    network.copy_history(&[1, 2], &[0, 3]);
    let sign_arguments = network.plan_restart(&[0, 1, 2, 3]);
    network.restart_network(&[0, 1, 2], &sign_arguments);
    network.cluster.start_validator(3).unwrap();
    network.assert_transfer_count(1);
}

#[test]
fn restart_refuses_operator_mistakes() {
    let mut network = Network::start(2);
    network.settle_transfer();
    network
        .run_validator_command(0, "recover report")
        .assert_result(1, "another process");
    network.cluster.stop_all();
    let directory = network.directory.path().to_owned();
    let assert_result = |index, arguments: &str, expected_code, expected_text| {
        network
            .run_validator_command(index, arguments)
            .assert_result(expected_code, expected_text)
    };
    assert_result(1, "recover report --output-directory old", 0, "intact");
    network.erase_disk(1);
    let sign_arguments = network.plan_restart(&[0, 1]);
    assert_result(1, &sign_arguments, 1, "until this one has caught up");
    network.replace_disk(1, 0);
    assert_result(1, &sign_arguments, 1, "write a new report");

    network.copy_history(&[1], &[0]);
    let assert_result = |index, arguments: &str, expected_code, expected_text| {
        network
            .run_validator_command(index, arguments)
            .assert_result(expected_code, expected_text)
    };
    let sign_arguments = network.plan_restart(&[0, 1]);
    assert_result(
        0,
        "recover plan 1.report old/1.report",
        1,
        "a different report",
    );
    let metadata = directory.join("1.report").metadata().unwrap();
    assert_eq!(
        std::os::unix::fs::MetadataExt::mode(&metadata) & 0o777,
        0o600
    );
    let mut contents = fs::read(directory.join("1.report")).unwrap();
    let index = contents.len() - 300;
    contents[index] ^= 1;
    fs::write(directory.join("damaged.report"), contents).unwrap();
    assert_result(
        0,
        "recover plan damaged.report",
        1,
        "signature does not verify",
    );
    assert_result(0, "recover plan genesis.json", 1, "genesis.json is invalid");
    let large_file = std::fs::File::create(network.get_path("large.report")).unwrap();
    large_file.set_len(257 << 20).unwrap();
    assert_result(0, "recover plan large.report", 1, "--max-report-mib");
    assert_result(
        0,
        "recover plan large.report --max-report-mib 257",
        1,
        "large.report is invalid",
    );
    assert_result(
        0,
        &format!("recover sign 0.report --block {:064}", 0),
        1,
        "but --block is",
    );

    assert_result(0, &sign_arguments, 0, "Wrote");
    network
        .run_command("node --config validators/0/node.toml")
        .assert_result(78, "recover finish");
    assert_result(0, "recover finish 0.vote 0.vote", 1, "the quorum is 2");
    assert_result(1, "recover finish 0.vote", 1, "signed no restart block");
    network.restart_network(&[0, 1], &sign_arguments);
    network.assert_transfer_count(1);
}

#[test]
fn backups_of_a_running_validator_pass_the_audit_and_restore_it() {
    let mut network = Network::start(4);
    // An audit needs a stored block, and a shutdown flushes the block store.
    network.count_transfers(0, 1);
    network.cluster.stop_all();
    network.start_validators();
    network
        .run_validator_command(0, "backup backup-0")
        .assert_result(0, " 0 bytes linked");
    network
        .run_validator_command(0, "backup backup-0")
        .assert_result(1, "already exists");
    let mut count = 0;
    wait_until(|| {
        network.settle_transfer();
        count += 1;
        let output = network.run_validator_command(
            0,
            &format!("backup backup-{count} --previous backup-{}", count - 1),
        );
        output.assert_result(0, "Wrote");
        assert_eq!(
            network.get_json(&format!("audit backup-{count}"))["passed"],
            true
        );
        count >= 10 && !output.stdout.contains(" 0 bytes linked")
    });
    assert!(!network.directory.path().join("backup-0/wal").exists());
    network.cluster.kill_validator(0);
    network.restore_backup(0, &format!("backup-{count}"));
    network.cluster.start_validator(0).unwrap();
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    // The restored validator is now needed for a quorum.
    network.cluster.kill_validator(1);
    let height = network.settle_transfer();
    assert_eq!(network.count_transfers(0, height), count + 1);
}
