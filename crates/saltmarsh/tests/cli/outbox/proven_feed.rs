//! Protocol version 5, in which one untrusted server proves the record complete.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Client, ClientOptions, Outcome, ParticipantId};
use saltmarsh_types::{Decode, Encode, RangePage, RangeProof};

use super::omission::{ProxyResult, connect_through_handler, forward_request, start_proxy};
use super::version_5_upgrade::upgrade_to_version_5;
use super::*;
use crate::support::TIMEOUT;

/// Returns participant `index`, whose only endpoint is a proxy of validator 0.
pub async fn connect_to_one_server<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    index: u32,
    handle_request: impl Fn(String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> Participant {
    connect_with_timeouts(network, index, (TIMEOUT, TIMEOUT), handle_request).await
}

/// Like [`connect_to_one_server`] for participant 0, whose calls are expected to reach their timeouts.
pub async fn connect_to_lying_server<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    handle_request: impl Fn(String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> Participant {
    let timeouts = (Duration::from_secs(3), Duration::from_secs(6));
    connect_with_timeouts(network, 0, timeouts, handle_request).await
}

pub async fn connect_with_timeouts<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    index: u32,
    (read_timeout, submit_timeout): (Duration, Duration),
    handle_request: impl Fn(String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> Participant {
    let genesis = load_participant(network, 0).client().genesis().clone();
    let url = genesis.validator_set().members()[0].api_url.clone();
    let config_path = (network.generated.layout).get_participant_config_file(ParticipantId(index));
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    options.endpoints.truncate(1);
    (options.read_timeout, options.submit_timeout) = (read_timeout, submit_timeout);
    let proxy_url = start_proxy(move |request| handle_request(url.clone(), request));
    options.endpoints[0].url = Some(proxy_url.await);
    Participant::from_client(Client::new(genesis, options).unwrap(), &config_path).unwrap()
}

/// Applies `edit_page` to the range proof in the response, and hides all payments from unproven reads.
pub async fn forge_pages(
    url: String,
    request: Request<Incoming>,
    edit_page: impl Fn(&mut RangePage),
) -> ProxyResult {
    let (mut head, body) = forward_request(url, request, true).await?.into_parts();
    let mut body = body.collect().await?.to_bytes();
    if let Ok(mut proof) = RangeProof::from_bytes(body.clone()) {
        edit_page(&mut proof.pages[0]);
        body = proof.to_bytes().into();
    } else if let Ok(mut page) = RangePage::from_bytes(body.clone()) {
        edit_page(&mut page);
        body = page.to_bytes().into();
    }
    head.headers.remove(http::header::CONTENT_LENGTH);
    Ok(Response::from_parts(head, Full::new(body)))
}

pub fn remove_receipts(page: &mut RangePage) {
    page.entries.clear();
    page.claims.blocks.retain(|block| block.receipts.is_empty());
}

fn understate_count(page: &mut RangePage) {
    if let Some(claim) = &mut page.head {
        claim.head.items[0].item.log_end = Default::default();
    }
}

/// Every page is valid, and none advances.
pub fn remove_claims(page: &mut RangePage) {
    if !page.entries.is_empty() {
        remove_receipts(page);
        page.head = None;
    }
}

pub async fn open_for(network: &Network, participant: Participant, host_name: &str) -> Outbox {
    let options = build_options(network.get_path(host_name));
    Outbox::open(participant, options).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_through_one_server_without_an_unproven_statement() {
    let network = start_network(4, ProtocolVersion::V5);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..3).await;
    let paths = Arc::new(Mutex::new(Vec::new()));
    let record_path = {
        let paths = paths.clone();
        move |url, request: Request<Incoming>| {
            paths.lock().unwrap().push(request.uri().path().to_owned());
            forward_request(url, request, true)
        }
    };
    let participant = connect_to_one_server(&network, 0, record_path).await;
    participant.client().raise_min_height(first[0].height());
    let outbox = open_for(&network, participant, "second").await;
    let found = outbox.find_payments(&[build_payment(1).reference]).await;
    assert_eq!(found.unwrap()[0].unwrap().receipt, first[1].receipt);
    pay_numbers(&outbox, 0..6).await;
    outbox.close().await.unwrap();
    assert_paid_once(&network, 6).await;
    let is_unproven = |path: &&String| path.ends_with("/references") || *path == "/v1/feed";
    assert_eq!(paths.lock().unwrap().iter().find(is_unproven), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_hides_a_payment_causes_an_error_and_no_batch() {
    let network = &start_network(4, ProtocolVersion::V5);
    let paid = pay_numbers(&open_outbox(network, "first").await, 0..1).await[0];
    let edits: [fn(&mut RangePage); 3] = [remove_receipts, understate_count, remove_claims];
    let checks = edits
        .into_iter()
        .enumerate()
        .map(async |(index, edit_page)| {
            let forge = move |url, request| forge_pages(url, request, edit_page);
            let (host_name, references) = (format!("host-{index}"), [paid.payment.reference]);
            let participant = connect_to_lying_server(network, forge).await;
            participant.client().raise_min_height(paid.height());
            let outbox = open_for(network, participant, &host_name).await;
            let (sent, found) = tokio::join!(
                outbox.send_payment(paid.payment),
                outbox.find_payments(&references)
            );
            assert!(sent.is_err() && found.is_err(), "{sent:?} {found:?}");
            outbox.close().await.unwrap();
            let participant = connect_through_handler(network, 2, forge).await;
            let outbox = open_for(network, participant, &host_name).await;
            assert_eq!(pay_numbers(&outbox, 0..1).await[0].receipt, paid.receipt);
        });
    futures_util::future::join_all(checks).await;
    let entries = read_feed(&load_participant(network, 0)).await;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| entry.outcome)),
        [Outcome::Settled]
    );
}

/// The server hides every payment from the pages and counts that have no proof of completeness.
#[tokio::test(flavor = "multi_thread")]
async fn a_head_reveals_an_omission_that_precedes_version_5() {
    let network = start_network(4, ProtocolVersion::V4);
    let _ = pay_without_guard(&network, 0).await;
    upgrade_to_version_5(&network);
    let later = pay_without_guard(&network, 1).await;
    let hide_payments = |url, request| forward_request(url, request, true);
    let participant = connect_to_one_server(&network, 0, hide_payments).await;
    participant.client().raise_min_height(later.cursor.height);
    // No unproven page skips a block of version 5.
    let mut feed = participant.client().open_feed(FeedOptions {
        participant: Some(ParticipantId(0)),
        ..FeedOptions::default()
    });
    let mut cursors = Vec::new();
    while feed.position() <= later.cursor {
        cursors.extend(
            feed.next_final_page()
                .await
                .unwrap()
                .iter()
                .map(|entry| entry.cursor),
        );
    }
    assert_eq!(cursors, [later.cursor]);
    let outbox = open_for(&network, participant, "host").await;
    let result = outbox.find_payments(&[build_payment(0).reference]).await;
    assert_eq!(result, Err(OutboxError::IncompleteFeed));
    outbox.close().await.unwrap();
    pay_numbers(&open_outbox(&network, "host").await, 0..3).await;
    assert_paid_once(&network, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_blocks_cause_a_gap_only_if_the_head_counts_a_missing_payment() {
    let network = start_pruning_network(ProtocolVersion::V5);
    network.get_json(&format_transfer(0));
    let incoming = "transfer --from 250 --to 0 --amount 1 --config participants/1.toml";
    wait_for_pruning(&network, &network.get_json(incoming)["height"]);
    assert_eq!(network.get_json(&format_transfer(0))["already_paid"], true);
    assert_eq!(network.get_json(&format_transfer(1))["already_paid"], false);
    let gap_end = pay_without_guard(&network, 2).await.cursor.height;
    wait_for_pruning(&network, &gap_end.0.into());
    let outbox = open_outbox(&network, crate::support::STATE_DIRECTORY).await;
    let result = outbox.send_payment(build_payment(2)).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}
