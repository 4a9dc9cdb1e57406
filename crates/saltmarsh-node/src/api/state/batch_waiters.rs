//! The requests and streams that wait for batches, indexed by batch key.
//!
//! One task looks up the batches of each final block in the index, and wakes only their waiters. Its
//! work therefore follows the block's size, not the number of waiters.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_api::Readiness;
use saltmarsh_ledger::{ExecutionStatus, FinalizedMetadata, LedgerReader};
use saltmarsh_storage::{BlockStore, Lookup};
use saltmarsh_types::{BatchKey, ExecutedBlock, Height};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::sessions::Sessions;
use crate::state::NodeState;

/// A stall changes the readiness without any event.
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Where the batch with a waiter's key executed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Inclusion {
    pub height: Height,
    pub batch_index: u32,
    /// The index of the batch's first receipt in the block.
    pub position: u16,
    /// The subscriber's number for the waiter.
    pub sequence: u64,
}

/// What happened since the previous call of [`Subscription::wait_for_events`]. The index no longer
/// has the waiters that it names.
#[derive(Default)]
pub struct Events {
    /// In ascending order of height and position.
    pub inclusions: Vec<Inclusion>,
    /// The waiters whose batch has expired, or has executed at an unknown position.
    pub changed_sequences: Vec<u64>,
    /// Set after a change of the access tokens, the connected quorum or the readiness.
    pub has_node_changed: bool,
}

#[derive(Default)]
struct Inbox {
    events: Mutex<Option<Events>>,
    wake: Notify,
}

impl Inbox {
    fn post_event(&self, update: impl FnOnce(&mut Events)) {
        let mut events = self.events.lock();
        let was_empty = events.is_none();
        update(events.get_or_insert_default());
        if was_empty {
            self.wake.notify_one();
        }
    }
}

/// A batch key, the ID of a subscription, and its number for the waiter.
type WaiterKey = (BatchKey, u64, u64);

#[derive(Default)]
struct Index {
    /// Batch keys sort by their time, so the expired ones come first.
    waiters: BTreeMap<WaiterKey, Arc<Inbox>>,
    inboxes: BTreeMap<u64, Arc<Inbox>>,
    next_id: u64,
    /// The blocks up to this height have been looked up.
    height: Height,
}

fn find_block_in_memory(store: &BlockStore, height: Height) -> Option<Arc<ExecutedBlock>> {
    match (store.is_block_in_memory(height)).then(|| store.get_block(height))? {
        Ok(Lookup::Available(block)) => Some(block),
        _ => None,
    }
}

/// Ends the sessions whose key a block of `heights` replaces, and returns whether any existed. For blocks
/// that have left the memory, the comparison with the registered key remains.
fn end_sessions(sessions: &Sessions, store: &BlockStore, heights: RangeInclusive<u64>) -> bool {
    let blocks = (heights.rev()).map_while(|height| find_block_in_memory(store, Height(height)));
    blocks
        .filter(|block| sessions.end_replaced_keys(block))
        .count()
        > 0
}

impl Index {
    fn match_block(&mut self, block: &ExecutedBlock) {
        for (batch_index, executed) in block.list_batches().enumerate() {
            let key = executed.batch.key();
            let keys = (key, 0, 0)..=(key, u64::MAX, u64::MAX);
            for ((_, _, sequence), inbox) in self.waiters.extract_if(keys, |_, _| true) {
                inbox.post_event(|events| {
                    events.inclusions.push(Inclusion {
                        height: block.header.height,
                        batch_index: batch_index as u32,
                        position: executed.first_receipt_index as u16,
                        sequence,
                    })
                });
            }
        }
    }

    /// Returns whether every block of `heights` that a waiter may need was in memory.
    fn match_blocks(&mut self, store: &BlockStore, heights: RangeInclusive<u64>) -> bool {
        for height in heights.map(Height) {
            if self.waiters.is_empty() {
                break;
            }
            match find_block_in_memory(store, height) {
                Some(block) => self.match_block(&block),
                None => return false,
            }
        }
        true
    }

    fn advance_to(&mut self, store: &BlockStore, state: &FinalizedMetadata) {
        let heights = self.height.0 + 1..=state.height().0;
        self.height = self.height.max(state.height());
        let has_changed = |key| state.find_batch(&key).status != ExecutionStatus::NotExecuted;
        let end_key = match self.match_blocks(store, heights) {
            true => self.waiters.keys().find(|key| !has_changed(key.0)).copied(),
            false => None,
        };
        let end = end_key.map_or(Bound::Unbounded, Bound::Excluded);
        let keys = (Bound::Unbounded, end);
        for ((_, _, sequence), inbox) in self.waiters.extract_if(keys, |key, _| has_changed(key.0))
        {
            inbox.post_event(|events| events.changed_sequences.push(sequence));
        }
    }
}

pub struct BatchWaiters {
    ledger: LedgerReader,
    index: Mutex<Index>,
}

impl BatchWaiters {
    pub fn new(ledger: LedgerReader) -> Self {
        Self {
            ledger,
            index: Mutex::default(),
        }
    }

    pub fn subscribe<T>(&self) -> Subscription<'_, T> {
        let (mut index, inbox) = (self.index.lock(), Arc::<Inbox>::default());
        index.next_id += 1;
        let id = index.next_id;
        index.inboxes.insert(id, inbox.clone());
        Subscription {
            waiters: self,
            id,
            inbox,
            entries: BTreeMap::new(),
        }
    }

    /// Makes every subscriber check its access token and the validator's state again.
    pub fn wake_all_waiters(&self) {
        for inbox in self.index.lock().inboxes.values() {
            inbox.post_event(|events| events.has_node_changed = true);
        }
    }

    /// Posts the [`Events`] of all subscriptions. It never returns. A rotation ends its `sessions`
    /// before it is acknowledged.
    pub async fn notify_waiters(&self, node: &NodeState, sessions: &Sessions) {
        let mut changes = node.snapshot.subscribe();
        let mut previous_state = (false, Readiness::Recovering);
        loop {
            if let Some(snapshot) = node.get_snapshot() {
                let store = &node.services.block_store;
                let heights = self.index.lock().height.0 + 1..=snapshot.height().0;
                if end_sessions(sessions, store, heights) {
                    self.wake_all_waiters();
                }
                self.index.lock().advance_to(store, &snapshot.state);
            }
            let state = (node.services.has_connected_quorum(), node.get_readiness().0);
            if std::mem::replace(&mut previous_state, state) != state {
                self.wake_all_waiters();
            }
            let _ = timeout(READINESS_POLL_INTERVAL, changes.changed()).await;
        }
    }
}

/// The waiters of one request or stream, each with a `T`. They leave the index on drop.
pub struct Subscription<'a, T> {
    waiters: &'a BatchWaiters,
    id: u64,
    inbox: Arc<Inbox>,
    entries: BTreeMap<u64, (BatchKey, T)>,
}

impl<T> Subscription<'_, T> {
    /// Adds or renews waiters, each with its number. The caller has found that none of their batches
    /// had executed or expired at `checked_height`.
    pub fn add_waiters(
        &mut self,
        checked_height: Height,
        waiters: impl IntoIterator<Item = (u64, BatchKey, T)>,
    ) {
        let mut index = self.waiters.index.lock();
        let has_missed_blocks = index.height > checked_height;
        let state = has_missed_blocks.then(|| self.waiters.ledger.get_state());
        for (sequence, key, value) in waiters {
            self.entries.insert(sequence, (key, value));
            let status = state.as_ref().map(|state| state.find_batch(&key).status);
            if status.is_some_and(|status| status != ExecutionStatus::NotExecuted) {
                self.inbox
                    .post_event(|events| events.changed_sequences.push(sequence));
            } else {
                index
                    .waiters
                    .insert((key, self.id, sequence), self.inbox.clone());
            }
        }
    }

    /// Returns the waiter that an event names, unless [`Self::cancel_first_waiter`] has.
    pub fn take_waiter(&mut self, sequence: u64) -> Option<(BatchKey, T)> {
        self.entries.remove(&sequence)
    }

    /// Returns the waiter with the lowest number.
    pub fn get_first_waiter(&self) -> Option<(u64, &T)> {
        let (&sequence, (_, value)) = self.entries.first_key_value()?;
        Some((sequence, value))
    }

    pub fn cancel_first_waiter(&mut self) -> Option<(u64, BatchKey, T)> {
        let (sequence, (key, value)) = self.entries.pop_first()?;
        let mut index = self.waiters.index.lock();
        index.waiters.remove(&(key, self.id, sequence));
        Some((sequence, key, value))
    }

    pub fn count_waiters(&self) -> usize {
        self.entries.len()
    }

    /// Dropping the future loses no event.
    pub async fn wait_for_events(&self) -> Events {
        loop {
            if let Some(events) = self.inbox.events.lock().take() {
                return events;
            }
            self.inbox.wake.notified().await;
        }
    }
}

impl<T> Drop for Subscription<'_, T> {
    fn drop(&mut self) {
        let mut index = self.waiters.index.lock();
        index.inboxes.remove(&self.id);
        for (&sequence, (key, _)) in &self.entries {
            index.waiters.remove(&(*key, self.id, sequence));
        }
    }
}
