//! API sessions, and the scope `auditor`.

use std::net::SocketAddr;

use reqwest::header::AUTHORIZATION;
use saltmarsh_api::*;
use saltmarsh_client as sdk;
use saltmarsh_node::{AccessScope, AccessTokens};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, BatchKey, Operation, ParticipantId, ValidatorId,
};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::access::{build_endpoint, start_protected_validator};
use crate::proxy::Proxy;
use crate::support::*;

fn build_anonymous(cluster: &TestCluster) -> Endpoint {
    Endpoint {
        client: configure_client().build().unwrap(),
        ..cluster.get_endpoint(0)
    }
}

async fn open_session(cluster: &TestCluster, index: u32) -> String {
    open_session_at(cluster, &build_anonymous(cluster), index).await
}

async fn open_session_at(cluster: &TestCluster, endpoint: &Endpoint, index: u32) -> String {
    let participant = ParticipantId(index);
    let SessionNonceResponse { nonce } =
        fetch_json(endpoint.build_get(paths::SESSION_NONCE, &[])).await;
    let network_id = cluster.network.genesis.network_id();
    let message = build_session_message(network_id, participant, &nonce, &endpoint.url);
    let request = endpoint.build_post(paths::SESSIONS).json(&SessionRequest {
        participant,
        nonce,
        url: endpoint.url.clone(),
        signature: cluster.network.participant_keys[index as usize].sign(&message),
    });
    fetch_json::<SessionResponse>(request).await.token
}

fn build_bank(cluster: &TestCluster, options: sdk::ClientOptions) -> sdk::Participant {
    let client = sdk::Client::new(cluster.network.genesis.clone(), options).unwrap();
    sdk::Participant::new(
        client,
        ParticipantId(0),
        cluster.network.participant_keys[0].clone(),
    )
}

async fn pay_and_read(bank: &sdk::Participant) {
    let transfers = vec![sdk::Transfer::new(AccountId(0), AccountId(0), 1); 8000];
    for result in bank.send_transfers(&transfers).await {
        assert!(result.unwrap().outcome.is_settled());
    }
    bank.client().get_account(AccountId(0)).await.unwrap();
}

#[tokio::test]
async fn sessions_of_one_participant_share_one_rate_limit() {
    let cluster = TestCluster::start(1, |spec| spec.node_config.api.max_requests_per_s = 1).await;
    let endpoint = build_anonymous(&cluster);
    let read_supply = |token: &str| endpoint.build_get(paths::SUPPLY, &[]).bearer_auth(token);
    // Each session makes one request, which a limit of its own would permit.
    wait_until("a new session is limited", async || {
        let response = read_supply(&open_session(&cluster, 0).await).send().await;
        response.unwrap().status() == 429
    })
    .await;
    fetch_bytes(read_supply(&open_session(&cluster, 1).await)).await;
}

#[tokio::test]
async fn incomplete_and_invalid_requests_of_strangers_prevent_no_session() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (endpoint, address) = (
        build_anonymous(&cluster),
        cluster.load_config(0).api.listen_address,
    );
    let head = "POST /v1/sessions HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 8000\r\n\r\n";
    let mut sockets = Vec::new();
    for _ in 0..100 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket
            .write_all(format!("{head}{:7999}", "").as_bytes())
            .await
            .unwrap();
        sockets.push(socket);
        let SessionNonceResponse { nonce } =
            fetch_json(endpoint.build_get(paths::SESSION_NONCE, &[])).await;
        let request = endpoint.build_post(paths::SESSIONS).json(&SessionRequest {
            participant: ParticipantId(0),
            nonce,
            url: endpoint.url.clone(),
            signature: vec![0; 666].into(),
        });
        expect_error(request, ErrorCode::Unauthenticated).await;
    }
    for body in [serde_json::json!({"nonce": 1}), "0".repeat(9000).into()] {
        expect_error(
            endpoint.build_post(paths::SESSIONS).json(&body),
            ErrorCode::InvalidRequest,
        )
        .await;
    }
    pay_and_read(&build_bank(&cluster, sdk::ClientOptions::default())).await;
}

async fn settle_authority_operation(cluster: &TestCluster, operation: Operation) {
    let key = BatchKey {
        id: generate_batch_id(),
        participant: ParticipantId::AUTHORITY,
    };
    let (network, content) = (&cluster.network, BatchContent::Operation(operation.into()));
    let network_id = network.genesis.network_id();
    let batch = Batch::sign(network_id, key, &content, &network.authority_key).unwrap();
    let execution = cluster.get_endpoint(0).finalize_batch(&batch).await;
    assert!(execution.outcomes[0].is_settled());
}

#[tokio::test]
#[should_panic(expected = "a suspended key reads a balance")]
async fn session_ends_with_the_suspension_of_its_participant() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (participant, token) = (ParticipantId(0), open_session(&cluster, 0).await);
    settle_authority_operation(&cluster, Operation::SuspendParticipant { participant }).await;
    let request = build_anonymous(&cluster).build_get(paths::ACCOUNT, &[&AccountId(0)]);
    let response = request.bearer_auth(token).send().await.unwrap();
    assert_ne!(response.status(), 200, "a suspended key reads a balance");
}

#[tokio::test]
async fn session_ends_with_a_rotation_to_another_key_and_back() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (endpoint, token) = (build_anonymous(&cluster), open_session(&cluster, 0).await);
    let network = &cluster.network;
    let keys = [1, 0].map(|index| network.participant_keys[index].public_key());
    // Both rotations become final within one or two blocks.
    for public_key in keys {
        let operation = Operation::RotateParticipantKey {
            participant: ParticipantId(0),
            public_key: public_key.clone(),
            possession_proof: None,
        };
        settle_authority_operation(&cluster, operation).await;
    }
    let read_supply = |token: &str| endpoint.build_get(paths::SUPPLY, &[]).bearer_auth(token);
    expect_error(read_supply(&token), ErrorCode::SessionExpired).await;
    fetch_bytes(read_supply(&open_session(&cluster, 0).await)).await;
}

/// The thief has the signing key, and possibly the participant's token too.
#[tokio::test]
async fn offline_key_suspends_a_participant_whose_thief_uses_its_whole_share() {
    for (has_stolen_token, uses_token) in [(false, false), (false, true), (true, true)] {
        let cluster = start_protected_validator(|api| {
            (api.max_connections, api.max_concurrent_requests) = (None, 512);
        })
        .await;
        let layout = &cluster.network.layout;
        let file = files::ClientFile::read(&layout.get_participant_config_file(ParticipantId(0)));
        let mut options = sdk::ClientOptions::from_file(&file.unwrap()).unwrap();
        let token = options.endpoints[0].token.clone().unwrap();
        options.endpoints[0].token.take_if(|_| !uses_token);
        (options.session_key, options.submit_timeout) = (None, TIMEOUT / 3);
        let (bank, offline_key) = (
            build_bank(&cluster, options),
            cluster.network.participant_keys[1].clone(),
        );
        let registration = bank.set_offline_key(bank.id(), offline_key.public_key());
        assert!(registration.await.unwrap().outcome.is_settled());

        let thief = build_endpoint(&cluster, None);
        let token = match has_stolen_token {
            true => token,
            false => open_session_at(&cluster, &thief, 0).await,
        };
        let unsent = cluster.sign_batch(&[(0, 10, 1)]);
        let mut long_polls = Vec::new();
        loop {
            let request = thief.build_batch_get(paths::BATCH, &unsent);
            let request = request.query(&[("wait_ms", 60_000)]).bearer_auth(&token);
            match request.send().await.unwrap() {
                response if response.status() == 200 => long_polls.push(response),
                response => break assert_eq!(response.status(), 503),
            }
        }
        let signer = bank.id().get_offline_signer();
        let signer = sdk::Participant::new(bank.client().clone(), signer, offline_key);
        let suspension = signer.suspend_participant(bank.id()).await;
        assert!(suspension.unwrap().outcome.is_settled());
    }
}

#[tokio::test]
async fn generated_tls_network_needs_no_configured_url() {
    let cluster = start_protected_validator(|api| api.max_concurrent_requests = 1024).await;
    let options = sdk::ClientOptions {
        ca_certificates: std::fs::read(cluster.network.layout.get_tls_ca_file()).ok(),
        ..Default::default()
    };
    pay_and_read(&build_bank(&cluster, options)).await;
}

/// The first session is refused, because the proxy's URL is not yet in `api.urls`.
async fn check_proxy(mut cluster: TestCluster, address: SocketAddr) {
    let url = format!("http://{address}");
    let options = sdk::ClientOptions {
        endpoints: vec![sdk::EndpointOptions {
            validator: ValidatorId(0),
            url: Some(url.clone()),
            token: None,
        }],
        ..Default::default()
    };
    let bank = build_bank(&cluster, options);
    let error = bank.client().get_account(AccountId(0)).await.unwrap_err();
    assert!(error.to_string().contains("api.urls"), "{error}");
    let mut config = cluster.load_config(0);
    config.api.urls = vec![url + "/"];
    config
        .save(&cluster.network.layout.get_node_config_file(0))
        .unwrap();
    // The second restart ends a session while the connection to the proxy stays open.
    for _ in 0..2 {
        cluster.stop_validator(0);
        cluster.start_validator(0);
        cluster
            .get_endpoint(0)
            .wait_for_readiness(Readiness::Ready)
            .await;
        pay_and_read(&bank).await;
    }
}

#[tokio::test]
#[ignore = "needs nginx on PATH; .ci/run installs it and runs this test"]
async fn sessions_pass_nginx_with_its_default_settings() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let proxy = Proxy::start_nginx(&cluster, "http2").await;
    check_proxy(cluster, proxy.address).await;
}

#[tokio::test]
#[ignore = "needs haproxy on PATH; .ci/run installs it and runs this test"]
async fn sessions_pass_haproxy_with_its_default_settings() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let proxy = Proxy::start_haproxy(&cluster).await;
    check_proxy(cluster, proxy.address).await;
}

#[tokio::test]
async fn auditor_reads_everything_and_submits_nothing() {
    let cluster = start_protected_validator(|_| {}).await;
    let mut tokens = AccessTokens::default();
    let authorization = format!(
        "Bearer {}",
        *tokens.generate_token("audit", AccessScope::Auditor)
    );
    let path = cluster.load_config(0).get_token_file();
    tokens.save(&path).unwrap();
    assert!(
        std::fs::read_to_string(path)
            .unwrap()
            .contains("scope = \"auditor\"")
    );
    let endpoint = build_endpoint(&cluster, None);
    let get_path = |path| {
        endpoint
            .build_get(path, &[])
            .header(AUTHORIZATION, &authorization)
    };
    let is_accepted = async || get_path(paths::SUPPLY).send().await.unwrap().status() == 200;
    wait_until("the token is valid", is_accepted).await;
    for path in [
        "/v1/accounts/0",
        "/v1/accounts/29",
        "/v1/feed",
        "/v1/blocks/latest?include_batches=true",
        "/metrics",
    ] {
        fetch_bytes(get_path(path)).await;
    }
    let batch = cluster.sign_batch(&[(0, 10, 1)]);
    for request in [
        endpoint.build_submission(&batch, 0),
        endpoint.build_post(paths::BATCH_STREAM),
    ] {
        expect_error(
            request.header(AUTHORIZATION, &authorization),
            ErrorCode::Forbidden,
        )
        .await;
    }
}
