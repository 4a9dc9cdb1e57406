//! A rejected row is paid once if both its retry and a later export list it, in any order.

use crate::earlier_files::{HEADER, pay_rows, write_lines};
use crate::edited_files::generate_later_time;
use crate::equal_files::{UUID, fund_payer, pay_on_host, retry_rows};
use crate::payment_files::assert_paid_amount;
use crate::repeated_files::{pay_lines, start_file};
use crate::retried_files::list_references;
use crate::support::{Network, Output};

const DESCRIPTION_HEADER: &str = "payer,payee,amount_minor_units,value date,note,description";

/// Pays `DAY.csv`, which has `invoice_count` invoices with their age, and `other_count` new rows.
fn pay_overdue_invoices(
    network: &Network,
    day: u32,
    invoice_count: u32,
    other_count: u32,
) -> Output {
    let mut lines = DESCRIPTION_HEADER.to_owned();
    for number in 1..=invoice_count {
        lines +=
            &format!("|0,700,10000{number},2020-01-0{day},Invoice {number},{day} days overdue");
    }
    for number in 1..=other_count {
        lines += &format!("|1,701,{day}{number},2020-01-0{day},,");
    }
    pay_lines(network, &format!("{day}.csv"), &lines)
}

/// Asserts that only the first of the retry and the next day's export pays, in both orders.
fn assert_single_payment(invoice_count: u32, other_count: u32) {
    for is_retry_first in [true, false] {
        let network = Network::start(1);
        let pay_export = |day| pay_overdue_invoices(&network, day, invoice_count, other_count);
        pay_export(1).assert_result(3, "");
        fund_payer(&network);
        let pay_retry = || retry_rows(&network, "1", "retry.csv");
        let [first, second] = match is_retry_first {
            true => [pay_retry(), pay_export(2)],
            false => [pay_export(2), pay_retry()],
        };
        first.assert_result(0, "");
        second.assert_result(1, &format!("{invoice_count} rows may be paid"));
    }
}

#[test]
fn refuses_an_export_of_retried_invoices_with_a_changing_column() {
    assert_single_payment(2, 1);
}

#[test]
fn refuses_an_export_of_one_retried_invoice_with_a_changing_column() {
    assert_single_payment(1, 3);
}

/// Pays the wages of `week`, with its number in one column and `description` in another.
fn pay_wages(network: &Network, week: u32, description: &str, option: &str) -> Output {
    let details = format!("2020-01-{:02},Wages week {week},{description}", 7 * week);
    let lines = format!("{DESCRIPTION_HEADER}|0,700,100001,{details}|0,701,100002,{details}");
    pay_lines(network, &format!("{week}/wages.csv {option}"), &lines)
}

/// Returns a network on which the wages of week 1 were rejected and retried.
fn retry_wages(description: &str) -> Network {
    let network = Network::start(1);
    pay_wages(&network, 1, description, "").assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "1/wages", "1/retry.csv").assert_result(0, "");
    network
}

#[test]
fn refuses_the_number_of_a_retry_only_until_a_later_file_has_paid_it() {
    let network = retry_wages("Plant 2");
    pay_wages(&network, 2, "Plant 3", "").assert_result(0, "");
    pay_wages(&network, 3, "Plant 2", "").assert_result(1, "2 rows may be paid");
    pay_wages(&network, 3, "Plant 2", "--allow-duplicate").assert_result(0, "");
    pay_wages(&network, 4, "Plant 2", "").assert_result(0, "");
    assert_paid_amount(&network, 4 * 100_001);
}

/// A second export of `Salary 01/2020`, with the next run number, leaves the same files.
#[test]
#[should_panic(expected = "the second week is refused")]
fn pays_the_week_after_a_retry_whose_rows_have_a_constant_number() {
    let output = pay_wages(&retry_wages("Plant 2"), 2, "Plant 2", "");
    assert_eq!(output.exit_code, 0, "the second week is refused");
}

#[test]
fn pays_a_retry_after_the_next_week_whose_rows_share_no_number() {
    let network = Network::start(1);
    pay_wages(&network, 1, "Plant", "").assert_result(3, "");
    fund_payer(&network);
    let details = "2020-01-14,Wages week 2,Plant";
    let lines = format!("{DESCRIPTION_HEADER}|0,700,100001,{details}|1,701,1,{details}");
    pay_lines(&network, "2/wages.csv", &lines).assert_result(0, "");
    retry_rows(&network, "1/wages", "1/retry.csv").assert_result(0, "");
}

/// Rows that keep no value with a digit can be the next week's wages.
#[test]
#[should_panic(expected = "the rent was paid twice")]
fn refuses_an_export_of_a_retried_row_without_digits_with_a_changing_column() {
    let network = Network::start(1);
    let pay_day = |day: u32| {
        let rows = format!("0,700,100001,2020-01-0{day},Rent,{day} days overdue|1,701,{day},,,");
        let lines = format!("{DESCRIPTION_HEADER}|{rows}");
        pay_lines(&network, &format!("{day}.csv"), &lines)
    };
    pay_day(1).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "1", "retry.csv").assert_result(0, "");
    assert_ne!(pay_day(2).exit_code, 0, "the rent was paid twice");
}

/// The next week's payment, and the week after it, leave the same files.
#[test]
#[should_panic(expected = "the invoice was paid twice")]
fn refuses_an_export_after_a_retry_with_a_new_date_among_other_rows() {
    let network = Network::start(1);
    let pay_day = |day: u32| {
        let rows = format!("0,700,100001,,Invoice 17,2020-01-0{day}|1,701,{day},,,");
        pay_rows(&network, &format!("{day}.csv"), &rows)
    };
    pay_day(1).assert_result(3, "");
    fund_payer(&network);
    pay_day(2).assert_result(0, "");
    assert_ne!(pay_day(3).exit_code, 0, "the invoice was paid twice");
}

/// Has `Invoice 17` rejected under `reference`, starts `a/tuesday.csv` with `rows`, and retries the
/// invoice on another host. Returns the rows of `a/monday.csv`.
fn retry_during_export(network: &Network, reference: &str, date: &str, rows: &str) -> String {
    let format_row = |reference: &str| format!("0,700,100001,{reference},Invoice 17,{date}");
    let monday_rows = format_row(reference) + "|1,701,1,INV-16,,";
    pay_rows(network, "a/monday.csv", &monday_rows).assert_result(3, "");
    fund_payer(network);
    start_file(network, "a/tuesday.csv", rows);
    let row = format_row(&list_references(network, "a/monday.results.csv")[0]);
    pay_on_host(network, "host", "b/retry.csv", &row).assert_result(0, "");
    monday_rows
}

#[test]
fn does_not_resume_an_invoice_that_another_host_has_retried_under_its_own_reference() {
    for (reference, dates) in [(UUID, ["", ""]), ("INV-17", ["2020-01-04", "2020-01-05"])] {
        let network = Network::start(1);
        let rows = format!("0,700,100001,,Invoice 17,{}", dates[1]) + "|1,702,1,,,|1,702,2,,,";
        let monday_rows = retry_during_export(&network, reference, dates[0], &rows);
        let resume_export =
            || pay_rows(&network, "a/tuesday.csv", &rows).assert_result(8, "1 unconfirmed");
        resume_export();
        // Neither the retry's journal nor the loss of the stored rejection may release the row.
        network
            .run_command("import-journals b")
            .assert_result(0, "");
        resume_export();
        pay_rows(&network, "a/monday.csv --accept-already-paid", &monday_rows).assert_result(0, "");
        resume_export();
        assert_paid_amount(&network, 100_001);
        pay_rows(&network, "a/tuesday.csv --allow-duplicate", &rows).assert_result(0, "");
    }
}

#[test]
fn resumes_another_invoice_with_the_amount_of_a_retry_with_its_own_reference() {
    let network = Network::start(1);
    let rows = "0,700,100001,,Invoice 18,|1,702,1,,,|1,702,2,,,";
    retry_during_export(&network, UUID, "", rows);
    pay_rows(&network, "a/tuesday.csv", rows).assert_result(0, "");
    assert_paid_amount(&network, 200_002);
}

#[test]
fn does_not_resume_a_retried_invoice_that_follows_another_one_with_its_amount() {
    let network = Network::start(1);
    let rows = "0,700,100001,,Invoice 18,|0,700,100001,,Invoice 17,|1,702,1,,,|1,702,2,,,";
    retry_during_export(&network, UUID, "", rows);
    pay_rows(&network, "a/tuesday.csv", rows).assert_result(8, "2 unconfirmed");
    assert_paid_amount(&network, 100_001);
}

/// The journal of a file with only references has no position that precedes the retry.
#[test]
#[should_panic(expected = "the invoice was paid twice")]
fn does_not_resume_an_invoice_with_a_reference_that_another_host_has_retried_without_one() {
    let network = Network::start(1);
    let rows = format!("0,700,100001,{UUID},Invoice 17,");
    retry_during_export(&network, "", "", &rows);
    let output = pay_rows(&network, "a/tuesday.csv", &rows);
    assert_ne!(output.exit_code, 0, "the invoice was paid twice");
}

/// A retry with a shortened note and no date, and then an export that lists it again, leave the same files.
#[test]
#[should_panic(expected = "the next rent is refused")]
fn pays_a_dated_rent_after_an_undated_one_whose_amount_was_once_rejected() {
    let network = Network::start(1);
    let row = format!("0,700,100001,{UUID},Flat 4 March,2020-03-01");
    pay_rows(&network, "1/rent.csv", &row).assert_result(3, "");
    fund_payer(&network);
    let pay_rent = |number: u32, date: &str| {
        let rows = format!("0,700,100001,,Flat 4,{date}|1,701,{number},,,|1,702,{number},,,");
        pay_rows(&network, &format!("{number}/rent.csv"), &rows)
    };
    pay_rent(2, "").assert_result(0, "");
    let output = pay_rent(3, &generate_later_time(&network));
    assert_eq!(output.exit_code, 0, "the next rent is refused");
}

/// A copy that has lost its references and got a new date leaves the same files.
#[test]
#[should_panic(expected = "the next week is refused")]
fn pays_the_next_week_without_references_beside_an_equal_file_with_references() {
    let network = Network::start(1);
    let row = format!("0,700,1,{UUID},Wages,2020-01-07");
    pay_rows(&network, "1.csv", &row).assert_result(0, "");
    let output = pay_rows(&network, "2.csv", "0,700,1,,Wages,2020-01-14");
    assert_eq!(output.exit_code, 0, "the next week is refused");
}

#[test]
fn names_date_order_if_it_makes_the_next_week_new() {
    let (network, mapping) = (Network::start(1), "columns.note = 'ignore'");
    write_lines(&network, "erp.toml", mapping);
    let pay_week = |number: u32, date: &str| {
        let rows = format!("0,700,1,,Flat 4,{date}|0,700,2,,Flat 5,{date}");
        let lines = format!("{HEADER}|{rows}|1,701,{number},,,{date}");
        let arguments = format!("{number}.csv --mapping erp.toml");
        pay_lines(&network, &arguments, &lines)
    };
    pay_week(1, "25/11/2020").assert_result(0, "");
    pay_week(2, "02/12/2020").assert_result(1, "set date_order");
    let mapping = format!("date_order = 'day_first'|{mapping}");
    write_lines(&network, "erp.toml", &mapping);
    pay_week(2, "02/12/2020").assert_result(0, "");
}

#[test]
fn refuses_an_export_of_a_retried_invoice_after_another_payment_of_its_amount() {
    // Another invoice with a renamed column in the export, and the arrears of an earlier month.
    for (other_details, column_name) in [
        ("2020-03-02,Invoice 27,1 day", "memo"),
        ("2020-01-01,Invoice 17,60 days", "note"),
    ] {
        let network = Network::start(1);
        let pay_export = |number: u32, details: &str, column_name: &str| {
            let header = DESCRIPTION_HEADER.replace("note", column_name);
            let lines = format!("{header}|0,700,100001,{details}|1,701,{number},,,");
            pay_lines(&network, &format!("{number}.csv"), &lines)
        };
        pay_export(1, "2020-03-01,Invoice 17,0 days", "note").assert_result(3, "");
        fund_payer(&network);
        retry_rows(&network, "1", "retry.csv").assert_result(0, "");
        pay_export(2, other_details, "note").assert_result(0, "");
        pay_export(3, "2020-03-03,Invoice 17,2 days", column_name)
            .assert_result(1, "1 rows may be paid");
    }
}

/// An invoice that both its retry and an export have paid, and that is listed again, leaves the same files.
#[test]
#[should_panic(expected = "the third week is refused")]
fn pays_the_week_after_a_retry_that_followed_the_second_week() {
    let network = Network::start(1);
    pay_wages(&network, 1, "Plant 2", "").assert_result(3, "");
    fund_payer(&network);
    pay_wages(&network, 2, "Plant 2", "").assert_result(0, "");
    retry_rows(&network, "1/wages", "1/retry.csv").assert_result(1, "may be paid");
    network.get_json("transfer --file 1/retry.csv --allow-duplicate");
    let output = pay_wages(&network, 3, "Plant 2", "");
    assert_eq!(output.exit_code, 0, "the third week is refused");
}

#[test]
fn pays_an_invoice_once_whose_retry_has_its_reference_and_whose_export_has_none() {
    for is_retry_first in [true, false] {
        let network = Network::start(1);
        let rows = "0,700,100001,INV-17,Invoice 17,2020-01-04|1,701,1,INV-16,,";
        pay_rows(&network, "monday.csv", rows).assert_result(3, "");
        fund_payer(&network);
        let rows = "0,700,100001,,Invoice 17,2020-01-05|1,702,1,,,|1,702,2,,,";
        let pay_export = || pay_rows(&network, "tuesday.csv", rows);
        let pay_retry = || retry_rows(&network, "monday", "retry.csv");
        let [first, second] = match is_retry_first {
            true => [pay_retry(), pay_export()],
            false => [pay_export(), pay_retry()],
        };
        first.assert_result(0, "");
        second.assert_result(1, "1 rows may be paid");
    }
}

#[test]
fn retries_a_rejected_row_once_with_the_mapping_of_its_export() {
    for setting in ["", "references_per_payee = true"] {
        let network = Network::start(1);
        let mapping = format!(
            "encoding = 'windows-1252'|amount_unit = 'major'|{setting}|[columns]|Debit = 'payer'|\
             Credit = 'payee'|Gross = 'amount'|Unit = 'currency'|ID = 'reference'|\
             Due = 'execution_date'|Approval = {{ pay = ['yes'] }}|[titles]|'Sum *' = 'total'"
        );
        write_lines(&network, "erp.toml", &mapping);
        let lines = "Debit,Credit,Gross,Unit,ID,Due,Approval|0,700,1000.01,EUR,P-1,2020-01-04,yes|\
                     1,701,0.01,EUR,P-2,2020-01-04,yes|Sum 1000.02";
        pay_lines(&network, "export.csv --mapping erp.toml", lines).assert_result(3, "");
        fund_payer(&network);
        retry_rows(&network, "export", "retry.csv").assert_result(1, "a mapping must state");
        let retry = std::fs::read_to_string(network.get_path("retry.csv")).unwrap();
        write_lines(&network, "withheld.csv", &retry.replace(",yes", ",no"));
        network
            .run_command("transfer --file withheld.csv --mapping erp.toml")
            .assert_result(1, "Approval \"no\"");
        network.get_json("transfer --file retry.csv --mapping erp.toml");
        network.get_json("transfer --file export.csv --mapping erp.toml");
        assert_paid_amount(&network, 100_001);
    }
}

/// Returns a network that has rejected the row of an export with a column `Reference`, and has its retry in `retry.csv`.
fn prepare_retry_with_a_reference_column() -> Network {
    let network = Network::start(1);
    let mapping = "amount_unit = 'major'|references_per_payee = true|[columns]|Debit = 'payer'|\
                   Credit = 'payee'|Gross = 'amount'|Reference = 'reference'|Due = 'execution_date'";
    write_lines(&network, "erp.toml", mapping);
    let lines = "Debit,Credit,Gross,Reference,Due|0,700,1000.01,INV-17,2020-01-04";
    pay_lines(&network, "monday.csv --mapping erp.toml", lines).assert_result(3, "");
    fund_payer(&network);
    retry_rows(&network, "monday", "retry.csv").assert_result(1, "a mapping must state");
    network
}

#[test]
fn draft_for_a_retry_does_not_derive_its_reference_again() {
    let network = prepare_retry_with_a_reference_column();
    let command = "transfer --file retry.csv --mapping erp.toml --print-mapping";
    let draft = network.run_command(command).stdout;
    write_lines(
        &network,
        "retry.toml",
        &draft.replace("\"?\"", "\"ignore\""),
    );
    network.run_command("transfer --file retry.csv --mapping retry.toml");
    let lines = "Debit,Credit,Gross,Reference,Due|0,700,1000.01,INV-17,2020-01-04|\
                 1,701,0.01,INV-18,2020-01-05";
    pay_lines(&network, "tuesday.csv --mapping erp.toml", lines).assert_result(0, "");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn retries_a_row_once_with_a_new_draft() {
    let network = prepare_retry_with_a_reference_column();
    let command = "transfer --file retry.csv --print-mapping";
    let draft = network.run_command(command).stdout;
    write_lines(
        &network,
        "retry.toml",
        &draft.replace("\"?\"", "\"ignore\""),
    );
    network.get_json("transfer --file retry.csv --mapping retry.toml");
    network.get_json("transfer --file monday.csv --mapping erp.toml");
    assert_paid_amount(&network, 100_001);
}

/// Expected failure: the results have their own column of that name.
#[test]
#[should_panic(expected = "the retry is refused")]
fn retries_a_row_with_a_mapping_that_names_a_column_of_the_results() {
    let network = prepare_retry_with_a_reference_column();
    let output = network.run_command("transfer --file retry.csv --mapping erp.toml");
    assert_eq!(output.exit_code, 0, "the retry is refused");
    assert_paid_amount(&network, 100_001);
}

#[test]
fn refuses_to_derive_a_reference_from_the_sent_one_of_a_retry() {
    let ignored_month = "[columns]|Month = 'ignore'";
    let per_payee = format!("references_per_payee = true|{ignored_month}");
    for mapping in [&per_payee, "[columns]|Month = 'reference_part'"] {
        let network = Network::start(1);
        write_lines(&network, "erp.toml", mapping);
        write_lines(&network, "retry.toml", ignored_month);
        let lines = "payer,payee,amount_EUR,value date,EndToEndId,Month|\
                     0,700,1000.01,2020-01-04,INV-17,12";
        pay_lines(&network, "monday.csv --mapping erp.toml", lines).assert_result(3, "");
        fund_payer(&network);
        retry_rows(&network, "monday", "retry.csv").assert_result(1, "a mapping must state");
        network
            .run_command("transfer --file retry.csv --mapping erp.toml")
            .assert_result(1, "has the references that were sent");
        network.get_json("transfer --file retry.csv --mapping retry.toml");
        network.get_json("transfer --file monday.csv --mapping erp.toml");
        assert_paid_amount(&network, 100_001);
    }
}
