//! Finds the payments that the references of a file's rows already have.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment, PaymentReceipt};
use saltmarsh_types::{Height, Reference};

use super::admission::CHANGED_DETAILS_HELP;
use super::arguments::FileArguments;
use super::build_error_reporter;
use super::file::PaymentFile;
use super::history::History;
use super::import::{build_payment, derive_alias, has_aliases, import_journals, list_directories};
use super::instruction::{generate_reference, get_source_id};
use super::old_transfers::OldTransfers;
use super::state::{RowReceipt, RowState};

/// Bounds the memory of one lookup.
pub const LOOKUP_ROW_COUNT: usize = 100_000;

/// The rows of a file, and what the outbox knows about them.
pub struct Rows<'a> {
    pub arguments: &'a FileArguments,
    pub input_path: &'a Path,
    pub file: &'a PaymentFile,
    pub participant: &'a Participant,
    pub outbox: Outbox,
    pub states: Vec<RowState>,
    /// The settled payments whose references rows have with other content, by row index.
    conflicts: Vec<(usize, PaymentReceipt)>,
    /// By row index: how a row differs from the payment that its reference identifies.
    pub changes: BTreeMap<usize, String>,
    /// The earlier files that paid the references of unconfirmed rows.
    pub similar_names: BTreeSet<String>,
    /// By row index: the state that the last rejection of its reference would give the row.
    pub rejections: BTreeMap<usize, (Height, RowState)>,
    /// The highest height of any receipt that was found.
    pub max_height: Height,
    pub old_transfers: OldTransfers,
    /// [`OutboxOptions::accept_pruned_history`]
    pub accept_pruned_history: bool,
    /// The result of [`Self::find_source_ids`].
    source_ids: HashSet<Reference>,
    /// Why rows are blocked.
    pub failures: Vec<anyhow::Error>,
}

impl<'a> Rows<'a> {
    pub async fn open(
        arguments: &'a FileArguments,
        input_path: &'a Path,
        file: &'a PaymentFile,
        participant: &'a Participant,
        options: OutboxOptions,
    ) -> Result<Self> {
        Ok(Self {
            arguments,
            input_path,
            file,
            participant,
            accept_pruned_history: options.accept_pruned_history,
            source_ids: HashSet::new(),
            outbox: Outbox::open(participant.clone(), options).await?,
            states: vec![RowState::Unsent; file.transfers.len()],
            conflicts: Vec::new(),
            changes: BTreeMap::new(),
            similar_names: BTreeSet::new(),
            rejections: BTreeMap::new(),
            max_height: Height(0),
            old_transfers: OldTransfers::default(),
            failures: Vec::new(),
        })
    }

    /// Finds the transfers with the rows' references, which [`Self::attribute_receipts`] must then
    /// judge. The arguments are those of the file's instruction, if a run may have sent it.
    pub async fn find_payments(
        &mut self,
        first_reference: Option<Reference>,
        previous_height: Option<Height>,
    ) -> Result<()> {
        let file = self.file;
        let get_reference = |index: usize| {
            let generated = first_reference.map(|first| generate_reference(first, index));
            file.transfers[index].reference.or(generated)
        };
        let previous_height = previous_height.unwrap_or(Height(u64::MAX));
        if file.count_references() == 0 {
            return self.look_up_keys(get_reference, previous_height).await;
        }
        let directories = list_directories(&self.input_path.with_file_name("."), self.participant)?;
        let import = import_journals(&self.outbox, self.participant, &directories).await?;
        self.look_up_keys(get_reference, previous_height).await?;
        let get_alias = |index: usize| {
            Some(derive_alias(
                &file.transfers[index],
                file.transfers[index].reference?,
            ))
        };
        if has_aliases(&self.outbox).await? {
            self.look_up_keys(get_alias, Height(u64::MAX)).await?;
        }
        self.source_ids = self.find_source_ids().await?;
        for failure in &import.failures {
            print_diagnostic!("warning: {failure:#}");
        }
        if !import.blocked_references.is_empty() {
            self.failures.extend(import.failures);
            for (index, state) in self
                .states
                .iter_mut()
                .enumerate()
                .filter(|(_, state)| state.can_be_sent())
            {
                let mut keys = get_reference(index).into_iter().chain(get_alias(index));
                *state = keys
                    .find_map(|key| import.blocked_references.get(&key).copied())
                    .unwrap_or(*state);
            }
        }
        Ok(())
    }

    /// Returns the instructions that generated references of the file, as far as that is evident without
    /// their journals: several references have their prefix, or the chain has their first one.
    async fn find_source_ids(&self) -> Result<HashSet<Reference>> {
        let file = self.file;
        let indexes = (0..self.states.len()).filter(|&index| !file.has_text_reference[index]);
        let references = indexes.filter_map(|index| file.transfers[index].reference);
        let (mut ids, mut source_ids) = (HashSet::new(), HashSet::new());
        source_ids.extend((references.filter_map(get_source_id)).filter(|&id| !ids.insert(id)));
        for chunk in Vec::from_iter(&ids - &source_ids).chunks(LOOKUP_ROW_COUNT) {
            let payments = self.outbox.find_payments(chunk).await?;
            let found_ids = (chunk.iter().zip(payments)).filter_map(|(&id, paid)| paid.map(|_| id));
            source_ids.extend(found_ids);
        }
        Ok(source_ids)
    }

    /// Extends [`History::can_be_generated`] for a `reference` of the file.
    pub fn can_be_generated(
        &self,
        history: &History,
        reference: Reference,
        is_retry: bool,
    ) -> bool {
        history.can_be_generated(reference, is_retry)
            || get_source_id(reference).is_some_and(|id| self.source_ids.contains(&id))
    }

    /// Updates each row that can be sent with the receipt under its key. A rejection up to
    /// `previous_height` is another file's, so the row is attempted again.
    async fn look_up_keys(
        &mut self,
        get_key: impl Fn(usize) -> Option<Reference>,
        previous_height: Height,
    ) -> Result<()> {
        for start_index in (0..self.states.len()).step_by(LOOKUP_ROW_COUNT) {
            let (row_indexes, keys): (Vec<_>, Vec<_>) = (start_index..self.states.len())
                .take(LOOKUP_ROW_COUNT)
                .filter(|&index| self.states[index].can_be_sent())
                .filter_map(|index| Some((index, get_key(index)?)))
                .unzip();
            if keys.is_empty() {
                continue;
            }
            for (index, found) in row_indexes
                .into_iter()
                .zip(self.outbox.find_payments(&keys).await?)
            {
                let Some(
                    found @ PaymentReceipt {
                        payment, receipt, ..
                    },
                ) = found
                else {
                    continue;
                };
                let is_previous = receipt.cursor.height <= previous_height
                    && self.file.transfers[index].reference.is_some();
                self.max_height = self.max_height.max(receipt.cursor.height);
                let is_equal =
                    payment == build_payment(&self.file.transfers[index], payment.reference);
                let row_receipt = RowReceipt::new(&receipt, is_previous);
                if !receipt.outcome.is_settled() && (is_previous || !is_equal) {
                    let state = if is_equal {
                        RowState::Final(row_receipt)
                    } else {
                        RowState::Conflict
                    };
                    self.rejections.insert(index, (row_receipt.height, state));
                    continue;
                }
                self.states[index] = if is_equal {
                    RowState::Final(row_receipt)
                } else {
                    self.conflicts.push((index, found));
                    RowState::Conflict
                };
            }
        }
        Ok(())
    }

    /// Fails if a row has the reference of another payment.
    pub fn check_references(&self) -> Result<()> {
        let mut report_error = build_error_reporter();
        for (
            index,
            PaymentReceipt {
                payment, receipt, ..
            },
        ) in &self.conflicts
        {
            let Payment {
                payer,
                payee,
                amount,
                ..
            } = payment;
            report_error(
                self.file.line_numbers[*index],
                anyhow!(
                    "its reference already paid {amount} minor units from account {payer} to account {payee} in batch {}; another payment needs another reference",
                    receipt.batch_key.id
                ),
            );
        }
        ensure!(
            self.conflicts.is_empty(),
            "{} rows have the references of other payments",
            self.conflicts.len()
        );
        for (&index, evidence) in &self.changes {
            report_error(
                self.file.line_numbers[index],
                anyhow!("its reference was already paid {evidence}"),
            );
        }
        ensure!(
            self.changes.is_empty(),
            "{} rows differ from the payments that their references identify. {CHANGED_DETAILS_HELP}",
            self.changes.len()
        );
        Ok(())
    }

    pub fn count_sent_rows(&self) -> usize {
        self.states
            .iter()
            .filter(|state| !state.can_be_sent())
            .count()
    }

    pub async fn close(self) {
        if let Err(error) = self.outbox.close().await {
            print_diagnostic!("warning: {error}");
        }
    }
}
