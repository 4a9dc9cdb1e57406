//! A network that loses final blocks, emulated by restoring the disk of its only validator.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use saltmarsh_client::outbox::OutboxError;

use super::*;
use crate::payment_files::assert_paid_amount;
use crate::support::STATE_DIRECTORY;

pub const DATA_DIRECTORY: &str = "validators/0/data";
const EMPTY_TRANSFER: &str = "transfer --from 0 --to 0 --amount 0";

/// While block time is ahead, a validator is ready only until it has compared that with its clock.
fn start_despite_clock_skew(network: &mut Network) {
    network.cluster.start_all().unwrap();
    wait_until(|| {
        network.cluster.check_processes().unwrap();
        let error = network.cluster.wait_until_ready(Duration::ZERO).err();
        error.is_none_or(|error| error.to_string().contains(r#""readiness":"clock_skew""#))
    });
}

pub fn copy_directory(network: &mut Network, source: &str, target: &str) {
    network.cluster.stop_all();
    let _ = fs::remove_dir_all(network.get_path(target));
    let mut command = Command::new("cp");
    command
        .args(["-a", source, target])
        .current_dir(&network.directory);
    assert!(command.status().unwrap().success());
    start_despite_clock_skew(network);
}

/// Restarts the only validator with a wall clock that has `offset`, such as `+1h`.
pub fn restart_with_clock_offset(network: &mut Network, offset: &str) {
    set_clock_offset(&mut network.cluster, network.directory.path(), offset);
    start_despite_clock_skew(network);
}

/// Stops the only validator, and sets the offset of its wall clock. The script for that is in `directory`.
pub fn set_clock_offset(
    cluster: &mut saltmarsh_devnet::LocalCluster,
    directory: &std::path::Path,
    offset: &str,
) {
    cluster.stop_all();
    let (script_path, program) = (directory.join("offset.sh"), env!("CARGO_BIN_EXE_saltmarsh"));
    let script = format!(
        "export LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME={offset} \
         DONT_FAKE_MONOTONIC=1\nexec '{program}' \"$@\"\n"
    );
    fs::write(&script_path, format!("#!/bin/sh\n{script}")).unwrap();
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o700)).unwrap();
    cluster.set_command(0, script_path, &[""; 0]);
}

/// Starts a new network whose block time is constant for an hour.
pub fn start_with_constant_block_time(network: &mut Network) {
    for (offset, height) in [("+1h", 1), ("+0", 2)] {
        restart_with_clock_offset(network, offset);
        wait_for_height(network, height);
    }
}

/// Finalizes at least `block_count` blocks, faster than an idle network does.
pub async fn add_blocks(network: &Network, block_count: usize) {
    let participant = load_participant(network, 0);
    for _ in 0..block_count {
        let transfer = saltmarsh_types::testing::build_transfer(0, 0, 0);
        let _ = participant.send_transfer(transfer).await.unwrap();
    }
}

pub fn wait_for_height(network: &Network, height: impl std::fmt::Display) {
    let command = format!("balance 0 --min-height {height}");
    wait_until(|| network.run_command(&command).exit_code == 0);
}

/// Settles payment `number` without its reference, as release 0.2.0 did.
pub async fn pay_without_reference(network: &Network, number: u32) -> PaymentReceipt {
    let payment = build_payment(number);
    let transfer = saltmarsh_client::Transfer {
        reference: None,
        ..payment.into()
    };
    let receipt = load_participant(network, 0).send_transfer(transfer).await;
    PaymentReceipt {
        payment,
        receipt: receipt.unwrap(),
        hold_outcome: None,
        is_repeated: true,
    }
}

#[track_caller]
fn assert_already_paid(network: &Network, expected: &[bool]) {
    for (number, &is_paid) in (0..).zip(expected) {
        let report = network.get_json(&format_transfer(number));
        assert_eq!(report["already_paid"], is_paid, "payment {number}");
    }
}

#[tokio::test]
async fn pays_reversed_payments_again_and_finds_those_of_the_new_chain() {
    let mut network = start_network(1, ProtocolVersion::V3);
    assert_already_paid(&network, &[false]);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    assert_already_paid(&network, &[true, false]);
    let backup = create_backup(&network.get_path(STATE_DIRECTORY));
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    // Both chains then count two payments.
    pay_numbers(&open_outbox(&network, "other").await, 2..3).await;
    assert_already_paid(&network, &[true, false, true, false]);
    Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
    let receipts = pay_numbers(&open_outbox(&network, STATE_DIRECTORY).await, 0..5).await;
    let entries = assert_paid_once(&network, 5).await;
    let batch_ids = receipts.iter().map(|paid| paid.receipt.batch_key.id);
    assert!(batch_ids.eq(entries.iter().map(|entry| entry.batch_id)));
}

#[test]
fn keeps_the_pruned_payments_below_the_reversed_blocks() {
    let mut network = start_pruning_network(ProtocolVersion::V3);
    wait_for_pruning(&network, &network.get_json(&format_transfer(0))["height"]);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    assert_already_paid(&network, &[true, false, false]);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    assert_already_paid(&network, &[true, false, false]);
    assert_paid_amount(&network, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_that_outlives_a_reversal_stops_and_leaves_a_correctable_record() {
    let mut network = start_network(1, ProtocolVersion::V3);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    pay_numbers(&outbox, 0..1).await;
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let result = outbox.find_payments(&[build_payment(0).reference]).await;
    assert!(
        matches!(result, Err(OutboxError::ChainReplaced { .. })),
        "{result:?}"
    );
    outbox.send_payment(build_payment(0)).await.unwrap_err();
    outbox.close().await.unwrap();
    assert_already_paid(&network, &[false]);
    assert_paid_once(&network, 1).await;
}

#[test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
fn pays_a_payment_again_that_was_reversed_while_block_time_stood_still() {
    let mut network = Network::generate(1, |_| {});
    restart_with_clock_offset(&mut network, "+1h");
    assert_already_paid(&network, &[false]);
    restart_with_clock_offset(&mut network, "+0");
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    assert_already_paid(&network, &[true, false]);
    let height = network.get_json("transfer --from 0 --to 0 --amount 0")["height"].clone();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, height);
    assert_already_paid(&network, &[true, false]);
    assert_paid_amount(&network, 3);
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn keeps_exactly_the_imports_of_the_current_chain_while_block_time_is_constant() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V2);
    start_with_constant_block_time(&mut network);
    let kept = pay_without_reference(&network, 0).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let reversed = pay_without_reference(&network, 1).await;
    let references = [kept, reversed].map(|paid| paid.payment.reference);
    let outbox = open_outbox(&network, "before").await;
    outbox.import_payments(vec![kept, reversed]).await.unwrap();
    let found = outbox.find_payments(&references).await;
    assert_eq!(found.unwrap(), [Some(kept), Some(reversed)]);
    outbox.close().await.unwrap();
    let height = network.get_json(EMPTY_TRANSFER)["height"].clone();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, height);
    let outbox = open_outbox(&network, "after").await;
    outbox.import_payments(vec![kept, reversed]).await.unwrap();
    let mut results = Vec::new();
    for outbox in [open_outbox(&network, "before").await, outbox] {
        results.push(outbox.find_payments(&references).await.unwrap());
    }
    assert_eq!(results, [[Some(kept), None]; 2]);
}

#[tokio::test]
async fn removes_an_imported_payment_that_was_reversed_below_one_of_the_current_chain() {
    let mut network = start_network(1, ProtocolVersion::V2);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let reversed = pay_without_reference(&network, 0).await;
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, reversed.receipt.cursor.height);
    let kept = pay_without_reference(&network, 1).await;
    let outbox = open_outbox(&network, "host").await;
    outbox.import_payments(vec![reversed, kept]).await.unwrap();
    let references = [reversed, kept].map(|paid| paid.payment.reference);
    let found = outbox.find_payments(&references).await;
    assert_eq!(found.unwrap(), [None, Some(kept)]);
}

/// Release 0.3.0 continues its record on the new chain, and writes no anchors.
#[tokio::test]
async fn removes_a_reversed_payment_below_one_of_the_current_chain_from_a_record_without_anchors() {
    let mut network = start_network(1, ProtocolVersion::V3);
    assert_already_paid(&network, &[false]);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    assert_already_paid(&network, &[true, false]);
    let height = network.get_json(EMPTY_TRANSFER)["height"].clone();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, height);
    let receipts = pay_numbers(&open_outbox(&network, "other").await, 2..3).await;
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.import_payments(receipts).await.unwrap();
    outbox.close().await.unwrap();
    drop(outbox);
    remove_anchors(&network);
    assert_already_paid(&network, &[true, false, true, false]);
    assert_paid_once(&network, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_that_outlives_a_reversal_lists_no_reversed_payment() {
    let mut network = start_network(1, ProtocolVersion::V3);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, "host").await;
    pay_numbers(&outbox, 0..1).await;
    let (payments, _) = outbox.list_settled_payments(|_| true).await.unwrap();
    assert_eq!(payments.len(), 1);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    // Both chains then count one payment.
    network.get_json(&format_transfer(1));
    let result = outbox.list_settled_payments(|_| true).await;
    assert!(
        matches!(result, Err(OutboxError::ChainReplaced { .. })),
        "{result:?}"
    );
}

#[test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
fn pays_no_row_of_a_file_before_its_date_while_block_time_is_ahead() {
    let mut network = Network::generate(1, |_| {});
    restart_with_clock_offset(&mut network, "+3d");
    network.get_json("transfer --from 0 --to 0 --amount 0");
    restart_with_clock_offset(&mut network, "+0");
    let now = jiff::Timestamp::now();
    for (time, expected_code, expected_text) in [
        (
            now + jiff::SignedDuration::from_hours(48),
            1,
            "executes at once",
        ),
        (now, 0, ""),
    ] {
        let text = format!("payer,payee,amount,value date\n0,700,0.01,{time}\n");
        fs::write(network.get_path("payments.csv"), text).unwrap();
        let output =
            network.run_command("transfer --file payments.csv --run-id a --expect-total 0.01");
        output.assert_result(expected_code, expected_text);
    }
}

/// Leaves the record as release 0.3.0 writes it.
pub fn remove_anchors(network: &Network) {
    for path in list_files(&network.get_path(STATE_DIRECTORY)) {
        if path.ends_with("participant-0.imported") {
            fs::remove_dir_all(path).unwrap();
        } else if path.ends_with("participant-0.record.sqlite") {
            let connection = rusqlite::Connection::open(path).unwrap();
            let row_count = connection.execute("DELETE FROM root WHERE id = 1", []);
            assert_eq!(row_count, Ok(1));
        }
    }
}

/// Leaves a record without anchors, whose position is in reversed blocks without payments. The new
/// chain has payment 1 below that position, and this returns its receipt.
async fn reverse_position(network: &mut Network) -> saltmarsh_client::TransferReceipt {
    let _ = pay_without_guard(network, 0).await;
    copy_directory(network, DATA_DIRECTORY, "backup");
    add_blocks(network, 30).await;
    let outbox = open_outbox(network, STATE_DIRECTORY).await;
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    drop(outbox);
    remove_anchors(network);
    copy_directory(network, "backup", DATA_DIRECTORY);
    pay_without_guard(network, 1).await
}

#[tokio::test]
async fn finds_a_payment_below_the_reversed_position_of_a_record_without_anchors() {
    let mut network = start_network(1, ProtocolVersion::V2);
    let expected = reverse_position(&mut network).await;
    let receipts = pay_numbers(&open_outbox(&network, STATE_DIRECTORY).await, 1..2).await;
    assert_eq!(receipts[0].receipt, expected);
}

/// The record looks like an intact one whose last blocks without payments are pruned.
#[tokio::test(flavor = "multi_thread")]
async fn does_not_repeat_a_pruned_payment_below_the_reversed_position_of_a_record_without_anchors()
{
    use super::omission::{serve_pruned_history, start_proxies};

    let mut network = start_network(1, ProtocolVersion::V2);
    let gap_end = reverse_position(&mut network).await.cursor.height;
    upgrade_to_guards(&network);
    let config = start_proxies(&network, move |_, url, request| {
        serve_pruned_history(url, request, gap_end.next())
    });
    let config_path = network.get_path("pruned.toml");
    fs::write(&config_path, config.await).unwrap();
    let participant = Participant::from_config_file(&config_path).unwrap();
    let options = build_options(network.get_path(STATE_DIRECTORY));
    let outbox = Outbox::open(participant, options).await.unwrap();
    let result = outbox.send_payment(build_payment(1)).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

/// Every payment of the record is on the current chain, so nothing reveals the reversal.
#[tokio::test]
async fn finds_a_payment_below_the_last_one_of_a_record_without_anchors_after_a_reversal() {
    let mut network = start_network(1, ProtocolVersion::V2);
    let expected = reverse_position(&mut network).await;
    let later = PaymentReceipt {
        payment: build_payment(2),
        receipt: pay_without_guard(&network, 2).await,
        hold_outcome: None,
        is_repeated: true,
    };
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.import_payments(vec![later]).await.unwrap();
    outbox.close().await.unwrap();
    drop(outbox);
    remove_anchors(&network);
    upgrade_to_guards(&network);
    let receipts = pay_numbers(&open_outbox(&network, STATE_DIRECTORY).await, 0..4).await;
    assert_eq!(receipts[1].receipt, expected);
    assert_paid_once(&network, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_from_a_record_without_anchors_whose_first_header_is_unavailable() {
    use http_body_util::{BodyExt, Full};
    use saltmarsh_api::{BundleRequest, ClaimRequest};

    use super::omission::{build_outage_response, forward_request, start_proxies};

    let network = start_network(1, ProtocolVersion::V3);
    let lost_height = network.get_json(&format_transfer(0))["height"].as_u64();
    add_blocks(&network, 2).await;
    assert_already_paid(&network, &[true, false]);
    remove_anchors(&network);
    let config = start_proxies(&network, move |_, url, request| async move {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let is_lost = |claim: &ClaimRequest| matches!(claim, ClaimRequest::Block { height } if Some(height.0) <= lost_height);
        if serde_json::from_slice(&body)
            .is_ok_and(|BundleRequest { claims }| claims.iter().any(is_lost))
        {
            return build_outage_response();
        }
        forward_request(
            url,
            hyper::Request::from_parts(head, Full::new(body)),
            false,
        )
        .await
    });
    fs::write(network.get_path("lost.toml"), config.await).unwrap();
    let height = network.get_json(EMPTY_TRANSFER)["height"].clone();
    for (number, is_paid) in [(2, false), (1, true)] {
        let options = format!("--config lost.toml --accept-pruned-history {height}");
        let report = network.get_json(&format!("{} {options}", format_transfer(number)));
        assert_eq!(report["already_paid"], is_paid);
    }
    assert_paid_once(&network, 3).await;
}
