//! What the earlier files together show about the contents of the unpaid rows: which were rejected,
//! which retries no later file has followed, and when undated rows were paid.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use saltmarsh_client::outbox::Outbox;
use saltmarsh_types::{Height, Reference, Transfer};

use super::file::TimeRange;
use super::history::{EarlierFile, History};
use super::lookup::LOOKUP_ROW_COUNT;
use super::manifest::{Claim, ManifestRow};
use super::unpaid_rows::ReferenceKind::{Absent, Text, Uuid};
use super::unpaid_rows::UnpaidRows;

/// A content, and the values that tell its payments of one date apart.
type RowKey = (Transfer, Vec<String>);

#[derive(Default)]
pub struct StoredPayments {
    /// The content and the date of each rejected row without a reference.
    rejected_rows: HashSet<(Transfer, TimeRange)>,
    /// The contents of those rows and of their retries.
    retried_contents: HashSet<Transfer>,
    /// For those contents: the start height of the last file that may have paid such a row, and
    /// whether it was copied from results.
    latest_rows: HashMap<RowKey, (Option<Height>, bool)>,
    /// The number of `latest_rows` that were copied from results.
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
                stored.add_latest_rows(unpaid, earlier);
            }
        }
        stored.retried_count = stored.latest_rows.values().filter(|row| row.1).count();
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
            if !row.claim.may_be_paid() && earlier.entry.instruction.is_generated(row.reference) {
                self.rejected_rows
                    .insert((row.transfer, row.execution_time));
                self.retried_contents.insert(row.transfer);
            } else if unpaid.find_source(earlier, row).is_some() {
                self.retried_contents.insert(row.transfer);
            }
        });
        undated_rows
    }

    fn add_latest_rows(&mut self, unpaid: &UnpaidRows<'_>, earlier: &EarlierFile) {
        let columns = unpaid.file.match_columns(earlier.get_detail_names());
        let _ = earlier.visit_rows(|row| {
            if row.claim.may_be_paid() && self.retried_contents.contains(&row.transfer) {
                let has_source = unpaid.find_source(earlier, row).is_some();
                let entry = self.latest_rows.entry(build_key(unpaid, row, &columns));
                let latest_row = entry.or_default();
                *latest_row = (*latest_row).max((earlier.get_start_height(), has_source));
            }
        });
    }

    /// Whether a row without a reference, with `content` and the date `time`, was rejected.
    pub fn has_rejection(&self, content: Transfer, time: TimeRange) -> bool {
        self.rejected_rows.contains(&(content, time))
    }

    /// Whether `row` of `earlier` repeats a rejected one, from its results or its input, and no later
    /// file has paid an equal row. `columns` match those of the unpaid rows with those of `earlier`.
    pub fn is_latest_retry(
        &self,
        unpaid: &UnpaidRows<'_>,
        earlier: &EarlierFile,
        row: &ManifestRow<'_>,
        columns: &[Option<usize>],
    ) -> bool {
        (self.has_rejection(row.transfer, row.execution_time)
            || unpaid.find_source(earlier, row).is_some())
            && (self.latest_rows.get(&build_key(unpaid, row, columns)))
                .is_none_or(|&(height, _)| height <= earlier.get_start_height())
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
