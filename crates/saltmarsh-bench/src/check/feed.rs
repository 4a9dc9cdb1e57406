//! Check 7: each feed consumer received exactly its participant's settled transfers, in order.

use std::collections::BTreeMap;

use saltmarsh_api::{Cursor, FeedEntry};
use saltmarsh_crypto::Hasher;
use saltmarsh_types::{AccountId, Height, list_receipts};

use super::{Analysis, Check, Violations};
use crate::history::{FeedConsumption, LedgerBlock, hash_feed_entry};

struct ExpectedFeed<'a> {
    actual: &'a FeedConsumption,
    hasher: Hasher,
    entry_count: u64,
}

impl Analysis<'_> {
    pub(super) fn check_feeds(&self, violations: &mut Violations) {
        let mut feeds: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for actual in &self.history.feeds {
            feeds
                .entry(actual.participant)
                .or_default()
                .push(ExpectedFeed {
                    actual,
                    hasher: Hasher::new(),
                    entry_count: 0,
                });
        }
        if feeds.is_empty() {
            return;
        }
        let ranges = self.genesis.fields().accounts.iter();
        let owners: Vec<_> = ranges
            .flat_map(|range| std::iter::repeat_n(range.owner, range.account_count as usize))
            .collect();
        let get_owner = |account: AccountId| owners.get(account.0 as usize).copied();
        for entry in self
            .ledger
            .values()
            .flat_map(|block| self.list_settled_entries(block))
        {
            // The signer of a settled transfer owns its payer.
            let payee_owner = get_owner(entry.payee).filter(|&owner| owner != entry.participant);
            for participant in [entry.participant].into_iter().chain(payee_owner) {
                let feeds = feeds.get_mut(&participant).into_iter().flatten();
                for feed in feeds.filter(|feed| entry.cursor < feed.actual.end_cursor) {
                    hash_feed_entry(&mut feed.hasher, &entry);
                    feed.entry_count += 1;
                }
            }
        }
        for ExpectedFeed {
            actual,
            hasher,
            entry_count,
        } in feeds.into_values().flatten()
        {
            let FeedConsumption {
                participant,
                end_cursor,
                target_height,
                ..
            } = *actual;
            if hasher.finalize() != actual.entries_hash {
                let actual_count: u64 = actual.deliveries.iter().map(|delivery| delivery.1).sum();
                violations.add(Check::Feed, format_args!(
                    "the {actual_count} feed entries of participant {participant} before cursor {end_cursor} differ from the ledger's {entry_count}"
                ));
            }
            if end_cursor.height.0 <= target_height {
                violations.add(Check::Feed, format_args!(
                    "the feed of participant {participant} stopped at cursor {end_cursor}, before the end of block {target_height}"
                ));
            }
        }
    }

    fn list_settled_entries(&self, block: &LedgerBlock) -> Vec<FeedEntry> {
        let batches: Vec<_> = block
            .sequences
            .iter()
            .filter_map(|&sequence| self.rebuild_batch(sequence))
            .collect();
        let height = Height(block.height);
        list_receipts(&batches, &block.outcomes.to_vec())
            .zip(0..=u16::MAX)
            .filter(|(receipt, _)| receipt.outcome.is_settled())
            .filter_map(|(receipt, index)| {
                FeedEntry::from_receipt(Cursor { height, index }, block.timestamp_ms, &receipt)
            })
            .collect()
    }
}
