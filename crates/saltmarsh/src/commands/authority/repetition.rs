//! Finds an earlier execution of a proposed transfer. The ledger executes each proposal once, but does not
//! compare their references.

use anyhow::{Context, Result};
use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_client::{Client, FeedOptions};
use saltmarsh_types::{ParticipantId, Transfer};

/// Returns a settled transfer of the authority that equals `transfer`, if that has a reference.
pub async fn find_equal_transfer(
    client: &Client,
    transfer: Transfer,
    accept_pruned_history: bool,
) -> Result<Option<FeedEntry>> {
    if transfer.reference.is_none() {
        return Ok(None);
    }
    let end_height = client.confirm_finalized_height().await?;
    let mut feed = client.open_feed(FeedOptions {
        participant: Some(ParticipantId::AUTHORITY),
        reference: transfer.reference,
        ..FeedOptions::default()
    });
    while feed.cursor().height <= end_height {
        let entries = match feed.next_page(false).await {
            Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                if accept_pruned_history && feed.skip_pruned_blocks().await? {
                    continue;
                }
                return Err(error).context(
                    "cannot check whether an earlier proposal paid the reference; --accept-pruned-history checks only the retained blocks",
                );
            }
            result => result?,
        };
        let mut entries = entries.into_iter();
        if let Some(entry) = entries.find(|entry| entry.to_transfer() == transfer) {
            return Ok(Some(entry));
        }
    }
    Ok(None)
}
