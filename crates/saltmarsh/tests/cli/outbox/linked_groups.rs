//! Linked groups, and the options that identify a payment.

use futures_util::future::join_all;
use saltmarsh_client::outbox::{OutboxError, PaymentRequest};
use saltmarsh_client::types::Digest;
use saltmarsh_client::{Outcome, TransferOptions};

use super::*;
use crate::version_5::start_version_5_network;

#[tokio::test(flavor = "multi_thread")]
async fn group_is_never_sent_in_part() {
    let network = start_version_5_network(1, 60_000);
    let outbox = open_outbox(&network, "host").await;
    let [paid, first, second] = [0, 1, 2].map(build_payment);
    assert!(outbox.send_payment(paid).await.unwrap().is_settled());
    for group in [[paid, first], [first, paid]] {
        let error = outbox.send_linked_payments(group).await.unwrap_err();
        assert!(
            matches!(&error, OutboxError::GroupConflict { existing } if existing.payment == paid),
            "{error}"
        );
    }
    let error = outbox
        .send_linked_payments([first, first])
        .await
        .unwrap_err();
    assert!(matches!(error, OutboxError::InvalidGroup(_)));

    let excessive = Payment {
        amount: u64::MAX,
        ..second
    };
    let rejected = outbox
        .send_linked_payments([first, excessive])
        .await
        .unwrap();
    let outcomes = Vec::from_iter(rejected.iter().map(|found| found.receipt.outcome));
    assert_eq!(
        outcomes,
        [Outcome::LinkedFailed, Outcome::InsufficientFunds]
    );
    let retry = outbox.retry_payment(rejected[0].payment, rejected[0].batch_id());
    assert!(matches!(retry.await, Err(OutboxError::InvalidGroup(_))));
    // Only the first request is a retry.
    let retry = PaymentRequest {
        rejected_batch_id: Some(rejected[0].batch_id()),
        ..first.into()
    };
    let error = outbox
        .send_linked_payments([retry, excessive.into()])
        .await
        .unwrap_err();
    assert!(matches!(error, OutboxError::GroupConflict { .. }));
    assert_paid_once(&network, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn group_is_not_sent_after_another_host_has_paid_one_of_its_references() {
    let network = start_version_5_network(1, 60_000);
    let (host_a, host_b) = tokio::join!(open_outbox(&network, "a"), open_outbox(&network, "b"));
    for number in [0, 2, 4] {
        let [invoice, fee] = [number, number + 1].map(build_payment);
        assert!(host_a.send_payment(invoice).await.unwrap().is_settled());
        let result = host_b.send_linked_payments([invoice, fee]).await;
        assert!(matches!(result, Err(OutboxError::GroupConflict { .. })));
        assert!(host_b.send_payment(fee).await.unwrap().is_settled());
    }
    assert_paid_once(&network, 6).await;
}

/// Neighbouring groups share a reference, and three hosts send each group twice at once.
#[tokio::test(flavor = "multi_thread")]
async fn overlapping_groups_of_several_hosts_settle_entirely_and_pay_each_reference_once() {
    let network = start_version_5_network(4, 60_000);
    let outboxes = join_all(["a", "b", "c"].map(|name| open_outbox(&network, name))).await;
    let calls = (0..360).map(|index: u32| {
        // Each host has another order.
        let first_number = (index / 3 * [1, 7, 59][index as usize % 3]) % 60 * 2;
        let group = [0, 1, 2].map(|offset| build_payment(first_number + offset));
        outboxes[index as usize % 3].send_linked_payments(group)
    });
    let results = join_all(calls).await;
    let entries = read_feed(&load_participant(&network, 0)).await;
    let mut settled = BTreeMap::new();
    for group in entries.split_inclusive(|entry| !entry.is_linked) {
        assert_eq!(group.len(), 3);
        for entry in group {
            assert_eq!(entry.outcome.is_settled(), group[0].outcome.is_settled());
            if entry.outcome.is_settled() {
                assert_eq!(settled.insert(entry.reference.unwrap(), entry.cursor), None);
            }
        }
    }
    assert!(!settled.is_empty());
    for result in results {
        match result {
            Ok(receipts) if receipts[0].is_settled() => {
                for found in receipts {
                    assert_eq!(settled[&found.payment.reference], found.receipt.cursor);
                }
            }
            Ok(receipts) => assert!(!receipts.iter().any(PaymentReceipt::is_settled)),
            Err(error) => assert!(
                matches!(error, OutboxError::GroupConflict { .. }),
                "{error}"
            ),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_message_or_original_reference_conflicts_after_a_restart_and_on_another_host() {
    let network = start_version_5_network(1, 60_000);
    let options = TransferOptions {
        is_hold: false,
        deadline_ms: Some(u64::MAX),
        message_digest: Some(Digest([1; 32])),
        original_reference: Some(parse_reference("ORIGINAL")),
        is_linked: false,
    };
    let payment = build_payment(0).with_options(options);
    for (host_name, is_repeated) in [("a", false), ("a", true), ("b", true)] {
        let outbox = open_outbox(&network, host_name).await;
        let paid = outbox.send_payment(payment).await.unwrap();
        assert_eq!((paid.payment, paid.is_repeated), (payment, is_repeated));
        for other in [
            TransferOptions {
                message_digest: Some(Digest([2; 32])),
                ..options
            },
            TransferOptions {
                original_reference: None,
                ..options
            },
        ] {
            let result = outbox.send_payment(payment.with_options(other)).await;
            assert!(
                matches!(result, Err(OutboxError::Conflict { existing, .. }) if *existing == payment)
            );
        }
        let without_deadline = payment.with_options(TransferOptions {
            deadline_ms: None,
            ..options
        });
        assert_eq!(
            outbox.send_payment(without_deadline).await.unwrap().receipt,
            paid.receipt
        );
        outbox.close().await.unwrap();
    }
}
