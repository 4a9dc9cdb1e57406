//! Decides whether the transfer that has a row's reference is that row's payment.
//!
//! A reference can recur in a new payment, as an employee's ID does. A journal has the ID of every
//! batch before it is sent, so the history names the row for which a transfer was made. The current
//! row is `settled` only if it is that row, or a copy of it.

use std::cell::LazyCell;
use std::collections::HashMap;

use anyhow::{Context, Result, anyhow};
use saltmarsh_types::{BatchId, Height, Reference};

use super::file::{DetailsText, PaymentFile, remove_reference};
use super::history::{EarlierFile, History};
use super::lookup::Rows;
use super::manifest::{Claim, ManifestRow};
use super::old_batches::OldBatches;
use super::state::{RowReceipt, RowState};
use super::title_labels::{extends_labels, list_original_titles, parse_digits, replace_number};
use crate::output::format_timestamp;

/// How firmly a stored row is tied to a transfer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Link {
    #[default]
    Absent,
    /// Release 0.3.0, which stored no batch IDs, can have sent the transfer for the row.
    Possible,
    /// The row's instruction sent a batch with that ID. Before protocol version 3, several can.
    Sent,
    /// A run has attributed the transfer to the row.
    Confirmed,
}

impl Link {
    fn new(earlier: &EarlierFile, claim: Claim, receipt: &RowReceipt) -> Self {
        match claim {
            _ if claim == Claim::Position(receipt.batch_id, receipt.index) => Self::Confirmed,
            Claim::Open if earlier.entry.batches.contains_key(&receipt.batch_id) => Self::Sent,
            Claim::Open if earlier.entry.instruction.can_omit_batch(receipt.height) => {
                Self::Possible
            }
            _ => Self::Absent,
        }
    }
}

/// How the file of a stored row relates to the current one.
#[derive(Clone, Copy, Default)]
pub struct FileMatch {
    /// See [`compare_titles`].
    pub has_equal_titles: Option<bool>,
    /// Whether the stored row was copied from the results of the current file.
    pub is_own_retry: bool,
}

/// The stored rows that are tied to the transfer with one row's reference.
#[derive(Clone, Copy, Default)]
struct Evidence<'a> {
    /// The firmest link of the row itself, or of an equal one.
    equal_link: Link,
    /// The firmest link of an equal row of which the file is a sorted copy.
    sorted_link: Link,
    /// Whether a file has an equal row, and the order of the current one.
    is_in_same_order: bool,
    /// The height at which a version of the file had the row rejected.
    rejection_height: Option<Height>,
    /// A file whose row has other details.
    different_file: Option<&'a EarlierFile>,
    has_different_sender: bool,
    /// A file whose row has equal or unknown details, and can be another payment.
    similar_file: Option<&'a EarlierFile>,
}

impl Evidence<'_> {
    fn confirms_row(&self) -> bool {
        // The next export of a payroll can equal the previous one in every byte, but keeps its order.
        let link = match self.is_in_same_order {
            true => self.equal_link,
            false => self.equal_link.max(self.sorted_link),
        };
        match link {
            Link::Absent => false,
            Link::Possible => self.different_file.is_none(),
            Link::Sent => !self.has_different_sender,
            Link::Confirmed => true,
        }
    }
}

/// Finds the current row that a stored one corresponds to.
pub struct RowIndex {
    by_reference: HashMap<Reference, usize>,
    /// Releases 0.1.0 and 0.2.0 sent rows without their references.
    by_position: HashMap<(BatchId, u16), usize>,
}

impl RowIndex {
    pub fn find_row(&self, row: &ManifestRow<'_>) -> Option<usize> {
        let find_position = || match row.claim {
            Claim::Position(batch_id, index) => self.by_position.get(&(batch_id, index)),
            _ => None,
        };
        let index = self.by_reference.get(&row.reference).or_else(find_position);
        index.copied()
    }
}

impl Rows<'_> {
    /// Returns the row's settled transfer, unless only the row's own instruction has its reference.
    fn get_shared_receipt(&self, index: usize) -> Option<&RowReceipt> {
        self.file.transfers[index].reference?;
        let receipt = self.states[index].get_receipt();
        receipt.filter(|receipt| receipt.outcome.is_settled())
    }

    /// Makes each row whose reference has settled either final or unconfirmed. `history` must be
    /// loaded after the receipts were found, and `own` is the file's instruction in it. `old_batches`
    /// are those of the file's journal, which name their rows.
    pub fn attribute_receipts(
        &mut self,
        history: &History,
        own: Option<&EarlierFile>,
        old_batches: &OldBatches,
    ) -> Result<()> {
        let (evidence, is_complete) = self.collect_evidence(history, own);
        let (file, arguments) = (self.file, self.arguments);
        self.changes.clear();
        let mut similar_files = HashMap::new();
        for (index, evidence) in evidence.iter().enumerate() {
            let Some(mut receipt) = self.get_shared_receipt(index).copied() else {
                continue;
            };
            let is_settled = if evidence.confirms_row() || arguments.accept_changed_details {
                true
            } else if receipt.timestamp_ms < file.execution_times[index].latest_ms {
                let time = format_timestamp(receipt.timestamp_ms);
                let change = format!("at {time}, before its execution date");
                self.changes.insert(index, change);
                false
            } else if let Some(other) = evidence.different_file {
                if other.is_in_searched_directory {
                    let change = format!("for a row with other details in {}", other.get_name());
                    self.changes.insert(index, change);
                }
                false
            } else {
                arguments.accept_already_paid
                    || (is_complete && evidence.similar_file.is_none() && file.has_uuid(index))
            };
            let similar_file = evidence.different_file.or(evidence.similar_file);
            if let Some(other) = similar_file.filter(|_| !is_settled) {
                similar_files.insert(other.entry.instruction.first_reference, other);
            }
            receipt.is_repeated =
                own.is_none_or(|own| Link::new(own, Claim::Open, &receipt) == Link::Absent);
            self.states[index] = match is_settled {
                true => RowState::Final(receipt),
                false => RowState::Unconfirmed(receipt),
            };
        }
        self.similar_names = similar_files
            .into_values()
            .map(EarlierFile::get_name)
            .collect();
        own.map_or(Ok(()), |own| self.attribute_generated_receipts(own))?;
        for (index, state) in old_batches.list_states() {
            *self
                .states
                .get_mut(index)
                .context("the journal has more rows than the file")? = state;
        }
        Ok(())
    }

    /// Returns the evidence for each row, and whether every journal was readable.
    fn collect_evidence<'a>(
        &self,
        history: &'a History,
        own: Option<&EarlierFile>,
    ) -> (Vec<Evidence<'a>>, bool) {
        let is_own = |file: &EarlierFile| own.is_some_and(|own| std::ptr::eq(own, file));
        let mut exclusive_batches = own.map(|own| own.entry.batches.clone()).unwrap_or_default();
        for other in history.files.values().filter(|file| !is_own(file)) {
            for batch_id in other.entry.batches.keys() {
                exclusive_batches.remove(batch_id);
            }
        }
        let mut evidence = vec![Evidence::default(); self.states.len()];
        let mut unknown_files = Vec::from_iter(history.files.values());
        unknown_files.retain(|file| file.entry.manifest.is_none() && !is_own(file));
        let mut by_position = HashMap::new();
        for (index, evidence) in evidence.iter_mut().enumerate() {
            let Some(receipt) = self.get_shared_receipt(index) else {
                continue;
            };
            if exclusive_batches.contains_key(&receipt.batch_id) {
                evidence.equal_link = Link::Confirmed;
                continue;
            }
            by_position.insert((receipt.batch_id, receipt.index), index);
            let mut files = unknown_files.iter().copied();
            evidence.similar_file =
                files.find(|file| file.entry.instruction.can_omit_batch(receipt.height));
            if let Some(own) = own.filter(|own| own.entry.manifest.is_none()) {
                evidence.equal_link = Link::new(own, Claim::Open, receipt);
            }
        }
        let mut is_complete = history.unreadable_journals.is_empty();
        if !by_position.is_empty() {
            let row_index = RowIndex {
                by_reference: self.file.index_references(),
                by_position,
            };
            let source_results = LazyCell::new(|| self.compare_source_titles(history, &row_index));
            let versions = history.files.values();
            for version in versions.filter(|file| self.continues_version(file, &row_index)) {
                // The next loop reports an error.
                let _ = version.visit_rows(|row| {
                    if let (Claim::Rejected(receipt), Some(index)) =
                        (row.claim, row_index.find_row(row))
                    {
                        evidence[index].rejection_height = Some(receipt.height);
                    }
                });
            }
            for earlier in history.files.values() {
                let file_result = LazyCell::new(|| compare_titles(earlier, self.file));
                let compare_files = |index: usize| match earlier.omits_titles() {
                    // The file from which a retry was copied can be unknown, and so can its titles.
                    _ if self.file.omits_titles() => FileMatch::default(),
                    true => source_results[index],
                    false => FileMatch {
                        has_equal_titles: *file_result,
                        is_own_retry: false,
                    },
                };
                let result = self.add_evidence(
                    earlier,
                    is_own(earlier),
                    &row_index,
                    compare_files,
                    &mut evidence,
                );
                if let Err(error) = result {
                    print_diagnostic!("warning: {error:#}");
                    is_complete = false;
                }
            }
        }
        (evidence, is_complete)
    }

    /// Whether `earlier` is a version of the file, and one of the two has all payments of the other.
    /// Otherwise the file can be the next payroll, which a retry of `earlier` has not paid.
    pub(super) fn continues_version(&self, earlier: &EarlierFile, row_index: &RowIndex) -> bool {
        let (mut shared_count, mut has_other_payments) = (0, false);
        let add_row = |row: &ManifestRow<'_>| match row_index.find_row(row) {
            Some(_) => shared_count += 1,
            None => has_other_payments |= row.claim.may_be_paid(),
        };
        earlier.is_version
            && earlier.visit_rows(add_row).is_ok()
            && (!has_other_payments || shared_count == self.file.count_references())
    }

    fn add_evidence<'a>(
        &self,
        earlier: &'a EarlierFile,
        is_own: bool,
        row_index: &RowIndex,
        compare_files: impl Fn(usize) -> FileMatch,
        evidence: &mut [Evidence<'a>],
    ) -> Result<()> {
        let file = self.file;
        let columns = file.match_columns(earlier.get_detail_names());
        let (mut equal_rows, mut shared_count, mut has_other_payments) = (Vec::new(), 0, false);
        let (mut last_index, mut is_sorted, mut has_foreign_payments) = (None, false, false);
        earlier.visit_rows(|row| {
            let Some(index) = row_index.find_row(row) else {
                // Another file's unconfirmed row tells the files apart too.
                has_other_payments |=
                    row.claim.may_be_paid() || (row.claim == Claim::Unpaid && !earlier.is_version);
                return;
            };
            shared_count += 1;
            is_sorted |= last_index.replace(index) > Some(index);
            let Some(receipt) = self.get_shared_receipt(index) else {
                return;
            };
            let link = Link::new(earlier, row.claim, receipt);
            has_foreign_payments |=
                link == Link::Absent && !matches!(row.claim, Claim::Rejected(_));
            if link == Link::Absent || is_own {
                evidence[index].equal_link = evidence[index].equal_link.max(link);
                return;
            }
            let due_time_ms = receipt.timestamp_ms.max(row.execution_time.latest_ms);
            let FileMatch {
                has_equal_titles,
                is_own_retry,
            } = compare_files(index);
            if has_equal_titles == Some(false)
                || file.execution_times[index].latest_ms > due_time_ms
                || !file.has_equal_details(index, row.list_details())
                || file.has_changed_column(index, row, &columns)
            {
                let known_file = evidence[index].different_file;
                evidence[index].different_file = known_file
                    .filter(|file| file.is_in_searched_directory)
                    .or(Some(earlier));
                evidence[index].has_different_sender |= link == Link::Sent;
            } else {
                evidence[index].similar_file = Some(earlier);
                // Results lack invalid bytes as they lack titles, so a retry's sources decide on both.
                let is_equal = has_equal_titles.is_some()
                    && (earlier.omits_titles() || file.has_equal_bytes(index, row.raw_checksum));
                if is_equal && is_own_retry {
                    evidence[index].equal_link = evidence[index].equal_link.max(link);
                } else if is_equal {
                    equal_rows.push((index, link));
                }
            }
        })?;
        // If each file has payments that the other lacks, an equal row can be a recurring payment.
        let is_part = shared_count == file.count_references();
        // A retry can also be copied from the input. It then has only rows that were rejected, and
        // unless those are all rows, it differs from the next export.
        let can_be_retry = !is_part && !has_other_payments && !has_foreign_payments;
        let start_height = earlier.entry.instruction.previous_height;
        let run_time = LazyCell::new(|| earlier.read_run_time().unwrap_or_default());
        for (index, link) in equal_rows {
            let evidence = &mut evidence[index];
            let was_rejected =
                (evidence.rejection_height).is_some_and(|height| height <= start_height);
            if file.has_identity(index)
                || (earlier.is_version && (is_part || !has_other_payments))
                || (can_be_retry && was_rejected)
            {
                evidence.equal_link = evidence.equal_link.max(link);
            } else if is_sorted
                && !has_other_payments
                && earlier.is_in_searched_directory
                // Earlier releases accepted a sorted copy of their files at any time.
                && (earlier.get_start_height().is_none()
                    || self.is_written_near_receipts(&self.states[index..=index], *run_time))
            {
                evidence.sorted_link = evidence.sorted_link.max(link);
            }
            evidence.is_in_same_order |= !is_sorted;
        }
        Ok(())
    }

    /// Keeps the rejections of every version of the file final, because such a row may have been
    /// paid in another way since. A later date in a new version asks for another attempt.
    pub fn retain_rejections(
        &mut self,
        history: &History,
        own: Option<&EarlierFile>,
    ) -> Result<()> {
        let indexes = LazyCell::new(|| self.index_unpaid_rows(own));
        let (versions, mut rejections) = (history.files.values(), Vec::new());
        for earlier in versions.filter(|file| file.is_version) {
            let is_own = own.is_some_and(|own| std::ptr::eq(own, earlier));
            // A killed run has not stored its rejections.
            let find_rejection = |index: usize| {
                let &(height, state) = self.rejections.get(&index)?;
                (height > earlier.entry.instruction.previous_height).then_some((index, state))
            };
            if earlier.entry.manifest.is_none() {
                rejections.extend(self.rejections.keys().copied().filter_map(find_rejection));
            }
            earlier.visit_rows(|row| {
                if let Some(&index) = indexes.get(&row.reference)
                    && remove_reference(&self.file.transfers[index]) == row.transfer
                    && (is_own || !self.file.execution_times[index].is_after(row.execution_time))
                {
                    rejections.extend(match row.claim {
                        Claim::Rejected(receipt) => Some((index, RowState::Final(receipt))),
                        _ => find_rejection(index),
                    });
                }
            })?;
        }
        drop(indexes);
        rejections.retain(|&(index, _)| self.states[index].can_be_sent());
        if own.is_none() && !rejections.is_empty() {
            print_diagnostic!(
                "warning: rows that were rejected in an earlier version of this file stay rejected; to retry them, copy them to a file with another name"
            );
        }
        for (index, state) in rejections {
            self.states[index] = state;
        }
        Ok(())
    }

    /// Returns the index of each row that can be sent, by its own and by its generated reference.
    fn index_unpaid_rows(&self, own: Option<&EarlierFile>) -> HashMap<Reference, usize> {
        let indexes = (0..self.states.len()).filter(|&index| self.states[index].can_be_sent());
        let list_entries = |index: usize| {
            let generated = own.map(|own| own.entry.instruction.generate_reference(index));
            let references = generated
                .into_iter()
                .chain(self.file.transfers[index].reference);
            references.map(move |reference| (reference, index))
        };
        indexes.flat_map(list_entries).collect()
    }

    /// Blocks each row that a stored one may have paid in a batch that the record cannot show: one
    /// up to `gap_end`, or one that is missing from `old_batches`, those of the file's own journal.
    pub fn block_unverifiable_rows(
        &mut self,
        history: &History,
        own: Option<&EarlierFile>,
        old_batches: &OldBatches,
        gap_end: Height,
    ) -> Result<()> {
        let has_gap = gap_end > Height(0);
        if !has_gap && old_batches.batch_ids.is_empty() {
            return Ok(());
        }
        let indexes = self.index_unpaid_rows(own);
        let files = match has_gap {
            _ if indexes.is_empty() => Vec::new(),
            true => history.files.values().collect(),
            false => Vec::from_iter(own),
        };
        for earlier in files {
            let can_be_pruned = earlier.entry.can_have_batch_at(gap_end);
            let mut blocked_rows = Vec::new();
            let is_own = own.is_some_and(|own| std::ptr::eq(own, earlier));
            if can_be_pruned && is_own && earlier.entry.manifest.is_none() {
                blocked_rows.extend(indexes.values().map(|&index| (index, Claim::Open)));
            }
            earlier.visit_rows(|row| {
                let may_be_paid = match row.claim {
                    Claim::Unpaid | Claim::Rejected(_) => false,
                    Claim::Open => can_be_pruned,
                    Claim::Position(batch_id, _) => !old_batches.batch_ids.contains(&batch_id),
                };
                let index = indexes.get(&row.reference).filter(|_| may_be_paid);
                blocked_rows.extend(index.map(|&index| (index, row.claim)));
            })?;
            if !blocked_rows.is_empty() {
                let cause = match has_gap {
                    true => {
                        "that the validators have pruned, which --accept-pruned-history does not cover. Restore the payment record, configure an endpoint that retains the blocks, or look the rows up in an archive"
                    }
                    false => {
                        "that its journal lacks. Restore the latest journal, or look the rows up with `saltmarsh statement`"
                    }
                };
                self.failures.push(anyhow!(
                    "the unknown rows are not sent, because a run of {} may have paid them in batches {cause}. Pay those that are unpaid from another file, with new references and --allow-duplicate",
                    earlier.get_name()
                ));
            }
            for (index, claim) in blocked_rows {
                self.states[index] = match claim {
                    Claim::Position(batch_id, index) => RowState::Blocked(batch_id, index),
                    _ if self.states[index].is_blocked() => continue,
                    _ => RowState::Unverifiable,
                };
            }
        }
        Ok(())
    }
}

/// Returns `None` if the titles of `earlier` are unknown and matter, or if only `earlier` has titles.
pub fn compare_titles(earlier: &EarlierFile, file: &PaymentFile) -> Option<bool> {
    let manifest = earlier.entry.manifest.as_ref()?;
    match &manifest.titles {
        Some(titles) if file.detail_titles.is_empty() => titles.is_empty().then_some(true),
        None if file.detail_titles.is_empty() && earlier.omits_titles() => Some(true),
        Some(titles) => Some(
            *titles == file.detail_titles
                || manifest.titles_digest == Some(file.compute_titles_digest())
                || (earlier.is_version
                    && extends_labels(titles, &file.detail_titles)
                    && !file.can_be_next_period()),
        ),
        None => {
            // Release 0.3.0 stored a digest of the titles, with the total and the row count of that time.
            let (mut total, mut row_count) = (0, 0);
            let columns = file.match_columns(earlier.get_detail_names());
            let mut column_sums = vec![0; columns.len()];
            let add_row = |row: &ManifestRow<'_>| {
                for (sum, column) in column_sums.iter_mut().zip(&columns) {
                    *sum += column.map_or(0, |column| parse_digits(row.get_detail(column)));
                }
                total += u128::from(row.transfer.amount);
                row_count += 1;
            };
            earlier.visit_rows(add_row).ok()?;
            let replace_numbers = |titles: &[String], old_number, new_number| {
                // Only a total or a footer differs from its label.
                let replace = |title: &String| match file.detail_titles.binary_search(title) {
                    Ok(_) => title.clone(),
                    Err(_) => replace_number(title, old_number, new_number),
                };
                Vec::from_iter(titles.iter().map(replace))
            };
            let replace_sums = |titles: &[String]| {
                let sums = column_sums.iter().enumerate().filter(|&(_, &sum)| sum > 0);
                sums.fold(titles.to_vec(), |titles, (column, &sum)| {
                    let indexes = 0..file.transfers.len();
                    let values = indexes.map(|index| parse_digits(file.get_detail(index, column)));
                    replace_numbers(&titles, values.sum(), sum)
                })
            };
            let is_equal = |titles: &[String]| {
                let mut details = DetailsText::new(titles);
                let result = earlier.visit_rows(|row| details.add_row(row.list_details()));
                result.is_ok()
                    && earlier.entry.instruction.details_digest == details.compute_digest()
            };
            let matches_titles =
                |titles: &[String]| is_equal(titles) || is_equal(&replace_sums(titles));
            let matches_digest = |titles: &[String]| {
                let old_totals = replace_numbers(titles, file.compute_total(), total);
                let new_count = file.transfers.len() as u128;
                let old_counts = replace_numbers(&old_totals, new_count, row_count as u128);
                is_equal(titles) || matches_titles(&old_totals) || matches_titles(&old_counts)
            };
            let is_extension = || {
                earlier.is_version
                    && !file.can_be_next_period()
                    && list_original_titles(file, row_count).any(|titles| matches_digest(&titles))
            };
            (matches_digest(&file.titles) || is_extension()).then_some(true)
        }
    }
}
