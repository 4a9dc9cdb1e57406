//! The duplicate check refuses payments that return under a new run ID.

use super::testbed::{MONTH_HOURS, Testbed};

#[test]
fn refuses_any_copy_inside_the_window() {
    let (mut testbed, rows) = (Testbed::start(), "0,700,1,,Invoice 17,|0,700,2,,Rent,");
    testbed.pay_rows("a/1.csv may", rows).assert_result(0, "");
    let batch_id = testbed.read_results("a/1.csv")[0]["batch_id"].clone();
    testbed.advance_time(119);
    for copied_rows in [
        rows,
        // One amount is corrected.
        "0,700,1,,Invoice 17,|0,700,3,,Rent,",
        "0,700,4,,Fee,|0,700,2,,Rent of May,2020-05-31",
        "0,700,1,INV-17,,",
    ] {
        for arguments in ["a/1.csv copy --check", "b/2.csv copy --skip-duplicates"] {
            let output = testbed.pay_rows(arguments, copied_rows);
            output.assert_result(1, "--allow-duplicate");
            output.assert_result(1, &batch_id);
        }
    }
    testbed.assert_paid(700, &[1, 2]);
    testbed
        .pay_rows("b/2.csv copy --allow-duplicate", rows)
        .assert_result(0, "");
    testbed.pay_rows("a/2.csv copy", rows).assert_result(9, "");
    testbed.assert_paid(700, &[1, 1, 2, 2]);
}

#[test]
fn refuses_a_copy_of_a_run_whose_rows_are_in_flight() {
    let (testbed, row) = (Testbed::start(), "0,700,1,,,");
    let batches = testbed.kill_run("a/1.csv may", row);
    testbed
        .pay_rows("b/1.csv copy", row)
        .assert_result(1, "--allow-duplicate");
    testbed.release_batches(batches);
    testbed.assert_paid(700, &[1]);
}

#[test]
fn refuses_an_export_that_lists_a_retried_row_again() {
    let (mut testbed, row) = (Testbed::start(), "1,700,1,,Rent,2020-01-31");
    testbed.drain_account(1);
    testbed.pay_rows("a/1.csv monday", row).assert_result(3, "");
    testbed.fund_account(1);
    testbed.advance_time(MONTH_HOURS);
    testbed
        .pay_rows("a/1.csv monday --retry-rejected", row)
        .assert_result(0, "");
    for rows in [
        row,
        "1,700,1,,Rent,",
        "1,700,1,,Overdue by 3 days,2020-03-31|0,700,2,,Fee,",
    ] {
        testbed
            .pay_rows("b/2.csv tuesday", rows)
            .assert_result(1, "line 2");
    }
    testbed.assert_paid(700, &[1]);
}

#[test]
fn refuses_a_retry_or_resumption_weeks_after_another_run_paid_the_row() {
    let mut testbed = Testbed::start();
    testbed.drain_account(1);
    let files = [
        ("a/1.csv rejected --retry-rejected", "1,700,1,,Invoice 1,"),
        ("a/2.csv referenced --retry-rejected", "1,700,2,INV-2,,"),
        ("a/3.csv killed", "1,700,4,INV-4,,"),
    ];
    for (arguments, row) in &files[..2] {
        testbed.pay_rows(arguments, row).assert_result(3, "");
    }
    testbed.kill_run(files[2].0, files[2].1);
    testbed.fund_account(1);
    let export = "1,700,1,,Reminder,2020-02-28|1,700,2,,,|1,700,4,,,";
    testbed
        .pay_rows("b/export.csv export", export)
        .assert_result(0, "");
    testbed.advance_time(MONTH_HOURS);
    for (arguments, row) in files {
        testbed
            .pay_rows(arguments, row)
            .assert_result(1, "--allow-duplicate");
    }
    testbed.assert_paid(700, &[1, 2, 4]);
}

#[test]
fn pays_one_of_two_copies_of_a_rejected_row_from_the_results_of_two_runs() {
    let testbed = Testbed::start();
    testbed.drain_account(1);
    let copies = [
        ("monday", "1,700,1,,,"),
        ("tuesday", "1,700,1,,,|0,700,2,,,"),
    ]
    .map(|(run_id, rows)| {
        testbed
            .pay_rows(&format!("a/1.csv {run_id}"), rows)
            .assert_result(3, "");
        format!(
            "1,700,1,{},,",
            testbed.read_results("a/1.csv")[0]["reference"]
        )
    });
    testbed.fund_account(1);
    testbed
        .pay_rows("b/1.csv retry-1", &copies[0])
        .assert_result(0, "");
    testbed
        .pay_rows("b/2.csv retry-2", &copies[1])
        .assert_result(1, "--allow-duplicate");
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn pays_recurring_rows_that_are_outside_the_window() {
    let mut testbed = Testbed::start();
    let pay_day = |testbed: &Testbed, day: u32| {
        let arguments = format!("a/daily.csv day-{day} --duplicate-window-hours 12");
        testbed
            .pay_rows(&arguments, "1,700,1,,Employee 17,")
            .exit_code
    };
    let format_week = |week: u32| format!("1,701,1,,Employee 17,2020-01-{}", 6 + 7 * week);
    testbed.drain_account(1);
    assert_eq!(pay_day(&testbed, 0), 3);
    testbed
        .pay_rows("a/1.csv week-1", "1,701,1,,Employee 17,")
        .assert_result(3, "");
    testbed
        .pay_rows("a/2.csv invoices", "0,702,1,INV-1,,")
        .assert_result(0, "");
    testbed.fund_account(1);
    (testbed.pay_rows("a/1.csv week-1 --retry-rejected", "1,701,1,,Employee 17,"))
        .assert_result(0, "");
    for day in 1..3 {
        testbed.advance_time(24);
        assert_eq!(pay_day(&testbed, day), 0);
    }
    testbed.advance_time(73);
    testbed
        .pay_rows("b/1.csv week-2", &format_week(2))
        .assert_result(0, "");
    testbed
        .pay_rows("a/3.csv unreferenced", "0,702,1,,,")
        .assert_result(0, "");
    testbed.assert_paid(700, &[1, 1]);
    testbed.assert_paid(701, &[1, 1]);
    testbed.assert_paid(702, &[1, 1]);
}

/// Removing a row from an unregistered file changes the derived references of the others.
#[test]
fn gives_no_derived_reference_to_a_copy_from_unsent_results() {
    let testbed = Testbed::start();
    (testbed.pay_rows("a/0.csv april", "0,700,1,INV-1,,")).assert_result(0, "");
    let rows = "0,700,2,INV-1,,|0,700,4,,,|0,700,8,INV-2,,";
    testbed.pay_rows("a/1.csv may", rows).assert_result(8, "");
    let results = testbed.read_results("a/1.csv");
    let has_references = Vec::from_iter(results.iter().map(|row| !row["reference"].is_empty()));
    assert_eq!(has_references, [true, false, true]);
    let results = std::fs::read_to_string(testbed.directory.join("a/1.results.csv")).unwrap();
    let lines = Vec::from_iter(results.lines());
    testbed.write_lines("a/2.csv", &[lines[0], lines[2]].join("|"));
    (testbed.pay_file("a/2.csv --run-id copy --from-results --expect-total 0.04"))
        .assert_result(1, "values that permit payment");
    testbed.assert_paid(700, &[1]);
}

#[test]
fn refuses_a_row_from_results_without_its_reference() {
    let testbed = Testbed::start();
    let lines = "status,payer,payee,amount_minor_units,reference|rejected,0,700,4,";
    testbed.write_lines("a/1.csv", lines);
    (testbed.pay_file("a/1.csv --run-id copy --from-results --expect-total 0.04"))
        .assert_result(1, "line 2: reference is missing");
    assert_eq!(testbed.list_attempts(), []);
}

#[test]
fn refuses_a_copy_whose_row_has_another_reference_after_a_reversed_registration() {
    let mut testbed = Testbed::start();
    testbed.back_up_validator();
    let sources = [(4, true), (8, false)].map(|(amount, is_copy_first)| {
        let (original, row) = (
            format!("a/1.csv may-{amount}"),
            format!("0,700,{amount},,,"),
        );
        let rows = format!("0,700,2,INV-{amount},,|{row}");
        testbed.pay_rows(&original, &rows).assert_result(0, "");
        let reference = &testbed.read_results("a/1.csv")[1]["reference"];
        let mut files = [
            (original, row),
            (
                format!("b/1.csv copy-{amount}"),
                format!("0,700,{amount},{reference},,"),
            ),
        ];
        files.rotate_left(is_copy_first.into());
        files
    });
    testbed.restart_with_data_loss();
    for files in sources {
        let exit_codes = files.map(|(arguments, row)| testbed.pay_rows(&arguments, &row).exit_code);
        assert_eq!(exit_codes, [0, 1]);
    }
    testbed.assert_paid(700, &[4, 8]);
}

#[test]
fn pays_equal_rows_of_one_run_after_one_was_copied_from_its_results() {
    let (testbed, rows) = (
        Testbed::start(),
        "1,700,6000,,,|1,700,6000,,,|1,700,6000,,,",
    );
    testbed.drain_account(1);
    testbed.fund_account(1);
    testbed.pay_rows("a/1.csv may", rows).assert_result(3, "");
    testbed.assert_statuses("a/1.csv", &["settled", "rejected", "rejected"]);
    let reference = &testbed.read_results("a/1.csv")[1]["reference"];
    testbed.fund_account(1);
    (testbed.pay_rows("a/2.csv copy", &format!("1,700,6000,{reference},,"))).assert_result(0, "");
    (testbed.pay_rows("a/1.csv may --retry-rejected --skip-duplicates", rows)).assert_result(0, "");
    testbed.assert_paid(700, &[6000; 3]);
}

#[test]
fn refuses_a_paid_row_without_a_reference_in_a_cumulative_export_at_any_age() {
    let (mut testbed, rows) = (Testbed::start(), "0,700,1,INV-1,,|0,700,2,,,");
    testbed.pay_rows("a/1.csv may", rows).assert_result(0, "");
    testbed.advance_time(MONTH_HOURS);
    for arguments in ["a/1.csv june", "a/1.csv june --skip-duplicates"] {
        testbed.pay_rows(arguments, rows).assert_result(1, "line 3");
        testbed.assert_statuses("a/1.csv", &["settled"; 2]);
    }
    let rows = "0,700,1,INV-1,,|0,700,2,INV-2,,|0,700,4,,,";
    (testbed.pay_rows("a/1.csv june --skip-duplicates", rows)).assert_result(0, "");
    testbed.assert_paid(700, &[1, 2, 2, 4]);
}

#[test]
fn finishes_a_refused_registered_run_as_its_error_says() {
    let (testbed, rows) = (Testbed::start(), "0,700,1,,,|0,700,2,,,");
    testbed.kill_run("a/1.csv may", rows);
    (testbed.pay_rows("b/1.csv urgent", "0,700,1,,,")).assert_result(0, "");
    (testbed.pay_rows("a/1.csv may", rows)).assert_result(1, "--from-results");
    let results = std::fs::read_to_string(testbed.directory.join("a/1.results.csv")).unwrap();
    let lines = Vec::from_iter(results.lines());
    testbed.write_lines("a/2.csv", &[lines[0], lines[2]].join("|"));
    (testbed.pay_file("a/2.csv --run-id rest --from-results --expect-total 0.02"))
        .assert_result(0, "");
    testbed.assert_paid(700, &[1, 2]);
}
