//! Decides whether a file resumes its journal, becomes a new instruction, or is refused.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use saltmarsh_client::Participant;

use super::arguments::FileArguments;
use super::file::PaymentFile;
use super::history::{self, CHANGED_DETAILS_HELP};
use super::journal::{Identity, Instruction, Journal, Record, get_journal_path};
use super::lookup::Rows;
use super::results::get_results_path;

/// Locks the journal of `file` if it has one, and fails if the file has changed so that its rows
/// cannot be told from the earlier ones.
pub fn lock_journal(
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
    if arguments.accept_changed_details {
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

impl Rows<'_> {
    /// Checks a file that has no instruction, and commits one. `journal` can hold other payments,
    /// or the batches of an earlier release.
    pub fn commit_instruction(&self, journal: Option<Journal>) -> Result<(Journal, Instruction)> {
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
                    if !self.arguments.allow_duplicate {
                        let previous = journal.contents().instruction;
                        history::check_replaced_references(
                            &results_path,
                            file,
                            &self.states,
                            previous,
                        )?;
                    }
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
