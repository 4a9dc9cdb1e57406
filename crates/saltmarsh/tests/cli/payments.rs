//! Transfers, reads and proofs from the command line.

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{INITIAL_BALANCE, Network, run_command, wait_until};

const REFERENCE: &str = "97ed4827-7b6f-4491-a06f-b548d5a7512d";
/// Its timestamp is in 2023.
const EXPIRED_BATCH_ID: &str = "018bcfe5-6e40-7000-8000-000000000000";

#[test]
fn settles_a_transfer_whose_proof_verifies_after_the_network_has_stopped() {
    let mut network = Network::start(4);
    let result = network.get_json(&format!(
        "transfer --from 1 --to 700 --amount 1250 --reference {REFERENCE} --proof proof.bin"
    ));
    let height = &result["height"];
    network
        .run_command(&format!("balance 700 --min-height {height}"))
        .assert_result(0, "1012.50 EUR");
    network
        .run_command(&format!("block {height} --batches --min-height {height}"))
        .assert_result(0, REFERENCE);
    assert_eq!(network.get_json("status --validator 2")["validator"], 2);
    wait_until(|| network.run_command("status --all").exit_code == 0);
    network
        .run_command("export validators")
        .assert_result(0, "the 4 validators of epoch 0");
    network.cluster.kill_validator(3);
    network
        .run_command("status --all")
        .assert_result(1, "of 4 validators are ready");
    network.cluster.stop_all();

    let report = network.get_json("verify proof.bin --validators validators.json");
    assert_eq!(
        report["receipts"][0]["transfer"],
        json!({ "payer": 1, "payee": 700, "amount": "1250", "reference": REFERENCE })
    );
    assert_eq!(report["receipts"][0]["outcome"], "settled");
    network
        .run_command("transfer --from 1 --to 2 --amount 1 --timeout-s 1")
        .assert_result(1, "no batch was sent");
    let batch_id = saltmarsh_client::generate_batch_id();
    network
        .run_command(&format!(
            "transfer --from 1 --to 2 --amount 1 --timeout-s 1 --batch-id {batch_id}"
        ))
        .assert_result(4, "is unknown");
}

#[test]
fn repeating_a_batch_id_never_pays_twice() {
    let network = Network::start(1);
    let first = network.get_json("transfer --from 0 --to 300 --amount 10");
    let batch_id = first["batch_id"].as_str().unwrap();
    let command = format!("transfer --from 0 --to 300 --batch-id {batch_id}");
    assert_eq!(
        network.get_json(&format!("{command} --amount 10"))["height"],
        first["height"]
    );
    network
        .run_command(&format!("{command} --amount 11"))
        .assert_result(1, "conflicts with a different batch");
    network
        .run_command(&format!("{command} --amount 10 --proof missing/proof.bin"))
        .assert_result(5, "the outcome is settled");
    network
        .run_command(&format!(
            "transfer --from 0 --to 300 --amount 1 --batch-id {EXPIRED_BATCH_ID}"
        ))
        .assert_result(1, "expired without executing");
    assert_eq!(network.get_balance(300), INITIAL_BALANCE + 10);
    assert_eq!(
        network.get_json(&format!("batch {batch_id}"))["outcomes"],
        json!(["settled"])
    );
    assert_eq!(
        network
            .run_command(&format!("batch {EXPIRED_BATCH_ID} --json"))
            .parse_json(6)["status"],
        "expired"
    );
}

#[test]
fn marks_a_rejected_transfer_in_its_result_and_its_proof() {
    let network = Network::start(1);
    network
        .run_command("transfer --from 999 --to 0 --amount 1")
        .assert_result(3, "REJECTED (payer_not_owned)");
    network
        .run_command("transfer --from 0 --to 1 --amount 100001 --proof proof.bin")
        .assert_result(3, "REJECTED (insufficient_funds)");
    let output = network.run_command("verify proof.bin --genesis genesis.json");
    output.assert_result(3, "no funds moved");
    assert!(
        output.stdout.lines().next().unwrap().contains("REJECTED")
            && !output.stdout.contains("SETTLED")
    );
    let report = network
        .run_command("verify proof.bin --genesis genesis.json --require-settled --json")
        .parse_json(3);
    assert_eq!(report["rejected_count"], 1);
    assert_eq!(network.run_command("feed").stdout, "");
    assert_eq!(
        network
            .run_command("feed --include-rejected")
            .stdout
            .lines()
            .count(),
        2
    );
}

#[test]
fn batch_succeeds_only_for_a_settled_batch() {
    let network = Network::start(1);
    let rejected = network
        .run_command("transfer --from 0 --to 1 --amount 100001 --json")
        .parse_json(3);
    let rejected_id = rejected["batch_id"].as_str().unwrap();
    let unused_id = saltmarsh_client::generate_batch_id();
    for (arguments, expected_code, expected_text) in [
        (format!("{rejected_id} --wait"), 3, "REJECTED"),
        (rejected_id.to_owned(), 3, "REJECTED"),
        (format!("{EXPIRED_BATCH_ID} --wait"), 6, "expired"),
        (unused_id.to_string(), 4, "unknown"),
    ] {
        network
            .run_command(&format!("batch {arguments}"))
            .assert_result(expected_code, expected_text);
    }
}

#[test]
fn only_the_owner_can_read_outputs_with_payment_data() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    let network = Network::start(1);
    for (name, contents) in [
        ("payments.csv", "payer,payee,amount\n0,700,0.01\n"),
        ("replaced.bin", "SALTPROF"),
    ] {
        let path = network.get_path(name);
        std::fs::write(&path, contents).unwrap();
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o644)).unwrap();
    }
    network.get_json("transfer --file payments.csv --run-id first --expect-total 0.01");
    let report = network.get_json("transfer --from 0 --to 1 --amount 1 --proof new.bin");
    let batch_id = report["batch_id"].as_str().unwrap();
    network
        .run_command(&format!("proof batch {batch_id} --output replaced.bin"))
        .assert_result(0, "Wrote");
    for name in ["payments.results.csv", "new.bin", "replaced.bin"] {
        let mode = network.get_path(name).metadata().unwrap().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
}

#[test]
fn proves_transfers_batches_blocks_balances_and_bundles() {
    let network = Network::start(1);
    let [first, second] = [5, 6].map(|amount| {
        network.get_json(&format!("transfer --from 0 --to 9 --amount {amount}"))["batch_id"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    for kind in ["transfer", "batch"] {
        assert_eq!(
            network.verify_proof(&format!("{kind} {second}"))["receipts"][0]["transfer"]["amount"],
            "6"
        );
    }
    assert_eq!(
        network.verify_proof("block 1 2")["blocks"][1]["digest"],
        network.get_json("block 2")["digest"]
    );
    wait_until(|| {
        network.run_command("proof balance 9").exit_code == 0
            && network.verify_proof("balance 9")["balances"][0]["balance"] == "100011"
    });
    let bundle = network.verify_proof(&format!(
        "bundle --transfer 0:{first}:0 --batch 0:{second} --block 1 --balance 0"
    ));
    assert_eq!(
        (&bundle["settled_count"], &bundle["balances"][0]["balance"]),
        (&json!(2), &json!("99989"))
    );
    network
        .run_command(&format!("proof transfer {first} --index 1"))
        .assert_result(1, "transfer_not_found");
    network
        .run_command("proof block 999999")
        .assert_result(1, "block_not_found");
    network
        .run_command("balance 1000")
        .assert_result(1, "account_not_found");
}

#[test]
fn feed_resumes_after_a_cursor_and_the_statement_reconciles() {
    let network = Network::start(1);
    for arguments in [
        "--from 0 --to 300 --amount 100",
        "--from 0 --to 1 --amount 7",
        "--from 300 --to 0 --amount 30 --config participants/1.toml",
    ] {
        network.get_json(&format!("transfer {arguments}"));
    }
    let list_entries = |arguments: &str| -> Vec<Value> {
        let output = network.run_command(&format!("feed --json {arguments}"));
        output.assert_result(0, "--cursor");
        output
            .stdout
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    };
    let entries = list_entries("--account 300");
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| &entry["amount"])),
        ["100", "30"]
    );
    assert_eq!(
        list_entries(&format!(
            "--participant 1 --after {}",
            entries[0]["cursor"].as_str().unwrap()
        )),
        entries[1..]
    );

    let csv = network
        .run_command("statement 300 --csv --from-time 2020-01-01")
        .stdout;
    assert!(
        csv.lines().count() == 5 && csv.ends_with(",30,100,100070,,,,,\n"),
        "{csv}"
    );
    network
        .run_command("statement 300")
        .assert_result(0, "1000.70 EUR");
    assert_eq!(
        network.get_json("statement 300 --to-height 0")["closing_balance"],
        "100000"
    );
}

#[test]
fn names_the_cause_of_invalid_arguments() {
    let directory = TempDir::new().unwrap();
    for (arguments, expected_code, expected_text) in [
        (
            "transfer --from 0 --to 1 --amount 12.50",
            2,
            "integer of minor units",
        ),
        (
            "transfer --from 0 --to 1 --amount 1,234",
            2,
            "integer of minor units",
        ),
        (
            "transfer --from 0 --to 1 --amount -5",
            2,
            "integer of minor units",
        ),
        (
            &format!("transfer --from 0 --to 1 --amount 1 --batch-id {REFERENCE}"),
            2,
            "not a UUIDv7",
        ),
        ("statement 0 --from-time 01/02/2027", 2, "2027-01-31"),
        ("proof bundle", 2, "--transfer"),
        ("balance 0", 1, "no client configuration"),
        ("balance 0 --config absent.toml", 1, "absent.toml"),
        ("devnet --validators 0", 1, "outside the range 1 to 1000"),
        ("verify proof.bin", 2, "--validators"),
        ("verify proof.bin --chain chain.bin", 2, "--network-id"),
    ] {
        run_command(directory.path(), arguments).assert_result(expected_code, expected_text);
    }
}

#[test]
fn the_status_of_an_absent_batch_names_the_signer_that_was_searched() {
    let network = Network::start(1);
    let command = format!("batch {EXPIRED_BATCH_ID} --config participants/2.toml");
    for expected in [
        "no batch of participant 2 with this ID",
        "`proof transfer` with the --participant",
    ] {
        network.run_command(&command).assert_result(6, expected);
    }
    let report = network
        .run_command(&format!("{command} --json"))
        .parse_json(6);
    assert_eq!(report["participant"], 2);
}
