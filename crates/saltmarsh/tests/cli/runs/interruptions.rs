//! Kills and concurrent commands.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::testbed::{Testbed, wait_for_output};
use crate::support::{INITIAL_BALANCE, Network, STATE_DIRECTORY, build_command, wait_until};

#[test]
fn pays_each_row_once_through_repeated_kills_of_concurrent_runs() {
    const ROW_COUNT: usize = 200_000;
    const COMMAND: &str = "transfer --file payments.csv --run-id may --expect-total 2000.00";
    let network = Network::start(4);
    // Validators are ready before the first block, whose time a run needs within its read timeout.
    wait_until(|| network.run_command("balance 700 --min-height 1").exit_code == 0);
    let rows = String::from_iter((0..ROW_COUNT).map(|index| format!("{},700,0.01\n", index % 250)));
    fs::write(
        network.get_path("payments.csv"),
        format!("payer,payee,amount\n{rows}"),
    )
    .unwrap();
    let count_statuses = |status: &str| {
        let results = fs::read_to_string(network.get_path("payments.results.csv")).unwrap();
        results.matches(&format!(",{status},")).count()
    };
    let mut random = StdRng::seed_from_u64(1);
    let mut unresolved_run_count = 0;
    for round in 0..8 {
        let previous_balance = network.get_balance(700);
        let mut runs = [STATE_DIRECTORY, [STATE_DIRECTORY, "other-host"][round % 2]].map(|name| {
            let mut command = build_command(network.directory.path(), COMMAND);
            command.env("SALTMARSH_STATE_DIRECTORY", network.get_path(name));
            command
                .stdout(Stdio::null())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap()
        });
        wait_until(|| {
            network.get_balance(700) > previous_balance
                || runs.iter_mut().all(|run| run.try_wait().unwrap().is_some())
        });
        std::thread::sleep(Duration::from_millis(random.random_range(0..30)));
        runs.iter_mut().for_each(|run| run.kill().unwrap());
        println!(
            "round {round}: {:?}",
            runs.map(|run| run.wait_with_output().unwrap())
        );
        unresolved_run_count += usize::from(count_statuses("unknown") > 0);
        assert_eq!(count_statuses("unsent"), 0);
        // A batch of an earlier round can end the wait before either command has created the directory.
        if round % 3 == 0 && network.get_path(STATE_DIRECTORY).exists() {
            fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
        }
    }
    assert!(unresolved_run_count > 0);
    let report = network.get_json(&format!("{COMMAND} --accept-already-paid"));
    assert_eq!(report["rows"]["settled_count"], ROW_COUNT);
    assert_eq!(count_statuses("settled"), ROW_COUNT);
    let height = &network.get_json("transfer --from 0 --to 0 --amount 0")["height"];
    let account = network.get_json(&format!("balance 700 --min-height {height}"));
    assert_eq!(
        account["balance"],
        (INITIAL_BALANCE + ROW_COUNT as u64).to_string()
    );
}

#[test]
fn pays_one_of_several_copies_that_start_together() {
    const ROUND_COUNT: usize = 5;
    let testbed = Testbed::start();
    for round in 0..ROUND_COUNT {
        let runs = [0, 1, 2, 3, 4, 5, 6, 7].map(|copy| {
            let arguments = format!("host-{}/{copy}.csv run-{round}-{copy}", copy % 3);
            testbed.spawn_rows(&arguments, &format!("{round},700,1,,,"))
        });
        let mut exit_codes = runs.map(|run| wait_for_output(run).exit_code);
        exit_codes.sort_unstable();
        assert_eq!(exit_codes, [0, 1, 1, 1, 1, 1, 1, 1]);
    }
    testbed.assert_paid(700, &[1; ROUND_COUNT]);
}

#[test]
fn pays_once_if_two_hosts_register_at_once() {
    let testbed = Testbed::start();
    let pay_together = |run_ids: [&str; 2], rows: [&str; 2]| {
        let arguments = [
            format!("a/1.csv {}", run_ids[0]),
            format!("b/1.csv {}", run_ids[1]),
        ];
        let mut exit_codes =
            testbed.pay_together([(&arguments[0], rows[0]), (&arguments[1], rows[1])]);
        exit_codes.sort_unstable();
        exit_codes
    };
    assert_eq!(pay_together(["same"; 2], ["0,700,1,,,"; 2]), [0, 0]);
    assert_eq!(
        pay_together(["first", "second"], ["0,700,2,,May,", "0,700,2,,June,"]),
        [0, 1]
    );
    assert_eq!(
        pay_together(["edited"; 2], ["0,700,4,,,", "1,700,4,,,"]),
        [0, 1]
    );
    let rents = ["0,700,8,LEASE-7,,2020-01-28", "0,700,8,LEASE-7,,2020-02-27"];
    // The runs have equal accounts and amounts. Without the option, that rule can refuse the later one first.
    let run_ids = ["january --allow-duplicate", "february --allow-duplicate"];
    assert_eq!(pay_together(run_ids, rents), [0, 8]);
    let rents = [
        "0,700,16,LEASE-8,,2020-03-28",
        "0,700,16,LEASE-8,,2020-04-27",
    ];
    let exit_codes = pay_together(["march", "april"], rents);
    assert!(matches!(exit_codes, [0, 1 | 8]), "{exit_codes:?}");
    testbed.assert_paid(700, &[1, 2, 4, 8, 16]);
}

#[test]
fn makes_one_attempt_if_two_hosts_retry_at_once() {
    let (testbed, row) = (Testbed::start(), "1,700,1,,,");
    testbed.drain_account(1);
    testbed.pay_rows("a/1.csv may", row).assert_result(3, "");
    let files = [
        ("a/1.csv may --retry-rejected", row),
        ("b/1.csv may --retry-rejected", row),
    ];
    assert_eq!(testbed.pay_together(files), [3, 3]);
    assert_eq!(testbed.count_attempts(700), 2);
    testbed.fund_account(1);
    assert_eq!(testbed.pay_together(files), [0, 0]);
    testbed.assert_paid(700, &[1]);
}

#[test]
fn never_reports_a_row_in_flight_as_unsent() {
    let (testbed, rows) = (Testbed::start(), "0,700,1,,,|0,700,2,INV-2,,");
    let batches = testbed.kill_run("a/1.csv may", rows);
    testbed.assert_statuses("a/1.csv", &["unknown"; 2]);
    testbed.proxy.hold_batches(0);
    testbed
        .pay_rows("b/1.csv may --timeout-s 2", rows)
        .assert_result(4, "is unknown; repeat this command");
    testbed.assert_statuses("b/1.csv", &["unknown"; 2]);
    let later_batches = testbed.proxy.take_held_batches();
    testbed.pay_rows("c/1.csv may", rows).assert_result(0, "");
    testbed.release_batches([batches, later_batches].concat());
    testbed.pay_rows("a/1.csv may", rows).assert_result(9, "");
    testbed.assert_statuses("a/1.csv", &["settled"; 2]);
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn finishes_a_run_after_other_runs_took_its_references() {
    let (testbed, rows) = (
        Testbed::start(),
        "0,700,1,INV-1,,|0,700,2,INV-2,,|0,700,4,INV-3,,",
    );
    testbed.kill_run("a/1.csv january", rows);
    (testbed.pay_rows("a/2.csv february", "0,700,1,INV-1,,2020-02-27")).assert_result(0, "");
    testbed.run_command("transfer --from 0 --to 700 --amount 8 --reference INV-2");
    testbed
        .pay_rows("a/1.csv january", rows)
        .assert_result(8, "");
    testbed.assert_statuses("a/1.csv", &["duplicate", "conflict", "settled"]);
    testbed.assert_paid(700, &[1, 4, 8]);
}

#[test]
fn reports_true_statuses_after_the_results_could_not_be_written() {
    let (testbed, row) = (Testbed::start(), "0,700,1,INV-1,,");
    testbed.proxy.hold_batches(1);
    let mut runs = [testbed.spawn_rows("a/1.csv may", row)];
    let batches = testbed.wait_for_batches(&mut runs);
    testbed.run_tool("rm a/1.results.csv");
    testbed.run_tool("mkdir a/1.results.csv");
    testbed.release_batches(batches);
    assert_eq!(runs.map(|run| wait_for_output(run).exit_code), [5]);
    testbed
        .pay_rows("a/1.csv june", "0,700,2,INV-2,,")
        .assert_result(1, "1.results.csv");
    testbed.run_tool("rmdir a/1.results.csv");
    testbed.pay_rows("a/1.csv may", row).assert_result(9, "");
    testbed.assert_statuses("a/1.csv", &["settled"]);
    testbed.assert_paid(700, &[1]);
}
