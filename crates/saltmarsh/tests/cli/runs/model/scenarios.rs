//! Fixed sequences on the model, each of which broke a simpler design.

use super::Status::*;
use super::{Chain, Command, Content, Invocation, Outcome, Record, Reference, Row, Tag};

const MONTH_HOURS: u64 = 720;

fn build_row(amount: u64, reference: Option<u64>) -> Row {
    Row {
        content: Content {
            payer: 1,
            payee: 2,
            amount,
        },
        reference: reference.map(Reference::Own),
        execution_time_hours: None,
    }
}

fn run_command(chain: &mut Chain, command: &Command) -> Outcome {
    Invocation::run_alone(command, chain, &mut Record::default())
}

fn pay_rows(chain: &mut Chain, run_id: u64, rows: &[Row]) -> i32 {
    run_command(chain, &Command::new(run_id, rows)).exit_code
}

/// Alternates the steps of both commands, and returns their exit codes.
fn run_together(chain: &mut Chain, commands: [Command; 2]) -> [i32; 2] {
    let mut runs = commands.map(|command| (Invocation::new(command, chain), None));
    while runs.iter().any(|run| run.1.is_none()) {
        for (invocation, outcome) in runs.iter_mut().filter(|run| run.1.is_none()) {
            *outcome = invocation.run_step(chain, &mut Record::default());
        }
        while !chain.pending_batches.is_empty() {
            chain.execute_batch(0);
        }
    }
    runs.map(|run| run.1.unwrap().exit_code)
}

#[test]
fn refuses_a_corrected_file_and_exposes_a_constant_run_id() {
    let (chain, mut rows) = (
        &mut Chain::default(),
        [1, 2].map(|amount| build_row(amount, None)),
    );
    assert_eq!(pay_rows(chain, 1, &rows), 0);
    assert_eq!(pay_rows(chain, 2, &[rows[0], build_row(3, None)]), 1);
    chain.time_hours += MONTH_HOURS;
    assert_eq!(pay_rows(chain, 1, &rows), 9);
    rows[0].execution_time_hours = Some(MONTH_HOURS);
    assert_eq!(pay_rows(chain, 1, &rows), 1);
}

#[test]
fn pays_a_cumulative_export_only_with_skip_duplicates() {
    let (chain, rows) = (
        &mut Chain::default(),
        [1, 2].map(|number| build_row(5, Some(number))),
    );
    assert_eq!(pay_rows(chain, 1, &rows[..1]), 0);
    let mut command = Command::new(2, &rows);
    assert_eq!(run_command(chain, &command).statuses, [Duplicate, Unsent]);
    command.skips_duplicates = true;
    let outcome = run_command(chain, &command);
    assert_eq!(
        (outcome.exit_code, outcome.statuses),
        (0, vec![Duplicate, Settled])
    );
}

#[test]
fn finishes_a_killed_run_after_another_run_took_a_reference() {
    let (chain, rows) = (
        &mut Chain::default(),
        [1, 2, 3, 4].map(|number| build_row(number, Some(number))),
    );
    let mut command = Command::new(1, &rows);
    command.batch_row_count = 2;
    let mut killed = Invocation::new(command.clone(), chain);
    while chain.entries.len() < 2 {
        killed.run_step(chain, &mut Record::default());
        if !chain.pending_batches.is_empty() {
            chain.execute_batch(0);
        }
    }
    assert_eq!(pay_rows(chain, 2, &[build_row(9, Some(3))]), 0);
    assert_eq!(
        run_command(chain, &command).statuses,
        [Settled, Settled, Conflict, Settled]
    );
}

#[test]
fn refuses_the_later_of_two_simultaneous_registrations() {
    let commands = [1, 2].map(|run_id| Command::new(run_id, &[build_row(1, None)]));
    assert_eq!(run_together(&mut Chain::default(), commands), [0, 1]);
}

#[test]
fn retries_once_on_two_hosts_and_not_after_another_run_has_paid() {
    let (chain, rows) = (&mut Chain::default(), [build_row(1, Some(1))]);
    chain.unfunded_payers.insert(1);
    assert_eq!(pay_rows(chain, 1, &rows), 3);
    let mut retry = Command::new(1, &rows);
    retry.retries_rejected = true;
    assert_eq!(run_together(chain, [retry.clone(), retry.clone()]), [3, 3]);
    assert_eq!(chain.entries.len(), 3);
    chain.unfunded_payers.clear();
    assert_eq!(pay_rows(chain, 2, &[build_row(1, None)]), 1);
    assert_eq!(
        pay_rows(chain, 2, &[build_row(1, None), build_row(2, None)]),
        0
    );
    chain.time_hours += MONTH_HOURS;
    assert_eq!(run_command(chain, &retry).exit_code, 1);
}

#[test]
fn refuses_a_legacy_file_and_a_pruned_run() {
    let (chain, mut row) = (&mut Chain::default(), build_row(1, None));
    chain.append_entry(Reference::Own(7), row.content, Tag::Absent);
    chain.time_hours += MONTH_HOURS;
    assert_eq!(pay_rows(chain, 1, &[row]), 1);
    row.execution_time_hours = Some(MONTH_HOURS);
    assert_eq!(pay_rows(chain, 1, &[row]), 0);
    chain.pruned_height = chain.entries.len();
    assert_eq!(pay_rows(chain, 1, &[row]), 1);
}
