//! Finds an earlier execution of a proposed transfer. The ledger compares it only with recent proposals,
//! and only since protocol version 4.

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{Cursor, ErrorCode, FeedEntry};
use saltmarsh_client::{Client, ClientError, Feed, FeedOptions};
use saltmarsh_types::{Height, ParticipantId, Transfer};

/// Returns a settled transfer of the authority that equals `transfer`, if that has a reference. `None`
/// needs `confirmation_count` validators.
pub async fn find_equal_transfer(
    client: &Client,
    transfer: Transfer,
    accept_pruned_history: bool,
) -> Result<Option<FeedEntry>> {
    if transfer.reference.is_none() {
        return Ok(None);
    }
    let client = &client.unpin_validator();
    let end_height = client.confirm_finalized_height().await?;
    let search = Search {
        transfer,
        end_height,
    };
    let mut feed = search.open_feed(client, Cursor::default(), true);
    let result = match search.scan_feed(&mut feed).await {
        Err(error) if lacks_history(&error) && accept_pruned_history => {
            search.scan_validators(client, feed.position()).await
        }
        Err(error) if lacks_history(&error) => {
            return Err(error).context(
                "cannot check whether an earlier proposal paid the reference; --accept-pruned-history checks only the blocks that the validators can read",
            );
        }
        result => result,
    };
    result.context(
        "cannot check whether an earlier proposal paid the reference, which needs the endpoints of confirmation_count validators",
    )
}

fn is_pruned(error: &ClientError) -> bool {
    error.code() == Some(ErrorCode::HistoryPruned)
}

/// Includes blocks in an archive that is unavailable.
fn lacks_history(error: &ClientError) -> bool {
    match error {
        ClientError::Timeout { last_error, .. } => last_error.as_deref().is_some_and(lacks_history),
        _ => is_pruned(error) || error.code() == Some(ErrorCode::HistoryUnavailable),
    }
}

struct Search {
    transfer: Transfer,
    end_height: Height,
}

impl Search {
    fn open_feed(&self, client: &Client, cursor: Cursor, confirm_completeness: bool) -> Feed {
        client.open_feed(FeedOptions {
            cursor: cursor.height.into(),
            participant: Some(ParticipantId::AUTHORITY),
            reference: self.transfer.reference,
            confirm_completeness,
            ..FeedOptions::default()
        })
    }

    async fn scan_feed(&self, feed: &mut Feed) -> Result<Option<FeedEntry>, ClientError> {
        while feed.position().height <= self.end_height {
            let mut entries = feed.next_final_page().await?.into_iter();
            // As in the ledger's record, options do not distinguish two transfers.
            let is_equal = |entry: &FeedEntry| {
                entry.to_transfer().without_options() == self.transfer.without_options()
            };
            if let Some(entry) = entries.find(is_equal) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Returns the height at which the unreadable blocks from `start` on end, for a pinned `client`.
    /// No response states it, so this doubles the distance and then bisects.
    async fn find_readable_height(
        &self,
        client: &Client,
        start: Height,
    ) -> Result<Height, ClientError> {
        let read_page = async |height| {
            let cursor = Cursor::from_height(Height(height));
            self.open_feed(client, cursor, false).next_page(false).await
        };
        let (mut low, mut high) = (start.0, start.0 + 1);
        while let Err(error) = read_page(high).await {
            if !lacks_history(&error) || high >= self.end_height.0 {
                return Err(error);
            }
            (low, high) = (high, (2 * high - start.0).min(self.end_height.0));
        }
        while high - low > 1 {
            let middle = low.midpoint(high);
            match read_page(middle).await {
                Ok(_) => high = middle,
                Err(error) if lacks_history(&error) => low = middle,
                Err(error) => return Err(error),
            }
        }
        Ok(Height(high))
    }

    /// A claim of pruning can be false, so each validator skips only what it has pruned itself. Each
    /// has its own retention, so the search waits for all.
    async fn scan_validators(
        &self,
        client: &Client,
        cursor: Cursor,
    ) -> Result<Option<FeedEntry>, ClientError> {
        let scan_validator = async |validator| {
            let client = client.pin_validator(validator);
            let mut feed = self.open_feed(&client, cursor, false);
            loop {
                match self.scan_feed(&mut feed).await {
                    Err(error) if is_pruned(&error) && feed.skip_pruned_blocks().await? => {}
                    Err(error) if lacks_history(&error) => {
                        let height = self
                            .find_readable_height(&client, feed.position().height)
                            .await?;
                        feed = self.open_feed(&client, Cursor::from_height(height), false);
                    }
                    result => return result,
                }
            }
        };
        let (members, mut validators) = (client.validator_set(), client.list_validators());
        validators.retain(|&validator| members.find_member(validator).is_some());
        let mut scans = FuturesUnordered::from_iter(validators.into_iter().map(scan_validator));
        let (mut actual, mut last_error) = (0, None);
        while let Some(result) = scans.next().await {
            match result {
                Ok(Some(entry)) => return Ok(Some(entry)),
                Ok(None) => actual += 1,
                Err(error) => last_error = Some(error),
            }
        }
        let required = client.get_confirmation_count();
        match actual >= required {
            true => Ok(None),
            false => Err(last_error.unwrap_or(ClientError::Unconfirmed { actual, required })),
        }
    }
}
