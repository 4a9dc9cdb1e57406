//! What a client observes after timeouts, restarts, deleted data and restored backups.

use std::fs;
use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::payment_files::assert_paid_amount;
use crate::sdk::load_participant;
use crate::support::{INITIAL_BALANCE, Network, TIMEOUT, run_command, wait_until};

fn sign_payment(participant: &Participant, batch_id: BatchId, amount: u64) -> Batch {
    participant
        .sign_transfers(batch_id, &[build_transfer(0, 300, amount)])
        .unwrap()
}

async fn get_debited_amount(client: &Client) -> u64 {
    INITIAL_BALANCE - client.get_account(AccountId(0)).await.unwrap().balance
}

/// Returns a client that contacts only `validator`.
fn connect_to_validator(network: &Network, validator: u32, read_timeout: Duration) -> Client {
    let file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    let mut options = ClientOptions::from_file(&file).unwrap();
    options.read_timeout = read_timeout;
    options
        .endpoints
        .retain(|endpoint| endpoint.validator == ValidatorId(validator));
    Client::new(read_genesis(&file.genesis_file).unwrap(), options).unwrap()
}

#[tokio::test]
async fn resending_a_batch_that_settled_after_its_timeout_debits_once() {
    let mut network = Network::start(4);
    let participant = load_participant(&network, 0);
    let client = connect_to_validator(&network, 0, TIMEOUT);
    let batch = sign_payment(&participant, generate_batch_id(), 5);
    network.cluster.kill_validators(&[2, 3]);
    client.post_batch(&batch, Default::default()).await.unwrap();
    let options = SubmitOptions {
        timeout: Some(Duration::from_millis(300)),
        ..SubmitOptions::default()
    };
    let result = client.submit_batch_with(&batch, options).await;
    assert!(
        matches!(result, Err(SubmitError::Unresolved { .. })),
        "{result:?}"
    );
    for index in [2, 3] {
        network.cluster.start_validator(index).unwrap();
    }
    let execution = client.wait_for_batch(batch.key()).await.unwrap();
    assert_eq!(client.submit_batch(&batch).await, Ok(execution));
    assert_eq!(get_debited_amount(&client).await, 5);
}

#[tokio::test]
async fn every_restarted_validator_returns_the_original_settlement() {
    let mut network = Network::start(4);
    let participant = load_participant(&network, 0);
    let batch = sign_payment(&participant, generate_batch_id(), 5);
    let execution = participant.client().submit_batch(&batch).await.unwrap();
    network.cluster.kill_validators(&[0, 1, 2, 3]);
    network.start_validators();
    for validator in 0..4 {
        let client = connect_to_validator(&network, validator, TIMEOUT);
        assert_eq!(client.submit_batch(&batch).await.unwrap(), execution);
        assert_eq!(get_debited_amount(&client).await, 5);
    }
}

#[tokio::test]
async fn rejected_transfer_stays_rejected_after_funding_and_conflicts_with_another_amount() {
    let network = Network::start(1);
    let participant = load_participant(&network, 0);
    let client = participant.client();
    let batch = sign_payment(&participant, generate_batch_id(), INITIAL_BALANCE + 1);
    let execution = client.submit_batch(&batch).await.unwrap();
    assert_eq!(execution.outcomes, [Outcome::InsufficientFunds]);
    assert!(
        participant
            .send_transfer(build_transfer(1, 0, 1))
            .await
            .unwrap()
            .outcome
            .is_settled()
    );
    assert_eq!(client.submit_batch(&batch).await.unwrap(), execution);
    assert_eq!(
        client
            .submit_batch(&sign_payment(&participant, batch.key().id, 1))
            .await,
        Err(SubmitError::Conflict {
            key: batch.key(),
            execution
        })
    );
    assert_eq!(network.get_balance(300), INITIAL_BALANCE);
}

#[tokio::test]
async fn concurrent_clients_spend_one_account_in_any_order() {
    let network = Network::start(4);
    let participant = load_participant(&network, 0);
    let clients: Vec<_> = (0..16)
        .map(|index| connect_to_validator(&network, index % 4, TIMEOUT))
        .collect();
    let batches: Vec<_> = (0..200)
        .map(|_| sign_payment(&participant, generate_batch_id(), INITIAL_BALANCE / 200))
        .collect();
    let submissions = batches
        .iter()
        .rev()
        .zip(clients.iter().cycle())
        .map(|(batch, client)| client.submit_batch(batch));
    for result in join_all(submissions).await {
        let execution = result.unwrap();
        assert_eq!(execution.outcomes, [Outcome::Settled]);
        clients[0].raise_min_height(execution.height);
    }
    assert_eq!(get_debited_amount(&clients[0]).await, INITIAL_BALANCE);
}

#[tokio::test]
async fn restored_backup_answers_no_read_below_the_height_that_a_client_has_seen() {
    let mut network = Network::start(4);
    let participant = load_participant(&network, 0);
    let (data_directory, backup) = (
        network.generated.layout.get_data_directory(0),
        network.get_path("backup"),
    );
    network.cluster.kill_validator(0);
    assert!(
        Command::new("cp")
            .arg("-Rp")
            .args([&data_directory, &backup])
            .status()
            .unwrap()
            .success()
    );
    network.cluster.start_validator(0).unwrap();
    let batch = sign_payment(&participant, generate_batch_id(), 5);
    let client = connect_to_validator(&network, 0, Duration::from_secs(2));
    let height = client.submit_batch(&batch).await.unwrap().height;

    network.cluster.kill_validators(&[0, 1, 2, 3]);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(backup, data_directory).unwrap();
    network.cluster.start_validator(0).unwrap();
    wait_until(|| {
        network
            .run_command("balance 0 --validator 0")
            .stderr
            .contains("not_ready")
    });
    let options = FeedOptions {
        cursor: height.into(),
        ..FeedOptions::default()
    };
    let mut feed = client.open_feed(options);
    let (account, page) = tokio::join!(client.get_account(AccountId(0)), feed.next_page(false));
    assert!(account.is_err() && page.is_err(), "{account:?} {page:?}");

    for index in 1..4 {
        network.cluster.start_validator(index).unwrap();
    }
    let client = connect_to_validator(&network, 0, TIMEOUT);
    assert_eq!(
        client
            .open_feed(options)
            .next_entry()
            .await
            .unwrap()
            .batch_id,
        batch.key().id
    );
    assert_eq!(get_debited_amount(&client).await, 5);
}

#[tokio::test]
async fn validator_whose_data_directory_was_deleted_completes_no_quorum_until_it_has_recovered() {
    let mut network = Network::start(4);
    let participant = load_participant(&network, 0);
    assert!(
        participant
            .send_transfer(build_transfer(0, 300, 5))
            .await
            .unwrap()
            .outcome
            .is_settled()
    );
    network.cluster.kill_validators(&[0, 1]);
    fs::remove_dir_all(network.generated.layout.get_data_directory(0)).unwrap();
    network.cluster.start_validator(0).unwrap();
    wait_until(|| {
        network
            .run_command("balance 0 --validator 0")
            .stderr
            .contains("not_ready")
    });
    let batch = sign_payment(&participant, generate_batch_id(), 7);
    let options = SubmitOptions {
        timeout: Some(Duration::from_secs(2)),
        ..SubmitOptions::default()
    };
    let result = participant
        .client()
        .submit_batch_with(&batch, options)
        .await;
    assert!(
        matches!(result, Err(SubmitError::Unresolved { .. })),
        "{result:?}"
    );

    network.cluster.start_validator(1).unwrap();
    let client = connect_to_validator(&network, 0, TIMEOUT);
    client.submit_batch(&batch).await.unwrap();
    assert_eq!(get_debited_amount(&client).await, 12);
}

#[test]
fn a_transfer_that_starts_late_in_a_stall_settles_after_it() {
    const BATCH_TTL_MS: u64 = 8000;
    let mut network = Network::generate(4, |spec| spec.parameters.batch_ttl_ms = BATCH_TTL_MS);
    network.start_validators();
    network.get_json("transfer --from 0 --to 700 --amount 1");
    network.cluster.kill_validators(&[2, 3]);
    std::thread::sleep(Duration::from_millis(BATCH_TTL_MS));
    network
        .run_command("transfer --from 0 --to 700 --amount 1 --timeout-s 2")
        .assert_result(1, "no batch was sent");
    let directory = network.directory.path().to_owned();
    let transfer = std::thread::spawn(move || {
        run_command(&directory, "transfer --from 0 --to 700 --amount 1")
    });
    std::thread::sleep(Duration::from_secs(3));
    network.start_validators();
    transfer.join().unwrap().assert_result(0, "SETTLED");
    assert_paid_amount(&network, 2);
}
