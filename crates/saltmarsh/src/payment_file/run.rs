//! One run of a payment file: passes the rows that are not final to the outbox.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use parking_lot::Mutex;
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{OutboxError, OutboxOptions, PAYMENTS_PER_BATCH};

use super::admission::{check_journal_absence, lock_journal};
use super::arguments::FileArguments;
use super::compared_files::ComparedFiles;
use super::file::PaymentFile;
use super::history::{History, lock_input_directory};
use super::import::{build_payment, check_executions};
use super::instruction::Instruction;
use super::journal::{Entry, Journal, Record};
use super::lookup::Rows;
use super::manifest::{Claim, encode_rows};
use super::old_batches::OldBatches;
use super::results::{self, Phase, find_results_path, read_results};
use super::state::{Counts, RowReceipt, RowState};
use crate::output::start_progress_bar;

pub struct Run<'a> {
    rows: Rows<'a>,
    instruction: Instruction,
    /// The journal beside the file, and then its copy in the state directory.
    journals: Arc<Mutex<Vec<Journal>>>,
    /// The batches with which an earlier release began this version of the file.
    old_batches: OldBatches,
    pub results_path: PathBuf,
}

impl<'a> Run<'a> {
    /// Does everything that precedes sending, and fails if `file` must not be sent.
    pub async fn prepare(
        arguments: &'a FileArguments,
        input_path: &'a Path,
        file: &'a PaymentFile,
        participant: &'a Participant,
        options: OutboxOptions,
    ) -> Result<Self> {
        let mut journal = lock_journal(arguments, input_path, file, participant)?;
        let has_journal = journal.is_some();
        let mut rows = Rows::open_file(
            arguments,
            input_path,
            file,
            participant,
            options,
            has_journal,
        )
        .await?;
        let contents = journal.as_ref().map(Journal::contents);
        let export = contents.map_or(Ok(None), |contents| rows.find_export(contents))?;
        if let Some(journal) = &mut journal {
            for result in journal
                .contents()
                .old_batches
                .resolve_batches(participant)
                .await
            {
                match result {
                    Ok(record) => journal.commit_record(Record::Batch(record))?,
                    Err(error) => rows.failures.push(error),
                }
            }
        }
        let contents = journal.as_ref().map(Journal::contents);
        let own_contents = contents.filter(|contents| contents.matches_file(file));
        let instruction = own_contents.and_then(|contents| contents.get_instruction());
        // A journal that was restored from before the upgrade lacks its instruction.
        let own_id = own_contents.and_then(|contents| contents.list_ids().last());
        let old_batches = own_contents
            .filter(|contents| contents.entries.len() <= 1)
            .map_or_else(OldBatches::default, |contents| contents.old_batches.clone());
        if own_id.is_some() {
            rows.states.fill(RowState::Unknown);
        }
        let previous_height = instruction.map(|instruction| instruction.previous_height);
        rows.find_payments(own_id, previous_height).await?;
        if own_id.is_none() {
            rows.load_old_transfers().await?;
        }
        check_executions(&rows.outbox, file, &old_batches).await?;
        let gap_end = rows.outbox.get_gap_end().await?;

        let _directory_lock = instruction
            .is_none()
            .then(|| lock_input_directory(input_path))
            .transpose()?;
        let mut history = History::load(input_path, participant)?;
        if own_id.is_none() {
            history
                .recover_generated_rows(&rows.outbox, participant)
                .await?;
        }
        if journal.is_none() {
            check_journal_absence(input_path)?;
        }
        let own = own_id.and_then(|id| history.files.get(&id));
        own.map_or(Ok(()), |own| rows.check_columns(own))?;
        rows.attribute_receipts(&history, own, &old_batches)?;
        rows.retain_rejections(&history, own)?;
        let has_unpaid_rows = rows.states.iter().any(RowState::can_be_sent);
        if has_unpaid_rows {
            file.check_unlabeled_total()?;
        }
        rows.block_unverifiable_rows(&history, own, &old_batches, gap_end)?;
        // Another host can have paid a copy while this file was unfinished.
        let copy_result = match own_id.zip(own_contents.map(|own| rows.find_start_position(own))) {
            Some(admission) => rows
                .check_foreign_files(&history, Some(admission))
                .await
                .map(drop),
            None => Ok(()),
        };
        let instruction = match instruction {
            Some(instruction) => instruction,
            None => rows.admit_file(&history, contents).await?,
        };
        export.map_or(Ok(()), |export| rows.check_new_export(export))?;
        rows.check_input_version()?;
        let journal = rows.prepare_journal(&history, journal)?;
        let run = Self {
            rows,
            instruction,
            journals: Arc::new(Mutex::new(vec![journal])),
            old_batches,
            results_path: find_results_path(input_path)?,
        };
        if has_unpaid_rows && run.results_path.try_exists()? {
            run.check_results_coverage()?;
        }
        run.store_rows(&mut history)?;
        if copy_result.is_err() {
            run.write_results(Phase::BeforeSending)?;
        }
        copy_result.map(|()| run)
    }

    /// Fails if the results name a batch or a generated reference that this run does not know, as
    /// after restoring an old journal, or after losing a record whose history is pruned.
    fn check_results_coverage(&self) -> Result<()> {
        let (Rows { file, states, .. }, path) = (&self.rows, self.results_path.display());
        let receipts = states.iter().filter_map(RowState::get_receipt);
        let mut batch_ids: HashSet<_> = receipts.map(|receipt| receipt.batch_id).collect();
        batch_ids.extend(&self.old_batches.batch_ids);
        let references = file.index_references();
        read_results(&self.results_path, |row| {
            // Another file can have paid a rejected row since.
            if let Some((batch_id, _)) = row.get_position().filter(|_| !row.is_rejected()) {
                ensure!(
                    batch_ids.contains(&batch_id),
                    "the journal is older than {path}, or the payment record is incomplete: they lack batch {batch_id}; restore the latest ones. If a restart of the network reversed that batch, rename the results file"
                );
            }
            if let ("unknown", Some(reference)) = (row.get_field("status"), row.get_reference()) {
                ensure!(
                    self.instruction.is_generated(reference) || references.contains_key(&reference),
                    "the journal is older than {path}: it lacks reference {reference}, which may be paid; restore the latest one"
                );
            }
            Ok(())
        })
    }

    /// Stores the instruction and the current claim of each row in both journals.
    fn store_rows(&self, history: &mut History) -> Result<()> {
        let (
            Rows {
                file,
                states,
                input_path,
                ..
            },
            instruction,
        ) = (&self.rows, self.instruction);
        let mut journals = self.journals.lock();
        let contents = journals[0].contents();
        let stored = history.files.get(&instruction.first_reference);
        let mut entry =
            stored.map_or_else(|| Entry::new(instruction, None), |own| own.entry.clone());
        entry.instruction = instruction;
        // After a signal, the outbox can have added a batch since `history` was loaded.
        if let Some(last) = contents
            .entries
            .last()
            .filter(|last| last.instruction == instruction)
        {
            entry.batches.extend(&last.batches);
        }
        let mut references: Vec<_> = (0..states.len())
            .map(|index| instruction.get_reference(file, index))
            .collect();
        for row in self.old_batches.list_sent_rows() {
            if row.get_transfer().reference.is_none() {
                references[row.row_index] = instruction.generate_reference(row.row_index);
            }
        }
        let claims = (states.iter().zip(&file.transfers)).map(|(state, transfer)| match state {
            // No other stored row accounts for the transfer, which later copies must not repeat.
            RowState::Unconfirmed(_) if transfer.reference.is_none() => Claim::Open,
            _ => state.get_claim(|id| entry.batches.contains_key(&id)),
        });
        let encoding = encode_rows(file, references.into_iter().zip(claims))?;
        let identity = contents.identity;
        let mut manifest = identity.build_manifest(input_path, file, &encoding);
        if let Some(stored) = &entry.manifest {
            manifest.input_versions.clone_from(&stored.input_versions);
            manifest.compared_files.clone_from(&stored.compared_files);
        } else if instruction.compared_until.is_some() {
            manifest.compared_files = ComparedFiles::from_history(history);
        }
        if !manifest.input_versions.contains(&file.input_version) {
            manifest.input_versions.push(file.input_version);
        }
        manifest.revision = entry.get_revision().unwrap_or(0);
        manifest.revision += u64::from(entry.manifest.as_ref() != Some(&manifest));
        entry.manifest = Some(manifest);
        journals[0].commit_entry(&entry, &encoding)?;
        let copy = history.store_copy(identity, &entry, &encoding)?;
        journals.splice(1.., [copy]);
        Ok(())
    }

    /// Judges the transfers that other runs sent meanwhile, and stores the rows if that or a
    /// rejection changes their claims.
    pub fn finish_rows(&mut self) -> Result<()> {
        let Rows {
            input_path,
            participant,
            states,
            ..
        } = &self.rows;
        let is_open = |state: &RowState| match state {
            RowState::Final(receipt) => receipt.outcome.is_settled(),
            state => state.can_be_sent(),
        };
        if self.rows.file.count_references() == 0 && states.iter().all(is_open) {
            return Ok(());
        }
        let mut history = History::load(input_path, participant)?;
        let own = history.files.get(&self.instruction.first_reference);
        let own = own.context("the journal was removed during the run")?;
        self.rows
            .attribute_receipts(&history, Some(own), &self.old_batches)?;
        self.store_rows(&mut history)
    }

    pub fn take_similar_names(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.rows.similar_names)
    }

    pub fn count_rows(&self) -> Counts {
        Counts::new(&self.rows.states)
    }

    pub fn write_results(&self, phase: Phase) -> Result<()> {
        let (file, states) = (self.rows.file, &self.rows.states);
        let old_batch_ids = &self.old_batches.batch_ids;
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
    /// Another run's transfer stays unconfirmed until [`Self::finish_rows`].
    pub async fn send_rows(&mut self, is_sequential: bool) -> Result<()> {
        let Rows {
            file,
            outbox,
            states,
            failures,
            participant,
            ..
        } = &mut self.rows;
        let (journals, client) = (self.journals.clone(), participant.client().clone());
        outbox.set_batch_recorder(move |batch_id| {
            let record = || Record::SentBatch(batch_id, client.min_height());
            let mut journals = journals.lock();
            let result = journals
                .iter_mut()
                .try_for_each(|journal| journal.commit_record(record()));
            result.map_err(|error| OutboxError::Record(format!("{error:#}")))
        });
        let row_indexes: Vec<_> = (0..states.len())
            .take_while(|&index| !(is_sequential && states[index].is_blocked()))
            .filter(|&index| states[index].can_be_sent())
            .collect();
        let blocking_failure = failures
            .drain(..)
            .next()
            .filter(|_| states.iter().any(RowState::is_blocked));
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
                    Ok(paid) => {
                        let is_repeated = paid.is_repeated
                            && (self.instruction.has_shared_references
                                || file.transfers[chunk[index]].reference.is_some());
                        let receipt = RowReceipt::new(&paid.receipt, is_repeated);
                        states[chunk[index]].set(
                            match is_repeated && receipt.outcome.is_settled() {
                                true => RowState::Unconfirmed(receipt),
                                false => RowState::Final(receipt),
                            },
                        );
                    }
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
