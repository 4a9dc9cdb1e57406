//! The migration of each release's payment files.

use std::fs;
use std::time::Duration;

use saltmarsh_types::Height;
use serde_json::json;

use super::Fixture;
use crate::migration::{list_paid_amounts, pay_file, read_statuses, upgrade_protocol};
use crate::outbox::omission::{serve_pruned_history, start_proxy};
use crate::outbox::reversals::set_clock_offset;
use crate::support::{Output, STATE_DIRECTORY, build_command};

const LEGACY_ERROR: &str = "payments from before the upgrade";

impl Fixture {
    /// Starts the validator, and changes to a protocol version with which the outbox can pay.
    pub(super) fn start_upgraded(archive: &str) -> Self {
        let mut fixture = Self::extract(archive, "single");
        if archive >= "0.3" {
            return fixture.start_validator();
        }
        // Payments wait until the batches from before the upgrade have expired, so it gets an earlier time.
        // Without libfaketime, the first payment takes up to 85 s.
        set_clock_offset(&mut fixture.cluster, &fixture.directory, "-1h");
        let mut fixture = fixture.start_validator();
        fixture.wait_for_new_block();
        upgrade_protocol(&fixture.directory);
        set_clock_offset(&mut fixture.cluster, &fixture.directory, "+0");
        fixture.restart_validator();
        fixture.wait_for_new_block();
        fixture
    }

    /// The first blocks after a start can have the time of the stop.
    fn wait_for_new_block(&self) {
        let height = self.get_json("balance 0")["finalized_height"]
            .as_u64()
            .unwrap();
        self.get_json(&format!(
            "balance 0 --min-height {} --timeout-s 60",
            height + 3
        ));
    }

    pub(super) fn pay_file(&self, arguments: &str) -> Output {
        pay_file(&self.directory, arguments)
    }

    pub(super) fn list_paid_amounts(&self, payee: u32) -> Vec<u64> {
        list_paid_amounts(&self.directory, payee)
    }

    fn remove_files(&self, suffix: &str) {
        for entry in self.directory.read_dir().unwrap() {
            let path = entry.unwrap().path();
            if path.to_str().unwrap().ends_with(suffix) {
                fs::remove_file(path).unwrap();
            }
        }
    }

    fn remove_state(&self) {
        let _ = fs::remove_dir_all(self.directory.join(STATE_DIRECTORY));
    }

    /// Pays the exports of the two interrupted files, and asserts that each row is paid once.
    #[track_caller]
    fn finish_interrupted_files(&self, row_count: u64) {
        for (index, expected_code) in [0, 8].into_iter().enumerate() {
            let output = self.pay_file(&format!("interrupted.remaining.csv --run-id a{index}"));
            output.assert_result(expected_code, "");
            // Releases 0.1.0 and 0.2.0 paid equal rows of this file without their references.
            let arguments =
                format!("interrupted-references.remaining.csv --run-id b{index} --allow-duplicate");
            self.pay_file(&arguments).assert_result(expected_code, "");
        }
        self.assert_interrupted_files_paid(row_count);
    }

    #[track_caller]
    fn assert_interrupted_files_paid(&self, row_count: u64) {
        assert!(self.list_paid_amounts(704).into_iter().eq(1..=row_count));
        assert_eq!(self.list_paid_amounts(705).len() as u64, row_count);
    }
}

fn migrate_interrupted_files(archive: &str, row_count: u64) {
    let fixture = Fixture::start_upgraded(archive);
    let paid_counts = [704, 705].map(|payee| fixture.list_paid_amounts(payee).len() as u64);
    let output = fixture.pay_file("interrupted.csv --run-id old --allow-duplicate");
    output.assert_result(1, "saltmarsh migrate");

    let report = fixture.get_json("migrate .");
    for (name, paid_count) in ["interrupted", "interrupted-references"]
        .into_iter()
        .zip(paid_counts)
    {
        assert_eq!(
            report[format!("./{name}.csv.journal")]["rows"],
            json!({ "settled": paid_count, "remaining": row_count - paid_count })
        );
    }
    assert_eq!(fixture.list_paid_amounts(704).len() as u64, paid_counts[0]);
    let assert_refusals = |run_id: &str| {
        let output = fixture.pay_file(&format!(
            "interrupted.csv --run-id {run_id} --duplicate-window-hours 0"
        ));
        output.assert_result(1, LEGACY_ERROR);
        // The duplicate check precedes that of the references, and can refuse the unpaid rows first.
        let arguments = format!("interrupted-references.csv --run-id {run_id}");
        let output = fixture.pay_file(&arguments);
        assert!(output.exit_code == 8 || output.stderr.contains(LEGACY_ERROR));
        (fixture.pay_file(&format!("{arguments} --allow-duplicate"))).assert_result(8, "");
    };
    assert_refusals("half-paid");
    fixture.finish_interrupted_files(row_count);

    fixture.remove_files(".remaining.csv");
    assert_eq!(
        fixture.get_json("migrate .")["./interrupted.csv.journal"]["note"],
        "already migrated"
    );
    assert!(!fixture.directory.join("interrupted.remaining.csv").exists());
    assert_refusals("paid");
    fixture.remove_files(".journal");
    fixture.remove_state();
    assert_refusals("without-journals");
    fixture.assert_interrupted_files_paid(row_count);
}

#[test]
fn migrates_the_interrupted_files_of_release_0_1_0() {
    migrate_interrupted_files("0.1.0-interrupted", 4000);
}

#[test]
fn migrates_the_interrupted_files_of_release_0_2_0() {
    migrate_interrupted_files("0.2.0-interrupted", 4000);
}

#[test]
fn migrates_the_interrupted_files_of_release_0_3_0() {
    migrate_interrupted_files("0.3.0-payment-files", 8000);
}

#[test]
fn migrates_the_interrupted_files_of_release_0_4_0() {
    migrate_interrupted_files("0.4.0-payment-files", 4000);
}

#[test]
fn pays_no_finished_file_again_with_or_without_its_journal() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0"] {
        let fixture = Fixture::start_upgraded(release);
        let report = fixture.get_json("migrate .");
        assert_eq!(
            report["./payments.csv.journal"]["rows"],
            json!({ "settled": 2 })
        );
        // Only its journal has the references that release 0.2.0 ignored.
        for expected_code in [8, if release == "0.2.0" { 1 } else { 8 }] {
            fixture
                .pay_file("payments.csv --run-id again")
                .assert_result(1, LEGACY_ERROR);
            if release != "0.1.0" {
                let output = fixture
                    .pay_file("text-references.csv --run-id again --skip-duplicates --check");
                output.assert_result(if expected_code == 8 { 0 } else { 1 }, "");
                fixture
                    .pay_file("text-references.csv --run-id again")
                    .assert_result(expected_code, "");
                assert_eq!(fixture.list_paid_amounts(704), [70, 80]);
            }
            fixture.remove_files(".journal");
            fixture.remove_state();
        }
        assert_eq!(fixture.list_paid_amounts(701), [1250, 100_000]);
    }
}

#[test]
fn reports_the_status_of_extended_rejected_and_retried_rows() {
    for (archive, expected_statuses) in [
        (
            "0.3.0-payment-files",
            &[
                ("extended", "settled settled"),
                ("PAYMENTS.001", "settled"),
                ("january", "duplicate"),
                ("february", "settled"),
            ][..],
        ),
        (
            "0.4.0-payment-files",
            &[
                ("paid", "settled settled"),
                ("paid-dated", "settled settled"),
                ("paid-references", "settled settled settled"),
                ("extended", "settled settled settled"),
                ("rejected", "settled rejected"),
                ("rejected-references", "settled rejected"),
                ("retried", "settled duplicate"),
                ("retry", "settled"),
            ],
        ),
    ] {
        let fixture = Fixture::start(archive);
        fixture.get_json("migrate .");
        for (name, expected) in expected_statuses {
            assert_eq!(read_statuses(&fixture.directory, name), *expected, "{name}");
            assert!(
                !fixture
                    .directory
                    .join(format!("{name}.remaining.csv"))
                    .exists()
            );
        }
    }
}

#[test]
fn retries_a_rejected_row_once_under_its_old_reference() {
    let fixture = Fixture::start("0.4.0-payment-files");
    fixture.get_json("migrate .");
    for (payer, name) in [(1, "rejected"), (2, "rejected-references")] {
        fixture.get_json(&format!("transfer --from 4 --to {payer} --amount 1"));
        let text = fixture.read_file(&format!("{name}.migration.csv"));
        let lines = text.lines().filter(|line| !line.starts_with("settled"));
        fs::write(
            fixture.directory.join("again.csv"),
            Vec::from_iter(lines).join("\n") + "\n",
        )
        .unwrap();
        for expected_code in [0, 8] {
            let arguments = format!("again.csv --from-results --run-id {name}-{expected_code}");
            fixture
                .pay_file(&arguments)
                .assert_result(expected_code, "");
        }
        assert_eq!(fixture.list_paid_amounts(706 + payer), [1, 100_000_001]);
    }
}

#[test]
fn pays_the_next_payroll_with_a_later_date_or_after_one_confirmation() {
    let fixture = Fixture::start("0.4.0-payment-files");
    fixture.get_json("migrate .");
    fixture.wait_for_new_block();
    fixture
        .pay_file("paid-dated.csv --run-id january")
        .assert_result(1, LEGACY_ERROR);
    fixture.edit_file("paid-dated.csv", |text| {
        text.replace("2025-01-10", "2025-02-10")
    });
    fixture
        .pay_file("paid-dated.csv --run-id february")
        .assert_result(0, "");
    assert_eq!(fixture.list_paid_amounts(702), [1, 1, 2, 2]);

    for (arguments, expected_code) in [
        ("2", 1),
        ("2 --allow-duplicate", 0),
        ("3 --duplicate-window-hours 0", 0),
    ] {
        // The window of the last run must not include the previous run's block.
        fixture.get_json("transfer --from 0 --to 0 --amount 0");
        let output = fixture.pay_file(&format!("paid.csv --run-id month-{arguments}"));
        output.assert_result(expected_code, "");
    }
    assert_eq!(fixture.list_paid_amounts(701), [1, 1, 1, 2, 2, 2]);
}

#[test]
fn compares_an_own_reference_with_a_generated_one_on_any_host() {
    let fixture = Fixture::start("0.4.0-payment-files");
    fixture.get_json("migrate .");
    let pay_row = |row: &str| {
        let text = format!("payer,payee,amount_minor_units,EndToEndId\n{row}\n");
        fs::write(fixture.directory.join("export.csv"), text).unwrap();
        fixture.pay_file("export.csv --run-id export")
    };
    // The chain lacks this file's first generated reference, because its first row had an own one.
    pay_row("0,703,4,NEW-1").assert_result(1, LEGACY_ERROR);
    fixture.remove_state();
    pay_row("0,701,2,NEW-1").assert_result(1, LEGACY_ERROR);
    pay_row("0,703,1,NEW-1").assert_result(0, "");
}

#[test]
fn finds_the_rows_of_an_old_journal_in_sorted_results_or_in_the_payment_file() {
    for archive in ["0.2.0-interrupted", "0.3.0-payment-files"] {
        let fixture = Fixture::start_upgraded(archive);
        fs::remove_file(fixture.directory.join("interrupted.csv")).unwrap();
        fixture.edit_file("interrupted.results.csv", |text| {
            let mut lines = Vec::from_iter(text.split_inclusive('\n'));
            lines[1..].reverse();
            lines.concat()
        });
        fs::remove_file(fixture.directory.join("interrupted-references.results.csv")).unwrap();
        let text = fixture.read_file("interrupted-references.csv");
        fixture.edit_file("interrupted-references.csv", |text| {
            text.replacen("705,1,", "705,2,", 1)
        });
        fixture
            .run_command("migrate .")
            .assert_result(1, "its rows are unknown");
        let output = fixture.pay_file("interrupted-references.csv --run-id edited");
        output.assert_result(1, "is not migrated");
        fixture.edit_file("interrupted-references.csv", |_| text.clone());
        fixture.get_json("migrate .");
        fixture.finish_interrupted_files(text.lines().count() as u64 - 1);
    }
}

#[test]
fn continues_after_a_failure_of_each_step() {
    let fixture = Fixture::start("0.4.0-payment-files");
    let get_magic =
        || fs::read(fixture.directory.join("interrupted.csv.journal")).unwrap()[..8].to_vec();
    let journal = fs::File::open(fixture.directory.join("interrupted.csv.journal")).unwrap();
    journal.lock().unwrap();
    // A directory fails the write of a file with its name.
    let paths = ["interrupted.remaining.csv", "interrupted.migration.csv"]
        .map(|name| fixture.directory.join(name));
    paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    fixture
        .run_command("migrate .")
        .assert_result(1, "another process has locked it");
    assert_eq!(get_magic(), b"SM1:PAYJ");
    journal.unlock().unwrap();
    for path in &paths {
        let name = path.file_name().unwrap().to_str().unwrap();
        fixture.run_command("migrate .").assert_result(1, name);
        assert_ne!(get_magic(), b"SM1:PAYJ");
        fixture
            .pay_file("interrupted.csv --run-id old")
            .assert_result(1, "is not migrated");
        fs::remove_dir(path).unwrap();
    }
    let export = fixture.read_file("interrupted.remaining.csv");
    fixture.edit_file("interrupted.remaining.csv", |text| text + "\n");
    fixture
        .run_command("migrate .")
        .assert_result(1, "exists with other contents");
    fixture.edit_file("interrupted.remaining.csv", |_| export);
    fixture.get_json("migrate .");
    fixture.finish_interrupted_files(4000);
}

#[test]
fn continues_after_a_kill_at_any_time() {
    let fixture = Fixture::start_upgraded("0.2.0-interrupted");
    let mut delay = Duration::from_millis(5);
    loop {
        let mut command = build_command(&fixture.directory, "migrate .");
        let mut process = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        std::thread::sleep(delay);
        process.kill().unwrap();
        if let Some(exit_code) = process.wait().unwrap().code() {
            assert_eq!(exit_code, 0);
            break;
        }
        delay = delay.mul_f64(1.25);
    }
    fixture.finish_interrupted_files(4000);
}

#[test]
fn refuses_a_journal_with_any_damage() {
    let fixture = Fixture::start("0.4.0-payment-files");
    let journal = fs::read(fixture.directory.join("rejected.csv.journal")).unwrap();
    fs::create_dir(fixture.directory.join("damaged")).unwrap();
    // The bytes up to 76 are the owner and the digest of the first version, which has no checksum.
    let offsets = Vec::from_iter((0..44).chain(76..journal.len()).step_by(7));
    for &offset in &offsets {
        let mut contents = journal.clone();
        contents[offset] ^= 1;
        fs::write(
            fixture
                .directory
                .join(format!("damaged/{offset}.csv.journal")),
            contents,
        )
        .unwrap();
        let path = fixture
            .directory
            .join(format!("damaged/cut-{offset}.csv.journal"));
        fs::write(path, &journal[..offset.max(1)]).unwrap();
    }
    let output = fixture.run_command("migrate damaged");
    output.assert_result(1, "");
    assert_eq!(
        output.stderr.matches("it is damaged").count(),
        2 * offsets.len()
    );
}

/// A copy of the directory has the same journal, whatever its file times are.
#[test]
fn withholds_the_rows_of_an_unfinished_file_whose_copy_was_paid() {
    let fixture = Fixture::start("0.3.0-payment-files");
    let text = "payer,payee,amount_minor_units\n0,704,7999\n0,704,8000\n";
    fs::write(fixture.directory.join("copy.csv"), text).unwrap();
    fixture
        .pay_file("copy.csv --run-id copy")
        .assert_result(0, "");
    for _ in 0..2 {
        let report = fixture.run_command("migrate . --json").parse_json(8);
        assert_eq!(report["./interrupted.csv.journal"]["rows"]["withheld"], 2);
    }
    fixture.finish_interrupted_files(8000);
    fixture.remove_files(".remaining.csv");
    let report = fixture.get_json("migrate . --allow-duplicate");
    assert_eq!(report["./interrupted.csv.journal"]["rows"]["remaining"], 2);
}

/// The run had `--ignore-column EndToEndId`, which its journal does not record.
#[test]
fn takes_no_reference_from_a_column_that_the_run_did_not_send() {
    let fixture = Fixture::start("0.3.0");
    fs::remove_file(fixture.directory.join("payments.results.csv")).unwrap();
    fixture.edit_file("payments.csv", |text| text.replace("note", "EndToEndId"));
    fixture.get_json("migrate .");
    assert_eq!(
        read_statuses(&fixture.directory, "payments"),
        "settled settled"
    );
}

#[test]
fn does_not_export_a_row_that_a_pruned_block_can_have_paid() {
    let fixture = Fixture::start("0.4.0-payment-files");
    let height = fixture.get_json("transfer --from 0 --to 0 --amount 0")["height"]
        .as_u64()
        .unwrap();
    let url = fixture.ports.list_endpoints()[0].get_api_url();
    let (runtime, validator_url) = (tokio::runtime::Runtime::new().unwrap(), url.clone());
    let proxy = start_proxy(move |request| {
        serve_pruned_history(validator_url.clone(), request, Height(height))
    });
    let proxy_url = runtime.block_on(proxy);
    fixture.edit_file("client.toml", |text| text.replace(&url, &proxy_url));
    fixture.remove_state();
    fixture
        .run_command("migrate .")
        .assert_result(1, "--accept-pruned-history");
    let report = fixture.run_command(&format!(
        "migrate . --accept-pruned-history {height} --json"
    ));
    assert_eq!(
        report.parse_json(4)["./interrupted.csv.journal"]["rows"],
        json!({ "unknown": 4000 })
    );
    assert!(!fixture.directory.join("interrupted.remaining.csv").exists());

    fixture.edit_file("client.toml", |text| text.replace(&proxy_url, &url));
    fixture.get_json("migrate .");
    fixture.finish_interrupted_files(4000);
}
