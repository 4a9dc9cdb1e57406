//! Turns transfers into holds, and answers the holds that the unfiltered feed shows.

use std::collections::VecDeque;

use rand::Rng;

use crate::event::FeedEntry;
use crate::format::batch::{Decision, HELD, ISSUANCE_ACCOUNT, Transfer};

/// Older holds are left to expire.
const MAX_TRACKED_HOLDS: usize = 2048;

/// Makes holds of some of those `transfers` that can be one. No deadline exceeds `max_deadline_ms`.
pub fn add_holds(
    rng: &mut impl Rng,
    transfers: &mut [Transfer],
    now_ms: u64,
    max_deadline_ms: u64,
) {
    for group in transfers.split_inclusive_mut(|transfer| !transfer.options.is_linked) {
        if let [transfer] = group
            && transfer.reference.is_some()
            && ![transfer.payer, transfer.payee].contains(&ISSUANCE_ACCOUNT)
            && rng.random_bool(0.3)
        {
            let deadline_ms = now_ms + rng.random_range(0..8000);
            transfer.options.deadline_ms = Some(deadline_ms.min(max_deadline_ms));
            transfer.options.is_hold = true;
        }
    }
}

#[derive(Default)]
pub struct HoldTracker {
    /// The acceptance of each recent hold, newest first.
    acceptances: VecDeque<Transfer>,
}

impl HoldTracker {
    pub fn add_page(&mut self, entries: &[FeedEntry]) {
        for entry in entries.iter().filter(|entry| entry.outcome == HELD) {
            let decision = Some(Decision {
                hold_cursor: (entry.cursor.0, entry.cursor.1 as u16),
                rejection_reason: None,
            });
            self.acceptances.push_front(Transfer {
                decision,
                ..entry.transfer
            });
        }
        self.acceptances.truncate(MAX_TRACKED_HOLDS);
    }

    /// Returns up to `max_count` resolutions for the owner of the ascending `accounts`. Some are repeated
    /// later, are altered, or answer a hold of another payee.
    pub fn sample_resolutions(
        &mut self,
        rng: &mut impl Rng,
        accounts: &[u32],
        max_count: usize,
    ) -> Vec<Transfer> {
        let mut resolutions = Vec::new();
        self.acceptances.retain(|&acceptance| {
            let is_own = accounts.binary_search(&acceptance.payee).is_ok();
            if resolutions.len() == max_count || !(is_own || rng.random_ratio(1, 200)) {
                return true;
            }
            let mut resolution = acceptance;
            resolution.amount ^= u64::from(rng.random_ratio(1, 50));
            if let Some(decision) = &mut resolution.decision {
                decision.rejection_reason = rng.random_bool(0.2).then_some(*b"AC04");
            }
            resolutions.push(resolution);
            !is_own || rng.random_bool(0.2)
        });
        resolutions
    }
}
