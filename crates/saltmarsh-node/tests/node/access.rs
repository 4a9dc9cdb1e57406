//! TLS and access tokens.

use std::fs;
use std::io::Read;
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use reqwest::header::{AUTHORIZATION, HOST};
use reqwest::{Certificate, Version};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{ErrorCode, FeedPage, OwnersResponse, Readiness, paths};
use saltmarsh_devnet::{Endpoints, NetworkSpec, PortReservation};
use saltmarsh_node::{AccessScope, AccessTokens, ApiConfig};
use saltmarsh_types::ParticipantId;

use crate::support::*;

const MAX_CONNECTIONS: usize = 8;
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// Generates the files of a public validator, and then runs it on loopback.
pub async fn start_protected_validator(configure: impl FnOnce(&mut ApiConfig)) -> TestCluster {
    start_protected_network(|spec| configure(&mut spec.node_config.api)).await
}

async fn start_protected_network(configure: impl FnOnce(&mut NetworkSpec)) -> TestCluster {
    let reservation = PortReservation::new(2).unwrap();
    let endpoints = reservation.list_endpoints().remove(0);
    let loopback_address = endpoints.api_listen_address;
    let api_listen_address = (Ipv4Addr::UNSPECIFIED, loopback_address.port()).into();
    let mut cluster = TestCluster::generate(1, |spec| {
        spec.endpoints = Some(vec![Endpoints {
            api_listen_address,
            ..endpoints
        }]);
        spec.node_config.api.max_connections = Some(MAX_CONNECTIONS);
        spec.node_config.api.max_concurrent_requests = MAX_CONCURRENT_REQUESTS;
        spec.node_config.api.read_timeout_ms = 3_600_000;
        configure(spec);
    });
    cluster.network.port_reservation = Some(reservation);
    let mut config = cluster.load_config(0);
    config.api.listen_address = loopback_address;
    config
        .save(&cluster.network.layout.get_node_config_file(0))
        .unwrap();
    cluster.start_validator(0);
    build_operator(&cluster)
        .wait_for_readiness(Readiness::Ready)
        .await;
    cluster
}

pub fn build_operator(cluster: &TestCluster) -> Endpoint {
    build_endpoint(
        cluster,
        Some(cluster.network.layout.get_client_config_file()),
    )
}

pub fn build_participant(cluster: &TestCluster, id: u32) -> Endpoint {
    build_endpoint(
        cluster,
        Some(
            cluster
                .network
                .layout
                .get_participant_config_file(ParticipantId(id)),
        ),
    )
}

/// Returns an endpoint that sends the token named by `client_file`.
pub fn build_endpoint(cluster: &TestCluster, client_file: Option<PathBuf>) -> Endpoint {
    let authority =
        Certificate::from_pem(&fs::read(cluster.network.layout.get_tls_ca_file()).unwrap())
            .unwrap();
    let header = client_file.map(|path| {
        let token_file = ClientFile::read(&path)
            .unwrap()
            .endpoints
            .remove(0)
            .token_file
            .unwrap();
        (
            AUTHORIZATION,
            format!("Bearer {}", fs::read_to_string(token_file).unwrap())
                .parse()
                .unwrap(),
        )
    });
    let builder = configure_client()
        .tls_certs_only([authority])
        .default_headers(header.into_iter().collect());
    Endpoint {
        client: builder.build().unwrap(),
        ..cluster.get_endpoint(0)
    }
}

#[tokio::test]
async fn requires_a_current_token_except_for_health() {
    let cluster = start_protected_validator(|_| {}).await;
    let anonymous = build_endpoint(&cluster, None);
    let health = anonymous
        .build_get(paths::LIVENESS, &[])
        .send()
        .await
        .unwrap();
    assert_eq!(
        (health.status().as_u16(), health.version()),
        (200, Version::HTTP_2)
    );
    expect_error(
        anonymous.build_get(paths::STATUS, &[]),
        ErrorCode::Unauthenticated,
    )
    .await;
    expect_error(
        anonymous
            .build_get(paths::METRICS, &[])
            .bearer_auth("mistyped"),
        ErrorCode::Unauthenticated,
    )
    .await;

    let layout = &cluster.network.layout;
    let token = fs::read_to_string(layout.get_operator_token_file()).unwrap();
    assert!(
        !fs::read_to_string(layout.get_access_tokens_file())
            .unwrap()
            .contains(&token)
    );
    let build_request = || anonymous.build_get(paths::METRICS, &[]).bearer_auth(&token);
    fetch_bytes(build_request()).await;
    AccessTokens::default()
        .save(&layout.get_access_tokens_file())
        .unwrap();
    wait_until("the token is revoked", async || {
        build_request().send().await.unwrap().status() == 401
    })
    .await;
}

#[tokio::test]
async fn participant_sees_only_its_own_data() {
    let cluster = start_protected_validator(|_| {}).await;
    let [payer, payee, third_party] = [0, 1, 2].map(|id| build_participant(&cluster, id));
    let batch = cluster.sign_batch(&[(0, 10, 5), (0, 1, 5)]);
    expect_error(
        third_party.build_transfer_proof_get(&batch, 0),
        ErrorCode::Forbidden,
    )
    .await;
    let height = payer.finalize_batch(&batch).await.height;

    assert_eq!(payee.get_balance(10).await, INITIAL_BALANCE + 5);
    fetch_bytes(payer.build_batch_get(paths::BATCH_PROOF, &batch)).await;
    fetch_bytes(payee.build_transfer_proof_get(&batch, 0)).await;
    fetch_bytes(third_party.build_get(paths::BLOCK, &[&height])).await;
    for request in [
        third_party.build_transfer_proof_get(&batch, 0),
        payee.build_transfer_proof_get(&batch, 1),
        payee.build_batch_get(paths::BATCH, &batch),
        payee.build_batch_get(paths::BATCH_PROOF, &batch),
        payee.build_submission(&batch, 0),
        payee.build_get(paths::ACCOUNT, &[&0]),
        payee.build_get(paths::BALANCE_PROOF, &[&0]),
        payee.build_get(paths::PARTICIPANT, &[&0]),
        payee
            .build_get(paths::BLOCK, &[&height])
            .query(&[("include_batches", true)]),
        payee
            .build_get(paths::BLOCK, &[&height])
            .query(&[("format", "binary")]),
        payee.build_get(paths::METRICS, &[]),
    ] {
        expect_error(request, ErrorCode::Forbidden).await;
    }
}

/// The digest of a guessed issuance would reveal whether another bank has received it.
#[tokio::test]
async fn participant_cannot_look_up_a_proposal_of_the_authority() {
    let cluster = start_protected_validator(|_| {}).await;
    let (participant, operator) = (build_participant(&cluster, 0), build_operator(&cluster));
    let query = [("proposal_digest", "0".repeat(64))];
    let request = participant.build_get(paths::AUTHORITY, &[]).query(&query);
    expect_error(request, ErrorCode::Forbidden).await;
    fetch_bytes(participant.build_get(paths::AUTHORITY, &[])).await;
    fetch_bytes(operator.build_get(paths::AUTHORITY, &[]).query(&query)).await;
}

#[tokio::test]
async fn payee_is_not_forbidden_the_proof_of_an_unreadable_block() {
    let mut cluster = start_protected_network(configure_frequent_checkpoints).await;
    let [payer, payee] = [0, 1].map(|id| build_participant(&cluster, id));
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let height = payer.finalize_batch(&batch).await.height;
    build_operator(&cluster)
        .wait_for_height(height.0 + 72)
        .await;
    cluster.stop_validator(0);
    let data_directory = cluster.network.layout.get_data_directory(0);
    fs::remove_dir_all(data_directory.join("segments")).unwrap();
    cluster.start_validator(0);
    build_operator(&cluster)
        .wait_for_readiness(Readiness::Ready)
        .await;
    let request = payee.build_transfer_proof_get(&batch, 0);
    expect_error(request, ErrorCode::HistoryUnavailable).await;
}

#[tokio::test]
async fn participant_sees_the_owner_of_any_account() {
    use crate::feed::build_query;

    let cluster = start_protected_validator(|_| {}).await;
    let endpoint = build_participant(&cluster, 2);
    let build_request = |query| build_query(&endpoint, paths::OWNERS, query);
    for (query, expected) in [
        ("first_account=10", &[(10, 1, 1)][..]),
        (
            "first_account=9&last_account=21",
            &[(9, 1, 0), (10, 10, 1), (20, 2, 2)],
        ),
    ] {
        let response: OwnersResponse = fetch_json(build_request(query)).await;
        let participants = &cluster.network.genesis.fields().participants;
        let actual = response.ranges.iter().map(|range| {
            assert_eq!(range.name, participants[range.owner.0 as usize].name);
            (range.first_account.0, range.account_count, range.owner.0)
        });
        assert_eq!(Vec::from_iter(actual), expected);
    }
    for (query, expected_code) in [
        ("first_account=30", ErrorCode::AccountNotFound),
        (
            "first_account=0&last_account=4294967295",
            ErrorCode::AccountNotFound,
        ),
        ("first_account=2&last_account=1", ErrorCode::InvalidRequest),
    ] {
        expect_error(build_request(query), expected_code).await;
    }
}

#[tokio::test]
async fn feed_is_limited_to_the_token_and_ends_when_it_is_revoked() {
    use crate::feed::{build_query, build_statement_get};

    let cluster = start_protected_validator(|_| {}).await;
    let layout = &cluster.network.layout;
    let endpoint = build_endpoint(
        &cluster,
        Some(layout.get_participant_config_file(ParticipantId(1))),
    );
    for query in [
        "",
        "participant=0",
        "account=0",
        "participant=0&account=10",
        "account=4294967295",
    ] {
        for path in [paths::FEED, paths::FEED_STREAM] {
            expect_error(build_query(&endpoint, path, query), ErrorCode::Forbidden).await;
        }
    }
    expect_error(build_statement_get(&endpoint, 0, ""), ErrorCode::Forbidden).await;
    fetch_bytes(build_statement_get(&endpoint, 10, "")).await;
    fetch_bytes(build_query(&endpoint, paths::FEED, "account=10")).await;

    let stream = build_query(&endpoint, paths::FEED_STREAM, "participant=1&wait_ms=100")
        .send()
        .await
        .unwrap();
    AccessTokens::default()
        .save(&layout.get_access_tokens_file())
        .unwrap();
    let events = stream.text().await.unwrap();
    assert!(
        events.contains("event: error\ndata: {\"code\":\"unauthenticated\""),
        "{events}"
    );
}

#[tokio::test]
async fn batch_long_poll_ends_when_its_token_is_revoked() {
    let cluster =
        TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 3_600_000).await;
    let request = (cluster.get_endpoint(0))
        .build_batch_get(paths::BATCH, &cluster.sign_batch(&[(0, 1, 5)]))
        .query(&[("wait_ms", 50_000)]);
    let response = request.send().await.unwrap();
    fs::remove_file(cluster.load_config(0).get_token_file()).unwrap();
    let body = tokio::time::timeout(std::time::Duration::from_secs(8), response.bytes());
    body.await.expect("the long poll continues").unwrap_err();
}

#[tokio::test]
async fn feed_cursor_does_not_reveal_the_blocks_of_a_foreign_account() {
    use crate::feed::build_query;

    let mut cluster = start_protected_validator(|_| {}).await;
    let batch = cluster.sign_batch(&[(0, 1, 5)]);
    let height = build_operator(&cluster).finalize_batch(&batch).await.height;
    build_operator(&cluster)
        .wait_for_height(height.0 + 16)
        .await;
    cluster.stop_validator(0);
    let mut config = cluster.load_config(0);
    config.storage.cache_size_bytes = Some(0);
    let layout = cluster.network.layout.clone();
    config.save(&layout.get_node_config_file(0)).unwrap();
    cluster.start_validator(0);
    let endpoint = build_participant(&cluster, 1);
    endpoint.wait_for_readiness(Readiness::Ready).await;
    // This scan builds the block filters. Afterwards, a page ends at the block if it is read.
    fetch_bytes(build_query(&endpoint, paths::FEED, "account=10")).await;
    for entry in fs::read_dir(layout.get_data_directory(0).join("segments")).unwrap() {
        let path = entry.unwrap().path();
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    for account in [1, 2] {
        let query = format!("participant=1&account={account}");
        let page: FeedPage = fetch_json(build_query(&endpoint, paths::FEED, &query)).await;
        assert_eq!(
            page.next_cursor.position.height, height,
            "account {account}"
        );
    }
}

#[tokio::test]
async fn connections_of_many_tokens_cannot_exclude_other_clients() {
    let cluster = start_protected_validator(|_| {}).await;
    let layout = &cluster.network.layout;
    let mut clients = Vec::new();
    for client_file in (0..3)
        .map(|id| layout.get_participant_config_file(ParticipantId(id)))
        .chain([layout.get_client_config_file()])
    {
        for _ in 0..MAX_CONNECTIONS / 4 {
            let client = build_endpoint(&cluster, Some(client_file.clone()));
            fetch_bytes(client.build_get(paths::SUPPLY, &[])).await;
            clients.push(client);
        }
    }
    build_endpoint(&cluster, None).get_health().await;
}

#[tokio::test]
async fn no_token_is_valid_while_the_token_file_is_a_pipe() {
    let cluster = start_protected_validator(|_| {}).await;
    let path = cluster.network.layout.get_access_tokens_file();
    let pipe_path = path.with_extension("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, 0o600.into()).unwrap();
    fs::rename(pipe_path, path).unwrap();
    let endpoint = build_operator(&cluster);
    endpoint
        .wait_for_readiness(Readiness::InvalidAccessTokens)
        .await;
    expect_error(endpoint.build_get(paths::FEED, &[]), ErrorCode::NotReady).await;
}

#[tokio::test]
async fn connections_without_a_token_cannot_exclude_clients_with_one() {
    let cluster = start_protected_validator(|_| {}).await;

    let consumer = build_operator(&cluster);
    let request = crate::feed::build_query(&consumer, paths::FEED_STREAM, "participant=1");
    let mut stream = request.send().await.unwrap();

    let address = cluster.load_config(0).api.listen_address;
    let mut idle_streams: Vec<_> = (0..2 * MAX_CONNECTIONS)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    idle_streams[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(idle_streams[0].read(&mut [0]).unwrap(), 0);
    let anonymous_clients: Vec<_> = (0..2 * MAX_CONNECTIONS)
        .map(|_| build_endpoint(&cluster, None))
        .collect();
    for client in &anonymous_clients {
        client.get_health().await;
    }

    expect_streamed_payment(&cluster, &build_operator(&cluster), &mut stream).await;
}

/// Pays participant 1 through `payer`, and reads the feed `stream` until the payment arrives.
async fn expect_streamed_payment(
    cluster: &TestCluster,
    payer: &Endpoint,
    stream: &mut reqwest::Response,
) {
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    payer.finalize_batch(&batch).await;
    let mut events = String::new();
    while !events.contains(&batch.key().id.to_string()) {
        events += &String::from_utf8_lossy(&stream.chunk().await.unwrap().unwrap());
    }
}

#[tokio::test]
async fn connections_of_one_token_cannot_exclude_other_tokens() {
    let cluster = start_protected_validator(|_| {}).await;
    let layout = &cluster.network.layout;
    let [payer_file, payee_file, third_party_file] =
        [0, 1, 2].map(|id| layout.get_participant_config_file(ParticipantId(id)));
    let consumer = build_endpoint(&cluster, Some(payee_file));
    let request = crate::feed::build_query(&consumer, paths::FEED_STREAM, "participant=1");
    let mut stream = request.send().await.unwrap();

    for client_file in [third_party_file, layout.get_client_config_file()] {
        let clients: Vec<_> = (0..2 * MAX_CONNECTIONS)
            .map(|_| build_endpoint(&cluster, Some(client_file.clone())))
            .collect();
        for client in &clients {
            fetch_bytes(client.build_get(paths::SUPPLY, &[])).await;
        }
        let payer = build_endpoint(&cluster, Some(payer_file.clone()));
        expect_streamed_payment(&cluster, &payer, &mut stream).await;
    }
}

#[tokio::test]
async fn serves_a_new_certificate_once_its_key_is_present() {
    let (cluster, other_cluster) = (
        start_protected_validator(|_| {}).await,
        start_protected_validator(|_| {}).await,
    );
    let (files, new_files) = (cluster.load_config(0).api, other_cluster.load_config(0).api);
    let is_trusted_by = async |issuer| {
        let endpoint = Endpoint {
            client: build_endpoint(issuer, None).client,
            ..cluster.get_endpoint(0)
        };
        endpoint
            .build_get(paths::LIVENESS, &[])
            .send()
            .await
            .is_ok()
    };
    fs::copy(
        new_files.tls_certificate_file.unwrap(),
        files.tls_certificate_file.unwrap(),
    )
    .unwrap();
    // Longer than the reload interval, so that the mismatched pair is normally read.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    assert!(is_trusted_by(&cluster).await);

    fs::copy(new_files.tls_key_file.unwrap(), files.tls_key_file.unwrap()).unwrap();
    wait_until("the new certificate is served", async || {
        is_trusted_by(&other_cluster).await
    })
    .await;
    assert!(!is_trusted_by(&cluster).await);
}

#[tokio::test]
async fn monitoring_without_a_token_refuses_a_foreign_host_header() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = Endpoint {
        client: configure_client().http1_only().build().unwrap(),
        ..cluster.get_endpoint(0)
    };
    let build_request = |host| endpoint.build_get(paths::STATUS, &[]).header(HOST, host);
    for host in ["localhost:7401", "127.0.0.1", "[::1]:7401"] {
        fetch_bytes(build_request(host)).await;
    }
    for host in ["site.example:7401", "localhost.site.example"] {
        expect_error(build_request(host), ErrorCode::Forbidden).await;
    }
}

#[tokio::test]
async fn one_participant_cannot_occupy_every_waiter() {
    let cluster = start_protected_validator(|_| {}).await;
    let [first, second] = [0, 1].map(|id| build_participant(&cluster, id));
    let build_long_poll = || {
        second
            .build_get(paths::BATCH, &[&1, &generate_batch_id()])
            .query(&[("wait_ms", 60_000)])
    };
    let mut waiters = Vec::new();
    for _ in 0..MAX_CONCURRENT_REQUESTS * 3 / 4 {
        let response = build_long_poll().send().await.unwrap();
        waiters.push(response.error_for_status().unwrap());
    }
    expect_error(build_long_poll(), ErrorCode::Overloaded).await;
    first
        .finalize_batch(&cluster.sign_batch(&[(0, 10, 5)]))
        .await;

    drop(waiters);
    wait_until("the waiters are released", async || {
        build_long_poll()
            .send()
            .await
            .unwrap()
            .status()
            .is_success()
    })
    .await;
}

#[tokio::test]
async fn payment_data_on_loopback_needs_the_owner_only_token_file() {
    let mut cluster = TestCluster::generate(1, |_| {});
    let token_file = cluster.load_config(0).get_token_file();
    fs::remove_file(&token_file).unwrap();
    cluster.start_validator(0);
    let token = fs::read_to_string(&token_file).unwrap();
    let mode = fs::metadata(&token_file).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    cluster.stop_validator(0);
    cluster.start_validator(0);

    let endpoint = Endpoint {
        client: configure_client().build().unwrap(),
        ..cluster.get_endpoint(0)
    };
    endpoint.wait_for_height(1).await;
    for path in [
        paths::FEED,
        "/v1/accounts/0",
        "/v1/blocks/1?include_batches=true",
    ] {
        let error = expect_error(endpoint.build_get(path, &[]), ErrorCode::Unauthenticated).await;
        assert!(error.message.contains("operator.token"), "{error}");
        fetch_bytes(endpoint.build_get(path, &[]).bearer_auth(&token)).await;
    }
    for path in [paths::STATUS, paths::METRICS] {
        fetch_bytes(endpoint.build_get(path, &[])).await;
    }
}

#[test]
fn refuses_an_operator_token_file_that_is_truncated_or_readable_by_others() {
    let cluster = TestCluster::generate(1, |_| {});
    let token_file = cluster.load_config(0).get_token_file();
    for (size_bytes, mode, expected) in [(0, 0o600, "at least 32"), (64, 0o644, "644")] {
        fs::write(&token_file, "a".repeat(size_bytes)).unwrap();
        fs::set_permissions(&token_file, fs::Permissions::from_mode(mode)).unwrap();
        let error = saltmarsh_node::start_node(cluster.load_config(0))
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn refuses_a_body_that_arrives_after_its_token_was_revoked() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let cluster =
        TestCluster::start(1, |spec| spec.node_config.api.read_timeout_ms = 3_600_000).await;
    let (config, batch) = (cluster.load_config(0), cluster.sign_batch(&[(0, 10, 5)]));
    let mut stream = tokio::net::TcpStream::connect(config.api.listen_address)
        .await
        .unwrap();
    let head = format!(
        "POST /v1/batches HTTP/1.1\r\nAuthorization: {}\r\nExpect: 100-continue\r\n\
         Connection: close\r\nContent-Type: application/octet-stream\r\nContent-Length: {}\r\n\r\n",
        cluster.authorization,
        batch.encoding().len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 100");

    fs::remove_file(config.get_token_file()).unwrap();
    wait_until("the token is revoked", async || {
        let request = cluster.get_endpoint(0).build_get(paths::SUPPLY, &[]);
        request.send().await.unwrap().status() == 401
    })
    .await;
    stream.write_all(batch.encoding()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("HTTP/1.1 401"), "{response}");
}

#[tokio::test]
async fn payment_data_needs_a_hybrid_key_exchange_unless_the_operator_opts_out() {
    for is_required in [true, false] {
        let cluster =
            start_protected_validator(|api| api.require_hybrid_key_exchange &= is_required).await;
        let layout = &cluster.network.layout;
        let mut roots = rustls::RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_file(layout.get_tls_ca_file()).unwrap())
            .unwrap();
        let provider = CryptoProvider {
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        };
        let tls = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let endpoint = Endpoint {
            client: reqwest::Client::builder()
                .no_proxy()
                .tls_backend_preconfigured(tls)
                .build()
                .unwrap(),
            ..cluster.get_endpoint(0)
        };
        let token = fs::read_to_string(layout.get_operator_token_file()).unwrap();
        fetch_bytes(endpoint.build_get(paths::READINESS, &[])).await;
        fetch_bytes(endpoint.build_get(paths::METRICS, &[]).bearer_auth(&token)).await;
        let expected_code = match is_required {
            true => ErrorCode::Forbidden,
            false => ErrorCode::InvalidRequest,
        };
        let session_request = endpoint.build_post(paths::SESSIONS).json(&0);
        expect_error(session_request, expected_code).await;
        for request in [
            endpoint.build_get(paths::FEED, &[]),
            endpoint.build_submission(&cluster.sign_batch(&[(0, 10, 5)]), 0),
        ] {
            let request = request.bearer_auth(&token);
            if is_required {
                let error = expect_error(request, ErrorCode::Forbidden).await;
                assert!(error.message.contains("X25519MLKEM768"), "{error}");
            } else {
                fetch_bytes(request).await;
            }
        }
    }
}

#[tokio::test]
async fn no_token_is_valid_while_the_token_file_is_invalid() {
    let cluster = start_protected_validator(|_| {}).await;
    let (operator, path) = (
        build_operator(&cluster),
        cluster.network.layout.get_access_tokens_file(),
    );
    let valid_text = fs::read_to_string(&path).unwrap();
    let mistyped_text = valid_text.replacen("[[token]]", "# [[token]]", 1);
    for invalid_text in [Some(mistyped_text), Some(valid_text.repeat(2)), None] {
        match invalid_text {
            Some(text) => fs::write(&path, text).unwrap(),
            None => fs::remove_file(&path).unwrap(),
        }
        operator
            .wait_for_readiness(Readiness::InvalidAccessTokens)
            .await;
        expect_error(operator.build_get(paths::FEED, &[]), ErrorCode::NotReady).await;
        fs::write(&path, &valid_text).unwrap();
        operator.wait_for_readiness(Readiness::Ready).await;
        fetch_bytes(operator.build_get(paths::FEED, &[])).await;
    }
}

#[tokio::test]
async fn metrics_scope_reads_no_payment_data() {
    let cluster = start_protected_validator(|_| {}).await;
    let mut tokens = AccessTokens::default();
    let token = tokens.generate_token("prometheus", AccessScope::Metrics);
    tokens
        .save(&cluster.network.layout.get_access_tokens_file())
        .unwrap();
    let endpoint = build_endpoint(&cluster, None);
    let build_get = |path| endpoint.build_get(path, &[]).bearer_auth(&*token);
    wait_until("the token reads the metrics", async || {
        build_get(paths::METRICS).send().await.unwrap().status() == 200
    })
    .await;
    fetch_bytes(build_get(paths::PARTICIPATION)).await;
    for path in [
        paths::FEED,
        paths::SUPPLY,
        paths::GENESIS,
        "/v1/accounts/0",
        "/v1/blocks/1",
    ] {
        expect_error(build_get(path), ErrorCode::Forbidden).await;
    }
}

#[tokio::test]
async fn metrics_show_an_expired_certificate_and_a_failed_reload() {
    let cluster = start_protected_validator(|_| {}).await;
    // Its connection stays open while the certificate changes.
    let operator = build_operator(&cluster);
    operator
        .wait_for_metric("saltmarsh_api_credentials_invalid 0")
        .await;
    let mut parameters = rcgen::CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let (key, files) = (
        rcgen::KeyPair::generate().unwrap(),
        cluster.load_config(0).api,
    );
    fs::write(
        files.tls_certificate_file.unwrap(),
        parameters.self_signed(&key).unwrap().pem(),
    )
    .unwrap();
    operator
        .wait_for_metric("saltmarsh_api_credentials_invalid 1")
        .await;
    fs::write(files.tls_key_file.unwrap(), key.serialize_pem()).unwrap();
    operator
        .wait_for_metric("saltmarsh_api_certificate_expiry_timestamp_seconds 1577836800")
        .await;
}
