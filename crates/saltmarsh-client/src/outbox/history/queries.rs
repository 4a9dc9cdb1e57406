//! Searches of the record together with the payments in memory.

use std::collections::BTreeMap;

use saltmarsh_types::Height;

use super::{Extent, History};
use crate::outbox::error::OutboxError;
use crate::outbox::payment::PaymentReceipt;
use crate::outbox::record::{ContentSearch, Record, SearchState};

impl History {
    /// Runs `query` on the record, and then shows it the payments in memory, some of which can be in the
    /// record too.
    fn query_payments<T>(
        &self,
        log_start: Height,
        state: &mut T,
        query: impl FnOnce(&mut Record, &mut T) -> Result<SearchState, OutboxError>,
        visit_payment: impl Fn(&mut T, &PaymentReceipt),
    ) -> Result<(Extent, SearchState), OutboxError> {
        // The lock keeps payments from moving from the view to the record.
        let mut writer = self.writer.lock();
        let searched = query(&mut writer, state)?;
        let view = self.view.lock();
        for payment in view.blocks.values().flat_map(BTreeMap::values) {
            visit_payment(state, payment);
        }
        Ok((view.compute_extent(&searched.progress, log_start), searched))
    }

    pub fn search_contents(
        &self,
        log_start: Height,
        search: &mut ContentSearch,
    ) -> Result<(Extent, SearchState), OutboxError> {
        self.query_payments(
            log_start,
            search,
            Record::search_contents,
            ContentSearch::add_payment,
        )
    }

    /// Sets `payments` to the registrations.
    pub fn list_registrations(
        &self,
        log_start: Height,
        payments: &mut Vec<PaymentReceipt>,
    ) -> Result<(Extent, SearchState), OutboxError> {
        self.collect_payments(
            log_start,
            payments,
            Record::list_registrations,
            PaymentReceipt::is_registration,
        )
    }

    /// Sets `payments` to those for which `is_match` holds.
    pub fn list_payments(
        &self,
        log_start: Height,
        is_match: impl Fn(&PaymentReceipt) -> bool,
        payments: &mut Vec<PaymentReceipt>,
    ) -> Result<(Extent, SearchState), OutboxError> {
        let is_match = &is_match;
        self.collect_payments(
            log_start,
            payments,
            |record| record.list_payments(is_match),
            is_match,
        )
    }

    /// Sets `payments` to the result of `query` and the matches in memory, in the order of the chain.
    fn collect_payments(
        &self,
        log_start: Height,
        payments: &mut Vec<PaymentReceipt>,
        query: impl FnOnce(&mut Record) -> Result<(Vec<PaymentReceipt>, SearchState), OutboxError>,
        is_match: impl Fn(&PaymentReceipt) -> bool,
    ) -> Result<(Extent, SearchState), OutboxError> {
        let query = |record: &mut Record, payments: &mut Vec<_>| {
            let searched;
            (*payments, searched) = query(record)?;
            Ok(searched)
        };
        let result = self.query_payments(log_start, payments, query, |payments, payment| {
            payments.extend(Some(payment).filter(|payment| is_match(payment)));
        })?;
        payments.sort_by_key(|found| (found.receipt.cursor, found.payment.reference));
        payments.dedup();
        Ok(result)
    }
}
