//! Documented repetitions, extensions and retries of a file exit with 0, and pay no row twice.

use std::fs;
use std::time::{Duration, SystemTime};

use crate::earlier_files::{HEADER, pay_rows, write_lines};
use crate::equal_files::{UUID, fund_payer, pay_on_host, retry_rows};
use crate::file_sequences::{MONTH, downgrade_journal, set_modification_time};
use crate::outbox::reversals::{DATA_DIRECTORY, add_blocks, copy_directory};
use crate::payment_files::assert_paid_amount;
use crate::support::{Network, Output};

pub fn read_text(network: &Network, path: &str) -> String {
    fs::read_to_string(network.get_path(path)).unwrap()
}

/// `lines` are separated by `|`.
pub fn pay_lines(network: &Network, arguments: &str, lines: &str) -> Output {
    write_lines(network, arguments.split(' ').next().unwrap(), lines);
    network.run_command(&format!("transfer --file {arguments}"))
}

/// Leaves the journal and the results of a run that has paid nothing.
pub fn start_file(network: &Network, path: &str, rows: &str) {
    let config = read_text(network, "client.toml").replace("0.key", "1.key");
    fs::write(network.get_path("wrong-key.toml"), config).unwrap();
    pay_rows(network, &format!("{path} --config wrong-key.toml"), rows).assert_result(4, "");
}

#[test]
fn resumes_a_file_that_was_restored_touched_or_written_again_after_a_kill() {
    let (network, rows) = (Network::start(1), "0,700,1,,Invoice 17,|0,700,2,,Rent,");
    pay_rows(&network, "payments.csv", rows).assert_result(0, "");
    let pay_at = |time| {
        set_modification_time(&network.get_path("payments.csv"), time);
        pay_rows(&network, "payments.csv", rows)
    };
    let now = SystemTime::now();
    for time in [now - MONTH, now + Duration::from_secs(50 * 60)] {
        pay_at(time).assert_result(0, "sent nothing");
    }
    pay_at(now + Duration::from_secs(61 * 60)).assert_result(1, "was written again");
    let results = read_text(&network, "payments.results.csv");
    assert_eq!(results.matches(",settled,").count(), 2);
    // A run that is killed after it has sent its batch leaves these statuses.
    let results = results.replace(",settled,", ",unknown,");
    fs::write(network.get_path("payments.results.csv"), results).unwrap();
    let later_time = now + MONTH;
    set_modification_time(&network.get_path("payments.csv.journal"), later_time);
    for _ in 0..2 {
        pay_at(later_time).assert_result(0, "sent nothing");
    }
    assert_paid_amount(&network, 3);
}

#[test]
fn resumes_a_file_after_another_host_has_paid_an_equal_amount_for_another_invoice() {
    let network = Network::start(1);
    let rows = "0,700,1,,Invoice 17,|0,700,2,,Invoice 18,|0,700,4,,Invoice 19,";
    start_file(&network, "a/payments.csv", rows);
    let other_rows = "0,700,1,,Invoice 31,|0,700,8,,Invoice 32,|0,700,16,,Invoice 33,";
    pay_on_host(&network, "host", "b/other.csv", other_rows).assert_result(0, "");
    pay_rows(&network, "a/payments.csv", rows).assert_result(8, "--allow-duplicate");
    assert_paid_amount(&network, 31);
    for arguments in ["a/payments.csv --allow-duplicate", "a/payments.csv"] {
        pay_rows(&network, arguments, rows).assert_result(0, "");
    }
    assert_paid_amount(&network, 32);
}

#[test]
fn check_refuses_to_resume_a_file_whose_copy_another_host_has_paid() {
    let (network, row) = (Network::start(1), "0,700,1,,,");
    start_file(&network, "a/payments.csv", row);
    pay_on_host(&network, "host", "b/payments.csv", row).assert_result(0, "");
    pay_rows(&network, "a/payments.csv --check", row).assert_result(1, "this host lacks");
}

#[tokio::test]
async fn does_not_resume_a_reversed_file_whose_copy_was_paid_at_a_lower_height() {
    let (mut network, row) = (Network::start(1), "0,700,1,,Invoice 17,");
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    add_blocks(&network, 40).await;
    pay_rows(&network, "a/payments.csv", row).assert_result(0, "");
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    // With another note, the copy generates other references.
    pay_on_host(&network, "host", "b/payments.csv", "0,700,1,,No. 17,").assert_result(0, "");
    add_blocks(&network, 50).await;
    fs::remove_file(network.get_path("a/payments.results.csv")).unwrap();
    pay_rows(&network, "a/payments.csv", row).assert_result(1, "this host lacks");
    let results = read_text(&network, "a/payments.results.csv");
    assert!(results.contains("\n2,unknown,"), "{results}");
    assert_paid_amount(&network, 1);
}

#[test]
fn extends_a_file_with_invalid_bytes() {
    let network = Network::start(1);
    let row = format!("{HEADER}\r\n0,700,1,{UUID},\"ACME\r\nM");
    let first = [row.as_bytes(), b"\xfcller\",\r\n"].concat();
    for contents in [first.clone(), [&first[..], b"0,700,2,INV-2,,\r\n"].concat()] {
        fs::write(network.get_path("payments.csv"), contents).unwrap();
        network.get_json("transfer --file payments.csv");
    }
    assert_paid_amount(&network, 3);
}

#[test]
fn settles_a_retried_row_with_invalid_bytes_only_for_equal_bytes() {
    let network = Network::start(1);
    let pay_note = |path: &str, note: u8| {
        let row = format!("{HEADER}\n0,700,100001,{UUID},");
        fs::write(
            network.get_path(path),
            [row.as_bytes(), &[note], b",\n"].concat(),
        )
        .unwrap();
        network.run_command(&format!("transfer --file {path}"))
    };
    pay_note("june.csv", 0xed).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "june", "retry.csv").assert_result(0, "");
    pay_note("july.csv", 0xeb).assert_result(8, "1 unconfirmed");
    pay_note("june.csv", 0xed).assert_result(0, "sent nothing");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn extends_a_file_of_release_0_3_0_with_a_total_only_under_equal_titles() {
    let network = Network::start(1);
    write_lines(
        &network,
        "erp.toml",
        "[titles]|'Run *' = 'ignore'|'Sum *' = 'total'",
    );
    for (run_number, expected_code) in [(1, 0), (2, 8)] {
        let (path, id) = (format!("{run_number}/payments.csv"), run_number);
        let arguments = format!("{path} --mapping erp.toml");
        let rows = format!("payer,payee,amount,EndToEndId|0,70{id},9.50,INV-{id}-1");
        pay_lines(
            &network,
            &arguments,
            &format!("Run 1|{rows}|Sum (1),,9.50,"),
        )
        .assert_result(0, "");
        downgrade_journal(&network, &network.get_path(&path));
        let lines = format!("Run {run_number}|{rows}|0,700,1.00,INV-{id}-2|Sum (2),,10.50,");
        pay_lines(&network, &arguments, &lines).assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 200);
}

#[test]
fn pays_another_programs_export_of_equal_amounts_but_no_copy_with_other_columns() {
    let network = Network::start(1);
    let rows = "0,700,1,Invoice 16|0,700,2,Invoices 217; 218";
    let other_rows = rows.replace("; ", " and ");
    for (path, names, rows, expected_code) in [
        ("a/first.csv", "note", rows, 0),
        ("b/renamed.csv", "memo", rows, 1),
        ("b/corrected.csv", "note", &other_rows, 1),
        (
            "b/extended.csv",
            "note,name",
            &format!("{rows}|").replace('|', ",ACME|"),
            1,
        ),
        ("a/other.csv", "memo", &other_rows, 1),
        ("b/other.csv", "memo", &other_rows, 1),
    ] {
        let lines = format!("payer,payee,amount_minor_units,{names}|{rows}");
        pay_lines(&network, path, &lines).assert_result(expected_code, "");
    }
    for (path, lines, expected_code) in [
        // Only the separator differs, and one note recurs.
        (
            "c/copy.csv",
            "payer;payee;amount_minor_units;memo|0;700;1;Invoice 16|0;700;2;Order",
            1,
        ),
        (
            "c/other.csv",
            "payer;payee;amount_EUR;memo|0;700;0,01;Invoice 16|0;700;0,02;Order",
            0,
        ),
        (
            "d/other.csv",
            "payer,payee,amount_EUR,name|0,700,0.01,Ann|0,700,0.02,Joe",
            0,
        ),
    ] {
        pay_lines(&network, path, lines).assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 9);
}

#[test]
fn refuses_a_repeated_invoice_that_differs_only_in_its_running_number() {
    let network = Network::start(1);
    for (path, rows, expected_code) in [
        ("monday.csv", "1,0,701,1,Invoice 16|2,0,700,1,Invoice 17", 0),
        (
            "tuesday.csv",
            "1,0,700,1,Invoice 17|2,0,702,1,Invoice 18",
            1,
        ),
        ("friday.csv", "1,0,703,1,Invoice 19|2,0,700,1,Invoice 20", 0),
    ] {
        let lines = format!("No,payer,payee,amount_minor_units,note|{rows}");
        pay_lines(&network, &format!("{path} --ignore-column No"), &lines)
            .assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 2);
}

#[test]
fn refuses_a_retry_that_combines_results_and_repeats_a_paid_invoice() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    pay_rows(
        &network,
        "monday.csv",
        &format!("{row}|1,700,100002,,Invoice 18,"),
    )
    .assert_result(3, "");
    pay_rows(&network, "tuesday.csv", row).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "monday", "first.csv").assert_result(3, "");
    let rejected_row = read_text(&network, "first.results.csv")
        .lines()
        .last()
        .unwrap()
        .to_owned();
    let results = read_text(&network, "tuesday.results.csv") + &rejected_row;
    fs::write(network.get_path("combined.results.csv"), results).unwrap();
    retry_rows(&network, "combined", "second.csv").assert_result(1, "line 2: ");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn retries_one_of_two_equal_rows_without_references() {
    let (network, row) = (Network::start(1), "0,700,60000,,Order 7,");
    pay_rows(&network, "payments.csv", &format!("{row}|{row}")).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "payments", "retry.csv").assert_result(0, "");
    assert_paid_amount(&network, 120_000);
}

#[test]
fn refuses_a_retry_of_a_row_that_another_hosts_export_has_paid() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    pay_rows(&network, "a/monday.csv", row).assert_result(3, "");
    fund_payer(&network);
    pay_on_host(&network, "host", "b/tuesday.csv", row).assert_result(0, "");
    retry_rows(&network, "a/monday", "a/retry.csv").assert_result(1, "this host lacks");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn does_not_trust_a_text_reference_that_was_copied_from_results_as_a_uuid() {
    let network = Network::start(1);
    network.get_json("transfer --from 0 --to 700 --amount 1 --reference RENT");
    let reference = saltmarsh_client::parse_reference("RENT");
    let lines = format!("payer,payee,amount_minor_units,reference|0,700,1,{reference}");
    pay_lines(&network, "retry.csv", &lines).assert_result(8, "1 unconfirmed");
}
