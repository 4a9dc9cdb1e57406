//! A retry pays its rejected rows once, and neither blocks nor settles the next period's payments.

use std::fs;

use crate::earlier_files::{HEADER, pay_rows, write_lines};
use crate::edited_files::generate_later_time;
use crate::equal_files::{UUID, fund_payer, pay_on_host, retry_rows};
use crate::file_sequences::downgrade_journal;
use crate::payment_files::assert_paid_amount;
use crate::repeated_files::{pay_lines, read_text, start_file};
use crate::support::{Network, Output, STATE_DIRECTORY};

#[test]
fn retries_a_recurring_row_and_pays_it_in_the_next_export() {
    let network = Network::start(1);
    let pay_month = |month: u32| {
        let rows = format!("0,700,60000,,Rent,|1,701,{month},,,|1,702,{month},,,");
        pay_rows(&network, &format!("{month}.csv"), &rows)
    };
    pay_month(1).assert_result(0, "");
    pay_month(2).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "2", "retry.csv").assert_result(0, "");
    pay_month(3).assert_result(0, "");
    assert_paid_amount(&network, 180_000);
}

#[test]
fn refuses_a_copy_of_a_file_whose_rows_without_digits_several_retries_have_paid() {
    let network = Network::start(1);
    let rows = "0,700,100001,,Rent,|0,700,100002,,Fee,";
    pay_rows(&network, "first.csv", rows).assert_result(3, "");
    fund_payer(&network);
    let results = read_text(&network, "first.results.csv");
    let (header, results) = results.split_once('\n').unwrap();
    for (index, row) in results.lines().enumerate() {
        write_lines(&network, "part.results.csv", &format!("{header}|{row}"));
        retry_rows(&network, "part", &format!("retry-{index}.csv")).assert_result(0, "");
    }
    pay_rows(&network, "copy.csv", &format!("{rows}|0,701,1,,,")).assert_result(1, "may be paid");
    assert_paid_amount(&network, 200_003);
}

#[test]
fn refuses_a_retry_of_a_row_without_digits_that_a_later_export_has_paid() {
    let network = Network::start(1);
    let pay_day = |day: u32| {
        let rows = format!("0,700,100001,,Rent,|1,701,{day},,,|1,702,{day},,,");
        pay_rows(&network, &format!("{day}.csv"), &rows)
    };
    pay_day(1).assert_result(3, "");
    fund_payer(&network);
    pay_day(2).assert_result(0, "");
    retry_rows(&network, "1", "retry.csv").assert_result(1, "may be paid");
}

#[test]
fn gives_a_retried_row_the_date_of_its_title() {
    let network = Network::start(1);
    write_lines(&network, "erp.toml", "titles.'Due *' = 'execution_date'");
    let pay_month = |name: &str, month: u32| {
        let lines = format!("Due 2020-0{month}-28|{HEADER}|0,700,60000,,Staff 7,|1,701,{month},,,");
        pay_lines(&network, &format!("{name}.csv --mapping erp.toml"), &lines)
    };
    pay_month("january", 1).assert_result(0, "");
    pay_month("february", 2).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "february", "retry.csv").assert_result(0, "");
    pay_month("other/copy", 2).assert_result(1, "may be paid");
    pay_month("march", 3).assert_result(0, "");
    assert_paid_amount(&network, 180_000);
}

#[test]
fn does_not_settle_the_next_payroll_by_a_retry_of_the_previous_one() {
    for copies_results in [true, false] {
        let (network, row) = (Network::start(1), "0,700,100001,EMP-1,Salary,");
        let pay_payroll =
            |other_row| pay_rows(&network, "payroll.csv", &format!("{row}|{other_row}"));
        pay_payroll("1,701,1,EMP-2,Salary,").assert_result(3, "");
        fund_payer(&network);
        match copies_results {
            true => retry_rows(&network, "payroll", "retry.csv").assert_result(0, ""),
            false => pay_rows(&network, "retry.csv", row).assert_result(0, ""),
        };
        for _ in 0..2 {
            pay_payroll("1,702,1,EMP-3,Salary,").assert_result(8, "1 unconfirmed");
        }
    }
}

#[test]
fn refuses_a_retry_with_equal_rows_of_two_results() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    for name in ["monday.csv", "tuesday.csv"] {
        pay_rows(&network, name, row).assert_result(3, "");
    }
    fund_payer(&network);
    let results = read_text(&network, "monday.results.csv");
    let results = read_text(&network, "tuesday.results.csv") + results.lines().last().unwrap();
    fs::write(network.get_path("both.results.csv"), results).unwrap();
    retry_rows(&network, "both", "retry.csv").assert_result(1, "lines 2 and 3");
    assert_paid_amount(&network, 0);
}

#[test]
fn refuses_a_large_retry_with_equal_rows_of_two_results_on_another_host() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    pay_rows(&network, "a/monday.csv", &[row; 70].join("|")).assert_result(3, "");
    pay_rows(&network, "a/tuesday.csv", row).assert_result(3, "");
    let references = ["a/monday.results.csv", "a/tuesday.results.csv"]
        .into_iter()
        .flat_map(|path| list_references(&network, path));
    let rows = references.map(|reference| format!("0,700,100001,{reference},Invoice 17,"));
    let rows = Vec::from_iter(rows).join("|");
    pay_on_host(&network, "host", "b/retry.csv", &rows).assert_result(1, "lines 71 and 72");
}

#[test]
fn refuses_a_retry_of_a_paid_row_with_a_high_index_on_another_host() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    let rows = "1,701,1,,,|".repeat(5000) + row;
    pay_rows(&network, "a/monday.csv", &rows).assert_result(3, "");
    fund_payer(&network);
    pay_rows(&network, "a/tuesday.csv", row).assert_result(0, "");
    let reference = &list_references(&network, "a/monday.results.csv")[5000];
    let row = format!("0,700,100001,{reference},Invoice 17,");
    pay_on_host(&network, "host", "b/retry.csv", &row).assert_result(1, "this host lacks");
}

#[test]
fn refuses_a_retry_with_only_the_reference_of_its_results_on_another_host() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    pay_rows(&network, "a/monday.csv", row).assert_result(3, "");
    fund_payer(&network);
    pay_rows(&network, "a/tuesday.csv", row).assert_result(0, "");
    let results = read_text(&network, "a/monday.results.csv");
    let reference = results.lines().last().unwrap().split(',').nth(6).unwrap();
    let row = format!("0,700,100001,{reference},Invoice 17,");
    pay_on_host(&network, "host", "b/retry.csv", &row).assert_result(1, "this host lacks");
}

/// Retries `rejected_rows`, and returns the exit code of an export that has them and two new rows.
fn export_retried_rows(rejected_rows: &str) -> i32 {
    let network = Network::start(1);
    pay_rows(
        &network,
        "monday.csv",
        &format!("{rejected_rows}|1,701,1,,Water,|1,701,2,,Gas,"),
    )
    .assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "monday", "retry.csv").assert_result(0, "");
    let rows = format!("{rejected_rows}|1,702,5,,Phone,|1,702,6,,Post,");
    pay_rows(&network, "tuesday.csv", &rows).exit_code
}

#[test]
fn refuses_an_export_that_lists_two_retried_rows_again() {
    assert_eq!(
        export_retried_rows("0,700,100001,,Rent,|0,700,100002,,Power,"),
        1
    );
}

/// The next month's rent looks the same.
#[test]
#[should_panic(expected = "the row was paid twice")]
fn refuses_an_export_that_lists_one_retried_row_without_digits_again() {
    assert_eq!(
        export_retried_rows("0,700,100001,,Rent,"),
        1,
        "the row was paid twice"
    );
}

/// Retries an invoice of 2020-01-04, and returns the exit code of an export that has it under `date`.
fn export_retried_invoice(date: &str) -> i32 {
    let network = Network::start(1);
    write_lines(&network, "erp.toml", "titles.'Due *' = 'execution_date'");
    let pay_export = |name: &str, date: &str, amount: u32| {
        let lines = format!("Due {date}|{HEADER}|0,700,100001,,Invoice 17,|1,701,{amount},,,");
        pay_lines(&network, &format!("{name}.csv --mapping erp.toml"), &lines)
    };
    pay_export("first", "2020-01-04", 1).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "first", "retry.csv").assert_result(0, "");
    pay_export("second", date, 2).exit_code
}

#[test]
fn refuses_a_retried_invoice_under_a_title_of_the_next_day_or_week() {
    assert_eq!(
        ["2020-01-05", "2020-01-11"].map(export_retried_invoice),
        [1; 2]
    );
}

/// The next month's salary looks the same.
#[test]
#[should_panic(expected = "the invoice was paid twice")]
fn refuses_a_retried_invoice_under_a_title_of_the_next_month() {
    assert_eq!(
        export_retried_invoice("2020-02-04"),
        1,
        "the invoice was paid twice"
    );
}

/// Returns the references in the results at `path`.
pub fn list_references(network: &Network, path: &str) -> Vec<String> {
    let results = read_text(network, path);
    let rows = results.lines().skip(1);
    rows.map(|row| row.split(',').nth(6).unwrap().into())
        .collect()
}

/// Retries November's rent without its date, and returns the output for December's file.
/// `other_lines` follow the rent in each file, with `MM` replaced by the month.
fn pay_month_after_undated_retry(other_lines: &str) -> Output {
    let network = Network::start(1);
    let pay_month = |name: &str, month: &str| {
        let lines = format!(
            "payer,payee,amount_minor_units,note,value date|0,700,100001,Rent,2020-MM-28{other_lines}"
        );
        pay_lines(
            &network,
            &format!("{name}.csv"),
            &lines.replace("MM", month),
        )
    };
    pay_month("november", "11").assert_result(3, "");
    fund_payer(&network);
    let reference = &list_references(&network, "november.results.csv")[0];
    let lines =
        format!("payer,payee,amount_minor_units,reference,note|0,700,100001,{reference},Rent");
    pay_lines(&network, "retry.csv", &lines).assert_result(0, "");
    pay_month("copy", "11").assert_result(1, "--allow-duplicate");
    pay_month("other/copy", "11").assert_result(1, "may be paid");
    pay_month("december", "12")
}

#[test]
fn pays_the_next_month_after_a_retry_without_the_date_column() {
    pay_month_after_undated_retry("|1,701,MM,,2020-MM-28").assert_result(0, "");
}

#[test]
fn pays_the_next_month_of_one_row_after_a_retry_without_the_date_column() {
    let output = pay_month_after_undated_retry("");
    assert_eq!(output.exit_code, 0, "the next month's rent is refused");
}

#[test]
fn accepts_a_large_retry_of_equal_rows_with_references_derived_from_text() {
    let network = Network::start(1);
    let rows = (0..20_000).map(|index| {
        let reference = saltmarsh_client::parse_reference(&format!("FEE-{index}"));
        format!("0,700,1,{reference},,")
    });
    pay_rows(
        &network,
        "retry.csv --check",
        &Vec::from_iter(rows).join("|"),
    )
    .assert_result(0, "");
}

/// Has `Invoice 17` rejected in `monday.csv`, and then funds its payer.
fn reject_dated_invoice(network: &Network) {
    pay_rows(network, "monday.csv", &format_dated_rows(4)).assert_result(3, "");
    fund_payer(network);
}

fn format_dated_rows(day: u32) -> String {
    format!("0,700,100001,,Invoice 17,2020-01-{day:02}|1,701,{day},,,2020-01-{day:02}")
}

#[test]
fn pays_a_retried_invoice_once_that_a_later_export_lists_with_its_own_date() {
    for (is_retry_first, copies_results) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let network = Network::start(1);
        reject_dated_invoice(&network);
        let pay_retry = || match copies_results {
            true => retry_rows(&network, "monday", "retry.csv"),
            false => pay_rows(&network, "retry.csv", "0,700,100001,,Invoice 17,2020-01-04"),
        };
        let pay_export = || pay_rows(&network, "tuesday.csv", &format_dated_rows(5));
        let outputs = match is_retry_first {
            true => [pay_retry(), pay_export()],
            false => [pay_export(), pay_retry()],
        };
        assert_eq!(outputs.map(|output| output.exit_code), [0, 1]);
        assert_paid_amount(&network, 100_001);
    }
}

#[test]
fn refuses_a_retry_of_one_invoice_from_the_results_of_two_days() {
    let network = Network::start(1);
    pay_rows(&network, "tuesday.csv", &format_dated_rows(5)).assert_result(3, "");
    reject_dated_invoice(&network);
    let results = read_text(&network, "monday.results.csv");
    let results = read_text(&network, "tuesday.results.csv") + results.lines().nth(1).unwrap();
    fs::write(network.get_path("both.results.csv"), results).unwrap();
    retry_rows(&network, "both", "retry.csv").assert_result(1, "equal rows of two files");
}

#[test]
fn refuses_a_retried_invoice_if_any_reading_of_its_dates_is_close() {
    let network = Network::start(1);
    write_lines(&network, "erp.toml", "titles.'Due *' = 'execution_date'");
    let pay_export = |day: u32| {
        let lines = format!("Due 0{day}/11/2020|{HEADER}|0,700,100001,,Invoice 17,|1,701,{day},,,");
        pay_lines(&network, &format!("{day}.csv --mapping erp.toml"), &lines)
    };
    pay_export(3).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "3", "retry.csv").assert_result(0, "");
    pay_export(4).assert_result(1, "1 rows may be paid");
}

#[test]
fn names_date_order_if_it_makes_the_month_after_a_retry_new() {
    let (network, mapping) = (Network::start(1), "titles.'Due *' = 'execution_date'");
    write_lines(&network, "erp.toml", mapping);
    let pay_export = |day: u32, month: u32| {
        let rows = format!("0,700,100001,,Flat 4,|1,701,{day}{month},,,");
        let lines = format!("Due 0{day}/{month}/2020|{HEADER}|{rows}");
        let arguments = format!("{day}-{month}.csv --mapping erp.toml");
        pay_lines(&network, &arguments, &lines)
    };
    pay_export(1, 11).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "1-11", "retry.csv").assert_result(0, "");
    pay_export(1, 12).assert_result(1, "set date_order");
    write_lines(
        &network,
        "erp.toml",
        &format!("date_order = 'day_first'|{mapping}"),
    );
    let output = pay_export(2, 11);
    output.assert_result(1, "1 rows may be paid");
    assert!(!output.stderr.contains("date_order"), "{}", output.stderr);
    pay_export(1, 12).assert_result(0, "");
    assert_paid_amount(&network, 200_002);
}

#[test]
fn refuses_an_invoice_whose_retry_was_copied_from_the_input_without_its_date() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    let rows = format!("{row}2020-01-01|1,701,1,,,|1,701,2,,,");
    pay_rows(&network, "monday.csv", &rows).assert_result(3, "");
    fund_payer(&network);
    pay_rows(&network, "retry.csv", row).assert_result(0, "");
    let rows = format!(
        "{row}{}|1,701,3,,,|1,701,4,,,",
        generate_later_time(&network)
    );
    pay_rows(&network, "tuesday.csv", &rows).assert_result(1, "1 rows may be paid");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn pays_a_rejected_row_once_whose_retry_lacks_its_reference() {
    let format_row = |reference, day| format!("0,700,100001,{reference},Invoice 17,2020-01-0{day}");
    let retry = ("retry.csv", format_row("", 4));
    let export = ("open.csv", format_row(UUID, 5) + "|1,701,1,INV-18,,");
    for [first, second] in [[&retry, &export], [&export, &retry]] {
        let network = Network::start(1);
        pay_rows(&network, "open.csv", &format_row(UUID, 4)).assert_result(3, "");
        fund_payer(&network);
        pay_rows(&network, first.0, &first.1).assert_result(0, "");
        pay_rows(&network, second.0, &second.1).assert_result(1, "1 rows may be paid");
        assert_paid_amount(&network, 100_001);
    }
}

#[test]
fn refuses_an_invoice_whose_retry_has_a_new_date_but_no_later_period() {
    let network = Network::start(1);
    let pay_export = |note: &str, date: &str, option: &str, is_retry: bool| {
        let mut rows = format!("0,700,100001,,{note},2020-{date}");
        if !is_retry {
            let amount = date.replace('-', "");
            rows += &format!("|1,701,{amount},,,|1,702,{amount},,,");
        }
        pay_rows(&network, &format!("{date}/payments.csv {option}"), &rows)
    };
    for (note, date) in [
        ("Invoice 17", "01-01"),
        ("Flat 4", "03-01"),
        ("Flat 5", "05-01"),
    ] {
        pay_export(note, date, "", false).assert_result(3, "");
    }
    fund_payer(&network);
    for (note, date, option, is_retry, expected_code) in [
        ("Invoice 17", "01-02", "", true, 0),
        ("Invoice 17", "01-03", "", false, 1),
        // Only the first payment after the rejection is its retry.
        ("Invoice 17", "01-04", "--allow-duplicate", true, 0),
        ("Invoice 17", "01-05", "", false, 0),
        // The period starts at the date of the rejected row.
        ("Flat 4", "03-10", "", true, 0),
        ("Flat 4", "04-01", "", false, 0),
        // A file with other rows is no retry.
        ("Flat 5", "05-08", "", false, 0),
        ("Flat 5", "05-15", "", false, 0),
    ] {
        pay_export(note, date, option, is_retry).assert_result(expected_code, "");
    }
}

#[test]
fn pays_the_weeks_after_a_retry_whose_dates_and_notes_differ() {
    let network = Network::start(1);
    let pay_week = |path: &str, note_week: u32, week: u32, other_rows: &str| {
        let details = format!("Wages week {note_week},2020-01-{:02}", 7 * week);
        let rows = format!("0,700,100001,,{details}|0,700,100002,,{details}{other_rows}");
        pay_rows(&network, path, &rows)
    };
    pay_week("1.csv", 1, 1, "|1,701,1,,,").assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "1", "retry.csv").assert_result(0, "");
    pay_week("2.csv", 1, 2, "|1,701,2,,,").assert_result(1, "2 rows may be paid");
    pay_week("2.csv", 2, 2, "|1,701,2,,,").assert_result(0, "");
    pay_week("other/3.csv", 3, 3, "").assert_result(0, "");
    assert_paid_amount(&network, 3 * 200_003);
}

#[test]
fn refuses_retried_rows_of_two_files_only_until_a_later_file_has_paid_them() {
    let network = Network::start(1);
    let rows = ["0,700,100001,,Rent,", "0,700,100002,,Power,"];
    let pay_export = |number: usize, option: &str, rows: &str| {
        let rows = format!("{rows}|1,701,{number},,,|1,702,{number},,,|1,703,{number},,,");
        pay_rows(&network, &format!("{number}.csv {option}"), &rows)
    };
    for (number, row) in (1..).zip(rows) {
        pay_export(number, "", row).assert_result(3, "");
    }
    fund_payer(&network);
    for name in ["1", "2"] {
        retry_rows(&network, name, &format!("retry-{name}.csv")).assert_result(0, "");
    }
    for (number, option, expected_code) in [(3, "", 1), (3, "--allow-duplicate", 0), (4, "", 0)] {
        pay_export(number, option, &rows.join("|")).assert_result(expected_code, "");
    }
    assert_paid_amount(&network, 3 * 200_003);
}

#[test]
fn pays_two_retried_standing_orders_again_once_a_later_file_has_paid_them() {
    let network = Network::start(1);
    let pay_month = |month: u32, option: &str| {
        let rows = format!(
            "0,700,100001,,Rent,|0,700,100002,,Power,|1,701,{month},,,|1,702,{month},,,|1,703,{month},,,"
        );
        pay_rows(&network, &format!("{month}.csv {option}"), &rows)
    };
    pay_month(1, "").assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "1", "retry.csv").assert_result(0, "");
    pay_month(2, "--allow-duplicate").assert_result(0, "");
    pay_month(3, "").assert_result(0, "");
}

#[test]
fn sends_a_rejected_row_again_whose_date_is_later_in_a_new_version() {
    let network = Network::start(1);
    let pay_day = |day: u32, date: &str| {
        let rows = format!("0,700,100001,INV-17,,{date}|1,701,{day},INV-{day},,{date}");
        pay_rows(&network, "open.csv", &rows)
    };
    pay_day(1, "2020-01-04").assert_result(3, "");
    fund_payer(&network);
    pay_day(2, "2020-01-04").assert_result(3, "stay rejected");
    for _ in 0..2 {
        pay_day(3, "2020-01-05").assert_result(0, "");
    }
    assert_paid_amount(&network, 100_001);
}

#[test]
fn refuses_a_retried_invoice_until_a_later_file_has_paid_that_note() {
    let network = Network::start(1);
    reject_dated_invoice(&network);
    retry_rows(&network, "monday", "retry.csv").assert_result(0, "");
    for (day, number, option, expected_code) in [
        (5, 18, "", 0),
        (6, 17, "", 1),
        (11, 17, "--allow-duplicate", 0),
        (18, 17, "", 0),
    ] {
        let rows = format_dated_rows(day).replace("Invoice 17", &format!("Invoice {number}"));
        pay_rows(&network, &format!("{day}.csv {option}"), &rows).assert_result(expected_code, "");
    }
}

#[test]
fn retries_a_recurring_row_after_release_0_3_0_has_paid_an_equal_retry() {
    let network = Network::start(1);
    for month in [1, 2] {
        let rows = format!("0,700,2000000,,Salary {month},|1,701,{month},,,");
        pay_rows(&network, &format!("{month}.csv"), &rows).assert_result(3, "");
        (0..2).for_each(|_| fund_payer(&network));
        retry_rows(&network, &month.to_string(), &format!("retry-{month}.csv"))
            .assert_result(0, "");
        for path in ["1.csv", "retry-1.csv"].iter().filter(|_| month == 1) {
            downgrade_journal(&network, &network.get_path(path));
        }
    }
    assert_paid_amount(&network, 4_000_000);
}

/// The next week's payment leaves the same files.
#[test]
#[should_panic(expected = "the invoice was paid twice")]
fn refuses_a_retry_with_a_new_date_after_an_export_has_paid_its_invoice() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,2020-01-0");
    pay_rows(&network, "monday.csv", &format!("{row}1|1,701,1,,,")).assert_result(3, "");
    fund_payer(&network);
    pay_rows(&network, "tuesday.csv", &format!("{row}2|1,701,2,,,")).assert_result(0, "");
    let output = pay_rows(&network, "retry.csv", &format!("{row}3"));
    assert_ne!(output.exit_code, 0, "the invoice was paid twice");
}

#[test]
fn does_not_resume_an_invoice_whose_retry_another_host_has_paid() {
    let (network, row) = (Network::start(1), "0,700,100001,,Invoice 17,");
    let monday_rows = format!("{row}|1,701,1,,,");
    pay_rows(&network, "a/monday.csv", &monday_rows).assert_result(3, "");
    fund_payer(&network);
    let rows = format!("{row}|1,702,1,,,|1,702,2,,,");
    start_file(&network, "a/tuesday.csv", &rows);
    let reference = &list_references(&network, "a/monday.results.csv")[0];
    let retry_row = format!("0,700,100001,{reference},Invoice 17,");
    pay_on_host(&network, "host", "b/retry.csv", &retry_row).assert_result(0, "");
    // The rerun of the first file replaces its stored rejection.
    for _ in 0..2 {
        pay_rows(&network, "a/tuesday.csv", &rows).assert_result(8, "1 unconfirmed");
        pay_rows(&network, "a/monday.csv", &monday_rows).assert_result(0, "");
    }
    assert_paid_amount(&network, 100_001);
}

#[test]
fn resumes_a_file_after_a_local_retry_of_another_invoice_with_an_equal_amount() {
    let network = Network::start(1);
    let rows = "0,700,100001,,Invoice 17,|1,701,1,,,";
    pay_rows(&network, "monday.csv", rows).assert_result(3, "");
    fund_payer(&network);
    let rows = "0,700,100001,,Invoice 18,|1,702,1,,,|1,702,2,,,";
    start_file(&network, "tuesday.csv", rows);
    retry_rows(&network, "monday", "retry.csv").assert_result(0, "");
    pay_rows(&network, "tuesday.csv", rows).assert_result(0, "");
    assert_paid_amount(&network, 200_002);
}

#[test]
fn resumes_a_file_after_a_later_one_in_its_directory_and_the_loss_of_the_state_directory() {
    let network = Network::start(1);
    let rows = "0,700,1,,Invoice 17,|0,701,1,,,|0,701,2,,,";
    start_file(&network, "a/first.csv", rows);
    for (path, rows) in [
        ("b/second.csv", "0,702,1,,,"),
        ("a/third.csv", "0,702,2,,,"),
        ("b/fourth.csv", "0,702,3,,,"),
        ("a/fifth.csv", "0,700,1,,Invoice 27,|0,703,1,,,|0,703,2,,,"),
    ] {
        pay_rows(&network, path, rows).assert_result(0, "");
    }
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    pay_rows(&network, "a/first.csv", rows).assert_result(0, "");
    assert_paid_amount(&network, 2);
}

/// A retry with a new date, and then an export that lists its row again, leave the same files.
#[test]
#[should_panic(expected = "the third day is refused")]
fn pays_the_daily_files_after_a_rejected_day_that_was_not_retried() {
    let network = Network::start(1);
    let pay_day = |day: u32| {
        let details = format!("Daily fee,2020-01-0{day}");
        let rows = format!("0,700,100001,,{details}|0,700,100002,,{details}");
        pay_rows(&network, &format!("{day}/fees.csv"), &rows)
    };
    pay_day(1).assert_result(3, "");
    fund_payer(&network);
    pay_day(2).assert_result(0, "");
    assert_eq!(pay_day(3).exit_code, 0, "the third day is refused");
}
