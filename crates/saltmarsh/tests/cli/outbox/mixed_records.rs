//! Rollbacks of a record that has payments of a reversed chain and of the current one, or imports.

use std::sync::Arc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use http_body_util::Full;
use saltmarsh_api::paths;
use saltmarsh_client::outbox::{ContentQuery, OutboxError};
use saltmarsh_types::{Encode, Height, RestartHistory};

use super::omission::{forward_request, remove_incarnation, serve_pruned_history, start_proxies};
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

async fn open_with_config(network: &Network, host_name: &str, config: &str) -> Outbox {
    let config_path = network.get_path("proxy.toml");
    fs::write(&config_path, config).unwrap();
    let participant = Participant::from_config_file(config_path).unwrap();
    let options = build_options(network.get_path(host_name));
    Outbox::open(participant, options).await.unwrap()
}

async fn open_with_pruned_history(network: &Network, host_name: &str) -> Outbox {
    let client = load_participant(network, 0).client().clone();
    let first_height = client.get_finalized_height().await.unwrap();
    let config = start_proxies(network, move |_, url, request| {
        serve_pruned_history(url, request, first_height)
    });
    open_with_config(network, host_name, &config.await).await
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

#[tokio::test(flavor = "multi_thread")]
async fn reports_no_reversed_payment_whose_header_is_lost_below_a_restart() {
    let mut network = start_network(1, ProtocolVersion::V4);
    reverse_two_chains(&mut network).await;
    let history = sign_restart(&network).await;
    let entries = read_feed(&load_participant(&network, 0)).await;
    let first_kept = entries.iter().find(|entry| entry.reference.is_some());
    let lost_heights = Height(1)..first_kept.unwrap().cursor.height.previous();
    let outbox = open_with_history(&network, "host", &history, lost_heights).await;
    let reference = build_payment(0).reference;
    let result = outbox.has_recorded_payment(reference).await;
    assert!(
        matches!(result, Err(OutboxError::HistoryPruned { .. })),
        "{result:?}"
    );
}

/// The first reversal removes no payment of the record, and no count covers the skipped one.
#[tokio::test(flavor = "multi_thread")]
async fn finds_a_payment_below_a_restart_that_follows_an_unsigned_reversal() {
    let mut network = start_network(1, ProtocolVersion::V2);
    let _ = pay_without_guard(&network, 0).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    add_blocks(&network, REVERSED_BLOCK_COUNT).await;
    let outbox = open_outbox(&network, "host").await;
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let _ = pay_without_guard(&network, 1).await;
    let history = sign_restart(&network).await;
    upgrade_to_guards(&network);
    let outbox = open_with_history(&network, "host", &history, NO_HEIGHTS).await;
    pay_numbers(&outbox, 0..2).await;
    assert_paid_once(&network, 2).await;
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

/// An outbox on the current chain, and a backup of its record with payment 0 of a reversed one.
struct QueryFixture {
    network: Network,
    outbox: Outbox,
    backup: Backup,
    /// The proxy restores it at the next request for a proof.
    pending_backup: Arc<Mutex<Option<Backup>>>,
    query: ContentQuery,
}

async fn create_query_fixture() -> QueryFixture {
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
    let outbox = open_with_config(&network, "host", &config.await).await;
    let query = ContentQuery {
        content: reversed.payment.content(),
        is_derived_only: false,
    };
    QueryFixture {
        network,
        outbox,
        backup,
        pending_backup,
        query,
    }
}

/// The record is replaced after the outbox has read the anchors that it proves for the query.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_finds_no_reversed_payment_that_is_added_during_its_proof() {
    let fixture = create_query_fixture().await;
    let status = fixture.outbox.update_record().await.unwrap();
    wait_for_proof_expiry().await;
    *fixture.pending_backup.lock().unwrap() = Some(fixture.backup);
    let matches = (fixture.outbox).find_equal_payments(&status, vec![fixture.query], 0, |_| true);
    assert_eq!(matches.await.unwrap().into_values().next(), None);
    assert!(fixture.pending_backup.lock().unwrap().is_none());
}

/// With `should_correct_record`, a complete record of the current chain replaces it during the search.
async fn assert_query_discards_reversed_match(should_correct_record: bool) {
    let fixture = create_query_fixture().await;
    let (network, outbox) = (&fixture.network, &fixture.outbox);
    let status = outbox.update_record().await.unwrap();
    let has_matched = Arc::new(AtomicBool::new(false));
    // The background task can correct the record before the search.
    for number in 1..6 {
        // A tip of another outbox causes a proof between the query's first lookup and its search.
        add_blocks(network, 1).await;
        let other = open_outbox(network, "host").await;
        pay_numbers(&other, number..number + 1).await;
        other.close().await.unwrap();
        *fixture.pending_backup.lock().unwrap() = Some(fixture.backup.clone());
        let state_directory = network.get_path("host");
        let correction = should_correct_record.then(|| create_backup(&state_directory));
        let match_flag = has_matched.clone();
        let is_match = move |_: &PaymentReceipt| {
            match_flag.store(true, Ordering::Relaxed);
            if let Some(backup) = &correction {
                Damage::Restore.damage_directory(&state_directory, backup);
            }
            true
        };
        let matches = outbox.find_equal_payments(&status, vec![fixture.query], 0, is_match);
        assert_eq!(matches.await.unwrap().into_values().next(), None);
        if has_matched.load(Ordering::Relaxed) {
            return;
        }
    }
    panic!("no search has read the reversed payment");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_query_discards_the_reversed_match_of_its_first_search() {
    assert_query_discards_reversed_match(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_discards_a_reversed_match_that_is_removed_during_its_search() {
    assert_query_discards_reversed_match(true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn removes_a_pruned_payment_from_a_record_of_two_chains_while_block_time_is_constant() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    let backup = reverse_recorded_payment(&mut network, 0).await;
    close_into_backup(&network, &backup).await;
    let outbox = open_with_pruned_history(&network, "host").await;
    let reference = build_payment(0).reference;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn removes_a_pruned_payment_below_a_restart_while_block_time_is_constant() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    for (path, bytes) in reverse_recorded_payment(&mut network, REVERSED_BLOCK_COUNT).await {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let history = sign_restart(&network).await;
    let first_height = history.records()[0].height;
    add_blocks(&network, 2 * REVERSED_BLOCK_COUNT).await;
    let encoding = bytes::Bytes::from(history.to_bytes());
    let config = start_proxies(&network, move |_, url, request| {
        let encoding = encoding.clone();
        async move {
            match request.uri().path() == paths::RESTARTS {
                true => Ok(hyper::Response::new(Full::new(encoding))),
                false => {
                    (serve_pruned_history(url, request, first_height).await).map(remove_incarnation)
                }
            }
        }
    });
    let outbox = open_with_config(&network, "host", &config.await).await;
    let reference = build_payment(0).reference;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
}

/// Returns an import of `host`, which is below a reversed payment.
async fn reverse_payment_above_import() -> (Network, PaymentReceipt) {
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
    (network, imported)
}

/// The chain still has the import, but neither its header nor the count of the log shows that.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn does_not_repeat_a_pruned_import_after_a_reversal_while_block_time_is_constant() {
    let (network, imported) = reverse_payment_above_import().await;
    let outbox = open_with_pruned_history(&network, "host").await;
    let gap_end = imported.height();
    let result = outbox.send_payment(imported.payment).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
#[should_panic(expected = "the import is paid again")]
async fn does_not_repeat_a_pruned_import_after_a_reversal_although_the_gap_is_accepted() {
    let (network, imported) = reverse_payment_above_import().await;
    let outbox = open_with_pruned_history(&network, "host").await;
    let _ = outbox.send_payment(imported.payment).await;
    drop(outbox);
    let participant = Participant::from_config_file(network.get_path("proxy.toml")).unwrap();
    let options = OutboxOptions {
        accepted_pruned_height: Some(imported.height()),
        ..build_options(network.get_path("host"))
    };
    let outbox = Outbox::open(participant, options).await.unwrap();
    let result = outbox.send_payment(imported.payment).await;
    assert!(
        !result.is_ok_and(|receipt| !receipt.is_repeated),
        "the import is paid again"
    );
}

/// No comparison finds a reversed block, because the only anchor is that of the import.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn removes_a_reversed_import_whose_block_is_pruned_while_block_time_is_constant() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let reversed = pay_without_reference(&network, 0).await;
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, reversed.height().0 + 2);
    let outbox = open_with_pruned_history(&network, "host").await;
    outbox.import_payments(vec![reversed]).await.unwrap();
    let reference = reversed.payment.reference;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
    let gap_end = reversed.height();
    let result = outbox.send_payment(reversed.payment).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

/// The record of release 0.3.0 has a reversed payment, and the chain has a pruned one in its stead.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn removes_a_pruned_payment_from_a_record_without_anchors_while_block_time_is_constant() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V4);
    start_with_constant_block_time(&mut network);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let height = network.get_json(&format_transfer(0))["height"].clone();
    remove_anchors(&network);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let gap_end = pay_without_guard(&network, 1).await.cursor.height;
    wait_for_height(&network, height);
    add_blocks(&network, 2).await;
    let outbox = open_with_pruned_history(&network, STATE_DIRECTORY).await;
    let reference = build_payment(0).reference;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
    let result = outbox.send_payment(build_payment(1)).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

/// Release 0.3.0 has continued the record on the new chain, so its last payment covers no earlier one.
#[tokio::test(flavor = "multi_thread")]
async fn reports_no_reversed_payment_whose_header_is_lost_from_a_record_without_anchors() {
    let mut network = start_network(1, ProtocolVersion::V4);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let height = network.get_json(&format_transfer(0))["height"].as_u64();
    let gap_end = Height(height.unwrap());
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, gap_end.0 + 2);
    let receipts = pay_numbers(&open_outbox(&network, "other").await, 1..2).await;
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.import_payments(receipts).await.unwrap();
    outbox.close().await.unwrap();
    drop(outbox);
    remove_anchors(&network);
    let (history, lost_heights) = (RestartHistory::default(), Height(1)..gap_end.next());
    let outbox = open_with_history(&network, STATE_DIRECTORY, &history, lost_heights).await;
    let result = outbox.send_payment(build_payment(0)).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

/// Another process removes the import after the lookup, so the record has no payment to compare.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn reports_no_reversed_import_that_is_removed_during_its_proof_while_block_time_is_constant()
{
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let reversed = pay_without_reference(&network, 0).await;
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, reversed.height().0 + 2);
    let (other, reference) = (
        open_outbox(&network, "host").await,
        reversed.payment.reference,
    );
    other.import_payments(vec![reversed]).await.unwrap();
    let config = start_proxies(&network, move |_, url, request| {
        let other = other.clone();
        async move {
            if request.uri().path().starts_with("/v1/proofs") {
                assert_eq!(other.has_recorded_payment(reference).await, Ok(false));
            }
            forward_request(url, request, false).await
        }
    });
    let outbox = open_with_config(&network, "host", &config.await).await;
    assert_eq!(outbox.has_recorded_payment(reference).await, Ok(false));
}
