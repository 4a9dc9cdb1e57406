//! A validator that hides a participant's payments from it, emulated by a proxy.

use std::num::NonZeroUsize;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Client, ClientOptions, Outcome, ValidatorId};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::*;

async fn forward_request(
    validator_url: String,
    request: Request<Incoming>,
) -> anyhow::Result<Response<Full<Bytes>>> {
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
    if head.status.is_success() && (path.ends_with("/feed") || path.ends_with("/references")) {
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

/// Returns participant 0 with the first `endpoint_count` validators, of which validator 0 lies.
async fn connect_through_proxy(network: &Network, endpoint_count: usize) -> Participant {
    let genesis = load_participant(network, 0).client().genesis().clone();
    let validator_url = genesis.validator_set().members()[0].api_url.clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config_path = network.get_path("client.toml");
    let mut options = ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap();
    options.endpoints.truncate(endpoint_count);
    options.confirmation_count = NonZeroUsize::new(endpoint_count.min(2));
    assert_eq!(options.endpoints[0].validator, ValidatorId(0));
    options.endpoints[0].url = Some(format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let validator_url = validator_url.clone();
            let service =
                service_fn(move |request| forward_request(validator_url.clone(), request));
            let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service));
        }
    });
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
async fn merges_the_feeds_of_several_validators_without_guards() {
    let network = start_network(4, ProtocolVersion::V2);
    let first = pay_numbers(&open_outbox(&network, "first").await, 0..1).await;
    assert_eq!(
        repeat_payment(&network, 2).await.unwrap().receipt,
        first[0].receipt
    );
    assert_paid_once(&network, 1).await;
}
