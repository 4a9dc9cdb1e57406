//! Finds transfers by their reference.

use saltmarsh_api::{ClaimRequest, Cursor, ErrorCode, FeedEntry, MAX_BUNDLE_CLAIMS};
use saltmarsh_types::{Height, Reference};

use crate::{CheckedProof, Client, ClientError, FeedOptions};

/// The transfers with one reference that the access token may see.
#[derive(Debug, Clone)]
pub struct FoundTransfers {
    /// Settled and rejected transfers, in ledger order. Any participant can use any reference, so
    /// check the signer, the accounts and the amount.
    pub entries: Vec<FeedEntry>,
    /// Proves all of `entries`; `None` if there are none.
    pub proof: Option<CheckedProof>,
    /// The first block searched. It is above 0 if the validators have pruned the earlier ones.
    pub from_height: Height,
    /// The last block searched.
    pub to_height: Height,
}

impl FoundTransfers {
    pub fn has_settled_entry(&self) -> bool {
        self.entries.iter().any(|entry| entry.outcome.is_settled())
    }
}

impl Client {
    /// Returns the final transfers with `reference`, and their proof.
    ///
    /// A result without a settled transfer covers the whole ledger, and `confirmation_count`
    /// validators agree with it, unless the client is pinned. A pending transfer can still settle.
    ///
    /// # Errors
    /// Fails with `history_pruned` if a settled transfer could be in pruned blocks only.
    pub async fn find_transfers(
        &self,
        reference: Reference,
    ) -> Result<FoundTransfers, ClientError> {
        let mut found = match self.search_blocks(reference, Height(0)).await {
            Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                let from_height = self.get_status().await?.first_available_height;
                let found = self.search_blocks(reference, from_height).await?;
                found.has_settled_entry().then_some(found).ok_or(error)?
            }
            result => result?,
        };
        if !found.entries.is_empty() {
            let claims = Vec::from_iter(found.entries.iter().map(ClaimRequest::from));
            found.proof = Some(self.get_proof(&claims).await?);
        }
        Ok(found)
    }

    /// A validator that hid a settled transfer could cause a second payment.
    async fn search_blocks(
        &self,
        reference: Reference,
        from_height: Height,
    ) -> Result<FoundTransfers, ClientError> {
        let found = self.collect_entries(reference, from_height, false).await?;
        let can_confirm = self.pinned_validator.is_none() && self.get_confirmation_count() > 1;
        if found.has_settled_entry() || !can_confirm {
            return Ok(found);
        }
        self.collect_entries(reference, from_height, true).await
    }

    async fn collect_entries(
        &self,
        reference: Reference,
        from_height: Height,
        confirm_completeness: bool,
    ) -> Result<FoundTransfers, ClientError> {
        let mut feed = self.open_feed(FeedOptions {
            cursor: Cursor::from_height(from_height),
            reference: Some(reference),
            include_rejected: true,
            confirm_completeness,
            ..FeedOptions::default()
        });
        let mut entries = feed.next_page(false).await?;
        let to_height = feed.finalized_height;
        while feed.cursor().height <= to_height {
            entries.extend(feed.next_page(false).await?);
            if entries.len() > MAX_BUNDLE_CLAIMS {
                return Err(ClientError::TooManyMatches(reference));
            }
        }
        Ok(FoundTransfers {
            to_height: entries
                .last()
                .map_or(to_height, |entry| entry.cursor.height.max(to_height)),
            entries,
            proof: None,
            from_height,
        })
    }
}
