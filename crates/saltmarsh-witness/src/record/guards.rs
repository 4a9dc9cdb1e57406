//! Derives each signer's guard from the unfiltered feed, as `docs/reference/ledger.md` describes it.

use std::collections::HashMap;

use crate::event::{Cursor, FeedEntry};
use crate::format::batch::{DUPLICATE_REFERENCE, GUARD_REQUIRED, Guard};

#[derive(Default)]
pub struct GuardTracker {
    /// The last block whose entries are all counted.
    height: u64,
    /// The length of each signer's reference log at `height`.
    reference_counts: HashMap<u32, u64>,
    /// The height and signer of each log entry above `height`.
    uncounted_entries: Vec<(u64, u32)>,
}

impl GuardTracker {
    /// Adds the page that follows the previous one.
    pub fn add_page(&mut self, entries: &[FeedEntry], next_cursor: Cursor) {
        self.uncounted_entries.extend(
            entries
                .iter()
                .filter(|entry| {
                    entry.transfer.reference.is_some() && entry.transfer.decision.is_none()
                })
                .filter(|entry| !(DUPLICATE_REFERENCE..=GUARD_REQUIRED).contains(&entry.outcome))
                .map(|entry| (entry.cursor.0, entry.key.participant)),
        );
        self.height = next_cursor.0.saturating_sub(1);
        let is_counted = |entry: &mut (u64, u32)| entry.0 <= self.height;
        for (_, signer) in self.uncounted_entries.extract_if(.., is_counted) {
            *self.reference_counts.entry(signer).or_default() += 1;
        }
    }

    pub fn get_guard(&self, signer: u32) -> Guard {
        Guard {
            height: self.height,
            reference_count: self.reference_counts.get(&signer).copied().unwrap_or(0),
        }
    }
}
