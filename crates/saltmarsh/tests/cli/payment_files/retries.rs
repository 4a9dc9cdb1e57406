//! Rejected rows and rejected registrations.

use std::fs;

use super::{RESULTS, assert_paid_amount, derive_reference, pay_rows, read_column};
use crate::support::Network;

/// It exceeds an account's initial balance.
const LARGE_ROW: &str = "0,700,1500.00,";

fn add_funds(network: &Network) {
    network.get_json("issue --config authority.toml --account 0 --amount 1000000");
}

/// Saves the rejected rows of the results, and returns the command that pays them as run `name`.
fn copy_rejected_rows(network: &Network, name: &str) -> String {
    let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
    let lines = results.split_inclusive('\n');
    let text: String = lines.filter(|line| !line.contains(",settled,")).collect();
    fs::write(network.get_path(&format!("{name}.csv")), text).unwrap();
    format!("transfer --file {name}.csv --from-results --no-control-total --run-id {name}")
}

#[test]
fn attempts_a_rejected_row_again_only_with_the_option() {
    let network = Network::start(1);
    let rows = ["0,700,1500.00,INV-1", "1,700,0.01,INV-2"];
    pay_rows(&network, &rows, "first").assert_result(3, "--retry-rejected");
    let batch_ids = read_column(&network, "batch_id");
    pay_rows(&network, &["0,700,1600.00,INV-1"], "second").assert_result(3, "");
    assert_ne!(read_column(&network, "batch_id")[0], batch_ids[0]);
    add_funds(&network);
    pay_rows(&network, &rows, "first").assert_result(3, "");
    assert_eq!(read_column(&network, "batch_id"), batch_ids);
    assert_paid_amount(&network, 1);

    pay_rows(&network, &rows, "first --retry-rejected").assert_result(0, "");
    pay_rows(&network, &rows, "first --retry-rejected").assert_result(9, "");
    pay_rows(
        &network,
        &["0,700,1600.00,INV-1"],
        "second --retry-rejected",
    )
    .assert_result(8, "");
    assert_eq!(read_column(&network, "status"), ["conflict"]);
    assert_paid_amount(&network, 150_001);
}

#[test]
fn pays_one_of_two_copied_rejections_of_an_invoice() {
    let network = Network::start(1);
    let commands = [("monday", "1,701,0.01,"), ("tuesday", "2,701,0.01,")].map(|(name, row)| {
        pay_rows(&network, &[LARGE_ROW, row], name).assert_result(3, "");
        copy_rejected_rows(&network, &format!("{name}-retry"))
    });
    add_funds(&network);
    network.get_json(&commands[0]);
    (network.run_command(&commands[1])).assert_result(1, "line 2: batch");
    pay_rows(
        &network,
        &[LARGE_ROW, "2,701,0.01,"],
        "tuesday --retry-rejected",
    )
    .assert_result(1, "line 2: batch");
    pay_rows(
        &network,
        &[LARGE_ROW, "1,701,0.01,"],
        "monday --retry-rejected",
    )
    .assert_result(8, "duplicates");
    assert_paid_amount(&network, 150_000);
}

#[test]
fn pays_a_copied_rejection_that_equals_a_settled_row_of_its_run() {
    let network = Network::start(1);
    pay_rows(&network, &["0,700,600.00,"; 2], "first").assert_result(3, "");
    assert_eq!(read_column(&network, "status"), ["settled", "rejected"]);
    add_funds(&network);
    network.get_json(&copy_rejected_rows(&network, "retry"));
    assert_paid_amount(&network, 120_000);
}

#[test]
fn refuses_a_copy_of_a_run_that_has_paid_nothing_yet() {
    let network = Network::start(1);
    pay_rows(&network, &[LARGE_ROW], "first").assert_result(3, "");
    let tag = &read_column(&network, "run_tag")[0];
    add_funds(&network);
    pay_rows(&network, &[LARGE_ROW], "second").assert_result(1, &format!("run with tag {tag}"));
    assert_paid_amount(&network, 0);
}

#[test]
fn repeats_a_rejected_registration_without_an_option() {
    let network = Network::start(1);
    // Validators refuse a suspended participant's batches, so another transfer supplies the rejection.
    let rows = ["1,700,0.01,", "2,700,0.01,INV-1"];
    pay_rows(&network, &rows[1..], "first").assert_result(0, "");
    let reference = derive_reference(&network.get_path("genesis.json"), "second", 0);
    let command = format!("transfer --from 999 --to 999 --amount 0 --reference {reference}");
    (network.run_command(&command)).assert_result(3, "payer_not_owned");
    pay_rows(&network, &rows, "second --skip-duplicates").assert_result(0, "");
    assert_paid_amount(&network, 2);
}
