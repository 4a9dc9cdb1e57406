//! Linked groups. The outbox sends all payments of a group, or none, and ends their calls together.

use foldhash::HashSet;

use super::error::{OutboxError, PaymentResult};
use super::payment::PaymentRequest;
use super::pending::Call;
use super::tasks::PAYMENTS_PER_BATCH;

/// Links each of `requests` to the next one.
pub(super) fn link_requests(requests: &mut [PaymentRequest]) -> Result<(), OutboxError> {
    if !(1..=PAYMENTS_PER_BATCH).contains(&requests.len()) {
        return Err(OutboxError::InvalidGroup("it needs 1 to 1,000 payments"));
    }
    if requests.len() > 1
        && requests
            .iter()
            .any(|request| request.payment.options.is_hold)
    {
        return Err(OutboxError::InvalidGroup("it cannot contain a hold"));
    }
    let mut references = HashSet::default();
    for (index_from_end, request) in requests.iter_mut().rev().enumerate() {
        request.payment.options.is_linked = index_from_end > 0;
        if !references.insert(request.payment.reference) {
            return Err(OutboxError::InvalidGroup(
                "each payment needs its own reference",
            ));
        }
    }
    Ok(())
}

/// Returns the size of each linked group of `calls`. An unlinked call is a group of one.
pub(super) fn list_group_sizes(calls: &[Call]) -> Vec<usize> {
    let groups = calls.split_inclusive(|call| !call.request.payment.options.is_linked);
    groups.map(<[_]>::len).collect()
}

/// Returns the conflict of a group of which only a part has a result, or has settled. `results` has
/// an item for each payment.
pub(super) fn find_group_conflict(results: &[Option<PaymentResult>]) -> Option<OutboxError> {
    let receipts = results.iter().flatten().flatten();
    let existing = receipts.clone().max_by_key(|found| found.is_settled())?;
    let equal_receipts = receipts.filter(|found| found.is_settled() == existing.is_settled());
    let has_error = results.iter().flatten().any(Result::is_err);
    (!has_error && equal_receipts.count() < results.len()).then(|| OutboxError::GroupConflict {
        existing: Box::new(*existing),
    })
}

/// Gives a group's first error to all of its payments. Without an error, it keeps the results only if
/// each payment has one.
pub(super) fn unify_results(results: &mut [Option<PaymentResult>]) {
    if results.len() == 1 {
        return;
    }
    if let Some(error) = results.iter().flatten().find(|result| result.is_err()) {
        results.fill(Some(error.clone()));
    } else if results.iter().any(Option::is_none) {
        results.fill(None);
    }
}
