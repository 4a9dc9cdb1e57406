//! Repetitions, concurrent hosts, key rotation and the protocol upgrade.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Outcome, Reference, Scheme, Transfer};
use saltmarsh_types::testing::derive_key;

use super::*;

#[tokio::test]
async fn a_repeated_reference_returns_its_first_result_or_a_conflict() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    let existing = build_payment(0);
    let changed = Payment {
        amount: 9,
        ..existing
    };
    let nil = Payment {
        reference: Reference::default(),
        ..existing
    };
    let results = outbox.send_payments([existing, existing, changed, nil]);
    let results: Vec<_> = results.collect().await;
    let first = results[0].clone().unwrap();
    let repeated = PaymentReceipt {
        is_repeated: true,
        ..first
    };
    assert!(!first.is_repeated);
    assert_eq!(
        results[1..],
        [
            Ok(repeated),
            Err(OutboxError::Conflict {
                existing: Box::new(existing),
                receipt: None
            }),
            Err(OutboxError::NilReference)
        ]
    );
    for outbox in [outbox, open_outbox(&network, "other").await] {
        let references = [existing.reference, build_payment(1).reference];
        assert_eq!(
            outbox.find_payments(&references).await,
            Ok(vec![Some(repeated), None])
        );
        assert_eq!(outbox.send_payment(existing).await, Ok(repeated));
        let receipt = Some(first.receipt);
        assert_eq!(
            outbox.send_payment(changed).await,
            Err(OutboxError::Conflict {
                existing: Box::new(existing),
                receipt
            })
        );
    }
    assert_paid_once(&network, 1).await;
}

#[tokio::test]
async fn workers_with_shared_and_separate_directories_pay_each_reference_once() {
    let network = &start_network(4, ProtocolVersion::V3);
    let workers =
        [("shared", 0), ("shared", 500), ("other", 250)].map(|(host_name, start)| async move {
            (
                start,
                pay_numbers(&open_outbox(network, host_name).await, start..5000).await,
            )
        });
    let results = join_all(workers).await;
    let entries = assert_paid_once(network, 5000).await;
    for (start, receipts) in results {
        let cursors = receipts.iter().map(|paid| paid.receipt.cursor);
        assert!(cursors.eq(entries[start as usize..].iter().map(|entry| entry.cursor)));
    }
}

#[tokio::test]
async fn two_workers_sign_expired_payments_again_and_pay_them_once() {
    let mut network = start_network(4, ProtocolVersion::V3);
    let workers = [
        open_outbox_for_outage(&network, "host").await,
        open_outbox_for_outage(&network, "host").await,
    ];
    for worker in &workers {
        pay_numbers(worker, 0..1).await;
    }
    network.cluster.kill_validators(&[0, 1, 2, 3]);
    let outage = async {
        // It exceeds `batch_ttl_ms` plus `max_clock_skew_ms`.
        tokio::time::sleep(Duration::from_secs(8)).await;
        network.cluster.start_all().unwrap();
    };
    tokio::join!(
        pay_numbers(&workers[0], 1..10),
        pay_numbers(&workers[1], 1..10),
        outage
    );
    network
        .cluster
        .wait_until_ready(crate::support::TIMEOUT)
        .unwrap();
    assert_paid_once(&network, 10).await;
}

#[tokio::test]
async fn pays_through_key_rotations() {
    let network = start_network(4, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    let [first_key, second_key] =
        ["first", "second"].map(|label| derive_key(Scheme::falcon512(), label));
    let (_, rotation) = tokio::join!(
        pay_numbers(&outbox, 0..20_000),
        outbox.rotate_key(first_key)
    );
    assert!(rotation.unwrap().outcome.is_settled());

    let authority = Participant::from_config_file(network.get_path("authority.toml")).unwrap();
    let rotation = authority
        .rotate_key(saltmarsh_client::ParticipantId(0), second_key.public_key())
        .await;
    assert!(rotation.unwrap().outcome.is_settled());
    let result = outbox.send_payment(build_payment(20_000)).await;
    assert!(matches!(result, Err(OutboxError::Submit(_))), "{result:?}");
    outbox.set_signer(second_key);
    pay_numbers(&outbox, 20_000..20_001).await;
    assert_paid_once(&network, 20_001).await;
}

#[tokio::test]
async fn sees_unguarded_payments_until_the_participant_forbids_them() {
    let network = start_network(1, ProtocolVersion::V3);
    let (participant, outbox) = (
        load_participant(&network, 0),
        open_outbox(&network, "host").await,
    );
    let send_unguarded = async |number| {
        participant
            .send_transfer(Transfer::from(build_payment(number)))
            .await
            .unwrap()
    };
    pay_numbers(&outbox, 0..1).await;
    let unguarded = send_unguarded(1).await;
    assert_eq!(pay_numbers(&outbox, 1..2).await[0].receipt, unguarded);
    network.get_json("participant require-guards");
    assert_eq!(send_unguarded(0).await.outcome, Outcome::GuardRequired);
    pay_numbers(&outbox, 2..3).await;
    network.get_json("participant require-guards --off");
    assert_eq!(send_unguarded(3).await.outcome, Outcome::Settled);
    assert_paid_once(&network, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_only_after_the_upgrade_to_guards_and_finds_the_earlier_payments() {
    let network = start_network(1, ProtocolVersion::V2);
    let hosts = [
        open_outbox(&network, "first").await,
        open_outbox(&network, "second").await,
    ];
    let unguarded = pay_without_guard(&network, 0).await;
    assert_eq!(pay_numbers(&hosts[0], 0..1).await[0].receipt, unguarded);
    let result = hosts[0].send_payment(build_payment(1)).await;
    assert_eq!(result, Err(OutboxError::ProtocolTooOld));
    network
        .run_command(&format_transfer(1))
        .assert_result(1, "requires protocol version 3");
    let _ = pay_without_guard(&network, 1).await;
    // Releases 0.3.0 and 0.4.0 give an unguarded batch an ID that is valid for one period.
    let participant = load_participant(&network, 0);
    let parameters = participant.client().genesis().parameters();
    let period_ms = parameters.max_clock_skew_ms + parameters.batch_ttl_ms + 1;
    let signed_at_ms = pay_without_guard(&network, 2).await.timestamp_ms;
    upgrade_to_guards(&network);
    let (receipts, _) = tokio::join!(pay_numbers(&hosts[0], 0..10), pay_numbers(&hosts[1], 0..10));
    assert!(receipts[3].timestamp_ms() / period_ms > signed_at_ms / period_ms);
    pay_numbers(&open_outbox(&network, "third").await, 0..11).await;
    assert_paid_once(&network, 11).await;
}

#[tokio::test]
async fn a_cancelled_or_closed_call_is_not_sent_later() {
    let mut network = Network::generate(1, |_| {});
    let closed_outbox = open_outbox(&network, "host").await;
    let (result, _) = tokio::join!(
        closed_outbox.send_payment(build_payment(1)),
        closed_outbox.close()
    );
    assert_eq!(result, Err(OutboxError::Closed));
    let outbox = open_outbox(&network, "host").await;
    assert_eq!(outbox.send_payment(build_payment(2)).now_or_never(), None);
    network.start_validators();
    pay_numbers(&outbox, 0..1).await;
    assert_paid_once(&network, 1).await;
}

#[tokio::test]
async fn a_receipt_from_the_record_raises_the_height_of_later_reads() {
    let network = start_network(1, ProtocolVersion::V3);
    network.get_json(&format_transfer(0));
    let participant = load_participant(&network, 0);
    let options = build_options(network.get_path(crate::support::STATE_DIRECTORY));
    let outbox = Outbox::open(participant.clone(), options).await.unwrap();
    let receipt = pay_numbers(&outbox, 0..1).await[0].receipt;
    assert!(participant.client().min_height() >= receipt.cursor.height);
}

#[tokio::test]
async fn refuses_the_reference_of_a_placeholder_text() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    for reference in ["", " ", "NOTPROVIDED", "NotProvided"].map(parse_reference) {
        let result = outbox
            .send_payment(Payment {
                reference,
                ..build_payment(0)
            })
            .await;
        assert_eq!(result, Err(OutboxError::NilReference));
    }
}

#[tokio::test]
#[should_panic(expected = "NULL is a reference")]
async fn refuses_the_marker_of_a_missing_value_as_a_reference() {
    let network = start_network(1, ProtocolVersion::LATEST);
    let payment = Payment {
        reference: parse_reference("NULL"),
        ..build_payment(0)
    };
    let outbox = open_outbox(&network, "host").await;
    let result = outbox.send_payment(payment).await;
    assert!(result.is_err(), "NULL is a reference");
}
