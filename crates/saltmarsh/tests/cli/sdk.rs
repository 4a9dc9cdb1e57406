//! The SDK while validator processes are killed, paused, restarted and reconfigured.

use std::fs;
use std::net::Ipv4Addr;
use std::time::Duration;

use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{ClaimRequest, ErrorCode};
use saltmarsh_client::*;
use saltmarsh_devnet::PortReservation;
use saltmarsh_node::{KeyDirectory, NodeConfig};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{DescriptorContext, DescriptorFields, ValidatorChange, ValidatorDescriptor};
use tokio::task::JoinSet;

use crate::outbox::omission::{forward_request, start_proxy};
use crate::support::{INITIAL_BALANCE, Network, TIMEOUT};

const PAYEE: AccountId = AccountId(300);

pub fn load_participant(network: &Network, id: u32) -> Participant {
    Participant::from_config_file(
        network
            .generated
            .layout
            .get_participant_config_file(ParticipantId(id)),
    )
    .unwrap()
}

/// Like [`load_participant`], with a client that waits for a restart of all validators.
pub fn load_participant_for_outage(network: &Network, id: u32) -> Participant {
    let config_path = (network.generated.layout).get_participant_config_file(ParticipantId(id));
    let options = ClientOptions {
        read_timeout: TIMEOUT,
        ..ClientOptions::from_file(&ClientFile::read(&config_path).unwrap()).unwrap()
    };
    let client = Client::new(network.generated.genesis.clone(), options).unwrap();
    Participant::from_client(client, &config_path).unwrap()
}

#[tokio::test]
async fn pays_exactly_once_through_a_crash_a_pause_and_a_restart_of_all_validators() {
    const TRANSFER_COUNT: u64 = 200;
    let mut network = Network::start(4);
    let participant = load_participant(&network, 0);
    let client = participant.client();
    let mut submissions = JoinSet::new();
    for amount in 1..=TRANSFER_COUNT {
        let cluster = &mut network.cluster;
        match amount {
            20 => cluster.pause_validator(0),
            70 => cluster.resume_validator(0),
            100 => cluster.kill_validator(1),
            150 => cluster.kill_validators(&[0, 2, 3]),
            160 => cluster.start_all().unwrap(),
            _ => {}
        }
        let batch = participant
            .sign_transfers(generate_batch_id(), &[build_transfer(0, PAYEE.0, amount)])
            .unwrap();
        let client = client.pin_validator(ValidatorId(amount as u32 % 2));
        submissions.spawn(async move {
            let execution = client.submit_batch(&batch).await.unwrap();
            assert_eq!(execution.outcomes, [Outcome::Settled]);
            (
                Cursor {
                    height: execution.height,
                    index: execution.first_index,
                },
                amount,
            )
        });
        tokio::time::sleep(Duration::from_millis(15)).await;
    }
    let mut acknowledged = submissions.join_all().await;
    acknowledged.sort();
    assert_eq!(
        client.get_account(PAYEE).await.unwrap().balance,
        INITIAL_BALANCE + (1..=TRANSFER_COUNT).sum::<u64>()
    );
    let mut feed = client.open_feed(FeedOptions {
        account: Some(PAYEE),
        confirm_completeness: true,
        ..FeedOptions::default()
    });
    for expected in acknowledged {
        let entry = feed.next_entry().await.unwrap();
        assert_eq!((entry.cursor, entry.amount), expected);
    }
    assert_eq!(feed.next_page(false).await.unwrap(), []);
}

/// Gives validator 0 new keys and `api_url`.
async fn update_validator(network: &Network, client: &Client, api_url: &str) {
    let chain = client.sync_transitions().await.unwrap();
    let validators = chain.latest_validator_set();
    let member = &validators.members()[0];
    let administration_key = &network.generated.validator_keys[0].administration_key;
    let key_directory = KeyDirectory::new(network.generated.layout.get_key_directory(0));
    let keys = key_directory
        .generate_next_keys(validators.scheme())
        .unwrap()
        .with_administration_key(administration_key.clone());
    let fields = DescriptorFields::new(&member.name, &member.peer_address, api_url, &keys);
    let descriptor = ValidatorDescriptor::sign(
        DescriptorContext::for_update(validators, member),
        fields,
        &keys,
    );
    let change = ValidatorChange::sign_update(descriptor, administration_key);
    client
        .submit_batch(&change.build_batch(generate_batch_id()).unwrap())
        .await
        .unwrap();
}

#[tokio::test]
async fn verifies_acknowledgements_and_exports_the_chain_after_a_validator_key_rotation() {
    let network = Network::start(4);
    let client = load_participant(&network, 0).client().clone();
    let validators = client.validator_set();
    update_validator(&network, &client, &validators.members()[0].api_url).await;

    let participant = load_participant(&network, 0);
    let receipt = participant
        .send_transfer(build_transfer(0, 1, 1))
        .await
        .unwrap();
    assert_eq!(participant.client().validator_set().epoch().0, 1);
    let proof = participant
        .client()
        .get_proof(&[ClaimRequest::for_transfer(receipt.batch_key, 0)])
        .await
        .unwrap();
    fs::write(network.directory.path().join("proof.bin"), proof.file).unwrap();
    network
        .run_command("verify proof.bin --genesis genesis.json")
        .assert_result(1, "no validator set for epoch 1");
    network
        .run_command(&format!(
            "export chain --min-height {}",
            receipt.cursor.height
        ))
        .assert_result(0, "epochs 0 to 1");
    network
        .run_command(&format!(
            "verify proof.bin --chain chain.bin --network-id {}",
            validators.network_id()
        ))
        .assert_result(0, "SETTLED");
}

#[tokio::test]
async fn pays_and_receives_over_tls_with_participant_tokens() {
    let reservation = PortReservation::new(2).unwrap();
    let mut endpoints = reservation.list_endpoints();
    let loopback_address = endpoints[0].api_listen_address;
    // This address makes the generator issue credentials; the validator still listens on loopback.
    endpoints[0]
        .api_listen_address
        .set_ip(Ipv4Addr::UNSPECIFIED.into());
    let mut network = Network::generate(1, |spec| spec.endpoints = Some(endpoints.clone()));
    let layout = network.generated.layout.clone();
    let mut config = NodeConfig::load(&layout.get_node_config_file(0)).unwrap();
    config.api.listen_address = loopback_address;
    config.save(&layout.get_node_config_file(0)).unwrap();
    network.start_validators();

    let receipt = load_participant(&network, 0)
        .send_transfer(build_transfer(0, PAYEE.0, 5))
        .await
        .unwrap();
    let payee = load_participant(&network, 1);
    let mut feed = payee.client().open_feed(FeedOptions {
        participant: Some(payee.id()),
        ..FeedOptions::default()
    });
    assert_eq!(feed.next_entry().await.unwrap().cursor, receipt.cursor);
    payee.client().sync_transitions().await.unwrap();
    assert_eq!(
        payee
            .client()
            .get_account(AccountId(0))
            .await
            .unwrap_err()
            .code(),
        Some(ErrorCode::Forbidden)
    );

    let mut file = ClientFile::read(&layout.get_client_config_file()).unwrap();
    let get_error = async |file: &ClientFile| {
        Client::from_config(file)
            .unwrap()
            .pin_validator(ValidatorId(0))
            .get_supply()
            .await
            .unwrap_err()
    };
    // With a key, the client would open a session instead.
    (file.endpoints[0].token_file, file.key_file) = (None, None);
    assert_eq!(
        get_error(&file).await.code(),
        Some(ErrorCode::Unauthenticated)
    );
    let other_network = Network::generate(1, |spec| spec.endpoints = Some(endpoints));
    file.ca_file = Some(other_network.generated.layout.get_tls_ca_file());
    let message = get_error(&file).await.to_string();
    assert!(message.contains("invalid peer certificate"), "{message}");
}

/// The sizes of the certificate attachments, and the number of certificate downloads.
#[derive(Default)]
struct CertificateObserver(std::sync::Mutex<(Vec<usize>, usize)>);

impl Observer for CertificateObserver {
    fn observe_response(
        &self,
        exchange: &Exchange<'_>,
        result: Result<&Response, &TransportError>,
    ) {
        let (attachment_sizes, download_count) = &mut *self.0.lock().unwrap();
        let attachment = result
            .ok()
            .and_then(|response| response.attachment.as_ref());
        attachment_sizes.extend(attachment.map(|bytes| bytes.len()));
        *download_count +=
            usize::from(exchange.request.route == saltmarsh_api::paths::FINALIZATION);
    }
}

#[tokio::test]
async fn validator_attaches_each_certificate_to_one_acknowledgement() {
    let network = Network::start(1);
    let config_path = network
        .generated
        .layout
        .get_participant_config_file(ParticipantId(0));
    let file = ClientFile::read(&config_path).unwrap();
    let observer = std::sync::Arc::new(CertificateObserver::default());
    let options = ClientOptions {
        observer: Some(observer.clone()),
        ..ClientOptions::from_file(&file).unwrap()
    };
    let client = Client::new(read_genesis(&file.genesis_file).unwrap(), options).unwrap();
    let participant = Participant::from_client(client, &config_path).unwrap();
    let submit_batch = async |participant: Participant| {
        let transfers = [build_transfer(0, PAYEE.0, 1)];
        let batch = participant
            .sign_transfers(generate_batch_id(), &transfers)
            .unwrap();
        participant
            .client()
            .submit_batch(&batch)
            .await
            .unwrap()
            .height
    };
    submit_batch(participant.clone()).await;
    assert!(matches!(&*observer.0.lock().unwrap(), (sizes, 0) if sizes.len() == 1 && sizes[0] > 0));

    let submissions: JoinSet<_> = (0..50).map(|_| submit_batch(participant.clone())).collect();
    let heights = std::collections::BTreeSet::from_iter(submissions.join_all().await);
    let (sizes, _) = &*observer.0.lock().unwrap();
    assert_eq!(sizes.len(), 51);
    assert!(sizes[1..].iter().filter(|&&size| size > 0).count() <= heights.len());
}

#[tokio::test]
async fn new_client_ignores_the_wrong_api_url_of_a_past_epoch() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.checkpoint_interval_blocks = 4;
        spec.parameters.checkpoint_delay_blocks = 2;
    });
    network.start_validators();
    let reservation = PortReservation::new(2).unwrap();
    let wrong_url = format!(
        "http://{}",
        reservation.list_endpoints()[0].api_listen_address
    );
    let mut file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let url = load_participant(&network, 0)
        .client()
        .validator_set()
        .members()[0]
        .api_url
        .clone();
    assert_eq!(file.endpoints[0].url.replace(url.clone()), None);
    let client = Client::from_config(&file).unwrap();
    for api_url in [&wrong_url, &url] {
        update_validator(&network, &client, api_url).await;
    }
    network.get_json("transfer --from 0 --to 1 --amount 1");
}

/// The holder of a validator's administration key can change its `api_url` alone.
#[tokio::test(flavor = "multi_thread")]
async fn client_without_url_sends_no_token_to_a_changed_api_url() {
    let network = Network::start(1);
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    assert!(file.endpoints[0].url.is_none() && file.endpoints[0].token_file.is_some());
    let client = Client::from_config(&file).unwrap();
    let validator_url = client.validator_set().members()[0].api_url.clone();
    let (sender, authorized_uris) = std::sync::mpsc::channel();
    let proxy_url = start_proxy(move |request| {
        if request.headers().contains_key(http::header::AUTHORIZATION) {
            let _ = sender.send(request.uri().clone());
        }
        forward_request(validator_url.clone(), request, false)
    })
    .await;
    update_validator(&network, &client, &proxy_url).await;

    network
        .run_command("balance 300 --timeout-s 5")
        .assert_result(1, &proxy_url);
    assert_eq!(
        authorized_uris.try_recv().ok(),
        None,
        "the token was sent to the changed api_url"
    );
}

#[tokio::test]
async fn proves_blocks_and_headers_from_genesis_on() {
    let network = Network::start(1);
    let participant = load_participant(&network, 0);
    for _ in 0..3 {
        let _ = participant
            .send_transfer(build_transfer(0, 1, 1))
            .await
            .unwrap();
    }
    let client = participant.client();
    let pinned = client.pin_validator(saltmarsh_types::ValidatorId(0));
    let headers = client
        .get_headers(Default::default(), 3)
        .await
        .unwrap()
        .headers;
    assert_eq!(headers.len(), 3);
    for height in headers
        .iter()
        .map(|entry| entry.header.height)
        .chain([client.min_height()])
    {
        let actual = client.get_block(height, true).await.unwrap();
        let expected = pinned.get_block(height, true).await.unwrap();
        assert_eq!(
            (actual.header, actual.batches),
            (expected.header, expected.batches)
        );
    }
}
