//! The search for transfers without a reference that rows could repeat. The payment record lacks those,
//! so it reads the feed.

use std::collections::{BTreeSet, HashMap};

use futures_util::future::try_join_all;
use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_client::outbox::PaymentContent;
use saltmarsh_client::{Client, ClientError, FeedOptions, Participant};
use saltmarsh_types::{Height, ProtocolVersion};

use crate::duplicates::Candidate;

/// With more payers, it reads the participant's feed, which has no index.
const MAX_ACCOUNT_FEEDS: usize = 4;
/// The bound for each feed. The window of a busy account can have billions of entries.
const MAX_PAGE_COUNT: usize = 32;
/// A feed only moves forward, so it reads ranges of growing length, from the latest to the earliest.
const FIRST_RANGE_BLOCKS: u64 = 64;
const RANGE_GROWTH_FACTOR: u64 = 8;

#[derive(Default)]
pub struct UnreferencedTransfers {
    /// The latest one with each content.
    pub entries: HashMap<PaymentContent, FeedEntry>,
    /// The transfers of the window up to this height are pruned, or beyond [`MAX_PAGE_COUNT`].
    pub unread_height: Option<Height>,
}

impl UnreferencedTransfers {
    /// Reads those of the payers of `candidates`, from `start_ms` up to the final `end_height`.
    pub async fn load(
        participant: &Participant,
        candidates: &[Candidate<'_>],
        start_ms: u64,
        end_height: Height,
    ) -> Result<Self, ClientError> {
        let mut payers = BTreeSet::new();
        let has_few_payers = candidates.iter().all(|candidate| {
            payers.insert(candidate.row.transfer.payer);
            payers.len() <= MAX_ACCOUNT_FEEDS
        });
        let filters = match has_few_payers {
            true => Vec::from_iter(payers.into_iter().map(|payer| (None, Some(payer)))),
            false => vec![(Some(participant.id()), None)],
        };
        let client = participant.client();
        let min_height = find_first_height(client).await?;
        let scans = filters.into_iter().map(|(participant, account)| {
            let options = FeedOptions {
                participant,
                account,
                ..FeedOptions::default()
            };
            Self::scan_feed(client, options, start_ms, min_height, end_height)
        });
        let mut transfers = Self::default();
        for scan in try_join_all(scans).await? {
            transfers.add_entries(scan.entries.into_values().collect(), start_ms);
            transfers.unread_height = transfers.unread_height.max(scan.unread_height);
        }
        Ok(transfers)
    }

    async fn scan_feed(
        client: &Client,
        mut options: FeedOptions,
        start_ms: u64,
        min_height: Height,
        mut end_height: Height,
    ) -> Result<Self, ClientError> {
        let (mut transfers, mut block_count) = (Self::default(), FIRST_RANGE_BLOCKS);
        let mut page_count = 0;
        while end_height >= min_height {
            let start_height = Height(end_height.0.saturating_sub(block_count)).max(min_height);
            options.cursor = start_height.into();
            let (mut feed, mut is_complete) = (client.open_feed(options), true);
            while feed.position().height <= end_height && page_count < MAX_PAGE_COUNT {
                page_count += 1;
                match feed.next_final_page().await {
                    Ok(entries) => transfers.add_entries(entries, start_ms),
                    Err(error) if is_missing_history(&error) => {
                        is_complete = false;
                        if !feed.skip_pruned_blocks().await? {
                            break;
                        }
                    }
                    Err(error) => return Err(error),
                }
            }
            if !is_complete || feed.position().height <= end_height {
                transfers.unread_height = Some(end_height);
                break;
            }
            end_height = start_height.previous();
            if end_height < min_height || is_block_before(client, end_height, start_ms).await {
                break;
            }
            block_count = block_count.saturating_mul(RANGE_GROWTH_FACTOR);
        }
        Ok(transfers)
    }

    fn add_entries(&mut self, entries: Vec<FeedEntry>, start_ms: u64) {
        for entry in entries {
            let content = PaymentContent {
                payer: entry.payer,
                payee: entry.payee,
                amount: entry.amount,
            };
            let is_payment = entry.outcome.is_settled() && entry.amount > 0;
            if is_payment
                && entry.reference.is_none()
                && entry.timestamp_ms
                    >= (self.entries.get(&content)).map_or(start_ms, |other| other.timestamp_ms)
            {
                self.entries.insert(content, entry);
            }
        }
    }
}

fn is_missing_history(error: &ClientError) -> bool {
    matches!(
        error.code(),
        Some(ErrorCode::HistoryPruned | ErrorCode::HistoryUnavailable)
    )
}

/// Returns the first height with protocol version 3. The check for legacy payments covers earlier ones.
async fn find_first_height(client: &Client) -> Result<Height, ClientError> {
    if client.genesis().validator_set().protocol_version() >= ProtocolVersion::V3 {
        return Ok(Height(1));
    }
    let chain = client.sync_transitions().await?;
    let upgrade = (chain.transitions().iter())
        .find(|item| item.next_validators.protocol_version() >= ProtocolVersion::V3);
    Ok(upgrade.map_or(Height(1), |item| item.finalization.header.height.next()))
}

/// Whether the block at `height` is known to precede `timestamp_ms`.
pub async fn is_block_before(client: &Client, height: Height, timestamp_ms: u64) -> bool {
    let response = client.get_headers(height, 1).await;
    let entry = response
        .ok()
        .and_then(|mut response| response.headers.pop());
    entry.is_some_and(|entry| entry.header.timestamp_ms < timestamp_ms)
}
