//! Lookups that are valid for the validators' current chain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_types::{BatchKey, Height, Reference};
use tokio::time::Instant;

use super::Follower;
use crate::outbox::anchor::{Anchor, Comparison};
use crate::outbox::error::OutboxError;
use crate::outbox::history::Lookup;
use crate::outbox::payment::PaymentReceipt;
use crate::{ClientError, FeedOptions};

/// A result needs a proof of the anchors that is at most this much older than its lookup. No restart
/// of a network is that fast.
const MAX_PROOF_AGE_FOR_RESULTS: Duration = Duration::from_millis(100);
/// The same for a lookup without results. Maintenance renews the proof before a payment has to.
const MAX_PROOF_AGE: Duration = Duration::from_secs(15);

impl Follower {
    pub async fn find_payments(&self, references: Vec<Reference>) -> Result<Lookup, OutboxError> {
        let lookup = self.find_proven_payments(references, MAX_PROOF_AGE).await?;
        let heights = lookup.results.iter().flatten().map(|found| found.height());
        self.client
            .raise_min_height(heights.max().unwrap_or_default());
        Ok(lookup)
    }

    /// Proves the anchors again if their last proof is older than `max_age`.
    pub async fn find_proven_payments(
        &self,
        references: Vec<Reference>,
        max_age: Duration,
    ) -> Result<Lookup, OutboxError> {
        let requested_at = Instant::now();
        let is_proven = |lookup: &Lookup| {
            let known = self.history.anchors.lock();
            let max_age = match lookup.results.iter().all(Vec::is_empty) {
                true => max_age,
                false => MAX_PROOF_AGE_FOR_RESULTS,
            };
            lookup.metadata.is_anchored
                && known.unproven_height <= lookup.unproven_height
                && known.contains_all(&lookup.metadata.tips)
                && known
                    .proven_at
                    .is_some_and(|proven_at| requested_at - proven_at <= max_age)
        };
        loop {
            self.client.check_chain()?;
            let references = references.clone();
            let lookup = self
                .access_history(move |history, log_start| {
                    history.find_payments(&references, log_start)
                })
                .await?;
            if is_proven(&lookup) {
                return Ok(lookup);
            }
            let mut last_failure = self.verification.lock().await;
            last_failure.check_since(requested_at)?;
            if is_proven(&lookup)
                || last_failure.record_result(Box::pin(self.prove_anchors(&lookup)).await)?
            {
                return Ok(lookup);
            }
        }
    }

    /// Returns whether `lookup` is valid. Otherwise the record has been corrected.
    async fn prove_anchors(&self, lookup: &Lookup) -> Result<bool, OutboxError> {
        if self.update_restarts(lookup).await? {
            return Ok(false);
        }
        // Untrusted followers can hide a restart, but a reversed chain has no recent block.
        if self.client.list_confirming_validators().is_empty() {
            self.client.wait_for_recent_block().await?;
            self.add_latest_tip();
        }
        let (requested_at, own_tips) = (Instant::now(), self.history.anchors.lock().tips.clone());
        let (anchors, mut comparison) = (&own_tips | &lookup.metadata.tips, Comparison::default());
        self.compare_anchors(&mut comparison, Vec::from_iter(anchors.clone()))
            .await?;
        // The client's heights and certificates are of the other chain too.
        if let Some(anchor) = own_tips.intersection(&comparison.reversed).next() {
            let binding = &self.client.shared.finality.binding;
            return Err(binding.mark_replaced(anchor.height).into());
        }
        if !lookup.metadata.is_anchored || !comparison.is_proven() {
            self.prove_restart_block().await?;
            let listing = self.list_blocks().await?;
            self.remove_reversed_blocks(listing, None).await?;
            return Ok(false);
        }
        let mut known = self.history.anchors.lock();
        known.tips = &(&known.tips - &anchors) | &comparison.tips;
        (known.proven, known.proven_at) = (anchors, Some(requested_at));
        Ok(known.unproven_height <= lookup.unproven_height)
    }

    pub(super) async fn compare_anchors(
        &self,
        comparison: &mut Comparison,
        mut anchors: Vec<Anchor>,
    ) -> Result<(), OutboxError> {
        let mut result = comparison.add_anchors(&self.client, anchors.clone()).await;
        if let Err(error) = &result {
            let lost_height = self.find_lost_height(error).await;
            let lost_anchors = anchors.extract_if(.., |anchor| anchor.height <= lost_height);
            if let Some(height) = lost_anchors
                .map(|anchor| anchor.height)
                .max()
                .filter(|_| lost_height > Height(0))
            {
                self.raise_unproven_height(height);
                result = comparison.add_anchors(&self.client, anchors).await;
            }
        }
        match result {
            // Only validators that have lost their archive lack a header.
            Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                if comparison.lost_height > self.accepted_height {
                    let gap_end = comparison.lost_height;
                    return Err(OutboxError::HistoryPruned { gap_end });
                }
                self.raise_unproven_height(comparison.lost_height);
            }
            result => result?,
        }
        self.compare_payments(comparison).await
    }

    /// Decides the ambiguous anchors of `comparison` by the payments of their blocks.
    async fn compare_payments(&self, comparison: &mut Comparison) -> Result<(), OutboxError> {
        let anchors = std::mem::take(&mut comparison.ambiguous);
        if anchors.is_empty() {
            return Ok(());
        }
        // Another process can have removed the payments of an anchor since the caller's lookup.
        let mut empty_blocks = anchors.clone();
        let listing = self.access_history(move |history, log_start| {
            let mut payments = Vec::new();
            let is_match = |found: &PaymentReceipt| anchors.contains(&found.into());
            history.list_payments(log_start, is_match, &mut payments)?;
            Ok(payments)
        });
        let mut payments = listing.await?;
        for found in &payments {
            empty_blocks.remove(&found.into());
        }
        comparison.undecided.append(&mut empty_blocks);
        // The feed proves these again after their removal.
        let closed_holds = payments.extract_if(.., |found| found.hold_outcome.is_some());
        comparison
            .undecided
            .extend(closed_holds.map(|found| Anchor::from(&found)));
        for block in payments.chunk_by(|left, right| left.height() == right.height()) {
            match self.list_block_transfers(block[0].height()).await {
                Ok(transfers) => {
                    let missing = block.iter().filter(|found| {
                        let (payment, receipt) = (found.payment, found.receipt);
                        let expected = (
                            payment.payer,
                            payment.payee,
                            payment.amount,
                            receipt.outcome,
                        );
                        transfers
                            .get(&(receipt.batch_key, receipt.index))
                            .is_none_or(|entry| {
                                (entry.payer, entry.payee, entry.amount, entry.outcome) != expected
                            })
                    });
                    comparison.reversed.extend(missing.map(Anchor::from));
                }
                Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                    comparison.undecided.extend(block.iter().map(Anchor::from));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Returns the participant's transfers at `height`, by batch and index.
    async fn list_block_transfers(
        &self,
        height: Height,
    ) -> Result<BTreeMap<(BatchKey, u16), FeedEntry>, ClientError> {
        let mut feed = self.client.open_internal_feed(FeedOptions {
            cursor: height.into(),
            participant: Some(self.signer),
            include_rejected: true,
            ..FeedOptions::default()
        });
        let mut transfers = BTreeMap::new();
        while feed.position().height <= height {
            for entry in feed.next_final_page().await? {
                let key = BatchKey {
                    id: entry.batch_id,
                    participant: entry.participant,
                };
                if entry.cursor.height == height {
                    transfers.insert((key, entry.transfer_index), entry);
                }
            }
        }
        Ok(transfers)
    }

    /// Fails if one of `attempts`, which are from `lookup`, is settled in a block that may be reversed,
    /// because the validators have lost its header.
    pub async fn prove_settlements(
        &self,
        lookup: &Lookup,
        attempts: &[PaymentReceipt],
    ) -> Result<(), OutboxError> {
        for found in attempts {
            let height = found.height();
            if found.is_settled()
                && height <= lookup.unproven_height
                && !Box::pin(self.is_on_chain(found.into())).await?
            {
                return Err(OutboxError::UncertainResult { height });
            }
        }
        Ok(())
    }

    /// Returns whether the validators prove that their chain has the payments of `block`.
    async fn is_on_chain(&self, block: Anchor) -> Result<bool, OutboxError> {
        // Each proof of a lost block takes a read timeout, which delays the other payments of the batch.
        let lost_blocks = self.history.anchors.lock().lost_blocks;
        if lost_blocks.is_some_and(|(lost_height, failed_at)| {
            block.height <= lost_height && failed_at.elapsed() <= MAX_PROOF_AGE
        }) {
            return Ok(false);
        }
        let mut comparison = Comparison::default();
        match comparison.add_anchors(&self.client, vec![block]).await {
            Ok(()) => {}
            Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => return Ok(false),
            Err(error) => {
                let lost_height = self.find_lost_height(&error).await;
                if block.height > lost_height {
                    return Err(error.into());
                }
                self.history.anchors.lock().lost_blocks = Some((lost_height, Instant::now()));
                return Ok(false);
            }
        }
        self.compare_payments(&mut comparison).await?;
        Ok(comparison.is_proven())
    }

    /// Returns whether the chain has `tips`, which the record may no longer name.
    pub(super) async fn prove_tips(&self, tips: BTreeSet<Anchor>) -> Result<bool, OutboxError> {
        self.prove_history().await?;
        if self.history.anchors.lock().contains_all(&tips) {
            return Ok(true);
        }
        let mut comparison = Comparison::default();
        Box::pin(self.compare_anchors(&mut comparison, Vec::from_iter(tips))).await?;
        Ok(comparison.is_proven())
    }

    /// Fails unless the chain has every block in the history, or the record is then corrected.
    pub async fn prove_history(&self) -> Result<Lookup, OutboxError> {
        self.find_proven_payments(Vec::new(), MAX_PROOF_AGE_FOR_RESULTS)
            .await
    }
}
