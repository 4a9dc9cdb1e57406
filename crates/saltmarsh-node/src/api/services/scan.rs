//! Scans of stored blocks, for the feed and for statements.
//!
//! All scans share one low-priority thread and yield after each block, so they delay neither
//! acknowledgements and proofs nor the consumers that follow the latest block.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use saltmarsh_api::{Cursor, DEFAULT_PAGE_ENTRIES, FeedEntry, MAX_PAGE_ENTRIES};
use saltmarsh_storage::{AccountActivity, BlockStore, IndexWindow, REFERENCE_RUN_BLOCKS};
use saltmarsh_types::{
    AccountId, ExecutedBlock, Height, Outcome, ParticipantId, Receipt, Reference, Transfer,
};
use tokio::task::yield_now;

use super::context::RequestContext;
use super::history::ChainReader;
use super::visibility::may_see_transfer;
use crate::api::error::{ApiError, ApiResult, check_range};
use crate::api::state::worker_pool::JobClass;

/// The latest blocks, which the block store's cache holds. A scan of only these never yields.
const RECENT_BLOCK_COUNT: u64 = 8;
/// The work limit of one page: about 1,500 full blocks.
pub const MAX_PAGE_SCAN_BYTES: u64 = 256 << 20;
/// The cost of an index lookup, and of a block in addition to its payload.
const READ_COST_BYTES: u64 = 8 << 10;
/// Makes a page end after about two seconds of reading the archive.
const ARCHIVE_COST_BYTES_PER_MS: u64 = MAX_PAGE_SCAN_BYTES / 2000;
/// A feed page ends once it has waited this long, well before an SDK hedges its request. The scan's
/// own work does not count, so validators without a backlog end a page at the same cursor.
const MAX_PAGE_WAIT: Duration = Duration::from_millis(250);
/// The work before which [`MAX_PAGE_WAIT`] ends no page, so that it outweighs the cost of a request.
const MIN_PAGE_SCAN_BYTES: u64 = 512 << 10;

impl RequestContext {
    /// Runs `scan`, which reads no block below `min_height`, on the scan thread. Dropping the
    /// future cancels it.
    pub async fn run_scan<T: Send + 'static, F: Future<Output = ApiResult<T>> + Send>(
        &self,
        min_height: Height,
        scan: impl FnOnce(ChainReader) -> F + Send + 'static,
    ) -> ApiResult<T> {
        let class = match self.get_reader()?.is_recent(min_height) {
            true => JobClass::Short,
            false => JobClass::Long,
        };
        let (context, permit) = (self.clone(), self.reserve_units(&self.api.scan_jobs, 1)?);
        let output = self.api.scan_pool.spawn_job(self.owner, class, async move {
            let _permit = permit;
            scan(context.get_reader()?).await
        });
        let output = output.await.map_err(ApiError::from_internal_error)?;
        // A stream or a long poll can outlive its access token.
        self.revalidate_credential()?;
        output
    }
}

impl ChainReader {
    pub fn is_recent(&self, height: Height) -> bool {
        self.height().0.saturating_sub(height.0) < RECENT_BLOCK_COUNT
    }
}

/// Reads the blocks of a range in ascending order, and counts the work. With an account or a
/// reference, it skips blocks that are known not to name it. An unavailable block is an error.
///
/// A block is *hidden* if it names them only in transfers that the access token may not see, or not
/// at all. Where a scan ends must not reveal such a block, so those have a work limit of their own.
pub struct BlockScan<'a> {
    reader: &'a ChainReader,
    account: Option<AccountId>,
    reference: Option<Reference>,
    /// The heights to read before `remaining_heights`.
    candidates: VecDeque<Height>,
    remaining_heights: Range<Height>,
    /// Where the scan can end: after a visible block, or at a bound of the index.
    next_height: Height,
    /// The work until `next_height` last advanced, without `hidden_bytes`.
    visible_bytes: u64,
    hidden_bytes: u64,
    scanned_bytes: u64,
    /// The time that the request has spent waiting, if [`MAX_PAGE_WAIT`] applies.
    wait_time: Option<Duration>,
    /// Whether that limit ends the scan at `next_height`.
    has_timed_out: bool,
}

impl<'a> BlockScan<'a> {
    /// `heights` must not extend beyond the height of `reader`.
    pub fn new(
        reader: &'a ChainReader,
        account: Option<AccountId>,
        heights: Range<Height>,
    ) -> Self {
        Self {
            reader,
            account,
            reference: None,
            candidates: VecDeque::new(),
            next_height: heights.start,
            remaining_heights: heights,
            visible_bytes: 0,
            hidden_bytes: 0,
            scanned_bytes: 0,
            wait_time: None,
            has_timed_out: false,
        }
    }

    pub fn with_reference(self, reference: Option<Reference>) -> Self {
        Self { reference, ..self }
    }

    /// Applies [`MAX_PAGE_WAIT`] to a request that has already waited for `wait_time`.
    pub fn with_wait_limit(self, wait_time: Duration) -> Self {
        let wait_time = Some(wait_time);
        Self { wait_time, ..self }
    }

    /// Returns the height at which a later scan continues. After an error, it is that of the failed block.
    pub fn get_next_height(&self) -> Height {
        self.next_height
    }

    fn advance_height(&mut self, next_height: Height) {
        self.next_height = next_height;
        self.visible_bytes = self.scanned_bytes - self.hidden_bytes;
        // Only here can the scan end without discarding work or revealing a hidden block.
        self.has_timed_out = self.wait_time >= Some(MAX_PAGE_WAIT)
            && self.visible_bytes >= MIN_PAGE_SCAN_BYTES
            && !self.reader.is_recent(next_height);
    }

    pub fn scanned_bytes(&self) -> u64 {
        self.scanned_bytes
    }

    /// Returns the next block, or `None` at the end of the range, after `max_bytes` of work, or at
    /// the wait limit.
    pub async fn read_next_block(
        &mut self,
        max_bytes: u64,
    ) -> ApiResult<Option<Arc<ExecutedBlock>>> {
        while !self.has_timed_out && self.visible_bytes.max(self.hidden_bytes) < max_bytes {
            let candidate = self.candidates.front().copied();
            let height = candidate.unwrap_or(self.remaining_heights.start);
            if !self.reader.is_recent(height) {
                let yielded_at = Instant::now();
                yield_now().await;
                self.wait_time = self.wait_time.map(|time| time + yielded_at.elapsed());
            }
            if candidate.is_some() {
                return self.read_candidate(height, max_bytes).map(Some);
            }
            self.advance_height(height);
            if self.remaining_heights.is_empty()
                || self.visible_bytes >= max_bytes
                || self.has_timed_out
            {
                break;
            }
            match self.reference {
                Some(reference) => self.select_reference_candidates(reference),
                None => self.select_account_candidates(),
            }
        }
        Ok(None)
    }

    fn read_candidate(&mut self, height: Height, max_bytes: u64) -> ApiResult<Arc<ExecutedBlock>> {
        let previous_bytes = self.scanned_bytes;
        let block = self
            .read_block(height)
            .inspect_err(|_| self.next_height = height)?;
        self.candidates.pop_front();
        let is_hidden = self.is_hidden(&block);
        if is_hidden {
            self.hidden_bytes += self.scanned_bytes - previous_bytes;
        }
        if !is_hidden || self.hidden_bytes >= max_bytes {
            self.advance_height(height.next());
        }
        Ok(block)
    }

    fn is_hidden(&self, block: &ExecutedBlock) -> bool {
        let (scope, state) = (self.reader.context.get_scope(), self.reader.state());
        let is_visible = |signer, transfer: &Transfer, outcome: Outcome| {
            let may_see = |scope| may_see_transfer(scope, state, signer, transfer, outcome);
            // A scan has an account only if the access token includes it.
            is_selected(self.account, self.reference, transfer)
                && ((self.account.is_some() && outcome.is_settled()) || scope.is_some_and(may_see))
        };
        (self.account.is_some() || self.reference.is_some())
            && list_entries(block, is_visible).next().is_none()
    }

    /// Calls `read`, and counts its duration as work if `height` is only in the archive.
    fn read_store<T>(&mut self, height: Height, read: impl FnOnce(&BlockStore) -> T) -> T {
        let (store, started_at) = (self.reader.block_store(), Instant::now());
        let output = read(store);
        if store.has_archive() && store.is_only_archived(height) {
            self.scanned_bytes +=
                started_at.elapsed().as_millis() as u64 * ARCHIVE_COST_BYTES_PER_MS;
        }
        output
    }

    /// Returns the index record of the scan's account, if `window` is indexed.
    pub fn find_activity(&mut self, window: IndexWindow) -> Option<AccountActivity> {
        self.scanned_bytes += READ_COST_BYTES;
        let account = self.account?;
        self.read_store(window.heights().start, |store| {
            store.find_account_activity(window, account)
        })
        .inspect_err(|error| tracing::warn!(%error, "cannot read the account index"))
        .ok()?
    }

    /// Moves the first index run of `remaining_heights` to `candidates`.
    fn select_reference_candidates(&mut self, reference: Reference) {
        let Range { start, end } = self.remaining_heights;
        self.scanned_bytes += READ_COST_BYTES;
        let result = self
            .read_store(start, |store| {
                store.find_reference_candidates(reference, start)
            })
            .inspect_err(|error| tracing::warn!(%error, "cannot read the reference index"));
        let (heights, run_end) = match result {
            Ok(Some(found)) => (found.heights, found.end_height),
            Ok(None) | Err(_) => {
                let run_end = start.next().0.next_multiple_of(REFERENCE_RUN_BLOCKS);
                ((start.0..run_end).map(Height).collect(), Height(run_end))
            }
        };
        self.candidates = heights.into_iter().filter(|&height| height < end).collect();
        self.remaining_heights.start = run_end.min(end);
    }

    /// Moves the first window of `remaining_heights` to `candidates`. It skips no unavailable block,
    /// because an error would then reveal which of those name the account.
    fn select_account_candidates(&mut self) {
        let Range { start, end } = self.remaining_heights;
        let available_ranges = self.reader.block_store().list_available_ranges();
        let Some(available) = available_ranges.iter().find(|range| range.contains(&start)) else {
            self.candidates.push_back(start);
            self.remaining_heights.start = start.next();
            return;
        };
        let window = IndexWindow::from_height(start);
        let end = end.min(window.heights().end).min(available.end().next());
        self.remaining_heights.start = end;
        match self.find_activity(window) {
            Some(activity) => {
                self.candidates = activity.heights.into();
                self.candidates
                    .retain(|height| (start..end).contains(height));
            }
            None => {
                let filters = &self.reader.context.api.block_filters;
                let heights = (start.0..end.0).map(Height);
                self.candidates.extend(heights.filter(|&height| {
                    self.account
                        .is_none_or(|account| filters.may_contain(height, account))
                }));
            }
        }
    }

    fn read_block(&mut self, height: Height) -> ApiResult<Arc<ExecutedBlock>> {
        let is_recent = self.reader.is_recent(height);
        // Old blocks must not evict the ones that acknowledgements need.
        let lookup = self.read_store(height, |store| match is_recent {
            true => store.get_block(height),
            false => store.get_uncached_block(height),
        });
        let block = self
            .reader
            .require_available(lookup, format_args!("block {height}"))?;
        self.scanned_bytes += READ_COST_BYTES + block.payload.len() as u64;
        if self.account.is_some() {
            let filters = &self.reader.context.api.block_filters;
            filters.add_block(&block, self.reader.height());
        }
        Ok(block)
    }
}

/// Whether `transfer` names `account` and is indexed under `reference`, as far as those are present.
pub fn is_selected(
    account: Option<AccountId>,
    reference: Option<Reference>,
    transfer: &Transfer,
) -> bool {
    account.is_none_or(|account| account == transfer.payer || account == transfer.payee)
        && reference.is_none_or(|reference| transfer.list_references().any(|own| own == reference))
}

/// Returns the transfers of `block` for which `is_match(signer, transfer, outcome)` holds.
pub fn list_entries(
    block: &ExecutedBlock,
    is_match: impl Fn(ParticipantId, &Transfer, Outcome) -> bool + Copy,
) -> impl Iterator<Item = FeedEntry> {
    block.list_batches().flat_map(move |executed| {
        let batch_key = executed.batch.key();
        let transfers = executed.batch.transfers().iter().zip(executed.outcomes);
        transfers
            .enumerate()
            .filter(move |(_, (transfer, outcome))| {
                is_match(batch_key.participant, transfer, **outcome)
            })
            .filter_map(move |(index, (_, &outcome))| {
                let cursor = Cursor {
                    height: block.header.height,
                    index: (executed.first_receipt_index + index) as u16,
                };
                let receipt = Receipt::new(executed.batch, index, outcome);
                FeedEntry::from_receipt(cursor, block.header.timestamp_ms, &receipt)
            })
    })
}

/// Returns the number of entries per page for the query parameter `limit`.
pub fn check_page_limit(limit: Option<u32>) -> ApiResult<usize> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_ENTRIES);
    Ok(check_range("limit", limit.into(), 1, MAX_PAGE_ENTRIES.into())? as usize)
}
