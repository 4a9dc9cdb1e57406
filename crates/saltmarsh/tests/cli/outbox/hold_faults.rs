//! Holds whose acceptance a lying server, pruning, a lost record or a reversal keeps from the payer.

use std::process::Stdio;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hyper::Request;
use hyper::body::Incoming;
use saltmarsh_client::outbox::{ContentQuery, OutboxError, PaymentRequest};
use saltmarsh_client::{ClientError, Cursor, Outcome};
use saltmarsh_types::RangePage;

use super::holds::{LONG_TIMEOUT, build_hold, list_outcomes, load_payee, receive_hold};
use super::omission::{ProxyResult, build_pruned_response};
use super::proven_feed::{
    connect_to_lying_server, connect_to_one_server, forge_pages, open_for, remove_claims,
    remove_receipts,
};
use super::reversals::{
    DATA_DIRECTORY, add_blocks, copy_directory, restart_with_clock_offset, wait_for_height,
};
use super::*;
use crate::support::{
    EXPIRING_HOLD_TIMEOUT, INITIAL_BALANCE, STATE_DIRECTORY, TIMEOUT, build_command,
};

/// Opens a hold, and leaves it without an outcome in the record of `host`.
async fn record_open_hold(network: &Network, payment: Payment) -> FeedEntry {
    let (outbox, payee) = (open_outbox(network, "host").await, load_payee(network));
    let hold = tokio::select! {
        result = outbox.send_payment(payment) => panic!("the hold has ended: {result:?}"),
        hold = receive_hold(&payee, 0) => hold,
    };
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    hold
}

fn wait_for_deadline(network: &Network, hold: &FeedEntry) {
    wait_until(|| {
        Some(
            network.get_json("status")["finalized_timestamp_ms"]
                .as_u64()
                .unwrap(),
        ) > hold.deadline_ms
    });
}

#[derive(Debug, Clone, Copy)]
enum Lie {
    /// The page leads from the hold to the latest head.
    OmitAcceptance,
    /// Each page is valid, and has a certificate beyond the deadline. None passes the hold.
    WithholdPages,
    ClaimPruning,
}

async fn hide_acceptance(
    url: String,
    mut request: Request<Incoming>,
    lie: Lie,
    hold: Cursor,
) -> ProxyResult {
    let target = request.uri().to_string();
    // The first page then has only the hold.
    *request.uri_mut() = target.replace("limit=10000", "limit=1").parse()?;
    if matches!(lie, Lie::ClaimPruning) && target.contains("/proofs/feeds/") {
        return build_pruned_response();
    }
    let edit_page = move |page: &mut RangePage| match lie {
        _ if page.cursor <= hold => {}
        Lie::OmitAcceptance => remove_receipts(page),
        _ => remove_claims(page),
    };
    forge_pages(url, request, edit_page).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_sends_nothing_while_a_server_hides_the_acceptance() {
    let network = &Network::start(4);
    let payment = build_hold(network, 0, EXPIRING_HOLD_TIMEOUT).await;
    let (hold, payee) = (
        record_open_hold(network, payment).await,
        load_payee(network),
    );
    let accepted = payee.accept_hold(&hold).await.unwrap();
    assert_eq!(accepted.to_outcome(), Outcome::Settled);
    wait_for_deadline(network, &hold);
    let lies = [Lie::OmitAcceptance, Lie::WithholdPages, Lie::ClaimPruning];
    let checks = lies.map(async |lie| {
        let hide = move |url, request| hide_acceptance(url, request, lie, hold.cursor);
        let participant = connect_to_lying_server(network, hide).await;
        let outbox = open_for(network, participant, "host").await;
        let (references, started_at) = ([payment.reference], Instant::now());
        // A call can reach the client's short timeout before it reads the hold.
        loop {
            let (sent, found) = tokio::join!(
                outbox.retry_payment(build_payment(0), hold.batch_id),
                outbox.find_payments(&references)
            );
            let errors = [sent.unwrap_err(), found.unwrap_err()];
            let is_unresolved =
                |error: &OutboxError| matches!(error, OutboxError::UnresolvedHold { .. });
            for error in &errors {
                let is_expected = match is_unresolved(error) {
                    true => error.may_have_executed(),
                    false => error.to_string().contains("no result within the timeout"),
                };
                assert!(is_expected, "{lie:?}: {error:?}");
            }
            if errors.iter().all(is_unresolved) {
                break;
            }
            assert!(started_at.elapsed() < TIMEOUT, "{lie:?}: {errors:?}");
        }
        outbox.close().await.unwrap();
    });
    join_all(checks).await;
    assert_eq!(
        list_outcomes(network, 0).await,
        [Outcome::Held, Outcome::Settled]
    );
    let outbox = open_outbox(network, "host").await;
    let paid = outbox.retry_payment(build_payment(0), hold.batch_id).await;
    assert_eq!(paid.unwrap().hold_outcome, Some(accepted));

    // The acceptance has the reference too, but is no payment of the payee's bank.
    let refund = Payment::new(payment.reference, payment.payee, payment.payer, 1);
    let own = Payment::new(parse_reference("OWN"), payment.payee, payment.payee, 1);
    let _ = payee.send_transfer(own.into()).await.unwrap();
    let paid = open_for(network, payee, "payee")
        .await
        .send_payment(refund)
        .await
        .unwrap();
    assert!(paid.is_settled() && !paid.is_repeated);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_after_a_hold_refuses_only_its_reference() {
    let network = Network::start(1);
    let payment = build_hold(&network, 0, LONG_TIMEOUT).await;
    let hold = record_open_hold(&network, payment).await;
    let accepted = load_payee(&network).accept_hold(&hold).await.unwrap();
    let first_height = accepted.get_block().0.next();
    let prune =
        move |url, request| super::omission::serve_pruned_history(url, request, first_height);
    let participant = connect_to_one_server(&network, 0, prune).await;
    let options = OutboxOptions {
        accepted_pruned_height: Some(first_height),
        ..build_options(network.get_path("host"))
    };
    wait_for_height(&network, first_height);
    let outbox = Outbox::open(participant, options).await.unwrap();
    let result = outbox.retry_payment(build_payment(0), hold.batch_id).await;
    assert!(
        matches!(result, Err(OutboxError::UnresolvedHold { .. })),
        "{result:?}"
    );
    assert!(pay_numbers(&outbox, 1..2).await[0].is_settled());
    let query = ContentQuery {
        content: payment.content(),
        is_derived_only: false,
    };
    let status = outbox.update_record().await.unwrap();
    let matches = outbox.find_equal_payments(&status, vec![query], 0, |_| true);
    assert_eq!(
        matches.await.unwrap()[&query].receipt.outcome,
        Outcome::Held
    );
    assert_eq!(
        list_outcomes(&network, 0).await,
        [Outcome::Held, Outcome::Settled]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_outbox_stores_the_outcome_of_another_hosts_hold_before_it_is_pruned() {
    let network = Network::start(1);
    let [payer, payee] = [0, 2].map(|id| load_participant(&network, id));
    let _ = payer
        .send_hold(build_payment(0).into(), LONG_TIMEOUT)
        .await
        .unwrap();
    let (outbox, hold) = (
        open_outbox(&network, "host").await,
        receive_hold(&payee, 0).await,
    );
    outbox.update_record().await.unwrap();
    let accepted = payee.accept_hold(&hold).await.unwrap();
    let wait = async {
        while !outbox
            .has_recorded_payment(build_payment(0).reference)
            .await
            .unwrap()
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(crate::support::TIMEOUT, wait)
        .await
        .unwrap();
    outbox.close().await.unwrap();
    let first_height = accepted.get_block().0.next();
    let prune =
        move |url, request| super::omission::serve_pruned_history(url, request, first_height);
    let outbox = open_for(
        &network,
        connect_to_one_server(&network, 0, prune).await,
        "host",
    )
    .await;
    assert_eq!(
        pay_numbers(&outbox, 0..1).await[0].hold_outcome,
        Some(accepted)
    );
}

/// The retry names the hold's batch while the hold is open, and its fee must wait with it.
#[tokio::test(flavor = "multi_thread")]
async fn a_linked_retry_is_sent_only_after_the_rejection_of_its_hold() {
    let network = Network::start(1);
    let hold = record_open_hold(&network, build_hold(&network, 0, LONG_TIMEOUT).await).await;
    let outbox = open_outbox(&network, "host").await;
    let retry = PaymentRequest {
        rejected_batch_id: Some(hold.batch_id),
        ..build_payment(0).into()
    };
    let reject = async {
        assert!(pay_numbers(&outbox, 2..3).await[0].is_settled());
        assert_eq!(list_outcomes(&network, 1).await, []);
        load_payee(&network)
            .reject_hold(&hold, "AC04".parse().unwrap())
            .await
    };
    let (results, _) = tokio::join!(
        outbox.send_linked_payments([retry, build_payment(1).into()]),
        reject
    );
    assert!(results.unwrap().iter().all(PaymentReceipt::is_settled));
    let expected = [Outcome::Held, Outcome::HoldRejected, Outcome::Settled];
    assert_eq!(list_outcomes(&network, 0).await, expected);
}

/// The new chain keeps the hold, and rejects it.
#[tokio::test(flavor = "multi_thread")]
async fn removes_a_reversed_acceptance_and_keeps_its_hold() {
    let mut network = Network::start(1);
    let payment = build_hold(&network, 0, LONG_TIMEOUT).await;
    let hold = record_open_hold(&network, payment).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let accepted = load_payee(&network).accept_hold(&hold).await.unwrap();
    let outbox = open_outbox(&network, "host").await;
    assert_eq!(
        pay_numbers(&outbox, 0..1).await[0].hold_outcome,
        Some(accepted)
    );
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let rejected = load_payee(&network)
        .reject_hold(&hold, "AC04".parse().unwrap())
        .await
        .unwrap();
    let found = pay_numbers(&open_outbox(&network, "host").await, 0..1).await[0];
    assert_eq!(found.hold_outcome, Some(rejected));
    assert!(!found.is_settled());
}

/// The new chain has the acceptance at a height that the waiting call has read on the reversed one.
#[tokio::test(flavor = "multi_thread")]
async fn pages_of_two_chains_prove_no_expiry() {
    let mut network = Network::start(1);
    let hold = record_open_hold(&network, build_hold(&network, 0, LONG_TIMEOUT).await).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    add_blocks(&network, 60).await;
    let payer = load_participant(&network, 0);
    let client = payer.client().clone();
    let wait = tokio::spawn(async move {
        payer
            .wait_for_hold(payer.client().get_hold_cursor(hold.cursor))
            .await
    });
    wait_until(|| client.min_height() > hold.cursor.height);
    let read_height = client.min_height();
    wait_until(|| client.min_height() > read_height);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let accepted = load_payee(&network).accept_hold(&hold).await.unwrap();
    assert!(accepted.to_outcome().is_settled() && accepted.get_block().0 < read_height);
    restart_with_clock_offset(&mut network, "+1h");
    add_blocks(&network, 70).await;
    let result = wait.await.unwrap();
    assert!(
        matches!(result, Err(ClientError::ChainReplaced(_))),
        "{result:?}"
    );
}

/// Each command is killed while its hold is open. Its record is then damaged, and another one waits.
#[tokio::test(flavor = "multi_thread")]
async fn a_killed_command_opens_no_second_hold_whatever_happens_to_its_record() {
    let network = Network::start(1);
    let (payee, state_directory) = (load_payee(&network), network.get_path(STATE_DIRECTORY));
    let spawn_command = |number: u32, options: &str| {
        let timeout_s = if number == 2 {
            EXPIRING_HOLD_TIMEOUT
        } else {
            LONG_TIMEOUT
        }
        .as_secs();
        let arguments = format!(
            "{} --hold --deadline-in-s {timeout_s} {options}",
            format_transfer(number)
        );
        let mut command = build_command(network.directory.path(), &arguments);
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    network.get_json(&format_transfer(100));
    let mut expected_balance = INITIAL_BALANCE + build_payment(100).amount;
    for (number, damage) in (0..).zip(Damage::ALL) {
        let backup = create_backup(&state_directory);
        let mut first = spawn_command(number, "");
        let hold = receive_hold(&payee, number).await;
        first.kill().unwrap();
        first.wait().unwrap();
        damage.damage_directory(&state_directory, &backup);
        let second = spawn_command(number, "");
        add_blocks(&network, 10).await;
        let (expected_code, resolutions) = match number {
            2 => (3, vec![]),
            1 | 4 => (
                3,
                vec![payee.reject_hold(&hold, "AC04".parse().unwrap()).await],
            ),
            _ => (0, vec![payee.accept_hold(&hold).await]),
        };
        let output = second.wait_with_output().unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{damage:?}: {output:?}"
        );
        let closing = resolutions
            .into_iter()
            .map(|result| result.unwrap().to_outcome());
        assert_eq!(
            list_outcomes(&network, number).await,
            Vec::from_iter([Outcome::Held].into_iter().chain(closing))
        );
        expected_balance += if expected_code == 0 { hold.amount } else { 0 };
    }
    assert_eq!(network.get_balance(700), expected_balance);
}
