//! What the earlier files together show about the contents of the unpaid rows: which were rejected,
//! which retries no later file has followed, and when undated rows were paid.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use saltmarsh_client::outbox::Outbox;
use saltmarsh_types::{Height, Reference, Transfer};

use super::duplicates::is_same_period;
use super::file::TimeRange;
use super::history::{EarlierFile, History};
use super::lookup::LOOKUP_ROW_COUNT;
use super::manifest::{Claim, ManifestRow};
use super::unpaid_rows::ReferenceKind::{Absent, Text, Uuid};
use super::unpaid_rows::UnpaidRows;

/// A content, and the values that tell its payments of one date apart.
type RowKey = (Transfer, Vec<String>);

/// What the earlier files show about one [`RowKey`].
#[derive(Default)]
struct Attempts {
    /// The height and the execution date of each rejection.
    rejections: BTreeSet<(Height, TimeRange)>,
    /// The start height of each file that may have paid it, and whether its row was copied from results.
    payments: BTreeSet<(Option<Height>, bool)>,
}

#[derive(Default)]
pub struct StoredPayments {
    /// The content of each rejected row, with its date and again with none, because a retry can omit
    /// the date. The value tells whether such a row had no reference.
    rejected_rows: HashMap<(Transfer, TimeRange), bool>,
    /// The contents of those rows and of their retries.
    retried_contents: HashSet<Transfer>,
    /// For those contents.
    attempts: HashMap<RowKey, Attempts>,
    /// By [`build_shared_key`], for those contents: the date of each row that may be paid, and the start height of its file.
    paid_dates: HashMap<RowKey, HashSet<(TimeRange, Option<Height>)>>,
    /// The contents of all rejected rows, and not only of those that recur.
    all_rejected_contents: HashSet<Transfer>,
    /// The instructions that have only `all_rejected_contents`, as a retry does.
    retry_ids: HashSet<Reference>,
    /// The number of `attempts` whose last payment was copied from results.
    pub retried_count: usize,
    /// By instruction: the time of the last payment of its undated rows with the content of a dated
    /// unpaid row. It is absent if one of them can still be paid.
    pub payment_times_ms: HashMap<Reference, u64>,
}

impl StoredPayments {
    /// An unreadable file adds nothing, because its comparison reports the error.
    pub async fn load(unpaid: &UnpaidRows<'_>, history: &History, outbox: &Outbox) -> Result<Self> {
        let mut stored = Self::default();
        for (&id, earlier) in &history.files {
            let undated_rows = stored.add_file(unpaid, earlier);
            let time_ms = find_payment_time(outbox, &undated_rows).await?;
            (stored.payment_times_ms).extend(time_ms.map(|time_ms| (id, time_ms)));
        }
        if !stored.retried_contents.is_empty() {
            for earlier in history.files.values() {
                stored.add_attempts(unpaid, earlier);
            }
        }
        let last_payments = stored
            .attempts
            .values()
            .filter_map(|row| row.payments.last());
        stored.retried_count = last_payments.filter(|payment| payment.1).count();
        Ok(stored)
    }

    /// Returns the undated rows of `earlier` with the content of a dated unpaid row.
    fn add_file(
        &mut self,
        unpaid: &UnpaidRows<'_>,
        earlier: &EarlierFile,
    ) -> Vec<(Reference, Claim)> {
        let mut undated_rows = Vec::new();
        let _ = earlier.visit_rows(|row| {
            let is_rejected = matches!(row.claim, Claim::Rejected(_));
            (self.all_rejected_contents).extend(is_rejected.then_some(row.transfer));
            if row.claim == Claim::Unpaid
                || unpaid.find_rows(&row.transfer, Absent, Uuid).is_empty()
            {
                return;
            }
            let has_dated_row = |kind| {
                let last_index = unpaid.find_rows(&row.transfer, kind, kind).last();
                last_index.is_some_and(|&index| unpaid.get_execution_time(index).latest_ms > 0)
            };
            if row.execution_time.latest_ms == 0
                && [Absent, Text, Uuid].into_iter().any(has_dated_row)
            {
                undated_rows.push((row.reference, row.claim));
            }
            if is_rejected {
                let is_generated = earlier.entry.instruction.is_generated(row.reference);
                for time in [row.execution_time, TimeRange::default()] {
                    *self.rejected_rows.entry((row.transfer, time)).or_default() |= is_generated;
                }
                self.retried_contents.insert(row.transfer);
            } else if unpaid.find_source(earlier, row).is_some() {
                self.retried_contents.insert(row.transfer);
            }
        });
        undated_rows
    }

    fn add_attempts(&mut self, unpaid: &UnpaidRows<'_>, earlier: &EarlierFile) {
        let columns = unpaid.file.match_columns(earlier.get_detail_names());
        let (id, mut is_retry) = (earlier.entry.instruction.first_reference, true);
        let _ = earlier.visit_rows(|row| {
            is_retry &= self.all_rejected_contents.contains(&row.transfer);
            if !self.retried_contents.contains(&row.transfer) {
                return;
            }
            let entry = self.attempts.entry(build_key(unpaid, row, &columns));
            let attempts = entry.or_default();
            if let Claim::Rejected(receipt) = row.claim {
                (attempts.rejections).insert((receipt.height, row.execution_time));
            } else if row.claim.may_be_paid() {
                let has_source = unpaid.find_source(earlier, row).is_some();
                (attempts.payments).insert((earlier.get_start_height(), has_source));
                let key = build_shared_key(unpaid, row, &columns);
                let dates = self.paid_dates.entry(key).or_default();
                dates.insert((row.execution_time, earlier.get_start_height()));
            }
        });
        self.retry_ids.extend(is_retry.then_some(id));
    }

    /// Whether a row with `content` and the date `time` repeats a rejected one. If both compared rows
    /// `have_references`, the chain recognizes a rejected row with a reference, so it does not count.
    pub fn has_rejection(&self, content: Transfer, time: TimeRange, have_references: bool) -> bool {
        let rejection = self.rejected_rows.get(&(content, time));
        rejection.is_some_and(|&is_generated| is_generated || !have_references)
    }

    /// Whether a file after `earlier` has paid a row with a date after
    /// `stored_time` and up to `time`, which has the same values in common with the unpaid rows as `row` has.
    pub fn has_later_payment(
        &self,
        unpaid: &UnpaidRows<'_>,
        earlier: &EarlierFile,
        row: &ManifestRow<'_>,
        columns: &[Option<usize>],
        [stored_time, time]: [TimeRange; 2],
    ) -> bool {
        let dates = self.paid_dates.get(&build_shared_key(unpaid, row, columns));
        dates.into_iter().flatten().any(|&(date, height)| {
            height > earlier.get_start_height()
                && date.is_after(stored_time)
                && !date.is_after(time)
        })
    }

    /// Whether `row` of `earlier` repeats a rejected one, from its results or its input, and no later
    /// file has paid an equal row. `columns` match those of the unpaid rows with those of `earlier`.
    /// A retry with a new date counts only if the unpaid row with `index` is of the period of the rejected row.
    pub fn is_latest_retry(
        &self,
        unpaid: &UnpaidRows<'_>,
        earlier: &EarlierFile,
        row: &ManifestRow<'_>,
        columns: &[Option<usize>],
        index: usize,
    ) -> bool {
        let time = unpaid.get_execution_time(index);
        let is_retried = self.retried_contents.contains(&row.transfer);
        let key = is_retried.then(|| build_key(unpaid, row, columns));
        let Some(attempts) = key.and_then(|key| self.attempts.get(&key)) else {
            return unpaid.find_source(earlier, row).is_some();
        };
        let (instruction, start_height) = (earlier.entry.instruction, earlier.get_start_height());
        let has_reference = !instruction.is_generated(row.reference);
        let have_references = has_reference && unpaid.file.transfers[index].reference.is_some();
        let is_first_after_rejection = || {
            let previous = attempts.payments.range(..(start_height, false)).next_back();
            let previous_height = previous.and_then(|payment| payment.0);
            attempts.rejections.iter().any(|&(height, rejected_time)| {
                previous_height < Some(height)
                    && Some(height) <= start_height
                    && is_same_period(time, rejected_time)
            })
        };
        (attempts.payments.last()).is_none_or(|&(height, _)| height <= start_height)
            && (self.has_rejection(row.transfer, row.execution_time, have_references)
                || unpaid.find_source(earlier, row).is_some()
                || (!has_reference
                    && self.retry_ids.contains(&instruction.first_reference)
                    && is_first_after_rejection()))
    }
}

fn build_key(unpaid: &UnpaidRows<'_>, row: &ManifestRow<'_>, columns: &[Option<usize>]) -> RowKey {
    let values = (unpaid.list_note_columns()).map(|column| {
        columns[column]
            .map_or("", |column| row.get_detail(column))
            .into()
    });
    (row.transfer, values.collect())
}

/// Like [`build_key`], but empties each value that no unpaid row with the content of `row` has.
fn build_shared_key(
    unpaid: &UnpaidRows<'_>,
    row: &ManifestRow<'_>,
    columns: &[Option<usize>],
) -> RowKey {
    let (content, mut values) = build_key(unpaid, row, columns);
    for (column, value) in unpaid.list_note_columns().zip(&mut values) {
        if !unpaid.has_value(&content, column, value) {
            value.clear();
        }
    }
    (content, values)
}

/// Returns the time of the last payment of `rows`, or `None` if it has none or one can still be paid.
async fn find_payment_time(outbox: &Outbox, rows: &[(Reference, Claim)]) -> Result<Option<u64>> {
    let mut max_time_ms = None;
    for chunk in rows.chunks(LOOKUP_ROW_COUNT) {
        let references = Vec::from_iter(chunk.iter().map(|row| row.0));
        for (&(_, claim), paid) in chunk.iter().zip(outbox.find_payments(&references).await?) {
            let time_ms = match (paid, claim) {
                (Some(paid), _) => paid.receipt.timestamp_ms,
                // Releases 0.1.0 and 0.2.0 sent rows without references.
                (None, Claim::Position(batch_id, _)) => batch_id.timestamp_ms(),
                (None, Claim::Open) => return Ok(None),
                (None, _) => continue,
            };
            max_time_ms = max_time_ms.max(Some(time_ms));
        }
    }
    Ok(max_time_ms)
}
