//! A file neither repeats nor claims the payments of earlier files, whatever became of their results.

use std::fs;
use std::process::Stdio;

use crate::payment_files::{assert_paid_amount, update_file};
use crate::support::{Network, Output, STATE_DIRECTORY, build_command, collect_output};

pub const HEADER: &str = "payer,payee,amount_minor_units,EndToEndId,note,value date";

/// `lines` are separated by `|`.
pub fn write_lines(network: &Network, path: &str, lines: &str) {
    update_file(&network.get_path(path), &(lines.replace('|', "\n") + "\n"));
}

/// Writes `rows` below [`HEADER`] to the first word of `arguments`, and pays that file.
pub fn pay_rows(network: &Network, arguments: &str, rows: &str) -> Output {
    let path = arguments.split(' ').next().unwrap();
    write_lines(network, path, &format!("{HEADER}|{rows}"));
    network.run_command(&format!("transfer --file {arguments}"))
}

/// Writes `results` to `path` without the column `batch_id`.
pub fn write_retry(network: &Network, path: &str, results: &str) {
    let remove_batch_id = |line: &str| {
        let mut fields: Vec<_> = line.split(',').collect();
        fields.remove(7);
        fields.join(",") + "|"
    };
    let lines: String = results.lines().map(remove_batch_id).collect();
    write_lines(network, path, &lines);
}

fn remove_state(network: &Network) {
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
}

#[test]
fn refuses_rewritten_references_under_any_name_but_pays_the_next_period() {
    let network = Network::start(1);
    let (mapping, original) = (
        "columns.note = 'reference_part'",
        "0,700,1,E1,2020-12,03/12/2020",
    );
    write_lines(&network, "a.toml", mapping);
    write_lines(
        &network,
        "b.toml",
        &format!("{mapping}|references_per_payee = true|date_order = 'day_first'"),
    );
    pay_rows(&network, "payroll.csv --mapping a.toml", original).assert_result(0, "");
    fs::remove_file(network.get_path("payroll.results.csv")).unwrap();
    for path in ["payroll.csv", "copy.csv", "other/copy.csv"] {
        for (mapping, row) in [("a", "0,700,1,E1,Dez 20,03.12.2020"), ("b", original)] {
            pay_rows(
                &network,
                &format!("{path} --mapping {mapping}.toml"),
                &format!("0,701,1,E2,2020-12,|{row}"),
            )
            .assert_result(1, "line 3: ");
        }
    }
    pay_rows(
        &network,
        "payroll.csv --mapping a.toml",
        "0,700,1,E1,2021-01,03/01/2021",
    )
    .assert_result(0, "");
    pay_rows(
        &network,
        "undated.csv --mapping a.toml",
        "0,700,1,E1,2021-02,",
    )
    .assert_result(0, "");
    for (path, reference, expected) in [
        ("a.csv", "234", 0),
        ("b.csv", "000", 1),
        ("c.csv", "235", 0),
    ] {
        pay_rows(
            &network,
            path,
            &format!("0,700,10,202601280000011{reference},,"),
        )
        .assert_result(expected, "");
    }
    network.get_json("find E1\u{1f}2021-02");
    assert_paid_amount(&network, 23);
}

#[test]
fn refuses_an_edited_copy_without_references_in_any_directory() {
    let network = Network::start(1);
    let rows = "0,700,1,,January,|0,700,2,,January,|0,700,4,,January,|0,700,999999,,January,";
    pay_rows(&network, "a/payroll.csv", rows).assert_result(3, "");
    for (path, rows) in [
        ("b/payroll.csv", rows),
        ("b/payroll.csv --check", rows),
        ("a/extended.csv", &format!("0,700,8,,January,|{rows}")),
        ("a/corrected.csv", &rows.replace("999999", "9")),
        ("a/part.csv", "0,700,2,,January,"),
    ] {
        pay_rows(&network, path, rows).assert_result(1, "rows may be paid already");
    }
    pay_rows(&network, "a/retry.csv", "0,700,999999,,January,").assert_result(3, "");
    pay_rows(
        &network,
        "b/payroll.csv",
        &format!("{}|0,701,1,,February,", rows.replace("January", "February")),
    )
    .assert_result(3, "");
    let rows = "1,700,999999,,,|1,700,999998,,,|1,700,16,,,";
    for (path, expected) in [("a/unfunded.csv", 3), ("b/unfunded.csv", 1)] {
        pay_rows(&network, path, rows).assert_result(expected, "");
    }
    assert_paid_amount(&network, 30);
}

/// Expected failure: equal accounts and amounts make it a copy, although each note names another month.
#[test]
#[should_panic(expected = "the next payroll is refused")]
fn pays_the_next_undated_payroll_whose_notes_name_its_month() {
    let network = Network::start(1);
    let rows = "0,700,1,,January,|0,700,2,,January,|0,700,4,,January,|0,700,999999,,January,";
    pay_rows(&network, "a/payroll.csv", rows).assert_result(3, "");
    let rows = rows.replace("January", "February");
    let output = pay_rows(&network, "b/payroll.csv", &rows);
    assert_ne!(output.exit_code, 1, "the next payroll is refused");
    output.assert_result(3, "");
    assert_paid_amount(&network, 14);
}

#[test]
fn refuses_one_repeated_row_without_a_reference_if_a_number_or_date_identifies_it() {
    let network = Network::start(1);
    let rows = [
        "0,700,1,,Invoice 17,",
        "0,700,2,,,2020-01-01",
        "0,700,4,,Rent,",
    ];
    pay_rows(&network, "january.csv", &rows.join("|")).assert_result(0, "");
    for (row, expected) in rows.into_iter().zip([1, 1, 0]) {
        pay_rows(
            &network,
            "february.csv",
            &format!("{row}|0,700,1,,Invoice 18,|0,700,2,,,2020-02-01|0,701,1,,,"),
        )
        .assert_result(expected, "");
    }
    assert_paid_amount(&network, 14);
}

#[test]
fn refuses_a_copy_beside_a_journal_with_any_damage() {
    let network = Network::start(1);
    pay_rows(&network, "payroll.csv", "0,700,1,,,").assert_result(0, "");
    remove_state(&network);
    let path = network.get_path("payroll.csv.journal");
    let journal = fs::read(&path).unwrap();
    for offset in [0, 20, 42, 60, 80, 100, journal.len() - 1] {
        let mut damaged = journal.clone();
        damaged[offset] ^= 1;
        for contents in [&damaged, &journal[..offset]] {
            fs::write(&path, contents).unwrap();
            pay_rows(&network, "copy.csv", "0,700,1,,,|0,701,1,,,").assert_result(1, "payroll.csv");
        }
    }
    fs::write(&path, journal).unwrap();
    write_lines(&network, "accounts.journal", "another program's file");
    pay_rows(&network, "new.csv", "0,700,2,,,").assert_result(0, "");
    assert_paid_amount(&network, 3);
}

#[test]
fn refuses_recurring_references_under_other_titles() {
    let network = Network::start(1);
    write_lines(
        &network,
        "mapping.toml",
        "[titles]|'Run *' = 'ignore'|'Due *' = 'execution_date'|'Sum *' = 'total'",
    );
    let pay_titles = |path: &str, titles: &str, rows: &str| {
        write_lines(
            &network,
            path,
            &format!("{titles}|{HEADER}|0,700,1,E1,,|{rows}"),
        );
        network.run_command(&format!("transfer --file {path} --mapping mapping.toml"))
    };
    let extension = "0,700,2,E2,,|Sum 3";
    pay_titles("payroll.csv", "Run January|Due 2020-01-28", "Sum 1").assert_result(0, "");
    let later_block = network.get_json("transfer --from 0 --to 0 --amount 0");
    let time =
        jiff::Timestamp::from_millisecond(later_block["timestamp_ms"].as_i64().unwrap()).unwrap();
    for path in ["payroll.csv", "next.csv"] {
        pay_titles(path, "Run February|Due 2020-01-28", extension)
            .assert_result(1, "with other details");
        pay_titles(path, &format!("Run January|Due {time}"), extension)
            .assert_result(1, "before its execution date");
        pay_titles(
            path,
            "Run January|Due 2020-01-28",
            "0,700,2,E2,,|Sum February,,3",
        )
        .assert_result(1, "with other details");
    }
    pay_titles("payroll.csv", "Run January|Due 2020-01-28", extension).assert_result(0, "");
    assert_paid_amount(&network, 3);
}

#[test]
fn does_not_claim_the_payment_that_a_later_file_made_on_any_host() {
    let network = Network::start(1);
    for (payer, host) in [(0, STATE_DIRECTORY), (1, "other-host")] {
        let (january, february) = (
            format!("january-{payer}.csv"),
            format!("{payer}/february.csv"),
        );
        let row = format!("{payer},700,100001,LEASE-{payer}");
        pay_rows(&network, &january, &format!("{row},January,")).assert_result(3, "");
        network.get_json(&format!("transfer --from 9 --to {payer} --amount 1"));
        write_lines(&network, &february, &format!("{HEADER}|{row},February,"));
        let mut command = build_command(
            network.directory.path(),
            &format!("transfer --file {february}"),
        );
        collect_output(command.env("SALTMARSH_STATE_DIRECTORY", network.get_path(host)))
            .assert_result(0, "");
        for _ in 0..2 {
            pay_rows(&network, &january, &format!("{row},January,"))
                .assert_result(8, "1 unconfirmed rows");
        }
    }
    assert_paid_amount(&network, 200_002);
}

#[test]
fn settles_one_of_several_concurrent_files_with_a_recurring_reference() {
    const ROUND_COUNT: u64 = 5;
    let network = Network::start(1);
    for round in 0..ROUND_COUNT {
        let runs = ["January", "February", "March"].map(|month| {
            let path = format!("{round}-{month}.csv");
            write_lines(
                &network,
                &path,
                &format!("{HEADER}|0,700,1,LEASE-{round},{month},"),
            );
            let mut command =
                build_command(network.directory.path(), &format!("transfer --file {path}"));
            command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap()
        });
        let statuses = runs.map(|mut run| run.wait().unwrap());
        assert_eq!(statuses.iter().filter(|status| status.success()).count(), 1);
    }
    assert_paid_amount(&network, ROUND_COUNT);
}

#[test]
fn remembers_every_version_of_a_file_without_results_or_state_directory() {
    const SALARY: &str = "0,700,1,8a562c67-ca16-48ba-b074-65581be6f001";
    let network = Network::start(1);
    for rows in [
        &format!("{SALARY},January,|0,700,2,INV-1,,"),
        &format!("0,700,2,INV-1,,|{SALARY},January,"),
        "0,700,4,INV-2,,",
        "0,700,4,INV-2,,|0,700,8,INV-3,,",
    ] {
        pay_rows(&network, "payments.csv", rows).assert_result(0, "");
        fs::remove_file(network.get_path("payments.results.csv")).unwrap();
        remove_state(&network);
    }
    pay_rows(&network, "payments.csv", &format!("{SALARY},February,"))
        .assert_result(1, "with other details");
    assert_paid_amount(&network, 15);
}

#[test]
fn does_not_settle_an_equal_undated_row_of_an_otherwise_different_file() {
    let network = Network::start(1);
    let common_rows = "0,700,1,RENT,,|0,700,2,INV-1,,2020-01-01";
    pay_rows(
        &network,
        "january.csv",
        &format!("{common_rows}|0,700,4,INV-2,,"),
    )
    .assert_result(0, "");
    let rows = format!("{common_rows}|0,700,8,INV-3,,");
    pay_rows(
        &network,
        "other/february.csv",
        &format!("{common_rows}|0,700,4,INV-2,,"),
    )
    .assert_result(8, "2 unconfirmed");
    for (path, expected_counts) in [
        ("february.csv", [2, 1]),
        ("february.csv", [2, 1]),
        ("copy.csv", [1, 2]),
    ] {
        let counts = &pay_rows(&network, &format!("{path} --json"), &rows).parse_json(8)["rows"];
        assert_eq!(
            [&counts["settled_count"], &counts["unconfirmed_count"]],
            expected_counts
        );
    }
    assert_paid_amount(&network, 15);
}

#[test]
fn retries_a_rejected_row_from_its_results_but_not_from_an_extended_file() {
    let network = Network::start(1);
    let (row, extension) = ("0,700,100001,INV-1,Paper,", "1,700,2,INV-2,Toner,");
    pay_rows(&network, "payments.csv", row).assert_result(3, "");
    let results = fs::read_to_string(network.get_path("payments.results.csv")).unwrap();
    network.get_json("transfer --from 9 --to 0 --amount 1");
    pay_rows(&network, "payments.csv", &format!("{extension}|{row}")).assert_result(3, "");
    assert_paid_amount(&network, 2);
    write_retry(&network, "retry.csv", &results);
    for name in ["retry", "payments"] {
        network.get_json(&format!("transfer --file {name}.csv"));
    }
    assert_paid_amount(&network, 100_003);
}

const PAYROLL_REFERENCES: [&str; 2] = ["EMP-1", "8a562c67-ca16-48ba-b074-65581be6f001"];

/// Pays `NAME.csv`, whose only row exceeds the initial balance of `payer` by 1.
fn pay_payroll(network: &Network, payer: usize, name: &str, title: &str) -> Output {
    let (path, reference) = (format!("{payer}/{name}.csv"), PAYROLL_REFERENCES[payer]);
    write_lines(network, "mapping.toml", "titles.'Run *' = 'ignore'");
    let lines = format!("{title}|{HEADER}|{payer},700,100001,{reference},,");
    write_lines(network, &path, &lines);
    network.run_command(&format!("transfer --file {path} --mapping mapping.toml"))
}

fn retry_payroll(network: &Network, payer: usize, name: &str) -> Output {
    let results_path = network.get_path(&format!("{payer}/{name}.results.csv"));
    let path = format!("{payer}/retry-{name}.csv");
    write_retry(network, &path, &fs::read_to_string(results_path).unwrap());
    network.run_command(&format!("transfer --file {path}"))
}

#[test]
fn attributes_a_retry_only_to_the_titles_of_its_source() {
    let network = Network::start(1);
    for payer in 0..PAYROLL_REFERENCES.len() {
        let pay_title = |name, title| pay_payroll(&network, payer, name, title);
        pay_title("january", "Run January").assert_result(3, "");
        network.get_json(&format!("transfer --from 9 --to {payer} --amount 1"));
        retry_payroll(&network, payer, "january").assert_result(0, "");
        pay_title("february", "Run February").assert_result(1, "with other details");
        // Only the UUID tells a copy from an equal new payroll.
        pay_title("copy", "Run January").assert_result([8, 0][payer], "");
        for _ in 0..2 {
            pay_title("other/february", "Run February").assert_result(8, "1 unconfirmed");
            pay_title("untitled", "").assert_result(8, "1 unconfirmed");
            pay_title("january", "Run January").assert_result(0, "");
        }
    }
    assert_paid_amount(&network, 200_002);
}

#[test]
fn does_not_attribute_a_retry_whose_possible_sources_have_different_titles() {
    let network = Network::start(1);
    for payer in 0..PAYROLL_REFERENCES.len() {
        let pay_months = |expected_code| {
            for month in ["january", "february"] {
                pay_payroll(&network, payer, month, &format!("Run {month}"))
                    .assert_result(expected_code, "");
            }
        };
        pay_months(3);
        network.get_json(&format!("transfer --from 9 --to {payer} --amount 1"));
        for _ in 0..2 {
            retry_payroll(&network, payer, "january").assert_result(0, "");
            retry_payroll(&network, payer, "february").assert_result(8, "1 unconfirmed");
        }
        pay_months(8);
    }
    assert_paid_amount(&network, 200_002);
}

#[test]
fn does_not_settle_a_retry_with_the_payment_of_a_file_with_other_titles() {
    let network = Network::start(1);
    for payer in 0..PAYROLL_REFERENCES.len() {
        pay_payroll(&network, payer, "january", "Run January").assert_result(3, "");
        network.get_json(&format!("transfer --from 9 --to {payer} --amount 1"));
        pay_payroll(&network, payer, "february", "Run February").assert_result(0, "");
        retry_payroll(&network, payer, "january").assert_result(8, "1 unconfirmed");
    }
    assert_paid_amount(&network, 200_002);
}

#[test]
fn gives_files_that_differ_in_their_extension_their_own_results() {
    let network = Network::start(1);
    for amount in [1, 2, 1] {
        pay_rows(
            &network,
            &format!("PAYMENTS.00{amount}"),
            &format!("0,700,{amount},,,"),
        )
        .assert_result(0, &format!("PAYMENTS.00{amount}.results.csv"));
    }
    assert_paid_amount(&network, 3);
}

#[test]
fn keeps_a_rejection_final_after_a_rejected_correction_and_in_a_shortened_file() {
    let network = Network::start(1);
    let rows = "1,700,1,INV-1,,|0,700,100001,INV-2,,";
    pay_rows(&network, "payments.csv", rows).assert_result(3, "");
    pay_rows(&network, "corrected.csv", "0,701,100001,INV-2,,").assert_result(3, "");
    network.get_json("transfer --from 9 --to 0 --amount 1");
    for rows in [rows, "0,700,100001,INV-2,,|1,700,2,INV-3,,"] {
        pay_rows(&network, "payments.csv", rows).assert_result(3, "");
    }
    assert_paid_amount(&network, 3);
}

#[test]
fn refuses_a_copy_that_loses_or_gains_its_references() {
    let network = Network::start(1);
    for (amount, [first, second]) in [(1, ["A", "NOTPROVIDED"]), (2, ["NOTPROVIDED", "B"])] {
        pay_rows(
            &network,
            &format!("{amount}.csv"),
            &format!("0,700,{amount},{first},Paper,"),
        )
        .assert_result(0, "");
        pay_rows(
            &network,
            "copy.csv",
            &format!("0,700,{amount},{second},Paper,|0,700,4,C,Ink,"),
        )
        .assert_result(1, "1 rows may be paid");
    }
    assert_paid_amount(&network, 3);
}

#[test]
fn pays_a_file_while_its_caller_locks_the_directory() {
    let network = Network::start(1);
    write_lines(
        &network,
        "inbox/payments.csv",
        &format!("{HEADER}|0,700,1,,,"),
    );
    let directory = fs::File::open(network.get_path("inbox")).unwrap();
    directory.lock().unwrap();
    let mut command = build_command(
        network.directory.path(),
        "transfer --file inbox/payments.csv",
    );
    let mut run = command.stdout(Stdio::null()).spawn().unwrap();
    crate::support::wait_until(|| run.try_wait().unwrap().is_some());
    assert!(run.wait().unwrap().success());
}

#[test]
fn refuses_an_identical_copy_with_descending_dates_or_repeated_column_names() {
    let network = Network::start(1);
    for (name, lines) in [
        (
            "dates",
            format!("{HEADER}|0,700,1,,,2020-02-01|0,700,1,,,2020-01-01"),
        ),
        (
            "columns",
            "payer,payee,amount_minor_units,note,note|0,700,2,Paper,Smith".into(),
        ),
    ] {
        write_lines(&network, "mapping.toml", "columns.'column 5' = 'ignore'");
        for (directory, expected_code, expected_text) in
            [("a", 0, ""), ("b", 1, "rows may be paid already")]
        {
            let path = format!("{directory}/{name}.csv");
            write_lines(&network, &path, &lines);
            network
                .run_command(&format!("transfer --file {path} --mapping mapping.toml"))
                .assert_result(expected_code, expected_text);
        }
    }
    assert_paid_amount(&network, 4);
}

#[test]
fn refuses_a_second_export_with_another_status_or_with_other_notes_on_the_same_date() {
    let network = Network::start(1);
    write_lines(
        &network,
        "mapping.toml",
        "columns.note.pay = ['Approved', 'Released']",
    );
    for (arguments, rows) in [
        ("status.csv --mapping mapping.toml", "0,700,1,,Approved,"),
        (
            "date.csv",
            "0,700,2,,Approved,2020-01-01|0,700,4,,Approved,2020-01-01",
        ),
    ] {
        pay_rows(&network, &format!("a/{arguments}"), rows).assert_result(0, "");
        pay_rows(
            &network,
            &format!("b/{arguments}"),
            &rows.replace("Approved", "Released"),
        )
        .assert_result(1, "rows may be paid already");
    }
    for path in ["rejected.csv", "retry.csv"] {
        pay_rows(&network, path, "0,700,999999,,,").assert_result(3, "");
    }
    assert_paid_amount(&network, 7);
}
