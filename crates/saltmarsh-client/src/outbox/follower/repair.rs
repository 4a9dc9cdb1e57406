//! Searches for the payments that the count has revealed, and decides whether they are lost.
//!
//! A read reports `history_pruned` once enough validators have, although another one may have the
//! blocks in an archive that is slow or down. So a gap needs the answer of each one that claims them.

use std::time::Duration;

use futures_util::future::join_all;
use saltmarsh_api::ErrorCode;
use saltmarsh_types::{Guard, Height, ValidatorId};
use tokio::time::{Instant, sleep};

use super::{FeedSource, Follower};
use crate::outbox::OutboxError;
use crate::outbox::record::{GapScan, Progress};
use crate::{ClientError, SubmitError};

/// A validator counts as down if its status requests fail for this long after the first failure.
const STATUS_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns the error that keeps a gap from being recorded, if an honest `validator` can fail with
/// `cause` and supply its blocks later.
fn build_outage_error(validator: ValidatorId, cause: ClientError) -> Option<OutboxError> {
    let is_permanent =
        cause.is_definitive() || matches!(cause, ClientError::InvalidResponse { .. });
    (!is_permanent).then_some(OutboxError::HistoryUnavailable { validator, cause })
}

fn list_holders(claims: &[(ValidatorId, bool)]) -> Vec<ValidatorId> {
    let holders = claims.iter().filter(|&&(_, may_hold)| may_hold);
    holders.map(|&(validator, _)| validator).collect()
}

impl Follower {
    /// Reads the unconfirmed part of the log again, up to its `end`.
    pub(super) async fn repair_log(&self, end: Guard) -> Result<(), OutboxError> {
        let Some(pruned_height) = self.rescan_feed(end.height, FeedSource::Merged).await? else {
            // Another process can have reset the position during the scan.
            return self
                .read_feed(end.height, FeedSource::Merged)
                .await
                .map(drop);
        };
        if self.complete_by_count(end).await? || self.recount_payments(end).await? {
            return Ok(());
        }
        // A single validator can have the payments that the record lacks.
        self.rescan_feed(end.height, FeedSource::Any).await?;
        if self.recount_payments(end).await? {
            return Ok(());
        }
        let mut outage_error = None;
        for validator in list_holders(&self.list_claims(pruned_height).await?) {
            match self
                .rescan_feed(pruned_height, FeedSource::Pinned(validator))
                .await
            {
                Err(OutboxError::Submit(SubmitError::NotSent(cause))) => {
                    outage_error = outage_error.or(build_outage_error(validator, cause));
                }
                Ok(_) | Err(OutboxError::HistoryPruned) => {}
                Err(error) => return Err(error),
            }
            if self.recount_payments(end).await? {
                return Ok(());
            }
        }
        // A gap is permanent, so one validator's count must not cause it.
        let log = self.client.get_reference_log(self.signer).await?;
        if log.reference_count < end.reference_count {
            return Err(OutboxError::IncompleteFeed);
        }
        if let Some(error) = outage_error {
            return Err(error);
        }
        self.edit_progress(move |progress| {
            if progress.position.height == end.height {
                progress.gap_start.get_or_insert(progress.confirmed);
                progress.gap_end = end.height;
                progress.position = end;
            }
        })
        .await
    }

    /// Reads every unconfirmed block up to `end_height` from `source`, and returns the last pruned one.
    /// The record's position cannot direct this scan: another process advances it over blocks that
    /// `source` was never asked for.
    async fn rescan_feed(
        &self,
        end_height: Height,
        source: FeedSource,
    ) -> Result<Option<Height>, OutboxError> {
        self.reset_position().await?;
        let start_height = self.find_payments(Vec::new()).await?.confirmed_height;
        self.scan_feed(Some(start_height), end_height, source).await
    }

    async fn reset_position(&self) -> Result<(), OutboxError> {
        self.edit_progress(|progress: &mut Progress| progress.position = progress.confirmed)
            .await
    }

    /// Returns whether the history, with all that it has read, has as many payments as the log at `end`.
    async fn recount_payments(&self, end: Guard) -> Result<bool, OutboxError> {
        self.reset_position().await?;
        self.access_history(move |history, _| history.count_stored_payments(end.height))
            .await?;
        self.complete_by_count(end).await
    }

    /// Returns whether `validator` claims a block up to `height`, or is running but cannot state its
    /// retention. Fails if it is down. Each request has the whole read timeout.
    async fn may_hold_block(
        &self,
        validator: ValidatorId,
        height: Height,
    ) -> Result<bool, OutboxError> {
        let client = self.client.pin_validator(validator);
        let (mut failed_at, mut is_running) = (None, false);
        loop {
            let cause = match client.list_history_starts().await {
                Ok(starts) => return Ok(starts.iter().any(|&(start, _)| start <= height)),
                Err(error) if error.is_definitive() => return Ok(false),
                Err(error) => error,
            };
            is_running |= cause.code().is_some() && !cause.is_bad_gateway();
            if failed_at.get_or_insert_with(Instant::now).elapsed() > STATUS_RETRY_TIMEOUT {
                let error = OutboxError::HistoryUnavailable { validator, cause };
                return is_running.then_some(true).ok_or(error);
            }
            sleep(STATUS_RETRY_DELAY).await;
        }
    }

    /// Returns the running validators, and whether each may have a block up to `height`. Fails if so
    /// many are down that all others can be faulty.
    async fn list_claims(&self, height: Height) -> Result<Vec<(ValidatorId, bool)>, OutboxError> {
        let validators = self.client.list_confirming_validators();
        let results = validators.iter().map(|&id| self.may_hold_block(id, height));
        let results = join_all(results).await;
        if results.iter().flatten().count() < self.client.get_confirmation_count()
            && let Some(error) = results.iter().find_map(|result| result.as_ref().err())
        {
            return Err(error.clone());
        }
        let results = validators.into_iter().zip(results);
        Ok(Vec::from_iter(results.filter_map(|(validator, result)| {
            Some((validator, result.ok()?))
        })))
    }

    /// Returns to `gap_start` if a validator that was down when the gap was recorded has its blocks.
    /// A permanent gap costs at most one scan of each validator.
    pub(super) async fn reopen_accepted_gap(
        &self,
        gap_start: Guard,
        gap_end: Height,
    ) -> Result<(), OutboxError> {
        let starts = self.client.list_history_starts().await?;
        let mut holders = starts.clone();
        holders.retain(|&(start, _)| start <= gap_start.height.next());
        // No count covers the blocks below the log, so fewer validators cannot complete them.
        let is_below_log = gap_start.height.next() < self.get_log_start();
        if is_below_log && holders.len() < self.client.get_confirmation_count() {
            return self.read_new_holders(starts).await;
        }
        let mut outage_error = None;
        for (_, validator) in holders {
            let mut feed = self.open_feed(gap_start.height, FeedSource::Pinned(validator));
            loop {
                let cursor = feed.cursor();
                match feed.next_page(false).await {
                    Ok(entries) => {
                        // A gap in the log lacks a payment, so pages without one cannot close it.
                        let is_complete = feed.cursor().height > gap_end;
                        let count = entries.partition_point(|entry| entry.cursor.height <= gap_end);
                        if (is_complete && is_below_log)
                            || self.has_unknown_payment(&entries[..count]).await?
                        {
                            return self.rewind_to_gap(gap_start).await;
                        }
                        if is_complete {
                            break;
                        }
                    }
                    Err(cause) => {
                        outage_error = outage_error.or(build_outage_error(validator, cause))
                    }
                }
                if feed.cursor() == cursor {
                    break;
                }
            }
        }
        outage_error.map_or(Ok(()), Err)
    }

    /// Reads the gap from the `confirmation_count` longest histories, of which one is an honest validator's.
    pub async fn search_gap(&self) -> Result<(), OutboxError> {
        let lookup = self.find_payments(Vec::new()).await?;
        let Some(gap_start) = lookup.gap_start else {
            return Ok(());
        };
        let clients = self.client.list_confirming_validators().into_iter();
        let clients = Vec::from_iter(clients.map(|id| (id, self.client.pin_validator(id))));
        let results = join_all(
            clients
                .iter()
                .map(|(_, client)| client.list_history_starts()),
        );
        let mut starts = Vec::new();
        for (result, &(validator, _)) in results.await.into_iter().zip(&clients) {
            match result.map_err(|cause| build_outage_error(validator, cause)) {
                Ok(start) => starts.extend(start),
                Err(error) => error.map_or(Ok(()), Err)?,
            }
        }
        starts.sort();
        starts.truncate(self.client.get_confirmation_count());
        for (start, validator) in starts {
            let height = gap_start.height.max(start.previous());
            self.read_holder(validator, height, lookup.gap_end).await?;
        }
        Ok(())
    }

    /// Adds the payments above `height` and up to `end_height`. The record has passed these blocks, so
    /// pruned ones cause no gap.
    pub(super) async fn read_retained_blocks(
        &self,
        height: Height,
        end_height: Height,
    ) -> Result<(), OutboxError> {
        let mut feed = self.open_feed(height, FeedSource::Merged);
        while feed.cursor().height <= end_height {
            let mut payments = match feed.next_page(false).await {
                Ok(entries) => self.list_own_payments(&entries),
                Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
                    match feed.skip_pruned_blocks().await? {
                        true => continue,
                        false => break,
                    }
                }
                Err(error) if self.accepts_pruned_history && error.is_history_unavailable() => {
                    break;
                }
                Err(error) => return Err(error.into()),
            };
            payments.retain(|payment| payment.height() <= end_height);
            self.access_history(move |history, _| history.store_payments(&payments))
                .await?;
        }
        Ok(())
    }

    /// Adds the payments that `validator` has above `height` and up to `end_height`, and returns whether
    /// its feed reached the end. Each is proven, but others can be omitted, so the range stays incomplete.
    async fn read_holder(
        &self,
        validator: ValidatorId,
        height: Height,
        end_height: Height,
    ) -> Result<bool, OutboxError> {
        let mut feed = self.open_feed(height, FeedSource::Pinned(validator));
        while feed.cursor().height <= end_height {
            let cursor = feed.cursor();
            let mut payments = match feed.next_page(false).await {
                Ok(_) if feed.cursor() == cursor => return Ok(false),
                Ok(entries) => self.list_own_payments(&entries),
                Err(cause)
                    if cause.code() == Some(ErrorCode::HistoryPruned)
                        && feed.skip_pruned_blocks().await == Ok(true) =>
                {
                    continue;
                }
                Err(cause) => return build_outage_error(validator, cause).map_or(Ok(false), Err),
            };
            payments.retain(|payment| payment.height() <= end_height);
            self.access_history(move |history, _| history.store_payments(&payments))
                .await?;
        }
        Ok(true)
    }

    /// Reads the gap from each validator in `starts`, unless the record has done so while that
    /// validator claimed as much of it.
    async fn read_new_holders(
        &self,
        starts: Vec<(Height, ValidatorId)>,
    ) -> Result<(), OutboxError> {
        let lookup = self.find_payments(Vec::new()).await?;
        let (Some(gap_start), gap_end, salt) = (lookup.gap_start, lookup.gap_end, lookup.salt)
        else {
            return Ok(());
        };
        for (first_height, validator) in starts {
            let is_scanned = lookup.metadata.gap_scans.iter().any(|scan| {
                (scan.validator, scan.gap_end) == (validator, gap_end)
                    && scan.first_height <= first_height
            });
            if !is_scanned
                && self
                    .read_holder(validator, gap_start.height, gap_end)
                    .await?
            {
                let scan = GapScan {
                    validator,
                    first_height,
                    gap_end,
                };
                self.access_history(move |history, _| history.store_gap_scan(scan, salt))
                    .await?;
            }
        }
        Ok(())
    }

    /// Fails if enough validators for a merged page claim the block above `height`, and do not refuse it.
    /// No count covers that block, so fewer could not show that it has no further payment. Otherwise
    /// it adds the payments up to `end_height` that the running validators have.
    pub(super) async fn confirm_pruning(
        &self,
        height: Height,
        end_height: Height,
    ) -> Result<(), OutboxError> {
        let required_count = self.client.get_confirmation_count();
        let claims = self.list_claims(height.next()).await?;
        let holders = list_holders(&claims);
        // A status has only the start of the last range of blocks, and an archive can have earlier ones.
        let read_all_validators = || async {
            for &(validator, _) in &claims {
                self.read_holder(validator, height, end_height).await?;
            }
            Ok(())
        };
        if holders.len() < required_count {
            return read_all_validators().await;
        }
        let read_page = async |validator| {
            let mut feed = self.open_feed(height, FeedSource::Pinned(validator));
            match feed.next_page(false).await {
                Ok(_) => Some(Ok(())),
                Err(cause) => build_outage_error(validator, cause).map(Err),
            }
        };
        let results = join_all(holders.iter().copied().map(read_page)).await;
        let results = Vec::from_iter(results.into_iter().flatten());
        if results.len() < required_count {
            return read_all_validators().await;
        }
        let outage_error = results.into_iter().find_map(Result::err);
        Err(outage_error.unwrap_or(OutboxError::IncompleteFeed))
    }
}
