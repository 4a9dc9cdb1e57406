//! The expected answers to recorded balance, feed and statement reads.
//!
//! The reads are registered before the replay, which then answers them in one pass, so memory grows
//! with the record and not with the number of transfers.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use rayon::prelude::*;

use super::feeds::get_feeds;
use super::model::Accounts;
use crate::event::{
    Cursor, EntryHasher, Exchange, FeedEntry, FeedFilter, RangeSummary, RangeTarget, Request,
    Response,
};

#[derive(Clone, Copy)]
enum PageFilter {
    Query(FeedFilter),
    /// A participant's proven feed, which also has its own rejections.
    ProvenFeed(u32),
}

impl PageFilter {
    fn matches_entry(self, accounts: &Accounts, entry: &FeedEntry) -> bool {
        match self {
            Self::Query(filter) => accounts.matches_filter(filter, entry),
            Self::ProvenFeed(participant) => {
                let feeds = get_feeds(
                    accounts,
                    entry.key.participant,
                    Some(&entry.transfer),
                    entry.outcome,
                );
                feeds.contains(&Some(participant))
            }
        }
    }
}

struct Page {
    exchange_index: usize,
    filter: PageFilter,
    range: Range<Cursor>,
    hasher: EntryHasher,
}

/// The owner, the balance and the held amount.
pub type ExpectedAccount = (u32, u64, u64);

#[derive(Default)]
pub struct Queries {
    /// By height and account; `None` if the replay has no such state.
    pub accounts: BTreeMap<(u64, u32), Option<ExpectedAccount>>,
    /// The entries of each page whose range the ledger covers, by exchange index.
    pub pages: HashMap<usize, EntryHasher>,
    /// The participants whose proven feeds the replay keeps in full.
    pub feeds: BTreeMap<u32, Vec<FeedEntry>>,
    /// By the first height of their range.
    waiting_pages: BTreeMap<u64, Vec<Page>>,
    open_pages: Vec<Page>,
}

/// Returns the heights after which a statement's opening and closing balances hold.
pub fn get_statement_heights(from_height: u64, next_cursor: Cursor) -> [u64; 2] {
    [
        from_height.saturating_sub(1),
        next_cursor.0.saturating_sub(1),
    ]
}

impl Queries {
    pub fn new(exchanges: &[Exchange]) -> Self {
        let mut queries = Self::default();
        for (exchange_index, exchange) in exchanges.iter().enumerate() {
            match (exchange.request, &exchange.response) {
                (_, Response::Account(state) | Response::AccountWithHolds(state, _)) => {
                    queries.accounts.insert((state.height, state.account), None);
                }
                (_, Response::Proof(proof)) => queries.accounts.extend(
                    proof
                        .accounts
                        .iter()
                        .map(|state| ((state.height, state.account), None)),
                ),
                (Request::Feed { filter, cursor }, &Response::Entries { next_cursor, .. }) => {
                    queries.register_page(
                        exchange_index,
                        PageFilter::Query(filter),
                        cursor..next_cursor,
                    )
                }
                (
                    Request::Statement {
                        account,
                        from_height,
                    },
                    &Response::Entries { next_cursor, .. },
                ) => {
                    queries.accounts.extend(
                        get_statement_heights(from_height, next_cursor)
                            .map(|height| ((height, account), None)),
                    );
                    queries.register_page(
                        exchange_index,
                        PageFilter::Query(FeedFilter::Account(account)),
                        (from_height, 0)..next_cursor,
                    );
                }
                (Request::Range(target), Response::Range(range)) => {
                    queries.register_range(exchange_index, target, range)
                }
                _ => {}
            }
        }
        queries
    }

    fn register_range(&mut self, exchange_index: usize, target: RangeTarget, range: &RangeSummary) {
        let filter = match target {
            RangeTarget::Feed { participant, .. } => PageFilter::ProvenFeed(participant),
            RangeTarget::Expiry { key, .. } => PageFilter::ProvenFeed(key.participant),
            RangeTarget::Statement { account, .. } | RangeTarget::PastBalance { account, .. } => {
                let heights = get_statement_heights(range.first_cursor.0, range.next_cursor);
                self.accounts
                    .extend(heights.map(|height| ((height, account), None)));
                PageFilter::Query(FeedFilter::Account(account))
            }
        };
        self.register_page(
            exchange_index,
            filter,
            range.first_cursor..range.next_cursor,
        );
    }

    fn register_page(&mut self, exchange_index: usize, filter: PageFilter, range: Range<Cursor>) {
        let hasher = EntryHasher::default();
        if range.is_empty() {
            self.pages.insert(exchange_index, hasher);
        } else {
            self.waiting_pages
                .entry(range.start.0)
                .or_default()
                .push(Page {
                    exchange_index,
                    filter,
                    range,
                    hasher,
                });
        }
    }

    /// Answers the reads of the block at `height`, given its `entries` and the `accounts` after it.
    pub fn observe_block(&mut self, height: u64, entries: &[FeedEntry], accounts: &Accounts) {
        for (&(_, account), state) in self.accounts.range_mut((height, 0)..=(height, u32::MAX)) {
            *state = accounts
                .get_owner(account)
                .zip(accounts.get_balance(account))
                .map(|(owner, balance)| (owner, balance, accounts.get_held_amount(account)));
        }
        for (&participant, feed) in &mut self.feeds {
            let filter = PageFilter::ProvenFeed(participant);
            let is_included = |entry: &&FeedEntry| filter.matches_entry(accounts, entry);
            feed.extend(entries.iter().filter(is_included).cloned());
        }
        self.open_pages
            .extend(self.waiting_pages.remove(&height).unwrap_or_default());
        self.open_pages
            .par_iter_mut()
            .with_min_len(64)
            .for_each(|page| {
                for entry in entries {
                    if page.filter.matches_entry(accounts, entry)
                        && page.range.contains(&entry.cursor)
                    {
                        page.hasher.add_entry(entry);
                    }
                }
            });
        let complete_pages = self
            .open_pages
            .extract_if(.., |page| page.range.end <= (height + 1, 0));
        self.pages
            .extend(complete_pages.map(|page| (page.exchange_index, page.hasher)));
    }
}
