//! The part of the duplicate check that covers the payments of earlier releases.
//!
//! A *legacy payment* precedes every registration of the participant, or has a reference that an earlier
//! release generated. No run ID protects it, so it counts at any age, until a later payment has its
//! accounts and amount.

use saltmarsh_client::outbox::{BatchTag, Outbox, PaymentReceipt, PaymentRequest, RecordStatus};

use super::comparison::{ComparedRow, Scope, build_query, find_equal_payments};
use super::generated::Sources;
use super::status::LOOKUP_ROW_COUNT;
use crate::duplicates::Candidate;
use crate::error::RunError;
use crate::input::PaymentFile;
use crate::registration::Registrations;

/// Fails if one of `candidates`, the rows of `file` that the run with `run_tag` would send, can repeat a
/// legacy payment.
pub async fn check_legacy_payments(
    outbox: &Outbox,
    record: &RecordStatus,
    registrations: &Registrations,
    file: &PaymentFile,
    run_tag: BatchTag,
    candidates: &[Candidate<'_>],
    allow_duplicate: bool,
) -> Result<(), RunError> {
    check_references(outbox, file, candidates).await?;
    if allow_duplicate || candidates.is_empty() {
        return Ok(());
    }
    let queries = candidates
        .iter()
        .map(|candidate| build_query(candidate.build_payment().content()));
    let latest_payments = outbox
        .find_equal_payments(record, queries.collect(), 0, |_| true)
        .await?;
    let unreferenced = outbox.legacy().load_unreferenced_transfers().await?;
    let find_latest = |content| latest_payments.get(&build_query(content));
    let get_row = |candidate: &Candidate| &file.rows[candidate.row_index];
    // A row that is dated after its latest equal payment is dated after all of them.
    let candidates = Vec::from_iter(candidates.iter().filter(|candidate| {
        let content = candidate.build_payment().content();
        let earliest_ms = get_row(candidate).execution_time.earliest_ms;
        unreferenced.contains_key(&content)
            || find_latest(content).is_some_and(|found| earliest_ms <= found.timestamp_ms())
    }));

    let payments = candidates.iter().flat_map(|candidate| {
        let latest = find_latest(candidate.build_payment().content()).map(|found| found.payment);
        latest.into_iter().chain([candidate.build_payment()])
    });
    let references = payments
        .filter(|payment| !payment.has_derived_reference())
        .map(|payment| payment.reference);
    let sources = Sources::load(outbox, record, references).await?;
    let first_cursor = registrations.first().map(|first| first.receipt.cursor);
    let is_legacy = |found: &PaymentReceipt| {
        first_cursor.is_none_or(|cursor| found.receipt.cursor < cursor)
            || sources.find_source(found.payment.reference).is_some()
    };
    let mut rows = Vec::new();
    for chunk in candidates.chunks(LOOKUP_ROW_COUNT) {
        let references = Vec::from_iter(chunk.iter().map(|candidate| *candidate.reference));
        let attempts = outbox.list_attempts(record, &references).await?;
        rows.extend(chunk.iter().zip(attempts).map(|(candidate, attempts)| {
            let (content, reference) = (candidate.build_payment().content(), *candidate.reference);
            // An earlier release can have retried a rejected row under another reference.
            let is_old_row =
                attempts.iter().any(is_legacy) || sources.find_source(reference).is_some();
            let has_own_reference =
                candidate.has_own_reference() && !candidate.build_payment().has_derived_reference();
            let follows_legacy_payment = find_latest(content).is_none_or(is_legacy);
            let scope = match (is_old_row, has_own_reference, follows_legacy_payment) {
                (true, _, _) | (false, false, true) => Scope::All,
                (false, true, true) => Scope::WithoutOwnReference,
                (false, true, false) if unreferenced.contains_key(&content) => Scope::Unidentified,
                (false, _, false) => return None,
            };
            Some(ComparedRow {
                content,
                reference,
                scope,
                execution_time_ms: get_row(candidate).execution_time.earliest_ms,
            })
        }));
    }
    let compared = candidates.iter().zip(rows);
    let (line_numbers, rows): (Vec<_>, Vec<_>) = compared
        .filter_map(|(candidate, row)| Some((get_row(candidate).line_number, row?)))
        .unzip();
    let matches = find_equal_payments(outbox, record, &rows, Some(run_tag)).await?;
    let errors = line_numbers
        .into_iter()
        .zip(matches)
        .filter_map(|(line_number, found)| Some((line_number, found?.describe_payment())));
    match Vec::from_iter(errors) {
        errors if errors.is_empty() => Ok(()),
        errors => Err(RunError::LegacyPayments(errors)),
    }
}

/// Fails if the outbox would refuse one of `candidates` despite `allow_duplicate`.
async fn check_references(
    outbox: &Outbox,
    file: &PaymentFile,
    candidates: &[Candidate<'_>],
) -> Result<(), RunError> {
    let mut errors = Vec::new();
    for chunk in candidates.chunks(LOOKUP_ROW_COUNT) {
        let requests = Vec::from_iter(chunk.iter().map(|candidate| PaymentRequest {
            allow_duplicate: true,
            ..candidate.build_payment().into()
        }));
        let refusals = chunk
            .iter()
            .zip(outbox.legacy().check_payments(&requests).await?);
        errors.extend(refusals.filter_map(|(candidate, error)| {
            let line_number = file.rows[candidate.row_index].line_number;
            Some((line_number, error?.to_string()))
        }));
    }
    match errors.is_empty() {
        true => Ok(()),
        false => Err(RunError::LegacyReferences(errors)),
    }
}
