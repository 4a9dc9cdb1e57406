//! Requests range proofs, and verifies each against its request.

use anyhow::{Result, ensure};
use rand::Rng;

use super::session::Session;
use crate::event::{Cursor, EntryHasher, FeedEntry, RangeSummary, RangeTarget, Response};
use crate::format::batch::BatchKey;
use crate::format::block::HeaderSummary;
use crate::format::range::{Subject, read_range_epoch, verify_range};

/// The lowest and the highest certified block of protocol version 5 that the recorder has verified.
#[derive(Clone, Copy)]
pub struct ProvableBlocks {
    pub first: HeaderSummary,
    pub last: HeaderSummary,
}

impl ProvableBlocks {
    pub fn add_block(blocks: Option<Self>, block: HeaderSummary) -> Self {
        let known = blocks.iter().flat_map(|blocks| [blocks.first, blocks.last]);
        let mut all = Vec::from_iter(known.chain([block]));
        all.sort_by_key(|block| block.height);
        Self {
            first: all[0],
            last: all[all.len() - 1],
        }
    }

    /// Returns a target that a validator with the last block can prove. It is about the batch
    /// `key`, its signer or `account`.
    pub fn sample_target(
        &self,
        session: &Session,
        key: BatchKey,
        account: u32,
        rng: &mut impl Rng,
    ) -> RangeTarget {
        let height = rng.random_range(self.first.height..=self.last.height);
        let parameters = &session.network.genesis.parameters;
        let from_time_ms = key
            .get_time_ms()
            .saturating_sub(parameters.max_clock_skew_ms);
        let to_time_ms = key.get_time_ms() + parameters.batch_ttl_ms + 1;
        let is_provable =
            from_time_ms > self.first.timestamp_ms && to_time_ms <= self.last.timestamp_ms;
        match rng.random_range(0..6) {
            0 => RangeTarget::Statement {
                account,
                from_height: height,
            },
            1 => RangeTarget::PastBalance { account, height },
            2.. if is_provable && rng.random_ratio(3, 4) => RangeTarget::Expiry {
                key,
                from_time_ms,
                to_time_ms,
            },
            _ => RangeTarget::Feed {
                participant: session.traffic.sample_participant(rng),
                cursor: (height, rng.random_range(0..50)),
            },
        }
    }
}

pub fn build_range_path(target: RangeTarget) -> String {
    match target {
        RangeTarget::Feed {
            participant,
            cursor: (height, index),
        } => {
            format!("/v1/proofs/feeds/{participant}?cursor={height}:{index}&limit=200")
        }
        RangeTarget::Statement {
            account,
            from_height,
        } => {
            format!("/v1/proofs/statements/{account}?cursor={from_height}:0&limit=200")
        }
        RangeTarget::PastBalance { account, height } => {
            format!("/v1/proofs/balances/{account}/{height}")
        }
        RangeTarget::Expiry {
            key,
            from_time_ms,
            to_time_ms,
        } => format!(
            "/v1/proofs/feeds/{}?from_time_ms={from_time_ms}&to_time_ms={to_time_ms}&limit=4000",
            key.participant
        ),
    }
}

fn convert_to_cursor(start: u64) -> Cursor {
    (start >> 16, (start & 0xffff) as u32)
}

pub async fn parse_range(
    session: &Session,
    validator: u32,
    target: RangeTarget,
    body: &[u8],
) -> Result<Response> {
    let epoch = read_range_epoch(body)?;
    let Some(set) = session
        .network
        .fetch_validator_set(epoch, validator)
        .await?
    else {
        return Ok(Response::Unanswered);
    };
    let range = verify_range(body, &set)?;
    let (first_cursor, times_ms) = (
        convert_to_cursor(range.cursors.start),
        range.get_covered_times_ms(),
    );
    let mut is_expired = false;
    let (subject, is_requested) = match target {
        RangeTarget::Feed {
            participant,
            cursor,
        } => (Subject::Feed(participant), first_cursor == cursor),
        RangeTarget::Statement {
            account,
            from_height,
        } => (Subject::Account(account), first_cursor == (from_height, 0)),
        RangeTarget::PastBalance { account, height } => (
            Subject::Account(account),
            first_cursor == (height + 1, 0)
                && range.balances.is_some()
                && range.receipts.is_empty(),
        ),
        RangeTarget::Expiry {
            key,
            from_time_ms,
            to_time_ms,
        } => {
            is_expired = times_ms.end >= to_time_ms
                && range
                    .receipts
                    .iter()
                    .all(|claimed| claimed.receipt.key != key);
            (
                Subject::Feed(key.participant),
                times_ms.start <= from_time_ms,
            )
        }
    };
    ensure!(
        range.subject == subject && is_requested,
        "the range of {:?} from {first_cursor:?} is valid, but not the requested one",
        range.subject
    );
    let mut hasher = EntryHasher::default();
    for entry in range.receipts.into_iter().filter_map(FeedEntry::from_claim) {
        hasher.add_entry(&entry);
    }
    Ok(Response::Range(Box::new(RangeSummary {
        first_cursor,
        next_cursor: convert_to_cursor(range.cursors.end),
        digest: hasher.compute_digest(),
        balances: range.balances,
        blocks: range.blocks,
        is_expired,
    })))
}
