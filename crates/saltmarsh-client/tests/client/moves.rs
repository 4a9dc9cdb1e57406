//! A client with tokens and without `url`, after a validator has changed its `api_url`.

use std::time::Duration;

use saltmarsh_client::api::files;
use saltmarsh_client::*;

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE, start_clock_ticks, wait_until};

const MOVED: ValidatorId = ValidatorId(1);
/// The indexes of the mocks at the successive addresses of [`MOVED`].
const PREVIOUS_INDEX: usize = 1;
const CURRENT_INDEX: usize = 4;
/// For [`load_client`], a follower without a token that relays to the previous address.
const FOLLOWER_INDEX: usize = 5;

/// Validator 0 and the previous address are nearer than the others.
async fn start_network() -> Fixture {
    let round_trips_ms = [0, 0, 60, 60, 60];
    // A validator's updates must be this many blocks apart.
    let parameters = types::Parameters {
        checkpoint_interval_blocks: 2,
        checkpoint_delay_blocks: 1,
        ..Default::default()
    };
    let fixture = Fixture::start_with_members(&round_trips_ms, parameters, 4, |options| {
        options.endpoints.truncate(4)
    })
    .await;
    fixture.settle_amounts(&[5]).await;
    fixture
}

/// Returns the published URL.
fn publish_address(fixture: &Fixture, index: usize, key_generation: u32) -> String {
    let url = fixture.network.list_endpoints()[index].url.clone().unwrap();
    let ledger = &fixture.network.ledger;
    ledger.move_validator(MOVED, &url, key_generation);
    url
}

/// Returns a client that knows the current epoch.
async fn connect_client(fixture: &Fixture, endpoint_count: usize, timeout_s: u64) -> Client {
    let client = create_client(fixture, endpoint_count, timeout_s);
    client.sync_transitions().await.unwrap();
    client
}

fn create_client(fixture: &Fixture, endpoint_count: usize, timeout_s: u64) -> Client {
    let mut endpoints = fixture.network.list_endpoints()[..endpoint_count].to_vec();
    for endpoint in &mut endpoints {
        endpoint.token = Some("secret".into());
        endpoint.url.take_if(|_| endpoint.validator == MOVED);
    }
    let options = ClientOptions {
        endpoints,
        read_timeout: Duration::from_secs(timeout_s),
        submit_timeout: Duration::from_secs(timeout_s),
        ..ClientOptions::default()
    };
    Client::new(fixture.client.genesis().clone(), options).unwrap()
}

fn has_received_token(fixture: &Fixture, index: usize) -> bool {
    let authorizations = fixture.network.validators[index].authorizations.lock();
    authorizations.contains("Bearer secret")
}

#[tokio::test]
async fn token_follows_an_address_that_the_first_voting_key_has_signed() {
    let fixture = start_network().await;
    publish_address(&fixture, CURRENT_INDEX, 0);
    let client = connect_client(&fixture, 2, 60).await;
    assert_eq!(client.get_account(PAYEE).await.unwrap().balance, 5);
    assert!(has_received_token(&fixture, CURRENT_INDEX));
}

#[tokio::test]
async fn endpoint_without_a_token_follows_a_move_with_other_keys() {
    let fixture = start_network().await;
    publish_address(&fixture, CURRENT_INDEX, 1);
    fixture.settle_amounts(&[1]).await;
    let mut endpoints = fixture.network.list_endpoints()[..2].to_vec();
    endpoints[PREVIOUS_INDEX].url = None;
    let options = ClientOptions {
        endpoints,
        read_timeout: Duration::from_secs(60),
        ..ClientOptions::default()
    };
    let client = Client::new(fixture.client.genesis().clone(), options).unwrap();
    let previous = [PREVIOUS_INDEX];
    fixture.network.set_behavior(previous, Behavior::Reset);
    assert_eq!(client.get_account(PAYEE).await.unwrap().balance, 6);
}

/// The thief of an administration key can first replace the voting key, and then the address.
#[tokio::test]
async fn validator_that_moves_with_other_keys_gets_no_token_and_is_not_omitted() {
    let fixture = start_network().await;
    publish_address(&fixture, PREVIOUS_INDEX, 1);
    fixture.settle_amounts(&[0]).await;
    let url = publish_address(&fixture, CURRENT_INDEX, 1);
    let client = connect_client(&fixture, 2, 5).await;
    let faulty_indexes = [0, PREVIOUS_INDEX];
    fixture
        .network
        .set_behavior(faulty_indexes, Behavior::FalseState);
    let error = client.get_account(PAYEE).await.unwrap_err().to_string();
    assert!(error.contains(&url) && error.contains("`url`"), "{error}");
    assert!(!has_received_token(&fixture, CURRENT_INDEX));
}

#[tokio::test]
async fn previous_address_confirms_no_balance_and_no_expiry() {
    for key_generation in [0, 1] {
        let fixture = start_network().await;
        let clients = [
            connect_client(&fixture, 4, 60).await,
            connect_client(&fixture, 4, 60).await,
        ];
        for client in &clients {
            client.get_account(PAYEE).await.unwrap();
            client.connect_all().await;
        }
        assert!(has_received_token(&fixture, PREVIOUS_INDEX));
        publish_address(&fixture, CURRENT_INDEX, key_generation);
        let (batch, execution) = fixture.settle_amounts(&[1]).await;
        let faulty_indexes = [0, PREVIOUS_INDEX];
        fixture
            .network
            .set_behavior(faulty_indexes, Behavior::FalseState);
        assert_eq!(clients[0].get_account(PAYEE).await.unwrap().balance, 6);

        let ledger = &fixture.network.ledger;
        ledger.set_time(batch.key().id.timestamp_ms() + 86_400_000);
        let height = ledger.state().get_height();
        wait_until(|| ledger.state().get_height() > height).await;
        fixture
            .network
            .set_behavior(faulty_indexes, Behavior::FalseExpiry);
        assert_eq!(clients[1].wait_for_batch(batch.key()).await, Ok(execution));
    }
}

#[tokio::test]
async fn pinned_read_of_a_new_client_follows_a_move() {
    let fixture = start_network().await;
    publish_address(&fixture, CURRENT_INDEX, 0);
    fixture.settle_amounts(&[1]).await;
    for behavior in [
        Behavior::Reset,
        Behavior::BadGateway,
        Behavior::Refuse(api::ErrorCode::Unauthenticated),
        Behavior::Silent,
    ] {
        fixture.network.set_behavior([PREVIOUS_INDEX], behavior);
        let client = create_client(&fixture, 4, 60).pin_validator(MOVED);
        let account = client.get_account(PAYEE).await;
        assert_eq!(account.unwrap().balance, 6, "{behavior:?}");
    }
}

#[tokio::test]
async fn pinned_read_sends_no_token_to_an_address_with_other_keys() {
    let fixture = start_network().await;
    let url = publish_address(&fixture, CURRENT_INDEX, 1);
    fixture.settle_amounts(&[1]).await;
    let previous = [PREVIOUS_INDEX];
    fixture.network.set_behavior(previous, Behavior::Reset);
    let client = create_client(&fixture, 4, 60).pin_validator(MOVED);
    let error = client.get_account(PAYEE).await.unwrap_err().to_string();
    assert!(error.contains(&url) && error.contains("`url`"), "{error}");
    assert!(!has_received_token(&fixture, CURRENT_INDEX));
}

#[tokio::test]
async fn new_client_sends_no_token_to_a_previous_address() {
    let fixture = start_network().await;
    publish_address(&fixture, CURRENT_INDEX, 0);
    fixture.settle_amounts(&[1]).await;
    let client = create_client(&fixture, 4, 60);
    assert_eq!(client.get_account(PAYEE).await.unwrap().balance, 6);
    assert!(
        !has_received_token(&fixture, PREVIOUS_INDEX),
        "the previous address has the token"
    );
}

#[tokio::test]
async fn pinned_client_follows_transitions_up_to_its_min_height() {
    let fixture = start_network().await;
    let client = create_client(&fixture, 4, 10);
    publish_address(&fixture, CURRENT_INDEX, 0);
    client.raise_min_height(fixture.network.ledger.state().get_height());
    // Its first answer precedes the transition, which another validator has acknowledged.
    fixture.network.set_behavior([0], Behavior::FalseHeight(0));
    let client = client.pin_validator(ValidatorId(0));
    let chain = client.sync_transitions().await.unwrap();
    assert_eq!(chain.latest_validator_set().epoch().0, 1);
}

#[tokio::test]
async fn relayed_signature_of_a_lone_endpoint_releases_no_token() {
    let fixture = start_network().await;
    publish_address(&fixture, CURRENT_INDEX, 0);
    fixture
        .network
        .set_behavior([PREVIOUS_INDEX], Behavior::WithholdTransitions);
    let error = create_lone_client(&fixture, None)
        .get_account(PAYEE)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("has not signed this address"),
        "{error}"
    );
    assert!(!has_received_token(&fixture, PREVIOUS_INDEX));
}

/// The previous address answers 60 ms before the validators that know the move.
#[tokio::test]
async fn retired_key_at_a_previous_address_gets_no_token() {
    for key_generation in [0, 1] {
        let fixture = start_network().await;
        publish_address(&fixture, CURRENT_INDEX, key_generation);
        fixture.settle_amounts(&[1]).await;
        fixture
            .network
            .set_behavior([PREVIOUS_INDEX], Behavior::SignGenesisAddress);
        fixture.network.set_behavior([0], Behavior::Reset);
        let result = create_client(&fixture, 4, 60)
            .pin_validator(MOVED)
            .get_account(PAYEE)
            .await;
        assert!(!has_received_token(&fixture, PREVIOUS_INDEX));
        assert_eq!(result.is_ok(), key_generation == 0, "{result:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "the previous address has the token")]
async fn options_without_a_participant_send_no_token_while_no_validator_can_reveal_a_move() {
    let fixture = start_network().await;
    publish_address(&fixture, CURRENT_INDEX, 1);
    fixture.settle_amounts(&[1]).await;
    (fixture.network).set_behavior([PREVIOUS_INDEX], Behavior::SignGenesisAddress);
    fixture.network.set_behavior([0, 2, 3], Behavior::Reset);
    let client = create_client(&fixture, 4, 60).pin_validator(MOVED);
    let _ = client.get_account(PAYEE).await;
    assert!(
        !has_received_token(&fixture, PREVIOUS_INDEX),
        "the previous address has the token"
    );
}

/// Returns the client of a file that has a token for each of `indexes`, and no `url` for `unconfigured_indexes`.
fn load_client(
    fixture: &Fixture,
    directory: &tempfile::TempDir,
    participant: Option<ParticipantId>,
    indexes: &[usize],
    unconfigured_indexes: &[usize],
) -> Client {
    let token_file = directory.path().join("token");
    files::write_secret_file(&token_file, b"secret").unwrap();
    let mut endpoints = fixture.network.list_endpoints().to_vec();
    endpoints.push(EndpointOptions {
        validator: ValidatorId::FIRST_FOLLOWER,
        ..endpoints[PREVIOUS_INDEX].clone()
    });
    let entries = indexes.iter().map(|index| files::EndpointEntry {
        validator: endpoints[*index].validator,
        url: (endpoints[*index].url.clone()).filter(|_| !unconfigured_indexes.contains(index)),
        token_file: (*index != FOLLOWER_INDEX).then(|| token_file.clone()),
    });
    let file = files::ClientFile {
        participant,
        endpoints: entries.collect(),
        ..Default::default()
    };
    let options = ClientOptions::from_file(&file).unwrap();
    Client::new(fixture.client.genesis().clone(), options).unwrap()
}

#[tokio::test]
async fn participant_that_lists_a_later_member_sends_no_token_to_a_previous_address() {
    let fixture = start_network().await;
    fixture.network.ledger.change_members(&[], 1);
    fixture.settle_amounts(&[1]).await;
    publish_address(&fixture, 3, 1);
    (fixture.network).set_behavior([PREVIOUS_INDEX], Behavior::SignGenesisAddress);
    fixture.network.set_behavior([0, 4], Behavior::Reset);
    for unconfigured_indexes in [&[PREVIOUS_INDEX][..], &[PREVIOUS_INDEX, 4]] {
        let (participant, indexes) = (Some(ParticipantId(0)), [0, 1, 4]);
        let directory = tempfile::tempdir().unwrap();
        let client = load_client(
            &fixture,
            &directory,
            participant,
            &indexes,
            unconfigured_indexes,
        );
        let _ = client.pin_validator(MOVED).get_account(PAYEE).await;
        assert!(
            !has_received_token(&fixture, PREVIOUS_INDEX),
            "the previous address has the token"
        );
    }
}

#[tokio::test]
async fn follower_confirms_no_address() {
    let (fixture, directory) = (start_network().await, tempfile::tempdir().unwrap());
    publish_address(&fixture, CURRENT_INDEX, 1);
    (fixture.network).set_behavior([PREVIOUS_INDEX], Behavior::SignGenesisAddress);
    fixture.network.set_behavior([0, 2, 3], Behavior::Reset);
    let (participant, indexes) = (Some(ParticipantId(0)), [0, 1, 2, 3, FOLLOWER_INDEX]);
    let client = load_client(
        &fixture,
        &directory,
        participant,
        &indexes,
        &[PREVIOUS_INDEX],
    );
    let _ = client.pin_validator(MOVED).get_account(PAYEE).await;
    assert!(!has_received_token(&fixture, PREVIOUS_INDEX));
}

#[tokio::test(start_paused = true)]
async fn participant_without_urls_reads_although_each_response_takes_over_2_s() {
    start_clock_ticks();
    let fixture = Fixture::start_with(&[2200; 4], |_| {}).await;
    let (directory, indexes) = (tempfile::tempdir().unwrap(), [0, 1, 2, 3]);
    let client = load_client(
        &fixture,
        &directory,
        Some(ParticipantId(0)),
        &indexes,
        &indexes,
    );
    client.pin_validator(MOVED).get_supply().await.unwrap();
}

/// Only an operator must be able to read the last running validator without a `url`.
#[tokio::test]
async fn participant_sends_no_token_while_too_few_validators_can_reveal_a_move() {
    for participant in [Some(ParticipantId(0)), None] {
        let (fixture, directory) = (start_network().await, tempfile::tempdir().unwrap());
        let client = load_client(
            &fixture,
            &directory,
            participant,
            &[0, 1, 2, 3],
            &[PREVIOUS_INDEX],
        );
        let (client, others) = (client.pin_validator(MOVED), [0, 2, 3]);
        fixture.network.set_behavior(others, Behavior::Reset);
        let result = client.get_account(PAYEE).await;
        assert_eq!(result.is_ok(), participant.is_none(), "{result:?}");
        assert_eq!(has_received_token(&fixture, PREVIOUS_INDEX), result.is_ok());
        fixture.network.set_behavior(others, Behavior::Honest);
        assert_eq!(client.get_account(PAYEE).await.unwrap().balance, 5);
    }
}

/// Returns a client whose only endpoint is that of [`MOVED`], and which is pinned to it.
fn create_lone_client(fixture: &Fixture, url: Option<String>) -> Client {
    let options = ClientOptions {
        endpoints: vec![EndpointOptions {
            validator: MOVED,
            url,
            token: Some("secret".into()),
        }],
        ..ClientOptions::default()
    };
    Client::new(fixture.client.genesis().clone(), options)
        .unwrap()
        .pin_validator(MOVED)
}

#[tokio::test]
async fn new_client_accepts_a_rotated_key_at_the_same_address() {
    let fixture = start_network().await;
    publish_address(&fixture, PREVIOUS_INDEX, 1);
    fixture.settle_amounts(&[1]).await;
    let account = create_lone_client(&fixture, None).get_account(PAYEE).await;
    assert_eq!(account.unwrap().balance, 6);
}

#[tokio::test]
async fn validator_that_has_missed_its_key_rotation_must_sign_with_its_new_key() {
    let fixture = start_network().await;
    publish_address(&fixture, PREVIOUS_INDEX, 1);
    fixture.settle_amounts(&[1]).await;
    for (behavior, has_new_key) in [
        (Behavior::SignGenesisAddress, false),
        (Behavior::MissKeyRotation, true),
    ] {
        fixture.network.set_behavior([PREVIOUS_INDEX], behavior);
        let client = create_client(&fixture, 4, 60).pin_validator(MOVED);
        assert_eq!(client.get_account(PAYEE).await.is_ok(), has_new_key);
        assert_eq!(has_received_token(&fixture, PREVIOUS_INDEX), has_new_key);
    }
}

#[tokio::test]
async fn each_new_connection_needs_a_new_proof() {
    let fixture = start_network().await;
    let (client, server) = (
        create_lone_client(&fixture, None),
        &fixture.network.validators[PREVIOUS_INDEX],
    );
    for behavior in [
        Behavior::Honest,
        Behavior::ReplayAddressProof,
        Behavior::Honest,
    ] {
        fixture.network.set_behavior([PREVIOUS_INDEX], behavior);
        server.disconnection.notify_waiters();
        tokio::task::yield_now().await;
        server.authorizations.lock().clear();
        // The first request can still meet the closed connection.
        let result = match client.get_account(PAYEE).await {
            Err(_) => client.get_account(PAYEE).await,
            result => result,
        };
        let is_honest = behavior == Behavior::Honest;
        assert_eq!(has_received_token(&fixture, PREVIOUS_INDEX), is_honest);
        assert_eq!(result.is_ok(), is_honest, "{result:?}");
    }
}

#[tokio::test]
async fn validator_that_signs_no_address_needs_a_url() {
    let fixture = start_network().await;
    fixture
        .network
        .set_behavior([PREVIOUS_INDEX], Behavior::OmitAddressProof);
    for client in [
        create_lone_client(&fixture, None),
        create_client(&fixture, 2, 5),
    ] {
        let error = client.get_account(PAYEE).await.unwrap_err().to_string();
        assert!(
            error.contains("0.5.0") && error.contains("`url`"),
            "{error}"
        );
    }
    assert!(!has_received_token(&fixture, PREVIOUS_INDEX));
    let url = fixture.network.list_endpoints().remove(PREVIOUS_INDEX).url;
    let account = create_lone_client(&fixture, url).get_account(PAYEE).await;
    assert_eq!(account.unwrap().balance, 5);
}

/// Returns a client that has a token and no `url` for each validator.
fn create_unconfigured_client(fixture: &Fixture) -> Client {
    let mut endpoints = fixture.network.list_endpoints();
    for endpoint in &mut endpoints {
        (endpoint.token, endpoint.url) = (Some("secret".into()), None);
    }
    let options = ClientOptions {
        endpoints,
        read_timeout: Duration::from_secs(60),
        ..ClientOptions::default()
    };
    Client::new(fixture.client.genesis().clone(), options).unwrap()
}

#[tokio::test(start_paused = true)]
async fn only_the_first_connection_probes_other_validators_and_not_all_of_them() {
    start_clock_ticks();
    let fixture = Fixture::start(31).await;
    let client = create_unconfigured_client(&fixture);
    let count_proofs = || -> usize {
        let validators = fixture.network.validators.iter();
        validators.map(|entry| *entry.proof_count.lock()).sum()
    };
    let read_at = async |id| client.pin_validator(ValidatorId(id)).get_supply().await;
    read_at(0).await.unwrap();
    // Its own, f + 1 and the spare ones.
    assert!(count_proofs() <= 1 + 11 + 12, "{}", count_proofs());
    // The probe expires, and the first connection stays in use.
    for _ in 0..12 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        read_at(0).await.unwrap();
    }
    fixture.settle_amounts(&[1]).await;
    let previous_count = count_proofs();
    read_at(1).await.unwrap();
    assert_eq!(count_proofs() - previous_count, 1);
}
