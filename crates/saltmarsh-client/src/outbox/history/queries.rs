//! Searches of the record together with the payments in memory.

use std::collections::BTreeMap;

use saltmarsh_types::{Guard, Height};

use super::History;
use crate::outbox::error::OutboxError;
use crate::outbox::payment::PaymentReceipt;
use crate::outbox::record::{ContentSearch, Record};

impl History {
    /// Runs `query` on the record, and then shows it the payments in memory, some of which can be in the
    /// record too. `query` returns the record's position. The result is the height up to which it has
    /// seen all payments.
    fn query_payments<T>(
        &self,
        state: &mut T,
        query: impl FnOnce(&mut Record, &mut T) -> Result<Guard, OutboxError>,
        visit_payment: impl Fn(&mut T, &PaymentReceipt),
    ) -> Result<Height, OutboxError> {
        // The lock keeps payments from moving from the view to the record.
        let mut writer = self.writer.lock();
        let stored_height = query(&mut writer, state)?.height;
        let view = self.view.lock();
        for payment in view.blocks.values().flat_map(BTreeMap::values) {
            visit_payment(state, payment);
        }
        Ok(match stored_height >= view.base_height {
            true => stored_height.max(view.complete_height),
            false => stored_height,
        })
    }

    /// Returns the height up to which `search` has seen all payments.
    pub fn search_contents(&self, search: &mut ContentSearch) -> Result<Height, OutboxError> {
        self.query_payments(search, Record::search_contents, ContentSearch::add_payment)
    }

    /// Sets `payments` to the registrations. Returns the height up to which they are complete.
    pub fn list_registrations(
        &self,
        payments: &mut Vec<PaymentReceipt>,
    ) -> Result<Height, OutboxError> {
        self.collect_payments(
            payments,
            Record::list_registrations,
            PaymentReceipt::is_registration,
        )
    }

    /// Sets `payments` to those from `min_height` for which `is_match` holds. Returns the height up to
    /// which they are complete.
    pub fn list_payments(
        &self,
        min_height: Height,
        is_match: impl Fn(&PaymentReceipt) -> bool,
        payments: &mut Vec<PaymentReceipt>,
    ) -> Result<Height, OutboxError> {
        let is_match = |found: &PaymentReceipt| found.height() >= min_height && is_match(found);
        self.collect_payments(
            payments,
            |record| record.list_payments(min_height, is_match),
            is_match,
        )
    }

    /// Sets `payments` to the result of `query` and the matches in memory, in the order of the chain.
    fn collect_payments(
        &self,
        payments: &mut Vec<PaymentReceipt>,
        query: impl FnOnce(&mut Record) -> Result<(Vec<PaymentReceipt>, Guard), OutboxError>,
        is_match: impl Fn(&PaymentReceipt) -> bool,
    ) -> Result<Height, OutboxError> {
        let query = |record: &mut Record, payments: &mut Vec<_>| {
            let position;
            (*payments, position) = query(record)?;
            Ok(position)
        };
        let height = self.query_payments(payments, query, |payments, payment| {
            payments.extend(Some(payment).filter(|payment| is_match(payment)));
        })?;
        payments.sort_by_key(|found| (found.receipt.cursor, found.payment.reference));
        payments.dedup();
        Ok(height)
    }
}
