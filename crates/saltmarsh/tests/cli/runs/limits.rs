//! Payments that return with other references, or with none.

use saltmarsh_client::Participant;
use saltmarsh_types::testing::build_transfer;

use super::testbed::{MONTH_HOURS, Testbed};

/// Returns the time one hour before `hours` from now.
fn format_date(hours: i64) -> String {
    let time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    saltmarsh_payment_file::format_timestamp(time_ms.saturating_add_signed((hours - 1) * 3_600_000))
}

#[test]
fn refuses_a_dated_copy_after_the_window() {
    let (mut testbed, row) = (Testbed::start(), "0,700,1,,Invoice 17,2020-01-31");
    testbed.pay_rows("a/1.csv may", row).assert_result(0, "");
    testbed.advance_time(121);
    (testbed.pay_rows("a/1.csv copy --duplicate-window-hours 122", row)).assert_result(1, "line 2");
    (testbed.pay_rows("a/1.csv copy", row)).assert_result(1, "--allow-duplicate");
    testbed.assert_paid(700, &[1]);
}

#[test]
fn refuses_a_relisted_row_with_its_date_but_pays_the_next_payroll() {
    let mut testbed = Testbed::start();
    let row = format!("0,700,1,,,{}", format_date(0));
    // SEPA files have this date for "at once".
    let undated_files = [
        ("undated", "0,701,1,,,"),
        ("at-once", "0,702,1,,,1999-01-01"),
    ];
    for (name, rows) in undated_files.into_iter().chain([("dated", row.as_str())]) {
        (testbed.pay_rows(&format!("a/1.csv {name}-1"), rows)).assert_result(0, "");
    }
    testbed.advance_time(MONTH_HOURS);
    (testbed.pay_rows("a/1.csv export", &format!("0,700,2,,,|{row}"))).assert_result(1, "line 3");
    let row = format!("0,700,1,,,{}", format_date(MONTH_HOURS as i64));
    for (name, rows) in undated_files.into_iter().chain([("dated", row.as_str())]) {
        (testbed.pay_rows(&format!("a/1.csv {name}-2"), rows)).assert_result(0, "");
    }
    testbed.assert_paid(700, &[1, 1]);
}

#[test]
fn refuses_a_run_whose_references_and_run_id_have_changed() {
    let testbed = Testbed::start();
    let rows = "0,700,1,202601280000011234,,|1,700,2,202601280000022345,,";
    testbed.drain_account(1);
    testbed.pay_rows("a/1.csv may", rows).assert_result(3, "");
    let copy = "1,700,2,202601280000022000,,|0,700,1,202601280000011000,,";
    (testbed.pay_rows("b/1.csv copy", copy)).assert_result(1, "--allow-duplicate");
    testbed.assert_paid(700, &[1]);
    (testbed.pay_rows("b/1.csv other", "0,700,1,INV-1,,")).assert_result(0, "");
    (testbed.pay_rows("b/1.csv copy --allow-duplicate", copy)).assert_result(3, "");
    testbed.assert_paid(700, &[1, 1, 1]);
}

#[test]
fn refuses_a_row_that_a_single_transfer_without_a_reference_has_paid() {
    let mut testbed = Testbed::start();
    testbed.run_command("transfer --from 0 --to 700 --amount 5");
    let many_payers = String::from_iter((1..20).map(|payer| format!("|{payer},701,5,,,")));
    for rows in [
        "0,700,5,,,",
        "0,700,5,INV-1,,",
        &format!("0,700,5,,,{many_payers}"),
    ] {
        (testbed.pay_rows("a/1.csv may", rows)).assert_result(1, "line 2: batch");
    }
    (testbed.pay_rows("a/1.csv may", "0,700,6,,,")).assert_result(0, "");
    testbed.advance_time(121);
    (testbed.pay_rows("a/1.csv june", "0,700,5,,,")).assert_result(0, "");
}

#[test]
#[should_panic(expected = "the payments to account 700")]
fn refuses_a_row_that_a_single_transfer_has_paid_over_32_pages_earlier() {
    let testbed = Testbed::start();
    testbed.run_command("transfer --from 0 --to 700 --amount 5");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let bank = Participant::from_config_file(testbed.directory.join("client.toml")).unwrap();
        // The search begins with the latest 64 blocks.
        for _ in 0..70 {
            let transfers = vec![build_transfer(0, 701, 1); 40];
            assert!(
                bank.send_transfers(&transfers)
                    .await
                    .iter()
                    .all(Result::is_ok)
            );
        }
    });
    testbed.proxy.shorten_pages();
    testbed.pay_rows("a/1.csv may", "0,700,5,,,");
    // This list has only payments with a reference.
    testbed.assert_paid(700, &[]);
}

#[test]
#[should_panic(expected = "the payments to account 700")]
fn pays_a_rejected_row_although_an_unrelated_file_has_its_derived_reference() {
    let (testbed, row) = (Testbed::start(), "1,700,1,,,");
    testbed.drain_account(1);
    testbed.pay_rows("a/1.csv may", row).assert_result(3, "");
    let reference = &testbed.read_results("a/1.csv")[0]["reference"];
    testbed.pay_rows("b/2.csv other", &format!("0,701,2,{reference},,"));
    testbed.fund_account(1);
    testbed.pay_rows("a/1.csv may --retry-rejected", row);
    testbed.assert_paid(700, &[1]);
}

#[test]
#[should_panic(expected = "the payments to account 700")]
fn pays_a_shared_row_once_if_different_files_without_references_overlap() {
    let testbed = Testbed::start();
    let batches = testbed.kill_run("a/1.csv monday", "0,700,1,,,");
    testbed.pay_rows("b/2.csv tuesday", "0,700,1,,,|0,701,2,,,");
    testbed.release_batches(batches);
    testbed.assert_paid(700, &[1]);
}

#[test]
fn refuses_to_finish_an_old_run_whose_id_an_equal_payroll_can_reuse() {
    let (mut testbed, rows) = (Testbed::start(), "0,700,1,,January,|1,700,2,,January,");
    let arguments = "a/1.csv payroll --retry-rejected";
    testbed.drain_account(1);
    testbed.pay_rows(arguments, rows).assert_result(3, "");
    testbed.fund_account(1);
    testbed.advance_time(MONTH_HOURS);
    (testbed.pay_rows(arguments, &rows.replace("January", "February")))
        .assert_result(1, "--resume-old-run");
    testbed.assert_paid(700, &[1]);
    (testbed.pay_rows(&format!("{arguments} --resume-old-run"), rows)).assert_result(0, "");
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

#[test]
fn refuses_a_dated_row_that_a_single_transfer_has_paid_before_the_window() {
    let (mut testbed, row) = (Testbed::start(), format!("0,700,5,,,{}", format_date(0)));
    testbed.run_command("transfer --from 0 --to 700 --amount 5");
    testbed.advance_time(144);
    testbed.pay_rows("a/1.csv may", &row);
    testbed.assert_paid(700, &[]);
}

#[test]
fn pays_daily_files_that_are_each_a_day_late() {
    let mut testbed = Testbed::start();
    let pay_day = |testbed: &Testbed, day: i64| {
        let date = format_date(24 * (day - 2));
        let arguments = format!("a/1.csv day-{day} --duplicate-window-hours 12");
        testbed.pay_rows(
            &arguments,
            &format!("0,700,5,,,{date}|0,701,{day},,,{date}"),
        )
    };
    pay_day(&testbed, 1).assert_result(0, "");
    testbed.advance_time(24);
    pay_day(&testbed, 2);
    testbed.assert_paid(700, &[5, 5]);
}

#[test]
fn pays_two_messages_with_different_uetrs_and_an_equal_amount() {
    let testbed = Testbed::start();
    testbed.write_lines("banks.toml", "[agents]|AAAADEFF = 1|BBBBFRPP = 700");
    let pay_message = |number: u32| {
        testbed.write_file(&format!("a/{number}.xml"), format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
             <GrpHdr><MsgId>M{number}</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId>\
             <EndToEndId>E{number}</EndToEndId><UETR>0b1e4c52-7d3a-4f61-9a28-5c6e7f809a1{number}</UETR></PmtId>\
             <IntrBkSttlmAmt Ccy=\"EUR\">5</IntrBkSttlmAmt>\
             <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>\
             <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>\
             </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
        ));
        testbed.pay_file(&format!("a/{number}.xml --mapping banks.toml"))
    };
    pay_message(1).assert_result(0, "");
    pay_message(2);
    testbed.assert_paid(700, &[500, 500]);
}

#[test]
fn pays_the_next_date_after_a_late_run_but_no_date_twice() {
    let mut testbed = Testbed::start();
    let dates = [0, 24, 48].map(format_date);
    let pay_date = |testbed: &Testbed, day: usize, amount: u64, options: &str| {
        testbed.pay_rows(
            &format!("a/1.csv run-{amount} --duplicate-window-hours 12 {options}"),
            &format!(
                "0,700,1,,,{date}|0,701,{amount},,,{date}",
                date = dates[day]
            ),
        )
    };
    testbed.advance_time(48);
    pay_date(&testbed, 0, 1, "").assert_result(0, "");
    testbed.advance_time(24);
    pay_date(&testbed, 2, 2, "").assert_result(0, "");
    testbed.advance_time(24);
    pay_date(&testbed, 1, 3, "--allow-duplicate").assert_result(0, "");
    testbed.advance_time(24);
    pay_date(&testbed, 2, 4, "").assert_result(1, "line 2: batch");
    testbed.assert_paid(700, &[1, 1, 1]);
}

#[test]
fn refuses_a_dated_or_relisted_row_that_a_single_transfer_has_paid_before_the_window() {
    let mut testbed = Testbed::start();
    let row = format!("0,700,5,,,{}", format_date(0));
    testbed.run_command("transfer --from 0 --to 700 --amount 5");
    testbed.advance_time(144);
    (testbed.pay_rows("a/1.csv dated", &row)).assert_result(1, "line 2: batch");
    (testbed.pay_rows("a/1.csv export --skip-duplicates", "0,700,5,,,"))
        .assert_result(1, "line 2: batch");
    let rows = format!("0,700,5,,,{}|0,701,5,,,2020-01-31", format_date(144));
    testbed.pay_rows("a/1.csv next", &rows).assert_result(0, "");
}

#[test]
fn resumes_a_registered_run_with_a_placeholder_but_starts_none() {
    let testbed = Testbed::start();
    testbed.drain_account(1);
    // Release 0.5.0 registered the marker with this reference.
    let rows = format!(
        "0,700,1,{},,|1,700,2,INV-2,,",
        saltmarsh_client::parse_reference("NULL")
    );
    testbed.pay_rows("a/1.csv may", &rows).assert_result(3, "");
    testbed.fund_account(1);
    let rows = "0,700,1,NULL,,|1,700,2,INV-2,,";
    (testbed.pay_rows("a/1.csv june --skip-duplicates", rows)).assert_result(1, "remove the row");
    (testbed.pay_rows("a/1.csv may --retry-rejected", rows)).assert_result(0, "");
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn refuses_a_row_whose_day_an_earlier_run_has_spelled_differently() {
    let (mut testbed, day) = (Testbed::start(), &format_date(-48)[..10]);
    for (payee, time) in [(700, ""), (701, "T00:00:00+01:00")] {
        let row = format!("0,{payee},5,,,{day}{time}");
        (testbed.pay_rows(&format!("a/1.csv first-{payee}"), &row)).assert_result(0, "");
    }
    testbed.advance_time(144);
    for (payee, time) in [(700, " 23:30"), (701, "")] {
        testbed.pay_rows("a/1.csv copy", &format!("0,{payee},5,,,{day}{time}"));
        testbed.assert_paid(payee, &[5]);
    }
}

#[test]
fn refuses_a_dated_row_although_an_equal_payment_follows_its_year() {
    let mut testbed = Testbed::start();
    let row = format!("0,700,5,,,{}", format_date(-360 * 24));
    testbed.pay_rows("a/1.csv first", &row).assert_result(0, "");
    testbed.advance_time(168);
    (testbed.pay_rows("a/1.csv next", "0,700,5,,,")).assert_result(0, "");
    testbed.advance_time(168);
    testbed.pay_rows("a/1.csv copy", &format!("{row}|0,701,1,,,"));
    testbed.assert_paid(700, &[5, 5]);
}

#[test]
fn pays_two_csv_files_with_different_uetrs_and_an_equal_amount() {
    let testbed = Testbed::start();
    for number in 1..=2 {
        let row = format!("1,700,5.00,0b1e4c52-7d3a-4f61-9a28-5c6e7f809a1{number}");
        testbed.write_lines("a/1.csv", &format!("payer,payee,amount_EUR,UETR|{row}"));
        testbed.pay_file(&format!("a/1.csv --run-id run-{number} --no-control-total"));
    }
    testbed.assert_paid(700, &[500, 500]);
}

#[test]
#[should_panic(expected = "the payments to account 700")]
fn refuses_a_row_whose_day_an_earlier_run_has_spelled_over_24_hours_earlier() {
    let (mut testbed, day) = (Testbed::start(), &format_date(-48)[..10]);
    let row = format!("0,700,5,,,{day}T00:00:00+01:00");
    testbed.pay_rows("a/1.csv first", &row).assert_result(0, "");
    testbed.advance_time(144);
    testbed.pay_rows("a/1.csv copy", &format!("0,700,5,,,{day} 23:30"));
    testbed.assert_paid(700, &[5]);
}
