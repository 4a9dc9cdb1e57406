//! Finds the outcomes of any number of holds with one reader of a participant's proven feed per window of
//! blocks in which they were opened. So an old hold, whose pages can be slow or unavailable, delays no new one.
//!
//! A hold has expired only if consecutive pages lead from its own receipt to a block beyond its deadline,
//! without a closing resolution. Neither a clock nor a later header shows that. The pages must be of one
//! chain, because a restart with data loss can put an acceptance at a cursor that an earlier page has passed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_api::{ClaimRequest, Cursor, FeedEntry};
use saltmarsh_types::{Digest, Height, Outcome, ParticipantId, VerifiedRange};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::feed::LONG_POLL_TIME;
use crate::hold_outcome::HoldOutcome;
use crate::reads::ARCHIVE_WINDOW_BLOCKS;
use crate::{Client, ClientError, Feed, FeedOptions, TransferReceipt};

/// The number of pages after which their chain is proven even without an expiry.
const MAX_UNPROVEN_PAGES: usize = 128;
/// About one second of blocks under the `high-throughput` profile.
const MAX_RECENT_PAGES: usize = 16;

/// The hold's entry, and its outcome.
type WatchResult = Result<(FeedEntry, HoldOutcome), ClientError>;

struct Watch {
    /// The pages from the hold to before this cursor have no closing resolution.
    next_cursor: Cursor,
    /// `None` until a page has shown it.
    hold: Option<FeedEntry>,
    waiters: Vec<oneshot::Sender<WatchResult>>,
}

impl Watch {
    fn send_result(self, result: &WatchResult) {
        for waiter in self.waiters {
            let _ = waiter.send(result.clone());
        }
    }
}

#[derive(Default)]
struct State {
    /// By the hold's cursor.
    watches: BTreeMap<Cursor, Watch>,
    /// With their arrival times. A hold's page can arrive before its acknowledgement, and so before its watch.
    recent_pages: VecDeque<(Instant, VerifiedRange)>,
    /// It ends once no call waits.
    reader: Option<JoinHandle<()>>,
}

impl State {
    /// Returns the cursor of the next page, or `None` if the reader must end.
    fn find_next_cursor(&mut self) -> Option<Cursor> {
        self.watches.retain(|_, watch| {
            watch.waiters.retain(|waiter| !waiter.is_closed());
            !watch.waiters.is_empty()
        });
        if self.watches.is_empty() {
            *self = Self::default();
        }
        self.watches.values().map(|watch| watch.next_cursor).min()
    }

    /// Whether `page` can end a watch by expiry.
    fn has_due_hold(&self, page: &VerifiedRange) -> bool {
        let (mut watches, end_time_ms) = (self.watches.values(), page.find_end_time_ms());
        watches.any(|watch| {
            watch
                .hold
                .is_some_and(|hold| end_time_ms > hold.deadline_ms)
        })
    }

    fn add_waiter(&mut self, cursor: Cursor, waiter: oneshot::Sender<WatchResult>) {
        if let Some(watch) = self.watches.get_mut(&cursor) {
            return watch.waiters.push(waiter);
        }
        let watch = Watch {
            next_cursor: cursor,
            hold: None,
            waiters: vec![waiter],
        };
        let mut added = Self::default();
        added.watches.insert(cursor, watch);
        for (arrived_at, page) in &self.recent_pages {
            // An older page can be of a chain whose reversal the client has not noticed. An expiry is
            // left to the reader, which proves the pages' chain first.
            if arrived_at.elapsed() < LONG_POLL_TIME
                && page.cursors().end > cursor
                && !added.has_due_hold(page)
            {
                added.apply_page(page);
            }
        }
        self.watches.extend(added.watches);
    }

    fn add_page(&mut self, page: VerifiedRange) {
        self.apply_page(&page);
        if self.recent_pages.len() == MAX_RECENT_PAGES {
            self.recent_pages.pop_front();
        }
        self.recent_pages.push_back((Instant::now(), page));
    }

    fn apply_page(&mut self, page: &VerifiedRange) {
        for own in page.receipts() {
            let (decision, key) = (own.receipt.decision(), own.receipt.batch_key);
            let hold_cursor = decision.map_or(own.cursor, |decision| decision.hold_cursor);
            let Some(watch) = self.watches.get_mut(&hold_cursor) else {
                continue;
            };
            let receipt = TransferReceipt {
                batch_key: key,
                index: own.receipt.index,
                cursor: own.cursor,
                timestamp_ms: own.timestamp_ms,
                outcome: own.receipt.outcome,
            };
            if receipt.outcome == Outcome::Held {
                watch.hold = FeedEntry::from_receipt(own.cursor, own.timestamp_ms, &own.receipt);
            } else if let Some(hold) = watch.hold
                && own.receipt.transfer() == Some(hold.to_transfer())
                && let Some(outcome) =
                    decision.and_then(|decision| HoldOutcome::from_resolution(decision, receipt))
                && let Some(watch) = self.watches.remove(&hold_cursor)
            {
                watch.send_result(&Ok((hold, outcome)));
            }
        }
        let (cursors, end_time_ms) = (page.cursors(), page.find_end_time_ms());
        let ended = self.watches.extract_if(..cursors.end, |_, watch| {
            if !cursors.contains(&watch.next_cursor) && watch.next_cursor != cursors.end {
                return false;
            }
            watch.next_cursor = cursors.end;
            watch.hold.is_none_or(|hold| end_time_ms > hold.deadline_ms)
        });
        let header = page.finalization().header();
        let expiry = HoldOutcome::Expired {
            height: header.height,
            timestamp_ms: header.timestamp_ms,
        };
        for (cursor, watch) in ended {
            let result = watch.hold.map(|hold| (hold, expiry));
            watch.send_result(&result.ok_or(ClientError::NoHold(cursor)));
        }
    }

    fn fail_watches(&mut self, error: ClientError, is_affected: impl Fn(&Watch) -> bool) {
        let result = Err(error);
        for (_, watch) in self.watches.extract_if(.., |_, watch| is_affected(watch)) {
            watch.send_result(&result);
        }
    }
}

#[derive(Clone)]
pub(crate) struct HoldWatcher {
    client: Client,
    participant: ParticipantId,
    /// By the index of the archive window of their holds.
    states: Arc<Mutex<BTreeMap<u64, Arc<Mutex<State>>>>>,
}

impl HoldWatcher {
    pub fn new(client: &Client, signer: ParticipantId) -> Self {
        Self {
            client: client.clone(),
            participant: signer.get_feed(),
            states: Arc::default(),
        }
    }

    /// Fails if the feed after the hold is pruned, or does not advance within the submission timeout.
    pub async fn wait_for_hold(&self, cursor: Cursor) -> WatchResult {
        self.client.check_chain()?;
        let (waiter, result) = oneshot::channel();
        {
            let reader = self.get_reader(cursor);
            let mut state = reader.state.lock();
            state.add_waiter(cursor, waiter);
            if state.reader.as_ref().is_none_or(JoinHandle::is_finished) {
                state.reader = Some(tokio::spawn(reader.clone().read_pages()));
            }
        }
        result
            .await
            .expect("a watch ends only with a result, or without a waiting call")
    }

    fn get_reader(&self, cursor: Cursor) -> WindowReader {
        let mut states = self.states.lock();
        // A state without a reader has no watch.
        states.retain(|_, state| Arc::strong_count(state) > 1);
        let state = states.entry(cursor.height.0 / ARCHIVE_WINDOW_BLOCKS);
        WindowReader {
            client: self.client.clone(),
            participant: self.participant,
            state: state.or_default().clone(),
        }
    }
}

#[derive(Clone)]
struct WindowReader {
    client: Client,
    participant: ParticipantId,
    state: Arc<Mutex<State>>,
}

impl WindowReader {
    /// Reads the page at `cursor`. `blocks` has the certified blocks of the pages so far, or a descendant.
    async fn read_page(
        &self,
        feed: &mut Feed,
        cursor: Cursor,
        blocks: &mut BTreeSet<(Height, Digest)>,
    ) -> Result<VerifiedRange, ClientError> {
        if blocks.len() >= MAX_UNPROVEN_PAGES {
            self.prove_chain(blocks).await?;
        }
        let page = feed
            .read_proven_page(self.participant, cursor, true)
            .await?;
        let certified = page.finalization();
        blocks.insert((certified.header().height, certified.digest()));
        if blocks.len() > 1 && self.state.lock().has_due_hold(&page) {
            self.prove_chain(blocks).await?;
        }
        Ok(page)
    }

    /// Replaces `blocks` with a common descendant.
    async fn prove_chain(
        &self,
        blocks: &mut BTreeSet<(Height, Digest)>,
    ) -> Result<(), ClientError> {
        let heights = BTreeSet::from_iter(blocks.iter().map(|&(height, _)| height));
        let claims = heights
            .into_iter()
            .map(|height| ClaimRequest::Block { height });
        let proof = self
            .client
            .get_proof(&Vec::from_iter(claims))
            .await?
            .contents;
        let proven = proof.blocks().iter();
        let proven = BTreeSet::from_iter(proven.map(|block| (block.height(), block.digest())));
        if let Some(&(height, _)) = blocks.difference(&proven).next() {
            return Err(self.client.shared.finality.binding.mark_replaced(height));
        }
        let certified = proof.finalization();
        *blocks = BTreeSet::from([(certified.header().height, certified.digest())]);
        Ok(())
    }

    async fn read_pages(self) {
        let mut blocks = BTreeSet::new();
        let options = FeedOptions {
            include_holds: true,
            ..FeedOptions::default()
        };
        let mut feed = self.client.open_internal_feed(options);
        let (timeout, mut advanced_at) =
            (self.client.shared.options.submit_timeout, Instant::now());
        let find_next_cursor = || self.state.lock().find_next_cursor();
        while let Some(cursor) = find_next_cursor() {
            // Skipping to a later hold would end the stream of pages.
            let cursor = cursor.min(feed.find_continuation_cursor().unwrap_or(cursor));
            let result = self.read_page(&mut feed, cursor, &mut blocks).await;
            let mut state = self.state.lock();
            let last_error = match result {
                Ok(page) => {
                    if !page.cursors().is_empty() {
                        advanced_at = Instant::now();
                    }
                    state.add_page(page);
                    None
                }
                Err(ClientError::Timeout { last_error, .. }) => last_error,
                Err(error @ ClientError::ChainReplaced(_)) => {
                    state.fail_watches(error, |_| true);
                    continue;
                }
                Err(error) => {
                    state.fail_watches(error, |watch| watch.next_cursor.height == cursor.height);
                    continue;
                }
            };
            if advanced_at.elapsed() > timeout {
                state.fail_watches(
                    ClientError::Timeout {
                        timeout,
                        last_error,
                    },
                    |_| true,
                );
                advanced_at = Instant::now();
            }
        }
    }
}
