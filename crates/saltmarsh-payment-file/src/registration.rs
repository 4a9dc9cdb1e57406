//! Registrations: the zero transfers that bind each run ID to one set of payments.

use std::collections::HashMap;

use saltmarsh_client::outbox::{BatchTag, Outbox, OutboxError, PaymentReceipt, RecordStatus};
use saltmarsh_types::{Digest, Reference};

use crate::identity::{
    RunIdentity, compute_contents_reference, compute_digest_tag, get_latest_date_s, get_run_tag,
};

/// All registrations of one participant.
pub struct Registrations(HashMap<Reference, PaymentReceipt>);

impl Registrations {
    pub async fn load(outbox: &Outbox, status: &RecordStatus) -> Result<Self, OutboxError> {
        Ok(Self::new(outbox.list_registrations(status).await?))
    }

    /// `receipts` are in the order of the chain. A transfer that bypasses the outbox can repeat a
    /// reference, and then the first one counts.
    pub(crate) fn new(receipts: Vec<PaymentReceipt>) -> Self {
        let entries =
            (receipts.into_iter().rev()).map(|receipt| (receipt.payment.reference, receipt));
        Self(entries.collect())
    }

    pub fn find_registration(&self, reference: Reference) -> Option<&PaymentReceipt> {
        self.0.get(&reference)
    }

    /// Returns the earliest one.
    pub fn first(&self) -> Option<&PaymentReceipt> {
        self.0.values().min_by_key(|found| found.receipt.cursor)
    }

    pub fn has_run_tag(&self, run_tag: BatchTag) -> bool {
        (self.0.values()).any(|found| get_run_tag(found.payment.reference) == run_tag)
    }

    /// Returns, by run tag, a Unix time in milliseconds that no date of that run's rows exceeds. It omits
    /// the runs whose registration states none.
    pub fn list_latest_dates(&self) -> HashMap<BatchTag, u64> {
        let entries = self.0.values().filter_map(|found| {
            let date_s = get_latest_date_s(found.payment.options.original_reference?);
            Some((
                get_run_tag(found.payment.reference),
                u64::from(date_s) * 1000,
            ))
        });
        entries.collect()
    }

    /// Returns the latest registration of `payments_digest` since `min_timestamp_ms`. If the run has
    /// its `own` one, only earlier ones count, so that the first of two equal runs proceeds.
    pub fn find_equal_run(
        &self,
        payments_digest: &Digest,
        own: Option<&PaymentReceipt>,
        min_timestamp_ms: u64,
    ) -> Option<&PaymentReceipt> {
        self.find_earlier_run(own, min_timestamp_ms, |found, run_tag| {
            found.batch_tag() == compute_digest_tag(run_tag, payments_digest)
        })
    }

    /// Like [`Self::find_equal_run`], for a run with the accounts and amounts of `identity`, but with
    /// other references or dates.
    pub fn find_similar_run(
        &self,
        identity: &RunIdentity,
        own: Option<&PaymentReceipt>,
        min_timestamp_ms: u64,
    ) -> Option<&PaymentReceipt> {
        self.find_earlier_run(own, min_timestamp_ms, |found, run_tag| {
            let has_contents = |reference| {
                let date_s = get_latest_date_s(reference);
                reference == compute_contents_reference(run_tag, &identity.contents_digest, date_s)
            };
            (found.payment.options.original_reference).is_some_and(has_contents)
                && found.batch_tag() != compute_digest_tag(run_tag, &identity.payments_digest)
        })
    }

    fn find_earlier_run(
        &self,
        own: Option<&PaymentReceipt>,
        min_timestamp_ms: u64,
        is_match: impl Fn(&PaymentReceipt, BatchTag) -> bool,
    ) -> Option<&PaymentReceipt> {
        let matches = self.0.values().filter(|found| {
            found.timestamp_ms() >= min_timestamp_ms
                && own.is_none_or(|own| found.receipt.cursor < own.receipt.cursor)
                && is_match(found, get_run_tag(found.payment.reference))
        });
        matches.max_by_key(|found| found.receipt.cursor)
    }
}

#[cfg(test)]
mod tests;
