//! Runs of releases 0.1.0 and 0.2.0 that were interrupted, or that ignored a reference column.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Incoming;
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::outbox::{Outbox, OutboxError, OutboxOptions, Payment, PaymentResult};
use saltmarsh_client::{BatchId, Client, ClientOptions, Participant, generate_batch_id};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Batch, Encode, Height, ProtocolVersion, Transfer};
use serde_json::json;

use crate::earlier_files::write_lines;
use crate::file_sequences::{MONTH, set_modification_time};
use crate::outbox::omission::{forward_request, serve_pruned_history, start_proxies, start_proxy};
use crate::outbox::reversals::{
    DATA_DIRECTORY, add_blocks, copy_directory, start_with_constant_block_time, wait_for_height,
};
use crate::payment_files::assert_paid_amount;
use crate::sdk::load_participant;
use crate::support::{Network, STATE_DIRECTORY, TIMEOUT, wait_until};

const DAY_MS: u64 = 86_400_000;
const COMMAND: &str = "transfer --file old/payments.csv";

/// Row `i` pays `i + 1` minor units from account `i` to account 700.
fn format_file(column_name: &str, rows: &[(usize, &str)]) -> String {
    let format_row =
        |(index, value): &(usize, &str)| format!("{index},700,0.0{},{value}\n", index + 1);
    format!("payer,payee,amount,{column_name}\n") + &rows.iter().map(format_row).collect::<String>()
}

pub fn format_signed_record(batch: &Batch) -> String {
    let encoding: String = batch
        .encoding()
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect();

    json!({ "signed": { "batch_index": 0, "batch_id": batch.key().id, "encoding": encoding } })
        .to_string()
        + "\n"
}

/// Returns an earlier release's journal of `transfers` with one `record`.
pub fn encode_journal(participant: &Participant, transfers: &[Transfer], record: &str) -> Vec<u8> {
    let mut journal = b"SM1:PAYJ".to_vec();
    participant
        .client()
        .genesis()
        .network_id()
        .encode(&mut journal);
    participant.id().encode(&mut journal);
    saltmarsh_crypto::hash_parts(&[
        b"SM1:PAYF",
        &Vec::from_iter(transfers.iter().flat_map(Encode::to_bytes)),
    ])
    .encode(&mut journal);
    (record.len() as u64).encode(&mut journal);
    crc32fast::hash(format!("SM1:PAYJ{record}").as_bytes()).encode(&mut journal);
    journal.extend(record.bytes());
    journal
}

/// Writes the files of a run that signed its first two rows without references and was then killed.
fn write_old_run<const ROW_COUNT: usize>(
    network: &Network,
    batch_id: BatchId,
    column_name: &str,
    values: [&str; ROW_COUNT],
) -> Batch {
    let participant = load_participant(network, 0);
    let transfers: [Transfer; ROW_COUNT] =
        std::array::from_fn(|index| build_transfer(index as u32, 700, index as u64 + 1));
    let batch = participant
        .sign_transfers(batch_id, &transfers[..2])
        .unwrap();
    let journal = encode_journal(&participant, &transfers, &format_signed_record(&batch));
    let rows = Vec::from_iter(values.into_iter().enumerate());
    let mut results = format!(
        "line,status,reason,payer,payee,amount_minor_units,reference,batch_id,index,height,time,{column_name}\n"
    );
    for (index, value) in &rows {
        results += &format!(
            "{},unknown,,{index},700,{},,,,,,{value}\n",
            index + 2,
            index + 1
        );
    }
    fs::create_dir_all(network.get_path("old")).unwrap();
    for (name, contents) in [
        ("csv", format_file(column_name, &rows).into_bytes()),
        ("csv.journal", journal),
        ("results.csv", results.into_bytes()),
    ] {
        fs::write(network.get_path(&format!("old/payments.{name}")), contents).unwrap();
    }
    batch
}

async fn execute_batch(network: &Network, batch: &Batch) {
    load_participant(network, 0)
        .client()
        .submit_batch(batch)
        .await
        .unwrap();
}

#[tokio::test]
async fn pays_a_sorted_copy_once_although_the_old_run_ignored_its_references() {
    let uuids = [
        "8a562c67-ca16-48ba-b074-65581be6f001",
        "8a562c67-ca16-48ba-b074-65581be6f002",
        "8a562c67-ca16-48ba-b074-65581be6f003",
    ];
    for (name, [first, second, third]) in [
        ("Payment Reference", uuids),
        ("Payment Order UETR", uuids),
        ("EndToEndId", ["E2E-0001", "E2E-0002", "E2E-0003"]),
        ("Invoice", ["0017", "0018", "0019"]),
    ] {
        let network = Network::start(1);
        execute_batch(
            &network,
            &write_old_run(&network, generate_batch_id(), name, [first, second]),
        )
        .await;
        network
            .run_command("import-journals old")
            .assert_result(0, "Imported 1 journals");
        fs::write(
            network.get_path("copy.csv"),
            format_file(name, &[(2, third), (1, second), (0, first)]),
        )
        .unwrap();
        fs::write(
            network.get_path("mapping.toml"),
            format!("columns.{name:?} = 'reference'"),
        )
        .unwrap();
        let report = network.get_json("transfer --file copy.csv --mapping mapping.toml");
        assert_eq!(report["rows"]["already_paid_count"], 2, "{name}");
        for _ in 0..2 {
            let report = network.get_json(&format!("{COMMAND} --mapping mapping.toml"));
            assert_eq!(report["previously_final_count"], 2, "{name}");
        }
        assert_paid_amount(&network, 6);
    }
}

#[tokio::test]
async fn imports_a_directory_again_after_the_record_is_damaged() {
    let (network, name) = (Network::start(1), "EndToEndId");
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), name, ["A", "B"]),
    )
    .await;
    network
        .run_command("import-journals old")
        .assert_result(0, "Imported 1 journals");
    let network_id = *load_participant(&network, 0)
        .client()
        .genesis()
        .network_id();
    let record_path = format!("{STATE_DIRECTORY}/{network_id}/participant-0.record.sqlite");
    let record = fs::File::options()
        .write(true)
        .open(network.get_path(&record_path));
    record.unwrap().set_len(0).unwrap();
    fs::write(
        network.get_path("copy.csv"),
        format_file(name, &[(1, "B"), (0, "A")]),
    )
    .unwrap();
    network.get_json("transfer --file copy.csv");
    assert_paid_amount(&network, 3);
}

#[tokio::test]
async fn attaches_no_old_receipt_to_a_row_with_other_details() {
    let uuid = "8a562c67-ca16-48ba-b074-65581be6f001";
    let network = Network::start(1);
    for (name, values, changed_value) in [
        ("Note", ["January", "January"], "February"),
        ("EndToEndId", ["E2E-1", "E2E-2"], "E2E-3"),
        ("Payment Reference", [uuid, ""], &uuid.replace('8', "9")),
    ] {
        execute_batch(
            &network,
            &write_old_run(&network, generate_batch_id(), name, values),
        )
        .await;
        let text = format_file(name, &[(0, changed_value), (1, values[1])]);
        fs::write(network.get_path("old/payments.csv"), text).unwrap();
        network
            .run_command(COMMAND)
            .assert_result(1, "dates, notes or titles changed");
        fs::remove_file(network.get_path("old/payments.results.csv")).unwrap();
        network
            .run_command(COMMAND)
            .assert_result(1, "dates, notes or titles changed");
    }
    network
        .run_command("import-journals old")
        .assert_result(1, "restores the results");
    fs::write(
        network.get_path("old/sorted.csv"),
        format_file("Note", &[(1, ""), (0, "")]),
    )
    .unwrap();
    network
        .run_command("transfer --file old/sorted.csv")
        .assert_result(1, "exactly the same payments");
}

#[tokio::test]
async fn imports_sorted_results_only_after_they_are_restored() {
    let (name, network) = ("Payment Reference", Network::start(1));
    let [first, second] = [
        "8a562c67-ca16-48ba-b074-65581be6f001",
        "8a562c67-ca16-48ba-b074-65581be6f002",
    ];
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), name, [first, second]),
    )
    .await;
    let results_path = network.get_path("old/payments.results.csv");
    let results = fs::read_to_string(&results_path).unwrap();
    let mut lines: Vec<_> = results.split_inclusive('\n').collect();
    lines.swap(1, 2);
    fs::write(&results_path, lines.concat()).unwrap();
    for path in ["copy.csv", "old/copy.csv"] {
        fs::write(
            network.get_path(path),
            format_file(name, &[(1, second), (0, first)]),
        )
        .unwrap();
    }
    network
        .run_command("import-journals old")
        .assert_result(1, "were edited or sorted");
    network
        .run_command("transfer --file old/copy.csv")
        .assert_result(1, "exactly the same payments");
    fs::remove_file(results_path).unwrap();
    network.get_json(COMMAND);
    network
        .run_command("import-journals old")
        .assert_result(0, "Imported");
    network.get_json("transfer --file copy.csv");
    assert_paid_amount(&network, 3);
}

#[test]
fn pays_the_rows_of_an_expired_batch() {
    let network = Network::start(1);
    write_old_run(
        &network,
        BatchId::new(generate_batch_id().timestamp_ms() - DAY_MS, [1; 10]),
        "note",
        ["a", "b"],
    );
    for expected in [0, 2] {
        assert_eq!(
            network.get_json(COMMAND)["previously_final_count"],
            expected
        );
    }
    assert_paid_amount(&network, 3);
}

#[tokio::test]
async fn does_not_pay_the_rows_of_a_batch_whose_blocks_are_pruned() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "EndToEndId", ["A", "B"]);
    execute_batch(&network, &batch).await;
    wait_until(|| {
        let output = network.run_command(&format!("batch {} --json", batch.key().id));
        (output.stdout + &output.stderr).contains("history_pruned")
    });
    fs::write(
        network.get_path("old/copy.csv"),
        format_file("EndToEndId", &[(1, "B"), (2, "C"), (0, "A")]),
    )
    .unwrap();
    for name in ["payments", "copy"] {
        let command =
            format!("transfer --file old/{name}.csv --timeout-s 10 --accept-pruned-history");
        network
            .run_command(&command)
            .assert_result(4, "have pruned");
        let results =
            fs::read_to_string(network.get_path(&format!("old/{name}.results.csv"))).unwrap();
        assert_eq!(results.matches(",unknown,").count(), 2);
    }
    assert_paid_amount(&network, 6);
}

#[test]
fn pays_the_rows_of_a_batch_from_the_future_only_after_a_key_rotation() {
    let network = Network::start(1);
    write_old_run(
        &network,
        BatchId::new(generate_batch_id().timestamp_ms() + DAY_MS, [1; 10]),
        "note",
        ["a", "b"],
    );
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    network
        .run_command("key generate --output participants/new.key")
        .assert_result(0, "Wrote");
    fs::write(
        network.get_path("new.toml"),
        config.replace("0.key", "new.key"),
    )
    .unwrap();
    let command_with_new_key = format!("{COMMAND} --config new.toml");
    for command in [COMMAND, &command_with_new_key] {
        network
            .run_command(command)
            .assert_result(4, "was signed with the future time");
    }
    network.get_json("participant rotate-key --public-key participants/new.key.pub");
    assert_eq!(
        network.get_json(&command_with_new_key)["rows"]["settled_count"],
        2
    );
    assert_eq!(
        network.get_balance(700),
        crate::support::INITIAL_BALANCE + 3
    );
}

#[tokio::test]
async fn does_not_pay_an_imported_reference_again_if_it_was_repeated_undecodable_or_gains_parts() {
    let network = Network::start(1);
    for (values, reference, mapping, expected_code) in [
        (["A-1", "A-2", "A-2"], "A-1", "", 8),
        (["M\u{fffd}LLER", "B-2", "B-3"], "MÜLLER", "", 1),
        (
            ["C-1", "C-2", "C-3"],
            "C-1",
            "references_per_payee = true",
            1,
        ),
    ] {
        execute_batch(
            &network,
            &write_old_run(&network, generate_batch_id(), "EndToEndId", values),
        )
        .await;
        network
            .run_command("import-journals old")
            .assert_result(0, "Imported 1 journals");
        fs::remove_dir_all(network.get_path("old")).unwrap();
        fs::write(network.get_path("mapping.toml"), mapping).unwrap();
        let text =
            format_file("EndToEndId", &[(0, reference)]) + &format!("0,701,0.01,{reference}-NEW\n");
        fs::write(network.get_path(&format!("{reference}.csv")), text).unwrap();
        network
            .run_command(&format!(
                "transfer --file {reference}.csv --mapping mapping.toml"
            ))
            .assert_result(expected_code, " 1 ");
    }
    assert_paid_amount(&network, 9);
}

#[tokio::test]
async fn does_not_pay_an_unfinished_file_again_from_a_sorted_copy_or_a_restored_journal() {
    let network = Network::start(1);
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), "note", [""; 3]),
    )
    .await;
    let journal = fs::read(network.get_path("old/payments.csv.journal")).unwrap();
    let text = format_file("note", &[(2, ""), (1, ""), (0, "")]);
    fs::write(network.get_path("old/sorted.csv"), text).unwrap();
    for _ in 0..2 {
        network
            .run_command("transfer --file old/sorted.csv")
            .assert_result(1, "payments.csv had");
        assert_eq!(network.get_json(COMMAND)["rows"]["settled_count"], 3);
        fs::write(network.get_path("old/payments.csv.journal"), &journal).unwrap();
        fs::remove_file(network.get_path("old/payments.results.csv")).unwrap();
        fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    }
    assert_paid_amount(&network, 6);
}

#[tokio::test]
async fn refuses_rows_that_can_be_old_transfers_on_a_host_without_their_journal() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), "EndToEndId", ["A", "B"]),
    )
    .await;
    let pay_reference = |reference, arguments| {
        let text = format_file("EndToEndId", &[(0, reference)]);
        fs::write(network.get_path(&format!("{reference}.csv")), text).unwrap();
        network.run_command(&format!("transfer --file {reference}.csv {arguments}"))
    };
    pay_reference("A", "").assert_result(1, "Run `saltmarsh import-journals` on this host");
    network
        .run_command("import-journals old")
        .assert_result(0, "");
    pay_reference("A", "--accept-already-paid").assert_result(0, "sent nothing");
    pay_reference("C", "").assert_result(0, "");
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    for (reference, arguments, expected) in
        [("D", "", 1), ("D", "--allow-duplicate", 0), ("E", "", 0)]
    {
        pay_reference(reference, arguments).assert_result(expected, "");
    }
    assert_paid_amount(&network, 6);
}

#[tokio::test]
async fn refuses_a_single_transfer_whose_reference_an_old_run_ignored() {
    let network = Network::start(1);
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), "Payment ID", ["A", "B"]),
    )
    .await;
    network
        .run_command("import-journals old")
        .assert_result(0, "");
    let command = "transfer --from 0 --to 700 --amount 1 --reference";
    network
        .run_command(&format!("{command} A"))
        .assert_result(1, "in one of its columns");
    network.get_json(&format!("{command} C"));
    assert_paid_amount(&network, 4);
}

#[tokio::test]
async fn reports_no_row_as_settled_after_its_block_is_reversed() {
    let mut network = Network::start(1);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), "note", ["a", "b"]),
    )
    .await;
    fs::write(
        network.get_path("new.csv"),
        format_file("note", &[(3, "c")]),
    )
    .unwrap();
    let commands = [COMMAND, "transfer --file new.csv"];
    for command in commands {
        network.get_json(command);
    }
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    for command in commands {
        network.run_command(command).assert_result(1, "reversed");
    }
    fs::remove_file(network.get_path("new.results.csv")).unwrap();
    network.get_json(commands[1]);
    assert_paid_amount(&network, 4);
}

/// Release 0.2.0 continues its journal on the new chain.
#[tokio::test]
async fn reports_no_row_as_settled_whose_reversed_batch_precedes_one_of_the_current_chain() {
    let mut network = Network::start(1);
    let transfers = [build_transfer(0, 700, 1); 1001];
    let execute_rows = async |network: &Network, batch_index: usize| {
        let participant = load_participant(network, 0);
        let rows = transfers.chunks(1000).nth(batch_index).unwrap();
        let batch = participant.sign_transfers(generate_batch_id(), rows);
        let batch = batch.unwrap();
        let execution = participant.client().submit_batch(&batch).await.unwrap();
        let record = json!({ "final": { "batch_index": batch_index, "batch_id": batch.key().id, "execution": execution } });
        let signed = format_signed_record(&batch).replace(
            "\"batch_index\":0",
            &format!("\"batch_index\":{batch_index}"),
        );
        (format!("{signed}{record}\n"), execution.height)
    };
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let (reversed_records, height) = execute_rows(&network, 0).await;
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, height);
    let records = reversed_records + &execute_rows(&network, 1).await.0;
    let rows = "|0,700,0.01".repeat(transfers.len());
    write_lines(
        &network,
        "old/payments.csv",
        &format!("payer,payee,amount{rows}"),
    );
    let journal = encode_journal(&load_participant(&network, 0), &transfers, &records);
    fs::write(network.get_path("old/payments.csv.journal"), journal).unwrap();
    network.run_command(COMMAND).assert_result(1, "reversed");
    assert_paid_amount(&network, 1);
}

#[tokio::test]
async fn reports_no_row_as_already_paid_whose_first_payment_was_reversed() {
    let mut network = Network::start(1);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let first = network.get_json("transfer --from 0 --to 700 --amount 1 --reference A");
    let transfers = [0, 1].map(|index| Transfer {
        reference: Some(saltmarsh_client::parse_reference(["A", "B"][index])),
        ..build_transfer(index as u32, 700, index as u64 + 1)
    });
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let participant = load_participant(&network, 0);
    let batch = participant.sign_transfers(generate_batch_id(), &transfers[1..]);
    let batch = batch.unwrap();
    execute_batch(&network, &batch).await;
    let payment = (&first["batch_id"], 0, &first["height"], 1);
    let record = json!({ "repeated": { "rows": [(0, payment)] } });
    let records = format!("{record}\n{}", format_signed_record(&batch));
    let rows = format_file("EndToEndId", &[(0, "A"), (1, "B")]);
    write_lines(&network, "old/payments.csv", rows.trim());
    let journal = encode_journal(&participant, &transfers, &records);
    fs::write(network.get_path("old/payments.csv.journal"), journal).unwrap();
    network.run_command(COMMAND).assert_result(1, "reversed");
    network.get_json("transfer --from 0 --to 700 --amount 1 --reference A");
    network.get_json(COMMAND);
    assert_paid_amount(&network, 3);
}

#[tokio::test]
async fn compares_a_reference_with_the_old_transfers_of_the_current_chain() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    let pay_amount = |network: &Network, amount: u64, option: &str| {
        network.run_command(&format!(
            "transfer --from 0 --to 700 --amount {amount} {option}"
        ))
    };
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    pay_amount(&network, 1, "").assert_result(0, "");
    add_blocks(&network, 20).await;
    pay_amount(&network, 1, "--reference A").assert_result(1, "without a reference");
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    pay_amount(&network, 2, "").assert_result(0, "");
    pay_amount(&network, 2, "--reference B").assert_result(1, "without a reference");
    pay_amount(&network, 1, "--reference A").assert_result(0, "");
    assert_paid_amount(&network, 3);
}

/// Starts a network on which an old run has ignored the references `A` and `B`.
async fn start_network_with_old_run() -> Network {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "EndToEndId", ["A", "B"]);
    execute_batch(&network, &batch).await;
    network
}

#[tokio::test]
async fn refuses_a_single_transfer_with_an_ignored_reference_on_a_host_without_its_journal() {
    let network = start_network_with_old_run().await;
    let pay_row = |number: u32, reference: &str| {
        let amount = number + 1;
        network.run_command(&format!(
            "transfer --from {number} --to 700 --amount {amount} --reference {reference}"
        ))
    };
    pay_row(0, "A").assert_result(1, "Run `saltmarsh import-journals` on this host");
    fs::write(
        network.get_path("copy.csv"),
        format_file("note", &[(0, "A")]),
    )
    .unwrap();
    network
        .run_command("transfer --file copy.csv")
        .assert_result(1, "import-journals");
    for (reference, expected) in [("C", 1), ("C --allow-duplicate", 0), ("C", 0), ("D", 0)] {
        pay_row(1, reference).assert_result(expected, "");
    }
    network
        .run_command("import-journals old")
        .assert_result(0, "");
    pay_row(0, "A --json").assert_result(0, r#""already_paid": true"#);
    pay_row(0, "E").assert_result(0, "");
    assert_paid_amount(&network, 8);
}

/// Pays `amount` from account 0 to account 700 with a new outbox of the SDK.
async fn send_with_outbox(network: &Network, reference: &str, amount: u64) -> PaymentResult {
    let options = OutboxOptions {
        state_directory: Some(network.get_path(STATE_DIRECTORY)),
        ..OutboxOptions::default()
    };
    let outbox = Outbox::open(load_participant(network, 0), options)
        .await
        .unwrap();
    let payment = Payment::from_transfer(Transfer {
        reference: Some(saltmarsh_client::parse_reference(reference)),
        ..build_transfer(0, 700, amount)
    });
    let result = outbox.send_payment(payment.unwrap()).await;
    outbox.close().await.unwrap();
    result
}

#[tokio::test]
async fn an_outbox_refuses_a_reference_that_an_imported_row_has_in_any_column() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "Payment ID", ["A", "B"]);
    execute_batch(&network, &batch).await;
    network
        .run_command("import-journals old")
        .assert_result(0, "");
    let result = send_with_outbox(&network, "A", 1).await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains(&batch.key().id.to_string()), "{message}");
    for (reference, amount) in [("C", 1), ("A", 10)] {
        let result = send_with_outbox(&network, reference, amount).await;
        assert!(!result.unwrap().is_repeated);
    }
    assert_paid_amount(&network, 14);
}

/// An outbox submits payment `A` to a proxy that holds the batch, and is closed. An import then adds
/// the alias. Returns the options of that outbox, and a future that delivers the batch.
async fn hold_payment_with_alias(network: &Network) -> (OutboxOptions, impl Future<Output = ()>) {
    let client = load_participant(network, 0).client().clone();
    let old_id = client.generate_batch_id().await.unwrap();
    let old_batch = write_old_run(network, old_id, "Payment ID", ["A", "B"]);
    execute_batch(network, &old_batch).await;
    let genesis = client.genesis().clone();
    let validator_url = genesis.validator_set().members()[0].api_url.clone();
    let (request_sender, mut held_requests) = tokio::sync::mpsc::unbounded_channel();
    let url = validator_url.clone();
    let hold_submission = move |request: Request<Incoming>| {
        let (url, request_sender) = (url.clone(), request_sender.clone());
        async move {
            if request.uri().path() != saltmarsh_api::paths::BATCHES {
                return forward_request(url, request, false).await;
            }
            let (head, body) = request.into_parts();
            let body = Full::new(body.collect().await?.to_bytes());
            let _ = request_sender.send(Request::from_parts(head, body));
            std::future::pending().await
        }
    };
    let config_path = network.get_path("client.toml");
    let config = ClientFile::read(&config_path).unwrap();
    let mut client_options = ClientOptions::from_file(&config).unwrap();
    client_options.endpoints[0].url = Some(start_proxy(hold_submission).await);
    let client = Client::new(genesis, client_options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let options = OutboxOptions {
        state_directory: Some(network.get_path(STATE_DIRECTORY)),
        ..OutboxOptions::default()
    };
    let outbox = Outbox::open(participant, options.clone()).await.unwrap();
    let payment = Payment::from_transfer(Transfer {
        reference: Some(saltmarsh_client::parse_reference("A")),
        ..build_transfer(0, 700, 1)
    });
    outbox.enqueue_payments(&[payment.unwrap()]).await.unwrap();
    let request = tokio::time::timeout(TIMEOUT, held_requests.recv()).await;
    outbox.close().await.unwrap();
    drop(outbox);
    network
        .run_command("import-journals old")
        .assert_result(0, "");
    let deliver_batch = async move {
        let response = forward_request(validator_url, request.unwrap().unwrap(), false).await;
        assert!(response.unwrap().status().is_success());
    };
    (options, deliver_batch)
}

/// Returns the result of the payment of [`hold_payment_with_alias`] in a new outbox.
async fn resume_payment_with_alias(network: &Network, should_deliver_batch: bool) -> PaymentResult {
    let (options, deliver_batch) = hold_payment_with_alias(network).await;
    let outbox = Outbox::open(load_participant(network, 0), options)
        .await
        .unwrap();
    let (_, result) = outbox.take_resumed_payments().remove(0);
    if should_deliver_batch {
        // The outbox makes its first attempt during these blocks.
        add_blocks(network, 10).await;
        deliver_batch.await;
    }
    tokio::time::timeout(TIMEOUT, result).await.unwrap()
}

/// Resumes a payment with an alias while block time is constant, and checks that it is reported as
/// pending and that its batch still pays it. Returns the result of a new payment during that wait.
#[allow(dead_code)]
pub async fn pay_during_alias_wait_at_constant_block_time() -> PaymentResult {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    start_with_constant_block_time(&mut network);
    let (options, deliver_batch) = hold_payment_with_alias(&network).await;
    let config_path = network.get_path("client.toml");
    let client_options = ClientOptions {
        submit_timeout: Duration::from_secs(2),
        ..ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap()
    };
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let client = Client::new(genesis, client_options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let outbox = Outbox::open(participant, options).await.unwrap();
    let (payment, result) = outbox.take_resumed_payments().remove(0);
    let result = tokio::time::timeout(TIMEOUT, result).await.unwrap();
    assert!(
        matches!(&result, Err(OutboxError::Pending(cause)) if cause.to_string().contains("block time is constant")),
        "{result:?}"
    );
    let new_payment = Payment {
        reference: saltmarsh_client::parse_reference("C"),
        amount: 0,
        ..payment
    };
    let new_result = tokio::time::timeout(TIMEOUT, outbox.send_payment(new_payment)).await;
    deliver_batch.await;
    let repeat_call = async {
        loop {
            match outbox.send_payment(payment).await {
                Err(OutboxError::Pending(_)) => {}
                result => return result.unwrap(),
            }
        }
    };
    let paid = tokio::time::timeout(TIMEOUT, repeat_call).await.unwrap();
    assert!(paid.receipt.outcome.is_settled());
    assert_paid_amount(&network, 4);
    new_result.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alias_does_not_refuse_a_resumed_payment_whose_batch_is_pending() {
    let mut network = Network::generate(1, |spec| {
        spec.protocol_version = ProtocolVersion::V2;
        // A batch without a guard expires with its period, so that must outlast the test.
        let now_ms = generate_batch_id().timestamp_ms();
        let skew_ms = spec.parameters.max_clock_skew_ms;
        let is_period_early = |ttl_ms: &u64| now_ms % (ttl_ms + skew_ms + 1) < 60_000;
        spec.parameters.batch_ttl_ms = (600_000..).find(is_period_early).unwrap();
    });
    network.start_validators();
    let result = resume_payment_with_alias(&network, true).await;
    assert!(result.unwrap().receipt.outcome.is_settled());
    assert_paid_amount(&network, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alias_refuses_a_resumed_payment_after_its_batch_has_expired() {
    let mut network = Network::generate(1, |spec| {
        spec.protocol_version = ProtocolVersion::V2;
        spec.parameters.batch_ttl_ms = 6000;
        spec.parameters.max_clock_skew_ms = 1000;
    });
    network.start_validators();
    let result = resume_payment_with_alias(&network, false).await;
    assert!(
        matches!(result, Err(OutboxError::ImportedAlias { .. })),
        "{result:?}"
    );
    assert_paid_amount(&network, 3);
}

/// The outbox has the same files and responses as in the next test, but the old transfer had no reference.
#[tokio::test]
async fn an_outbox_pays_a_new_reference_that_equals_an_old_transfer_without_one() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    let transfers = [build_transfer(0, 700, 1), build_transfer(1, 700, 2)];
    let batch = load_participant(&network, 0).sign_transfers(generate_batch_id(), &transfers);
    execute_batch(&network, &batch.unwrap()).await;
    let result = send_with_outbox(&network, "A", 1).await;
    assert!(!result.unwrap().is_repeated);
    assert_paid_amount(&network, 4);
}

/// The chain is the same whichever reference the old run ignored, and a new one must be paid.
#[tokio::test]
#[should_panic(expected = "the ignored reference was paid again")]
async fn an_outbox_does_not_pay_an_ignored_reference_on_a_host_without_its_journal() {
    let network = start_network_with_old_run().await;
    let result = send_with_outbox(&network, "A", 1).await;
    assert!(
        !result.is_ok_and(|paid| !paid.is_repeated),
        "the ignored reference was paid again"
    );
}

#[tokio::test]
async fn does_not_settle_a_row_under_a_title_that_an_old_run_did_not_store() {
    let (network, uuid) = (Network::start(1), "8a562c67-ca16-48ba-b074-65581be6f001");
    execute_batch(
        &network,
        &write_old_run(&network, generate_batch_id(), "UETR", [uuid, ""]),
    )
    .await;
    fs::write(
        network.get_path("mapping.toml"),
        "titles.'Payroll *' = 'ignore'",
    )
    .unwrap();
    let text = format!("Payroll February\n{}", format_file("UETR", &[(0, uuid)]));
    fs::write(network.get_path("old/february.csv"), text).unwrap();
    network
        .run_command("transfer --file old/february.csv --mapping mapping.toml")
        .assert_result(8, "1 unconfirmed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_claim_of_pruning_hides_no_old_transfer_from_a_client_with_two_endpoints() {
    let mut network = Network::generate(4, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "EndToEndId", ["A", "B"]);
    execute_batch(&network, &batch).await;
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let text = fs::read_to_string(network.get_path("client.toml")).unwrap();
    let mut sections = text.split("[[endpoint]]");
    let mut config = sections.next().unwrap().to_owned();
    for (index, section) in sections.take(2).enumerate() {
        let url = genesis.validator_set().members()[index].api_url.clone();
        let scan_count = Arc::new(AtomicUsize::new(0));
        let proxy_url = start_proxy(move |request: Request<Incoming>| {
            let (url, scan_count, uri) =
                (url.clone(), scan_count.clone(), request.uri().to_string());
            async move {
                // Only the outbox's scan includes rejected transfers.
                let is_scan = uri.contains("/feed") && !uri.contains("include_rejected");
                if index > 0 {
                    tokio::time::sleep(Duration::from_millis(60)).await;
                } else if is_scan && scan_count.fetch_add(1, Ordering::SeqCst) == 0 {
                    return serve_pruned_history(url, request, Height(u64::MAX)).await;
                }
                forward_request(url, request, index == 0 && is_scan).await
            }
        });
        config += &format!("[[endpoint]]{section}url = {:?}\n", proxy_url.await);
    }
    fs::write(network.get_path("proxy.toml"), config).unwrap();
    let text = format_file("EndToEndId", &[(0, "A")]);
    fs::write(network.get_path("copy.csv"), text).unwrap();
    network
        .run_command("transfer --file copy.csv --config proxy.toml")
        .assert_result(1, "Run `saltmarsh import-journals` on this host");
    assert_paid_amount(&network, 3);
}

/// Pays the references `A` and `B` as release 0.2.0 did, and writes `copy.csv`, which has `A`. Through
/// `proxy.toml`, the first `stopped_count` validators do not answer, and the others have pruned that batch.
async fn start_pruned_network(validator_count: usize, stopped_count: usize) -> Network {
    let mut network = Network::generate(validator_count, |spec| {
        spec.protocol_version = ProtocolVersion::V2
    });
    network.start_validators();
    let batch = write_old_run(&network, generate_batch_id(), "EndToEndId", ["A", "B"]);
    execute_batch(&network, &batch).await;
    write_pruning_config(&network, stopped_count).await;
    let text = format_file("EndToEndId", &[(0, "A")]);
    fs::write(network.get_path("copy.csv"), text).unwrap();
    network
}

/// Writes `proxy.toml`, through which the first `stopped_count` validators do not answer, and the
/// others have pruned all blocks so far.
async fn write_pruning_config(network: &Network, stopped_count: usize) {
    let report = network.get_json("transfer --from 0 --to 0 --amount 0");
    let first_height = Height(report["height"].as_u64().unwrap());
    let config = start_proxies(network, move |index, url, request| async move {
        anyhow::ensure!(index >= stopped_count);
        // The outbox's scan succeeds, as with a complete record.
        match request.uri().to_string().contains("include_rejected") {
            true => forward_request(url, request, false).await,
            false => serve_pruned_history(url, request, first_height).await,
        }
    })
    .await;
    fs::write(network.get_path("proxy.toml"), config).unwrap();
}

/// Accepts the pruned blocks of a network with protocol version 2, and returns the exit code for the
/// reference `A` after the pruning of later blocks. With `has_old_run`, release 0.2.0 pays it in those.
async fn pay_after_second_pruning(has_old_run: bool) -> i32 {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    network.start_validators();
    let command = "transfer --config proxy.toml --from 0 --to 700 --amount 1 --reference";
    network.get_json("transfer --from 0 --to 0 --amount 0");
    write_pruning_config(&network, 0).await;
    network
        .run_command(&format!("{command} C"))
        .assert_result(1, "needed again whenever");
    network.get_json(&format!("{command} C --accept-pruned-history"));
    if has_old_run {
        let batch = write_old_run(&network, generate_batch_id(), "EndToEndId", ["A", "B"]);
        execute_batch(&network, &batch).await;
    }
    network.get_json("transfer --from 0 --to 0 --amount 0");
    write_pruning_config(&network, 0).await;
    network.run_command(&format!("{command} A")).exit_code
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_reference_that_an_old_release_has_paid_after_the_acceptance_of_pruned_blocks() {
    assert_eq!(pay_after_second_pruning(true).await, 1);
}

/// The host cannot tell these pruned blocks from those with a run of release 0.2.0.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the new reference is refused")]
async fn pays_a_new_reference_after_a_second_pruning_with_protocol_version_2() {
    let exit_code = pay_after_second_pruning(false).await;
    assert_eq!(exit_code, 0, "the new reference is refused");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_references_until_the_user_accepts_that_the_old_transfers_are_pruned() {
    let network = start_pruned_network(1, 0).await;
    let text = format_file("EndToEndId", &[(2, "C")]);
    fs::write(network.get_path("new.csv"), text).unwrap();
    let text = format_file("EndToEndId", &[(3, "D")]);
    fs::write(network.get_path("next.csv"), text).unwrap();
    for (arguments, expected_code, expected_text) in [
        ("copy.csv", 1, "pass --accept-pruned-history for this run"),
        ("new.csv --check --accept-pruned-history", 0, ""),
        ("copy.csv", 1, "pass --accept-pruned-history for this run"),
        ("new.csv --accept-pruned-history", 0, ""),
        ("next.csv", 0, ""),
    ] {
        network
            .run_command(&format!("transfer --config proxy.toml --file {arguments}"))
            .assert_result(expected_code, expected_text);
    }
    assert_paid_amount(&network, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_single_reference_until_the_user_accepts_that_the_old_transfers_are_pruned() {
    let network = start_pruned_network(1, 0).await;
    let command = "transfer --config proxy.toml --from 0 --to 700 --amount 1 --reference";
    for (arguments, expected_code, expected_text) in [
        ("A", 1, "pass --accept-pruned-history for this run"),
        (
            "A --allow-duplicate",
            1,
            "pass --accept-pruned-history for this run",
        ),
        ("C --accept-pruned-history", 0, ""),
        ("D", 0, ""),
    ] {
        network
            .run_command(&format!("{command} {arguments}"))
            .assert_result(expected_code, expected_text);
    }
    let text = format_file("EndToEndId", &[(2, "E")]);
    fs::write(network.get_path("new.csv"), text).unwrap();
    network.get_json("transfer --config proxy.toml --file new.csv");
    assert_paid_amount(&network, 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_only_validator_with_the_history_hides_no_old_transfer() {
    let network = start_pruned_network(4, 1).await;
    network
        .run_command("transfer --file copy.csv --config proxy.toml")
        .assert_result(1, "may be the only one that has");
    network
        .run_command("transfer --file copy.csv")
        .assert_result(1, "Run `saltmarsh import-journals` on this host");
    assert_paid_amount(&network, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_row_that_sums_the_others_only_while_the_file_is_unpaid() {
    let network = Network::start(1);
    let participant = load_participant(&network, 0);
    let transfers = [503, 302, 201].map(|amount| build_transfer(0, 700, amount));
    let text = "payer,payee,amount_minor_units\n0,700,503\n0,700,302\n0,700,201\n";
    fs::write(network.get_path("shares.csv"), text).unwrap();
    for option in ["", "--check"] {
        let output = network.run_command(&format!("transfer --file shares.csv {option}"));
        output.assert_result(1, "line 2: the row can be a payment or the total");
    }
    let batch = participant
        .sign_transfers(generate_batch_id(), &transfers)
        .unwrap();
    let journal = encode_journal(&participant, &transfers, &format_signed_record(&batch));
    fs::write(network.get_path("shares.csv.journal"), journal).unwrap();
    execute_batch(&network, &batch).await;
    network.get_json("transfer --file shares.csv");
    assert_paid_amount(&network, 1006);
}

#[test]
fn pays_a_file_that_was_written_again_after_a_kill_before_its_first_journal_record() {
    let network = Network::start(1);
    let (participant, transfers) = (load_participant(&network, 0), [build_transfer(0, 700, 1)]);
    let journal_path = network.get_path("payments.csv.journal");
    fs::write(&journal_path, encode_journal(&participant, &transfers, "")).unwrap();
    set_modification_time(&journal_path, SystemTime::now() - MONTH);
    let text = format_file("note", &[(0, "Rent")]);
    fs::write(network.get_path("payments.csv"), text).unwrap();
    for _ in 0..2 {
        network.get_json("transfer --file payments.csv");
    }
    assert_paid_amount(&network, 1);
}
