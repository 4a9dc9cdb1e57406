//! The transfer options and account restrictions of protocol version 5, through the program.

use std::fs;

use saltmarsh_types::ProtocolVersion;
use serde_json::{Value, json};

use crate::support::{INITIAL_BALANCE, Network, Output, TIMEOUT, wait_until};

pub const BALANCE: u64 = 100_000_000;
const BANK_B: &str = "--config participants/1.toml";
const AUTHORITY: &str = "--config authority.toml";

pub fn start_version_5_network(validator_count: usize, batch_ttl_ms: u64) -> Network {
    let mut network = Network::generate(validator_count, |spec| {
        spec.protocol_version = ProtocolVersion::V5;
        spec.initial_balance = BALANCE;
        spec.parameters.batch_ttl_ms = batch_ttl_ms;
    });
    network.start_validators();
    network
}

#[track_caller]
fn assert_outcome(network: &Network, arguments: &str, expected: &str) -> Value {
    let exit_code = if expected == "settled" { 0 } else { 3 };
    let report = network
        .run_command(&format!("transfer {arguments} --json"))
        .parse_json(exit_code);
    assert_eq!(report["outcome"], expected);
    report
}

#[test]
fn linked_transfers_settle_together_with_and_without_references() {
    let network = start_version_5_network(1, 60_000);
    for (payer, options, fee_reference) in
        [(0, "", ""), (1, "--reference PAY --retry-rejected", ":FEE")]
    {
        let build_arguments = |amount| {
            format!(
                "--from {payer} --to 250 --amount {amount} --link {payer}:251:20{fee_reference} --proof group.bin {options}"
            )
        };
        let report = assert_outcome(&network, &build_arguments(BALANCE), "linked_failed");
        assert_eq!(report["linked"][0]["outcome"], "insufficient_funds");
        let verify = "verify group.bin --genesis genesis.json --expect-payee 250";
        network
            .run_command(verify)
            .assert_result(3, "REJECTED (linked_failed)");
        assert_eq!(network.get_balance(payer), BALANCE);

        let report = assert_outcome(&network, &build_arguments(BALANCE - 20), "settled");
        assert_eq!(report["linked"][0]["outcome"], "settled");
        assert_eq!(network.get_json(verify)["payment_count"], 2);
        assert_eq!(network.get_balance(payer), 0);
    }
    network
        .run_command("transfer --from 2 --to 250 --amount 1 --reference OTHER --link 2:251:1")
        .assert_result(1, "its own reference");
    network
        .run_command("transfer --file a.csv --run-id 1 --expect-total 1 --link 2:251:1")
        .assert_result(2, "cannot be used with");
}

#[test]
fn message_and_return_are_proven_and_listed() {
    let network = start_version_5_network(1, 60_000);
    fs::write(network.get_path("invoice.xml"), "<Document/>").unwrap();
    fs::write(network.get_path("other.xml"), "<Document />").unwrap();
    let payment = "--from 0 --to 250 --amount 7 --reference PAY --deadline-in-s 600";
    let report = assert_outcome(
        &network,
        &format!("{payment} --message invoice.xml --proof paid.bin"),
        "settled",
    );
    // A repetition has a later deadline, and reports the one that was signed.
    let repeated = assert_outcome(
        &network,
        &format!("{payment} --message invoice.xml"),
        "settled",
    );
    assert_eq!(
        (&repeated["already_paid"], &repeated["transfer"]),
        (&json!(true), &report["transfer"])
    );
    network
        .run_command(&format!("transfer {payment} --message other.xml"))
        .assert_result(1, "with message_digest");
    let salt = report["message_salt"].as_str().unwrap();
    for (arguments, exit_code) in [
        ("invoice.xml".to_owned(), 0),
        (format!("invoice.xml --message-salt {salt}"), 0),
        (format!("invoice.xml --message-salt {}", "0".repeat(64)), 3),
        ("other.xml".to_owned(), 3),
    ] {
        let command = format!("verify paid.bin --genesis genesis.json --message {arguments}");
        network
            .run_command(&command)
            .assert_result(exit_code, "message digest");
    }

    let refund = format!("--from 250 --to 0 --amount 7 --original-reference PAY {BANK_B}");
    let refund = assert_outcome(&network, &refund, "settled");
    let reference = &report["transfer"]["reference"];
    // Each filter finds one transfer, so no search takes a return for its payment.
    assert_eq!(
        network.get_json("feed --reference PAY")["batch_id"],
        report["batch_id"]
    );
    assert_eq!(
        network.get_json("feed --original-reference PAY")["batch_id"],
        refund["batch_id"]
    );
    let entries = &network.get_json("statement 0")["entries"];
    for field in ["deadline_ms", "message_digest"] {
        assert!(!entries[0][field].is_null());
        assert_eq!(entries[0][field], report["transfer"][field]);
    }
    assert_eq!(&entries[1]["original_reference"], reference);
}

#[test]
fn restrictions_reject_payments_and_survive_a_restart_an_audit_and_a_proof() {
    let mut network = start_version_5_network(1, 60_000);
    let mut height = 0;
    for arguments in [
        format!("account freeze 0 {AUTHORITY}"),
        format!("account set-status 250 closed {BANK_B}"),
        format!("account set-status 251 acceptance_required {BANK_B}"),
        format!("participant suspend --participant 2 {AUTHORITY}"),
    ] {
        height = network.get_json(&arguments)["height"].as_u64().unwrap();
    }
    network
        .run_command("account unfreeze 0")
        .assert_result(3, "not_authorized");
    let balances = &network.verify_proof(&format!(
        "balance 0 --min-height {} --timeout-s 120",
        height + 20
    ))["balances"];
    assert_eq!(
        (&balances[0]["status"], &balances[0]["is_frozen"]),
        (&json!("open"), &json!(true))
    );
    network.cluster.stop_all();
    network.start_validators();
    network.run_command("balance 0").assert_result(0, "FROZEN");
    for (payer, payee, expected) in [
        (0, 252, "payer_blocked"),
        (0, 0, "settled"),
        (1, 0, "payee_blocked"),
        (1, 500, "payee_blocked"),
        (1, 250, "payee_closed"),
        (1, 251, "acceptance_required"),
    ] {
        assert_outcome(
            &network,
            &format!("--from {payer} --to {payee} --amount 1"),
            expected,
        );
    }
    network.get_json(&format!("account unfreeze 0 {AUTHORITY}"));
    assert_outcome(&network, "--from 0 --to 252 --amount 1", "settled");

    network.cluster.stop_all();
    let audit = "audit validators/0/data --genesis genesis.json";
    network.run_command(audit).assert_result(0, "");
}

fn start_version_4_network() -> Network {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V4);
    network.start_validators();
    network
}

#[test]
fn version_4_refuses_options_and_restrictions() {
    let network = start_version_4_network();
    let transfer = "transfer --from 0 --to 250 --amount 1 --deadline-in-s 600";
    for (arguments, exit_code, expected) in [
        (transfer, 4, "needs protocol_version 5"),
        (
            &format!("{transfer} --reference PAY"),
            1,
            "requires protocol version 5",
        ),
        ("account set-status 0 closed", 4, "needs protocol_version 5"),
    ] {
        network
            .run_command(arguments)
            .assert_result(exit_code, expected);
    }
}

/// Returns the output of `authority submit` for a new proposal of `action`.
fn submit_proposal(network: &Network, name: &str, action: &str) -> Output {
    let key = "--authority-key authority.key";
    for arguments in [
        format!("authority propose {action} -o {name}.json"),
        format!("authority approve {name}.json {key} -o {name}-approval.json"),
    ] {
        network
            .run_command(&arguments)
            .assert_result(0, "freezing of account");
    }
    network.run_command(&format!(
        "authority submit {name}.json {name}-approval.json"
    ))
}

#[test]
fn proposals_of_the_authority_freeze_and_unfreeze_an_account() {
    let network = start_version_5_network(1, 60_000);
    let payment = "--from 0 --to 250 --amount 1";
    submit_proposal(&network, "freeze", "freeze --account 250").assert_result(0, "settled");
    assert_outcome(&network, payment, "payee_blocked");
    submit_proposal(&network, "unfreeze", "unfreeze --account 250").assert_result(0, "settled");
    // The repetition reports the first execution, and does not freeze the account again.
    network
        .run_command("authority submit freeze.json freeze-approval.json")
        .assert_result(0, "settled");
    assert_outcome(&network, payment, "settled");
    submit_proposal(&network, "unknown", "freeze --account 1000")
        .assert_result(3, "unknown_account");
    submit_proposal(&start_version_4_network(), "early", "freeze --account 250")
        .assert_result(4, "needs protocol_version 5");
}

/// The others have pruned their blocks, so validator 3 installs a snapshot. Its vote is then needed.
#[test]
fn validator_keeps_the_restrictions_and_the_references_of_a_snapshot() {
    let mut network = Network::generate(4, |spec| {
        spec.protocol_version = ProtocolVersion::V5;
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    network.cluster.kill_validator(3);
    network.get_json(&format!("account freeze 1 {AUTHORITY}"));
    network.get_json(&format!("account set-status 250 closed {BANK_B}"));
    let group = "--from 0 --to 251 --amount 5 --reference PAY --link 0:250:1:FEE";
    let height = &assert_outcome(&network, group, "linked_failed")["height"];
    for index in 0..3 {
        let feed = format!("feed --cursor {height} --validator {index}");
        wait_until(|| network.run_command(&feed).stderr.contains("history_pruned"));
    }
    network.cluster.start_validator(3).unwrap();
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    network.cluster.kill_validator(0);
    assert_outcome(&network, "--from 1 --to 251 --amount 1", "payer_blocked");
    let retry = format!("{group} --retry-rejected");
    let report = assert_outcome(&network, &retry, "linked_failed");
    assert_eq!(report["linked"][0]["outcome"], "payee_closed");
    network.get_json(&format!("account set-status 250 open {BANK_B}"));
    assert_outcome(&network, &retry, "settled");
    assert_eq!(network.get_balance(0), INITIAL_BALANCE - 6);
}
