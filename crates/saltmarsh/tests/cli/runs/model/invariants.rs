//! What users rely on. These checks read the whole chain, including its pruned entries.

use std::collections::BTreeSet;

use super::{Chain, Command, Entry, Invocation, Outcome, Record, Status, Tag};

/// Checks the entry at `index` against those before it.
pub fn check_entry(chain: &Chain, index: usize) -> Result<(), &'static str> {
    let (entry, earlier) = (&chain.entries[index], &chain.entries[..index]);
    if (earlier.iter()).any(|other| other.reference == entry.reference && other.is_settled) {
        return Err("a settled reference was sent again");
    }
    let Tag::Run(run_id) = entry.tag else {
        return Ok(());
    };
    let find_registration = |expected_id, expected_digest| {
        (earlier.iter()).find(|other| matches!(other.tag, Tag::Registration { run_id, digest, .. } if (run_id, digest) == (expected_id, expected_digest)))
    };
    let origin = entry.origin;
    let registration =
        find_registration(run_id, origin.digest).ok_or("a row lacks its registration")?;
    let previous_attempt = (earlier.iter())
        .rposition(|other| other.reference == entry.reference && other.tag == entry.tag);
    if previous_attempt.is_some() && !origin.retries_rejected {
        return Err("a rejected row was sent again without a retry");
    }
    let window_start = registration.time_hours.saturating_sub(origin.window_hours);
    let is_exempt = |other: &Entry| {
        let is_same_file = matches!(other.tag, Tag::Run(other_id)
        if find_registration(other_id, origin.digest).is_some_and(|other_registration| {
            let elapsed_hours = other_registration.time_hours.abs_diff(registration.time_hours);
            elapsed_hours <= origin.window_hours.min(other.origin.window_hours)
        }));
        let is_compared = is_same_file && entry.is_derived() && other.is_derived();
        other.time_hours < window_start
            || (other.id > origin.start_id && (!is_compared || other.origin.allows_duplicate))
    };
    let is_repeated = earlier.iter().any(|other| {
        (other.is_settled && other.content == entry.content && other.tag != entry.tag)
            && (other.is_derived() || entry.is_derived())
            && other.reference.get_run_id() != entry.reference.get_run_id()
            && !is_exempt(other)
    });
    if is_repeated && !origin.allows_duplicate {
        return Err("a payment was repeated inside the duplicate window");
    }
    Ok(())
}

/// Checks the results of an invocation that has just ended.
pub fn check_outcome(
    chain: &Chain,
    command: &Command,
    outcome: &Outcome,
) -> Result<(), &'static str> {
    let (mut claimed_ids, tag) = (BTreeSet::new(), Tag::Run(command.run_id));
    let rows = command.rows.iter().zip(command.list_references());
    for ((row, reference), status) in rows.zip(&outcome.statuses) {
        let mut attempts = (chain.entries.iter()).filter(|entry| entry.reference == reference);
        let is_true = match (status, attempts.clone().find(|entry| entry.is_settled)) {
            (Status::Settled, Some(entry)) => {
                entry.tag == tag && entry.content == row.content && claimed_ids.insert(entry.id)
            }
            (Status::Duplicate, Some(entry)) => entry.tag != tag && entry.content == row.content,
            (Status::Conflict, Some(entry)) => entry.content != row.content,
            (Status::Rejected, None) => attempts.any(|entry| entry.tag == tag),
            (Status::Unsent, None) => chain.entries.iter().all(|entry| entry.tag != tag),
            (status, _) => *status == Status::Unknown,
        };
        if !is_true {
            return Err("a status is false");
        }
    }
    Ok(())
}

/// Checks that `command` has the effect that it would have with a complete record and another
/// order of its rows, unless `record` makes it refuse.
pub fn check_independence(
    chain: &Chain,
    record: &Record,
    command: &Command,
) -> Result<(), &'static str> {
    let summarize_run = |command: &Command, mut chain: Chain, mut record: Record| {
        let start_height = chain.entries.len();
        let mut outcome = Invocation::run_alone(command, &mut chain, &mut record);
        outcome.statuses.sort();
        let sent_entries = chain.entries[start_height..].iter();
        let payments = sent_entries.map(|entry| (entry.reference, entry.content));
        (outcome, BTreeSet::from_iter(payments))
    };
    let actual = summarize_run(command, chain.clone(), record.clone());
    let (mut complete_chain, mut reordered) = (chain.clone(), command.clone());
    complete_chain.pruned_height = 0;
    reordered.rows.reverse();
    let expected = summarize_run(&reordered, complete_chain, Record::default());
    let is_refused =
        actual.0.exit_code == 1 && chain.pruned_height + record.find_gap_end().unwrap_or(0) > 0;
    // A host that has accepted a gap cannot find the legacy payments in it.
    let has_legacy_gap = command.accepted_height.is_some()
        && (chain.entries.first()).is_some_and(|entry| !entry.is_registration());
    if actual == expected || is_refused || has_legacy_gap {
        return Ok(());
    }
    Err("the record or the order of rows changed the outcome")
}
