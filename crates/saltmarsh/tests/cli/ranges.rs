//! Proofs that a feed or a statement omits nothing, from real validators of protocol version 5.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::{
    Client, ClientOptions, Feed, FeedOptions, ParticipantId, RangeEnd, RangeStart,
};
use saltmarsh_types::testing::build_batch_id;
use saltmarsh_types::{Cursor, Decode, Encode, Height, ProtocolVersion, RangeProof, RangeSubject};
use serde_json::Value;
use tempfile::TempDir;

use crate::outbox::omission::{ProxyResult, connect_through_handler, forward_request, start_proxy};
use crate::sdk::load_participant;
use crate::support::{Network, TIMEOUT, wait_until};
use crate::version_5::{BALANCE, start_version_5_network};

const BANK_B: &str = "--config participants/1.toml";

/// Account 0 pays 1,250 twice. Between those payments, one exceeds its balance. Returns the heights.
fn send_payments(network: &Network) -> [u64; 3] {
    [(1250, 0), (BALANCE + 1, 3), (1250, 0)].map(|(amount, exit_code)| {
        let output = network.run_command(&format!(
            "transfer --from 0 --to 250 --amount {amount} --json"
        ));
        output.parse_json(exit_code)["height"].as_u64().unwrap()
    })
}

/// Waits until `subject` can be proven, and returns the report of its offline verification.
#[track_caller]
fn prove_range(network: &Network, subject: &str) -> Value {
    wait_until(|| {
        let output = network.run_command(&format!("proof {subject}"));
        assert!(
            output.exit_code == 0 || output.stderr.contains("checkpoint_not_found"),
            "{output:?}"
        );
        output.exit_code == 0
    });
    network.get_json("verify proof.bin --genesis genesis.json --allow-rejected")
}

fn list_heights(report: &Value) -> Vec<u64> {
    let receipts = report["receipts"].as_array().unwrap().iter();
    receipts
        .map(|receipt| receipt["height"].as_u64().unwrap())
        .collect()
}

fn check_proofs(network: &Network, heights @ [first, second, last]: [u64; 3]) {
    let report = prove_range(network, &format!("feed 0 --to-height {last}"));
    assert_eq!(list_heights(&report), heights);
    let report = prove_range(network, &format!("feed 1 --to-height {last} {BANK_B}"));
    assert_eq!(list_heights(&report), [first, last]);

    let report = prove_range(network, &format!("statement 0 --to-height {last}"));
    assert_eq!(list_heights(&report), [first, last]);
    assert_eq!(report["range"]["opening_balance"], "100000000");
    assert_eq!(report["range"]["closing_balance"], "99997500");
    let output = network.run_command("verify proof.bin --genesis genesis.json");
    output.assert_result(0, "all settled transfers of account 0");

    let report = prove_range(
        network,
        &format!(
            "statement 0 --from-height {} --to-height {second}",
            second + 1
        ),
    );
    assert!(list_heights(&report).is_empty());
    assert_eq!(report["range"]["closing_balance"], "99998750");
    assert_eq!(report["range"]["next_cursor"], format!("{last}:0"));
}

#[test]
fn feeds_statements_and_past_balances_are_proven_before_and_after_archiving() {
    let directory = TempDir::new().unwrap();
    let location = directory.path();
    let mut network = Network::generate(1, |spec| {
        (spec.protocol_version, spec.initial_balance) = (ProtocolVersion::V5, BALANCE);
        (
            spec.parameters.block_interval_ms,
            spec.parameters.term_duration_ms,
        ) = (2, 50);
        spec.parameters.checkpoint_interval_blocks = 128;
        spec.node_config.archive =
            Some(toml::from_str(&format!("location = {location:?}")).unwrap());
        spec.node_config.storage.max_payload_bytes = Some(0);
    });
    network.start_validators();
    let heights = send_payments(&network);
    check_proofs(&network, heights);
    network.restart_validators();
    network.wait_for_pruning(0, heights[2]);
    wait_until(|| network.get_gauge(0, "header_prune_height") > heights[2]);
    // This empties the caches.
    network.restart_validators();
    check_proofs(&network, heights);
    let report = network.get_json(&format!("audit {}", location.display()));
    assert_eq!(report["transfer_count"], 3);
}

#[test]
fn participant_gets_no_range_of_another() {
    let mut network = Network::generate(1, |spec| {
        (spec.protocol_version, spec.has_loopback_tokens) = (ProtocolVersion::V5, true);
    });
    network.start_validators();
    prove_range(&network, &format!("feed 1 --to-height 1 {BANK_B}"));
    for subject in ["feed 0", "feed authority", "statement 0"] {
        let output = network.run_command(&format!("proof {subject} --to-height 1 {BANK_B}"));
        output.assert_result(1, "forbidden");
    }
}

#[test]
fn expiry_is_proven_only_for_a_batch_that_did_not_execute() {
    let network = start_version_5_network(1, 3000);
    let payment = network.get_json("transfer --from 0 --to 250 --amount 1");
    let executed: saltmarsh_types::BatchId = payment["batch_id"].as_str().unwrap().parse().unwrap();
    let expired = build_batch_id(executed.timestamp_ms(), 1);
    network
        .run_command(&format!("proof expiry {executed}"))
        .assert_result(1, "has executed");
    network
        .run_command(&format!("proof expiry {expired}"))
        .assert_result(0, "Wrote proof.bin");
    for (key, exit_code) in [
        (format!("0:{expired}"), 0),
        (format!("0:{executed}"), 3),
        (format!("1:{expired}"), 3),
    ] {
        let output = network.run_command(&format!(
            "verify proof.bin --genesis genesis.json --expect-expired {key}"
        ));
        output.assert_result(exit_code, "all receipts of participant 0");
    }
    let mut proof =
        RangeProof::from_bytes(fs::read(network.get_path("proof.bin")).unwrap()).unwrap();
    proof.pages[0].entries.clear();
    fs::write(network.get_path("proof.bin"), proof.to_bytes()).unwrap();
    network
        .run_command("verify proof.bin --genesis genesis.json")
        .assert_result(1, "lacks its entry");
}

/// `network` has one validator.
pub fn upgrade_to_version_5(network: &Network) {
    for arguments in [
        "export validators",
        "governance propose --protocol-version 5",
        "governance approve proposal.json --administration-key administration/0.key",
        "governance submit proposal.json approval-0.json",
    ] {
        network.run_command(arguments).assert_result(0, "");
    }
}

fn open_feed(client: &Client) -> Feed {
    client.open_feed(FeedOptions {
        participant: Some(ParticipantId(0)),
        include_rejected: true,
        ..FeedOptions::default()
    })
}

async fn read_heights(feed: &mut Feed, entry_count: usize) -> Vec<u64> {
    let mut heights = Vec::new();
    while heights.len() < entry_count {
        let entry = tokio::time::timeout(TIMEOUT, feed.next_entry()).await;
        heights.push(entry.unwrap().unwrap().cursor.height.0);
    }
    heights
}

/// Answers a request for the start of a feed with the true page from `cursor`, relabeled.
async fn skip_receipts(url: String, mut request: Request<Incoming>, cursor: u64) -> ProxyResult {
    let target = request.uri().path_and_query().unwrap().to_string();
    *request.uri_mut() = target
        .replace("cursor=0%3A0", &format!("cursor={cursor}"))
        .parse()?;
    let (mut head, body) = forward_request(url, request, false).await?.into_parts();
    let mut body = body.collect().await?.to_bytes();
    if let Ok(mut proof) = RangeProof::from_bytes(body.clone()) {
        proof.pages[0].cursor = Cursor::default();
        body = proof.to_bytes().into();
        head.headers.remove(http::header::CONTENT_LENGTH);
    }
    Ok(Response::from_parts(head, Full::new(body)))
}

#[tokio::test(flavor = "multi_thread")]
async fn sdk_detects_and_replaces_a_validator_that_omits_receipts() {
    let network = start_version_5_network(4, 60_000);
    let heights = send_payments(&network);
    for skipped_height in heights {
        let forward = move |url, request| skip_receipts(url, request, skipped_height + 1);
        let participant = connect_through_handler(&network, 2, forward).await;
        let pinned = participant
            .client()
            .pin_validator(saltmarsh_client::ValidatorId(0));
        let error = open_feed(&pinned).next_page(false).await.unwrap_err();
        assert!(error.to_string().contains("may omit"), "{error}");
        assert_eq!(
            read_heights(&mut open_feed(participant.client()), 3).await,
            heights
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sdk_refuses_a_true_page_with_a_receipt_outside_the_requested_range() {
    let network = start_version_5_network(1, 60_000);
    let [first, second, last] = send_payments(&network);
    let report = prove_range(&network, &format!("feed 0 --to-height {last}"));
    let get_time_ms = |height: u64| {
        let mut blocks = report["blocks"].as_array().unwrap().iter();
        let block = blocks.find(|block| block["height"] == height).unwrap();
        block["timestamp_ms"].as_u64().unwrap()
    };
    let (second_ms, end_ms) = (get_time_ms(second), get_time_ms(last) + 1);
    wait_until(|| network.get_json("status")["finalized_timestamp_ms"].as_u64() >= Some(end_ms));
    let origin = RangeStart::Cursor(Cursor::default());
    for (start, end, parameter, requested, served) in [
        (
            origin,
            RangeEnd::Height(Height(first)),
            "to_height",
            first,
            last,
        ),
        (
            origin,
            RangeEnd::TimeMs(second_ms),
            "to_time_ms",
            second_ms,
            end_ms,
        ),
        (
            RangeStart::TimeMs(second_ms),
            RangeEnd::Height(Height(last)),
            "from_time_ms",
            second_ms,
            get_time_ms(first),
        ),
    ] {
        let subject = RangeSubject::Feed(ParticipantId(0));
        let participant = load_participant(&network, 0);
        let result = participant.client().get_range_proof(subject, start, end);
        assert!(result.await.unwrap().contents.receipts().len() < 3);

        let forward = move |url, mut request: Request<Incoming>| {
            let target = request.uri().path_and_query().unwrap().to_string();
            let [requested, served] =
                [requested, served].map(|value| format!("{parameter}={value}"));
            *request.uri_mut() = target.replace(&requested, &served).parse().unwrap();
            forward_request(url, request, false)
        };
        let participant = connect_through_handler(&network, 1, forward).await;
        let client = participant
            .client()
            .pin_validator(saltmarsh_client::ValidatorId(0));
        let result = client.get_range_proof(subject, start, end).await;
        let error = result.map(|proof| proof.contents.receipts().len());
        let error = error.expect_err(parameter).to_string();
        assert!(error.contains("outside the requested range"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn consumer_of_short_pages_gets_each_entry_once_and_paces_its_requests() {
    let network = start_version_5_network(1, 60_000);
    let heights = send_payments(&network);
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    // Each page has one receipt, and none waits for it.
    let forward = move |url, mut request: Request<Incoming>| {
        let target = request.uri().path_and_query().unwrap().to_string();
        assert!(!target.starts_with("/v1/feed") && !target.starts_with("/v1/finalizations"));
        counter.fetch_add(
            target.starts_with("/v1/proofs/feeds").into(),
            Ordering::Relaxed,
        );
        let target = target
            .replace("limit=10000", "limit=1")
            .replace("wait_ms=2000", "wait_ms=0");
        *request.uri_mut() = target.parse().unwrap();
        forward_request(url, request, false)
    };
    let participant = connect_through_handler(&network, 1, forward).await;
    let mut feed = open_feed(participant.client());
    assert_eq!(read_heights(&mut feed, 3).await, heights);
    assert!(feed.next_page(true).await.unwrap().is_empty());
    assert!(feed.position().height.0 > heights[2]);
    let (first_count, started_at) = (request_count.load(Ordering::Relaxed), Instant::now());
    for _ in 0..4 {
        assert!(feed.next_page(true).await.unwrap().is_empty());
    }
    assert!(first_count >= 4 && started_at.elapsed() >= Duration::from_secs(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_download_of_many_pages_outlasts_the_heads_of_its_certificate() {
    let network = Arc::new(start_version_5_network(1, 60_000));
    let heights = send_payments(&network);
    let observed_network = network.clone();
    // Each page has one receipt. The first arrives after the validator has discarded 32 blocks' heads.
    let forward = move |url, mut request: Request<Incoming>| {
        let target = request.uri().path_and_query().unwrap().to_string();
        if target.contains("cursor=0%3A0") {
            let height = observed_network.get_gauge(0, "finalized_height");
            tokio::task::block_in_place(|| observed_network.wait_for_height(height + 33));
        }
        *request.uri_mut() = target.replace("limit=10000", "limit=1").parse().unwrap();
        forward_request(url, request, false)
    };
    let participant = connect_through_handler(&network, 1, forward).await;
    let (start, end) = (
        RangeStart::Cursor(Cursor::default()),
        RangeEnd::Height(Height(heights[2])),
    );
    let subject = RangeSubject::Feed(ParticipantId(0));
    let proof = participant
        .client()
        .get_range_proof(subject, start, end)
        .await
        .unwrap();
    assert_eq!(proof.contents.pages().len(), 4);
    fs::write(network.get_path("proof.bin"), proof.file).unwrap();
    let report = network.get_json("verify proof.bin --genesis genesis.json --allow-rejected");
    assert_eq!(list_heights(&report), heights);
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_continues_with_proofs_after_the_upgrade_to_version_5() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V4);
    network.start_validators();
    let pay = || {
        network.get_json("transfer --from 0 --to 250 --amount 1")["height"]
            .as_u64()
            .unwrap()
    };
    let old_height = pay();
    upgrade_to_version_5(&network);
    let new_height = pay();
    let participant = load_participant(&network, 0);
    let mut feed = open_feed(participant.client());
    assert_eq!(read_heights(&mut feed, 2).await, [old_height, new_height]);
    let last_height = pay();
    assert_eq!(read_heights(&mut feed, 1).await, [last_height]);

    let first_height = participant
        .client()
        .find_first_proven_cursor()
        .unwrap()
        .height;
    let prove_from = |height| {
        network.run_command(&format!(
            "proof feed 0 --from-height {height} --to-height {last_height}"
        ))
    };
    prove_from(first_height.previous())
        .assert_result(1, &format!("its proofs start at {first_height}:0"));
    prove_from(first_height).assert_result(0, "in epoch 1");
}

#[tokio::test(flavor = "multi_thread")]
async fn consumer_leaves_a_validator_that_proves_only_old_pages() {
    let network = start_version_5_network(4, 60_000);
    // The first validator that is asked for a page answers each request as of that moment.
    let stale_source = Arc::new(OnceLock::new());
    let forward = move |url: String, mut request: Request<Incoming>| {
        let stale_source = stale_source.clone();
        async move {
            let target = request.uri().path_and_query().unwrap().to_string();
            if !target.starts_with("/v1/proofs/feeds") {
                return forward_request(url, request, false).await;
            }
            *request.uri_mut() = target.replace("wait_ms=2000", "wait_ms=0").parse()?;
            let (mut head, body) = forward_request(url.clone(), request, false)
                .await?
                .into_parts();
            let mut body = body.collect().await?.to_bytes();
            if let Ok(proof) = RangeProof::from_bytes(body.clone()) {
                let (stale_url, stale_proof) =
                    stale_source.get_or_init(|| (url.clone(), proof.clone()));
                if *stale_url == url {
                    let mut stale_proof = stale_proof.clone();
                    stale_proof.pages[0].cursor = proof.pages[0].cursor;
                    body = stale_proof.to_bytes().into();
                    head.headers.remove(http::header::CONTENT_LENGTH);
                }
            }
            Ok(Response::from_parts(head, Full::new(body)))
        }
    };
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions::from_file(&file).unwrap();
    for (endpoint, member) in options
        .endpoints
        .iter_mut()
        .zip(genesis.validator_set().members())
    {
        let (url, forward) = (member.api_url.clone(), forward.clone());
        endpoint.url = Some(start_proxy(move |request| forward(url.clone(), request)).await);
    }
    let mut feed = open_feed(&Client::new(genesis, options).unwrap());
    assert!(feed.next_page(true).await.unwrap().is_empty());
    let heights = send_payments(&network);
    assert_eq!(read_heights(&mut feed, 3).await, heights);
}

#[tokio::test(flavor = "multi_thread")]
async fn consumer_of_holds_reads_streamed_pages_and_discards_those_after_an_omission() {
    let network = start_version_5_network(1, 60_000);
    // The counts of single pages and of streams, and the height before which streams omit the receipts.
    let state = Arc::new([0; 3].map(AtomicUsize::new));
    let proxy_state = state.clone();
    let forward = move |url, mut request: Request<Incoming>| {
        let (path, [page_count, stream_count, first_height]) =
            (request.uri().path(), &*proxy_state);
        if path.starts_with("/v1/proofs/feeds") && path.ends_with("/stream") {
            stream_count.fetch_add(1, Ordering::SeqCst);
            // This proxy forwards only complete responses.
            let target = match first_height.load(Ordering::SeqCst) {
                0 => request
                    .uri()
                    .to_string()
                    .replace("wait_ms=2000", "wait_ms=200"),
                height => format!("{path}?cursor={height}:0&wait_ms=200"),
            };
            *request.uri_mut() = target.parse().unwrap();
        } else if path.starts_with("/v1/proofs/feeds") {
            page_count.fetch_add(1, Ordering::SeqCst);
        }
        forward_request(url, request, false)
    };
    let participant = connect_through_handler(&network, 1, forward).await;
    let [page_count, stream_count, first_height] = &*state;
    let (started_at, mut cursor) = (Instant::now(), Cursor::default());
    let open_feed = |cursor: saltmarsh_api::Cursor| {
        participant.client().open_feed(FeedOptions {
            cursor: cursor.into(),
            participant: Some(ParticipantId(0)),
            include_holds: true,
            ..FeedOptions::default()
        })
    };
    // The validator must survive a response without any frame.
    let mut idle_feed = open_feed(cursor);
    for should_wait in [false, true] {
        assert!(idle_feed.next_page(should_wait).await.unwrap().is_empty());
    }
    for should_omit in [false, true] {
        loop {
            let mut feed = open_feed(cursor);
            assert!(feed.next_page(false).await.unwrap().is_empty());
            let [first, _, last] = send_payments(&network);
            first_height.store(
                if should_omit { last as usize } else { 0 },
                Ordering::SeqCst,
            );
            for count in [page_count, stream_count] {
                count.store(0, Ordering::SeqCst);
            }
            assert_eq!(read_heights(&mut feed, 2).await, [first, last]);
            cursor = feed.position();
            let has_requested_page = page_count.load(Ordering::SeqCst) > 0;
            if stream_count.load(Ordering::SeqCst) > 0 && has_requested_page == should_omit {
                break;
            }
            assert!(started_at.elapsed() < TIMEOUT, "should_omit {should_omit}");
        }
    }
}
