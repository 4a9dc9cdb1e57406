//! Finds the invoices that were paid with a corrected payee.
//!
//! With `references_per_payee`, a row that `--from-results` pays to another account keeps the reference
//! with its former payee. A later export has the new payee, and thus another reference.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_client::outbox::{ContentQuery, Outbox, OutboxError, PaymentReceipt, RecordStatus};

use crate::duplicates::Candidate;
use crate::input::PaymentFile;
use crate::rows::REFERENCES_PER_LOOKUP;

/// Returns the index of each of `candidates` that such a payment of any age has paid, and that payment.
/// Results lack the roles of their columns, so for their rows it returns any equal one, which can be another invoice.
pub async fn find_corrected_payments(
    outbox: &Outbox,
    status: &RecordStatus,
    file: &PaymentFile,
    candidates: &[Candidate<'_>],
) -> Result<Vec<(usize, PaymentReceipt)>, OutboxError> {
    let references = Arc::new(Mutex::new(Vec::new()));
    let output = references.clone();
    // A filter that accepts nothing sees every equal payment.
    let collect_reference = move |found: &PaymentReceipt| {
        if !found.is_derived() {
            output.lock().push(found.payment.reference);
        }
        false
    };
    let queries = candidates.iter().map(|candidate| ContentQuery {
        content: candidate.build_payment().content(),
        is_derived_only: false,
    });
    (outbox.find_equal_payments(status, queries.collect(), 0, collect_reference)).await?;
    let references = std::mem::take(&mut *references.lock());

    let (mut settlements, mut former_payees) = (HashMap::new(), HashMap::<_, HashSet<_>>::new());
    let mut latest_settlements = HashMap::new();
    for chunk in references.chunks(REFERENCES_PER_LOOKUP) {
        for attempts in outbox.list_attempts(status, chunk).await? {
            let Some(settlement) = attempts.iter().find(|found| found.is_settled()) else {
                continue;
            };
            let (reference, content) = (settlement.payment.reference, settlement.payment.content());
            for attempt in attempts
                .iter()
                .filter(|found| found.payment.payee != content.payee)
            {
                let latest = latest_settlements.entry(content).or_insert(*settlement);
                if latest.timestamp_ms() < settlement.timestamp_ms() {
                    *latest = *settlement;
                }
                settlements.insert((reference, content), *settlement);
                former_payees
                    .entry(content)
                    .or_default()
                    .insert(attempt.payment.payee);
            }
        }
    }
    let matches = candidates.iter().filter_map(|candidate| {
        let (row_index, content) = (candidate.row_index, candidate.build_payment().content());
        if file.is_from_results {
            return Some((row_index, *latest_settlements.get(&content)?));
        }
        let settlement = former_payees.get(&content)?.iter().find_map(|&payee| {
            settlements.get(&(file.derive_payee_reference(row_index, payee), content))
        })?;
        Some((row_index, *settlement))
    });
    Ok(matches.collect())
}
