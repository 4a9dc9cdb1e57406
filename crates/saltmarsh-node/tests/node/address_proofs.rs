//! What a client can read and verify before it sends its token.

use std::time::Duration;

use saltmarsh_api::{ErrorCode, IdentityResponse, paths};
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Validator, ValidatorId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::access::{build_endpoint, start_protected_validator};
use crate::support::*;

#[tokio::test]
async fn validator_without_a_quorum_signs_only_its_own_address_and_the_nonce() {
    let mut cluster = TestCluster::generate(4, |_| {});
    cluster.start_validator(1);
    let (genesis, nonce) = (&cluster.network.genesis, hash_bytes(b"nonce"));
    let request = cluster.get_endpoint(1).build_get(paths::IDENTITY, &[]);
    let identity: IdentityResponse = fetch_json(request.query(&[("nonce", nonce)])).await;
    let (proof, member) = (
        identity.address_proof.unwrap(),
        &genesis.validator_set().members()[1],
    );
    assert!(proof.verify(genesis.network_id(), &nonce, member));
    assert!(!proof.verify(genesis.network_id(), &hash_bytes(b"other"), member));
    for other in [
        Validator {
            api_url: "https://previous.example".into(),
            ..member.clone()
        },
        Validator {
            id: ValidatorId(0),
            ..member.clone()
        },
    ] {
        assert!(!proof.verify(genesis.network_id(), &nonce, &other));
    }
}

#[tokio::test]
async fn single_transitions_need_no_token_but_the_chain_with_its_genesis_does() {
    let cluster = start_protected_validator(|_| {}).await;
    let anonymous = build_endpoint(&cluster, None);
    for (path, expected_code) in [
        ("/v1/transitions/0", ErrorCode::EpochNotFound),
        ("/v1/identity?nonce=00", ErrorCode::InvalidRequest),
        (paths::TRANSITIONS, ErrorCode::Unauthenticated),
        (paths::GENESIS, ErrorCode::Unauthenticated),
    ] {
        expect_error(anonymous.build_get(path, &[]), expected_code).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_without_tokens_refuses_no_proof_of_address() {
    const CONNECTION_COUNT: usize = 200;
    const REQUESTS_PER_CONNECTION: usize = 15;
    /// The validator signs at low priority, and closes connections without a token after `read_timeout_ms`.
    const FLOOD_TIMEOUT: Duration = Duration::from_secs(600);
    let cluster = TestCluster::start(1, |spec| {
        spec.node_config.api.read_timeout_ms = FLOOD_TIMEOUT.as_millis() as u64;
    })
    .await;
    let (mut requests, start_signal) = (JoinSet::new(), watch::Sender::new(()));
    for _ in 0..CONNECTION_COUNT {
        let client = configure_client().timeout(FLOOD_TIMEOUT);
        let endpoint = Endpoint {
            client: client.http2_prior_knowledge().build().unwrap(),
            ..cluster.get_endpoint(0)
        };
        fetch_bytes(endpoint.build_get(paths::LIVENESS, &[])).await;
        let request = endpoint.build_get(paths::IDENTITY, &[]);
        let request = request.query(&[("nonce", hash_bytes(b"nonce"))]);
        let copies = (0..REQUESTS_PER_CONNECTION).map(|_| request.try_clone().unwrap());
        for request in copies {
            let mut has_started = start_signal.subscribe();
            requests.spawn(async move {
                has_started.changed().await.unwrap();
                fetch_json::<IdentityResponse>(request).await
            });
        }
    }
    start_signal.send_replace(());
    for identity in requests.join_all().await {
        assert!(identity.address_proof.is_some());
    }
}
