//! Compares the payments and feeds that applications printed with the ledger.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::report::{Promise, Report};
use crate::applications::{Applications, PaymentReport, PrintedFeed};
use crate::event::FeedEntry;
use crate::format::batch::{
    DEADLINE_PASSED, DUPLICATE_REFERENCE, GUARD_REQUIRED, HELD, HOLD_REJECTED, OUTCOME_NAMES,
    SETTLED,
};

/// The name of a transfer's final outcome, and its batch ID.
type Attempt = (&'static str, [u8; 16]);

/// `ledger_feeds` has the complete feed of each participant of `applications`.
pub fn check_applications(
    applications: &Applications,
    ledger_feeds: &BTreeMap<u32, Vec<FeedEntry>>,
    report: &mut Report,
) {
    for feed in &applications.feeds {
        check_feed(feed, &ledger_feeds[&feed.participant], report);
    }
    let mut calls = BTreeMap::<_, Vec<_>>::new();
    for call in &applications.payments {
        calls
            .entry((call.participant, call.amount))
            .or_default()
            .push(call);
    }
    let signers = BTreeSet::from_iter(calls.keys().map(|&(signer, _)| signer));
    let mut attempts = BTreeMap::<_, Vec<_>>::new();
    for signer in signers {
        for (amount, attempt) in list_attempts(signer, &ledger_feeds[&signer]) {
            attempts.entry((signer, amount)).or_default().push(attempt);
            calls.entry((signer, amount)).or_default();
        }
    }
    let mut result_counts = BTreeMap::<&str, u64>::new();
    for (payment, calls) in &calls {
        let attempts = attempts.get(payment).map_or(&[][..], Vec::as_slice);
        let problem = find_payment_problem(calls, attempts);
        report.check_condition(Promise::Payments, problem.is_none(), || {
            let outcomes = Vec::from_iter(attempts.iter().map(|attempt| attempt.0));
            format!(
                "payment (signer, amount) {payment:?} with the attempts {outcomes:?} {}",
                problem.unwrap_or_default()
            )
        });
        for call in calls {
            let name = call.result.as_ref().map_or("none", |result| &result.0);
            *result_counts.entry(name).or_default() += 1;
        }
    }
    if !calls.is_empty() {
        report.notes.push(format!(
            "applications: {} feeds, {} payments, results {result_counts:?}",
            applications.feeds.len(),
            calls.len()
        ));
    }
}

fn check_feed(feed: &PrintedFeed, expected: &[FeedEntry], report: &mut Report) {
    report.check_condition(Promise::Feed, feed.entries == expected, || {
        let pairs = feed.entries.iter().zip(expected);
        let index = pairs.take_while(|(entry, expected)| entry == expected).count();
        let [cursor, expected_cursor] =
            [&feed.entries, expected].map(|entries| entries.get(index).map(|entry| entry.cursor));
        format!(
            "feed {} of participant {} differs from the ledger: it has {cursor:?} for {expected_cursor:?}",
            feed.name, feed.participant
        )
    });
}

/// Returns the amount and the attempt of each transfer of `signer` that passed the guard rules.
///
/// Every hold has ended, so one without a closing resolution has expired. A zero amount registers a run.
fn list_attempts(signer: u32, feed: &[FeedEntry]) -> Vec<(u64, Attempt)> {
    let mut hold_outcomes = HashMap::new();
    for entry in feed {
        if let (Some(decision), SETTLED | HOLD_REJECTED) = (entry.transfer.decision, entry.outcome)
        {
            let (height, index) = decision.hold_cursor;
            hold_outcomes.insert((height, u32::from(index)), entry.outcome);
        }
    }
    feed.iter()
        .filter(|entry| entry.key.participant == signer && entry.transfer.decision.is_none())
        .filter(|entry| entry.transfer.amount > 0)
        .filter(|entry| !(DUPLICATE_REFERENCE..=GUARD_REQUIRED).contains(&entry.outcome))
        .map(|entry| {
            let outcome = match entry.outcome {
                HELD => *hold_outcomes.get(&entry.cursor).unwrap_or(&DEADLINE_PASSED),
                outcome => outcome,
            };
            let name = OUTCOME_NAMES[usize::from(outcome)];
            (entry.transfer.amount, (name, entry.key.batch_id))
        })
        .collect()
}

fn find_payment_problem(calls: &[&PaymentReport], attempts: &[Attempt]) -> Option<String> {
    let retry_count = calls.iter().filter(|call| call.is_retry).count();
    if attempts
        .iter()
        .rev()
        .skip(1)
        .any(|attempt| attempt.0 == "settled")
    {
        return Some("was sent again after it had settled".into());
    } else if !calls.iter().any(|call| call.is_last) {
        return Some("has no last call".into());
    } else if attempts.len() > 1 + retry_count {
        return Some(format!("had only {retry_count} retries"));
    }
    let is_true = |call: &PaymentReport| match &call.result {
        None => !call.is_last,
        Some((outcome, batch_id)) => {
            let attempt = (outcome.as_str(), batch_id.into_bytes());
            attempts.contains(&attempt) && (!call.is_last || attempts.last() == Some(&attempt))
        }
    };
    let call = calls.iter().find(|call| !is_true(call))?;
    Some(format!("contradicts {call:?}"))
}
