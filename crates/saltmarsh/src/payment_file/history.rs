//! Compares a file with the journals and results that earlier runs left in its directory.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use saltmarsh_client::Participant;
use saltmarsh_types::{BatchId, Reference};

use super::build_error_reporter;
use super::file::{PaymentFile, compute_unordered_digest, sort_details};
use super::journal::{Instruction, JournalReader, get_journal_path, list_own_journals};
use super::results::{ResultsRow, get_results_path, read_results};
use super::state::RowState;
use crate::output::format_timestamp;

/// A journal of an earlier release that is larger than these two bounds has more rows.
const MAX_JOURNAL_BYTES_PER_ROW: usize = 400;
const MAX_JOURNAL_OVERHEAD_BYTES: usize = 100_000;

pub const CHANGED_DETAILS_HELP: &str = "If they are the same payments, pass --accept-changed-details, which pays no row again. \
    New payments need a file with another name, and new references or else --allow-duplicate";

/// Fails if another file in the directory had the payments of `file`, in any order, and references
/// cannot tell whether they are the same ones.
pub fn check_for_duplicate(
    input_path: &Path,
    file: &PaymentFile,
    instruction: &Instruction,
    participant: &Participant,
) -> Result<()> {
    let unreferenced_digest = file.compute_unreferenced_digest();
    let max_size_bytes =
        MAX_JOURNAL_OVERHEAD_BYTES + MAX_JOURNAL_BYTES_PER_ROW * file.transfers.len();
    let is_duplicate = |mut reader: JournalReader| {
        let digest = reader.identity().payments_digest;
        if digest == unreferenced_digest
            || (digest == instruction.payments_digest && instruction.has_generated_references)
        {
            return true;
        }
        reader.records_size_bytes() <= max_size_bytes as u64
            && reader.read_contents().is_ok_and(|other| {
                let digest = other.instruction.map_or_else(
                    || compute_unordered_digest(other.old_batches.list_transfers()),
                    |other| other.unordered_digest,
                );
                digest == instruction.unordered_digest
                    && (instruction.has_generated_references || !other.has_only_own_references())
            })
    };
    for (path, reader) in list_own_journals(&input_path.with_file_name("."), participant)? {
        let name = path.file_name().unwrap_or_default();
        ensure!(
            Some(name) == input_path.file_name() || !is_duplicate(reader),
            "{} had exactly the same payments. To resume, use that file name; to pay every row a second time, pass --allow-duplicate",
            name.display()
        );
    }
    Ok(())
}

/// Fails if a paid text reference appears to recur in a new payment, as an employee number does.
pub fn check_text_references(
    input_path: &Path,
    file: &PaymentFile,
    states: &[RowState],
    participant: &Participant,
) -> Result<()> {
    let (mut report_error, mut changed_count) = (build_error_reporter(), 0);
    let mut report_change = |row_index: usize, evidence: String| {
        changed_count += 1;
        report_error(
            file.line_numbers[row_index],
            anyhow!("its reference was already paid {evidence}"),
        );
    };
    let mut paid_rows = HashMap::new();
    for &(row_index, execution_time_ms) in &file.text_reference_rows {
        match states[row_index].get_settled_receipt() {
            Some(receipt) if receipt.timestamp_ms < execution_time_ms => {
                report_change(
                    row_index,
                    format!(
                        "at {}, before its execution date",
                        format_timestamp(receipt.timestamp_ms)
                    ),
                );
            }
            Some(receipt) => drop(paid_rows.insert((receipt.batch_id, receipt.index), row_index)),
            None => {}
        }
    }
    for (path, _) in list_own_journals(&input_path.with_file_name("."), participant)? {
        let results_path = get_results_path(&path);
        if paid_rows.is_empty() || !results_path.is_file() {
            continue;
        }
        read_results(&results_path, |row| {
            if let Some(row_index) = row
                .get_position()
                .and_then(|position| paid_rows.remove(&position))
                && !has_equal_details(row, file, row_index)
            {
                report_change(
                    row_index,
                    format!("for a row with other details in {}", results_path.display()),
                );
            }
            Ok(())
        })?;
    }
    ensure!(
        changed_count == 0,
        "{changed_count} rows differ from the payments that their references identify. {CHANGED_DETAILS_HELP}"
    );
    Ok(())
}

/// Whether `file` has the details with which an earlier release paid it. Its journals lack them,
/// and its results lack the titles, so where those matter the file must be older than the journal.
pub fn matches_old_run(input_path: &Path, file: &PaymentFile) -> Result<bool> {
    let results_path = get_results_path(input_path);
    let has_results = results_path.try_exists()?;
    let (mut row_count, mut is_equal) = (0, true);
    if has_results {
        read_results(&results_path, |row| {
            is_equal &= row_count < file.transfers.len() && has_equal_details(row, file, row_count);
            row_count += 1;
            Ok(())
        })?;
    }
    let has_details = !file.extra_names.is_empty() || file.count_references() > 0;
    if !file.titles.is_empty() || (has_details && row_count < file.transfers.len()) {
        is_equal &= input_path.metadata()?.modified()?
            <= get_journal_path(input_path).metadata()?.modified()?;
    }
    Ok(is_equal)
}

fn has_equal_details(old_row: &ResultsRow<'_>, file: &PaymentFile, row_index: usize) -> bool {
    let new_values = sort_details(file.list_extra_fields(row_index));
    let mut old_values = sort_details(old_row.list_extra_fields());
    let is_text = file
        .text_reference_rows
        .binary_search_by_key(&row_index, |row| row.0)
        .is_ok();
    if let Some(reference) = file.transfers[row_index]
        .reference
        .filter(|&reference| !is_text && old_row.get_reference() != Some(reference))
    {
        // The release must have ignored the column with this UUID.
        let Some(index) = old_values
            .iter()
            .position(|value| value.parse::<Reference>() == Ok(reference))
        else {
            return false;
        };
        old_values.remove(index);
    }
    old_values == new_values
}

/// Fails if the results at `path` name a batch that no row's state accounts for, as after restoring
/// an old journal, or after losing a record whose history is pruned.
pub fn check_results_coverage(
    path: &Path,
    states: &[RowState],
    old_batch_ids: &HashSet<BatchId>,
) -> Result<()> {
    let batch_ids: HashSet<_> = states
        .iter()
        .filter_map(RowState::get_receipt)
        .map(|receipt| receipt.batch_id)
        .collect();
    read_results(path, |row| match row.get_position() {
        // Another file can have paid a rejected row since.
        Some((batch_id, _))
            if !row.is_rejected()
                && !batch_ids.contains(&batch_id)
                && !old_batch_ids.contains(&batch_id) =>
        {
            Err(anyhow!(
                "the journal is older than {}, or the payment record is incomplete: they lack batch {batch_id}; restore the latest ones",
                path.display()
            ))
        }
        _ => Ok(()),
    })
}
