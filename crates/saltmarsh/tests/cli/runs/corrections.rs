//! A row that is corrected with `--from-results` keeps its identity, its payee check and its options.

use std::fs;

use super::testbed::Testbed;
use crate::support::Output;

const PER_PAYEE_MAPPING: &str = "references_per_payee = true|columns.Month = 'reference_part'";
const PER_PAYEE_HEADER: &str = "payer,payee,amount_EUR,EndToEndId,Month";

fn pay_export(testbed: &Testbed, name: &str, lines: &str, options: &str) -> Output {
    testbed.write_lines(&format!("a/{name}.csv"), lines);
    testbed.pay_file(&format!(
        "a/{name}.csv --run-id {name} --mapping erp.toml --no-control-total {options}"
    ))
}

/// Pays the results of `source` as run `name`, after replacing `old` with `new`.
fn pay_correction(testbed: &Testbed, source: &str, name: &str, [old, new]: [&str; 2]) -> Output {
    let path = testbed.directory.join(format!("a/{source}.results.csv"));
    let results = fs::read_to_string(path).unwrap();
    assert!(results.contains(old), "{results}");
    testbed.write_file(&format!("a/{name}.csv"), results.replace(old, new));
    testbed.pay_file(&format!(
        "a/{name}.csv --run-id {name} --from-results --no-control-total"
    ))
}

fn start_with_rejected_invoice() -> Testbed {
    let testbed = Testbed::start();
    testbed.write_lines("erp.toml", PER_PAYEE_MAPPING);
    testbed.drain_account(1);
    let lines = format!("{PER_PAYEE_HEADER}|1,720,1.00,INV-1,May");
    pay_export(&testbed, "monday", &lines, "").assert_result(3, "");
    testbed.fund_account(1);
    testbed
}

#[test]
fn export_recognizes_an_invoice_whose_payee_was_corrected() {
    let mut testbed = start_with_rejected_invoice();
    pay_correction(&testbed, "monday", "corrected", [",720,100,", ",721,100,"])
        .assert_result(0, "");
    testbed.advance_time(200);
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May|1,721,1.00,INV-2,May");
    pay_export(&testbed, "tuesday", &lines, "").assert_result(8, "");
    pay_export(&testbed, "tuesday", &lines, "--skip-duplicates").assert_result(0, "");
    testbed.assert_statuses("a/tuesday.csv", &["duplicate", "settled"]);
    testbed.assert_paid(721, &[100, 100]);
}

#[test]
fn refuses_the_correction_of_a_payee_that_an_export_has_paid() {
    let testbed = start_with_rejected_invoice();
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May");
    pay_export(&testbed, "tuesday", &lines, "").assert_result(0, "");
    pay_correction(&testbed, "monday", "corrected", [",720,100,", ",721,100,"])
        .assert_result(1, "line 2: batch");
    let edit = ["rejected,insufficient_funds,1,720,", "unknown,,1,722,"];
    pay_correction(&testbed, "monday", "unknown", edit).assert_result(1, "includes payee 720");
    testbed.assert_paid(721, &[100]);
}

#[test]
fn refuses_the_correction_of_a_payee_that_an_export_has_paid_before_the_window() {
    let mut testbed = start_with_rejected_invoice();
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May");
    pay_export(&testbed, "tuesday", &lines, "").assert_result(0, "");
    testbed.advance_time(144);
    pay_correction(&testbed, "monday", "corrected", [",720,100,", ",721,100,"]);
    testbed.assert_paid(721, &[100]);
}

#[test]
fn every_column_survives_repeated_corrections() {
    let testbed = Testbed::start();
    testbed.write_lines(
        "erp.toml",
        "references_per_payee = true|[columns]|Bank = 'payee_institution'|'Bank 2' = 'payee_institution'|\
         'payee institution' = 'ignore'|'original reference' = 'ignore'|participant = 'ignore'|\
         Month = 'reference_part'|State = { pay = ['open'] }",
    );
    testbed.drain_account(1);
    for (index, delimiter) in [",", ";", "\t"].into_iter().enumerate() {
        let lines = format!(
            "payer,payee,amount_EUR,Bank,Bank 2,payee institution,original reference,participant,\
             EndToEndId,Month,State,CCY,value date,note|\
             1,720,{index}.50,,2,Other,X,Y,INV-{index},May,open,EUR,2020-01-31,=Rent"
        );
        let names = ["export", "first", "second"].map(|name| format!("{name}-{index}"));
        pay_export(&testbed, &names[0], &lines.replace(',', delimiter), "").assert_result(3, "");
        let read_row = |name| {
            let mut row = testbed.read_results(&format!("a/{name}.csv")).remove(0);
            for name in ["batch_id", "height", "time", "run_id", "run_tag"] {
                row.remove(name);
            }
            row
        };
        let [old, new] =
            [720, 271].map(|payee| format!("funds,1,{payee},").replace(',', delimiter));
        for pair in names.windows(2) {
            pay_correction(&testbed, &pair[0], &pair[1], [&old, &new]).assert_result(1, "271");
            pay_correction(&testbed, &pair[0], &pair[1], [""; 2]).assert_result(3, "");
            assert_eq!(read_row(&pair[1]), read_row(&names[0]));
        }
    }
}

#[test]
fn corrected_return_keeps_its_original_reference_and_its_message() {
    const UETR: &str = "0b1e4c52-7d3a-4f61-9a28-5c6e7f809a1b";
    let testbed = Testbed::start();
    testbed.write_lines("banks.toml", "[agents]|AAAADEFF = 1|BBBBFRPP = 700");
    testbed.write_file("a/return.xml", format!(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10\"><PmtRtr>\
         <GrpHdr><MsgId>R1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><OrgnlUETR>{UETR}</OrgnlUETR>\
         <RtrdIntrBkSttlmAmt Ccy=\"EUR\">5</RtrdIntrBkSttlmAmt>\
         <InstgAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstgAgt>\
         <InstdAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></InstdAgt></TxInf></PmtRtr></Document>"
    ));
    testbed.drain_account(1);
    let command = "a/return.xml --mapping banks.toml";
    testbed.pay_file(command).assert_result(3, "");
    pay_correction(&testbed, "return.xml", "first", [""; 2]).assert_result(3, "");
    testbed.fund_account(1);
    pay_correction(&testbed, "first", "second", [""; 2]).assert_result(0, "");
    let mut attempts = testbed.list_attempts();
    attempts.retain(|entry| entry.payee.0 == 700);
    let transfers = Vec::from_iter(attempts.iter().map(|entry| entry.to_transfer()));
    assert_eq!(transfers[0].options.original_reference, UETR.parse().ok());
    assert_eq!(transfers, vec![transfers[0].clone(); 3]);
    testbed.pay_file(command).assert_result(8, "are duplicates");
}

#[test]
fn refuses_the_rejected_row_of_an_export_that_a_correction_has_paid() {
    let mut testbed = start_with_rejected_invoice();
    testbed.drain_account(1);
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May");
    pay_export(&testbed, "tuesday", &lines, "").assert_result(3, "");
    testbed.fund_account(1);
    pay_correction(&testbed, "monday", "corrected", [",720,100,", ",721,100,"])
        .assert_result(0, "");
    testbed.advance_time(200);
    pay_correction(&testbed, "tuesday", "copy", [""; 2]).assert_result(1, "line 2: batch");
    testbed.assert_paid(721, &[100]);
}

#[test]
#[should_panic(expected = "the payments to account 721")]
fn export_recognizes_an_invoice_whose_payer_and_payee_were_corrected() {
    let testbed = start_with_rejected_invoice();
    pay_correction(
        &testbed,
        "monday",
        "corrected",
        [",1,720,100,", ",2,721,100,"],
    )
    .assert_result(0, "");
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May");
    pay_export(&testbed, "tuesday", &lines, "");
    testbed.assert_paid(721, &[100]);
}

#[test]
fn pays_a_correction_whose_payee_has_received_another_invoice_of_that_amount() {
    let testbed = Testbed::start();
    testbed.write_lines("erp.toml", "references_per_payee = false");
    let header = "payer,payee,amount_EUR,EndToEndId";
    testbed.drain_account(1);
    pay_export(
        &testbed,
        "monday",
        &format!("{header}|1,720,1.00,INV-1"),
        "",
    )
    .assert_result(3, "");
    testbed.fund_account(1);
    pay_export(&testbed, "other", &format!("{header}|1,721,1.00,INV-2"), "").assert_result(0, "");
    pay_correction(&testbed, "monday", "corrected", [",720,100,", ",721,100,"]);
    testbed.assert_paid(721, &[100, 100]);
}

#[test]
fn refuses_the_correction_to_a_payee_that_was_paid_before_the_rejection() {
    let mut testbed = Testbed::start();
    testbed.write_lines("erp.toml", PER_PAYEE_MAPPING);
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May");
    pay_export(&testbed, "first", &lines, "").assert_result(0, "");
    testbed.advance_time(144);
    testbed.drain_account(1);
    pay_export(&testbed, "second", &lines.replace("721", "720"), "").assert_result(3, "");
    testbed.fund_account(1);
    pay_correction(&testbed, "second", "corrected", [",720,100,", ",721,100,"]);
    testbed.assert_paid(721, &[100]);
}

#[test]
fn refuses_a_row_without_reference_payee_that_a_correction_has_paid() {
    let testbed = start_with_rejected_invoice();
    testbed.drain_account(1);
    let lines = format!("{PER_PAYEE_HEADER}|1,721,1.00,INV-1,May");
    pay_export(&testbed, "tuesday", &lines, "").assert_result(3, "");
    testbed.fund_account(1);
    pay_correction(&testbed, "monday", "corrected", [",720,100,", ",721,100,"])
        .assert_result(0, "");
    // The results of release 0.5.0 have no column with this name.
    let output = pay_correction(&testbed, "tuesday", "copy", ["reference_payee", "note"]);
    testbed.assert_paid(721, &[100]);
    output.assert_result(1, "line 2: batch");
}
