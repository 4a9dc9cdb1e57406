//! Validators that return after a restart with data loss, on real processes.

use std::fs;

use saltmarsh_engine::restart::SignedRecords;
use saltmarsh_types::{Decode, Encode};

use crate::disk_loss::parse_field;
use crate::restart_history::open_store;
use crate::support::{Network, TIMEOUT, wait_until};

/// Restarts validators 0 to 2 from a backup with one transfer, and starts none. Validator 3 has
/// three more transfers. Returns the restart height.
fn reverse_transfers(network: &mut Network) -> u64 {
    network.count_transfers(0, network.settle_transfer());
    network.cluster.stop_all();
    for index in 0..3 {
        network
            .run_validator_command(0, &format!("backup old-{index}"))
            .assert_result(0, "Wrote");
    }
    network.start_validators();
    let heights = [(); 3].map(|()| network.settle_transfer());
    network.count_transfers(3, heights[2]);
    restart_from_backups(network)
}

/// Stops the validators, and restarts 0 to 2 from `old-0` to `old-2`. Returns the restart height.
pub fn restart_from_backups(network: &mut Network) -> u64 {
    network.cluster.stop_all();
    for index in 0..3 {
        network.restore_backup(index, &format!("old-{index}"));
    }
    let arguments = format!("{} --accept-data-loss", network.plan_restart(&[0, 1, 2]));
    for index in 0..3 {
        network
            .run_validator_command(index, &arguments)
            .assert_result(0, "Wrote");
    }
    let outputs = [0, 1, 2]
        .map(|index| network.run_validator_command(index, "recover finish 0.vote 1.vote 2.vote"));
    let pin = parse_field(&outputs[2], "Pin");
    pin.split_once(':').unwrap().0.parse().unwrap()
}

fn read_restart_file(network: &Network, index: usize) -> Option<Vec<u8>> {
    let directory = network.generated.layout.get_validator_directory(index);
    fs::read(directory.join("keys/restarts.bin")).ok()
}

fn has_reversed_data(network: &Network, index: usize) -> bool {
    let directory = network.generated.layout.get_data_directory(index);
    directory.join("reversed").exists()
}

/// Starts validator 3, which can start again before it listens for clients, and waits for its records.
fn start_survivor(network: &mut Network) {
    let _ = network.cluster.start_validator(3);
    wait_until(|| read_restart_file(network, 3).is_some());
}

#[test]
fn validator_that_returns_with_a_reversed_chain_moves_it_aside_and_rejoins() {
    let mut network = Network::start(4);
    reverse_transfers(&mut network);
    // One signer suffices, although no quorum runs.
    network.cluster.start_validator(0).unwrap();
    start_survivor(&mut network);
    assert_eq!(
        read_restart_file(&network, 3),
        read_restart_file(&network, 0)
    );
    for index in [1, 2] {
        network.cluster.start_validator(index).unwrap();
    }
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(
        [0, 3].map(|index| has_reversed_data(&network, index)),
        [false, true]
    );
    network.assert_transfer_count(1);
}

#[test]
fn records_of_an_earlier_restart_spread_from_one_validator() {
    let mut network = Network::start(4);
    let height = reverse_transfers(&mut network);
    // Without these files, the directories are like those after a restart by release 0.4.0.
    for index in 0..3 {
        let directory = network.generated.layout.get_validator_directory(index);
        for path in ["keys/restarts.bin", "data/blocks/restart-history"] {
            fs::remove_file(directory.join(path)).unwrap();
        }
    }
    let assert_result = |index, arguments: &str, expected_code, expected_text| {
        let output = network.run_validator_command(index, &format!("recover {arguments}"));
        output.assert_result(expected_code, expected_text);
    };
    assert_result(
        0,
        &format!("sign-earlier {}", height + 1),
        1,
        "no header at height",
    );
    // The survivor has another block at the restart height.
    for (index, height) in [(0, 0), (0, height - 1), (3, height)] {
        let arguments = format!("sign-earlier {height}");
        assert_result(index, &arguments, 1, "is not a restart block");
    }
    for index in 0..3 {
        assert_result(index, &format!("sign-earlier {height}"), 0, "Wrote");
    }
    let directory = network.directory.path();
    let mut other =
        SignedRecords::from_bytes(fs::read(directory.join("2.records")).unwrap()).unwrap();
    other.records[0].view.0 += 1;
    fs::write(directory.join("3.records"), other.to_bytes()).unwrap();
    assert_result(
        0,
        "adopt-earlier 0.records 1.records",
        1,
        "expected a quorum of 3",
    );
    assert_result(
        0,
        "adopt-earlier 0.records 1.records 3.records",
        1,
        "different restart records",
    );
    assert_result(
        0,
        "adopt-earlier 0.records 1.records 2.records",
        0,
        "Restart 1",
    );

    network.cluster.start_validator(0).unwrap();
    for index in [1, 2] {
        let _ = network.cluster.start_validator(index);
    }
    start_survivor(&mut network);
    wait_until(|| (1..3).all(|index| read_restart_file(&network, index).is_some()));
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(
        [0, 1, 3].map(|index| has_reversed_data(&network, index)),
        [false, false, true]
    );
    network.assert_transfer_count(1);
}

#[test]
fn plan_prints_the_last_kept_height_and_an_earlier_time_than_that_of_its_block() {
    let mut network = Network::start(4);
    network.count_transfers(0, network.settle_transfer());
    network.cluster.stop_all();
    network
        .run_validator_command(0, "backup old")
        .assert_result(0, "Wrote");
    let tip = open_store(&network.get_path("old"), &network.generated.genesis).get_tip();
    network.restore_backup(0, "old");
    network
        .run_validator_command(0, "recover report")
        .assert_result(0, "Wrote");
    let output = network.run_validator_command(0, "recover plan 0.report");
    assert_eq!(
        parse_field(&output, "Last kept height"),
        tip.height.to_string()
    );
    let time: jiff::Timestamp = parse_field(&output, "Last timestamp").parse().unwrap();
    assert_eq!(time.as_millisecond() as u64, tip.timestamp_ms - 1);
}

#[test]
fn retire_keys_refuses_the_backup_and_the_validators_of_a_reversed_rotation() {
    let mut network = Network::start(4);
    network.count_transfers(0, network.settle_transfer());
    network.cluster.stop_all();
    for index in 0..3 {
        let output = network.run_validator_command(0, &format!("backup old-{index}"));
        output.assert_result(0, "Wrote");
    }
    network.start_validators();
    network.rotate_voting_keys(3);
    network.count_transfers(3, network.settle_transfer());
    network
        .run_command("export validators")
        .assert_result(0, "");
    network.cluster.stop_all();
    network
        .run_validator_command(3, "backup rotated")
        .assert_result(0, "Wrote");
    restart_from_backups(&mut network);
    (0..3).for_each(|index| network.cluster.start_validator(index).unwrap());
    start_survivor(&mut network);
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    let output = network.run_validator_command(3, "retire-keys --backup rotated");
    output.assert_result(1, "a restart has reversed the blocks of rotated");
    let directory = network.generated.layout.get_validator_directory(3);
    assert!(directory.join("keys/voting-0.key").exists());
    assert!(directory.join("keys/restart-signers.json").exists());
}
