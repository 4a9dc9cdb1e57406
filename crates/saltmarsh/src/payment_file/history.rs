//! Compares a file with the journals and results that earlier runs left in its directory.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Result, anyhow, ensure};
use saltmarsh_client::{Participant, parse_reference};
use saltmarsh_types::{BatchId, Reference, Transfer};

use super::build_error_reporter;
use super::file::{PaymentFile, compute_unordered_digest, sort_details};
use super::journal::{Instruction, JournalReader, get_journal_path, list_own_journals};
use super::results::{ResultsRow, get_results_path, read_results};
use super::state::RowState;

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

/// How the results files show a payment, compared with a row that has its reference.
#[derive(Clone, PartialEq, Eq)]
pub enum EarlierRow {
    Absent,
    /// The results file at this path has other details, and none has equal ones.
    Different(Rc<Path>),
    Equal,
}

/// Returns an entry for each row, which is `Absent` unless another file paid the row.
pub fn find_earlier_rows(
    directories: &BTreeSet<PathBuf>,
    file: &PaymentFile,
    states: &[RowState],
    participant: &Participant,
) -> Result<Vec<EarlierRow>> {
    let (mut indexes_by_position, mut indexes_by_reference) = (HashMap::new(), HashMap::new());
    for (index, state) in states.iter().enumerate() {
        if state
            .get_receipt()
            .is_some_and(|receipt| receipt.is_repeated)
        {
            indexes_by_position.insert(state.get_position(), index);
            indexes_by_reference.insert(file.transfers[index].reference, index);
        }
    }
    let mut earlier_rows = vec![EarlierRow::Absent; states.len()];
    if indexes_by_position.is_empty() {
        return Ok(earlier_rows);
    }
    let mut results_paths = Vec::<Rc<Path>>::new();
    for directory in directories {
        let journals = list_own_journals(directory, participant)?;
        results_paths.extend(journals.map(|(path, _)| get_results_path(&path).into()));
    }
    for results_path in results_paths {
        // Missing or edited results confirm no row.
        let _ = read_results(&results_path, |row| {
            let index = match row.get_field("status") {
                "settled" => indexes_by_position.get(&row.get_position()),
                // An earlier release has text references only in the copied columns.
                "unknown" => row
                    .get_reference()
                    .into_iter()
                    .chain(row.list_extra_fields().map(parse_reference))
                    .find_map(|reference| indexes_by_reference.get(&Some(reference))),
                _ => None,
            };
            if let Some(&index) = index.filter(|&&index| earlier_rows[index] != EarlierRow::Equal) {
                earlier_rows[index] = match has_equal_details(row, file, index) {
                    true => EarlierRow::Equal,
                    false => EarlierRow::Different(Rc::clone(&results_path)),
                };
            }
            Ok(())
        });
    }
    Ok(earlier_rows)
}

/// Fails if an unpaid row can be a payment of the file's `previous` version under another reference,
/// as after a spreadsheet rounds a number or the mapping changes. A later execution date or a new UUID
/// shows that the payment is new.
pub fn check_replaced_references(
    results_path: &Path,
    file: &PaymentFile,
    states: &[RowState],
    previous: Option<Instruction>,
) -> Result<()> {
    let get_content = |transfer: &Transfer| (transfer.payer, transfer.payee, transfer.amount);
    let references: HashSet<_> = file
        .transfers
        .iter()
        .map(|transfer| transfer.reference)
        .collect();
    let (mut removed_payments, mut ignored_uuids) = (HashSet::new(), HashSet::new());
    read_results(results_path, |row| {
        if matches!(row.get_field("status"), "settled" | "unknown")
            && !references.contains(&row.get_reference())
        {
            removed_payments.extend(row.get_transfer().as_ref().map(get_content));
            ignored_uuids.extend(row.list_extra_fields().map(|value| value.parse().ok()));
        }
        Ok(())
    })?;
    let previous_time_ms = previous
        .map(|instruction| instruction.max_execution_time_ms)
        .filter(|&time_ms| time_ms > 0);
    let (mut report_error, mut replaced_count) = (build_error_reporter(), 0);
    for (index, transfer) in file.transfers.iter().enumerate() {
        if states[index].can_be_sent()
            && removed_payments.contains(&get_content(transfer))
            && (file.has_text_reference[index] || ignored_uuids.contains(&transfer.reference))
            && previous_time_ms.is_none_or(|time_ms| file.execution_times_ms[index] <= time_ms)
        {
            replaced_count += 1;
            report_error(
                file.line_numbers[index],
                anyhow!("the file had this payer, payee and amount under another reference"),
            );
        }
    }
    ensure!(
        replaced_count == 0,
        "{replaced_count} rows may be paid already; see {}. If a spreadsheet or the mapping changed their references, restore those. If they are new payments, pass --allow-duplicate",
        results_path.display()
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
    let is_text = file.has_text_reference[row_index];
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
