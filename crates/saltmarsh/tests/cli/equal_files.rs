//! A file whose rows equal earlier payments is neither paid again nor reported as paid on a guess.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use hyper::body::Body;
use saltmarsh_client::outbox::PAYMENTS_PER_BATCH;
use saltmarsh_types::Height;

use crate::earlier_files::{HEADER, pay_rows, write_lines, write_retry};
use crate::file_sequences::{MONTH, downgrade_journal, set_modification_time};
use crate::outbox::omission::{forward_request, serve_pruned_history, start_proxies};
use crate::payment_files::assert_paid_amount;
use crate::repeated_files::start_file;
use crate::support::{Network, Output, STATE_DIRECTORY, build_command, collect_output, wait_until};

pub const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f001";

/// `host_name` is the host's state directory.
fn build_host_command(network: &Network, host_name: &str, arguments: &str) -> Command {
    let mut command = build_command(
        network.directory.path(),
        &format!("transfer --file {arguments}"),
    );
    command.env("SALTMARSH_STATE_DIRECTORY", network.get_path(host_name));
    command
}

/// Like [`pay_rows`], on another host.
pub fn pay_on_host(network: &Network, host_name: &str, arguments: &str, rows: &str) -> Output {
    let path = arguments.split(' ').next().unwrap();
    write_lines(network, path, &format!("{HEADER}|{rows}"));
    collect_output(&mut build_host_command(network, host_name, arguments))
}

/// Pays the rejected rows of `NAME.results.csv` from `retry_path`.
pub fn retry_rows(network: &Network, name: &str, retry_path: &str) -> Output {
    let results = fs::read_to_string(network.get_path(&format!("{name}.results.csv")));
    let results = results.unwrap();
    let lines = results.lines().filter(|line| !line.contains(",settled,"));
    write_retry(network, retry_path, &Vec::from_iter(lines).join("\n"));
    network.run_command(&format!("transfer --file {retry_path}"))
}

pub fn fund_payer(network: &Network) {
    network.get_json("issue --account 0 --amount 1000000 --config authority.toml");
}

#[test]
fn does_not_settle_a_new_payroll_that_equals_the_previous_one_in_every_field() {
    let (network, row) = (Network::start(1), "0,700,1,EMP-1,Salary,");
    pay_rows(&network, "january.csv", row).assert_result(0, "");
    for (path, rows) in [
        ("february.csv", row),
        ("march.csv", &format!("{row}|0,700,2,EMP-2,Salary,")),
    ] {
        let output = pay_rows(&network, path, rows);
        output.assert_result(8, "1 unconfirmed rows");
        output.assert_result(8, "january.csv may have paid rows");
    }
    for arguments in ["copy.csv --accept-already-paid", "copy.csv", "january.csv"] {
        pay_rows(&network, arguments, row).assert_result(0, "sent nothing");
    }
    assert_paid_amount(&network, 3);
}

#[test]
fn settles_an_equal_row_with_a_uuid_or_a_date_in_any_file() {
    let network = Network::start(1);
    let rows = format!("0,700,1,{UUID},Rent,|0,700,2,LEASE,,2020-01-01");
    for (path, other_rows, expected_code) in [
        ("january.csv", "0,700,4,INV-1,,2020-01-01", 0),
        (
            "a/extended.csv",
            "0,700,4,INV-1,,2020-01-01|0,700,8,INV-2,,",
            0,
        ),
        ("b/shortened.csv", "", 0),
    ] {
        pay_rows(&network, path, &format!("{rows}|{other_rows}")).assert_result(expected_code, "");
    }
    let rows = rows
        .replace("f001", "f002")
        .replace("LEASE", "FEE")
        .replace("700", "701");
    pay_rows(
        &network,
        "february.csv",
        &format!("{rows}|0,700,16,INV-3,,"),
    )
    .assert_result(0, "");
    pay_rows(&network, "march.csv", &format!("{rows}|0,700,32,INV-4,,")).assert_result(0, "");
    assert_eq!(
        network.get_balance(701),
        crate::support::INITIAL_BALANCE + 3
    );
    assert_paid_amount(&network, 63);
}

#[test]
fn refuses_a_new_export_with_equal_rows_under_the_name_of_a_finished_file() {
    let network = Network::start(1);
    for (path, rows, expected_code) in [
        ("text.csv", "0,700,1,EMP-1,Salary,|0,700,2,EMP-2,Salary,", 1),
        ("absent.csv", "0,700,4,,Salary,", 1),
        ("dated.csv", "0,700,8,,Salary,2020-01-01", 0),
        ("uuid.csv", &format!("0,700,16,{UUID},Salary,"), 0),
    ] {
        pay_rows(&network, path, rows).assert_result(0, "");
        // Only a digit in a note or a reference lets a file resume within an hour.
        let delay = Duration::from_secs(if path == "text.csv" { 61 * 60 } else { 1 });
        set_modification_time(&network.get_path(path), SystemTime::now() + delay);
        for (option, expected) in [
            ("--check", expected_code),
            ("", expected_code),
            ("--accept-already-paid", 0),
            ("", 0),
        ] {
            pay_rows(&network, &format!("{path} {option}"), rows).assert_result(expected, "");
        }
    }
    pay_rows(&network, "text.csv", "0,700,2,EMP-2,Salary,").assert_result(1, "was written again");
    assert_paid_amount(&network, 31);
}

/// An extended file has the same path and bytes, and must report the rows that it paid as settled.
#[test]
#[should_panic(expected = "an unpaid row is settled")]
fn does_not_settle_an_undated_payroll_that_extends_the_previous_one_under_its_name() {
    let (network, row) = (Network::start(1), "0,700,1,EMP-1,Salary,");
    pay_rows(&network, "payroll.csv", row).assert_result(0, "");
    let output = pay_rows(
        &network,
        "payroll.csv",
        &format!("{row}|0,700,2,EMP-2,Salary,"),
    );
    assert_ne!(output.exit_code, 0, "an unpaid row is settled");
}

/// A sorted copy has the same bytes, and must exit with 0.
#[test]
#[should_panic(expected = "an unpaid row is settled")]
fn does_not_settle_an_undated_payroll_that_has_the_previous_rows_in_another_order() {
    let network = Network::start(1);
    pay_rows(&network, "january.csv", "0,700,1,EMP-1,,|0,700,2,EMP-2,,").assert_result(0, "");
    let output = pay_rows(&network, "february.csv", "0,700,2,EMP-2,,|0,700,1,EMP-1,,");
    assert_ne!(output.exit_code, 0, "an unpaid row is settled");
}

/// A copy has the same bytes, and must exit with 0.
#[test]
#[should_panic(expected = "an unpaid row is settled")]
fn does_not_settle_an_equal_payroll_whose_uuids_or_dates_recur() {
    let network = Network::start(1);
    let rows = format!("0,700,1,{UUID},Salary,|0,700,2,EMP-2,Salary,2020-01-01");
    pay_rows(&network, "january.csv", &rows).assert_result(0, "");
    let output = pay_rows(&network, "february.csv", &rows);
    assert_ne!(output.exit_code, 0, "an unpaid row is settled");
}

#[test]
fn does_not_settle_a_later_payroll_that_has_the_previous_rows_in_another_order() {
    let network = Network::start(1);
    let rows = ["0,700,1,EMP-1,,", "0,700,2,EMP-2,,"];
    pay_rows(&network, "payroll.csv", &rows.join("|")).assert_result(0, "");
    let sorted_rows = format!("{}|{}", rows[1], rows[0]);
    for (path, expected_code) in [("february.csv", 8), ("payroll.csv", 1)] {
        write_lines(&network, path, &format!("{HEADER}|{sorted_rows}"));
        set_modification_time(&network.get_path(path), SystemTime::now() + MONTH);
        pay_rows(&network, path, &sorted_rows)
            .assert_result(expected_code, "--accept-already-paid");
    }
    pay_rows(&network, "payroll.csv --accept-already-paid", &sorted_rows).assert_result(0, "");
    assert_paid_amount(&network, 3);
}

#[test]
fn does_not_settle_an_equal_payroll_that_replaces_an_unfinished_one() {
    let (network, row) = (Network::start(1), "0,700,1,,Salary,");
    pay_rows(&network, "payroll.csv", row).assert_result(0, "");
    let path = network.get_path("payroll.results.csv");
    let results = fs::read_to_string(&path).unwrap();
    fs::write(path, results.replace(",settled,", ",unknown,")).unwrap();
    set_modification_time(&network.get_path("payroll.csv"), SystemTime::now() + MONTH);
    pay_rows(&network, "payroll.csv", row).assert_result(1, "was written again");
    pay_rows(&network, "payroll.csv --accept-already-paid", row).assert_result(0, "");
    assert_paid_amount(&network, 1);
}

#[test]
fn does_not_settle_an_equal_payroll_that_replaces_a_partly_paid_one() {
    let network = Network::start(1);
    let (first_row, rows) = ("0,700,1,EMP-1,,", "0,700,1,EMP-1,,|0,700,2,EMP-2,,");
    pay_rows(&network, "payroll.csv", first_row).assert_result(0, "");
    start_file(&network, "payroll.csv", rows);
    set_modification_time(&network.get_path("payroll.csv"), SystemTime::now() + MONTH);
    pay_rows(&network, "payroll.csv", rows).assert_result(1, "was written again");
    assert_paid_amount(&network, 1);
    pay_rows(&network, "payroll.csv --accept-already-paid", rows).assert_result(0, "");
    assert_paid_amount(&network, 3);
}

/// A `touch` leaves the same files, and must resume.
#[test]
#[should_panic(expected = "an unpaid row is settled")]
fn does_not_settle_an_equal_payroll_that_replaces_one_within_an_hour() {
    let (network, row) = (Network::start(1), "0,700,1,EMP-1,Salary,");
    pay_rows(&network, "payroll.csv", row).assert_result(0, "");
    set_modification_time(&network.get_path("payroll.csv"), SystemTime::now());
    let output = pay_rows(&network, "payroll.csv", row);
    assert_ne!(output.exit_code, 0, "an unpaid row is settled");
}

/// The next payroll has the same bytes, and must be paid.
#[test]
#[should_panic(expected = "the copy was paid")]
fn refuses_an_undated_copy_with_other_notes_and_other_rows() {
    let network = Network::start(1);
    pay_rows(&network, "first.csv", "0,700,1,,Wage,|0,700,2,,Wage,").assert_result(0, "");
    let output = pay_rows(
        &network,
        "copy.csv",
        "0,700,1,,Salary,|0,700,2,,Salary,|0,700,4,,Salary,",
    );
    assert_ne!(output.exit_code, 0, "the copy was paid");
}

/// The next payroll has the same bytes, and must not be settled.
#[test]
#[should_panic(expected = "the copy is unconfirmed")]
fn settles_an_extended_copy_with_undated_text_references_under_another_name() {
    let (network, row) = (Network::start(1), "0,700,1,INV-17,Invoice 17,");
    pay_rows(&network, "monday.csv", row).assert_result(0, "");
    let output = pay_rows(
        &network,
        "tuesday.csv",
        &format!("{row}|0,700,2,INV-18,Invoice 18,"),
    );
    assert_eq!(output.exit_code, 0, "the copy is unconfirmed");
}

/// The chain lacks the notes, so an export that repeats the first invoice looks the same.
#[test]
#[should_panic(expected = "a new invoice is refused")]
fn pays_another_invoice_with_an_equal_amount_on_a_host_without_the_first_journal() {
    let network = Network::start(1);
    pay_rows(
        &network,
        "a/first.csv",
        "0,700,1,,Invoice 17,|0,701,1,,,|0,701,2,,,",
    )
    .assert_result(0, "");
    let output = pay_on_host(
        &network,
        "host",
        "b/other.csv",
        "0,700,1,,Invoice 31,|0,702,1,,,|0,702,2,,,",
    );
    assert_eq!(output.exit_code, 0, "a new invoice is refused");
}

#[test]
fn does_not_settle_a_row_whose_note_differs_only_in_invalid_bytes() {
    let network = Network::start(1);
    for (path, note, expected_code) in [
        ("june.csv", 0xed, 0),
        ("july.csv", 0xeb, 8),
        ("june.csv", 0xeb, 1),
    ] {
        let text = format!("payer,payee,amount,UETR,note\n0,700,0.01,{UUID},");
        fs::write(
            network.get_path(path),
            [text.as_bytes(), &[note, b'\n']].concat(),
        )
        .unwrap();
        network
            .run_command(&format!("transfer --file {path}"))
            .assert_result(expected_code, "");
    }
}

#[test]
fn refuses_a_payroll_whose_columns_have_exchanged_their_values() {
    let network = Network::start(1);
    let pay_period = |path, period| {
        write_lines(
            &network,
            path,
            &format!("payer,payee,amount,UETR,note,memo|0,700,0.01,{UUID},{period}"),
        );
        network.run_command(&format!("transfer --file {path}"))
    };
    pay_period("payroll.csv", "1,2").assert_result(0, "");
    for path in ["payroll.csv", "next.csv"] {
        pay_period(path, "2,1").assert_result(1, "--accept-changed-details");
    }
}

#[test]
fn refuses_a_copy_without_references_on_a_host_without_its_journal() {
    let network = Network::start(1);
    let rows = [
        "0,700,1,,,2020-01-01",
        "0,700,2,,Invoice 17,",
        "0,700,4,,Rent,",
        "0,700,8,,Fee,",
    ];
    pay_rows(&network, "a/payments.csv", &rows.join("|")).assert_result(0, "");
    let new_rows = "0,701,1,,,|0,701,2,,,|0,701,3,,,";
    for (arguments, rows, expected_text) in [
        ("b/payments.csv", rows.join("|"), "4 rows may be paid"),
        (
            "b/payments.csv --check",
            rows[2..].join("|"),
            "2 rows may be paid",
        ),
        (
            "b/payments.csv",
            format!("{}|{new_rows}", rows[0]),
            "1 rows may be paid",
        ),
        (
            "b/payments.csv",
            format!("{}|{new_rows}", rows[1]),
            "1 rows may be paid",
        ),
    ] {
        pay_on_host(&network, "host", arguments, &rows).assert_result(1, expected_text);
    }
    assert_paid_amount(&network, 15);
    let later_block = network.get_json("transfer --from 0 --to 0 --amount 0");
    let time = jiff::Timestamp::from_millisecond(later_block["timestamp_ms"].as_i64().unwrap());
    let later_rows = format!("0,700,1,,,{}|{}|{new_rows}", time.unwrap(), rows[2]);
    pay_on_host(&network, "host", "b/later.csv", &later_rows).assert_result(0, "");
    for arguments in ["c/again.csv --allow-duplicate", "c/again.csv"] {
        pay_on_host(&network, "host", arguments, rows[3]).assert_result(0, "");
    }
    assert_paid_amount(&network, 28);
}

#[test]
fn does_not_resume_a_file_without_references_whose_copy_another_host_has_paid() {
    let (network, row) = (Network::start(1), "0,700,1,,,");
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    fs::write(
        network.get_path("wrong-key.toml"),
        config.replace("0.key", "1.key"),
    )
    .unwrap();
    pay_rows(&network, "a/payments.csv --config wrong-key.toml", row).assert_result(4, "");
    pay_on_host(&network, "host", "b/payments.csv", row).assert_result(0, "");
    pay_rows(&network, "a/payments.csv", row).assert_result(1, "whose journal this host lacks");
    assert_paid_amount(&network, 1);
}

/// Pays `rows` on the hosts `a` and `b`, neither of which sees the other's payments before it has
/// sent its own. Returns their exit codes.
fn pay_on_two_hosts(network: &mut Network, rows: [&str; 2]) -> [i32; 2] {
    network.get_json("transfer --from 0 --to 0 --amount 0");
    // The two remaining validators answer reads, and finalize nothing.
    (2..4).for_each(|index| network.cluster.pause_validator(index));
    let runs = start_on_two_hosts(network, rows);
    (2..4).for_each(|index| network.cluster.resume_validator(index));
    runs.map(|mut run| run.wait().unwrap().code().unwrap())
}

/// Returns when each run has admitted or refused its file.
fn start_on_two_hosts(network: &Network, rows: [&str; 2]) -> [Child; 2] {
    let mut runs = [("a", rows[0]), ("b", rows[1])].map(|(name, rows)| {
        let path = format!("{name}/payments.csv");
        write_lines(network, &path, &format!("{HEADER}|{rows}"));
        let mut command = build_host_command(network, &format!("host-{name}"), &path);
        (name, command.stdout(Stdio::null()).spawn().unwrap())
    });
    for (name, run) in &mut runs {
        let results_path = network.get_path(&format!("{name}/payments.results.csv"));
        wait_until(|| results_path.exists() || run.try_wait().unwrap().is_some());
    }
    runs.map(|(_, run)| run)
}

#[test]
fn pays_one_of_two_copies_without_references_that_two_hosts_send_at_once() {
    let (mut network, row) = (Network::start(4), "0,700,1,,,");
    let name = match pay_on_two_hosts(&mut network, [row; 2]) {
        [8, 0] => "a",
        [0, 8] => "b",
        exit_codes => panic!("unexpected exit codes {exit_codes:?}"),
    };
    for (arguments, expected_code) in [
        ("payments.csv", 8),
        ("other/copy.csv", 1),
        ("payments.csv --accept-already-paid", 0),
        ("payments.csv", 0),
    ] {
        let (host_name, arguments) = (format!("host-{name}"), format!("{name}/{arguments}"));
        pay_on_host(&network, &host_name, &arguments, row).assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 1);
}

/// Like [`pay_on_two_hosts`], while the validator appears to have pruned a payment with a reference.
async fn pay_with_incomplete_records(network: &Network, row: &str) -> [i32; 2] {
    let report = network.get_json("transfer --from 0 --to 0 --amount 1 --reference INV-1");
    let first_height = Height(report["height"].as_u64().unwrap()).next();
    let (sender, receiver) = tokio::sync::watch::channel(false);
    let config = start_proxies(network, move |_, url, request| {
        let mut receiver = receiver.clone();
        async move {
            if request.uri().path() == "/v1/batches" {
                receiver.wait_for(|&is_admitted| is_admitted).await?;
            }
            serve_pruned_history(url, request, first_height).await
        }
    });
    fs::write(network.get_path("client.toml"), config.await).unwrap();
    let runs = start_on_two_hosts(network, [row; 2]);
    sender.send_replace(true);
    runs.map(|mut run| run.wait().unwrap().code().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_one_of_two_dated_copies_that_two_hosts_with_incomplete_records_send_at_once() {
    let network = Network::start(1);
    let mut exit_codes = pay_with_incomplete_records(&network, "0,700,1,,,2020-01-01").await;
    exit_codes.sort_unstable();
    assert_eq!(exit_codes, [0, 8]);
    assert_paid_amount(&network, 1);
}

/// The pruned blocks can have the derived references, from an equal payroll of an earlier month.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the row was paid twice")]
async fn pays_one_of_two_undated_copies_that_two_hosts_with_incomplete_records_send_at_once() {
    let exit_codes = pay_with_incomplete_records(&Network::start(1), "0,700,1,,,").await;
    assert_ne!(exit_codes, [0, 0], "the row was paid twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_new_file_until_every_endpoint_has_answered_for_its_pruned_history() {
    let (network, row) = (Network::start(4), "0,700,1,,Invoice 17,");
    pay_rows(&network, "a/payments.csv", row).assert_result(0, "");
    let report = network.get_json("transfer --from 0 --to 0 --amount 0");
    let first_height = Height(report["height"].as_u64().unwrap());
    for (name, is_down, has_archive) in [
        ("outage", true, false),
        ("archive", false, true),
        ("pruned", false, false),
    ] {
        let config = start_proxies(&network, move |index, url, request| async move {
            anyhow::ensure!(index > 0 || !is_down);
            match index == 0 && has_archive {
                true => forward_request(url, request, false).await,
                false => serve_pruned_history(url, request, first_height).await,
            }
        });
        fs::write(network.get_path(&format!("{name}.toml")), config.await).unwrap();
    }
    let pay_file = |host_name: &str, number: u32, config_name: &str| {
        let arguments = format!("{host_name}-files/{number}.csv --config {config_name}.toml");
        let row = format!("0,700,{number},,Invoice 17,");
        pay_on_host(&network, host_name, &arguments, &row)
    };
    pay_file("b", 1, "outage").assert_result(1, "may retain them");
    pay_file("b", 1, "archive").assert_result(1, "may be paid already");
    // An outage refuses nothing once the gap is known to be permanent.
    pay_file("c", 2, "pruned").assert_result(0, "");
    pay_file("c", 4, "outage").assert_result(0, "");
    assert_paid_amount(&network, 7);
}

/// Writes `outage.toml`, in which validator 0 is down, and `returned.toml`, in which it retains the
/// blocks from `own_height`. The others retain those from `first_height`.
async fn write_retention_configs(network: &Network, own_height: Height, first_height: Height) {
    for (name, is_down) in [("outage", true), ("returned", false)] {
        let config = start_proxies(network, move |index, url, request| async move {
            anyhow::ensure!(index > 0 || !is_down);
            let height = if index == 0 { own_height } else { first_height };
            serve_pruned_history(url, request, height).await
        });
        fs::write(network.get_path(&format!("{name}.toml")), config.await).unwrap();
    }
}

fn finalize_block(network: &Network) -> Height {
    let report = network.get_json("transfer --from 0 --to 0 --amount 0");
    Height(report["height"].as_u64().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_copy_whose_payments_a_returned_validator_retains_after_pruning_older_ones() {
    use saltmarsh_types::ProtocolVersion;
    for version in [ProtocolVersion::V3, ProtocolVersion::V2] {
        let mut network = Network::generate(4, |spec| spec.protocol_version = version);
        network.start_validators();
        pay_rows(&network, "a/old.csv", "1,701,5,,Invoice 16,").assert_result(0, "");
        let (own_height, row) = (finalize_block(&network), "0,700,1,,Invoice 17,");
        pay_rows(&network, "a/payments.csv", row).assert_result(0, "");
        write_retention_configs(&network, own_height, finalize_block(&network)).await;
        for (name, expected_text) in [
            ("outage", "may retain them"),
            ("returned", "may be paid already"),
        ] {
            let arguments = format!("b-files/copy.csv --config {name}.toml");
            pay_on_host(&network, "b", &arguments, row).assert_result(1, expected_text);
        }
        assert_paid_amount(&network, 1);
    }
}

/// A new file without references accepts history that all endpoints have pruned.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the copy was paid")]
async fn refuses_an_undated_copy_on_a_new_host_while_its_first_payment_appears_pruned() {
    let (network, row) = (Network::start(1), "0,700,1,,Invoice 17,");
    pay_rows(&network, "a/payments.csv", row).assert_result(0, "");
    let report = network.get_json("transfer --from 0 --to 0 --amount 0");
    let first_height = Height(report["height"].as_u64().unwrap());
    let config = start_proxies(&network, move |_, url, request| {
        serve_pruned_history(url, request, first_height)
    });
    fs::write(network.get_path("client.toml"), config.await).unwrap();
    let output = pay_on_host(&network, "host", "b/payments.csv", row);
    assert_ne!(output.exit_code, 0, "the copy was paid");
}

/// Files with other rows generate other references.
#[test]
#[should_panic(expected = "the shared row was paid twice")]
fn pays_a_row_without_a_reference_once_that_two_hosts_send_at_once_in_different_files() {
    let rows = ["0,700,1,,Invoice 17,", "0,700,1,,Invoice 17,|0,701,1,,,"];
    let exit_codes = pay_on_two_hosts(&mut Network::start(4), rows);
    assert_ne!(exit_codes, [0, 0], "the shared row was paid twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_settle_a_payroll_after_the_import_of_an_equal_one_from_another_host() {
    let (network, row) = (Network::start(1), "0,700,1,,Salary,");
    let config = start_proxies(&network, |_, url, request| async move {
        anyhow::ensure!(request.uri().path() != "/v1/batches");
        forward_request(url, request, false).await
    });
    fs::write(network.get_path("proxy.toml"), config.await).unwrap();
    write_lines(&network, "a/january.csv", &format!("{HEADER}|{row}"));
    let arguments = "a/january.csv --config proxy.toml";
    let mut command = build_host_command(&network, STATE_DIRECTORY, arguments);
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| network.get_path("a/january.results.csv").exists());
    run.kill().and_then(|()| run.wait()).unwrap();
    pay_on_host(&network, "host", "b/february.csv", row).assert_result(0, "");
    network
        .run_command("import-journals b")
        .assert_result(0, "");
    for (path, expected_code) in [("a/january.csv", 8), ("b/february.csv", 0)].repeat(2) {
        let output = network.run_command(&format!("transfer --file {path}"));
        output.assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 1);
}

#[test]
fn refuses_a_copy_of_a_mostly_rejected_file_on_another_host() {
    let network = Network::start(1);
    let rejected_rows = "0,701,100001,,Salary,|0,701,100002,,Salary,|0,701,100003,,Salary,";
    let paid_rows = "0,700,1,,Salary,|0,700,2,,Salary,";
    let rows = format!("{paid_rows}|{rejected_rows}");
    pay_rows(&network, "a/payroll.csv", &rows).assert_result(3, "");
    for rows in [rows, format!("{rejected_rows}|{paid_rows}")] {
        pay_on_host(&network, "host", "b/payroll.csv", &rows)
            .assert_result(1, "2 rows may be paid already");
    }
    assert_paid_amount(&network, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_an_equal_file_whose_first_batch_another_host_had_rejected() {
    let network = Network::start(1);
    let (sender, receiver) = tokio::sync::watch::channel(false);
    let is_delayed = Arc::new(AtomicBool::new(false));
    let shared_flag = is_delayed.clone();
    let config = start_proxies(&network, move |_, url, request| {
        let (mut receiver, is_delayed) = (receiver.clone(), shared_flag.clone());
        async move {
            // Only the second batch, with one row, is this small.
            let size_bytes = request.body().size_hint().exact();
            if request.uri().path() == "/v1/batches" && size_bytes.unwrap() < 10_000 {
                is_delayed.store(true, Ordering::SeqCst);
                receiver.wait_for(|&is_released| is_released).await?;
            }
            forward_request(url, request, false).await
        }
    });
    fs::write(network.get_path("proxy.toml"), config.await).unwrap();
    let rows = "0,701,100001,,Salary,|".repeat(PAYMENTS_PER_BATCH) + "0,700,1,,Salary,";
    write_lines(&network, "a/payroll.csv", &format!("{HEADER}|{rows}"));
    let arguments = "a/payroll.csv --sequential --config proxy.toml";
    let mut command = build_host_command(&network, "host-a", arguments);
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| is_delayed.load(Ordering::SeqCst));
    let output = pay_on_host(&network, "host-b", "b/payroll.csv", &rows);
    sender.send_replace(true);
    assert_eq!(run.wait().unwrap().code(), Some(3));
    output.assert_result(1, "by an equal file");
    assert_paid_amount(&network, 1);
}

#[test]
fn generates_new_references_for_a_copy_of_a_rejected_file_on_any_host() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    pay_rows(&network, "a/first.csv", row).assert_result(3, "");
    pay_rows(&network, "a/second.csv", row).assert_result(3, "");
    fund_payer(&network);
    pay_on_host(&network, "host", "b/third.csv", row).assert_result(0, "");
    pay_on_host(&network, "other", "c/fourth.csv --allow-duplicate", row).assert_result(0, "");
    pay_rows(&network, "a/first.csv", row).assert_result(3, "");
    assert_paid_amount(&network, 200_002);
}

#[test]
fn refuses_a_copy_without_references_that_has_other_notes_or_titles() {
    let network = Network::start(1);
    write_lines(&network, "mapping.toml", "titles.'Exported *' = 'ignore'");
    let pay_export = |path: &str, time: &str, rows: &str| {
        write_lines(&network, path, &format!("Exported {time}|{HEADER}|{rows}"));
        network.run_command(&format!("transfer --file {path} --mapping mapping.toml"))
    };
    let rows = "0,700,1,,Invoice 17,|0,700,2,,Rent,|0,700,4,,Fee,2020-01-01";
    pay_export("a/export.csv", "09:00", rows).assert_result(0, "");
    let new_rows = "0,701,1,,,|0,701,2,,,|0,701,3,,,";
    for rows in [
        "0,700,1,,Inv. 17,|0,700,2,,Lease,|0,700,4,,Charge,2020-01-01",
        &format!("0,700,1,,Invoice 17,|{new_rows}"),
        &format!("0,700,4,,Fee,2020-01-01|{new_rows}"),
    ] {
        pay_export("b/export.csv", "15:30", rows).assert_result(1, "rows may be paid already");
    }
    assert_paid_amount(&network, 7);
}

#[test]
fn pays_one_of_two_retries_of_a_row_without_a_reference_that_two_files_had() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,2020-01-01");
    for name in ["monday", "tuesday"] {
        pay_rows(&network, &format!("{name}.csv"), row).assert_result(3, "");
    }
    retry_rows(&network, "monday", "first.csv").assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "first", "second.csv").assert_result(0, "");
    let results = fs::read_to_string(network.get_path("second.results.csv")).unwrap();
    assert_eq!(results.matches("status").count(), 1, "{results}");
    retry_rows(&network, "tuesday", "third.csv").assert_result(1, "1 rows may be paid already");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn does_not_settle_a_retry_with_a_single_transfer_under_its_text_reference() {
    let network = Network::start(1);
    pay_rows(&network, "december.csv", "0,700,100001,RENT,,").assert_result(3, "");
    fund_payer(&network);
    network.get_json("transfer --from 0 --to 700 --amount 100001 --reference RENT");
    retry_rows(&network, "december", "retry.csv").assert_result(8, "1 unconfirmed");
}

#[test]
fn settles_a_retried_row_only_for_the_file_that_had_it_rejected() {
    let (network, row) = (Network::start(1), "0,700,100001,RENT,,");
    pay_rows(&network, "december.csv", row).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "december", "retry.csv").assert_result(0, "");
    pay_rows(&network, "january.csv", &format!("{row}|0,700,2,INV-1,,"))
        .assert_result(8, "1 unconfirmed");
    pay_rows(&network, "december.csv", row).assert_result(0, "");
}

#[test]
fn does_not_mistake_a_local_file_for_the_source_of_another_hosts_retry() {
    for is_retry_first in [true, false] {
        let network = Network::start(1);
        write_lines(&network, "mapping.toml", "titles.'Run *' = 'ignore'");
        let pay_month = |host_name, month: &str| {
            let path = format!("{month}/payroll.csv");
            write_lines(
                &network,
                &path,
                &format!("Run {month}|{HEADER}|0,700,100001,{UUID},,"),
            );
            let arguments = format!("{path} --mapping mapping.toml");
            collect_output(&mut build_host_command(&network, host_name, &arguments))
        };
        pay_month("host", "january").assert_result(3, "");
        if is_retry_first {
            pay_month(STATE_DIRECTORY, "february").assert_result(3, "");
        }
        fund_payer(&network);
        let retry_january = || retry_rows(&network, "january/payroll", "retry.csv");
        let pay_february = || pay_month(STATE_DIRECTORY, "february");
        let outputs = match is_retry_first {
            true => [retry_january(), pay_february()],
            false => [pay_february(), retry_january()],
        };
        assert_eq!(outputs.map(|output| output.exit_code), [0, 8]);
    }
}

#[test]
fn refuses_a_file_that_grows_after_it_was_read() {
    let network = Network::start(1);
    write_lines(&network, "payments.csv", &format!("{HEADER}|0,700,1,,,"));
    let lock = fs::File::create(network.get_path(".saltmarsh.lock")).unwrap();
    lock.lock().unwrap();
    std::thread::scope(|scope| {
        let run = scope.spawn(|| network.run_command("transfer --file payments.csv"));
        // The run opens its outbox after it has read the file.
        wait_until(|| network.get_path(STATE_DIRECTORY).exists());
        write_lines(
            &network,
            "payments.csv",
            &format!("{HEADER}|0,700,1,,,|0,700,2,,,"),
        );
        lock.unlock().unwrap();
        run.join().unwrap().assert_result(1, "completely written");
    });
    network.get_json("transfer --file payments.csv");
    assert_paid_amount(&network, 3);
}

#[test]
fn does_not_take_the_unknown_titles_or_rows_of_release_0_3_0_for_equal_or_new_ones() {
    let network = Network::start(1);
    write_lines(&network, "mapping.toml", "titles.'Run *' = 'ignore'");
    let pay_old_file = |name: &str, title: &str, rows: &str| {
        let path = format!("{name}/old.csv");
        write_lines(&network, &path, &format!("{title}|{HEADER}|{rows}"));
        network.get_json(&format!("transfer --file {path} --mapping mapping.toml"));
        downgrade_journal(&network, &network.get_path(&path));
    };
    let remove_results =
        |name| fs::remove_file(network.get_path(&format!("{name}/old.results.csv"))).unwrap();
    for (name, title, expected_code) in [("1", "Run January", 8), ("2", "", 0)] {
        let row = format!("0,700,1,{}{name},,", &UUID[..35]);
        pay_old_file(name, title, &row);
        pay_rows(&network, &format!("{name}/new.csv"), &row).assert_result(expected_code, "");
    }

    let row = "0,700,2,,Invoice 17,";
    pay_old_file("3", "", &format!("{row}|0,701,1,,,|0,701,2,,,"));
    remove_results("3");
    pay_rows(
        &network,
        "3/new.csv",
        &format!("{row}|0,701,3,,,|0,701,4,,,"),
    )
    .assert_result(1, "1 rows may be paid");

    let row = format!("0,700,4,{}4", &UUID[..35]);
    pay_old_file("4", "", &format!("{row},November,"));
    remove_results("4");
    pay_rows(&network, "4/new.csv", &format!("{row},December,")).assert_result(8, "1 unconfirmed");
    assert_paid_amount(&network, 8);
}

#[test]
fn refuses_a_repeated_invoice_without_a_reference_under_another_column_name() {
    let network = Network::start(1);
    for (name, payee, expected_code) in [("note", 701, 0), ("memo", 702, 1)] {
        let rows = format!("0,700,0.01,Invoice 17|0,{payee},0.01,|0,{payee},0.02,");
        write_lines(
            &network,
            &format!("{name}.csv"),
            &format!("payer,payee,amount,{name}|{rows}"),
        );
        network
            .run_command(&format!("transfer --file {name}.csv"))
            .assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 1);
}

#[test]
fn refuses_a_new_export_that_differs_only_in_its_skipped_rows() {
    let network = Network::start(1);
    write_lines(
        &network,
        "mapping.toml",
        "columns.note = { pay = ['Due'], skip = ['Held'] }",
    );
    for (path, rows, expected_code) in [
        ("first.csv", "0,700,1,,Due,|0,701,1,,Held,", 0),
        ("first.csv", "0,700,1,,Due,", 1),
        ("first.csv", "0,700,1,,Due,|0,701,2,,Held,", 1),
        ("second.csv", "0,700,2,,Due,", 0),
        ("second.csv", "0,700,2,,Due,|0,701,1,,Held,", 1),
    ] {
        pay_rows(&network, &format!("{path} --mapping mapping.toml"), rows)
            .assert_result(expected_code, "");
    }
}
