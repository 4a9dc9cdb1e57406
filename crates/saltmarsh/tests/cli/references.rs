//! A participant's commands pay a reference once, whichever file or command names it.

use std::fs;
use std::ops::Range;
use std::process::Stdio;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::payment_files::assert_paid_amount;
use crate::support::{Network, Output, STATE_DIRECTORY, build_command, wait_until};

const HEADER: &str = "payer,payee,amount,UETR\n";

fn format_reference(number: usize) -> String {
    format!("8a562c67-ca16-48ba-b074-{number:012}")
}

/// Each row pays one minor unit to account 700.
fn build_rows(numbers: Range<usize>) -> Vec<String> {
    let format_row = |number| format!("{},700,0.01,{}\n", number % 250, format_reference(number));
    numbers.map(format_row).collect()
}

/// Returns the command that pays the file, with its path as the run ID.
fn write_rows(network: &Network, relative_path: &str, rows: &[String]) -> String {
    let path = network.get_path(relative_path);
    fs::create_dir_all(path.with_file_name("")).unwrap();
    fs::write(path, format!("{HEADER}{}", rows.concat())).unwrap();
    format_command(relative_path)
}

fn format_command(path: &str) -> String {
    format!("transfer --file {path} --run-id {path} --no-control-total")
}

#[test]
fn pays_a_reference_once_from_sorted_extended_and_copied_files_and_single_transfers() {
    let network = Network::start(1);
    let single = format!(
        "transfer --from 1 --to 700 --amount 1 --reference {}",
        format_reference(1)
    );
    let first = network.get_json(&single);
    let mut rows = build_rows(0..3);
    let command = write_rows(&network, "a/payments.csv", &rows);
    let report = network.get_json(&format!("{command} --skip-duplicates"));
    assert_eq!(report["rows"]["duplicate_count"], 1);
    let results = fs::read_to_string(network.get_path("a/payments.results.csv")).unwrap();
    let batch_id = first["batch_id"].as_str().unwrap();
    let expected = format!("3,duplicate,,1,700,1,{},{batch_id},0,", format_reference(1));
    assert!(results.contains(&expected), "{results}");

    rows.reverse();
    rows.extend(build_rows(3..4));
    for (path, expected) in [
        ("a/extended.csv", 3),
        ("a/copy.csv", 4),
        ("b/payments.csv", 4),
    ] {
        let command =
            write_rows(&network, path, &rows) + " --skip-duplicates --accept-already-paid";
        assert_eq!(
            network.get_json(&format!("{command} --check"))["previously_paid_count"],
            expected
        );
        let counts = &network.get_json(&command)["rows"];
        assert_eq!(
            [&counts["settled_count"], &counts["duplicate_count"]],
            [4 - expected, expected]
        );
    }
    assert_eq!(network.get_json(&single)["batch_id"], first["batch_id"]);
    let reference = format_reference(2);
    network.get_json(&format!(
        "transfer --from 2 --to 700 --amount 1 --reference {reference} --proof proof.bin"
    ));
    let proof = network.get_json("verify proof.bin --genesis genesis.json");
    assert_eq!(proof["receipts"][0]["transfer"]["reference"], reference);

    network
        .run_command(&single.replace("--amount 1", "--amount 2"))
        .assert_result(1, "already paid 1 minor units");
    let changed = [build_rows(9..10).concat(), rows[0].replace("700", "701")];
    network
        .run_command(&write_rows(&network, "changed.csv", &changed))
        .assert_result(8, "1 rows are conflicts");
    let mixed = [rows[0].clone(), "0,700,0.01,\n".into()];
    let command = write_rows(&network, "mixed.csv", &mixed) + " --skip-duplicates";
    network
        .run_command(&command)
        .assert_result(1, "line 3: batch");
    assert_paid_amount(&network, 4);
    network.get_json(&format!("{command} --allow-duplicate"));

    let issue =
        format!("issue --account 700 --amount 10 --reference {reference} --config authority.toml");
    for is_repeated in [false, true] {
        assert_eq!(network.get_json(&issue)["already_paid"], is_repeated);
    }
    assert_paid_amount(&network, 15);
}

#[test]
fn does_not_pay_again_if_a_retry_with_a_batch_id_adds_a_reference() {
    const BATCH_TTL_MS: u64 = 15_000;
    let mut network = Network::generate(1, |spec| spec.parameters.batch_ttl_ms = BATCH_TTL_MS);
    network.start_validators();
    let command = "transfer --from 0 --to 700 --amount 1";
    let [used_id, new_id] = [(); 2].map(|()| saltmarsh_client::generate_batch_id());
    network.get_json(&format!("{command} --batch-id {used_id}"));
    network
        .run_command(&format!("{command} --batch-id {used_id} --reference A"))
        .assert_result(1, "executed without reference");
    for expected in [false, true] {
        let report = network.get_json(&format!("{command} --batch-id {new_id} --reference A"));
        assert_eq!(report["already_paid"], expected);
        // Until then, a validator that holds the earlier attempt can still have it executed.
        assert!(report["timestamp_ms"].as_u64().unwrap() > new_id.timestamp_ms() + BATCH_TTL_MS);
    }
    assert_paid_amount(&network, 2);
}

#[tokio::test]
async fn does_not_report_a_superseded_batch_as_a_rejected_payment() {
    use saltmarsh_types::{BatchContent, Guard, Transfer};
    let network = Network::start(1);
    network.get_json("transfer --from 0 --to 700 --amount 1 --reference A");
    let participant = crate::sdk::load_participant(&network, 0);
    let content = BatchContent::GuardedTransfers {
        guard: Guard::default(),
        transfers: vec![Transfer {
            reference: Some(saltmarsh_client::parse_reference("A")),
            ..saltmarsh_types::testing::build_transfer(0, 700, 1)
        }],
    };
    let batch_id = saltmarsh_client::generate_batch_id();
    let batch = participant.sign_batch(batch_id, &content).unwrap();
    participant.client().submit_batch(&batch).await.unwrap();
    network
        .run_command(&format!("batch {batch_id} --wait"))
        .assert_result(4, "another batch may have paid its reference");
}

#[test]
fn waits_for_an_earlier_attempt_that_an_unreachable_validator_can_have() {
    let mut network = Network::start(4);
    network.cluster.kill_validator(3);
    let command = format!(
        "transfer --from 0 --to 700 --amount 1 --batch-id {}",
        saltmarsh_client::generate_batch_id()
    );
    std::thread::scope(|scope| {
        let retry = scope.spawn(|| network.run_command(&format!("{command} --reference A")));
        std::thread::sleep(Duration::from_secs(2));
        network.get_json(&command);
        retry
            .join()
            .unwrap()
            .assert_result(1, "executed without reference");
    });
    assert_paid_amount(&network, 1);
}

#[test]
fn a_rejected_reference_can_be_paid_later() {
    let network = Network::start(1);
    let rows = [format!("0,700,1500.00,{}\n", format_reference(0))];
    network
        .run_command(&write_rows(&network, "first.csv", &rows))
        .assert_result(3, "");
    network.get_json("transfer --from 1 --to 0 --amount 50000");
    network
        .run_command(&format_command("first.csv"))
        .assert_result(3, "");
    network.get_json(&write_rows(&network, "retry.csv", &rows));
    assert_paid_amount(&network, 150_000);
}

#[test]
fn pays_a_text_reference_once_from_a_sorted_copy_without_the_record() {
    let network = Network::start(1);
    let mut rows = ["0,700,0.01,E2E-0001\n", "1,700,0.02,E2E-0002\n"];
    for (directory, expected) in [("a", 0), ("b", 2)] {
        fs::create_dir(network.get_path(directory)).unwrap();
        let path = format!("{directory}/payments.csv");
        fs::write(
            network.get_path(&path),
            format!("payer,payee,amount,EndToEndId\n{}", rows.concat()),
        )
        .unwrap();
        let command = format_command(&path) + " --skip-duplicates --accept-already-paid";
        assert_eq!(
            network.get_json(&command)["rows"]["duplicate_count"],
            expected
        );
        fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
        rows.reverse();
    }
    assert_paid_amount(&network, 3);
}

/// Writes and pays a file with one payment of one minor unit, which also has `columns`.
fn pay_row(network: &Network, path: &str, columns: &[(&str, &str)], arguments: &str) -> Output {
    let (names, values): (Vec<_>, Vec<_>) = columns.iter().copied().unzip();
    let (names, values) = (names.join(";"), values.join(";"));
    fs::create_dir_all(network.get_path(path).with_file_name("")).unwrap();
    let text = format!("payer;payee;amount;{names}\n0;700;0.01;{values}\n");
    fs::write(network.get_path(path), text).unwrap();
    network.run_command(&format!("{} {arguments}", format_command(path)))
}

#[test]
fn does_not_report_a_text_reference_that_recurs_in_another_directory_as_settled() {
    let network = Network::start(1);
    let pay_month = |path, month, arguments| {
        pay_row(
            &network,
            path,
            &[("EndToEndId", "EMP-1"), ("note", month)],
            arguments,
        )
    };
    pay_month("1/payroll.csv", "January", "").assert_result(0, "");
    pay_month("1/copy.csv", "January", "").assert_result(8, "are duplicates");
    // Neither its own results nor those of a copy confirm the row.
    for path in ["2/payroll.csv", "2/payroll.csv", "2/copy.csv"] {
        let counts = &pay_month(path, "February", "--json").parse_json(8)["rows"];
        assert_eq!(
            [&counts["settled_count"], &counts["duplicate_count"]],
            [0, 1]
        );
    }
    let results = fs::read_to_string(network.get_path("2/payroll.results.csv")).unwrap();
    assert!(results.contains("\n2;duplicate;"), "{results}");
    assert_paid_amount(&network, 1);

    fs::write(
        network.get_path("mapping.toml"),
        "columns.note = 'reference_part'",
    )
    .unwrap();
    // January's run is within the duplicate window, and has the same accounts and amount.
    pay_month(
        "2/payroll.csv",
        "February",
        "--mapping mapping.toml --allow-duplicate",
    )
    .assert_result(0, "");
    assert_paid_amount(&network, 2);
}

#[test]
fn does_not_pay_a_file_again_after_a_spreadsheet_or_a_mapping_changes_its_references() {
    let (network, uuid) = (Network::start(1), format_reference(1));
    let pay_reference = |reference, arguments| {
        let columns = [
            ("EndToEndId", reference),
            ("note", uuid.as_str()),
            ("Value Date", "2020-01-01"),
        ];
        pay_row(&network, "payments.csv", &columns, arguments)
    };
    let (original, rounded) = ("123456789012345678", "123456789012345000");
    pay_reference(original, "").assert_result(0, "");
    pay_reference(rounded, "").assert_result(1, "registered with other payments");
    for mapping in [
        "references_per_payee = true",
        "columns = { EndToEndId = 'ignore', note = 'reference' }",
    ] {
        fs::write(network.get_path("mapping.toml"), mapping).unwrap();
        pay_reference(original, "--mapping mapping.toml")
            .assert_result(1, "registered with other payments");
    }
    assert_paid_amount(&network, 1);
}

#[test]
fn pays_each_reference_once_through_kills_of_concurrent_runs_of_shuffled_files() {
    const ROW_COUNT: usize = 30_000;
    let mut network = Network::generate(1, |spec| spec.parameters.batch_ttl_ms = 8000);
    network.start_validators();
    let mut random = StdRng::seed_from_u64(1);
    let mut rows = build_rows(0..ROW_COUNT);
    let paths = ["a/payments.csv", "b/payments.csv", "c/payments.csv"];
    let commands = paths.map(|path| {
        rows.shuffle(&mut random);
        write_rows(&network, path, &rows) + " --skip-duplicates --accept-already-paid"
    });
    let spawn_runs = || {
        commands.each_ref().map(|command| {
            let mut command = build_command(network.directory.path(), command);
            command.stdout(Stdio::null()).spawn().unwrap()
        })
    };
    for _ in 0..3 {
        let previous_balance = network.get_balance(700);
        let mut runs = spawn_runs();
        wait_until(|| {
            network.get_balance(700) > previous_balance
                || runs.iter_mut().all(|run| run.try_wait().unwrap().is_some())
        });
        std::thread::sleep(Duration::from_millis(random.random_range(0..100)));
        for mut run in runs {
            run.kill().unwrap();
            run.wait().unwrap();
        }
    }
    for mut run in spawn_runs() {
        assert!(run.wait().unwrap().success());
    }
    assert_paid_amount(&network, ROW_COUNT as u64);
}

#[test]
fn does_not_pay_a_file_again_when_its_ignored_uuids_become_references() {
    let network = Network::start(1);
    let text = format!("payer,payee,amount,Ref\n{}", build_rows(0..2).concat());
    for name in ["payments.csv", "copy.csv"] {
        fs::write(network.get_path(name), &text).unwrap();
    }
    network.get_json(&(format_command("payments.csv") + " --ignore-column Ref"));
    for (name, expected) in [
        ("payments", "registered with other payments"),
        ("copy", "of earlier payments"),
    ] {
        network
            .run_command(&format_command(&format!("{name}.csv")))
            .assert_result(1, expected);
    }
    assert_paid_amount(&network, 2);
}

#[test]
fn does_not_skip_a_second_payroll_with_the_same_employee_uuids() {
    let network = Network::start(1);
    let text = format!(
        "payer,payee,amount,EmployeeUUID\n{}",
        build_rows(0..2).concat()
    );
    for month in ["january", "february"] {
        fs::write(network.get_path(&format!("{month}.csv")), &text).unwrap();
        let command = format_command(&format!("{month}.csv")) + " --allow-duplicate";
        network
            .run_command(&command)
            .assert_result(1, "\"EmployeeUUID\" = \"?\"");
        network.get_json(&format!("{command} --ignore-column EmployeeUUID"));
    }
    assert_paid_amount(&network, 4);
}
