//! An edit of a note, a status, a running number or a title neither repeats nor hides a payment.

use std::fs;
use std::time::SystemTime;

use crate::earlier_files::{HEADER, pay_rows, write_lines};
use crate::equal_files::{UUID, pay_on_host};
use crate::file_sequences::{MONTH, downgrade_journal, set_modification_time};
use crate::payment_files::assert_paid_amount;
use crate::repeated_files::{pay_lines, read_text, start_file};
use crate::support::Network;

#[test]
fn refuses_an_invoice_whose_ignored_status_or_running_number_has_changed() {
    let network = Network::start(1);
    let pay_export = |path: &str, rows: &str| {
        let arguments = format!("{path} --ignore-column No --ignore-column Status");
        let lines = format!("No,payer,payee,amount_minor_units,note,Status|{rows}");
        pay_lines(&network, &arguments, &lines)
    };
    let rows = "1,0,701,1,Invoice 16,Open|2,0,700,1,Invoice 17,Open";
    pay_export("monday.csv", rows).assert_result(0, "");
    for rows in [
        "1,0,700,1,Invoice 17,Open",
        "1,0,702,1,Invoice 18,Open|2,0,700,1,Invoice 17,Exported",
    ] {
        pay_export("tuesday.csv", rows).assert_result(1, "1 rows may be paid");
    }
    pay_export("tuesday.csv", "1,0,700,1,Invoice 19,Open").assert_result(0, "");
    assert_paid_amount(&network, 2);
}

#[test]
fn refuses_an_equal_payroll_that_was_exported_in_advance_or_has_another_empty_line() {
    let (network, row) = (Network::start(1), "0,700,1,,Rent flat 4,");
    let (path, now) = (network.get_path("rent.csv"), SystemTime::now());
    for (suffix, time, expected_code) in [
        ("", now - 2 * MONTH, 0),
        ("", now - MONTH, 1),
        ("\n", now + MONTH, 1),
    ] {
        fs::write(&path, format!("{HEADER}\n{row}\n{suffix}")).unwrap();
        set_modification_time(&path, time);
        let output = network.run_command("transfer --file rent.csv");
        output.assert_result(expected_code, "");
    }
}

#[test]
fn does_not_settle_the_next_payroll_that_is_written_at_a_block_time_that_was_ahead() {
    let network = Network::start(1);
    let rows = ["0,700,1,EMP-1,Salary,", "0,700,2,EMP-2,Salary,"];
    let (path, past_time) = (network.get_path("payroll.csv"), SystemTime::now() - MONTH);
    write_lines(
        &network,
        "payroll.csv",
        &format!("{HEADER}|{}", rows.join("|")),
    );
    set_modification_time(&path, past_time);
    network.get_json("transfer --file payroll.csv");
    // By the host's clock, that run was a month before its block time.
    set_modification_time(&network.get_path("payroll.csv.journal"), past_time);
    set_modification_time(&path, SystemTime::now());
    let sorted_rows = format!("{}|{}", rows[1], rows[0]);
    for (path, rows, expected_code) in [
        ("payroll.csv", &rows.join("|"), 1),
        ("payroll.csv", &sorted_rows, 1),
        ("next.csv", &sorted_rows, 8),
    ] {
        pay_rows(&network, path, rows).assert_result(expected_code, "");
    }
}

#[test]
fn extends_a_file_that_gains_a_section_or_a_subtotal_but_not_one_of_another_week() {
    let network = Network::start(1);
    let mapping = "[titles]|'Total *' = 'ignore'|'Records: *' = 'ignore'|'Page *' = 'ignore'|'Week *' = 'ignore'";
    write_lines(&network, "erp.toml", mapping);
    for (index, (old_lines, new_lines, expected_code)) in [
        ("H|A|Total ACME", "H|A|Total ACME|B|Total Beta", 0),
        ("Records: 1|H|A", "Records: 2|H|A|B", 0),
        ("Records: 1|H|A", "Records: 1|H|A|B", 0),
        ("H|A|Page 1 of 1", "H|A|B|Page 1 of 1", 0),
        ("H|A|Week 1", "H|A|B|Week 2", 1),
        ("H|A|Page 1", "Week 9|H|A|B|Page 1", 1),
    ]
    .into_iter()
    .enumerate()
    {
        for (lines, expected_code) in [(old_lines, 0), (new_lines, expected_code)] {
            let lines = lines.split('|').map(|line| match line {
                "H" => HEADER.into(),
                "A" | "B" => format!("0,70{index},1,{}{line}{index},,", &UUID[..34]),
                _ => line.into(),
            });
            let arguments = format!("{index}.csv --mapping erp.toml");
            pay_lines(&network, &arguments, &Vec::from_iter(lines).join("|"))
                .assert_result(expected_code, "");
        }
    }
}

#[test]
fn does_not_settle_the_next_section_of_a_cumulative_payroll_with_recurring_references() {
    let network = Network::start(1);
    let mapping = "columns.note = { pay = ['Due'], skip = ['Paid'] }|titles.'Month *' = 'ignore'";
    write_lines(&network, "erp.toml", mapping);
    for (index, (reference, old_row)) in [("EMP-1", ""), (UUID, "0,701,1,,Paid,")]
        .into_iter()
        .enumerate()
    {
        let (arguments, row) = (
            format!("{index}.csv --mapping erp.toml"),
            format!("0,70{index},1,{reference},Due,"),
        );
        pay_lines(
            &network,
            &arguments,
            &format!("{HEADER}|Month January|{row}"),
        )
        .assert_result(0, "");
        let new_row = format!("0,702,1,{}A{index},Due,", &UUID[..34]);
        let lines = format!("{HEADER}|Month January|{old_row}|Month February|{row}|{new_row}");
        pay_lines(&network, &arguments, &lines).assert_result(1, "other details");
    }
}

/// A cumulative payroll has the same titles.
#[test]
#[should_panic(expected = "the extension is refused")]
fn extends_a_file_with_undated_text_references_by_a_subtotal() {
    let (network, arguments) = (Network::start(1), "payments.csv --mapping erp.toml");
    write_lines(&network, "erp.toml", "titles.'Total *' = 'total'");
    let lines = format!("{HEADER}|0,700,1,INV-1,,|Total ACME,,1,,,");
    pay_lines(&network, arguments, &lines).assert_result(0, "");
    let lines = format!("{lines}|0,701,2,INV-2,,|Total Beta,,2,,,");
    let output = pay_lines(&network, arguments, &lines);
    assert_eq!(output.exit_code, 0, "the extension is refused");
}

/// Pays `old_text` as release 0.3.0 did, and returns the exit code for `new_text` under the same name.
fn extend_old_file(mapping: &str, old_text: &[u8], new_text: &[u8]) -> i32 {
    let (network, command) = (Network::start(1), "transfer --file a.csv --mapping a.toml");
    write_lines(&network, "a.toml", mapping);
    fs::write(network.get_path("a.csv"), old_text).unwrap();
    network.get_json(command);
    downgrade_journal(&network, &network.get_path("a.csv"));
    fs::write(network.get_path("a.csv"), new_text).unwrap();
    network.run_command(command).exit_code
}

#[test]
fn extends_a_file_of_release_0_3_0_whose_total_sums_another_column() {
    let rows = "payer,payee,amount,VAT,EndToEndId\n0,700,12.00,2.00,INV-1\n";
    let exit_code = extend_old_file(
        "columns.VAT = 'ignore'|titles.'Sum *' = 'total'",
        format!("{rows}Sum,,12.00,2.00,\n").as_bytes(),
        format!("{rows}0,700,24.00,4.00,INV-2\nSum,,36.00,6.00,\n").as_bytes(),
    );
    assert_eq!(exit_code, 0);
}

#[test]
fn extends_a_file_of_release_0_3_0_by_a_section() {
    let old_text = format!("{HEADER}\nSection A\n0,700,1,{UUID},,\n");
    let new_text = format!("{old_text}Section B\n0,700,2,{}A1,,\n", &UUID[..34]);
    let mapping = "titles.'Section *' = 'ignore'";
    let exit_code = extend_old_file(mapping, old_text.as_bytes(), new_text.as_bytes());
    assert_eq!(exit_code, 0, "the extension is unconfirmed");
}

#[test]
fn extends_a_file_of_release_0_3_0_by_a_subtotal_but_not_by_another_period() {
    for (old_lines, new_lines, expected_code) in [
        (
            "A|Total ACME,,1,,,|Sum all,,1,,,",
            "A|Total ACME,,1,,,|B|Total Beta,,2,,,|Sum all,,3,,,",
            0,
        ),
        ("Month May|A", "Month May|Month June|A|B", 8),
        ("Month May|A", "Month June|A|Month May|B", 8),
        ("Month May|A", "Month May|A|Run 2|B", 8),
        ("Month May|T", "Month May|T|Month June|B", 8),
    ] {
        let format_file = |lines: &str| {
            let lines = lines.split('|').map(|line| match line {
                "A" => format!("0,700,1,{UUID},,\n"),
                "B" => format!("0,700,2,{}A1,,\n", &UUID[..34]),
                "T" => "0,700,1,EMP-1,,\n".into(),
                _ => format!("{line}\n"),
            });
            format!("{HEADER}\n{}", String::from_iter(lines)).into_bytes()
        };
        let mapping = match old_lines.contains("Total") {
            true => "[titles]|'Total *' = 'total'|'Sum *' = 'total'",
            false => "[titles]|'Month *' = 'ignore'|'Run *' = 'ignore'",
        };
        let (old_text, new_text) = (format_file(old_lines), format_file(new_lines));
        let exit_code = extend_old_file(mapping, &old_text, &new_text);
        assert_eq!(exit_code, expected_code, "{new_lines}");
    }
}

/// That release stored no invalid bytes, so a note that names another month in them looks the same.
#[test]
#[should_panic(expected = "the extension is unconfirmed")]
fn extends_a_file_of_release_0_3_0_with_invalid_bytes() {
    let row = format!("{HEADER}\n0,700,1,{UUID},M");
    let old_text = [row.as_bytes(), b"\xfcller,\n"].concat();
    let new_text = [&old_text[..], b"0,700,2,INV-2,,\n"].concat();
    let exit_code = extend_old_file("", &old_text, &new_text);
    assert_eq!(exit_code, 0, "the extension is unconfirmed");
}

/// The next payroll has the same bytes and modification time.
#[test]
#[should_panic(expected = "the copied directory is refused")]
fn resumes_a_finished_payroll_in_a_copied_directory() {
    let (network, row) = (Network::start(1), "0,700,1,,Salary,");
    pay_rows(&network, "a/payroll.csv", row).assert_result(0, "");
    fs::create_dir(network.get_path("b")).unwrap();
    for name in ["payroll.csv", "payroll.csv.journal", "payroll.results.csv"] {
        let [source, target] = ["a", "b"].map(|directory| network.get_path(directory).join(name));
        fs::copy(source, target).unwrap();
    }
    set_modification_time(
        &network.get_path("b/payroll.csv"),
        SystemTime::now() + MONTH,
    );
    let output = pay_rows(&network, "b/payroll.csv", row);
    assert_eq!(output.exit_code, 0, "the copied directory is refused");
}

#[test]
fn does_not_resume_a_file_after_another_host_has_paid_one_of_its_invoices() {
    let network = Network::start(1);
    let rows = "0,700,1,,Invoice 17,|0,701,2,,Invoice 18,|0,701,4,,Invoice 19,";
    start_file(&network, "a/payments.csv", rows);
    let other_rows = "0,700,1,,Invoice 17,|0,701,8,,Invoice 32,|0,701,16,,Invoice 33,";
    pay_on_host(&network, "host", "b/other.csv", other_rows).assert_result(0, "");
    for _ in 0..2 {
        pay_rows(&network, "a/payments.csv", rows).assert_result(8, "line 2: batch ");
        let results = read_text(&network, "a/payments.results.csv");
        assert!(results.contains("\n2,unconfirmed,"), "{results}");
        assert_eq!(results.matches(",settled,").count(), 2);
    }
    assert_paid_amount(&network, 1);
}

#[test]
fn does_not_resume_a_file_after_the_import_of_another_host_that_has_paid_its_invoice() {
    let rows = "0,700,1,,Invoice 17,|0,701,2,,Invoice 18,|0,701,4,,Invoice 19,";
    for (other_rows, expected_code) in [
        (
            "0,701,4,,Invoice 19,|0,701,2,,Invoice 18,|0,700,1,,Invoice 17,",
            1,
        ),
        (
            "0,700,1,,Invoice 17,|0,701,8,,Invoice 32,|0,701,16,,Invoice 33,",
            8,
        ),
    ] {
        let network = Network::start(1);
        start_file(&network, "a/payments.csv", rows);
        pay_on_host(&network, "host", "b/other.csv", other_rows).assert_result(0, "");
        network
            .run_command("import-journals b")
            .assert_result(0, "");
        // A later file is compared with both, which does not compare them with each other.
        pay_rows(&network, "c/later.csv", "0,702,1,,,").assert_result(0, "");
        pay_rows(&network, "b/other.csv", other_rows).assert_result(0, "");
        pay_rows(&network, "a/payments.csv", rows).assert_result(expected_code, "line 2: batch ");
        assert_paid_amount(&network, 1);
    }
}

#[test]
fn resumes_a_file_after_the_payments_of_files_that_were_compared_with_it() {
    let network = Network::start(1);
    let format_rows = |number: u32| format!("0,700,1,,Invoice {number},|0,701,{number},,,");
    for (path, number) in [("a/earlier.csv", 16), ("a/payments.csv", 17)] {
        start_file(&network, path, &format_rows(number));
    }
    for (path, number) in [("b/later.csv", 18), ("c/latest.csv", 19)] {
        pay_rows(&network, path, &format_rows(number)).assert_result(0, "");
    }
    pay_on_host(
        &network,
        "user",
        "a/other-user.csv --allow-duplicate",
        &format_rows(20),
    )
    .assert_result(0, "");
    for (path, number) in [("a/earlier.csv", 16), ("a/payments.csv", 17)] {
        pay_rows(&network, path, &format_rows(number)).assert_result(0, "");
    }
    assert_paid_amount(&network, 5);
}

#[test]
fn does_not_settle_the_next_section_of_a_dated_cumulative_payroll() {
    let network = Network::start(1);
    let mapping = "columns.note = { pay = ['Due'], skip = ['Paid'] }|[titles]|'Date *' = 'execution_date'|'Month *' = 'ignore'";
    write_lines(&network, "erp.toml", mapping);
    for (index, title) in ["Date 2020-12-31", "Month December"]
        .into_iter()
        .enumerate()
    {
        let arguments = format!("{index}.csv --mapping erp.toml");
        let prefix = format!("{HEADER}|Date 2020-11-30|Month November");
        let row = format!("0,70{index},1,EMP-{index}");
        pay_lines(&network, &arguments, &format!("{prefix}|{row},Due,")).assert_result(0, "");
        let lines = format!("{prefix}|{row},Paid,|{title}|{row},Due,|0,702,1,NEW-{index},Due,");
        pay_lines(&network, &arguments, &lines).assert_result(1, "other details");
    }
}

#[test]
fn refuses_an_approved_subtotal_of_held_rows() {
    let network = Network::start(1);
    write_lines(
        &network,
        "erp.toml",
        "columns.State = { pay = ['Approved'], skip = ['Held'] }",
    );
    let lines = "payer,payee,amount_minor_units,note,State|0,701,7,,Approved|0,700,10,,Held|0,700,20,,Held|0,700,30,Subtotal ACME,Approved|0,702,50,,Approved";
    pay_lines(&network, "a.csv --mapping erp.toml", lines)
        .assert_result(1, "a payment or the total");
}

/// Pays a file, and returns the exit code of its extension. `*` in `footer` is the row count.
fn extend_file_with_footer(footer: &str) -> i32 {
    let (network, arguments) = (Network::start(1), "a.csv --mapping erp.toml");
    write_lines(
        &network,
        "erp.toml",
        &format!("titles.'{footer}' = 'ignore'"),
    );
    let rows = format!("{HEADER}|0,700,1,INV-1,,");
    pay_lines(
        &network,
        arguments,
        &format!("{rows}|{}", footer.replace('*', "1")),
    )
    .assert_result(0, "");
    let lines = format!("{rows}|0,700,2,INV-2,,|{}", footer.replace('*', "2"));
    pay_lines(&network, arguments, &lines).exit_code
}

#[test]
fn extends_a_file_whose_footer_counts_its_rows() {
    let footers = ["Records = *", "Number of invoices: *", "* employees"];
    assert_eq!(footers.map(extend_file_with_footer), [0; 3]);
}

/// The number can be that of the month.
#[test]
#[should_panic(expected = "the extension is refused")]
fn extends_a_file_whose_row_count_follows_a_period_word() {
    let exit_code = extend_file_with_footer("Payments this month: *");
    assert_eq!(exit_code, 0, "the extension is refused");
}

/// Returns the time of a new block, which follows all earlier payments.
pub fn generate_later_time(network: &Network) -> String {
    let block = network.get_json("transfer --from 0 --to 0 --amount 0");
    let time = jiff::Timestamp::from_millisecond(block["timestamp_ms"].as_i64().unwrap());
    time.unwrap().to_string()
}

#[test]
fn pays_a_row_that_is_dated_after_the_payment_of_an_undated_one() {
    let network = Network::start(1);
    pay_rows(&network, "first.csv", "0,700,1,,Salary,|0,700,2,,Salary,").assert_result(0, "");
    pay_rows(&network, "fee.csv", "0,700,16,,Fee,").assert_result(0, "");
    start_file(&network, "unfinished.csv", "0,700,8,,Invoice 17,");
    let later_time = generate_later_time(&network);
    for (date, expected_code) in [("2020-01-01", 1), (&later_time, 0)] {
        let rows = format!("0,700,1,{UUID},Salary,{date}|0,700,2,,Salary,{date}|0,700,4,,,{date}");
        pay_rows(&network, "second.csv", &rows).assert_result(expected_code, "");
    }
    let rows = format!("0,700,16,{}A1,Fee,{later_time}", &UUID[..34]);
    pay_rows(&network, "dated-fee.csv", &rows).assert_result(0, "");
    let rows = format!("0,700,8,,Invoice 17,{later_time}|0,701,1,,,");
    pay_rows(&network, "third.csv", &rows).assert_result(1, "1 rows may be paid");
    assert_paid_amount(&network, 42);
}

/// The undated row can still be paid, so no date is after its payment.
#[test]
#[should_panic(expected = "the next month is refused")]
fn pays_the_next_month_of_an_undated_row_that_another_host_has_paid() {
    let (network, row) = (Network::start(1), "0,700,1,,Flat 4,");
    let format_rows = |date: &str, payee| format!("{row}{date}|0,{payee},1,,,|0,{payee},2,,,");
    start_file(&network, "a/first.csv", &format_rows("", 701));
    pay_on_host(&network, "host", "b/other.csv", &format_rows("", 702)).assert_result(0, "");
    pay_rows(&network, "a/first.csv", &format_rows("", 701)).assert_result(8, "");
    let rows = format_rows(&generate_later_time(&network), 703);
    let output = pay_rows(&network, "a/next.csv", &rows);
    assert_eq!(output.exit_code, 0, "the next month is refused");
}
