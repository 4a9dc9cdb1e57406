//! One run of a payment file: passes the rows that are not final to the outbox.

use std::cell::{Cell, OnceCell};
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::StreamExt;
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{OutboxError, OutboxOptions, PAYMENTS_PER_BATCH};

use super::admission::lock_journal;
use super::arguments::FileArguments;
use super::file::PaymentFile;
use super::history;
use super::import::build_payment;
use super::journal::{Instruction, Journal, Record};
use super::lookup::Rows;
use super::results::{self, Phase, get_results_path};
use super::state::{Counts, RowReceipt, RowState};
use crate::output::start_progress_bar;

pub struct Run<'a> {
    rows: Rows<'a>,
    instruction: Instruction,
    journal: Journal,
    results_path: PathBuf,
    /// Whether an earlier run may have sent rows, whose results the outbox reports as repeated.
    is_resumed: bool,
}

impl<'a> Run<'a> {
    /// Does everything that precedes sending, and fails if `file` must not be sent.
    pub async fn prepare(
        arguments: &'a FileArguments,
        input_path: &'a Path,
        file: &'a PaymentFile,
        participant: &'a Participant,
        mut options: OutboxOptions,
    ) -> Result<Self> {
        let journal = lock_journal(arguments, input_path, file, participant)?;
        // No pruned block has a reference that is yet to be generated.
        options.accept_pruned_history |= journal.is_none() && file.count_references() == 0;
        let mut rows = Rows::open(arguments, input_path, file, participant, options).await?;
        let contents = journal.as_ref().map(Journal::contents);
        let instruction = contents
            .filter(|contents| contents.matches_file(file))
            .and_then(|contents| contents.instruction);
        let is_resumed = instruction.is_some();
        if is_resumed {
            rows.states.fill(RowState::Unknown);
        }
        rows.find_payments(instruction).await?;
        let (mut journal, instruction) = match (journal, instruction) {
            (Some(journal), Some(instruction)) => (journal, instruction),
            (journal, _) => rows.commit_instruction(journal)?,
        };

        for result in journal
            .contents()
            .old_batches
            .resolve_batches(participant)
            .await
        {
            match result {
                Ok(record) => journal.commit_record(Record::Batch(record))?,
                Err(error) => rows.failures.insert(0, error),
            }
        }
        let old_batches = &journal.contents().old_batches;
        for (index, state) in old_batches.list_states() {
            *rows
                .states
                .get_mut(index)
                .context("the journal has more rows than the file")? = state;
        }
        let results_path = get_results_path(input_path);
        if rows.states.iter().any(RowState::can_be_sent) && results_path.try_exists()? {
            history::check_results_coverage(&results_path, &rows.states, &old_batches.batch_ids)?;
        }
        Ok(Self {
            rows,
            instruction,
            journal,
            results_path,
            is_resumed,
        })
    }

    pub fn count_rows(&self) -> Counts {
        Counts::new(&self.rows.states)
    }

    pub fn write_results(&self, phase: Phase) -> Result<()> {
        let (file, states) = (self.rows.file, &self.rows.states);
        let old_batch_ids = &self.journal.contents().old_batches.batch_ids;
        let get_reference = |index: usize| match states[index].get_position() {
            Some((batch_id, _)) if old_batch_ids.contains(&batch_id) => {
                file.transfers[index].reference
            }
            _ => Some(self.instruction.get_reference(file, index)),
        };
        let rows = states
            .iter()
            .enumerate()
            .map(|(index, state)| (state, get_reference(index)));
        results::write_results(&self.results_path, file, rows, phase)
    }

    /// Returns the first failure, after the payments in flight have ended. Cancelling it is safe.
    pub async fn send_rows(&mut self, is_sequential: bool) -> Result<()> {
        let Rows {
            file,
            outbox,
            states,
            failures,
            ..
        } = &mut self.rows;
        let is_blocked = |state: &RowState| matches!(state, RowState::Blocked(..));
        let row_indexes: Vec<_> = (0..states.len())
            .take_while(|&index| !(is_sequential && is_blocked(&states[index])))
            .filter(|&index| states[index].can_be_sent())
            .collect();
        let blocking_failure = failures
            .drain(..)
            .next()
            .filter(|_| states.iter().any(is_blocked));
        let progress_bar = start_progress_bar("paying", row_indexes.len() as u64, "rows");
        let states = Cell::from_mut(&mut states[..]).as_slice_of_cells();
        let first_failure = OnceCell::new();
        for chunk in row_indexes.chunks(if is_sequential {
            PAYMENTS_PER_BATCH
        } else {
            usize::MAX
        }) {
            let payments = chunk
                .iter()
                .take_while(|_| first_failure.get().is_none())
                .map(|&index| {
                    states[index].set(RowState::Unknown);
                    build_payment(
                        &file.transfers[index],
                        self.instruction.get_reference(file, index),
                    )
                });
            let mut results = pin!(outbox.send_payments(payments).enumerate());
            while let Some((index, result)) = results.next().await {
                progress_bar.inc(1);
                match result {
                    Ok(paid) => states[chunk[index]].set(RowState::Final(RowReceipt::new(
                        &paid.receipt,
                        paid.is_repeated && !self.is_resumed,
                    ))),
                    Err(OutboxError::Conflict { .. }) => {
                        states[chunk[index]].set(RowState::Conflict)
                    }
                    Err(error) => drop(first_failure.set(error)),
                }
            }
        }
        let failure = first_failure
            .into_inner()
            .map(anyhow::Error::from)
            .or(blocking_failure);
        failure.map_or(Ok(()), Err)
    }

    pub async fn close(self) {
        self.rows.close().await;
    }
}
