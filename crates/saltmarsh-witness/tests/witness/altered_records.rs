//! Each test alters a real run in one way, and requires the checker to report that violation.
//!
//! `tests/data/` holds the genesis and the output of `record --duration-s 3 --rate 1000` and `check` for
//! four validators with a 100 ms block interval, one of which rotated its keys during the run.

use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_witness::check::queries::Queries;
use saltmarsh_witness::check::replay::Ledger;
use saltmarsh_witness::check::report::{Promise, Report};
use saltmarsh_witness::check::{CheckOptions, check_record};
use saltmarsh_witness::event::{
    BatchKind, BatchStatus, Exchange, Execution, ProofTarget, Record, Request, Response,
    StreamSummary, ValidatorBitmap,
};
use saltmarsh_witness::format::batch::{
    AUTHORITY_PARTICIPANT, Batch, BatchKey, INSUFFICIENT_FUNDS, SETTLED,
};
use saltmarsh_witness::format::block::Block;
use saltmarsh_witness::format::codec::Reader;
use saltmarsh_witness::format::operation::{Authorization, Operation};
use saltmarsh_witness::network::load_genesis;

const LEDGER_FILE: &[u8] = include_bytes!("../data/ledger.bin");
pub const OPTIONS: CheckOptions = CheckOptions {
    resume_timeout_s: 10,
    healed_at: Vec::new(),
    max_gap_s: None,
    interval_s: 30,
};

pub fn get_data_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")
}

fn load_record() -> Record {
    Record::load(&get_data_directory().join("record.bin")).unwrap()
}

fn run_check(record: &Record, options: &CheckOptions) -> Report {
    check_record(
        &load_genesis(&get_data_directory()).unwrap(),
        record,
        LEDGER_FILE,
        options,
    )
    .unwrap()
}

#[track_caller]
pub fn assert_reported(report: &Report, promise: Promise, expected_text: &str) {
    assert!(
        report.has_violation()
            && report
                .list_violations(promise)
                .iter()
                .any(|text| text.contains(expected_text)),
        "expected {promise:?} with {expected_text:?}:\n{report}"
    );
}

#[track_caller]
fn assert_violation(record: &Record, promise: Promise, expected_text: &str) {
    assert_reported(&run_check(record, &OPTIONS), promise, expected_text);
}

/// Returns the record after applying `$change` to the last exchange whose fields match.
macro_rules! alter_exchange {
    ({ $($fields:tt)* } $(if $guard:expr)? => $change:expr) => {{
        let mut record = load_record();
        let is_altered = record.exchanges.iter_mut().rev().any(|exchange| match Some(exchange) {
            Some(Exchange { $($fields)*, .. }) $(if $guard)? => {
                $change;
                true
            }
            _ => false,
        });
        assert!(is_altered, "no exchange matches");
        record
    }};
}

fn alter_execution(change: impl Fn(&mut Execution)) -> Record {
    alter_exchange!({ response: Response::Batch { status: BatchStatus::Final(execution), .. } }
        => change(execution))
}

fn replace_final_status(replacement: &BatchStatus) -> Record {
    alter_exchange!({ response: Response::Batch { status: status @ BatchStatus::Final(_), .. } }
        => *status = replacement.clone())
}

pub fn decode_blocks(mut file: &[u8]) -> Vec<Block> {
    <(Vec<Vec<u8>>, Vec<u8>)>::deserialize(&mut file).unwrap();
    let mut blocks = Vec::new();
    while !file.is_empty() {
        blocks.push(
            Reader::decode_all(&Vec::<u8>::deserialize(&mut file).unwrap(), Block::decode).unwrap(),
        );
    }
    blocks
}

/// Replays the ledger after `change`, as if a quorum had certified the altered blocks.
fn replay_altered_blocks(change: impl FnOnce(&mut [&mut Block])) -> Report {
    replay_with_version(None, change)
}

/// `protocol_version` replaces that of the genesis.
fn replay_with_version(
    protocol_version: Option<u16>,
    change: impl FnOnce(&mut [&mut Block]),
) -> Report {
    let mut blocks = decode_blocks(LEDGER_FILE);
    change(
        &mut blocks
            .iter_mut()
            .filter(|block| !block.batches.is_empty())
            .collect::<Vec<_>>(),
    );
    let mut genesis = load_genesis(&get_data_directory()).unwrap();
    genesis.protocol_version = protocol_version.or(genesis.protocol_version);
    let (mut ledger, mut report) = (Ledger::new(&genesis, Queries::default()), Report::default());
    for block in blocks {
        ledger.append_block(block, &mut report).unwrap();
    }
    report
}

/// Appends 15 s in which every validator repeats the last status, with these connected peers.
fn build_stalled_record(peers: &[u16]) -> Record {
    let mut record = load_record();
    let mut status = record
        .exchanges
        .iter()
        .filter(|exchange| {
            matches!(
                exchange.response,
                Response::Status {
                    is_voting: true,
                    ..
                }
            )
        })
        .max_by_key(|exchange| exchange.finalized_height)
        .unwrap()
        .clone();
    if let Response::Status {
        connected_peers, ..
    } = &mut status.response
    {
        *connected_peers = ValidatorBitmap::new(peers);
    }
    for index in 0..150 {
        let start_us = record.exchanges.last().unwrap().end_us;
        record.exchanges.push(Exchange {
            validator: index % 4,
            start_us,
            end_us: start_us + 100_000,
            ..status.clone()
        });
    }
    record
}

#[test]
fn invalid_stream_violates_durability() {
    let mut record = load_record();
    record.streams.push(StreamSummary {
        validator: 1,
        frame_counts: [].into(),
        problem: Some("batch 0 has a second answer".into()),
    });
    assert_violation(&record, Promise::Durability, "a second answer");
}

#[test]
fn accepts_the_unaltered_record() {
    let report = run_check(&load_record(), &OPTIONS);
    assert!(
        !report.has_violation() && !report.has_untested_promise(),
        "{report}"
    );
}

#[test]
fn a_record_without_responses_is_inconclusive() {
    let record = Record {
        exchanges: Vec::new(),
        end: None,
        ..load_record()
    };
    assert!(run_check(&record, &OPTIONS).has_untested_promise());
}

#[test]
fn rejects_mutated_and_truncated_ledger_files() {
    let (genesis, record) = (load_genesis(&get_data_directory()).unwrap(), load_record());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..100 {
        let index = rng.random_range(0..LEDGER_FILE.len());
        let mut mutated = LEDGER_FILE.to_vec();
        mutated[index] ^= rng.random_range(1..=u8::MAX);
        for file in [&mutated, &LEDGER_FILE[..index]] {
            assert!(
                !check_record(&genesis, &record, file, &OPTIONS)
                    .is_ok_and(|report| !report.has_violation()),
                "byte {index}"
            );
        }
    }
}

#[test]
fn reports_a_fork_unless_its_validator_is_byzantine() {
    let mut record = alter_exchange!({ validator: 2, response: Response::Status { digest, .. } }
        => digest[0] ^= 1);
    assert_violation(&record, Promise::Agreement, "differs from the final ledger");
    record.info.byzantine_validators = vec![2];
    assert!(!run_check(&record, &OPTIONS).has_violation());
}

#[test]
fn reports_a_certified_fork_from_a_byzantine_validator() {
    let mut record = alter_exchange!({ validator: 2, response: Response::Proof(proof) }
        => proof.blocks[0].1[0] ^= 1);
    record.info.byzantine_validators = vec![2];
    assert_violation(&record, Promise::Agreement, "differs from the final ledger");
}

#[test]
fn reports_a_block_with_another_parent() {
    assert_reported(
        &replay_altered_blocks(|blocks| blocks[1].header.parent[0] ^= 1),
        Promise::Agreement,
        "parent of block",
    );
}

#[test]
fn reports_an_acknowledged_batch_that_is_not_in_the_ledger() {
    let record = alter_exchange!({
        request: Request::Submit { key, .. },
        response: Response::Batch { status: BatchStatus::Final(_), .. }
    } => key.batch_id[10] ^= 1);
    assert_violation(&record, Promise::Durability, "final ledger's at None");
}

#[test]
fn reports_an_acknowledgement_with_another_position_or_outcome() {
    for record in [
        alter_execution(|execution| execution.height -= 1),
        alter_execution(|execution| execution.first_index += 1),
        alter_execution(|execution| execution.outcomes_digest[0] ^= 1),
    ] {
        assert_violation(
            &record,
            Promise::Durability,
            "differs from the final ledger",
        );
    }
}

#[test]
fn reports_an_acknowledgement_before_finality() {
    let record = alter_exchange!({
        finalized_height,
        response: Response::Batch { status: BatchStatus::Final(execution), .. }
    } => *finalized_height = Some(execution.height - 1));
    assert_violation(&record, Promise::Durability, "above the finalized height");
}

#[test]
fn reports_invalid_and_oversized_proofs() {
    let record = alter_exchange!({ response: response @ Response::Proof(_) }
        => *response = Response::Invalid("signer count 2".into()));
    assert_violation(&record, Promise::Proofs, "signer count 2");
    let record = alter_exchange!({
        request: Request::Proof(ProofTarget::Transfer(..)),
        response: Response::Proof(proof)
    } => proof.size_bytes = 4217);
    assert_violation(&record, Promise::Proofs, "exceeds 4216 bytes");
}

#[test]
fn reports_a_lower_height_unless_the_requests_overlap() {
    let mut record = load_record();
    let mut stale = record
        .exchanges
        .iter()
        .find(|exchange| matches!(exchange.response, Response::Account(_)))
        .unwrap()
        .clone();
    stale.end_us = record.exchanges.last().unwrap().end_us + 2;
    record.exchanges.push(stale.clone());
    assert!(!run_check(&record, &OPTIONS).has_violation());
    record.exchanges.push(Exchange {
        start_us: stale.end_us - 1,
        ..stale
    });
    assert_violation(&record, Promise::MonotonicReads, "below the earlier height");
}

#[test]
fn reports_an_ignored_min_height() {
    let record = alter_exchange!({ min_height, response: Response::Account(state) }
        => *min_height = state.height + 1);
    assert_violation(&record, Promise::MonotonicReads, "below min_height");
}

#[test]
fn reports_a_wrong_balance_or_supply() {
    let record = alter_exchange!({ response: Response::Account(state) } => state.balance += 1);
    assert_violation(&record, Promise::MonotonicReads, "differs from the model");
    let record = alter_exchange!({ response: Response::Supply(supply) } => *supply += 1);
    assert_violation(&record, Promise::Execution, "issued minus redeemed");
}

#[test]
fn reports_a_stall_only_if_a_quorum_is_connected() {
    assert_violation(
        &build_stalled_record(&[0, 1, 2]),
        Promise::Liveness,
        "finality gap",
    );
    assert!(
        run_check(&build_stalled_record(&[0, 1]), &OPTIONS)
            .list_violations(Promise::Liveness)
            .is_empty()
    );
}

#[test]
fn reports_a_stall_after_a_declared_heal_or_above_max_gap() {
    let record = build_stalled_record(&[]);
    let healed_at = vec![record.info.start_unix_ms as f64 / 1e3 + 6.0];
    assert_reported(
        &run_check(
            &record,
            &CheckOptions {
                healed_at,
                ..OPTIONS
            },
        ),
        Promise::Liveness,
        "healed at",
    );
    assert_reported(
        &run_check(
            &record,
            &CheckOptions {
                max_gap_s: Some(5.0),
                ..OPTIONS
            },
        ),
        Promise::Liveness,
        "finality gap",
    );
}

#[test]
fn reports_a_batch_without_a_terminal_status() {
    let mut record = load_record();
    record.batches[0].key.batch_id[10] ^= 1;
    assert_violation(&record, Promise::Liveness, "never got a terminal status");
}

#[test]
fn reports_a_validator_that_never_rejoins() {
    let mut record = load_record();
    record
        .exchanges
        .retain(|exchange| exchange.validator != 0 || exchange.end_us < 1_000_000);
    record.batches.clear();
    assert_violation(&record, Promise::Liveness, "validator 0 last voted");
}

#[test]
fn reports_a_batch_that_executed_twice() {
    let report =
        replay_altered_blocks(|blocks| blocks[1].batches[0].0.key = blocks[0].batches[0].0.key);
    assert_reported(&report, Promise::Execution, "executed twice");
}

#[test]
fn reports_a_settled_overdraft() {
    let report = replay_altered_blocks(|blocks| {
        let mut outcomes = blocks
            .iter_mut()
            .flat_map(|block| &mut block.batches)
            .flat_map(|batch| &mut batch.1);
        *outcomes
            .find(|outcome| **outcome == INSUFFICIENT_FUNDS)
            .unwrap() = SETTLED;
    });
    assert_reported(&report, Promise::Execution, "differ from the model");
}

#[test]
fn reports_an_executed_batch_that_is_unsigned_or_expired() {
    assert_reported(
        &replay_altered_blocks(|blocks| blocks[0].batches[0].0.signature[9] ^= 1),
        Promise::Execution,
        "invalid signature",
    );
    assert_reported(
        &replay_altered_blocks(|blocks| blocks[0].header.timestamp_ms += 60_000),
        Promise::Execution,
        "validity period",
    );
}

#[test]
fn reports_a_transfer_that_ignores_a_suspension_or_a_guard_policy() {
    for (signer, operation, is_effective) in [
        (
            AUTHORITY_PARTICIPANT,
            Operation::Suspend { participant: 0 },
            true,
        ),
        (0, Operation::SetGuardPolicy { is_required: true }, true),
        (0, Operation::SetGuardPolicy { is_required: false }, false),
    ] {
        let report = replay_altered_blocks(|blocks| {
            let batch = Batch {
                key: BatchKey {
                    participant: signer,
                    batch_id: [0; 16],
                },
                digest: [0; 32],
                transfers: Vec::new(),
                operation: Some(operation),
                guard: None,
                proposal: None,
                signature: Vec::new(),
            };
            blocks[0].batches.push((batch, vec![SETTLED]));
        });
        let violations = report.list_violations(Promise::Execution);
        assert_eq!(
            violations
                .iter()
                .any(|text| text.contains("differ from the model")),
            is_effective,
            "{report}"
        );
    }
}

#[test]
fn reports_a_proposed_transfer_that_settles_twice_since_version_4() {
    use saltmarsh_witness::format::batch::{DUPLICATE_REFERENCE, ISSUANCE_ACCOUNT, Transfer};
    // `other_count` transfers with other references settle in the block of the first one.
    for (version, is_first_signed, other_count, second_outcome, is_valid) in [
        (3, false, 0_u128, SETTLED, true),
        (4, false, 0, SETTLED, false),
        (4, false, 0, DUPLICATE_REFERENCE, true),
        (3, true, 0, SETTLED, true),
        (4, true, 0, SETTLED, false),
        (4, true, 0, DUPLICATE_REFERENCE, true),
        (4, true, 16_383, DUPLICATE_REFERENCE, true),
        (4, true, 16_384, SETTLED, true),
    ] {
        let report = replay_with_version(Some(version), |blocks| {
            for (number, outcome) in [(0, SETTLED), (1, second_outcome)] {
                let authorization = Reader::decode_all(&[0; 81], Authorization::decode).unwrap();
                let mut batch = Batch {
                    key: BatchKey {
                        participant: AUTHORITY_PARTICIPANT,
                        batch_id: [number; 16],
                    },
                    digest: [0; 32],
                    transfers: vec![Transfer {
                        decision: None,
                        payer: ISSUANCE_ACCOUNT,
                        payee: 0,
                        amount: 0,
                        reference: Some([7; 16]),
                        options: Default::default(),
                    }],
                    operation: None,
                    guard: None,
                    proposal: Some(([number; 32], authorization)),
                    signature: Vec::new(),
                };
                if number == 0 && is_first_signed {
                    let transfer = batch.transfers[0];
                    batch.proposal = None;
                    batch
                        .transfers
                        .extend((1..=other_count).map(|index| Transfer {
                            reference: Some(index.to_be_bytes()),
                            ..transfer
                        }));
                }
                let outcomes = vec![outcome; batch.transfers.len()];
                blocks[usize::from(number == 1 && other_count > 0)]
                    .batches
                    .push((batch, outcomes));
            }
        });
        let violations = report.list_violations(Promise::Execution);
        let differs = |text: &String| text.contains("differ from the model");
        assert_eq!(violations.iter().any(differs), !is_valid, "{report}");
    }
}

#[test]
fn reports_a_proposal_that_is_unapproved_or_repeated() {
    let report = replay_altered_blocks(|blocks| {
        for block in &mut blocks[..2] {
            let mut authorization = Reader::decode_all(&[0; 81], Authorization::decode).unwrap();
            authorization.network_id = load_record().info.network_id;
            authorization.valid_until_ms = u64::MAX;
            let batch = &mut block.batches[0].0;
            batch.key.participant = AUTHORITY_PARTICIPANT;
            batch.signature.clear();
            batch.proposal = Some(([1; 32], authorization));
        }
    });
    assert_reported(
        &report,
        Promise::Execution,
        "invalid signature or authorization",
    );
    assert_reported(&report, Promise::Execution, "repeats a proposal");
}

#[test]
fn reports_executed_content_that_was_never_submitted() {
    let mut record = load_record();
    record.batches[0].digest[0] ^= 1;
    assert_violation(&record, Promise::Execution, "never validly submitted");
}

#[test]
fn reports_a_false_batch_status() {
    assert_violation(
        &replace_final_status(&BatchStatus::Expired),
        Promise::Statuses,
        "expired, but executed",
    );
    assert_violation(
        &replace_final_status(&BatchStatus::Expired),
        Promise::Statuses,
        "but valid until",
    );
    assert_violation(
        &replace_final_status(&BatchStatus::Unknown),
        Promise::Statuses,
        "Unknown, but executed",
    );
    assert_violation(
        &alter_execution(|execution| execution.digest[0] ^= 1),
        Promise::Statuses,
        "conflict for any other",
    );
}

#[test]
fn reports_a_wrong_admission() {
    let record = alter_exchange!({ request: Request::Submit { .. }, response }
        => *response = Response::Error("invalid_signature".into()));
    assert_violation(&record, Promise::Statuses, "a valid signature was refused");
    let mut record = alter_exchange!({
        request: Request::Submit { .. },
        response: Response::Batch { status, .. }
    } => *status = BatchStatus::Pending);
    record
        .batches
        .iter_mut()
        .for_each(|batch| batch.kind = BatchKind::InvalidSignature);
    assert_violation(
        &record,
        Promise::Statuses,
        "an invalid signature was accepted",
    );
}

#[test]
fn accepts_height_not_reached_only_for_a_batch_in_a_block_that_was_not_shown() {
    for is_shown in [false, true] {
        let record = alter_exchange!({
            request: Request::Submit { .. },
            start_us,
            end_us,
            response: response @ Response::Batch { status: BatchStatus::Final(_), .. }
        } => {
            *response = Response::Error("height_not_reached".into());
            *start_us = if is_shown { *end_us + 1 } else { 0 };
        });
        let report = run_check(&record, &OPTIONS);
        let violations = report.list_violations(Promise::Statuses);
        assert_eq!(violations.len(), usize::from(is_shown), "{report}");
    }
}

#[test]
fn reports_existing_history_that_is_not_found() {
    let record = alter_exchange!({ request: Request::Headers(height), response } if *height < 10
        => *response = Response::Error("block_not_found".into()));
    assert_violation(&record, Promise::Statuses, "block_not_found is wrong");
}

#[test]
fn reports_a_feed_page_that_skips_or_repeats_an_entry() {
    let record = alter_exchange!({
        request: Request::Feed { cursor, .. },
        response: Response::Entries { entry_count: 1.., .. }
    } => *cursor = (0, 0));
    assert_violation(&record, Promise::Feed, "differ from the ledger");
    let record = alter_exchange!({
        request: Request::Feed { cursor, .. },
        response: Response::Entries { entry_count: 1.., next_cursor, .. }
    } => *next_cursor = *cursor);
    assert_violation(&record, Promise::Feed, "differ from the ledger");
}

#[test]
fn reports_a_statement_with_shifted_balances() {
    let record = alter_exchange!({ response: Response::Entries { balances: Some(balances), .. } }
        => *balances = (balances.0 + 1, balances.1 + 1));
    assert_violation(&record, Promise::Feed, "opening balance");
}

#[test]
fn reports_evidence_only_against_an_honest_validator() {
    let mut record = alter_exchange!({ validator: 0..3, response: Response::Evidence(signers) }
        => signers.push(3));
    assert_violation(&record, Promise::SingleVotes, "[3]");
    record.info.byzantine_validators = vec![3];
    assert!(!run_check(&record, &OPTIONS).has_violation());
}
