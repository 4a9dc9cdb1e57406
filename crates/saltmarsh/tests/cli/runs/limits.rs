//! What no rule can know without references. These tests pin the documented limits.

use super::testbed::Testbed;

#[test]
fn pays_a_copy_without_references_again_after_the_window() {
    let (mut testbed, row) = (Testbed::start(), "0,700,1,,Invoice 17,2020-01-31");
    testbed.pay_rows("a/1.csv may", row).assert_result(0, "");
    testbed.advance_time(121);
    (testbed.pay_rows("a/1.csv copy --duplicate-window-hours 122", row)).assert_result(1, "line 2");
    testbed.pay_rows("a/1.csv copy", row).assert_result(0, "");
    testbed.assert_paid(700, &[1, 1]);
}

#[test]
fn pays_a_row_again_whose_reference_and_run_id_have_changed() {
    let testbed = Testbed::start();
    for (run_id, reference) in [
        ("may", "202601280000011234"),
        ("copy", "202601280000011000"),
    ] {
        let output = testbed.pay_rows(
            &format!("a/1.csv {run_id}"),
            &format!("0,700,1,{reference},,"),
        );
        output.assert_result(0, "");
    }
    testbed.assert_paid(700, &[1, 1]);
}

#[test]
fn pays_a_shared_row_twice_if_different_files_without_references_overlap() {
    let testbed = Testbed::start();
    let batches = testbed.kill_run("a/1.csv monday", "0,700,1,,,");
    testbed
        .pay_rows("b/2.csv tuesday", "0,700,1,,,|0,700,2,,,")
        .assert_result(0, "");
    testbed.release_batches(batches);
    testbed.assert_paid(700, &[1, 1, 2]);
}

#[test]
fn continues_an_unfinished_run_whose_id_an_equal_payroll_reuses() {
    let (testbed, rows) = (Testbed::start(), "0,700,1,,January,|1,700,2,,January,");
    testbed.drain_account(1);
    testbed
        .pay_rows("a/1.csv payroll --retry-rejected", rows)
        .assert_result(3, "");
    testbed.fund_account(1);
    let rows = rows.replace("January", "February");
    testbed
        .pay_rows("a/1.csv payroll --retry-rejected", &rows)
        .assert_result(0, "");
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn needs_allow_duplicate_for_another_invoice_with_an_equal_amount() {
    let testbed = Testbed::start();
    testbed
        .pay_rows("a/1.csv monday", "0,700,1,,Invoice 17,")
        .assert_result(0, "");
    let row = "0,700,1,,Invoice 18,";
    testbed
        .pay_rows("b/2.csv tuesday", row)
        .assert_result(1, "--allow-duplicate");
    testbed
        .pay_rows("b/2.csv tuesday --allow-duplicate", row)
        .assert_result(0, "");
    testbed.assert_paid(700, &[1, 1]);
}
