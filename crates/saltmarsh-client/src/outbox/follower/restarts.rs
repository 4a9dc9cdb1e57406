//! Applies the network's restart records to the payment record.
//!
//! A survivor of a reversed chain can prove the anchors of that chain. The records state which chain
//! is current, and where it begins. Without a record, the comparison of anchors still finds a reversal.

use saltmarsh_api::ErrorCode;
use saltmarsh_types::RestartHistory;
use tokio::time::Instant;

use super::Follower;
use crate::outbox::anchor::{Anchor, Comparison};
use crate::outbox::error::OutboxError;
use crate::outbox::history::Lookup;
use crate::restarts::MAX_CHECK_AGE;

impl Follower {
    /// Stores new restart records, and drops the entries that they reverse. Returns whether there were
    /// any, in which case `lookup` is outdated.
    pub(super) async fn update_restarts(&self, lookup: &Lookup) -> Result<bool, OutboxError> {
        let requested_at = Instant::now();
        let checked_at = *self.restarts_checked_at.lock();
        if checked_at.is_some_and(|checked_at| requested_at - checked_at <= MAX_CHECK_AGE) {
            return Ok(false);
        }
        let stored = self.access_history(|history, _| history.read_restarts());
        let stored = stored.await?;
        self.client.add_restart_history(&stored);
        let latest = self.client.adopt_latest_restarts(&stored).await?;
        let has_new_records = latest.records() != stored.records();
        if has_new_records {
            // The rollback corrects only the record. The next proof finds this process's reversed results.
            self.history.anchors.lock().proven_at = None;
        }
        if !has_new_records || self.apply_restarts(lookup, &stored, latest).await? {
            *self.restarts_checked_at.lock() = Some(requested_at);
        }
        Ok(has_new_records)
    }

    /// Returns false if the record has changed since `lookup`, after which the caller repeats the check.
    async fn apply_restarts(
        &self,
        lookup: &Lookup,
        stored: &RestartHistory,
        latest: RestartHistory,
    ) -> Result<bool, OutboxError> {
        self.prove_restart_block().await?;
        // An earlier release can have continued the record after a restart, so its anchors decide
        // which restarts it predates.
        let mut anchors = Vec::from_iter(&lookup.metadata.tips | &lookup.metadata.ancestors);
        anchors.retain(Anchor::has_digest);
        let mut comparison = Comparison::default();
        match comparison.add_anchors(&self.client, anchors).await {
            Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {}
            result => result?,
        }
        let last_reversed = comparison.reversed.last().map(|anchor| anchor.height);
        let unproven_heights = comparison.matched_height.next()
            ..=comparison
                .lost_height
                .max(last_reversed.unwrap_or_default());
        let new_records = latest.list_records_after(stored.get_incarnation());
        let heights = new_records.unwrap_or(latest.records()).iter();
        let heights = heights.map(|record| record.height);
        let reversed_height = heights
            .filter(|height| unproven_heights.contains(height))
            .min();
        // Release 0.3.0 can have continued a record without anchors, so all of its blocks are compared later.
        if reversed_height.is_some() && lookup.metadata.is_anchored {
            // No anchor shows that the blocks below the restart are of the current chain.
            let listing = self.list_blocks().await?;
            if !listing.is_anchored
                || listing.tips != lookup.metadata.tips
                || !self
                    .remove_reversed_blocks(listing, reversed_height)
                    .await?
            {
                return Ok(false);
            }
        }
        self.history.anchors.lock().tips.extend(comparison.tips);
        self.access_history(move |history, _| history.store_restarts(&latest))
            .await
            .map(|()| true)
    }

    /// Fails if the validators serve a chain without the latest restart block. Their statements about
    /// reversed blocks would then be those of a reversed chain.
    pub(super) async fn prove_restart_block(&self) -> Result<(), OutboxError> {
        let restarts = self.client.get_restart_history();
        let anchors = Vec::from_iter(restarts.records().last().map(Anchor::from));
        let mut comparison = Comparison::default();
        match comparison.add_anchors(&self.client, anchors).await {
            // The client has checked the views of its certificates against the record.
            Err(error)
                if error.code() == Some(ErrorCode::HistoryPruned)
                    || error.is_history_unavailable() => {}
            result => result?,
        }
        if let Some(anchor) = comparison.reversed.first() {
            let height = anchor.height;
            return Err(OutboxError::ChainReplaced { height });
        }
        self.history.anchors.lock().tips.extend(comparison.tips);
        Ok(())
    }
}
