//! Decides whether a file resumes its journal, becomes a new instruction, or is refused.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::OutboxOptions;

use super::arguments::FileArguments;
use super::file::PaymentFile;
use super::history::{EarlierFile, History};
use super::instruction::Instruction;
use super::journal::{Contents, Identity, Journal, JournalReader, get_journal_path};
use super::lookup::Rows;
use super::old_batches::OldBatches;
use super::old_results::matches_old_run;
use super::results::{find_results_path, get_previous_results_path};

pub const CHANGED_DETAILS_HELP: &str = "If they are the same payments, pass --accept-changed-details, which pays no row again. \
    New payments need a file with another name, and new references or else --allow-duplicate";

/// Locks the journal of `file` if it has one, and fails if the file has changed so that its rows
/// cannot be told from the earlier ones.
pub fn lock_journal(
    arguments: &FileArguments,
    input_path: &Path,
    file: &PaymentFile,
    participant: &Participant,
) -> Result<Option<Journal>> {
    let (path, results_path) = (get_journal_path(input_path), find_results_path(input_path)?);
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
    check_changes(arguments, input_path, file, journal.contents())?;
    Ok(Some(journal))
}

/// Makes the checks of a run, but sends nothing and commits no instruction. Returns the number of
/// rows whose references are paid or may be.
pub async fn check_file(
    arguments: &FileArguments,
    input_path: &Path,
    file: &PaymentFile,
    participant: &Participant,
    options: OutboxOptions,
) -> Result<usize> {
    let (path, mut contents) = (get_journal_path(input_path), None);
    if has_contents(&path)? {
        let result = JournalReader::open(&path).and_then(|mut reader| reader.read_contents());
        let result = result.with_context(|| format!("cannot read {}", path.display()));
        check_changes(arguments, input_path, file, contents.insert(result?))?;
    }
    let is_resumed = contents
        .as_ref()
        .is_some_and(|contents| contents.matches_file(file));
    let has_journal = contents.is_some();
    let mut rows = Rows::open_file(
        arguments,
        input_path,
        file,
        participant,
        options,
        has_journal,
    )
    .await?;
    rows.find_payments(None, None).await?;
    let sent_count = rows.count_sent_rows();
    if !is_resumed {
        rows.load_old_transfers().await?;
        let mut history = History::load(input_path, participant)?;
        history
            .recover_generated_rows(&rows.outbox, participant)
            .await?;
        rows.attribute_receipts(&history, None, &OldBatches::default())?;
        rows.retain_rejections(&history, None)?;
        rows.admit_file(&history, contents.as_ref()).await?;
    }
    if let Some(contents) = &contents {
        if let Some(instruction) = contents.get_instruction().filter(|_| is_resumed) {
            let (id, height) = (instruction.first_reference, instruction.previous_height);
            rows.find_payments(Some(id), Some(height)).await?;
            // These states lack the rows that release 0.1.0 or 0.2.0 has paid.
            if contents.old_batches.list_transfers().next().is_none() {
                let start = rows.find_start_position(contents);
                let history = History::load(input_path, participant)?;
                rows.check_foreign_files(&history, Some((id, start)))
                    .await?;
            }
        }
        let export = rows.find_export(contents)?;
        export.map_or(Ok(()), |export| rows.check_new_export(export))?;
    }
    if rows.count_sent_rows() < rows.states.len() {
        file.check_unlabeled_total()?;
    }
    let result = rows.check_references();
    rows.close().await;
    result.map(|()| sent_count)
}

fn check_changes(
    arguments: &FileArguments,
    input_path: &Path,
    file: &PaymentFile,
    contents: &Contents,
) -> Result<()> {
    let path = get_journal_path(input_path);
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
        return arguments.check_truncation(file);
    }
    if arguments.accept_changed_details {
        return Ok(());
    }
    let is_unchanged = match contents.get_instruction() {
        Some(instruction) => instruction.details_digest == file.compute_details_digest(),
        // A run that was killed before its first record has sent nothing.
        None if contents.derive_old_id().is_none()
            && !find_results_path(input_path)?.try_exists()? =>
        {
            return arguments.check_truncation(file);
        }
        None => matches_old_run(input_path, file)?,
    };
    ensure!(
        is_unchanged,
        "the accounts and amounts are those for which {} was created, but dates, notes or titles changed. {CHANGED_DETAILS_HELP}",
        path.display()
    );
    Ok(())
}

impl Rows<'_> {
    /// Checks a file that has no instruction, and returns one. `contents` are those of its journal,
    /// which can have other payments, or the batches of an earlier release.
    pub async fn admit_file(
        &mut self,
        history: &History,
        contents: Option<&Contents>,
    ) -> Result<Instruction> {
        let mut instruction = Instruction::new(self.file, self.max_height);
        let matching_contents = contents.filter(|contents| contents.matches_file(self.file));
        match matching_contents.and_then(Contents::derive_old_id) {
            // A run resumes whatever the record holds, so that one conflict does not hide the results.
            Some(id) => instruction.first_reference = id,
            None => {
                self.check_references()?;
                let previous = contents.and_then(|contents| contents.list_ids().last());
                self.check_for_duplicates(history, &instruction, previous)
                    .await?;
                self.check_old_transfers(history)?;
                self.check_pruned_transfers()?;
                let shared_id = self.find_shared_id(history, &instruction).await;
                // Its error comes first, because it names the rows.
                instruction.compared_until = Some(self.check_foreign_files(history, None).await?);
                if let Some(id) = shared_id? {
                    instruction.set_shared_id(id);
                }
            }
        }
        Ok(instruction)
    }

    /// Fails if columns have exchanged their values, or invalid bytes have changed, since `own` was
    /// stored. Its digest omits both.
    pub fn check_columns(&self, own: &EarlierFile) -> Result<()> {
        let (file, manifest) = (self.file, own.entry.manifest.as_ref());
        let mut versions = manifest
            .into_iter()
            .flat_map(|manifest| &manifest.input_versions);
        if self.arguments.accept_changed_details
            || versions.clone().next().is_none()
            || versions.any(|version| *version == file.input_version)
        {
            return Ok(());
        }
        let columns = file.match_columns(own.get_detail_names());
        let (mut row_index, mut has_changed) = (0, false);
        own.visit_rows(|row| {
            has_changed |= file.has_changed_column(row_index, row, &columns)
                || !file.has_equal_bytes(row_index, row.raw_checksum);
            row_index += 1;
        })?;
        ensure!(
            !has_changed,
            "dates, notes or titles changed their columns, or bytes that are invalid in the file's encoding. {CHANGED_DETAILS_HELP}"
        );
        Ok(())
    }

    /// Returns the journal for a new instruction. An existing one keeps its earlier versions.
    pub fn prepare_journal(&self, history: &History, journal: Option<Journal>) -> Result<Journal> {
        let Some(mut journal) = journal else {
            let path = get_journal_path(self.input_path);
            return Journal::open(&path, build_identity(self.participant, self.file));
        };
        if journal.contents().matches_file(self.file) {
            return Ok(journal);
        }
        // The rows of an earlier release's run are not in the journal yet.
        let previous_id = journal.contents().list_ids().last();
        if let Some(previous) = previous_id.and_then(|id| history.files.get(&id)) {
            journal.commit_entry(&previous.entry, &previous.read_encoding()?)?;
        }
        let results_path = find_results_path(self.input_path)?;
        if results_path.try_exists()? {
            std::fs::rename(results_path, get_previous_results_path(self.input_path))?;
        }
        Ok(journal)
    }
}

/// Fails if another run has created the journal since [`lock_journal`] found none.
pub fn check_journal_absence(input_path: &Path) -> Result<()> {
    ensure!(
        !has_contents(&get_journal_path(input_path))?,
        "another process has started to pay this file"
    );
    Ok(())
}

fn has_contents(path: &Path) -> Result<bool> {
    Ok(path.try_exists()? && path.metadata()?.len() > 0)
}

pub fn build_identity(participant: &Participant, file: &PaymentFile) -> Identity {
    Identity {
        network_id: *participant.client().genesis().network_id(),
        participant: participant.id(),
        payments_digest: file.compute_digest(),
    }
}
