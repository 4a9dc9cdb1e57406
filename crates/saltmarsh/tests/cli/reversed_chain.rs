//! SDK clients after a restart with data loss, on real processes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{ClaimRequest, Cursor, FeedPage};
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Epoch, Height};
use tokio::task::block_in_place;

use crate::outbox::omission::{forward_request, start_proxy};
use crate::restart_records::restart_from_backups;
use crate::sdk::load_participant;
use crate::sessions::{read_text, send_request};
use crate::support::{Network, TIMEOUT, wait_until};

const MAX_CLOCK_SKEW_MS: u64 = 2_000;
const PAYEE_CONFIG: &str = "--config participants/1.toml";

/// Returns a network with backups of validators 0 to 2, and a transfer that those lack.
pub async fn prepare_reversal() -> (Network, TransferReceipt) {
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

/// Returns the restart height.
pub fn restart_with_data_loss(network: &mut Network) -> Height {
    block_in_place(|| {
        let height = restart_from_backups(network);
        for index in 0..3 {
            network.cluster.start_validator(index).unwrap();
        }
        network.cluster.wait_until_ready(TIMEOUT).unwrap();
        Height(height)
    })
}

fn read_options(network: &Network) -> ClientOptions {
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    ClientOptions {
        read_timeout: Duration::from_secs(6),
        submit_timeout: Duration::from_secs(6),
        ..ClientOptions::from_file(&file).unwrap()
    }
}

fn open_feed(
    client: &Client,
    participant: Option<ParticipantId>,
    cursor: impl Into<FeedCursor>,
) -> Feed {
    client.open_feed(FeedOptions {
        participant,
        cursor: cursor.into(),
        ..FeedOptions::default()
    })
}

fn get_resume_cursor(error: ClientError) -> FeedCursor {
    match error {
        ClientError::StaleCursor(StaleCursorError::Reversed { resume_cursor, .. }) => resume_cursor,
        _ => panic!("expected a reversed cursor: {error}"),
    }
}

/// Returns whether a new client accepts `receipt` from a feed, in a proof and as a batch's status.
async fn read_receipt(
    network: &Network,
    options: &ClientOptions,
    receipt: TransferReceipt,
) -> [bool; 3] {
    let connect = || Client::new(network.generated.genesis.clone(), options.clone()).unwrap();
    let mut feed = open_feed(&connect(), Some(ParticipantId(0)), receipt.cursor.height);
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

/// Returns options with a proxy for each validator. That of validator 3 replays its earlier responses
/// once the validator has stopped. The others serve only their restart records.
async fn start_replay_proxies(network: &Network) -> ClientOptions {
    let responses = Arc::new(Mutex::new(HashMap::new()));
    let mut options = read_options(network);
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
    options
}

#[tokio::test(flavor = "multi_thread")]
async fn server_that_replays_a_reversed_chain_proves_no_payment() {
    let (mut network, receipt) = prepare_reversal().await;
    let mut options = start_replay_proxies(&network).await;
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
async fn restart_ends_only_once_clients_take_the_reversed_blocks_for_old_ones() {
    let (mut network, _) = prepare_reversal().await;
    block_in_place(|| network.cluster.stop_all());
    let stopped_at = Instant::now();
    block_in_place(|| restart_from_backups(&mut network));
    let min_delay_ms = saltmarsh_types::MAX_RESTART_CHECK_AGE_MS.max(2 * MAX_CLOCK_SKEW_MS);
    assert!(stopped_at.elapsed() >= Duration::from_millis(min_delay_ms));
}

#[tokio::test(flavor = "multi_thread")]
async fn running_feed_fails_after_a_restart_has_reversed_its_entries() {
    let (mut network, receipt) = prepare_reversal().await;
    let mut feeds = Vec::new();
    let mut follower_options = read_options(&network);
    follower_options.endpoints.truncate(1);
    let members = network.generated.genesis.validator_set().members();
    follower_options.endpoints[0].url = Some(members[0].api_url.clone());
    follower_options.endpoints[0].validator = ValidatorId::FIRST_FOLLOWER;
    for (participant, options) in [
        (Some(ParticipantId(0)), read_options(&network)),
        (None, read_options(&network)),
        (Some(ParticipantId(0)), follower_options),
    ] {
        let mut feed = open_feed(
            &connect_client(&network, options),
            participant,
            receipt.cursor,
        );
        assert_eq!(feed.next_entry().await.unwrap().cursor, receipt.cursor);
        feeds.push(feed);
    }
    let restart_height = restart_with_data_loss(&mut network);
    let checks = feeds.iter_mut().map(async |feed| {
        for _ in 0..2 {
            let result = tokio::time::timeout(TIMEOUT, feed.next_entry()).await;
            let resume_cursor = get_resume_cursor(result.unwrap().unwrap_err());
            assert_eq!(resume_cursor.position, Cursor::from_height(restart_height));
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

/// Returns new clients that get the restart records in each of the possible ways.
fn connect_clients(network: &Network) -> [Client; 4] {
    let options = ClientOptions {
        read_timeout: TIMEOUT,
        ..read_options(network)
    };
    let connect = |options| Client::new(network.generated.genesis.clone(), options).unwrap();
    let first_endpoint = options.endpoints[0].clone();
    [
        connect(options.clone()),
        connect(options.clone()).pin_validator(ValidatorId(0)),
        connect(ClientOptions {
            verify_proofs: false,
            ..options.clone()
        }),
        connect(ClientOptions {
            endpoints: vec![first_endpoint],
            ..options
        }),
    ]
}

/// Reads `feed` up to the entry of `receipt`, and returns the cursor as a consumer would store it.
async fn read_past_receipt(feed: &mut Feed, receipt: TransferReceipt) -> FeedCursor {
    loop {
        let entry = tokio::time::timeout(TIMEOUT, feed.next_entry()).await;
        if entry.unwrap().unwrap().batch_id == receipt.batch_key.id {
            return feed.cursor().to_string().parse().unwrap();
        }
    }
}

/// Settles a transfer of participant 0, which validator 0 then has.
async fn send_transfer(network: &Network) -> TransferReceipt {
    let (bank, transfers) = (load_participant(network, 0), [build_transfer(0, 250, 78)]);
    let receipt = bank.send_transfers(&transfers).await.remove(0).unwrap();
    block_in_place(|| network.count_transfers(0, receipt.cursor.height.0));
    receipt
}

#[tokio::test(flavor = "multi_thread")]
async fn new_feed_refuses_a_cursor_that_was_saved_on_a_reversed_chain() {
    let (mut network, receipt) = prepare_reversal().await;
    let bank = load_participant(&network, 0);
    let mut feed = open_feed(bank.client(), Some(bank.id()), Cursor::default());
    let first_entry = feed.next_entry().await.unwrap();
    let reversed_cursor = read_past_receipt(&mut feed, receipt).await;
    // Release 0.4.0 saved the same text.
    assert_eq!(reversed_cursor.to_string(), feed.position().to_string());

    let restart_height = restart_with_data_loss(&mut network);
    let receipts = [send_transfer(&network).await, send_transfer(&network).await];
    for participant in [Some(ParticipantId(0)), None] {
        for client in connect_clients(&network) {
            let mut feed = open_feed(&client, participant, reversed_cursor);
            feed.next_page(false).await.unwrap_err();
            let resume_cursor = get_resume_cursor(feed.next_page(false).await.unwrap_err());
            assert_eq!(resume_cursor.position, Cursor::from_height(restart_height));
            assert_eq!(feed.cursor(), reversed_cursor);

            for cursor in [resume_cursor, first_entry.cursor.next().into()] {
                let mut feed = open_feed(&client, participant, cursor);
                let saved_cursor = read_past_receipt(&mut feed, receipts[0]).await;
                let mut feed = open_feed(&client, participant, saved_cursor);
                assert_eq!(feed.next_entry().await.unwrap().cursor, receipts[1].cursor);
            }
        }
    }
    let bank = load_participant(&network, 0);
    let (_, cursor) = bank.list_incoming_holds().await.unwrap();
    let mut feed = open_feed(bank.client(), Some(bank.id()), cursor);
    assert_eq!(feed.next_page(false).await, Ok(Vec::new()));
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_command_refuses_a_cursor_of_a_reversed_chain() {
    let (mut network, receipt) = prepare_reversal().await;
    let restart_height = restart_with_data_loss(&mut network);
    let receipts = [send_transfer(&network).await, send_transfer(&network).await];
    let advice = format!("resume at cursor {restart_height}:0.");
    let run_feed =
        |options: &str| block_in_place(|| network.run_command(&format!("feed {options}")));
    for options in [
        format!("--cursor {}", receipt.cursor.next()),
        format!("--after {} --follow", receipt.cursor),
        format!("--after {} --format camt.054", receipt.cursor),
        format!("--after {} --validator 0", receipt.cursor),
        "--cursor 999999:0".to_owned(),
    ] {
        run_feed(&options).assert_result(1, &advice);
    }
    let read_lines = |cursor: &str| {
        let output = run_feed(&format!("--json --cursor {cursor}"));
        output.assert_result(0, "To continue");
        let lines = output.stdout.lines().map(serde_json::from_str);
        lines
            .collect::<Result<Vec<serde_json::Value>, _>>()
            .unwrap()
    };
    let lines = read_lines(&format!("{restart_height}:0"));
    assert_eq!(lines.len(), 2);
    assert_eq!(lines[0]["cursor"], receipts[0].cursor.to_string());
    assert_eq!(
        read_lines(lines[0]["next_cursor"].as_str().unwrap()),
        lines[1..]
    );
    assert_eq!(
        read_lines(&receipts[1].cursor.height.to_string()),
        lines[1..]
    );
}

/// Opens a hold of participant 0 for participant 1, and returns its cursor as `hold list` prints it.
async fn send_hold(network: &Network) -> String {
    let bank = load_participant(network, 0);
    let block_time_ms = bank.client().get_certified_time_ms().await.unwrap();
    let transfer = Transfer {
        reference: Some(parse_reference("invoice-1")),
        ..build_transfer(0, 250, 5)
    };
    let transfer = transfer.with_options(TransferOptions {
        deadline_ms: Some(block_time_ms + 55_000),
        is_hold: true,
        ..TransferOptions::default()
    });
    let receipt = bank.send_transfer(transfer).await.unwrap();
    assert_eq!(receipt.outcome, Outcome::Held);
    let report = block_in_place(|| network.get_json(&format!("hold list {PAYEE_CONFIG}")));
    report["holds"][0]["cursor"].as_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_commands_refuse_a_cursor_of_a_reversed_chain() {
    let (mut network, _) = prepare_reversal().await;
    restart_with_data_loss(&mut network);
    let cursor = send_hold(&network).await;
    // A hold of the reversed chain at this position had this cursor.
    let reversed_cursor = cursor.split('@').next().unwrap();
    let run_command = |command: &str, cursor: &str| {
        block_in_place(|| network.run_command(&format!("{command} {cursor} {PAYEE_CONFIG}")))
    };
    for command in [
        "hold accept",
        "hold reject --reason AC04",
        "hold wait",
        "proof hold",
    ] {
        run_command(command, reversed_cursor).assert_result(1, "its hold is reversed");
    }
    for command in ["hold accept", "hold wait"] {
        run_command(command, &cursor).assert_result(0, &format!("{cursor}, accepted"));
    }
    let found = run_command("find --json --participant 0", "invoice-1").parse_json(0);
    let feed = run_command("feed --json --include-holds --participant", "1").stdout;
    let lines = feed.lines().map(|line| serde_json::from_str(line).unwrap());
    let lines: Vec<serde_json::Value> = lines.collect();
    for entries in [found["entries"].as_array().unwrap(), &lines] {
        let [.., hold, resolution] = &entries[..] else {
            panic!("expected a hold and its resolution: {entries:?}");
        };
        assert_eq!([&hold["cursor"], &resolution["hold_cursor"]], [&cursor; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_routes_refuse_a_cursor_of_a_reversed_chain() {
    let (mut network, receipt) = prepare_reversal().await;
    let restart_height = restart_with_data_loss(&mut network);
    let receipts = [send_transfer(&network).await, send_transfer(&network).await];
    let token = std::fs::read_to_string(network.get_path("operator.token")).unwrap();
    let url = &network.generated.genesis.validator_set().members()[0].api_url;
    let fetch_text = async |path: &str, cursor: String| {
        let url = format!("{url}{path}?limit=1&cursor={cursor}");
        let (status, body) = send_request(url, token.trim(), Vec::new()).await;
        (status, read_text(body).await)
    };
    for path in [api::paths::FEED, api::paths::FEED_STREAM] {
        let (status, text) = fetch_text(path, receipt.cursor.next().to_string()).await;
        assert_eq!(status, 409, "{text}");
        let advice = format!("resume at cursor {restart_height}:0.");
        assert!(
            text.contains("chain_replaced") && text.contains(&advice),
            "{text}"
        );
    }
    // A client of release 0.4.0 sends no tag, and reads binary pages.
    let target = format!("{url}{}?cursor={}", api::paths::FEED, receipt.cursor.next());
    let request = hyper::Request::get(target)
        .header("authorization", format!("Bearer {}", token.trim()))
        .header("accept", api::BINARY_CONTENT_TYPE)
        .body(http_body_util::Empty::<bytes::Bytes>::new());
    let executor = hyper_util::rt::TokioExecutor::new();
    let client = hyper_util::client::legacy::Client::builder(executor).build_http();
    let response = client.request(request.unwrap()).await.unwrap();
    assert_eq!(response.status(), 409);

    let mut cursor = format!("{restart_height}:0");
    for receipt in receipts {
        let (_, text) = fetch_text(api::paths::FEED, cursor).await;
        let page: FeedPage = serde_json::from_str(&text).unwrap();
        assert_eq!(page.entries[0].cursor, receipt.cursor);
        cursor = page.next_cursor.to_string();
    }
}

/// Returns the options of a client to which validator 3 replays a reversed block of `epoch`, 0 or 1.
async fn prepare_replay(epoch: Epoch) -> (Network, ClientOptions) {
    let (mut network, _) = prepare_reversal().await;
    block_in_place(|| {
        (0..epoch.0).for_each(|_| network.rotate_voting_keys(3));
        network.count_transfers(3, network.settle_transfer());
    });
    let options = start_replay_proxies(&network).await;
    let recorder_options = ClientOptions {
        read_timeout: TIMEOUT,
        ..options.clone()
    };
    let recorder = connect_client(&network, recorder_options);
    recorder.get_finalized_height().await.unwrap();
    assert_eq!(recorder.validator_set().epoch(), epoch);

    block_in_place(|| network.cluster.stop_all());
    let stopped_at = Instant::now();
    restart_with_data_loss(&mut network);
    let max_age = Duration::from_millis(MAX_CLOCK_SKEW_MS + 100);
    block_in_place(|| wait_until(|| stopped_at.elapsed() > max_age));
    (network, options)
}

fn connect_client(network: &Network, options: ClientOptions) -> Client {
    Client::new(network.generated.genesis.clone(), options).unwrap()
}

/// Makes validators 0 to 2 state height 0, so that any other height is that of validator 3.
async fn hide_heights(network: &Network, mut options: ClientOptions) -> ClientOptions {
    let members = network.generated.genesis.validator_set().members();
    for (endpoint, member) in options.endpoints[..3].iter_mut().zip(members) {
        let url = member.api_url.clone();
        let handle_request = move |request: hyper::Request<hyper::body::Incoming>| {
            let url = url.clone();
            async move {
                let has_height = request.uri().path() == api::paths::NETWORK;
                let response = forward_request(url, request, false).await?;
                if !has_height || response.status() != 200 {
                    return Ok(response);
                }
                let body = response.into_body().collect().await?.to_bytes();
                let mut network: serde_json::Value = serde_json::from_slice(&body)?;
                network["finalized_height"] = 0.into();
                Ok(hyper::Response::new(network.to_string().into()))
            }
        };
        endpoint.url = Some(start_proxy(handle_request).await);
    }
    options
}

async fn check_replayed_height(epoch: Epoch) {
    let (network, mut options) = prepare_replay(epoch).await;
    options.read_timeout = Duration::from_secs(20);
    let poller = connect_client(&network, hide_heights(&network, options.clone()).await);
    let readers = [(); 2].map(|()| connect_client(&network, options.clone()));
    let timekeeper = connect_client(&network, options.clone());
    let (confirmed_height, time_ms, height, block) = tokio::join!(
        poller.confirm_finalized_height(),
        timekeeper.get_certified_time_ms(),
        readers[0].get_finalized_height(),
        readers[1].get_block(api::BlockSelector::Latest, false),
    );
    assert_eq!((confirmed_height, height.ok()), (Ok(Height(0)), None));
    assert!(block.is_err(), "{block:?}");
    assert!(time_ms.is_err(), "{time_ms:?}");
    // The current chain would answer no later read with a reversed `min_height`.
    assert_eq!(readers.map(|client| client.min_height()), [Height(0); 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_client_reports_no_height_of_a_reversed_chain() {
    check_replayed_height(Epoch(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_client_reports_no_height_of_a_reversed_epoch() {
    check_replayed_height(Epoch(1)).await;
}

async fn assert_reversed_epoch_is_refused(client: &Client) {
    let _ = client.get_finalized_height().await;
    let epoch = client.validator_set().epoch();
    assert_eq!(epoch, Epoch(0), "the client has entered a reversed epoch");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_with_the_restart_records_enters_no_reversed_epoch() {
    let (network, options) = prepare_replay(Epoch(1)).await;
    let (client, started_at) = (connect_client(&network, options), Instant::now());
    while let Err(error) = client.update_restart_history().await {
        assert!(started_at.elapsed() < TIMEOUT, "{error}");
    }
    assert_reversed_epoch_is_refused(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_client_enters_no_reversed_epoch() {
    let (network, options) = prepare_replay(Epoch(1)).await;
    let options = ClientOptions {
        read_timeout: Duration::from_secs(20),
        ..options
    };
    assert_reversed_epoch_is_refused(&connect_client(&network, options)).await;
}
