//! Linked groups of two hosts during the upgrade to protocol version 5, and while validators are killed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use saltmarsh_client::outbox::{OutboxError, PaymentRequest};
use saltmarsh_client::{Height, Outcome, TransferOptions};

use super::*;
use crate::support::{INITIAL_BALANCE, TIMEOUT};

const GROUP_SIZE: u32 = 3;

/// Every other group ends with a payment that fails: it is late, or its amount is too large.
fn build_group(index: u32) -> [Payment; GROUP_SIZE as usize] {
    let mut group = [0, 1, 2].map(|offset| build_payment(index * GROUP_SIZE + offset));
    group.iter_mut().for_each(|payment| payment.payer.0 %= 4);
    match index % 4 {
        1 => group[2].options.deadline_ms = Some(1),
        3 => group[2].amount = INITIAL_BALANCE + 1,
        _ => {}
    }
    group
}

#[derive(Default)]
struct Load {
    should_stop: AtomicBool,
    final_group_count: AtomicU32,
}

/// Sends each group with a plain payment, which shares its batch. Retries each rejected group once.
async fn pay_groups(outbox: Outbox, load: Arc<Load>) -> Vec<PaymentReceipt> {
    let mut receipts = Vec::new();
    for index in (0..).take_while(|_| !load.should_stop.load(Ordering::SeqCst)) {
        let (group, plain) = (build_group(index), build_payment(1_000_000 + 250 * index));
        let (result, paid) = tokio::join!(
            outbox.send_linked_payments(group),
            outbox.send_payment(plain)
        );
        receipts.push(paid.unwrap());
        let results = match result {
            Err(OutboxError::OptionsUnsupported) => continue,
            result => result.unwrap(),
        };
        assert!((results.iter()).all(|found| found.is_settled() == (index % 2 == 0)));
        let retries = (group.iter().zip(&results)).map(|(&payment, found)| PaymentRequest {
            rejected_batch_id: Some(found.batch_id()),
            ..payment.into()
        });
        receipts.extend(outbox.send_linked_payments(retries).await.unwrap());
        receipts.extend(results);
        load.final_group_count.fetch_add(1, Ordering::SeqCst);
    }
    receipts
}

/// Returns the last height of version 4.
pub fn upgrade_to_version_5(network: &Network) -> Height {
    let run_command = |arguments: &str| {
        let output = network.run_command(arguments);
        output.assert_result(0, "");
        output
    };
    run_command("export validators");
    run_command("governance propose --protocol-version 5");
    for index in 0..3 {
        let key = format!("--administration-key administration/{index}.key");
        run_command(&format!("governance approve proposal.json {key}"));
    }
    let files = "proposal.json approval-0.json approval-1.json approval-2.json";
    let report = run_command(&format!("governance submit {files} --json")).parse_json(0);
    Height(report["height"].as_u64().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_settle_entirely_and_once_across_the_upgrade_and_kills() {
    let mut network = Network::generate(4, |spec| spec.protocol_version = ProtocolVersion::V4);
    network.start_validators();
    let (load, mut tasks) = (Arc::new(Load::default()), Vec::new());
    for host_name in ["a", "b"] {
        let outbox = open_outbox(&network, host_name).await;
        tasks.push(tokio::spawn(pay_groups(outbox, load.clone())));
    }
    wait_until(|| network.get_balance(700) > INITIAL_BALANCE);
    let upgrade_height = upgrade_to_version_5(&network);
    for indexes in [&[0][..], &[1, 2], &[0, 1, 2, 3], &[]] {
        let get_count = || load.final_group_count.load(Ordering::SeqCst);
        let min_count = get_count() + 12;
        wait_until(|| get_count() >= min_count || tasks.iter().any(|task| task.is_finished()));
        network.cluster.kill_validators(indexes);
        for &index in indexes {
            network.cluster.start_validator(index).unwrap();
        }
        network.cluster.wait_until_ready(TIMEOUT).unwrap();
    }
    load.should_stop.store(true, Ordering::SeqCst);
    let mut receipts = Vec::new();
    for task in tasks {
        receipts.extend(task.await.unwrap());
    }

    let participant = load_participant(&network, 0);
    let entries = read_feed(&participant).await;
    let mut balances = BTreeMap::from([0, 1, 2, 3, 700].map(|id| (AccountId(id), INITIAL_BALANCE)));
    let mut settled = BTreeMap::new();
    for group in entries.split_inclusive(|entry| !entry.is_linked) {
        for entry in group {
            let has_options = *entry.to_transfer().options != TransferOptions::NONE;
            assert!(!has_options || entry.cursor.height > upgrade_height);
            assert_eq!(entry.outcome.is_settled(), group[0].outcome.is_settled());
            if entry.outcome.is_settled() {
                assert_eq!(settled.insert(entry.reference, entry.cursor), None);
                *balances.get_mut(&entry.payer).unwrap() -= entry.amount;
                *balances.get_mut(&entry.payee).unwrap() += entry.amount;
            }
        }
    }
    for found in &receipts {
        let expected = found.is_settled().then_some(&found.receipt.cursor);
        assert_eq!(settled.get(&Some(found.payment.reference)), expected);
    }
    for outcome in [Outcome::DeadlinePassed, Outcome::InsufficientFunds] {
        assert!(entries.iter().any(|entry| entry.outcome == outcome));
    }
    for (account, expected) in balances {
        let actual = participant.client().get_account(account).await.unwrap();
        assert_eq!(actual.balance, expected, "account {account}");
    }
}
