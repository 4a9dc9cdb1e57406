//! Holds through the outbox and the SDK. Participant 0 pays, and participant 2 owns the payee.

use std::time::Duration;

use futures_util::future::join_all;
use saltmarsh_client::outbox::{ContentQuery, OutboxError};
use saltmarsh_client::{AccountStatus, ClientError, HoldOutcome, Outcome, Resolution, SubmitError};

use super::*;
use crate::support::{EXPIRING_HOLD_TIMEOUT, INITIAL_BALANCE, TIMEOUT};

/// It does not pass during a test.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(55);

pub fn load_payee(network: &Network) -> Participant {
    load_participant(network, 2)
}

pub async fn build_hold(network: &Network, number: u32, timeout: Duration) -> Payment {
    let payer = load_participant(network, 0);
    build_payment(number).with_hold(payer.client().compute_deadline_ms(timeout).await.unwrap())
}

/// Returns the open hold of payment `number`, once the payee has one.
pub async fn receive_hold(payee: &Participant, number: u32) -> FeedEntry {
    let reference = Some(build_payment(number).reference);
    let poll = async {
        loop {
            let (holds, _) = payee.list_incoming_holds().await.unwrap();
            if let Some(hold) = holds.into_iter().find(|hold| hold.reference == reference) {
                return hold;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap()
}

/// Returns the outcomes of all transfers and resolutions with the reference of payment `number`.
pub async fn list_outcomes(network: &Network, number: u32) -> Vec<Outcome> {
    let reference = Some(build_payment(number).reference);
    let entries = read_feed(&load_participant(network, 0)).await.into_iter();
    let entries =
        entries.filter(|entry| entry.reference == reference && !entry.outcome.is_guard_rejection());
    entries.map(|entry| entry.outcome).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_ends_with_its_acceptance_rejection_or_expiry() {
    let network = Network::start(4);
    let (outbox, payee) = (open_outbox(&network, "host").await, load_payee(&network));
    let mut holds = Vec::new();
    for (number, timeout) in [
        (0, LONG_TIMEOUT),
        (1, LONG_TIMEOUT),
        (2, EXPIRING_HOLD_TIMEOUT),
    ] {
        holds.push(build_hold(&network, number, timeout).await);
    }
    let reason = "AC04".parse().unwrap();
    let resolve = async {
        let entries = [receive_hold(&payee, 0).await, receive_hold(&payee, 1).await];
        let accepted = payee.accept_hold(&entries[0]).await.unwrap();
        let rejected = payee.reject_hold(&entries[1], reason).await.unwrap();
        // A resolution of a closed hold returns how that has ended.
        assert_eq!(payee.reject_hold(&entries[0], reason).await, Ok(accepted));
        assert_eq!(payee.accept_hold(&entries[1]).await, Ok(rejected));
        [Some(accepted), Some(rejected)]
    };
    let sends = outbox.send_payments(holds.clone()).map(Result::unwrap);
    let (results, expected) = tokio::join!(sends.collect::<Vec<_>>(), resolve);
    assert_eq!([results[0].hold_outcome, results[1].hold_outcome], expected);
    assert_eq!(expected[1].unwrap().get_rejection_reason(), Some(reason));
    let outcomes = [
        Outcome::Settled,
        Outcome::HoldRejected,
        Outcome::DeadlinePassed,
    ];
    assert!(
        results
            .iter()
            .map(|found| found.receipt.outcome)
            .eq(outcomes)
    );
    assert!(results.iter().all(|found| !found.is_repeated));
    let expiry = payee
        .wait_for_hold(payee.client().get_hold_cursor(results[2].receipt.cursor))
        .await;
    assert!(
        matches!(expiry, Ok(HoldOutcome::Expired { .. })),
        "{expiry:?}"
    );
    outbox.close().await.unwrap();

    // The second host has no record, and repeats the payments without holds.
    for host_name in ["host", "other"] {
        let outbox = open_outbox(&network, host_name).await;
        let status = outbox.update_record().await.unwrap();
        let queries = Vec::from_iter(holds.iter().map(|hold| ContentQuery {
            content: hold.content(),
            is_derived_only: false,
        }));
        let matches = outbox.find_equal_payments(&status, queries, 0, |_| true);
        assert!(
            matches
                .await
                .unwrap()
                .values()
                .map(|found| found.receipt)
                .eq([results[0].receipt])
        );
        let (settled, _) = outbox.list_settled_payments(|_| true).await.unwrap();
        assert!(
            settled
                .iter()
                .map(|found| found.receipt)
                .eq([results[0].receipt])
        );
        let repeated = pay_numbers(&outbox, 0..3).await;
        assert!(
            repeated
                .iter()
                .map(|found| found.receipt)
                .eq(results.iter().map(|found| found.receipt))
        );
        outbox.close().await.unwrap();
    }
    let outbox = open_outbox(&network, "host").await;
    for (number, found) in (0..).zip(&results) {
        let paid = outbox
            .retry_payment(build_payment(number), found.batch_id())
            .await
            .unwrap();
        assert_eq!((paid.is_settled(), paid.is_repeated), (true, number == 0));
    }
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 1 + 2 + 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_hold_fails_alone() {
    let network = Network::start(1);
    let outbox = open_outbox(&network, "host").await;
    let mut without_deadline = build_payment(1);
    without_deadline.options.is_hold = true;
    let too_long = build_hold(&network, 2, Duration::from_secs(3600)).await;
    let mut too_large = build_hold(&network, 3, LONG_TIMEOUT).await;
    too_large.amount = INITIAL_BALANCE + 1;
    let payments = [build_payment(0), without_deadline, too_long, too_large];
    let results: Vec<_> = outbox.send_payments(payments).collect().await;
    assert!(results[0].as_ref().unwrap().is_settled());
    for result in &results[1..3] {
        assert!(
            matches!(result, Err(OutboxError::InvalidHold(_))),
            "{result:?}"
        );
    }
    let rejected = results[3].as_ref().unwrap();
    assert_eq!(
        (rejected.receipt.outcome, rejected.hold_outcome),
        (Outcome::InsufficientFunds, None)
    );
    let result = outbox
        .send_linked_payments([build_payment(4), too_large])
        .await;
    assert!(matches!(result, Err(OutboxError::InvalidGroup(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_closing_resolution_in_the_own_feed_ends_a_hold() {
    let network = Network::start(1);
    let [payer, third_party, payee] = [0, 1, 2].map(|id| load_participant(&network, id));
    let held = payer
        .send_hold(build_payment(0).into(), LONG_TIMEOUT)
        .await
        .unwrap();
    let (cursor, hold) = (held.cursor, receive_hold(&payee, 0).await);
    assert_eq!(
        payee.get_hold(payee.client().get_hold_cursor(cursor)).await,
        Ok(hold)
    );
    assert_eq!(payer.list_incoming_holds().await.unwrap().0, []);
    // Another feed lacks every resolution, which must not look like an expiry.
    assert_eq!(
        third_party
            .wait_for_hold(third_party.client().get_hold_cursor(cursor))
            .await,
        Err(ClientError::NoHold(cursor))
    );
    assert_eq!(
        payee
            .get_hold(payee.client().get_hold_cursor(cursor.next()))
            .await,
        Err(ClientError::NoHold(cursor.next()))
    );
    let resolve = async {
        let _ = payee
            .set_account_status(hold.payee, AccountStatus::Closed)
            .await
            .unwrap();
        for (signer, expected) in [
            (&payer, Outcome::NotAuthorized),
            (&payee, Outcome::PayeeClosed),
        ] {
            let result = signer.accept_hold(&hold).await;
            assert!(
                matches!(result, Err(SubmitError::OperationRejected { outcome, .. }) if outcome == expected),
                "{result:?}"
            );
        }
        let _ = payee
            .set_account_status(hold.payee, AccountStatus::Open)
            .await
            .unwrap();
        payee.accept_hold(&hold).await.unwrap()
    };
    let (sent, received, accepted) = tokio::join!(
        payer.wait_for_hold(payer.client().get_hold_cursor(cursor)),
        payee.wait_for_hold(payee.client().get_hold_cursor(cursor)),
        resolve
    );
    assert_eq!([sent, received], [Ok(accepted), Ok(accepted)]);
    assert_eq!(payee.list_incoming_holds().await.unwrap().0, []);
    let reference = hold.reference.unwrap();
    for (signer, entry_count) in [(&payer, 2), (&payee, 0)] {
        let found = signer
            .client()
            .find_payment(signer.id(), reference)
            .await
            .unwrap();
        assert_eq!(
            (found.entries.len(), found.has_settled_entry()),
            (entry_count, entry_count > 0)
        );
    }
}

/// Rejects one hold of every third reference, ignores the first of another third, and accepts all others.
async fn resolve_incoming_holds(payee: Participant) {
    let mut feed = payee.client().open_feed(FeedOptions {
        participant: Some(payee.id()),
        include_holds: true,
        ..FeedOptions::default()
    });
    let mut references = std::collections::HashSet::new();
    loop {
        let entries = feed.next_page(true).await.unwrap_or_default().into_iter();
        let resolutions = entries
            .filter(|entry| entry.outcome == Outcome::Held)
            .filter_map(|hold| {
                let reason = match (references.insert(hold.reference), hold.amount) {
                    (true, 1) => return None,
                    (true, 2) => "AC04".parse().ok(),
                    _ => None,
                };
                Some(Resolution::new(hold.cursor, hold.to_transfer(), reason))
            });
        let resolutions = Vec::from_iter(resolutions);
        let results = payee.resolve_holds(&resolutions).await;
        for (resolution, result) in resolutions.iter().zip(results) {
            let is_rejection = resolution.decision.rejection_reason.is_some();
            if is_rejection && !matches!(result, Ok(HoldOutcome::Rejected(..))) {
                references.remove(&resolution.transfer.reference);
            }
        }
    }
}

/// Retries each payment until it has settled, and returns the receipts of the holds.
async fn pay_with_holds(
    participant: Participant,
    outbox: Outbox,
    payment_count: u32,
) -> Vec<PaymentReceipt> {
    let pay = async |number| {
        let (mut rejected_batch_id, mut timeout) = (None, Duration::from_secs(6));
        loop {
            let deadline_ms = participant.client().compute_deadline_ms(timeout).await;
            // On a slow machine, the deadline can pass before the acceptance.
            timeout = LONG_TIMEOUT.min(2 * timeout);
            let payment = build_payment(number).with_hold(deadline_ms.unwrap());
            let request = saltmarsh_client::outbox::PaymentRequest {
                rejected_batch_id,
                ..payment.into()
            };
            match outbox.send_payment(request).await.unwrap() {
                found if found.is_settled() => {
                    return PaymentReceipt {
                        is_repeated: true,
                        ..found
                    };
                }
                found => rejected_batch_id = Some(found.batch_id()),
            }
        }
    };
    join_all((0..payment_count).map(pay)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_hosts_settle_each_reference_once_while_validators_are_killed() {
    const PAYMENT_COUNT: u32 = 1500;
    let mut network = Network::start(4);
    let resolver = tokio::spawn(resolve_incoming_holds(load_payee(&network)));
    let mut hosts = Vec::new();
    for host_name in ["a", "b"] {
        let (participant, outbox) = (
            load_participant_for_outage(&network, 0),
            open_outbox_for_outage(&network, host_name).await,
        );
        hosts.push(tokio::spawn(pay_with_holds(
            participant,
            outbox,
            PAYMENT_COUNT,
        )));
    }
    wait_until(|| network.get_balance(700) > INITIAL_BALANCE);
    Damage::Delete.damage_directory(&network.get_path("a"), &Vec::new());
    network.cluster.kill_validators(&[0, 1, 2, 3]);
    network.start_validators();
    let results = tokio::time::timeout(TIMEOUT, join_all(hosts))
        .await
        .unwrap();
    resolver.abort();
    let results = Vec::from_iter(results.into_iter().map(Result::unwrap));
    assert!(results[0] == results[1]);
    let entries = read_feed(&load_participant(&network, 0)).await;
    let settled = entries.iter().filter(|entry| entry.outcome.is_settled());
    let mut actual = Vec::from_iter(settled.map(|entry| (entry.reference, entry.hold_cursor)));
    let mut expected = Vec::from_iter(
        results[0]
            .iter()
            .map(|found| (Some(found.payment.reference), Some(found.receipt.cursor))),
    );
    actual.sort();
    expected.sort();
    assert!(actual == expected);
    assert!(
        entries
            .iter()
            .any(|entry| entry.outcome == Outcome::HoldRejected)
    );
    assert_eq!(
        network.get_balance(700),
        INITIAL_BALANCE + 2 * u64::from(PAYMENT_COUNT)
    );
}
