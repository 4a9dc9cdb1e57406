//! Searches for the payments that the count has revealed, and records a gap if they are pruned.
//!
//! A read reports `history_pruned` once enough validators have, although another one may have the
//! blocks in an archive. So an outbox that has not accepted a gap asks each validator and
//! follower for them. Their entries are proven, and the count decides whether any is missing.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_types::{Guard, Height, ValidatorId};
use tokio::time::{Instant, timeout_at};

use super::{FeedSource, Follower};
use crate::ClientError;
use crate::outbox::error::OutboxError;
use crate::outbox::history::Lookup;
use crate::outbox::payment::PaymentReceipt;
use crate::outbox::record::GapScan;
use crate::outbox::scan::{LogEnd, Repair, Scan};

/// Whether a running validator can fail with `cause`, and supply its blocks later.
fn is_temporary(cause: &ClientError) -> bool {
    match cause {
        ClientError::Timeout { last_error, .. } => last_error.as_deref().is_none_or(is_temporary),
        ClientError::Api { .. } => !cause.is_definitive() && !cause.is_bad_gateway(),
        _ => false,
    }
}

/// The result of asking one validator for the blocks of a gap.
#[derive(Default)]
struct HolderScan {
    has_new_payments: bool,
    /// Why the validator did not supply blocks that it may have.
    temporary_error: Option<ClientError>,
}

impl Follower {
    /// Reads the unconfirmed part of the log again, up to its `end`. Returns the position that it reaches.
    pub(super) async fn repair_log(&self, mut end: LogEnd) -> Result<Guard, OutboxError> {
        loop {
            // The record can have been replaced since the caller has read these blocks.
            self.read_feed(self.get_log_start().previous(), FeedSource::Merged)
                .await?;
            self.flush_payments(0).await?;
            let progress = self.find_payments(Vec::new()).await?.progress;
            let start_height = progress.confirmed.height;
            let scan = self.scan_blocks(start_height, progress.gap_end, end.guard.height);
            let scan = scan.await?;
            let repair = self.access_history(move |history, log_start| {
                history.edit_progress(start_height, log_start, |progress, inventory| {
                    scan.repair_progress(progress, inventory, end)
                })
            });
            match repair.await? {
                Repair::Finished(position)
                    if end.is_confirmed && position.reference_count < end.guard.reference_count =>
                {
                    return Err(OutboxError::IncompleteFeed);
                }
                Repair::Finished(position) => return Ok(position),
                Repair::Outdated => {}
                Repair::Unconfirmed => end = self.read_confirmed_end().await?,
            }
        }
    }

    fn list_payments_until(
        &self,
        entries: &[FeedEntry],
        end_height: Height,
    ) -> Vec<PaymentReceipt> {
        let mut payments = self.list_own_payments(entries);
        payments.retain(|payment| payment.height() <= end_height);
        payments
    }

    /// Returns whether the record lacked any of `payments`.
    pub(super) async fn store_payments(
        &self,
        payments: Vec<PaymentReceipt>,
    ) -> Result<bool, OutboxError> {
        self.access_history(move |history, _| history.store_payments(&payments))
            .await
    }

    /// Stores the payments above `start_height` and up to `end_height` that `confirmation_count`
    /// validators retain. It skips the blocks up to `pruned_height` without asking for them.
    async fn scan_blocks(
        &self,
        start_height: Height,
        pruned_height: Height,
        end_height: Height,
    ) -> Result<Scan, OutboxError> {
        let mut feed = self.open_feed(start_height.max(pruned_height), FeedSource::Merged);
        let mut scan = Scan {
            start_height,
            end_height,
            cursors: Vec::new(),
            pruned_height,
        };
        while feed.position().height <= end_height {
            match feed.next_final_page().await {
                Ok(entries) => {
                    let payments = self.list_payments_until(&entries, end_height);
                    (scan.cursors).extend(payments.iter().map(|found| found.receipt.cursor));
                    self.store_payments(payments).await?;
                }
                Err(error) => {
                    let next_height = self.skip_missing_blocks(&mut feed, error).await?;
                    scan.pruned_height = next_height.previous().min(end_height);
                }
            }
        }
        Ok(scan)
    }

    /// Removes the gap of `lookup` if the validators now supply its payments.
    pub(super) async fn close_gap(&self, mut lookup: Lookup) -> Result<(), OutboxError> {
        if !lookup.progress.is_gap_counted() && self.find_log_start().is_some() {
            self.repair_log(self.confirm_log_end().await?).await?;
            lookup = self.find_payments(Vec::new()).await?;
        }
        let (Some(gap_start), gap_end) = (lookup.progress.gap_start, lookup.progress.gap_end)
        else {
            return Ok(());
        };
        // No count covers the blocks below the log, so only enough validators can complete them.
        let uncounted_end = gap_end.min(self.get_log_start().previous());
        let uncounted = self.scan_blocks(gap_start.height, Height(0), uncounted_end);
        let (uncounted, lookup) = (Arc::new(uncounted.await?), &lookup);
        let remove_gap = || {
            let scan = uncounted.clone();
            self.access_history(move |history, log_start| {
                history.edit_progress(scan.start_height, log_start, |progress, inventory| {
                    scan.close_gap(progress, inventory);
                    progress.gap_start.is_none()
                })
            })
        };
        if remove_gap().await? {
            return Ok(());
        }
        let validators = self.client.list_proof_sources().into_iter();
        let mut scans = FuturesUnordered::from_iter(validators.map(async |validator| {
            (
                validator,
                self.scan_holder(validator, lookup, gap_start.height).await,
            )
        }));
        let mut error = OutboxError::HistoryPruned { gap_end };
        while let Some((validator, scan)) = scans.next().await {
            let scan = scan?;
            if scan.has_new_payments && remove_gap().await? {
                return Ok(());
            }
            if let Some(cause) = scan.temporary_error {
                error = OutboxError::HistoryUnavailable {
                    gap_end,
                    validator,
                    cause,
                };
            }
        }
        Err(error)
    }

    /// Stores the payments that `validator` has in the gap of `lookup`, which starts above `start_height`.
    ///
    /// A faulty validator can claim any block and serve empty pages slowly. So the scan ends one read
    /// timeout after its last new payment, and the next scan continues at that height.
    async fn scan_holder(
        &self,
        validator: ValidatorId,
        lookup: &Lookup,
        start_height: Height,
    ) -> Result<HolderScan, OutboxError> {
        let (gap_end, salt) = (lookup.progress.gap_end, lookup.salt);
        let mut scans = lookup.metadata.gap_scans.iter();
        let previous = scans.find(|scan| scan.validator == validator).copied();
        let start_height = previous.map_or(start_height, |scan| scan.next_height.previous());
        let mut feed = self.open_feed(start_height, FeedSource::Pinned(validator));
        let timeout = self.client.shared.options.read_timeout;
        let (mut deadline, mut scan) = (Instant::now() + timeout, HolderScan::default());
        while feed.position().height <= gap_end {
            let cursor = feed.position();
            let read_page = async {
                match feed.next_page(false).await {
                    Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                        feed.skip_pruned_blocks().await.map(|_| Vec::new())
                    }
                    result => result,
                }
            };
            let result =
                timeout_at(deadline, read_page)
                    .await
                    .unwrap_or(Err(ClientError::Timeout {
                        timeout,
                        last_error: None,
                    }));
            match result {
                // The validator has no later block.
                Ok(_) if feed.position() == cursor => break,
                Ok(entries) => {
                    let payments = self.list_payments_until(&entries, gap_end);
                    if self.store_payments(payments).await? {
                        (deadline, scan.has_new_payments) = (Instant::now() + timeout, true);
                    }
                }
                Err(cause) => {
                    scan.temporary_error = Some(cause).filter(is_temporary);
                    break;
                }
            }
        }
        let unfinished = scan.temporary_error.is_some().then_some(GapScan {
            validator,
            next_height: feed.position().height,
            gap_end,
        });
        if unfinished != previous {
            self.access_history(move |history, _| {
                history.store_gap_scan(validator, unfinished, salt)
            })
            .await?;
        }
        Ok(scan)
    }
}
