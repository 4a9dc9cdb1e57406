//! Holds on the command line, and the example of two banks.

#[path = "../../../../saltmarsh-client/examples/two_banks.rs"]
mod two_banks;

use std::process::Command;

use serde_json::Value;

use super::*;
use crate::support::{INITIAL_BALANCE, Output, collect_output, run_command};

const PAYEE: &str = "--config participants/2.toml";
const HOLD: &str = "transfer --from 0 --to 700 --amount 1250 --reference INV-1 --hold --message invoice.xml --proof paid.bin";
const VERIFY: &str = "verify paid.bin --genesis genesis.json";

/// Runs `arguments` of the payer, and meanwhile `resolve` with the cursor of its hold.
pub fn run_with_payee(network: &Network, arguments: &str, resolve: impl FnOnce(&str)) -> Output {
    let (directory, mut report) = (network.directory.path(), Value::Null);
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| run_command(directory, arguments));
        wait_until(|| {
            report = network.get_json(&format!("hold list {PAYEE}"));
            report["holds"][0].is_object() || payer.is_finished()
        });
        if let Some(cursor) = report["holds"][0]["cursor"].as_str() {
            resolve(cursor);
        }
        payer.join().unwrap()
    })
}

#[test]
fn a_hold_expires_is_rejected_and_is_then_accepted() {
    let network = Network::start(1);
    fs::write(network.get_path("invoice.xml"), "<Document/>").unwrap();
    network
        .run_command(HOLD)
        .assert_result(1, "--hold requires --deadline-in-s");
    let output = network.run_command(&format!("{HOLD} --deadline-in-s 3600"));
    output.assert_result(1, "at most batch_ttl_ms");

    let timeout_s = crate::support::EXPIRING_HOLD_TIMEOUT.as_secs();
    let expired = network
        .run_command(&format!("{HOLD} --deadline-in-s {timeout_s} --json"))
        .parse_json(3);
    assert_eq!(expired["outcome"], "deadline_passed");
    let cursor = expired["hold"]["cursor"].as_str().unwrap();
    for action in ["wait", "accept"] {
        let output = network.run_command(&format!("hold {action} {cursor} {PAYEE}"));
        output.assert_result(3, "expired");
    }
    network
        .run_command(&format!("{VERIFY} --expect-expired-hold {cursor}"))
        .assert_result(0, "");

    let retry = format!("{HOLD} --deadline-in-s 55 --retry-rejected --json");
    let rejected = run_with_payee(&network, &retry, |cursor| {
        assert_eq!(network.get_json("balance 0")["held_amount"], "1250");
        let output = network.run_command(&format!(
            "hold accept {cursor} --message genesis.json {PAYEE}"
        ));
        output.assert_result(1, "does not bind the message");
        network
            .run_command(&format!("hold accept {cursor}"))
            .assert_result(1, "not_authorized");
        let output = network.run_command(&format!("hold reject {cursor} --reason AC04 {PAYEE}"));
        output.assert_result(3, "AC04");
    });
    assert_eq!(rejected.parse_json(3)["hold"]["rejection_reason"], "AC04");
    network
        .run_command(VERIFY)
        .assert_result(3, "hold_rejected");

    let mut received = Value::Null;
    let accepted = run_with_payee(&network, &retry, |cursor| {
        // Neither command reports an open hold as rejected.
        network
            .run_command("find INV-1")
            .assert_result(4, "hold wait");
        let batch_id =
            network.get_json(&format!("hold list {PAYEE}"))["holds"][0]["batch_id"].take();
        let output = network.run_command(&format!("batch {}", batch_id.as_str().unwrap()));
        output.assert_result(4, &format!("hold wait {cursor}"));
        let arguments = format!("hold accept {cursor} --message invoice.xml {PAYEE}");
        received = network.get_json(&arguments);
        assert_eq!(network.get_json(&arguments), received);
    });
    assert_eq!(accepted.parse_json(0)["hold"], received);
    network
        .run_command(&format!("{VERIFY} --message invoice.xml"))
        .assert_result(0, "SETTLED");
    assert_eq!(
        network.get_json(&retry.replace("--json", ""))["already_paid"],
        true
    );
    network
        .run_command("find INV-1")
        .assert_result(0, "SETTLED");
    network
        .run_command(&format!("find INV-1 --participant 0 {PAYEE}"))
        .assert_result(0, "SETTLED");
    network
        .run_command(&format!("find INV-1 --participant 2 {PAYEE}"))
        .assert_result(7, "");
    for (options, line_count) in [("", 1), ("--include-holds", 5)] {
        let output = network.run_command(&format!("feed --participant 2 {options} {PAYEE}"));
        assert_eq!(output.stdout.lines().count(), line_count, "{output:?}");
    }
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 1250);
}

#[test]
fn the_timeout_ends_a_command_whose_hold_is_open() {
    let network = Network::start(1);
    let hold =
        "transfer --from 0 --to 700 --amount 1250 --reference INV-1 --hold --deadline-in-s 55";
    let output = network.run_command(&format!("{hold} --timeout-s 5"));
    output.assert_result(4, "--timeout-s");
    let report = network.get_json(&format!("hold list {PAYEE}"));
    let cursor = report["holds"][0]["cursor"].as_str().unwrap();
    let output = network.run_command(&format!("hold wait {cursor} --timeout-s 1"));
    output.assert_result(4, "--timeout-s");
    network.get_json(&format!("hold accept {cursor} {PAYEE}"));
    assert_eq!(network.get_json(hold)["already_paid"], true);
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 1250);
}

#[test]
fn the_batch_id_of_an_accepted_hold_refuses_another_reference() {
    let network = Network::start(1);
    let pay = |options: &str| format!("transfer --from 0 --to 700 --amount 1250 --json {options}");
    let hold = pay("--reference INV-1 --hold --deadline-in-s 55");
    let output = run_with_payee(&network, &hold, |cursor| {
        network.get_json(&format!("hold accept {cursor} {PAYEE}"));
    });
    let report = output.parse_json(0);
    let batch_id = report["batch_id"].as_str().unwrap();
    let repeat = |reference| {
        network.run_command(&pay(&format!(
            "--reference {reference} --batch-id {batch_id}"
        )))
    };
    assert_eq!(repeat("INV-1").parse_json(0)["already_paid"], true);
    repeat("INV-01").assert_result(1, "executed without reference");
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 1250);
}

#[test]
#[ignore = "the next test runs it as a child process"]
fn run_example() {
    if Path::new("devnet").is_symlink() {
        two_banks::main().unwrap();
    }
}

#[test]
fn both_banks_of_the_example_prove_the_same_outcomes() {
    let network = Network::start(4);
    std::os::unix::fs::symlink(".", network.get_path("devnet")).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command
        .args([
            "outbox::hold_commands::run_example",
            "--exact",
            "--ignored",
            "--nocapture",
        ])
        .env("SALTMARSH_STATE_DIRECTORY", network.get_path("state"))
        .current_dir(&network.directory);
    for run_count in [1, 2] {
        let output = collect_output(&mut command);
        for bank in ["payer's bank", "payee's bank"] {
            output.assert_result(0, &format!("{bank}: 12.50 to Alice: settled"));
            output.assert_result(0, &format!("{bank}: 12.50 to Mallory: hold_rejected"));
        }
        output.assert_result(0, "both banks have the same outcomes: true");
        assert_eq!(network.get_balance(250), INITIAL_BALANCE + run_count * 1250);
    }
}
