//! Each test alters a correct history and expects the matching check, and no other, to fail.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use saltmarsh_bench::clock::{MILLISECOND, SECOND};
use saltmarsh_bench::history::*;
use saltmarsh_bench::workload::{Behavior, FaultKind};
use saltmarsh_types::{Digest, Encode, Outcome};

use crate::synthetic_run::{BLOCK_COUNT, SyntheticRun};

fn list_violations(alter_run: impl FnOnce(&mut SyntheticRun)) -> Vec<String> {
    let mut run = SyntheticRun::new();
    alter_run(&mut run);
    let report = run.build_report().unwrap();
    assert_eq!(report.passed, report.violations.is_empty());
    report.violations
}

#[track_caller]
pub fn assert_violation(
    check_number: u8,
    expected: &str,
    alter_run: impl FnOnce(&mut SyntheticRun),
) {
    let (violations, prefix) = (list_violations(alter_run), format!("check {check_number} "));
    assert!(
        violations.iter().any(|message| message.contains(expected)),
        "{violations:#?}"
    );
    assert!(
        violations
            .iter()
            .all(|message| message.starts_with(&prefix)),
        "{violations:#?}"
    );
}

#[track_caller]
pub fn assert_no_violation(alter_run: impl FnOnce(&mut SyntheticRun)) {
    assert_eq!(list_violations(alter_run), [""; 0]);
}

fn get_first_acknowledgement(run: &mut SyntheticRun) -> &mut Submission {
    let client = run.get_client();
    &mut client.submissions[client.blocks[0].sequences[0] as usize]
}

fn add_final_read(run: &mut SyntheticRun, result: ReadResult) {
    run.add_read(20 * SECOND, BLOCK_COUNT, result);
}

/// Appends a block with the batch `sequence` and its correct outcomes.
fn append_batch(run: &mut SyntheticRun, sequence: usize) {
    let batch = run.batches[sequence].1.clone();
    let outcomes = batch
        .transfers()
        .iter()
        .map(|transfer| match transfer.amount {
            ..=1_000_000 => Outcome::Settled,
            _ => Outcome::InsufficientFunds,
        });
    let block = run
        .chain
        .append_block(vec![batch.clone()], outcomes.collect())
        .into();
    run.get_client().blocks.push(block);
}

/// Removes every finalization from 2.1 s to 11.1 s.
fn stall_finality(run: &mut SyntheticRun) {
    run.history
        .finalizations
        .retain(|event| !(3..=10).contains(&event.height));
}

fn add_fault(run: &mut SyntheticRun, kind: FaultKind, validators: &[usize], end_s: i64) {
    run.workload.faults[0].kind = kind;
    for (is_active, time_us) in [(true, 3 * SECOND), (false, end_s * SECOND)] {
        let validators = validators.iter().copied().collect();
        run.history.fault_changes.push(FaultChange {
            fault_index: 0,
            is_active,
            time_us,
            validators,
        });
    }
}

#[test]
fn correct_history_passes_with_its_figures() {
    let mut run = SyntheticRun::new();
    let proof = run.chain.prove_receipts(5, &[(1, 0)]).to_bytes();
    run.add_proof(&proof);
    add_fault(&mut run, FaultKind::Pause, &[3], 6);
    let report = run.build_report().unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert_eq!(
        report.transfers.acknowledged,
        run.chain.last_block().header.total_transfer_count
    );
    assert_eq!(report.transfers.submitted, report.transfers.acknowledged);
    assert_eq!(report.max_proof_bytes, proof.len());
    assert_eq!(
        (report.finality_latency_ms.p99, report.max_finality_gap_ms),
        (100.0, 1100.0)
    );
    assert_eq!(
        (report.faults[0].resume_ms, report.faults[0].rejoin_ms),
        (Some(100.0), Some(1.0))
    );
    assert!((1000.0..=1100.0).contains(&report.ack_latency_ms.p99));
    assert_eq!(
        report.timeline.last().unwrap().finalized_height,
        BLOCK_COUNT
    );
}

#[test]
fn detects_disagreement_between_honest_validators() {
    let block = Fingerprint(7);
    assert_violation(1, "validator 0 has block", |run| {
        add_final_read(run, ReadResult::Header { height: 4, block })
    });
    assert_violation(1, "validator 2 has block", |run| {
        run.history.finalizations[2].block = block
    });
    assert_violation(1, "does not extend", |run| {
        run.get_client().blocks[3].parent = block
    });
    assert_violation(1, "differ from its header", |run| {
        run.chain.blocks[1].header.receipts_root = Digest::ZERO;
        run.get_client().blocks[0] = (&run.chain.blocks[1]).into();
    });
    assert_no_violation(|run| {
        run.history.finalizations[2].block = block;
        add_fault(run, FaultKind::Byzantine, &[2], 4);
    });
}

#[test]
fn detects_results_that_contradict_the_ledger() {
    for result in [
        BatchResult::Expired,
        BatchResult::Conflict,
        BatchResult::Rejected("malformed".into()),
    ] {
        assert_violation(2, "but the ledger has Some", |run| {
            get_first_acknowledgement(run).result = result
        });
    }
    assert_violation(2, "Overflow", |run| {
        let outcomes = OutcomeRuns::new(&[Outcome::Overflow]);
        get_first_acknowledgement(run).result = BatchResult::Final(Execution {
            height: 1,
            outcomes,
        });
    });
    assert_violation(2, "NotExecuted", |run| {
        let sequence = get_first_acknowledgement(run).sequence;
        add_final_read(
            run,
            ReadResult::Batch {
                sequence,
                result: BatchResult::NotExecuted,
            },
        );
    });
}

#[test]
fn detects_lost_and_prematurely_expired_batches() {
    let remove_last_block = |run: &mut SyntheticRun| {
        run.get_client()
            .reads
            .retain(|read| read.finalized_height < Some(BLOCK_COUNT));
        run.get_client().blocks.pop().unwrap()
    };
    assert_violation(2, "but the ledger has None", |run| {
        drop(remove_last_block(run))
    });
    assert_violation(2, "returned Expired", |run| {
        for sequence in remove_last_block(run).sequences {
            run.get_client().submissions[sequence as usize].result = BatchResult::Expired;
        }
    });
}

#[test]
fn detects_batches_that_must_not_execute() {
    assert_violation(2, "executed before", |run| {
        let sequence = get_first_acknowledgement(run).sequence;
        append_batch(run, sequence as usize);
    });
    assert_violation(2, "signature is invalid", |run| {
        append_batch(
            run,
            run.batches
                .iter()
                .position(|(plan, _)| !plan.has_valid_signature)
                .unwrap(),
        );
    });
    assert_violation(2, "never submitted", |run| {
        run.get_client().blocks[5].sequences.push(1 << 40)
    });
    assert_violation(2, "never submitted", |run| {
        run.get_client().blocks[5].batches_hash = Digest::ZERO
    });
    assert_violation(2, "validity range", |run| {
        run.get_client().blocks[11].timestamp_ms += 60_001
    });
}

#[test]
fn accepts_padding_only_with_an_oversized_block_fault() {
    assert_violation(2, "padding that was never submitted", |run| {
        run.get_client().blocks[0].padding_count = 1;
    });
    assert_no_violation(|run| {
        run.get_client().blocks[0].padding_count = 1;
        run.workload.faults[0].behavior = Some(Behavior::OversizedBlock);
    });
}

#[test]
fn leadership_counts_each_term_of_the_load_period_once() {
    let mut run = SyntheticRun::new();
    add_fault(&mut run, FaultKind::Kill, &[1], 5);
    // The last two columns describe the failures before the term.
    for (term, leader, proposed_s, parent_s, failed_term_count) in [
        (3, 0, -2, -3, 1),
        (4, 1, 3, 2, 0),
        (6, 0, 6, 4, 2),
        (6, 0, 6, 4, 2),
        (6, 0, 6, 6, 0),
        (8, 3, 15, 14, 2),
    ] {
        run.history.term_starts.push(TermStart {
            term,
            leader,
            proposed_us: proposed_s * SECOND,
            parent_proposed_us: parent_s * SECOND,
            failed_term_count,
        });
    }
    // Term 5 has no block, and one vote names another winner of its lottery.
    let votes = [
        (-1, 2, 3),
        (4, 4, 1),
        (5, 5, 2),
        (5, 5, 3),
        (5, 5, 2),
        (14, 7, 0),
    ]
    .map(|(time_s, term, leader)| TermEndVote {
        validator: 0,
        time_us: time_s * SECOND,
        term,
        leader,
        cause: "proposal_timeout".into(),
    });
    run.history.term_end_votes.extend(votes);
    let leadership = run.build_report().unwrap().leadership;
    assert_eq!(leadership.failed_term_count, 2);
    assert_eq!(leadership.demoted_validators, [1, 2].into());
    assert_eq!(leadership.honest_demoted_count, 2);
    assert_eq!(leadership.unaffected_demoted_count, 1);
    assert_eq!(
        leadership.term_end_causes,
        [("proposal_timeout".into(), 4)].into()
    );
    assert_eq!(leadership.max_leader_time_share, 0.75);
}

#[test]
fn detects_outcomes_and_balances_that_differ_from_the_replay() {
    assert_violation(3, "transfer 0 of block 1", |run| {
        run.chain.blocks[1].outcomes[0] = Outcome::Overflow;
        run.get_client().blocks[0].outcomes = OutcomeRuns::new(&run.chain.blocks[1].outcomes);
        get_first_acknowledgement(run).result = BatchResult::Unanswered;
    });
    assert_violation(3, "for account 0 at height 12", |run| {
        let stale_balance = run.get_client().reads[1].result.clone();
        add_final_read(run, stale_balance);
    });
    assert_violation(3, "at height 13", |run| {
        let last_balance = run
            .get_client()
            .reads
            .iter()
            .nth_back(1)
            .unwrap()
            .result
            .clone();
        run.add_read(20 * SECOND, BLOCK_COUNT + 1, last_balance);
    });
    assert_violation(3, "has total 1 ", |run| {
        add_final_read(run, ReadResult::Supply { total: 1 })
    });
}

#[test]
fn detects_a_decreasing_height_unless_the_reads_overlap() {
    let read_height_4_at = |offset_ms: i64| {
        move |run: &mut SyntheticRun| {
            let block = run.get_client().blocks[3].block;
            run.add_read(
                5 * SECOND + offset_ms * MILLISECOND,
                4,
                ReadResult::Header { height: 4, block },
            );
        }
    };
    // Height 5 is acknowledged at 5.1 s, and read from 5.500 s to 5.501 s.
    assert_no_violation(read_height_4_at(100));
    assert_violation(4, "after height 5", read_height_4_at(101));
    for (offset_ms, expected_count) in [(501, 0), (502, 1)] {
        let violations = list_violations(|run| {
            run.get_client()
                .submissions
                .iter_mut()
                .for_each(|submission| submission.validator = Some(1));
            read_height_4_at(offset_ms)(run);
        });
        assert_eq!(violations.len(), expected_count);
    }
}

#[test]
fn detects_invalid_unrelated_and_oversized_proofs() {
    assert_violation(5, "is invalid", |run| {
        let mut bytes = run.chain.prove_receipts(5, &[(1, 0)]).to_bytes();
        bytes[1000] ^= 1;
        run.add_proof(&bytes);
    });
    assert_violation(5, "does not prove", |run| {
        run.add_proof(&run.chain.prove_receipts(5, &[(1, 1)]).to_bytes())
    });
    assert_violation(5, "above the bound", |run| {
        let receipts = (1..=BLOCK_COUNT).flat_map(|height| [(height, 0), (height, 9)]);
        run.add_proof(
            &run.chain
                .prove_receipts(BLOCK_COUNT, &Vec::from_iter(receipts))
                .to_bytes(),
        );
    });
}

#[test]
fn detects_a_stall_only_while_a_quorum_is_connected() {
    assert_violation(6, "for 9.000 s from 2.100 s", stall_finality);
    for kind in [FaultKind::Partition, FaultKind::Kill, FaultKind::Pause] {
        let stall_during_fault = |validators: &'static [usize], end_s| {
            move |run: &mut SyntheticRun| {
                stall_finality(run);
                add_fault(run, kind, validators, end_s);
            }
        };
        assert_no_violation(stall_during_fault(&[0, 1], 7));
        assert_violation(
            6,
            "for 5.100 s from 6.000 s",
            stall_during_fault(&[0, 1], 6),
        );
        assert_violation(6, "for 9.000 s", stall_during_fault(&[0], 7));
    }
}

#[test]
fn detects_a_validator_that_exits_or_never_catches_up() {
    assert_violation(6, "validator 3 exited", |run| {
        let event = ProcessEvent::Exited("exit status: 1".into());
        run.history.process_changes.push(ProcessChange {
            validator: 3,
            time_us: SECOND,
            event,
        });
    });
    let timeout = ReadResult::AuditTimeout {
        height: BLOCK_COUNT,
        error: "not_ready".into(),
    };
    assert_violation(6, "did not serve block 12", |run| {
        add_final_read(run, timeout.clone())
    });
    assert_no_violation(|run| {
        add_final_read(run, timeout);
        add_fault(run, FaultKind::Partition, &[0], 99);
    });
}

#[test]
fn refuses_incomplete_and_mixed_histories() {
    let mut run = SyntheticRun::new();
    run.get_client().submissions.pop();
    assert!(format!("{:#}", run.build_report().unwrap_err()).contains("0 submission records"));
    run.history.starts[1].start_unix_ms += 1;
    assert!(
        run.build_report()
            .unwrap_err()
            .to_string()
            .contains("start_unix_ms")
    );
}

#[track_caller]
fn assert_incomplete(expected: &str, alter_run: impl FnOnce(&mut SyntheticRun)) {
    let mut run = SyntheticRun::new();
    alter_run(&mut run);
    let message = format!("{:#}", run.build_report().unwrap_err());
    assert!(
        message.starts_with("the record is incomplete") && message.contains(expected),
        "{message}"
    );
}

fn stop_hosts(run: &mut SyntheticRun, time_s: i64) {
    run.history
        .process_changes
        .extend((0..4).map(|validator| ProcessChange {
            validator,
            time_us: time_s * SECOND,
            event: ProcessEvent::Killed,
        }));
}

#[test]
fn stall_without_every_host_record_has_no_verdict() {
    assert_incomplete("validator 2 is in 0 host histories", |run| {
        stall_finality(run);
        run.history.starts[0].validators = [0, 1].into();
        run.history.process_changes.truncate(2);
    });
    assert_incomplete("validator 0 is in 2 host histories", |run| {
        run.history.starts.push(run.history.starts[0].clone());
    });
    assert_incomplete("stopped at 3.000 s", |run| {
        stall_finality(run);
        stop_hosts(run, 3);
    });
}

#[test]
fn partly_downloaded_ledger_has_no_verdict() {
    let failure = DownloadFailure {
        height: 6,
        target_height: BLOCK_COUNT,
        error: "timeout".into(),
    };
    assert_incomplete("failed at block 6", |run| {
        run.get_client().blocks.truncate(5);
        run.history.download_failures.push(failure.clone());
    });
    assert_incomplete("stopped at 15.000 s", |run| {
        stop_hosts(run, 15);
        add_final_read(run, ReadResult::Failed("connect_failed".into()));
    });
    // Another load generator has downloaded the ledger.
    assert_no_violation(|run| {
        stop_hosts(run, 15);
        run.history.download_failures.push(failure);
    });
}

#[test]
fn stages_divide_the_acknowledgement_latency() {
    let mut run = SyntheticRun::new();
    for submission in &mut run.get_client().submissions {
        submission.latency_us += 7 * MILLISECOND;
    }
    let report = run.build_report().unwrap();
    let stages = &report.ack_stages_ms;
    for (stage, expected) in [
        (&stages.proposal_to_finality, 100.0),
        (&stages.finality_to_ack, 7.0),
    ] {
        assert_eq!(
            [stage.latency.p50, stage.mean, stage.tail_mean],
            [expected; 3]
        );
    }
    let waiting = &stages.submission_to_proposal;
    assert!((waiting.latency.p99 + 107.0 - report.ack_latency_ms.p99).abs() < 0.001);
    assert!((400.0..600.0).contains(&waiting.mean) && waiting.tail_mean >= waiting.latency.p99);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn truncated_history_files_are_errors(length: prop::sample::Index, suffix: Vec<u8>) {
        let mut run = SyntheticRun::new();
        let records = [
            Record::Start(run.history.starts.remove(1)),
            Record::Read(run.get_client().reads.remove(2)),
            Record::Block(run.get_client().blocks.remove(0)),
            Record::End,
        ];
        let bytes = records.map(|record| serde_json::to_vec(&record).unwrap()).join(&b'\n');
        History::default().read_records(bytes.as_slice()).unwrap();
        let damaged = [&bytes[..length.index(bytes.len() - 1)], &suffix].concat();
        prop_assert!(History::default().read_records(damaged.as_slice()).is_err());
    }
}
