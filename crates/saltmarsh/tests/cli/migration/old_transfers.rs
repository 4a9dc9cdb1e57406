//! Transfers without a reference from before protocol version 3, on a host without their journals.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use saltmarsh_client::outbox::{Outbox, OutboxError, OutboxOptions, Payment, PaymentRequest};
use saltmarsh_client::parse_reference;
use saltmarsh_types::Height;

use super::*;
use crate::outbox::omission::{forward_request, serve_pruned_history, start_proxies};
use crate::support::STATE_DIRECTORY;

const MATCH_ERROR: &str = "without a reference";

fn send_reference(network: &Network, arguments: &str) -> Output {
    network.run_command(&format!(
        "transfer --from 0 --to 700 --amount 1 --reference {arguments}"
    ))
}

/// Only the scan for transfers without references omits the rejected ones.
fn is_legacy_scan(uri: &http::Uri) -> bool {
    uri.path().ends_with("/feed") && !uri.to_string().contains("include_rejected")
}

#[tokio::test]
async fn an_outbox_does_not_pay_an_ignored_reference_on_a_host_without_its_journal() {
    let network = start_after_old_run(1, "EndToEndId", &["A", "B"]).await;
    let options = OutboxOptions {
        state_directory: Some(network.get_path("host")),
        ..OutboxOptions::default()
    };
    let outbox = Outbox::open(load_participant(&network, 0), options)
        .await
        .unwrap();
    let build_request = |reference, amount, allow_duplicate| PaymentRequest {
        allow_duplicate,
        ..Payment::from_transfer(Transfer {
            reference: Some(parse_reference(reference)),
            ..build_transfer(0, 700, amount)
        })
        .unwrap()
        .into()
    };
    for request in [build_request("C", 1, true), build_request("D", 5, false)] {
        let result = outbox.send_payment(build_request("A", 1, false)).await;
        assert!(
            matches!(result, Err(OutboxError::LegacyMatch { .. })),
            "{result:?}"
        );
        assert!(!outbox.send_payment(request).await.unwrap().is_repeated);
    }
    assert!(
        outbox
            .send_payment(build_request("C", 1, false))
            .await
            .unwrap()
            .is_repeated
    );
    assert_eq!(
        list_paid_amounts(network.directory.path(), 700),
        [1, 1, 2, 5]
    );
}

#[tokio::test]
async fn allow_duplicate_does_not_override_a_reference_in_an_imported_row() {
    let network = start_after_old_run(1, "Payment ID", &["A", "B"]).await;
    network.get_json("migrate .");
    send_reference(&network, "A --allow-duplicate").assert_result(1, "in one of its columns");
    send_reference(&network, "C").assert_result(1, MATCH_ERROR);
    send_reference(&network, "C --allow-duplicate").assert_result(0, "");
    assert_eq!(list_paid_amounts(network.directory.path(), 700), [1, 1, 2]);
}

#[test]
fn a_migration_marks_nothing_before_protocol_version_3() {
    let network = start_old_network(1);
    write_old_run(&network, generate_batch_id(), "note", &["a", "b"]);
    let journal = fs::read(network.get_path("old.csv.journal")).unwrap();
    network
        .run_command("migrate .")
        .assert_result(1, "protocol version 3");
    assert_eq!(
        fs::read(network.get_path("old.csv.journal")).unwrap(),
        journal
    );
}

/// Writes `proxy.toml`. Through it, the first `stopped_count` validators fail the scan for old transfers,
/// the next `lying_count` hide them, and the others have pruned all blocks so far. Returns the last one.
async fn write_pruning_config(network: &Network, stopped_count: usize, lying_count: usize) -> u64 {
    let height = network.get_json("transfer --from 0 --to 0 --amount 0")["height"]
        .as_u64()
        .unwrap();
    let config = start_proxies(network, move |index, url, request| async move {
        // The scan for the payment record succeeds, as with a complete record.
        if request.uri().to_string().contains("include_rejected") {
            return forward_request(url, request, false).await;
        }
        anyhow::ensure!(index >= stopped_count);
        if index < stopped_count + lying_count {
            let should_hide = is_legacy_scan(request.uri());
            return forward_request(url, request, should_hide).await;
        }
        serve_pruned_history(url, request, Height(height)).await
    });
    fs::write(network.get_path("proxy.toml"), config.await).unwrap();
    height
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_references_until_the_pruning_of_old_transfers_is_accepted_once() {
    for (validator_count, lying_count) in [(1, 0), (4, 1)] {
        let network = start_after_old_run(validator_count, "EndToEndId", &["A", "B"]).await;
        let height = write_pruning_config(&network, 0, lying_count).await;
        for arguments in ["A", "A --accept-pruned-history 1"] {
            send_reference(&network, &format!("{arguments} --config proxy.toml"))
                .assert_result(1, "have pruned");
        }
        let arguments = format!("C --config proxy.toml --accept-pruned-history {height}");
        send_reference(&network, &arguments).assert_result(0, "");
        write_pruning_config(&network, 0, lying_count).await;
        send_reference(&network, "D --config proxy.toml").assert_result(0, "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_transfers_are_read_once_and_outlive_their_blocks() {
    let network = start_after_old_run(1, "EndToEndId", &["A", "B"]).await;
    send_reference(&network, "A").assert_result(1, MATCH_ERROR);
    write_pruning_config(&network, 0, 0).await;
    send_reference(&network, "A --config proxy.toml").assert_result(1, MATCH_ERROR);

    // Release 0.4.0 stored them in the same format.
    let mut entries = network.get_path(STATE_DIRECTORY).read_dir().unwrap();
    let path = entries
        .next()
        .unwrap()
        .unwrap()
        .path()
        .join("participant-0.legacy-transfers");
    fs::rename(&path, path.with_extension("unreferenced")).unwrap();
    send_reference(&network, "A --config proxy.toml").assert_result(1, MATCH_ERROR);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_only_validator_with_the_history_hides_no_old_transfer() {
    let network = start_after_old_run(4, "EndToEndId", &["A", "B"]).await;
    let height = write_pruning_config(&network, 1, 0).await;
    let options = "--config proxy.toml";
    send_reference(&network, &format!("A {options}"))
        .assert_result(1, "may be the only one that has");
    // The acceptance permits paying during the outage, and does not outlast it.
    send_reference(
        &network,
        &format!("C {options} --accept-pruned-history {height}"),
    )
    .assert_result(0, "");
    send_reference(&network, "A").assert_result(1, MATCH_ERROR);
    assert_eq!(list_paid_amounts(network.directory.path(), 700), [1, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_claim_of_pruning_hides_no_old_transfer_from_a_client_with_two_endpoints() {
    let network = start_after_old_run(4, "EndToEndId", &["A", "B"]).await;
    let scan_count = Arc::new(AtomicUsize::new(0));
    let config = start_proxies(&network, move |index, url, request| {
        let is_lying = index == 0 && is_legacy_scan(request.uri());
        let claims_pruning = is_lying && scan_count.fetch_add(1, Ordering::SeqCst) == 0;
        async move {
            if index > 0 {
                tokio::time::sleep(std::time::Duration::from_millis(60)).await;
            }
            match claims_pruning {
                true => serve_pruned_history(url, request, Height(u64::MAX)).await,
                false => forward_request(url, request, is_lying).await,
            }
        }
    })
    .await;
    let config = Vec::from_iter(config.split("[[endpoint]]").take(3)).join("[[endpoint]]");
    fs::write(network.get_path("proxy.toml"), config).unwrap();
    send_reference(&network, "A --config proxy.toml").assert_result(1, MATCH_ERROR);
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    write_rows(&network, "copy", "EndToEndId", &[(0, "A")]);
    let output = pay_file(
        network.directory.path(),
        "copy.csv --run-id copy --config proxy.toml",
    );
    output.assert_result(1, "payments from before the upgrade");
    assert_eq!(list_paid_amounts(network.directory.path(), 700), [1, 2]);
}

#[tokio::test]
async fn a_later_equal_payment_hides_no_ignored_reference_of_a_file() {
    let network = start_after_old_run(1, "EndToEndId", &["A", "B"]).await;
    let directory = network.directory.path();
    let pay_row = |reference: &str, option: &str| {
        write_rows(&network, "new", "EndToEndId", &[(0, reference)]);
        let arguments = format!("new.csv --run-id {reference} --duplicate-window-hours 0 {option}");
        pay_file(directory, &arguments)
    };
    pay_row("C", "--allow-duplicate").assert_result(0, "");
    pay_row("A", "").assert_result(1, "payments from before the upgrade");

    // Only the results have the old references.
    let paths = ["old.results.csv", "moved.csv"].map(|name| network.get_path(name));
    fs::rename(&paths[0], &paths[1]).unwrap();
    network.get_json("migrate .");
    pay_row("A", "").assert_result(1, "payments from before the upgrade");
    fs::rename(&paths[1], &paths[0]).unwrap();
    network.get_json("migrate .");
    pay_row("A", "").assert_result(8, "");
    pay_row("D", "").assert_result(0, "");
    assert_eq!(list_paid_amounts(directory, 700), [1, 1, 1, 2]);
}

#[tokio::test]
async fn a_migrated_row_without_other_values_needs_only_one_confirmation() {
    let network = start_after_old_run(1, "EndToEndId", &["", ""]).await;
    network.get_json("migrate .");
    for (reference, option, expected_code) in
        [("A", "", 1), ("A", "--allow-duplicate", 0), ("B", "", 0)]
    {
        write_rows(&network, "new", "EndToEndId", &[(0, reference)]);
        let arguments = format!("new.csv --run-id {reference} {option}");
        pay_file(network.directory.path(), &arguments).assert_result(expected_code, "");
    }
}
