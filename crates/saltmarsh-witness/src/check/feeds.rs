//! The model of entries, entry values and heads, from section 13 of `docs/reference/proof-format.md`.

use std::collections::{HashMap, HashSet};

use super::model::{Accounts, ReferenceLog};
use super::report::{Promise, Report};
use crate::format::batch::{
    AUTHORITY_PARTICIPANT, FIRST_OFFLINE_SIGNER, GOVERNANCE_PARTICIPANT, HELD, HOLD_REJECTED,
    ISSUANCE_ACCOUNT, Outcome, SETTLED, Transfer,
};
use crate::format::block::{Block, Header};
use crate::format::entries::{Entry, build_start, compute_salted_root, write_table};
use crate::format::{Digest, hash_parts};

const HEADS_PER_GROUP: usize = 4096;

/// Returns the feeds of the first and the second entry of a receipt.
pub fn get_feeds(
    accounts: &Accounts,
    signer: u32,
    transfer: Option<&Transfer>,
    outcome: Outcome,
) -> [Option<u32>; 2] {
    let get_feed = |account| Some(accounts.get_owner(account).unwrap_or(AUTHORITY_PARTICIPANT));
    match (transfer, outcome, signer) {
        (Some(transfer), SETTLED | HELD | HOLD_REJECTED, _) => {
            [transfer.payer, transfer.payee].map(get_feed)
        }
        (.., GOVERNANCE_PARTICIPANT | AUTHORITY_PARTICIPANT) => [Some(AUTHORITY_PARTICIPANT), None],
        _ => [Some(signer % FIRST_OFFLINE_SIGNER), None],
    }
}

/// The state that one block has touched so far.
#[derive(Default)]
struct BlockValues {
    block_start: u64,
    feeds: HashSet<u32>,
    balances: HashMap<u32, u64>,
    feed_rows: Vec<[u64; 2]>,
    account_rows: Vec<[u64; 3]>,
    owner_rows: Vec<[u64; 2]>,
}

impl BlockValues {
    /// Adds the rows of the feed and the account that first appear in `entry`.
    fn add_entry(&mut self, entry: &Entry) {
        let participant = entry.participant.into();
        if self.feeds.insert(entry.participant) {
            self.feed_rows
                .push([participant, self.block_start - entry.feed_start]);
        }
        if entry.account != ISSUANCE_ACCOUNT
            && self.balances.insert(entry.account, entry.balance).is_none()
        {
            self.account_rows.push([
                participant,
                self.block_start - entry.account_start,
                entry.balance,
            ]);
        }
    }

    fn apply_settlement(&mut self, transfer: &Transfer) {
        for (account, change) in [
            (transfer.payer, transfer.amount.wrapping_neg()),
            (transfer.payee, transfer.amount),
        ] {
            // The replay reports an outcome that would overflow.
            self.balances
                .entry(account)
                .and_modify(|balance| *balance = balance.wrapping_add(change));
        }
    }

    fn encode(&self, salt_key: &Digest) -> Vec<u8> {
        if self.feed_rows.is_empty() {
            return Vec::new();
        }
        let mut output = salt_key.to_vec();
        write_table(&mut output, &self.feed_rows);
        write_table(&mut output, &self.account_rows);
        if !self.owner_rows.is_empty() {
            write_table(&mut output, &self.owner_rows);
        }
        output
    }
}

#[derive(Default)]
pub struct Feeds {
    salt_seed: Digest,
    /// The start of every feed and account without a receipt. `None` before protocol version 5.
    initial_start: Option<u64>,
    feed_starts: HashMap<u32, u64>,
    account_starts: HashMap<u32, u64>,
}

impl Feeds {
    fn get_start(&self, starts: &HashMap<u32, u64>, id: u32) -> u64 {
        starts.get(&id).copied().or(self.initial_start).unwrap_or(0)
    }

    /// Checks `entries_root` and the entry values of the next block. `accounts` are those before it.
    pub fn check_entries(&mut self, block: &Block, accounts: &Accounts, report: &mut Report) {
        let height = block.header.height;
        if height > 0 {
            let salt_keys = Vec::from_iter(
                block
                    .batches
                    .iter()
                    .map(|(batch, _)| batch.derive_salt_key()),
            );
            self.salt_seed = hash_parts(&[b"SM1:SEED", &self.salt_seed, salt_keys.as_flattened()]);
        }
        let Some(roots) = block.header.feed_roots else {
            return;
        };
        let mut values = BlockValues {
            block_start: build_start(height, 0),
            ..BlockValues::default()
        };
        self.initial_start.get_or_insert(values.block_start);
        let mut entries = Vec::new();
        for (batch, outcomes) in &block.batches {
            for (index, &outcome) in outcomes.iter().enumerate() {
                let transfer = batch.transfers.get(index);
                let feeds = get_feeds(accounts, batch.key.participant, transfer, outcome);
                let settled = transfer.filter(|_| outcome == SETTLED);
                let next_start = build_start(height, entries.len() as u32 / 2 + 1);
                entries.extend(self.append_receipt(
                    accounts,
                    &mut values,
                    feeds,
                    settled,
                    next_start,
                ));
            }
        }
        let salt_key = hash_parts(&[b"SM5:ESLT", &self.salt_seed]);
        let root = compute_salted_root(salt_key, entries.iter().map(Entry::encode));
        report.check_condition(Promise::Feed, height == 0 || root == roots.entries, || {
            format!("entries_root of block {height} differs from the model's")
        });
        report.check_condition(
            Promise::Feed,
            values.encode(&salt_key) == block.entry_values,
            || format!("the entry values of block {height} differ from the model's"),
        );
    }

    /// Returns the receipt's entries, and moves the starts that they name to `next_start`.
    fn append_receipt(
        &mut self,
        accounts: &Accounts,
        values: &mut BlockValues,
        feeds: [Option<u32>; 2],
        settled: Option<&Transfer>,
        next_start: u64,
    ) -> [Entry; 2] {
        let mut entries = [Entry::BLANK; 2];
        for (side, participant) in feeds.into_iter().flatten().enumerate() {
            let entry = &mut entries[side];
            entry.participant = participant;
            entry.feed_start = self.get_start(&self.feed_starts, participant);
            let account = settled.map_or(ISSUANCE_ACCOUNT, |transfer| {
                [transfer.payer, transfer.payee][side]
            });
            if let Some(initial_balance) = accounts.get_balance(account) {
                entry.account = account;
                entry.account_start = self.get_start(&self.account_starts, account);
                entry.balance = *values.balances.get(&account).unwrap_or(&initial_balance);
            }
            values.add_entry(entry);
        }
        self.feed_starts
            .extend(feeds.into_iter().flatten().map(|feed| (feed, next_start)));
        match (settled, feeds) {
            (Some(transfer), _) => {
                self.account_starts
                    .extend([(transfer.payer, next_start), (transfer.payee, next_start)]);
                values.apply_settlement(transfer);
            }
            (None, [Some(payer_feed), Some(payee_feed)]) => values
                .owner_rows
                .push([payer_feed.into(), payee_feed.into()]),
            _ => {}
        }
        entries
    }

    /// Checks `heads_root` of the latest block. `logs` are those after it, by signer.
    pub fn check_heads(
        &self,
        header: &Header,
        participant_count: u32,
        logs: &HashMap<u32, ReferenceLog>,
        report: &mut Report,
    ) {
        let Some(roots) = header.feed_roots.filter(|_| header.height > 0) else {
            return;
        };
        let feeds = Vec::from_iter(
            [AUTHORITY_PARTICIPANT]
                .into_iter()
                .chain(0..participant_count),
        );
        let groups = Vec::from_iter(feeds.chunks(HEADS_PER_GROUP));
        let empty_log = ReferenceLog::default();
        let heads = groups[header.height as usize % groups.len()]
            .iter()
            .map(|&feed| {
                let log = logs.get(&feed).unwrap_or(&empty_log);
                let (last_height, reference_count) = log.get_end();
                let values = [
                    self.get_start(&self.feed_starts, feed),
                    last_height,
                    reference_count,
                ];
                [
                    &feed.to_be_bytes()[..],
                    values.map(u64::to_be_bytes).as_flattened(),
                    &[log.is_guard_required.into()],
                ]
                .concat()
            });
        let root = compute_salted_root(hash_parts(&[b"SM5:HSLT", &self.salt_seed]), heads);
        report.check_condition(Promise::Feed, root == roots.heads, || {
            format!(
                "heads_root of block {} differs from the model's",
                header.height
            )
        });
    }
}
