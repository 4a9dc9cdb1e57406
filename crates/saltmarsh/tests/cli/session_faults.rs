//! A client opens sessions again after a temporary failure of its key.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use saltmarsh_api::ErrorCode;
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::keys::SignerError;
use saltmarsh_client::*;

use crate::support::{Network, TIMEOUT};

/// Reports each call, and waits for its result. It signs once the test sends no more.
struct ScriptedSigner {
    key: SecretKey,
    call_sender: Sender<()>,
    results: Mutex<Receiver<Result<(), &'static str>>>,
}

impl Signer for ScriptedSigner {
    fn public_key(&self) -> &PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        let _ = self.call_sender.send(());
        self.results.lock().unwrap().recv().unwrap_or(Ok(()))?;
        self.key.sign_message(message)
    }
}

fn create_client(network: &Network, read_timeout: Duration) -> Client {
    let options = ClientOptions {
        read_timeout,
        ..ClientOptions::default()
    };
    Client::new(network.generated.genesis.clone(), options).unwrap()
}

/// Returns a client with a [`ScriptedSigner`], the receiver of its calls and the sender of their results.
fn create_scripted_client(
    network: &Network,
) -> (Client, Receiver<()>, Sender<Result<(), &'static str>>) {
    let ((call_sender, calls), (result_sender, results)) = (channel(), channel());
    let signer = ScriptedSigner {
        key: network.generated.participant_keys[0].clone(),
        call_sender,
        results: results.into(),
    };
    let bank = Participant::new(create_client(network, TIMEOUT), ParticipantId(0), signer);
    (bank.client().clone(), calls, result_sender)
}

#[tokio::test(flavor = "multi_thread")]
async fn read_waits_through_an_outage_of_the_signer_but_not_for_a_rejected_pin() {
    let network = Network::start_without_tokens(1);
    let (client, _, result_sender) = create_scripted_client(&network);
    for _ in 0..4 {
        result_sender
            .send(Err("the signer is unreachable"))
            .unwrap();
    }
    drop(result_sender);
    client.get_account(AccountId(0)).await.unwrap();

    let (client, _, result_sender) = create_scripted_client(&network);
    for _ in 0..100 {
        result_sender
            .send(Err("the token has rejected the PIN"))
            .unwrap();
    }
    let error = client.get_account(AccountId(0)).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Unauthenticated), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_gets_a_new_nonce_after_the_server_has_restarted_during_the_signature() {
    let mut network = Network::start_without_tokens(1);
    let (client, calls, result_sender) = create_scripted_client(&network);
    let read = tokio::spawn(async move { client.get_account(AccountId(0)).await });
    tokio::task::block_in_place(|| {
        calls.recv_timeout(TIMEOUT).unwrap();
        network.restart_validators();
    });
    drop(result_sender);
    read.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn client_reads_its_key_file_again_after_a_failure() {
    let network = Network::start_without_tokens(1);
    let path = network.get_path("client.toml");
    let key_file = ClientFile::read(&path).unwrap().key_file.unwrap();
    let client = Client::from_config_file(&path).unwrap();
    fs::set_permissions(&key_file, Permissions::from_mode(0o644)).unwrap();
    let error = client.get_account(AccountId(0)).await.unwrap_err();
    assert!(error.to_string().contains("chmod 600"), "{error}");
    fs::set_permissions(&key_file, Permissions::from_mode(0o600)).unwrap();
    client.get_account(AccountId(0)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn read_waits_while_the_key_file_is_missing_or_empty() {
    let network = Network::start_without_tokens(1);
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let (key_file, saved_file) = (
        file.key_file.clone().unwrap(),
        network.get_path("saved.key"),
    );
    for is_empty in [false, true] {
        let mut options = ClientOptions::from_file(&file).unwrap();
        options.read_timeout = Duration::from_secs(2);
        let client = Client::new(network.generated.genesis.clone(), options).unwrap();
        fs::rename(&key_file, &saved_file).unwrap();
        if is_empty {
            saltmarsh_api::files::write_secret_file(&key_file, b"").unwrap();
        }
        let error = client.get_account(AccountId(0)).await.unwrap_err();
        assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
        fs::rename(&saved_file, &key_file).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the feed has ended")]
async fn feed_waits_for_the_new_key_file_after_a_rotation() {
    let network = Network::start_without_tokens(1);
    let path = network.get_path("client.toml");
    let client = Client::from_config_file(&path).unwrap();
    client.get_account(AccountId(0)).await.unwrap();
    let bank = Participant::from_config_file(&path).unwrap();
    let new_key = SecretKey::generate(Scheme::ml_dsa44());
    let _ = bank.rotate_own_key(&new_key).await.unwrap();
    let mut feed = client.open_feed(FeedOptions {
        participant: Some(ParticipantId(0)),
        ..FeedOptions::default()
    });
    loop {
        match feed.next_page(true).await {
            Ok(_) => {}
            Err(ClientError::Timeout { .. }) => break,
            Err(error) => panic!("the feed has ended: {error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_rotations_do_not_displace_the_current_key() {
    let mut network = Network::start_without_tokens(1);
    network.cluster.stop_all();
    let client = create_client(&network, Duration::from_millis(200));
    let key = network.generated.participant_keys[0].clone();
    let bank = Participant::new(client, ParticipantId(0), key);
    for _ in 0..5 {
        let result = bank
            .rotate_own_key(&SecretKey::generate(Scheme::ml_dsa44()))
            .await;
        assert!(matches!(result, Err(SubmitError::NotSent(_))), "{result:?}");
    }
    network.start_validators();
    let read = async {
        while let Err(error) = bank.client().get_account(AccountId(0)).await {
            assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
        }
    };
    tokio::time::timeout(TIMEOUT, read).await.unwrap();
}
