//! Check 7: each feed consumer received exactly its participant's settled transfers, in order.

use std::collections::BTreeMap;

use saltmarsh_crypto::Hasher;

use super::{Analysis, Check, Violations};
use crate::history::{FeedConsumption, hash_feed_entry};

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
        let entries = (self.ledger.values()).flat_map(|block| self.list_entries(block));
        for entry in entries.filter(|entry| entry.outcome.is_settled()) {
            let [payer_owner, payee_owner] =
                [entry.payer, entry.payee].map(|account| self.traffic.get_owner(account));
            for participant in std::iter::once(payer_owner)
                .chain((payee_owner != payer_owner).then_some(payee_owner))
            {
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
}
