//! Payments that cannot be made at present are reported, and continue once they can.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use saltmarsh_api::files::ClientFile;
use saltmarsh_client::keys::{SignerError, load_signer};
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{
    Client, ClientOptions, Exchange, Observer, ParticipantId, PublicKey, Response, Scheme, Signer,
    TransportError,
};
use saltmarsh_types::testing::derive_key;
use tokio::time::timeout;

use super::omission::{forward_request, start_proxy};
use super::*;
use crate::support::TIMEOUT;

/// Runs `hook` before each signature.
struct HookedSigner<F> {
    key: Arc<dyn Signer>,
    hook: F,
}

impl<F: Fn() + Send + Sync + 'static> Signer for HookedSigner<F> {
    fn public_key(&self) -> &PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        (self.hook)();
        self.key.sign_message(message)
    }
}

async fn open_hooked_outbox(network: &Network, hook: impl Fn() + Send + Sync + 'static) -> Outbox {
    open_outbox_with_url(network, None, hook).await
}

async fn open_outbox_with_url(
    network: &Network,
    url: Option<String>,
    hook: impl Fn() + Send + Sync + 'static,
) -> Outbox {
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions {
        submit_timeout: Duration::from_secs(2),
        ..ClientOptions::from_file(&file).unwrap()
    };
    options.endpoints[0].url = url.or(options.endpoints[0].url.take());
    let genesis = load_participant(network, 0).client().genesis().clone();
    let key = load_signer(file.get_key_location().unwrap(), || unreachable!()).unwrap();
    let client = Client::new(genesis, options).unwrap();
    let participant = Participant::new(client, ParticipantId(0), HookedSigner { key, hook });
    Outbox::open(participant, build_options(network.get_path("host")))
        .await
        .unwrap()
}

/// Repeats the call until it has a result, or fails with `expected_cause`.
async fn repeat_payment(outbox: &Outbox, number: u32, expected_cause: Option<&str>) {
    let repeat_call = async {
        loop {
            match (
                outbox.send_payment(build_payment(number)).await,
                expected_cause,
            ) {
                (Ok(_), None) => return,
                (Err(error), Some(cause)) if error.to_string().contains(cause) => return,
                (result, _) => {
                    assert!(
                        matches!(
                            result,
                            Err(OutboxError::Submit(_) | OutboxError::OutdatedBatches { .. })
                        ),
                        "{result:?}"
                    )
                }
            }
        }
    };
    timeout(TIMEOUT, repeat_call).await.unwrap();
}

fn start_fast_network(protocol_version: ProtocolVersion) -> Network {
    let mut network = Network::generate(1, |spec| {
        (spec.protocol_version, spec.parameters.block_interval_ms) = (protocol_version, 1);
    });
    network.start_validators();
    network
}

/// While the flag is set, another host pays in more blocks than a guard of version 4 covers during each signature.
async fn open_slow_outbox(protocol_version: ProtocolVersion) -> (Network, Outbox, Arc<AtomicBool>) {
    let network = start_fast_network(protocol_version);
    let (other_host, is_slow) = (
        load_participant(&network, 0),
        Arc::new(AtomicBool::new(true)),
    );
    let is_signer_slow = is_slow.clone();
    let outbox = open_hooked_outbox(&network, move || {
        for _ in 0..=saltmarsh_types::GUARD_WINDOW_BLOCKS {
            if is_signer_slow.load(Ordering::SeqCst) {
                let transfer = other_host.send_transfer(
                    Payment {
                        amount: 0,
                        ..build_payment(1)
                    }
                    .into(),
                );
                drop(tokio::runtime::Handle::current().block_on(transfer));
            }
        }
    })
    .await;
    (network, outbox, is_slow)
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a slow host cannot pay while another one does")]
async fn pays_with_a_signer_that_is_slower_than_the_guard_window() {
    check_payment_with_slow_signer(ProtocolVersion::V4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_with_a_slow_signer_in_version_5() {
    check_payment_with_slow_signer(ProtocolVersion::V5).await;
}

async fn check_payment_with_slow_signer(protocol_version: ProtocolVersion) {
    let (_network, outbox, is_slow) = open_slow_outbox(protocol_version).await;
    let result = timeout(TIMEOUT, outbox.send_payment(build_payment(0))).await;
    is_slow.store(false, Ordering::SeqCst);
    repeat_payment(&outbox, 0, None).await;
    assert!(
        matches!(result, Ok(Ok(_))),
        "a slow host cannot pay while another one does"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a host that lags cannot pay while another one does")]
async fn pays_while_another_host_pays_faster_than_it_reads_the_feed() {
    check_payment_with_slow_feed(ProtocolVersion::V4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_with_a_slow_feed_in_version_5() {
    check_payment_with_slow_feed(ProtocolVersion::V5).await;
}

/// During each read of the feed, another host pays in more blocks than a guard of version 4 covers.
async fn check_payment_with_slow_feed(protocol_version: ProtocolVersion) {
    let network = start_fast_network(protocol_version);
    let other_host = load_participant(&network, 0);
    let members = other_host.client().genesis().validator_set().members();
    let validator_url = members[0].api_url.clone();
    let transfer = Payment {
        amount: 0,
        ..build_payment(1)
    };
    let _ = other_host.send_transfer(transfer.into()).await.unwrap();
    let is_slow = Arc::new(AtomicBool::new(true));
    let is_feed_slow = is_slow.clone();
    let proxy_url = start_proxy(move |request| {
        let is_delayed =
            is_feed_slow.load(Ordering::SeqCst) && request.uri().path().contains("/feed");
        let response = forward_request(validator_url.clone(), request, false);
        let other_host = other_host.clone();
        async move {
            let response = response.await;
            for _ in (0..=saltmarsh_types::GUARD_WINDOW_BLOCKS).filter(|_| is_delayed) {
                let _ = other_host.send_transfer(transfer.into()).await?;
            }
            response
        }
    });
    let outbox = open_outbox_with_url(&network, Some(proxy_url.await), || {}).await;
    let result = timeout(TIMEOUT, outbox.send_payment(build_payment(0))).await;
    is_slow.store(false, Ordering::SeqCst);
    repeat_payment(&outbox, 0, None).await;
    crate::payment_files::assert_paid_amount(&network, 1);
    assert!(
        matches!(result, Ok(Ok(_))),
        "a host that lags cannot pay while another one does"
    );
}

/// Panics in the task that requests the restart records.
struct PanickingObserver;

impl Observer for PanickingObserver {
    fn observe_request(&self, exchange: &Exchange<'_>) {
        assert_ne!(
            exchange.request.route,
            saltmarsh_api::paths::RESTARTS,
            "injected failure"
        );
    }

    fn observe_response(&self, _: &Exchange<'_>, _: Result<&Response, &TransportError>) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_panic_in_a_task_closes_the_outbox() {
    let network = start_network(1, ProtocolVersion::V3);
    let config_path = network.get_path("client.toml");
    let options = ClientOptions {
        observer: Some(Arc::new(PanickingObserver)),
        ..ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap()
    };
    let genesis = load_participant(&network, 0).client().genesis().clone();
    let participant =
        Participant::from_client(Client::new(genesis, options).unwrap(), &config_path);
    let options = build_options(network.get_path("host"));
    let outbox = Outbox::open(participant.unwrap(), options).await.unwrap();
    for number in [0, 1] {
        let result = timeout(TIMEOUT, outbox.send_payment(build_payment(number))).await;
        assert_eq!(result, Ok(Err(OutboxError::Closed)));
    }
    outbox.close().await.unwrap();
    pay_numbers(&open_outbox(&network, "host").await, 0..1).await;
    assert_paid_once(&network, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_signer_that_is_slower_than_the_guard_window() {
    let (network, outbox, is_slow) = open_slow_outbox(ProtocolVersion::V4).await;
    repeat_payment(&outbox, 0, Some("outdated on arrival")).await;
    is_slow.store(false, Ordering::SeqCst);
    repeat_payment(&outbox, 0, None).await;
    crate::payment_files::assert_paid_amount(&network, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_to_the_key_of_a_rotation_that_executes_after_its_timeout() {
    let mut network = start_network(1, ProtocolVersion::V3);
    let outbox = open_hooked_outbox(&network, || {}).await;
    repeat_payment(&outbox, 0, None).await;
    let new_key = Arc::new(derive_key(Scheme::falcon512(), "new"));
    network.cluster.stop_all();
    outbox.rotate_key(new_key.clone()).await.unwrap_err();
    network.start_validators();
    let rotation = load_participant(&network, 0).rotate_own_key(&new_key).await;
    assert!(rotation.unwrap().outcome.is_settled());
    repeat_payment(&outbox, 1, None).await;
    assert_paid_once(&network, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_refusal_to_the_payments_that_wait_for_a_batch() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    outbox.set_signer(derive_key(Scheme::falcon512(), "unknown"));
    let calls = (0..41_000).map(|number| outbox.send_payment(build_payment(number)));
    let results = timeout(TIMEOUT, futures_util::future::join_all(calls)).await;
    for result in results.unwrap() {
        let message = result.unwrap_err().to_string();
        assert!(message.contains("invalid_signature"), "{message}");
    }
}

#[test]
fn an_outbox_whose_runtime_has_ended_is_closed() {
    let network = Network::generate(1, |_| {});
    let create_runtime = || tokio::runtime::Runtime::new().unwrap();
    let outbox = create_runtime().block_on(open_outbox(&network, "host"));
    let payment = async {
        timeout(
            Duration::from_secs(20),
            outbox.send_payment(build_payment(0)),
        )
        .await
    };
    assert_eq!(
        create_runtime().block_on(payment),
        Ok(Err(OutboxError::Closed))
    );
}
