//! A validator or an outage that hides a participant's payments from it, emulated by a proxy.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{BundleRequest, ClaimRequest, Cursor, FeedPage};
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Client, ClientOptions, Outcome, ValidatorId};
use saltmarsh_types::Height;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::*;
use crate::payment_files::assert_paid_amount;
use crate::support::{TIMEOUT, run_command, wait_until};

type ProxyResult = anyhow::Result<Response<Full<Bytes>>>;

pub async fn forward_request(
    validator_url: String,
    request: Request<impl Body<Error: std::error::Error + Send + Sync + 'static>>,
    should_hide_payments: bool,
) -> ProxyResult {
    let (mut head, body) = request.into_parts();
    head.headers.remove(http::header::ACCEPT);
    let path = head.uri.path().to_owned();
    head.uri = format!("{validator_url}{}", head.uri.path_and_query().unwrap()).parse()?;
    let request = Request::from_parts(head, Full::new(body.collect().await?.to_bytes()));
    let client = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
        .http2_only(true)
        .build_http();
    let (mut head, body) = client.request(request).await?.into_parts();
    let mut body = body.collect().await?.to_bytes();
    if should_hide_payments
        && head.status.is_success()
        && (path.ends_with("/feed") || path.ends_with("/references"))
    {
        let mut value: Value = serde_json::from_slice(&body)?;
        for (name, replacement) in [
            ("entries", json!([])),
            ("reference_count", json!(0)),
            ("last_height", json!(0)),
        ] {
            value[name] = replacement;
        }
        body = value.to_string().into();
        head.headers.remove(http::header::CONTENT_LENGTH);
    }
    Ok(Response::from_parts(head, Full::new(body)))
}

/// Returns the proxy's URL.
pub async fn start_proxy<F: Future<Output = ProxyResult> + Send + 'static>(
    handle_request: impl Fn(Request<Incoming>) -> F + Clone + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let service = service_fn(handle_request.clone());
            let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service));
        }
    });
    url
}

/// Whether the request asks only for the validator's status or for certified headers and validator sets.
fn is_chain_request(path: &str, body: &[u8]) -> bool {
    match path.rsplit_once('/').unwrap() {
        ("/health", "ready") | ("/v1", "network" | "transitions") => true,
        ("/v1/finalizations" | "/v1/transitions" | "/v1/proofs/blocks", _) => true,
        ("/v1", "proofs") => serde_json::from_slice(body).is_ok_and(|BundleRequest { claims }| {
            claims
                .iter()
                .all(|claim| matches!(claim, ClaimRequest::Block { .. }))
        }),
        _ => false,
    }
}

/// Returns the URL of a proxy that neither reveals nor accepts any payment.
pub async fn start_proxy_without_payments(validator_url: String) -> String {
    start_proxy(move |request| {
        let validator_url = validator_url.clone();
        async move {
            let (head, body) = request.into_parts();
            let body = body.collect().await?.to_bytes();
            anyhow::ensure!(is_chain_request(head.uri.path(), &body));
            let request = Request::from_parts(head, Full::new(body));
            forward_request(validator_url, request, false).await
        }
    })
    .await
}

/// Returns participant 0 with the first `endpoint_count` validators, of which validator 0 lies.
async fn connect_through_proxy(network: &Network, endpoint_count: usize) -> Participant {
    let hide_payments = |validator_url, request| forward_request(validator_url, request, true);
    connect_through_handler(network, endpoint_count, hide_payments).await
}

/// Validators 0 and 1 are the nearest.
async fn connect_through_handler<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    endpoint_count: usize,
    forward_falsely: impl Fn(String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> Participant {
    let genesis = load_participant(network, 0).client().genesis().clone();
    let validator_url = genesis.validator_set().members()[0].api_url.clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    options.endpoints.truncate(endpoint_count);
    options.confirmation_count = NonZeroUsize::new(endpoint_count.min(2));
    assert_eq!(options.endpoints[0].validator, ValidatorId(0));
    let handle_request = move |request| forward_falsely(validator_url.clone(), request);
    options.endpoints[0].url = Some(start_proxy(handle_request).await);
    for index in 2..endpoint_count {
        let url = genesis.validator_set().members()[index].api_url.clone();
        let forward_slowly = move |request| {
            let response = forward_request(url.clone(), request, false);
            async {
                tokio::time::sleep(Duration::from_millis(200)).await;
                response.await
            }
        };
        options.endpoints[index].url = Some(start_proxy(forward_slowly).await);
    }
    Participant::from_client(Client::new(genesis, options).unwrap(), &config_path).unwrap()
}

async fn repeat_payment(
    network: &Network,
    endpoint_count: usize,
) -> Result<PaymentReceipt, OutboxError> {
    let options = OutboxOptions {
        is_durable: false,
        ..build_options(network.get_path("second"))
    };
    let outbox = Outbox::open(
        connect_through_proxy(network, endpoint_count).await,
        options,
    )
    .await?;
    let result = outbox.send_payment(build_payment(0)).await;
    outbox.close().await.and(result)
}

#[tokio::test]
async fn the_chain_rejects_a_guard_from_an_incomplete_feed() {
    let network = start_network(4, ProtocolVersion::V3);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    assert_eq!(
        repeat_payment(&network, 1).await,
        Err(OutboxError::IncompleteFeed)
    );
    let feed = read_feed(&load_participant(&network, 0)).await;
    assert_eq!(feed.last().unwrap().outcome, Outcome::GuardMismatch);
    // The record now has a position above the hidden payment.
    assert_eq!(
        repeat_payment(&network, 2).await.unwrap().receipt,
        first[0].receipt
    );
    assert_paid_once(&network, 1).await;
}

#[tokio::test]
async fn finds_a_payment_below_a_position_that_a_false_count_has_advanced() {
    let network = start_network(4, ProtocolVersion::V3);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    let references = [build_payment(0).reference];
    let participant = connect_through_proxy(&network, 1).await;
    participant
        .client()
        .raise_min_height(first[0].receipt.cursor.height.next());
    let options = build_options(network.get_path("second"));
    let outbox = Outbox::open(participant, options).await.unwrap();
    assert_eq!(outbox.find_payments(&references).await.unwrap(), [None]);
    outbox.close().await.unwrap();
    let found = open_outbox(&network, "second")
        .await
        .find_payments(&references)
        .await;
    assert_eq!(found.unwrap()[0].unwrap().receipt, first[0].receipt);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overstated_count_does_not_invalidate_a_record_of_pruned_payments() {
    let network = start_pruning_validators(4, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    let height = pay_numbers(&outbox, 0..1).await[0].receipt.cursor.height;
    let references = [build_payment(0).reference];
    let expected = outbox.find_payments(&references).await;
    outbox.close().await.unwrap();
    for validator in 0..4 {
        let arguments = format!("feed --cursor {height} --validator {validator}");
        wait_until(|| {
            network
                .run_command(&arguments)
                .stderr
                .contains("history_pruned")
        });
    }
    let overstate_count = |validator_url, request: Request<Incoming>| async move {
        let is_count = request.uri().path().ends_with("/references");
        let mut response = forward_request(validator_url, request, false).await?;
        if is_count {
            let body = response.body().clone().collect().await?.to_bytes();
            let text = String::from_utf8_lossy(&body);
            *response.body_mut() = text.replace("count\":1", "count\":9").into();
        }
        Ok(response)
    };
    let participant = connect_through_handler(&network, 3, overstate_count).await;
    let outbox = Outbox::open(participant, build_options(network.get_path("host")))
        .await
        .unwrap();
    assert_eq!(outbox.find_payments(&references).await, expected);
    pay_numbers(&outbox, 1..2).await;
}

#[tokio::test]
async fn merges_the_feeds_of_several_validators_without_guards() {
    let network = start_network(4, ProtocolVersion::V2);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    assert_eq!(
        repeat_payment(&network, 2).await.unwrap().receipt,
        first[0].receipt
    );
    assert_paid_once(&network, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_repeat_a_payment_that_is_pruned_before_its_acknowledgement_arrives() {
    const FILE_COMMAND: &str = "transfer --file payments.csv";
    for (version, command) in [
        (ProtocolVersion::V3, FILE_COMMAND),
        (ProtocolVersion::V2, FILE_COMMAND),
        (
            ProtocolVersion::V3,
            "transfer --from 0 --to 700 --amount 1 --reference A",
        ),
    ] {
        let mut network = Network::generate(1, |spec| {
            spec.protocol_version = version;
            spec.parameters.batch_ttl_ms = 6000;
            spec.node_config.storage.max_payload_bytes = Some(0);
            spec.node_config.storage.prune_without_archive = true;
        });
        network.start_validators();
        let genesis = load_participant(&network, 0).client().genesis().clone();
        let validator_url = genesis.validator_set().members()[0].api_url.clone();
        // The outage starts with the response that would acknowledge the payment.
        let [has_outage_started, has_outage_ended] =
            [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
        let outage = (has_outage_started, has_outage_ended.clone());
        let proxy_url = start_proxy(move |request| {
            let ((has_started, has_ended), validator_url) = (outage.clone(), validator_url.clone());
            async move {
                let response = forward_request(validator_url, request, false).await?;
                let body = response.body().clone().collect().await?.to_bytes();
                let is_acknowledgement = String::from_utf8_lossy(&body).contains("settled");
                has_started.fetch_or(is_acknowledgement, Ordering::SeqCst);
                anyhow::ensure!(
                    !has_started.load(Ordering::SeqCst) || has_ended.load(Ordering::SeqCst)
                );
                Ok(response)
            }
        })
        .await;
        let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
        fs::write(
            network.get_path("proxy.toml"),
            format!("{config}url = {proxy_url:?}\n"),
        )
        .unwrap();
        fs::write(
            network.get_path("payments.csv"),
            "payer,payee,amount\n0,700,0.01\n",
        )
        .unwrap();
        let (directory, arguments) = (
            network.get_path(""),
            format!("{command} --config proxy.toml"),
        );
        let run = std::thread::spawn(move || run_command(&directory, &arguments));
        wait_until(|| {
            network
                .run_command("feed --cursor 1")
                .stderr
                .contains("history_pruned")
        });
        // The ledger stores a batch's result until it expires, and this later batch expires last.
        let later = network.get_json("transfer --from 0 --to 0 --amount 0");
        let arguments = format!("batch {} --json", later["batch_id"].as_str().unwrap());
        wait_until(|| {
            let output = network.run_command(&arguments);
            (output.stdout + &output.stderr).contains("history_pruned")
        });
        has_outage_ended.store(true, Ordering::SeqCst);
        let output = run.join().unwrap();
        assert_paid_amount(&network, 1);
        output.assert_result(4, "history_pruned");
    }
}

/// Returns the number that follows `prefix` in the query.
pub fn parse_query_height(request: &Request<Incoming>, prefix: &str) -> Option<Height> {
    let (_, value) = request.uri().query()?.split_once(prefix)?;
    let mut numbers = value.split(|character: char| !character.is_ascii_digit());
    numbers.next()?.parse().ok().map(Height)
}

fn build_pruned_response() -> ProxyResult {
    let body = json!({"code": "history_pruned", "message": "pruned"});
    Ok(Response::builder()
        .status(410)
        .body(body.to_string().into())?)
}

/// Answers like a validator that has pruned the feed below `first_height`.
pub async fn serve_pruned_history(
    validator_url: String,
    request: Request<Incoming>,
    first_height: Height,
) -> ProxyResult {
    if parse_query_height(&request, "cursor=").is_some_and(|height| height < first_height) {
        return build_pruned_response();
    }
    let is_status = request.uri().path() == "/v1/status";
    let mut response = forward_request(validator_url, request, false).await?;
    if is_status && response.status().is_success() {
        let body = response.body().clone().collect().await?.to_bytes();
        let mut status: Value = serde_json::from_slice(&body)?;
        status["first_available_height"] = json!(first_height);
        *response.body_mut() = status.to_string().into();
        response.headers_mut().remove(http::header::CONTENT_LENGTH);
    }
    Ok(response)
}

/// Returns `client.toml` with a proxy for each endpoint. `handle_request` gets the validator's index and URL.
pub async fn start_proxies<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    handle_request: impl Fn(usize, String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> String {
    let genesis = load_participant(network, 0).client().genesis().clone();
    let text = std::fs::read_to_string(network.get_path("client.toml")).unwrap();
    let mut sections = text.split("[[endpoint]]");
    let mut config = sections.next().unwrap().to_owned();
    for (index, section) in sections.enumerate() {
        let url = genesis.validator_set().members()[index].api_url.clone();
        let handle_request = handle_request.clone();
        let proxy_url = start_proxy(move |request| handle_request(index, url.clone(), request));
        config += &format!("[[endpoint]]{section}url = {:?}\n", proxy_url.await);
    }
    config
}

/// Only validator 0 answers the first status request. It then refuses to report its participation.
#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_fail_the_status_command() {
    let network = Network::start(4);
    let (has_refused, _) = tokio::sync::watch::channel(false);
    let config = start_proxies(&network, move |index, url, request: Request<Incoming>| {
        let has_refused = has_refused.clone();
        async move {
            match (index, request.uri().path()) {
                (0, saltmarsh_api::paths::PARTICIPATION) => {
                    has_refused.send_replace(true);
                    return build_pruned_response();
                }
                (1.., "/v1/status") => drop(has_refused.subscribe().wait_for(|&flag| flag).await),
                _ => {}
            }
            forward_request(url, request, false).await
        }
    });
    fs::write(network.get_path("proxy.toml"), config.await).unwrap();
    let report = network.get_json("status --config proxy.toml");
    assert_ne!(report["validator"], 0);
    network
        .run_command("status --config proxy.toml --validator 0")
        .assert_result(1, "validator 0 answered");
}

/// Answers a request for the feed with an empty page of one block.
async fn serve_minimal_page(validator_url: String, request: Request<Incoming>) -> ProxyResult {
    let parse_height = |name| parse_query_height(&request, name);
    let Some(height) = parse_height("cursor=") else {
        return forward_request(validator_url, request, false).await;
    };
    // A pinned read has no `min_height`.
    let finalized_height = parse_height("min_height=").unwrap_or(height);
    tokio::time::sleep(Duration::from_millis(250)).await;
    let page = FeedPage {
        entries: Vec::new(),
        next_cursor: Cursor::from_height(height.next()),
        finalized_height,
    };
    Ok(Response::new(serde_json::to_vec(&page)?.into()))
}

/// Validator 0 serves minimal pages of the blocks that the others have pruned.
async fn assert_few_pages(is_payment_pruned: bool) {
    let mut network = Network::generate(4, |spec| {
        spec.parameters.block_interval_ms = 10;
    });
    network.start_validators();
    super::reversals::add_blocks(&network, 30).await;
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    let first_height = Height(first[0].receipt.cursor.height.0 + u64::from(is_payment_pruned));
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    let page_count = Arc::new(AtomicU64::new(0));
    for (index, member) in genesis.validator_set().members().iter().enumerate() {
        let (url, page_count) = (member.api_url.clone(), page_count.clone());
        let handle_request = move |request: Request<Incoming>| {
            let (url, page_count) = (url.clone(), page_count.clone());
            async move {
                if index > 0 {
                    return serve_pruned_history(url, request, first_height).await;
                }
                let is_page = request.uri().path().ends_with("/feed");
                page_count.fetch_add(is_page.into(), Ordering::SeqCst);
                serve_minimal_page(url, request).await
            }
        };
        options.endpoints[index].url = Some(start_proxy(handle_request).await);
    }
    let client = Client::new(genesis, options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let options = OutboxOptions {
        accept_pruned_history: is_payment_pruned,
        ..build_options(network.get_path("second"))
    };
    let outbox = Outbox::open(participant, options).await.unwrap();
    let references = [build_payment(0).reference];
    let result = tokio::time::timeout(TIMEOUT, outbox.find_payments(&references)).await;
    let receipt = result.unwrap().unwrap()[0].map(|found| found.receipt);
    assert_eq!(receipt, (!is_payment_pruned).then_some(first[0].receipt));
    let page_count = page_count.load(Ordering::SeqCst);
    assert!(
        page_count < 20,
        "the scan is slow: page_count is {page_count}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_slow_the_scan_of_blocks_that_the_others_have_pruned() {
    assert_few_pages(false).await;
}

/// The outbox cannot tell that validator from a slow one that has the missing payments.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the scan is slow")]
async fn one_validator_cannot_slow_the_search_for_pruned_payments() {
    assert_few_pages(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_send_a_pending_payment_that_another_host_can_have_paid_in_pruned_blocks() {
    let network = start_pruning_network(ProtocolVersion::V3);
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let url = genesis.validator_set().members()[0].api_url.clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    let is_connected = Arc::new(AtomicBool::new(true));
    let should_forward = is_connected.clone();
    let handle_request = move |request| {
        let (url, should_forward) = (url.clone(), should_forward.load(Ordering::SeqCst));
        async move {
            anyhow::ensure!(should_forward);
            forward_request(url, request, false).await
        }
    };
    options.endpoints[0].url = Some(start_proxy(handle_request).await);
    options.read_timeout = Duration::from_secs(3);
    let client = Client::new(genesis, options).unwrap();
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let verify_block = async { while client.get_finalized_height().await.is_err() {} };
    tokio::time::timeout(TIMEOUT, verify_block).await.unwrap();
    is_connected.store(false, Ordering::SeqCst);
    let options = OutboxOptions {
        accept_pruned_history: true,
        ..build_options(network.get_path("host"))
    };
    let participant = Participant::from_client(client, &config_path).unwrap();
    let outbox = Outbox::open(participant, options).await.unwrap();
    let result = outbox.send_payment(build_payment(0)).await;
    assert!(matches!(result, Err(OutboxError::Pending(_))), "{result:?}");
    wait_for_pruning(&network, &network.get_json(&format_transfer(0))["height"]);
    let result = loop {
        let mut futures = outbox.enqueue_payments(&[build_payment(0)]).await.unwrap();
        is_connected.store(true, Ordering::SeqCst);
        match futures.remove(0).await {
            Err(OutboxError::Pending(_)) => {}
            result => break result,
        }
    };
    assert_eq!(result, Err(OutboxError::HistoryPruned));
    assert_paid_amount(&network, 1);
}

#[tokio::test]
async fn accepts_an_import_whose_earlier_headers_are_lost() {
    let network = start_network(1, ProtocolVersion::V3);
    let mut payments = Vec::new();
    for number in 0..2 {
        super::reversals::add_blocks(&network, 2).await;
        payments.push(super::reversals::pay_without_reference(&network, number).await);
    }
    let lost_claim = ClaimRequest::Block {
        height: payments[0].receipt.cursor.height,
    };
    let lose_header = move |validator_url, request: Request<Incoming>| async move {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let bundle = serde_json::from_slice::<BundleRequest>(&body);
        if bundle.is_ok_and(|bundle| bundle.claims.contains(&lost_claim)) {
            return build_pruned_response();
        }
        forward_request(
            validator_url,
            Request::from_parts(head, Full::new(body)),
            false,
        )
        .await
    };
    let participant = connect_through_handler(&network, 1, lose_header).await;
    let outbox = Outbox::open(participant, build_options(network.get_path("host")))
        .await
        .unwrap();
    outbox.import_payments(payments.clone()).await.unwrap();
    let references = Vec::from_iter(payments.iter().map(|paid| paid.payment.reference));
    let expected = Vec::from_iter(payments.into_iter().map(Some));
    assert_eq!(outbox.find_payments(&references).await, Ok(expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_no_reversed_payment_as_settled_after_its_header_is_lost() {
    use super::reversals::{DATA_DIRECTORY, add_blocks, copy_directory, wait_for_height};
    let mut network = start_network(1, ProtocolVersion::V3);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, "host").await;
    pay_numbers(&outbox, 0..1).await;
    outbox.close().await.unwrap();
    let report = network.get_json("transfer --from 0 --to 0 --amount 0");
    let lost_height = Height(report["height"].as_u64().unwrap());
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    wait_for_height(&network, lost_height);
    add_blocks(&network, 3).await;
    // Both chains then count one payment.
    network.get_json(&format_transfer(1));
    let lose_headers = move |validator_url, request: Request<Incoming>| async move {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let is_lost =
            |claim: &_| matches!(*claim, ClaimRequest::Block { height } if height <= lost_height);
        let path_height = head.uri.path().strip_prefix("/v1/proofs/blocks/");
        let bundle = serde_json::from_slice::<BundleRequest>(&body);
        if bundle.is_ok_and(|bundle| bundle.claims.iter().any(is_lost))
            || path_height.is_some_and(|text| text.parse::<Height>().unwrap() <= lost_height)
        {
            return build_pruned_response();
        }
        let request = Request::from_parts(head, Full::new(body));
        forward_request(validator_url, request, false).await
    };
    // The second outbox reads the record that the first has anchored in the new chain.
    for number in [2, 3] {
        let options = OutboxOptions {
            accept_pruned_history: true,
            ..build_options(network.get_path("host"))
        };
        let participant = connect_through_handler(&network, 1, lose_headers).await;
        let outbox = Outbox::open(participant, options).await.unwrap();
        let reversed = build_payment(0);
        let result = outbox.send_payment(reversed).await;
        assert_eq!(result, Err(OutboxError::HistoryPruned));
        let result = outbox.find_payments(&[reversed.reference]).await;
        assert_eq!(result, Err(OutboxError::HistoryPruned));
        pay_numbers(&outbox, number..number + 1).await;
        outbox.close().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_a_pruned_payment_at_a_validator_that_is_too_slow_for_a_health_check() {
    let network = Network::start(4);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    let first_height = first[0].receipt.cursor.height.next();
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    for (index, member) in genesis.validator_set().members().iter().enumerate() {
        let url = member.api_url.clone();
        let handle_request = move |request| {
            let url = url.clone();
            async move {
                if index > 0 {
                    return serve_pruned_history(url, request, first_height).await;
                }
                tokio::time::sleep(Duration::from_secs(4)).await;
                forward_request(url, request, false).await
            }
        };
        options.endpoints[index].url = Some(start_proxy(handle_request).await);
    }
    let client = Client::new(genesis, options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let options = OutboxOptions {
        accept_pruned_history: true,
        ..build_options(network.get_path("second"))
    };
    let outbox = Outbox::open(participant, options).await.unwrap();
    let found = outbox.find_payments(&[build_payment(0).reference]).await;
    let receipt = found.unwrap()[0].map(|found| found.receipt);
    assert_eq!(receipt, Some(first[0].receipt));
}

/// The first `holder_count` validators have the first payment in an archive, and the others have pruned it.
async fn assert_archive_outage_is_no_gap(
    version: ProtocolVersion,
    holder_count: usize,
    outbox_count: usize,
) {
    let mut network = Network::generate(4, |spec| spec.protocol_version = version);
    network.start_validators();
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    let first_height = first[0].receipt.cursor.height.next();
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    let is_archive_down = Arc::new(AtomicBool::new(true));
    for (index, member) in genesis.validator_set().members().iter().enumerate() {
        let (url, is_archive_down) = (member.api_url.clone(), is_archive_down.clone());
        let handle_request = move |request: Request<Incoming>| {
            let (url, is_down) = (url.clone(), is_archive_down.load(Ordering::SeqCst));
            let cursor_height = parse_query_height(&request, "cursor=");
            async move {
                if index >= holder_count {
                    return serve_pruned_history(url, request, first_height).await;
                }
                if is_down && cursor_height.is_some_and(|height| height < first_height) {
                    return build_outage_response();
                }
                forward_request(url, request, false).await
            }
        };
        options.endpoints[index].url = Some(start_proxy(handle_request).await);
    }
    let client = Client::new(genesis, options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let options = OutboxOptions {
        accept_pruned_history: true,
        is_durable: false,
        ..build_options(network.get_path("second"))
    };
    let mut outboxes = Vec::new();
    for _ in 0..outbox_count {
        outboxes.push(
            Outbox::open(participant.clone(), options.clone())
                .await
                .unwrap(),
        );
    }
    let payments = outboxes
        .iter()
        .map(|outbox| outbox.send_payment(build_payment(0)));
    for result in futures_util::future::join_all(payments).await {
        let error = result.unwrap_err();
        assert!(error.to_string().contains("history_unavailable"), "{error}");
    }
    let outbox = &outboxes[0];
    is_archive_down.store(false, Ordering::SeqCst);
    // A call can share the failure of a read that began during the outage.
    let result = match outbox.send_payment(build_payment(0)).await {
        Err(_) => outbox.send_payment(build_payment(0)).await,
        result => result,
    };
    assert_eq!(result.unwrap().receipt, first[0].receipt);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_only_archive_is_not_taken_for_pruned_history() {
    assert_archive_outage_is_no_gap(ProtocolVersion::V3, 1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_two_archives_is_not_taken_for_pruned_history() {
    assert_archive_outage_is_no_gap(ProtocolVersion::V3, 2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_two_archives_is_not_taken_for_pruned_history_without_guards() {
    assert_archive_outage_is_no_gap(ProtocolVersion::V2, 2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_outboxes_take_no_archive_outage_for_pruned_history() {
    assert_archive_outage_is_no_gap(ProtocolVersion::V3, 1, 8).await;
}

pub fn build_outage_response() -> ProxyResult {
    let body = json!({ "code": "history_unavailable", "message": "outage" });
    let response = Response::builder().status(503);
    Ok(response.body(body.to_string().into())?)
}

/// Returns a network of four validators, and the height after that of payment 0.
async fn start_network_with_payment(version: ProtocolVersion) -> (Network, Height) {
    let mut network = Network::generate(4, |spec| spec.protocol_version = version);
    network.start_validators();
    super::reversals::add_blocks(&network, 2).await;
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    network.get_json("transfer --from 0 --to 0 --amount 0");
    (network, first[0].receipt.cursor.height.next())
}

/// Opens a second host's outbox with `accept_pruned_history`. `handle_request` is that of [`start_proxies`].
async fn open_outbox_with_proxies<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    handle_request: impl Fn(usize, String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> Outbox {
    let genesis = load_participant(network, 0).client().genesis().clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    options.read_timeout = TIMEOUT;
    for (index, member) in genesis.validator_set().members().iter().enumerate() {
        let (url, handle_request) = (member.api_url.clone(), handle_request.clone());
        let proxy_url = start_proxy(move |request| handle_request(index, url.clone(), request));
        options.endpoints[index].url = Some(proxy_url.await);
    }
    let client = Client::new(genesis, options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let options = OutboxOptions {
        accept_pruned_history: true,
        is_durable: false,
        ..build_options(network.get_path("second"))
    };
    Outbox::open(participant, options).await.unwrap()
}

async fn assert_history_is_unavailable(outbox: &Outbox) {
    let result = outbox.send_payment(build_payment(0)).await;
    assert!(
        matches!(result, Err(OutboxError::HistoryUnavailable { .. })),
        "{result:?}"
    );
}

/// The first `holder_count` validators have payment 0, and claim it only after a gap is recorded.
async fn assert_gap_is_closed(version: ProtocolVersion, holder_count: usize) {
    let (network, first_height) = start_network_with_payment(version).await;
    let open_outbox = |holder_count, is_archive_down| {
        open_outbox_with_proxies(&network, move |index, url, request| async move {
            let cursor_height = parse_query_height(&request, "cursor=");
            if index >= holder_count {
                return serve_pruned_history(url, request, first_height).await;
            }
            if is_archive_down && cursor_height.is_some_and(|height| height < first_height) {
                return build_outage_response();
            }
            forward_request(url, request, false).await
        })
    };
    for number in [1, 2] {
        let outbox = open_outbox(0, false).await;
        pay_numbers(&outbox, number..number + 1).await;
        assert!(outbox.get_gap_end().await.unwrap() > Height(0));
        outbox.close().await.unwrap();
    }
    let outbox = open_outbox(holder_count, true).await;
    assert_history_is_unavailable(&outbox).await;
    outbox.close().await.unwrap();
    let outbox = open_outbox(holder_count, false).await;
    let receipts = pay_numbers(&outbox, 0..3).await;
    assert!(receipts.iter().all(|paid| paid.is_repeated), "{receipts:?}");
    assert_eq!(outbox.get_gap_end().await, Ok(Height(0)));
    assert_paid_once(&network, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_gap_is_closed_after_the_only_archive_has_returned() {
    assert_gap_is_closed(ProtocolVersion::V3, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_gap_is_closed_after_two_archives_have_returned_without_guards() {
    assert_gap_is_closed(ProtocolVersion::V2, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_page_of_one_validator_does_not_extend_an_accepted_gap() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V3).await;
    let mut gap_ends = Vec::new();
    for liar_count in [0, 1] {
        let handle_request = move |index, url, request| async move {
            let is_feed = parse_query_height(&request, "cursor=").is_some();
            match index < liar_count {
                true => forward_request(url, request, is_feed).await,
                false => serve_pruned_history(url, request, first_height).await,
            }
        };
        let outbox = open_outbox_with_proxies(&network, handle_request).await;
        let number = 1 + liar_count as u32;
        pay_numbers(&outbox, number..number + 1).await;
        gap_ends.push(outbox.get_gap_end().await.unwrap());
        outbox.close().await.unwrap();
    }
    assert!(gap_ends[0] > Height(0));
    assert_eq!(gap_ends[0], gap_ends[1]);
}

/// An honest archive can be as slow, and no count shows whether it has payments.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "each pruned block took a page")]
async fn one_validator_cannot_slow_the_scan_of_pruned_blocks_without_guards() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    let page_count = Arc::new(AtomicU64::new(0));
    let proxy_count = page_count.clone();
    let handle_request = move |index, url, request| {
        let is_page = parse_query_height(&request, "cursor=").is_some();
        proxy_count.fetch_add((index == 0 && is_page).into(), Ordering::SeqCst);
        async move {
            match index {
                0 => serve_minimal_page(url, request).await,
                _ => serve_pruned_history(url, request, first_height).await,
            }
        }
    };
    pay_numbers(
        &open_outbox_with_proxies(&network, handle_request).await,
        1..2,
    )
    .await;
    assert!(
        page_count.load(Ordering::SeqCst) < first_height.previous().0,
        "each pruned block took a page"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_a_payment_without_a_guard_after_the_only_archive_has_returned() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    for (holder_count, number) in [(0, 1), (1, 0)] {
        let handle_request = move |index, url, request| async move {
            match index < holder_count {
                true => forward_request(url, request, false).await,
                false => serve_pruned_history(url, request, first_height).await,
            }
        };
        let outbox = open_outbox_with_proxies(&network, handle_request).await;
        let paid = pay_numbers(&outbox, number..number + 1).await[0];
        outbox.close().await.unwrap();
        assert!(
            number > 0 || paid.is_repeated,
            "the reference was paid twice"
        );
    }
}

/// Validator 0 states the start of its last range of blocks, and also serves an earlier range.
#[tokio::test(flavor = "multi_thread")]
async fn finds_a_payment_without_a_guard_in_an_archive_that_lacks_a_later_block() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    let handle_request = move |index, url, request| async move {
        match index == 0 && parse_query_height(&request, "cursor=").is_some() {
            true => forward_request(url, request, false).await,
            false => serve_pruned_history(url, request, first_height).await,
        }
    };
    let outbox = open_outbox_with_proxies(&network, handle_request).await;
    assert!(pay_numbers(&outbox, 0..1).await[0].is_repeated);
    assert_paid_once(&network, 1).await;
}

/// Validator 0 has the payment's block, and lacks the earlier blocks and the next one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the reference was paid twice")]
async fn finds_a_payment_without_a_guard_between_two_missing_ranges_of_an_archive() {
    let (network, missing_height) = start_network_with_payment(ProtocolVersion::V2).await;
    super::reversals::add_blocks(&network, 1).await;
    let handle_request = move |index, url, request| async move {
        let cursor_height = parse_query_height(&request, "cursor=");
        match index == 0 && cursor_height == Some(missing_height.previous()) {
            true => forward_request(url, request, false).await,
            false => serve_pruned_history(url, request, missing_height.next()).await,
        }
    };
    let outbox = open_outbox_with_proxies(&network, handle_request).await;
    let paid = pay_numbers(&outbox, 0..1).await[0];
    assert!(paid.is_repeated, "the reference was paid twice");
    assert_paid_once(&network, 1).await;
}

/// The archive of validator 0 returns after the gap is recorded, fails, is read, and fails again.
#[tokio::test(flavor = "multi_thread")]
async fn needs_the_only_archive_of_a_gap_without_guards_until_it_has_been_read() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    let open_outbox = |holder_count, is_archive_down| {
        open_outbox_with_proxies(&network, move |index, url, request| async move {
            let cursor_height = parse_query_height(&request, "cursor=");
            if index >= holder_count {
                return serve_pruned_history(url, request, first_height).await;
            }
            if is_archive_down && cursor_height.is_some_and(|height| height < first_height) {
                return build_outage_response();
            }
            forward_request(url, request, false).await
        })
    };
    let outbox = open_outbox(0, false).await;
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let outbox = open_outbox(1, true).await;
    assert_history_is_unavailable(&outbox).await;
    outbox.close().await.unwrap();
    for (is_archive_down, payment_count) in [(false, 3), (true, 4)] {
        let outbox = open_outbox(1, is_archive_down).await;
        assert!(pay_numbers(&outbox, 0..payment_count).await[0].is_repeated);
        outbox.close().await.unwrap();
    }
    assert_paid_once(&network, 4).await;
}

/// The record does not store that it read the archive of validator 0 when it accepted the gap.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the record with a gap cannot pay")]
async fn pays_with_an_accepted_gap_without_guards_beside_a_lost_archive() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    let open_outbox = |is_archive_lost| {
        open_outbox_with_proxies(&network, move |index, url, request| async move {
            if index > 0 {
                return serve_pruned_history(url, request, first_height).await;
            }
            match parse_query_height(&request, "cursor=") {
                Some(height) if is_archive_lost && height < first_height => build_outage_response(),
                _ => forward_request(url, request, false).await,
            }
        })
    };
    let outbox = open_outbox(false).await;
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let result = open_outbox(true).await.send_payment(build_payment(2)).await;
    assert!(
        result.is_ok(),
        "the record with a gap cannot pay: {result:?}"
    );
}

/// The one that answers can be faulty, and the other can have the payments of the gap.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the record with a gap cannot pay")]
async fn pays_with_an_accepted_gap_while_one_of_two_endpoints_is_down() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V3).await;
    let handle_request = move |_, url, request| serve_pruned_history(url, request, first_height);
    let outbox = open_outbox_with_proxies(&network, handle_request).await;
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let fail_request = |_, _| async { anyhow::bail!("validator 0 is down") };
    for (directory, number, name) in [("first", 2, "without"), ("second", 3, "with")] {
        let options = OutboxOptions {
            accept_pruned_history: true,
            is_durable: false,
            ..build_options(network.get_path(directory))
        };
        let participant = connect_through_handler(&network, 2, fail_request).await;
        let outbox = Outbox::open(participant, options).await.unwrap();
        let result = outbox.send_payment(build_payment(number)).await;
        assert!(
            result.is_ok(),
            "the record {name} a gap cannot pay: {result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_a_payment_without_a_guard_that_only_one_validator_has() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    let handle_request = move |index, url, request| async move {
        match index {
            0 => forward_request(url, request, false).await,
            _ => serve_pruned_history(url, request, first_height).await,
        }
    };
    // The second outbox has the payment from the record.
    for _ in 0..2 {
        let outbox = open_outbox_with_proxies(&network, handle_request).await;
        assert!(pay_numbers(&outbox, 0..1).await[0].is_repeated);
        assert!(outbox.get_gap_end().await.unwrap() > Height(0));
    }
    assert_paid_once(&network, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_proxy_of_a_stopped_validator_claims_no_blocks() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V3).await;
    let handle_request = move |index, url, request| async move {
        match index {
            0 => Ok(Response::builder().status(502).body("Bad Gateway".into())?),
            _ => serve_pruned_history(url, request, first_height).await,
        }
    };
    let outbox = open_outbox_with_proxies(&network, handle_request).await;
    pay_numbers(&outbox, 1..2).await;
    assert_paid_once(&network, 2).await;
}

/// The proxy holds the first page of one outbox's pinned scan while another advances the shared position.
#[tokio::test(flavor = "multi_thread")]
async fn outboxes_that_share_a_record_take_no_archive_outage_for_pruned_history() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V3).await;
    let barrier = Arc::new(tokio::sync::Barrier::new(2));
    let (proxy_barrier, should_hold) = (barrier.clone(), Arc::new(AtomicBool::new(true)));
    let handle_request = move |index, url, request: Request<Incoming>| {
        let (barrier, should_hold) = (proxy_barrier.clone(), should_hold.clone());
        async move {
            if index > 0 {
                return serve_pruned_history(url, request, first_height).await;
            }
            if parse_query_height(&request, "cursor=").is_none_or(|height| height >= first_height) {
                return forward_request(url, request, false).await;
            }
            let is_pinned = parse_query_height(&request, "min_height=").is_none();
            if !is_pinned || !should_hold.swap(false, Ordering::SeqCst) {
                return build_outage_response();
            }
            barrier.wait().await;
            barrier.wait().await;
            serve_minimal_page(url, request).await
        }
    };
    let held_outbox = open_outbox_with_proxies(&network, handle_request.clone()).await;
    let other_outbox = open_outbox_with_proxies(&network, handle_request).await;
    let advance_position = async {
        tokio::time::timeout(TIMEOUT, barrier.wait()).await.unwrap();
        assert_history_is_unavailable(&other_outbox).await;
        // This stores the position at the end of its scan.
        other_outbox.close().await.unwrap();
        barrier.wait().await;
    };
    tokio::join!(
        assert_history_is_unavailable(&held_outbox),
        advance_position
    );
}

/// The archive of validator 0 is down, and its first status request after each read of the feed has no response.
#[tokio::test(flavor = "multi_thread")]
async fn one_failed_status_request_does_not_hide_an_archive() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V3).await;
    let should_fail = Arc::new(AtomicBool::new(false));
    let handle_request = move |index, url, request: Request<Incoming>| {
        let should_fail = should_fail.clone();
        async move {
            let cursor_height = parse_query_height(&request, "cursor=");
            should_fail.fetch_or(cursor_height.is_some(), Ordering::SeqCst);
            if index > 0 {
                return serve_pruned_history(url, request, first_height).await;
            }
            let is_status = request.uri().path() == "/v1/status";
            anyhow::ensure!(!(is_status && should_fail.swap(false, Ordering::SeqCst)));
            match cursor_height.is_some_and(|height| height < first_height) {
                true => build_outage_response(),
                false => forward_request(url, request, false).await,
            }
        }
    };
    assert_history_is_unavailable(&open_outbox_with_proxies(&network, handle_request).await).await;
}

/// Validator 0 falsely claims pruning, and the archive of validator 1 is down. After each page of the
/// retained blocks, only validator 0 answers status requests.
#[tokio::test(flavor = "multi_thread")]
async fn the_status_of_a_single_validator_causes_no_gap() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V3).await;
    let should_fail = Arc::new(AtomicBool::new(false));
    let handle_request = move |index, url, request: Request<Incoming>| {
        let should_fail = should_fail.clone();
        async move {
            if let Some(height) = parse_query_height(&request, "cursor=") {
                should_fail.store(height >= first_height, Ordering::SeqCst);
                if index == 1 && height < first_height {
                    return build_outage_response();
                }
            }
            let is_status = request.uri().path() == "/v1/status";
            anyhow::ensure!(!(index > 0 && is_status && should_fail.load(Ordering::SeqCst)));
            match index {
                1 => forward_request(url, request, false).await,
                _ => serve_pruned_history(url, request, first_height).await,
            }
        }
    };
    assert_history_is_unavailable(&open_outbox_with_proxies(&network, handle_request).await).await;
}

/// The archives of validators 0 and 1 are down, and validator 0 answers status requests with an error.
#[tokio::test(flavor = "multi_thread")]
async fn a_status_error_does_not_hide_an_archive_without_guards() {
    let (network, first_height) = start_network_with_payment(ProtocolVersion::V2).await;
    let handle_request = move |index, url, request: Request<Incoming>| async move {
        if index > 1 {
            return serve_pruned_history(url, request, first_height).await;
        }
        if (index == 0 && request.uri().path() == "/v1/status")
            || parse_query_height(&request, "cursor=").is_some_and(|height| height < first_height)
        {
            return build_outage_response();
        }
        forward_request(url, request, false).await
    };
    assert_history_is_unavailable(&open_outbox_with_proxies(&network, handle_request).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_lags_below_a_pruned_payment_does_not_hang_a_scan() {
    let network = Network::start(4);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    let payment_height = first[0].receipt.cursor.height;
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    let page_count = Arc::new(AtomicU64::new(0));
    for (index, member) in genesis.validator_set().members().iter().enumerate() {
        let (url, page_count) = (member.api_url.clone(), page_count.clone());
        let handle_request = move |request: Request<Incoming>| {
            let (url, page_count) = (url.clone(), page_count.clone());
            async move {
                if index > 0 {
                    return serve_pruned_history(url, request, payment_height.next()).await;
                }
                let Some(height) = parse_query_height(&request, "cursor=") else {
                    return forward_request(url, request, false).await;
                };
                anyhow::ensure!(parse_query_height(&request, "min_height=").is_none());
                page_count.fetch_add(1, Ordering::SeqCst);
                let page = FeedPage {
                    entries: Vec::new(),
                    next_cursor: Cursor::from_height(height.max(payment_height)),
                    finalized_height: payment_height.previous(),
                };
                Ok(Response::new(serde_json::to_vec(&page)?.into()))
            }
        };
        options.endpoints[index].url = Some(start_proxy(handle_request).await);
    }
    let client = Client::new(genesis.clone(), options.clone()).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let outbox = Outbox::open(participant, build_options(network.get_path("second")))
        .await
        .unwrap();
    let result = tokio::time::timeout(TIMEOUT, outbox.send_payment(build_payment(1))).await;
    assert_eq!(result, Ok(Err(OutboxError::HistoryPruned)));

    options.read_timeout = Duration::from_secs(1);
    let client = Client::new(genesis, options)
        .unwrap()
        .pin_validator(ValidatorId(0));
    let mut feed = client.open_feed(saltmarsh_client::FeedOptions {
        cursor: Cursor::from_height(payment_height),
        ..Default::default()
    });
    outbox.close().await.unwrap();
    page_count.store(0, Ordering::SeqCst);
    let result = feed.next_final_page().await;
    // Each page that does not advance is followed by a delay of 50 ms.
    let page_count = page_count.load(Ordering::SeqCst);
    assert!(page_count <= 25, "{page_count} requests in 1 s");
    assert!(
        matches!(result, Err(saltmarsh_client::ClientError::Timeout { .. })),
        "{result:?}"
    );
}
