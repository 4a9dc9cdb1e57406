//! Corrects the record after a reversal, with or without a restart record.
//!
//! An import, a restored backup or an outbox that outlives a reversal can leave blocks of several
//! chains in one record. So no block covers another, and each is compared with the current chain.

use saltmarsh_types::Height;

use super::Follower;
use crate::SubmitError;
use crate::outbox::anchor::{Anchor, Comparison, read_latest_height};
use crate::outbox::error::OutboxError;
use crate::outbox::record::{BlockListing, Rollback};

impl Follower {
    pub(super) async fn list_blocks(&self) -> Result<BlockListing, OutboxError> {
        self.access_history(|history, log_start| history.list_blocks(log_start))
            .await
    }

    /// Removes the payments that the chain lacks. The history then reads the feed from its start.
    /// The blocks from `restart_height` on are reversed, so they need no header. Returns whether the
    /// record was rolled back.
    pub(super) async fn remove_reversed_blocks(
        &self,
        listing: BlockListing,
        restart_height: Option<Height>,
    ) -> Result<bool, OutboxError> {
        let mut tips = Vec::from_iter(listing.tips.clone());
        let mut blocks =
            Vec::from_iter(&(&listing.ancestors | &listing.payment_blocks) - &listing.tips);
        let mut comparison = Comparison::default();
        if let Some(height) = restart_height {
            for anchors in [&mut tips, &mut blocks] {
                let reversed = anchors.extract_if(.., |anchor| anchor.height >= height);
                comparison.reversed.extend(reversed);
            }
        }
        self.compare_anchors(&mut comparison, tips).await?;
        self.compare_blocks(&mut comparison, blocks).await?;
        if comparison.is_proven() {
            if listing.is_anchored {
                // Another process has corrected the record.
                return Ok(false);
            }
            read_latest_height(&self.client, false).await?;
        } else {
            self.remove_undecided_blocks(&mut comparison).await?;
        }
        self.history.anchors.lock().tips.extend(comparison.tips);
        let rollback = Rollback {
            listing,
            reversed: comparison.reversed,
            restart_height,
        };
        self.access_history(move |history, _| history.remove_blocks(&rollback))
            .await
    }

    /// Like [`Self::compare_anchors`], but an accepted height also permits an unavailable archive.
    async fn compare_blocks(
        &self,
        comparison: &mut Comparison,
        blocks: Vec<Anchor>,
    ) -> Result<(), OutboxError> {
        let Some(&last_block) = blocks.last() else {
            return Ok(());
        };
        match self.compare_anchors(comparison, blocks).await {
            // A lost archive is unavailable for good. Each result then needs a proof of its own block.
            Err(OutboxError::Submit(SubmitError::NotSent(cause)))
                if last_block.height <= self.accepted_height && cause.is_history_unavailable() =>
            {
                self.compare_anchors(comparison, vec![last_block]).await?;
                self.raise_unproven_height(last_block.height);
                Ok(())
            }
            result => result,
        }
    }

    /// Counts the undecided blocks as reversed. If the chain has one of their payments, the count of
    /// the log then causes a gap. No count need include an import, so that causes a gap at once.
    async fn remove_undecided_blocks(
        &self,
        comparison: &mut Comparison,
    ) -> Result<(), OutboxError> {
        let imports = self.access_history(|history, _| history.list_import_cursors(Height(0)));
        let import_heights = Vec::from_iter(imports.await?.iter().map(|cursor| cursor.height));
        for block in &comparison.undecided {
            if import_heights.binary_search(&block.height).is_ok() {
                self.raise_unproven_height(block.height);
            }
        }
        comparison.reversed.append(&mut comparison.undecided);
        Ok(())
    }

    pub(super) fn raise_unproven_height(&self, height: Height) {
        let mut known = self.history.anchors.lock();
        known.unproven_height = known.unproven_height.max(height);
    }
}
