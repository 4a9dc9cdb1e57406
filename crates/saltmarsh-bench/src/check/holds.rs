//! Check 8: the ledger has only resolutions that the payees' banks sent, and both banks learned each hold's end.

use std::collections::{BTreeMap, BTreeSet};

use saltmarsh_api::FeedEntry;
use saltmarsh_types::{Cursor, Outcome};

use super::{Analysis, Check, Violations};
use crate::history::{HoldEnd, HoldParty};
use crate::traffic::select_rejection_reason;

impl Analysis<'_> {
    pub(super) fn check_holds(&self, violations: &mut Violations) {
        let has_resolutions = (self.ledger.values()).any(|block| !block.resolutions.is_empty());
        if !has_resolutions && self.history.holds.is_empty() {
            return;
        }
        let ends = self.list_hold_ends(violations);
        for observation in &self.history.holds {
            let (party, cursor) = (observation.party, observation.hold_cursor);
            let expected = ends.get(&cursor);
            let is_consistent = match &observation.result {
                Ok(end) => expected.and_then(Option::as_ref) == Some(end),
                Err(_) => expected.is_some(),
            };
            if !is_consistent {
                violations.add(
                    Check::Holds,
                    format_args!(
                        "hold {cursor}: {party:?} got {:?}, but the ledger has {expected:?}",
                        observation.result
                    ),
                );
            }
        }
    }

    /// Returns the end of each hold by its cursor. It is `None` if the hold is open after the last block.
    fn list_hold_ends(&self, violations: &mut Violations) -> BTreeMap<Cursor, Option<HoldEnd>> {
        let observations = self.history.holds.iter();
        let mut unused_answers: BTreeSet<_> = observations
            .filter(|observation| observation.party == HoldParty::Payee)
            .map(|observation| observation.hold_cursor)
            .collect();
        let end_time_ms = (self.ledger.values().next_back()).map(|block| block.timestamp_ms);
        let (mut holds, mut ends) = (BTreeMap::<_, FeedEntry>::new(), BTreeMap::new());
        for entry in (self.ledger.values()).flat_map(|block| self.list_entries(block)) {
            if entry.outcome == Outcome::Held {
                let has_expired = end_time_ms > entry.deadline_ms;
                ends.insert(entry.cursor, has_expired.then_some(HoldEnd::Expired));
                holds.insert(entry.cursor, entry);
            }
            let Some(hold_cursor) = entry.hold_cursor else {
                continue;
            };
            let transfer = entry.to_transfer();
            let was_submitted = unused_answers.remove(&hold_cursor)
                && holds.get(&hold_cursor).map(FeedEntry::to_transfer) == Some(transfer.clone())
                && entry.participant == self.traffic.get_owner(entry.payee)
                && entry.rejection_reason == select_rejection_reason(&transfer);
            if !was_submitted {
                violations.add(Check::Holds, format_args!(
                    "resolution {} of hold {hold_cursor} was never submitted, or executed before", entry.cursor
                ));
            }
            let end = match (entry.outcome, entry.rejection_reason) {
                (Outcome::Settled, _) => HoldEnd::Accepted(entry.cursor),
                (Outcome::HoldRejected, Some(reason)) => {
                    HoldEnd::Rejected(entry.cursor, reason.to_string())
                }
                _ => continue,
            };
            ends.insert(hold_cursor, Some(end));
        }
        ends
    }
}
