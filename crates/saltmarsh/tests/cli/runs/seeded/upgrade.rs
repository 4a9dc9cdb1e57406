//! Sequences that begin with the files and payments of release 0.4.0.

use rand::Rng;

use super::{Sequence, run_sequences};
use crate::runs::files::{FIRST_LEGACY_NUMBER, get_date_hours};
use crate::runs::model::{Command, Reference, Row, Tag};
use crate::runs::oracle::get_content;
use crate::runs::testbed::Testbed;

/// Migrates the files of release 0.4.0, and adds their payments and five of the files to the model.
fn start_upgraded_sequence(seed: u64) -> Sequence {
    let mut fixture = crate::compatibility::Fixture::start("0.4.0-payment-files");
    fixture.get_json("migrate .");
    fixture.cluster.stop_all();
    let mut sequence = Sequence::new(Testbed::start_in(fixture.directory.clone(), fixture), seed);
    let oracle = &mut sequence.oracle;
    oracle.testbed.run_tool("mkdir a");
    oracle.testbed.run_tool("mv state a/state");
    // These have thousands of rows.
    oracle.omitted_payees = &[704, 705];
    let feed = oracle.list_attempts();
    for (number, actual) in (FIRST_LEGACY_NUMBER..).zip(&feed) {
        let is_retry = |(_, uuid): &(_, &String)| **uuid == actual.reference.unwrap().to_string();
        let known = oracle.names.references.iter().find(is_retry);
        let reference = known.map_or(Reference::Own(number), |(reference, _)| *reference);
        let entry = oracle
            .chain
            .append_entry(reference, get_content(actual), Tag::Absent);
        (entry.time_hours, entry.is_settled) =
            (get_date_hours(0) + 48, actual.outcome.is_settled());
        assert!(oracle.names.match_entry(entry, actual));
    }
    oracle.chain.lacks_options = true;
    oracle.chain.unfunded_payers.extend([1, 2]);
    for (payee, has_references) in [
        (701, false),
        (702, false),
        (706, true),
        (707, false),
        (708, true),
    ] {
        let entries =
            (sequence.oracle.chain.entries.iter()).filter(|entry| entry.content.payee == payee);
        let rows = Vec::from_iter(entries.map(|entry| Row {
            content: entry.content,
            reference: has_references.then_some(entry.reference),
            execution_time_hours: None,
        }));
        let command = Command::new(sequence.allocate_number(), &rows);
        sequence.commands.push(command);
    }
    sequence
}

#[test]
fn agrees_with_the_model_after_an_upgrade() {
    run_sequences(&["exit code 1", "duplicate", "settled"], |seed| {
        let mut sequence = start_upgraded_sequence(seed);
        sequence.back_up_state();
        for file in sequence.commands.clone() {
            let (host_index, edited) = (
                sequence.oracle.random.random_range(0..2),
                sequence.edit_file(file.clone()),
            );
            let edited = sequence.add_options(edited);
            sequence.oracle.run_commands(&[(host_index, file)]);
            sequence.oracle.run_commands(&[(1 - host_index, edited)]);
        }
        sequence.run_round();
        sequence
    });
}
