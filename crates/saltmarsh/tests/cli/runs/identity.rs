//! A run ID names one set of payments, and only a run's own transfers settle its rows.

use super::testbed::{HEADER, MONTH_HOURS, Testbed};
use crate::payment_files::derive_reference;

const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f001";

#[test]
fn requires_one_run_id_and_normalizes_it() {
    let testbed = Testbed::start();
    testbed.write_lines("a/1.csv", &format!("{HEADER}|0,700,1,INV-1,,"));
    (testbed.pay_file("a/1.csv --expect-total 0.01")).assert_result(1, "--run-id");
    (testbed.pay_file("a/1.csv --expect-total 0.01 --run-id=")).assert_result(2, "--run-id");
    for lines in [
        "0,700,0.01,june|0,700,0.02,july",
        "0,700,0.01,may|0,700,0.02,may",
    ] {
        testbed.write_lines("a/1.csv", &format!("payer,payee,amount,run_id|{lines}"));
        (testbed.pay_file("a/1.csv --expect-total 0.03 --run-id june")).assert_result(1, "run");
    }
    testbed.assert_paid(700, &[]);
    for (first_id, second_id, row) in [("007", "7", "0,700,1,,,"), ("June", "jUNE", "0,700,2,,,")] {
        (testbed.pay_rows(&format!("a/1.csv {first_id}"), row)).assert_result(0, "");
        (testbed.pay_rows(&format!("b/2.csv {second_id}"), row)).assert_result(9, "");
    }
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn repeats_a_run_after_any_change_that_keeps_its_payments() {
    let testbed = Testbed::start();
    let rows = [
        &format!("0,700,1,{UUID},Rent,2020-01-31"),
        "1,700,2,000123,,",
        "1,700,4,,Wages,",
    ];
    testbed
        .pay_rows("a/1.csv may", &rows.join("|"))
        .assert_result(0, "");
    testbed.run_tool("cp -r a copied");
    testbed.run_tool("touch -d 2020-01-01 copied/1.csv");
    let resaved = format!(
        "Note;Value Date;EndToEndId;AMOUNT;Payee;Payer\r|May;;NOTPROVIDED;0,04;700;1\r|;;;;;\r|\
         May;;123;0,02;700;1\r|May;31.01.2020;{};0,01;700;0\r|Subtotal;;;0,07;;\r",
        UUID.to_uppercase()
    );
    testbed.write_lines("b/resaved.csv", &resaved);
    for path in ["copied/1.csv", "b/resaved.csv"] {
        let arguments = format!("{path} --run-id may --expect-total 0.07");
        testbed.pay_file(&arguments).assert_result(9, "");
        (testbed.pay_file(&format!("{arguments} --accept-already-paid"))).assert_result(0, "");
        testbed.assert_statuses(path, &["settled"; 3]);
    }
    testbed.assert_paid(700, &[1, 2, 4]);
}

#[test]
fn refuses_other_payments_under_a_registered_run_id() {
    let testbed = Testbed::start();
    let rows = "0,700,1,202601280000011234,,2020-01-31|1,700,2,,,";
    testbed.pay_rows("a/1.csv may", rows).assert_result(0, "");
    let results = testbed.read_results("a/1.csv");
    for edited_rows in [
        format!("{rows}|2,700,4,INV-3,,"),
        rows.replace("|1,700,2,,,", ""),
        rows.replace(",2,", ",3,"),
        rows.replace("1,700", "1,701"),
        rows.replace("1,700", "2,700"),
        rows.replace("11234", "11000"),
        rows.replace("01-31", "02-28"),
    ] {
        for arguments in [
            "a/1.csv may",
            "b/1.csv may --allow-duplicate --skip-duplicates",
        ] {
            testbed
                .pay_rows(arguments, &edited_rows)
                .assert_result(1, "registered with other payments");
        }
    }
    assert_eq!(testbed.read_results("a/1.csv"), results);
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn never_settles_an_equal_payroll_by_the_previous_one() {
    let mut testbed = Testbed::start();
    let payrolls = [
        "0,700,1,,Salary,|1,700,2,,Salary,".into(),
        "0,701,1,,Salary,2020-01-31|1,701,2,,Salary,2020-01-31".into(),
        "0,702,1,EMP-1,Salary,|1,702,2,EMP-2,Salary,".into(),
        format!("0,703,1,{UUID},Salary,2020-01-31|1,703,2,EMP-3,Salary,2020-01-31"),
    ];
    let pay_month = |testbed: &Testbed, month: &str, expected_codes: [i32; 4]| {
        for (index, (rows, expected_code)) in payrolls.iter().zip(expected_codes).enumerate() {
            let mut rows = Vec::from_iter(rows.split('|'));
            rows.rotate_left(month.len() % 2);
            let output =
                testbed.pay_rows(&format!("a/payroll.csv {month}-{index}"), &rows.join("|"));
            output.assert_result(expected_code, "");
        }
    };
    pay_month(&testbed, "january", [0; 4]);
    pay_month(&testbed, "february", [1, 1, 8, 8]);
    testbed.advance_time(MONTH_HOURS);
    // A scheduled job has a constant run ID.
    pay_month(&testbed, "january", [9; 4]);
    // The second file still has the date of January, so it is a copy.
    pay_month(&testbed, "february", [0, 1, 8, 8]);
    testbed.assert_statuses("a/payroll.csv", &["duplicate"; 2]);
    testbed.assert_paid(700, &[1, 1, 2, 2]);
    testbed.assert_paid(701, &[1, 2]);
    testbed.assert_paid(702, &[1, 2]);
    testbed.assert_paid(703, &[1, 2]);
}

#[test]
fn pays_new_rows_beside_paid_references_only_with_skip_duplicates() {
    let testbed = Testbed::start();
    testbed
        .pay_rows("a/open.csv monday", "0,700,1,INV-1,,")
        .assert_result(0, "");
    let first_payment = testbed.read_results("a/open.csv").remove(0);
    let rows = "0,700,1,INV-1,,2020-02-28|0,700,1,INV-2,,";
    testbed
        .pay_rows("a/open.csv tuesday --check", rows)
        .assert_result(8, "");
    testbed
        .pay_rows("a/open.csv tuesday", rows)
        .assert_result(8, "--skip-duplicates");
    testbed.assert_statuses("a/open.csv", &["duplicate", "unsent"]);
    for name in ["batch_id", "height", "time", "run_tag"] {
        assert_eq!(
            testbed.read_results("a/open.csv")[0][name],
            first_payment[name]
        );
    }
    let changed_rows = rows.replacen(",1,", ",2,", 1);
    (testbed.pay_rows("a/open.csv tuesday --skip-duplicates", &changed_rows)).assert_result(8, "");
    testbed.assert_statuses("a/open.csv", &["conflict", "unsent"]);
    testbed.assert_paid(700, &[1]);
    (testbed.pay_rows("b/open.csv tuesday --skip-duplicates", rows)).assert_result(0, "");
    testbed.assert_statuses("b/open.csv", &["duplicate", "settled"]);
    (testbed.pay_rows("a/open.csv wednesday --skip-duplicates", rows)).assert_result(9, "");
    testbed.assert_paid(700, &[1, 1]);
}

#[test]
fn refuses_rows_that_would_share_a_reference() {
    let testbed = Testbed::start();
    (testbed.pay_rows("a/1.csv may", "0,700,1,0123,,|0,700,1,000123,,")).assert_result(1, "line 3");
    testbed
        .pay_rows("a/1.csv april", "0,700,9,INV-1,,")
        .assert_result(0, "");
    let derived_reference = derive_reference(&testbed.directory.join("genesis.json"), "may", 1);
    let rows = format!("0,700,1,,,|0,700,1,{derived_reference},,");
    testbed
        .pay_rows("a/1.csv may", &rows)
        .assert_result(1, "line 3");
    testbed.assert_paid(700, &[9]);
}

#[test]
fn repeats_a_rejected_row_only_for_a_retry_or_another_run() {
    let (testbed, row) = (Testbed::start(), "1,700,1,INV-1,,");
    testbed.drain_account(1);
    for arguments in [
        "a/1.csv monday",
        "a/2.csv tuesday",
        "b/1.csv monday",
        "b/2.csv tuesday",
    ] {
        testbed.pay_rows(arguments, row).assert_result(3, "");
    }
    assert_eq!(testbed.count_attempts(700), 2);
    testbed.fund_account(1);
    testbed
        .pay_rows("c/1.csv monday", row)
        .assert_result(3, "--retry-rejected");
    testbed
        .pay_rows("a/1.csv monday --retry-rejected", row)
        .assert_result(0, "");
    testbed
        .pay_rows("a/2.csv tuesday --retry-rejected", row)
        .assert_result(8, "");
    testbed.assert_statuses("a/2.csv", &["duplicate"]);
    assert_eq!(testbed.count_attempts(700), 3);
}

#[test]
fn pays_a_changed_row_once_under_its_reference_from_the_results() {
    let (testbed, rows) = (Testbed::start(), "1,700,1,,,|1,700,2,,,|0,700,4,,,");
    testbed.drain_account(1);
    testbed.pay_rows("a/1.csv may", rows).assert_result(3, "");
    let results = testbed.read_results("a/1.csv");
    let copied_rows = format!("2,700,1,{},,", results[0]["reference"]);
    testbed
        .pay_rows("b/2.csv correction", &copied_rows)
        .assert_result(0, "");
    testbed.fund_account(1);
    testbed
        .pay_rows("a/1.csv may --retry-rejected", rows)
        .assert_result(8, "");
    testbed.assert_statuses("a/1.csv", &["conflict", "settled", "settled"]);
    testbed.assert_paid(700, &[1, 2, 4]);
}
