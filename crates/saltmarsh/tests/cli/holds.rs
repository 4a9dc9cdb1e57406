//! Holds and resolutions on real validators: the HTTP API, proofs, snapshots and the audit.

use std::time::Duration;

use saltmarsh_api::{BatchJson, Execution};
use saltmarsh_client::{Participant, parse_reference};
use saltmarsh_types::Outcome::*;
use saltmarsh_types::testing::{build_hold, build_transfer};
use saltmarsh_types::{Batch, BatchContent, BatchId, Cursor, Resolution};
use serde_json::{Value, json};

use crate::sdk::load_participant;
use crate::support::{EXPIRING_HOLD_TIMEOUT, Network, build_command, wait_until};
use crate::version_5::{BALANCE, start_version_5_network};

async fn generate_id(participant: &Participant) -> BatchId {
    participant.client().generate_batch_id().await.unwrap()
}

/// Submits the batch that `content` has after a round trip through its JSON form.
async fn execute_content(
    participant: &Participant,
    id: BatchId,
    content: BatchContent,
) -> Execution {
    let signed = participant.sign_batch(id, &content).unwrap();
    let text = serde_json::to_string(&BatchJson::from(&signed)).unwrap();
    let batch = Batch::try_from(serde_json::from_str::<BatchJson>(&text).unwrap()).unwrap();
    participant.client().submit_batch(&batch).await.unwrap()
}

/// Returns the batch's ID and its execution.
async fn resolve_holds(
    participant: &Participant,
    resolutions: &[Resolution],
) -> (BatchId, Execution) {
    let content = BatchContent::Resolutions(resolutions.iter().cloned().collect());
    let id = generate_id(participant).await;
    (id, execute_content(participant, id, content).await)
}

fn get_cursor(execution: &Execution, index: u16) -> Cursor {
    Cursor {
        height: execution.height,
        index: execution.first_index + index,
    }
}

/// Asserts the exit code for `proof.bin`, and returns the report.
#[track_caller]
fn run_verifier(network: &Network, options: &str, exit_code: i32) -> Value {
    let arguments = format!("verify proof.bin --genesis genesis.json --json {options}");
    network.run_command(&arguments).parse_json(exit_code)
}

#[track_caller]
fn download_proof(network: &Network, subject: &str) {
    let output = network.run_command(&format!("proof {subject}"));
    output.assert_result(0, "Wrote proof.bin");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_acceptance_of_a_hold_is_proven_and_listed_as_a_payment() {
    let mut network = start_version_5_network(1, 600_000);
    let [bank_a, bank_b] = [0, 1].map(|index| load_participant(&network, index));
    let id = generate_id(&bank_a).await;
    let holds = [10_000, 0].map(|amount| build_hold(0, 250, amount, id.timestamp_ms() + 600_000));
    let held = execute_content(&bank_a, id, BatchContent::Transfers(holds.to_vec())).await;
    assert_eq!(held.outcomes, [Held; 2]);
    for subject in ["transfer", "batch"] {
        download_proof(&network, &format!("{subject} {id}"));
        for options in [
            "",
            "--require-settled",
            "--expect-payee 250 --expect-amount 10000",
        ] {
            assert_eq!(run_verifier(&network, options, 3)["payment_count"], 0);
        }
    }
    let output = network.run_command("verify proof.bin --genesis genesis.json");
    output.assert_result(3, "HELD, NOT PAID");
    let overdraft =
        build_transfer(0, 251, BALANCE - 9_999).with_reference(holds[0].reference.unwrap());
    assert_eq!(
        bank_a.send_transfer(overdraft).await.unwrap().outcome,
        InsufficientFunds
    );
    let account = bank_a.client().get_account(holds[0].payer).await.unwrap();
    assert_eq!((account.balance, account.held_amount), (BALANCE, 10_000));

    let resolutions = [
        Resolution::new(get_cursor(&held, 0), holds[0].clone(), None),
        Resolution::new(get_cursor(&held, 1), holds[1].clone(), "AC04".parse().ok()),
    ];
    let (id, resolved) = resolve_holds(&bank_b, &resolutions).await;
    assert_eq!(resolved.outcomes, [Settled, HoldRejected]);
    assert_eq!(
        resolve_holds(&bank_b, &resolutions).await.1.outcomes,
        [HoldNotOpen; 2]
    );
    // Participant 0 proves the resolutions of participant 1.
    download_proof(&network, &format!("bundle --transfer 1:{id}:0"));
    let report = run_verifier(&network, "--require-settled --expect-amount 10000", 0);
    assert_eq!(
        report["receipts"][0]["hold_cursor"],
        json!(get_cursor(&held, 0))
    );
    download_proof(&network, &format!("bundle --transfer 1:{id}:1"));
    assert_eq!(
        run_verifier(&network, "", 3)["receipts"][0]["rejection_reason"],
        "AC04"
    );
    download_proof(
        &network,
        &format!("batch {id} --config participants/1.toml"),
    );
    assert_eq!(
        run_verifier(&network, "--expect-payer 0", 0)["payment_count"],
        1
    );

    network.restart_validators();
    for (participant, account, balance) in [(0, 0, BALANCE - 10_000), (1, 250, BALANCE + 10_000)] {
        let config = format!("--config participants/{participant}.toml");
        let statement = network.get_json(&format!("statement {account} {config}"));
        assert_eq!(statement["entries"].as_array().unwrap().len(), 1);
        assert_eq!(statement["closing_balance"], balance.to_string());
        let height = resolved.height;
        download_proof(
            &network,
            &format!("feed {participant} --to-height {height} {config}"),
        );
        let holds = &run_verifier(&network, "--allow-rejected", 0)["range"]["holds"];
        assert_eq!(
            [&holds[0]["result"], &holds[1]["result"]],
            ["accepted", "rejected"]
        );
    }
    network.cluster.stop_all();
    let audit = "audit validators/0/data --genesis genesis.json";
    let totals = "7, of which 2 opened a hold and 4 rejected";
    network.run_command(audit).assert_result(0, totals);
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_of_a_hold_awaits_its_result() {
    let network = start_version_5_network(1, 600_000);
    let [bank_a, bank_b] = [0, 1].map(|index| load_participant(&network, index));
    let id = generate_id(&bank_a).await;
    let holds =
        [(1, Duration::from_secs(600)), (2, EXPIRING_HOLD_TIMEOUT)].map(|(amount, timeout)| {
            let deadline_ms = id.timestamp_ms() + timeout.as_millis() as u64;
            let reference = parse_reference(&format!("HOLD-{amount}"));
            build_hold(0, 250, amount, deadline_ms).with_reference(reference)
        });
    let held = execute_content(&bank_a, id, BatchContent::Transfers(holds.to_vec())).await;
    let [accepted, expired] = [0, 1].map(|index| get_cursor(&held, index));
    let arguments = format!("proof hold {accepted} --output accepted.bin");
    let command = build_command(network.directory.path(), &arguments).spawn();
    download_proof(&network, &format!("hold {expired}"));
    run_verifier(&network, &format!("--expect-expired-hold {expired}"), 0);
    (network.run_command("find HOLD-1")).assert_result(4, "is open");
    (network.run_command("find HOLD-2")).assert_result(3, "has expired unpaid");

    resolve_holds(
        &bank_b,
        &[Resolution::new(accepted, holds[0].clone(), None)],
    )
    .await;
    assert!(command.unwrap().wait().unwrap().success());
    let report = network.get_json("verify accepted.bin --genesis genesis.json --expect-amount 1");
    assert_eq!(report["range"]["holds"][0]["result"], "accepted");
    let statement = network.run_command("statement 0 --csv");
    let deadline_ms = holds[0].options.deadline_ms.unwrap();
    statement.assert_result(0, &format!(",{accepted},{deadline_ms},,,false\n"));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the proof has other receipts")]
async fn proof_of_an_expired_hold_has_no_other_receipt() {
    let network = start_version_5_network(1, 60_000);
    let bank = load_participant(&network, 0);
    // On a slow machine, the deadline can pass before the hold executes.
    let mut timeout_ms = 1000;
    let held = loop {
        let id = generate_id(&bank).await;
        timeout_ms *= 2;
        let hold = build_hold(0, 250, 1, id.timestamp_ms() + timeout_ms);
        let content = BatchContent::Transfers(vec![hold, build_transfer(0, 700, 2)]);
        let execution = execute_content(&bank, id, content).await;
        if execution.outcomes == [Held, Settled] {
            break execution;
        }
    };
    let cursor = get_cursor(&held, 0);
    download_proof(&network, &format!("hold {cursor}"));
    let report = run_verifier(&network, &format!("--expect-expired-hold {cursor}"), 0);
    let receipts = report["receipts"].as_array().unwrap();
    assert_eq!(receipts.len(), 1, "the proof has other receipts");
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_accepts_the_proof_of_an_accepted_hold() {
    let network = start_version_5_network(1, 600_000);
    let [bank_a, bank_b] = [0, 1].map(|index| load_participant(&network, index));
    let id = generate_id(&bank_a).await;
    let hold = build_hold(0, 250, 1, id.timestamp_ms() + 600_000);
    let held = execute_content(&bank_a, id, BatchContent::Transfers(vec![hold.clone()])).await;
    let cursor = get_cursor(&held, 0);
    resolve_holds(&bank_b, &[Resolution::new(cursor, hold, None)]).await;
    download_proof(&network, &format!("hold {cursor}"));
    let output = network.run_command("verify proof.bin --genesis genesis.json");
    assert_eq!(output.exit_code, 0, "verify refuses a paid hold");
}

#[tokio::test(flavor = "multi_thread")]
async fn expiry_is_proven_only_for_a_hold_without_a_closing_resolution() {
    let network = start_version_5_network(1, 60_000);
    let [bank_a, bank_b] = [0, 1].map(|index| load_participant(&network, index));
    // On a slow machine, the deadline can pass before the acceptance.
    let (mut timeout_ms, mut attempt) = (1000, None);
    while attempt.is_none() {
        let id = generate_id(&bank_a).await;
        timeout_ms *= 2;
        let hold = build_hold(0, 250, 10_000, id.timestamp_ms() + timeout_ms);
        let held =
            execute_content(&bank_a, id, BatchContent::Transfers(vec![hold.clone(); 2])).await;
        let [first, second] =
            [0, 1].map(|index| Resolution::new(get_cursor(&held, index), hold.clone(), None));
        let (_, accepted) = resolve_holds(&bank_b, std::slice::from_ref(&first)).await;
        let is_in_time = Some(accepted.timestamp_ms) <= hold.options.deadline_ms;
        assert_eq!(accepted.outcomes == [Settled], is_in_time);
        attempt = is_in_time.then_some((first, second, accepted.height));
    }
    let (first, second, height) = attempt.unwrap();
    let [paid, expired] = [&first, &second].map(|resolution| resolution.decision.hold_cursor);
    let [expect_paid, expect_expired] =
        [paid, expired].map(|cursor| format!("--expect-expired-hold {cursor}"));
    download_proof(&network, &format!("feed 0 --to-height {}", expired.height));
    run_verifier(&network, &expect_expired, 3);
    for config in [
        "--config participants/0.toml",
        "--config participants/1.toml",
    ] {
        download_proof(&network, &format!("hold {expired} {config}"));
        run_verifier(&network, &expect_expired, 0);
        run_verifier(&network, "", 3);
        download_proof(&network, &format!("hold {paid} {config}"));
        run_verifier(&network, &expect_paid, 3);
    }
    let output = network.run_command(&format!("proof hold {height}"));
    output.assert_result(1, "has no hold at");
    assert_eq!(
        resolve_holds(&bank_b, &[second]).await.1.outcomes,
        [HoldNotOpen]
    );
    let account = bank_a
        .client()
        .get_account(first.transfer.payer)
        .await
        .unwrap();
    assert_eq!(
        (account.balance, account.held_amount),
        (BALANCE - 10_000, 0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn signer_takes_half_of_the_table_which_a_snapshot_keeps() {
    const HOLD_COUNT: usize = 131_072;
    let mut network = Network::generate(1, |spec| {
        (spec.initial_balance, spec.parameters.batch_ttl_ms) = (BALANCE, 600_000);
        spec.parameters.checkpoint_interval_blocks = 16;
        spec.parameters.checkpoint_delay_blocks = 4;
    });
    network.start_validators();
    let [bank_a, bank_b] = [0, 1].map(|index| load_participant(&network, index));
    let deadline_ms = generate_id(&bank_a).await.timestamp_ms() + 590_000;
    let hold = build_hold(0, 250, 1, deadline_ms);
    for result in bank_a.send_transfers(&vec![hold.clone(); HOLD_COUNT]).await {
        assert_eq!(result.unwrap().outcome, Held);
    }
    let overflow = bank_a.send_transfer(hold.clone()).await.unwrap();
    assert_eq!(overflow.outcome, Overflow);
    wait_until(|| {
        let header = &network.get_json("block")["header"];
        header["checkpoint_height"].as_u64() > Some(overflow.cursor.height.0)
    });
    network.restart_validators();
    let account = bank_a.client().get_account(hold.payer).await.unwrap();
    assert_eq!(account.held_amount, HOLD_COUNT as u64);
    assert_eq!(bank_a.send_transfer(hold).await.unwrap().outcome, Overflow);
    let other_hold = build_hold(250, 0, 1, deadline_ms);
    assert_eq!(
        bank_b.send_transfer(other_hold).await.unwrap().outcome,
        Held
    );
}
