//! Finished and interrupted payment files of release 0.3.0.

use std::fs;

use super::{Fixture, INITIAL_BALANCE};
use crate::payment_files::update_file;
use crate::support::{Output, STATE_DIRECTORY, run_command};

const ARCHIVE: &str = "0.3.0-payment-files";

fn pay_text(fixture: &Fixture, name: &str, text: &str) -> Output {
    update_file(&fixture.directory.join(name), text);
    run_command(&fixture.directory, &format!("transfer --file {name}"))
}

#[test]
fn resumes_interrupted_files_also_from_restored_journals() {
    let fixture = Fixture::start(ARCHIVE);
    for name in ["interrupted", "interrupted-references"] {
        let journal_path = fixture.directory.join(format!("{name}.csv.journal"));
        let journal = fs::read(&journal_path).unwrap();
        for expected_counts in [1000..=7000, 8000..=8000] {
            let report = fixture.get_json(&format!("transfer --file {name}.csv"));
            assert!(
                expected_counts.contains(&report["previously_final_count"].as_u64().unwrap()),
                "{report}"
            );
            assert_eq!(report["rows"]["already_paid_count"], 0);
            fs::write(&journal_path, &journal).unwrap();
        }
    }
    fixture.assert_balance(704, INITIAL_BALANCE + 8000 * 8001 / 2);
    fixture.assert_balance(705, INITIAL_BALANCE + 8000);
}

#[test]
fn attributes_the_payments_of_finished_files_by_their_results() {
    let fixture = Fixture::start(ARCHIVE);
    for _ in 0..2 {
        for (name, expected) in [
            ("january.csv", 8),
            ("february.csv", 0),
            ("extended.csv", 0),
            ("PAYMENTS.001", 0),
        ] {
            pay_text(&fixture, name, &fixture.read_file(name))
                .assert_result(expected, "sent nothing");
        }
    }
    let text = fixture.read_file("extended.csv") + "0,701,1,INV-1,\n0,701,8,INV-4,\n";
    for (name, expected) in [("extended.csv", 0), ("PAYMENTS.002", 8)] {
        pay_text(&fixture, name, &text).assert_result(expected, "");
        fs::remove_dir_all(fixture.directory.join(STATE_DIRECTORY)).unwrap();
    }
    fixture.assert_balance(701, INITIAL_BALANCE + 15);
}

#[test]
fn refuses_a_file_with_rewritten_references_with_or_without_its_results() {
    for expected in ["under another reference", "its results file is missing"] {
        let fixture = Fixture::start(ARCHIVE);
        if expected.contains("missing") {
            fs::remove_file(fixture.directory.join("PAYMENTS.results.csv")).unwrap();
        }
        let text = fixture.read_file("PAYMENTS.001");
        for name in ["PAYMENTS.001", "copy.csv"] {
            pay_text(&fixture, name, &text.replace("234,03/12/", "000,03.12."))
                .assert_result(1, expected);
        }
        pay_text(
            &fixture,
            "PAYMENTS.001",
            &text.replace("234,03/12/", "235,04.12."),
        )
        .assert_result(0, "");
        fixture.assert_balance(702, INITIAL_BALANCE + 2);
    }
}

#[test]
fn refuses_an_edited_copy_of_a_file_without_references_or_results() {
    let fixture = Fixture::start("0.3.0");
    let text = fixture.read_file("payments.csv") + "3,701,7.00,Invoice 18\n";
    fs::remove_file(fixture.directory.join("payments.results.csv")).unwrap();
    pay_text(&fixture, "copy.csv", &text).assert_result(1, "2 rows may be paid already");
    pay_text(&fixture, "new.csv", &text.replace("701", "702")).assert_result(0, "");

    let fixture = Fixture::start(ARCHIVE);
    fs::remove_file(fixture.directory.join("interrupted.results.csv")).unwrap();
    for output in [
        run_command(&fixture.directory, "import-journals ."),
        pay_text(
            &fixture,
            "copy.csv",
            "payer,payee,amount_minor_units\n0,704,1\n",
        ),
    ] {
        output.assert_result(1, "its results file is missing");
    }
}

#[test]
fn refuses_a_new_export_under_the_name_of_a_finished_file() {
    let fixture = Fixture::start(ARCHIVE);
    let text = fixture.read_file("extended.csv");
    fs::write(fixture.directory.join("extended.csv"), &text).unwrap();
    pay_text(&fixture, "extended.csv", &text).assert_result(1, "was written again");
}
