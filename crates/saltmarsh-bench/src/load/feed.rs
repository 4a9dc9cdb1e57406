//! Feed consumers. Consumer `i` follows participant `i` modulo their number, through the SDK.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltmarsh_client::{Client, FeedOptions, Participant};
use saltmarsh_crypto::Hasher;
use saltmarsh_types::{Height, ParticipantId};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::Session;
use crate::clock::{MILLISECOND, Microseconds, SECOND, convert_seconds};
use crate::history::{FeedConsumption, Record, hash_feed_entry};
use crate::traffic::RESOLVED_HOLD_TIMEOUT_MS;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long after the load a consumer may take to reach the final height.
const DRAIN_TIMEOUT: Microseconds = 30 * SECOND;

#[derive(Clone, Copy)]
struct StopCondition {
    height: u64,
    deadline_us: Microseconds,
}

impl Session {
    /// Runs the consumers until `load` has ended and they have reached the highest height it saw.
    pub(super) async fn consume_feeds_during(
        self: &Arc<Self>,
        load: impl Future<Output = ()>,
        runtime: &Handle,
    ) {
        let (stop_sender, stop_receiver) = watch::channel(None);
        let mut consumers = JoinSet::new();
        let mut banks = self.clients.banks.clone();
        for (participant, client) in self.clients.feed_consumers.iter().cloned() {
            let consumer = self.clone().consume_feed(
                client,
                participant,
                banks.remove(&participant),
                stop_receiver.clone(),
            );
            consumers.spawn_on(consumer, runtime);
        }
        load.await;
        if self.workload.traffic.resolve_holds {
            // The holds of other generators can be open until then.
            let end_us = self.workload.get_duration_us()
                + RESOLVED_HOLD_TIMEOUT_MS as Microseconds * MILLISECOND;
            tokio::time::sleep(self.clock.get_duration_until(end_us)).await;
        }
        stop_sender.send_replace(Some(StopCondition {
            height: self.max_height.load(Ordering::Relaxed),
            deadline_us: self.clock.get_time_us() + DRAIN_TIMEOUT,
        }));
        consumers.join_all().await;
    }

    /// With `bank`, it answers the incoming holds of each page in one batch.
    async fn consume_feed(
        self: Arc<Self>,
        client: Client,
        participant: ParticipantId,
        bank: Option<Participant>,
        stop_receiver: watch::Receiver<Option<StopCondition>>,
    ) {
        let start_us = convert_seconds(self.workload.traffic.feed_start_s);
        tokio::time::sleep(self.clock.get_duration_until(start_us)).await;
        let mut caught_up_us = None;
        // The checker compares the deliveries with the ledger.
        let mut feed = client
            .open_feed(FeedOptions {
                cursor: Height(self.workload.network.get_initial_height() + 1).into(),
                participant: Some(participant),
                include_holds: bank.is_some(),
                ..FeedOptions::default()
            })
            .allow_omissions();
        let (mut hasher, mut deliveries) = (Hasher::new(), Vec::new());
        let mut answers = JoinSet::new();
        let target_height = loop {
            if let Some(stop) = *stop_receiver.borrow()
                && (feed.position().height.0 > stop.height
                    || self.clock.get_time_us() > stop.deadline_us)
            {
                break stop.height;
            }
            let Ok(mut entries) = feed.next_page(true).await else {
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            };
            if let Some(bank) = &bank {
                let (resolutions, held_us) = (
                    self.list_resolutions(bank, &entries),
                    self.clock.get_time_us(),
                );
                if !resolutions.is_empty() {
                    answers.spawn(
                        self.clone()
                            .resolve_holds(bank.clone(), resolutions, held_us),
                    );
                }
                entries.retain(|entry| entry.outcome.is_settled());
            }
            let unix_us =
                self.clock.start_unix_ms() as Microseconds * MILLISECOND + self.clock.get_time_us();
            for block_entries in
                entries.chunk_by(|left, right| left.cursor.height == right.cursor.height)
            {
                let latency_us =
                    unix_us - block_entries[0].timestamp_ms as Microseconds * MILLISECOND;
                deliveries.push((latency_us, block_entries.len() as u64));
                self.max_height
                    .fetch_max(block_entries[0].cursor.height.0, Ordering::Relaxed);
            }
            entries
                .iter()
                .for_each(|entry| hash_feed_entry(&mut hasher, entry));
            if feed.position().height.0 >= self.max_height.load(Ordering::Relaxed) {
                caught_up_us.get_or_insert(self.clock.get_time_us());
            }
        };
        let catch_up_us = caught_up_us.unwrap_or(self.clock.get_time_us()) - start_us;
        answers.join_all().await;
        self.recorder.append_record(Record::Feed(FeedConsumption {
            participant,
            target_height,
            end_cursor: feed.position(),
            entries_hash: hasher.finalize(),
            deliveries,
            catch_up_us,
        }));
    }
}
