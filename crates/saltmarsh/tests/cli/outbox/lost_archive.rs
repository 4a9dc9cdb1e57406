//! Blocks and headers that are unavailable for good. A proxy emulates the validator that has lost them.

use std::time::Duration;

use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Incoming;
use saltmarsh_api::{BundleRequest, ClaimRequest, paths};
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Cursor, Outcome};
use saltmarsh_types::Height;

use super::holds::{LONG_TIMEOUT, build_hold, load_payee, receive_hold};
use super::omission::{
    ProxyResult, build_outage_response, forward_request, parse_query_height, serve_pruned_history,
};
use super::proven_feed::{connect_to_lying_server, connect_to_one_server, connect_with_timeouts};
use super::reversals::add_blocks;
use super::*;
use crate::support::TIMEOUT;

/// Serves no block up to `lost_height`. Its status states that if `is_reported`.
async fn serve_lost_archive(
    url: String,
    request: Request<Incoming>,
    lost_height: Height,
    is_reported: bool,
) -> ProxyResult {
    if is_reported && request.uri().path() == paths::STATUS {
        return serve_pruned_history(url, request, lost_height.next()).await;
    }
    let mut heights = Vec::from_iter(parse_query_height(&request, "cursor="));
    let block = request.uri().path().strip_prefix("/v1/proofs/blocks/");
    heights.extend(block.and_then(|text| text.parse::<Height>().ok()));
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    if let Ok(BundleRequest { claims }) = serde_json::from_slice(&body) {
        heights.extend(claims.iter().filter_map(|claim| match claim {
            ClaimRequest::Block { height } => Some(*height),
            _ => None,
        }));
    }
    if heights.iter().any(|&height| height <= lost_height) {
        return build_outage_response();
    }
    forward_request(url, Request::from_parts(head, Full::new(body)), false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_only_after_the_blocks_of_a_lost_archive_are_accepted() {
    let network = &Network::start(1);
    let outbox = open_outbox(network, "old-host").await;
    let paid_height = pay_numbers(&outbox, 0..1).await[0].height();
    outbox.close().await.unwrap();
    add_blocks(network, 2).await;
    let client = load_participant(network, 0).client().clone();
    let lost_height = client.get_finalized_height().await.unwrap();
    add_blocks(network, 40).await;
    let send_payment = async |host_name, number, accepted_pruned_height, is_reported| {
        let serve = move |url, request| serve_lost_archive(url, request, lost_height, is_reported);
        let options = OutboxOptions {
            accepted_pruned_height,
            ..build_options(network.get_path(host_name))
        };
        let participant = connect_to_lying_server(network, serve).await;
        let outbox = Outbox::open(participant, options).await.unwrap();
        let result = outbox.send_payment(build_payment(number)).await;
        outbox.close().await.unwrap();
        result
    };
    let checks = [("old-host", 1), ("new-host", 2)].map(async |(host_name, number)| {
        for (accepted_height, is_reported) in [
            (None, true),
            (Some(paid_height.previous()), true),
            (Some(lost_height), false),
        ] {
            let result = send_payment(host_name, 0, accepted_height, is_reported).await;
            assert!(
                result.is_err(),
                "{host_name}, {accepted_height:?}: {result:?}"
            );
        }
        // The client's timeouts are short, so a busy machine can fail a call.
        let started_at = std::time::Instant::now();
        while let Err(error) = send_payment(host_name, number, Some(lost_height), true).await {
            assert!(started_at.elapsed() < TIMEOUT, "{host_name}: {error}");
        }
    });
    futures_util::future::join_all(checks).await;
    assert_paid_once(network, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reference_in_a_lost_archive_is_uncertain_and_fails_no_new_payment() {
    let network = &Network::start(1);
    let outbox = open_outbox(network, "host").await;
    pay_numbers(&outbox, 0..3).await;
    outbox.close().await.unwrap();
    add_blocks(network, 2).await;
    let client = load_participant(network, 0).client().clone();
    let lost_height = client.get_finalized_height().await.unwrap();
    add_blocks(network, 40).await;
    let serve = move |url, request| serve_lost_archive(url, request, lost_height, true);
    let timeouts = (Duration::from_secs(3), TIMEOUT);
    let participant = connect_with_timeouts(network, 0, timeouts, serve).await;
    let options = OutboxOptions {
        accepted_pruned_height: Some(lost_height),
        ..build_options(network.get_path("host"))
    };
    let outbox = Outbox::open(participant, options).await.unwrap();
    // The read timeout is short, so a busy machine can fail an attempt.
    for attempt_count in 1.. {
        let results = outbox.send_payments((0..5).map(build_payment));
        let results: Vec<_> = results.collect().await;
        let uncertain_results = results
            .iter()
            .filter(|result| matches!(result, Err(OutboxError::UncertainResult { .. })));
        if (uncertain_results.count(), results.iter().flatten().count()) == (3, 2) {
            break;
        }
        assert!(attempt_count < 5, "{results:?}");
    }
    outbox.close().await.unwrap();
    assert_paid_once(network, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_in_an_unavailable_archive_does_not_delay_a_new_one() {
    const LOST_HEIGHT: Height = Height(1023);
    let mut network = Network::generate(1, |spec| spec.parameters.block_interval_ms = 1);
    network.start_validators();
    let payee = load_payee(&network);
    // An idle network makes blocks slowly.
    let loader = load_participant(&network, 1);
    while loader.client().min_height() <= LOST_HEIGHT {
        let transfer = saltmarsh_types::testing::build_transfer(250, 251, 1);
        let _ = loader.send_transfer(transfer).await.unwrap();
    }
    let serve = |url, request: Request<Incoming>| async move {
        match parse_query_height(&request, "cursor=") {
            Some(height) if height <= LOST_HEIGHT => build_outage_response(),
            _ => forward_request(url, request, false).await,
        }
    };
    let payer = connect_to_one_server(&network, 0, serve).await;
    let hold = build_hold(&network, 0, LONG_TIMEOUT).await;
    let receipt = payer.send_transfer(hold.into()).await.unwrap();
    let entry = receive_hold(&payee, 0).await;
    let _ = payee.accept_hold(&entry).await.unwrap();
    let [old_cursor, new_cursor] = [Cursor::from_height(Height(1)), receipt.cursor]
        .map(|cursor| payer.client().get_hold_cursor(cursor));
    tokio::select! {
        biased;
        result = payer.wait_for_hold(old_cursor) => panic!("the old hold ended first: {result:?}"),
        result = payer.wait_for_hold(new_cursor) => {
            assert_eq!(result.unwrap().to_outcome(), Outcome::Settled);
        }
    }
}
