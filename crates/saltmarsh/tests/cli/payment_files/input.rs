//! From the file's text to its results: errors, mappings and control totals.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::json;

use super::{COMMAND, RESULTS, assert_paid_amount, read_column, write_payments};
use crate::support::{Network, build_command, collect_output};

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
    let report = network.get_json(&format!("{COMMAND} --check"));
    assert_eq!(report["total"], "1001150");
    assert_eq!(report["rows"]["unsent_count"], 2);
    assert_eq!(network.get_json(&format!("{COMMAND} --check")), report);
    assert!(!network.get_path(RESULTS).exists());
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
        "--from 0 --to 700 --amount 1 --run-id first",
        "--from 0 --to 700",
    ] {
        network
            .run_command(&format!("transfer {arguments}"))
            .assert_result(2, "Usage");
    }
    assert_paid_amount(&network, 1250);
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
    for expected in ["\n3;skipped;;;;;;;;;;first;", ";INV-1;Rejected\n4;settled;"] {
        assert!(results.contains(expected), "{results}");
    }
    assert_paid_amount(&network, 2);
    write_export("Approved");
    (network.run_command(&command)).assert_result(1, "a new --run-id");
    let command = command.replace("first", "second --skip-duplicates");
    assert_eq!(network.get_json(&command)["rows"]["duplicate_count"], 1);
    assert_paid_amount(&network, 3);
}

#[test]
fn refuses_a_cut_off_file_and_one_that_differs_from_the_expected_totals() {
    const COMMAND: &str = "transfer --file payments.csv --run-id first";
    let network = Network::start(1);
    let path = network.get_path("payments.csv");
    let text = "payer,payee,note,amount_EUR\n0,700,a,5.00\n1,700,b,125";
    fs::write(&path, format!("{text}\n")).unwrap();
    for arguments in ["", "--check", "--expect-rows 2"] {
        let output = network.run_command(&format!("{COMMAND} {arguments}"));
        output.assert_result(1, "add --expect-total");
    }
    let report = network.get_json(&format!("{COMMAND} --check --no-control-total"));
    assert_eq!(report["ignored_columns"], json!(["note"]));
    let digest = format!("--expect-digest {}", report["digest"].as_str().unwrap());
    fs::write(&path, &text[..text.len() - 1]).unwrap();
    for (arguments, expected) in [
        ("--no-control-total", "line 3: the file may be cut off"),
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
fn a_user_on_a_terminal_can_confirm_the_total() {
    let network = Network::start(1);
    write_payments(&network, 2);
    for (answer, expected_code, expected_amount) in [("\n", 1, 0), ("no\n", 1, 0), ("Y\n", 0, 2)] {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut controller = File::from(openpt(flags).unwrap());
        unlockpt(&controller).unwrap();
        let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
        controller.write_all(answer.as_bytes()).unwrap();
        let arguments = "transfer --file payments.csv --run-id first";
        let mut command = build_command(network.directory.path(), arguments);
        command
            .stdin(terminal.try_clone().unwrap())
            .stderr(terminal);
        collect_output(&mut command).assert_result(expected_code, "");
        let mut lines = BufReader::new(controller).lines();
        assert!(lines.any(|line| line.unwrap().contains("2 payments, for 0.02 EUR")));
        assert_paid_amount(&network, expected_amount);
    }
}

#[test]
fn takes_the_run_id_and_the_window_from_the_file_and_its_mapping() {
    let network = Network::start(1);
    let pay_file = |run_id: &str, arguments: &str| {
        let text = format!("payer,payee,amount,run_id\n0,700,0.01,{run_id}\n");
        fs::write(network.get_path("payments.csv"), text).unwrap();
        network.run_command(&format!(
            "transfer --file payments.csv --expect-total 0.01 {arguments}"
        ))
    };
    pay_file("=A1", "--run-id b").assert_result(1, "but the file's run ID");
    pay_file("=A1", "").assert_result(0, "");
    assert_eq!(read_column(&network, "run_id"), ["'=a1"]);
    assert_paid_amount(&network, 1);
    let mapping = "duplicate_window_hours = 0\n";
    fs::write(network.get_path("hourly.toml"), mapping).unwrap();
    pay_file("b", "--mapping hourly.toml --duplicate-window-hours 1")
        .assert_result(1, "--allow-duplicate");
    pay_file("b", "--mapping hourly.toml").assert_result(0, "");
    assert_paid_amount(&network, 2);
}

#[test]
fn refuses_a_missing_value_as_the_reference_of_a_single_transfer() {
    let network = Network::start(1);
    for arguments in ["--reference NULL", "--reference A1 --link 0:700:1:#N/A"] {
        (network.run_command(&format!(
            "transfer --from 0 --to 700 --amount 1 {arguments}"
        )))
        .assert_result(2, "is a placeholder");
    }
}
