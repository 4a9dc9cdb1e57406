//! The requests that wait for a batch's status.
//!
//! One task checks all of their keys after each block, and wakes only the requests whose status
//! changed. Long polls for other batches therefore cost one lookup per block. The woken requests
//! of different owners then take turns, because one owner can have thousands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use saltmarsh_ledger::ExecutionStatus;
use saltmarsh_types::BatchKey;
use tokio::sync::{Notify, Semaphore};
use tokio::task::yield_now;

use super::owner::Owner;
use crate::state::NodeState;

/// The responses that one owner gets per round of the runtime.
const RESPONSES_PER_TURN: usize = 64;
/// This many outcomes cost as much as another response.
const OUTCOMES_PER_RESPONSE: usize = 16;

#[derive(Default)]
pub struct BatchWaiters {
    entries: Mutex<BTreeMap<u64, (BatchKey, Arc<Notify>)>>,
    next_id: AtomicU64,
    /// One entry per authenticated owner.
    turns: Mutex<BTreeMap<Owner, Arc<Semaphore>>>,
}

impl BatchWaiters {
    pub fn add_waiter(&self, key: BatchKey) -> BatchWaiter<'_> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let change = Arc::<Notify>::default();
        self.entries.lock().insert(id, (key, change.clone()));
        BatchWaiter {
            waiters: self,
            id,
            change,
        }
    }

    /// Returns when `owner` may build a response with `outcome_count` outcomes.
    pub async fn wait_for_turn(&self, owner: Owner, outcome_count: usize) {
        let create_turn = || Arc::new(Semaphore::new(RESPONSES_PER_TURN));
        let turn = self
            .turns
            .lock()
            .entry(owner)
            .or_insert_with(create_turn)
            .clone();
        let cost = RESPONSES_PER_TURN.min(1 + outcome_count / OUTCOMES_PER_RESPONSE);
        let _permit = turn.acquire_many(cost as u32).await;
        yield_now().await;
    }

    /// Makes every waiter check its access token again.
    pub fn wake_all_waiters(&self) {
        for (_, change) in self.entries.lock().values() {
            change.notify_one();
        }
    }

    /// Wakes a waiter when its batch has executed or expired, and all of them when the validator
    /// stops, or loses or regains its connected quorum. It never returns.
    pub async fn notify_waiters(&self, node: &NodeState) {
        let mut changes = node.snapshot.subscribe();
        let mut had_quorum = false;
        loop {
            let (snapshot, has_quorum) =
                (node.get_snapshot(), node.services.has_connected_quorum());
            let wakes_all =
                std::mem::replace(&mut had_quorum, has_quorum) != has_quorum || node.is_stopping();
            for (key, change) in self.entries.lock().values() {
                let has_changed = snapshot.as_ref().is_some_and(|snapshot| {
                    snapshot.state.find_batch(key).status != ExecutionStatus::NotExecuted
                });
                if wakes_all || has_changed {
                    change.notify_one();
                }
            }
            drop(snapshot);
            changes.changed().await.expect("node holds the sender");
        }
    }
}

/// An entry of [`BatchWaiters`], which is removed on drop.
pub struct BatchWaiter<'a> {
    waiters: &'a BatchWaiters,
    id: u64,
    change: Arc<Notify>,
}

impl BatchWaiter<'_> {
    /// Returns after the first change since the entry was added, or since the previous call.
    pub async fn wait_for_change(&self) {
        self.change.notified().await;
    }
}

impl Drop for BatchWaiter<'_> {
    fn drop(&mut self) {
        self.waiters.entries.lock().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use saltmarsh_types::ParticipantId;

    use super::*;

    #[tokio::test]
    async fn woken_requests_of_one_owner_do_not_precede_those_of_another() {
        for (outcome_count, max_position) in [(0, 2 * RESPONSES_PER_TURN), (4000, 2)] {
            let waiters = Arc::new(BatchWaiters::default());
            let tasks: JoinSet<_> = std::iter::repeat_n(0, 5000)
                .chain([1])
                .map(|participant| {
                    let waiters = waiters.clone();
                    async move {
                        let owner = Owner::Participant(ParticipantId(participant));
                        waiters.wait_for_turn(owner, outcome_count).await;
                        participant
                    }
                })
                .collect();
            let participants = tasks.join_all().await;
            let position = participants
                .iter()
                .position(|&participant| participant == 1)
                .unwrap();
            assert!(position <= max_position, "{position}");
        }
    }
}
