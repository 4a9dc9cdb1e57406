//! One run of a payment file: finds what is already paid, and passes the other rows to the outbox.

use std::cell::{Cell, OnceCell};
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::StreamExt;
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{Outbox, OutboxError, OutboxOptions, Payment, PaymentReceipt};
use saltmarsh_types::{Height, Reference};

use super::arguments::FileArguments;
use super::build_error_reporter;
use super::file::PaymentFile;
use super::history::{self, CHANGED_DETAILS_HELP};
use super::import::{build_payment, derive_alias, has_aliases, import_journals};
use super::journal::{Identity, Instruction, Journal, Record, get_journal_path};
use super::results::{self, Phase, get_results_path};
use super::state::{Counts, RowReceipt, RowState};
use crate::output::start_progress_bar;

/// The outbox keeps this many payments of one call in one batch, in order.
const SEQUENTIAL_ROW_COUNT: usize = 1000;
/// Bounds the memory of one lookup.
const LOOKUP_ROW_COUNT: usize = 100_000;

/// The rows of a file, and what the outbox knows about them.
struct Rows<'a> {
    arguments: &'a FileArguments,
    input_path: &'a Path,
    file: &'a PaymentFile,
    participant: &'a Participant,
    outbox: Outbox,
    states: Vec<RowState>,
    /// The settled payments whose references rows have with other content, by row index.
    conflicts: Vec<(usize, PaymentReceipt)>,
    /// The highest height of any receipt that was found.
    max_height: Height,
    /// Why rows are [`RowState::Blocked`].
    failures: Vec<anyhow::Error>,
}

impl<'a> Rows<'a> {
    async fn open(
        arguments: &'a FileArguments,
        input_path: &'a Path,
        file: &'a PaymentFile,
        participant: &'a Participant,
        options: OutboxOptions,
    ) -> Result<Self> {
        Ok(Self {
            arguments,
            input_path,
            file,
            participant,
            outbox: Outbox::open(participant.clone(), options).await?,
            states: vec![RowState::Unsent; file.transfers.len()],
            conflicts: Vec::new(),
            max_height: Height(0),
            failures: Vec::new(),
        })
    }

    /// Finds the payments of the rows. Without `instruction`, no run has sent this file.
    async fn find_payments(&mut self, instruction: Option<Instruction>) -> Result<()> {
        let file = self.file;
        let get_reference = |index: usize| match instruction {
            Some(instruction) => Some(instruction.get_reference(file, index)),
            None => file.transfers[index].reference,
        };
        let previous_height =
            instruction.map_or(Height(u64::MAX), |instruction| instruction.previous_height);
        if file.count_references() == 0 {
            return self.look_up_keys(get_reference, previous_height).await;
        }
        let directory = self.input_path.with_file_name(".");
        let import = import_journals(&self.outbox, self.participant, &directory).await?;
        self.look_up_keys(get_reference, previous_height).await?;
        let get_alias = |index: usize| {
            Some(derive_alias(
                &file.transfers[index],
                file.transfers[index].reference?,
            ))
        };
        if has_aliases(&self.outbox).await? {
            self.look_up_keys(get_alias, Height(u64::MAX)).await?;
        }
        if !import.blocked_references.is_empty() {
            self.failures = import.failures;
            for (index, state) in self
                .states
                .iter_mut()
                .enumerate()
                .filter(|(_, state)| state.can_be_sent())
            {
                let mut keys = get_reference(index).into_iter().chain(get_alias(index));
                *state = keys
                    .find_map(|key| import.blocked_references.get(&key).copied())
                    .unwrap_or(*state);
            }
        }
        Ok(())
    }

    /// Updates each row that can be sent with the receipt under its key. A rejection up to
    /// `previous_height` is another file's, so the row is attempted again.
    async fn look_up_keys(
        &mut self,
        get_key: impl Fn(usize) -> Option<Reference>,
        previous_height: Height,
    ) -> Result<()> {
        for start_index in (0..self.states.len()).step_by(LOOKUP_ROW_COUNT) {
            let (row_indexes, keys): (Vec<_>, Vec<_>) = (start_index..self.states.len())
                .take(LOOKUP_ROW_COUNT)
                .filter(|&index| self.states[index].can_be_sent())
                .filter_map(|index| Some((index, get_key(index)?)))
                .unzip();
            if keys.is_empty() {
                continue;
            }
            for (index, found) in row_indexes
                .into_iter()
                .zip(self.outbox.find_payments(&keys).await?)
            {
                let Some(
                    found @ PaymentReceipt {
                        payment, receipt, ..
                    },
                ) = found
                else {
                    continue;
                };
                let is_previous = receipt.cursor.height <= previous_height;
                self.max_height = self.max_height.max(receipt.cursor.height);
                if is_previous && !receipt.outcome.is_settled() {
                    continue;
                }
                self.states[index] =
                    if payment == build_payment(&self.file.transfers[index], payment.reference) {
                        RowState::Final(RowReceipt::new(&receipt, is_previous))
                    } else {
                        self.conflicts.push((index, found));
                        RowState::Conflict
                    };
            }
        }
        Ok(())
    }

    /// Fails if a row has the reference of another payment.
    fn check_references(&self) -> Result<()> {
        let mut report_error = build_error_reporter();
        for (
            index,
            PaymentReceipt {
                payment, receipt, ..
            },
        ) in &self.conflicts
        {
            let Payment {
                payer,
                payee,
                amount,
                ..
            } = payment;
            report_error(
                self.file.line_numbers[*index],
                anyhow!(
                    "its reference already paid {amount} minor units from account {payer} to account {payee} in batch {}; another payment needs another reference",
                    receipt.batch_key.id
                ),
            );
        }
        ensure!(
            self.conflicts.is_empty(),
            "{} rows have the references of other payments",
            self.conflicts.len()
        );
        if self.arguments.accept_changed_details {
            return Ok(());
        }
        history::check_text_references(self.input_path, self.file, &self.states, self.participant)
    }

    fn count_sent_rows(&self) -> usize {
        self.states
            .iter()
            .filter(|state| !state.can_be_sent())
            .count()
    }

    /// Checks a file that has no instruction, and commits one. `journal` can hold other payments,
    /// or the batches of an earlier release.
    fn commit_instruction(&self, journal: Option<Journal>) -> Result<(Journal, Instruction)> {
        let (input_path, file) = (self.input_path, self.file);
        let instruction = Instruction::new(file, self.max_height);
        let identity = build_identity(self.participant, file);
        // Otherwise concurrent runs of two copies each find no journal of the other.
        let directory = input_path.with_file_name(".");
        let _directory_lock = std::fs::File::open(&directory)
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot lock {}", directory.display()))?;
        let mut journal = match journal {
            // A run resumes whatever the record holds, so that one conflict does not hide the results.
            Some(journal) if journal.contents().matches_file(file) => journal,
            Some(mut journal) => {
                self.check_references()?;
                if let Some(failure) = self.failures.first() {
                    ensure!(journal.contents().old_batches.is_empty(), "{failure:#}");
                }
                let results_path = get_results_path(input_path);
                if results_path.try_exists()? {
                    std::fs::rename(
                        results_path,
                        input_path.with_extension("previous-results.csv"),
                    )?;
                }
                journal.clear_records(identity);
                journal
            }
            None => {
                self.check_references()?;
                self.check_for_duplicate(&instruction)?;
                let path = get_journal_path(input_path);
                ensure!(
                    !has_contents(&path)?,
                    "another process has started to pay this file"
                );
                Journal::open(&path, identity)?
            }
        };
        journal.commit_record(Record::Instruction(instruction))?;
        Ok((journal, instruction))
    }

    fn check_for_duplicate(&self, instruction: &Instruction) -> Result<()> {
        let sent_count = self.count_sent_rows();
        if self.arguments.allow_duplicate || sent_count == self.states.len() {
            return Ok(());
        }
        history::check_for_duplicate(self.input_path, self.file, instruction, self.participant)?;
        let unreferenced_count = self.states.len() - self.file.count_references();
        ensure!(
            sent_count == 0 || unreferenced_count == 0,
            "the references of {sent_count} rows were already sent, so the {unreferenced_count} rows without a reference may be paid too. Delete those that are, or pass --allow-duplicate to pay them all"
        );
        Ok(())
    }

    async fn close(self) {
        if let Err(error) = self.outbox.close().await {
            print_diagnostic!("warning: {error}");
        }
    }
}

fn has_contents(path: &Path) -> Result<bool> {
    Ok(path.try_exists()? && path.metadata()?.len() > 0)
}

fn build_identity(participant: &Participant, file: &PaymentFile) -> Identity {
    Identity {
        network_id: *participant.client().genesis().network_id(),
        participant: participant.id(),
        payments_digest: file.compute_digest(),
    }
}

/// Returns the number of rows whose references are paid or may be, and sends nothing.
pub async fn count_paid_references(
    arguments: &FileArguments,
    input_path: &Path,
    file: &PaymentFile,
    participant: &Participant,
    options: OutboxOptions,
) -> Result<usize> {
    if file.count_references() == 0 {
        return Ok(0);
    }
    let mut rows = Rows::open(arguments, input_path, file, participant, options).await?;
    rows.find_payments(None).await?;
    let result = rows.check_references().map(|()| rows.count_sent_rows());
    rows.close().await;
    result
}

/// Locks the journal of `file` if it has one, and fails if the file has changed so that its rows
/// cannot be told from the earlier ones.
fn lock_journal(
    arguments: &FileArguments,
    input_path: &Path,
    file: &PaymentFile,
    participant: &Participant,
) -> Result<Option<Journal>> {
    let (path, results_path) = (get_journal_path(input_path), get_results_path(input_path));
    // A concurrent run writes the journal first.
    let has_results = results_path.try_exists()?;
    if !has_contents(&path)? {
        ensure!(
            !has_results,
            "{} exists, but the journal {} is missing or empty, so any row may be paid already. \
             Restore the journal, or compare the results with `saltmarsh statement` and put only the unpaid rows in a file with another name",
            results_path.display(),
            path.display()
        );
        return arguments.check_truncation(file).map(|()| None);
    }
    let journal = Journal::open(&path, build_identity(participant, file))?;
    let contents = journal.contents();
    let is_referenced =
        contents.has_only_own_references() && file.count_references() == file.transfers.len();
    if !contents.matches_file(file) {
        ensure!(
            is_referenced,
            "the payments or their order changed after {} was created, and the original rows may be paid already. \
             To resume, restore the original rows, which the results file lists, and the original mapping or --ignore-column. \
             Put only new or corrected payments in a file with another name",
            path.display()
        );
        return arguments.check_truncation(file).map(|()| Some(journal));
    }
    if arguments.accept_changed_details || (is_referenced && file.text_reference_rows.is_empty()) {
        return Ok(Some(journal));
    }
    let is_unchanged = match contents.instruction {
        Some(instruction) => instruction.details_digest == file.compute_details_digest(),
        None => history::matches_old_run(input_path, file)?,
    };
    ensure!(
        is_unchanged,
        "the accounts and amounts are those for which {} was created, but dates, notes or titles changed. {CHANGED_DETAILS_HELP}",
        path.display()
    );
    Ok(Some(journal))
}

pub struct Run<'a> {
    rows: Rows<'a>,
    instruction: Instruction,
    journal: Journal,
    results_path: PathBuf,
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
        if instruction.is_some() {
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
            SEQUENTIAL_ROW_COUNT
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
                    Ok(paid) => states[chunk[index]]
                        .set(RowState::Final(RowReceipt::new(&paid.receipt, false))),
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
