//! Runs on a network whose validators have pruned payments that the record lacks.

use std::fs;

use super::{assert_paid_amount, pay_rows, read_column};
use crate::support::{Network, STATE_DIRECTORY, wait_until};

fn start_pruning_network() -> Network {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    network
}

/// Waits until the first batch of the results is pruned. Returns the option that accepts its absence.
fn wait_for_pruning(network: &Network) -> String {
    let batch_id = &read_column(network, "batch_id")[0];
    wait_until(|| {
        let output = network.run_command(&format!("batch {batch_id} --json"));
        (output.stdout + &output.stderr).contains("history_pruned")
    });
    let height = &network.get_json("block")["header"]["height"];
    format!("--accept-pruned-history {height}")
}

#[test]
fn pays_a_new_file_but_not_an_old_one_again_after_pruning_and_a_lost_record() {
    let network = start_pruning_network();
    let (old_rows, new_rows) = (["0,700,0.05,"], ["0,700,0.10,"]);
    pay_rows(&network, &old_rows, "old").assert_result(0, "");
    let acceptance = wait_for_pruning(&network);
    pay_rows(&network, &old_rows, "old").assert_result(9, "");

    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    pay_rows(&network, &old_rows, "old").assert_result(1, "--accept-pruned-history");
    for run_id in ["old", "copy"] {
        pay_rows(&network, &old_rows, &format!("{run_id} {acceptance}"))
            .assert_result(1, "the duplicate check cannot read");
    }
    let arguments = format!("new {acceptance} --duplicate-window-hours 0");
    pay_rows(&network, &new_rows, &arguments).assert_result(0, "");
    // The acceptance concerned the new run only.
    pay_rows(&network, &old_rows, "old --allow-duplicate").assert_result(1, "pruned");
    assert_paid_amount(&network, 15);
}

#[test]
fn refuses_a_known_run_whose_retry_is_pruned() {
    let network = start_pruning_network();
    let rows = ["0,700,1500.00,"];
    pay_rows(&network, &rows, "first").assert_result(3, "");
    let [state, backup] = [STATE_DIRECTORY, "backup"].map(|name| network.get_path(name));
    fs::rename(&state, &backup).unwrap();
    network.get_json("issue --config authority.toml --account 0 --amount 1000000");
    pay_rows(&network, &rows, "first --retry-rejected").assert_result(0, "");
    let acceptance = wait_for_pruning(&network);

    fs::remove_dir_all(&state).unwrap();
    fs::rename(&backup, &state).unwrap();
    pay_rows(&network, &rows, "first").assert_result(1, "pruned");
    for arguments in ["", "--retry-rejected --allow-duplicate"] {
        pay_rows(&network, &rows, &format!("first {acceptance} {arguments}"))
            .assert_result(1, "which --accept-pruned-history does not cover");
    }
    assert_paid_amount(&network, 150_000);
}
