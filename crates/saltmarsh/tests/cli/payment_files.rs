//! `transfer --file` through crashes, changed files and lost state.

use std::fs::{self, File};
use std::process::{Child, Stdio};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::support::{INITIAL_BALANCE, Network, STATE_DIRECTORY, build_command, wait_until};

const COMMAND: &str = "transfer --file payments.csv";
const JOURNAL: &str = "payments.csv.journal";
const RESULTS: &str = "payments.results.csv";

/// Each row pays one minor unit to account 700.
fn write_payments(network: &Network, row_count: usize) {
    let rows: String = (0..row_count)
        .map(|index| format!("{},700,0.01\n", index % 250))
        .collect();
    fs::write(
        network.get_path("payments.csv"),
        format!("payer,payee,amount\n{rows}"),
    )
    .unwrap();
}

/// Keeps a file that has `text` already, because writing it again makes it a new export.
pub fn update_file(path: &std::path::Path, text: &str) {
    if fs::read_to_string(path).ok().as_deref() != Some(text) {
        fs::create_dir_all(path.with_file_name("")).unwrap();
        fs::write(path, text).unwrap();
    }
}

fn spawn_run(network: &Network) -> Child {
    build_command(network.directory.path(), COMMAND)
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

#[track_caller]
pub fn assert_paid_amount(network: &Network, expected: u64) {
    let height = &network.get_json("transfer --from 0 --to 0 --amount 0")["height"];
    let account = network.get_json(&format!("balance 700 --min-height {height}"));
    assert_eq!(account["balance"], (INITIAL_BALANCE + expected).to_string());
}

#[test]
fn pays_each_row_once_through_repeated_kills_of_concurrent_runs() {
    const ROW_COUNT: usize = 200_000;
    let network = Network::start(4);
    // Validators are ready before the first block, whose time a run needs within its read timeout.
    wait_until(|| network.run_command("balance 700 --min-height 1").exit_code == 0);
    write_payments(&network, ROW_COUNT);
    let mut random = StdRng::seed_from_u64(1);
    let mut unresolved_run_count = 0;
    for round in 0..8 {
        let previous_balance = network.get_balance(700);
        let mut runs = [spawn_run(&network), spawn_run(&network)];
        wait_until(|| {
            network.get_balance(700) > previous_balance
                || runs.iter_mut().all(|run| run.try_wait().unwrap().is_some())
        });
        std::thread::sleep(Duration::from_millis(random.random_range(0..30)));
        runs.iter_mut().for_each(|run| run.kill().unwrap());
        let outputs = runs.map(|run| run.wait_with_output().unwrap());
        println!("round {round}: {outputs:?}");
        let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
        unresolved_run_count += usize::from(results.contains(",unknown,"));
        if round % 3 == 0 {
            fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
        }
    }
    assert!(unresolved_run_count > 0);
    assert_eq!(
        network.get_json(COMMAND)["rows"]["settled_count"],
        ROW_COUNT
    );
    assert_eq!(
        fs::read_to_string(network.get_path(RESULTS))
            .unwrap()
            .matches(",settled,")
            .count(),
        ROW_COUNT
    );
    assert_paid_amount(&network, ROW_COUNT as u64);
}

#[test]
fn reports_every_invalid_row_and_then_every_outcome() {
    let network = Network::start(1);
    let path = network.get_path("payments.csv");
    fs::write(
        &path,
        "payer,payee,amount\n0,700,1.00\n300,5000,1.00\n\n0,700,\"1,234\"\n",
    )
    .unwrap();
    let output = network.run_command(COMMAND);
    for expected in [
        "line 3: payer 300",
        "line 3: payee 5000",
        "line 5: amount \"1,234\" is ambiguous",
        "2 of 3 rows",
    ] {
        output.assert_result(1, expected);
    }
    let text = "\u{feff}Payer;Payee;Amount;-Note\r\n0;700;12,50;=1+1\r\n0;700;9.999,00;Müller\r\n";
    fs::write(
        &path,
        text.encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect::<Vec<_>>(),
    )
    .unwrap();
    assert_eq!(
        network.get_json(&format!("{COMMAND} --check"))["total"],
        "1001150"
    );
    assert!(!network.get_path(JOURNAL).exists());
    network
        .run_command(COMMAND)
        .assert_result(3, "2, for 10011.50 EUR");
    let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
    for expected in [
        ";'-Note\n2;settled;;0;700;1250;",
        ";'=1+1\n3;rejected;insufficient_funds;0;700;999900;",
        ";Müller\n",
    ] {
        assert!(results.contains(expected), "{results}");
    }
    for arguments in [
        "--file payments.csv --amount 1",
        "--from 0 --to 700 --amount 1 --check",
        "--from 0 --to 700",
    ] {
        network
            .run_command(&format!("transfer {arguments}"))
            .assert_result(2, "Usage");
    }
    assert_paid_amount(&network, 1250);
}

#[test]
fn accepts_a_resaved_file_but_not_a_changed_or_renamed_one() {
    let network = Network::start(1);
    write_payments(&network, 2);
    network.get_json(COMMAND);
    for name in ["payments.csv", "copy.csv"] {
        fs::write(
            network.get_path(name),
            "AMOUNT;Payer;Payee\r\n0,01;0;700\r\n;;\r\n0,01;1;700",
        )
        .unwrap();
    }
    assert_eq!(network.get_json(COMMAND)["previously_final_count"], 2);
    network
        .run_command("transfer --file copy.csv")
        .assert_result(1, "payments.csv had exactly the same payments");
    network
        .run_command(&format!("transfer --file {RESULTS}"))
        .assert_result(1, "marks a results file");
    write_payments(&network, 3);
    network
        .run_command(COMMAND)
        .assert_result(1, "payments or their order changed");
    assert_paid_amount(&network, 2);
    network.get_json("transfer --file copy.csv --allow-duplicate");
    assert_paid_amount(&network, 4);
}

#[test]
fn sends_nothing_if_the_journal_is_locked_lost_or_outdated() {
    let network = Network::start(1);
    write_payments(&network, 1001);
    network.get_json(&format!("{COMMAND} --sequential"));
    let lock = File::open(network.get_path(JOURNAL)).unwrap();
    lock.lock().unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "another process");
    lock.unlock().unwrap();
    let results = fs::read(network.get_path(RESULTS)).unwrap();
    for name in [JOURNAL, RESULTS] {
        fs::remove_file(network.get_path(name)).unwrap();
    }
    network
        .run_command(COMMAND)
        .assert_result(1, "1001 rows may be paid already");
    // The option makes it a new instruction, which the wrong key leaves unpaid.
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    fs::write(
        network.get_path("wrong-key.toml"),
        config.replace("0.key", "1.key"),
    )
    .unwrap();
    network
        .run_command(&format!(
            "{COMMAND} --allow-duplicate --config wrong-key.toml"
        ))
        .assert_result(4, "was refused");
    fs::write(network.get_path(RESULTS), results).unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "the journal is older");
    fs::write(network.get_path(JOURNAL), "").unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "missing or empty");
    fs::remove_file(network.get_path(JOURNAL)).unwrap();
    for _ in 0..2 {
        network
            .run_command(COMMAND)
            .assert_result(1, "missing or empty");
    }
    assert_paid_amount(&network, 1001);
}

#[test]
fn pays_a_new_file_but_not_an_old_one_again_after_pruning_and_a_lost_record() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    write_payments(&network, 5);
    network.get_json(COMMAND);
    let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
    let batch_id = results.lines().nth(1).unwrap().split(',').nth(7).unwrap();
    wait_until(|| {
        let output = network.run_command(&format!("batch {batch_id} --json"));
        (output.stdout + &output.stderr).contains("history_pruned")
    });
    assert_eq!(network.get_json(COMMAND)["previously_final_count"], 5);

    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    network.run_command(COMMAND).assert_result(1, "pruned");
    network
        .run_command(&format!("{COMMAND} --accept-pruned-history"))
        .assert_result(1, "the payment record is incomplete");
    // The results of a killed run name no batch either.
    fs::remove_file(network.get_path(RESULTS)).unwrap();
    for _ in 0..2 {
        network
            .run_command(&format!("{COMMAND} --accept-pruned-history"))
            .assert_result(4, "which --accept-pruned-history does not cover");
    }
    fs::write(
        network.get_path("new.csv"),
        "payer,payee,amount\n0,700,0.10\n",
    )
    .unwrap();
    network.get_json("transfer --file new.csv");
    assert_paid_amount(&network, 15);
}

#[test]
fn pays_or_refuses_the_next_payroll_but_never_reports_it_as_settled_earlier() {
    let network = Network::start(1);
    let pay_payroll = |name: &str, reference: &str, date: &str, arguments: &str| {
        let text = format!(
            "Payer,Payee,Amount,Value Date,EndToEndId,Note\n0,700,0.01,{date},{reference},Salary\n"
        );
        fs::write(network.get_path(name), text).unwrap();
        network.run_command(&format!("transfer --file {name} {arguments}"))
    };
    pay_payroll("payroll.csv", "JAN-1", "2020-01-31", "").assert_result(0, "");
    pay_payroll("payroll.csv", "FEB-1", "2020-02-28", "").assert_result(0, "");
    assert_paid_amount(&network, 2);
    pay_payroll("payroll.csv", "FEB-1", "2020-03-31", "")
        .assert_result(1, "dates, notes or titles changed");
    pay_payroll("march.csv", "FEB-1", "2020-03-31", "").assert_result(
        1,
        "line 2: its reference was already paid for a row with other details",
    );
    pay_payroll(
        "march.csv",
        "FEB-1",
        "2020-03-31",
        "--accept-changed-details",
    )
    .assert_result(0, "sent nothing");

    pay_payroll("unreferenced.csv", "", "2020-01-31", "--allow-duplicate").assert_result(0, "");
    for arguments in ["", "--allow-duplicate"] {
        pay_payroll("unreferenced.csv", "", "2020-02-28", arguments)
            .assert_result(1, "dates, notes or titles changed");
    }
    pay_payroll(
        "unreferenced.csv",
        "",
        "31.01.2020",
        "--accept-changed-details",
    )
    .assert_result(0, "sent nothing");
    assert_paid_amount(&network, 3);
}

#[test]
fn pays_the_approved_rows_of_an_export_with_its_completed_draft() {
    let network = Network::start(1);
    let write_export = |status| {
        let text = format!(
            "Payment run 17\nDebit;Credit;Gross;Invoice;Status\n0;700;0,01;INV-1;{status}\n1;700;0,02;INV-2;Approved\nTotal;;0,03;;\n"
        );
        fs::write(network.get_path("payments.csv"), text).unwrap();
    };
    write_export("Rejected");
    let mut mapping = network
        .run_command(&format!("{COMMAND} --print-mapping"))
        .stdout;
    network.run_command(COMMAND).assert_result(1, &mapping);
    let command = format!("{COMMAND} --mapping mapping.toml");
    for role in [
        "'payer'",
        "'payee'",
        "'amount'",
        "'reference'",
        "{ pay = ['Approved'], skip = ['Rejected'] }",
        "'ignore'",
    ] {
        fs::write(network.get_path("mapping.toml"), &mapping).unwrap();
        network
            .run_command(&command)
            .assert_result(1, "Save this draft");
        mapping = mapping.replacen("\" = \"?\"", &format!("\" = {role}"), 1);
    }
    fs::write(network.get_path("mapping.toml"), mapping).unwrap();
    assert_eq!(network.get_json(&command)["skipped_count"], 1);
    let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
    assert!(
        results.contains("\n3;skipped;;;;;;;;;;INV-1;Rejected\n4;settled;"),
        "{results}"
    );
    assert_paid_amount(&network, 2);
    write_export("Approved");
    assert_eq!(network.get_json(&command)["rows"]["already_paid_count"], 1);
    assert_paid_amount(&network, 3);
}

#[test]
fn refuses_a_cut_off_file_and_one_that_differs_from_the_expected_totals() {
    let network = Network::start(1);
    let path = network.get_path("payments.csv");
    let text = "payer,payee,note,amount_EUR\n0,700,a,5.00\n1,700,b,125";
    fs::write(&path, format!("{text}\n")).unwrap();
    let report = network.get_json(&format!("{COMMAND} --check"));
    assert_eq!(report["ignored_columns"], json!(["note"]));
    let digest = format!("--expect-digest {}", report["digest"].as_str().unwrap());
    fs::write(&path, &text[..text.len() - 1]).unwrap();
    for (arguments, expected) in [
        ("", "line 3: the file may be cut off"),
        ("--expect-rows 2", "line 3: the file may be cut off"),
        ("--expect-rows 3", "has 2 payments"),
        ("--expect-total 130.00", "the total is 17.00 EUR"),
        (&digest, "but --expect-digest is"),
    ] {
        network
            .run_command(&format!("{COMMAND} {arguments}"))
            .assert_result(1, expected);
    }
    fs::write(&path, text).unwrap();
    network.get_json(&format!(
        "{COMMAND} --expect-rows 2 --expect-total 130.00 {digest}"
    ));
    assert_paid_amount(&network, 13_000);
}

#[test]
fn pays_one_of_several_copies_that_start_together() {
    const ROUND_COUNT: u64 = 5;
    let network = Network::start(1);
    for round in 0..ROUND_COUNT {
        let runs = [0, 1, 2, 3, 4, 5, 6, 7].map(|copy| {
            let name = format!("{round}-{copy}.csv");
            let text = format!("payer,payee,amount\n{round},700,0.01\n");
            fs::write(network.get_path(&name), text).unwrap();
            let mut command = build_command(network.directory.path(), "transfer --file");
            command
                .arg(name)
                .stdout(Stdio::null())
                .stderr(Stdio::null());
            command.spawn().unwrap()
        });
        let statuses = runs.map(|mut run| run.wait().unwrap());
        assert_eq!(statuses.iter().filter(|status| status.success()).count(), 1);
    }
    assert_paid_amount(&network, ROUND_COUNT);
}
