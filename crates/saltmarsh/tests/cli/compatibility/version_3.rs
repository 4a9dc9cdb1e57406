//! The files of releases 0.3.0 to 0.5.0: protocol versions 3 to 5, the archive and the outbox.

use std::fs;

use serde_json::json;

use super::{Fixture, INITIAL_BALANCE, format_recorded_transfer};
use crate::support::run_command;

/// The releases whose archives have the same contents.
const RELEASES: [&str; 3] = ["0.3.0", "0.4.0", "0.5.0"];
/// The name and amount of each transfer from account 0 to account 700 that settled.
const TRANSFERS: [(&str, u64); 3] = [("archived", 1), ("open", 20), ("unflushed", 300)];

#[test]
fn verifies_stored_proofs() {
    for release in RELEASES {
        let fixture = Fixture::extract(release, "single");
        for name in ["archived", "rejected", "open", "unflushed"] {
            fixture.assert_receipt(name, &fixture.read_acknowledgement(name));
        }
        let first = fixture.read_acknowledgement("archived");
        fixture.assert_receipt("batch", &first);
        assert_eq!(
            fixture.verify_proof("block")["blocks"][0]["height"],
            first["height"]
        );
        assert_eq!(
            fixture.verify_proof("balance")["balances"][0]["balance"],
            (INITIAL_BALANCE + 21).to_string()
        );
    }
}

#[test]
fn serves_transfers_from_the_archive_the_block_store_and_the_wal() {
    for release in RELEASES {
        let fixture = Fixture::start(release);
        for (name, amount) in TRANSFERS {
            fixture.get_json(&format!(
                "find 97ed4827-7b6f-4491-a06f-{amount:012} --proof proofs/new-{name}.proof"
            ));
            fixture.assert_receipt(&format!("new-{name}"), &fixture.read_acknowledgement(name));
        }
        let statement = fixture.get_json("statement 700");
        assert_eq!(
            statement["entries"].as_array().unwrap().len(),
            TRANSFERS.len()
        );
        assert_eq!(
            statement["closing_balance"],
            (INITIAL_BALANCE + 321).to_string()
        );
    }
}

#[test]
fn regains_the_intact_transfers_that_the_release_no_longer_served() {
    let fixture = Fixture::start("0.3.0-hidden-history");
    for name in ["archived", "unmounted", "unreadable"] {
        let acknowledgement = fixture.read_acknowledgement(name);
        let batch_id = acknowledgement["batch_id"].as_str().unwrap();
        let command = format!("proof transfer {batch_id} --output proofs/{name}.proof");
        crate::support::wait_until(|| run_command(&fixture.directory, &command).exit_code == 0);
        fixture.assert_receipt(name, &acknowledgement);
    }
    fixture.audit_history("validators/0/archive");
}

#[test]
fn only_the_archive_has_the_first_transfer_and_only_the_wal_the_last() {
    for release in RELEASES {
        let fixture = Fixture::extract(release, "single");
        let report = run_command(
            &fixture.directory,
            "audit validators/0/data --genesis genesis.json --json",
        )
        .parse_json(1);
        let get_height = |name| fixture.read_acknowledgement(name)["height"].as_u64();
        assert_eq!(report["findings"][0]["kind"], "pruned", "{report}");
        assert!(
            report["findings"][0]["last_height"].as_u64() >= get_height("archived"),
            "{report}"
        );
        assert!(report["tip_height"].as_u64() < get_height("unflushed"));
    }
}

#[test]
fn audits_the_archive_in_full_and_from_the_stored_state() {
    for release in RELEASES {
        let fixture = Fixture::extract(release, "single");
        let report = fixture.audit_history("validators/0/archive");
        // Release 0.5.0 registers each of the two payment files with a transfer.
        assert_eq!(
            report["transfer_count"],
            if release == "0.5.0" { 11 } else { 9 }
        );
        let continued = fixture.get_json(
            "audit validators/0/archive --genesis genesis.json --state-directory audit-state",
        );
        assert!(continued["start_height"].as_u64() > Some(0), "{continued}");
        for field in ["transfer_count", "supply", "tip_height"] {
            assert_eq!(continued[field], report[field], "{field}");
        }
    }
}

#[test]
fn keeps_the_authority_the_suspension_and_the_guard_policy() {
    for release in RELEASES {
        let fixture = Fixture::start(release);
        let suspended = if release == "0.5.0" { 3 } else { 2 };
        let run_cli = |arguments: &str| run_command(&fixture.directory, arguments);
        run_cli("transfer --from 0 --to 700 --amount 1").assert_result(3, "guard_required");
        run_cli(&format!("participant show {suspended}")).assert_result(0, "SUSPENDED");
        run_cli(&format!(
            "authority propose resume --participant {suspended} --output resume.json"
        ))
        .assert_result(0, "2 of the authority's keys");
        run_cli("authority approve resume.json --authority-key first.key --output first.json")
            .assert_result(0, "");
        run_cli("authority approve resume.json --authority-key second.key --output second.json")
            .assert_result(0, "");
        let repeated =
            fixture.get_json("authority submit issue.json issue.first.json issue.second.json");
        assert_eq!(repeated["was_final"], true);
        fixture.get_json("authority submit resume.json first.json second.json");
        fixture.get_json(&format!(
            "participant suspend --participant {suspended} --offline-key offline.key"
        ));
        fixture.assert_balance(999, INITIAL_BALANCE + 5000);
    }
}

#[test]
fn pays_with_the_encrypted_key() {
    for release in RELEASES {
        let fixture = Fixture::start(release);
        fixture.edit_file("client.toml", |text| {
            let mut config: toml::Table = text.parse().unwrap();
            config.extend(toml::toml! {
                participant = 1
                key_file = "encrypted.key"
                passphrase_file = "passphrase"
            });
            config.to_string()
        });
        fixture.get_json("transfer --from 250 --to 705 --amount 9");
        fixture.assert_balance(705, INITIAL_BALANCE + 9);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_from_the_payment_record_without_the_feed() {
    for release in RELEASES {
        let mut fixture = Fixture::start(release);
        fixture.get_json("migrate .");
        fixture.hide_payments().await;
        for (name, amount) in TRANSFERS {
            let report = fixture.get_json(&format_recorded_transfer(amount));
            let expected = fixture.read_acknowledgement(name);
            assert_eq!(
                [&report["already_paid"], &report["batch_id"]],
                [&json!(true), &expected["batch_id"]]
            );
        }
        fixture.assert_unconfirmed_without_a_validator(1);
    }
}

#[test]
fn plans_a_restart_from_a_stored_report() {
    for release in RELEASES {
        let fixture = Fixture::extract(release, "single");
        let path = format!(
            "{}/tests/compatibility/{release}.report",
            env!("CARGO_MANIFEST_DIR")
        );
        fs::copy(path, fixture.directory.join("0.report")).unwrap();
        run_command(
            &fixture.directory,
            "validator --config validators/0/node.toml recover plan 0.report",
        )
        .assert_result(0, "every final block is kept");
    }
}

#[test]
fn removes_a_reversed_payment_from_a_record_without_anchors() {
    let fixture = Fixture::extract("0.3.0-outbox", "single");
    let data_directory = fixture.directory.join(super::DATA_DIRECTORY);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(fixture.directory.join("earlier-data"), data_directory).unwrap();
    let fixture = fixture.start_validator();
    fixture.get_json("migrate .");
    for (amount, is_paid) in [(1, true), (20, false)] {
        let arguments =
            format!("transfer --from 0 --to 700 --amount {amount} --reference INV-{amount}");
        assert_eq!(fixture.get_json(&arguments)["already_paid"], is_paid);
    }
    fixture.assert_balance(700, INITIAL_BALANCE + 21);
}
