//! SDK clients after a restart with data loss, on real processes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{ClaimRequest, Cursor};
use saltmarsh_client::*;
use saltmarsh_types::Height;
use saltmarsh_types::testing::build_transfer;
use tokio::task::block_in_place;

use crate::outbox::omission::{forward_request, start_proxy};
use crate::restart_records::restart_from_backups;
use crate::sdk::load_participant;
use crate::support::{Network, TIMEOUT, wait_until};

const MAX_CLOCK_SKEW_MS: u64 = 2_000;

/// Returns a network with backups of validators 0 to 2, and a transfer that those lack.
async fn prepare_reversal() -> (Network, TransferReceipt) {
    let mut network = Network::generate(4, |spec| {
        spec.parameters.max_clock_skew_ms = MAX_CLOCK_SKEW_MS;
    });
    block_in_place(|| {
        network.start_validators();
        network.settle_transfer();
        network.cluster.stop_all();
        for index in 0..3 {
            let output = network.run_validator_command(0, &format!("backup old-{index}"));
            output.assert_result(0, "Wrote");
        }
        network.start_validators();
        // The restart keeps the blocks that were notarized before the backup.
        (0..3).for_each(|_| _ = network.settle_transfer());
    });
    let (bank, transfers) = (load_participant(&network, 0), [build_transfer(0, 250, 77)]);
    let receipt = bank.send_transfers(&transfers).await.remove(0).unwrap();
    (network, receipt)
}

fn restart_with_data_loss(network: &mut Network) {
    block_in_place(|| {
        restart_from_backups(network);
        for index in 0..3 {
            network.cluster.start_validator(index).unwrap();
        }
        network.cluster.wait_until_ready(TIMEOUT).unwrap();
    });
}

fn read_options(network: &Network) -> ClientOptions {
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    ClientOptions {
        read_timeout: Duration::from_secs(6),
        submit_timeout: Duration::from_secs(6),
        ..ClientOptions::from_file(&file).unwrap()
    }
}

fn open_feed(client: &Client, participant: Option<ParticipantId>, cursor: Cursor) -> Feed {
    client.open_feed(FeedOptions {
        participant,
        cursor,
        ..FeedOptions::default()
    })
}

/// Returns whether a new client accepts `receipt` from a feed, in a proof and as a batch's status.
async fn read_receipt(
    network: &Network,
    options: &ClientOptions,
    receipt: TransferReceipt,
) -> [bool; 3] {
    let connect = || Client::new(network.generated.genesis.clone(), options.clone()).unwrap();
    let mut feed = open_feed(&connect(), Some(ParticipantId(0)), receipt.cursor);
    let claims = [ClaimRequest::for_transfer(receipt.batch_key, 0)];
    let (prover, submitter) = (connect(), connect());
    let (page, proof, status) = tokio::join!(
        feed.next_page(false),
        prover.get_proof(&claims),
        submitter.wait_for_batch(receipt.batch_key)
    );
    let has_entry = page.is_ok_and(|page| page.iter().any(|entry| entry.cursor == receipt.cursor));
    [has_entry, proof.is_ok(), status.is_ok()]
}

#[tokio::test(flavor = "multi_thread")]
async fn server_that_replays_a_reversed_chain_proves_no_payment() {
    let (mut network, receipt) = prepare_reversal().await;
    // Validator 3 replays its earlier responses. The others serve only their restart records.
    let responses = Arc::new(Mutex::new(HashMap::new()));
    let mut options = read_options(&network);
    let validators = network.generated.genesis.validator_set();
    for (index, endpoint) in options.endpoints.iter_mut().enumerate() {
        let (url, responses) = (
            validators.members()[index].api_url.clone(),
            responses.clone(),
        );
        let handle_request = move |request: hyper::Request<hyper::body::Incoming>| {
            let (url, responses) = (url.clone(), responses.clone());
            async move {
                let path = request.uri().path().to_owned();
                let is_available = [api::paths::RESTARTS, api::paths::READINESS].contains(&&*path);
                anyhow::ensure!(index == 3 || is_available);
                let result = forward_request(url, request, false).await;
                if index != 3 {
                    return result;
                }
                let mut responses = responses.lock().unwrap();
                if let Some(response) = result.ok().filter(|response| response.status() == 200) {
                    responses.insert(path.clone(), response);
                }
                let response = responses.get(&path).cloned();
                response.ok_or_else(|| anyhow::anyhow!("no response to {path} was recorded"))
            }
        };
        endpoint.url = Some(start_proxy(handle_request).await);
    }
    let height = receipt.cursor.height.0;
    block_in_place(|| network.count_transfers(3, height));
    options.read_timeout = TIMEOUT;
    options.submit_timeout = TIMEOUT;
    assert_eq!(read_receipt(&network, &options, receipt).await, [true; 3]);

    block_in_place(|| network.cluster.stop_all());
    let stopped_at = Instant::now();
    let max_age = Duration::from_millis(MAX_CLOCK_SKEW_MS + 100);
    block_in_place(|| wait_until(|| stopped_at.elapsed() > max_age));
    // Without a restart, the old certificates are still accepted.
    block_in_place(|| {
        (0..3).for_each(|index| network.cluster.start_validator(index).unwrap());
        network.cluster.wait_until_ready(TIMEOUT).unwrap();
    });
    assert_eq!(read_receipt(&network, &options, receipt).await, [true; 3]);

    restart_with_data_loss(&mut network);
    let options = ClientOptions {
        endpoints: options.endpoints,
        ..read_options(&network)
    };
    assert_eq!(read_receipt(&network, &options, receipt).await, [false; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_feed_fails_after_a_restart_has_reversed_its_entries() {
    let (mut network, receipt) = prepare_reversal().await;
    let mut feeds = Vec::new();
    for participant in [Some(ParticipantId(0)), None] {
        let client = Client::new(network.generated.genesis.clone(), read_options(&network));
        let mut feed = open_feed(&client.unwrap(), participant, receipt.cursor);
        assert_eq!(feed.next_entry().await.unwrap().cursor, receipt.cursor);
        feeds.push(feed);
    }
    restart_with_data_loss(&mut network);
    let checks = feeds.iter_mut().map(async |feed| {
        for _ in 0..2 {
            let result = tokio::time::timeout(TIMEOUT, feed.next_entry()).await;
            assert!(
                matches!(result, Ok(Err(ClientError::ChainReplaced(_)))),
                "{result:?}"
            );
        }
    });
    futures_util::future::join_all(checks).await;
    // A feed of a new client reads the current chain, in which only the first transfer remains.
    let bank = load_participant(&network, 0);
    bank.client().update_restart_history().await.unwrap();
    let start = Cursor::from_height(Height(0));
    let mut feed = open_feed(bank.client(), Some(ParticipantId(0)), start);
    assert!(feed.next_entry().await.unwrap().cursor < receipt.cursor);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the feed has resumed after a reversed entry")]
async fn new_feed_refuses_a_cursor_that_was_saved_on_a_reversed_chain() {
    let (mut network, receipt) = prepare_reversal().await;
    restart_with_data_loss(&mut network);
    let bank = load_participant(&network, 0);
    let mut feed = open_feed(bank.client(), Some(ParticipantId(0)), receipt.cursor.next());
    let result = feed.next_page(false).await;
    assert!(
        matches!(result, Err(ClientError::ChainReplaced(_))),
        "the feed has resumed after a reversed entry: {result:?}"
    );
}
