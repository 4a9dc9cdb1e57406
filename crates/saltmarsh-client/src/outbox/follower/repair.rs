//! Searches for the payments that the count has revealed, and records a gap if they are pruned.
//!
//! A read reports `history_pruned` once enough validators have, although another one may have the
//! blocks in an archive. So an outbox that has not accepted a gap asks each validator for them.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_types::{Guard, Height, ValidatorId};
use tokio::time::{Instant, timeout_at};

use super::{FeedSource, Follower, skip_pruned_blocks};
use crate::ClientError;
use crate::outbox::error::OutboxError;
use crate::outbox::history::Lookup;
use crate::outbox::record::{GapScan, Progress};

/// Whether a running validator can fail with `cause`, and supply its blocks later.
fn is_temporary(cause: &ClientError) -> bool {
    match cause {
        ClientError::Timeout { last_error, .. } => last_error.as_deref().is_none_or(is_temporary),
        ClientError::Api { .. } => !cause.is_definitive() && !cause.is_bad_gateway(),
        _ => false,
    }
}

/// Returns the guard whose count shows whether the gap's payments are stored. Above `confirmed`, a repair
/// stores omitted payments before `position` counts them, and each would offset a missing one.
fn select_count_end(progress: &Progress) -> Guard {
    match progress.confirmed.height >= progress.gap_end {
        true => progress.confirmed,
        false => progress.position,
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
    /// Reads the unconfirmed part of the log again, up to its `end`.
    pub(super) async fn repair_log(&self, end: Guard) -> Result<(), OutboxError> {
        let mut lookup = self.find_payments(Vec::new()).await?;
        loop {
            self.repair_range(&lookup, end).await?;
            // Any flush can change `confirmed`, in which case `repair_range` may have recorded no gap.
            let current = self.find_payments(Vec::new()).await?;
            if current.salt != lookup.salt
                || current.progress.confirmed == lookup.progress.confirmed
            {
                return Ok(());
            }
            lookup = current;
        }
    }

    /// Edits the record's progress only while it has the salt and the confirmed position of `lookup`.
    async fn repair_range(&self, lookup: &Lookup, end: Guard) -> Result<(), OutboxError> {
        let (start, gap_end) = (lookup.progress.confirmed, lookup.progress.gap_end);
        if start.height >= end.height {
            return Ok(());
        }
        let pruned_height = self
            .scan_blocks(start.height.max(gap_end), end.height)
            .await?;
        // A gap above `start` has an unknown number of payments.
        if start.height >= gap_end {
            let move_position = move |progress: &mut Progress, count| {
                // Another outbox can have recorded a gap since `lookup`.
                if progress.confirmed == start && start.height >= progress.gap_end {
                    progress.position = Guard {
                        height: end.height,
                        reference_count: start.reference_count + count,
                    };
                }
            };
            let get_heights = move |_: &Progress| start.height.next()..=end.height;
            let count = self
                .recount_payments(lookup, pruned_height.is_some(), get_heights, move_position)
                .await?;
            if pruned_height.is_none() || start.reference_count + count >= end.reference_count {
                return Ok(());
            }
        }
        // One validator's count must not cause a gap.
        let log = self.client.get_reference_log(self.signer).await?;
        if log.reference_count < end.reference_count {
            return Err(OutboxError::IncompleteFeed);
        }
        let gap_end = gap_end.max(pruned_height.unwrap_or_default().min(log.last_height));
        self.edit_progress(lookup.salt, move |progress| {
            if progress.confirmed == start {
                progress.gap_start.get_or_insert(start);
                progress.gap_end = gap_end.max(progress.gap_end);
                progress.position = end;
            }
        })
        .await
    }

    /// Counts the log's entries at `get_heights` that the history has, and passes the count to `edit`,
    /// in one transaction.
    ///
    /// An imported transfer may have had no reference, and so no entry in the log. If `has_pruned_blocks`,
    /// it could offset a missing payment, so no import counts.
    async fn recount_payments(
        &self,
        lookup: &Lookup,
        has_pruned_blocks: bool,
        get_heights: impl Fn(&Progress) -> RangeInclusive<Height> + Send + 'static,
        edit: impl Fn(&mut Progress, u64) + Send + 'static,
    ) -> Result<u64, OutboxError> {
        let salt = lookup.salt;
        self.access_history(move |history, log_start| {
            let get_log_heights = |progress: &Progress| {
                let heights = get_heights(progress);
                log_start.max(*heights.start())..=*heights.end()
            };
            let result = RefCell::new(Ok(0));
            let edit = |progress: &mut Progress, count: u64| {
                let import_count = match has_pruned_blocks {
                    true => history.count_imports(&get_log_heights(progress)),
                    false => Ok(0),
                };
                let count = import_count.map(|import_count| count.saturating_sub(import_count));
                if let Ok(count) = count {
                    edit(progress, count);
                }
                *result.borrow_mut() = count;
            };
            history.recount_payments(
                salt,
                log_start,
                |progress| Some(get_log_heights(progress)),
                edit,
            )?;
            result.into_inner()
        })
        .await
    }

    /// Stores those of `entries` up to `end_height` that the history lacks. Returns whether there are any.
    async fn store_entries(
        &self,
        entries: &[FeedEntry],
        end_height: Height,
    ) -> Result<bool, OutboxError> {
        let mut payments = self.list_own_payments(entries);
        payments.retain(|payment| payment.height() <= end_height);
        self.access_history(move |history, _| history.store_payments(&payments))
            .await
    }

    /// Stores the payments above `start_height` and up to `end_height` that `confirmation_count`
    /// validators retain. Returns the last height that it skipped as pruned.
    async fn scan_blocks(
        &self,
        start_height: Height,
        end_height: Height,
    ) -> Result<Option<Height>, OutboxError> {
        let (mut feed, mut pruned_height) =
            (self.open_feed(start_height, FeedSource::Merged), None);
        while feed.cursor().height <= end_height {
            match feed.next_page(false).await {
                Ok(entries) => _ = self.store_entries(&entries, end_height).await?,
                Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                    let next_height = skip_pruned_blocks(&mut feed, error).await?;
                    pruned_height = Some(next_height.previous().min(end_height));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(pruned_height)
    }

    /// Removes the gap of `lookup` if the validators now supply its payments.
    pub(super) async fn close_gap(&self, lookup: &Lookup) -> Result<(), OutboxError> {
        let (Some(gap_start), gap_end) = (lookup.progress.gap_start, lookup.progress.gap_end)
        else {
            return Ok(());
        };
        // No count covers the blocks below the log, so only enough validators can complete them.
        let uncounted_end = gap_end.min(self.get_log_start().previous());
        let can_close = self
            .scan_blocks(gap_start.height, uncounted_end)
            .await?
            .is_none();
        let remove_gap = async || {
            // Another outbox can move the position, so the transaction that removes the gap reads it.
            let get_heights = move |progress: &Progress| {
                gap_start.height.next()..=select_count_end(progress).height
            };
            let edit = move |progress: &mut Progress, count| {
                if gap_start.reference_count + count == select_count_end(progress).reference_count
                    && (progress.gap_start, progress.gap_end) == (Some(gap_start), gap_end)
                {
                    (progress.gap_start, progress.gap_end) = (None, Height(0));
                }
            };
            self.recount_payments(lookup, true, get_heights, edit)
                .await?;
            let progress = self.find_payments(Vec::new()).await?.progress;
            Ok::<_, OutboxError>(progress.gap_start.is_none())
        };
        if can_close && remove_gap().await? {
            return Ok(());
        }
        let validators = self.client.list_confirming_validators().into_iter();
        let mut scans = FuturesUnordered::from_iter(validators.map(async |validator| {
            (
                validator,
                self.scan_holder(validator, lookup, gap_start.height).await,
            )
        }));
        let mut error = OutboxError::HistoryPruned { gap_end };
        while let Some((validator, scan)) = scans.next().await {
            let scan = scan?;
            if can_close && scan.has_new_payments && remove_gap().await? {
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
        while feed.cursor().height <= gap_end {
            let cursor = feed.cursor();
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
                Ok(_) if feed.cursor() == cursor => break,
                Ok(entries) if self.store_entries(&entries, gap_end).await? => {
                    (deadline, scan.has_new_payments) = (Instant::now() + timeout, true);
                }
                Ok(_) => {}
                Err(cause) => {
                    scan.temporary_error = Some(cause).filter(is_temporary);
                    break;
                }
            }
        }
        let unfinished = scan.temporary_error.is_some().then_some(GapScan {
            validator,
            next_height: feed.cursor().height,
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
