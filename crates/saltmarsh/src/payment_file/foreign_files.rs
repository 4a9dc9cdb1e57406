//! Refuses rows without references that a file with an unknown journal may have paid, as on another host.
//!
//! The chain has the accounts, amounts and times of that file's rows, under references with a common
//! prefix. It lacks their details, so those count as equal.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use saltmarsh_client::outbox::PaymentReceipt;
use saltmarsh_types::{Height, Reference, Transfer};
use serde::{Deserialize, Serialize};

use super::build_error_reporter;
use super::file::remove_reference;
use super::history::History;
use super::instruction::{has_low_index, split_generated_reference};
use super::journal::{Contents, get_journal_path};
use super::lookup::Rows;
use super::state::RowState;
use crate::output::format_timestamp;

/// The end of the payments that a file was compared with.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChainPosition {
    pub height: Height,
    /// Of the last payment with the content of a row. A restart with data loss uses heights again.
    pub timestamp_ms: u64,
}

impl ChainPosition {
    fn precedes_payment(self, paid: &PaymentReceipt) -> bool {
        paid.receipt.cursor.height > self.height || paid.receipt.timestamp_ms > self.timestamp_ms
    }
}

/// The unpaid rows that the chain cannot recognize, by their content and then in the order of their dates.
type RowsByContent = HashMap<Transfer, Vec<usize>>;

impl Rows<'_> {
    /// Returns the position after which payments are new to the run in `contents`. Earlier releases
    /// stored none, so the earliest time that the input, the journal or its batches show replaces it.
    pub fn find_start_position(&self, contents: &Contents) -> ChainPosition {
        if let Some(position) = (contents.get_instruction()).and_then(|own| own.compared_until) {
            return position;
        }
        let manifest = (contents.entries.last()).and_then(|entry| entry.manifest.as_ref());
        let versions = manifest.into_iter().flat_map(|own| &own.input_versions);
        // Some file systems store no creation time.
        let metadata = get_journal_path(self.input_path).metadata();
        let creation_time = metadata.and_then(|metadata| metadata.created()).ok();
        let times_ms = (versions.chain([&self.file.input_version]))
            .map(|version| version.modification_time)
            .chain(creation_time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()))
            .map(|time| time.as_millis().try_into().unwrap_or(u64::MAX))
            .chain((contents.old_batches.first_batch_id).map(|id| id.timestamp_ms()));
        ChainPosition {
            height: Height(u64::MAX),
            timestamp_ms: times_ms.min().unwrap_or_default(),
        }
    }

    /// Compares the unpaid rows with the payments of unknown files, and returns the end of those. For a
    /// file that resumes, `admission` has its ID and the result of its first comparison, and a file is
    /// unknown unless one of the two was compared with the other. Such a file cannot lose a row, so only
    /// a copy refuses it, and single rows are withheld.
    pub async fn check_foreign_files(
        &mut self,
        history: &History,
        admission: Option<(Reference, ChainPosition)>,
    ) -> Result<ChainPosition> {
        let (own_id, start) = admission.unzip();
        let list_contents = || {
            let indexes = (0..self.states.len()).filter(|&index| {
                let reference = self.file.transfers[index].reference;
                self.states[index].can_be_sent()
                    && reference.is_none_or(|reference| {
                        // A retry can omit the other columns of its results.
                        self.can_be_generated(
                            history,
                            reference,
                            !self.file.has_text_reference[index],
                        )
                    })
            });
            indexes.map(|index| (remove_reference(&self.file.transfers[index]), index))
        };
        let contents: HashSet<_> = list_contents().map(|(content, _)| content).collect();
        if contents.is_empty() {
            return Ok(start.unwrap_or_default());
        }
        let known_ids: HashSet<_> = match own_id {
            Some(own_id) => HashSet::from([own_id]),
            None => history.files.keys().copied().collect(),
        };
        let is_allowed = self.arguments.allow_duplicate;
        let max_time_ms = Arc::new(AtomicU64::new(0));
        let shared_time_ms = max_time_ms.clone();
        let is_match = move |paid: &PaymentReceipt| {
            if !contents.contains(&get_content(paid)) {
                return false;
            }
            shared_time_ms.fetch_max(paid.receipt.timestamp_ms, Ordering::Relaxed);
            !is_allowed
                && start.is_none_or(|start| start.precedes_payment(paid))
                && match split_generated_reference(paid.payment.reference) {
                    Some((id, _)) => !known_ids.contains(&id),
                    // It can be a retry. `check_for_duplicates` finds those of a new file.
                    None => own_id.is_some(),
                }
        };
        let (mut payments, height) = self.outbox.list_settled_payments(is_match).await?;
        let mut retried_indexes = Vec::new();
        if let Some(own_id) = own_id {
            let transfers = history.remove_compared_payments(own_id, &mut payments);
            retried_indexes = self.find_retried_rows(history, own_id, transfers).await?;
        }
        let mut rows =
            RowsByContent::from_iter(payments.iter().map(|paid| (get_content(paid), Vec::new())));
        for (content, index) in list_contents() {
            rows.entry(content)
                .and_modify(|indexes| indexes.push(index));
        }
        for indexes in rows.values_mut() {
            indexes.sort_by_key(|&index| self.file.execution_times[index].earliest_ms);
        }
        let (duplicates, is_copy) = self
            .find_foreign_duplicates(history, &rows, &payments, height)
            .await?;
        let mut report_error = build_error_reporter();
        for (&index, PaymentReceipt { receipt, .. }) in &duplicates {
            let (batch_id, time) = (receipt.batch_key.id, format_timestamp(receipt.timestamp_ms));
            report_error(
                self.file.line_numbers[index],
                anyhow!("batch {batch_id} paid this payer, payee and amount, at {time}"),
            );
        }
        let (journal_state, import_help) = match start {
            Some(_) => (" or has imported since", ""),
            None => (
                "",
                "`saltmarsh import-journals` makes the journals of another directory known. ",
            ),
        };
        ensure!(
            duplicates.is_empty() || (start.is_some() && !is_copy),
            "{} rows may be paid already, by a file whose journal this host lacks{journal_state}; see `saltmarsh statement`. Resume that file beside its journal, or delete the rows that are paid. \
             {import_help}{}If all are new payments, pass --allow-duplicate",
            duplicates.len(),
            self.file.describe_ambiguous_dates(duplicates.keys())
        );
        for index in duplicates.into_keys().chain(retried_indexes) {
            self.states[index] = RowState::Withheld;
        }
        Ok(ChainPosition {
            height,
            timestamp_ms: max_time_ms.load(Ordering::Relaxed),
        })
    }

    /// Returns, by row index, one of `payments` that can be that row's, and whether most rows of the
    /// file, or most payments of an unknown one up to `height`, recur.
    async fn find_foreign_duplicates(
        &self,
        history: &History,
        rows_by_content: &RowsByContent,
        payments: &[PaymentReceipt],
        height: Height,
    ) -> Result<(BTreeMap<usize, PaymentReceipt>, bool)> {
        if payments.is_empty() {
            return Ok(Default::default());
        }
        let file = self.file;
        let rejection_height = file.list_rejection_heights().pop_first();
        // A retry continues the comparison of the file that generated its reference.
        let is_compared = |index: usize, id: Reference, paid: &PaymentReceipt| {
            let reference = file.transfers[index].reference;
            let Some((source_id, _)) = reference.and_then(split_generated_reference) else {
                return false;
            };
            let source = history.files.get(&source_id);
            source_id == id
                || match source.and_then(|source| source.entry.instruction.compared_until) {
                    Some(position) => !position.precedes_payment(paid),
                    None => Some(paid.receipt.cursor.height) < rejection_height,
                }
        };
        let mut matches = BTreeMap::<Reference, Vec<(usize, &PaymentReceipt)>>::new();
        let mut match_counts = HashMap::<(Reference, Transfer), usize>::new();
        for paid in payments {
            let Some((id, _)) = split_generated_reference(paid.payment.reference) else {
                continue;
            };
            let count = match_counts.entry((id, get_content(paid))).or_default();
            if let Some(&index) = rows_by_content[&get_content(paid)].get(*count)
                && !is_compared(index, id, paid)
                && file.execution_times[index].earliest_ms <= paid.receipt.timestamp_ms
            {
                *count += 1;
                matches.entry(id).or_default().push((index, paid));
            }
        }
        // The first reference tells a file from a UUID that only resembles a generated one.
        let ids = Vec::from_iter(matches.keys().copied());
        let found = self.outbox.find_payments(&ids).await?;
        let mut found = found.iter();
        matches.retain(|_, rows| {
            found.next().is_some_and(Option::is_some)
                || rows.len() > 1
                || has_low_index(rows[0].1.payment.reference)
        });
        let min_counts = matches.iter().map(|(&id, rows)| (id, 2 * rows.len()));
        let min_counts = min_counts.filter(|&(_, count)| count <= file.transfers.len());
        let larger_ids = self.find_files_with_payments(min_counts, height).await?;
        let (mut duplicates, mut has_copy) = (BTreeMap::new(), false);
        for (id, rows) in &matches {
            let is_copy = !larger_ids.contains(id);
            has_copy |= is_copy;
            let rows = rows
                .iter()
                .filter(|&&(index, _)| is_copy || file.has_number(index));
            duplicates.extend(rows.map(|&(index, paid)| (index, *paid)));
        }
        Ok((duplicates, has_copy))
    }

    /// Returns each ID in `min_counts` whose instruction has at least that many settled payments up to `height`.
    async fn find_files_with_payments(
        &self,
        min_counts: impl Iterator<Item = (Reference, usize)>,
        height: Height,
    ) -> Result<HashSet<Reference>> {
        // A scan can pass a payment again, so each file has the set of its row indexes.
        let files: HashMap<_, _> = min_counts
            .map(|(id, min_count)| (id, (min_count, Mutex::new(HashSet::new()))))
            .collect();
        let files = Arc::new(files);
        let shared_files = files.clone();
        let add_payment = move |paid: &PaymentReceipt| {
            if let Some((id, index)) = split_generated_reference(paid.payment.reference)
                && let Some((min_count, indexes)) = shared_files.get(&id)
                && paid.receipt.cursor.height <= height
                && indexes.lock().len() < *min_count
            {
                indexes.lock().insert(index);
            }
            false
        };
        if !files.is_empty() {
            self.outbox.list_settled_payments(add_payment).await?;
        }
        let files = files.iter();
        let files = files.filter(|(_, (min_count, indexes))| indexes.lock().len() >= *min_count);
        Ok(files.map(|(&id, _)| id).collect())
    }
}

fn get_content(paid: &PaymentReceipt) -> Transfer {
    remove_reference(&paid.payment.into())
}
