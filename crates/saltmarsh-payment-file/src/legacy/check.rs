//! The part of the duplicate check that covers the payments of earlier releases.
//!
//! A *legacy payment* precedes every registration of the participant, or has a reference that a migrated
//! journal generated. No run ID protects it, so it counts at any age, until a later payment has its
//! accounts and amount.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_client::outbox::{
    ContentQuery, Outbox, OutboxError, PaymentContent, PaymentReceipt, PaymentRequest, RecordStatus,
};
use saltmarsh_types::{BatchId, Reference};

use super::generated::find_first_reference;
use super::status::LOOKUP_ROW_COUNT;
use crate::duplicates::Candidate;
use crate::error::RunError;
use crate::input::PaymentFile;
use crate::registration::Registrations;

/// A settled transfer with a row's payer, payee and amount.
#[derive(Debug, Clone, Copy)]
pub struct EqualPayment {
    pub batch_id: BatchId,
    pub timestamp_ms: u64,
    reference: Option<Reference>,
}

pub struct ComparedRow {
    pub content: PaymentContent,
    pub reference: Reference,
    /// Whether the reference tells the row from payments with other references, unless it is generated.
    pub has_own_reference: bool,
    /// The earliest reading of its execution date, or 0.
    pub execution_time_ms: u64,
}

/// Fails if one of `candidates`, the rows of `file` that would be sent, can repeat a legacy payment.
pub async fn check_legacy_payments(
    outbox: &Outbox,
    record: &RecordStatus,
    registrations: &Registrations,
    file: &PaymentFile,
    candidates: &[Candidate],
    allow_duplicate: bool,
) -> Result<(), RunError> {
    let get_row = |candidate: &Candidate| &file.rows[candidate.row_index];
    let mut errors = Vec::new();
    for chunk in candidates.chunks(LOOKUP_ROW_COUNT) {
        let requests = Vec::from_iter(chunk.iter().map(|candidate| PaymentRequest {
            allow_duplicate: true,
            ..candidate.payment.into()
        }));
        let refusals = chunk
            .iter()
            .zip(outbox.legacy().check_payments(&requests).await?);
        errors.extend(refusals.filter_map(|(candidate, error)| {
            Some((get_row(candidate).line_number, error?.to_string()))
        }));
    }
    if !errors.is_empty() {
        return Err(RunError::LegacyReferences(errors));
    }
    if allow_duplicate || candidates.is_empty() {
        return Ok(());
    }

    let first_cursor = registrations.first().map(|first| first.receipt.cursor);
    let imported_references = outbox.legacy().list_first_references().await?;
    let is_legacy = |found: &PaymentReceipt| {
        first_cursor.is_none_or(|cursor| found.receipt.cursor < cursor)
            || find_first_reference(found.payment.reference)
                .is_some_and(|first| imported_references.contains(&first))
    };
    let queries = candidates
        .iter()
        .map(|candidate| build_query(candidate.payment.content()));
    let latest_payments = outbox
        .find_equal_payments(record, queries.collect(), 0, |_| true)
        .await?;
    let (mut line_numbers, mut rows) = (Vec::new(), Vec::new());
    for chunk in candidates.chunks(LOOKUP_ROW_COUNT) {
        let references = Vec::from_iter(chunk.iter().map(|candidate| candidate.payment.reference));
        for (candidate, attempts) in chunk
            .iter()
            .zip(outbox.list_attempts(record, &references).await?)
        {
            // An earlier release can have retried a rejected row under another reference.
            let has_legacy_rejection = attempts.iter().any(is_legacy);
            let content = candidate.payment.content();
            if has_legacy_rejection
                || latest_payments
                    .get(&build_query(content))
                    .is_none_or(is_legacy)
            {
                let reference = candidate.payment.reference;
                line_numbers.push(get_row(candidate).line_number);
                rows.push(ComparedRow {
                    content,
                    reference,
                    has_own_reference: candidate.has_own_reference
                        && !has_legacy_rejection
                        && !candidate.payment.has_derived_reference(),
                    execution_time_ms: get_row(candidate).execution_time.earliest_ms,
                });
            }
        }
    }
    let has_payment = |content| latest_payments.contains_key(&build_query(content));
    let matches = find_equal_payments(outbox, record, &rows, has_payment).await?;
    let errors = line_numbers
        .into_iter()
        .zip(matches)
        .filter_map(|(line_number, found)| Some((line_number, found?.describe_payment())));
    match Vec::from_iter(errors) {
        errors if errors.is_empty() => Ok(()),
        errors => Err(RunError::LegacyPayments(errors)),
    }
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

fn build_query(content: PaymentContent) -> ContentQuery {
    ContentQuery {
        content,
        is_derived_only: false,
    }
}

/// Returns, for each of `rows`, the latest payment of any age that it can repeat. That excludes
/// a payment before the row's date, one of the old file that generated the row's reference, and one with
/// an own reference if the row has one too. `can_be_in_record` spares the search for other contents.
pub async fn find_equal_payments(
    outbox: &Outbox,
    record: &RecordStatus,
    rows: &[ComparedRow],
    can_be_in_record: impl Fn(PaymentContent) -> bool,
) -> Result<Vec<Option<EqualPayment>>, OutboxError> {
    let contents = HashSet::from_iter(rows.iter().map(|row| row.content));
    let payments = list_equal_payments(outbox, record, &contents, can_be_in_record).await?;
    let row_references = rows
        .iter()
        .filter(|row| payments.contains_key(&row.content))
        .map(|row| row.reference);
    let references = payments
        .values()
        .flatten()
        .filter_map(|payment| payment.reference);
    let first_references =
        find_first_references(outbox, record, references.chain(row_references)).await?;
    let find_source = |reference| {
        find_first_reference(reference).filter(|first| first_references.contains(first))
    };

    let mut latest_payments = HashMap::new();
    let matches = rows.iter().map(|row| {
        let (payments, source) = (payments.get(&row.content)?, find_source(row.reference));
        let has_own_reference = row.has_own_reference && source.is_none();
        let find_latest = || {
            // A transfer of release 0.1.0 or 0.2.0 is listed under several references, and without one.
            let is_sibling = |payment: &&EqualPayment| {
                source.is_some() && payment.reference.and_then(find_source) == source
            };
            let sibling_ids = HashSet::<_>::from_iter(
                payments
                    .iter()
                    .filter(is_sibling)
                    .map(|payment| payment.batch_id),
            );
            let is_compared = |payment: &&EqualPayment| {
                let is_own = payment
                    .reference
                    .is_some_and(|reference| find_source(reference).is_none());
                !(sibling_ids.contains(&payment.batch_id) || (has_own_reference && is_own))
            };
            payments
                .iter()
                .filter(is_compared)
                .max_by_key(|payment| payment.timestamp_ms)
                .copied()
        };
        let latest = latest_payments
            .entry((row.content, source, has_own_reference))
            .or_insert_with(find_latest);
        latest.filter(|payment| row.execution_time_ms <= payment.timestamp_ms)
    });
    Ok(matches.collect())
}

async fn list_equal_payments(
    outbox: &Outbox,
    record: &RecordStatus,
    contents: &HashSet<PaymentContent>,
    can_be_in_record: impl Fn(PaymentContent) -> bool,
) -> Result<HashMap<PaymentContent, Vec<EqualPayment>>, OutboxError> {
    let mut payments = HashMap::<_, Vec<_>>::new();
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
    let queries = Vec::from_iter(
        contents
            .iter()
            .copied()
            .filter(|&content| can_be_in_record(content))
            .map(build_query),
    );
    if queries.is_empty() {
        return Ok(payments);
    }
    let payments = Arc::new(Mutex::new(payments));
    let output = payments.clone();
    // A filter that accepts nothing sees every equal payment.
    let collect_payment = move |found: &PaymentReceipt| {
        output
            .lock()
            .entry(found.payment.content())
            .or_default()
            .push(EqualPayment {
                batch_id: found.batch_id(),
                timestamp_ms: found.timestamp_ms(),
                reference: Some(found.payment.reference),
            });
        false
    };
    outbox
        .find_equal_payments(record, queries, 0, collect_payment)
        .await?;
    Ok(std::mem::take(&mut payments.lock()))
}

/// Returns the first references of the files that have generated any of `references`. A host that lacks a
/// file's journal recognizes them too, if the chain has the first one.
async fn find_first_references(
    outbox: &Outbox,
    record: &RecordStatus,
    references: impl Iterator<Item = Reference>,
) -> Result<HashSet<Reference>, OutboxError> {
    let mut first_references = outbox.legacy().list_first_references().await?;
    let candidates = HashSet::from_iter(references.filter_map(find_first_reference));
    for chunk in Vec::from_iter(&candidates - &first_references).chunks(LOOKUP_ROW_COUNT) {
        let attempts = chunk.iter().zip(outbox.list_attempts(record, chunk).await?);
        first_references.extend(
            attempts
                .filter(|(_, attempts)| !attempts.is_empty())
                .map(|(first, _)| *first),
        );
    }
    Ok(first_references)
}
