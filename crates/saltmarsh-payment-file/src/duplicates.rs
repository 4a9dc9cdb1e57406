//! The search for earlier payments that rows could repeat under other references.

use std::collections::HashMap;

use saltmarsh_client::outbox::{
    ContentQuery, Outbox, OutboxError, Payment, PaymentReceipt, RecordStatus,
};

use crate::identity::{ReferencePrefix, get_reference_prefix};

/// It covers a weekend with two holidays, and is shorter than a weekly schedule.
pub const DEFAULT_DUPLICATE_WINDOW_HOURS: u32 = 120;

/// A row that would be sent.
#[derive(Debug, Clone, Copy)]
pub struct Candidate {
    pub row_index: usize,
    pub payment: Payment,
    pub has_own_reference: bool,
}

impl Candidate {
    /// Returns the prefix of the run that has derived the reference, if any. A reference that is copied
    /// from results says as little about the invoice as it did in that run.
    fn find_source(&self) -> Option<ReferencePrefix> {
        (!self.has_own_reference || self.payment.has_derived_reference())
            .then(|| get_reference_prefix(self.payment.reference))
    }

    fn build_query(&self) -> ContentQuery {
        ContentQuery {
            content: self.payment.content(),
            is_derived_only: self.find_source().is_none(),
        }
    }
}

/// Returns, by row index, the latest payment since `min_timestamp_ms` that has a candidate's payer,
/// payee and amount. It omits the payments for which `is_excluded` holds, and those that are known
/// to be other ones: both references were chosen by the user, or both were derived by one run.
pub async fn find_equal_payments(
    outbox: &Outbox,
    status: &RecordStatus,
    candidates: &[Candidate],
    min_timestamp_ms: u64,
    is_excluded: impl Fn(&PaymentReceipt) -> bool + Clone + Send + Sync + 'static,
) -> Result<Vec<(usize, PaymentReceipt)>, OutboxError> {
    let mut groups: HashMap<_, Vec<&Candidate>> = HashMap::new();
    for candidate in candidates {
        let source = candidate.find_source();
        groups.entry(source).or_default().push(candidate);
    }
    let mut matches = Vec::new();
    for (source, group) in groups {
        let is_excluded = is_excluded.clone();
        let is_match = move |found: &PaymentReceipt| {
            let reference = found.payment.reference;
            let found_source = found.is_derived().then(|| get_reference_prefix(reference));
            found_source != source && !found.is_registration() && !is_excluded(found)
        };
        let queries = group.iter().map(|candidate| candidate.build_query());
        let payments = outbox
            .find_equal_payments(status, queries.collect(), min_timestamp_ms, is_match)
            .await?;
        matches.extend(group.iter().filter_map(|candidate| {
            let found = payments.get(&candidate.build_query())?;
            Some((candidate.row_index, *found))
        }));
    }
    matches.sort_unstable_by_key(|(row_index, _)| *row_index);
    Ok(matches)
}
