//! Journals of releases 0.1.0 and 0.2.0, whose batches can be in any state.

use saltmarsh_client::parse_reference;

use super::*;
use crate::outbox::reversals::{DATA_DIRECTORY, copy_directory};
use crate::support::{STATE_DIRECTORY, wait_until};

const DAY_MS: u64 = 86_400_000;

#[tokio::test]
async fn pays_no_ignored_reference_again_after_an_equal_payment() {
    let uuids = [1, 2, 3].map(|number| format!("8a562c67-ca16-48ba-b074-65581be6f00{number}"));
    for (name, values, expected_code) in [
        (
            "Payment Order UETR",
            uuids.each_ref().map(String::as_str),
            8,
        ),
        ("EndToEndId", ["E2E-0001", "E2E-0002", "E2E-0003"], 8),
        ("Invoice", ["0017", "0018", "0019"], 1),
    ] {
        let network = start_after_old_run(1, name, &values[..2]).await;
        let directory = network.directory.path();
        network.get_json("migrate .");
        fs::write(
            network.get_path("mapping.toml"),
            format!("columns.{name:?} = 'reference'"),
        )
        .unwrap();
        write_rows(&network, "next", name, &[(0, values[2])]);
        write_rows(&network, "copy", name, &[(0, values[0])]);
        let options = "--mapping mapping.toml --allow-duplicate";
        pay_file(directory, &format!("next.csv --run-id next {options}")).assert_result(0, "");
        for _ in 0..2 {
            pay_file(directory, &format!("copy.csv --run-id copy {options}"))
                .assert_result(expected_code, "");
            // A repeated migration restores the imports.
            fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
            network.get_json("migrate .");
        }
        assert_eq!(list_paid_amounts(directory, 700), [1, 1, 2], "{name}");
    }
}

#[tokio::test]
async fn exports_an_unsent_row_with_the_reference_that_was_ignored() {
    let network = start_after_old_run(1, "EndToEndId", &["A", "B", "C"]).await;
    let directory = network.directory.path();
    network.get_json("migrate .");
    assert_eq!(read_statuses(directory, "old"), "settled settled remaining");
    pay_file(directory, "old.remaining.csv --run-id rest").assert_result(0, "");
    pay_file(directory, "old.csv --run-id all --skip-duplicates").assert_result(9, "");
    assert_eq!(list_paid_amounts(directory, 700), [1, 2, 3]);
}

#[tokio::test]
async fn waits_for_a_batch_that_can_still_execute() {
    let mut network = Network::generate(1, |spec| spec.parameters.batch_ttl_ms = 6000);
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "note", &["a", "b"]);
    network.get_json("migrate .");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "remaining remaining"
    );
    assert!(
        load_participant(&network, 0)
            .client()
            .submit_batch(&batch)
            .await
            .is_err()
    );
    pay_file(network.directory.path(), "old.remaining.csv --run-id rest").assert_result(0, "");
    assert_eq!(list_paid_amounts(network.directory.path(), 700), [1, 2]);
}

#[test]
fn a_batch_with_a_future_time_blocks_its_rows_and_their_references() {
    let network = Network::start(1);
    let directory = network.directory.path();
    let batch_id = BatchId::new(generate_batch_id().timestamp_ms() + DAY_MS, [1; 10]);
    write_old_run(&network, batch_id, "EndToEndId", &["A", "B", "C"]);
    for _ in 0..2 {
        network
            .run_command("migrate .")
            .assert_result(4, "unknown rows");
        assert_eq!(read_statuses(directory, "old"), "unknown unknown remaining");
    }
    pay_file(directory, "old.csv --run-id all").assert_result(1, "is not migrated");
    write_rows(&network, "copy", "EndToEndId", &[(0, "A")]);
    pay_file(directory, "copy.csv --run-id copy --allow-duplicate").assert_result(1, "future time");
    pay_file(directory, "old.remaining.csv --run-id rest").assert_result(0, "");
    assert_eq!(list_paid_amounts(directory, 700), [3]);
}

#[tokio::test]
async fn does_not_export_the_rows_of_a_batch_whose_blocks_are_pruned() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "note", &["a", "b"]);
    load_participant(&network, 0)
        .client()
        .submit_batch(&batch)
        .await
        .unwrap();
    wait_until(|| {
        let output = network.run_command(&format!("batch {} --json", batch.key().id));
        (output.stdout + &output.stderr).contains("history_pruned")
    });
    network
        .run_command("migrate .")
        .assert_result(4, "unknown rows");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "unknown unknown"
    );
}

#[tokio::test]
async fn reports_no_row_as_settled_after_its_block_is_reversed() {
    let mut network = Network::start(1);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let batch = write_old_run(&network, generate_batch_id(), "note", &["a", "b"]);
    let execution = load_participant(&network, 0)
        .client()
        .submit_batch(&batch)
        .await
        .unwrap();
    let journal = fs::read(network.get_path("old.csv.journal")).unwrap();
    let record = json!({ "final": { "batch_index": 0, "batch_id": batch.key().id, "execution": execution } });
    let records = format!("{}{record}\n", std::str::from_utf8(&journal[88..]).unwrap());
    write_journal(&network, batch.transfers(), &records);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    network
        .run_command("migrate .")
        .assert_result(4, "unknown rows");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "unknown unknown"
    );
}

#[test]
fn marks_a_journal_without_records_and_skips_that_of_another_participant() {
    let network = Network::start(1);
    let directory = network.directory.path();
    write_rows(&network, "old", "note", &[(0, "a")]);
    write_journal(&network, &[build_transfer(0, 700, 1)], "");
    fs::write(network.get_path("empty.csv.journal"), "").unwrap();
    network
        .run_command("migrate . --config participants/1.toml")
        .assert_result(0, "another participant");
    pay_file(directory, "old.csv --run-id old").assert_result(1, "is not migrated");
    network
        .run_command("migrate .")
        .assert_result(0, "records no batch");
    pay_file(directory, "old.csv --run-id old").assert_result(0, "");
    assert_eq!(list_paid_amounts(directory, 700), [1]);
}

/// Release 0.3.0 combined the reference of a retry with the payee, and so paid it under another one.
#[test]
fn refuses_the_copy_of_a_retry_that_was_paid_under_a_derived_reference() {
    let network = Network::start(1);
    let directory = network.directory.path();
    let reference = parse_reference("INV-1\u{1f}700");
    let send_payment = |reference| {
        network.run_command(&format!(
            "transfer --from 0 --to 700 --amount 100001 --reference {reference}"
        ))
    };
    send_payment(reference).assert_result(3, "insufficient_funds");
    network.get_json("transfer --from 1 --to 0 --amount 1");
    send_payment(parse_reference(&format!("{reference}\u{1f}700"))).assert_result(0, "");
    let text = format!("payer,payee,amount_minor_units,reference\n0,700,100001,{reference}\n");
    fs::write(network.get_path("retry.csv"), text).unwrap();
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    let output = pay_file(
        directory,
        "retry.csv --run-id retry --duplicate-window-hours 0",
    );
    output.assert_result(1, "payments from before the upgrade");
}

/// Release 0.4.0 took such an export for a retry, and advised removing `references_per_payee`.
#[test]
fn recognizes_a_paid_row_of_an_export_that_begins_with_the_columns_of_results() {
    let (network, uuid) = (Network::start(1), "8a562c67-ca16-48ba-b074-65581be6f001");
    let reference = parse_reference(&format!("{uuid}\u{1f}700"));
    network.get_json(&format!(
        "transfer --from 0 --to 700 --amount 1 --reference {reference}"
    ));
    let text = format!(
        "line,status,reason,payer,payee,amount_minor_units,reference\n1,open,due,0,700,1,{uuid}\n"
    );
    fs::write(network.get_path("export.csv"), text).unwrap();
    let mapping = "references_per_payee = true\n[columns]\nline = 'ignore'\nstatus = 'ignore'\nreason = 'ignore'\n";
    fs::write(network.get_path("mapping.toml"), mapping).unwrap();
    let arguments = "export.csv --mapping mapping.toml --run-id export --json";
    let report = pay_file(network.directory.path(), arguments).parse_json(8);
    assert_eq!(report["rows"]["duplicate_count"], 1);
}

#[tokio::test]
async fn loses_no_row_whose_ignored_reference_recurs() {
    let network = start_after_old_run(1, "EndToEndId", &["Total", "=B", "Total", "=B"]).await;
    let directory = network.directory.path();
    network.get_json("migrate .");
    pay_file(directory, "old.remaining.csv --run-id rest").assert_result(0, "");
    assert_eq!(list_paid_amounts(directory, 700), [1, 2, 3, 4]);
}

#[tokio::test]
async fn fails_if_another_payment_has_the_reference_of_an_unsent_row() {
    let network = start_after_old_run(1, "EndToEndId", &["A", "B", "C"]).await;
    network.get_json("transfer --from 2 --to 700 --amount 3 --reference C");
    network
        .run_command("migrate .")
        .assert_result(8, "duplicates or conflicts");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "settled settled duplicate"
    );
}

/// The next period's file has the name, the accounts and the amounts of the old one.
#[tokio::test]
async fn imports_no_reference_from_a_later_file_or_its_results() {
    let network = start_after_old_run(1, "EndToEndId", &["A", "B"]).await;
    let directory = network.directory.path();
    fs::remove_file(network.get_path("old.results.csv")).unwrap();
    for (run_id, references) in [("february", ["C", "D"]), ("march", ["E", "F"])] {
        write_rows(
            &network,
            "old",
            "EndToEndId",
            &Vec::from_iter(references.into_iter().enumerate()),
        );
        for expected_code in [0, 9] {
            network.get_json("migrate .");
            pay_file(
                directory,
                &format!("old.csv --run-id {run_id} --allow-duplicate"),
            )
            .assert_result(expected_code, "");
        }
    }
    assert_eq!(list_paid_amounts(directory, 700), [1, 1, 1, 2, 2, 2]);
}

/// Release 0.1.0 paid a reference as often as files listed it.
#[tokio::test]
async fn reports_a_row_as_settled_that_was_paid_under_a_used_reference() {
    let network = Network::start(1);
    let (participant, reference) = (load_participant(&network, 0), parse_reference("A"));
    let transfers = [1, 2].map(|amount| Transfer {
        reference: Some(reference),
        ..build_transfer(0, 700, amount)
    });
    let mut records = String::new();
    for count in [1, 2] {
        let batch = participant.sign_transfers(generate_batch_id(), &transfers[..count]);
        let batch = batch.unwrap();
        participant.client().submit_batch(&batch).await.unwrap();
        records = format_signed_record(&batch);
    }
    write_journal(&network, &transfers, &records);
    let results = format!(
        "{RESULTS_HEADER}\n2,unknown,,0,700,1,{reference},,,,\n3,unknown,,0,700,2,{reference},,,,\n"
    );
    fs::write(network.get_path("old.results.csv"), results).unwrap();
    network.get_json("migrate .");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "settled settled"
    );
}

/// An unsent row has the `EndToEndId` of a paid row in a journal whose name is sorted later.
#[tokio::test]
async fn finds_a_used_reference_in_a_journal_that_is_migrated_later() {
    let network = Network::start(1);
    let batch = write_old_run(&network, generate_batch_id(), "EndToEndId", &["C", "D"]);
    let participant = load_participant(&network, 0);
    participant.client().submit_batch(&batch).await.unwrap();
    for extension in ["csv.journal", "results.csv"] {
        let paths = ["old", "paid"].map(|name| network.get_path(&format!("{name}.{extension}")));
        fs::rename(&paths[0], &paths[1]).unwrap();
    }
    let batch = write_old_run(
        &network,
        generate_batch_id(),
        "EndToEndId",
        &["X", "Y", "C"],
    );
    participant.client().submit_batch(&batch).await.unwrap();
    network.run_command("migrate .").assert_result(8, "");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "settled settled conflict"
    );
}

#[test]
fn reads_the_rows_of_lost_results_with_a_mapping_and_reports_its_errors() {
    let network = Network::start(1);
    let batch_id = BatchId::new(generate_batch_id().timestamp_ms() + DAY_MS, [1; 10]);
    write_old_run(&network, batch_id, "Invoice", &["A", "B", "C"]);
    fs::remove_file(network.get_path("old.results.csv")).unwrap();
    let output = network.run_command("migrate . --mapping mapping.toml");
    output.assert_result(1, "mapping.toml");
    fs::write(
        network.get_path("mapping.toml"),
        "columns.Invoice = 'reference'",
    )
    .unwrap();
    let output = network.run_command("migrate . --mapping mapping.toml");
    output.assert_result(4, "unknown rows");
    assert_eq!(
        read_statuses(network.directory.path(), "old"),
        "unknown unknown remaining"
    );
}
