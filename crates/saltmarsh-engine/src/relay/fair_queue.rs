//! Batches that wait for a rate limit, with self-clocked fair queueing among their participants.

use std::collections::BTreeMap;

use saltmarsh_types::{Batch, BatchKey, ParticipantId, RateLimit, TokenBucket};

use super::Step;

/// Beyond this length, the batch with the latest finish time is dropped.
const MAX_LENGTH: usize = 1024;

#[derive(Default)]
pub(super) struct FairQueue {
    /// By virtual finish time, which counts bytes.
    batches: BTreeMap<(u64, BatchKey), Batch>,
    latest_finish_times: BTreeMap<ParticipantId, u64>,
    virtual_time: u64,
    bucket: TokenBucket,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn push_batch(&mut self, batch: &Batch) {
        let finish_time = self
            .latest_finish_times
            .entry(batch.key().participant)
            .or_default();
        let new_time = self.virtual_time.max(*finish_time) + batch.encoding().len() as u64;
        if self.batches.len() >= MAX_LENGTH {
            match self.batches.last_entry() {
                Some(last) if last.key().0 > new_time => last.remove(),
                _ => return,
            };
        }
        *finish_time = new_time;
        self.batches.insert((new_time, batch.key()), batch.clone());
    }

    /// Removes the other batches, and their charge to their participants.
    pub fn retain_batches(&mut self, is_needed: impl Fn(&BatchKey) -> bool) {
        self.batches.retain(|(_, key), _| is_needed(key));
        self.latest_finish_times.clear();
        self.latest_finish_times.extend(
            self.batches
                .keys()
                .map(|(time, key)| (key.participant, *time)),
        );
    }

    /// Removes and returns the needed batches that `limit` admits. Only a batch above its burst overdraws it.
    pub fn take_admitted(
        &mut self,
        step: &mut Step,
        limit: RateLimit,
        is_needed: impl Fn(&BatchKey) -> bool,
    ) -> Vec<Batch> {
        let mut admitted = Vec::new();
        self.bucket.set_limit(limit, step.now);
        while let Some(entry) = self.batches.first_entry() {
            let (&(finish_time, key), size_bytes) = (entry.key(), entry.get().encoding().len());
            if !is_needed(&key) {
                entry.remove();
            } else if let Some(time) = self.bucket.get_refill_time(size_bytes, step.now) {
                step.add_deadline(time);
                break;
            } else {
                self.bucket.consume_tokens(size_bytes, step.now);
                self.virtual_time = finish_time;
                admitted.push(entry.remove());
            }
        }
        admitted
    }
}
