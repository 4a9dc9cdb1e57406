//! Refuses rows without references that a file with an unknown journal may have paid, as on another host.
//!
//! The chain has the accounts, amounts and times of that file's rows, under references with a common
//! prefix. It lacks their details, so those count as equal.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, anyhow, ensure};
use saltmarsh_client::outbox::PaymentReceipt;
use saltmarsh_types::{Height, Reference, Transfer};

use super::build_error_reporter;
use super::file::remove_reference;
use super::history::History;
use super::instruction::{generate_reference, has_low_index, split_generated_reference};
use super::lookup::Rows;
use super::unpaid_rows::{ReferenceKind::Absent, UnpaidRows};
use crate::output::format_timestamp;

impl Rows<'_> {
    /// Compares the unpaid rows with the payments above `start_height`, and returns the height up to
    /// which it has.
    pub async fn check_foreign_files(
        &self,
        history: &History,
        start_height: Height,
    ) -> Result<Height> {
        let rows = self.file.transfers.iter().zip(&self.states);
        let contents: HashSet<_> = rows
            .filter(|(transfer, state)| transfer.reference.is_none() && state.can_be_sent())
            .map(|(transfer, _)| *transfer)
            .collect();
        if contents.is_empty() {
            return Ok(start_height);
        }
        let known_ids: HashSet<_> = history.files.keys().copied().collect();
        let is_allowed = self.arguments.allow_duplicate;
        let is_match = move |paid: &PaymentReceipt| {
            !is_allowed
                && paid.receipt.cursor.height > start_height
                && split_generated_reference(paid.payment.reference)
                    .is_some_and(|(id, _)| !known_ids.contains(&id))
                && contents.contains(&get_content(paid))
        };
        let (payments, height) = self.outbox.list_settled_payments(is_match).await?;
        let duplicates = self.find_foreign_duplicates(&payments).await?;
        let mut report_error = build_error_reporter();
        for (&index, PaymentReceipt { receipt, .. }) in &duplicates {
            let (batch_id, time) = (receipt.batch_key.id, format_timestamp(receipt.timestamp_ms));
            report_error(
                self.file.line_numbers[index],
                anyhow!("batch {batch_id} paid this payer, payee and amount, at {time}"),
            );
        }
        ensure!(
            duplicates.is_empty(),
            "{} rows may be paid already, by a file whose journal this host lacks; see `saltmarsh statement`. Resume that file beside its journal, or delete the rows that are paid. \
             `saltmarsh import-journals` makes the journals of another directory known. If all are new payments, pass --allow-duplicate",
            duplicates.len()
        );
        Ok(height)
    }

    /// Returns, by row index, one of `payments` that can be that row's.
    async fn find_foreign_duplicates(
        &self,
        payments: &[PaymentReceipt],
    ) -> Result<BTreeMap<usize, PaymentReceipt>> {
        if payments.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (file, unpaid) = (self.file, UnpaidRows::new(self));
        let mut matches = BTreeMap::<Reference, Vec<(usize, &PaymentReceipt)>>::new();
        let mut match_counts = HashMap::<(Reference, Transfer), usize>::new();
        for paid in payments {
            let Some((id, _)) = split_generated_reference(paid.payment.reference) else {
                continue;
            };
            let count = match_counts.entry((id, get_content(paid))).or_default();
            // The rows with one content are sorted by date.
            let row_indexes = unpaid.find_rows(&get_content(paid), Absent, Absent);
            if let Some(&index) = row_indexes.get(*count)
                && file.execution_times[index].earliest_ms <= paid.receipt.timestamp_ms
            {
                *count += 1;
                matches.entry(id).or_default().push((index, paid));
            }
        }
        // The first reference tells a file from a UUID that only resembles a generated one. The
        // second exists if at most half of that file's rows recur.
        let references: Vec<_> = matches
            .iter()
            .flat_map(|(&id, rows)| [id, generate_reference(id, 2 * rows.len() - 1)])
            .collect();
        let (found, mut duplicates) = (
            self.outbox.find_payments(&references).await?,
            BTreeMap::new(),
        );
        for (rows, [first, later]) in matches.values().zip(found.as_chunks().0) {
            if rows.len() > 1 || first.is_some() || has_low_index(rows[0].1.payment.reference) {
                let is_copy = later.is_none() || 2 * rows.len() > file.transfers.len();
                let rows = rows
                    .iter()
                    .filter(|&&(index, _)| is_copy || file.has_number(index));
                duplicates.extend(rows.map(|&(index, paid)| (index, *paid)));
            }
        }
        Ok(duplicates)
    }
}

fn get_content(paid: &PaymentReceipt) -> Transfer {
    remove_reference(&paid.payment.into())
}
