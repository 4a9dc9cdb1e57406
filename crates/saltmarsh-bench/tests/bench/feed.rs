//! The check of feed consumers against the ledger.

use saltmarsh_api::{Cursor, FeedEntry};
use saltmarsh_bench::history::{FeedConsumption, hash_feed_entry};
use saltmarsh_crypto::Hasher;
use saltmarsh_types::{Height, ParticipantId, list_receipts};

use crate::checker::{assert_no_violation, assert_violation};
use crate::synthetic_run::{BLOCK_COUNT, SyntheticRun};

/// Adds a consumer of participant 1, which owns the accounts from 10.
fn add_consumer(run: &mut SyntheticRun, alter_entries: fn(&mut Vec<FeedEntry>)) {
    let mut entries = Vec::new();
    for block in &run.chain.blocks {
        for (receipt, index) in list_receipts(&block.batches, &block.outcomes).zip(0..) {
            let cursor = Cursor {
                height: block.header.height,
                index,
            };
            entries.extend(FeedEntry::from_receipt(
                cursor,
                block.header.timestamp_ms,
                &receipt,
            ));
        }
    }
    entries.retain(|entry| entry.outcome.is_settled() && entry.payer.max(entry.payee).0 >= 10);
    alter_entries(&mut entries);
    let mut hasher = Hasher::new();
    entries
        .iter()
        .for_each(|entry| hash_feed_entry(&mut hasher, entry));
    run.history.feeds.push(FeedConsumption {
        catch_up_us: 0,
        participant: ParticipantId(1),
        target_height: BLOCK_COUNT,
        end_cursor: Cursor::from_height(Height(BLOCK_COUNT + 1)),
        entries_hash: hasher.finalize(),
        deliveries: vec![(0, entries.len() as u64)],
    });
}

#[test]
fn accepts_a_complete_feed() {
    assert_no_violation(|run| add_consumer(run, |_| {}));
}

#[test]
fn detects_omitted_repeated_reordered_and_altered_entries() {
    let alterations: [fn(&mut Vec<FeedEntry>); 4] = [
        |entries| entries.truncate(entries.len() - 1),
        |entries| entries.insert(0, entries[0]),
        |entries| entries.swap(0, 1),
        |entries| entries[0].amount += 1,
    ];
    for alter_entries in alterations {
        assert_violation(7, "differ from the ledger", |run| {
            add_consumer(run, alter_entries)
        });
    }
}

#[test]
fn detects_a_consumer_that_stops_early() {
    assert_violation(7, "stopped at cursor", |run| {
        add_consumer(run, |_| {});
        run.history.feeds[0].target_height += 1;
    });
}
