//! Refuses a new instruction whose unpaid rows can be earlier payments under other references. The
//! chain cannot tell, so each row is compared with the stored rows that have its accounts and amount.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use saltmarsh_types::{Reference, Transfer};

use super::attribution::compare_titles;
use super::build_error_reporter;
use super::file::{PaymentFile, TimeRange, compute_unordered_digest, remove_reference};
use super::history::{EarlierFile, History};
use super::instruction::{Instruction, get_source_id};
use super::lookup::Rows;
use super::manifest::{Claim, ManifestRow};
use super::old_results::describe_missing_results;
use super::row::is_absent_reference;
use super::source_rows::SourceRow;
use super::spelling::Spelling;
use super::stored_payments::StoredPayments;
use super::unpaid_rows::{ReferenceKind, UnpaidRows, get_sort_key};

const UNKNOWN_ROWS_HELP: &str =
    "or check with `saltmarsh statement` that the rows are unpaid, and pass --allow-duplicate";
/// An export can list a rejected row again with a later date. The next month's date is at least this much later.
const MIN_PERIOD_AFTER_RETRY_MS: u64 = 25 * 24 * 60 * 60 * 1000;
/// Among more rows with equal accounts and amounts, two text references can have a low index by chance.
const MAX_LOW_INDEX_ROW_COUNT: usize = 64;

impl Rows<'_> {
    /// `previous` is the instruction that `instruction` replaces in the file's journal.
    pub async fn check_for_duplicates(
        &self,
        history: &History,
        instruction: &Instruction,
        previous: Option<Reference>,
    ) -> Result<()> {
        let (file, sent_count) = (self.file, self.count_sent_rows());
        if self.arguments.allow_duplicate || sent_count == self.states.len() {
            return Ok(());
        }
        if previous.is_none() {
            check_siblings(history, file, instruction)?;
        }
        let unreferenced_count = self.states.len() - file.count_references();
        ensure!(
            sent_count == 0 || unreferenced_count == 0,
            "the references of {sent_count} rows were already sent, so the {unreferenced_count} rows without a reference may be paid too. Delete those that are, or pass --allow-duplicate to pay them all"
        );
        let unpaid = UnpaidRows::new(self, history);
        unpaid.check_combined_retry(self, history)?;
        for journal in &history.unreadable_journals {
            ensure!(
                journal.is_forbidden()
                    && unpaid
                        .row_indexes
                        .iter()
                        .all(|&index| unpaid.has_stable_reference(index)),
                "cannot read the journal {}, whose file may have paid these rows already: {:#}. Make it readable or restore it, {UNKNOWN_ROWS_HELP}. Later files are refused too, until it is readable or moved to another directory",
                journal.path.display(),
                journal.error
            );
        }
        let stored = StoredPayments::load(&unpaid, history, &self.outbox).await?;
        let check_files = |rejections: &Rejections| {
            let mut files = history.files.iter();
            files.try_for_each(|(&id, earlier)| match id == instruction.first_reference {
                true => Ok(()),
                false => {
                    let is_previous = Some(id) == previous;
                    unpaid.check_file(
                        history,
                        earlier,
                        instruction,
                        is_previous,
                        &stored,
                        rejections,
                    )
                }
            })
        };
        let mut rejections = Rejections::default();
        check_files(&rejections)?;
        let references = Vec::from_iter(rejections.references.take());
        if references.is_empty() {
            return Ok(());
        }
        let payments = self.outbox.find_payments(&references).await?;
        rejections.settled_transfers = (payments.into_iter().flatten())
            .filter(|paid| paid.receipt.outcome.is_settled())
            .map(|paid| paid.payment.into())
            .collect();
        match rejections.settled_transfers.is_empty() {
            true => Ok(()),
            false => check_files(&rejections),
        }
    }

    /// Repeats the comparison for the instruction `own_id`, which resumes, with the stored rows that
    /// `settled_transfers` have retried since its admission. Returns each unpaid row with the content
    /// of a duplicate, because the comparison does not tell such rows apart.
    pub async fn find_retried_rows(
        &self,
        history: &History,
        own_id: Reference,
        settled_transfers: HashSet<Transfer>,
    ) -> Result<Vec<usize>> {
        if settled_transfers.is_empty() {
            return Ok(Vec::new());
        }
        let (file, unpaid) = (self.file, UnpaidRows::new(self, history));
        let stored = StoredPayments::load(&unpaid, history, &self.outbox).await?;
        let rejections = Rejections {
            references: RefCell::default(),
            settled_transfers,
            is_resumption: true,
        };
        let (digest, mut contents) = (compute_unordered_digest(&file.transfers), HashSet::new());
        for (&id, earlier) in &history.files {
            if id != own_id && earlier.entry.manifest.is_some() {
                let has_equal_contents = earlier.entry.instruction.unordered_digest == digest;
                let indexes = Comparison::new(&unpaid, earlier, history, &stored, &rejections)
                    .find_duplicates(false, has_equal_contents)
                    .with_context(|| describe_unreadable_rows(earlier))?;
                let get_content = |index: usize| remove_reference(&file.transfers[index]);
                contents.extend(indexes.into_iter().map(get_content));
            }
        }
        let find_rows =
            |content| unpaid.find_rows(content, ReferenceKind::Absent, ReferenceKind::Uuid);
        Ok(contents.iter().flat_map(find_rows).copied().collect())
    }
}

fn describe_unreadable_rows(earlier: &EarlierFile) -> String {
    let name = earlier.get_name();
    format!("{name} may have paid these rows already. Restore its journal, {UNKNOWN_ROWS_HELP}")
}

/// Whether a reading of the dates can be those of one payment in a retry and in another export.
pub fn is_same_period(time: TimeRange, other: TimeRange) -> bool {
    let distance_ms = time.earliest_ms.abs_diff(other.earliest_ms);
    distance_ms.min(time.latest_ms.abs_diff(other.latest_ms)) < MIN_PERIOD_AFTER_RETRY_MS
}

/// The stored rows that were rejected. Another host or command can have paid them since.
#[derive(Default)]
struct Rejections {
    /// Of those that have the content of an unpaid row, as far as they were compared.
    references: RefCell<HashSet<Reference>>,
    /// The transfers that the chain has under those references.
    settled_transfers: HashSet<Transfer>,
    /// Whether those have settled since the admission of the file. Then only their rows are compared,
    /// and no later file ends their effect, because the file itself is one.
    is_resumption: bool,
}

impl Rejections {
    fn may_be_paid(&self, row: &ManifestRow<'_>) -> bool {
        row.claim.may_be_paid() || self.is_retried(row)
    }

    /// A rerun of the file of `row` replaces its rejection by the position of the retry.
    fn is_retried(&self, row: &ManifestRow<'_>) -> bool {
        matches!(row.claim, Claim::Rejected(_) | Claim::Position(..))
            && self.settled_transfers.contains(&Transfer {
                reference: Some(row.reference),
                ..row.transfer
            })
    }
}

/// Fails if another file in the directory had the payments of `file`, in any order, and references
/// cannot tell whether they are the same ones.
fn check_siblings(history: &History, file: &PaymentFile, instruction: &Instruction) -> Result<()> {
    let digests = [
        file.compute_unreferenced_digest(),
        instruction.payments_digest,
        instruction.unordered_digest,
    ];
    for sibling in &history.siblings {
        // If either file has references and only this one has dates, the comparison of the rows decides.
        let is_undated = |earlier: &EarlierFile| {
            earlier.entry.instruction.max_execution_time_ms == 0
                && earlier.get_detail_names().is_some()
        };
        if (sibling.has_only_own_references || !instruction.has_generated_references)
            && instruction.max_execution_time_ms > 0
            && sibling.id.is_some_and(|id| is_undated(&history.files[&id]))
        {
            continue;
        }
        ensure!(
            !digests
                .iter()
                .any(|digest| sibling.digests.contains(digest))
                || (sibling.has_only_own_references && !instruction.has_generated_references)
                || sibling
                    .id
                    .is_some_and(|id| history.files[&id].is_rejected()),
            "{} had exactly the same payments. To resume, use that file name; to pay every row a second time, pass --allow-duplicate",
            sibling.input_path.file_name().unwrap_or_default().display()
        );
    }
    Ok(())
}

impl UnpaidRows<'_> {
    /// Fails if two rows of one period are equal apart from their dates, and were copied from the results of different files.
    fn check_combined_retry(&self, rows: &Rows<'_>, history: &History) -> Result<()> {
        let (file, mut last_rows) = (self.file, HashMap::new());
        for &index in &self.row_indexes {
            let kind = ReferenceKind::Uuid;
            let row_count = self.find_rows(&file.transfers[index], kind, kind).len();
            let reference = file.transfers[index].reference.filter(|&reference| {
                !file.has_text_reference[index]
                    && rows.can_be_generated(
                        history,
                        reference,
                        row_count <= MAX_LOW_INDEX_ROW_COUNT,
                    )
            });
            let Some(id) = reference.and_then(get_source_id) else {
                continue;
            };
            let columns = self.list_note_columns();
            let key = (
                remove_reference(&file.transfers[index]),
                Vec::from_iter(columns.map(|column| file.get_detail(index, column))),
            );
            let (last_id, last_index) = last_rows.insert(key, (id, index)).unwrap_or((id, index));
            let [time, last_time] = [index, last_index].map(|index| self.get_execution_time(index));
            ensure!(
                last_id == id || !is_same_period(time, last_time),
                "lines {} and {} are equal rows of two files, and can be one payment. Delete one of them, or pass --allow-duplicate to pay both",
                file.line_numbers[last_index],
                file.line_numbers[index]
            );
        }
        Ok(())
    }

    /// Returns whether most rows of the file or of `earlier` recur, paid or not, and whether several
    /// do that `earlier` has not paid under their generated references.
    fn compare_source_file(&self, earlier: &EarlierFile) -> (bool, bool) {
        let (mut row_count, mut shared_count, mut retried_count) = (0, 0, 0);
        let result = earlier.visit_rows(|row| {
            let rows = self.find_rows(&row.transfer, ReferenceKind::Absent, ReferenceKind::Uuid);
            row_count += 1;
            shared_count += usize::from(!rows.is_empty());
            let can_be_retried =
                !row.claim.may_be_paid() || !earlier.entry.instruction.is_generated(row.reference);
            retried_count += usize::from(can_be_retried && !rows.is_empty());
        });
        let is_copy = 2 * shared_count > self.file.transfers.len().min(row_count);
        (result.is_err() || is_copy, retried_count > 1)
    }

    /// Fails if `earlier` may have paid one of the rows.
    fn check_file(
        &self,
        history: &History,
        earlier: &EarlierFile,
        instruction: &Instruction,
        is_previous: bool,
        stored: &StoredPayments,
        rejections: &Rejections,
    ) -> Result<()> {
        let (file, name) = (self.file, earlier.get_name());
        let other = earlier.entry.instruction;
        let has_equal_contents = other.unordered_digest == instruction.unordered_digest;
        if earlier.entry.manifest.is_none() {
            let time = TimeRange::from_time(other.max_execution_time_ms);
            // Such a row's reference would be on the chain, unless it has changed.
            let is_recognizable = |index| match is_previous || has_equal_contents {
                true => get_sort_key(file, index).3 == ReferenceKind::Uuid,
                false => self.has_stable_reference(index),
            };
            let is_new = |&index: &usize| {
                file.execution_times[index].is_after(time)
                    || (!other.has_generated_references && is_recognizable(index))
            };
            ensure!(
                self.row_indexes.iter().all(is_new),
                "{}; {UNKNOWN_ROWS_HELP}",
                describe_missing_results(&name)
            );
            return Ok(());
        }
        let row_indexes = Comparison::new(self, earlier, history, stored, rejections)
            .find_duplicates(is_previous, has_equal_contents)
            .with_context(|| describe_unreadable_rows(earlier))?;
        if row_indexes.is_empty() {
            return Ok(());
        }
        let mut report_error = build_error_reporter();
        for &index in &row_indexes {
            report_error(
                file.line_numbers[index],
                anyhow!("{name} had this payer, payee and amount under another reference or none"),
            );
        }
        bail!(
            "{} rows may be paid already; see the results of {name}, or `saltmarsh statement`. To resume that file, use its name, references and mapping. Otherwise delete the rows that are paid. {}If all are new payments, pass --allow-duplicate",
            row_indexes.len(),
            file.describe_ambiguous_dates(&row_indexes)
        )
    }
}

/// Compares the unpaid rows with those of one earlier file.
struct Comparison<'a> {
    unpaid: &'a UnpaidRows<'a>,
    earlier: &'a EarlierFile,
    /// By detail column: the earlier file's column with that name.
    columns: Vec<Option<usize>>,
    has_details: bool,
    has_equal_titles: OnceCell<bool>,
    /// By detail column of the earlier file: whether it numbers the rows from 1.
    running_numbers: OnceCell<Vec<bool>>,
    history: &'a History,
    stored: &'a StoredPayments,
    rejections: &'a Rejections,
}

impl<'a> Comparison<'a> {
    fn new(
        unpaid: &'a UnpaidRows<'a>,
        earlier: &'a EarlierFile,
        history: &'a History,
        stored: &'a StoredPayments,
        rejections: &'a Rejections,
    ) -> Self {
        Self {
            unpaid,
            earlier,
            columns: unpaid.file.match_columns(earlier.get_detail_names()),
            has_details: earlier.get_detail_names().is_some(),
            has_equal_titles: OnceCell::new(),
            running_numbers: OnceCell::new(),
            history,
            stored,
            rejections,
        }
    }

    /// Returns the indexes of the rows that the earlier file may have paid.
    fn find_duplicates(
        &self,
        is_previous: bool,
        has_equal_contents: bool,
    ) -> Result<BTreeSet<usize>> {
        use ReferenceKind::{Absent, Text, Uuid};
        if has_equal_contents && self.unpaid.is_other_export(self.earlier)? {
            return Ok(BTreeSet::new());
        }
        let (unpaid, file) = (self.unpaid, self.unpaid.file);
        let references = unpaid
            .indexes_by_reference
            .get_or_init(|| file.index_references());
        let (mut duplicates, mut replaced_rows, mut copied_rows) =
            (BTreeSet::new(), Vec::new(), Vec::new());
        let (mut row_count, mut shares_references, mut has_similar_row) = (0, false, false);
        let mut copy_counts = HashMap::<Transfer, usize>::new();
        let mut candidates_by_source = HashMap::<_, Vec<usize>>::new();
        let (mut results_by_source, has_references) = (HashMap::new(), !references.is_empty());
        // A retry has few rows, so a single recurring one shows a copy only together with the rows of its source.
        let mut can_show_copy = |index: usize, row: &ManifestRow<'_>| {
            let position = unpaid
                .source_positions
                .get(&row.transfer)
                .copied()
                .flatten();
            if position.is_some_and(|position| {
                self.earlier.get_start_height() < Some(position.height)
                    && match row.claim {
                        Claim::Position(batch_id, _) => {
                            batch_id.timestamp_ms() <= position.timestamp_ms
                        }
                        claim => claim == Claim::Open,
                    }
            }) {
                // The sources of the unpaid rows were admitted after their comparison with `row`.
                return false;
            }
            let source = self.find_source(row);
            source.is_none_or(|source| {
                let (is_copy, has_several_rejections) = *results_by_source
                    .entry(source.file.entry.instruction.first_reference)
                    .or_insert_with(|| unpaid.compare_source_file(source.file));
                // Once a later file has paid the content, its row is compared instead.
                has_equal_contents
                    || is_copy
                    || self.is_latest_retry(index, row)
                        && (has_references
                            || has_several_rejections
                            || self.stored.retried_count > 1)
            })
        };
        self.earlier.visit_rows(|row| {
            let may_be_paid = self.rejections.may_be_paid(row);
            row_count += usize::from(may_be_paid);
            let is_shared = references.contains_key(&row.reference);
            shares_references |= is_shared;
            let find_rows =
                |min_kind, max_kind| unpaid.find_rows(&row.transfer, min_kind, max_kind);
            if is_shared
                || find_rows(Absent, Uuid).is_empty()
                || (self.rejections.is_resumption && !self.rejections.is_retried(row))
            {
                return;
            }
            if !may_be_paid {
                if matches!(row.claim, Claim::Rejected(_)) {
                    self.rejections
                        .references
                        .borrow_mut()
                        .insert(row.reference);
                }
                return;
            }
            let is_due = |index: &usize| !self.is_later(*index, row);
            duplicates.extend(
                self.find_reference_sources(row, references)
                    .into_iter()
                    .filter(is_due),
            );
            replaced_rows.extend(find_rows(Text, Text).first().copied().filter(is_due));
            let is_generated = self.earlier.entry.instruction.is_generated(row.reference);
            let is_retry =
                (self.earlier.entry.manifest.as_ref()).is_some_and(|manifest| manifest.is_retry);
            let is_unreferenced =
                is_generated || self.history.can_be_generated(row.reference, is_retry);
            let mut candidates = find_rows(Absent, if is_unreferenced { Uuid } else { Absent });
            // Two rows whose references one instruction generated are two payments.
            if let Some(id) = get_source_id(row.reference).filter(|&id| unpaid.has_source(id)) {
                let has_other_source = |&index: &usize| {
                    file.transfers[index].reference.and_then(get_source_id) != Some(id)
                };
                let filter_rows = || {
                    candidates
                        .iter()
                        .copied()
                        .filter(has_other_source)
                        .collect()
                };
                candidates = candidates_by_source
                    .entry((id, row.transfer))
                    .or_insert_with(filter_rows);
            }
            // Release 0.1.0 or 0.2.0 can have ignored any reference.
            if is_generated && !self.has_details && self.earlier.entry.instruction.records_batches {
                duplicates.extend(find_rows(Text, Uuid).first().copied().filter(is_due));
            }
            if !candidates.is_empty() {
                let count = copy_counts.entry(row.transfer).or_default();
                // The earliest row of a kind decides, whatever the order of the stored ones.
                let earliest_rows = [Absent, Text, Uuid].into_iter().filter_map(|kind| {
                    let precedes_kind = |&index: &usize| get_sort_key(file, index).3 < kind;
                    candidates.get(candidates.partition_point(precedes_kind))
                });
                if let Some(next) = candidates.get(*count)
                    && let Some(index) = [next]
                        .into_iter()
                        .chain(earliest_rows)
                        .copied()
                        .find(is_due)
                {
                    let is_similar = self.has_similar_details(index, row);
                    // Soon after a retry, a later date alone makes no row new. With another note it does.
                    let stored_time = self.find_stored_time(row).0;
                    let is_next_period = unpaid.get_execution_time(index).is_after(stored_time)
                        && self.is_latest_retry(index, row);
                    if is_similar
                        || (!is_next_period
                            && (has_equal_contents || self.has_equal_date(index, row)))
                    {
                        copied_rows.extend(can_show_copy(index, row).then_some(index));
                        *count += 1;
                    }
                    has_similar_row |= is_similar;
                    if (is_similar && self.is_identified(index, row))
                        || self.is_renumbered(index, row)
                        || self.is_relisted(index, row)
                    {
                        duplicates.insert(index);
                    }
                }
            }
        })?;
        // In another version of one file, any change of a text reference can be a correction.
        if is_previous || (has_equal_contents && shares_references) {
            duplicates.extend(replaced_rows);
        }
        // Unrelated files can share some rows such as `Rent`, but an edited copy shares most.
        // One payment that recurs on its date with another note is no evidence of a copy.
        if 2 * copied_rows.len() > file.transfers.len().min(row_count)
            && (has_similar_row || has_equal_contents || copied_rows.len() > 1)
        {
            duplicates.extend(copied_rows);
        }
        Ok(duplicates)
    }

    /// Returns the row that `row` retries.
    fn find_source(&self, row: &ManifestRow<'_>) -> Option<SourceRow<'_>> {
        self.unpaid.find_source(self.earlier, row)
    }

    fn is_latest_retry(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        self.rejections.is_resumption
            || (self.stored).is_latest_retry(self.unpaid, self.earlier, row, &self.columns, index)
    }

    /// Whether `row` or the row with `index` is a retry, and the other is of its period.
    fn is_in_retry_period(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let (unpaid, time) = (self.unpaid, self.unpaid.get_execution_time(index));
        let have_references = unpaid.file.transfers[index].reference.is_some()
            && !self.earlier.entry.instruction.is_generated(row.reference);
        is_same_period(time, self.find_stored_time(row).0)
            && (unpaid.sources.contains_key(&index)
                || self
                    .stored
                    .has_rejection(row.transfer, time, have_references)
                || self.is_latest_retry(index, row))
    }

    /// Whether one of `row` and the row with `index` is a retry, and the other lists it again with
    /// a later date. They share a value such as `Invoice 17`; others, such as their age, can differ.
    fn is_relisted(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let (unpaid, stored_time) = (self.unpaid, self.find_stored_time(row).0);
        let time = unpaid.get_execution_time(index);
        // The later payment is not compared in a renamed column, so it can be of another invoice.
        let is_superseded = || {
            let (columns, times) = (&self.columns, [stored_time, time]);
            !self.rejections.is_resumption
                && (self.stored).has_later_payment(unpaid, self.earlier, row, columns, times)
                && (self.list_equal_numbers(row)).all(|column| columns[column].is_some())
        };
        let is_pair = match time.is_after(stored_time) {
            true => self.is_latest_retry(index, row) && !is_superseded(),
            false => stored_time.is_after(time) && self.is_in_retry_period(index, row),
        };
        is_pair && self.has_equal_number(row)
    }

    /// Returns the date of `row` or else of its source, and the file that states it.
    fn find_stored_time(&self, row: &ManifestRow<'_>) -> (TimeRange, &EarlierFile) {
        match self.find_source(row) {
            Some(source) if row.execution_time.latest_ms == 0 => {
                (source.execution_time, source.file)
            }
            _ => (row.execution_time, self.earlier),
        }
    }

    /// Whether the row with `index` has a later execution date than `row`, and not only under
    /// another `date_order`. For an undated `row`, the time of its payment counts.
    fn is_later(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let (file, time) = (self.unpaid.file, self.unpaid.get_execution_time(index));
        let (stored_time, stored_file) = self.find_stored_time(row);
        let follows_retry =
            |stored_time| is_same_period(time, stored_time) && self.is_latest_retry(index, row);
        if stored_time.latest_ms == 0 {
            let id = self.earlier.entry.instruction.first_reference;
            return self
                .stored
                .payment_times_ms
                .get(&id)
                .is_some_and(|&time_ms| {
                    time.earliest_ms > time_ms && !follows_retry(TimeRange::from_time(time_ms))
                });
        }
        if follows_retry(stored_time) {
            return false;
        }
        let has_own_time = time == file.execution_times[index];
        if !has_own_time || stored_time != row.execution_time {
            let titles = match has_own_time {
                true => Some(&file.detail_titles[..]),
                false => self.unpaid.sources[&index].file.get_titles(),
            };
            let is_other_period = titles != stored_file.get_titles()
                || has_own_time
                    && (self.unpaid.source_rows).has_other_details(row.reference, file, index);
            return time.is_after(stored_time) && is_other_period;
        }
        time.is_after(stored_time)
            && !(file.has_equal_details(index, row.list_details())
                && *self.has_equal_titles.get_or_init(|| {
                    file.detail_titles.is_empty()
                        || self
                            .earlier
                            .entry
                            .manifest
                            .as_ref()
                            .is_some_and(|manifest| manifest.is_retry)
                        || compare_titles(self.earlier, file) == Some(true)
                }))
    }

    /// Whether another value in the detail `column` makes the row with `index` another payment than
    /// `row`. A date does not if one of them is a retry, and the other is of its period.
    fn can_distinguish_rows(&self, index: usize, row: &ManifestRow<'_>, column: usize) -> bool {
        let is_date = self.unpaid.file.date_columns.contains(&column);
        self.unpaid.can_distinguish_rows(column)
            && !(is_date && self.is_in_retry_period(index, row))
    }

    /// The row with `index` must not be later than `row`.
    fn has_equal_date(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let time = self.unpaid.get_execution_time(index);
        (1..=time.latest_ms).contains(&self.find_stored_time(row).0.earliest_ms)
    }

    /// Whether `row` shares a value such as `Invoice 17` with an unpaid row, and differs only in
    /// columns that number the rows of the earlier file.
    fn is_renumbered(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let has_value = |column, value| self.unpaid.has_value(&row.transfer, column, value);
        let is_running_number = |column: usize| {
            let running_numbers =
                (self.running_numbers).get_or_init(|| self.list_running_numbers());
            self.columns[column].is_some_and(|column| running_numbers[column])
        };
        let mut values = self.list_shared_values(row);
        values.any(|(column, value)| {
            value.contains(|character: char| character.is_ascii_digit())
                && value.contains(char::is_alphabetic)
                && has_value(column, value)
        }) && self.list_shared_values(row).all(|(column, value)| {
            !self.can_distinguish_rows(index, row, column)
                || has_value(column, value)
                || is_running_number(column)
        })
    }

    fn list_running_numbers(&self) -> Vec<bool> {
        let column_count = self.earlier.get_detail_names().map_or(0, <[_]>::len);
        let (mut running_numbers, mut row_count) = (vec![true; column_count], 0_usize);
        // `find_duplicates` reports an error.
        let _ = self.earlier.visit_rows(|row| {
            row_count += 1;
            for (is_running, value) in running_numbers.iter_mut().zip(row.list_details()) {
                *is_running &= value.parse() == Ok(row_count);
            }
        });
        running_numbers
    }

    /// Whether the row with `index` shares a date, or a value with a digit such as `Invoice 17`, with `row`.
    fn is_identified(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        // Unknown details can be equal.
        (!self.has_details && self.unpaid.file.has_number(index))
            || self.has_equal_date(index, row)
            || self.has_equal_number(row)
    }

    /// Whether an unpaid row with the content of `row` shares a value with a digit with it.
    fn has_equal_number(&self, row: &ManifestRow<'_>) -> bool {
        self.list_equal_numbers(row).next().is_some()
    }

    /// Returns the detail column of each such value.
    fn list_equal_numbers(&self, row: &ManifestRow<'_>) -> impl Iterator<Item = usize> {
        let values = self.list_comparable_values(row).filter(|&(column, value)| {
            value.contains(|character: char| character.is_ascii_digit())
                && self.unpaid.has_value(&row.transfer, column, value)
        });
        values.map(|(column, _)| column)
    }

    /// Extends [`Self::list_shared_values`] by each column that can be a renamed one of `row`.
    fn list_comparable_values<'r>(
        &self,
        row: &ManifestRow<'r>,
    ) -> impl Iterator<Item = (usize, &'r str)> {
        let new_columns = (0..self.columns.len()).filter(|&column| self.columns[column].is_none());
        let renamed_values = new_columns.flat_map(|column| {
            let values = row.list_details().enumerate();
            values
                .filter(|&(other_column, _)| !self.columns.contains(&Some(other_column)))
                .map(move |(_, value)| (column, value))
        });
        self.list_shared_values(row).chain(renamed_values)
    }

    /// Returns each nonempty value of `row` whose column the file has, with that column's index.
    fn list_shared_values<'r>(
        &self,
        row: &ManifestRow<'r>,
    ) -> impl Iterator<Item = (usize, &'r str)> {
        let columns = self.columns.iter().enumerate();
        columns
            .filter_map(|(column, &other_column)| Some((column, row.get_detail(other_column?))))
            .filter(|(column, value)| {
                !is_absent_reference(value) && !self.unpaid.file.condition_columns.contains(column)
            })
    }

    /// Whether no column distinguishes `row` from the unpaid rows with its content. A title cannot,
    /// because two exports of the same payments can differ in it.
    fn has_similar_details(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let has_value = |column, value| self.unpaid.has_value(&row.transfer, column, value);
        self.list_shared_values(row)
            .filter(|&(column, _)| self.can_distinguish_rows(index, row, column))
            .all(|(column, value)| has_value(column, value) || has_value(column, ""))
    }

    /// Returns unpaid rows with the content of `row` whose references consist of its values, as
    /// after a change of the mapping, of the encoding, or by a spreadsheet.
    fn find_reference_sources(
        &self,
        row: &ManifestRow<'_>,
        references: &HashMap<Reference, usize>,
    ) -> Vec<usize> {
        let (unpaid, file) = (self.unpaid, self.unpaid.file);
        let uuids = row.list_details().filter_map(|value| value.parse().ok());
        let mut row_indexes: Vec<_> = uuids
            .filter_map(|uuid: Reference| references.get(&uuid).copied())
            .filter(|&index| {
                unpaid.states[index].can_be_sent()
                    && remove_reference(&file.transfers[index]) == row.transfer
            })
            .collect();
        let Some((&first_column, part_columns)) = file.reference_columns.split_first() else {
            return row_indexes;
        };
        let reference = row.reference.to_string();
        // In a column with another name, only the value itself shows that it is the same one.
        let has_field = |index: usize, column: usize| {
            let field = Spelling::new(file.get_detail(index, column));
            match self.columns[column] {
                Some(column) => field.can_equal(&Spelling::new(row.get_detail(column))),
                None => row
                    .list_details()
                    .chain([&*reference])
                    .any(|value| field.has_equal_key(&Spelling::new(value))),
            }
        };
        let values = match self.columns[first_column] {
            Some(column) => vec![row.get_detail(column)],
            None => row.list_details().chain([&*reference]).collect(),
        };
        for value in values
            .into_iter()
            .filter(|value| !is_absent_reference(value))
        {
            let candidates = unpaid.find_values(&row.transfer, first_column, value);
            row_indexes.extend(candidates.filter(|&index| {
                file.has_text_reference[index]
                    && has_field(index, first_column)
                    && part_columns.iter().all(|&column| has_field(index, column))
            }));
        }
        row_indexes
    }
}
