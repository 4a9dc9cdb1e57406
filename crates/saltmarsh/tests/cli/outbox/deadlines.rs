//! Payments with a deadline.

use std::time::Duration;

use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Outcome, TransferOptions};
use tokio::time::sleep;

use super::*;
use crate::version_5::start_version_5_network;

fn add_deadline(payment: Payment, deadline_ms: u64) -> Payment {
    payment.with_options(TransferOptions {
        deadline_ms: Some(deadline_ms),
        ..payment.options
    })
}

/// The stall outlasts the batch, so the outbox signs the payment again.
async fn check_deadline_during_stall(
    batch_ttl_ms: u64,
    stall: Duration,
    timeout: Duration,
    load_payer: fn(&Network, u32) -> Participant,
) {
    let mut network = start_version_5_network(4, batch_ttl_ms);
    let (outbox, bank) = (
        proven_feed::open_for(&network, load_payer(&network, 0), "host").await,
        load_payer(&network, 0),
    );
    assert!(
        outbox
            .send_payment(build_payment(0))
            .await
            .unwrap()
            .is_settled()
    );
    // A slow leader can still propose the payment before its deadline. That block becomes final after the stall.
    let (mut number, mut send_delay) = (1, Duration::from_secs(1));
    let rejected = loop {
        (0..2).for_each(|index| network.cluster.pause_validator(index));
        let send_payment = async {
            sleep(send_delay).await;
            let deadline_ms = bank.client().compute_deadline_ms(timeout).await.unwrap();
            let payment = add_deadline(build_payment(number), deadline_ms);
            (deadline_ms, outbox.send_payment(payment).await.unwrap())
        };
        let end_stall = async {
            sleep(stall).await;
            (0..2).for_each(|index| network.cluster.resume_validator(index));
        };
        let ((deadline_ms, found), ()) = tokio::join!(send_payment, end_stall);
        let is_in_time = found.receipt.timestamp_ms <= deadline_ms;
        assert_eq!(found.is_settled(), is_in_time, "{found:?}");
        (number, send_delay) = (number + 1, 2 * send_delay);
        if !is_in_time || send_delay >= stall {
            break found;
        }
    };
    assert_eq!(
        rejected.receipt.outcome,
        Outcome::DeadlinePassed,
        "{rejected:?}"
    );
    // Another participant cannot obtain that rejection for the same transfer.
    let copy = load_participant(&network, 1)
        .send_transfer(rejected.payment.into())
        .await;
    assert_eq!(copy.unwrap().outcome, Outcome::PayerNotOwned);

    let payment = add_deadline(rejected.payment, u64::MAX);
    assert_eq!(
        outbox.send_payment(payment).await.unwrap().receipt,
        rejected.receipt
    );
    assert!(
        outbox
            .retry_payment(payment, rejected.batch_id())
            .await
            .unwrap()
            .is_settled()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn payment_sent_during_a_stall_misses_its_deadline() {
    let (stall, timeout) = (Duration::from_millis(7500), Duration::from_secs(1));
    check_deadline_during_stall(6000, stall, timeout, load_participant_for_outage).await;
}

/// The stall exceeds the default `read_timeout`, which must not end the payment.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes 80 s"]
async fn payment_sent_during_a_stall_of_75_s_misses_its_deadline() {
    let (stall, timeout) = (Duration::from_secs(75), Duration::from_secs(10));
    check_deadline_during_stall(60_000, stall, timeout, load_participant).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn payment_with_options_does_not_fail_the_others_of_its_batch_in_version_4() {
    let network = start_network(1, ProtocolVersion::V4);
    let outbox = open_outbox(&network, "host").await;
    let payments = [build_payment(0), add_deadline(build_payment(1), u64::MAX)];
    let results: Vec<_> = outbox.send_payments(payments).collect().await;
    assert_eq!(results[1], Err(OutboxError::OptionsUnsupported));
    assert_paid_once(&network, 1).await;
}
