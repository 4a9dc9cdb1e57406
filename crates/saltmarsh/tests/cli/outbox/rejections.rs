//! Which rejection is the result of a payment, and which one precedes it.

use saltmarsh_api::files::read_secret_key;
use saltmarsh_client::outbox::{OutboxError, PaymentResult};
use saltmarsh_client::{Outcome, Scheme};
use saltmarsh_types::testing::derive_key;
use tokio::sync::watch;

use super::omission::{forward_request, start_proxy};
use super::reversals::{
    DATA_DIRECTORY, add_blocks, copy_directory, restart_with_clock_offset,
    start_with_constant_block_time,
};
use super::*;
use crate::support::{INITIAL_BALANCE, STATE_DIRECTORY, TIMEOUT, run_command};

const VERSIONS: [ProtocolVersion; 2] = [ProtocolVersion::V3, ProtocolVersion::V2];

/// It is rejected until [`fund_payer`].
fn build_excessive_payment() -> Payment {
    Payment {
        amount: INITIAL_BALANCE + 1,
        ..build_payment(0)
    }
}

fn fund_payer(network: &Network) {
    network.get_json("issue --account 0 --amount 10 --config authority.toml");
}

async fn send_for_outcome(outbox: &Outbox, payment: Payment) -> Outcome {
    outbox.send_payment(payment).await.unwrap().receipt.outcome
}

async fn reject_payment(network: &Network, host_name: &str, payment: Payment) {
    let outbox = open_outbox(network, host_name).await;
    assert_eq!(
        send_for_outcome(&outbox, payment).await,
        Outcome::InsufficientFunds
    );
    outbox.close().await.unwrap();
}

/// Each payment is stored by an outbox of its own, which never reaches a validator.
async fn store_in_outage(network: &mut Network, payments: &[Payment]) {
    network.cluster.stop_all();
    let mut outboxes = Vec::new();
    for &payment in payments {
        let outbox = open_outbox(network, STATE_DIRECTORY).await;
        outbox.enqueue_payments(&[payment]).await.unwrap();
        outboxes.push(outbox);
    }
    for outbox in outboxes {
        outbox.close().await.unwrap();
    }
    network.start_validators();
}

async fn resume_payments(network: &Network) -> Vec<Outcome> {
    let (outbox, mut outcomes) = (open_outbox(network, STATE_DIRECTORY).await, Vec::new());
    for (_, result) in outbox.take_resumed_payments() {
        outcomes.push(result.await.unwrap().receipt.outcome);
    }
    outbox.close().await.unwrap();
    outcomes
}

/// Returns a backup whose queue has the excessive payment, which has since been rejected.
async fn back_up_rejected_payment(network: &mut Network) -> Backup {
    store_in_outage(network, &[build_excessive_payment()]).await;
    let backup = create_backup(&network.get_path(STATE_DIRECTORY));
    assert_eq!(resume_payments(network).await, [Outcome::InsufficientFunds]);
    backup
}

#[tokio::test]
async fn a_restored_payment_keeps_its_rejection_after_a_later_one_with_other_content() {
    for version in VERSIONS {
        let mut network = start_network(1, version);
        let backup = back_up_rejected_payment(&mut network).await;
        let corrected = Payment {
            payee: AccountId(701),
            ..build_excessive_payment()
        };
        reject_payment(&network, STATE_DIRECTORY, corrected).await;
        fund_payer(&network);
        Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
        assert_eq!(
            resume_payments(&network).await,
            [Outcome::InsufficientFunds]
        );
        assert_paid_once(&network, 0).await;
    }
}

#[tokio::test]
async fn a_call_does_not_share_the_old_rejection_of_a_restored_payment() {
    let mut network = start_network(1, ProtocolVersion::V3);
    let backup = back_up_rejected_payment(&mut network).await;
    fund_payer(&network);
    Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    assert_eq!(
        send_for_outcome(&outbox, build_excessive_payment()).await,
        Outcome::Settled
    );
}

#[tokio::test]
async fn a_resumed_payment_is_sent_after_a_rejection_from_before_it_was_stored() {
    for (version, host_name) in [
        (ProtocolVersion::V3, STATE_DIRECTORY),
        (ProtocolVersion::V3, "other"),
        (ProtocolVersion::V2, "other"),
    ] {
        let mut network = start_network(1, version);
        reject_payment(&network, host_name, build_excessive_payment()).await;
        fund_payer(&network);
        store_in_outage(&mut network, &[build_excessive_payment()]).await;
        assert_eq!(
            resume_payments(&network).await,
            [Outcome::Settled],
            "{host_name}"
        );
    }
}

#[tokio::test]
async fn a_resumed_payment_gets_the_rejection_of_its_repetition_on_another_host() {
    let mut network = start_network(1, ProtocolVersion::V3);
    store_in_outage(&mut network, &[build_excessive_payment()]).await;
    reject_payment(&network, "other", build_excessive_payment()).await;
    fund_payer(&network);
    assert_eq!(
        resume_payments(&network).await,
        [Outcome::InsufficientFunds]
    );
}

#[tokio::test]
async fn a_pending_payment_ends_with_the_rejection_of_its_repetition_on_another_host() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.set_signer(derive_key(Scheme::falcon512(), "unknown"));
    let payments = [build_excessive_payment(), build_payment(1)];
    assert!(
        outbox
            .send_payments(payments)
            .all(async |result| result.is_err())
            .await
    );
    reject_payment(&network, "other", payments[0]).await;
    fund_payer(&network);
    outbox.find_payments(&[]).await.unwrap();
    outbox.set_signer(read_secret_key(&network.get_path("participants/0.key")).unwrap());
    // The two payments would share a batch, whose guard covers the rejection.
    assert_eq!(
        send_for_outcome(&outbox, payments[1]).await,
        Outcome::Settled
    );
    crate::payment_files::assert_paid_amount(&network, payments[1].amount);
}

#[tokio::test]
async fn a_resumed_payment_is_sent_if_it_was_repeated_after_another_hosts_rejection() {
    let network = start_network(1, ProtocolVersion::V3);
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, path) = (
        silent_listener.local_addr().unwrap(),
        network.get_path("isolated.toml"),
    );
    fs::write(&path, format!("{config}url = 'http://{address}'\n")).unwrap();
    let options = build_options(network.get_path(STATE_DIRECTORY));
    let outbox = Outbox::open(Participant::from_config_file(path).unwrap(), options)
        .await
        .unwrap();
    let payment = build_excessive_payment();
    outbox.enqueue_payments(&[payment]).await.unwrap();
    reject_payment(&network, "other", payment).await;
    fund_payer(&network);
    // Block time orders calls only to within the latency of finality.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    outbox.enqueue_payments(&[payment]).await.unwrap();
    outbox.close().await.unwrap();
    assert_eq!(resume_payments(&network).await, [Outcome::Settled]);
}

#[tokio::test]
async fn resumed_payments_with_one_reference_run_in_turn() {
    let mut network = start_network(1, ProtocolVersion::V3);
    store_in_outage(&mut network, &[build_excessive_payment(), build_payment(0)]).await;
    assert_eq!(
        resume_payments(&network).await,
        [Outcome::InsufficientFunds, Outcome::Settled]
    );
    assert_paid_once(&network, 1).await;
}

#[tokio::test]
async fn an_open_outbox_attempts_a_payment_again_that_another_host_had_rejected() {
    for version in VERSIONS {
        let network = start_network(1, version);
        let outbox = open_outbox(&network, "host").await;
        pay_numbers(&outbox, 1..2).await;
        reject_payment(&network, "other", build_excessive_payment()).await;
        fund_payer(&network);
        assert_eq!(
            send_for_outcome(&outbox, build_excessive_payment()).await,
            Outcome::Settled
        );
    }
}

const QUEUE_VARIABLE: &str = "SALTMARSH_TEST_QUEUE_DIRECTORY";

#[tokio::test]
#[ignore = "a test of this module runs it as a child process"]
async fn store_excessive_payment() {
    let Some(state_directory) = std::env::var_os(QUEUE_VARIABLE) else {
        return;
    };
    let participant = Participant::from_config_file("client.toml").unwrap();
    let options = build_options(state_directory.into());
    let outbox = Outbox::open(participant, options).await.unwrap();
    let payments = [build_excessive_payment()];
    outbox.enqueue_payments(&payments).await.unwrap();
    outbox.close().await.unwrap();
}

/// Stores the excessive payment in an outage, in a process whose wall clock has `offset`.
fn store_with_clock_offset(network: &mut Network, offset: &str) {
    network.cluster.stop_all();
    let status = std::process::Command::new("faketime")
        .args(["-m", "--exclude-monotonic", "-f", offset])
        .arg(std::env::current_exe().unwrap())
        .args(["outbox::rejections::store_excessive_payment", "--ignored"])
        .env(QUEUE_VARIABLE, network.get_path(STATE_DIRECTORY))
        .current_dir(&network.directory)
        .status();
    assert!(status.unwrap().success());
    network.start_validators();
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn a_clock_step_neither_pays_a_rejected_payment_nor_reports_an_old_rejection() {
    for is_rejected_first in [true, false] {
        let mut network = start_network(1, ProtocolVersion::V3);
        if is_rejected_first {
            reject_payment(&network, "other", build_excessive_payment()).await;
            store_with_clock_offset(&mut network, "-1h");
        } else {
            store_with_clock_offset(&mut network, "+1h");
            reject_payment(&network, "other", build_excessive_payment()).await;
        }
        fund_payer(&network);
        let outbox = open_outbox(&network, STATE_DIRECTORY).await;
        let (payment, result) = outbox.take_resumed_payments().remove(0);
        let message = result.await.unwrap_err().to_string();
        assert!(message.contains("before or after"), "{message}");
        assert_paid_once(&network, 0).await;
        assert_eq!(send_for_outcome(&outbox, payment).await, Outcome::Settled);
    }
}

#[tokio::test]
async fn a_restored_payment_keeps_a_rejection_below_the_height_of_a_reversed_record() {
    for version in VERSIONS {
        let mut network = start_network(1, version);
        copy_directory(&mut network, DATA_DIRECTORY, "backup");
        wait_until(|| network.run_command("balance 0 --min-height 60").exit_code == 0);
        network.get_json(&format_transfer(1));
        copy_directory(&mut network, "backup", DATA_DIRECTORY);
        let backup = back_up_rejected_payment(&mut network).await;
        fund_payer(&network);
        Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
        assert_eq!(
            resume_payments(&network).await,
            [Outcome::InsufficientFunds]
        );
    }
}

#[tokio::test]
async fn a_corrected_payment_does_not_conflict_with_a_restored_one_that_was_rejected() {
    let mut network = start_network(1, ProtocolVersion::V3);
    let backup = back_up_rejected_payment(&mut network).await;
    Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    assert_eq!(
        send_for_outcome(&outbox, build_payment(0)).await,
        Outcome::Settled
    );
    assert_paid_once(&network, 1).await;
}

#[tokio::test]
async fn a_payment_conflicts_with_a_resumed_one_that_settles() {
    let mut network = start_network(1, ProtocolVersion::V3);
    store_in_outage(&mut network, &[build_payment(0)]).await;
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    let result = outbox.send_payment(build_excessive_payment()).await;
    assert!(
        matches!(result, Err(OutboxError::Conflict { existing, .. }) if existing == build_payment(0)),
        "{result:?}"
    );
    assert_paid_once(&network, 1).await;
}

async fn assert_unordered_rejection(network: &Network) {
    let outbox = open_outbox(network, STATE_DIRECTORY).await;
    let result = outbox.take_resumed_payments().remove(0).1.await;
    assert!(
        matches!(result, Err(OutboxError::UnorderedRejection { .. })),
        "{result:?}"
    );
    assert_paid_once(network, 0).await;
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn a_step_of_block_time_does_not_pay_a_rejected_payment() {
    let mut network = start_network(1, ProtocolVersion::V3);
    store_in_outage(&mut network, &[build_excessive_payment()]).await;
    reject_payment(&network, "other", build_excessive_payment()).await;
    fund_payer(&network);
    restart_with_clock_offset(&mut network, "+1h");
    assert_unordered_rejection(&network).await;
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn constant_block_time_does_not_make_an_old_rejection_the_result() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    reject_payment(&network, "other", build_excessive_payment()).await;
    fund_payer(&network);
    store_in_outage(&mut network, &[build_excessive_payment()]).await;
    assert_unordered_rejection(&network).await;
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn does_not_pay_a_resumed_payment_whose_rejection_has_the_time_of_a_reversed_block() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    // The rejection on the new chain must be below this height.
    add_blocks(&network, 30).await;
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.find_payments(&[]).await.unwrap();
    network.cluster.stop_all();
    let payments = [build_excessive_payment()];
    outbox.enqueue_payments(&payments).await.unwrap();
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    reject_payment(&network, "other", payments[0]).await;
    fund_payer(&network);
    add_blocks(&network, 35).await;
    assert_unordered_rejection(&network).await;
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn a_payment_is_sent_after_a_rejection_in_its_record_while_block_time_is_constant() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    reject_payment(&network, STATE_DIRECTORY, build_excessive_payment()).await;
    fund_payer(&network);
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.find_payments(&[]).await.unwrap();
    outbox.close().await.unwrap();
    store_in_outage(&mut network, &[build_excessive_payment()]).await;
    assert_eq!(resume_payments(&network).await, [Outcome::Settled]);
}

/// The batch of the first outbox could still execute, so "not sent" would be wrong.
#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn a_resumed_payment_is_not_judged_by_a_rejection_in_spite_of_which_it_was_sent() {
    let mut network = Network::generate(1, |_| {});
    start_with_constant_block_time(&mut network);
    reject_payment(&network, "other", build_excessive_payment()).await;
    fund_payer(&network);
    network.cluster.pause_validator(0);
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    outbox.set_signer(derive_key(Scheme::falcon512(), "unknown"));
    let payments = [build_excessive_payment()];
    let mut futures = outbox.enqueue_payments(&payments).await.unwrap();
    network.cluster.resume_validator(0);
    let result = futures.remove(0).await;
    assert!(matches!(result, Err(OutboxError::Pending(_))), "{result:?}");
    outbox.close().await.unwrap();
    assert_eq!(resume_payments(&network).await, [Outcome::Settled]);
}

#[tokio::test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
async fn a_leader_whose_clock_was_behind_does_not_make_the_outbox_pay_a_rejected_payment() {
    let mut network = Network::generate(1, |_| {});
    restart_with_clock_offset(&mut network, "-4");
    store_in_outage(&mut network, &[build_excessive_payment()]).await;
    // A batch ID follows the signer's clock only within `max_clock_skew_ms` of the latest block.
    add_blocks(&network, 1).await;
    reject_payment(&network, "other", build_excessive_payment()).await;
    fund_payer(&network);
    restart_with_clock_offset(&mut network, "+0");
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    let result = outbox.take_resumed_payments().remove(0).1.await;
    assert_not_paid(&network, &result).await;
}

/// The speed of the run determines whether the clocks prove that the rejection followed the call.
async fn assert_not_paid(network: &Network, result: &PaymentResult) {
    assert!(
        matches!(
            result.as_ref().map(|found| found.receipt.outcome),
            Ok(Outcome::InsufficientFunds) | Err(OutboxError::UnorderedRejection { .. })
        ),
        "{result:?}"
    );
    assert_paid_once(network, 0).await;
}

/// Writes `delayed.toml`, whose endpoint holds every request while the returned state is `Holding`.
async fn start_delaying_proxy(network: &Network) -> watch::Sender<ProxyState> {
    let genesis = load_participant(network, 0).client().genesis().clone();
    let validator_url = genesis.validator_set().members()[0].api_url.clone();
    let state = watch::Sender::new(ProxyState::Idle);
    let proxy_state = state.clone();
    let url = start_proxy(move |request| {
        let (validator_url, state) = (validator_url.clone(), proxy_state.clone());
        async move {
            state.send_modify(|state| *state = ProxyState::Holding.max(*state));
            wait_for_state(&state, ProxyState::Forwarding).await;
            forward_request(validator_url, request, false).await
        }
    })
    .await;
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    let config = format!("{config}url = '{url}'\n");
    fs::write(network.get_path("delayed.toml"), config).unwrap();
    state
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProxyState {
    Idle,
    Holding,
    Forwarding,
}

async fn wait_for_state(state: &watch::Sender<ProxyState>, expected: ProxyState) {
    let mut receiver = state.subscribe();
    let change = receiver.wait_for(|&state| state == expected);
    tokio::time::timeout(TIMEOUT, change)
        .await
        .unwrap()
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_does_not_report_the_rejection_of_another_host_as_already_paid() {
    let network = start_network(1, ProtocolVersion::V3);
    let state = start_delaying_proxy(&network).await;
    let (directory, payment) = (network.get_path(""), build_excessive_payment());
    let arguments = format!(
        "transfer --from 0 --to 700 --amount {} --reference {} --config delayed.toml --timeout-s 120 --json",
        payment.amount, payment.reference
    );
    let command = tokio::task::spawn_blocking(move || run_command(&directory, &arguments));
    wait_for_state(&state, ProxyState::Holding).await;
    // Only a call that is over 5 s old takes the rejection of another host for its result.
    tokio::time::sleep(std::time::Duration::from_millis(5100)).await;
    reject_payment(&network, "other", payment).await;
    fund_payer(&network);
    state.send_replace(ProxyState::Forwarding);
    let report = command.await.unwrap().parse_json(3);
    assert_eq!(report["already_paid"], false);
}

/// The first outbox signs in spite of the later rejection, because its caller still waits.
#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_payment_does_not_get_a_later_rejection_in_spite_of_which_it_was_signed() {
    let network = start_network(1, ProtocolVersion::V3);
    let state = start_delaying_proxy(&network).await;
    let participant = Participant::from_config_file(network.get_path("delayed.toml")).unwrap();
    let options = build_options(network.get_path(STATE_DIRECTORY));
    let outbox = Outbox::open(participant, options).await.unwrap();
    let (state_directory, (backup_sender, mut backups)) = (
        network.get_path(STATE_DIRECTORY),
        tokio::sync::mpsc::unbounded_channel(),
    );
    // A kill at the submission of the batch would leave the files of this backup.
    outbox.set_batch_recorder(move |_| {
        let _ = backup_sender.send(create_backup(&state_directory));
        Err(OutboxError::Closed)
    });
    let payments = [build_excessive_payment()];
    let mut futures = outbox.enqueue_payments(&payments).await.unwrap();
    reject_payment(&network, "other", payments[0]).await;
    fund_payer(&network);
    state.send_replace(ProxyState::Forwarding);
    let result = futures.remove(0).await;
    outbox.close().await.unwrap();
    // In a run that is slower than 5 s, the first outbox signs nothing.
    let Ok(backup) = backups.try_recv() else {
        return assert_not_paid(&network, &result).await;
    };
    Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
    assert_eq!(resume_payments(&network).await, [Outcome::Settled]);
}
