//! Registrations: the zero transfers that bind each run ID to one set of payments.

use std::collections::HashMap;

use saltmarsh_client::outbox::{BatchTag, Outbox, OutboxError, PaymentReceipt, RecordStatus};
use saltmarsh_types::{Digest, Reference};

use crate::identity::{compute_digest_tag, get_run_tag};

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

    /// Returns the latest registration of `payments_digest` since `min_timestamp_ms`. If the run has
    /// its `own` one, only earlier ones count, so that the first of two equal runs proceeds.
    pub fn find_equal_run(
        &self,
        payments_digest: &Digest,
        own: Option<&PaymentReceipt>,
        min_timestamp_ms: u64,
    ) -> Option<&PaymentReceipt> {
        let is_match = |found: &&PaymentReceipt| {
            let run_tag = get_run_tag(found.payment.reference);
            found.timestamp_ms() >= min_timestamp_ms
                && own.is_none_or(|own| found.receipt.cursor < own.receipt.cursor)
                && found.batch_tag() == compute_digest_tag(run_tag, payments_digest)
        };
        (self.0.values().filter(is_match)).max_by_key(|found| found.receipt.cursor)
    }
}

#[cfg(test)]
mod tests;
