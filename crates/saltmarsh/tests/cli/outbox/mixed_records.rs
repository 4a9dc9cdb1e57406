//! Rollbacks of a record that has payments of a reversed chain and of the current one, or imports.

use std::sync::Arc;
use std::sync::Mutex;
use std::time::Duration;

use saltmarsh_client::outbox::{ContentQuery, OutboxError};

use super::omission::{forward_request, serve_pruned_history, start_proxies};
use super::restarts::{NO_HEIGHTS, open_with_history, sign_restart};
use super::reversals::{
    DATA_DIRECTORY, add_blocks, copy_directory, pay_without_reference, remove_anchors,
    start_with_constant_block_time, wait_for_height,
};
use super::*;
use crate::support::STATE_DIRECTORY;

/// The reversed chain ends above the payments of the new one.
const REVERSED_BLOCK_COUNT: usize = 100;

/// Both chains have one payment below the imports, so no count reveals a position of the reversed one.
#[tokio::test(flavor = "multi_thread")]
async fn removes_a_reversed_payment_below_imports_of_the_current_chain() {
    let mut network = start_network(1, ProtocolVersion::V4);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, "host").await;
    let reversed = pay_numbers(&outbox, 0..1).await[0];
    outbox.close().await.unwrap();
    add_blocks(&network, REVERSED_BLOCK_COUNT).await;
    let outbox = open_outbox(&network, "host").await;
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let expected = pay_without_guard(&network, 1).await;
    wait_for_height(&network, reversed.height().0 + 5);
    let mut imports = Vec::new();
    for number in 10..18 {
        imports.push(pay_without_reference(&network, number).await);
    }
    let outbox = open_outbox(&network, "host").await;
    outbox.import_payments(imports).await.unwrap();
    let references = [0, 1].map(|number| build_payment(number).reference);
    let found = outbox.find_payments(&references).await.unwrap();
    let receipts = Vec::from_iter(found.iter().map(|found| Some(found.as_ref()?.receipt)));
    assert_eq!(receipts, [None, Some(expected)]);
    pay_numbers(&outbox, 0..3).await;
    assert_paid_once(&network, 3).await;
}

/// The reference log never had the import, so its removal must not lower the record's count.
#[tokio::test(flavor = "multi_thread")]
async fn pays_after_the_reversal_of_an_imported_transfer_without_a_reference() {
    let mut network = start_network(1, ProtocolVersion::V4);
    let _ = pay_without_guard(&network, 0).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let imported = pay_without_reference(&network, 1).await;
    let outbox = open_outbox(&network, "host").await;
    outbox.import_payments(vec![imported]).await.unwrap();
    outbox.update_record().await.unwrap();
    pay_numbers(&outbox, 2..3).await;
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    pay_numbers(&open_outbox(&network, "host").await, 0..3).await;
    assert_paid_once(&network, 3).await;
}

/// Settles payment 0, and reverses it. Returns a backup of the record of `host`, which
/// has read the payment and `block_count` later blocks.
async fn reverse_recorded_payment(network: &mut Network, block_count: usize) -> Backup {
    copy_directory(network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(network, "first").await;
    let reversed = pay_numbers(&outbox, 0..1).await[0];
    outbox.close().await.unwrap();
    add_blocks(network, block_count).await;
    let outbox = open_outbox(network, "host").await;
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    let backup = create_backup(&network.get_path("host"));
    fs::remove_dir_all(network.get_path("host")).unwrap();
    copy_directory(network, "backup", DATA_DIRECTORY);
    wait_for_height(network, reversed.height().0 + 5);
    backup
}

/// Returns after the time for which a proof of the anchors is valid for results.
async fn wait_for_proof_expiry() {
    tokio::time::sleep(Duration::from_millis(150)).await;
}

/// Restores the record of `host`, and adds the payments and one tip of the current chain to it.
async fn close_into_backup(network: &Network, backup: &Backup) {
    let outbox = open_outbox(network, "host").await;
    outbox.update_record().await.unwrap();
    wait_for_proof_expiry().await;
    // The proof for this listing replaces the outbox's tips with the latest block.
    outbox.list_settled_payments(|_| true).await.unwrap();
    Damage::Restore.damage_directory(&network.get_path("host"), backup);
    outbox.close().await.unwrap();
}

/// The record of `host` has payment 0 of the first chain, and 1 to 19 of the second. The third chain
/// keeps those of the second, but no tip of the record.
async fn reverse_two_chains(network: &mut Network) {
    let backup = reverse_recorded_payment(network, REVERSED_BLOCK_COUNT).await;
    let other = open_outbox(network, "other").await;
    for number in 1..20 {
        pay_numbers(&other, number..number + 1).await;
    }
    other.close().await.unwrap();
    copy_directory(network, DATA_DIRECTORY, "backup");
    add_blocks(network, 20).await;
    close_into_backup(network, &backup).await;
    copy_directory(network, "backup", DATA_DIRECTORY);
}

async fn open_with_config(network: &Network, config: &str) -> Outbox {
    let config_path = network.get_path("proxy.toml");
    fs::write(&config_path, config).unwrap();
    let participant = Participant::from_config_file(config_path).unwrap();
    let options = build_options(network.get_path("host"));
    Outbox::open(participant, options).await.unwrap()
}

async fn open_with_pruned_history(network: &Network) -> Outbox {
    let client = load_participant(network, 0).client().clone();
    let first_height = client.get_finalized_height().await.unwrap();
    let config = start_proxies(network, move |_, url, request| {
        serve_pruned_history(url, request, first_height)
    });
    open_with_config(network, &config.await).await
}

async fn assert_reversed_payment_is_paid(network: &Network, outbox: &Outbox) {
    let reference = build_payment(0).reference;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
    pay_numbers(outbox, 0..20).await;
    assert_paid_once(network, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removes_a_reversed_payment_from_a_record_of_two_reversed_chains() {
    let mut network = start_network(1, ProtocolVersion::V4);
    reverse_two_chains(&mut network).await;
    assert_reversed_payment_is_paid(&network, &open_outbox(&network, "host").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removes_a_reversed_payment_below_the_restart_from_a_record_of_two_reversed_chains() {
    let mut network = start_network(1, ProtocolVersion::V4);
    reverse_two_chains(&mut network).await;
    let history = sign_restart(&network).await;
    let outbox = open_with_history(&network, "host", &history, NO_HEIGHTS).await;
    assert_reversed_payment_is_paid(&network, &outbox).await;
}

/// Storing the restart record adds a tip of the current chain, which must not cover the payment.
#[tokio::test(flavor = "multi_thread")]
async fn removes_a_payment_that_a_restart_has_reversed_from_a_record_without_anchors() {
    let mut network = start_network(1, ProtocolVersion::V4);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let height = network.get_json(&format_transfer(0))["height"].clone();
    remove_anchors(&network);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let history = sign_restart(&network).await;
    wait_for_height(&network, height);
    let outbox = open_with_history(&network, STATE_DIRECTORY, &history, NO_HEIGHTS).await;
    assert_reversed_payment_is_paid(&network, &outbox).await;
}

/// The record is replaced after the outbox has read the anchors that it proves for the query.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_finds_no_reversed_payment_that_is_added_during_its_proof() {
    let mut network = start_network(1, ProtocolVersion::V4);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    add_blocks(&network, REVERSED_BLOCK_COUNT).await;
    let outbox = open_outbox(&network, "host").await;
    let reversed = pay_numbers(&outbox, 0..1).await[0];
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let state_directory = network.get_path("host");
    let backup = create_backup(&state_directory);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let pending_backup = Arc::new(Mutex::new(None));
    let config = start_proxies(&network, {
        let (pending_backup, state_directory) = (pending_backup.clone(), state_directory.clone());
        move |_, url, request| {
            let is_proof = request.uri().path().starts_with("/v1/proofs");
            if let Some(backup) = pending_backup.lock().unwrap().take_if(|_| is_proof) {
                Damage::Restore.damage_directory(&state_directory, &backup);
            }
            forward_request(url, request, false)
        }
    });
    let outbox = open_with_config(&network, &config.await).await;
    let status = outbox.update_record().await.unwrap();
    wait_for_proof_expiry().await;
    *pending_backup.lock().unwrap() = Some(backup);
    let queries = vec![ContentQuery {
        content: reversed.payment.content(),
        is_derived_only: false,
    }];
    let matches = outbox.find_equal_payments(&status, queries, 0, |_| true);
    assert_eq!(matches.await.unwrap().into_values().next(), None);
    assert!(pending_backup.lock().unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn removes_a_pruned_payment_from_a_record_of_two_chains_while_block_time_is_constant() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    let backup = reverse_recorded_payment(&mut network, 0).await;
    close_into_backup(&network, &backup).await;
    let outbox = open_with_pruned_history(&network).await;
    let reference = build_payment(0).reference;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
}

/// The chain still has the import, but neither its header nor the count of the log shows that.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn does_not_repeat_a_pruned_import_after_a_reversal_while_block_time_is_constant() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    let imported = pay_without_reference(&network, 0).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, "host").await;
    outbox.import_payments(vec![imported]).await.unwrap();
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let client = load_participant(&network, 0).client().clone();
    let reversed_height = client.get_finalized_height().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, reversed_height);
    let outbox = open_with_pruned_history(&network).await;
    let gap_end = imported.height();
    let result = outbox.send_payment(imported.payment).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}
