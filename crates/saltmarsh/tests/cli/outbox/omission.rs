//! A validator or an outage that hides a participant's payments from it, emulated by a proxy.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{BundleRequest, ClaimRequest};
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Client, ClientOptions, Outcome, ValidatorId};
use saltmarsh_types::Height;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::*;
use crate::payment_files::assert_paid_amount;
use crate::support::{run_command, wait_until};

pub type ProxyResult = anyhow::Result<Response<Full<Bytes>>>;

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

/// For a proxy that serves other restart records than the validator's, whose responses name their incarnation.
pub fn remove_incarnation<T>(mut response: hyper::Response<T>) -> hyper::Response<T> {
    (response.headers_mut()).remove(saltmarsh_api::INCARNATION_HEADER);
    response
}

pub async fn forward_without_incarnation(
    validator_url: String,
    request: Request<impl Body<Error: std::error::Error + Send + Sync + 'static>>,
) -> ProxyResult {
    forward_request(validator_url, request, false)
        .await
        .map(remove_incarnation)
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
        ("/health", "ready") | ("/v1", "network" | "restarts" | "transitions") => true,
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
pub async fn connect_through_handler<F: Future<Output = ProxyResult> + Send + 'static>(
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
    let options = build_options(network.get_path("second"));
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
    let first = pay_without_guard(&network, 0).await;
    assert_eq!(repeat_payment(&network, 2).await.unwrap().receipt, first);
    assert_paid_once(&network, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_repeat_a_payment_that_is_pruned_before_its_acknowledgement_arrives() {
    let command = format_transfer(0);
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let validator_url = genesis.validator_set().members()[0].api_url.clone();
    // The outage starts with the response that would acknowledge the payment.
    let [has_outage_started, has_outage_ended] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let outage = (has_outage_started, has_outage_ended.clone());
    let proxy_url = start_proxy(move |request| {
        let ((has_started, has_ended), validator_url) = (outage.clone(), validator_url.clone());
        async move {
            let is_stream = request.uri().path() == saltmarsh_api::paths::BATCH_STREAM;
            let response = forward_request(validator_url, request, false).await?;
            let body = response.body().clone().collect().await?.to_bytes();
            let is_acknowledgement =
                is_stream || String::from_utf8_lossy(&body).contains("settled");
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
    network
        .run_command(&command)
        .assert_result(1, "have pruned earlier payments");
    assert_paid_amount(&network, 1);
}

/// Returns the number that follows `prefix` in the query.
pub fn parse_query_height(request: &Request<Incoming>, prefix: &str) -> Option<Height> {
    let (_, value) = request.uri().query()?.split_once(prefix)?;
    let mut numbers = value.split(|character: char| !character.is_ascii_digit());
    numbers.next()?.parse().ok().map(Height)
}

pub fn build_pruned_response() -> ProxyResult {
    let body = json!({"code": "history_pruned", "message": "pruned"});
    Ok(Response::builder()
        .status(410)
        .body(body.to_string().into())?)
}

pub fn build_outage_response() -> ProxyResult {
    let body = json!({ "code": "history_unavailable", "message": "outage" });
    let response = Response::builder().status(503);
    Ok(response.body(body.to_string().into())?)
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

#[tokio::test]
async fn an_import_whose_header_is_lost_causes_a_gap() {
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
    let (height, mut options) = (
        payments[0].height(),
        build_options(network.get_path("host")),
    );
    let outbox = Outbox::open(participant.clone(), options.clone())
        .await
        .unwrap();
    outbox.import_payments(payments.clone()).await.unwrap();
    let references = Vec::from_iter(payments.iter().map(|paid| paid.payment.reference));
    let result = outbox.find_payments(&references).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end: height }));
    options.accepted_pruned_height = Some(height);
    let outbox = Outbox::open(participant, options).await.unwrap();
    let result = outbox.find_payments(&references[..1]).await;
    assert_eq!(result, Err(OutboxError::UncertainResult { height }));
    let result = outbox.find_payments(&references[1..]).await;
    assert_eq!(result, Ok(vec![Some(payments[1])]));
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_no_reversed_payment_as_settled_after_its_header_is_lost() {
    use super::reversals::{DATA_DIRECTORY, add_blocks, copy_directory, wait_for_height};
    let mut network = start_network(1, ProtocolVersion::V3);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, "host").await;
    let height = pay_numbers(&outbox, 0..1).await[0].height();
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
            accepted_pruned_height: Some(lost_height),
            ..build_options(network.get_path("host"))
        };
        let participant = connect_through_handler(&network, 1, lose_headers).await;
        let strict_options = build_options(network.get_path("host"));
        let outbox = Outbox::open(participant.clone(), strict_options)
            .await
            .unwrap();
        let result = outbox.send_payment(build_payment(number)).await;
        assert!(
            matches!(result, Err(OutboxError::HistoryPruned { .. })),
            "{result:?}"
        );
        drop(outbox);
        let outbox = Outbox::open(participant, options).await.unwrap();
        let reversed = build_payment(0);
        let result = outbox.send_payment(reversed).await;
        assert_eq!(result, Err(OutboxError::UncertainResult { height }));
        let result = outbox.find_payments(&[reversed.reference]).await;
        assert_eq!(result, Err(OutboxError::UncertainResult { height }));
        let result = outbox.has_recorded_payment(reversed.reference).await;
        assert_eq!(result, Err(OutboxError::UncertainResult { height }));
        let result = outbox.list_settled_payments(|_| true).await;
        assert_eq!(result, Err(OutboxError::UncertainResult { height }));
        pay_numbers(&outbox, number..number + 1).await;
        outbox.close().await.unwrap();
    }
}
