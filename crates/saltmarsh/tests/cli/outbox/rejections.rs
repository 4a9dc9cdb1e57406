//! A rejection is a reference's result until a call names it in a retry.

use futures_util::future::join_all;
use saltmarsh_client::Outcome;
use saltmarsh_client::outbox::OutboxError;

use super::*;
use crate::support::{INITIAL_BALANCE, STATE_DIRECTORY};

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

/// Returns the rejection as a later call gets it.
async fn reject_payment(outbox: &Outbox) -> PaymentReceipt {
    let rejection = outbox
        .send_payment(build_excessive_payment())
        .await
        .unwrap();
    assert_eq!(rejection.receipt.outcome, Outcome::InsufficientFunds);
    PaymentReceipt {
        is_repeated: true,
        ..rejection
    }
}

async fn count_attempts(network: &Network) -> usize {
    let mut entries = read_feed(&load_participant(network, 0)).await;
    entries.retain(|entry| entry.reference.is_some() && !entry.outcome.is_guard_rejection());
    entries.len()
}

#[tokio::test]
async fn a_repeated_call_returns_the_rejection_on_any_host_and_with_any_record() {
    let network = start_network(1, ProtocolVersion::V3);
    let outboxes = [
        open_outbox(&network, "host").await,
        open_outbox(&network, "idle").await,
    ];
    outboxes[1].update_record().await.unwrap();
    let backup = create_backup(&network.get_path("host"));
    let rejection = reject_payment(&outboxes[0]).await;
    fund_payer(&network);
    for outbox in outboxes {
        assert_eq!(outbox.send_payment(rejection.payment).await, Ok(rejection));
        let conflict = OutboxError::Conflict {
            existing: Box::new(rejection.payment),
            receipt: Some(rejection.receipt),
        };
        assert_eq!(outbox.send_payment(build_payment(0)).await, Err(conflict));
        outbox.close().await.unwrap();
    }
    for damage in [Damage::Restore, Damage::Delete] {
        damage.damage_directory(&network.get_path("host"), &backup);
        let outbox = open_outbox(&network, "host").await;
        assert_eq!(outbox.send_payment(rejection.payment).await, Ok(rejection));
    }
    assert_eq!(count_attempts(&network).await, 1);
}

#[tokio::test]
async fn concurrent_and_repeated_retries_of_one_rejection_make_one_attempt() {
    let network = start_network(4, ProtocolVersion::V3);
    let outboxes =
        join_all(["first", "first", "second"].map(|name| open_outbox(&network, name))).await;
    let mut rejection = reject_payment(&outboxes[0]).await;
    for expected_outcome in [Outcome::InsufficientFunds, Outcome::Settled] {
        let retry_everywhere = || {
            let callers = outboxes.iter().chain(&outboxes);
            join_all(
                callers.map(|outbox| outbox.retry_payment(rejection.payment, rejection.batch_id())),
            )
        };
        let mut results = retry_everywhere().await;
        fund_payer(&network);
        results.extend(retry_everywhere().await);
        let results = Vec::from_iter(results.into_iter().map(Result::unwrap));
        assert_eq!(results[0].receipt.outcome, expected_outcome);
        assert_ne!(results[0].batch_id(), rejection.batch_id());
        assert!(
            results
                .iter()
                .all(|found| found.receipt == results[0].receipt)
        );
        assert_eq!(results.iter().filter(|found| !found.is_repeated).count(), 1);
        rejection = results[0];
    }
    assert_eq!(count_attempts(&network).await, 3);
}

#[tokio::test]
async fn an_open_outbox_reports_no_rejection_that_another_host_has_retried() {
    let network = start_network(1, ProtocolVersion::V3);
    let [outbox, other] = [
        open_outbox(&network, "host").await,
        open_outbox(&network, "other").await,
    ];
    let first = reject_payment(&outbox).await;
    let (payment, corrected) = (first.payment, build_payment(0));
    let second = other
        .retry_payment(payment, first.batch_id())
        .await
        .unwrap();
    assert_eq!(
        outbox.send_payment(payment).await.unwrap().receipt,
        second.receipt
    );
    let third = other
        .retry_payment(payment, second.batch_id())
        .await
        .unwrap();
    // This outbox has not read the rejection that it retries.
    let paid = outbox
        .retry_payment(corrected, third.batch_id())
        .await
        .unwrap();
    assert!(paid.is_settled() && !paid.is_repeated);
    assert_eq!(
        other.send_payment(corrected).await.unwrap().receipt,
        paid.receipt
    );
    for id in [third.batch_id(), paid.batch_id()] {
        let result = other.retry_payment(payment, id).await;
        assert!(
            matches!(result, Err(OutboxError::Conflict { .. })),
            "{result:?}"
        );
    }
    assert_paid_once(&network, 1).await;
}

#[tokio::test]
async fn the_commands_repeat_a_rejected_payment_only_with_retry_rejected() {
    let network = start_network(1, ProtocolVersion::V3);
    let amount = INITIAL_BALANCE + 1;
    let commands = [
        format!("transfer --from 0 --to 700 --amount {amount} --reference A --json"),
        format!(
            "redeem --account 1 --amount {amount} --reference A --config authority.toml --json"
        ),
    ];
    for (account, command) in commands.iter().enumerate() {
        let first = network.run_command(command).parse_json(3);
        network.get_json(&format!(
            "issue --account {account} --amount 1 --config authority.toml"
        ));
        fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
        let second = network.run_command(command).parse_json(3);
        assert_eq!(second["batch_id"], first["batch_id"]);
        assert_eq!(
            [&first["already_rejected"], &second["already_rejected"]],
            [false, true]
        );
        assert_eq!(second["already_paid"], false);
        network
            .run_command(&command.replace(&amount.to_string(), "1"))
            .assert_result(1, "--retry-rejected");
        for is_repeated in [false, true] {
            let report = network.run_command(&format!("{command} --retry-rejected"));
            assert_eq!(report.parse_json(0)["already_paid"], is_repeated);
        }
    }
    assert_eq!(count_attempts(&network).await, 4);
    network
        .run_command("transfer --from 2 --to 700 --amount 1 --retry-rejected")
        .assert_result(1, "requires --reference");
}
