//! Clients of a follower that lies, emulated by a proxy or by a validator.

use hyper::Request;
use hyper::body::Incoming;
use saltmarsh_api::files::{ClientFile, EndpointEntry, FollowerEntry};
use saltmarsh_api::paths;
use saltmarsh_types::{Height, ValidatorId};
use serde_json::json;

use super::PAYEE;
use crate::outbox::omission::{ProxyResult, forward_request, serve_pruned_history, start_proxy};
use crate::outbox::proven_feed::forge_pages;
use crate::outbox::reversals::wait_for_height;
use crate::support::{INITIAL_BALANCE, Network, STATE_DIRECTORY, wait_until};

fn get_api_url(network: &Network) -> String {
    let validators = network.generated.genesis.validator_set();
    validators.members()[0].api_url.clone()
}

/// Writes `follower.toml`, which lists `endpoints` and an untrusted follower at `url`.
fn write_client_file(network: &Network, url: String, endpoints: Vec<EndpointEntry>) {
    let mut file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let token_file = Some(network.get_path("operator.token"));
    (file.endpoints, file.followers) = (endpoints, vec![FollowerEntry { url, token_file }]);
    file.write(&network.get_path("follower.toml")).unwrap();
}

/// Refuses the access token of each batch, after it has forwarded the batch if `should_forward`.
async fn refuse_batch(
    url: String,
    request: Request<Incoming>,
    should_forward: bool,
) -> ProxyResult {
    if ![paths::BATCHES, paths::BATCH_STREAM].contains(&request.uri().path()) {
        return forward_request(url, request, false).await;
    }
    if should_forward {
        forward_request(url, request, false).await?;
    }
    let body = json!({"code": "unauthenticated", "message": "unknown token"}).to_string();
    Ok(hyper::Response::builder().status(401).body(body.into())?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_an_untrusted_follower_has_received_is_not_reported_as_refused() {
    let network = Network::start(1);
    let start_server = |should_forward| {
        let url = get_api_url(&network);
        start_proxy(move |request| refuse_batch(url.clone(), request, should_forward))
    };
    let validator = EndpointEntry {
        validator: ValidatorId(0),
        url: Some(start_server(false).await),
        token_file: Some(network.get_path("operator.token")),
    };
    write_client_file(&network, start_server(true).await, vec![validator]);
    let payment = format!("transfer --from 0 --to {PAYEE} --amount 1 --config follower.toml");
    let output = network.run_command(&payment);
    wait_until(|| network.get_balance(PAYEE) == INITIAL_BALANCE + 1);
    output.assert_result(4, "may have executed");
}

/// To a client, a validator without a quorum is equal to a follower that keeps a reversed chain.
#[test]
fn outbox_takes_no_result_from_an_untrusted_follower_whose_chain_has_ended() {
    let mut network = Network::generate(4, |spec| spec.parameters.max_clock_skew_ms = 2000);
    network.start_validators();
    write_client_file(&network, get_api_url(&network), Vec::new());
    let payment = format!(
        "transfer --from 0 --to {PAYEE} --amount 1 --reference INV-1 --config follower.toml"
    );
    network.run_command(&payment).assert_result(0, "SETTLED");
    (1..4).for_each(|index| network.cluster.kill_validator(index));
    wait_until(|| {
        let status = network.run_command("status --validator 0 --json");
        let status: serde_json::Value = serde_json::from_str(&status.stdout).unwrap();
        status["finalization_age_ms"].as_u64() > Some(3000)
    });
    let output = network.run_command(&format!("{payment} --timeout-s 3"));
    output.assert_result(1, "no recent block");
}

#[tokio::test(flavor = "multi_thread")]
async fn outbox_reports_and_accepts_the_gap_of_an_untrusted_follower() {
    let network = Network::start(1);
    let pay =
        |reference| format!("transfer --from 0 --to {PAYEE} --amount 1 --reference {reference}");
    let height = network.get_json(&pay("INV-1"))["height"].as_u64().unwrap();
    wait_for_height(&network, height + 1);
    std::fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    let url = get_api_url(&network);
    let prune = move |request| serve_pruned_history(url.clone(), request, Height(height + 1));
    write_client_file(&network, start_proxy(prune).await, Vec::new());
    let option = format!("--accept-pruned-history {height}");
    let output = network.run_command(&format!("{} --config follower.toml", pay("INV-1")));
    output.assert_result(1, &option);
    let output = network.run_command(&format!("{} --config follower.toml {option}", pay("INV-2")));
    output.assert_result(0, "SETTLED");
    assert_eq!(network.get_balance(PAYEE), INITIAL_BALANCE + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_untrusted_follower_closes_a_gap() {
    let network = Network::start(1);
    let payment = format!("transfer --from 0 --to {PAYEE} --amount 1 --reference INV-1");
    let height = network.get_json(&payment)["height"].as_u64().unwrap();
    wait_for_height(&network, height + 1);
    std::fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    let url = get_api_url(&network);
    let prune = move |request| serve_pruned_history(url.clone(), request, Height(height + 1));
    let validator = EndpointEntry {
        validator: ValidatorId(0),
        url: Some(start_proxy(prune).await),
        token_file: Some(network.get_path("operator.token")),
    };
    let payment = format!("{payment} --config follower.toml");
    let stopped_url = start_proxy(|_| async { anyhow::bail!("the follower is down") }).await;
    write_client_file(&network, stopped_url, vec![validator.clone()]);
    let output = network.run_command(&payment);
    output.assert_result(1, "--accept-pruned-history");
    write_client_file(&network, get_api_url(&network), vec![validator]);
    assert_eq!(network.get_json(&payment)["already_paid"], true);
    assert_eq!(network.get_balance(PAYEE), INITIAL_BALANCE + 1);
}

/// Answers at the first cursor with the page of a future one, which is valid, and does not advance.
async fn serve_empty_page(url: String, mut request: Request<Incoming>) -> ProxyResult {
    let target = request.uri().to_string();
    let target = target.replace("cursor=0%3A0", "cursor=999999%3A0");
    *request.uri_mut() = target.replace("wait_ms=2000", "wait_ms=0").parse()?;
    forge_pages(url, request, |page| page.cursor = Default::default()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_leaves_the_follower_that_withholds_its_entries() {
    let network = Network::start(1);
    network.get_json(&format!("transfer --from 0 --to {PAYEE} --amount 7"));
    let url = get_api_url(&network);
    let withhold = move |request| serve_empty_page(url.clone(), request);
    let url = get_api_url(&network);
    let delay = move |request| {
        let url = url.clone();
        async move {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            forward_request(url, request, false).await
        }
    };
    write_client_file(&network, start_proxy(withhold).await, Vec::new());
    let mut file = ClientFile::read(&network.get_path("follower.toml")).unwrap();
    file.followers.push(FollowerEntry {
        url: start_proxy(delay).await,
        ..file.followers[0].clone()
    });
    let options = saltmarsh_client::ClientOptions::from_file(&file).unwrap();
    let client = saltmarsh_client::Client::new(network.generated.genesis.clone(), options).unwrap();
    client.connect_all().await;
    let mut feed = client.open_feed(saltmarsh_client::FeedOptions {
        participant: Some(saltmarsh_types::ParticipantId(0)),
        ..Default::default()
    });
    let entry = tokio::time::timeout(crate::support::TIMEOUT, feed.next_entry()).await;
    assert_eq!(entry.unwrap().unwrap().amount, 7);
}
