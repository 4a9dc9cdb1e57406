//! What a verified range of a feed proves about the holds in it.

use std::collections::BTreeMap;

use crate::{Cursor, Outcome, RejectionReason, VerifiedRange};

/// The state of a hold at the end of a range. Only `Accepted` moved funds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HoldResult {
    /// The range ends too early to show a result.
    Open,
    /// The resolution at `cursor` settled.
    Accepted { cursor: Cursor },
    Rejected {
        cursor: Cursor,
        reason: RejectionReason,
    },
    /// No resolution closed it, and no later one can.
    Expired,
}

impl VerifiedRange {
    /// Returns the result of each hold whose `held` receipt is in the range, by that receipt's cursor.
    ///
    /// A feed that has a hold also has its closing resolution. The range omits no receipt, so the
    /// absence of that resolution up to a block beyond the deadline proves the expiry.
    pub fn list_hold_results(&self) -> BTreeMap<Cursor, HoldResult> {
        let end_time_ms = self.find_end_time_ms();
        let mut results = BTreeMap::new();
        for own in self.receipts() {
            let (cursor, receipt) = (own.cursor, &own.receipt);
            if let (Outcome::Held, Some(transfer)) = (receipt.outcome, receipt.transfer()) {
                let times = end_time_ms.zip(transfer.options.deadline_ms);
                let result = match times {
                    Some((end_ms, deadline_ms)) if end_ms > deadline_ms => HoldResult::Expired,
                    _ => HoldResult::Open,
                };
                results.insert(cursor, result);
            } else if let Some(decision) = receipt.decision()
                && receipt.outcome.is_shared()
                && let Some(result) = results.get_mut(&decision.hold_cursor)
            {
                *result = match decision.rejection_reason {
                    Some(reason) => HoldResult::Rejected { cursor, reason },
                    None => HoldResult::Accepted { cursor },
                };
            }
        }
        results
    }
}
