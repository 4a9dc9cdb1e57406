//! The search for the payments of any age that a row can repeat.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_client::outbox::{
    BatchTag, ContentQuery, Outbox, OutboxError, PaymentContent, PaymentReceipt, RecordStatus,
};
use saltmarsh_types::{BatchId, Reference};

use super::generated::{Sources, has_low_index};

/// A settled transfer with a row's payer, payee and amount. One of release 0.1.0 or 0.2.0 is listed
/// without a reference, and also under each reference that was imported for it.
#[derive(Debug, Clone, Copy)]
pub struct EqualPayment {
    pub batch_id: BatchId,
    pub timestamp_ms: u64,
    reference: Option<Reference>,
}

impl EqualPayment {
    pub fn describe_payment(&self) -> String {
        format!(
            "batch {} paid its payer, payee and amount at {}",
            self.batch_id,
            crate::results::format_timestamp(self.timestamp_ms)
        )
    }
}

/// The equal payments with which a row is compared.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Scope {
    All,
    WithoutOwnReference,
    /// The transfers without a reference whose rows were not imported, so that they can have had any.
    Unidentified,
}

pub struct ComparedRow {
    pub content: PaymentContent,
    pub reference: Reference,
    pub scope: Scope,
    /// The earliest reading of its execution date, or 0.
    pub execution_time_ms: u64,
}

pub fn build_query(content: PaymentContent) -> ContentQuery {
    ContentQuery {
        content,
        is_derived_only: false,
    }
}

/// Returns, for each of `rows`, the latest payment in its scope. That excludes a payment before the row's
/// date, one of the old file that generated the row's reference, and one of the run with `run_tag`.
pub async fn find_equal_payments(
    outbox: &Outbox,
    record: &RecordStatus,
    rows: &[ComparedRow],
    run_tag: Option<BatchTag>,
) -> Result<Vec<Option<EqualPayment>>, OutboxError> {
    let contents = HashSet::from_iter(rows.iter().map(|row| row.content));
    let payments = list_equal_payments(outbox, record, contents, run_tag).await?;
    let row_references = rows
        .iter()
        .filter(|row| payments.contains_key(&row.content))
        .map(|row| row.reference);
    let references = payments
        .values()
        .flatten()
        .filter_map(|payment| payment.reference);
    let sources = Sources::load(outbox, record, references.chain(row_references)).await?;

    let mut latest_payments = HashMap::new();
    let matches = rows.iter().map(|row| {
        let payments = payments.get(&row.content)?;
        let source = sources.find_source(row.reference);
        let latest = latest_payments
            .entry((row.content, source, row.scope))
            .or_insert_with(|| select_latest_payment(payments, &sources, source, row.scope));
        latest.filter(|payment| row.execution_time_ms <= payment.timestamp_ms)
    });
    Ok(matches.collect())
}

/// `row_source` is the first reference of the file that generated the row's reference.
fn select_latest_payment(
    payments: &[EqualPayment],
    sources: &Sources,
    row_source: Option<Reference>,
    scope: Scope,
) -> Option<EqualPayment> {
    let list_batch_ids = |is_match: &dyn Fn(Option<Reference>) -> bool| {
        HashSet::from_iter(payments.iter().filter_map(|payment| {
            is_match(sources.find_source(payment.reference?)).then_some(payment.batch_id)
        }))
    };
    let excluded_ids: HashSet<_> = match scope {
        // An imported row has its generated reference, and another key only if its values are known.
        Scope::Unidentified => {
            &list_batch_ids(&|source| source.is_some())
                & &list_batch_ids(&|source| source.is_none())
        }
        _ => list_batch_ids(&|source| source.is_some() && source == row_source),
    };
    let is_in_scope = |reference| match scope {
        Scope::All => true,
        Scope::WithoutOwnReference => {
            has_low_index(reference) || sources.find_source(reference).is_some()
        }
        Scope::Unidentified => false,
    };
    payments
        .iter()
        .filter(|payment| payment.reference.is_none_or(is_in_scope))
        .filter(|payment| !excluded_ids.contains(&payment.batch_id))
        .max_by_key(|payment| payment.timestamp_ms)
        .copied()
}

async fn list_equal_payments(
    outbox: &Outbox,
    record: &RecordStatus,
    contents: HashSet<PaymentContent>,
    run_tag: Option<BatchTag>,
) -> Result<HashMap<PaymentContent, Vec<EqualPayment>>, OutboxError> {
    let mut payments = HashMap::<_, Vec<_>>::new();
    if contents.is_empty() {
        return Ok(payments);
    }
    let unreferenced = outbox.legacy().load_unreferenced_transfers().await?;
    for old in contents
        .iter()
        .filter_map(|content| unreferenced.get(content))
        .flatten()
    {
        let (batch_id, timestamp_ms) = (old.batch_id, old.timestamp_ms);
        payments.entry(old.content).or_default().push(EqualPayment {
            batch_id,
            timestamp_ms,
            reference: None,
        });
    }
    let payments = Arc::new(Mutex::new(payments));
    let output = payments.clone();
    // A filter that accepts nothing sees every equal payment.
    let collect_payment = move |found: &PaymentReceipt| {
        if Some(found.batch_tag()) != run_tag {
            let payment = EqualPayment {
                batch_id: found.batch_id(),
                timestamp_ms: found.timestamp_ms(),
                reference: Some(found.payment.reference),
            };
            let content = found.payment.content();
            output.lock().entry(content).or_default().push(payment);
        }
        false
    };
    let queries = contents.into_iter().map(build_query).collect();
    outbox
        .find_equal_payments(record, queries, 0, collect_payment)
        .await?;
    Ok(std::mem::take(&mut payments.lock()))
}
