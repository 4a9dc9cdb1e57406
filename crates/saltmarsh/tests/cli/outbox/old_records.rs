//! Payments that earlier releases made, or may have made.

use rusqlite::{Connection, params};
use saltmarsh_client::Transfer;
use saltmarsh_types::{Batch, BatchId};

use super::*;
use crate::payment_files::assert_paid_amount;
use crate::support::STATE_DIRECTORY;

fn get_state_path(network: &Network, extension: &str) -> PathBuf {
    let network_id = *load_participant(network, 0).client().genesis().network_id();
    network.get_path(&format!(
        "{STATE_DIRECTORY}/{network_id}/participant-0.{extension}"
    ))
}

/// Writes a record of release 0.2.0 in which the batch with payment 0 has no result.
fn write_old_record(network: &Network, id: BatchId, version: u32) -> Batch {
    let (payment, path) = (build_payment(0), get_state_path(network, "sqlite"));
    let batch = load_participant(network, 0)
        .sign_transfers(id, &[payment.into()])
        .unwrap();
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let connection = Connection::open(path).unwrap();
    let sql =
        "CREATE TABLE batches AS SELECT 1 AS number, ?1 AS digest, ?2 AS id, NULL AS outcomes";
    connection
        .execute(sql, params![batch.digest().0, id.as_bytes()])
        .unwrap();
    let sql = "CREATE TABLE payments AS SELECT ?1 AS reference, 1 AS batch_number,
               0 AS transfer_index, 0 AS payer, 700 AS payee, 1 AS amount";
    connection
        .execute(sql, [payment.reference.0.as_bytes()])
        .unwrap();
    connection
        .pragma_update(None, "user_version", version)
        .unwrap();
    batch
}

#[tokio::test]
async fn does_not_repeat_a_pruned_payment_that_has_no_result_in_the_old_record() {
    let network = start_pruning_network(ProtocolVersion::V2);
    let client = load_participant(&network, 0).client().clone();
    let id = client.generate_batch_id().await.unwrap();
    client
        .submit_batch(&write_old_record(&network, id, 1))
        .await
        .unwrap();
    let expires_at_ms = *client.genesis().parameters().get_validity_range(&id).end();
    while client.get_certified_time_ms().await.unwrap() <= expires_at_ms {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    wait_until(|| {
        let output = network.run_command(&format!("batch {id} --json"));
        (output.stdout + &output.stderr).contains("history_pruned")
    });
    upgrade_to_guards(&network);
    let run_transfer = |number| {
        let height = &network.get_json("transfer --from 0 --to 0 --amount 0")["height"];
        network.run_command(&format!(
            "{} --accept-pruned-history {height}",
            format_transfer(number)
        ))
    };
    run_transfer(0).assert_result(4, &format!("batch {id} of an earlier release"));
    // Release 0.3.0 set version 2 without importing the batch.
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    write_old_record(&network, id, 2);
    run_transfer(1).assert_result(0, "");
    fs::remove_file(get_state_path(&network, "sqlite")).unwrap();
    run_transfer(0).assert_result(4, "history_pruned");
    assert_paid_amount(&network, 3);
}

#[tokio::test]
async fn an_old_batch_with_a_future_id_blocks_only_its_references_until_it_is_released() {
    let network = start_network(1, ProtocolVersion::V3);
    let id = BatchId::new(
        saltmarsh_client::generate_batch_id().timestamp_ms() + 86_400_000,
        [0; 10],
    );
    write_old_record(&network, id, 1);
    network.get_json(&format!("{} --timeout-s 30", format_transfer(1)));
    network
        .run_command(&format_transfer(0))
        .assert_result(4, "future time");
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.legacy().release_batch(id).await.unwrap();
    network.get_json(&format_transfer(0));
    assert_paid_once(&network, 2).await;
}

#[tokio::test]
async fn imported_payments_outlive_the_record() {
    let network = start_network(1, ProtocolVersion::V2);
    let (payment, participant) = (build_payment(0), load_participant(&network, 0));
    let transfer = Transfer {
        reference: None,
        ..payment.into()
    };
    let receipt = participant.send_transfer(transfer).await.unwrap();
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox
        .import_payments(vec![PaymentReceipt {
            payment,
            receipt,
            hold_outcome: None,
            is_repeated: true,
        }])
        .await
        .unwrap();
    outbox.close().await.unwrap();
    let record_path = get_state_path(&network, "record.sqlite");
    fs::remove_file(&record_path).unwrap();
    assert_eq!(network.get_json(&format_transfer(0))["already_paid"], true);

    // Release 0.3.0 wrote one root row, and only linked the directories of the journals.
    let sql = "DELETE FROM root WHERE id = 1";
    Connection::open(&record_path)
        .unwrap()
        .execute(sql, [])
        .unwrap();
    fs::remove_dir_all(get_state_path(&network, "imported")).unwrap();
    fs::create_dir(get_state_path(&network, "imports")).unwrap();
    for _ in 0..2 {
        assert_eq!(network.get_json(&format_transfer(0))["already_paid"], true);
        fs::remove_file(&record_path).unwrap();
    }

    for entry in get_state_path(&network, "imported").read_dir().unwrap() {
        fs::write(entry.unwrap().path(), [0]).unwrap();
    }
    network
        .run_command(&format_transfer(0))
        .assert_result(1, "may be paid already");
    assert_paid_amount(&network, 1);
}

#[tokio::test]
async fn a_zero_padded_number_has_one_reference_and_finds_the_payment_of_the_old_sdk() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    let [first, second] = ["1", "2"].map(|digit| format!("000{}", digit.repeat(32)));
    // The SDKs of release 0.3.0 derived this UUID from `second`.
    let former_uuid = "587b1b93-5a9c-88e0-b470-5b09437dbff9";
    for (sdk_text, text) in [(first.as_str(), &first), (former_uuid, &second)] {
        let payment = Payment {
            reference: parse_reference(sdk_text),
            ..build_payment(0)
        };
        assert!(!outbox.send_payment(payment).await.unwrap().is_repeated);
        let arguments = format!("transfer --from 0 --to 700 --amount 1 --reference {text}");
        assert_eq!(network.get_json(&arguments)["already_paid"], true, "{text}");
    }
    assert_paid_amount(&network, 2);
}

/// Pays a number of 32 digits with each of `suffixes`, and asserts that only the first is paid.
async fn assert_number_is_paid_once(suffixes: [&str; 2]) {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    for (index, suffix) in suffixes.into_iter().enumerate() {
        let payment = Payment {
            reference: parse_reference(&("02".repeat(16) + suffix)),
            ..build_payment(0)
        };
        let receipt = outbox.send_payment(payment).await.unwrap();
        assert_eq!(receipt.is_repeated, index > 0, "is_repeated");
    }
    assert_paid_amount(&network, 1);
}

#[tokio::test]
async fn a_number_of_32_digits_finds_its_payment_with_a_final_zero() {
    assert_number_is_paid_once([".0", ""]).await;
}

#[tokio::test]
#[should_panic(expected = "is_repeated")]
async fn a_number_of_32_digits_with_a_final_zero_finds_its_payment_without_it() {
    assert_number_is_paid_once(["", ".0"]).await;
}
