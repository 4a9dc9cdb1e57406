//! Each test alters a real run of protocol version 5, and requires the checker to report that violation.
//!
//! `data/version-5/` is from `tools/check_peak_faults.sh` without faults, with 4 participants and 160
//! transfers per second. Server 4 is a follower. Participant 3 is the paying bank.

use saltmarsh_witness::applications::PaymentReport;
use saltmarsh_witness::check::applications::check_applications;
use saltmarsh_witness::check::check_record;
use saltmarsh_witness::check::queries::Queries;
use saltmarsh_witness::check::replay::Ledger;
use saltmarsh_witness::check::report::{Promise, Report};
use saltmarsh_witness::event::{
    ApiSessionProbe, FeedEntry, RangeSummary, RangeTarget, Record, Request, Response,
};
use saltmarsh_witness::format::batch::{
    DEADLINE_PASSED, DUPLICATE_REFERENCE, HOLD_NOT_OPEN, INSUFFICIENT_FUNDS, LINKED_FAILED,
    Outcome, PAYEE_CLOSED, PAYER_BLOCKED, SETTLED,
};
use saltmarsh_witness::format::block::Block;
use saltmarsh_witness::format::validators::Genesis;
use saltmarsh_witness::network::load_genesis;

use crate::altered_records::{OPTIONS, assert_reported, decode_blocks, get_data_directory};

const LEDGER_FILE: &[u8] = include_bytes!("../data/version-5/ledger.bin");
const FOLLOWER: u32 = 4;
const PAYER: u32 = 3;
/// The amounts that identify payments of `PAYER`.
const SETTLED_AMOUNT: u64 = 1000;
const ACCEPTED_HOLD_AMOUNT: u64 = 2000;
const EXPIRED_HOLD_AMOUNT: u64 = 5000;
const OVERDRAFT_AMOUNT: u64 = 1_000_000_004_000;

fn load_run() -> (Genesis, Record) {
    let directory = get_data_directory().join("version-5");
    let record = Record::load(&directory.join("record.bin")).unwrap();
    (load_genesis(&directory).unwrap(), record)
}

fn check_altered_record(change: impl FnOnce(&mut Record)) -> Report {
    let (genesis, mut record) = load_run();
    change(&mut record);
    check_record(&genesis, &record, LEDGER_FILE, &OPTIONS).unwrap()
}

/// Applies `change` to every call for the payment of `amount`.
fn check_altered_calls(amount: u64, change: impl Fn(&mut PaymentReport)) -> Report {
    check_altered_record(|record| {
        let calls = record.applications.payments.iter_mut();
        calls.filter(|call| call.amount == amount).for_each(change);
    })
}

/// Checks the payer's calls against a ledger in which the payment of `amount` has an earlier attempt.
fn check_repeated_attempt(amount: u64, earlier_outcome: Outcome, is_retry: bool) -> Report {
    let mut applications = load_run().1.applications;
    let mut feed = applications.feeds.pop().unwrap().entries;
    let is_payment = |entry: &&FeedEntry| entry.transfer.amount == amount;
    let mut earlier = feed.iter().find(is_payment).unwrap().clone();
    (earlier.key.batch_id, earlier.outcome) = ([0; 16], earlier_outcome);
    feed.insert(0, earlier);
    applications
        .payments
        .retain(|call| call.participant == PAYER);
    for call in applications
        .payments
        .iter_mut()
        .filter(|call| call.amount == amount)
    {
        call.is_retry = is_retry;
    }
    let mut report = Report::default();
    check_applications(&applications, &[(PAYER, feed)].into(), &mut report);
    report
}

/// Replays the ledger as if a quorum had certified `SETTLED` for the first receipt with `rejection`.
fn replay_with_settlement(rejection: Outcome) -> Report {
    let mut blocks = decode_blocks(LEDGER_FILE);
    let batches = blocks.iter_mut().flat_map(|block| &mut block.batches);
    let mut outcomes = batches.flat_map(|(_, outcomes)| outcomes);
    *outcomes.find(|outcome| **outcome == rejection).unwrap() = SETTLED;
    replay_blocks(blocks)
}

fn replay_blocks(blocks: Vec<Block>) -> Report {
    let genesis = load_run().0;
    let (mut ledger, mut report) = (Ledger::new(&genesis, Queries::default()), Report::default());
    for block in blocks {
        ledger.append_block(block, &mut report).unwrap();
    }
    report
}

/// Applies `change` to every range whose target `is_selected`.
fn check_altered_ranges(
    is_selected: fn(RangeTarget) -> bool,
    change: fn(&mut RangeSummary),
) -> Report {
    check_altered_record(|record| {
        for exchange in &mut record.exchanges {
            if let (Request::Range(target), Response::Range(range)) =
                (exchange.request, &mut exchange.response)
                && is_selected(target)
            {
                change(range);
            }
        }
    })
}

#[test]
fn accepts_the_unaltered_record() {
    let report = check_altered_record(|_| {});
    assert!(
        !report.has_violation() && !report.has_untested_promise(),
        "{report}"
    );
    assert!(!check_repeated_attempt(SETTLED_AMOUNT, DEADLINE_PASSED, true).has_violation());
}

#[test]
fn reports_a_settlement_that_a_rule_of_version_5_forbids() {
    for rejection in [
        LINKED_FAILED,
        HOLD_NOT_OPEN,
        DEADLINE_PASSED,
        DUPLICATE_REFERENCE,
        PAYEE_CLOSED,
        PAYER_BLOCKED,
    ] {
        let report = replay_with_settlement(rejection);
        assert_reported(&report, Promise::Execution, "differ from the model");
    }
}

#[test]
fn reports_a_hold_that_closes_twice() {
    let mut blocks = decode_blocks(LEDGER_FILE);
    let (mut batch, outcomes) = decode_blocks(LEDGER_FILE)
        .into_iter()
        .flat_map(|block| block.batches)
        .rfind(|(batch, outcomes)| {
            *outcomes == [SETTLED] && batch.transfers.iter().any(|item| item.decision.is_some())
        })
        .unwrap();
    let has_batch = |block: &&mut Block| block.batches.iter().any(|other| other.0.key == batch.key);
    let block = blocks.iter_mut().find(has_batch).unwrap();
    batch.key.batch_id[15] ^= 1;
    let expected_text = format!(
        "{} in block {} has outcomes",
        batch.key, block.header.height
    );
    block.batches.push((batch, outcomes));
    assert_reported(&replay_blocks(blocks), Promise::Execution, &expected_text);
}

#[test]
fn reports_a_wrong_held_amount() {
    let report = check_altered_record(|record| {
        for exchange in &mut record.exchanges {
            if let Response::AccountWithHolds(_, held_amount) = &mut exchange.response {
                *held_amount += 1;
            }
        }
    });
    assert_reported(&report, Promise::MonotonicReads, "held amount");
}

#[test]
fn reports_a_proven_range_with_missing_receipts_or_a_wrong_balance() {
    let report = check_altered_ranges(
        |target| matches!(target, RangeTarget::Feed { .. }),
        |range| range.first_cursor = (1, 0),
    );
    assert_reported(&report, Promise::Feed, "differ from the ledger");
    let report = check_altered_ranges(
        |target| matches!(target, RangeTarget::PastBalance { .. }),
        |range| range.balances.as_mut().unwrap().0 += 1,
    );
    assert_reported(&report, Promise::Feed, "differ from the model");
}

#[test]
fn reports_a_follower_that_forks_or_never_catches_up() {
    let report = check_altered_record(|record| {
        for exchange in &mut record.exchanges {
            if let (FOLLOWER, Response::Status { digest, .. }) =
                (exchange.validator, &mut exchange.response)
            {
                digest[0] ^= 1;
            }
        }
    });
    assert_reported(&report, Promise::Agreement, "validator 4");
    let report = check_altered_record(|record| {
        record
            .exchanges
            .retain(|exchange| exchange.validator != FOLLOWER || exchange.end_us < 1_000_000);
        record.batches.clear();
    });
    assert_reported(&report, Promise::Liveness, "follower 4 last served");
}

#[test]
fn reports_each_misuse_of_an_api_session_that_succeeds() {
    let changes: [fn(&mut ApiSessionProbe); _] = [
        |probe| probe.accepts_repeated_signature = Some(true),
        |probe| probe.accepts_other_url = Some(true),
        |probe| probe.reveals_other_feed = Some(true),
    ];
    for change in changes {
        let report = check_altered_record(|record| change(&mut record.api_sessions[0]));
        assert_reported(&report, Promise::ApiSessions, "Some(true)");
    }
}

#[test]
fn reports_a_printed_feed_that_is_not_the_complete_one() {
    let changes: [fn(&mut Vec<FeedEntry>); _] = [
        |entries| _ = entries.remove(5),
        |entries| _ = entries.pop(),
        |entries| entries.insert(5, entries[5].clone()),
        |entries| entries.swap(5, 6),
        |entries| entries[5].transfer.options.message_digest = Some([1; 32]),
    ];
    for change in changes {
        let report =
            check_altered_record(|record| change(&mut record.applications.feeds[0].entries));
        assert_reported(&report, Promise::Feed, "feed follower of participant 3");
    }
}

#[test]
fn reports_a_payment_that_is_sent_again_after_a_settlement_or_without_a_retry() {
    for amount in [SETTLED_AMOUNT, ACCEPTED_HOLD_AMOUNT, OVERDRAFT_AMOUNT] {
        let report = check_repeated_attempt(amount, SETTLED, true);
        assert_reported(&report, Promise::Payments, "after it had settled");
    }
    let report = check_repeated_attempt(SETTLED_AMOUNT, INSUFFICIENT_FUNDS, false);
    assert_reported(&report, Promise::Payments, "only 0 retries");
}

#[test]
fn reports_a_printed_result_that_the_ledger_lacks() {
    for (amount, outcome) in [
        (OVERDRAFT_AMOUNT, "settled"),
        (EXPIRED_HOLD_AMOUNT, "settled"),
        (ACCEPTED_HOLD_AMOUNT, "deadline_passed"),
    ] {
        let report = check_altered_calls(amount, |call| {
            if let Some(result) = call.result.as_mut().filter(|_| !call.is_last) {
                result.0 = outcome.into();
            }
        });
        assert_reported(&report, Promise::Payments, "contradicts");
    }
}

#[test]
fn reports_a_payment_without_a_last_result_or_without_a_call() {
    let report = check_altered_calls(SETTLED_AMOUNT, |call| call.result = None);
    assert_reported(&report, Promise::Payments, "contradicts");
    let report = check_altered_calls(SETTLED_AMOUNT, |call| call.amount += 1);
    assert_reported(&report, Promise::Payments, "has no last call");
}
