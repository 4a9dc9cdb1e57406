//! A follower's batch thread: it sends the batches of its mempool to its sources until they are final.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use saltmarsh_engine::sync::{FollowerMessage, MAX_FORWARDED_BATCHES};
use saltmarsh_net::{Lane, PeerId};
use saltmarsh_types::{Batch, BatchKey, Encode};

use crate::error::Result;
use crate::state::NodeState;

/// A batch that is still pending after this time goes to the next source.
const RETRY_INTERVAL: Duration = Duration::from_millis(1500);
/// One message carries the batches of at least this time.
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// A message ends with the batch that reaches this size. A source with that much unread gets none.
const MAX_MESSAGE_BYTES: usize = 512 << 10;

/// The pending batches, which the mempool bounds.
#[derive(Default)]
struct Schedule {
    due_times: BTreeMap<BatchKey, Instant>,
    /// Each batch with the number of its attempts.
    batches: BTreeMap<(Instant, BatchKey), (Batch, usize)>,
}

impl Schedule {
    fn insert_batch(&mut self, due_at: Instant, batch: Batch, attempt_count: usize) {
        let key = batch.key();
        self.remove_batch(key);
        self.due_times.insert(key, due_at);
        self.batches.insert((due_at, key), (batch, attempt_count));
    }

    fn remove_batch(&mut self, key: BatchKey) {
        if let Some(due_at) = self.due_times.remove(&key) {
            self.batches.remove(&(due_at, key));
        }
    }

    /// Returns the message for each of `source_count` sources. Attempt k goes to source k, cyclically.
    fn take_messages(&mut self, now: Instant, source_count: usize) -> Vec<Vec<Bytes>> {
        let (mut messages, mut size_bytes) = (vec![Vec::new(); source_count], 0);
        for _ in 0..MAX_FORWARDED_BATCHES {
            let is_open = source_count > 0 && size_bytes < MAX_MESSAGE_BYTES;
            let due_entry = self.batches.first_entry();
            let Some(entry) = due_entry.filter(|entry| is_open && entry.key().0 <= now) else {
                break;
            };
            let (batch, attempt_count) = entry.remove();
            let bytes = Bytes::from(batch.to_bytes());
            size_bytes += bytes.len();
            messages[attempt_count % source_count].push(bytes);
            self.insert_batch(now + RETRY_INTERVAL, batch, attempt_count + 1);
        }
        messages
    }
}

/// Returns the sources that serve clients and read their connection, the subscribed one first.
fn list_sources(node: &NodeState, lane: &Lane) -> Vec<PeerId> {
    let subscribed_source =
        (node.follower.as_ref()).and_then(|status| status.lock().subscribed_source);
    let mut sources = Vec::from_iter(node.services.get_peer_positions().into_keys());
    sources.sort_by_key(|&source| Some(source) != subscribed_source);
    let peers = sources.into_iter().map(|source| PeerId(source.0));
    peers
        .filter(|&peer| lane.is_connected(peer) && lane.get_queued_bytes(peer) < MAX_MESSAGE_BYTES)
        .collect()
}

pub(super) fn run_forwarding_loop(node: &NodeState, mut lane: Lane) -> Result<()> {
    let (mut schedule, mut events) = (Schedule::default(), Vec::new());
    while !node.is_stopping() {
        let (now, changes) = (Instant::now(), node.services.mempool.take_changes(true));
        for key in changes.removed {
            schedule.remove_batch(key);
        }
        for pending in changes.added {
            schedule.insert_batch(now, pending.batch().clone(), 0);
        }
        let (sources, mut timeout) = (list_sources(node, &lane), IDLE_INTERVAL);
        let messages = schedule.take_messages(now, sources.len());
        for (source, batches) in sources.into_iter().zip(messages) {
            if !batches.is_empty() {
                let bytes = FollowerMessage::Batches(batches).to_bytes();
                if lane.send(source, &bytes) {
                    node.metrics
                        .record_sent_bytes("forwarded_batches", bytes.len());
                }
                timeout = Duration::ZERO;
            }
        }
        thread::sleep(MIN_STEP_INTERVAL.saturating_sub(now.elapsed()));
        lane.poll(Some(timeout), &mut events);
        events.clear();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ParticipantId;
    use saltmarsh_types::testing::{TestConfig, TestNetwork, build_batch_id, build_transfer};

    use super::*;

    #[test]
    #[should_panic(expected = "the batch waits for another participant")]
    fn backlog_of_one_participant_delays_no_batch_of_another() {
        let network = TestNetwork::new(&TestConfig::default());
        let sign_batch = |participant, sequence| {
            let transfers = vec![build_transfer(0, 1, u64::MAX); 1000];
            network.sign_transfers(participant, build_batch_id(0, sequence), transfers)
        };
        let (mut schedule, started_at) = (Schedule::default(), Instant::now());
        for sequence in 0..100 {
            schedule.insert_batch(started_at, sign_batch(ParticipantId(0), sequence), 0);
        }
        let (batch, now) = (
            sign_batch(ParticipantId(1), 100),
            started_at + IDLE_INTERVAL,
        );
        let encoding = Bytes::from(batch.to_bytes());
        schedule.insert_batch(now, batch, 0);
        assert!(
            schedule.take_messages(now, 1)[0].contains(&encoding),
            "the batch waits for another participant"
        );
    }
}
