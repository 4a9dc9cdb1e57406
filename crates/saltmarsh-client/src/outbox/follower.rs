//! Brings the history up to date with the chain.
//!
//! Since protocol version 5, one server proves each step. A page shows that it omits nothing, and a head
//! shows that the reference log has no other entries than those in the history.
//!
//! Before, a validator can omit a feed entry. Since version 3, the stated length of the reference log
//! reveals that. Earlier blocks, and the range of an omission, are read from `confirmation_count` validators.

mod holds;
mod log_end;
mod queries;
mod repair;
mod restarts;
mod rollback;
mod verification;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_types::{Guard, Height, ParticipantId, ProtocolVersion, ValidatorId};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::anchor::{Anchor, read_latest_height};
use super::database::run_blocking;
use super::error::OutboxError;
use super::history::{History, Lookup};
use super::payment::PaymentReceipt;
use super::pending::HeldCalls;
use super::scan::LogEnd;
use crate::hold_watcher::HoldWatcher;
use crate::{Client, ClientError, Feed, FeedOptions};

/// The number of payments in memory that causes a write to the record.
pub(super) const FLUSH_PAYMENT_COUNT: usize = 1 << 14;
/// The interval at which a count is compared again while acknowledgements are expected.
const COUNT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A scan that takes longer compares its position with the validators' retention, at doubling intervals.
const RETENTION_CHECK_DELAY: Duration = Duration::from_secs(1);

/// The validators from which a page is read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FeedSource {
    /// `confirmation_count` of them.
    Merged,
    /// One. It stops at the blocks that fewer than `confirmation_count` retain, because a faulty validator
    /// could be their only source and serve them slowly. The count shows whether they had payments.
    Shared,
    /// This one.
    Pinned(ValidatorId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SyncTarget {
    /// At least this final height. The first synchronization always reaches the latest one.
    Height(Height),
    /// The latest height of one validator. Own acknowledgements may supply the missing payments
    /// during the given time, before the feed is read.
    Latest(Duration),
    /// The latest height of several validators, for an answer that no guard checks.
    ConfirmedLatest,
    /// The latest height, after the chain has rejected the count of this guard.
    Repair(Guard),
}

/// The last failure of a step that callers run in turn. Those that were waiting at that time share
/// the error, instead of each timing out.
#[derive(Default)]
struct LastFailure(Option<(Instant, OutboxError)>);

impl LastFailure {
    fn check_since(&self, requested_at: Instant) -> Result<(), OutboxError> {
        match &self.0 {
            Some((failed_at, error)) if *failed_at > requested_at => Err(error.clone()),
            _ => Ok(()),
        }
    }

    fn record_result<T>(&mut self, result: Result<T, OutboxError>) -> Result<T, OutboxError> {
        self.0 = result
            .as_ref()
            .err()
            .map(|error| (Instant::now(), error.clone()));
        result
    }
}

#[derive(Default)]
struct SyncState {
    last_failure: LastFailure,
    /// Guards below this height predate the last repair.
    repaired_height: Height,
}

pub(super) struct Follower {
    client: Client,
    signer: ParticipantId,
    history: Arc<History>,
    /// See [`OutboxOptions::accepted_pruned_height`](super::options::OutboxOptions::accepted_pruned_height).
    accepted_height: Height,
    has_synchronized: AtomicBool,
    state: tokio::sync::Mutex<SyncState>,
    /// Held while the anchors are being proven. It is locked after `state`.
    verification: tokio::sync::Mutex<LastFailure>,
    restarts_checked_at: parking_lot::Mutex<Option<Instant>>,
    hold_watcher: HoldWatcher,
    /// It gets the holds in the feed, whose outcomes must be stored before they are pruned.
    open_holds: mpsc::UnboundedSender<HeldCalls>,
    /// The outcomes that wait for `hold_writer`.
    unsaved_holds: parking_lot::Mutex<Vec<PaymentReceipt>>,
    hold_writer: tokio::sync::Mutex<()>,
}

impl Follower {
    pub fn new(
        client: &Client,
        signer: ParticipantId,
        history: History,
        accepted_height: Height,
        open_holds: mpsc::UnboundedSender<HeldCalls>,
    ) -> Self {
        Self {
            client: client.unpin_validator(),
            signer,
            history: Arc::new(history),
            accepted_height,
            has_synchronized: AtomicBool::new(false),
            state: tokio::sync::Mutex::default(),
            verification: tokio::sync::Mutex::default(),
            restarts_checked_at: parking_lot::Mutex::default(),
            hold_watcher: HoldWatcher::new(&client.unpin_validator(), signer),
            open_holds,
            unsaved_holds: parking_lot::Mutex::default(),
            hold_writer: tokio::sync::Mutex::default(),
        }
    }

    /// Returns the first height with protocol version 3, if the client has verified the upgrade.
    pub fn find_log_start(&self) -> Option<Height> {
        let finality = &self.client.shared.finality;
        let upgrade = finality.find_upgrade(ProtocolVersion::V3);
        upgrade.map(|(height, _)| height.next())
    }

    pub fn get_log_start(&self) -> Height {
        self.find_log_start().unwrap_or(Height(u64::MAX))
    }

    /// Runs `operation`, which also gets the start of the reference log, on a blocking thread.
    pub async fn access_history<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&History, Height) -> Result<T, OutboxError> + Send + 'static,
    ) -> Result<T, OutboxError> {
        let (history, log_start) = (self.history.clone(), self.get_log_start());
        self.add_latest_tip();
        run_blocking(move || operation(&history, log_start)).await
    }

    fn add_latest_tip(&self) {
        let latest = self.client.shared.finality.get_latest_finalization();
        let anchor = latest.as_deref().map(Anchor::from);
        self.history.anchors.lock().tips.extend(anchor);
    }

    pub async fn import_payments(&self, payments: Vec<PaymentReceipt>) -> Result<(), OutboxError> {
        self.access_history(move |history, _| history.import_payments(&payments))
            .await
    }

    /// Waits for a write of the record if the payments in memory have outrun those writes.
    pub async fn limit_unsaved_payments(&self) {
        let limit = self.access_history(|history, log_start| {
            match history.count_unsaved_references() > 2 * FLUSH_PAYMENT_COUNT {
                true => history.flush_payments(2 * FLUSH_PAYMENT_COUNT, log_start),
                false => Ok(()),
            }
        });
        // A payment that depends on the record reports its failure.
        let _ = limit.await;
    }

    pub async fn flush_payments(&self, min_count: usize) -> Result<(), OutboxError> {
        self.access_history(move |history, log_start| history.flush_payments(min_count, log_start))
            .await
    }

    pub async fn save_payments(&self) -> Result<(), OutboxError> {
        self.access_history(History::save_payments).await
    }

    async fn complete_by_count(&self, end: LogEnd) -> Result<bool, OutboxError> {
        let is_proven = self.has_heads() && end.is_confirmed;
        self.access_history(move |history, log_start| {
            let is_complete = history.complete_by_count(end.guard, log_start)?;
            if is_complete && is_proven {
                history.add_payments(&[], Some(end.guard));
            }
            Ok(is_complete)
        })
        .await
    }

    /// Whether `lookup` searched every block up to `height`, so that a batch may rely on it.
    pub fn is_sufficient(&self, lookup: &Lookup, height: Height) -> bool {
        self.has_synchronized.load(Ordering::Relaxed)
            && lookup.guard.height >= height
            && lookup.get_extent().gap_end <= self.accepted_height
    }

    /// Returns a position that the history has reached. A replaced record can be below it again.
    pub async fn synchronize_history(&self, target: SyncTarget) -> Result<Guard, OutboxError> {
        let requested_at = Instant::now();
        let mut state = self.state.lock().await;
        state.last_failure.check_since(requested_at)?;
        let result = Box::pin(self.reach_target(target, &mut state)).await;
        state.last_failure.record_result(result)
    }

    async fn reach_target(
        &self,
        target: SyncTarget,
        state: &mut SyncState,
    ) -> Result<Guard, OutboxError> {
        let current = self.find_payments(Vec::new()).await?;
        match target {
            SyncTarget::Height(height) if self.is_sufficient(&current, height) => {
                return Ok(current.guard);
            }
            SyncTarget::Repair(guard) if guard.height < state.repaired_height => {
                return Ok(current.guard);
            }
            _ => {}
        }
        // This also follows the validator set changes, which determine the start of the log.
        self.client.get_certified_time_ms().await?;
        self.check_accepted_height().await?;
        let log_start = self.get_log_start();
        let end = if log_start == Height(u64::MAX) {
            let height = match target {
                SyncTarget::Height(height) => height,
                // Reading from many validators is too costly to do without need.
                SyncTarget::Latest(_) => return Ok(current.guard),
                _ => self.client.confirm_finalized_height().await?,
            };
            self.read_feed(height, FeedSource::Merged).await?;
            Guard {
                height,
                reference_count: 0,
            }
        } else {
            self.read_feed(log_start.previous(), FeedSource::Merged)
                .await?;
            self.complete_log(target, current.guard, state).await?
        };
        if target == SyncTarget::ConfirmedLatest {
            let update = self.access_history(move |history, _| {
                history.set_confirmed_end(end);
                Ok(())
            });
            update.await?;
        }
        self.has_synchronized.store(true, Ordering::Relaxed);
        // Only a caller needs the search of a gap, and its error.
        if matches!(target, SyncTarget::Latest(_)) {
            return Ok(end);
        }
        let lookup = self.find_payments(Vec::new()).await?;
        if lookup.unproven_height > self.accepted_height {
            let gap_end = lookup.get_extent().gap_end;
            return Err(OutboxError::HistoryPruned { gap_end });
        }
        if lookup.progress.gap_end > self.accepted_height {
            self.close_gap(lookup).await?;
        }
        Ok(end)
    }

    /// Returns the end of the log that the history then reaches.
    async fn complete_log(
        &self,
        target: SyncTarget,
        position: Guard,
        state: &mut SyncState,
    ) -> Result<Guard, OutboxError> {
        let is_rejected = matches!(target, SyncTarget::Repair(_));
        if !is_rejected && let Some(end) = self.follow_log(target, position).await? {
            return Ok(end);
        }
        let end = self.confirm_log_end().await?;
        self.read_feed(end.last_height, FeedSource::Shared).await?;
        if !is_rejected && self.complete_by_count(end).await? {
            return Ok(end.guard);
        }
        let position = self.repair_log(end).await?;
        state.repaired_height = position.height;
        Ok(position)
    }

    /// A future height would also accept a later gap, which can have this outbox's own payments.
    async fn check_accepted_height(&self) -> Result<(), OutboxError> {
        let accepted_height = self.accepted_height;
        if accepted_height > self.client.min_height() {
            let latest_height = read_latest_height(&self.client, true).await?;
            if accepted_height > latest_height {
                return Err(OutboxError::FutureHeight {
                    accepted_height,
                    latest_height,
                });
            }
        }
        Ok(())
    }

    /// Returns an end of the log that is recent enough for `target`. The history is at `position`.
    async fn find_log_end(
        &self,
        target: SyncTarget,
        position: Guard,
    ) -> Result<LogEnd, ClientError> {
        if !self.has_heads() {
            return self
                .read_log_end(target == SyncTarget::ConfirmedLatest)
                .await;
        }
        let (min_height, certified) = match target {
            SyncTarget::Height(height) => (height, None),
            SyncTarget::Latest(_) => {
                // While this outbox pays, its acknowledgements bring the certificates.
                let latest = self.client.shared.finality.get_latest_finalization();
                (
                    Height(0),
                    latest.filter(|latest| latest.header().height > position.height),
                )
            }
            _ => (self.client.find_current_height().await?, None),
        };
        self.prove_log_end(min_height, certified).await
    }

    /// Returns the end of the reference log, if the history then has as many payments.
    async fn follow_log(
        &self,
        target: SyncTarget,
        position: Guard,
    ) -> Result<Option<Guard>, OutboxError> {
        let end = self.find_log_end(target, position).await?;
        let started_at = Instant::now();
        while !self.complete_by_count(end).await? {
            if !matches!(target, SyncTarget::Latest(timeout) if started_at.elapsed() < timeout) {
                self.read_feed(end.last_height, FeedSource::Shared).await?;
                return Ok(self.complete_by_count(end).await?.then_some(end.guard));
            }
            tokio::time::sleep(COUNT_POLL_INTERVAL).await;
        }
        Ok(Some(end.guard))
    }

    fn list_own_payments(&self, entries: &[FeedEntry]) -> Vec<PaymentReceipt> {
        let own_entries = entries
            .iter()
            .filter(|entry| entry.participant == self.signer);
        own_entries.filter_map(PaymentReceipt::from_entry).collect()
    }

    /// Returns the feed above `height`.
    fn open_feed(&self, height: Height, source: FeedSource) -> Feed {
        let client = match source {
            FeedSource::Pinned(validator) => &self.client.pin_validator(validator),
            _ => &self.client,
        };
        let feed = client.open_internal_feed(FeedOptions {
            cursor: height.next().into(),
            participant: Some(self.signer),
            include_rejected: true,
            confirm_completeness: height.next() < self.get_log_start()
                && !matches!(source, FeedSource::Pinned(_)),
            ..FeedOptions::default()
        });
        match source == FeedSource::Merged {
            true => feed,
            false => feed.allow_omissions(),
        }
    }

    /// Adds the payments up to `end_height`. Pruned blocks below the log leave a gap. It stops at those of
    /// the log, because another process would take a position above them for a complete record.
    async fn read_feed(&self, end_height: Height, source: FeedSource) -> Result<(), OutboxError> {
        let mut open_feed = None::<Feed>;
        let (started_at, mut check_delay) = (Instant::now(), RETENTION_CHECK_DELAY);
        loop {
            // Another process can move the record's position at any time.
            let lookup = self.find_payments(Vec::new()).await?;
            let start_height = lookup.guard.height;
            if start_height >= end_height {
                return Ok(());
            }
            let is_counted = start_height.next() >= self.get_log_start();
            if source == FeedSource::Shared && is_counted && started_at.elapsed() > check_delay {
                if self.find_shared_start().await > start_height.next() {
                    return Ok(());
                }
                check_delay = 2 * started_at.elapsed();
            }
            open_feed.take_if(|feed| feed.position().height != start_height.next());
            let feed = open_feed.get_or_insert_with(|| self.open_feed(start_height, source));
            let (entries, next_height) = match feed.next_final_page().await {
                Ok(entries) => (entries, feed.position().height),
                Err(error) => {
                    let next_height = self.skip_missing_blocks(feed, error).await?;
                    if start_height.next() >= self.get_log_start() {
                        return Ok(());
                    }
                    let gap_end = next_height.min(self.get_log_start()).previous();
                    self.record_gap(start_height, gap_end.min(end_height))
                        .await?;
                    continue;
                }
            };
            let payments = self.list_own_payments(&entries);
            for &hold in payments.iter().filter(|found| found.is_open_hold()) {
                self.defer_calls(HeldCalls::Recorded(Vec::new(), vec![hold]));
            }
            self.access_history(move |history, log_start| {
                history.add_payments(&payments, None);
                history.complete_range(start_height, next_height.previous().min(end_height));
                history.flush_payments(FLUSH_PAYMENT_COUNT, log_start)
            })
            .await?;
        }
    }

    /// Returns the first height that `confirmation_count` validators claim to retain, or 0.
    async fn find_shared_start(&self) -> Height {
        // After an error the scan continues, which is slower at worst.
        let starts = self.client.list_history_starts().await.unwrap_or_default();
        let mut starts = starts.iter().take(self.client.get_confirmation_count());
        starts.next_back().map_or(Height(0), |&(height, _)| height)
    }

    /// Returns the height up to which the blocks count as pruned after `error`, or 0.
    ///
    /// A lost archive causes the same error as an outage. So the validators must state that their
    /// history starts later, and the caller must have accepted the gap.
    async fn find_lost_height(&self, error: &ClientError) -> Height {
        if !error.is_history_unavailable() || self.accepted_height == Height(0) {
            return Height(0);
        }
        let shared_start = self.find_shared_start().await.max(Height(1));
        shared_start.previous().min(self.accepted_height)
    }

    /// Returns the height at which `feed` continues after `error`, if that is about pruned or lost blocks.
    async fn skip_missing_blocks(
        &self,
        feed: &mut Feed,
        error: ClientError,
    ) -> Result<Height, ClientError> {
        let has_skipped = match error.code() {
            Some(ErrorCode::HistoryPruned) => feed.skip_pruned_blocks().await?,
            _ => feed.skip_blocks(self.find_lost_height(&error).await),
        };
        has_skipped.then(|| feed.position().height).ok_or(error)
    }

    /// Skips the pruned blocks above `start_height` and up to `gap_end`, which no count covers.
    async fn record_gap(&self, start_height: Height, gap_end: Height) -> Result<(), OutboxError> {
        self.access_history(move |history, log_start| {
            history.edit_progress(start_height, log_start, |progress, _| {
                if progress.position.height == start_height {
                    progress.gap_start.get_or_insert(progress.position);
                    progress.gap_end = gap_end;
                    progress.position.height = gap_end;
                    progress.confirmed = progress.position;
                }
            })
        })
        .await
    }
}
