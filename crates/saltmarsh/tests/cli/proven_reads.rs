//! Statements, past balances and expiries from one untrusted server.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{StatementQuery, StatementResponse};
use saltmarsh_client::*;
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::{
    Decode, Encode, ProtocolVersion, RangePage, RangeProof, RangeSubject, RestartHistory,
};

use crate::outbox::omission::{
    ProxyResult, connect_through_handler, forward_request, forward_without_incarnation, start_proxy,
};
use crate::outbox::restarts::sign_restart_at;
use crate::ranges::upgrade_to_version_5;
use crate::sdk::load_participant;
use crate::support::{INITIAL_BALANCE, Network, TIMEOUT, wait_until};
use crate::version_5::start_version_5_network;

const ACCOUNT: AccountId = AccountId(0);

/// Returns a client of validator 0 alone, which requires f + 1 validators for an expiry without a proof.
async fn connect_to_one_server<F: Future<Output = ProxyResult> + Send + 'static>(
    network: &Network,
    submit_timeout: Duration,
    forward: impl Fn(String, Request<Incoming>) -> F + Clone + Send + 'static,
) -> Client {
    let genesis = network.generated.genesis.clone();
    let url = genesis.validator_set().members()[0].api_url.clone();
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions::from_file(&file).unwrap();
    options.endpoints.truncate(1);
    options.submit_timeout = submit_timeout;
    options.endpoints[0].url =
        Some(start_proxy(move |request| forward(url.clone(), request)).await);
    Client::new(genesis, options).unwrap()
}

/// Sends a debit, a rejection, a payment to itself, one between other accounts and a credit. Returns the first receipt.
async fn send_mixed_batch(bank: &Participant) -> TransferReceipt {
    let transfers = [
        (0, 250, 7),
        (0, 250, u64::MAX),
        (0, 0, 3),
        (1, 2, 1),
        (1, 0, 2),
    ];
    let transfers = transfers.map(|(payer, payee, amount)| build_transfer(payer, payee, amount));
    bank.send_transfers(&transfers).await.remove(0).unwrap()
}

async fn get_checkpoint_height(client: &Client) -> Height {
    let block = client.get_block(api::BlockSelector::Latest, false).await;
    block.unwrap().header.checkpoint_height
}

async fn wait_for_checkpoint(client: &Client, min_height: Height) {
    let runtime = tokio::runtime::Handle::current();
    let is_reached = || runtime.block_on(get_checkpoint_height(client)) >= min_height;
    tokio::task::block_in_place(|| wait_until(is_reached));
}

/// Compares the statement with the one that the validator computes without proofs.
async fn check_statement(network: &Network, client: &Client, query: StatementQuery) {
    let actual = client.get_statement(ACCOUNT, query).await.unwrap();
    let query = StatementQuery {
        to_height: (query.to_height).or(query.to_time_ms.is_none().then_some(actual.to_height)),
        ..query
    };
    let trusting = load_participant(network, 0)
        .client()
        .pin_validator(ValidatorId(0));
    let expected = StatementResponse {
        finalized_height: actual.finalized_height,
        ..trusting.get_statement(ACCOUNT, query).await.unwrap()
    };
    assert_eq!(actual, expected, "{query:?}");
}

/// Checks each range that starts and ends at or after one of `heights`, including the empty ones.
async fn check_ranges(network: &Network, client: &Client, heights: &[Height]) {
    for &first in heights {
        for &last in heights.iter().filter(|&&last| last >= first) {
            for from_height in [first, first.next()] {
                let query = StatementQuery {
                    from_height: Some(from_height),
                    to_height: Some(last),
                    ..StatementQuery::default()
                };
                check_statement(network, client, query).await;
            }
        }
    }
}

fn start_network_with_rare_checkpoints(version: ProtocolVersion) -> Network {
    let mut network = Network::generate(1, |spec| {
        spec.protocol_version = version;
        spec.parameters.checkpoint_interval_blocks = 64;
    });
    network.start_validators();
    network
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_and_past_balances_use_no_unproven_page() {
    let network = start_network_with_rare_checkpoints(ProtocolVersion::V5);
    let (bank, feed_count) = (load_participant(&network, 0), Arc::new(AtomicUsize::new(0)));
    let counter = feed_count.clone();
    let forward = move |url, mut request: Request<Incoming>| {
        let target = request.uri().path_and_query().unwrap().to_string();
        counter.fetch_add(
            target.starts_with("/v1/proofs/feeds").into(),
            Ordering::Relaxed,
        );
        // The unproven statement is that of another account, and each proven page has two receipts.
        let target = target.replace("/accounts/0/statement", "/accounts/1/statement");
        *request.uri_mut() = target.replace("limit=10000", "limit=2").parse().unwrap();
        forward_request(url, request, false)
    };
    let client = connect_to_one_server(&network, TIMEOUT, forward).await;
    let old = [send_mixed_batch(&bank).await, send_mixed_batch(&bank).await];
    wait_for_checkpoint(bank.client(), old[1].cursor.height).await;
    let checkpoint_height = get_checkpoint_height(bank.client()).await;
    let new = [send_mixed_batch(&bank).await, send_mixed_batch(&bank).await];
    let [old_heights, new_heights] = [old, new].map(|pair| pair.map(|own| own.cursor.height));
    client.raise_min_height(new_heights[1]);
    check_ranges(&network, &client, &new_heights).await;
    check_statement(&network, &client, StatementQuery::default()).await;
    assert!(
        feed_count.load(Ordering::Relaxed) > 0,
        "no range ended after the checkpoint"
    );
    let heights = [
        Height(0),
        old_heights[0],
        old_heights[1],
        checkpoint_height,
        new_heights[1],
    ];
    check_ranges(&network, &client, &heights).await;
    for (from_time_ms, to_time_ms) in [
        (0, 1),
        (0, old[1].timestamp_ms),
        (old[1].timestamp_ms, old[1].timestamp_ms),
        (old[0].timestamp_ms + 1, new[0].timestamp_ms + 1),
    ] {
        let query = StatementQuery {
            from_time_ms: Some(from_time_ms),
            to_time_ms: Some(to_time_ms),
            ..StatementQuery::default()
        };
        check_statement(&network, &client, query).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_joins_proofs_with_earlier_versions_and_with_the_end_of_a_busy_feed() {
    let network = start_network_with_rare_checkpoints(ProtocolVersion::V4);
    let bank = load_participant(&network, 0);
    let old_height = send_mixed_batch(&bank).await.cursor.height;
    upgrade_to_version_5(&network);
    let (new_height, client) = (send_mixed_batch(&bank).await.cursor.height, bank.client());
    check_statement(&network, client, StatementQuery::default()).await;
    wait_for_checkpoint(client, new_height).await;
    let first_height = client.find_first_proven_cursor().unwrap().height;
    let results = bank
        .send_transfers(&vec![build_transfer(3, 4, 1); 11_000])
        .await;
    assert!(results.iter().all(Result::is_ok));
    let last_height = send_mixed_batch(&bank).await.cursor.height;
    check_statement(&network, client, StatementQuery::default()).await;
    check_ranges(&network, client, &[last_height]).await;
    check_ranges(
        &network,
        client,
        &[old_height, first_height.previous(), new_height],
    )
    .await;
    let statement = client
        .get_statement(ACCOUNT, StatementQuery::default())
        .await
        .unwrap();
    assert_eq!(
        (statement.entries.len(), statement.closing_balance),
        (9, INITIAL_BALANCE - 15)
    );
}

/// Returns a client whose only server omits all entries from unproven statements, and first asks
/// `find_response` for the answer to each request.
async fn connect_to_forger(
    network: &Network,
    find_response: impl Fn(&mut Request<Incoming>) -> Option<Response<Full<bytes::Bytes>>>
    + Clone
    + Send
    + 'static,
) -> Client {
    let forward = move |url, mut request: Request<Incoming>| {
        let own_response = find_response(&mut request);
        async move {
            if let Some(response) = own_response {
                return Ok(response);
            }
            let (mut head, body) = forward_request(url, request, false).await?.into_parts();
            let mut body = body.collect().await?.to_bytes();
            if let Ok(page) = serde_json::from_slice::<StatementResponse>(&body) {
                let forged = StatementResponse {
                    closing_balance: page.opening_balance,
                    total_credits: 0,
                    total_debits: 0,
                    entries: Vec::new(),
                    finalized_height: page.to_height,
                    ..page
                };
                body = serde_json::to_vec(&forged)?.into();
                head.headers.remove(http::header::CONTENT_LENGTH);
            }
            Ok(Response::from_parts(head, Full::new(body)))
        }
    };
    connect_to_one_server(network, TIMEOUT, forward).await
}

fn build_json_response(status: u16, body: &impl serde::Serialize) -> Response<Full<bytes::Bytes>> {
    let body = Full::new(serde_json::to_vec(body).unwrap().into());
    Response::builder().status(status).body(body).unwrap()
}

fn build_query_until(to_height: Height) -> StatementQuery {
    StatementQuery {
        to_height: Some(to_height),
        ..StatementQuery::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_server_cannot_forge_a_statement_by_refusing_its_proof_or_understating_its_height() {
    let network = start_version_5_network(4, 60_000);
    let bank = load_participant(&network, 0);
    let height = send_mixed_batch(&bank).await.cursor.height;
    wait_for_checkpoint(bank.client(), height).await;
    let client = connect_to_forger(&network, |request| {
        let error = api::ErrorResponse::new(api::ErrorCode::CheckpointNotFound, "no checkpoint");
        let is_proof = request.uri().path().starts_with("/v1/proofs/statements");
        is_proof.then(|| build_json_response(404, &error))
    });
    let query = build_query_until(height);
    check_statement(&network, &client.await, query).await;

    let genesis = &network.generated.genesis;
    let description = api::NetworkResponse::new(genesis, genesis.validator_set(), Height(1));
    let client = connect_to_forger(&network, move |request| {
        let has_no_minimum = request.uri().query().is_none_or(str::is_empty);
        (request.uri().path() == api::paths::NETWORK && has_no_minimum)
            .then(|| build_json_response(200, &description))
    });
    check_statement(&network, &client.await, query).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn entry_from_before_the_upgrade_cannot_have_a_later_timestamp() {
    let network = start_network_with_rare_checkpoints(ProtocolVersion::V4);
    let bank = load_participant(&network, 0);
    let old_height = send_mixed_batch(&bank).await.cursor.height;
    upgrade_to_version_5(&network);
    let timestamp_ms = send_mixed_batch(&bank).await.timestamp_ms;
    let postdate_entries = move |url, request| async move {
        let (mut head, body) = forward_request(url, request, false).await?.into_parts();
        let mut body = body.collect().await?.to_bytes();
        if let Ok(mut page) = serde_json::from_slice::<StatementResponse>(&body) {
            for entry in &mut page.entries {
                entry.transfer.timestamp_ms = timestamp_ms;
            }
            body = serde_json::to_vec(&page)?.into();
            head.headers.remove(http::header::CONTENT_LENGTH);
        }
        Ok(Response::from_parts(head, Full::new(body)))
    };
    let client = connect_to_one_server(&network, TIMEOUT, postdate_entries).await;
    let result = client
        .get_statement(ACCOUNT, build_query_until(old_height))
        .await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("timestamp_ms"), "{error}");
}

/// The server states no height above the one that the client has saved, which it has not verified.
#[tokio::test(flavor = "multi_thread")]
async fn saved_min_height_does_not_hide_the_upgrade_that_makes_a_statement_provable() {
    let network = start_network_with_rare_checkpoints(ProtocolVersion::V4);
    upgrade_to_version_5(&network);
    let bank = load_participant(&network, 0);
    let height = send_mixed_batch(&bank).await.cursor.height;
    let genesis = network.generated.genesis.clone();
    let client = connect_to_forger(&network, move |request| {
        let query = request.uri().query().unwrap_or_default();
        let min_height = query.strip_prefix("min_height=").map(str::parse);
        let height = min_height.map_or(Height(0), Result::unwrap_or_default);
        let description = api::NetworkResponse::new(&genesis, genesis.validator_set(), height);
        (request.uri().path() == api::paths::NETWORK)
            .then(|| build_json_response(200, &description))
    });
    let client = client.await;
    client.raise_min_height(height);
    let query = StatementQuery {
        from_height: Some(height),
        ..build_query_until(height)
    };
    check_statement(&network, &client, query).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_server_proves_statements_without_a_checkpoint_and_with_a_busy_feed() {
    let mut network = Network::generate(4, |spec| {
        spec.parameters.checkpoint_interval_blocks = 100_000;
    });
    network.start_validators();
    let (bank, client) = (
        load_participant(&network, 0),
        connect_to_forger(&network, |_| None).await,
    );
    for transfer_count in [1, 11_000] {
        let transfers = vec![build_transfer(3, 4, 1); transfer_count];
        let results = bank.send_transfers(&transfers).await;
        assert!(results.iter().all(Result::is_ok));
        let height = send_mixed_batch(&bank).await.cursor.height;
        check_ranges(&network, &client, &[Height(0), height]).await;
    }
    let unused = client.get_statement(AccountId(9), StatementQuery::default());
    assert_eq!(unused.await.unwrap().closing_balance, INITIAL_BALANCE);

    // Nothing proves that a later account has no transfer, and a faulty server can say so of any.
    let authority = Participant::from_config_file(network.get_path("authority.toml")).unwrap();
    let (account, opening) = authority.open_accounts(bank.id(), 1).await.unwrap();
    let query = build_query_until(opening.cursor.height);
    let result = client.get_statement(account, query).await;
    assert!(matches!(result, Err(ClientError::Unconfirmed { .. })));
    let confirmed = bank.client().get_statement(account, query).await;
    assert_eq!(confirmed.unwrap().closing_balance, 0);
    let issuance = authority.issue_funds(account, 5, None).await.unwrap();
    let query = build_query_until(issuance.cursor.height);
    let statement = client.get_statement(account, query).await.unwrap();
    assert_eq!((statement.entries.len(), statement.closing_balance), (1, 5));
}

/// With over 4,096 participants, the last block of a stalled network lacks the heads of most feeds.
#[tokio::test(flavor = "multi_thread")]
async fn validators_confirm_the_end_of_a_statement_while_no_head_follows_it() {
    let mut network = Network::generate(4, |spec| {
        spec.parameters.checkpoint_interval_blocks = 128;
    });
    network.start_validators();
    let bank = load_participant(&network, 0);
    wait_for_checkpoint(bank.client(), Height(1)).await;
    let height = send_mixed_batch(&bank).await.cursor.height;
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions::from_file(&file).unwrap();
    let genesis = network.generated.genesis.clone();
    for (endpoint, member) in (options.endpoints.iter_mut()).zip(genesis.validator_set().members())
    {
        let url = member.api_url.clone();
        let handle_request = move |request: Request<Incoming>| {
            let url = url.clone();
            async move {
                let error = api::ErrorResponse::new(api::ErrorCode::HeightNotReached, "no head");
                match request.uri().path().starts_with("/v1/proofs/feeds") {
                    true => Ok(build_json_response(503, &error)),
                    false => forward_request(url, request, false).await,
                }
            }
        };
        endpoint.url = Some(start_proxy(handle_request).await);
    }
    let client = Client::new(genesis, options).unwrap();
    check_statement(&network, &client, build_query_until(height)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_server_proves_the_expiry_of_a_busy_participants_batch() {
    let network = start_version_5_network(4, 10_000);
    let bank = load_participant(&network, 0);
    let transfers = vec![build_transfer(3, 4, 1); 3000];
    let executed = bank.send_transfers(&transfers).await.remove(0).unwrap();
    let key = BatchKey {
        id: build_batch_id(executed.timestamp_ms, 0),
        ..executed.batch_key
    };
    let client = connect_to_forger(&network, |_| None).await;
    let result = client.wait_for_batch(key).await;
    assert_eq!(result, Err(SubmitError::Expired(key)));
}

/// Validators keep the heads of 32 blocks, so no other page can follow under that certificate.
#[tokio::test(flavor = "multi_thread")]
async fn expiry_is_proven_although_the_first_page_has_an_old_certificate() {
    let network = start_version_5_network(1, 3000);
    let observer = load_participant(&network, 0).client().clone();
    let key = BatchKey {
        id: observer.generate_batch_id().await.unwrap(),
        participant: ParticipantId(0),
    };
    let result = observer.wait_for_batch(key).await;
    assert_eq!(result, Err(SubmitError::Expired(key)));
    let delay_pages = move |url, request: Request<Incoming>| {
        let (observer, path) = (observer.clone(), request.uri().path().to_owned());
        async move {
            let response = forward_request(url, request, false).await?;
            if path.starts_with("/v1/proofs/feeds") && response.status().is_success() {
                let min_height = Height(observer.get_finalized_height().await?.0 + 33);
                while observer.get_finalized_height().await? < min_height {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
            Ok(response)
        }
    };
    let client = connect_to_one_server(&network, TIMEOUT, delay_pages).await;
    let range = client.get_expiry_proof(key).await.unwrap().contents;
    assert!(range.is_batch_expired(&key, client.genesis().parameters()));
}

/// Applies `edit` to each page of a range proof that has entries.
async fn edit_pages(
    url: String,
    request: Request<Incoming>,
    edit: fn(&mut RangePage),
) -> ProxyResult {
    let (mut head, body) = forward_request(url, request, false).await?.into_parts();
    let mut body = body.collect().await?.to_bytes();
    if let Ok(mut page) = RangePage::from_bytes(body.clone())
        && page.entries.len() > 1
    {
        edit(&mut page);
        body = page.to_bytes().into();
        head.headers.remove(http::header::CONTENT_LENGTH);
    }
    Ok(Response::from_parts(head, Full::new(body)))
}

#[tokio::test(flavor = "multi_thread")]
async fn server_that_omits_reorders_forges_or_withholds_a_statement_is_replaced() {
    let network = start_version_5_network(4, 60_000);
    let bank = load_participant(&network, 0);
    let _ = send_mixed_batch(&bank).await;
    let to_height = send_mixed_batch(&bank).await.cursor.height;
    wait_for_checkpoint(bank.client(), to_height).await;
    let query = StatementQuery {
        to_height: Some(to_height),
        ..StatementQuery::default()
    };
    let edits: [fn(&mut RangePage); 4] = [
        |page| _ = page.entries.remove(0),
        |page| page.entries.reverse(),
        |page| page.entries[0].entries.items[0].item.account_value.balance += 1,
        |page| page.subject = RangeSubject::Account(AccountId(1)),
    ];
    for edit in edits {
        let forward = move |url, request| edit_pages(url, request, edit);
        let participant = connect_through_handler(&network, 2, forward).await;
        let (start, end) = (
            RangeStart::Cursor(Cursor::default()),
            RangeEnd::Height(to_height),
        );
        let pinned = participant.client().pin_validator(ValidatorId(0));
        let result = pinned
            .get_range_proof(RangeSubject::Account(ACCOUNT), start, end)
            .await;
        assert!(matches!(result, Err(ClientError::InvalidResponse { .. })));
        check_statement(&network, participant.client(), query).await;
    }
    let withhold = |url, request: Request<Incoming>| async {
        if request.uri().path().starts_with("/v1/proofs/statements") {
            std::future::pending().await
        }
        forward_request(url, request, false).await
    };
    let participant = connect_through_handler(&network, 2, withhold).await;
    check_statement(&network, participant.client(), query).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_server_proves_expiries_and_cannot_invent_one() {
    let network = start_version_5_network(4, 3000);
    let executed = send_mixed_batch(&load_participant(&network, 0))
        .await
        .batch_key;
    let build_key = |index| BatchKey {
        id: build_batch_id(executed.id.timestamp_ms(), index),
        ..executed
    };
    let request_count = Arc::new(AtomicUsize::new(0));
    let (counter, absent) = (request_count.clone(), build_key(0));
    // The status of the executed batch is that of one which has expired.
    let forward = move |url, mut request: Request<Incoming>| {
        let target = request.uri().path_and_query().unwrap().to_string();
        counter.fetch_add(
            target.starts_with("/v1/proofs/feeds").into(),
            Ordering::Relaxed,
        );
        let target = target.replace(&executed.id.to_string(), &absent.id.to_string());
        *request.uri_mut() = target.parse().unwrap();
        forward_request(url, request, false)
    };
    let client = connect_to_one_server(&network, TIMEOUT, forward.clone()).await;
    let keys = (0..100).map(build_key);
    let results = keys.clone().map(|key| client.wait_for_batch(key));
    for (result, key) in futures_util::future::join_all(results)
        .await
        .into_iter()
        .zip(keys)
    {
        assert_eq!(result, Err(SubmitError::Expired(key)));
    }
    assert_eq!(
        request_count.load(Ordering::Relaxed),
        1,
        "the batches share one range"
    );

    // A wait can reach its timeout before the client has the proof.
    let client = connect_to_one_server(&network, Duration::from_secs(5), forward).await;
    let started_at = Instant::now();
    loop {
        let error = client.wait_for_batch(executed).await.unwrap_err();
        assert!(matches!(error, SubmitError::Unresolved { .. }), "{error}");
        if error.to_string().contains("is of the batch") {
            break;
        }
        assert!(started_at.elapsed() < TIMEOUT, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_slow_server_proves_an_expiry() {
    /// It exceeds the interval between attempts, and the time after which a client asks other validators.
    const PAGE_DELAY: Duration = Duration::from_secs(4);
    let network = start_version_5_network(4, 3000);
    let delay_pages = |url, request: Request<Incoming>| async {
        if request.uri().path().starts_with("/v1/proofs/feeds") {
            tokio::time::sleep(PAGE_DELAY).await;
        }
        forward_request(url, request, false).await
    };
    let client = connect_to_one_server(&network, TIMEOUT, delay_pages).await;
    let key = BatchKey {
        id: client.generate_batch_id().await.unwrap(),
        participant: ParticipantId(0),
    };
    let result = client.wait_for_batch(key).await;
    assert_eq!(result, Err(SubmitError::Expired(key)));
}

/// Returns a client whose validator 0 has a reversed chain. Validators 1 and 2 serve only the restart record.
async fn connect_to_survivor(
    network: &Network,
    history: &RestartHistory,
    should_hide_incarnation: bool,
) -> Client {
    let encoding = bytes::Bytes::from(history.to_bytes());
    let serve_history = move |request: Request<Incoming>| {
        let response = (request.uri().path() == api::paths::RESTARTS)
            .then(|| Response::new(Full::new(encoding.clone())));
        async { response.ok_or_else(|| anyhow::anyhow!("the validator is unavailable")) }
    };
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions::from_file(&file).unwrap();
    for id in [1, 2] {
        let mut endpoint = options.endpoints[0].clone();
        endpoint.validator = ValidatorId(id);
        endpoint.url = Some(start_proxy(serve_history.clone()).await);
        options.endpoints.push(endpoint);
    }
    if should_hide_incarnation {
        let url = (network.generated.genesis.validator_set().members()[0].api_url).clone();
        let forward = move |request| forward_without_incarnation(url.clone(), request);
        options.endpoints[0].url = Some(start_proxy(forward).await);
    }
    options.confirmation_count = NonZeroUsize::new(2);
    (options.read_timeout, options.submit_timeout) =
        (Duration::from_secs(8), Duration::from_secs(8));
    Client::new(network.generated.genesis.clone(), options).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_of_a_reversed_chain_proves_no_statement_range_or_expiry() {
    let network = start_version_5_network(1, 3000);
    let bank = load_participant(&network, 0);
    let receipt = send_mixed_batch(&bank).await;
    let (height, client) = (receipt.cursor.height, bank.client());
    let mut header = client.get_executed_block(height).await.unwrap().header;
    header.timestamp_ms += 1;
    // With the first, the reversed chain has reached a higher view than the restart block.
    let histories = [0, 1_000_000].map(|view_gap| {
        header.view.0 += view_gap;
        sign_restart_at(&network, &header)
    });
    wait_for_checkpoint(client, height).await;
    let key = BatchKey {
        id: build_batch_id(receipt.batch_key.id.timestamp_ms(), 0),
        ..receipt.batch_key
    };
    let expired = Err(SubmitError::Expired(key));
    assert_eq!(client.wait_for_batch(key).await, expired);
    let query = StatementQuery {
        to_height: Some(height),
        ..StatementQuery::default()
    };
    let results = histories.iter().map(async |history| {
        // Each read has a new client, which knows no restart.
        let connect = || connect_to_survivor(&network, history, false);
        tokio::join!(
            async { connect().await.get_statement(ACCOUNT, query).await.is_ok() },
            async { connect().await.get_expiry_proof(key).await.is_ok() },
            async { connect().await.wait_for_batch(key).await == expired },
        )
    });
    let results = futures_util::future::join_all(results).await;
    assert_eq!(results, [(false, false, false); 2]);

    // The same server is accepted if its chain has the restart block, and it names no earlier incarnation.
    let header = client.get_executed_block(height).await.unwrap().header;
    let client = connect_to_survivor(&network, &sign_restart_at(&network, &header), true).await;
    check_statement(&network, &client, query).await;
    assert_eq!(client.wait_for_batch(key).await, expired);
}

/// The records come from a current validator, and the page from one that has missed the restart.
#[tokio::test(flavor = "multi_thread")]
async fn feed_without_proofs_refuses_a_page_of_a_reversed_chain() {
    let network = start_version_5_network(1, 60_000);
    let bank = load_participant(&network, 0);
    let height = send_mixed_batch(&bank).await.cursor.height;
    let block = bank.client().get_executed_block(height).await.unwrap();
    let mut header = block.header;
    header.timestamp_ms += 1;
    let encoding = bytes::Bytes::from(sign_restart_at(&network, &header).to_bytes());
    let url = (network.generated.genesis.validator_set().members()[0].api_url).clone();
    let handle_request = move |request: Request<Incoming>| {
        let (url, encoding) = (url.clone(), encoding.clone());
        async move {
            match request.uri().path() == api::paths::RESTARTS {
                true => Ok(Response::new(Full::new(encoding))),
                false => forward_without_incarnation(url, request).await,
            }
        }
    };
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions::from_file(&file).unwrap();
    options.endpoints[0].url = Some(start_proxy(handle_request).await);
    options.verify_proofs = false;
    let client = Client::new(network.generated.genesis.clone(), options).unwrap();
    // It is the `resume_cursor` of that restart.
    let cursor = FeedCursor::from(Cursor::from_height(height));
    let mut feed = client.open_feed(FeedOptions {
        cursor,
        ..FeedOptions::default()
    });
    let started_at = Instant::now();
    loop {
        let error = feed.next_page(false).await.unwrap_err();
        assert_eq!(feed.cursor(), cursor);
        if error.to_string().contains("is of a reversed chain") {
            break;
        }
        assert!(started_at.elapsed() < TIMEOUT, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn head_has_other_siblings_in_each_idle_block() {
    let mut network = Network::generate(1, |spec| spec.participant_count = 40);
    network.start_validators();
    let (client, mut heads) = (load_participant(&network, 0).client().clone(), Vec::new());
    while heads.len() < 2 {
        let height = heads
            .last()
            .map_or(Height(1), |(height, _): &(Height, _)| height.next());
        let (start, end) = (
            RangeStart::Cursor(Cursor::default()),
            RangeEnd::Height(height),
        );
        let proof = client
            .get_range_proof(RangeSubject::Feed(ParticipantId(0)), start, end)
            .await;
        let head = RangeProof::from_bytes(proof.unwrap().file)
            .unwrap()
            .pages
            .remove(0)
            .head
            .unwrap();
        heads.push((
            head.height,
            [head.head.neighbors, head.head.siblings].concat(),
        ));
    }
    let (first, second) = (&heads[0].1, &heads[1].1);
    assert!(!first.is_empty() && first.iter().all(|sibling| !second.contains(sibling)));
}
