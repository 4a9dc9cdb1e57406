//! Clients that have only the genesis file and a registered key.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioExecutor;
use saltmarsh_api::files::{ClientFile, write_secret_key};
use saltmarsh_api::{
    ErrorCode, SessionNonceResponse, SessionRequest, SessionResponse, build_session_message, paths,
};
use saltmarsh_client::keys::SignerError;
use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment};
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;
use tokio::time::timeout;

use crate::sdk::load_participant;
use crate::support::{INITIAL_BALANCE, Network, TIMEOUT, wait_until};

impl Network {
    /// Removes the token that the generated configurations use. Each validator keeps its copy.
    pub fn start_without_tokens(validator_count: usize) -> Self {
        let network = Self::start(validator_count);
        fs::remove_file(network.generated.layout.get_operator_token_file()).unwrap();
        for id in [ParticipantId(0), ParticipantId(1), ParticipantId::AUTHORITY] {
            let path = network.generated.layout.get_participant_config_file(id);
            let paths = [path, network.get_path("client.toml")];
            for path in paths {
                let mut file: ClientFile = saltmarsh_api::files::read_toml(&path).unwrap();
                file.endpoints.clear();
                file.write(&path).unwrap();
            }
        }
        network
    }
}

/// Sends a POST if `body` is not empty.
pub async fn send_request(url: String, token: &str, body: Vec<u8>) -> (u16, Incoming) {
    let mut builder = hyper_util::client::legacy::Client::builder(TokioExecutor::new());
    let request = http::Request::builder()
        .method(if body.is_empty() { "GET" } else { "POST" })
        .uri(url)
        .header(AUTHORIZATION, format!("Bearer {token}"))
        .header(CONTENT_TYPE, "application/json")
        .body(Full::new(Bytes::from(body)));
    let client = builder.http2_only(true).build_http();
    let response = client.request(request.unwrap()).await.unwrap();
    (response.status().as_u16(), response.into_body())
}

pub async fn read_text(body: Incoming) -> String {
    let body = timeout(TIMEOUT, body.collect()).await.unwrap().unwrap();
    String::from_utf8(body.to_bytes().into()).unwrap()
}

/// Returns the token, or the body of the refusal.
async fn post_session(url: &str, request: &SessionRequest) -> Result<String, String> {
    let body = serde_json::to_vec(request).unwrap();
    let (status, body) = send_request([url, paths::SESSIONS].concat(), "", body).await;
    let text = read_text(body).await;
    match status {
        200 => Ok(serde_json::from_str::<SessionResponse>(&text)
            .unwrap()
            .token),
        _ => Err(text),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn signature_opens_one_session_at_one_url_until_the_key_is_rotated() {
    let network = Network::start_without_tokens(4);
    let genesis = &network.generated.genesis;
    let urls = [0, 1].map(|index| genesis.validator_set().members()[index].api_url.as_str());
    let sign_request = async |nonce_url: &str, url: &str, key_index: usize| {
        let (_, body) = send_request([nonce_url, paths::SESSION_NONCE].concat(), "", vec![]).await;
        let SessionNonceResponse { nonce } = serde_json::from_str(&read_text(body).await).unwrap();
        let message = build_session_message(genesis.network_id(), ParticipantId(0), &nonce, url);
        SessionRequest {
            participant: ParticipantId(0),
            nonce,
            url: url.to_owned(),
            signature: network.generated.participant_keys[key_index].sign(&message),
        }
    };
    let expect_refusal = async |url, request: &SessionRequest, expected: &str| {
        let error = post_session(url, request).await.unwrap_err();
        assert!(
            error.contains("unauthenticated") && error.contains(expected),
            "{error}"
        );
    };

    // The first server hands out the nonce of the second, and relays the signature.
    let mut relayed = sign_request(urls[1], urls[0], 0).await;
    expect_refusal(urls[1], &relayed, "is not a URL of this server").await;
    let error = post_session(urls[0], &relayed).await.unwrap_err();
    assert!(
        error.contains("session_expired") && error.contains("has not issued the nonce"),
        "{error}"
    );
    relayed.url = urls[1].to_owned();
    expect_refusal(urls[1], &relayed, "not of the registered key").await;
    let foreign = sign_request(urls[0], urls[0], 1).await;
    expect_refusal(urls[0], &foreign, "not of the registered key").await;

    let request = sign_request(urls[0], urls[0], 0).await;
    let token = post_session(urls[0], &request).await.unwrap();
    expect_refusal(urls[0], &request, "has used this nonce").await;
    let get_path = async |url, path| send_request([url, path].concat(), &token, vec![]).await;
    for (url, path, expected) in [
        (urls[0], "/v1/accounts/0", 200),
        (urls[0], "/v1/accounts/250", 403),
        (urls[0], "/v1/feed?participant=1", 403),
        (urls[0], "/v1/blocks/latest?include_batches=true", 403),
        (urls[0], "/metrics", 403),
        (urls[1], "/v1/accounts/0", 401),
    ] {
        assert_eq!(get_path(url, path).await.0, expected, "{path}");
    }

    let long_poll_url = [urls[0], "/v1/proofs/feeds/0?cursor=1000000&wait_ms=30000"].concat();
    let long_poll = tokio::spawn({
        let token = token.clone();
        async move { send_request(long_poll_url, &token, vec![]).await.0 }
    });
    let (status, stream) = get_path(urls[0], "/v1/feed/stream?participant=0").await;
    assert_eq!(status, 200);
    let new_key = SecretKey::generate(Scheme::ml_dsa44());
    let participant = load_participant(&network, 0);
    let _ = participant.rotate_own_key(&new_key).await.unwrap();
    let rotated_at = Instant::now();
    let events = read_text(stream).await;
    assert_eq!(long_poll.await.unwrap(), 401);
    // The requests' own timers are longer.
    assert!(rotated_at.elapsed() < Duration::from_secs(8));
    assert!(events.contains("session_expired"), "{events}");
    assert_eq!(get_path(urls[0], "/v1/accounts/0").await.0, 401);
    let request = sign_request(urls[0], urls[0], 0).await;
    expect_refusal(urls[0], &request, "not of the registered key").await;
    participant
        .client()
        .get_account(AccountId(0))
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_shows_a_session_the_data_of_another_participant() {
    let network = Network::start_without_tokens(1);
    let genesis = &network.generated.genesis;
    let url = genesis.validator_set().members()[0].api_url.as_str();
    // Only the first transfer is shared with participant 1.
    let transfers = [(0, 250, 7), (0, 250, 987_654_321), (0, 500, 54_321)];
    let transfers = transfers.map(|(payer, payee, amount)| build_transfer(payer, payee, amount));
    let results = load_participant(&network, 0)
        .send_transfers(&transfers)
        .await;
    let receipt = results[0].clone().unwrap();
    let (id, height) = (receipt.batch_key.id, receipt.cursor.height);
    let (_, body) = send_request([url, paths::SESSION_NONCE].concat(), "", vec![]).await;
    let SessionNonceResponse { nonce } = serde_json::from_str(&read_text(body).await).unwrap();
    let participant = ParticipantId(1);
    let message = build_session_message(genesis.network_id(), participant, &nonce, url);
    let request = SessionRequest {
        participant,
        nonce,
        url: url.to_owned(),
        signature: network.generated.participant_keys[1].sign(&message),
    };
    let token = post_session(url, &request).await.unwrap();

    // A new route with a participant or an account in its path is covered without an edit.
    let (_, body) = send_request([url, paths::OPENAPI].concat(), "", vec![]).await;
    let document: serde_json::Value = serde_json::from_str(&read_text(body).await).unwrap();
    let mut targets = Vec::new();
    for route in document["paths"].as_object().unwrap().keys() {
        let route = (route.replace("{batch_id}", &id.to_string()))
            .replace("{height}", &height.to_string())
            .replace("{account}", "{0}");
        if !route.contains("{0}") && !route.contains("{participant}") {
            continue;
        }
        // Participant 0, its offline signer, the authority and governance.
        for signer in [0, 1 << 31, u32::MAX, u32::MAX - 1] {
            let route = (route.replace("{participant}", &signer.to_string())).replace("{0}", "0");
            targets.extend(["1", "2", "3"].map(|index| route.replace("{index}", index)));
        }
    }
    assert!(targets.len() >= 12 * 12, "{targets:?}");
    for route in [paths::FEED, paths::FEED_STREAM] {
        let queries = [
            "",
            "participant=0",
            "account=0",
            "participant=0&account=250",
        ];
        targets.extend(queries.map(|query| format!("{route}?{query}")));
    }
    let queries = ["include_batches=true", "format=binary"];
    targets.extend(queries.map(|query| format!("/v1/blocks/{height}?{query}")));
    for target in targets {
        let (status, body) = send_request([url, &target].concat(), &token, vec![]).await;
        assert_eq!(status, 403, "{target}");
        assert!(read_text(body).await.contains("forbidden"), "{target}");
    }
    for (claim, expected) in [
        (
            format!(r#""transfer","participant":0,"batch_id":"{id}","index":0"#),
            200,
        ),
        (
            format!(r#""transfer","participant":0,"batch_id":"{id}","index":1"#),
            403,
        ),
        (format!(r#""batch","participant":0,"batch_id":"{id}""#), 403),
        (r#""balance","account":0"#.to_owned(), 403),
    ] {
        let body = format!(r#"{{"claims":[{{"kind":{claim}}}]}}"#).into_bytes();
        let (status, _) = send_request([url, paths::BUNDLE_PROOF].concat(), &token, body).await;
        assert_eq!(status, expected, "{claim}");
    }

    let private_values = [987_654_321, 54_321, INITIAL_BALANCE - 54_328];
    for (target, has_shared_amount) in [
        ("/v1/feed?participant=1&include_rejected=true", true),
        (
            "/v1/feed?participant=1&account=0&include_rejected=true",
            true,
        ),
        ("/v1/accounts/250/statement", true),
        ("/v1/proofs/feeds/1", false),
        ("/v1/proofs/statements/250", false),
        ("/v1/proofs/heads/1", false),
    ] {
        let (status, body) = send_request([url, target].concat(), &token, vec![]).await;
        assert_eq!(status, 200, "{target}");
        let body = body.collect().await.unwrap().to_bytes();
        let contains = |part: &[u8]| body.windows(part.len()).any(|window| window == part);
        assert_eq!(contains(b"\"7\""), has_shared_amount, "{target}");
        for value in private_values {
            let text = format!("\"{value}\"");
            assert!(
                !contains(&value.to_be_bytes()) && !contains(text.as_bytes()),
                "{target} has {value}"
            );
        }
    }
}

#[test]
fn command_line_needs_only_the_genesis_and_a_key() {
    let network = Network::start_without_tokens(4);
    network.get_json("transfer --from 0 --to 250 --amount 5");
    assert_eq!(network.get_balance(0), INITIAL_BALANCE - 5);
    network.get_json("statement 0");
    for validator in 0..4 {
        network.get_json(&format!("balance 0 --validator {validator}"));
    }
    network
        .run_command("balance 250")
        .assert_result(1, "forbidden");

    // The offline key works although the configured one has been replaced.
    for name in ["offline", "new"] {
        network
            .run_command(&format!("key generate -o {name}.key"))
            .assert_result(0, "");
        let public_key = network
            .run_command(&format!("key public {name}.key"))
            .stdout;
        fs::write(network.get_path(&format!("{name}.pub")), public_key).unwrap();
    }
    network.get_json("participant set-offline-key --public-key offline.pub");
    network.get_json(
        "participant rotate-key --participant 0 --public-key new.pub --secret-key new.key",
    );
    let output = network.run_command("balance 0");
    output.assert_result(1, "not of the registered key of participant 0");
    network.get_json("participant suspend --offline-key offline.key");
}

struct CountingSigner(SecretKey, AtomicUsize);

impl Signer for CountingSigner {
    fn public_key(&self) -> &PublicKey {
        self.0.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        let is_session = message.starts_with(b"SM5:SESS");
        self.1.fetch_add(is_session.into(), Ordering::Relaxed);
        self.0.sign_message(message)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn external_signer_opens_one_session_per_start_of_the_validator() {
    let mut network = Network::start_without_tokens(1);
    let client = Client::new(network.generated.genesis.clone(), ClientOptions::default()).unwrap();
    let error = client.get_account(AccountId(0)).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Unauthenticated));
    let keys = network.generated.participant_keys.clone();
    let signer = Arc::new(CountingSigner(keys[0].clone(), 0.into()));
    let bank = Participant::new(client.clone(), ParticipantId(0), signer.clone());
    let read_balances = async || {
        let reads = (0..50).map(|account| client.get_account(AccountId(account)));
        futures_util::future::try_join_all(reads).await.unwrap()
    };
    read_balances().await;
    assert_eq!(signer.1.load(Ordering::Relaxed), 1);
    network.restart_validators();
    read_balances().await;
    assert_eq!(signer.1.load(Ordering::Relaxed), 2);

    // This body exceeds what a connection may send without a valid token.
    network.restart_validators();
    let results = bank
        .send_transfers(&vec![build_transfer(0, 1, 1); 16_000])
        .await;
    assert!(results.iter().all(Result::is_ok));

    let other_bank = Participant::new(client.clone(), ParticipantId(1), keys[1].clone());
    let receipt = other_bank.send_transfer(build_transfer(250, 0, 1)).await;
    assert_eq!(receipt.unwrap().outcome, Outcome::Settled);
    let balance = client.get_account(AccountId(0)).await.unwrap().balance;
    assert_eq!(balance, INITIAL_BALANCE - 16_000 + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_clients_follow_a_key_rotation() {
    let network = Network::start_without_tokens(1);
    let key_file = ClientFile::read(&network.get_path("client.toml"))
        .unwrap()
        .key_file
        .unwrap();
    let reader = Client::from_config_file(network.get_path("client.toml")).unwrap();
    reader.get_account(AccountId(0)).await.unwrap();
    let bank = load_participant(&network, 0);
    let outbox = Outbox::open(bank, OutboxOptions::default()).await.unwrap();
    let pay = async |reference| {
        let payment = Payment::new(parse_reference(reference), AccountId(0), AccountId(250), 1);
        outbox.send_payment(payment).await.unwrap()
    };
    let _ = pay("before").await;
    let new_key = SecretKey::generate(Scheme::ml_dsa44());
    let _ = outbox.rotate_key(new_key.clone()).await.unwrap();
    let _ = pay("after").await;

    let error = reader.get_account(AccountId(0)).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Unauthenticated), "{error}");
    fs::remove_file(&key_file).unwrap();
    write_secret_key(&key_file, &new_key).unwrap();
    let account = reader.get_account(AccountId(0)).await.unwrap();
    assert_eq!(account.balance, INITIAL_BALANCE - 2);
}

#[test]
fn request_renews_an_old_session_once() {
    let network = Network::start_without_tokens(1);
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().unwrap();
    let client = Client::new(network.generated.genesis.clone(), ClientOptions::default()).unwrap();
    let key = network.generated.participant_keys[0].clone();
    let signer = Arc::new(CountingSigner(key, 0.into()));
    let _bank = Participant::new(client.clone(), ParticipantId(0), signer.clone());
    let count_after_read = || {
        runtime.block_on(client.get_account(AccountId(0))).unwrap();
        signer.1.load(Ordering::Relaxed)
    };
    let advance_minutes = |minute_count: u64| {
        runtime.block_on(async {
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(60 * minute_count)).await;
            tokio::time::resume();
        });
    };
    runtime.block_on(client.connect());
    assert_eq!(signer.1.load(Ordering::Relaxed), 1);
    advance_minutes(30);
    assert!((0..20).all(|_| count_after_read() == 1));
    advance_minutes(16);
    wait_until(|| count_after_read() > 1);
    assert!((0..20).all(|_| count_after_read() == 2));
}
