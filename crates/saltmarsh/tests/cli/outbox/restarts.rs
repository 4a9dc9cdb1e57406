//! Restart records. A proxy serves them, so that a test can also hide one or show another chain.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use saltmarsh_api::{BundleRequest, ClaimRequest, paths};
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_node::KeyDirectory;
use saltmarsh_types::testing::build_restart_record;
use saltmarsh_types::{Encode, Header, Height, RestartHistory, ValidatorIndex};

use super::omission::{build_pruned_response, forward_without_incarnation, start_proxies};
use super::reversals::{DATA_DIRECTORY, add_blocks, copy_directory};
use super::*;

/// Returns a history whose only restart block is a new block of the only validator.
pub async fn sign_restart(network: &Network) -> RestartHistory {
    add_blocks(network, 1).await;
    let client = load_participant(network, 0).client().clone();
    let height = client.get_finalized_height().await.unwrap();
    let proof = client
        .get_proof(&[ClaimRequest::Block { height }])
        .await
        .unwrap();
    sign_restart_at(network, proof.contents.finalization().header())
}

/// Returns a history whose only restart block has `header`. The only validator signs it.
pub fn sign_restart_at(network: &Network, header: &Header) -> RestartHistory {
    let record = build_restart_record(&RestartHistory::default(), header);
    let keys = KeyDirectory::new(network.generated.layout.get_key_directory(0)).read_latest_keys();
    let validators = network.generated.genesis.validator_set();
    let signature = record.sign(validators, ValidatorIndex(0), &keys.unwrap().voting_key);
    RestartHistory::assemble(vec![record], validators, [signature]).unwrap()
}

/// The validator lacks the record that its proxy serves, so it would refuse a cursor with that record's tag.
fn remove_cursor_tag(uri: &str) -> String {
    match uri.split_once("%40") {
        Some((prefix, suffix)) => {
            prefix.to_owned() + suffix.trim_start_matches(|digit: char| digit.is_ascii_hexdigit())
        }
        None => uri.to_owned(),
    }
}

/// Opens the outbox of `host_name`. Its validator serves `history`, and lacks the header at `lost_heights`.
pub async fn open_with_history(
    network: &Network,
    host_name: &str,
    history: &RestartHistory,
    lost_heights: Range<Height>,
) -> Outbox {
    let encoding = Bytes::from(history.to_bytes());
    let config = start_proxies(network, move |_, url, request| {
        let (encoding, lost_heights) = (encoding.clone(), lost_heights.clone());
        async move {
            let (mut head, body) = request.into_parts();
            let body = body.collect().await?.to_bytes();
            head.uri = remove_cursor_tag(&head.uri.to_string()).parse()?;
            if head.uri.path() == paths::RESTARTS {
                return Ok(hyper::Response::new(Full::new(encoding)));
            }
            let is_lost = |claim: &ClaimRequest| matches!(claim, ClaimRequest::Block { height } if lost_heights.contains(height));
            if serde_json::from_slice(&body)
                .is_ok_and(|BundleRequest { claims }| claims.iter().any(is_lost))
            {
                return build_pruned_response();
            }
            let request = hyper::Request::from_parts(head, Full::new(body));
            forward_without_incarnation(url, request).await
        }
    });
    let config_path = network.get_path("proxy.toml");
    fs::write(&config_path, config.await).unwrap();
    let participant = Participant::from_config_file(config_path).unwrap();
    let options = build_options(network.get_path(host_name));
    Outbox::open(participant, options).await.unwrap()
}

pub const NO_HEIGHTS: Range<Height> = Height(0)..Height(0);

async fn pay_and_close(outbox: Outbox, numbers: Range<u32>) -> Vec<bool> {
    let receipts = pay_numbers(&outbox, numbers).await;
    // `close` reads the feed only briefly, and the tests need these payments in the record.
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    receipts.iter().map(|paid| paid.is_repeated).collect()
}

/// The host has paid 0 and 1, and the restart reverses payment 1. `survivor` has the reversed chain.
async fn restart_after_payments(network: &mut Network) -> RestartHistory {
    pay_and_close(open_outbox(network, "host").await, 0..1).await;
    copy_directory(network, DATA_DIRECTORY, "backup");
    add_blocks(network, 30).await;
    pay_and_close(open_outbox(network, "host").await, 1..2).await;
    copy_directory(network, DATA_DIRECTORY, "survivor");
    copy_directory(network, "backup", DATA_DIRECTORY);
    sign_restart(network).await
}

#[tokio::test(flavor = "multi_thread")]
async fn drops_the_entries_from_the_restart_height_on_without_their_headers() {
    let mut network = start_network(1, ProtocolVersion::V3);
    let history = restart_after_payments(&mut network).await;
    add_blocks(&network, 60).await;
    let end_height = load_participant(&network, 0)
        .client()
        .get_finalized_height()
        .await;
    let lost_heights = history.records()[0].height.next()..end_height.unwrap();
    // Both chains then count two payments.
    let _ = pay_without_guard(&network, 2).await;
    let hidden = RestartHistory::default();
    let outbox = open_with_history(&network, "host", &hidden, lost_heights.clone()).await;
    let result = outbox.send_payment(build_payment(1)).await;
    assert!(
        matches!(result, Err(OutboxError::HistoryPruned { .. })),
        "{result:?}"
    );
    drop(outbox);
    let outbox = open_with_history(&network, "host", &history, lost_heights).await;
    assert_eq!(pay_and_close(outbox, 0..3).await, [true, false, true]);
    assert_paid_once(&network, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn takes_no_result_from_a_survivor_of_the_reversed_chain() {
    let mut network = start_network(1, ProtocolVersion::V3);
    let history = restart_after_payments(&mut network).await;
    let outbox = open_with_history(&network, "informed", &history, NO_HEIGHTS).await;
    assert_eq!(pay_and_close(outbox, 0..1).await, [true]);
    copy_directory(&mut network, "survivor", DATA_DIRECTORY);
    // The survivor hides the record from the host that has stored it.
    let hidden = RestartHistory::default();
    for (host_name, history) in [("host", &history), ("new", &history), ("informed", &hidden)] {
        let outbox = open_with_history(&network, host_name, history, NO_HEIGHTS).await;
        let result = outbox.send_payment(build_payment(1)).await;
        assert!(
            matches!(result, Err(OutboxError::ChainReplaced { .. })),
            "{host_name}: {result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_does_not_vouch_for_blocks_that_a_restart_without_one_has_reversed() {
    let mut network = start_network(1, ProtocolVersion::V3);
    restart_after_payments(&mut network).await;
    // The host's record continues past the first restart's height, and past that of the second.
    copy_directory(&mut network, DATA_DIRECTORY, "current");
    copy_directory(&mut network, "survivor", DATA_DIRECTORY);
    add_blocks(&network, 80).await;
    pay_and_close(open_outbox(&network, "host").await, 2..3).await;
    copy_directory(&mut network, "current", DATA_DIRECTORY);
    add_blocks(&network, 50).await;
    let history = sign_restart(&network).await;
    let outbox = open_with_history(&network, "host", &history, NO_HEIGHTS).await;
    assert_eq!(pay_and_close(outbox, 0..3).await, [true, false, false]);
    assert_paid_once(&network, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_record_keeps_the_pruned_payments_of_the_restarted_chain() {
    let network = start_pruning_network(ProtocolVersion::V3);
    let history = sign_restart(&network).await;
    wait_for_pruning(&network, &network.get_json(&format_transfer(0))["height"]);
    let host_name = crate::support::STATE_DIRECTORY;
    let outbox = open_with_history(&network, host_name, &history, NO_HEIGHTS).await;
    assert_eq!(pay_and_close(outbox, 0..2).await, [true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_that_reverses_a_payment_causes_no_gap_for_the_pruned_ones() {
    let mut network = start_pruning_network(ProtocolVersion::V3);
    wait_for_pruning(&network, &network.get_json(&format_transfer(0))["height"]);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    add_blocks(&network, 60).await;
    network.get_json(&format_transfer(1));
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let history = sign_restart(&network).await;
    let host_name = crate::support::STATE_DIRECTORY;
    let outbox = open_with_history(&network, host_name, &history, NO_HEIGHTS).await;
    assert_eq!(pay_and_close(outbox, 0..2).await, [true, false]);
}
